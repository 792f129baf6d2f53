mod changed_rows;
mod corrections;
mod credit_notes;
mod displaced_credit;
mod doubts;
mod earlier_files;
mod explained_invoices;
mod holds;
mod identities;
mod matching;
mod open_bugs;
mod overlaps;
mod receipts;
mod references;
mod restored_parts;
mod stored_credits;
mod two_way_trade;
mod verdicts;

use proptest::prelude::*;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, ReleaseTarget, Terms};
use sinbrook_protocol::{Amount, LinkId};

use crate::import::SettlementKind::{CreditNote, Payment};
use crate::import::fixture::*;
use crate::import::parse_file;

const UBL_INVOICE: &str = include_str!("../invoices/fixtures/ubl-invoice.xml");
const BOOKED: &str = "set_offs_booked=true";

/// Returns an export of the bakery's `rows` of number, total, open amount, and optionally status and type.
fn build_export(rows: &[&str]) -> String {
    let rows: String = rows.iter().map(|row| format!("Bakery,{row}\n")).collect();
    format!("ContactName,InvoiceNumber,Total,InvoiceAmountDue,Status,Type\n{rows}")
}

/// Returns a UBL document of the type `code` from the mill to the bakery, which refers to the invoices `references`.
fn build_ubl(code: u16, number: &str, units: i64, references: &[&str]) -> String {
    let build_reference = |number| {
        let reference =
            format!("<cac:InvoiceDocumentReference><cbc:ID>{number}</cbc:ID></cac:InvoiceDocumentReference>");
        format!("<cac:BillingReference>{reference}</cac:BillingReference>")
    };
    let (references, amount) = (String::from_iter(references.iter().map(build_reference)), format!(">{units}<"));
    (UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery").replace("2027-01-04", "2026-12-20"))
        .replace(">380<", &format!(">{code}<"))
        .replace(">100.00<", ">0<")
        .replace(">240.50<", &amount)
        .replace(">140.50<", &amount)
        .replace("2027 / 17", number)
        .replace("<cac:OrderReference>", &format!("{references}<cac:OrderReference>"))
}

#[test]
fn holds_what_a_later_export_shows_as_settled_until_it_is_booked() {
    let mut mill = Mill::with_invoices("Bakery,S-1,500\nBakery,S-2,70\nBakery,S-3,100");
    let export = build_export(&["S-1,500,0,Paid", "S-2,70,70,Voided", "S-3,100,60,Awaiting Payment"]);
    for document_count in [3, 0] {
        assert_eq!(mill.import_file(&export, ""), ["S-1 held 500.00", "S-2 held 70.00", "S-3 held 40.00"]);
        assert_eq!((mill.get_debts(), mill.documents.len()), ((670, 60), document_count));
        assert_eq!(mill.settlements, [Payment, CreditNote, Payment]);
    }
    mill.issue_document("P-1", build_payment(540, &["S-1", "S-3"], None));
    mill.issue_document("C-1", build_credit_note(70, Some("S-2")));
    assert_eq!(mill.import_file(&export, ""), ["S-3 already_saved"]);
    assert_eq!(mill.get_debts(), (60, 60));
}

#[test]
fn keeps_a_hold_when_an_older_export_is_imported_again() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    mill.import_file(&build_export(&["1,500,0"]), "");
    assert_eq!(mill.import_file(&build_export(&["1,500,500"]), ""), ["1 held"]);
    assert_eq!(mill.get_debts(), (500, 0));
    mill.import_file(&build_export(&["1,500,400"]), "release=true");
    assert_eq!(mill.get_debts(), (500, 400));
    mill.import_file(&build_export(&["1,500,500"]), "release=true");
    assert_eq!(mill.get_debts(), (500, 500));
}

#[test]
fn holds_an_invoice_whose_row_is_unclear() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,70");
    let export = build_export(&["1,500,500,With lawyer", "2,70,70,Draft", "3,9,9,With lawyer"]);
    assert_eq!(mill.import_file(&export, ""), ["1 held 500.00", "2 held 70.00", "3 unclear"]);
    assert_eq!((mill.get_debts(), mill.settlements), ((570, 0), vec![]));
}

