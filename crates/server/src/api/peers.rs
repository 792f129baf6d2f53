//! The routes of what a firm records about a peer outside their log: its code, address, key and write-off.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::TrustlineId;
use sinbrook_service::KeyApproval;
use sinbrook_store::local_settings::{Block, WriteOff};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::AskQuery;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, ServiceState};

/// The peer's code in this firm's accounting system, which the peer does not see.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AccountCode {
    /// Unique among the trustlines, ignoring letter case. Null removes the code.
    account_code: Option<String>,
}

/// An address of a peer.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PeerAddress {
    /// `host:port`, or `KEY@host:port` for a firm behind that relay.
    address: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BlockRequest {
    /// Why the key is blocked, in up to 200 bytes.
    note: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct WriteOffRequest {
    /// Why the firm is written off, in up to 200 bytes.
    note: Option<String>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(put_account_code))
        .routes(routes!(put_address))
        .routes(routes!(block_peer, unblock_peer))
        .routes(routes!(approve_peer_key))
        .routes(routes!(write_off_trustline, delete_write_off))
}

/// Set a trustline's account code
#[utoipa::path(put, path = "/v1/trustlines/{id}/account-code", tag = "trustlines", params(("id" = String, Path)),
    request_body = AccountCode, responses((status = 200, body = AccountCode)))]
async fn put_account_code(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(request): Json<AccountCode>,
) -> JsonResult<AccountCode> {
    service.set_account_code(id, request.account_code.clone()).await?;
    Ok(Json(request))
}

/// Give the peer's new address
///
/// The node dials it at once, beside the addresses that the peer has announced.
#[utoipa::path(put, path = "/v1/trustlines/{id}/address", tag = "trustlines", params(("id" = String, Path)),
    request_body = PeerAddress, responses((status = 200, body = PeerAddress)))]
async fn put_address(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(request): Json<PeerAddress>,
) -> JsonResult<PeerAddress> {
    service.set_peer_address(id, request.address.clone()).await?;
    Ok(Json(request))
}

/// Block the peer's key
///
/// From the response on, that key adds no document and starts no lift, and this firm's documents stay queued. Open
/// lifts are still settled. A repeat replaces only the note.
#[utoipa::path(put, path = "/v1/trustlines/{id}/block", tag = "trustlines", params(("id" = String, Path)),
    request_body = BlockRequest, responses((status = 200, body = Block)))]
async fn block_peer(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(request): Json<BlockRequest>,
) -> JsonResult<Block> {
    Ok(Json(service.block_peer(id, request.note).await?))
}

/// End a block
#[utoipa::path(delete, path = "/v1/trustlines/{id}/block", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 204, description = "The key is accepted again, with the documents that it has queued")))]
async fn unblock_peer(State(service): ServiceState, Path(id): Path<TrustlineId>) -> Result<StatusCode, ApiError> {
    service.unblock_peer(id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Approve the peer's new key
///
/// Its previous key is refused from then on, and the log continues with the new one.
#[utoipa::path(put, path = "/v1/trustlines/{id}/signing-key", tag = "trustlines", params(("id" = String, Path), AskQuery),
    request_body = KeyApproval, responses((status = 200, body = KeyApproval)))]
async fn approve_peer_key(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Query(AskQuery { ask }): Query<AskQuery>,
    Json(approval): Json<KeyApproval>,
) -> JsonResult<KeyApproval> {
    Ok(Json(service.approve_peer_key(id, approval, ask).await?))
}

/// Write a trustline off
///
/// No new lift uses it, and its absent peer blocks no export. The peer is not told. A repeat replaces only the note.
#[utoipa::path(put, path = "/v1/trustlines/{id}/write-off", tag = "trustlines", params(("id" = String, Path)),
    request_body = WriteOffRequest, responses((status = 200, body = WriteOff)))]
async fn write_off_trustline(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(request): Json<WriteOffRequest>,
) -> JsonResult<WriteOff> {
    Ok(Json(service.write_off_trustline(id, request.note).await?))
}

/// Undo a write-off
#[utoipa::path(delete, path = "/v1/trustlines/{id}/write-off", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 204, description = "The trustline takes part in lifts again")))]
async fn delete_write_off(State(service): ServiceState, Path(id): Path<TrustlineId>) -> Result<StatusCode, ApiError> {
    service.delete_write_off(id).await?;
    Ok(StatusCode::NO_CONTENT)
}
