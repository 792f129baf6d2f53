//! Credit that must lower the debt exactly once.

use sinbrook_protocol::Time;

use super::*;
use crate::report::tests::fixture::{build_reserve, build_settle};

/// Returns a file of the bakery's credit note `rows` of number, amount, invoice and date, without open amounts.
fn build_credit_notes(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Bakery,credit_note,{row}\n")).collect();
    format!("counterparty,kind,number,amount,invoice,issue_date\n{rows}")
}

/// Its second row shows that it was made after the credit notes of these tests.
const LATER_EXPORT: &str = "Customer,No,Date,Total,Amount Due\nBakery,1,,1000,700\nBakery,2,2026-12-30,50,0";

/// Returns a mill that has imported an invoice of 1,000 of which 700 was open.
fn create_mill_with_deduction() -> Mill {
    let mut mill = Mill::new();
    assert_eq!(mill.import_file(&build_export(&["1,1000,700"]), ""), ["1 new"]);
    mill
}

#[test]
fn deducts_no_credit_note_that_the_first_import_of_its_invoice_deducted() {
    let mut mill = create_mill_with_deduction();
    let credit_note = build_credit_notes(&["C-1,300,1,2026-12-20"]);
    assert_eq!(mill.import_file(&credit_note, ""), ["C-1 held", "1 held 300.00"]);
    assert_eq!(mill.get_debts(), (700, 400));
    mill.import_file(LATER_EXPORT, "");
    for _ in 0..2 {
        assert_eq!(mill.get_debts(), (700, 700));
        assert_eq!(mill.import_file(&credit_note, ""), ["C-1 already_saved"]);
    }
    // The first one has used up the deduction.
    assert_eq!(mill.import_file(&build_credit_notes(&["C-2,300,1,2026-12-21"]), ""), ["C-2 new"]);
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn holds_a_credit_note_that_only_its_amount_links_to_the_deduction() {
    for (row, credit_note, expected_debts) in [
        ("1,1000,700", "C-1,300,1,", (700, 400)),
        ("1,1000,700", "C-1,300,1,2027-01-01", (700, 400)),
        ("1,1000,500", "C-1,500,1,2026-12-20", (500, 0)),
    ] {
        let mut mill = Mill::new();
        mill.import_file(&build_export(&[row]), "");
        mill.view.today = jiff::civil::date(2027, 3, 1);
        assert_eq!(mill.import_file(&build_credit_notes(&[credit_note]), "")[0], "C-1 unclear", "{credit_note}");
        assert_eq!(mill.get_debts(), expected_debts, "{credit_note}");
    }
}

#[test]
fn dates_a_deduction_by_its_import_although_the_invoice_is_saved_later() {
    for export in [build_export(&["1,1000,700"]), "Customer,Number,Open Balance\nBakery,1,700".into()] {
        let mut mill = Mill::new();
        // The log books the invoice on 2027-01-01.
        mill.view.today = jiff::civil::date(2026, 12, 10);
        mill.import_file(&export, "");
        mill.view.today = jiff::civil::date(2027, 1, 1);
        assert_eq!(mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), ""), ["C-1 new"]);
        assert_eq!(mill.get_debts(), (400, 400));
    }
}

#[test]
fn posts_a_credit_note_that_is_later_than_the_deduction_or_unapplied() {
    let mut mill = create_mill_with_deduction();
    assert_eq!(mill.import_file(&build_credit_notes(&["C-1,300,1,2027-01-02"]), ""), ["C-1 new"]);
    assert_eq!(mill.import_file(&build_export(&["C-2,-50,-50,,Sales credit note"]), ""), ["C-2 new"]);
    assert_eq!(mill.get_debts(), (350, 350));
}

#[test]
fn holds_a_credit_note_that_may_be_part_of_a_deduction_until_an_export_decides() {
    let credit_note = build_credit_notes(&["C-1,100,1,2026-12-20"]);
    for (row, expected_debts) in [("1,1000,700", (700, 700)), ("1,1000,600", (600, 600))] {
        let mut mill = create_mill_with_deduction();
        for _ in 0..2 {
            assert_eq!(mill.import_file(&credit_note, ""), ["C-1 unclear", "1 held 100.00"]);
            assert_eq!(mill.get_debts(), (700, 600));
        }
        mill.import_files(&[&credit_note, &build_export(&[row])], "release=true");
        assert_eq!(mill.import_file(&credit_note, ""), ["C-1 already_saved"]);
        assert_eq!(mill.get_debts(), expected_debts, "{row}");
    }
}

