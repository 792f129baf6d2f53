//! Documents that are queued, and queued documents that were refused later.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKind, HoldReason, PendingView, Rejection, WithdrawError,
};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reports::attention::ForcedWithdrawal;
use sinbrook_reports::settings::SettingChanges;
use sinbrook_reports::{Direction, PeerReference};
use sinbrook_service::explain_refusal;
use sinbrook_store::local_settings::LocalSettings;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::trustlines::build_peer_reference;
use super::{ApiError, AppState, ErrorDetail, Json, Page, PageQuery, Path, Query, QueueReason, Search};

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
    #[schema(value_type = Option<String>)]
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
struct QueuedDocument {
    #[serde(flatten)]
    document: UnsavedDocument,
    reason: QueueReason,
    /// It is certain that the peer does not have it.
    can_withdraw: bool,
}

/// A queued document that its trustline refused.
#[derive(Serialize, ToSchema)]
pub(super) struct RefusedDocument {
    #[serde(flatten)]
    document: UnsavedDocument,
    #[schema(value_type = String, format = DateTime)]
    refused_at: jiff::Timestamp,
    /// What a direct request would have been answered.
    error: ErrorDetail,
}

#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DocumentFilter {
    /// Lists only the documents of this trustline.
    #[param(value_type = Option<String>)]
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct KindFilter {
    /// With `false`, invoices are left out.
    invoices: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct WithdrawQuery {
    /// Also withdraws a document that an absent peer may have. If it has, the document still becomes saved, and
    /// is an attention item.
    #[serde(default)]
    force: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_outbox))
        .routes(routes!(withdraw_document))
        .routes(routes!(list_refusals))
        .routes(routes!(dismiss_refusal))
}

/// List the documents that are not saved yet, in order for each trustline
#[utoipa::path(get, path = "/v1/outbox", tag = "documents", params(PageQuery, DocumentFilter, KindFilter),
    responses((status = 200, body = Page<QueuedDocument>)))]
async fn list_outbox(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
    Query(filter): Query<DocumentFilter>,
    Query(kinds): Query<KindFilter>,
) -> Result<Json<Page<QueuedDocument>>, ApiError> {
    let local_settings = state.local_settings.get();
    let read_page = move |node: &Node| {
        let documents = node
            .iter_links()
            .flat_map(|link| node.list_outbox(link).map(move |pending| (node.get_trustline(link), pending)))
            .filter(|(_, pending)| {
                kinds.invoices != Some(false) || pending.document.get_kind() != DocumentKind::Invoice
            })
            .filter(|(trustline, pending)| filter.is_match(trustline, pending.document));
        page.select_page(documents, |(trustline, PendingView { position, document, reason, can_withdraw, .. })| {
            let document = UnsavedDocument::new(position, &trustline, &local_settings, document);
            QueuedDocument { document, reason: QueueReason::new(reason, &trustline), can_withdraw }
        })
    };
    state.engine.read(read_page).await.map(Json)
}

/// Withdraw a queued document that was never sent
#[utoipa::path(delete, path = "/v1/trustlines/{id}/outbox/{item_id}", tag = "documents",
    params(("id" = String, Path), ("item_id" = String, Path), WithdrawQuery),
    responses((status = 204), (status = 409, description = "`already_sent`", body = super::ErrorBody)))]
async fn withdraw_document(
    State(state): State<AppState>,
    Path((id, position)): Path<(TrustlineId, u64)>,
    Query(query): Query<WithdrawQuery>,
) -> Result<StatusCode, ApiError> {
    let withdraw = move |node: &mut Node| {
        let link = state.links.find_link(node, id)?;
        let pending = node.list_outbox(link).find(|pending| pending.position == position && !pending.can_withdraw);
        let withdrawal = pending.map(|PendingView { document, .. }| ForcedWithdrawal {
            trustline_id: id,
            kind: document.get_kind(),
            number: document.number.clone(),
            amount: document.get_amount().filter(|_| document.get_kind() != DocumentKind::Hold),
        });
        match node.withdraw_document(link, position, query.force) {
            Ok(()) => Ok(withdrawal),
            Err(error @ WithdrawError::NotQueued) => Err(ApiError::not_found(error)),
            Err(error) => Err(ApiError::new(StatusCode::CONFLICT, "already_sent", error)),
        }
    };
    let withdrawal = state.engine.update(withdraw).await?;
    if let Some(withdrawal) = withdrawal {
        let add_withdrawal = move |local_settings: &mut LocalSettings| {
            local_settings.add_forced_withdrawal(withdrawal);
            Ok::<_, ApiError>(())
        };
        state.local_settings.update(add_withdrawal).await?;
    }
    state.engine.store_decisions().await;
    Ok(StatusCode::NO_CONTENT)
}

