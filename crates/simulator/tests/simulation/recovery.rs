//! A firm loses its disk or gets an old one, while the holders of its recovery record lie, are away or lose theirs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::ledger::{Document, DocumentBody, KeyPolicy, Operation, Rejection, Setting, Source, WaitReason};
use sinbrook_protocol::recovery::LOG_UPLOAD_DELAY;
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Amount, Node};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Lie, Options, Simulation, build_invoice};

use crate::campaign::get_seeds;
use crate::invariants::REST_TIMEOUT;
use crate::statements::{build_listed_invoice, build_statement};
use crate::support::{DAY, DEBT, HOUR, LIMIT, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, add_loop};

pub const OWNER: u32 = 0;
pub const HOLDERS: [u32; 3] = [1, 2, 3];
/// Partners that hold only the locator.
pub const THIEF: u32 = 4;
pub const CUSTOMER: u32 = 5;
pub const CENT: Amount = Amount(1);

/// Returns [`OWNER`] with five partners, which also trade in a ring. Nobody confirms a restore.
pub fn build_network(seed: u64) -> Simulation {
    let options = Options {
        seed,
        holder_count: 3,
        confirms_restores: false,
        repeats_queued_documents: false,
        ..Options::default()
    };
    let mut simulation = Simulation::new(6, options);
    for firm in 1..=CUSTOMER {
        simulation.open_trustline([OWNER, firm], [Amount::MAX; 2]);
        assert!(simulation.run_until_idle(REST_TIMEOUT));
    }
    (1..=CUSTOMER).for_each(|firm| simulation.open_trustline([firm, firm % CUSTOMER + 1], [LIMIT; 2]));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    assert_eq!(list_holders(&simulation), HOLDERS);
    simulation
}

pub fn get_owner(simulation: &Simulation) -> &Node {
    simulation.get_node(OWNER).unwrap()
}

pub fn list_holders(simulation: &Simulation) -> Vec<u32> {
    let holders = get_owner(simulation).get_recovery_status().holders;
    (1..=CUSTOMER)
        .filter(|&firm| holders.iter().any(|holder| holder.peer_key == simulation.get_signer(firm).0))
        .collect()
}

pub fn list_invoices(simulation: &Simulation, firm: u32, peer: u32) -> Vec<String> {
    let disk = simulation.get_disk(firm);
    let entries = simulation.get_link(firm, peer).into_iter().flat_map(|link| disk.read_entries(link, 1));
    let find_number = |operation| match operation {
        Operation::Document(document) if matches!(document.body, DocumentBody::Invoice { .. }) => Some(document.number),
        _ => None,
    };
    entries.filter_map(|stored| find_number(stored.entry.operation)).collect()
}

pub fn block_key(simulation: &mut Simulation, firm: u32) {
    let policy = KeyPolicy { approved_key: None, blocked_key: Some(simulation.get_signer(firm).0) };
    simulation.set_key_policy(OWNER, simulation.get_view(OWNER, firm).id, policy);
}

pub fn withdraw_document(simulation: &mut Simulation, peer: u32, number: &str) {
    let link = simulation.get_link(OWNER, peer).unwrap();
    let position =
        get_owner(simulation).list_outbox(link).find(|view| view.document.number == number).unwrap().position;
    simulation.update_node(OWNER, |node| node.withdraw_document(link, position, true).unwrap());
    simulation.set_clearing(simulation.get_time(), OWNER, false);
}

/// What one holder does while the owner recovers.
#[derive(Clone, Copy, Debug)]
enum Conduct {
    Honest,
    Away,
    /// It returns the record from before the owner's decisions.
    OldRecord,
    Lies(Lie),
}

impl Conduct {
    const ALL: [Self; 7] = [
        Self::Honest,
        Self::Away,
        Self::OldRecord,
        Self::Lies(Lie::DeniesRecord),
        Self::Lies(Lie::WithholdsSegments),
        Self::Lies(Lie::AltersSegments),
        Self::Lies(Lie::RepeatsSegment),
    ];

    fn start(self, simulation: &mut Simulation, holder: u32, backup: usize) {
        match self {
            Self::Honest => {}
            Self::Away => simulation.start_fault(FaultKind::Crash(holder, CrashKind::Kill), 10 * MINUTE),
            Self::OldRecord => simulation.start_fault(FaultKind::Crash(holder, CrashKind::OldDisk(backup)), SECOND),
            Self::Lies(lie) => simulation.start_fault(FaultKind::LyingHolder(holder, lie), DAY),
        }
    }
}

