//! Documents that are queued, and queued documents that were refused later.

use serde::{Deserialize, Serialize};
use sinbrook_client::api::{ErrorDetail, QueueReason};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKind, HoldReason, PendingView, Rejection, WithdrawError,
};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reports::attention::ForcedWithdrawal;
use sinbrook_reports::settings::SettingChanges;
use sinbrook_reports::{Direction, Page, PeerReference, Search};
use sinbrook_store::local_settings::{LocalSettings, Role};
use utoipa::{IntoParams, ToSchema};

use crate::error::explain_refusal;
use crate::links::{build_peer_reference, find_link};
use crate::logins::Caller;
use crate::receipt::find_queue_reason;
use crate::{ErrorCode, PageQuery, Service, ServiceError, SortKey};

/// The refusals that one turn of the engine filters.
const REFUSAL_CHUNK_SIZE: usize = 1024;

/// A kind of `POST /v1/documents`, a part of an import, or a change of this firm's side.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum UnsavedKind {
    Open,
    Limit,
    Invoice,
    CreditNote,
    Payment,
    Announcement,
    Dispute,
    Release,
    Approval,
    Close,
    Source,
    Statement,
    PostedThrough,
    PendingCredit,
    Dismissal,
    Cap,
    Exclusion,
    Finalization,
    BankDetails,
    DateConfirmation,
    Correction,
}

/// A document of this firm that is not in its trustline's log.
#[derive(Serialize, ToSchema)]
struct UnsavedDocument {
    /// Names it in a `DELETE` request.
    id: String,
    #[serde(flatten)]
    peer: PeerReference,
    kind: UnsavedKind,
    number: String,
    amount: Option<Amount>,
    /// The debt that it concerns. Null for a release and for a change of this firm's side.
    direction: Option<Direction>,
    /// The numbers of the invoices that it names or approves.
    invoices: Vec<String>,
    /// The number of the peer's announcement that a payment ends.
    announcement: Option<String>,
    /// The terms that it sets.
    changes: SettingChanges,
}

impl UnsavedDocument {
    fn new(
        id: impl ToString,
        trustline: &TrustlineView<'_>,
        local_settings: &LocalSettings,
        document: &Document,
    ) -> Self {
        let kind = match (document.get_kind(), &document.body) {
            (DocumentKind::Open, _) => UnsavedKind::Open,
            (DocumentKind::Limit, _) => UnsavedKind::Limit,
            (DocumentKind::Invoice, _) => UnsavedKind::Invoice,
            (DocumentKind::CreditNote, _) => UnsavedKind::CreditNote,
            (DocumentKind::Payment, _) => UnsavedKind::Payment,
            (_, DocumentBody::Hold { reason: HoldReason::Payment, .. }) => UnsavedKind::Announcement,
            (DocumentKind::Hold, _) => UnsavedKind::Dispute,
            (DocumentKind::Release, _) => UnsavedKind::Release,
            (DocumentKind::Approval, _) | (_, DocumentBody::ApproveIncrease { .. }) => UnsavedKind::Approval,
            (DocumentKind::Close, _) => UnsavedKind::Close,
            (DocumentKind::Statement, _) => UnsavedKind::Statement,
            (DocumentKind::PendingCredit, _) => UnsavedKind::PendingCredit,
            (DocumentKind::Dismissal, _) => UnsavedKind::Dismissal,
            (_, DocumentBody::Source { .. }) => UnsavedKind::Source,
            (_, DocumentBody::PostedThrough { .. }) => UnsavedKind::PostedThrough,
            (_, DocumentBody::Cap { .. }) => UnsavedKind::Cap,
            (_, DocumentBody::Exclude { .. }) => UnsavedKind::Exclusion,
            (_, DocumentBody::BankDetails(_)) => UnsavedKind::BankDetails,
            (_, DocumentBody::ConfirmDate { .. }) => UnsavedKind::DateConfirmation,
            (_, DocumentBody::Correction { .. }) => UnsavedKind::Correction,
            (DocumentKind::Account, _) => UnsavedKind::Finalization,
        };
        let direction = match document.get_creditor(trustline.side) {
            Some(creditor) if creditor == trustline.side => Some(Direction::Receivable),
            creditor => (creditor.is_some() || matches!(kind, UnsavedKind::Approval)).then_some(Direction::Payable),
        };
        let approved = Some(&document.number).filter(|_| document.get_kind() == DocumentKind::Approval);
        Self {
            id: id.to_string(),
            peer: build_peer_reference(trustline, local_settings),
            kind,
            number: document.number.clone(),
            amount: document.get_amount(),
            direction,
            invoices: document.get_named_invoices().iter().chain(approved).cloned().collect(),
            announcement: document.get_announcement().map(Into::into),
            changes: document.get_settings().into_iter().collect(),
        }
    }
}

