//! Takes back this node's own entries and queued documents from its recovery record.
//!
//! The record is authentic, and has only entries that both ends had. So the result is that of a less old disk.

use super::history::StoredHistory;
use super::outbox::PendingDocument;
use super::{Clocks, Phase, Replica};
use crate::{
    Document, Effects, Entry, Head, OutboxRecord, Rejection, Side, Signature, SignedHead, StoredEntry, Submission, Time,
};

impl Replica {
    /// Returns whether no comparison of the logs has started, which an import must precede.
    pub fn can_import(&self) -> bool {
        matches!(self.phase, Phase::Disconnected | Phase::Connected)
    }

    /// Returns whether `entries` replace no entry of the tail, which the follower may have acknowledged since a loss.
    pub fn matches_tail<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> bool {
        self.tail.iter().zip(entries).all(|(own, entry)| own.stored.entry == *entry)
    }

    /// Returns whether the peer has signed `signed`.
    pub fn is_signed_by_peer(&self, signed: &SignedHead, effects: &dyn Effects) -> bool {
        self.verify_head(self.get_peer_signing_key(), signed, effects).is_ok()
    }

    /// Appends and confirms `entries`, which continue the confirmed log and lead to `peer_head`, if that is given.
    pub fn import_entries(
        &mut self,
        entries: Vec<(Entry, Option<Signature>)>,
        peer_head: Option<SignedHead>,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        if let Some((last, _)) = entries.last() {
            self.mark_outdated_documents(last.booked_at, clocks, effects);
        }
        for (entry, signature) in entries {
            match self.side {
                Side::Sequencer => self.adopt_entry(entry, clocks, effects)?,
                Side::Follower => self.write_confirmed_entry(entry, signature, clocks, effects)?,
            }
        }
        self.record.peer_head = peer_head.or(self.record.peer_head);
        effects.require_sync();
        Ok(())
    }

    /// Applies and writes `entry`, which both ends have had. The tail must be empty.
    pub(super) fn write_confirmed_entry(
        &mut self,
        entry: Entry,
        sequencer_signature: Option<Signature>,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        let link = self.connection.link;
        let mut history = StoredHistory::new(effects, link, |key: &_| effects.find_document(link, key));
        let applied = self.record.state.apply(&entry, &mut history)?;
        let head @ Head { entry_count: sequence, hash } = self.record.state.head;
        let stored = StoredEntry { sequence, hash, entry, is_held: applied.is_held, sequencer_signature };
        self.record.peer_head =
            sequencer_signature.map(|signature| SignedHead { head, signature }).or(self.record.peer_head);
        effects.require_sync();
        self.handle_confirmed(&stored, applied, clocks, effects);
        effects.write_entry(link, stored);
        Ok(())
    }

    /// Returns the record at outbox `position`, if the store has it.
    pub fn find_stored_document(&self, position: u64) -> Option<&OutboxRecord> {
        self.outbox.get(position).filter(|pending| pending.is_stored).map(|pending| &pending.record)
    }

    /// Returns the outbox positions from `start` on that the store has, in order.
    pub fn list_stored_positions(&self, start: u64) -> impl Iterator<Item = u64> {
        self.outbox.list_range(start..u64::MAX).filter(|(_, pending)| pending.is_stored).map(|(position, _)| position)
    }

    /// Returns whether `record` at outbox `position` of a holder's copy is news: the log lacks it, and the outbox has no
    /// copy that prevails.
    pub fn lacks_document(&self, position: u64, record: &OutboxRecord, effects: &dyn Effects) -> bool {
        let Submission { document, .. } = &record.submission;
        let prevails = |(other, pending): (u64, &PendingDocument)| {
            // A client may have repeated the document at another position. An ending of the lower one leaves the higher.
            let is_older = other < position || (other == position && pending.record != *record);
            let is_copy = other == position || record.submission.is_repeat_of(pending.get_document());
            is_copy && (!is_older || self.has_caught_up || (pending.is_submitted && other != position))
        };
        !matches!(self.find_saved_result(&record.submission, effects), Some(Ok(_)))
            && !self.outbox.list_matches(document.get_kind(), &document.number).any(prevails)
    }

    /// Queues `record` at outbox `position`, in place of its copies, where it waits for the holders. A complete recovery
    /// record is newer than any entry that precedes that position, so without `precedes_missing_entries` only a later
    /// entry makes the document outdated.
    pub fn import_document(&mut self, position: u64, mut record: OutboxRecord, effects: &mut dyn Effects) {
        let is_copy = |own: &PendingDocument| record.submission.is_repeat_of(own.get_document());
        if self.outbox.get(position).is_some_and(|own| own.is_submitted && is_copy(own)) {
            let flags = (record.precedes_missing_entries, record.is_outdated);
            return self
                .update_record(position, effects, |own| (own.precedes_missing_entries, own.is_outdated) = flags);
        }
        let matches =
            self.outbox.list_matches(record.submission.document.get_kind(), &record.submission.document.number);
        let copies = matches.filter(|(other, own)| is_copy(own) || (*other == position && !own.is_submitted));
        for other in Vec::from_iter(copies.map(|(other, _)| other)) {
            self.outbox.remove(other);
            effects.delete_queued_document(self.connection.link, other);
        }
        // Another run has used the position for another document.
        let position = (position..).find(|&next| self.outbox.get(next).is_none()).unwrap_or(position);
        record.is_outdated |= self.has_caught_up;
        effects.write_queued_document(self.connection.link, position, record.clone());
        self.outbox.insert(record, Some(position));
        self.outbox.add_unconfirmed(position);
    }

    /// Returns the document at outbox `position` if no submission of this run has renewed it.
    pub fn find_earlier_document(&self, position: u64) -> Option<&Document> {
        self.outbox.get(position).filter(|pending| !pending.is_submitted).map(PendingDocument::get_document)
    }

    /// Returns whether the document at outbox `position` was submitted in this run, and is not refused.
    pub fn is_submitted(&self, position: u64) -> bool {
        self.outbox.find_rejection(position).is_none()
            && self.outbox.get(position).is_some_and(|pending| pending.is_submitted)
    }

    /// Gives no later document outbox `position`, even if the clock is behind it.
    pub fn skip_position(&mut self, position: u64) {
        self.outbox.advance_position(Time(position as i64).shift(1));
    }

    /// Makes the document at outbox `position` end as refused unless the log has it, with the `rejection` of an earlier run
    /// if that is known.
    pub fn outdate_document(&mut self, position: u64, rejection: Option<(Rejection, Time)>, effects: &mut dyn Effects) {
        self.update_record(position, effects, |record| record.is_outdated = true);
        if let Some((pending, rejection)) = self.outbox.get_mut(position).zip(rejection) {
            pending.earlier_rejection = Some(rejection.into());
        }
    }

    /// Deletes the document at outbox `position`, whose end the owner has seen in an earlier run, unless it is on its way.
    pub fn delete_ended_document(&mut self, position: u64, effects: &mut dyn Effects) {
        if !self.can_import() && (self.is_synced() || !self.outbox.is_unsent(position)) {
            let _already_sent = self.withdraw_document(position, true, effects);
        } else if self.outbox.remove(position).is_some() {
            effects.delete_queued_document(self.connection.link, position);
        }
    }
}
