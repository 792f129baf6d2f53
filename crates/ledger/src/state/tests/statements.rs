//! Statements, sources and clearing windows.

use super::*;

fn build_approval(invoice: &str, amount: i64) -> DocumentBody {
    DocumentBody::ApproveIncrease { invoice: invoice.into(), amount: Amount(amount) }
}

#[test]
fn statement_overwrites_what_it_covers_and_confirms_what_it_lists() {
    let mut log = create_books_log();
    log.import_invoice("C", 50, 96, false).unwrap();
    log.import_invoice("D", 30, 99, false).unwrap();
    assert_eq!(log.import_invoice("E", 10, 95, false), Err(Rejection::Covered));
    assert!(log.issue_body(SELLER, build_payment(10, &[], None)).is_err());
    assert_eq!((log.get_debt(), log.list_causes()), ([980, 900], vec![(Cause::Unconfirmed, 80)]));

    let header = StatementHeader { credit: Amount(20), ..build_header(97) };
    log.issue_statement(header, &[("B", 450), ("C", 50), ("unknown", 5)]).unwrap();
    assert_eq!((log.get_debt(), log.list_remainders(["A", "B", "C", "D"])), ([510, 480], [0, 450, 50, 30]));
    for day in [96, 101] {
        assert!(log.issue_statement(build_header(day), &[]).is_err());
    }
    log.set_day(111);
    assert_eq!(log.get_debt(), [510, 480]);
    log.now = log.replay.state.get_expiry_time().unwrap();
    assert_eq!((log.now.get_date(), log.list_causes()), (Date(112), vec![(Cause::Expired, 510)]));
}

#[test]
fn statement_subtracts_exactly_the_set_offs_that_it_lacks() {
    // The books have none, the first or both of two set-offs. In the last case a transfer has paid A as well.
    let cases: [(usize, &[_], _, _); 4] = [
        (0, &[("A", 400), ("B", 500)], 300, 0),
        (1, &[("A", 100), ("B", 500)], 300, 0),
        (2, &[("B", 400)], 300, 0),
        (0, &[("B", 500)], -100, 400),
    ];
    for (booked_count, rows, debt, paid_twice) in cases {
        let (mut log, mut sequences) = (create_books_log(), vec![0]);
        for amount in [300, 200] {
            log.commit_lift(amount);
            log.issue_valid(SELLER, DocumentBody::Finalize);
            sequences.push(log.replay.state.head.entry_count);
        }
        log.commit_lift(100);
        for day in [96, 97] {
            log.issue_statement(
                StatementHeader { set_offs_through: sequences[booked_count], ..build_header(day) },
                rows,
            )
            .unwrap();
            let account = log.replay.state.get_account(SELLER);
            assert_eq!(
                (log.get_debt(), [account.credit, account.paid_set_off_amount]),
                ([debt, debt.max(0)], [Amount(paid_twice); 2])
            );
        }
    }
}

#[test]
fn credit_of_the_books_is_never_set_off() {
    let mut log = create_books_log();
    log.issue_statement(StatementHeader { credit: Amount(70), ..build_header(96) }, &[]).unwrap();
    assert_eq!((log.get_debt()[0], log.replay.state.get_liftable_amount(SELLER)), (-70, Amount::ZERO));
}

#[test]
fn file_through_the_same_day_frees_neither_a_credit_nor_an_omitted_invoice() {
    let mut log = create_books_log();
    log.issue_statement(StatementHeader { credit: Amount(70), ..build_header(96) }, &[("B", 500)]).unwrap();
    log.import_invoice("C", 100, 90, true).unwrap();
    for (day, clearable) in [(96, 430), (97, 600)] {
        log.issue_statement(build_header(day), &[("B", 500), ("C", 100)]).unwrap();
        assert_eq!(log.get_debt(), [600, clearable]);
    }
}

