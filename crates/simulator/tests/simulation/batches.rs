//! What starts a batch, what makes small amounts wait after it, and how far each flood goes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{BatchKind, DiscoveryMessage};
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation, build_invoice};

use crate::debt_graph::*;
use crate::dishonest_discovery::rewrite_messages;
use crate::invariants::compute_optimum;
use crate::steady_trade::{count_messages, inject_message};
use crate::support::{HOUR, MINUTE, SECOND, SimulationExt};

const FIRM_COUNT: u32 = 200;
const LINK_DELAY: Duration = Duration::from_millis(10);
const LARGE_AMOUNT: Amount = Amount(1_000_000);
const SMALL_AMOUNT: Amount = Amount(3_000);
/// The longest wait of a new loop after the last invoice: a period, a hold, and 20 s for the last walks.
const MAX_WAIT: Duration = Duration::from_secs(150);

/// Returns about three edges from each of `firms` to firms with an index that is at least 5 lower. They form no loop.
fn list_supply_edges(seed: u64, firms: Range<u32>) -> Vec<Edge> {
    let mut random = Random::seed_from_u64(seed);
    let debtors = (firms.start + 5..firms.end).flat_map(|firm| [firm; 3]);
    let edges = debtors.map(|debtor| (debtor, random.random_range(firms.start..debtor - 4)));
    Vec::from_iter(BTreeSet::from_iter(edges))
}

/// Returns the edges of `loop_count` loops of four firms, from `first_firm` on.
fn list_loop_edges(first_firm: u32, loop_count: u32) -> Vec<Edge> {
    (0..loop_count).flat_map(|index| list_ring_edges(first_firm + 4 * index..first_firm + 4 * index + 4)).collect()
}

fn submit_document(simulation: &mut Simulation, delay: Duration, firm: u32, peer: u32, body: DocumentBody) {
    let number = simulation.get_submissions(firm).len().to_string();
    simulation.submit(simulation.get_time() + delay, firm, peer, Document { number, body });
}

/// Submits one large invoice a second for `duration` from now, on `edges` in a scattered order.
fn add_trade(simulation: &mut Simulation, edges: &[Edge], duration: Duration) {
    for index in 0..duration.as_secs() as u32 {
        let (debtor, creditor) = edges[index as usize * 7919 % edges.len()];
        submit_document(simulation, SECOND * index, creditor, debtor, build_invoice(0, LARGE_AMOUNT).body);
    }
}

fn add_restart(simulation: &mut Simulation, delay: Duration, firm: u32) {
    let (start, kind) = (simulation.get_time() + delay, FaultKind::Crash(firm, CrashKind::Shutdown));
    simulation.add_fault(Fault { start, duration: 2 * SECOND, kind });
}

fn post_small_invoices(simulation: &mut Simulation, edges: &[Edge]) {
    edges.iter().for_each(|&edge| post_invoice(simulation, edge, SMALL_AMOUNT));
}

fn sum_messages(simulation: &Simulation, kind: &str) -> u64 {
    (0..simulation.get_firm_count()).map(|firm| count_messages(simulation, firm, kind)).sum()
}

/// A change of the debts or of the links that is no invoice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Payment,
    CreditNote,
    Announcement,
    MaturingInvoice,
    Reconnection,
    Restart,
}

const CHANGES: [Change; 6] = [
    Change::Payment,
    Change::CreditNote,
    Change::Announcement,
    Change::MaturingInvoice,
    Change::Reconnection,
    Change::Restart,
];

/// Returns a network in which one firm, which is on no loop, has a `change` every 8 s for the next 20 minutes. The edges are those
/// of its trade and of its loops.
fn start_changes(seed: u64, change: Change) -> (Simulation, Vec<Edge>, Vec<Edge>) {
    let (supply_edges, loop_edges) = (list_supply_edges(seed, 0..FIRM_COUNT), list_loop_edges(0, 10));
    let (debtor, creditor) = (FIRM_COUNT, 50);
    let edges = [&supply_edges[..], &loop_edges, &[(debtor, creditor)]].concat();
    let mut simulation = build_network(seed, LINK_DELAY, &edges);
    post_invoice(&mut simulation, (debtor, creditor), LARGE_AMOUNT);
    if change == Change::MaturingInvoice {
        let body = DocumentBody::Amend(vec![Setting::DelayHours(1)]);
        submit_document(&mut simulation, Duration::ZERO, creditor, debtor, body);
    }
    for delay in (1..150).map(|index| 8 * SECOND * index) {
        let (amount, invoices) = (Amount(1_000), Vec::new());
        let (firm, peer, body) = match change {
            Change::Payment => (creditor, debtor, DocumentBody::Payment { amount, invoices, announcement: None }),
            Change::CreditNote => {
                (creditor, debtor, DocumentBody::CreditNote { amount, invoice: None, issue_date: None })
            }
            Change::Announcement => {
                (debtor, creditor, DocumentBody::Hold { amount, reason: HoldReason::Payment, invoices })
            }
            Change::MaturingInvoice => (creditor, debtor, build_invoice(0, LARGE_AMOUNT).body),
            Change::Reconnection => {
                let (start, kind) = (simulation.get_time() + delay, FaultKind::ResetConnection(debtor, creditor));
                simulation.add_fault(Fault { start, duration: Duration::ZERO, kind });
                continue;
            }
            Change::Restart => {
                add_restart(&mut simulation, delay, debtor);
                continue;
            }
        };
        submit_document(&mut simulation, delay, firm, peer, body);
    }
    if change == Change::MaturingInvoice {
        simulation.run_for(HOUR);
    }
    (simulation, supply_edges, loop_edges)
}

