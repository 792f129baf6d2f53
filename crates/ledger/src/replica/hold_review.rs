//! Keeps set-offs from passing a hold that the node has yet to derive.
//!
//! A node derives holds from its open transfers and imports, outside of this crate and some time after an entry. Until it
//! has reviewed an entry that can make them too small, the review counts as a waiting hold on the peer's debt.

use super::Replica;
use crate::{Applied, DocumentBody, Effects, HoldReason, LedgerEffect, Operation, StoredEntry};

#[derive(Debug, Default)]
pub(super) struct HoldReview {
    /// The node derives holds. A simulated one does not.
    is_enabled: bool,
    /// A review is due, and must have seen this many entries.
    required_count: Option<u64>,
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
        self.set_required_count(self.hold_review.required_count.max(Some(entry_count)), effects);
    }

    /// Records that the holds which follow from the first `entry_count` entries are submitted.
    pub fn finish_hold_review(&mut self, entry_count: u64, effects: &mut dyn Effects) {
        // A catch-up may have dropped the entry that required it.
        let has_seen_all = entry_count >= self.get_latest_state().head.entry_count;
        let required_count = self.hold_review.required_count.filter(|count| *count > entry_count && !has_seen_all);
        self.set_required_count(required_count, effects);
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

    fn set_required_count(&mut self, count: Option<u64>, effects: &mut dyn Effects) {
        if std::mem::replace(&mut self.hold_review.required_count, count).is_some() != count.is_some() {
            effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
        }
    }
}
