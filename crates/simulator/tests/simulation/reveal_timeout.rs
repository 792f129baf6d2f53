//! Slow links extend the reveal timeout of a lift. A pause before the lift does not.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_simulator::checker::LogSummary;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation, build_invoice};

use crate::debt_graph::{assert_scores, build_network, list_ring_edges, measure_score, post_invoices};
use crate::invariants::REST_TIMEOUT;
use crate::support::{LIMIT, Ring, SECOND, SimulationExt, add_loop};

const HOP_COUNT: u32 = 12;

fn build_loop(seed: u64) -> Simulation {
    let options = Options { seed, link_delay: Duration::from_millis(45), ..Options::default() };
    let mut simulation = Simulation::new(HOP_COUNT, options);
    add_loop(&mut simulation, &Vec::from_iter(0..HOP_COUNT));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation
}

fn run_until_lift_starts(simulation: &mut Simulation) -> u32 {
    let find_initiator = |simulation: &Simulation| {
        (0..HOP_COUNT).find(|&firm| simulation.get_statistics(firm).any(|run| run.started_lift_count > 0))
    };
    assert!(simulation.run_until_condition(REST_TIMEOUT, |simulation| find_initiator(simulation).is_some()));
    find_initiator(simulation).unwrap()
}

/// Returns a loop whose first lift has just started, and its initiator. Each of the earlier pauses of 5 s has begun
/// its `lead_times` before the lift would have started without it.
fn start_lift_after_pauses(lead_times: &[Duration]) -> (Simulation, u32) {
    let mut faults = Vec::new();
    if let Some((&lead_time, earlier_lead_times)) = lead_times.split_last() {
        let (rehearsal, initiator) = start_lift_after_pauses(earlier_lead_times);
        let start = rehearsal.get_time().shift(-(lead_time.as_micros() as i64));
        let pause = Fault { start, duration: 5 * SECOND, kind: FaultKind::Pause((initiator + 9) % HOP_COUNT) };
        faults = [rehearsal.get_faults(), &[pause]].concat();
    }
    let mut simulation = build_loop(0);
    simulation.switch_clearing(true);
    let now = simulation.get_time();
    faults.into_iter().for_each(|fault| simulation.add_fault(Fault { start: fault.start.max(now), ..fault }));
    let initiator = run_until_lift_starts(&mut simulation);
    (simulation, initiator)
}

/// Pauses one firm during that lift, and returns the number of locked reservations between the others after 10 s.
fn count_unreleased_edges(lead_times: &[Duration]) -> usize {
    let (mut simulation, initiator) = start_lift_after_pauses(lead_times);
    let failed_firm = (initiator + 6) % HOP_COUNT;
    simulation.start_fault(FaultKind::Pause(failed_firm), 30 * SECOND);
    simulation.run_for(10 * SECOND);
    let firms = (1..HOP_COUNT - 1).map(|offset| (failed_firm + offset) % HOP_COUNT);
    let reservations =
        firms.flat_map(|firm| &simulation.get_view(firm, (firm + 1) % HOP_COUNT).record.state.reservations);
    let count = reservations.filter(|reservation| !reservation.is_unlocked).count();
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    count
}

#[test]
fn pause_during_the_walk_or_the_claim_does_not_delay_the_release_after_a_failure() {
    (1..=30).into_par_iter().map(|step_count| step_count * SECOND / 20).for_each(|lead_time| {
        assert_eq!(count_unreleased_edges(&[lead_time]), 0, "lead_time {lead_time:?}");
    });
}

#[test]
fn pauses_during_both_the_walk_and_the_claim_do_not_delay_the_release_after_a_failure() {
    let first_lead_times = (1..=30).into_par_iter().map(|step_count| step_count * SECOND / 20);
    let count: usize = first_lead_times.map(|lead_time| count_unreleased_edges(&[lead_time, SECOND / 4])).sum();
    assert_eq!(count, 0, "bug 518: edges between running firms are reserved after 10 s");
}

