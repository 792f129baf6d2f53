//! The known ways in which clearing misses its promises. Each test asserts the promise, and is expected to fail.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, PlanMessage, RouteId};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_testnet::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_testnet::simulator::{Direction, FaultKind, Options, Simulation, load_workload};

use crate::debt_graph::*;
use crate::dishonest_discovery::rewrite_messages_in_direction;
use crate::dishonest_minority::{Scenario, measure_score_under_attack};
use crate::invariants::REST_TIMEOUT;
use crate::support::{MINUTE, SECOND, SimulationExt};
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
#[should_panic(expected = "bug 510")]
fn step_of_a_large_network_keeps_the_longer_of_two_loops() {
    let percent = find_min_score(12, |seed| {
        // Loops of 8 and of 7 edges share only the edge from firm 0 to firm 1.
        let shorter_loop = [1, 8, 9, 10, 11, 12, 0].array_windows().map(|&[debtor, creditor]| (debtor, creditor));
        let mut edges = [list_ring_edges(0..8), shorter_loop.collect(), list_hub_edges(13..413, 2)].concat();
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        edges.rotate_left(1);
        post_invoices(&mut simulation, &edges[..edges.len() - 1]);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &[(0, 1)]);
        measure_score(&mut simulation)
    });
    assert!(percent >= 90.0, "bug 510: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 511")]
fn loop_through_a_very_slow_disk_clears() {
    let percent = find_min_score(12, |seed| {
        let edges = list_ring_edges(0..8);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        simulation.start_fault(FaultKind::SlowDisk(3, 13 * SECOND / 2), 20 * MINUTE);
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

/// Makes `attacker` announce the highest level, and return each push with its next message on that link, as such a level demands.
fn return_all_pushes(simulation: &mut Simulation, attacker: u32) {
    let mut received: BTreeMap<u32, Amount> = BTreeMap::new();
    let intercept = move |_, direction, peer, frame: &mut Frame| {
        let amount = received.entry(peer).or_default();
        for message in &mut frame.messages {
            match (direction, message) {
                (Direction::Incoming, Message::Discovery(DiscoveryMessage::Plan(plan))) => {
                    *amount += std::mem::take(&mut plan.push);
                }
                (Direction::Outgoing, Message::Discovery(DiscoveryMessage::Plan(plan))) => plan.level = i64::MAX,
                _ => {}
            }
        }
        if direction == Direction::Outgoing && *amount > Amount::ZERO {
            let plan = PlanMessage {
                push: std::mem::take(amount),
                level: i64::MAX,
                size_sketch: u128::MAX,
                ..PlanMessage::default()
            };
            frame.messages.push(Message::Discovery(DiscoveryMessage::Plan(plan)));
        }
    };
    simulation.set_interceptor(attacker, Some(Box::new(intercept)));
}

#[test]
#[should_panic(expected = "bug 515")]
fn firms_that_return_every_push_at_a_false_level_do_not_stop_the_others() {
    let percent =
        find_min_score(5, |seed| measure_score_under_attack(seed, 50, Scenario::Trade, |_, _| true, return_all_pushes));
    assert!(percent >= 90.0, "bug 515: {percent:.1}%");
}

#[test]
#[should_panic(expected = "bug 516")]
fn firms_that_answer_every_probe_with_a_release_do_not_stop_the_others() {
    // A node answers the second copy of a probe with a release, and the injected one ends its own visit.
    let release_probes = |simulation: &mut Simulation, attacker| {
        rewrite_messages_in_direction(simulation, attacker, Direction::Incoming, |message| match &message {
            DiscoveryMessage::Probe(probe) => {
                let visit_id = RouteId(probe.walk_id.0 >> 14 << 14 | u64::from(probe.depth));
                vec![message.clone(), message, DiscoveryMessage::Release(visit_id)]
            }
            _ => vec![message],
        });
    };
    let percent =
        find_min_score(2, |seed| measure_score_under_attack(seed, 300, Scenario::Trade, |_, _| true, release_probes));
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
