//! Opens the trustlines of a network, whose ends may be on different hosts.

use std::collections::HashMap;

use anyhow::bail;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::{BatchResult, MAX_BATCH_ITEMS, OpenReceipt, OpenRequest};
use sinbrook_protocol::{Amount, PublicKey, TrustlineId};
use sinbrook_simulator::workload::Reachability;
use sinbrook_store::address::format_relayed_address;

use super::exchange::Exchange;
use super::node::REQUEST_TIMEOUT;
use super::{Network, Node};

/// How a firm's peers reach it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contact {
    public_key: PublicKey,
    port: u16,
    trustline_count: usize,
}

impl Network {
    /// Opens every trustline at its local ends.
    pub(crate) async fn open_trustlines(&mut self, exchange: &Exchange) -> anyhow::Result<()> {
        let contacts = self.exchange_contacts(exchange).await?;
        for &index in self.nodes.iter().flat_map(|node| &node.trustlines) {
            // A host that was lost early has sent no local settings.
            if let [Some(first), Some(second)] = self.workload.trustlines[index].firms.map(|firm| contacts.get(&firm)) {
                self.trustline_ids.insert(index, TrustlineId::from_keys(first.public_key, second.public_key));
            }
        }
        // The end that accepts goes first, because a node refuses a key that it does not know.
        self.for_each_node(async |node| self.open_ends(node, &contacts, false).await).await?;
        exchange.wait_at_barrier("accept").await?;
        self.for_each_node(async |node| self.open_ends(node, &contacts, true).await).await.map(drop)
    }

    /// Returns the local settings of both ends of each local trustline, and of every relay, by firm.
    async fn exchange_contacts(&self, exchange: &Exchange) -> anyhow::Result<HashMap<usize, Contact>> {
        let own_contacts = self.nodes.iter().map(|node| {
            let port = node.config.listen_address.map_or(0, |address| address.port());
            (node.firm, Contact { public_key: node.public_key, port, trustline_count: node.trustlines.len() })
        });
        if let Some(lists) = exchange.gather_messages("contacts", &own_contacts.collect::<Vec<_>>()).await? {
            let contacts: foldhash::HashMap<_, _> = lists.into_iter().flatten().collect();
            let trustlines_by_firm = self.workload.list_trustlines_by_firm();
            let replies = (0..self.hosts.get_count()).map(|host| {
                let trustlines = self.hosts.get_firms(host).iter().flat_map(|&firm| &trustlines_by_firm[firm]);
                let firms = trustlines.flat_map(|&index| self.workload.trustlines[index].firms);
                let relays = self.workload.relay_plan.iter().flat_map(|plan| &plan.relays).copied();
                firms
                    .chain(relays)
                    .filter_map(|firm| Some((firm, *contacts.get(&firm)?)))
                    .collect::<foldhash::HashMap<_, _>>()
            });
            exchange.publish_replies("contacts", replies);
        }
        exchange.receive_reply("contacts").await
    }

    /// Opens the ends at which `node` dials, or those at which it accepts. The firm that is harder to reach dials, or
    /// else the one with fewer trustlines.
    async fn open_ends(&self, node: &Node, contacts: &HashMap<usize, Contact>, is_dialing: bool) -> anyhow::Result<()> {
        let get_address =
            |firm| Some(format!("{}:{}", self.hosts.get_name(self.hosts.find_host(firm)), contacts.get(&firm)?.port));
        let ends = node.trustlines.iter().filter_map(|&index| {
            let trustline = &self.workload.trustlines[index];
            let end = trustline.get_end(node.firm);
            let peer = trustline.firms[1 - end];
            let Contact { public_key, trustline_count, .. } = *contacts.get(&peer)?;
            let [own_reachability, reachability] =
                [node.firm, peer].map(|firm| self.workload.get_reachability(firm, index));
            let address = match reachability {
                Reachability::Relayed(relay) => format_relayed_address(public_key, &get_address(relay)?),
                _ => get_address(peer)?,
            };
            let item = OpenRequest {
                peer_key: public_key,
                address: is_dialing.then_some(address),
                granted_limit: trustline.limits[1 - end],
                accepted_limit: trustline.limits[end],
                daily_approval_limit: Some(Amount::MAX),
            };
            let own_rank = (own_reachability, node.trustlines.len(), node.firm);
            (is_dialing == (own_rank < (reachability, trustline_count, peer))).then_some(item)
        });
        for items in ends.collect::<Vec<_>>().chunks(MAX_BATCH_ITEMS) {
            let attempt = async || node.post_batch::<OpenReceipt>("/v1/trustlines/batch", items.to_vec()).await;
            for result in node.retry_request(REQUEST_TIMEOUT, attempt).await? {
                if let BatchResult::Refused { error } = result {
                    bail!("firm {} cannot open a trustline: {}", node.config.name, error.message);
                }
            }
        }
        Ok(())
    }
}
