//! The clock of searches, which counts hop delays and so slows down on long links and under load.

use std::time::Duration;

use sinbrook_ledger::Time;

/// The shortest tick in seconds. It bounds the rate of searches on fast links until the first delays are measured.
const MIN_TICK: f64 = 0.006;
/// The queueing delay in seconds that adds its own length to a tick. Twice that delay adds four times as much.
const QUEUEING_UNIT: f64 = 0.0015;
/// The highest peak delay in seconds, which limits how far load or a dishonest neighbour can slow the clock.
const MAX_PEAK_DELAY: f64 = 0.028;
/// The share of the disk's queueing delay that adds to a tick, so that searches do not outrun the lifts.
const WRITE_DELAY_WEIGHT: f64 = 0.75;
/// A node's load is this multiple of its queueing delay above [`UNLOADED_DELAY`] seconds. It is large because the few
/// slowest hosts must slow all origins, and their share of a path is small.
const LOAD_GAIN: f64 = 80.0;
const UNLOADED_DELAY: f64 = 0.008;
/// The weight of one probe in the smoothed path load, and the seconds in which that halves without probes.
const PATH_LOAD_WEIGHT: f64 = 0.08;
const PATH_LOAD_HALF_LIFE: f64 = 10.0;
/// The most seconds that the path load adds to a tick, which limits the effect of a false one.
const MAX_PATH_DELAY: f64 = 0.6;
/// Above this queueing delay in seconds, a node drops a growing share of all searches. That is the last resort: the
/// remaining plan then gathers at the slow nodes, and dropped probes report no load.
const SHEDDING_DELAY: f64 = 0.35;
/// The same at a large hub, whose delay stems from its own probes and holds up its invoices.
const HUB_SHEDDING_DELAY: f64 = 0.025;
/// A node takes part in one search in this interval at any delay, which may have another cause than searches.
const ADMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// The seconds in which the peak delay halves. Queues fill and drain quickly, and a tick that followed them down would
/// start too many searches in between.
const PEAK_HALF_LIFE: f64 = 3.0;
/// The least weight of one sample in the smoothed queueing delay.
const MIN_SAMPLE_WEIGHT: f64 = 0.125;
/// The seconds after which earlier samples have lost half of their weight.
const SAMPLE_HALF_LIFE: f64 = 0.5;
/// The longest timer in seconds. Its lateness is a sample, so a node without traffic notices that load has changed.
const MAX_TIMER: f64 = 1.0;
/// The lateness of a timer that does not count as queueing.
const TIMER_SLACK: Duration = Duration::from_millis(3);
/// The one-way delay in seconds above which links count as slow.
const SLOW_LINK_DELAY: f64 = 0.05;
/// The largest delay that counts, in seconds.
const MAX_DELAY: f64 = 0.5;

/// Converts time to *ticks*: one tick is the link delay plus a delay for load.
///
/// Every rate and timeout of searching is in ticks, which makes it delay-based congestion control. A search loads nodes
/// far from its origin, so the load is the larger of this node's own and of that on the paths of recent probes.
#[derive(Debug, Default)]
pub struct Clock {
    pub is_large_hub: bool,
    now: Time,
    ticks: f64,
    /// The mean one-way delay of the links, in seconds.
    link_delay: f64,
    link_sample_count: f64,
    /// In seconds.
    queueing_delay: f64,
    /// The recent peak of the queueing delay of this node and of overloaded neighbours, in seconds.
    peak_delay: f64,
    /// The recent peak of the disk's queueing delay, in seconds.
    write_delay: f64,
    /// The smoothed path load of received probes, in seconds.
    path_load: f64,
    sampled_at: Time,
    admitted_at: Time,
    timeout: Option<Time>,
}

