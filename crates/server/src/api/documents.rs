//! The routes that issue documents, and those of the outbox.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use sinbrook_client::api::{Batch, BatchResult, ErrorBody, InvoiceRequest, Receipt, RequestEffect, SaveState};
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::Page;
use sinbrook_service::requests::DocumentRequest;
use sinbrook_service::{DocumentFilter, PageQuery, QueuedDocument, RefusedDocument};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::batch::{UnparsedBatch, build_results, parse_items};
use super::{ApiError, AppState, Json, JsonResult, Path, Query, ServiceState};

/// A receipt with the status code of its state.
pub(super) struct ReceiptResponse(pub Receipt);

impl IntoResponse for ReceiptResponse {
    fn into_response(mut self) -> Response {
        let status = match self.0.state {
            SaveState::Saved if self.0.effect == RequestEffect::New => StatusCode::CREATED,
            SaveState::Saved => StatusCode::OK,
            SaveState::Queued => StatusCode::ACCEPTED,
        };
        (status, self.0.server_timing.take().map(|timing| [("server-timing", timing)]), Json(self.0)).into_response()
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AskQuery {
    /// Refuses input that is probably mistyped with 409 `implausible`. A client shows that to its user, and may repeat
    /// the request without this parameter.
    #[serde(default)]
    pub ask: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct IssueQuery {
    /// Raises this firm's `accepted_limit` if a credit note or an overpayment makes it owe more than that. For a
    /// queued document, that happens when it is sent.
    #[serde(default)]
    pub raise_limit: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct KindFilter {
    /// With `false`, invoices are left out.
    invoices: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct WithdrawQuery {
    /// Also withdraws a document that an absent peer may have. If it has, the document still becomes saved, and
    /// is an attention item.
    #[serde(default)]
    force: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(post_invoice))
        .routes(routes!(post_invoices))
        .routes(routes!(post_document))
        .routes(routes!(post_documents))
        .routes(routes!(list_outbox))
        .routes(routes!(withdraw_document))
        .routes(routes!(list_refusals))
        .routes(routes!(dismiss_refusal))
}

/// Issue an invoice
///
/// A queued invoice can still be refused. A set-off against opposite invoices follows a round trip later.
#[utoipa::path(post, path = "/v1/invoices", tag = "documents", request_body = InvoiceRequest, responses(
    (status = 201, description = "Both ends have saved it", body = Receipt),
    (status = 200, description = "An earlier request saved it", body = Receipt),
    (status = 202, description = "It waits in the durable outbox", body = Receipt),
    (status = 409, description = "The number is used with other content", body = ErrorBody),
    (status = 422, description = "It is over the limit, or invalid", body = ErrorBody)))]
async fn post_invoice(
    State(service): ServiceState,
    Json(invoice): Json<InvoiceRequest>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(service.issue_document(DocumentRequest::Invoice(invoice), false).await?))
}

/// Issue up to 1,000 invoices
///
/// They are applied in order on each trustline. One that is refused does not affect the others. The answer takes at most
/// about 2 s, even if a peer is silent. Each trustline in a batch costs a commit at the peer, so sort a long list by trustline.
#[utoipa::path(post, path = "/v1/invoices/batch", tag = "documents", request_body = Batch<InvoiceRequest>,
    responses((status = 200, body = Batch<BatchResult<Receipt>>)))]
async fn post_invoices(
    State(service): ServiceState,
    Json(batch): Json<UnparsedBatch>,
) -> JsonResult<Batch<BatchResult<Receipt>>> {
    let requests = parse_items(batch)?.into_iter().map(|invoice| invoice.map(DocumentRequest::Invoice));
    Ok(build_results(service.issue_documents(requests.collect(), false).await?))
}

/// Issue a document of any kind
#[utoipa::path(post, path = "/v1/documents", tag = "documents", params(IssueQuery, AskQuery), request_body = DocumentRequest,
    responses(
    (status = "2XX", description = "As for an invoice", body = Receipt),
    (status = 409, description = "`conflict`, or for a credit `possible_duplicate` or `needs_confirmation`",
        body = ErrorBody),
    (status = 422, description = "`over_limit`, `over_own_limit` if `raise_limit` alone would help, or invalid",
        body = ErrorBody)))]
async fn post_document(
    State(service): ServiceState,
    Query(query): Query<IssueQuery>,
    Query(AskQuery { ask }): Query<AskQuery>,
    Json(request): Json<DocumentRequest>,
) -> Result<ReceiptResponse, ApiError> {
    if ask {
        request.check_dates()?;
    }
    Ok(ReceiptResponse(service.issue_document(request, query.raise_limit).await?))
}

/// Issue up to 1,000 documents of any kinds
///
/// They are applied in order on each trustline. One that is refused does not affect the others.
#[utoipa::path(post, path = "/v1/documents/batch", tag = "documents", params(IssueQuery),
    request_body = Batch<DocumentRequest>, responses((status = 200, body = Batch<BatchResult<Receipt>>)))]
async fn post_documents(
    State(service): ServiceState,
    Query(query): Query<IssueQuery>,
    Json(batch): Json<UnparsedBatch>,
) -> JsonResult<Batch<BatchResult<Receipt>>> {
    Ok(build_results(service.issue_documents(parse_items(batch)?, query.raise_limit).await?))
}

/// List the documents that are not saved yet, in order for each trustline
#[utoipa::path(get, path = "/v1/outbox", tag = "documents", params(PageQuery, DocumentFilter, KindFilter),
    responses((status = 200, body = Page<QueuedDocument>)))]
async fn list_outbox(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
    Query(filter): Query<DocumentFilter>,
    Query(kinds): Query<KindFilter>,
) -> JsonResult<Page<QueuedDocument>> {
    Ok(Json(service.list_outbox(filter, kinds.invoices != Some(false), page).await?))
}

/// Withdraw a queued document that was never sent
///
/// Only an owner withdraws a document that only an owner issues, such as a limit.
#[utoipa::path(delete, path = "/v1/trustlines/{id}/outbox/{item_id}", tag = "documents",
    params(("id" = String, Path), ("item_id" = String, Path), WithdrawQuery),
    responses((status = 204), (status = 409, description = "`already_sent`", body = ErrorBody)))]
async fn withdraw_document(
    State(service): ServiceState,
    access: Access,
    Path((id, position)): Path<(TrustlineId, u64)>,
    Query(query): Query<WithdrawQuery>,
) -> Result<StatusCode, ApiError> {
    service.withdraw_document(access.caller, id, position, query.force).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the queued documents that were refused, newest first
///
/// They are not sent again. Remove the cause, and issue them again under the same number, which takes them off this
/// list.
#[utoipa::path(get, path = "/v1/refusals", tag = "documents", params(PageQuery, DocumentFilter),
    responses((status = 200, body = Page<RefusedDocument>)))]
async fn list_refusals(
    State(service): ServiceState,
    Query(page): Query<PageQuery>,
    Query(filter): Query<DocumentFilter>,
) -> JsonResult<Page<RefusedDocument>> {
    Ok(Json(service.list_refusals(filter, page).await?))
}

/// Remove a refusal from the list
#[utoipa::path(delete, path = "/v1/refusals/{id}", tag = "documents", params(("id" = String, Path)),
    responses((status = 204)))]
async fn dismiss_refusal(State(service): ServiceState, Path(id): Path<i64>) -> Result<StatusCode, ApiError> {
    service.dismiss_refusal(id).await?;
    Ok(StatusCode::NO_CONTENT)
}
