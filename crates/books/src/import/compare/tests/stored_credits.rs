//! New invoices beside credit that names no invoice, with what bank statements say about that credit.

use super::*;

/// Returns a mill on which a payment of 200 that names no invoice has lowered invoice `INV-101` of 500.
fn create_mill_with_unnamed_payment() -> Mill {
    let mut mill = Mill::with_invoices("Bakery,INV-101,500");
    mill.issue_document("P-1", build_payment(200, &[], None));
    mill
}

#[test]
fn refuses_only_the_reduced_invoice_that_the_text_of_a_payment_names() {
    for (text, row, expected) in [
        ("Invoice INV-102", "INV-102,1000,700", "INV-102 unclear"),
        ("Invoice 102", "INV-102,1000,700", "INV-102 unclear"),
        ("Invoice INV-102", "INV-102,1000,1000", "INV-102 new"),
        ("Invoice INV-103", "INV-102,1000,700", "INV-102 new"),
        ("Standing order", "INV-102,1000,700", "INV-102 new"),
    ] {
        let mut mill = create_mill_with_unnamed_payment();
        mill.credits.texts.insert("P-1".into(), text.into());
        assert_eq!(mill.import_file(&build_export(&[row, "INV-101,500,300"]), "")[0], expected, "{text} {row}");
    }
}

#[test]
fn refuses_a_reduction_only_if_open_credits_and_a_recorded_payment_add_up_to_it() {
    for (open_units, expected) in [
        (&[][..], "INV-102 new"),
        (&[330], "INV-102 new"),
        (&[50, 500], "INV-102 new"),
        (&[130], "INV-102 unclear"),
        (&[100, 70, 30], "INV-102 unclear"),
    ] {
        let mut mill = create_mill_with_unnamed_payment();
        mill.credits.open_units = open_units.into();
        let export = build_export(&["INV-102,1000,670", "INV-101,500,300"]);
        assert_eq!(mill.import_file(&export, "")[0], expected, "{open_units:?}");
    }
}

#[test]
fn posts_an_invoice_without_a_total_that_follows_a_payment_on_an_omitted_invoice() {
    for (issue_date, rows, expected) in [
        ("2027-02-01", "", "INV-102 new"),
        ("2026-12-01", "", "INV-102 unclear"),
        ("2026-12-01", "Bakery,INV-101,,300", "INV-102 new"),
    ] {
        let mut mill = create_mill_with_unnamed_payment();
        let export = format!("counterparty,number,issue_date,open_amount\nBakery,INV-102,{issue_date},800\n{rows}");
        assert_eq!(mill.import_file(&export, "")[0], expected, "{issue_date} {rows}");
    }
}

/// Imports open items without totals, after a set-off that was never exported and a payment have closed `INV-101`.
/// Returns the result of the new invoice, and the messages.
fn import_after_unexported_set_off(query: &str) -> (String, String) {
    let mut mill = Mill::with_invoices("Bakery,INV-101,500");
    mill.append_lift(200);
    mill.issue_document("P-1", build_payment(300, &[], None));
    let export = "counterparty,number,issue_date,open_amount\nBakery,INV-102,2026-12-01,450";
    (mill.import_file(export, query).remove(0), mill.messages)
}

#[test]
fn posts_an_invoice_without_a_total_once_the_owner_confirms_that_a_set_off_invoice_is_closed() {
    for query in ["complete=true&release=true", BOOKED] {
        assert_eq!(import_after_unexported_set_off(query).0, "INV-102 new", "{query}");
    }
    for query in ["", "complete=true", "release=true"] {
        let (result, messages) = import_after_unexported_set_off(query);
        assert!(result == "INV-102 unclear" && messages.contains("--set-offs-booked"), "{query}: {result} {messages}");
    }
}

#[test]
#[should_panic(expected = "bug 2180")]
fn posts_an_invoice_without_a_total_beside_an_omitted_invoice_with_an_unexported_set_off() {
    assert_eq!(import_after_unexported_set_off("").0, "INV-102 new", "bug 2180");
}

/// Returns a document of the type `code`, of which all `units` are prepaid.
fn build_prepaid_ubl(code: u16, number: &str, units: i64) -> String {
    build_ubl(code, number, units, &[])
        .replace(">0</cbc:PrepaidAmount", &format!(">{units}</cbc:PrepaidAmount"))
        .replace(&format!(">{units}</cbc:PayableAmount"), ">0</cbc:PayableAmount")
}

#[test]
#[should_panic(expected = "bug 2181")]
fn refuses_only_the_fully_prepaid_e_invoice_that_the_text_of_a_payment_names() {
    for (text, code, expected) in [
        ("Invoice INV-102", 380, &["INV-102 unclear"][..]),
        ("Invoice INV-102", 381, &[]),
        ("Invoice INV-103", 380, &[]),
        ("Standing order", 380, &[]),
    ] {
        let mut mill = create_mill_with_unnamed_payment();
        mill.credits.texts.insert("P-1".into(), text.into());
        for _ in 0..2 {
            assert_eq!(
                mill.import_file(&build_prepaid_ubl(code, "INV-102", 200), ""),
                expected,
                "bug 2181: {text} {code}"
            );
            assert_eq!(mill.get_debts(), (300, 300));
        }
        if code == 380 {
            let day_book = "counterparty,number,amount,date\nBakery,INV-102,200,2026-12-20";
            assert_eq!(mill.import_file(day_book, ""), ["INV-102 unclear"], "{text}");
        }
    }
}

#[test]
#[should_panic(expected = "bug 2181")]
fn counts_an_unapplied_deposit_once_that_has_prepaid_all_of_an_e_invoice() {
    let mut mill = Mill::new();
    mill.issue_document("P-1", build_payment(200, &[], None));
    for _ in 0..2 {
        mill.import_file(&build_prepaid_ubl(380, "INV-102", 200), "");
        assert_eq!(mill.get_debts(), (0, 0), "bug 2181");
    }
}

#[test]
fn posts_no_fully_prepaid_e_invoice_for_an_equal_later_payment() {
    let mut mill = Mill::new();
    let files = [&build_ubl(380, "INV-101", 450, &[]), &build_ubl(380, "INV-102", 2000, &[])];
    let files = [files[0].as_str(), files[1], &build_prepaid_ubl(380, "INV-104", 450)];
    mill.import_files(&files, "");
    mill.issue_document("P-1", build_payment(450, &[], None));
    mill.import_files(&files, "");
    assert_eq!(mill.get_debts(), (2000, 2000));
}
