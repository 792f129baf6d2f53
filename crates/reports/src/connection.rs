//! What users see of a trustline's connection.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a trustline is connected, or why it is not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConnectionStatus {
    /// The kind of connection.
    pub state: ConnectionState,
    /// When the connection started or ended. The end survives a restart of this node.
    pub since: Timestamp,
    /// The `host:port` of the relay, if the state is `relayed`.
    pub relay_address: Option<String>,
    /// Why the state is `disconnected`.
    pub cause: Option<DisconnectionCause>,
    /// The cause as a sentence, with advice.
    pub message: Option<String>,
}

/// The kind of a trustline's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionState {
    /// One end accepted it on its own port.
    Direct,
    /// A third node forwards it.
    Relayed,
    /// There is none.
    Disconnected,
}

/// Why a trustline has no connection. If its addresses fail differently, the cause that is listed last counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum DisconnectionCause {
    #[error("this node is dialing the other firm")]
    Connecting,
    #[error("the other firm has no known address or relay, so this node waits for it to dial")]
    NoAddress,
    #[error("the other firm's node does not answer at its address; it may be off, or have a new address")]
    Unreachable,
    #[error("another node answers at the other firm's address; ask for its current address")]
    WrongKey,
    #[error("no relay of the other firm answers; one of the two firms needs another relay or an open port")]
    RelayUnreachable,
    #[error("the other firm's node is not connected to its relay: it is off, or cannot reach the relay")]
    PeerOffline,
    #[error("the other firm's relay gets no answer from it in time; one of the two is busy, or their link has stalled")]
    PeerUnresponsive,
    #[error("the other firm's relay is at its quota; one of the two firms needs another relay or an open port")]
    RelayFull,
    #[error(
        "the node that answers for the other firm has a key that this firm has not approved; ask that firm for its key"
    )]
    UnapprovedKey,
    #[error("the other firm's node runs an incompatible version; the older node must be upgraded")]
    Incompatible,
    #[error("the other firm's node refuses the connection; it may not have opened this trustline")]
    Refused,
    #[error("the other firm has blocked this node's key, or has yet to approve it; `sinbrook key` shows it")]
    KeyRefused,
    #[error("this node has reached its limit of open files; raise the hard limit (`ulimit -Hn`, `LimitNOFILE`)")]
    FileLimit,
    #[error("this firm has blocked the other firm's key")]
    Blocked,
}
