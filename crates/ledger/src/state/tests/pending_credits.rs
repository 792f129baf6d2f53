//! Pending credits, questions, the source `bank`, and what earlier releases have left.

use super::*;
use crate::CreditOrigin::{BankCredit, OwnDebit, TypedPayment, UnclearCredit, UnclearDebit};

fn build_pending(origin: CreditOrigin, amount: i64, day: i32, invoices: &[&str]) -> DocumentBody {
    let (amount, day, invoices) = (Amount(amount), Date(day), list_numbers(invoices));
    DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text: None })
}

fn build_bank_payment(amount: i64, day: i32, invoices: &[&str]) -> DocumentBody {
    let (amount, invoices, announcement) = (Amount(amount), list_numbers(invoices), Some("unknown".into()));
    DocumentBody::BankPayment { amount, invoices, announcement, value_date: Date(day) }
}

fn build_posting(first_day: Option<i32>, day: i32) -> DocumentBody {
    DocumentBody::PostedThrough { day: Date(day), first_day: first_day.map(Date) }
}

/// Returns the log of [`create_books_log`] with the source `bank`.
fn create_bank_log() -> Log {
    let mut log = create_books_log();
    log.issue_valid(SELLER, DocumentBody::Source { source: Source::Bank, posted_through: None });
    log
}

#[test]
fn pending_credits_add_up_and_end_with_their_day() {
    let mut log = create_books_log();
    assert_eq!(log.issue_body(SELLER, build_pending(BankCredit, 100, 95, &[])), Err(Rejection::Covered));
    log.issue_valid(SELLER, build_pending(BankCredit, 100, 97, &[]));
    log.issue_valid(SELLER, build_pending(TypedPayment, 100, 99, &["A", "c 1"]));
    assert_eq!((log.get_debt(), log.list_causes()), ([900, 700], vec![(Cause::PendingCredit, 200)]));
    log.import_invoice("C-01", 60, 90, true).unwrap();
    // A pending credit counts in full against each invoice that it names.
    for (day, clearable) in [(96, 760), (97, 800), (99, 960)] {
        log.issue_statement(build_header(day), &[("A", 400), ("B", 500), ("C-01", 60)]).unwrap();
        assert_eq!(log.get_debt(), [960, clearable]);
    }
}

#[test]
fn bank_books_each_day_once_and_in_order() {
    let mut log = create_bank_log();
    assert_eq!(log.issue_body(SELLER, build_bank_payment(100, 95, &[])), Err(Rejection::Covered));
    log.issue_valid(SELLER, build_bank_payment(550, 96, &["unknown", "B"]));
    assert!(log.issue_body(SELLER, build_posting(Some(97), 98)).is_err());
    log.issue_valid(SELLER, build_posting(Some(96), 98));
    log.import_invoice("late", 30, 97, false).unwrap();
    assert_eq!((log.list_remainders(["A", "B"]), log.list_causes()), ([350, 0], vec![(Cause::Excluded, 30)]));
    log.issue_valid(SELLER, DocumentBody::Exclude { invoice: "late".into(), exclusion: None });
    assert_eq!(log.get_debt(), [380; 2]);
    log.issue_valid(SELLER, build_bank_payment(1500, 99, &[]));
    assert_eq!((log.get_debt()[0], log.replay.state.get_account(SELLER).credit), (-1000, Amount(1120)));
}

#[test]
fn credit_note_of_a_late_invoice_counts_against_the_others_until_its_release() {
    for (credit, clearable) in
        [(build_credit_note(30, Some("late")), 870), (build_bank_payment(30, 99, &["late"]), 900)]
    {
        let mut log = create_bank_log();
        log.issue_valid(SELLER, build_posting(Some(96), 98));
        log.import_invoice("late", 30, 97, false).unwrap();
        log.issue_valid(SELLER, credit);
        assert_eq!(log.get_debt(), [900, clearable]);
        log.issue_valid(SELLER, DocumentBody::Exclude { invoice: "late".into(), exclusion: None });
        assert_eq!(log.get_debt(), [900; 2]);
    }
}

#[test]
fn statement_confirms_or_closes_late_invoices() {
    let mut log = create_bank_log();
    log.issue_valid(SELLER, build_posting(Some(96), 98));
    log.import_invoice("C", 30, 97, false).unwrap();
    log.import_invoice("D", 30, 97, false).unwrap();
    log.issue_statement(build_header(99), &[("A", 400), ("C", 30)]).unwrap();
    assert_eq!(log.get_debt(), [430; 2]);
}

#[test]
fn payment_that_records_a_bank_row_may_quote_an_ended_announcement_in_version_10() {
    let mut log = Log::with_rules(EntryRules::Version10);
    log.issue_invoice(SELLER, "A", 100).unwrap();
    log.issue_document(BUYER, "T", build_hold(100, HoldReason::Payment, &[])).unwrap();
    log.issue_document(SELLER, "row", build_pending(BankCredit, 100, 99, &[])).unwrap();
    log.issue_valid(SELLER, build_payment(100, &["A"], None));
    assert!(log.issue_body(SELLER, build_payment(100, &[], Some("T"))).is_err());
    log.issue_document(SELLER, "row", build_payment(100, &[], Some("T"))).unwrap();
}

