//! Nodes 2 and 5 of a loop are away past the deadlines. A third node is back in time, but its lift has not aged meanwhile.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options};

use crate::open_lift_bugs::{is_split_at_rest, start_ring_with_third_fault};
use crate::support::{DAY, HOUR, LONG_OUTAGE, MINUTE, Ring, SECOND, SimulationExt};

type BuildFault = fn(&mut Ring, u32) -> FaultKind;

const HOP_COUNT: u16 = 7;
const PAUSE: BuildFault = |_, firm| FaultKind::Pause(firm);
const SLEEP: BuildFault = |_, firm| FaultKind::Sleep(firm);
const ISOLATE: BuildFault = |_, firm| FaultKind::Partition([firm].into());
const KILL: BuildFault = |_, firm| FaultKind::Crash(firm, CrashKind::Kill);
const EMPTY_DISK: BuildFault = |_, firm| FaultKind::Crash(firm, CrashKind::EmptyDisk);
const OLD_DISK: BuildFault = |ring, firm| FaultKind::Crash(firm, CrashKind::OldDisk(ring.simulation.take_backup(firm)));

/// Returns a reserved loop in which nodes 2 and 5 are paused for `outages`, and `position` fails from `start` to `end`.
fn start_ring(outages: [Duration; 2], position: u16, build_fault: BuildFault, [start, end]: [Duration; 2]) -> Ring {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.add_common_peer();
    ring.run_until_reserved(HOP_COUNT - 1);
    for (absent_position, outage) in [2, 5].into_iter().zip(outages) {
        ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(absent_position)), outage);
    }
    ring.simulation.run_for(MINUTE);
    let firm = ring.get_firm(position);
    let kind = build_fault(&mut ring, firm);
    ring.simulation.add_fault(Fault { start: ring.start + start, duration: end - start, kind });
    ring
}

/// Heals the network, asserts the other promises, and returns the positions of the split nodes.
pub fn list_split_positions(mut ring: Ring) -> Vec<u16> {
    let splits = ring.simulation.assert_promises(&Vec::from_iter(0..HOP_COUNT.into())).splits;
    (0..ring.hop_count).filter(|&position| splits.iter().any(|split| split.firm == ring.get_firm(position))).collect()
}

/// Asserts that only the two absent nodes are split, in either order of their return, after `position` has failed.
fn assert_absent_nodes_are_split(position: u16, build_fault: BuildFault, period: [Duration; 2]) {
    for outages in [[LONG_OUTAGE, 2 * LONG_OUTAGE], [2 * LONG_OUTAGE, LONG_OUTAGE]] {
        let ring = start_ring(outages, position, build_fault, period);
        let faults = format!("{:?}", ring.simulation.get_faults());
        assert_eq!(list_split_positions(ring), [2, 5], "position {position}, {faults}");
    }
}

#[test]
fn node_whose_lift_has_not_aged_is_not_split() {
    let mut ring = start_ring_with_third_fault(CrashKind::EmptyDisk, 3 * DAY, SECOND);
    assert!(!is_split_at_rest(&mut ring, 3), "node 3 is split, although it was away for 1 s");
}

#[test]
fn running_node_that_was_away_for_over_three_days_is_not_split() {
    [PAUSE, SLEEP, ISOLATE].into_par_iter().for_each(|build_fault| {
        for position in [3, 4] {
            for end in [4 * DAY, 7 * DAY - HOUR] {
                assert_absent_nodes_are_split(position, build_fault, [HOUR, end]);
            }
        }
    });
}

#[test]
fn restarted_node_whose_downstream_neighbour_aborts_is_not_split() {
    [KILL, EMPTY_DISK, OLD_DISK].into_par_iter().for_each(|build_fault| {
        for period in [[HOUR, 4 * DAY], [HOUR, 7 * DAY - HOUR], [5 * DAY, 5 * DAY + SECOND]] {
            assert_absent_nodes_are_split(3, build_fault, period);
        }
    });
}

#[test]
fn node_that_returns_after_its_deadline_bears_the_split_although_its_neighbour_is_off_just_then() {
    [PAUSE, SLEEP, ISOLATE, KILL, EMPTY_DISK, OLD_DISK].into_par_iter().for_each(|build_fault| {
        for (position, neighbour, outages) in [(3, 2, [DAY, 2 * LONG_OUTAGE]), (4, 5, [2 * LONG_OUTAGE, DAY])] {
            let mut ring = start_ring(outages, position, build_fault, [HOUR, LONG_OUTAGE]);
            let kind = FaultKind::Crash(ring.get_firm(neighbour), CrashKind::Kill);
            ring.simulation.add_fault(Fault { start: ring.start + (LONG_OUTAGE - HOUR), duration: 14 * HOUR, kind });
            let faults = format!("{:?}", ring.simulation.get_faults());
            assert!(!list_split_positions(ring).contains(&neighbour), "position {position}, {faults}");
        }
    });
}

#[test]
#[should_panic(expected = "bug 801")]
fn restarted_node_whose_downstream_neighbour_is_away_is_not_split() {
    let ring = start_ring([2 * LONG_OUTAGE, LONG_OUTAGE], 4, KILL, [HOUR, 4 * DAY]);
    assert_eq!(list_split_positions(ring), [2, 5], "bug 801: node 4 has lost the amount");
}

#[test]
#[should_panic(expected = "bug 801")]
fn node_that_gets_a_commit_between_the_cutoff_and_the_deadline_of_its_neighbour_is_not_split() {
    let ring = start_ring([7 * DAY + HOUR, LONG_OUTAGE], 3, KILL, [HOUR, 4 * DAY]);
    assert_eq!(list_split_positions(ring), [2, 5], "bug 801: node 3 has gained the amount");
}

#[test]
#[should_panic(expected = "bug 801")]
fn node_that_loses_its_disk_after_its_deadline_is_not_split() {
    let start = 7 * DAY + 12 * HOUR;
    let ring = start_ring([LONG_OUTAGE; 2], 3, EMPTY_DISK, [start, start + SECOND]);
    assert_eq!(list_split_positions(ring), [2, 5], "bug 801: node 3 has gained the amount");
}

/// A documented outcome: node 2 is back before its cutoff, and node 4 aborts at its deadline.
#[test]
fn firm_that_is_off_at_its_deadline_bears_the_split_of_a_neighbour_that_has_returned_in_time() {
    let ring = start_ring([7 * DAY - HOUR, LONG_OUTAGE], 3, KILL, [7 * DAY - 2 * HOUR, 7 * DAY + 12 * HOUR]);
    assert_eq!(list_split_positions(ring), [3, 5]);
}
