//! Holds that meet a lift of the same debt.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason, Setting, Side, WaitReason};
use sinbrook_protocol::node::DocumentState;
use sinbrook_simulator::simulator::{FaultKind, Options, Reply, Simulation, build_invoice};

use crate::support::{DEBT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, build_pair, is_refusal};

const HOP_COUNT: u16 = 4;

fn build_hold(number: &str, amount: Amount, reason: HoldReason) -> Document {
    Document { number: number.into(), body: DocumentBody::Hold { amount, reason, invoices: Vec::new() } }
}

/// Makes lifts final at once on the trustline of `firm` with `peer`. Only then does a dispute compete with a lift.
pub fn stop_corrections(simulation: &mut Simulation, firm: u32, peer: u32) {
    let body = DocumentBody::Amend(vec![Setting::Corrections(false)]);
    simulation.submit(simulation.get_time(), firm, peer, Document { number: "final".into(), body });
}

#[test]
fn hold_is_saved_or_its_debt_is_lifted_but_never_both() {
    use HoldReason::{Dispute, Payment, Receivable};
    for (reason, is_final) in [(Payment, false), (Payment, true), (Dispute, true), (Receivable, true)] {
        let mut outcomes = Vec::new();
        for (position, step_count) in (0..HOP_COUNT).flat_map(|position| (0..12).map(move |count| (position, count))) {
            let mut ring = Ring::start(HOP_COUNT, Options::default());
            let (creditor, debtor) = (ring.get_firm(position), ring.get_firm(position + 1));
            let (firm, peer) = if reason != Receivable { (debtor, creditor) } else { (creditor, debtor) };
            if is_final {
                stop_corrections(&mut ring.simulation, firm, peer);
            }
            (0..step_count).for_each(|_| _ = ring.simulation.run_step([firm]));
            let reply = ring.simulation.post_document(firm, peer, build_hold("1", DEBT, reason));
            ring.simulation.assert_promises(&[]);
            let is_lifted = ring.is_cancelled(position);
            assert!(if is_lifted { is_refusal(&reply) } else { reply == SAVED }, "{position} {step_count}: {reply:?}");
            outcomes.push(is_lifted);
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
    }
}

#[test]
fn hold_waits_only_if_it_needs_reserved_debt_and_no_new_lift_passes_it() {
    const NEW_DEBT: Amount = Amount(2_000);
    for seed in 0..4 {
        let mut ring = Ring::start(HOP_COUNT, Options { seed, ..Options::default() });
        let (creditor, debtor, spare) = (ring.get_firm(0), ring.get_firm(1), u32::from(HOP_COUNT));
        ring.withhold_signals(0, &[1]);
        ring.withhold_signals(1, &[0]);
        ring.run_until_reserved(0);
        let simulation = &mut ring.simulation;
        stop_corrections(simulation, creditor, debtor);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("new", NEW_DEBT)), SAVED);
        assert_eq!(
            simulation.post_document(debtor, creditor, build_hold("covered", Amount(1), HoldReason::Dispute)),
            SAVED
        );
        assert_eq!(
            simulation.post_document(debtor, creditor, build_hold("all", DEBT + NEW_DEBT, HoldReason::Dispute)),
            QUEUED
        );
        let (node, link) = (simulation.get_node(debtor).unwrap(), simulation.get_link(debtor, creditor).unwrap());
        let pending = node.find_pending_document(link, DocumentKind::Hold, "all").unwrap();
        assert_eq!((pending.reason, pending.can_withdraw), (WaitReason::Reservation, true));
        // A second loop shares the edge.
        for (firm, peer) in [(debtor, spare), (spare, creditor)] {
            simulation.open_trustline([firm, peer], [DEBT; 2]);
            simulation.submit(simulation.get_time(), firm, peer, build_invoice("new", NEW_DEBT));
        }
        simulation.run_for(20 * SECOND);
        assert_eq!(simulation.get_view(debtor, creditor).record.state.reservations.len(), 1);
        [creditor, debtor].into_iter().for_each(|firm| simulation.set_interceptor(firm, None));
        // Signals are repeated on new connections.
        simulation.start_fault(FaultKind::ResetConnection(creditor, debtor), SECOND);
        simulation.assert_promises(&[]);
        let view = simulation.get_view(debtor, creditor);
        assert_eq!(view.record.state.get_held_amount(view.side), view.record.state.get_debt(view.side));
        assert_eq!(view.record.state.get_debt(view.side), NEW_DEBT);
    }
}

#[test]
fn announcements_add_up_to_at_most_the_debt_and_can_be_repeated() {
    for side in Side::ALL {
        let (mut simulation, debtor, creditor) = build_pair(side);
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("1", DEBT)), SAVED);
        let mut announce = |number, amount| {
            simulation.post_document(debtor, creditor, build_hold(number, amount, HoldReason::Payment))
        };
        assert_eq!(announce("1", DEBT), SAVED);
        assert_eq!(announce("1", DEBT), Reply::Answered(Ok(DocumentState::AlreadySaved)));
        assert!(is_refusal(&announce("2", Amount(1))));
    }
}

#[test]
fn waiting_hold_stops_no_other_loop_and_its_withdrawal_resumes_clearing() {
    const NEW_DEBT: Amount = Amount(2_000);
    for seed in 0..8 {
        let mut ring = Ring::start(HOP_COUNT, Options { seed, ..Options::default() });
        let (creditor, debtor) = (ring.get_firm(0), ring.get_firm(1));
        let [first, second, third] = [0, 1, 2].map(|index| u32::from(HOP_COUNT) + index);
        ring.withhold_signals(0, &[1]);
        ring.withhold_signals(1, &[0]);
        ring.run_until_reserved(0);
        let simulation = &mut ring.simulation;
        assert_eq!(simulation.post_document(debtor, creditor, build_hold("T", DEBT, HoldReason::Payment)), QUEUED);
        let post_loop = |simulation: &mut Simulation, number, pairs: &[[u32; 2]]| {
            for &[firm, peer] in pairs {
                simulation.submit(simulation.get_time(), firm, peer, build_invoice(number, NEW_DEBT));
            }
            simulation.switch_clearing(true);
            simulation.run_for(3 * MINUTE);
            assert_eq!(simulation.get_debt(second, first), Amount::ZERO, "seed {seed}, {number}");
        };
        // The longer loop through the hold's trustline would cancel more than the triangle.
        let pairs =
            [[first, second], [second, third], [third, first], [debtor, first], [third, creditor], [creditor, debtor]];
        pairs[..5].iter().for_each(|&pair| simulation.open_trustline(pair, [DEBT; 2]));
        simulation.switch_clearing(false);
        simulation.run_for(MINUTE);
        post_loop(simulation, "triangle", &pairs);

        let link = simulation.get_link(debtor, creditor).unwrap();
        simulation.update_node(debtor, |node| {
            let position = node.find_pending_document(link, DocumentKind::Hold, "T").unwrap().position;
            node.withdraw_document(link, position, false).unwrap();
        });
        post_loop(simulation, "longer loop", &pairs[..2]);
    }
}
