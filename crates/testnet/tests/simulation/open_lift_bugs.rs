//! The known ways in which a lift or a lost disk breaks a promise. Each test asserts the promise, and is expected to fail.

use std::time::Duration;

use sinbrook_protocol::ledger::Verdict;
use sinbrook_protocol::wire::{Message, Signal};
use sinbrook_testnet::simulator::{CrashKind, Fault, FaultKind, Options, Simulation};

use crate::debt_graph::measure_score;
use crate::invariants::REST_TIMEOUT;
use crate::support::{DAY, HOUR, LIMIT, LONG_OUTAGE, Ring, SECOND, SimulationExt, add_loop};

const HOP_COUNT: u16 = 7;
/// The first firm outside the loop.
const SPARE_FIRM: u32 = HOP_COUNT as u32;

/// Returns a loop whose edges are all reserved, and whose node 5 is paused past every deadline.
fn start_interrupted_ring() -> Ring {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(5)), 2 * LONG_OUTAGE);
    ring
}

fn add_peers(ring: &mut Ring, position: u16, peers: &[u32]) {
    let firm = ring.get_firm(position);
    peers.iter().for_each(|&peer| ring.simulation.open_trustline([firm, peer], [LIMIT; 2]));
}

/// Cuts the node at `position` off for [`LONG_OUTAGE`], together with its new `peers`.
fn isolate_with_peers(ring: &mut Ring, position: u16, peers: &[u32]) {
    add_peers(ring, position, peers);
    let firms = peers.iter().copied().chain([ring.get_firm(position)]).collect();
    ring.simulation.start_fault(FaultKind::Partition(firms), LONG_OUTAGE);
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
fn node_that_is_cut_off_with_most_of_its_peers_does_not_split_its_neighbour() {
    let mut ring = start_interrupted_ring();
    isolate_with_peers(&mut ring, 2, &[SPARE_FIRM, SPARE_FIRM + 1, SPARE_FIRM + 2]);
    assert!(!is_split_at_rest(&mut ring, 1), "bug 801: the reachable node 1 is split");
}

#[test]
#[should_panic(expected = "bug 801")]
fn node_that_is_cut_off_does_not_split_a_neighbour_that_committed_on_the_fifth_day() {
    let mut ring = start_interrupted_ring();
    ring.simulation.start_fault(FaultKind::CutLink(ring.get_firm(1), ring.get_firm(2)), 5 * DAY);
    add_peers(&mut ring, 2, &[SPARE_FIRM + 1, SPARE_FIRM + 2]);
    isolate_with_peers(&mut ring, 3, &[SPARE_FIRM]);
    assert!(!is_split_at_rest(&mut ring, 2), "bug 801: the reachable node 2 is split");
}

#[test]
#[should_panic(expected = "bug 801")]
fn node_that_is_cut_off_does_not_split_a_neighbour_whose_other_peers_are_away() {
    let mut ring = start_interrupted_ring();
    let absent_peers = [SPARE_FIRM + 1, SPARE_FIRM + 2];
    add_peers(&mut ring, 1, &absent_peers);
    ring.simulation.start_fault(FaultKind::Partition(absent_peers.into()), LONG_OUTAGE);
    isolate_with_peers(&mut ring, 2, &[SPARE_FIRM]);
    assert!(!is_split_at_rest(&mut ring, 1), "bug 801: the reachable node 1 is split");
}

#[test]
#[should_panic(expected = "bug 801")]
fn firm_that_is_off_for_the_night_of_its_deadline_is_not_split() {
    let mut ring = start_ring_with_third_fault(CrashKind::Kill, 7 * DAY - 2 * HOUR, 14 * HOUR);
    assert!(!is_split_at_rest(&mut ring, 3), "bug 801: node 3 is split after one night");
}

/// The two copies never meet, so the simulation runs them one after the other from the same disk.
#[test]
#[should_panic(expected = "bug 803")]
fn two_copies_that_each_reach_one_neighbour_do_not_split_their_firm() {
    let mut ring = start_interrupted_ring();
    let [upstream, firm] = [1, 2].map(|position| ring.get_firm(position));
    let backup = ring.simulation.take_backup(firm);
    ring.withhold_signals(2, &[3]);
    ring.simulation.run_for(5 * SECOND);
    assert!(ring.is_cancelled(1) && !ring.is_cancelled(2));
    ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), 10 * SECOND);
    ring.simulation.start_fault(FaultKind::CutLink(upstream, firm), LONG_OUTAGE);
    ring.simulation.run_for(SECOND);
    ring.simulation.set_interceptor(firm, None);
    assert!(!is_split_at_rest(&mut ring, 2), "bug 803: each neighbour reached a copy, and the firm is split");
}

#[test]
#[should_panic(expected = "bug 804")]
fn dishonest_creditor_cannot_abort_the_edge_of_a_reachable_debtor_that_has_committed() {
    let mut ring = Ring::start(5, Options::default());
    ring.drop_signals(2);
    ring.run_until_reserved(4);
    ring.simulation.switch_clearing(false);
    ring.simulation.run_for(SECOND);
    assert!(ring.is_cancelled(3));
    // The attacker makes its own node abort, so that it signs that verdict.
    let lift_id = ring.find_reservation(2).unwrap().reserve.lift_id;
    let (attacker, victim, now) = (ring.get_firm(2), ring.get_firm(3), ring.simulation.get_time());
    ring.withhold_signals(2, &[1, 3]);
    let abort = Message::Lift(lift_id, Signal::Decided(Verdict::Abort, None));
    ring.simulation.inject_messages(now, victim, attacker, vec![abort]);
    ring.simulation.run_for(SECOND);
    ring.restore_signals();
    assert!(!is_split_at_rest(&mut ring, 3), "bug 804: node 3 has lost its receivable and kept its payable");
}

/// Returns the edges that are reserved after `duration`, on a connected loop whose initiator sends no lift signal.
fn list_edges_of_silent_initiator(duration: Duration) -> Vec<u16> {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.drop_signals(0);
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.switch_clearing(false);
    ring.simulation.run_for(duration);
    (0..HOP_COUNT).filter(|&edge| ring.find_reservation(edge).is_some()).collect()
}

#[test]
#[should_panic(expected = "bug 806")]
fn dishonest_node_does_not_freeze_the_edges_of_other_firms() {
    assert_eq!(list_edges_of_silent_initiator(DAY), [0, HOP_COUNT - 1], "bug 806: the loop is still reserved");
}

#[test]
#[should_panic(expected = "bug 806")]
fn reservations_with_a_dishonest_neighbour_resolve_within_two_deadline_periods() {
    let edges = list_edges_of_silent_initiator(2 * LONG_OUTAGE);
    assert!(edges.iter().all(|edge| [0, HOP_COUNT - 1].contains(edge)), "{edges:?}");
    assert!(edges.is_empty(), "bug 806: the edges {edges:?} are still reserved");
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
