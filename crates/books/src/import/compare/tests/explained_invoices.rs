//! Invoices that a file shows as paid by credit which the node has on another invoice.

use super::*;

/// Returns a mill whose payment of 500 lies on invoice 1, while an export has shown it on invoice 2.
fn build_explained_mill() -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,500\nBakery,3,500");
    mill.issue_document("P-1", build_payment(500, &[], None));
    mill.import_file(&build_export(&["1,1000,1000", "2,500,0"]), "");
    assert_eq!(mill.get_debts(), (1500, 1500));
    mill
}

#[test]
fn holds_nothing_of_an_explained_invoice_that_a_later_export_has_shown_as_open() {
    for (rows, query) in [
        (&["1,1000,500", "2,500,500"][..], ""),
        (&["1,1000,1000", "2,500,500", "3,500,0"], ""),
        (&["1,1000,1000", "2,500,500"], "release=true"),
        (&["2,500,500"], "release=true"),
    ] {
        let mut mill = build_explained_mill();
        mill.import_file(&build_export(rows), query);
        mill.import_file(&build_export(rows), query);
        assert!(mill.documents.is_empty(), "{rows:?}");
        mill.import_file(&build_export(&[if rows.len() == 3 { rows[0] } else { "1,1000,500" }]), "");
        assert_eq!(mill.get_debts(), (1500, 1500), "{rows:?}");
    }
}

#[test]
fn keeps_an_explained_invoice_paid_after_an_export_that_may_be_older() {
    for rows in [&["1,1000,1000", "2,500,500"][..], &["2,500,500"]] {
        let mut mill = build_explained_mill();
        mill.import_file(&build_export(rows), "");
        mill.import_file(&build_export(&["1,1000,500"]), "");
        assert_eq!(mill.get_debts(), (1500, 1000), "{rows:?}");
    }
}

#[test]
fn counts_credit_once_that_explains_a_reopened_invoice_again() {
    let mut mill = build_explained_mill();
    for _ in 0..2 {
        mill.import_file(&build_export(&["1,1000,500", "2,500,500"]), "release=true");
        mill.import_file(&build_export(&["1,1000,500"]), "");
        assert_eq!(mill.get_debts(), (1500, 1500));
        mill.import_file(&build_export(&["1,1000,1000", "2,500,0"]), "");
        mill.import_file(&build_export(&["1,1000,500"]), "");
        assert_eq!(mill.get_debts(), (1500, 1000));
    }
}

/// Returns the debts after an export with `rows`. A credit note of 100 and payments of 1,200 and 400 name no invoice.
fn import_after_mixed_credit(rows: &[&str], query: &str) -> (i64, i64) {
    let mut mill = Mill::with_invoices("Bakery,1,1200\nBakery,2,1200\nBakery,3,1500");
    mill.issue_document("C-1", build_credit_note(100, None));
    mill.issue_document("P-1", build_payment(1200, &[], None));
    mill.import_file(&build_export(&["1,1200,1100", "2,1200,0"]), "");
    mill.issue_document("P-2", build_payment(400, &[], None));
    mill.import_file(&build_export(rows), query);
    mill.get_debts()
}

#[test]
fn holds_nothing_if_payments_and_a_credit_note_add_up_to_paid_and_partly_paid_invoices() {
    let rows = ["1,1200,1100", "3,1500,1100", "2,1200,0"];
    for (rows, query) in [(&rows[..], ""), (&rows[..2], ""), (&rows[..2], "complete=true")] {
        assert_eq!(import_after_mixed_credit(rows, query), (2200, 2200), "{rows:?} {query}");
    }
}

#[test]
fn holds_a_further_payment_beside_payments_and_a_credit_note_without_invoices() {
    for open_units in [1099, 1000, 700, 0] {
        let (_, clearable_units) =
            import_after_mixed_credit(&["1,1200,1100", &format!("3,1500,{open_units}"), "2,1200,0"], "");
        assert!(clearable_units <= 1100 + open_units, "{open_units}: {clearable_units}");
    }
}

/// Returns a mill after an export that omits invoice 1, which has a part of the payment that explains invoice 3.
fn import_without_credited_invoice() -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,300\nBakery,2,1000\nBakery,3,500");
    mill.issue_document("P-1", build_payment(500, &[], None));
    mill.import_file(&build_export(&["1,300,300", "2,1000,1000", "3,500,0"]), "");
    assert_eq!(mill.get_debts(), (1300, 1300));
    mill.import_file(&build_export(&["2,1000,1000"]), "");
    mill
}

#[test]
#[should_panic(expected = "bug 2123")]
fn holds_nothing_of_an_explained_invoice_whose_credit_lies_on_an_omitted_invoice() {
    assert_eq!(import_without_credited_invoice().get_debts(), (1300, 1300), "bug 2123: owed debt is held");
}

#[test]
fn suggests_no_payment_for_an_explained_invoice_whose_credit_may_lie_on_an_omitted_invoice() {
    let mut mill = import_without_credited_invoice();
    assert_eq!((&mill.commands, &mill.settlements), (&vec![], &vec![]));
    mill.import_file(&build_export(&["1,300,300", "2,1000,1000", "3,500,0"]), "release=true");
    assert_eq!(mill.get_debts(), (1300, 1300));
}

#[test]
fn counts_credit_once_that_has_closed_its_invoice() {
    for (rows, expected_units) in [(["1,300,0", "3,2000,2000"], 2000), (["1,300,300", "3,2000,2000"], 2300)] {
        let mut mill = Mill::with_invoices("Bakery,1,300\nBakery,2,300\nBakery,3,2000");
        mill.issue_document("P-1", build_payment(300, &[], None));
        mill.import_file(&build_export(&["1,300,300", "2,300,0", "3,2000,2000"]), "");
        mill.import_file(&build_export(&rows), "");
        assert_eq!(mill.get_debts(), (2300, expected_units), "{rows:?}");
    }
}
