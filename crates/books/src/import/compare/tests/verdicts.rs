//! What one import learns about an unposted document, and a later one must not forget.

use super::*;

const ITEM_HEADER: &str = "customer,number,date,total,open amount";

/// Returns an export of the bakery's `rows` of number, date, total and open amount.
fn build_dated_export(rows: &[&str]) -> String {
    rows.iter().fold(ITEM_HEADER.into(), |text, row| format!("{text}\nBakery,{row}"))
}

/// Returns the e-invoice `INV-101` of 1,000 with the further `elements`.
fn build_ubl_with(elements: &str) -> String {
    build_ubl(380, "INV-101", 1000, &[]).replace("<cac:OrderReference>", &format!("{elements}<cac:OrderReference>"))
}

fn build_direct_debit() -> String {
    build_ubl_with("<cac:PaymentMeans><cbc:PaymentMeansCode>59</cbc:PaymentMeansCode></cac:PaymentMeans>")
}

#[test]
fn posts_no_row_whose_e_invoice_is_collected_assigned_or_paid() {
    let payee = "<cac:PayeeParty><cac:PartyName><cbc:Name>River Finance</cbc:Name></cac:PartyName></cac:PayeeParty>";
    let prepaid = build_ubl_with("")
        .replace(">0</cbc:PrepaidAmount", ">1000</cbc:PrepaidAmount")
        .replace(">1000</cbc:PayableAmount", ">0</cbc:PayableAmount");
    let export = build_dated_export(&["INV-101,2026-12-20,1000,1000"]);
    for e_invoice in [
        build_direct_debit(),
        build_ubl(393, "INV-101", 1000, &[]),
        build_ubl_with("<cbc:Note>Paid by card</cbc:Note>"),
        build_ubl_with(payee),
        prepaid,
    ] {
        for first_files in [&[e_invoice.as_str()][..], &[&e_invoice, &export]] {
            let mut mill = Mill::new();
            mill.import_files(first_files, "");
            for file in [&export, "type,customer,number,amount\nInvoice,Bakery,INV-101,1000"] {
                assert_eq!(mill.import_file(file, ""), ["INV-101 unclear"], "{e_invoice}");
            }
            assert_eq!(mill.import_file(&export, "release=true"), ["INV-101 new"]);
            assert_eq!(mill.get_debts(), (1000, 1000));
        }
    }
}

#[test]
fn posts_a_refused_e_invoice_with_the_option_that_its_message_names() {
    let export = build_dated_export(&["INV-101,2026-12-20,1000,1000"]);
    for (file, query) in [
        (build_direct_debit(), "columns=payment_method="),
        (build_ubl_with("<cbc:Note>Paid by card</cbc:Note>"), "columns=note="),
    ] {
        for files in [&[file.as_str()][..], &[&export, &file]] {
            let mut mill = Mill::new();
            mill.import_files(files, "");
            assert_eq!(mill.import_files(files, query), ["INV-101 new"], "{query}");
            assert_eq!(mill.import_file(&export, ""), ["INV-101 already_saved"]);
            assert_eq!(mill.get_debts(), (1000, 1000));
        }
    }
}

#[test]
fn posts_the_row_of_an_e_invoice_that_only_lacks_its_open_amount() {
    for (e_invoice, row) in [
        (build_ubl(876, "INV-101", 1000, &["INV-100"]), "INV-101,2026-12-20,1000,1000"),
        (build_direct_debit(), "INV-101,2027-01-01,1000,1000"),
    ] {
        let mut mill = Mill::new();
        assert_eq!(mill.import_file(&e_invoice, ""), ["INV-101 unclear"]);
        assert_eq!(mill.import_file(&build_dated_export(&[row]), ""), ["INV-101 new"]);
    }
}

#[test]
fn posts_no_row_that_an_earlier_column_has_given_to_a_bank_or_a_factor() {
    let export = build_dated_export(&["INV-101,2026-12-20,1000,1000"]);
    for (column, value, harmless_value, query) in [
        ("payment method", "Direct debit", "Bank transfer", "columns=payment_method="),
        ("payee name", "River Finance", "Mill", "seller=River Finance"),
        ("Payee", "River Finance", "Mill", "seller=River Finance"),
    ] {
        let build_file = |value| format!("{ITEM_HEADER},{column}\nBakery,INV-101,2026-12-20,1000,1000,{value}");
        for (file, query) in [(build_file(value), query), (build_file(harmless_value), "")] {
            let mut mill = Mill::new();
            assert_eq!(mill.import_file(&build_file(value), ""), ["INV-101 unclear"]);
            assert_eq!(mill.import_file(&export, ""), ["INV-101 unclear"], "{column}");
            assert_eq!(mill.import_file(&file, query), ["INV-101 new"], "{column} {query}");
        }
    }
}

