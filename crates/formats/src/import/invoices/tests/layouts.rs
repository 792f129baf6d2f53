//! The layouts and spellings of CSV files.

use super::*;

#[test]
fn reads_an_irregular_plain_file_like_a_clean_one() {
    let expected = [
        "Invoice A-1 to Café Nord: 1240.50 2027-01-04 2027-02-03",
        "Invoice A-2 to Mill Lane Deli: 2000.00 2027-01-15",
        "CreditNote C-1 to Café Nord: 40.00 2027-01-20 A-1",
    ];
    assert_content(include_str!("../fixtures/plain.csv"), Layout::Plain, &expected);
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
    assert_content(include_str!("../fixtures/xero.csv"), Layout::Xero, &expected);
}

#[test]
fn leaves_out_other_quickbooks_transactions() {
    let expected = [
        "Invoice 1041 to Hill, Dale & Co: 1240.00 $ 2027-01-04 2027-02-03",
        "CreditNote 1044 to Café Nord: 25.50 $ 2027-01-21",
        "row 7: it is an allocated payment",
        "row 8: its type is \"Estimate\"",
        "row 9: nothing is left to pay",
        "row 11: it is a total, or has neither counterparty nor number",
    ];
    assert_content(include_str!("../fixtures/quickbooks.csv"), Layout::Quickbooks, &expected);
}

#[test]
fn sums_net_and_tax_over_sage_split_rows() {
    let expected = [
        "Invoice 501 to NORD01: 158.00 2027-02-01",
        "CreditNote 501 to NORD01: 12.00 2027-02-03",
        "row 6: its type is \"PI\"",
    ];
    let text = include_str!("../fixtures/sage.csv");
    assert_content(text, Layout::Sage, &expected);
    assert_content(&text.replace("SI,NORD01,4001", "ｓｉ,Nord01,4001"), Layout::Sage, &expected);
    for header in ["No,Type,A/C,N/C,Date,Ref,Net,Tax", "No,Type,Account,Nominal,Date,Ref,Net,Tax"] {
        let text = format!("{header}\n77,SI,NORD01,4000,01/02/2027,501,100,20\n78,SI,NORD01,4001,01/02/2027,501,38,0");
        assert_content(&text, Layout::Sage, &expected[..1]);
    }
}

#[test]
fn reads_the_odoo_type_from_the_number() {
    let expected = [
        "Invoice INV/2027/00001 to Café Nord: 1150.00 2027-01-04 2027-02-03",
        "CreditNote RINV/2027/00001 to Café Nord: 57.50 2027-01-08 2027-01-08",
        "row 4: its status is \"Draft\"",
        "row 6: its type is \"Vendor Bill\"",
    ];
    assert_content(include_str!("../fixtures/odoo.csv"), Layout::Odoo, &expected);
}

#[test]
fn requires_the_odoo_type_for_other_numbers() {
    let text = "Number,Partner,Amount Due\nGS/2027/1,Nord,5.0\n";
    assert_refusal(text, "\"GS/2027/1\" may be an invoice, a credit note or a bill");
    let typed_text = text.replace("Due", "Due,Type").replace("5.0", "5.0,Customer Credit Note");
    assert_content(&typed_text, Layout::Odoo, &["CreditNote GS/2027/1 to Nord: 5.00"]);
    assert_eq!(summarize_file(text, "columns=kind=").1, ["Invoice GS/2027/1 to Nord: 5.00"]);
}

#[test]
fn resolves_ambiguous_values_by_options() {
    let text = "Wer;Was;Betrag;Datum\nNord;7;1.240;01/02/2027\n";
    assert_error(text, "no column for counterparty, number among [\"Wer\", \"Was\", \"Betrag\", \"Datum\"]");
    let mut query = String::from("columns=counterparty=Wer, number=was, amount=Betrag, issue_date=Datum");
    for (column, option, value) in [("Betrag", "decimal-separator", "comma"), ("Datum", "date-order", "month_first")] {
        let message = list_file(text, &query).unwrap_err();
        assert!(
            message.starts_with(&format!("row 2: column {column:?}"))
                && message.contains(&format!("the option {option}"))
        );
        query += &format!("&{}={value}", option.replace('-', "_"));
    }
    assert_eq!(summarize_file(text, &query).1, ["Invoice 7 to Nord: 1240.00 2027-01-02"]);
}

