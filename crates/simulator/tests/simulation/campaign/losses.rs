//! Each set of the campaign with more lost directories: beside holders that lie or are away, and at both ends of a
//! trustline at once, during its lifts. `LOSS_SEED_COUNT` is the number of seeds of each set.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use rand::RngExt;
use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::recovery::RecoveryKey;
use sinbrook_simulator::checker::{FaultHistory, LiftKey, LogSummary};
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Lie, Simulation};

use super::answers::History;
use super::faults::{Severity, add_fault, count_crashes, may_lose_disk};
use super::splits::is_separating;
use super::{Counts, Random, Scenario, WORKING_WEEK, assert_seeds_pass, choose_value, count_open_lifts, get_seeds};
use super::{read_variable, restores, run_until_time};
use crate::invariants::{REST_TIMEOUT, list_ends};
use crate::support::{DAY, MINUTE, SimulationExt};

const DEFAULT_SEED_COUNT: u64 = 60;

/// The entries of one trustline that `holder` has stored for `owner`.
struct StoredLog {
    owner: u32,
    holder: u32,
    head: Head,
}

/// The loss of both disks of a trustline.
struct DoubleLoss {
    firms: [u32; 2],
    /// From the loss until both nodes have had time to hear their holders.
    period: Range<Time>,
    /// The indexes of the two crashes among the simulation's faults.
    fault_indexes: Range<usize>,
    stored_logs: Vec<StoredLog>,
}

#[derive(Default)]
pub struct LossInjector {
    double_loss: Option<DoubleLoss>,
}

/// Returns the partners that the running node of `firm` has as holders.
fn list_holders(simulation: &Simulation, firm: u32) -> Vec<u32> {
    let holders = simulation.get_node(firm).map(|node| node.get_recovery_status().holders).unwrap_or_default();
    let is_holder = |&peer: &u32| holders.iter().any(|holder| holder.peer_key == simulation.get_signer(peer).0);
    simulation.get_peers(firm).into_iter().filter(is_holder).collect()
}

/// Decrypts what the disk of `holder` has of the log of `owner` with `peer`.
fn read_stored_log(simulation: &Simulation, [owner, peer]: [u32; 2], holder: u32) -> StoredLog {
    let (key, disk) = (RecoveryKey::new(&simulation.get_signer(owner)), simulation.get_disk(holder));
    let segments = disk.get_records().values().filter(|record| record.key.starts_with("held/segment/"));
    let parts = segments
        .flat_map(|record| &record.value)
        .flat_map(|bytes| key.list_log_parts(simulation.get_signer(holder).0, bytes));
    let mut head = Head::from_trustline(simulation.get_view(owner, peer).id);
    for (_, [start, end]) in parts.filter(|(peer_key, _)| *peer_key == simulation.get_signer(peer).0) {
        if (start.entry_count..end.entry_count).contains(&head.entry_count) {
            head = end;
        }
    }
    StoredLog { owner, holder, head }
}

/// Returns whether the node of `firm` runs, knows `peer`, and has no crash ahead that would lose its disk.
fn is_settled(simulation: &Simulation, firm: u32, peer: u32) -> bool {
    let has_loss = simulation.get_faults().iter().any(|fault| fault.kind.get_rolled_back_firm() == Some(firm));
    simulation.get_node(firm).is_some()
        && simulation.get_link(firm, peer).is_some()
        && (!has_loss || count_crashes(simulation, firm) < simulation.get_statistics(firm).count())
}

fn has_head(simulation: &Simulation, [firm, peer]: [u32; 2], head: Head) -> bool {
    let link = simulation.get_link(firm, peer).expect("the network has healed");
    head.entry_count == 0
        || simulation
            .get_disk(firm)
            .read_entries(link, head.entry_count)
            .next()
            .is_some_and(|entry| entry.get_head() == head)
}

pub fn list_lost_trustlines(simulation: &Simulation) -> Vec<[u32; 2]> {
    let ends = list_ends(simulation).into_iter().filter(|&(firm, peer)| simulation.may_lack_entries(firm, peer));
    ends.map(<[u32; 2]>::from).collect()
}

