//! The firm's own bank account, and the approval of its suppliers' accounts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_engine::event_loop::authors::AUTHOR;
use sinbrook_formats::bank_details::normalize_bank_details;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{BankDetails, Document, DocumentBody, DocumentKind, Side};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{Amount, LinkId, Node, Time, TrustlineId};
use sinbrook_reconciliation::payments::{BANK_DETAILS_PREFIX, LogReader, StatedAccount, find_stated_bank_details};
use sinbrook_reports::{Page, PeerReference, Search};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::{BankApproval, LocalSettings, StatedBankDetails};
use utoipa::{IntoParams, ToSchema};

use crate::links::build_peer_reference;
use crate::{ErrorCode, PageQuery, Service, ServiceError, SortKey};

/// The least time between two searches for customers that lack the details.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The account from which this firm pays, and to which its customers pay.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct OwnBankDetails {
    /// Null until an owner has set it.
    #[schema(required)]
    pub bank_details: Option<BankDetails>,
}

/// Whether a supplier can be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalState {
    /// It has stated other details since the approval.
    Changed,
    /// It has stated its first details.
    New,
    /// It has stated none, and none were typed.
    Missing,
    /// A run pays to `approved`.
    Approved,
}

/// The bank details of one supplier.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct SupplierAccount {
    /// The supplier.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// Whether it can be paid.
    pub state: ApprovalState,
    /// What its node has stated last. Nothing proves that the account is the supplier's.
    pub stated: Option<BankDetails>,
    /// It changes whenever the supplier states an account.
    #[serde(default)]
    pub revision: u64,
    /// The booking time of `stated`.
    #[serde(skip)]
    stated_at: Timestamp,
    /// What an owner has approved last.
    pub approved: Option<BankDetails>,
    /// The login of that owner.
    pub approved_by: Option<String>,
    /// The time of that approval.
    pub approved_at: Option<Timestamp>,
}

/// Selects suppliers.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SupplierFilter {
    /// Only this trustline.
    pub trustline_id: Option<TrustlineId>,
    /// Only this state.
    #[param(inline)]
    pub state: Option<ApprovalState>,
    /// A part of the name or of the account code, in either letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
}

/// An owner's decision to pay one supplier to one account.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BankApprovalRequest {
    /// The trustline with the supplier.
    pub trustline_id: TrustlineId,
    /// The details that the owner has checked. They need not be the stated ones.
    pub bank_details: BankDetails,
    /// The `revision` that the owner has seen. If the supplier has stated an account since, nothing is approved.
    pub revision: Option<u64>,
}

impl SupplierAccount {
    pub(crate) fn new(peer: PeerReference, stated: Option<StatedAccount>, local_settings: &LocalSettings) -> Self {
        let (revision, stated_at) =
            stated.as_ref().map(|stated| (stated.sequence, to_timestamp(stated.booked_at))).unwrap_or_default();
        let stated = stated.map(|stated| stated.details);
        let approval = local_settings.bank_approvals.get(&peer.trustline_id).cloned();
        let state = match (&stated, &approval) {
            (None, None) => ApprovalState::Missing,
            (Some(_), None) => ApprovalState::New,
            // An owner rejects one statement, so the same account counts as a change when it is stated again.
            (Some(stated), Some(approval))
                if *stated != approval.details
                    && (Some(stated) != approval.rejected.as_ref() || stated_at > approval.approved_at) =>
            {
                ApprovalState::Changed
            }
            (_, Some(_)) => ApprovalState::Approved,
        };
        Self {
            peer,
            state,
            stated,
            revision,
            stated_at,
            approved_by: approval.as_ref().and_then(|approval| approval.author.clone()),
            approved_at: approval.as_ref().map(|approval| approval.approved_at),
            approved: approval.map(|approval| approval.details),
        }
    }
}

impl Service {
    /// Returns the firm's own account.
    pub fn get_bank_details(&self) -> OwnBankDetails {
        OwnBankDetails { bank_details: self.local_settings.get().bank_details.clone().map(|stated| stated.details) }
    }

    /// Sets the firm's own account, which each customer then gets over its trustline.
    pub async fn set_bank_details(self: &Arc<Self>, details: BankDetails) -> Result<OwnBankDetails, ServiceError> {
        let details = normalize_bank_details(details).map_err(ServiceError::invalid)?;
        // A repeat is stated again, because a thief with an earlier key may have stated another account meanwhile.
        let stated = StatedBankDetails { number: format_number(read_wall_clock()), details };
        build_statement(&stated).validate().map_err(ServiceError::invalid)?;
        let save_details = |local_settings: &mut LocalSettings| {
            local_settings.bank_details = Some(stated);
            Ok::<_, ServiceError>(())
        };
        self.local_settings.update(save_details).await?;
        self.engine.store_decisions().await;
        self.follow_bank_details();
        Ok(self.get_bank_details())
    }

