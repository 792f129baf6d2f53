//! The holds of differences.

use sinbrook_protocol::ledger::Setting;

use super::*;
use crate::import::notes::Note;

#[test]
fn holds_nothing_if_the_file_has_the_documents_of_the_node_in_another_order() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.issue_document("C-1", build_credit_note(100, None));
    mill.issue_document("P-1", build_payment(600, &["1"], None));
    for (row, expected_units) in [("1,1000,400", 300), ("1,1000,350", 250)] {
        mill.import_file(&build_export(&[row, "C-1,-100,-100,,Sales credit note"]), "complete=true");
        assert_eq!(mill.get_debts(), (300, expected_units), "{row}");
    }
}

#[test]
fn gives_a_hold_an_unused_number_after_a_withdrawal() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "2".into(), body: build_invoice(50, 0) }]);
    mill.import_file(&build_export(&["1,1000,500"]), "");
    mill.view.queued_documents.clear();
    mill.import_file(&build_export(&["1,1000,0"]), "");
    assert_eq!(mill.get_debts(), (1000, 0));
}

#[test]
fn counts_no_hold_of_another_purpose() {
    for (open_units, held_units) in [(300, 200), (0, 500)] {
        let mut mill = Mill::with_invoices("Bakery,1,500");
        mill.issue_document("H-1", build_hold(held_units, HoldReason::Receivable, &["1"]));
        mill.import_file(&build_export(&[&format!("1,500,{open_units}")]), "");
        mill.issue_document("H-1", DocumentBody::Release(ReleaseTarget::Hold));
        assert_eq!(mill.get_debts(), (500, open_units));
    }
}

#[test]
fn sets_off_no_paid_part_while_it_lowers_a_hold() {
    for (ledger_version, expected) in [(4, "1 400.00 400.00 held"), (3, "1 1000.00 1000.00 held")] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.network.ledger_version = ledger_version;
        mill.import_file(&build_export(&["1,1000,0"]), "");
        mill.network.issue_document(1, 0, "R-1", build_invoice(1000, 0));
        mill.import_file(&build_export(&["1,1000,600"]), "release=true");
        assert_eq!(mill.network.describe_invoices(0)[0], expected);
    }
}

#[test]
fn lowers_a_hold_by_each_credit_that_names_its_invoice_and_may_be_its_money() {
    for (units, expected_debts) in [
        (&[400][..], (600, 600)),
        (&[100], (900, 600)),
        (&[100, 300], (600, 600)),
        (&[700], (300, 300)),
        (&[600], (400, 0)),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.import_file(&build_export(&["1,1000,700"]), "");
        mill.import_file(&build_export(&["1,1000,600"]), "");
        units.iter().for_each(|units| mill.issue_document(&format!("P-{units}"), build_payment(*units, &["1"], None)));
        assert_eq!(mill.get_debts(), expected_debts, "{units:?}");
    }
}

#[test]
fn lowers_no_hold_again_by_a_payment_of_the_earlier_rules() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.network.ledger_version = 3;
    mill.import_file(&build_export(&["1,1000,900"]), "");
    mill.import_file(&build_export(&["1,1000,850"]), "");
    mill.issue_document("P-1", build_payment(100, &["1"], None));
    mill.network.ledger_version = 4;
    mill.issue_document("P-2", build_payment(20, &["1"], None));
    assert_eq!(mill.get_debts(), (880, 850));
}

#[test]
fn keeps_a_hold_while_its_payment_is_queued() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.import_file(&build_export(&["1,1000,600"]), "");
    let payment = Document { number: "P-1".into(), body: build_payment(400, &["1"], None) };
    mill.view.queued_documents.insert(LinkId(0), vec![payment]);
    assert_eq!(mill.import_file(&build_export(&["1,1000,600"]), ""), ["1 already_saved"]);
    assert_eq!(mill.get_debts(), (1000, 600));
}

#[test]
fn holds_a_voided_invoice_that_is_queued_beside_an_opposite_one() {
    let mut mill = Mill::new();
    mill.network.issue_document(1, 0, "R-1", build_invoice(90, 0));
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "1".into(), body: build_invoice(50, 0) }]);
    let (submissions, results) = mill.plan_files(&[&build_export(&["1,50,0,Voided"])], "");
    assert_eq!(results, ["1 held 50.00"]);
    assert_eq!(submissions[0].document.as_ref().unwrap().get_amount(), Some(Amount(5000)));
}

