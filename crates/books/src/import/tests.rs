use super::*;

const UBL_INVOICE: &str = include_str!("fixtures/ubl-invoice.xml");
const UBL_CREDIT_NOTE: &str = include_str!("fixtures/ubl-credit-note.xml");
const CII_INVOICE: &str = include_str!("fixtures/cii-invoice.xml");

/// Returns one line for each item, then one for each skipped row.
fn summarize_file(text: &str, options: &ImportOptions) -> (Layout, Vec<String>) {
    let file = parse_file(text.as_bytes(), options).unwrap();
    let items = file.items.into_iter().map(|item| {
        let dates = [item.issue_date, item.due_date].map(|date| date.map(|date| date.to_string()));
        let details: Vec<String> = [item.currency].into_iter().chain(dates).chain([item.invoice]).flatten().collect();
        format!("{:?} {} to {}: {} {}", item.kind, item.number, item.counterparty, item.amount, details.join(" "))
    });
    let skipped = file.skipped.into_iter().map(|row| format!("row {}: {}", row.row.unwrap_or_default(), row.reason));
    (file.layout, items.chain(skipped).map(|line| line.trim_end().to_owned()).collect())
}

#[track_caller]
fn assert_content(text: &str, expected_layout: Layout, expected_lines: &[&str]) {
    let (layout, lines) = summarize_file(text, &ImportOptions::default());
    assert_eq!(lines, expected_lines);
    assert_eq!(layout, expected_layout);
}

