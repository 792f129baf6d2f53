//! Provisional amounts, and the set-offs that make them final. Firm 0 sells to firm 1.

use std::io::Cursor;

use serde_json::{Value, json};
use sinbrook_protocol::ledger::{
    Direction, Document, DocumentBody, HoldReason, Operation, Rejection, Reserve, Setting, Side, Source,
};
use sinbrook_protocol::{Amount, Time};

use super::awaited::sum_postings;
use super::fixture::*;
use super::numbered_exports::{export_days, request_export};
use crate::cleared::{Interval, list_cleared};
use crate::exports::{BookedExports, SetOffExports};
use crate::feed::list_changes;
use crate::lists::list_invoices;
use crate::statement::Format;
use crate::{Period, verify_statement};

/// Returns a mill that is owed 60 and 40 for S1 and S2, under the rules of ledger version 7.
pub(super) fn create_network() -> Network {
    let mut network = Network::new(&["Mill", "Bakery"]);
    network.ledger_version = 7;
    network.issue_document(0, 1, "S1", build_invoice(60, 40));
    network.issue_document(0, 1, "S2", build_invoice(40, 41));
    network
}

pub(super) fn build_restore(lift_index: u8, units: i64) -> Operation {
    let Operation::Reserve(reserve) = build_reserve(lift_index, units) else { unreachable!() };
    Operation::Reserve(Reserve { direction: Direction::Restore, ..reserve })
}

/// Cancels 90 and restores 20.
fn append_lifts(network: &mut Network) {
    network.append_lift(0, 1, 1, 90);
    network.append_entry(1, 0, build_restore(2, 20)).unwrap();
    network.append_entry(0, 1, build_settle(2, true)).unwrap();
}

pub(super) fn submit_document(network: &mut Network, issuer: usize, body: DocumentBody) -> Result<(), Rejection> {
    let number = format!("D{}", network.get_state(1).head.entry_count);
    network.append_entry(issuer, 1 - issuer, Operation::Document(Document { number, body }))
}

/// Returns `number remainder provisional` for each invoice of the first firm, newest first.
fn describe_coverage(network: &Network) -> Vec<String> {
    let snapshot = network.read_books(0).1;
    let list_page = |cursor| list_invoices(&snapshot, &Default::default(), &Default::default(), cursor, 1);
    read_all(&["number", "remainder", "provisional"], list_page)
}

/// Returns the verified counterparty statement of the first firm, and `kind amount balance` for each movement.
pub(super) fn describe_statement(network: &Network, period: Period) -> (Value, Vec<String>) {
    let text = network.write_statement(0, COUNTERPARTY, period, Format::Json);
    verify_statement(Cursor::new(&text)).unwrap();
    let statement: Value = serde_json::from_str(&text).unwrap();
    let movements = statement["movements"].as_array().unwrap().iter();
    let lines = movements.map(|movement| join_fields(movement, &["kind", "amount", "balance"])).collect();
    (statement, lines)
}

/// Returns the sums of the set-offs in the notices, the set-off statement, the journal and the feed.
fn sum_final_set_offs(network: &Network) -> [Amount; 4] {
    let parse_amount = |value: &Value| value.as_str().unwrap().parse::<Amount>().unwrap();
    let [notices, set_offs] = [ALL_NOTICES, ALL_SET_OFFS]
        .map(|scope| parse_amount(&network.read_statement(scope, Period::default())["totals"]["receivables"]));
    let (ledger, snapshot) = network.read_books(0);
    let feed = json!(list_changes(&snapshot, &ledger, None, 100).unwrap());
    let movements = feed["items"].as_array().unwrap().iter().flat_map(|item| item["movements"].as_array().unwrap());
    let feed_sum =
        movements.filter(|movement| movement["kind"] != "invoice").map(|item| parse_amount(&item["amount"])).sum();
    [notices, set_offs, sum_postings(&network.write_journal(Period::default()), "set-offs"), feed_sum]
}

fn read_cleared_amount(network: &Network) -> Amount {
    list_cleared(&network.read_books(0).1, "EUR", Interval::Day, Period::default(), None, 1).unwrap().cleared
}

