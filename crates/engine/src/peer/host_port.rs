//! The port that the firms of one host share.
//!
//! A caller dials it as it dials a relay, and names a firm in [`AdmissionRequest::Forward`]. The host then passes the
//! socket to that firm's process, which runs the usual handshake on it. So the host forwards no bytes.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures_util::future::BoxFuture;
use sinbrook_platform::descriptors::SocketKind;
use sinbrook_protocol::{Identity, PublicKey};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::messages::{AdmissionRequest, ForwardResult, HANDSHAKE_TIMEOUT, Stream, read_message, write_message};
use super::{configure_stream, tls};
use crate::listener::accept_connections;
use crate::transport::ForwardError;

const MAX_HANDSHAKES: usize = 2048;

/// Reaches the other firms of this node's host without its port.
pub struct HostConnector {
    /// The `host:port` that their addresses name.
    pub address: String,
    /// Returns a stream socket to the firm with the given first key. It need not be one of TCP.
    pub connect_firm: Box<dyn Fn(PublicKey) -> BoxFuture<'static, Option<TcpStream>> + Send + Sync>,
}

/// Gives each caller's socket to `pass_socket`, with the key of the firm that it has named, until the runtime stops.
/// `pass_socket` fails with `WouldBlock` if that firm is busy.
pub async fn accept_hosted_calls(
    listener: TcpListener,
    identity: Identity,
    pass_socket: impl Fn(PublicKey, &TcpStream) -> io::Result<()> + Send + Sync + 'static,
) {
    let mut config = tls::build_configs(&identity).1;
    config.alpn_protocols = vec![tls::HOST_PROTOCOL.into(), tls::APPLICATION_PROTOCOL.into()];
    let (acceptor, pass_socket) = (TlsAcceptor::from(Arc::new(config)), Arc::new(pass_socket));
    let admit = |socket: TcpStream, _| {
        let (acceptor, pass_socket) = (acceptor.clone(), pass_socket.clone());
        let answer_call = async move {
            configure_stream(&socket)?;
            let mut stream = Stream::from(acceptor.accept(socket.into()).await?);
            let AdmissionRequest::Forward { target_key } = read_message(&mut stream).await? else { return Ok(()) };
            // The caller sends nothing more until it has the result, and the firm nothing before the caller.
            let result: ForwardResult =
                pass_socket(target_key, &stream.get_ref().0.socket).map_err(|error| match error.kind() {
                    ErrorKind::WouldBlock => ForwardError::NoCallback,
                    _ => ForwardError::NotConnected,
                });
            write_message(&mut stream, &result).await
        };
        async move { timeout(HANDSHAKE_TIMEOUT, answer_call).await? }
    };
    accept_connections(listener, SocketKind::Peer, MAX_HANDSHAKES, admit).await;
}
