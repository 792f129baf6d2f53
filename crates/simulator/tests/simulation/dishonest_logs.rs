//! A neighbour tries to forge, reorder, replay or roll back entries. It signs whatever it likes with its own key.

use std::time::Duration;

use sinbrook_protocol::identity::{Authenticator, Secret};
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentRecord, Entry, EntryRules, Head, Operation, Origin, Outcome, Position,
    Queue, Rejection, Reserve, Row, Setting, Settle, Side, SignedHead, Verdict,
};
use sinbrook_protocol::node::{NodeOptions, TrustlineView};
use sinbrook_protocol::recovery::{RecoveryMessage, RecoveryOptions};
use sinbrook_protocol::storage::{StorageReader, StoredEntry, StoredState};
use sinbrook_protocol::wire::{Frame, LedgerMessage, Message, Versions, decode, encode};
use sinbrook_protocol::{Amount, Identity, LinkId, Node, Signer, Time, TrustlineId};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::slow_clocks::{build_pair_with_future_log, confirm_date};
use crate::support::{
    DAY, DEBT, LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, add_loop, build_pair, is_refusal,
};

const SECRET: Secret = Secret([9; 32]);

/// A trustline on which each side has invoiced the other, and the victim owes [`DEBT`].
struct Attack {
    simulation: Simulation,
    attacker: u32,
    victim: u32,
}

impl Attack {
    fn new(attacker_side: Side) -> Self {
        let (mut simulation, attacker, victim) = build_pair(attacker_side);
        assert_eq!(simulation.post_document(attacker, victim, build_invoice("1", DEBT + Amount(100))), SAVED);
        assert_eq!(simulation.post_document(victim, attacker, build_invoice("1", Amount(100))), SAVED);
        simulation.run_until_idle(REST_TIMEOUT);
        Self { simulation, attacker, victim }
    }

    fn get_head(&self) -> Head {
        self.simulation.get_view(self.victim, self.attacker).record.state.head
    }

    fn get_next_nonce(&self) -> u64 {
        self.simulation.get_view(self.victim, self.attacker).record.state.follower_nonce + 1
    }

    fn read_log(&self) -> Vec<StoredEntry> {
        self.simulation.get_disk(self.victim).read_entries(LinkId(0), 1).collect()
    }

    fn build_entry(&self, origin: Origin, operation: Operation) -> Entry {
        Entry { booked_at: self.simulation.get_time(), origin, rules: EntryRules::LATEST, operation }
    }

    fn sign_head(&self, head: Head) -> SignedHead {
        let message = head.get_signed_message(self.simulation.get_view(self.victim, self.attacker).id);
        SignedHead { head, signature: self.simulation.get_signer(self.attacker).sign(&message) }
    }

    /// Returns a batch with a valid signature that continues the log after `head`.
    fn build_batch(&self, head: Head, entries: Vec<Entry>) -> Message {
        let signature = self.sign_head(entries.iter().fold(head, |head, entry| head.chain_entry(entry))).signature;
        Message::Ledger(LedgerMessage::Entries { first_sequence: head.entry_count + 1, entries, signature })
    }

    fn build_reserve(&self, secret: Secret, amount: Amount) -> Operation {
        Operation::Reserve(Reserve::new(secret.get_lift_id(), amount, 0, 3))
    }

    /// Makes the follower propose two invoices, and returns them as entries without appending them.
    fn collect_proposals(&mut self) -> Vec<Entry> {
        let withheld = self.simulation.withhold_messages(self.victim, |_, message| {
            matches!(message, Message::Ledger(LedgerMessage::Propose { .. }))
        });
        for number in ["2", "3"] {
            self.simulation.submit(Time::default(), self.victim, self.attacker, build_invoice(number, Amount(100)));
        }
        self.simulation.run_for(SECOND / 10);
        self.simulation.set_interceptor(self.victim, None);
        let build_entry = |(_, message)| match message {
            Message::Ledger(LedgerMessage::Propose { nonce, authenticator, operation }) => {
                self.build_entry(Origin::Follower { nonce, authenticator }, operation)
            }
            _ => unreachable!(),
        };
        withheld.lock().unwrap().drain(..).map(build_entry).collect()
    }

    fn send_messages(&mut self, messages: Vec<Message>) {
        self.simulation.inject_messages(self.simulation.get_time(), self.attacker, self.victim, messages);
        self.simulation.run_for(SECOND / 1000);
    }

    /// The victim must refuse `message` for the `expected` cause and keep its log, which then goes on as before.
    #[track_caller]
    fn assert_refused(mut self, message: Message, expected: &str) {
        let head = self.get_head();
        self.send_messages(vec![message]);
        let violation = self.simulation.get_violation(self.victim, self.attacker).expect("the victim objects");
        assert!(violation.contains(expected), "{violation}");
        assert_eq!(self.get_head(), head);
        self.simulation.run_until_idle(REST_TIMEOUT);
        assert_eq!(self.simulation.post_document(self.victim, self.attacker, build_invoice("later", Amount(1))), SAVED);
    }

