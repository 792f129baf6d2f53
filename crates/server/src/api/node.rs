//! The routes of the node as a whole: its status, addresses, key, recovery record and backup.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::{ErrorBody, NewKey, OwnAddresses, OwnKeys, Phrase, Receipt, Recovery, Status};
use sinbrook_protocol::PublicKey;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::downloads::send_file;
use super::{ApiError, AppState, Json, JsonResult, ServiceState};

#[derive(Serialize, ToSchema)]
struct Health {
    /// Always `ok`.
    status: &'static str,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReplaceKeyRequest {
    /// The current `signing_key`, so that a repeated request replaces no further key.
    replaced_key: PublicKey,
    /// A new password for the signed-in owner, whose login then needs no reset. It also sets `needs_phrase`.
    password: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DateRequest {
    /// Today's date in UTC, from a source other than the node's clock.
    today: jiff::civil::Date,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_status))
        .routes(routes!(get_addresses))
        .routes(routes!(get_own_keys))
        .routes(routes!(replace_own_key))
        .routes(routes!(confirm_date))
        .routes(routes!(get_recovery))
        .routes(routes!(store_record))
        .routes(routes!(show_phrase))
        .routes(routes!(download_backup))
}

pub(super) fn build_health_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(check_health))
}

/// Show the node's totals and counters
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = 200, body = Status)))]
async fn get_status(State(service): ServiceState) -> Json<Status> {
    Json(service.get_status().await)
}

/// Check that the node runs
///
/// It answers after a turn of the engine, and after the write in progress.
#[utoipa::path(get, path = "/health", tag = "node", security(()),
    responses((status = 200, description = "The node runs", body = Health)))]
async fn check_health(State(service): ServiceState) -> Json<Health> {
    service.wait_until_durable().await;
    Json(Health { status: "ok" })
}

/// Show this firm's addresses
#[utoipa::path(get, path = "/v1/addresses", tag = "trustlines", responses((status = 200, body = OwnAddresses)))]
async fn get_addresses(State(service): ServiceState) -> Json<OwnAddresses> {
    Json(service.get_addresses())
}

/// Show this firm's public keys
#[utoipa::path(get, path = "/v1/key", tag = "node", responses((status = 200, body = OwnKeys)))]
async fn get_own_keys(State(service): ServiceState) -> Json<OwnKeys> {
    Json(service.get_own_keys())
}

/// Replace this firm's key
///
/// It also replaces both API tokens and revokes the unused invitations. The node then restarts, and each trustline
/// waits until its peer has approved the new key.
#[utoipa::path(post, path = "/v1/key/replace", tag = "node", request_body = ReplaceKeyRequest, responses(
    (status = 200, body = NewKey),
    (status = 409, description = "`conflict`: `replaced_key` is not the current key", body = ErrorBody)))]
async fn replace_own_key(
    State(service): ServiceState,
    access: Access,
    Json(request): Json<ReplaceKeyRequest>,
) -> JsonResult<NewKey> {
    Ok(Json(service.replace_own_key(request.replaced_key, access.caller, request.password).await?))
}

/// Confirm today's date on the trustlines that have a future one
///
/// After the clocks of both firms were ahead, a trustline keeps that date until both have confirmed the true one.
#[utoipa::path(post, path = "/v1/confirm-date", tag = "node", request_body = DateRequest, responses((status = 200, body = Receipt)))]
async fn confirm_date(State(service): ServiceState, Json(request): Json<DateRequest>) -> JsonResult<Receipt> {
    Ok(Json(service.confirm_date(request.today).await?))
}

/// Show which partners store the recovery record, and when they last did
#[utoipa::path(get, path = "/v1/recovery", tag = "node", responses((status = 200, body = Recovery)))]
async fn get_recovery(State(service): ServiceState) -> Json<Recovery> {
    Json(service.get_recovery().await)
}

/// Store the recovery record now
///
/// The node does so by itself: settings and queued documents within a second, and entries within three seconds. The
/// response follows once the connected holders have everything, or after a minute.
#[utoipa::path(post, path = "/v1/recovery/store", tag = "node", responses((status = 200, body = Recovery)))]
async fn store_record(State(service): ServiceState) -> Json<Recovery> {
    Json(service.store_record().await)
}

/// Show the recovery phrase
///
/// It is the private key, so this is a `POST`, which the read-only token cannot send. Later backups are encrypted with it.
#[utoipa::path(post, path = "/v1/recovery/phrase", tag = "node", responses((status = 200, body = Phrase)))]
async fn show_phrase(State(service): ServiceState) -> Result<impl IntoResponse, ApiError> {
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(service.read_phrase().await?)))
}

/// Download a backup for `sinbrook restore`
///
/// It is encrypted with the recovery phrase, unless `needs_phrase` of `GET /v1/recovery` is true. It holds the private
/// key, so this is a `POST`, which the read-only token cannot send.
#[utoipa::path(post, path = "/v1/backup", tag = "node",
    responses((status = 200, content_type = "application/octet-stream")))]
async fn download_backup(State(state): State<AppState>) -> Result<impl IntoResponse, ApiError> {
    let permit = state.limits.admit_download().await?;
    let file = state.service.create_backup().await?;
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, send_file(file, permit).map_err(ApiError::internal)?))
}
