//! An answer to a document stays true after a kill, a reset or an old disk, and the outbox keeps its order.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Rejection, ReleaseTarget, Setting, Side};
use sinbrook_protocol::node::DocumentState;
use sinbrook_protocol::wire::Message;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Reply, Simulation, build_invoice};

use crate::holds::stop_corrections;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, LIMIT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, build_pair, is_refusal};
use crate::trustlines::{CENT, list_numbers, sweep_steps};

const ALREADY_SAVED: Reply = Reply::Answered(Ok(DocumentState::AlreadySaved));

fn build_document(number: &str, body: DocumentBody) -> Document {
    Document { number: number.into(), body }
}

fn build_payment(number: &str, amount: Amount, invoices: &[&str]) -> Document {
    let invoices = invoices.iter().map(ToString::to_string).collect();
    build_document(number, DocumentBody::Transfer { amount, invoices, announcement: None, value_date: None })
}

fn build_hold(number: &str, amount: Amount, reason: HoldReason) -> Document {
    build_document(number, DocumentBody::Hold { amount, reason, invoices: Vec::new() })
}

fn list_refused_numbers(simulation: &Simulation, firm: u32) -> Vec<String> {
    simulation.get_disk(firm).get_refusals().iter().map(|refusal| refusal.document.number.clone()).collect()
}

/// Submits `documents` at one time, and returns a function that reads their replies.
fn submit_batch<const N: usize>(
    simulation: &mut Simulation,
    firm: u32,
    documents: [Document; N],
) -> impl Fn(&Simulation) -> [Reply; N] + use<N> {
    let indexes = documents.map(|document| simulation.submit(simulation.get_time(), firm, 1 - firm, document));
    move |simulation| indexes.map(|index| simulation.get_submissions(firm)[index].reply.clone())
}

/// Restarts `firm` after a crash of `kind`, while its peer is down for a minute.
fn restart_alone(simulation: &mut Simulation, firm: u32, kind: CrashKind) {
    simulation.start_fault(FaultKind::Crash(1 - firm, CrashKind::Kill), MINUTE);
    simulation.start_fault(FaultKind::Crash(firm, kind), SECOND);
    simulation.run_for(2 * SECOND);
}

#[test]
fn no_credit_or_hold_passes_an_invoice_that_waits_for_the_peer_to_open() {
    for firm in 0..2 {
        let mut simulation = Simulation::new(2, Options { repeats_queued_documents: false, ..Options::default() });
        simulation.open_trustline([0, 1], [LIMIT; 2]);
        let documents =
            [build_invoice("A", DEBT), build_payment("P", CENT, &[]), build_hold("H", CENT, HoldReason::Receivable)];
        simulation.start_fault(FaultKind::Crash(1 - firm, CrashKind::Kill), MINUTE);
        simulation.run_for(SECOND);
        let get_replies = submit_batch(&mut simulation, firm, documents);
        simulation.run_for(5 * SECOND);
        assert_eq!(get_replies(&simulation), [QUEUED; 3]);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, firm)[2..], ["A", "P", "H"]);
    }
}

#[test]
fn number_without_its_year_repeats_an_equal_queued_invoice() {
    for side in Side::ALL {
        let (mut simulation, firm, _) = build_pair(side);
        restart_alone(&mut simulation, firm, CrashKind::Kill);
        for (number, amount) in [("417 (2027)", DEBT), ("0417", DEBT), ("418 (2027)", CENT), ("418", CENT + CENT)] {
            assert_eq!(simulation.post_document(firm, 1 - firm, build_invoice(number, amount)), QUEUED);
        }
        simulation.run_for(2 * MINUTE);
        assert_eq!(list_numbers(&simulation, firm)[2..], ["417 (2027)", "418 (2027)", "418"]);
        assert!(list_refused_numbers(&simulation, firm).is_empty());
    }
}

