//! Numbered exports, and entries that arrive after their day was exported. Firm 0 sells to firm 1 and buys from firm 2.

use jiff::civil::date;
use serde_json::json;
use sinbrook_protocol::{Amount, Date, Time};

use super::awaited::sum_postings;
use super::completeness::{build_synced_status, get_noon, request_journal};
use super::exports::NAMES;
use super::fixture::*;
use crate::exports::{BookedExports, EarlierSetOffs, ExportRequest, LegacyExports, SetOffExports};
use crate::notices::{SetOffCursors, list_set_off_bills};
use crate::{ExportScope, LinkStatus, ReportError};

/// Exports the days from `first_day` to `last_day` of January while the exporter's clock shows noon of `today`, records
/// that, and returns `date amount number` for each payment.
pub(super) fn request_export(
    network: &Network,
    exports: &mut SetOffExports,
    [first_day, last_day, today]: [i8; 3],
    status: LinkStatus,
    earlier: Option<EarlierSetOffs>,
) -> Result<Vec<String>, ReportError> {
    let ((ledger, snapshot), mut rows) = (network.read_books(0), Vec::new());
    let statuses = &vec![status; snapshot.trustlines.len()];
    let scope = &ExportScope { link: None, period: build_period(first_day, last_day), statuses, now: get_noon(today) };
    let request = ExportRequest { is_recorded: true, is_recovering: false, earlier };
    let plan = exports.plan_export(&snapshot, &ledger, scope, request)?;
    plan.write_file(&snapshot, &ledger, &parse_query("layout=xero"), &mut rows)?;
    exports.0.extend(serde_json::from_value::<Option<_>>(json!(plan.new_record)).unwrap());
    let describe_row = |row: &str| {
        let cells: Vec<_> = row.split(',').collect();
        format!("{} {} {}", &cells[0][8..], cells[1], cells[4])
    };
    Ok(String::from_utf8(rows).unwrap().lines().skip(1).map(describe_row).collect())
}

pub(super) fn export_days(network: &Network, exports: &mut SetOffExports, days: [i8; 3]) -> Vec<String> {
    request_export(network, exports, days, build_synced_status(0), None).unwrap()
}

pub(super) fn create_network() -> Network {
    let mut network = Network::new(&NAMES);
    network.issue_document(0, 1, "S1", build_invoice(100, 10));
    network.issue_document(2, 0, "F1", build_invoice(100, 10));
    network
}

#[test]
fn late_entries_are_in_the_next_period_and_no_other() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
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
    let first = export_days(&network, exports, [1, 2, 3]);
    assert_eq!(first, ["01 30.00 S1"]);

    // These entries still have the booking date of the 1st.
    network.append_entry(2, 0, build_settle(1, true)).unwrap();
    network.issue_document(1, 0, "B1", build_invoice(25, 10));
    request_journals(&network, 4, 3);
    let second = export_days(&network, exports, [3, 3, 4]);
    assert_eq!(second, ["03 25.00 S1", "03 -25.00 B1", "03 -30.00 F1"]);
    network.issue_document(1, 0, "B2", build_invoice(5, 10));
    network.advance_days(4);
    [(0, 1), (2, 0)].into_iter().for_each(|(creditor, debtor)| network.append_lift(creditor, debtor, 2, 7));
    request_journals(&network, 6, 0);
    let third = export_days(&network, exports, [4, 5, 6]);
    assert_eq!(third, ["04 5.00 S1", "04 -5.00 B2", "05 7.00 S1", "05 -7.00 F1"]);

    let repeats = [[1, 2, 7], [3, 3, 7], [4, 5, 7]].map(|days| export_days(&network, exports, days));
    assert_eq!(repeats, [first, second, third]);
    let journals = journals.map(|journal| journal.unwrap().0);
    let repeat_journal = |days| request_journal(&network, days, build_synced_status(0)).unwrap().0;
    assert_eq!([[1, 2, 7], [3, 3, 7], [4, 5, 7]].map(repeat_journal), journals);
    assert_eq!(journals.each_ref().map(|journal| sum_postings(journal, "set-offs")), [Amount::ZERO; 3]);
    let balances = ["trustlines:Bakery", "trustlines:Farm"].map(|account| sum_postings(&journals.concat(), account));
    assert_eq!(balances, [network.get_debt(1, 0), network.get_debt(2, 0)]);
}

