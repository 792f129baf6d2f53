//! The control messages between a relay and its partners.

use std::sync::Arc;

use sinbrook_protocol::{LinkId, PublicKey};
use tokio::sync::Semaphore;

use super::Engine;
use crate::transport::{Call, ConnectionPath, Control, DialRequest, ForwardError, Packet, RELAY_SHUTDOWN_VERSION};

const MAX_CALLS_OF_PEERS: usize = 256;
const MAX_CALLS_OF_UNKNOWN_CALLERS: usize = 16;

/// Bounds the calls of relays that the node answers at once. Unknown callers cannot use up the share of peers.
pub struct CallPermits {
    peers: Arc<Semaphore>,
    unknown_callers: Arc<Semaphore>,
}

impl Default for CallPermits {
    fn default() -> Self {
        Self {
            peers: Semaphore::new(MAX_CALLS_OF_PEERS).into(),
            unknown_callers: Semaphore::new(MAX_CALLS_OF_UNKNOWN_CALLERS).into(),
        }
    }
}

impl Engine {
    /// As a relay, sends `call` if `target_key` is a connected partner.
    pub(super) fn send_call(&mut self, target_key: PublicKey, call: Call) -> Result<(), ForwardError> {
        let is_served = |&link: &LinkId| {
            let trustline = self.node.get_trustline(link);
            !trustline.is_side_closed() && !trustline.is_blocked
        };
        let link = self.find_peer_link(target_key).filter(is_served).ok_or(ForwardError::NotConnected)?;
        if self.links.get_connection(link).is_some() {
            self.send_packet(link, &Packet::Control(Control::Call(call)));
            return Ok(());
        }
        let may_be_running = self.links.get_dial_state(link).has_recent_timeout(self.clock.read_time());
        Err(if may_be_running { ForwardError::NoCallback } else { ForwardError::NotConnected })
    }

    /// As a relay, tells `partner_key` that its sessions are about to end, if its release can decode that.
    pub(super) fn send_relay_shutdown(&mut self, partner_key: PublicKey) {
        if let Some(link) = self.find_peer_link(partner_key)
            && self.node.get_trustline(link).record.ledger_version >= RELAY_SHUTDOWN_VERSION
        {
            self.send_packet(link, &Packet::Control(Control::RelayShutdown));
        }
    }

    /// As a partner, dials the relay of `link` for `call`, unless too many calls are in progress.
    pub(super) fn handle_call(&mut self, link: LinkId, call: Call) {
        let is_known = self.find_peer_link(call.caller_key).is_some() || self.node.is_approved_key(call.caller_key);
        let permits = if is_known { &self.call_permits.peers } else { &self.call_permits.unknown_callers };
        if let Ok(permit) = permits.clone().try_acquire_owned() {
            let (relay_key, addresses) =
                (self.node.get_trustline(link).record.peer_key, self.list_direct_addresses(link));
            self.dial_requests.send(DialRequest::Callback { relay_key, addresses, call, permit }).ok();
        }
    }

    /// As a partner, drains the connections that the relay `peer_key` forwards to this node.
    pub(super) fn drain_relayed_links(&mut self, peer_key: PublicKey) {
        for link in self.node.iter_links() {
            let path = self.links.get_connection(link).map(|connection| &connection.path);
            if matches!(path, Some(ConnectionPath::Callback { relay_key, .. }) if *relay_key == peer_key) {
                self.node.drain_link(self.clock.read_time(), link);
            }
        }
    }
}
