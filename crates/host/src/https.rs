//! The HTTPS address. The TLS server name selects a firm, whose process gets the decrypted bytes.
//!
//! The host does not parse a firm's requests, so none can reach another firm, and the node's own limits apply.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use sinbrook_engine::listener::accept_connections;
use sinbrook_platform::descriptors::{SocketKind, check_descriptor};
use sinbrook_platform::sockets::get_client_network;
use sinbrook_server::api::{ApiError, configure_api_stream};
use sinbrook_server::hosted::HostMessage;
use subtle::ConstantTimeEq;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::acme::CHALLENGE_PROTOCOL;
use crate::certificates::Certificates;
use crate::handshake_limiter::{HandshakeLimiter, Source};
use crate::metrics::collect_metrics;
use crate::supervisor::{Firm, Supervisor};

const MAX_HANDSHAKES: usize = 8192;
/// It includes the wait for the certificate of a new firm.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds a connection that the host answers itself.
const OWN_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_FIRM_CONNECTIONS: usize = 256;
/// Beyond this many connections of all firms, each firm gets only [`GUARANTEED_FIRM_CONNECTIONS`].
const MAX_SHARED_CONNECTIONS: usize = 4096;
const GUARANTEED_FIRM_CONNECTIONS: usize = 8;

/// Serves the HTTPS address.
pub(crate) struct Gateway {
    pub supervisor: Arc<Supervisor>,
    pub certificates: Arc<Certificates>,
    pub handshake_limiter: HandshakeLimiter,
    /// Has one further reference for each connection of a firm.
    pub connection_counter: Arc<()>,
}

impl Gateway {
    /// Accepts clients until the runtime stops.
    pub async fn accept_clients(self: Arc<Self>, listener: TcpListener) {
        accept_connections(listener, SocketKind::Peer, MAX_HANDSHAKES, |socket, _| self.clone().admit_client(socket))
            .await;
    }

    async fn admit_client(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        self.handshake_limiter.wait_for_turn(Source::Address(get_client_network(socket.peer_addr()?.ip()))).await?;
        configure_api_stream(&socket)?;
        let Some((stream, firm)) = timeout(HANDSHAKE_TIMEOUT, self.accept_tls(socket)).await?? else { return Ok(()) };
        let refusal = match firm.map(|firm| self.connect_firm(&firm, stream.get_ref().0)) {
            Some(Ok((firm_stream, counters))) => {
                tokio::spawn(async move { (copy_bytes(stream, firm_stream).await, drop(counters)) });
                return Ok(());
            }
            Some(Err(refusal)) => Some(refusal),
            None => None,
        };
        let service = service_fn(|request| self.answer_request(request, refusal));
        let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        timeout(OWN_CONNECTION_TIMEOUT, connection).await?.map_err(io::Error::other)
    }

    /// Returns the stream, and its firm unless it is for the host itself. An ACME validation ends with its handshake.
    async fn accept_tls(&self, socket: TcpStream) -> io::Result<Option<(TlsStream<TcpStream>, Option<Arc<Firm>>)>> {
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let (hello, domain) = (handshake.client_hello(), &self.supervisor.directory.settings.domain);
        let name = hello.server_name().unwrap_or(domain).to_ascii_lowercase();
        if hello.alpn().is_some_and(|protocols| protocols.eq([CHALLENGE_PROTOCOL])) {
            let config = self.certificates.challenge_configs.borrow().get(&name).cloned();
            return handshake
                .into_stream(config.ok_or(io::ErrorKind::NotFound)?)
                .await?
                .shutdown()
                .await
                .map(|()| None);
        }
        let id = name.strip_suffix(domain).and_then(|prefix| prefix.strip_suffix('.'));
        let firm = id.and_then(|id| self.supervisor.firms.borrow().get(id).cloned());
        self.handshake_limiter.wait_for_turn(Source::Firm(firm.as_ref().map(|firm| firm.id.clone()))).await?;
        let config = self.certificates.wait_for_config(if firm.is_some() { &name } else { domain }).await;
        Ok(Some((handshake.into_stream(config).await?, firm)))
    }

    /// Returns a stream to the process of `firm` with the references that count it, or the code of a refusal.
    fn connect_firm(&self, firm: &Firm, socket: &TcpStream) -> Result<(UnixStream, [Arc<()>; 2]), &'static str> {
        let is_crowded = Arc::strong_count(&self.connection_counter) > MAX_SHARED_CONNECTIONS
            || check_descriptor(socket, SocketKind::Relayed).is_err();
        let limit = if is_crowded { GUARANTEED_FIRM_CONNECTIONS } else { MAX_FIRM_CONNECTIONS };
        if Arc::strong_count(&firm.connection_counter) > limit {
            return Err("too_many_connections");
        }
        let pass_stream = || {
            let (own_end, firm_end) = UnixStream::pair()?;
            firm.pass_socket(&HostMessage::Client(socket.peer_addr()?), firm_end.as_fd())?;
            io::Result::Ok((own_end, [&self.connection_counter, &firm.connection_counter].map(Arc::clone)))
        };
        pass_stream().map_err(|_| "unavailable")
    }

    async fn answer_request(&self, request: Request<Incoming>, refusal: Option<&'static str>) -> io::Result<Response> {
        let expected = format!("Bearer {}", self.supervisor.directory.settings.metrics_token);
        let authorization = request.headers().get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        let (status, code, message) = match (refusal, request.uri().path()) {
            (Some(code), _) => (StatusCode::SERVICE_UNAVAILABLE, code, "the firm's node is stopped or busy; try again"),
            (None, "/metrics") if authorization.ct_eq(expected.as_bytes()).into() => {
                let headers = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
                return Ok((headers, collect_metrics(&self.supervisor).await).into_response());
            }
            (None, "/metrics") => {
                (StatusCode::UNAUTHORIZED, "unauthorized", "send the metrics_token as a bearer token")
            }
            (None, _) => (StatusCode::NOT_FOUND, "not_found", "this host has no firm at this address"),
        };
        Ok(ApiError::new(status, code, message).into_response())
    }
}

/// Copies in both directions until the firm has ended its output. A client that stays open then holds nothing.
async fn copy_bytes(client: TlsStream<TcpStream>, mut firm: UnixStream) -> io::Result<()> {
    let ((mut client_input, mut client_output), (mut firm_output, mut firm_input)) =
        (tokio::io::split(client), firm.split());
    let copy_requests = async {
        // The response may be complete although the firm has not read the whole request.
        tokio::io::copy(&mut client_input, &mut firm_input).await.ok();
        firm_input.shutdown().await.ok();
        std::future::pending().await
    };
    let copy_responses = async {
        tokio::io::copy(&mut firm_output, &mut client_output).await.ok();
        client_output.shutdown().await
    };
    tokio::select! {
        result = copy_responses => result,
        never = copy_requests => never,
    }
}
