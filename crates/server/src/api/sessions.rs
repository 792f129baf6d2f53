//! Signing in and out, and passwords.

use std::net::SocketAddr;

use axum::extract::{ConnectInfo, State};
use axum::http::StatusCode;
use sinbrook_client::api::ErrorBody;
use sinbrook_service::logins::{PasswordChange, Session, SetupRequest, SignInRequest};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::{AppState, Json, JsonResult, ServiceState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(sign_out)).routes(routes!(change_password))
}

pub(super) fn build_public_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(sign_in)).routes(routes!(set_up_password))
}

/// Sign in
#[utoipa::path(post, path = "/v1/session", tag = "logins", security(()), request_body = SignInRequest, responses(
    (status = 200, body = Session),
    (status = 429, description = "`too_many_attempts` from this address or for this name", body = ErrorBody)))]
async fn sign_in(
    State(service): ServiceState,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Json(request): Json<SignInRequest>,
) -> JsonResult<Session> {
    Ok(Json(service.sign_in(request, client.ip()).await?))
}

/// Sign out
#[utoipa::path(delete, path = "/v1/session", tag = "logins", responses((status = 204)))]
async fn sign_out(State(service): ServiceState, access: Access) -> StatusCode {
    service.sign_out(&access.caller);
    StatusCode::NO_CONTENT
}

/// Set a password with a link or the recovery phrase
#[utoipa::path(post, path = "/v1/setup", tag = "logins", security(()), request_body = SetupRequest,
    responses((status = 200, body = Session)))]
async fn set_up_password(State(service): ServiceState, Json(request): Json<SetupRequest>) -> JsonResult<Session> {
    Ok(Json(service.set_up_password(request).await?))
}

/// Change the own password
///
/// The new session replaces all others of the login.
#[utoipa::path(put, path = "/v1/password", tag = "logins", request_body = PasswordChange,
    responses((status = 200, body = Session)))]
async fn change_password(
    State(service): ServiceState,
    access: Access,
    Json(change): Json<PasswordChange>,
) -> JsonResult<Session> {
    Ok(Json(service.change_password(access.caller, change).await?))
}
