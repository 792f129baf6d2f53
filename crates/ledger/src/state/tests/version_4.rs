//! A credit lowers only the holds that are about its own money, and a set-off takes no reserved or awaited debt.
//!
//! Each case also pins the result of version 3, which the entries of earlier releases keep.

use super::*;
use crate::HoldReason::{Dispute, Payment, Receivable, Unreconciled};

const RELEASE: DocumentBody = DocumentBody::Release(ReleaseTarget::Hold);
const DEFERRED: EntryRules = EntryRules::Version4 { is_set_off_deferred: true };

fn build_transfer(amount: i64, invoices: &[&str], announcement: Option<&str>) -> DocumentBody {
    let (invoices, announcement) = (list_numbers(invoices), announcement.map(Into::into));
    DocumentBody::Transfer { amount: Amount(amount), invoices, announcement, value_date: None }
}

/// Returns a log with the invoice "A" of 100.
fn create_log(rules: EntryRules) -> Log {
    let mut log = Log { rules, ..Log::new() };
    log.issue_invoice(SELLER, "A", 100).unwrap();
    log
}

fn get_claims(log: &Log) -> [i64; 2] {
    [SELLER, BUYER].map(|creditor| log.replay.state.get_claims(creditor).0)
}

#[test]
fn unannounced_payment_leaves_the_dispute_and_the_announcement() {
    for (rules, expected) in [(EntryRules::Version3, [0, 0]), (EntryRules::VERSION_4, [30, 30])] {
        let held_amounts = ["T", "D"].map(|released| {
            let mut log = create_log(rules);
            log.issue_document(BUYER, "D", build_hold(30, Dispute, &["A"])).unwrap();
            log.issue_document(BUYER, "T", build_hold(70, Payment, &["A"])).unwrap();
            log.issue_document(SELLER, "P", build_transfer(70, &["A"], None)).unwrap();
            log.issue_document(BUYER, released, RELEASE).map_or(0, |_| log.get_amounts()[1])
        });
        assert_eq!(held_amounts, expected, "{rules:?}");
    }
}

#[test]
fn credit_without_invoices_leaves_every_hold() {
    for credit in [build_transfer(60, &[], None), build_credit_note(60, None)] {
        for (rules, expected) in [(EntryRules::Version3, [40, 40, 0]), (EntryRules::VERSION_4, [40, 100, 0])] {
            let mut log = create_log(rules);
            log.issue_document(BUYER, "T1", build_hold(40, Payment, &["A"])).unwrap();
            log.issue_document(BUYER, "T2", build_hold(60, Payment, &["A"])).unwrap();
            log.issue_document(SELLER, "P", credit.clone()).unwrap();
            assert_eq!(log.get_amounts(), expected, "{rules:?}");
        }
    }
}

#[test]
fn credit_on_account_pays_the_announcement_that_is_acknowledged() {
    let mut log = create_log(EntryRules::VERSION_4);
    log.issue_document(BUYER, "T1", build_hold(40, Payment, &["A"])).unwrap();
    log.issue_document(BUYER, "T2", build_hold(60, Payment, &["A"])).unwrap();
    log.issue_document(SELLER, "P", build_transfer(60, &[], None)).unwrap();
    let acknowledgement = DocumentBody::Acknowledgement { announcement: "T2".into(), payment: "P".into() };
    log.issue_document(SELLER, "R", acknowledgement).unwrap();
    assert_eq!((log.get_amounts(), get_claims(&log)), ([40, 40, 0], [40, 0]));
}

#[test]
fn credit_without_invoices_pays_an_unapproved_invoice() {
    let mut log = Log { rules: EntryRules::VERSION_4, ..Log::new() };
    log.issue_document(BUYER, "limit", DocumentBody::Limit(build_terms(100, 25))).unwrap();
    assert!(log.issue_invoice(SELLER, "A", 40).unwrap().is_held);
    log.issue_document(BUYER, "D", build_hold(10, Dispute, &["A"])).unwrap();
    log.issue_document(SELLER, "P", build_transfer(35, &[], None)).unwrap();
    assert_eq!((log.get_amounts(), get_claims(&log)), ([5, 10, 0], [10, 5]));
}

#[test]
fn payment_leaves_the_hold_of_the_creditor() {
    for announcement in [Some("T"), None] {
        for (rules, expected) in [(EntryRules::Version3, [20, 0, 20]), (EntryRules::VERSION_4, [20, 20, 0])] {
            let mut log = create_log(rules);
            log.issue_document(SELLER, "H", build_hold(20, Receivable, &["A"])).unwrap();
            if let Some(number) = announcement {
                log.issue_document(BUYER, number, build_hold(80, Payment, &["A"])).unwrap();
            }
            log.issue_document(SELLER, "P", build_transfer(80, &["A"], announcement)).unwrap();
            assert_eq!(log.get_amounts(), expected, "{rules:?} {announcement:?}");
        }
    }
}

