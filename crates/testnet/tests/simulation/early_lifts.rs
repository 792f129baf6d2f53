//! A lift is final, so a short loop must not start while a slow, silent or absent firm can still plan a longer one.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, Magnitude, Wait};
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason};
use sinbrook_protocol::wire::Message;
use sinbrook_testnet::report::compute_percent;
use sinbrook_testnet::simulator::{CrashKind, Fault, FaultKind, Simulation, build_invoice};

use crate::debt_graph::*;
use crate::invariants::{REST_TIMEOUT, has_resolved_all};
use crate::support::{DEBT, MINUTE, SECOND, SimulationExt};

const LOOPBACK: Duration = Duration::from_micros(200);
const RING_LENGTH: u32 = 8;
/// Closes a triangle that shares two edges with the ring.
const SHORTCUT: Edge = (2, 0);
/// The numbers of firms that only owe firm 2. They select the rules for small, medium and large networks.
const LEAF_COUNTS: [u32; 3] = [0, 140, 400];

/// Returns a ring with [`SHORTCUT`] and `leaf_count` leaves, in which only `last_edge` has no debt yet.
fn build_ring_with_shortcut(seed: u64, leaf_count: u32, last_edge: Edge) -> Simulation {
    let leaf_edges = list_hub_edges(RING_LENGTH..RING_LENGTH + leaf_count, 2);
    let mut edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT], leaf_edges].concat();
    let mut simulation = build_network(seed, LOOPBACK, &edges);
    edges.retain(|&edge| edge != last_edge);
    post_invoices(&mut simulation, &edges);
    simulation.run_for(REST_TIMEOUT);
    simulation
}

