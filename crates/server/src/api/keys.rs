//! A stolen key: its partners block it, its owner replaces it, and each partner approves the new one.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_protocol::{Node, PublicKey, Signer, TrustlineId};
use sinbrook_service::own_key::{NewKey, replace_key_online};
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{Config, load_identity};
use sinbrook_store::local_settings::{Block, LocalSettings, validate_label};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, ErrorBody, Json, Path};

/// This firm's public keys.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct OwnKeys {
    /// Its first key, which identifies it.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// The key with which it signs. It is the first one until the firm replaces that.
    #[schema(value_type = String)]
    pub signing_key: PublicKey,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReplaceKeyRequest {
    /// The current `signing_key`, so that a repeated request replaces no further key.
    #[schema(value_type = String)]
    replaced_key: PublicKey,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BlockRequest {
    /// Why the key is blocked, in up to 200 bytes.
    note: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct KeyApproval {
    /// The peer's new key, as that firm has confirmed it in person or by telephone.
    #[schema(value_type = String)]
    signing_key: PublicKey,
    /// The peer's first key. Only a trustline that does not exist yet needs it.
    #[schema(value_type = Option<String>)]
    peer_key: Option<PublicKey>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(get_own_keys)).routes(routes!(replace_own_key));
    router.routes(routes!(block_peer, unblock_peer)).routes(routes!(approve_peer_key))
}

/// Show this firm's public keys
#[utoipa::path(get, path = "/v1/key", tag = "node", responses((status = 200, body = OwnKeys)))]
async fn get_own_keys(State(state): State<AppState>) -> Json<OwnKeys> {
    Json(OwnKeys { public_key: state.identity.get_public_key(), signing_key: state.identity.get_signing_key() })
}

/// Replace this firm's key
///
/// It also replaces both API tokens and revokes the unused invitations. The node then restarts, and each trustline
/// waits until its peer has approved the new key.
#[utoipa::path(post, path = "/v1/key/replace", tag = "node", request_body = ReplaceKeyRequest, responses(
    (status = 200, body = NewKey),
    (status = 409, description = "`conflict`: `replaced_key` is not the current key", body = ErrorBody)))]
async fn replace_own_key(
    State(state): State<AppState>,
    Json(ReplaceKeyRequest { replaced_key }): Json<ReplaceKeyRequest>,
) -> Result<Json<NewKey>, ApiError> {
    let (local_settings, is_restored) =
        (state.local_settings.clone(), state.engine.read_uncommitted(Node::is_restored).await);
    let replace_key = move |writer: &mut SettingsWriter| {
        let AppState { data_directory, identity, config, .. } = &state;
        if identity.get_signing_key() != replaced_key {
            let message = format!("replaced_key {replaced_key} is not this firm's current key");
            return Err(ApiError::new(StatusCode::CONFLICT, "conflict", message));
        }
        let result = replace_key_online(data_directory, writer, is_restored);
        // A failed replacement can have changed the files too.
        if result.is_ok()
            || Config::load(data_directory).is_ok_and(|saved| saved.api_token != config.api_token)
            || load_identity(data_directory).is_ok_and(|saved| saved.get_signing_key() != replaced_key)
        {
            // A request with the old token that is still in progress must not add an invitation, or get the new key.
            state.limits.revoke_tokens();
            writer.close();
            state.restart_signal.notify_one();
        }
        result.map(Json).map_err(|error| match error {
            DirectoryError::TooManyKeys(_) => ApiError::invalid(error),
            error => ApiError::internal(error),
        })
    };
    local_settings.run_exclusively(replace_key).await
}

/// Block the peer's key
///
/// From the response on, that key adds no document and starts no lift, and this firm's documents stay queued. Open
/// lifts are still settled. A repeat replaces only the note.
#[utoipa::path(put, path = "/v1/trustlines/{id}/block", tag = "trustlines", params(("id" = String, Path)),
    request_body = BlockRequest, responses((status = 200, body = Block)))]
async fn block_peer(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(BlockRequest { note }): Json<BlockRequest>,
) -> Result<Json<Block>, ApiError> {
    note.iter().try_for_each(|note| validate_label("note", note)).map_err(ApiError::invalid)?;
    let signing_key = read_signing_key(&state, id).await?;
    Ok(Json(state.endpoint.change_peer_keys(id, move |keys| keys.block_key(signing_key, note)).await?))
}