/// The owner queues three invoices, and after a backup withdraws one, queues a fourth and blocks `thief`.
fn run_recovery(seed: u64, conduct: Conduct, holder: u32, thief: u32, is_empty: bool) {
    let (mut simulation, mut random) = (build_network(seed), Xoshiro256PlusPlus::seed_from_u64(seed));
    let case = format!("seed {seed}, holder {holder} {conduct:?}, thief {thief}, empty disk {is_empty}");
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("saved", CENT)), SAVED);
    simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::Kill), MINUTE);
    for number in ["early", "withdrawn"] {
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, CENT)), QUEUED);
    }
    simulation.run_for(3 * SECOND);
    let backups = [OWNER, holder].map(|firm| simulation.take_backup(firm));
    withdraw_document(&mut simulation, CUSTOMER, "withdrawn");
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("late", CENT)), QUEUED);
    block_key(&mut simulation, thief);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.post_document(thief, OWNER, build_invoice("false", CENT)), QUEUED);

    conduct.start(&mut simulation, holder, backups[1]);
    let kind = if is_empty { CrashKind::EmptyDisk } else { CrashKind::OldDisk(backups[0]) };
    let outage = Duration::from_millis(random.random_range(1_000..90_000));
    simulation.start_fault(FaultKind::Crash(OWNER, kind), outage);
    // A second crash interrupts the recovery at any point.
    simulation.run_for(outage + Duration::from_millis(random.random_range(0..3_000)));
    random.random_bool(0.5).then(|| simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::Kill), SECOND));
    simulation.run_for(3 * MINUTE);
    assert!(!get_owner(&simulation).is_restored(), "{case}");
    simulation.run_for(HOUR);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["saved", "early", "late"], "{case}");
    assert!(
        simulation.get_view(OWNER, thief).is_blocked && list_invoices(&simulation, OWNER, thief).is_empty(),
        "{case}"
    );
    assert!(simulation.get_disk(OWNER).get_refusals().is_empty(), "{case}");
}

#[test]
fn decisions_and_queued_documents_outlast_the_disk_whatever_one_holder_does() {
    for seed in get_seeds() {
        let conduct = Conduct::ALL[seed as usize % Conduct::ALL.len()];
        let (holder, is_empty) = (HOLDERS[(seed / 14) as usize % HOLDERS.len()], seed / 7 % 2 == 0);
        run_recovery(seed, conduct, holder, if seed % 5 < 2 { holder } else { THIEF }, is_empty);
    }
}

#[test]
fn restored_node_saves_nothing_until_half_of_its_holders_have_answered_or_its_owner_confirms() {
    for is_confirmed in [false, true] {
        let mut simulation = build_network(0);
        HOLDERS[1..].iter().for_each(|&firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), DAY));
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), SECOND);
        simulation.run_for(HOUR);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_invoice("1", CENT)), QUEUED);
        assert!(get_owner(&simulation).is_restored() && get_owner(&simulation).get_recovery_status().is_waiting);
        is_confirmed.then(|| simulation.confirm_restore(OWNER));
        simulation.run_for(if is_confirmed { SECOND } else { DAY });
        assert_eq!(list_invoices(&simulation, OWNER, CUSTOMER), ["1"]);
        assert!(!get_owner(&simulation).is_restored());
    }
}

/// Returns a network whose owner has queued an invoice, while [`CUSTOMER`] is away for a minute.
pub fn queue_invoice_to_absent_customer() -> Simulation {
    let mut simulation = build_network(0);
    simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::Kill), MINUTE);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("queued", CENT)), QUEUED);
    simulation
}

pub fn stop_firms(simulation: &mut Simulation, firms: &[u32], duration: Duration) {
    firms.iter().for_each(|&firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), duration));
}

/// With one early holder, that one has missed the withdrawal.
#[test]
fn rollback_does_not_undo_a_withdrawal_that_late_holders_have() {
    for (early_count, absence) in [(0, 70 * SECOND), (0, 2 * DAY), (1, 2 * DAY)] {
        let mut simulation = queue_invoice_to_absent_customer();
        let (backup, (early, late)) = (simulation.take_backup(OWNER), HOLDERS.split_at(early_count));
        stop_firms(&mut simulation, early, 30 * SECOND);
        withdraw_document(&mut simulation, CUSTOMER, "queued");
        simulation.run_for(3 * SECOND);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), MINUTE);
        stop_firms(&mut simulation, late, absence);
        simulation.run_for(absence + HOUR);
        assert!(list_invoices(&simulation, CUSTOMER, OWNER).is_empty());
        assert_eq!(simulation.get_view(OWNER, CUSTOMER).pending_count, 0);
    }
}