#[test]
fn stored_refusals_of_a_follower_are_bounded() {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    let count_refusals = |simulation: &Simulation| simulation.get_view(firm, peer).record.refused_proposals.len();
    for _ in 0..3 {
        assert!(is_refusal(&simulation.post_document(firm, peer, build_invoice("retry", LIMIT + CENT))));
    }
    assert_eq!(count_refusals(&simulation), 1);
    for number in 0..3_000 {
        simulation.submit(simulation.get_time(), firm, peer, build_invoice(number, LIMIT + CENT));
    }
    simulation.assert_promises(&[]);
    assert!(count_refusals(&simulation) < 256, "{}", count_refusals(&simulation));
}

/// Returns the violation at a follower that returns to a backup with a refusal, after an empty disk has saved that
/// document. Its clock was ahead by `clock_offset` at the refusal.
fn restore_refusal_of_saved_document(clock_offset: Duration) -> Option<String> {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    if !clock_offset.is_zero() {
        simulation.start_fault(FaultKind::WrongClock(firm, clock_offset.as_micros() as i64), 5 * SECOND);
        simulation.start_fault(FaultKind::ResetConnection(firm, peer), SECOND);
        simulation.run_for(3 * SECOND);
    }
    let invoice = build_invoice("X", LIMIT + CENT);
    assert!(is_refusal(&simulation.post_document(firm, peer, invoice.clone())));
    let backup = simulation.take_backup(firm);
    simulation.run_for(clock_offset.min(10 * SECOND));
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.post_document(peer, firm, build_invoice("A", DEBT)), SAVED);
    assert_eq!(simulation.post_document(firm, peer, invoice), SAVED);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    simulation.run_for(MINUTE);
    let violation = simulation.get_violation(firm, peer).map(String::from);
    assert!(violation.is_some() || list_numbers(&simulation, firm)[2..] == ["A", "X"]);
    violation
}

#[test]
fn old_disk_with_a_refusal_catches_up_after_an_empty_one_has_saved_that_document() {
    assert_eq!(restore_refusal_of_saved_document(Duration::ZERO), None);
}

#[test]
fn old_disk_with_a_refusal_catches_up_although_its_clock_was_ahead() {
    assert_eq!(restore_refusal_of_saved_document(30 * MINUTE), None, "bug 142: the trustline has stopped");
}

#[test]
fn kill_just_after_each_answer_hides_nothing() {
    let documents = [
        build_invoice("1", DEBT),
        build_hold("2", CENT, HoldReason::Receivable),
        build_payment("3", CENT, &["1"]),
        build_document("4", DocumentBody::Close),
    ];
    for (side, kind) in Side::ALL.into_iter().flat_map(|side| [(side, CrashKind::Kill), (side, CrashKind::PowerLoss)]) {
        let (mut simulation, firm, peer) = build_pair(side);
        for document in &documents {
            assert_eq!(simulation.post_document(firm, peer, document.clone()), SAVED);
            let shown_head = simulation.get_view(firm, peer).record.state.head;
            restart_alone(&mut simulation, firm, kind);
            assert_eq!(simulation.get_view(firm, peer).record.state.head, shown_head, "{side:?} {document:?}");
            let index = simulation.get_submissions(firm).len() - 1;
            simulation.repeat_submission(simulation.get_time(), firm, index);
            simulation.run_for(SECOND);
            assert_eq!(simulation.get_submissions(firm)[index].reply, ALREADY_SAVED);
            simulation.assert_promises(&[]);
        }
        restart_alone(&mut simulation, firm, kind);
        assert_eq!(simulation.post_document(firm, peer, build_payment("5", CENT, &[])), QUEUED);
        simulation.start_fault(FaultKind::Crash(firm, kind), SECOND);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, peer)[2..], ["1", "2", "3", "4", "5"]);
    }
}

/// Returns a firm that is about to restart with a disk whose queued invoice was refused and replaced since. Its clock
/// is ahead by `clock_offset` while it queues that invoice.
fn prepare_old_disk(side: Side, clock_offset: Duration) -> (Simulation, u32) {
    let (mut simulation, firm, peer) = build_pair(side);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("first", LIMIT)), SAVED);
    simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 10 * SECOND);
    simulation.start_fault(FaultKind::WrongClock(firm, clock_offset.as_micros() as i64), 5 * SECOND);
    simulation.run_for(SECOND);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("refused", CENT)), QUEUED);
    let backup = simulation.take_backup(firm);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.post_document(firm, peer, build_payment("paid", LIMIT, &[])), SAVED);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("replacement", CENT)), SAVED);
    simulation.run_for(MINUTE + clock_offset);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    (simulation, firm)
}

