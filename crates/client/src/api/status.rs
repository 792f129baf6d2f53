//! The totals and counters of a node.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::AccountSummary;
use sinbrook_protocol::{Amount, PublicKey, node};
use utoipa::ToSchema;

use super::trustlines::Totals;

/// The node's identity, totals and counters.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The firm's name.
    pub name: String,
    /// The ISO 4217 code of every amount.
    pub currency: String,
    /// The firm's identity.
    pub public_key: PublicKey,
    /// The id of the node's process.
    pub process_id: u32,
    /// Whether the node takes part in clearing.
    pub clearing: bool,
    /// Whether the node has no timer, so that it does nothing until a peer or a user sends something.
    pub idle: bool,
    /// Trustlines that are written off. The next five counts leave them out.
    #[serde(default)]
    #[schema(required)]
    pub written_off_count: u64,
    /// The number of trustlines.
    pub trustline_count: u64,
    /// Trustlines with a connection.
    pub connected_count: u64,
    /// Trustlines whose connection has found both logs equal.
    pub synced_count: u64,
    /// Trustlines that have been synced at some time since the process started.
    pub caught_up_count: u64,
    /// Trustlines that are open on both sides.
    pub open_count: u64,
    /// This node's documents that are not saved yet.
    pub pending_count: u64,
    /// Reservations of unfinished lifts.
    pub reservation_count: u64,
    /// The time since the start of the lift with the oldest open reservation.
    pub oldest_reservation_ms: Option<u64>,
    /// The sums over all trustlines in `currency`.
    #[serde(flatten)]
    pub totals: Totals,
    /// The sum of all committed lifts on those trustlines, receivables and payables alike.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub lifted_amount: Amount,
    /// How much of this firm's receivables was set off although it was paid otherwise, as far as the logs show.
    #[serde(default)]
    #[schema(required)]
    pub receivable_set_offs: SetOffShare,
    /// The same for its payables.
    #[serde(default)]
    #[schema(required)]
    pub payable_set_offs: SetOffShare,
    /// The counters since the process started.
    pub statistics: Statistics,
}

/// The final set-offs of one direction, over all trustlines.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SetOffShare {
    /// What they have paid of invoices.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub set_off: Amount,
    /// The part that fell on invoices which a transfer or a credit note had paid.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub paid_twice: Amount,
    /// That part in percent.
    pub paid_twice_percent: f64,
}

impl SetOffShare {
    /// Adds the set-offs of `account`.
    pub fn add_account(&mut self, account: AccountSummary) {
        self.set_off.0 = self.set_off.0.saturating_add(account.set_off_amount.0);
        self.paid_twice.0 = self.paid_twice.0.saturating_add(account.paid_set_off_amount.0);
        self.paid_twice_percent = (1e4 * self.paid_twice.0 as f64 / self.set_off.0.max(1) as f64).round() / 100.0;
    }
}

/// The counters of one run of a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Statistics {
    /// Messages sent, by kind.
    pub sent_messages: BTreeMap<String, u64>,
    /// Messages received.
    pub received_message_count: u64,
    /// Frames sent.
    pub sent_frame_count: u64,
    /// Transactions written.
    pub commit_count: u64,
    /// Lifts that this node initiated.
    pub started_lift_count: u64,
    /// Lifts for which this node's verdict was to commit.
    pub committed_lift_count: u64,
    /// Lifts for which this node's verdict was to abort.
    pub aborted_lift_count: u64,
    /// Lifts that changed only one of this node's edges.
    pub split_lift_count: u64,
    /// Unfinished lifts.
    pub open_lift_count: u64,
    /// The receivables that lifts cancelled in this run. `/v1/cleared` has all debt that the firm has cleared.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub cleared_amount: Amount,
    /// Connections that this node closed after an unanswered ping.
    pub timeout_count: u64,
}

impl From<&node::Statistics> for Statistics {
    fn from(statistics: &node::Statistics) -> Self {
        Self {
            sent_messages: statistics.sent_messages.iter().map(|(kind, count)| (kind.to_string(), *count)).collect(),
            received_message_count: statistics.received_message_count,
            sent_frame_count: statistics.sent_frame_count,
            commit_count: statistics.commit_count,
            started_lift_count: statistics.started_lift_count,
            committed_lift_count: statistics.committed_lift_count,
            aborted_lift_count: statistics.aborted_lift_count,
            split_lift_count: statistics.split_lift_count,
            open_lift_count: statistics.open_lift_count,
            cleared_amount: statistics.cleared_amount,
            timeout_count: statistics.timeout_count,
        }
    }
}