#[test]
fn reads_another_encoding_by_option() {
    let bytes = b"counterparty,number,amount\nCaf\xe9,1,5\n";
    assert!(list_file(bytes, "").unwrap_err().contains("option encoding"));
    assert_eq!(list_file(bytes, "encoding=windows-1252").unwrap().items[0].counterparty, "Café");
}

#[test]
fn names_the_row_and_cause_of_bad_values() {
    for (rows, expected) in [
        ("Nord,,5", "row 2: column \"number\": it is empty"),
        (",1,5", "row 2: column \"counterparty\": it is empty"),
        ("Nord,1.23457E+11,5", "row 2: column \"number\": a spreadsheet has rounded"),
        ("Nord,1,", "row 2: column \"amount\": it is empty"),
        ("Nord,1,n/a", "row 2: column \"amount\": amount \"n/a\" is not a decimal number"),
        ("Nord,1,1,240.00,,", "row 2: it has more cells than the header"),
        ("Nord,1,5\nNord,1,6", "row 3: number \"1\" is also in row 2"),
        ("Nord,1,5,13/01/2027\nNord,2,5,01/13/2027", "row 3: column \"due_date\": \"01/13/2027\" is not a day-first"),
        ("Nord,1,5.50\nNord,2,\"5,50\"", "with the decimal separator of the other rows"),
    ] {
        assert_error(&format!("counterparty,number,amount,due_date,kind\n{rows}\n"), expected);
    }
}

#[test]
fn refuses_oversized_input() {
    assert_error(&"a,;".repeat(100_000), "too long for a header");
    for filler in [",", "é", "\n"] {
        let text = format!("counterparty,number,amount\n{}\nNord,1,5\n", filler.repeat(300_000));
        assert_error(&text, "more than 262144 bytes");
    }
    assert_error(&"a\n".repeat(2_000_001), "2000000 lines");
    assert_error(&"status,".repeat(301), "more than 300 known columns");
    let rows: String = (0..=MAX_DOCUMENT_COUNT).map(|number| format!("Nord,{number},1\n")).collect();
    assert_error(&format!("counterparty,number,amount\n{rows}"), "200000 documents");
}

#[test]
fn takes_the_customer_of_a_grouped_report_from_its_headings() {
    let (layout, lines) = summarize_file(include_str!("../fixtures/quickbooks-grouped.csv"), "");
    let expected = [
        "Invoice 301 to Total Foods: 210.00 2026-12-21 2027-01-20",
        "Invoice 302 to Total Foods:Kiosk: 45.00 2026-12-22 2027-01-21",
        "CreditNote 303 to Café Nord: 5.00 2026-12-23",
    ];
    assert_eq!((layout, &lines[..3], lines.len()), (Layout::Quickbooks, &expected.map(String::from)[..], 7));
}

#[test]
fn counts_a_quickbooks_invoice_with_splits_once() {
    let rows = ["Accounts Receivable,110.00,210.00", "Flour,,-195.00", "Delivery,-15.00,-15.00"];
    for order in [[0, 1, 2], [1, 2, 0]] {
        let rows = order.map(|index| format!("Invoice,301,Nord,{}\n", rows[index])).concat();
        let text = format!("Type,Num,Name,Account,Open Balance,Amount\n{rows}");
        assert_content(&text, Layout::Quickbooks, &["Invoice 301 to Nord: 110.00"]);
    }
}