/// A document in the outbox.
#[derive(Serialize, ToSchema)]
pub struct QueuedDocument {
    #[serde(flatten)]
    document: UnsavedDocument,
    reason: QueueReason,
    /// It is certain that the peer does not have it.
    can_withdraw: bool,
    /// `force=true` withdraws it: it is not in this node's log, and no answer of a connected peer is due.
    can_force_withdrawal: bool,
}

/// A queued document that its trustline refused.
#[derive(Serialize, ToSchema)]
pub struct RefusedDocument {
    #[serde(flatten)]
    document: UnsavedDocument,
    refused_at: jiff::Timestamp,
    /// What a direct request would have been answered.
    error: ErrorDetail,
}

/// Selects unsaved documents.
#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DocumentFilter {
    /// Lists only the documents of this trustline.
    trustline_id: Option<TrustlineId>,
    /// A part of the number or of the peer's name, in any letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    search: Search,
}

impl DocumentFilter {
    fn is_match(&self, trustline: &TrustlineView<'_>, document: &Document) -> bool {
        self.trustline_id.is_none_or(|id| id == trustline.id)
            && self.search.is_match([&document.number, trustline.get_peer_name()])
    }
}

impl Service {
    /// Returns a page of the queued documents that pass `filter`, in order for each trustline.
    pub async fn list_outbox(
        &self,
        filter: DocumentFilter,
        includes_invoices: bool,
        page: PageQuery,
    ) -> Result<Page<QueuedDocument>, ServiceError> {
        let (local_settings, peers) = (self.local_settings.get(), self.endpoint.peers.clone());
        let read_page = move |node: &Node| {
            let documents = node
                .iter_links()
                .flat_map(|link| node.list_outbox(link).map(move |pending| (link, pending)))
                .filter(|(_, pending)| includes_invoices || pending.document.get_kind() != DocumentKind::Invoice)
                .filter(|(link, pending)| filter.is_match(&node.get_trustline(*link), pending.document));
            let rows = documents.map(|row| (SortKey(row.0.0.into(), row.1.position.to_be_bytes().into()), row));
            page.select_sorted_page(rows, |(link, PendingView { position, document, reason, can_withdraw, .. })| {
                let trustline = node.get_trustline(link);
                let is_logged = node.find_document(link, &document.get_key(trustline.side)).is_some();
                QueuedDocument {
                    document: UnsavedDocument::new(position, &trustline, &local_settings, document),
                    reason: find_queue_reason(reason, &trustline, &peers),
                    can_withdraw,
                    can_force_withdrawal: can_withdraw || !(trustline.is_connected || is_logged),
                }
            })
        };
        self.engine.read(read_page).await
    }

    /// Withdraws the queued document at `position` of trustline `id`. With `is_forced`, an absent peer may have it.
    /// The `caller` needs the role that issues such a document.
    pub async fn withdraw_document(
        &self,
        caller: Caller,
        id: TrustlineId,
        position: u64,
        is_forced: bool,
    ) -> Result<(), ServiceError> {
        let withdraw = move |node: &mut Node| {
            let link = find_link(node, id)?;
            let pending = node.list_outbox(link).find(|pending| pending.position == position);
            if pending.is_some_and(|pending| needs_owner(pending.document)) {
                caller.require_role(Role::Owner, "to withdraw a change of the trustline's terms")?;
            }
            let withdrawal =
                pending.filter(|pending| !pending.can_withdraw).map(|PendingView { document, .. }| ForcedWithdrawal {
                    trustline_id: id,
                    kind: document.get_kind(),
                    number: document.number.clone(),
                    amount: document.get_amount().filter(|_| document.get_kind() != DocumentKind::Hold),
                });
            match node.withdraw_document(link, position, is_forced) {
                Ok(()) => Ok(withdrawal),
                Err(error @ WithdrawError::NotQueued) => Err(ServiceError::not_found(error)),
                Err(error) => Err(ServiceError::new(ErrorCode::AlreadySent, error)),
            }
        };
        let withdrawal = self.engine.update(withdraw).await?;
        if let Some(withdrawal) = withdrawal {
            let add_withdrawal = move |local_settings: &mut LocalSettings| {
                local_settings.add_forced_withdrawal(withdrawal);
                Ok::<_, ServiceError>(())
            };
            self.local_settings.update(add_withdrawal).await?;
        }
        self.engine.store_decisions().await;
        Ok(())
    }

