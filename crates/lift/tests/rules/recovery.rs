//! What a node does after a restart, with its disk or without it.

use std::collections::BTreeMap;

use sinbrook_ledger::encoding::{decode, encode};
use sinbrook_ledger::{Digest, Outcome, Reservation, Reserve, Secret, Side, Time, Verdict};
use sinbrook_lift::Signal::{Cancel, Poll, RecoveredPoll, Reveal};
use sinbrook_lift::{LiftRecordV1, MAX_UNFORWARDED_LIFTS};

use crate::fixture::*;

fn recover_lift(position: u16) -> Fixture {
    let mut node = Fixture::start_lift(position);
    node.restart_node(MICROSECOND);
    node.connect_links(&ALL_LINKS);
    node
}

fn restart_after_reveal(has_disk: bool) -> Fixture {
    let mut node = Fixture::start_lift(0);
    node.reserve_edge(UPSTREAM);
    node.stored_record.take_if(|_| !has_disk);
    node.restart_node(SECOND);
    node.connect_links(&ALL_LINKS);
    node
}

#[test]
fn recovered_first_node_polls_and_accepts_no_reveal() {
    let mut node = recover_lift(1);
    node.receive_signal(UPSTREAM, Reveal(node.secret));
    assert_eq!(node.get_signals(), [None, Some(RecoveredPoll)]);
}

#[test]
fn poll_waits_until_both_trustlines_have_caught_up() {
    for (position, late_link, other_link) in [(1, UPSTREAM, DOWNSTREAM), (2, DOWNSTREAM, UPSTREAM)] {
        let mut node = Fixture::start_lift(position);
        node.restart_node(SECOND);
        node.connect_links(&[other_link]);
        node.sync_link(late_link);
        node.receive_signal(UPSTREAM, Poll);
        assert_eq!(node.get_signals(), [None, None]);
        node.participant.handle_caught_up(node.now, late_link);
        node.advance_participant();
        assert_eq!(node.get_signals(), [None, Some(if position == 1 { RecoveredPoll } else { Poll })]);
    }
}

#[test]
fn recovered_poll_is_forwarded_and_ends_the_lift_but_does_not_unlock_it() {
    let mut node = Fixture::start_lift(2);
    node.receive_signal(UPSTREAM, RecoveredPoll);
    assert_eq!(node.get_signals(), [None, Some(RecoveredPoll)]);
    for is_revealed in [false, true] {
        let mut node = Fixture::start_lift(LAST);
        node.receive_signal(UPSTREAM, RecoveredPoll);
        node.run_for(DAY);
        assert!(node.unlocked_links.is_empty());
        node.receive_signal(DOWNSTREAM, if is_revealed { Reveal(node.secret) } else { Poll });
        assert_eq!((node.has_committed(), node.has_aborted()), (is_revealed, !is_revealed));
    }
}

#[test]
fn recovered_initiator_polls_only_after_the_first_node_has_caught_up() {
    for has_record in [false, true] {
        let mut node = Fixture::start_lift(0);
        let record = node.stored_record.clone().filter(|_| has_record);
        node.reserve_edge(UPSTREAM);
        node.stored_record = record;
        node.restart_node(SECOND);
        node.participant.handle_data_loss(node.now);
        node.connect_links(&[UPSTREAM]);
        assert_eq!(node.get_signals(), [None, None]);
        node.connect_links(&[DOWNSTREAM]);
        assert_eq!(node.get_signals(), [Some(Poll), None]);
    }
}

#[test]
fn recovered_last_node_accepts_a_reveal_only_with_a_poll() {
    let mut node = recover_lift(LAST);
    node.receive_signal(DOWNSTREAM, Reveal(node.secret));
    assert_eq!(node.verdict, None);
    node.receive_signal(UPSTREAM, Poll);
    assert!(node.has_committed());
}

#[test]
fn last_node_commits_with_its_stored_reveal_after_a_week() {
    let mut node = recover_lift(LAST);
    node.receive_signal(DOWNSTREAM, Reveal(node.secret));
    node.restart_node(DAY);
    node.connect_links(&[OTHER]);
    node.run_for(6 * DAY - SECOND);
    assert_eq!(node.verdict, None);
    node.run_for(SECOND);
    assert!(node.has_committed());
}

