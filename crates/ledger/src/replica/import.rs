//! Takes back this node's own entries and queued documents from its recovery record.
//!
//! The record is authentic, and has only entries that both ends had. So the result is that of a less old disk.

use super::history::StoredHistory;
use super::outbox::PendingDocument;
use super::{Clocks, Phase, Replica};
use crate::{Effects, Entry, Head, OutboxRecord, Rejection, Side, Signature, SignedHead, StoredEntry};

impl Replica {
    /// Returns whether no comparison of the logs has started, which an import must precede.
    pub fn can_import(&self) -> bool {
        matches!(self.phase, Phase::Disconnected | Phase::Connected)
    }

    /// Returns whether `entries` replace no entry of the tail, which the follower may have acknowledged since a loss.
    pub fn matches_tail<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> bool {
        self.tail.iter().zip(entries).all(|(own, entry)| own.stored.entry == *entry)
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

    /// Queues `record` at outbox `position`. A complete recovery record is newer than any entry that precedes that
    /// position, so without `precedes_missing_entries` only a later entry makes the document outdated.
    pub fn import_document(&mut self, position: u64, mut record: OutboxRecord, effects: &mut dyn Effects) {
        // A client may have repeated the document in another run, at another position.
        let document = &record.submission.document;
        let mut matches = self.outbox.list_matches(document.get_kind(), &document.number);
        let is_queued =
            matches.any(|(other, pending)| other != position && record.submission.is_repeat_of(pending.get_document()));
        drop(matches);
        let is_other =
            |pending: &PendingDocument| pending.get_document().get_key(self.side) != document.get_key(self.side);
        // Another run has used the position for another document.
        let position = (position..).find(|&next| !self.outbox.get(next).is_some_and(is_other)).unwrap_or(position);
        if is_queued || self.outbox.get(position).is_some_and(|pending| !pending.requests.is_empty()) {
            return;
        }
        self.outbox.remove(position);
        record.is_outdated |= self.has_caught_up;
        effects.write_queued_document(self.connection.link, position, record.clone());
        self.outbox.insert(record, Some(position));
    }

    /// Repeats an earlier run's withdrawal, or its refusal for `rejection`, at outbox `position`. No later document gets
    /// that position, even if the clock is behind it.
    pub fn end_document(
        &mut self,
        position: u64,
        is_withdrawn: bool,
        rejection: Option<(Rejection, crate::Time)>,
        effects: &mut dyn Effects,
    ) {
        self.outbox.advance_position(crate::Time(position as i64).shift(1));
        if !is_withdrawn {
            self.update_record(position, effects, |record| record.is_outdated = true);
            if let Some(pending) = self.outbox.get_mut(position) {
                pending.earlier_rejection = rejection.map(Box::new);
            }
        } else if !self.can_import() && (self.is_synced() || !self.outbox.is_unsent(position)) {
            let _already_sent = self.withdraw_document(position, true, effects);
        } else if self.outbox.get(position).is_some_and(|pending| pending.requests.is_empty()) {
            self.outbox.remove(position);
            effects.delete_queued_document(self.connection.link, position);
        }
    }
}
