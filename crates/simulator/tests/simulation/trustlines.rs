//! One trustline under lost disks, broken connections and full queues.

use std::ops::Range;
use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, Operation, Rejection, Side, Terms};
use sinbrook_protocol::node::{DocumentState, SubmitError};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Reply, Simulation, build_invoice};

use crate::invariants::{REST_TIMEOUT, has_resolved_all};
use crate::support::{LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, build_pair, is_refusal};

pub const CENT: Amount = Amount(1);

/// Makes both firms send one invoice for each of `numbers`.
fn send_invoices(simulation: &mut Simulation, numbers: Range<u32>) {
    for (number, firm) in numbers.flat_map(|number| [(number, 0), (number, 1)]) {
        simulation.submit(simulation.get_time(), firm, 1 - firm, build_invoice(number, CENT));
    }
}

pub fn list_numbers(simulation: &Simulation, firm: u32) -> Vec<String> {
    let (disk, link) = (simulation.get_disk(firm), simulation.get_link(firm, 1 - firm).unwrap());
    let get_number =
        |operation| if let Operation::Document(document) = operation { Some(document.number) } else { None };
    disk.read_entries(link, 1).filter_map(|stored| get_number(stored.entry.operation)).collect()
}

/// Calls `interrupt` after each step that the firm takes once `prepare` has returned, each time in a new run.
pub fn sweep_steps(prepare: impl Fn() -> (Simulation, u32), interrupt: impl Fn(&mut Simulation, u32)) {
    for step_count in 0.. {
        let (mut simulation, firm) = prepare();
        if !(0..step_count).all(|_| simulation.run_step([firm])) {
            return assert!(step_count > 2);
        }
        interrupt(&mut simulation, firm);
    }
}

#[test]
fn node_with_an_old_or_empty_disk_catches_up_before_it_appends() {
    for (side, is_empty) in Side::ALL.into_iter().flat_map(|side| [(side, false), (side, true)]) {
        let (mut simulation, firm, peer) = build_pair(side);
        send_invoices(&mut simulation, 0..100);
        simulation.run_for(Duration::from_millis(15));
        let backup = simulation.take_backup(firm);
        send_invoices(&mut simulation, 100..1000);
        simulation.run_for(Duration::from_hours(10));
        let history = list_numbers(&simulation, peer);

        let kind = if is_empty { CrashKind::EmptyDisk } else { CrashKind::OldDisk(backup) };
        simulation.start_fault(FaultKind::Crash(firm, kind), SECOND);
        simulation.start_fault(FaultKind::CutLink(firm, peer), 30 * SECOND);
        simulation.post_document(firm, peer, build_invoice("new", CENT));
        assert!(!simulation.get_view(firm, peer).has_caught_up || is_empty);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, firm), [history, vec!["new".into()]].concat());
    }
}

#[test]
fn catching_up_resumes_after_a_crash_or_disconnect_at_each_step() {
    for side in Side::ALL {
        let prepare = || {
            let (mut simulation, firm, _) = build_pair(side);
            send_invoices(&mut simulation, 0..200);
            simulation.run_until_idle(REST_TIMEOUT);
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
            (simulation, firm)
        };
        let list_faults =
            |firm| [FaultKind::Crash(firm, CrashKind::PowerLoss), FaultKind::ResetConnection(firm, 1 - firm)];
        for index in 0..2 {
            sweep_steps(prepare, |simulation, firm| {
                simulation.start_fault(list_faults(firm)[index].clone(), SECOND);
                assert_eq!(simulation.assert_promises(&[]).invoice_count, 400);
            });
        }
    }
}

#[test]
fn invoice_is_saved_once_whichever_step_is_interrupted() {
    let interruptions: [fn(u32) -> Vec<FaultKind>; 5] = [
        |firm| vec![FaultKind::ResetConnection(firm, 1 - firm)],
        |firm| vec![FaultKind::CutOneWay(firm, 1 - firm)],
        |firm| vec![FaultKind::Crash(firm, CrashKind::Kill)],
        |firm| vec![FaultKind::Crash(firm, CrashKind::EmptyDisk)],
        |firm| vec![FaultKind::Crash(firm, CrashKind::PowerLoss), FaultKind::Crash(1 - firm, CrashKind::PowerLoss)],
    ];
    for (side, list_faults) in Side::ALL.into_iter().flat_map(|side| interruptions.map(|list| (side, list))) {
        let prepare = || {
            let (mut simulation, firm, _) = build_pair(side);
            send_invoices(&mut simulation, 0..1);
            (simulation, firm)
        };
        sweep_steps(prepare, |simulation, firm| {
            list_faults(firm).into_iter().for_each(|kind| simulation.start_fault(kind, 10 * SECOND));
            simulation.assert_promises(&[]);
            // The clients send their invoices again, as they must after a lost disk.
            for firm in [0, 1] {
                simulation.repeat_submission(simulation.get_time(), firm, 1);
            }
            assert_eq!(simulation.assert_promises(&[]).invoice_count, 2);
        });
    }
}

