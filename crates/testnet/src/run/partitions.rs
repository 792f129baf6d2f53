//! Finds the trustlines that are down because this host cannot reach the host of their other end.
//!
//! The harness probes that host itself, so a node that fails to reconnect is not taken for a fault of the network.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sinbrook_client::api::Trustline;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::Time;

use super::Run;
use crate::network::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(15);
const PROBE_CONCURRENCY: usize = 256;
/// The time that the nodes have to reconnect after a failed probe.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(40);

/// The results of this host's probes.
#[derive(Default)]
pub struct Partitions {
    /// The time of the last failed probe of each host that still has an unsynced trustline with this one.
    failure_times: RefCell<BTreeMap<usize, Time>>,
    /// When each host that was unreachable was last found to be reachable again.
    pub heal_times: RefCell<BTreeMap<usize, Time>>,
}

impl Partitions {
    pub fn has_unreachable_host(&self) -> bool {
        !self.failure_times.borrow().is_empty()
    }
}

impl Run<'_> {
    /// Repeats [`Run::find_partitioned_trustlines`]. It returns only with an error.
    pub(super) async fn watch_partitions(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            self.find_partitioned_trustlines().await?;
        }
    }

    /// Probes the remote hosts of the unsynced trustlines, and returns the trustlines whose host is unreachable.
    pub(super) async fn find_partitioned_trustlines(&self) -> anyhow::Result<BTreeSet<usize>> {
        let mut trustlines_by_host = self.group_unsynced_trustlines().await?;
        let probes =
            stream::iter(trustlines_by_host.keys()).map(async |&host| (host, self.exchange.probe_host(host).await));
        let results: Vec<_> = probes.buffer_unordered(PROBE_CONCURRENCY).collect().await;
        let (now, mut failure_times) = (read_wall_clock(), self.partitions.failure_times.borrow_mut());
        failure_times.extend(results.into_iter().filter_map(|(host, is_up)| (!is_up).then_some((host, now))));
        failure_times.retain(|&host, _| !self.network.hosts.is_lost(host));
        let healed_hosts = failure_times
            .extract_if(.., |host, time| !trustlines_by_host.contains_key(host) || now - *time >= RECONNECT_TIMEOUT);
        self.partitions.heal_times.borrow_mut().extend(healed_hosts.map(|(host, _)| (host, now)));
        Ok(failure_times.keys().filter_map(|host| trustlines_by_host.remove(host)).flatten().collect())
    }

    /// Returns the indexes of the unsynced local trustlines by their remote host, unless that is lost.
    async fn group_unsynced_trustlines(&self) -> anyhow::Result<BTreeMap<usize, Vec<usize>>> {
        let (network, hosts) = (self.network, &self.network.hosts);
        let absent_firms = network.workload.find_absent((read_wall_clock() - self.start).as_millis() as u64);
        let list_unsynced = async |node: &Node| {
            // Listing every partner of each absent firm would be much of the load.
            let absent_count = node.peers.iter().filter(|peer| absent_firms.contains(peer)).count();
            if hosts.get_count() == 1 || absent_firms.contains(&node.firm) || self.monitor.is_synced(node, absent_count)
            {
                return Ok(Vec::new());
            }
            // A node that a fault has stopped lists nothing.
            let items = tokio::time::timeout(PROBE_INTERVAL, node.list_items::<Trustline>("/v1/trustlines")).await;
            let items = items.unwrap_or(Ok(Vec::new()))?;
            Ok(items.iter().filter(|item| !item.synced).map(|item| (node.firm, item.id)).collect())
        };
        let ends = network.for_each_node(list_unsynced).await?.concat();
        let (indexes, mut groups) = (network.index_trustlines(), BTreeMap::<_, Vec<_>>::new());
        for (firm, &index) in ends.iter().filter_map(|(firm, id)| Some((*firm, indexes.get(id)?))) {
            groups.entry(hosts.find_host(network.workload.trustlines[index].get_peer(firm))).or_default().push(index);
        }
        groups.retain(|&host, _| host != hosts.index && !hosts.is_lost(host));
        Ok(groups)
    }
}
