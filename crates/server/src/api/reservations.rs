//! The amounts that unfinished lifts hold.

use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::lift::ReservationStatus;
use sinbrook_protocol::{Amount, Node, TrustlineId, ledger};
use sinbrook_reports::{Direction, PeerReference};
use sinbrook_store::local_settings::LocalSettings;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::trustlines::build_peer_reference;
use super::{ApiError, AppState, Json, Page, PageQuery, Query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ReservationQuery {
    /// Leaves out younger reservations. One that is a minute old waits for a firm that is away, or has a very long loop.
    min_age_seconds: Option<u64>,
}

/// An amount of debt that a lift has reserved, and has neither set off nor released.
#[derive(Serialize, ToSchema)]
struct ReservationItem {
    #[schema(value_type = String)]
    lift_id: LiftId,
    #[serde(flatten)]
    peer: PeerReference,
    direction: Direction,
    /// A commit takes back a provisional amount of that debt, and so raises it.
    is_restore: bool,
    /// The lift is cancelled and awaits an absent firm. Its amount is free again, but it can still commit late.
    is_unlocked: bool,
    #[schema(value_type = String)]
    amount: Amount,
    #[schema(value_type = String, format = DateTime)]
    reserved_at: jiff::Timestamp,
    /// The time that counts toward the deadline. It leaves out each absence of this node of over three days.
    age_seconds: u64,
    /// The trustline on which this node expects the lift's result. That peer may itself be waiting for another firm.
    #[schema(value_type = String)]
    awaited_trustline_id: TrustlineId,
    awaited_peer_name: String,
    /// When this node gives the lift up. It is null once the node has decided, and waits only for the peer.
    #[schema(value_type = Option<String>, format = DateTime)]
    deadline: Option<jiff::Timestamp>,
    /// The loop's deadlines are under four days away, or over. This firm can lose the amount if its node is off then.
    is_deadline_near: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_reservations))
}

/// List the open reservations, oldest first
#[utoipa::path(get, path = "/v1/reservations", tag = "clearing", params(ReservationQuery, PageQuery),
    responses((status = 200, body = Page<ReservationItem>)))]
async fn list_reservations(
    State(state): State<AppState>,
    Query(query): Query<ReservationQuery>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<ReservationItem>>, ApiError> {
    let (now, min_age) = (state.engine.read_time(), Duration::from_secs(query.min_age_seconds.unwrap_or(0)));
    let local_settings = state.local_settings.get();
    let read_page = move |node: &Node| {
        let reservations = node.list_reservations(now).into_iter().filter(|status| status.age >= min_age);
        page.select_page(
            reservations.filter_map(|status| describe_reservation(node, &local_settings, status)),
            |item| item,
        )
    };
    state.engine.read(read_page).await.map(Json)
}

fn describe_reservation(
    node: &Node,
    local_settings: &LocalSettings,
    status: ReservationStatus,
) -> Option<ReservationItem> {
    let (trustline, awaited) = (node.get_trustline(status.link), node.get_trustline(status.awaited_link));
    let reservation = trustline.record.state.find_reservation(status.lift_id)?;
    Some(ReservationItem {
        lift_id: status.lift_id,
        peer: build_peer_reference(&trustline, local_settings),
        direction: if reservation.debtor == trustline.side { Direction::Payable } else { Direction::Receivable },
        is_restore: reservation.reserve.direction == ledger::Direction::Restore,
        is_unlocked: reservation.is_unlocked,
        amount: status.amount,
        reserved_at: to_timestamp(reservation.booked_at),
        age_seconds: status.age.as_secs(),
        awaited_trustline_id: awaited.id,
        awaited_peer_name: awaited.get_peer_name().into(),
        deadline: status.time_to_deadline.and_then(|duration| jiff::Timestamp::now().checked_add(duration).ok()),
        is_deadline_near: status.is_deadline_near,
    })
}
