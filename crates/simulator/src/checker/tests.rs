//! Each test breaks a correct history in one way, and expects the checker to name the promise.

use sinbrook_protocol::identity::{Authenticator, Secret};
use sinbrook_protocol::ledger::{
    Direction, Document, DocumentBody, DocumentKind, Entry, EntryRules, Head, HoldReason, Operation, Origin, Outcome,
    Reserve, Setting, Settle, Side, Terms, Verdict,
};
use sinbrook_protocol::{Amount, PublicKey, Time, TrustlineId};

use super::*;

const SECRET: Secret = Secret([7; 32]);
const TRUSTLINE: TrustlineId = TrustlineId([0; 16]);
const RESERVE_INDEX: usize = 3;
const SETTLE_INDEX: usize = 4;

/// Three firms in a loop. Firm i is the sequencer and creditor of `logs[i]`, and firm i + 1 its debtor.
struct Ring {
    logs: [Vec<Entry>; 3],
    records: Vec<ClientRecord>,
    shown_heads: Vec<Head>,
    faults: FaultHistory,
}

fn build_entry(author: Side, operation: Operation) -> Entry {
    let follower = Origin::Follower { nonce: 1, authenticator: Authenticator([0; 16]) };
    Entry {
        booked_at: Time(0),
        origin: if author == Side::Sequencer { Origin::Sequencer } else { follower },
        rules: EntryRules::LATEST,
        operation,
    }
}

fn build_document(author: Side, number: &str, body: DocumentBody) -> Entry {
    build_entry(author, Operation::Document(Document { number: number.into(), body }))
}

fn build_limit(author: Side, number: &str, limit: i64) -> Entry {
    let terms = Terms { granted_limit: Amount(limit), accepted_limit: Amount(limit), daily_approval_limit: None };
    build_document(author, number, DocumentBody::Limit(terms))
}

fn build_invoice(author: Side, number: &str, amount: i64) -> Entry {
    build_document(author, number, DocumentBody::Invoice { amount: Amount(amount), issue_date: None, due_date: None })
}

/// Returns a payment of version 10, which changes the balance by its whole amount.
fn build_payment(amount: i64) -> Entry {
    let body = DocumentBody::Payment { amount: Amount(amount), invoices: Vec::new(), announcement: None };
    Entry { rules: EntryRules::Version10, ..build_document(Side::Sequencer, "payment", body) }
}

fn build_reserve(position: u16, amount: i64) -> Entry {
    let reserve = Reserve::new(SECRET.get_lift_id(), Amount(amount), position, 3);
    build_entry(Side::Sequencer, Operation::Reserve(reserve))
}

fn build_settle(outcome: Outcome) -> Entry {
    let (lift_id, consent) = (SECRET.get_lift_id(), Authenticator([0; 16]));
    let settle = Settle { lift_id, outcome, follower_verdict: Verdict::Abort, consent };
    build_entry(Side::Sequencer, Operation::Settle(settle))
}

fn build_record(number: &str, amount: i64, answer: Answer) -> ClientRecord {
    ClientRecord { kind: DocumentKind::Invoice, number: number.into(), amount: Amount(amount), answer }
}

impl Ring {
    fn new() -> Self {
        let logs = [0, 1, 2].map(|position| {
            vec![
                build_limit(Side::Sequencer, "limit", 100),
                build_limit(Side::Follower, "limit", 100),
                build_invoice(Side::Sequencer, "1", 80),
                build_reserve(position, 50),
                build_settle(Outcome::Committed(SECRET)),
            ]
        });
        let records = vec![build_record("1", 80, Answer::Saved)];
        Self { logs, records, shown_heads: Vec::new(), faults: FaultHistory::default() }
    }