/// Opens a lost trustline of a healed network again, since a restored node may have refused the queued opening. Then
/// runs until the lifts that may have lost an edge have ended, for at most two weeks.
pub fn finish_lost_trustlines(simulation: &mut Simulation) -> anyhow::Result<()> {
    for [firm, peer] in list_lost_trustlines(simulation) {
        let index = simulation.get_submissions(firm).iter().position(|submission| submission.peer == peer);
        simulation.repeat_submission(simulation.get_time(), firm, index.expect("the first document is the opening"));
        simulation.run_until_idle(REST_TIMEOUT);
    }
    let end = simulation.get_time() + 14 * DAY;
    while !list_lost_trustlines(simulation).is_empty()
        && (0..simulation.get_firm_count()).any(|firm| count_open_lifts(simulation, firm) > 0)
        && simulation.get_time() < end
    {
        run_until_time(simulation, simulation.get_time() + DAY)?;
        simulation.run_until_idle(REST_TIMEOUT);
    }
    Ok(())
}

/// Returns the faults for the checker. With a lost trustline, `check_splits` decides which splits are allowed.
pub fn build_fault_history(
    simulation: &Simulation,
    mut unreachable_firms: BTreeSet<u32>,
    healed_at: Time,
) -> FaultHistory {
    let lost_trustlines = list_lost_trustlines(simulation);
    unreachable_firms.extend((0..simulation.get_firm_count()).filter(|_| !lost_trustlines.is_empty()));
    FaultHistory { unreachable_firms, lost_trustlines, healed_at }
}

/// Returns whether `firm` has only one edge of `lift`, and a trustline that may have lost the other.
pub fn has_lost_edge(simulation: &Simulation, summaries: &[LogSummary], lift: LiftKey, firm: u32) -> bool {
    let ends = summaries.iter().filter(|end| end.firm == firm || end.peer == firm);
    ends.filter(|end| end.lift_edges.iter().any(|edge| edge.lift == lift)).count() == 1
        && simulation.get_peers(firm).into_iter().any(|peer| simulation.may_lack_entries(firm, peer))
}

impl LossInjector {
    /// Makes one firm or both ends of a trustline lose their directories, and some of their holders lie or stop.
    pub fn inject_faults(
        &mut self,
        random: &mut Random,
        simulation: &mut Simulation,
        latest_backups: &[usize],
        draw_period: impl Fn(&mut Random, Time) -> (Time, Duration),
    ) {
        let (now, mut ends) = (simulation.get_time(), list_ends(simulation));
        ends.retain(|&(firm, peer)| is_settled(simulation, firm, peer) && may_lose_disk(simulation, firm));
        let has_lift =
            |&(firm, peer): &(u32, u32)| count_open_lifts(simulation, firm).min(count_open_lifts(simulation, peer)) > 0;
        if ends.iter().any(has_lift) && random.random_bool(0.7) {
            ends.retain(has_lift);
        }
        if ends.is_empty() {
            return;
        }
        let (firm, peer) = choose_value(random, &ends);
        let is_double = self.double_loss.is_none() && ends.contains(&(peer, firm)) && random.random_bool(0.4);
        let firms = &[firm, peer][..1 + usize::from(is_double)];
        let (start, first_index) = (draw_period(random, now).0, simulation.get_faults().len());
        let mut end = start;
        for &firm in firms {
            let backup = latest_backups[firm as usize];
            let old_backup = random.random_range(0..=backup);
            let kinds = [
                CrashKind::EmptyDisk,
                CrashKind::EmptyDisk,
                CrashKind::OldDisk(backup),
                CrashKind::OldDisk(old_backup),
            ];
            let duration = draw_period(random, start).1;
            end = end.max(start + duration);
            add_fault(
                simulation,
                Fault { start, duration, kind: FaultKind::Crash(firm, choose_value(random, &kinds)) },
            );
            for holder in list_holders(simulation, firm).into_iter().filter(|holder| !firms.contains(holder)) {
                let kind = match random.random_range(0..6) {
                    0 => FaultKind::Crash(holder, CrashKind::PowerLoss),
                    1 | 2 => FaultKind::LyingHolder(holder, choose_value(random, &Lie::ALL)),
                    _ => continue,
                };
                // It outlasts the owner's restart, as far as the severity allows.
                let (end_start, end_duration) = draw_period(random, start + duration);
                add_fault(simulation, Fault { start, duration: (end_start + end_duration) - start, kind });
            }
        }
        if is_double {
            simulation.allow_lost_entries([firm, peer]);
            let list_logs = |ends @ [owner, peer]: [u32; 2]| {
                let holders = list_holders(simulation, owner).into_iter().filter(move |&holder| holder != peer);
                holders.map(|holder| read_stored_log(simulation, ends, holder)).collect::<Vec<_>>()
            };
            self.double_loss = Some(DoubleLoss {
                firms: [firm, peer],
                period: now..end + MINUTE,
                fault_indexes: first_index..simulation.get_faults().len(),
                stored_logs: [[firm, peer], [peer, firm]].into_iter().flat_map(list_logs).collect(),
            });
        }
    }

