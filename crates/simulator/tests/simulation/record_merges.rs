//! Each queued document ends as saved, refused or withdrawn, whichever holders return it and in whatever order.

use sinbrook_protocol::ledger::{Document, DocumentBody, Rejection, Setting, SubmitError};
use sinbrook_protocol::lift::{Split, SplitEdge};
use sinbrook_protocol::storage::{CONVERTED_STAMP, Record, format_setting_key};
use sinbrook_protocol::wire::Message;
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Reply, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::recovery::{
    CENT, CUSTOMER, HOLDERS, OWNER, THIEF, block_key, build_network, list_invoices, queue_invoice_to_absent_customer,
    stop_firms, withdraw_document,
};
use crate::support::{DAY, HOUR, LIMIT, LONG_OUTAGE, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, is_refusal};

fn crash_owner(simulation: &mut Simulation, kind: CrashKind) {
    simulation.start_fault(FaultKind::Crash(OWNER, kind), SECOND);
    simulation.run_for(2 * SECOND);
}

fn queue_invoice(simulation: &mut Simulation, number: &str, amount: Amount) {
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, amount)), QUEUED);
    simulation.run_for(3 * SECOND);
}

fn build_network_without_customer() -> Simulation {
    let mut simulation = build_network(0);
    stop_firms(&mut simulation, &[CUSTOMER], HOUR);
    simulation.run_for(10 * SECOND);
    simulation
}

fn list_refusals(simulation: &Simulation) -> Vec<String> {
    simulation.get_disk(OWNER).get_refusals().iter().map(|refusal| refusal.document.number.clone()).collect()
}

/// Returns the saved invoices and the refused documents, once all firms are back.
fn list_outcomes(simulation: &mut Simulation) -> [Vec<String>; 2] {
    simulation.run_for(DAY);
    assert_eq!(simulation.get_view(OWNER, CUSTOMER).pending_count, 0);
    [list_invoices(simulation, CUSTOMER, OWNER), list_refusals(simulation)]
}

fn build_limit(limit: Amount) -> Document {
    Document { number: limit.to_string(), body: DocumentBody::Amend(vec![Setting::AcceptedLimit(limit)]) }
}

/// Holder 1 has got its last segment under a clock that was ahead, and lacks the second invoice.
#[test]
fn record_with_the_latest_stamp_hides_no_document_of_another() {
    for absence in [SECOND, 10 * MINUTE] {
        let mut simulation = build_network_without_customer();
        stop_firms(&mut simulation, &[2, 3], 20 * SECOND);
        simulation.start_fault(FaultKind::WrongClock(OWNER, HOUR.as_micros() as i64), 5 * SECOND);
        simulation.run_for(SECOND);
        queue_invoice(&mut simulation, "first", CENT);
        stop_firms(&mut simulation, &[1], MINUTE);
        simulation.run_for(40 * SECOND);
        queue_invoice(&mut simulation, "second", CENT);
        stop_firms(&mut simulation, &[2], absence);
        crash_owner(&mut simulation, CrashKind::EmptyDisk);
        assert_eq!(list_outcomes(&mut simulation), [vec!["first", "second"], vec![]]);
    }
}

/// Only holder 3 has the invoice. It answers after the restore, and before or after the customer.
#[test]
fn late_holder_returns_its_document_whatever_its_stamp() {
    for (absence, expected) in [(10 * MINUTE, [vec!["only"], vec![]]), (2 * HOUR, [vec![], vec!["only"]])] {
        let mut simulation = build_network_without_customer();
        stop_firms(&mut simulation, &[1, 2], 20 * SECOND);
        queue_invoice(&mut simulation, "only", CENT);
        stop_firms(&mut simulation, &[3], absence);
        crash_owner(&mut simulation, CrashKind::EmptyDisk);
        simulation.run_for(5 * MINUTE);
        crash_owner(&mut simulation, CrashKind::EmptyDisk);
        assert_eq!(list_outcomes(&mut simulation), expected);
    }
}

