//! A follower with an old disk, whose sequencer reports a rollback only at the end of the catch-up.

use std::time::Duration;

use sinbrook_protocol::ledger::{Document, DocumentBody, Side};
use sinbrook_testnet::simulator::{CrashKind, FaultKind, Simulation, build_invoice};

use crate::support::{LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, build_pair, offer_ledger_version_3};
use crate::trustlines::{CENT, list_numbers, sweep_steps};

/// Returns a follower that has just restarted with a disk whose queued invoice was refused since.
fn restart_old_follower() -> (Simulation, u32) {
    let (mut simulation, firm, peer) = build_pair(Side::Follower);
    offer_ledger_version_3(&mut simulation, peer);
    simulation.start_fault(FaultKind::ResetConnection(firm, peer), SECOND);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("first", LIMIT)), SAVED);
    simulation.start_fault(FaultKind::Crash(peer, CrashKind::Kill), 10 * SECOND);
    simulation.run_for(SECOND);
    assert_eq!(simulation.post_document(firm, peer, build_invoice("refused", CENT)), QUEUED);
    let backup = simulation.take_backup(firm);
    simulation.run_for(MINUTE);
    let body = DocumentBody::CreditNote { amount: LIMIT, invoice: None, issue_date: None };
    assert_eq!(simulation.post_document(firm, peer, Document { number: "credit".into(), body }), SAVED);
    simulation.run_for(MINUTE);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    simulation.run_until(simulation.get_time() + SECOND + Duration::from_micros(1));
    (simulation, firm)
}

#[test]
#[should_panic(expected = "bug 102")]
fn refused_invoice_stays_refused_after_a_reset_with_a_sequencer_of_ledger_version_3() {
    sweep_steps(restart_old_follower, |simulation, firm| {
        simulation.start_fault(FaultKind::ResetConnection(firm, 1 - firm), SECOND);
        simulation.run_for(MINUTE);
        let numbers = list_numbers(simulation, firm);
        assert_eq!(numbers[2..4], ["first", "credit"]);
        assert!(numbers.len() == 4, "bug 102: the log has {numbers:?}");
    });
}
