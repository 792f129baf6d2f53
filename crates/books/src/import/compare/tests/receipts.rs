//! Which receipts and later payments an import's hold stands for.

use super::*;

/// Returns a day book of the bakery's receipts, whose `rows` have a date, a number and an amount.
pub(super) fn build_day_book(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Payment,Bakery,{row}\n")).collect();
    format!("Type,Customer,Date,Number,Amount\n{rows}")
}

#[test]
fn adds_equal_receipts_with_different_numbers() {
    let long_number = "X".repeat(190);
    for (date, prefix) in [("", "R"), ("2026-12-20", "R"), ("", &long_number)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        for (suffix, expected_units) in [("-1", 800), ("-2", 600), (" 02", 600), ("-1", 600)] {
            mill.import_file(&build_day_book(&[&format!("{date},{prefix}{suffix},200")]), "");
            assert_eq!(mill.get_debts(), (1000, expected_units), "{date} {prefix}{suffix}");
        }
    }
}

#[test]
fn adds_equal_receipts_with_different_sage_transaction_numbers() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let header = "No,Type,Account Reference,Date,Reference,Net Amount,Tax Amount";
    for (transaction_number, expected_units) in [(101, 800), (102, 600), (101, 600)] {
        mill.import_file(&format!("{header}\n{transaction_number},SR,Bakery,13/12/2026,BACS,200,0\n"), "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{transaction_number}");
    }
}

/// Returns a mill with an invoice of 1,000, of which release 0.3.0 has held `units` without a note.
fn create_upgraded_mill(units: i64) -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let number = format!("{}1 #2 {units}.00", crate::import::IMPORT_NUMBER_PREFIX);
    mill.issue_document(&number, build_hold(units, HoldReason::Receivable, &["1"]));
    mill
}

#[test]
fn holds_no_receipt_again_that_an_earlier_release_has_held() {
    let [first, second, later] = ["2026-12-13,R-1,400", "2026-12-14,R-2,300", "2027-02-01,R-3,400"];
    for (held_units, day_books, expected_units) in [
        (400, &[&[first][..], &[first]][..], 600),
        (700, &[&[first, second]], 300),
        (700, &[&[second, first, "2026-12-15,R-3,50"]], 250),
        (300, &[&[first, second]], 300),
        (400, &[&[second], &[first]], 300),
        (400, &[&[first], &["2026-12-14,R-2,400"]], 200),
        (400, &[&[later]], 200),
        (400, &[&[",R-1,400"]], 200),
    ] {
        let mut mill = create_upgraded_mill(held_units);
        day_books.iter().for_each(|rows| drop(mill.import_file(&build_day_book(rows), "")));
        assert_eq!(mill.get_debts(), (1000, expected_units), "{held_units} {day_books:?}");
    }
}

#[test]
#[should_panic(expected = "bug 229")]
fn holds_no_undated_receipt_again_that_an_earlier_release_has_held() {
    let mut mill = create_upgraded_mill(400);
    mill.import_file(&build_day_book(&[",R-1,400"]), "");
    assert_eq!(mill.get_debts(), (1000, 600), "bug 229: the receipt is held twice");
}

/// Returns a mill with invoices of 500, 300 and 2,000. Release 0.3.0 has held `units` of the first two for the receipts
/// of `rows`, which are then imported again.
fn import_held_receipts(units: [i64; 2], rows: &[&str]) -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,2000");
    for (invoice, units) in ["1", "2"].into_iter().zip(units).filter(|(_, units)| *units > 0) {
        let number = format!("{}{invoice} #4 {units}.00", crate::import::IMPORT_NUMBER_PREFIX);
        mill.issue_document(&number, build_hold(units, HoldReason::Receivable, &[invoice]));
    }
    for _ in 0..2 {
        mill.import_file(&build_day_book(rows), "");
        mill.reconcile_holds();
        assert_eq!(mill.get_debts(), (2800, 2800 - units[0] - units[1]), "{rows:?}");
    }
    mill
}

