//! How other firms reach this one, and how it reaches them.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_engine::peer::Relay;
use sinbrook_protocol::{Node, TrustlineId};
use sinbrook_store::address::validate_peer_address;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, Path};

/// How other firms reach this one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OwnAddresses {
    /// This node's `host:port` if it accepts connections, and `KEY@host:port` for each relay that forwards to it.
    pub addresses: Vec<String>,
    /// This node relays for its trading partners.
    pub relay: bool,
    /// The number of other firms' connections that it carries.
    pub relayed_count: usize,
}

/// An address of a peer.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PeerAddress {
    /// `host:port`, or `KEY@host:port` for a firm behind that relay.
    address: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_addresses)).routes(routes!(put_address))
}

/// Show this firm's addresses
#[utoipa::path(get, path = "/v1/addresses", tag = "trustlines", responses((status = 200, body = OwnAddresses)))]
async fn get_addresses(State(state): State<AppState>) -> Json<OwnAddresses> {
    let relayed_count = state.endpoint.relay.as_ref().map_or(0, Relay::get_session_count);
    Json(OwnAddresses { addresses: state.peers.list_own_addresses(), relay: state.config.relay, relayed_count })
}

/// Give the peer's new address
///
/// The node dials it at once, beside the addresses that the peer has announced.
#[utoipa::path(put, path = "/v1/trustlines/{id}/address", tag = "trustlines", params(("id" = String, Path)),
    request_body = PeerAddress, responses((status = 200, body = PeerAddress)))]
async fn put_address(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(request): Json<PeerAddress>,
) -> Result<Json<PeerAddress>, ApiError> {
    let set_address = move |node: &mut Node| {
        let peer_key = node.get_trustline(state.links.find_link(node, id)?).record.peer_key;
        validate_peer_address(&request.address, Some(peer_key)).map_err(ApiError::invalid)?;
        node.add_trustline(peer_key, Some(request.address.clone()));
        Ok(Json(request))
    };
    state.engine.update(set_address).await
}
