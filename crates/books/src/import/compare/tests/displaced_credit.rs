//! Credit and set-offs that an accounting program has elsewhere than the node.

use super::*;
use crate::import::notes::Note;
use crate::report::notices::format_number_prefix;

/// Returns a mill with an invoice of 1,000 of which 300 is set off, and the number of that notice.
fn create_mill_with_set_off() -> (Mill, String) {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.append_lift(300);
    let number = format_number_prefix(mill.network.get_trustline_id(1)) + "1";
    (mill, number)
}

#[test]
fn refuses_a_new_invoice_that_may_be_net_of_a_credit_note_for_another_one() {
    for (rows, expected) in [
        (&["2,500,300", "1,1000,1000"][..], "2 unclear"),
        (&["2,500,100", "1,1000,1000"], "2 unclear"),
        (&["2,200,0", "1,1000,1000"], "2 unclear"),
        (&["2,500,500", "1,1000,1000"], "2 new"),
        (&["2,500,300", "1,1000,800"], "2 new"),
        (&["2,500,300", "1,1000,1000", "C-1,-200,-200,,Sales credit note"], "2 new"),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.issue_document("C-1", build_credit_note(200, Some("1")));
        assert_eq!(mill.import_file(&build_export(rows), "")[0], expected, "{rows:?}");
    }
}

#[test]
fn refuses_a_new_invoice_that_may_be_net_of_the_set_off_of_another_one() {
    for (rows, query, expected) in [
        (["2,500,200", "1,1000,1000"], BOOKED, "2 unclear"),
        (["2,500,200", "1,1000,1000"], "", "2 new"),
        (["2,500,400", "1,1000,1000"], BOOKED, "2 new"),
        (["2,500,200", "1,1000,700"], BOOKED, "2 new"),
    ] {
        assert_eq!(create_mill_with_set_off().0.import_file(&build_export(&rows), query)[0], expected, "{rows:?}");
    }
}

#[test]
fn refuses_a_new_invoice_that_may_be_net_of_a_deposit_on_a_closed_one() {
    for (invoices, expected) in [(&[][..], "2 unclear"), (&["1"], "2 new")] {
        let mut mill = Mill::with_invoices("Bakery,1,2000");
        mill.issue_document("P-1", build_payment(300, invoices, None));
        mill.append_lift(1700);
        assert_eq!(mill.import_file(&build_export(&["2,1000,700"]), ""), [expected]);
    }
}

#[test]
fn reports_a_payment_whose_invoice_was_never_posted() {
    for (units, rows, query, expected) in [
        (980, &["1,1500,1500", "2,1000,0"][..], "", &["1 already_saved", "2 unclear"][..]),
        (1000, &["1,1500,1500", "2,1000,0"], "complete=true", &["1 already_saved", "2 new"]),
        (1000, &["1,1500,1500"], "complete=true", &["1 already_saved", " unexplained_payment"]),
        (400, &["1,1500,1500", "2,1200,0", "3,400,0"], "", &["1 already_saved", "2 unclear", "3 unclear"]),
        (1000, &["1,1500,500"], "complete=true", &["1 already_saved"]),
        (1000, &["1,1500,1500", "R-1,-1000,-1000,,Payment"], "complete=true", &["1 already_saved"]),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1500");
        mill.issue_document("P-1", build_payment(units, &[], None));
        assert_eq!(mill.import_file(&build_export(rows), query), expected, "{rows:?}");
    }
}

#[test]
fn neither_posts_an_unapplied_notice_nor_takes_a_payment_for_it() {
    for (open_units, row_type, expected_units) in [(1000, "", 700), (700, "", 400), (700, "Payment", 400)] {
        let (mut mill, number) = create_mill_with_set_off();
        let rows = [format!("1,1000,{open_units}"), format!("{},-300,-300,,{row_type}", number.to_uppercase())];
        mill.import_file(&build_export(&[&rows[0], &rows[1]]), BOOKED);
        assert_eq!(mill.get_debts(), (700, expected_units), "{open_units} {row_type}");
    }
}