/// End a block
#[utoipa::path(delete, path = "/v1/trustlines/{id}/block", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 204, description = "The key is accepted again, with the documents that it has queued")))]
async fn unblock_peer(State(state): State<AppState>, Path(id): Path<TrustlineId>) -> Result<StatusCode, ApiError> {
    // After the approval of a wrong key, the blocked one is still that of the log.
    let read_keys = move |node: &Node| {
        let view = node.get_trustline(state.links.find_link(node, id)?);
        let logged_key = view.record.state.get_signing_key(view.side.get_opposite(), view.record.peer_key);
        Ok::<_, ApiError>([view.peer_signing_key, logged_key])
    };
    let signing_keys = state.engine.read_uncommitted(read_keys).await?;
    let block = state
        .endpoint
        .change_peer_keys(id, move |keys| keys.block.take_if(|block| signing_keys.contains(&block.signing_key)))
        .await?;
    block.map(|_| StatusCode::NO_CONTENT).ok_or_else(|| ApiError::not_found("the other firm's key is not blocked"))
}

/// Approve the peer's new key
///
/// Its previous key is refused from then on, and the log continues with the new one.
#[utoipa::path(put, path = "/v1/trustlines/{id}/signing-key", tag = "trustlines", params(("id" = String, Path)),
    request_body = KeyApproval, responses((status = 200, body = KeyApproval)))]
async fn approve_peer_key(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(approval): Json<KeyApproval>,
) -> Result<Json<KeyApproval>, ApiError> {
    let KeyApproval { signing_key, peer_key } = approval;
    let own_keys = [state.identity.get_public_key(), state.identity.get_signing_key()];
    let is_replaced = state.identity.get_replaced_keys().iter().any(|key| key.get_signing_key() == signing_key);
    if signing_key.decompress().is_none() || own_keys.contains(&signing_key) || is_replaced {
        return Err(ApiError::invalid(format!(
            "signing_key {signing_key} is no key of another firm; check its digits"
        )));
    }
    if peer_key.is_some_and(|peer_key| TrustlineId::from_keys(own_keys[0], peer_key) != id) {
        return Err(ApiError::invalid(format!("peer_key does not belong to trustline {id}")));
    }
    let local_settings = state.local_settings.get();
    let is_blocked =
        local_settings.peer_keys.get(&id).is_some_and(|keys| keys.get_policy().blocked_key == Some(signing_key));
    let check_key = move |node: &Node| {
        if let Some(owner) = find_other_owner(node, &local_settings, id, signing_key) {
            let message = format!("signing_key {signing_key} is a key of another firm, that of trustline {owner}");
            return Err(ApiError::invalid(message));
        }
        if peer_key.is_some() && node.find_link(id).is_none() {
            return Ok(());
        }
        let view = node.get_trustline(state.links.find_link(node, id)?);
        let (log, first_key) = (&view.record.state, view.record.peer_key);
        let is_known = signing_key == first_key || log.has_replacement_key(signing_key);
        if is_known && signing_key != log.get_signing_key(view.side.get_opposite(), first_key) {
            return Err(ApiError::invalid(format!("signing_key {signing_key} has been replaced; ask for the new one")));
        }
        Ok(())
    };
    state.engine.read_uncommitted(check_key).await?;
    if is_blocked {
        let message = format!("signing_key {signing_key} is the blocked key; ask for the new one, or unblock it");
        return Err(ApiError::invalid(message));
    }
    state.endpoint.change_peer_keys(id, move |keys| keys.approved_key = Some(signing_key)).await?;
    Ok(Json(approval))
}

/// Returns a trustline other than `id` whose peer has or had `key`.
fn find_other_owner(
    node: &Node,
    local_settings: &LocalSettings,
    id: TrustlineId,
    key: PublicKey,
) -> Option<TrustlineId> {
    let views = node.iter_links().map(|link| node.get_trustline(link));
    let logged = views.filter(|view| view.record.peer_key == key || view.record.state.has_replacement_key(key));
    let decided = local_settings.peer_keys.iter().filter(|(_, keys)| keys.approved_key == Some(key));
    logged.map(|view| view.id).chain(decided.map(|(id, _)| *id)).find(|&owner| owner != id)
}

async fn read_signing_key(state: &AppState, id: TrustlineId) -> Result<PublicKey, ApiError> {
    let links = state.links;
    state.engine.read_uncommitted(move |node| Ok(node.get_trustline(links.find_link(node, id)?).peer_signing_key)).await
}
