//! Payments that follow an import's hold, and receipts that a later file corrects.

use super::*;
use crate::report::notices::format_number_prefix;

/// Returns a Sage day book, whose `rows` have a transaction number, a type, a date, a reference and an amount.
pub(super) fn build_sage_day_book(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Bakery,{row},0\n")).collect();
    format!("Account Reference,No,Type,Date,Reference,Net Amount,Tax Amount\n{rows}")
}

pub(super) fn advance_days(mill: &mut Mill, day_count: i32) {
    mill.network.advance_days(day_count as _);
    mill.view.today = crate::calendar::to_civil_date(mill.network.now.get_date());
}

/// Records a payment whose value date is `age_days` ago.
pub(super) fn issue_dated_payment(mill: &mut Mill, units: i64, invoices: &[&str], age_days: i64) {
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

/// Returns a Sage audit trail, whose `rows` also have a paid flag and a paid amount.
pub(super) fn build_audit_trail(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Bakery,4000,0,{row}\n")).collect();
    format!("Account,Nominal,Tax,No,Type,Date,Ref,Net,Paid,Amount Paid\n{rows}")
}

#[test]
fn holds_an_allocated_receipt_whose_invoice_the_file_lacks() {
    for (receipt, paid_units, expected_units) in
        [("1000,Y,1000", 0, 300), ("1100,N,1000", 0, 200), ("1000,Y,1000", 1000, 300)]
    {
        let mut mill = Mill::new();
        mill.import_file(&build_audit_trail(&["1,SI,20/11/2026,1,1000,N,0", "2,SI,20/12/2026,2,300,N,0"]), "");
        if paid_units > 0 {
            mill.issue_document("P-1", build_payment(paid_units, &["1"], None));
        }
        let file = build_audit_trail(&["2,SI,20/12/2026,2,300,N,0", &format!("3,SR,27/12/2026,CHQ,{receipt}")]);
        for _ in 0..2 {
            mill.import_file(&file, "");
            assert_eq!(mill.get_debts(), (1300 - paid_units, expected_units), "{receipt} {paid_units}");
        }
    }
}

#[test]
fn posts_a_first_audit_trail_whose_receipt_has_paid_an_earlier_invoice() {
    let file = build_audit_trail(&["2,SI,20/12/2026,2,300,N,0", "3,SR,27/12/2026,CHQ,1000,Y,1000"]);
    let mut mill = Mill::new();
    for _ in 0..2 {
        mill.import_file(&file, "");
        assert_eq!(mill.get_debts(), (300, 300));
    }
}

#[test]
fn holds_an_allocated_receipt_beside_an_invoice_that_a_later_receipt_has_paid() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.import_file(&build_audit_trail(&["2,SI,20/12/2026,2,300,Y,300", "3,SR,27/12/2026,CHQ,1000,Y,1000"]), "");
    assert_eq!(mill.get_debts(), (1000, 0), "bug 253: paid debt is clearable");
}

#[test]
fn takes_the_payment_of_an_allocated_receipt_for_no_other_one() {
    let mut mill = Mill::new();
    mill.import_file(&build_audit_trail(&["1,SI,07/12/2026,1,1000,N,0"]), "");
    issue_dated_payment(&mut mill, 300, &["1"], 8);
    let rows = ["1,SI,07/12/2026,1,1000,N,300", "2,SR,24/12/2026,1,300,Y,300", "3,SA,31/12/2026,BACS,300,N,0"];
    for query in ["", "", "release=true"] {
        mill.import_file(&build_audit_trail(&rows), query);
        assert_eq!(mill.get_debts(), (700, 400), "{query}");
    }
    mill.issue_document("P-2", build_payment(300, &["1"], None));
    mill.import_file(&build_audit_trail(&rows), "");
    assert_eq!(mill.get_debts(), (400, 400));
}

/// Returns a mill with an invoice of 1,000, a credit note `Returns` of 150, and a refused second one of `units`.
fn create_mill_with_repeated_reference(units: i64) -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.import_file(&build_sage_day_book(&["2,SC,26/12/2026,Returns,150"]), "");
    mill.import_file(&build_sage_day_book(&[&format!("3,SC,30/12/2026,Returns,{units}")]), "");
    mill
}

