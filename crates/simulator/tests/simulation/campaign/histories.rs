//! Random networks with the histories of ordinary firms, whose last debts must then be cleared as P5 demands.
//!
//! A history has restarts, nights, groups that join and unequal links. The last debts arrive as invoices, or become clearable
//! without one, and a firm may fail for some seconds just then. `MIN_FIRM_COUNT` and `MAX_FIRM_COUNT` skip the seeds of other sizes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, ReleaseTarget};
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, START_TIME, Simulation, build_invoice};

use super::faults::add_fault;
use super::recorder::{Recorder, is_tracing};
use super::{Counts, Random, assert_seeds_pass, choose_value, draw_duration, get_seeds, read_variable};
use crate::debt_graph::{Edge, build_network, measure_score, open_trustlines, post_invoice};
use crate::invariants::{REST_TIMEOUT, compute_optimum, has_resolved_all};
use crate::support::{HOUR, MINUTE, SECOND, SimulationExt};

const MAX_AMOUNT: i64 = 20_000;

struct History {
    random: Random,
    simulation: Simulation,
    /// The loops of trustlines, each in the direction of its debts.
    cycles: Vec<Vec<Edge>>,
    /// The firms on them. The others have one trustline each.
    core_firms: Range<u32>,
}

fn draw_firm_count(random: &mut Random) -> u32 {
    choose_value(random, &[8, 12, 12, 24, 24, 80, 150, 400])
}

/// Returns a loop through `length` random ones of `firms`.
pub fn draw_cycle(random: &mut Random, firms: Range<u32>, length: usize) -> Vec<Edge> {
    let mut firms = Vec::from_iter(firms);
    firms.shuffle(random);
    (0..length).map(|index| (firms[index], firms[(index + 1) % length])).collect()
}

/// Returns the edges of `cycles` whose trustlines are not yet in `pairs`, and adds those.
pub fn take_new_edges(pairs: &mut BTreeSet<Edge>, cycles: &[Vec<Edge>]) -> Vec<Edge> {
    let edges = cycles.iter().flatten().copied();
    edges.filter(|&(first, second)| pairs.insert((first.min(second), first.max(second)))).collect()
}

