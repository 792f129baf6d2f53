//! What remains of partly fixed bugs. Each test asserts the true debts, and is expected to fail.

use super::corrections::{advance_days, issue_dated_payment};
use super::receipts::build_day_book;
use super::*;

const ITEM_HEADER: &str = "customer,number,date,total,open amount";

/// Returns a mill with invoices of 500, 300 and 2,000, and an announcement that names `invoices` for each of `amounts`.
fn create_mill_with_announcements(amounts: &[i64], invoices: &[&str]) -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,2000");
    for &units in amounts {
        mill.network.issue_document(1, 0, &format!("T-{units}"), build_hold(units, HoldReason::Payment, invoices));
        mill.reconcile_holds();
    }
    assert_eq!(mill.get_debts(), (2800, 2800 - amounts.iter().sum::<i64>()));
    mill
}

/// Returns a mill with invoices of 1,000 and 300. An export has shown 200 of the first as paid.
fn create_mill_with_hold() -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,300");
    assert_eq!(mill.import_file(&build_export(&["1,1000,800"]), ""), ["1 held 200.00"]);
    mill
}

#[test]
#[should_panic(expected = "bug 267")]
fn holds_an_announcement_beside_another_payment_of_about_its_amount() {
    let mut mill = create_mill_with_announcements(&[500], &[]);
    issue_dated_payment(&mut mill, 490, &["1"], 0);
    assert_eq!(mill.get_debts(), (2310, 1810), "bug 267: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 267")]
fn holds_an_announcement_that_a_credit_note_cuts_after_45_days() {
    let mut mill = create_mill_with_announcements(&[500], &[]);
    advance_days(&mut mill, 46);
    mill.issue_document("C-1", build_credit_note(200, Some("1")));
    assert_eq!(mill.get_debts(), (2600, 2100), "bug 267: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 267")]
fn holds_the_excess_of_an_announcement_after_a_credit_note_on_its_named_invoice() {
    let mut mill = create_mill_with_announcements(&[500], &["1"]);
    mill.issue_document("C-1", build_credit_note(200, Some("1")));
    assert_eq!(mill.get_debts(), (2600, 2100), "bug 267: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 2147")]
fn holds_two_announcements_beside_another_payment_of_about_their_sum() {
    let mut mill = create_mill_with_announcements(&[450, 330], &[]);
    issue_dated_payment(&mut mill, 800, &["1", "2"], 0);
    assert_eq!(mill.get_debts(), (2000, 1220), "bug 2147: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 295")]
fn keeps_a_hold_beside_a_larger_payment_that_names_two_invoices() {
    let mut mill = create_mill_with_hold();
    issue_dated_payment(&mut mill, 700, &["2", "1"], 0);
    assert_eq!(mill.get_debts(), (600, 400), "bug 295: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 295")]
fn keeps_a_hold_beside_a_payment_that_exceeds_it_by_an_earlier_one() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    issue_dated_payment(&mut mill, 150, &["1"], 1);
    assert_eq!(mill.import_file(&build_export(&["1,1000,650"]), ""), ["1 held 200.00"]);
    issue_dated_payment(&mut mill, 350, &["1"], 0);
    assert_eq!(mill.get_debts(), (500, 300), "bug 295: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 237")]
fn keeps_a_hold_beside_a_later_smaller_payment_without_a_date() {
    let mut mill = create_mill_with_hold();
    advance_days(&mut mill, 8);
    mill.issue_document("P-1", build_payment(150, &["1"], None));
    assert_eq!(mill.get_debts(), (1150, 950), "bug 237: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 237")]
fn keeps_a_hold_beside_a_smaller_payment_that_is_dated_within_five_days() {
    let mut mill = create_mill_with_hold();
    advance_days(&mut mill, 3);
    issue_dated_payment(&mut mill, 150, &["1"], 0);
    assert_eq!(mill.get_debts(), (1150, 950), "bug 237: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 2142")]
fn keeps_a_hold_beside_a_larger_payment_without_a_date_that_names_two_invoices() {
    let mut mill = create_mill_with_hold();
    advance_days(&mut mill, 8);
    mill.issue_document("P-1", build_payment(700, &["2", "1"], None));
    assert_eq!(mill.get_debts(), (600, 400), "bug 2142: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 2144")]
