//! What remains of partly fixed bugs. Each test asserts the true debts, and is expected to fail.

use rustix::process::Signal;
use serde_json::json;

use super::files::get_date;
use super::fixture::Mill;
use super::returns::{confirm_returns, record_credits};
use crate::support::{wait_for_agreement, wait_until};

#[test]
#[should_panic(expected = "bug 2141")]
fn holds_an_announcement_beside_another_open_credit_of_about_its_amount() {
    let mill = Mill::launch_with_invoices(&[("INV-1041", 1000), ("INV-1042", 2000)]);
    assert_eq!(mill.issue_document(&mill.bakery, "announcement", "T-1", json!({"amount": "600"})), "new");
    assert_eq!(mill.import_rows(&[(19, 590, "INV-1041")]), "unmatched");
    assert_eq!(mill.get_debts(), (3000, 1810), "bug 2141: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 276")]
fn restores_a_refunded_credit_note_whose_debit_has_no_word_for_a_refund() {
    let mill = Mill::launch();
    assert_eq!(mill.issue_document(&mill.node, "credit_note", "CN-1", json!({"amount": "100"})), "new");
    mill.import_rows(&[(3, -100, "As agreed")]);
    confirm_returns(&mill);
    assert_eq!(mill.get_debts(), (1700, 1700), "bug 276: the refund is not booked");
}

/// Both credits exceed the first invoice, and the refund of their excess names one that nothing has lowered.
#[test]
#[should_panic(expected = "bug 2177")]
fn restores_a_refund_of_recent_payments_that_names_only_an_unpaid_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 100), ("INV-2", 2000), ("INV-3", 900)]);
    mill.import_rows(&[(1, 170, "INV-1"), (2, 180, "INV-1")]);
    mill.list_transfers().iter().for_each(|transfer| assert_eq!(mill.record_transfer(transfer, Some("record")), "new"));
    assert_eq!(mill.get_debts().0, 2650);
    mill.import_rows(&[(9, -250, "Refund INV-3")]);
    confirm_returns(&mill);
    assert_eq!(mill.get_debts().0, 2900, "bug 2177: the refund is not booked");
}

/// Returns the units that are held of the deli's invoice `number` of 300. A credit of the bakery has `units` and `text`,
/// and precedes that invoice if it `is_early`.
fn get_held_units_of_deli(number: &str, (units, text): (i64, &str), is_early: bool) -> i64 {
    let mill = Mill::launch_with_invoices(&[("1041", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    let import_credit = || assert_ne!(mill.import_rows(&[(1, units, text)]), "");
    is_early.then(import_credit);
    mill.node.post_invoice(trustline, number, "300").unwrap();
    (!is_early).then(import_credit);
    wait_until("the deli has all entries", || mill.node.get_trustline(trustline).unwrap().pending_count == 0);
    mill.node.get_trustline(trustline).unwrap().peer.held.0 / 100
}

/// The credit pays 200 of each invoice.
#[test]
#[should_panic(expected = "bug 2176")]
fn holds_the_partly_paid_invoice_of_another_customer_whose_number_has_only_digits() {
    let held_units = get_held_units_of_deli("1042", (400, "Invoices 1041 1042"), false);
    assert!(held_units >= 200, "bug 2176: {held_units} is held, expected at least 200");
}

#[test]
#[should_panic(expected = "bug 3219")]
fn holds_the_later_invoice_of_another_customer_whose_number_is_unlabelled_and_of_a_new_series() {
    assert_eq!(get_held_units_of_deli("SRV-77001", (300, "SRV-77001"), true), 300, "bug 3219: paid debt is clearable");
}

#[test]
fn restore_keeps_the_hold_of_a_later_credit_after_the_known_one_is_dismissed_again() {
    let mut mill = Mill::launch_with_invoices(&[("INV-1001", 500), ("INV-1002", 300), ("INV-1003", 2000)]);
    assert_eq!(mill.import_rows(&[(3, 450, "thanks")]), "unmatched");
    let (backup, known_transfer) = (mill.write_backup(), mill.list_transfers().remove(0));
    let header = "value_date,counterparty,amount,reference,status";
    let statement = format!("{header}\n{},Corner Bakery,600,INV-1001,unclear", get_date(6));
    assert_eq!(mill.import_file(&statement), "unmatched");
    assert_eq!(mill.resolve_transfer(&known_transfer, "dismiss"), "new");
    wait_until("only the later credit is held", || mill.get_debts() == (2800, 2200));
    mill.restore_backup(&backup, "");
    mill.get_debts();
    // The answer to an import follows a review.
    mill.import_rows(&[(3, 450, "thanks")]);
    assert_eq!(mill.resolve_transfer(&known_transfer, "dismiss"), "new");
    mill.import_rows(&[(3, 450, "thanks")]);
    assert_eq!(mill.get_debts(), (2800, 2200), "bug 662: paid debt is clearable");
}

/// The payments have no note of their row, like those of an earlier build, and the store lacks that row.
#[test]
#[should_panic(expected = "bug 665")]
fn books_no_row_again_whose_parts_have_no_note() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500), ("INV-1002", 300), ("INV-1003", 2000)]);
    for (amount, invoice) in [("500", "INV-1001"), ("200", "INV-1002")] {
        let fields = json!({"amount": amount, "invoices": [invoice], "value_date": get_date(3).to_string()});
        assert_eq!(mill.type_payment(&format!("P-{amount}"), fields), "new");
    }
    mill.node.post_invoice(mill.trustline, "INV-1004", "700").unwrap();
    mill.import_rows(&[(3, 700, "INV-1004")]);
    assert_eq!(mill.get_debts().0, 2800, "bug 665: money is booked twice");
}

#[test]
#[should_panic(expected = "bug 2118")]
fn books_a_refund_once_that_both_firms_queue_while_they_are_disconnected() {
    let mut mill = Mill::launch_with_invoices(&[("INV-100", 1000), ("INV-101", 500)]);
    mill.import_rows(&[(2, 600, "INV-101")]);
    record_credits(&mill);
    mill.import_rows(&[(12, -100, "Refund overpayment INV-101")]);
    assert_eq!(mill.get_debts().0, 900);
    mill.stop_bakery();
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    mill.node.stop(Signal::TERM);
    mill.bakery.start();
    mill.issue_document(&mill.bakery, "payment", "R-1", json!({"amount": "100", "value_date": get_date(13)}));
    mill.node.start();
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    assert_eq!(mill.get_debts().0, 1000, "bug 2118: the refund is booked twice");
}
