//! The routes of the clearing switch, and of unfinished and split lifts.

use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use sinbrook_client::api::Clearing;
use sinbrook_reports::Page;
use sinbrook_service::{ClearingChange, PageQuery, ReservationItem, SplitItem};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AppState, Json, JsonResult, Query, ServiceState};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ReservationQuery {
    /// Leaves out younger reservations. One that is a minute old waits for a firm that is away, or has a very long loop.
    min_age_seconds: Option<u64>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_clearing, put_clearing))
        .routes(routes!(list_reservations))
        .routes(routes!(list_splits))
}

/// Show whether clearing is on
#[utoipa::path(get, path = "/v1/clearing", tag = "node", responses((status = 200, body = Clearing)))]
async fn get_clearing(State(service): ServiceState) -> Json<Clearing> {
    Json(service.get_clearing().await)
}

/// Switch clearing on or off, or set its hours or the terms of new trustlines
///
/// The switch and the hours override those of `config.toml` until that is edited. Lifts that have started still finish.
/// Giving `enabled` confirms a restore that no holder has completed, which sends the earlier queued documents.
#[utoipa::path(put, path = "/v1/clearing", tag = "node", request_body = ClearingChange,
    responses((status = 200, body = Clearing)))]
async fn put_clearing(State(service): ServiceState, Json(change): Json<ClearingChange>) -> JsonResult<Clearing> {
    Ok(Json(service.set_clearing(change).await?))
}

/// List the open reservations, oldest first
#[utoipa::path(get, path = "/v1/reservations", tag = "clearing", params(ReservationQuery, PageQuery),
    responses((status = 200, body = Page<ReservationItem>)))]
async fn list_reservations(
    State(service): ServiceState,
    Query(query): Query<ReservationQuery>,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<ReservationItem>> {
    Ok(Json(service.list_reservations(Duration::from_secs(query.min_age_seconds.unwrap_or(0)), page).await?))
}

/// List the split lifts, oldest first
#[utoipa::path(get, path = "/v1/splits", tag = "clearing", params(PageQuery),
    responses((status = 200, body = Page<SplitItem>)))]
async fn list_splits(State(service): ServiceState, Query(page): Query<PageQuery>) -> JsonResult<Page<SplitItem>> {
    Ok(Json(service.list_splits(page).await?))
}
