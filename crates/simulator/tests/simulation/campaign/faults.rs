//! Draws faults, aimed at the firms that are in the middle of a lift.

use std::time::Duration;

use rand::RngExt;
use sinbrook_protocol::Time;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, START_TIME, Simulation};

use super::losses::LossInjector;
use super::recorder::is_tracing;
use super::{Random, choose_value, count_open_lifts, draw_duration};
use crate::support::{DAY, HOUR, MINUTE};

/// How much fails in one run. Each level is the condition of a different promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// One node or link, for any length of time.
    Single,
    /// Any number of faults, for at most a minute each.
    Short,
    /// Any number of faults, all of which end within a week.
    Long,
    /// The same, while half of the firms are off at night and on the weekend.
    OfficeHours,
    /// Any number of faults of up to several minutes, of which half are blocked keys.
    BlockedKeys,
    /// Any number of faults, many of which outlast the deadlines or end near one. Half of the runs have office hours.
    Overdue,
}

pub struct FaultInjector {
    pub severity: Severity,
    /// The index of each firm's latest backup.
    latest_backups: Vec<usize>,
    /// No fault ends later.
    horizon: Time,
    /// It adds its faults to each burst.
    pub losses: Option<LossInjector>,
}

/// Returns whether every neighbour of `firm` has a complete copy of their log, and is not going to lose it.
pub fn may_lose_disk(simulation: &Simulation, firm: u32) -> bool {
    // An older disk could return entries that both ends have lost, which is a conflict of logs.
    let has_all_entries = simulation.get_peers(firm).into_iter().all(|peer| !simulation.may_lack_entries(firm, peer));
    has_all_entries
        && simulation.get_faults().iter().all(|fault| match fault.kind {
            FaultKind::Crash(peer, kind) if kind.loses_disk() && simulation.get_peers(firm).contains(&peer) => {
                let end = simulation.get_node(peer).zip(simulation.get_link(peer, firm));
                let has_caught_up = end.is_some_and(|(node, link)| node.get_trustline(link).has_caught_up);
                // A pause can delay the crash, so only a run that the crash has ended proves that it is over.
                has_caught_up && count_crashes(simulation, peer) < simulation.get_statistics(peer).count()
            }
            FaultKind::Duplicate(peer, _) => peer != firm && !simulation.get_peers(firm).contains(&peer),
            _ => true,
        })
}

pub fn count_crashes(simulation: &Simulation, firm: u32) -> usize {
    simulation
        .get_faults()
        .iter()
        .filter(|fault| matches!(fault.kind, FaultKind::Crash(other, _) if other == firm))
        .count()
}

pub fn add_fault(simulation: &mut Simulation, fault: Fault) {
    if is_tracing() {
        println!("{:.6} {fault:?}", (fault.start - START_TIME).as_secs_f64());
    }
    simulation.add_fault(fault);
}

impl FaultInjector {
    pub fn new(severity: Severity, simulation: &mut Simulation) -> Self {
        let latest_backups = (0..simulation.get_firm_count()).map(|firm| simulation.take_backup(firm)).collect();
        let is_unbounded = matches!(severity, Severity::Single | Severity::Overdue);
        let horizon = simulation.get_time() + if is_unbounded { 30 * DAY } else { 7 * DAY - MINUTE };
        Self { severity, latest_backups, horizon, losses: None }
    }

    pub fn take_backups(&mut self, random: &mut Random, simulation: &mut Simulation) {
        for (firm, index) in (0..).zip(&mut self.latest_backups).filter(|_| random.random_bool(0.4)) {
            *index = simulation.take_backup(firm);
        }
    }

