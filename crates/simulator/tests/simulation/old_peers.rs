//! Trustlines whose connection has ledger version 10, as with a peer of release 0.5.0.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    CreditOrigin, Document, DocumentBody, EntryRules, HoldReason, PendingCredit, ReleaseTarget, Side, WaitReason,
};
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message};
use sinbrook_simulator::simulator::{Direction, FaultKind, Options, Simulation, build_invoice};

use crate::support::{DEBT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, add_loop};

/// Returns a loop of three firms, in which firms 0 and 1 agree on `ledger_version`, and firm 1 owes firm 0. It also
/// asserts that no proposal between them is rejected, because a sequencer of 0.5.0 would exit at some of those.
fn build_loop(seed: u64, ledger_version: u16) -> Simulation {
    let mut simulation = Simulation::new(3, Options { seed, repeats_queued_documents: false, ..Options::default() });
    let offer_version = move |_, _: Direction, peer, frame: &mut Frame| {
        for message in frame.messages.iter_mut().filter(|_| peer == 1 && ledger_version == 10) {
            match message {
                Message::Hello(versions) => versions.ledger = 6..=10,
                Message::Ledger(LedgerMessage::HoldQueued(_)) => panic!("version 10 cannot decode {message:?}"),
                Message::Ledger(LedgerMessage::Reject { .. }) => panic!("the follower did not prevent {message:?}"),
                Message::Ledger(LedgerMessage::Entries { entries, .. }) => {
                    assert!(entries.iter().all(|entry| entry.rules == EntryRules::Version10));
                }
                _ => {}
            }
        }
    };
    simulation.set_interceptor(0, Some(Box::new(offer_version)));
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_for(MINUTE);
    simulation
}

fn build_document(number: &str, body: DocumentBody) -> Document {
    Document { number: number.into(), body }
}

#[test]
fn debt_is_lifted_and_a_correction_waits_for_the_upgrade_of_the_peer() {
    for seed in 0..4 {
        let mut simulation = build_loop(seed, 10);
        simulation.switch_clearing(true);
        simulation.run_for(10 * MINUTE);
        assert_eq!(simulation.get_debt(1, 0), Amount::ZERO);
        let issue_date = simulation.get_time().get_date();
        let body = DocumentBody::Correction { invoice: "loop".into(), total: DEBT, issue_date, due_date: None };
        assert_eq!(simulation.post_document(0, 1, build_document("C", body)), QUEUED);
        assert_eq!(simulation.post_document(0, 1, build_invoice("plain", Amount(1))), SAVED);
        let link = simulation.get_link(0, 1).unwrap();
        let reasons = Vec::from_iter(simulation.get_node(0).unwrap().list_outbox(link).map(|pending| pending.reason));
        assert_eq!(reasons, [WaitReason::Upgrade]);
        simulation.set_interceptor(0, None);
        simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
        simulation.run_for(10 * MINUTE);
        assert_eq!((simulation.get_view(0, 1).pending_count, simulation.get_debt(1, 0)), (0, Amount(1)));
    }
}

/// Each payment records a bank row and quotes the announcement, which the other payment or a release has ended.
#[test]
fn payments_for_an_ended_announcement_are_saved_with_either_version() {
    let mut sides = Vec::new();
    for (seed, version, is_released) in (0..16).map(|index| (index / 4, 10 + index as u16 % 2, index % 4 > 1)) {
        let mut simulation = build_loop(seed, version);
        sides.push(simulation.get_view(0, 1).side);
        let hold = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: Vec::new() };
        assert_eq!(simulation.post_document(1, 0, build_document("P", hold)), SAVED);
        let (amount, day, origin) = (Amount(DEBT.0 / 2), simulation.get_time().get_date(), CreditOrigin::UnclearCredit);
        for number in ["T1", "T2"] {
            let body =
                DocumentBody::PendingCredit(PendingCredit { amount, day, invoices: Vec::new(), origin, text: None });
            assert_eq!(simulation.post_document(0, 1, build_document(number, body)), SAVED);
        }
        if is_released {
            let release = DocumentBody::Release(ReleaseTarget::Hold);
            assert_eq!(simulation.post_document(1, 0, build_document("P", release)), SAVED);
        }
        simulation.start_fault(FaultKind::CutLink(0, 1), MINUTE);
        simulation.run_for(SECOND);
        for number in ["T1", "T2"] {
            let (invoices, announcement) = (Vec::new(), Some("P".into()));
            let body = DocumentBody::Transfer { amount, invoices, announcement, value_date: None };
            assert_eq!(simulation.post_document(0, 1, build_document(number, body)), QUEUED);
        }
        simulation.run_for(10 * MINUTE);
        assert_eq!(simulation.get_debt(1, 0), Amount::ZERO);
        assert!(simulation.get_disk(0).get_refusals().is_empty());
    }
    assert!(Side::ALL.iter().all(|side| sides.contains(side)));
}