    #[track_caller]
    fn assert_entries_refused(self, entries: Vec<Entry>, expected: &str) {
        let batch = self.build_batch(self.get_head(), entries);
        self.assert_refused(batch, expected);
    }
}

fn set_invoice_amount(entry: &mut Entry, new_amount: Amount) {
    if let Operation::Document(document) = &mut entry.operation
        && let DocumentBody::Invoice { amount, .. } = &mut document.body
    {
        *amount = new_amount;
    }
}

#[test]
fn sequencer_cannot_alter_reorder_or_replay_the_followers_entries() {
    let mut attack = Attack::new(Side::Sequencer);
    let mut entries = attack.collect_proposals();
    set_invoice_amount(&mut entries[0], Amount(1));
    attack.assert_entries_refused(entries, "did not make");

    let mut attack = Attack::new(Side::Sequencer);
    let entries = attack.collect_proposals();
    attack.assert_entries_refused(entries.into_iter().rev().collect(), "is not new");

    let attack = Attack::new(Side::Sequencer);
    let entry = attack.read_log().pop().unwrap().entry;
    attack.assert_entries_refused(vec![entry], "is not new");
}

#[test]
fn sequencer_cannot_replace_a_key_without_approval() {
    for side in Side::ALL {
        let (attack, signing_key) = (Attack::new(Side::Sequencer), Identity::from_seed([7; 32]).get_public_key());
        let entry = attack.build_entry(Origin::Sequencer, Operation::ReplaceKey { side, signing_key });
        attack.assert_entries_refused(vec![entry], "without this firm's approval");
    }
}

#[test]
fn sequencer_cannot_exceed_a_limit_or_reserve_more_than_the_debt() {
    let attack = Attack::new(Side::Sequencer);
    let entry = attack.build_entry(Origin::Sequencer, Operation::Document(build_invoice("2", LIMIT)));
    attack.assert_entries_refused(vec![entry], "exceeds the limit");

    let attack = Attack::new(Side::Sequencer);
    let entry = attack.build_entry(Origin::Sequencer, attack.build_reserve(SECRET, DEBT + Amount(1)));
    attack.assert_entries_refused(vec![entry], "exceeds the debt");
}

#[test]
fn sequencer_cannot_settle_without_the_followers_verdict() {
    let attack = Attack::new(Side::Sequencer);
    let (outcome, follower_verdict) = (Outcome::Committed(SECRET), Verdict::Commit(SECRET));
    let settle = Settle { lift_id: SECRET.get_lift_id(), outcome, follower_verdict, consent: Authenticator([0; 16]) };
    let operations = [attack.build_reserve(SECRET, DEBT), Operation::Settle(settle)];
    let entries = operations.map(|operation| attack.build_entry(Origin::Sequencer, operation));
    attack.assert_entries_refused(entries.into(), "did not make");
}

#[test]
fn sequencer_cannot_roll_back_or_skip_its_signature() {
    let attack = Attack::new(Side::Sequencer);
    let entry = attack.build_entry(Origin::Sequencer, Operation::Document(build_invoice("2", Amount(1))));
    let fork = attack.build_batch(attack.read_log()[2].get_head(), vec![entry.clone()]);
    attack.assert_refused(fork, "after entry 5");

    let attack = Attack::new(Side::Sequencer);
    let signature = attack.sign_head(attack.get_head()).signature;
    attack.assert_refused(
        Message::Ledger(LedgerMessage::Entries { first_sequence: 6, entries: vec![entry], signature }),
        "signature",
    );
}

#[test]
fn sequencer_cannot_fetch_one_batch_over_and_over() {
    let mut attack = Attack::new(Side::Sequencer);
    let (attacker, victim) = (attack.attacker, attack.victim);
    attack.simulation.withhold_messages(attacker, |_, message| {
        !matches!(message, Message::Hello(_) | Message::Ledger(LedgerMessage::Hello(_)))
    });
    attack.simulation.start_fault(FaultKind::ResetConnection(attacker, victim), SECOND);
    attack.simulation.run_for(SECOND);
    assert!(attack.simulation.get_view(victim, attacker).is_connected);
    attack.simulation.set_interceptor(attacker, None);
    attack.send_messages(vec![Message::Ledger(LedgerMessage::Fetch { first_sequence: 1 })]);
    attack.assert_refused(Message::Ledger(LedgerMessage::Fetch { first_sequence: 1 }), "asked for entry 1");
}

