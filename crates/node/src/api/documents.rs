//! Issuing documents of every kind that a bookkeeper enters.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, HoldReason, Rejection, ReleaseTarget, Submission, SubmitOptions,
};
use sinbrook_protocol::node::{SubmitError, TrustlineView};
use sinbrook_protocol::{Amount, Node, TrustlineId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::holds::{HoldRequest, name_restoring_invoices};
use super::invoices::InvoiceRequest;
use super::numbers::NamedInvoices;
use super::transfers::{
    PlannedDocuments, check_credit_notes, plan_typed_payments, request_review, watch_announcements,
};
use super::trustlines::ClosedBy;
use super::{ApiError, AppState, Batch, BatchResult, Json, Query, Receipt, SaveState, UnparsedBatch};
use crate::calendar::to_protocol_date;
use crate::transfers::{PaymentDecision, PaymentRequest, TypedPayment};

/// The code of a refusal that this firm can end alone, by raising its `accepted_limit`.
pub const OVER_OWN_LIMIT: &str = "over_own_limit";

/// A document that this firm issues. Its kind and number identify it on a trustline, so a repeat is harmless.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum DocumentRequest {
    /// Raises the peer's debt.
    Invoice(InvoiceRequest),
    /// Lowers the peer's debt.
    CreditNote(CreditNoteRequest),
    /// This firm has sent a bank payment. The amount leaves clearing until the peer confirms it.
    Announcement(HoldRequest),
    /// This firm has received a bank payment, which lowers the peer's debt.
    Payment(PaymentRequest),
    /// This firm holds part of the peer's invoices or of its own, which stays in the balance and leaves clearing.
    Dispute(HoldRequest),
    /// Ends this firm's dispute or announcement with that number.
    Release(ReleaseRequest),
    /// Approves the peer's held invoice with that number.
    Approval(ReleaseRequest),
}

/// A credit note of this firm.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreditNoteRequest {
    /// The trustline with the customer.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// The credit note's number.
    pub number: String,
    /// The amount credited, which is positive.
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The number of the invoice that it corrects.
    pub invoice: Option<String>,
    /// The date on the credit note.
    #[schema(value_type = Option<String>, format = Date)]
    pub issue_date: Option<jiff::civil::Date>,
    /// `record` answers `possible_duplicate`: it is further credit than an import has deducted from its invoice.
    pub decision: Option<PaymentDecision>,
}

/// Names a hold to end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// The trustline.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// The number of the dispute, announcement or invoice.
    pub number: String,
}

impl DocumentRequest {
    fn get_named_invoices(&mut self) -> NamedInvoices<'_> {
        let (payable, receivable) = (Some(Direction::Payable), Some(Direction::Receivable));
        let (trustline_id, direction, numbers): (_, _, &mut [String]) = match self {
            Self::CreditNote(note) => (note.trustline_id, receivable, note.invoice.as_mut_slice()),
            Self::Payment(payment) => (payment.trustline_id, receivable, &mut payment.invoices),
            Self::Announcement(hold) => (hold.trustline_id, payable, &mut hold.invoices),
            Self::Dispute(hold) => (hold.trustline_id, hold.direction, &mut hold.invoices),
            Self::Approval(approval) => (approval.trustline_id, payable, std::slice::from_mut(&mut approval.number)),
            Self::Invoice(InvoiceRequest { trustline_id, .. }) | Self::Release(ReleaseRequest { trustline_id, .. }) => {
                (*trustline_id, None, &mut [])
            }
        };
        NamedInvoices { trustline_id, direction, numbers }
    }

    /// `payments` has the planned result of each payment among the requests, in order.
    fn into_submission(
        self,
        payments: &mut impl Iterator<Item = Result<TypedPayment, ApiError>>,
    ) -> Result<Submission, ApiError> {
        let build_release = |number, target| Document { number, body: DocumentBody::Release(target) };
        let document = match self {
            Self::Invoice(invoice) => invoice.into_document(),
            Self::CreditNote(CreditNoteRequest { number, amount, invoice, issue_date, .. }) => {
                let body = DocumentBody::CreditNote { amount, invoice, issue_date: issue_date.map(to_protocol_date) };
                Document { number: number.trim().into(), body }
            }
            Self::Payment(_) => payments.next().expect("each payment has a planned result")?.document,
            Self::Announcement(hold) => return hold.into_submission(HoldReason::Payment),
            Self::Dispute(hold) => return hold.into_submission(HoldReason::Dispute),
            Self::Release(release) => build_release(release.number, ReleaseTarget::Hold),
            Self::Approval(release) => build_release(release.number, ReleaseTarget::Invoice),
        };
        Ok(document.into())
    }
}