    fn summarize_logs(&self) -> Vec<LogSummary> {
        let summarize_ends = |(firm, log): (u32, &Vec<Entry>)| {
            let (peer, records, shown_heads) = ((firm + 1) % 3, &self.records[..], &self.shown_heads[..]);
            let creditor = LogEnd { trustline: TRUSTLINE, firm, peer, side: Side::Sequencer, records, shown_heads };
            let debtor = LogEnd { firm: peer, peer: firm, side: Side::Follower, records: &[], ..creditor };
            [summarize_log(creditor, log), summarize_log(debtor, log)]
        };
        (0..).zip(&self.logs).flat_map(summarize_ends).collect()
    }
}

#[track_caller]
fn assert_broken(promise: Promise, text: &str, change: impl FnOnce(&mut Ring)) {
    let mut ring = Ring::new();
    change(&mut ring);
    let violations = check_history(&ring.summarize_logs(), &ring.faults).violations;
    let is_reported = violations.iter().any(|found| found.promise == promise && found.message.contains(text));
    assert!(is_reported, "{violations:#?}");
}

#[test]
fn accepts_a_correct_history() {
    let mut ring = Ring::new();
    ring.logs[0].extend([build_limit(Side::Sequencer, "lowered below the debt", 10), build_payment(5)]);
    ring.records.extend([build_record("2", 1, Answer::Refused), build_record("3", 1, Answer::Unknown)]);
    let report = check_history(&ring.summarize_logs(), &ring.faults);
    assert_eq!(report.violations, []);
    assert_eq!((report.total_debt, report.lifted_amount, report.invoice_count), (Amount(85), Amount(150), 3));
    assert_eq!(report.committed_lift_counts, [(3, 1)].into());
}

#[test]
fn reports_logs_that_contradict_the_clients() {
    assert_broken(Promise::P1, "is missing", |ring| ring.records.push(build_record("2", 1, Answer::Saved)));
    assert_broken(Promise::P1, "was refused", |ring| ring.records[0].answer = Answer::Refused);
    assert_broken(Promise::P1, "is saved as 0.80", |ring| ring.records[0].amount = Amount(8));
    assert_broken(Promise::P1, "no client sent it", |ring| ring.records.clear());
    assert_broken(Promise::P1, "saved twice", |ring| ring.logs[0].push(build_invoice(Side::Sequencer, "1", 1)));
    for (entry_count, text) in [(2, "changed after it was shown"), (9, "was shown and is missing")] {
        assert_broken(Promise::P1, text, |ring| {
            ring.shown_heads.push(Head { entry_count, ..Head::from_trustline(TRUSTLINE) })
        });
    }
}

#[test]
fn reports_ends_that_differ() {
    let mut other_ring = Ring::new();
    other_ring.logs[0][0].booked_at = Time(-1);
    let mut summaries = Ring::new().summarize_logs();
    summaries[0] = other_ring.summarize_logs().swap_remove(0);
    summaries.pop();
    let violations = check_history(&summaries, &FaultHistory::default()).violations;
    assert!(violations[0].message.contains("differ") && violations[1].message.contains("no log"), "{violations:?}");
}

#[test]
fn reports_exceeded_limits() {
    assert_broken(Promise::P2, "to 1.01", |ring| ring.logs[0].push(build_invoice(Side::Sequencer, "2", 71)));
    // The sequencer owes 0.70 after this payment, and 1.20 if the open reservation commits.
    assert_broken(Promise::P2, "to 1.20", |ring| ring.logs[0].insert(SETTLE_INDEX, build_payment(150)));
    assert_broken(Promise::P2, "not free debt", |ring| {
        let hold = DocumentBody::Hold { amount: Amount(31), reason: HoldReason::Dispute, invoices: Vec::new() };
        ring.logs[0].insert(RESERVE_INDEX, build_document(Side::Follower, "hold", hold));
    });
}

/// Returns a reservation by `upstream` of a second lift.
fn build_second_reserve(upstream: Side, direction: Direction, amount: i64) -> Entry {
    let reserve = Reserve { direction, ..Reserve::new(Secret([8; 32]).get_lift_id(), Amount(amount), 0, 3) };
    build_entry(upstream, Operation::Reserve(reserve))
}

