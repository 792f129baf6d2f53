//! Working days: when invoices are sent, and which nodes are off at night and at lunch.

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
/// A lunch break of an hour starts between 12:00 and 13:00.
const LUNCH_HOURS: Range<u64> = 3..4;

/// The days of a live period. Each begins at 09:00, when every node is running.
pub(super) struct Calendar {
    day_ms: u64,
    period_ms: u64,
    /// For each firm, the parts of each day in which its node is off.
    absences: Vec<Vec<Range<u64>>>,
}

impl Calendar {
    /// Draws the office hours of half of the firms that are not hubs. `lunch_share` of those have a lunch break.
    pub fn new(workload: &Workload, day_ms: u64, period_ms: u64, lunch_share: f64, random: &mut Random) -> Self {
        let hubs = workload.find_hubs();
        let draw_time = |hours: Range<u64>, random: &mut Random| {
            random.random_range(hours.start * day_ms / 24..hours.end * day_ms / 24)
        };
        let absences = (0..workload.firms.len()).map(|firm| {
            let [start, end] = [CLOSING_HOURS, OPENING_HOURS].map(|hours| draw_time(hours, random));
            let night = (!hubs.contains(&firm) && random.random()).then_some(start..end);
            let has_lunch = night.is_some() && lunch_share > 0.0 && random.random_bool(lunch_share);
            let lunch = has_lunch.then(|| draw_time(LUNCH_HOURS, random)).map(|start| start..start + day_ms / 24);
            lunch.into_iter().chain(night).collect()
        });
        Self { day_ms, period_ms, absences: absences.collect() }
    }

    /// Draws a time by the hourly rates, at which the node of `creditor` is running.
    pub fn draw_send_time(&self, creditor: usize, random: &mut Random) -> u64 {
        loop {
            let time_ms = random.random_range(0..self.period_ms);
            let time_of_day = time_ms % self.day_ms;
            let is_off = self.absences[creditor].iter().any(|absence| absence.contains(&time_of_day));
            if !is_off && random.random_bool(HOURLY_RATES[(24 * time_of_day / self.day_ms) as usize] / PEAK_RATE) {
                return time_ms;
            }
        }
    }

    /// Returns the firm and the period of each absence. The end of the live period also ends one.
    pub fn list_absences(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        let absences =
            self.absences.iter().enumerate().flat_map(|(firm, parts)| parts.iter().map(move |part| (firm, part)));
        let periods = self.list_day_starts().flat_map(move |day_start| {
            absences
                .clone()
                .map(move |(firm, part)| (firm, day_start + part.start..self.period_ms.min(day_start + part.end)))
        });
        periods.filter(|(_, period_ms)| !period_ms.is_empty())
    }

    /// Returns the period of each working day, from the first opening at 07:00 to the last closing at 19:00.
    pub fn list_days(&self) -> Vec<Range<u64>> {
        let [lead_ms, length_ms] = [24 - OPENING_HOURS.start, CLOSING_HOURS.end].map(|hours| hours * self.day_ms / 24);
        self.list_day_starts()
            .map(|start| start.saturating_sub(lead_ms)..self.period_ms.min(start + length_ms))
            .collect()
    }

    fn list_day_starts(&self) -> impl Iterator<Item = u64> {
        (0..self.period_ms).step_by(self.day_ms as usize)
    }
}
