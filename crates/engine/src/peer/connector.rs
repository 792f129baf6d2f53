//! From a peer's addresses to a TLS stream that ends at the peer, directly or through a relay.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use futures_util::FutureExt;
use rustls::pki_types::ServerName;
use sinbrook_platform::descriptors::is_limit_error;
use sinbrook_platform::scheduling::ThreadPriority;
use sinbrook_protocol::PublicKey;
use sinbrook_protocol::node::KeyStatus;
use sinbrook_store::address::parse_relayed_address;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

use super::endpoint::Endpoint;
use super::messages::{
    AdmissionRequest, CALLBACK_TIMEOUT, DialError, ForwardResult, HANDSHAKE_TIMEOUT, Peer, Stream, read_message,
    split_stream, write_message,
};
use super::race::{connect_host, race_attempts};
use super::{socket, tls};
use crate::transport::{DisconnectionCause, ForwardError};

fn convert_relay_error(error: io::Error) -> DialError {
    match is_limit_error(&error) {
        true => error.into(),
        false => DialError::new(DisconnectionCause::RelayUnreachable, error.to_string()),
    }
}

impl Endpoint {
    /// Returns a stream to `peer_key`, and the first of `addresses` that gave one.
    pub(super) async fn connect_any<'a>(
        &self,
        addresses: &'a [String],
        peer_key: PublicKey,
    ) -> Result<(Stream, Peer, &'a str), DialError> {
        race_attempts(
            addresses
                .iter()
                .map(async |address| match self.connect_address(address, Some(peer_key)).await {
                    Ok((stream, peer)) => Ok((stream, peer, address.as_str())),
                    Err(error) => Err(DialError { detail: format!("{address}: {}", error.detail), ..error }),
                })
                .collect(),
        )
        .await
    }

    /// Returns a stream to `address` with its other end, whose first key must be `expected_key` if that is given.
    pub(super) async fn connect_address(
        &self,
        address: &str,
        expected_key: Option<PublicKey>,
    ) -> Result<(Stream, Peer), DialError> {
        let Some((key, relay_address)) = parse_relayed_address(address) else {
            let connect = async |ip_address| {
                self.authenticate_peer(socket::connect_socket(ip_address).await?, expected_key).await
            };
            return connect_host(address, |error| error.into(), &|ip_address| connect(ip_address).boxed()).await;
        };
        let request_session = |ip_address| self.request_session(ip_address, key).boxed();
        let host = self.host_connector.get();
        let result = match host.filter(|host| host.address == relay_address) {
            Some(_) => Err(DisconnectionCause::PeerOffline.into()),
            None => connect_host(relay_address, convert_relay_error, &request_session).await,
        };
        let (socket, is_hosted) = match (result, host) {
            // The host finds its firms by their keys, so they also reach each other after its address has changed.
            (Err(error), Some(host)) => ((host.connect_firm)(key).await.ok_or(error)?, true),
            (result, _) => result?,
        };
        let (stream, peer) = self.authenticate_peer(socket, expected_key.or(Some(key))).await?;
        Ok((stream, Peer { is_hosted, ..peer }))
    }

    async fn authenticate_peer(
        &self,
        socket: TcpStream,
        expected_key: Option<PublicKey>,
    ) -> Result<(Stream, Peer), DialError> {
        let (stream, peer) = self.start_tls(&self.connector, socket).await?;
        if expected_key.is_some_and(|key| key != peer.first_key) {
            let detail = format!("the node at this address has another key, {}", peer.first_key);
            return Err(DialError::new(DisconnectionCause::WrongKey, detail));
        }
        match peer.status {
            KeyStatus::Accepted | KeyStatus::Settling => Ok((stream, peer)),
            KeyStatus::Blocked => Err(DisconnectionCause::Blocked.into()),
            KeyStatus::Unapproved(_) | KeyStatus::UnknownFirm => Err(DisconnectionCause::UnapprovedKey.into()),
        }
    }

    /// Returns a socket whose bytes the relay exchanges with `target_key`, and whether the relay is that firm's host.
    /// The relay's own key does not matter, because the next handshake proves who is at the other end.
    async fn request_session(
        &self,
        relay_address: SocketAddr,
        target_key: PublicKey,
    ) -> Result<(TcpStream, bool), DialError> {
        let exchange = async {
            let (mut stream, _) =
                self.start_tls(&self.relay_connector, socket::connect_socket(relay_address).await?).await?;
            let (called_at, is_host) = (Instant::now(), stream.get_ref().1.alpn_protocol() == Some(tls::HOST_PROTOCOL));
            write_message(&mut stream, &AdmissionRequest::Forward { target_key }).await?;
            io::Result::Ok(match timeout(HANDSHAKE_TIMEOUT, read_message::<ForwardResult>(&mut stream)).await?? {
                // An earlier release gives this answer also after it has waited for a connected partner.
                Err(ForwardError::NotConnected) if called_at.elapsed() >= CALLBACK_TIMEOUT => {
                    Err(ForwardError::NoCallback)
                }
                result => result.map(|()| (split_stream(stream).0.socket, is_host)),
            })
        };
        Ok(exchange.await.map_err(convert_relay_error)?.map_err(DisconnectionCause::from)?)
    }

    async fn start_tls(&self, connector: &TlsConnector, socket: TcpStream) -> io::Result<(Stream, Peer)> {
        let _suspension = ThreadPriority::suspend_boost();
        // TLS sends no server name that is an IP address.
        let server_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let mut stream = timeout(HANDSHAKE_TIMEOUT, connector.connect(server_name, socket.into())).await??.into();
        timeout(HANDSHAKE_TIMEOUT, self.identify_peer(&mut stream)).await?.map(|peer| (stream, peer))
    }
}