impl History {
    /// Opens the trustlines within two groups, and then those between them.
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let firm_count = draw_firm_count(&mut random);
        let core_count = random.random_range(6..=firm_count).min(choose_value(&mut random, &[12, 40, 400]));
        let boundary = random.random_range(3..=core_count - 3);
        let mut cycles = Vec::new();
        for group in [0..boundary, boundary..core_count] {
            cycles.push(draw_cycle(&mut random, group.clone(), group.len()));
            for _ in 0..random.random_range(0..4) {
                let length = random.random_range(3..=group.len());
                cycles.push(draw_cycle(&mut random, group.clone(), length));
            }
        }
        let hub_count = random.random_range(1..=core_count);
        let mut pairs = BTreeSet::new();
        let mut leaf_edges = Vec::from_iter((core_count..firm_count).map(|leaf| (leaf, leaf % hub_count)));
        leaf_edges.iter_mut().filter(|_| random.random()).for_each(|edge| *edge = (edge.1, edge.0));
        let link_delay = Duration::from_micros(choose_value(&mut random, &[200, 2_000, 10_000, 30_000]));
        let edges = [take_new_edges(&mut pairs, &cycles), leaf_edges.clone()].concat();
        let mut simulation = build_network(random.random(), link_delay, &edges);
        Recorder::install(&mut simulation);
        let length = random.random_range(3..=core_count.min(12)) as usize;
        cycles.push(draw_cycle(&mut random, 0..core_count, length));
        open_trustlines(&mut simulation, &take_new_edges(&mut pairs, &cycles));
        for _ in 0..choose_value(&mut random, &[0, 0, 1, 3]) {
            let (firm, delay) = (random.random_range(0..core_count), draw_duration(&mut random, SECOND / 3));
            simulation.get_peers(firm).into_iter().for_each(|peer| simulation.set_extra_delay([firm, peer], delay));
        }
        let mut history = Self { random, simulation, cycles, core_firms: 0..core_count };
        history.post_invoices(&leaf_edges);
        history
    }

    /// Saves an invoice on each of `edges` at about the same time.
    fn post_invoices(&mut self, edges: &[Edge]) {
        for &(debtor, creditor) in edges {
            let amount = Amount(self.random.random_range(1..=MAX_AMOUNT));
            let invoice = build_invoice(self.simulation.get_submissions(creditor).len(), amount);
            self.simulation.submit(self.simulation.get_time(), creditor, debtor, invoice);
        }
        self.simulation.run_until_condition(REST_TIMEOUT, has_resolved_all);
    }

    /// Returns the edges of some cycles.
    fn draw_edges(&mut self) -> Vec<Edge> {
        let cycle_count = self.random.random_range(1..=self.cycles.len());
        (0..cycle_count).flat_map(|_| self.cycles[self.random.random_range(0..self.cycles.len())].clone()).collect()
    }

    fn draw_firm(&mut self) -> u32 {
        self.random.random_range(self.core_firms.clone())
    }

    fn stop_firm(&mut self, firm: u32, kind: CrashKind, delay: Duration, duration: Duration) {
        let (start, kind) = (self.simulation.get_time() + delay, FaultKind::Crash(firm, kind));
        add_fault(&mut self.simulation, Fault { start, duration, kind });
    }

    /// Runs one random event, and until its faults have ended.
    fn run_event(&mut self) {
        let (firms, firm) = (0..self.simulation.get_firm_count(), self.draw_firm());
        match self.random.random_range(0..6) {
            0 => {
                let share = choose_value(&mut self.random, &[0.2, 1.0]);
                for firm in Vec::from_iter(firms.filter(|_| self.random.random_bool(share))) {
                    let (delay, late) =
                        (draw_duration(&mut self.random, MINUTE), draw_duration(&mut self.random, HOUR));
                    self.stop_firm(firm, CrashKind::Shutdown, delay, 14 * HOUR + late);
                }
            }
            1 => {
                let now = self.simulation.get_time();
                for firm in firms {
                    self.simulation.set_clearing(now, firm, false);
                    self.simulation.set_clearing(
                        now + 15 * HOUR + draw_duration(&mut self.random, 5 * MINUTE),
                        firm,
                        true,
                    );
                }
                self.simulation.run_for(16 * HOUR);
            }
            2 => {
                let interval = SECOND + draw_duration(&mut self.random, 30 * SECOND);
                for index in 0..self.random.random_range(1..60) {
                    self.stop_firm(firm, CrashKind::Kill, interval * index, SECOND / 10);
                }
            }
            3 => {
                let edges = self.draw_edges();
                self.post_invoices(&edges);
                self.add_short_fault();
            }
            _ => {
                let edges = self.draw_edges();
                self.post_invoices(&edges);
            }
        }
        let healed_at = self.simulation.get_faults().iter().map(Fault::get_end).max().unwrap_or_default();
        self.simulation.run_until(healed_at);
        let pause = choose_value(&mut self.random, &[10 * SECOND, MINUTE, HOUR]);
        self.simulation.run_for(pause);
    }

    /// Makes a firm fail for up to a minute, within a second from now.
    fn add_short_fault(&mut self) {
        let firm = self.draw_firm();
        let kind = match self.random.random_range(0..5) {
            0 => FaultKind::Crash(firm, CrashKind::Shutdown),
            1 => FaultKind::Crash(firm, CrashKind::Kill),
            2 => FaultKind::Crash(firm, CrashKind::PowerLoss),
            3 => FaultKind::Partition([firm].into()),
            _ => FaultKind::Pause(firm),
        };
        let max_duration = choose_value(&mut self.random, &[10 * SECOND, MINUTE]);
        let [delay, duration] =
            [SECOND, max_duration].map(|max_duration| draw_duration(&mut self.random, max_duration));
        let start = self.simulation.get_time() + delay;
        add_fault(&mut self.simulation, Fault { start, duration, kind });
    }

    /// Makes further debt clearable, and returns how.
    fn add_last_debts(&mut self) -> &'static str {
        let edges = self.draw_edges();
        let (debtor, creditor) = edges[0];
        let amount = self.simulation.get_debt(creditor, debtor).max(Amount::ZERO) + Amount(MAX_AMOUNT);
        match self.random.random_range(0..4) {
            0 => {
                self.post_invoices(&Vec::from_iter(edges.into_iter().filter(|&edge| edge != (debtor, creditor))));
                self.simulation.run_for(REST_TIMEOUT);
                post_invoice(&mut self.simulation, (debtor, creditor), amount);
                "a lone invoice"
            }
            1 => {
                self.simulation.set_clearing(self.simulation.get_time(), debtor, false);
                self.post_invoices(&edges);
                self.simulation.run_for(REST_TIMEOUT);
                self.simulation.set_clearing(self.simulation.get_time(), debtor, true);
                "a switch"
            }
            2 => {
                self.simulation.set_clearing(self.simulation.get_time(), debtor, false);
                self.post_invoices(&edges);
                post_invoice(&mut self.simulation, (debtor, creditor), amount);
                let amount = self.simulation.get_debt(debtor, creditor).max(Amount(1));
                let body = DocumentBody::Hold { amount, reason: HoldReason::Dispute, invoices: Vec::new() };
                self.simulation.post_document(debtor, creditor, Document { number: "hold".into(), body });
                self.simulation.set_clearing(self.simulation.get_time(), debtor, true);
                self.simulation.run_for(REST_TIMEOUT);
                let body = DocumentBody::Release(ReleaseTarget::Hold);
                self.simulation.post_document(debtor, creditor, Document { number: "hold".into(), body });
                "a release"
            }
            _ => {
                self.post_invoices(&edges);
                "a burst"
            }
        }
    }

    fn print_debts(&self) {
        let Self { simulation, .. } = self;
        println!("{:.6} SCORE with {:?}", (simulation.get_time() - START_TIME).as_secs_f64(), simulation.get_options());
        for debtor in self.core_firms.clone() {
            let debts =
                simulation.get_peers(debtor).into_iter().map(|peer| (peer, simulation.get_debt(debtor, peer).0));
            println!("{debtor} owes {:?}", Vec::from_iter(debts.filter(|&(_, debt)| debt > 0)));
        }
    }

    fn run(&mut self) -> anyhow::Result<Counts> {
        (0..self.random.random_range(0..8)).for_each(|_| self.run_event());
        ensure!(self.simulation.run_until_idle(REST_TIMEOUT), "silence: the network is not idle after its history");
        let residual = compute_optimum(&mut self.simulation);
        ensure!(residual == Amount::ZERO, "residual: the silent network could still cancel {residual}");
        let cause = self.add_last_debts();
        self.simulation.run_until_condition(REST_TIMEOUT, has_resolved_all);
        if compute_optimum(&mut self.simulation) == Amount::ZERO {
            return Ok(Counts::new());
        }
        let has_fault = self.random.random();
        if has_fault {
            self.add_short_fault();
        }
        if is_tracing() {
            self.print_debts();
        }
        let percent = measure_score(&mut self.simulation);
        let (firm_count, fault) = (self.simulation.get_firm_count(), self.simulation.get_faults().last());
        let (core_count, fault) = (self.core_firms.len(), fault.filter(|_| has_fault));
        ensure!(
            percent >= 90.0,
            "P5: {percent:.1}% after {cause} among {core_count} of {firm_count} firms, with {fault:?}"
        );
        self.simulation.assert_promises(&[]);
        Ok([(format!("scores after {cause}"), 1)].into())
    }
}

