//! What must hold in every network of honest nodes once it has come to rest.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::{HistoryReport, LiftKey, LogSummary};
use sinbrook_simulator::optimum::{Debt, compute_max_circulation};
use sinbrook_simulator::simulator::{Reply, Simulation};

use crate::support::SimulationExt;

/// The time that P5 allows, after which the network must also be silent.
pub const REST_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the first 00:00 UTC after `time`.
pub fn get_next_cut_off(time: Time) -> Time {
    time.get_date().add_days(1).get_start()
}

/// Returns both ends of every trustline, each as a firm and its peer.
pub fn list_ends(simulation: &Simulation) -> Vec<(u32, u32)> {
    let list_firm_ends = |firm| simulation.get_peers(firm).into_iter().map(move |peer| (firm, peer));
    (0..simulation.get_firm_count()).flat_map(list_firm_ends).collect()
}

/// Returns whether every document is saved or refused. Every node must be running.
pub fn has_resolved_all(simulation: &Simulation) -> bool {
    let mut submissions = (0..simulation.get_firm_count()).flat_map(|firm| simulation.get_submissions(firm));
    submissions.all(|submission| !matches!(submission.reply, Reply::Unsent | Reply::Pending))
        && list_ends(simulation).into_iter().all(|(firm, peer)| {
            let (view, peer_view) = (simulation.get_view(firm, peer), simulation.get_view(peer, firm));
            view.pending_count == 0 && view.record.state.head == peer_view.record.state.head
        })
}

/// Returns the most debt that lifts can cancel, by the checker's replay of the logs.
pub fn compute_optimum(simulation: &mut Simulation) -> Amount {
    let get_debt = |end: &LogSummary| Debt {
        debtor: end.peer as usize,
        creditor: end.firm as usize,
        amount: end.clearable_amount,
    };
    let debts: Vec<Debt> = simulation.summarize_logs().iter().map(get_debt).collect();
    compute_max_circulation(simulation.get_firm_count() as usize, &debts)
}

/// Checks the `history` of a silent network, and the state of its nodes.
pub fn check_at_rest(simulation: &Simulation, history: &HistoryReport) -> anyhow::Result<()> {
    let busy_firms =
        (0..simulation.get_firm_count()).filter(|&firm| simulation.get_node(firm).is_some_and(|node| !node.is_idle()));
    let find_violation = |(firm, peer)| simulation.get_violation(firm, peer).map(|cause| (firm, peer, cause));
    if let Some((firm, peer, cause)) = list_ends(simulation).into_iter().find_map(find_violation) {
        bail!("violation: firm {firm} found one by the honest firm {peer}: {cause}");
    }
    ensure!(
        simulation.is_idle(),
        "silence: the firms {:?} have timers, and the last frame is {:?} old; {:?}",
        Vec::from_iter(busy_firms),
        simulation.get_time() - simulation.get_last_frame_time(),
        history.violations.first()
    );
    if let Some(violation) = history.violations.first() {
        bail!("{violation}");
    }
    for (firm, peer) in list_ends(simulation) {
        check_end(simulation, firm, peer)?;
    }
    let debts = list_ends(simulation).into_iter().map(|(firm, peer)| simulation.get_debt(firm, peer).max(Amount::ZERO));
    let total_debt: Amount = debts.sum();
    ensure!(total_debt == history.total_debt, "balance: nodes show {total_debt}, not {}", history.total_debt);
    check_split_reports(simulation, history)
}

fn check_end(simulation: &Simulation, firm: u32, peer: u32) -> anyhow::Result<()> {
    let find_end = |firm, peer| simulation.get_node(firm).zip(simulation.get_link(firm, peer));
    let ((node, link), (peer_node, peer_link)) =
        find_end(firm, peer).zip(find_end(peer, firm)).context("recovery: a node or a trustline is missing")?;
    let view = node.get_trustline(link);
    ensure!(view.is_synced, "recovery: firm {firm} is not synced with firm {peer}");
    let is_confirmed = !node.is_restored() || !simulation.get_options().confirms_restores;
    ensure!(is_confirmed, "recovery: firm {firm} is still in restored mode");
    ensure!(view.pending_count == 0, "recovery: firm {firm} has unsaved documents for firm {peer}");
    ensure!(node.get_statistics().open_lift_count == 0, "recovery: firm {firm} has an open lift");
    let (outflow, inflow) = (node.get_discovery().get_outflow(link), -peer_node.get_discovery().get_outflow(peer_link));
    ensure!(outflow == inflow, "plan: firm {firm} has an outflow of {outflow}, and firm {peer} an inflow of {inflow}");
    Ok(())
}

/// Checks that the splits that nodes report to their owners are exactly those in the logs.
fn check_split_reports(simulation: &Simulation, history: &HistoryReport) -> anyhow::Result<()> {
    let expected: BTreeSet<_> = history.splits.iter().map(|split| (split.firm, split.lift, split.gain.abs())).collect();
    let mut reported = BTreeSet::new();
    for firm in 0..simulation.get_firm_count() {
        let disk = simulation.get_disk(firm);
        reported.extend(disk.get_splits().map(|split| (firm, LiftKey::from(split.lift_id), split.amount)));
    }
    // The ends of a trustline that has lost entries cannot know of the edges that they have lost.
    let has_all_entries = |&(firm, ..): &(u32, _, _)| {
        simulation.get_peers(firm).into_iter().all(|peer| simulation.get_head_before_loss(firm, peer).is_none())
    };
    let [reported, expected] =
        [reported, expected].map(|splits| Vec::from_iter(splits.into_iter().filter(has_all_entries)));
    ensure!(reported == expected, "split report: nodes report {reported:?}, and the logs have {expected:?}");
    Ok(())
}