#[test]
fn false_statement_hides_neither_an_announcement_nor_a_debit_of_one_invoice() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, build_hold(100, HoldReason::Payment, &["A"]));
    log.issue_valid(BUYER, build_pending(OwnDebit, 100, 105, &["A"]));
    log.set_day(105);
    log.issue_statement(build_header(105), &[("A", 300), ("B", 500)]).unwrap();
    assert_eq!(log.get_debt(), [800, 700]);

    let mut log = create_bank_log();
    log.issue_document(BUYER, "unknown", build_hold(100, HoldReason::Payment, &["A"])).unwrap();
    log.issue_valid(BUYER, build_pending(OwnDebit, 100, 99, &["A"]));
    log.issue_valid(SELLER, build_bank_payment(100, 96, &[]));
    log.issue_valid(SELLER, build_posting(Some(96), 99));
    assert_eq!(log.get_debt(), [800, 700]);
}

#[test]
fn announcement_before_the_first_statement_counts_against_each_of_its_invoices() {
    let mut log = Log::new_version_7();
    ["A", "B"].into_iter().for_each(|number| _ = log.issue_invoice(SELLER, number, 300).unwrap());
    log.issue_valid(SELLER, DocumentBody::Source { source: Source::Books, posted_through: None });
    log.issue_valid(BUYER, build_hold(400, HoldReason::Payment, &["A", "B"]));
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::PaymentRun(true)]));
    log.issue_statement(build_header(100), &[("A", 300), ("B", 300)]).unwrap();
    assert_eq!(log.get_debt(), [600, 0]);
}

#[test]
fn question_lasts_until_a_document_with_its_number_decides_it() {
    let invoice = DocumentBody::Invoice { amount: Amount(100), issue_date: Some(Date(96)), due_date: None };
    let cases = [
        (UnclearCredit, 800, build_bank_payment(100, 96, &[]), 800),
        (UnclearCredit, 800, DocumentBody::Dismissal, 900),
        (TypedPayment, 800, build_payment(100, &[], None), 800),
        (UnclearDebit, 900, invoice, 1000),
    ];
    for (origin, clearable, answer, debt) in cases {
        let mut log = create_bank_log();
        log.issue_document(SELLER, "Q", build_pending(origin, 100, 96, &["A"])).unwrap();
        log.issue_valid(SELLER, build_posting(Some(96), 99));
        assert_eq!((log.get_debt(), log.replay.state.get_account(SELLER).question_count), ([900, clearable], 1));
        log.issue_document(SELLER, "Q", answer).unwrap();
        assert_eq!((log.get_debt(), log.replay.state.get_account(SELLER).pending_count), ([debt; 2], 0));
    }
}

#[test]
fn own_debit_keeps_its_invoice_out_of_set_offs_whatever_the_creditor_posts() {
    let mut log = create_books_log();
    log.commit_lift(100);
    log.issue_valid(SELLER, DocumentBody::Finalize);
    log.issue_valid(BUYER, build_pending(OwnDebit, 400, 99, &["A"]));
    assert_eq!((log.get_debt(), log.replay.state.get_account(SELLER).paid_set_off_amount), ([800, 400], Amount(100)));
    log.issue_statement(build_header(99), &[("A", 400), ("B", 500)]).unwrap();
    assert_eq!(log.list_causes(), [(Cause::NotPayable, 300)]);
    log.issue_statement(build_header(100), &[("B", 500)]).unwrap();
    assert_eq!((log.get_debt(), log.replay.state.get_account(SELLER).paid_set_off_amount), ([400; 2], Amount(100)));
}

#[test]
fn debtor_report_on_a_typed_account_lasts_until_a_credit_of_20_days_later() {
    // Version 11 ends a debit only once payments can have its money.
    let debit = (build_pending(OwnDebit, 100, 105, &["A"]), EntryRules::Version10);
    for (report, rules) in [debit, (build_hold(100, HoldReason::Payment, &["A"]), EntryRules::LATEST)] {
        let mut log = Log::with_rules(rules);
        ["A", "B", "C"].into_iter().for_each(|number| _ = log.issue_invoice(SELLER, number, 100).unwrap());
        log.issue_valid(BUYER, report);
        log.issue_valid(SELLER, build_credit_note(100, Some("A")));
        assert_eq!((log.get_debt(), log.replay.state.get_set_off_time()), ([200, 100], None));
        log.set_day(125);
        for (day, expected) in [(119, [190, 90]), (120, [180; 2])] {
            let (invoices, value_date) = (list_numbers(&["B"]), Some(Date(day)));
            log.issue_valid(
                SELLER,
                DocumentBody::Transfer { amount: Amount(10), invoices, announcement: None, value_date },
            );
            assert_eq!(log.get_debt(), expected);
        }
    }
}

