//! The parts of a document that follow from the log: the defaults of a hold, the kind of a payment's entry, the
//! currency and decimals of its amount, and the set-off terms of an opening.

use std::collections::BTreeSet;

use super::Replica;
use crate::{
    Amount, DocumentBody, DocumentKey, DocumentKind, Effects, HoldReason, Rejection, Setting, Side, Submission,
};

/// Why the opening of an invitation is refused on a side that has opened before.
pub const ALREADY_OPENED_CAUSE: &str = "this firm has opened the trustline before, so its terms stay as they were";

impl Replica {
    /// Completes and checks `submission` against the latest state.
    pub(super) fn complete_document(
        &self,
        submission: &mut Submission,
        effects: &dyn Effects,
    ) -> Result<(), Rejection> {
        let Submission { document, options } = submission;
        let is_booking = document.get_amount().is_some() && document.get_kind() != DocumentKind::Hold;
        if is_booking && let Some(currency) = self.find_other_currency(effects) {
            return Err(Rejection::Invalid(format!("the trustline's currency {currency} differs from this node's")));
        }
        let creditor = document.get_creditor(self.side).filter(|_| !options.has_default_direction);
        document.get_named_invoices_mut().iter_mut().for_each(|number| self.match_spelling(creditor, number, effects));
        match &mut document.body {
            // Other documents may have a fraction, because they must be able to settle one that the log already has.
            DocumentBody::Invoice { amount, .. } | DocumentBody::ImportedInvoice { amount, .. }
                if amount.0 % self.get_minor_unit().0 != 0 =>
            {
                return Err(Rejection::Invalid(format!("amount {amount} has decimals, which the currency lacks")));
            }
            DocumentBody::Hold { amount, reason, invoices } => {
                if options.has_default_direction {
                    *reason = self.choose_dispute_reason(invoices, effects);
                }
                if options.has_default_amount {
                    *amount = self.find_default_amount(*reason, invoices, effects)?;
                }
            }
            // These kinds also end an announcement that they do not name. Only the outbox of an earlier release has them.
            DocumentBody::Payment { amount, invoices, announcement }
            | DocumentBody::DatedPayment { amount, invoices, announcement, .. } => {
                let (amount, invoices, announcement) = (*amount, invoices.clone(), announcement.clone());
                document.body =
                    DocumentBody::Transfer { amount, invoices, announcement, value_date: document.get_date() };
            }
            DocumentBody::Transfer { .. } if self.is_synced() => {
                self.get_latest_state().drop_ended_announcement(self.side, document, &mut self.get_history(effects))
            }
            // An opening may have been built before the log had returned from the peer.
            DocumentBody::Amend(settings) if self.is_synced() && settings.contains(&Setting::Open) => {
                return self.complete_opening(&document.number, settings, effects);
            }
            _ => {}
        }
        Ok(())
    }

    /// Adapts the `settings` of the opening with `number` to a side that the synced log has already. That side gets none
    /// of the firm's default set-off terms, and nothing from an invitation, whose opening is the one with a consent.
    fn complete_opening(
        &self,
        number: &str,
        settings: &mut Vec<Setting>,
        effects: &dyn Effects,
    ) -> Result<(), Rejection> {
        let key = DocumentKey { issuer: self.side, kind: DocumentKind::Open, number: number.into() };
        if !self.get_latest_state().parties[self.side].has_opened()
            || effects.find_document(self.connection.link, &key).is_some()
        {
            return Ok(());
        }
        if settings.iter().any(|setting| matches!(setting, Setting::Consent { .. })) {
            return Err(Rejection::Invalid(ALREADY_OPENED_CAUSE.into()));
        }
        settings.retain(|setting| {
            !matches!(setting, Setting::SetOffEnabled(_) | Setting::AfterDueDate(_) | Setting::DelayHours(_))
        });
        Ok(())
    }

    /// Returns the trustline's currency if it differs from that of the node.
    pub fn find_other_currency(&self, effects: &dyn Effects) -> Option<&str> {
        let own_currency = effects.get_currency()?;
        self.get_currency().filter(|currency| *currency != own_currency)
    }

