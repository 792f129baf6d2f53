//! Ends a connection without interrupting a lift: no new one starts on it, and it closes after the last settlement.

use super::Node;
use crate::{LinkId, Time};

impl Node {
    /// Takes the current connection of `link`, if there is one, out of clearing for good.
    pub fn drain_link(&mut self, now: Time, link: LinkId) {
        if self.links[link.get_index()].connection.is_some() && self.draining_links.insert(link) {
            self.suspend_clearing(now, link);
            // The pong follows every reservation that the peer made before it learned of the suspension.
            self.send_ping(link);
        }
    }

    /// Returns a draining link that has no open lift. The driver calls it after sending a turn's frames, and must close
    /// that connection.
    pub fn find_drained_link(&self) -> Option<LinkId> {
        self.draining_links.iter().copied().find(|&link| self.is_drained(link))
    }

    /// A blocked key may not connect again, so its connection also lasts until it has compared the logs.
    pub(super) fn is_drained(&self, link: LinkId) -> bool {
        let state = &self.links[link.get_index()];
        !state.replica.has_open_lift()
            && state.replica.is_durable()
            && (state.clearing.has_caught_up || !state.replica.is_blocked())
            && state.connection.as_ref().is_some_and(|connection| !connection.is_ping_pending)
    }
}
