//! Everything that a node keeps for one neighbour.

use std::time::Duration;

use super::clearing::ClearingLink;
use crate::Time;
use crate::connection::Connection;
use crate::trustline::{Clocks, Replica};

/// How far a sequencer's booking times may lead the follower's clock. A wrong wall clock would otherwise put entries
/// into the log that the follower refuses until that time comes.
const MAX_BOOKING_OFFSET: Duration = Duration::from_hours(1);

#[derive(Debug)]
pub(super) struct Link {
    pub replica: Replica,
    pub connection: Option<Connection>,
    pub clearing: ClearingLink,
    pub violation: Option<String>,
    /// The link is in the node's list of links with work for the next advance.
    pub is_active: bool,
    /// The link is in the node's list of changed records.
    pub is_listed_dirty: bool,
    /// The link is in the node's list of links with documents to send.
    pub is_listed_sending: bool,
    /// The link's earliest entry in the node's timers.
    pub timer: Option<Time>,
    /// The link's entry in the node's maturity timers.
    pub maturity_timer: Option<Time>,
}

impl Link {
    pub fn new(replica: Replica) -> Self {
        Self {
            replica,
            connection: None,
            clearing: ClearingLink::default(),
            violation: None,
            is_active: false,
            is_listed_dirty: false,
            is_listed_sending: false,
            timer: None,
            maturity_timer: None,
        }
    }

    pub fn get_round_trip(&self, now: Time) -> Duration {
        self.connection.as_ref().map_or(Duration::ZERO, |connection| connection.get_round_trip(now))
    }

    pub fn get_clocks(&self, now: Time, wall_clock_offset: i64) -> Clocks {
        let wall_time = now.shift(wall_clock_offset);
        let peer_time =
            self.connection.as_ref().and_then(|connection| connection.get_peer_time(now)).unwrap_or(wall_time);
        Clocks { wall_time: wall_time.max(now), booking_time: wall_time.min(peer_time + MAX_BOOKING_OFFSET) }
    }
}
