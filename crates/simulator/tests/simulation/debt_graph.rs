//! Networks that are given as a list of debts, and their score.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentBody;
use sinbrook_simulator::optimum::{Debt, compute_max_circulation};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{Options, Simulation, build_invoice};

use crate::campaign::read_variable;
use crate::invariants::{REST_TIMEOUT, compute_optimum, has_resolved_all};
use crate::support::{DEBT, SAVED, SimulationExt, is_refusal};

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

/// Runs for [`REST_TIMEOUT`], and returns the cancelled percentage of the optimum of all invoices, as if no lift had preceded any.
pub fn measure_hindsight(simulation: &mut Simulation) -> f64 {
    simulation.run_for(REST_TIMEOUT);
    assert!(has_resolved_all(simulation));
    let mut sums: BTreeMap<Edge, Amount> = BTreeMap::new();
    for creditor in 0..simulation.get_firm_count() {
        for submission in
            simulation.get_submissions(creditor).iter().filter(|submission| !is_refusal(&submission.reply))
        {
            if let DocumentBody::Invoice { amount, .. } = submission.document.body {
                *sums.entry((submission.peer, creditor)).or_default() += amount;
                *sums.entry((creditor, submission.peer)).or_default() -= amount;
            }
        }
    }
    let to_debt = |((debtor, creditor), amount)| Debt { debtor: debtor as usize, creditor: creditor as usize, amount };
    let debts = Vec::from_iter(sums.into_iter().filter(|&(_, amount)| amount > Amount::ZERO).map(to_debt));
    let optimum = compute_max_circulation(simulation.get_firm_count() as usize, &debts);
    assert!(optimum > Amount::ZERO, "no debt is clearable");
    compute_percent(debts.iter().map(|debt| debt.amount).sum::<Amount>() - simulation.get_total_debt(), optimum)
}

/// Asserts that `measure` returns a score of at least 90% for each of `cases` and each of `seed_count` seeds.
#[track_caller]
pub fn assert_scores<Case: Copy + Send + Sync + std::fmt::Debug>(
    cases: &[Case],
    seed_count: u64,
    measure: impl Fn(Case, u64) -> f64 + Sync,
) {
    assert_min_scores(90.0, cases, seed_count, measure);
}

/// Does the same for `min_percent`. `SCORE_FIRST_SEED` and `SCORE_SEED_COUNT` select other seeds.
#[track_caller]
pub fn assert_min_scores<Case: Copy + Send + Sync + std::fmt::Debug>(
    min_percent: f64,
    cases: &[Case],
    seed_count: u64,
    measure: impl Fn(Case, u64) -> f64 + Sync,
) {
    let first_seed = read_variable("SCORE_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_variable("SCORE_SEED_COUNT", seed_count);
    let runs = Vec::from_iter(cases.iter().flat_map(|&case| seeds.clone().map(move |seed| (case, seed))));
    let scores = runs.par_iter().map(|&(case, seed)| (case, seed, measure(case, seed).floor()));
    let misses: Vec<_> = scores.filter(|&(_, _, percent)| percent < min_percent).collect();
    assert!(
        misses.is_empty(),
        "{} of {} runs miss {min_percent}%, as (case, seed, percent): {misses:?}",
        misses.len(),
        runs.len()
    );
}