#[test]
fn sequencer_cannot_send_entries_faster_than_the_followers_disk_takes_them() {
    let mut attack = Attack::new(Side::Sequencer);
    let (first_head, mut batches) = (attack.get_head(), Vec::new());
    let mut head = first_head;
    for batch_index in 0..9 {
        let invoices = (0..128).map(|index| build_invoice(format!("{batch_index}-{index}"), Amount(1)));
        let entries: Vec<_> =
            invoices.map(|invoice| attack.build_entry(Origin::Sequencer, Operation::Document(invoice))).collect();
        let next_head = entries.iter().fold(head, |head, entry| head.chain_entry(entry));
        batches.push(attack.build_batch(std::mem::replace(&mut head, next_head), entries));
    }
    attack.send_messages(batches);
    let violation = attack.simulation.get_violation(attack.victim, attack.attacker);
    assert_eq!(violation, Some("the sequencer sent more than 1024 unacknowledged entries"));
    assert_eq!(attack.get_head().entry_count, first_head.entry_count + 1024);
}

#[test]
fn follower_cannot_acknowledge_what_was_not_sent_or_propose_a_settlement() {
    let attack = Attack::new(Side::Follower);
    let head = attack.sign_head(Head { entry_count: 6, ..attack.get_head() });
    attack.assert_refused(Message::Ledger(LedgerMessage::Acknowledge(head)), "was not sent");

    let (lift_id, authenticator) = (SECRET.get_lift_id(), Authenticator([0; 16]));
    let settle =
        Settle { lift_id, outcome: Outcome::Aborted, follower_verdict: Verdict::Abort, consent: authenticator };
    let proposal =
        Message::Ledger(LedgerMessage::Propose { nonce: 9, authenticator, operation: Operation::Settle(settle) });
    Attack::new(Side::Follower).assert_refused(proposal, "proposed a settlement");
}

/// The sequencer would not check such a reservation against the holds that wait.
#[test]
fn follower_cannot_propose_a_reservation_of_format_1() {
    let fields = (SECRET.get_lift_id(), Amount(1), [0_u8, 3, 0], [Time(0); 2], 0_u64, 0_u32);
    let operation = Operation::ReserveV1(decode(&encode(&fields)).unwrap());
    let proposal = LedgerMessage::Propose { nonce: 9, authenticator: Authenticator([0; 16]), operation };
    Attack::new(Side::Follower).assert_refused(proposal.into(), "may not propose");
}

#[test]
fn follower_cannot_replace_its_stored_signature_by_announcing_a_longer_log() {
    let mut attack = Attack::new(Side::Follower);
    let (attacker, victim) = (attack.attacker, attack.victim);
    let expected = attack.sign_head(attack.get_head());
    let announced = attack.sign_head(Head { entry_count: 6, ..attack.get_head() });
    let announce = move |_, _, _, frame: &mut Frame| {
        for message in &mut frame.messages {
            if let Message::Ledger(LedgerMessage::Hello(head)) = message {
                *head = announced;
            }
        }
    };
    attack.simulation.set_interceptor(attacker, Some(Box::new(announce)));
    attack.simulation.start_fault(FaultKind::ResetConnection(attacker, victim), SECOND);
    attack.simulation.run_for(5 * SECOND);
    let view = attack.simulation.get_view(victim, attacker);
    assert!(!view.is_synced);
    assert_eq!(view.record.peer_head, Some(expected));
}

#[test]
fn sequencer_cannot_pass_control_characters_or_bulk_text_in_a_rejection() {
    for cause in ["\x1b[2J".into(), "x".repeat(1 << 20)] {
        let mut attack = Attack::new(Side::Sequencer);
        let Origin::Follower { nonce, .. } = attack.collect_proposals()[0].origin else { unreachable!() };
        attack.assert_refused(
            Message::Ledger(LedgerMessage::Reject { nonce, rejection: Rejection::Invalid(cause) }),
            "a rejection has over",
        );
    }
}

/// Otherwise it could book each invoice on a new day, and have lifts pay all of them without approval.
#[test]
fn sequencer_that_books_days_in_the_past_is_paid_by_no_lift() {
    const HOUR_MICROSECONDS: i64 = 3_600_000_000;
    for (seed, (lag_hours, expected_debt)) in (0..24).zip([(23, Amount::ZERO), (25, DEBT)].into_iter().cycle()) {
        let mut simulation = Simulation::new(3, Options { seed, ..Options::default() });
        let supplier = (0..3).min_by_key(|&firm| simulation.get_signer(firm).get_public_key()).unwrap();
        let customer = (supplier + 1) % 3;
        simulation.start_fault(FaultKind::ClockStep(supplier, -lag_hours * HOUR_MICROSECONDS), Duration::ZERO);
        simulation.run_for(SECOND);
        add_loop(&mut simulation, &[0, 1, 2]);
        simulation.switch_clearing(true);
        assert!(simulation.run_until_idle(REST_TIMEOUT), "seed {seed}");
        assert_eq!(simulation.get_debt(customer, supplier), expected_debt, "seed {seed}");
        let view = simulation.get_view(customer, supplier);
        assert_eq!((view.record.state.reservations.len(), view.violation.is_some()), (0, expected_debt == DEBT));
        assert_eq!(simulation.post_document(supplier, customer, build_invoice("later", Amount(1))), SAVED);
    }
}