    /// States the firm's current account to each firm that is or becomes a customer, until that account is replaced.
    pub(crate) fn follow_bank_details(self: &Arc<Self>) {
        let Some(stated) = self.local_settings.get().bank_details.clone() else { return };
        let (service, mut commits, document) = (self.clone(), self.engine.watch_commits(), build_statement(&stated));
        tokio::spawn(async move {
            let mut informed_links = Arc::new(BTreeSet::new());
            loop {
                service.wait_for_end_of_restore().await;
                // The guard keeps these documents from following those of a later account.
                let guard = service.start_plan().await;
                if service.local_settings.get().bank_details.as_ref() != Some(&stated) {
                    return;
                }
                let (known_links, statement) = (informed_links.clone(), document.clone());
                let list_links = move |node: &Node| {
                    let may_be_old = node.get_restored_at().is_some_and(|time| statement.number < format_number(time));
                    let is_ready = |link| !(node.is_restored() || may_be_old && node.has_lost_disk(link));
                    let links = node.iter_links().filter(|link| !known_links.contains(link));
                    let links =
                        Vec::from_iter(links.filter(|&link| is_customer(node, link, &statement) && is_ready(link)));
                    let due_links = links.iter().filter(|&&link| node.find_own_document(link, &statement).is_none());
                    let due_links = Vec::from_iter(due_links.map(|&link| (link, node.get_trustline(link).side)));
                    (links, due_links, may_be_old)
                };
                let (links, mut due_links, may_be_old) = service.engine.read_uncommitted(list_links).await;
                Arc::make_mut(&mut informed_links).extend(links);
                if may_be_old && !due_links.is_empty() {
                    let number = stated.number.clone();
                    let remove_links = move |ledger: &_| remove_later_statements(ledger, due_links, &number);
                    due_links = service.read_ledger(remove_links).await.unwrap_or_default();
                }
                let documents = due_links.into_iter().map(|(link, _)| (link, document.clone()));
                service.submit_plan(guard, Vec::from_iter(documents)).await.ok();
                tokio::time::sleep(CHECK_INTERVAL).await;
                if commits.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    /// Returns a page of the suppliers that pass `filter`, those that need a decision first.
    pub async fn list_supplier_accounts(
        &self,
        SupplierFilter { trustline_id, state, search }: SupplierFilter,
        page: PageQuery,
    ) -> Result<Page<SupplierAccount>, ServiceError> {
        let mut accounts = self.read_supplier_accounts(trustline_id.map(|id| [id].into())).await?;
        accounts.retain(|SupplierAccount { peer, state: own_state, .. }| {
            state.is_none_or(|state| state == *own_state)
                && search.is_match([&peer.peer_name, peer.account_code.as_deref().unwrap_or_default()])
        });
        let read_links =
            |node: &Node| BTreeMap::from_iter(node.iter_links().map(|link| (node.get_trustline(link).id, link)));
        let links = self.engine.read_uncommitted(read_links).await;
        let get_key = |account: &SupplierAccount| {
            SortKey(account.state as i64, links[&account.peer.trustline_id].0.to_be_bytes().into())
        };
        page.select_page(accounts, get_key, |account| account)
    }

    /// Returns the trustlines `ids`, or else each firm that has bank details or open invoices to this one.
    async fn read_supplier_accounts(
        &self,
        ids: Option<BTreeSet<TrustlineId>>,
    ) -> Result<Vec<SupplierAccount>, ServiceError> {
        let (is_selected, local_settings) = (ids.is_some(), self.local_settings.get());
        let list_peers = move |node: &Node| -> Vec<_> {
            let views = node.iter_links().map(|link| (link, node.get_trustline(link)));
            let describe_peer = |(link, view): (LinkId, TrustlineView)| {
                let has_bills = view.record.state.get_claims(view.side.get_opposite()) > Amount::ZERO;
                (link, view.side.get_opposite(), has_bills, build_peer_reference(&view, &local_settings))
            };
            views.filter(|(_, view)| ids.as_ref().is_none_or(|ids| ids.contains(&view.id))).map(describe_peer).collect()
        };
        let (peers, local_settings) = (self.engine.read_uncommitted(list_peers).await, self.local_settings.get());
        let read_accounts = move |ledger: &Reader| {
            let mut accounts = Vec::new();
            for (link, side, has_bills, peer) in peers {
                let stated = ledger.read_account(link, |_, log| find_stated_bank_details(log, side))?;
                let account = SupplierAccount::new(peer, stated, &local_settings);
                accounts
                    .extend((is_selected || has_bills || account.state != ApprovalState::Missing).then_some(account));
            }
            Ok(accounts)
        };
        self.read_ledger(read_accounts).await
    }

    /// Returns the trustlines whose peer has stated other details than the approved ones.
    pub(crate) async fn list_changed_accounts(&self) -> Result<Vec<TrustlineId>, ServiceError> {
        let ids = BTreeSet::from_iter(self.local_settings.get().bank_approvals.keys().copied());
        let accounts = if ids.is_empty() { Vec::new() } else { self.read_supplier_accounts(Some(ids)).await? };
        let changed = accounts.into_iter().filter(|account| account.state == ApprovalState::Changed);
        Ok(changed.map(|account| account.peer.trustline_id).collect())
    }

    /// Records `requests` in one write, and returns one result for each. An `Err` item is passed through.
    pub async fn approve_bank_details(
        &self,
        requests: Vec<Result<BankApprovalRequest, ServiceError>>,
    ) -> Result<Vec<Result<SupplierAccount, ServiceError>>, ServiceError> {
        let ids = requests.iter().flatten().map(|request| request.trustline_id).collect();
        let accounts = self.read_supplier_accounts(Some(ids)).await?;
        let author = AUTHOR.try_with(|author| author.as_deref().map(String::from)).ok().flatten();
        let approved_at = to_timestamp(read_wall_clock());
        let approve_all = move |local_settings: &mut LocalSettings| {
            let approve_one = |request: Result<BankApprovalRequest, ServiceError>| {
                let BankApprovalRequest { trustline_id, bank_details, revision } = request?;
                let account =
                    accounts.iter().find(|account| account.peer.trustline_id == trustline_id).ok_or_else(|| {
                        ServiceError::new(ErrorCode::UnknownTrustline, format!("there is no trustline {trustline_id}"))
                    })?;
                if revision.is_some_and(|revision| revision != account.revision) {
                    let message = "the supplier has stated an account since you have read it; check that one";
                    return Err(ServiceError::new(ErrorCode::Conflict, message));
                }
                // The other firm's clock may have booked the statement.
                let approved_at = approved_at.max(account.stated_at);
                let details = normalize_bank_details(bank_details).map_err(ServiceError::invalid)?;
                let rejected = account.stated.clone().filter(|stated| *stated != details);
                let approval = BankApproval { details: details.clone(), rejected, author: author.clone(), approved_at };
                local_settings.bank_approvals.insert(trustline_id, approval);
                let (state, approved_by, approved_at) = (ApprovalState::Approved, author.clone(), Some(approved_at));
                Ok(SupplierAccount { state, approved: Some(details), approved_by, approved_at, ..account.clone() })
            };
            Ok::<_, ServiceError>(requests.into_iter().map(approve_one).collect())
        };
        let results = self.local_settings.update(approve_all).await?;
        self.engine.store_decisions().await;
        Ok(results)
    }
}

/// Returns the number of an account that is stated at `time`. A later one sorts higher.
fn format_number(time: Time) -> String {
    format!("{BANK_DETAILS_PREFIX}{}", time.0)
}

/// Returns those of `links` on which a lost run of this firm has stated no later account than that with `number`.
fn remove_later_statements(
    ledger: &Reader,
    links: Vec<(LinkId, Side)>,
    number: &str,
) -> Result<Vec<(LinkId, Side)>, ServiceError> {
    let mut due_links = Vec::new();
    for (link, side) in links {
        let numbers = ledger.read_account(link, |_, log| {
            log.list_numbers(side, DocumentKind::Account, BANK_DETAILS_PREFIX, usize::MAX)
        })?;
        due_links.extend(numbers.iter().all(|(other, _)| other.as_str() < number).then_some((link, side)));
    }
    Ok(due_links)
}

fn build_statement(stated: &StatedBankDetails) -> Document {
    Document { number: stated.number.clone(), body: DocumentBody::BankDetails(stated.details.clone().into()) }
}

/// Returns whether the peer of `link` can owe this firm money, and can read `statement`.
fn is_customer(node: &Node, link: LinkId, statement: &Document) -> bool {
    let trustline = node.get_trustline(link);
    let (state, side) = (&trustline.record.state, trustline.side);
    trustline.record.ledger_version >= statement.body.get_ledger_version()
        && (state.get_claims(side) > Amount::ZERO
            || state.is_open() && state.get_limit(side.get_opposite()) > Amount::ZERO)
}