#[test]
fn holds_the_difference_to_a_lower_total() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    assert_eq!(mill.import_file(&build_export(&["1,450,450"]), ""), ["1 held 50.00"]);
    assert_eq!((mill.get_debts(), mill.settlements), ((500, 450), vec![]));
}

#[test]
fn keeps_a_paid_invoice_held_when_the_customer_withdraws_its_announcement() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    mill.network.issue_document(1, 0, "T-1", build_hold(500, HoldReason::Payment, &["1"]));
    mill.import_file(&build_export(&["1,500,0"]), "");
    mill.network.issue_document(1, 0, "T-1", DocumentBody::Release(ReleaseTarget::Hold));
    assert_eq!(mill.get_debts(), (500, 0));
}

#[test]
fn tells_a_booked_set_off_from_a_payment() {
    for (open_units, expected) in [
        (500, "1 already_saved"),
        (350, "1 already_saved"),
        (300, "1 already_saved"),
        (220, "1 held 80.00"),
        (340, "1 held 160.00"),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,500");
        mill.append_lift(150);
        mill.append_lift(50);
        assert_eq!(mill.import_file(&build_export(&[&format!("1,500,{open_units}")]), BOOKED), [expected]);
    }
}

#[test]
fn holds_a_payment_that_only_an_unexported_set_off_would_explain() {
    for (open_units, is_exported, expected_units) in
        [(500, false, 0), (400, false, 0), (900, true, 400), (400, true, 400), (500, true, 500)]
    {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        let earlier_time = mill.network.now;
        mill.append_lift(500);
        let export_time = if is_exported { mill.network.now } else { earlier_time };
        mill.set_exported_times(earlier_time, export_time);
        for _ in 0..2 {
            mill.import_file(&build_export(&[&format!("1,1000,{open_units}")]), "");
            assert_eq!(mill.get_debts(), (500, expected_units), "{open_units}");
        }
    }
}

#[test]
fn takes_no_payment_for_a_set_off_that_another_row_shows_as_unbooked() {
    for (open_units, expected_units) in [(500, 300), (300, 100), (250, 50)] {
        let mut mill = Mill::with_invoices("Bakery,1,100\nBakery,2,500");
        mill.append_lift(300);
        mill.import_file(&build_export(&["1,100,100", &format!("2,500,{open_units}")]), BOOKED);
        assert_eq!(mill.get_debts(), (300, expected_units));
    }
}

#[test]
fn refuses_a_number_that_a_spreadsheet_may_have_converted() {
    for (saved_number, number) in
        [("1-27", "Jan-27"), ("2027/1", "01/01/2027"), ("12345678901234567", "12345678901234500")]
    {
        let mut mill = Mill::with_invoices(&format!("Bakery,{saved_number},120"));
        for (amounts, expected) in [("120,120", "ambiguous_number"), ("90,90", "new")] {
            assert_eq!(
                mill.import_file(&build_export(&[&format!("{number},{amounts}")]), ""),
                [format!("{number} {expected}")]
            );
        }
    }
}

#[test]
fn warns_of_a_cancelled_invoice_that_was_set_off() {
    let mut mill = Mill::with_invoices("Bakery,1,500");
    mill.append_lift(200);
    assert_eq!(mill.import_file(&build_export(&["1,500,0,Voided"]), ""), ["1 held 300.00"]);
    assert!(mill.messages.contains("200.00 of it was set off"), "{}", mill.messages);
}

#[test]
fn closes_a_missing_invoice_only_if_the_export_is_complete() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,70\nDeli,3,9");
    let export = build_export(&["1,500,500"]);
    assert_eq!(mill.import_file(&export, ""), ["1 already_saved"]);
    assert_eq!(mill.import_file(&export, "complete=true"), ["1 already_saved", "2 held 70.00", "3 held 9.00"]);
    mill.import_file(&format!("{export}Bakery (renamed),2,70,70"), "complete=true");
    assert_eq!((mill.get_debts(), mill.settlements), ((570, 500), vec![Payment]));
}

