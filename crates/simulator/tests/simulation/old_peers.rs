//! Trustlines whose connection has ledger version 6, as with a peer of release 0.4.0.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Operation, Side, WaitReason};
use sinbrook_protocol::node::PeerClearing;
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::statements::build_statement;
use crate::support::{DEBT, MINUTE, QUEUED, SAVED, SimulationExt, add_loop};

/// Returns a loop of three firms with clearing on, in which firms 0 and 1 agree on ledger version 6.
fn build_old_loop(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(3, Options { seed, repeats_queued_documents: false, ..Options::default() });
    let mut has_reported_holds = false;
    let offer_version_6 = move |_, _: Direction, peer, frame: &mut Frame| {
        for message in frame.messages.iter_mut().filter(|_| peer == 1) {
            match message {
                Message::Hello(versions) => versions.ledger = 2..=6,
                Message::Ledger(LedgerMessage::WaitingHolds(holds)) => has_reported_holds = holds.0 == [true; 2],
                Message::Ledger(LedgerMessage::Hello(_)) => assert!(has_reported_holds, "the head precedes the holds"),
                Message::Ledger(LedgerMessage::Precedence(_)) => panic!("version 6 cannot decode {message:?}"),
                _ => {}
            }
        }
    };
    simulation.set_interceptor(0, Some(Box::new(offer_version_6)));
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.switch_clearing(true);
    simulation.run_for(10 * MINUTE);
    simulation
}

fn upgrade_peer(simulation: &mut Simulation) {
    simulation.set_interceptor(0, None);
    simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
    simulation.run_for(10 * MINUTE);
}

#[test]
fn documents_continue_and_set_offs_wait_until_the_peer_upgrades() {
    let mut sides = Vec::new();
    for seed in 0..4 {
        let mut simulation = build_old_loop(seed);
        assert_eq!(simulation.post_document(1, 0, build_invoice("opposite", Amount(100))), SAVED);
        simulation.run_for(10 * MINUTE);
        let view = simulation.get_view(0, 1);
        sides.push(view.side);
        assert!(simulation.is_idle() && view.record.state.may_have_mutual_claims());
        assert_eq!(simulation.get_debt(2, 1), DEBT);
        let peer_clearing = simulation.get_node(0).unwrap().get_peer_clearing(simulation.get_link(0, 1).unwrap());
        assert_eq!(peer_clearing, Some(PeerClearing::OtherVersion));
        upgrade_peer(&mut simulation);
        assert!(!simulation.get_view(0, 1).record.state.may_have_mutual_claims());
        assert_eq!(simulation.get_debt(2, 1), Amount(100));
    }
    assert!(Side::ALL.iter().all(|side| sides.contains(side)));
}

#[test]
fn statement_waits_for_the_upgrade_of_the_peer_and_blocks_no_plain_invoice() {
    for seed in 0..4 {
        let mut simulation = build_old_loop(seed);
        simulation.switch_clearing(false);
        let statement = build_statement("a", simulation.get_time().get_date(), [("loop", Amount(100))]).remove(0);
        assert_eq!(simulation.post_document(0, 1, statement), QUEUED);
        assert_eq!(simulation.post_document(0, 1, build_invoice("plain", Amount(1))), SAVED);
        let outbox = simulation.get_node(0).unwrap().list_outbox(simulation.get_link(0, 1).unwrap());
        let reasons = Vec::from_iter(outbox.map(|pending| (pending.reason, pending.can_withdraw)));
        assert_eq!(reasons, [(WaitReason::Upgrade, true)]);
        upgrade_peer(&mut simulation);
        assert_eq!(simulation.get_debt(1, 0), Amount(101));
    }
}

/// Such a peer takes an imported invoice only as a plain one, which its hold keeps out of the set-offs after the upgrade.
#[test]
fn kill_does_not_separate_an_invoice_from_its_hold() {
    let mut follower_count = 0;
    for seed in 0..4 {
        let mut simulation = build_old_loop(seed);
        simulation.switch_clearing(false);
        let is_hold = |_, message: &Message| matches!(message, Message::Ledger(LedgerMessage::Propose { operation: Operation::Document(document), .. }) if document.number == "hold");
        simulation.withhold_messages(1, is_hold);
        let body = DocumentBody::Hold {
            amount: Amount(7),
            reason: HoldReason::Unreconciled,
            invoices: vec!["imported".into()],
        };
        for document in [build_invoice("imported", Amount(7)), Document { number: "hold".into(), body }] {
            simulation.submit(simulation.get_time(), 1, 0, document);
        }
        simulation.run_for(Duration::from_millis(200));
        simulation.start_fault(FaultKind::Crash(1, CrashKind::Kill), MINUTE);
        simulation.run_for(Duration::from_secs(1));
        let view = simulation.get_view(0, 1);
        let is_queued = simulation.get_disk(1).get_outbox().any(|(_, document)| document.number == "hold");
        assert_eq!(simulation.get_debt(0, 1), Amount(7) - DEBT);
        assert!(is_queued || view.record.state.get_held_amount(view.side) == Amount(7), "seed {seed} loses the hold");
        follower_count += usize::from(view.side == Side::Sequencer);
    }
    assert!(follower_count > 0, "no seed makes the creditor the follower");
}