#[test]
fn adds_up_rows_only_if_quantity_and_price_prove_that_they_are_lines() {
    let build_file = |line| {
        format!(
            "Type,Num,Name,Memo,Qty,Sales Price,Amount\nInvoice,611,Nord,Rye,2,24.00,48.00\nInvoice,611,Nord,{line}"
        )
    };
    assert_content(&build_file("Spelt,1,48.00,48.00"), Layout::Quickbooks, &["Invoice 611 to Nord: 96.00"]);
    assert_content(&build_file("Spelt,1.5,3.33,5.00"), Layout::Quickbooks, &["Invoice 611 to Nord: 53.00"]);
    for line in ["Rye,2,24.00,48.00", "Spelt,,,48.00"] {
        assert_refusal(&build_file(line), "may be a repeat or another line");
    }
    assert_refusal("Type,Num,Name,Memo,Amount,Open Balance\nInvoice,7,Nord,Rye,4,4\nInvoice,7,Nord,Oats,4,4", "line");
    let text = "Number,Customer,Qty,Price,Total\n7,Nord,2,10,50\n7,Nord,3,10,50";
    assert_content(text, Layout::Plain, &["Invoice 7 to Nord: 50.00", "row 3: it repeats row 2"]);
}

#[test]
fn understands_the_headers_of_other_programs_and_languages() {
    for header in [
        "Customer Name;Invoice #;Invoice Date;Due;Total;Balance",
        "To;Number;Date;Due Date;Invoice Amount;Due",
        "Kunde;Rechnungs-Nr.;Belegdatum;Fällig am;Brutto;Offener Betrag",
        "Client;N° de facture;Date;ECHEANCE;Total TTC;Reste à payer",
        "Cliente;Nº factura;Fecha;Vencimiento;Importe total;Pendiente",
        "Kontrahent;Numer faktury;Data wystawienia;Termin płatności;Brutto;Pozostało",
    ] {
        let text = format!("{header}\nNord;7;14.01.2027;13.02.2027;640,00;140,00");
        assert_content(&text, Layout::Plain, &["Invoice 7 to Nord: 140.00 2027-01-14 2027-02-13"]);
    }
    assert_content("Kunde;Nummer;Betrag in CHF\nNord;7;5.-", Layout::Plain, &["Invoice 7 to Nord: 5.00 CHF"]);
}

#[test]
fn tells_a_total_with_a_number_from_a_firm_of_that_name() {
    let expected = ["Invoice 1 to Nord: 60.00", "Invoice 2 to Total: 85.00", "row 4: it is a total"];
    assert_content("counterparty,number,amount\nNord,1,60\nTotal,2,85\nTotal,3,145", Layout::Plain, &expected);
}

#[test]
fn reads_past_footers_and_the_name_of_a_currency() {
    let text = "Number,Customer,Total,Currency\n1,Nord,10.00,Euro - EUR\nPrinted by admin\nPage 1 of 1,,,";
    assert_content(text, Layout::Plain, &["Invoice 1 to Nord: 10.00 EUR"]);
}

/// Asserts that a file reads the same whether the accents of its last row are in NFC or in NFD.
#[track_caller]
fn assert_content_in_nfc_and_nfd(first_rows: &str, last_row: &str, layout: Layout, expected_lines: &[&str]) {
    for last_row in [last_row.to_owned(), last_row.replace('é', "e\u{301}")] {
        assert_content(&format!("{first_rows}\n{last_row}\n"), layout, expected_lines);
    }
}

#[test]
fn merges_lines_whose_terms_differ_only_in_unicode_normalization() {
    for (column, text, total, expected) in [
        ("Currency", "Pesé", "60.00", "Invoice 7 to Nord: 60.00 Pesé"),
        ("Pay To", "Société Sud", "60.00", "Invoice 7 to Nord: 60.00"),
        ("Original Invoice", "Fé-1", "-60.00", "CreditNote 7 to Nord: 60.00 Fé-1"),
    ] {
        let first_rows = format!("ContactName,InvoiceNumber,Total,{column}\nNord,7,{total},{text}");
        assert_content_in_nfc_and_nfd(&first_rows, &format!("Nord,7,{total},{text}"), Layout::Xero, &[expected]);
        assert_error(&format!("{first_rows}\nNord,7,{total},{}\n", text.replace('é', "e")), "is also in row 2");
    }
}