#[test]
fn nothing_is_answered_while_a_sync_hangs() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        simulation.start_fault(FaultKind::SlowDisk(firm, 100 * SECOND), 30 * SECOND);
        let index = simulation.submit(simulation.get_time(), firm, peer, build_invoice("own", CENT));
        assert_eq!(simulation.post_document(peer, firm, build_invoice("peer", CENT)), QUEUED);
        simulation.run_for(28 * SECOND);
        assert_eq!(simulation.get_submissions(firm)[index].reply, Reply::Pending);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), 10 * SECOND);
        assert_eq!(simulation.assert_promises(&[]).invoice_count, 2);
    }
}

#[test]
fn firms_on_one_machine_queue_for_its_disk() {
    for (firms_per_machine, expected_seconds) in [(1, 0), (2, 1)] {
        let mut simulation =
            Simulation::new(2, Options { firms_per_machine, sync_interval: SECOND, ..Options::default() });
        simulation.open_trustline([0, 1], [LIMIT; 2]);
        simulation.run_for(REST_TIMEOUT);
        // The follower's invoice needs one sync at each end.
        let (start, follower) = (simulation.get_time(), u32::from(simulation.get_view(0, 1).side == Side::Sequencer));
        assert_eq!(simulation.post_document(follower, 1 - follower, build_invoice("1", CENT)), SAVED);
        assert_eq!((simulation.get_time() - start).as_secs(), expected_seconds);
    }
}

#[test]
fn full_windows_in_both_directions_do_not_deadlock() {
    let (mut simulation, ..) = build_pair(Side::Sequencer);
    send_invoices(&mut simulation, 0..10_000);
    assert!(simulation.run_until_condition(SECOND, has_resolved_all));
    assert_eq!(simulation.assert_promises(&[]).invoice_count, 20_000);
}

#[test]
fn repeat_is_harmless_and_other_content_is_a_conflict() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", CENT)), SAVED);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
        let already_saved = Reply::Answered(Ok(DocumentState::AlreadySaved));
        let reply = simulation.post_document(firm, peer, build_invoice("1", CENT));
        assert!(reply == SAVED || reply == already_saved, "{reply:?}");
        let conflict = Reply::Answered(Err(Rejection::Conflict.into()));
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", LIMIT)), conflict);
        assert_eq!(simulation.get_debt(peer, firm), CENT);
    }
}

#[test]
fn repeat_of_a_saved_document_is_not_refused_while_a_conflict_is_pending() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", CENT)), SAVED);
        let conflict_index = simulation.submit(simulation.get_time(), firm, peer, build_invoice("1", LIMIT));
        simulation.run_for(simulation.get_options().link_delay);
        let reply = simulation.post_document(firm, peer, build_invoice("1", CENT));
        assert_eq!(reply, Reply::Answered(Ok(DocumentState::AlreadySaved)));
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        assert_eq!([firm, peer].map(|end| list_numbers(&simulation, end)), [["open", "open", "1"]; 2]);
        assert_eq!(simulation.get_debt(peer, firm), CENT);
        assert_eq!(simulation.get_violation(firm, peer), None);
        let conflict_reply = &simulation.get_submissions(firm)[conflict_index].reply;
        assert_eq!(*conflict_reply, Reply::Answered(Err(Rejection::Conflict.into())));
    }
}

#[test]
fn repeat_of_a_saved_document_is_not_refused_before_catching_up() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        let backup = simulation.take_backup(firm);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", CENT)), SAVED);
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 20 * SECOND);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
        simulation.run_for(2 * SECOND);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("1", LIMIT)), QUEUED);
        let reply = simulation.post_document(firm, peer, build_invoice("1", CENT));
        assert_eq!(reply, Reply::Answered(Err(SubmitError::CatchingUp)));
        simulation.run_until_idle(REST_TIMEOUT);
        let reply = simulation.post_document(firm, peer, build_invoice("1", CENT));
        assert_eq!(reply, Reply::Answered(Ok(DocumentState::AlreadySaved)));
    }
}

