//! Which of the node's payments records which receipt, and what an allocation to an unlisted invoice holds.

use jiff::ToSpan;

use super::corrections::{advance_days, build_audit_trail, build_sage_day_book};
use super::*;
use crate::calendar::to_protocol_date;
use crate::import::compare::report::Remedy;

/// Records a payment whose value date is `day`, counted from 1 December 2026.
fn issue_payment(mill: &mut Mill, day: i32, units: i64, invoices: &[&str]) {
    let value_date = to_protocol_date(jiff::civil::date(2026, 11, 30) + day.days());
    let (amount, invoices) = (Amount(units * 100), invoices.iter().map(|&number| number.into()).collect());
    let body = DocumentBody::DatedPayment { amount, invoices, announcement: None, value_date };
    mill.issue_document(&format!("P-{day}"), body);
}

#[test]
fn keeps_a_receipt_held_beside_an_equal_payment_of_a_month_later() {
    for (day, expected_units) in [(62, 500), (43, 500), (35, 1000)] {
        for is_deposit in [false, true] {
            let (mut mill, invoices) = (Mill::new(), build_export(&["1,500,500", "2,500,500", "3,500,500"]));
            let mut files = [invoices, build_sage_day_book(&["1,SR,30/12/2026,CHQ,500"])];
            files.rotate_left(is_deposit.into());
            files.iter().for_each(|file| drop(mill.import_file(file, "")));
            advance_days(&mut mill, 31);
            issue_payment(&mut mill, day, 500, &["1"]);
            assert_eq!(mill.get_debts(), (1000, expected_units), "{day} {is_deposit}");
        }
    }
}

#[test]
fn gives_a_payment_to_the_nearest_receipt() {
    let mut mill = Mill::with_invoices("Bakery,1,2000");
    [14, 22].into_iter().for_each(|day| issue_payment(&mut mill, day, 500, &["1"]));
    for (row, expected_units) in [("1,SR,23/12/2026,BACS,500", 1000), ("2,SR,30/12/2026,CHQ,500", 500)] {
        mill.import_file(&build_sage_day_book(&[row]), "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{row}");
    }
}

#[test]
fn takes_a_returned_payment_only_for_a_receipt_that_precedes_the_return() {
    for (date, expected_units) in [("22/12/2026", 1000), ("23/12/2026", 1000), ("25/12/2026", 500), ("29/12/2026", 500)]
    {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        issue_payment(&mut mill, 22, 500, &["1"]);
        let body = DocumentBody::Invoice { amount: Amount(50000), issue_date: None, due_date: None };
        mill.issue_document("return 2026-12-25 500.00 1", body);
        mill.import_file(&build_sage_day_book(&["1,SI,20/12/2026,1,1000", &format!("2,SR,{date},CHQ,500")]), "");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{date}");
    }
}

#[test]
fn takes_the_payment_of_an_allocated_receipt_for_none_of_a_later_file() {
    let first = build_audit_trail(&["1,SI,20/12/2026,1,2000,N,500", "2,SR,22/12/2026,BACS,500,Y,500"]);
    let second = build_audit_trail(&["3,SR,29/12/2026,100417,500,Y,500"]);
    for payment_step in 0..3 {
        let mut mill = Mill::with_invoices("Bakery,1,2000");
        for (step, file) in [&first, &second, &second].into_iter().enumerate() {
            if step == payment_step {
                issue_payment(&mut mill, 22, 500, &["1"]);
            }
            mill.import_file(file, "");
        }
        assert_eq!(mill.get_debts(), (1500, 1000), "{payment_step}");
        issue_payment(&mut mill, 29, 500, &["1"]);
        assert_eq!(mill.get_debts(), (1000, 1000), "{payment_step}");
    }
}

#[test]
fn prefers_a_nearer_sum_to_a_single_payment() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,500\nBakery,3,500\nBakery,4,900");
    issue_payment(&mut mill, 22, 1000, &["1", "2"]);
    issue_payment(&mut mill, 26, 500, &["3"]);
    let rows = ["1,SR,23/12/2026,R1,500", "2,SR,23/12/2026,R1,500", "3,SR,27/12/2026,R2,500"];
    mill.import_file(&build_sage_day_book(&rows), "");
    assert_eq!(mill.get_debts(), (900, 900));
}

