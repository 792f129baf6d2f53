//! Changing this firm's limits on a trustline, and closing it.

use axum::extract::State;
use serde::{Deserialize, Deserializer};
use sinbrook_protocol::node::{DocumentState, SubmitError};
use sinbrook_protocol::trustline::{Document, DocumentBody, Terms};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use tokio::sync::oneshot;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, LinkFinder, Path, Receipt};
use crate::profile::{build_unnumbered_document, find_pending_change};

/// New limits. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct LimitChange {
    /// The most that the peer may owe this firm.
    #[schema(value_type = Option<String>)]
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the peer.
    #[schema(value_type = Option<String>)]
    pub accepted_limit: Option<Amount>,
    /// The sum of the peer's invoices that is approved automatically per day. Null means `accepted_limit`.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<String>)]
    pub daily_approval_limit: Option<Option<Amount>>,
}

/// Tells a null from an omitted field.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<Amount>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

impl LimitChange {
    /// Returns `terms` with this change.
    pub fn apply(self, terms: Terms) -> Terms {
        Terms {
            granted_limit: self.granted_limit.unwrap_or(terms.granted_limit),
            accepted_limit: self.accepted_limit.unwrap_or(terms.accepted_limit),
            daily_approval_limit: self.daily_approval_limit.unwrap_or(terms.daily_approval_limit),
        }
    }

    /// Returns the document that makes this change on trustline `id`, or `None` if the saved terms already have it.
    pub fn build_document(self, node: &Node, links: LinkFinder, id: TrustlineId) -> Change {
        let link = links.find_link(node, id)?;
        let trustline = node.get_trustline(link);
        let pending = node.get_pending_documents(link).filter_map(|document| match document.body {
            DocumentBody::Open { terms, .. } | DocumentBody::Limit(terms) => Some((terms, document)),
            _ => None,
        });
        let pending = pending.last();
        if self.granted_limit.is_none() || self.accepted_limit.is_none() || self.daily_approval_limit.is_none() {
            // The omitted limits would come from a disk that may be old.
            links.find_caught_up_link(node, id).map_err(|mut error| {
                error.detail.message += "; until then, give granted_limit, accepted_limit and daily_approval_limit";
                error
            })?;
        }
        let saved_terms = trustline.record.state.parties[trustline.side].terms;
        let terms = self.apply(pending.map_or(saved_terms, |(terms, _)| terms));
        Ok(match pending {
            Some((pending_terms, document)) if pending_terms == terms => Some((link, document.clone())),
            None if trustline.has_caught_up && terms == saved_terms => None,
            _ => Some((link, build_unnumbered_document(DocumentBody::Limit(terms)))),
        })
    }
}

/// The document that makes a change, or `None` if the saved state already has it.
type Change = Result<Option<(LinkId, Document)>, ApiError>;

/// Why a [`Change`] has no result from the engine.
enum Skip {
    Unchanged,
    Failed(ApiError),
}

impl From<SubmitError> for Skip {
    fn from(error: SubmitError) -> Self {
        Self::Failed(error.into())
    }
}

/// Derives changes from the current terms and issues them in one step, so that concurrent requests lose none.
pub(super) async fn submit_changes(
    state: &AppState,
    build_changes: impl FnOnce(&Node) -> Vec<Change> + Send + 'static,
) -> Vec<Result<Receipt, ApiError>> {
    let to_item = |change: Change| change.map_err(Skip::Failed)?.ok_or(Skip::Unchanged);
    let (id_sender, changed_ids) = oneshot::channel();
    let submit = state.engine.submit_with(move |node| {
        let changes = build_changes(node);
        id_sender.send(changes.iter().flatten().flatten().map(|(link, _)| node.get_trustline(*link).id).collect()).ok();
        changes.into_iter().map(to_item).collect()
    });
    let invitations = state.endpoint.invitations.clone();
    // In a task of its own, it also finishes if the client disconnects.
    let supersede =
        tokio::spawn(async move { invitations.supersede_invitations(changed_ids.await.unwrap_or_default()).await });
    let results = submit.await;
    if let Ok(Err(error)) = supersede.await {
        return results.iter().map(|_| Err(ApiError::internal(&error))).collect();
    }
    // An unchanged state counts as saved only once it is durable at this end.
    state.engine.read(|_| ()).await;
    let to_receipt = |result| match result {
        Ok(document_state) => Ok(Receipt::from(document_state)),
        Err(Skip::Unchanged) => Ok(DocumentState::AlreadySaved.into()),
        Err(Skip::Failed(error)) => Err(error),
    };
    results.into_iter().map(to_receipt).collect()
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(put_limits)).routes(routes!(close_trustline))
}

/// Change this firm's limits
///
/// A limit below the current debt stops new debt, and leaves the balance as it is.
#[utoipa::path(put, path = "/v1/trustlines/{id}/limits", tag = "trustlines", params(("id" = String, Path)),
    request_body = LimitChange, responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn put_limits(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(change): Json<LimitChange>,
) -> Result<Receipt, ApiError> {
    submit_changes(&state, move |node| vec![change.build_document(node, state.links, id)]).await.remove(0)
}

/// Close this firm's side
///
/// Invoices stop in both directions. Payments, credit notes and set-offs can still settle the balance.
#[utoipa::path(post, path = "/v1/trustlines/{id}/close", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn close_trustline(State(state): State<AppState>, Path(id): Path<TrustlineId>) -> Result<Receipt, ApiError> {
    submit_changes(&state, move |node| vec![build_close_document(node, state.links, id)]).await.remove(0)
}

fn build_close_document(node: &Node, links: LinkFinder, id: TrustlineId) -> Change {
    let link = links.find_link(node, id)?;
    let trustline = node.get_trustline(link);
    Ok(match find_pending_change(node, link) {
        Some(pending) if pending.body == DocumentBody::Close => Some((link, pending.clone())),
        None if trustline.has_caught_up && !trustline.record.state.parties[trustline.side].is_open => None,
        _ => Some((link, build_unnumbered_document(DocumentBody::Close))),
    })
}
