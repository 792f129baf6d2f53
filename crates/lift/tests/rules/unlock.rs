//! What a cancelled node does while its downstream neighbour is silent, and the drain before a shutdown.

use std::time::Duration;

use sinbrook_ledger::Outcome;
use sinbrook_lift::Signal::{Cancel, Poll, Reveal, Unlock};

use crate::fixture::*;

#[test]
fn cancelled_lift_is_unlocked_after_two_seconds_and_still_takes_either_verdict() {
    for is_committed in [false, true] {
        let mut node = Fixture::start_lift(2);
        node.receive_signal(UPSTREAM, Cancel);
        node.run_for(2 * SECOND - MICROSECOND);
        assert_eq!((node.get_signals(), node.unlocked_links.len()), ([None, Some(Cancel)], 0));
        node.run_for(MICROSECOND);
        assert_eq!((node.get_signals(), &node.unlocked_links), ([Some(Unlock), Some(Cancel)], &[UPSTREAM].into()));
        node.run_for(DAY);
        node.receive_signal(DOWNSTREAM, if is_committed { node.build_commit() } else { ABORT });
        assert_eq!(node.verdict, Some(if is_committed { Outcome::Committed(node.secret) } else { Outcome::Aborted }));
    }
}

#[test]
fn unlock_counts_only_from_downstream_and_travels_upstream() {
    let mut node = Fixture::start_lift(2);
    node.receive_signal(UPSTREAM, Unlock);
    assert_eq!((node.get_signals(), node.unlocked_links.len()), ([None; 2], 0));
    node.receive_signal(DOWNSTREAM, Unlock);
    assert_eq!((node.get_signals(), node.unlocked_links), ([Some(Unlock), None], [UPSTREAM, DOWNSTREAM].into()));
}

#[test]
fn unlocked_last_node_ignores_the_reveal_also_after_a_restart_and_aborts_once_it_is_withdrawn() {
    for is_restarted in [false, true] {
        let mut node = Fixture::start_lift(LAST);
        node.receive_signal(UPSTREAM, Poll);
        node.run_for(2 * SECOND);
        if is_restarted {
            node.restart_node(SECOND);
            node.connect_links(&ALL_LINKS);
            node.receive_signal(UPSTREAM, Poll);
        }
        node.receive_signal(DOWNSTREAM, Reveal(node.secret));
        assert_eq!((node.verdict, node.signals[&UPSTREAM]), (None, Unlock));
        node.receive_signal(DOWNSTREAM, Poll);
        assert!(node.has_aborted());
    }
}

#[test]
fn initiator_withdraws_its_reveal_on_an_unlock_and_still_accepts_a_commit() {
    let mut node = Fixture::start_lift(0);
    node.reserve_edge(UPSTREAM);
    node.receive_signal(DOWNSTREAM, Unlock);
    assert_eq!((node.verdict, node.signals[&UPSTREAM]), (None, Poll));
    node.receive_signal(DOWNSTREAM, node.build_commit());
    assert!(node.has_committed());
}

#[test]
fn drain_waits_ten_seconds_for_a_recent_lift_only() {
    for (age, expected_delay) in [(SECOND, 10 * SECOND), (MINUTE, Duration::ZERO)] {
        let mut node = Fixture::start_lift(2);
        node.run_for(age);
        let start = node.now;
        node.participant.start_drain(start);
        while !node.advance_participant() {
            node.now = node.participant.poll_timeout().unwrap();
        }
        assert_eq!(node.now - start, expected_delay);
    }
}