#[test]
fn recovered_initiator_repeats_its_reveal_or_else_polls_upstream() {
    for has_disk in [true, false] {
        let node = restart_after_reveal(has_disk);
        assert_eq!(node.get_signals(), if has_disk { [Some(Reveal(node.secret)); 2] } else { [Some(Poll), None] });
    }
}

#[test]
fn recovered_initiator_cancels_once_its_upstream_trustline_has_caught_up_without_the_reservation() {
    for has_disk in [true, false] {
        let mut node = Fixture::start_lift(0);
        node.stored_record.take_if(|_| !has_disk);
        node.restart_node(SECOND);
        node.connect_links(&[DOWNSTREAM, OTHER]);
        node.run_for(DAY);
        assert_eq!(node.get_signals(), [None, None]);
        node.connect_links(&[UPSTREAM]);
        assert_eq!((node.verdict, node.get_signals()), (None, [None, Some(Cancel)]));
    }
}

#[test]
fn initiator_that_has_lost_its_upstream_trustline_with_its_disk_does_not_cancel() {
    let mut node = Fixture::start_lift(0);
    node.participant = create_participant(Vec::new(), [3, 1, 2]);
    node.connect_links(&ALL_LINKS);
    assert_eq!(node.get_signals(), [None, None]);
}

#[test]
fn intermediary_without_its_disk_accepts_only_its_own_upstream_trustline() {
    let mut node = Fixture::start_lift(2);
    node.stored_record = None;
    node.reservations.remove(&UPSTREAM);
    node.restart_node(SECOND);
    node.connect_links(&[DOWNSTREAM, OTHER]);
    node.reserve_edge(OTHER);
    assert_eq!(node.signals, [(OTHER, FINAL_ABORT)].into());
    node.connect_links(&[UPSTREAM]);
    assert_eq!(node.get_signals(), [None, Some(Cancel)]);
}

#[test]
fn node_without_a_known_downstream_edge_answers_a_cancel_but_can_still_commit() {
    for position in [0, 2] {
        let mut node = Fixture::start_lift(position);
        node.reserve_edge(UPSTREAM);
        node.stored_record = None;
        node.restart_node(SECOND);
        node.connect_links(&[UPSTREAM]);
        assert_eq!(node.get_signals(), [Some(Poll), None]);
        node.receive_signal(UPSTREAM, Cancel);
        assert_eq!((node.verdict, node.get_signals()), (None, [Some(ABORT), None]));
        node.connect_links(&[DOWNSTREAM]);
        node.receive_signal(DOWNSTREAM, node.build_commit());
        assert!(node.has_committed());
    }
}

#[test]
fn initiator_that_lost_its_reveal_has_no_forward_cutoff() {
    for has_disk in [true, false] {
        let mut node = restart_after_reveal(has_disk);
        node.run_for(WEEK + 99 * MINUTE);
        node.receive_signal(UPSTREAM, node.build_commit());
        assert_eq!(node.has_committed(), !has_disk);
    }
}

#[test]
fn record_of_format_1_keeps_its_verdict() {
    const RESERVED_STAGE: u32 = 2;
    let node = Fixture::start_lift(1);
    for (verdict, expected_signals) in [
        (None, [None, Some(RecoveredPoll)]),
        (Some(Verdict::LateCommitV1(node.secret)), [Some(node.build_commit()); 2]),
        (Some(Verdict::UnconfirmedAbort), [Some(ABORT), Some(FINAL_ABORT)]),
    ] {
        let mut node = Fixture::start_lift(1);
        let edges = [UPSTREAM, DOWNSTREAM].map(|link| Some((link, RESERVED_STAGE)));
        let bytes = encode(&(AMOUNT, (Time(0), 1u8, HOP_COUNT as u8, 0u8), verdict, true, edges));
        node.stored_record = Some(decode::<LiftRecordV1>(&bytes).unwrap().into());
        node.restart_node(SECOND);
        node.connect_links(&ALL_LINKS);
        assert_eq!(node.get_signals(), expected_signals);
    }
}

