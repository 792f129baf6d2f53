//! The clock of searches, which counts hop delays and so slows down on long links and under load.

use std::time::Duration;

use crate::Time;

/// The shortest tick in seconds. It bounds the rate of searches on fast links until the first delays are measured.
const MIN_TICK: f64 = 0.002;
/// The weight of the queueing delay in a tick. A higher one keeps the queues shorter, and clears more slowly.
const QUEUEING_GAIN: f64 = 3.0;
/// The weight of one sample in the smoothed queueing delay.
const SAMPLE_WEIGHT: f64 = 0.125;
/// The seconds in which the smoothed queueing delay halves without samples, and the longest timer.
const HALF_LIFE: f64 = 1.0;
/// The largest delay that counts, in seconds.
const MAX_DELAY: f64 = 0.5;

/// Converts time to *ticks*: one tick is the link delay plus a multiple of the queueing delay.
///
/// Every rate and timeout of searching is in ticks, which makes it delay-based congestion control.
#[derive(Debug, Default)]
pub struct Clock {
    now: Time,
    ticks: f64,
    /// The mean one-way delay of the links, in seconds.
    link_delay: f64,
    link_sample_count: f64,
    /// In seconds.
    queueing_delay: f64,
}

impl Clock {
    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.link_sample_count += 1.0;
        let delay = (round_trip.as_secs_f64() / 2.0).min(MAX_DELAY);
        self.link_delay += (delay - self.link_delay) / self.link_sample_count;
    }

    /// Takes one sample, and returns the smoothed queueing delay.
    pub fn handle_queueing_delay(&mut self, now: Time, delay: Duration) -> Duration {
        self.update(now);
        self.queueing_delay += (delay.as_secs_f64().min(MAX_DELAY) - self.queueing_delay) * SAMPLE_WEIGHT;
        Duration::from_secs_f64(self.queueing_delay)
    }

    /// Moves the clock to `now`, and returns the tick count.
    pub fn update(&mut self, now: Time) -> f64 {
        if now > self.now {
            let elapsed = (now - self.now).as_secs_f64();
            // The first update covers the time since 1970, which would cost the tick count its precision.
            self.ticks += elapsed.min(3600.0) / self.get_tick();
            self.queueing_delay *= (-elapsed / HALF_LIFE).exp2();
            self.now = now;
        }
        self.ticks
    }

    /// Returns when to look again at an event that is due at `tick`. The length of a tick may change until then.
    pub fn get_timeout(&self, tick: f64) -> Time {
        let seconds = (tick - self.ticks).max(0.0) * self.get_tick();
        self.now + Duration::from_secs_f64(seconds.min(HALF_LIFE) + MIN_TICK)
    }

    fn get_tick(&self) -> f64 {
        self.link_delay.max(MIN_TICK) + QUEUEING_GAIN * self.queueing_delay
    }
}
