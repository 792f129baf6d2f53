//! The planner's timing: when to run a round, and when the plan counts as converged.
//!
//! Every wait is a multiple of the measured time of one hop, so it shrinks on a fast network and grows under load.

use std::time::Duration;

use sinbrook_ledger::Time;

use super::activity::Activity;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// A message on every link is followed by this multiple of the queueing delay, which keeps that delay short.
const QUEUEING_GAIN: u32 = 3;
/// The multiple grows by one for each such queueing delay. A fixed one is too slow on a fast host or floods a slow one.
const DELAY_PER_GAIN: Duration = Duration::from_millis(5);
const MAX_CONGESTION_PAUSE: Duration = Duration::from_millis(1500);
/// A node with fewer links pauses as if it had this many.
const MIN_PACED_LINK_COUNT: u32 = 8;
/// The pause for each message of a round: twice its CPU time, which leaves a hub half of its core.
const PAUSE_PER_MESSAGE: Duration = Duration::from_micros(60);
/// The plan has converged after no significant activity for this many hops, and more for old excess.
const IDLE_HOP_COUNT: u32 = 12;
const AGE_PER_IDLE_HOP: u32 = 4;
const MAX_IDLE_HOP_COUNT: u32 = 64;
/// A node that receives nothing gets no samples, and assumes that congestion decays with this time constant.
const CONGESTION_TIME_CONSTANT: Duration = Duration::from_millis(300);
/// The half-life of a node's memory of its lifts, and the multiples of the queueing and the search delay that add to
/// it. Under load lifts are seconds apart. A node that forgot them in between would resume excess, which stops other
/// nodes' lifts. A longer memory also suspends the excess of the next batch.
const MIN_LIFT_HALF_LIFE: Duration = Duration::from_millis(300);
const LIFT_QUEUEING_GAIN: u32 = 64;
const LIFT_SEARCH_GAIN: u32 = 8;
/// A pause in activity that is longer ends a period of activity.
const MAX_ACTIVITY_GAP: Duration = Duration::from_secs(32);
/// The highest round trip or queueing delay that is taken into account.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A node that has been active for longer lifts in the next *lift window*, so that neither a flapping link nor a
/// dishonest neighbour prevents lifts.
const MAX_ACTIVE_DURATION: Duration = Duration::from_secs(180);
const LIFT_WINDOW_PERIOD: Duration = Duration::from_secs(256);
const LIFT_WINDOW_DURATION: Duration = Duration::from_secs(20);

/// The timers of one planner.
#[derive(Debug, Default)]
pub struct Pacer {
    pub search_delay: Duration,
    round_trip: Option<Duration>,
    queueing_delay: Duration,
    peak_queueing_delay: Duration,
    next_round_at: Time,
    /// The smoothed part of the pauses after this node's rounds that is due to load.
    mean_pause: Duration,
    active_since: Time,
    last_active_at: Time,
    converges_at: Option<Time>,
    has_converged: bool,
    /// The last activity that was passed on as a warning, and when that must be repeated.
    warning: (Activity, Time),
}