#[test]
fn increase_needs_the_debtor_and_a_later_day_and_never_exceeds_the_invoice() {
    let mut log = create_books_log();
    log.commit_lift(100);
    log.issue_valid(SELLER, DocumentBody::Finalize);
    let build_booked =
        |day, log: &Log| StatementHeader { set_offs_through: log.replay.state.head.entry_count, ..build_header(day) };
    log.issue_statement(build_booked(96, &log), &[("B", 200)]).unwrap();
    for day in [97, 98] {
        log.issue_statement(build_booked(day, &log), &[("A", 400), ("B", 550)]).unwrap();
        assert_eq!((log.get_debt(), log.list_causes()), ([950, 200], vec![(Cause::Increase, 750)]));
    }
    log.issue_valid(BUYER, build_approval("A", 400));
    log.issue_valid(BUYER, build_approval("B", 600));
    assert_eq!(log.get_debt(), [950, 300 + 500]);

    log.issue_statement(build_booked(98, &log), &[("B", 100)]).unwrap();
    log.issue_statement(build_booked(98, &log), &[("B", 150)]).unwrap();
    log.issue_valid(BUYER, build_approval("B", 150));
    assert_eq!(log.list_causes(), [(Cause::Capped, 50)]);
}

#[test]
fn omitting_an_invoice_ends_neither_a_dispute_nor_an_exclusion() {
    let mut log = create_books_log();
    log.issue_document(BUYER, "D", build_hold(400, HoldReason::Dispute, &["A"])).unwrap();
    log.issue_valid(SELLER, DocumentBody::Exclude { invoice: "B".into(), exclusion: Some(Exclusion::Assigned) });
    log.import_invoice("A2", 450, 80, true).unwrap();
    log.issue_statement(build_header(96), &[("A2", 450)]).unwrap();
    assert_eq!((log.get_debt(), log.list_causes()), ([450, 50], vec![(Cause::Held, 400)]));
    for day in [97, 98] {
        log.issue_statement(build_header(day), &[("A", 400), ("B", 500)]).unwrap();
    }
    ["A", "B"].into_iter().for_each(|invoice| log.issue_valid(BUYER, build_approval(invoice, 500)));
    assert_eq!(log.list_causes(), [(Cause::Held, 400), (Cause::Excluded, 500)]);
    log.issue_document(BUYER, "D", DocumentBody::Release(ReleaseTarget::Hold)).unwrap();
    assert_eq!(log.get_debt(), [900, 400]);
}

#[test]
fn announcement_lasts_until_the_source_has_its_money() {
    // The rows of the statements through the days 100 and 105, and the clearable amounts after them.
    let cases: [(&[_], _); 3] =
        [(&[("A", 100), ("B", 500)], [300, 500]), (&[("B", 500)], [200, 500]), (&[("A", 400), ("B", 500)], [600, 600])];
    for (rows, expected) in cases {
        let mut log = create_books_log();
        log.issue_valid(BUYER, build_hold(300, HoldReason::Payment, &["A"]));
        let amounts = [100, 105].map(|day| {
            log.set_day(day);
            log.issue_statement(build_header(day), rows).unwrap();
            log.get_debt()[1]
        });
        assert_eq!(amounts, expected, "{rows:?}");
    }
}

/// The export has the announced transfer of 300, and the lift has cancelled the other 600.
#[test]
fn set_off_pays_the_rest_of_an_invoice_whose_announced_part_is_exported() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, build_hold(300, HoldReason::Payment, &["A"]));
    log.commit_lift(600);
    log.issue_statement(build_header(100), &[("A", 100), ("B", 500)]).unwrap();
    log.issue_valid(SELLER, DocumentBody::Finalize);
    let remainders = log.list_remainders(["A", "B"]);
    assert_eq!(log.get_debt()[0], 0);
    assert_eq!(remainders, [0, 0]);
}

#[test]
fn announcement_may_pay_any_of_its_invoices_or_another_one() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, build_hold(450, HoldReason::Payment, &["A", "B"]));
    assert_eq!(log.list_causes(), [(Cause::Held, 450), (Cause::PendingCredit, 400)]);
    log.set_day(105);
    log.issue_statement(build_header(105), &[("B", 450)]).unwrap();
    assert_eq!(log.get_debt(), [450, 400]);
    log.set_day(106);
    log.issue_statement(StatementHeader { list: ItemList::Payables, ..build_header(106) }, &[("B", 450)]).unwrap();
    assert_eq!(log.get_debt(), [450; 2]);
    log.import_invoice("C", 70, 106, false).unwrap();
    log.issue_valid(BUYER, build_hold(70, HoldReason::Payment, &["C"]));
    assert_eq!(log.get_debt(), [520, 380]);
}

