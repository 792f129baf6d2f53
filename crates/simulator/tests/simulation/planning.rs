//! The planner's messages on deep graphs and after restarts, and the cycles that its pruning must not hide.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::DiscoveryMessage;
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice, load_workload};
use sinbrook_simulator::workload::Workload;

use crate::debt_graph::{
    assert_min_scores, build_network, list_hub_edges, list_ring_edges, post_invoice, post_invoices,
};
use crate::dishonest_discovery::rewrite_messages;
use crate::invariants::{REST_TIMEOUT, compute_optimum, has_resolved_all};
use crate::support::{DEBT, MINUTE, SECOND, SimulationExt};
use crate::workloads::build_options;

fn count_planner_messages(simulation: &Simulation) -> u64 {
    let runs = (0..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm));
    runs.flat_map(|run| ["push", "level", "request"].map(|kind| run.sent_messages.get(kind))).flatten().sum()
}

fn add_debt(simulation: &mut Simulation, debtor: u32, creditor: u32) {
    simulation.open_trustline([creditor, debtor], [Amount::MAX; 2]);
    simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(1, DEBT));
}

/// Returns a network of `shape` with its backlog and with clearing on, and the number of its trustlines.
fn start_clearing(shape: Shape, firm_count: usize) -> (Simulation, u64) {
    let workload = generate_workload(&build_options(shape, firm_count)).unwrap();
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    simulation.switch_clearing(true);
    (simulation, workload.trustlines.len() as u64)
}

#[test]
fn pruned_chain_clears_once_an_invoice_closes_it() {
    const EDGE_COUNT: u32 = 200;
    let mut simulation = Simulation::new(EDGE_COUNT + 1, Options::default());
    (0..EDGE_COUNT).for_each(|firm| add_debt(&mut simulation, firm, firm + 1));
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    simulation.run_until_idle(REST_TIMEOUT);
    // Each edge is planned, pruned and returned.
    let message_count = count_planner_messages(&simulation);
    assert!(message_count <= 3 * u64::from(EDGE_COUNT), "{message_count} messages");
    add_debt(&mut simulation, EDGE_COUNT, 0);
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO);
}

#[test]
fn separated_components_clear_once_invoices_join_them() {
    const FIRM_COUNT: u32 = 1200;
    let (mut simulation, trustline_count) = start_clearing(Shape::Deep, FIRM_COUNT as usize);
    simulation.run_until_idle(REST_TIMEOUT);
    let message_count = count_planner_messages(&simulation);
    assert!(message_count < 60 * trustline_count, "{message_count} messages on {trustline_count} trustlines");
    (0..10).for_each(|firm| add_debt(&mut simulation, FIRM_COUNT - 1 - firm, firm));
    simulation.run_until_condition(REST_TIMEOUT, has_resolved_all);
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    let percent = compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum);
    assert!(optimum > DEBT && percent >= 90.0, "{percent}% of {optimum}");
}

/// Clears a ring of 100 layers with random amounts, and returns the planner's messages per trustline.
fn clear_ring_of_layers(seed: u64) -> u64 {
    const LAYER_SIZE: u32 = 4;
    const FIRM_COUNT: u32 = 100 * LAYER_SIZE;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut simulation = Simulation::new(FIRM_COUNT, Options::default());
    for debtor in 0..FIRM_COUNT {
        let first_creditor = (debtor / LAYER_SIZE + 1) * LAYER_SIZE % FIRM_COUNT;
        for creditor in first_creditor..first_creditor + LAYER_SIZE {
            let invoice = build_invoice(1, Amount(random.random_range(1_000..100_000)));
            simulation.open_trustline([creditor, debtor], [Amount::MAX; 2]);
            simulation.submit(simulation.get_time(), creditor, debtor, invoice);
        }
    }
    simulation.run_until_idle(REST_TIMEOUT);
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    simulation.switch_clearing(true);
    let percent = compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum);
    assert!(percent >= 99.0, "{percent}% with seed {seed}");
    count_planner_messages(&simulation) / u64::from(FIRM_COUNT * LAYER_SIZE)
}

#[test]
fn long_ring_of_layers_clears_with_bounded_planner_messages() {
    // Single runs vary by a tenth around 380.
    const MAX_MEAN_COUNT: u64 = 480;
    let counts = [1, 2, 3].map(clear_ring_of_layers);
    assert!(counts.iter().sum::<u64>() < MAX_MEAN_COUNT * counts.len() as u64, "{counts:?} messages per trustline");
}

#[test]
fn restarts_during_clearing_cost_no_score_and_a_bounded_number_of_messages() {
    let (mut simulation, trustline_count) = start_clearing(Shape::Uniform, 600);
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    simulation.run_for(4 * SECOND);
    let count_before = count_planner_messages(&simulation);
    for firm in (0..600).step_by(100) {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), 5 * SECOND);
    }
    let percent = compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum);
    let message_count = (count_planner_messages(&simulation) - count_before) / trustline_count;
    assert!(percent >= 99.0 && message_count < 90, "{percent}% with {message_count} messages per trustline");
}

fn build_huge_network(firm_count: u32, options: Options) -> (Simulation, Workload) {
    let workload = generate_workload(&build_options(Shape::Uniform, firm_count as usize)).unwrap();
    let mut simulation = load_workload(&workload, options).unwrap();
    // This sketch makes all nodes apply the rules for over 2,400 firms.
    rewrite_messages(&mut simulation, 1, |mut message| {
        if let DiscoveryMessage::Plan(plan) = &mut message {
            plan.size_sketch = 0;
        }
        vec![message]
    });
    (simulation, workload)
}