#[test]
fn initiator_does_not_reveal_if_its_reservation_returns_while_the_trustline_syncs() {
    let mut node = Fixture::start_lift(0);
    node.disconnect_links(&[UPSTREAM]);
    node.reserve_edge(UPSTREAM);
    node.connect_links(&[UPSTREAM]);
    assert_eq!(node.get_signals(), [Some(sinbrook_lift::Signal::Unlock), Some(Cancel)]);
    node.receive_signal(UPSTREAM, Cancel);
    assert_eq!(node.get_signals(), [Some(Poll), Some(Cancel)]);
    node.receive_signal(DOWNSTREAM, ABORT);
    assert!(node.has_aborted());
}

/// Returns the number of stored records after a neighbour has delivered `lift_count` reservations before syncs, and
/// settled them: after each sync, or before it if they are `is_history`.
fn count_stored_records(lift_count: usize, is_committed: bool, is_history: bool) -> usize {
    let (mut participant, mut records, now) = (create_participant(Vec::new(), [0, 1, 2]), BTreeMap::new(), Time(0));
    for index in 0..lift_count {
        let secret = Secret(Digest::compute(&[&index.to_le_bytes()]).0);
        let reserve = Reserve::new(secret.get_lift_id(), AMOUNT, 0, HOP_COUNT);
        let reservation = Reservation::new(1, now, Side::Follower, reserve);
        participant.handle_reserved(now, UPSTREAM, &reservation);
        if !is_history {
            participant.handle_synced(UPSTREAM, &[reservation]);
        }
        participant.advance(now);
        let outcome = if is_committed { Outcome::Committed(secret) } else { Outcome::Aborted };
        participant.handle_settled(UPSTREAM, &reservation, 2, outcome);
        participant.handle_disconnected(UPSTREAM);
        participant.advance(now);
        records.extend(std::iter::from_fn(|| participant.poll_record()));
    }
    records.values().flatten().count()
}

#[test]
fn neighbour_causes_a_bounded_number_of_records_but_history_is_kept() {
    let lift_count = 3 * MAX_UNFORWARDED_LIFTS;
    for is_committed in [false, true] {
        assert_eq!(count_stored_records(lift_count, is_committed, false), MAX_UNFORWARDED_LIFTS);
    }
    assert_eq!(count_stored_records(lift_count, true, true), lift_count);
}

/// Both fixtures have the same key, seed and inputs until they part, as two clones of a running virtual machine do.
#[test]
fn clones_of_a_running_initiator_that_each_reach_one_neighbour_settle_both_edges_alike() {
    let [mut upstream_clone, mut downstream_clone] = [0, 0].map(Fixture::start_lift);
    upstream_clone.disconnect_links(&[DOWNSTREAM]);
    downstream_clone.disconnect_links(&[UPSTREAM]);
    upstream_clone.reserve_edge(UPSTREAM);
    let commit = upstream_clone.build_commit();
    upstream_clone.receive_signal(UPSTREAM, commit);
    // The commit travels upstream around the loop, and reaches the other clone after its reveal timeout.
    downstream_clone.run_for(REVEAL_TIMEOUT);
    downstream_clone.receive_signal(DOWNSTREAM, commit);
    let outcomes = [upstream_clone.settlements[&UPSTREAM], downstream_clone.settlements[&DOWNSTREAM]];
    assert_eq!(outcomes[0], outcomes[1], "the firm is split");
}

/// The original stops after its reveal. Its clone, a snapshot with memory, gets the reservation in its catch-up.
#[test]
fn clone_of_an_initiator_that_catches_up_after_the_reveal_settles_both_edges_alike() {
    let [mut original, mut clone] = [0, 0].map(Fixture::start_lift);
    clone.disconnect_links(&[UPSTREAM, DOWNSTREAM]);
    original.reserve_edge(UPSTREAM);
    assert!(original.get_signals().iter().all(|signal| matches!(signal, Some(Reveal(_)))));
    clone.run_for(REVEAL_TIMEOUT);
    clone.reserve_edge(UPSTREAM);
    clone.connect_links(&[UPSTREAM, DOWNSTREAM]);
    [UPSTREAM, DOWNSTREAM].into_iter().for_each(|link| clone.receive_signal(link, original.build_commit()));
    let outcomes = [UPSTREAM, DOWNSTREAM].map(|link| clone.settlements[&link]);
    assert_eq!(outcomes[0], outcomes[1], "an edge aborts although both neighbours have committed");
}
