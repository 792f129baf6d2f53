//! Documents that are queued, and queued documents that were refused later.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::storage::Refusal;
use sinbrook_protocol::trustline::{Document, DocumentBody, HoldReason, ReleaseTarget};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::explain_refusal;
use super::trustlines::get_peer_name;
use super::{ApiError, AppState, ErrorDetail, Json, Page, PageQuery, Query, find_link};
use crate::calendar::to_timestamp;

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
            DocumentBody::Open { .. } => ("open", None),
            DocumentBody::Limit(_) => ("limit", None),
            DocumentBody::Invoice { amount, .. } => ("invoice", Some(amount)),
            DocumentBody::CreditNote { amount, .. } => ("credit_note", Some(amount)),
            DocumentBody::Payment { amount, .. } => ("payment", Some(amount)),
            DocumentBody::Hold { amount, reason: HoldReason::Payment, .. } => ("announcement", Some(amount)),
            DocumentBody::Hold { amount, reason: HoldReason::Dispute, .. } => ("dispute", Some(amount)),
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OutboxQuery {
    /// Lists only the documents of this trustline.
    #[param(value_type = Option<String>)]
    trustline_id: Option<TrustlineId>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_outbox)).routes(routes!(list_refusals))
}

/// List the documents that are not saved yet, in order for each trustline
#[utoipa::path(get, path = "/v1/outbox", tag = "documents", params(PageQuery, OutboxQuery),
    responses((status = 200, body = Page<UnsavedDocument>)))]
async fn list_outbox(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
    Query(query): Query<OutboxQuery>,
) -> Result<Json<Page<UnsavedDocument>>, ApiError> {
    let read_page = move |node: &Node| {
        let selected_link = query.trustline_id.map(|id| find_link(node, id)).transpose()?;
        let links = selected_link.map_or(0..node.get_link_count() as u32, |link| link.0..link.0 + 1).map(LinkId);
        let documents = links.flat_map(|link| node.get_pending_documents(link).map(move |document| (link, document)));
        page.select_page(documents, |(link, document)| UnsavedDocument::new(&node.get_trustline(link), document))
    };
    state.engine.read(read_page).await.map(Json)
}

/// List the queued documents that were refused, newest first
///
/// They are not sent again. Remove the cause, and issue them again under the same number.
#[utoipa::path(get, path = "/v1/refusals", tag = "documents", params(PageQuery),
    responses((status = 200, body = Page<RefusedDocument>)))]
async fn list_refusals(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<RefusedDocument>>, ApiError> {
    let (before_id, limit) = (page.parse_cursor()?, page.get_limit()?);
    let refusals = state.read_ledger(move |reader| Ok(reader.read_refusals(before_id, limit + 1)?)).await?;
    let next_cursor = refusals.get(limit).map(|(id, _)| (id + 1).to_string());
    let describe_all = move |node: &Node| {
        refusals.into_iter().take(limit).map(|(_, refusal)| describe_refusal(node, refusal)).collect()
    };
    Ok(Json(Page { items: state.engine.read(describe_all).await, next_cursor }))
}

fn describe_refusal(node: &Node, refusal: Refusal) -> RefusedDocument {
    let trustline = node.get_trustline(refusal.link);
    RefusedDocument {
        document: UnsavedDocument::new(&trustline, &refusal.document),
        refused_at: to_timestamp(refusal.refused_at),
        error: explain_refusal(&trustline, refusal.rejection.into()).detail,
    }
}