fn holds_a_receipt_beside_a_larger_payment_without_a_date_or_invoices() {
    let mut mill = Mill::with_invoices("Bakery,1,3000");
    mill.issue_document("P-1", build_payment(1000, &[], None));
    mill.import_file(&(build_day_book(&["2026-12-30,R-1,200"]) + "Invoice,Bakery,,1,3000\n"), "");
    assert_eq!(mill.get_debts(), (2000, 1800), "bug 2144: paid debt is clearable");
}

/// The accounting program lacks `P-1`, which pays the first invoice.
#[test]
#[should_panic(expected = "bug 243")]
fn holds_an_invoice_that_other_money_than_an_equal_payment_without_invoices_has_paid() {
    let mut mill = Mill::with_invoices("Bakery,1,5000\nBakery,2,400");
    mill.issue_document("P-1", build_payment(400, &[], None));
    mill.import_file(&build_export(&["1,5000,5000", "2,400,0"]), "");
    assert_eq!(mill.get_debts(), (5000, 4600), "bug 243: paid debt is clearable");
}

/// The accounting program lacks `P-1`, and has two other payments of 600.
#[test]
#[should_panic(expected = "bug 2405")]
fn holds_other_payments_whose_sum_equals_a_combined_payment() {
    let mut mill = Mill::with_invoices("Bakery,1,2000\nBakery,2,2000");
    mill.issue_document("P-1", build_payment(1200, &["1", "2"], None));
    mill.import_file(&build_export(&["1,2000,1400", "2,2000,1400"]), "");
    assert_eq!(mill.get_debts(), (2800, 1600), "bug 2405: paid debt is clearable");
}

/// The export is net of a payment of 100, and not of the credit note.
#[test]
#[should_panic(expected = "bug 2404")]
fn holds_an_earlier_credit_note_beside_an_equal_deducted_payment() {
    let mut mill = Mill::new();
    assert_eq!(mill.import_file(&build_ubl(381, "C-1", 100, &["1"]), "")[0], "C-1 unclear");
    mill.import_file(&build_export(&["1,500,400"]), "");
    assert_eq!(mill.get_debts(), (400, 300), "bug 2404: credited debt is clearable");
}

/// `P-1` and a further 130 have paid the second invoice, and `P-2` the first.
#[test]
#[should_panic(expected = "bug 2174")]
fn counts_a_payment_once_that_a_new_invoice_is_net_of_together_with_unknown_money() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.issue_document("P-1", build_payment(200, &[], None));
    let results = mill.import_file(&build_export(&["1,1000,800", "2,600,270"]), "");
    mill.issue_document("P-2", build_payment(200, &["1"], None));
    // A refusal of the second invoice is also right.
    let expected_debt = if results.contains(&"2 unclear".into()) { 600 } else { 1070 };
    assert_eq!(mill.get_debts().0, expected_debt, "bug 2174: money is booked twice");
}

#[test]
#[should_panic(expected = "bug 482")]
fn posts_no_row_whose_remark_in_an_earlier_export_has_shown_a_direct_debit() {
    let (mut mill, row) = (Mill::new(), "Bakery,INV-101,2026-12-20,1000,1000");
    assert_eq!(
        mill.import_file(&format!("{ITEM_HEADER},note\n{row},Collected by direct debit"), ""),
        ["INV-101 unclear"]
    );
    mill.import_file(&format!("{ITEM_HEADER}\n{row}"), "");
    assert_eq!(mill.get_debts().1, 0, "bug 482: collected debt is clearable");
}

#[test]
#[should_panic(expected = "bug 482")]
fn posts_no_row_whose_assigned_e_invoice_has_another_prefix() {
    let mut mill = Mill::new();
    assert_eq!(mill.import_file(&build_ubl(393, "INV-101", 1000, &[]), ""), ["INV-101 unclear"]);
    mill.import_file(&format!("{ITEM_HEADER}\nBakery,101,2026-12-20,1000,1000"), "");
    assert_eq!(mill.get_debts().1, 0, "bug 482: assigned debt is clearable");
}

#[test]
#[should_panic(expected = "bug 483")]
fn holds_an_invoice_whose_correction_has_a_new_number_and_no_reference() {
    let mut mill = Mill::with_invoices("Bakery,INV-101,1000");
    mill.import_file(&build_ubl(384, "INV-102", 700, &[]), "");
    let clearable_units = mill.get_debts().1;
    assert!(clearable_units <= 700, "bug 483: {clearable_units} is clearable, expected at most 700");
}

