//! When the two ends of a link tell each other their levels.
//!
//! A stale level costs at most a push that comes back, or a pause in a rise. So an end is told of a rise only when that uses
//! up much of its *slack*, which is its distance from pushing, and of a fall when that uses up all of it.

use crate::config::{MAX_TRUSTED_GAP, TARGET_AGE};

/// One end's record of the levels and requests on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Announcements {
    /// The peer's level, and its last rise unless this end has made a request since.
    pub peer_level: i64,
    peer_rise: i64,
    /// The level in its last message, which is lower after a fall that would have forced a push.
    pub announced_level: i64,
    /// The most that counts of a distant level when the node returns excess to the peer.
    pub trusted_level: Option<i64>,
    /// The peer's slack when its last message arrived.
    pub peer_slack: i64,
    pub sent_level: i64,
    /// The last level that this end has asked the peer to rise to, and that the peer has asked of this end.
    request: i64,
    pub peer_request: i64,
    pub has_unsent_request: bool,
    /// Whether the peer has made a request since the last rise that it was told of.
    pub is_peer_blocked: bool,
    pub has_pushed_last: bool,
    /// The pushes that the peer has returned since it last rose.
    return_count: u16,
}

impl Announcements {
    /// Takes the level in a message. A node returns a push only after it has risen, unless messages cross. One that hides
    /// its rises would trap all excess, so it counts as rising anyway.
    pub fn handle_peer_level(&mut self, level: i64, has_pushed: bool, step: i64) {
        let is_returned = has_pushed && std::mem::take(&mut self.has_pushed_last);
        self.announced_level = level;
        if level > self.peer_level {
            (self.peer_rise, self.peer_level, self.return_count) = (level - self.peer_level, level, 0);
        } else if is_returned && self.return_count < TARGET_AGE {
            self.return_count += 1;
        } else if is_returned {
            self.peer_level += step;
        }
    }

    /// Returns the peer's level as far as it keeps this end from returning excess.
    pub fn get_return_level(&self) -> i64 {
        self.trusted_level.map_or(self.peer_level, |level| level.min(self.peer_level))
    }

    /// Limits the trust in a peer that is far above a node at `level` to a `margin`, from its last push on.
    ///
    /// Excess that a node cannot return raises the whole network. An honest peer at that level pushes it back at once.
    pub fn limit_trust(&mut self, level: i64, margin: i64, has_pushed: bool) {
        let trusted_level = self.trusted_level.filter(|_| !has_pushed).unwrap_or(level + margin);
        self.trusted_level = (self.peer_level > level + MAX_TRUSTED_GAP).then_some(trusted_level);
    }

    /// Asks a peer that blocks this end for a further `rise`, unless it is doing that and announces every step. Two nodes
    /// that block each other rise by two steps in turn.
    pub fn request_rise(&mut self, rise: i64, step: i64) {
        if self.trusted_level.is_none() && (self.request <= self.peer_level + rise / 2 || self.peer_rise > 2 * step) {
            (self.request, self.has_unsent_request, self.peer_rise) = (self.peer_level + rise, true, 0);
        }
    }

    /// Forgets the requests of an earlier batch, to which every step after a fall would count as an answer.
    pub fn clear_requests(&mut self) {
        (self.request, self.peer_request, self.is_peer_blocked) = (0, 0, false);
    }

    /// Records a message of a node at `level`, and returns the request that it carries.
    pub fn record_message(&mut self, level: i64, has_pushed: bool) -> Option<i64> {
        self.is_peer_blocked &= self.sent_level == level;
        self.has_pushed_last |= has_pushed;
        self.sent_level = level;
        std::mem::take(&mut self.has_unsent_request).then_some(self.request)
    }
}