impl Pacer {
    pub fn add_round_trip(&mut self, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_DELAY);
        self.round_trip = Some(self.round_trip.map_or(round_trip, |mean| (3 * mean + round_trip) / 4));
    }

    pub fn set_queueing_delay(&mut self, delay: Duration) {
        // Long links have jitter, which slower rounds would not remove.
        self.queueing_delay = delay.min(MAX_DELAY).saturating_sub(self.round_trip.unwrap_or_default() / 4);
        self.peak_queueing_delay = self.peak_queueing_delay.max(self.queueing_delay);
    }

    pub fn get_peak_queueing_delay(&self) -> Duration {
        self.peak_queueing_delay
    }

    /// Moves the peak halfway to the current queueing delay, or all the way if it `is_stale`.
    pub fn decay_peak_queueing_delay(&mut self, is_stale: bool) {
        let peak = if is_stale { self.queueing_delay } else { self.peak_queueing_delay };
        self.peak_queueing_delay = (peak + self.queueing_delay) / 2;
    }

    /// Returns the pause between rounds without load. Near one transit time, a round merges most neighbours' answers.
    fn get_round_interval(&self) -> Duration {
        MIN_ROUND_INTERVAL + self.round_trip.unwrap_or_default() * 2 / 5
    }

    /// Returns the pause after a message on every link.
    fn get_congestion_pause(&self) -> Duration {
        let gain = f64::from(QUEUEING_GAIN) + self.queueing_delay.div_duration_f64(DELAY_PER_GAIN);
        self.queueing_delay.mul_f64(gain).min(MAX_CONGESTION_PAUSE)
    }

    /// Returns the time in which a change travels `hop_count` hops.
    pub fn get_travel_time(&self, hop_count: u32) -> Duration {
        let idle_time = (self.get_round_interval() + self.round_trip.unwrap_or_default() * 3 / 4) * hop_count;
        let load_time = (self.mean_pause + self.queueing_delay) * hop_count;
        idle_time + CONGESTION_TIME_CONSTANT.mul_f64(load_time.div_duration_f64(CONGESTION_TIME_CONSTANT).ln_1p())
    }

    /// Returns the time after which a lift counts half as much as a new one.
    pub fn get_lift_half_life(&self) -> Duration {
        let load_time = self.queueing_delay * LIFT_QUEUEING_GAIN + self.search_delay * LIFT_SEARCH_GAIN;
        MIN_LIFT_HALF_LIFE + self.get_travel_time(IDLE_HOP_COUNT) + load_time
    }

    pub fn get_next_round_time(&self) -> Time {
        self.next_round_at
    }

    /// Spreads the first rounds of all nodes over one pause. `fraction` is random between 0 and 1.
    pub fn delay_first_round(&mut self, now: Time, fraction: f64) {
        self.next_round_at = now + self.get_congestion_pause().mul_f64(fraction);
    }

    /// Starts the pause after a round.
    pub fn finish_round(&mut self, now: Time, message_count: u32, link_count: u32) {
        if message_count > 0 {
            let pause_per_message =
                PAUSE_PER_MESSAGE + self.get_congestion_pause() / link_count.max(MIN_PACED_LINK_COUNT);
            let pause = pause_per_message * message_count;
            self.next_round_at = now + self.get_round_interval() + pause;
            self.mean_pause = (self.mean_pause + pause) / 2;
        }
    }

    /// Postpones convergence after significant activity of `age`.
    pub fn record_activity(&mut self, now: Time, age: u16) {
        if self.converges_at.is_none() && now - self.last_active_at > MAX_ACTIVITY_GAP {
            self.active_since = now;
        }
        self.last_active_at = now;
        let hop_count = (IDLE_HOP_COUNT + u32::from(age) / AGE_PER_IDLE_HOP).min(MAX_IDLE_HOP_COUNT);
        let idle_time = self.get_travel_time(hop_count);
        self.converges_at = self.converges_at.max(Some(now + idle_time));
    }

    /// Postpones convergence until a warning could have gone twice around a loop of `hop_count` hops.
    pub fn await_warning(&mut self, now: Time, hop_count: u8) {
        self.converges_at = self.converges_at.max(Some(now + self.get_travel_time(2 * u32::from(hop_count))));
    }

    /// Postpones convergence until activity that starts at `time` would have arrived.
    pub fn hold_until(&mut self, now: Time, time: Time) {
        self.record_activity(now, 0);
        self.converges_at = self.converges_at.max(Some(time + self.get_travel_time(IDLE_HOP_COUNT)));
    }

    /// Returns whether `activity` is due to be passed on, and notes that it is. It recurs three times in a wait.
    pub fn start_warning(&mut self, now: Time, activity: Activity) -> bool {
        let is_due = now > self.warning.1 || activity.is_much_larger(self.warning.0);
        if is_due {
            self.warning = (activity, now + (self.converges_at.unwrap_or(now) - now) / 3);
        }
        is_due
    }

    /// Returns whether activity has lasted so long that the next lift window applies.
    pub fn is_overdue(&self) -> bool {
        self.last_active_at - self.active_since > MAX_ACTIVE_DURATION
    }

    /// Returns whether any plan has converged yet.
    pub fn has_converged(&self) -> bool {
        self.has_converged
    }

    /// Returns when the plan will count as converged, or `None` if it does.
    pub fn get_convergence_time(&self) -> Option<Time> {
        let converges_at = self.converges_at?;
        if !self.is_overdue() {
            return Some(converges_at);
        }
        Some(converges_at.min(get_next_multiple(self.last_active_at - LIFT_WINDOW_DURATION, LIFT_WINDOW_PERIOD)))
    }

    pub fn advance(&mut self, now: Time) {
        if self.get_convergence_time().is_some_and(|converges_at| converges_at <= now) {
            (self.converges_at, self.has_converged) = (None, true);
        }
    }
}

/// Returns the first multiple of `period` after `now`. All nodes find the same moments without a message.
fn get_next_multiple(now: Time, period: Duration) -> Time {
    let period = period.as_micros() as i64;
    now.shift(period - now.0.rem_euclid(period))
}
