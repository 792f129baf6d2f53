//! Firms go off in the middle of a lift, and return after a night or a weekend.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation};

use crate::support::{DAY, HOUR, MINUTE, Ring, SECOND, SimulationExt};

const SHUT_DOWN: fn(u32) -> FaultKind = |firm| FaultKind::Crash(firm, CrashKind::Shutdown);

/// Returns a 12-hop loop with a round trip of 50 ms, this many `milliseconds` into its lift.
fn start_ring(milliseconds: u64) -> Ring {
    let mut ring = Ring::start(12, Options { link_delay: Duration::from_millis(25), ..Options::default() });
    ring.simulation.run_for(Duration::from_millis(milliseconds));
    ring
}

#[test]
fn two_firms_that_shut_down_at_any_moment_leave_nothing_locked_between_the_others() {
    (0..100).into_par_iter().for_each(|step| {
        for positions in [[0, 6], [3, 8], [1, 11]] {
            let mut ring = start_ring(10 * step);
            for position in positions {
                ring.simulation.start_fault(SHUT_DOWN(ring.get_firm(position)), 14 * HOUR);
            }
            ring.simulation.run_for(11 * SECOND);
            assert!(positions.iter().all(|&position| ring.simulation.get_node(ring.get_firm(position)).is_none()));
            let mut edges = (0..12).filter(|edge| !positions.contains(edge) && !positions.contains(&((edge + 1) % 12)));
            assert!(edges.all(|edge| !ring.is_locked(edge)), "{step} {positions:?}");
            assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
        }
    });
}

#[test]
fn firms_that_sleep_and_lose_power_at_any_moment_before_a_weekend_split_nothing() {
    (0..100).into_par_iter().for_each(|step| {
        let mut ring = start_ring(10 * step);
        ring.simulation.start_fault(FaultKind::Sleep(ring.get_firm(3)), 64 * HOUR);
        ring.simulation.start_fault(SHUT_DOWN(ring.get_firm(5)), 65 * HOUR);
        ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(8), CrashKind::PowerLoss), 66 * HOUR);
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}

#[test]
fn waiting_lift_sends_nothing_and_writes_once_an_hour() {
    let mut ring = start_ring(0);
    ring.run_until_reserved(11);
    for position in [3, 8] {
        ring.simulation.start_fault(FaultKind::Sleep(ring.get_firm(position)), 3 * DAY);
    }
    // The edges that have committed pass their cut-off first, and the count ends before the next one.
    ring.simulation.run_for(DAY + 30 * MINUTE);
    let (firm, last_frame_time) = (ring.get_firm(5), ring.simulation.get_last_frame_time());
    let count_commits = |simulation: &Simulation| simulation.get_node(firm).unwrap().get_statistics().commit_count;
    let (earlier_count, mut turn_count) = (count_commits(&ring.simulation), 0);
    ring.simulation.run_until_condition(23 * HOUR, |_| {
        turn_count += 1;
        false
    });
    assert!(ring.find_reservation(5).is_some());
    assert_eq!(
        (ring.simulation.get_last_frame_time(), count_commits(&ring.simulation)),
        (last_frame_time, earlier_count + 23)
    );
    // Each of the four waiting firms takes three turns for each write.
    assert!(turn_count <= 4 * 23 * 3 + 2, "{turn_count}");
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}

#[test]
fn reservation_that_returns_after_the_initiator_has_forgotten_its_lift_is_released() {
    (0..16).into_par_iter().for_each(|seed| {
        let mut ring = Ring::start(4, Options { seed, ..Options::default() });
        let [initiator, last] = [0, 3].map(|position| ring.get_firm(position));
        ring.run_until_received(3);
        ring.simulation.run_for(Duration::from_millis(5));
        ring.simulation.start_fault(FaultKind::Partition([last].into()), HOUR);
        ring.simulation.run_for(MINUTE);
        ring.simulation.start_fault(FaultKind::Crash(initiator, CrashKind::EmptyDisk), SECOND);
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}

#[test]
fn lift_that_a_restart_has_stalled_ends_by_messages_and_not_by_its_reveal_timeout() {
    (0..80).into_par_iter().for_each(|step| {
        for (reserved_edge, position) in [(0, 1), (13, 15), (27, 29), (28, 0)] {
            let mut ring = Ring::start(30, Options::default());
            let reveal_timeout = ring.run_until_reserved(reserved_edge).get_reveal_timeout();
            ring.simulation.run_for(Duration::from_millis(step));
            ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(position), CrashKind::Kill), SECOND);
            assert!(ring.simulation.assert_promises(&[]).longest_reservation < reveal_timeout / 3, "{step} {position}");
        }
    });
}

#[test]
fn half_of_a_loop_of_300_firms_goes_off_during_its_lift() {
    (0..10).into_par_iter().for_each(|seconds| {
        let mut ring = Ring::start(300, Options::default());
        ring.simulation.run_for(seconds * SECOND);
        let faults = [SHUT_DOWN, FaultKind::Sleep, |firm| FaultKind::Crash(firm, CrashKind::PowerLoss)];
        for (firm, build_fault) in (0..300).step_by(2).zip(faults.into_iter().cycle()) {
            ring.simulation.start_fault(build_fault(firm), 14 * HOUR + firm * 7 % 120 * MINUTE);
        }
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}
