//! No set-off passes a queued hold, and no document of the peer passes a queued change of terms.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason, Operation, Origin, Setting, Side};
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::holds::stop_corrections;
use crate::support::{DEBT, HOUR, LIMIT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, add_loop, build_pair};

const REASONS: [HoldReason; 4] =
    [HoldReason::Dispute, HoldReason::Payment, HoldReason::Receivable, HoldReason::Unreconciled];

/// Queues a hold of up to `amount` of `invoice`.
fn queue_hold(
    simulation: &mut Simulation,
    [creditor, debtor]: [u32; 2],
    reason: HoldReason,
    invoice: &str,
    amount: Amount,
) {
    let [firm, peer] = if reason.is_of_creditor() { [creditor, debtor] } else { [debtor, creditor] };
    let body = DocumentBody::Hold { amount, reason, invoices: vec![invoice.into()] };
    assert_eq!(simulation.post_document(firm, peer, Document { number: "H".into(), body }), QUEUED);
}

/// Returns what is held of the invoices to `debtor`, and whether a set-off is still due.
fn get_state(simulation: &Simulation, [creditor, debtor]: [u32; 2]) -> (Amount, bool) {
    let view = simulation.get_view(debtor, creditor);
    (view.record.state.get_held_amount(view.side), view.record.state.get_next_maturity().is_some())
}

/// Returns a pair that is disconnected for two more minutes, with the invoice "A" and a queued opposite one.
fn build_absent_pair(side: Side) -> (Simulation, [u32; 2]) {
    let (mut simulation, creditor, debtor) = build_pair(side);
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
    simulation.start_fault(FaultKind::CutLink(creditor, debtor), 5 * MINUTE);
    simulation.run_for(3 * MINUTE);
    assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), QUEUED);
    (simulation, [creditor, debtor])
}

#[test]
fn queued_hold_is_saved_in_full_although_an_opposite_invoice_was_queued_first() {
    for (side, reason) in Side::ALL.into_iter().flat_map(|side| REASONS.map(|reason| (side, reason))) {
        for is_restarted in [false, true] {
            let (mut simulation, pair) = build_absent_pair(side);
            queue_hold(&mut simulation, pair, reason, "A", Amount(7_000));
            for firm in pair.into_iter().filter(|_| is_restarted) {
                simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
            }
            simulation.assert_promises(&[]);
            assert_eq!(get_state(&simulation, pair), (Amount(7_000), false), "{side:?} {reason:?}");
        }
    }
}

#[test]
fn announcement_and_finalization_follow_a_queued_hold_of_the_peer() {
    let announcement = DocumentBody::Hold { amount: Amount(1), reason: HoldReason::Payment, invoices: vec![] };
    let cases = (0..4).flat_map(|seed| [(seed, announcement.clone()), (seed, DocumentBody::Finalize)]);
    let mut sides = Vec::new();
    for (seed, body) in cases {
        let mut simulation =
            Simulation::new(3, Options { seed, repeats_queued_documents: false, ..Options::default() });
        add_loop(&mut simulation, &[0, 1, 2]);
        simulation.switch_clearing(true);
        simulation.run_for(5 * MINUTE);
        assert_eq!(simulation.post_document(0, 1, build_invoice("B", DEBT + Amount(1))), SAVED);
        simulation.start_fault(FaultKind::CutLink(0, 1), 5 * MINUTE);
        simulation.run_for(3 * MINUTE);
        assert_eq!(simulation.post_document(1, 0, Document { number: "P".into(), body }), QUEUED);
        queue_hold(&mut simulation, [0, 1], HoldReason::Receivable, "loop", DEBT);
        simulation.run_for(10 * MINUTE);
        let view = simulation.get_view(1, 0);
        sides.push(view.side);
        assert_eq!((view.pending_count, view.record.state.get_provisional_amount(view.side)), (0, Amount::ZERO));
        assert!([0, 1].iter().all(|&firm| simulation.get_disk(firm).get_refusals().is_empty()), "seed {seed}");
    }
    assert!(Side::ALL.iter().all(|side| sides.contains(side)));
}

