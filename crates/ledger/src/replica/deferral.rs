//! The steps of a lift that no next step waits for, so that they can share a later signature, sync and frame.
//!
//! The node decides how long they wait. To the peer, each is the same as a slow link.

use super::{Clocks, Phase, Replica};
use crate::{Amount, Applied, Effects, Entry, Head, LiftId, Operation, Origin, Outcome, Settle, Side};

/// A follower acknowledges this many entries at once, so that the sequencer's window stays open.
const MAX_DEFERRED_ENTRIES: u64 = 128;

/// What waits for the follower's acknowledgement. Later variants are more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nothing: it covers only the sequencer's own reservations.
    Reservation,
    /// Only the balance that the sequencer shows, which the largest commit changes by this amount.
    Commit(Amount),
    /// A document, or the next step of a lift.
    Immediate,
}

impl Urgency {
    fn from_entry(entry: &Entry, applied: Applied) -> Self {
        match (&entry.operation, applied.reservation) {
            (Operation::Reserve(_), _) if entry.origin == Origin::Sequencer => Self::Reservation,
            (Operation::Settle(settle), Some(reservation)) if settle.outcome != Outcome::Aborted => {
                Self::Commit(reservation.reserve.amount)
            }
            _ => Self::Immediate,
        }
    }
}

/// What the current connection has deferred.
#[derive(Debug, Default)]
pub(super) struct Deferral {
    /// The sequencer's `settle` entries, which precede its next entry.
    settles: Vec<Settle>,
    /// The same for its `unlock` entries.
    unlocks: Vec<LiftId>,
    /// The follower's entries since the connection has synced that it has not acknowledged, oldest first.
    urgencies: Vec<Urgency>,
}

impl Replica {
    /// Returns whether a document or a cut-off of either end waits for the open reservations.
    pub fn has_waiting_entry(&self) -> bool {
        self.has_blocked_invoice() || self.is_past_cut_off || self.precedence.received.refuses_restores
    }

    /// Keeps `settle`, which ends a [`Self::find_unsettled_reservation`], until the next entry on this connection, or
    /// [`Self::append_deferred_entries`].
    pub fn defer_settle(&mut self, settle: Settle) {
        self.deferral.settles.retain(|other| other.lift_id != settle.lift_id);
        self.deferral.settles.push(settle);
    }

    /// As the sequencer of a synced trustline, does the same with an [`Operation::Unlock`] of a locked reservation.
    pub fn defer_unlock(&mut self, lift_id: LiftId) {
        let is_locked = self.get_latest_state().find_reservation(lift_id).is_some_and(|open| !open.is_unlocked);
        if self.side == Side::Sequencer && self.is_synced() && is_locked && !self.deferral.unlocks.contains(&lift_id) {
            self.deferral.unlocks.push(lift_id);
        }
    }

    /// Returns whether [`Self::append_deferred_entries`] has work.
    pub fn has_deferred_entries(&self) -> bool {
        !self.deferral.settles.is_empty() || !self.deferral.unlocks.is_empty()
    }

    /// Appends the entries of [`Self::defer_settle`] and [`Self::defer_unlock`].
    pub fn append_deferred_entries(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let settles = std::mem::take(&mut self.deferral.settles).into_iter().map(Operation::Settle);
        for operation in settles.chain(std::mem::take(&mut self.deferral.unlocks).into_iter().map(Operation::Unlock)) {
            let _invalid_or_settled = self.append_own_entry(operation, clocks, effects);
        }
    }

    /// Takes an `entry` that the follower has applied.
    pub(super) fn defer_acknowledgement(&mut self, entry: &Entry, applied: Applied) {
        if self.phase == Phase::Synced {
            self.deferral.urgencies.push(Urgency::from_entry(entry, applied));
        }
    }

    /// Returns whether [`Self::take_acknowledgement`] announces this end's durable head.
    pub(super) fn defers_acknowledgements(&self) -> bool {
        self.side == Side::Follower && self.phase == Phase::Synced
    }

    fn get_durable_urgencies(&self) -> &[Urgency] {
        let unsynced_count = self.record.state.head.entry_count.saturating_sub(self.durable_head.entry_count);
        &self.deferral.urgencies[..self.deferral.urgencies.len().saturating_sub(unsynced_count as usize)]
    }

    /// Returns how urgent the follower's acknowledgement is, if it has durable entries without one.
    pub fn get_acknowledgement_urgency(&self) -> Option<Urgency> {
        let urgencies = self.get_durable_urgencies();
        let is_full = urgencies.len() as u64 >= MAX_DEFERRED_ENTRIES;
        if is_full { Some(Urgency::Immediate) } else { urgencies.iter().copied().max() }
    }

    /// Returns the head that the follower must acknowledge at the start of the frame that it is about to send.
    pub fn take_acknowledgement(&mut self) -> Option<Head> {
        let durable_count = self.get_durable_urgencies().len();
        self.deferral.urgencies = self.deferral.urgencies.split_off(durable_count);
        (durable_count > 0).then_some(self.durable_head)
    }
}