fn book_at(hours: u64, entry: Entry) -> Entry {
    Entry { booked_at: Time(0) + Duration::from_hours(hours), ..entry }
}

/// Each case follows an invoice of 0.80 with limits of 1.00, of which a lift has provisionally cancelled 0.50.
#[test]
fn restore_is_valid_only_for_a_provisional_amount_within_the_limit() {
    let restore = |amount| build_second_reserve(Side::Follower, Direction::Restore, amount);
    let document = |body| build_document(Side::Follower, "2", body);
    let hold = |reason| document(DocumentBody::Hold { amount: Amount(1), reason, invoices: Vec::new() });
    let set_off = build_entry(Side::Follower, Operation::SetOff { through_sequence: 5 });
    let unlock = build_entry(Side::Sequencer, Operation::Unlock(Secret([8; 32]).get_lift_id()));
    let cases = [
        (vec![book_at(23, restore(50))], None),
        (vec![restore(51)], Some("not restorable")),
        (vec![book_at(24, restore(1))], Some("not restorable")),
        (vec![build_second_reserve(Side::Sequencer, Direction::Restore, 1)], Some("not restorable")),
        (vec![build_second_reserve(Side::Sequencer, Direction::Cancel, 31)], Some("not free debt")),
        (vec![document(DocumentBody::Finalize), restore(1)], Some("not restorable")),
        (vec![hold(HoldReason::Payment), restore(1)], Some("not restorable")),
        (vec![hold(HoldReason::Dispute), restore(50)], None),
        (vec![document(DocumentBody::Close), restore(1)], Some("not restorable")),
        (vec![document(DocumentBody::Amend(vec![Setting::Corrections(false)])), restore(1)], Some("not restorable")),
        (vec![set_off, restore(50)], None),
        (vec![build_invoice(Side::Sequencer, "2", 21), restore(50)], Some("to 1.01")),
        (vec![restore(50), build_invoice(Side::Sequencer, "2", 20)], None),
        (vec![restore(50), build_invoice(Side::Sequencer, "2", 21)], Some("to 1.01")),
        (vec![restore(50), unlock, build_invoice(Side::Sequencer, "2", 21)], Some("to 1.01")),
        // The follower owes 0.20 with the restore, and is owed 1.01 without it.
        (vec![restore(50), build_payment(131)], Some("to 1.01")),
    ];
    for (entries, expected_text) in cases {
        let mut ring = Ring::new();
        ring.logs[0].extend(entries.clone());
        let violations = &ring.summarize_logs()[1].violations;
        let is_expected =
            |text| violations.iter().any(|found| found.promise == Promise::P2 && found.message.contains(text));
        assert!(expected_text.map_or(violations.is_empty(), is_expected), "{entries:?}: {violations:?}");
    }
}

#[test]
fn set_off_finalizes_a_lift_at_the_first_midnight_at_which_it_is_an_hour_old() {
    for (lift_time, set_off_hours, expected_amount) in [(0, 23, 50), (0, 24, 0), (1, 24, 50), (1, 48, 0)] {
        let mut ring = Ring::new();
        ring.logs[0][SETTLE_INDEX].booked_at = Time(lift_time) + Duration::from_hours(23);
        ring.logs[0]
            .push(book_at(set_off_hours, build_entry(Side::Sequencer, Operation::SetOff { through_sequence: 0 })));
        let summary = &ring.summarize_logs()[0];
        assert_eq!((summary.balance, summary.provisional_amount), (Amount(30), Amount(expected_amount)));
    }
}

