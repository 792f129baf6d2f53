//! An initiator or an intermediary tells its two neighbours whatever it likes, at the worst times.

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::identity::{LiftId, Secret};
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Setting, Source, Verdict};
use sinbrook_protocol::lift::{RECOVERY_PERIOD, Schedule};
use sinbrook_protocol::wire::{Message, Signal};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, build_invoice};

use crate::campaign::get_seeds;
use crate::support::{DAY, DEBT, LIMIT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt};

const HOP_COUNT: u16 = 6;

/// Returns the secret of the first lift, from an honest run with the same `options`.
fn learn_secret(options: Options) -> Secret {
    let mut ring = Ring::start(HOP_COUNT, options);
    let withheld = ring.withhold_signals(0, &[1]);
    ring.simulation.run_until_condition(10 * SECOND, |_| !withheld.lock().unwrap().is_empty());
    let (_, Message::Lift(_, Signal::Reveal(secret))) = withheld.lock().unwrap()[0] else { panic!("no reveal") };
    secret
}

fn send_signal(ring: &mut Ring, time: Time, [sender, receiver]: [u16; 2], lift_id: LiftId, signal: Signal) {
    let (sender, receiver) = (ring.get_firm(sender), ring.get_firm(receiver));
    let time = time.max(ring.simulation.get_time());
    ring.simulation.inject_messages(time, sender, receiver, vec![Message::Lift(lift_id, signal)]);
}

fn draw_time(random: &mut Random, start: Time, schedule: Schedule) -> Time {
    let schedule = Schedule { position: random.random_range(0..HOP_COUNT), ..schedule };
    let ages = [
        SECOND / 4,
        schedule.get_reveal_timeout(),
        schedule.get_reveal_timeout() + schedule.get_unlock_delay(),
        RECOVERY_PERIOD,
        schedule.get_forward_cutoff(),
        schedule.get_deadline(),
    ];
    (start + *ages.choose(random).unwrap()).shift(random.random_range(-150_000..150_000))
}

/// Returns the positions, except the attacker and its neighbours, that cancelled a receivable and kept their payable.
fn list_shortfalls(ring: &Ring, attacker: u16) -> Vec<u16> {
    let positions = (attacker + 2..attacker + HOP_COUNT - 1).map(|position| position % HOP_COUNT);
    positions.filter(|&position| ring.is_cancelled(position) && !ring.is_cancelled(position + HOP_COUNT - 1)).collect()
}

fn run_attacker(seed: u64) {
    let mut random = Random::seed_from_u64(seed);
    let options = Options { seed, ..Options::default() };
    let secret = learn_secret(options);
    let mut ring = Ring::start(HOP_COUNT, options);
    // An intermediary knows the secret only if the initiator is its accomplice, so the initiator's role is the stronger one.
    let attacker = if random.random() { 0 } else { random.random_range(1..HOP_COUNT) };
    ring.add_common_peer();
    ring.drop_signals(attacker);
    let schedule = ring.run_until_reserved(0);
    let verdicts = [
        Verdict::Abort,
        Verdict::FinalAbort,
        Verdict::Commit(secret),
        Verdict::LateCommitV1(secret),
        Verdict::UnconfirmedAbort,
        Verdict::ConfirmedCommit(secret),
    ];
    let mut signals = vec![Signal::Reveal(secret), Signal::Cancel, Signal::Poll, Signal::Shutdown, Signal::Unlock];
    signals.push(Signal::RecoveredPoll);
    signals.extend(verdicts.map(|verdict| Signal::Decided(verdict, None)));
    let has_fault: bool = random.random();
    // A fault can keep an honest initiator from ever revealing.
    signals.retain(|signal| attacker == 0 || !has_fault || signal.get_secret().is_none());
    let mut time = draw_time(&mut random, ring.start, schedule);
    for _ in 0..random.random_range(1..=4) {
        time = if random.random() {
            draw_time(&mut random, ring.start, schedule)
        } else {
            time.shift(random.random_range(0..50_000))
        };
        let receiver = attacker + if random.random() { 1 } else { HOP_COUNT - 1 };
        let signal = *signals.choose(&mut random).unwrap();
        // Before this, an honest initiator has not revealed, and no intermediary can know the secret.
        let earliest_time = if attacker == 0 { ring.start } else { ring.start + SECOND / 2 };
        send_signal(&mut ring, time.max(earliest_time), [attacker, receiver], secret.get_lift_id(), signal);
    }
    let mut margin = 10 * SECOND;
    if has_fault {
        let firm = ring.get_firm(attacker + random.random_range(1..HOP_COUNT));
        let kinds =
            [FaultKind::Pause(firm), FaultKind::Crash(firm, CrashKind::PowerLoss), FaultKind::Partition([firm].into())];
        let (start, kind) = (ring.start + SECOND.mul_f64(random.random()), kinds.choose(&mut random).unwrap().clone());
        let duration = *[3 * SECOND, MINUTE, 2 * DAY].choose(&mut random).unwrap();
        ring.simulation.add_fault(Fault { start: start.max(ring.simulation.get_time()), duration, kind });
        // A lift does not age at a node without a connection, nor in the first 2 minutes with one.
        margin += duration + 3 * MINUTE;
    }
    ring.simulation.run_for(SECOND / 2);
    ring.simulation.switch_clearing(false);
    ring.simulation.run_until(ring.start + schedule.get_deadline() + margin);
    for edge in (attacker + 1..attacker + HOP_COUNT - 1).map(|edge| edge % HOP_COUNT) {
        assert_eq!(ring.find_reservation(edge), None, "seed {seed}: the attacker holds an edge between honest firms");
    }
    assert_eq!(list_shortfalls(&ring, attacker), Vec::<u16>::new(), "seed {seed}");
}