    /// Adds a burst of faults, most of which start within `spread` from now. Some also switch clearing off and on.
    pub fn inject_faults(&mut self, random: &mut Random, simulation: &mut Simulation, spread: Duration) {
        let fault_count = match self.severity {
            Severity::Single => usize::from(simulation.get_faults().is_empty()),
            _ => random.random_range(1..=4),
        };
        if self.severity != Severity::Single && random.random_bool(0.3) {
            let firm = random.random_range(0..simulation.get_firm_count());
            let time = simulation.get_time() + draw_duration(random, spread);
            simulation.set_clearing(time, firm, false);
            simulation.set_clearing(time + draw_duration(random, 3 * spread), firm, true);
        }
        if let Some(mut losses) = self.losses.take() {
            let draw_period = |random: &mut Random, now| self.draw_period(random, now, spread);
            losses.inject_faults(random, simulation, &self.latest_backups, draw_period);
            self.losses = Some(losses);
        }
        for _ in 0..fault_count {
            let (start, duration) = self.draw_period(random, simulation.get_time(), spread);
            let kind = self.draw_kind(random, simulation);
            if let Some(firm) = kind.get_stopped_firm().filter(|_| random.random_bool(0.2)) {
                self.inject_wrong_clock(random, simulation, firm, [start, start + duration]);
            }
            if let (FaultKind::Duplicate(firm, _), true) = (&kind, self.severity != Severity::Single && random.random())
            {
                // The owner restores a backup because the original seems to be dead.
                let (start, duration) = self.draw_period(random, simulation.get_time(), spread);
                add_fault(simulation, Fault { start, duration, kind: FaultKind::Sleep(*firm) });
            }
            let is_instant = matches!(kind, FaultKind::ResetConnection(..) | FaultKind::ClockStep(..));
            add_fault(simulation, Fault { start, duration: if is_instant { Duration::ZERO } else { duration }, kind });
        }
        if self.severity != Severity::Single && simulation.get_options().seed % 4 == 1 {
            self.inject_common_crash(random, simulation, spread);
        }
    }

    /// Makes the wall clock of `firm` wrong by up to ten years while it stops at `start`, or while it resumes at `end`.
    fn inject_wrong_clock(&self, random: &mut Random, simulation: &mut Simulation, firm: u32, [start, end]: [Time; 2]) {
        let max_error = choose_value(random, &[HOUR, DAY, 10 * DAY, 3650 * DAY]);
        let error = choose_value(random, &[-1, 1]) * draw_duration(random, max_error).as_micros() as i64;
        let margin = draw_duration(random, 5 * MINUTE);
        let periods = [[simulation.get_time().max(start - margin), end], [start, self.horizon.min(end + margin)]];
        let [start, end] = choose_value(random, &periods);
        add_fault(simulation, Fault { start, duration: end - start, kind: FaultKind::WrongClock(firm, error) });
    }

    /// Cuts the power of some consecutive firms, which are neighbours, at once. Each restarts at its own time.
    fn inject_common_crash(&self, random: &mut Random, simulation: &mut Simulation, spread: Duration) {
        let (firm_count, start) = (simulation.get_firm_count(), simulation.get_time() + draw_duration(random, spread));
        let (first_firm, crash_count) = (random.random_range(0..firm_count), random.random_range(2..=firm_count));
        for firm in (first_firm..first_firm + crash_count).map(|firm| firm % firm_count) {
            let (_, duration) = self.draw_period(random, start, spread);
            add_fault(simulation, Fault { start, duration, kind: FaultKind::Crash(firm, CrashKind::PowerLoss) });
        }
    }

