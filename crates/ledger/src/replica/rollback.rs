//! An old disk, such as a restored backup: its proof, and its outbox.
//!
//! A peer that shows this node's signature on a longer log proves that the node has lost data.
//!
//! The run that followed the backup may have had a queued document refused, and its user may have issued it again under
//! another number. Sending it now would book the debt twice, so the owner decides. That run may also have withdrawn it.
//!
//! Such a document is marked in the transaction that writes the first lost entry, so no reset or crash loses the mark.

use super::outbox::PendingDocument;
use super::restriction::Restriction;
use super::signed_log::SignedLog;
use super::{Clocks, Replica};
use crate::{
    Amount, Document, DocumentBody, DocumentKind, DocumentState, Effects, Entry, LedgerEffect, LedgerMessage,
    Operation, OutboxRecord, Rejection, Setting, SignedHead, Time,
};

const CAUSE: &str =
    "it was queued in a restored ledger and may have been refused since; issue it again if it still applies";

impl PendingDocument {
    /// Returns the refusal of a document that a lost run may have ended.
    pub fn find_outdated_result(&self) -> Option<Result<DocumentState, Rejection>> {
        let get_cause =
            || self.earlier_rejection.as_ref().map_or(Rejection::Invalid(CAUSE.into()), |earlier| earlier.0.clone());
        self.record.is_outdated.then(|| Err(get_cause()))
    }
}

impl Replica {
    /// As the sequencer, tells a follower that has lost entries, and returns its signature of them.
    pub(super) fn send_rollback_notice(&self, effects: &mut dyn Effects) {
        if let Some(credential) = self.record.peer_head {
            effects.emit(LedgerEffect::SendCredential(self.connection, credential));
        }
        self.send_message(LedgerMessage::RolledBack(self.record.state.booked_at), effects);
    }

    /// Takes a head that the sequencer says this follower has signed.
    pub fn handle_credential(&mut self, credential: SignedHead, effects: &dyn Effects) {
        let is_new = !self.is_synced() && self.signed_log.as_ref().is_none_or(|log| log.target != credential.head);
        if is_new && self.verify_head(effects.get_signer().get_signing_key(), &credential, effects).is_ok() {
            self.signed_log = Some(SignedLog::new(credential.head).into());
        }
    }

    /// Takes the sequencer's notice that this follower lacks entries up to the booking time `booked_at`.
    pub(super) fn handle_rollback_notice(&mut self, booked_at: Time, clocks: Clocks, effects: &mut dyn Effects) {
        if self.signed_log.as_ref().is_some_and(|log| log.target.entry_count > self.record.state.head.entry_count) {
            self.handle_lost_entries(booked_at, clocks, effects);
        } else {
            self.mark_outdated_documents(booked_at, clocks, effects);
        }
    }

    /// Acts on the proof that this node has signed entries up to the booking time `booked_at`, and lacks them.
    pub(super) fn handle_lost_entries(&mut self, booked_at: Time, clocks: Clocks, effects: &mut dyn Effects) {
        self.mark_outdated_documents(booked_at, clocks, effects);
        // After a catch-up in this run, the entries are those of a copy that ran while this process was paused.
        let data_loss = LedgerEffect::DataLoss(self.connection.link, booked_at);
        effects.emit(if self.has_caught_up { LedgerEffect::CopyDetected } else { data_loss });
    }

    /// With an `outbox_end`, stops all set-offs and keeps the documents below that position from being sent. Without one,
    /// resumes both.
    pub fn set_restored(&mut self, outbox_end: Option<u64>, effects: &mut dyn Effects) {
        self.is_restored = outbox_end.is_some();
        self.outbox.pause_documents(outbox_end.unwrap_or(0));
        effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
    }

    /// Stops or resumes the sending of the documents of earlier runs. Only new invoices pass them.
    pub fn set_awaits_holders(&mut self, awaits_holders: bool) {
        self.outbox.set_unconfirmed(awaits_holders);
    }

