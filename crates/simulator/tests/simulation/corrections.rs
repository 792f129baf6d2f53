//! A short loop is lifted while a slow, silent or absent firm hides a longer one. A later lift must correct that.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting};
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation, build_invoice, load_workload};

use crate::debt_graph::*;
use crate::invariants::{REST_TIMEOUT, compute_optimum};
use crate::support::{DAY, DEBT, MINUTE, SAVED, SECOND, SimulationExt};
use crate::workloads::build_options;

const LOOPBACK: Duration = Duration::from_micros(200);
const LINK_DELAY: Duration = Duration::from_millis(10);
pub const RING_LENGTH: u32 = 8;
/// Closes a triangle that shares two edges with the ring.
pub const SHORTCUT: Edge = (2, 0);
/// The numbers of firms that only owe firm 2. They select the rules for small, medium and large networks.
const LEAF_COUNTS: [u32; 3] = [0, 140, 400];

type BuildFault = fn(u32) -> FaultKind;
const SHUT_DOWN: BuildFault = |firm| FaultKind::Crash(firm, CrashKind::Shutdown);
const KILL: BuildFault = |firm| FaultKind::Crash(firm, CrashKind::Kill);
const ISOLATE: BuildFault = |firm| FaultKind::Partition([firm].into());

/// Returns the edges of the ring, and then [`SHORTCUT`].
pub fn list_edges() -> Vec<Edge> {
    [list_ring_edges(0..RING_LENGTH), vec![SHORTCUT]].concat()
}

/// Returns a ring with [`SHORTCUT`] and `leaf_count` leaves, in which only `last_edge` has no debt yet.
fn build_ring_with_shortcut(seed: u64, leaf_count: u32, last_edge: Edge) -> Simulation {
    let mut edges = [list_edges(), list_hub_edges(RING_LENGTH..RING_LENGTH + leaf_count, 2)].concat();
    let mut simulation = build_network(seed, LOOPBACK, &edges);
    edges.retain(|&edge| edge != last_edge);
    post_invoices(&mut simulation, &edges);
    simulation.run_for(REST_TIMEOUT);
    simulation
}

/// Asserts that the network which `run` returns cancels 99% of the optimum of all of its invoices within 600 s.
#[track_caller]
fn assert_optimum<Case: Copy + Send + Sync + std::fmt::Debug>(
    cases: &[Case],
    seed_count: u64,
    run: impl Fn(Case, u64) -> Simulation + Sync,
) {
    assert_min_scores(99.0, cases, seed_count, |case, seed| measure_hindsight(&mut run(case, seed)));
}

#[test]
fn late_invoice_restores_the_shortcut() {
    assert_optimum(&LEAF_COUNTS, 8, |leaf_count, seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (5, 6));
        assert_eq!(simulation.get_debt(SHORTCUT.0, SHORTCUT.1), Amount::ZERO);
        post_invoice(&mut simulation, (5, 6), DEBT);
        simulation.run_for(5 * SECOND);
        assert_eq!(simulation.get_debt(SHORTCUT.0, SHORTCUT.1), DEBT, "leaf_count {leaf_count}, seed {seed}");
        simulation
    });
}

#[test]
fn fault_just_after_the_last_invoice_is_corrected() {
    let power_loss: BuildFault = |firm| FaultKind::Crash(firm, CrashKind::PowerLoss);
    for build_fault in [SHUT_DOWN, KILL, FaultKind::Pause, power_loss] {
        let cases = LEAF_COUNTS.map(|count| [(count, 3, 5), (count, 5, 5), (count, 5, 60), (count, 5, 450)]);
        assert_optimum(cases.as_flattened(), 3, |(leaf_count, firm, seconds), seed| {
            let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
            post_invoice(&mut simulation, (0, 1), DEBT);
            simulation.start_fault(build_fault(firm), seconds * SECOND);
            simulation
        });
    }
}

#[test]
fn pause_of_a_debtor_after_its_invoice_is_corrected() {
    assert_optimum(&[0, 140], 3, |leaf_count, seed| {
        let mut simulation = build_ring_with_shortcut(seed, leaf_count, (0, 1));
        // The opposite invoice takes the long loop's debt away, and the next one brings it back.
        post_invoice(&mut simulation, (6, 5), DEBT);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &[(0, 1), (5, 6)]);
        simulation.start_fault(FaultKind::Pause(5), 5 * SECOND);
        simulation
    });
}

