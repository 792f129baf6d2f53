//! Networks that are given as a list of debts, and their score.

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_testnet::report::compute_percent;
use sinbrook_testnet::simulator::{Direction, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::{REST_TIMEOUT, compute_optimum};
use crate::support::{DEBT, SAVED, SimulationExt};

/// A debtor and its creditor.
pub type Edge = (u32, u32);

/// Returns the edges of the loop in which each of `firms` owes the next.
pub fn list_ring_edges(firms: Range<u32>) -> Vec<Edge> {
    firms.clone().zip(firms.cycle().skip(1)).collect()
}

/// Returns an edge from each of `debtors` to `hub`.
pub fn list_hub_edges(debtors: Range<u32>, hub: u32) -> Vec<Edge> {
    debtors.map(|debtor| (debtor, hub)).collect()
}

/// Returns a silent network with clearing on, whose `edges` are trustlines without debt or limit.
pub fn build_network(seed: u64, link_delay: Duration, edges: &[Edge]) -> Simulation {
    let firm_count = edges.iter().map(|&(debtor, creditor)| debtor.max(creditor) + 1).max().unwrap();
    let options = Options { seed, link_delay, link_jitter: link_delay / 10, ..Options::default() };
    let mut simulation = Simulation::new(firm_count, options);
    simulation.switch_clearing(true);
    open_trustlines(&mut simulation, edges);
    simulation
}

/// Opens `edges` without a limit, and runs until silence.
pub fn open_trustlines(simulation: &mut Simulation, edges: &[Edge]) {
    edges.iter().for_each(|&(debtor, creditor)| simulation.open_trustline([debtor, creditor], [Amount::MAX; 2]));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
}

/// Makes `firm` offer only `version` of loop detection, and see the same offer of each peer.
pub fn set_discovery_version(simulation: &mut Simulation, firm: u32, version: u16) {
    set_discovery_version_with(simulation, firm, version, |_, _| {});
}

/// Does the same, and applies `change` to each message of `firm`.
pub fn set_discovery_version_with(
    simulation: &mut Simulation,
    firm: u32,
    version: u16,
    change: fn(Direction, &mut Message),
) {
    let intercept = move |_, direction, _, frame: &mut Frame| {
        for message in &mut frame.messages {
            change(direction, message);
            match message {
                Message::Hello(versions) => versions.discovery = version..=version,
                Message::Discovery(message) => {
                    assert!(message.get_min_version() <= version, "{direction:?} {message:?}")
                }
                _ => {}
            }
        }
    };
    simulation.set_interceptor(firm, Some(Box::new(intercept)));
    for peer in simulation.get_peers(firm) {
        simulation.start_fault(FaultKind::ResetConnection(firm, peer), Duration::ZERO);
    }
}

/// Saves an invoice of `amount` on `edge`.
pub fn post_invoice(simulation: &mut Simulation, (debtor, creditor): Edge, amount: Amount) {
    let invoice = build_invoice(simulation.get_submissions(creditor).len(), amount);
    assert_eq!(simulation.post_document(creditor, debtor, invoice), SAVED);
}

/// Saves an invoice of [`DEBT`] on each of `edges`.
pub fn post_invoices(simulation: &mut Simulation, edges: &[Edge]) {
    edges.iter().for_each(|&edge| post_invoice(simulation, edge, DEBT));
}

/// Returns the percentage of the debt that is clearable now and cancelled within [`REST_TIMEOUT`].
pub fn measure_score(simulation: &mut Simulation) -> f64 {
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(simulation));
    assert!(optimum > Amount::ZERO, "no debt is clearable");
    simulation.run_for(REST_TIMEOUT);
    compute_percent(debt_before - simulation.get_total_debt(), optimum)
}

/// Asserts that `measure` returns a score of at least 90% for each of `cases` and each of `seed_count` seeds.
#[track_caller]
pub fn assert_scores<Case: Copy + Send + Sync + std::fmt::Debug>(
    cases: &[Case],
    seed_count: u64,
    measure: impl Fn(Case, u64) -> f64 + Sync,
) {
    let runs = Vec::from_iter(cases.iter().flat_map(|&case| (0..seed_count).map(move |seed| (case, seed))));
    let scores = runs.par_iter().map(|&(case, seed)| (case, seed, measure(case, seed).floor()));
    let misses: Vec<_> = scores.filter(|&(_, _, percent)| percent < 90.0).collect();
    assert!(
        misses.is_empty(),
        "{} of {} runs miss 90%, as (case, seed, percent): {misses:?}",
        misses.len(),
        runs.len()
    );
}
