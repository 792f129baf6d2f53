//! The known ways in which a lift breaks a promise. Each test asserts the promise, and is expected to fail.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting};
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation};

use crate::debt_graph::measure_score;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DAY, DEBT, HOUR, LONG_OUTAGE, Ring, SAVED, SECOND, SimulationExt, add_loop};

pub const HOP_COUNT: u16 = 7;
/// The first firm outside the loop.
pub const SPARE_FIRM: u32 = HOP_COUNT as u32;

/// Returns a loop whose edges are all reserved, and whose node 5 is paused past every deadline.
pub fn start_interrupted_ring() -> Ring {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(5)), 2 * LONG_OUTAGE);
    ring
}

/// Heals the network, asserts the other promises, and returns whether the node at `position` is split.
pub fn is_split_at_rest(ring: &mut Ring, position: u16) -> bool {
    let (firm, all_firms) = (ring.get_firm(position), Vec::from_iter(0..SPARE_FIRM));
    ring.simulation.assert_promises(&all_firms).splits.iter().any(|split| split.firm == firm)
}

/// Returns a loop in which nodes 2 and 5 are away past the deadlines, and node 3 has a fault after `delay`.
pub fn start_ring_with_third_fault(kind: CrashKind, delay: Duration, duration: Duration) -> Ring {
    let mut ring = start_interrupted_ring();
    ring.add_common_peer();
    ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(2)), 7 * DAY + 3 * HOUR);
    let (start, kind) = (ring.simulation.get_time() + delay, FaultKind::Crash(ring.get_firm(3), kind));
    ring.simulation.add_fault(Fault { start, duration, kind });
    ring
}

#[test]
#[should_panic(expected = "bug 801")]
fn firm_that_is_off_for_the_night_of_its_deadline_is_not_split() {
    let mut ring = start_ring_with_third_fault(CrashKind::Kill, 7 * DAY - 2 * HOUR, 14 * HOUR);
    assert!(!is_split_at_rest(&mut ring, 3), "bug 801: node 3 is split after one night");
}

/// All nodes are honest. Node 2 gives node 1 no credit, and announces its payment while node 4 is down.
#[test]
#[should_panic(expected = "bug 7752")]
fn announcement_on_a_one_way_trustline_does_not_wait_for_a_third_firm() {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.run_until_reserved(3);
    ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(4), CrashKind::Kill), 14 * DAY);
    let ([creditor, debtor], simulation) = ([1, 2].map(|position| ring.get_firm(position)), &mut ring.simulation);
    simulation.run_for(HOUR);
    let build_document = |body| Document { number: "1".into(), body };
    let limit = DocumentBody::Amend(vec![Setting::GrantedLimit(Amount::ZERO)]);
    assert_eq!(simulation.post_document(debtor, creditor, build_document(limit)), SAVED);
    let start = simulation.get_time();
    let announcement = DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: Vec::new() };
    simulation.post_document(debtor, creditor, build_document(announcement));
    let is_decided = |simulation: &Simulation| simulation.get_view(debtor, creditor).pending_count == 0;
    assert!(simulation.run_until_condition(15 * DAY, is_decided));
    let delay = simulation.get_time() - start;
    assert!(delay <= 10 * SECOND, "bug 7752: the announcement is decided after {delay:?}");
}

#[test]
#[should_panic(expected = "bug 807")]
fn loop_of_2048_hops_is_cancelled() {
    let mut simulation = Simulation::new(2048, Options::default());
    add_loop(&mut simulation, &Vec::from_iter(0..2048));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation.switch_clearing(true);
    let percent = measure_score(&mut simulation);
    assert!(percent >= 90.0, "bug 807: {percent:.1}%");
}
