//! Lifts that follow each other on the same edges, so that each defers its end until the next.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason};
use sinbrook_protocol::wire::{Frame, Message, Signal};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, LONG_OUTAGE, SAVED, SECOND, SimulationExt};

/// Firms 0 to this one form a corridor, in which each owes the previous one. All loops pass through it.
const LAST_FIRM: u32 = 5;

/// Returns a clearing network whose corridor is on `loop_count` loops of [`DEBT`]. Each debt equals its limit.
fn start_corridor(seed: u64, loop_count: u32) -> Simulation {
    let options = Options { seed, repeats_queued_documents: false, ..Options::default() };
    let mut simulation = Simulation::new(LAST_FIRM + 1 + loop_count, options);
    let corridor = (0..LAST_FIRM).map(|firm| (firm, firm + 1, Amount(DEBT.0 * i64::from(loop_count))));
    let branches = (LAST_FIRM + 1..=LAST_FIRM + loop_count).flat_map(|firm| [(LAST_FIRM, firm, DEBT), (firm, 0, DEBT)]);
    for (creditor, debtor, amount) in corridor.chain(branches) {
        simulation.open_trustline([creditor, debtor], [amount; 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("loop", amount));
    }
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation.switch_clearing(true);
    simulation
}

/// Returns a corridor whose first lift has just committed at every firm, and whose other loops make no progress.
fn commit_first_lift(seed: u64) -> Simulation {
    let mut simulation = start_corridor(seed, 8);
    let has_lift = |simulation: &Simulation| simulation.get_statistics(0).any(|run| run.open_lift_count > 0);
    assert!(simulation.run_until_condition(REST_TIMEOUT, has_lift));
    simulation.withhold_messages(LAST_FIRM, |_, message| message.get_kind() == "claim");
    // A lift that has been slow is deferred for the longest time.
    let is_reserved = |simulation: &Simulation| {
        (0..=LAST_FIRM).all(|firm| simulation.get_statistics(firm).any(|run| run.open_lift_count > 0))
    };
    assert!(simulation.run_until_condition(REST_TIMEOUT, is_reserved));
    for firm in 0..simulation.get_firm_count() {
        simulation.start_fault(FaultKind::Partition([firm].into()), 3 * SECOND / 2);
    }
    let has_committed = |simulation: &Simulation| {
        (0..=LAST_FIRM).all(|firm| simulation.get_statistics(firm).any(|run| run.committed_lift_count > 0))
    };
    assert!(simulation.run_until_condition(REST_TIMEOUT, has_committed));
    simulation.run_for(SECOND / 10);
    simulation
}

fn count_open_edges(simulation: &Simulation) -> usize {
    let has_reservation = |firm, peer| !simulation.get_view(firm, peer).record.state.reservations.is_empty();
    (0..LAST_FIRM).filter(|&firm| has_reservation(firm, firm + 1) || has_reservation(firm + 1, firm)).count()
}

#[test]
fn deferred_commit_is_shown_at_both_ends_within_four_seconds() {
    for seed in 0..8 {
        let mut simulation = commit_first_lift(seed);
        assert_eq!(count_open_edges(&simulation), LAST_FIRM as usize, "seed {seed} defers nothing");
        simulation.run_for(4 * SECOND);
        assert_eq!(count_open_edges(&simulation), 0, "seed {seed}");
    }
}

#[test]
fn document_that_needs_a_deferred_commit_ends_the_deferral() {
    /// Three round trips, with their syncs.
    const MAX_LATENCY: Duration = Duration::from_millis(90);
    let hold = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: Vec::new() };
    for (seed, creditor) in (0..4).flat_map(|seed| (0..LAST_FIRM).map(move |creditor| (seed, creditor))) {
        for (firm, peer, document) in [
            (creditor, creditor + 1, build_invoice("needs the credit", DEBT)),
            (creditor + 1, creditor, Document { number: "1".into(), body: hold.clone() }),
        ] {
            let mut simulation = commit_first_lift(seed);
            let start = simulation.get_time();
            assert_eq!(simulation.post_document(firm, peer, document), SAVED);
            assert!(simulation.get_time() - start <= MAX_LATENCY, "seed {seed}: {:?}", simulation.get_time() - start);
        }
    }
}

