//! What reaches the holders of a recovery record, and when they may discard it.

use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, MAX_NAMED_INVOICES};
use sinbrook_protocol::recovery::{LOG_UPLOAD_DELAY, RecoveryMessage};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::recovery::{
    CENT, CUSTOMER, HOLDERS, OWNER, THIEF, build_network, get_owner, list_holders, list_invoices, stop_firms,
};
use crate::support::{DAY, HOUR, MINUTE, QUEUED, SAVED, SECOND, SimulationExt, add_loop};

fn lose_disks(simulation: &mut Simulation, firms: &[u32]) {
    firms.iter().for_each(|&firm| simulation.start_fault(FaultKind::Crash(firm, CrashKind::EmptyDisk), SECOND));
}

fn get_entry_count(simulation: &Simulation, peer: u32) -> u64 {
    simulation.get_view(OWNER, peer).record.state.head.entry_count
}

/// Makes `peer` save `count` payments of 20 KB at once.
fn submit_large_payments(simulation: &mut Simulation, peer: u32, count: usize) {
    let (now, invoices) =
        (simulation.get_time(), Vec::from_iter((0..MAX_NAMED_INVOICES).map(|index| format!("{index:0200}"))));
    invoices.iter().for_each(|number| _ = simulation.submit(now, peer, OWNER, build_invoice(number, Amount(10_000))));
    for index in 0..count {
        let body =
            DocumentBody::Transfer { amount: CENT, invoices: invoices.clone(), announcement: None, value_date: None };
        simulation.submit(now, peer, OWNER, Document { number: index.to_string(), body });
    }
}

#[test]
fn large_entries_reach_the_holders_from_either_side() {
    let mut sides = Vec::new();
    for seed in 0..4 {
        let mut simulation = build_network(seed);
        sides.push(simulation.get_view(OWNER, CUSTOMER).side);
        submit_large_payments(&mut simulation, CUSTOMER, 330);
        simulation.run_for(LOG_UPLOAD_DELAY + MINUTE);
        assert!(HOLDERS.iter().all(|&holder| simulation.get_violation(holder, OWNER).is_none()));
        let entry_count = get_entry_count(&simulation, CUSTOMER);
        lose_disks(&mut simulation, &[OWNER, CUSTOMER]);
        simulation.run_for(HOUR);
        assert!(entry_count > 430 && get_entry_count(&simulation, CUSTOMER) == entry_count, "seed {seed}");
    }
    assert!(sides.iter().any(|side| *side != sides[0]));
}

/// A new connection starts a snapshot, which replaces the segments with the recent entries.
#[test]
fn entries_of_seconds_ago_return_if_both_ends_lose_their_disks() {
    for (seed, reconnects) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut simulation = build_network(seed);
        for number in ["1", "2", "3"] {
            assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, CENT)), SAVED);
            simulation.run_for(3 * SECOND);
            if reconnects && number == "2" {
                HOLDERS
                    .iter()
                    .for_each(|&firm| simulation.start_fault(FaultKind::ResetConnection(OWNER, firm), SECOND));
                simulation.run_for(10 * SECOND);
            }
        }
        lose_disks(&mut simulation, &[OWNER, CUSTOMER]);
        simulation.run_for(HOUR);
        assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["1", "2", "3"], "seed {seed}");
    }
}

/// The uploads share the transactions and frames of lifts on a disk with a queue.
#[test]
fn lifts_of_three_seconds_ago_return_if_both_ends_of_a_busy_host_lose_their_disks() {
    for seed in 0..6 {
        let options = Options { seed, holder_count: 3, sync_interval: Duration::from_millis(2), ..Options::default() };
        let mut simulation = Simulation::new(24, options);
        for step in [1, 5, 7, 11] {
            add_loop(&mut simulation, &Vec::from_iter((0..24).map(|index| index * step % 24)));
        }
        simulation.run_for(2 * LOG_UPLOAD_DELAY);
        let count_entries = |simulation: &Simulation| {
            get_entry_count(simulation, 1).min(simulation.get_view(1, OWNER).record.state.head.entry_count)
        };
        let expected_count = count_entries(&simulation) + 1 + seed % 2;
        simulation.switch_clearing(true);
        while count_entries(&simulation) < expected_count {
            simulation.run_for(Duration::from_millis(10));
        }
        simulation.run_for(3 * SECOND);
        lose_disks(&mut simulation, &[OWNER, 1]);
        simulation.switch_clearing(false);
        simulation.run_for(MINUTE);
        assert!(count_entries(&simulation) >= expected_count, "seed {seed}");
    }
}