#[test]
fn maturity_passes_no_queued_hold_credit_or_stop_of_set_offs() {
    let invoices = vec!["A".to_owned()];
    let bodies = [
        DocumentBody::Hold { amount: DEBT, reason: HoldReason::Receivable, invoices: invoices.clone() },
        DocumentBody::CreditNote { amount: DEBT, invoice: Some("A".into()), issue_date: None },
        DocumentBody::Transfer { amount: DEBT, invoices, announcement: None, value_date: None },
        DocumentBody::Amend(vec![Setting::SetOffEnabled(false)]),
    ];
    for (side, body) in Side::ALL.into_iter().flat_map(|side| bodies.clone().map(|body| (side, body))) {
        let (mut simulation, creditor, debtor) = build_pair(side);
        assert_eq!(simulation.post_document(creditor, debtor, build_delay()), SAVED);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
        assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), SAVED);
        simulation.start_fault(FaultKind::Crash(debtor, CrashKind::Kill), 2 * HOUR);
        simulation.run_for(SECOND);
        let document = Document { number: "H".into(), body: body.clone() };
        assert_eq!(simulation.post_document(creditor, debtor, document), QUEUED);
        simulation.assert_promises(&[]);
        // An invoice that a set-off has paid cannot be announced.
        let announcement = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: vec!["X".into()] };
        let reply = simulation.post_document(creditor, debtor, Document { number: "T".into(), body: announcement });
        assert_eq!(reply, SAVED, "{side:?} {body:?}");
    }
}

#[test]
fn deferred_set_off_follows_the_refusal_of_the_hold() {
    for (side, reason) in Side::ALL.into_iter().flat_map(|side| REASONS.map(|reason| (side, reason))) {
        let (mut simulation, pair) = build_absent_pair(side);
        queue_hold(&mut simulation, pair, reason, "unknown", DEBT);
        simulation.assert_promises(&[]);
        assert_eq!(get_state(&simulation, pair), (Amount::ZERO, false), "{side:?} {reason:?}");
    }
}

#[test]
fn hold_that_waits_for_a_reservation_gets_the_rest_of_its_invoice_unless_it_is_withdrawn() {
    const NEW_DEBT: Amount = Amount(2_000);
    let mut sides = Vec::new();
    for (seed, reason) in
        (0..4).flat_map(|seed| [HoldReason::Dispute, HoldReason::Receivable].map(|reason| (seed, reason)))
    {
        for is_withdrawn in [false, true] {
            let mut ring = Ring::start(4, Options { seed, ..Options::default() });
            let pair @ [creditor, debtor] = [ring.get_firm(0), ring.get_firm(1)];
            ring.withhold_signals(0, &[1]);
            ring.withhold_signals(1, &[0]);
            ring.run_until_reserved(0);
            let simulation = &mut ring.simulation;
            stop_corrections(simulation, creditor, debtor);
            assert_eq!(simulation.post_document(creditor, debtor, build_invoice("new", NEW_DEBT)), SAVED);
            let body = DocumentBody::Hold { amount: DEBT + NEW_DEBT, reason, invoices: Vec::new() };
            let [firm, peer] = if reason.is_of_creditor() { pair } else { [debtor, creditor] };
            assert_eq!(simulation.post_document(firm, peer, Document { number: "H".into(), body }), QUEUED);
            assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", NEW_DEBT)), SAVED);
            sides.push(simulation.get_view(firm, peer).side);
            if is_withdrawn {
                let link = simulation.get_link(firm, peer).unwrap();
                simulation.update_node(firm, |node| {
                    let position = node.find_pending_document(link, DocumentKind::Hold, "H").unwrap().position;
                    node.withdraw_document(link, position, false).unwrap();
                });
                // The simulator gives the node a turn only with an input.
                simulation.switch_clearing(true);
                simulation.run_for(SECOND);
                assert_eq!(get_state(simulation, pair), (Amount::ZERO, false), "{seed} {reason:?}");
                continue;
            }
            ring.restore_signals();
            ring.simulation.assert_promises(&[]);
            assert!(ring.is_cancelled(0));
            assert_eq!(get_state(&ring.simulation, pair), (NEW_DEBT, false), "{seed} {reason:?}");
        }
    }
    assert!(Side::ALL.iter().all(|side| sides.contains(side)));
}