/// Returns the error for a refusal on `trustline`. One that is over a limit says who must raise which. With
/// `has_raised_limit`, the request has raised this firm's `accepted_limit` by an entry that may be unconfirmed.
pub(super) fn explain_refusal(trustline: &TrustlineView<'_>, error: SubmitError, has_raised_limit: bool) -> ApiError {
    if let (SubmitError::Rejected(Rejection::NotOpen), Some(closed_by)) = (&error, ClosedBy::from_view(trustline)) {
        let mut error = ApiError::from(error);
        error.detail.message += match closed_by {
            ClosedBy::ThisFirm => ": this firm has closed it",
            ClosedBy::OtherFirm => ": the other firm has closed it",
            ClosedBy::BothFirms => ": both firms have closed it",
        };
        return error;
    }
    let SubmitError::Rejected(Rejection::OverLimit { debtor, exposure, .. }) = error else { return error.into() };
    let mut error = ApiError::from(error);
    let parties = &trustline.record.state.parties;
    let get_name = |side| if side == trustline.side { "this firm" } else { trustline.get_peer_name() };
    let creditor = debtor.get_opposite();
    let limits = [
        (debtor, "accepted_limit", parties[debtor].terms.accepted_limit),
        (creditor, "granted_limit", parties[creditor].terms.granted_limit),
    ];
    let is_raised = |side| has_raised_limit && side == debtor && side == trustline.side;
    let low_limits: Vec<_> =
        limits.into_iter().filter(|&(side, _, limit)| limit < exposure && !is_raised(side)).collect();
    for (side, field, limit) in &low_limits {
        error.detail.message += &format!("; {} must raise its {field} from {limit} to {exposure}", get_name(*side));
    }
    if debtor == trustline.side && matches!(low_limits[..], [(side, ..)] if side == debtor) {
        error.detail.code = OVER_OWN_LIMIT.into();
    }
    error
}

/// Issues `requests` in order on each trustline, and returns one result for each.
///
/// With `raises_limit`, a document that would make this firm owe more than its `accepted_limit` raises that limit.
async fn issue_documents(
    state: &AppState,
    mut requests: Vec<Result<DocumentRequest, ApiError>>,
    raises_limit: bool,
) -> Result<Vec<Result<Receipt, ApiError>>, ApiError> {
    if requests.iter_mut().flatten().any(|request| !request.get_named_invoices().numbers.is_empty()) {
        let match_spellings = move |node: &Node| {
            requests.iter_mut().flatten().for_each(|request| request.get_named_invoices().match_spellings(node));
            requests
        };
        requests = state.engine.look_up(match_spellings).await;
    }
    let [mut credited_ids, mut reviewed_ids, mut credit_note_ids] = [const { BTreeSet::new() }; 3];
    for request in requests.iter_mut().flatten() {
        let is_credit = matches!(request, DocumentRequest::CreditNote(_) | DocumentRequest::Payment(_));
        let id = request.get_named_invoices().trustline_id;
        credited_ids.extend((raises_limit && is_credit).then_some(id));
        reviewed_ids.extend(is_credit.then_some(id));
        credit_note_ids.extend(matches!(request, DocumentRequest::CreditNote(_)).then_some(id));
    }
    check_credit_notes(state, &mut requests).await?;
    name_restoring_invoices(state, &mut requests).await?;
    let old_limits = read_accepted_limits(state, credited_ids.clone()).await;
    let receipts = submit_requests(state, requests, raises_limit).await;
    watch_announcements(state, credit_note_ids).await?;
    request_review(state, Vec::from_iter(reviewed_ids));
    // An earlier invitation must not lower a limit that is raised, or that a queued document may raise.
    let is_queued = receipts.iter().flatten().any(|receipt| receipt.state == SaveState::Queued);
    let limits = read_accepted_limits(state, credited_ids).await.into_iter();
    let changed_ids = limits.filter(|(id, limit)| is_queued || old_limits.get(id) != Some(limit)).map(|(id, _)| id);
    state.endpoint.invitations.supersede_invitations(changed_ids.collect()).await?;
    Ok(receipts)
}