#[test]
fn excess_over_a_limit_waits_outside_the_balance() {
    let mut log = create_books_log();
    log.import_invoice("C", 300, 80, true).unwrap();
    assert_eq!((log.get_debt()[0], log.replay.state.get_account(SELLER).over_limit), (1000, Amount(200)));
    log.issue_statement(build_header(96), &[("A", 350), ("B", 500), ("C", 300)]).unwrap();
    log.commit_lift(1000);
    assert_eq!((log.append_set_off().unwrap().debt_change, log.get_debt()), (Amount(150), [150; 2]));
    log.issue_statement(StatementHeader { credit: Amount(300), ..build_header(97) }, &[]).unwrap();
    assert_eq!((log.get_debt()[0], log.replay.state.get_over_limit_amount(SELLER)), (-1000, Amount(300)));
}

#[test]
fn debtor_and_incomplete_lists_only_lower() {
    let mut log = create_books_log();
    let payables = StatementHeader { list: ItemList::Payables, credit: Amount(10), ..build_header(99) };
    log.issue_statement(payables, &[("A", 250), ("B", 900)]).unwrap();
    log.commit_lift(100);
    log.issue_valid(SELLER, DocumentBody::Finalize);
    let build_cap = |invoice: &str, open| DocumentBody::Cap {
        list: ItemList::Receivables,
        invoice: invoice.into(),
        open,
        day: Date(99),
    };
    log.issue_valid(SELLER, build_cap("A", Amount(300)));
    assert_eq!(log.list_causes(), [(Cause::Capped, 100), (Cause::NotPayable, 50), (Cause::Credit, 10)]);
    for (day, cause) in [(99, Cause::Capped), (100, Cause::NotPayable)] {
        log.issue_statement(build_header(day), &[("A", 400), ("B", 500)]).unwrap();
        assert_eq!((log.get_debt(), log.list_causes()[0].0), ([800, 640], cause));
    }
}

#[test]
fn imported_invoice_is_clearable_only_in_its_window() {
    let mut log = Log::new_version_7();
    log.import_invoice("A", 400, 95, false).unwrap();
    log.issue_invoice(SELLER, "typed", 7).unwrap();
    for (day, causes) in [(94, vec![(Cause::Unconfirmed, 400)]), (97, vec![(Cause::OutsideWindow, 400)]), (98, vec![])]
    {
        log.issue_valid(SELLER, DocumentBody::PostedThrough { day: Date(day), first_day: None });
        assert_eq!(log.list_causes(), causes);
    }
    log.set_day(147);
    log.commit_lift(107);
    log.set_day(148);
    assert_eq!(log.list_causes(), [(Cause::AwaitsSetOff, 300)]);
    log.append_set_off().unwrap();
    assert_eq!((log.list_remainders(["A"]), log.list_causes()), ([300], vec![(Cause::OutsideWindow, 300)]));

    let (list, next_payment_run) = (ItemList::Payables, Some(Date(150)));
    log.issue_statement(StatementHeader { list, next_payment_run, ..build_header(147) }, &[("A", 400), ("typed", 7)])
        .unwrap();
    assert_eq!((log.get_debt(), log.replay.state.get_set_off_time()), ([300; 2], Some(Date(150).get_start())));
}

#[test]
fn early_payments_close_all_windows() {
    let mut log = create_books_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::PaymentRun(false)]));
    for (open, clearable) in [(220, 720), (219, 0)] {
        log.issue_statement(build_header(96), &[("A", open), ("B", 500)]).unwrap();
        assert_eq!(log.get_debt()[1], clearable);
    }
}

#[test]
fn first_statement_subtracts_old_set_offs_and_awaits_the_typed_credits() {
    let mut log = Log { rules: EntryRules::Version3, ..Log::new() };
    log.set_day(90);
    log.issue_invoice(SELLER, "A", 100).unwrap();
    log.issue_invoice(BUYER, "X", 30).unwrap();
    log.commit_lift(20);
    log.set_day(100);
    log.issue_valid(SELLER, build_payment(5, &[], None));
    log.rules = EntryRules::Version7;
    for (day, open, expected) in [(99, 100, [50, 0]), (100, 95, [45, 45])] {
        log.issue_statement(build_header(day), &[("A", open)]).unwrap();
        assert_eq!(log.get_debt(), expected);
    }
}

