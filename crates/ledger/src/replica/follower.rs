//! The follower's half of the log protocol.

use std::collections::BTreeMap;

use super::history::StoredHistory;
use super::lost_rejections::LostRejections;
use super::past_approvals::PastApprovals;
use super::{Clocks, MAX_BATCH_ENTRIES, Phase, Replica, Violation, WINDOW_ENTRIES};
use crate::{
    Authenticator, Effects, Entry, Head, LedgerEffect, LedgerMessage, LiftId, Operation, Origin, Rejection,
    Reservation, Side, Signature, SignedHead, Signer, StoredEntry, Verdict, encoding,
};

/// The longest cause of a rejection. An honest one quotes at most one escaped document number.
const MAX_CAUSE_BYTES: usize = 2048;

/// What an unanswered proposal asks for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Proposal {
    /// The document at this outbox position.
    Document(u64),
    Reserve(LiftId),
    /// The limit that the next proposal needs, which its rejection also reports.
    RaisedLimit,
    /// An entry without effect.
    Note,
    SetOff,
}

impl Replica {
    pub(super) fn send_hello(&mut self, effects: &mut dyn Effects) {
        (self.phase, self.sent_count, self.acknowledged_count) = (Phase::CatchingUp, 0, 0);
        self.send_message(LedgerMessage::Hello(self.sign_head(self.record.state.head, effects)), effects);
    }

    /// Sends the entries from `first_sequence` on: a window of them. No entry is sent
    /// twice on one connection, so a frame of requests cannot make this node read and queue more than its log.
    pub(super) fn answer_fetch(&mut self, first_sequence: u64, effects: &mut dyn Effects) -> Result<(), Violation> {
        let violation = || {
            Violation(format!(
                "the sequencer asked for entry {first_sequence}, which is missing or was asked for before"
            ))
        };
        if !(self.acknowledged_count + 1..=self.durable_head.entry_count).contains(&first_sequence) {
            return Err(violation());
        }
        (self.acknowledged_count, self.sent_count) = (first_sequence, self.sent_count.max(first_sequence - 1));
        let window = (WINDOW_ENTRIES - MAX_BATCH_ENTRIES) as u64;
        while self.sent_count < self.durable_head.entry_count.min(first_sequence + window) {
            let first_sequence = self.sent_count + 1;
            let mut batch = effects.read_entries(self.connection.link, first_sequence, MAX_BATCH_ENTRIES);
            // A batch ends at an entry whose head the sequencer has signed.
            while batch.pop_if(|stored| stored.sequencer_signature.is_none()).is_some() {}
            let signature = batch.last().and_then(|stored| stored.sequencer_signature).ok_or_else(violation)?;
            self.sent_count += batch.len() as u64;
            let entries = Vec::from_iter(batch.into_iter().map(|stored| stored.entry));
            self.send_message(LedgerMessage::Entries { first_sequence, entries, signature }, effects);
        }
        Ok(())
    }

    pub(super) fn handle_sequencer_head(&mut self, head: Head, effects: &mut dyn Effects) -> Result<(), Violation> {
        if head != self.durable_head || head != self.record.state.head {
            return Err(self.report_conflict(head.entry_count));
        }
        if Side::ALL.into_iter().any(|side| self.find_unlogged_key(side, effects).is_some()) {
            return Err("the sequencer has not logged the replacement of a key".into());
        }
        self.phase = Phase::Finishing;
        effects.emit(LedgerEffect::Synced(self.connection));
        Ok(())
    }

