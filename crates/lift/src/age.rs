//! The age of a lift, on which its cutoff and its deadline count.
//!
//! A deadline that comes early can split a lift, while a late one only costs time. So the age leaves out every period
//! that a wrong clock could have invented, and stands still until the node has had time to hear its neighbours.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::Time;

/// Ages advance only once the node has been running with a connected peer for this long.
pub(crate) const RECONNECT_GRACE: Duration = Duration::from_mins(2);
/// A peer confirms a wall clock that differs from its own by at most this much.
pub(crate) const CLOCK_TOLERANCE: Duration = Duration::from_mins(1);
/// A longer absence does not add to an age. A weekend does.
pub(crate) const MAX_COUNTED_ABSENCE: Duration = Duration::from_hours(3 * 24);
/// A waiting lift stores its age at multiples of this, so that a crash is not taken for a long absence.
const CHECKPOINT_INTERVAL: Duration = Duration::from_hours(1);
/// A timer that is this late shows that the process was paused, and that its connections may be dead.
const MIN_PAUSE: Duration = Duration::from_secs(10);

/// The stored age of one lift.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Age {
    pub elapsed: Duration,
    /// The wall clock at the last update of `elapsed`, if a peer had confirmed it.
    pub wall_time: Option<Time>,
}

/// What a node knows about its own clocks and connectivity.
#[derive(Debug, Default)]
pub(crate) struct AgeClock {
    /// The wall clock minus the protocol clock, in microseconds.
    pub wall_clock_offset: i64,
    /// The last value of `wall_clock_offset` that a peer confirmed.
    confirmed_offset: Option<i64>,
    connection_count: usize,
    /// The end of the [`RECONNECT_GRACE`]. It is `None` without a connection.
    grace_end: Option<Time>,
}

fn is_within_tolerance(first: Time, second: Time) -> bool {
    (first - second).max(second - first) <= CLOCK_TOLERANCE
}

impl AgeClock {
    /// Counts a connection that has caught up. Returns whether it is the only one.
    pub fn add_connection(&mut self, now: Time) -> bool {
        self.connection_count += 1;
        self.grace_end.get_or_insert(now + RECONNECT_GRACE);
        self.connection_count == 1
    }

    pub fn remove_connection(&mut self) {
        self.connection_count -= 1;
        self.grace_end.take_if(|_| self.connection_count == 0);
    }

    /// Returns whether at least half of `link_count` trustlines have a connection.
    pub fn has_quorum(&self, link_count: usize) -> bool {
        2 * self.connection_count >= link_count
    }

    /// Restarts the grace if a timer for `timeout` fires so late that the process must have been paused.
    pub fn detect_pause(&mut self, now: Time, timeout: Time) {
        if now - timeout >= MIN_PAUSE {
            self.grace_end = self.grace_end.and(Some(now + RECONNECT_GRACE));
        }
    }

    /// Compares the wall clock with a peer's. Returns whether this is the first confirmation of this run.
    pub fn confirm_wall_clock(&mut self, now: Time, peer_wall_time: Time) -> bool {
        is_within_tolerance(self.get_wall_time(now), peer_wall_time)
            && self.confirmed_offset.replace(self.wall_clock_offset).is_none()
    }

    pub fn get_wall_time(&self, now: Time) -> Time {
        now.shift(self.wall_clock_offset)
    }

    fn get_confirmed_wall_time(&self, now: Time) -> Option<Time> {
        let wall_time = self.get_wall_time(now);
        is_within_tolerance(wall_time, now.shift(self.confirmed_offset?)).then_some(wall_time)
    }

    /// Returns the age of a lift that the node first sees at `now`.
    pub fn start_age(&self, now: Time) -> Age {
        Age { elapsed: Duration::ZERO, wall_time: self.get_confirmed_wall_time(now) }
    }

    /// Returns `age` advanced to `now`. `updated_at` is the time of its last update, if that was in this run.
    pub fn advance_age(&self, now: Time, age: Age, updated_at: Option<Time>) -> Age {
        let wall_time = self.get_confirmed_wall_time(now);
        let step = match (updated_at, age.wall_time, wall_time) {
            (Some(earlier), ..) => now - earlier,
            (None, Some(earlier), Some(later)) => later - earlier,
            _ => Duration::ZERO,
        };
        Age { elapsed: age.elapsed + if step <= MAX_COUNTED_ABSENCE { step } else { Duration::ZERO }, wall_time }
    }

    /// Returns whether ages advance at `now`.
    pub fn is_running(&self, now: Time) -> bool {
        self.grace_end.is_some_and(|end| now >= end)
    }

    /// Returns the time since a connection caught up at `caught_up_at`, or since the last grace ended if that is shorter.
    pub fn get_connected_time(&self, now: Time, caught_up_at: Option<Time>) -> Option<Duration> {
        Some(now - self.grace_end?.max(caught_up_at?))
    }

    /// Returns when to update an age of `elapsed` next, so that it is updated at each of `thresholds`.
    ///
    /// The timer also fires one grace before a threshold, and so detects a pause that ends just before it.
    pub fn get_update_time(
        &self,
        now: Time,
        elapsed: Duration,
        min_checkpoint_age: Duration,
        thresholds: [Duration; 3],
    ) -> Option<Time> {
        if !self.is_running(now) {
            return self.grace_end;
        }
        let checkpoint = CHECKPOINT_INTERVAL * (elapsed.as_secs() / CHECKPOINT_INTERVAL.as_secs() + 1) as u32;
        let ages = thresholds.into_iter().flat_map(|threshold| [threshold - RECONNECT_GRACE, threshold]);
        Some(
            now + (ages.filter(|&age| age > elapsed).fold(checkpoint.max(min_checkpoint_age), Duration::min) - elapsed),
        )
    }
}