#[test]
fn moves_the_hold_of_an_earlier_release_when_other_credit_pays_its_invoice() {
    for (units, rows) in
        [([400, 0], &["2026-12-13,R-1,400"][..]), ([450, 150], &["2026-12-13,R-1,250", "2026-12-14,R-2,350"])]
    {
        for (credit, debt) in [(build_payment(500, &["1"], None), 2300), (build_credit_note(150, Some("1")), 2650)] {
            let mut mill = import_held_receipts(units, rows);
            mill.issue_document("X-1", credit);
            mill.reconcile_holds();
            assert_eq!(mill.get_debts(), (debt, debt - units[0] - units[1]), "{rows:?}");
        }
    }
}

/// Returns the debts after the payment for `invoice` of a receipt of 400, which equals the hold of release 0.3.0.
fn record_held_receipt(invoice: &str) -> (i64, i64) {
    let mut mill = import_held_receipts([400, 0], &["2026-12-13,R-1,400"]);
    mill.issue_document("P-1", build_payment(400, &[invoice], None));
    mill.reconcile_holds();
    mill.get_debts()
}

#[test]
fn keeps_the_hold_of_an_earlier_release_until_a_payment_names_its_invoice() {
    // The hold is for 400 that an export has shown as paid, and the receipt is other money.
    assert_eq!(["1", "3"].map(record_held_receipt), [(2400, 2400), (2400, 2000)]);
}

#[test]
#[should_panic(expected = "bug 664")]
fn ends_the_hold_of_an_earlier_release_when_its_receipt_is_recorded() {
    // The hold is for the receipt.
    assert_eq!(record_held_receipt("3"), (2400, 2400), "bug 664: owed debt stays held");
}

#[test]
#[should_panic(expected = "bug 669")]
fn holds_a_second_receipt_that_equals_one_that_an_earlier_release_has_held() {
    // The hold is for a receipt R-1, whose day book is not imported again.
    let mut mill = create_upgraded_mill(400);
    mill.import_file(&build_day_book(&["2026-12-14,R-2,400"]), "");
    assert_eq!(mill.get_debts(), (1000, 200), "bug 669: the receipts share one hold");
}

#[test]
fn ends_a_hold_whose_amount_the_payments_add_up_to() {
    for (total, open_units, units, expected_debts) in [
        (900, 300, &[300, 300][..], (300, 300)),
        (1000, 300, &[300, 400], (300, 300)),
        (1000, 300, &[300, 200, 200], (300, 300)),
        (1200, 300, &[300, 300, 300], (300, 300)),
        (1000, 300, &[300, 500], (200, 0)),
    ] {
        let mut mill = Mill::with_invoices(&format!("Bakery,1,{total}"));
        mill.import_file(&build_export(&[&format!("1,{total},{open_units}")]), "");
        for (index, units) in units.iter().enumerate() {
            mill.issue_document(&format!("P-{index}"), build_payment(*units, &["1"], None));
        }
        assert_eq!(mill.get_debts(), expected_debts, "{units:?}");
    }
}

#[test]
fn keeps_a_hold_whose_amount_includes_a_credit_that_is_dated_after_the_import() {
    let mut mill = Mill::with_invoices("Bakery,1,900");
    mill.import_file(&build_export(&["1,900,300"]), "");
    mill.network.advance_days(10);
    let (amount, issue_date) = (Amount(30000), Some(mill.network.now.get_date()));
    mill.issue_document("C-1", DocumentBody::CreditNote { amount, invoice: Some("1".into()), issue_date });
    mill.issue_document("P-1", build_payment(300, &["1"], None));
    assert_eq!(mill.get_debts(), (300, 0));
}

