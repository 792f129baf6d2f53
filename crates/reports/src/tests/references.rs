//! The invoices, firms and notices that exports and histories name.

use jiff::civil::date;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentBody;

use super::exports::NAMES;
use super::fixture::*;
use super::notices::export_rows;
use crate::history::list_history;

/// Returns cell `column_index` of each row of an export with `query`.
fn export_column(network: &Network, query: &str, column_index: usize) -> Vec<String> {
    let rows = export_rows(network, &format!("{query}&allow_provisional=true")).unwrap();
    rows[1..].iter().map(|row| row.split(',').nth(column_index).unwrap().into()).collect()
}

#[test]
fn export_removes_only_a_year_that_separates_a_reused_number() {
    let invoices = [
        ("77", Some(2026), "77"),
        ("77 (2027)", Some(2027), "77"),
        ("77 (4012)", Some(2027), "77 (4012)"),
        ("77 (2025)", None, "77 (2025)"),
        ("78", Some(2027), "78"),
        ("78 (2027)", Some(2027), "78 (2027)"),
        ("79 (2027)", Some(2027), "79 (2027)"),
    ];
    for (creditor, debtor) in [(0, 1), (1, 0)] {
        let mut network = Network::new(&NAMES);
        for (number, year, _) in invoices {
            let issue_date = year.map(|year| to_protocol_date(date(year, 1, 1)));
            let body = DocumentBody::Invoice { amount: Amount(100), issue_date, due_date: None };
            network.issue_document(creditor, debtor, number, body);
        }
        network.append_lift(creditor, debtor, 1, invoices.len() as i64);
        assert_eq!(export_column(&network, "layout=xero", 4), invoices.map(|(.., expected)| expected));
    }
}

#[test]
fn sage_export_does_not_shorten_a_number_to_another_one() {
    let mut network = Network::new(&NAMES);
    let numbers = ["", "-1", "-2"].map(|suffix| "7".repeat(60) + suffix);
    numbers.iter().for_each(|number| network.issue_document(0, 1, number, build_invoice(1, 10)));
    network.append_lift(0, 1, 1, 3);
    let shorten_number = |suffix| format!("{}...{}{suffix}", "7".repeat(28), "7".repeat(27));
    let expected = [numbers[0].clone(), shorten_number("-1"), shorten_number("-2")];
    assert_eq!(export_column(&network, "layout=sage&clearing_account=1250", 6), expected);
}

#[test]
fn refund_from_a_supplier_does_not_make_it_a_customer() {
    let mut network = Network::new(&NAMES);
    network.issue_document(2, 0, "F1", build_invoice(100, 10));
    network.issue_document(2, 0, "P1", build_payment(110, &["F1"], None));
    network.issue_document(0, 2, "R1", build_payment(10, &[], None));
    network.issue_document(2, 0, "F2", build_invoice(60, 10));
    network.append_lift(2, 0, 1, 60);
    assert_eq!(export_column(&network, "layout=quickbooks", 6), ["", "Farm"]);
}

#[test]
fn history_of_a_refund_names_the_notice_of_the_earlier_lift() {
    let mut network = Network::new(&NAMES);
    network.issue_document(0, 1, "S1", build_invoice(100, 10));
    network.append_entry(0, 1, build_reserve(1, 100)).unwrap();
    network.issue_document(0, 1, "P1", build_payment(100, &["S1"], None));
    network.append_entry(0, 1, build_settle(1, true)).unwrap();
    network.advance_days(1);
    network.issue_document(1, 0, "R1", build_payment(100, &[], None));
    let (snapshot, id) = (network.read_books(0).1, network.get_trustline_id(1));
    let list_page = |cursor| list_history(&snapshot, id, 7, cursor, 10);
    let expected = ["payment R1 100.00".into(), format!("set_off SO-{:.12}-1 0.00", id.to_string())];
    assert_eq!(read_all(&["kind", "number", "remainder"], list_page), expected);
}