#[test]
fn new_lift_must_leave_room_for_the_late_commit_of_an_unlocked_one() {
    let unlock = || build_entry(Side::Sequencer, Operation::Unlock(SECRET.get_lift_id()));
    for (amount, expected_count) in [(40, 0), (41, 1)] {
        let mut ring = Ring::new();
        let reserve = build_second_reserve(Side::Sequencer, Direction::Cancel, amount);
        ring.logs[0].splice(SETTLE_INDEX..SETTLE_INDEX, [unlock(), build_limit(Side::Follower, "2", 10), reserve]);
        assert_eq!(ring.summarize_logs()[0].violations.len(), expected_count);
    }
    assert_broken(Promise::P3, "without a locked reservation", |ring| ring.logs[0].push(unlock()));
}

#[test]
fn restoring_edge_counts_for_net_positions_and_totals() {
    let mut summaries = Ring::new().summarize_logs();
    for (index, expected_problem) in [(0, None), (2, Some("more edges than it restores"))] {
        let edge = &mut summaries[index].lift_edges[0];
        (edge.is_restore, edge.settlement.as_mut().unwrap().restored_amount) = (true, edge.amount);
        let report = check_history(&summaries, &FaultHistory::default());
        match expected_problem {
            None => assert_eq!(
                (report.violations.len(), report.lifted_amount, report.restored_amount),
                (0, Amount(50), Amount(50))
            ),
            Some(text) => assert!(report.violations[0].message.contains(text)),
        }
    }
}

#[test]
fn reports_malformed_lifts() {
    assert_broken(Promise::P3, "different amounts", |ring| ring.logs[1][RESERVE_INDEX] = build_reserve(1, 40));
    assert_broken(Promise::P3, "not one path", |ring| ring.logs[1].truncate(RESERVE_INDEX));
    assert_broken(Promise::P3, "without a closed loop", |ring| ring.logs[2].truncate(RESERVE_INDEX));
    assert_broken(Promise::P3, "without its secret", |ring| {
        ring.logs[0][SETTLE_INDEX] = build_settle(Outcome::Committed(Secret([0; 32])))
    });
}

#[test]
fn allows_splits_only_at_unreachable_firms() {
    let mut ring = Ring::new();
    ring.logs[1][SETTLE_INDEX] = build_settle(Outcome::Aborted);
    ring.faults.unreachable_firms.insert(1);
    let report = check_history(&ring.summarize_logs(), &ring.faults);
    let gains: Vec<_> = report.splits.iter().map(|split| (split.firm, split.gain)).collect();
    assert_eq!(gains, [(1, Amount(50)), (2, Amount(-50))]);
    assert!(matches!(&report.violations[..], [violation] if violation.message.contains("reachable firm 2")));
}

#[test]
fn reports_open_and_late_reservations() {
    assert_broken(Promise::P4, "still open", |ring| ring.logs[0].truncate(SETTLE_INDEX));
    assert_broken(Promise::P4, "was open for", |ring| {
        ring.faults.healed_at = Time(5);
        ring.logs[0][SETTLE_INDEX].booked_at = Time(6) + Duration::from_millis(30_600);
    });
}

#[test]
fn reports_a_key_replacement() {
    let operation = Operation::ReplaceKey { side: Side::Follower, signing_key: PublicKey([7; 32]) };
    assert_broken(Promise::P1, "key is replaced", |ring| ring.logs[0].push(build_entry(Side::Sequencer, operation)));
}

#[test]
fn a_disconnected_follower_must_have_what_the_sequencer_answered_as_saved() {
    let log = &Ring::new().logs[0];
    for (side, answer, expected_count) in
        [(Side::Sequencer, Answer::Saved, 3), (Side::Sequencer, Answer::Unknown, 0), (Side::Follower, Answer::Saved, 0)]
    {
        let records = &[build_record("1", 80, answer)];
        let end = LogEnd { trustline: TRUSTLINE, firm: 0, peer: 1, side, records, shown_heads: &[] };
        assert_eq!(end.count_shared_entries(log.iter()), expected_count);
    }
}
