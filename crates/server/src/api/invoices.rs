//! Issuing invoices.

use axum::extract::State;
use sinbrook_service::requests::DocumentRequest;
pub use sinbrook_service::requests::InvoiceRequest;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::ReceiptResponse;
use super::{ApiError, AppState, Batch, BatchResult, Json, Receipt, UnparsedBatch};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(post_invoice)).routes(routes!(post_invoices))
}

/// Issue an invoice
#[utoipa::path(post, path = "/v1/invoices", tag = "documents", request_body = InvoiceRequest, responses(
    (status = 201, description = "Both ends have saved it", body = Receipt),
    (status = 200, description = "An earlier request saved it", body = Receipt),
    (status = 202, description = "It waits in the durable outbox", body = Receipt),
    (status = 409, description = "The number is used with other content", body = super::ErrorBody),
    (status = 422, description = "It is over the limit, or invalid", body = super::ErrorBody)))]
async fn post_invoice(
    State(state): State<AppState>,
    Json(invoice): Json<InvoiceRequest>,
) -> Result<ReceiptResponse, ApiError> {
    state
        .service
        .issue_documents(vec![Ok(DocumentRequest::Invoice(invoice))], false)
        .await?
        .remove(0)
        .map(ReceiptResponse)
}

/// Issue up to 1,000 invoices
///
/// They are applied in order on each trustline. One that is refused does not affect the others.
#[utoipa::path(post, path = "/v1/invoices/batch", tag = "documents", request_body = Batch<InvoiceRequest>,
    responses((status = 200, body = Batch<BatchResult<Receipt>>)))]
async fn post_invoices(
    State(state): State<AppState>,
    Json(batch): Json<UnparsedBatch>,
) -> Result<Json<Batch<BatchResult<Receipt>>>, ApiError> {
    let requests = batch.parse_items()?.into_iter().map(|invoice| invoice.map(DocumentRequest::Invoice));
    Ok(Json(state.service.issue_documents(requests.collect(), false).await?.into_iter().collect()))
}