#[test]
fn deducts_a_credit_note_once_that_comes_with_its_reduced_invoice() {
    for credit_note in ["C-1,100,1,", "C-1,300,1,", "C-1,300,,"] {
        let mut mill = Mill::new();
        for _ in 0..2 {
            mill.import_files(&[&build_credit_notes(&[credit_note]), &build_export(&["1,1000,700"])], "");
            assert_eq!(mill.get_debts().0, 700, "{credit_note}");
        }
    }
}

#[test]
fn learns_the_deduction_of_an_invoice_that_was_saved_without_its_total() {
    let mut mill = Mill::with_invoices("Bakery,1,700");
    mill.import_file(&build_export(&["1,1000,700"]), "");
    mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), "");
    assert_eq!(mill.get_debts(), (700, 400));
    mill.import_file(LATER_EXPORT, "");
    assert_eq!(mill.get_debts(), (700, 700));
}

#[test]
fn ends_the_hold_of_a_credit_note_that_equals_the_deduction_after_a_release_or_the_full_payment() {
    for is_paid in [false, true] {
        let mut mill = create_mill_with_deduction();
        mill.issue_document("2", build_invoice(500, 0));
        mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), "");
        assert_eq!(mill.get_debts(), (1200, 900));
        if is_paid {
            mill.issue_document("P-1", build_payment(700, &["1"], None));
            mill.import_file(&build_export(&["2,500,500"]), "");
        } else {
            mill.import_file(&build_export(&["1,1000,700"]), "release=true");
        }
        let debt = if is_paid { 500 } else { 1200 };
        assert_eq!(mill.get_debts(), (debt, debt));
    }
}

#[test]
fn holds_an_earlier_credit_note_of_an_invoice_whose_file_had_only_open_amounts() {
    let mut mill = Mill::new();
    mill.import_file("Customer,Number,Open Balance\nBakery,1,700", "");
    assert_eq!(mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), "")[0], "C-1 unclear");
    assert_eq!(mill.get_debts(), (700, 400));
}

#[test]
fn counts_a_prepayment_once_that_an_e_invoice_deducts() {
    let invoice = UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery");
    let mut mill = Mill::new();
    mill.issue_document("P-1", build_payment(100, &[], None));
    mill.import_file(&invoice, "");
    assert_eq!(mill.get_debts(), (140, 140));
}

#[test]
fn posts_no_credit_note_whose_invoice_is_not_posted() {
    for (status, invoice) in
        [("Cancelled", "2"), ("Draft", "2"), ("With lawyer", "2"), ("Paid", "2"), ("Cancelled", "")]
    {
        let mut mill = Mill::with_invoices("Bakery,1,900");
        let text = format!(
            "Customer,Number,Type,Total,Status,Original Invoice\n\
             Bakery,2,Invoice,500,{status},\nBakery,C-1,Credit Note,-500,Sent,{invoice}"
        );
        assert!(mill.import_file(&text, "").contains(&"C-1 unclear".into()), "{status}");
        assert_eq!(mill.get_debts(), (900, 900), "{status}");
    }
    let mut mill = Mill::with_invoices("Bakery,1,900");
    assert_eq!(mill.import_file(&build_credit_notes(&["C-1,60,2,"]), ""), ["C-1 unclear"]);
    let unapplied = "Customer,Number,Total,Amount Due,Original Invoice\nBakery,C-1,-60,-60,2";
    assert_eq!(mill.import_file(unapplied, ""), ["C-1 new"]);
}

#[test]
fn counts_a_credit_note_once_that_an_unexported_set_off_has_refunded() {
    let mut mill = Mill::new();
    mill.issue_document("C-1", build_credit_note(100, None));
    mill.network.append_lift(1, 0, 1, 100);
    for expected in ["2 new", "2 already_saved"] {
        assert_eq!(mill.import_file(&build_export(&["2,250,150"]), ""), [expected]);
        assert_eq!(mill.get_debts(), (250, 250));
    }
}

#[test]
fn posts_a_paid_invoice_that_an_overpayment_has_paid() {
    for (rows, expected_result, expected_units) in [
        (&["2,50,0,Paid"][..], "2 new", 0),
        (&["2,30,0,Paid", "3,90,70"], "2 new", 70),
        (&["2,30,0,Paid"], "2 unclear", -50),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,100");
        mill.issue_document("P-1", build_payment(150, &["1"], None));
        assert_eq!(mill.import_file(&build_export(rows), "")[0], expected_result, "{rows:?}");
        mill.import_file(&build_export(rows), "");
        assert_eq!(mill.get_debts(), (expected_units, expected_units.max(0)), "{rows:?}");
    }
}