    /// Checks that a trustline which has lost both disks has all that an honest and reachable holder had stored, and
    /// that its owners are told of what is missing.
    pub fn check_outcome(&self, simulation: &Simulation, counts: &mut Counts) -> anyhow::Result<()> {
        let Some(DoubleLoss { firms, period, fault_indexes, stored_logs }) = &self.double_loss else { return Ok(()) };
        let mut count_event = |name: &str| *counts.entry(format!("both ends lost: {name}")).or_default() += 1;
        let is_loss =
            |index, fault: &Fault| fault_indexes.contains(&index) && fault.kind.get_rolled_back_firm().is_some();
        let other_faults = simulation.get_faults().iter().enumerate().filter(|&(index, fault)| !is_loss(index, fault));
        let other_faults = Vec::from_iter(
            other_faults
                .map(|(_, fault)| fault)
                .filter(|fault| fault.start < period.end && fault.get_end() + MINUTE > period.start),
        );
        for &StoredLog { owner, holder, head } in stored_logs {
            // A closure between the draw of the loss and its start makes the owner replace that holder.
            let is_closed = simulation.get_view(owner, holder).is_side_closed();
            if !is_closed && other_faults.iter().all(|fault| !is_separating(fault, owner, holder)) {
                ensure!(
                    has_head(simulation, *firms, head),
                    "record: entry {} at holder {holder} of firm {owner} is lost",
                    head.entry_count
                );
                count_event("records that have returned");
            }
        }
        let [first, second] = *firms;
        let is_kept = |ends @ [firm, peer]: [u32; 2]| {
            simulation.get_head_before_loss(firm, peer).is_none_or(|head| has_head(simulation, ends, head))
        };
        if is_kept([first, second]) && is_kept([second, first]) {
            count_event("trustlines with all entries");
            return Ok(());
        }
        count_event("trustlines with missing entries");
        // An old disk that neither a holder nor a peer contradicts looks like a restart.
        let knows_loss = |firm| simulation.get_node(firm).is_some_and(|node| node.get_restored_at().is_some());
        let is_told = |firm| simulation.get_disk(firm).get_records().keys().any(|key| key.starts_with("local/lost/"));
        let is_empty = |fault: &&Fault| matches!(fault.kind, FaultKind::Crash(_, CrashKind::EmptyDisk));
        let has_empty_disks = simulation.get_faults()[fault_indexes.clone()].iter().filter(is_empty).count() == 2;
        if has_empty_disks
            && firms.iter().all(|&firm| {
                simulation
                    .get_faults()
                    .iter()
                    .skip(fault_indexes.end)
                    .all(|fault| fault.kind.get_rolled_back_firm() != Some(firm))
            })
        {
            ensure!(
                firms.iter().all(|&firm| knows_loss(firm) && is_told(firm)),
                "report: firms {firms:?} are not both told of their loss"
            );
        }
        let [aware_count, told_count] =
            [firms.map(knows_loss), firms.map(is_told)].map(|flags| flags.map(u8::from).iter().sum::<u8>());
        count_event(&format!("{aware_count} nodes know of their loss, and {told_count} owners are told"));
        Ok(())
    }
}

