//! Opening trustlines with peers whose public keys are known.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_engine::invitation::Statement;
use sinbrook_protocol::ledger::{Document, DocumentBody, Profile, SetOffTerms, Setting, Terms};
use sinbrook_protocol::{Amount, LinkId, Node, PublicKey, Signer, TrustlineId};
use sinbrook_store::address::validate_peer_address;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::terms::plan_change;
use super::{ApiError, AppState, Batch, BatchResult, Json, Receipt, RequestEffect, SaveState, UnparsedBatch};

/// This firm's side of a trustline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenRequest {
    /// The peer's identity.
    #[schema(value_type = String)]
    pub peer_key: PublicKey,
    /// The peer's `host:port`, or `KEY@host:port` if it is behind that relay. At least one side must give it.
    pub address: Option<String>,
    /// The most that the peer may owe this firm. The default is zero.
    #[serde(default)]
    #[schema(value_type = String)]
    pub granted_limit: Amount,
    /// The most that this firm is willing to owe the peer. The default is zero.
    #[serde(default)]
    #[schema(value_type = String)]
    pub accepted_limit: Amount,
    /// The sum of the peer's invoices that is approved automatically per day. The default is `accepted_limit`.
    #[schema(value_type = Option<String>)]
    pub daily_approval_limit: Option<Amount>,
}

/// The result of an accepted [`OpenRequest`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenReceipt {
    /// The trustline.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// How far this firm's `open` entry has come.
    pub state: SaveState,
    /// What the request has changed.
    pub effect: RequestEffect,
}

/// A trustline, and the document that opens this side unless it is already open as requested.
struct Opening {
    trustline_id: TrustlineId,
    document: Option<(LinkId, Document)>,
    statement: Statement,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(open_trustlines))
}

/// Open trustlines by public key
///
/// Both firms send this request. A repeat is harmless; with other terms it replaces this firm's terms.
#[utoipa::path(post, path = "/v1/trustlines/batch", tag = "trustlines", request_body = Batch<OpenRequest>,
    responses((status = 200, body = Batch<BatchResult<OpenReceipt>>)))]
async fn open_trustlines(
    State(state): State<AppState>,
    Json(batch): Json<UnparsedBatch>,
) -> Result<Json<Batch<BatchResult<OpenReceipt>>>, ApiError> {
    let requests = batch.parse_items()?;
    let (own_key, profile) = (state.identity.get_public_key(), state.config.get_profile());
    let set_off = state.local_settings.get().default_set_off;
    let add_all = move |node: &mut Node| -> Vec<_> {
        requests.into_iter().map(|request| add_trustline(node, own_key, &profile, set_off, request?)).collect()
    };
    let openings = state.engine.update(add_all).await;
    let statements = openings.iter().flatten().map(|opening| (opening.trustline_id, opening.statement.clone()));
    state.endpoint.invitations.record_statements(statements.collect()).await?;
    let documents = openings.iter().flatten().filter_map(|opening| opening.document.clone()).collect();
    let mut results = state.engine.submit_all(documents).await.into_iter();
    let mut build_receipt = |opening: Opening| {
        let result = opening.document.and_then(|_| results.next()).transpose()?;
        let Receipt { state, effect, .. } = result.map_or_else(|| Receipt::without_effect("it is open"), Into::into);
        Ok(OpenReceipt { trustline_id: opening.trustline_id, state, effect })
    };
    Ok(Json(openings.into_iter().map(|opening| build_receipt(opening?)).collect()))
}

fn add_trustline(
    node: &mut Node,
    own_key: PublicKey,
    profile: &Profile,
    default_set_off: SetOffTerms,
    request: OpenRequest,
) -> Result<Opening, ApiError> {
    let OpenRequest { peer_key, address, granted_limit, accepted_limit, daily_approval_limit } = request;
    if peer_key == own_key {
        return Err(ApiError::invalid("peer_key is this node's own key"));
    }
    address.iter().try_for_each(|address| validate_peer_address(address, Some(peer_key))).map_err(ApiError::invalid)?;
    let terms = Terms { granted_limit, accepted_limit, daily_approval_limit };
    terms.to_settings().iter().try_for_each(Setting::validate).map_err(ApiError::invalid)?;

    let link = node.add_trustline(peer_key, address);
    let mut settings = Setting::list_opening(profile.clone(), terms);
    let trustline = node.get_trustline(link);
    let has_opened = trustline.record.state.parties[trustline.side].has_opened();
    if !has_opened {
        settings.extend(default_set_off.list_restrictions());
    }
    let (statement, document) = plan_change(node, link, DocumentBody::Amend(settings));
    Ok(Opening { trustline_id: trustline.id, document, statement })
}