#[track_caller]
fn assert_refused_once(simulation: &mut Simulation, firm: u32) {
    simulation.run_for(MINUTE);
    simulation.run_until_idle(REST_TIMEOUT);
    assert_eq!(list_numbers(simulation, firm)[2..], ["first", "paid", "replacement"]);
    assert_eq!(list_refused_numbers(simulation, firm), ["refused"]);
    simulation.assert_promises(&[]);
}

#[test]
fn refused_invoice_of_an_old_disk_stays_refused_whichever_step_of_the_catch_up_is_interrupted() {
    let interruptions: [fn(u32) -> FaultKind; 3] = [
        |firm| FaultKind::ResetConnection(firm, 1 - firm),
        |firm| FaultKind::Crash(firm, CrashKind::PowerLoss),
        |firm| FaultKind::Crash(1 - firm, CrashKind::Kill),
    ];
    for (side, build_fault) in Side::ALL.into_iter().flat_map(|side| interruptions.map(|build| (side, build))) {
        let prepare = || {
            let (mut simulation, firm) = prepare_old_disk(side, Duration::ZERO);
            simulation.run_until(simulation.get_time() + SECOND + Duration::from_micros(1));
            (simulation, firm)
        };
        sweep_steps(prepare, |simulation, firm| {
            simulation.start_fault(build_fault(firm), SECOND);
            assert_refused_once(simulation, firm);
        });
    }
}

#[test]
fn refused_invoice_of_an_old_disk_stays_refused_after_a_small_step_of_the_clock() {
    for side in Side::ALL {
        let (mut simulation, firm) = prepare_old_disk(side, 10 * MINUTE);
        assert_refused_once(&mut simulation, firm);
    }
}

#[test]
fn lost_rejection_stays_one_although_the_peer_has_made_room_before_the_next_document() {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("A", LIMIT)), SAVED);
    simulation.withhold_messages(peer, |_, message| matches!(message, Message::Ledger(_)));
    for (issuer, number) in [(firm, "B"), (peer, "X"), (firm, "C")] {
        let amount = if issuer == peer { DEBT } else { CENT };
        simulation.submit(simulation.get_time(), issuer, 1 - issuer, build_invoice(number, amount));
        simulation.run_for(SECOND / 10);
    }
    simulation.set_interceptor(peer, None);
    simulation.start_fault(FaultKind::ResetConnection(firm, peer), SECOND);
    simulation.assert_promises(&[]);
    let numbers = list_numbers(&simulation, firm);
    assert!(numbers[2..] == ["A", "X", "C"], "the log has {numbers:?}");
}

#[test]
fn batch_keeps_its_order_whichever_step_is_interrupted() {
    for side in Side::ALL {
        let prepare = || {
            let (mut simulation, firm, peer) = build_pair(side);
            assert_eq!(simulation.post_document(firm, peer, build_invoice("A", LIMIT)), SAVED);
            let _ = submit_batch(&mut simulation, firm, [build_invoice("B", DEBT), build_payment("P", LIMIT, &[])]);
            (simulation, firm)
        };
        sweep_steps(prepare, |simulation, firm| {
            simulation.start_fault(FaultKind::ResetConnection(firm, 1 - firm), SECOND);
            simulation.assert_promises(&[]);
            assert_eq!(list_numbers(simulation, firm)[2..], ["A", "P"]);
        });
    }
}

#[test]
fn number_of_a_refused_batch_item_is_free_for_the_next() {
    for side in Side::ALL {
        let (mut simulation, firm, _) = build_pair(side);
        let amounts = [LIMIT + CENT, CENT, DEBT, CENT];
        let get_replies = submit_batch(&mut simulation, firm, amounts.map(|amount| build_invoice("1", amount)));
        simulation.run_for(SECOND);
        let [over_limit, later_replies @ ..] = get_replies(&simulation);
        assert!(is_refusal(&over_limit));
        assert_eq!(later_replies, [SAVED, Reply::Answered(Err(Rejection::Conflict.into())), ALREADY_SAVED]);
    }
}

