//! The rules for entries. The seller is the creditor.

mod holds;
mod pending_credits;
mod properties;
mod provisional;
mod set_off_terms;
mod statements;
mod upgrade;
mod version_11;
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

fn build_origin(author: Side, state: &TrustlineState) -> Origin {
    match author {
        Side::Sequencer => Origin::Sequencer,
        Side::Follower => Origin::Follower { nonce: state.follower_nonce + 1, authenticator: Authenticator([0; 16]) },
    }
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
        let origin = build_origin(author, &self.replay.state);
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

/// The helpers for ledger version 7. Each document gets a new number unless it is given one.
impl Log {
    /// Returns a log on day 100, with limits of 1,000 and no daily approval limit.
    fn new_version_7() -> Self {
        Self::with_rules(EntryRules::LATEST)
    }

    fn with_rules(rules: EntryRules) -> Self {
        let mut log = Self { rules, ..Self::new() };
        log.set_day(100);
        Side::ALL.into_iter().for_each(|side| log.issue_valid(side, DocumentBody::Limit(build_terms(1000, 100_000))));
        log
    }

    /// Moves the clock to noon of `day`.
    fn set_day(&mut self, day: i32) {
        self.now = Date(day).get_start().shift(DAY / 2);
    }

    fn issue_body(&mut self, issuer: Side, body: DocumentBody) -> Result<Applied, Rejection> {
        self.issue_document(issuer, &format!("#{}", self.replay.state.head.entry_count), body)
    }

    #[track_caller]
    fn issue_valid(&mut self, issuer: Side, body: DocumentBody) {
        self.issue_body(issuer, body).unwrap();
    }

    /// Imports an invoice of the seller that is due 60 days after `day`.
    fn import_invoice(&mut self, number: &str, amount: i64, day: i32, is_listed: bool) -> Result<Applied, Rejection> {
        let (amount, issue_date, due_date) = (Amount(amount), Date(day), Some(Date(day + 60)));
        let body =
            DocumentBody::ImportedInvoice { amount, issue_date, due_date, is_listed, open: None, exclusion: None };
        self.issue_document(SELLER, number, body)
    }

    /// Issues all parts of a statement of the seller's account, as differences.
    fn issue_statement(&mut self, header: StatementHeader, rows: &[(&str, i64)]) -> Result<(), Rejection> {
        let issuer = header.list.get_creditor(SELLER);
        let rows = rows.iter().map(|&(invoice, open)| StatementRow { invoice: invoice.into(), open: Amount(open) });
        for part in Statement::build_documents(&self.replay.state.head.entry_count.to_string(), header, rows.collect())?
        {
            let (state, history) = self.replay.split();
            let document = state.compress_statement(issuer, &part, history);
            self.append_entry(issuer, Operation::Document(document))?;
        }
        Ok(())
    }

    fn reserve_lift(
        &mut self,
        upstream: Side,
        id: u8,
        direction: Direction,
        amount: i64,
    ) -> Result<Applied, Rejection> {
        let reserve = Reserve { direction, ..Reserve::new(Secret([id; 32]).get_lift_id(), Amount(amount), 0, 3) };
        self.append_entry(upstream, Operation::Reserve(reserve))
    }

    fn settle_lift(&mut self, id: u8, is_committed: bool) -> Applied {
        self.append_entry(SELLER, build_settle(id, is_committed)).unwrap()
    }

    /// Commits a lift of the buyer's debt.
    #[track_caller]
    fn commit_lift(&mut self, amount: i64) {
        self.reserve_lift(SELLER, 0, Direction::Cancel, amount).unwrap();
        self.settle_lift(0, true);
    }

    fn append_set_off(&mut self) -> Result<Applied, Rejection> {
        self.append_entry(BUYER, Operation::SetOff { through_sequence: self.replay.state.head.entry_count })
    }

    /// Returns the buyer's debt, and the part that a lift may cancel now.
    fn get_debt(&self) -> [i64; 2] {
        let state = &self.replay.state;
        [state.get_debt(BUYER).0, state.get_lift_capacity(SELLER, self.now).cancel.0]
    }

    fn list_causes(&self) -> Vec<(Cause, i64)> {
        let causes = self.replay.state.explain_debt(BUYER, self.now).causes;
        causes.into_iter().map(|(cause, amount)| (cause, amount.0)).collect()
    }

    fn list_remainders<const N: usize>(&mut self, numbers: [&str; N]) -> [i64; N] {
        let (state, history) = self.replay.split();
        numbers.map(|number| state.find_invoice(SELLER, number, history).map_or(0, |item| item.remainder.0))
    }
}

fn build_settle(id: u8, is_committed: bool) -> Operation {
    let (secret, follower_verdict, consent) = (Secret([id; 32]), Verdict::Abort, Authenticator([0; 16]));
    let outcome = if is_committed { Outcome::Committed(secret) } else { Outcome::Aborted };
    Operation::Settle(Settle { lift_id: secret.get_lift_id(), outcome, follower_verdict, consent })
}

/// Returns the header of a list of receivables through `day`, without set-offs and credit.
fn build_header(day: i32) -> StatementHeader {
    let (list, posted_through) = (ItemList::Receivables, Date(day));
    StatementHeader { list, posted_through, set_offs_through: 0, credit: Amount::ZERO, next_payment_run: None }
}

/// Returns a log with the source `books`, and the clearable invoices A of 400 and B of 500 from day 80.
fn create_books_log() -> Log {
    let mut log = Log::new_version_7();
    log.import_invoice("A", 400, 80, true).unwrap();
    log.import_invoice("B", 500, 80, true).unwrap();
    log.issue_statement(build_header(95), &[("A", 400), ("B", 500)]).unwrap();
    // These tests lower large shares early, which would close the clearing windows.
    log.issue_valid(BUYER, DocumentBody::Amend(vec![Setting::PaymentRun(true)]));
    log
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
