//! The engine's part in reaching peers: the start and end of connections, dial requests and control messages.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use sinbrook_protocol::node::{InstanceCheck, InstanceId};
use sinbrook_protocol::storage::TrustlineRecord;
use sinbrook_protocol::{LinkId, PublicKey, Signer, TrustlineId};
use tokio::sync::Semaphore;

use super::Engine;
use crate::address::{AddressAnnouncement, parse_relayed_address};
use crate::transport::{Call, Connection, Control, DialRequest, DialTarget, DisconnectionCause, Packet};

const MAX_CALLS_OF_PEERS: usize = 256;
const MAX_CALLS_OF_STRANGERS: usize = 16;

/// Bounds the calls of relays that the node answers at once. Strangers cannot use up the share of known peers.
pub struct CallPermits {
    peers: Arc<Semaphore>,
    strangers: Arc<Semaphore>,
}

impl Default for CallPermits {
    fn default() -> Self {
        Self {
            peers: Semaphore::new(MAX_CALLS_OF_PEERS).into(),
            strangers: Semaphore::new(MAX_CALLS_OF_STRANGERS).into(),
        }
    }
}

impl Engine {
    /// Adds the trustlines of the peer table that the ledger lacks.
    pub(super) fn restore_trustlines(&mut self) {
        for (peer_key, given_address) in self.peers.list_peers() {
            if self.find_peer_link(peer_key).is_none() && peer_key != self.signer.get_public_key() {
                self.node.add_trustline(peer_key, given_address);
            }
        }
    }

    /// Enters new trustlines and new addresses into the peer table, and dials them.
    pub(super) fn register_links(&mut self) {
        for link in self.node.iter_links() {
            let record = self.node.get_trustline(link).record;
            if self.peers.add_peer(record.peer_key, record.dial_address.as_deref()) {
                self.request_dial(link, false);
            }
        }
    }

    pub(super) fn attach_connection(&mut self, link: LinkId, instance: InstanceId, connection: Box<Connection>) {
        // Another instance of the peer may have connected during the handshake.
        if self.node.check_instance(link, instance) != InstanceCheck::Admitted {
            return;
        }
        let relay_address = connection.relay_address.clone();
        match self.links.attach_connection(link, connection) {
            Ok(true) => {
                let trustline = self.node.get_trustline(link);
                tracing::debug!(trustline = %trustline.id, relay_address, "connected");
                self.peers.set_connected(trustline.record.peer_key, relay_address);
                self.node.handle_connected(self.clock.read_time(), link, instance);
                self.send_announcement(link);
            }
            Ok(false) => {}
            Err(error) => self.fail_link(link, &error),
        }
    }

    pub(super) fn send_packet(&mut self, link: LinkId, packet: &Packet) {
        if let Err(error) = self.links.queue_packet(link, packet, &mut self.encode_buffer) {
            self.fail_link(link, &error);
        }
    }

    pub(super) fn fail_link(&mut self, link: LinkId, error: &io::Error) {
        // The operating system's errors have other kinds. These are malformed input and exceeded limits.
        if error.kind() == io::ErrorKind::Other {
            tracing::warn!(trustline = %self.node.get_trustline(link).id, "closing the connection: {error}");
        }
        self.node.handle_disconnected(self.clock.read_time(), link);
        self.has_late_input = true;
        self.close_link(link, error);
    }

    pub(super) fn close_link(&mut self, link: LinkId, cause: &dyn Display) {
        let trustline = self.node.get_trustline(link);
        tracing::debug!(trustline = %trustline.id, "disconnected: {cause}");
        self.peers.set_disconnected(trustline.record.peer_key, DisconnectionCause::Connecting);
        self.links.detach_connection(link);
        self.request_dial(link, true);
    }

    /// Starts a task that dials `link`, unless one runs or there is nothing to dial.
    fn request_dial(&mut self, link: LinkId, is_redial: bool) {
        if !self.links.get_dial_state(link).is_dialing && !self.plan_dial(link).is_empty() {
            let side = self.node.get_trustline(link).side;
            // The dialer stops first at shutdown.
            self.dial_requests.send(DialRequest::Link { link, side, is_redial }).ok();
        }
    }