#[test]
fn provisional_amount_covers_invoices_and_is_in_no_final_report_until_an_entry_finalizes_it() {
    type Finalization = fn(&mut Network) -> Result<(), Rejection>;
    let finalizations: [Finalization; 3] = [
        |network| network.append_entry(0, 1, Operation::SetOff { through_sequence: 0 }),
        |network| submit_document(network, 1, DocumentBody::Finalize),
        |network| submit_document(network, 1, build_hold(30, HoldReason::Payment, &["S2"])),
    ];
    for finalize in finalizations {
        let mut network = create_network();
        append_lifts(&mut network);
        assert_eq!(describe_coverage(&network), ["S2 40.00 10.00", "S1 60.00 60.00"]);
        assert_eq!((sum_final_set_offs(&network), read_cleared_amount(&network)), ([Amount::ZERO; 4], Amount(7_000)));

        network.advance_days(1);
        finalize(&mut network).unwrap();
        assert_eq!(describe_coverage(&network), ["S2 30.00 0.00", "S1 0.00 0.00"]);
        assert_eq!((sum_final_set_offs(&network), read_cleared_amount(&network)), ([Amount(7_000); 4], Amount(7_000)));
        let rows = export_days(&network, &mut SetOffExports::default(), [1, 2, 3]);
        assert_eq!(rows, ["02 60.00 S1", "02 10.00 S2"]);

        let [(first_day, first_lines), (second_day, second_lines)] =
            [1, 2].map(|day| describe_statement(&network, build_period(day, day)));
        assert_eq!(first_lines[2..], ["provisional_set_off 90.00 10.00", "restore 20.00 30.00"]);
        assert_eq!(second_lines, ["set_off 70.00 30.00"]);
        let describe_totals =
            |day: &Value| join_fields(&day["totals"], &["opening", "set_offs", "closing", "provisional"]);
        assert_eq!([&first_day, &second_day].map(describe_totals), ["0.00 70.00 30.00 70.00", "30.00 0.00 30.00 0.00"]);
        assert!(second_day["movements"][0]["reference"].as_str().unwrap().starts_with("SO-"));
    }
}

#[test]
fn edges_that_span_days_are_listed_on_the_day_of_their_commit_without_a_row_each() {
    let mut network = create_network();
    (1..=3)
        .for_each(|lift_index| network.append_entry(0, 1, build_reserve(lift_index, 10 * lift_index as i64)).unwrap());
    network.append_entry(0, 1, build_settle(2, true)).unwrap();
    network.advance_days(1);
    network.append_lift(0, 1, 4, 5);
    network.append_entry(0, 1, build_settle(3, false)).unwrap();
    network.append_entry(0, 1, build_settle(1, true)).unwrap();
    let (statement, lines) = describe_statement(&network, build_period(2, 2));
    assert_eq!(lines, ["provisional_set_off 5.00 75.00", "provisional_set_off 10.00 65.00"]);
    assert_eq!(join_fields(&statement["totals"], &["opening", "closing", "provisional"]), "80.00 65.00 35.00");
    let Operation::Reserve(reserve) = build_reserve(1, 10) else { unreachable!() };
    assert_eq!(statement["movements"][1]["reference"], reserve.lift_id.to_string());

    let sql = "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM lift_days), (SELECT count(*) FROM changes)";
    let row_counts = network.read_books(0).1.connection.query_row(sql, [], |row| row.try_into());
    assert_eq!(row_counts.ok(), Some((0, 2, 1)));
}

#[test]
fn provisional_edges_are_dated_no_later_than_a_reset_of_the_date() {
    let mut network = create_network();
    let time = network.now;
    network.advance_days(3);
    append_lifts(&mut network);
    let wrong_time = network.now;
    for (issuer, now) in [(0, wrong_time.shift(-1)), (1, time)] {
        network.now = now;
        network.issue_document(
            issuer,
            1 - issuer,
            "date confirmation 1",
            DocumentBody::ConfirmDate { wrong_time, time },
        );
    }
    let [first_lines, later_lines] =
        [(1, 1), (2, 9)].map(|(from, to)| describe_statement(&network, build_period(from, to)).1);
    assert_eq!(first_lines[2..], ["provisional_set_off 90.00 10.00", "restore 20.00 30.00"]);
    assert_eq!(later_lines, [""; 0]);
}

#[test]
fn lift_without_corrections_is_final_at_once_under_its_id() {
    let mut network = create_network();
    submit_document(&mut network, 1, DocumentBody::Amend(vec![Setting::Corrections(false)])).unwrap();
    network.append_lift(0, 1, 1, 70);
    let (statement, lines) = describe_statement(&network, Period::default());
    assert_eq!((&lines[2..], sum_final_set_offs(&network)), (&["set_off 70.00 30.00".into()][..], [Amount(7_000); 4]));
    let [reference, notice] = ["reference", "notice"].map(|name| statement["movements"][2][name].as_str().unwrap());
    assert!(!reference.contains('-') && notice.starts_with("SO-"), "{reference} {notice}");
}

