//! What stops a credit of a statement.

use super::text::list_clear_number_keys;
use super::*;

fn parse_items(text: &str) -> Vec<BankTransaction> {
    parse_statement(text.as_bytes(), &FormatOptions::default()).unwrap().items
}

/// Asserts the amounts of the transactions. `?` marks an ambiguous credit, `!` a return, and `+` precedes a charge.
#[track_caller]
fn assert_amounts(text: &str, expected: &str) {
    let describe_item = |item: &BankTransaction| {
        let charge = if item.charge.0 == 0 { String::new() } else { format!("+{}", item.charge.0 / 100) };
        let mark = match item.amount.0 > 0 {
            true if item.ambiguity.is_some() => "?",
            false if item.is_reversal => "!",
            _ => "",
        };
        format!("{}{charge}{mark}", item.amount.0 / 100)
    };
    assert_eq!(Vec::from_iter(parse_items(text).iter().map(describe_item)).join(" "), expected, "{text}");
}

/// Returns a file with `columns` after the date, the name and the text. Each of `rows` has its own day.
fn write_statement(columns: &str, rows: &[&str]) -> String {
    let rows = rows.iter().zip(10..).map(|(row, day)| format!("2027-01-{day},Deli,A-{day},{row}\n"));
    format!("Date,Name,Description,{columns}\n{}", rows.collect::<String>())
}

fn write_camt(amount: i64, content: &str) -> String {
    format!(
        r#"<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy="EUR">{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts>
        <ValDt><Dt>2027-01-05</Dt></ValDt>{content}</Ntry></Stmt></BkToCstmrStmt></Document>"#
    )
}

#[test]
fn keeps_a_credit_open_if_its_sign_and_its_type_disagree() {
    for (columns, rows, expected) in [
        ("Amount,Type", &["-300,Credit", "80,Debit"][..], "300? -80"),
        ("Amount,Type", &["-300,Credit"], "300?"),
        ("Amount,D/C", &["-300,C", "80,D"], "300? -80"),
        ("Amount,Credit", &["-300,300", "80,80"], "300? 80"),
        ("Amount", &["-300 Cr", "80 Dr"], "300? -80"),
        ("Amount,Type", &["-300,Incoming transfer", "80,Outgoing transfer"], "300? 80?"),
        ("Amount,Type", &["80,Credit", "-300,Credit", "-5,Debit"], "80 -300! -5"),
        ("Amount,Balance", &["-300,1300", "80,1220", "-50,1270"], "300? 80? 50?"),
        ("Amount,Balance", &["300,1300", "-80,1220", "50,1270"], "300 -80 50"),
        ("Amount,Balance", &["50,1270", "-80,1220", "300,1300"], "50 -80 300"),
    ] {
        assert_amounts(&write_statement(columns, rows), expected);
    }
}

#[test]
fn books_no_debit_because_another_row_is_negative() {
    for (rows, expected) in [
        (&["80,Credit", "300,Debit", "-5,Debit"][..], "80 300? -5"),
        (&["80,Credit", "300,Debit", "20,Debit", "-5,Debit"], "80 -300 -20 -5"),
        (&["80,Credit", "300,Debit", "-5,Fee"], "80 300? -5"),
        (&["80,Deposit", "300,Outgoing transfer", "70,Transfer", "-5,Fee"], "80 300? 70? -5"),
        (&["80,Direct Debit", "30,S/O", "-5,Credit Transfer", "-7,Credit card"], "80 30 -5 -7"),
    ] {
        assert_amounts(&write_statement("Amount,Type", rows), expected);
    }
}

#[test]
fn adds_no_charge_to_an_amount_that_includes_it() {
    for (columns, rows, expected) in [
        ("Gross,Fee", &["500,-15"][..], "500"),
        ("Amount,Fee,Net", &["500,15,485"], "500"),
        ("Amount,Fee,Balance", &["500,15,485", "200,5,680"], "500 200"),
        ("Amount,Fee,Balance", &["485,15,485", "195,5,680"], "485+15 195+5"),
        ("Amount,Fee", &["485,15"], "485+15"),
    ] {
        assert_amounts(&write_statement(columns, rows), expected);
    }
    let charge = r#"<Chrgs><Rcrd><Amt Ccy="EUR">15</Amt></Rcrd></Chrgs>"#;
    let write_detail = |amount| {
        format!(
            r#"<NtryDtls><TxDtls><AmtDtls><InstdAmt><Amt Ccy="EUR">{amount}</Amt></InstdAmt></AmtDtls></TxDtls></NtryDtls>"#
        )
    };
    assert_amounts(&write_camt(500, &format!("{charge}{}", write_detail(500))), "500");
    assert_amounts(&write_camt(485, &format!("{charge}{}", write_detail(500))), "485+15");
    assert_amounts(&write_camt(485, charge), "485+15");
    assert_amounts(&write_camt(350, &write_detail(1000)), "350+650?");
}