/// All holders have the withdrawal. The partners that replace them after three days do not, also after a restart, or
/// when the record returns from them.
#[test]
fn rollback_does_not_undo_a_withdrawal_that_replaced_holders_have() {
    for second_crash in [None, Some(CrashKind::Kill), Some(CrashKind::EmptyDisk)] {
        let mut simulation = queue_invoice_to_absent_customer();
        let backup = simulation.take_backup(OWNER);
        withdraw_document(&mut simulation, CUSTOMER, "queued");
        simulation.run_for(3 * SECOND);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), MINUTE);
        stop_firms(&mut simulation, &HOLDERS, 5 * DAY);
        for day_index in 0..6 {
            simulation.run_for(DAY);
            assert_eq!(simulation.post_document(OWNER, THIEF, build_invoice(format!("{day_index}"), CENT)), SAVED);
            simulation.run_for(HOUR);
            if let Some(kind) = second_crash.filter(|_| day_index == 3) {
                assert!(list_holders(&simulation).contains(&THIEF));
                simulation.start_fault(FaultKind::Crash(OWNER, kind), SECOND);
            }
        }
        assert!(list_invoices(&simulation, CUSTOMER, OWNER).is_empty(), "{second_crash:?}");
        assert_eq!(simulation.get_view(OWNER, CUSTOMER).pending_count, 0, "{second_crash:?}");
    }
}

/// Restarts the owner of a queued invoice and of `documents`, while two holders are off for two weeks.
fn restart_without_two_holders(documents: &[Document]) -> Simulation {
    let mut simulation = queue_invoice_to_absent_customer();
    for document in documents {
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, document.clone()), QUEUED);
    }
    stop_firms(&mut simulation, &[OWNER], SECOND);
    stop_firms(&mut simulation, &HOLDERS[..2], 14 * DAY);
    simulation.run_for(2 * MINUTE);
    assert!(simulation.get_view(OWNER, CUSTOMER).is_synced);
    simulation
}

/// No disk is lost, and both ends run. The new invoice passes the one from before the restart.
#[test]
fn new_invoice_to_a_connected_customer_is_saved_while_two_holders_are_off() {
    let mut simulation = restart_without_two_holders(&[]);
    let start = simulation.get_time();
    simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT));
    let is_saved = |simulation: &Simulation| list_invoices(simulation, CUSTOMER, OWNER).contains(&"new".into());
    assert!(simulation.run_until_condition(15 * DAY, is_saved));
    let delay = simulation.get_time() - start;
    assert!(delay <= 10 * SECOND, "the invoice is saved after {delay:?}");
    simulation.run_for(15 * DAY);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["new", "queued"]);
}

/// An invoice passes neither a lower limit that it exceeds, nor a higher one that it needs.
#[test]
fn new_invoice_passes_no_waiting_limit_that_decides_it() {
    let build_limit = |limit: Amount| Document {
        number: limit.to_string(),
        body: DocumentBody::Amend(vec![Setting::GrantedLimit(limit)]),
    };
    let mut simulation = restart_without_two_holders(&[build_limit(Amount(2))]);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("excess", Amount(2))), QUEUED);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), SAVED);
    let now = simulation.get_time();
    simulation.update_node(OWNER, |node| node.confirm_outbox(now));
    simulation.run_for(SECOND);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["new", "queued"]);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_limit(Amount(3))), SAVED);

    stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_limit(LIMIT)), QUEUED);
    stop_firms(&mut simulation, &[OWNER], SECOND);
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("large", DEBT)), QUEUED);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("small", CENT)), SAVED);
    simulation.run_for(15 * DAY);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["new", "queued", "small", "large"]);
    let refusals = simulation.get_disk(OWNER).get_refusals().to_vec();
    assert_eq!(Vec::from_iter(refusals.iter().map(|refusal| &refusal.document.number)), ["excess"]);
}

