//! Provisional lifts, restores and the explicit set-off.

use super::*;
use crate::Direction::{Cancel, Restore};

/// Returns a log with the invoices A of 400 and B of 500, of which a lift has provisionally cancelled 600.
fn create_log() -> Log {
    let mut log = Log::new_version_7();
    log.issue_invoice(SELLER, "A", 400).unwrap();
    log.issue_invoice(SELLER, "B", 500).unwrap();
    log.commit_lift(600);
    log
}

/// Returns the buyer's provisional amount, and what it may restore now.
fn get_provisional(log: &Log) -> [i64; 2] {
    let state = &log.replay.state;
    [state.get_provisional_amount(BUYER).0, state.get_lift_capacity(BUYER, log.now).restore.0]
}

/// Returns the lowest and the highest debt of the buyer that new lifts can cause.
fn get_lift_range(log: &Log) -> [i64; 2] {
    let [decrease, increase] = [SELLER, BUYER].map(|side| log.replay.state.get_lift_capacity(side, log.now));
    let debt = log.replay.state.get_debt(BUYER);
    [(debt - decrease.cancel - decrease.restore).0, (debt + increase.cancel + increase.restore).0]
}

#[test]
fn lift_names_no_invoice_until_its_cut_off() {
    let mut log = create_log();
    assert_eq!(
        (log.get_debt(), get_provisional(&log), log.list_remainders(["A", "B"])),
        ([300; 2], [600; 2], [400, 500])
    );
    assert_eq!(get_lift_range(&log), [0, 900]);
    assert!(log.reserve_lift(SELLER, 1, Restore, 1).is_err() && log.reserve_lift(BUYER, 1, Restore, 601).is_err());
    log.reserve_lift(BUYER, 1, Restore, 150).unwrap();
    assert!(log.settle_lift(1, true).is_provisional);
    assert_eq!((log.append_set_off(), log.get_debt()), (Err(Rejection::NoEffect), [450; 2]));

    log.now = log.replay.state.get_set_off_time().unwrap();
    assert_eq!((log.now, get_provisional(&log)), (Date(101).get_start(), [450, 0]));
    log.append_set_off().unwrap();
    assert_eq!((log.get_debt(), get_provisional(&log), log.list_remainders(["A", "B"])), ([450; 2], [0; 2], [0, 450]));
    assert_eq!((log.replay.state.booked_at.get_date(), log.replay.state.get_set_off_time()), (Date(101), None));
}

#[test]
fn restore_takes_the_oldest_part_and_an_abort_returns_it_to_its_own_cut_off() {
    for (is_committed, expected) in [(true, [[50, 50], [0, 0]]), (false, [[100, 100], [0, 0]])] {
        let mut log = create_log();
        log.now = Date(101).get_start().shift(-DAY / 48);
        log.commit_lift(100);
        log.reserve_lift(BUYER, 1, Restore, 650).unwrap();
        log.set_day(101);
        log.append_set_off().unwrap();
        assert_eq!((get_provisional(&log), log.list_remainders(["A"])), ([700, 50], [400]));
        log.settle_lift(1, is_committed);
        assert_eq!(log.append_set_off().is_ok(), !is_committed);
        let first = get_provisional(&log);
        log.set_day(102);
        log.append_set_off().unwrap();
        assert_eq!([first, get_provisional(&log)], expected);
    }
}

#[test]
fn restore_and_invoices_stay_within_the_limit_for_every_outcome() {
    let mut log = create_log();
    log.issue_invoice(SELLER, "C", 300).unwrap();
    assert_eq!(get_provisional(&log), [600, 400]);
    log.reserve_lift(BUYER, 1, Restore, 350).unwrap();
    assert_eq!(log.issue_invoice(SELLER, "D", 51), Err(Rejection::Blocked));
    log.issue_invoice(SELLER, "D", 50).unwrap();
    log.issue_valid(SELLER, DocumentBody::Limit(build_terms(10, 0)));
    log.issue_valid(SELLER, DocumentBody::Close);
    assert_eq!(log.settle_lift(1, true).debt_change, Amount(350));
    assert_eq!((log.get_debt()[0], get_provisional(&log)), (1000, [250, 0]));
}

