//! Lets the sequencer make a due set-off on a link that is too slow for a recent report of the follower's holds.
//!
//! The follower grants a lease, during which it answers no hold as queued. The sequencer counts the lease from its request
//! and the follower from that request's arrival, so the follower's lease ends later, whatever the two clocks show.

use std::time::Duration;

use sinbrook_ledger::{LinkId, Side, Time};

use super::Node;
use crate::wire::Message;

/// The first ledger version with [`Message::HoldLease`].
const HOLD_LEASE_VERSION: u16 = 6;
/// The longest lease. It bounds how long a sequencer can delay the answer to a hold.
const MAX_LEASE_DURATION: Duration = Duration::from_secs(20);

impl Node {
    /// As the sequencer of `link`, pings the follower. On a slow link the ping also requests a lease that outlasts its answer.
    pub(super) fn request_hold_report(&mut self, link: LinkId) {
        let state = &self.links[link.get_index()];
        if state.replica.record.ledger_version >= HOLD_LEASE_VERSION
            && let Some(connection) = state.connection.as_ref().filter(|connection| !connection.is_ping_pending)
            && let Some(round_trip) = connection.peer_activity.get_slow_round_trip()
        {
            let duration_ms = (round_trip + round_trip / 2).min(MAX_LEASE_DURATION).as_millis() as u32;
            self.send_message(link, Message::HoldLease { duration_ms });
        }
        self.send_ping(link);
    }

    /// As the follower of `link`, starts a lease. The pong that grants it waits until its end is stored.
    pub(super) fn grant_hold_lease(&mut self, now: Time, link: LinkId, duration_ms: u32) {
        let state = &mut self.links[link.get_index()];
        if state.replica.side == Side::Follower {
            let duration = Duration::from_millis(duration_ms.into()).min(MAX_LEASE_DURATION);
            state.hold_lease_end = state.hold_lease_end.max(now + duration);
            state.replica.store_hold_lease_end(state.hold_lease_end.shift(self.wall_clock_offset), &mut self.effects);
        }
    }

    /// Continues the lease of `link` that the previous run has granted. `now` is the wall clock at the start of this run.
    pub(super) fn restore_hold_lease(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        state.hold_lease_end = state.replica.get_hold_lease_end().unwrap_or_default().min(now + MAX_LEASE_DURATION);
    }
}