#[test]
fn posts_or_holds_a_credit_note_with_a_means_of_payment() {
    for (method, expected_debts) in [
        ("Offset", (950, 950)),
        ("Credit", (950, 950)),
        ("Account credit", (950, 950)),
        ("Verrechnung", (950, 950)),
        ("Credit card", (1050, 950)),
        ("Voucher", (1050, 950)),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,50\nBakery,2,1000");
        for _ in 0..2 {
            mill.import_file(
                &format!("Type,Customer,Number,Amount,Payment method\nCredit note,Bakery,C-1,100,{method}"),
                "",
            );
            assert_eq!(mill.get_debts(), expected_debts, "{method}");
        }
    }
}

#[test]
fn holds_no_receipt_again_after_a_payment_has_lowered_the_hold_of_an_earlier_release() {
    let mut mill = create_upgraded_mill(700);
    mill.issue_document("P-1", build_payment(400, &["1"], None));
    assert_eq!(mill.get_debts(), (600, 300));
    mill.import_file(&build_day_book(&["2026-12-13,R-1,400", "2026-12-14,R-2,300"]), "");
    assert_eq!(mill.get_debts(), (600, 300));
}

#[test]
fn holds_a_sage_receipt_once_in_reports_with_and_without_its_transaction_number() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let (header, row) =
        ("Type,Account Reference,Date,Reference,Net Amount,Tax Amount", "SR,Bakery,13/12/2026,BACS,200,0");
    mill.import_file(&format!("No,{header}\n101,{row}\n"), "");
    assert_eq!(mill.get_debts(), (1000, 800));
    mill.import_file(&format!("{header}\n{row}\n"), "");
    assert_eq!(mill.get_debts(), (1000, 800));
}

#[test]
fn matches_the_equal_sage_receipts_of_reports_with_and_without_transaction_numbers() {
    let (header, row) =
        ("Type,Account Reference,Date,Reference,Net Amount,Tax Amount", "SR,Bakery,13/12/2026,BACS,200,0");
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    for (file, expected_units) in [
        (format!("{header}\n{row}\n"), 800),
        (format!("No,{header}\n102,{row}\n"), 800),
        (format!("No,{header}\n101,{row}\n"), 600),
        (format!("{header}\n{row}\n{row}\n"), 600),
        (format!("No,{header}\n101,{row}\n102,{row}\n103,{row}\n"), 400),
    ] {
        mill.import_file(&file, "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{file}");
    }
}

#[test]
fn takes_a_payment_for_only_one_receipt() {
    let [first, second] = ["2026-12-30,R-1,500", "2027-01-01,R-2,500"].map(|row| build_day_book(&[row]));
    for is_paid_first in [true, false] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500\nBakery,3,500");
        if !is_paid_first {
            mill.import_file(&first, "");
        }
        mill.issue_document("P-1", build_payment(500, &["1"], None));
        if is_paid_first {
            mill.import_file(&first, "");
        }
        assert_eq!(mill.get_debts(), (1000, 1000));
        for day_book in [&second, &first, &second] {
            mill.import_file(day_book, "");
            assert_eq!(mill.get_debts(), (1000, 500), "{is_paid_first}");
        }
        mill.issue_document("P-2", build_payment(500, &["2"], None));
        mill.import_files(&[&first, &second], "");
        assert_eq!(mill.get_debts(), (500, 500));
    }
}

#[test]
fn takes_the_parts_of_one_day_for_their_sum() {
    for (payment_units, rows, expected_units) in [
        (&[1000][..], &["2026-12-30,BACS,600", "2026-12-30,BACS,400"][..], 1500),
        (&[1000], &["2026-12-30,BACS,600", "2026-12-31,BACS,400"], 500),
        (&[600, 400], &["2026-12-30,BACS,1000"], 1500),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,1500");
        for units in payment_units {
            mill.issue_document(&format!("P-{units}"), build_payment(*units, &["1"], None));
        }
        for _ in 0..2 {
            mill.import_file(&build_day_book(rows), "");
            assert_eq!(mill.get_debts(), (1500, expected_units), "{rows:?}");
        }
    }
}

