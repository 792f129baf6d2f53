//! The clearing switch.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json};
use crate::config::Config;

/// Whether the node takes part in clearing.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Clearing {
    enabled: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_clearing, put_clearing))
}

/// Show whether clearing is on
#[utoipa::path(get, path = "/v1/clearing", tag = "node", responses((status = 200, body = Clearing)))]
async fn get_clearing(State(state): State<AppState>) -> Json<Clearing> {
    Json(Clearing { enabled: state.engine.read(|node| node.is_clearing_enabled()).await })
}

/// Switch clearing on or off
///
/// The setting is kept in `config.toml`, so it survives a restart and the loss of the ledger. Lifts that have started
/// still finish.
#[utoipa::path(put, path = "/v1/clearing", tag = "node", request_body = Clearing,
    responses((status = 200, body = Clearing)))]
async fn put_clearing(
    State(state): State<AppState>,
    Json(clearing): Json<Clearing>,
) -> Result<Json<Clearing>, ApiError> {
    // The file is written on this thread, so no other request and no disconnect can come between the two steps.
    Config::save_clearing(&state.data_directory, clearing.enabled).map_err(ApiError::internal)?;
    state.engine.set_clearing(clearing.enabled).await;
    Ok(Json(clearing))
}
