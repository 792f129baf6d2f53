//! When a cancelled node gives up on its downstream neighbour, and how a shutdown prevents that.

use std::time::Duration;

use sinbrook_ledger::LinkId;
use sinbrook_lift::Signal::{Cancel, Shutdown};

use crate::fixture::*;

/// Runs for `duration`, in which only `links` answer pings.
fn answer_pings(node: &mut Fixture, links: &[LinkId], duration: Duration) {
    for _ in 0..duration.as_millis() / 250 {
        links.iter().for_each(|&link| node.participant.handle_pong(link));
        node.run_for(SECOND / 4);
    }
}

#[test]
fn two_seconds_in_which_only_upstream_answers_abort_a_cancelled_lift() {
    let mut node = Fixture::start_lift(2);
    node.receive_signal(UPSTREAM, Cancel);
    answer_pings(&mut node, &[UPSTREAM], 7 * SECOND / 4);
    answer_pings(&mut node, &[UPSTREAM, DOWNSTREAM], SECOND / 4);
    answer_pings(&mut node, &[], 3 * SECOND);
    answer_pings(&mut node, &[UPSTREAM], 7 * SECOND / 4);
    assert_eq!(node.verdict, None);
    answer_pings(&mut node, &[UPSTREAM], SECOND / 4);
    assert!(node.has_aborted());
}

#[test]
fn timeout_new_upstream_connection_or_shutdown_ends_the_early_window() {
    let closers: [fn(&mut Fixture); 3] = [
        |node| _ = node.run_for(REVEAL_TIMEOUT + 8 * SECOND),
        |node| {
            node.disconnect_links(&[UPSTREAM]);
            node.connect_links(&[UPSTREAM]);
        },
        |node| node.receive_signal(DOWNSTREAM, Shutdown),
    ];
    for close_window in closers {
        let mut node = Fixture::start_lift(2);
        close_window(&mut node);
        node.receive_signal(UPSTREAM, Cancel);
        answer_pings(&mut node, &[UPSTREAM], MINUTE);
        assert_eq!((node.verdict, node.ping_count), (None, 0));
    }
}

#[test]
fn drain_waits_ten_seconds_and_announces_the_shutdown_only_for_a_lift_that_can_cost_the_amount() {
    for has_forwarded in [true, false] {
        let mut node = if has_forwarded { Fixture::start_lift(2) } else { Fixture::new(2) };
        node.reserve_edge(UPSTREAM);
        node.participant.start_drain(node.now);
        node.now = node.now + 10 * SECOND - MICROSECOND;
        assert!(!node.advance_participant());
        node.now = node.now + MICROSECOND;
        assert!(node.advance_participant());
        assert_eq!(node.signals[&UPSTREAM] == Shutdown, has_forwarded);
    }
}

#[test]
fn drain_does_not_wait_for_an_old_lift() {
    let mut node = Fixture::start_lift(2);
    node.run_for(MINUTE);
    node.participant.start_drain(node.now);
    assert!(node.advance_participant());
}
