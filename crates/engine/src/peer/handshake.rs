//! From a TCP stream to a connection of a trustline.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use sinbrook_platform::descriptors::SocketKind;
use sinbrook_platform::scheduling::ThreadPriority;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::node::InstanceId;
use sinbrook_protocol::{LinkId, Node, PublicKey, TrustlineId};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::endpoint::Endpoint;
use super::handshake_socket::HandshakeSocket;
use super::messages::{
    AdmissionRequest, AdmissionResult, DialError, HANDSHAKE_TIMEOUT, KEY_REFUSAL, Peer, Stream, read_message,
    split_stream, write_message,
};
use super::{socket, tls};
use crate::listener::{accept_connections, admit_connections};
use crate::transport::{Connection, ConnectionPath, DialTarget, DisconnectionCause, Selection};

const MAX_INBOUND_HANDSHAKES: usize = 256;

impl Endpoint {
    /// Makes one attempt to connect `link`.
    pub(super) async fn dial_link(&self, link: LinkId, target: DialTarget) -> Result<(), DialError> {
        let (mut stream, peer, address) = self.connect_any(&target.addresses, target.peer_key).await?;
        let handshake = async {
            let DialTarget { credential, instance, .. } = target;
            write_message(&mut stream, &AdmissionRequest::Trustline { credential, instance }).await?;
            read_message::<AdmissionResult>(&mut stream).await?.map_err(|cause| DialError {
                cause: if cause == KEY_REFUSAL { DisconnectionCause::KeyRefused } else { DisconnectionCause::Refused },
                detail: format!("the peer refused: {}", cause.escape_debug()),
                is_port_closed: false,
            })?;
            let instance = self.read_instance_result(&mut stream).await?;
            self.check_instance_runs(&stream, link, instance).await?;
            let path = ConnectionPath::Dialed { address: address.into(), is_hosted: peer.is_hosted };
            Ok(self.attach_stream(link, peer, instance, stream, path).await?)
        };
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await;
        if let Err(_) | Ok(Err(DialError { cause: DisconnectionCause::Unreachable, .. })) = result {
            self.engine.record_failed_handshake(link, address.into(), result.is_err());
        }
        result.map_err(io::Error::from)?
    }

