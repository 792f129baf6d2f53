//! From a TCP stream to a connection of a trustline.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::trustline::{Side, SignedHead};
use sinbrook_protocol::{Digest, Identity, LinkId, PublicKey, Signer, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::connection::{LENGTH_BYTES, decode_length, encode_message};
use super::{Connection, DialTarget, socket, tls};
use crate::engine::EngineHandle;
use crate::invitation::Invitations;
use crate::listener::accept_connections;
use crate::random::generate_random_bytes;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_INBOUND_HANDSHAKES: usize = 256;
const MAX_HANDSHAKE_MESSAGE_BYTES: usize = 4096;

pub(super) type Stream = TlsStream<TcpStream>;

/// Why the dialing node may connect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admission {
    /// The two keys have a trustline.
    Trustline {
        /// The listener's own signature on that trustline, which convinces it if its disk has lost the trustline.
        credential: Option<SignedHead>,
    },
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
}

/// The listener's answer to an [`Admission`]. An error is the cause of a refusal.
pub(super) type AdmissionResult = Result<(), String>;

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

/// This node's end of all handshakes.
pub struct Endpoint {
    pub(super) engine: EngineHandle,
    /// Admits firms that have no trustline yet.
    pub invitations: Invitations,
    own_key: PublicKey,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    is_isolated: watch::Sender<bool>,
}

impl Endpoint {
    /// Returns an endpoint that proves `identity`, and hands admitted connections to `engine`.
    pub fn new(identity: &Identity, engine: EngineHandle, invitations: Invitations) -> Self {
        let (client_config, server_config) = tls::build_configs(identity);
        Self {
            engine,
            invitations,
            own_key: identity.get_public_key(),
            connector: Arc::new(client_config).into(),
            acceptor: Arc::new(server_config).into(),
            is_isolated: watch::Sender::new(false),
        }
    }

    /// Stops or resumes all traffic with peers, as if the network were cut.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.is_isolated.send_replace(is_isolated);
        self.engine.set_isolated(is_isolated);
        tracing::info!(is_isolated, "the supervisor switched the network");
    }

    pub(super) async fn wait_until_reachable(&self) {
        self.is_isolated.subscribe().wait_for(|is_isolated| !is_isolated).await.ok();
    }

    /// Returns a TLS connection to `address` with the peer's key, which must be `expected_key` if that is given.
    pub(super) async fn connect_tls(
        &self,
        address: &str,
        expected_key: Option<PublicKey>,
    ) -> io::Result<(Stream, PublicKey)> {
        let stream = socket::connect_tcp(address).await?;
        socket::configure_stream(&stream)?;
        let server_name = ServerName::from(stream.peer_addr()?.ip());
        let stream = Stream::from(timeout(HANDSHAKE_TIMEOUT, self.connector.connect(server_name, stream)).await??);
        let peer_key = get_peer_key(&stream)?;
        if expected_key.is_some_and(|key| key != peer_key) {
            return Err(io::Error::other(format!("the node at this address has another key, {peer_key}")));
        }
        Ok((stream, peer_key))
    }

    /// Makes one attempt to connect `link`.
    pub(super) async fn dial_link(&self, link: LinkId, target: DialTarget) -> io::Result<()> {
        let (mut stream, peer_key) = self.connect_tls(&target.address, Some(target.peer_key)).await?;
        let handshake = async {
            write_message(&mut stream, &target.admission).await?;
            let result: AdmissionResult = read_message(&mut stream).await?;
            result.map_err(|cause| io::Error::other(format!("the peer refused: {}", cause.escape_debug())))?;
            self.attach_stream(link, peer_key, stream).await
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Accepts peers until the runtime stops.
    pub async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        accept_connections(listener, MAX_INBOUND_HANDSHAKES, |stream| self.clone().accept_peer(stream)).await;
    }

    /// Admits or refuses an inbound connection.
    async fn accept_peer(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        let handshake = async {
            self.wait_until_reachable().await;
            socket::configure_stream(&stream)?;
            let mut stream = Stream::from(self.acceptor.accept(stream).await?);
            let peer_key = get_peer_key(&stream)?;
            let credential = match read_message(&mut stream).await? {
                Admission::Trustline { credential } => credential,
                Admission::Acceptance { proof } => return self.answer_acceptance(&mut stream, peer_key, proof).await,
                Admission::Offer { id } => return self.answer_offer(&mut stream, peer_key, &id).await,
            };
            self.complete_waiting_acceptance(peer_key).await?;
            let link = self.engine.admit_peer(move |node| node.admit_peer(peer_key, credential.as_ref())).await;
            let result = link.ok_or_else(|| format!("no trustline with {peer_key}"));
            write_message(&mut stream, &result.as_ref().map(drop)).await?;
            self.attach_stream(result.map_err(io::Error::other)?, peer_key, stream).await
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn attach_stream(&self, link: LinkId, peer_key: PublicKey, mut stream: Stream) -> io::Result<()> {
        let selection = match Side::from_keys(self.own_key, peer_key) {
            Side::Sequencer => None,
            Side::Follower => Some(read_message(&mut stream).await?),
        };
        let (socket, tls) = match stream {
            TlsStream::Client(stream) => into_parts(stream.into_inner()),
            TlsStream::Server(stream) => into_parts(stream.into_inner()),
        };
        let socket = mio::net::TcpStream::from_std(socket.into_std()?);
        self.engine.attach_connection(link, Box::new(Connection::new(socket, tls, selection)));
        Ok(())
    }
}

fn into_parts((socket, tls): (TcpStream, impl Into<rustls::Connection>)) -> (TcpStream, rustls::Connection) {
    (socket, tls.into())
}

fn get_peer_key(stream: &Stream) -> io::Result<PublicKey> {
    tls::get_peer_key(stream.get_ref().1).map_err(io::Error::other)
}

pub(super) async fn write_message(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let mut buffer = Vec::new();
    encode_message(message, &mut buffer);
    stream.write_all(&buffer).await?;
    stream.flush().await
}

pub(super) async fn read_message<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let mut prefix = [0; LENGTH_BYTES];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; decode_length(prefix, MAX_HANDSHAKE_MESSAGE_BYTES)?];
    stream.read_exact(&mut body).await?;
    wire::decode(&body).map_err(io::Error::other)
}