#[test]
#[should_panic(expected = "bug 9501: [true, false, false] are saved")]
fn waiting_terms_and_statements_stop_no_invoice_for_days() {
    let today = build_network(0).get_time().get_date();
    let terms = Document { number: "terms".into(), body: DocumentBody::Amend(vec![Setting::GrantedLimit(LIMIT)]) };
    let cases = [
        (vec![terms.clone()], [OWNER, CUSTOMER], build_invoice("new", CENT)),
        (vec![terms], [CUSTOMER, OWNER], build_invoice("new", CENT)),
        (
            build_statement("a", today, [("queued", CENT)]),
            [OWNER, CUSTOMER],
            build_listed_invoice("new", CENT, today, 60),
        ),
    ];
    let results = cases.map(|(waiting_documents, [issuer, debtor], invoice)| {
        let mut simulation = restart_without_two_holders(&waiting_documents);
        simulation.post_document(issuer, debtor, invoice);
        simulation.run_for(DAY);
        let (node, link) = (simulation.get_node(issuer).unwrap(), simulation.get_link(issuer, debtor).unwrap());
        node.get_pending_documents(link).all(|document| document.number != "new")
            && simulation.get_disk(issuer).get_refusals().is_empty()
    });
    assert!(results == [true; 3], "bug 9501: {results:?} are saved");
}

#[test]
fn new_invoice_leaves_the_limit_to_a_waiting_one() {
    let mut simulation = restart_without_two_holders(&[]);
    simulation.post_document(OWNER, CUSTOMER, build_invoice("new", Amount::MAX));
    simulation.run_for(15 * DAY);
    let numbers = list_invoices(&simulation, CUSTOMER, OWNER);
    assert!(numbers == ["queued"], "bug 9502: {numbers:?} are saved");
}

#[test]
fn document_of_an_earlier_run_waits_for_half_of_the_holders_or_its_repeat() {
    for (absent_count, is_repeated) in [(1, false), (2, false), (3, true)] {
        let mut simulation = queue_invoice_to_absent_customer();
        stop_firms(&mut simulation, &[OWNER], SECOND);
        stop_firms(&mut simulation, &HOLDERS[..absent_count], HOUR);
        simulation.run_for(2 * MINUTE);
        let waiting = get_owner(&simulation).list_outbox(simulation.get_link(OWNER, CUSTOMER).unwrap()).next();
        assert_eq!(waiting.map(|view| view.reason), (absent_count > 1).then_some(WaitReason::Holders));
        assert_eq!(simulation.post_document(OWNER, THIEF, build_invoice("other trustline", CENT)), SAVED);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_invoice("opposite", CENT)), SAVED);
        if is_repeated {
            assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("queued", CENT)), SAVED);
        }
        simulation.run_for(HOUR);
        assert!(list_invoices(&simulation, CUSTOMER, OWNER).contains(&"queued".into()));
    }
}

/// The invoice is newer than every record, but the lost run has never had it.
#[test]
fn old_disk_that_queues_an_invoice_and_restarts_resumes_without_its_owner() {
    let mut simulation = build_network(0);
    let backup = simulation.take_backup(OWNER);
    block_key(&mut simulation, THIEF);
    simulation.run_for(3 * SECOND);
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), SECOND);
    stop_firms(&mut simulation, &[1, 2, 3, THIEF, CUSTOMER], MINUTE);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), QUEUED);
    stop_firms(&mut simulation, &[OWNER], MINUTE);
    simulation.run_for(HOUR);
    assert!(!get_owner(&simulation).is_restored() && simulation.get_view(OWNER, THIEF).is_blocked);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["new"]);
}

/// The old disk is killed while its first segments are on their way, so it has sent more than any holder has.
#[test]
fn old_disk_whose_upload_is_interrupted_resumes_without_its_owner() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backup = simulation.take_backup(OWNER);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("saved", CENT)), SAVED);
    simulation.withhold_messages(
        OWNER,
        |_, message| matches!(message, Message::Recovery(message) if message.find_header().is_some()),
    );
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), SECOND);
    stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
    simulation.run_for(30 * SECOND);
    stop_firms(&mut simulation, &[OWNER], MINUTE);
    simulation.run_for(MINUTE + 30 * SECOND);
    simulation.set_interceptor(OWNER, None);
    assert!(get_owner(&simulation).get_restored_at().is_some() && !get_owner(&simulation).is_restored());
    assert_eq!(list_invoices(&simulation, OWNER, CUSTOMER), ["saved"]);
}

#[test]
fn restored_node_whose_holders_have_lost_the_record_waits_for_its_owner() {
    let mut simulation = build_network(0);
    (0..=3).for_each(|firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND));
    simulation.run_for(HOUR);
    assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_invoice("1", CENT)), SAVED);
    assert!(get_owner(&simulation).is_restored() && list_holders(&simulation) == HOLDERS);
}

