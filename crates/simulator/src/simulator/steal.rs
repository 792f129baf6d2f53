//! The bursts in which a hypervisor runs other guests on a machine's cores. `journal/walk-population.md` has the calibration.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Time;

use super::Options;

/// The durations of bursts are log-uniform in this range, in milliseconds.
const BURST_MILLISECONDS: Range<f64> = 1.0..64.0;

/// The bursts of one machine.
pub(super) struct StealSchedule {
    stolen_share: f64,
    /// The current or next burst.
    burst: Range<Time>,
    random: Xoshiro256PlusPlus,
}

impl StealSchedule {
    /// Creates the schedule of the machine with `index`, from `now` on. Multiples of √2 spread the shares for any machine count.
    pub fn new(options: &Options, index: usize, now: Time) -> Option<Self> {
        let stolen_share = options.max_stolen_share * (index as f64 * std::f64::consts::SQRT_2).fract().powi(4);
        let random = Xoshiro256PlusPlus::seed_from_u64(options.seed ^ index as u64);
        (stolen_share > 0.0).then_some(Self { stolen_share, burst: now..now, random })
    }

    /// Returns the end of the burst that contains `now`, once for each burst.
    pub fn poll_burst(&mut self, now: Time) -> Option<Time> {
        while self.burst.end <= now {
            let Range { start: min, end: max } = BURST_MILLISECONDS;
            let [gap, length] = [(1.0 - self.stolen_share) / self.stolen_share, 1.0]
                .map(|factor| Duration::from_secs_f64(factor * min * (max / min).powf(self.random.random()) / 1000.0));
            self.burst = self.burst.end + gap..self.burst.end + gap + length;
        }
        self.burst.contains(&now).then(|| {
            self.burst.start = self.burst.end;
            self.burst.end
        })
    }
}
