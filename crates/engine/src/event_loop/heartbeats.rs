//! Tests idle connections. TCP keepalives cannot: the kernel of a relay, a proxy or a hanging peer answers them.
//!
//! A *round* visits every link. The end that dialed sends the heartbeats, because the other end may be unable to dial.
//! That one sends them only if they stay out. The protocol core sees none of this, so an idle node stays silent there.
//! `journal/liveness.md` has the cost.

use std::io::ErrorKind;
use std::time::Duration;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::{LinkId, Time};

use super::Engine;
use crate::transport::{Connection, ConnectionPath, Control, MAX_SILENCE, Packet};

const ROUND_DURATION: Duration = Duration::from_secs(15);
/// A hub spreads its round over many turns, so that the heartbeats delay no invoice.
const MAX_LINKS_PER_TURN: usize = 64;

/// The progress of the current round.
#[derive(Default)]
pub struct HeartbeatRound {
    next_index: usize,
    /// When the links from `next_index` on are due. It is `None` until the node has a link.
    pub timeout: Option<Time>,
}

/// Returns the numbers of silent rounds at which `connection` gets a heartbeat, and at which it is closed.
fn get_silence_limits(connection: &Connection) -> (u8, u8) {
    match connection.path {
        ConnectionPath::Dialed { .. } if connection.is_relayed() => (1, 2),
        ConnectionPath::Dialed { .. } => (2, 4),
        ConnectionPath::Accepted | ConnectionPath::Callback { .. } => (3, 5),
    }
}

impl Engine {
    /// Visits the links that are due. A short pause of this process counts as one round at most.
    pub(super) fn advance_heartbeats(&mut self, now: Time) {
        let link_count = self.node.get_link_count();
        if link_count == 0 || now < *self.heartbeats.timeout.get_or_insert(now + ROUND_DURATION) {
            return;
        }
        let indexes = self.heartbeats.next_index..link_count.min(self.heartbeats.next_index + MAX_LINKS_PER_TURN);
        let timeout = Some(now + ROUND_DURATION * indexes.len() as u32 / link_count as u32);
        self.heartbeats = HeartbeatRound { next_index: indexes.end % link_count, timeout };
        for link in indexes.map(|index| LinkId(index as u32)) {
            self.check_silence(link);
            self.retry_direct_addresses(now, link);
        }
    }

    /// Closes every connection after a pause in which the peers have closed their ends. Until then, each log would count
    /// as up to date.
    pub(super) fn close_expired_links(&mut self, now: Time) {
        if self.heartbeats.timeout.take_if(|timeout| now - *timeout > MAX_SILENCE).is_none() {
            return;
        }
        for link in self.node.iter_links() {
            if self.links.get_connection(link).is_some() {
                self.fail_link(link, &ErrorKind::ConnectionAborted.into());
            }
        }
    }

    fn check_silence(&mut self, link: LinkId) {
        let Some(connection) = self.links.get_connection(link) else { return };
        let (heartbeat_count, timeout_count) = get_silence_limits(connection);
        let previous_round_at = std::mem::replace(&mut connection.last_round_at, read_wall_clock());
        if connection.silent_round_count == 0 {
            self.peers.record_activity(self.node.get_trustline(link).record.peer_key, previous_round_at);
        }
        connection.silent_round_count += 1;
        if connection.silent_round_count == timeout_count {
            self.fail_link(link, &ErrorKind::TimedOut.into());
        } else if connection.silent_round_count == heartbeat_count {
            self.send_packet(link, &Packet::Control(Control::Heartbeat));
        }
    }
}
