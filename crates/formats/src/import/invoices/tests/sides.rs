//! Whether a file lists receivables or payables.

use super::*;
use crate::import::{ConfirmedLayouts, FileSide};

const PARTY_TABLE: &str = "Date,Ref. No.,Party's Name,Pending Amount\n20-Dec-2026,77,Nord,500.00\n";

/// Returns the side and the items of a file of the firm `Stone Mill`, and remembers its confirmations in `layouts`.
fn read_side(text: &str, query: &str, layouts: &mut ConfirmedLayouts) -> Result<String, String> {
    let options =
        FormatOptions { confirmed_layouts: layouts.clone(), own_name: "Stone Mill".into(), ..parse_query(query) };
    let file = parse_file(text.as_bytes(), &options).map_err(|error| error.to_string())?;
    file.check_side_confirmed().map_err(|error| error.to_string())?;
    layouts.extend(file.list_confirmations());
    let FileListing { side, items, .. } = file.into_listing();
    let items =
        items.iter().map(|item| format!(", {:?} {} {} {}", item.kind, item.number, item.counterparty, item.amount));
    Ok(format!("{side}{}", items.collect::<String>()))
}

#[test]
fn takes_a_file_for_receivables_if_its_titles_are_understood() {
    let titles = "Stone Mill Ltd\nOpen Invoices|Bills Receivable|Müller & Söhne\nA/R Aging Detail|As of January 9, 2027|\
                  Ageing by due date|Offene Posten per 09.01.2027|Printed by: Ann|# Source: Lakeside|Lakeside report|\
                  All amounts in EUR|Details,,Values|sep=,";
    for title in titles.split('|') {
        let result = read_side(&format!("{title}\n{PARTY_TABLE}"), "", &mut [].into());
        assert_eq!(result.as_deref(), Ok("receivables, Invoice 77 Nord 500.00"), "{title}");
    }
}

#[test]
fn requires_the_side_of_any_other_file_once() {
    let titles = "Bills Payable|A/P Aging Detail|Vendor Balance Detail|Creditors report|Source: purchase ledger|Dobavljači|\
                  Tedarikçi borçları|Receivables and payables|買掛金";
    let titled_files = titles.split('|').map(|title| format!("{title}\n9 January 2027\n{PARTY_TABLE}"));
    let other_files = [
        PARTY_TABLE.replace("Amount\n", "Amount\nDobavljači\n"),
        PARTY_TABLE.replace("Party's Name", "Supplier"),
        PARTY_TABLE.replace("500.00", "500.00 Cr"),
        "Type,Num,Name,Open Balance\nBill,77,Nord,500.00\n".into(),
        "Number,Partner,Total Signed,Reference\nBILL/2026/1,Nord,-500.00,77\n"
            .replace("Partner", "Invoice Partner Display Name"),
    ];
    for text in titled_files.chain(other_files) {
        let layouts = &mut ConfirmedLayouts::new();
        assert!(read_side(&text, "", layouts).is_err_and(|message| message.contains("--side payables")), "{text}");
        for (text, query) in [(text.clone(), "side=payables"), (text.replace("9 January", "2 February"), "")] {
            assert_eq!(read_side(&text, query, layouts).as_deref(), Ok("payables, Invoice 77 Nord 500.00"), "{text}");
        }
    }
}

#[test]
fn takes_a_further_line_of_a_description_for_no_heading() {
    let result =
        read_side("Description,Name,Number,Amount\nRye,Nord,1,5\nRolls,,,\nOats,Nord,2,6\n", "", &mut [].into());
    assert_eq!(result.as_deref(), Ok("receivables, Invoice 1 Nord 5.00, Invoice 2 Nord 6.00"));
}

#[test]
fn refuses_a_side_that_the_file_contradicts() {
    for (title, query) in [("Aged Payables", "side=receivables"), ("Aged Receivables", "side=payables")] {
        let message = read_side(&format!("{title}\n{PARTY_TABLE}"), query, &mut [].into()).unwrap_err();
        assert!(message.contains(title), "{message}");
    }
}

#[test]
fn reads_one_side_of_a_file_with_both() {
    let text =
        "Type,Num,Name,Open Balance\nInvoice,1,Nord,10\nCredit Memo,2,Nord,-2\nBill,3,Nord,30\nCredit,4,Nord,-4\n";
    let results = ["", "side=payables"].map(|query| read_side(text, query, &mut [].into()).unwrap());
    assert_eq!(results[0], "receivables, Invoice 1 Nord 10.00, CreditNote 2 Nord 2.00");
    assert_eq!(results[1], "payables, Invoice 3 Nord 30.00, CreditNote 4 Nord 4.00");
}

#[test]
fn lists_payables_without_a_node_with_a_warning() {
    let listing = list_file(format!("Aged Payables\n{PARTY_TABLE}"), "").unwrap();
    assert_eq!((listing.side, listing.warnings.len()), (FileSide::Payables, 1));
}

#[test]
fn reads_the_suffixes_of_debits_and_credits() {
    let text = format!("{}21-Dec-2026,78,Nord,\"1,020.00Cr\"\n", PARTY_TABLE.replace("500.00", "500.00 Dr"));
    let expected = "receivables, Invoice 77 Nord 500.00, CreditNote 78 Nord 1020.00";
    assert_eq!(read_side(&text, "", &mut [].into()).as_deref(), Ok(expected));
}

#[test]
fn takes_the_customers_of_an_aged_report_from_its_headings() {
    for (first_column, first_value) in [("Contact Account Number,", ","), ("Contact Account Number,", "C7,"), ("", "")]
    {
        let padding = ",".repeat(4 + first_column.matches(',').count());
        let text = format!(
            "Aged Receivables Detail\n{first_column}Invoice Date,Invoice Number,Current,< 1 Month,Total\n\
             Nord\n{first_value}2026-12-20,INV-1,500.00,0,500.00\nTotal Nord{padding}500.00\n\
             Deli\n{first_value}2026-12-21,INV-2,0,40.00,40.00\nTotal Deli{padding}40.00\nTotal{padding}540.00\n"
        );
        let expected = "receivables, Invoice INV-1 Nord 500.00, Invoice INV-2 Deli 40.00";
        assert_eq!(read_side(&text, "", &mut [].into()).as_deref(), Ok(expected), "{text}");
    }
}
