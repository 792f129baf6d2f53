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