#[test]
fn recognizes_look_alike_numbers_and_added_dates() {
    let mut mill = Mill::with_invoices("Bakery,000417,120\nBakery,INV-7,30");
    let text = "counterparty,number,amount,date,status\nBakery,417,120,2027-01-04,\nBakery,inv 007,30,,Paid";
    assert_eq!(mill.import_file(text, ""), ["000417 already_saved", "INV-7 held 30.00"]);
    assert_eq!(mill.import_file(&build_export(&["417,121,121"]), ""), ["000417 conflict"]);
    assert_eq!(mill.get_debts(), (150, 120));
}

#[test]
fn recognizes_a_number_without_its_prefix_only_by_equal_content() {
    for (saved_number, number) in [("INV-417", "417"), ("417", "Invoice 417"), ("RE-2027-5", "2027/5")] {
        let mut mill = Mill::with_invoices(&format!("Bakery,{saved_number},120"));
        let mut import_row = |amounts| mill.import_file(&build_export(&[&format!("{number},{amounts}")]), "");
        assert_eq!(import_row("120,120"), [format!("{saved_number} already_saved")]);
        assert_eq!(import_row("120,0"), [format!("{saved_number} held 120.00")]);
        assert_eq!(import_row("90,90"), [format!("{number} new")]);
    }
    let mut mill = Mill::with_invoices("Bakery,A-1,120");
    assert_eq!(mill.import_file(&build_export(&["A-1,120,120", "1,120,120"]), ""), ["A-1 already_saved", "1 new"]);
    assert_eq!(Mill::with_invoices("Bakery,A-1,120").import_file(&build_export(&["B-1,120,120"]), ""), ["B-1 new"]);
}

#[test]
fn holds_a_paid_invoice_whose_customer_was_renamed() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,70");
    let export = build_export(&["1,500,0,Paid", "2,90,0,Paid"]).replace("Bakery", "Bakery (old)");
    assert_eq!(mill.import_file(&export, ""), ["1 held 500.00"]);
    assert_eq!((mill.get_debts(), mill.settlements), ((570, 70), vec![]));
}

#[test]
fn counts_a_credit_once_that_the_export_applies_to_a_new_invoice() {
    let export = build_export(&["1,100,100", "2,200,150", "C-1,-50,0,Paid,Sales credit note"]);
    for first_rows in ["Bakery,C-1,-50", "Bakery,1,100\nBakery,C-1,-50"] {
        let mut mill = Mill::with_invoices(first_rows);
        for _ in 0..2 {
            mill.import_file(&export, "");
            assert_eq!(mill.get_debts(), (250, 250), "{first_rows}");
        }
    }
}

#[test]
fn separates_numbers_that_restart_each_year() {
    let build_file = |rows: &str| format!("counterparty,number,amount,date\n{rows}");
    let mut mill = Mill::new();
    let text = build_file("Bakery,1,60,2026-01-05\nBakery,1,60,2027-01-05");
    assert_eq!(mill.import_file(&text, ""), ["1 new", "1 (2027) new"]);
    assert_eq!(mill.import_file(&text, ""), ["1 already_saved", "1 (2027) already_saved"]);
    assert_eq!(mill.import_file(&build_file("Bakery,1,85,2028-01-04"), ""), ["1 (2028) new"]);
    assert_eq!(mill.import_file(&build_file("Bakery,1,85,"), ""), ["1 ambiguous_number"]);
    // This could also be the last one with a corrected year.
    let text = build_file("Bakery,1,85,2029-01-04");
    assert_eq!(mill.import_file(&text, ""), ["1 ambiguous_number"]);
    assert_eq!(mill.import_file(&text, "yearly_numbers=true"), ["1 (2029) new"]);
    assert_eq!(mill.get_debts(), (290, 290));
}

