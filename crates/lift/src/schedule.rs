//! The timeouts of a lift. Each counts from the node's own reservation, so no two clocks are compared.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::Reserve;

use crate::age::{CLOCK_TOLERANCE, RECONNECT_GRACE};

/// Any number of failures that end within this time never split a lift.
pub const RECOVERY_PERIOD: Duration = Duration::from_hours(7 * 24);
/// The time between the deadlines of neighbours: a commit that one accepts last still reaches the next in time.
pub const STAGGER: Duration = Duration::from_mins(10);
const REVEAL_BASE: Duration = Duration::from_secs(5);
const REVEAL_PER_HOP: Duration = Duration::from_millis(100);
/// A lift outlasts a lost connection for this time, which covers the restart of a node.
pub(crate) const STALL_DELAY: Duration = Duration::from_secs(3);
/// A cancelled lift waits at least this long for the abort from downstream before it is unlocked.
pub(crate) const MIN_UNLOCK_DELAY: Duration = Duration::from_secs(2);
/// On a long loop it waits this long for each hop, so that an abort that is merely on its way costs no `unlock` entries.
const UNLOCK_DELAY_PER_HOP: Duration = Duration::from_millis(160);
/// One failed node on a loop of up to this length releases the other edges within 10 s.
const SHORT_LOOP_HOP_COUNT: u16 = 12;
/// A longer loop gets one more second for each further hop, up to this many, so that load delays it without aborting it.
const MAX_SLACK_SECONDS: u16 = 15;
/// Long loops would otherwise finish last, and keep the disk busy with syncs that no other lift shares.
const MAX_WRITE_WAIT: Duration = Duration::from_secs(12);

// The 10 s release leaves one second for the signals.
const _: () = assert!(
    REVEAL_BASE.as_millis() + SHORT_LOOP_HOP_COUNT as u128 * REVEAL_PER_HOP.as_millis() + MIN_UNLOCK_DELAY.as_millis()
        <= 9_000
);
// A restart delays a node's age by the grace, and shifts it by up to two tolerances. Half of a stagger remains.
const _: () = assert!(2 * (RECONNECT_GRACE.as_secs() + 2 * CLOCK_TOLERANCE.as_secs()) <= STAGGER.as_secs());

/// What a `reserve` entry tells one node about its timeouts. An initiator cannot shorten the recovery period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The node's position, below `hop_count`. The initiator is at 0.
    pub position: u16,
    /// The number of edges on the loop.
    pub hop_count: u16,
    /// How much longer the reveal timeout is, so that the reservation can return over slow links.
    pub extension_seconds: u8,
}

impl Schedule {
    /// Returns the initiator's schedule, whose reveal timeout is extended to `min_reveal_timeout` if that is possible.
    pub(crate) fn for_initiator(hop_count: u16, min_reveal_timeout: Duration) -> Self {
        let schedule = Self { position: 0, hop_count, extension_seconds: 0 };
        let slack_seconds = hop_count.saturating_sub(SHORT_LOOP_HOP_COUNT).min(MAX_SLACK_SECONDS);
        let missing_seconds = min_reveal_timeout.saturating_sub(schedule.get_reveal_timeout()).as_secs();
        Self { extension_seconds: missing_seconds.max(slack_seconds.into()).try_into().unwrap_or(u8::MAX), ..schedule }
    }

    /// Returns the schedule of the upstream end of `reserve`.
    pub fn for_upstream_end(reserve: &Reserve) -> Self {
        Self { position: reserve.position, hop_count: reserve.hop_count, extension_seconds: reserve.extension_seconds }
    }

    /// Returns the schedule of the downstream end of `reserve`.
    pub(crate) fn for_downstream_end(reserve: &Reserve) -> Self {
        Self { position: (reserve.position + 1) % reserve.hop_count, ..Self::for_upstream_end(reserve) }
    }

    pub(crate) fn is_initiator(&self) -> bool {
        self.position == 0
    }

    /// Returns whether the node is the initiator's downstream neighbour.
    pub(crate) fn is_first(&self) -> bool {
        self.position == 1
    }

    /// Returns whether the node is the initiator's upstream neighbour.
    pub(crate) fn is_last(&self) -> bool {
        self.position == self.hop_count - 1
    }

    /// Returns the time within which the initiator reveals, and node 1 accepts the reveal.
    pub fn get_reveal_timeout(&self) -> Duration {
        REVEAL_BASE + REVEAL_PER_HOP * u32::from(self.hop_count) + Duration::from_secs(self.extension_seconds.into())
    }

    /// Returns how long a cancelled node waits for the abort from downstream before it unlocks the lift.
    pub fn get_unlock_delay(&self) -> Duration {
        MIN_UNLOCK_DELAY.max(UNLOCK_DELAY_PER_HOP * u32::from(self.hop_count))
    }

    /// Returns how long one write may wait for those of other lifts. A hop has at most two writes in sequence, and
    /// each waits half of this on average, so waiting takes about half of the reveal timeout, or of [`MAX_WRITE_WAIT`].
    pub fn get_max_write_delay(&self) -> Duration {
        self.get_reveal_timeout().min(MAX_WRITE_WAIT) / (2 * u32::from(self.hop_count))
    }

    /// Returns the age before which a commit from upstream counts. It increases downstream.
    pub fn get_forward_cutoff(&self) -> Duration {
        RECOVERY_PERIOD + STAGGER * (u32::from(self.position) + 1)
    }

    /// Returns the age at which the node aborts. It increases upstream, and follows every forward cutoff.
    pub fn get_deadline(&self) -> Duration {
        RECOVERY_PERIOD + STAGGER * (2 * u32::from(self.hop_count) - u32::from(self.position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extension_covers_long_and_slow_loops_only() {
        let get_extension =
            |(hop_count, seconds)| Schedule::for_initiator(hop_count, Duration::from_secs(seconds)).extension_seconds;
        assert_eq!([(12, 6), (10, 16), (20, 0), (2047, 0), (2047, 900)].map(get_extension), [0, 10, 8, 15, 255]);
    }
}
