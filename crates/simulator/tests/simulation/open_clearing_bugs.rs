//! The known ways in which clearing misses its promises. Each test asserts the promise, and fails while its bug is open.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_simulator::simulator::{FaultKind, build_invoice};

use crate::debt_graph::*;
use crate::invariants::{REST_TIMEOUT, has_resolved_all};
use crate::support::{DEBT, MINUTE, SECOND, SimulationExt};

/// Returns the lowest result of `measure` for `seed_count` seeds.
fn find_min_score(seed_count: u64, measure: impl Fn(u64) -> f64 + Send + Sync) -> f64 {
    (1..=seed_count).into_par_iter().map(measure).reduce(|| 100.0, f64::min)
}

#[test]
fn long_loops_on_very_slow_links_converge_in_time() {
    let percent = find_min_score(8, |seed| {
        let shortcuts = (2..70).step_by(5).map(|firm| (firm, firm - 2));
        let edges = Vec::from_iter(list_ring_edges(0..70).into_iter().chain(shortcuts));
        let (mut simulation, mut random) = (build_network(seed, SECOND / 2, &edges), Random::seed_from_u64(seed));
        simulation.switch_clearing(false);
        edges.iter().for_each(|&edge| post_invoice(&mut simulation, edge, Amount(random.random_range(1_000..20_000))));
        simulation.switch_clearing(true);
        measure_score(&mut simulation)
    });
    assert!(percent >= 90.0, "bug 510: {percent:.1}%");
}

#[test]
fn loop_through_a_disk_with_syncs_of_twenty_seconds_clears() {
    let percent = find_min_score(12, |seed| {
        let edges = list_ring_edges(0..8);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        simulation.start_fault(FaultKind::SlowDisk(3, 20 * SECOND), 20 * MINUTE);
        measure_score(&mut simulation)
    });
    assert!(percent >= 90.0, "bug 511: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 514")]
fn slow_disk_holds_the_other_edges_for_at_most_ten_seconds() {
    let find_longest_reservation = |seed| {
        let edges = list_ring_edges(0..6);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        simulation.start_fault(FaultKind::SlowDisk(0, 4 * SECOND), 5 * MINUTE);
        simulation.assert_promises(&[]);
        let summaries = simulation.summarize_logs().into_iter().filter(|end| ![end.firm, end.peer].contains(&0));
        let edges = summaries.flat_map(|summary| summary.lift_edges);
        edges.map(|edge| edge.settlement.unwrap().settled_at - edge.reserved_at).max().unwrap()
    };
    let duration = (0..20).map(find_longest_reservation).max().unwrap();
    assert!(duration <= 10 * SECOND, "bug 514: {duration:?}");
}

#[test]
fn invoice_is_saved_on_a_link_with_a_round_trip_of_eight_seconds() {
    let edges = list_ring_edges(0..4);
    let mut simulation = build_network(1, Duration::from_millis(10), &edges);
    simulation.set_extra_delay([0, 1], 4 * SECOND);
    simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
    for (debtor, creditor) in edges {
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("A", DEBT));
    }
    simulation.run_for(REST_TIMEOUT);
    assert!(has_resolved_all(&simulation), "bug 151: an invoice is still queued");
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
}