#[test]
fn invoice_that_is_issued_again_outlasts_its_withdrawal() {
    for (is_before_loss, restarts) in [(true, false), (false, false), (false, true)] {
        let mut simulation = build_network_without_customer();
        queue_invoice(&mut simulation, "A", CENT);
        let backup = simulation.take_backup(OWNER);
        withdraw_document(&mut simulation, CUSTOMER, "A");
        simulation.run_for(3 * SECOND);
        is_before_loss.then(|| queue_invoice(&mut simulation, "A", CENT));
        stop_firms(&mut simulation, &HOLDERS, MINUTE);
        crash_owner(&mut simulation, CrashKind::OldDisk(backup));
        (!is_before_loss).then(|| queue_invoice(&mut simulation, "A", CENT));
        restarts.then(|| crash_owner(&mut simulation, CrashKind::Kill));
        assert_eq!(list_outcomes(&mut simulation), [vec!["A"], vec![]], "{is_before_loss} {restarts}");
    }
}

#[test]
fn withdrawal_of_a_repeat_covers_the_copy_at_the_holders() {
    let mut simulation = build_network_without_customer();
    let backup = simulation.take_backup(OWNER);
    queue_invoice(&mut simulation, "A", CENT);
    stop_firms(&mut simulation, &HOLDERS, MINUTE);
    crash_owner(&mut simulation, CrashKind::OldDisk(backup));
    queue_invoice(&mut simulation, "A", CENT);
    withdraw_document(&mut simulation, CUSTOMER, "A");
    assert_eq!(list_outcomes(&mut simulation), [vec![], vec!["A"]]);
}

/// Only holder 3 has the invoices "A" and "other". After the loss, the client's repeat of "A" is refused. Holder 3
/// answers in a later run, before the customer, and when the limit has room for both.
#[test]
fn refusal_of_a_repeat_covers_the_copy_at_a_late_holder() {
    let grant_limit = |simulation: &mut Simulation, limit: Amount| {
        let document =
            Document { number: limit.to_string(), body: DocumentBody::Amend(vec![Setting::GrantedLimit(limit)]) };
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, document), SAVED);
    };
    for (is_queued, is_dismissed) in [(false, false), (true, false), (true, true)] {
        for second_crash in [CrashKind::Kill, CrashKind::EmptyDisk] {
            let mut simulation = build_network(0);
            grant_limit(&mut simulation, Amount::ZERO);
            stop_firms(&mut simulation, &[1, 2], 30 * SECOND);
            stop_firms(&mut simulation, &[CUSTOMER], 10 * MINUTE);
            simulation.run_for(10 * SECOND);
            ["A", "other"].into_iter().for_each(|number| queue_invoice(&mut simulation, number, CENT));
            stop_firms(&mut simulation, &[3], 2 * HOUR);
            crash_owner(&mut simulation, CrashKind::EmptyDisk);
            simulation.run_for(5 * MINUTE);
            is_queued.then(|| queue_invoice(&mut simulation, "A", CENT));
            simulation.run_for(HOUR);
            if !is_queued {
                assert!(is_refusal(&simulation.post_document(OWNER, CUSTOMER, build_invoice("A", CENT))));
            } else if is_dismissed {
                let refusal = simulation.get_disk(OWNER).get_refusals()[0].clone();
                simulation.update_node(OWNER, |node| node.dismiss_refusal(0, &refusal));
            }
            grant_limit(&mut simulation, LIMIT);
            simulation.run_for(MINUTE);
            stop_firms(&mut simulation, &[CUSTOMER], 3 * HOUR);
            crash_owner(&mut simulation, second_crash);
            let [saved, _] = list_outcomes(&mut simulation);
            assert_eq!(saved, ["other"], "queued {is_queued}, dismissed {is_dismissed}, {second_crash:?}");
        }
    }
}

