//! The sequencer's half of the log protocol.

use std::collections::VecDeque;

use super::append::build_note;
use super::history::StoredHistory;
use super::keys::passes_block;
use super::refusals::find_refused_document;
use super::sending::depends_on_log;
use super::{Clocks, MAX_BATCH_ENTRIES, Phase, Replica, Violation, WINDOW_ENTRIES};
use crate::{
    Applied, Authenticator, DocumentKey, DocumentRecord, Effects, Entry, Head, LedgerEffect, LedgerMessage, LinkId,
    Operation, Origin, Rejection, SignedHead, StoredEntry, TrustlineState,
};

/// An honest follower keeps the tail below this: it adds one window to the sequencer's own.
const MAX_TAIL_ENTRIES: usize = 4 * WINDOW_ENTRIES;

/// An entry that the follower has not acknowledged.
#[derive(Debug)]
pub(super) struct TailEntry {
    pub stored: StoredEntry,
    /// The documents that its validation found, by key, so that confirming it looks up none.
    references: Vec<(DocumentKey, DocumentRecord)>,
}

impl TailEntry {
    /// Applies the entry to a copy of the state that accepted it.
    fn apply_again(&self, state: &mut TrustlineState, link: LinkId, effects: &dyn Effects) -> Applied {
        let find_reference = |key: &DocumentKey| {
            let index = self.references.binary_search_by(|(other, _)| other.cmp(key)).ok()?;
            Some(self.references[index].1.clone())
        };
        let mut history = StoredHistory::new(effects, link, find_reference);
        state.apply(&self.stored.entry, &mut history).expect("the tail state accepted the entry")
    }
}

impl Replica {
    /// Derives the latest state from the confirmed one, whose stored rows have changed.
    pub(super) fn rebuild_tail_state(&mut self, effects: &dyn Effects) {
        if let Some(state) = &mut self.tail_state {
            **state = self.record.state.clone();
            self.tail.iter().for_each(|entry| _ = entry.apply_again(state, self.connection.link, effects));
        }
    }

    /// Reads the entries beyond the stored state. The follower may have them, so they are kept and sent again.
    pub(super) fn load_tail(&mut self, effects: &dyn Effects) {
        let first_sequence = self.record.state.head.entry_count + 1;
        for stored in effects.read_entries(self.connection.link, first_sequence, 2 * MAX_TAIL_ENTRIES) {
            self.extend_tail(stored.entry, effects).expect("a stored entry was valid when it was appended");
        }
        self.durable_head = self.get_latest_state().head;
    }

    /// Validates `entry` against the latest state and adds it to the tail in memory.
    fn extend_tail(&mut self, entry: Entry, effects: &dyn Effects) -> Result<(&StoredEntry, Applied), Rejection> {
        let state = self.tail_state.get_or_insert_with(|| Box::new(self.record.state.clone()));
        let (sequence, mut references) = (state.head.entry_count + 1, Vec::new());
        let find_document = |key: &DocumentKey| {
            let record =
                effects.find_document(self.connection.link, key).filter(|record| record.sequence < sequence)?;
            references.push((key.clone(), record.clone()));
            Some(record)
        };
        let result = state.apply(&entry, &mut StoredHistory::new(effects, self.connection.link, find_document));
        let hash = state.head.hash;
        if result.is_err() && self.tail.is_empty() {
            self.tail_state = None;
        }
        let applied = result?;
        references.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        let stored = StoredEntry { sequence, hash, entry, is_held: applied.is_held, sequencer_signature: None };
        Ok((&self.tail.push_back_mut(TailEntry { stored, references }).stored, applied))
    }

    pub(super) fn append_entry(&mut self, entry: Entry, effects: &mut dyn Effects) -> Result<(), Rejection> {
        let (stored, applied) = self.extend_tail(entry, effects)?;
        let stored = stored.clone();
        let debts_effect = self.is_synced().then(|| self.build_debts_effect(&stored.entry, applied));
        self.require_sync(&stored.entry, effects);
        effects.write_entry(self.connection.link, stored);
        self.has_appended = true;
        debts_effect.into_iter().for_each(|effect| effects.emit_when_durable(effect));
        Ok(())
    }

    pub(super) fn append_own_entry(
        &mut self,
        operation: Operation,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        self.append_new_entry(Origin::Sequencer, operation, clocks, effects)
    }