#[test]
fn announcement_finalizes_only_if_it_is_saved() {
    let mut log = create_log();
    let announce = |amount, invoice| build_hold(amount, HoldReason::Payment, &[invoice]);
    assert!(matches!(log.issue_body(BUYER, announce(400, "A")), Err(Rejection::Invalid(_))));
    let (state, history) = log.replay.split();
    assert_eq!(state.get_holdable_amount(BUYER, HoldReason::Payment, &[], history), Amount(300));

    log.reserve_lift(BUYER, 1, Restore, 100).unwrap();
    assert_eq!(log.issue_body(BUYER, announce(301, "B")), Err(Rejection::Blocked));
    log.issue_valid(BUYER, announce(300, "B"));
    assert_eq!(
        (log.get_debt(), get_provisional(&log), log.list_remainders(["A", "B"])),
        ([300, 0], [100, 0], [0, 400])
    );
}

#[test]
fn credits_and_disputes_apply_first_and_what_they_uncover_becomes_credit() {
    let dispute = build_hold(400, HoldReason::Dispute, &["A"]);
    for (issuer, body, remainder, paid) in
        [(SELLER, build_payment(400, &["A"], None), 0, 100), (BUYER, dispute, 400, 0)]
    {
        let mut log = create_log();
        log.issue_valid(issuer, body);
        assert_eq!((log.get_debt()[1], get_lift_range(&log)[1]), (0, 500 + remainder));
        log.issue_valid(BUYER, DocumentBody::Finalize);
        let account = log.replay.state.get_account(SELLER);
        assert_eq!(log.list_remainders(["A", "B"]), [remainder, 0]);
        assert_eq!([account.credit, account.set_off_amount, account.paid_set_off_amount], [100, 600, paid].map(Amount));
    }
}

#[test]
fn lift_cannot_be_undone_while_no_clearable_debt_covers_the_provisional_amount() {
    let (dispute, payment) = (build_hold(400, HoldReason::Dispute, &["A"]), |amount| build_payment(amount, &[], None));
    for (issuer, body, expected) in
        [(SELLER, payment(300), true), (SELLER, payment(301), false), (BUYER, dispute, false)]
    {
        let mut log = create_log();
        log.issue_valid(issuer, body);
        assert_eq!(log.replay.state.can_undo_lifts(log.now), expected);
        // A restore can be undone if it becomes debt that a lift may cancel.
        log.reserve_lift(BUYER, 1, Restore, 100).unwrap();
        let before = log.replay.state.get_lift_capacity(SELLER, log.now).cancel;
        log.settle_lift(1, true);
        assert_eq!(log.replay.state.get_lift_capacity(SELLER, log.now).cancel == before + Amount(100), expected);
    }
}

#[test]
fn cancel_of_an_overpayment_takes_back_the_provisional_amount() {
    let mut log = create_log();
    log.issue_valid(SELLER, build_payment(500, &[], None));
    assert_eq!(
        log.replay.state.get_lift_capacity(BUYER, log.now),
        LiftCapacity { cancel: Amount(200), restore: Amount(400) }
    );
    log.reserve_lift(BUYER, 1, Cancel, 200).unwrap();
    log.settle_lift(1, true);
    assert_eq!((get_provisional(&log), log.replay.state.get_provisional_amount(SELLER)), ([400; 2], Amount::ZERO));
}

#[test]
fn bilateral_set_off_needs_the_follower_and_takes_only_what_lifts_leave() {
    let mut log = create_log();
    log.reserve_lift(SELLER, 1, Cancel, 100).unwrap();
    let through_sequence = log.replay.state.head.entry_count;
    log.issue_invoice(BUYER, "X", 700).unwrap();
    assert_eq!(log.replay.state.get_bilateral_amount(log.now), Amount(200));
    assert!(log.append_entry(SELLER, Operation::SetOff { through_sequence: through_sequence + 1 }).is_err());
    log.append_entry(BUYER, Operation::SetOff { through_sequence }).unwrap();
    assert_eq!(log.list_remainders(["A", "B"]), [400, 500]);
    log.append_set_off().unwrap();
    assert_eq!((log.list_remainders(["A", "B"]), log.replay.state.get_claims(BUYER)), ([200, 500], Amount(500)));
}