    /// Accepts peers until the runtime stops.
    pub async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        let admit = |stream, _| {
            let endpoint = self.clone();
            async move {
                socket::configure_stream(&stream)?;
                endpoint.accept_peer(stream, ConnectionPath::Accepted, None).await
            }
        };
        accept_connections(listener, SocketKind::Peer, MAX_INBOUND_HANDSHAKES, admit).await;
    }

    /// Accepts the peers whose `connections` this node's host has configured and passed to it.
    pub async fn accept_passed_peers(self: Arc<Self>, connections: mpsc::Receiver<(TcpStream, SocketAddr)>) {
        let admit = |stream, _| self.clone().accept_peer(stream, ConnectionPath::Accepted, None);
        admit_connections(connections, MAX_INBOUND_HANDSHAKES, admit).await;
    }

    /// Admits or refuses an inbound connection. A relayed one must prove the `caller_key` that the relay has admitted.
    pub(super) async fn accept_peer(
        self: Arc<Self>,
        stream: TcpStream,
        path: ConnectionPath,
        caller_key: Option<PublicKey>,
    ) -> io::Result<()> {
        let started_at = Instant::now();
        let mut deadline = started_at + HANDSHAKE_TIMEOUT;
        timeout_at(deadline, self.wait_until_reachable()).await?;
        let _suspension = ThreadPriority::suspend_boost();
        let mut stream = Stream::from(timeout_at(deadline, self.acceptor.accept(stream.into())).await??);
        if stream.get_ref().1.alpn_protocol() == Some(tls::FIRST_PROTOCOL) {
            return timeout_at(deadline, self.refuse_first_protocol(&mut stream)).await?;
        }
        let peer = timeout_at(deadline, self.identify_peer(&mut stream)).await??;
        if caller_key.is_some_and(|key| key != peer.signing_key) {
            return Err(io::Error::other("the caller has shown another key to the relay"));
        }
        // So far it has taken one round trip, and up to two follow. Only a partner gets more time for them.
        let (round_trip, trustline) = (started_at.elapsed(), TrustlineId::from_keys(self.own_key, peer.first_key));
        if 3 * round_trip > HANDSHAKE_TIMEOUT / 2
            && peer.status.may_connect()
            && timeout_at(deadline, self.engine.read_uncommitted(move |node| node.find_link(trustline)))
                .await?
                .is_some()
        {
            deadline += 2 * round_trip;
        }
        timeout_at(deadline, self.answer_request(stream, peer, path)).await?
    }

    /// Reads the [`AdmissionRequest`] of `peer`, and serves it.
    async fn answer_request(self: Arc<Self>, mut stream: Stream, peer: Peer, path: ConnectionPath) -> io::Result<()> {
        let peer_key = peer.first_key;
        let request = read_message(&mut stream).await;
        if request.is_err() && peer.status.may_connect() {
            self.record_key_refusal(peer_key).await;
        }
        let (credential, instance) = match request? {
            AdmissionRequest::Trustline { credential, instance } => (credential, instance),
            AdmissionRequest::OwnAddress(instance) if peer_key == self.own_key && peer.status.may_connect() => {
                return self.answer_own_dial(&mut stream, instance).await;
            }
            AdmissionRequest::OwnAddress(_) => return Ok(()),
            AdmissionRequest::Acceptance { proof } => {
                return self.answer_acceptance(&mut stream, peer, proof).await;
            }
            AdmissionRequest::Locator => {
                let locator = self.engine.read_uncommitted(move |node| node.find_held_locator(peer.signing_key)).await;
                return write_message(&mut stream, &locator).await;
            }
            AdmissionRequest::Offer { .. } => return self.answer_offer(&mut stream, peer).await,
            // A relay's partner does not relay in turn, so that a chain of sessions cannot bypass its admission.
            AdmissionRequest::Forward { .. } if path.get_relay_address().is_some() => return Ok(()),
            AdmissionRequest::Forward { target_key } => {
                tokio::spawn(self.clone().forward_stream(Box::new(stream), peer.signing_key, target_key));
                return Ok(());
            }
            AdmissionRequest::Callback { .. } if !peer.status.may_connect() => return Ok(()),
            AdmissionRequest::Callback { call_id } => {
                let relay = self.relay.as_ref().ok_or_else(|| io::Error::other("this node does not relay"))?;
                relay.accept_callback(stream, peer, call_id);
                return Ok(());
            }
        };
        // A lost trustline comes back also for an unapproved key, so that the owner can approve that again.
        let link = self.engine.call_node(move |node| node.admit_peer(peer_key, credential.as_ref())).await;
        let result = match peer.status.may_connect() {
            true => link.ok_or_else(|| format!("no trustline with {peer_key}")),
            false => Err(KEY_REFUSAL.into()),
        };
        write_message(&mut stream, &result.as_ref().map(drop)).await?;
        let link = result.map_err(io::Error::other)?;
        self.admit_instance(&mut stream, link, instance).await?;
        self.has_accepted_partner.fetch_or(path.get_relay_address().is_none(), Ordering::Relaxed);
        self.attach_stream(link, peer, instance, stream, path).await
    }

    /// Records that a node of release 0.1.0 has dialed on `stream`, and tells it to upgrade.
    async fn refuse_first_protocol(&self, stream: &mut Stream) -> io::Result<()> {
        let peer_key = tls::get_peer_key(stream.get_ref().1).map_err(io::Error::other)?;
        self.peers.set_dial_failure(peer_key, DisconnectionCause::Incompatible);
        // Unread input would turn the close into a reset, which could overtake the refusal.
        read_message::<()>(stream).await.ok();
        write_message(stream, &AdmissionResult::Err("it runs a later release, so this node must be upgraded".into()))
            .await
    }

    /// Records why `peer_key` has left after the introductions, if its log does not name this node's key yet.
    async fn record_key_refusal(&self, peer_key: PublicKey) {
        let (own_key, signing_key) = (self.own_key, self.signing_key);
        let is_unlogged = move |node: &Node| {
            let view = node.find_link(TrustlineId::from_keys(own_key, peer_key)).map(|link| node.get_trustline(link));
            view.is_some_and(|view| view.record.state.get_signing_key(view.side, own_key) != signing_key)
        };
        if self.engine.read_uncommitted(is_unlogged).await {
            self.peers.set_dial_failure(peer_key, DisconnectionCause::KeyRefused);
        }
    }

    async fn attach_stream(
        &self,
        link: LinkId,
        peer: Peer,
        instance: InstanceId,
        mut stream: Stream,
        path: ConnectionPath,
    ) -> io::Result<()> {
        let selection = match Side::from_keys(self.own_key, peer.first_key) {
            Side::Sequencer => None,
            Side::Follower => Some(read_message(&mut stream).await?),
        };
        self.engine.attach_connection(link, peer.signing_key, instance, into_connection(stream, selection, path)?);
        Ok(())
    }
}

/// Returns the connection that continues `stream`, with everything that the handshake has read ahead.
pub(super) fn into_connection(
    stream: Stream,
    selection: Option<Selection>,
    path: ConnectionPath,
) -> io::Result<Box<Connection>> {
    let (HandshakeSocket { socket, partial_record }, tls) = split_stream(stream);
    let socket = mio::net::TcpStream::from_std(socket.into_std()?);
    Connection::new(socket, tls, partial_record, selection, path).map(Box::new)
}
