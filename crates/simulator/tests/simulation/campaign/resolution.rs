//! Decides from the injected faults whether a long reservation is allowed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{bail, ensure};
use sinbrook_protocol::Time;
use sinbrook_simulator::checker::{FaultHistory, HistoryReport, LiftEdge, LiftKey, LogSummary, get_resolution_timeout};
use sinbrook_simulator::simulator::{CONFIRMATION_DELAY, Fault, FaultKind, Simulation};

use super::splits::{RECOVERY_PERIOD, is_separating};
use crate::support::HOUR;

/// One fault holds the other edges of a loop of up to 12 hops for at most this long.
const MAX_RELEASE_TIME: Duration = Duration::from_secs(10);
/// The signals that release those edges cross the loop twice, so that bound holds only up to this link delay.
pub const MAX_LINK_DELAY: Duration = Duration::from_millis(30);

fn get_duration(edge: &LiftEdge) -> Duration {
    edge.settlement.map_or(Duration::MAX, |settlement| settlement.settled_at - edge.reserved_at)
}

/// Returns the edges and the firms of each lift.
fn group_by_lift(summaries: &[LogSummary]) -> BTreeMap<LiftKey, (Vec<&LiftEdge>, BTreeSet<u32>)> {
    let mut lifts: BTreeMap<LiftKey, (Vec<&LiftEdge>, BTreeSet<u32>)> = BTreeMap::new();
    for summary in summaries {
        for edge in &summary.lift_edges {
            let (edges, firms) = lifts.entry(edge.lift).or_default();
            edges.push(edge);
            firms.extend([summary.firm, summary.peer]);
        }
    }
    lifts
}

/// Checks that an unlocked edge has committed only where a lost disk or a split of that same lift explains it.
pub fn check_late_commits(
    simulation: &Simulation,
    summaries: &[LogSummary],
    history: &HistoryReport,
    faults: &FaultHistory,
) -> anyhow::Result<()> {
    for (lift, (edges, firms)) in group_by_lift(summaries) {
        // An abort at a deadline unlocks the next edge. If a disk loses that abort, a late commit avoids a split.
        let mut rolled_back_firms =
            simulation.get_faults().iter().filter_map(|fault| fault.kind.get_rolled_back_firm());
        let has_lost_disk = rolled_back_firms.any(|firm| firms.contains(&firm));
        let is_late = |edge: &&LiftEdge| {
            edge.is_committed()
                && edge.unlocked_at.is_some_and(|time| !has_lost_disk || time - edge.reserved_at <= RECOVERY_PERIOD)
        };
        // A node cancels a lift whose upstream edge is lost, and a late holder may return that edge.
        let has_lost_edge = faults.lost_trustlines.iter().any(|ends| ends.iter().all(|firm| firms.contains(firm)));
        ensure!(
            !edges.iter().any(is_late) || has_lost_edge || history.splits.iter().any(|split| split.lift == lift),
            "late commit: an unlocked edge of lift {lift} has committed"
        );
    }
    Ok(())
}

/// Returns the number of lifts that had a reservation open for over an hour.
pub fn count_long_waits(summaries: &[LogSummary]) -> u64 {
    let edges = summaries.iter().flat_map(|summary| &summary.lift_edges).filter(|edge| get_duration(edge) > HOUR);
    edges.map(|edge| edge.lift).collect::<BTreeSet<_>>().len() as u64
}

/// Checks that each reservation ended within the first resolution timeout in which all firms of its lift were connected.
pub fn check_resolution_times(
    simulation: &Simulation,
    summaries: &[LogSummary],
    history: &FaultHistory,
) -> anyhow::Result<()> {
    let mut faults: Vec<&Fault> = simulation.get_faults().iter().collect();
    faults.sort_by_key(|fault| fault.start);
    let is_affected = |fault, firm| simulation.get_peers(firm).into_iter().any(|peer| is_separating(fault, firm, peer));
    for (lift, (edges, firms)) in group_by_lift(summaries) {
        let timeout = get_resolution_timeout(edges[0].hop_count)
            + history.get_lost_edge_delay(firms.iter().copied(), edges.len(), edges[0].hop_count);
        for edge in edges.into_iter().filter(|edge| get_duration(edge) > timeout) {
            let extend_deadline = |deadline: Time| {
                let own_faults = faults.iter().filter(|fault| firms.iter().any(|&firm| is_affected(fault, firm)));
                own_faults.fold(deadline, |deadline, fault| match fault.start <= deadline {
                    true => deadline.max(fault.get_end() + timeout),
                    false => deadline,
                })
            };
            let mut deadline = extend_deadline(edge.reserved_at + timeout);
            // A restored neighbour may have the next edge in its record, so it answers only after its holders or its owner.
            let waits_for_holders = |restored: u32| {
                let is_active = |fault: &&&Fault| (fault.start..fault.get_end()).contains(&(deadline - timeout));
                simulation.get_peers(restored).iter().any(|peer| firms.contains(peer))
                    && faults.iter().filter(is_active).any(|fault| is_affected(fault, restored))
            };
            let mut restored_firms = faults
                .iter()
                .filter(|fault| fault.start < deadline)
                .filter_map(|fault| fault.kind.get_rolled_back_firm());
            if simulation.get_options().holder_count > 0 && restored_firms.any(waits_for_holders) {
                deadline = extend_deadline(deadline + CONFIRMATION_DELAY);
            }
            let excess = edge.reserved_at + get_duration(edge) - deadline;
            ensure!(excess.is_zero(), "resolution: lift {lift} stayed open {excess:?} too long on a connected loop");
        }
    }
    Ok(())
}

/// Checks that the only fault of a run held no reservation between two other nodes for long.
pub fn check_release_times(simulation: &Simulation, summaries: &[LogSummary]) -> anyhow::Result<()> {
    let faults = simulation.get_faults().iter().filter(|fault| !matches!(fault.kind, FaultKind::WrongClock(..)));
    let [fault] = faults.collect::<Vec<_>>()[..] else { bail!("the run does not have exactly one fault") };
    // A node with a slow disk still answers pings, so it has not failed, and the loop waits for its verdict.
    let slowness = if let FaultKind::SlowDisk(_, sync_time) = fault.kind { 2 * sync_time } else { Duration::ZERO };
    let is_covered = |edge: &&LiftEdge| edge.hop_count <= 12 && simulation.get_options().link_delay <= MAX_LINK_DELAY;
    for LogSummary { firm, peer, lift_edges, .. } in summaries {
        for edge in lift_edges.iter().filter(is_covered).filter(|_| !is_separating(fault, *firm, *peer)) {
            let duration = edge.get_lock_duration().unwrap_or(Duration::MAX);
            ensure!(
                duration <= MAX_RELEASE_TIME + slowness,
                "release: lift {} held {firm}-{peer} for {duration:?}",
                edge.lift
            );
        }
    }
    Ok(())
}
