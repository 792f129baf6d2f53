//! Draws faults, aimed at the firms that are in the middle of a lift.

use std::time::Duration;

use rand::RngExt;
use sinbrook_protocol::Time;
use sinbrook_testnet::simulator::{CrashKind, Fault, FaultKind, START_TIME, Simulation};

use super::recorder::is_tracing;
use super::{Random, choose_value, count_open_lifts, draw_duration};

/// How much fails in one run. Each level is the condition of a different promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// One node or link, for any length of time.
    Single,
    /// Any number of faults, for at most a minute each.
    Short,
    /// Any number of faults, many of which outlast a deadline or end near one.
    Long,
}

pub struct FaultInjector {
    pub severity: Severity,
    /// The index of each firm's latest backup.
    latest_backups: Vec<usize>,
}

/// Returns whether every neighbour of `firm` has a complete copy of their log, and is not going to lose it.
fn may_lose_disk(simulation: &Simulation, firm: u32) -> bool {
    simulation.get_faults().iter().all(|fault| match fault.kind {
        FaultKind::Crash(peer, kind) if kind.loses_disk() && simulation.get_peers(firm).contains(&peer) => {
            let end = simulation.get_node(peer).zip(simulation.get_link(peer, firm));
            let has_caught_up = end.is_some_and(|(node, link)| node.get_trustline(link).has_caught_up);
            // A pause can delay the crash, so only a run that the crash has ended proves that it is over.
            has_caught_up && count_crashes(simulation, peer) < simulation.get_statistics(peer).count()
        }
        _ => true,
    })
}

fn count_crashes(simulation: &Simulation, firm: u32) -> usize {
    simulation
        .get_faults()
        .iter()
        .filter(|fault| matches!(fault.kind, FaultKind::Crash(other, _) if other == firm))
        .count()
}

fn add_fault(simulation: &mut Simulation, fault: Fault) {
    if is_tracing() {
        println!("{:.6} {fault:?}", (fault.start - START_TIME).as_secs_f64());
    }
    simulation.add_fault(fault);
}

impl FaultInjector {
    pub fn new(random: &mut Random, simulation: &mut Simulation) -> Self {
        let latest_backups = (0..simulation.get_firm_count()).map(|firm| simulation.take_backup(firm)).collect();
        let severity = choose_value(random, &[Severity::Single, Severity::Short, Severity::Long, Severity::Long]);
        Self { severity, latest_backups }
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
            Severity::Short | Severity::Long => random.random_range(1..=4),
        };
        if self.severity != Severity::Single && random.random_bool(0.3) {
            let firm = random.random_range(0..simulation.get_firm_count());
            let time = simulation.get_time() + draw_duration(random, spread);
            simulation.set_clearing(time, firm, false);
            simulation.set_clearing(time + draw_duration(random, 3 * spread), firm, true);
        }
        for _ in 0..fault_count {
            let (start, duration) = self.draw_period(random, simulation.get_time(), spread);
            let kind = self.draw_kind(random, simulation);
            let is_instant = matches!(kind, FaultKind::ResetConnection(..) | FaultKind::ClockStep(..));
            add_fault(simulation, Fault { start, duration: if is_instant { Duration::ZERO } else { duration }, kind });
        }
        if self.severity != Severity::Single && simulation.get_options().seed % 4 == 1 {
            self.inject_common_crash(random, simulation, spread);
        }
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
        // The reveal deadline is about 6 s after the start of a lift, and the other deadlines 125 to 155 s.
        let (at_once, near_reveal, near_deadline) = ((0.0, spread.as_secs_f64()), (4.0, 10.0), (120.0, 160.0));
        let (instant, brief) = ((0.0, 0.5), (0.0, 10.0));
        let (delay, duration) = match self.severity {
            Severity::Single => {
                (draw_seconds(&[at_once]), draw_seconds(&[instant, brief, near_reveal, near_deadline, (0.0, 400.0)]))
            }
            Severity::Short => (
                draw_seconds(&[at_once, at_once, at_once, brief]),
                draw_seconds(&[instant, brief, near_reveal, (0.0, 60.0)]),
            ),
            Severity::Long => (
                draw_seconds(&[at_once, at_once, at_once, at_once, brief, near_deadline]),
                draw_seconds(&[instant, brief, near_deadline, near_deadline, (160.0, 300.0)]),
            ),
        };
        (now + delay, duration)
    }

    fn draw_kind(&self, random: &mut Random, simulation: &Simulation) -> FaultKind {
        let firms: Vec<u32> = (0..simulation.get_firm_count()).collect();
        let mut targets = firms.clone();
        targets.retain(|&firm| count_open_lifts(simulation, firm) > 0);
        let is_aimed = !targets.is_empty() && random.random_bool(0.7);
        let firm = choose_value(random, if is_aimed { &targets } else { &firms });
        let peer = choose_value(random, &simulation.get_peers(firm));
        let latest_backup = self.latest_backups[firm as usize];
        match random.random_range(0..15) {
            0 => FaultKind::Crash(firm, CrashKind::Kill),
            1 => FaultKind::Crash(firm, CrashKind::PowerLoss),
            2..=4 if !may_lose_disk(simulation, firm) => FaultKind::Crash(firm, CrashKind::PowerLoss),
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
            _ => FaultKind::Pause(firm),
        }
    }
}
