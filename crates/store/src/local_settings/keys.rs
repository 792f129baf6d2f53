//! What a firm has decided about the keys of its peers.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::KeyPolicy;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{PublicKey, TrustlineId};

use super::LocalSettings;

/// The decisions about one peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerKeys {
    /// The replacement that this firm approved last.
    pub approved_key: Option<PublicKey>,
    /// The last block. It has no effect once another key is approved.
    pub block: Option<Block>,
}

/// A firm's refusal of all entries of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Block {
    /// The key.
    pub signing_key: PublicKey,
    /// When it was blocked.
    pub blocked_at: jiff::Timestamp,
    /// Why it was blocked.
    pub note: Option<String>,
}

impl PeerKeys {
    /// Returns the decisions in the form that the protocol core takes.
    pub fn get_policy(&self) -> KeyPolicy {
        KeyPolicy { approved_key: self.approved_key, blocked_key: self.block.as_ref().map(|block| block.signing_key) }
    }

    /// Blocks `signing_key`. A repeat replaces only the note.
    pub fn block_key(&mut self, signing_key: PublicKey, note: Option<String>) -> Block {
        let previous = self.block.take().filter(|block| block.signing_key == signing_key);
        let blocked_at = previous.map_or_else(jiff::Timestamp::now, |block| block.blocked_at);
        self.block.insert(Block { signing_key, blocked_at, note }).clone()
    }
}

impl LocalSettings {
    /// Returns all decisions about the peer of trustline `id` in the form that the protocol core takes.
    pub fn get_key_policy(&self, id: TrustlineId) -> KeyPolicy {
        let policy = self.peer_keys.get(&id).map(PeerKeys::get_policy).unwrap_or_default();
        let blocked_key = self.unkeyed_blocks.get(&id).map(|_| KeyPolicy::ANY_KEY).or(policy.blocked_key);
        KeyPolicy { blocked_key, ..policy }
    }

    /// Returns whether the firm with `own_key` has blocked `signing_key`, or has approved another key in its place.
    pub fn is_key_refused(&self, own_key: PublicKey, signing_key: PublicKey) -> bool {
        let as_first_key = self.peer_keys.get(&TrustlineId::from_keys(own_key, signing_key));
        as_first_key.is_some_and(|keys| keys.approved_key.is_some_and(|key| key != signing_key))
            || self.peer_keys.values().any(|keys| keys.get_policy().blocked_key == Some(signing_key))
            || self.unkeyed_blocks.iter().any(|(&id, block)| {
                block.signing_key == signing_key || self.get_key_policy(id).approved_key == Some(signing_key)
            })
    }

    /// Returns the block that is in effect on `trustline`.
    pub fn find_block(&self, trustline: &TrustlineView<'_>) -> Option<&Block> {
        self.find_key_block(trustline.id, trustline.peer_signing_key)
    }

    /// Returns the block that covers `signing_key` on trustline `id`.
    pub fn find_key_block(&self, id: TrustlineId, signing_key: PublicKey) -> Option<&Block> {
        let block = self.peer_keys.get(&id).and_then(|keys| keys.block.as_ref());
        block.filter(|block| block.signing_key == signing_key).or(self.unkeyed_blocks.get(&id))
    }
}