    /// Gives `number` the spelling of the saved or queued invoice of `creditor`, or of either side if that is `None`.
    /// Unless exactly one fits, it only removes the surrounding spaces. An earlier release may have saved several
    /// spellings, also with spaces.
    pub fn match_spelling(&self, creditor: Option<Side>, number: &mut String, effects: &dyn Effects) {
        let (link, kind, mut spellings) = (self.connection.link, DocumentKind::Invoice, BTreeSet::new());
        for issuer in Side::ALL.into_iter().filter(|side| creditor.is_none_or(|creditor| creditor == *side)) {
            let key = DocumentKey { issuer, kind, number: number.clone() };
            if effects.find_document(link, &key).is_some() {
                return;
            }
            let is_match = |other: &String| {
                kind.get_identity(other) == kind.get_identity(number)
                    && effects.find_document(link, &DocumentKey { number: other.clone(), ..key }).is_some()
            };
            let listed = key.get_spelling_key().map(|key| effects.list_spellings(link, &key)).unwrap_or_default();
            spellings.extend(listed.into_iter().filter(is_match));
            let pending = self.find_pending_document(kind, number).filter(|_| issuer == self.side);
            spellings.extend(pending.map(|pending| pending.document.number.clone()));
        }
        if !spellings.contains(number) {
            *number = spellings.pop_first().filter(|_| spellings.is_empty()).unwrap_or_else(|| number.trim().into());
        }
    }

    /// A dispute is about the peer's invoices, unless this node's own match `invoices` better.
    fn choose_dispute_reason(&self, invoices: &[String], effects: &dyn Effects) -> HoldReason {
        let rate_match = |reason: HoldReason| {
            let has_invoices = self.sum_invoices(reason.get_creditor(self.side), invoices, effects).is_ok();
            (has_invoices, self.get_holdable_amount(reason, invoices, effects) > Amount::ZERO)
        };
        let is_receivable = rate_match(HoldReason::Receivable) > rate_match(HoldReason::Dispute);
        if is_receivable { HoldReason::Receivable } else { HoldReason::Dispute }
    }

    /// Makes the direction final if `submission` is a dispute that the complete log shows to be about this node's own
    /// invoices. A later invoice of the peer with the same number would otherwise take it over.
    pub(super) fn fix_own_direction(&self, submission: &mut Submission, effects: &dyn Effects) {
        let mut completed = submission.clone();
        if submission.options.has_default_direction
            && self.complete_document(&mut completed, effects).is_ok()
            && matches!(completed.document.body, DocumentBody::Hold { reason: HoldReason::Receivable, .. })
        {
            *submission = completed;
            submission.options.has_default_direction = false;
        }
    }

    /// Calls [`Self::fix_own_direction`] for the queued disputes, once the log has caught up.
    pub(super) fn fix_queued_directions(&mut self, effects: &mut dyn Effects) {
        let queued =
            self.outbox.list_range(0..u64::MAX).map(|(position, pending)| (position, &pending.record.submission));
        let disputes = queued.filter(|(_, submission)| submission.options.has_default_direction);
        for (position, mut submission) in
            Vec::from_iter(disputes.map(|(position, dispute)| (position, dispute.clone())))
        {
            self.fix_own_direction(&mut submission, effects);
            self.update_record(position, effects, |record| record.submission = submission);
        }
    }

    /// A dispute asks for the invoices' full amounts, of which the trustline holds what is left when it is saved.
    fn find_default_amount(
        &self,
        reason: HoldReason,
        invoices: &[String],
        effects: &dyn Effects,
    ) -> Result<Amount, Rejection> {
        if invoices.is_empty() {
            return Err(Rejection::Invalid("give invoices, an amount or both".into()));
        }
        let total = self.sum_invoices(reason.get_creditor(self.side), invoices, effects)?;
        let holdable_amount = self.get_holdable_amount(reason, invoices, effects);
        let is_exact = reason == HoldReason::Payment && holdable_amount > Amount::ZERO;
        Ok(if is_exact { holdable_amount } else { total.min(Amount::MAX) })
    }

    /// Returns the sum of the `invoices` of `creditor`, which are in the log or in this node's outbox.
    fn sum_invoices(&self, creditor: Side, invoices: &[String], effects: &dyn Effects) -> Result<Amount, Rejection> {
        let find_amount = |number: &String| {
            let key = DocumentKey { issuer: creditor, kind: DocumentKind::Invoice, number: number.clone() };
            let pending = self.find_pending_document(key.kind, number).map(|pending| pending.document);
            (effects.find_document(self.connection.link, &key).and_then(|record| record.document.get_amount()))
                .or_else(|| pending.filter(|invoice| invoice.get_key(self.side) == key)?.get_amount())
                .ok_or_else(|| Rejection::Invalid(format!("invoice {number:?} is not on this trustline")))
        };
        invoices.iter().map(find_amount).sum()
    }
}
