//! Honest networks with slow links, slow disks and long loops keep P5, and exclude none of their links.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::discovery::DiscoveryMessage;
use sinbrook_protocol::node::PeerClearing;
use sinbrook_protocol::wire::Message;
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::optimum::{Debt, compute_max_circulation};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{FaultKind, Simulation, build_invoice};

use crate::debt_graph::*;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, HOUR, SECOND, SimulationExt};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The round trips of a network's links, in milliseconds.
#[derive(Clone, Copy, Debug)]
pub enum RoundTrips {
    Equal(u32),
    /// Each is random, up to this.
    Random(u32),
    /// The first links, up to this number, have this one. The others have no delay.
    First(usize, u32),
}

/// Returns a silent network of `edges` whose nodes have measured these `round_trips`.
pub fn build_slow_network(seed: u64, edges: &[Edge], round_trips: RoundTrips) -> Simulation {
    let (mut simulation, mut random) =
        (build_network(seed, MILLISECOND / 4, edges), Xoshiro256PlusPlus::seed_from_u64(seed));
    for (index, &(debtor, creditor)) in edges.iter().enumerate() {
        let round_trip_ms = match round_trips {
            RoundTrips::Equal(round_trip_ms) => round_trip_ms,
            RoundTrips::Random(max_ms) => random.random_range(0..=max_ms),
            RoundTrips::First(link_count, round_trip_ms) => round_trip_ms * u32::from(index < link_count),
        };
        simulation.set_extra_delay([debtor, creditor], MILLISECOND * round_trip_ms / 2);
        simulation.start_fault(FaultKind::ResetConnection(debtor, creditor), Duration::ZERO);
    }
    simulation.run_for(REST_TIMEOUT);
    simulation
}

/// Submits `invoices` at equal intervals within `duration`, and returns the result of [`measure_clearing`].
fn measure_trade(simulation: &mut Simulation, invoices: &[(Edge, Amount)], duration: Duration) -> f64 {
    let start = simulation.get_time();
    for (index, &((debtor, creditor), amount)) in invoices.iter().enumerate() {
        let time = start + duration * (index as u32 + 1) / invoices.len() as u32;
        simulation.submit(time, creditor, debtor, build_invoice(index, amount));
    }
    measure_clearing(simulation, invoices, start + duration)
}

/// Returns the cancelled percentage of the optimum of `invoices` as soon as it is 90, or [`REST_TIMEOUT`] after
/// `last_invoice_at`. If any link has been excluded, the percentage is negative.
fn measure_clearing(simulation: &mut Simulation, invoices: &[(Edge, Amount)], last_invoice_at: Time) -> f64 {
    let to_debt = |&((debtor, creditor), amount): &(Edge, Amount)| Debt {
        debtor: debtor as usize,
        creditor: creditor as usize,
        amount,
    };
    let debts = Vec::from_iter(invoices.iter().map(to_debt));
    let optimum = compute_max_circulation(simulation.get_firm_count() as usize, &debts);
    let (total, mut sign) = (debts.iter().map(|debt| debt.amount).sum::<Amount>(), 1.0);
    loop {
        simulation.run_for(2 * SECOND);
        let is_off = |firm, peer| {
            let link = simulation.get_link(firm, peer).unwrap();
            simulation.get_node(firm).unwrap().get_peer_clearing(link) == Some(PeerClearing::Off)
        };
        if invoices.iter().any(|&((debtor, creditor), _)| is_off(debtor, creditor) || is_off(creditor, debtor)) {
            sign = -1.0;
        }
        let percent = compute_percent(total - simulation.get_total_debt(), optimum);
        let elapsed = simulation.get_time() - last_invoice_at;
        if elapsed >= REST_TIMEOUT || (elapsed > 10 * SECOND && percent >= 90.0) {
            return sign * percent.max(1.0);
        }
    }
}

/// Returns small invoices on all `edges` but the last, and then ever larger ones from the last edge to the first. Each
/// of those moves the loop's bottleneck.
fn list_growing_invoices(edges: &[Edge]) -> Vec<(Edge, Amount)> {
    let small_invoices = edges[..edges.len() - 1].iter().map(|&edge| (edge, DEBT));
    let large_invoices = edges.iter().rev().zip(21..).map(|(&edge, count)| (edge, Amount(50 * DEBT.0 * count)));
    small_invoices.chain(large_invoices).collect()
}

