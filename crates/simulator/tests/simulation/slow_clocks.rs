//! A slow clock at either end shortens no delay of set-offs.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, Setting, Side};
use sinbrook_protocol::wire::{LedgerMessage, Message};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::debt_graph::{build_network, list_ring_edges, post_invoices};
use crate::invariants::{get_next_cut_off, list_ends};
use crate::support::{DAY, DEBT, HOUR, MINUTE, SAVED, SECOND, SimulationExt, add_loop, build_pair};

/// Returns a pair with a delay of 48 hours, whose first firm has `side` and restarts with a clock that is off by
/// `error_hours`.
fn build_delayed_pair(side: Side, error_hours: i64) -> (Simulation, [u32; 2]) {
    let (mut simulation, firm, peer) = build_pair(side);
    let delay = Document { number: "delay".into(), body: DocumentBody::Amend(vec![Setting::DelayHours(48)]) };
    assert_eq!(simulation.post_document(peer, firm, delay), SAVED);
    simulation.run_for(4 * DAY);
    step_clock(&mut simulation, firm, error_hours);
    (simulation, [firm, peer])
}

/// Restarts `firm` with a clock that is `hour_count` hours further ahead.
pub fn step_clock(simulation: &mut Simulation, firm: u32, hour_count: i64) {
    simulation.start_fault(FaultKind::ClockStep(firm, hour_count * HOUR.as_micros() as i64), SECOND);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
    simulation.run_for(3 * MINUTE);
}

fn post_opposite_invoices(simulation: &mut Simulation, [firm, peer]: [u32; 2], number: &str) {
    assert_eq!(simulation.post_document(firm, peer, build_invoice(number, DEBT)), SAVED);
    assert_eq!(simulation.post_document(peer, firm, build_invoice(number, DEBT)), SAVED);
}

fn sum_open_claims(simulation: &Simulation, [firm, peer]: [u32; 2]) -> Amount {
    simulation.get_view(firm, peer).record.state.get_claims(Side::Sequencer)
}

fn has_open_claims(simulation: &Simulation, pair: [u32; 2]) -> bool {
    let state = &simulation.get_view(pair[0], pair[1]).record.state;
    state.may_have_mutual_claims() || sum_open_claims(simulation, pair) > Amount::ZERO
}

/// Posts the invoices "A", corrects the clock of the first firm, restarts both, and waits for 47 hours.
fn correct_clock_after_invoices(simulation: &mut Simulation, pair: [u32; 2], error_hours: i64) {
    post_opposite_invoices(simulation, pair, "A");
    step_clock(simulation, pair[0], -error_hours);
    step_clock(simulation, pair[1], 0);
    simulation.run_for(47 * HOUR);
}

/// A credit frees its invoice by the booking time alone.
fn credit_invoices(simulation: &mut Simulation, pair: [u32; 2]) {
    for (firm, peer) in [(pair[0], pair[1]), (pair[1], pair[0])] {
        let body = DocumentBody::CreditNote { amount: Amount(1), invoice: Some("A".into()), issue_date: None };
        assert_eq!(simulation.post_document(firm, peer, Document { number: "C".into(), body }), SAVED);
    }
    simulation.run_for(MINUTE);
}

#[test]
fn delay_lasts_its_hours_after_a_clock_is_corrected() {
    for (side, error_hours) in Side::ALL.into_iter().flat_map(|side| [-72, -20].map(|hours| (side, hours))) {
        let (mut simulation, pair) = build_delayed_pair(side, error_hours);
        correct_clock_after_invoices(&mut simulation, pair, error_hours);
        credit_invoices(&mut simulation, pair);
        assert!(has_open_claims(&simulation, pair), "{side:?} {error_hours}");
        simulation.run_for(2 * HOUR);
        assert!(!has_open_claims(&simulation, pair), "{side:?} {error_hours}");
    }
}

#[test]
fn delay_counts_from_when_both_ends_have_the_invoice() {
    let (mut simulation, pair @ [sequencer, follower]) = build_delayed_pair(Side::Sequencer, 0);
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("X", DEBT)), SAVED);
    simulation.start_fault(FaultKind::CutLink(sequencer, follower), 3 * DAY);
    simulation.run_for(SECOND);
    simulation.post_document(sequencer, follower, build_invoice("A", DEBT));
    simulation.run_for(3 * DAY + 47 * HOUR);
    assert_eq!(sum_open_claims(&simulation, pair), DEBT);
    simulation.run_for(2 * HOUR);
    assert!(!has_open_claims(&simulation, pair));
}

