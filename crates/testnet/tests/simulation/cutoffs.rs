//! The secret arrives just before, at and just after each cutoff, on a loop of five firms.

use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::lift::Schedule;
use sinbrook_protocol::wire::{Message, Signal};
use sinbrook_testnet::simulator::{FaultKind, Options};

use crate::support::{Ring, SECOND, SimulationExt, Withheld};

const HOP_COUNT: u8 = 5;
const LAST: u8 = HOP_COUNT - 1;

/// Delivers the first withheld secret for `receiver` at `get_time` of its schedule. Returns whether it commits.
fn deliver_secret(
    mut ring: Ring,
    withheld: &Withheld,
    [sender, receiver]: [u8; 2],
    get_time: impl Fn(Schedule) -> Time,
) -> bool {
    let time = get_time(ring.run_until_reserved(receiver));
    ring.run_until_reserved(LAST);
    ring.simulation.run_for(SECOND / 2);
    ring.simulation.switch_clearing(false);
    let (sender, receiver) = (ring.get_firm(sender), ring.get_firm(receiver));
    let has_secret = |message: &Message| match message {
        Message::Lift(_, Signal::Decided(verdict, _)) => verdict.get_secret().is_some(),
        message => matches!(message, Message::Lift(_, Signal::Reveal(_))),
    };
    let messages = withheld.lock().unwrap().clone();
    let (_, message) = messages.into_iter().find(|(peer, message)| *peer == receiver && has_secret(message)).unwrap();
    let simulation = &mut ring.simulation;
    simulation.inject_messages(time, sender, receiver, vec![message]);
    simulation.run_until(time + SECOND / 2);
    let has_committed = simulation.get_statistics(receiver).any(|run| run.committed_lift_count > 0);

    // The links that lost signals count as failed. Only the firms at those links may be split.
    simulation.run_for(200 * SECOND);
    for firm in 0..HOP_COUNT.into() {
        simulation.set_interceptor(firm, None);
        simulation.start_fault(FaultKind::ResetConnection(firm, (firm + 1) % u32::from(HOP_COUNT)), Duration::ZERO);
    }
    let unreachable_firms = [sender, ring.get_firm(0)];
    ring.simulation.assert_promises(&unreachable_firms);
    has_committed
}

#[test]
fn reveal_counts_only_before_the_reveal_cutoff() {
    for (receiver, offset) in [1, LAST].into_iter().flat_map(|receiver| [-1, 0, 1].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        let withheld = ring.withhold_signals(0, &[1, LAST]);
        let get_time = |schedule: Schedule| schedule.get_reveal_cutoff().shift(offset);
        assert_eq!(deliver_secret(ring, &withheld, [0, receiver], get_time), offset < 0, "{receiver}, {offset}");
    }
}

#[test]
fn commit_from_upstream_counts_only_before_the_forward_cutoff() {
    for (receiver, offset) in (2..=LAST).flat_map(|receiver| [-1, 0, 1].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.withhold_signals(0, &[LAST]);
        let withheld = ring.withhold_signals(receiver - 1, &[receiver]);
        let get_time = |schedule: Schedule| schedule.get_forward_cutoff().shift(offset);
        let has_committed = deliver_secret(ring, &withheld, [receiver - 1, receiver], get_time);
        assert_eq!(has_committed, offset < 0, "{receiver}, {offset}");
    }
}

#[test]
fn commit_from_downstream_counts_until_the_deadline() {
    // A node notices its deadline at the next tick of its monitor, which is at most 125 ms later.
    for (receiver, offset) in (1..LAST).flat_map(|receiver| [-1, 0, 126_000].map(|offset| (receiver, offset))) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.withhold_signals(0, &[1]);
        let withheld = ring.withhold_signals(receiver + 1, &[receiver]);
        let get_time = |schedule: Schedule| schedule.get_deadline().shift(offset);
        let has_committed = deliver_secret(ring, &withheld, [receiver + 1, receiver], get_time);
        assert_eq!(has_committed, offset <= 0, "{receiver}, {offset}");
    }
}
