//! What the sequencer does beyond validation: it keeps new lifts from passing a hold that waits, and appends the
//! entries that no user issues.

use super::{Clocks, Replica, WINDOW_ENTRIES};
use crate::{DocumentKind, Effects, Entry, Operation, Origin, RULES_VERSION, Rejection, Side, Time};

/// The most open reservations of one creditor that a peer with ledger version 2 accepts.
const MAX_VERSION_2_RESERVATIONS: usize = 64;

impl Replica {
    /// Returns the booking time at which [`Self::append_due_entry`] has work.
    pub fn get_due_time(&self) -> Option<Time> {
        if self.side != Side::Sequencer || !self.is_synced() || self.tail.len() >= WINDOW_ENTRIES {
            return None;
        }
        // No entry is booked before the last one, whatever the clock shows now.
        let state = self.get_latest_state();
        let is_overdue = state.get_next_maturity().is_some_and(|time| time <= state.booked_at);
        if self.needs_upgrade() || is_overdue { Some(Time::default()) } else { state.get_next_maturity() }
    }

    /// Returns whether [`Self::append_due_entry`] must wait until the waiting holds are saved, refused or withdrawn.
    pub fn is_due_entry_deferred(&self) -> bool {
        !self.needs_upgrade() && self.is_set_off_deferred()
    }

    /// Upgrades a log of version 1, or else frees the invoices that have matured and makes the deferred set-offs.
    pub fn append_due_entry(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let operation =
            if self.needs_upgrade() { Operation::Upgrade { version: RULES_VERSION } } else { Operation::Mature };
        let _clock_out_of_range = self.append_entry(self.build_entry(Origin::Sequencer, operation, clocks), effects);
    }

    /// Appends an operation of either side, if it is valid and no hold waits for the debt that it reserves.
    pub(super) fn append_new_entry(
        &mut self,
        origin: Origin,
        operation: Operation,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        self.check_peer_support(&operation)?;
        if self.needs_upgrade() {
            self.append_due_entry(clocks, effects);
        }
        self.update_set_off_pause(clocks, effects);
        let is_invoice =
            matches!(&operation, Operation::Document(document) if document.get_kind() == DocumentKind::Invoice);
        let entry @ Entry { booked_at, .. } = self.build_entry(origin, operation, clocks);
        let debtor = entry.get_author().get_opposite();
        if matches!(entry.operation, Operation::Reserve(_))
            && (self.has_waiting_hold(debtor) || self.exceeds_peer_quota(debtor))
        {
            return Err(Rejection::Blocked);
        }
        self.append_entry(entry, effects)?;
        if is_invoice {
            self.note_backdating(booked_at, clocks, effects);
        }
        Ok(())
    }

    /// Returns whether the peer's release would reject a further reservation of the debt of `debtor`.
    fn exceeds_peer_quota(&self, debtor: Side) -> bool {
        self.record.ledger_version < 3
            && self.get_latest_state().get_reservations(debtor).count() >= MAX_VERSION_2_RESERVATIONS
    }

    pub(super) fn build_entry(&self, origin: Origin, operation: Operation, clocks: Clocks) -> Entry {
        let booked_at = clocks.booking_time.max(self.get_latest_state().booked_at);
        // A proposal may give the follower its first claim.
        let may_set_off = origin != Origin::Sequencer || self.depends_on_hold_report();
        Entry { booked_at, origin, rules: self.get_entry_rules(clocks.is_hold_report_stale && may_set_off), operation }
    }

    /// An empty log needs no upgrade, because its first entry sets its version.
    fn needs_upgrade(&self) -> bool {
        let state = self.get_latest_state();
        state.has_version_1_rules() && state.head.entry_count > 0
    }
}