#[test]
fn keeps_a_batch_open_whose_payers_are_not_all_known() {
    let header = "Date;Text;Detail;Credit;Debit\n2027-01-05;";
    for (rows, expected) in [
        ("Transfer;;350.00\n;Deli A-1;200.00\n;Tenant;150.00\n", "350?"),
        ("Transfer;;350\n;Deli A-1;200\n;Tenant;150\n", "350?"),
        ("Transfer;;350.00\n;Deli A-1 EUR 200.00\n;Tenant EUR 150.00\n", "350?"),
        ("Sammelgutschrift;;350.00\n;Deli A-1\n;Tenant\n", "350?"),
        ("Deli A-1;;350.00\n;Deli A-1;;200.00\n;Tenant;;150.00\n", "350? 200? 150?"),
        ("Transfer;;350.00\n;Deli A-1;350.00\n;8001\n;Zurich\n", "350"),
    ] {
        assert_amounts(&format!("{header}{rows}"), expected);
    }
    assert_amounts(&write_statement("Amount,Number of transactions", &["350,2", "20,1"]), "350? 20");
    assert_amounts("Date,Name,Text,Amount\n2027-01-05,Deli,Batch payment,350\n,,A-1 200.00\n,,A-2 150.00\n", "350");
    for (count, details, expected) in
        [(2, "<TxDtls/>", "350?"), (2, "", "350?"), (1, "<TxDtls/>", "350"), (2, "<TxDtls/><TxDtls/>", "350")]
    {
        let content = format!("<NtryDtls><Btch><NbOfTxs>{count}</NbOfTxs></Btch>{details}</NtryDtls>");
        assert_amounts(&write_camt(350, &content), expected);
    }
}

#[test]
fn books_no_row_that_may_have_moved_no_money() {
    for (columns, rows, expected) in [
        ("Amount,Balance Impact", &["200,Memo", "200,Credit", "-200,Debit"][..], "200? 200 -200"),
        ("Amount,Balance Impact", &["200,None", "200,Credit", "-200,Debit"], "200? 200 -200"),
        ("Amount,Type", &["200,General Authorization", "200,Payment", "-5,Fee"], "200? 200 -5"),
        ("Amount,Type", &["200,Pending credit", "-5,Fee"], "200? -5"),
        ("Amount,Card State", &["200,Declined", "-5,"], "200? -5"),
        ("Amount,Balance", &["-5,100", "200,100", "200,300"], "-5 200? 200"),
        ("Amount,Balance", &["200,300", "200,100", "-5,100"], "200 200? -5"),
        ("Amount,Status", &["200,<b>PENDING</b>", "7,\u{1b}[32mBooked\u{1b}[0m"], "7"),
    ] {
        assert_amounts(&write_statement(columns, rows), expected);
    }
    for (text, expected) in [
        ("<b>PENDING</b> A-1", "5?"),
        ("<span class=x>PENDING</span>&nbsp;A-1", "5?"),
        ("\u{1b}[1;33mPENDING\u{1b}[0m A-1", "5?"),
        ("<PENDING> A-1", "5?"),
        ("A-1 (pending)", "5?"),
        ("A-1 <b>pending</b>", "5?"),
        ("Pays the pending invoice A-1", "5"),
        ("A-1 - not yet booked", "5?"),
        ("A-1 food processing", "5"),
    ] {
        assert_amounts(&format!("Date,Name,Text,Amount\n2027-01-05,Deli,{text},5\n"), expected);
    }
    assert_amounts("Date,Name,Text,Amount\n2027-01-05,PENDING Deli,A,5\n2027-01-05,Processing Ltd,B,7\n", "5? 7");
    // Some banks repeat the day's last balance in each of its rows.
    assert_amounts(
        "Date,Text,Amount,Balance\n2027-01-04,A,-5,100\n2027-01-05,B,7,107\n2027-01-06,C,2,112\n2027-01-06,D,3,112\n",
        "-5 7 2 3",
    );
}

#[test]
fn tells_a_heading_of_pending_rows_from_a_disclaimer() {
    for (title, expected) in [
        ("Vorgemerkte Umsätze sind in dieser Liste nicht enthalten.", "5"),
        ("Vorgemerkte und noch nicht gebuchte Umsätze sind nicht Bestandteil dieser Übersicht.", "5"),
        ("Pending transactions are not included", "5"),
        ("This statement excludes pending items", "5"),
        ("Pending transactions: 0", "5"),
        ("Pending transactions are not included in the balance", "5?"),
        ("Vorgemerkte Umsätze (noch nicht gebucht)", "5?"),
        ("Nicht gebuchte Umsätze", "5?"),
        ("Pending transactions as of 2027-01-10", "5?"),
        ("Pending transactions\nAccount 1234", "5?"),
    ] {
        assert_amounts(&format!("{title}\n{}", write_statement("Amount", &["5"])), expected);
    }
}

