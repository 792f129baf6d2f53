//! The messages of a handshake, and why a dial fails.

use std::io;
use std::time::Duration;

use rustls::AlertDescription;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sinbrook_platform::descriptors::is_limit_error;
use sinbrook_protocol::ledger::SignedHead;
use sinbrook_protocol::node::{InstanceId, KeyStatus};
use sinbrook_protocol::{Digest, PublicKey, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsStream;

use super::handshake_socket::HandshakeSocket;
use crate::transport::{DisconnectionCause, ForwardError, LENGTH_BYTES, decode_length, encode_message};

/// Bounds each round trip of a dialing node, and the whole handshake of a stranger at a listener.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a caller waits for the partner's callback.
pub(super) const CALLBACK_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_HANDSHAKE_MESSAGE_BYTES: usize = 4096;

/// The refusal of a key that is blocked or not approved. The dialing node recognizes it.
pub(super) const KEY_REFUSAL: &str =
    "it has blocked the key of this node, or must approve it with `sinbrook approve-key`";

/// A connection during its handshake.
pub type Stream = TlsStream<HandshakeSocket>;

/// Why the dialing node may connect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdmissionRequest {
    /// The two keys have a trustline.
    Trustline {
        /// The listener's own signature on that trustline, which convinces it if its disk has lost the trustline.
        credential: Option<SignedHead>,
        /// The dialing process.
        instance: InstanceId,
    },
    /// The dialing process has the listener's key, and asks whether the listener is another process.
    OwnAddress(InstanceId),
    /// The dialing node accepts an invitation of the listener.
    Acceptance {
        /// Shows that it has the invitation.
        proof: Digest,
    },
    /// The dialing node asks whether the listener has accepted its invitation.
    Offer {
        /// The invitation.
        id: String,
    },
    /// The dialing node asks the listener to relay.
    Forward {
        /// The listener's partner to which it must forward.
        target_key: PublicKey,
    },
    /// The dialing node answers a call of the listener, which is its relay.
    Callback {
        /// The call.
        call_id: u64,
    },
    /// The dialing process has the key of one of the listener's partners, and asks for that firm's locator.
    Locator,
}

/// The listener's answer to an [`AdmissionRequest`]. An error is the cause of a refusal.
pub(super) type AdmissionResult = Result<(), String>;

/// The relay's answer to [`AdmissionRequest::Forward`].
pub(super) type ForwardResult = Result<(), ForwardError>;

/// The other end of a stream.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    /// The firm that it claims to be.
    pub first_key: PublicKey,
    /// The key that it has proved.
    pub signing_key: PublicKey,
    /// Whether the claim counts.
    pub status: KeyStatus,
    /// This node has dialed the shared port of its host.
    pub is_hosted: bool,
}

/// Why a dial failed.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
pub(super) struct DialError {
    /// What users see.
    pub cause: DisconnectionCause,
    /// What the log shows.
    pub detail: String,
    /// Each address has refused the TCP connection, so the peer's process does not run.
    pub is_port_closed: bool,
}

impl DialError {
    pub fn new(cause: DisconnectionCause, detail: String) -> Self {
        Self { cause, detail, is_port_closed: false }
    }
}

impl From<DisconnectionCause> for DialError {
    fn from(cause: DisconnectionCause) -> Self {
        Self::new(cause, cause.to_string())
    }
}

impl From<io::Error> for DialError {
    fn from(error: io::Error) -> Self {
        let cause = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                DisconnectionCause::Incompatible
            }
            _ if is_limit_error(&error) => DisconnectionCause::FileLimit,
            _ => DisconnectionCause::Unreachable,
        };
        Self { cause, detail: error.to_string(), is_port_closed: error.kind() == io::ErrorKind::ConnectionRefused }
    }
}

/// Returns the socket and the TLS state of `stream`.
pub(super) fn split_stream(stream: Stream) -> (HandshakeSocket, rustls::Connection) {
    match stream {
        TlsStream::Client(stream) => into_parts(stream.into_inner()),
        TlsStream::Server(stream) => into_parts(stream.into_inner()),
    }
}

fn into_parts(
    (socket, tls): (HandshakeSocket, impl Into<rustls::Connection>),
) -> (HandshakeSocket, rustls::Connection) {
    (socket, tls.into())
}

/// Sends the length and the encoding of `message`.
pub async fn write_message(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let mut buffer = Vec::new();
    encode_message(message, &mut buffer);
    stream.write_all(&buffer).await?;
    stream.flush().await
}

/// Reads one message of a handshake.
pub async fn read_message<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    read_bounded_message(stream, MAX_HANDSHAKE_MESSAGE_BYTES).await
}

/// Reads one message of at most `max_bytes`.
pub async fn read_bounded_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    let mut prefix = [0; LENGTH_BYTES];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; decode_length(prefix, max_bytes)?];
    stream.read_exact(&mut body).await?;
    wire::decode(&body).map_err(io::Error::other)
}