#[test]
fn booked_exports_resolve_to_their_last_set_off() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
    // The set-offs are the entries 5, 7 and 9. The second is late, and the third is exported before its day has ended.
    for (lift, days, next_day_count) in [(1, [1, 1, 2], 0), (2, [2, 2, 3], 2), (3, [3, 3, 3], 0)] {
        network.append_lift(0, 1, lift, 1);
        (0..2).for_each(|_| assert_eq!(export_days(&network, exports, days).len(), 1));
        network.advance_days(next_day_count);
    }
    network.append_lift(0, 1, 4, 1);
    let resolve = |booked| {
        let booked = exports.resolve_booked(booked).ok()?;
        Some((booked.get_sequence(network.get_trustline_id(1)), booked.last_export.map(|export| export.number)))
    };
    let expected = [(0, None), (5, Some(1)), (7, Some(2)), (9, Some(3))].map(Some);
    assert_eq!([0, 1, 2, 3].map(|number| resolve(BookedExports::Number(number))), expected);
    let days = [date(2026, 12, 31), date(2027, 1, 1), date(2027, 1, 2), date(2027, 1, 31)];
    assert_eq!(days.map(|day| resolve(BookedExports::ThroughDay(day))), expected);
    assert_eq!([BookedExports::None, BookedExports::Number(4)].map(resolve), [expected[0], None]);
    assert_eq!(export_days(&network, exports, [3, 3, 4]), ["03 2.00 S1"]);
    assert_eq!(exports.find_last().map(|export| (export.number, export.to)), Some((4, date(2027, 1, 3))));
}

#[test]
fn overlapping_exports_and_repeats_keep_each_entry_in_one_period() {
    for [first_day, last_day] in [[1, 1], [1, 2], [2, 3], [1, 3]] {
        let (mut network, exports, mut files) = (create_network(), &mut SetOffExports::default(), Vec::new());
        // Each lift has the booking date of the 1st, and its own amount.
        for day in 1..=4 {
            network.append_lift(0, 1, day as u8, day.into());
            files.push((day, export_days(&network, exports, [day, day, 9])));
            export_days(&network, exports, [first_day, last_day, 9]);
        }
        let amounts = files.iter().flat_map(|(_, rows)| rows).map(|row| row[3..row.len() - 3].parse::<Amount>());
        assert_eq!(amounts.sum::<Result<Amount, _>>().unwrap(), Amount(1_000), "{files:?}");
        files.into_iter().for_each(|(day, rows)| assert_eq!(export_days(&network, exports, [day, day, 9]), rows));
    }
}

#[test]
fn clock_that_was_ahead_does_not_close_the_following_periods() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
    export_days(&network, exports, [1, 30, 31]);
    network.append_lift(0, 1, 1, 30);
    assert_eq!([2, 31].map(|today| export_days(&network, exports, [1, 1, today])), [["01 30.00 S1"]; 2]);
}

/// The first day's export is lost with a disk, is of an old disk, or precedes the end of that day.
#[test]
fn set_off_that_no_record_explains_stops_the_next_export_until_the_owner_decides() {
    let stale = LinkStatus { is_stale: true, has_known_entries: true, ..LinkStatus::default() };
    for first_export in [None, Some((2, stale)), Some((1, build_synced_status(0)))] {
        let (mut network, mut exports) = (create_network(), SetOffExports::default());
        if let Some((today, status)) = first_export {
            request_export(&network, &mut exports, [1, 1, today], status, None).unwrap();
        }
        network.append_lift(0, 1, 1, 30);
        let request_second_day =
            |exports: &mut _, earlier| request_export(&network, exports, [2, 2, 3], build_synced_status(0), earlier);
        let error = request_second_day(&mut exports, None).unwrap_err();
        assert!(error.to_string().starts_with("set-offs with Bakery from 2027-01-01 on"), "{error}");
        for (earlier, expected) in [(EarlierSetOffs::Include, [0, 1, 0]), (EarlierSetOffs::Skip, [1, 0, 0])] {
            let exports = &mut exports.clone();
            assert_eq!(request_second_day(exports, Some(earlier)).unwrap().len(), expected[1]);
            assert_eq!([1, 2, 3].map(|day| export_days(&network, exports, [day, day, 4]).len()), expected);
        }
    }
}

#[test]
fn backdated_entries_of_a_new_trustline_are_in_the_next_period() {
    let exports = &mut SetOffExports::default();
    export_days(&Network::new(&NAMES[..1]), exports, [1, 2, 3]);
    let mut network = create_network();
    network.append_lift(0, 1, 1, 30);
    let files = [[3, 3, 4], [1, 2, 4], [3, 3, 5]].map(|days| export_days(&network, exports, days));
    assert_eq!(files, [&["03 30.00 S1"][..], &[], &["03 30.00 S1"]]);
}

#[test]
fn export_of_a_node_that_may_lack_trustlines_moves_none_of_their_entries() {
    let ((ledger, snapshot), mut network) = (Network::new(&NAMES[..1]).read_books(0), create_network());
    let scope = &ExportScope { link: None, period: build_period(1, 2), statuses: &[], now: get_noon(3) };
    let request = ExportRequest { is_recorded: true, is_recovering: true, earlier: None };
    let record = SetOffExports::default().plan_export(&snapshot, &ledger, scope, request).unwrap().new_record;
    network.append_lift(0, 1, 1, 30);
    assert_eq!(export_days(&network, &mut SetOffExports(Vec::from_iter(record)), [1, 2, 6]), ["01 30.00 S1"]);
}