#[test]
fn sequencer_cannot_save_a_document_that_it_has_refused() {
    [false, true].into_iter().for_each(check_refused_document);
}

fn check_refused_document(is_restarted: bool) {
    let mut attack = Attack::new(Side::Sequencer);
    let entry = attack.collect_proposals().remove(0);
    let Origin::Follower { nonce, .. } = entry.origin else { unreachable!() };
    let rejection = Rejection::Invalid("refused".into());
    attack.send_messages(vec![Message::Ledger(LedgerMessage::Reject { nonce, rejection })]);
    attack.simulation.run_for(SECOND / 10);
    assert!(attack.simulation.get_submissions(attack.victim).iter().any(|submission| is_refusal(&submission.reply)));
    if is_restarted {
        // A later proposal in the log would make the nonce invalid by itself.
        attack.simulation.withhold_messages(attack.victim, |_, message| {
            matches!(message, Message::Ledger(LedgerMessage::Propose { .. }))
        });
        attack.simulation.start_fault(FaultKind::Crash(attack.victim, CrashKind::PowerLoss), SECOND);
        attack.simulation.run_for(5 * SECOND);
    }
    let head = attack.get_head();
    attack.send_messages(vec![attack.build_batch(head, vec![entry])]);
    assert_eq!(attack.get_head(), head, "the refused invoice is in the log");
    assert!(attack.simulation.get_violation(attack.victim, attack.attacker).unwrap().contains("after its refusal"));
}

/// The rejection stands for a second instance of the sequencer, which has never seen the first one's tail.
#[test]
fn sequencer_drops_a_tail_with_a_proposal_that_its_copy_has_refused() {
    for (rejection, is_restarted) in
        [Rejection::NoEffect, Rejection::Blocked].into_iter().flat_map(|cause| [(cause.clone(), false), (cause, true)])
    {
        let (mut simulation, sequencer, follower) = build_pair(Side::Sequencer);
        let withheld = simulation.withhold_messages(sequencer, |_, message| {
            matches!(message, Message::Ledger(LedgerMessage::Entries { .. }))
        });
        for (firm, number) in [(sequencer, "before"), (follower, "refused"), (sequencer, "after")] {
            assert_eq!(simulation.post_document(firm, 1 - firm, build_invoice(number, Amount(1))), QUEUED);
        }
        let Message::Ledger(LedgerMessage::Entries { entries, .. }) = withheld.lock().unwrap()[1].1.clone() else {
            unreachable!()
        };
        let Origin::Follower { nonce, .. } = entries[0].origin else { unreachable!() };
        let is_withdrawn = rejection == Rejection::Blocked;
        let rejection = if is_withdrawn { rejection } else { Rejection::Invalid("refused".into()) };
        let reject = LedgerMessage::Reject { nonce, rejection };
        simulation.inject_messages(simulation.get_time(), sequencer, follower, vec![reject.into()]);
        simulation.run_for(SECOND / 10);
        simulation.update_node(follower, |node| {
            let position = node.list_outbox(LinkId(0)).next().map(|view| view.position);
            assert_eq!(
                position.map(|position| node.withdraw_document(LinkId(0), position, false)),
                is_withdrawn.then_some(Ok(()))
            );
        });
        simulation.set_interceptor(sequencer, None);
        let crash = FaultKind::Crash(sequencer, CrashKind::Kill);
        simulation.start_fault(if is_restarted { crash } else { FaultKind::ResetConnection(0, 1) }, SECOND);
        simulation.run_for(10 * SECOND);
        assert_eq!(simulation.get_violation(follower, sequencer), None);
        assert_eq!(simulation.get_debt(follower, sequencer), Amount(2));
        assert_eq!(simulation.post_document(follower, sequencer, build_invoice("later", Amount(1))), SAVED);
    }
}

