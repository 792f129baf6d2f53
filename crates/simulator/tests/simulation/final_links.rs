//! A lift that no later one could undo must wait until the plan has settled, and for absent firms.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Simulation};

use crate::corrections::{RING_LENGTH, SHORTCUT, list_edges, switch_corrections_off};
use crate::debt_graph::*;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, SECOND, SimulationExt};

/// Why a lift on [`SHORTCUT`] cannot be undone.
#[derive(Clone, Copy, Debug)]
enum Cause {
    CorrectionsOff,
    /// An earlier lift has cancelled debt in the other direction.
    OppositeLift,
}

/// Returns a ring with [`SHORTCUT`], in which only the first edge has no debt yet.
fn build_ring(seed: u64, link_delay: Duration, cause: Cause) -> Simulation {
    let opposite_loop = [(SHORTCUT.1, SHORTCUT.0), (SHORTCUT.0, RING_LENGTH), (RING_LENGTH, SHORTCUT.1)];
    let mut simulation = build_network(seed, link_delay, &[&list_edges(), &opposite_loop[1..]].concat());
    match cause {
        Cause::CorrectionsOff => switch_corrections_off(&mut simulation, SHORTCUT.0, SHORTCUT.1),
        Cause::OppositeLift => post_invoices(&mut simulation, &opposite_loop),
    }
    simulation.run_for(REST_TIMEOUT);
    post_invoices(&mut simulation, &list_edges()[1..]);
    simulation.run_for(REST_TIMEOUT);
    simulation
}

#[test]
fn short_loop_that_cannot_be_restored_waits_for_a_firm_of_a_longer_one() {
    let cases = [Cause::CorrectionsOff, Cause::OppositeLift].map(|cause| [3, 60, 120].map(|seconds| (cause, seconds)));
    assert_scores(cases.as_flattened(), 4, |(cause, seconds), seed| {
        let mut simulation = build_ring(seed, Duration::from_millis(10), cause);
        post_invoices(&mut simulation, &list_edges()[..1]);
        simulation.start_fault(FaultKind::Crash(5, CrashKind::Kill), seconds * SECOND);
        measure_score(&mut simulation)
    });
}

#[test]
fn loop_without_corrections_clears_and_falls_silent_on_links_of_any_delay() {
    for (delay_ms, max_seconds) in [(10, 10), (300, 150), (450, 200)] {
        for seed in 0..6 {
            let edges = list_ring_edges(0..RING_LENGTH);
            let mut simulation = build_network(seed, Duration::from_millis(delay_ms), &edges);
            switch_corrections_off(&mut simulation, 0, 1);
            post_invoices(&mut simulation, &edges);
            simulation.run_for(max_seconds * SECOND);
            assert_eq!(simulation.get_total_debt(), Amount::ZERO, "delay_ms {delay_ms}, seed {seed}");
            simulation.assert_promises(&[]);
        }
    }
}

#[test]
fn outages_that_never_end_delay_a_loop_without_corrections_by_at_most_150_seconds() {
    for (firm, peer) in [(3, 0), (0, 1)] {
        let edges = [list_ring_edges(0..3), vec![(3, 0)]].concat();
        let mut simulation = build_network(0, Duration::from_millis(10), &edges);
        switch_corrections_off(&mut simulation, 0, 1);
        post_invoices(&mut simulation, &edges);
        for _ in 0..10 {
            simulation.start_fault(FaultKind::ResetConnection(firm, peer), Duration::ZERO);
            simulation.run_for(15 * SECOND);
        }
        assert_eq!(simulation.get_total_debt(), DEBT, "firm {firm}");
    }
}