#[test]
fn lying_initiator_or_intermediary_takes_nothing_from_a_firm_with_honest_neighbours() {
    get_seeds().into_par_iter().for_each(run_attacker);
}

/// Returns a fully reserved loop whose initiator sends only what the test injects, and the secret of its lift.
fn start_attack() -> (Ring, Secret) {
    start_attack_with(Options::default())
}

fn start_attack_with(options: Options) -> (Ring, Secret) {
    let secret = learn_secret(options);
    let mut ring = Ring::start(HOP_COUNT, options);
    ring.drop_signals(0);
    ring.run_until_reserved(HOP_COUNT - 1);
    (ring, secret)
}

/// The initiator cancels one way and reveals the other way, while node 3 is away.
#[test]
fn lying_initiator_takes_nothing_from_a_firm_that_pauses_or_crashes() {
    let faults = [FaultKind::Pause, FaultKind::Sleep, |firm| FaultKind::Crash(firm, CrashKind::PowerLoss)];
    for (build_fault, duration) in faults.into_iter().flat_map(|fault| [(fault, 3 * SECOND), (fault, 6 * DAY)]) {
        let (mut ring, secret) = start_attack();
        ring.simulation.switch_clearing(false);
        ring.simulation.start_fault(build_fault(ring.get_firm(3)), duration);
        let now = ring.simulation.get_time();
        send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
        send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), Signal::Reveal(secret));
        ring.simulation.run_for(5 * SECOND / 2);
        assert!(!ring.is_locked(1) && !ring.is_cancelled(1));
        // The edge between nodes 1 and 2 commits late, although both have restarted since it was unlocked.
        for position in [1, 2] {
            ring.simulation.start_fault(FaultKind::Crash(ring.get_firm(position), CrashKind::EmptyDisk), SECOND);
            ring.simulation.run_for(5 * SECOND);
        }
        ring.simulation.run_for(duration + MINUTE);
        assert!((1..HOP_COUNT - 1).all(|edge| ring.is_cancelled(edge)), "{:?}", ring.simulation.get_faults());
    }
}

/// Node 3 loses its disk, and cannot tell that it has forwarded the lift until node 4 is back. Returns the shortfalls.
fn attack_lost_disk(options: Options, is_restarted: bool) -> Vec<u16> {
    let (mut ring, secret) = start_attack_with(options);
    let ([firm, downstream], now) = ([3, 4].map(|position| ring.get_firm(position)), ring.simulation.get_time());
    ring.simulation.switch_clearing(false);
    ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND);
    ring.simulation.start_fault(FaultKind::CutLink(firm, downstream), MINUTE);
    send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
    send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), Signal::Reveal(secret));
    ring.simulation.run_for(30 * SECOND);
    is_restarted.then(|| ring.simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND));
    ring.simulation.run_for(10 * MINUTE);
    list_shortfalls(&ring, 0)
}

#[test]
fn lying_initiator_takes_nothing_from_a_firm_that_loses_its_disk() {
    for seed in 0..8 {
        let options = Options { seed, holder_count: 3, ..Options::default() };
        assert_eq!(attack_lost_disk(options, seed % 2 == 1), [0; 0], "seed {seed}");
    }
}

/// Without a record, node 3 does not know that it has a trustline with node 4. So it aborts nothing by itself.
#[test]
fn lying_initiator_takes_nothing_from_a_firm_whose_restore_is_not_confirmed() {
    for seed in 0..4 {
        let options = Options { seed, confirms_restores: false, ..Options::default() };
        assert_eq!(attack_lost_disk(options, seed % 2 == 1), [0; 0], "seed {seed}");
    }
}

