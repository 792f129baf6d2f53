//! The age of a lift, and what happens at its cutoff and its deadline.

use std::time::Duration;

use sinbrook_ledger::Outcome;
use sinbrook_lift::Signal;

use crate::fixture::*;

/// The deadline at position 2.
const DEADLINE: Duration = WEEK.saturating_add(Duration::from_mins(80));

#[test]
fn forward_cutoffs_increase_downstream() {
    for (position, minutes) in [(1, 20), (2, 30), (3, 40), (LAST, 50)] {
        for is_in_time in [true, false] {
            let mut node = Fixture::start_lift(position);
            node.run_for(WEEK + minutes * MINUTE - u32::from(is_in_time) * MICROSECOND);
            node.receive_signal(UPSTREAM, node.build_commit());
            assert_eq!(node.has_committed(), is_in_time);
        }
    }
}

#[test]
fn deadlines_increase_upstream() {
    for (position, minutes) in [(1, 90), (2, 80), (3, 70), (LAST, 60)] {
        let mut node = Fixture::start_lift(position);
        node.run_for(WEEK + minutes * MINUTE - MICROSECOND);
        assert_eq!(node.verdict, None);
        node.run_for(MICROSECOND);
        assert_eq!(node.get_signals(), [Some(FINAL_ABORT); 2]);
    }
}

#[test]
fn commit_of_the_creditor_prevails_over_an_abort_only_before_the_forward_cutoff() {
    for is_in_time in [true, false] {
        let mut node = Fixture::start_lift(2);
        node.receive_signal(DOWNSTREAM, ABORT);
        node.run_for(WEEK + 30 * MINUTE - u32::from(is_in_time) * MICROSECOND);
        node.receive_signal(UPSTREAM, node.build_commit());
        assert_eq!(node.settlements[&UPSTREAM] == Outcome::Committed(node.secret), is_in_time);
    }
}

#[test]
fn node_that_returns_after_its_deadline_listens_for_two_minutes() {
    let absences: [fn(&mut Fixture); 3] = [
        |node| node.pause_for(2 * DAY),
        |node| {
            node.restart_node(2 * DAY);
            node.connect_links(&ALL_LINKS);
        },
        |node| {
            node.disconnect_links(&ALL_LINKS);
            node.run_for(2 * DAY);
            node.connect_links(&ALL_LINKS);
        },
    ];
    for leave_network in absences {
        let mut node = Fixture::start_lift(2);
        node.run_for(6 * DAY);
        leave_network(&mut node);
        node.run_for(2 * MINUTE - MICROSECOND);
        assert_eq!(node.verdict, None);
        node.run_for(MICROSECOND);
        assert!(node.has_aborted());
    }
}

#[test]
fn pause_that_ends_just_before_the_deadline_is_noticed() {
    let mut node = Fixture::start_lift(2);
    node.run_for(DEADLINE - 10 * MINUTE);
    node.pause_for(10 * MINUTE - SECOND);
    node.run_for(MINUTE);
    assert_eq!(node.verdict, None);
}

#[test]
fn downtime_counts_only_up_to_three_days_and_with_a_confirmed_clock() {
    for (downtime, clock_error, is_counted) in
        [(3 * DAY, Duration::ZERO, true), (3 * DAY + SECOND, Duration::ZERO, false), (DAY, MINUTE + SECOND, false)]
    {
        let mut node = Fixture::start_lift(2);
        node.restart_node(downtime - 2 * MINUTE);
        node.participant.set_wall_clock_offset(clock_error.as_micros() as i64);
        node.connect_links(&ALL_LINKS);
        node.run_for(2 * MINUTE + DEADLINE - u32::from(is_counted) * downtime - MICROSECOND);
        assert_eq!(node.verdict, None);
        node.run_for(MICROSECOND);
        assert!(node.has_aborted());
    }
}

#[test]
fn abort_corrects_the_age_only_of_a_node_that_was_back_before_its_real_deadline() {
    for (absence, is_corrected) in [(DEADLINE - 2 * MINUTE - SECOND, true), (DEADLINE - 2 * MINUTE, false)] {
        for link in [UPSTREAM, DOWNSTREAM] {
            let mut node = Fixture::start_lift(2);
            node.pause_for(absence);
            node.run_for(30 * MINUTE);
            assert_eq!(node.verdict, None);
            node.receive_signal(link, FINAL_ABORT);
            let is_final = match link {
                UPSTREAM => node.has_aborted(),
                _ => node.signals[&UPSTREAM] == FINAL_ABORT,
            };
            assert_eq!(is_final, is_corrected, "{absence:?}, {link:?}");
        }
    }
}

