//! The cut-off of provisional amounts, and the restores that it ends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sinbrook_protocol::ledger::{
    Authenticator, Direction, Document, DocumentBody, HoldReason, Operation, Outcome, Rejection, Reserve, Secret, Side,
    TrustlineState,
};
use sinbrook_protocol::wire::{LedgerMessage, Message};
use sinbrook_protocol::{Amount, Signer, Time};
use sinbrook_simulator::simulator::{CpuTimes, FaultKind, Options, START_TIME, Simulation, build_invoice};

use crate::slow_clocks::step_clock;
use crate::support::{DAY, DEBT, HOUR, LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, add_loop};

/// Returns a loop of three firms that a lift has cancelled at `time` after a midnight, and a debtor with `side` and its
/// creditor.
fn build_lifted_loop(side: Side, time: Duration) -> (Simulation, [u32; 2]) {
    let mut simulation = Simulation::new(3, Options { repeats_queued_documents: false, ..Options::default() });
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_until(START_TIME + time);
    simulation.switch_clearing(true);
    simulation.run_for(5 * MINUTE);
    let pairs = [[1, 0], [2, 1], [0, 2]];
    let pair =
        pairs.into_iter().find(|&[debtor, creditor]| simulation.get_view(debtor, creditor).side == side).unwrap();
    assert_eq!(get_provisional_amount(&simulation, pair), DEBT);
    (simulation, pair)
}

fn get_state(simulation: &Simulation, [firm, peer]: [u32; 2]) -> &TrustlineState {
    &simulation.get_view(firm, peer).record.state
}

fn get_provisional_amount(simulation: &Simulation, pair @ [debtor, creditor]: [u32; 2]) -> Amount {
    get_state(simulation, pair).get_provisional_amount(simulation.get_view(debtor, creditor).side)
}

fn cut_link(simulation: &mut Simulation, [firm, peer]: [u32; 2], duration: Duration) {
    simulation.start_fault(FaultKind::CutLink(firm, peer), duration);
    simulation.start_fault(FaultKind::ResetConnection(firm, peer), Duration::ZERO);
    simulation.run_for(SECOND);
}

#[test]
fn one_entry_makes_a_lift_final_at_the_first_midnight_at_which_it_is_an_hour_old() {
    for (side, (time, day_count)) in Side::ALL.into_iter().zip([(22 * HOUR, 1), (23 * HOUR + MINUTE, 2)]) {
        let (mut simulation, pair) = build_lifted_loop(side, time);
        let (cut_off, entry_count) = (START_TIME + day_count * DAY, get_state(&simulation, pair).head.entry_count);
        simulation.run_until(cut_off - SECOND);
        assert_eq!(get_provisional_amount(&simulation, pair), DEBT);
        simulation.run_for(3 * SECOND);
        assert_eq!(get_provisional_amount(&simulation, pair), Amount::ZERO);
        simulation.run_for(3 * DAY);
        assert_eq!(get_state(&simulation, pair).head.entry_count, entry_count + 1);
        assert!(simulation.get_last_frame_time() < cut_off + 5 * MINUTE);
        assert!((0..3).all(|firm| simulation.get_node(firm).unwrap().poll_timeout().is_none()));
    }
}

#[test]
fn cut_off_waits_for_the_slower_clock_without_repeating_its_proposal() {
    for side in Side::ALL {
        let (mut simulation, pair) = build_lifted_loop(side, HOUR);
        step_clock(&mut simulation, pair[0], -5);
        simulation.run_until(START_TIME + DAY + 3 * HOUR);
        assert_eq!(get_provisional_amount(&simulation, pair), DEBT, "{side:?}");
        simulation.run_for(2 * HOUR + MINUTE);
        assert_eq!(get_provisional_amount(&simulation, pair), Amount::ZERO, "{side:?}");
        let runs = (0..3).flat_map(|firm| simulation.get_statistics(firm));
        assert_eq!(runs.filter_map(|run| run.sent_messages.get("reject")).sum::<u64>(), 0);
    }
}