#[test]
fn window_closes_by_the_later_clock() {
    for side in Side::ALL {
        let (mut simulation, debtor, creditor) = build_pair(side);
        let today = simulation.get_time().get_date();
        let (issue_date, due_date, open, exclusion) = (today.add_days(-5), Some(today.add_days(9)), None, None);
        let invoice =
            DocumentBody::ImportedInvoice { amount: DEBT, issue_date, due_date, is_listed: false, open, exclusion };
        for body in [invoice, DocumentBody::PostedThrough { day: today.add_days(-1), first_day: None }] {
            assert_eq!(simulation.post_document(creditor, debtor, Document { number: "A".into(), body }), SAVED);
        }
        simulation.start_fault(FaultKind::ClockStep(debtor, -100 * DAY.as_micros() as i64), SECOND);
        simulation.start_fault(FaultKind::Crash(debtor, CrashKind::PowerLoss), 14 * DAY);
        simulation.run_for(14 * DAY + HOUR);
        assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), SAVED);
        simulation.run_for(HOUR);
        assert_eq!(sum_open_claims(&simulation, [debtor, creditor]), DEBT, "{side:?}");
    }
}

#[test]
fn clock_that_stays_slow_stops_no_set_off_in_steady_trade() {
    for side in Side::ALL {
        let (mut simulation, pair) = build_delayed_pair(side, -5);
        for index in 0..60 {
            post_opposite_invoices(&mut simulation, pair, &index.to_string());
            simulation.run_for(HOUR + 2 * MINUTE);
        }
        assert_eq!(sum_open_claims(&simulation, pair), Amount(46 * DEBT.0), "{side:?}");
    }
}

#[test]
fn clock_that_was_far_ahead_pauses_set_offs_for_at_most_one_delay() {
    let (mut simulation, pair) = build_delayed_pair(Side::Follower, 10_000);
    post_opposite_invoices(&mut simulation, pair, "A");
    step_clock(&mut simulation, pair[0], -10_000);
    simulation.run_for(49 * HOUR);
    assert_eq!(sum_open_claims(&simulation, pair), Amount::ZERO);
}

#[test]
#[should_panic(expected = "bug 806")]
fn invoices_mature_after_two_clocks_that_were_ahead_are_corrected() {
    let (mut simulation, pair) = build_pair_with_future_log(Side::Follower);
    post_opposite_invoices(&mut simulation, pair, "A");
    [pair, [pair[1], pair[0]]].into_iter().for_each(|pair| confirm_date(&mut simulation, pair));
    simulation.run_for(5 * DAY);
    let claims = sum_open_claims(&simulation, pair);
    assert!(claims <= Amount(1), "bug 806: {claims} is not set off after five days with a delay of two");
}

/// Issues the confirmation of the date by the first firm of `pair`.
pub fn confirm_date(simulation: &mut Simulation, [firm, peer]: [u32; 2]) {
    let (node, link) = (simulation.get_node(firm).unwrap(), simulation.get_link(firm, peer).unwrap());
    let document = node.build_date_confirmation(link, simulation.get_time()).unwrap();
    assert_eq!(simulation.post_document(firm, peer, document), SAVED);
    simulation.run_for(SECOND);
}

/// Returns a pair with a delay of 48 hours whose log is 10,000 hours ahead of both clocks.
pub fn build_pair_with_future_log(side: Side) -> (Simulation, [u32; 2]) {
    let (mut simulation, pair) = build_delayed_pair(side, 10_000);
    step_clock(&mut simulation, pair[1], 10_000);
    assert_eq!(simulation.post_document(pair[0], pair[1], build_invoice("ahead", Amount(1))), SAVED);
    pair.into_iter().for_each(|firm| step_clock(&mut simulation, firm, -10_000));
    (simulation, pair)
}

#[test]
fn log_returns_to_the_date_that_both_owners_confirm_and_outlasts_each_disk() {
    for side in Side::ALL {
        let (mut simulation, pair @ [firm, peer]) = build_pair_with_future_log(side);
        let get_lead =
            |simulation: &Simulation| simulation.get_view(firm, peer).record.state.booked_at - simulation.get_time();
        confirm_date(&mut simulation, pair);
        simulation.run_for(HOUR);
        assert!(get_lead(&simulation) > 9_000 * HOUR, "one owner has changed the date");
        confirm_date(&mut simulation, [peer, firm]);
        assert!(get_lead(&simulation) < SECOND);
        post_opposite_invoices(&mut simulation, pair, "A");
        for firm in pair {
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
            simulation.run_for(23 * HOUR);
        }
        assert!(sum_open_claims(&simulation, pair) >= DEBT, "the invoices are set off before their delay");
        simulation.run_for(3 * HOUR);
        assert!(sum_open_claims(&simulation, pair) <= Amount(1));
        assert!(simulation.get_view(firm, peer).is_synced);
        assert!(simulation.summarize_logs().iter().all(|summary| summary.violations.is_empty()));
    }
}

