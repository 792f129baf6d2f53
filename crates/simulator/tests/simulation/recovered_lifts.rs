//! What a node signals about a lift that it has recovered from a disk which may be old, or which another instance shares.

use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DAY, DEBT, HOUR, MINUTE, Ring, SECOND, SimulationExt};

const HOP_COUNT: u16 = 5;
const LAST: u16 = HOP_COUNT - 1;

/// Runs until node 1 has committed, and is the only node that has got the secret.
fn commit_only_first_node(ring: &mut Ring) {
    ring.withhold_signals(0, &[LAST]);
    ring.withhold_signals(1, &[0, 2]);
    let firm = ring.get_firm(1);
    let has_committed =
        |simulation: &Simulation| simulation.get_statistics(firm).any(|run| run.committed_lift_count > 0);
    assert!(ring.simulation.run_until_condition(MINUTE, has_committed));
    ring.simulation.run_for(SECOND);
}

#[test]
fn duplicate_instance_of_the_first_node_unlocks_no_lift_that_the_original_has_committed() {
    for backup_position in [0, 2] {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.run_until_reserved(backup_position);
        let firm = ring.get_firm(1);
        let backup = ring.simulation.take_backup(firm);
        commit_only_first_node(&mut ring);
        ring.simulation.start_fault(FaultKind::Sleep(firm), DAY);
        ring.simulation.set_interceptor(firm, None);
        ring.simulation.start_fault(FaultKind::Duplicate(firm, backup), HOUR);
        ring.simulation.run_for(2 * HOUR);
        assert!((0..HOP_COUNT).all(|position| ring.is_locked(position)), "bug 9602: an edge is unlocked");
        ring.restore_signals();
        assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
    }
}

/// The initiator's backup has neither edge, its downstream edge, or all but its reveal.
#[test]
fn lost_edge_does_not_split_an_initiator_that_has_lost_its_reveal() {
    for backup_position in [None, Some(0), Some(LAST - 1)] {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        let firms = [0, 2, 3].map(|position| ring.get_firm(position));
        let mut backups = firms.map(|firm| ring.simulation.take_backup(firm));
        if let Some(position) = backup_position {
            ring.run_until_reserved(position);
            backups[0] = ring.simulation.take_backup(firms[0]);
        }
        commit_only_first_node(&mut ring);
        ring.simulation.allow_lost_entries([firms[1], firms[2]]);
        ring.simulation.start_fault(FaultKind::Partition([ring.get_firm(1)].into()), HOUR);
        for (firm, backup) in firms.into_iter().zip(backups) {
            ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
        }
        ring.restore_signals();
        ring.simulation.run_for(2 * HOUR);
        assert_eq!([0, LAST].map(|position| ring.is_cancelled(position)), [true; 2], "bug 9606: {backup_position:?}");
    }
}

/// Interrupts a lift at each firm by `kind`, while a partner outside the loop is off. That firm has lost its disk
/// before, and has caught up with that partner. Returns whether all reservations have resolved five minutes later.
fn resolve_lifts_without_partner(kind: CrashKind) -> bool {
    (0..HOP_COUNT.into()).all(|failed_firm| {
        let mut ring = Ring::start(HOP_COUNT, Options { holder_count: 3, ..Options::default() });
        ring.add_common_peer();
        let (simulation, firm_count) = (&mut ring.simulation, u32::from(HOP_COUNT));
        simulation.run_for(HOUR);
        simulation.start_fault(FaultKind::Crash(failed_firm, CrashKind::EmptyDisk), SECOND);
        simulation.run_for(HOUR);
        simulation.start_fault(FaultKind::Crash(firm_count, CrashKind::Kill), DAY);
        simulation.run_for(HOUR);
        let count_lifts = |simulation: &Simulation| -> u64 {
            (0..firm_count).flat_map(|firm| simulation.get_statistics(firm)).map(|run| run.started_lift_count).sum()
        };
        let (lift_count, now) = (count_lifts(simulation), simulation.get_time());
        for firm in 0..firm_count {
            simulation.submit(now, firm, (firm + 1) % firm_count, build_invoice("second", DEBT));
        }
        assert!(simulation.run_until_condition(REST_TIMEOUT, |simulation| count_lifts(simulation) > lift_count));
        simulation.start_fault(FaultKind::Pause(failed_firm), SECOND);
        simulation.run_for(SECOND / 2);
        simulation.start_fault(FaultKind::Crash(failed_firm, kind), SECOND);
        simulation.run_for(5 * MINUTE);
        (0..HOP_COUNT).all(|position| ring.find_reservation(position).is_none())
    })
}

#[test]
fn absent_partner_keeps_no_lift_open_after_a_restart_that_follows_a_finished_restore() {
    assert!(resolve_lifts_without_partner(CrashKind::Kill), "bug 12007: a reservation is open");
}

#[test]
#[should_panic(expected = "bug 10909")]
fn absent_partner_keeps_no_lift_open_after_a_lost_disk() {
    assert!(resolve_lifts_without_partner(CrashKind::EmptyDisk), "bug 10909: a reservation is open");
}
