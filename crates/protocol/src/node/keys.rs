//! Which key of each peer may connect.

use super::{DisconnectReason, Node};
use crate::ledger::{KeyPolicy, Side};
use crate::wire::Message;
use crate::{LinkId, PublicKey, Time, TrustlineId};

/// What a firm may do with the key that it has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStatus {
    /// It is the firm's key.
    Accepted,
    /// It is blocked, but may connect to settle the open reservations.
    Settling,
    /// It is blocked.
    Blocked,
    /// The firm's key is this other one.
    Unapproved(PublicKey),
    /// It is not the firm's first key, and the node knows nothing of that firm.
    UnknownFirm,
}

impl Node {
    /// Sets the owner's decision about the peer of trustline `id` for this run. The node need not know it yet.
    pub fn set_key_policy(&mut self, now: Time, id: TrustlineId, policy: KeyPolicy) {
        let previous_policy = match policy == KeyPolicy::default() {
            true => self.key_policies.remove(&id),
            false => self.key_policies.insert(id, policy),
        };
        if previous_policy.is_none() && policy == KeyPolicy::default() {
            return;
        }
        let Some(link) = self.find_link(id) else { return };
        let state = &mut self.links[link.get_index()];
        let (previous_key, was_blocked) = (state.replica.get_peer_signing_key(), state.replica.is_blocked());
        state.replica.set_key_policy(policy);
        let is_blocked = state.replica.is_blocked();
        state.is_block_drained &= is_blocked && state.replica.get_peer_signing_key() == previous_key;
        let must_reconnect = state.replica.get_peer_signing_key() != previous_key || (was_blocked && !is_blocked);
        if must_reconnect && state.connection.is_some() {
            self.disconnect_link(now, link, DisconnectReason::KeyPolicy);
        } else if is_blocked {
            self.drain_blocked_link(now, link);
        }
    }

    pub(super) fn drain_blocked_link(&mut self, now: Time, link: LinkId) {
        self.send_message(link, Message::KeyBlocked);
        let replica = &self.links[link.get_index()].replica;
        if replica.side == Side::Follower && replica.has_caught_up && !self.has_lost_disk(link) {
            self.send_message(link, Message::TailRefused);
        }
        self.drain_link(now, link);
    }

    /// Returns what the holder of `signing_key` may do as the firm with `first_key`.
    pub fn get_key_status(&self, first_key: PublicKey, signing_key: PublicKey) -> KeyStatus {
        let signer = &self.effects.signer;
        let id = TrustlineId::from_keys(signer.get_public_key(), first_key);
        let policy = self.key_policies.get(&id).copied().unwrap_or_default();
        let link = self.find_link(id);
        let replica = link.map(|link| &self.links[link.get_index()].replica);
        let expected_key = match replica {
            _ if first_key == signer.get_public_key() => signer.get_signing_key(),
            Some(replica) => replica.get_peer_signing_key(),
            None if policy == KeyPolicy::default() && signing_key != first_key => return KeyStatus::UnknownFirm,
            None => policy.approved_key.unwrap_or(first_key),
        };
        match replica {
            _ if signing_key != expected_key => KeyStatus::Unapproved(expected_key),
            _ if !policy.is_key_blocked(signing_key) => KeyStatus::Accepted,
            Some(replica) if replica.has_open_lift() => KeyStatus::Settling,
            // The peer may wait for an acknowledgement, or for the proof that its reservation has never arrived.
            _ if link.is_some_and(|link| !self.links[link.get_index()].is_block_drained) => KeyStatus::Settling,
            _ => KeyStatus::Blocked,
        }
    }

    /// Returns whether the owner has approved `signing_key` for any peer.
    pub fn is_approved_key(&self, signing_key: PublicKey) -> bool {
        self.key_policies.values().any(|policy| policy.approved_key == Some(signing_key))
    }
}

impl KeyStatus {
    /// Returns whether the key may carry the connection of a trustline.
    pub fn may_connect(self) -> bool {
        matches!(self, Self::Accepted | Self::Settling)
    }
}
