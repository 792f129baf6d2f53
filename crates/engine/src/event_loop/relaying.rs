//! The control messages between a relay and its partners.

use std::collections::BTreeSet;

use sinbrook_protocol::{LinkId, PublicKey};

use super::Engine;
use crate::transport::{Call, ConnectionPath, Control, DialRequest, ForwardError, Packet};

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

    /// As a relay, tells `partner_key` that its sessions are about to end.
    pub(super) fn send_relay_shutdown(&mut self, partner_key: PublicKey) {
        if let Some(link) = self.find_peer_link(partner_key) {
            self.send_packet(link, &Packet::Control(Control::RelayShutdown));
        }
    }

    /// As a relay, tells the partner of `link` if this side has closed or reopened since the last announcement.
    pub(super) fn announce_relay_change(&mut self, link: LinkId) {
        let is_outdated =
            |links: &_| BTreeSet::contains(links, &link) != self.node.get_trustline(link).is_side_closed();
        if self.unserved_links.as_ref().is_some_and(is_outdated) {
            self.send_announcement(link);
        }
    }

    /// As a partner, dials the relay of `link` for `call`.
    pub(super) fn handle_call(&mut self, link: LinkId, call: Call) {
        let is_known = self.find_peer_link(call.caller_key).is_some() || self.node.is_approved_key(call.caller_key);
        let relay_key = self.node.get_trustline(link).record.peer_key;
        if let Some(permits) = self.links.get_dial_state(link).get_call_queue(is_known).enter() {
            let addresses = self.list_direct_addresses(link);
            self.dial_requests.send(DialRequest::Callback { relay_key, addresses, call, is_known, permits }).ok();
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