#[test]
fn moves_the_hold_of_a_receipt_whose_invoice_other_money_pays() {
    let day_book = build_day_book(&["2026-12-30,R-1,500"]);
    for (units, is_released) in [(1000, false), (300, false), (1000, true)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,2000");
        mill.import_file(&day_book, "");
        mill.issue_document("P-1", build_payment(units, &["1"], None));
        for query in ["", "", "release=true"] {
            assert_eq!(mill.get_debts(), (3000 - units, 2500 - units), "{units}");
            mill.import_file(&day_book, query);
        }
        assert_eq!(mill.get_debts(), (3000 - units, 2500 - units), "{units}");
        if is_released {
            mill.import_file(&build_export(&["2,2000,2000"]), "release=true");
            assert_eq!(mill.get_debts(), (2000, 2000));
        } else {
            mill.issue_document("P-2", build_payment(500, &[if units == 1000 { "2" } else { "1" }], None));
            assert_eq!(mill.get_debts(), (2500 - units, 2500 - units), "{units}");
        }
    }
}

#[test]
fn holds_a_later_invoice_for_a_receipt_unless_that_is_deducted() {
    for (row, expected_debts) in [("1,800,800", (800, 300)), ("1,800,300", (300, 300))] {
        let mut mill = Mill::new();
        mill.import_file(&build_day_book(&["2026-12-30,R-1,500"]), "");
        mill.import_file(&build_export(&[row]), "");
        assert_eq!(mill.get_debts(), expected_debts, "{row}");
    }
}

#[test]
fn holds_a_receipt_once_that_an_export_shows_as_applied() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,2000");
    mill.import_file(&build_day_book(&["2026-12-30,R-1,500"]), "");
    mill.import_file(&build_export(&["1,1000,500", "2,2000,2000"]), "");
    assert_eq!(mill.get_debts(), (3000, 2500));
}

#[test]
fn holds_nothing_for_a_partly_allocated_receipt_that_the_node_has() {
    let header = "No,Type,Account,Nominal,Date,Ref,Net,Tax,Paid,Amount Paid";
    let mut mill = Mill::new();
    mill.import_file(&format!("{header}\n1,SI,Bakery,4000,25/12/2026,1,1000,0,N,0\n"), "");
    mill.issue_document("P-1", build_payment(600, &["1"], None));
    assert_eq!(mill.get_debts(), (400, 400));
    let rows = "1,SI,Bakery,4000,25/12/2026,1,1000,0,N,400\n2,SA,Bakery,1200,01/01/2027,BACS,600,0,N,400";
    mill.import_file(&format!("{header}\n{rows}\n"), "");
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn holds_a_receipt_once_that_a_later_file_shows_as_partly_allocated() {
    let mut mill = Mill::new();
    let header = "No,Type,Account,Nominal,Date,Ref,Net,Tax,Paid,Amount Paid";
    mill.import_file(&format!("{header}\n1,SI,Bakery,4000,25/12/2026,1,1000,0,N,0\n"), "");
    for units in [0, 400, 400] {
        let rows =
            format!("1,SI,Bakery,4000,25/12/2026,1,1000,0,N,{units}\n2,SA,Bakery,1200,01/01/2027,BACS,600,0,N,{units}");
        mill.import_file(&format!("{header}\n{rows}\n"), "");
        assert_eq!(mill.get_debts(), (1000, 400), "{units}");
    }
}

#[test]
fn takes_an_unapplied_payment_for_only_one_receipt() {
    let day_book = build_day_book(&["2026-12-30,R-1,400", "2026-12-31,R-2,400"]);
    let export = build_export(&["R-1,-400,-400,,Payment", "R-2,-400,-400,,Payment"]);
    for file in [format!("{day_book}Invoice,Bakery,2026-12-29,1,1200"), format!("{export}Bakery,1,1200,1200\n")] {
        let mut mill = Mill::new();
        mill.issue_document("P-1", build_payment(400, &[], None));
        for _ in 0..2 {
            assert_eq!(mill.import_file(&file, ""), ["1 unapplied_payment"], "{file}");
        }
    }
}