#[test]
fn skips_a_paid_invoice_that_is_far_older_than_an_overpayment() {
    let mut mill = Mill::with_invoices("Bakery,1,100");
    mill.issue_document("P-1", build_payment(150, &["1"], None));
    assert_eq!(mill.import_file("Customer,No,Date,Total,Amount Due\nBakery,0,2026-03-01,50,0", ""), [""; 0]);
    assert_eq!(mill.get_debts(), (-50, 0));
}

#[test]
fn counts_the_remainder_of_a_lift_once_that_the_export_applies_to_a_new_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,100");
    mill.network.append_entry(0, 1, build_reserve(1, 100)).unwrap();
    mill.issue_document("P-1", build_payment(100, &["1"], None));
    mill.network.append_entry(0, 1, build_settle(1, true)).unwrap();
    mill.set_exported_times(Time(0), mill.network.now);
    for expected in ["2 new", "2 already_saved"] {
        assert_eq!(mill.import_file(&build_export(&["2,250,150"]), ""), [expected]);
        assert_eq!(mill.get_debts(), (150, 150));
    }
}

#[test]
fn holds_each_credit_note_without_a_number_once_and_posts_the_rest_of_its_file() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let rows = [",100,,2026-12-30", ",-100,,2026-12-30", ",100,1,2027-01-02", ",30,1,2027-01-02", ",5,,", "C-1,50,1,"];
    for _ in 0..2 {
        mill.import_file(&build_credit_notes(&rows), "");
        assert_eq!(mill.get_debts(), (950, 615));
    }
    mill.import_file(&build_credit_notes(&[",100,,2027-01-03"]), "");
    assert_eq!(mill.get_debts(), (950, 515));
    let body = DocumentBody::CreditNote { amount: Amount(10_000), invoice: None, issue_date: None };
    mill.issue_document("unnumbered 100.00 2026-12-30 #2", body);
    assert_eq!(mill.get_debts(), (850, 515));
    mill.import_file(&build_credit_notes(&rows), "");
    assert_eq!(mill.get_debts(), (850, 515));
}

/// Returns a partial construction invoice of January's `day` that refers to no other.
fn build_construction_invoice(number: &str, day: u8, total: i64, prepaid: i64) -> String {
    let text = UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery").replace(">380<", ">875<");
    let text = text.replace(">100.00<", &format!(">{prepaid}<")).replace(">240.50<", &format!(">{total}<"));
    let text = text.replace(">140.50<", &format!(">{}<", total - prepaid));
    text.replace("2027 / 17", number).replace("2027-01-04", &format!("2027-01-{day:02}"))
}

#[test]
fn posts_no_cumulative_invoice_in_full_that_refers_to_no_earlier_one() {
    let [first, second] = [build_construction_invoice("16", 4, 400, 0), build_construction_invoice("17", 8, 900, 0)];
    let mut mill = Mill::with_invoices("Bakery,1,100");
    assert_eq!(mill.plan_files(&[&second, &first], "").1, ["17 unclear", "16 new"]);
    for (text, expected) in [(&first, "16 new"), (&second, "17 unclear"), (&first, "16 already_saved")] {
        assert_eq!(mill.import_file(text, ""), [expected]);
    }
    assert_eq!(mill.get_debts(), (500, 500));
    assert_eq!(mill.import_file(&second, "columns=kind="), ["17 new"]);
    assert_eq!([&first, &second].map(|text| mill.import_file(text, "")), [["16 already_saved"], ["17 already_saved"]]);
    let mut mill = Mill::new();
    assert_eq!([&second, &first].map(|text| mill.import_file(text, "")), [["17 new"], ["16 unclear"]]);
}

#[test]
fn posts_a_construction_invoice_that_deducts_the_earlier_one_or_is_smaller() {
    let mut mill = Mill::new();
    for (number, day, total, prepaid) in [("16", 4, 400, 0), ("17", 8, 900, 400), ("18", 9, 300, 0)] {
        let text = build_construction_invoice(number, day, total, prepaid);
        assert_eq!(mill.import_file(&text, ""), [format!("{number} new")]);
    }
}