#[test]
fn holds_all_of_a_second_credit_note_with_the_same_reference() {
    for units in [100, 150, 200] {
        let mut mill = create_mill_with_repeated_reference(units);
        assert_eq!(mill.get_debts(), (850, 850 - units));
        assert!(mill.messages.contains("\"Returns 2026-12-30\""), "{}", mill.messages);
        mill.issue_document("Returns 2026-12-30", build_credit_note(units, Some("1")));
        assert_eq!(mill.get_debts(), (850 - units, 850 - units));
    }
}

#[test]
#[should_panic(expected = "bug 381")]
fn ends_the_hold_of_a_refused_credit_note_that_is_issued_under_another_number() {
    let mut mill = create_mill_with_repeated_reference(100);
    mill.issue_document("Returns 2", build_credit_note(100, Some("1")));
    assert_eq!(mill.get_debts(), (750, 750), "bug 381: owed debt stays held");
}

#[test]
fn holds_a_receipt_that_quotes_a_notice() {
    for (amounts, expected_units) in [(&[300][..], 700), (&[100, 200], 700), (&[500], 200), (&[300, 100], 600)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.append_lift(300);
        let number = format_number_prefix(mill.network.get_trustline_id(1)) + "1";
        let rows: Vec<_> = amounts.iter().map(|units| format!("{units},SR,01/01/2027,{number},{units}")).collect();
        mill.import_file(&build_sage_day_book(&Vec::from_iter(rows.iter().map(String::as_str))), "");
        assert_eq!(mill.get_debts(), (700, expected_units), "{amounts:?}");
    }
}

#[test]
fn holds_a_smaller_receipt_that_quotes_a_notice_of_an_earlier_file() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.append_lift(300);
    let number = format_number_prefix(mill.network.get_trustline_id(1)) + "1";
    for units in [300, 100] {
        mill.import_file(&build_sage_day_book(&[&format!("{units},SR,01/01/2027,{number},{units}")]), "");
    }
    assert_eq!(mill.get_debts(), (700, 600), "bug 255: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 382")]
fn holds_no_later_invoice_for_a_receipt_whose_invoice_an_export_shows_as_paid() {
    let mut mill = Mill::new();
    mill.import_file(&build_sage_day_book(&["3,SR,22/12/2026,BACS,1000"]), "");
    mill.import_file(&build_export(&["1,1000,0", "2,800,800"]), "");
    assert_eq!(mill.get_debts(), (800, 800), "bug 382: owed debt is held");
}

#[test]
#[should_panic(expected = "bug 383")]
fn holds_nothing_for_an_overpayment_after_a_set_off_that_the_program_lacks() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,2000\nBakery,3,800");
    mill.append_lift(300);
    mill.issue_document("P-1", build_payment(1000, &["1"], None));
    mill.import_file(&build_export(&["1,1000,0", "2,2000,2000", "3,800,500"]), "");
    assert_eq!(mill.get_debts(), (2500, 2500), "bug 383: owed debt is held");
}

#[test]
#[should_panic(expected = "bug 384")]
fn holds_no_refused_credit_note_again_that_an_earlier_version_has_held() {
    let mut mill = Mill::new();
    mill.import_file(&build_export(&["1,1000,600"]), "");
    let number = format!("{}1 #2 150.00", crate::import::IMPORT_NUMBER_PREFIX);
    mill.issue_document(&number, build_hold(150, HoldReason::Unreconciled, &["1"]));
    mill.import_file("Type,Customer,Number,Amount\nCredit note,Bakery,C-1,150", "");
    assert_eq!(mill.get_debts(), (600, 450), "bug 384: the credit note is held twice");
}

/// Returns the debts after a file with an allocated receipt of 300 of `allocated_date`, and one on account of 31 December.
fn import_equal_receipts(payment_age_days: i64, allocated_date: &str) -> (i64, i64) {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    issue_dated_payment(&mut mill, 300, &["1"], payment_age_days);
    let allocated = format!("2,SR,{allocated_date},1,300,Y,300");
    mill.import_file(
        &build_audit_trail(&["1,SI,07/12/2026,1,1000,N,300", &allocated, "3,SA,31/12/2026,BACS,300,N,0"]),
        "",
    );
    mill.get_debts()
}

#[test]
fn takes_a_payment_for_the_allocated_one_of_two_receipts_of_one_day() {
    for payment_age_days in [1, 8] {
        assert_eq!(import_equal_receipts(payment_age_days, "31/12/2026"), (700, 400));
    }
}

#[test]
fn holds_an_allocated_receipt_whose_invoice_has_the_payment_of_an_unallocated_one() {
    assert_eq!(import_equal_receipts(1, "24/12/2026"), (700, 400), "bug 258: paid debt is clearable");
}
