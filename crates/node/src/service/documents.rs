//! From typed requests to the documents of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, HoldReason, MAX_NAMED_INVOICES, ReleaseTarget, Submission, SubmitOptions,
};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};

use super::requests::{CreditNoteRequest, DocumentRequest, HoldRequest, InvoiceRequest, PaymentRequest};
use super::{Receipt, SaveState, Service, ServiceError};
use crate::calendar::to_protocol_date;

impl DocumentRequest {
    fn get_trustline_id(&self) -> TrustlineId {
        match self {
            Self::Invoice(invoice) => invoice.trustline_id,
            Self::CreditNote(note) => note.trustline_id,
            Self::Payment(payment) => payment.trustline_id,
            Self::Announcement(hold) | Self::Dispute(hold) => hold.trustline_id,
            Self::Release(release) | Self::Approval(release) => release.trustline_id,
        }
    }

    /// Gives each named invoice the spelling that it has on the trustline of `link`.
    fn match_spellings(&mut self, node: &Node, link: LinkId) {
        let (payable, receivable) = (Some(Direction::Payable), Some(Direction::Receivable));
        let (direction, numbers): (_, &mut [String]) = match self {
            Self::CreditNote(note) => (receivable, note.invoice.as_mut_slice()),
            Self::Payment(payment) => (receivable, &mut payment.invoices),
            Self::Announcement(hold) => (payable, &mut hold.invoices),
            Self::Dispute(hold) => (hold.direction, &mut hold.invoices),
            Self::Approval(approval) => (payable, std::slice::from_mut(&mut approval.number)),
            Self::Invoice(_) | Self::Release(_) => return,
        };
        let side = node.get_trustline(link).side;
        let creditor =
            direction.map(|direction| if Some(direction) == receivable { side } else { side.get_opposite() });
        numbers.iter_mut().take(MAX_NAMED_INVOICES).for_each(|number| node.match_spelling(link, creditor, number));
    }

    fn into_submission(mut self, node: &Node, link: LinkId) -> Result<Submission, ServiceError> {
        self.match_spellings(node, link);
        let (number, body) = match self {
            Self::Invoice(InvoiceRequest { number, amount, issue_date, due_date, .. }) => {
                let [issue_date, due_date] = [issue_date, due_date].map(|date| date.map(to_protocol_date));
                (number.trim().into(), DocumentBody::Invoice { amount, issue_date, due_date })
            }
            Self::CreditNote(CreditNoteRequest { number, amount, invoice, issue_date, .. }) => {
                let issue_date = issue_date.map(to_protocol_date);
                (number.trim().into(), DocumentBody::CreditNote { amount, invoice, issue_date })
            }
            Self::Payment(PaymentRequest { number, amount, invoices, announcement, value_date, .. }) => {
                let announced_amount = announcement.as_ref().map(|number| node.get_hold_amount(link, number));
                let amount = amount.or(announced_amount).ok_or_else(|| ServiceError::invalid("amount is missing"))?;
                let value_date = value_date.map(to_protocol_date);
                (number.trim().into(), DocumentBody::Transfer { amount, invoices, announcement, value_date })
            }
            Self::Announcement(hold) => return build_hold(hold, HoldReason::Payment),
            Self::Dispute(hold) => return build_hold(hold, HoldReason::Dispute),
            Self::Release(release) => (release.number, DocumentBody::Release(ReleaseTarget::Hold)),
            Self::Approval(release) => (release.number, DocumentBody::Release(ReleaseTarget::Invoice)),
        };
        Ok(Document { number, body }.into())
    }
}

/// Returns a dispute or an announcement, according to `reason`. The core fills in its defaults.
fn build_hold(hold: HoldRequest, reason: HoldReason) -> Result<Submission, ServiceError> {
    let options = SubmitOptions {
        has_default_amount: hold.amount.is_none(),
        has_default_direction: hold.direction.is_none() && reason == HoldReason::Dispute,
        ..SubmitOptions::default()
    };
    let reason = match (reason, hold.direction) {
        (HoldReason::Payment, Some(Direction::Receivable)) => {
            return Err(ServiceError::invalid("the direction of an announcement is payable"));
        }
        (_, Some(Direction::Receivable)) => HoldReason::Receivable,
        _ => reason,
    };
    let body = DocumentBody::Hold { amount: hold.amount.unwrap_or(Amount::MAX), reason, invoices: hold.invoices };
    Ok(Submission { document: Document { number: hold.number, body }, options })
}

impl Service {
    /// Issues `requests` in order on each trustline, and returns one result for each. An `Err` item is passed through.
    ///
    /// With `raises_limit`, a document that would make this firm owe more than its `accepted_limit` raises that limit.
    pub async fn issue_documents<E: From<ServiceError> + Send + 'static>(
        &self,
        requests: Vec<Result<DocumentRequest, E>>,
        raises_limit: bool,
    ) -> Result<Vec<Result<Receipt, E>>, ServiceError> {
        let is_credit = |request: &&_| matches!(request, DocumentRequest::CreditNote(_) | DocumentRequest::Payment(_));
        let credits = requests.iter().flatten().filter(|request| raises_limit && is_credit(request));
        let credited_ids: BTreeSet<_> = credits.map(DocumentRequest::get_trustline_id).collect();
        let (old_limits, links) = (self.read_accepted_limits(credited_ids.clone()).await, self.links);
        let build_submission = move |node: &Node, request: DocumentRequest| {
            let link = links.find_body_link(node, request.get_trustline_id())?;
            let Submission { document, options } = request.into_submission(node, link)?;
            Ok((link, Submission { document, options: SubmitOptions { raises_limit, ..options } }))
        };
        let build_all = move |node: &Node| requests.into_iter().map(|item| build_submission(node, item?)).collect();
        let receipts = self.submit_documents(build_all).await;
        if !credited_ids.is_empty() {
            // An earlier invitation must not lower a limit that is raised, or that a queued document may raise.
            let is_queued = receipts.iter().flatten().any(|receipt| receipt.state == SaveState::Queued);
            let mut limits = self.read_accepted_limits(credited_ids).await;
            limits.retain(|id, limit| is_queued || old_limits.get(id) != Some(limit));
            self.endpoint.invitations.supersede_invitations(limits.into_keys().collect()).await?;
        }
        Ok(receipts)
    }

    /// Returns this firm's `accepted_limit` on each of the trustlines `ids` that exists.
    async fn read_accepted_limits(&self, ids: BTreeSet<TrustlineId>) -> BTreeMap<TrustlineId, Amount> {
        if ids.is_empty() {
            return BTreeMap::new();
        }
        let read_limits = |node: &Node| {
            let views = ids.into_iter().filter_map(|id| Some(node.get_trustline(node.find_link(id)?)));
            views.map(|view| (view.id, view.record.state.parties[view.side].terms.accepted_limit)).collect()
        };
        self.engine.look_up(read_limits).await
    }
}