#[test]
fn reads_a_currency_from_a_section_or_a_footer_and_doubts_a_second_one() {
    let list_currencies = |text: &str| Vec::from_iter(parse_items(text).into_iter().filter_map(|item| item.currency));
    let statement = write_statement("Amount", &["5"]);
    assert_eq!(list_currencies(&format!("{statement}All amounts in CHF\n")), ["CHF"]);
    assert!(list_currencies(&format!("{statement}Deposits are protected up to GBP 85000 per account\n")).is_empty());
    let sections = format!("Account 1 (EUR)\n{statement}Account 2 (USD)\n{statement}");
    assert_eq!(list_currencies(&sections), ["EUR", "USD"]);
    assert_amounts(&write_statement("Amount (EUR),Currency", &["5,USD", "7,EUR"]), "5? 7");
    let camt = write_camt(5, "").replace(r#" Ccy="EUR""#, "").replace("<Ntry>", "<Acct><Ccy>CHF</Ccy></Acct><Ntry>");
    assert_eq!(list_currencies(&camt), ["CHF"]);
}

fn find_title_currency(title: &str, own_name: &str) -> Option<String> {
    let options = FormatOptions { own_name: own_name.into(), ..FormatOptions::default() };
    let text = format!("{title}\n{}", write_statement("Amount", &["5"]));
    parse_statement(text.as_bytes(), &options).unwrap().items.remove(0).currency
}

#[test]
fn takes_no_currency_from_the_name_of_the_account_holder() {
    for (title, own_name, expected) in [
        ("Account: CAD Services Ltd", "CAD Services Ltd", None),
        ("Account: RON Transport", "Ron Transport SRL", None),
        ("Konto: SEK Hochbau GmbH", "SEK Hochbau", None),
        ("Statement for NORTH CAD LIMITED", "North CAD Ltd", None),
        ("Account: CAD Services Ltd CAD", "CAD Services Ltd", Some("CAD")),
        ("Account: CAD Services Ltd USD", "CAD Services Ltd", Some("USD")),
        ("Account: CAD Operating", "CAD Services Ltd", Some("CAD")),
    ] {
        assert_eq!(find_title_currency(title, own_name).as_deref(), expected, "{title}");
    }
}

#[test]
fn takes_the_currency_of_a_title_beside_a_name_or_a_converted_balance() {
    for (title, expected) in [
        ("Balance in USD: 5000.00 (EUR equivalent 4600.00)", Some("USD")),
        ("Account: SEK Stonemill Ltd", Some("SEK")),
        ("Account: CAD Services Ltd CAD", Some("CAD")),
        ("Account: CAD Operating", Some("CAD")),
        ("Account: USD Stone Mill Ltd", Some("USD")),
        ("Account 12 CAD Stone Mill Ltd", Some("CAD")),
        ("Account: CAD - Stone Mill Ltd", Some("CAD")),
        ("Balance in USD", Some("USD")),
        ("All amounts in USD equivalent", Some("USD")),
    ] {
        assert_eq!(find_title_currency(title, "Stone Mill Ltd").as_deref(), expected, "{title}");
    }
}

#[test]
fn takes_a_short_number_for_a_reference_only_after_its_label() {
    for text in ["Ref 17", "Payment 17", "Ref: 17", "Ref.17", "Ref #17", "Our ref no 17, flour", "Ref 17 INV-1041"] {
        assert!(list_clear_number_keys(text).contains("17"), "{text}");
    }
    for text in
        ["INV-1 of 17 Jan", "Payment 17 Jan", "Payment 17 of 20", "Invoice ref 17", "Order ref 17", "Ref, 17 bags"]
    {
        assert!(!list_clear_number_keys(text).contains("17"), "{text}");
    }
}

#[test]
fn refuses_a_statement_that_ends_inside_a_row() {
    let text = "Date,Name,Text,Amount,Status\n2027-01-05,Deli,A-1,5.00,Booked\n2027-01-05,Deli,A-2,10";
    let message = parse_statement(text.as_bytes(), &FormatOptions::default()).unwrap_err().to_string();
    assert!(message.contains("row 3: the file may be cut off"), "{message}");
}

#[test]
fn finds_the_other_party_of_a_return_in_either_role() {
    let read_return = |debtor: &str, creditor: &str, own_name: &str| {
        let parties = format!("<RltdPties><Dbtr><Nm>{debtor}</Nm></Dbtr><Cdtr><Nm>{creditor}</Nm></Cdtr></RltdPties>");
        let text =
            write_camt(5, &format!("<NtryDtls><TxDtls>{parties}<RtrInf/></TxDtls></NtryDtls>")).replace("CRDT", "DBIT");
        let options = FormatOptions { own_name: own_name.into(), ..FormatOptions::default() };
        parse_statement(text.as_bytes(), &options).unwrap().items.remove(0)
    };
    for (debtor, creditor, expected) in
        [("Deli", "Mill", "Deli"), ("MILL LTD", "Deli", "Deli"), ("Mill", "", ""), ("", "Stone M.", "")]
    {
        assert_eq!(read_return(debtor, creditor, "Mill").counterparty, expected, "{debtor} to {creditor}");
    }
    // The bank may have another name of this firm.
    assert_eq!(read_return("Stone M.", "Deli", "Mill").other_names, ["Stone M.", "Deli"]);
}
