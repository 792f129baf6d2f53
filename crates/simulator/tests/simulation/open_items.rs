//! Open invoices on running nodes: their stored rows under failures, and their maturity.

use std::collections::BTreeSet;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, ReleaseTarget, Setting, Side};
use sinbrook_protocol::{Amount, Date, wire};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, HOUR, LIMIT, MINUTE, SAVED, SECOND, SimulationExt, add_loop, build_pair};

fn build_triangle(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(3, Options { seed, ..Options::default() });
    add_loop(&mut simulation, &[0, 1, 2]);
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation
}

/// Returns a document, and whether the creditor issues it.
fn draw_document(random: &mut Random, index: u32) -> (Document, bool) {
    let (amount, earlier) = (Amount(random.random_range(1..30)), random.random_range(0..=index).to_string());
    let invoices = random.random_bool(0.7).then(|| earlier.clone()).into_iter().collect();
    let (number, body, is_creditor) = match random.random_range(0..10) {
        0 => (None, DocumentBody::CreditNote { amount, invoice: Some(earlier), issue_date: None }, true),
        1 => (None, DocumentBody::Payment { amount, invoices, announcement: None }, true),
        2 => (None, DocumentBody::Hold { amount, reason: HoldReason::Receivable, invoices }, true),
        3 => (None, DocumentBody::Hold { amount, reason: HoldReason::Payment, invoices }, false),
        4 => (Some(earlier), DocumentBody::Release(ReleaseTarget::Hold), random.random()),
        _ => {
            let due_date = Some(Date(random.random_range(0..9)));
            (None, DocumentBody::Invoice { amount, issue_date: None, due_date }, random.random_bool(0.9))
        }
    };
    (Document { number: number.unwrap_or(index.to_string()), body }, is_creditor)
}

#[test]
fn both_ends_agree_on_open_items_that_were_flushed_amid_lifts_and_power_losses() {
    for seed in 0..20 {
        let (mut simulation, mut random) = (build_triangle(seed), Random::seed_from_u64(seed));
        let mut keys = BTreeSet::new();
        for index in 0..300 {
            for creditor in 0..3 {
                let (document, is_creditor) = draw_document(&mut random, index);
                let (firm, peer) =
                    if is_creditor { (creditor, (creditor + 1) % 3) } else { ((creditor + 1) % 3, creditor) };
                if keys.insert((firm, peer, document.get_kind(), document.number.clone())) {
                    simulation.submit(simulation.get_time(), firm, peer, document);
                }
            }
            simulation.switch_clearing(index >= 100);
            if index % 70 == 69 {
                simulation.start_fault(FaultKind::Crash(random.random_range(0..3), CrashKind::PowerLoss), SECOND);
                simulation.run_for(4 * SECOND);
            }
            simulation.run_for(SECOND / random.random_range(20..2000));
        }
        simulation.assert_promises(&[]);
        for (firm, peer) in [(0, 1), (1, 2), (2, 0)] {
            let get_held =
                |firm, peer| Side::ALL.map(|side| simulation.get_view(firm, peer).record.state.get_held_amount(side));
            assert_eq!(get_held(firm, peer), get_held(peer, firm));
            assert_ne!(get_held(firm, peer), [Amount::ZERO; 2]);
        }
    }
}

#[test]
fn record_does_not_grow_with_the_open_invoices() {
    let assert_small_records = |simulation: &Simulation| {
        assert!([0, 1].into_iter().all(|firm| wire::encode(simulation.get_view(firm, 1 - firm).record).len() < 600));
    };
    for side in Side::ALL {
        let (mut simulation, creditor, debtor) = build_pair(side);
        for number in 0..LIMIT.0 {
            simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(number, Amount(1)));
        }
        let payment = DocumentBody::Payment { amount: DEBT, invoices: Vec::new(), announcement: None };
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        assert_small_records(&simulation);
        assert_eq!(simulation.post_document(creditor, debtor, Document { number: "P".into(), body: payment }), SAVED);
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        assert_small_records(&simulation);
        assert_eq!(simulation.get_debt(debtor, creditor), LIMIT - DEBT);
    }
}

#[test]
fn loop_clears_when_its_debt_matures_and_not_before() {
    for (firm, peer) in [(0, 1), (1, 0)] {
        let mut simulation = build_triangle(0);
        let delay = Document { number: "delay".into(), body: DocumentBody::Amend(vec![Setting::DelayHours(2)]) };
        assert_eq!(simulation.post_document(firm, peer, delay), SAVED);
        simulation.switch_clearing(true);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), HOUR);
        simulation.run_for(2 * HOUR - 2 * MINUTE);
        assert_eq!(simulation.get_total_debt(), DEBT + DEBT + DEBT);
        simulation.run_for(12 * MINUTE);
        assert_eq!(simulation.get_total_debt(), Amount::ZERO);
        simulation.assert_promises(&[]);
    }
}