/// For the firm with the empty disk, a peer that returns an old prefix is the same as one with an old disk.
#[test]
fn entries_return_up_to_the_last_record_if_both_ends_lose_them() {
    for (seed, is_owner_empty, is_peer_empty) in
        (0..4).flat_map(|seed| [(seed, true, true), (seed, true, false), (seed, false, false)])
    {
        let mut simulation = build_network(seed);
        let backups = [OWNER, CUSTOMER].map(|firm| simulation.take_backup(firm));
        let expected = Vec::from_iter((0..700).map(|index| index.to_string()));
        expected.iter().for_each(|number| {
            _ = simulation.submit(simulation.get_time(), OWNER, CUSTOMER, build_invoice(number, CENT))
        });
        simulation.run_for(LOG_UPLOAD_DELAY + MINUTE);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("unstored", CENT)), SAVED);
        for (firm, is_empty, backup) in [(OWNER, is_owner_empty, backups[0]), (CUSTOMER, is_peer_empty, backups[1])] {
            simulation.start_fault(
                FaultKind::Crash(firm, if is_empty { CrashKind::EmptyDisk } else { CrashKind::OldDisk(backup) }),
                SECOND,
            );
        }
        simulation.run_for(HOUR);
        for (firm, peer) in [(OWNER, CUSTOMER), (CUSTOMER, OWNER)] {
            let (node, case) =
                (simulation.get_node(firm).unwrap(), format!("seed {seed}, {is_owner_empty} {is_peer_empty}"));
            assert!(
                list_invoices(&simulation, firm, peer) == expected && simulation.get_view(firm, peer).is_synced,
                "{case}"
            );
            assert_eq!(node.find_lost_entry_count(simulation.get_link(firm, peer).unwrap()), Some(0), "{case}");
            assert!(!node.is_restored(), "{case}");
        }
    }
}

/// Only [`THIEF`], which returns after an hour, can show that the disk of [`CUSTOMER`] is old.
#[test]
fn both_owners_are_told_although_one_learns_of_its_old_disk_after_the_catch_up() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backup = simulation.take_backup(CUSTOMER);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("lost", CENT)), SAVED);
    assert_eq!(simulation.post_document(THIEF, CUSTOMER, build_invoice("proof", CENT)), SAVED);
    stop_firms(&mut simulation, &[THIEF], HOUR);
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), SECOND);
    simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::OldDisk(backup)), SECOND);
    let list_reports = |simulation: &Simulation| {
        [(OWNER, CUSTOMER), (CUSTOMER, OWNER)].map(|(firm, peer)| {
            simulation.get_node(firm).unwrap().find_lost_entry_count(simulation.get_link(firm, peer).unwrap())
        })
    };
    simulation.run_for(MINUTE);
    assert!(simulation.get_view(OWNER, CUSTOMER).is_synced && list_reports(&simulation) == [None; 2]);
    simulation.run_for(HOUR);
    assert_eq!(list_reports(&simulation), [Some(0); 2]);
}

#[test]
fn refused_invoice_of_an_old_disk_stays_refused_whatever_the_clock_did() {
    for seed in 0..4 {
        let mut simulation = build_network(seed);
        assert_eq!(simulation.post_document(1, 2, build_invoice("first", LIMIT)), SAVED);
        simulation.start_fault(FaultKind::Crash(2, CrashKind::Kill), 10 * SECOND);
        simulation.start_fault(FaultKind::Crash(1, CrashKind::Kill), SECOND);
        simulation.run_for(2 * SECOND);
        simulation.start_fault(FaultKind::WrongClock(1, (10 * MINUTE).as_micros() as i64), 5 * SECOND);
        simulation.run_for(SECOND);
        assert_eq!(simulation.post_document(1, 2, build_invoice("refused", CENT)), QUEUED);
        let backup = simulation.take_backup(1);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.post_document(2, 1, build_invoice("opposite", LIMIT)), SAVED);
        simulation.run_for(11 * MINUTE);
        simulation.start_fault(FaultKind::Crash(1, CrashKind::OldDisk(backup)), SECOND);
        simulation.run_for(HOUR);
        assert_eq!(list_invoices(&simulation, 2, 1), ["first", "opposite"], "seed {seed}");
        assert_eq!(simulation.get_disk(1).get_refusals().len(), 1);
    }
}