/// Returns this firm's `accepted_limit` on each of the trustlines `ids` that exists.
async fn read_accepted_limits(state: &AppState, ids: BTreeSet<TrustlineId>) -> BTreeMap<TrustlineId, Amount> {
    if ids.is_empty() {
        return BTreeMap::new();
    }
    let read_limits = |node: &Node| {
        let views = ids.into_iter().filter_map(|id| Some(node.get_trustline(node.find_link(id)?)));
        views.map(|view| (view.id, view.record.state.parties[view.side].terms.accepted_limit)).collect()
    };
    state.engine.look_up(read_limits).await
}

async fn submit_requests(
    state: &AppState,
    requests: Vec<Result<DocumentRequest, ApiError>>,
    raises_limit: bool,
) -> Vec<Result<Receipt, ApiError>> {
    let ((payments, mut planned), links) = (plan_requests(state, &requests).await, state.links);
    let payment_indexes =
        (0..requests.len()).filter(|index| matches!(requests[*index], Ok(DocumentRequest::Payment(_))));
    let transfers: Vec<_> = payment_indexes
        .zip(&payments)
        .filter_map(|(index, payment)| Some((index, payment.as_ref().ok()?.transfers.join(" and "))))
        .collect();
    let leading = planned.as_mut().map(PlannedDocuments::take_leading_documents).unwrap_or_default();
    let (leading_count, request_count) = (leading.len(), requests.len());
    let resolve_all = move |node: &Node| {
        let mut payments = payments.into_iter();
        let submissions = requests.into_iter().map(|request| {
            let mut request = request?;
            let link = links.find_body_link(node, request.get_named_invoices().trustline_id);
            let submission = request.into_submission(&mut payments);
            let (link, Submission { document, options }) = (link?, submission?);
            Ok((link, Submission { document, options: SubmitOptions { raises_limit, ..options } }))
        });
        let planned = planned.into_iter().flat_map(PlannedDocuments::into_submissions);
        let to_submission = |item: Result<(_, Document), _>| item.map(|(link, document)| (link, document.into()));
        leading.into_iter().map(Ok).map(to_submission).chain(submissions).chain(planned.map(to_submission)).collect()
    };
    let receipts = state.submit_documents(resolve_all).await.into_iter();
    let mut receipts: Vec<_> = receipts.skip(leading_count).take(request_count).collect();
    for (index, transfers) in transfers.into_iter().filter(|(_, transfers)| !transfers.is_empty()) {
        if let Ok(Receipt { message, .. }) = &mut receipts[index] {
            *message.get_or_insert("Saved.".into()) += &format!(" It records {transfers}.");
        }
    }
    receipts
}

/// Returns the result of each payment among `requests`, and the documents that must follow them.
async fn plan_requests(
    state: &AppState,
    requests: &[Result<DocumentRequest, ApiError>],
) -> (Vec<Result<TypedPayment, ApiError>>, Option<PlannedDocuments>) {
    let get_payment =
        |request: &_| if let Ok(DocumentRequest::Payment(payment)) = request { Some(payment.clone()) } else { None };
    let payments: Vec<_> = requests.iter().filter_map(get_payment).collect();
    let payment_count = payments.len();
    if payment_count == 0 {
        return (Vec::new(), None);
    }
    match plan_typed_payments(state, payments, false).await {
        Ok((payments, planned)) => (payments, Some(planned)),
        Err(error) => (vec![Err(error); payment_count], None),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct IssueQuery {
    /// Raises this firm's `accepted_limit` if a credit note or an overpayment makes it owe more than that. For a
    /// queued document, that happens when it is sent.
    #[serde(default)]
    raise_limit: bool,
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
) -> Result<Receipt, ApiError> {
    issue_documents(&state, vec![Ok(request)], query.raise_limit).await?.remove(0)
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
    Ok(Json(issue_documents(&state, batch.parse_items()?, query.raise_limit).await?.into_iter().collect()))
}
