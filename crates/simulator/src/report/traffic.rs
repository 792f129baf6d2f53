//! Messages, frames and commits.

use std::collections::BTreeMap;
use std::iter::Sum;

use serde::{Deserialize, Serialize};

use super::Report;
use crate::workload::Workload;

/// What one node did since clearing was switched on, over all of its restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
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
#[serde(default)]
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

    /// Returns the number of messages sent and received.
    pub fn count_messages(&self) -> u64 {
        self.get_sent_message_count() + self.received_message_count
    }
}

/// The sum of some nodes' counters, and the busiest of those nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficTally {
    sent_messages: BTreeMap<String, u64>,
    frame_count: u64,
    commit_count: u64,
    busiest_firm: usize,
    busiest_node: NodeCounters,
}

impl TrafficTally {
    /// Returns the tally of the node of `firm`.
    pub fn new(firm: usize, counters: NodeCounters) -> Self {
        let NodeCounters { sent_messages, sent_frame_count: frame_count, commit_count, .. } = counters.clone();
        Self { sent_messages, frame_count, commit_count, busiest_firm: firm, busiest_node: counters }
    }

    /// Relates the tally of all nodes to the workload's size and the score in `report`.
    pub fn build_report(self, workload: &Workload, report: &Report) -> TrafficReport {
        let (trustline_count, live_invoice_count) =
            (report.workload.trustline_count.max(1) as f64, report.workload.live_invoice_count);
        let message_count = self.sent_messages.values().sum();
        let counts_by_kind = self.sent_messages.into_iter();
        TrafficReport {
            message_count,
            frame_count: self.frame_count,
            commit_count: self.commit_count,
            messages_per_trustline: counts_by_kind
                .map(|(kind, count)| (kind, count as f64 / trustline_count))
                .collect(),
            messages_per_trustline_to_90_percent: report
                .score
                .find_point(90.0)
                .map(|point| point.message_count as f64 / trustline_count),
            messages_per_live_invoice: (live_invoice_count > 0)
                .then(|| message_count as f64 / live_invoice_count as f64),
            busiest_firm: workload.firms[self.busiest_firm].id.clone(),
            busiest_node: self.busiest_node,
        }
    }
}

impl Sum for TrafficTally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut total = Self::default();
        for Self { sent_messages, frame_count, commit_count, busiest_firm, busiest_node } in tallies {
            sent_messages.into_iter().for_each(|(kind, count)| *total.sent_messages.entry(kind).or_default() += count);
            total.frame_count += frame_count;
            total.commit_count += commit_count;
            if busiest_node.count_messages() >= total.busiest_node.count_messages() {
                (total.busiest_firm, total.busiest_node) = (busiest_firm, busiest_node);
            }
        }
        total
    }
}
