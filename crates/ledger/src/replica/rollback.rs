//! The outbox of an old disk, such as a restored backup.
//!
//! The run that followed the backup may have had a queued document refused, and its user may have issued it again under
//! another number. Sending it now would book the debt twice, so the owner decides. That run may also have withdrawn it.
//!
//! Such a document is marked in the transaction that writes the first lost entry, so no reset or crash loses the mark.

use super::{Clocks, Replica};
use crate::{Document, Effects, Entry, Operation, OutboxRecord, Rejection, Time};

/// The first ledger version with [`LedgerMessage::RolledBack`](crate::LedgerMessage::RolledBack).
pub(super) const ROLLBACK_NOTICE_VERSION: u16 = 4;
/// The first ledger version whose sequencer returns the signature of a follower that has lost entries.
pub const CREDENTIAL_VERSION: u16 = 5;

const CAUSE: &str =
    "it was queued in a restored ledger and may have been refused since; issue it again if it still applies";

impl Replica {
    /// Keeps the documents below outbox position `end` from being sent, and resumes the others. Pausing must precede
    /// the first connection.
    pub fn pause_documents(&mut self, end: u64, effects: &mut dyn Effects) {
        self.outbox.pause_documents(end);
        for position in self.list_paused_positions() {
            self.update_record(position, effects, |record| record.precedes_missing_entries = true);
        }
    }

    /// Repeats an earlier run's withdrawal at outbox `position` before the first connection, since the disk may be
    /// older than that. No later document gets that position.
    pub fn repeat_withdrawal(&mut self, position: u64, effects: &mut dyn Effects) {
        self.skip_position(position);
        let _not_queued = self.withdraw_document(position, true, effects);
    }

    /// Gives no later document the outbox `position` of an earlier run, even if the clock is behind it.
    pub fn skip_position(&mut self, position: u64) {
        self.outbox.advance_position(Time(position as i64).shift(1));
    }

    /// Returns whether `entry` has a paused document of this node.
    pub(super) fn is_paused_entry(&self, entry: &Entry) -> bool {
        let Operation::Document(document) = &entry.operation else { return false };
        entry.get_author() == self.side
            && self.outbox.list_matches(document.get_kind(), &document.number).any(|(_, pending)| pending.is_paused)
    }

    /// Puts a document of a dropped tail back into the outbox. Its user may have replaced it since.
    pub(super) fn return_document(&mut self, document: Document, effects: &mut dyn Effects) {
        if self.find_pending_document(document.get_kind(), &document.number).is_none() {
            let position = self.outbox.insert(OutboxRecord { is_outdated: true, ..document.into() }, None);
            self.store_document(position, effects);
        }
    }

    /// Marks the stored documents that may be older than a lost entry with the booking time `booked_at`.
    ///
    /// One that was queued before a catch-up may also be newer than the old disk, which only the clocks can tell. If the
    /// clock has stepped back behind its submission or behind the log, it counts as older.
    pub(super) fn mark_outdated_documents(&mut self, booked_at: Time, clocks: Clocks, effects: &mut dyn Effects) {
        let has_advanced = booked_at > self.loaded_booked_at;
        for position in self.outbox.list_restored_positions() {
            let is_recent = has_advanced && (booked_at..=clocks.wall_time).contains(&Time(position as i64));
            self.update_record(position, effects, |record| {
                record.is_outdated |= record.precedes_missing_entries || !is_recent;
            });
        }
    }

    /// Marks the documents of a backup whose log grows, because an earlier release reports a rollback only once.
    pub(super) fn mark_paused_documents(&mut self, effects: &mut dyn Effects) {
        for position in self.list_paused_positions() {
            self.update_record(position, effects, |record| record.is_outdated = true);
        }
    }

    /// Resolves the outdated and the paused documents that the synced log has, and refuses the other outdated ones.
    pub(super) fn check_restored_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in Vec::from_iter(self.outbox.get_positions()) {
            let pending = self.outbox.get_mut(position);
            let Some(pending) = pending.filter(|pending| pending.is_paused || pending.record.is_outdated) else {
                continue;
            };
            pending.may_be_logged = false;
            let refusal = pending.record.is_outdated.then(|| Err(Rejection::Invalid(CAUSE.into())));
            if let Some(result) = self.find_pending_result(position, effects).or(refusal) {
                self.resolve_document(position, result, clocks, effects);
            }
        }
    }

    fn list_paused_positions(&self) -> Vec<u64> {
        let documents = self.outbox.list_range(0..u64::MAX);
        documents.filter(|(_, pending)| pending.is_paused).map(|(position, _)| position).collect()
    }
}