#[test]
fn limit_below_the_balance_stops_new_debt_but_not_repayment() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("all", LIMIT)), SAVED);
        assert!(is_refusal(&simulation.post_document(firm, peer, build_invoice("over", CENT))));
        let terms = Terms { granted_limit: Amount(100), accepted_limit: LIMIT, daily_approval_limit: None };
        let limit = Document { number: "lower".into(), body: DocumentBody::Limit(terms) };
        assert_eq!(simulation.post_document(firm, peer, limit), SAVED);
        assert_eq!(simulation.post_document(peer, firm, build_invoice("back", Amount(500))), SAVED);
        assert!(is_refusal(&simulation.post_document(firm, peer, build_invoice("again", CENT))));
        simulation.assert_promises(&[]);
    }
}

#[test]
fn saves_a_batch_that_spans_more_trustlines_than_one_advance_sends() {
    let peers = 1..=300;
    let mut simulation = Simulation::new(peers.end() + 1, Options::default());
    peers.clone().for_each(|peer| simulation.open_trustline([0, peer], [LIMIT; 2]));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    let indexes: Vec<_> =
        peers.map(|peer| simulation.submit(simulation.get_time(), 0, peer, build_invoice("batch", CENT))).collect();
    simulation.run_for(SECOND);
    assert!(indexes.into_iter().all(|index| simulation.get_submissions(0)[index].reply == SAVED));
    simulation.assert_promises(&[]);
}

#[test]
fn old_disk_sends_only_the_queued_documents_that_cannot_have_been_refused() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("first", LIMIT)), SAVED);
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 10 * SECOND);
        simulation.run_for(SECOND);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("refused", CENT)), QUEUED);
        let backup = simulation.take_backup(firm);
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.post_document(peer, firm, build_invoice("counterclaim", LIMIT)), SAVED);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("replacement", CENT)), SAVED);
        let history = list_numbers(&simulation, peer);

        simulation.start_fault(FaultKind::CutLink(firm, peer), 30 * SECOND);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("new", CENT)), QUEUED);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, firm), [history, vec!["new".into()]].concat());
        assert!(simulation.get_disk(firm).get_refusals()[0].rejection.to_string().contains("restored ledger"));
        assert_eq!(simulation.post_document(firm, peer, build_invoice("refused", CENT)), SAVED);
    }
}

#[test]
fn old_disk_sends_no_refused_document_after_the_clock_has_stepped_back() {
    for is_step_first in [false, true] {
        let (mut simulation, firm, peer) = build_pair(Side::Sequencer);
        assert_eq!(simulation.post_document(firm, peer, build_invoice("first", LIMIT)), SAVED);
        simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 10 * SECOND);
        for is_step in [is_step_first, !is_step_first] {
            simulation.run_for(SECOND);
            if is_step {
                simulation.start_fault(FaultKind::ClockStep(firm, -3_000_000_000), SECOND);
            } else {
                assert_eq!(simulation.post_document(firm, peer, build_invoice("refused", CENT)), QUEUED);
            }
        }
        let backup = simulation.take_backup(firm);
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.post_document(peer, firm, build_invoice("counterclaim", LIMIT)), SAVED);
        let history = list_numbers(&simulation, peer);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
        simulation.assert_promises(&[]);
        assert_eq!(list_numbers(&simulation, firm), history);
    }
}

#[test]
fn both_sides_catch_up_in_about_one_round_trip_for_each_window() {
    for side in Side::ALL {
        let (mut simulation, firm, peer) = build_pair(side);
        (0..10_000)
            .for_each(|index| _ = simulation.submit(simulation.get_time(), peer, firm, build_invoice(index, CENT)));
        simulation.run_for(MINUTE);
        simulation.set_extra_delay([firm, peer], SECOND / 2);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
        simulation.run_for(25 * SECOND);
        let view = simulation.get_view(firm, peer);
        assert_eq!((view.is_synced, view.record.state.head.entry_count), (true, 10_002), "{side:?}");
    }
}

#[test]
fn refusals_of_a_large_outbox_are_spread_over_transactions() {
    let (mut simulation, firm, peer) = build_pair(Side::Sequencer);
    simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), MINUTE);
    let time = simulation.get_time() + SECOND;
    (0..5_000).for_each(|index| _ = simulation.submit(time, firm, peer, build_invoice(index, LIMIT + CENT)));
    let count_refusals = |simulation: &Simulation| simulation.get_disk(firm).get_refusals().len();
    assert!(simulation.run_until_condition(2 * MINUTE, |simulation| count_refusals(simulation) > 0));
    assert!(count_refusals(&simulation) <= 512, "{} refusals", count_refusals(&simulation));
    simulation.assert_promises(&[]);
    assert_eq!(count_refusals(&simulation), 5_000);
}