#[test]
fn merges_lines_whose_status_differs_only_in_unicode_normalization() {
    let first_rows = "ContactName,InvoiceNumber,Total,Status\nNord,7,60.00,Payée";
    assert_content_in_nfc_and_nfd(first_rows, "Nord,7,60.00,Payée", Layout::Xero, &["row 2: its status is \"Payée\""]);
}

#[test]
fn does_not_add_a_repeated_line_that_differs_only_in_unicode_normalization() {
    let first_rows = "Type,Num,Name,Memo,Qty,Sales Price,Amount\nInvoice,611,Nord,Café,2,24.00,48.00";
    let expected = ["row 2: row 3 has the same number and amount, and may be a repeat or another line"];
    assert_content_in_nfc_and_nfd(first_rows, "Invoice,611,Nord,Café,2,24.00,48.00", Layout::Quickbooks, &expected);
}

#[test]
fn sums_all_lines_of_a_credit_note_of_which_one_is_excluded() {
    for (kind, sign) in [("SC", ""), ("SI", "-")] {
        for [first, second, third] in [["Cash", "", ""], ["", "Cash", ""], ["", "", "Cash"], ["Cash"; 3]] {
            let text = format!(
                "Type,Account Reference,Date,Reference,Payment Method,Net Amount,Tax Amount\n\
                 {kind},NORD01,01/02/2027,7,{first},{sign}20.00,0.00\n\
                 {kind},NORD01,01/02/2027,7,{second},{sign}50.00,0.00\n\
                 {kind},NORD01,01/02/2027,7,{third},{sign}30.00,0.00\n"
            );
            assert_exclusion(&text, "its means of payment");
            let amounts: Vec<_> = list_file(&text, "").unwrap().items.iter().map(|item| item.amount).collect();
            assert_eq!(amounts, [sinbrook_protocol::Amount(10_000)], "{text}");
        }
    }
}

#[test]
fn sums_a_row_of_a_credit_note_that_may_be_a_further_line() {
    let line = "Credit Memo,7,Nord,Rye,-2,24.00,-48.00\n";
    let text = format!("Type,Num,Name,Memo,Qty,Sales Price,Amount\n{line}{line}");
    assert_refusal(&text, "may be a repeat or another line");
    let amount = list_file(&text, "").unwrap().refused[0].amount;
    assert!(amount == Some(sinbrook_protocol::Amount(9600)), "bug 458: only {amount:?} is held");
}

#[test]
fn gives_an_unclear_credit_note_the_most_that_its_rows_may_add_up_to() {
    let lines = "Type,Num,Name,Date,Qty,Sales Price,Amount,Status\nCredit Memo,7,Nord,2027-01-04,-2,24.00,-48.00,";
    let documents = "kind,number,counterparty,total,open_amount,status\ncredit_note,7,Nord,48.00,20.00,";
    for (first_rows, further_rows, expected_cents) in [
        (lines, &["Credit Memo,7,Nord,2027-01-05,-1,10.00,-10.00,Lost"][..], 5800),
        (lines, &["Credit Memo,7,Nord,2027-01-05,1,10.00,10.00,Lost"], 4800),
        (lines, &["Credit Memo,7,Nord,2027-01-04,-2,24.00,-48.00,"; 2], 14_400),
        (documents, &["credit_note,7,Nord,48.00,20.00,Lost"], 4800),
        (documents, &["credit_note,7,Nord,60.00,60.00,Lost"], 6000),
    ] {
        let file = list_file(format!("{first_rows}\n{}\n", further_rows.join("\n")), "").unwrap();
        let amounts: Vec<_> = file.refused.iter().map(|row| row.amount).collect();
        assert_eq!(amounts, [Some(sinbrook_protocol::Amount(expected_cents))], "{further_rows:?}");
    }
}

#[test]
fn merges_lines_whose_unknown_type_differs_only_in_unicode_normalization() {
    let text =
        "Type,Account Reference,Reference,Net Amount,Tax Amount\nNé,NORD01,7,20.00,0\nNe\u{301},NORD01,7,30.00,0\n";
    assert_refusal(text, "its type \"Né\" is unknown");
    assert_eq!(list_file(text, "").unwrap().refused[0].amount, Some(sinbrook_protocol::Amount(5000)));
}
