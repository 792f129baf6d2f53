//! The rules that version 11 has changed, most of them beside the result of version 10.

use super::*;

/// Returns a log of version 11 on which the seller may owe nothing, and has issued invoice A of 400.
fn create_one_way_log() -> Log {
    let mut log = Log::with_rules(EntryRules::Version11);
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::GrantedLimit(Amount::ZERO)]));
    log.issue_invoice(SELLER, "A", 400).unwrap();
    log
}

fn build_transfer(amount: i64, invoices: &[&str], announcement: Option<&str>) -> DocumentBody {
    let (amount, invoices, announcement) = (Amount(amount), list_numbers(invoices), announcement.map(Into::into));
    DocumentBody::Transfer { amount, invoices, announcement, value_date: None }
}

fn build_pending(amount: i64, day: i32, invoices: &[&str], origin: CreditOrigin) -> DocumentBody {
    let (amount, day, invoices) = (Amount(amount), Date(day), list_numbers(invoices));
    DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text: None })
}

fn build_exclusion(invoice: &str, exclusion: Exclusion) -> DocumentBody {
    DocumentBody::Exclude { invoice: invoice.into(), exclusion: Some(exclusion) }
}

fn build_source(source: Source, day: Option<i32>) -> DocumentBody {
    DocumentBody::Source { source, posted_through: day.map(Date) }
}

fn build_correction(invoice: &str, total: i64, issue_day: i32, due_day: i32) -> DocumentBody {
    let (total, issue_date, due_date) = (Amount(total), Date(issue_day), Some(Date(due_day)));
    DocumentBody::Correction { invoice: invoice.into(), total, issue_date, due_date }
}

fn build_payables_header(day: i32) -> StatementHeader {
    StatementHeader { list: ItemList::Payables, ..build_header(day) }
}

impl Log {
    fn get_seller_account(&self) -> AccountSummary {
        self.replay.state.get_account(SELLER)
    }

    /// Records a debit of the seller's bank statement as the invoice "return".
    fn record_return(&mut self, amount: i64) -> Result<Applied, Rejection> {
        self.issue_document(SELLER, "return", build_pending(amount, 100, &[], CreditOrigin::UnclearDebit)).unwrap();
        let (amount, issue_date, exclusion) = (Amount(amount), Date(100), Some(Exclusion::Other));
        let body = DocumentBody::ImportedInvoice {
            amount,
            issue_date,
            due_date: None,
            is_listed: false,
            open: None,
            exclusion,
        };
        self.issue_document(SELLER, "return", body)
    }
}

#[test]
fn first_side_corrects_its_currency_until_the_peer_opens() {
    for rules in [EntryRules::Version10, EntryRules::Version11] {
        let mut log = Log { replay: Replay::new(TrustlineId([0; 16])), now: Time(0), rules };
        log.issue_document(SELLER, "1", build_open("USD")).unwrap();
        assert!(log.issue_document(BUYER, "1", build_open("EUR")).is_err());
        assert_eq!(log.issue_document(SELLER, "2", build_open("EUR")).is_ok(), rules == EntryRules::Version11);
        assert_eq!(log.issue_document(BUYER, "2", build_open("EUR")).is_ok(), rules == EntryRules::Version11);
    }
}

#[test]
fn part_payment_before_the_first_statement_keeps_the_window_open() {
    for (rules, clearable) in [(EntryRules::Version10, 0), (EntryRules::Version11, 100)] {
        let mut log = Log::with_rules(rules);
        log.import_invoice("A", 400, 80, true).unwrap();
        log.issue_statement(build_header(95), &[("A", 100)]).unwrap();
        assert_eq!(log.get_debt(), [100, clearable]);
        log.issue_statement(build_header(96), &[("A", 70)]).unwrap();
        assert_eq!(log.get_debt(), [70, 0]);
    }
}

