//! Lists, the feed, and catching up with a ledger that was replaced. Firm 0 trades with firms 1 and 2.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use serde_json::{Value, json};
use sinbrook_protocol::identity::Secret;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Outcome, Rejection, ReleaseTarget, Terms};
use sinbrook_protocol::lift::{Direction, ReservationStatus, Split, SplitEdge};
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::{Amount, LinkId};

use super::fixture::*;
use crate::attention::{NodeStatus, list_attention};
use crate::cleared::{Interval, list_cleared};
use crate::database::EntryId;
use crate::feed::list_changes;
use crate::history::list_history;
use crate::lists::{list_credits, list_holds, list_invoices};
use crate::period::Period;
use crate::{Cursor, LinkStatus, ReportError};

fn create_network() -> Network {
    let mut network = Network::new(&["Mill", "Bäckerei", "Farm"]);
    network.issue_document(0, 1, "S_1", build_invoice(100, 10));
    network.issue_document(2, 0, "F-1", build_invoice(500, 10));
    network.issue_document(0, 1, "S-2", build_invoice(200, 20));
    network.append_lift(0, 1, 1, 100);
    network.append_lift(2, 0, 1, 100);
    network
}

#[test]
fn filters_and_pages_invoices() {
    let network = create_network();
    let snapshot = network.read_books(0).1;
    for (query, expected) in [
        ("", "S-2 F-1 S_1"),
        ("direction=payable", "F-1"),
        ("status=unpaid", "S-2 F-1"),
        ("status=paid&direction=receivable", "S_1"),
        ("search=s_", "S_1"),
        ("search=%25", ""),
        ("search=B%C3%84CK", "S-2 S_1"),
        (&format!("trustline_id={}", network.get_trustline_id(1)), "S-2 S_1"),
    ] {
        let list = |cursor| list_invoices(&snapshot, &parse_query(query), &parse_query(query), cursor, 1);
        assert_eq!(read_all(&["number"], list).join(" "), expected, "{query}");
    }
}

#[test]
fn merges_pages_across_statuses_and_search_blocks() {
    let mut network = Network::new(&["Mill", "Bakery", "Farm"]);
    for index in 0..400 {
        network.issue_document(
            0,
            1 + usize::from(index % 3 == 0),
            &format!("N{index}"),
            build_invoice(1, index * 7 % 11),
        );
    }
    network.append_lift(0, 1, 1, 100);
    let snapshot = network.read_books(0).1;
    for search in ["", "n", "1", "37"] {
        let filter = parse_query(&format!("search={search}"));
        let list = |cursor| list_invoices(&snapshot, &filter, &Default::default(), cursor, 7);
        let numbers = (0..400).rev().map(|index| format!("N{index}"));
        let expected: Vec<_> = numbers.filter(|number| number.to_lowercase().contains(search)).collect();
        assert_eq!(read_all(&["number"], list), expected, "{search}");
    }
    network.issue_document(1, 0, "D1", build_hold(1, HoldReason::Dispute, &["N14"]));
    network.issue_document(2, 0, "D1", build_hold(2, HoldReason::Dispute, &["N15", "N33"]));
    let snapshot = network.read_books(0).1;
    let query = format!("status=held&search=n1&trustline_id={}", network.get_trustline_id(2));
    let list = |cursor| list_invoices(&snapshot, &parse_query(&query), &parse_query(&query), cursor, 7);
    assert_eq!(read_all(&["number"], list), ["N15"]);
}

#[test]
fn lists_credit_notes_and_payments_and_tells_credited_from_paid() {
    let mut network = create_network();
    let issue_date = Some(network.now.get_date());
    network.issue_document(
        2,
        0,
        "C1",
        DocumentBody::CreditNote { amount: Amount(50_000), invoice: Some("F-1".into()), issue_date },
    );
    network.issue_document(0, 1, "C2", build_credit_note(50, Some("S-2")));
    network.issue_document(0, 1, "P1", build_payment(160, &[], None));
    assert_eq!(network.describe_invoices(0), ["S_1 0.00 0.00 paid", "F-1 0.00 0.00 credited", "S-2 0.00 0.00 paid"]);
    let mut snapshot = network.read_books(0).1;
    snapshot.trustlines[1].account_code = Some("K-7".into());
    let read_list = |query| {
        let list = |cursor| list_credits(&snapshot, &parse_query(query), &parse_query(query), cursor, 1);
        read_all(&["kind", "number", "date", "unapplied", "account_code"], list)
    };
    let expected =
        ["payment P1 null 10.00 null", "credit_note C2 null 0.00 null", "credit_note C1 2027-01-01 100.00 K-7"];
    assert_eq!(read_list(""), expected);
    assert_eq!(read_list("kind=credit_note"), expected[1..]);
    assert_eq!(read_list("search=p1"), expected[..1]);
    assert_eq!(read_list("search=k-7"), expected[2..]);
}

