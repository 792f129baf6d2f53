//! Several nodes of a loop crash together and lose their unsynced writes, at each step from the reveal onward.
//!
//! Only a node that stays down past the deadlines may be split. That is stricter than the campaign, which also excuses
//! a short outage, and it fails if a node acts on a verdict that it can forget.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation};

use crate::campaign::get_seeds;
use crate::invariants::REST_TIMEOUT;
use crate::support::{LONG_OUTAGE, Ring, SECOND, SimulationExt};

/// Each seed is a whole sweep, so only one in this many runs.
const SEED_STRIDE: usize = 5;

/// Returns a loop whose last edge is about to be reserved, after which its initiator reveals.
fn start_wave(hop_count: u16, options: Options) -> Ring {
    let mut ring = Ring::start(hop_count, options);
    ring.add_common_peer();
    ring.run_until_reserved(hop_count - 2);
    ring
}

/// Crashes each position that has an outage, after each step in a new run. Returns the number of split firms.
fn sweep_wave(options: Options, kind: CrashKind, outages: &[Option<Duration>]) -> usize {
    let mut split_count = 0;
    for step_count in 0.. {
        let mut ring = start_wave(outages.len() as u16, options);
        let has_open_lift = |simulation: &Simulation| {
            (0..simulation.get_firm_count()).any(|firm| simulation.get_disk(firm).get_lift_count() > 0)
        };
        if !(0..step_count).all(|_| ring.simulation.run_step(0..ring.hop_count.into()))
            || !has_open_lift(&ring.simulation)
        {
            assert!(step_count > 2 * outages.len());
            break;
        }
        let mut unreachable_firms = Vec::new();
        for (position, outage) in (0..).zip(outages) {
            let (firm, Some(outage)) = (ring.get_firm(position), *outage) else { continue };
            ring.simulation.start_fault(FaultKind::Crash(firm, kind), outage);
            unreachable_firms.extend((outage >= LONG_OUTAGE).then_some(firm));
        }
        let history = ring.simulation.assert_promises(&unreachable_firms);
        assert!(history.total_debt == Amount::ZERO || !history.splits.is_empty());
        split_count += history.splits.len();
    }
    split_count
}

#[test]
fn short_power_loss_of_any_set_of_nodes_splits_nobody() {
    (1..1u32 << 4).into_par_iter().for_each(|set| {
        for outage in [SECOND / 10, 110 * SECOND] {
            let outages = [0, 1, 2, 3].map(|position| (set >> position & 1 == 1).then_some(outage));
            assert_eq!(sweep_wave(Options::default(), CrashKind::PowerLoss, &outages), 0);
        }
    });
}

#[test]
fn node_that_returns_early_from_a_common_crash_is_not_split() {
    let run_seed = |seed| {
        let mut random = Random::seed_from_u64(seed);
        let options = Options {
            seed,
            sync_time: Duration::from_millis(*[2, 15].choose(&mut random).unwrap()),
            firms_per_machine: *[1, 100].choose(&mut random).unwrap(),
            ..Options::default()
        };
        let durations = [SECOND / 10, 5 * SECOND, 60 * SECOND, LONG_OUTAGE, LONG_OUTAGE + 30 * SECOND];
        let crash_probability = *[0.5, 1.0].choose(&mut random).unwrap();
        let outages: Vec<_> = (0..random.random_range(3..=6))
            .map(|_| random.random_bool(crash_probability).then(|| *durations.choose(&mut random).unwrap()))
            .collect();
        sweep_wave(options, *[CrashKind::Kill, CrashKind::PowerLoss].choose(&mut random).unwrap(), &outages)
    };
    let seeds: Vec<u64> = get_seeds().step_by(SEED_STRIDE).collect();
    println!("{} firms were split while they were down", seeds.into_par_iter().map(run_seed).sum::<usize>());
}

#[test]
fn commit_that_arrives_after_its_sender_has_crashed_splits_nobody() {
    (0..20).into_par_iter().for_each(|delay| {
        let mut ring = Ring::start(5, Options::default());
        let reveal_end = ring.run_until_received(1) + ring.run_until_reserved(3).get_reveal_timeout();
        let [initiator, first] = [0, 1].map(|position| ring.get_firm(position));
        // The link delivers the initiator's signals just after node 1 has started a poll.
        let delivery_time = reveal_end + delay * SECOND / 80;
        ring.simulation.start_fault(FaultKind::CutOneWay(initiator, first), delivery_time - ring.simulation.get_time());
        let has_committed =
            |simulation: &Simulation| simulation.get_statistics(initiator).any(|run| run.committed_lift_count > 0);
        assert!(ring.simulation.run_until_condition(REST_TIMEOUT, has_committed));
        ring.simulation.run_for(SECOND / 1000);
        for position in [0, 2, 3, 4] {
            ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(position), CrashKind::Kill), 2 * SECOND);
        }
        assert_eq!(ring.simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}