    /// Validates and writes a batch whose head the sequencer signed. An invalid entry voids the whole batch, so the
    /// log always ends at a signed head.
    pub(super) fn follow_entries(
        &mut self,
        entries: Vec<Entry>,
        signature: Signature,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        // The window bounds the entries that wait in memory for the disk.
        let unsynced_count = self.record.state.head.entry_count - self.durable_head.entry_count;
        if unsynced_count as usize + entries.len() > WINDOW_ENTRIES {
            return Err(Violation(format!("the sequencer sent more than {WINDOW_ENTRIES} unacknowledged entries")));
        }
        let link = self.connection.link;
        let original_state = self.record.state.clone();
        let mut batch_documents = BTreeMap::new();
        let mut accepted = Vec::with_capacity(entries.len());
        let mut lost_rejections = LostRejections::default();
        let mut past_approvals = self.past_approvals;
        for (index, entry) in entries.iter().enumerate() {
            let objection = self.check_booking_time(entry, clocks).and(self.check_revocation(entry));
            let is_acceptable = objection.is_ok() && self.has_unproven_loss;
            let result = self.check_authenticity(entry, effects).and_then(|()| {
                let find_document =
                    |key: &_| batch_documents.get(key).cloned().or_else(|| effects.find_document(link, key));
                let mut history = StoredHistory::new(effects, link, find_document);
                lost_rejections.inspect_entry(self, entry, &mut history);
                Ok(self.record.state.apply(entry, &mut history)?)
            });
            let applied = result.inspect_err(|_| self.record.state = original_state.clone())?;
            if self.signed_log.as_ref().is_some_and(|log| log.contains(self.record.state.head)) {
                past_approvals = PastApprovals::default();
            } else if let Err(violation) = objection.and_then(|()| match self.accepts_unproven_invoices {
                true => Ok(()),
                false => past_approvals.count_entry(entry, applied, &self.record.state, clocks),
            }) {
                self.record.state = original_state;
                let (start, log) = (self.record.state.head, self.signed_log.as_mut());
                let may_be_signed =
                    log.is_some_and(|log| log.start_hashing(start, start.entry_count + index as u64 + 1));
                self.has_unproven_invoices |= is_acceptable && !may_be_signed;
                return if may_be_signed { self.hash_entries(&entries, effects) } else { Err(violation) };
            }
            self.end_clock_proofs(entry);
            let entry = entry.clone();
            let debts_effect = self.is_synced().then(|| self.build_debts_effect(&entry, applied));
            let Head { entry_count: sequence, hash } = self.record.state.head;
            let stored = StoredEntry { sequence, hash, entry, is_held: applied.is_held, sequencer_signature: None };
            batch_documents.extend(stored.get_index_items());
            accepted.push((stored, applied, debts_effect));
        }
        self.past_approvals = past_approvals;
        let head = self.record.state.head;
        self.record.peer_head = Some(SignedHead { head, signature });
        accepted.iter().for_each(|(stored, ..)| self.require_sync(&stored.entry, effects));
        for (mut stored, applied, debts_effect) in accepted {
            stored.sequencer_signature = (stored.sequence == head.entry_count).then_some(signature);
            if let Origin::Follower { nonce, .. } = stored.entry.origin {
                self.take_proposal(nonce);
            }
            debts_effect.into_iter().for_each(|effect| effects.emit(effect));
            self.defer_acknowledgement(&stored.entry, applied);
            self.handle_confirmed(&stored, applied, clocks, effects);
            effects.write_entry(link, stored);
        }
        let refusal_count = self.record.refused_proposals.len();
        self.prune_refusals();
        // Documents may have been refused while a note was on its way.
        if self.is_synced() && self.record.refused_proposals.len() < refusal_count {
            self.limit_refusals(effects);
        }
        self.handle_lost_rejections(lost_rejections, clocks, effects);
        Ok(())
    }

