//! What the engine asks of the dialer.

use sinbrook_protocol::ledger::{Side, SignedHead};
use sinbrook_protocol::node::InstanceId;
use sinbrook_protocol::{LinkId, PublicKey};
use tokio::sync::OwnedSemaphorePermit;

use super::Call;

/// The engine's request for a task that makes a connection.
pub enum DialRequest {
    /// Dial a trustline for as long as the engine has a [`DialTarget`] for it.
    Link {
        /// The trustline.
        link: LinkId,
        /// This node's side.
        side: Side,
        /// A connection has just ended, so the peer may dial too.
        is_redial: bool,
    },
    /// Answer the call of a relay.
    Callback {
        /// The peer that relays.
        relay_key: PublicKey,
        /// Its direct addresses.
        addresses: Vec<String>,
        /// Its call.
        call: Call,
        /// Held until the caller is admitted or refused.
        permit: OwnedSemaphorePermit,
    },
}

/// What one attempt needs.
pub struct DialTarget {
    /// The addresses, in the order in which they are tried.
    pub addresses: Vec<String>,
    /// The key that must answer.
    pub peer_key: PublicKey,
    /// The peer's own signature on the trustline.
    pub credential: Option<SignedHead>,
    /// This process.
    pub instance: InstanceId,
}