#[test]
fn holds_a_payment_that_only_a_set_off_between_two_exported_periods_would_explain() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.append_lift(400);
    mill.network.advance_days(1);
    mill.set_exported_times(mill.network.now, mill.network.now.shift(1));
    assert_eq!(mill.import_file(&build_export(&["1,1000,600"]), ""), ["1 held 400.00"]);
}

/// The file is the same whether the program has booked the exported set-off, or a payment of that amount.
#[test]
#[should_panic(expected = "bug 213")]
fn holds_a_payment_that_equals_a_set_off_that_is_exported_but_not_booked() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let first_time = mill.network.now;
    mill.append_lift(400);
    mill.set_exported_times(first_time, mill.network.now);
    mill.import_file(&build_export(&["1,1000,600"]), "");
    assert_eq!(mill.get_debts(), (600, 200), "bug 213: the paid 400 is clearable");
}

#[test]
fn adds_the_receipts_of_successive_day_books() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let header = "Type,Account Reference,Date,Reference,Net Amount,Tax Amount";
    for (day, units, expected_units) in [(13, 400, 600), (14, 300, 300), (14, 300, 300), (13, 400, 300), (15, 300, 0)] {
        mill.import_file(&format!("{header}\nSR,Bakery,{day}/12/2026,BACS,{units},0"), "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "day {day}");
    }
}

#[test]
fn takes_no_applied_or_much_earlier_payment_for_an_unapplied_one() {
    let day_book = "Type,Account Reference,Date,Reference,Net Amount,Tax Amount\nSR,Bakery,31/01/2027,BACS,500,0";
    for text in [&build_export(&["1,500,0", "2,500,500", "P-2,-500,-500,,Payment"]), day_book] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500");
        mill.issue_document("P-1", build_payment(500, &["1"], None));
        assert_eq!(mill.import_file(text, ""), ["2 held 500.00"]);
    }
}

#[test]
fn holds_nothing_after_a_payment_that_exceeds_a_partly_set_off_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,1000");
    mill.append_lift(800);
    mill.issue_document("P-1", build_payment(300, &["1"], None));
    mill.issue_document("P-2", build_payment(250, &["2"], None));
    assert_eq!(
        mill.import_file(&build_export(&["1,1000,700", "2,1000,750"]), ""),
        ["1 already_saved", "2 already_saved"]
    );
}

#[test]
fn holds_an_invoice_whose_due_date_is_extended_if_set_offs_wait_for_that() {
    let build_file = |date| format!("counterparty,number,amount,due_date\nBakery,1,1000,{date}");
    for (after_due_date, expected) in [(false, "1 already_saved"), (true, "1 held 1000.00")] {
        let mut mill = Mill::new();
        mill.issue_document("terms", DocumentBody::Amend(vec![Setting::AfterDueDate(after_due_date)]));
        mill.import_file(&build_file("2026-12-20"), "");
        assert_eq!(mill.import_file(&build_file("2026-12-30"), ""), ["1 already_saved"]);
        assert_eq!(mill.import_file(&build_file("2099-03-31"), ""), [expected]);
    }
}

#[test]
fn compares_a_row_with_the_debt_that_a_return_restored() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,200");
    mill.issue_document("P-1", build_payment(100, &["1"], None));
    mill.issue_document("P-2", build_payment(500, &["2", "1"], None));
    for (original, units) in [("1", 300), ("2", 200)] {
        let Document { number, body } = Note::Restores("R".into(), original.into(), Amount(units * 100)).to_document();
        mill.issue_document(&number, body);
    }
    mill.issue_document("R", build_invoice(500, 0));
    for (rows, expected_units) in [(&["1,1000,900", "2,200,200"][..], 1100), (&["1,1000,850"], 850), (&[], 0)] {
        mill.import_file(&build_export(rows), "complete=true");
        assert_eq!(mill.get_debts(), (1100, expected_units), "{rows:?}");
    }
}

#[test]
fn holds_no_further_invoice_on_a_repeat_after_new_credit_notes() {
    let mut mill = Mill::with_invoices("Bakery,1,5\nBakery,2,5");
    mill.append_lift(2);
    for _ in 0..2 {
        mill.import_file("Customer;Number;Total\nBakery;1;1\nBakery;C-1;-1\nBakery;C-2;-2", BOOKED);
        assert_eq!(mill.get_debts(), (5, 3));
    }
}

