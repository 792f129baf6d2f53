//! Entries that arrive after their day was exported. Firm 0 sells to firm 1 and buys from firm 2.

use sinbrook_protocol::Amount;

use super::awaited::sum_postings;
use super::completeness::{build_synced_status, get_noon, request_journal};
use super::exports::NAMES;
use super::fixture::*;
use crate::report::closings::{Closings, ExportScope};
use crate::report::notices::export_notices;
use crate::report::{LinkStatus, ReportError};

pub(super) fn build_scope(network: &Network, query: &str) -> ExportScope<'static> {
    ExportScope { link: None, period: parse_query(query), statuses: &[], now: network.now }
}

/// Exports the days from `first_day` to `last_day` of January while the exporter's clock shows noon of `today`, closes
/// them, and returns `date amount number` for each payment.
fn export_with_status(
    network: &Network,
    closings: &mut Closings,
    [first_day, last_day, today]: [i8; 3],
    status: LinkStatus,
) -> Vec<String> {
    let ((ledger, snapshot), mut rows) = (network.read_books(0), Vec::new());
    let statuses = &vec![status; snapshot.trustlines.len()];
    let scope = &ExportScope { link: None, period: build_period(first_day, last_day), statuses, now: get_noon(today) };
    closings.prepare_export(&snapshot, scope);
    let options = parse_query("layout=xero");
    export_notices(&snapshot, &ledger, closings, scope, &options, &mut rows).unwrap();
    closings.close_period(&snapshot, &ledger, scope).unwrap();
    let describe_row = |row: &str| {
        let cells: Vec<_> = row.split(',').collect();
        format!("{} {} {}", &cells[0][8..], cells[1], cells[4])
    };
    String::from_utf8(rows).unwrap().lines().skip(1).map(describe_row).collect()
}

fn build_stale_status() -> LinkStatus {
    LinkStatus { is_stale: true, has_known_entries: true, ..LinkStatus::default() }
}

fn export_days(network: &Network, closings: &mut Closings, days: [i8; 3]) -> Vec<String> {
    export_with_status(network, closings, days, build_synced_status(0))
}

pub(super) fn create_network() -> Network {
    let mut network = Network::new(&NAMES);
    network.issue_document(0, 1, "S1", build_invoice(100, 10));
    network.issue_document(2, 0, "F1", build_invoice(100, 10));
    network
}

#[test]
fn late_entries_are_in_the_next_period_and_no_other() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    // A job requests each journal with its export, and later again if it was refused.
    let mut journals = [None, None, None];
    let mut request_journals = |network: &Network, today: i8, lag_days| {
        for (journal, [first_day, last_day]) in journals.iter_mut().zip([[1, 2], [3, 3], [4, 5]]) {
            let result = request_journal(network, [first_day, last_day, today], build_synced_status(lag_days));
            *journal = journal.take().or(result.ok());
        }
    };
    network.append_entry(2, 0, build_reserve(1, 30)).unwrap();
    network.append_lift(0, 1, 1, 30);
    request_journals(&network, 3, 2);
    let first = export_days(&network, closings, [1, 2, 3]);
    assert_eq!(first, ["01 30.00 S1"]);

    // These entries still have the booking date of the 1st.
    network.append_entry(2, 0, build_settle(1, true)).unwrap();
    network.issue_document(1, 0, "B1", build_invoice(25, 10));
    request_journals(&network, 4, 3);
    let second = export_days(&network, closings, [3, 3, 4]);
    assert_eq!(second, ["03 25.00 S1", "03 -25.00 B1", "03 -30.00 F1"]);
    network.issue_document(1, 0, "B2", build_invoice(5, 10));
    network.advance_days(4);
    [(0, 1), (2, 0)].into_iter().for_each(|(creditor, debtor)| network.append_lift(creditor, debtor, 2, 7));
    request_journals(&network, 6, 0);
    let third = export_days(&network, closings, [4, 5, 6]);
    assert_eq!(third, ["04 5.00 S1", "04 -5.00 B2", "05 7.00 S1", "05 -7.00 F1"]);

    let repeats = [[1, 2, 7], [3, 3, 7], [4, 5, 7]].map(|days| export_days(&network, closings, days));
    assert_eq!(repeats, [first, second, third]);
    let journals = journals.map(|journal| journal.unwrap().0);
    let repeat_journal = |days| request_journal(&network, days, build_synced_status(0)).unwrap().0;
    assert_eq!([[1, 2, 7], [3, 3, 7], [4, 5, 7]].map(repeat_journal), journals);
    assert_eq!(journals.each_ref().map(|journal| sum_postings(journal, "set-offs")), [Amount::ZERO; 3]);
    let balances = ["trustlines:Bakery", "trustlines:Farm"].map(|account| sum_postings(&journals.concat(), account));
    assert_eq!(balances, [network.get_debt(1, 0), network.get_debt(2, 0)]);
}