/// The follower returns to a disk from before a refusal, saves that invoice, and returns to the disk with the refusal.
#[test]
fn refusal_on_another_disk_drops_no_saved_entry() {
    let mut attack = Attack::new(Side::Sequencer);
    let (sequencer, follower) = (attack.attacker, attack.victim);
    let earlier_backup = attack.simulation.take_backup(follower);
    for entry in attack.collect_proposals() {
        let Origin::Follower { nonce, .. } = entry.origin else { unreachable!() };
        let rejection = Rejection::Invalid("refused".into());
        attack.send_messages(vec![LedgerMessage::Reject { nonce, rejection }.into()]);
    }
    let mut simulation = attack.simulation;
    simulation.run_for(SECOND);
    let later_backup = simulation.take_backup(follower);
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::OldDisk(earlier_backup)), SECOND);
    simulation.run_for(10 * SECOND);
    simulation
        .withhold_messages(follower, |_, message| matches!(message, Message::Ledger(LedgerMessage::Acknowledge(_))));
    assert_eq!(simulation.post_document(follower, sequencer, build_invoice("2", Amount(100))), SAVED);
    let head = simulation.get_view(follower, sequencer).record.state.head;
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::OldDisk(later_backup)), SECOND);
    simulation.run_for(SECOND / 2);
    simulation.set_interceptor(follower, None);
    simulation.run_for(10 * SECOND);
    let has_invoice = simulation.get_disk(sequencer).read_entries(LinkId(0), 1).any(|stored| stored.get_head() == head);
    assert!(has_invoice, "the sequencer has dropped a saved invoice");
}

const APPROVAL_LIMIT: Amount = Amount(100);

/// Returns a victim with [`APPROVAL_LIMIT`], and one invoice of that amount for each of the last ten days.
fn prepare_backdated_invoices() -> (Attack, Vec<Entry>) {
    let mut attack = Attack::new(Side::Sequencer);
    let body = DocumentBody::Amend(vec![Setting::DailyApprovalLimit(Some(APPROVAL_LIMIT))]);
    let amendment = Document { number: "limit".into(), body };
    assert_eq!(attack.simulation.post_document(attack.victim, attack.attacker, amendment), SAVED);
    let start = attack.simulation.get_time();
    attack.simulation.run_for(10 * DAY);
    let entries = Vec::from_iter((1..=10).map(|day_count| {
        let invoice = Operation::Document(build_invoice(format!("day {day_count}"), APPROVAL_LIMIT));
        Entry { booked_at: start + day_count * DAY, ..attack.build_entry(Origin::Sequencer, invoice) }
    }));
    (attack, entries)
}

fn get_approved_amount(attack: &Attack) -> Amount {
    attack.simulation.get_view(attack.victim, attack.attacker).record.state.get_liftable_amount(Side::Follower) - DEBT
}

/// Passes `entries` to the victim in place of the end of its next catch-up.
fn send_in_catch_up(attack: &mut Attack, entries: Vec<Entry>, fault: FaultKind) {
    attack.simulation.withhold_messages(attack.attacker, |_, message| {
        matches!(message, Message::Ledger(LedgerMessage::Synced { .. }) | Message::Clearing { .. })
    });
    attack.simulation.start_fault(fault, SECOND);
    attack.simulation.run_for(3 * SECOND);
    attack.send_messages(vec![attack.build_batch(attack.get_head(), entries)]);
}

#[test]
fn sequencer_cannot_backdate_invoices_past_the_daily_approval_limit() {
    let (attack, entries) = prepare_backdated_invoices();
    attack.assert_entries_refused(entries, "dated on past days");

    let (mut attack, entries) = prepare_backdated_invoices();
    let fault = FaultKind::ResetConnection(attack.attacker, attack.victim);
    send_in_catch_up(&mut attack, entries, fault);
    assert!(attack.simulation.get_violation(attack.victim, attack.attacker).unwrap().contains("dated on past days"));
    assert_eq!(get_approved_amount(&attack), Amount::ZERO);
}

#[test]
fn slow_clock_of_a_sequencer_gets_each_daily_approval_limit() {
    let (mut attack, _) = prepare_backdated_invoices();
    attack.simulation.start_fault(FaultKind::ClockStep(attack.attacker, -(5 * DAY.as_micros() as i64)), Duration::ZERO);
    for index in 0..12 {
        attack.simulation.run_for(DAY / 3);
        let invoice = build_invoice(format!("slow {index}"), APPROVAL_LIMIT);
        assert_eq!(attack.simulation.post_document(attack.attacker, attack.victim, invoice), SAVED);
    }
    assert!(get_approved_amount(&attack).0 >= 4 * APPROVAL_LIMIT.0);
}

#[test]
fn raised_approval_limits_of_one_past_day_count_as_one() {
    let (mut attack, _) = prepare_backdated_invoices();
    let (simulation, sequencer, follower) = (&mut attack.simulation, attack.attacker, attack.victim);
    simulation.start_fault(FaultKind::ClockStep(sequencer, -(5 * DAY.as_micros() as i64)), Duration::ZERO);
    simulation.run_for(SECOND);
    let mut total = Amount::ZERO;
    for limit in [1, 2, 4, 8, 1].map(|factor| Amount(factor * APPROVAL_LIMIT.0)) {
        let body = DocumentBody::Amend(vec![Setting::DailyApprovalLimit(Some(limit))]);
        assert_eq!(
            simulation.post_document(follower, sequencer, Document { number: format!("limit {total}"), body }),
            SAVED
        );
        let invoice = build_invoice(format!("after {total}"), (limit - total).max(Amount(1)));
        assert_eq!(simulation.post_document(sequencer, follower, invoice), SAVED);
        total = total.max(limit);
    }
    assert_eq!(get_approved_amount(&attack), total);
}

