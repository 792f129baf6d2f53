//! The totals and counters of a node.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::AccountSummary;
use sinbrook_protocol::node::Statistics;
use sinbrook_protocol::{Amount, PublicKey};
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
