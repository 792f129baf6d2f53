//! Notices and their exports. Firm 0 sells to firm 1 and buys from firm 2.

use jiff::civil::date;
use serde_json::Value;
use sinbrook_protocol::ledger::{DocumentBody, Setting};

use super::exports::{NAMES, create_network};
use super::fixture::*;
use crate::exports::SetOffExports;
use crate::notices::list_notices;
use crate::period::get_day_end;
use crate::statement::Format;
use crate::{CompletenessOptions, ExportScope, FileKind, LinkStatus, Period, ReportError, check_completeness};

/// Returns `date ordinal creditor amount unapplied: documents` for each debt that a notice of `period` changes.
fn describe_notices(network: &Network, period: Period) -> Vec<String> {
    let mut lines = Vec::new();
    for notice in network.read_statement(ALL_NOTICES, period)["notices"].as_array().unwrap() {
        let (date, ordinal) =
            (notice["date"].as_str().unwrap(), notice["number"].as_str().unwrap().rsplit('-').next().unwrap());
        for party in notice["parties"].as_array().unwrap() {
            let describe_line = |line: &Value| join_fields(line, &["number", "applied", "remainder"]);
            let documents: Vec<_> = party["documents"].as_array().unwrap().iter().map(describe_line).collect();
            if party["amount"] != "0.00" || !documents.is_empty() {
                let totals = join_fields(party, &["name", "amount", "unapplied"]);
                lines.push(format!("{date} {ordinal} {totals}: {}", documents.join(", ")));
            }
        }
    }
    lines.sort();
    lines
}

/// Returns the rows of the first firm's export. Only its first trustline has an account code, and notice numbers are
/// shortened to `A-1` on that trustline and to `B-1` on the second.
pub(super) fn export_rows(network: &Network, query: &str) -> Result<Vec<String>, ReportError> {
    let ((ledger, mut snapshot), mut output) = (network.read_books(0), Vec::new());
    snapshot.trustlines[0].account_code = Some("BAK01".into());
    let (exports, allow_provisional) = (&SetOffExports::default(), query.contains("allow_provisional=true"));
    let options = CompletenessOptions { kind: FileKind::ExportCopy(exports), allow_provisional, ..Default::default() };
    let statuses = &vec![super::completeness::build_synced_status(0); 2];
    let scope = ExportScope { link: None, period: parse_query(query), statuses, now: network.now };
    check_completeness(&snapshot, &ledger, &scope, options)?;
    let plan = exports.plan_export(&snapshot, &ledger, &scope, Default::default())?;
    plan.write_file(&snapshot, &ledger, &parse_query(query), &mut output)?;
    let format_prefix = |peer| format!("SO-{:.12}", network.get_trustline_id(peer).to_string());
    let text = String::from_utf8(output).unwrap().replace(&format_prefix(1), "A").replace(&format_prefix(2), "B");
    Ok(text.lines().map(Into::into).collect())
}

#[test]
fn a_notice_sums_up_one_day_with_one_counterparty() {
    let network = create_network(NAMES, "S1");
    let expected = [
        "2027-01-01 1 Farm 60.00 0.00: F1 60.00 440.00",
        "2027-01-01 1 Mill 60.00 0.00: S1 60.00 40.00",
        "2027-01-02 2 Bakery 25.00 0.00: B1 25.00 0.00",
        "2027-01-02 2 Farm 70.00 0.00: F1 70.00 370.00",
        "2027-01-02 2 Mill 95.00 0.00: S1 40.00 0.00, S2 55.00 145.00",
    ];
    assert_eq!(describe_notices(&network, Period::default()), expected);
    let [notices, set_offs] = [ALL_NOTICES, ALL_SET_OFFS].map(|scope| network.read_statement(scope, Period::default()));
    assert_eq!(notices["totals"], set_offs["totals"]);

    let snapshot = network.read_books(0).1;
    let read_list = |query| {
        let list = |cursor| list_notices(&snapshot, &parse_query(query), parse_query(query), network.now, cursor, 1);
        read_all(&["date", "peer_name", "receivable", "payable", "bilateral", "is_final"], list)
    };
    assert_eq!(read_list("").len(), 4);
    assert_eq!(
        read_list("search=bak"),
        ["2027-01-02 Bakery 70.00 0.00 25.00 false", "2027-01-01 Bakery 60.00 0.00 0.00 true"]
    );
    assert_eq!(read_list("search=farm&to=2027-01-01"), ["2027-01-01 Farm 0.00 60.00 0.00 true"]);
}

