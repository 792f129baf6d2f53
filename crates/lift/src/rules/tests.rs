use std::time::Duration;

use sinbrook_ledger::{Amount, LinkId, Secret};

use super::*;
use crate::{LiftRecord, Schedule};

const SECRET: Secret = Secret([7; 32]);
const COMMIT: Signal = Signal::Decided(Verdict::Commit(SECRET), None);
const MICROSECOND: Duration = Duration::from_micros(1);

/// Returns a 5-hop lift that is reserved on both edges, with the neighbours' signals.
fn build_lift(position: u8, upstream: Option<Signal>, downstream: Option<Signal>) -> Lift {
    let schedule = Schedule { start: Time(0), position, hop_count: 5, extension_seconds: 0 };
    let mut lift = Lift::new(Time(0), LiftRecord::new(Amount(1), schedule), false);
    lift.set_edge(Direction::Upstream, LinkId(0), EdgeStage::Reserved);
    lift.set_edge(Direction::Downstream, LinkId(1), EdgeStage::Reserved);
    lift.received_signals = [upstream, downstream];
    lift
}

/// Returns the observations of a node that is well, and whose neighbours are.
fn observe_at(now: Time) -> Observations {
    Observations {
        now,
        has_caught_up: true,
        is_catching_up: false,
        is_downstream_resumed: true,
        downstream_silent_since: now,
        is_upstream_responsive: true,
        running_since: Time(0),
        reachable_since: Some(Time(0)),
        gap_end: None,
    }
}

#[track_caller]
fn assert_commits_only_before(lift: &Lift, cutoff: Time) {
    assert_eq!(lift.choose_verdict(&observe_at(cutoff - MICROSECOND)), Some(Verdict::Commit(SECRET)));
    assert_eq!(lift.choose_verdict(&observe_at(cutoff)), None);
}

#[test]
fn reveal_counts_only_before_the_reveal_cutoff() {
    let reveal = Some(Signal::Reveal(SECRET));
    for lift in [build_lift(1, reveal, None), build_lift(4, None, reveal)] {
        assert_commits_only_before(&lift, Time(6_500_000));
    }
    assert_eq!(build_lift(2, reveal, reveal).choose_verdict(&observe_at(Time(0))), None);
}

#[test]
fn upstream_commit_counts_only_before_the_forward_cutoff() {
    for (position, seconds) in [(1, 127), (2, 128), (4, 130), (0, 131)] {
        assert_commits_only_before(&build_lift(position, Some(COMMIT), None), Time(seconds * 1_000_000 + 500_000));
    }
}

#[test]
fn downstream_commit_counts_even_after_the_deadline() {
    let lift = build_lift(2, Some(Signal::Cancel), Some(COMMIT));
    assert_eq!(lift.choose_verdict(&observe_at(Time(i64::MAX))), Some(Verdict::Commit(SECRET)));
}

#[test]
fn deadline_waits_for_a_responsive_upstream_neighbour() {
    let (lift, deadline) = (build_lift(2, None, None), Time(135_500_000));
    assert_eq!(lift.choose_verdict(&observe_at(deadline - MICROSECOND)), None);
    assert_eq!(lift.choose_verdict(&Observations { is_upstream_responsive: false, ..observe_at(deadline) }), None);
    assert_eq!(lift.choose_verdict(&observe_at(deadline)), Some(Verdict::PunctualAbort));
}

#[test]
fn deadline_waits_for_the_downstream_trustline_only_after_a_commit_upstream() {
    let disconnected = Observations { is_downstream_resumed: false, ..observe_at(Time(135_500_000)) };
    assert_eq!(build_lift(2, Some(COMMIT), None).choose_verdict(&disconnected), None);
    assert_eq!(build_lift(2, None, None).choose_verdict(&disconnected), Some(Verdict::PunctualAbort));
}

#[test]
fn gap_forfeits_punctuality_only_within_the_window() {
    let choose = |position, gap_end, is_pause| {
        let (running_since, gap_end) = (Time(if is_pause { gap_end } else { 0 }), Some(Time(gap_end)));
        build_lift(position, None, None).choose_verdict(&Observations {
            running_since,
            gap_end,
            ..observe_at(Time(140_000_000))
        })
    };
    assert_eq!(choose(2, 125_499_999, true), Some(Verdict::PunctualAbort));
    assert_eq!(choose(2, 125_500_000, true), Some(Verdict::Abort));
    assert_eq!(choose(2, 125_500_000, false), Some(Verdict::UnconfirmedAbort));
    assert_eq!(choose(4, 1, true), Some(Verdict::UnconfirmedAbort));
}