/// The node lists a refusal only until its number is saved, unless it is a conflict.
#[test]
fn returned_invoice_whose_number_is_reused_is_listed_as_a_conflict() {
    for is_reused in [false, true] {
        let mut simulation = build_network_without_customer();
        let backup = simulation.take_backup(OWNER);
        queue_invoice(&mut simulation, "A", LIMIT);
        stop_firms(&mut simulation, &HOLDERS, MINUTE);
        crash_owner(&mut simulation, CrashKind::OldDisk(backup));
        queue_invoice(&mut simulation, "A", CENT);
        withdraw_document(&mut simulation, CUSTOMER, "A");
        is_reused.then(|| queue_invoice(&mut simulation, "A", CENT));
        assert_eq!(list_outcomes(&mut simulation), [Vec::from_iter(is_reused.then_some("A")), vec!["A"]]);
        assert_eq!(simulation.get_disk(OWNER).get_refusals()[0].rejection == Rejection::Conflict, is_reused);
    }
}

/// The refusal precedes the queued invoice with its number, and so does not end it.
#[test]
fn invoice_that_is_issued_again_outlasts_its_immediate_refusal() {
    for crash in [CrashKind::Kill, CrashKind::EmptyDisk] {
        let mut simulation = build_network(0);
        stop_firms(&mut simulation, &[3], HOUR);
        crash_owner(&mut simulation, CrashKind::Kill);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(CENT)), SAVED);
        assert!(is_refusal(&simulation.post_document(OWNER, CUSTOMER, build_invoice("A", LIMIT))));
        stop_firms(&mut simulation, &[CUSTOMER], HOUR);
        simulation.run_for(10 * SECOND);
        queue_invoice(&mut simulation, "A", CENT);
        assert!(is_refusal(&simulation.post_document(OWNER, CUSTOMER, build_invoice("A", LIMIT))));
        crash_owner(&mut simulation, crash);
        assert_eq!(list_outcomes(&mut simulation), [vec!["A"], vec![]], "{crash:?}");
    }
}

/// Holders 1 and 2 have the withdrawal. Holder 1 loses it, and holder 2 is off. After a restart of the owner, holder 1
/// has a record again, which comes from the old disk.
fn lose_record_at_holder(is_owner_empty: bool, is_holder_empty: bool) {
    for (restarts, is_withdrawn) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut simulation = build_network_without_customer();
        let holder_backup = simulation.take_backup(1);
        // The owner's disk must know of a confirmed segment that this backup lacks.
        write_settings(&mut simulation, Time(5), &[("account_codes/a", "1")]);
        queue_invoice(&mut simulation, "A", CENT);
        let backup = simulation.take_backup(OWNER);
        stop_firms(&mut simulation, &[3], 10 * SECOND);
        is_withdrawn.then(|| withdraw_document(&mut simulation, CUSTOMER, "A"));
        simulation.run_for(3 * SECOND);
        stop_firms(&mut simulation, &[2], 5 * HOUR);
        let get_kind = |is_empty, backup| if is_empty { CrashKind::EmptyDisk } else { CrashKind::OldDisk(backup) };
        simulation.start_fault(FaultKind::Crash(1, get_kind(is_holder_empty, holder_backup)), SECOND);
        simulation.start_fault(FaultKind::Crash(OWNER, get_kind(is_owner_empty, backup)), MINUTE);
        simulation.run_for(10 * MINUTE);
        restarts.then(|| crash_owner(&mut simulation, CrashKind::Kill));
        let expected = Vec::from_iter((!is_withdrawn).then_some("A"));
        assert_eq!(list_outcomes(&mut simulation), [expected, vec![]], "bug 12006: restarts {restarts}");
    }
}

#[test]
fn holder_that_has_lost_the_record_counts_for_no_quorum() {
    for (is_owner_empty, is_holder_empty) in [(false, false), (false, true), (true, true)] {
        lose_record_at_holder(is_owner_empty, is_holder_empty);
    }
}

/// Neither of them knows that the holder has had later segments.
#[test]
#[should_panic(expected = "bug 12006")]
fn holder_with_an_unnoticed_old_disk_counts_for_no_quorum_of_an_empty_disk() {
    lose_record_at_holder(true, false);
}