#[test]
fn posts_no_credit_note_that_an_earlier_file_has_shown_as_void() {
    let mut mill = Mill::with_invoices("Bakery,1,1000");
    mill.import_file(&build_export(&["2,-100,-100,Voided,Sales credit note"]), "");
    assert_eq!(mill.import_file(&build_ubl(381, "2", 100, &["1"]), "")[0], "2 unclear");
    assert_eq!(mill.import_file(&build_ubl(380, "2", 100, &[]), "")[0], "2 new");
    assert_eq!(mill.get_debts(), (1100, 1000));
}

#[test]
fn posts_no_invoice_after_its_correction() {
    let (original, correction) = (build_ubl(380, "INV-101", 1000, &[]), build_ubl(384, "INV-102", 700, &["INV-101"]));
    for (file, expected_units) in [
        (original.clone(), 0),
        (build_dated_export(&["INV-101,2026-12-20,1000,1000"]), 0),
        (build_dated_export(&["INV-101,2026-12-20,1000,700"]), 700),
        (build_dated_export(&["INV-102,2026-12-20,700,700"]), 700),
        (build_dated_export(&["INV-101,2026-12-20,1000,700", "INV-102,2026-12-20,700,700"]), 700),
        (build_dated_export(&["INV-101,2027-01-01,1000,1000"]), 1000),
    ] {
        for first_files in [&[correction.as_str()][..], &[&original, &correction]] {
            let mut mill = Mill::new();
            mill.import_files(first_files, "");
            mill.import_file(&file, "");
            assert_eq!(mill.get_debts(), (expected_units, expected_units), "{file}");
        }
    }
}

#[test]
fn holds_each_invoice_that_a_correction_refers_to() {
    let mut mill = Mill::with_invoices("Bakery,INV-99,50\nBakery,INV-100,400\nBakery,INV-101,1000");
    let results = mill.import_file(&build_ubl(384, "INV-102", 700, &["INV-101", "INV-100"]), "");
    assert_eq!(results, ["INV-101 held 1000.00", "INV-100 held 400.00"]);
    assert_eq!((mill.get_debts(), mill.commands), ((1450, 50), vec![]));
}

#[test]
fn posts_a_correction_only_in_place_of_its_original() {
    let create_mill = || {
        let mut mill = Mill::with_invoices("Bakery,INV-101,1000");
        mill.import_file(&build_ubl(384, "INV-102", 800, &["INV-101"]), "");
        mill.import_file(&build_ubl(384, "INV-103", 700, &["INV-102"]), "");
        mill.issue_document("C-1", build_credit_note(300, Some("INV-101")));
        mill
    };
    let (row, mut mill) = ("INV-103,2026-12-20,700,700", create_mill());
    for (row, query) in [("INV-102,2026-12-20,800,800", ""), (row, ""), (row, "release=true"), (row, "complete=true")] {
        mill.import_file(&build_dated_export(&[row]), query);
        assert_eq!(mill.get_debts().0, 700, "{row} {query}");
    }
    mill.issue_document("C-2", build_credit_note(700, Some("INV-101")));
    assert_eq!(mill.import_file(&build_dated_export(&[row]), ""), ["INV-103 new"]);
    assert_eq!(mill.get_debts(), (700, 700));
    // The correction adds to its original.
    let mut mill = create_mill();
    mill.import_file(&build_dated_export(&["INV-101,2026-12-20,1000,700", row]), "release=true");
    assert_eq!(mill.get_debts(), (1400, 1400));
}

#[test]
fn posts_no_e_invoice_that_an_earlier_complete_export_has_omitted() {
    for (last_row, query, expected) in [
        ("Bakery,INV-102,2026-12-21", "complete=true", "INV-101 unclear"),
        ("Deli,INV-102,2026-12-21", "complete=true", "INV-101 unclear"),
        ("Stranger,INV-102,2026-12-21", "complete=true", "INV-101 unclear"),
        ("Bakery,INV-102,2026-12-21", "", "INV-101 new"),
        ("Bakery,INV-102,2026-12-20", "complete=true", "INV-101 new"),
        ("Bakery,INV-102,2026-12-19", "complete=true", "INV-101 new"),
        ("Bakery,INV-102,2027-01-02", "complete=true", "INV-101 new"),
        ("Bakery,INV-101,2026-12-20,500,500\nBakery,INV-102,2026-12-21", "complete=true", "INV-101 already_saved"),
    ] {
        let (mut mill, e_invoice) = (Mill::new(), build_ubl(380, "INV-101", 500, &[]));
        for _ in 0..2 {
            mill.import_file(&format!("{ITEM_HEADER}\n{last_row},450,450"), query);
        }
        assert!(mill.documents.is_empty());
        assert_eq!(mill.import_file(&e_invoice, ""), [expected], "{last_row} {query}");
        let results = mill.import_files(&[&e_invoice, &build_dated_export(&["INV-101,2026-12-20,500,500"])], "");
        assert!(matches!(&*results[0], "INV-101 new" | "INV-101 already_saved"), "{results:?}");
    }
}

