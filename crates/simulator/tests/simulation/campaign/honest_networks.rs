//! Random honest networks in conditions that mislead timers. Each must keep P5, and then fall silent.
//!
//! A seed draws a shape and a set of [`Condition`]s. Each condition has its own random numbers, so `CONDITION_MASK`, whose
//! bits select the conditions that may apply, shows which one causes a failure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::LogSummary;
use sinbrook_simulator::optimum::{Debt, compute_max_circulation};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Reply, START_TIME, Simulation};

use super::faults::add_fault;
use super::histories::{draw_cycle, take_new_edges};
use super::recorder::{Recorder, is_tracing};
use super::{Counts, Random, assert_seeds_pass, choose_value, draw_duration, get_seeds, read_variable};
use crate::debt_graph::{Edge, build_network, list_ring_edges};
use crate::invariants::REST_TIMEOUT;
use crate::support::{HOUR, MINUTE, SECOND, SimulationExt};

const DEFAULT_SEED_COUNT: u64 = 100;
/// Half of the longest round trip.
const MAX_LINK_DELAY: Duration = Duration::from_millis(300);
/// The most that one sync at each firm of a loop takes together. A lift needs several, so P5 cannot hold without a bound.
const MAX_LOOP_SYNC_TIME: Duration = Duration::from_secs(36);
/// A typical invoice of the firms that are on no loop.
const LEAF_AMOUNT: i64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    ClosedTrustlines,
    CorrectionsOff,
    UnequalRoundTrips,
    SlowDisks,
    /// Payments, announcements and credit notes follow the last invoice, on trustlines that are on no loop.
    LateDocuments,
    /// Earlier invoices on those trustlines become clearable after the last invoice.
    MaturingInvoices,
    /// Firms beside the loops keep restarting.
    EndlessRestarts,
    /// Most firms have restarted between two periods of trade.
    RollingRestart,
}

const CONDITIONS: [Condition; 8] = [
    Condition::ClosedTrustlines,
    Condition::CorrectionsOff,
    Condition::UnequalRoundTrips,
    Condition::SlowDisks,
    Condition::LateDocuments,
    Condition::MaturingInvoices,
    Condition::EndlessRestarts,
    Condition::RollingRestart,
];

#[derive(Clone, Copy, Debug)]
enum Shape {
    LongLoop,
    /// A loop with shortcuts, whose short loops compete with it.
    Shortcuts,
    OverlappingLoops,
    /// Short loops that share no firm.
    SeparateLoops,
}

/// Returns the number of firms on the loops of `shape`, and their debts. The first debt is on a longest loop.
fn draw_core(random: &mut Random, shape: Shape) -> (u32, Vec<Edge>) {
    let (firm_counts, max_extra_count) = match shape {
        Shape::LongLoop => (30..=choose_value(random, &[60, 100, 200]), 1),
        Shape::Shortcuts => (6..=35, 3),
        Shape::OverlappingLoops => (8..=choose_value(random, &[24, 80]), 6),
        Shape::SeparateLoops => (4..=choose_value(random, &[4, 40, 120]), 0),
    };
    let firm_count = random.random_range(firm_counts);
    let mut cycles = match shape {
        Shape::SeparateLoops => (0..firm_count / 4).map(|index| list_ring_edges(4 * index..4 * index + 4)).collect(),
        _ => vec![list_ring_edges(0..firm_count)],
    };
    for _ in 0..random.random_range(max_extra_count / 2..=max_extra_count) {
        let length = random.random_range(3..firm_count.min(16));
        cycles.push(match shape {
            Shape::OverlappingLoops => draw_cycle(random, 0..firm_count, length as usize),
            _ => vec![(length - 1, 0)],
        });
    }
    (firm_count, take_new_edges(&mut BTreeSet::new(), &cycles))
}

struct Network {
    seed: u64,
    random: Random,
    simulation: Simulation,
    shape: Shape,
    conditions: Vec<Condition>,
    core_count: u32,
    core_edges: Vec<Edge>,
    /// Each has a debtor with one trustline.
    leaf_edges: Vec<Edge>,
    /// The two tiny debts of the last firm, which join two firms of the core.
    bypass_edges: [Edge; 2],
}

