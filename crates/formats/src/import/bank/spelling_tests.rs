//! The spellings of dates, returns and invoice numbers that banks and payers use.

use super::text::{Confidence, find_numbers};
use super::*;

fn parse_items(text: &str) -> Result<Vec<BankTransaction>, ImportError> {
    Ok(parse_statement(text.as_bytes(), &FormatOptions::default())?.items)
}

#[test]
fn reads_a_dotted_date_in_a_german_column_day_first() {
    let read_date = |column: &str, date: &str| {
        let items = parse_items(&format!("{column};Verwendungszweck;Betrag\n{date};RE 1001;100,00\n"));
        items.ok().map(|items| items[0].value_date.to_string())
    };
    for (column, date, expected) in [
        ("Buchungstag", "28.12.26", Some("2026-12-28")),
        ("Wertstellung", "05.01.27", Some("2027-01-05")),
        ("Valutadatum", "05.01.2027", Some("2027-01-05")),
        ("Buchungstag", "05/01/27", None),
        ("Buchungstag", "26-12-28", None),
        ("Date", "28.12.26", None),
    ] {
        assert_eq!(read_date(column, date).as_deref(), expected, "{column} {date}");
    }
}

#[test]
fn recognizes_the_abbreviations_of_a_return() {
    let is_return =
        |text| parse_items(&format!("Date,Description,Amount\n2027-01-05,{text},-5\n")).unwrap()[0].is_reversal;
    for text in [
        "UNPAID CHQ 000123",
        "CHQ UNPAID 123",
        "RETURNED CHQ",
        "UNPD CHEQUE",
        "UNPAID DD",
        "NSF CHECK 12",
        "Rückscheck",
    ] {
        assert!(is_return(text), "{text}");
    }
    for text in ["UNPAID INVOICE 17", "CHQ 000123", "VAT RETURN"] {
        assert!(!is_return(text), "{text}");
    }
}

#[test]
fn takes_the_payment_of_an_unpaid_invoice_for_no_return() {
    for text in ["Reglement impayes facture 1001", "facture impayée 1001", "recibo impagado", "1001 less return item"]
    {
        let items = parse_items(&format!("Date,Description,Amount\n2027-01-05,{text},5\n2027-01-06,{text},-5\n"));
        assert_eq!(Vec::from_iter(items.unwrap().iter().map(|item| item.is_reversal)), [false, true], "{text}");
    }
}

#[test]
fn finds_the_number_after_the_name_of_a_sales_invoice() {
    let rate_text = |text| {
        let numbers = find_numbers::<_, ()>(text, |phrase| Ok(Vec::from_iter((phrase == "1001").then_some(()))));
        numbers.unwrap().first().map(|(_, confidence)| *confidence)
    };
    for text in ["Facture client 1001", "FACTURE CLIENT N° 1001", "Fattura cliente n. 1001", "Factura cliente 1001"] {
        assert_eq!(rate_text(text), Some(Confidence::Medium), "{text}");
    }
    for (text, expected) in [
        ("Facture client 1001 n 1002", None),
        ("Facture client 1001 facture F-1002", None),
        ("Facture client 1001 du 05/01/2027 500,00", Some(Confidence::Medium)),
        ("Facture client 1001 facture client 1002", Some(Confidence::Medium)),
    ] {
        assert_eq!(rate_text(text), expected, "{text}");
    }
    for text in ["Client 1001", "Facture 7 client 1001", "Facture, client 1001", "Rechnung Kunde 1001"] {
        assert_eq!(rate_text(text), None, "{text}");
    }
}

#[test]
fn reads_the_currency_of_a_column_name_in_any_brackets() {
    for suffix in [" (EUR)", " （EUR）", "（EUR）", "［EUR］", "【EUR】", "\u{a0}EUR", " ( EUR )"] {
        let rows = "2027-01-04,A-1,1240.50,2000.00\n2027-01-05,F-88,900.00,1100.00\n";
        for amount_column in ["Amount".into(), format!("Amount{suffix}")] {
            let items = parse_items(&format!("Date,Reference,{amount_column},Saldo{suffix}\n{rows}")).unwrap();
            assert!(items.iter().all(|item| item.balance.is_some()), "{suffix}");
            assert!(items[1].amount.0 < 0 || items[1].ambiguity.is_some(), "{suffix}: the debit is a credit");
            assert_eq!(items[0].currency.as_deref(), Some("EUR"), "{suffix}");
        }
    }
}
