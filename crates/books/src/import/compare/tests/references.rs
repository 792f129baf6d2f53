//! Credit notes that name several invoices, or one in another form than the trustline has.

use super::*;
use crate::import::firm::Firm;
use crate::report::receivables::Receivables;

/// Returns a CSV file with a credit note of 100 whose cell of the invoice is `reference`.
fn build_csv_credit_note(reference: &str) -> String {
    format!("counterparty,kind,number,amount,invoice\nBakery,credit_note,CN-1,100,\"{reference}\"")
}

#[test]
fn posts_a_credit_note_of_several_invoices_only_if_all_are_posted() {
    for (references, expected_result, expected_debts) in [
        (["INV-101", "INV-102"], "CN-1 new", (1000, 1000)),
        (["INV-101", "INV-103"], "CN-1 unclear", (1100, 1000)),
        (["INV-103", "INV-104"], "CN-1 unclear", (1100, 1100)),
        (["INV-103", "inv 103"], "CN-1 unclear", (1100, 1100)),
    ] {
        for file in [build_ubl(381, "CN-1", 100, &references), build_csv_credit_note(&references.join(", "))] {
            let mut mill = Mill::with_invoices("Bakery,INV-101,500\nBakery,INV-102,600");
            assert_eq!(mill.import_file(&file, "")[0], expected_result, "{references:?}");
            assert_eq!(mill.get_debts(), expected_debts, "{references:?}");
        }
    }
}

#[test]
fn clears_no_credited_debt_if_a_credit_note_precedes_its_invoices() {
    let credit_note = build_ubl(381, "CN-1", 100, &["INV-101", "INV-102"]);
    let [first, second] =
        [("INV-101", 500), ("INV-102", 600)].map(|(number, units)| build_ubl(380, number, units, &[]));
    let mut mill = Mill::new();
    mill.import_file(&credit_note, "");
    assert_eq!(mill.import_files(&[&first, &second], ""), ["INV-101 new", "INV-102 new", "INV-101 held 100.00"]);
    assert_eq!(mill.get_debts(), (1100, 1000));
    assert_eq!(mill.import_file(&credit_note, ""), ["CN-1 new"]);
    assert_eq!(mill.get_debts(), (1000, 1000));
    let mut mill = Mill::new();
    for (file, expected_debts) in [(&credit_note, (0, 0)), (&first, (500, 400)), (&second, (1100, 1000))] {
        mill.import_file(file, "");
        assert_eq!(mill.get_debts(), expected_debts);
    }
    let mut mill = Mill::new();
    mill.import_file(&credit_note, "");
    assert_eq!(mill.import_files(&[&credit_note, &first, &second], ""), ["CN-1 new", "INV-101 new", "INV-102 new"]);
    assert_eq!(mill.get_debts(), (1000, 1000));
    let mut mill = Mill::new();
    mill.import_file(&credit_note, "");
    mill.import_file(&build_export(&["INV-101,500,460", "INV-102,600,540"]), "");
    assert_eq!(mill.get_debts(), (1000, 1000));
}

#[test]
fn credits_the_invoice_that_a_row_of_the_files_identifies() {
    let mut mill = Mill::with_invoices("Bakery,100,600\nBakery,101,500");
    let files = [build_ubl(381, "CN-1", 100, &["INV-101"]), build_ubl(380, "INV-101", 500, &[])];
    assert_eq!(mill.import_files(&[&files[0], &files[1]], ""), ["CN-1 new", "101 already_saved"]);
    assert_eq!(mill.documents[0].get_named_invoices(), ["101"]);
    assert_eq!(mill.get_debts(), (1000, 1000));
}

#[test]
fn holds_a_credit_note_whose_reference_may_be_a_posted_invoice() {
    for (reference, expected_hold) in [
        ("102", Some("INV-102")),
        ("Invoice INV-102", Some("INV-102")),
        ("Invoice no. 102 of 3 Jan", Some("INV-102")),
        ("2026/INV-102", Some("INV-102")),
        ("INV-102 and INV-103", Some("INV-102")),
        ("N/A", Some("INV-101")),
        ("Various", Some("INV-101")),
        ("INV-103", None),
        ("REF-102", None),
        ("1102", None),
    ] {
        let mut mill = Mill::with_invoices("Bakery,INV-101,500\nBakery,INV-102,600");
        let hold = expected_hold.map(|invoice| format!("{invoice} held 100.00"));
        let expected = Vec::from_iter(["CN-1 unclear".to_owned()].into_iter().chain(hold));
        assert_eq!(mill.import_file(&build_csv_credit_note(reference), ""), expected, "{reference}");
        mill.issue_document("CN-1", build_credit_note(100, Some("INV-102")));
        assert_eq!(mill.get_debts(), (1000, 1000), "{reference}");
    }
}

#[test]
fn holds_an_earlier_credit_note_whose_reference_may_be_a_new_invoice() {
    for (reference, number, expected_units) in [
        ("101", "INV-101", 400),
        ("INV-101", "101", 400),
        ("Invoice INV-101", "INV-101", 400),
        ("2026/INV-101", "INV-101", 400),
        ("REF-101", "INV-101", 500),
        ("1101", "INV-101", 500),
    ] {
        let mut mill = Mill::new();
        mill.import_file(&build_csv_credit_note(reference), "");
        mill.import_file(&build_ubl(380, number, 500, &[]), "");
        assert_eq!(mill.get_debts(), (500, expected_units), "{reference}");
        mill.issue_document("CN-1", build_credit_note(100, Some(number)));
        assert_eq!(mill.get_debts(), (400, 400), "{reference}");
    }
}

