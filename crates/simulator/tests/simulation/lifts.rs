//! One lift, with a fault at each position and step.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{
    DAY, DEBT, HOUR, LIMIT, LONG_OUTAGE, MINUTE, QUEUED, Ring, SAVED, SECOND, SPARE_FIRM_COUNT, SimulationExt,
    add_loop, is_refusal,
};

/// Calls `interrupt` with each position of a loop, after each step that its firm takes until the lift is over.
pub fn sweep_lift(hop_count: u16, options: Options, interrupt: impl Fn(&mut Ring, u16) + Sync) {
    (0..hop_count).into_par_iter().for_each(|position| {
        for step_count in 0.. {
            let mut ring = Ring::start(hop_count, options);
            let firm = ring.get_firm(position);
            if !(0..step_count).all(|_| ring.simulation.run_step([firm]))
                || (0..hop_count).all(|edge| ring.is_cancelled(edge))
            {
                return assert!(step_count > 4);
            }
            interrupt(&mut ring, position);
        }
    });
}

/// Fails one firm for `duration`. The other edges must be free within 10 s, and no lift may be split.
fn assert_fault_is_contained(ring: &mut Ring, position: u16, kind: FaultKind, duration: Duration) {
    ring.simulation.start_fault(kind, duration);
    ring.simulation.run_for(10 * SECOND);
    for edge in (position + 1..position + ring.hop_count - 1).map(|edge| edge % ring.hop_count) {
        assert!(!ring.is_locked(edge), "edge {edge}, {:?}", ring.simulation.get_faults());
    }
    assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO, "{:?}", ring.simulation.get_faults());
}

#[test]
fn twelve_hop_lift_survives_a_pause_at_each_position_and_step() {
    sweep_lift(12, Options::default(), |ring, position| {
        assert_fault_is_contained(ring, position, FaultKind::Pause(ring.get_firm(position)), 30 * SECOND);
    });
}

#[test]
fn restart_just_before_the_neighbour_stops_waiting_does_not_delay_the_release() {
    (140..180).into_par_iter().map(|step| 50 * step).for_each(|milliseconds| {
        let mut ring = Ring::start(12, Options { link_delay: Duration::from_millis(30), ..Options::default() });
        ring.run_until_reserved(9);
        let first_reservation = ring.find_reservation(0).unwrap();
        let duration = ring.start + Duration::from_millis(milliseconds) - ring.simulation.get_time();
        ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(10), CrashKind::EmptyDisk), duration);
        ring.simulation.run_until(ring.start + 10 * SECOND);
        // The next lift of this loop can already have started.
        let open_reservations = &ring.simulation.get_view(ring.get_firm(0), ring.get_firm(1)).record.state.reservations;
        assert!(!open_reservations.contains(&first_reservation), "restart after {milliseconds} ms");
    });
}

#[test]
fn one_node_that_is_away_past_every_deadline_never_splits_a_lift() {
    let faults: [fn(u32) -> FaultKind; 4] = [
        FaultKind::Pause,
        |firm| FaultKind::Partition([firm].into()),
        |firm| FaultKind::Crash(firm, CrashKind::PowerLoss),
        |firm| FaultKind::Crash(firm, CrashKind::EmptyDisk),
    ];
    for build_fault in faults {
        sweep_lift(5, Options::default(), |ring, position| {
            assert_fault_is_contained(ring, position, build_fault(ring.get_firm(position)), LONG_OUTAGE);
        });
    }
}

#[test]
fn node_that_returns_to_the_disk_of_any_earlier_step_never_splits_a_lift() {
    for lost_step_count in [1, 3, 6] {
        sweep_lift(4, Options::default(), |ring, position| {
            let firm = ring.get_firm(position);
            let backup = ring.simulation.take_backup(firm);
            (0..lost_step_count).for_each(|_| _ = ring.simulation.run_step([firm]));
            assert_fault_is_contained(ring, position, FaultKind::Crash(firm, CrashKind::OldDisk(backup)), 20 * SECOND);
        });
    }
}