#[test]
fn both_firms_see_the_history_of_a_document() {
    let mut network = create_network();
    network.issue_document(1, 0, "D1", build_hold(30, HoldReason::Dispute, &["S-2"]));
    network.issue_document(1, 0, "D1", DocumentBody::Release(ReleaseTarget::Hold));
    (2..5).for_each(|lift_index| network.append_lift(0, 1, lift_index, 10));
    network.issue_document(0, 1, "P1", build_payment(175, &[], None));
    network.issue_document(0, 1, "S-3", build_invoice(2, 20));
    let id = network.get_trustline_id(1);
    for snapshot in [0, 1].map(|firm| network.read_books(firm).1) {
        let read_history = |number: &str| {
            let sql = "SELECT id FROM items WHERE number = ?";
            let entry = EntryId(snapshot.connection.query_row(sql, [number], |row| row.get(0)).unwrap());
            let list = |cursor| list_history(&snapshot, id, entry.get_sequence(), cursor, 2);
            read_all(&["kind", "number", "amount", "remainder"], list)
        };
        let set_offs = format!("set_off SO-{:.12}-1 30.00 170.00", id.to_string());
        let expected = [
            "invoice S-2 200.00 200.00",
            "hold D1 30.00 null",
            "release D1 30.00 null",
            &set_offs,
            "payment P1 170.00 0.00",
        ];
        assert_eq!(read_history("S-2"), expected);
        assert_eq!(
            read_history("P1"),
            ["payment P1 175.00 175.00", "invoice S-2 170.00 5.00", "invoice S-3 2.00 3.00"]
        );
        assert!(matches!(list_history(&snapshot, id, 1, None, 1), Err(ReportError::UnknownDocument(1))));
    }
}

#[test]
fn lists_only_open_holds() {
    let mut network = create_network();
    network.issue_document(1, 0, "T1", build_hold(50, HoldReason::Payment, &[]));
    network.issue_document(1, 0, "T2", build_hold(60, HoldReason::Payment, &[]));
    network.issue_document(0, 2, "D1", build_hold(70, HoldReason::Dispute, &["F-1"]));
    network.issue_document(0, 1, "P1", build_payment(50, &[], Some("T1")));
    let snapshot = network.read_books(0).1;
    let list = |query, cursor| list_holds(&snapshot, &parse_query(query), &parse_query(query), cursor, 1);
    let fields = ["number", "reason", "direction", "amount"];
    assert_eq!(
        read_all(&fields, |cursor| list("", cursor)),
        ["D1 dispute payable 70.00", "T2 payment receivable 60.00"]
    );
    assert_eq!(json!(list("reason=payment", None).unwrap())["items"][0]["invoices"], json!(["S-2"]));
}

#[test]
fn sums_cleared_debt_by_interval() {
    let mut network = create_network();
    network.advance_days(1);
    network.append_lift(0, 1, 2, 7);
    network.advance_days(30);
    network.issue_document(1, 0, "B-1", build_invoice(3, 0));
    let snapshot = network.read_books(0).1;
    let list = |cursor| list_cleared(&snapshot, "EUR", Interval::Month, Period::default(), cursor, 1);
    let expected = ["2027-02-01T00:00:00Z 0.00 0.00 3.00", "2027-01-01T00:00:00Z 107.00 100.00 0.00"];
    assert_eq!(read_all(&["start", "receivable", "payable", "bilateral"], list), expected);
    let page = json!(list_cleared(&snapshot, "EUR", Interval::Day, build_period(2, 31), None, 1).unwrap());
    assert_eq!(page["total"], json!({"receivable": "7.00", "payable": "0.00", "bilateral": "0.00"}));
}

