//! Versions, clocks and instances on one connection.

use std::time::Duration;

use sinbrook_protocol::ledger::{Side, Violation};
use sinbrook_protocol::node::{DuplicateProof, InstanceCheck, NodeOptions, Output, PeerClearing};
use sinbrook_protocol::storage::StoredState;
use sinbrook_protocol::wire::{Frame, Message, Versions};
use sinbrook_protocol::{Amount, Identity, LinkId, Node, Signer, Time};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::dishonest_logs::EmptyArchive;
use crate::support::{DAY, DEBT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, add_loop, build_pair};

const LINK: LinkId = LinkId(0);

/// Runs a loop of three firms with clearing on, while `change` rewrites all messages between firms 0 and 1.
pub fn run_loop(change: impl Fn(&mut Message) + Send + 'static) -> Simulation {
    let mut simulation = Simulation::new(3, Options { repeats_queued_documents: false, ..Options::default() });
    let intercept = move |_, _: Direction, peer, frame: &mut Frame| {
        frame.messages.iter_mut().filter(|_| peer == 1).for_each(&change)
    };
    simulation.set_interceptor(0, Some(Box::new(intercept)));
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.switch_clearing(true);
    simulation.run_for(10 * MINUTE);
    simulation
}

/// Returns whether `firm`, which is 0 or 1, tells its owner that the other one has another version.
fn has_other_version(simulation: &Simulation, firm: u32) -> bool {
    let link = simulation.get_link(firm, 1 - firm).unwrap();
    simulation.get_node(firm).unwrap().get_peer_clearing(link) == Some(PeerClearing::OtherVersion)
}

#[test]
fn only_a_ledger_version_mismatch_stops_invoices() {
    for (versions, expected_reply, expected_debt) in [
        (Versions { ledger: 1..=10, lift: 1..=9, discovery: 1..=9 }, SAVED, Amount::ZERO),
        (Versions { discovery: 2..=2, ..Versions::SUPPORTED }, SAVED, DEBT),
        (Versions { discovery: 9..=9, ..Versions::SUPPORTED }, SAVED, DEBT),
        (Versions { lift: 9..=9, ..Versions::SUPPORTED }, SAVED, DEBT),
        (Versions { ledger: 2..=9, ..Versions::SUPPORTED }, QUEUED, DEBT),
        (Versions { ledger: 99..=99, ..Versions::SUPPORTED }, QUEUED, DEBT),
    ] {
        let mut simulation = run_loop(move |message| {
            if let Message::Hello(sent_versions) = message {
                sent_versions.clone_from(&versions);
            }
        });
        assert_eq!(simulation.get_debt(2, 1), expected_debt);
        for firm in [0, 1] {
            assert_eq!(simulation.post_document(firm, 1 - firm, build_invoice("later", Amount(1))), expected_reply);
            let violation = simulation.get_view(firm, 1 - firm).violation;
            assert_eq!(violation.is_some_and(|text| text.contains("upgrade")), expected_reply == QUEUED);
            assert_eq!(has_other_version(&simulation, firm), (&expected_reply, expected_debt) == (&SAVED, DEBT));
        }
    }
}

#[test]
fn both_ends_store_the_highest_common_ledger_version() {
    for (ledger, expected_version) in [(2..=10, 10), (2..=99, 11)] {
        let mut simulation = run_loop(move |message| {
            if let Message::Hello(versions) = message {
                versions.ledger.clone_from(&ledger);
            }
        });
        simulation.start_fault(FaultKind::CutLink(0, 1), DAY);
        for firm in [0, 1] {
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
            simulation.run_for(MINUTE);
            assert_eq!(simulation.get_view(firm, 1 - firm).record.ledger_version, expected_version);
        }
    }
}

#[test]
fn unknown_messages_of_loop_detection_do_not_stop_invoices() {
    let mut simulation = run_loop(|message| {
        if let Message::Discovery(_) = message {
            *message = Message::Unknown;
        }
    });
    assert!(simulation.is_idle());
    assert_eq!(simulation.get_debt(1, 0), DEBT);
    assert!([0, 1].into_iter().any(|firm| has_other_version(&simulation, firm)));
    for firm in [0, 1] {
        assert_eq!(simulation.post_document(firm, 1 - firm, build_invoice("later", Amount(1))), SAVED);
        assert_eq!(simulation.get_violation(firm, 1 - firm), None);
    }
}