/// Asserts the scores if a firm of the long loop has a fault of some seconds just after the last invoice.
#[track_caller]
fn assert_fault_is_awaited(build_fault: fn(u32) -> FaultKind) {
    let cases = LEAF_COUNTS.map(|leaf_count| [(leaf_count, 3, 5), (leaf_count, 5, 5), (leaf_count, 5, 60)]);
    assert_scores(cases.as_flattened(), 3, |(leaf_count, firm, seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.start_fault(build_fault(firm), seconds * SECOND);
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_clean_restart() {
    assert_fault_is_awaited(|firm| FaultKind::Crash(firm, CrashKind::Shutdown));
}

#[test]
fn lifts_wait_for_a_killed_firm_that_is_no_neighbour() {
    assert_fault_is_awaited(|firm| FaultKind::Crash(firm, CrashKind::Kill));
}

#[test]
fn lifts_wait_for_a_paused_firm() {
    assert_fault_is_awaited(FaultKind::Pause);
}

#[test]
fn lifts_wait_for_a_firm_that_has_lost_power() {
    assert_fault_is_awaited(|firm| FaultKind::Crash(firm, CrashKind::PowerLoss));
}

#[test]
fn lifts_wait_for_a_debtor_that_is_paused_after_its_invoice() {
    assert_scores(&[0, 140], 3, |leaf_count, seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
        // The payment takes the long loop's debt away, and the next invoice restores it.
        post_invoice(&mut simulation, (6, 5), DEBT);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &[(0, 1), (5, 6)]);
        simulation.start_fault(FaultKind::Pause(5), 5 * SECOND);
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_paused_firm_whose_debt_is_pruned() {
    let cases = Vec::from_iter((3..RING_LENGTH).flat_map(|firm| [(firm, 4), (firm, 30)]));
    assert_scores(&cases, 3, |(firm, seconds), seed| {
        let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        post_invoices(&mut simulation, &edges[1..]);
        (0..RING_LENGTH).for_each(|firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::Shutdown), SECOND));
        simulation.run_for(REST_TIMEOUT);
        simulation.start_fault(FaultKind::Pause(firm), seconds * SECOND);
        post_invoice(&mut simulation, edges[0], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_firm_that_is_paused_when_the_lease_is_renewed() {
    assert_scores(&[(3, 6), (5, 5), (5, 6), (7, 6)], 3, |(firm, seconds), seed| {
        let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        let start = simulation.get_time();
        post_invoice(&mut simulation, SHORTCUT, DEBT);
        // Each invoice is in the second half of the lease, and doubles it.
        for lease_ms in [500, 1_000, 2_000, 4_000, 8_000, 16_000] {
            simulation.run_until(start + Duration::from_millis(lease_ms * 56 / 100));
            if lease_ms == 16_000 {
                simulation.start_fault(FaultKind::Pause(firm), seconds * SECOND);
            }
            post_invoice(&mut simulation, SHORTCUT, Amount(1));
            if lease_ms == 8_000 {
                post_invoices(&mut simulation, &list_ring_edges(0..RING_LENGTH));
            }
        }
        measure_score(&mut simulation)
    });
}

/// Returns the score of a ring with [`SHORTCUT`] whose edges have one invoice of [`DEBT`] each, and `extra_debt` in all.
pub fn measure_ring_score(simulation: &mut Simulation, extra_debt: Amount) -> f64 {
    simulation.run_for(REST_TIMEOUT);
    assert!(has_resolved_all(simulation));
    let ring_debt = Amount(i64::from(RING_LENGTH) * DEBT.0);
    compute_percent(ring_debt + DEBT + extra_debt - simulation.get_total_debt(), ring_debt)
}

/// Returns the score if the firm `offset` edges after the initiator of the ring's lift is cut off at its first reservation.
pub fn measure_outage_during_lift(seed: u64, offset: u32, duration: Duration) -> f64 {
    let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
    let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
    post_invoices(&mut simulation, &edges);
    let find_initiator = |simulation: &Simulation| {
        let is_reserved =
            |&&(debtor, creditor): &&Edge| !simulation.get_view(debtor, creditor).record.state.reservations.is_empty();
        edges.iter().find(is_reserved).map(|&(_, creditor)| creditor)
    };
    assert!(simulation.run_until_condition(MINUTE, |simulation| find_initiator(simulation).is_some()));
    let firm = (find_initiator(&simulation).unwrap() + offset) % RING_LENGTH;
    simulation.start_fault(FaultKind::Partition([firm].into()), duration);
    measure_ring_score(&mut simulation, Amount::ZERO)
}

/// Returns the score of a ring with [`SHORTCUT`] that saves a small invoice each second for `trade_seconds`.
///
/// Firm 5 has a `fault` during `fault_ms`, and issues the invoice that closes the ring at `last_invoice_ms`.
pub fn measure_fault_in_trade(
    seed: u64,
    trade_seconds: u32,
    fault: FaultKind,
    fault_ms: Range<u64>,
    [other_invoices_ms, last_invoice_ms]: [u64; 2],
) -> f64 {
    let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
    let mut simulation = build_network(seed, LOOPBACK, &edges);
    let start = simulation.get_time();
    let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
    let duration = Duration::from_millis(fault_ms.end - fault_ms.start);
    simulation.add_fault(Fault { start: get_time(fault_ms.start), duration, kind: fault });
    for &(debtor, creditor) in &edges {
        let time = get_time(if creditor == 5 { last_invoice_ms } else { other_invoices_ms });
        simulation.submit(time, creditor, debtor, build_invoice("large", DEBT));
    }
    let mut random = Random::seed_from_u64(seed);
    for second in 1..=trade_seconds {
        let (debtor, creditor) = edges[random.random_range(0..edges.len())];
        simulation.submit(start + second * SECOND, creditor, debtor, build_invoice(second, Amount(1)));
    }
    simulation.run_for(trade_seconds * SECOND);
    measure_ring_score(&mut simulation, Amount(trade_seconds.into()))
}

#[test]
fn lifts_wait_for_a_revived_lease_that_extends_a_new_one() {
    assert_scores(&[117_000], 24, |end_ms, seed| {
        let measure =
            |fault_ms| measure_fault_in_trade(seed, 99, FaultKind::Partition([5].into()), fault_ms, [0, 98_500]);
        // With some seeds, a short lease of the first seconds clears the triangle before the ring exists.
        if measure(200_000..200_001) < 90.0 { 100.0 } else { measure(77_000..end_ms) }
    });
}

#[test]
fn lifts_wait_for_a_firm_that_starts_and_invoices_at_once() {
    let cases = [CrashKind::Shutdown, CrashKind::Kill].map(|kind| [0, 100, 300].map(|delay_ms| (kind, delay_ms)));
    assert_scores(cases.as_flattened(), 3, |(kind, delay_ms), seed| {
        let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        simulation.run_for(MINUTE);
        let start = simulation.get_time() + 20 * SECOND + Duration::from_millis(delay_ms);
        simulation.start_fault(FaultKind::Crash(0, kind), 20 * SECOND);
        simulation.run_for(SECOND);
        post_invoices(&mut simulation, &edges[1..7]);
        simulation.submit(simulation.get_time(), 1, 0, build_invoice("queued", DEBT));
        for debtor in [7, 2] {
            simulation.submit(start, 0, debtor, build_invoice("first", DEBT));
        }
        let total_debt = Amount(9 * DEBT.0);
        assert!(simulation.run_until_condition(MINUTE, |simulation| simulation.get_total_debt() == total_debt));
        measure_score(&mut simulation)
    });
}

/// Returns the score if firm 5 has a `fault` of 10 s, which starts `offset_ms` after clearing is switched on at the others.
pub fn measure_fault_at_switch(seed: u64, fault: FaultKind, offset_ms: i64) -> f64 {
    let edges = [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat();
    let mut simulation = build_network(seed, LOOPBACK, &edges);
    simulation.switch_clearing(false);
    post_invoices(&mut simulation, &edges);
    simulation.run_for(REST_TIMEOUT);
    let start = (simulation.get_time() + MINUTE).shift(1000 * offset_ms);
    simulation.add_fault(Fault { start, duration: 10 * SECOND, kind: fault });
    simulation.run_for(MINUTE);
    simulation.switch_clearing(true);
    measure_score(&mut simulation)
}

#[test]
fn lifts_wait_for_a_firm_that_is_down_when_clearing_starts() {
    let cases =
        [CrashKind::Shutdown, CrashKind::Kill].map(|kind| [-8_000, -2_000, 0].map(|offset_ms| (kind, offset_ms)));
    assert_scores(cases.as_flattened(), 3, |(kind, offset_ms), seed| {
        measure_fault_at_switch(seed, FaultKind::Crash(5, kind), offset_ms)
    });
}

#[test]
fn lifts_wait_for_a_paused_firm_whose_customer_queues_a_hold() {
    assert_scores(&[(3, 5), (5, 5), (5, 60), (7, 20)], 3, |(firm, seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        simulation.start_fault(FaultKind::Pause(firm), seconds * SECOND);
        let body = DocumentBody::Hold { amount: Amount(100), reason: HoldReason::Dispute, invoices: Vec::new() };
        simulation.submit(simulation.get_time(), firm - 1, firm, Document { number: "hold".into(), body });
        post_invoice(&mut simulation, (0, 1), DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_firm_whose_neighbours_have_restarted() {
    let neighbours = [0, 0, 0, 0, 3, 25, 3, 0];
    let whole_network = [3, 6, 9, 12, 15, 18, 21, 24];
    let cases = [CrashKind::Shutdown, CrashKind::Kill].map(|kind| [(kind, neighbours), (kind, whole_network)]);
    assert_scores(cases.as_flattened(), 3, |(kind, outage_seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        post_invoice(&mut simulation, (0, 1), DEBT);
        for (firm, seconds) in (0..).zip(outage_seconds).filter(|&(_, seconds)| seconds > 0) {
            simulation.start_fault(FaultKind::Crash(firm, kind), seconds * SECOND);
        }
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_restart_or_a_pause_beside_nodes_with_version_3() {
    let faults: [fn(u32) -> FaultKind; 2] = [|firm| FaultKind::Crash(firm, CrashKind::Shutdown), FaultKind::Pause];
    let cases = [0, 1].map(|parity| [4, 5].map(|firm| faults.map(|build_fault| (parity, firm, build_fault))));
    assert_scores(cases.as_flattened().as_flattened(), 3, |(parity, firm, build_fault), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        (parity..RING_LENGTH).step_by(2).for_each(|firm| set_discovery_version(&mut simulation, firm, 3));
        simulation.run_for(REST_TIMEOUT);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.start_fault(build_fault(firm), 5 * SECOND);
        measure_score(&mut simulation)
    });
}

#[test]
fn firms_that_start_one_by_one_after_a_long_lease_do_not_delay_a_loop_beyond_p5() {
    assert_scores(&Vec::from_iter(14..30), 2, |invoice_count, seed| {
        let (triangle, leaf_edges) = (list_ring_edges(0..3), list_hub_edges(3..18, 0));
        let mut simulation = build_network(seed, LOOPBACK, &[&triangle[..], &leaf_edges].concat());
        post_invoices(&mut simulation, &[&triangle[1..], &leaf_edges[1..]].concat());
        for leaf in 4..18 {
            simulation.start_fault(FaultKind::Crash(leaf, CrashKind::Shutdown), (250 + 100 * leaf) * SECOND);
        }
        simulation.run_for(REST_TIMEOUT);
        // Each interval is short enough for its invoice to renew the lease.
        for index in 0..invoice_count {
            post_invoice(&mut simulation, (3, 0), Amount(1));
            simulation.run_for((SECOND / 5).mul_f64(1.4_f64.powi(index)).min(30 * SECOND));
        }
        post_invoice(&mut simulation, triangle[0], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn flapping_link_of_a_leaf_delays_a_loop_no_longer_than_an_absent_one() {
    for interval_ms in [5_100, 7_300, 10_200, 11_300] {
        let mut simulation = build_ring_with_shortcut(0, 1, (0, 1));
        run_with_flapping_link(&mut simulation, (2, RING_LENGTH), interval_ms);
        assert_eq!(simulation.get_debt(4, 5), Amount::ZERO, "interval_ms {interval_ms}");
    }
}

/// Posts the last invoice, and runs for 150 s.
fn run_with_flapping_link(simulation: &mut Simulation, (firm, peer): Edge, interval_ms: u64) {
    for index in 0..100 {
        let start = simulation.get_time() + Duration::from_millis(index * interval_ms);
        simulation.add_fault(Fault { start, duration: Duration::ZERO, kind: FaultKind::ResetConnection(firm, peer) });
    }
    simulation.run_for(SECOND);
    post_invoice(simulation, (0, 1), DEBT);
    simulation.run_for(150 * SECOND);
}

#[test]
fn flapping_link_of_a_loop_delays_lifts_no_longer_than_an_absent_one() {
    let debts = [5_100, 7_300, 10_200].map(|interval_ms| {
        let edges = list_ring_edges(0..RING_LENGTH);
        let mut simulation = build_network(0, LOOPBACK, &edges);
        post_invoices(&mut simulation, &edges[1..]);
        simulation.run_for(REST_TIMEOUT);
        run_with_flapping_link(&mut simulation, (4, 5), interval_ms);
        simulation.get_debt(0, 1)
    });
    assert_eq!(debts, [Amount::ZERO; 3]);
}

#[test]
fn restarts_of_a_firm_with_a_long_absent_customer_do_not_add_up_their_waits() {
    let triangle = list_ring_edges(0..3);
    let mut simulation = build_network(0, LOOPBACK, &[&triangle[..], &[(3, 2), (4, 3)]].concat());
    post_invoices(&mut simulation, &[(3, 2), (4, 3)]);
    simulation.start_fault(FaultKind::Crash(4, CrashKind::Shutdown), 60 * MINUTE);
    simulation.run_for(10 * MINUTE);
    for index in 0..10 {
        let start = simulation.get_time() + index * MINUTE;
        simulation.add_fault(Fault { start, duration: SECOND, kind: FaultKind::Crash(3, CrashKind::Shutdown) });
    }
    simulation.run_for(5 * SECOND);
    post_invoices(&mut simulation, &triangle);
    simulation.run_for(150 * SECOND);
    assert_eq!(simulation.get_debt(0, 1), Amount::ZERO, "the triangle is not lifted after 150 s");
}

#[test]
fn lifts_wait_for_a_firm_that_stops_first_and_starts_last() {
    assert_scores(&[10, 60], 3, |late_seconds, seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        simulation.start_fault(FaultKind::Crash(5, CrashKind::Shutdown), (126 + late_seconds) * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.run_for(SECOND);
        for firm in (0..RING_LENGTH).filter(|&firm| firm != 5) {
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::Shutdown), 125 * SECOND);
        }
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_firm_with_slow_links() {
    let debts =
        [((5, 6), 3), ((4, 5), 14), ((2, 3), 1), ((0, 1), 20), ((7, 0), 5), ((4, 2), 5), ((6, 7), 14), ((1, 2), 9)];
    let last_edge = (3, 4);
    let cases = [0, 140].map(|leaf_count| [(0, 150), (6, 150), (0, 500), (6, 900)].map(|case| (leaf_count, case)));
    assert_scores(cases.as_flattened(), 3, |(leaf_count, (slow_firm, delay_ms)), seed| {
        let leaf_edges = list_hub_edges(RING_LENGTH..RING_LENGTH + leaf_count, 2);
        let edges = [&debts.map(|(edge, _)| edge)[..], &[last_edge], &leaf_edges].concat();
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        for peer in simulation.get_peers(slow_firm) {
            simulation.set_extra_delay([slow_firm, peer], Duration::from_millis(delay_ms));
            simulation.start_fault(FaultKind::ResetConnection(slow_firm, peer), Duration::ZERO);
        }
        simulation.run_for(MINUTE);
        post_invoices(&mut simulation, &leaf_edges);
        debts.into_iter().for_each(|(edge, units)| post_invoice(&mut simulation, edge, Amount(units * DEBT.0)));
        simulation.run_for(REST_TIMEOUT);
        post_invoice(&mut simulation, last_edge, Amount(4 * DEBT.0));
        measure_score(&mut simulation)
    });
}

#[test]
fn step_of_a_large_network_keeps_the_longer_of_two_loops() {
    assert_scores(&[4, 5, 8], 13, |length: u32, seed| {
        // Loops of `length` edges and of one less share only the edge from firm 0 to firm 1.
        let first_leaf = 2 * length - 3;
        let firms = Vec::from_iter([1].into_iter().chain(length..first_leaf).chain([0]));
        let shorter_loop = firms.array_windows().map(|&[debtor, creditor]| (debtor, creditor)).collect();
        let leaf_edges = list_hub_edges(first_leaf..first_leaf + 400, 2);
        let edges = [list_ring_edges(0..length), shorter_loop, leaf_edges].concat();
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges[1..]);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &edges[..1]);
        measure_score(&mut simulation)
    });
}

#[test]
fn backlog_of_a_medium_network_keeps_its_long_loop() {
    assert_scores(&[(120, 90), (40, 200), (300, 90)], 8, |(ring_length, supplier_count), seed| {
        let mut debts = Vec::from_iter(list_ring_edges(0..ring_length).into_iter().map(|edge| (edge, 2)));
        debts[ring_length as usize - 1].1 = 1;
        debts.extend([((5, 3), 10), ((ring_length - 2, ring_length - 4), 10)]);
        debts.extend((ring_length..ring_length + supplier_count).map(|supplier| ((0, supplier), 2)));
        let edges = Vec::from_iter(debts.iter().map(|&(edge, _)| edge));
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        simulation.switch_clearing(false);
        debts.into_iter().for_each(|(edge, units)| post_invoice(&mut simulation, edge, Amount(units * DEBT.0)));
        simulation.switch_clearing(true);
        measure_score(&mut simulation)
    });
}

#[test]
fn nodes_with_version_3_of_loop_detection_clear_without_the_later_messages() {
    assert_scores(&[1, 2, 3], 3, |firm_step, seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        simulation.switch_clearing(false);
        simulation.run_for(MINUTE);
        (0..RING_LENGTH).step_by(firm_step).for_each(|firm| set_discovery_version(&mut simulation, firm, 3));
        simulation.run_for(MINUTE);
        simulation.switch_clearing(true);
        simulation.run_for(MINUTE);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.run_for(SECOND / 10);
        let percent = measure_score(&mut simulation);
        simulation.start_fault(FaultKind::Crash(3, CrashKind::Shutdown), SECOND);
        simulation.assert_promises(&[]);
        percent
    });
}

#[test]
fn false_waits_do_not_delay_lifts_beyond_p5() {
    let cases =
        [0, 400].map(|leaf_count| [(leaf_count, 1, 1500), (leaf_count, 5, u32::MAX), (leaf_count, 100, u32::MAX)]);
    assert_scores(cases.as_flattened(), 1, |(leaf_count, interval_seconds, duration_ms), seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
        for id in 0..700 / interval_seconds {
            let wait = DiscoveryMessage::Wait(Wait { id, duration_ms, weight: Magnitude(u16::MAX) });
            let time = simulation.get_time() + id * interval_seconds * SECOND;
            simulation.inject_messages(time, 5, 6, vec![Message::Discovery(wait)]);
        }
        simulation.run_for(10 * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn lifts_wait_for_a_killed_firm_soon_after_a_long_series_of_waits() {
    assert_scores(&[5, 15, 30], 3, |pause_seconds, seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        let wait = DiscoveryMessage::Wait(Wait { id: 0, duration_ms: 90_000, weight: Magnitude::MAX });
        simulation.inject_messages(simulation.get_time(), 5, 6, vec![Message::Discovery(wait)]);
        simulation.run_for((90 + pause_seconds) * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.start_fault(FaultKind::Crash(5, CrashKind::Kill), 5 * SECOND);
        measure_score(&mut simulation)
    });
}

#[test]
fn link_that_has_failed_repeatedly_joins_the_next_batch() {
    assert_scores(&[(45, 4), (20, 8), (5, 30)], 2, |(interval_seconds, restart_count), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        for _ in 0..restart_count {
            simulation.run_for(interval_seconds * SECOND);
            simulation.start_fault(FaultKind::Crash(4, CrashKind::Shutdown), SECOND);
        }
        simulation.run_for(20 * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn loop_clears_while_one_of_its_connections_is_reset_periodically() {
    assert_scores(&[15_200, 20_300, 30_500], 2, |interval_ms, seed| {
        let edges = list_ring_edges(0..RING_LENGTH);
        let mut simulation = build_network(seed, LOOPBACK, &edges);
        post_invoices(&mut simulation, &edges[1..]);
        for index in 0..50 {
            let start = simulation.get_time() + Duration::from_millis(index * interval_ms);
            simulation.add_fault(Fault { start, duration: Duration::ZERO, kind: FaultKind::ResetConnection(4, 5) });
        }
        simulation.run_for(130 * SECOND);
        post_invoice(&mut simulation, edges[0], DEBT);
        measure_score(&mut simulation)
    });
}

#[test]
fn earlier_wait_without_a_plan_does_not_shorten_the_next_one() {
    assert_scores(&[(1, 135), (400, 125), (400, 135), (400, 145)], 2, |(leaf_count, delay_seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
        let wait = DiscoveryMessage::Wait(Wait { id: 0, duration_ms: 120_000, weight: Magnitude::MAX });
        simulation.inject_messages(simulation.get_time(), 5, 6, vec![Message::Discovery(wait)]);
        simulation.run_for(delay_seconds * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.start_fault(FaultKind::Crash(5, CrashKind::Shutdown), 30 * SECOND);
        measure_score(&mut simulation)
    });
}