#[test]
fn expired_debit_still_bounds_its_invoice() {
    let mut log = Log::new_version_7();
    ["A", "B"].into_iter().for_each(|number| _ = log.issue_invoice(SELLER, number, 100).unwrap());
    log.issue_valid(BUYER, build_pending(OwnDebit, 100, 100, &["B"]));
    log.issue_invoice(SELLER, "C", 100).unwrap();
    log.issue_valid(SELLER, build_payment(100, &["C"], None));
    log.set_day(115);
    log.issue_valid(SELLER, build_payment(10, &["A"], None));
    assert_eq!(log.list_causes(), [(Cause::NotPayable, 100)]);
}

#[test]
fn own_debit_of_version_7_ends_with_its_payment_or_its_age() {
    let mut log = Log { rules: EntryRules::Version7, ..Log::new() };
    log.set_day(100);
    ["A", "B", "C"].into_iter().for_each(|number| _ = log.issue_invoice(SELLER, number, 30).unwrap());
    ["A", "B"].into_iter().for_each(|number| log.issue_valid(BUYER, build_pending(OwnDebit, 30, 100, &[number])));
    log.issue_valid(SELLER, build_payment(30, &["A"], None));
    assert_eq!((log.get_debt(), log.list_causes()), ([60, 30], vec![(Cause::PendingCredit, 30)]));
    log.now = log.replay.state.get_set_off_time().unwrap();
    log.append_set_off().unwrap();
    assert_eq!((log.now.get_date(), log.list_causes()), (Date(115), vec![(Cause::NotPayable, 30)]));
}

#[test]
fn derived_holds_of_earlier_releases_last_until_the_second_posted_day() {
    let cases = [
        ("bank 2026-10-05 50.00 #1", HoldReason::Receivable, 100),
        ("import A #7 50.00 2026-10-05", HoldReason::Receivable, 100),
        ("remainder 3f2a", HoldReason::Unreconciled, 100),
        ("bank charges", HoldReason::Receivable, 50),
    ];
    for (number, reason, last_amount) in cases {
        let mut log = Log { rules: EntryRules::VERSION_4, ..Log::new() };
        log.issue_invoice(SELLER, "A", 100).unwrap();
        log.issue_document(SELLER, number, build_hold(50, reason, &["A"])).unwrap();
        log.rules = EntryRules::Version7;
        log.set_day(100);
        log.issue_valid(SELLER, build_posting(None, 100));
        log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::PaymentRun(true)]));
        assert_eq!(log.get_debt(), [100, 50], "{number}");
        log.issue_valid(SELLER, build_posting(None, 100));
        assert_eq!(log.get_debt(), [100, last_amount], "{number}");
    }
}

#[test]
fn verdicts_of_old_notes_exclude_the_invoices_that_an_import_posts_later() {
    let hash = hex::encode(&Digest::compute(&[b"inv 7"]).0[..5]);
    let cases = [
        ("d", "70", true, true),
        ("p", "", false, true),
        ("c", "70", false, true),
        ("c", "70", true, false),
        ("m", "69", true, false),
    ];
    for (cause, year, is_listed, is_excluded) in cases {
        let mut log = Log::new_version_7();
        let note = format!(r#"note {{"skipped":["1970-04-01","u0123456789abcdef {cause}{hash}abcdef{year} "]}}"#);
        log.issue_document(SELLER, &note, DocumentBody::Amend(Vec::new())).unwrap();
        log.import_invoice("INV-007", 100, 80, is_listed).unwrap();
        assert_eq!(log.list_causes()[0].0 == Cause::Excluded, is_excluded, "{note}");
    }
    assert_eq!(
        [-25_567, -1, 0, 20_818, 20_819, 376_199].map(|day| Date(day).get_year()),
        [1900, 1969, 1970, 2026, 2027, 2999]
    );
}

#[test]
fn day_that_ends_many_named_credits_reads_the_store_in_batches() {
    struct CountingHistory<'a>(&'a mut dyn History, std::cell::Cell<usize>);
    impl History for CountingHistory<'_> {
        fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
            self.0.find_document(key)
        }

        fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
            self.1.update(|count| count + 1);
            self.0.read_rows(queue, from, limit)
        }
    }
    let mut log = create_bank_log();
    let terms = build_terms(1_000_000, 1_000_000);
    Side::ALL.into_iter().for_each(|side| log.issue_valid(side, DocumentBody::Limit(terms)));
    let numbers = Vec::from_iter((0..2_000).map(|index| format!("N{index}")));
    numbers.iter().for_each(|number| _ = log.import_invoice(number, 1, 96, false).unwrap());
    for names in numbers.chunks(100) {
        log.issue_valid(SELLER, build_pending(BankCredit, 100, 96, &Vec::from_iter(names.iter().map(String::as_str))));
    }
    let (booked_at, rules, (state, history)) = (log.now, log.rules, log.replay.split());
    let (mut state, mut history) = (state.clone(), CountingHistory(history, 0.into()));
    let operation = Operation::Document(Document { number: "day".into(), body: build_posting(Some(96), 96) });
    state.apply(&Entry { booked_at, origin: Origin::Sequencer, rules, operation }, &mut history).unwrap();
    assert_eq!(state.get_account(SELLER).pending_count, 0);
    assert!(history.1.get() < numbers.len() / 4, "{} reads", history.1.get());
}