#[test]
fn keeps_debt_that_an_unapplied_payment_covers_out_of_clearing() {
    let export = build_export(&["1,90,90", "2,400,400", ",-400,-400,,Sales overpayment"]);
    let mut mill = Mill::new();
    assert_eq!(mill.import_file(&export, ""), ["1 new", "2 unapplied_payment"]);
    assert!(mill.messages.starts_with("\"Bakery\" has 400.00 of unapplied payments"), "{}", mill.messages);

    let mut mill = Mill::with_invoices("Bakery,2,400");
    assert_eq!(mill.import_file(&export, ""), ["1 new", "2 held 400.00"]);
    mill.issue_document("P-1", build_payment(400, &["2"], None));
    assert_eq!(mill.import_file(&export, ""), ["1 already_saved", "2 already_saved"]);
    assert_eq!(mill.get_debts(), (90, 90));
}

#[test]
fn holds_an_earlier_invoice_for_a_receipt_in_a_list_of_transactions() {
    let mut mill = Mill::with_invoices("Bakery,1,120");
    let text = "Type,Account Reference,Date,Reference,Net Amount,Tax Amount\nSR,Bakery,02/01/2027,BACS,120,0\nSI,Bakery,02/01/2027,2,50,10";
    assert_eq!(mill.import_file(text, ""), ["2 new", "1 held 120.00"]);
    assert_eq!(mill.get_debts(), (180, 60));
    for row in ["PMT-1,-20,", "9,-20,Payment received"] {
        let text = format!("Customer,Number,Amount,Details\nBakery,{row}");
        assert_eq!(Mill::with_invoices("Bakery,1,120").import_file(&text, ""), ["1 held 20.00"]);
    }
}

#[test]
fn takes_a_booked_set_off_notice_for_no_further_payment() {
    let mut mill = Mill::with_invoices("Bakery,1,120");
    mill.append_lift(20);
    let notice = crate::report::notices::format_number_prefix(mill.network.get_trustline_id(1)) + "1";
    let text = format!("Type,Num,Name,Open Balance\nInvoice,1,Bakery,120\nJournal Entry,{notice},Bakery,-20");
    assert_eq!(mill.import_file(&text, ""), ["1 already_saved"]);
    assert_eq!(mill.import_file(&text.replace(&notice, "J-4"), ""), ["1 held 20.00"]);
}

#[test]
fn saves_a_credit_note_wherever_its_invoice_is() {
    let mut mill = Mill::new();
    let text = "counterparty,number,amount,invoice\nBakery,C-1,-10,1\nBakery,C-2,-5,old\nBakery,1,100,";
    assert_eq!(mill.import_file(text, ""), ["C-1 new", "C-2 unclear", "1 new"]);
    assert_eq!(mill.documents[1].get_named_invoices(), ["1"]);
    mill.issue_document("C-2", build_credit_note(5, None));
    assert_eq!(mill.import_file(text, ""), ["C-1 already_saved", "C-2 already_saved", "1 already_saved"]);
    let text = "counterparty,number,amount,invoice\nBakery,1,65,\nBakery,C-3,-20,1";
    assert_eq!(mill.import_file(text, ""), ["1 already_saved", "C-3 new"]);
    assert_eq!(mill.get_debts(), (65, 65));
}

#[test]
fn counts_a_credit_once_that_the_export_applies_to_another_invoice() {
    let mut mill = Mill::with_invoices("Bakery,1,100\nBakery,2,100");
    mill.issue_document("C-1", build_credit_note(30, None));
    let export = build_export(&["1,100,100", "2,100,70", "C-1,-30,0,Paid,Sales credit note"]);
    assert_eq!(mill.import_file(&export, ""), ["1 already_saved", "2 already_saved"]);
    assert_eq!(mill.import_file(&build_export(&["1,100,100", "2,100,70"]), ""), ["1 already_saved", "2 already_saved"]);
    assert_eq!(mill.import_file(&build_export(&["1,100,100", "2,100,60"]), ""), ["1 already_saved", "2 held 40.00"]);
    assert_eq!(mill.get_debts(), (170, 130));
}

