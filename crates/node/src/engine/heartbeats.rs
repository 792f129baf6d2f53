//! Detects a relay that hangs while its kernel still answers keepalives.
//!
//! The end that has something to send notices that by itself, and dials again. So only an end that the other could not
//! dial sends heartbeats, and all other nodes stay idle.

use std::io::ErrorKind;

use sinbrook_protocol::LinkId;

use super::Engine;
use crate::address::parse_relayed_address;
use crate::transport::{Control, DialRequest, Packet};

impl Engine {
    /// Starts the task that calls [`Engine::send_heartbeats`], if `link` needs it and it does not run.
    pub(super) fn request_heartbeats(&mut self, link: LinkId) {
        if !self.is_sending_heartbeats && self.needs_heartbeat(link) {
            self.is_sending_heartbeats = true;
            self.dial_requests.send(DialRequest::Heartbeats).ok();
        }
    }

    /// Ends the connections whose last heartbeat is unanswered, and sends the next. Returns whether any link needs them.
    pub(super) fn send_heartbeats(&mut self) -> bool {
        self.is_sending_heartbeats = false;
        for link in self.node.iter_links() {
            if self.needs_heartbeat(link)
                && let Some(connection) = self.links.get_connection(link)
            {
                self.is_sending_heartbeats = true;
                if std::mem::replace(&mut connection.is_heartbeat_unanswered, true) {
                    self.fail_link(link, &ErrorKind::TimedOut.into());
                } else {
                    self.send_packet(link, &Packet::Control(Control::Heartbeat));
                }
            }
        }
        self.is_sending_heartbeats
    }

    /// Returns whether `link` is relayed, and only its peer has another relay.
    fn needs_heartbeat(&mut self, link: LinkId) -> bool {
        let Some(relay) = self.links.get_connection(link).and_then(|connection| connection.relay_address.as_ref())
        else {
            return false;
        };
        let has_other_relay = |addresses: Vec<String>| {
            addresses.iter().filter_map(|address| parse_relayed_address(address)).any(|(_, other)| other != relay)
        };
        !has_other_relay(self.peers.list_own_addresses())
            && has_other_relay(self.peers.list_addresses(&self.node.get_trustline(link)))
    }
}