impl Network {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let shapes = [Shape::LongLoop, Shape::Shortcuts, Shape::OverlappingLoops, Shape::SeparateLoops];
        let shape = choose_value(&mut random, &shapes);
        let (core_count, core_edges) = draw_core(&mut random, shape);
        let bypass_firm = core_count + choose_value(&mut random, &[2, 10, 150]);
        let hub_count = choose_value(&mut random, &[1, core_count]);
        let leaf_edges = Vec::from_iter((core_count..bypass_firm).map(|leaf| (leaf, leaf % hub_count)));
        let bypass_edges = [(0, bypass_firm), (bypass_firm, 2)];
        let link_delay = Duration::from_micros(choose_value(&mut random, &[200, 10_000, 25_000, 50_000, 100_000]));
        let edges = [&core_edges[..], &leaf_edges, &bypass_edges].concat();
        let mut simulation = build_network(random.random(), link_delay, &edges);
        Recorder::install(&mut simulation);
        let mask = read_variable("CONDITION_MASK", u64::MAX);
        let is_selected = |condition: &Condition| random.random_bool(0.25) && mask >> *condition as u8 & 1 == 1;
        let conditions = Vec::from_iter(CONDITIONS.into_iter().filter(is_selected));
        Self { seed, random, simulation, shape, conditions, core_count, core_edges, leaf_edges, bypass_edges }
    }

    /// Returns the random numbers of `condition`, if it applies.
    fn get_random(&self, condition: Condition) -> Option<Random> {
        self.conditions.contains(&condition).then(|| Random::seed_from_u64(!self.seed ^ (condition as u64) << 56))
    }

    fn submit_document(&mut self, time: Time, firm: u32, peer: u32, body: DocumentBody) {
        let number = self.simulation.get_submissions(firm).len().to_string();
        self.simulation.submit(time, firm, peer, Document { number, body });
    }

    fn submit_invoice(&mut self, time: Time, (debtor, creditor): Edge, amount: i64) {
        let body = DocumentBody::Invoice { amount: Amount(amount), issue_date: None, due_date: None };
        self.submit_document(time, creditor, debtor, body);
    }

    /// Returns a few of the core's edges, or all of them, but not the first.
    fn draw_core_edges(&self, random: &mut Random) -> Vec<Edge> {
        let mut edges = self.core_edges[1..].to_vec();
        edges.shuffle(random);
        // The last edge is on the shortest loop of the shapes with shortcuts.
        edges.insert(0, *self.core_edges.last().unwrap());
        BTreeSet::from_iter(edges.into_iter().take(choose_value(random, &[1, 1, 3, usize::MAX]))).into_iter().collect()
    }

    fn slow_down_links(&mut self) {
        let Some(mut random) = self.get_random(Condition::UnequalRoundTrips) else { return };
        let max_delay = MAX_LINK_DELAY - self.simulation.get_options().link_delay;
        let (firm, is_everywhere) = (random.random_range(0..self.core_count), random.random_bool(0.4));
        for &(debtor, creditor) in &self.core_edges {
            if is_everywhere || [debtor, creditor].contains(&firm) {
                self.simulation.set_extra_delay([debtor, creditor], draw_duration(&mut random, max_delay));
            }
        }
    }

    fn slow_down_disks(&mut self, end: Time) {
        let Some(mut random) = self.get_random(Condition::SlowDisks) else { return };
        let share = choose_value(&mut random, &[0.1, 1.0]);
        let firms = Vec::from_iter((0..self.core_count).filter(|_| random.random_bool(share)));
        let max_sync_time = SECOND.min(MAX_LOOP_SYNC_TIME / firms.len().max(1) as u32);
        let (start, sync_time) = (self.simulation.get_time(), max_sync_time.mul_f64(random.random_range(0.3..1.0)));
        for firm in firms {
            let kind = FaultKind::SlowDisk(firm, sync_time);
            add_fault(&mut self.simulation, Fault { start, duration: end - start, kind });
        }
    }

    /// Submits an invoice on each leaf edge within `duration` from now.
    fn submit_leaf_invoices(&mut self, duration: Duration) {
        for edge in self.leaf_edges.clone() {
            let time = self.simulation.get_time() + draw_duration(&mut self.random, duration);
            self.submit_invoice(time, edge, LEAF_AMOUNT);
        }
    }

    /// Runs what precedes the invoices of the core.
    fn run_history(&mut self) {
        let now = self.simulation.get_time();
        self.bypass_edges.into_iter().for_each(|edge| self.submit_invoice(now, edge, 10));
        if let Some(mut random) = self.get_random(Condition::CorrectionsOff) {
            for (debtor, creditor) in self.draw_core_edges(&mut random) {
                self.submit_document(now, debtor, creditor, DocumentBody::Amend(vec![Setting::Corrections(false)]));
            }
        }
        self.submit_leaf_invoices(75 * SECOND);
        if let Some(mut random) = self.get_random(Condition::MaturingInvoices) {
            for (debtor, creditor) in self.leaf_edges.clone().into_iter().take(10) {
                let body = DocumentBody::Amend(vec![Setting::DelayHours(1)]);
                self.submit_document(now + 2 * MINUTE, creditor, debtor, body);
                for _ in 0..30 {
                    let time = now + 3 * MINUTE + draw_duration(&mut random, 20 * MINUTE);
                    self.submit_invoice(time, (debtor, creditor), LEAF_AMOUNT);
                }
            }
            self.simulation.run_for(HOUR);
        }
        self.simulation.run_for(75 * SECOND + draw_duration(&mut self.random, 5 * MINUTE));
        if let Some(mut random) = self.get_random(Condition::RollingRestart) {
            let (now, spread) = (self.simulation.get_time(), choose_value(&mut random, &[30 * SECOND, 2 * MINUTE]));
            for firm in 0..self.simulation.get_firm_count() {
                let (start, kind) = (now + draw_duration(&mut random, spread), CrashKind::Shutdown);
                if random.random_bool(0.75) {
                    let kind = FaultKind::Crash(firm, kind);
                    add_fault(&mut self.simulation, Fault { start, duration: 2 * SECOND, kind });
                }
            }
            self.simulation.run_for(spread + 10 * SECOND);
        }
    }

    /// Submits the invoices of the core, and returns the time of the last one, which closes a longest loop.
    fn submit_core_invoices(&mut self) -> Time {
        let duration = choose_value(&mut self.random, &[1, 20, 100, 300]) * SECOND;
        let (start, amount) =
            (self.simulation.get_time(), choose_value(&mut self.random, &[3_000, 100_000, 30_000_000]));
        let max_amount = amount * choose_value(&mut self.random, &[1, 2, 4]);
        let (has_small_invoices, has_leaf_trade) = (self.random.random_bool(0.3), self.random.random());
        if has_leaf_trade {
            self.submit_leaf_invoices(duration);
        }
        let closed_edges =
            self.get_random(Condition::ClosedTrustlines).map(|mut random| self.draw_core_edges(&mut random));
        // A closure follows its invoice by a few seconds.
        let end = start + duration + if closed_edges.is_some() { 10 * SECOND } else { Duration::ZERO };
        for (index, edge) in self.core_edges.clone().into_iter().enumerate() {
            let time = if index == 0 { end } else { start + draw_duration(&mut self.random, duration) };
            if has_small_invoices && index > 0 {
                self.submit_invoice(start, edge, amount / 1_000);
            }
            let amount = self.random.random_range(amount..=max_amount);
            self.submit_invoice(time, edge, amount);
            if closed_edges.as_ref().is_some_and(|edges| edges.contains(&edge)) {
                self.submit_document(time + 5 * SECOND, edge.1, edge.0, DocumentBody::Close);
            }
        }
        end
    }

    /// Schedules what goes on from `start` until `end`, although no invoice is issued.
    fn add_disturbances(&mut self, start: Time, end: Time) {
        let list_times = |random: &mut Random, intervals: &[u32]| {
            let interval = choose_value(random, intervals) * SECOND;
            let first_time = start + draw_duration(random, interval);
            Vec::from_iter((0..).map(|index| first_time + interval * index).take_while(|&time| time < end))
        };
        if let Some(mut random) = self.get_random(Condition::LateDocuments) {
            let (kind, amount) = (random.random_range(0..3), Amount(LEAF_AMOUNT / 1_000));
            for time in list_times(&mut random, &[4, 20, 50]) {
                let ((debtor, creditor), invoices) = (choose_value(&mut random, &self.leaf_edges), Vec::new());
                let (firm, peer, body) = match kind {
                    0 => (creditor, debtor, DocumentBody::Payment { amount, invoices, announcement: None }),
                    1 => (creditor, debtor, DocumentBody::CreditNote { amount, invoice: None, issue_date: None }),
                    _ => (debtor, creditor, DocumentBody::Hold { amount, reason: HoldReason::Payment, invoices }),
                };
                self.submit_document(time, firm, peer, body);
            }
        }
        if let Some(mut random) = self.get_random(Condition::EndlessRestarts) {
            for firm in [self.bypass_edges[1].0, self.leaf_edges[0].0] {
                let crash = choose_value(&mut random, &[CrashKind::Shutdown, CrashKind::Kill, CrashKind::PowerLoss]);
                for start in list_times(&mut random, &[10, 20, 40, 100]) {
                    let kind = FaultKind::Crash(firm, crash);
                    add_fault(&mut self.simulation, Fault { start, duration: 2 * SECOND, kind });
                }
            }
        }
    }

    /// Returns the sum of the core's debts, and the most of it that lifts can cancel.
    fn measure_core(&mut self) -> (Amount, Amount) {
        let is_core = |end: &LogSummary| end.firm.max(end.peer) < self.core_count;
        let ends = Vec::from_iter(self.simulation.summarize_logs().into_iter().filter(is_core));
        let build_debt = |end: &LogSummary| Debt {
            debtor: end.peer as usize,
            creditor: end.firm as usize,
            amount: end.clearable_amount,
        };
        let debts =
            BTreeMap::from_iter(self.core_edges.iter().map(|&edge| (edge, self.simulation.get_debt(edge.0, edge.1))));
        if is_tracing() {
            println!("{:.6} DEBTS {debts:?}", (self.simulation.get_time() - START_TIME).as_secs_f64());
        }
        let optimum = compute_max_circulation(self.core_count as usize, &Vec::from_iter(ends.iter().map(build_debt)));
        (debts.into_values().map(Amount::abs).sum(), optimum)
    }

    fn run(&mut self) -> anyhow::Result<Counts> {
        self.slow_down_links();
        self.run_history();
        let (start, last_invoice_time) = (self.simulation.get_time(), self.submit_core_invoices());
        let end = last_invoice_time + REST_TIMEOUT;
        self.slow_down_disks(end);
        self.add_disturbances(start, end);
        self.simulation.run_until(last_invoice_time);
        let (debtor, creditor) = self.core_edges[0];
        let is_saved = |simulation: &Simulation| {
            let submissions = simulation.get_submissions(creditor).iter();
            let mut invoices = submissions.filter(|submission| submission.peer == debtor);
            invoices.all(|invoice| matches!(invoice.reply, Reply::Answered(_)))
                && simulation.get_view(creditor, debtor).record.state.head
                    == simulation.get_view(debtor, creditor).record.state.head
        };
        ensure!(self.simulation.run_until_condition(MINUTE, is_saved), "invoice: the last one is not saved");
        let (debt_before, optimum) = self.measure_core();
        self.simulation.run_until(end);
        let percent = compute_percent(debt_before - self.measure_core().0, optimum);
        let description = format!(
            "{:?} among {} of {} firms, a link delay of {:?} and {:?}",
            self.shape,
            self.core_count,
            self.simulation.get_firm_count(),
            self.simulation.get_options().link_delay,
            self.conditions
        );
        ensure!(percent >= 90.0, "P5: {percent:.1}% of {optimum} with {description}");
        if self.conditions.contains(&Condition::MaturingInvoices) {
            // Each of those invoices has a timer until it is clearable.
            self.simulation.run_until(start + HOUR);
        }
        ensure!(self.simulation.run_until_idle(REST_TIMEOUT), "silence: not idle with {description}");
        let residual = self.measure_core().1;
        ensure!(residual == Amount::ZERO, "residual: {residual} of {optimum} is left with {description}");
        self.simulation.assert_promises(&[]);
        Ok(self.conditions.iter().map(|condition| (format!("scores with {condition:?}"), 1)).collect())
    }
}

#[test]
#[should_panic(expected = "bug 14102: P5")]
fn slow_loops_of_open_seeds_keep_p5() {
    for seed in [140, 810, 1_238] {
        Network::new(seed).run().expect("bug 14102");
    }
}

#[test]
fn honest_networks_keep_p5_and_fall_silent() {
    let first_seed = get_seeds().start;
    let seeds = first_seed..first_seed + read_variable("SEED_COUNT", DEFAULT_SEED_COUNT);
    assert!(!assert_seeds_pass(seeds, |seed| Network::new(seed).run()).is_empty());
}