#[test]
fn abort_from_upstream_does_not_let_a_wrong_clock_end_a_lift_early() {
    for is_restarted in [false, true] {
        let mut node = Fixture::start_lift(2);
        if is_restarted {
            // The clock jumps during the restart, and the peers confirm it.
            node.restart_node(6 * DAY);
            node.connect_links(&ALL_LINKS);
        } else {
            node.participant.set_wall_clock_offset((6 * DAY).as_micros() as i64);
        }
        node.receive_signal(UPSTREAM, FINAL_ABORT);
        node.run_for(WEEK);
        node.receive_signal(DOWNSTREAM, node.build_commit());
        assert_eq!(node.settlements[&DOWNSTREAM], Outcome::Committed(node.secret));
    }
}

#[test]
fn node_that_was_cut_off_from_its_loop_at_the_deadline_commits_only_with_both_neighbours() {
    for delay in [2 * MINUTE - MICROSECOND, 2 * MINUTE] {
        let mut node = Fixture::start_lift(2);
        node.disconnect_links(&[UPSTREAM, DOWNSTREAM]);
        node.run_for(2 * WEEK);
        for link in [DOWNSTREAM, UPSTREAM] {
            node.sync_link(link);
            node.receive_signal(link, node.build_commit());
            node.participant.handle_caught_up(node.now, link);
            node.advance_participant();
            node.run_for(delay);
        }
        assert_eq!((node.has_committed(), node.has_aborted()), (delay < 2 * MINUTE, delay == 2 * MINUTE));
    }
}

#[test]
fn connections_that_never_catch_up_do_not_age_a_lift() {
    let mut node = Fixture::start_lift(2);
    node.restart_node(MINUTE);
    node.sync_link(OTHER);
    node.run_for(2 * WEEK);
    node.sync_link(DOWNSTREAM);
    node.receive_signal(DOWNSTREAM, node.build_commit());
    node.participant.handle_caught_up(node.now, DOWNSTREAM);
    node.advance_participant();
    node.run_for(10 * MINUTE);
    assert!(node.has_committed() && !node.has_aborted());
}

#[test]
fn waiting_lift_wakes_once_an_hour_sends_nothing_and_warns_four_days_ahead() {
    let mut node = Fixture::start_lift(2);
    node.disconnect_links(&[UPSTREAM]);
    node.run_for(DAY);
    assert_eq!((node.run_for(2 * DAY), node.get_signals()), (48, [None; 2]));
    for (age, is_deadline_near) in [(3 * DAY, false), (DEADLINE - 4 * DAY, true)] {
        node.run_for(age - 3 * DAY);
        let status = node.participant.list_reservations(node.now)[1];
        assert_eq!((status.link, status.awaited_link, status.amount, status.age), (DOWNSTREAM, UPSTREAM, AMOUNT, age));
        assert_eq!((status.time_to_deadline, status.is_deadline_near), (Some(DEADLINE - age), is_deadline_near));
    }
}

/// The node restarts for a minute, commits, and then stays connected. Only its upstream neighbour is away for the week.
#[test]
fn backdated_downstream_reservation_does_not_undo_a_timely_commit() {
    let keeps_commits = [Duration::ZERO, 8 * DAY].map(|booking_lag| {
        let mut node = Fixture::start_lift(LAST);
        node.reservations.get_mut(&DOWNSTREAM).unwrap().booked_at = node.now - booking_lag;
        node.restart_node(MINUTE);
        node.connect_links(&[DOWNSTREAM, OTHER]);
        node.receive_signal(DOWNSTREAM, node.build_commit());
        node.run_for(8 * DAY);
        node.sync_link(UPSTREAM);
        node.receive_signal(UPSTREAM, Signal::Cancel);
        node.participant.handle_caught_up(node.now, UPSTREAM);
        node.advance_participant();
        node.run_for(10 * SECOND);
        node.signals[&UPSTREAM].get_secret().is_some()
    });
    assert_eq!(keeps_commits, [true; 2], "the node has given up its upstream commit");
}
