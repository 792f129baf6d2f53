//! The rules for entries. The seller is the creditor.

mod holds;
mod set_off_terms;
mod upgrade;
mod version_4;

use crate::*;

const SELLER: Side = Side::Sequencer;
const BUYER: Side = Side::Follower;
const SECRET: Secret = Secret([7; 32]);
const DAY: i64 = 86_400_000_000;

/// A log whose two sides are open with limits of 100. It starts under the rules of version 3.
struct Log {
    replay: Replay,
    now: Time,
    rules: EntryRules,
}

fn build_terms(limit: i64, daily_approval_limit: i64) -> Terms {
    Terms {
        granted_limit: Amount(limit),
        accepted_limit: Amount(limit),
        daily_approval_limit: Some(Amount(daily_approval_limit)),
    }
}

fn build_open(currency: &str) -> DocumentBody {
    let profile = Profile { name: "Firm".into(), currency: currency.into(), ..Profile::default() };
    DocumentBody::build_opening(profile, build_terms(100, 1000))
}

fn list_numbers(numbers: &[&str]) -> Vec<String> {
    numbers.iter().map(|&number| number.into()).collect()
}

fn build_hold(amount: i64, reason: HoldReason, invoices: &[&str]) -> DocumentBody {
    DocumentBody::Hold { amount: Amount(amount), reason, invoices: list_numbers(invoices) }
}

fn build_credit_note(amount: i64, invoice: Option<&str>) -> DocumentBody {
    DocumentBody::CreditNote { amount: Amount(amount), invoice: invoice.map(Into::into), issue_date: None }
}

fn build_payment(amount: i64, invoices: &[&str], announcement: Option<&str>) -> DocumentBody {
    let announcement = announcement.map(Into::into);
    DocumentBody::Payment { amount: Amount(amount), invoices: list_numbers(invoices), announcement }
}

impl Log {
    fn new() -> Self {
        Self::from_opening(&build_open("EUR"))
    }

    fn from_opening(opening: &DocumentBody) -> Self {
        let mut log = Self { replay: Replay::new(TrustlineId([0; 16])), now: Time(0), rules: EntryRules::Version3 };
        for side in Side::ALL {
            log.issue_document(side, "open", opening.clone()).unwrap();
        }
        log
    }

    /// Applies an operation, and checks that a rejection leaves the state unchanged.
    fn append_entry(&mut self, author: Side, operation: Operation) -> Result<Applied, Rejection> {
        let origin = match author {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => {
                Origin::Follower { nonce: self.replay.state.follower_nonce + 1, authenticator: Authenticator([0; 16]) }
            }
        };
        let before = self.replay.state.clone();
        let result = self.replay.apply(&Entry { booked_at: self.now, origin, rules: self.rules, operation });
        assert_eq!(result.is_err(), self.replay.state == before);
        result
    }

    fn issue_document(&mut self, issuer: Side, number: &str, body: DocumentBody) -> Result<Applied, Rejection> {
        self.append_entry(issuer, Operation::Document(Document { number: number.into(), body }))
    }

    /// Returns the buyer's debt, the held part of it, and the part that a lift may reserve.
    fn get_amounts(&self) -> [i64; 3] {
        let state = &self.replay.state;
        [state.get_debt(BUYER), state.get_held_amount(BUYER), state.get_liftable_amount(BUYER)].map(|amount| amount.0)
    }

    fn issue_invoice(&mut self, issuer: Side, number: &str, amount: i64) -> Result<Applied, Rejection> {
        self.issue_document(
            issuer,
            number,
            DocumentBody::Invoice { amount: Amount(amount), issue_date: None, due_date: None },
        )
    }

    fn reserve_debt(&mut self, amount: i64) -> Result<Applied, Rejection> {
        let reserve = Reserve::new(SECRET.get_lift_id(), Amount(amount), 0, 3);
        self.append_entry(SELLER, Operation::Reserve(reserve))
    }

    fn settle_reservation(&mut self, outcome: Outcome, follower_verdict: Verdict) -> Result<Applied, Rejection> {
        let settle =
            Settle { lift_id: SECRET.get_lift_id(), outcome, follower_verdict, consent: Authenticator([0; 16]) };
        self.append_entry(SELLER, Operation::Settle(settle))
    }
}

#[test]
fn tells_a_repeat_from_a_conflict() {
    let mut log = Log::new();
    log.issue_invoice(SELLER, "1", 10).unwrap();
    assert_eq!(log.issue_invoice(SELLER, "1", 10), Err(Rejection::Duplicate));
    assert_eq!(log.issue_invoice(SELLER, "1", 11), Err(Rejection::Conflict));
    log.issue_invoice(BUYER, "1", 4).unwrap();
    assert_eq!(log.replay.state.get_debt(BUYER), Amount(6));
}