/// Holders 1 and 2 are replaced during their absence, and only they answer after the loss. No other partner has to
/// answer if their records are recent.
#[test]
fn replaced_holders_release_no_document_without_the_other_partners() {
    for is_replaced in [false, true] {
        let mut simulation = build_network(0);
        stop_firms(&mut simulation, &[CUSTOMER], 4 * DAY + 3 * HOUR);
        simulation.run_for(10 * SECOND);
        queue_invoice(&mut simulation, "A", CENT);
        is_replaced.then(|| stop_firms(&mut simulation, &[1, 2], 4 * DAY + 2 * HOUR));
        simulation.run_for(4 * DAY);
        assert_eq!(simulation.post_document(OWNER, 3, build_invoice("activity", CENT)), SAVED);
        simulation.run_for(HOUR);
        is_replaced.then(|| withdraw_document(&mut simulation, CUSTOMER, "A"));
        simulation.run_for(3 * SECOND);
        stop_firms(&mut simulation, &[3, THIEF], DAY);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), MINUTE);
        simulation.run_for(5 * HOUR);
        let expected = Vec::from_iter((!is_replaced).then_some("A"));
        assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), expected);
        assert_eq!(list_outcomes(&mut simulation), [expected, vec![]]);
    }
}

/// Holder 3 has missed the withdrawal. It returns after the owner's confirmation, and before the other holders.
#[test]
fn confirmation_covers_no_document_that_the_owner_has_not_seen() {
    for stale_absence in [2 * MINUTE, 20 * MINUTE] {
        let mut simulation = build_network_without_customer();
        queue_invoice(&mut simulation, "A", CENT);
        stop_firms(&mut simulation, &[3], stale_absence);
        withdraw_document(&mut simulation, CUSTOMER, "A");
        simulation.run_for(3 * SECOND);
        stop_firms(&mut simulation, &[1, 2], 3 * HOUR);
        crash_owner(&mut simulation, CrashKind::EmptyDisk);
        simulation.run_for(10 * MINUTE);
        simulation.confirm_restore(OWNER);
        assert_eq!(list_outcomes(&mut simulation), [[""; 0]; 2]);
    }
}

/// The owner and some holders are restored from backups of one moment. The others have the withdrawal, and answer late.
#[test]
fn holders_that_have_lost_their_disks_with_the_owner_vouch_for_nothing() {
    for (lost_count, has_stale_holder) in [(3, false), (2, false), (1, true)] {
        let mut simulation = build_network_without_customer();
        queue_invoice(&mut simulation, "A", CENT);
        let firms = Vec::from_iter([OWNER].into_iter().chain(HOLDERS).take(1 + lost_count));
        let backups = Vec::from_iter(firms.iter().map(|&firm| (firm, simulation.take_backup(firm))));
        has_stale_holder.then(|| stop_firms(&mut simulation, &[2], MINUTE));
        withdraw_document(&mut simulation, CUSTOMER, "A");
        simulation.run_for(3 * SECOND);
        stop_firms(&mut simulation, &HOLDERS[lost_count + usize::from(has_stale_holder)..], 3 * HOUR);
        for (firm, backup) in backups {
            simulation.start_fault(FaultKind::Partition([firm].into()), 10 * SECOND);
            simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
        }
        simulation.run_for(5 * SECOND);
        let now = simulation.get_time();
        firms.into_iter().for_each(|firm| simulation.update_node(firm, |node| node.enter_restored_mode(now)));
        simulation.run_for(DAY);
        assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), [""; 0], "{lost_count} lost holders");
    }
}

