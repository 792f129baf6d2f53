//! Decides from the injected faults whether a split is allowed.

use std::time::Duration;

use anyhow::{Context, ensure};
use sinbrook_protocol::Amount;
use sinbrook_simulator::checker::{HistoryReport, LogSummary, SplitFirm};
use sinbrook_simulator::simulator::{Fault, FaultKind, Simulation};

use super::{Counts, losses};

/// Faults that end within this time of a lift's start never split it.
pub const RECOVERY_PERIOD: Duration = Duration::from_hours(7 * 24);
/// A firm whose faults are all this short counts as reachable.
const MAX_BRIEF_FAULT: Duration = Duration::from_secs(30);
/// A weekend is shorter than this.
const MAX_REGULAR_ABSENCE: Duration = Duration::from_hours(3 * 24);

/// The firm has kept most of its peers, but not its neighbour on the loop. `protocol_limits` has directed cases.
const CONNECTED_END: &str = "the better connected end of a cut link";

/// Returns whether `fault` keeps `firm` and `peer` from talking.
pub fn is_separating(fault: &Fault, firm: u32, peer: u32) -> bool {
    match fault.kind {
        FaultKind::Partition(ref firms) => firms.contains(&firm) != firms.contains(&peer),
        FaultKind::CutLink(first, second)
        | FaultKind::CutOneWay(first, second)
        | FaultKind::BlockKey(first, second)
        | FaultKind::ResetConnection(first, second) => [(first, second), (second, first)].contains(&(firm, peer)),
        _ => get_failed_firm(fault).is_some_and(|other| other == firm || other == peer),
    }
}

/// Returns the firm of a fault that strikes exactly one.
fn get_failed_firm(fault: &Fault) -> Option<u32> {
    match fault.kind {
        FaultKind::SlowDisk(firm, _) | FaultKind::Duplicate(firm, _) | FaultKind::LyingHolder(firm, _) => Some(firm),
        FaultKind::Partition(ref firms) if firms.len() == 1 => firms.first().copied(),
        _ => fault.kind.get_stopped_firm(),
    }
}

/// Returns whether `fault` is one of `firm` itself, or cuts the link to one of `peers`.
fn is_own_fault(fault: &Fault, firm: u32, peers: &[u32]) -> bool {
    get_failed_firm(fault)
        .map_or_else(|| peers.iter().any(|&peer| is_separating(fault, firm, peer)), |other| other == firm)
}

/// Returns whether the cut links of `faults` that overlap `fault` take over half of its `peers` from `firm`.
fn is_cut_off(faults: &[&Fault], fault: &Fault, firm: u32, peers: &[u32]) -> bool {
    let overlapping = faults.iter().filter(|other| other.start <= fault.get_end() && other.get_end() >= fault.start);
    let is_cut = |&&peer: &&u32| overlapping.clone().any(|other| is_own_fault(other, firm, &[peer]));
    2 * peers.iter().filter(is_cut).count() > peers.len()
}

/// Returns the number of failed nodes or links that `fault` stands for.
fn count_failures(fault: &Fault) -> usize {
    match fault.kind {
        FaultKind::Partition(ref firms) => firms.len(),
        FaultKind::ClockStep(..) | FaultKind::WrongClock(..) => 0,
        _ => 1,
    }
}

/// Returns the limit of `docs/promises.md` under which the `faults` during a lift may split `firm`. Only a cut of
/// a link to its `neighbours` on the loop counts.
fn find_cause(faults: &[&Fault], firm: u32, peers: &[u32], neighbours: &[u32]) -> Option<&'static str> {
    let own_faults = faults.iter().filter(|fault| is_own_fault(fault, firm, neighbours));
    let has_own_fault = |is_selected: &dyn Fn(&Fault) -> bool| own_faults.clone().any(|fault| is_selected(fault));
    let is_away = |duration| has_own_fault(&|fault| get_failed_firm(fault).is_some() && fault.duration > duration);
    let is_isolated =
        |duration| has_own_fault(&|fault| fault.duration > duration && is_cut_off(faults, fault, firm, peers));
    let has_wrong_clock =
        faults.iter().any(|fault| matches!(fault.kind, FaultKind::WrongClock(other, _) if other == firm));
    let is_lost =
        |&peer: &u32| faults.iter().any(|fault| fault.duration > MAX_BRIEF_FAULT && is_separating(fault, firm, peer));
    let causes = [
        (is_away(MAX_REGULAR_ABSENCE), "away for over three days"),
        (is_isolated(MAX_REGULAR_ABSENCE), "cut off from most peers for over three days"),
        (has_own_fault(&|fault| fault.duration > MAX_REGULAR_ABSENCE), CONNECTED_END),
        (has_own_fault(&|fault| fault.kind.get_rolled_back_firm().is_some()), "disk lost"),
        (is_away(MAX_BRIEF_FAULT) || is_isolated(MAX_BRIEF_FAULT), "away or cut off for up to three days at a time"),
        (has_wrong_clock && has_own_fault(&|fault| matches!(fault.kind, FaultKind::Crash(..))), "wrong clock"),
        (peers.iter().all(is_lost), "every peer was away"),
        (has_own_fault(&|fault| fault.duration > MAX_BRIEF_FAULT), CONNECTED_END),
    ];
    causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
}

/// Checks P3 and the stronger promises for every split, and counts the splits by cause.
pub fn check_splits(
    simulation: &Simulation,
    summaries: &[LogSummary],
    history: &HistoryReport,
    counts: &mut Counts,
) -> anyhow::Result<()> {
    for &SplitFirm { lift, firm, gain } in &history.splits {
        if losses::has_lost_edge(simulation, summaries, lift, firm) {
            *counts.entry("split firms that lost the edge with both disks".into()).or_default() += 1;
            continue;
        }
        let edges = summaries.iter().flat_map(|summary| &summary.lift_edges).filter(|edge| edge.lift == lift);
        let start = edges.clone().map(|edge| edge.reserved_at).min().unwrap();
        let end = edges.filter_map(|edge| edge.settlement).map(|settlement| settlement.settled_at).max().unwrap();
        let faults: Vec<&Fault> =
            simulation.get_faults().iter().filter(|fault| fault.start <= end && fault.get_end() >= start).collect();
        let split = format!("lift {lift} changed the net position of firm {firm} by {gain}");
        ensure!(faults.iter().map(|fault| count_failures(fault)).sum::<usize>() > 1, "single fault: {split}");
        // An edge that both ends have lost is a failure without an end.
        let has_lost_edge = losses::list_lost_trustlines(simulation)
            .iter()
            .any(|&[firm, _]| losses::has_lost_edge(simulation, summaries, lift, firm));
        let failure_end = if has_lost_edge { Some(end) } else { faults.iter().map(|fault| fault.get_end()).max() };
        ensure!(failure_end > Some(start + RECOVERY_PERIOD), "short faults: {split}");
        let ends = summaries.iter().filter(|end| end.lift_edges.iter().any(|edge| edge.lift == lift));
        let pairs = ends.map(|end| [end.firm, end.peer]).filter(|pair| pair.contains(&firm));
        let neighbours: Vec<u32> = pairs.flatten().filter(|&other| other != firm).collect();
        let cause = find_cause(&faults, firm, &simulation.get_peers(firm), &neighbours)
            .with_context(|| format!("P3: {split}"))?;
        let result = if gain < Amount::ZERO { "lost" } else { "gained" };
        *counts.entry(format!("split firms that {result}: {cause}")).or_default() += 1;
    }
    Ok(())
}
