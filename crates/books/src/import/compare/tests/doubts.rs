//! The holds of credit notes that an import refuses.

use super::*;

/// Imports a credit note that names no invoice and is unclear, unless `options` accept its means of payment.
fn import_voucher(mill: &mut Mill, number: &str, units: i64, options: &str) -> Vec<String> {
    let file = format!("Type,Customer,Number,Amount,Payment method\nCredit note,Bakery,{number},{units},Voucher");
    mill.import_file(&file, options)
}

fn list_hold_numbers(mill: &Mill) -> Vec<String> {
    let holds = mill.documents.iter().filter(|document| matches!(document.body, DocumentBody::Hold { .. }));
    holds.map(|hold| hold.number.clone()).collect()
}

#[test]
fn adds_the_holds_of_unclear_credit_notes_in_two_files() {
    let long_number = "X".repeat(190);
    for (ledger_version, prefix) in [(3, "C"), (4, "C"), (4, &long_number)] {
        let mut mill = Mill::with_invoices("Bakery,1,200\nBakery,2,800");
        mill.network.ledger_version = ledger_version;
        for (suffix, units, expected_units) in
            [("-1", 100, 900), ("-2", 150, 750), (" 01", 100, 750), ("-3", 100, 650), ("-3", 120, 630), ("-3", 90, 630)]
        {
            import_voucher(&mut mill, &format!("{prefix}{suffix}"), units, "");
            assert_eq!(mill.get_debts(), (1000, expected_units), "{ledger_version} {suffix} {units}");
        }
        import_voucher(&mut mill, &format!("{prefix}-3"), 90, "release=true");
        assert_eq!(mill.get_debts(), (1000, 660));
    }
}

#[test]
fn adds_the_holds_of_credit_notes_that_name_one_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,200");
    for (number, expected) in [("C-1", &["2 held 150.00"][..]), ("C-2", &["1 held 100.00", "2 held 50.00"])] {
        let file =
            format!("counterparty,kind,number,amount,invoice,payment_method\nBakery,credit_note,{number},150,2,Card");
        assert_eq!(mill.import_file(&file, "")[1..], *expected);
    }
    assert_eq!(mill.get_debts(), (700, 400));
}

#[test]
fn ends_the_hold_of_an_unclear_credit_note_once_that_is_posted() {
    for (ledger_version, is_issued_by_hand) in [(3, false), (4, false), (4, true)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.network.ledger_version = ledger_version;
        import_voucher(&mut mill, "C-1", 100, "");
        import_voucher(&mut mill, "C-2", 100, "");
        match is_issued_by_hand {
            true => mill.issue_document("c 1", build_credit_note(100, Some("1"))),
            false => drop(import_voucher(&mut mill, "C-1", 100, "columns=payment_method=")),
        }
        assert_eq!(mill.get_debts(), (900, 800));
        import_voucher(&mut mill, "C-1", 100, "");
        assert_eq!(mill.get_debts(), (900, 800));
    }
}

#[test]
fn keeps_the_hold_of_an_unclear_credit_note_after_other_money() {
    let mut mill = Mill::with_invoices("Bakery,1,300\nBakery,2,700");
    import_voucher(&mut mill, "C-1", 100, "");
    mill.issue_document("P-1", build_payment(100, &["1"], None));
    assert_eq!(mill.get_debts(), (900, 800));
    mill.import_file(&build_export(&["1,300,0"]), "");
    assert_eq!(mill.get_debts(), (900, 600));
    mill.issue_document("P-2", build_payment(200, &["1"], None));
    assert_eq!(mill.get_debts(), (700, 600));
    mill.issue_document("C-1", build_credit_note(60, None));
    assert_eq!(mill.get_debts(), (640, 600));
}

#[test]
fn holds_a_later_invoice_for_an_unclear_credit_note() {
    let mut mill = Mill::new();
    assert_eq!(import_voucher(&mut mill, "C-1", 100, ""), ["C-1 unclear"]);
    assert_eq!(mill.import_file(&build_export(&["1,60,60"]), ""), ["1 new", "1 held 60.00"]);
    mill.issue_document("2", build_invoice(500, 0));
    assert_eq!(mill.get_debts(), (560, 460));
}

#[test]
fn keeps_the_hold_of_an_unclear_credit_note_while_that_is_queued() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    import_voucher(&mut mill, "C-1", 100, "");
    let credit_note = Document { number: "C-1".into(), body: build_credit_note(100, None) };
    mill.view.queued_documents.insert(LinkId(0), vec![credit_note]);
    mill.import_file(&build_export(&["1,1000,1000"]), "");
    assert_eq!(mill.get_debts(), (1000, 900));
}

#[test]
fn holds_an_unclear_credit_note_beside_another_hold() {
    for rows in ["Bakery,1,500", "Bakery,1,500\nBakery,2,200"] {
        let mut mill = Mill::with_invoices(rows);
        let total = mill.get_debts().0;
        mill.issue_document("H-1", build_hold(500, HoldReason::Receivable, &["1"]));
        import_voucher(&mut mill, "C-1", 100, "");
        assert_eq!(mill.get_debts(), (total, (total - 600).max(0)));
        // No review follows.
        mill.network.issue_document(0, 1, "H-1", DocumentBody::Release(ReleaseTarget::Hold));
        assert_eq!(mill.get_debts(), (total, total - 100));
    }
}

