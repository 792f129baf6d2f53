//! Changing this firm's limits on a trustline, and closing it.

use axum::extract::State;
use serde::{Deserialize, Deserializer};
use sinbrook_protocol::trustline::{Document, DocumentBody, Terms};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, Path, Receipt, SaveState, find_caught_up_link, find_link};
use crate::config::generate_random_bytes;

/// The answer to a request that asks for what is already saved.
pub(super) const UNCHANGED: Receipt = Receipt { state: SaveState::Saved, repeat: true };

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
    pub fn build_document(self, node: &Node, id: TrustlineId) -> Result<Option<(LinkId, Document)>, ApiError> {
        let link = find_link(node, id)?;
        let trustline = node.get_trustline(link);
        let pending = node.get_pending_documents(link).filter_map(|document| match document.body {
            DocumentBody::Open { terms, .. } | DocumentBody::Limit(terms) => Some((terms, document)),
            _ => None,
        });
        let pending = pending.last();
        if self.granted_limit.is_none() || self.accepted_limit.is_none() || self.daily_approval_limit.is_none() {
            // The omitted limits would come from a disk that may be old.
            find_caught_up_link(node, id).map_err(|mut error| {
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

/// Returns a document of a kind whose number means nothing to users.
pub(super) fn build_unnumbered_document(body: DocumentBody) -> Document {
    Document { number: hex::encode(generate_random_bytes::<8>()), body }
}

async fn submit_change(state: &AppState, change: Option<(LinkId, Document)>) -> Result<Receipt, ApiError> {
    let Some((link, document)) = change else { return Ok(UNCHANGED) };
    Ok(state.engine.submit(link, document).await?.into())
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
    submit_change(&state, state.engine.read(move |node| change.build_document(node, id)).await?).await
}

/// Close this firm's side
///
/// Invoices stop in both directions. Payments, credit notes and set-offs can still settle the balance.
#[utoipa::path(post, path = "/v1/trustlines/{id}/close", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn close_trustline(State(state): State<AppState>, Path(id): Path<TrustlineId>) -> Result<Receipt, ApiError> {
    let build_document = move |node: &Node| {
        let link = find_link(node, id)?;
        let trustline = node.get_trustline(link);
        let is_open = trustline.record.state.parties[trustline.side].is_open;
        let is_closed = !is_open && trustline.has_caught_up && trustline.pending_count == 0;
        Ok::<_, ApiError>((!is_closed).then(|| (link, build_unnumbered_document(DocumentBody::Close))))
    };
    submit_change(&state, state.engine.read(build_document).await?).await
}