#[test]
fn repeats_that_an_old_disk_queues_are_neither_saved_nor_refused() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        let backup = simulation.take_backup(firm);
        for document in [build_invoice("INV-0417", DEBT), build_payment("P", CENT, &["INV-0417"])] {
            assert_eq!(simulation.post_document(firm, peer, document), SAVED);
        }
        restart_alone(&mut simulation, firm, CrashKind::OldDisk(backup));
        let old_payment = DocumentBody::Payment { amount: CENT, invoices: Vec::new(), announcement: None };
        for document in [build_invoice("inv 417", DEBT), build_document("P", old_payment)] {
            assert_eq!(simulation.post_document(firm, peer, document), QUEUED);
        }
        simulation.run_for(2 * MINUTE);
        assert_eq!(list_numbers(&simulation, firm)[2..], ["INV-0417", "P"]);
        assert_eq!(list_refused_numbers(&simulation, firm), [""; 0]);
        assert_eq!(simulation.get_view(firm, peer).pending_count, 0);
    }
}

#[test]
fn queued_payment_of_an_earlier_kind_ends_no_announcement_that_it_does_not_name() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        for number in ["A", "B"] {
            assert_eq!(simulation.post_document(firm, peer, build_invoice(number, CENT)), SAVED);
        }
        let announcement = DocumentBody::Hold { amount: CENT, reason: HoldReason::Payment, invoices: vec!["B".into()] };
        assert_eq!(simulation.post_document(peer, firm, build_document("T", announcement)), SAVED);
        restart_alone(&mut simulation, firm, CrashKind::Kill);
        let payment = DocumentBody::Payment { amount: CENT, invoices: Vec::new(), announcement: None };
        assert_eq!(simulation.post_document(firm, peer, build_document("cash", payment)), QUEUED);
        simulation.run_for(2 * MINUTE);
        let view = simulation.get_view(peer, firm);
        assert_eq!([view.record.state.get_debt(view.side), view.record.state.get_held_amount(view.side)], [CENT; 2]);
    }
}

/// Restarts `firm` with its outbox paused, as after a restore, and waits for its peer, which is down.
fn restart_paused(simulation: &mut Simulation, firm: u32) {
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
    simulation.run_for(2 * SECOND);
    let now = simulation.get_time();
    simulation.update_node(firm, |node| node.enter_restored_mode(now));
    simulation.run_for(2 * MINUTE);
}

fn confirm_restore(simulation: &mut Simulation, firm: u32) {
    simulation.confirm_restore(firm);
    simulation.run_for(MINUTE);
}

#[test]
fn paused_change_of_a_backup_does_not_override_a_later_one() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        let build_change = |number, setting| build_document(number, DocumentBody::Amend(vec![setting]));
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), MINUTE);
        simulation.run_for(SECOND);
        for change in [build_change("old", Setting::GrantedLimit(DEBT)), build_change("other", Setting::DelayHours(1))]
        {
            assert_eq!(simulation.post_document(firm, peer, change), QUEUED);
        }
        restart_paused(&mut simulation, firm);
        assert_eq!(simulation.post_document(firm, peer, build_change("new", Setting::GrantedLimit(CENT))), SAVED);
        confirm_restore(&mut simulation, firm);
        assert_eq!(list_numbers(&simulation, firm)[2..], ["new", "other"]);
        assert_eq!(list_refused_numbers(&simulation, firm), ["old"]);
    }
}

#[test]
fn paused_change_keeps_the_settings_that_a_later_one_lacks() {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), MINUTE);
    simulation.run_for(SECOND);
    let settings = vec![Setting::GrantedLimit(DEBT), Setting::DelayHours(1)];
    assert_eq!(simulation.post_document(firm, peer, build_document("old", DocumentBody::Amend(settings))), QUEUED);
    restart_paused(&mut simulation, firm);
    let change = build_document("new", DocumentBody::Amend(vec![Setting::GrantedLimit(CENT)]));
    assert_eq!(simulation.post_document(firm, peer, change), SAVED);
    confirm_restore(&mut simulation, firm);
    let party = &simulation.get_view(firm, peer).record.state.parties[Side::Follower];
    assert_eq!((party.terms.granted_limit, party.set_off.delay_hours), (CENT, 1));
}