#[test]
fn payment_for_an_ended_announcement_takes_no_second_release_key() {
    for rules in [EntryRules::Version10, EntryRules::Version11] {
        for is_released in [false, true] {
            let mut log = Log::with_rules(rules);
            log.issue_invoice(SELLER, "A", 1000).unwrap();
            log.issue_document(BUYER, "P", build_hold(1000, HoldReason::Payment, &["A"])).unwrap();
            log.issue_document(SELLER, "T", build_pending(400, 100, &[], CreditOrigin::UnclearCredit)).unwrap();
            match is_released {
                true => log.issue_document(BUYER, "P", DocumentBody::Release(ReleaseTarget::Hold)),
                false => log.issue_body(SELLER, build_transfer(600, &[], Some("P"))),
            }
            .unwrap();
            assert!(log.issue_document(SELLER, "T", build_transfer(400, &[], Some("P"))).is_err());
            log.issue_document(SELLER, "T", build_transfer(400, &[], None)).unwrap();
        }
    }
}

#[test]
fn hold_needs_a_number_that_no_release_has() {
    let mut log = create_one_way_log();
    log.issue_document(BUYER, "P", build_hold(100, HoldReason::Payment, &["A"])).unwrap();
    log.issue_document(SELLER, "T", build_transfer(100, &[], None)).unwrap();
    let acknowledgement = DocumentBody::Acknowledgement { announcement: "P".into(), payment: "T".into() };
    log.issue_document(SELLER, "P", acknowledgement).unwrap();
    assert!(log.issue_document(SELLER, "P", build_hold(100, HoldReason::Receivable, &["A"])).is_err());
}

#[test]
fn credit_beyond_the_limit_is_saved_and_pays_the_next_invoice() {
    for credit in [build_transfer(400, &["A"], None), build_credit_note(400, Some("A"))] {
        let mut log = create_one_way_log();
        log.commit_lift(50);
        log.issue_valid(SELLER, credit);
        assert_eq!((log.get_debt(), log.replay.state.get_over_limit_amount(SELLER)), ([0, 0], Amount(50)));
        log.issue_invoice(SELLER, "B", 1050).unwrap();
        assert_eq!((log.get_debt()[0], log.replay.state.get_over_limit_amount(SELLER)), (1000, Amount::ZERO));
    }
}

#[test]
fn invoice_takes_no_room_that_debt_over_the_limit_needs() {
    let mut log = create_one_way_log();
    log.import_invoice("B", 1100, 80, true).unwrap();
    log.commit_lift(300);
    assert!(matches!(log.issue_invoice(SELLER, "C", 300), Err(Rejection::OverLimit { exposure: Amount(1500), .. })));
    log.issue_valid(SELLER, build_transfer(1100, &["B"], None));
    assert_eq!((log.get_debt()[0], log.get_seller_account().over_limit), (100, Amount::ZERO));
}

#[test]
fn credit_that_a_lift_has_taken_pays_no_invoice() {
    for is_committed in [false, true] {
        let mut log = Log::with_rules(EntryRules::Version11);
        log.issue_valid(SELLER, build_credit_note(500, None));
        log.reserve_lift(BUYER, 1, Direction::Cancel, 400).unwrap();
        log.issue_invoice(SELLER, "B", 500).unwrap();
        assert_eq!(log.list_remainders(["B"]), [400]);
        log.settle_lift(1, is_committed);
        assert_eq!(log.issue_body(BUYER, build_hold(400, HoldReason::Payment, &["B"])).is_ok(), is_committed);
        log.issue_valid(SELLER, DocumentBody::Finalize);
        assert_eq!(log.list_remainders(["B"]), [if is_committed { 400 } else { 0 }]);
        assert_eq!(log.replay.state.get_account(BUYER).paid_set_off_amount, Amount::ZERO);
    }
}

#[test]
fn payment_leaves_a_reservation_its_room_without_waiting() {
    for (is_unlocked, is_committed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut log = create_one_way_log();
        log.reserve_lift(SELLER, 1, Direction::Cancel, 300).unwrap();
        if is_unlocked {
            log.append_entry(SELLER, Operation::Unlock(Secret([1; 32]).get_lift_id())).unwrap();
        }
        log.issue_valid(SELLER, build_transfer(400, &["A"], None));
        assert_eq!(log.get_debt(), [300, 0]);
        log.settle_lift(1, is_committed);
        assert_eq!(log.append_set_off().is_ok(), !is_committed);
        let expected_excess = Amount(if is_committed { 300 } else { 0 });
        assert_eq!((log.get_debt(), log.replay.state.get_over_limit_amount(SELLER)), ([0, 0], expected_excess));
    }
}