#[test]
fn node_that_was_reachable_until_its_deadline_aborts_as_unconfirmed_after_a_restart() {
    let restarted = Observations { running_since: Time(150_000_000), ..observe_at(Time(300_000_000)) };
    for (reachable_since, expected) in [(Some(Time(0)), Verdict::UnconfirmedAbort), (None, Verdict::Abort)] {
        let mut lift = build_lift(2, None, None);
        lift.update_timeliness(&Observations { reachable_since, ..observe_at(Time(135_500_000)) });
        assert_eq!(Lift::new(Time(150_000_000), lift.record, true).choose_verdict(&restarted), Some(expected));
    }
}

#[test]
fn commit_is_late_only_if_the_node_had_an_outage_when_the_window_started() {
    let late_commit = Signal::Decided(Verdict::LateCommit(SECRET), None);
    for (first_reachable_since, expected) in
        [(Some(Time(0)), COMMIT), (Some(Time(126_000_000)), late_commit), (None, late_commit)]
    {
        let mut lift = build_lift(2, None, None);
        lift.set_verdict(Verdict::Commit(SECRET));
        for reachable_since in [first_reachable_since, Some(Time(130_000_000))] {
            let observations = Observations { reachable_since, ..observe_at(Time(130_000_000)) };
            lift.update_timeliness(&observations);
            assert_eq!(lift.choose_signal(Direction::Upstream, &observations), Some(expected));
        }
    }
}

#[test]
fn cancel_aborts_only_when_the_downstream_neighbour_stays_silent() {
    let mut lift = build_lift(2, Some(Signal::Cancel), None);
    lift.update_progress(Time(0));
    let observations = observe_at(Time(2_000_000));
    assert_eq!(lift.choose_verdict(&observations), None);
    assert_eq!(lift.choose_signal(Direction::Downstream, &observations), Some(Signal::Cancel));
    assert_eq!(
        lift.choose_verdict(&Observations { downstream_silent_since: Time(0), ..observations }),
        Some(Verdict::PunctualAbort)
    );
}

#[test]
fn poll_needs_the_cutoff_and_both_trustlines() {
    let (first, last) = (build_lift(1, None, None), build_lift(4, Some(Signal::Poll), None));
    let due = observe_at(Time(6_500_000));
    assert_eq!(first.choose_signal(Direction::Downstream, &due), Some(Signal::Poll));
    assert_eq!(last.choose_verdict(&due), Some(Verdict::PunctualAbort));
    for observations in [observe_at(due.now - MICROSECOND), Observations { has_caught_up: false, ..due }] {
        assert_eq!(first.choose_signal(Direction::Downstream, &observations), None);
        assert_eq!(last.choose_verdict(&observations), None);
    }
}

#[test]
fn initiator_reveals_only_before_the_reveal_deadline() {
    for (now, signal, verdict) in
        [(5_499_999, Some(Signal::Reveal(SECRET)), None), (5_500_000, None, Some(Verdict::PunctualAbort))]
    {
        let mut lift = Lift { secret: Some(SECRET), ..build_lift(0, None, None) };
        lift.update_progress(Time(now));
        assert_eq!(lift.choose_signal(Direction::Upstream, &observe_at(Time(now))), signal);
        assert_eq!(lift.choose_verdict(&observe_at(Time(7_000_000))), verdict);
    }
}

#[test]
fn inherited_lift_neither_refuses_nor_aborts_while_catching_up() {
    let mut lift = build_lift(2, None, None);
    lift.record.edges[Direction::Downstream as usize] = None;
    assert_eq!(lift.choose_verdict(&observe_at(Time(0))), Some(Verdict::PunctualAbort));
    lift.is_inherited = true;
    assert_eq!(lift.choose_verdict(&observe_at(Time(0))), None);
    let expired = observe_at(Time(200_000_000));
    assert_eq!(lift.choose_verdict(&Observations { is_catching_up: true, ..expired }), None);
    assert_eq!(lift.choose_verdict(&expired), Some(Verdict::UnconfirmedAbort));
}
