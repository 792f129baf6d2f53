//! A new firm: its node on the inviter's host, and its details.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::ErrorBody;
use sinbrook_service::profile::FirmProfile;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, JsonResult, ServiceState};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FirmRequest {
    /// An open invitation of this node.
    invitation: String,
    /// The name of the invited firm.
    name: String,
}

#[derive(Serialize, ToSchema)]
struct NewFirm {
    /// The link with which its owner chooses a password.
    setup_link: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_profile, set_profile))
}

pub(super) fn build_public_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(create_firm))
}

/// Create an invited firm on this firm's host
///
/// A repeat returns the same link.
#[utoipa::path(post, path = "/v1/firms", tag = "invitations", security(()), request_body = FirmRequest, responses(
    (status = 200, body = NewFirm),
    (status = 404, description = "The node has no host, or no such open invitation", body = ErrorBody)))]
async fn create_firm(
    State(state): State<AppState>,
    Json(FirmRequest { invitation, name }): Json<FirmRequest>,
) -> JsonResult<NewFirm> {
    let host = state.host.ok_or_else(|| ApiError::not_found("this node has no host that could create a firm"))?;
    let invitation_id = state.service.find_open_invitation(&invitation).await?;
    Ok(Json(NewFirm { setup_link: host.create_firm(invitation_id, name).await.map_err(ApiError::invalid)? }))
}

/// Show the firm's details
#[utoipa::path(get, path = "/v1/profile", tag = "node", responses((status = 200, body = FirmProfile)))]
async fn get_profile(State(service): ServiceState) -> Json<FirmProfile> {
    Json(service.get_profile())
}

/// Set the firm's details
///
/// If they differ, the node writes them to `config.toml`, restarts, and tells its peers. Sessions continue.
#[utoipa::path(put, path = "/v1/profile", tag = "node", request_body = FirmProfile,
    responses((status = 200, body = FirmProfile)))]
async fn set_profile(State(service): ServiceState, Json(profile): Json<FirmProfile>) -> JsonResult<FirmProfile> {
    Ok(Json(service.set_profile(profile).await?))
}