    pub(super) fn handle_proposal(
        &mut self,
        nonce: u64,
        authenticator: Authenticator,
        operation: Operation,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        if !matches!(operation, Operation::Document(_) | Operation::Reserve(_) | Operation::SetOff { .. }) {
            return Err("the follower proposed a settlement, or another entry that it may not propose".into());
        }
        if self.tail.len() >= MAX_TAIL_ENTRIES {
            return Err("the follower exceeded its window of proposals".into());
        }
        let origin = Origin::Follower { nonce, authenticator };
        let may_be_outdated = matches!(&operation, Operation::Document(document) if depends_on_log(document));
        // The follower keeps the document queued, in case the block was a false alarm.
        let result = if self.is_blocked() {
            Err(Rejection::Blocked)
        } else {
            self.append_new_entry(origin, operation, clocks, effects)
        };
        let Err(rejection) = result else { return Ok(()) };
        let has_own_entries = || self.tail.iter().any(|entry| entry.stored.entry.origin == Origin::Sequencer);
        let is_delayed = may_be_outdated && rejection != Rejection::Blocked && has_own_entries();
        let effect = LedgerEffect::Send(self.connection, LedgerMessage::Reject { nonce, rejection });
        // The follower needs the entries that caused the rejection to complete its document again.
        if is_delayed {
            effects.emit_when_durable(effect)
        } else {
            effects.emit(effect)
        }
        Ok(())
    }

    /// Sends the durable entries that the follower lacks, as far as the window allows. A batch that ends at the head
    /// of `signed` uses that signature.
    pub(super) fn send_entries(&mut self, signed: Option<SignedHead>, effects: &mut dyn Effects) {
        let last_count = self.durable_head.entry_count.min(self.acknowledged_count + WINDOW_ENTRIES as u64);
        while self.sent_count < last_count {
            let first_sequence = self.sent_count + 1;
            let limit = MAX_BATCH_ENTRIES.min((last_count - self.sent_count) as usize);
            let batch = match self.sent_count.checked_sub(self.record.state.head.entry_count) {
                Some(index) => {
                    self.tail.iter().skip(index as usize).take(limit).map(|entry| entry.stored.clone()).collect()
                }
                None => effects.read_entries(self.connection.link, first_sequence, limit),
            };
            let Some(head) = batch.last().map(StoredEntry::get_head) else { break };
            let entries = Vec::from_iter(batch.into_iter().map(|stored| stored.entry));
            self.sent_count = head.entry_count;
            let SignedHead { signature, .. } =
                signed.filter(|signed| signed.head == head).unwrap_or_else(|| self.sign_head(head, effects));
            self.send_message(LedgerMessage::Entries { first_sequence, entries, signature }, effects);
        }
    }

    pub(super) fn handle_follower_head(
        &mut self,
        signed: SignedHead,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        let entry_count = signed.head.entry_count;
        if entry_count >= self.record.state.head.entry_count.max(1) && self.record.peer_head != Some(signed) {
            self.verify_head(self.get_peer_signing_key(), &signed, effects)?;
        }
        self.reconcile_logs(signed, clocks, effects)
    }

    /// Fetches the next batch while the follower is ahead of the confirmed log, and then sends it what it lacks.
    fn reconcile_logs(
        &mut self,
        signed: SignedHead,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        let (target, confirmed) = (signed.head, self.record.state.head);
        if target.entry_count > confirmed.entry_count {
            self.phase = Phase::Fetching(signed);
            // The request moves the follower's window, which bounds the entries that wait in memory for the disk.
            let request = LedgerMessage::Fetch { first_sequence: confirmed.entry_count + 1 };
            effects.emit_when_durable(LedgerEffect::Send(self.connection, request));
            return Ok(());
        }
        if target.entry_count == confirmed.entry_count && target != confirmed {
            return Err(self.report_conflict(target.entry_count));
        }
        // The follower lacks the whole tail, so a backup's document in it can wait for the owner like the others.
        if target == confirmed && self.tail.iter().any(|entry| self.is_paused_entry(&entry.stored.entry)) {
            self.drop_tail(0, effects);
        }
        self.drop_refused_entries(clocks, effects);
        // The stored signature is the only proof that the follower accepted the log, so only a signature of that same
        // log, by the key that it names, replaces it.
        let is_key_logged = self.find_unlogged_key(self.side.get_opposite(), effects).is_none();
        if is_key_logged && target == confirmed && target.entry_count > 0 && self.record.peer_head != Some(signed) {
            (self.record.peer_head, self.is_dirty) = (Some(signed), true);
        }
        if target.entry_count < confirmed.entry_count {
            self.send_rollback_notice(effects);
        }
        self.phase = Phase::CatchingUp;
        (self.sent_count, self.acknowledged_count) = (target.entry_count, target.entry_count);
        self.append_key_replacements(clocks, effects)?;
        self.continue_catching_up(effects);
        Ok(())
    }

    fn continue_catching_up(&mut self, effects: &mut dyn Effects) {
        self.send_entries(None, effects);
        if self.phase == Phase::CatchingUp && self.acknowledged_count == self.get_latest_state().head.entry_count {
            self.phase = Phase::Finishing;
            effects.emit_when_durable(LedgerEffect::Synced(self.connection));
        }
    }

