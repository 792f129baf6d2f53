//! The gaps that statements show, and the ordinary files that have none.

use super::*;

/// Returns a statement of `account` for two days of January 2027, with two balances and one credit on its last day.
fn build_camt(account: &str, [first, last]: [u8; 2], [opening, credit, closing]: [u32; 3], other: &str) -> String {
    let build_balance = |code, amount, day: u8| {
        format!(
            r#"<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">{amount}</Amt>
            <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-{day:02}</Dt></Dt></Bal>"#
        )
    };
    format!(
        r#"<Document><BkToCstmrStmt><GrpHdr><MsgId>M</MsgId></GrpHdr><Stmt>{other}
        <Acct><Id><IBAN>{account}</IBAN></Id></Acct>{}{}
        <Ntry><Amt Ccy="EUR">{credit}</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts>
        <BookgDt><Dt>2027-01-{last:02}</Dt></BookgDt></Ntry></Stmt></BkToCstmrStmt></Document>"#,
        build_balance("OPBD", opening, first),
        build_balance("CLBD", closing, last)
    )
}

fn parse_files(files: &[&str]) -> Vec<BankStatement> {
    files.iter().map(|file| parse_statement(file.as_bytes(), &FormatOptions::default()).unwrap()).collect()
}

fn find_gap_day(files: &[&str]) -> Option<i8> {
    list_gaps(&parse_files(files)).first().map(|gap| gap.first_day.day())
}

#[test]
fn finds_a_missing_page() {
    let format_page = |number| format!("<PgNb>{number}</PgNb><LastPgInd>{}</LastPgInd>", number == 3);
    let own = [1, 2, 3]
        .map(|number| build_camt("A", [4, 8], [0, 10, 30], &format!("<StmtPgntn>{}</StmtPgntn>", format_page(number))));
    let shared = [(1, "A"), (2, "B"), (3, "C")].map(|(number, account)| {
        let header = format!("</MsgId><MsgPgntn>{}</MsgPgntn>", format_page(number));
        build_camt(account, [4, 8], [0, 10, 10], "").replace("</MsgId>", &header)
    });
    for [first, second, third] in [own.each_ref(), shared.each_ref()] {
        assert_eq!(find_gap_day(&[third, first, second, first]), None);
        for files in [[first, second], [first, third], [second, third]] {
            assert_eq!(find_gap_day(&files.map(String::as_str)), Some(4));
        }
    }
}

#[test]
fn finds_a_missing_statement_or_entry() {
    let build_day =
        |day, amounts, number| build_camt("A", [day, day], amounts, &format!("<ElctrncSeqNb>{number}</ElctrncSeqNb>"));
    let first = build_day(4, [0, 10, 10], 1);
    assert_eq!(find_gap_day(&[&build_day(7, [10, 5, 15], 2), &first]), None);
    assert_eq!(find_gap_day(&[&first, &build_day(7, [20, 5, 25], 2)]), Some(5));
    assert_eq!(find_gap_day(&[&first, &build_day(7, [10, 5, 15], 3)]), None);
    let remove_balances = |file: String| file.replace("<Amt Ccy=\"EUR\">10<", "<Amt Ccy=\"EUR\">?<");
    for (number, expected) in [(2, None), (3, Some(5)), (27_001, None)] {
        assert_eq!(find_gap_day(&[&first, &remove_balances(build_day(7, [10, 5, 15], number))]), expected);
    }
    let notifications = [4, 7].map(|day| {
        let period = format!(
            "<FrToDt><FrDtTm>2027-01-0{day}T00:00:00</FrDtTm><ToDtTm>2027-01-0{day}T23:00:00</ToDtTm></FrToDt>"
        );
        let file = build_camt("A", [day, day], [0, 5, 5], &period).replace("Bal>", "Other>");
        file.replace("CstmrStmt>", "CstmrDbtCdtNtfctn>").replace("Stmt>", "Ntfctn>")
    });
    assert_eq!(find_gap_day(&[&first, &notifications[0], &notifications[1], &build_day(7, [10, 5, 15], 2)]), None);
    assert_eq!(find_gap_day(&[&first, &build_day(7, [10, 5, 45], 2)]), Some(7));
    let other_account = build_camt("B", [6, 8], [70, 5, 75], "");
    assert_eq!(find_gap_day(&[&first, &other_account]), None);
    assert_eq!(find_first_day(&parse_files(&[&first, &other_account])).unwrap().day(), 6);
}