#[test]
fn set_offs_in_another_currency_are_in_no_total() {
    let mut network = Network::new(&["Mill", "Bakery", "Farm"]);
    for (peer, units) in [(1, 10), (2, 300)] {
        network.issue_document(0, peer, "S1", build_invoice(3 * units, 0));
        network.append_lift(0, peer, peer as u8, units);
        network.issue_document(peer, 0, "B1", build_invoice(5 * units, 0));
        network.append_lift(peer, 0, 10 + peer as u8, 3 * units);
    }
    network.advance_days(1);
    network.issue_document(0, 2, "S2", build_invoice(1, 0));
    network.append_lift(0, 2, 20, 1);
    let mut snapshot = network.read_books(0).1;
    snapshot.trustlines[1].record.state.parties.0.iter_mut().for_each(|party| party.profile.currency = "SEK".into());
    let list_days = |currency| {
        let list = |cursor| list_cleared(&snapshot, currency, Interval::Day, Period::default(), cursor, 1);
        read_all(&["receivable", "payable", "bilateral"], list)
    };
    assert_eq!(list_days("EUR"), ["10.00 30.00 20.00"]);
    assert_eq!(list_days("SEK"), ["1.00 0.00 0.00", "300.00 900.00 600.00"]);
    let is_refused = |currency, day| snapshot.check_set_off_currency(currency, build_period(day, day)).is_err();
    assert_eq!([is_refused("EUR", 2), is_refused("SEK", 1), is_refused("SEK", 2)], [true, true, false]);
}

fn read_feed(network: &Network, previous_page: &Value) -> Result<Value, ReportError> {
    let (ledger, snapshot) = network.read_books(0);
    let cursor = previous_page["next_cursor"].as_str().map(|cursor| cursor.parse().unwrap());
    list_changes(&snapshot, &ledger, cursor, 1_000).map(|page| json!(page))
}

#[test]
fn the_feed_continues_after_its_cursor_or_refuses_it() {
    let mut network = create_network();
    let first_page = read_feed(&network, &Value::Null).unwrap();
    assert_eq!(first_page["items"].as_array().unwrap().len(), 11);
    network.firms[0].projection.discard_if_damaged(network.read_books(0).1, &ReportError::Diverged);
    let empty_page = read_feed(&network, &first_page).unwrap();
    assert_eq!((&empty_page["items"], &empty_page["next_cursor"]), (&json!([]), &first_page["next_cursor"]));

    network.issue_document(0, 1, "P1", build_payment(50, &[], None));
    let second_page = read_feed(&network, &first_page).unwrap();
    assert_eq!(second_page["items"].as_array().unwrap().len(), 1);
    assert_eq!(second_page["items"][0]["movements"][0]["allocations"][0]["remainder"], "150.00");
    // This rebuild puts the payment before the entries of the second trustline, where the cursor would skip it.
    network.firms[0].projection.discard_if_damaged(network.read_books(0).1, &ReportError::Diverged);
    assert!(matches!(read_feed(&network, &first_page), Err(ReportError::CursorExpired)));
}

#[test]
fn feed_cursors_within_runs_of_entries_continue_exactly_and_are_checked() {
    let mut network = create_network();
    for (peer, invoice_count) in [(1, 200), (2, 1), (1, 3), (2, 130)] {
        for _ in 0..invoice_count {
            network.issue_document(0, peer, &format!("R{}", network.now.0), build_invoice(1, 10));
        }
        network.read_books(0);
    }
    let (whole_feed, (ledger, snapshot)) = (read_feed(&network, &Value::Null).unwrap(), network.read_books(0));
    assert_eq!(whole_feed["items"].as_array().unwrap().len(), 345);
    let mut cursor = None;
    for expected in whole_feed["items"].as_array().unwrap().chunks(16) {
        let page = list_changes(&snapshot, &ledger, cursor, 16).unwrap();
        assert_eq!((&json!(page)["items"], page.has_more), (&json!(expected), expected.len() == 16));
        let next @ Cursor(position, checksum) = page.next_cursor.parse().unwrap();
        for other in
            [Cursor(position, checksum ^ 1), Cursor(position + 1, checksum), Cursor(-position, checksum), Cursor::MAX]
        {
            assert!(matches!(list_changes(&snapshot, &ledger, Some(other), 16), Err(ReportError::CursorExpired)));
        }
        cursor = Some(next);
    }
    assert_eq!(whole_feed["next_cursor"], cursor.unwrap().to_string());
}