#[test]
fn booking_times_are_right_once_the_follower_has_corrected_its_clock() {
    let step_microseconds = (3 * DAY).as_micros() as i64;
    for (is_frozen, issuer_side) in
        [false, true].into_iter().flat_map(|is_frozen| Side::ALL.map(|side| (is_frozen, side)))
    {
        let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
        if is_frozen {
            simulation.start_fault(FaultKind::Freeze(follower), 3 * DAY);
        } else {
            simulation.start_fault(FaultKind::ClockStep(follower, -step_microseconds), Duration::ZERO);
            simulation.start_fault(FaultKind::Crash(follower, CrashKind::Kill), 3 * DAY);
        }
        simulation.run_for(3 * DAY + MINUTE);
        simulation.post_document(sequencer, follower, build_invoice("before", Amount(1)));
        simulation.run_for(MINUTE);
        // An idle process does not wake when its clock is set, so it announces nothing.
        let hide_step = |_, _: Direction, _, frame: &mut Frame| frame.wall_clock_offset_seconds = 0;
        simulation.set_interceptor(follower, Some(Box::new(hide_step)));
        simulation.start_fault(FaultKind::ClockStep(follower, step_microseconds), Duration::ZERO);
        simulation.run_for(MINUTE);
        simulation.set_interceptor(follower, None);
        let issuer = if issuer_side == Side::Sequencer { sequencer } else { follower };
        assert_eq!(simulation.post_document(issuer, 1 - issuer, build_invoice("after", Amount(1))), SAVED);
        assert!(simulation.get_time() - simulation.get_view(follower, sequencer).record.state.booked_at < SECOND);
    }
}

#[test]
fn follower_without_its_disk_accepts_what_was_booked_while_both_clocks_were_ahead() {
    for (issuer_side, idle_time) in Side::ALL.into_iter().flat_map(|side| [(side, MINUTE), (side, 5 * DAY)]) {
        let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
        for firm in [follower, sequencer] {
            simulation.start_fault(FaultKind::WrongClock(firm, (400 * DAY).as_micros() as i64), idle_time + MINUTE);
        }
        simulation.run_for(idle_time);
        let issuer = if issuer_side == Side::Sequencer { sequencer } else { follower };
        assert_eq!(simulation.post_document(issuer, 1 - issuer, build_invoice("before", Amount(1))), SAVED);
        simulation.run_for(2 * MINUTE);
        simulation.start_fault(FaultKind::Crash(follower, CrashKind::EmptyDisk), SECOND);
        simulation.run_for(2 * MINUTE);
        assert_eq!(simulation.post_document(issuer, 1 - issuer, build_invoice("after", Amount(1))), SAVED);
    }
}

#[test]
fn follower_catches_up_while_its_clock_is_years_behind() {
    let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
    simulation.start_fault(FaultKind::WrongClock(follower, -((3000 * DAY).as_micros() as i64)), DAY);
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::EmptyDisk), SECOND);
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("1", Amount(1))), SAVED);
}

#[test]
fn follower_that_proposes_after_idle_days_catches_up_while_its_clock_is_years_behind() {
    let (mut simulation, follower, sequencer) = build_pair(Side::Follower);
    simulation.run_for(3 * DAY);
    simulation.start_fault(FaultKind::CutOneWay(sequencer, follower), 3 * SECOND);
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("1", Amount(1))), QUEUED);
    simulation.start_fault(FaultKind::WrongClock(follower, -((3000 * DAY).as_micros() as i64)), DAY);
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::PowerLoss), SECOND);
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("2", Amount(1))), SAVED);
}

/// The sequencer sleeps through its unlock delay, and wakes with a connection and a clock proof that are days old.
#[test]
fn follower_with_a_slow_clock_catches_up_on_the_unlock_of_a_sequencer_that_slept() {
    let mut ring = Ring::start(7, Options::default());
    ring.run_until_reserved(3);
    let [follower, sequencer, failed_firm] = [1, 2, 4].map(|position| ring.get_firm(position));
    let simulation = &mut ring.simulation;
    assert_eq!(simulation.get_view(follower, sequencer).side, Side::Follower);
    simulation.start_fault(FaultKind::Crash(failed_firm, CrashKind::Kill), 2 * DAY);
    simulation.run_for(Duration::from_millis(6_500));
    simulation.start_fault(FaultKind::Sleep(sequencer), 2 * DAY);
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::PowerLoss), 2 * DAY + MINUTE);
    simulation.start_fault(FaultKind::WrongClock(follower, -((1500 * DAY).as_micros() as i64)), 2 * DAY + 4 * MINUTE);
    simulation.run_for(2 * DAY + 3 * MINUTE);
    let was_synced = simulation.get_view(follower, sequencer).is_synced;
    simulation.run_for(2 * MINUTE);
    for view in [simulation.get_view(follower, sequencer), simulation.get_view(sequencer, follower)] {
        assert_eq!((view.is_synced, view.violation), (true, None));
    }
    assert!(was_synced, "bug 9601: the trustline syncs only after the follower's clock is corrected");
}