#[test]
fn reads_a_column_payee_with_flags_as_the_french_paid_flag() {
    for (column, value, expected) in [("Payee", "Oui", "INV-102 new"), ("Payée", "Mill", "INV-101 unclear")] {
        let rows = format!("Bakery,INV-101,1000,{value}\nBakery,INV-102,50,Non");
        assert_eq!(Mill::new().import_file(&format!("customer,number,total,{column}\n{rows}"), "")[0], expected);
    }
}

#[test]
fn holds_an_unnamed_credit_note_that_an_earlier_complete_export_has_omitted() {
    let credit_note = build_ubl(381, "CN-1", 300, &[]);
    for (date, expected_debts) in [("2026-12-21", (450, 150)), ("2026-12-20", (150, 150))] {
        let mut mill = Mill::new();
        mill.import_file(&build_dated_export(&[&format!("INV-102,{date},450,450")]), "complete=true");
        for _ in 0..2 {
            mill.import_file(&credit_note, "");
            assert_eq!(mill.get_debts(), expected_debts, "{date}");
        }
        if expected_debts.0 == 450 {
            mill.issue_document("CN-1", build_credit_note(300, None));
        }
        assert_eq!(mill.get_debts(), (150, 150), "{date}");
    }
    let (mut mill, export) = (Mill::new(), build_dated_export(&["INV-102,2026-12-21,450,450"]));
    mill.import_file(&export, "complete=true");
    assert_eq!(mill.import_file(&build_ubl(381, "CN-2", 50, &["INV-102"]), ""), ["CN-2 new"]);
    assert_eq!(Mill::new().import_files(&[&export, &credit_note], "complete=true"), ["INV-102 new", "CN-1 new"]);
}

#[test]
fn holds_an_unnamed_credit_note_that_may_lower_an_assigned_invoice() {
    for (credit_note, expected_debts) in
        [("2026-12-22,100", (2000, 1900)), ("2026-12-19,100", (1900, 1900)), ("2026-12-22,1100", (900, 900))]
    {
        let mut mill = Mill::with_invoices("Bakery,INV-102,2000");
        mill.import_file(&build_ubl(393, "INV-101", 1000, &[]), "");
        let rows = format!("Invoice,Bakery,INV-101,2026-12-20,1000\nCredit note,Bakery,CN-1,{credit_note}");
        mill.import_file(&format!("type,customer,number,date,amount\n{rows}"), "");
        assert_eq!(mill.get_debts(), expected_debts, "{credit_note}");
    }
}

/// Returns a mill that has the 700 of the correction `INV-102` under the number of its original `INV-101`.
fn create_corrected_mill() -> Mill {
    let mut mill = Mill::new();
    mill.import_file(&build_ubl(380, "INV-101", 1000, &[]), "");
    mill.import_file(&build_ubl(384, "INV-102", 700, &["INV-101"]), "");
    mill.issue_document("D-1", build_credit_note(300, Some("INV-101")));
    mill.import_file(&build_dated_export(&["INV-101,2026-12-20,1000,700"]), "release=true");
    assert_eq!(mill.get_debts(), (700, 700));
    mill
}

#[test]
fn holds_an_original_that_a_document_names_by_the_number_of_its_correction() {
    for (file, expected_units) in [
        (build_ubl(381, "CN-1", 200, &["INV-102"]), 500),
        (build_ubl(384, "INV-103", 400, &["INV-102"]), 0),
        (build_dated_export(&["INV-102,2026-12-20,700,0"]), 0),
        (build_dated_export(&["INV-102,2026-12-20,700,500"]), 0),
        (build_dated_export(&["INV-102,2026-12-20,700,700"]), 700),
        (build_dated_export(&["INV-102,2025-12-20,700,0"]), 700),
        (build_dated_export(&["INV-101,2026-12-20,1000,700", "INV-102,2026-12-20,700,0"]), 700),
    ] {
        let mut mill = create_corrected_mill();
        mill.import_file(&file, "");
        assert_eq!(mill.get_debts(), (700, expected_units), "{file}");
        assert!(expected_units > 0 || mill.commands.is_empty(), "{file}");
        let mut mill = create_corrected_mill();
        mill.import_files(&[&build_ubl(380, "INV-101", 1000, &[]), &file], "");
        assert_eq!(mill.get_debts(), (700, expected_units), "{file}");
    }
}