#[test]
fn large_statement_takes_effect_with_its_last_part_and_repeats_as_a_difference() {
    let mut log = Log::new_version_7();
    Side::ALL.into_iter().for_each(|side| log.issue_valid(side, DocumentBody::Limit(build_terms(100_000, 100_000))));
    let mut rows: Vec<_> =
        (0..3000).map(|index| StatementRow { invoice: format!("INV-{index}"), open: Amount(10) }).collect();
    rows.iter().for_each(|row| _ = log.import_invoice(&row.invoice, 10, 80, true).unwrap());
    for (day, sent_count, expected) in [(95, 3000, 30_000), (96, 1, 29_989)] {
        let (parts, mut logged_count) =
            (Statement::build_documents(&day.to_string(), build_header(day), rows.clone()).unwrap(), 0);
        assert!(log.append_entry(SELLER, Operation::Document(parts[1].clone())).is_err());
        for (index, part) in parts.iter().enumerate() {
            assert!(index == 0 || log.get_debt() == [30_000, 0]);
            let (state, history) = log.replay.split();
            let logged = state.compress_statement(SELLER, part, history);
            let DocumentBody::Statement(content) = &logged.body else { panic!("expected a statement") };
            let forged = Statement { omitted: Some(OmittedRows(vec![0, 1])), rows: Vec::new(), ..**content };
            assert!(log.issue_body(SELLER, DocumentBody::Statement(Box::new(forged))).is_err());
            assert_eq!(part.is_same_import(&logged), Some(true));
            logged_count += content.rows.len();
            log.append_entry(SELLER, Operation::Document(logged)).unwrap();
        }
        assert_eq!((logged_count, log.get_debt()), (sent_count, [expected; 2]));
        rows.pop();
        rows[0].open = Amount(9);
    }
    rows[1].invoice = "inv 00".into();
    assert!(Statement::build_documents("two spellings", build_header(96), rows).is_err());
}

#[test]
fn side_that_has_scanned_too_many_rows_waits_for_the_next_day() {
    let mut log = create_books_log();
    log.replay.state.parties[SELLER].count_scanned_rows(9_999_995, Date(100));
    let results = [100, 100, 101].map(|day| {
        log.set_day(day);
        log.issue_statement(build_header(day), &[("A", 400), ("B", 500)]).is_ok()
    });
    assert_eq!(results, [true, false, true]);
}

#[test]
fn opposite_credits_cancel_only_by_a_set_off_that_a_later_statement_can_subtract() {
    let mut log = Log::new_version_7();
    log.issue_valid(BUYER, DocumentBody::PostedThrough { day: Date(99), first_day: None });
    log.issue_valid(BUYER, build_payment(70, &[], None));
    log.issue_valid(SELLER, build_payment(100, &[], None));
    assert_eq!(Side::ALL.map(|side| log.replay.state.get_account(side).credit.0), [100, 70]);
    log.append_set_off().unwrap();
    assert_eq!(log.replay.state.get_account(SELLER).credit, Amount(30));
    // Books that lack the set-off and have allocated the credit show no item that the set-off could raise.
    assert!(log.issue_statement(StatementHeader { credit: Amount(69), ..build_header(100) }, &[]).is_err());
    log.issue_statement(StatementHeader { credit: Amount(100), ..build_header(100) }, &[]).unwrap();
    assert_eq!(log.get_debt(), [-30, 0]);
}

#[test]
fn withdrawn_credit_counts_against_the_daily_approval_limit() {
    for (approval_limit, clearable) in [(450, 900), (449, 450)] {
        let mut log = create_books_log();
        log.set_day(101);
        log.issue_valid(BUYER, DocumentBody::Limit(build_terms(1000, approval_limit)));
        for (day, credit) in [(96, 450), (97, 0), (98, 0)] {
            let header = StatementHeader { credit: Amount(credit), ..build_header(day) };
            log.issue_statement(header, &[("A", 400), ("B", 500)]).unwrap();
        }
        assert_eq!(
            (log.get_debt(), log.replay.state.get_account(SELLER).increase_amount.0),
            ([900, clearable], 900 - clearable)
        );
        log.issue_valid(BUYER, build_approval("A", 400));
        log.issue_valid(BUYER, build_approval("B", 500));
        assert_eq!(log.get_debt(), [900; 2]);
    }
}
