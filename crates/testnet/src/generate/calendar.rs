//! Working days: when invoices are sent, and which nodes are off at night.

use std::ops::Range;

use rand::RngExt;

use super::Random;
use crate::workload::Workload;

/// The invoice rate relative to the daily mean, for each hour from 09:00. The peak is that of 150 against 23 a second.
const HOURLY_RATES: [f64; 24] = [
    3.0, PEAK_RATE, 3.0, 1.0, 1.5, 2.0, 2.0, 1.2, 0.5, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1,
    0.5, 1.5,
];
const PEAK_RATE: f64 = 6.5;
/// Offices close between 17:00 and 19:00.
const CLOSING_HOURS: Range<u64> = 8..10;
/// Offices open between 07:00 and 09:00.
const OPENING_HOURS: Range<u64> = 22..24;

/// The days of a live period. Each begins at 09:00, when every node is running.
pub(super) struct Calendar {
    day_ms: u64,
    period_ms: u64,
    /// For each firm, the part of each day in which its node is off.
    nights: Vec<Option<Range<u64>>>,
}

impl Calendar {
    /// Draws the office hours of half of the firms that are not hubs.
    pub fn new(workload: &Workload, day_ms: u64, period_ms: u64, random: &mut Random) -> Self {
        let hubs = workload.find_hubs();
        let nights = (0..workload.firms.len()).map(|firm| {
            let [start, end] = [CLOSING_HOURS, OPENING_HOURS]
                .map(|hours| random.random_range(hours.start * day_ms / 24..hours.end * day_ms / 24));
            (!hubs.contains(&firm) && random.random()).then_some(start..end)
        });
        Self { day_ms, period_ms, nights: nights.collect() }
    }

    /// Draws a time by the hourly rates, at which the node of `creditor` is running.
    pub fn draw_send_time(&self, creditor: usize, random: &mut Random) -> u64 {
        loop {
            let time_ms = random.random_range(0..self.period_ms);
            let time_of_day = time_ms % self.day_ms;
            let is_off = self.nights[creditor].as_ref().is_some_and(|night| night.contains(&time_of_day));
            if !is_off && random.random_bool(HOURLY_RATES[(24 * time_of_day / self.day_ms) as usize] / PEAK_RATE) {
                return time_ms;
            }
        }
    }

    /// Returns the firm and the period of each night. The end of the live period also ends a night.
    pub fn list_nights(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        (0..self.period_ms).step_by(self.day_ms as usize).flat_map(move |day_start| {
            self.nights.iter().enumerate().filter_map(move |(firm, night)| {
                let Range { start, end } = night.as_ref()?;
                let period_ms = day_start + start..self.period_ms.min(day_start + end);
                (!period_ms.is_empty()).then_some((firm, period_ms))
            })
        })
    }
}