#[test]
fn provisional_amount_of_a_departed_peer_is_final_and_is_exported_once_if_the_peer_returns() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
    append_lifts(&mut network);
    network.advance_days(1);
    network.departures.insert(network.get_trustline_id(1), Time(network.now.0));
    assert_eq!(describe_coverage(&network), ["S2 30.00 0.00", "S1 0.00 0.00"]);
    assert_eq!(sum_final_set_offs(&network), [7_000, 7_000, 7_000, 0].map(Amount));
    let (statement, _) = describe_statement(&network, Period::default());
    assert!(statement["header"]["agreements"][0]["assumed_final_at"].is_string(), "{statement}");
    let assumed_rows = ["02 60.00 S1", "02 10.00 S2"];
    let files = [[1, 1, 3], [2, 2, 3], [3, 3, 4]].map(|days| export_days(&network, exports, days));
    assert_eq!(files, [&[][..], &assumed_rows, &[]]);

    network.departures.clear();
    assert_eq!(describe_coverage(&network), ["S2 40.00 10.00", "S1 60.00 60.00"]);
    network.advance_days(2);
    network.append_lift(0, 1, 3, 5);
    submit_document(&mut network, 0, DocumentBody::Finalize).unwrap();
    assert_eq!(
        export_days(&network, exports, [4, 4, 5]),
        ["04 60.00 S1", "04 15.00 S2", "04 -60.00 S1", "04 -10.00 S2"]
    );
    assert_eq!([[2, 2, 6], [5, 5, 6]].map(|days| export_days(&network, exports, days)), [&assumed_rows[..], &[]]);
    assert_eq!((sum_final_set_offs(&network), read_cleared_amount(&network)), ([Amount(7_500); 4], Amount(7_500)));
}

#[test]
fn repeat_of_a_stale_export_leaves_the_reversal_to_the_next_period() {
    let (mut network, exports) = (create_network(), &mut SetOffExports::default());
    append_lifts(&mut network);
    network.advance_days(1);
    network.departures.insert(network.get_trustline_id(1), Time(network.now.0));
    let stale = crate::LinkStatus { is_stale: true, ..Default::default() };
    let files =
        [[1, 2, 3], [3, 3, 4]].map(|days| request_export(&network, exports, days, stale.clone(), None).unwrap());
    let sum_assumed = |exports: &SetOffExports| -> Amount {
        exports.resolve_booked(BookedExports::All).unwrap().assumed_payments.iter().map(|payment| payment.amount).sum()
    };
    network.departures.clear();
    network.advance_days(2);
    submit_document(&mut network, 0, DocumentBody::Finalize).unwrap();
    assert_eq!([[3, 3, 5], [1, 2, 5]].map(|days| export_days(&network, exports, days)), [&files[1][..], &files[0]]);
    assert_eq!(sum_assumed(exports), Amount(7_000));
    assert_eq!((export_days(&network, exports, [4, 4, 5]).len(), sum_assumed(exports)), (4, Amount::ZERO));
}

#[test]
fn provisional_amounts_of_a_departed_peer_are_final_in_both_directions() {
    let mut network = create_network();
    network.append_lift(0, 1, 1, 100);
    network.issue_document(1, 0, "B1", build_invoice(50, 10));
    network.append_lift(1, 0, 2, 30);
    let state = &network.read_books(0).1.trustlines[0].record.state;
    assert!(Side::ALL.into_iter().all(|debtor| state.get_provisional_amount(debtor) > Amount::ZERO));
    network.departures.insert(network.get_trustline_id(1), Time(network.now.0));
    let rows = export_days(&network, &mut SetOffExports::default(), [1, 2, 3]);
    assert_eq!(rows, ["01 60.00 S1", "01 40.00 S2", "01 -30.00 B1"]);
}

/// Returns the rows that the first firm exports after `append_entries` and the peer's departure, for a log with the
/// rules of `ledger_version`. Its statement must verify.
fn export_departed_peer(ledger_version: u16, append_entries: fn(&mut Network)) -> Vec<String> {
    let mut network = Network::new(&["Mill", "Bakery"]);
    network.ledger_version = ledger_version;
    network.issue_document(0, 1, "S1", build_invoice(100, 40));
    network.append_lift(0, 1, 1, 100);
    append_entries(&mut network);
    network.departures.insert(network.get_trustline_id(1), Time(network.now.0));
    describe_statement(&network, Period::default());
    export_days(&network, &mut SetOffExports::default(), [1, 2, 3])
}

#[test]
fn log_of_version_10_assumes_the_finalization_of_one_direction() {
    let append_opposite_lift = |network: &mut Network| {
        network.issue_document(1, 0, "B1", build_invoice(50, 10));
        network.append_lift(1, 0, 2, 30);
    };
    let [old_rows, new_rows] = [10, 11].map(|version| export_departed_peer(version, append_opposite_lift));
    assert_eq!(new_rows, ["01 100.00 S1", "01 -30.00 B1"]);
    assert!(old_rows.len() == 1 && new_rows.contains(&old_rows[0]), "{old_rows:?}");
}

#[test]
fn assumed_finalization_has_the_rules_of_the_log() {
    let change_source = |network: &mut Network| {
        submit_document(network, 0, DocumentBody::Source { source: Source::Books, posted_through: None }).unwrap();
    };
    let finalize_after_change = |network: &mut Network| {
        submit_document(network, 0, DocumentBody::Source { source: Source::Books, posted_through: None }).unwrap();
        submit_document(network, 0, DocumentBody::Finalize).unwrap();
    };
    let assumed_rows = [10, 11].map(|version| export_departed_peer(version, change_source));
    assert_eq!(assumed_rows, [10, 11].map(|version| export_departed_peer(version, finalize_after_change)));
    assert_ne!(assumed_rows[0], assumed_rows[1]);
}
