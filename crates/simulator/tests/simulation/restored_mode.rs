//! A peer proves that a disk is old, and the node then does nothing that a lost decision could forbid.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Head, Side, SignedHead};
use sinbrook_protocol::wire::{LedgerMessage, Message};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::support::{DEBT, HOUR, LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt};
use crate::trustlines::{CENT, sweep_steps};

/// Returns three firms whose owners confirm no restore by themselves. The first firm has `side` with the second.
fn build_triangle(side: Side) -> (Simulation, [u32; 3]) {
    let options = Options { repeats_queued_documents: false, confirms_restores: false, ..Options::default() };
    let mut simulation = Simulation::new(3, options);
    [[0, 1], [1, 2], [2, 0]].into_iter().for_each(|firms| simulation.open_trustline(firms, [LIMIT; 2]));
    simulation.run_for(MINUTE);
    let firm = u32::from(simulation.get_view(0, 1).side != side);
    (simulation, [firm, 1 - firm, 2])
}

fn is_restored(simulation: &Simulation, firm: u32) -> bool {
    simulation.get_node(firm).unwrap().is_restored()
}

/// Makes `firm` lose one invoice of each of `peers`. Its old disk has a queued invoice for firm 2.
fn lose_invoices(simulation: &mut Simulation, firm: u32, peers: &[u32]) {
    simulation.start_fault(FaultKind::Crash(2, CrashKind::Kill), MINUTE);
    simulation.run_for(SECOND);
    assert_eq!(simulation.post_document(firm, 2, build_invoice("queued", CENT)), QUEUED);
    let backup = simulation.take_backup(firm);
    let link = simulation.get_link(firm, 2).unwrap();
    simulation.update_node(firm, |node| {
        let position = node.list_outbox(link).next().unwrap().position;
        node.withdraw_document(link, position, false).unwrap();
    });
    for &peer in peers {
        simulation.run_for(if peer == 2 { 2 * MINUTE } else { SECOND });
        assert_eq!(simulation.post_document(peer, firm, build_invoice("lost", CENT)), SAVED);
    }
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
}

#[test]
fn old_disk_sets_nothing_off_and_sends_no_old_document_until_its_owner_confirms() {
    for side in Side::ALL {
        let (mut simulation, firms @ [firm, peer, third]) = build_triangle(side);
        lose_invoices(&mut simulation, firm, &[peer]);
        simulation.run_for(2 * MINUTE);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
        simulation.switch_clearing(true);
        simulation.run_for(2 * MINUTE);
        for (creditor, debtor) in [(firm, peer), (peer, third), (third, firm)] {
            assert_eq!(simulation.post_document(creditor, debtor, build_invoice("loop", DEBT)), SAVED);
        }
        simulation.run_for(HOUR);
        assert_eq!(firms.map(|firm| is_restored(&simulation, firm)), [true, false, false]);
        assert!(simulation.get_view(firm, peer).record.state.may_have_mutual_claims());
        assert_eq!((simulation.get_debt(firm, third), simulation.get_view(firm, third).pending_count), (DEBT, 1));
        simulation.confirm_restore(firm);
        simulation.assert_promises(&[]);
        assert!(!simulation.get_view(firm, peer).record.state.may_have_mutual_claims());
        assert_eq!(simulation.get_debt(firm, third), Amount::ZERO, "{side:?}");
    }
}

#[test]
fn no_crash_during_the_catch_up_loses_the_proof() {
    for side in Side::ALL {
        let restart_old_disk = || {
            let (mut simulation, [firm, peer, _]) = build_triangle(side);
            lose_invoices(&mut simulation, firm, &[peer]);
            simulation.run_until(simulation.get_time().shift(1) + SECOND);
            (simulation, firm)
        };
        sweep_steps(restart_old_disk, |simulation, firm| {
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
            simulation.run_for(5 * MINUTE);
            assert!(is_restored(simulation, firm), "{side:?}");
            simulation.confirm_restore(firm);
        });
    }
}

#[test]
fn peer_that_returns_after_the_confirmation_proves_no_new_loss() {
    for side in Side::ALL {
        let (mut simulation, [firm, peer, third]) = build_triangle(side);
        lose_invoices(&mut simulation, firm, &[peer, third]);
        simulation.start_fault(FaultKind::CutLink(firm, peer), HOUR);
        simulation.run_for(5 * MINUTE);
        assert!(is_restored(&simulation, firm));
        simulation.confirm_restore(firm);
        simulation.assert_promises(&[]);
        assert!(!is_restored(&simulation, firm), "{side:?}");
    }
}

#[test]
fn notice_without_the_own_signature_of_a_longer_log_proves_nothing() {
    for is_forged in [false, true] {
        let (mut simulation, [follower, sequencer, _]) = build_triangle(Side::Follower);
        let signed = simulation.get_view(sequencer, follower).record.peer_head.unwrap();
        let head = Head { entry_count: signed.head.entry_count + u64::from(is_forged), ..signed.head };
        let is_synced = |_, message: &Message| {
            matches!(message, Message::Ledger(LedgerMessage::Synced { .. }) | Message::Clearing { .. })
        };
        simulation.withhold_messages(sequencer, is_synced);
        simulation.start_fault(FaultKind::Crash(follower, CrashKind::Kill), SECOND);
        simulation.run_for(SECOND + SECOND / 100);
        simulation.run_until_condition(MINUTE, |simulation| simulation.get_view(follower, sequencer).is_connected);
        simulation.run_for(SECOND / 10);
        let (now, link) = (simulation.get_time(), simulation.get_link(follower, sequencer).unwrap());
        simulation.update_node(follower, |node| node.handle_credential(link, SignedHead { head, ..signed }));
        simulation.inject_messages(now, sequencer, follower, vec![LedgerMessage::RolledBack(now).into()]);
        simulation.run_for(SECOND);
        let view = simulation.get_view(follower, sequencer);
        assert!(view.is_connected && !view.has_caught_up && !is_restored(&simulation, follower));
    }
}