#[test]
fn paused_document_in_the_tail_waits_unless_the_follower_has_it() {
    for has_arrived in [false, true] {
        let (mut simulation, firm, peer) = build_pair(Side::Sequencer);
        let sender = if has_arrived { peer } else { firm };
        simulation.withhold_messages(sender, |_, message| matches!(message, Message::Ledger(_)));
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", CENT)), QUEUED);
        simulation.set_interceptor(sender, None);
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), MINUTE);
        restart_paused(&mut simulation, firm);
        assert!(simulation.get_view(firm, peer).is_synced);
        assert_eq!(simulation.get_debt(peer, firm) == CENT, has_arrived);
        confirm_restore(&mut simulation, firm);
        assert_eq!(simulation.assert_promises(&[]).invoice_count, 1);
    }
}

#[test]
fn lift_stays_whole_whichever_of_its_entries_is_dropped_with_a_paused_document() {
    for (position, step_count) in (0..4).flat_map(|position| (0..10).map(move |count| (position, count))) {
        let mut ring = Ring::start(4, Options::default());
        let [first, second] = [ring.get_firm(position), ring.get_firm(position + 1)];
        let simulation = &mut ring.simulation;
        let is_sequencer = simulation.get_view(first, second).side == Side::Sequencer;
        let [firm, peer] = if is_sequencer { [first, second] } else { [second, first] };
        (0..step_count).for_each(|_| _ = simulation.run_step([firm]));
        simulation.withhold_messages(firm, move |to, message| to == peer && matches!(message, Message::Ledger(_)));
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", CENT)), QUEUED);
        simulation.set_interceptor(firm, None);
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), MINUTE);
        restart_paused(simulation, firm);
        assert_eq!(simulation.get_view(firm, peer).pending_count, 1);
        confirm_restore(simulation, firm);
        assert_eq!(simulation.assert_promises(&[]).invoice_count, 5);
    }
}

#[test]
fn documents_wait_with_their_invoice_for_the_opening_of_the_peer() {
    for firm in [0, 1] {
        let mut simulation = Simulation::new(2, Options { repeats_queued_documents: false, ..Options::default() });
        simulation.open_trustline([0, 1], [LIMIT; 2]);
        let hold = DocumentBody::Hold { amount: CENT, reason: HoldReason::Receivable, invoices: vec!["1".into()] };
        let documents = [build_invoice("1", DEBT), build_payment("2", CENT, &["1"]), build_document("3", hold)];
        let _ = submit_batch(&mut simulation, firm, documents);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, firm)[2..], ["1", "2", "3"]);
    }
}

#[test]
fn document_of_a_dropped_tail_is_not_sent_without_its_owner() {
    let (mut simulation, firm, peer) = build_pair(Side::Sequencer);
    let first_backup = simulation.take_backup(firm);
    simulation.withhold_messages(firm, |_, message| matches!(message, Message::Ledger(_)));
    simulation.submit(simulation.get_time(), firm, peer, build_invoice("lost", CENT));
    simulation.run_for(SECOND);
    // This disk has the invoice only in its tail.
    let second_backup = simulation.take_backup(firm);
    simulation.run_for(2 * SECOND);
    simulation.set_interceptor(firm, None);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(first_backup)), SECOND);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("replacement", CENT)), SAVED);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(second_backup)), SECOND);
    simulation.assert_promises(&[]);
    assert_eq!(list_numbers(&simulation, firm)[2..], ["replacement"]);
    assert_eq!(list_refused_numbers(&simulation, firm), ["lost"]);
}

#[test]
fn full_outbox_answers_the_repeat_of_a_saved_invoice() {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("saved", CENT)), SAVED);
    simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 10 * MINUTE);
    simulation.run_for(SECOND);
    for number in 0..100_000 {
        simulation.submit(simulation.get_time(), firm, peer, build_invoice(number, CENT));
    }
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_view(firm, peer).pending_count, 100_000);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("saved", CENT)), ALREADY_SAVED);
}