#[test]
fn pause_of_a_firm_whose_debt_is_pruned_is_corrected() {
    let cases = Vec::from_iter((3..RING_LENGTH).flat_map(|firm| [(firm, 4), (firm, 30)]));
    assert_optimum(&cases, 3, |(firm, seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        (0..RING_LENGTH).for_each(|firm| simulation.start_fault(SHUT_DOWN(firm), SECOND));
        simulation.run_for(REST_TIMEOUT);
        simulation.start_fault(FaultKind::Pause(firm), seconds * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation
    });
}

#[test]
fn invoice_that_a_paused_firm_saves_when_it_resumes_is_cleared() {
    assert_optimum(&[0, 3_000], 8, |delay_ms, seed| {
        let (edges, mut simulation) = (list_edges(), build_network(seed, LOOPBACK, &list_edges()));
        post_invoices(&mut simulation, &[&edges[..4], &edges[5..8]].concat());
        for _ in 0..6 {
            simulation.run_for(10 * SECOND);
            post_invoice(&mut simulation, (2, 3), Amount(1));
        }
        simulation.run_for(10 * SECOND);
        post_invoice(&mut simulation, SHORTCUT, DEBT);
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.start_fault(FaultKind::Pause(5), 4 * SECOND);
        simulation.submit(simulation.get_time() + SECOND / 2, 5, 4, build_invoice("last", DEBT));
        simulation
    });
}

/// Runs until one of `edges` has a reservation, and returns its creditor.
fn run_until_reserved(simulation: &mut Simulation, edges: &[Edge]) -> u32 {
    let find_creditor = |simulation: &Simulation| {
        let is_reserved =
            |&&(debtor, creditor): &&Edge| !simulation.get_view(debtor, creditor).record.state.reservations.is_empty();
        edges.iter().find(is_reserved).map(|&(_, creditor)| creditor)
    };
    assert!(simulation.run_until_condition(MINUTE, |simulation| find_creditor(simulation).is_some()));
    find_creditor(simulation).unwrap()
}

#[test]
fn outage_during_a_lift_is_corrected() {
    assert_optimum(&Vec::from_iter(0..RING_LENGTH), 7, |offset, seed| {
        let mut simulation = build_network(seed, LINK_DELAY, &list_edges());
        post_invoices(&mut simulation, &list_edges());
        let firm = (run_until_reserved(&mut simulation, &list_edges()) + offset) % RING_LENGTH;
        simulation.start_fault(ISOLATE(firm), 45 * SECOND);
        simulation
    });
}

#[test]
fn lift_that_is_reserved_before_a_better_invoice_is_corrected() {
    assert_optimum(&[(0, 1), (1, 2), SHORTCUT], 4, |edge, seed| {
        let (edges, mut simulation) = (list_edges(), build_network(seed, LINK_DELAY, &list_edges()));
        post_invoices(&mut simulation, &[&edges[..7], &[SHORTCUT]].concat());
        run_until_reserved(&mut simulation, &[edge]);
        simulation.start_fault(FaultKind::Pause(1), SECOND);
        post_invoice(&mut simulation, edges[7], DEBT);
        simulation
    });
}

/// Returns a ring with [`SHORTCUT`] that has saved a small invoice each second for `trade_seconds`.
///
/// Firm 5 has a `fault` during `fault_ms`, and issues the invoice that closes the ring at `last_invoice_ms`.
fn run_trade_with_fault(
    seed: u64,
    trade_seconds: u32,
    fault: FaultKind,
    fault_ms: Range<u64>,
    [other_invoices_ms, last_invoice_ms]: [u64; 2],
) -> Simulation {
    let (edges, mut simulation) = (list_edges(), build_network(seed, LOOPBACK, &list_edges()));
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
    simulation
}

#[test]
fn fault_at_the_end_of_trade_is_corrected() {
    assert_optimum(&[99], 24, |seconds, seed| {
        run_trade_with_fault(seed, seconds, ISOLATE(5), 77_000..117_000, [0, 98_500])
    });
    assert_optimum(&[495], 9, |seconds, seed| {
        run_trade_with_fault(seed, seconds, KILL(5), 496_000..526_000, [40_000, 490_000])
    });
    assert_optimum(&[3, 5, 7], 3, |firm, seed| {
        run_trade_with_fault(seed, 9, FaultKind::Pause(firm), 8_900..15_000, [4_500, 4_500])
    });
}

#[test]
fn firm_that_starts_and_invoices_at_once_gets_its_loop() {
    let cases = [SHUT_DOWN, KILL].map(|build_fault| [0, 100, 300].map(|delay_ms| (build_fault, delay_ms)));
    assert_optimum(cases.as_flattened(), 3, |(build_fault, delay_ms), seed| {
        let mut simulation = build_network(seed, LOOPBACK, &list_edges());
        simulation.run_for(MINUTE);
        let start = simulation.get_time() + 20 * SECOND + Duration::from_millis(delay_ms);
        simulation.start_fault(build_fault(0), 20 * SECOND);
        simulation.run_for(SECOND);
        post_invoices(&mut simulation, &list_edges()[1..7]);
        simulation.submit(simulation.get_time(), 1, 0, build_invoice("queued", DEBT));
        for debtor in [7, 2] {
            simulation.submit(start, 0, debtor, build_invoice("first", DEBT));
        }
        simulation
    });
}

#[test]
fn firm_that_is_down_or_silent_when_clearing_starts_gets_its_loop() {
    let cases =
        [SHUT_DOWN, KILL, FaultKind::Pause].map(|build| [-8_000, -2_000, 0].map(|offset_ms| (build, offset_ms)));
    assert_optimum(cases.as_flattened(), 4, |(build_fault, offset_ms), seed| {
        let mut simulation = build_network(seed, LOOPBACK, &list_edges());
        simulation.switch_clearing(false);
        post_invoices(&mut simulation, &list_edges());
        simulation.run_for(REST_TIMEOUT);
        let start = (simulation.get_time() + MINUTE).shift(1000 * offset_ms);
        simulation.add_fault(Fault { start, duration: 10 * SECOND, kind: build_fault(5) });
        simulation.run_for(MINUTE);
        simulation.switch_clearing(true);
        simulation
    });
}

#[test]
fn paused_firm_whose_customer_queues_a_hold_gets_its_loop() {
    assert_optimum(&[(3, 5), (5, 5), (5, 60), (7, 20)], 3, |(firm, seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        simulation.start_fault(FaultKind::Pause(firm), seconds * SECOND);
        let body = DocumentBody::Hold { amount: Amount(100), reason: HoldReason::Dispute, invoices: Vec::new() };
        simulation.submit(simulation.get_time(), firm - 1, firm, Document { number: "hold".into(), body });
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation
    });
}

#[test]
fn restarts_of_several_firms_are_corrected() {
    let outages = [[0, 0, 0, 0, 3, 25, 3, 0], [3, 6, 9, 12, 15, 18, 21, 24], [125, 125, 125, 125, 125, 186, 125, 125]];
    let cases = [SHUT_DOWN, KILL].map(|build_fault| outages.map(|seconds| (build_fault, seconds)));
    assert_optimum(cases.as_flattened(), 3, |(build_fault, outage_seconds), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        post_invoice(&mut simulation, (0, 1), DEBT);
        for (firm, seconds) in (0..).zip(outage_seconds).filter(|&(_, seconds)| seconds > 0) {
            simulation.start_fault(build_fault(firm), seconds * SECOND);
        }
        simulation
    });
}