#[test]
fn period_that_has_not_ended_is_refused_also_without_a_notice() {
    let mut network = create_network();
    network.advance_days(1);
    let queries = ["&to=2027-01-01", "&to=2027-01-02", "&to=2027-01-31", ""];
    // The day of the network has just begun, so the day before it is not final either.
    let results = queries.map(|query| super::notices::export_rows(&network, &format!("layout=xero{query}")));
    assert!(results.iter().all(|result| matches!(result, Err(ReportError::NotFinal(_)))));
}

#[test]
fn exports_of_release_0_4_0_become_one_export_without_their_late_entries() {
    let mut network = create_network();
    [1, 2].into_iter().for_each(|lift| network.append_lift(0, 1, lift, lift.into()));
    let (id, (first_time, last_time)) = (network.get_trustline_id(1).to_string(), build_period(1, 1).get_bounds());
    let [day, time] = [json!(Date(20_819)), json!(last_time)];
    let closings = json!({"trustlines": {&id: [{"first_date": day, "last_date": day, "entry_count": 5}]}});
    for times in [json!([[first_time, time]]), time] {
        let legacy = json!({"export_times": {&id: times}, "export_closings": closings});
        let legacy: LegacyExports = serde_json::from_value(legacy).unwrap();
        let exports = &mut legacy.convert_exports(&network.read_books(0).1).unwrap();
        let booked = exports.resolve_booked(BookedExports::ThroughDay(date(2027, 1, 1))).unwrap();
        assert_eq!(booked.get_sequence(network.get_trustline_id(1)), 5);
        assert_eq!(export_days(&network, exports, [2, 2, 3]), ["02 2.00 S1"]);
    }
}

/// Returns the booked sequence of the trustline with firm 1 if the owner attests `day` of January.
fn resolve_day(network: &Network, exports: &SetOffExports, day: i8, restored_at: Option<Time>) -> Result<u64, String> {
    let booked = exports.resolve_day(&network.read_books(0).1, date(2027, 1, day), (get_noon(20), restored_at));
    booked.map(|booked| booked.get_sequence(network.get_trustline_id(1))).map_err(|error| error.to_string())
}

/// Returns a network with a set-off on each of the first three days, and their sequence numbers.
fn create_three_set_offs() -> (Network, [u64; 3]) {
    let mut network = create_network();
    let sequences = [1, 2, 3].map(|day| {
        network.append_lift(0, 1, day, day.into());
        let mut exports = SetOffExports::default();
        export_days(&network, &mut exports, [1, 9, 10]);
        network.advance_days(1);
        exports.get_sequence(network.get_trustline_id(1))
    });
    (network, sequences)
}

#[test]
fn day_within_an_export_is_refused_unless_another_export_ends_on_it() {
    let ((network, sequences), exports) = (create_three_set_offs(), &mut SetOffExports::default());
    export_days(&network, exports, [1, 3, 4]);
    assert!(resolve_day(&network, exports, 1, None).unwrap_err().contains("divides export 1"));
    export_days(&network, exports, [1, 1, 4]);
    assert_eq!([1, 3].map(|day| resolve_day(&network, exports, day, None)), [Ok(sequences[0]), Ok(sequences[2])]);
    assert!(resolve_day(&network, exports, 2, None).is_err());
}

#[test]
fn exports_of_a_restored_node_merge_with_the_lost_ones() {
    let (network, sequences) = create_three_set_offs();
    let (mut lost, mut restored) = (SetOffExports::default(), SetOffExports::default());
    [1, 2].into_iter().for_each(|day| drop(export_days(&network, &mut lost, [day, day, day + 1])));
    assert!(resolve_day(&network, &restored, 2, Some(get_noon(3))).unwrap_err().contains("may have lost"));
    request_export(&network, &mut restored, [3, 3, 4], build_synced_status(0), Some(EarlierSetOffs::Skip)).unwrap();
    assert_eq!(resolve_day(&network, &restored, 2, Some(get_noon(3))), Ok(sequences[1]));

    let records = restored.0.into_iter().chain(lost.0).map(|export| (export.get_id(), export));
    let exports = &mut SetOffExports(std::collections::BTreeMap::from_iter(records).into_values().collect());
    assert_eq!([1, 2, 3].map(|day| resolve_day(&network, exports, day, None)), sequences.map(Ok));
    assert!(exports.resolve_booked(BookedExports::Number(1)).unwrap_err().to_string().contains("two exports"));
    assert_eq!([1, 2, 3, 4].map(|day| export_days(&network, exports, [day, day, 5]).len()), [1, 1, 1, 0]);
    assert_eq!(Vec::from_iter(exports.list_summaries().map(|export| export.number)), [3, 1, 2, 1]);
}