#[test]
fn holds_beside_another_hold_with_a_peer_of_ledger_version_3() {
    for (held_units, open_units, paid_units) in [(500, 0, 0), (200, 0, 0), (400, 200, 0), (500, 200, 100)] {
        let mut mill = Mill::with_invoices("Bakery,1,500");
        mill.network.ledger_version = 3;
        mill.issue_document("H-1", build_hold(held_units, HoldReason::Receivable, &["1"]));
        for _ in 0..2 {
            let results = mill.import_file(&build_export(&[&format!("1,500,{open_units}")]), "");
            assert_eq!((results, mill.get_debts()), (vec![format!("1 held {}.00", 500 - open_units)], (500, 0)));
        }
        if paid_units > 0 {
            mill.issue_document("P-1", build_payment(paid_units, &["1"], None));
        }
        mill.issue_document("H-1", DocumentBody::Release(ReleaseTarget::Hold));
        assert_eq!(mill.get_debts(), (500 - paid_units, open_units), "{held_units} {open_units}");
    }
}

/// Such a peer sets off after every entry, and accepts the import's hold only after the owner's release.
#[test]
#[should_panic(expected = "bug 207")]
fn holds_without_a_gap_after_the_owners_release_with_a_peer_of_ledger_version_3() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    mill.network.ledger_version = 3;
    mill.issue_document("H-1", build_hold(500, HoldReason::Receivable, &["1"]));
    mill.network.issue_document(1, 0, "R-1", build_invoice(500, 0));
    assert_eq!(mill.import_file(&build_export(&["1,500,0"]), ""), ["1 held 500.00"]);
    mill.issue_document("H-1", DocumentBody::Release(ReleaseTarget::Hold));
    assert_eq!(mill.network.describe_invoices(0)[0], "1 500.00 500.00 held", "bug 207: the paid invoice is set off");
}

#[test]
fn holds_a_voided_invoice_whose_payment_an_earlier_release_has_returned() {
    for (numbers, exports, expected_units) in [
        (&["1"][..], &[&["1,300,0,Voided"][..]][..], 0),
        (&["1"], &[&["1,300,300"]], 300),
        (&["1", "2"], &[&["1,300,300", "2,300,0"]], 300),
        (&["1", "2"], &[&["1,300,300", "2,300,0"], &["1,300,100"]], 100),
        (&["1", "2"], &[&["1,300,0,Voided", "2,300,0"]], 0),
    ] {
        let mut mill = Mill::new();
        for number in numbers {
            mill.issue_document(number, build_invoice(300, 0));
            mill.issue_document(&format!("P-{number}"), build_payment(300, &[number], None));
        }
        mill.issue_document("return 2027-01-01 300.00 0123456789abcdef", build_invoice(300, 0));
        exports.iter().for_each(|rows| drop(mill.import_file(&build_export(rows), "")));
        assert_eq!(mill.get_debts(), (300, expected_units), "{exports:?}");
    }
}

#[test]
fn lowers_no_hold_by_a_payment_that_is_dated_long_after_the_import() {
    for (day_count, units, expected_debts) in
        [(8, 588, (412, 12)), (8, 400, (600, 200)), (5, 400, (600, 600)), (4, 410, (590, 190))]
    {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.import_file(&build_export(&["1,1000,600"]), "");
        mill.network.advance_days(day_count);
        let (amount, value_date) = (Amount(units * 100), Some(mill.network.now.get_date()));
        let payment = DocumentBody::Transfer { amount, invoices: vec!["1".into()], announcement: None, value_date };
        mill.issue_document("P-1", payment);
        assert_eq!(mill.get_debts(), expected_debts, "{day_count} {units}");
    }
}

#[test]
fn holds_the_invoice_that_a_row_with_an_ambiguous_number_may_be() {
    for (saved_number, row, expected_units) in [
        ("1", "1,2027-01-04,1000,0", 0),
        ("1", "1,2027-01-04,1000,700", 700),
        ("1", "1,2027-01-04,400,400", 1000),
        ("1-27", "Jan-27,2026-12-30,1000,0", 0),
        ("A-1", "1,2026-12-30,,700", 700),
    ] {
        let mut mill = Mill::new();
        mill.import_file(&format!("counterparty,number,date,amount\nBakery,{saved_number},2026-12-30,1000"), "");
        let total_column = if row.contains(",,") { "note" } else { "total" };
        let results =
            mill.import_file(&format!("counterparty,number,date,{total_column},open_amount\nBakery,{row}"), "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{row}: {results:?}");
    }
}

#[test]
fn holds_a_queued_invoice_that_an_export_without_totals_shows_as_paid() {
    let mut mill = Mill::new();
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "1".into(), body: build_invoice(600, 0) }]);
    assert_eq!(mill.plan_files(&["Customer,Number,Open Balance,Status\nBakery,1,0,Paid"], "").1, ["1 held 600.00"]);
}