    /// Removes refusal `id` from the list.
    pub async fn dismiss_refusal(&self, id: i64) -> Result<(), ServiceError> {
        let found = self.read_ledger(move |reader| Ok(reader.read_refusals(Some(id.saturating_add(1)), 1)?)).await?;
        let Some((_, refusal)) = found.into_iter().find(|(found_id, _)| *found_id == id) else {
            return Err(ServiceError::not_found(format!("there is no refusal {id}")));
        };
        self.engine.update(move |node| node.dismiss_refusal(id, &refusal)).await;
        Ok(())
    }

    /// Returns a page of the unresolved refusals that pass `filter`, newest first.
    pub async fn list_refusals(
        &self,
        filter: DocumentFilter,
        page: PageQuery,
    ) -> Result<Page<RefusedDocument>, ServiceError> {
        let (mut before_id, limit) = (page.parse_cursor()?, page.get_limit()?);
        let mut matches: Vec<(i64, RefusedDocument)> = Vec::new();
        while matches.len() <= limit {
            let chunk =
                self.read_ledger(move |reader| Ok(reader.read_refusals(before_id, REFUSAL_CHUNK_SIZE)?)).await?;
            let Some(&(last_id, _)) = chunk.last() else { break };
            before_id = Some(last_id);
            let (filter, local_settings) = (filter.clone(), self.local_settings.get());
            let describe_matches = move |node: &Node| {
                let is_match = |(_, refusal): &(_, Refusal)| {
                    filter.is_match(&node.get_trustline(refusal.link), &refusal.document) && !is_resolved(node, refusal)
                };
                let describe = |(id, refusal)| (id, describe_refusal(node, &local_settings, id, refusal));
                Vec::from_iter(chunk.into_iter().filter(is_match).map(describe))
            };
            matches.extend(self.engine.read(describe_matches).await);
        }
        let next_cursor = matches.get(limit).map(|(id, _)| (id + 1).to_string());
        Ok(Page { items: matches.into_iter().take(limit).map(|(_, item)| item).collect(), next_cursor })
    }
}

/// Returns whether only an owner issues `document`.
fn needs_owner(document: &Document) -> bool {
    use DocumentBody::{BankDetails, ConfirmDate, Source};
    matches!(document.get_kind(), DocumentKind::Open | DocumentKind::Limit | DocumentKind::Close)
        || matches!(document.body, Source { .. } | BankDetails(_) | ConfirmDate { .. })
}

/// Returns whether the number of the refused document has been saved. The store dismisses one that is queued again.
fn is_resolved(node: &Node, Refusal { link, document, rejection, .. }: &Refusal) -> bool {
    // After a conflict the log has other content under the same key from the start, and so it has if the peer's
    // payment has overtaken a release.
    !matches!(rejection, Rejection::Conflict | Rejection::NoEffect) && node.find_own_document(*link, document).is_some()
}

pub(crate) fn describe_refusal(
    node: &Node,
    local_settings: &LocalSettings,
    id: i64,
    refusal: Refusal,
) -> RefusedDocument {
    let trustline = node.get_trustline(refusal.link);
    RefusedDocument {
        document: UnsavedDocument::new(id, &trustline, local_settings, &refusal.document),
        refused_at: to_timestamp(refusal.refused_at),
        error: explain_refusal(node, refusal.link, &refusal.document, refusal.rejection.into(), false).into(),
    }
}