#[test]
#[should_panic(expected = "bug 484")]
fn posts_no_paid_e_invoice_that_is_dated_after_the_last_invoice_of_a_complete_export() {
    let mut mill = Mill::new();
    mill.import_file(&format!("{ITEM_HEADER}\nBakery,INV-100,2026-12-19,450,450"), "complete=true");
    mill.import_file(&build_ubl(380, "INV-101", 500, &[]), "");
    assert_eq!(mill.get_debts().1, 450, "bug 484: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 485")]
fn holds_a_converted_invoice_whose_row_in_another_currency_is_paid() {
    let mut mill = Mill::with_invoices("Bakery,INV-101,1000");
    mill.import_file(&format!("{ITEM_HEADER},currency\nBakery,INV-101,2026-12-20,1100,0,USD"), "");
    assert_eq!(mill.get_debts(), (1000, 0), "bug 485: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 485")]
fn holds_an_invoice_whose_undated_open_row_has_a_customer_without_a_trustline() {
    let mut mill = Mill::with_invoices("Bakery,INV-101,1000");
    mill.import_file(&format!("{ITEM_HEADER}\nStranger,INV-101,,1000,1000"), "");
    assert_eq!(mill.get_debts(), (1000, 0), "bug 485: moved debt is clearable");
}

/// Release 0.3.0 has issued the hold for a receipt, whose day book is not imported again.
#[test]
#[should_panic(expected = "bug 663")]
fn moves_the_hold_of_an_earlier_release_without_a_repeat_of_its_day_book() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,2300");
    let number = format!("{}1 #4 400.00", crate::import::IMPORT_NUMBER_PREFIX);
    mill.issue_document(&number, build_hold(400, HoldReason::Receivable, &["1"]));
    assert_eq!(mill.get_debts(), (2800, 2400));
    mill.issue_document("P-1", build_payment(500, &["1"], None));
    assert_eq!(mill.get_debts(), (2300, 1900), "bug 663: paid debt is clearable");
}

/// The first payment has paid 200 of the second invoice, and `P-2` all of the first.
#[test]
#[should_panic(expected = "bug 2101")]
fn counts_a_payment_once_for_an_invoice_without_a_total_or_a_date() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    issue_dated_payment(&mut mill, 200, &[], 0);
    let results = mill.import_file("Customer,Number,Open Balance\nBakery,2,800", "complete=true");
    mill.issue_document("P-2", build_payment(500, &["1"], None));
    // A refusal of the second invoice is also right.
    let expected_debt = if results.contains(&"2 unclear".into()) { -200 } else { 800 };
    assert_eq!(mill.get_debts().0, expected_debt, "bug 2101: money is booked twice");
}

#[test]
#[should_panic(expected = "bug 491")]
fn posts_no_unnamed_credit_note_of_an_assigned_invoice_in_a_later_command() {
    let mut mill = Mill::with_invoices("Bakery,INV-100,450");
    assert_eq!(mill.import_file(&build_ubl(393, "INV-101", 1000, &[]), ""), ["INV-101 unclear"]);
    mill.import_file(&build_ubl(381, "CN-1", 300, &[]), "");
    assert_eq!(mill.get_debts().0, 450, "bug 491: other debt is lowered");
}

#[test]
#[should_panic(expected = "bug 494")]
fn holds_an_invoice_whose_e_invoice_is_reissued_to_a_customer_without_a_trustline() {
    let (mut mill, e_invoice) = (Mill::new(), build_ubl(380, "INV-101", 500, &[]));
    assert_eq!(mill.import_file(&e_invoice, ""), ["INV-101 new"]);
    mill.import_file(&e_invoice.replace("Bakery", "Stranger"), "");
    assert_eq!(mill.get_debts(), (500, 0), "bug 494: moved debt is clearable");
}

#[test]
#[should_panic(expected = "bug 495")]
fn holds_a_posted_correction_that_is_paid_under_the_number_of_its_original() {
    let mut mill = Mill::new();
    mill.import_file(&build_ubl(384, "INV-102", 700, &["INV-101"]), "");
    assert_eq!(mill.import_file(&build_export(&["INV-102,700,700"]), ""), ["INV-102 new"]);
    mill.import_file(&build_export(&["INV-101,700,0,Paid"]), "");
    assert_eq!(mill.get_debts(), (700, 0), "bug 495: paid debt is clearable");
}
