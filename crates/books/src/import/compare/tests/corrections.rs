//! Payments that follow an import's hold, and receipts that a later file corrects.

use super::*;

/// Returns a Sage day book, whose `rows` have a transaction number, a type, a date, a reference and an amount.
fn build_sage_day_book(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Bakery,{row},0\n")).collect();
    format!("Account Reference,No,Type,Date,Reference,Net Amount,Tax Amount\n{rows}")
}

fn advance_days(mill: &mut Mill, day_count: i32) {
    mill.network.advance_days(day_count as _);
    mill.view.today = crate::calendar::to_civil_date(mill.network.now.get_date());
}

/// Records a payment whose value date is `age_days` ago.
fn issue_dated_payment(mill: &mut Mill, units: i64, invoices: &[&str], age_days: i64) {
    let date = crate::calendar::to_protocol_date(mill.view.today - jiff::Span::new().days(age_days));
    let (amount, invoices) = (Amount(units * 100), invoices.iter().map(|&number| number.into()).collect());
    let body = DocumentBody::DatedPayment { amount, invoices, announcement: None, value_date: date };
    mill.issue_document(&format!("P-{units}"), body);
}

#[test]
fn keeps_a_hold_beside_an_unnamed_payment_that_is_dated_after_it() {
    for (units, age_days, expected_units) in [(500, 1, 500), (500, 8, 1000), (200, 1, 1100), (200, 8, 1300)] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500\nBakery,3,500");
        let export = build_export(&["1,500,500", &format!("2,500,{}", 500 - units), "3,500,500"]);
        mill.import_file(&export, "");
        advance_days(&mut mill, 10);
        issue_dated_payment(&mut mill, units, &[], age_days);
        mill.import_file(&export, "");
        assert_eq!(mill.get_debts(), (1500 - units, expected_units), "{units} {age_days}");
    }
}

#[test]
fn keeps_the_date_of_a_hold_that_a_payment_has_lowered() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.import_file(&build_export(&["1,1000,600"]), "");
    advance_days(&mut mill, 20);
    issue_dated_payment(&mut mill, 100, &["1"], 20);
    advance_days(&mut mill, 3);
    issue_dated_payment(&mut mill, 250, &["1"], 1);
    assert_eq!(mill.get_debts(), (650, 350));
}

#[test]
fn ends_the_hold_of_a_receipt_after_the_payments_that_the_import_asks_for() {
    for (rows, payments) in [
        (&["1,SR,01/10/2026,CHQ,1000"][..], &[(1000, "1")][..]),
        (&["1,SR,30/12/2026,CHQ,1500"], &[(1000, "1"), (500, "2")]),
        (&["1,SR,01/10/2026,CHQ,200", "2,SR,02/10/2026,CHQ,1300"], &[(1000, "1"), (500, "2")]),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,500\nBakery,3,2000");
        mill.import_file(&build_sage_day_book(rows), "");
        let expected_units = mill.get_debts().1;
        for (units, invoice) in payments {
            mill.issue_document(&format!("P-{invoice}"), build_payment(*units, &[invoice], None));
            for query in ["", "release=true", ""] {
                assert_eq!(mill.get_debts().1, expected_units, "{rows:?} {invoice} {query}");
                mill.import_file(&build_sage_day_book(rows), query);
            }
            advance_days(&mut mill, 1);
        }
        assert_eq!(mill.get_debts(), (expected_units, expected_units), "{rows:?}");
    }
}

#[test]
fn holds_only_the_rest_of_a_receipt_that_exceeds_its_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.append_lift(300);
    mill.import_file(&build_sage_day_book(&["1,SR,30/12/2026,CHQ,1000"]), "");
    mill.issue_document("P-1", build_payment(700, &["1"], None));
    mill.import_file(&build_sage_day_book(&["2,SI,01/01/2027,2,2000"]), "");
    assert_eq!(mill.get_debts(), (2000, 1700));
}

#[test]
fn ends_the_hold_of_a_receipt_whose_bank_charge_is_credited() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,2000");
    mill.import_file(&build_sage_day_book(&["1,SR,30/12/2026,BACS,1000"]), "");
    issue_dated_payment(&mut mill, 990, &["1"], 2);
    mill.issue_document("C-1", build_credit_note(10, Some("1")));
    assert_eq!(mill.get_debts(), (2000, 2000));
}

#[test]
fn recognizes_a_corrected_receipt_by_its_transaction_number() {
    for (row, missing_units) in [
        ("3,SR,30/12/2026,BACS 1,500", 0),
        ("3,SR,29/12/2026,BACS,500", 0),
        ("4,SR,30/12/2026,BACS 1,500", 500),
        ("3,SR,30/12/2026,BACS 1,400", 400),
    ] {
        for paid_units in [500, 0] {
            let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,800");
            if paid_units > 0 {
                mill.issue_document("P-1", build_payment(paid_units, &["1"], None));
            }
            mill.import_file(&build_sage_day_book(&["3,SR,30/12/2026,BACS,500"]), "");
            for _ in 0..2 {
                mill.import_file(&build_sage_day_book(&[row]), "");
                assert_eq!(mill.get_debts(), (1800 - paid_units, 1300 - missing_units), "{row} {paid_units}");
            }
        }
    }
}

#[test]
fn prefers_the_sum_of_the_same_day_to_a_single_payment_of_another_day() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,500\nBakery,3,2000");
    issue_dated_payment(&mut mill, 1000, &["1"], 6);
    issue_dated_payment(&mut mill, 500, &["2"], 5);
    let rows = ["1,SR,26/12/2026,BACS,500", "2,SR,26/12/2026,BACS,500", "3,SR,30/12/2026,BACS,500"];
    mill.import_file(&build_sage_day_book(&rows), "");
    assert_eq!(mill.get_debts(), (2000, 2000));
}

#[test]
fn posts_an_invoice_that_an_earlier_file_had_with_a_total_of_zero() {
    let mut mill = Mill::new();
    for row in ["1,0,0,,,2026-12-30", "1,500,500,,,2026-12-30"] {
        mill.import_file(&build_export(&[row]).replace(",Type\n", ",Type,InvoiceDate\n"), "");
    }
    assert_eq!(mill.get_debts(), (500, 500));
}
