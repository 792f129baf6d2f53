//! An initiator or an intermediary tells its two neighbours whatever it likes, at the worst times.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Time;
use sinbrook_protocol::identity::{LiftId, Secret};
use sinbrook_protocol::ledger::Verdict;
use sinbrook_protocol::lift::{RECOVERY_PERIOD, Schedule};
use sinbrook_protocol::wire::{Message, Signal};
use sinbrook_testnet::simulator::{FaultKind, Options};

use crate::campaign::get_seeds;
use crate::support::{Ring, SECOND, SimulationExt};

const HOP_COUNT: u16 = 6;

/// Returns the secret of the first lift, from an honest run with the same `options`.
fn learn_secret(options: Options) -> Secret {
    let mut ring = Ring::start(HOP_COUNT, options);
    let withheld = ring.withhold_signals(0, &[1]);
    ring.simulation.run_until_condition(10 * SECOND, |_| !withheld.lock().unwrap().is_empty());
    let (_, Message::Lift(_, Signal::Reveal(secret))) = withheld.lock().unwrap()[0] else { panic!("no reveal") };
    secret
}

fn send_signal(ring: &mut Ring, time: Time, [sender, receiver]: [u16; 2], lift_id: LiftId, signal: Signal) {
    let (sender, receiver) = (ring.get_firm(sender), ring.get_firm(receiver));
    let time = time.max(ring.simulation.get_time());
    ring.simulation.inject_messages(time, sender, receiver, vec![Message::Lift(lift_id, signal)]);
}

fn draw_time(random: &mut Random, start: Time, schedule: Schedule) -> Time {
    let schedule = Schedule { position: random.random_range(0..HOP_COUNT), ..schedule };
    let ages = [
        SECOND / 4,
        schedule.get_reveal_timeout(),
        schedule.get_early_window(),
        RECOVERY_PERIOD,
        schedule.get_forward_cutoff(),
        schedule.get_deadline(),
    ];
    (start + *ages.choose(random).unwrap()).shift(random.random_range(-150_000..150_000))
}

/// Returns the positions, except the attacker and its neighbours, that cancelled a receivable and kept their payable.
fn list_shortfalls(ring: &Ring, attacker: u16) -> Vec<u16> {
    let positions = (attacker + 2..attacker + HOP_COUNT - 1).map(|position| position % HOP_COUNT);
    positions.filter(|&position| ring.is_cancelled(position) && !ring.is_cancelled(position + HOP_COUNT - 1)).collect()
}

fn run_attacker(seed: u64) {
    let mut random = Random::seed_from_u64(seed);
    let options = Options { seed, ..Options::default() };
    let secret = learn_secret(options);
    let mut ring = Ring::start(HOP_COUNT, options);
    // An intermediary knows the secret only if the initiator is its accomplice, so the initiator's role is the stronger one.
    let attacker = if random.random() { 0 } else { random.random_range(1..HOP_COUNT) };
    ring.add_common_peer();
    ring.drop_signals(attacker);
    let schedule = ring.run_until_reserved(0);
    let verdicts = [
        Verdict::Abort,
        Verdict::FinalAbort,
        Verdict::Commit(secret),
        Verdict::LateCommitV1(secret),
        Verdict::UnconfirmedAbort,
        Verdict::ConfirmedCommit(secret),
    ];
    let mut signals = vec![Signal::Reveal(secret), Signal::Cancel, Signal::Poll, Signal::Shutdown];
    signals.extend(verdicts.map(|verdict| Signal::Decided(verdict, None)));
    let mut time = draw_time(&mut random, ring.start, schedule);
    for _ in 0..random.random_range(1..=4) {
        time = if random.random() {
            draw_time(&mut random, ring.start, schedule)
        } else {
            time.shift(random.random_range(0..50_000))
        };
        let receiver = attacker + if random.random() { 1 } else { HOP_COUNT - 1 };
        let signal = *signals.choose(&mut random).unwrap();
        // Before this, an honest initiator has not revealed, and no intermediary can know the secret.
        let earliest_time = if attacker == 0 { ring.start } else { ring.start + SECOND / 2 };
        send_signal(&mut ring, time.max(earliest_time), [attacker, receiver], secret.get_lift_id(), signal);
    }
    ring.simulation.run_for(SECOND / 2);
    ring.simulation.switch_clearing(false);
    ring.simulation.run_until(ring.start + schedule.get_deadline() + 10 * SECOND);
    for edge in (attacker + 1..attacker + HOP_COUNT - 1).map(|edge| edge % HOP_COUNT) {
        assert_eq!(ring.find_reservation(edge), None, "seed {seed}: the attacker holds an edge between honest firms");
    }
    assert_eq!(list_shortfalls(&ring, attacker), Vec::<u16>::new(), "seed {seed}");
}

#[test]
fn lying_initiator_or_intermediary_takes_nothing_from_a_reachable_firm_with_honest_neighbours() {
    get_seeds().into_par_iter().for_each(run_attacker);
}

/// Returns the shortfalls if node 3 has a `pause` while the initiator cancels one way and reveals the other way.
fn equivocate_during_pause(pause: Duration) -> Vec<u16> {
    let secret = learn_secret(Options::default());
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.drop_signals(0);
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.switch_clearing(false);
    ring.simulation.start_fault(FaultKind::Pause(ring.get_firm(3)), pause);
    let now = ring.simulation.get_time();
    send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
    send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), Signal::Reveal(secret));
    ring.simulation.run_for(10 * SECOND);
    list_shortfalls(&ring, 0)
}

/// This is the first limit in `docs/promises.md`. It shows that `list_shortfalls` can fail, and whom the limit affects.
#[test]
fn attacker_can_split_only_a_firm_that_pauses_for_two_seconds_at_that_moment() {
    for (pause, expected_positions) in [(Duration::from_millis(1800), vec![]), (3 * SECOND, vec![3])] {
        assert_eq!(equivocate_during_pause(pause), expected_positions);
    }
}

#[test]
#[should_panic(expected = "bug 802")]
fn lying_initiator_takes_nothing_from_a_firm_that_pauses_for_three_seconds() {
    let positions = equivocate_during_pause(3 * SECOND);
    assert!(positions.is_empty(), "bug 802: the nodes {positions:?} have lost the amount");
}