#[test]
fn blocked_and_long_absent_holders_are_replaced_and_a_former_one_discards_the_record() {
    let mut simulation = build_network(0);
    block_key(&mut simulation, 1);
    simulation.start_fault(FaultKind::Crash(2, CrashKind::Kill), 5 * DAY);
    for (duration, expected) in [(2 * DAY, [2, 3, 4]), (2 * DAY, [3, 4, 5])] {
        simulation.run_for(duration);
        assert_eq!(simulation.post_document(OWNER, 3, build_invoice(expected[0], CENT)), SAVED);
        simulation.run_for(2 * LOG_UPLOAD_DELAY);
        assert_eq!(list_holders(&simulation), expected);
    }
    simulation.run_for(2 * DAY);
    let prefix = format!("held/segment/{:010}", simulation.get_link(2, OWNER).unwrap().0);
    assert!(!simulation.get_disk(2).get_records().keys().any(|key| key.starts_with(&prefix)));
}

#[test]
fn holder_stores_no_plain_text_and_no_more_than_a_few_snapshots() {
    let mut simulation = build_network(0);
    simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::Kill), DAY);
    simulation.run_for(SECOND);
    for index in 0..2_000 {
        let number = format!("confidential {index}");
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(&number, CENT)), QUEUED);
        simulation.run_for(2 * SECOND);
        withdraw_document(&mut simulation, CUSTOMER, &number);
        simulation
            .update_node(OWNER, |node| node.write_setting(Default::default(), "test", "key", Some(vec![0; 2_000])));
    }
    // The withdrawals take 200 KB, and all changes 4.5 MB.
    assert!(simulation.get_node(1).unwrap().count_held_records().1 < 700_000);
    let disk = simulation.get_disk(1);
    let mut values = disk.get_records().values().flat_map(|record| &record.value);
    assert!(!values.any(|value| value.windows(12).any(|window| window == b"confidential")));
}

#[test]
fn lifts_share_one_upload_and_then_the_network_is_silent() {
    let mut simulation = Simulation::new(5, Options { holder_count: 3, ..Options::default() });
    add_loop(&mut simulation, &[0, 1, 2, 3, 4]);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let upload_counts = Arc::new([AtomicUsize::new(0), AtomicUsize::new(0)]);
    let counters = upload_counts.clone();
    let count_uploads = move |_, direction, _, frame: &mut Frame| {
        for message in frame.messages.iter().filter(|_| direction == Direction::Outgoing) {
            if let Message::Recovery(message) = message
                && let Some(header) = message.find_header()
            {
                counters[usize::from(header.is_log)].fetch_add(1, Ordering::Relaxed);
            }
        }
    };
    simulation.set_interceptor(OWNER, Some(Box::new(count_uploads)));
    simulation.switch_clearing(true);
    for round in 0..20 {
        simulation.run_for(10 * SECOND);
        (0..5).for_each(|firm| {
            _ = simulation.submit(
                simulation.get_time(),
                firm,
                (firm + 1) % 5,
                build_invoice(round, Amount(DEBT.0 / 20)),
            )
        });
    }
    simulation.run_for(HOUR);
    assert!(
        get_owner(&simulation).get_statistics().committed_lift_count > 2 && simulation.get_total_debt() == Amount::ZERO
    );
    let [change_count, log_count] = upload_counts.each_ref().map(|count| count.load(Ordering::Relaxed));
    assert_eq!(log_count, 2, "one for each holder");
    let lift_count = get_owner(&simulation).get_statistics().committed_lift_count as usize;
    assert!(change_count <= 2 * (20 + lift_count), "{change_count} uploads for 20 rounds and {lift_count} lifts");
    assert!(simulation.get_time() - simulation.get_last_frame_time() > 50 * MINUTE);
}

/// The first `old_count` holders return to disks with entries that both ends have lost and replaced. The others answer
/// after `absence`. Returns the owner's invoices.
fn recover_beside_replaced_entries(old_count: usize, absence: Duration) -> Vec<String> {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backups = Vec::from_iter((0..=CUSTOMER).map(|firm| simulation.take_backup(firm)));
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("lost", CENT)), SAVED);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let holder_backups = HOLDERS.map(|holder| (holder, simulation.take_backup(holder)));
    for (firm, backup) in (0..).zip(backups) {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    }
    simulation.run_for(MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), SAVED);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    for &(holder, backup) in &holder_backups[..old_count] {
        simulation.start_fault(FaultKind::Crash(holder, CrashKind::OldDisk(backup)), SECOND);
    }
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), 2 * SECOND);
    stop_firms(&mut simulation, &HOLDERS[old_count..], absence);
    simulation.run_for(absence + MINUTE);
    list_invoices(&simulation, OWNER, CUSTOMER)
}

#[test]
fn old_record_with_replaced_entries_does_not_prevail_over_a_current_one() {
    for (old_count, absence) in [(1, SECOND), (1, 6 * SECOND), (1, DAY), (2, 6 * SECOND)] {
        assert_eq!(recover_beside_replaced_entries(old_count, absence), ["new"], "{old_count} old, {absence:?}");
    }
}