/// Remove a refusal from the list
#[utoipa::path(delete, path = "/v1/refusals/{id}", tag = "documents", params(("id" = String, Path)),
    responses((status = 204)))]
async fn dismiss_refusal(State(state): State<AppState>, Path(id): Path<i64>) -> Result<StatusCode, ApiError> {
    let found = state.read_ledger(move |reader| Ok(reader.read_refusals(Some(id.saturating_add(1)), 1)?)).await?;
    if found.first().is_none_or(|(found_id, _)| *found_id != id) {
        return Err(ApiError::not_found(format!("there is no refusal {id}")));
    }
    state.engine.update(move |node| node.dismiss_refusal(id)).await;
    Ok(StatusCode::NO_CONTENT)
}

/// List the queued documents that were refused, newest first
///
/// They are not sent again. Remove the cause, and issue them again under the same number, which takes them off this
/// list.
#[utoipa::path(get, path = "/v1/refusals", tag = "documents", params(PageQuery, DocumentFilter),
    responses((status = 200, body = Page<RefusedDocument>)))]
async fn list_refusals(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
    Query(filter): Query<DocumentFilter>,
) -> Result<Json<Page<RefusedDocument>>, ApiError> {
    let (mut before_id, limit) = (page.parse_cursor()?, page.get_limit()?);
    let mut matches: Vec<(i64, RefusedDocument)> = Vec::new();
    while matches.len() <= limit {
        let chunk = state.read_ledger(move |reader| Ok(reader.read_refusals(before_id, REFUSAL_CHUNK_SIZE)?)).await?;
        let Some(&(last_id, _)) = chunk.last() else { break };
        before_id = Some(last_id);
        let (filter, local_settings) = (filter.clone(), state.local_settings.get());
        let describe_matches = move |node: &Node| {
            let is_match =
                |(_, refusal): &(_, Refusal)| filter.is_match(&node.get_trustline(refusal.link), &refusal.document);
            describe_refusals(node, &local_settings, chunk.into_iter().filter(is_match))
        };
        matches.extend(state.engine.read(describe_matches).await);
    }
    let next_cursor = matches.get(limit).map(|(id, _)| (id + 1).to_string());
    Ok(Json(Page { items: matches.into_iter().take(limit).map(|(_, item)| item).collect(), next_cursor }))
}

/// Returns those of `refusals` that are not resolved, with their ids.
pub(super) fn describe_refusals(
    node: &Node,
    local_settings: &LocalSettings,
    refusals: impl IntoIterator<Item = (i64, Refusal)>,
) -> Vec<(i64, RefusedDocument)> {
    let unresolved = refusals.into_iter().filter(|(_, refusal)| !is_resolved(node, refusal));
    unresolved.map(|(id, refusal)| (id, describe_refusal(node, local_settings, id, refusal))).collect()
}

/// Returns whether the number of the refused document has been saved. The store dismisses one that is queued again.
fn is_resolved(node: &Node, Refusal { link, document, rejection, .. }: &Refusal) -> bool {
    // After a conflict the log has other content under the same key from the start, and so it has if the peer's
    // payment has overtaken a release.
    !matches!(rejection, Rejection::Conflict | Rejection::NoEffect) && node.find_own_document(*link, document).is_some()
}

fn describe_refusal(node: &Node, local_settings: &LocalSettings, id: i64, refusal: Refusal) -> RefusedDocument {
    let trustline = node.get_trustline(refusal.link);
    RefusedDocument {
        document: UnsavedDocument::new(id, &trustline, local_settings, &refusal.document),
        refused_at: to_timestamp(refusal.refused_at),
        error: ApiError::from(explain_refusal(&trustline, refusal.rejection.into(), false)).detail,
    }
}
