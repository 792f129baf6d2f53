//! The balances that the nodes show, from which the coordinator estimates the score during a run.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_client::api::Trustline;
use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::workload::Workload;

use crate::network::{Network, Node, run_blocking};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The head that each local end shows, by firm and trustline.
pub type ShownHeads = HashMap<(usize, TrustlineId), Head>;

/// One host's share of the balances.
#[derive(Default, Serialize, Deserialize)]
pub struct BalanceSnapshot {
    /// The index and balance of each trustline whose second firm is local, unless it is not open yet.
    balances: Vec<(usize, Amount)>,
    /// See [`HostSample::lifted_amount`](super::journal::HostSample::lifted_amount).
    lifted_amount: Amount,
    /// The ends that are missing or not open, as at a wiped node that has not caught up.
    unknown_end_count: usize,
}

impl BalanceSnapshot {
    /// Repeats [`BalanceSnapshot::take`] until it has every balance. Missing ones could make the optimum zero.
    /// The trustlines with an empty log in `initial_heads` may be missing.
    pub async fn take_complete(network: &Network, initial_heads: &ShownHeads) -> anyhow::Result<Self> {
        let unopened_count = initial_heads.values().filter(|head| head.entry_count == 0).count();
        loop {
            match Self::take(network).await?.0 {
                snapshot if snapshot.unknown_end_count <= unopened_count => return Ok(snapshot),
                _ => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Lists the trustlines of each local node.
    pub async fn take(network: &Network) -> anyhow::Result<(Self, ShownHeads)> {
        let read_node = async |node: &Node| {
            Ok((node.list_items::<Trustline>("/v1/trustlines").await?, node.wait_until_started().await?))
        };
        let (mut snapshot, mut shown_heads, indexes) = (Self::default(), ShownHeads::new(), network.index_trustlines());
        for (node, (items, status)) in network.nodes.iter().zip(network.for_each_node(read_node).await?) {
            snapshot.lifted_amount += status.lifted_amount;
            let open_count = items.iter().filter(|item| item.open).count();
            snapshot.unknown_end_count += node.count_remaining_peers().saturating_sub(open_count);
            for item in items {
                shown_heads.insert((node.firm, item.id), Head { entry_count: item.entry_count, hash: item.head_hash });
                let index =
                    indexes.get(&item.id).filter(|&&index| network.workload.trustlines[index].firms[1] == node.firm);
                snapshot.balances.extend(index.filter(|_| item.open).map(|&index| (index, item.balance)));
            }
        }
        Ok((snapshot, shown_heads))
    }
}

/// The state against which a score is measured.
pub struct StartingPoint {
    pub balances: Vec<Amount>,
    pub optimum: Amount,
    /// The sum of the lifts that had already committed.
    pub lifted_amount: Amount,
}

impl StartingPoint {
    /// Computes the optimum of `balances`, unless they are those of `known`.
    pub fn new(workload: &Workload, balances: Vec<Amount>, known: Option<Self>) -> Self {
        let optimum = known.filter(|known| known.balances == balances).map(|known| known.optimum);
        let optimum = optimum.unwrap_or_else(|| workload.compute_optimum(&balances));
        Self { balances, optimum, lifted_amount: Amount::ZERO }
    }

    /// Does what [`StartingPoint::new`] does for the balances in every host's snapshot. Those of `known`
    /// replace missing ones.
    pub async fn from_snapshots(
        workload: &Arc<Workload>,
        snapshots: Vec<BalanceSnapshot>,
        known: Option<Self>,
    ) -> anyhow::Result<Self> {
        let mut balances = known
            .as_ref()
            .map_or_else(|| vec![Amount::ZERO; workload.trustlines.len()], |known| known.balances.clone());
        for &(index, balance) in snapshots.iter().flat_map(|snapshot| &snapshot.balances) {
            anyhow::ensure!(index < balances.len(), "a host sent a balance for the unknown trustline {index}");
            balances[index] = balance;
        }
        let lifted_amount = Amount(snapshots.iter().map(|snapshot| snapshot.lifted_amount.0).sum::<i64>() / 2);
        let workload = workload.clone();
        run_blocking(move || Self { lifted_amount, ..Self::new(&workload, balances, known) }).await
    }

    /// Returns the score when the lifts of the whole run sum to `lifted_amount`.
    pub fn compute_score(&self, lifted_amount: Amount) -> f64 {
        compute_percent(lifted_amount - self.lifted_amount, self.optimum)
    }
}