#[test]
fn repeat_keeps_its_number_if_it_closes_more_but_not_if_it_has_more_rows() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
    let stale = LinkStatus { is_stale: true, has_known_entries: true, ..LinkStatus::default() };
    network.append_lift(0, 1, 1, 1);
    let rows = request_export(&network, exports, [1, 1, 2], stale, None).unwrap();
    let mut grown = exports.clone();
    assert_eq!([2, 3].map(|today| export_days(&network, exports, [1, 1, today])), [rows.clone(), rows]);
    assert_eq!((exports.0.len(), exports.list_summaries().count()), (2, 1));

    network.append_lift(0, 1, 2, 2);
    assert_eq!(export_days(&network, exports, [2, 2, 3]), ["02 2.00 S1"]);
    assert_eq!(exports.find_last().unwrap().number, 2);
    export_days(&network, &mut grown, [1, 2, 3]);
    assert_eq!(export_days(&network, &mut grown, [1, 1, 3]), ["01 3.00 S1"]);
    assert_eq!(grown.find_last().unwrap().number, 3);
}

fn convert_periods(network: &Network, periods: &[[i8; 2]], closings: serde_json::Value) -> SetOffExports {
    let times = Vec::from_iter(periods.iter().map(|&[from, to]| build_period(from, to).get_bounds()));
    let id = network.get_trustline_id(1).to_string();
    let legacy = json!({"export_times": {&id: times}, "export_closings": {"trustlines": {&id: closings}}});
    let exports = serde_json::from_value::<LegacyExports>(legacy).unwrap().convert_exports(&network.read_books(0).1);
    SetOffExports(serde_json::from_value(json!(exports.unwrap().0)).unwrap())
}

#[test]
fn day_within_the_exports_of_release_0_4_0_resolves_by_the_log() {
    let (network, sequences) = create_three_set_offs();
    // Release 0.5.0 has stored this conversion.
    let stored = json!([{"number": 1, "period": {"from": null, "to": "2027-01-03"}, "exported_at": get_noon(4),
        "trustline_id": null, "sequences": {network.get_trustline_id(1).to_string(): sequences[2]}, "is_closing": true,
        "stale_trustlines": [], "has_earlier_set_offs": false}]);
    let stored = SetOffExports(serde_json::from_value(stored).unwrap());
    for exports in [&convert_periods(&network, &[[1, 3]], json!([])), &stored] {
        assert_eq!([1, 2, 3].map(|day| resolve_day(&network, exports, day, None)), sequences.map(Ok));
    }
    // The second set-off has arrived after its day was exported.
    let closing = json!([{"first_date": Date(20_820), "last_date": Date(20_820), "entry_count": sequences[0]}]);
    let exports = &mut convert_periods(&network, &[[1, 3]], closing);
    assert_eq!(resolve_day(&network, exports, 2, None), Ok(sequences[0]));
    assert_eq!([1, 2, 3].map(|day| export_days(&network, exports, [day, day, 9]).len()), [1, 0, 2]);
}

#[test]
fn period_that_release_0_4_0_has_skipped_stops_exports_and_attestations() {
    let (network, sequences) = create_three_set_offs();
    let exports = &mut convert_periods(&network, &[[1, 1], [3, 3]], json!([]));
    let error = request_export(&network, exports, [4, 4, 5], build_synced_status(0), None).unwrap_err();
    assert!(error.to_string().contains("from 2027-01-02 to 2027-01-02"), "{error}");
    assert!(exports.resolve_booked(BookedExports::All).is_err() && exports.is_gap(build_period(2, 2)));
    assert_eq!([1, 3].map(|day| resolve_day(&network, exports, day, None).ok()), [Some(sequences[0]), None]);
    assert_eq!([2, 4].map(|day| export_days(&network, exports, [day, day, 5])), [&["02 2.00 S1"][..], &[]]);
    assert_eq!(resolve_day(&network, exports, 3, None), Ok(sequences[2]));
}

#[test]
fn summary_has_each_set_off_once_whatever_its_booking_time() {
    let (mut network, mut cursors) = (create_network(), SetOffCursors::new());
    let mut list_amounts = |network: &Network| {
        let (bills, new_cursors) = list_set_off_bills(&network.read_books(0).1, &cursors, get_noon(9)).unwrap();
        cursors.extend(new_cursors);
        Vec::from_iter(bills.iter().map(|bill| bill.set_off.to_string()))
    };
    network.append_lift(2, 0, 1, 10);
    assert_eq!(list_amounts(&network), [""; 0]);
    network.append_lift(2, 0, 2, 20);
    assert_eq!([(); 2].map(|()| list_amounts(&network)), [&["20.00"][..], &[]]);
}