#[test]
fn entries_of_a_trustline_that_returns_after_a_restore_keep_their_period() {
    let closings = &mut Closings::default();
    export_days(&Network::new(&NAMES[..1]), closings, [1, 2, 5]);
    let mut network = create_network();
    network.append_lift(0, 1, 1, 30);
    assert_eq!(export_days(&network, closings, [3, 3, 6]), [""; 0]);
    assert_eq!(export_days(&network, closings, [1, 2, 6]), ["01 30.00 S1"]);
}

#[test]
fn period_that_has_not_ended_closes_none_of_its_days() {
    let (network, closings) = (create_network(), &mut Closings::default());
    for days in [[1, 1, 1], [2, 2, 2], [1, 3, 3], [1, 31, 4]] {
        export_days(&network, closings, days);
    }
    let statuses = &[LinkStatus { has_caught_up: true, ..LinkStatus::default() }];
    let now = build_period(5, 5).get_bounds().0;
    let (ledger, snapshot) = network.read_books(0);
    closings.close_period(&snapshot, &ledger, &ExportScope { statuses, now, ..build_scope(&network, "") }).unwrap();
    assert!(closings.is_empty(), "{closings:?}");
}

#[test]
fn periods_in_any_order_and_with_overlapping_exports_have_each_entry_once() {
    let overlaps = [[1, 1], [1, 2], [2, 3], [1, 3]];
    for (order, [first_day, last_day]) in
        [[1, 2, 3], [3, 2, 1], [2, 1, 3], [1, 3, 2]].into_iter().flat_map(|order| overlaps.map(|days| (order, days)))
    {
        let (mut network, closings, mut files) = (create_network(), &mut Closings::default(), Vec::new());
        // Each lift has the booking date of the 1st, and its own amount.
        for (lift, day) in (1..).zip(order.into_iter().chain([4])) {
            network.append_lift(0, 1, lift, lift.into());
            files.push((day, export_days(&network, closings, [day, day, 9])));
            export_days(&network, closings, [first_day, last_day, 9]);
        }
        let mut amounts = Vec::from_iter(files.iter().flat_map(|(_, rows)| rows).map(|row| &row[3..]));
        amounts.sort_unstable();
        assert_eq!(amounts, ["1.00 S1", "2.00 S1", "3.00 S1", "4.00 S1"], "{files:?}");
        for (day, rows) in files {
            assert_eq!(export_days(&network, closings, [day, day, 9]), rows);
        }
    }
}

#[test]
fn clock_that_was_ahead_does_not_close_the_following_periods() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    export_days(&network, closings, [1, 30, 31]);
    network.append_lift(0, 1, 1, 30);
    assert_eq!(export_days(&network, closings, [1, 1, 2]), ["01 30.00 S1"]);
}

#[test]
fn export_of_an_old_ledger_closes_nothing() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    export_with_status(&network, closings, [1, 1, 3], build_stale_status());
    network.append_lift(0, 1, 1, 30);
    assert_eq!(export_days(&network, closings, [1, 1, 3]), ["01 30.00 S1"]);
}

#[test]
fn closings_do_not_accumulate() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    let mut sizes = Vec::new();
    for day in 1..=6 {
        export_days(&network, closings, [day, day, day + 1]);
        network.advance_days(1);
        network.append_lift(0, 1, day as u8, 1);
        sizes.push(serde_json::to_string(closings).unwrap().matches("entry_count").count());
    }
    assert_eq!(sizes, [3; 6]);
}

