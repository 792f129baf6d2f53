//! The planner's timing: when to run a round, when to admit new debt, and when the plan counts as converged.
//!
//! Every wait is a multiple of the measured time of one hop, so it shrinks on a fast network and grows under load.

use std::time::Duration;

use super::activity::Activity;
use crate::Time;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// The pause for each message of a round: twice its CPU time, which leaves a hub half of its core.
const PAUSE_PER_MESSAGE: Duration = Duration::from_micros(60);
/// The plan has converged after no significant activity for this many hops, and a sixth of the activity's duration.
const QUIET_HOP_COUNT: u32 = 8;
const QUIET_SHARE_DIVISOR: u32 = 6;
const MAX_QUIET_SHARE: Duration = Duration::from_secs(16);
/// The highest round trip or queueing delay that is taken into account.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A node that has been active for longer lifts in the next *lift window*, so that neither steady invoicing nor a
/// dishonest neighbour prevents lifts.
const MAX_ACTIVE_DURATION: Duration = Duration::from_secs(180);
const LIFT_WINDOW_PERIOD: Duration = Duration::from_secs(256);
const LIFT_WINDOW_DURATION: Duration = Duration::from_secs(20);
/// A lift window opens this long before a batch, when the previous batch has had the most time to converge.
const LIFT_WINDOW_LEAD: Duration = Duration::from_secs(4);

/// The timers of one planner.
#[derive(Debug, Default)]
pub struct Pacer {
    round_trip: Option<Duration>,
    queueing_delay: Duration,
    next_round_at: Time,
    active_since: Time,
    last_active_at: Time,
    converges_at: Option<Time>,
    /// The last activity that was passed on as a warning, and when that must be repeated.
    warning: (Activity, Time),
}

impl Pacer {
    pub fn add_round_trip(&mut self, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_DELAY);
        self.round_trip = Some(self.round_trip.map_or(round_trip, |mean| (3 * mean + round_trip) / 4));
    }

    pub fn set_queueing_delay(&mut self, delay: Duration) {
        self.queueing_delay = delay.min(MAX_DELAY);
    }

    fn get_transit_time(&self) -> Duration {
        self.round_trip.unwrap_or_default() / 2 + self.queueing_delay
    }

    /// Returns the pause between rounds. Near one transit time, a round merges the answers of most neighbours.
    fn get_round_interval(&self) -> Duration {
        MIN_ROUND_INTERVAL + self.get_transit_time() * 4 / 5
    }

    /// Returns the time in which a change reaches a neighbour and is passed on.
    pub fn get_hop_time(&self) -> Duration {
        self.get_round_interval() + self.get_transit_time()
    }

    pub fn get_next_round_time(&self) -> Time {
        self.next_round_at
    }

    pub fn finish_round(&mut self, now: Time, message_count: usize) {
        if message_count > 0 {
            self.next_round_at = now + self.get_round_interval() + PAUSE_PER_MESSAGE * message_count as u32;
        }
    }

    /// Postpones convergence until some time after `until`, which is longer the longer the activity has lasted.
    pub fn record_activity(&mut self, now: Time, until: Time) {
        let idle_time = now - self.last_active_at;
        if self.converges_at.is_none() && idle_time > (self.last_active_at - self.active_since).min(2 * MAX_QUIET_SHARE)
        {
            self.active_since = now;
        }
        self.last_active_at = now;
        let duration = now - self.active_since;
        let quiet_at = until.max(now + (duration / QUIET_SHARE_DIVISOR).min(MAX_QUIET_SHARE));
        let mut converges_at = (quiet_at + self.get_hop_time() * QUIET_HOP_COUNT).max(self.converges_at.unwrap_or(now));
        if duration > MAX_ACTIVE_DURATION {
            let window_at = get_next_multiple(now + LIFT_WINDOW_LEAD - LIFT_WINDOW_DURATION, LIFT_WINDOW_PERIOD);
            converges_at = converges_at.min(window_at - LIFT_WINDOW_LEAD);
        }
        self.converges_at = Some(converges_at);
    }

    /// Returns whether `activity` is due to be passed on, and notes that it is. It is repeated three times in each wait.
    pub fn start_warning(&mut self, now: Time, activity: Activity) -> bool {
        let is_due = now > self.warning.1 || activity.is_much_larger(self.warning.0);
        if is_due {
            self.warning = (activity, now + (self.converges_at.unwrap_or(now) - now) / 3);
        }
        is_due
    }

    /// Returns when the plan will count as converged, or `None` if it does.
    pub fn get_convergence_time(&self) -> Option<Time> {
        self.converges_at
    }

    pub fn advance(&mut self, now: Time) {
        self.converges_at.take_if(|converges_at| *converges_at <= now);
    }
}

/// Returns the first multiple of `period` after `now`. All nodes find the same moments without a message.
pub fn get_next_multiple(now: Time, period: Duration) -> Time {
    let period = period.as_micros() as i64;
    now.shift(period - now.0.rem_euclid(period))
}
