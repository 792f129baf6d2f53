//! Which columns need the owner's confirmation, and what is remembered of it.

use super::*;
use crate::import::ConfirmedLayouts;

fn read_file(text: &str, query: &str, layouts: &mut ConfirmedLayouts) -> Result<FileListing, ImportError> {
    let options = FormatOptions { confirmed_layouts: layouts.clone(), ..parse_query(query) };
    let file = parse_file(text.as_bytes(), &options)?;
    file.column_layout.check_confirmed()?;
    layouts.extend(file.column_layout.confirmation.clone());
    Ok(file.into_listing())
}

#[test]
fn requires_confirmation_of_each_column_that_is_not_accounted_for() {
    let cells = "Check No=1042,Assigned to=River Finance,Stage=Lost,Direction=Incoming,Unit=USD,Vorgang=Gutschrift,\
                 Retention held=50,Left to collect=0,Left to collect=-,In dispute=yes,Category=Quote,Approved=No,\
                 Is Credit=Y,Оплачено=40,Maksamatta=0,Company=Other Ltd,Amount=200,Gross=600,\
                 Bill to=Other Ltd,Discount=20,Discount=500,Shipping=500,\
                 Project=Cancelled,Exchange Rate=0.9,31-60=200,=x";
    for (name, value) in cells.split(',').filter_map(|cell| cell.split_once('=')) {
        let (text, layouts) = (format!("Customer;Number;Total;{name}\nNord;7;500;{value}"), &mut Default::default());
        let message = read_file(&text, "", layouts).unwrap_err().to_string();
        assert!(message.contains(&format!("{name}\" with {value:?}")), "{message}");
        for query in ["confirm_layout=true", ""] {
            assert_eq!(read_file(&text, query, layouts).unwrap().items[0].amount.to_string(), "500.00", "{name}");
        }
    }
    let is_accepted = |net| read_file(&format!("Name,No,Amount,Net\nNord,7,5,{net}"), "", &mut [].into()).is_ok();
    assert_eq!([5, 3].map(is_accepted), [true, false]);
}

#[test]
fn accounts_for_the_columns_of_the_documented_layouts() {
    for (header, row, further_names) in [
        (
            "ContactName,InvoiceNumber,Total,InvoiceAmountDue,TaxTotal",
            "Nord,7,5,5,1",
            "EmailAddress,POAddressLine1,POAddressLine4,POCity,PORegion,POPostalCode,POCountry,SAAddressLine1,SACity,\
             SARegion,SAPostalCode,SACountry,Reference,PlannedDate,InventoryItemCode,Description,Quantity,UnitAmount,\
             Discount,LineAmount,AccountCode,TaxType,TaxAmount,TrackingName1,TrackingOption2,Sent,BrandingTheme",
        ),
        (
            "Type,Num,Customer,Open Balance",
            "Invoice,7,Nord,5",
            "Name,Memo/Description,P. O. #,Terms,Class,Aging,Past Due,Account,Split,Balance,Term,Posting,Trans #",
        ),
        (
            "Type,Account Reference,Reference,Net Amount,Tax Amount,Exchange Rate",
            "SI,Nord,7,4,1,1.00",
            "No,Nominal A/C Ref,Department Code,Details,Tax Code,Extra Reference,User Name,Project Refn",
        ),
        (
            "Number,Partner,Amount Due",
            "INV/7,Nord,5",
            "Salesperson,Activities,Source Document,Tax Excluded,Invoice lines/Label,ID,Company",
        ),
    ] {
        let text = format!("{header},{further_names}\n{row}{}", ",3".repeat(further_names.split(',').count()));
        assert_eq!(read_file(&text, "", &mut Default::default()).unwrap().items[0].amount.to_string(), "5.00");
    }
}

#[test]
fn remembers_a_mapping_for_its_header_only() {
    let (text, layouts) = ("Wer,Was,Amount,Stage,Held\nNord,7,5,Paid,\nNord,8,6,Open,", &mut Default::default());
    for (text, query, expected_count) in [
        (text.to_owned(), "columns=counterparty=Wer,number=2", None),
        (text.to_owned(), "columns=counterparty=Wer,number=2,status=Stage", Some(1)),
        (format!("Sales\n{}", text.to_uppercase().replace(',', ";")), "", Some(1)),
        (format!("{text}yes"), "", None),
        (text.replace("Stage", "Phase"), "", None),
        (text.to_owned(), "columns=ignore=Stage", Some(2)),
        (text.to_owned(), "", Some(2)),
    ] {
        assert_eq!(
            read_file(&text, query, layouts).ok().map(|file| file.items.len()),
            expected_count,
            "{text} {query}"
        );
    }
}

#[test]
fn forgets_an_option_that_only_overrides_known_columns() {
    let (text, layouts) = ("Customer,Number,Amount,Status\nNord,7,5,Paid", &mut Default::default());
    let counts = ["columns=status=", "columns=ignore=Status", ""]
        .map(|query| read_file(text, query, layouts).unwrap().items.len());
    assert_eq!(counts, [1, 1, 0]);
}