#[test]
fn without_corrections_lifts_are_final_at_once() {
    let mut log = create_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::Corrections(false)]));
    assert_eq!(get_provisional(&log), [600, 0]);
    log.append_set_off().unwrap();
    log.reserve_lift(SELLER, 1, Cancel, 200).unwrap();
    assert_eq!(log.issue_body(BUYER, build_hold(101, HoldReason::Dispute, &["B"])), Err(Rejection::Blocked));
    assert!(!log.settle_lift(1, true).is_provisional);
    assert_eq!((get_provisional(&log), log.list_remainders(["A", "B"])), ([0; 2], [0, 100]));
}

#[test]
fn without_corrections_a_dispute_finalizes_because_it_would_delay_the_due_set_off() {
    let mut log = create_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::Corrections(false)]));
    log.issue_valid(BUYER, build_hold(500, HoldReason::Dispute, &["B"]));
    assert_eq!((log.get_debt(), get_provisional(&log), log.list_remainders(["A", "B"])), ([300, 0], [0; 2], [0, 300]));
}

#[test]
fn unlocked_restore_delays_no_cut_off_and_keeps_its_part_of_the_limit() {
    let mut log = create_log();
    log.reserve_lift(BUYER, 1, Restore, 600).unwrap();
    log.append_entry(SELLER, Operation::Unlock(Secret([1; 32]).get_lift_id())).unwrap();
    log.issue_valid(BUYER, build_hold(300, HoldReason::Payment, &["B"]));
    assert_eq!((get_provisional(&log), log.list_remainders(["A", "B"])), ([0; 2], [0, 300]));
    assert_eq!(log.issue_invoice(SELLER, "C", 101), Err(Rejection::Blocked));
    log.import_invoice("C", 150, 90, true).unwrap();
    log.settle_lift(1, true);
    assert_eq!((log.get_debt()[0], log.replay.state.get_over_limit_amount(BUYER)), (1000, Amount(50)));
}

#[test]
fn unlocked_cancel_delays_no_document_and_commits_within_the_limit() {
    let mut log = create_log();
    log.reserve_lift(SELLER, 1, Cancel, 300).unwrap();
    assert_eq!(log.issue_invoice(BUYER, "X", 1200), Err(Rejection::Blocked));
    let unlock = Operation::Unlock(Secret([1; 32]).get_lift_id());
    assert!(log.append_entry(BUYER, unlock.clone()).is_err());
    log.append_entry(SELLER, unlock).unwrap();
    assert_eq!(log.get_debt(), [300; 2]);
    log.issue_invoice(BUYER, "X", 1200).unwrap();
    log.settle_lift(1, true);
    assert_eq!((log.get_debt()[0], log.replay.state.get_over_limit_amount(SELLER)), (-1000, Amount(200)));
    assert_eq!(log.issue_invoice(SELLER, "C", 500).unwrap().debt_change, Amount(300));
    assert_eq!(log.replay.state.get_over_limit_amount(SELLER), Amount::ZERO);
}

#[test]
fn unlocked_cancel_is_the_cause_of_what_its_part_of_the_limit_excludes() {
    let mut log = create_log();
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::GrantedLimit(Amount(0))]));
    log.reserve_lift(SELLER, 1, Cancel, 200).unwrap();
    log.append_entry(SELLER, Operation::Unlock(Secret([1; 32]).get_lift_id())).unwrap();
    assert_eq!((log.get_debt(), log.list_causes()), ([300, 100], vec![(Cause::Reserved, 200)]));
}

#[test]
fn log_never_returns_to_earlier_rules_and_finishes_their_lifts() {
    let mut log = Log { rules: EntryRules::Version4 { is_set_off_deferred: true }, ..Log::new() };
    log.issue_invoice(SELLER, "A", 80).unwrap();
    log.reserve_lift(SELLER, 1, Cancel, 30).unwrap();
    log.issue_invoice(BUYER, "X", 20).unwrap();
    assert!(log.append_set_off().is_err() && log.issue_body(SELLER, DocumentBody::Finalize).is_err());
    log.rules = EntryRules::Version7;
    log.append_set_off().unwrap();
    log.settle_lift(1, true);
    assert_eq!((get_provisional(&log), log.list_remainders(["A"])), ([30; 2], [60]));
    log.rules = EntryRules::VERSION_4;
    assert!(log.issue_invoice(SELLER, "B", 1).is_err());
}