#[test]
fn asks_whether_a_distant_payment_records_a_receipt() {
    let day_book = build_sage_day_book(&["1,SR,31/12/2026,BACS,537"]);
    for first_query in ["", "release=true"] {
        let mut mill = Mill::with_invoices("Bakery,1,537\nBakery,2,800");
        issue_payment(&mut mill, 13, 537, &["1"]);
        for query in [first_query, ""] {
            mill.import_file(&day_book, query);
            let remedies: Vec<_> = mill.differences.iter().map(|difference| difference.remedy).collect();
            assert_eq!((mill.get_debts(), remedies), ((800, 263), vec![Remedy::Release]));
            assert!(mill.messages.contains("may be payment \"P-13\" of 2026-12-13"), "{}", mill.messages);
        }
        for query in ["release=true", ""] {
            mill.import_file(&day_book, query);
            assert_eq!(mill.get_debts(), (800, 800), "{query}");
        }
    }
}

#[test]
fn holds_an_allocated_credit_note_whose_invoice_the_file_lacks() {
    let generic = "Type,Customer,Number,Total,Open amount\nInvoice,Bakery,2,300,300\nCredit note,Bakery,C-1,200,0";
    let build_file =
        |cells| build_audit_trail(&["6,SI,25/12/2026,2,300,N,0", &format!("7,SC,26/12/2026,C-1,200,{cells}")]);
    for file in [build_file("Y,200"), build_file("N,150"), generic.into()] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        for _ in 0..2 {
            mill.import_file(&file, "");
            assert_eq!(mill.get_debts(), (1300, 1100), "{file}");
        }
        mill.issue_document("C-1", build_credit_note(200, Some("1")));
        mill.import_file(&file, "");
        assert_eq!(mill.get_debts(), (1100, 1100), "{file}");
    }
}

#[test]
fn holds_nothing_for_allocations_that_the_file_or_the_node_explains() {
    let rows = [
        "2,SI,20/12/2026,2,300,Y,300",
        "3,SC,21/12/2026,C-1,50,Y,50",
        "4,SI,21/12/2026,3,120,Y,120",
        "5,SI,21/12/2026,4,80,Y,80",
        "6,SR,22/12/2026,BACS,400,Y,400",
        "7,SR,27/12/2026,BACS,250,Y,250",
        "8,SR,28/12/2026,BACS,200,Y,200",
    ];
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    issue_payment(&mut mill, 22, 400, &["1"]);
    for _ in 0..2 {
        mill.import_file(&build_audit_trail(&rows), "");
        assert_eq!(mill.get_debts(), (600, 600));
    }
}

#[test]
fn holds_a_part_payment_that_only_an_allocated_receipt_shows() {
    let file = build_audit_trail(&["1,SI,20/12/2026,1,1000,N,700", "2,SR,27/12/2026,BACS,700,Y,700"]);
    let query = "columns=paid_amount=,ignore=Amount Paid";
    assert_eq!(Mill::new().import_file(&file, query), ["1 unapplied_payment"]);
    for (paid_units, expected_debts) in [(None, (1000, 300)), (Some(700), (300, 300))] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        paid_units.into_iter().for_each(|units| issue_payment(&mut mill, 27, units, &["1"]));
        mill.import_file(&file, query);
        assert_eq!(mill.get_debts(), expected_debts);
    }
}

#[test]
#[should_panic(expected = "bug 253")]
fn holds_an_allocated_receipt_beside_an_equal_invoice_that_a_later_receipt_has_paid() {
    let mut mill = Mill::with_invoices("Bakery,1,300");
    mill.import_file(&build_audit_trail(&["2,SI,20/12/2026,2,300,Y,300", "3,SR,27/12/2026,CHQ,300,Y,300"]), "");
    assert_eq!(mill.get_debts(), (300, 0), "bug 253: paid debt is clearable");
}