#[test]
fn retried_lift_through_a_slow_disk_holds_the_other_edges_for_at_most_ten_seconds_and_two_syncs() {
    let count_late_edges = |seed: u64| {
        let (hop_count, sync_time) = (4 + (seed % 9) as u16, SECOND + (seed % 31) as u32 * SECOND / 10);
        let mut ring =
            Ring::start(hop_count, Options { seed, link_delay: Duration::from_millis(30), ..Options::default() });
        let slow_firm = ring.get_firm(seed as u16 / 9 % hop_count);
        ring.simulation.start_fault(FaultKind::SlowDisk(slow_firm, sync_time), 300 * SECOND);
        // These writes keep the disk busy.
        let (spare_firm, now) = (u32::from(hop_count), ring.simulation.get_time());
        ring.simulation.open_trustline([slow_firm, spare_firm], [LIMIT; 2]);
        for index in 0..200 {
            ring.simulation.submit(now + index * SECOND, slow_firm, spare_firm, build_invoice(index, Amount(1)));
        }
        ring.simulation.assert_promises(&[]);
        let ends =
            ring.simulation.summarize_logs().into_iter().filter(|end| ![end.firm, end.peer].contains(&slow_firm));
        let edges = ends.flat_map(|end| end.lift_edges);
        edges.filter(|edge| edge.get_lock_duration().unwrap() > 10 * SECOND + 2 * sync_time).count()
    };
    let count: usize = (0..600).into_par_iter().map(count_late_edges).sum();
    assert_eq!(count, 0, "bug 514: edges between other firms are locked for longer");
}

#[test]
fn slow_links_beyond_the_first_extend_the_reveal_timeout() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut simulation = build_loop(seed);
        (0..5).for_each(|firm| simulation.set_extra_delay([firm, firm + 1], Duration::from_millis(700)));
        simulation.switch_clearing(true);
        let history = simulation.assert_promises(&[]);
        assert_eq!((history.total_debt, history.aborted_lift_count), (Amount::ZERO, 0), "seed {seed}");
    });
}

#[test]
fn loop_with_many_firms_that_keep_pausing_clears() {
    assert_scores(&[12, 20, 30], 4, |firm_count, seed| {
        let edges = list_ring_edges(0..firm_count);
        let mut simulation = build_network(seed, Duration::from_millis(10), &edges);
        post_invoices(&mut simulation, &edges);
        let (mut random, now, duration) = (Random::seed_from_u64(seed), simulation.get_time(), 5 * SECOND / 2);
        for firm in (0..firm_count).step_by(2) {
            let mut start = now + duration.mul_f64(random.random());
            while start < now + REST_TIMEOUT {
                simulation.add_fault(Fault { start, duration, kind: FaultKind::Pause(firm) });
                start = start + duration + SECOND.mul_f64(random.random_range(1.0..3.0));
            }
        }
        measure_score(&mut simulation)
    });
}

/// Returns the longest lock between running firms, if those at `positions` lose power for 120 s at about `progress` of the
/// reservation's way around a loop of `hop_count` firms. Disks with a `sync_time` of over 25 ms extend its reveal timeout.
fn measure_longest_lock(hop_count: u16, sync_time: Duration, positions: &[u16], progress: u16) -> Duration {
    let mut ring = Ring::start(hop_count, Options { seed: progress.into(), sync_time, ..Options::default() });
    ring.run_until_reserved(progress);
    let failed_firms = Vec::from_iter(positions.iter().map(|&position| ring.get_firm(position)));
    for &firm in &failed_firms {
        ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::PowerLoss), 120 * SECOND);
    }
    assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    let is_healthy = |end: &LogSummary| !failed_firms.contains(&end.firm) && !failed_firms.contains(&end.peer);
    let edges = ring.simulation.summarize_logs().into_iter().filter(is_healthy).flat_map(|end| end.lift_edges);
    edges.map(|edge| edge.get_lock_duration().unwrap()).max().unwrap()
}

#[test]
fn silent_failure_locks_the_other_edges_of_a_long_loop_for_at_most_30_seconds() {
    let mut cases = Vec::new();
    for (hop_count, sync_ms) in [(25, 2), (40, 90), (100, 2), (208, 2)] {
        for position in [0, 1, hop_count / 2, hop_count - 3] {
            let progresses = [0, position.max(1) - 1, position, position + 1, hop_count - 2];
            cases.extend(progresses.map(|progress| (hop_count, sync_ms, position, progress)));
        }
    }
    let locks = cases.into_par_iter().map(|case @ (hop_count, sync_ms, position, progress)| {
        // A second failure leaves no edge between the two. The initiator must not be one of them.
        let positions = if position == 0 { &[0][..] } else { &[position, position + 1] };
        (case, measure_longest_lock(hop_count, Duration::from_millis(sync_ms), positions, progress))
    });
    let long_locks: Vec<_> = locks.filter(|&(_, duration)| duration > 30 * SECOND).collect();
    assert!(long_locks.is_empty(), "as ((hop_count, sync_ms, position, progress), duration): {long_locks:.0?}");
}

#[test]
#[should_panic(expected = "bug 11436")]
fn edges_between_two_failed_firms_are_locked_for_at_most_30_seconds() {
    let duration = measure_longest_lock(25, Duration::from_millis(2), &[5, 15], 10);
    assert!(duration <= 30 * SECOND, "bug 11436: {duration:?}");
}
