//! Trustlines whose connection has ledger version 6, as with a peer of release 0.4.0.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Side, WaitReason};
use sinbrook_protocol::node::PeerClearing;
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message};
use sinbrook_simulator::simulator::{Direction, FaultKind, Options, Simulation, build_invoice};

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
