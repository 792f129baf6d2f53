//! What the sequencer does beyond validation: it dates each entry, chooses its rules, and refuses the set-offs that
//! would pass a hold.

use std::time::Duration;

use super::{Clocks, Replica};
use crate::{
    Document, DocumentBody, DocumentKind, Effects, Entry, EntryRules, Operation, Origin, RULES_VERSION, Rejection, Side,
};

/// A `SetOff` does what is due when it is appended. One that has waited longer, as in a pause of this node, could pass a
/// hold that the follower has queued before its invoice was due. The follower proposes it again.
const MAX_PROPOSAL_DELAY: Duration = Duration::from_secs(10);
/// The rules of ledger version 6 under which an entry sets nothing off.
const DEFERRING_RULES: EntryRules = EntryRules::Version4 { is_set_off_deferred: true };

/// Returns an operation without effect.
pub(super) fn build_note(number: String) -> Operation {
    Operation::Document(Document { number, body: DocumentBody::Amend(Vec::new()) })
}

impl Replica {
    /// As the sequencer, moves a log of release 0.1.0 to the rules of version 2. The first entry of an empty log does that.
    pub(super) fn upgrade_log(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let state = self.get_latest_state();
        if self.side == Side::Sequencer && state.has_version_1_rules() && state.head.entry_count > 0 {
            let entry = self.build_entry(Origin::Sequencer, Operation::Upgrade { version: RULES_VERSION }, clocks);
            let _clock_out_of_range = self.append_entry(Entry { rules: DEFERRING_RULES, ..entry }, effects);
        }
    }

    /// Appends an operation of either side, if it is valid and passes no hold.
    pub(super) fn append_new_entry(
        &mut self,
        origin: Origin,
        operation: Operation,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        if !self.is_supported(&operation) {
            return Err(Rejection::Invalid("the entry needs a later ledger version than the connection has".into()));
        }
        self.append_deferred_entries(clocks, effects);
        self.upgrade_log(clocks, effects);
        self.update_set_off_pause(clocks, effects);
        let is_invoice =
            matches!(&operation, Operation::Document(document) if document.get_kind() == DocumentKind::Invoice);
        let is_allowed = match &operation {
            Operation::Reserve(reserve) => self.allows_reserve(reserve, clocks),
            Operation::SetOff { .. } => self.allows_set_off() && clocks.queueing_delay <= MAX_PROPOSAL_DELAY,
            Operation::Document(document) => {
                let issuer = if origin == Origin::Sequencer { Side::Sequencer } else { Side::Follower };
                !self.get_latest_state().needs_unlocked_room(issuer, document)
            }
            _ => true,
        };
        if !is_allowed {
            // The follower repeats a `SetOff` once this report has changed back.
            self.report_precedence(effects);
            return Err(Rejection::Blocked);
        }
        let (state, entry) = (self.get_latest_state(), self.build_entry(origin, operation, clocks));
        let min_time = state.get_min_booking_time(entry.get_author(), &entry.operation, &mut self.get_history(effects));
        let booked_at = clocks.booking_time.max(min_time);
        self.append_entry(Entry { booked_at, ..entry }, effects)?;
        if is_invoice {
            self.note_backdating(booked_at, clocks, effects);
        }
        Ok(())
    }

    pub(super) fn build_entry(&self, origin: Origin, operation: Operation, clocks: Clocks) -> Entry {
        let booked_at = clocks.booking_time.max(self.get_latest_state().booked_at);
        Entry { booked_at, origin, rules: self.get_entry_rules(), operation }
    }

    /// Returns the rules of the next entry. From version 7 on, the first one of a version switches the log.
    pub(super) fn get_entry_rules(&self) -> EntryRules {
        EntryRules::from_version(self.record.ledger_version)
    }
}