#[test]
fn blocked_one_of_two_holders_does_not_end_a_restore() {
    let options = Options { holder_count: 3, confirms_restores: false, ..Options::default() };
    let mut simulation = Simulation::new(3, options);
    [1, 2].into_iter().for_each(|firm| simulation.open_trustline([OWNER, firm], [LIMIT; 2]));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    let backup = simulation.take_backup(OWNER);
    assert_eq!(simulation.post_document(OWNER, 1, build_invoice("proof", CENT)), SAVED);
    simulation.run_for(10 * MINUTE);
    stop_firms(&mut simulation, &[1], 10 * SECOND);
    block_key(&mut simulation, 1);
    simulation.run_for(20 * SECOND);
    stop_firms(&mut simulation, &[2], HOUR);
    crash_owner(&mut simulation, CrashKind::OldDisk(backup));
    simulation.run_for(MINUTE);
    simulation.post_document(1, OWNER, build_invoice("false", CENT));
    simulation.run_for(DAY);
    assert_eq!(list_invoices(&simulation, OWNER, 1), ["proof"]);
}

/// Holder 3 has missed the refusals, and still has both invoices.
#[test]
fn open_refusal_returns_once_and_a_dismissed_one_does_not() {
    for absence in [5 * MINUTE, HOUR] {
        let mut simulation = build_network(0);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(CENT)), SAVED);
        stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
        simulation.run_for(10 * SECOND);
        ["dismissed", "open"].into_iter().for_each(|number| queue_invoice(&mut simulation, number, LIMIT));
        stop_firms(&mut simulation, &[3], absence);
        simulation.run_for(4 * MINUTE);
        let refusal = simulation.get_disk(OWNER).get_refusals()[0].clone();
        simulation.update_node(OWNER, |node| node.dismiss_refusal(0, &refusal));
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(Amount::MAX)), SAVED);
        simulation.run_for(3 * SECOND);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), 2 * MINUTE);
        assert_eq!(list_outcomes(&mut simulation), [vec![], vec!["open"]]);
        assert!(matches!(simulation.get_disk(OWNER).get_refusals()[0].rejection, Rejection::OverLimit { .. }));
    }
}

/// Holder 3 still has the invoices whose endings are pruned.
#[test]
fn refusals_take_a_bounded_part_of_the_record_and_stay_refused() {
    let (mut simulation, count) = (build_network(0), 30_000);
    assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(CENT)), SAVED);
    stop_firms(&mut simulation, &[CUSTOMER], 2 * MINUTE);
    simulation.run_for(10 * SECOND);
    for index in 0..count {
        simulation.submit(simulation.get_time(), OWNER, CUSTOMER, build_invoice(format!("{index:0200}"), Amount(2)));
    }
    simulation.run_for(MINUTE);
    stop_firms(&mut simulation, &[3], 30 * MINUTE);
    simulation.run_for(10 * MINUTE);
    let ending_count = simulation.get_disk(OWNER).get_records().keys().filter(|key| key.contains("ended")).count();
    assert!(list_refusals(&simulation).len() == count && ending_count < count - 1_000, "{ending_count} endings");
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), HOUR);
    assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(Amount::MAX)), QUEUED);
    let [saved, refused] = list_outcomes(&mut simulation);
    assert_eq!([saved.len(), refused.len()], [0, count]);
}

#[test]
fn refusal_that_waits_for_the_holders_takes_no_later_submission_with_it() {
    for amount in [LIMIT, Amount(2)] {
        let mut simulation = build_network(0);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(CENT)), SAVED);
        stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
        simulation.run_for(10 * SECOND);
        queue_invoice(&mut simulation, "A", LIMIT);
        stop_firms(&mut simulation, &[1, 2], DAY);
        simulation.run_for(HOUR);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(Amount::MAX)), SAVED);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("A", amount)), SAVED);
    }
}

/// The owner is killed after the peer has saved an invoice that has passed the waiting documents.
#[test]
fn crash_refuses_no_credit_note_whose_invoice_waits_before_it() {
    let body = DocumentBody::CreditNote { amount: CENT, invoice: Some("A".into()), issue_date: None };
    for seed in 0..4 {
        let (mut simulation, credit_note) = (build_network(seed), Document { number: "C".into(), body: body.clone() });
        stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
        simulation.run_for(10 * SECOND);
        queue_invoice(&mut simulation, "A", CENT);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, credit_note), QUEUED);
        stop_firms(&mut simulation, &[1, 2], 3 * MINUTE);
        crash_owner(&mut simulation, CrashKind::Kill);
        simulation.run_for(2 * MINUTE);
        simulation.withhold_messages(CUSTOMER, |peer, message| peer == OWNER && matches!(message, Message::Ledger(_)));
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), QUEUED);
        simulation.set_interceptor(CUSTOMER, None);
        stop_firms(&mut simulation, &[OWNER], 5 * MINUTE);
        assert_eq!(list_outcomes(&mut simulation), [vec!["new", "A"], vec![]], "seed {seed}");
    }
}

