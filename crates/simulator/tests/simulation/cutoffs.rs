//! The secret arrives just before, at and just after each cutoff, on a loop of five firms.

use std::time::Duration;

use sinbrook_protocol::lift::Schedule;
use sinbrook_protocol::wire::Message;
use sinbrook_simulator::simulator::Options;

use crate::support::{LONG_OUTAGE, Ring, SECOND, SimulationExt, Withheld};

const HOP_COUNT: u16 = 5;
const LAST: u16 = HOP_COUNT - 1;

/// Delivers the first withheld secret for `receiver` `offset` microseconds after `get_age` of its schedule.
/// Returns whether it commits.
fn deliver_secret(
    mut ring: Ring,
    withheld: &Withheld,
    [sender, receiver]: [u16; 2],
    get_age: fn(&Schedule) -> Duration,
    offset: i64,
) -> bool {
    ring.add_common_peer();
    let time = ring.run_until_received(receiver).shift(offset) + get_age(&ring.run_until_reserved(receiver));
    ring.run_until_reserved(LAST);
    ring.simulation.run_for(SECOND / 2);
    ring.simulation.switch_clearing(false);
    let (sender, receiver) = (ring.get_firm(sender), ring.get_firm(receiver));
    let has_secret = |message: &Message| matches!(message, Message::Lift(_, signal) if signal.get_secret().is_some());
    let messages = withheld.lock().unwrap().clone();
    let (_, message) = messages.into_iter().find(|(peer, message)| *peer == receiver && has_secret(message)).unwrap();
    let simulation = &mut ring.simulation;
    simulation.inject_messages(time, sender, receiver, vec![message]);
    simulation.run_until(time + SECOND / 2);
    let has_committed = simulation.get_statistics(receiver).any(|run| run.committed_lift_count > 0);

    // The links that lost signals count as failed. Only the firms at those links may be split.
    simulation.run_for(LONG_OUTAGE);
    ring.restore_signals();
    let unreachable_firms = [sender, ring.get_firm(0)];
    ring.simulation.assert_promises(&unreachable_firms);
    has_committed
}

#[test]
fn only_the_first_node_refuses_a_reveal_after_the_reveal_timeout() {
    for (receiver, offset) in [1, LAST].into_iter().flat_map(|receiver| [-1, 0, 1].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        let withheld = ring.withhold_signals(0, &[1, LAST]);
        let has_committed = deliver_secret(ring, &withheld, [0, receiver], Schedule::get_reveal_timeout, offset);
        assert_eq!(has_committed, offset < 0 || receiver == LAST, "{receiver}, {offset}");
    }
}

#[test]
fn commit_from_upstream_counts_only_before_the_forward_cutoff() {
    for (receiver, offset) in (2..=LAST).flat_map(|receiver| [-1, 0, 1].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.withhold_signals(0, &[LAST]);
        let withheld = ring.withhold_signals(receiver - 1, &[receiver]);
        let positions = [receiver - 1, receiver];
        let has_committed = deliver_secret(ring, &withheld, positions, Schedule::get_forward_cutoff, offset);
        assert_eq!(has_committed, offset < 0, "{receiver}, {offset}");
    }
}

#[test]
fn commit_from_downstream_counts_only_before_the_deadline() {
    for (receiver, offset) in (1..LAST).flat_map(|receiver| [-1, 0, 1].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.withhold_signals(0, &[1]);
        let withheld = ring.withhold_signals(receiver + 1, &[receiver]);
        let has_committed = deliver_secret(ring, &withheld, [receiver + 1, receiver], Schedule::get_deadline, offset);
        assert_eq!(has_committed, offset < 0, "{receiver}, {offset}");
    }
}
