//! Where a submitted document has waited.

use std::fmt;
use std::time::Duration;

/// The parts of the time from a submission to its reply. The `Display` form is a `Server-Timing` header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// The wait for the engine's next turn.
    pub engine: Duration,
    /// This node's commits of documents.
    pub disk: Duration,
    /// The rest: the round trip, and the queues and the commit of the peer.
    pub peer: Duration,
    /// The queueing delay of the peer's last frame, without `core`.
    pub network: Duration,
    /// The engine's wait for a core when that frame arrived.
    pub core: Duration,
}

impl fmt::Display for Timing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { engine, disk, peer, network, core } = self;
        let parts = [("engine", engine), ("disk", disk), ("peer", peer), ("network", network), ("core", core)];
        let metrics = parts.map(|(name, duration)| format!("{name};dur={:.2}", 1000.0 * duration.as_secs_f64()));
        formatter.write_str(&metrics.join(", "))
    }
}
