//! Which verdict prevails on an edge that was disconnected past the deadlines.

use sinbrook_ledger::{Outcome, Verdict};
use sinbrook_lift::Signal;

use crate::fixture::*;

#[test]
fn abort_without_a_quorum_yields_only_to_a_confirmed_commit() {
    for (link, opposite_link) in [(UPSTREAM, DOWNSTREAM), (DOWNSTREAM, UPSTREAM)] {
        for (disconnected_links, is_confirmed, expects_commit) in [
            ([link, opposite_link].as_slice(), true, true),
            (&[link, opposite_link], false, false),
            (&[link], true, false),
            (&[opposite_link, OTHER], true, false),
        ] {
            let mut node = Fixture::start_lift(2);
            node.disconnect_links(disconnected_links);
            node.run_for(WEEK + DAY);
            node.restart_node(SECOND);
            node.connect_links(&ALL_LINKS);
            assert!(node.has_aborted());
            let build_verdict = if is_confirmed { Verdict::ConfirmedCommit } else { Verdict::Commit };
            node.receive_signal(link, Signal::Decided(build_verdict(node.secret), None));
            assert_eq!(node.settlements[&link] != Outcome::Aborted, expects_commit);
        }
    }
}

#[test]
fn commit_is_confirmed_by_a_quorum_after_three_days_and_within_the_week() {
    for (commit_age, disconnected_links, outage, expects_commit) in [
        (DAY, [DOWNSTREAM].as_slice(), 4 * DAY, true),
        (DAY, &[DOWNSTREAM], 3 * DAY, false),
        (5 * DAY, &[DOWNSTREAM], WEEK, false),
        (DAY, &[DOWNSTREAM, UPSTREAM], WEEK, false),
    ] {
        let mut node = Fixture::start_lift(2);
        node.run_for(commit_age);
        node.receive_signal(UPSTREAM, node.build_commit());
        node.disconnect_links(disconnected_links);
        node.run_for(outage);
        node.restart_node(SECOND);
        node.connect_links(&ALL_LINKS);
        node.receive_signal(DOWNSTREAM, Signal::Decided(Verdict::UnconfirmedAbort, None));
        assert_eq!(node.settlements[&DOWNSTREAM] != Outcome::Aborted, expects_commit);
    }
}

#[test]
fn confirmation_sends_no_signal() {
    let mut node = Fixture::start_lift(2);
    node.receive_signal(UPSTREAM, node.build_commit());
    node.run_for(WEEK);
    assert_eq!(node.signals[&DOWNSTREAM], node.build_commit());
}
