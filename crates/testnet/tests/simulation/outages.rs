//! Two nodes of a loop are away past every deadline, while a third has a lesser fault. Only those two may be split.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_testnet::simulator::{CrashKind, Fault, FaultKind, Options};

use crate::support::{LIMIT, LONG_OUTAGE, Ring, SECOND, SimulationExt};

type BuildFault = fn(u32) -> FaultKind;

const HOP_COUNT: u8 = 7;
const ISOLATE: BuildFault = |firm| FaultKind::Partition([firm].into());
const KILL: BuildFault = |firm| FaultKind::Crash(firm, CrashKind::Kill);
const OUTAGE_KINDS: [BuildFault; 3] = [FaultKind::Pause, ISOLATE, FaultKind::Freeze];

/// Returns a loop whose edges are all reserved, and whose nodes have no verdict yet.
fn start_reserved_ring() -> Ring {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.run_until_reserved(HOP_COUNT - 1);
    ring
}

/// Fails `failed_positions` with `kinds`. Exactly those two must be split.
fn assert_failed_nodes_are_split(mut ring: Ring, failed_positions: [u8; 2], kinds: [BuildFault; 2]) {
    let failed_firms = failed_positions.map(|position| ring.get_firm(position));
    ring.simulation.start_fault(kinds[0](failed_firms[0]), LONG_OUTAGE);
    ring.simulation.start_fault(kinds[1](failed_firms[1]), LONG_OUTAGE + 20 * SECOND);
    assert_eq!(ring.simulation.assert_promises(&failed_firms).splits.len(), 2);
}

/// The first node is not frozen, because it would then accept the commit from upstream, and could prevent the split.
fn list_kind_pairs() -> impl Iterator<Item = [BuildFault; 2]> {
    [FaultKind::Pause, ISOLATE].into_iter().flat_map(|first| OUTAGE_KINDS.map(|second| [first, second]))
}

/// Returns a reserved loop in which `position` has a third peer, and a fault that starts after `delay`.
fn start_ring_with_fault(position: u8, build_fault: BuildFault, delay: Duration, duration: Duration) -> Ring {
    let mut ring = start_reserved_ring();
    let (firm, start) = (ring.get_firm(position), ring.simulation.get_time() + delay);
    ring.simulation.open_trustline([firm, HOP_COUNT.into()], [LIMIT; 2]);
    ring.simulation.add_fault(Fault { start, duration, kind: build_fault(firm) });
    ring
}

fn assert_fault_is_harmless(
    failed_positions: [u8; 2],
    position: u8,
    build_fault: BuildFault,
    delay: Duration,
    duration: Duration,
) {
    for kinds in list_kind_pairs() {
        assert_failed_nodes_are_split(
            start_ring_with_fault(position, build_fault, delay, duration),
            failed_positions,
            kinds,
        );
    }
}

#[test]
fn stall_around_the_deadlines_does_not_move_a_split_to_a_reachable_node() {
    (122..142).into_par_iter().for_each(|seconds| {
        for position in [1, 3, 4, 6] {
            assert_fault_is_harmless([2, 5], position, FaultKind::Pause, seconds * SECOND, 3 * SECOND / 2);
        }
        assert_fault_is_harmless([2, 4], 3, FaultKind::Pause, seconds * SECOND, SECOND / 2);
    });
}

#[test]
fn pause_or_isolation_of_eight_seconds_does_not_move_a_split() {
    (112..142).into_par_iter().step_by(3).for_each(|seconds| {
        for build_fault in [FaultKind::Pause, ISOLATE] {
            for position in [1, 3, 4, 6] {
                assert_fault_is_harmless([2, 5], position, build_fault, seconds * SECOND, 8 * SECOND);
            }
        }
    });
}

#[test]
fn pause_after_its_own_deadline_does_not_split_a_node() {
    assert_fault_is_harmless([2, 4], 3, FaultKind::Pause, 150 * SECOND, 30 * SECOND);
}

#[test]
fn restart_after_its_own_deadline_does_not_split_a_node() {
    for kind in OUTAGE_KINDS {
        let ring = start_ring_with_fault(3, KILL, 150 * SECOND, 30 * SECOND);
        assert_failed_nodes_are_split(ring, [2, 4], [FaultKind::Pause, kind]);
    }
}

#[test]
fn restart_long_before_its_deadline_does_not_split_a_node() {
    for position in [1, 3, 4, 6] {
        assert_fault_is_harmless([2, 5], position, KILL, 10 * SECOND, 20 * SECOND);
    }
}

#[test]
fn node_whose_only_peers_are_the_failed_nodes_is_not_split() {
    list_kind_pairs().for_each(|kinds| assert_failed_nodes_are_split(start_reserved_ring(), [2, 4], kinds));
}

#[test]
fn node_that_is_cut_off_together_with_a_third_of_its_peers_bears_the_split() {
    let mut ring = start_reserved_ring();
    let (failed_firms, spare_firm) = ([2, 5].map(|position| ring.get_firm(position)), HOP_COUNT.into());
    ring.simulation.open_trustline([failed_firms[0], spare_firm], [LIMIT; 2]);
    ring.simulation.start_fault(FaultKind::Partition([failed_firms[0], spare_firm].into()), LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Pause(failed_firms[1]), LONG_OUTAGE);
    assert_eq!(ring.simulation.assert_promises(&failed_firms).splits.len(), 2);
}

#[test]
fn node_that_missed_the_commit_from_upstream_waits_for_its_downstream_neighbour() {
    let mut ring = start_reserved_ring();
    ring.simulation.start_fault(ISOLATE(ring.get_firm(2)), LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(3)), 2 * LONG_OUTAGE);
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}

#[test]
fn node_that_lost_its_committed_downstream_edge_waits_for_that_trustline() {
    let mut ring = start_reserved_ring();
    let [upstream, firm, downstream] = [2, 3, 4].map(|position| ring.get_firm(position));
    ring.withhold_signals(2, &[3]);
    ring.withhold_signals(3, &[2]);
    ring.simulation.run_for(SECOND);
    assert!(ring.is_cancelled(3) && !ring.is_cancelled(2));
    ring.simulation.start_fault(FaultKind::Pause(upstream), 150 * SECOND);
    ring.simulation.start_fault(FaultKind::Pause(downstream), 2 * LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
    ring.simulation.run_for(SECOND);
    for firm in [upstream, firm] {
        ring.simulation.set_interceptor(firm, None);
    }
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}
