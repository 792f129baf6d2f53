//! Decides from the injected faults whether a split, or a long reservation, is allowed.

use std::ops::Range;
use std::time::Duration;

use anyhow::{bail, ensure};
use sinbrook_protocol::Time;
use sinbrook_testnet::checker::{HistoryReport, LiftEdge, LogSummary, SplitFirm};
use sinbrook_testnet::simulator::{Fault, FaultKind, Simulation};

use super::Counts;

/// Faults that end within this time of a lift's start never split it.
const RECOVERY_PERIOD: Duration = Duration::from_secs(120);
/// One fault holds the other edges of a loop of up to 12 hops for at most this long.
const MAX_RELEASE_TIME: Duration = Duration::from_secs(10);
/// The signals that release those edges cross the loop twice, so that bound holds only up to this link delay.
const MAX_LINK_DELAY: Duration = Duration::from_millis(30);

/// Returns whether `fault` keeps `firm` and `peer` from talking.
fn is_separating(fault: &Fault, firm: u32, peer: u32) -> bool {
    match fault.kind {
        FaultKind::Pause(other)
        | FaultKind::Sleep(other)
        | FaultKind::Freeze(other)
        | FaultKind::Crash(other, _)
        | FaultKind::SlowDisk(other, _) => other == firm || other == peer,
        FaultKind::Partition(ref firms) => firms.contains(&firm) != firms.contains(&peer),
        FaultKind::CutLink(first, second)
        | FaultKind::CutOneWay(first, second)
        | FaultKind::ResetConnection(first, second) => [(first, second), (second, first)].contains(&(firm, peer)),
        FaultKind::ClockStep(..) => false,
    }
}

/// Returns whether `fault` is one of `firm` itself or of its links, as opposed to one of a neighbour.
fn is_own_fault(simulation: &Simulation, fault: &Fault, firm: u32) -> bool {
    match fault.kind {
        FaultKind::Pause(other)
        | FaultKind::Sleep(other)
        | FaultKind::Freeze(other)
        | FaultKind::Crash(other, _)
        | FaultKind::SlowDisk(other, _) => other == firm,
        FaultKind::Partition(ref firms) if firms.len() == 1 => firms.contains(&firm),
        _ => simulation.get_peers(firm).into_iter().any(|peer| is_separating(fault, firm, peer)),
    }
}

/// Returns the number of failed nodes or links that `fault` stands for.
fn count_failures(fault: &Fault) -> usize {
    match fault.kind {
        FaultKind::Partition(ref firms) => firms.len(),
        FaultKind::ClockStep(..) => 0,
        _ => 1,
    }
}

fn list_faults(simulation: &Simulation, period: Range<Time>) -> impl Iterator<Item = &Fault> + Clone {
    simulation.get_faults().iter().filter(move |fault| fault.start <= period.end && fault.get_end() >= period.start)
}

/// Returns whether the second limit of `docs/promises.md` applies to `firm` in `period`: a neighbour was cut off
/// while most of the peers that `firm` samples were away too.
fn is_known_limit(simulation: &Simulation, period: Range<Time>, firm: u32) -> bool {
    let (peers, faults, options) =
        (simulation.get_peers(firm), list_faults(simulation, period), simulation.get_options());
    let mut sampled_peers = peers.clone();
    sampled_peers.retain(|&peer| options.get_machine(peer) != options.get_machine(firm));
    let sampled_peers = if sampled_peers.is_empty() { &peers } else { &sampled_peers };
    let is_away = |peer: &&u32| faults.clone().any(|fault| is_separating(fault, firm, **peer));
    let seems_isolated = 2 * sampled_peers.iter().filter(is_away).count() > sampled_peers.len();
    let isolates_peer = |fault: &Fault| matches!(&fault.kind, FaultKind::Partition(firms) if peers.iter().any(|peer| firms.contains(peer)));
    seems_isolated && faults.clone().any(isolates_peer)
}

/// Checks P3 and the stronger promises for every split, and counts the splits by cause.
pub fn check_splits(
    simulation: &Simulation,
    summaries: &[LogSummary],
    history: &HistoryReport,
    counts: &mut Counts,
) -> anyhow::Result<()> {
    for &SplitFirm { lift, firm, gain } in &history.splits {
        let edges = summaries.iter().flat_map(|summary| &summary.lift_edges).filter(|edge| edge.lift == lift);
        let start = edges.clone().map(|edge| edge.reserved_at).min().unwrap();
        let end = edges.filter_map(|edge| edge.settlement).map(|settlement| settlement.settled_at).max().unwrap();
        let mut faults = list_faults(simulation, start..end);
        let mut late_faults = list_faults(simulation, start + RECOVERY_PERIOD..end);
        let split = format!("lift {lift} changed the net position of firm {firm} by {gain}");
        ensure!(faults.clone().map(count_failures).sum::<usize>() > 1, "single fault: {split}");
        ensure!(late_faults.clone().count() > 0, "short faults: {split}");
        let cause = if late_faults.any(|fault| is_own_fault(simulation, fault, firm)) {
            "split firms: unreachable after 120 s"
        } else if faults.any(|fault| is_own_fault(simulation, fault, firm)) {
            "split firms: unreachable only earlier"
        } else if is_known_limit(simulation, start + RECOVERY_PERIOD..end, firm) {
            "split firms: reachable, with most peers away"
        } else {
            bail!("P3: {split}");
        };
        *counts.entry(cause.into()).or_default() += 1;
    }
    Ok(())
}

/// Checks that the only fault of a run held no reservation between two other nodes for long.
pub fn check_release_times(simulation: &Simulation, summaries: &[LogSummary]) -> anyhow::Result<()> {
    let [fault] = simulation.get_faults() else { bail!("the run does not have exactly one fault") };
    // A node with a slow disk still answers pings, so it has not failed, and the loop waits for its verdict.
    let slowness = if let FaultKind::SlowDisk(_, sync_time) = fault.kind { 2 * sync_time } else { Duration::ZERO };
    let is_covered = |edge: &&LiftEdge| edge.hop_count <= 12 && simulation.get_options().link_delay <= MAX_LINK_DELAY;
    for LogSummary { firm, peer, lift_edges, .. } in summaries {
        for edge in lift_edges.iter().filter(is_covered).filter(|_| !is_separating(fault, *firm, *peer)) {
            let duration = edge.settlement.map_or(Duration::MAX, |settlement| settlement.settled_at - edge.reserved_at);
            ensure!(
                duration <= MAX_RELEASE_TIME + slowness,
                "release: lift {} held {firm}-{peer} for {duration:?}",
                edge.lift
            );
        }
    }
    Ok(())
}