#[test]
fn holds_an_unclear_credit_note_once_after_another_hold_has_ended() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,200");
    import_voucher(&mut mill, "C-1", 100, "");
    mill.issue_document("H-1", build_hold(500, HoldReason::Unreconciled, &["1"]));
    assert_eq!(mill.get_debts(), (700, 100));
    mill.issue_document("H-1", DocumentBody::Release(ReleaseTarget::Hold));
    assert_eq!(mill.get_debts(), (700, 600));
}

#[test]
fn ends_the_hold_of_an_unclear_credit_note_on_request_until_a_file_has_it_again() {
    let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,50");
    for _ in 0..2 {
        import_voucher(&mut mill, "C-1", 100, "");
        assert_eq!(mill.get_debts(), (1050, 950));
        mill.issue_document(&list_hold_numbers(&mill)[0], DocumentBody::Release(ReleaseTarget::Hold));
        assert_eq!(mill.get_debts(), (1050, 1050));
        import_voucher(&mut mill, "C-1", 100, "");
        for (row, query, expected_units) in
            [("1,1000,1000", "", 950), ("2,50,50", "release=true", 950), ("1,1000,1000", "release=true", 1050)]
        {
            mill.import_file(&build_export(&[row]), query);
            assert_eq!(mill.get_debts(), (1050, expected_units), "{row} {query}");
        }
    }
}

#[test]
fn holds_a_credit_note_that_is_refused_for_its_number() {
    for (rows, expected_units) in [
        ("C-1,-80,2026-12-20", 920),
        ("C-1,-50,2027-01-01", 900),
        ("C-2,-30,2026-12-21\nBakery,C-02,-70,2026-12-21", 880),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        let build_file = |rows: &str| format!("counterparty,number,amount,date\nBakery,{rows}");
        mill.import_file(&build_file("C-1,-50,2026-12-20"), "");
        let files: Vec<_> = rows.split("\nBakery,").map(build_file).collect();
        for _ in 0..2 {
            mill.import_files(&Vec::from_iter(files.iter().map(String::as_str)), "");
            assert_eq!(mill.get_debts(), (950, expected_units), "{rows}");
        }
    }
}

#[test]
fn holds_more_unclear_credit_notes_than_an_invoice_has_room_for_holds() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let rows: String = (0..120).map(|index| format!("\nCredit note,Bakery,C-{index},1,Voucher")).collect();
    let file = format!("Type,Customer,Number,Amount,Payment method{rows}");
    for _ in 0..2 {
        mill.import_file(&file, "");
        assert!(mill.get_debts().1 <= 880);
    }
    mill.import_file(&file, "columns=payment_method=");
    assert_eq!(mill.get_debts(), (880, 880));
}

#[test]
fn adds_the_holds_of_unclear_rows_without_numbers() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    for _ in 0..2 {
        mill.import_file("Customer,Type,Number,Amount\nBakery,Misc,,-30\nBakery,Misc,,-70\nBakery,Misc,,-70", "");
        assert_eq!(mill.get_debts(), (1000, 830));
    }
}

#[test]
fn holds_a_credit_note_that_a_limit_refuses() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    let terms = Terms { granted_limit: Amount(1_000_000), ..Terms::default() };
    mill.issue_document("limit", DocumentBody::Limit(terms));
    mill.issue_document("P-1", build_payment(100, &["1"], None));
    let results = mill.import_file("counterparty,kind,number,amount,invoice\nBakery,credit_note,C-1,1000,1", "");
    assert_eq!((results, mill.get_debts()), (vec!["C-1 rejected".into(), "1 held 900.00".into()], (900, 0)));
}

#[test]
fn releases_the_hold_of_an_unclear_credit_note_on_restored_debt() {
    let mut mill = Mill::with_invoices("Bakery,1,300");
    mill.issue_document("P-1", build_payment(300, &["1"], None));
    mill.issue_document("return 2027-01-01 300.00 0123456789abcdef", build_invoice(300, 0));
    import_voucher(&mut mill, "C-1", 100, "");
    assert_eq!(mill.get_debts(), (300, 200));
    mill.import_file(&build_export(&["1,300,300"]), "release=true");
    assert_eq!(mill.get_debts(), (300, 300));
}

#[test]
fn holds_the_sum_of_an_unclear_negative_invoice_whatever_its_first_line() {
    for (lines, expected_units) in [
        (&[(10, ""), (-200, "Cash")][..], 810),
        (&[(-200, "Cash"), (10, "")], 810),
        (&[(10, ""), (20, "Cash"), (-200, "")], 830),
        (&[(100, ""), (200, "Cash"), (-150, "")], 1000),
        (&[(-20, ""), (500, "Cash")], 1000),
    ] {
        let mut text = String::from("type,customer,number,quantity,price,amount,payment method");
        text.extend(lines.iter().map(|(units, method)| format!("\nInvoice,Bakery,2,1,{units},{units},{method}")));
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        assert_eq!(mill.import_file(&text, "")[0], "2 unclear");
        assert_eq!(mill.get_debts(), (1000, expected_units), "{lines:?}");
    }
}
