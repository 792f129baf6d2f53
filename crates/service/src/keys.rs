//! A stolen key: its partners block it, its owner replaces it, and each partner approves the new one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sinbrook_client::api::{NewKey, OwnKeys};
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_protocol::{Node, PublicKey, Signer, TrustlineId};
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{Config, load_identity};
use sinbrook_store::local_settings::{Block, LocalSettings, PeerKeys, validate_label};
use utoipa::ToSchema;

use crate::gate::Freshness;
use crate::links::find_link;
use crate::logins::Caller;
use crate::own_key::replace_key_online;
use crate::{ErrorCode, Service, ServiceError};

/// A decision about the key of a peer.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyApproval {
    /// The peer's new key, as that firm has confirmed it in person or by telephone.
    pub signing_key: PublicKey,
    /// The peer's first key. Only a trustline that does not exist yet needs it.
    pub peer_key: Option<PublicKey>,
}

impl Service {
    /// Returns this firm's public keys.
    pub fn get_own_keys(&self) -> OwnKeys {
        OwnKeys { public_key: self.identity.get_public_key(), signing_key: self.identity.get_signing_key() }
    }

    /// Replaces this firm's key and tokens if its key is `replaced_key`. The node must then restart. The login of
    /// `caller` continues with a new `password`, so that a lost response does not lock it out.
    pub async fn replace_own_key(
        self: Arc<Self>,
        replaced_key: PublicKey,
        caller: Caller,
        password: Option<String>,
    ) -> Result<NewKey, ServiceError> {
        let new_password = match password {
            Some(password) => Some(self.hash_next_password(&caller, &password).await?),
            None => None,
        };
        let (local_settings, is_restored) =
            (self.local_settings.clone(), self.engine.read_uncommitted(Node::is_restored).await);
        let replace_key = move |writer: &mut SettingsWriter| {
            let Self { data_directory, identity, config, .. } = &*self;
            if identity.get_signing_key() != replaced_key {
                let message = format!("replaced_key {replaced_key} is not this firm's current key");
                return Err(ServiceError::new(ErrorCode::Conflict, message));
            }
            let result = replace_key_online(data_directory, writer, is_restored, new_password);
            // A failed replacement can have changed the files too.
            if result.is_ok()
                || Config::load(data_directory).is_ok_and(|saved| saved.api_token != config.api_token)
                || load_identity(data_directory).is_ok_and(|saved| saved.get_signing_key() != replaced_key)
            {
                // A request with the old token that is still in progress must not add an invitation, or get the new key.
                writer.close();
                self.authenticator.revoke_all();
                self.must_restart.send_replace(true);
            }
            result.map_err(|error| match error {
                DirectoryError::TooManyKeys(_) => ServiceError::invalid(error),
                error => ServiceError::internal(error),
            })
        };
        local_settings.run_exclusively(replace_key).await
    }

    /// Returns once the node must stop, and start again with the files of its data directory.
    pub async fn wait_for_restart(self: Arc<Self>) {
        self.must_restart.subscribe().wait_for(|must_restart| *must_restart).await.ok();
    }

    /// Blocks the current key of the peer of trustline `id`, or every key if the node may not know the current one.
    pub async fn block_peer(&self, id: TrustlineId, note: Option<String>) -> Result<Block, ServiceError> {
        note.iter().try_for_each(|note| validate_label("note", note)).map_err(ServiceError::invalid)?;
        let read_key = move |node: &Node| {
            find_link(node, id).map(|link| (node.get_trustline(link).peer_signing_key, node.has_lost_disk(link)))
        };
        let (signing_key, has_lost_disk) = self.engine.read_uncommitted(read_key).await?;
        let is_key_current = !has_lost_disk && self.read_freshness().await == Freshness::Current;
        let block_key = move |settings: &mut LocalSettings| {
            if is_key_current {
                settings.unkeyed_blocks.remove(&id);
                return settings.peer_keys.entry(id).or_default().block_key(signing_key, note);
            }
            let mut keys = PeerKeys { approved_key: None, block: settings.find_key_block(id, signing_key).cloned() };
            settings.unkeyed_blocks.entry(id).insert_entry(keys.block_key(signing_key, note)).get().clone()
        };
        Ok(self.endpoint.change_peer_keys(id, block_key).await?)
    }