#[test]
fn outboxes_share_one_limit_that_stops_no_connected_peer() {
    let mut simulation = queue_invoice_to_absent_customer();
    stop_firms(&mut simulation, &[THIEF], MINUTE);
    simulation.run_for(10 * SECOND);
    simulation.update_node(OWNER, |node| node.set_memory_limit(8_000));
    let post_invoice = |index: u32| simulation.post_document(OWNER, THIEF + index % 2, build_invoice(index, CENT));
    let replies = Vec::from_iter((0..20).map(post_invoice));
    assert_eq!(replies[0], QUEUED);
    assert!(replies[10..].iter().all(|reply| matches!(reply, Reply::Answered(Err(SubmitError::OutboxFull(_))))));
    assert_eq!(simulation.post_document(OWNER, 1, build_invoice("connected", CENT)), SAVED);
    simulation.run_for(HOUR);
    stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
    simulation.run_for(10 * SECOND);
    queue_invoice(&mut simulation, "later", CENT);
}

/// Two firms are off for longer than the lift's deadlines.
#[test]
fn split_report_outlasts_the_disk() {
    let mut ring = Ring::start(6, Options { holder_count: 3, ..Options::default() });
    ring.add_common_peer();
    ring.run_until_reserved(5);
    let (absent, simulation) = ([2, 4].map(|position| ring.get_firm(position)), &mut ring.simulation);
    stop_firms(simulation, &absent[..1], LONG_OUTAGE);
    stop_firms(simulation, &absent[1..], 2 * LONG_OUTAGE);
    simulation.run_for(4 * LONG_OUTAGE);
    let list_splits = |simulation: &Simulation, firm| {
        let find_peer = |edge: Option<SplitEdge>| Some(simulation.get_node(firm)?.get_trustline(edge?.link).id);
        let describe_split =
            |split: &Split| (split.lift_id, split.detected_at, [split.upstream, split.downstream].map(find_peer));
        Vec::from_iter(simulation.get_disk(firm).get_splits().map(describe_split))
    };
    let firm = (0..6).find(|&firm| !list_splits(simulation, firm).is_empty()).expect("the lift is split");
    let expected = list_splits(simulation, firm);
    simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
    simulation.run_for(HOUR);
    assert_eq!(list_splits(simulation, firm), expected);
}

fn write_settings(simulation: &mut Simulation, stamp: Time, settings: &[(&str, &str)]) {
    for (key, value) in settings {
        let record = Record { key: format_setting_key("contacts", key), stamp, value: Some((*value).into()) };
        simulation.update_node(OWNER, |node| node.write_record(record));
    }
    simulation.set_clearing(simulation.get_time(), OWNER, false);
    simulation.run_for(3 * SECOND);
}

fn read_settings<const N: usize>(simulation: &Simulation, keys: [&str; N]) -> [String; N] {
    let disk = simulation.get_disk(OWNER);
    let find_value = |key| disk.get_records().get(&format_setting_key("contacts", key))?.value.clone();
    keys.map(|key| String::from_utf8(find_value(key).unwrap_or_default()).unwrap())
}

