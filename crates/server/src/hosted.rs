//! A node that runs under `sinbrook host`, and what the two tell each other.
//!
//! The host of one release runs the firms of later ones, so these messages may only gain variants and optional fields.

#![cfg_attr(windows, expect(unused_imports, reason = "Windows hosts no firm"))]

use std::io;
use std::net::SocketAddr;
#[cfg(unix)]
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use sinbrook_engine::peer::{Endpoint, HostConnector};
use sinbrook_platform::descriptors::{SocketKind, check_descriptor};
#[cfg(unix)]
use sinbrook_platform::hosting::Channel;
#[cfg(unix)]
use sinbrook_platform::memory::release_free_pages;
use sinbrook_protocol::PublicKey;
use sinbrook_service::logins::HashLimiter;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
#[cfg(windows)]
use tokio::net::TcpStream as UnixStream;
#[cfg(unix)]
use tokio::net::UnixStream;
use tokio::sync::mpsc;

/// The environment variable with the JSON of [`Hosting`].
pub const HOSTING_VARIABLE: &str = "SINBROOK_HOSTING";
/// The node closes a passed connection while this many others of its kind wait for their admission.
const MAX_WAITING_CONNECTIONS: usize = 1024;
#[cfg(unix)]
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
#[cfg(unix)]
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Spaces the dials of a firm that waits for its start. One each second would take a third of a booting host's cores.
#[cfg(unix)]
const QUEUED_DELAY: Duration = Duration::from_secs(60);

/// How a host runs a firm. The process's standard input is its channel to the host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hosting {
    /// The firm's data directory.
    pub data_directory: PathBuf,
    /// The URL of the firm's page and API, without a slash at its end.
    pub public_url: String,
    /// The `host:port` of the host's port for peers.
    pub advertised_address: String,
    /// The least severe level to log.
    pub log_level: String,
    /// The limit of the data segment.
    pub max_memory_bytes: u64,
    /// The limit of each file.
    pub max_file_bytes: u64,
}

/// A connection that the host passes to a firm, with the address of its other end.
#[derive(Serialize, Deserialize)]
pub enum HostMessage {
    /// The TCP socket of a peer, or the Unix socket of another firm of the host.
    Peer(SocketAddr),
    /// A Unix socket with the decrypted bytes of an HTTPS client.
    Client(SocketAddr),
}

/// What a firm tells its host.
#[derive(Serialize, Deserialize)]
pub enum FirmMessage {
    /// It accepts connections.
    Ready,
    /// It dials the firm of the host with this first key. The message carries one end of a stream, on which the host writes
    /// a [`ConnectResult`].
    Connect(PublicKey),
    /// See [`HostChannel::create_firm`]. The message carries the channel for the result.
    CreateFirm {
        /// The invitation.
        invitation_id: String,
        /// The new firm's name.
        name: String,
    },
    /// It wants to hash a stranger's password. The message carries one end of a stream, on which the host writes a byte
    /// when the firm may start. The firm closes the stream when it has finished.
    AcquireHashPermit,
}

/// The first byte on the stream of [`FirmMessage::Connect`].
#[repr(u8)]
pub enum ConnectResult {
    /// The other firm has that end.
    Passed,
    /// It waits for its turn to start, and then dials all its peers.
    Queued,
    /// It does not run, or is busy.
    Unavailable,
}

/// A hosted node's connection to its host.
#[derive(Clone)]
pub struct HostChannel {
    /// See [`Hosting::public_url`].
    pub public_url: Arc<str>,
    #[cfg(unix)]
    channel: Arc<Channel>,
}

/// Windows has no host, so no such channel opens.
#[cfg(windows)]
#[expect(missing_docs, reason = "the functions for Unix have them")]
impl HostChannel {
    pub(crate) fn open(_: &Hosting, _: &Endpoint) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub async fn create_firm(&self, _: String, _: String) -> Result<String, String> {
        Err("only Linux can host firms".into())
    }

    pub(crate) fn build_hash_limiter(&self) -> HashLimiter {
        Box::new(|| Box::pin(async { Box::new(()) as _ }))
    }

    pub(crate) async fn accept_connections(self, _: Arc<Endpoint>, _: mpsc::Sender<PassedClient>) {}
}

