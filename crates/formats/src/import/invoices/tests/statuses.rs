//! Whatever could change the amount or the sign of a CSV row is understood, or stops the row.

use super::*;

/// Returns a file whose one row has the number 7, and `values` in the further `columns`.
fn build_file(columns: &str, values: &str) -> String {
    format!("Customer;Number;{columns}\nNord;7;{values}\n")
}

#[test]
fn derives_the_open_amount() {
    for (columns, values) in [
        ("Total;InvoiceAmountPaid", "800;300"),
        ("Total;Paid;Credits Applied", "800;-200,00;100"),
        ("Total;Balance;Invoice Status", "800;500;Partially paid"),
        ("Total;Total Due;Amount Paid", "800;800;300"),
        ("Amount Due;Amount Paid;Amount Remaining;Type", "750;250;500;Invoice"),
        ("Current;1 - 30;Older;Total", "0,00;500;;500"),
        ("Netto;MwSt;Bezahlt", "420,17;79,83;nein"),
        ("Amount;Tax;Total;Tax %", "400;100;500;25"),
        ("Amount;Status;Payment Status", "500;Posted;Overdue 12 days (Viewed)"),
        ("Amount;Paid;Date Paid;Payment Method", "500;0;;Bank transfer"),
        ("Amount;State;Payment Terms;Credit Limit;Notes;Email Status", "500;SC;Net 30;9000;call first;Bounced"),
        ("Amount;Notes", "500;Order 17 received 3 Jan"),
        ("Amount;Amt Pd;Notes", "800;300;300 paid in cash"),
    ] {
        assert_eq!(summarize_file(&build_file(columns, values), "").1, ["Invoice 7 to Nord: 500.00"], "{columns}");
    }
    let text = build_file("Total;Paid", "€ 5,00;€ -") + "Nord;8;€ 9,00;€ 3,00";
    assert_content(&text, Layout::Plain, &["Invoice 7 to Nord: 5.00 €", "Invoice 8 to Nord: 6.00 €"]);
    assert_content(&build_file("Betrag;Belegart", "5;Gutschrift"), Layout::Plain, &["CreditNote 7 to Nord: 5.00"]);
}

#[test]
fn skips_what_is_not_owed() {
    let statuses =
        ["Paid in full", "Written off", "Deposited", "Abandoned", "Bezahlt", "Brouillon", "PAGADA", "Sent, paid"];
    let others = [
        ("Status;Payment Status", "Posted;In Payment"),
        ("State", "cancel"),
        ("Paid", "Yes"),
        ("Paid?", "1"),
        ("Paid", "500,00"),
        ("Paid", "2027-01-04"),
        ("Open", "FALSE"),
        ("Due", "0"),
        ("Storniert", "x"),
        ("Type", "Devis"),
        ("Paid;Balance", "€ 500,00;€ -"),
    ];
    for (columns, values) in statuses.map(|status| ("Status", status)).into_iter().chain(others) {
        let text = build_file(&format!("Amount;{columns}"), &format!("500;{values}"));
        let file = list_file(&text, "").unwrap();
        assert_eq!((file.items.len(), file.refused.len(), file.skipped.len()), (0, 0, 1), "{text}");
    }
}

