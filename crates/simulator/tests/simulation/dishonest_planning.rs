//! One percent of the firms take part in planning, but return all excess. P5 must hold among the others.

use std::collections::BTreeMap;

use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, PlanMessage};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_simulator::simulator::{Direction, Simulation};

use crate::debt_graph::assert_scores;
use crate::dishonest_discovery::rewrite_messages_in_direction;
use crate::dishonest_minority::{Scenario, measure_score_under_attack};

/// Derives an attacker's level on a link from the last level of its peer.
type ForgeLevel = fn(i64) -> i64;

/// Makes `attacker` announce the result of `forge_level`, and return each push at once.
fn return_all_pushes(simulation: &mut Simulation, attacker: u32, forge_level: ForgeLevel) {
    let mut links: BTreeMap<u32, (Amount, i64)> = BTreeMap::new();
    let intercept = move |_, direction, peer, frame: &mut Frame| {
        let (amount, peer_level) = links.entry(peer).or_default();
        for message in &mut frame.messages {
            match (direction, message) {
                (Direction::Incoming, Message::Discovery(DiscoveryMessage::Plan(plan))) => {
                    (*amount, *peer_level) = (*amount + std::mem::take(&mut plan.push), plan.level);
                }
                (Direction::Outgoing, Message::Discovery(DiscoveryMessage::Plan(plan))) => {
                    plan.level = forge_level(*peer_level);
                }
                _ => {}
            }
        }
        // The answer to a ping gives the attacker a frame for the return.
        if direction == Direction::Incoming && *amount > Amount::ZERO {
            frame.messages.push(Message::Ping);
        }
        if direction == Direction::Outgoing && *amount > Amount::ZERO {
            let (push, level) = (std::mem::take(amount), forge_level(*peer_level));
            let plan = PlanMessage { push, level, size_sketch: u128::MAX, ..PlanMessage::default() };
            frame.messages.push(Message::Discovery(DiscoveryMessage::Plan(plan)));
        }
    };
    simulation.set_interceptor(attacker, Some(Box::new(intercept)));
}

/// Returns the score of the honest firms in trade.
pub fn measure_score_with_returned_pushes(seed: u64, firm_count: u32, forge_level: ForgeLevel) -> f64 {
    measure_score_under_attack(
        seed,
        firm_count,
        Scenario::Trade,
        |_, _| true,
        |simulation, attacker| {
            return_all_pushes(simulation, attacker, forge_level);
        },
    )
}

fn assert_others_clear(forge_level: ForgeLevel) {
    assert_scores(&[50], 21, |firm_count, seed| measure_score_with_returned_pushes(seed, firm_count, forge_level));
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
/// Returns the score of the honest firms in trade, beside attackers that ignore each push and so pose as deficits.
pub fn measure_score_with_kept_pushes(seed: u64, firm_count: u32) -> f64 {
    let keep_pushes = |simulation: &mut Simulation, attacker| {
        rewrite_messages_in_direction(simulation, attacker, Direction::Incoming, |message| match message {
            DiscoveryMessage::Plan(plan) => vec![DiscoveryMessage::Plan(PlanMessage { push: Amount::ZERO, ..plan })],
            _ => vec![message],
        });
    };
    measure_score_under_attack(seed, firm_count, Scenario::Trade, |_, _| true, keep_pushes)
}
