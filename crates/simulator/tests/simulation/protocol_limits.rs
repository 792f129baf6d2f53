//! The documented outcomes of the cases that no protocol avoids. `journal/split-attribution.md` has the proofs.
//!
//! Each list of splits is also compared with what the nodes report to their owners.

use sinbrook_protocol::ledger::Verdict;
use sinbrook_protocol::wire::{Message, Signal};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options};

use crate::lift_ages::list_split_positions;
use crate::open_lift_bugs::{HOP_COUNT, SPARE_FIRM, start_interrupted_ring};
use crate::support::{DAY, LIMIT, LONG_OUTAGE, Ring, SECOND, SimulationExt};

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

/// Asserts that only the paused node 5 and one end of the downstream edge of `position` are split.
#[track_caller]
fn assert_one_end_is_split(ring: Ring, position: u16) {
    let positions = list_split_positions(ring);
    assert!(positions == [position, 5] || positions == [position + 1, 5], "positions are {positions:?}");
}

#[test]
fn cut_past_the_deadline_splits_one_of_its_ends_if_both_keep_most_of_their_peers() {
    let mut ring = start_interrupted_ring();
    isolate_with_peers(&mut ring, 2, &[SPARE_FIRM, SPARE_FIRM + 1, SPARE_FIRM + 2]);
    assert_one_end_is_split(ring, 1);
}

#[test]
fn cut_past_the_deadline_splits_one_of_its_ends_after_a_commit_on_the_fifth_day() {
    let mut ring = start_interrupted_ring();
    ring.simulation.start_fault(FaultKind::CutLink(ring.get_firm(1), ring.get_firm(2)), 5 * DAY);
    add_peers(&mut ring, 2, &[SPARE_FIRM + 1, SPARE_FIRM + 2]);
    isolate_with_peers(&mut ring, 3, &[SPARE_FIRM]);
    assert_one_end_is_split(ring, 2);
}

#[test]
fn cut_past_the_deadline_splits_one_of_its_ends_if_both_lose_most_of_their_peers() {
    let mut ring = start_interrupted_ring();
    let absent_peers = [SPARE_FIRM + 1, SPARE_FIRM + 2];
    add_peers(&mut ring, 1, &absent_peers);
    ring.simulation.start_fault(FaultKind::Partition(absent_peers.into()), LONG_OUTAGE);
    isolate_with_peers(&mut ring, 2, &[SPARE_FIRM]);
    assert_one_end_is_split(ring, 1);
}

/// The two copies never meet, so the simulation runs them one after the other from the same disk.
#[test]
fn two_copies_that_each_reach_one_neighbour_split_no_other_reachable_firm() {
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
    assert_eq!(list_split_positions(ring), [2, 5]);
}

#[test]
fn dishonest_creditor_that_aborts_a_committed_edge_splits_only_itself_and_its_own_debtor() {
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
    let honest_positions = Vec::from_iter(list_split_positions(ring).into_iter().filter(|&position| position != 2));
    assert_eq!(honest_positions, [3]);
}

#[test]
fn silent_initiator_holds_the_edges_between_other_firms_for_one_deadline_period() {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.drop_signals(0);
    let deadline_period = ring.run_until_reserved(0).get_deadline();
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.switch_clearing(false);
    ring.simulation.run_for(10 * SECOND);
    assert!((1..HOP_COUNT - 1).all(|edge| !ring.is_locked(edge)));
    for end in [ring.start + deadline_period, ring.start + 3 * deadline_period] {
        ring.simulation.run_until(end);
        let edges = Vec::from_iter((0..HOP_COUNT).filter(|&edge| ring.find_reservation(edge).is_some()));
        assert_eq!(edges, [0, HOP_COUNT - 1]);
    }
    assert!((0..HOP_COUNT).all(|edge| !ring.is_cancelled(edge)));
}
