//! The `SetOff` entry, which matures invoices, sets opposite ones off, and makes provisional amounts final.
//!
//! The follower proposes it when it has no hold, and the sequencer appends it when it has none. So neither end infers the
//! other's outbox from timing.

use std::time::Duration;

use super::follower::Proposal;
use super::restriction::Restriction;
use super::{Clocks, Replica};
use crate::{Effects, Operation, Side, Time};

/// The delay after a rejection, which the clocks of the two ends can cause. Each further one doubles it.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);

/// When a follower repeats a rejected `SetOff`, unless an entry or a report arrives first.
#[derive(Clone, Copy, Debug)]
pub(super) struct SetOffRetry {
    time: Time,
    delay: Duration,
}

impl Replica {
    /// As the follower, proposes a `SetOff` if one is due. Otherwise returns the time until one is, unless that depends
    /// on an entry, a report or this end's outbox.
    pub fn propose_set_off(&mut self, clocks: Clocks, effects: &mut dyn Effects) -> Option<Duration> {
        let state = &self.record.state;
        // No entry is booked before the last one, whatever the clocks show now.
        let delay = self.find_set_off_time().map(|time| time - clocks.booking_time.max(state.booked_at));
        self.set_off_retry.take_if(|_| delay != Some(Duration::ZERO));
        let delay = delay.filter(|_| self.may_propose_set_off())?;
        let delay = self.set_off_retry.map_or(delay, |retry| delay.max(retry.time - clocks.protocol_time));
        if !delay.is_zero() {
            return Some(delay);
        }
        let through_sequence = state.head.entry_count;
        self.send_proposal(Operation::SetOff { through_sequence }, Proposal::SetOff, effects);
        None
    }

    /// Returns the booking time from which a `SetOff` is due. That includes the expiry of clearable debt: the entry has no
    /// other effect then, but both ends' loop detection learns of the change at the same point of the log.
    fn find_set_off_time(&self) -> Option<Time> {
        let state = (self.side == Side::Follower).then_some(&self.record.state)?;
        let expiry_time = state.get_expiry_time().filter(|&time| self.compute_debts(time) != self.get_debts());
        state.get_set_off_time().into_iter().chain(expiry_time).min()
    }

    /// Returns whether only the start of a UTC day can make a `SetOff` due.
    pub fn has_only_daily_set_offs(&self) -> bool {
        let is_maturing = self.side == Side::Follower && self.record.state.get_next_maturity().is_some();
        !is_maturing && self.set_off_retry.is_none() && !self.is_set_off_paused
    }

    /// Returns whether a `SetOff` would pass no hold of this end, not even one that is about to be sent.
    pub(super) fn allows_set_off(&self) -> bool {
        let mut holds = self.outbox.list_restrictions(Restriction::Hold, 0);
        !self.is_clearing_paused() && !holds.any(|(position, _)| self.outbox.is_unsent(position))
    }

    fn may_propose_set_off(&self) -> bool {
        self.can_propose()
            && !self.precedence.received.refuses_set_off
            && self.allows_set_off()
            && !self.proposals.values().any(|proposal| matches!(proposal, Proposal::SetOff))
    }

    pub(super) fn handle_set_off_rejection(&mut self, clocks: Clocks) {
        let delay = self.set_off_retry.map_or(FIRST_RETRY_DELAY, |retry| (2 * retry.delay).min(MAX_RETRY_DELAY));
        self.set_off_retry = Some(SetOffRetry { time: clocks.protocol_time + delay, delay });
    }
}
