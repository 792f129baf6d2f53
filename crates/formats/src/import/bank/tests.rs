use super::*;

const CAMT: &str = include_str!("fixtures/camt053.xml");

fn describe_statement(text: &str) -> Result<Vec<String>, String> {
    let statement = parse_statement(text.as_bytes(), &FormatOptions::default()).map_err(|error| error.to_string())?;
    let describe_item = |item: &BankTransaction| {
        format!("{} {} {}: {}", item.value_date, item.amount, item.counterparty, item.reference)
    };
    Ok(statement.items.iter().map(describe_item).collect())
}

#[test]
fn reads_the_booked_transactions_of_each_camt_message() {
    let expected = [
        "2027-01-05 1240.50 Café Nord: Invoice A-1",
        "2027-01-07 70.00 Deli: T-9",
        "2027-01-07 30.00 Farm: A-2, A-3",
        "2027-01-08 -40.00 Deli: A-4",
    ];
    assert_eq!(describe_statement(CAMT).unwrap(), expected);
    let version_2 =
        CAMT.replace("<Pty>", "").replace("</Pty>", "").replace("<Sts><Cd>", "<Sts>").replace("</Cd></Sts>", "</Sts>");
    for (message, report) in [("Stmt>", "Stmt>"), ("AcctRpt>", "Rpt>"), ("DbtCdtNtfctn>", "Ntfctn>")] {
        let text = version_2.replace("CstmrStmt>", &format!("Cstmr{message}")).replace("Stmt>", report);
        assert_eq!(describe_statement(&text).unwrap(), expected);
    }
}

#[test]
fn reads_a_batch_that_is_net_of_charges_or_has_no_detail_amounts() {
    let net = CAMT.replace(">100.00</Amt>", r#">97.00</Amt><Chrgs><Rcrd><Amt Ccy="EUR">3.00</Amt></Rcrd></Chrgs>"#);
    assert_eq!(describe_statement(&net), describe_statement(CAMT));
    let text = CAMT.replace(r#"<Amt Ccy="EUR">70.00</Amt>"#, "");
    let batch = parse_statement(text.as_bytes(), &FormatOptions::default()).unwrap().items.remove(1);
    assert_eq!((&*batch.counterparty, &*batch.reference), ("Deli, Farm", "A-2, A-3, T-9"));
    assert!(batch.ambiguity.is_some());
}

#[test]
fn reads_the_sign_of_a_csv_row_in_every_form() {
    for text in [
        "value_date,counterparty,amount,reference\n2027-01-15,Deli,1240.5,A-1\n2027-01-15,Farm,-9,B",
        "Konto;123\n\nBuchungstag;Valuta;Auftraggeber/Empfänger;Verwendungszweck;Betrag (€);Saldo\n\
         18.01.2027;15.01.2027;Deli;A-1;1.240,50;5,00\n18.01.2027;15.01.2027;Farm;B;-9,00;1,00\n;Summe;;;1.231,50",
        "Date,Name,Description,Paid in,Paid out\n15 Jan 2027,Deli,A-1,1240.50,\n15 Jan 2027,Farm,B,0.00,9.00",
        "Datum;Naam / Omschrijving;Af Bij;Bedrag (EUR);Mededelingen\n20270115;Deli;Bij;1240,50;A-1\n20270115;Farm;Af;9,00;B",
        "Date,Name,Details,Amount,D/K\n2027-01-15,Deli,A-1,1240.50,K\n2027-01-15,Farm,B,9,D",
        "Valuta;Name;Verwendungszweck;Umsatz; \n15.01.2027;Deli;A-1;1240,50;H\n15.01.2027;Farm;B;9,00;S",
        "Txn Date,Remitter,Narration,Amount\n15-Jan-2027,Deli,A-1,1240.50 Cr\n15-Jan-2027,Farm,B,9.00 Dr",
        "Fecha;Ordenante;Concepto;Importe;Signo\n15/01/2027;Deli;A-1;1240,50;+\n15/01/2027;Farm;B;9,00;-",
        "Buchungsdatum;Wertstellung;Status;Zahlungspflichtige*r;Zahlungsempfänger*in;Verwendungszweck;Betrag (€)\n\
         16.01.2027;;Vorgemerkt;Deli;Mill;A-2;7\n15.01.2027;;Gebucht;Deli;Mill;A-1;1.240,5\n15.01.2027;;Gebucht;Mill;Farm;B;-9",
        "Date,Name,Memo,Amount,Type,Status\n1/15/2027,Deli,A-1,1240.50,CREDIT,Posted\n1/15/2027,Farm,B,9,DEBIT,\n\
         1/15/2027,Deli,A-2,7,CREDIT,Pending",
    ] {
        assert_eq!(
            describe_statement(text).unwrap(),
            ["2027-01-15 1240.50 Deli: A-1", "2027-01-15 -9.00 Farm: B"],
            "{text}"
        );
    }
}

#[test]
fn gives_an_undated_row_the_previous_date_and_an_ambiguity() {
    let text = "Date,Name,Memo,Amount\n2027-01-04,Deli,A-1,5\n,Farm,A-2,7\n2027-01-05,Deli,A-3,9";
    assert_eq!(describe_statement(text).unwrap()[1], "2027-01-04 7.00 Farm: A-2");
    let items = parse_statement(text.as_bytes(), &FormatOptions::default()).unwrap().items;
    assert_eq!(Vec::from_iter(items.iter().map(|item| item.ambiguity.is_some())), [false, true, false]);
}

#[test]
fn names_the_cause_of_a_bad_statement() {
    for (text, expected) in [
        (CAMT.replace(">70.00<", ">71.00<"), "entry 2: the amounts of its 2 transactions do not add up to 100.00"),
        (CAMT.replace("DBIT", "D"), "entry 3: element CdtDbtInd is \"D\""),
        (CAMT.replace(">40.00<", ">-40.00<"), "only CdtDbtInd gives the sign"),
        (CAMT.replace("BkToCstmrStmt", "CstmrCdtTrfInitn"), "or BkToCstmrStmt/Stmt or"),
        ("28.12.2026;Deli A-1;500,00;EUR\n29.12.2026;Deli A-2;300,00;EUR".into(), "header row"),
        ("date,amount,memo,d/c\n2027-01-05,5,A,Z".into(), "row 2: column \"d/c\": \"Z\" is not debit or credit"),
        ("date,amount,memo\n01/02/2027,5,A".into(), "option date-order"),
        ("date,amount,memo\n28/12/26,5,A".into(), "a two-digit year may come first"),
        ("date,amount,memo\n,5,A\n2027-01-04,5,B".into(), "row 2: column \"date\": it is empty"),
        ("payer,amount\nDeli,5".into(), "no column for value_date, reference"),
    ] {
        let message = describe_statement(&text).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}
