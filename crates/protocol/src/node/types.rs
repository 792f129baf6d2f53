//! The inputs and outputs of a [`Node`](super::Node).

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Duplicate;
pub use crate::ledger::{DocumentState, RequestId, SubmitError};
use crate::ledger::{Side, SignedHead};
use crate::storage::TrustlineRecord;
use crate::wire::Frame;
use crate::{Amount, LinkId, PublicKey, TrustlineId};

/// The settings of one run of a node.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// Random bytes that are secret and new in every run. Lift secrets derive from them.
    pub seed: [u8; 32],
    /// Whether the node takes part in clearing.
    pub is_clearing_enabled: bool,
}

/// What a node asks its driver to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Send a frame on the current connection of the link.
    Frame(LinkId, Frame),
    /// Close the current connection of the link and dial again. The node already counts it as disconnected.
    Disconnect(LinkId, DisconnectReason),
    /// Answer a submitted document.
    Reply(RequestId, Result<DocumentState, SubmitError>),
    /// Tell the owner that two processes use one key.
    Duplicate(LinkId, Duplicate),
    /// Read the settings again, which now have those of the recovery record. Apply them, and then call
    /// [`Node::handle_settings_applied`](super::Node::handle_settings_applied).
    SettingsRecovered,
    /// Answer a submitted barrier.
    Barrier(RequestId),
    /// Pass this to [`Node::handle_credential`](super::Node::handle_credential) at the peer, ahead of the link's next frame.
    SignedHeadProof(LinkId, SignedHead),
    /// The peer of the link has proved that this node's disk is old, so the node has entered restored mode.
    DataLoss(LinkId),
}

/// Why a node closes a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisconnectReason {
    /// The peer left a ping unanswered.
    #[error("the peer did not answer a ping")]
    Timeout,
    /// The offset between the two clocks has changed, so it must be measured again.
    #[error("the clock of one end has jumped")]
    ClockJump,
    /// The recovery record has entries or documents that the comparison of the logs must see.
    #[error("the recovery record has returned entries or documents")]
    RecoveredEntries,
    /// The node has only hashed the entries that it has lost.
    #[error("the returned entries are those that this node has signed, so it fetches them again")]
    SignedEntries,
    /// The owner has approved another key of the peer, or has ended a block.
    #[error("this firm has approved or unblocked a key of the peer")]
    KeyPolicy,
    /// A message of a blocked key was refused. An honest peer can have sent it before it heard of the block.
    #[error("refused a message of a blocked key: {0}")]
    BlockedKey(String),
    /// The peer broke the protocol, or its log differs from this one.
    #[error("protocol violation: {0}")]
    Violation(String),
    /// The peer has found a violation.
    #[error("the peer closed the connection: {0}")]
    ClosedByPeer(String),
}

/// A trustline as its node sees it.
#[derive(Clone, Copy, Debug)]
pub struct TrustlineView<'a> {
    /// The identifier that both ends use.
    pub id: TrustlineId,
    /// This node's side.
    pub side: Side,
    /// The peer, and the state after the entries that both ends have.
    pub record: &'a TrustlineRecord,
    /// The only key with which the peer may connect.
    pub peer_signing_key: PublicKey,
    /// The owner has blocked that key.
    pub is_blocked: bool,
    /// The peer has reported on this connection that it has blocked this node's key.
    pub is_blocked_by_peer: bool,
    /// There is a connection.
    pub is_connected: bool,
    /// The current connection has compared the logs and found them equal.
    pub is_synced: bool,
    /// The trustline has been synced at some time in this run, so the view is not that of an old disk.
    pub has_caught_up: bool,
    /// The last connection that has ended was not synced by then.
    pub has_interrupted_catch_up: bool,
    /// The number of this node's documents that are not saved yet.
    pub pending_count: usize,
    /// The connected peer has queued a document that may lower or hold a debt.
    pub has_peer_hold: bool,
    /// The last protocol violation that either end found since the trustline was last synced.
    pub violation: Option<&'a str>,
    /// That violation is that neither of the two logs continues the other.
    pub has_log_conflict: bool,
    /// The last time in this run that two instances of one end met.
    pub duplicate: Option<Duplicate>,
    /// The length of the log when it was first synced in this run.
    pub caught_up_count: Option<u64>,
}

impl<'a> TrustlineView<'a> {
    /// Returns the name in the peer's profile.
    pub fn get_peer_name(&self) -> &'a str {
        &self.record.state.parties[self.side.get_opposite()].profile.name
    }

    /// Returns whether this node's side was open and is closed.
    pub fn is_side_closed(&self) -> bool {
        let party = &self.record.state.parties[self.side];
        party.has_opened() && !party.is_open
    }

    /// Returns the `host:port` to dial: the one in the peer's profile, or else the one that the user gave.
    pub fn get_dial_address(&self) -> Option<&str> {
        let profile = &self.record.state.parties[self.side.get_opposite()].profile;
        profile.address.as_deref().or(self.record.dial_address.as_deref())
    }
}

/// Whether a connected peer takes part in clearing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerClearing {
    /// It does.
    On,
    /// Its switch is off, for all of its trustlines or for this one.
    Off,
    /// The two nodes have no version of loop detection in common.
    OtherVersion,
}

/// The counters of one run of a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Statistics {
    /// Messages sent, by kind.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub sent_messages: BTreeMap<Cow<'static, str>, u64>,
    /// Messages received.
    pub received_message_count: u64,
    /// Frames sent.
    pub sent_frame_count: u64,
    /// Transactions written.
    pub commit_count: u64,
    /// Lifts that this node initiated.
    pub started_lift_count: u64,
    /// Lifts for which this node's verdict was to commit.
    pub committed_lift_count: u64,
    /// Lifts for which this node's verdict was to abort.
    pub aborted_lift_count: u64,
    /// Lifts that changed only one of this node's edges.
    pub split_lift_count: u64,
    /// Unfinished lifts.
    pub open_lift_count: u64,
    /// The receivables that lifts cancelled in entries that both ends have. Each edge counts at its creditor.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub cleared_amount: Amount,
    /// Connections that this node closed after an unanswered ping.
    pub timeout_count: u64,
}