/// Issues invoices without a file, each with its holds. They are of one request unless `is_separate`.
fn issue_invoices(mill: &mut Mill, invoices: &[(&str, i64)], is_separate: bool) {
    for request in invoices.chunks(if is_separate { 1 } else { invoices.len() }) {
        let (ledger, snapshot) = mill.network.read_books(0);
        let firm = Firm::new(&mill.view, Receivables { snapshot: &snapshot, ledger: &ledger });
        let mut refused_invoices = firm.load_account(LinkId(0)).unwrap().list_refused_invoices().unwrap();
        for (number, units) in request {
            let body = DocumentBody::Invoice { amount: Amount(units * 100), issue_date: None, due_date: None };
            let invoice = Document { number: (*number).into(), body };
            let holds = refused_invoices.take_holds(&invoice, 5, || true);
            for Document { number, body } in [invoice].into_iter().chain(holds) {
                mill.network.issue_document(0, 1, &number, body);
            }
        }
    }
}

#[test]
fn holds_a_shared_credit_note_once_on_invoices_that_are_issued_without_a_file() {
    for (first_units, is_separate) in [(500, false), (500, true), (30, false), (30, true)] {
        let mut mill = Mill::new();
        mill.import_file(&build_ubl(381, "CN-1", 100, &["INV-101", "INV-102"]), "");
        issue_invoices(&mut mill, &[("INV-101", first_units), ("INV-102", 600)], is_separate);
        assert_eq!(mill.get_debts(), (first_units + 600, first_units + 500), "{first_units} {is_separate}");
    }
}

#[test]
fn deducts_no_credit_note_again_that_an_export_has_divided_among_its_invoices() {
    let credit_note = build_ubl(381, "CN-1", 100, &["INV-101", "INV-102"]);
    let export = build_export(&["INV-101,500,450", "INV-102,500,450"]);
    let mut mill = Mill::new();
    // Two payments of 50 give the same export.
    assert_eq!(mill.import_files(&[&credit_note, &export], "")[0], "CN-1 unclear");
    assert_eq!(mill.get_debts(), (900, 800));
    assert_eq!(mill.import_files(&[&credit_note, &export], "release=true")[0], "CN-1 already_saved");
    assert_eq!(mill.import_file(&credit_note, ""), ["CN-1 already_saved"]);
    assert_eq!(mill.get_debts(), (900, 900));
    let further_export = build_export(&["INV-101,500,400", "INV-102,500,400"]);
    for (later_export, expected_units) in [(&export, 900), (&further_export, 800)] {
        let mut mill = Mill::new();
        mill.import_file(&export, "");
        assert_eq!(mill.import_file(&credit_note, "")[0], "CN-1 unclear");
        assert_eq!(mill.get_debts(), (900, 800));
        mill.import_files(&[&credit_note, later_export], "release=true");
        assert_eq!(mill.get_debts().0, expected_units);
        mill.import_file(later_export, "release=true");
        assert_eq!(mill.get_debts(), (expected_units, expected_units));
    }
    // Only one of the invoices is posted net of its part.
    let mut mill = Mill::new();
    mill.import_file(&build_export(&["INV-101,500,450", "INV-102,500,500"]), "");
    mill.import_file(&credit_note, "");
    assert_eq!(mill.get_debts(), (950, 850));
}

#[test]
#[should_panic(expected = "bug 490")]
fn holds_an_earlier_credit_note_whose_reference_may_be_an_invoice_that_is_issued_without_a_file() {
    let mut mill = Mill::new();
    mill.import_file(&build_csv_credit_note("101"), "");
    issue_invoices(&mut mill, &[("INV-101", 500)], false);
    assert_eq!(mill.get_debts(), (500, 400), "bug 490: credited debt is clearable");
}

#[test]
#[should_panic(expected = "bug 493")]
fn ends_the_hold_of_a_shared_credit_note_on_an_invoice_that_is_issued_without_a_file() {
    let (mut mill, credit_note) = (Mill::new(), build_ubl(381, "CN-1", 100, &["INV-101", "INV-102"]));
    mill.import_file(&credit_note, "");
    issue_invoices(&mut mill, &[("INV-101", 500), ("INV-102", 600)], false);
    assert_eq!(mill.import_file(&credit_note, "")[0], "CN-1 new");
    assert_eq!(mill.get_debts(), (1000, 1000), "bug 493: the hold stays");
}

#[test]
fn holds_a_shared_credit_note_that_only_equals_the_payments_of_its_new_invoices() {
    let (mut mill, credit_note) = (Mill::new(), build_ubl(381, "CN-1", 100, &["INV-101", "INV-102"]));
    mill.import_files(&[&credit_note, &build_export(&["INV-101,500,400", "INV-102,500,500"])], "");
    assert_eq!(mill.get_debts(), (900, 800));
}