#[test]
fn clocks_that_differ_by_minutes_and_step_during_a_lift_split_nobody() {
    for step in [-600_000_000, 600_000_000] {
        sweep_lift(4, Options { max_clock_offset: 300 * SECOND, ..Options::default() }, |ring, position| {
            let firm = ring.get_firm(position);
            ring.simulation.start_fault(FaultKind::ClockStep(firm, step), Duration::ZERO);
            // The restart moves the step into the clock that the deadlines use.
            ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
            ring.simulation.run_until_idle(REST_TIMEOUT);
            let debts = (0..4).map(|edge| ring.is_cancelled(edge));
            assert_eq!(debts.collect::<Vec<_>>(), [true; 4]);
        });
    }
}

#[test]
fn neighbours_that_both_restart_with_clocks_far_ahead_do_not_abort_early() {
    for step in [600_000_000, 8 * DAY.as_micros() as i64] {
        let mut ring = Ring::start(5, Options::default());
        ring.run_until_reserved(4);
        let [first, second, third, last] = [1, 2, 3, 4].map(|position| ring.get_firm(position));
        ring.simulation.start_fault(FaultKind::CutLink(first, second), 60 * SECOND);
        ring.simulation.start_fault(FaultKind::CutLink(third, last), 60 * SECOND);
        ring.simulation.run_for(2 * SECOND);
        for firm in [second, third] {
            ring.simulation.start_fault(FaultKind::ClockStep(firm, step), Duration::ZERO);
            ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), SECOND);
        }
        ring.simulation.run_until_idle(REST_TIMEOUT);
        assert!((0..5).all(|edge| ring.is_cancelled(edge)), "step {step}");
    }
}

/// Returns a 6-hop loop in which positions 2 and 4 fail for `durations` once every edge is reserved.
fn fail_two_nodes(build_fault: fn(u32) -> FaultKind, durations: [Duration; 2]) -> (Ring, [u32; 2]) {
    let mut ring = Ring::start(6, Options::default());
    ring.add_common_peer();
    ring.run_until_reserved(5);
    let firms = [2, 4].map(|position| ring.get_firm(position));
    for (firm, duration) in firms.into_iter().zip(durations) {
        ring.simulation.start_fault(build_fault(firm), duration);
    }
    (ring, firms)
}

#[test]
fn two_failures_that_end_within_a_week_split_nobody() {
    let (mut ring, _) = fail_two_nodes(FaultKind::Pause, [2 * DAY, 7 * DAY - SECOND]);
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}

#[test]
fn long_loop_releases_the_other_edges_after_its_reveal_timeout_and_unlock_delay() {
    for hop_count in [25, 68] {
        let mut ring = Ring::start(hop_count, Options::default());
        let schedule = ring.run_until_reserved(20);
        ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(21), CrashKind::PowerLoss), 2 * MINUTE);
        ring.simulation.run_until(ring.start + schedule.get_reveal_timeout() + schedule.get_unlock_delay() + SECOND);
        assert!((0..20).all(|edge| !ring.is_locked(edge)), "{hop_count} hops");
        ring.simulation.assert_promises(&[]);
    }
}

/// The nodes between the two cannot tell whether the initiator has revealed.
#[test]
fn edges_between_two_failed_nodes_stay_locked_until_one_returns() {
    for (last_reserved_edge, returning_position) in [(7, 3), (7, 8), (11, 3), (11, 8)] {
        let mut ring = Ring::start(12, Options::default());
        ring.run_until_reserved(last_reserved_edge);
        for position in [3, 8] {
            let duration = if position == returning_position { 2 * MINUTE } else { HOUR };
            ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(position), CrashKind::PowerLoss), duration);
        }
        ring.simulation.run_for(2 * MINUTE - SECOND);
        assert_eq!([0, 1, 4, 5, 6].map(|edge| ring.is_locked(edge)), [false, false, true, true, true]);
        ring.simulation.switch_clearing(false);
        ring.simulation.run_for(11 * SECOND);
        assert!((4..7).all(|edge| !ring.is_locked(edge)), "edge {last_reserved_edge}, node {returning_position}");
        ring.simulation.assert_promises(&[]);
    }
}

#[test]
fn node_between_two_failed_neighbours_keeps_its_net_position() {
    let (mut ring, firms) =
        fail_two_nodes(|firm| FaultKind::Crash(firm, CrashKind::Kill), [LONG_OUTAGE, 2 * LONG_OUTAGE]);
    assert_eq!(ring.simulation.assert_promises(&firms).splits.len(), 2);
}

