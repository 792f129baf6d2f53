//! Statements and their verification. Firm 0 sells to firm 1 and buys from firm 2.

use std::io::Cursor;

use serde_json::{Value, json};
use sinbrook_protocol::Signer;

use super::fixture::*;
use crate::feed::list_changes;
use crate::period::Period;
use crate::statement::{Format, Verification, VerifyError, verify_statement};

pub const NAMES: [&str; 3] = ["Mill", "Bakery", "Farm"];

pub fn create_network(names: [&str; 3], first_number: &str) -> Network {
    let mut network = Network::new(&names);
    network.issue_document(0, 1, first_number, build_invoice(100, 10));
    network.issue_document(0, 1, "S2", build_invoice(200, 20));
    network.issue_document(2, 0, "F1", build_invoice(500, 10));
    network.append_lift(0, 1, 1, 60);
    network.append_lift(2, 0, 1, 60);
    network.advance_days(1);
    network.append_lift(0, 1, 2, 70);
    network.issue_document(1, 0, "B1", build_invoice(25, 10));
    network.append_lift(2, 0, 2, 70);
    network.issue_document(0, 1, "S3", build_invoice(40, 30));
    network.issue_document(0, 1, "C1", build_credit_note(5, Some("S3")));
    network.issue_document(0, 1, "P1", build_payment(50, &[], None));
    network.advance_days(1);
    network.issue_document(0, 1, "P2", build_payment(140, &[], None));
    network
}

fn verify_value(statement: &Value) -> Result<Verification, VerifyError> {
    verify_statement(Cursor::new(statement.to_string()))
}

fn describe_movements(statement: &Value) -> Vec<String> {
    let describe_movement = |movement: &Value| {
        let allocations = movement["allocations"].as_array().unwrap().iter();
        let allocations: Vec<_> =
            allocations.map(|line| join_fields(line, &["number", "applied", "remainder"])).collect();
        format!("{}: {}", join_fields(movement, &["kind", "amount"]), allocations.join(", "))
    };
    statement["movements"].as_array().unwrap().iter().map(describe_movement).collect()
}

#[test]
fn a_set_off_statement_names_the_invoices_on_both_sides() {
    let statement = create_network(NAMES, "S1").read_statement(ALL_SET_OFFS, build_period(2, 2));
    let expected = [
        "set_off 70.00: S1 40.00 0.00, S2 30.00 170.00",
        "set_off 70.00: F1 70.00 370.00",
        "bilateral_set_off 25.00: S2 25.00 145.00, B1 25.00 0.00",
    ];
    assert_eq!(describe_movements(&statement), expected);
    assert_eq!(statement["movements"][0]["reference"], statement["movements"][1]["reference"]);
    assert_eq!(statement["totals"], json!({"receivables": "70.00", "payables": "70.00", "bilateral": "25.00"}));
}

#[test]
fn a_counterparty_statement_reconciles_and_continues_the_previous_one() {
    let network = create_network(NAMES, "S1");
    let [first, second, third] = [1, 2, 3].map(|day| network.read_statement(COUNTERPARTY, build_period(day, day)));
    let names = ["opening", "invoices", "credit_notes", "payments", "set_offs", "closing"];
    assert_eq!(join_fields(&first["totals"], &names), "0.00 300.00 0.00 0.00 60.00 240.00");
    assert_eq!(join_fields(&second["totals"], &names), "240.00 15.00 5.00 50.00 70.00 130.00");
    assert_eq!(join_fields(&third["totals"], &names), "130.00 0.00 0.00 140.00 0.00 -10.00");
    assert_eq!(describe_movements(&third), ["payment 140.00: S2 95.00 0.00, S3 35.00 0.00"]);
    assert_eq!(third["movements"][0]["unapplied"], "10.00");
    assert_eq!(third["header"]["party"]["name"], "Mill");
    assert_eq!(third["header"]["agreements"][0]["entry_count"], 13);
}

#[test]
fn both_ends_write_the_same_bytes() {
    let network = create_network(NAMES, "S1");
    for format in [Format::Json, Format::Csv, Format::Html] {
        for scope in [COUNTERPARTY, TRUSTLINE_SET_OFFS, TRUSTLINE_NOTICES] {
            let [first, second] = [0, 1].map(|firm| network.write_statement(firm, scope, Period::default(), format));
            assert_eq!(first, second);
            assert!(first.contains("S2") && !first.contains("Farm"));
        }
    }
}

/// Returns the pointer to every string and number in `value`.
fn list_fields(path: &str, value: &Value) -> Vec<String> {
    match value {
        Value::Object(fields) => {
            fields.iter().flat_map(|(key, field)| list_fields(&format!("{path}/{key}"), field)).collect()
        }
        Value::Array(items) => {
            items.iter().enumerate().flat_map(|(index, item)| list_fields(&format!("{path}/{index}"), item)).collect()
        }
        Value::Null => Vec::new(),
        _ => vec![path.into()],
    }
}

#[test]
fn verification_fails_if_any_field_is_altered() {
    let mut network = create_network(NAMES, "S1");
    network.advance_days(1);
    for scope in [COUNTERPARTY, ALL_SET_OFFS, ALL_NOTICES] {
        let statement = network.read_statement(scope, Period::default());
        assert_eq!(verify_value(&statement).unwrap().totals, statement["totals"]);
        for path in list_fields("", &statement) {
            let mut altered = statement.clone();
            let field = altered.pointer_mut(&path).unwrap();
            *field = match field.as_str().map(str::to_owned) {
                Some(mut text) => {
                    let digit = if text.pop() == Some('1') { '2' } else { '1' };
                    format!("{text}{digit}").into()
                }
                None => (field.as_u64().unwrap() + 1).into(),
            };
            assert!(verify_value(&altered).is_err(), "{path} was altered");
        }
    }
}