#[test]
fn period_that_has_not_ended_is_refused_also_without_a_notice() {
    let mut network = create_network();
    network.advance_days(1);
    let export_until = |day| super::notices::export_rows(&network, &format!("layout=xero&to=2027-01-{day:02}"));
    // The day of the network has just begun, so the day before it is not final either.
    assert!([1, 2, 31].map(export_until).iter().all(|result| matches!(result, Err(ReportError::NotFinal(_)))));
}

#[test]
#[should_panic(expected = "bug 701")]
fn late_entry_is_exported_after_a_restore_that_loses_the_closing() {
    let (mut network, mut backup) = (create_network(), Closings::default());
    let first_rows = export_days(&network, &mut backup.clone(), [1, 1, 2]);
    network.append_lift(0, 1, 1, 30);
    let rows = [first_rows, export_days(&network, &mut backup, [2, 2, 3])].concat();
    assert!(rows.len() == 1, "bug 701: the exports have {rows:?}");
}

#[test]
fn late_entry_is_exported_after_an_export_of_a_stale_trustline() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    let status = LinkStatus { has_rollback_proofs: true, ..build_stale_status() };
    assert_eq!(export_with_status(&network, closings, [1, 1, 2], status), [""; 0]);
    network.append_lift(0, 1, 1, 30);
    let mut rolled_back = closings.clone();
    rolled_back.remove_unconfirmed_closings();
    assert_eq!([[1, 1, 3], [2, 2, 3]].map(|days| export_days(&network, &mut rolled_back, days).len()), [1, 0]);
    assert_eq!(export_days(&network, closings, [2, 2, 3]), ["02 30.00 S1"]);
    // That export has confirmed the first closing.
    closings.remove_unconfirmed_closings();
    assert_eq!([[1, 1, 3], [2, 2, 3]].map(|days| export_days(&network, closings, days).len()), [0, 1]);
}

/// A peer of release 0.3.0 proves no rollback, so the export closes nothing. Only a follower refuses it.
#[test]
#[should_panic(expected = "bug 701")]
fn late_entry_is_exported_after_an_export_of_a_stale_trustline_without_rollback_proofs() {
    let (mut network, closings) = (create_network(), &mut Closings::default());
    let first_rows = export_with_status(&network, closings, [1, 1, 2], build_stale_status());
    network.append_lift(0, 1, 1, 30);
    let rows = [first_rows, export_days(&network, closings, [2, 2, 3])].concat();
    assert_eq!(rows.len(), 1, "bug 701: the exports have {rows:?}");
}

#[test]
fn backdated_entries_of_a_new_trustline_are_in_the_next_period() {
    let closings = &mut Closings::default();
    export_days(&Network::new(&NAMES[..1]), closings, [1, 2, 3]);
    let mut network = create_network();
    network.append_lift(0, 1, 1, 30);
    let status = LinkStatus { is_new: true, ..build_synced_status(0) };
    let files =
        [[3, 3, 4], [1, 2, 4], [3, 3, 5]].map(|days| export_with_status(&network, closings, days, status.clone()));
    assert_eq!(files, [&["03 30.00 S1"][..], &[], &["03 30.00 S1"]]);
}

#[test]
fn new_trustline_keeps_the_entries_of_its_first_export() {
    let new_status = LinkStatus { is_new: true, ..build_synced_status(0) };
    for first_status in [new_status.clone(), build_stale_status()] {
        let (mut network, closings) = (create_network(), &mut Closings::default());
        network.append_lift(0, 1, 1, 30);
        assert_eq!(export_with_status(&network, closings, [1, 2, 3], first_status), ["01 30.00 S1"]);
        assert_eq!(export_with_status(&network, closings, [3, 3, 4], new_status.clone()), [""; 0]);
    }
}

#[test]
fn export_without_an_end_is_refused_or_continued_by_the_next_day() {
    let mut network = create_network();
    let is_refused = super::notices::export_rows(&network, "layout=xero").is_err();
    network.append_lift(0, 1, 1, 30);
    let rows = export_days(&network, &mut Closings::default(), [2, 2, 3]);
    assert!(is_refused || rows.len() == 1, "the next export has {rows:?}");
}
