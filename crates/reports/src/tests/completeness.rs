//! Periods that can get further entries. Firm 0 sells to firm 1 and buys from firm 2.

use std::time::Duration;

use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::{Amount, Time};

use super::awaited::sum_postings;
use super::fixture::*;
use super::numbered_exports::{create_network, export_days};
use crate::exports::SetOffExports;
use crate::journal::write_journal;
use crate::{CompletenessOptions, ExportScope, FileKind, LinkStatus, PeerOutage, ReportError, check_completeness};

pub(super) fn get_noon(day: i8) -> Time {
    build_period(day, day).get_bounds().0 + Duration::from_hours(12)
}

/// Returns the status of a connected peer whose clock is `day_count` days behind.
pub(super) fn build_synced_status(day_count: u64) -> LinkStatus {
    let peer_clock_lag = Duration::from_hours(24 * day_count);
    LinkStatus { has_caught_up: true, is_synced: true, peer_clock_lag, ..LinkStatus::default() }
}

fn build_absent_status(since: Time) -> LinkStatus {
    let absence = Some(PeerOutage { since: to_timestamp(since), cause: String::new() });
    LinkStatus { has_caught_up: true, is_offline: true, absence, ..LinkStatus::default() }
}

/// Requests the journal from `first_day` to `last_day` at noon of `today`, and returns it with the number of
/// unconfirmed trustlines.
pub(super) fn request_journal(
    network: &Network,
    [first_day, last_day, today]: [i8; 3],
    status: LinkStatus,
) -> Result<(String, usize), ReportError> {
    let ((ledger, snapshot), mut journal, period) =
        (network.read_books(0), Vec::new(), build_period(first_day, last_day));
    let scope = ExportScope { link: None, period, statuses: &vec![status; 2], now: get_noon(today) };
    let options = CompletenessOptions { kind: FileKind::Journal, ..CompletenessOptions::default() };
    let unconfirmed_count = check_completeness(&snapshot, &ledger, &scope, options)?;
    write_journal(&snapshot, &ledger, period, &mut journal)?;
    Ok((String::from_utf8(journal).unwrap(), unconfirmed_count))
}

/// Checks a file of the 1st at noon of the 2nd, where the peers have not confirmed the entries that `append_tail` adds.
/// Returns the number of unconfirmed trustlines, unless the file is refused.
fn check_first_day(status: LinkStatus, options: CompletenessOptions, append_tail: fn(&mut Network)) -> Option<usize> {
    let mut network = create_network();
    let snapshot = network.read_books(0).1;
    append_tail(&mut network);
    let scope = ExportScope { link: None, period: build_period(1, 1), statuses: &vec![status; 2], now: get_noon(2) };
    match check_completeness(&snapshot, &network.build_ledger(0), &scope, options) {
        Err(ReportError::LateEntries { .. } | ReportError::Recovering) => None,
        result => Some(result.unwrap()),
    }
}

/// Returns [`check_first_day`] of a journal, a copy of an export, a recorded export and a statement.
fn check_each_kind(status: LinkStatus, options: CompletenessOptions, tail: fn(&mut Network)) -> [Option<usize>; 4] {
    [FileKind::Journal, FileKind::ExportCopy(&SetOffExports::default()), FileKind::RecordedExport, FileKind::Statement]
        .map(|kind| check_first_day(status.clone(), CompletenessOptions { kind, ..options }, tail))
}

#[test]
fn slow_clock_of_a_peer_refuses_a_file_that_closes_nothing() {
    let options = CompletenessOptions::default();
    assert_eq!(check_each_kind(build_synced_status(0), options, |_| ()), [Some(0); 4]);
    assert_eq!(check_each_kind(build_synced_status(1), options, |_| ()), [None, None, Some(0), Some(2)]);
    let warnings = [Some(2), Some(2), Some(0), Some(2)];
    let written_off = LinkStatus { is_written_off: true, ..build_synced_status(1) };
    assert_eq!(check_each_kind(written_off, options, |_| ()), warnings);
    let options = CompletenessOptions { allow_provisional: true, ..options };
    assert_eq!(check_each_kind(build_synced_status(1), options, |_| ()), warnings);
}

