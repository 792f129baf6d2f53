//! Executes the faults of a workload.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use rustix::process::Signal;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::Time;
use sinbrook_simulator::workload::FaultAction;
use sinbrook_store::database::LEDGER_FILE_NAME;
use tokio::time::{sleep, timeout};

use super::sleep_until;
use crate::network::{Network, Node};

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A lift on one machine lasts some tens of milliseconds.
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Executes the faults of this host's firms that start at `earliest` or later, and returns when all have ended.
pub async fn execute_faults(network: &Network, start: Time, earliest: Time, are_in_lifts: bool) -> anyhow::Result<()> {
    let mut events_by_firm = BTreeMap::<_, Vec<_>>::new();
    for fault in &network.workload.faults {
        let [fault_start, fault_end] = fault.get_period(start);
        if fault_start >= earliest {
            let events = [(fault_start, fault.action, true), (fault_end, fault.action, false)];
            events_by_firm.entry(fault.firm).or_default().extend(events);
        }
    }
    let local_events = events_by_firm.into_iter().filter_map(|(firm, events)| Some((network.find_node(firm)?, events)));
    try_join_all(local_events.map(|(node, events)| execute_events(node, events, are_in_lifts))).await.map(drop)
}

/// Ends any fault that the end of the measured phase interrupted.
pub async fn end_faults(network: &Network) -> anyhow::Result<()> {
    for node in network.workload.faults.iter().filter_map(|fault| network.find_node(fault.firm)) {
        apply_actions(node, &[]).await?;
    }
    Ok(())
}

/// Takes the (time, action, is_start) events of one node. Its faults may overlap.
async fn execute_events(
    node: &Node,
    mut events: Vec<(Time, FaultAction, bool)>,
    are_in_lifts: bool,
) -> anyhow::Result<()> {
    events.sort_by_key(|&(time, ..)| time);
    let (mut active_actions, mut delay) = (Vec::new(), Duration::ZERO);
    for (time, action, is_start) in events {
        if read_wall_clock() < time + delay {
            sleep_until(time + delay).await;
        }
        if are_in_lifts && active_actions.is_empty() {
            _ = timeout(RESERVATION_TIMEOUT, wait_for_reservation(node)).await;
            delay = read_wall_clock() - time;
        }
        if is_start {
            active_actions.push(action);
        } else if let Some(index) = active_actions.iter().position(|active| *active == action) {
            active_actions.swap_remove(index);
        }
        apply_actions(node, &active_actions).await?;
    }
    Ok(())
}

async fn wait_for_reservation(node: &Node) {
    while !node.fetch_status().await.is_ok_and(|status| status.reservation_count > 0) {
        sleep(RESERVATION_POLL_INTERVAL).await;
    }
}

/// Brings `node` into the state that `active_actions` demand.
async fn apply_actions(node: &Node, active_actions: &[FaultAction]) -> anyhow::Result<()> {
    let is_active = |action| active_actions.contains(&action);
    node.process.borrow_mut().check_running()?;
    if is_active(FaultAction::Kill) || is_active(FaultAction::Wipe) {
        node.process.borrow_mut().kill();
        return if is_active(FaultAction::Wipe) { delete_ledger(node) } else { Ok(()) };
    }
    if node.process.borrow().get_id().is_none() {
        node.process.borrow_mut().start()?;
        // Until then the node has no handler for the signals below.
        node.wait_until_started().await?;
    }
    let mut process = node.process.borrow_mut();
    process.set_isolated(is_active(FaultAction::Isolate));
    process.send_signal(if is_active(FaultAction::Pause) { Signal::STOP } else { Signal::CONT });
    Ok(())
}

fn delete_ledger(node: &Node) -> anyhow::Result<()> {
    for entry in std::fs::read_dir(&node.data_directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(LEDGER_FILE_NAME) {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
