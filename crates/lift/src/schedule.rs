//! The staggered deadlines of a lift. They are network constants, which an initiator cannot shorten.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Reserve, Side, Time};

/// The time between the deadlines of neighbours: a signal that one accepts last still reaches the next in time.
pub const STAGGER: Duration = Duration::from_secs(1);
/// Any number of failures that end within this time never split a lift.
pub const RECOVERY_PERIOD: Duration = Duration::from_secs(120);
const REVEAL_BASE: Duration = Duration::from_secs(5);
const REVEAL_PER_HOP: Duration = Duration::from_millis(100);
/// The time that a long loop allows for the two paced writes of one hop.
pub const PACED_HOP_TIME: Duration = Duration::from_millis(1500);
/// After a cancel, a node aborts once its downstream neighbour has left pings unanswered for this long.
pub const CANCEL_GRACE: Duration = Duration::from_secs(2);
/// At its deadline, a node aborts only after its upstream neighbour has answered pings for this long.
pub const UPSTREAM_GRACE: Duration = Duration::from_secs(4);
/// A node that is paused or isolated for this long has an outage. A busy machine stalls for up to a few seconds.
pub const OUTAGE: Duration = Duration::from_secs(10);

/// One failed node on a loop of up to this length releases the other edges within 10 s, with a stagger left for the
/// signals.
const SHORT_LOOP_HOP_COUNT: u8 = 12;
const _: () = assert!(
    REVEAL_BASE.as_millis()
        + SHORT_LOOP_HOP_COUNT as u128 * REVEAL_PER_HOP.as_millis()
        + CANCEL_GRACE.as_millis()
        + STAGGER.as_millis()
        <= 10_000
);
// On the shortest loop, pings start 5 staggers before the base, which covers the grace before every deadline.
const _: () = assert!(UPSTREAM_GRACE.as_millis() <= 5 * STAGGER.as_millis());

/// One node's times in one lift, on its own protocol clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// When the initiator started the lift.
    pub start: Time,
    /// The node's position, below `hop_count`. The initiator is at 0.
    pub position: u8,
    /// The number of edges on the loop.
    pub hop_count: u8,
    /// How much later every deadline is, so that the reservation can come back over slow links.
    pub extension_seconds: u8,
}

impl Schedule {
    /// Returns the creditor's schedule on the clock of `side`.
    pub fn from_reserve(reserve: &Reserve, side: Side) -> Self {
        let Reserve { position, hop_count, extension_seconds, .. } = *reserve;
        Self { start: reserve.start_times[side], position, hop_count, extension_seconds }
    }

    /// Returns the initiator's schedule. It allows every hop `hop_time`, and the whole loop eight times what its claim
    /// took, so that a lift under load is slow rather than aborted. Only a long loop also gets time for paced writes.
    pub fn for_initiator(
        start: Time,
        hop_count: u8,
        hop_time: Duration,
        is_paced: bool,
        claim_duration: Duration,
    ) -> Self {
        let schedule = Self { start, position: 0, hop_count, extension_seconds: 0 };
        let write_time = if is_paced && hop_count > SHORT_LOOP_HOP_COUNT { PACED_HOP_TIME } else { Duration::ZERO };
        let allowance = (u32::from(hop_count) * (hop_time + write_time)).max(8 * claim_duration);
        let extension = start + allowance - schedule.get_reveal_deadline();
        Self { extension_seconds: extension.as_secs().try_into().unwrap_or(u8::MAX), ..schedule }
    }

    /// Returns whether the node is the initiator's upstream neighbour.
    pub fn is_last(&self) -> bool {
        self.position == self.hop_count - 1
    }

    /// No reservation is forwarded, and no secret is first revealed, from this time on.
    pub fn get_reveal_deadline(&self) -> Time {
        let extension = Duration::from_secs(self.extension_seconds.into());
        self.start + REVEAL_BASE + REVEAL_PER_HOP * u32::from(self.hop_count) + extension
    }

    /// A reservation whose downstream edge is written by this time comes back with a fifth of its time to spare.
    pub fn get_reserve_target(&self) -> Time {
        let allowance = (self.get_reveal_deadline() - self.start) * 4 / 5;
        self.start + allowance * (u32::from(self.position) + 1) / u32::from(self.hop_count)
    }

    /// The initiator's neighbours accept a reveal only before this time.
    pub fn get_reveal_cutoff(&self) -> Time {
        self.get_reveal_deadline() + STAGGER
    }

    fn get_base(&self) -> Time {
        self.get_reveal_cutoff() + RECOVERY_PERIOD + STAGGER * (u32::from(self.hop_count) + 1)
    }

    /// A gap from this time on makes a later abort unpunctual. It precedes every forward cutoff of the loop.
    pub fn get_punctuality_start(&self) -> Time {
        self.get_base() - STAGGER * (u32::from(self.hop_count) + 2)
    }

    /// The node pings a sample of its peers from this time on, to notice an outage that reaches the punctuality window.
    pub fn get_sampling_start(&self) -> Time {
        self.get_punctuality_start() - OUTAGE
    }

    /// A commit from upstream counts only before this time.
    pub fn get_forward_cutoff(&self) -> Time {
        let remaining_hops = (self.hop_count - self.position) % self.hop_count;
        self.get_base() - STAGGER * (u32::from(remaining_hops) + 1)
    }

    /// The node's own deadline.
    pub fn get_deadline(&self) -> Time {
        self.get_base() + STAGGER * u32::from(self.hop_count - self.position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paced_writes_extend_only_long_loops() {
        let get_extension = |hop_count| {
            Schedule::for_initiator(Time(0), hop_count, Duration::ZERO, true, Duration::ZERO).extension_seconds
        };
        assert_eq!([12, 20].map(get_extension), [0, 23]);
    }
}