#[test]
fn invoice_waits_for_its_due_date_after_two_clocks_that_were_ahead_are_corrected() {
    [false, true].into_iter().for_each(check_due_date_after_wrong_clocks);
}

fn check_due_date_after_wrong_clocks(confirms_date: bool) {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    let pair = [firm, peer];
    pair.into_iter().for_each(|firm| step_clock(&mut simulation, firm, 240));
    let terms = Document { number: "due".into(), body: DocumentBody::Amend(vec![Setting::AfterDueDate(true)]) };
    assert_eq!(simulation.post_document(firm, peer, terms), SAVED);
    pair.into_iter().for_each(|firm| step_clock(&mut simulation, firm, -240));
    let due_date = Some(simulation.get_time().get_date().add_days(5));
    for [creditor, debtor] in [pair, [peer, firm]] {
        let body = DocumentBody::Invoice { amount: DEBT, issue_date: None, due_date };
        assert_eq!(simulation.post_document(creditor, debtor, Document { number: "A".into(), body }), SAVED);
    }
    if confirms_date {
        [pair, [peer, firm]].into_iter().for_each(|pair| confirm_date(&mut simulation, pair));
    }
    simulation.run_for(4 * DAY);
    assert!(has_open_claims(&simulation, pair), "the invoices are set off before their due date");
    simulation.run_for(if confirms_date { 2 * DAY } else { 7 * DAY });
    assert!(!has_open_claims(&simulation, pair));
}

#[test]
fn delay_lasts_its_hours_although_the_sequencer_loses_its_disk() {
    let (mut simulation, pair) = build_delayed_pair(Side::Follower, -72);
    let backup = simulation.take_backup(pair[1]);
    post_opposite_invoices(&mut simulation, pair, "A");
    simulation.start_fault(FaultKind::Crash(pair[1], CrashKind::OldDisk(backup)), SECOND);
    simulation.run_for(3 * MINUTE);
    assert!(has_open_claims(&simulation, pair));
    step_clock(&mut simulation, pair[0], 72);
    simulation.run_for(HOUR);
    assert!(has_open_claims(&simulation, pair), "the invoices are set off after 1 of 48 hours");
}

/// The entries of one sequencer arrive two days late on the same connection, as after a sleep before it sends them.
#[test]
fn reservation_that_a_sleeping_sequencer_sends_late_stops_no_later_lift() {
    let mut simulation = Simulation::new(3, Options::default());
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_for(MINUTE);
    let is_upstream_sequencer = |&(firm, peer): &(u32, u32)| {
        simulation.get_view(firm, peer).side == Side::Sequencer && simulation.get_debt(peer, firm) > Amount::ZERO
    };
    let (firm, peer) = list_ends(&simulation).into_iter().find(is_upstream_sequencer).unwrap();
    let withheld = simulation.withhold_messages(firm, move |receiver, message| {
        receiver == peer && matches!(message, Message::Ledger(LedgerMessage::Entries { .. }))
    });
    simulation.switch_clearing(true);
    simulation.run_for(2 * DAY);
    simulation.set_interceptor(firm, None);
    let messages = withheld.lock().unwrap().drain(..).map(|(_, message)| message).collect();
    simulation.inject_messages(simulation.get_time(), firm, peer, messages);
    assert!(simulation.run_until_condition(SECOND, |simulation| simulation.get_view(peer, firm).violation.is_some()));
    assert!(simulation.get_view(peer, firm).violation.unwrap().contains("more than a day behind"));
    simulation.run_for(HOUR);
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
}

#[test]
fn no_lift_takes_back_a_provisional_amount_between_the_cut_offs_of_two_clocks() {
    let edges = list_ring_edges(0..3);
    for (seed, slow_firm) in (0..4).flat_map(|seed| (0..3).map(move |firm| (seed, firm))) {
        let mut simulation = build_network(seed, SECOND / 100, &edges);
        let cut_off = get_next_cut_off(simulation.get_time() + HOUR);
        simulation.run_until(cut_off - HOUR);
        simulation.start_fault(FaultKind::ClockStep(slow_firm, -9 * MINUTE.as_micros() as i64), SECOND);
        post_invoices(&mut simulation, &edges);
        simulation.run_until(cut_off + MINUTE);
        // The payments leave the provisional amounts without debt, and close the opposite loop.
        for &(debtor, creditor) in &edges {
            let body = DocumentBody::Payment { amount: DEBT, invoices: Vec::new(), announcement: None };
            assert_eq!(simulation.post_document(creditor, debtor, Document { number: "paid".into(), body }), SAVED);
        }
        simulation.run_until(cut_off + 9 * MINUTE + 20 * SECOND);
        let total_debt = simulation.get_total_debt();
        let history = simulation.assert_promises(&[]);
        assert_eq!((history.aborted_lift_count, total_debt), (0, history.total_debt), "seed {seed}, firm {slow_firm}");
    }
}