#[test]
fn small_loops_wait_during_trade_and_no_other_change_prolongs_that() {
    assert_min_scores(100.0, &CHANGES, 2, |change, seed| {
        let (mut simulation, supply_edges, loop_edges) = start_changes(seed, change);
        simulation.run_for(3 * MINUTE);
        add_trade(&mut simulation, &supply_edges, 8 * MINUTE);
        simulation.run_for(3 * MINUTE);
        post_small_invoices(&mut simulation, &loop_edges);
        simulation.run_for(5 * MINUTE);
        assert!(compute_optimum(&mut simulation) > Amount::ZERO, "{change:?}, seed {seed}: no loop has waited");
        simulation.run_for(MAX_WAIT);
        if compute_optimum(&mut simulation) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn changes_without_trade_start_at_most_two_batches_a_minute() {
    [Change::Reconnection, Change::Restart].into_par_iter().for_each(|change| {
        let (mut simulation, ..) = start_changes(0, change);
        simulation.run_for(10 * MINUTE);
        let count_before = sum_messages(&simulation, "batch");
        simulation.run_for(9 * MINUTE);
        let message_count = sum_messages(&simulation, "batch") - count_before;
        assert!(message_count <= u64::from(18 * 3 * FIRM_COUNT), "{change:?}: message_count is {message_count}");
    });
}

#[test]
fn small_loops_clear_soon_after_their_firms_have_returned_one_by_one() {
    assert_min_scores(100.0, &[()], 6, |(), seed| {
        let (supply_edges, loop_edges) = (list_supply_edges(seed, 0..FIRM_COUNT), list_loop_edges(0, 40));
        let mut simulation = build_network(seed, LINK_DELAY, &[&supply_edges[..], &loop_edges].concat());
        add_trade(&mut simulation, &supply_edges, 5 * MINUTE);
        simulation.run_for(HOUR);
        simulation.switch_clearing(false);
        post_small_invoices(&mut simulation, &loop_edges);
        for index in 0..40 {
            simulation.start_fault(FaultKind::Crash(4 * index, CrashKind::PowerLoss), 5 * MINUTE + SECOND * index);
        }
        simulation.switch_clearing(true);
        simulation.run_for(5 * MINUTE + 40 * SECOND + 30 * SECOND);
        if compute_optimum(&mut simulation) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn firms_that_restart_after_an_idle_batch_make_no_small_loop_wait() {
    assert_min_scores(100.0, &[false, true], 4, |has_busy_firm, seed| {
        let (supply_edges, loop_edges) = (list_supply_edges(seed, 0..FIRM_COUNT), list_loop_edges(0, 30));
        let busy_edge = (FIRM_COUNT, 150);
        let mut simulation = build_network(seed, LINK_DELAY, &[&supply_edges[..], &loop_edges, &[busy_edge]].concat());
        add_trade(&mut simulation, &supply_edges, 2 * MINUTE);
        if has_busy_firm {
            add_trade(&mut simulation, &[busy_edge], 20 * MINUTE);
        }
        simulation.run_for(if has_busy_firm { 400 * SECOND } else { 325 * SECOND });
        (0..150).for_each(|firm| add_restart(&mut simulation, SECOND / 5 * firm, firm * 7 % FIRM_COUNT));
        simulation.run_for(45 * SECOND);
        post_small_invoices(&mut simulation, &loop_edges);
        simulation.run_for(MAX_WAIT);
        if compute_optimum(&mut simulation) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn batches_reach_a_group_whose_loops_pass_through_a_trading_group() {
    assert_min_scores(100.0, &[()], 8, |(), seed| {
        let groups = [0..FIRM_COUNT, FIRM_COUNT..2 * FIRM_COUNT].map(|firms| list_supply_edges(seed, firms));
        // The firms at both ends of its two bridges have many other links.
        let loop_edges = [(5, 6), (6, FIRM_COUNT + 6), (FIRM_COUNT + 6, FIRM_COUNT + 5), (FIRM_COUNT + 5, 5)];
        let mut simulation = build_network(seed, LINK_DELAY, &[&groups[0][..], &groups[1], &loop_edges].concat());
        add_trade(&mut simulation, &groups[0], 20 * MINUTE);
        simulation.run_for(5 * MINUTE);
        post_small_invoices(&mut simulation, &loop_edges);
        simulation.run_for(6 * MINUTE);
        let count_batches = |simulation: &Simulation| count_messages(simulation, FIRM_COUNT + 5, "batch");
        let count_before = count_batches(&simulation);
        simulation.run_for(2 * MINUTE);
        let is_waiting_alone =
            compute_optimum(&mut simulation) > Amount::ZERO && count_batches(&simulation) == count_before;
        if is_waiting_alone { 0.0 } else { 100.0 }
    });
}

#[test]
fn floods_of_outages_and_planning_end_at_nodes_with_a_hold() {
    let edges = list_supply_edges(0, 0..FIRM_COUNT);
    let mut simulation = build_network(0, LINK_DELAY, &edges);
    add_trade(&mut simulation, &edges, 10 * MINUTE);
    simulation.run_for(5 * MINUTE);
    for message in [DiscoveryMessage::Outage(1), DiscoveryMessage::Planning(1)] {
        let (kind, count_before) = (message.get_kind(), sum_messages(&simulation, message.get_kind()));
        inject_message(&mut simulation, 0, message);
        simulation.run_for(SECOND);
        assert_eq!(sum_messages(&simulation, kind), count_before, "{kind}");
    }
}

/// Runs for `duration`, and returns the kind of each batch that firm 0 has passed on. It can be a leaf of the heartbeats' tree.
fn list_batch_kinds(simulation: &mut Simulation, duration: Duration) -> Vec<BatchKind> {
    let kinds = Arc::new(Mutex::new(BTreeMap::new()));
    let recorded_kinds = Arc::clone(&kinds);
    rewrite_messages(simulation, 0, move |message| {
        if let DiscoveryMessage::Batch(batch) = &message {
            recorded_kinds.lock().unwrap().insert(batch.id, batch.kind);
        }
        vec![message]
    });
    simulation.run_for(duration);
    Vec::from_iter(kinds.lock().unwrap().values().copied())
}

/// Returns a network with `duration` of trade ahead, to which a chain of three further firms is attached.
fn start_trade_beside_chain(seed: u64, limit: Amount, duration: Duration) -> Simulation {
    let edges = list_supply_edges(seed, 0..FIRM_COUNT);
    let mut simulation = Simulation::new(FIRM_COUNT + 3, Options { seed, ..Options::default() });
    simulation.switch_clearing(true);
    for firms in [[50, FIRM_COUNT], [FIRM_COUNT, FIRM_COUNT + 1], [FIRM_COUNT + 1, FIRM_COUNT + 2]] {
        simulation.open_trustline(firms, [limit; 2]);
    }
    open_trustlines(&mut simulation, &edges);
    add_trade(&mut simulation, &edges, duration);
    simulation
}

#[test]
fn urgent_credit_of_a_few_firms_adds_no_admission_for_the_others() {
    let mut simulation = start_trade_beside_chain(0, LARGE_AMOUNT, 40 * MINUTE);
    for index in 0..240 {
        for firms in [[FIRM_COUNT, FIRM_COUNT + 1], [FIRM_COUNT + 1, FIRM_COUNT + 2]] {
            // Each invoice turns the debt around, and reaches the limit.
            let body = build_invoice(0, Amount(LARGE_AMOUNT.0 * if index == 0 { 1 } else { 2 })).body;
            submit_document(&mut simulation, 10 * SECOND * index as u32, firms[index % 2], firms[1 - index % 2], body);
        }
    }
    simulation.run_for(20 * MINUTE);
    let kinds = list_batch_kinds(&mut simulation, 16 * MINUTE);
    assert!(kinds.iter().filter(|&&kind| kind != BatchKind::Heartbeat).count() <= 5, "{kinds:?}");
}

#[test]
fn firms_that_have_missed_batches_start_no_full_one_when_they_return() {
    [false, true].into_par_iter().for_each(|has_invoice| {
        let mut simulation = start_trade_beside_chain(0, Amount::MAX, 90 * MINUTE);
        simulation.run_for(5 * MINUTE);
        simulation.start_fault(FaultKind::Crash(FIRM_COUNT, CrashKind::Shutdown), 75 * MINUTE);
        simulation.run_for(75 * MINUTE);
        if has_invoice {
            add_trade(&mut simulation, &[(FIRM_COUNT + 1, FIRM_COUNT + 2)], MINUTE);
        }
        let kinds = list_batch_kinds(&mut simulation, 8 * MINUTE);
        assert!(!kinds.contains(&BatchKind::Full) && kinds.len() <= 9, "{kinds:?}");
    });
}

#[test]
fn heartbeats_cost_about_one_message_per_firm() {
    let edges = list_supply_edges(0, 0..FIRM_COUNT);
    let mut simulation = build_network(0, LINK_DELAY, &edges);
    add_trade(&mut simulation, &edges, 30 * MINUTE);
    simulation.run_for(8 * MINUTE);
    let count_floods =
        |simulation: &Simulation| sum_messages(simulation, "batch") + sum_messages(simulation, "subscribe");
    let count_before = count_floods(&simulation);
    simulation.run_for(20 * MINUTE);
    // Five of the 20 batches are admissions, which cost three.
    let message_count = count_floods(&simulation) - count_before;
    assert!(message_count <= u64::from((5 * 3 + 15 + 4) * FIRM_COUNT), "message_count is {message_count}");
}

#[test]
fn small_loops_keep_waiting_while_firms_leave_the_tree_of_the_heartbeats() {
    let faults: [fn(u32) -> FaultKind; 2] = [|firm| FaultKind::Crash(firm, CrashKind::Kill), FaultKind::Sleep];
    assert_min_scores(100.0, &[0, 1], 3, |fault_index: usize, seed| {
        // Each loop has a firm without invoices, and many other paths to the trading firms.
        let (supply_edges, loop_edges) = (list_supply_edges(seed, 0..FIRM_COUNT), list_loop_edges(0, 10));
        let mut simulation = build_network(seed, LINK_DELAY, &[&supply_edges[..], &loop_edges].concat());
        let trade_edges = Vec::from_iter(
            supply_edges
                .into_iter()
                .filter(|&(debtor, creditor)| debtor.min(creditor) >= 40 && debtor % 4 != 0 && creditor % 4 != 0),
        );
        add_trade(&mut simulation, &trade_edges, 30 * MINUTE);
        simulation.run_for(10 * MINUTE);
        post_small_invoices(&mut simulation, &loop_edges);
        let optimum = compute_optimum(&mut simulation);
        for firm in (40..FIRM_COUNT).step_by(4) {
            simulation.start_fault(faults[fault_index](firm), HOUR);
            simulation.run_for(4 * SECOND);
        }
        compute_percent(compute_optimum(&mut simulation), optimum)
    });
}

#[test]
fn loops_clear_within_two_minutes_after_their_firms_have_lost_a_partner() {
    assert_min_scores(100.0, &[0, 1, 2, 3], 1, |minute_count, seed| {
        let (supply_edges, loop_edges) = (list_supply_edges(seed, 0..FIRM_COUNT), list_loop_edges(FIRM_COUNT, 1));
        let (loop_firms, leaving_firm) = (FIRM_COUNT..FIRM_COUNT + 4, FIRM_COUNT + 4);
        let debt_edges = list_hub_edges(loop_firms, leaving_firm);
        let edges = [&supply_edges[..], &loop_edges, &debt_edges, &[(FIRM_COUNT, 50)]].concat();
        let mut simulation = build_network(seed, LINK_DELAY, &edges);
        post_invoices(&mut simulation, &debt_edges);
        add_trade(&mut simulation, &supply_edges, 20 * MINUTE);
        simulation.run_for(5 * MINUTE);
        simulation.start_fault(FaultKind::Crash(leaving_firm, CrashKind::Shutdown), HOUR);
        simulation.run_for(MINUTE * (5 + minute_count));
        loop_edges.iter().for_each(|&edge| post_invoice(&mut simulation, edge, LARGE_AMOUNT));
        simulation.run_for(MAX_WAIT);
        if compute_optimum(&mut simulation) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn endless_outages_are_flooded_about_once_a_minute() {
    let (mut simulation, ..) = start_changes(0, Change::Restart);
    simulation.run_for(10 * MINUTE);
    let count_before = sum_messages(&simulation, "outage");
    simulation.run_for(9 * MINUTE);
    let flood_count = (sum_messages(&simulation, "outage") - count_before) / u64::from(3 * FIRM_COUNT);
    assert!((5..=10).contains(&flood_count), "flood_count is {flood_count}");
}
