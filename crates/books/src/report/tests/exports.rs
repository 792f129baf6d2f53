//! Statements, their verification, and the journal. Firm 0 sells to firm 1 and buys from firm 2.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::process::Command;

use serde_json::{Value, json};
use sinbrook_protocol::Amount;

use super::fixture::*;
use crate::report::journal::write_journal;
use crate::report::period::Period;
use crate::report::statement::{Format, Verification, VerifyError, verify_statement};

const NAMES: [&str; 3] = ["Mill", "Bakery", "Farm"];

fn create_network(names: [&str; 3], first_number: &str) -> Network {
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

fn read_statement(network: &Network, scope: Scope, period: Period) -> Value {
    serde_json::from_str(&network.write_statement(0, scope, period, Format::Json)).unwrap()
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
    let statement = read_statement(&create_network(NAMES, "S1"), ALL_SET_OFFS, build_period(2, 2));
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
    let [first, second, third] = [1, 2, 3].map(|day| read_statement(&network, COUNTERPARTY, build_period(day, day)));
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
        for scope in [COUNTERPARTY, TRUSTLINE_SET_OFFS] {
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
    let network = create_network(NAMES, "S1");
    for scope in [COUNTERPARTY, ALL_SET_OFFS] {
        let statement = read_statement(&network, scope, Period::default());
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
    let statement = read_statement(&create_network(NAMES, "S1"), COUNTERPARTY, build_period(1, 2));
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
    let html = network.write_statement(0, COUNTERPARTY, Period::default(), Format::Html);
    assert!(html.contains("&lt;img src=x&gt;") && html.contains("=1+1&lt;b&gt;"));
    assert!(!html.contains("<img") && !html.contains("1<b>"));
    let csv = network.write_statement(0, COUNTERPARTY, Period::default(), Format::Csv);
    let records: Vec<_> = csv::Reader::from_reader(csv.as_bytes()).into_records().map(Result::unwrap).collect();
    let cells: Vec<_> = records.iter().flatten().collect();
    assert!(["'=1+1<b>", "'@SUM(A1)", "-10.00"].iter().all(|cell| cells.contains(cell)));
    assert!(!cells.iter().any(|cell| cell.starts_with(['=', '@'])));
}

/// Returns a network whose names and numbers look like journal syntax, and the journal of its first firm.
fn write_example_journal() -> (Network, String) {
    let name = "(A:b)  9 EUR ;\u{a0}\u{a0}x|y ";
    let network = create_network(["Mill", name, name], "date:1999-01-01 [1999-01-01]");
    let mut journal = Vec::new();
    write_journal(&network.read_books(0).1, Period::default(), &mut journal).unwrap();
    (network, String::from_utf8(journal).unwrap())
}

/// Returns `account=balance` for each account of the example journal, in sorted order.
fn list_expected_balances(network: &Network) -> Vec<String> {
    let build_row = |peer| {
        let id = network.get_trustline_id(peer).to_string();
        let name = "(A%3Ab) %209 EUR %3B%C2%A0%C2%A0x%7Cy%20";
        format!("assets:trustlines:{name} #{}={} EUR", &id[..8], network.get_debt(peer, 0))
    };
    let fixed = ["assets:bank=190.00 EUR", "expenses:purchases=525.00 EUR", "income:sales=-335.00 EUR"];
    let mut balances: Vec<_> = [1, 2].map(build_row).into_iter().chain(fixed.map(String::from)).collect();
    balances.sort();
    balances
}

#[test]
fn the_postings_of_the_journal_add_up_to_the_balances() {
    let (network, journal) = write_example_journal();
    let mut balances = BTreeMap::<&str, Amount>::new();
    for posting in journal.lines().filter_map(|line| line.strip_prefix("    ")) {
        let (account, rest) = posting.split_once("  ").unwrap();
        *balances.entry(account).or_default() += rest.split_once(" EUR").unwrap().0.parse().unwrap();
    }
    assert_eq!(balances.remove("assets:set-offs"), Some(Amount::ZERO));
    let balances: Vec<_> = balances.iter().map(|(account, amount)| format!("{account}={amount} EUR")).collect();
    assert_eq!(balances, list_expected_balances(&network));
}

#[test]
#[ignore = "needs hledger on the PATH; .ci/run runs it"]
fn hledger_accepts_the_journal_and_computes_the_same_balances() {
    let (network, journal) = write_example_journal();
    let path = network.firms[0].directory.path().join("books.journal");
    std::fs::write(&path, journal).unwrap();
    let run_hledger = |arguments: &str| {
        let output = Command::new("hledger").arg("-f").arg(&path).args(arguments.split(' ')).output();
        let output = output.expect("this test needs hledger on the PATH");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    run_hledger("check --strict ordereddates");
    let balances = run_hledger("balance --begin 2027-01-01 --no-total --format %(account)=%(total)");
    let mut balances: Vec<_> = balances.lines().collect();
    balances.sort();
    assert_eq!(balances, list_expected_balances(&network));
    assert_eq!(run_hledger("print --end 2027-01-02 desc:^Invoices.to").matches("2027-01-01").count(), 1);
}
