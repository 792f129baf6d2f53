//! What a firm is owed and owes. Each trustline, the status and the metrics take their totals from here.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::{Amount, LinkId, Node};
use sinbrook_store::local_settings::LocalSettings;
use utoipa::ToSchema;

/// The open invoices of one trustline or of all, less the unapplied credits of the same direction. Opposite invoices
/// count in full until a set-off has paid them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// What this firm is owed, without what it has written off.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable: Amount,
    /// What this firm owes.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable: Amount,
    /// What this firm is owed by firms that it has written off.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub written_off: Amount,
    /// Receivables that a committed set-off pays once the debtor's node is connected. The totals above omit them.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable_awaiting_peer: Amount,
    /// The same for payables and their creditor.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable_awaiting_peer: Amount,
    /// Receivables that lifts have cancelled provisionally. The totals above omit them.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable_provisional: Amount,
    /// The same for payables.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable_provisional: Amount,
}

impl Totals {
    /// Adds `other`. Limits bound only each balance, so the sums saturate.
    pub(super) fn add_totals(&mut self, other: Self) {
        let add_amount = |total: &mut Amount, amount: Amount| total.0 = total.0.saturating_add(amount.0);
        add_amount(&mut self.receivable, other.receivable);
        add_amount(&mut self.payable, other.payable);
        add_amount(&mut self.written_off, other.written_off);
        add_amount(&mut self.receivable_awaiting_peer, other.receivable_awaiting_peer);
        add_amount(&mut self.payable_awaiting_peer, other.payable_awaiting_peer);
        add_amount(&mut self.receivable_provisional, other.receivable_provisional);
        add_amount(&mut self.payable_provisional, other.payable_provisional);
    }

    /// Returns the totals of `link`.
    pub(super) fn new(node: &Node, link: LinkId, local_settings: &LocalSettings) -> Self {
        let view = node.get_trustline(link);
        let (state, peer) = (&view.record.state, view.side.get_opposite());
        // The claims of each side include the credit that it has received. Here a credit lowers its own account instead.
        let credits: Amount = Side::ALL.into_iter().map(|creditor| state.get_account(creditor).credit).sum();
        let sum_debt = |debtor: Side| {
            let deferred = state.get_over_limit_amount(debtor).max(Amount::ZERO);
            let awaited = node.sum_awaited_set_offs(link, debtor);
            let debt =
                state.get_claims(debtor.get_opposite()) - credits - state.get_provisional_amount(debtor) - deferred;
            (debt - awaited, awaited)
        };
        let [(receivable, receivable_awaiting_peer), (payable, payable_awaiting_peer)] =
            [peer, view.side].map(sum_debt);
        // What exceeds the invoices of an account is owed in the other direction.
        let excess = receivable.min(payable).min(Amount::ZERO);
        let (receivable, payable) = (receivable - excess, payable - excess);
        let written_off = if local_settings.write_offs.contains_key(&view.id) { receivable } else { Amount::ZERO };
        Self {
            receivable: receivable - written_off,
            payable,
            written_off,
            receivable_awaiting_peer,
            payable_awaiting_peer,
            receivable_provisional: state.get_provisional_amount(peer),
            payable_provisional: state.get_provisional_amount(view.side),
        }
    }
}