#[test]
fn the_books_follow_a_ledger_that_was_replaced() {
    let mut network = create_network();
    let all_invoices = network.describe_invoices(0);
    let mut replace_logs = |mut other: Network, expected: &[String]| {
        std::mem::swap(&mut network.firms[0], &mut other.firms[0]);
        assert_eq!(other.describe_invoices(0), expected);
        network = other;
    };
    replace_logs(Network::new(&["Mill", "Bäckerei", "Farm"]), &[]);
    replace_logs(create_network(), &all_invoices);
    replace_logs(Network::new(&["Mill"]), &[]);
    for numbers in [&["A"][..], &["B"], &["C", "D"]] {
        let mut other = Network::new(&["Mill", "Bäckerei"]);
        numbers.iter().for_each(|number| other.issue_document(0, 1, number, build_invoice(1, 0)));
        replace_logs(other, &numbers.iter().map(|number| format!("{number} 1.00 0.00 open")).collect::<Vec<_>>());
    }
}

#[test]
fn only_the_owner_can_read_the_books() {
    let network = create_network();
    let (directory, _connections) = (network.firms[0].directory.path(), network.read_books(0));
    assert!(directory.join("ledger.sqlite-books-wal").exists());
    for file in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        assert_eq!(file.metadata().unwrap().mode() & 0o077, 0, "{}", file.path().display());
    }
}

#[test]
fn books_that_overflow_the_write_buffer_equal_those_built_in_steps() {
    let mut network = Network::new(&["Mill", "Bakery"]);
    for index in 0..5_000 {
        network.issue_document(0, 1, &format!("N{index}"), build_invoice(2, index % 7));
        if index % 1_000 == 999 {
            network.append_lift(0, 1, (index / 1_000) as u8, 1_801);
            network.read_books(0);
        }
    }
    let read_invoices = || {
        let snapshot = network.read_books(0).1;
        let list = |cursor| list_invoices(&snapshot, &parse_query("search=n"), &Default::default(), cursor, 1_000);
        read_all(&["number", "remainder", "status"], list)
    };
    let expected = read_invoices();
    assert_eq!(expected.len(), 5_000);
    network.firms[0].projection.discard_if_damaged(network.read_books(0).1, &ReportError::Diverged);
    assert_eq!(read_invoices(), expected);
}

#[test]
fn corrupt_books_are_rebuilt() {
    let network = create_network();
    std::fs::write(network.firms[0].directory.path().join("ledger.sqlite-books"), [7; 8192]).unwrap();
    assert_eq!(network.describe_invoices(0).len(), 3);
}

