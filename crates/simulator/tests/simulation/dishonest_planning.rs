//! One percent of the firms take part in planning, but do not lift their plan. P5 must hold among the others, in trade.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rayon::prelude::*;
use sinbrook_protocol::discovery::{BatchKind, DiscoveryMessage, Magnitude, PlanMessage, RouteId};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::simulator::{Direction, Interceptor};

use crate::campaign::read_variable;
use crate::debt_graph::assert_scores;
use crate::dishonest_minority::{Forgery, Scenario, measure_score_under_attack};

/// What an attacker does with the plan.
#[derive(Clone, Copy, Debug)]
enum Attack {
    /// Ignores each push, and so poses as a deficit.
    KeepPushes,
    /// Returns each push at once, at the level that the function derives from the peer's.
    ReturnPushes(fn(i64) -> i64),
    /// Pulls all that it can with each message, from far below the peer.
    PullAll,
    /// Plans honestly, but reports a dead end on each link.
    PoseAsDeadEnd,
    /// Plans honestly, and answers each probe with a report and a release.
    ReleaseWalks,
    /// Passes each claim on and forgets it, so it refuses the reservation that follows.
    AbortLifts,
}

/// How an attacker tries to avoid its exclusion.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Evasion {
    None,
    /// It starts no false batches.
    NoBatches,
    /// It forges the id, the period and the estimates of each batch, floods `Planning`, and drops idle checks.
    ForgedFloods,
    /// It is honest for 20 s of each minute.
    Intermittent,
    /// It attacks on a third of its links, and takes another third every 40 s.
    RotatingLinks,
    /// It handles a tenth of each push honestly, so lifts commit on its links.
    PartialAmounts,
    /// It resets its connections every 20 s.
    Reconnections,
}

const EVASIONS: [Evasion; 6] = [
    Evasion::NoBatches,
    Evasion::ForgedFloods,
    Evasion::Intermittent,
    Evasion::RotatingLinks,
    Evasion::PartialAmounts,
    Evasion::Reconnections,
];

impl Evasion {
    fn is_attacking(self, now: Time, peer: u32) -> bool {
        let seconds = now.0 / 1_000_000;
        match self {
            Self::Intermittent => seconds % 60 >= 20,
            Self::RotatingLinks => (seconds / 40 + i64::from(peer)) % 3 == 0,
            _ => true,
        }
    }
}

fn forge_flood(message: &mut DiscoveryMessage) -> bool {
    match message {
        DiscoveryMessage::Batch(batch) => {
            (batch.id, batch.period_ms, batch.kind) = (!batch.id, u32::MAX, BatchKind::Partial);
            (batch.estimates.median, batch.estimates.near_limit_percent) = (Some(Magnitude::MAX), 0);
            true
        }
        _ => message.get_kind() != "idle_check",
    }
}

fn build_interceptor(attack: Attack, evasion: Evasion) -> Interceptor {
    // For each peer, the pushes that the attacker's node has not seen, and the peer's last level.
    let mut links: BTreeMap<u32, (Amount, i64)> = BTreeMap::new();
    let mut claim_ids = BTreeSet::new();
    Box::new(move |now, direction, peer, frame: &mut Frame| {
        let (amount, peer_level) = links.entry(peer).or_default();
        let is_attacking = evasion.is_attacking(now, peer);
        let mut added_messages = Vec::new();
        frame.messages.retain_mut(|message| {
            let Message::Discovery(message) = message else { return true };
            match (attack, direction, &mut *message) {
                _ if !is_attacking => {}
                (Attack::KeepPushes | Attack::ReturnPushes(_), Direction::Incoming, DiscoveryMessage::Plan(plan)) => {
                    let honest_push = Amount(if evasion == Evasion::PartialAmounts { plan.push.0 / 10 } else { 0 });
                    *amount += std::mem::replace(&mut plan.push, honest_push) - honest_push;
                    *peer_level = plan.level;
                }
                (Attack::ReturnPushes(forge_level), Direction::Outgoing, DiscoveryMessage::Plan(plan)) => {
                    plan.level = forge_level(*peer_level);
                }
                (Attack::PullAll, Direction::Outgoing, DiscoveryMessage::Plan(plan)) => {
                    (plan.pull, plan.level, plan.age) = (Amount::MAX, (plan.level - 100).max(0), 0);
                }
                (Attack::PoseAsDeadEnd, Direction::Outgoing, DiscoveryMessage::Report(_)) => {
                    *message = DiscoveryMessage::Backtrack(RouteId(0));
                }
                (Attack::ReleaseWalks, Direction::Outgoing, DiscoveryMessage::Probe(_)) => return false,
                (Attack::ReleaseWalks, Direction::Incoming, DiscoveryMessage::Probe(probe)) => {
                    // The node passes the probe on and reports. It releases the walk when the probe arrives again.
                    added_messages.push(DiscoveryMessage::Probe(probe.clone()));
                }
                (Attack::AbortLifts, Direction::Incoming, DiscoveryMessage::Claim(claim)) => {
                    claim_ids.insert(claim.claim_id);
                    added_messages.push(DiscoveryMessage::Release(claim.claim_id));
                }
                (Attack::AbortLifts, Direction::Outgoing, DiscoveryMessage::Release(id)) => {
                    return !claim_ids.remove(id);
                }
                _ => {}
            }
            evasion != Evasion::ForgedFloods || direction == Direction::Incoming || forge_flood(message)
        });
        frame.messages.extend(added_messages.into_iter().map(Message::Discovery));
        match (attack, direction) {
            _ if *amount == Amount::ZERO => {}
            // The answer to a ping gives the attacker a frame for the return.
            (Attack::ReturnPushes(_), Direction::Incoming) => frame.messages.push(Message::Ping),
            (Attack::ReturnPushes(forge_level), Direction::Outgoing) => {
                let (push, level) = (std::mem::take(amount), forge_level(*peer_level));
                let plan = PlanMessage { push, level, size_sketch: u128::MAX, ..PlanMessage::default() };
                frame.messages.push(Message::Discovery(DiscoveryMessage::Plan(plan)));
            }
            _ => *amount = Amount::ZERO,
        }
    })
}

