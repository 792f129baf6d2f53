//! E-invoices, by themselves and in PDF files.

use miniz_oxide::deflate::compress_to_vec_zlib;

use super::*;

const UBL_INVOICE: &str = include_str!("../fixtures/ubl-invoice.xml");
const UBL_CREDIT_NOTE: &str = include_str!("../fixtures/ubl-credit-note.xml");
const CII_INVOICE: &str = include_str!("../fixtures/cii-invoice.xml");

#[test]
fn takes_the_payable_amount_of_an_e_invoice() {
    let expected = ["Invoice 2027 / 17 to Nord & Sons Ltd: 140.50 EUR 2027-01-04 2027-02-03"];
    assert_content(UBL_INVOICE, Layout::Ubl, &expected);
    assert_content(CII_INVOICE, Layout::Cii, &expected);
    let (_, body) = UBL_INVOICE.split_once("?>").unwrap();
    assert_content(&format!("<StandardBusinessDocument>{body}</StandardBusinessDocument>"), Layout::Ubl, &expected);
    for text in [UBL_INVOICE, CII_INVOICE] {
        let file = list_file(text, "").unwrap();
        assert_eq!(file.items[0].counterparty_aliases, ["Café Nord", "NORD01"]);
    }
}

#[test]
fn derives_the_kind_of_an_e_invoice_from_type_and_sign() {
    let expected = ["CreditNote C-3 to Café Nord: 20.00 EUR 2027-01-11 2027-01-25 2027 / 17"];
    assert_content(UBL_CREDIT_NOTE, Layout::Ubl, &expected);
    assert_refusal(&UBL_CREDIT_NOTE.replace(">20<", ">-20<"), "credit note with a negative amount");
    let expected = ["CreditNote 2027 / 17 to Nord & Sons Ltd: 140.50 EUR 2027-01-04 2027-02-03"];
    assert_content(&UBL_INVOICE.replace(">140.50<", ">-140.50<"), Layout::Ubl, &expected);
    assert_content(&CII_INVOICE.replace(">380<", ">381<"), Layout::Cii, &expected);
    assert_content(&CII_INVOICE.replace(">380<", ">325<"), Layout::Cii, &["row 0: its type 325 asks for no payment"]);
}

#[test]
fn skips_a_correction_unless_it_is_negative() {
    let reason = "row 0: the corrected invoice \"2027 / 17\" of 140.50 may replace or add to the original; \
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
    let build_attributes = |prefix, count| (0..count).map(|index| format!(" {prefix}{index}='u'")).collect::<String>();
    assert_error(&format!("<a{}/>", build_attributes("b", 101)), "attributes of one element");
    let children = "<b xmlns:z='u'/>".repeat(50_000);
    assert_error(&format!("<a{}>{children}</a>", build_attributes("xmlns:b", 90)), "namespace prefixes");
}

#[test]
fn takes_a_factor_that_only_the_bank_account_names_as_the_payee() {
    for (name, expected_count) in [("River Finance Ltd", 1), ("Business account", 0)] {
        let account = format!("<cac:PayeeFinancialAccount><cbc:Name>{name}</cbc:Name></cac:PayeeFinancialAccount>");
        let text =
            UBL_INVOICE.replace("<cac:LegalM", &format!("<cac:PaymentMeans>{account}</cac:PaymentMeans><cac:LegalM"));
        assert_eq!(list_file(text, "").unwrap().items[0].payee.len(), expected_count);
    }
}

#[test]
fn excludes_an_e_invoice_that_is_collected_in_another_way() {
    let note = "<ram:IncludedNote><ram:SubjectCode>ACC</ram:SubjectCode></ram:IncludedNote><ram:IssueDateTime>";
    assert_exclusion(&CII_INVOICE.replacen("<ram:IssueDateTime>", note, 1), "factor");
    assert_exclusion(&add_ubl_element("<cbc:Note>#ACC#Katso ehdot</cbc:Note>"), "factor");
    let card = "<cac:CardAccount><cbc:PrimaryAccountNumberID>4242</cbc:PrimaryAccountNumberID></cac:CardAccount>";
    assert_exclusion(&add_ubl_element(&format!("<cac:PaymentMeans>{card}</cac:PaymentMeans>")), "\"card\"");
    let add_means = |code: &str| {
        let means = format!("<cac:PaymentMeans><cbc:PaymentMeansCode>{code}</cbc:PaymentMeansCode></cac:PaymentMeans>");
        UBL_INVOICE.replace("<cac:LegalM", &format!("{means}<cac:LegalM"))
    };
    for code in ["28", "30", "58"] {
        assert_eq!(list_file(add_means(code), "").unwrap().items[0].exclusion, None);
    }
    for code in ["7", "10", "12", "48", "49", "54", "59", "68"] {
        assert_exclusion(&add_means(code), "is no bank transfer");
    }
    assert_exclusion(&UBL_INVOICE.replace(">380<", ">393<"), "assigned to a factor");
    assert_exclusion(&CII_INVOICE.replace(">380<", ">308<"), "assigned to a factor");
}