#[cfg(unix)]
impl HostChannel {
    /// Opens the channel, and makes `endpoint` dial the host's other firms through it.
    pub(crate) fn open(hosting: &Hosting, endpoint: &Endpoint) -> io::Result<Self> {
        let host =
            Self { public_url: hosting.public_url.as_str().into(), channel: Channel::open_standard_input()?.into() };
        let own_host = host.clone();
        let connect_firm = Box::new(move |public_key| own_host.clone().connect_firm(public_key).boxed());
        endpoint
            .host_connector
            .get_or_init(|| HostConnector { address: hosting.advertised_address.clone(), connect_firm });
        Ok(host)
    }

    /// Returns a Unix socket to the firm `public_key`. It takes no port and no handshake with the host.
    async fn connect_firm(self, public_key: PublicKey) -> Option<TcpStream> {
        let (mut stream, other_end) = UnixStream::pair().ok()?;
        check_descriptor(&stream, SocketKind::Peer).ok()?;
        self.channel.send_message(&FirmMessage::Connect(public_key), Some(other_end.as_fd())).ok()?;
        drop(other_end);
        let result = tokio::time::timeout(CONNECT_TIMEOUT, stream.read_u8()).await.ok()?.ok()?;
        if result == ConnectResult::Queued as u8 {
            tokio::time::sleep(QUEUED_DELAY).await;
        }
        // A peer's connection only reads, writes and closes its socket.
        let socket = OwnedFd::from(stream.into_std().ok().filter(|_| result == ConnectResult::Passed as u8)?);
        TcpStream::from_std(socket.into()).ok()
    }

    /// Asks the host for a new firm with `name` and this firm's currency, and returns its set-up link or why there is none.
    /// The caller has checked that `invitation_id` is an unused invitation. A repeat returns the same link.
    pub async fn create_firm(&self, invitation_id: String, name: String) -> Result<String, String> {
        let request_firm = async {
            let (reply, host_end) = Channel::create_pair().ok()?;
            self.channel.send_message(&FirmMessage::CreateFirm { invitation_id, name }, Some(host_end.as_fd())).ok()?;
            drop(host_end);
            Some(reply.receive_message().await?.0)
        };
        request_firm.await.unwrap_or_else(|| Err("the host has not answered; try again".into()))
    }

    /// Returns a limiter that waits for the host's permit. An earlier release of the host closes the stream at once.
    pub(crate) fn build_hash_limiter(&self) -> HashLimiter {
        let acquire_permit = |channel: Arc<Channel>| async move {
            let (mut stream, host_end) = UnixStream::pair().ok()?;
            channel.send_message(&FirmMessage::AcquireHashPermit, Some(host_end.as_fd())).ok()?;
            drop(host_end);
            stream.read_u8().await.ok().map(|_| stream)
        };
        let channel = self.channel.clone();
        Box::new(move || acquire_permit(channel.clone()).map(|stream| Box::new(stream) as _).boxed())
    }

    /// Gives the passed connections of peers to `endpoint`, and those of clients to `clients`.
    pub(crate) async fn accept_connections(self, endpoint: Arc<Endpoint>, clients: mpsc::Sender<PassedClient>) {
        let (peers, peer_receiver) = mpsc::channel(MAX_WAITING_CONNECTIONS);
        tokio::spawn(endpoint.accept_passed_peers(peer_receiver));
        tokio::spawn(async {
            loop {
                release_free_pages();
                tokio::time::sleep(MEMORY_RELEASE_INTERVAL).await;
            }
        });
        let queue_connection = |message, socket: OwnedFd| {
            match message {
                HostMessage::Peer(address) => {
                    check_descriptor(&socket, SocketKind::Peer)?;
                    peers.try_send((TcpStream::from_std(socket.into())?, address)).ok();
                }
                HostMessage::Client(address) => {
                    check_descriptor(&socket, SocketKind::RefusedApi)?;
                    clients.try_send((UnixStream::from_std(socket.into())?, address)).ok();
                }
            }
            io::Result::Ok(())
        };
        self.channel.send_message(&FirmMessage::Ready, None).ok();
        while let Some((message, socket)) = self.channel.receive_message().await {
            socket.map(|socket| queue_connection(message, socket));
        }
        // The kernel kills a firm with its host, unless the host has ended before this process could ask for that.
        std::process::exit(1);
    }
}

/// The stream of an HTTPS client, and its address.
pub(crate) type PassedClient = (UnixStream, SocketAddr);

/// Returns the queue of the clients that a host has passed.
pub(crate) fn create_client_queue() -> (mpsc::Sender<PassedClient>, mpsc::Receiver<PassedClient>) {
    mpsc::channel(MAX_WAITING_CONNECTIONS)
}