#[test]
#[should_panic(expected = "bug 255")]
fn holds_a_smaller_receipt_that_quotes_an_unbooked_notice() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.append_lift(300);
    let number = crate::report::notices::format_number_prefix(mill.network.get_trustline_id(1)) + "1";
    mill.import_file(&build_sage_day_book(&[&format!("1,SR,01/01/2027,{number},100")]), "");
    assert_eq!(mill.get_debts(), (700, 600), "bug 255: paid debt is clearable");
}

#[test]
fn releases_the_earlier_amount_of_a_corrected_receipt() {
    for invoice_rows in [&[][..], &["1,SI,20/12/2026,1,1000"]] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        for (units, query, expected_units) in
            [(500, "", 500), (400, "", 100), (400, "release=true", 600), (400, "", 600)]
        {
            let row = format!("3,SR,30/12/2026,BACS,{units}");
            mill.import_file(&build_sage_day_book(&[invoice_rows, &[&row]].concat()), query);
            assert_eq!(mill.get_debts(), (1000, expected_units), "{invoice_rows:?} {units} {query}");
        }
    }
}

#[test]
fn holds_a_receipt_once_that_has_paid_a_listed_and_an_unlisted_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,700\nBakery,2,300\nBakery,3,5000");
    mill.import_file(&build_audit_trail(&["2,SI,20/12/2026,2,300,Y,300", "3,SR,27/12/2026,CHQ,1000,Y,1000"]), "");
    assert_eq!(mill.get_debts(), (6000, 5000));
}

#[test]
fn holds_no_credit_note_that_a_receipt_for_several_listed_invoices_is_net_of() {
    let rows = [
        "2,SI,20/12/2026,2,300,Y,300",
        "3,SI,20/12/2026,3,200,Y,200",
        "4,SC,21/12/2026,C-1,50,Y,50",
        "5,SR,22/12/2026,BACS,400,Y,400",
        "6,SR,27/12/2026,BACS,450,Y,450",
    ];
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    issue_payment(&mut mill, 22, 400, &["1"]);
    mill.import_file(&build_audit_trail(&rows), "");
    assert_eq!(mill.get_debts(), (600, 600));
}

#[test]
fn holds_the_one_of_two_equal_allocated_receipts_that_the_node_lacks() {
    for day in [16, 30] {
        let mut mill = Mill::with_invoices("Bakery,1,300\nBakery,2,300\nBakery,3,5000");
        issue_payment(&mut mill, day, 300, &["2"]);
        let rows = ["2,SI,10/12/2026,2,300,Y,300", "3,SR,16/12/2026,BACS,300,Y,300", "4,SR,30/12/2026,CHQ,300,Y,300"];
        mill.import_file(&build_audit_trail(&rows), "");
        assert_eq!(mill.get_debts(), (5300, 5000), "{day}");
    }
}

#[test]
fn asks_about_a_late_cheque_in_the_next_import() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,2000");
    mill.import_file(&build_sage_day_book(&["1,SR,30/12/2026,CHQ,500"]), "");
    advance_days(&mut mill, 14);
    issue_payment(&mut mill, 43, 500, &["1"]);
    let day_book = build_sage_day_book(&["2,SI,12/01/2027,3,100"]);
    mill.import_file(&day_book, "");
    assert_eq!(mill.get_debts(), (2100, 1600));
    assert!(mill.messages.contains("may be payment \"P-43\""), "{}", mill.messages);
    mill.import_file(&day_book, "release=true");
    assert_eq!(mill.get_debts(), (2100, 2100));
}

#[test]
fn reopens_no_receipt_when_an_equal_one_is_released() {
    for rows in [["1,SR,30/12/2026,A,200", "2,SR,30/12/2026,B,200"], ["2,SR,30/12/2026,B,200", "1,SR,30/12/2026,A,200"]]
    {
        let mut mill = Mill::new();
        mill.import_file(&build_sage_day_book(&rows), "");
        for (query, expected_units) in [("", 600), ("release=true", 800)] {
            mill.import_file(&build_export(&["1,1000,800"]), query);
            assert_eq!(mill.get_debts(), (800, expected_units), "{rows:?} {query}");
        }
    }
}
