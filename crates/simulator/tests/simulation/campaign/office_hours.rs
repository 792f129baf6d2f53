//! Switches about half of the firms off at night and on the weekend.

use std::time::Duration;

use rand::RngExt;
use sinbrook_protocol::Time;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Simulation};

use super::faults::add_fault;
use super::{Random, choose_value, draw_duration};
use crate::support::{DAY, HOUR};

pub struct OfficeHours {
    /// How each firm with office hours goes off.
    closing_kinds: Vec<FaultKind>,
    /// The day of the next closing, from 0 for Monday to 4 for Friday.
    weekday: u32,
}

impl OfficeHours {
    pub fn new(random: &mut Random, firm_count: u32) -> Self {
        let draw_kind = |firm| match random.random_range(0..8) {
            0 | 1 => Some(FaultKind::Crash(firm, CrashKind::Shutdown)),
            2 => Some(FaultKind::Sleep(firm)),
            3 => Some(FaultKind::Crash(firm, CrashKind::PowerLoss)),
            _ => None,
        };
        Self { closing_kinds: (0..firm_count).filter_map(draw_kind).collect(), weekday: random.random_range(0..5) }
    }

    /// Closes most offices within `spread` after `time`, and opens them one by one on the next working day. Returns
    /// the same time of that day.
    pub fn close_offices(
        &mut self,
        random: &mut Random,
        simulation: &mut Simulation,
        time: Time,
        spread: Duration,
    ) -> Time {
        let next_closing = time + if self.weekday == 4 { 3 * DAY } else { DAY };
        self.weekday = (self.weekday + 1) % 5;
        for kind in self.closing_kinds.clone() {
            let max_delay = choose_value(random, &[spread, spread, spread, 2 * HOUR]);
            let start = time + draw_duration(random, max_delay);
            let end = next_closing - 10 * HOUR + draw_duration(random, 3 * HOUR);
            add_fault(simulation, Fault { start, duration: end - start, kind });
        }
        next_closing
    }
}