#[test]
fn credit_note_ends_its_amount_of_the_disputes_once() {
    for (rules, expected) in [(EntryRules::Version3, [65, 0, 65]), (EntryRules::VERSION_4, [65, 15, 50])] {
        let mut log = create_log(rules);
        log.issue_document(SELLER, "H", build_hold(20, Receivable, &["A"])).unwrap();
        log.issue_document(BUYER, "D", build_hold(30, Dispute, &["A"])).unwrap();
        log.issue_document(SELLER, "C", build_credit_note(35, Some("A"))).unwrap();
        assert_eq!(log.get_amounts(), expected, "{rules:?}");
    }
}

#[test]
fn unreconciled_hold_overlaps_the_others_and_no_credit_lowers_it() {
    let mut log = create_log(EntryRules::Version3);
    assert!(log.issue_document(SELLER, "U1", build_hold(90, Unreconciled, &["A"])).is_err());
    log.rules = EntryRules::VERSION_4;
    log.issue_document(SELLER, "U1", build_hold(90, Unreconciled, &["A"])).unwrap();
    log.issue_document(SELLER, "U2", build_hold(40, Unreconciled, &["A"])).unwrap();
    log.issue_document(SELLER, "U1", RELEASE).unwrap();
    log.issue_document(SELLER, "C", build_credit_note(10, Some("A"))).unwrap();
    log.issue_document(SELLER, "P", build_transfer(20, &["A"], None)).unwrap();
    assert_eq!(log.get_amounts(), [70, 40, 30]);
    log.issue_document(SELLER, "H", build_hold(60, Receivable, &["A"])).unwrap();
    log.issue_document(SELLER, "U2", RELEASE).unwrap();
    assert_eq!(log.get_amounts(), [70, 60, 10]);
}

#[test]
fn bilateral_set_off_waits_for_the_reservation_whose_debt_it_needs() {
    for (rules, amount, expected_claims) in [
        (EntryRules::Version3, 50, [50, 0]),
        (EntryRules::VERSION_4, 50, [100, 50]),
        (EntryRules::VERSION_4, 40, [60, 0]),
    ] {
        for (outcome, expected_debt) in [(Outcome::Committed(SECRET), 40 - amount), (Outcome::Aborted, 100 - amount)] {
            let mut log = create_log(rules);
            log.reserve_debt(60).unwrap();
            log.issue_invoice(BUYER, "X", amount).unwrap();
            assert_eq!((get_claims(&log), log.replay.state.get_next_maturity()), (expected_claims, None));
            log.settle_reservation(outcome, Verdict::Abort).unwrap();
            assert_eq!(get_claims(&log), [expected_debt.max(0), (-expected_debt).max(0)]);
        }
    }
}

#[test]
fn deferred_set_off_is_due_at_once_and_spares_a_later_hold() {
    for (held_amount, expected_claims) in [(None, [70, 0]), (Some(90), [90, 20])] {
        let mut log = create_log(DEFERRED);
        assert_eq!(log.replay.state.get_next_maturity(), None);
        log.issue_invoice(BUYER, "X", 30).unwrap();
        if let Some(amount) = held_amount {
            log.issue_document(BUYER, "D", build_hold(amount, Dispute, &["A"])).unwrap();
        }
        assert_eq!((get_claims(&log), log.replay.state.get_next_maturity()), ([100, 30], Some(log.now)));
        log.rules = EntryRules::VERSION_4;
        log.append_entry(SELLER, Operation::Mature).unwrap();
        assert_eq!((get_claims(&log), log.replay.state.get_next_maturity()), (expected_claims, None));
    }
}

#[test]
fn hold_on_an_immature_invoice_waits_only_if_the_mature_ones_do_not_cover_the_reservations() {
    for (rules, reserved_date, is_blocked) in
        [(EntryRules::Version3, 0, true), (EntryRules::VERSION_4, 0, false), (EntryRules::VERSION_4, 9, true)]
    {
        let mut log = Log { rules, ..Log::new() };
        for (number, date) in [("A", reserved_date), ("B", 5)] {
            let invoice = DocumentBody::Invoice { amount: Amount(50), issue_date: None, due_date: Some(Date(date)) };
            log.issue_document(SELLER, number, invoice).unwrap();
        }
        log.reserve_debt(if reserved_date == 0 { 50 } else { 60 }).unwrap();
        log.issue_document(BUYER, "terms", DocumentBody::Amend(vec![Setting::AfterDueDate(true)])).unwrap();
        let result = log.issue_document(BUYER, "T", build_hold(50, Payment, &["B"]));
        assert_eq!(result.err(), is_blocked.then_some(Rejection::Blocked), "{rules:?} {reserved_date}");
    }
}