#[test]
fn lists_what_needs_attention() {
    let mut network = create_network();
    network.append_entry(0, 1, build_reserve(2, 20)).unwrap();
    network.issue_document(0, 2, "D1", build_hold(70, HoldReason::Dispute, &[]));
    network.issue_document(
        0,
        1,
        "terms",
        DocumentBody::Limit(Terms { granted_limit: Amount(15_000), ..build_terms(None) }),
    );
    let (mut ledger, snapshot) = network.read_books(0);
    let now = snapshot.trustlines[0].record.state.booked_at + Duration::from_secs(60);
    let build_refusal = |number: &str, age_days: u32| {
        let document = Document { number: number.into(), body: build_invoice(9, 0) };
        let refused_at = now - Duration::from_hours(24) * age_days;
        Refusal { link: LinkId(0), document, rejection: Rejection::NotOpen, refused_at }
    };
    let build_edge =
        |link, outcome| Some(SplitEdge { link: LinkId(link), reserve_sequence: 5, settle_sequence: 6, outcome });
    let (secret, amount) = (Secret([1; 32]), Amount(100));
    let (upstream, downstream) = (build_edge(1, Outcome::Aborted), build_edge(0, Outcome::Committed(secret)));
    let split = Split { lift_id: secret.get_lift_id(), amount, detected_at: now, upstream, downstream };
    let refusals =
        [("expired", 31), ("S-2", 0), ("S-3", 0), ("S-4", 0)].map(|(number, age)| build_refusal(number, age));
    (ledger.refusals, ledger.splits) = (refusals.into(), vec![split]);
    ledger.refusals[3].document.body =
        DocumentBody::DatedPayment { amount, invoices: Vec::new(), announcement: None, value_date: now.get_date() };

    let build_reservation = |is_deadline_near| ReservationStatus {
        lift_id: Secret([2; 32]).get_lift_id(),
        link: LinkId(0),
        direction: Direction::Downstream,
        amount: Amount(2_000),
        age: Duration::from_secs(60),
        awaited_link: LinkId(1),
        time_to_deadline: Some(Duration::from_hours(48)),
        is_deadline_near,
    };
    let reservations = [true, false].map(build_reservation).into();
    let statuses = [
        LinkStatus { reservations, ..LinkStatus::default() },
        LinkStatus { is_offline: true, ..LinkStatus::default() },
    ];
    let read_list = |query, fields| {
        read_all(fields, |cursor| {
            list_attention(
                &ledger,
                &snapshot.trustlines,
                &statuses,
                NodeStatus { now, ..NodeStatus::default() },
                &parse_query(query),
                cursor,
                1,
            )
        })
    };
    let expected = [
        "split_lift Bäckerei",
        "deadline_near Bäckerei",
        "refused_document Bäckerei",
        "refused_document Bäckerei",
        "over_limit Bäckerei",
        "old_reservation Bäckerei",
        "held Farm",
        "peer_offline Farm",
    ];
    assert_eq!(read_list("", &["kind", "peer_name"]), expected);
    let [warning] = &read_list("kind=deadline_near", &["message"])[..] else { panic!("expected one warning") };
    assert!(warning.contains("It waits for Farm.") && warning.ends_with("is 2027-01-03 00:01 UTC."), "{warning}");
    assert_eq!(read_list("search=queued+payment", &["amount"]), ["1.00"]);
    assert_eq!(read_list("kind=over_limit", &["amount"]), ["50.00"]);
    assert_eq!(read_list("search=farm+was+not+cancelled", &["amount"]), ["1.00"]);
}

#[test]
fn lists_a_lift_that_a_payment_overtook_until_its_remainder_is_applied() {
    let mut network = create_network();
    network.append_entry(0, 1, build_reserve(2, 200)).unwrap();
    network.issue_document(0, 1, "P", build_payment(40, &["S-2"], None));
    network.append_entry(0, 1, build_settle(2, true)).unwrap();
    let list_rows = |network: &Network, query: &str| {
        let snapshot = network.read_books(0).1;
        let list = |cursor| list_credits(&snapshot, &parse_query(query), &parse_query(query), cursor, 1);
        read_all(&["kind", "direction", "amount", "unapplied"], list)
    };
    let (set_off, payment) = ("set_off receivable 200.00 40.00", "payment receivable 40.00 0.00");
    for (query, expected) in [
        ("", &[payment, set_off][..]),
        (&format!("trustline_id={}", network.get_trustline_id(1)), &[payment, set_off]),
        (&format!("trustline_id={}", network.get_trustline_id(2)), &[]),
        ("kind=set_off", &[set_off]),
        ("kind=payment", &[payment]),
    ] {
        assert_eq!(list_rows(&network, query), expected, "{query}");
    }
    network.issue_document(0, 1, "S-3", build_invoice(40, 30));
    assert_eq!(list_rows(&network, ""), [payment]);
}

#[test]
fn original_amount_of_a_hold_sums_all_its_invoices() {
    let mut network = create_network();
    network.issue_document(0, 1, "S-3", build_invoice(50, 30));
    network.issue_document(1, 0, "T", build_hold(250, HoldReason::Payment, &["S-2", "S-3"]));
    network.issue_document(0, 1, "C", build_credit_note(20, Some("S-3")));
    let snapshot = network.read_books(0).1;
    let list = |cursor| list_holds(&snapshot, &parse_query(""), &parse_query(""), cursor, 1);
    assert_eq!(read_all(&["amount", "original_amount"], list), ["230.00 250.00"]);
}
