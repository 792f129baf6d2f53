//! What lifts may reserve, and the entries that they ask for.

use std::time::Duration;

use super::follower::Proposal;
use super::restriction::Restriction;
use super::{Clocks, Replica, WINDOW_ENTRIES};
use crate::{
    Amount, Applied, Debts, Direction, Effects, Entry, LedgerEffect, LiftId, Operation, Outcome, Reservation,
    ReservationStage, Reserve, Side, Time,
};

impl Replica {
    /// Returns what lifts may reserve in the latest state.
    pub fn get_debts(&self) -> Debts {
        self.compute_debts(self.get_latest_state().booked_at)
    }

    pub(super) fn compute_debts(&self, time: Time) -> Debts {
        let state = self.get_latest_state();
        let [own, peer] = [self.side, self.side.get_opposite()].map(|upstream| state.get_lift_capacity(upstream, time));
        let get_restorable = |amount| if self.has_stopped_restores { Amount::ZERO } else { amount };
        // The follower would abort such a cancel until the sequencer's clock has reached the cut-off too.
        let is_late =
            self.side == Side::Follower && self.is_past_cut_off && state.does_cancel_restore(Side::Sequencer, time);
        Debts {
            payable: if is_late { Amount::ZERO } else { peer.cancel },
            receivable: own.cancel,
            restorable_payable: get_restorable(own.restore),
            restorable_receivable: get_restorable(peer.restore),
            is_correctable: state.can_undo_lifts(time),
            available_credit: state.get_limit(self.side) - state.get_debt(self.side)
                + state.get_reserved_amount(self.side),
        }
    }

    /// Returns the effect that tells loop detection of `entry`, which was just applied to the latest state.
    pub(super) fn build_debts_effect(&self, entry: &Entry, applied: Applied) -> LedgerEffect {
        let stage = match &entry.operation {
            // An unlocked reservation has returned its amount, so its settlement is a plain change of the debts.
            Operation::Settle(_) if applied.reservation.is_some_and(|reservation| reservation.is_unlocked) => None,
            Operation::Settle(settle) if settle.outcome == Outcome::Aborted => Some(ReservationStage::Aborted),
            Operation::Settle(_) => Some(ReservationStage::Committed),
            Operation::Unlock(_) => Some(ReservationStage::Aborted),
            _ => Some(ReservationStage::Reserved),
        };
        let is_invoice = matches!(&entry.operation, Operation::Document(document) if document.get_invoice().is_some());
        LedgerEffect::Debts(self.connection, self.get_debts(), applied.reservation.zip(stage), is_invoice)
    }

    /// Returns whether an invoice of this end waits for reservations. A new restore could take the credit that it needs.
    pub(super) fn has_blocked_invoice(&self) -> bool {
        self.record.state.is_open() && self.outbox.list_restrictions(Restriction::BlockedBooking, 0).next().is_some()
    }

    /// Returns whether this end refuses new restores, because either end's clock has reached a cut-off or an invoice waits.
    fn refuses_restores(&self, clocks: Clocks) -> bool {
        self.get_latest_state().get_cut_off_time().is_some_and(|time| time <= clocks.system_time)
            || self.has_blocked_invoice()
            || self.precedence.received.refuses_restores
    }

    /// Tells loop detection if restores have stopped or resumed without an entry. Returns the time until this end's next
    /// cut-off.
    pub fn update_restores(&mut self, clocks: Clocks, effects: &mut dyn Effects) -> Option<Duration> {
        let cut_off_time = self.get_latest_state().get_cut_off_time();
        let old_flags = (self.is_past_cut_off, self.has_stopped_restores);
        self.is_past_cut_off = cut_off_time.is_some_and(|time| time <= clocks.system_time);
        self.has_stopped_restores = cut_off_time.is_some() && self.refuses_restores(clocks);
        if (self.is_past_cut_off, self.has_stopped_restores) != old_flags && self.is_synced() {
            let effect = LedgerEffect::Debts(self.connection, self.get_debts(), None, false);
            // It follows the effects of the entries so far.
            if self.side == Side::Sequencer { effects.emit_when_durable(effect) } else { effects.emit(effect) }
        }
        Some(cut_off_time.filter(|_| self.is_synced())? - clocks.system_time).filter(|delay| !delay.is_zero())
    }

    /// Returns whether this end allows `reserve` as a new entry of either side. A due cut-off precedes it.
    pub(super) fn allows_reserve(&self, reserve: &Reserve, clocks: Clocks) -> bool {
        !self.is_clearing_paused()
            && self.get_latest_state().get_cut_off_time().is_none_or(|time| time > clocks.booking_time)
            && (reserve.direction == Direction::Cancel || !self.refuses_restores(clocks))
    }

    /// Returns whether this end must abort `reservation`, which the sequencer has appended before it could know the cause.
    pub(super) fn refuses_reservation(&self, reservation: &Reservation, clocks: Clocks) -> bool {
        let is_late =
            reservation.restored.get_restorable_amount(clocks.system_time) < reservation.restored.get_amount();
        let passes_invoice = reservation.reserve.direction == Direction::Restore && self.has_blocked_invoice();
        self.side == Side::Follower && (self.is_clearing_paused() || is_late || passes_invoice)
    }

    /// Proposes a reservation on a synced trustline, as its upstream end. [`LedgerEffect::Reserved`] or
    /// [`LedgerEffect::ReserveRefused`] follows, unless the connection ends first. Returns whether the peer gets the entry
    /// before any message that waits for its write.
    pub fn offer_reserve(&mut self, reserve: Reserve, clocks: Clocks, effects: &mut dyn Effects) -> bool {
        let operation = Operation::Reserve(reserve);
        if self.side == Side::Follower && self.allows_reserve(&reserve, clocks) {
            self.send_proposal(operation, Proposal::Reserve(reserve.lift_id), effects);
        } else if self.side == Side::Follower || self.append_own_entry(operation, clocks, effects).is_err() {
            effects.emit(LedgerEffect::ReserveRefused(self.connection.link, reserve.lift_id));
        } else {
            return self.tail.len() <= WINDOW_ENTRIES;
        }
        false
    }

    /// Returns the open reservation of `lift_id` that this sequencer may settle: a confirmed one, or its own.
    pub fn find_unsettled_reservation(&self, lift_id: LiftId) -> Option<&Reservation> {
        self.get_latest_state().find_reservation(lift_id).filter(|reservation| {
            reservation.sequence <= self.record.state.head.entry_count || reservation.get_upstream() == self.side
        })
    }
}
