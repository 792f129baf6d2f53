//! Requests for disputes and payment announcements, and their defaults.

use serde::{Deserialize, Serialize};
use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, Side, validate_invoice_numbers,
};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::ToSchema;

use super::{ApiError, LinkFinder};

/// A part of some invoices that leaves clearing. A firm's disputes and announcements share one set of numbers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// The trustline.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer.
    pub number: String,
    /// The amount to hold. The default is the part of `invoices` that is neither paid nor held by this firm. A dispute
    /// holds at most that part, and a larger announcement is refused.
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    /// The numbers of the invoices that it covers, at most 100. The default is the oldest due.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// For a dispute: `payable` holds the peer's invoices, and `receivable` this firm's own. The default is `payable`,
    /// unless only this firm's own invoices match.
    pub direction: Option<Direction>,
}

impl HoldRequest {
    /// Returns the document of a dispute or an announcement, according to `reason`.
    pub(super) fn into_submission(
        self,
        node: &Node,
        links: LinkFinder,
        reason: HoldReason,
    ) -> Result<(LinkId, Document), ApiError> {
        let link = links.find_body_link(node, self.trustline_id)?;
        // The defaults look up and add up every invoice, on the engine's thread.
        validate_invoice_numbers(&self.invoices).map_err(ApiError::invalid)?;
        // A repeat gets the defaults that the original got, whatever has happened since.
        let (earlier_amount, earlier_reason) = self.find_earlier_hold(node, link).unzip();
        let is_receivable = match (reason, self.direction) {
            (HoldReason::Payment, Some(Direction::Receivable)) => {
                return Err(ApiError::invalid("the direction of an announcement is payable"));
            }
            (HoldReason::Payment, _) => false,
            (_, Some(direction)) => direction == Direction::Receivable,
            (_, None) => earlier_reason
                .map_or_else(|| self.matches_only_own_invoices(node, link), |reason| reason == HoldReason::Receivable),
        };
        let reason = if is_receivable { HoldReason::Receivable } else { reason };
        let amount = match self.amount.or(earlier_amount) {
            Some(amount) => amount,
            None if self.invoices.is_empty() => return Err(ApiError::invalid("give invoices, an amount or both")),
            None => self
                .find_default_amount(node, link, reason)
                .map_err(|error| links.find_caught_up_link(node, self.trustline_id).err().unwrap_or(error))?,
        };
        let body = DocumentBody::Hold { amount, reason, invoices: self.invoices };
        Ok((link, Document { number: self.number, body }))
    }

    fn find_earlier_hold(&self, node: &Node, link: LinkId) -> Option<(Amount, HoldReason)> {
        let document = find_document(node, link, node.get_trustline(link).side, DocumentKind::Hold, &self.number)?;
        let DocumentBody::Hold { amount, reason, .. } = document.body else { return None };
        Some((amount, reason))
    }

    fn matches_only_own_invoices(&self, node: &Node, link: LinkId) -> bool {
        let side = node.get_trustline(link).side;
        let rate_match = |reason: HoldReason| {
            let has_invoices = self.sum_invoices(node, link, reason.get_creditor(side)).is_ok();
            (has_invoices, node.get_holdable_amount(link, reason, &self.invoices) > Amount::ZERO)
        };
        rate_match(HoldReason::Receivable) > rate_match(HoldReason::Dispute)
    }

    /// A dispute asks for the invoices' full amounts, of which the trustline holds what is left when it is saved.
    fn find_default_amount(&self, node: &Node, link: LinkId, reason: HoldReason) -> Result<Amount, ApiError> {
        let total = self.sum_invoices(node, link, reason.get_creditor(node.get_trustline(link).side))?;
        let holdable_amount = node.get_holdable_amount(link, reason, &self.invoices);
        let is_exact = reason == HoldReason::Payment && holdable_amount > Amount::ZERO;
        Ok(if is_exact { holdable_amount } else { total.min(Amount::MAX) })
    }

    fn sum_invoices(&self, node: &Node, link: LinkId, creditor: Side) -> Result<Amount, ApiError> {
        let find_amount = |number: &String| {
            let invoice = find_document(node, link, creditor, DocumentKind::Invoice, number);
            let build_error = || ApiError::invalid(format!("invoice {number:?} is not on this trustline"));
            invoice.and_then(|invoice| invoice.get_amount()).ok_or_else(build_error)
        };
        self.invoices.iter().map(find_amount).sum()
    }
}

/// Returns a document of the log, or one of this firm's outbox.
fn find_document(node: &Node, link: LinkId, issuer: Side, kind: DocumentKind, number: &str) -> Option<Document> {
    let saved = node.find_document(link, &DocumentKey { issuer, kind, number: number.into() });
    let pending = node.find_pending_document(link, kind, number).filter(|_| issuer == node.get_trustline(link).side);
    saved.map(|record| record.document).or_else(|| Some(pending?.document.clone()))
}
