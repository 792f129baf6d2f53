//! Loops that must be cleared while other firms keep invoicing.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, Flush, Magnitude};
use sinbrook_protocol::wire::Message;
use sinbrook_testnet::simulator::{CrashKind, Fault, FaultKind, Simulation, build_invoice};

use crate::debt_graph::*;
use crate::support::{LIMIT, MINUTE, SECOND, SimulationExt};

const LOOPBACK: Duration = Duration::from_micros(200);

/// Submits `invoice_count` invoices of one cent from now on, one in each `interval`, on `edges` in turn.
fn add_trade(simulation: &mut Simulation, edges: &[Edge], interval: Duration, invoice_count: u32) {
    for (index, &(debtor, creditor)) in (0..invoice_count).zip(edges.iter().cycle()) {
        let invoice = build_invoice(format!("trade-{index}"), Amount(1));
        simulation.submit(simulation.get_time() + interval * index, creditor, debtor, invoice);
    }
}

#[test]
fn flush_frees_credit_at_any_age_of_the_lease() {
    for trade_seconds in [0, 3, 10, 40, 100, 140] {
        let mut simulation = build_network(0, LOOPBACK, &[(1, 2), (2, 0), (2, 3), (3, 4)]);
        simulation.open_trustline([0, 1], [LIMIT; 2]);
        [(1, 2), (2, 0)].into_iter().for_each(|edge| post_invoice(&mut simulation, edge, LIMIT));
        simulation.run_for(5 * SECOND);
        add_trade(&mut simulation, &[(3, 4)], SECOND / 2, 600);
        simulation.run_for(trade_seconds * SECOND);
        for _ in 0..2 {
            post_invoice(&mut simulation, (0, 1), Amount(LIMIT.0 * 45 / 100));
            simulation.run_for(SECOND);
        }
        simulation.run_for(10 * SECOND);
        assert_eq!(simulation.get_debt(0, 1), Amount::ZERO, "trade_seconds {trade_seconds}");
    }
}

/// Release 0.3.0 takes a flush without a budget for the real one, and then drops that.
#[test]
fn node_with_version_3_of_loop_detection_gets_only_flushes_that_follow_a_payable() {
    let edges = [(1, 2), (2, 0), (2, 3), (3, 4)];
    let mut simulation = build_network(0, LOOPBACK, &edges);
    simulation.open_trustline([0, 1], [LIMIT; 2]);
    (0..5).for_each(|firm| set_discovery_version(&mut simulation, firm, 3));
    simulation.run_for(10 * MINUTE);
    let flushes = [0, 1].map(|firm| {
        simulation
            .withhold_messages(firm, |_, message| matches!(message, Message::Discovery(DiscoveryMessage::Flush(_))))
    });
    [(1, 2), (2, 0)].into_iter().for_each(|edge| post_invoice(&mut simulation, edge, LIMIT));
    simulation.run_for(5 * SECOND);
    add_trade(&mut simulation, &[(3, 4)], SECOND / 2, 600);
    simulation.run_for(140 * SECOND);
    for _ in 0..2 {
        post_invoice(&mut simulation, (0, 1), Amount(LIMIT.0 * 45 / 100));
        simulation.run_for(SECOND);
    }
    simulation.run_for(10 * SECOND);
    let messages = Vec::from_iter(flushes.iter().flat_map(|flushes| flushes.lock().unwrap().clone()));
    assert!(!messages.is_empty());
    let flooded = Message::Discovery(DiscoveryMessage::Flush(Flush { min_payable: Magnitude::ZERO, link_budget: 0 }));
    assert!(messages.iter().all(|(_, message)| *message != flooded), "{messages:?}");
}

#[test]
fn batch_follows_after_400_seconds_if_only_a_hub_and_a_few_customers_keep_invoicing() {
    let cases = [12, 120, 400].map(|customer_count| [(customer_count, 1), (customer_count, 3)]);
    assert_scores(cases.as_flattened(), 2, |(customer_count, active_count), seed| {
        let (hub_edges, triangle) = (list_hub_edges(1..1 + customer_count, 0), list_ring_edges(1..4));
        let mut simulation = build_network(seed, LOOPBACK, &[&hub_edges[..], &triangle].concat());
        post_invoices(&mut simulation, &hub_edges);
        simulation.run_for(MINUTE);
        add_trade(&mut simulation, &hub_edges[3..3 + active_count], 2 * SECOND, 400);
        simulation.run_for(20 * SECOND);
        post_invoices(&mut simulation, &triangle);
        simulation.run_for(420 * SECOND);
        if simulation.get_debt(1, 2) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn restarts_do_not_postpone_the_periodic_batch() {
    const FIRM_COUNT: u32 = 8;
    for seed in 0..4 {
        let edges = list_ring_edges(0..FIRM_COUNT);
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        add_trade(&mut simulation, &edges, SECOND / 2, 2000);
        for index in 0..25 {
            let start = simulation.get_time() + 2 * MINUTE + 30 * SECOND * index;
            let kind = FaultKind::Crash(3 * index % FIRM_COUNT, CrashKind::Kill);
            simulation.add_fault(Fault { start, duration: SECOND, kind });
        }
        simulation.run_for(2 * MINUTE);
        let has_lifted = |simulation: &Simulation| simulation.get_statistics(0).any(|run| run.committed_lift_count > 0);
        assert!(!has_lifted(&simulation), "seed {seed}");
        simulation.run_for(7 * MINUTE);
        assert!(has_lifted(&simulation), "seed {seed}");
    }
}
