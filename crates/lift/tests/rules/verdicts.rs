//! Reveals, polls and settlements of a node that has not restarted.

use sinbrook_ledger::Direction::{self, Restore};
use sinbrook_ledger::{Outcome, Secret};
use sinbrook_lift::Signal::{Cancel, Poll, Reveal};

use crate::fixture::*;

#[test]
fn commit_from_either_neighbour_settles_that_edge_and_is_passed_on() {
    for (link, other_link) in [(UPSTREAM, DOWNSTREAM), (DOWNSTREAM, UPSTREAM)] {
        let mut node = Fixture::start_lift(2);
        node.receive_signal(link, node.build_commit());
        assert_eq!(node.settlements, [(link, Outcome::Committed(node.secret))].into());
        assert_eq!(node.signals, [(other_link, node.build_commit())].into());
    }
}

#[test]
fn abort_from_upstream_is_only_a_cancel() {
    let mut node = Fixture::start_lift(2);
    node.receive_signal(UPSTREAM, FINAL_ABORT);
    assert_eq!((node.verdict, node.get_signals()), (None, [None, Some(Cancel)]));
    node.receive_signal(DOWNSTREAM, ABORT);
    assert_eq!(node.settlements, [(UPSTREAM, Outcome::Aborted), (DOWNSTREAM, Outcome::Aborted)].into());
}

#[test]
fn end_that_gives_up_value_has_the_final_abort_on_both_kinds_of_edge_also_with_an_empty_disk() {
    for directions in [[Restore, Direction::Cancel], [Direction::Cancel, Restore], [Restore; 2]] {
        let mut node = Fixture::start_directed_lift(2, directions);
        assert_eq!(node.reservations[&DOWNSTREAM].reserve.direction, directions[1]);
        node.stored_record = None;
        node.restart_node(SECOND);
        node.connect_links(&ALL_LINKS);
        // Past the deadline, a commit from downstream alone must not cost this node the amount.
        node.run_for(2 * WEEK);
        assert_eq!(node.get_signals(), [Some(FINAL_ABORT); 2]);

        let mut node = Fixture::start_directed_lift(2, directions);
        node.receive_signal(UPSTREAM, FINAL_ABORT);
        assert_eq!(node.verdict, None);
        node.receive_signal(DOWNSTREAM, ABORT);
        assert!(node.has_aborted());
    }
}

#[test]
fn intermediary_without_a_route_aborts() {
    let mut node = Fixture::new(2);
    node.reserve_edge(UPSTREAM);
    assert_eq!((node.has_aborted(), node.get_signals()), (true, [Some(ABORT), None]));
}

#[test]
fn initiator_reveals_only_in_time_and_only_for_its_upstream_trustline() {
    for delay in [REVEAL_TIMEOUT - MICROSECOND, REVEAL_TIMEOUT] {
        let mut node = Fixture::start_lift(0);
        node.reserve_edge(OTHER);
        assert_eq!(node.signals, [(OTHER, FINAL_ABORT)].into());
        node.now = node.now + delay;
        node.reserve_edge(UPSTREAM);
        let expected_signals = if delay < REVEAL_TIMEOUT { [Reveal(node.secret); 2] } else { [ABORT, FINAL_ABORT] };
        node.run_for(DAY);
        assert_eq!(node.get_signals(), expected_signals.map(Some));
    }
}

#[test]
fn first_node_polls_instead_of_accepting_a_late_reveal() {
    for delay in [REVEAL_TIMEOUT - MICROSECOND, REVEAL_TIMEOUT] {
        let mut node = Fixture::start_lift(1);
        node.run_for(delay);
        node.receive_signal(UPSTREAM, Reveal(node.secret));
        assert_eq!(node.signals[&DOWNSTREAM], if delay < REVEAL_TIMEOUT { node.build_commit() } else { Poll });
    }
}

#[test]
fn poll_from_downstream_travels_upstream_and_ends_the_reveal_timeout() {
    let [mut initiator, mut first, second] = [0, 1, 2].map(|position| {
        let mut node = Fixture::start_lift(position);
        node.receive_signal(DOWNSTREAM, Poll);
        node
    });
    assert_eq!(initiator.get_signals(), [None, Some(Cancel)]);
    initiator.reserve_edge(UPSTREAM);
    assert!(initiator.has_aborted());
    assert_eq!(second.get_signals(), [Some(Poll), None]);
    first.disconnect_links(&[DOWNSTREAM]);
    first.connect_links(&[DOWNSTREAM]);
    first.receive_signal(UPSTREAM, Reveal(first.secret));
    assert_eq!(first.get_signals(), [Some(Poll); 2]);
}

#[test]
fn reveal_counts_only_from_the_initiator() {
    for (position, link) in [(1, DOWNSTREAM), (2, UPSTREAM), (2, DOWNSTREAM), (LAST, UPSTREAM)] {
        let mut node = Fixture::start_lift(position);
        node.receive_signal(link, Reveal(node.secret));
        assert_eq!(node.verdict, None);
    }
}

#[test]
fn last_node_aborts_on_a_poll_or_cancel_only_if_the_initiator_polls_too() {
    for signal in [Poll, Cancel] {
        let mut node = Fixture::start_lift(LAST);
        node.receive_signal(UPSTREAM, signal);
        assert_eq!(node.verdict, None);
        node.receive_signal(DOWNSTREAM, Poll);
        assert!(node.has_aborted());
    }
}

#[test]
fn signal_with_another_secret_is_a_violation() {
    let mut node = Fixture::start_lift(1);
    assert!(node.participant.handle_signal(UPSTREAM, node.secret.get_lift_id(), Reveal(Secret([9; 32]))).is_err());
}