#[test]
#[should_panic(expected = "bug 6201")]
fn old_records_with_replaced_entries_do_not_prevail_over_the_peer() {
    assert_eq!(recover_beside_replaced_entries(2, HOUR), ["new"], "bug 6201");
}

/// The owner lists a queued invoice as refused, and at once loses its disk. Meanwhile the customer queues a higher limit.
#[test]
fn listed_refusal_outlasts_the_disk_and_keeps_its_cause() {
    let build_limit = |limit: Amount| Document {
        number: limit.to_string(),
        body: DocumentBody::Amend(vec![Setting::AcceptedLimit(limit)]),
    };
    for (absent_count, restarts) in [(0, false), (1, false), (3, false), (3, true)] {
        let mut simulation = build_network(0);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(CENT)), SAVED);
        stop_firms(&mut simulation, &[CUSTOMER], 5 * SECOND);
        simulation.run_for(SECOND / 10);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("refused", LIMIT)), QUEUED);
        simulation.run_for(2 * SECOND);
        stop_firms(&mut simulation, &HOLDERS[..absent_count], HOUR);
        if restarts {
            simulation.run_for(MINUTE);
            stop_firms(&mut simulation, &[OWNER], SECOND);
        }
        let is_listed = |simulation: &Simulation| !simulation.get_disk(OWNER).get_refusals().is_empty();
        assert!(simulation.run_until_condition(if absent_count > 1 { 2 * HOUR } else { MINUTE }, is_listed));
        assert!(matches!(simulation.get_disk(OWNER).get_refusals()[0].rejection, Rejection::OverLimit { .. }));
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::EmptyDisk), 10 * SECOND);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_limit(LIMIT)), QUEUED);
        simulation.run_for(2 * HOUR);
        assert!(list_invoices(&simulation, CUSTOMER, OWNER).is_empty(), "{absent_count} absent holders");
    }
}

/// While the clock is behind the outbox, two runs from one disk continue from the same position.
#[test]
fn record_replaces_no_document_that_an_old_disk_has_queued_since() {
    for is_withdrawn in [false, true] {
        let mut simulation = build_network(0);
        let queue_invoice = |simulation: &mut Simulation, number| {
            assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, CENT)), QUEUED);
            simulation.run_for(2 * SECOND);
        };
        simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::Kill), 10 * MINUTE);
        queue_invoice(&mut simulation, "first");
        let backup = simulation.take_backup(OWNER);
        simulation.start_fault(FaultKind::ClockStep(OWNER, -(HOUR.as_micros() as i64)), Duration::ZERO);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::Kill), SECOND);
        simulation.run_for(5 * SECOND);
        queue_invoice(&mut simulation, "lost run");
        is_withdrawn.then(|| withdraw_document(&mut simulation, CUSTOMER, "lost run"));
        simulation.run_for(2 * SECOND);
        simulation.start_fault(FaultKind::Partition([OWNER].into()), 20 * SECOND);
        simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), SECOND);
        simulation.run_for(5 * SECOND);
        queue_invoice(&mut simulation, "new run");
        simulation.run_for(HOUR);
        let invoices = list_invoices(&simulation, CUSTOMER, OWNER);
        let has_invoice = |number: &str| invoices.iter().any(|saved| saved == number);
        assert_eq!(["first", "lost run", "new run"].map(has_invoice), [true, !is_withdrawn, true]);
    }
}

/// The disk is older than the invoice, so no document waits when the holders are replaced. Holder 1 has missed the
/// withdrawal, and returns before the two that have it.
#[test]
fn former_holder_does_not_undo_a_withdrawal_that_the_other_former_holders_have() {
    let mut simulation = build_network(0);
    let backup = simulation.take_backup(OWNER);
    stop_firms(&mut simulation, &[CUSTOMER], 6 * DAY);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("withdrawn", CENT)), QUEUED);
    simulation.run_for(3 * SECOND);
    stop_firms(&mut simulation, &HOLDERS[..1], 5 * DAY);
    withdraw_document(&mut simulation, CUSTOMER, "withdrawn");
    simulation.run_for(3 * SECOND);
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), MINUTE);
    stop_firms(&mut simulation, &HOLDERS[1..], 7 * DAY);
    for day_index in 0..8 {
        simulation.run_for(DAY);
        simulation.post_document(OWNER, THIEF, build_invoice(day_index, CENT));
        simulation.run_for(HOUR);
    }
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), [""; 0]);
}

