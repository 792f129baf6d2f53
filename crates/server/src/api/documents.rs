//! Issuing documents of every kind that a bookkeeper enters.

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use sinbrook_service::requests::DocumentRequest;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Batch, BatchResult, Json, Query, Receipt, RequestEffect, SaveState, UnparsedBatch};

/// The response with one receipt, whose status code says whether the document is new, known or queued.
pub(super) struct ReceiptResponse(pub Receipt);

impl IntoResponse for ReceiptResponse {
    fn into_response(self) -> Response {
        let receipt = self.0;
        let status = match receipt.state {
            SaveState::Saved if receipt.effect == RequestEffect::New => StatusCode::CREATED,
            SaveState::Saved => StatusCode::OK,
            SaveState::Queued => StatusCode::ACCEPTED,
        };
        (status, receipt.timing.map(|timing| [("server-timing", timing.to_string())]), Json(receipt)).into_response()
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct IssueQuery {
    /// Raises this firm's `accepted_limit` if a credit note or an overpayment makes it owe more than that. For a
    /// queued document, that happens when it is sent.
    #[serde(default)]
    pub raise_limit: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(post_document)).routes(routes!(post_documents))
}

/// Issue a document of any kind
#[utoipa::path(post, path = "/v1/documents", tag = "documents", params(IssueQuery), request_body = DocumentRequest,
    responses(
    (status = "2XX", description = "As for an invoice", body = Receipt),
    (status = 409, description = "`conflict`, or for a credit `possible_duplicate` or `needs_confirmation`",
        body = super::ErrorBody),
    (status = 422, description = "`over_limit`, `over_own_limit` if `raise_limit` alone would help, or invalid",
        body = super::ErrorBody)))]
async fn post_document(
    State(state): State<AppState>,
    Query(query): Query<IssueQuery>,
    Json(request): Json<DocumentRequest>,
) -> Result<ReceiptResponse, ApiError> {
    state.service.issue_documents(vec![Ok(request)], query.raise_limit).await?.remove(0).map(ReceiptResponse)
}

/// Issue up to 1,000 documents of any kinds
///
/// They are applied in order on each trustline. One that is refused does not affect the others.
#[utoipa::path(post, path = "/v1/documents/batch", tag = "documents", params(IssueQuery),
    request_body = Batch<DocumentRequest>, responses((status = 200, body = Batch<BatchResult<Receipt>>)))]
async fn post_documents(
    State(state): State<AppState>,
    Query(query): Query<IssueQuery>,
    Json(batch): Json<UnparsedBatch>,
) -> Result<Json<Batch<BatchResult<Receipt>>>, ApiError> {
    Ok(Json(state.service.issue_documents(batch.parse_items()?, query.raise_limit).await?.into_iter().collect()))
}