#[test]
fn counts_a_credit_once_that_the_node_applied_to_an_unlisted_invoice() {
    for (row, expected_result, expected_units) in
        [("2,100,64", "2 new", 564), ("2,36,0,Paid", "2 new", 500), ("2,100,54", "2 unclear", 464)]
    {
        let mut mill = Mill::with_invoices("Bakery,1,500");
        for _ in 0..2 {
            mill.import_file(&build_export(&["C-1,-36,-36,,Sales credit note"]), "");
        }
        let export = build_export(&["C-1,-36,0,Paid,Sales credit note", row]);
        assert_eq!(mill.import_file(&export, ""), [expected_result]);
        mill.import_file(&export, "");
        assert_eq!(mill.get_debts(), (expected_units, expected_units), "{row}");
    }
}

#[test]
fn counts_an_overpayment_once_that_the_export_applies_to_a_new_invoice() {
    for (older_row, rows, expected_result, expected_units) in [
        ("", &["2,200,150", "1,100,0"][..], "2 new", 150),
        ("", &["2,200,180", "3,90,60"], "2 new", 240),
        ("", &["2,200,130"], "2 unclear", -50),
        ("Bakery,0,300", &["2,200,150", "0,300,300"], "2 new", 450),
        ("Bakery,0,300", &["2,200,150", "0,300,250"], "2 new", 400),
        ("Bakery,0,300", &["2,200,150"], "2 unclear", 250),
    ] {
        let mut mill = Mill::with_invoices(&format!("{older_row}\nBakery,1,100"));
        mill.issue_document("P-1", build_payment(150, &["1"], None));
        assert_eq!(mill.import_file(&build_export(rows), "")[0], expected_result, "{rows:?}");
        mill.import_file(&build_export(rows), "");
        assert_eq!(mill.get_debts(), (expected_units, expected_units.max(0)), "{rows:?}");
    }
}

#[test]
fn posts_the_invoice_of_a_job_to_its_customer() {
    let mut mill = Mill::new();
    mill.account_codes = [(mill.network.get_trustline_id(2), "Bakery:Kiosk".into())].into();
    let text =
        "Customer,Num,Open Balance\nBakery:High Street,1,11\nBakery:Hall:A,2,22\nBakery:Kiosk,3,5\nFarm:Bakery,4,7";
    assert_eq!(mill.import_file(text, ""), ["1 new", "2 new", "3 new", "4 unknown_counterparty"]);
    assert_eq!(mill.import_file(",Type,Num,Open Balance\nBakery\nFarm\n,Invoice,5,9", ""), ["5 unclear"]);
    assert_eq!(mill.get_debts(), (33, 33));
}

/// The credit note pays the oldest invoice, of which nothing is then left to hold.
#[test]
fn applies_the_outbox_by_the_rules_of_the_ledger() {
    let mut mill = Mill::with_invoices("Bakery,1,100\nBakery,2,100");
    let invoices =
        (0..3000).map(|index| Document { number: format!("Q-{index}"), body: build_invoice(1, 9000 - index) });
    let credit_note = Document { number: "C-1".into(), body: build_credit_note(130, None) };
    mill.view.queued_documents.insert(LinkId(0), invoices.chain([credit_note]).collect());
    assert_eq!(mill.import_file(&build_export(&["1,100,0", "2,100,0"]), ""), ["2 held 70.00"]);
}

#[test]
fn reports_a_voided_invoice_that_is_queued_and_would_be_set_off_at_once() {
    let mut mill = Mill::new();
    mill.network.ledger_version = 3;
    mill.network.issue_document(1, 0, "R-1", build_invoice(90, 0));
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "1".into(), body: build_invoice(50, 0) }]);
    assert_eq!(mill.import_file(&build_export(&["1,50,0,Voided"]), ""), ["1 queued"]);
    assert!(mill.messages.contains("`sinbrook withdraw` deletes it"), "{}", mill.messages);
}

#[test]
fn keeps_an_open_credit_note_in_force_after_its_invoice_is_paid_in_full() {
    let mut mill = Mill::with_invoices("Bakery,A-1,100\nBakery,A-2,100\nBakery,C-1,-30");
    let build_week = |first_row| build_export(&[first_row, "A-2,100,100", "C-1,-30,-30,,Sales credit note"]);
    mill.import_file(&build_week("A-1,100,100"), "");
    assert_eq!(mill.get_debts(), (170, 170));
    mill.import_file(&build_week("A-1,100,0"), "");
    assert_eq!(mill.get_debts(), (170, 70));
    mill.issue_document("bank", build_payment(100, &["A-1"], None));
    mill.import_file(&build_week("A-1,100,0"), "release=true");
    assert_eq!(mill.get_debts(), (70, 70));
}