#[test]
fn takes_a_payment_without_invoices_for_the_one_that_an_export_shows_as_paid() {
    for (units, rows, expected_debts) in [
        (400, ["1,5000,5000", "2,600,600", "3,400,0"], (5600, 5600)),
        (1000, ["1,5000,5000", "2,600,0", "3,400,0"], (5000, 5000)),
        (400, ["1,5000,5000", "2,600,0", "3,400,0"], (5600, 5000)),
        (400, ["1,5000,4600", "2,600,600", "3,400,0"], (5600, 5200)),
        (400, ["1,5000,5000", "2,600,600", "3,400,400,Voided"], (5600, 5200)),
    ] {
        for is_imported_first in [false, rows[0] == "1,5000,5000"] {
            let mut mill = Mill::with_invoices("Bakery,1,5000\nBakery,2,600\nBakery,3,400");
            if is_imported_first {
                mill.import_file(&build_export(&rows), "");
            }
            mill.issue_document("P-1", build_payment(units, &[], None));
            for _ in 0..2 {
                mill.import_file(&build_export(&rows), "");
                assert_eq!(mill.get_debts(), expected_debts, "{units} {rows:?} {is_imported_first}");
            }
        }
    }
}

#[test]
fn ends_the_hold_that_keeps_a_payment_without_invoices_unapplied() {
    let (mut mill, export) = (Mill::with_invoices("Bakery,2,400"), build_export(&["1,400,0", "2,400,0"]));
    mill.import_file(&export, "");
    mill.issue_document("P-1", build_payment(400, &[], None));
    mill.import_file(&export, "");
    assert_eq!(mill.network.describe_invoices(0), ["2 0.00 0.00 paid"]);
}

#[test]
fn posts_no_paid_invoice_for_a_payment_that_a_set_off_has_overtaken() {
    let mut mill = Mill::with_invoices("Bakery,2,400");
    mill.append_lift(400);
    mill.issue_document("P-1", build_payment(400, &["2"], None));
    mill.import_file(&build_export(&["1,400,0", "2,400,0"]), "");
    assert_eq!(mill.get_debts().0, -400);
}

#[test]
fn refuses_a_new_invoice_that_may_be_net_of_the_payment_of_another_one() {
    for (row, expected) in [("2,1000,500", "2 unclear"), ("2,1000,600", "2 new")] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.issue_document("P-1", build_payment(500, &["1"], None));
        assert_eq!(mill.import_file(&build_export(&[row, "1,1000,1000"]), "")[0], expected);
    }
}

#[test]
fn refuses_a_new_invoice_that_may_be_net_of_a_deposit_where_the_export_has_other_money() {
    let mut mill = Mill::with_invoices("Bakery,1,600");
    mill.issue_document("P-1", build_payment(300, &[], None));
    let results = mill.import_file(&build_export(&["2,1200,900", "1,600,200"]), "complete=true");
    assert_eq!(results, ["2 unclear", "1 held 100.00"]);
}

#[test]
fn holds_no_restored_debt_whose_second_credit_has_lowered_another_invoice() {
    for credit in [build_payment(400, &["1"], None), build_credit_note(400, Some("1"))] {
        let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,900");
        mill.issue_document("P-1", build_payment(400, &["1"], None));
        mill.issue_document("P-2", credit);
        let Document { number, body } = Note::Restores("R".into(), "1".into(), Amount(40000)).to_document();
        mill.issue_document(&number, body);
        mill.issue_document("R", build_invoice(400, 0));
        mill.import_file(&build_export(&["1,400,0", "2,900,900"]), "");
        assert_eq!(mill.get_debts(), (900, 900));
    }
}

#[test]
fn ends_the_hold_that_keeps_an_overpayment_unapplied() {
    let (mut mill, export) = (Mill::with_invoices("Bakery,1,600"), build_export(&["1,600,0", "R-1,-70,-70,,Payment"]));
    mill.import_file(&export, "");
    mill.issue_document("P-1", build_payment(670, &[], None));
    mill.import_file(&export, "complete=true");
    assert_eq!(mill.network.describe_invoices(0), ["1 0.00 0.00 paid"]);
}

#[test]
fn refuses_a_new_invoice_without_a_total_while_the_export_lacks_credit_of_the_node() {
    for (invoices, open_units, expected) in [(&[][..], 1000, "2 unclear"), (&[], 800, "2 new"), (&["1"], 1000, "2 new")]
    {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.issue_document("P-1", build_payment(200, invoices, None));
        let file = format!("Customer,Number,Open Balance\nBakery,2,800\nBakery,1,{open_units}");
        assert_eq!(mill.import_file(&file, "")[0], expected, "{invoices:?} {open_units}");
    }
}