#[test]
fn returned_payment_passes_the_limit_and_its_repeat_pays_it() {
    let mut log = create_one_way_log();
    log.commit_lift(100);
    log.issue_valid(SELLER, DocumentBody::Finalize);
    log.issue_valid(SELLER, build_transfer(300, &["A"], None));
    log.issue_invoice(SELLER, "B", 900).unwrap();
    log.record_return(300).unwrap();
    assert_eq!((log.get_debt()[0], log.get_seller_account().over_limit), (1000, Amount(200)));
    log.issue_valid(SELLER, build_transfer(300, &["A"], None));
    assert_eq!((log.get_debt(), log.list_remainders(["B", "return"])), ([900, 900], [900, 0]));
    assert_eq!(log.get_seller_account().paid_set_off_amount, Amount::ZERO);
}

#[test]
fn refund_takes_the_credit_also_on_a_closed_trustline() {
    for is_closed in [false, true] {
        let mut log = Log::with_rules(EntryRules::Version11);
        log.issue_valid(SELLER, build_transfer(200, &[], None));
        if is_closed {
            log.issue_valid(BUYER, DocumentBody::Close);
        }
        log.record_return(200).unwrap();
        assert_eq!(Side::ALL.map(|side| log.replay.state.get_claims(side)), [Amount::ZERO; 2]);
    }
}

#[test]
fn credit_pays_an_excluded_invoice_last_unless_it_is_not_owed() {
    // The exclusion of A, the unnamed payment, and the remainders of A of 400 and B of 100.
    let cases = [
        (Exclusion::Collected, 150, [350, 0]),
        (Exclusion::Collected, 400, [0, 100]),
        (Exclusion::Assigned, 400, [400, 0]),
        (Exclusion::Replaced, 150, [400, 0]),
    ];
    for (exclusion, amount, expected) in cases {
        let mut log = create_one_way_log();
        log.issue_invoice(SELLER, "B", 100).unwrap();
        log.issue_valid(SELLER, build_exclusion("A", exclusion));
        log.issue_valid(SELLER, build_transfer(amount, &[], None));
        assert_eq!(log.list_remainders(["A", "B"]), expected, "{exclusion:?}");
    }
}

#[test]
fn opening_invoice_is_paid_by_a_bank_row_in_either_order() {
    for is_paid_first in [false, true] {
        let mut log = Log::with_rules(EntryRules::Version11);
        log.issue_valid(SELLER, build_source(Source::Bank, Some(90)));
        for is_payment in [is_paid_first, !is_paid_first] {
            let (amount, value_date) = (Amount(400), Date(95));
            let payment = DocumentBody::BankPayment { amount, invoices: Vec::new(), announcement: None, value_date };
            if is_payment { log.issue_body(SELLER, payment) } else { log.import_invoice("A", 400, 80, false) }.unwrap();
        }
        assert_eq!((log.list_remainders(["A"]), log.get_seller_account().credit), ([0], Amount::ZERO));
    }
}

#[test]
fn credit_note_ends_no_pending_payment() {
    for (rules, expected) in [(EntryRules::Version10, 0), (EntryRules::Version11, 980)] {
        let mut log = Log::with_rules(rules);
        log.issue_document(SELLER, "417", build_pending(980, 100, &[], CreditOrigin::TypedPayment)).unwrap();
        log.issue_document(SELLER, "417", build_credit_note(20, None)).unwrap();
        assert_eq!(log.get_seller_account().pending_amount, Amount(expected));
    }
}