#[test]
fn link_that_has_failed_repeatedly_joins_the_next_batch() {
    assert_optimum(&[(45, 4), (20, 8), (5, 30)], 2, |(interval_seconds, restart_count), seed| {
        let mut simulation = build_ring_with_shortcut(seed, 0, (0, 1));
        for _ in 0..restart_count {
            simulation.run_for(interval_seconds * SECOND);
            simulation.start_fault(SHUT_DOWN(4), SECOND);
        }
        simulation.run_for(20 * SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation
    });
}

#[test]
fn absent_and_restarting_firms_beside_a_loop_do_not_delay_it() {
    for seed in 0..8 {
        let (triangle, leaf_edges) = (list_ring_edges(0..3), list_hub_edges(3..18, 0));
        let mut simulation = build_network(seed, LOOPBACK, &[&triangle[..], &leaf_edges, &[(4, 3)]].concat());
        post_invoices(&mut simulation, &[&triangle[1..], &leaf_edges, &[(4, 3)]].concat());
        (4..18).for_each(|leaf| simulation.start_fault(SHUT_DOWN(leaf), (250 + 100 * leaf) * SECOND));
        simulation.run_for(REST_TIMEOUT + 7 * seed as u32 * SECOND);
        simulation.start_fault(SHUT_DOWN(3), SECOND);
        post_invoice(&mut simulation, triangle[0], DEBT);
        simulation.run_for(5 * SECOND);
        assert_eq!(simulation.get_debt(0, 1), Amount::ZERO, "seed {seed}");
    }
}

#[test]
fn loop_clears_while_one_of_its_links_or_a_leaf_keeps_failing() {
    let intervals_ms = [5_100, 7_300, 10_200, 11_300, 15_200, 20_300, 30_500];
    for ((firm, peer), interval_ms) in
        [(2, RING_LENGTH), (4, 5)].into_iter().flat_map(|edge| intervals_ms.map(|ms| (edge, ms)))
    {
        let mut simulation = build_ring_with_shortcut(0, 1, (0, 1));
        for index in 0..100 {
            let (start, kind) = (
                simulation.get_time() + Duration::from_millis(index * interval_ms),
                FaultKind::ResetConnection(firm, peer),
            );
            simulation.add_fault(Fault { start, duration: Duration::ZERO, kind });
        }
        simulation.run_for(SECOND);
        post_invoice(&mut simulation, (0, 1), DEBT);
        simulation.run_for(30 * SECOND);
        assert_eq!(simulation.get_debt(4, 5), Amount::ZERO, "firm {firm}, interval_ms {interval_ms}");
    }
}

#[test]
fn firm_with_slow_links_gets_its_loops() {
    let debts =
        [((5, 6), 3), ((4, 5), 14), ((2, 3), 1), ((0, 1), 20), ((7, 0), 5), ((4, 2), 5), ((6, 7), 14), ((1, 2), 9)];
    let last_edge = (3, 4);
    let cases = [0, 140].map(|leaf_count| [(0, 150), (6, 150), (0, 500), (6, 900)].map(|case| (leaf_count, case)));
    assert_optimum(cases.as_flattened(), 3, |(leaf_count, (slow_firm, delay_ms)), seed| {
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
        simulation
    });
}

#[test]
fn step_of_a_large_network_keeps_the_longer_of_two_loops() {
    assert_optimum(&[4, 5, 8], 13, |length: u32, seed| {
        // Loops of `length` edges and of one less share only the edge from firm 0 to firm 1.
        let first_leaf = 2 * length - 3;
        let firms = Vec::from_iter([1].into_iter().chain(length..first_leaf).chain([0]));
        let shorter_loop = firms.array_windows().map(|&[debtor, creditor]| (debtor, creditor)).collect();
        let leaf_edges = list_hub_edges(first_leaf..first_leaf + 400, 2);
        let edges = [list_ring_edges(0..length), shorter_loop, leaf_edges].concat();
        let mut simulation = build_network(seed, LINK_DELAY, &edges);
        post_invoices(&mut simulation, &edges[1..]);
        simulation.run_for(REST_TIMEOUT);
        post_invoices(&mut simulation, &edges[..1]);
        simulation
    });
}

#[test]
fn backlog_of_a_medium_network_keeps_its_long_loop() {
    assert_optimum(&[(120, 90), (40, 200), (300, 90)], 8, |(ring_length, supplier_count), seed| {
        let mut debts = Vec::from_iter(list_ring_edges(0..ring_length).into_iter().map(|edge| (edge, 2)));
        debts[ring_length as usize - 1].1 = 1;
        debts.extend([((5, 3), 10), ((ring_length - 2, ring_length - 4), 10)]);
        debts.extend((ring_length..ring_length + supplier_count).map(|supplier| ((0, supplier), 2)));
        let mut simulation = build_network(seed, LINK_DELAY, &Vec::from_iter(debts.iter().map(|&(edge, _)| edge)));
        simulation.switch_clearing(false);
        debts.into_iter().for_each(|(edge, units)| post_invoice(&mut simulation, edge, Amount(units * DEBT.0)));
        simulation.switch_clearing(true);
        simulation
    });
}

#[test]
fn half_of_the_firms_keep_restarting_and_do_not_stop_the_others() {
    assert_scores(&[100], 3, |firm_count, seed| {
        let workload =
            generate_workload(&GenerateOptions { seed, ..build_options(Shape::Uniform, firm_count) }).unwrap();
        let mut simulation = load_workload(&workload, Options { seed, ..Options::default() }).unwrap();
        let stable_ends = workload.trustlines.iter().map(|line| line.firms.map(|firm| firm as u32));
        let stable_ends =
            Vec::from_iter(stable_ends.map(|firms| firms.iter().all(|firm| firm % 2 == 0).then_some(firms)));
        let compute_stable_optimum = |simulation: &Simulation| {
            let get_debt =
                |ends: &Option<[u32; 2]>| ends.map_or(Amount::ZERO, |[firm, peer]| simulation.get_debt(firm, peer));
            workload.compute_optimum(&Vec::from_iter(stable_ends.iter().map(get_debt)))
        };
        let (optimum, mut random) = (compute_stable_optimum(&simulation), Random::seed_from_u64(seed));
        for (firm, index) in (1..firm_count as u32).step_by(2).flat_map(|firm| (0..5).map(move |index| (firm, index))) {
            let start = simulation.get_time() + (150 * index + random.random_range(0..75)) * SECOND;
            simulation.add_fault(Fault { start, duration: 70 * SECOND, kind: KILL(firm) });
        }
        simulation.switch_clearing(true);
        simulation.run_for(REST_TIMEOUT);
        100.0 - compute_percent(compute_stable_optimum(&simulation), optimum)
    });
}

/// Makes `firm` switch corrections off on its trustline with `peer`.
pub fn switch_corrections_off(simulation: &mut Simulation, firm: u32, peer: u32) {
    let body = DocumentBody::Amend(vec![Setting::Corrections(false)]);
    assert_eq!(simulation.post_document(firm, peer, Document { number: "final".into(), body }), SAVED);
}

#[test]
fn final_amount_is_not_restored_and_the_network_falls_silent() {
    for is_switched_off in [false, true] {
        let mut simulation = build_ring_with_shortcut(0, 0, (5, 6));
        match is_switched_off {
            true => switch_corrections_off(&mut simulation, 2, 0),
            false => {
                _ = simulation.post_document(2, 0, Document { number: "final".into(), body: DocumentBody::Finalize })
            }
        }
        post_invoice(&mut simulation, (5, 6), DEBT);
        assert_eq!(simulation.assert_promises(&[]).total_debt, Amount(6 * DEBT.0), "is_switched_off {is_switched_off}");
    }
}

/// Returns a network in which the debtor of [`SHORTCUT`] fails for three days, just after the first commit
/// of the lift that restores that edge. Its creditor lowers the limit to zero meanwhile.
fn interrupt_restore_across_cut_off() -> Simulation {
    let (mut simulation, (debtor, creditor)) = (build_ring_with_shortcut(0, 0, (5, 6)), SHORTCUT);
    let count_commits = |simulation: &Simulation| -> u64 {
        (0..RING_LENGTH).flat_map(|firm| simulation.get_statistics(firm)).map(|run| run.committed_lift_count).sum()
    };
    let commit_count = count_commits(&simulation);
    simulation.submit(simulation.get_time(), 6, 5, build_invoice("last", DEBT));
    run_until_reserved(&mut simulation, &[SHORTCUT]);
    assert!(simulation.run_until_condition(MINUTE, |simulation| count_commits(simulation) > commit_count));
    simulation.start_fault(KILL(debtor), 3 * DAY);
    let body = DocumentBody::Amend(vec![Setting::GrantedLimit(Amount::ZERO)]);
    simulation.post_document(creditor, debtor, Document { number: "limit".into(), body });
    simulation.run_for(2 * DAY);
    simulation
}

#[test]
fn reserved_restore_stays_provisional_past_its_cut_off_and_changes_no_net_position() {
    let (mut simulation, (debtor, creditor)) = (interrupt_restore_across_cut_off(), SHORTCUT);
    let view = simulation.get_view(creditor, debtor);
    assert_eq!(view.record.state.get_provisional_amount(view.side.get_opposite()), DEBT);
    assert!(simulation.assert_promises(&[]).splits.is_empty());
}

/// No rule can pass both this test and the previous one. See `journal/bugs/11704.md`.
#[test]
#[should_panic(expected = "bug 11704")]
fn restore_that_is_reserved_before_its_cut_off_stays_within_a_lowered_limit() {
    let mut simulation = interrupt_restore_across_cut_off();
    simulation.assert_promises(&[]);
    assert_eq!(simulation.get_debt(SHORTCUT.0, SHORTCUT.1), Amount::ZERO, "bug 11704: the debt exceeds the limit");
}

#[test]
fn backlog_clears_if_some_or_all_trustlines_have_no_corrections() {
    assert_min_scores(98.0, &[1, 2, 10], 2, |step, seed| {
        let workload = generate_workload(&GenerateOptions { seed, ..build_options(Shape::Uniform, 150) }).unwrap();
        let mut simulation = load_workload(&workload, Options { seed, ..Options::default() }).unwrap();
        for trustline in workload.trustlines.iter().step_by(step) {
            switch_corrections_off(&mut simulation, trustline.firms[0] as u32, trustline.firms[1] as u32);
        }
        let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
        simulation.switch_clearing(true);
        compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum)
    });
}