    /// Confirms fetched entries, which carry this node's own signature. The follower wrote them, so they are final.
    pub(super) fn adopt_entries(
        &mut self,
        entries: Vec<Entry>,
        target: SignedHead,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        let mut last_booked_at = entries.last().map(|entry| entry.booked_at);
        for entry in entries {
            if self.tail.front().is_none_or(|own| own.stored.entry != entry) {
                last_booked_at.take().into_iter().for_each(|time| self.handle_lost_entries(time, clocks, effects));
            }
            self.adopt_entry(entry, clocks, effects)?;
        }
        self.reconcile_logs(target, clocks, effects)
    }

    /// Confirms `entry`, which both ends have had, and which the tail may have.
    pub(super) fn adopt_entry(
        &mut self,
        entry: Entry,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        if self.tail.front().is_some_and(|own| own.stored.entry != entry) {
            self.drop_tail(0, effects);
        }
        if self.tail.is_empty() {
            self.restore_backdating(&entry);
            return self.write_confirmed_entry(entry, None, clocks, effects);
        }
        self.confirm_next_entry(clocks, effects);
        Ok(())
    }

    /// Drops the tail from the first proposal on that the follower has reported as refused.
    fn drop_refused_entries(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let refusals = std::mem::take(&mut self.peer_refusals);
        let is_refused = |entry: &TailEntry| find_refused_document(&refusals, &entry.stored.entry).is_some();
        if let Some(index) = self.tail.iter().position(is_refused) {
            self.replace_tail_with_note(index, clocks, effects);
        }
    }

    /// Before the logs are compared, drops the entries of the tail that a follower at `head` refuses because it has
    /// blocked this node's key. No settlement could pass them.
    pub fn drop_blocked_entries(&mut self, head: Head, clocks: Clocks, effects: &mut dyn Effects) {
        if self.phase == Phase::Connected
            && head == self.record.state.head
            && let Some(index) = self.tail.iter().position(|entry| !passes_block(&entry.stored.entry))
        {
            self.replace_tail_with_note(index, clocks, effects);
        }
    }

    fn replace_tail_with_note(&mut self, index: usize, clocks: Clocks, effects: &mut dyn Effects) {
        let note = build_note(format!("note dropped entry {}", self.tail[index].stored.hash));
        self.drop_tail(index, effects);
        // A dishonest follower may have this node's signature of the dropped entries. It must acknowledge the note before
        // any of their documents is decided again, and cannot return them after that.
        let _quota_used = self.append_entry(self.build_entry(Origin::Sequencer, note, clocks), effects);
    }

    /// Drops the tail from `index` on, which the follower never wrote. This node's documents return to the outbox.
    fn drop_tail(&mut self, index: usize, effects: &mut dyn Effects) {
        let dropped = self.tail.split_off(index);
        self.tail_state.take_if(|_| index == 0);
        self.rebuild_tail_state(effects);
        let head @ Head { entry_count, .. } = self.get_latest_state().head;
        if self.durable_head.entry_count > entry_count || index == 0 {
            self.durable_head = head;
        }
        self.is_dirty = true;
        let index_keys = dropped.iter().flat_map(|entry| entry.stored.get_index_items()).map(|(key, _)| key);
        effects.truncate_log(self.connection.link, entry_count, index_keys.collect());
        for TailEntry { stored, .. } in dropped {
            if let (Origin::Sequencer, Operation::Document(document)) = (stored.entry.origin, stored.entry.operation) {
                self.return_document(document, effects);
            }
        }
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        signed: SignedHead,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        let entry_count = signed.head.entry_count;
        if entry_count <= self.acknowledged_count || entry_count > self.sent_count {
            return Err(Violation(format!("entry {entry_count} was not sent, or was acknowledged before")));
        }
        self.acknowledged_count = entry_count;
        if let Some(new_count) = entry_count.checked_sub(self.record.state.head.entry_count) {
            let head = match new_count.checked_sub(1) {
                Some(index) => self.tail[index as usize].stored.get_head(),
                None => self.record.state.head,
            };
            let signed = SignedHead { head, signature: signed.signature };
            self.verify_head(self.get_peer_signing_key(), &signed, effects)?;
            (self.record.peer_head, self.is_dirty) = (Some(signed), true);
            (0..new_count).for_each(|_| self.confirm_next_entry(clocks, effects));
        }
        self.continue_catching_up(effects);
        Ok(())
    }

    fn confirm_next_entry(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let Some(entry) = self.tail.pop_front() else { return };
        let applied = entry.apply_again(&mut self.record.state, self.connection.link, effects);
        if self.tail.is_empty() {
            (self.tail, self.tail_state) = (VecDeque::new(), None);
        }
        if matches!(&entry.stored.entry.operation, Operation::Document(document) if document.get_invoice().is_some()) {
            self.note_late_invoice(entry.stored.entry.booked_at, clocks);
        }
        self.handle_confirmed(&entry.stored, applied, clocks, effects);
    }
}