    /// Returns what the task that dials `link` tries next, or `None` if it must end.
    pub(super) fn take_dial_target(&mut self, link: LinkId) -> Option<DialTarget> {
        let addresses = Some(self.plan_dial(link)).filter(|addresses| !addresses.is_empty())?;
        if self.links.get_connection(link).is_some() {
            self.links.get_dial_state(link).tried_addresses.clone_from(&addresses);
        }
        let &TrustlineRecord { peer_key, peer_head: credential, .. } = self.node.get_trustline(link).record;
        Some(DialTarget { addresses, peer_key, credential, instance: self.node.get_instance() })
    }

    /// Returns the addresses that `link` needs dialed, and records whether there are any. A relayed link tries the
    /// direct addresses once, so that a relay carries only the trustlines that need it.
    fn plan_dial(&mut self, link: LinkId) -> Vec<String> {
        let trustline = self.node.get_trustline(link);
        let addresses = match self.links.get_connection(link).map(|connection| connection.relay_address.is_some()) {
            Some(false) => Vec::new(),
            Some(true) => Some(self.list_direct_addresses(link))
                .filter(|addresses| *addresses != self.links.get_dial_state(link).tried_addresses)
                .unwrap_or_default(),
            None => {
                let addresses = self.peers.list_addresses(&trustline);
                if addresses.is_empty() {
                    self.peers.set_disconnected(trustline.record.peer_key, DisconnectionCause::NoAddress);
                } else if !self.links.get_dial_state(link).is_dialing {
                    self.peers.set_disconnected(trustline.record.peer_key, DisconnectionCause::Connecting);
                }
                addresses
            }
        };
        self.links.get_dial_state(link).is_dialing = !addresses.is_empty();
        addresses
    }

    fn list_direct_addresses(&self, link: LinkId) -> Vec<String> {
        let mut addresses = self.peers.list_addresses(&self.node.get_trustline(link));
        addresses.retain(|address| parse_relayed_address(address).is_none());
        addresses
    }

    /// Tells the peer of `link`, if it is connected, how it can reach this node.
    pub(super) fn send_announcement(&mut self, link: LinkId) {
        let own = self.peers.watch_own_announcement().borrow().clone();
        let is_relay = own.is_relay && !self.node.get_trustline(link).is_side_closed();
        let announcement = AddressAnnouncement { is_relay, ..own };
        self.send_packet(link, &Packet::Control(Control::Announcement(announcement)));
        self.request_heartbeats(link);
    }

    /// As a relay, sends `call` and returns true if `target_key` is a connected partner.
    pub(super) fn send_call(&mut self, target_key: PublicKey, call: Call) -> bool {
        let is_reachable = |&link: &LinkId| {
            let trustline = self.node.get_trustline(link);
            trustline.is_connected && !trustline.is_side_closed()
        };
        let link = self.find_peer_link(target_key).filter(is_reachable);
        link.inspect(|&link| self.send_packet(link, &Packet::Control(Control::Call(call)))).is_some()
    }

    /// Takes a control message of `link`. An error ends the connection.
    pub(super) fn handle_control(&mut self, link: LinkId, control: Control) -> io::Result<()> {
        let peer_key = self.node.get_trustline(link).record.peer_key;
        match control {
            Control::Announcement(announcement) => {
                let connection = self.links.get_connection(link).ok_or(io::ErrorKind::NotConnected)?;
                connection.count_announcement(Instant::now())?;
                announcement.validate().map_err(|_| io::Error::other("the peer announced malformed addresses"))?;
                self.peers.set_announcement(peer_key, announcement);
                self.request_dial(link, true);
                self.request_heartbeats(link);
            }
            Control::Heartbeat => self.send_packet(link, &Packet::Control(Control::HeartbeatReply)),
            Control::HeartbeatReply => {
                if let Some(connection) = self.links.get_connection(link) {
                    connection.is_heartbeat_unanswered = false;
                }
            }
            Control::Call(call) => {
                let is_known = self.find_peer_link(call.caller_key).is_some();
                let permits = if is_known { &self.call_permits.peers } else { &self.call_permits.strangers };
                if let Ok(permit) = permits.clone().try_acquire_owned() {
                    let addresses = self.list_direct_addresses(link);
                    self.dial_requests
                        .send(DialRequest::Callback { relay_key: peer_key, addresses, call, permit })
                        .ok();
                }
            }
        }
        Ok(())
    }

    fn find_peer_link(&self, peer_key: PublicKey) -> Option<LinkId> {
        self.node.find_link(TrustlineId::from_keys(self.signer.get_public_key(), peer_key))
    }
}
