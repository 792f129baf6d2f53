//! The engine's part in reaching peers: the start and end of connections, dial requests and control messages.

use std::fmt::Display;
use std::io;
use std::time::Instant;

use sinbrook_protocol::ledger::{KeyPolicy, Violation};
use sinbrook_protocol::node::{InstanceCheck, InstanceId, TrustlineView};
use sinbrook_protocol::storage::TrustlineRecord;
use sinbrook_protocol::{LinkId, PublicKey, Signer, Time, TrustlineId};
use sinbrook_store::address::{AddressAnnouncement, parse_relayed_address};

use super::Engine;
use crate::transport::{Connection, ConnectionPath, Control, DialRequest, DialTarget, DisconnectionCause, Packet};

impl Engine {
    /// Adds the trustlines of the peer table that the ledger lacks.
    pub(super) fn restore_trustlines(&mut self) {
        for (peer_key, given_address) in self.peers.list_peers() {
            if self.find_peer_link(peer_key).is_none() && peer_key != self.signer.get_public_key() {
                self.node.add_trustline(peer_key, given_address);
            }
        }
    }

    /// Passes the changed addresses and outages to the next transaction.
    pub(super) fn store_peer_changes(&mut self) {
        for record in self.peers.take_changes() {
            self.node.write_visible_record(record);
            self.has_late_input = true;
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

    pub(super) fn set_key_policy(&mut self, id: TrustlineId, policy: KeyPolicy) {
        self.node.set_key_policy(self.clock.read_time(), id, policy);
        // The previous key's connection must be gone before the new one arrives.
        self.handle_outputs();
        if let Some(link) = self.node.find_link(id) {
            self.request_dial(link, false);
            self.peers.wake_dialers();
        }
    }

    fn may_connect(&self, link: LinkId, signing_key: PublicKey) -> bool {
        self.node.get_key_status(self.node.get_trustline(link).record.peer_key, signing_key).may_connect()
    }

    pub(super) fn attach_connection(
        &mut self,
        link: LinkId,
        signing_key: PublicKey,
        instance: InstanceId,
        connection: Box<Connection>,
    ) {
        // During the handshake, the key may have been blocked or another instance of the peer may have connected.
        if !self.may_connect(link, signing_key) || self.node.check_instance(link, instance) != InstanceCheck::Admitted {
            return;
        }
        let relay_address = connection.path.get_relay_address().map(String::from);
        let relayed_address = match &connection.path {
            ConnectionPath::Dialed { address, .. } if connection.is_relayed() => Some(address.clone()),
            _ => None,
        };
        match self.links.attach_connection(self.clock.read_time(), link, connection) {
            Ok(true) => {
                drop(self.backlog.take_link(link));
                let trustline = self.node.get_trustline(link);
                tracing::debug!(trustline = %trustline.id, relay_address, "connected");
                let peer_key = trustline.record.peer_key;
                self.peers.set_connected(peer_key, relay_address);
                // The ledger keeps the relay that works in place of an earlier one, in case the list of peers is lost.
                if let Some(address) = relayed_address
                    && trustline.record.dial_address.as_ref().is_none_or(|old| *old != address && old.contains('@'))
                {
                    self.peers.add_peer(peer_key, Some(&address));
                    self.node.add_trustline(peer_key, Some(address));
                }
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
        self.close_link(link, error, error.kind() == io::ErrorKind::TimedOut);
    }

    pub(super) fn close_link(&mut self, link: LinkId, cause: &dyn Display, is_timeout: bool) {
        let trustline = self.node.get_trustline(link);
        tracing::debug!(trustline = %trustline.id, "disconnected: {cause}");
        self.peers
            .set_disconnected(trustline.record.peer_key, choose_cause(&trustline, DisconnectionCause::Connecting));
        self.links.detach_connection(self.clock.read_time(), link, is_timeout);
        drop(self.backlog.take_link(link));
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

    /// Dials the direct addresses of `link` again, if it is relayed and that is due.
    pub(super) fn retry_direct_addresses(&mut self, now: Time, link: LinkId) {
        if self.links.get_connection(link).is_some_and(|connection| connection.is_relayed()) {
            self.links.get_dial_state(link).expire_direct_dial(now);
            self.request_dial(link, true);
        }
    }

    /// Returns what the task that dials `link` tries next, or `None` if it must end.
    pub(super) fn take_dial_target(&mut self, link: LinkId) -> Option<DialTarget> {
        let addresses = Some(self.plan_dial(link)).filter(|addresses| !addresses.is_empty())?;
        if let Some(age) = self.links.get_connection(link).map(|connection| connection.started_at.elapsed()) {
            self.links.get_dial_state(link).record_direct_dial(self.clock.read_time(), addresses.clone(), age);
        }
        let &TrustlineRecord { peer_key, peer_head: credential, .. } = self.node.get_trustline(link).record;
        Some(DialTarget { addresses, peer_key, credential, instance: self.node.get_instance() })
    }

    /// Returns the addresses that `link` needs dialed, and records whether there are any. A relayed link tries the
    /// direct addresses, so that a relay carries only the trustlines that need it.
    fn plan_dial(&mut self, link: LinkId) -> Vec<String> {
        let trustline = self.node.get_trustline(link);
        let addresses = match self.links.get_connection(link).map(|connection| connection.is_relayed()) {
            Some(false) => Vec::new(),
            Some(true) => {
                let addresses = self.list_direct_addresses(link);
                self.links.get_dial_state(link).select_direct_addresses(self.clock.read_time(), addresses)
            }
            None if !self.may_connect(link, trustline.peer_signing_key) => {
                self.peers.set_disconnected(trustline.record.peer_key, DisconnectionCause::Blocked);
                Vec::new()
            }
            None => {
                let mut addresses = self.peers.list_addresses(&trustline);
                self.links.get_dial_state(link).sort_addresses(&mut addresses);
                if addresses.is_empty() {
                    self.peers.set_disconnected(
                        trustline.record.peer_key,
                        choose_cause(&trustline, DisconnectionCause::NoAddress),
                    );
                } else if !self.links.get_dial_state(link).is_dialing {
                    self.peers.set_disconnected(
                        trustline.record.peer_key,
                        choose_cause(&trustline, DisconnectionCause::Connecting),
                    );
                }
                addresses
            }
        };
        self.links.get_dial_state(link).is_dialing = !addresses.is_empty();
        addresses
    }

    pub(super) fn list_direct_addresses(&self, link: LinkId) -> Vec<String> {
        let mut addresses = self.peers.list_addresses(&self.node.get_trustline(link));
        addresses.retain(|address| parse_relayed_address(address).is_none());
        addresses
    }

    /// Tells the peer of `link`, if it is connected, how it can reach this node.
    pub(super) fn send_announcement(&mut self, link: LinkId) {
        let own = self.peers.watch_own_announcement().borrow().clone();
        let is_relay = own.is_relay && !self.node.get_trustline(link).is_side_closed();
        if let Some(links) = &mut self.unserved_links {
            _ = if is_relay { links.remove(&link) } else { links.insert(link) };
        }
        let announcement = AddressAnnouncement { is_relay, ..own };
        self.send_packet(link, &Packet::Control(Control::Announcement(announcement)));
    }

    /// Takes a control message of `link`. An error ends the connection.
    pub(super) fn handle_control(&mut self, link: LinkId, control: Control) -> io::Result<()> {
        let peer_key = self.node.get_trustline(link).record.peer_key;
        match control {
            Control::Announcement(_) if self.node.get_trustline(link).is_blocked => {}
            Control::Announcement(announcement) => {
                self.count_announcement(link)?;
                announcement.validate().map_err(|_| io::Error::other("the peer announced malformed addresses"))?;
                let own = self.peers.watch_own_announcement().borrow().clone();
                let is_colocated = find_machine(&own).is_some_and(|name| Some(name) == find_machine(&announcement));
                self.node.set_colocated(link, is_colocated);
                // A peer that relays becomes an address of this node.
                let is_relay = announcement.is_relay;
                self.node.set_reachable(is_relay || find_machine(&own).is_some());
                self.peers.set_announcement(peer_key, announcement);
                self.request_dial(link, true);
            }
            Control::Heartbeat => self.send_packet(link, &Packet::Control(Control::HeartbeatReply)),
            Control::HeartbeatReply => {}
            Control::Call(call) => self.handle_call(link, call),
            Control::SignedHeadProof(credential) => {
                self.count_announcement(link)?;
                self.node.handle_credential(link, credential);
            }
            Control::RelayShutdown => {
                self.count_announcement(link)?;
                self.drain_relayed_links(peer_key);
            }
        }
        Ok(())
    }

    fn count_announcement(&mut self, link: LinkId) -> io::Result<()> {
        self.links.get_connection(link).ok_or(io::ErrorKind::NotConnected)?.count_announcement(Instant::now())
    }

    pub(super) fn find_peer_link(&self, peer_key: PublicKey) -> Option<LinkId> {
        self.node.find_link(TrustlineId::from_keys(self.signer.get_public_key(), peer_key))
    }
}

/// Returns the host name in the address of `announcement`, or else its first relay, which for a hosted firm is its host.
fn find_machine(announcement: &AddressAnnouncement) -> Option<&str> {
    let host_name = announcement.address.as_deref().and_then(|address| Some(address.rsplit_once(':')?.0));
    host_name.or(announcement.relays.first().map(String::as_str))
}

/// Returns `default`, unless the last connection of `trustline` has shown that the peer's release cannot read the log.
fn choose_cause(trustline: &TrustlineView<'_>, default: DisconnectionCause) -> DisconnectionCause {
    if trustline.violation == Some(Violation::OLDER_RELEASE) { DisconnectionCause::Incompatible } else { default }
}