/// The holders answer after the restart. With a confirmation before that, a later removal may be lost.
#[test]
fn late_holder_grants_no_access_after_a_confirmed_restore() {
    let [clerk, owner] = [r#"{"role":"clerk"}"#, r#"{"role":"owner"}"#];
    let keys = ["logins/raised", "logins/lowered", "notification_channels/email", "account_codes/a"];
    for (is_confirmed, expected) in [(false, [owner, clerk, "1", "1"]), (true, [clerk, clerk, "", "1"])] {
        let mut simulation = build_network(0);
        let now = simulation.get_time();
        write_settings(&mut simulation, now, &[(keys[0], clerk), (keys[1], owner)]);
        let backup = simulation.take_backup(OWNER);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("proof of the loss", CENT)), SAVED);
        write_settings(&mut simulation, now, &[(keys[0], owner), (keys[1], clerk), (keys[2], "1"), (keys[3], "1")]);
        stop_firms(&mut simulation, &HOLDERS, HOUR);
        crash_owner(&mut simulation, CrashKind::OldDisk(backup));
        simulation.run_for(10 * MINUTE);
        is_confirmed.then(|| simulation.confirm_restore(OWNER));
        simulation.run_for(DAY);
        assert_eq!(read_settings(&simulation, keys), expected);
    }
}

#[test]
fn late_holder_deletes_a_channel_that_the_lost_run_has_replaced() {
    let keys = ["notification_channels/webhook", "notification_channels/email"];
    let mut simulation = build_network(0);
    let now = simulation.get_time();
    write_settings(&mut simulation, now, &[(keys[0], "old"), (keys[1], "same")]);
    let backup = simulation.take_backup(OWNER);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("proof of the loss", CENT)), SAVED);
    let now = simulation.get_time();
    write_settings(&mut simulation, now, &[(keys[0], "new"), (keys[1], "same")]);
    stop_firms(&mut simulation, &HOLDERS, HOUR);
    crash_owner(&mut simulation, CrashKind::OldDisk(backup));
    simulation.run_for(10 * MINUTE);
    simulation.confirm_restore(OWNER);
    simulation.run_for(DAY);
    assert_eq!(read_settings(&simulation, keys), ["", "same"]);
}

/// The disk may have the later conversion, if the firm has returned to release 0.4.0 in between.
#[test]
fn converted_settings_of_the_record_change_only_account_codes() {
    let keys = ["write_offs/added", "write_offs/changed", "unassigned_credits/row"];
    let mut simulation = build_network(0);
    let backup = simulation.take_backup(OWNER);
    write_settings(&mut simulation, CONVERTED_STAMP, &[(keys[1], "record")]);
    write_settings(&mut simulation, Time(0), &[(keys[2], "record")]);
    stop_firms(&mut simulation, &HOLDERS, HOUR);
    crash_owner(&mut simulation, CrashKind::OldDisk(backup));
    write_settings(&mut simulation, CONVERTED_STAMP, &[(keys[0], "own"), (keys[1], "own")]);
    simulation.run_for(DAY);
    assert_eq!(read_settings(&simulation, keys), ["own", "own", "record"]);
}

/// The old disk converts an earlier state of release 0.4.0 than the lost run has. Its holders answer after that.
#[test]
fn converted_settings_of_the_record_replace_those_of_an_old_disk() {
    let keys = ["account_codes/changed", "account_codes/deleted", "account_codes/added", "account_codes/later"];
    for (own_stamp, record_stamp, expected) in [
        (CONVERTED_STAMP, CONVERTED_STAMP, ["new", "", "new", "own"]),
        (Time(1), CONVERTED_STAMP, ["new", "", "new", "own"]),
        (CONVERTED_STAMP, Time(1), ["old", "old", "new", "own"]),
    ] {
        let mut simulation = build_network(0);
        let backup = simulation.take_backup(OWNER);
        write_settings(&mut simulation, record_stamp, &[(keys[0], "new"), (keys[2], "new")]);
        stop_firms(&mut simulation, &HOLDERS, HOUR);
        crash_owner(&mut simulation, CrashKind::OldDisk(backup));
        write_settings(&mut simulation, own_stamp, &[(keys[0], "old"), (keys[1], "old")]);
        let now = simulation.get_time();
        write_settings(&mut simulation, now, &[(keys[3], "own")]);
        simulation.run_for(DAY);
        assert_eq!(read_settings(&simulation, keys), expected);
    }
}