#[test]
fn sequencer_cannot_backdate_invoices_in_the_first_catch_up_of_a_run() {
    let (mut attack, entries) = prepare_backdated_invoices();
    let fault = FaultKind::Crash(attack.victim, CrashKind::Kill);
    send_in_catch_up(&mut attack, entries, fault);
    let approved_amount = get_approved_amount(&attack);
    assert!(approved_amount <= APPROVAL_LIMIT, "{approved_amount} is approved on one day");
}

#[test]
fn lost_disk_gets_the_approved_invoices_of_past_days_back() {
    let (Attack { mut simulation, attacker: sequencer, victim: follower }, _) = prepare_backdated_invoices();
    for index in 0..10 {
        let invoice = build_invoice(format!("day {index}"), APPROVAL_LIMIT);
        assert_eq!(simulation.post_document(sequencer, follower, invoice), SAVED);
        simulation.run_for(DAY);
    }
    // The follower hashes more than one window.
    for index in 0..2_500 {
        simulation.submit(
            simulation.get_time(),
            sequencer,
            follower,
            build_invoice(format!("small {index}"), Amount(1)),
        );
    }
    simulation.run_for(MINUTE);
    simulation.start_fault(FaultKind::Crash(follower, CrashKind::EmptyDisk), SECOND);
    simulation.assert_promises(&[]);
}

/// The victim has signed some small invoices, and gets ten backdated ones in their place.
#[test]
fn sequencer_cannot_backdate_the_entries_that_it_returns_to_a_lost_disk() {
    for (signed_count, withholds_signature) in [(11, false), (10, false), (1, false), (0, true)] {
        let (mut attack, entries) = prepare_backdated_invoices();
        let (head, backup) = (attack.get_head(), attack.simulation.take_backup(attack.victim));
        for index in 0..signed_count {
            let invoice = build_invoice(format!("small {index}"), Amount(1));
            assert_eq!(attack.simulation.post_document(attack.attacker, attack.victim, invoice), SAVED);
        }
        attack.simulation.withhold_messages(attack.attacker, |_, message| {
            matches!(
                message,
                Message::Ledger(LedgerMessage::Entries { .. } | LedgerMessage::Synced { .. })
                    | Message::Clearing { .. }
            )
        });
        attack.simulation.start_fault(FaultKind::Crash(attack.victim, CrashKind::OldDisk(backup)), SECOND);
        attack.simulation.run_for(3 * SECOND);
        if withholds_signature {
            // The victim knows of its loss from elsewhere.
            let now = attack.simulation.get_time();
            attack.simulation.start_fault(FaultKind::Crash(attack.victim, CrashKind::Kill), SECOND);
            attack.simulation.run_for(3 * SECOND);
            attack.simulation.update_node(attack.victim, |node| node.enter_restored_mode(now));
            attack.simulation.start_fault(FaultKind::ResetConnection(attack.attacker, attack.victim), SECOND);
            attack.simulation.run_for(3 * SECOND);
        }
        attack.send_messages(vec![attack.build_batch(head, entries)]);
        let approved_amount = get_approved_amount(&attack);
        assert!(approved_amount <= APPROVAL_LIMIT, "{signed_count} signed entries: {approved_amount} is approved");
    }
}

/// The attacker claims to have lost its disk too, so that it needs no signature of the victim.
#[test]
fn sequencer_that_feigns_a_lost_disk_cannot_backdate_invoices() {
    let (mut attack, entries) = prepare_backdated_invoices();
    let (head, now) = (attack.get_head(), attack.simulation.get_time());
    attack.simulation.withhold_messages(attack.attacker, |_, message| {
        matches!(message, Message::Ledger(LedgerMessage::Synced { .. }) | Message::Clearing { .. })
    });
    attack.simulation.start_fault(FaultKind::Crash(attack.victim, CrashKind::Kill), SECOND);
    attack.simulation.run_for(3 * SECOND);
    attack.simulation.update_node(attack.attacker, |node| node.start_recovery(now, RecoveryOptions::default()));
    attack.simulation.update_node(attack.victim, |node| {
        node.start_recovery(now, RecoveryOptions::default());
        node.enter_restored_mode(now);
        node.confirm_restore(now);
    });
    attack.simulation.start_fault(FaultKind::ResetConnection(attack.attacker, attack.victim), SECOND);
    attack.simulation.run_for(3 * SECOND);
    attack.send_messages(vec![Message::Recovery(RecoveryMessage::LostDisk), attack.build_batch(head, entries.clone())]);
    let approved_amount = get_approved_amount(&attack);
    assert!(approved_amount <= APPROVAL_LIMIT, "{approved_amount} is approved on one day");

    // An honest sequencer with a lost disk sends the same, so the owner can accept it.
    let link = attack.simulation.get_link(attack.victim, attack.attacker).unwrap();
    attack.simulation.update_node(attack.victim, |node| assert!(node.accept_unproven_invoices(link)));
    attack.simulation.run_for(MINUTE);
    attack.send_messages(vec![attack.build_batch(head, entries)]);
    assert!(get_approved_amount(&attack) > APPROVAL_LIMIT);
}