#[test]
fn hold_that_is_queued_behind_a_cut_link_precedes_the_set_off_of_a_sequencer_that_has_not_noticed_the_cut() {
    let (mut simulation, creditor, debtor) = build_pair(Side::Follower);
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
    simulation.run_for(5 * SECOND);
    simulation.start_fault(FaultKind::CutLink(creditor, debtor), 5 * MINUTE);
    queue_hold(&mut simulation, [creditor, debtor], HoldReason::Receivable, "A", DEBT);
    assert!(simulation.get_view(debtor, creditor).is_synced);
    assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), QUEUED);
    simulation.assert_promises(&[]);
    assert_eq!(get_state(&simulation, [creditor, debtor]), (DEBT, false));
}

#[test]
fn no_set_off_passes_a_hold_that_is_queued_after_a_disconnection_that_the_sequencer_has_not_noticed() {
    for (is_restarted, tenth_count) in
        [false, true].into_iter().flat_map(|flag| (0..12).map(move |count| (flag, count)))
    {
        let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
        assert_eq!(simulation.post_document(follower, sequencer, build_invoice("A", DEBT)), SAVED);
        simulation.run_for(SECOND / 50);
        simulation.start_fault(FaultKind::CutLink(follower, sequencer), MINUTE);
        if is_restarted {
            simulation.start_fault(FaultKind::Crash(follower, CrashKind::PowerLoss), SECOND / 50);
        } else {
            let (now, link) = (simulation.get_time(), simulation.get_link(follower, sequencer).unwrap());
            simulation.update_node(follower, |node| node.handle_disconnected(now, link));
        }
        simulation.run_for((1 + tenth_count) * SECOND / 10);
        queue_hold(&mut simulation, [follower, sequencer], HoldReason::Receivable, "A", DEBT);
        assert_eq!(simulation.post_document(sequencer, follower, build_invoice("X", DEBT)), QUEUED);
        simulation.assert_promises(&[]);
        assert_eq!(
            get_state(&simulation, [follower, sequencer]),
            (DEBT, false),
            "bug 148: {is_restarted} {tenth_count}"
        );
    }
}

#[test]
fn hold_that_is_queued_behind_a_delayed_proposal_precedes_its_set_off() {
    for (is_paused, seconds, idle_hours) in [(true, 30., 0), (true, 5., 0), (false, 5., 0), (false, 4.3, 11)] {
        let (mut simulation, debtor, creditor) = build_pair(Side::Follower);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
        simulation.run_for(SECOND / 10 + idle_hours * HOUR);
        let kind = if is_paused { FaultKind::Pause(creditor) } else { FaultKind::CutLink(creditor, debtor) };
        simulation.start_fault(kind, SECOND.mul_f64(seconds));
        assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), QUEUED);
        simulation.run_for(SECOND.mul_f64(seconds) / 2 - 2 * SECOND);
        queue_hold(&mut simulation, [creditor, debtor], HoldReason::Dispute, "A", DEBT);
        simulation.assert_promises(&[]);
        assert_eq!(get_state(&simulation, [creditor, debtor]), (DEBT, false), "{is_paused} {seconds} {idle_hours}");
    }
}

fn build_delay() -> Document {
    Document { number: "delay".into(), body: DocumentBody::Amend(vec![Setting::DelayHours(1)]) }
}

