//! What the sequencer does beyond validation: it dates each entry, chooses its rules, and refuses the set-offs that
//! would pass a hold.

use super::{Clocks, Replica};
use crate::{DocumentKind, Effects, Entry, EntryRules, Operation, Origin, RULES_VERSION, Rejection, Side};

impl Replica {
    /// As the sequencer, moves a log of release 0.1.0 to the rules of version 2. The first entry of an empty log does that.
    pub(super) fn upgrade_log(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let state = self.get_latest_state();
        if self.side == Side::Sequencer && state.has_version_1_rules() && state.head.entry_count > 0 {
            let entry = self.build_entry(Origin::Sequencer, Operation::Upgrade { version: RULES_VERSION }, clocks);
            let _clock_out_of_range = self.append_entry(entry, effects);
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
        self.upgrade_log(clocks, effects);
        self.update_set_off_pause(clocks, effects);
        let is_invoice =
            matches!(&operation, Operation::Document(document) if document.get_kind() == DocumentKind::Invoice);
        if matches!(operation, Operation::Reserve(_) | Operation::Mature) && self.is_clearing_paused() {
            // The follower repeats a `SetOff` once this report has changed back.
            self.report_precedence(effects);
            return Err(Rejection::Blocked);
        }
        let entry @ Entry { booked_at, .. } = self.build_entry(origin, operation, clocks);
        self.append_entry(entry, effects)?;
        if is_invoice {
            self.note_backdating(booked_at, clocks, effects);
        }
        Ok(())
    }

    pub(super) fn build_entry(&self, origin: Origin, operation: Operation, clocks: Clocks) -> Entry {
        let booked_at = clocks.booking_time.max(self.get_latest_state().booked_at);
        let rules = if operation == Operation::Mature { EntryRules::LATEST } else { self.get_entry_rules() };
        Entry { booked_at, origin, rules, operation }
    }

    /// Returns the rules of the next entry. With a peer of 0.4.0 it sets nothing off.
    pub(super) fn get_entry_rules(&self) -> EntryRules {
        EntryRules::Version4 { is_set_off_deferred: true }
    }

    /// Returns whether the log has an entry that a peer of 0.4.0 cannot decode.
    pub(super) fn has_version_7_log(&self) -> bool {
        false
    }
}