#[test]
fn unconfirmed_entry_of_the_period_refuses_a_file_that_closes_nothing() {
    let check_tail = |tail| check_each_kind(build_synced_status(0), CompletenessOptions::default(), tail);
    let issue_invoice = |network: &mut Network| network.issue_document(0, 1, "S2", build_invoice(5, 10));
    assert_eq!(check_tail(issue_invoice), [None, None, Some(0), Some(1)]);
    assert_eq!(check_tail(|network| network.append_lift(0, 1, 1, 30)), [None, None, Some(0), Some(1)]);
    assert_eq!(check_tail(|network| network.append_entry(0, 1, build_reserve(1, 30)).unwrap()), [Some(0); 4]);
    let append_later_lift = |network: &mut Network| {
        network.advance_days(1);
        network.append_lift(0, 1, 1, 30);
    };
    assert_eq!(check_tail(append_later_lift), [Some(0); 4]);
}

#[test]
fn unconfirmed_settlement_refuses_a_journal_unless_that_has_its_effect() {
    for (is_other_confirmed, is_committed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut network = create_network();
        network.append_entry(0, 1, build_reserve(1, 30)).unwrap();
        network.append_entry(2, 0, build_reserve(1, 30)).unwrap();
        if is_other_confirmed {
            network.append_entry(2, 0, build_settle(1, true)).unwrap();
        }
        let snapshot = network.read_books(0).1;
        network.append_entry(0, 1, build_settle(1, is_committed)).unwrap();
        let statuses = &vec![build_synced_status(0); 2];
        let scope = ExportScope { link: None, period: build_period(1, 1), statuses, now: get_noon(2) };
        let options = CompletenessOptions { kind: FileKind::Journal, ..CompletenessOptions::default() };
        let is_served = check_completeness(&snapshot, &network.build_ledger(0), &scope, options).is_ok();
        assert_eq!(is_served, is_other_confirmed == is_committed, "{is_other_confirmed} {is_committed}");
    }
}

#[test]
fn sequencer_that_left_before_the_end_of_the_period_has_not_confirmed_it() {
    let trustlines = create_network().read_books(0).1.trustlines;
    let count = Some(trustlines.iter().filter(|trustline| trustline.side == Side::Follower).count());
    assert_ne!(count, Some(0));
    let check_absence = |since| check_each_kind(build_absent_status(since), CompletenessOptions::default(), |_| ());
    for hour_count in [0, 13, 15, 1_000] {
        assert_eq!(check_absence(get_noon(1) - Duration::from_hours(hour_count)), [None, None, Some(0), count]);
    }
    assert_eq!(check_absence(get_noon(2)), [Some(0); 4]);
}

#[test]
fn later_connection_without_a_catch_up_does_not_confirm_the_period() {
    let status = LinkStatus { has_interrupted_catch_up: true, ..build_absent_status(get_noon(2)) };
    assert_eq!(check_each_kind(status, CompletenessOptions::default(), |_| ())[..3], [None, None, Some(0)]);
}

#[test]
fn stale_sequencer_refuses_a_final_file_that_is_not_recorded() {
    let (has_caught_up, is_stale, has_known_entries) = (false, true, true);
    let status = LinkStatus { has_caught_up, is_stale, has_known_entries, ..build_absent_status(get_noon(2)) };
    let options = CompletenessOptions::default();
    assert_eq!(check_each_kind(status.clone(), options, |_| ()), [None, None, Some(2), Some(2)]);
    assert_eq!(check_each_kind(status, CompletenessOptions { allow_stale: true, ..options }, |_| ()), [Some(2); 4]);
}

#[test]
fn copy_of_an_export_with_an_entry_in_flight_is_complete_only_for_a_closed_period() {
    let in_flight: [(_, fn(&mut Network)); 3] = [
        (build_synced_status(0), |network| network.append_lift(0, 1, 1, 30)),
        (build_absent_status(get_noon(1)), |_| ()),
        (build_synced_status(3), |_| ()),
    ];
    for (status, append_tail) in in_flight {
        let (mut network, exports) = (create_network(), &mut SetOffExports::default());
        export_days(&network, exports, [1, 1, 4]);
        let (snapshot, statuses) = (network.read_books(0).1, &vec![status; 2]);
        append_tail(&mut network);
        let options = CompletenessOptions { kind: FileKind::ExportCopy(exports), ..CompletenessOptions::default() };
        let check_day = |day| {
            let scope = ExportScope { link: None, period: build_period(day, day), statuses, now: get_noon(4) };
            check_completeness(&snapshot, &network.build_ledger(0), &scope, options).ok()
        };
        assert_eq!([1, 2].map(check_day), [Some(0), None]);
    }
}

