//! The detection of a peer that returns all excess at false levels, which would make the whole network rise without end.
//!
//! An honest peer returns a push only after a rise or from above this node, which can then catch up with it. A peer that stays
//! a little above this node cannot be told from an honest one, and is not detected.

use crate::config::*;

/// The levels of the two ends at the arrival of a message.
#[derive(Clone, Copy, Debug, Default)]
pub struct LevelSample {
    pub level: i64,
    /// The level in the message, and whether that is above any which the node accepts.
    pub peer_level: i64,
    pub is_clamped: bool,
}

/// The pushes that a peer has returned since the link's last lift.
#[derive(Clone, Copy, Debug, Default)]
pub struct Returns {
    /// The peer's highest level, and its returns since then from a level that is too low for a push.
    max_peer_level: i64,
    low_return_count: u16,
    /// The last return, if the peer has been out of reach since, and by how much both ends have risen during such returns.
    last_distant_return: Option<LevelSample>,
    common_rise: i64,
}

impl Returns {
    /// Takes the `sample` of a message. If that returns a push, `sent_level` is the level that the peer was last told.
    /// No loop explains a gap of over `max_gap`.
    pub fn handle_message(&mut self, sample: LevelSample, sent_level: Option<i64>, max_gap: i64) {
        let LevelSample { level, peer_level, is_clamped } = sample;
        if peer_level > self.max_peer_level {
            (self.max_peer_level, self.low_return_count) = (peer_level, 0);
        } else if sent_level.is_some_and(|sent_level| peer_level < sent_level - EDGE_GAIN) {
            self.low_return_count = self.low_return_count.saturating_add(1);
        }
        if peer_level - level <= max_gap {
            (self.last_distant_return, self.common_rise) = (None, 0);
        } else if sent_level.is_some()
            && let Some(last) = self.last_distant_return.replace(sample)
        {
            // A clamped level rises with the node's own.
            let peer_rise = if is_clamped { i64::MAX } else { peer_level - last.peer_level };
            self.common_rise += (level - last.level).min(peer_rise).clamp(0, max_gap);
        }
    }

    /// Returns whether no honest peer would have made these returns.
    pub fn has_reached_limit(&self, max_gap: i64) -> bool {
        self.low_return_count >= MAX_LOW_RETURN_COUNT || self.common_rise > max_gap / COMMON_RISE_DIVISOR
    }
}