#[test]
fn ordinary_histories_leave_no_stale_state_that_breaks_p5() {
    let firm_counts = read_variable("MIN_FIRM_COUNT", 0)..=read_variable("MAX_FIRM_COUNT", u64::MAX);
    let is_selected = |seed| firm_counts.contains(&draw_firm_count(&mut Random::seed_from_u64(seed)).into());
    let run_history = |seed| if is_selected(seed) { History::new(seed).run() } else { Ok(Counts::new()) };
    assert!(!assert_seeds_pass(get_seeds(), run_history).is_empty());
}

#[test]
fn histories_of_regression_seeds_keep_every_promise() {
    // A route that has become slower, four with paced waits or answers, and two in which a failure cuts the overlay.
    let seeds = [2114, 900_404, 1_000_581, 1_012_782, 1_017_308, 1_003_330, 1_011_724];
    seeds.into_par_iter().for_each(|seed| {
        History::new(seed).run().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    });
}

#[test]
fn burst_among_400_firms_of_an_open_seed_keeps_p5() {
    History::new(16_004_317).run().expect("bug 510");
}

#[test]
fn network_that_plans_for_minutes_is_idle_after_ten_minutes() {
    History::new(17_001_001).run().expect("bug 545");
}

#[test]
fn burst_among_40_of_400_firms_keeps_p5() {
    History::new(18_001_320).run().expect("bug 546");
}

#[test]
fn release_among_12_firms_keeps_p5() {
    History::new(22_001_183).run().expect("bug 9604");
}

#[test]
fn network_of_400_firms_with_repeated_outage_floods_is_idle_after_ten_minutes() {
    History::new(22_007_778).run().expect("bug 9605");
}