    /// Returns how many documents of earlier runs wait for the holders.
    pub fn count_unconfirmed_documents(&self) -> usize {
        self.outbox.get_unconfirmed().len()
    }

    /// Returns whether one of them was submitted before `time`.
    pub fn has_unconfirmed_document(&self, time: Time) -> bool {
        self.outbox.follows_unconfirmed(time.0.try_into().unwrap_or(0))
    }

    /// Returns whether `document` at `position` waits for the holders. A new invoice does not, unless it cannot be saved
    /// now. All that wait then resume together, in order.
    pub(super) fn must_await_holders(&self, position: u64, document: &Document) -> bool {
        self.outbox.follows_unconfirmed(position)
            && (document.get_kind() != DocumentKind::Invoice
                || self.outbox.get_unconfirmed().contains(&position)
                || self.follows_blocked_document(position, document)
                || self.needs_reserved_limit(position, document))
    }

    /// Returns whether the invoice `document` at `position` may exceed a limit if it passes the waiting documents, whichever
    /// of them are withdrawn: it takes a part that the waiting invoices need, or a waiting limit is too low.
    fn needs_reserved_limit(&self, position: u64, document: &Document) -> bool {
        let (state, debtor) = (self.get_latest_state(), self.side.get_opposite());
        let proposed = self.list_proposed_submissions().map(|submission| &submission.document);
        let amounts = proposed.chain([document]).filter_map(|document| Some(document.get_invoice()?.amount));
        let debt = i128::from((state.get_debt(debtor) + Amount::sum_capped(amounts)).0);
        let changes =
            self.outbox.list_restrictions(Restriction::TermsChange, 0).take_while(|(other, _)| *other < position);
        let find_limit = |setting| if let Setting::GrantedLimit(limit) = setting { Some(limit) } else { None };
        let limits = changes.flat_map(|(_, pending)| pending.get_document().get_settings()).filter_map(find_limit);
        debt + self.outbox.get_unconfirmed_amount() > limits.fold(state.get_limit(debtor), Amount::min).0.into()
    }

    /// Returns whether `document` changes terms other than limits, so that no later document may pass it.
    pub(super) fn tightens_terms(&self, document: &Document) -> bool {
        let is_tightening = |setting: &Setting| {
            !(matches!(setting, Setting::GrantedLimit(_) | Setting::AcceptedLimit(_)) || setting.is_open_or_profile())
        };
        document.body == DocumentBody::Close || document.get_settings().iter().any(is_tightening)
    }

    /// Returns the outbox position that follows the documents of earlier runs.
    pub fn get_restored_end(&self) -> u64 {
        self.outbox.get_restored_end()
    }

    /// Records that the paused documents come from a backup, so that they are older than every entry that it lacks.
    pub fn mark_backup_documents(&mut self, effects: &mut dyn Effects) {
        let paused = self.outbox.list_range(0..u64::MAX).filter(|(_, pending)| pending.is_paused);
        for position in Vec::from_iter(paused.map(|(position, _)| position)) {
            self.update_record(position, effects, |record| record.precedes_missing_entries = true);
        }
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

    /// Resolves the outdated and the waiting documents that the synced log has, and refuses the other outdated ones.
    pub(super) fn check_restored_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in Vec::from_iter(self.outbox.get_positions()) {
            let is_unconfirmed = self.outbox.get_unconfirmed().contains(&position);
            let pending = self.outbox.get_mut(position);
            let Some(pending) =
                pending.filter(|pending| pending.is_paused || is_unconfirmed || pending.record.is_outdated)
            else {
                continue;
            };
            pending.may_be_logged = false;
            let refusal = pending.find_outdated_result();
            if let Some(result) = self.find_pending_result(position, effects).or(refusal) {
                self.resolve_document(position, result, clocks, effects);
            }
        }
    }
}