/// The owner of node 3 confirms its restore before the trustline with node 4 has returned.
#[test]
#[should_panic(expected = "bug 802")]
fn lying_initiator_takes_nothing_from_a_firm_without_a_recovery_record() {
    assert!(attack_lost_disk(Options::default(), false).is_empty(), "bug 802: node 3 has lost the amount");
}

/// Returns the payables less the receivables of the firms whose neighbours are not the initiator.
fn list_net_debts(ring: &Ring) -> Vec<Amount> {
    let sum_debts =
        |firm| ring.simulation.get_peers(firm).into_iter().map(|peer| ring.simulation.get_debt(firm, peer)).sum();
    (2..HOP_COUNT - 1).map(|position| sum_debts(ring.get_firm(position))).collect()
}

/// Node 3 passes a false cancel on, while the initiator's reveal reaches only node 1.
#[test]
fn lying_intermediary_takes_nothing_from_an_initiator_whose_upstream_link_fails() {
    let mut ring = Ring::start(HOP_COUNT, Options::default());
    ring.drop_signals(3);
    ring.withhold_signals(0, &[HOP_COUNT - 1]);
    ring.run_until_reserved(HOP_COUNT - 1);
    ring.simulation.switch_clearing(false);
    let (lift_id, now) = (ring.find_reservation(0).unwrap().reserve.lift_id, ring.simulation.get_time());
    send_signal(&mut ring, now, [3, 4], lift_id, Signal::Cancel);
    ring.simulation.run_for(SECOND / 10);
    let [initiator, last] = [0, HOP_COUNT - 1].map(|position| ring.get_firm(position));
    ring.simulation.start_fault(FaultKind::CutLink(initiator, last), 2 * MINUTE);
    ring.simulation.set_interceptor(initiator, None);
    ring.simulation.run_for(10 * SECOND);
    assert!(ring.is_cancelled(0) && !ring.is_locked(4) && !ring.is_cancelled(HOP_COUNT - 1));
    ring.simulation.run_for(5 * MINUTE);
    assert!(ring.is_cancelled(4) && ring.is_cancelled(HOP_COUNT - 1));
}

/// The initiator cancels, is silent until another loop has had time to take the unlocked debt of node 3 to node 2, and
/// then commits. If that loop took it without room for the late commit, both would be split while they wait for room.
#[test]
fn unlocked_debt_is_lifted_again_only_as_far_as_its_late_commit_has_room() {
    for reverse_limit in [Amount::ZERO, Amount(DEBT.0 / 4), LIMIT] {
        let (mut ring, secret) = start_attack();
        let ([creditor, debtor], spare) = ([2, 3].map(|position| ring.get_firm(position)), u32::from(HOP_COUNT));
        let now = ring.simulation.get_time();
        send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
        let body = DocumentBody::Amend(vec![Setting::GrantedLimit(reverse_limit)]);
        assert_eq!(ring.simulation.post_document(debtor, creditor, Document { number: "limit".into(), body }), SAVED);
        for (firm, peer) in [(debtor, spare), (spare, creditor)] {
            ring.simulation.open_trustline([firm, peer], [LIMIT; 2]);
            ring.simulation.submit(now, firm, peer, build_invoice("1", DEBT));
        }
        ring.simulation.run_for(10 * MINUTE);
        assert_eq!(ring.simulation.get_debt(debtor, creditor), DEBT - reverse_limit.min(DEBT));

        ring.simulation.switch_clearing(false);
        let earlier_net_debts = list_net_debts(&ring);
        let commit = Signal::Decided(Verdict::Commit(secret), None);
        send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), commit);
        ring.simulation.run_for(SECOND);
        assert_eq!(list_net_debts(&ring), earlier_net_debts, "reverse limit {reverse_limit}");
        assert_eq!(ring.simulation.get_debt(creditor, debtor), reverse_limit.min(DEBT));
        assert!(ring.simulation.summarize_logs().iter().all(|summary| summary.violations.is_empty()));
    }
}

#[test]
fn documents_do_not_wait_for_an_unlocked_reservation_whose_late_commit_keeps_its_room() {
    let (mut ring, secret) = start_attack();
    let ([creditor, debtor], now) = ([2, 3].map(|position| ring.get_firm(position)), ring.simulation.get_time());
    send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
    ring.simulation.run_for(3 * SECOND);
    let (invoices, announcement) = (Vec::new(), Some("1".to_string()));
    for (firm, peer, body) in [
        (debtor, creditor, DocumentBody::Amend(vec![Setting::GrantedLimit(DEBT)])),
        (debtor, creditor, DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: Vec::new() }),
        (creditor, debtor, DocumentBody::Payment { amount: DEBT, invoices, announcement }),
        (creditor, debtor, build_invoice("", LIMIT).body),
    ] {
        assert_eq!(ring.simulation.post_document(firm, peer, Document { number: "1".into(), body }), SAVED);
    }
    assert!(ring.find_reservation(2).is_some());
}

