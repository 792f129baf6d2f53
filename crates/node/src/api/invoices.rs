//! Issuing invoices.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Batch, BatchResult, Json, LinkFinder, Receipt, UnparsedBatch};
use crate::calendar::to_protocol_date;

/// An invoice that this firm issues as the creditor.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvoiceRequest {
    /// The trustline with the debtor.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// Identifies the invoice on this trustline, so a repeat is harmless. Letter case, punctuation and leading zeros
    /// do not count.
    pub number: String,
    /// The amount due.
    #[schema(value_type = String, example = "1240.50")]
    pub amount: Amount,
    /// The date on the invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Date)]
    pub issue_date: Option<jiff::civil::Date>,
    /// The date by which it is to be paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Date)]
    pub due_date: Option<jiff::civil::Date>,
}

impl InvoiceRequest {
    pub(super) fn into_document(self) -> Document {
        let (issue_date, due_date) = (self.issue_date.map(to_protocol_date), self.due_date.map(to_protocol_date));
        let body = DocumentBody::Invoice { amount: self.amount, issue_date, due_date };
        Document { number: self.number.trim().into(), body }
    }

    fn into_submission(self, node: &Node, links: LinkFinder) -> Result<(LinkId, Document), ApiError> {
        Ok((links.find_body_link(node, self.trustline_id)?, self.into_document()))
    }
}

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
async fn post_invoice(State(state): State<AppState>, Json(invoice): Json<InvoiceRequest>) -> Result<Receipt, ApiError> {
    let build_submission = move |node: &Node| invoice.into_submission(node, state.links);
    state.submit_documents(move |node| vec![build_submission(node)]).await.remove(0)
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
    let invoices = batch.parse_items::<InvoiceRequest>()?;
    let resolve_all =
        move |node: &Node| invoices.into_iter().map(|invoice| invoice?.into_submission(node, state.links)).collect();
    Ok(Json(state.submit_documents(resolve_all).await.into_iter().collect()))
}