#[test]
fn delayed_proposal_sets_nothing_off_that_has_matured_after_a_hold_was_queued() {
    let (mut simulation, debtor, creditor) = build_pair(Side::Follower);
    assert_eq!(simulation.post_document(creditor, debtor, build_delay()), SAVED);
    assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), SAVED);
    simulation.run_for(30 * MINUTE);
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
    // The follower proposes the maturity of "X" after 30 minutes, and that of "A" is due after 60.
    simulation.start_fault(FaultKind::Pause(creditor), 90 * MINUTE);
    simulation.run_for(45 * MINUTE);
    queue_hold(&mut simulation, [creditor, debtor], HoldReason::Payment, "A", DEBT);
    simulation.assert_promises(&[]);
    assert_eq!(get_state(&simulation, [creditor, debtor]), (DEBT, false));
}

#[test]
fn hold_that_is_submitted_during_the_catch_up_precedes_the_set_off_that_is_due() {
    for side in Side::ALL {
        let (mut simulation, debtor, creditor) = build_pair(side);
        assert_eq!(simulation.post_document(creditor, debtor, build_delay()), SAVED);
        assert_eq!(simulation.post_document(debtor, creditor, build_invoice("X", DEBT)), SAVED);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
        simulation.start_fault(FaultKind::Crash(creditor, CrashKind::Kill), 2 * HOUR);
        simulation.run_for(SECOND);
        let is_connected = |simulation: &Simulation| simulation.get_view(debtor, creditor).is_connected;
        assert!(simulation.run_until_condition(3 * HOUR, is_connected));
        let body = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: vec!["A".into()] };
        assert_eq!(
            simulation.post_document(debtor, creditor, Document { number: "H".into(), body }),
            SAVED,
            "{side:?}"
        );
        simulation.assert_promises(&[]);
    }
}

#[test]
fn set_offs_continue_after_the_delay_of_a_connection_has_risen() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        assert_eq!(simulation.post_document(peer, firm, build_invoice("A", DEBT)), SAVED);
        simulation.set_extra_delay([firm, peer], 3 * SECOND / 2);
        simulation.post_document(firm, peer, build_invoice("X", DEBT));
        simulation.run_for(30 * SECOND);
        assert_eq!(simulation.get_view(firm, peer).record.state.get_claims(side), Amount::ZERO, "{side:?}");
        simulation.assert_promises(&[]);
    }
}

/// Returns the follower and the sequencer of a link with a one-way delay of `seconds`. The follower is owed the invoice
/// "A", and the sequencer has just issued the opposite invoice "X".
fn build_slow_pair(seconds: f64) -> (Simulation, [u32; 2]) {
    let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("A", DEBT)), SAVED);
    simulation.run_for(10 * SECOND);
    simulation.set_extra_delay([follower, sequencer], SECOND.mul_f64(seconds));
    simulation.submit(simulation.get_time(), sequencer, follower, build_invoice("X", DEBT));
    (simulation, [follower, sequencer])
}

fn build_receivable_hold() -> Document {
    let body = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Receivable, invoices: vec!["A".into()] };
    Document { number: "H".into(), body }
}

/// Posts a hold on the invoice "A" of [`build_slow_pair`]. Returns whether it is answered as queued, and a later entry then
/// sets that invoice off. Only a proposal that has left before the hold's submission is concurrent with it.
fn is_queued_hold_passed(simulation: &mut Simulation, [follower, sequencer]: [u32; 2]) -> bool {
    let later_nonces = Arc::new(Mutex::new(Vec::new()));
    let recorded_nonces = Arc::clone(&later_nonces);
    let record_nonces = move |_, _, _, frame: &mut Frame| {
        for message in &frame.messages {
            if let Message::Ledger(LedgerMessage::Propose { nonce, .. }) = message {
                recorded_nonces.lock().unwrap().push(*nonce);
            }
        }
    };
    simulation.set_interceptor(follower, Some(Box::new(record_nonces)));
    let reply = simulation.post_document(follower, sequencer, build_receivable_hold());
    simulation.run_for(MINUTE);
    simulation.set_extra_delay([follower, sequencer], Duration::ZERO);
    simulation.assert_promises(&[]);
    let link = simulation.get_link(follower, sequencer).unwrap();
    let is_concurrent = simulation.get_disk(follower).read_entries(link, 1).any(|stored| {
        matches!((stored.entry.origin, stored.entry.operation), (Origin::Follower { nonce, .. }, Operation::SetOff { .. })
            if !later_nonces.lock().unwrap().contains(&nonce))
    });
    reply == QUEUED && !is_concurrent && get_state(simulation, [follower, sequencer]).0 != DEBT
}