#[test]
fn long_loop_whose_bottleneck_moves_clears_without_exclusions() {
    use RoundTrips::*;
    let cases = [
        (62, Equal(100), 200),
        (62, Equal(200), 2),
        (62, Equal(50), 200),
        (40, Random(600), 200),
        (70, First(1, 600), 600),
        (70, First(20, 300), 60),
        (80, Equal(600), 20),
        (80, Random(600), 300),
        (120, Equal(100), 200),
        (200, Equal(200), 100),
        (200, Random(600), 20),
    ];
    assert_scores(&cases, 2, |(firm_count, round_trips, seconds), seed| {
        let edges = list_ring_edges(0..firm_count);
        let mut simulation = build_slow_network(seed, &edges, round_trips);
        measure_trade(&mut simulation, &list_growing_invoices(&edges), seconds * SECOND)
    });
}

#[test]
fn loop_of_200_slow_links_clears_after_a_long_rise() {
    // Without a limit on the surcharge of slow links, these seeds cancel 1% and 18%.
    assert_scores(&[(6, 100), (107, 300)], 1, |(first_seed, seconds), seed| {
        let edges = list_ring_edges(0..200);
        let mut simulation = build_slow_network(first_seed + seed, &edges, RoundTrips::Equal(600));
        measure_trade(&mut simulation, &list_growing_invoices(&edges), seconds * SECOND)
    });
}

#[test]
fn trade_beside_slow_links_clears_without_exclusions() {
    use RoundTrips::*;
    let cases = [(12, First(1, 600)), (20, First(1, 3000)), (30, First(3, 600)), (30, Random(600)), (60, Random(300))];
    assert_scores(&cases, 2, |(firm_count, round_trips), seed| {
        let (mut edges, mut random) = (list_ring_edges(0..firm_count), Xoshiro256PlusPlus::seed_from_u64(seed));
        edges.extend((0..firm_count).step_by(3).map(|firm| ((firm + random.random_range(2..5)) % firm_count, firm)));
        let mut simulation = build_slow_network(seed, &edges, round_trips);
        let mut draw_invoice = |edge| (edge, Amount(10_f64.powf(random.random_range(3.0..7.0)) as i64));
        let invoices = Vec::from_iter((0..4 * edges.len()).map(|index| draw_invoice(edges[index * 97 % edges.len()])));
        measure_trade(&mut simulation, &invoices, REST_TIMEOUT)
    });
}

#[test]
fn long_loop_on_slow_disks_and_unequal_links_clears_without_exclusions() {
    use RoundTrips::*;
    let cases = [
        (30, Equal(0), 800),
        (40, Equal(0), 900),
        (200, Equal(0), 150),
        (12, Equal(20), 4000),
        (100, Random(600), 300),
        (200, First(190, 600), 2),
        (200, Random(600), 100),
    ];
    assert_scores(&cases, 2, |(firm_count, round_trips, sync_ms), seed| {
        let edges = list_ring_edges(0..firm_count);
        let mut simulation = build_slow_network(seed, &edges, round_trips);
        simulation.switch_clearing(false);
        post_invoices(&mut simulation, &edges);
        (0..firm_count).for_each(|firm| simulation.start_fault(FaultKind::SlowDisk(firm, sync_ms * MILLISECOND), HOUR));
        simulation.switch_clearing(true);
        simulation.run_for(2 * SECOND);
        let (invoices, now) = (Vec::from_iter(edges.iter().map(|&edge| (edge, DEBT))), simulation.get_time());
        measure_clearing(&mut simulation, &invoices, now)
    });
}

/// The flood takes 30 s around the ring, so each node would take it for a new one when it returns.
#[test]
fn planning_flood_does_not_circulate_on_a_slow_ring() {
    let mut simulation = build_slow_network(0, &list_ring_edges(0..100), RoundTrips::Equal(600));
    simulation.inject_messages(simulation.get_time(), 0, 1, vec![Message::Discovery(DiscoveryMessage::Planning(1))]);
    assert!(simulation.run_until_idle(REST_TIMEOUT));
}
