//! What a firm is owed and owes. Each trustline, the status and the metrics take their totals from here.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::{Amount, LinkId, Node};
use utoipa::ToSchema;

use super::{ApiError, AppState};
use crate::contacts::Contacts;

/// The open invoices and unapplied credits of one trustline, or of all. Opposite invoices count in full until a set-off
/// has paid them.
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
}

/// What the totals need besides the node.
pub(super) struct TotalsContext {
    pub contacts: Arc<Contacts>,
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
    }
}

impl TotalsContext {
    /// Reads the local settings.
    pub async fn read(state: &AppState) -> Result<Self, ApiError> {
        Ok(Self { contacts: state.contacts.get() })
    }

    /// Returns the totals of `link`.
    pub fn compute_totals(&self, node: &Node, link: LinkId) -> Totals {
        let view = node.get_trustline(link);
        let split_claims = |creditor: Side| {
            let claims = view.record.state.get_claims(creditor);
            let awaited = node.sum_awaited_set_offs(link, creditor.get_opposite());
            (claims - awaited, awaited)
        };
        let [(receivable, receivable_awaiting_peer), (payable, payable_awaiting_peer)] =
            [view.side, view.side.get_opposite()].map(split_claims);
        // A set-off of debt that was paid since its reservation leaves a credit.
        let [receivable, payable] = [(receivable, payable), (payable, receivable)]
            .map(|(claims, opposite)| claims.max(Amount::ZERO) - opposite.min(Amount::ZERO));
        let written_off = if self.contacts.write_offs.contains_key(&view.id) { receivable } else { Amount::ZERO };
        Totals {
            receivable: receivable - written_off,
            payable,
            written_off,
            receivable_awaiting_peer,
            payable_awaiting_peer,
        }
    }
}
