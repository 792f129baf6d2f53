//! The messages that keep both copies of a log equal.

use serde::{Deserialize, Serialize};

use crate::encoding::deserialize_bounded;
use crate::replica::{MAX_BATCH_ENTRIES, MAX_REPORTED_REFUSALS};
use crate::{
    Authenticator, Entry, Head, Operation, Precedence, RefusedProposal, Rejection, Sides, Signature, SignedHead, Time,
};

/// One message of the log protocol.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LedgerMessage {
    /// The follower's first message: its signed head. It leaves before versions are agreed, so it never changes.
    Hello(SignedHead),
    /// The sequencer asks for the follower's entries, and again after each batch. From ledger version 7 on, the follower
    /// keeps a window of them in flight.
    Fetch {
        /// The first entry that it needs.
        first_sequence: u64,
    },
    /// Consecutive entries: new ones from the sequencer, or the follower's answer to [`LedgerMessage::Fetch`].
    Entries {
        /// The sequence number of the first entry.
        first_sequence: u64,
        /// The entries.
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_BATCH_ENTRIES>")]
        entries: Vec<Entry>,
        /// The sequencer's signature of the head after the last entry.
        signature: Signature,
    },
    /// The follower has this head durably.
    Acknowledge(SignedHead),
    /// The sequencer has found that both ends have this head, and starts to append.
    Synced {
        /// The head.
        head: Head,
        /// Unused. It keeps the encoding that ledger version 10 has.
        is_follower_rolled_back: bool,
    },
    /// The follower asks the sequencer to append an entry.
    Propose {
        /// See [`Origin::Follower`](crate::Origin::Follower).
        nonce: u64,
        /// See [`Origin::Follower`](crate::Origin::Follower).
        authenticator: Authenticator,
        /// The operation.
        operation: Operation,
    },
    /// The sequencer refuses a proposal.
    Reject {
        /// The nonce of the proposal.
        nonce: u64,
        /// The cause.
        rejection: Rejection,
    },
    /// Only ledger version 6 had this. It keeps the numbers of the later variants.
    WaitingHolds(Sides<bool>),
    /// The follower lacks entries that it had acknowledged, the last of which has this booking time. It precedes those
    /// entries.
    RolledBack(Time),
    /// What the sender has queued. It needs ledger version 7, and precedes [`LedgerMessage::Hello`] and
    /// [`LedgerMessage::Synced`] unless it is the default.
    Precedence(Precedence),
    /// The follower's proposals that it will not accept in the log. It needs ledger version 8, and precedes
    /// [`LedgerMessage::Hello`] unless it is empty.
    RefusedProposals(
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_REPORTED_REFUSALS>")] Vec<RefusedProposal>,
    ),
    /// Whether the sender has queued a document that announcements and `Finalize` must follow. It needs ledger version 11,
    /// and is ordered like [`LedgerMessage::Precedence`].
    HoldQueued(bool),
}

impl LedgerMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Hello(_)
            | Self::Fetch { .. }
            | Self::Synced { .. }
            | Self::WaitingHolds(_)
            | Self::RolledBack(_)
            | Self::Precedence(_)
            | Self::HoldQueued(_)
            | Self::RefusedProposals(_) => "sync",
            Self::Entries { .. } => "entries",
            Self::Acknowledge(_) => "acknowledge",
            Self::Propose { .. } => "propose",
            Self::Reject { .. } => "reject",
        }
    }

    /// Returns whether the sender waits for a reaction.
    pub fn needs_acknowledgement(&self) -> bool {
        !matches!(
            self,
            Self::Acknowledge(_)
                | Self::Reject { .. }
                | Self::WaitingHolds(_)
                | Self::Precedence(_)
                | Self::HoldQueued(_)
                | Self::RefusedProposals(_)
        )
    }
}