impl Clock {
    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.link_sample_count += 1.0;
        let delay = (round_trip.as_secs_f64() / 2.0).min(MAX_DELAY);
        self.link_delay += (delay - self.link_delay) / self.link_sample_count;
    }

    pub fn has_slow_links(&self) -> bool {
        self.link_delay > SLOW_LINK_DELAY
    }

    /// Takes one sample, and returns the smoothed queueing delay.
    pub fn handle_queueing_delay(&mut self, now: Time, delay: Duration) -> Duration {
        self.advance_to(now);
        self.add_sample(now, delay);
        self.get_queueing_delay()
    }

    /// Takes a queueing delay that this node's searches add to: its own, or that of an overloaded neighbour.
    pub fn handle_congestion(&mut self, delay: Duration) {
        self.peak_delay = self.peak_delay.max(self.subtract_jitter(delay.as_secs_f64())).min(MAX_PEAK_DELAY);
    }

    pub fn handle_write_delay(&mut self, delay: Duration) {
        self.write_delay = self.write_delay.max(delay.as_secs_f64().min(MAX_DELAY));
    }

    pub fn handle_path_load(&mut self, milliseconds: u16) {
        self.path_load += (f64::from(milliseconds) / 1000.0 - self.path_load) * PATH_LOAD_WEIGHT;
    }

    /// Returns the milliseconds that this node asks other nodes to add to their ticks.
    pub fn get_own_load(&self) -> u16 {
        ((self.subtract_jitter(self.queueing_delay) - UNLOADED_DELAY) * LOAD_GAIN * 1000.0) as u16
    }

    /// Returns the part of a tick that is due to load.
    pub fn get_load_delay(&self) -> Duration {
        let local_delay = self.peak_delay.powi(2) / QUEUEING_UNIT + self.write_delay * WRITE_DELAY_WEIGHT;
        Duration::from_secs_f64(local_delay.max(self.path_load.min(MAX_PATH_DELAY)))
    }

    pub fn get_queueing_delay(&self) -> Duration {
        Duration::from_secs_f64(self.queueing_delay)
    }

    /// Returns whether this node has the time to take part in a search. Overloaded nodes drop the same searches, so
    /// that the others keep their whole trees.
    pub fn admit_search(&mut self, search_id: u64) -> bool {
        let delay = self.subtract_jitter(self.queueing_delay);
        let is_idle = self.now - self.admitted_at >= ADMISSION_INTERVAL;
        let limit = if self.is_large_hub { HUB_SHEDDING_DELAY } else { SHEDDING_DELAY };
        let is_admitted = is_idle || search_id as f64 / u64::MAX as f64 * delay.powi(2) <= limit.powi(2);
        if is_admitted {
            self.admitted_at = self.now;
        }
        is_admitted
    }

    /// Moves the clock to `now`, and returns the tick count.
    pub fn advance_to(&mut self, now: Time) -> f64 {
        if now > self.now {
            if let Some(timeout) = self.timeout.take_if(|timeout| *timeout <= now) {
                self.add_sample(now, (now - timeout).saturating_sub(TIMER_SLACK));
            }
            let elapsed = (now - self.now).as_secs_f64();
            // The first update covers the time since 1970, which would cost the tick count its precision.
            self.ticks += elapsed.min(3600.0) / self.get_tick();
            let decay = (-elapsed / PEAK_HALF_LIFE).exp2();
            (self.peak_delay, self.write_delay) = (self.peak_delay * decay, self.write_delay * decay);
            self.path_load *= (-elapsed / PATH_LOAD_HALF_LIFE).exp2();
            self.now = now;
        }
        self.ticks
    }

    /// Sets the timer for a search that is due at `tick`. It may fire early, because the length of a tick changes.
    pub fn set_timer(&mut self, tick: Option<f64>) {
        if tick.is_none() {
            // The load of planning says nothing about the searches that follow it.
            self.peak_delay = self.peak_delay.min(self.queueing_delay);
        }
        let seconds = tick.map(|tick| (tick - self.ticks).max(0.0) * self.get_tick());
        self.timeout = seconds.map(|seconds| self.now + Duration::from_secs_f64(seconds.min(MAX_TIMER) + MIN_TICK));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }

    fn add_sample(&mut self, now: Time, delay: Duration) {
        let age = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        let weight = (1.0 - (-age / SAMPLE_HALF_LIFE).exp2()).max(MIN_SAMPLE_WEIGHT);
        self.queueing_delay += (delay.as_secs_f64().min(MAX_DELAY) - self.queueing_delay) * weight;
        self.handle_congestion(self.get_queueing_delay());
    }

    /// Returns the part of `delay` that the ordinary jitter of this node's links does not explain.
    fn subtract_jitter(&self, delay: f64) -> f64 {
        (delay - self.link_delay / 3.0).max(0.0)
    }

    fn get_tick(&self) -> f64 {
        self.link_delay.max(MIN_TICK) + self.get_load_delay().as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(100_000_000);

    /// Returns the ticks that `clock` counts in the 100 ms after `start`.
    fn count_ticks(clock: &mut Clock, start: Time) -> f64 {
        let first_tick = clock.advance_to(start);
        (clock.advance_to(start + Duration::from_millis(100)) - first_tick).round()
    }

    #[test]
    fn tick_follows_link_and_queueing_delay() {
        let mut clock = Clock::default();
        clock.handle_round_trip(Duration::from_millis(20));
        assert_eq!(count_ticks(&mut clock, START), 10.0);
        let later = START + Duration::from_secs(60);
        clock.handle_queueing_delay(later, Duration::from_millis(15));
        assert!(count_ticks(&mut clock, later) <= 2.0);
    }

    #[test]
    fn path_load_slows_an_idle_node_up_to_a_limit_and_decays() {
        let mut clock = Clock::default();
        clock.advance_to(START);
        (0..100).for_each(|_| clock.handle_path_load(u16::MAX));
        assert_eq!((clock.get_load_delay(), clock.get_own_load()), (Duration::from_secs_f64(MAX_PATH_DELAY), 0));
        clock.advance_to(START + Duration::from_mins(3));
        assert!(clock.get_load_delay() < Duration::from_millis(1));
    }

    #[test]
    fn large_hub_sheds_searches_earlier() {
        let admits_search = |is_large_hub| {
            let mut clock = Clock { is_large_hub, ..Clock::default() };
            clock.handle_queueing_delay(START, Duration::from_millis(50));
            clock.admit_search(u64::MAX) && clock.admit_search(u64::MAX)
        };
        assert_eq!([false, true].map(admits_search), [true, false]);
    }

    #[test]
    fn late_timer_counts_as_queueing() {
        let mut clock = Clock::default();
        let tick = clock.advance_to(START);
        clock.set_timer(Some(tick + 100.0));
        assert!(clock.admit_search(u64::MAX));
        clock.advance_to(clock.poll_timeout().expect("the timer is set") + Duration::from_millis(500));
        assert!(clock.admit_search(u64::MAX), "the first search in an interval is admitted");
        assert!(clock.admit_search(u64::MAX / 5 * 2) && !clock.admit_search(u64::MAX / 5 * 3));
    }
}