#[test]
fn posts_only_one_of_two_construction_invoices_of_one_day() {
    let [first, second] = [build_construction_invoice("16", 4, 400, 0), build_construction_invoice("17", 4, 900, 0)];
    for (texts, expected, debt) in
        [([&first, &second], [["16 new"], ["17 unclear"]], 400), ([&second, &first], [["17 new"], ["16 unclear"]], 900)]
    {
        let mut mill = Mill::new();
        assert_eq!(
            mill.plan_files(&texts.map(String::as_str), "").1.iter().filter(|row| *row == "17 unclear").count(),
            1
        );
        assert_eq!(texts.map(|text| mill.import_file(text, "")), expected);
        assert_eq!(mill.get_debts(), (debt, debt));
    }
}

#[test]
fn posts_no_construction_invoice_that_deducts_only_a_part_of_the_earlier_ones() {
    // The second invoice includes the first one, or has only its own work.
    for (total, prepaid, sum) in [(900, 400, 900), (300, 0, 700)] {
        let mut mill = Mill::new();
        let texts = [build_construction_invoice("16", 4, 400, 0), build_construction_invoice("17", 8, total, prepaid)];
        assert_eq!(texts.map(|text| mill.import_file(&text, "")), [["16 new"], ["17 new"]]);
        for (prepaid, expected) in [(400, "18 unclear"), (sum - 1, "18 unclear"), (sum, "18 new")] {
            assert_eq!(mill.import_file(&build_construction_invoice("18", 9, 1500, prepaid), ""), [expected]);
        }
        assert_eq!(mill.get_debts(), (1500, 1500));
    }
}

#[test]
fn posts_no_construction_invoice_in_full_after_an_advance_invoice() {
    for code in [">326<", ">386<"] {
        let mut mill = Mill::new();
        for (number, day) in [("15", 3), ("16", 4)] {
            let text = build_construction_invoice(number, day, 400, 0).replace(">875<", code);
            assert_eq!(mill.import_file(&text, ""), [format!("{number} new")]);
        }
        for (prepaid, expected) in [(0, "17 unclear"), (800, "17 new")] {
            assert_eq!(mill.import_file(&build_construction_invoice("17", 8, 900, prepaid), ""), [expected]);
        }
    }
}

#[test]
fn compares_a_construction_invoice_with_one_that_the_option_has_accepted() {
    let (mut mill, first) = (Mill::new(), build_construction_invoice("16", 4, 400, 0));
    assert_eq!(mill.import_file(&first, "columns=kind="), ["16 new"]);
    assert_eq!(mill.import_file(&build_construction_invoice("17", 8, 900, 0), ""), ["17 unclear"]);
    assert_eq!(mill.import_file(&first, ""), ["16 already_saved"]);
    assert_eq!(mill.import_file(&build_construction_invoice("17", 8, 900, 400), ""), ["17 new"]);
}

#[test]
fn takes_the_open_amounts_of_construction_invoices_from_an_export_beside_them() {
    let [first, second] = [build_construction_invoice("16", 4, 400, 0), build_construction_invoice("17", 8, 900, 0)];
    for (row, debt) in [("17,900,900", 1300), ("17,900,500", 900)] {
        let mut mill = Mill::new();
        mill.import_files(&[&build_export(&["16,400,400", row]), &first, &second], "");
        assert_eq!(mill.get_debts(), (debt, debt), "{row}");
    }
}

#[test]
fn posts_a_construction_invoice_that_replaces_a_credited_one() {
    let mut mill = Mill::new();
    mill.import_file(&build_construction_invoice("16", 4, 400, 0), "");
    mill.import_file(&build_credit_notes(&["C-1,400,16,2027-01-05"]), "");
    assert_eq!(mill.get_debts(), (0, 0));
    assert_eq!(mill.import_file(&build_construction_invoice("17", 8, 410, 0), ""), ["17 new"]);
    for (prepaid, expected) in [(0, "18 unclear"), (410, "18 new")] {
        assert_eq!(mill.import_file(&build_construction_invoice("18", 9, 900, prepaid), ""), [expected]);
    }
    assert_eq!(mill.get_debts(), (900, 900));
}

#[test]
fn posts_a_construction_invoice_together_with_the_credit_note_of_the_one_that_it_replaces() {
    for total in [390, 410] {
        let mut mill = Mill::new();
        mill.import_file(&build_construction_invoice("16", 4, 400, 0), "");
        let credit_notes = build_credit_notes(&["C-1,400,16,2027-01-05"]);
        mill.import_files(&[&build_construction_invoice("17", 4, total, 0), &credit_notes], "");
        assert_eq!(mill.get_debts(), (total, total));
    }
}