#[test]
fn finds_a_discontinuity_of_a_running_balance() {
    let format_file = |rows: &str| {
        let rows = rows.split(" / ").map(|row| format!("2027-01-0{row},A1,Text\n"));
        format!("Date,Amount,Balance,Own account,Memo\n{}", String::from_iter(rows))
    };
    for (rows, expected) in [
        ("4,-80,920 / 5,-10,910 / 8,-20,1390", Some(5)),
        ("8,-20,1390 / 5,-10,910 / 4,-80,920", Some(5)),
        ("4,-80,920 / 4,-10,910 / 4,-20,1390", Some(4)),
        ("4,-80,920 / 5,-10,900 / 5,-10,900 / 6,-5,1395", Some(5)),
        ("4,-80,920 / 5,500,1410 / 5,-10,910 / 8,-20,1390", None),
        ("4,-80,920 / 6,-10,910 / 5,500,1410", None),
        ("4,-80,920 / 5,-10,1410 / 5,500,1410 / 8,-20,1390", None),
        ("4,-80,920 / 5,-10, / 5,500,1410 / 8,-20,1390", None),
        ("4,-80,20 / 5,-50,30 / 6,100,70", None),
        ("4,-80,700 / 5,-10,700 / 8,-20,700", None),
    ] {
        assert_eq!(find_gap_day(&[&format_file(rows)]), expected, "{rows}");
    }
    let pending =
        "Date,Memo,Amount,Balance,Status\n2027-01-04,A,100,100,Booked\n2027-01-05,B,-20,80,Pending\n2027-01-06,C,200,";
    assert_eq!(
        ["280", "300", "780"].map(|balance| find_gap_day(&[&format!("{pending}{balance},Booked")])),
        [None, None, Some(4)]
    );
    let [first, next, later] =
        ["4,-80,920 / 5,-10,910", "6,7,917 / 7,-1,916", "8,-20,1390 / 9,-1,1389"].map(format_file);
    assert_eq!([&next, &later].map(|second| find_gap_day(&[&first, second])), [None, Some(5)]);
}

#[test]
fn counts_no_charge_that_either_level_lists_as_separate() {
    let total = r#"<Chrgs><TtlChrgsAndTaxAmt Ccy="EUR">2.35</TtlChrgsAndTaxAmt></Chrgs>"#;
    let record = r#"<Chrgs><Rcrd><Amt Ccy="EUR">2.35</Amt><ChrgInclInd>false</ChrgInclInd></Rcrd></Chrgs>"#;
    for (entry, details, expected) in [(total, record, 0), (record, total, 0), (total, "", 235)] {
        let end = format!("{entry}<NtryDtls><TxDtls>{details}</TxDtls></NtryDtls></Ntry>");
        let file = build_camt("A", [4, 4], [0, 300, 300], "").replace("</Ntry>", &end);
        assert_eq!(parse_files(&[&file])[0].items[0].charge.0, expected);
    }
}

#[test]
fn starts_a_stated_period_after_the_day_of_an_earlier_opening_balance() {
    let period = "<FrToDt><FrDtTm>2027-01-11T00:00:00</FrDtTm></FrToDt>";
    for (balance_day, expected) in [(11, 11), (10, 11), (8, 9)] {
        let file = build_camt("A", [balance_day, 11], [0, 5, 5], period);
        assert_eq!(find_first_day(&parse_files(&[&file])).unwrap().day(), expected);
    }
}
