//! Columns whose values do not fit their names, and rows that are repeated, continued or cut off.

use super::*;

const SAGE_HEADER: &str = "No,Type,Account Reference,Date,Reference,Details,Net Amount,Tax Amount\n";

/// Returns the number and the amount of each open document, or why the file posts nothing.
fn list_amounts(text: &str, query: &str) -> Result<String, String> {
    let file = parse_file(text.as_bytes(), &parse_query(query)).map_err(|error| error.to_string())?;
    file.column_layout.check_confirmed().map_err(|error| error.to_string())?;
    let items = file.into_listing().items;
    Ok(Vec::from_iter(items.iter().map(|item| format!("{}={}", item.number, item.amount))).join(" "))
}

#[track_caller]
fn assert_amounts(text: &str, expected: &str) {
    assert_eq!(list_amounts(text, "").as_deref(), Ok(expected), "{text}");
}

#[track_caller]
fn assert_stop(text: &str, expected: &str) {
    let result = list_amounts(text, "");
    assert!(result.as_ref().is_err_and(|message| message.contains(expected)), "{text}: {result:?}");
}

fn write_invoices(columns: &str, rows: &[&str]) -> String {
    let rows = rows.iter().zip(1..).map(|(row, number)| format!("Nord;A{number};{row}\n"));
    format!("Customer;Invoice No;{columns}\n{}", rows.collect::<String>())
}

#[test]
fn stops_a_sage_transaction_that_is_listed_twice() {
    let write_row =
        |transaction, number, amount| format!("{transaction},SI,NORD,04/01/2027,{number},Flour,{amount},0\n");
    let [first, second, other] = [(101, 7, 10), (102, 7, 20), (103, 8, 5)].map(|row| write_row(row.0, row.1, row.2));
    assert_refusal(&format!("{SAGE_HEADER}{first}{SAGE_HEADER}{first}"), "may be a repeat");
    assert_refusal(&format!("{SAGE_HEADER}{first}{second}{}", second.replace("Flour", "Rye")), "may be a repeat");
    assert_amounts(&format!("{SAGE_HEADER}{first}{}", write_row(102, 7, 10)), "7=20.00");
    let remove_numbers =
        |text: String| Vec::from_iter(text.lines().filter_map(|line| Some(line.split_once(',')?.1))).join("\n");
    assert_amounts(&remove_numbers(format!("{SAGE_HEADER}{first}{other}{first}")), "8=5.00");
    assert_refusal("Customer,Number,Qty,Price,Amount\nNord,7,1,5,5\nNord,7,2,5,10\nNord,7,2,5,10\n", "may be a repeat");
}

#[test]
fn stops_an_invoice_whose_text_says_that_it_is_deleted() {
    for details in ["Deleted SI", "Cancel - see tran 45", "Rechnung gelöscht", "\u{1b}[31mVOID\u{1b}[0m 7"] {
        assert_refusal(&format!("{SAGE_HEADER}101,SI,NORD,04/01/2027,7,{details},10,0\n"), "is not understood");
    }
}

#[test]
fn adds_no_tax_rate_as_an_amount() {
    for rows in [&["1000,00;19", "400,00;19"][..], &["1000;19", "400;7"], &["1000;0,19"], &["200,00;19"], &["730;8,1"]]
    {
        assert_stop(&write_invoices("Netto;MwSt", rows), "may have tax rates");
    }
    assert_amounts(
        &write_invoices("Netto;MwSt", &["100,00;19,00", "50,00;3,50", "9,00;0"]),
        "A1=119.00 A2=53.50 A3=9.00",
    );
    assert_amounts(&write_invoices("Net;VAT Amount", &["1000;19"]), "A1=1019.00");
    assert_amounts(&write_invoices("Netto;MwSt;Brutto", &["1000;19;1190"]), "A1=1190.00");
    assert_eq!(list_amounts(&write_invoices("Net;VAT", &["1000;19"]), "columns=tax=VAT").unwrap(), "A1=1019.00");
}