#[test]
fn neighbour_cannot_feed_a_forged_history_to_an_empty_disk() {
    for attacker_side in Side::ALL {
        let Attack { mut simulation, attacker, victim } = Attack::new(attacker_side);
        let trustline = simulation.get_view(victim, attacker).id;
        let signer = simulation.get_signer(attacker);
        let forge = move |_, direction, _, frame: &mut Frame| {
            for message in frame.messages.iter_mut().filter(|_| direction == Direction::Outgoing) {
                if let Message::Ledger(LedgerMessage::Entries { entries, signature, .. }) = message {
                    // The victim's invoice precedes the set-off.
                    set_invoice_amount(&mut entries[3], Amount(1));
                    let head =
                        entries.iter().fold(Head::from_trustline(trustline), |head, next| head.chain_entry(next));
                    *signature = signer.sign(&head.get_signed_message(trustline));
                }
            }
        };
        simulation.set_interceptor(attacker, Some(Box::new(forge)));
        simulation.start_fault(FaultKind::Crash(victim, CrashKind::EmptyDisk), SECOND);
        assert_eq!(simulation.post_document(victim, attacker, build_invoice("2", Amount(1))), QUEUED);
        simulation.run_for(10 * SECOND);
        let view = simulation.get_view(victim, attacker);
        assert!(!view.has_caught_up && view.violation.is_some() && view.record.state.head.entry_count == 0);
    }
}

#[test]
fn neighbour_can_hold_only_the_quota_of_reservations() {
    let mut attack = Attack::new(Side::Follower);
    // The attacker's own node never learns of the reservations, so it gives no verdict.
    let authenticator = Authenticator([0; 16]);
    let propose = |index: u16| {
        let operation = attack.build_reserve(Secret(std::array::from_fn(|at| index.to_le_bytes()[at % 2])), Amount(1));
        Message::Ledger(LedgerMessage::Propose {
            nonce: attack.get_next_nonce() + u64::from(index),
            authenticator,
            operation,
        })
    };
    attack.send_messages((0..700).map(propose).collect());
    attack.simulation.run_for(SECOND);
    assert_eq!(attack.read_log().len(), 5 + 512);
}

#[test]
fn pings_during_a_sync_share_one_pong() {
    let mut attack = Attack::new(Side::Follower);
    attack.simulation.start_fault(FaultKind::SlowDisk(attack.victim, SECOND), SECOND);
    attack.simulation.submit(Time::default(), attack.victim, attack.attacker, build_invoice("2", Amount(100)));
    attack.simulation.run_for(SECOND / 10);
    let pongs = attack.simulation.withhold_messages(attack.victim, |_, message| matches!(message, Message::Pong));
    for (ping_count, expected_count) in [(1000, 1), (1, 2)] {
        attack.send_messages(vec![Message::Ping; ping_count]);
        attack.simulation.run_for(2 * SECOND);
        assert_eq!(pongs.lock().unwrap().len(), expected_count);
    }
}

pub struct EmptyArchive;

impl StorageReader for EmptyArchive {
    fn list_spellings(&self, _: LinkId, _: &DocumentKey) -> Vec<String> {
        Vec::new()
    }

    fn find_document(&self, _: LinkId, _: &DocumentKey) -> Option<DocumentRecord> {
        None
    }

    fn read_records(&self, _: &str, _: &str, _: usize) -> Vec<sinbrook_protocol::storage::Record> {
        Vec::new()
    }

    fn read_rows(&self, _: LinkId, _: Queue, _: Position, _: usize) -> Vec<(Position, Row)> {
        Vec::new()
    }

    fn read_entries(&self, _: LinkId, _: u64, _: usize) -> Vec<StoredEntry> {
        Vec::new()
    }
}

