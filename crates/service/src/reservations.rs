//! The amounts that unfinished lifts hold.

use std::time::Duration;

use serde::Serialize;
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::lift::ReservationStatus;
use sinbrook_protocol::{Amount, Node, TrustlineId, ledger};
use sinbrook_reports::{Direction, Page, PeerReference};
use sinbrook_store::local_settings::LocalSettings;
use utoipa::ToSchema;

use crate::links::build_peer_reference;
use crate::{PageQuery, Service, ServiceError, SortKey};

/// An amount of debt that a lift has reserved, and has neither set off nor released.
#[derive(Serialize, ToSchema)]
pub struct ReservationItem {
    lift_id: LiftId,
    #[serde(flatten)]
    peer: PeerReference,
    direction: Direction,
    /// A commit takes back a provisional amount of that debt, and so raises it.
    is_restore: bool,
    /// The lift is cancelled and awaits an absent firm. Its amount is free again, but it can still commit late.
    is_unlocked: bool,
    amount: Amount,
    reserved_at: jiff::Timestamp,
    /// The time that counts toward the deadline. It leaves out each absence of this node of over three days.
    age_seconds: u64,
    /// The trustline on which this node expects the lift's result. That peer may itself be waiting for another firm.
    awaited_trustline_id: TrustlineId,
    awaited_peer_name: String,
    /// When this node gives the lift up. It is null once the node has decided, and waits only for the peer.
    deadline: Option<jiff::Timestamp>,
    /// The loop's deadlines are under four days away, or over. This firm can lose the amount if its node is off then.
    is_deadline_near: bool,
}

impl Service {
    /// Returns a page of the open reservations that are at least `min_age` old, oldest first.
    pub async fn list_reservations(
        &self,
        min_age: Duration,
        page: PageQuery,
    ) -> Result<Page<ReservationItem>, ServiceError> {
        let (now, local_settings) = (self.engine.read_time(), self.local_settings.get());
        let read_page = move |node: &Node| {
            let reservations = node.list_reservations(now).into_iter().filter(|status| status.age >= min_age);
            let items = reservations.filter_map(|status| describe_reservation(node, &local_settings, status));
            let get_key = |item: &ReservationItem| {
                SortKey(item.reserved_at.as_microsecond(), [&item.lift_id.0[..], &item.peer.trustline_id.0].concat())
            };
            page.select_page(items, get_key, |item| item)
        };
        self.engine.read(read_page).await
    }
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
