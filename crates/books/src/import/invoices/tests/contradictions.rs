//! Evidence in a file against the plain reading of a row.

use super::*;

const UBL_INVOICE: &str = include_str!("../fixtures/ubl-invoice.xml");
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
fn refuses_a_credit_note_that_is_refunded_to_a_card() {
    let means = "<cac:PaymentMeans><cbc:PaymentMeansCode>48</cbc:PaymentMeansCode></cac:PaymentMeans>";
    assert_refusal(&add_ubl_element(UBL_CREDIT_NOTE, means), "means of payment");
    assert_refusal("Customer,Number,Amount,Payment Method\nNord,C-1,-60,Card", "means of payment");
}

#[test]
fn refuses_an_e_invoice_whose_text_says_that_it_is_collected_or_paid() {
    let build_terms = |note: &str| format!("<cac:PaymentTerms><cbc:Note>{note}</cbc:Note></cac:PaymentTerms>");
    for note in [
        "We collect this amount by direct debit.",
        "The amount will be collected by direct debit.",
        "Der Betrag wird von Ihrem Konto abgebucht.",
        "Already paid, thank you.",
    ] {
        assert_refusal(&add_ubl_element(&UBL_INVOICE.replace(">100.00<", ">0<"), &build_terms(note)), note);
    }
    for note in ["Pay by transfer or direct debit.", "To be paid within 30 days.", "Ignore this if already paid."] {
        assert_eq!(list_file(add_ubl_element(UBL_INVOICE, &build_terms(note)), "").unwrap().items.len(), 1, "{note}");
    }
    let terms = "<ram:SpecifiedTradePaymentTerms><ram:Description>Direct debit</ram:Description>";
    assert_refusal(&CII_INVOICE.replace("<ram:SpecifiedTradePaymentTerms>", terms), "Direct debit");
}

fn build_invoice_with_terms(note: &str) -> String {
    let terms = format!("<cac:PaymentTerms><cbc:Note>{note}</cbc:Note></cac:PaymentTerms>");
    add_ubl_element(&UBL_INVOICE.replace(">100.00<", ">0<"), &terms)
}

#[test]
fn posts_an_e_invoice_whose_terms_only_mention_a_payment() {
    for note in [
        "2% discount for payment received within 10 days, 30 days net",
        "1.5% discount on payment received by 20 January",
        "Payment received after the due date bears 8% interest",
        "Title passes after the goods have been paid in full",
        "The goods remain ours till the price has been paid",
        "Delivery follows as soon as the invoice has been paid",
        "Should you have already paid, please disregard this",
        "No direct debit.",
        "Zahlbar ohne Lastschrift",
    ] {
        assert_eq!(list_file(build_invoice_with_terms(note), "").unwrap().items.len(), 1, "{note}");
    }
}

#[test]
fn refuses_an_e_invoice_whose_terms_say_that_it_is_paid_or_assigned() {
    for note in [
        "This invoice is assigned to ABC Factoring Ltd, no direct payments to the supplier",
        "The services provided have been paid in full",
        "Payment received before delivery, thank you",
        "Payment received, thank you",
        "Thank you for payment received on 3 January",
        "This invoice has been paid after a discount of 2%",
        "After our call, the invoice was paid by card",
        "Amount after discount already paid",
        "Invoice no 7 has been paid, no action is needed",
        "Direct debit, no action is needed",
        "Title passes after the goods have been paid. Payment received.",
    ] {
        assert_refusal(&build_invoice_with_terms(note), note);
    }
    let means = "<cac:PaymentMeans><cbc:PaymentMeansCode>59</cbc:PaymentMeansCode></cac:PaymentMeans>";
    let text = build_invoice_with_terms("Payment received");
    let count_items = |text: &str| list_file(text, "columns=note=").unwrap().items.len();
    assert_eq!([count_items(&text), count_items(&add_ubl_element(&text, means))], [1, 0]);
}

#[test]
fn refuses_an_e_invoice_with_the_process_code_for_paid() {
    assert_refusal(&add_ubl_element(UBL_INVOICE, "<cbc:ProfileID>S2</cbc:ProfileID>"), "paid already");
    assert_eq!(
        list_file(add_ubl_element(UBL_INVOICE, "<cbc:ProfileID>S1</cbc:ProfileID>"), "").unwrap().items.len(),
        1
    );
}

#[test]
fn refuses_a_cumulative_invoice_that_deducts_no_earlier_one() {
    let reference = "<cac:BillingReference><cac:InvoiceDocumentReference><cbc:ID>16</cbc:ID>\
                     </cac:InvoiceDocumentReference></cac:BillingReference>";
    let text = add_ubl_element(&UBL_INVOICE.replace(">380<", ">875<"), reference);
    assert_eq!(list_file(&text, "").unwrap().items.len(), 1);
    assert_refusal(&text.replace(">100.00<", ">0<"), "may include");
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

#[test]
fn refuses_a_row_whose_note_is_only_an_amount() {
    assert_refusal("Customer,Number,Amount,Notes\nNord,7,500,200", "\"200\" in column");
    for (column, text) in [("Notes", "4711"), ("Account", "200"), ("Reference", "200")] {
        let file = list_file(format!("Customer,Number,Amount,{column}\nNord,7,500,{text}"), "").unwrap();
        assert_eq!(file.items.len(), 1, "{column}");
    }
}