#[test]
fn refuses_a_new_invoice_whose_larger_reduction_may_include_the_payment_of_another_one() {
    for (rows, expected) in [(["2,1000,400", "1,500,500"], "2 unclear"), (["2,1000,400", "1,500,0"], "2 new")] {
        let mut mill = Mill::with_invoices("Bakery,1,500");
        mill.issue_document("P-1", build_payment(500, &["1"], None));
        assert_eq!(mill.import_file(&build_export(&rows), "complete=true")[0], expected, "{rows:?}");
    }
}

#[test]
fn gives_credit_to_a_new_invoice_only_if_no_other_one_fits() {
    for (rows, expected) in [
        (["2,400,200", "3,400,200", "1,1000,1000"], ["2 unclear", "3 unclear"]),
        (["2,400,200", "3,900,600", "1,1000,1000"], ["2 unclear", "3 unclear"]),
        (["2,400,200", "3,400,300", "1,1000,1000"], ["2 new", "3 new"]),
        (["2,400,200", "3,400,400", "1,1000,1000"], ["2 new", "3 new"]),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.issue_document("P-1", build_payment(200, &[], None));
        assert_eq!(mill.import_file(&build_export(&rows), "")[..2], expected, "{rows:?}");
    }
}

#[test]
fn holds_no_restored_debt_that_a_file_does_not_mention() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,70");
    mill.issue_document("P-1", build_payment(500, &["1"], None));
    let Document { number, body } = Note::Restores("R".into(), "1".into(), Amount(50000)).to_document();
    mill.issue_document(&number, body);
    mill.issue_document("R", build_invoice(500, 0));
    mill.issue_document("P-2", build_payment(70, &["2"], None));
    mill.import_file("Type,Customer,Date,Number,Amount\nPayment,Bakery,2026-12-31,R-1,70", "");
    assert_eq!(mill.get_debts(), (500, 500));
}

#[test]
fn takes_a_credit_note_without_an_invoice_for_the_rest_of_a_paid_one() {
    for (rows, expected_units) in [(&["1,500,500"][..], 500), (&["1,500,500", "C-1,-100,-100,,Sales credit note"], 400)]
    {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,800\nBakery,C-1,-100");
        mill.issue_document("P-1", build_payment(700, &["2"], None));
        mill.import_file(&build_export(rows), "complete=true");
        assert_eq!(mill.get_debts(), (500, expected_units), "{rows:?}");
    }
}

#[test]
fn asks_for_no_payment_that_the_program_may_have_on_another_invoice() {
    for (row, is_reallocated) in [("2,500,500", true), ("2,500,0", false)] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500");
        mill.issue_document("P-1", build_payment(500, &["2"], None));
        mill.import_file(&build_export(&[row]), "complete=true");
        assert_eq!(mill.get_debts(), (500, 0));
        assert_eq!(mill.messages.contains("until a payment"), !is_reallocated, "{}", mill.messages);
        assert_eq!(mill.messages.contains("correct it there"), is_reallocated, "{}", mill.messages);
    }
}

#[test]
fn warns_of_debt_that_the_export_has_and_the_node_lacks() {
    for (paid_units, rows, day, expected_units) in [
        (600, &["2,800,800"][..], 1, None),
        (600, &["2,800,800"], 31, Some(100)),
        (600, &["2,800,700"], 31, None),
        (600, &["2,800,800", "R-1,-600,-100,,Payment"], 31, None),
        (300, &["1,500,500"], 1, None),
        (300, &["1,500,500"], 31, Some(300)),
        (300, &["1,500,200"], 31, None),
        (0, &["1,500,500"], 31, None),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,800");
        match paid_units {
            0 => mill.append_lift(200),
            _ => mill.issue_document("P-1", build_payment(paid_units, &["1"], None)),
        }
        mill.view.today = jiff::civil::date(2027, 1, day);
        mill.import_file(&build_export(rows), "");
        let text =
            expected_units.map_or("more in the files".into(), |units| format!("owes {units}.00 more in the files"));
        assert_eq!(mill.messages.contains(&text), expected_units.is_some(), "{rows:?}: {}", mill.messages);
    }
}

#[test]
fn holds_the_difference_that_credit_for_another_invoice_has_left_no_room_for() {
    let mut mill = Mill::with_invoices("Bakery,1,1200\nBakery,2,1000\nBakery,C-1,-1000");
    mill.append_lift(150);
    mill.import_file(&build_export(&["1,1200,1070", "2,1000,0", "C-1,-1000,0,Paid,Sales credit note"]), "");
    assert_eq!(mill.get_debts(), (1050, 920));
}