/// Returns a ring whose first edge stays reserved, with that edge's creditor and debtor.
fn stall_first_edge(seed: u64) -> (Ring, u32, u32) {
    let mut ring = Ring::start(4, Options { seed, ..Options::default() });
    (0..2).for_each(|position| ring.drop_signals(position));
    ring.run_until_reserved(0);
    let (creditor, debtor) = (ring.get_firm(0), ring.get_firm(1));
    (ring, creditor, debtor)
}

#[test]
fn blocked_invoice_is_saved_once_a_counterclaim_makes_it_fit() {
    for seed in 0..4 {
        let (Ring { mut simulation, .. }, creditor, debtor) = stall_first_edge(seed);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("blocked", LIMIT - DEBT + CENT)), QUEUED);
        assert_eq!(simulation.post_document(debtor, creditor, build_invoice("counterclaim", CENT)), SAVED);
        simulation.run_for(SECOND);
        assert_eq!(simulation.get_view(creditor, debtor).record.state.reservations.len(), 1);
        assert_eq!(simulation.get_debt(debtor, creditor), LIMIT);
    }
}

#[test]
fn release_waits_for_its_blocked_hold() {
    for seed in 0..4 {
        let (mut ring, creditor, debtor) = stall_first_edge(seed);
        let simulation = &mut ring.simulation;
        stop_corrections(simulation, creditor, debtor);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("new", CENT)), SAVED);
        let release = build_document("H", DocumentBody::Release(ReleaseTarget::Hold));
        for document in [build_hold("H", DEBT + CENT, HoldReason::Dispute), release] {
            assert_eq!(simulation.post_document(debtor, creditor, document), QUEUED);
        }
        ring.restore_signals();
        ring.simulation.assert_promises(&[]);
        let view = ring.simulation.get_view(debtor, creditor);
        assert_eq!(view.record.state.get_held_amount(view.side), Amount::ZERO);
    }
}

#[test]
fn reservation_names_the_peer_that_has_not_answered_the_offer() {
    for seed in 0..4 {
        let mut ring = Ring::start(4, Options { seed, ..Options::default() });
        let (firm, paused_firm) = (ring.get_firm(1), ring.get_firm(2));
        ring.simulation.start_fault(FaultKind::Pause(paused_firm), MINUTE);
        ring.run_until_received(1);
        let simulation = &ring.simulation;
        let reservations = simulation.get_node(firm).unwrap().list_reservations(simulation.get_time());
        assert_eq!(Some(reservations[0].awaited_link), simulation.get_link(firm, paused_firm));
    }
}

#[test]
fn release_has_no_effect_only_when_both_ends_have_the_entry_that_ended_its_hold() {
    for (side, reason) in Side::ALL
        .into_iter()
        .flat_map(|side| [HoldReason::Dispute, HoldReason::Receivable].map(|reason| (side, reason)))
    {
        let (mut simulation, creditor, debtor) = build_pair(side);
        let holder = if reason.is_of_creditor() { creditor } else { debtor };
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
        assert_eq!(simulation.post_document(holder, 1 - holder, build_hold("H", DEBT, reason)), SAVED);
        let sequencer = if side == Side::Sequencer { creditor } else { debtor };
        simulation.start_fault(FaultKind::SlowDisk(sequencer, SECOND / 4), MINUTE);
        simulation.submit(simulation.get_time(), creditor, debtor, build_payment("P", DEBT, &["A"]));
        simulation.run_for(SECOND / 20);
        let release = build_document("H", DocumentBody::Release(ReleaseTarget::Hold));
        let reply = simulation.post_document(holder, 1 - holder, release);
        assert_eq!(reply, Reply::Answered(Err(Rejection::NoEffect.into())), "{side:?} {reason:?}");
        for firm in [creditor, debtor] {
            let link = simulation.get_link(firm, 1 - firm).unwrap();
            assert_eq!(simulation.get_disk(firm).read_entries(link, 1).count(), 5, "bug 147: {side:?} {reason:?}");
        }
        simulation.assert_promises(&[]);
    }
}
