//! A key is blocked at each step of a lift.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::KeyPolicy;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::lifts::sweep_lift;
use crate::support::{LONG_OUTAGE, MINUTE, QUEUED, Ring, SECOND, SimulationExt};

const HOP_COUNT: u16 = 5;

fn set_blocked(simulation: &mut Simulation, firm: u32, peer: u32, is_blocked: bool) {
    let view = simulation.get_view(firm, peer);
    let policy = KeyPolicy { approved_key: None, blocked_key: is_blocked.then_some(view.peer_signing_key) };
    simulation.set_key_policy(firm, view.id, policy);
}

/// Returns the firms that are `offsets` downstream of `position`.
fn list_firms(ring: &Ring, position: u16, offsets: &[u16]) -> Vec<u32> {
    offsets.iter().map(|offset| ring.get_firm(position + offset)).collect()
}

#[test]
fn open_lift_finishes_on_every_edge_after_a_block() {
    for offsets in [&[1][..], &[HOP_COUNT - 1], &[1, HOP_COUNT - 1]] {
        sweep_lift(HOP_COUNT, Options { link_delay: SECOND / 50, ..Options::default() }, |ring, position| {
            let blocked_firm = ring.get_firm(position);
            for firm in list_firms(ring, position, offsets) {
                set_blocked(&mut ring.simulation, firm, blocked_firm, true);
                let time = ring.simulation.get_time() + 3 * ring.simulation.get_options().link_delay;
                ring.simulation.submit(time, blocked_firm, firm, build_invoice("after the notice", Amount(1)));
            }
            ring.simulation.run_for(MINUTE);
            for edge in 0..HOP_COUNT {
                assert_eq!((ring.find_reservation(edge), ring.is_cancelled(edge)), (None, ring.is_cancelled(0)));
            }
        });
    }
}

/// As the sequencer, the blocked firm puts its document ahead of the settlement, and must take it back.
#[test]
fn blocked_key_saves_no_document_and_splits_no_lift_past_every_deadline() {
    for offsets in [&[1][..], &[HOP_COUNT - 1], &[1, HOP_COUNT - 1]] {
        sweep_lift(HOP_COUNT, Options::default(), |ring, position| {
            let (blocked_firm, partners) = (ring.get_firm(position), list_firms(ring, position, offsets));
            let simulation = &mut ring.simulation;
            let mut indexes = Vec::new();
            for &firm in &partners {
                set_blocked(simulation, firm, blocked_firm, true);
                indexes.push(simulation.submit(
                    simulation.get_time(),
                    blocked_firm,
                    firm,
                    build_invoice("late", Amount(1)),
                ));
            }
            simulation.run_for(MINUTE);
            for (&firm, index) in partners.iter().zip(indexes) {
                assert_eq!(simulation.get_submissions(blocked_firm)[index].reply, QUEUED);
                assert_eq!(simulation.get_view(blocked_firm, firm).pending_count, 1);
                let view = simulation.get_view(firm, blocked_firm);
                assert!(view.record.state.reservations.is_empty());
                simulation.start_fault(FaultKind::CutLink(firm, blocked_firm), LONG_OUTAGE);
            }
            simulation.run_for(LONG_OUTAGE);
            partners.iter().for_each(|&firm| set_blocked(simulation, firm, blocked_firm, false));
            simulation.run_for(10 * MINUTE);
            for firm in 0..HOP_COUNT.into() {
                let statistics = simulation.get_node(firm).unwrap().get_statistics();
                assert_eq!((statistics.open_lift_count, statistics.split_lift_count), (0, 0));
            }
            assert!(partners.iter().all(|&firm| simulation.get_view(blocked_firm, firm).pending_count == 0));
        });
    }
}

#[test]
fn firm_that_is_blocked_while_it_is_down_settles_after_its_restart() {
    for offsets in [&[1][..], &[HOP_COUNT - 1], &[1, HOP_COUNT - 1]] {
        sweep_lift(HOP_COUNT, Options { link_delay: SECOND / 50, ..Options::default() }, |ring, position| {
            let blocked_firm = ring.get_firm(position);
            ring.simulation.start_fault(FaultKind::Crash(blocked_firm, CrashKind::Kill), MINUTE);
            ring.simulation.run_for(30 * SECOND);
            for firm in list_firms(ring, position, offsets) {
                set_blocked(&mut ring.simulation, firm, blocked_firm, true);
            }
            ring.simulation.run_for(10 * MINUTE);
            for firm in 0..HOP_COUNT.into() {
                let statistics = ring.simulation.get_node(firm).unwrap().get_statistics();
                assert_eq!((statistics.open_lift_count, statistics.split_lift_count), (0, 0));
            }
        });
    }
}

/// The follower cannot tell its restart from an old disk that has lost the sequencer's tail, so that tail stays.
#[test]
#[should_panic(expected = "bug 12300")]
fn blocked_sequencer_with_a_tail_settles_with_a_follower_that_has_restarted() {
    sweep_lift(HOP_COUNT, Options { link_delay: SECOND / 50, ..Options::default() }, |ring, position| {
        let (blocked_firm, firm) = (ring.get_firm(position), ring.get_firm(position + 1));
        let simulation = &mut ring.simulation;
        simulation.start_fault(FaultKind::CutLink(firm, blocked_firm), MINUTE);
        simulation.submit(simulation.get_time(), blocked_firm, firm, build_invoice("late", Amount(1)));
        set_blocked(simulation, firm, blocked_firm, true);
        simulation.run_for(10 * SECOND);
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
        simulation.run_for(3 * MINUTE);
        assert!(simulation.get_view(firm, blocked_firm).record.state.reservations.is_empty(), "bug 12300");
    });
}

/// The holders return the block, but not the unblock that the lost disk has missed.
#[test]
fn reservation_resolves_in_time_after_its_firm_blocks_a_neighbour_and_loses_its_disk() {
    for offset in [1, HOP_COUNT - 1] {
        let options = Options { link_delay: SECOND / 50, holder_count: 3, ..Options::default() };
        sweep_lift(HOP_COUNT, options, |ring, position| {
            let (firm, blocked_firm) = (ring.get_firm(position), ring.get_firm(position + offset));
            ring.simulation.start_fault(FaultKind::CutLink(firm, blocked_firm), 5 * SECOND);
            set_blocked(&mut ring.simulation, firm, blocked_firm, true);
            ring.simulation.run_for(4 * SECOND);
            ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), 6 * SECOND);
            ring.simulation.run_for(37 * SECOND);
            let edge = if offset == 1 { position } else { position + offset };
            assert_eq!(ring.find_reservation(edge), None, "bug 9607");
        });
    }
}