#[test]
fn outage_past_the_deadline_splits_only_the_unreachable_nodes_and_they_report_it() {
    let mut ring = Ring::start(7, Options::default());
    ring.add_common_peer();
    ring.run_until_reserved(6);
    let firms = [2, 5].map(|position| ring.get_firm(position));
    ring.simulation.start_fault(FaultKind::Partition([firms[0]].into()), LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Pause(firms[1]), LONG_OUTAGE + 20 * SECOND);
    assert_eq!(ring.simulation.assert_promises(&firms).splits.len(), 2);
}

#[test]
fn node_that_is_cut_off_together_with_most_of_its_peers_splits_nobody() {
    let mut ring = Ring::start(5, Options::default());
    ring.run_until_reserved(4);
    let (firm, spare_firms) = (ring.get_firm(2), 5..5 + SPARE_FIRM_COUNT);
    spare_firms.clone().for_each(|peer| ring.simulation.open_trustline([firm, peer], [LIMIT; 2]));
    ring.simulation.start_fault(FaultKind::Partition(spare_firms.chain([firm]).collect()), LONG_OUTAGE);
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}

#[test]
fn split_is_reported_although_its_node_restarts_between_learning_its_two_edges() {
    let mut ring = Ring::start(5, Options::default());
    ring.add_common_peer();
    ring.run_until_reserved(4);
    let [initiator, first, _, third] = [0, 1, 2, 3].map(|position| ring.get_firm(position));
    ring.withhold_signals(1, &[2]);
    ring.simulation.start_fault(FaultKind::Pause(third), 2 * LONG_OUTAGE);
    ring.simulation.run_for(SECOND / 2);
    ring.simulation.set_interceptor(first, None);
    // Node 1 has committed upstream, forgets that, and aborts downstream. Only later does it see the commit again.
    ring.simulation.start_fault(FaultKind::Crash(first, CrashKind::EmptyDisk), SECOND);
    ring.simulation.start_fault(FaultKind::CutLink(first, initiator), 3 * LONG_OUTAGE);
    ring.simulation.run_for(LONG_OUTAGE);
    ring.simulation.start_fault(FaultKind::Crash(first, CrashKind::Kill), SECOND);
    assert_eq!(ring.simulation.assert_promises(&[first, third]).splits.len(), 2);
}

#[test]
fn node_with_an_old_disk_does_not_poll_before_it_has_caught_up() {
    let mut ring = Ring::start(4, Options::default());
    let [initiator, first] = [0, 1].map(|position| ring.get_firm(position));
    // The backup must know both edges, and no verdict.
    ring.withhold_signals(0, &[1, 3]);
    ring.simulation.run_for(2 * SECOND);
    let backup = ring.simulation.take_backup(first);
    ring.withhold_signals(0, &[3]);
    ring.withhold_signals(1, &[2]);
    ring.simulation.start_fault(FaultKind::ResetConnection(initiator, first), Duration::ZERO);
    ring.simulation.run_for(SECOND);
    assert!(ring.is_cancelled(0) && !ring.is_cancelled(1));

    ring.simulation.set_interceptor(first, None);
    ring.simulation.start_fault(FaultKind::Crash(first, CrashKind::OldDisk(backup)), SECOND);
    ring.simulation.start_fault(FaultKind::CutLink(initiator, first), 40 * SECOND);
    ring.simulation.run_for(60 * SECOND);
    ring.simulation.set_interceptor(initiator, None);
    ring.simulation.start_fault(FaultKind::ResetConnection(initiator, ring.get_firm(3)), Duration::ZERO);
    assert_eq!(ring.simulation.assert_promises(&[]).aborted_lift_count, 0);
}