#[test]
fn announcement_needs_debt_that_no_set_off_has_paid() {
    for restriction in [build_hold(400, HoldReason::Receivable, &["A"]), build_exclusion("A", Exclusion::Other)] {
        for is_final in [false, true] {
            let mut log = create_one_way_log();
            log.commit_lift(300);
            log.issue_valid(SELLER, restriction.clone());
            assert_eq!(log.replay.state.get_uncovered_amounts(BUYER), [Amount(300); 2]);
            if is_final {
                log.issue_valid(SELLER, DocumentBody::Finalize);
            }
            let (state, history) = log.replay.split();
            assert_eq!(state.get_holdable_amount(BUYER, HoldReason::Payment, &[], history), Amount(100));
            let mut announce = |amount| log.issue_body(BUYER, build_hold(amount, HoldReason::Payment, &["A"])).is_ok();
            assert_eq!([101, 100, 1].map(&mut announce), [false, true, false]);
            assert_eq!(log.get_seller_account().paid_set_off_amount, Amount::ZERO);
        }
    }
}

#[test]
fn announcement_waits_for_a_locked_lift_whose_invoice_is_no_longer_clearable() {
    let restrictions = [
        DocumentBody::Amend(vec![Setting::DelayHours(48)]),
        build_hold(400, HoldReason::Receivable, &["A"]),
        build_exclusion("A", Exclusion::Other),
        build_source(Source::Books, None),
    ];
    for restriction in restrictions {
        let mut log = create_one_way_log();
        log.reserve_lift(SELLER, 1, Direction::Cancel, 400).unwrap();
        log.issue_valid(SELLER, restriction);
        assert_eq!(log.issue_body(BUYER, build_hold(400, HoldReason::Payment, &["A"])), Err(Rejection::Blocked));
        log.settle_lift(1, false);
        log.issue_valid(BUYER, build_hold(400, HoldReason::Payment, &["A"]));
    }
}

#[test]
fn exclusion_of_a_closed_invoice_is_refused() {
    let mut log = create_one_way_log();
    log.issue_valid(SELLER, build_transfer(400, &["A"], None));
    assert!(log.issue_body(SELLER, build_exclusion("A", Exclusion::Other)).is_err());
}

#[test]
fn invoice_of_a_day_that_another_source_has_had_is_late() {
    for source in [Source::Bank, Source::Typed] {
        let mut log = create_books_log();
        log.issue_valid(SELLER, build_source(source, None));
        log.import_invoice("C", 50, 95, false).unwrap();
        assert_eq!(log.list_causes(), [(Cause::Excluded, 50)]);
    }
    let mut log = Log::with_rules(EntryRules::Version11);
    log.issue_valid(SELLER, build_source(Source::Bank, Some(99)));
    log.issue_valid(SELLER, build_source(Source::Books, None));
    log.import_invoice("A", 400, 88, false).unwrap();
    log.issue_valid(SELLER, build_source(Source::Bank, Some(99)));
    assert_eq!(log.list_causes(), [(Cause::Excluded, 400)]);
}

#[test]
fn row_of_the_debtor_outlasts_its_lists_of_earlier_days() {
    let mut log = create_books_log();
    let (list, open, day) = (ItemList::Payables, Amount(100), Date(99));
    log.issue_valid(BUYER, DocumentBody::Cap { list, invoice: "A".into(), open, day });
    for (day, expected) in [(93, 600), (99, 600), (100, 900)] {
        log.issue_statement(build_payables_header(day), &[("A", 400), ("B", 500)]).unwrap();
        assert_eq!(log.get_debt()[1], expected);
    }
}

#[test]
fn correction_moves_the_window_and_the_day_that_closes_an_invoice() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::PaymentRun(false)]));
    log.issue_document(BUYER, "D", build_hold(100, HoldReason::Dispute, &["A"])).unwrap();
    log.issue_valid(SELLER, build_correction("A", 400, 80, 99));
    log.issue_document(BUYER, "D", DocumentBody::Release(ReleaseTarget::Hold)).unwrap();
    assert_eq!(log.list_causes(), [(Cause::OutsideWindow, 400)]);
    log.import_invoice("C", 50, 119, true).unwrap();
    log.issue_valid(SELLER, build_correction("C", 50, 88, 118));
    log.issue_statement(build_header(96), &[]).unwrap();
    assert_eq!(log.get_debt(), [0, 0]);
    log.issue_statement(build_header(97), &[("A", 400)]).unwrap();
    let (state, history) = log.replay.split();
    assert_eq!(state.find_invoice(SELLER, "A", history).unwrap().id.get_due_date(), Date(99));
}