fn add_ubl_element(element: &str) -> String {
    UBL_INVOICE.replacen("<cac:LegalM", &format!("{element}<cac:LegalM"), 1)
}

#[test]
fn skips_an_e_invoice_that_its_codes_mark_as_paid() {
    for text in [CII_INVOICE.replace(">380<", ">751<"), add_ubl_element("<cbc:ProfileID>S2</cbc:ProfileID>")] {
        let counts = ["", "columns=kind=,payment_method="].map(|query| list_file(&text, query).unwrap().items.len());
        assert_eq!(counts, [0, 1], "{text}");
    }
}

#[test]
fn refuses_a_payable_amount_that_may_include_the_tax_that_the_buyer_keeps() {
    let amount = "<cbc:TaxAmount>20.00</cbc:TaxAmount>";
    let category = "<cac:TaxCategory><cbc:ID>B</cbc:ID></cac:TaxCategory>";
    for tax in [
        format!("<cac:WithholdingTaxTotal>{amount}</cac:WithholdingTaxTotal>"),
        format!("<cac:TaxTotal><cac:TaxSubtotal>{amount}{category}</cac:TaxSubtotal></cac:TaxTotal>"),
    ] {
        assert_refusal(&add_ubl_element(&tax), "the buyer withholds 20.00");
        assert_eq!(read_amount(add_ubl_element(&tax).replace(">140.50<", ">120.50<").as_bytes()), "120.50");
    }
}

#[test]
fn refuses_a_payable_amount_that_contradicts_the_other_amounts() {
    let advance = "<cac:PrepaidPayment><cbc:PaidAmount>101</cbc:PaidAmount></cac:PrepaidPayment>";
    assert_refusal(&add_ubl_element(advance), "advance payments of 101");
    assert_refusal(&UBL_INVOICE.replace(">140.50<", ">240.50<"), "less the prepaid 100.00");
    let without_prepayment = UBL_INVOICE.replace("PrepaidAmount", "ChargeTotalAmount");
    assert_refusal(&without_prepayment.replace(">140.50<", ">940.50<"), "payable amount 940.50 exceeds its total");
}

#[test]
fn refuses_a_document_type_that_creates_no_new_debt() {
    for code in [">71<", ">220<", ">457<", ">553<"] {
        assert_refusal(&CII_INVOICE.replace(">380<", code), "is not that of an invoice");
    }
}

/// Returns the amount of the first document, or the error.
fn read_amount(bytes: &[u8]) -> String {
    let file = list_file(bytes, "");
    file.map_or_else(|message| message, |file| file.items[0].amount.to_string())
}

#[test]
fn decodes_the_encoding_that_the_declaration_names() {
    let text = UBL_INVOICE.replace("UTF-8", "ISO-8859-1");
    let file = list_file(&encoding_rs::WINDOWS_1252.encode(&text).0, "").unwrap();
    assert_eq!(file.items[0].counterparty_aliases[0], "Café Nord");
}

fn build_pdf(streams: &[&[u8]]) -> Vec<u8> {
    let objects = streams
        .iter()
        .flat_map(|stream| [b"1 0 obj\n<< /Title (stream) >>\nstream\r\n", *stream, b"\nendstream\nendobj\n"]);
    [&b"%PDF-1.7\n"[..]].into_iter().chain(objects).flatten().copied().collect()
}

#[test]
fn reads_the_one_e_invoice_in_a_pdf() {
    let compress_text = |text: &str| compress_to_vec_zlib(text.as_bytes(), 1);
    let (page, metadata) = (compress_text("BT (Total 999.00) Tj ET"), b"<x:xmpmeta xmlns:x='adobe:ns:meta/'/>");
    for attachment in [CII_INVOICE.as_bytes(), &compress_text(CII_INVOICE)] {
        assert_eq!(read_amount(&build_pdf(&[&page, metadata, attachment])), "140.50");
    }
    for (streams, expected) in [
        ([&page[..], metadata], "is a PDF without a readable ZUGFeRD or Factur-X attachment"),
        ([CII_INVOICE.as_bytes(), CII_INVOICE.replace("140.5", "14").as_bytes()], "several different e-invoices"),
        ([&page, &compress_text(&"<".repeat(MAX_FILE_BYTES + 1))], "split it"),
    ] {
        let message = read_amount(&build_pdf(&streams));
        assert!(message.contains(expected), "{message}");
    }
}
