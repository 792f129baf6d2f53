//! The clearing states that last too briefly for a test of real processes, or that need another release.

use sinbrook_client::api::ClearingState;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason};
use sinbrook_protocol::wire::{Message, Versions};
use sinbrook_service::find_state;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::connections::run_loop;
use crate::support::{DEBT, HOUR, LIMIT, Ring, SECOND, SimulationExt, add_loop};

pub fn get_state(simulation: &Simulation, firm: u32, peer: u32) -> ClearingState {
    let (node, link) = (simulation.get_node(firm).unwrap(), simulation.get_link(firm, peer).unwrap());
    find_state(node, link, simulation.get_time()).0
}

#[track_caller]
fn run_through_states(simulation: &mut Simulation, firm: u32, peer: u32, states: &[ClearingState]) {
    for expected in states {
        let has_state = |simulation: &Simulation| get_state(simulation, firm, peer) == *expected;
        assert!(
            has_state(simulation) || simulation.run_until_condition(HOUR, has_state),
            "{expected:?} is not reached"
        );
    }
}

#[test]
fn invoice_that_closes_a_loop_waits_for_a_batch() {
    let mut simulation = Simulation::new(3, Options::default());
    simulation.switch_clearing(true);
    for creditor in 0..3 {
        simulation.open_trustline([creditor, (creditor + 1) % 3], [LIMIT; 2]);
        simulation.run_until_idle(HOUR);
    }
    for creditor in 0..3 {
        simulation.run_for(SECOND / 4);
        simulation.submit(simulation.get_time(), creditor, (creditor + 1) % 3, build_invoice("1", DEBT));
    }
    run_through_states(
        &mut simulation,
        0,
        2,
        &[ClearingState::NextBatch, ClearingState::InProgress, ClearingState::NoDebt],
    );
}

#[test]
fn loop_has_no_cycle_while_one_of_its_links_is_down() {
    let mut simulation = Simulation::new(3, Options::default());
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_until_idle(HOUR);
    [0, 1].into_iter().for_each(|firm| simulation.set_clearing(simulation.get_time(), firm, true));
    simulation.run_for(SECOND);
    simulation.withhold_messages(2, |_, message| matches!(message, Message::Discovery(_)));
    simulation.set_clearing(simulation.get_time(), 2, true);
    simulation.run_for(SECOND);
    simulation.start_fault(FaultKind::Crash(2, CrashKind::Kill), 20 * SECOND);
    run_through_states(&mut simulation, 0, 2, &[ClearingState::PeerOffline]);
    simulation.set_interceptor(2, None);
    run_through_states(&mut simulation, 0, 1, &[ClearingState::NoCycle, ClearingState::NoDebt]);
}

#[test]
fn hold_waits_behind_a_reservation() {
    let mut ring = Ring::start(3, Options::default());
    (0..3).for_each(|position| ring.drop_signals(position));
    ring.run_until_reserved(1);
    let [creditor, debtor, absent_firm] = [0, 1, 2].map(|position| ring.get_firm(position));
    ring.simulation.start_fault(FaultKind::Pause(absent_firm), 5 * SECOND);
    assert_eq!(get_state(&ring.simulation, debtor, creditor), ClearingState::InProgress);
    let body = DocumentBody::Hold { amount: Amount(1), reason: HoldReason::Payment, invoices: Vec::new() };
    ring.simulation.submit(ring.simulation.get_time(), debtor, creditor, Document { number: "D-1".into(), body });
    run_through_states(&mut ring.simulation, debtor, creditor, &[ClearingState::HoldQueued]);
}

#[test]
fn both_ends_show_another_version_of_loop_detection() {
    let simulation = run_loop(|message| {
        if let Message::Hello(versions) = message {
            *versions = Versions { discovery: 9..=9, ..Versions::SUPPORTED };
        }
    });
    assert_eq!([0, 1].map(|firm| get_state(&simulation, firm, 1 - firm)), [ClearingState::OtherVersion; 2]);
    assert_eq!(get_state(&simulation, 1, 2), ClearingState::NoCycle);
}