#[test]
fn earlier_due_date_matures_an_invoice_only_with_an_approval() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::AfterDueDate(true)]));
    log.issue_valid(SELLER, build_correction("A", 400, 80, 99));
    assert_eq!(log.get_debt(), [900, 0]);
    log.issue_valid(BUYER, DocumentBody::ApproveIncrease { invoice: "A".into(), amount: Amount(400) });
    assert_eq!(log.get_debt(), [900, 400]);
}

#[test]
fn corrected_total_is_clearable_once_approved() {
    let mut log = create_books_log();
    log.commit_lift(400);
    log.issue_valid(SELLER, DocumentBody::Finalize);
    log.issue_valid(SELLER, build_correction("A", 480, 80, 140));
    for day in [96, 97] {
        log.issue_statement(build_header(day), &[("A", 480), ("B", 500)]).unwrap();
    }
    assert_eq!(log.get_debt(), [580, 500]);
    log.issue_valid(BUYER, DocumentBody::ApproveIncrease { invoice: "A".into(), amount: Amount(80) });
    assert_eq!(log.get_debt(), [580, 580]);
}

#[test]
fn own_debit_outlasts_a_later_credit_note() {
    let mut log = create_one_way_log();
    log.issue_valid(BUYER, build_pending(100, 105, &[], CreditOrigin::OwnDebit));
    log.set_day(130);
    log.issue_valid(SELLER, build_credit_note(10, None));
    assert_eq!(log.get_debt(), [390, 290]);
}

#[test]
fn later_payment_ends_only_the_debits_whose_money_can_be_entered() {
    // The day and the value day of a payment after two debits of 100 on day 100, and the debits that stay open.
    let cases = [(101, None, 1), (140, None, 1), (140, Some(102), 1), (110, Some(110), 2), (150, None, 2)];
    for (day, value_day, expected_count) in cases {
        let mut log = create_one_way_log();
        (0..2).for_each(|_| log.issue_valid(BUYER, build_pending(100, 105, &[], CreditOrigin::OwnDebit)));
        for (day, value_day) in [(day, value_day), (170, None), (171, None)] {
            log.set_day(day);
            let (amount, value_date) = (Amount(100), value_day.map(Date));
            log.issue_valid(
                SELLER,
                DocumentBody::Transfer { amount, invoices: Vec::new(), announcement: None, value_date },
            );
        }
        assert_eq!(log.get_seller_account().pending_count, expected_count, "{day} {value_day:?}");
    }
}

#[test]
fn debit_of_a_payment_from_before_the_upgrade_ends_as_before() {
    let mut log = Log::with_rules(EntryRules::Version10);
    log.issue_valid(SELLER, build_transfer(100, &[], None));
    log.rules = EntryRules::Version11;
    log.issue_valid(BUYER, build_pending(100, 105, &[], CreditOrigin::OwnDebit));
    log.set_day(120);
    log.issue_valid(SELLER, build_transfer(1, &[], None));
    assert_eq!(log.get_seller_account().pending_count, 0);
}

#[test]
fn list_of_payables_ends_the_double_deduction_of_an_announced_debit() {
    let mut log = create_one_way_log();
    log.issue_document(BUYER, "P", build_hold(100, HoldReason::Payment, &["A"])).unwrap();
    log.issue_valid(BUYER, build_pending(100, 105, &["A"], CreditOrigin::OwnDebit));
    log.issue_valid(SELLER, build_transfer(100, &["A"], Some("P")));
    log.set_day(106);
    log.issue_valid(SELLER, DocumentBody::PostedThrough { day: Date(105), first_day: None });
    assert_eq!(log.get_debt(), [300, 200]);
    log.issue_statement(build_payables_header(106), &[("A", 300)]).unwrap();
    assert_eq!(log.get_debt(), [300, 300]);
}

