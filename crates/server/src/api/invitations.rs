//! The routes that make, preview and accept invitations.

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use sinbrook_client::api::{Batch, ErrorBody};
use sinbrook_reports::Page;
use sinbrook_service::{
    AcceptReceipt, AcceptRequest, AccountResult, InvitationFilter, InvitationItem, InvitationPreview,
    InvitationRequest, PageQuery,
};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::imports::PreviewQuery;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, RawBody, ServiceState};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PreviewRequest {
    /// The string from the inviter.
    invitation: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(create_invitation, list_invitations))
        .routes(routes!(revoke_invitation))
        .routes(routes!(preview_invitation))
        .routes(routes!(accept_invitation))
        .routes(routes!(import_accounts))
}

/// Make a single-use invitation
#[utoipa::path(post, path = "/v1/invitations", tag = "invitations", request_body = InvitationRequest,
    responses((status = 201, body = InvitationItem),
    (status = 409, description = "An open invitation for another firm has the account code", body = ErrorBody)))]
async fn create_invitation(
    State(service): ServiceState,
    Json(request): Json<InvitationRequest>,
) -> Result<(StatusCode, Json<InvitationItem>), ApiError> {
    Ok((StatusCode::CREATED, Json(service.create_invitation(request).await?)))
}

/// List this firm's invitations, and its waiting and refused acceptances, newest first
#[utoipa::path(get, path = "/v1/invitations", tag = "invitations", params(PageQuery, InvitationFilter),
    responses((status = 200, body = Page<InvitationItem>)))]
async fn list_invitations(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
    Query(filter): Query<InvitationFilter>,
) -> JsonResult<Page<InvitationItem>> {
    Ok(Json(service.list_invitations(filter, page).await?))
}

/// Revoke an unused invitation, or give up an acceptance
#[utoipa::path(delete, path = "/v1/invitations/{id}", tag = "invitations", params(("id" = String, Path)),
    responses((status = 204), (status = 409, description = "It has been accepted", body = ErrorBody)))]
async fn revoke_invitation(State(service): ServiceState, Path(id): Path<String>) -> Result<StatusCode, ApiError> {
    service.revoke_invitation(id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Show the name and terms of another firm's invitation
///
/// This changes nothing, and does not contact the inviter.
#[utoipa::path(post, path = "/v1/invitations/preview", tag = "invitations", request_body = PreviewRequest,
    responses((status = 200, body = InvitationPreview)))]
async fn preview_invitation(
    State(service): ServiceState,
    Json(request): Json<PreviewRequest>,
) -> JsonResult<InvitationPreview> {
    Ok(Json(service.preview_invitation(&request.invitation).await?))
}

/// Accept another firm's invitation
///
/// A repeat finishes an interrupted request. After a finished one it is refused, and changes nothing. An existing
/// trustline keeps its terms, and a request that gives limits for one is a `conflict`.
#[utoipa::path(post, path = "/v1/invitations/accept", tag = "invitations", request_body = AcceptRequest, responses(
    (status = 200, body = AcceptReceipt),
    (status = 410, description = "It is used, expired or revoked", body = ErrorBody),
    (status = 422, description = "It is malformed, or neither firm can dial the other", body = ErrorBody)))]
async fn accept_invitation(
    State(service): ServiceState,
    Json(request): Json<AcceptRequest>,
) -> JsonResult<AcceptReceipt> {
    Ok(Json(service.accept_invitation(request).await?))
}

/// Invite firms and set limits from a CSV file
///
/// The columns are `account_code` and any of `granted_limit`, `accepted_limit`, `daily_approval_limit`, `set_off`,
/// `after_due_date`, `delay_hours`, `name` and `peer_address`. A code that a trustline has sets its terms, and any other
/// code gets an invitation. An empty cell changes nothing. A repeat is harmless, and returns the same invitations.
#[utoipa::path(post, path = "/v1/accounts/import", tag = "invitations", params(PreviewQuery),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, body = Batch<AccountResult>)))]
async fn import_accounts(
    State(service): ServiceState,
    Query(preview): Query<PreviewQuery>,
    RawBody(body): RawBody,
) -> JsonResult<Batch<AccountResult>> {
    Ok(Json(Batch { items: service.import_accounts(&body, preview.dry_run).await? }))
}