#[test]
fn a_notice_has_the_registration_numbers_and_addresses_of_its_day() {
    let mut network = create_network(NAMES, "S1");
    let settings =
        vec![Setting::RegistrationNumber(Some("HRB 7".into())), Setting::PostalAddress(Some("1 Field Lane".into()))];
    network.append_lift(2, 0, 3, 5);
    network.issue_document(2, 0, "profile", DocumentBody::Amend(settings));
    let [earlier, later] =
        [2, 3].map(|day| network.write_statement(0, ALL_NOTICES, build_period(day, day), Format::Html));
    assert!(later.contains("1 Field Lane<br>Registration number HRB 7"), "{later}");
    assert!(earlier.contains("Farm") && !earlier.contains("HRB 7"));
}

#[test]
fn midnight_at_the_end_of_a_month_puts_each_set_off_into_one_period() {
    let mut network = Network::new(&NAMES);
    network.issue_document(0, 1, "S1", build_invoice(100, 10));
    network.issue_document(2, 0, "F1", build_invoice(100, 10));
    network.advance_days(30);
    network.append_entry(0, 1, build_reserve(1, 60)).unwrap();
    network.append_entry(2, 0, build_reserve(1, 60)).unwrap();
    // Each entry advances the clock by one microsecond, so these are the last of January and the first of February.
    network.now = get_day_end(network.now.get_date()).shift(-1);
    network.append_entry(0, 1, build_settle(1, true)).unwrap();
    network.append_entry(2, 0, build_settle(1, true)).unwrap();
    network.append_lift(0, 1, 2, 5);

    let (january, february) =
        (build_period(1, 31), Period { from: Some(date(2027, 2, 1)), to: Some(date(2027, 2, 28)) });
    assert_eq!(describe_notices(&network, january), ["2027-01-31 1 Mill 60.00 0.00: S1 60.00 40.00"]);
    let expected = ["2027-02-01 1 Farm 60.00 0.00: F1 60.00 40.00", "2027-02-01 2 Mill 5.00 0.00: S1 5.00 35.00"];
    assert_eq!(describe_notices(&network, february), expected);
    let read_totals =
        |period| join_fields(&network.read_statement(COUNTERPARTY, period)["totals"], &["opening", "closing"]);
    assert_eq!([january, february].map(read_totals), ["0.00 40.00", "40.00 35.00"]);
    assert_eq!([january, february].map(|period| network.write_journal(period).matches("; SO-").count()), [1, 2]);
}

#[test]
fn a_notice_is_provisional_until_its_day_has_ended() {
    let mut network = create_network(NAMES, "S1");
    let count_warnings = |network: &Network| {
        network.write_statement(0, TRUSTLINE_NOTICES, Period::default(), Format::Html).matches("Provisional").count()
    };
    assert_eq!(count_warnings(&network), 1);
    assert!(matches!(export_rows(&network, "layout=xero"), Err(ReportError::NotFinal(day)) if day == date(2027, 1, 2)));
    assert_eq!(export_rows(&network, "layout=xero&to=2027-01-01").unwrap().len(), 3);
    let provisional_rows = export_rows(&network, "layout=xero&allow_provisional=true").unwrap();
    network.advance_days(1);
    let final_rows = export_rows(&network, "layout=xero&to=2027-01-02").unwrap();
    assert_eq!((count_warnings(&network), final_rows), (0, provisional_rows));
}

#[test]
fn exports_each_invoice_as_a_payment_on_the_clearing_account() {
    let network = create_network(["Mill", "Bakery", "=Farm, Ltd"], "S1");
    let export = |layout| export_rows(&network, &format!("layout={layout}&to=2027-01-01"));
    let expected = [
        "*Date,*Amount,Payee,Description,Reference",
        "2027/01/01,60.00,BAK01,A-1,S1",
        "2027/01/01,-60.00,\"'=Farm, Ltd\",B-1,F1",
    ];
    assert_eq!(export("xero").unwrap(), expected);
    let expected = [
        "Date,Label,Partner,Amount,Reference",
        "2027-01-01,S1,BAK01,60.00,A-1",
        "2027-01-01,F1,\"'=Farm, Ltd\",-60.00,B-1",
    ];
    assert_eq!(export("odoo").unwrap(), expected);
    let expected = [
        "Journal No.,Journal Date,Account Name,Debits,Credits,Description,Name",
        "A-1,2027/01/01,Set-off clearing,60.00,,S1,",
        "A-1,2027/01/01,Accounts Receivable (A/R),,60.00,S1,BAK01",
        "B-1,2027/01/01,Set-off clearing,,60.00,F1,",
        "B-1,2027/01/01,Creditors,60.00,,F1,\"'=Farm, Ltd\"",
    ];
    assert_eq!(export("quickbooks&payable_account=Creditors").unwrap(), expected);
    let rows = export_rows(&network, "layout=quickbooks&allow_provisional=true").unwrap();
    let vendor_rows: Vec<_> = rows.iter().filter(|row| row.ends_with(",BAK01 (vendor)")).collect();
    assert!(matches!(vendor_rows[..], [row] if row.contains("Accounts Payable (A/P),25.00")), "{rows:?}");
    assert!(export("sage").unwrap_err().to_string().contains("needs the clearing account"));
    assert!(export("sage&clearing_account=1250").unwrap_err().to_string().contains("characters for \"=Farm, Ltd\""));
}