#[test]
fn shares_a_limit_between_files_and_the_outbox() {
    let mut mill = Mill::new();
    mill.issue_document("limit", DocumentBody::Limit(Terms { granted_limit: Amount(10_000), ..Terms::default() }));
    let body = DocumentBody::Invoice { amount: Amount(3000), issue_date: None, due_date: None };
    mill.view.queued_documents.insert(LinkId(0), vec![Document { number: "Q".into(), body }]);
    let files = [build_export(&["Q,30,30", "1,40,40"]), build_export(&["1,40,40", "2,40,40"])];
    assert_eq!(mill.import_files(&[&files[0], &files[1]], ""), ["Q queued", "1 new", "2 rejected"]);
    for (row, expected) in [("Q,20,20", &["Q conflict", "Q held 10.00"][..]), ("Q,31,31", &["Q conflict"])] {
        assert_eq!(mill.plan_files(&[&build_export(&[row])], "").1, expected);
    }
}

#[test]
fn posts_nothing_that_one_of_several_files_shows_as_paid() {
    let (open, paid) = (build_export(&["1,40,40"]), build_export(&["1,40,0"]));
    for files in [[open.as_str(), &paid], [&paid, &open]] {
        let mut mill = Mill::new();
        assert_eq!(mill.import_files(&files, "")[0], "1 unclear");
        assert_eq!(mill.get_debts(), (0, 0));
    }
    let mut mill = Mill::with_invoices("Bakery,1,40\nBakery,2,100");
    mill.import_files(&[&paid, &paid], "");
    assert_eq!(mill.get_debts(), (140, 100));
}

#[test]
fn refuses_invoices_that_are_saved_under_a_moved_account_code() {
    let (mut mill, text) = (Mill::new(), "counterparty,number,amount\nK-1,1,40");
    for (peer, expected) in [(1, &["1 new"][..]), (2, &["1 saved_elsewhere", "1 held 40.00"])] {
        mill.account_codes = [(mill.network.get_trustline_id(peer), "K-1".into())].into();
        assert_eq!(mill.import_file(text, ""), expected);
    }
    assert_eq!(mill.get_debts(), (40, 0));
}

#[test]
fn posts_an_e_invoice_only_if_it_is_owed_to_this_firm() {
    let build_invoice = |seller: &str, payee: &str| {
        let payee = format!(
            "<cac:PayeeParty><cac:PartyName><cbc:Name>{payee}</cbc:Name></cac:PartyName></cac:PayeeParty><cac:LegalM"
        );
        UBL_INVOICE.replace("Corner Bakery", seller).replace("Café Nord", "Bakery").replace("<cac:LegalM", &payee)
    };
    for (seller, payee, query, expected) in [
        ("Mill Ltd.", "", "", "new"),
        ("Mill", "MILL", "", "new"),
        ("Valley Dairy", "Mill", "", "new"),
        ("Valley Dairy", "", "seller=Valley Dairy", "new"),
        ("Valley Dairy", "", "", "other_seller"),
        ("Mill", "River Finance", "", "unclear"),
    ] {
        assert_eq!(Mill::new().import_file(&build_invoice(seller, payee), query), [format!("2027 / 17 {expected}")]);
    }
}

