//! How a computer that has only a firm's key gets that firm's locator from a partner.

use std::io;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use serde_bytes::ByteBuf;
use sinbrook_protocol::recovery::MAX_LOCATOR_BYTES;
use sinbrook_protocol::{Identity, PublicKey};
use sinbrook_store::address::parse_relayed_address;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::introduction::Introduction;
use super::messages::{
    AdmissionRequest, ForwardResult, HANDSHAKE_TIMEOUT, Stream, read_bounded_message, read_message, split_stream,
    write_message,
};
use super::tls;
use crate::transport::DisconnectionCause;

/// Returns the first key of the node at `address`, and the sealed locator that it has for `identity`.
pub async fn fetch_locator(identity: &Identity, address: &str) -> io::Result<(PublicKey, Option<ByteBuf>)> {
    let config = Arc::new(tls::build_configs(identity).0);
    let exchange = async {
        let socket = match parse_relayed_address(address) {
            Some((target_key, relay_address)) => {
                let (mut stream, _) = start_tls(identity, &config, TcpStream::connect(relay_address).await?).await?;
                write_message(&mut stream, &AdmissionRequest::Forward { target_key }).await?;
                let result = read_message::<ForwardResult>(&mut stream).await?;
                result.map_err(|error| io::Error::other(DisconnectionCause::from(error).to_string()))?;
                split_stream(stream).0.socket
            }
            None => TcpStream::connect(address).await?,
        };
        let (mut stream, peer_key) = start_tls(identity, &config, socket).await?;
        write_message(&mut stream, &AdmissionRequest::Locator).await?;
        Ok((peer_key, read_bounded_message(&mut stream, 2 * MAX_LOCATOR_BYTES).await?))
    };
    timeout(3 * HANDSHAKE_TIMEOUT, exchange).await?
}

/// Returns the stream, and the first key that its other end claims. The locator is authentic whoever returns it.
async fn start_tls(
    identity: &Identity,
    config: &Arc<ClientConfig>,
    socket: TcpStream,
) -> io::Result<(Stream, PublicKey)> {
    let server_name = ServerName::from(socket.peer_addr()?.ip());
    let mut stream = TlsConnector::from(config.clone()).connect(server_name, socket.into()).await?.into();
    let (_, introduction) = Introduction::new(identity).exchange(&mut stream).await?;
    Ok((stream, introduction.first_key))
}
