//! Keeps set-offs from passing a hold that the node has yet to derive.
//!
//! A node derives holds from its open transfers and imports, outside of this crate and some time after an entry. Until it
//! has reviewed an entry or a document that can make them too small, the review counts as a waiting hold on the peer's debt.

use super::Replica;
use crate::{Applied, Document, DocumentBody, DocumentKind, Effects, HoldReason, LedgerEffect, Operation, StoredEntry};

#[derive(Debug, Default)]
pub(super) struct HoldReview {
    /// The node derives holds. A simulated one does not.
    is_enabled: bool,
    /// A review is due, and must have seen this many entries.
    required_count: Option<u64>,
    /// How often a review was required. One that has started before the last time does not count.
    request_count: u64,
    /// The holds that accompany a new invoice are outdated until a review that has started at this `request_count`.
    outdated_count: Option<u64>,
    /// The last review has left derived holds, or credits that await one.
    is_watched: bool,
}

impl Replica {
    /// From now on, the entries that can make derived holds too small require a review.
    pub fn enable_hold_reviews(&mut self) {
        self.hold_review.is_enabled = true;
    }

    /// Returns whether the peer's debt is out of set-offs until [`Self::finish_hold_review`].
    pub fn is_hold_review_due(&self) -> bool {
        self.hold_review.required_count.is_some()
    }

    /// Requires a review that has seen `entry_count` entries.
    pub fn require_hold_review(&mut self, entry_count: u64, effects: &mut dyn Effects) {
        self.hold_review.request_count += 1;
        self.hold_review.outdated_count = Some(self.hold_review.request_count);
        self.set_required_count(self.hold_review.required_count.max(Some(entry_count)), effects);
    }

    /// Returns the argument of [`Self::finish_hold_review`] for a review that starts now.
    pub fn get_hold_review_start(&self) -> (u64, u64) {
        (self.record.state.head.entry_count, self.hold_review.request_count)
    }

    /// Records that the holds of the review that has started with the given counts are submitted. If the trustline
    /// `is_watched`, this end's next credit requires another one.
    pub fn finish_hold_review(
        &mut self,
        (entry_count, request_count): (u64, u64),
        is_watched: bool,
        effects: &mut dyn Effects,
    ) {
        self.hold_review.is_watched = is_watched;
        // A catch-up may have dropped the entry that required it.
        let has_seen_all = entry_count >= self.get_latest_state().head.entry_count;
        let required_count = self.hold_review.required_count.filter(|count| *count > entry_count && !has_seen_all);
        self.hold_review.outdated_count.take_if(|count| required_count.is_none() && *count <= request_count);
        if request_count == self.hold_review.request_count {
            self.set_required_count(required_count, effects);
        }
    }

    /// Requires a review of `stored` if it overlaps a hold of this end, or is a note or a derived hold that an old disk
    /// lacked. A sequencer sets nothing off while its own hold or a catch-up is unacknowledged, so the follower's report
    /// arrives in time.
    pub(super) fn check_overlap(&mut self, stored: &StoredEntry, applied: Applied, effects: &mut dyn Effects) {
        let Operation::Document(document) = &stored.entry.operation else { return };
        let is_due = match &document.body {
            _ if stored.entry.get_author() != self.side => applied.has_overlap,
            DocumentBody::Hold { reason, .. } => *reason == HoldReason::Unreconciled && !self.has_caught_up,
            DocumentBody::Amend(settings) => settings.is_empty() && !self.has_caught_up,
            _ => false,
        };
        if self.hold_review.is_enabled && is_due {
            self.require_hold_review(stored.sequence, effects);
        }
    }

    /// Requires a review of the submitted `document` if it is a credit, which may pay a held invoice, or an invoice whose
    /// holds follow from an outdated review.
    pub(super) fn check_submission(&mut self, document: &Document, effects: &mut dyn Effects) {
        match document.get_kind() {
            DocumentKind::CreditNote | DocumentKind::Payment if self.hold_review.is_watched => {
                self.require_hold_review(0, effects);
            }
            // The invoices that follow the first review get their holds, so the second one counts.
            DocumentKind::Invoice if self.hold_review.outdated_count.is_some() => self.hold_review.request_count += 1,
            _ => {}
        }
    }

    /// Requires a review if the refused `document` is a derived hold, whose money must then hold another invoice. It has
    /// deferred the set-offs until now.
    pub(super) fn check_refusal(&mut self, document: &Document, effects: &mut dyn Effects) {
        let derived_reason = HoldReason::get_derived(self.record.ledger_version);
        if self.hold_review.is_enabled
            && matches!(document.body, DocumentBody::Hold { reason, .. } if reason == derived_reason)
        {
            self.require_hold_review(0, effects);
        }
    }

    fn set_required_count(&mut self, count: Option<u64>, effects: &mut dyn Effects) {
        if std::mem::replace(&mut self.hold_review.required_count, count).is_some() != count.is_some() {
            effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
        }
    }
}