#[track_caller]
fn assert_error(text: &str, expected: &str) {
    let message = parse_file(text.as_bytes(), &ImportOptions::default()).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn reads_a_irregular_plain_file_like_a_clean_one() {
    let expected = [
        "Invoice A-1 to Café Nord: 1240.50 2027-01-04 2027-02-03",
        "Invoice A-2 to Mill Lane Deli: 2000.00 2027-01-15",
        "CreditNote C-1 to Café Nord: 40.00 2027-01-20 A-1",
    ];
    assert_content(include_str!("fixtures/plain.csv"), Layout::Plain, &expected);
    let irregular = "\u{feff}Sales, January\r\n\r\nAmount;COUNTERPARTY;Number;Issue Date;Due Date;Invoice;\r\n\
                 1.240,50;Café Nord;A-1;04.01.2027;03.02.2027;;\r\n;;;;;;\r\n\
                 2.000; Mill Lane Deli ;A-2;15.01.2027\r\n(40,00);Café Nord;C-1;20 Jan 2027;;A-1\r\n3.200,50;Total\r\n";
    let total = "row 8: it is a total, or has neither counterparty nor number";
    assert_content(irregular, Layout::Plain, &[&expected[..], &[total]].concat());
}

#[test]
fn reads_a_status_a_type_and_a_currency_code_in_a_plain_file() {
    let text = "counterparty;number;amount;type;status\nNord;1;EUR 1.240;;Due in 5 days\nNord;2;7,50 CHF;Credit note;\n\
                Nord;3;5;;Paid\n";
    let expected =
        ["Invoice 1 to Nord: 1240.00 EUR", "CreditNote 2 to Nord: 7.50 CHF", "row 4: its status is \"Paid\""];
    assert_content(text, Layout::Plain, &expected);
}

#[test]
fn takes_the_open_amount_of_a_xero_invoice_once() {
    let expected = [
        "Invoice INV-101 to Café Nord: 400.00 GBP 2027-01-04 2027-01-18",
        "CreditNote CN-7 to Café Nord: 36.00 GBP 2027-01-09",
        "row 4: its status is \"Draft\"",
        "row 5: its status is \"Paid\"",
        "row 6: its type is \"Bill\"",
    ];
    assert_content(include_str!("fixtures/xero.csv"), Layout::Xero, &expected);
}

#[test]
fn leaves_out_other_quickbooks_transactions() {
    let expected = [
        "Invoice 1041 to Hill, Dale & Co: 1240.00 $ 2027-01-04 2027-02-03",
        "CreditNote 1044 to Café Nord: 25.50 $ 2027-01-21",
        "row 7: its type is \"Payment\"",
        "row 8: its type is \"Estimate\"",
        "row 9: nothing is left to pay",
        "row 11: it is a total, or has neither counterparty nor number",
    ];
    assert_content(include_str!("fixtures/quickbooks.csv"), Layout::Quickbooks, &expected);
}

#[test]
fn sums_net_and_tax_over_sage_split_rows() {
    let expected = [
        "Invoice 501 to NORD01: 158.00 2027-02-01",
        "CreditNote 501 to NORD01: 12.00 2027-02-03",
        "row 6: its type is \"PI\"",
    ];
    let text = include_str!("fixtures/sage.csv");
    assert_content(text, Layout::Sage, &expected);
    assert_content(&text.replace("SI,NORD01,4001", "ｓｉ,Nord01,4001"), Layout::Sage, &expected);
}

#[test]
fn reads_the_odoo_type_from_the_number() {
    let expected = [
        "Invoice INV/2027/00001 to Café Nord: 1150.00 2027-01-04 2027-02-03",
        "CreditNote RINV/2027/00001 to Café Nord: 57.50 2027-01-08 2027-01-08",
        "row 4: its status is \"Draft\"",
        "row 6: its type is \"Vendor Bill\"",
    ];
    assert_content(include_str!("fixtures/odoo.csv"), Layout::Odoo, &expected);
}

#[test]
fn requires_the_odoo_type_for_other_numbers() {
    let text = "Number,Partner,Amount Due\nGS/2027/1,Nord,5.0\n";
    assert_error(text, "row 2: column \"Number\": \"GS/2027/1\" may be an invoice, a credit note or a bill");
    let typed_text = text.replace("Due", "Due,Type").replace("5.0", "5.0,Customer Credit Note");
    assert_content(&typed_text, Layout::Odoo, &["CreditNote GS/2027/1 to Nord: 5.00"]);
    let options = ImportOptions { columns: Some("kind=".into()), ..ImportOptions::default() };
    assert_eq!(summarize_file(text, &options).1, ["Invoice GS/2027/1 to Nord: 5.00"]);
}

#[test]
fn resolves_ambiguous_values_by_options() {
    let text = "Kunde;Beleg;Betrag;Datum\nNord;7;1.240;01/02/2027\n";
    assert_error(
        text,
        "no column for counterparty, number, amount among [\"Kunde\", \"Beleg\", \"Betrag\", \"Datum\"]",
    );
    let columns = Some("counterparty=Kunde, number=beleg, amount=Betrag, issue_date=Datum".into());
    let mut options = ImportOptions { columns, ..ImportOptions::default() };
    let get_message = |options: &ImportOptions| parse_file(text.as_bytes(), options).unwrap_err().to_string();

    let message = get_message(&options);
    assert!(message.starts_with("row 2: column \"Betrag\"") && message.contains("--decimal-separator"), "{message}");
    options.decimal_separator = Some(DecimalSeparator::Comma);
    let message = get_message(&options);
    assert!(message.starts_with("row 2: column \"Datum\"") && message.contains("--date-order"), "{message}");
    options.date_order = Some(DateOrder::MonthFirst);
    assert_eq!(summarize_file(text, &options).1, ["Invoice 7 to Nord: 1240.00 2027-01-02"]);
}

#[test]
fn reads_another_encoding_by_option() {
    let bytes = b"counterparty,number,amount\nCaf\xe9,1,5\n";
    assert!(parse_file(bytes, &ImportOptions::default()).unwrap_err().to_string().contains("--encoding"));
    let options = ImportOptions { encoding: Some("windows-1252".into()), ..ImportOptions::default() };
    assert_eq!(parse_file(bytes, &options).unwrap().items[0].counterparty, "Café");
}

#[test]
fn names_the_row_and_cause_of_bad_values() {
    for (rows, expected) in [
        ("Nord,,5", "row 2: column \"number\": it is empty"),
        (",1,5", "row 2: column \"counterparty\": it is empty"),
        ("Nord,1.23457E+11,5", "row 2: column \"number\": a spreadsheet has rounded"),
        ("Nord,1,", "row 2: column \"amount\": it is empty"),
        ("Nord,1,n/a", "row 2: column \"amount\": amount \"n/a\" is not a decimal number"),
        ("Nord,1,5,,receipt", "row 2: column \"kind\": \"receipt\" is not invoice or credit_note"),
        ("Nord,1,5\nNord,1,6", "row 3: number \"1\" is also in row 2"),
        ("Nord,1,5,13/01/2027\nNord,2,5,01/13/2027", "row 3: column \"due_date\": \"01/13/2027\" is not a day-first"),
        ("Nord,1,5.50\nNord,2,\"5,50\"", "with the decimal separator of the other rows"),
    ] {
        assert_error(&format!("counterparty,number,amount,due_date,kind\n{rows}\n"), expected);
    }
    assert_error(&include_str!("fixtures/odoo.csv").replace("Draft", "Entwurf"), "status \"Entwurf\" is unknown");
}

#[test]
fn refuses_oversized_input() {
    assert_error(&"a,;".repeat(100_000), "too long for a header");
    for filler in [",", "é", "\n"] {
        let text = format!("counterparty,number,amount\n{}\nNord,1,5\n", filler.repeat(300_000));
        assert_error(&text, "more than 262144 bytes");
    }
    let rows: String = (0..=MAX_DOCUMENT_COUNT).map(|number| format!("Nord,{number},1\n")).collect();
    assert_error(&format!("counterparty,number,amount\n{rows}"), "100000 documents");
}

#[test]
fn takes_the_payable_amount_of_an_e_invoice() {
    let expected = ["Invoice 2027 / 17 to Nord & Sons Ltd: 140.50 EUR 2027-01-04 2027-02-03"];
    assert_content(UBL_INVOICE, Layout::Ubl, &expected);
    assert_content(CII_INVOICE, Layout::Cii, &expected);
    let (_, body) = UBL_INVOICE.split_once("?>").unwrap();
    assert_content(&format!("<StandardBusinessDocument>{body}</StandardBusinessDocument>"), Layout::Ubl, &expected);
    for text in [UBL_INVOICE, CII_INVOICE] {
        let file = parse_file(text.as_bytes(), &ImportOptions::default()).unwrap();
        assert_eq!(file.items[0].counterparty_aliases, ["Café Nord", "NORD01"]);
    }
}

#[test]
fn derives_the_kind_of_an_e_invoice_from_type_and_sign() {
    let expected = ["CreditNote C-3 to Café Nord: 20.00 EUR 2027-01-11 2027-01-25 2027 / 17"];
    assert_content(UBL_CREDIT_NOTE, Layout::Ubl, &expected);
    let expected = ["Invoice C-3 to Café Nord: 20.00 EUR 2027-01-11 2027-01-25"];
    assert_content(&UBL_CREDIT_NOTE.replace(">20<", ">-20<"), Layout::Ubl, &expected);
    let expected = ["CreditNote 2027 / 17 to Nord & Sons Ltd: 140.50 EUR 2027-01-04 2027-02-03"];
    assert_content(&UBL_INVOICE.replace(">140.50<", ">-140.50<"), Layout::Ubl, &expected);
    assert_content(&CII_INVOICE.replace(">380<", ">381<"), Layout::Cii, &expected);
    assert_content(&CII_INVOICE.replace(">380<", ">325<"), Layout::Cii, &["row 0: it is pro forma"]);
}

#[test]
fn skips_a_correction_unless_it_is_negative() {
    let reason = "row 0: it corrects an earlier invoice (type 384), and its 140.50 may include that amount; \
                  issue the difference as an invoice or a credit note";
    assert_content(&CII_INVOICE.replace(">380<", ">384<"), Layout::Cii, &[reason]);
    let text = UBL_INVOICE.replace(">380<", ">384<");
    assert_content(&text, Layout::Ubl, &[reason]);
    let expected = ["CreditNote 2027 / 17 to Nord & Sons Ltd: 140.50 EUR 2027-01-04 2027-02-03"];
    assert_content(&text.replace(">140.50<", ">-140.50<"), Layout::Ubl, &expected);
}

#[test]
fn names_the_cause_of_a_bad_e_invoice() {
    assert_error(&CII_INVOICE.replace(">380<", "><"), "ExchangedDocument/TypeCode is missing");
    assert_error(&UBL_INVOICE.replace("PayableAmount", "Other"), "LegalMonetaryTotal/PayableAmount is missing");
    assert_error(&UBL_INVOICE.replace(">EUR<", ">SEK<"), "is in SEK, but its payable amount is in EUR");
    assert_error(&UBL_INVOICE.replace(">140.50<", ">1,400<"), "has a comma");
    assert_error(&UBL_INVOICE[..UBL_INVOICE.len() - 20], "e-invoice: ");
    assert_error("<Order/>", "is not a UBL Invoice");
    assert_error("<!DOCTYPE a [<!ENTITY b \"c\">]><a>&b;</a>", "DTD");
    assert_error(&"<a>".repeat(100_000), "too deeply nested");
}