#[test]
fn firms_that_join_a_huge_backlog_late_start_no_batch() {
    const FIRM_COUNT: u32 = 600;
    let (mut simulation, _) = build_huge_network(FIRM_COUNT, Options::default());
    let start = simulation.get_time();
    for firm in 0..FIRM_COUNT {
        let delay = if firm % 10 == 9 { SECOND * firm / 100 } else { Duration::ZERO };
        simulation.set_clearing(start + delay, firm, true);
    }
    simulation.run_for(30 * SECOND);
    let runs = (0..FIRM_COUNT).flat_map(|firm| simulation.get_statistics(firm));
    assert_eq!(runs.filter_map(|run| run.sent_messages.get("batch")).sum::<u64>(), 0, "bug 13402");
}

#[test]
fn late_links_and_restarts_in_a_huge_network_share_their_batches() {
    const FIRM_COUNT: u32 = 600;
    let (mut simulation, workload) = build_huge_network(FIRM_COUNT, Options::default());
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    for (index, trustline) in (0..).zip(workload.trustlines.iter().step_by(50)) {
        let [first, second] = trustline.firms.map(|firm| firm as u32);
        simulation.start_fault(FaultKind::ResetConnection(first, second), Duration::ZERO);
        simulation.start_fault(FaultKind::CutLink(first, second), 6 * SECOND + index * SECOND / 10);
    }
    simulation.run_for(SECOND);
    simulation.switch_clearing(true);
    simulation.run_for(5 * SECOND);
    let count_before = count_planner_messages(&simulation);
    for firm in (0..FIRM_COUNT).step_by(50) {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), 5 * SECOND);
    }
    simulation.run_for(50 * SECOND);
    let message_count = (count_planner_messages(&simulation) - count_before) / workload.trustlines.len() as u64;
    let percent = compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum);
    assert!(percent >= 99.0 && message_count < 100, "{percent}% with {message_count} messages per trustline");
}

#[test]
fn stopped_excess_leaves_no_cycle() {
    let find_residual = |seed| {
        let workload = generate_workload(&GenerateOptions { seed, ..build_options(Shape::Hubs, 200) }).unwrap();
        let mut simulation = load_workload(&workload, Options::default()).unwrap();
        // This sketch makes all nodes apply the rules for over 2,400 firms.
        rewrite_messages(&mut simulation, 1, |mut message| {
            if let DiscoveryMessage::Plan(plan) = &mut message {
                plan.size_sketch = 0;
            }
            vec![message]
        });
        simulation.switch_clearing(true);
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        compute_optimum(&mut simulation)
    };
    let residuals: Vec<_> = (1..=6).into_par_iter().map(find_residual).collect();
    assert!(residuals.iter().all(|&residual| residual == Amount::ZERO), "residuals are {residuals:?}");
}

#[test]
fn long_loops_clear_soon_behind_routes_that_have_become_slower() {
    assert_min_scores(99.0, &[(0, 150), (0, 300), (400, 300)], 3, |(leaf_count, delay_ms), seed| {
        let shortcuts = (2..40).step_by(5).map(|firm| (firm, firm - 2));
        let edges = Vec::from_iter(list_ring_edges(0..40).into_iter().chain(shortcuts));
        let leaf_edges = list_hub_edges(40..40 + leaf_count, 2);
        let mut simulation = build_network(seed, Duration::from_millis(2), &[&edges[..], &leaf_edges].concat());
        post_invoices(&mut simulation, &leaf_edges);
        for &(debtor, creditor) in edges.iter().filter(|&(debtor, creditor)| debtor % 14 == 0 || creditor % 14 == 0) {
            simulation.set_extra_delay([debtor, creditor], Duration::from_millis(delay_ms));
        }
        simulation.run_for(10 * SECOND);
        simulation.switch_clearing(false);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        edges.iter().for_each(|&edge| post_invoice(&mut simulation, edge, Amount(random.random_range(1_000..20_000))));
        let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
        simulation.switch_clearing(true);
        // New connections over the same routes need up to 80 s.
        simulation.run_for(100 * SECOND);
        compute_percent(debt_before - simulation.get_total_debt(), optimum)
    });
}

#[test]
fn batches_of_steady_trade_do_not_raise_all_partners_of_a_hub() {
    let options = GenerateOptions {
        trustlines_per_firm: 2.5,
        is_backlog_cleared: true,
        live_rate: Some(0.2),
        live_seconds: 3600,
        ..build_options(Shape::HubContention, 500)
    };
    let workload = generate_workload(&options).unwrap();
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    simulation.switch_clearing(true);
    for invoice in workload.get_live_invoices() {
        let [creditor, debtor] = [workload.get_creditor(invoice), workload.get_debtor(invoice)].map(|firm| firm as u32);
        let time = simulation.get_time() + Duration::from_millis(invoice.time_ms.unwrap());
        simulation.submit(time, creditor, debtor, build_invoice(&invoice.id, invoice.amount));
    }
    simulation.run_for(20 * MINUTE);
    let count_before = count_planner_messages(&simulation);
    simulation.run_for(40 * MINUTE);
    let message_count = (count_planner_messages(&simulation) - count_before) / workload.trustlines.len() as u64;
    assert!(message_count < 25, "{message_count} messages per trustline in ten batches");
    simulation.assert_promises(&[]);
    assert_eq!(compute_optimum(&mut simulation), Amount::ZERO);
}