#[test]
fn lowers_an_earlier_construction_invoice_only_by_the_credit_notes_that_name_it() {
    for (row, prepaid, expected) in [
        ("C-1,400,,2027-01-05", 0, "17 unclear"),
        ("C-1,200,16,2027-01-05", 199, "17 unclear"),
        ("C-1,200,16,2027-01-05", 200, "17 new"),
    ] {
        let (mut mill, credit_notes) = (Mill::new(), build_credit_notes(&[row]));
        mill.import_file(&build_construction_invoice("16", 4, 400, 0), "");
        mill.import_file(&credit_notes, "");
        let rows = mill.plan_files(&[&build_construction_invoice("17", 8, 900, prepaid), &credit_notes], "").1;
        assert_eq!(rows[0], expected, "{row}");
    }
}

#[test]
fn queues_no_construction_invoice_while_the_log_may_lack_an_earlier_one() {
    let (mut mill, text) = (Mill::new(), build_construction_invoice("17", 8, 900, 0));
    mill.view.stale_links.insert(LinkId(0));
    assert_eq!(mill.import_file(&text, ""), ["17 unclear"]);
    mill.view.stale_links.clear();
    assert_eq!(mill.import_file(&text, ""), ["17 new"]);
    mill.view.stale_links.insert(LinkId(0));
    assert_eq!(mill.import_file(&text, ""), ["17 already_saved"]);
}

/// Returns the debts after invoice 1, of 700 with a deduction of 300, has had a set-off, its credit note and a payment.
fn get_debts_after_set_off(set_off_units: i64, paid_units: i64, export_rows: &[&str]) -> (i64, i64) {
    let mut mill = create_mill_with_deduction();
    mill.network.append_lift(0, 1, 1, set_off_units);
    mill.issue_document("2", build_invoice(500, 0));
    assert_eq!(mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), "")[0], "C-1 held");
    if paid_units > 0 {
        mill.issue_document("P-1", build_payment(paid_units, &["1"], None));
    }
    let rows: String = export_rows.iter().map(|row| format!("Bakery,{row}\n")).collect();
    mill.import_file(&format!("Customer,No,Date,Total,Amount Due\n{rows}Bakery,3,2026-12-30,50,50"), "");
    mill.get_debts()
}

#[test]
fn ends_the_hold_of_a_credit_note_that_equals_the_deduction_although_its_invoice_was_set_off() {
    assert_eq!(get_debts_after_set_off(200, 500, &[]), (550, 550));
    // The accounting program lacks the set-off.
    assert_eq!(get_debts_after_set_off(700, 0, &["1,,1000,700"]), (550, 550));
}

#[test]
fn keeps_the_hold_of_a_credit_note_that_a_set_off_may_have_collected() {
    // The customer has paid 400, which is the debt if the credit note is further credit.
    assert_eq!(get_debts_after_set_off(300, 400, &[]), (550, 250));
    assert_eq!(get_debts_after_set_off(350, 400, &[]), (500, 200));
    assert_eq!(get_debts_after_set_off(700, 0, &["1,,1000,0"]), (550, 250));
}

#[test]
#[should_panic(expected = "bug 2401")]
fn ends_the_hold_of_a_deducted_credit_note_whose_invoice_was_set_off_in_full() {
    assert_eq!(get_debts_after_set_off(700, 0, &[]), (550, 550), "bug 2401: owed debt stays held");
}

#[test]
fn skips_an_applied_credit_note_of_an_export_without_types() {
    for (total, expected) in [(-100, &["INV-101 new"][..]), (100, &["INV-101 new", "CN-1 unclear"])] {
        let text = format!("customer,number,total,open amount\nBakery,INV-101,1000,900\nBakery,CN-1,{total},0");
        let mut mill = Mill::new();
        assert_eq!(mill.import_file(&text, ""), expected);
        assert_eq!(mill.get_debts(), (900, 900));
    }
}

/// The files are the same if the credit note is the deduction, and then the hold must end.
#[test]
#[should_panic(expected = "bug 489")]
fn holds_an_unallocated_credit_note_that_only_equals_the_deduction_after_a_later_export() {
    let mut mill = create_mill_with_deduction();
    mill.import_file(&build_credit_notes(&["C-1,300,1,2026-12-20"]), "");
    mill.import_file(LATER_EXPORT, "");
    assert_eq!(mill.get_debts().1, 400, "bug 489: credited debt is clearable");
}