#[test]
fn slow_disk_holds_the_other_edges_for_at_most_ten_seconds_and_two_syncs() {
    (0..3000).into_par_iter().for_each(|seed| {
        let slow_firm = (seed % 3) as u32;
        let (mut simulation, sync_time) = (Simulation::new(4, Options { seed, ..Options::default() }), 4 * SECOND);
        add_loop(&mut simulation, &[0, 1, 2]);
        simulation.open_trustline([slow_firm, 3], [LIMIT; 2]);
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        simulation.start_fault(FaultKind::SlowDisk(slow_firm, sync_time), 300 * SECOND);
        // These writes keep the disk busy, and the overload extends the reveal timeout of the firm's lifts.
        for index in 0..100 {
            let invoice = build_invoice(index.to_string(), Amount(1));
            simulation.submit(simulation.get_time() + index * SECOND, slow_firm, 3, invoice);
        }
        simulation.run_for(20 * SECOND);
        simulation.switch_clearing(true);
        assert_eq!(simulation.assert_promises(&[]).total_debt, Amount(100), "seed {seed}");
        let summaries = simulation.summarize_logs();
        let summary = summaries.iter().find(|summary| ![summary.firm, summary.peer].contains(&slow_firm)).unwrap();
        for edge in &summary.lift_edges {
            let duration = edge.get_lock_duration().unwrap();
            assert!(duration <= 10 * SECOND + 2 * sync_time, "seed {seed} holds the edge for {duration:?}");
        }
    });
}

#[test]
fn verdict_is_synced_before_a_neighbour_hears_it() {
    let mut ring = Ring::start(5, Options::default());
    ring.run_until_reserved(3);
    let withheld = ring.withhold_signals(1, &[0, 2]);
    let first = ring.get_firm(1);
    ring.simulation.start_fault(FaultKind::SlowDisk(first, 2 * SECOND), LONG_OUTAGE);
    ring.simulation.run_for(SECOND / 2);
    assert!(ring.simulation.get_statistics(first).any(|run| run.committed_lift_count == 1));
    assert_eq!(withheld.lock().unwrap().len(), 0);
    ring.simulation.run_for(7 * SECOND);
    assert_ne!(withheld.lock().unwrap().len(), 0);
}

#[test]
fn credit_is_not_reused_while_a_late_commit_can_arrive() {
    let mut ring = Ring::start(6, Options::default());
    ring.run_until_reserved(5);
    let (creditor, debtor) = (ring.get_firm(2), ring.get_firm(3));
    for position in [1, 4] {
        ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(position)), 60 * SECOND);
    }
    // Each of these fits the limit for only one outcome of the open reservation.
    let simulation = &mut ring.simulation;
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice("if committed", LIMIT)), QUEUED);
    assert_eq!(simulation.post_document(debtor, creditor, build_invoice("if aborted", LIMIT + DEBT)), QUEUED);
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice("either way", Amount(1))), SAVED);
    assert!(is_refusal(&simulation.post_document(creditor, debtor, build_invoice("neither way", LIMIT + DEBT))));
    simulation.assert_promises(&[]);
}