    /// Checks that whatever `entry` attributes to this node carries its code.
    fn check_authenticity(&self, entry: &Entry, effects: &dyn Effects) -> Result<(), Violation> {
        self.check_key_policy(entry, effects)?;
        // Earlier rules would let a set-off pass this node's holds.
        let is_upgrade = matches!(entry.operation, Operation::Upgrade { .. });
        if self.is_synced() && entry.rules < self.get_entry_rules() && !is_upgrade {
            return Err("a new entry has the rules of an earlier ledger version".into());
        }
        // Nothing can check the entries of a lost key. They precede the one that names the current key.
        let Some(signer) = self.find_logged_key_pair(effects) else { return Ok(()) };
        let is_authentic = match (entry.origin, &entry.operation) {
            (origin, Operation::Settle(settle)) => {
                let reservation = self.record.state.find_reservation(settle.lift_id);
                let consent =
                    reservation.map(|reservation| self.compute_consent(reservation, settle.follower_verdict, signer));
                origin == Origin::Sequencer && consent == Some(settle.consent)
            }
            (Origin::Follower { nonce, authenticator }, operation) => {
                authenticator == self.authenticate_proposal(nonce, operation, signer)
            }
            (Origin::Sequencer, _) => true,
        };
        if is_authentic {
            Ok(())
        } else {
            Err("an entry claims a proposal or verdict that this node did not make".into())
        }
    }

    /// Returns the code with which the sequencer can prove this node's `verdict` to it later.
    pub fn compute_consent(&self, reservation: &Reservation, verdict: Verdict, signer: &dyn Signer) -> Authenticator {
        signer.authenticate(&encoding::encode(&(
            "consent",
            self.id,
            reservation.sequence,
            reservation.reserve.lift_id,
            verdict,
        )))
    }

    fn authenticate_proposal(&self, nonce: u64, operation: &Operation, signer: &dyn Signer) -> Authenticator {
        signer.authenticate(&encoding::encode(&("proposal", self.id, nonce, operation)))
    }

    /// Proposals wait for the disk in order: a reservation must not leave before the upstream one is durable.
    pub(super) fn send_proposal(&mut self, operation: Operation, proposal: Proposal, effects: &mut dyn Effects) {
        let nonce = self.get_last_nonce() + 1;
        self.last_nonce = nonce;
        self.proposals.insert(nonce, proposal);
        let authenticator = self.authenticate_proposal(nonce, &operation, effects.get_signer());
        effects.emit_when_durable(LedgerEffect::Send(
            self.connection,
            LedgerMessage::Propose { nonce, authenticator, operation },
        ));
    }

    fn take_proposal(&mut self, nonce: u64) -> Option<Proposal> {
        let proposal = self.proposals.remove(&nonce);
        if self.proposals.is_empty() {
            self.proposals = BTreeMap::new();
        }
        proposal
    }

    pub(super) fn handle_rejection(
        &mut self,
        nonce: u64,
        rejection: Rejection,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        // The cause is stored, and reaches the user's terminal.
        if let Rejection::Invalid(cause) = &rejection
            && (cause.len() > MAX_CAUSE_BYTES || cause.contains(char::is_control))
        {
            return Err(Violation(format!("a rejection has over {MAX_CAUSE_BYTES} bytes or a control character")));
        }
        match self.take_proposal(nonce) {
            Some(Proposal::Document(position)) if self.is_proposal_outdated(position, effects) => {
                self.handle_document_rejection(position, Rejection::Blocked, clocks, effects)
            }
            Some(Proposal::Document(position)) => {
                if let Some(pending) = self.outbox.get(position).filter(|_| rejection != Rejection::Blocked) {
                    self.revoke_proposals(&pending.get_document().clone());
                    self.limit_refusals(effects);
                }
                self.handle_document_rejection(position, rejection, clocks, effects)
            }
            Some(Proposal::Reserve(lift_id)) => {
                effects.emit(LedgerEffect::ReserveRefused(self.connection.link, lift_id))
            }
            Some(Proposal::SetOff) => self.handle_set_off_rejection(clocks),
            Some(Proposal::RaisedLimit | Proposal::Note) => {}
            None => return Err(Violation(format!("the sequencer rejected nonce {nonce}, which is not pending"))),
        }
        Ok(())
    }
}