#[test]
fn exports_refunds_and_amounts_on_account() {
    let mut network = Network::new(&NAMES);
    network.issue_document(0, 1, "S1", build_invoice(100, 10));
    network.append_entry(0, 1, build_reserve(1, 60)).unwrap();
    network.issue_document(0, 1, "P1", build_payment(90, &[], None));
    network.append_entry(0, 1, build_settle(1, true)).unwrap();
    network.advance_days(1);
    network.issue_document(0, 1, "S2", build_invoice(50, 10));
    network.advance_days(1);
    network.issue_document(0, 1, "P2", build_payment(8, &[], None));
    network.issue_document(1, 0, "B1", build_invoice(3, 10));
    network.append_lift(1, 0, 2, 11);
    let expected = [
        "SA,BAK01,1250,0,01/01/2027,A-1,S1,10.00,T9,0.00",
        "SA,BAK01,1250,0,01/01/2027,A-1,On account,50.00,T9,0.00",
        "SA,BAK01,1250,0,02/01/2027,A-2,S2,50.00,T9,0.00",
        "SP,BAK01,1250,0,02/01/2027,A-2,On account,50.00,T9,0.00",
        "SP,BAK01,1250,0,03/01/2027,A-3,P2,8.00,T9,0.00",
        "PA,BAK01,1250,0,03/01/2027,A-3,B1,3.00,T9,0.00",
    ];
    assert_eq!(
        export_rows(&network, "layout=sage&clearing_account=1250&allow_provisional=true").unwrap()[1..],
        expected
    );
}

#[test]
fn an_absent_peer_blocks_only_periods_that_may_lack_entries() {
    let network = create_network(NAMES, "S1");
    let ((ledger, snapshot), absent) = (network.read_books(0), LinkStatus { is_stale: true, ..LinkStatus::default() });
    // Today is the 3rd, and the last entry with the farm is of the 2nd.
    let check_days = |status: LinkStatus| {
        let statuses = [LinkStatus::default(), status];
        [1, 2, 3].map(|day| {
            let scope = ExportScope { link: None, period: build_period(1, day), statuses: &statuses, now: network.now };
            check_completeness(&snapshot, &ledger, &scope, CompletenessOptions::default()).ok()
        })
    };
    assert_eq!(check_days(absent.clone()), [Some(0), None, None]);
    assert_eq!(check_days(LinkStatus { has_known_entries: true, ..absent.clone() }), [Some(0), Some(1), None]);
    assert_eq!(check_days(LinkStatus { is_written_off: true, ..absent }), [Some(0), Some(1), Some(1)]);
}

#[test]
fn exports_a_set_off_of_restored_debt_under_the_original_numbers() {
    for (creditor, debtor, sign) in [(0, 1, ""), (1, 0, "-")] {
        let mut network = Network::new(&NAMES);
        for (original, amount) in [("S1", 30), ("S2", 60)] {
            let note = format!(
                "note {}",
                serde_json::json!({"restores": ["return 1", original, sinbrook_protocol::Amount(amount * 100)]})
            );
            network.issue_document(creditor, debtor, &note, DocumentBody::Amend(Vec::new()));
        }
        network.issue_document(creditor, debtor, "return 1", build_invoice(100, 0));
        network.issue_document(0, 2, "F1", build_invoice(1, 0));
        for (index, amount) in [(1, 40), (2, 60)] {
            network.append_lift(creditor, debtor, index, amount);
            network.advance_days(1);
        }
        let rows = export_rows(&network, "layout=xero&allow_provisional=true").unwrap();
        let cells = rows[1..].iter().map(|row| Vec::from_iter(row.split(',')));
        let expected = ["30.00 S1", "10.00 S2", "50.00 S2", "10.00 return 1"].map(|text| format!("{sign}{text}"));
        assert_eq!(Vec::from_iter(cells.map(|cells| format!("{} {}", cells[1], cells[4]))), expected);
    }
}