#[test]
fn restored_node_refuses_a_final_file_of_all_trustlines() {
    let check_options = |options| check_each_kind(build_synced_status(0), options, |_| ());
    let options = CompletenessOptions { is_recovering: true, ..CompletenessOptions::default() };
    assert_eq!(check_options(options), [None, None, None, Some(1)]);
    assert_eq!(check_options(CompletenessOptions { allow_stale: true, ..options }), [Some(1); 4]);
    assert_eq!(check_options(CompletenessOptions { allow_provisional: true, ..options }), [Some(1); 4]);
}

#[test]
fn daily_journals_have_each_entry_once_although_the_peers_clocks_are_slow() {
    for lag_days in [0, 1, 3] {
        let (mut network, mut journals) = (create_network(), Vec::new());
        // A job requests the first day that it lacks, and today, before and after each day's entries.
        for (today, lift) in (1 + lag_days..10).zip(1..) {
            let mut run_job = |network: &Network| {
                let request_day =
                    |day| request_journal(network, [day, day, today], build_synced_status(lag_days as u64));
                assert!(matches!(request_day(today), Err(ReportError::NotFinal(_))));
                while let Ok(result) = request_day(journals.len() as i8 + 1) {
                    journals.push(result);
                }
            };
            run_job(&network);
            network.issue_document(0, 1, &format!("LATE-{lift}"), build_invoice(5, 10));
            [(0, 1), (2, 0)].into_iter().for_each(|(creditor, debtor)| network.append_lift(creditor, debtor, lift, 7));
            run_job(&network);
            network.advance_days(1);
        }
        let request_day = |day| request_journal(&network, [day, day, 20], build_synced_status(0)).unwrap();
        let repeats = Vec::from_iter((1..10).map(request_day));
        assert_eq!(journals, repeats[..8 - lag_days as usize]);
        let text = String::from_iter(repeats.into_iter().map(|(journal, _)| journal));
        let balances = ["trustlines:Bakery", "trustlines:Farm", "set-offs"].map(|account| sum_postings(&text, account));
        assert_eq!(balances, [network.get_debt(1, 0), network.get_debt(2, 0), Amount::ZERO]);
    }
}

/// Returns the number of postings, in the journals of the 1st and the 2nd, of an invoice of the 1st that only a peer has
/// known of which has been absent `since`. A journal that is refused is requested again after the peer's return.
fn count_late_postings(since: Time) -> usize {
    let mut network = create_network();
    let request_day = |network: &Network, day, status| request_journal(network, [day, day, 3], status);
    let early_result = request_day(&network, 1, build_absent_status(since));
    network.issue_document(1, 0, "LATE", build_invoice(25, 10));
    let first_journal = early_result.or_else(|_| request_day(&network, 1, build_synced_status(0))).unwrap().0;
    (first_journal + &request_day(&network, 2, build_synced_status(0)).unwrap().0).matches("LATE").count()
}

#[test]
fn late_entry_is_in_one_of_two_consecutive_journals() {
    assert_eq!(count_late_postings(get_noon(1)), 1);
}

/// A sequencer that resumes after a pause can append an entry before it notices that its connection has ended.
#[test]
fn late_entry_of_a_resumed_sequencer_is_in_one_of_two_consecutive_journals() {
    assert_eq!(count_late_postings(get_noon(1) - Duration::from_hours(24)), 1);
}

#[test]
fn journal_waits_for_the_sequencer_of_a_closed_trustline_that_left_in_its_period() {
    let options = CompletenessOptions { kind: FileKind::Journal, ..CompletenessOptions::default() };
    assert_eq!(check_first_day(build_absent_status(get_noon(1)), options, |_| ()), None);
    let closed = LinkStatus { is_offline: false, ..build_absent_status(get_noon(1)) };
    assert_eq!(check_first_day(closed, options, |_| ()), None);
}