#[test]
fn recent_entries_need_no_answer_and_settings_do() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    for holder in HOLDERS {
        simulation.withhold_messages(holder, |_, message| {
            matches!(message, Message::Recovery(RecoveryMessage::Stored { .. }))
        });
    }
    let count_current = |simulation: &Simulation| {
        get_owner(simulation).get_recovery_status().holders.iter().filter(|holder| holder.is_current).count()
    };
    for number in ["1", "2"] {
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, CENT)), SAVED);
        simulation.run_for(3 * SECOND);
        assert_eq!(count_current(&simulation), HOLDERS.len());
    }
    let now = simulation.get_time();
    simulation.update_node(OWNER, move |node| node.write_setting(now, "section", "key", Some(Vec::new())));
    simulation.start_fault(FaultKind::ResetConnection(OWNER, CUSTOMER), SECOND);
    simulation.run_for(5 * SECOND);
    assert_eq!(count_current(&simulation), 0);
    HOLDERS.iter().for_each(|&holder| simulation.set_interceptor(holder, None));
    lose_disks(&mut simulation, &[OWNER, CUSTOMER]);
    simulation.run_for(HOUR);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["1", "2"]);
}

/// Only holder 3 has the invoice, and returns after the log has continued without it.
#[test]
fn late_holder_proves_the_loss_of_an_entry() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backups = [OWNER, CUSTOMER].map(|firm| (firm, simulation.take_backup(firm)));
    stop_firms(&mut simulation, &[1, 2, THIEF], MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("lost", CENT)), SAVED);
    simulation.run_for(3 * SECOND);
    stop_firms(&mut simulation, &[3], HOUR);
    for (firm, backup) in backups {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    }
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("new", CENT)), SAVED);
    simulation.run_for(2 * HOUR);
    let count_lost = |firm, peer| simulation.get_node(firm)?.find_lost_entry_count(simulation.get_link(firm, peer)?);
    assert_eq!([count_lost(OWNER, CUSTOMER), count_lost(CUSTOMER, OWNER)], [Some(1), Some(0)]);
}

#[test]
fn head_reaches_the_holders_behind_entries_that_fill_their_quota() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backup = simulation.take_backup(CUSTOMER);
    stop_firms(&mut simulation, &HOLDERS, MINUTE);
    submit_large_payments(&mut simulation, THIEF, 1_700);
    (0..200)
        .for_each(|index| _ = simulation.submit(simulation.get_time(), OWNER, CUSTOMER, build_invoice(index, CENT)));
    simulation.start_fault(FaultKind::Partition([OWNER, THIEF, CUSTOMER].into()), MINUTE);
    simulation.run_for(4 * MINUTE);
    assert!(get_owner(&simulation).get_recovery_status().holders.iter().all(|holder| holder.is_log_quota_used));
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("last", CENT)), SAVED);
    simulation.run_for(3 * SECOND);
    lose_disks(&mut simulation, &[OWNER]);
    simulation.start_fault(FaultKind::Crash(CUSTOMER, CrashKind::OldDisk(backup)), SECOND);
    simulation.withhold_messages(CUSTOMER, |_, message| matches!(message, Message::Recovery(RecoveryMessage::Fetch)));
    simulation.run_for(HOUR);
    let link = simulation.get_link(OWNER, CUSTOMER).unwrap();
    assert_eq!(get_owner(&simulation).find_lost_entry_count(link), Some(201));
}