#[test]
fn refuses_a_new_invoice_without_a_total_while_credit_lies_on_a_void_one() {
    for (row, expected) in [("1,0,Voided", "2 unclear"), ("1,400,", "2 new")] {
        let mut mill = Mill::with_invoices("Bakery,1,600");
        mill.issue_document("P-1", build_payment(200, &[], None));
        let file = format!("Customer,Number,Open Balance,Status\nBakery,2,200,\nBakery,{row}");
        assert_eq!(mill.import_file(&file, "")[0], expected, "{row}");
    }
}

#[test]
fn keeps_a_confirmed_hold_beside_the_payment_that_preceded_the_export() {
    let mut mill = Mill::with_invoices("Bakery,1,600");
    mill.import_file(&build_export(&["1,600,200"]), "");
    mill.issue_document("P-1", build_payment(200, &["1"], None));
    mill.import_file(&build_export(&["1,600,0"]), "");
    mill.issue_document("P-2", build_payment(200, &["1"], None));
    assert_eq!(mill.get_debts(), (200, 0));
}

#[test]
fn holds_no_more_in_a_repeat_for_open_credit_notes_beside_a_set_off() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500");
    mill.append_lift(200);
    for _ in 0..2 {
        mill.import_file("Customer,Number,Total\nBakery,C-1,-400\nBakery,2,500", "complete=true&release=true");
        assert_eq!(mill.get_debts(), (400, 100));
    }
}

#[test]
fn posts_a_partly_paid_invoice_beside_credit_on_an_invoice_that_the_export_confirms() {
    for (credit_units, query) in [(20, "complete=true"), (20, ""), (500, "complete=true"), (500, "")] {
        for rows in [&["4,3000,2000", "2,300,300"][..], &["4,3000,2000", "2,300,300", "1,500,0"]] {
            let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300");
            if credit_units == 500 {
                mill.issue_document("P-1", build_payment(500, &[], None));
            } else {
                mill.issue_document("C-1", build_credit_note(20, None));
                mill.issue_document("P-1", build_payment(480, &["1"], None));
            }
            mill.import_file(&build_export(rows), query);
            assert_eq!(mill.get_debts(), (2300, 2300), "{credit_units} {rows:?} {query}");
        }
    }
}

#[test]
fn posts_a_partly_paid_invoice_once_the_other_money_beside_a_credit_is_recorded() {
    let (mut mill, export) = (Mill::with_invoices("Bakery,1,500"), build_export(&["4,3000,2000"]));
    mill.issue_document("C-1", build_credit_note(20, None));
    assert_eq!(mill.import_file(&export, "complete=true")[0], "4 unclear");
    mill.issue_document("P-1", build_payment(480, &["1"], None));
    mill.import_file(&export, "complete=true");
    assert_eq!(mill.get_debts(), (2000, 2000));
}

#[test]
fn posts_an_invoice_without_a_total_beside_credit_on_an_invoice_that_other_money_has_paid() {
    for has_set_off in [false, true] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300");
        if has_set_off {
            mill.append_lift(200);
            mill.issue_document("P-1", build_payment(500, &["1"], None));
        } else {
            mill.issue_document("C-1", build_credit_note(20, None));
        }
        let results = mill.import_file("Customer,Number,Open Balance\nBakery,4,800", "complete=true");
        assert_eq!((results[0].as_str(), mill.get_debts().1), ("4 new", 800), "{has_set_off}");
    }
}

#[test]
fn refuses_a_new_invoice_whose_larger_reduction_may_include_a_deposit_that_follows_a_set_off() {
    for (invoices, expected) in [(&[][..], "2 unclear"), (&["1"], "2 new")] {
        let mut mill = Mill::with_invoices("Bakery,1,400");
        mill.append_lift(400);
        mill.issue_document("P-1", build_payment(200, invoices, None));
        assert_eq!(mill.import_file(&build_export(&["2,1200,800", "1,400,0"]), "")[0], expected, "{invoices:?}");
    }
}

#[test]
fn lowers_the_held_invoice_that_a_credit_note_above_its_remainder_names() {
    let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,600");
    mill.append_lift(150);
    mill.import_file(&build_export(&["1,400,0"]), "");
    mill.import_file("Type,Customer,Number,Amount,Invoice\nCredit note,Bakery,C-1,400,1", "");
    assert_eq!(mill.get_debts(), (450, 450));
}

#[test]
fn posts_credit_notes_that_together_exceed_a_held_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,600");
    mill.append_lift(150);
    mill.import_file(&build_export(&["1,400,0"]), "");
    let file = "Type,Customer,Number,Amount,Invoice\nCredit note,Bakery,C-1,100,1\nCredit note,Bakery,C-2,400,1";
    assert_eq!(mill.import_file(file, ""), ["C-1 new", "C-2 new"]);
}

