//! The routes that show and open trustlines, and change their terms.

use axum::extract::State;
use sinbrook_client::api::{Batch, BatchResult, ErrorBody, OpenReceipt, OpenRequest, Receipt, Trustline};
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::Page;
use sinbrook_reports::entries::LogEntry;
use sinbrook_service::{LimitChange, PageQuery, TrustlineFilter, TrustlineSetOffChange};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::batch::{UnparsedBatch, build_results, parse_items};
use super::documents::ReceiptResponse;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, ServiceState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_trustlines))
        .routes(routes!(get_trustline))
        .routes(routes!(list_entries))
        .routes(routes!(open_trustlines))
        .routes(routes!(put_limits))
        .routes(routes!(put_set_off))
        .routes(routes!(finalize_set_offs))
        .routes(routes!(post_consent))
        .routes(routes!(close_trustline))
        .routes(routes!(reopen_trustline))
}

/// List the trustlines
#[utoipa::path(get, path = "/v1/trustlines", tag = "trustlines", params(PageQuery, TrustlineFilter),
    responses((status = 200, body = Page<Trustline>)))]
async fn list_trustlines(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
    Query(filter): Query<TrustlineFilter>,
) -> JsonResult<Page<Trustline>> {
    Ok(Json(service.list_trustlines(filter, page).await?))
}

/// Show one trustline
#[utoipa::path(get, path = "/v1/trustlines/{id}", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 200, body = Trustline)))]
async fn get_trustline(State(service): ServiceState, Path(id): Path<TrustlineId>) -> JsonResult<Trustline> {
    Ok(Json(service.get_trustline(id).await?))
}

/// List the entries that both ends have written durably, oldest first
///
/// The log is equal at both ends, and never changes. Skip the kinds that you do not know.
#[utoipa::path(get, path = "/v1/trustlines/{id}/entries", tag = "trustlines",
    params(("id" = String, Path), PageQuery), responses(
    (status = 200, body = Page<LogEntry>),
    (status = 503, description = "The trustline has not caught up since the restart", body = ErrorBody)))]
async fn list_entries(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Query(page): Query<PageQuery>,
) -> JsonResult<Page<LogEntry>> {
    Ok(Json(service.list_entries(id, page).await?))
}

/// Open trustlines by public key
///
/// Both firms send this request. A repeat is harmless; with other terms it replaces this firm's terms. It reopens no
/// closed side.
#[utoipa::path(post, path = "/v1/trustlines/batch", tag = "trustlines", request_body = Batch<OpenRequest>,
    responses((status = 200, body = Batch<BatchResult<OpenReceipt>>)))]
async fn open_trustlines(
    State(service): ServiceState,
    Json(batch): Json<UnparsedBatch>,
) -> JsonResult<Batch<BatchResult<OpenReceipt>>> {
    Ok(build_results(service.open_trustlines(parse_items(batch)?).await))
}

/// Change this firm's limits
///
/// A limit below the current debt stops new debt, and leaves the balance as it is.
#[utoipa::path(put, path = "/v1/trustlines/{id}/limits", tag = "trustlines", params(("id" = String, Path)),
    request_body = LimitChange, responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn put_limits(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(change): Json<LimitChange>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.set_limits(id, change).await?))
}

/// Change when this firm allows set-offs
///
/// The stricter of the two firms' terms apply in both directions, also to the invoices that are open already. A lift
/// that has reserved its amount still finishes.
#[utoipa::path(put, path = "/v1/trustlines/{id}/set-off", tag = "trustlines", params(("id" = String, Path)),
    request_body = TrustlineSetOffChange, responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn put_set_off(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Json(change): Json<TrustlineSetOffChange>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.set_set_off_terms(id, change).await?))
}

/// Make the provisional amount a final set-off now
///
/// It then pays invoices, and has a notice. What unfinished lifts have reserved of it follows when they end.
#[utoipa::path(post, path = "/v1/trustlines/{id}/finalize", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn finalize_set_offs(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.finalize_set_offs(id).await?))
}

/// Record that this firm accepts the set-off clause with the current terms
///
/// An invitation does this for both firms. It remains for trustlines that were opened by key or by an older release.
#[utoipa::path(post, path = "/v1/trustlines/{id}/consent", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn post_consent(State(service): ServiceState, Path(id): Path<TrustlineId>) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.record_consent(id).await?))
}

/// Close this firm's side
///
/// Invoices stop in both directions. Payments, credit notes and set-offs can still settle the balance.
#[utoipa::path(post, path = "/v1/trustlines/{id}/close", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn close_trustline(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.set_side_open(id, false).await?))
}

/// Reopen this firm's side
///
/// Its limits and set-off terms are those that it had. Invoices need both sides open.
#[utoipa::path(post, path = "/v1/trustlines/{id}/reopen", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn reopen_trustline(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.set_side_open(id, true).await?))
}