#[test]
fn unknown_caller_is_not_admitted_even_with_a_stolen_credential() {
    let [own, peer, caller] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
    let sign_credential = |signer: &Identity, holder: &Identity| {
        let trustline = TrustlineId::from_keys(own.get_public_key(), holder.get_public_key());
        let head = Head::from_trustline(trustline);
        SignedHead { head, signature: signer.sign(&head.get_signed_message(trustline)) }
    };
    let options = NodeOptions { seed: [0; 32], is_clearing_enabled: false };
    let mut node = Node::new(Time(0), options, Box::new(own.clone()), Box::new(EmptyArchive), StoredState::default());
    for credential in [None, Some(sign_credential(&caller, &caller)), Some(sign_credential(&own, &peer))] {
        assert_eq!(node.admit_peer(caller.get_public_key(), credential.as_ref()), None);
    }
    assert_eq!(node.admit_peer(peer.get_public_key(), Some(&sign_credential(&own, &peer))), Some(LinkId(0)));
}

#[test]
fn changed_clock_proof_allows_no_booking_time_in_the_future() {
    let mut attack = Attack::new(Side::Sequencer);
    let booked_at = attack.simulation.get_time() + 2 * DAY;
    let mut proof = attack.simulation.get_view(attack.attacker, attack.victim).record.clock_proof.unwrap();
    proof.time = booked_at;
    let entry = attack.build_entry(Origin::Sequencer, Operation::Document(build_invoice("2", Amount(1))));
    let batch = attack.build_batch(attack.get_head(), vec![Entry { booked_at, ..entry }]);
    attack.send_messages(vec![Message::Clock(proof)]);
    attack.assert_refused(batch, "booking time");
}

#[test]
fn sequencer_can_neither_reset_the_date_alone_nor_return_to_the_wrong_one() {
    for is_reset in [false, true] {
        let (simulation, pair @ [attacker, victim]) = build_pair_with_future_log(Side::Sequencer);
        let mut attack = Attack { simulation, attacker, victim };
        let (record, now) = (attack.simulation.get_view(attacker, victim).record, attack.simulation.get_time());
        let (proof, wrong_time) = (record.clock_proof.unwrap(), record.state.booked_at);
        if is_reset {
            [pair, [victim, attacker]].into_iter().for_each(|pair| confirm_date(&mut attack.simulation, pair));
            attack.send_messages(vec![Message::Clock(proof)]);
            let entry = attack.build_entry(Origin::Sequencer, Operation::Document(build_invoice("2", Amount(1))));
            attack.assert_entries_refused(vec![Entry { booked_at: wrong_time, ..entry }], "booking time");
        } else {
            let body = DocumentBody::ConfirmDate { wrong_time, time: now };
            let operation = Operation::Document(Document { number: "date confirmation 1".into(), body });
            let entry = attack.build_entry(Origin::Sequencer, operation);
            attack.assert_entries_refused(vec![entry], "before that of the previous entry");
        }
    }
}

/// Returns whether `victim`, which has replaced its key, accepts a log in which `peer` gives it a key of its own.
fn accepts_invented_key(victim: Identity, peer: &Identity) -> bool {
    let (now, invented) = (Time(0), Identity::from_seed([9; 32]));
    let options = NodeOptions { seed: [0; 32], is_clearing_enabled: false };
    let mut node = Node::new(now, options, Box::new(victim), Box::new(EmptyArchive), StoredState::default());
    let link = node.add_trustline(peer.get_public_key(), None);
    node.handle_connected(now, link, node.get_instance());
    node.advance(now);
    while node.poll_write().is_some() {
        node.handle_write_done(now, None);
    }
    let TrustlineView { id, side, .. } = node.get_trustline(link);
    let operation = Operation::ReplaceKey { side, signing_key: invented.get_public_key() };
    let entry = Entry { booked_at: now, origin: Origin::Sequencer, rules: EntryRules::LATEST, operation };
    let head = Head::from_trustline(id).chain_entry(&entry);
    let (mut messages, mut signature) =
        (vec![Message::Hello(Versions::SUPPORTED)], peer.sign(&head.get_signed_message(id)));
    if side == Side::Sequencer {
        messages.push(LedgerMessage::Hello(SignedHead { head, signature }).into());
        signature = invented.sign(&head.get_signed_message(id));
    }
    messages.push(LedgerMessage::Entries { first_sequence: 1, entries: vec![entry], signature }.into());
    let frame = Frame {
        sent_at: now,
        wall_clock_offset_seconds: 0,
        min_transit: None,
        received_count: 0,
        needs_acknowledgement: false,
        messages,
    };
    node.handle_frame(now, link, frame);
    node.get_trustline(link).record.state.head == head
}

#[test]
fn peer_cannot_invent_a_key_of_a_firm_that_has_all_of_its_keys() {
    // The two orders give the victim each side.
    for [first_seed, peer_seed] in [[[1; 32], [2; 32]], [[2; 32], [1; 32]]] {
        for lost_key in [None, Some(Identity::from_seed(first_seed).get_public_key())] {
            let victim = Identity::from_seeds(lost_key, &[first_seed, [3; 32]]).unwrap();
            assert_eq!(accepts_invented_key(victim, &Identity::from_seed(peer_seed)), lost_key.is_some());
        }
    }
}
