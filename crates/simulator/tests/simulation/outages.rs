//! Two nodes of a loop are away past every deadline, while a third has a lesser fault. Only those two may be split.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options};

use crate::support::{DAY, HOUR, LIMIT, LONG_OUTAGE, MINUTE, Ring, SECOND, SimulationExt};

type BuildFault = fn(u32) -> FaultKind;

const HOP_COUNT: u16 = 7;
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
fn assert_failed_nodes_are_split(mut ring: Ring, failed_positions: [u16; 2], kinds: [BuildFault; 2]) {
    let failed_firms = failed_positions.map(|position| ring.get_firm(position));
    ring.simulation.start_fault(kinds[0](failed_firms[0]), LONG_OUTAGE);
    ring.simulation.start_fault(kinds[1](failed_firms[1]), LONG_OUTAGE + 10 * MINUTE);
    assert_eq!(ring.simulation.assert_promises(&failed_firms).splits.len(), 2);
}

fn list_kind_pairs() -> impl Iterator<Item = [BuildFault; 2]> {
    OUTAGE_KINDS.into_iter().flat_map(|first| OUTAGE_KINDS.map(|second| [first, second]))
}

/// Returns a reserved loop with a common peer, in which `position` has a fault that starts after `delay`.
fn start_ring_with_fault(position: u16, build_fault: BuildFault, delay: Duration, duration: Duration) -> Ring {
    let mut ring = start_reserved_ring();
    let (firm, start) = (ring.get_firm(position), ring.simulation.get_time() + delay);
    ring.add_common_peer();
    ring.simulation.add_fault(Fault { start, duration, kind: build_fault(firm) });
    ring
}

fn assert_fault_is_harmless(
    failed_positions: [u16; 2],
    position: u16,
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

/// Returns times just before and at each cutoff and deadline of the loop, and at the timers around them.
fn list_critical_delays() -> Vec<Duration> {
    let thresholds = (0..=2 * u32::from(HOP_COUNT)).map(|index| 7 * DAY + 10 * MINUTE * index);
    thresholds.flat_map(|age| [age - 2 * MINUTE - SECOND, age - SECOND, age, age + 2 * MINUTE - SECOND]).collect()
}

#[test]
fn stall_around_the_deadlines_does_not_move_a_split_to_a_reachable_node() {
    list_critical_delays().into_par_iter().for_each(|delay| {
        for position in [1, 3, 4, 6] {
            assert_fault_is_harmless([2, 5], position, FaultKind::Pause, delay, 3 * SECOND / 2);
        }
        assert_fault_is_harmless([2, 4], 3, FaultKind::Pause, delay, SECOND / 2);
    });
}

#[test]
fn pause_isolation_or_restart_of_thirty_seconds_does_not_move_a_split() {
    list_critical_delays().into_par_iter().step_by(3).for_each(|delay| {
        for build_fault in [FaultKind::Pause, ISOLATE, KILL] {
            for position in [1, 3, 4, 6] {
                assert_fault_is_harmless([2, 5], position, build_fault, delay, 30 * SECOND);
            }
        }
    });
}

#[test]
fn pause_after_its_own_deadline_does_not_split_a_node() {
    assert_fault_is_harmless([2, 4], 3, FaultKind::Pause, 7 * DAY + 3 * HOUR, 30 * SECOND);
}

#[test]
fn restart_after_its_own_deadline_does_not_split_a_node() {
    for kind in OUTAGE_KINDS {
        let ring = start_ring_with_fault(3, KILL, 7 * DAY + 3 * HOUR, 30 * SECOND);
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
    for kinds in list_kind_pairs() {
        let mut ring = start_reserved_ring();
        let failed_firms = [2, 4].map(|position| ring.get_firm(position));
        ring.simulation.start_fault(kinds[0](failed_firms[0]), LONG_OUTAGE);
        ring.simulation.start_fault(kinds[1](failed_firms[1]), LONG_OUTAGE + 10 * MINUTE);
        // Only a paused process keeps its connections. Without one the lift does not age, and commits everywhere.
        let has_connection = kinds.iter().any(|kind| matches!(kind(0), FaultKind::Pause(_)));
        assert_eq!(ring.simulation.assert_promises(&failed_firms).splits.len(), if has_connection { 2 } else { 0 });
    }
}

#[test]
fn node_that_is_cut_off_together_with_a_third_of_its_peers_bears_the_split() {
    for failed_positions in [[2, 5], [5, 2], [2, 4], [4, 2]] {
        for (duration, expected_split_count) in [(7 * DAY - MINUTE, 0), (LONG_OUTAGE, 2)] {
            let mut ring = start_reserved_ring();
            let (failed_firms, spare_firm) =
                (failed_positions.map(|position| ring.get_firm(position)), HOP_COUNT.into());
            ring.simulation.open_trustline([failed_firms[0], spare_firm], [LIMIT; 2]);
            ring.simulation.start_fault(FaultKind::Partition([failed_firms[0], spare_firm].into()), duration);
            ring.simulation.start_fault(FaultKind::Pause(failed_firms[1]), duration);
            assert_eq!(ring.simulation.assert_promises(&failed_firms).splits.len(), expected_split_count);
        }
    }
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
    ring.simulation.start_fault(FaultKind::Pause(upstream), LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Pause(downstream), 2 * LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
    ring.simulation.run_for(SECOND);
    for firm in [upstream, firm] {
        ring.simulation.set_interceptor(firm, None);
    }
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}