#[test]
fn no_set_off_passes_a_hold_that_is_queued_on_a_slow_link() {
    for (fault_index, tenth_count) in (0..4).flat_map(|index| (0..300).step_by(4).map(move |count| (index, count))) {
        let (mut simulation, pair @ [follower, sequencer]) = build_slow_pair(2.8);
        simulation.run_for(tenth_count * SECOND / 10);
        let faults = [
            None,
            Some(FaultKind::ResetConnection(follower, sequencer)),
            Some(FaultKind::Crash(follower, CrashKind::Kill)),
            Some(FaultKind::Crash(follower, CrashKind::PowerLoss)),
        ];
        faults[fault_index].clone().into_iter().for_each(|kind| simulation.start_fault(kind, SECOND / 100));
        simulation.run_for(SECOND / 10);
        assert!(!is_queued_hold_passed(&mut simulation, pair), "{:?} after {tenth_count} tenths", faults[fault_index]);
    }
}

#[test]
fn set_offs_and_maturity_continue_on_a_link_whose_round_trip_is_always_over_two_seconds() {
    for (seconds, is_reset) in [1.1, 2.0, 2.8, 3.2].into_iter().flat_map(|delay| [(delay, false), (delay, true)]) {
        let (mut simulation, pair @ [follower, sequencer]) = build_slow_pair(seconds);
        if is_reset {
            simulation.start_fault(FaultKind::ResetConnection(follower, sequencer), Duration::ZERO);
        }
        let get_claims =
            |simulation: &Simulation| simulation.get_view(follower, sequencer).record.state.get_claims(Side::Follower);
        let has_mutual_claims =
            |simulation: &Simulation| simulation.get_view(follower, sequencer).record.state.may_have_mutual_claims();
        simulation.run_for(MINUTE);
        assert!(!has_mutual_claims(&simulation), "bug 146: no set-off with a delay of {seconds} s");
        simulation.post_document(follower, sequencer, build_delay());
        simulation.post_document(follower, sequencer, build_invoice("B", DEBT));
        simulation.post_document(sequencer, follower, build_invoice("Y", DEBT));
        simulation.run_for(MINUTE);
        assert_eq!(get_claims(&simulation), DEBT, "{seconds} s");
        simulation.run_for(HOUR + 2 * MINUTE);
        assert_eq!((get_claims(&simulation), get_state(&simulation, pair).1), (Amount::ZERO, false), "{seconds} s");
        simulation.assert_promises(&[]);
    }
}

