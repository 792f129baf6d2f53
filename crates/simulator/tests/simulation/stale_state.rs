//! The soft state of loop detection after restarts, idle nights and new trustlines must not hide a loop.

use std::collections::BTreeSet;
use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Side};
use sinbrook_simulator::simulator::{CrashKind, Direction, Fault, FaultKind, Simulation};

use crate::debt_graph::*;
use crate::dishonest_discovery::rewrite_messages_in_direction;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, HOUR, MINUTE, QUEUED, SECOND, SimulationExt, build_pair};

const LOOPBACK: Duration = Duration::from_micros(200);
const TRIANGLE: [Edge; 3] = [(0, 1), (1, 2), (2, 0)];

/// Kills `firm` `restart_count` times from now on, once in each `interval`.
fn add_restarts(simulation: &mut Simulation, firm: u32, interval: Duration, restart_count: u32) {
    for index in 0..restart_count {
        let (start, kind) = (simulation.get_time() + interval * index, FaultKind::Crash(firm, CrashKind::Kill));
        simulation.add_fault(Fault { start, duration: SECOND / 10, kind });
    }
}

#[test]
fn restart_restores_no_withdrawn_pruning() {
    assert_scores(&[140, 400], 4, |leaf_count, seed| {
        let leaf_edges = list_hub_edges(3..3 + leaf_count, 2);
        let mut simulation = build_network(seed, LOOPBACK, &[&TRIANGLE[..], &leaf_edges].concat());
        post_invoices(&mut simulation, &[&TRIANGLE[..2], &leaf_edges].concat());
        simulation.run_for(MINUTE);
        (0..2).for_each(|firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::Shutdown), SECOND));
        simulation.run_for(20 * SECOND);
        simulation.start_fault(FaultKind::Crash(1, CrashKind::Kill), 13 * SECOND);
        simulation.run_for(SECOND);
        post_invoice(&mut simulation, TRIANGLE[2], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn restored_link_carries_the_reach_again() {
    const HUB: u32 = 3;
    const RING_END: u32 = HUB + 40;
    assert_scores(&[30, 100, 145], 8, |outage_seconds, seed| {
        let mut backlog = Vec::from_iter(list_ring_edges(HUB..RING_END).into_iter().map(|edge| (edge, 2)));
        backlog.last_mut().unwrap().1 = 1;
        backlog.extend([((HUB + 5, HUB + 3), 10), ((RING_END - 2, RING_END - 4), 10)]);
        backlog.extend((RING_END..RING_END + 90).map(|supplier| ((HUB, supplier), 2)));
        let edges = Vec::from_iter(backlog.iter().map(|&(edge, _)| edge).chain(TRIANGLE).chain([(0, HUB)]));
        let mut simulation = build_network(seed, Duration::from_millis(2), &edges);
        simulation.switch_clearing(false);
        backlog.into_iter().for_each(|(edge, units)| post_invoice(&mut simulation, edge, Amount(units * DEBT.0)));
        simulation.switch_clearing(true);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &[TRIANGLE[0], TRIANGLE[1], (0, HUB)]);
        simulation.run_for(40 * SECOND);
        simulation.start_fault(FaultKind::CutLink(1, 2), outage_seconds * SECOND);
        post_invoice(&mut simulation, TRIANGLE[2], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn night_outside_the_clearing_hours_does_not_delay_the_next_batch() {
    let edges = list_ring_edges(0..6);
    let mut simulation = build_network(0, LOOPBACK, &edges);
    simulation.switch_clearing(false);
    simulation.run_for(15 * HOUR);
    for firm in [2, 1, 4, 5, 0, 3] {
        simulation.set_clearing(simulation.get_time(), firm, true);
        simulation.run_for(MINUTE);
    }
    simulation.run_for(HOUR);
    post_invoices(&mut simulation, &edges);
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
}

#[test]
fn round_trip_of_a_slow_handshake_does_not_outlast_the_next_batch() {
    let mut simulation = build_network(0, Duration::from_millis(10), &TRIANGLE);
    simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
    simulation.set_extra_delay([0, 1], SECOND);
    simulation.run_for(MINUTE);
    simulation.set_extra_delay([0, 1], Duration::ZERO);
    post_invoices(&mut simulation, &TRIANGLE[..1]);
    simulation.run_for(REST_TIMEOUT);
    post_invoices(&mut simulation, &TRIANGLE[1..]);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
}

#[test]
fn restart_loop_stops_no_other_loop() {
    let cases = [0, 140].map(|leaf_count| [1, 2, 5, 9, 12, 30].map(|seconds| (leaf_count, seconds)));
    assert_scores(cases.as_flattened(), 2, |(leaf_count, interval_seconds), seed| {
        let other_edges = [vec![(0, 3)], list_hub_edges(4..4 + leaf_count, 2)].concat();
        let mut simulation = build_network(seed, LOOPBACK, &[&TRIANGLE[..], &other_edges].concat());
        post_invoice(&mut simulation, (0, 3), Amount(4 * DEBT.0));
        post_invoices(&mut simulation, &[&TRIANGLE[..2], &other_edges].concat());
        simulation.run_for(MINUTE);
        add_restarts(&mut simulation, 3, interval_seconds * SECOND, 700 / interval_seconds);
        simulation.run_for(interval_seconds * SECOND * 5 / 2);
        post_invoice(&mut simulation, TRIANGLE[2], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn groups_that_join_share_their_batches() {
    let cases = [(0, false), (0, true), (400, false), (400, true)];
    assert_scores(&cases, 3, |(leaf_count, has_restarted), seed| {
        let (ring_edges, joining_edges) = (list_ring_edges(3..12), [(2, 3), (11, 0)]);
        let leaf_edges = [(0, 0), (2, 1), (3, 2), (11, 3)]
            .map(|(hub, index)| list_hub_edges(12 + index * leaf_count / 4..12 + (index + 1) * leaf_count / 4, hub));
        let leaf_edges = leaf_edges.concat();
        let mut simulation = build_network(seed, LOOPBACK, &[&TRIANGLE[..], &ring_edges, &leaf_edges].concat());
        open_trustlines(&mut simulation, &joining_edges);
        post_invoices(&mut simulation, &[&TRIANGLE[..2], &joining_edges, &leaf_edges].concat());
        simulation.run_for(REST_TIMEOUT);
        for firm in (0..simulation.get_firm_count()).filter(|_| has_restarted) {
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::Shutdown), HOUR);
        }
        simulation.run_for(2 * HOUR);
        for &edge in ring_edges[..8].iter().flat_map(|edge| [edge; 4]) {
            post_invoice(&mut simulation, edge, Amount(DEBT.0 / 4));
            simulation.run_for(SECOND / 2);
        }
        post_invoice(&mut simulation, TRIANGLE[2], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn restarts_do_not_count_as_further_firms() {
    let mut simulation = build_network(0, LOOPBACK, &[&TRIANGLE[..], &[(3, 2), (4, 2)]].concat());
    post_invoices(&mut simulation, &[(3, 2), (4, 2)]);
    (3..5).for_each(|firm| add_restarts(&mut simulation, firm, HOUR, 300));
    simulation.run_for(301 * HOUR);
    post_invoice(&mut simulation, TRIANGLE[1], DEBT);
    simulation.run_for(REST_TIMEOUT);
    post_invoice(&mut simulation, TRIANGLE[2], DEBT);
    // Each of these reverses a debt. In a large network, they would raise the period to a minute.
    for edge in [(2, 4), (4, 2)].repeat(20) {
        post_invoice(&mut simulation, edge, Amount(2 * DEBT.0));
        simulation.run_for(SECOND);
    }
    post_invoice(&mut simulation, TRIANGLE[0], DEBT);
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_debt(0, 1), Amount::ZERO);
}

#[test]
fn follower_with_a_queued_hold_syncs_within_a_second_of_the_return_of_its_peer() {
    let (mut simulation, debtor, creditor) = build_pair(Side::Follower);
    post_invoice(&mut simulation, (debtor, creditor), DEBT);
    simulation.start_fault(FaultKind::Crash(creditor, CrashKind::Kill), 5 * SECOND);
    simulation.run_for(SECOND);
    let body = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Dispute, invoices: Vec::new() };
    assert_eq!(simulation.post_document(debtor, creditor, Document { number: "hold".into(), body }), QUEUED);
    simulation.run_until(simulation.get_faults()[0].get_end() + SECOND);
    assert!(simulation.get_view(debtor, creditor).is_synced);
}

#[test]
fn loop_through_a_very_slow_disk_clears() {
    assert_scores(&[5_000, 6_500, 8_000], 13, |sync_ms, seed| {
        let edges = list_ring_edges(0..8);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        simulation.start_fault(FaultKind::SlowDisk(3, Duration::from_millis(sync_ms)), 20 * MINUTE);
        measure_score(&mut simulation)
    });
}

#[test]
fn loop_through_a_slow_disk_clears_instead_of_aborting_for_good() {
    assert_scores(&[3, 4], 8, |sync_seconds, seed| {
        let edges = list_ring_edges(0..8);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        simulation.start_fault(FaultKind::SlowDisk(3, sync_seconds * SECOND), HOUR);
        measure_score(&mut simulation)
    });
}

#[test]
fn lost_claim_on_unequal_links_excludes_only_the_link_of_its_loss() {
    const ATTACKER: u32 = 2;
    for seed in 0..8 {
        let edges = list_ring_edges(0..8);
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        // Claims pass from each firm to its debtor, so they reach the attacker from these slow firms.
        [[3, 4], [4, 5]].into_iter().for_each(|firms| simulation.set_extra_delay(firms, SECOND / 10));
        [3, 5].into_iter().for_each(|peer| simulation.start_fault(FaultKind::ResetConnection(4, peer), Duration::ZERO));
        rewrite_messages_in_direction(&mut simulation, ATTACKER, Direction::Incoming, |message| {
            Vec::from_iter((message.get_kind() != "claim").then_some(message))
        });
        simulation.run_for(MINUTE);
        post_invoices(&mut simulation, &edges);
        // An exclusion lasts for a random time, so it can end before the last sample.
        let mut excluded_edges = BTreeSet::new();
        for _ in 0..80 {
            simulation.run_for(SECOND);
            excluded_edges.extend(edges.iter().copied().filter(|&(debtor, creditor)| {
                let link = simulation.get_link(creditor, debtor).unwrap();
                simulation.get_node(creditor).unwrap().get_discovery().is_link_excluded(link)
            }));
        }
        assert_eq!(Vec::from_iter(excluded_edges), [(ATTACKER, 3)], "seed {seed}");
    }
}
