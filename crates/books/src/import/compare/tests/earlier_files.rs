//! What a file shows as open although another one has shown more.

use super::*;

/// Returns an e-invoice of the mill to the bakery, of which nothing is prepaid.
fn build_e_invoice(number: &str, units: i64) -> String {
    let (text, amount) =
        (UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery"), format!(">{units}<"));
    text.replace(">100.00<", ">0<")
        .replace(">240.50<", &amount)
        .replace(">140.50<", &amount)
        .replace("2027 / 17", number)
}

#[test]
fn posts_no_invoice_that_an_earlier_file_has_shown_as_closed() {
    let (e_invoice, open_export) = (build_e_invoice("INV-1", 1000), build_export(&["inv 01,1000,1000"]));
    for (row, expected_results) in [
        ("INV-1,1000,0", ["unclear", "unclear"]),
        ("INV-1,1000,1000,Voided", ["unclear", "unclear"]),
        ("INV-1,1000,1000,With lawyer", ["unclear", "new"]),
        ("INV-1,1000,1000,Draft", ["new", "new"]),
        ("INV-2,1000,0", ["new", "new"]),
    ] {
        for (file, expected) in [&e_invoice, &open_export].into_iter().zip(expected_results) {
            let mut mill = Mill::new();
            mill.import_file(&build_export(&[row]), "");
            mill.import_file(&build_export(&[row]), "");
            assert!(mill.documents.is_empty());
            assert!(mill.import_file(file, "")[0].ends_with(expected), "{row}");
            mill.import_file(&open_export, "release=true");
            assert_eq!(mill.get_debts(), (1000, 1000));
        }
    }
}

#[test]
fn remembers_each_of_many_closed_invoices_with_its_year() {
    let build_file = |year, open_units| {
        let rows: String = (0..30).map(|index| format!("\nBakery,{index},{year}-01-05,50,{open_units}")).collect();
        format!("counterparty,number,date,total,open_amount{rows}")
    };
    let mut mill = Mill::new();
    mill.import_file(&build_file(2026, 0), "");
    for (year, expected_units) in [(2026, 0), (2027, 1500)] {
        mill.import_file(&build_file(year, 50), "");
        assert_eq!(mill.get_debts().0, expected_units);
    }
}

#[test]
fn posts_no_invoice_that_the_receipt_of_an_earlier_file_covers_until_that_is_recorded() {
    let invoice = "Type,Customer,Date,Number,Amount\nInvoice,Bakery,2026-12-31,1,500";
    let day_book = format!("{invoice}\nPayment,Bakery,2026-12-30,R-1,100");
    let mut mill = Mill::new();
    assert_eq!(mill.import_file(&day_book, ""), ["1 unapplied_payment"]);
    assert_eq!(mill.import_file(invoice, ""), ["1 unclear"]);
    mill.issue_document("P-1", build_payment(100, &[], None));
    assert_eq!(mill.import_file(&day_book, ""), ["1 new"]);
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn holds_a_credit_note_that_may_have_closed_a_skipped_invoice() {
    for (row, expected_debts) in
        [("-500,2026-12-20", (1000, 500)), ("-400,2026-12-20", (600, 600)), ("-500,2027-01-02", (500, 500))]
    {
        let mut mill = Mill::new();
        mill.import_file(&build_export(&["1,1000,1000", "2,500,0"]), "");
        mill.import_file(&format!("counterparty,number,amount,date\nBakery,C-1,{row}"), "");
        assert_eq!(mill.get_debts(), expected_debts, "{row}");
    }
}

#[test]
fn takes_no_e_invoice_beside_an_export_as_proof_that_it_is_unpaid() {
    let [first, second, third] =
        [("1", 1000), ("2", 500), ("3", 70)].map(|(number, units)| build_e_invoice(number, units));
    let export = build_export(&["2,500,500"]);
    let mut mill = Mill::new();
    mill.import_files(&[&first, &second], "");
    mill.import_files(&[&second, &export, &first, &third], "complete=true");
    assert_eq!(mill.get_debts(), (1500, 500));
    mill.import_files(&[&first, &export, &second], "release=true");
    assert_eq!(mill.get_debts(), (1500, 500));
    mill.import_files(&[&first, &build_export(&["1,1000,1000"])], "release=true");
    assert_eq!(mill.get_debts(), (1500, 1500));
}

#[test]
fn takes_the_open_amount_of_an_export_over_that_of_its_e_invoice() {
    let e_invoice = build_e_invoice("1", 1000);
    for (row, is_known, expected_debts) in [
        ("1,1000,600", true, (600, 600)),
        ("1,1000,500", true, (600, 500)),
        ("1,900,600", true, (600, 0)),
        ("1,1000,600", false, (600, 600)),
        ("1,1000,0", false, (0, 0)),
    ] {
        let export = build_export(&[row]);
        for files in [[e_invoice.as_str(), &export], [&export, &e_invoice]] {
            let mut mill = Mill::new();
            if is_known {
                mill.import_file(&e_invoice, "");
                mill.issue_document("P-1", build_payment(400, &["1"], None));
            }
            mill.import_files(&files, "");
            assert_eq!(mill.get_debts(), expected_debts, "{row} {is_known}");
        }
    }
}

#[test]
fn accepts_the_e_invoice_of_a_paid_invoice_beside_a_complete_export() {
    let (mut mill, e_invoice) = (Mill::with_invoices("Bakery,2,500"), build_e_invoice("INV-1", 1000));
    mill.import_file(&e_invoice, "");
    mill.issue_document("P-1", build_payment(1000, &["INV-1"], None));
    let results = mill.import_files(&[&build_export(&["2,500,500"]), &e_invoice], "complete=true");
    assert_eq!(results, ["2 already_saved", "INV-1 already_saved"]);
}

#[test]
fn notes_no_total_for_a_paid_row_of_a_file_without_totals() {
    let mut mill = Mill::new();
    for open_units in [800, 0] {
        mill.import_file(&format!("Customer,Number,Open Balance\nBakery,1,{open_units}"), "");
    }
    assert_eq!(mill.get_debts(), (800, 0));
    assert!(
        mill.documents.iter().all(|document| !document.number.starts_with("note {\"total\"")),
        "{:?}",
        mill.documents
    );
}

#[test]
fn posts_no_invoice_that_an_earlier_file_has_shown_as_paid_if_either_lacks_totals() {
    let build_file = |has_totals, open_units| match has_totals {
        true => build_export(&[&format!("1,1000,{open_units}")]),
        false => format!("Customer,Number,Open Balance\nBakery,1,{open_units}"),
    };
    for (first_has_totals, second_has_totals) in [(false, false), (false, true), (true, false)] {
        let mut mill = Mill::new();
        mill.import_file(&build_file(first_has_totals, 0), "");
        assert_eq!(mill.import_file(&build_file(second_has_totals, 600), ""), ["1 unclear"]);
        assert_eq!(mill.import_file(&build_file(second_has_totals, 600), "release=true"), ["1 new"]);
    }
}

#[test]
fn posts_no_more_than_an_earlier_file_has_shown_of_a_refused_invoice() {
    for (open_units, query, expected) in [(1000, "", "1 unclear"), (600, "", "1 new"), (1000, "release=true", "1 new")]
    {
        let mut mill = Mill::new();
        let build_limit =
            |units: i64| DocumentBody::Limit(Terms { granted_limit: Amount(units * 100), ..Terms::default() });
        mill.issue_document("low limit", build_limit(100));
        for document_count in [2, 0] {
            assert_eq!(mill.import_file(&build_export(&["1,1000,600"]), ""), ["1 rejected"]);
            assert_eq!(mill.documents.len(), document_count);
        }
        mill.issue_document("high limit", build_limit(5000));
        assert_eq!(mill.import_file(&build_export(&[&format!("1,1000,{open_units}")]), query), [expected]);
    }
}

#[test]
fn posts_an_invoice_that_a_receipt_has_covered_once_the_export_or_the_node_has_that() {
    let day_book = "Type,Customer,Date,Number,Amount\nInvoice,Bakery,2026-12-30,1,500\n\
                    Invoice,Bakery,2026-12-30,2,700\nPayment,Bakery,2026-12-31,R-1,100";
    for (rows, is_recorded, expected) in [
        (["1,500,500", "2,700,700"], false, "1 unclear"),
        (["1,500,400", "2,700,700"], false, "1 new"),
        (["1,500,500", "2,700,600"], false, "1 new"),
        (["1,500,500", "2,700,600"], true, "1 new"),
    ] {
        let mut mill = Mill::new();
        assert_eq!(mill.import_file(day_book, ""), ["1 unapplied_payment", "2 new"]);
        if is_recorded {
            mill.issue_document("P-1", build_payment(100, &["2"], None));
        }
        assert_eq!(mill.import_file(&build_export(&rows), "")[0], expected, "{rows:?} {is_recorded}");
    }
}

#[test]
fn posts_no_invoice_that_the_refused_credit_note_of_an_earlier_file_may_reverse() {
    let day_book = "Type,Customer,Date,Number,Amount\nInvoice,Bakery,2026-12-30,1,500\nInvoice,Bakery,2026-12-30,2,700\n\
                    Payment,Bakery,2026-12-31,R-1,100\nCredit note,Bakery,2026-12-31,C-1,500";
    let mut mill = Mill::new();
    mill.import_file(day_book, "");
    assert_eq!(mill.import_file(&build_export(&["1,500,500", "2,700,600"]), "")[0], "1 unclear");
    mill.issue_document("P-1", build_payment(100, &["2"], None));
    mill.import_file(day_book, "");
    assert_eq!(mill.get_debts(), (600, 600));
}

#[test]
fn posts_no_invoice_in_full_that_a_refused_credit_note_has_named() {
    let credit_note = "counterparty,number,amount,invoice\nBakery,C-1,-800,1";
    for (open_units, has_credit_note, expected_units) in [(1200, false, 0), (400, false, 400), (1200, true, 400)] {
        let mut mill = Mill::new();
        assert_eq!(mill.import_file(credit_note, ""), ["C-1 unclear"]);
        let export = build_export(&[&format!("1,1200,{open_units}")]);
        mill.import_files(&[export.as_str(), credit_note][..1 + usize::from(has_credit_note)], "");
        assert_eq!(mill.get_debts(), (expected_units, expected_units), "{open_units} {has_credit_note}");
    }
}

#[test]
fn holds_an_earlier_credit_note_on_an_open_amount_without_a_total_of_any_date() {
    // Today is 2027-01-08, and the credit note was imported on 2027-01-01.
    for (amount_column, date) in [
        ("Open Balance", "2027-01-02"),
        ("Open Balance", "2027-01-01"),
        ("Open Balance", "2027-01-09"),
        ("Total", "2027-01-02"),
    ] {
        let mut mill = Mill::new();
        assert_eq!(mill.import_file(EARLY_CREDIT_NOTE, ""), ["C-1 unclear"]);
        mill.view.today = jiff::civil::date(2027, 1, 8);
        let export = format!("Customer,Number,Date,{amount_column}\nBakery,1,2026-12-20,400\nBakery,2,{date},50");
        for (query, clearable_units) in [("", 350), ("", 350), ("release=true", 450)] {
            mill.import_file(&export, query);
            assert_eq!(mill.get_debts(), (450, clearable_units), "bug 2403: {amount_column} {date} {query}");
        }
    }
}

#[test]
fn posts_an_invoice_and_its_earlier_credit_note_that_are_imported_separately() {
    let mut mill = Mill::new();
    for _ in 0..2 {
        mill.import_file("counterparty,number,amount,invoice\nBakery,C-1,-100,1", "");
        mill.import_file("counterparty,number,amount\nBakery,1,500", "");
    }
    assert_eq!(mill.get_debts(), (400, 400), "bug 2402: the files refuse each other");
}

const EARLY_CREDIT_NOTE: &str = "counterparty,number,amount,invoice\nBakery,C-1,-100,1";

#[test]
fn holds_all_earlier_credit_notes_of_an_invoice_until_they_are_saved() {
    let (mut mill, second) = (Mill::with_invoices("Bakery,7,30"), EARLY_CREDIT_NOTE.replace("C-1", "C-2"));
    for file in [EARLY_CREDIT_NOTE, &second, EARLY_CREDIT_NOTE] {
        mill.import_file(file, "");
        assert_eq!(mill.get_debts(), (30, 30));
    }
    assert_eq!(mill.import_file("counterparty,number,amount\nBakery,1,500", ""), ["1 new", "1 held 200.00"]);
    assert_eq!(mill.get_debts(), (530, 330));
    mill.import_file(&second, "");
    assert_eq!(mill.get_debts(), (430, 330));
    mill.issue_document("C-1", build_credit_note(100, Some("1")));
    assert_eq!(mill.get_debts(), (330, 330));
}

#[test]
fn holds_earlier_credit_notes_of_which_an_export_has_deducted_only_one() {
    let mut mill = Mill::new();
    mill.import_file(EARLY_CREDIT_NOTE, "");
    mill.import_file(&EARLY_CREDIT_NOTE.replace("C-1", "C-2"), "");
    mill.import_file(&build_export(&["1,500,400"]), "");
    assert_eq!(mill.get_debts(), (400, 200), "bug 2404: credited debt is clearable");
}

#[test]
fn holds_nothing_for_an_earlier_credit_note_that_is_saved_listed_or_released() {
    let invoice = "counterparty,number,amount\nBakery,1,500";
    for (is_saved, files, query, expected_units) in [
        (true, &[invoice][..], "", 700),
        (false, &[invoice, EARLY_CREDIT_NOTE], "", 700),
        (false, &[invoice], "release=true", 800),
    ] {
        let mut mill = Mill::with_invoices("Bakery,7,300");
        mill.import_file(EARLY_CREDIT_NOTE, "");
        if is_saved {
            mill.issue_document("C-1", build_credit_note(100, None));
        }
        mill.import_files(files, query);
        assert_eq!(mill.get_debts(), (expected_units, expected_units), "{is_saved} {files:?} {query}");
    }
}

#[test]
fn holds_nothing_for_an_earlier_credit_note_while_its_invoice_is_over_the_limit() {
    let mut mill = Mill::with_invoices("Bakery,7,300");
    let terms = Terms { granted_limit: Amount(100_000), ..Terms::default() };
    mill.issue_document("limit", DocumentBody::Limit(terms));
    mill.import_file(EARLY_CREDIT_NOTE, "");
    assert_eq!(mill.import_file("counterparty,number,amount\nBakery,1,900", ""), ["1 rejected"]);
    assert_eq!(mill.get_debts(), (300, 300));
    mill.import_file("counterparty,number,amount\nBakery,1,500", "");
    assert_eq!(mill.get_debts(), (800, 700));
}

#[test]
fn ends_the_hold_of_an_earlier_credit_note_once_a_later_export_shows_it_as_the_deduction() {
    for (total_units, clearable_units) in [(500, 450), (400, 350), (700, 350)] {
        let mut mill = Mill::new();
        mill.import_file(EARLY_CREDIT_NOTE, "");
        mill.view.today = jiff::civil::date(2027, 1, 8);
        mill.import_file("Customer,Number,Date,Open Balance\nBakery,1,2026-12-20,400", "");
        assert_eq!(mill.get_debts(), (400, 300));
        let rows = format!("Bakery,1,2026-12-20,{total_units},400\nBakery,2,2027-01-05,50,50");
        mill.import_file(&format!("Customer,Number,Date,Total,Open Balance\n{rows}"), "");
        assert_eq!(mill.get_debts(), (450, clearable_units), "{total_units}");
    }
}

#[test]
fn holds_an_earlier_credit_note_beside_a_larger_deduction() {
    let mut mill = Mill::new();
    mill.import_file(EARLY_CREDIT_NOTE, "");
    mill.import_file(&build_export(&["1,500,200"]), "");
    assert_eq!(mill.get_debts(), (200, 100), "bug 2404: credited debt is clearable");
}

/// Returns a file with a credit note of 100 for invoice 1, which is dated on that `day` of December 2026.
fn build_early_credit_note(number: &str, day: u8) -> String {
    format!("counterparty,number,amount,invoice,issue_date\nBakery,{number},-100,1,2026-12-{day}")
}

#[test]
fn takes_one_deduction_for_only_one_of_an_earlier_and_a_further_credit_note() {
    let (export, second) = (build_export(&["1,500,400"]), build_early_credit_note("C-2", 30));
    for is_same_command in [true, false] {
        let mut mill = Mill::new();
        mill.import_file(EARLY_CREDIT_NOTE, "");
        mill.import_files(&[export.as_str(), &second][..1 + usize::from(is_same_command)], "");
        mill.import_file(&second, "");
        assert_eq!(mill.get_debts().1, 300, "{is_same_command}");
    }
}

#[test]
fn holds_both_of_two_credit_notes_with_one_number_of_which_one_precedes_the_invoice() {
    let [first, second] = [20, 21].map(|day| build_early_credit_note("Returns", day));
    let (second, invoice) = (second.as_str(), "counterparty,number,amount\nBakery,1,500");
    for commands in [vec![vec![second], vec![second], vec![invoice]], vec![vec![invoice, second]]] {
        let mut mill = Mill::new();
        mill.import_file(&first, "");
        commands.iter().for_each(|files| drop(mill.import_files(files, "")));
        assert_eq!((mill.get_debts().1, &*mill.commands), (300, &[][..]), "{commands:?}");
    }
}

#[test]
fn posts_no_invoice_for_which_only_an_earlier_build_has_noted_a_credit_note() {
    let mut mill = Mill::new();
    for submission in mill.plan_files(&[EARLY_CREDIT_NOTE], "").0 {
        let Document { number, body } = submission.document.unwrap();
        if !number.contains("early_credit") {
            mill.issue_document(&number, body);
        }
    }
    mill.import_file(&EARLY_CREDIT_NOTE.replace("C-1", "C-2"), "");
    let invoice = "counterparty,number,amount\nBakery,1,500";
    assert_eq!(mill.import_file(invoice, ""), ["1 unclear"]);
    mill.import_files(&[invoice, EARLY_CREDIT_NOTE], "");
    assert_eq!(mill.get_debts(), (400, 300));
}

#[test]
#[should_panic(expected = "bug 674")]
fn holds_an_earlier_credit_note_whose_note_a_restored_disk_has_lacked() {
    let mut mill = Mill::new();
    mill.view.stale_links.insert(LinkId(0));
    let submissions = mill.plan_files(&["counterparty,number,amount\nBakery,1,500"], "").0;
    mill.view.stale_links.clear();
    mill.import_file(EARLY_CREDIT_NOTE, "");
    for Document { number, body } in submissions.into_iter().map(|submission| submission.document.unwrap()) {
        mill.issue_document(&number, body);
    }
    assert_eq!(mill.get_debts(), (500, 400), "bug 674: credited debt is clearable");
}

#[test]
fn holds_a_skipped_paid_invoice_of_any_age_but_not_that_of_the_next_year() {
    let (mut mill, mut closed_invoices) = (Mill::new(), crate::import::ClosedInvoices::default());
    mill.import_file("Customer,Number,Date,Total,Open Balance\nBakery,7,2026-01-20,300,0", "");
    mill.documents.iter().for_each(|document| closed_invoices.add_document(document));
    for (units, issue_date, month, is_held) in [
        (300, Some("2026-01-20"), 6, true),
        (200, Some("2026-01-20"), 6, true),
        (300, None, 6, true),
        (500, None, 1, false),
        (300, Some("2027-01-20"), 1, false),
    ] {
        let issue_date = issue_date.map(|date| crate::calendar::to_protocol_date(date.parse().unwrap()));
        let body = DocumentBody::Invoice { amount: Amount(units * 100), issue_date, due_date: None };
        let hold =
            closed_invoices.find_hold(&Document { number: "7".into(), body }, 5, 1, jiff::civil::date(2027, month, 20));
        assert_eq!(hold.is_some(), is_held, "{units} {issue_date:?}");
    }
}