#[test]
fn set_off_pays_an_invoice_that_a_change_of_the_source_has_made_unconfirmed() {
    let mut log = create_one_way_log();
    log.commit_lift(400);
    log.issue_valid(SELLER, build_source(Source::Books, None));
    log.issue_valid(SELLER, DocumentBody::Finalize);
    assert_eq!((log.list_remainders(["A"]), log.get_seller_account().paid_set_off_amount), ([0], Amount::ZERO));
}

#[test]
fn no_restore_starts_after_finalize() {
    for (rules, is_restorable) in [(EntryRules::Version10, true), (EntryRules::Version11, false)] {
        for is_unlocked in [false, true] {
            let mut log = Log::with_rules(rules);
            log.issue_invoice(SELLER, "A", 400).unwrap();
            log.commit_lift(400);
            log.reserve_lift(BUYER, 1, Direction::Restore, 400).unwrap();
            log.issue_valid(SELLER, DocumentBody::Finalize);
            let unlock = Operation::Unlock(Secret([1; 32]).get_lift_id());
            log.append_entry(SELLER, if is_unlocked { unlock } else { build_settle(1, false) }).unwrap();
            assert_eq!(log.reserve_lift(BUYER, 2, Direction::Restore, 400).is_ok(), is_restorable);
        }
    }
}

#[test]
fn payments_scan_no_recent_debit_and_no_quota_refuses_a_cap() {
    let mut log = create_one_way_log();
    (0..50).for_each(|_| log.issue_valid(BUYER, build_pending(1, 105, &[], CreditOrigin::OwnDebit)));
    let today = log.now.get_date();
    log.replay.state.parties[SELLER].count_scanned_rows(9_999_990, today);
    log.issue_valid(SELLER, build_transfer(1, &["A"], None));
    assert!(!log.replay.state.parties[SELLER].is_scan_quota_used(today));
    log.replay.state.parties[SELLER].count_scanned_rows(10, today);
    let (list, open) = (ItemList::Receivables, Amount::ZERO);
    log.issue_valid(SELLER, DocumentBody::Cap { list, invoice: "A".into(), open, day: today });
    assert_eq!(log.get_debt(), [399, 0]);
}

#[test]
fn payment_after_many_set_offs_is_marked_as_paid_twice() {
    let mut log = Log::with_rules(EntryRules::Version11);
    (0..150).for_each(|index| _ = log.issue_invoice(SELLER, &index.to_string(), 1).unwrap());
    for _ in 0..150 {
        log.commit_lift(1);
        log.issue_valid(SELLER, DocumentBody::Finalize);
    }
    log.issue_valid(BUYER, build_pending(1, 105, &["149"], CreditOrigin::OwnDebit));
    assert_eq!(log.get_seller_account().paid_set_off_amount, Amount(1));
}

#[test]
fn typed_document_with_other_content_repeats_no_import() {
    let is_repeat = |body, earlier| {
        Submission::from(Document { number: "1".into(), body })
            .is_repeat_of(&Document { number: "1".into(), body: earlier })
    };
    for is_listed in [false, true] {
        let (amount, issue_date) = (Amount(100), Date(80));
        let imported = DocumentBody::ImportedInvoice {
            amount,
            issue_date,
            due_date: None,
            is_listed,
            open: None,
            exclusion: None,
        };
        let results = [(100, None), (100, Some(80)), (100, Some(445)), (9000, Some(80))].map(|(amount, day)| {
            let invoice = DocumentBody::Invoice { amount: Amount(amount), issue_date: day.map(Date), due_date: None };
            is_repeat(invoice, imported.clone())
        });
        assert_eq!(results, [true, true, false, false]);
    }
    let build_typed = |day, invoice| build_pending(500, day, &[invoice], CreditOrigin::TypedPayment);
    assert_eq!(["1", "2"].map(|invoice| is_repeat(build_typed(101, invoice), build_typed(100, "1"))), [true, false]);
}