#[test]
fn verification_names_what_is_wrong() {
    let statement = create_network(NAMES, "S1").read_statement(COUNTERPARTY, build_period(1, 2));
    let verify_altered = |alter: fn(&mut Value)| {
        let mut altered = statement.clone();
        alter(&mut altered);
        verify_value(&altered).unwrap_err()
    };
    assert_eq!(
        verify_altered(|statement| statement["totals"]["closing"] = "1.00".into()).to_string(),
        "the statement was altered: /totals/closing is \"1.00\", but the signed entries give \"130.00\""
    );
    let error = verify_altered(|statement| drop(statement["movements"].as_array_mut().unwrap().pop()));
    assert!(matches!(error, VerifyError::Altered { path, .. } if path == "/movements/8"));
    let error = verify_altered(|statement| statement["movements"].as_array_mut().unwrap().push(Value::Null));
    assert!(matches!(error, VerifyError::Altered { path, .. } if path == "/movements/9"));
    assert!(matches!(verify_altered(|statement| statement["note"] = "paid".into()), VerifyError::Syntax(_)));
    let error = verify_altered(|statement| statement["header"]["to"] = "2027-01-03".into());
    assert!(matches!(error, VerifyError::Altered { .. }));
    let error = verify_altered(|statement| drop(statement["evidence"][0]["entries"].as_array_mut().unwrap().pop()));
    assert!(error.to_string().contains("did not sign these 12 entries"), "{error}");
    assert!(matches!(verify_altered(|statement| statement["evidence"] = json!([])), VerifyError::NoEvidence));
    assert!(matches!(verify_statement(Cursor::new("<!doctype html>")), Err(VerifyError::Syntax(_))));
}

#[test]
fn text_stays_text_in_html_and_csv() {
    let network = create_network(["<img src=x>", "@SUM(A1)", "Farm"], "=1+1<b>");
    for scope in [COUNTERPARTY, ALL_NOTICES] {
        let html = network.write_statement(0, scope, Period::default(), Format::Html);
        assert!(html.contains("&#60;img src=x&#62;") && html.contains("=1+1&#60;b&#62;"));
        assert!(!html.contains("<img") && !html.contains("1<b>"));
    }
    let csv = network.write_statement(0, COUNTERPARTY, Period::default(), Format::Csv);
    let records: Vec<_> = csv::Reader::from_reader(csv.as_bytes()).into_records().map(Result::unwrap).collect();
    let cells: Vec<_> = records.iter().flatten().collect();
    assert!(["'=1+1<b>", "'@SUM(A1)", "-10.00"].iter().all(|cell| cells.contains(cell)));
    assert!(!cells.iter().any(|cell| cell.starts_with(['=', '@'])));
}

#[test]
fn csv_has_a_byte_order_mark_and_the_currency_and_period_in_every_row() {
    let csv = create_network(NAMES, "S1").write_statement(0, TRUSTLINE_SET_OFFS, build_period(1, 2), Format::Csv);
    assert!(csv.starts_with("\u{feff}row,date,"));
    assert_eq!(csv.lines().skip(1).filter(|row| row.contains(",EUR,2027-01-01,2027-01-02,")).count(), 12);
    assert_eq!(csv.lines().count(), 13);
}

#[test]
fn history_stays_as_it_was_when_the_peer_takes_this_firms_name() {
    let mut network = create_network(NAMES, "S1");
    let read_history = |network: &Network| {
        let [statement, notices] =
            [COUNTERPARTY, ALL_NOTICES].map(|scope| network.read_statement(scope, build_period(1, 3)));
        let (ledger, snapshot) = network.read_books(0);
        let changes = json!(list_changes(&snapshot, &ledger, None, 13).unwrap());
        let entries: Vec<_> = changes["items"].as_array().unwrap().iter().map(|change| &change["entry"]).collect();
        let journal = network.write_journal(build_period(1, 3));
        json!([statement["header"]["counterparty"], statement["movements"], notices["notices"], entries, journal])
    };
    let expected = read_history(&network);
    network.advance_days(1);
    network.rename_firm(1, 0, "Mill");
    network.issue_document(1, 0, "B2", build_invoice(1, 10));
    assert_eq!(read_history(&network), expected);

    let statement = network.read_statement(COUNTERPARTY, Period::default());
    verify_value(&statement).unwrap();
    let (invoice, key) = (
        statement["movements"].as_array().unwrap().last().unwrap(),
        network.firms[1].identity.get_public_key().to_string(),
    );
    assert_eq!(join_fields(invoice, &["creditor", "debtor", "creditor_key"]), format!("Mill Mill {key}"));
    let html = network.write_statement(0, COUNTERPARTY, Period::default(), Format::Html);
    assert!(html.contains("from Bakery to Mill<") && html.contains(&format!("from Mill (key {key:.8}) to Mill (key")));
}

/// The previous release wrote the file, after one firm had changed its name.
#[test]
fn a_statement_of_version_1_verifies() {
    let statement = include_str!("statement-version-1.json");
    assert_eq!(verify_statement(Cursor::new(statement)).unwrap().totals["closing"], "215.00");
    assert!(
        verify_statement(Cursor::new(statement.replace("\"reference\":\"S-1\"", "\"reference\":\"S-9\""))).is_err()
    );
}
