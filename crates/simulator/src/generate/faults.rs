//! The faults of a synthetic workload.

use std::collections::HashSet;
use std::ops::Range;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::graph::RING_LENGTH;
use super::{Generator, Shape};
use crate::workload::{Fault, FaultAction};

impl Generator<'_> {
    /// Adds the pauses of [`Shape::Ring`] and the faults of `--faults`.
    pub(super) fn add_faults(&mut self) {
        let options = self.options;
        let (period_ms, max_duration_ms) = (options.get_live_duration_ms(), 1000 * u64::from(options.fault_seconds));
        for ring in (0..options.firm_count / RING_LENGTH).filter(|_| options.shape == Shape::Ring) {
            let (time_ms, firm) = (self.random.random_range(0..period_ms / 4), ring * RING_LENGTH + ring % RING_LENGTH);
            self.workload.faults.push(Fault {
                time_ms,
                action: FaultAction::Pause,
                firm,
                duration_ms: max_duration_ms,
            });
        }
        let trustlines_by_firm = self.workload.list_trustlines_by_firm();
        let mut firms: Vec<_> = (0..options.firm_count).collect();
        firms.shuffle(&mut self.random);
        let mut wiped_trustlines = HashSet::new();
        for firm in firms.into_iter().take(options.fault_count) {
            let mut action = *options.fault_actions.choose(&mut self.random).unwrap_or(&FaultAction::Kill);
            // Only a backup restores a trustline that both ends have lost.
            if action == FaultAction::Wipe {
                if trustlines_by_firm[firm].iter().any(|trustline| wiped_trustlines.contains(trustline)) {
                    action = FaultAction::Kill;
                } else {
                    wiped_trustlines.extend(trustlines_by_firm[firm].iter().copied());
                }
            }
            let (time_ms, duration_ms) =
                (self.random.random_range(0..period_ms), self.random.random_range(100..=max_duration_ms));
            self.workload.faults.push(Fault { time_ms, action, firm, duration_ms });
        }
    }

    /// Adds the outages of `--outages` and `--group-outages`, and the nights and lunch breaks of `--day-seconds`.
    pub(super) fn add_outages(&mut self) {
        for _ in 0..self.options.outage_count {
            let period_ms = self.draw_outage_period();
            let firm = self.random.random_range(0..self.options.firm_count);
            self.workload.faults.push(build_outage(firm, period_ms));
        }
        let hubs = self.workload.find_hubs();
        let firms: Vec<_> = (0..self.options.firm_count).filter(|firm| !hubs.contains(firm)).collect();
        for _ in 0..self.options.group_outage_count {
            let period_ms = self.draw_outage_period();
            let group = firms.sample(&mut self.random, (self.options.group_share * firms.len() as f64) as usize);
            self.workload.faults.extend(group.map(|&firm| build_outage(firm, period_ms.clone())));
        }
        let absences = self.calendar.iter().flat_map(|calendar| calendar.list_absences());
        self.workload.faults.extend(absences.map(|(firm, period_ms)| build_outage(firm, period_ms)));
    }

    fn draw_outage_period(&mut self) -> Range<u64> {
        let period_ms = self.options.get_live_duration_ms();
        let duration_ms = self.random.random_range(100..=period_ms.min(1000 * u64::from(self.options.outage_seconds)));
        let time_ms = self.random.random_range(0..=period_ms - duration_ms);
        time_ms..time_ms + duration_ms
    }

    /// Keeps each node down from time 0 until its start within `--start-seconds`.
    pub(super) fn add_staggered_starts(&mut self) {
        let period_ms = 1000 * u64::from(self.options.start_seconds);
        for firm in (0..self.options.firm_count).filter(|_| period_ms > 0) {
            self.workload.faults.push(build_outage(firm, 0..self.random.random_range(1..=period_ms)));
        }
    }
}

pub(super) fn build_outage(firm: usize, period_ms: Range<u64>) -> Fault {
    Fault { time_ms: period_ms.start, action: FaultAction::Kill, firm, duration_ms: period_ms.end - period_ms.start }
}