#[test]
fn stops_a_row_that_it_does_not_understand() {
    for (columns, values, expected) in [
        ("Status", "Lost", "\"Lost\" in column \"Status\" is not understood"),
        ("Status", "3", "\"3\" in column \"Status\""),
        ("Status", "Partially paid", "no column has the open or the paid amount"),
        ("Type", "Korekta", "its type \"Korekta\" is unknown"),
        ("Memo", "VOID", "\"VOID\" in column \"Memo\""),
        ("Type;S/H", "Rechnung;H", "may be a credit note or a payment"),
        ("S/H", "H", "may be a credit note or a payment"),
        ("Status", "Payment pending", "in column \"Status\""),
        ("Notes", "\n;;-200", "may lower its amount"),
        ("State", "NEW\nNord;8;5;Paid", "in column \"State\""),
        ("Description", "Quote", "in column \"Description\""),
        ("Balance;Date Paid", "500;2027-01-04", "its column \"Date Paid\" has"),
        ("Balance;Amount Paid", "400;250", "exceeds its total less what is paid"),
        ("Balance", "", "its open amount is empty"),
        ("Balance", "600", "exceeds its total"),
        ("Amount Paid", "600", "overpaid by 100.00"),
    ] {
        assert_refusal(&build_file(&format!("Amount;{columns}"), &format!("500;{values}")), expected);
    }
    assert_refusal("Customer,Number,Amount\nNord,CN-7,5", "may be an invoice, a credit note or a bill");
    assert_refusal("Customer,Number,Amount\nNord,EST-7,5", "may be an invoice, a credit note or a bill");
    assert_refusal("Customer,Number,Amount\nNord,7 VOID,5", "in column \"Number\"");
}

#[test]
fn excludes_a_row_only_by_a_structured_field() {
    for (column, value) in
        [("Status", "Disputed"), ("Zahlungsart", "Lastschrift"), ("Terms", "COD"), ("Terms", "Direct Debit")]
    {
        assert_exclusion(&build_file(&format!("Amount;{column}"), &format!("500;{value}")), value);
    }
    let file = list_file(build_file("Amount;Terms;Notes", "500;Net 30;No direct debit, paid by Friday"), "").unwrap();
    assert_eq!(file.items[0].exclusion, None);
}

#[test]
fn ignores_a_column_on_request() {
    for query in ["columns=status=", "columns=ignore=Status"] {
        let file = list_file(build_file("Amount;Status;Note", "5;Closed;"), query).unwrap();
        assert_eq!((file.items.len(), file.column_layout.ignored_columns), (1, vec!["Status".into()]));
    }
}

#[test]
fn stops_a_file_whose_amounts_are_not_the_debts() {
    assert_error(&build_file("Amount;VAT", "100;20"), "may or may not include \"VAT\"");
    assert_error(&build_file("Amount Due;Amount Paid", "900;250"), "may or may not include the paid 250.00");
    assert_error(&build_file("Subtotal", "100"), "excludes tax");
    for second_row in ["Invoice,2,Nord,50,150", "Payment,,Nord,-100,0"] {
        let text = format!("Type,Num,Name,Amount,Balance\nInvoice,1,Nord,100,100\n{second_row}");
        assert_error(&text, "row 3: column \"Balance\": it looks like a running balance");
    }
}

#[test]
fn applies_titles_and_section_headings_to_the_rows_below() {
    let build_titled_file = |title| format!("{title}\n{}", build_file("Amount", "5"));
    for title in ["Credit Notes", "Paid invoices", "Angebote", "Factored", "Quote Summary", "Paid invoices 2026"] {
        assert_refusal(&build_titled_file(title), &format!("below the heading {title:?}"));
    }
    for title in
        ["Aged Receivables", "Unpaid invoices", "Invoices and credit notes", "SAS", "AP Foods", "Amounts include VAT"]
    {
        assert_content(&build_titled_file(title), Layout::Plain, &["Invoice 7 to Nord: 5.00"]);
    }
    assert_content(&build_titled_file("All amounts in USD"), Layout::Plain, &["Invoice 7 to Nord: 5.00 USD"]);
    assert_content(&build_file("Amount", "5\nAll amounts in USD"), Layout::Plain, &["Invoice 7 to Nord: 5.00 USD"]);
    let (_, lines) = summarize_file("Customer,Number,Amount\nPaid\nNord,1,5\nOverdue\nNord,2,6", "");
    assert_eq!(lines[0], "Invoice 2 to Nord: 6.00");
    assert!(lines[1].starts_with("row 3: below the heading \"Paid\""), "{lines:?}");
}