    fn draw_period(&self, random: &mut Random, now: Time, spread: Duration) -> (Time, Duration) {
        let mut draw_seconds = |ranges: &[(f64, f64)]| {
            let (low, high) = choose_value(random, ranges);
            Duration::from_secs_f64(random.random_range(low..=high))
        };
        // The reveal timeout is about 6 s, and the cutoffs and deadlines fall in the hours after the first week.
        let (at_once, near_reveal) = ((0.0, spread.as_secs_f64()), (4.0, 10.0));
        let (instant, brief, minutes, week) = ((0.0, 0.5), (0.0, 10.0), (60.0, 400.0), (7 * DAY).as_secs_f64());
        let (days, near_deadline, weeks) = ((0.0, week), (week, week + (3 * HOUR).as_secs_f64()), (week, 3.0 * week));
        let (delays, durations): (&[_], &[_]) = match self.severity {
            Severity::Single => (&[at_once], &[instant, brief, near_reveal, minutes, days, near_deadline, weeks]),
            Severity::Short => (&[at_once, at_once, at_once, brief], &[instant, brief, near_reveal, (0.0, 60.0)]),
            Severity::BlockedKeys => (&[at_once, at_once, at_once, brief], &[instant, brief, near_reveal, minutes]),
            Severity::Long | Severity::OfficeHours => {
                (&[at_once, at_once, at_once, at_once, brief, minutes, days], &[instant, brief, minutes, days, days])
            }
            Severity::Overdue => (
                &[at_once, at_once, at_once, at_once, brief, near_deadline],
                &[brief, days, near_deadline, near_deadline, weeks, weeks],
            ),
        };
        let start = self.horizon.min(now + draw_seconds(delays));
        (start, draw_seconds(durations).min(self.horizon - start))
    }

    fn draw_kind(&self, random: &mut Random, simulation: &mut Simulation) -> FaultKind {
        let firms: Vec<u32> = (0..simulation.get_firm_count()).collect();
        let mut targets = firms.clone();
        targets.retain(|&firm| count_open_lifts(simulation, firm) > 0);
        let is_aimed = !targets.is_empty() && random.random_bool(0.7);
        let firm = choose_value(random, if is_aimed { &targets } else { &firms });
        let peer = choose_value(random, &simulation.get_peers(firm));
        if self.severity == Severity::BlockedKeys && random.random() {
            return if random.random() { FaultKind::BlockKey(firm, peer) } else { FaultKind::BlockKey(peer, firm) };
        }
        let latest_backup = self.latest_backups[firm as usize];
        let has_duplicate = simulation.get_faults().iter().any(|fault| matches!(fault.kind, FaultKind::Duplicate(..)));
        match random.random_range(0..19) {
            0 => FaultKind::Crash(firm, CrashKind::Kill),
            1 => FaultKind::Crash(firm, CrashKind::PowerLoss),
            2..=4 | 15 | 16 if !may_lose_disk(simulation, firm) => FaultKind::Crash(firm, CrashKind::PowerLoss),
            2 => FaultKind::Crash(firm, CrashKind::OldDisk(latest_backup)),
            3 => FaultKind::Crash(firm, CrashKind::OldDisk(random.random_range(0..=latest_backup))),
            4 => FaultKind::Crash(firm, CrashKind::EmptyDisk),
            5 => FaultKind::Partition([firm].into()),
            6 if self.severity != Severity::Single => FaultKind::Partition(
                firms.into_iter().filter(|&other| other == firm || random.random_bool(0.4)).collect(),
            ),
            7 => FaultKind::CutLink(firm, peer),
            8 => FaultKind::CutOneWay(firm, peer),
            9 => FaultKind::ResetConnection(firm, peer),
            10 => FaultKind::SlowDisk(firm, draw_duration(random, Duration::from_secs(4))),
            11 => FaultKind::ClockStep(firm, random.random_range(-600_000_000..=600_000_000)),
            12 => FaultKind::Freeze(firm),
            13 => FaultKind::Sleep(firm),
            14 => FaultKind::Crash(firm, CrashKind::Shutdown),
            // A damaged write-ahead log loses the last transactions, although they were synced.
            15 => FaultKind::Crash(firm, CrashKind::OldDisk(simulation.take_backup(firm))),
            16 if !has_duplicate => FaultKind::Duplicate(firm, latest_backup),
            _ => FaultKind::Pause(firm),
        }
    }
}