fn assert_losses_pass(run: impl Fn(u64) -> anyhow::Result<Counts> + std::panic::RefUnwindSafe + Sync) {
    let first_seed = get_seeds().start;
    let counts = assert_seeds_pass(first_seed..first_seed + read_variable("LOSS_SEED_COUNT", DEFAULT_SEED_COUNT), run);
    for name in ["records that have returned", "trustlines with missing entries"] {
        assert!(counts.contains_key(&format!("both ends lost: {name}")), "no seed has {name}");
    }
}

#[test]
fn lost_directories_within_a_week_break_no_promise() {
    assert_losses_pass(|seed| Ok(Scenario::with_losses(seed, WORKING_WEEK).run()?.1));
}

#[test]
fn lost_directories_past_the_deadlines_break_no_promise() {
    assert_losses_pass(|seed| Ok(Scenario::with_losses(seed, &[Severity::Overdue]).run()?.1));
}

#[test]
fn lost_directories_beside_blocked_keys_break_no_promise() {
    assert_losses_pass(|seed| Ok(Scenario::with_losses(seed, &[Severity::BlockedKeys]).run()?.1));
}

#[test]
fn lost_directories_beside_open_restores_break_no_promise() {
    assert_losses_pass(|seed| restores::run_restore_rounds(Scenario::with_losses(seed, restores::SEVERITIES)));
}

#[test]
fn lost_directories_at_single_steps_break_no_promise() {
    assert_losses_pass(|seed| History::create(seed, Some(LossInjector::default())).run());
}

/// A lift waits for a restored node that is next on its loop, and whose holders are away.
#[test]
fn regression_seed_of_a_restored_node_without_holders_breaks_no_promise() {
    restores::run_restore_rounds(Scenario::with_losses(4_003_435, restores::SEVERITIES)).unwrap();
}

/// A partner connects, and the locator of another one then makes it a holder. A refusal waits for its upload.
#[test]
fn regression_seed_of_a_holder_from_a_late_locator_breaks_no_promise() {
    Scenario::with_losses(7_720_603, &[Severity::Overdue]).run().unwrap();
}

/// A node aborts at its deadline, the next one unlocks, and the first loses its abort with its disk.
#[test]
fn regression_seed_of_a_lost_abort_breaks_no_promise() {
    super::run_small_seed(4_007_087, Severity::Overdue);
}

/// The write of a recovered trustline completes before any other event of its host.
#[test]
fn regression_seed_of_an_unregistered_link_breaks_no_promise() {
    Scenario::with_losses(22_005_762, &[Severity::Overdue]).run().unwrap();
    Scenario::with_losses(22_010_091, WORKING_WEEK).run().unwrap();
}

/// It has shown bug 9606 while the holders got entries only every five minutes.
#[test]
fn regression_seed_of_a_lost_edge_breaks_no_promise() {
    Scenario::with_losses(22_010_247, WORKING_WEEK).run().unwrap();
}

/// Clients repeat refused documents at a node whose syncs take longer than its reply timeout.
#[test]
fn regression_seeds_of_repeated_refusals_break_no_promise() {
    [42_000_576, 42_001_369, 42_001_921].into_iter().for_each(|seed| super::run_small_seed(seed, Severity::Overdue));
    Scenario::with_losses(42_001_798, &[Severity::Overdue]).run().unwrap();
    Scenario::with_losses(42_000_178, WORKING_WEEK).run().unwrap();
}

#[test]
fn short_loop_through_an_excess_over_a_limit_does_not_hide_a_longer_one() {
    for seed in [42_000_554, 42_001_832, 43_000_981] {
        restores::run_restore_rounds(Scenario::with_losses(seed, restores::SEVERITIES)).unwrap();
    }
}

#[test]
fn lift_that_waits_for_a_restored_node_and_then_for_a_crash_resolves_in_time() {
    Scenario::with_losses(42_000_033, WORKING_WEEK).run().expect("bug 12604");
}

#[test]
fn late_holder_returns_no_queued_invoice_whose_repeat_was_refused() {
    Scenario::with_losses(44_000_344, WORKING_WEEK).run().unwrap();
}