#[test]
fn lift_resolves_on_a_trustline_that_closes_at_any_step() {
    sweep_lift(3, Options::default(), |ring, position| {
        let (firm, peer) = (ring.get_firm(position), ring.get_firm(position + 1));
        let close = Document { number: "close".into(), body: DocumentBody::Close };
        assert_eq!(ring.simulation.post_document(firm, peer, close), SAVED);
        assert!(is_refusal(&ring.simulation.post_document(firm, peer, build_invoice("late", DEBT))));
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}

#[test]
fn silent_neighbour_leaves_the_plan() {
    // After 25 ms it has not acknowledged its part of the plan, so the other loop first waits 120 s for it.
    assert_silent_neighbour_leaves_the_plan(Duration::from_millis(25), 130 * SECOND);
    assert_silent_neighbour_leaves_the_plan(Duration::from_millis(50), 60 * SECOND);
}

fn assert_silent_neighbour_leaves_the_plan(delay: Duration, timeout: Duration) {
    let mut simulation = Simulation::new(5, Options::default());
    add_loop(&mut simulation, &[0, 1, 2]);
    add_loop(&mut simulation, &[0, 3, 4]);
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    simulation.run_for(delay);
    simulation.start_fault(FaultKind::Partition([1].into()), LONG_OUTAGE);
    simulation.run_for(timeout);
    assert_eq!((simulation.get_debt(3, 0), simulation.get_debt(1, 0)), (Amount::ZERO, DEBT));
    assert!(!simulation.get_view(0, 1).is_connected);
    let history = simulation.assert_promises(&[]);
    assert_eq!((history.total_debt, history.aborted_lift_count), (Amount::ZERO, 0));
}

#[test]
fn idle_node_whose_clock_stood_still_clears_again() {
    let mut simulation = Simulation::new(3, Options::default());
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.switch_clearing(true);
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.start_fault(FaultKind::Freeze(1), 30 * SECOND);
    simulation.run_for(60 * SECOND);
    for firm in 0..3 {
        simulation.submit(simulation.get_time(), firm, (firm + 1) % 3, build_invoice("later", DEBT));
    }
    simulation.run_for(20 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
}

#[test]
fn round_trip_of_500_ms_slows_clearing_but_does_not_stop_it() {
    for hop_count in [3, 12, 30] {
        let mut ring = Ring::start(hop_count, Options { link_delay: Duration::from_millis(250), ..Options::default() });
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO, "{hop_count} hops");
    }
}

#[test]
fn loop_of_slow_links_clears_at_the_first_attempt() {
    (0..60).into_par_iter().for_each(|seed| {
        let link_delay = Duration::from_millis(250);
        let mut ring =
            Ring::start(12, Options { seed, link_delay, max_clock_offset: link_delay, ..Options::default() });
        let history = ring.simulation.assert_promises(&[]);
        assert_eq!((history.total_debt, history.aborted_lift_count), (Amount::ZERO, 0), "seed {seed}");
    });
}

#[test]
fn node_that_lost_its_abort_ignores_the_reveal_of_an_initiator_whose_clock_stood_still() {
    for seed in 0..8 {
        let mut ring = Ring::start(3, Options { seed, ..Options::default() });
        let [initiator, first, last] = [0, 1, 2].map(|position| ring.get_firm(position));
        ring.run_until_reserved(0);
        // The lift is aborted during the freeze, after which the initiator finds its reservation back and in time.
        ring.simulation.start_fault(FaultKind::Freeze(initiator), 30 * SECOND);
        ring.withhold_signals(1, &[0]);
        ring.withhold_signals(2, &[0]);
        ring.simulation.run_for(20 * SECOND);
        ring.simulation.set_interceptor(first, None);
        ring.simulation.start_fault(FaultKind::Crash(first, CrashKind::EmptyDisk), SECOND);
        ring.simulation.start_fault(FaultKind::CutLink(first, last), 30 * SECOND);
        ring.simulation.run_for(12 * SECOND);
        ring.simulation.set_interceptor(last, None);
        ring.simulation.start_fault(FaultKind::ResetConnection(last, initiator), Duration::ZERO);
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO, "seed {seed}");
    }
}

/// A jump of the clocks that never step is a pause of the process, which ends its connections.
#[test]
fn edges_between_running_nodes_are_released_after_all_clocks_jump() {
    const HOP_COUNT: u16 = 8;
    let cases = (0..HOP_COUNT).flat_map(|position| (0..40).map(move |step_count| (position, step_count)));
    Vec::from_iter(cases).into_par_iter().for_each(|(position, step_count)| {
        let mut ring = Ring::start(HOP_COUNT, Options { seed: step_count, ..Options::default() });
        let (failed_firm, firms) = (ring.get_firm(position), 0..u32::from(HOP_COUNT));
        ring.simulation.run_for(SECOND / 100 * step_count as u32);
        ring.simulation.start_fault(FaultKind::Crash(failed_firm, CrashKind::PowerLoss), 2 * DAY);
        ring.simulation.run_for(SECOND / 100 * (step_count % 4) as u32);
        ring.simulation.switch_clearing(false);
        let build_fault = if step_count % 8 < 4 { FaultKind::Pause } else { FaultKind::Sleep };
        firms
            .filter(|&firm| firm != failed_firm)
            .for_each(|firm| ring.simulation.start_fault(build_fault(firm), 19 * HOUR));
        ring.simulation.run_for(19 * HOUR + MINUTE);
        let edges = (position + 1..position + HOP_COUNT - 1).map(|edge| edge % HOP_COUNT);
        let locked_edges = Vec::from_iter(edges.filter(|&edge| ring.is_locked(edge)));
        assert!(locked_edges.is_empty(), "position {position}, step {step_count}: edges {locked_edges:?} are locked");
        ring.simulation.assert_promises(&[]);
    });
}
