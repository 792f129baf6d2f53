//! A lift that no later one could undo must wait until the plan has settled, and for absent firms.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Simulation};

use crate::corrections::{RING_LENGTH, SHORTCUT, list_edges, switch_corrections_off};
use crate::debt_graph::*;
use crate::invariants::REST_TIMEOUT;
use crate::slow_networks::{RoundTrips, build_slow_network};
use crate::support::{DEBT, SAVED, SECOND, SimulationExt};

/// Why a lift on [`SHORTCUT`] cannot be undone.
#[derive(Clone, Copy, Debug)]
enum Cause {
    CorrectionsOff,
    Closure,
    /// An earlier lift has cancelled debt in the other direction.
    OppositeLift,
}

/// Returns a ring with [`SHORTCUT`], in which only the first edge has no debt yet.
fn build_ring(seed: u64, link_delay: Duration, cause: Cause) -> Simulation {
    let opposite_loop = [(SHORTCUT.1, SHORTCUT.0), (SHORTCUT.0, RING_LENGTH), (RING_LENGTH, SHORTCUT.1)];
    let mut simulation = build_network(seed, link_delay, &[&list_edges(), &opposite_loop[1..]].concat());
    match cause {
        Cause::CorrectionsOff => switch_corrections_off(&mut simulation, SHORTCUT.0, SHORTCUT.1),
        Cause::Closure => unreachable!("a closed trustline takes no invoice"),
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

/// The last invoice closes a loop of 3 firms and a longer one, whose slow links are the farthest from the short loop.
#[test]
fn short_loop_that_cannot_be_restored_waits_for_the_plan_of_a_slow_one() {
    use RoundTrips::*;
    let shapes = [(8, First(2, 200)), (8, First(2, 600)), (12, First(1, 600)), (30, Equal(100)), (20, Random(600))];
    let cases =
        shapes.map(|shape| [Cause::CorrectionsOff, Cause::Closure, Cause::OppositeLift].map(|cause| (shape, cause)));
    assert_scores(cases.as_flattened(), 6, |((length, round_trips), cause), seed| {
        let (shared_edge, final_edge) = ((0, 1), (length, 0));
        let mut edges = list_ring_edges(0..length);
        edges.rotate_left((length / 2 + seed as u32 % 3) as usize);
        edges.extend([(1, length), (length + 1, 2)]);
        edges.extend((length + 1..length + 6).map(|firm| (firm + 1, firm)));
        let opposite_loop = [(0, length), (length, length + 7), (length + 7, 0)];
        let mut simulation = build_slow_network(seed, &[&edges[..], &opposite_loop].concat(), round_trips);
        if let Cause::OppositeLift = cause {
            post_invoices(&mut simulation, &opposite_loop);
            simulation.run_for(REST_TIMEOUT);
        }
        post_invoices(&mut simulation, &[final_edge]);
        match cause {
            Cause::CorrectionsOff => switch_corrections_off(&mut simulation, 0, length),
            Cause::Closure => {
                let close = Document { number: "close".into(), body: DocumentBody::Close };
                assert_eq!(simulation.post_document(0, length, close), SAVED);
            }
            Cause::OppositeLift => {}
        }
        edges.retain(|&edge| edge != shared_edge);
        post_invoices(&mut simulation, &edges);
        simulation.run_for([2, 3, 600][seed as usize / 2 % 3] * SECOND);
        post_invoices(&mut simulation, &[shared_edge]);
        measure_hindsight(&mut simulation)
    });
}

/// Each return of firm 4 adds a small loop, which shares the two links without corrections with the large one.
#[test]
fn firm_that_keeps_restarting_beside_a_loop_without_corrections_delays_it_only_once() {
    let cases = [5, 20, 40, 140].map(|seconds| [CrashKind::Shutdown, CrashKind::Kill].map(|kind| (seconds, kind)));
    assert_scores(cases.as_flattened(), 2, |(seconds, kind), seed| {
        let (ring_edges, small_edges) = (list_ring_edges(0..4), [(1, 4), (4, 0)]);
        let mut simulation = build_network(seed, Duration::from_millis(1), &[&ring_edges[..], &small_edges].concat());
        [0, 2].into_iter().for_each(|peer| switch_corrections_off(&mut simulation, 1, peer));
        small_edges.into_iter().for_each(|edge| post_invoice(&mut simulation, edge, Amount(1_000)));
        for index in 0..2000 / seconds {
            let start = simulation.get_time() + index * seconds * SECOND;
            simulation.add_fault(Fault { start, duration: 2 * SECOND, kind: FaultKind::Crash(4, kind) });
        }
        for (edge, amount) in ring_edges.into_iter().zip([100_000, 90_000, 80_000, 70_000]) {
            simulation.run_for(seconds * SECOND);
            post_invoice(&mut simulation, edge, Amount(amount));
        }
        simulation.run_for(150 * SECOND);
        100.0 - simulation.get_debt(3, 0).0 as f64 / 700.0
    });
}

#[test]
#[should_panic(expected = "bug 11434")]
fn short_loop_that_cannot_be_restored_waits_for_a_firm_that_is_away_for_five_minutes() {
    let mut simulation = build_ring(0, Duration::from_millis(10), Cause::CorrectionsOff);
    post_invoices(&mut simulation, &list_edges()[..1]);
    simulation.start_fault(FaultKind::Crash(5, CrashKind::Kill), 300 * SECOND);
    let percent = measure_score(&mut simulation);
    assert!(percent >= 90.0, "bug 11434: {percent:.1}%");
}