/// Returns the score of the honest firms after trade.
fn measure_score(seed: u64, firm_count: u32, attack: Attack, evasion: Evasion) -> f64 {
    let (scenario, forge): (_, Forgery) = match evasion {
        Evasion::NoBatches => (Scenario::Trade, |_, _| false),
        Evasion::ForgedFloods => (Scenario::Trade, |message, random| {
            if random.random_ratio(1, 3) {
                *message = DiscoveryMessage::Planning(random.random());
            }
            forge_flood(message)
        }),
        Evasion::Reconnections => (Scenario::TradeWithReconnections, |_, _| true),
        _ => (Scenario::Trade, |_, _| true),
    };
    measure_score_under_attack(seed, firm_count, scenario, forge, |simulation, attacker| {
        simulation.set_interceptor(attacker, Some(build_interceptor(attack, evasion)));
    })
}

/// Asserts P5 among 300 firms for each of `evasions` and `seed_count` workloads.
#[track_caller]
fn assert_attack_fails(attack: Attack, evasions: &[Evasion], seed_count: u64) {
    let firm_count = read_variable("ATTACK_TEST_FIRMS", 300) as u32;
    assert_scores(evasions, seed_count, |evasion, seed| measure_score(seed + 1, firm_count, attack, evasion));
}

#[test]
fn firms_that_keep_every_push_do_not_stop_the_others() {
    assert_attack_fails(Attack::KeepPushes, &[Evasion::None], 10);
}

#[test]
fn firms_that_keep_pushes_and_adapt_do_not_stop_the_others() {
    assert_attack_fails(Attack::KeepPushes, &EVASIONS, 1);
}

/// Asserts P5 under forged floods for `known_seeds` and 1,000 further ones, up to the first miss. 1 of 100 to 500 seeds misses,
/// and any change of timing decides anew which ones do.
#[track_caller]
fn assert_no_seed_misses(attack: Attack, known_seeds: &[u64], bug_number: u32) {
    let is_missed = |&seed: &u64| measure_score(seed, 300, attack, Evasion::ForgedFloods) < 90.0;
    let known_seed = known_seeds.iter().copied().find(is_missed);
    let missed_seed = known_seed.or_else(|| (12_000..13_000).par_bridge().find_any(is_missed));
    assert_eq!(missed_seed, None, "bug {bug_number}");
}

#[test]
#[should_panic(expected = "bug 516")]
fn firms_that_keep_pushes_on_many_links_do_not_stop_the_others() {
    assert_no_seed_misses(Attack::KeepPushes, &[12_107], 516);
}

/// Bug 515 makes about 1 of 200 seeds miss.
#[test]
fn firms_that_return_every_push_from_just_above_stop_at_most_one_of_60_large_networks() {
    let measure = |seed| (seed, measure_score(seed, 300, Attack::ReturnPushes(|level| level + 25), Evasion::None));
    let misses: Vec<_> = (1..=60).into_par_iter().map(measure).filter(|&(_, percent)| percent < 90.0).collect();
    assert!(misses.len() <= 1, "over 1 of 60 runs miss 90%, as (seed, percent): {misses:?}");
}

#[test]
fn firms_that_return_pushes_and_adapt_do_not_stop_the_others() {
    assert_attack_fails(Attack::ReturnPushes(|level| level + 25), &EVASIONS, 1);
}

#[test]
#[should_panic(expected = "bug 515")]
fn firms_that_return_pushes_and_forge_floods_do_not_stop_the_others() {
    assert_no_seed_misses(Attack::ReturnPushes(|level| level + 25), &[12_221], 515);
}

#[test]
fn firms_that_pull_with_every_message_do_not_stop_the_others() {
    assert_attack_fails(Attack::PullAll, &[Evasion::None, Evasion::NoBatches], 2);
}

#[test]
fn firms_that_pose_as_dead_ends_and_forge_floods_do_not_stop_the_others() {
    assert_attack_fails(Attack::PoseAsDeadEnd, &[Evasion::ForgedFloods], 2);
}

#[test]
fn firms_that_report_and_release_every_walk_do_not_stop_the_others() {
    assert_attack_fails(Attack::ReleaseWalks, &[Evasion::None], 2);
}

#[test]
fn firms_that_abort_every_lift_do_not_stop_the_others() {
    assert_attack_fails(Attack::AbortLifts, &[Evasion::None], 2);
}

fn assert_others_clear(forge_level: fn(i64) -> i64) {
    assert_scores(&[50], 21, |firm_count, seed| {
        measure_score(seed, firm_count, Attack::ReturnPushes(forge_level), Evasion::None)
    });
}

#[test]
fn firms_that_return_every_push_at_a_false_level_do_not_stop_the_others() {
    assert_others_clear(|_| i64::MAX);
}

#[test]
fn firms_that_return_every_push_from_far_above_their_creditors_do_not_stop_the_others() {
    assert_others_clear(|level| level + 5000);
}

#[test]
fn firms_that_return_every_push_from_just_above_their_creditors_do_not_stop_the_others() {
    assert_others_clear(|level| level);
}

#[test]
fn firms_that_return_every_push_without_rising_do_not_stop_the_others() {
    assert_others_clear(|_| 100);
    assert_others_clear(|_| 1_000_000_000);
}
