//! The `SetOff` entry, which matures invoices, sets opposite ones off, and makes provisional amounts final.
//!
//! The follower proposes it when it has no hold, and the sequencer appends it when it has none. So neither end infers the
//! other's outbox from timing.

use std::time::Duration;

use super::follower::Proposal;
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
        let due_time = state.get_next_maturity().filter(|_| self.may_propose_set_off())?;
        // No entry is booked before the last one, whatever the clocks show now.
        let delay = due_time - clocks.booking_time.max(state.booked_at);
        let delay = self.set_off_retry.map_or(delay, |retry| delay.max(retry.time - clocks.protocol_time));
        if !delay.is_zero() {
            return Some(delay);
        }
        self.send_proposal(Operation::Mature, Proposal::SetOff, effects);
        None
    }

    fn may_propose_set_off(&self) -> bool {
        self.side == Side::Follower
            && self.can_propose()
            && !self.precedence.received.refuses_set_off
            && !self.is_clearing_paused()
            && !self.proposals.values().any(|proposal| matches!(proposal, Proposal::SetOff))
    }

    pub(super) fn handle_set_off_rejection(&mut self, clocks: Clocks) {
        let delay = self.set_off_retry.map_or(FIRST_RETRY_DELAY, |retry| (2 * retry.delay).min(MAX_RETRY_DELAY));
        self.set_off_retry = Some(SetOffRetry { time: clocks.protocol_time + delay, delay });
    }
}
