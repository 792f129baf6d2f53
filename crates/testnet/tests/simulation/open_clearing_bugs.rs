//! The known ways in which clearing misses its promises. Each test asserts the promise, and is expected to fail.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, RouteId};
use sinbrook_protocol::wire::Message;
use sinbrook_testnet::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_testnet::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice, load_workload};

use crate::debt_graph::*;
use crate::dishonest_discovery::rewrite_messages;
use crate::dishonest_minority::{Scenario, measure_score_under_attack};
use crate::dishonest_planning::measure_score_with_returned_pushes;
use crate::early_lifts::{
    measure_fault_at_switch, measure_fault_in_trade, measure_outage_during_lift, measure_ring_score,
};
use crate::invariants::{REST_TIMEOUT, has_resolved_all};
use crate::support::{DEBT, MINUTE, SECOND, SimulationExt};
use crate::workloads::build_options;

/// Returns a network with the backlog of `options`, and with clearing off.
fn load_backlog(options: &GenerateOptions) -> Simulation {
    load_workload(&generate_workload(options).unwrap(), Options::default()).unwrap()
}

/// Returns the lowest result of `measure` for `seed_count` seeds.
fn find_min_score(seed_count: u64, measure: impl Fn(u64) -> f64 + Send + Sync) -> f64 {
    (1..=seed_count).into_par_iter().map(measure).reduce(|| 100.0, f64::min)
}

#[test]
#[should_panic(expected = "bug 510")]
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
#[should_panic(expected = "bug 511")]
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
#[should_panic(expected = "bug 515")]
fn firms_that_return_every_push_from_just_above_their_creditors_do_not_stop_the_others() {
    let percent = find_min_score(5, |seed| measure_score_with_returned_pushes(seed, 50, |level| level));
    assert!(percent >= 90.0, "bug 515: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 516")]
fn firms_that_answer_every_probe_with_a_backtrack_do_not_stop_the_others() {
    let pose_as_dead_end = |simulation: &mut Simulation, attacker| {
        rewrite_messages(simulation, attacker, |message| match message {
            DiscoveryMessage::Report(_) => vec![DiscoveryMessage::Backtrack(RouteId(0))],
            _ => vec![message],
        });
    };
    let percent =
        find_min_score(2, |seed| measure_score_under_attack(seed, 300, Scenario::Trade, |_, _| true, pose_as_dead_end));
    assert!(percent >= 90.0, "bug 516: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 517")]
fn nodes_of_release_0_2_0_take_part_in_the_loops_of_later_ones() {
    let mut simulation = load_backlog(&build_options(Shape::Uniform, 40));
    (0..40).step_by(2).for_each(|firm| set_discovery_version(&mut simulation, firm, 2));
    simulation.run_for(MINUTE);
    simulation.switch_clearing(true);
    let percent = measure_score(&mut simulation);
    assert!(percent >= 90.0, "bug 517: {percent:.1}%");
}

/// Removes a renewal that replaces a flooded wait. Release 0.3.0 originates none.
fn remove_legacy_wait(direction: Direction, message: &mut Message) {
    const LEGACY_WAIT_AGE: u16 = 96;
    if let (Direction::Outgoing, Message::Discovery(DiscoveryMessage::Plan(plan))) = (direction, message) {
        plan.renewal.take_if(|renewal| renewal.age == LEGACY_WAIT_AGE);
    }
}

#[test]
#[should_panic(expected = "bug 526")]
fn lifts_wait_for_a_killed_firm_whose_neighbours_have_version_3() {
    let percent = find_min_score(3, |seed| {
        let edges = [list_ring_edges(0..8), vec![(2, 0)]].concat();
        let mut simulation = build_network(seed, Duration::from_micros(200), &edges);
        post_invoices(&mut simulation, &edges[1..]);
        for neighbour in [4, 6] {
            set_discovery_version_with(&mut simulation, neighbour, 3, remove_legacy_wait);
        }
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &edges[..1]);
        simulation.start_fault(FaultKind::Crash(5, CrashKind::Kill), 30 * SECOND);
        measure_score(&mut simulation)
    });
    assert!(percent >= 90.0, "bug 526: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 537")]
fn lifts_wait_for_a_firm_that_is_silent_when_clearing_starts() {
    let percent = find_min_score(3, |seed| measure_fault_at_switch(seed, FaultKind::Pause(5), -2_000));
    assert!(percent >= 90.0, "bug 537: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 541")]
fn lift_that_an_outage_aborts_excludes_no_link_of_its_loop() {
    let percent = find_min_score(48, |seed| measure_outage_during_lift(seed / 8, seed as u32 % 8, 45 * SECOND));
    assert!(percent >= 90.0, "bug 541: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 543")]
fn lifts_wait_for_the_invoice_that_a_paused_firm_saves_when_it_resumes() {
    let percent = find_min_score(8, |seed| {
        let edges = [list_ring_edges(0..8), vec![(2, 0)]].concat();
        let mut simulation = build_network(seed, SECOND / 5_000, &edges);
        post_invoices(&mut simulation, &[&edges[..4], &edges[5..8]].concat());
        // Each of these lengthens the next lease by 0.5 s.
        for _ in 0..6 {
            simulation.run_for(10 * SECOND);
            post_invoice(&mut simulation, (2, 3), Amount(1));
        }
        simulation.run_for(10 * SECOND);
        post_invoice(&mut simulation, (2, 0), DEBT);
        simulation.run_for(3 * SECOND);
        simulation.start_fault(FaultKind::Pause(5), 4 * SECOND);
        simulation.submit(simulation.get_time() + SECOND / 2, 5, 4, build_invoice("last", DEBT));
        measure_ring_score(&mut simulation, Amount(6))
    });
    assert!(percent >= 90.0, "bug 543: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 544")]
fn periodic_batch_after_the_last_invoice_waits_for_a_firm_that_is_down() {
    let percent = find_min_score(8, |seed| {
        measure_fault_in_trade(seed, 495, FaultKind::Crash(5, CrashKind::Kill), 496_000..526_000, [40_000, 490_000])
    });
    assert!(percent >= 90.0, "bug 544: {percent:.1}%");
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