#[test]
fn queued_dispute_precedes_the_cut_off_which_precedes_new_reservations() {
    for side in Side::ALL {
        let (mut simulation, pair @ [debtor, creditor]) = build_lifted_loop(side, HOUR);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("later", LIMIT)), SAVED);
        simulation.run_for(SECOND);
        cut_link(&mut simulation, pair, DAY);
        let third = 3 - debtor - creditor;
        for (firm, peer) in [(debtor, third), (third, creditor)] {
            assert_eq!(simulation.post_document(firm, peer, build_invoice("later", DEBT)), SAVED);
        }
        let body = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Dispute, invoices: vec!["loop".into()] };
        assert_eq!(simulation.post_document(debtor, creditor, Document { number: "H".into(), body }), QUEUED);
        let first_sequence = get_state(&simulation, pair).head.entry_count + 1;
        simulation.assert_promises(&[]);
        let (disk, link) = (simulation.get_disk(debtor), simulation.get_link(debtor, creditor).unwrap());
        let operations = Vec::from_iter(disk.read_entries(link, first_sequence).map(|stored| stored.entry.operation));
        let is_ordered =
            matches!(operations[..], [Operation::Document(_), Operation::SetOff { .. }, Operation::Reserve(_), ..]);
        assert!(is_ordered, "{operations:?}");
        assert_eq!(get_state(&simulation, pair).get_held_amount(side), DEBT);
    }
}

/// Makes the `sequencer` receive a restore of `amount` from the `follower`, which sees no answer. Returns its rejection.
fn propose_restore(simulation: &mut Simulation, [follower, sequencer]: [u32; 2], amount: Amount) -> Option<Rejection> {
    let answers = simulation.withhold_messages(sequencer, move |peer, _| peer == follower);
    let reserve = Reserve::new(Secret([amount.0 as u8; 32]).get_lift_id(), amount, 0, 3);
    let operation = Operation::Reserve(Reserve { direction: Direction::Restore, ..reserve });
    let nonce = simulation.get_time().0 as u64;
    let message = LedgerMessage::Propose { nonce, authenticator: Authenticator([0; 16]), operation };
    simulation.inject_messages(simulation.get_time(), follower, sequencer, vec![message.into()]);
    simulation.run_for(SECOND / 10);
    let answer = answers.lock().unwrap().iter().find_map(|(_, message)| match message {
        Message::Ledger(LedgerMessage::Reject { rejection, .. }) => Some(Some(rejection.clone())),
        Message::Ledger(LedgerMessage::Entries { .. }) => Some(None),
        _ => None,
    });
    answer.expect("the sequencer answers")
}

#[test]
fn sequencer_refuses_a_restore_from_its_own_cut_off_on() {
    for (time, expected) in [(19 * HOUR - MINUTE, None), (19 * HOUR + MINUTE, Some(Rejection::Blocked))] {
        let (mut simulation, pair) = build_lifted_loop(Side::Follower, HOUR);
        // The booking times follow the slower clock, so the log alone would allow the restore.
        step_clock(&mut simulation, pair[1], 5);
        simulation.run_until(START_TIME + time);
        assert_eq!(propose_restore(&mut simulation, pair, DEBT), expected);
    }
}

#[test]
fn invoice_that_waits_for_a_restore_precedes_further_restores() {
    for (amount, expected) in [(Amount(1), None), (LIMIT, Some(Rejection::Blocked))] {
        let (mut simulation, pair @ [debtor, creditor]) = build_lifted_loop(Side::Follower, HOUR);
        assert_eq!(propose_restore(&mut simulation, pair, Amount(1)), None);
        simulation.submit(Time::default(), creditor, debtor, build_invoice("near the limit", amount));
        simulation.run_for(SECOND / 10);
        assert_eq!(propose_restore(&mut simulation, pair, Amount(2)), expected);
    }
}