#[test]
fn holders_without_room_keep_the_last_record_and_the_owner_is_told() {
    let mut simulation = build_network(0);
    stop_firms(&mut simulation, &[THIEF, CUSTOMER], HOUR);
    simulation.run_for(10 * SECOND);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("queued", CENT)), QUEUED);
    simulation.run_for(3 * SECOND);
    assert!(!get_owner(&simulation).is_record_unstored(simulation.get_time()));
    for holder in HOLDERS {
        let refuse_segments = |_, direction, peer, frame: &mut Frame| {
            for message in frame.messages.iter_mut().filter(|_| peer == OWNER && direction == Direction::Outgoing) {
                if matches!(message, Message::Recovery(RecoveryMessage::Stored { .. })) {
                    *message = Message::Recovery(RecoveryMessage::Refused);
                }
            }
        };
        simulation.set_interceptor(holder, Some(Box::new(refuse_segments)));
    }
    stop_firms(&mut simulation, &[OWNER], SECOND);
    simulation.run_for(MINUTE);
    assert!(get_owner(&simulation).is_record_unstored(simulation.get_time()));
    assert_eq!(list_holders(&simulation).len(), 2, "only one holder discards its record to make room");
    HOLDERS.iter().for_each(|&holder| simulation.set_interceptor(holder, None));
    lose_disks(&mut simulation, &[OWNER]);
    simulation.run_for(2 * HOUR);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER), ["queued"]);
    assert!(!get_owner(&simulation).is_record_unstored(simulation.get_time()));
}

#[test]
fn owner_is_told_after_a_day_without_a_current_holder() {
    let mut simulation = build_network(0);
    stop_firms(&mut simulation, &[1, 2, 3, THIEF, CUSTOMER], 2 * DAY);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("queued", CENT)), QUEUED);
    for (duration, expected) in [(HOUR, false), (DAY, true), (DAY, false)] {
        simulation.run_for(duration);
        assert_eq!(get_owner(&simulation).is_record_unstored(simulation.get_time()), expected);
    }
}

#[test]
fn partners_on_other_machines_replace_holders_on_the_same_one() {
    let mut simulation = build_network(0);
    let links = HOLDERS.map(|holder| simulation.get_link(OWNER, holder).unwrap());
    simulation.update_node(OWNER, |node| links.into_iter().for_each(|link| node.set_colocated(link, true)));
    simulation
        .withhold_messages(CUSTOMER, |_, message| matches!(message, Message::Recovery(RecoveryMessage::Stored { .. })));
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    assert_eq!(list_holders(&simulation), [1, THIEF, CUSTOMER]);
    let prefix = format!("held/segment/{:010}", simulation.get_link(2, OWNER).unwrap().0);
    let has_segments = simulation.get_disk(2).get_records().keys().any(|key| key.starts_with(&prefix));
    assert!(has_segments, "a former holder has discarded the record before its successor had it");
}

/// Only holder 1 answers, over a slow link. The owner confirms while both ends have new invoices.
#[test]
fn confirmation_lets_no_new_entry_pass_those_of_a_holder_that_has_answered() {
    let mut simulation = build_network(0);
    simulation.run_for(2 * LOG_UPLOAD_DELAY);
    let backups = [OWNER, CUSTOMER].map(|firm| (firm, simulation.take_backup(firm)));
    stop_firms(&mut simulation, &[THIEF], DAY);
    simulation.start_fault(FaultKind::CutLink(CUSTOMER, 1), DAY);
    for (number, delay) in [("early", 2 * LOG_UPLOAD_DELAY), ("recent", 3 * SECOND)] {
        assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice(number, CENT)), SAVED);
        simulation.run_for(delay);
    }
    stop_firms(&mut simulation, &[2, 3], DAY);
    simulation.set_extra_delay([OWNER, 1], SECOND / 2);
    for (firm, backup) in backups {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::OldDisk(backup)), SECOND);
    }
    simulation.start_fault(FaultKind::CutLink(OWNER, CUSTOMER), 30 * SECOND);
    simulation.run_for(2 * MINUTE);
    assert_eq!(simulation.post_document(CUSTOMER, OWNER, build_invoice("new", CENT)), QUEUED);
    assert_eq!(simulation.post_document(OWNER, CUSTOMER, build_invoice("last", CENT)), QUEUED);
    simulation.confirm_restore(OWNER);
    simulation.run_for(HOUR);
    assert_eq!(list_invoices(&simulation, CUSTOMER, OWNER)[..2], ["early", "recent"]);
}
