//! Known bugs that the campaign has found in the ledger. Each test asserts the promise, and is expected to fail.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DAY, DEBT, HOUR, LIMIT, SAVED, SECOND, SimulationExt, is_refusal};

fn build_triangle(options: Options) -> Simulation {
    let mut simulation = Simulation::new(3, Options { repeats_queued_documents: false, ..options });
    (0..3).for_each(|firm| simulation.open_trustline([firm, (firm + 1) % 3], [LIMIT; 2]));
    simulation.run_for(HOUR);
    simulation
}

#[test]
#[should_panic(expected = "bug 12600")]
fn payment_far_beyond_a_limit_of_two_cents_is_cleared_within_ten_minutes() {
    let mut simulation = build_triangle(Options::default());
    let limit = DocumentBody::Amend(vec![Setting::GrantedLimit(Amount(2))]);
    let payment = DocumentBody::Payment { amount: DEBT, invoices: Vec::new(), announcement: None };
    for (firm, peer, body) in [(0, 1, limit), (1, 0, payment)] {
        assert_eq!(simulation.post_document(firm, peer, Document { number: "1".into(), body }), SAVED);
    }
    for (creditor, debtor) in [(1, 2), (2, 0)] {
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("loop", DEBT)), SAVED);
    }
    simulation.switch_clearing(true);
    assert!(simulation.run_until_idle(REST_TIMEOUT), "bug 12600: each lift cancels only the limit");
}

#[test]
#[should_panic(expected = "bug 12601")]
fn late_holder_returns_no_document_that_was_refused_after_a_double_loss() {
    let mut simulation = build_triangle(Options { holder_count: 3, ..Options::default() });
    let backups = [0, 1].map(|firm| simulation.take_backup(firm));
    let body = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Dispute, invoices: Vec::new() };
    let hold = Document { number: "1".into(), body };
    assert_eq!(simulation.post_document(0, 1, build_invoice("1", DEBT)), SAVED);
    assert_eq!(simulation.post_document(1, 0, hold.clone()), SAVED);
    simulation.run_for(HOUR);
    simulation.allow_lost_entries([0, 1]);
    simulation.start_fault(FaultKind::Crash(2, CrashKind::Kill), DAY);
    for (firm, backup) in (0..).zip(backups) {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    }
    simulation.run_for(HOUR);
    assert!(is_refusal(&simulation.post_document(1, 0, hold)));
    simulation.run_for(2 * DAY);
    let view = simulation.get_view(1, 0);
    assert_eq!(view.record.state.get_held_amount(view.side), Amount::ZERO, "bug 12601: the refused hold is saved");
}