/// Node 3 gives node 2 no credit. A document would end its unlocked debt, and the lift then commits late or aborts.
#[test]
fn late_commit_on_paid_debt_changes_no_net_balance() {
    let bodies = [
        (2, DocumentBody::Payment { amount: DEBT, invoices: Vec::new(), announcement: None }),
        (3, DocumentBody::Hold { amount: DEBT, reason: HoldReason::Payment, invoices: Vec::new() }),
        (3, build_invoice("", DEBT).body),
    ];
    for ((position, body), is_committed) in bodies.iter().flat_map(|case| [(case, true), (case, false)]) {
        let (mut ring, secret) = start_attack();
        let ([creditor, debtor], now) = ([2, 3].map(|position| ring.get_firm(position)), ring.simulation.get_time());
        ring.simulation.switch_clearing(false);
        send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
        ring.simulation.run_for(3 * SECOND);
        let limit =
            Document { number: "1".into(), body: DocumentBody::Amend(vec![Setting::GrantedLimit(Amount::ZERO)]) };
        assert_eq!(ring.simulation.post_document(debtor, creditor, limit), SAVED);
        let [issuer, peer] = if *position == 2 { [creditor, debtor] } else { [debtor, creditor] };
        // A payment has moved, so it is saved at once, and leaves the room of the commit by staying outside the balance.
        let is_payment = matches!(body, DocumentBody::Payment { .. });
        assert_eq!(
            ring.simulation.post_document(issuer, peer, Document { number: "late".into(), body: body.clone() }),
            if is_payment { SAVED } else { QUEUED }
        );
        assert_eq!(ring.simulation.post_document(creditor, debtor, build_invoice("ordinary", Amount(1))), SAVED);
        let earlier_net_debts = list_net_debts(&ring);
        let verdict = if is_committed { Verdict::Commit(secret) } else { Verdict::Abort };
        send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), Signal::Decided(verdict, None));
        ring.simulation.run_for(SECOND);
        let view = ring.simulation.get_view(issuer, peer);
        let expected_excess = if is_payment && is_committed { DEBT - Amount(1) } else { Amount::ZERO };
        assert_eq!((view.pending_count, view.record.state.get_over_limit_amount(view.side)), (0, expected_excess));
        assert_eq!(ring.simulation.get_disk(issuer).get_refusals().is_empty(), is_payment || !is_committed);
        assert!(!is_committed || list_net_debts(&ring) == earlier_net_debts);
    }
}

/// The statement of a source is a fact, which no reservation delays.
#[test]
fn late_commit_on_a_bank_payment_leaves_a_signed_claim_until_the_limit_has_room() {
    let (mut ring, secret) = start_attack();
    let ([creditor, debtor], now) = ([2, 3].map(|position| ring.get_firm(position)), ring.simulation.get_time());
    ring.simulation.switch_clearing(false);
    send_signal(&mut ring, now, [0, 1], secret.get_lift_id(), Signal::Cancel);
    ring.simulation.run_for(3 * SECOND);
    let (invoices, value_date) = (Vec::new(), now.get_date());
    for (firm, peer, body) in [
        (debtor, creditor, DocumentBody::Amend(vec![Setting::GrantedLimit(Amount::ZERO)])),
        (
            creditor,
            debtor,
            DocumentBody::Source { source: Source::Bank, posted_through: Some(value_date.add_days(-1)) },
        ),
        (creditor, debtor, DocumentBody::BankPayment { amount: DEBT, invoices, announcement: None, value_date }),
    ] {
        assert_eq!(ring.simulation.post_document(firm, peer, Document { number: "1".into(), body }), SAVED);
    }
    let earlier_net_debts = list_net_debts(&ring);
    let commit = Signal::Decided(Verdict::Commit(secret), None);
    send_signal(&mut ring, now, [0, HOP_COUNT - 1], secret.get_lift_id(), commit);
    ring.simulation.run_for(SECOND);
    assert_eq!(list_net_debts(&ring), earlier_net_debts);
    let view = ring.simulation.get_view(creditor, debtor);
    assert_eq!(view.record.state.get_debt(view.side) + view.record.state.get_over_limit_amount(view.side), DEBT);
    assert!(ring.simulation.summarize_logs().iter().all(|summary| summary.violations.is_empty()));
    assert_eq!(ring.simulation.get_debt(creditor, debtor), Amount::ZERO);
    let body = DocumentBody::Amend(vec![Setting::GrantedLimit(LIMIT)]);
    assert_eq!(ring.simulation.post_document(debtor, creditor, Document { number: "2".into(), body }), SAVED);
    ring.simulation.run_for(SECOND);
    assert_eq!(ring.simulation.get_debt(creditor, debtor), DEBT);
}