#[test]
fn bank_payment_does_not_pass_its_invoice_behind_a_waiting_attestation() {
    let mut simulation = build_network(0);
    let today = simulation.get_view(OWNER, CUSTOMER).record.state.booked_at.get_date();
    let build_document = |number: &str, body| Document { number: number.into(), body };
    let build_import = |number| {
        let body = DocumentBody::ImportedInvoice {
            amount: DEBT,
            issue_date: today,
            due_date: None,
            is_listed: false,
            open: None,
            exclusion: None,
        };
        build_document(number, body)
    };
    let source = DocumentBody::Source { source: Source::Bank, posted_through: Some(today.add_days(-3)) };
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_document("source", source)), SAVED);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_import("A")), SAVED);
    stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
    simulation.run_for(10 * SECOND);
    let posted = DocumentBody::PostedThrough { day: today.add_days(-2), first_day: Some(today.add_days(-2)) };
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_document("posted", posted)), QUEUED);
    stop_firms(&mut simulation, &[OWNER], SECOND);
    stop_firms(&mut simulation, &HOLDERS[..2], HOUR);
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_import("B")), QUEUED);
    let payment =
        DocumentBody::BankPayment { amount: DEBT, invoices: vec!["B".into()], announcement: None, value_date: today };
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_document("P", payment)), QUEUED);
    simulation.run_for(2 * HOUR);
    let disk = simulation.get_disk(OWNER);
    let entries = disk.read_entries(simulation.get_link(OWNER, CUSTOMER).unwrap(), 1);
    let numbers = Vec::from_iter(entries.filter_map(|stored| match stored.entry.operation {
        Operation::Document(document) => Some(document.number),
        _ => None,
    }));
    assert_eq!(numbers[numbers.len() - 3..], ["posted", "B", "P"]);
}

#[test]
fn invoice_of_the_peer_does_not_pass_the_waiting_limit_that_it_needs() {
    for absent_count in [0, 2] {
        let mut simulation = build_network(0);
        let build_limit = |limit: Amount| Document {
            number: limit.to_string(),
            body: DocumentBody::Amend(vec![Setting::AcceptedLimit(limit)]),
        };
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_limit(CENT)), SAVED);
        simulation.start_fault(FaultKind::CutLink(OWNER, CUSTOMER), 3 * MINUTE);
        simulation.start_fault(FaultKind::ResetConnection(OWNER, CUSTOMER), SECOND);
        simulation.run_for(2 * MINUTE);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_limit(LIMIT)), QUEUED);
        assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_invoice("large", DEBT)), QUEUED);
        stop_firms(&mut simulation, &[OWNER], SECOND);
        stop_firms(&mut simulation, &HOLDERS[..absent_count], HOUR);
        simulation.run_for(5 * MINUTE);
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), SAVED);
        simulation.run_for(DAY);
        assert!(list_invoices(&simulation, OWNER, CUSTOMER).contains(&"large".into()), "{absent_count}");
    }
}

#[test]
fn bank_payment_does_not_pass_the_paused_invoice_that_it_names() {
    let mut simulation = build_network(0);
    let today = simulation.get_view(OWNER, CUSTOMER).record.state.booked_at.get_date();
    let post_body = |simulation: &mut Simulation, number: &str, body| {
        simulation.post_document(OWNER, CUSTOMER, Document { number: number.into(), body })
    };
    let body = DocumentBody::Source { source: Source::Bank, posted_through: Some(today.add_days(-3)) };
    assert_eq!(post_body(&mut simulation, "source", body), SAVED);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("unpaid", DEBT)), SAVED);
    stop_firms(&mut simulation, &[CUSTOMER], MINUTE);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("paid", DEBT)), QUEUED);
    let backup = simulation.take_backup(OWNER);
    assert_eq!(simulation.post_document(OWNER, THIEF, build_invoice("proof", CENT)), SAVED);
    HOLDERS.iter().for_each(|&firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND));
    simulation.start_fault(FaultKind::Crash(OWNER, CrashKind::OldDisk(backup)), SECOND);
    simulation.run_for(HOUR);
    assert!(get_owner(&simulation).is_restored() && list_invoices(&simulation, CUSTOMER, OWNER) == ["unpaid"]);
    let invoices = vec!["paid".into()];
    let body = DocumentBody::BankPayment { amount: DEBT, invoices, announcement: None, value_date: today };
    assert_eq!(post_body(&mut simulation, "row", body), QUEUED, "the row pays the other invoice");
}