#[test]
fn adds_taxes_without_decimals_that_are_one_share_of_different_amounts() {
    assert_amounts(&write_invoices("Net;VAT", &["50.00;10", "80.00;16"]), "A1=60.00 A2=96.00");
    assert_amounts(&write_invoices("Net;VAT", &["50.00;10", "200.00;10", "80.00;16"]), "A1=60.00 A2=210.00 A3=96.00");
    for rows in [&["200.00;20", "100.00;7"][..], &["200.00;20", "200.00;20"], &["50.00;10", "80.00;16", "900.00;20"]] {
        assert_stop(&write_invoices("Net;VAT", rows), "may have tax rates");
    }
}

#[test]
fn takes_no_count_of_days_for_an_amount() {
    for (name, rows) in [
        ("Due", &["1000.00;30", "400.00;30"][..]),
        ("Due", &["1000;14"]),
        ("Due", &["50000;46420"]),
        ("Payment Due", &["1000.00;-3", "400.00;12.0"]),
        ("Outstanding", &["1000;30", "400;30"]),
        ("Payment", &["1000;30", "400;30"]),
    ] {
        assert_stop(&write_invoices(&format!("Amount;{name}"), rows), &format!("not understood: {name:?}"));
    }
    assert_amounts(&write_invoices("Amount;Due", &["1000;30", "400;400"]), "A1=30.00 A2=400.00");
    assert_amounts(&write_invoices("Amount;Due", &["1000.00;30.00"]), "A1=30.00");
    assert_amounts(&write_invoices("Amount;Paid", &["1000;30", "400;30"]), "A1=970.00 A2=370.00");
    assert_eq!(list_amounts(&write_invoices("Amount;Due", &["1000;30"]), "confirm_layout=true").unwrap(), "A1=1000.00");
}

#[test]
fn takes_no_flag_for_an_amount() {
    for [set, unset] in [["1.0", "0.0"], ["-1", "0"], ["1,0", ""]] {
        let rows = [&*format!("1000;{set}"), &format!("200;{unset}")];
        assert_amounts(&write_invoices("Amount;Paid", &rows), "A2=200.00");
    }
    assert_amounts(&write_invoices("Amount;Open", &["1000;1.0", "200;0.0"]), "A1=1000.00");
    for (name, value) in [("Paid", "1.00"), ("Paid", "2"), ("Received", "1"), ("Credited", "1.00")] {
        let text = write_invoices(&format!("Amount;{name}"), &[&format!("1000;{value}"), "200;0"]);
        assert_stop(&text, &format!("not understood: {name:?}"));
    }
    assert_amounts(&write_invoices("Amount;Paid", &["1000;1.00", "200;50.00"]), "A1=999.00 A2=150.00");
    assert_amounts(&write_invoices("Amount;Amount Paid", &["1000;1.00"]), "A1=999.00");
}

#[test]
fn takes_no_row_counter_for_the_number() {
    for (text, expected) in [
        ("Number,Customer,Invoice Number,Amount\n1,Nord,INV-1,100\n", "INV-1=100.00"),
        ("Customer,Num,Rechnung,Amount\nNord,58,R-1,100\n", "R-1=100.00"),
        ("No,Customer,Reference,Amount\n1,Nord,INV-1,100\n2,Nord,INV-2,5\n", "INV-1=100.00 INV-2=5.00"),
    ] {
        assert_stop(text, "not understood");
        assert_eq!(list_amounts(text, "confirm_layout=true").unwrap(), expected);
    }
    assert_amounts("No,Customer,Invoice Number,Amount\n1,Nord,INV-1,100\n", "INV-1=100.00");
    assert_amounts("Number,Customer,Invoice Number,Amount\n7,Nord,7,100\n", "7=100.00");
    assert_amounts("Number,Customer,Reference,Amount\n417,Nord,PO-1,100\n", "417=100.00");
}