#[test]
fn lowered_limit_stops_new_debt_but_not_repayment() {
    let mut log = Log::new();
    log.issue_invoice(SELLER, "1", 100).unwrap();
    log.issue_document(BUYER, "limit", DocumentBody::Limit(build_terms(20, 1000))).unwrap();
    let expected = Rejection::OverLimit { debtor: BUYER, limit: Amount(20), exposure: Amount(101) };
    assert_eq!(log.issue_invoice(SELLER, "2", 1), Err(expected));
    log.issue_invoice(BUYER, "3", 30).unwrap();
}

#[test]
fn invoice_waits_while_its_validity_depends_on_a_reservation() {
    let mut log = Log::new();
    log.issue_invoice(SELLER, "1", 80).unwrap();
    log.reserve_debt(80).unwrap();
    assert_eq!(log.issue_invoice(SELLER, "2", 30), Err(Rejection::Blocked));
    assert_eq!(log.issue_invoice(BUYER, "3", 101), Err(Rejection::Blocked));
    log.settle_reservation(Outcome::Committed(SECRET), Verdict::Abort).unwrap();
    assert!(matches!(log.issue_invoice(BUYER, "3", 101), Err(Rejection::OverLimit { .. })));
    log.issue_invoice(SELLER, "2", 30).unwrap();
}

#[test]
fn commit_needs_the_secret_and_no_punctual_abort() {
    let mut log = Log::new();
    log.issue_invoice(SELLER, "1", 50).unwrap();
    log.reserve_debt(50).unwrap();
    assert!(log.settle_reservation(Outcome::Committed(Secret([8; 32])), Verdict::Abort).is_err());
    assert!(log.settle_reservation(Outcome::Committed(SECRET), Verdict::FinalAbort).is_err());
    log.settle_reservation(Outcome::Aborted, Verdict::FinalAbort).unwrap();
    assert_eq!(log.replay.state.get_liftable_amount(BUYER), Amount(50));
}

#[test]
fn announced_payment_is_held_until_one_confirmation() {
    let mut log = Log::new();
    log.issue_invoice(SELLER, "1", 50).unwrap();
    let hold = build_hold(30, HoldReason::Payment, &["1"]);
    log.issue_document(BUYER, "transfer", hold).unwrap();
    assert!(log.reserve_debt(21).is_err());
    let payment = build_payment(30, &[], Some("transfer"));
    log.issue_document(SELLER, "receipt", payment.clone()).unwrap();
    assert!(log.issue_document(SELLER, "second receipt", payment).is_err());
    assert!(log.issue_document(BUYER, "transfer", DocumentBody::Release(ReleaseTarget::Hold)).is_err());
    assert_eq!(
        (log.replay.state.get_debt(BUYER), log.replay.state.get_liftable_amount(BUYER)),
        (Amount(20), Amount(20))
    );
}

#[test]
fn invoice_beyond_the_daily_approval_limit_is_held_until_approved() {
    let mut log = Log::new();
    log.issue_document(BUYER, "limit", DocumentBody::Limit(build_terms(100, 25))).unwrap();
    assert!(!log.issue_invoice(SELLER, "1", 20).unwrap().is_held);
    assert!(log.issue_invoice(SELLER, "2", 20).unwrap().is_held);
    log.now = Time(DAY);
    assert!(!log.issue_invoice(SELLER, "3", 20).unwrap().is_held);
    assert_eq!(log.replay.state.get_liftable_amount(BUYER), Amount(40));
    assert!(log.issue_document(BUYER, "1", DocumentBody::Release(ReleaseTarget::Invoice)).is_err());
    log.issue_document(BUYER, "2", DocumentBody::Release(ReleaseTarget::Invoice)).unwrap();
    assert_eq!(log.replay.state.get_liftable_amount(BUYER), Amount(60));
}

#[test]
fn closed_trustline_takes_no_invoice_until_reopened_in_its_currency() {
    let mut log = Log::new();
    log.issue_document(BUYER, "close", DocumentBody::Close).unwrap();
    assert_eq!(log.issue_invoice(SELLER, "1", 10), Err(Rejection::NotOpen));
    assert!(log.issue_document(BUYER, "reopen", build_open("USD")).is_err());
    log.issue_document(BUYER, "reopen", build_open("EUR")).unwrap();
    log.issue_invoice(SELLER, "1", 10).unwrap();
}