#[test]
fn resolves_the_number_of_an_original_to_its_posted_correction() {
    let mut mill = Mill::new();
    mill.import_file(&build_ubl(384, "INV-102", 700, &["INV-101"]), "");
    mill.import_file(&build_ubl(384, "INV-103", 400, &["INV-102"]), "");
    mill.import_file(&build_dated_export(&["INV-103,2026-12-20,400,400"]), "");
    for row in ["INV-101,2026-12-20,700,700", "INV-101,2026-12-20,700,300", "INV-101,2026-12-20,700,0"] {
        mill.import_file(&build_dated_export(&[row]), "");
        assert_eq!(mill.get_debts(), (400, 400), "{row}");
    }
    mill.import_file(&build_ubl(381, "CN-1", 150, &["INV-101"]), "");
    assert_eq!(mill.get_debts(), (400, 250));
}

#[test]
fn holds_no_settled_original_again_and_suggests_no_payment_for_one() {
    let (original, correction) = (build_ubl(380, "INV-101", 1000, &[]), build_ubl(384, "INV-102", 700, &["INV-101"]));
    for files in [&[original.as_str(), &correction][..], &[&correction, &original], &[&correction]] {
        let mut mill = Mill::new();
        mill.import_file(&original, "");
        for _ in 0..2 {
            mill.import_files(files, "");
            assert_eq!((mill.get_debts(), &mill.commands), ((1000, 0), &vec![]));
        }
        let mut mill = create_corrected_mill();
        mill.import_files(files, "");
        assert_eq!(mill.get_debts(), (700, 700));
    }
}

#[test]
fn posts_no_invoice_of_a_correction_whose_numbers_exceed_a_note() {
    let (mut mill, [original, number]) = (Mill::new(), [1, 2].map(|index| format!("{}-{index}", "A".repeat(69))));
    mill.import_file(&build_ubl(384, &number, 700, &[&original]), "");
    mill.import_file(&build_ubl(380, &original, 1000, &[]), "");
    assert_eq!(mill.get_debts(), (0, 0));
    let mut mill = Mill::with_invoices(&format!("Bakery,{original},1000"));
    mill.import_file(&build_ubl(384, &number, 700, &[&original]), "");
    mill.import_file(&build_dated_export(&[&format!("{number},2026-12-20,700,700")]), "");
    assert_eq!(mill.get_debts(), (1000, 0));
}

#[test]
#[should_panic(expected = "bug 499")]
fn posts_no_e_invoice_that_a_complete_export_without_dates_has_omitted() {
    let mut mill = Mill::new();
    mill.import_file(&build_export(&["INV-102,450,450"]), "complete=true");
    let e_invoice = build_ubl(380, "INV-101", 500, &[]);
    assert_eq!(mill.import_file(&e_invoice, ""), ["INV-101 unclear"], "bug 499: debt that may be paid is posted");
    assert_eq!(mill.import_file(&e_invoice.replace("2026-12-20", "2027-01-01"), ""), ["INV-101 new"]);
}

#[test]
#[should_panic(expected = "bug 497")]
fn posts_no_long_correction_beside_its_original_with_release() {
    let [original, number] = [1, 2].map(|index| format!("{}-{index}", "A".repeat(69)));
    let mut mill = Mill::with_invoices(&format!("Bakery,{original},1000"));
    mill.import_file(&build_ubl(384, &number, 700, &[&original]), "");
    mill.import_file(&build_dated_export(&[&format!("{number},2026-12-20,700,700")]), "release=true");
    assert_eq!(mill.get_debts().0, 1000, "bug 497: the debt is posted twice");
}

/// Returns the clearable units after a rebate of 100 on an invoice of 1,000, and two imports of its correction to `units`.
fn get_clearable_units_after_rebate(units: i64) -> i64 {
    let (mut mill, correction) = (Mill::new(), build_ubl(384, "INV-102", units, &["INV-101"]));
    mill.import_file(&build_ubl(380, "INV-101", 1000, &[]), "");
    mill.issue_document("R-1", build_credit_note(100, Some("INV-101")));
    mill.import_file(&correction, "");
    mill.import_files(&[&correction, &build_ubl(380, "INV-101", 1000, &[])], "release=true");
    mill.get_debts().1
}

#[test]
fn takes_no_rebate_for_the_difference_of_a_correction() {
    assert_eq!([950, 1200].map(get_clearable_units_after_rebate), [0, 0]);
}

#[test]
#[should_panic(expected = "bug 498")]
fn holds_a_corrected_invoice_whose_rebate_equals_the_difference() {
    assert_eq!(get_clearable_units_after_rebate(900), 0, "bug 498");
}