#[test]
fn payment_beside_a_reservation_keeps_new_lifts_from_its_debt() {
    const NEW_DEBT: Amount = Amount(2_000);
    for seed in 0..4 {
        let mut ring = Ring::start(4, Options { seed, ..Options::default() });
        let (creditor, debtor, spare) = (ring.get_firm(0), ring.get_firm(1), 4);
        ring.withhold_signals(0, &[1]);
        ring.withhold_signals(1, &[0]);
        ring.run_until_reserved(0);
        let simulation = &mut ring.simulation;
        let limit = DocumentBody::Amend(vec![Setting::AcceptedLimit(Amount::ZERO)]);
        assert_eq!(simulation.post_document(creditor, debtor, Document { number: "L".into(), body: limit }), SAVED);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("new", NEW_DEBT)), SAVED);
        let (amount, invoices) = (DEBT + NEW_DEBT, Vec::new());
        let body = DocumentBody::Transfer { amount, invoices, announcement: None, value_date: None };
        assert_eq!(simulation.post_document(creditor, debtor, Document { number: "P".into(), body }), SAVED);
        for (firm, peer) in [(debtor, spare), (spare, creditor)] {
            simulation.open_trustline([firm, peer], [DEBT; 2]);
            simulation.submit(simulation.get_time(), firm, peer, build_invoice("new", NEW_DEBT));
        }
        simulation.run_for(10 * MINUTE);
        assert_eq!(simulation.get_debt(spare, debtor), NEW_DEBT, "seed {seed}");
        let mut runs = [creditor, debtor, spare].into_iter().flat_map(|firm| simulation.get_statistics(firm));
        assert!(runs.all(|run| run.aborted_lift_count == 0), "seed {seed}");
    }
}

#[test]
fn deferred_set_off_does_not_wait_for_a_clock_that_has_stepped_back() {
    let (mut simulation, pair) = build_absent_pair(Side::Sequencer);
    queue_hold(&mut simulation, pair, HoldReason::Dispute, "unknown", DEBT);
    simulation.start_fault(FaultKind::ClockStep(pair[0], -(HOUR.as_micros() as i64)), SECOND);
    simulation.run_for(5 * MINUTE);
    assert_eq!(simulation.get_debt(pair[1], pair[0]), Amount::ZERO);
    assert_eq!(get_state(&simulation, pair), (Amount::ZERO, false));
}

fn build_limit(limit: Amount) -> Document {
    Document { number: "limit".into(), body: DocumentBody::Amend(vec![Setting::AcceptedLimit(limit)]) }
}

/// Queues each of `documents` at its firm, a second apart, while the link is cut, and reconnects.
fn queue_documents(simulation: &mut Simulation, documents: impl IntoIterator<Item = (u32, Document)>) {
    simulation.start_fault(FaultKind::CutLink(0, 1), HOUR);
    simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
    for (firm, document) in documents {
        simulation.run_for(SECOND);
        assert_eq!(simulation.post_document(firm, 1 - firm, document), QUEUED);
    }
    simulation.assert_promises(&[]);
}

#[test]
fn queued_change_of_terms_precedes_the_queued_invoices_of_the_peer() {
    let close = Document { number: "close".into(), body: DocumentBody::Close };
    let cases = [(build_limit(Amount(250)), Amount(200)), (close, Amount::ZERO), (build_limit(LIMIT), Amount(500))];
    for (side, (change, expected_debt)) in Side::ALL.into_iter().flat_map(|side| cases.clone().map(|case| (side, case)))
    {
        // More own invoices than one window precede the change.
        for own_count in [0, 1_100] {
            let (mut simulation, debtor, creditor) = build_pair(side);
            let own_invoices = (0..own_count).map(|index| (debtor, build_invoice(index, Amount(1))));
            let invoices = (0..5).map(|index| (creditor, build_invoice(index, Amount(100))));
            queue_documents(&mut simulation, invoices.chain(own_invoices).chain([(debtor, change.clone())]));
            let expected_debt =
                if own_count > 0 && change.body != DocumentBody::Close { Amount(500) } else { expected_debt };
            assert_eq!(simulation.get_debt(debtor, creditor), expected_debt - Amount(own_count), "{side:?} {change:?}");
        }
    }
}

#[test]
fn earlier_of_two_queued_changes_of_terms_precedes_the_later_invoices() {
    for side in Side::ALL {
        let (mut simulation, first, second) = build_pair(side);
        let list_documents = |firm, amount| [(firm, build_invoice("A", amount)), (firm, build_limit(Amount::ZERO))];
        queue_documents(&mut simulation, [list_documents(first, Amount(100)), list_documents(second, DEBT)].concat());
        assert_eq!(simulation.get_debt(second, first), Amount(100), "{side:?}");
    }
}