/// Starts run `run_index` of the firm with `key_byte`, which has one trustline with the firm with `peer_key_byte`.
fn start_instance(key_byte: u8, peer_key_byte: u8, run_index: u8) -> Node {
    let options = NodeOptions { seed: [run_index; 32], is_clearing_enabled: false };
    let signer = Box::new(Identity::from_seed([key_byte; 32]));
    let mut node = Node::new(Time(run_index.into()), options, signer, Box::new(EmptyArchive), StoredState::default());
    node.add_trustline(Identity::from_seed([peer_key_byte; 32]).get_public_key(), None);
    node
}

/// Returns a new peer that is connected to `connected`, and that `candidate` has just dialled.
fn start_challenge(connected: &mut Node, candidate: &Node) -> Node {
    let mut peer = start_instance(2, 1, 0);
    peer.handle_connected(Time(9), LINK, connected.get_instance());
    connected.handle_connected(Time(9), LINK, peer.get_instance());
    assert_eq!(peer.check_instance(LINK, connected.get_instance()), InstanceCheck::Admitted);
    assert_eq!(peer.check_instance(LINK, candidate.get_instance()), InstanceCheck::Pending);
    peer
}

fn deliver_frames(sender: &mut Node, receiver: &mut Node) {
    sender.advance(Time(9));
    while let Some(output) = sender.poll_output() {
        if let Output::Frame(_, frame) = output {
            receiver.handle_frame(Time(9), LINK, frame);
        }
    }
}

fn obtain_proof(connected: &mut Node, candidate: &Node) -> DuplicateProof {
    let mut peer = start_challenge(connected, candidate);
    deliver_frames(&mut peer, connected);
    deliver_frames(connected, &mut peer);
    assert_eq!([&peer, connected].map(|node| node.get_trustline(LINK).duplicate.unwrap().is_own_key), [false, true]);
    let InstanceCheck::Refused(proof) = peer.check_instance(LINK, candidate.get_instance()) else { panic!("no proof") };
    proof
}

#[test]
fn proof_stops_only_the_refused_instance() {
    let [mut original, copy, later_run] = [1, 2, 3].map(|run_index| start_instance(1, 2, run_index));
    let proof = obtain_proof(&mut original, &copy);
    assert_eq!([&original, &copy, &later_run].map(|node| node.is_duplicate(&proof)), [false, true, false]);
    assert_eq!(original.sign_duplicate_proof(original.get_instance()), None);
    let proof_of_neighbour = start_instance(2, 1, 0).sign_duplicate_proof(original.get_instance()).unwrap();
    assert!(!original.is_duplicate(&proof_of_neighbour));
}

#[test]
fn earlier_instance_keeps_running_when_both_are_refused() {
    let [mut earlier, mut later] = [1, 2].map(|run_index| start_instance(1, 2, run_index));
    let proof_against_earlier = obtain_proof(&mut later, &earlier);
    assert!(earlier.is_duplicate(&proof_against_earlier));
    assert!(later.is_duplicate(&obtain_proof(&mut earlier, &later)));
    assert!(!earlier.is_duplicate(&proof_against_earlier));
}

#[test]
fn earlier_instance_stops_if_it_answered_its_challenge_on_a_closed_connection() {
    let [mut earlier, mut later] = [1, 2].map(|run_index| start_instance(1, 2, run_index));
    deliver_frames(&mut start_challenge(&mut earlier, &later), &mut earlier);
    earlier.handle_disconnected(Time(9), LINK);
    assert!(earlier.is_duplicate(&obtain_proof(&mut later, &earlier)));
}

#[test]
fn new_instance_replaces_one_that_does_not_answer() {
    let [mut silent, restarted] = [1, 2].map(|run_index| start_instance(1, 2, run_index));
    let mut peer = start_challenge(&mut silent, &restarted);
    for (seconds, expected) in [(0, InstanceCheck::Pending), (5, InstanceCheck::Pending), (9, InstanceCheck::Admitted)]
    {
        peer.advance(Time(9) + seconds * SECOND);
        assert_eq!(peer.check_instance(LINK, restarted.get_instance()), expected);
    }
}

#[test]
fn peer_that_returns_to_an_earlier_release_gets_no_entry_that_it_cannot_decode() {
    for firm in [0, 1] {
        let mut simulation = run_loop(|_| ());
        let lower_version = |_, _: Direction, _, frame: &mut Frame| {
            for message in &mut frame.messages {
                if let Message::Hello(versions) = message {
                    versions.ledger = 6..=10;
                }
            }
        };
        simulation.set_interceptor(firm, Some(Box::new(lower_version)));
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
        simulation.run_for(MINUTE);
        let view = simulation.get_view(1 - firm, firm);
        assert_eq!((view.violation, view.is_synced), (Some(Violation::OLDER_RELEASE), false));
    }
}
