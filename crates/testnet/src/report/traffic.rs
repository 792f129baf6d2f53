//! Messages, frames and commits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ScoreReport;
use crate::workload::Workload;

/// What one node did since clearing was switched on, over all of its restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeCounters {
    /// Messages sent, by kind.
    pub sent_messages: BTreeMap<String, u64>,
    /// Messages received.
    pub received_message_count: u64,
    /// Frames sent.
    pub sent_frame_count: u64,
    /// Transactions written.
    pub commit_count: u64,
    /// The highest rate of messages sent and received, between two polls that are a second or more apart.
    pub peak_messages_per_second: f64,
}

/// Messages and commits since clearing was switched on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficReport {
    /// Messages sent.
    pub message_count: u64,
    /// Frames sent. A frame carries one or more messages.
    pub frame_count: u64,
    /// Transactions written.
    pub commit_count: u64,
    /// Messages sent for each trustline, by kind.
    pub messages_per_trustline: BTreeMap<String, f64>,
    /// Messages sent for each trustline until the score stayed at 90%.
    pub messages_per_trustline_to_90_percent: Option<f64>,
    /// Messages sent for each live invoice, including those that cleared a backlog.
    pub messages_per_live_invoice: Option<f64>,
    /// The firm whose node sent and received the most messages.
    pub busiest_firm: String,
    /// That node's counters.
    pub busiest_node: NodeCounters,
}

/// The network after its last message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SilenceReport {
    /// The time of the last message on the score's clock.
    pub seconds_to_silence: f64,
    /// The length of a later period in which no node was sent a request.
    pub observed_seconds: f64,
    /// The messages sent in that period.
    pub message_count: u64,
    /// The CPU time of all nodes in that period.
    pub cpu_seconds: f64,
}

impl NodeCounters {
    /// Returns the number of messages sent.
    pub fn get_sent_message_count(&self) -> u64 {
        self.sent_messages.values().sum()
    }
}

impl TrafficReport {
    /// Summarizes `counters`, which has one item for each firm.
    pub fn new(workload: &Workload, counters: &[NodeCounters], score: &ScoreReport) -> Self {
        let trustline_count = workload.trustlines.len().max(1) as f64;
        let mut counts_by_kind = BTreeMap::new();
        for (kind, count) in counters.iter().flat_map(|node| &node.sent_messages) {
            *counts_by_kind.entry(kind).or_insert(0) += count;
        }
        let message_count = counts_by_kind.values().sum();
        let live_invoice_count = workload.get_live_invoices().len();
        let nodes = workload.firms.iter().zip(counters);
        let busiest = nodes.max_by_key(|(_, node)| node.get_sent_message_count() + node.received_message_count);
        let (busiest_firm, busiest_node) =
            busiest.map(|(firm, node)| (firm.id.clone(), node.clone())).unwrap_or_default();
        Self {
            message_count,
            frame_count: counters.iter().map(|node| node.sent_frame_count).sum(),
            commit_count: counters.iter().map(|node| node.commit_count).sum(),
            messages_per_trustline: counts_by_kind
                .into_iter()
                .map(|(kind, count)| (kind.clone(), count as f64 / trustline_count))
                .collect(),
            messages_per_trustline_to_90_percent: score
                .find_point(90.0)
                .map(|point| point.message_count as f64 / trustline_count),
            messages_per_live_invoice: (live_invoice_count > 0)
                .then(|| message_count as f64 / live_invoice_count as f64),
            busiest_firm,
            busiest_node,
        }
    }
}
