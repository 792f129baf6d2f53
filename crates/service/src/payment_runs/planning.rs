//! Runs the planner of bills on each supplier.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::bank_details::lacks_address;
use sinbrook_protocol::ledger::{BankDetails, DocumentKind};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use sinbrook_reconciliation::payments::{Bill, BillPlan, BillSelection, OmissionCause};
use sinbrook_reports::PeerReference;
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use super::SelectedSupplier;
use crate::bank_details::{ApprovalState, SupplierAccount};
use crate::{Service, ServiceError};

/// The due bills of one supplier.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SupplierBills {
    /// The supplier.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// The account that gets the money, if it is approved.
    pub bank_details: Option<BankDetails>,
    /// Why the bank may reject a transfer to that account.
    pub warning: Option<String>,
    /// What the run pays.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub amount: Amount,
    /// Oldest due first.
    pub bills: Vec<Bill>,
}

/// The references of announcements, by trustline.
pub(super) type References = BTreeMap<TrustlineId, Vec<String>>;

/// What [`BillSelection`] has, for all suppliers.
#[derive(Clone, Default)]
pub(super) struct RunSelection {
    pub due_by: Date,
    pub references: References,
    pub released: References,
    /// If it is present, other suppliers get nothing.
    pub suppliers: Option<Arc<BTreeMap<TrustlineId, SelectedSupplier>>>,
    pub is_finished: bool,
}

pub(super) struct SupplierPlan {
    pub link: LinkId,
    pub account: SupplierAccount,
    pub plan: BillPlan,
    pub is_online: bool,
    /// One of the run's announcements is neither saved nor refused.
    pub is_waiting: bool,
}

pub(super) fn group_references(items: impl IntoIterator<Item = (TrustlineId, String)>) -> References {
    let mut references = References::new();
    items.into_iter().for_each(|(id, reference)| references.entry(id).or_default().push(reference));
    references
}

impl SupplierPlan {
    pub fn has_cause(&self, cause: OmissionCause) -> bool {
        self.plan.bills.iter().flat_map(|bill| &bill.left_out).any(|part| part.cause == cause)
    }

    pub fn into_bills(self) -> SupplierBills {
        let (SupplierAccount { peer, state, approved, .. }, bills) = (self.account, self.plan.bills);
        let amount = bills.iter().map(|bill| bill.amount).sum();
        let bank_details = approved.filter(|_| state == ApprovalState::Approved);
        let warning = (bank_details.as_ref().is_some_and(lacks_address) && amount > Amount::ZERO).then(|| {
            "its account is outside the EEA and has no address, so your bank may reject the transfer; approve it with a \
             town and a country"
                .into()
        });
        SupplierBills { peer, bank_details, warning, amount, bills }
    }
}

impl Service {
    /// Returns the plan of each supplier with due bills, among the trustlines `ids` or all, by name.
    pub(super) async fn plan_suppliers(
        &self,
        selection: RunSelection,
        ids: Option<BTreeSet<TrustlineId>>,
    ) -> Result<Vec<SupplierPlan>, ServiceError> {
        let mut views = self.read_selected_accounts(ids).await;
        views.retain(|view| view.state.get_claims(view.side.get_opposite()) > Amount::ZERO);
        // Each has whether its peer has queued a document that may lower its bills.
        let list_online_links = |node: &Node| -> BTreeMap<_, _> {
            let is_online =
                |link: &LinkId| node.get_trustline(*link).is_synced && !node.get_trustline(*link).is_blocked;
            node.iter_links().filter(is_online).map(|link| (link, node.get_trustline(link).has_peer_hold)).collect()
        };
        let online_links = self.engine.read_uncommitted(list_online_links).await;
        let (local_settings, currency) = (self.local_settings.get(), self.config.currency.clone());
        let plan_all = move |ledger: &Reader| {
            let mut plans = Vec::new();
            for view in &views {
                let [references, released] = [&selection.references, &selection.released]
                    .map(|references| references.get(&view.id).map_or(&[][..], Vec::as_slice));
                let is_online = online_links.contains_key(&view.link) && view.has_caught_up;
                let is_waiting = (view.queued_documents.iter())
                    .any(|document| document.get_kind() == DocumentKind::Hold && references.contains(&document.number));
                let selected = selection.suppliers.as_ref().and_then(|suppliers| suppliers.get(&view.id));
                let default_amount = if selection.suppliers.is_some() { Amount::ZERO } else { Amount(i64::MAX) };
                let max_amount = selected.map_or(default_amount, |selected| selected.max_amount);
                let bill_amounts = selected.and_then(|selected| selected.bills.as_ref());
                let seen_details = selected.and_then(|selected| selected.bank_details.as_ref());
                let (account, plan) = view.read(ledger, |log| {
                    let account =
                        SupplierAccount::new(view.get_peer_reference(), log.find_peer_bank_details(), &local_settings);
                    let obstacle = match account.state {
                        _ if view.state.parties[view.side].profile.currency != currency => {
                            Some(OmissionCause::OtherCurrency)
                        }
                        ApprovalState::New | ApprovalState::Changed => Some(OmissionCause::UnapprovedBankDetails),
                        ApprovalState::Missing => Some(OmissionCause::NoBankDetails),
                        ApprovalState::Approved
                            if seen_details.is_some_and(|seen| Some(seen) != account.approved.as_ref()) =>
                        {
                            Some(OmissionCause::OtherBankDetails)
                        }
                        ApprovalState::Approved if !is_online => Some(OmissionCause::Offline),
                        ApprovalState::Approved => online_links[&view.link].then_some(OmissionCause::QueuedAtSupplier),
                    };
                    let RunSelection { due_by, is_finished, .. } = selection;
                    let selection =
                        BillSelection { due_by, references, released, max_amount, bill_amounts, obstacle, is_finished };
                    (account, log.plan_bills(&selection))
                })?;
                if !plan.bills.is_empty() {
                    plans.push(SupplierPlan { link: view.link, account, plan, is_online, is_waiting });
                }
            }
            plans.sort_by_cached_key(|plan| plan.account.peer.peer_name.to_lowercase());
            Ok(plans)
        };
        self.read_ledger(plan_all).await
    }
}