#[test]
fn shutdown_does_not_wait_for_a_deferred_commit() {
    for (seed, firm) in (0..4).flat_map(|seed| (1..LAST_FIRM).map(move |firm| (seed, firm))) {
        let mut simulation = commit_first_lift(seed);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Shutdown), LONG_OUTAGE);
        simulation.run_for(SECOND / 5);
        let reservations = simulation.get_node(firm).map(|node| node.list_reservations(simulation.get_time()));
        assert_eq!(reservations, None, "seed {seed}, firm {firm}");
        for peer in [firm - 1, firm + 1] {
            assert!(simulation.get_view(peer, firm).record.state.reservations.is_empty(), "seed {seed}, firm {firm}");
        }
    }
}

#[test]
fn clock_that_jumps_far_ahead_books_no_deferred_commit() {
    for (seed, firm) in (0..4).flat_map(|seed| (0..=LAST_FIRM).map(move |firm| (seed, firm))) {
        let mut simulation = commit_first_lift(seed);
        simulation.start_fault(FaultKind::WrongClock(firm, LONG_OUTAGE.as_micros() as i64), 5 * SECOND);
        simulation.run_for(10 * SECOND);
        assert_eq!(count_open_edges(&simulation), 0, "seed {seed}, firm {firm}");
    }
}

#[test]
fn fault_at_each_step_of_consecutive_lifts_splits_nobody() {
    let cases = Vec::from_iter((0..=LAST_FIRM).flat_map(|firm| (0..4).map(move |fault_index| (firm, fault_index))));
    cases.into_par_iter().for_each(|(firm, fault_index)| {
        for step_count in 0.. {
            let mut simulation = start_corridor(step_count % 3, 3);
            let has_lift = |simulation: &Simulation| simulation.get_statistics(firm).any(|run| run.open_lift_count > 0);
            assert!(simulation.run_until_condition(REST_TIMEOUT, has_lift));
            let backup = simulation.take_backup(firm);
            if !(0..step_count).all(|_| simulation.run_step([firm])) || simulation.get_total_debt() == Amount::ZERO {
                return assert!(step_count > 10);
            }
            let crash_kinds = [CrashKind::PowerLoss, CrashKind::EmptyDisk, CrashKind::OldDisk(backup)];
            let kind =
                crash_kinds.get(fault_index).map_or(FaultKind::Pause(firm), |&kind| FaultKind::Crash(firm, kind));
            simulation.start_fault(kind, if step_count % 2 == 0 { SECOND } else { LONG_OUTAGE });
            assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO, "{:?}", simulation.get_faults());
        }
    });
}

#[test]
fn consecutive_lifts_share_their_signatures_and_frames() {
    const LOOP_COUNT: u32 = 20;
    let mut simulation = start_corridor(1, LOOP_COUNT);
    // The signed heads, and the frames with nothing but the end of a commit or an acknowledgement.
    let counts = Arc::new(Mutex::new((0, 0)));
    for firm in 0..=LAST_FIRM {
        let counts = Arc::clone(&counts);
        let count_frame = move |_, direction, peer, frame: &mut Frame| {
            if direction == Direction::Outgoing && peer <= LAST_FIRM {
                let is_signed = |message: &&Message| ["entries", "acknowledge"].contains(&message.get_kind());
                let is_verdict = |message: &&Message| matches!(message, Message::Lift(_, Signal::Decided(..)));
                let mut counts = counts.lock().unwrap();
                counts.0 += frame.messages.iter().filter(is_signed).count() as u32;
                counts.1 += u32::from(frame.messages.iter().all(|message| is_signed(&message) || is_verdict(&message)));
            }
        };
        simulation.set_interceptor(firm, Some(Box::new(count_frame)));
    }
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    let ((signature_count, frame_count), hop_count) = (*counts.lock().unwrap(), LOOP_COUNT * LAST_FIRM);
    assert!(signature_count <= 2 * hop_count && frame_count <= 3 * hop_count, "{signature_count}, {frame_count}");
}