/// Lets a longer loop restore a lifted debt of the sequencer, half an hour before its cut-off. Runs `act` with the follower
/// and the sequencer while that reservation is in flight, and returns whether it commits.
fn is_delayed_restore_committed(act: fn(&mut Simulation, [u32; 2])) -> bool {
    let mut simulation = Simulation::new(4, Options { repeats_queued_documents: false, ..Options::default() });
    let mut firms = [0, 1, 2, 3];
    firms.sort_by_key(|&firm| simulation.get_signer(firm).get_public_key());
    let [sequencer, second, follower, fourth] = firms;
    add_loop(&mut simulation, &[sequencer, second, follower]);
    simulation.switch_clearing(true);
    simulation.run_until(START_TIME + DAY - 30 * MINUTE);
    let is_started = AtomicBool::new(false);
    let withheld = simulation.withhold_messages(sequencer, move |peer, message| {
        let has_entries = matches!(message, Message::Ledger(LedgerMessage::Entries { .. }));
        let is_rejection = matches!(message, Message::Ledger(LedgerMessage::Reject { .. }));
        peer == follower && !is_rejection && (is_started.fetch_or(has_entries, Ordering::Relaxed) || has_entries)
    });
    for (creditor, debtor) in [(follower, fourth), (fourth, sequencer)] {
        simulation.open_trustline([creditor, debtor], [LIMIT; 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("loop", DEBT));
    }
    let first_sequence = get_state(&simulation, [follower, sequencer]).head.entry_count + 1;
    assert!(simulation.run_until_condition(20 * MINUTE, |_| !withheld.lock().unwrap().is_empty()), "no restore starts");
    act(&mut simulation, [follower, sequencer]);
    simulation.run_for(SECOND / 20);
    simulation.set_interceptor(sequencer, None);
    let messages = withheld.lock().unwrap().drain(..).map(|(_, message)| message).collect();
    simulation.inject_messages(simulation.get_time(), sequencer, follower, messages);
    simulation.assert_promises(&[]);
    let (disk, link) = (simulation.get_disk(follower), simulation.get_link(follower, sequencer).unwrap());
    let operations = Vec::from_iter(disk.read_entries(link, first_sequence).map(|stored| stored.entry.operation));
    let [Operation::Reserve(Reserve { direction: Direction::Restore, .. }), Operation::Settle(settle), ..] =
        &operations[..]
    else {
        panic!("{operations:?}")
    };
    settle.outcome != Outcome::Aborted
}

#[test]
fn follower_aborts_a_restore_after_its_own_cut_off_or_beside_its_blocked_invoice() {
    assert!(is_delayed_restore_committed(|_, _| {}));
    assert!(!is_delayed_restore_committed(|simulation, [follower, _]| {
        simulation.start_fault(FaultKind::ClockStep(follower, HOUR.as_micros() as i64), Duration::ZERO)
    }));
    assert!(!is_delayed_restore_committed(|simulation, [follower, sequencer]| {
        simulation.submit(Time::default(), follower, sequencer, build_invoice("near the limit", LIMIT));
    }));
}

#[test]
fn nodes_of_a_busy_host_spread_the_cut_off_over_at_most_half_a_minute() {
    for (firms_per_machine, is_spread) in [(1, false), (90, true)] {
        let cpu_times = CpuTimes { turn: Duration::from_micros(100), ..CpuTimes::default() };
        let options = Options { firms_per_machine, cores_per_machine: 1, cpu_times, ..Options::default() };
        let mut simulation = Simulation::new(90, options);
        (0..30).for_each(|index| add_loop(&mut simulation, &[3 * index, 3 * index + 1, 3 * index + 2]));
        simulation.switch_clearing(true);
        let cut_off = Time((START_TIME.0 / DAY.as_micros() as i64 + 1) * DAY.as_micros() as i64);
        let [before, after_one_second, after_spread] = [cut_off.shift(-1), cut_off + SECOND, cut_off + 31 * SECOND]
            .map(|time| {
                simulation.run_until(time);
                let pairs = (0..30).flat_map(|index| [[3 * index, 3 * index + 1], [3 * index + 1, 3 * index]]);
                pairs.filter(|&pair| get_provisional_amount(&simulation, pair) > Amount::ZERO).count()
            });
        assert_eq!((before, after_one_second > 0, after_spread), (30, is_spread, 0));
    }
}
