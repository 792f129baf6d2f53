//! The part of a handshake that tells which firm has connected, and whether its key is accepted.
//!
//! TLS proves the key that a firm signs with. If either end has replaced its first key, which identifies it, both send
//! an [`Introduction`]. That is only a claim: a partner's approval makes it count.

use std::io;

use sinbrook_protocol::node::KeyStatus;
use sinbrook_protocol::{PublicKey, TrustlineId};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::LocalSettings;

use super::endpoint::Endpoint;
use super::messages::{Peer, Stream};
use crate::settings_store::SettingsWriter;

const REVOCATION_NOTE: &str = "the key has signed its own replacement";

impl Endpoint {
    /// Saves `change` of the decisions about the peer of trustline `id`, and puts it into effect.
    pub async fn change_peer_keys<T: Send + 'static>(
        &self,
        id: TrustlineId,
        change: impl FnOnce(&mut LocalSettings) -> T + Send + 'static,
    ) -> Result<T, ConfigError> {
        let change_settings = move |settings: &mut LocalSettings| Ok(change(settings));
        self.write_peer_keys(id, move |writer| writer.apply_change(change_settings)).await
    }

    /// Runs `write`, and then gives the engine the policy of trustline `id`.
    async fn write_peer_keys<T: Send + 'static>(
        &self,
        id: TrustlineId,
        write: impl FnOnce(&mut SettingsWriter) -> Result<T, ConfigError> + Send + 'static,
    ) -> Result<T, ConfigError> {
        let (local_settings, engine) = (self.invitations.local_settings.clone(), self.engine.clone());
        // In a task, so that a cancelled caller cannot leave the engine and the ledger different.
        let task = tokio::spawn(async move {
            let result = local_settings.run_exclusively(write).await;
            engine.set_key_policy(id, move || local_settings.get().get_key_policy(id)).await;
            engine.store_decisions().await;
            result
        });
        task.await.expect("no change panics")
    }

    /// Returns the other end of a `stream` whose TLS handshake has just ended.
    ///
    /// A key that has signed its own replacement is blocked: either its owner no longer trusts it, or a thief has it.
    /// A firm without a trustline is accepted on that signature, since its first key would be accepted too.
    pub(super) async fn identify_peer(&self, stream: &mut Stream) -> io::Result<Peer> {
        let (signing_key, introduction) = self.introduction.exchange(stream).await?;
        let first_key = introduction.first_key;
        let status = match self.engine.read_uncommitted(move |node| node.get_key_status(first_key, signing_key)).await {
            KeyStatus::UnknownFirm if introduction.has_revocation(first_key, signing_key) => KeyStatus::Accepted,
            status @ KeyStatus::Unapproved(key)
                if first_key != self.invitations.own_key && introduction.has_revocation(key, signing_key) =>
            {
                self.block_revoked_key(first_key, key).await.map_err(io::Error::other)?;
                status
            }
            status => status,
        };
        if let KeyStatus::Unapproved(_) = status {
            self.unapproved_keys.send_modify(|keys| _ = keys.insert(first_key, signing_key));
        }
        Ok(Peer { first_key, signing_key, status, is_hosted: false })
    }

    /// Approves the replaced key with which an accepted `peer` opens its first trustline with this firm.
    pub(super) async fn approve_new_peer(&self, peer: Peer) -> Result<(), ConfigError> {
        if peer.signing_key == peer.first_key {
            return Ok(());
        }
        let id = TrustlineId::from_keys(self.invitations.own_key, peer.first_key);
        self.change_peer_keys(id, move |settings| {
            _ = settings.peer_keys.entry(id).or_default().approved_key.get_or_insert(peer.signing_key)
        })
        .await
    }

    async fn block_revoked_key(&self, first_key: PublicKey, revoked_key: PublicKey) -> Result<(), ConfigError> {
        let id = TrustlineId::from_keys(self.invitations.own_key, first_key);
        let blocked_key =
            self.invitations.local_settings.get().peer_keys.get(&id).and_then(|keys| keys.get_policy().blocked_key);
        if blocked_key != Some(revoked_key) {
            let block_key = move |local_settings: &mut LocalSettings| {
                local_settings.peer_keys.entry(id).or_default().block_key(revoked_key, Some(REVOCATION_NOTE.into()));
            };
            let write_block = move |writer: &mut SettingsWriter| {
                writer.apply_derived_change(block_key);
                Ok(())
            };
            self.write_peer_keys(id, write_block).await?;
            tracing::warn!(trustline = %id, "the peer's key is blocked: {REVOCATION_NOTE}");
        }
        Ok(())
    }
}
