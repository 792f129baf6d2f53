//! The holds that compete with lifts for a debt: announcements, and without corrections all others.

use super::documents::DocumentRules;
use super::{Rejection, TrustlineState};
use crate::history::Observed;
use crate::{
    Amount, Cause, Document, DocumentBody, DocumentKey, DocumentKind, Entry, EntryRules, History, HoldReason, Side,
};

impl TrustlineState {
    /// Returns what the invoices of `creditor` leave for a new announcement, after the open ones and the account's credit.
    /// It counts a scan, so the state must be a copy.
    pub(super) fn sum_unannounced_debt(&mut self, creditor: Side, entry: &Entry, history: &mut dyn History) -> Amount {
        let invoices = self.get_claims(creditor) - self.items.credit[creditor.get_opposite()].get_amount();
        let mut allocator = self.get_allocator(entry, history);
        invoices - allocator.sum_paid_parts(creditor)
    }

    /// Removes the name of an announcement that has ended from the payment `document` of `issuer`, if that records a pending
    /// credit. Its owner has then decided about that money, so it is no duplicate of the payment that ended the announcement.
    pub fn drop_ended_announcement(&self, issuer: Side, document: &mut Document, history: &mut dyn History) {
        let Some(release_key) = document.get_implied_release_key(issuer) else { return };
        let pending_key = DocumentKey { issuer, kind: DocumentKind::PendingCredit, number: document.number.clone() };
        if let DocumentBody::Transfer { announcement, .. } = &mut document.body
            && history.find_document(&pending_key).is_some()
            && (history.find_document(&release_key).is_some()
                || self.get_hold_amount(release_key.issuer, &release_key.number, history) == Amount::ZERO)
        {
            *announcement = None;
        }
    }

    /// Returns the claims of `creditor` that the final set-off of a lift pays, clearable or not.
    pub(super) fn sum_payable_claims(&self, creditor: Side) -> Amount {
        let parts = [Cause::OutsideWindow, Cause::Immature].map(|cause| self.items.sum_cause(creditor, cause));
        parts.into_iter().chain([self.items.clearable[creditor]]).map(|total| total.get_amount()).sum()
    }
}

impl DocumentRules<'_> {
    /// An announcement, and without corrections any hold, first finalizes the debtor's provisional amount. A refusal must
    /// leave that as it was, so a copy of the state decides.
    pub(super) fn apply_hold(&mut self, amount: Amount, reason: HoldReason) -> Result<(), Rejection> {
        let (issuer, document, entry) = (self.issuer, self.document, self.entry);
        let (creditor, is_announcement) = (reason.get_creditor(issuer), reason == HoldReason::Payment);
        let debtor = creditor.get_opposite();
        // While lifts are provisional, they name no invoice that a dispute could take from them.
        let competes_with_lifts =
            entry.rules >= EntryRules::Version7 && (is_announcement || !self.state.allows_corrections());
        let has_lifts = competes_with_lifts && self.state.get_lifted_claims(debtor) > Amount::ZERO;
        if has_lifts || (is_announcement && self.state.items.credit[creditor].0 > 0) {
            let (state, history) = (&mut self.state.clone(), &mut Observed(self.history, &mut |_| {}));
            if has_lifts {
                state.finalize_debt(debtor, true, entry, history);
            }
            DocumentRules { state, history, issuer, document, entry }.try_hold(amount, reason, has_lifts)?;
        }
        if has_lifts {
            self.state.finalize_debt(debtor, true, entry, self.history);
        }
        self.add_hold(amount, reason)
    }

    /// Adds the hold to a copy of the state. Fails if it needs debt that a credit has paid, or that open reservations may pay.
    fn try_hold(&mut self, amount: Amount, reason: HoldReason, has_lifts: bool) -> Result<(), Rejection> {
        let (creditor, entry) = (reason.get_creditor(self.issuer), self.entry);
        let lifted = if has_lifts { self.state.get_lifted_claims(creditor.get_opposite()) } else { Amount::ZERO };
        let sum_claims = |state: &TrustlineState| match entry.rules >= EntryRules::Version11 {
            true => state.sum_payable_claims(creditor),
            false => state.items.clearable[creditor].get_amount(),
        };
        let debt = (reason == HoldReason::Payment && entry.rules >= EntryRules::Version11)
            .then(|| self.state.sum_unannounced_debt(creditor, entry, self.history));
        let old_claims = sum_claims(self.state);
        self.add_hold(amount, reason)?;
        if let Some(debt) = debt.filter(|debt| amount > *debt) {
            return Err(Rejection::Invalid(format!(
                "amount {amount} exceeds the {} that is owed and not announced: a set-off or a credit has paid the rest",
                debt.max(Amount::ZERO)
            )));
        }
        let takes_lifted_claims =
            sum_claims(self.state) < old_claims && self.state.items.clearable[creditor].get_amount() < lifted;
        // A lift also takes the credit that the creditor has on the opposite account.
        let opposite_credit = self.state.items.credit[creditor.get_opposite()].get_amount();
        let exceeds_debt = debt.is_some_and(|debt| amount + lifted > debt + opposite_credit);
        if takes_lifted_claims || exceeds_debt { Err(Rejection::Blocked) } else { Ok(()) }
    }
}
