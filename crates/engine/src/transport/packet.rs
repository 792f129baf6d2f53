//! The messages on an admitted connection.

use serde::{Deserialize, Serialize};
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::PublicKey;
use sinbrook_protocol::ledger::SignedHead;
use sinbrook_protocol::wire::Frame;
use sinbrook_store::address::AddressAnnouncement;

/// A message on an admitted connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Packet {
    /// For the protocol core.
    Frame(Frame),
    /// For the process around it.
    Control(Control),
}

/// A message about connections, which the protocol core does not see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Control {
    /// How the sender can be reached.
    Announcement(AddressAnnouncement),
    /// The sender is a relay, at which a caller waits for the receiver.
    Call(Call),
    /// Tests whether an idle connection still carries bytes.
    Heartbeat,
    /// Answers a heartbeat.
    HeartbeatReply,
    /// The sender is a relay that is about to stop.
    RelayShutdown,
    /// The receiver's own signature on a log of which it has lost entries.
    SignedHeadProof(SignedHead),
}

/// A relay's request that its partner dial it for a new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The callback names it.
    pub id: u64,
    /// The caller according to the relay. The handshake must prove the same key.
    pub caller_key: PublicKey,
}

/// Why a relay does not forward.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ForwardError {
    /// The node does not relay, or is about to stop.
    Disabled,
    /// The target is not connected or no partner. One answer for both keeps the offline partners secret.
    NotConnected,
    /// The relay or the target has its maximum of sessions or of waiting calls.
    QuotaExceeded,
    /// The target has not answered in time, but may be running. An earlier release reads this as a failure of the relay.
    NoCallback,
}

/// The sequencer's choice of a connection.
///
/// Both ends dial, so two connections can arrive in a different order at each end. The sequencer alone decides, and
/// numbers its decisions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Selection {
    run_id: [u8; 8],
    number: u64,
}

impl Selection {
    /// Returns the value that precedes the selections of a new process.
    pub fn start_run() -> Self {
        Self { run_id: generate_random_bytes(), number: 0 }
    }

    /// Returns the next selection of the same process.
    pub fn get_next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    /// Returns whether this selection, which arrived after `current`, replaces it.
    pub fn supersedes(self, current: Self) -> bool {
        self.run_id != current.run_id || self.number > current.number
    }
}