    /// Ends the block of the peer of trustline `id`. Without one, it accepts the peer's unproven invoices.
    pub async fn unblock_peer(&self, id: TrustlineId) -> Result<(), ServiceError> {
        // After the approval of a wrong key, the blocked one is still that of the log.
        let read_keys = move |node: &Node| {
            let view = node.get_trustline(find_link(node, id)?);
            let logged_key = view.record.state.get_signing_key(view.side.get_opposite(), view.record.peer_key);
            Ok::<_, ServiceError>([view.peer_signing_key, logged_key])
        };
        let signing_keys = self.engine.read_uncommitted(read_keys).await?;
        let remove_blocks = move |settings: &mut LocalSettings| {
            let keys = settings.peer_keys.get_mut(&id);
            let block = keys.and_then(|keys| keys.block.take_if(|block| signing_keys.contains(&block.signing_key)));
            settings.unkeyed_blocks.remove(&id).or(block)
        };
        let block = self.endpoint.change_peer_keys(id, remove_blocks).await?;
        let accept_invoices =
            move |node: &mut Node| find_link(node, id).is_ok_and(|link| node.accept_unproven_invoices(link));
        let is_changed = block.is_some() || self.engine.update(accept_invoices).await;
        is_changed.then_some(()).ok_or_else(|| ServiceError::not_found("the other firm's key is not blocked"))
    }

    /// Accepts only the approved key from the peer of trustline `id`. With `asks`, a node must have shown that key.
    pub async fn approve_peer_key(
        &self,
        id: TrustlineId,
        approval: KeyApproval,
        asks: bool,
    ) -> Result<KeyApproval, ServiceError> {
        let KeyApproval { signing_key, peer_key } = approval;
        let own_keys = [self.identity.get_public_key(), self.identity.get_signing_key()];
        let is_replaced = self.identity.get_replaced_keys().iter().any(|key| key.get_signing_key() == signing_key);
        if signing_key.decompress().is_none() || own_keys.contains(&signing_key) || is_replaced {
            return Err(ServiceError::invalid(format!("{signing_key} is no key of another firm; check its digits")));
        }
        if peer_key.is_some_and(|peer_key| TrustlineId::from_keys(own_keys[0], peer_key) != id) {
            return Err(ServiceError::invalid(format!("peer_key does not belong to trustline {id}")));
        }
        let local_settings = self.local_settings.get();
        let read_key = move |node: &Node| node.find_link(id).map(|link| node.get_trustline(link).peer_signing_key);
        let is_current = self.engine.read_uncommitted(read_key).await == Some(signing_key);
        let is_blocked = local_settings
            .find_key_block(id, signing_key)
            .is_some_and(|block| is_current || block.signing_key == signing_key);
        let shown_keys = self.endpoint.unapproved_keys.subscribe();
        let check_key = move |node: &Node| {
            if let Some(owner) = find_other_owner(node, &local_settings, id, signing_key) {
                let message = format!("{signing_key} is a key of another firm, that of trustline {owner}");
                return Err(ServiceError::invalid(message));
            }
            if peer_key.is_some() && node.find_link(id).is_none() {
                return Ok(true);
            }
            let view = node.get_trustline(find_link(node, id)?);
            let (log, first_key) = (&view.record.state, view.record.peer_key);
            let is_known = signing_key == first_key || log.has_replacement_key(signing_key);
            if is_known && signing_key != log.get_signing_key(view.side.get_opposite(), first_key) {
                return Err(ServiceError::invalid(format!("{signing_key} has been replaced; ask for the new one")));
            }
            Ok(signing_key == view.peer_signing_key || shown_keys.borrow().get(&first_key) == Some(&signing_key))
        };
        let is_shown = self.engine.read_uncommitted(check_key).await?;
        if is_blocked {
            let message = format!("{signing_key} is the blocked key; ask for the new one, or unblock it");
            return Err(ServiceError::invalid(message));
        }
        if asks && !is_shown {
            let message = "no node of that firm has shown this key yet, so check its digits; the trustline stays offline \
                           until one connects with it";
            return Err(ServiceError::new(ErrorCode::Implausible, message));
        }
        let approve_key = move |settings: &mut LocalSettings| {
            settings.unkeyed_blocks.remove(&id);
            settings.peer_keys.entry(id).or_default().approved_key = Some(signing_key);
        };
        self.endpoint.change_peer_keys(id, approve_key).await?;
        Ok(approval)
    }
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
