//! Credits of a customer that may also pay the invoices of another one.

use super::*;
use crate::import::Firm;
use crate::import::fixture::{Mill, build_invoice};
use crate::report::receivables::Receivables;

/// The bakery owes 500 for the first of `numbers`, less `set_off_units`, and the deli 250 for the second. Returns the
/// units and the invoices of each part of a credit of the bakery. `+` marks one that waits for a missing invoice.
fn describe_parts(numbers: [&str; 2], set_off_units: i64, units: i64, text: &str) -> String {
    let mut mill = Mill::new();
    mill.network.issue_document(0, 1, numbers[0], build_invoice(500, 0));
    mill.network.issue_document(0, 2, numbers[1], build_invoice(250, 0));
    (set_off_units > 0).then(|| mill.append_lift(set_off_units));
    let (ledger, snapshot) = mill.network.read_books(0);
    let firm = Firm::new(&mill.view, Receivables { snapshot: &snapshot, ledger: &ledger });
    let statement = format!("Date;Name;Amount;Text\n2027-01-05;Bakery;{units};{text}\n");
    let items = parse_statement(statement.as_bytes(), &FormatOptions::default()).unwrap().items;
    let describe_part = |(_, part): (_, Attribution)| {
        let mark = if part.may_pay_unknown_invoice { "+" } else { "" };
        format!("{} [{}]{mark}", part.amount.0 / 100, part.invoices.join(" "))
    };
    Vec::from_iter(attribute_transactions(&firm, &items).unwrap().remove(0).into_iter().map(describe_part)).join(", ")
}

const PREFIXED_NUMBERS: [&str; 2] = ["INV-1041", "INV-1042"];
const BARE_NUMBERS: [&str; 2] = ["1041", "1042"];

#[test]
fn finds_the_invoice_of_another_customer() {
    for (numbers, set_off_units, units, text, expected) in [
        (PREFIXED_NUMBERS, 300, 450, "INV-1041 INV-1042", "450 [INV-1041], 250 [INV-1042]"),
        (PREFIXED_NUMBERS, 250, 500, "INV-1041 INV-1042", "500 [INV-1041], 250 [INV-1042]"),
        (PREFIXED_NUMBERS, 0, 400, "INV-1041 INV-1042", "400 [INV-1041], 250 [INV-1042]"),
        (PREFIXED_NUMBERS, 0, 750, "INV-1041/INV-1042", "500 [INV-1041], 250 [INV-1042]"),
        (PREFIXED_NUMBERS, 0, 750, "Invoices 1041 1042", "500 [INV-1041], 250 [INV-1042]"),
        (PREFIXED_NUMBERS, 0, 250, "Invoice 1042", "250 [INV-1042], 250 []"),
        (BARE_NUMBERS, 0, 750, "Invoices 1041 1042", "500 [1041], 250 [1042]"),
        (BARE_NUMBERS, 0, 600, "Invoices 1041 1042", "500 [1041], 250 [1042]"),
        (BARE_NUMBERS, 300, 450, "Invoices 1041 1042", "450 [1041], 250 [1042]"),
    ] {
        assert_eq!(describe_parts(numbers, set_off_units, units, text), expected, "{units} {text}");
    }
}

#[test]
fn takes_no_reference_of_the_payer_for_the_invoice_of_another_customer() {
    for (numbers, set_off_units, units, text, expected) in [
        (BARE_NUMBERS, 0, 500, "Invoice 1041 Ref 1042", "500 [1041]"),
        (BARE_NUMBERS, 0, 250, "Invoice 1041 Ref 1042", "250 [1041]"),
        (BARE_NUMBERS, 300, 500, "Invoice 1041 Ref 1042", "500 [1041]"),
        (BARE_NUMBERS, 0, 300, "Standing order 1042", "300 []"),
        (PREFIXED_NUMBERS, 0, 300, "Ref 1042", "300 []"),
        (["A-1041", "B-1041"], 0, 750, "Invoice 1041", "750 [A-1041]"),
    ] {
        assert_eq!(describe_parts(numbers, set_off_units, units, text), expected, "{units} {text}");
    }
}

#[test]
fn waits_only_for_a_number_that_is_like_an_invoice() {
    for (set_off_units, units, text, expected) in [
        (300, 450, "INV-1041 INV-1043", "450 [INV-1041]+"),
        (0, 700, "INV-1041 SRV-77001", "700 [INV-1041]+"),
        (0, 300, "INV-1043", "300 []+"),
        (0, 300, "Invoice 1043", "300 []+"),
        (0, 500, "INV-1041 INV-1043", "500 [INV-1041]"),
        (0, 300, "TX-7004", "300 []"),
        (0, 300, "Ref 1043", "300 []"),
    ] {
        assert_eq!(describe_parts(["INV-1041", "SRV-1042"], set_off_units, units, text), expected, "{units} {text}");
    }
}