#[test]
fn holds_nothing_if_the_program_has_divided_a_combined_payment_in_another_way() {
    for (paid_units, rows) in [
        (1900, ["1,1200,200", "2,1200,300", "3,500,500"]),
        (1900, ["1,1200,500", "2,1200,0", "3,500,500"]),
        (1000, ["1,1200,700", "2,1200,700", "3,500,500"]),
    ] {
        for is_export_first in [false, true] {
            let mut mill = Mill::with_invoices("Bakery,1,1200\nBakery,2,1200\nBakery,3,500");
            if is_export_first {
                mill.import_file(&build_export(&rows), "");
            }
            mill.issue_document("P-1", build_payment(paid_units, &["1", "2"], None));
            mill.import_file(&build_export(&rows), "");
            let debt = 2900 - paid_units;
            assert_eq!((mill.get_debts(), &*mill.commands), ((debt, debt), &[][..]), "{rows:?} {is_export_first}");
        }
    }
}

#[test]
fn holds_a_difference_that_the_division_of_a_combined_payment_does_not_explain() {
    for (earlier_units, rows, held_units) in [
        (0, ["1,1200,200", "2,1200,250", "3,500,500"], 250),
        (0, ["1,1200,200", "2,1200,500", "3,500,300"], 200),
        (0, ["1,1200,200", "2,1000,300", "3,500,500"], 200),
        (200, ["1,1200,200", "2,1200,100", "3,500,500"], 200),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1200\nBakery,2,1200\nBakery,3,500");
        if earlier_units > 0 {
            mill.issue_document("P-0", build_payment(earlier_units, &["1"], None));
        }
        mill.issue_document("P-1", build_payment(1900, &["1", "2"], None));
        mill.import_file(&build_export(&rows), "");
        assert_eq!(mill.get_debts(), (1000 - earlier_units, 1000 - earlier_units - held_units), "{rows:?}");
    }
}

#[test]
fn compares_a_combined_payment_beside_the_set_offs_that_the_program_can_have() {
    // The node has 300 of set-offs and 900 of the payment on invoice 1, and 700 of the payment on invoice 2.
    for (query, [first_units, second_units], held_units) in [
        ("", [500, 300], 0),
        ("set_offs_booked=true", [200, 300], 0),
        ("", [200, 300], 200),
        ("", [300, 200], 300),
        ("set_offs_booked=true", [300, 200], 300),
        ("set_offs_booked=true", [50, 450], 50),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1200\nBakery,2,1200");
        [50, 250].into_iter().for_each(|units| mill.append_lift(units));
        mill.issue_document("P-1", build_payment(1600, &["1", "2"], None));
        mill.import_file(&build_export(&[&format!("1,1200,{first_units}"), &format!("2,1200,{second_units}")]), query);
        assert_eq!(mill.get_debts(), (500, 500 - held_units), "{query} {first_units} {second_units}");
    }
}

#[test]
#[should_panic(expected = "bug 243")]
fn holds_only_the_discount_of_an_invoice_that_a_payment_without_invoices_has_paid() {
    let mut mill = Mill::with_invoices("Bakery,1,2000\nBakery,2,1000");
    mill.issue_document("P-1", build_payment(980, &[], None));
    mill.import_file(&build_export(&["1,2000,2000", "2,1000,0"]), "");
    assert_eq!(mill.get_debts(), (2020, 2000), "bug 243: owed debt is held");
}

#[test]
fn refuses_a_new_invoice_whose_credit_lies_on_one_that_an_earlier_import_holds() {
    for (earlier_row, row, query, expected) in [
        ("1,1000,0", "2,400,0", "", "2 unclear"),
        ("1,1000,500", "2,900,500", "", "2 unclear"),
        ("1,1000,0", "2,400,0", "release=true", "2 new"),
        ("1,1000,1000", "2,400,0", "", "2 new"),
        ("1,1000,1000", "2,900,500", "", "2 new"),
        ("1,1000,0", "2,400,400", "", "2 new"),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.issue_document("P-1", build_payment(400, &[], None));
        mill.import_file(&build_export(&[earlier_row]), "");
        let outcomes = mill.import_file(&build_export(&[row, "1,1000,1000"]), query);
        assert_eq!(outcomes[0], expected, "{earlier_row} {row} {query}");
    }
}