#[test]
fn confirms_only_the_columns_that_needed_it() {
    let header = "Customer,Invoice No,Amount,Exchange Rate,Van\n";
    let file = parse_file(format!("{header}Nord,1,100,1,North\n").as_bytes(), &parse_query("confirm_layout=true"));
    let confirmed_layouts = file.unwrap().column_layout.confirmation.into_iter().collect();
    let options = FormatOptions { confirmed_layouts, ..FormatOptions::default() };
    let check_row = |row| parse_file(format!("{header}{row}\n").as_bytes(), &options)?.column_layout.check_confirmed();
    assert!(check_row("Nord,2,9000,1,South").is_ok());
    assert!(check_row("Nord,2,9000,11.50,").is_err_and(|error| error.to_string().contains("Exchange Rate")));
    let text = "Customer,Invoice No,Amount,Shipping,Discount\nNord,1,100,5,20\n";
    assert!(list_amounts(text, "columns=partial_amount=Shipping").is_err_and(|message| message.contains("Discount")));
}

#[test]
fn stops_an_invoice_whose_further_lines_have_no_number() {
    for text in [
        "Customer,Invoice No,Qty,Price,Amount\nNord,7,1,10,10\n,,2,50,100\n,,1,5,5\n",
        "Customer,Invoice No,Qty,Price,Amount\nNord,7,1,10,10\n,,1,10,10\n",
        "Customer,Invoice No,Amount\nNord,7,10\n,,100\n",
        "Date,Customer,Invoice No,Description,Amount\n2027-01-05,Nord,7,Rye,10\n2027-01-05,,,Wheat,10\n",
    ] {
        assert_refusal(text, "row 3 below it has no number");
    }
    assert_amounts(
        "Customer,Invoice No,Amount\nNord,7,10\n,,10\nSud,8,5\nSud,9,6\n,,11\n,,21\n",
        "7=10.00 8=5.00 9=6.00",
    );
    assert_amounts("Customer,Invoice No,Amount,Status\nNord,6,100,Paid\nSud,7,50,Open\n,,50,\n", "7=50.00");
    assert_amounts("Customer,Invoice No,Amount,Description\nNord,7,50,Rye\n,,50,Amount due\n", "7=50.00");
    let text = "Customer,Invoice No,Type,Amount\nNord,6,Credit note,3\nNord,5,Payment,2\nNord,7,Invoice,10\n,,,5\n";
    assert_amounts(text, "6=3.00 7=10.00");
}

#[test]
fn refuses_a_file_that_ends_inside_a_row() {
    let start = "Customer,Invoice No,Total,Paid\nNord,1,200.00,0.00\n";
    for end in ["Nord,2,10", "Nord,2,1000.00,", "Nord,2,1000.00,10", "Nord,2,1000.00,100.5"] {
        assert_stop(&format!("{start}{end}"), "row 3: the file may be cut off");
    }
    assert_stop("Customer,Invoice No,Total,Paid\r\nNord,2,10", "row 2: the file may be cut off");
    for end in ["Nord,2,10\n", "Nord,2,10\r", "Nord,2,10.00,0.00", "Nord,2,10,0\nTotal,,210"] {
        assert_amounts(&format!("{start}{end}"), "1=200.00 2=10.00");
    }
    assert_amounts("Customer,Invoice No,Total,Note\nNord,1,200\nNord,2,10", "1=200.00 2=10.00");
}

#[test]
fn refuses_concatenated_files_whose_columns_differ() {
    let text = "counterparty,number,amount\nNord,1,100\ncounterparty,number,amount,note\nNord,2,200,Rye\n";
    assert_stop(text, "row 3: it is a second header");
}

#[test]
fn reads_concatenated_files_with_byte_order_marks() {
    for header in ["counterparty,number,amount", "\"counterparty\",\"number\",\"amount\""] {
        assert_amounts(&format!("\u{feff}{header}\nNord,1,100\n\u{feff}{header}\nNord,2,200\n"), "1=100.00 2=200.00");
    }
    assert_amounts(
        "counterparty,number,amount\nNord,1,100\nCounterparty, Number, Amount,\nNord,2,200\n",
        "1=100.00 2=200.00",
    );
}
