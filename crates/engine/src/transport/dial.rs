//! What the engine asks of the dialer.

use std::sync::Arc;

use sinbrook_platform::descriptors::get_file_limit;
use sinbrook_protocol::ledger::{Side, SignedHead};
use sinbrook_protocol::node::InstanceId;
use sinbrook_protocol::{LinkId, PublicKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Call;

/// The most callers that wait at a relay. The oldest one then ends, so that calls which a partner ignores cannot keep
/// others out.
pub const MAX_WAITING_CALLS: usize = 1024;

/// Bounds the calls of one relay that wait, and those that the node answers at once.
pub struct CallQueue {
    waiting: Arc<Semaphore>,
    active: Arc<Semaphore>,
}

/// One call's share of a [`CallQueue`].
pub struct CallPermits {
    _waiting: OwnedSemaphorePermit,
    /// The call must have one of these permits before it dials.
    pub active: Arc<Semaphore>,
}

impl CallQueue {
    /// Each active call holds a socket, so `max_active_count` is lowered to a sixteenth of the limit of open files.
    pub fn new(max_active_count: usize) -> Self {
        let active_count = (get_file_limit() / 16).min(max_active_count as u64) as usize;
        Self { waiting: Semaphore::new(MAX_WAITING_CALLS).into(), active: Semaphore::new(active_count).into() }
    }

    /// Adds a call, unless the queue is full.
    pub fn enter(&self) -> Option<CallPermits> {
        Some(CallPermits { _waiting: self.waiting.clone().try_acquire_owned().ok()?, active: self.active.clone() })
    }
}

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
        /// The caller is a peer.
        is_known: bool,
        /// Held until the caller is admitted or refused.
        permits: CallPermits,
    },
}

/// What one attempt needs.
#[derive(Clone)]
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
