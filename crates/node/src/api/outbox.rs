//! Documents that are queued, and queued documents that were refused later.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::trustline::{Document, DocumentBody, DocumentKind, HoldReason, ReleaseTarget};
use sinbrook_protocol::{Amount, Node, TrustlineId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::explain_refusal;
use super::trustlines::get_peer_name;
use super::{ApiError, AppState, ErrorDetail, Json, Page, PageQuery, Query, Search};
use crate::calendar::to_timestamp;

/// The refusals that one turn of the engine filters.
const REFUSAL_CHUNK_SIZE: usize = 1024;

/// A document of this firm that is not in its trustline's log.
#[derive(Serialize, ToSchema)]
struct UnsavedDocument {
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    peer_name: String,
    /// A kind of `POST /v1/documents`, or `open`, `limit` or `close`.
    kind: &'static str,
    number: String,
    #[schema(value_type = Option<String>)]
    amount: Option<Amount>,
}

impl UnsavedDocument {
    fn new(trustline: &TrustlineView<'_>, document: &Document) -> Self {
        let (kind, amount) = match document.body {
            _ if document.get_kind() == DocumentKind::Open => ("open", None),
            DocumentBody::Open { .. } | DocumentBody::Limit(_) | DocumentBody::Amend(_) => ("limit", None),
            DocumentBody::Invoice { amount, .. } => ("invoice", Some(amount)),
            DocumentBody::CreditNote { amount, .. } => ("credit_note", Some(amount)),
            DocumentBody::Payment { amount, .. } | DocumentBody::DatedPayment { amount, .. } => {
                ("payment", Some(amount))
            }
            DocumentBody::Hold { amount, reason: HoldReason::Payment, .. } => ("announcement", Some(amount)),
            DocumentBody::Hold { amount, .. } => ("dispute", Some(amount)),
            DocumentBody::Release(ReleaseTarget::Hold) => ("release", None),
            DocumentBody::Release(ReleaseTarget::Invoice) => ("approval", None),
            DocumentBody::Close => ("close", None),
        };
        let (peer_name, number) = (get_peer_name(trustline).into(), document.number.clone());
        Self { trustline_id: trustline.id, peer_name, kind, number, amount }
    }
}

/// A queued document that its trustline refused.
#[derive(Serialize, ToSchema)]
struct RefusedDocument {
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
            && self.search.is_match([&document.number, get_peer_name(trustline)])
    }
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_outbox)).routes(routes!(list_refusals))
}

/// List the documents that are not saved yet, in order for each trustline
#[utoipa::path(get, path = "/v1/outbox", tag = "documents", params(PageQuery, DocumentFilter),
    responses((status = 200, body = Page<UnsavedDocument>)))]
async fn list_outbox(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
    Query(filter): Query<DocumentFilter>,
) -> Result<Json<Page<UnsavedDocument>>, ApiError> {
    let read_page = move |node: &Node| {
        let documents = node
            .iter_links()
            .flat_map(|link| node.get_pending_documents(link).map(move |document| (node.get_trustline(link), document)))
            .filter(|(trustline, document)| filter.is_match(trustline, document));
        page.select_page(documents, |(trustline, document)| UnsavedDocument::new(&trustline, document))
    };
    state.engine.read(read_page).await.map(Json)
}

/// List the queued documents that were refused, newest first
///
/// They are not sent again. Remove the cause, and issue them again under the same number.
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
        let filter = filter.clone();
        let describe_matches = move |node: &Node| -> Vec<_> {
            (chunk.into_iter())
                .filter(|(_, refusal)| filter.is_match(&node.get_trustline(refusal.link), &refusal.document))
                .map(|(id, refusal)| (id, describe_refusal(node, refusal)))
                .collect()
        };
        matches.extend(state.engine.read(describe_matches).await);
    }
    let next_cursor = matches.get(limit).map(|(id, _)| (id + 1).to_string());
    Ok(Json(Page { items: matches.into_iter().take(limit).map(|(_, item)| item).collect(), next_cursor }))
}

fn describe_refusal(node: &Node, refusal: Refusal) -> RefusedDocument {
    let trustline = node.get_trustline(refusal.link);
    RefusedDocument {
        document: UnsavedDocument::new(&trustline, &refusal.document),
        refused_at: to_timestamp(refusal.refused_at),
        error: explain_refusal(&trustline, refusal.rejection.into()).detail,
    }
}
