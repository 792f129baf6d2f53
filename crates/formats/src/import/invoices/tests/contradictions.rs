//! Evidence in a file against the plain reading of a row.

use super::*;

const UBL_CREDIT_NOTE: &str = include_str!("../fixtures/ubl-credit-note.xml");
const CII_INVOICE: &str = include_str!("../fixtures/cii-invoice.xml");

fn add_ubl_element(text: &str, element: &str) -> String {
    text.replacen("<cac:LegalM", &format!("{element}<cac:LegalM"), 1)
}

fn read_currency(text: &str) -> Option<String> {
    let file = list_file(text, "").unwrap();
    file.items.first().unwrap_or_else(|| panic!("{text}: {file:?}")).currency.clone()
}

#[test]
fn refuses_a_file_that_may_be_a_bank_statement() {
    for text in [
        "Date,Name,Amount,Reference\n2027-01-04,Nord,400,INV-203",
        "Date,Customer,Amount,Ref\n2027-01-04,Nord,400,thanks for the flour",
        "Date,Customer,Amount,Reference\n2027-01-04,Nord,400,Invoice INV-203",
    ] {
        assert_error(text, "may be a bank statement");
    }
    assert!(list_file("Date,Name,Amount,Reference\n2027-01-04,Nord,400,7", "columns=number=Reference").is_ok());
    assert!(list_file("Date,Customer,Amount,Reference\n2027-01-04,Nord,400,INV-203", "").is_ok());
    assert!(list_file("Date,Name,Amount,Reference,Due Date\n2027-01-04,Nord,400,7,2027-02-04", "").is_ok());
}

#[test]
fn refuses_a_credit_note_with_negative_totals() {
    assert_refusal(&UBL_CREDIT_NOTE.replace(">20<", ">-20<"), "negative");
    assert_refusal(&CII_INVOICE.replace(">380<", ">381<").replace(">140.5<", ">-140.5<"), "negative");
}

#[test]
fn excludes_a_credit_note_that_is_refunded_to_a_card() {
    let means = "<cac:PaymentMeans><cbc:PaymentMeansCode>48</cbc:PaymentMeansCode></cac:PaymentMeans>";
    assert_exclusion(&add_ubl_element(UBL_CREDIT_NOTE, means), "means of payment");
    assert_exclusion("Customer,Number,Amount,Payment Method\nNord,C-1,-60,Card", "means of payment");
}

#[test]
fn takes_a_currency_from_any_amount_column_or_a_title() {
    for text in [
        "Customer,No,Total (USD),Amount Due\nNord,7,5,5",
        "Customer,No,Total,Amount Due\nNord,7,USD 5,5",
        "Aged Receivables (USD)\nCustomer,Number,Amount\nNord,7,5",
        "Open invoices in USD as of January\nCustomer,Number,Amount\nNord,7,5",
        "Currency:,USD,Printed,today\nCustomer,Number,Amount\nNord,7,5",
    ] {
        assert_eq!(read_currency(text).as_deref(), Some("USD"), "{text}");
    }
    assert_eq!(read_currency("CAD Services (UK) Ltd\nCustomer,Number,Amount\nNord,7,5"), None);
}

#[test]
fn refuses_a_row_with_two_currencies() {
    assert_refusal("Customer,Number,Amount (EUR),Currency\nNord,7,860,USD", "EUR and USD");
    assert_refusal("Customer,Number,Total (USD),Amount Due (EUR)\nNord,7,1000,860", "EUR and USD");
    let header = "Number,Partner,Total Signed,Total in Currency Signed,Amount Due Signed";
    assert_refusal(&format!("{header}\nINV/7,Nord,860,1000,860"), "another currency");
    assert_refusal("Number,Partner,Total,Total Signed,Amount Due Signed\nINV/7,Nord,1000,860,860", "another currency");
    assert_content(&format!("{header}\nINV/7,Nord,860,860,860"), Layout::Odoo, &["Invoice INV/7 to Nord: 860.00"]);
}

#[test]
fn adds_or_refuses_equal_lines_that_include_tax() {
    let text = "Customer,Number,Item,Quantity,Unit Price,Tax,Total\nNord,7,Rye,2,50,20,120\nNord,7,Spelt,2,50,20,120";
    assert_content(text, Layout::Plain, &["Invoice 7 to Nord: 240.00"]);
    let build_file =
        |price| format!("Customer,Number,Item,Qty,Price,Total\nNord,7,Rye,2,50,120\nNord,7,Oat,2,{price},120");
    assert_refusal(&build_file(50), "another line");
    assert_eq!(list_file(build_file(1), "").unwrap().items[0].amount.to_string(), "120.00");
}