#[test]
fn checks_the_currency_and_its_decimals() {
    let text = "counterparty;number;amount\nBakery;1;€5\nBakery;2;5 kr\nBakery;3;USD 5";
    assert_eq!(Mill::new().import_file(text, ""), ["1 new", "2 wrong_currency", "3 wrong_currency"]);
    let mut mill = Mill::new();
    mill.view.currency = "JPY".into();
    assert_eq!(mill.import_file("counterparty;number;amount\nBakery;1;¥12,400", ""), ["1 new"]);
    assert_eq!(mill.import_file("counterparty;number;amount\nBakery;2;12.40", ""), ["2 unclear"]);
    assert_eq!(mill.get_debts(), (12_400, 12_400));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each week has a set-off that the accounting program books, and payments of which only it knows.
    #[test]
    fn leaves_exactly_the_open_amounts_clearable_after_each_export(
        weeks in prop::collection::vec((0..300i64, prop::collection::vec((0..4usize, 1..400i64), 0..3), any::<bool>()), 1..6),
    ) {
        let mut mill = Mill::with_invoices("Bakery,0,500\nBakery,1,500\nBakery,2,500\nBakery,3,500");
        let (mut open_units, mut holds) = ([500; 4], Vec::new());
        for (lift_units, payments, is_settled) in weeks {
            let mut rest = lift_units.min(open_units.iter().sum());
            if rest > 0 {
                mill.append_lift(rest);
            }
            for units in &mut open_units {
                let applied_units = rest.min(*units);
                (*units, rest) = (*units - applied_units, rest - applied_units);
            }
            payments.into_iter().for_each(|(index, units)| open_units[index] -= units.min(open_units[index]));
            let rows: Vec<_> = (0..4).map(|index| format!("{index},500,{}", open_units[index])).collect();
            let export = build_export(&rows.iter().map(String::as_str).collect::<Vec<_>>());
            mill.import_file(&export, BOOKED);
            holds.append(&mut mill.documents);
            for hold in holds.extract_if(.., |_| is_settled) {
                let (units, invoice) = (hold.get_amount().unwrap().0 / 100, &hold.get_named_invoices()[0]);
                mill.issue_document(&hold.number, build_payment(units, &[invoice], None));
            }
            let (debt, clearable_debt) = mill.get_debts();
            prop_assert_eq!(clearable_debt, open_units.iter().sum::<i64>());
            prop_assert!(!is_settled || debt == clearable_debt);
        }
    }
}

#[test]
fn compares_an_undated_row_with_the_documents_of_all_years() {
    let text = "Customer,Number,Amount,Date\nBakery,3,5,2027-01-01\nBakery,3,6,\nBakery,3,7,2026-01-01";
    let mut mill = Mill::with_invoices("Bakery,1,100");
    for _ in 0..2 {
        assert_eq!(mill.import_file(text, "")[1], "3 ambiguous_number");
        assert_eq!(mill.get_debts(), (112, 112));
    }
}

const HEADERS: &str =
    "Total;Amount;Net;Tax;Balance;Due;Paid;Credits;Status;Type;Date;Invoice;Open;S/H;Payee;Left;Qty;Price;Notes;";
const CELLS: &str = "0;1;-1;5;5,5;1000000000000;-1000000000000;(€2);Paid;Void;Partial;Invoice;Credit;Payment;Journal;H;\
                     2026-01-01;2027-01-01;2999-12-31;é;-;";

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// [`Mill::import_file`] also fails if the ledger refuses a document of the plan.
    #[test]
    fn plans_only_valid_documents_for_arbitrary_cells(
        headers in prop::sample::subsequence(HEADERS.split(';').collect::<Vec<_>>(), 1..4),
        rows in prop::collection::vec((1..4, prop::collection::vec(prop::sample::select(CELLS.split(';').collect::<Vec<_>>()), 3)), 60),
        query in prop::sample::select(vec!["", BOOKED, "complete=true&release=true"]),
    ) {
        let mut text = format!("Customer;Number;Gross;{}", headers.join(";"));
        for (number, cells) in rows {
            let longer_text = format!("{text}\nBakery;{number};5;{}", cells[..headers.len()].join(";"));
            if parse_file(longer_text.as_bytes(), &Default::default()).is_ok() {
                text = longer_text;
            }
        }
        let mut mill = Mill::with_invoices("Bakery,1,5\nBakery,2,5");
        mill.append_lift(2);
        // A document that was over a limit may fit the second time.
        let was_over_limit = mill.import_file(&text, query).iter().any(|result| result.contains("rejected"));
        let debts = mill.get_debts();
        mill.import_file(&text, query);
        prop_assert!(was_over_limit || mill.get_debts() == debts, "a repeat changed the debt: {}", text);
    }
}
