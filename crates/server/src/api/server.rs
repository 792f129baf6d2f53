//! The HTTP connections and their limits.
//!
//! A connection is *admitted* by its first request with a token, and then has no timeout: closing an idle one would
//! race with the client's next request. Without a token it serves one request.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::{HeaderValue, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use sinbrook_engine::listener::{accept_connections, admit_connections};
use sinbrook_engine::peer::configure_stream;
use sinbrook_platform::descriptors::{RawSocket, SocketKind, check_descriptor, get_file_limit};
use sinbrook_service::Service as FirmService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use super::auth::find_token;
use super::completion::RunningRequests;
use super::{ApiError, AppState, build_application};
use crate::hosted::PassedClient;

const MAX_CONNECTIONS: usize = 4096;
const MAX_UNADMITTED_CONNECTIONS: usize = 512;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// The kernel closes a connection whose client reads nothing of a response for this long.
const UNREAD_RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The size of the buffer of each connection, and so the limit of the headers of a request.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// How long requests in progress may take after a stop signal. Documents are answered within about 2 s.
const REQUEST_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// What answers the requests of one connection.
struct Responder {
    application: TowerToHyperService<Router>,
    service: Arc<FirmService>,
    client_address: SocketAddr,
    /// The host has ended TLS for this connection.
    is_https: bool,
    /// The limit that the node had reached when this connection arrived.
    refusal: Option<String>,
    admission: Notify,
}

/// Serves the clients of `listener` and `passed_clients` until `stop_signal`, and then lets requests in progress finish.
/// Each request has its client's address as `ConnectInfo<SocketAddr>`.
pub(crate) async fn serve_api(
    listener: TcpListener,
    passed_clients: mpsc::Receiver<PassedClient>,
    state: AppState,
    stop_signal: impl Future<Output = ()>,
) {
    let (service, running) = (state.service.clone(), RunningRequests::new());
    let application = TowerToHyperService::new(build_application(state, running.clone()));
    let connections = GracefulShutdown::new();
    let build_responder = |stream: &dyn RawSocket, client_address, is_https| {
        let (application, service) = (application.clone(), service.clone());
        let refusal = describe_refusal(stream, connections.count());
        Arc::new(Responder { application, service, client_address, is_https, refusal, admission: Notify::new() })
    };
    let admit = |stream: TcpStream, address| {
        let (responder, shutdown) = (build_responder(&stream, address, false), connections.watcher());
        async move {
            configure_api_stream(&stream)?;
            admit_connection(stream, responder, shutdown).await
        }
    };
    let admit_passed = |stream, address| {
        let responder = build_responder(&stream, address, true);
        admit_connection(stream, responder, connections.watcher())
    };
    let admit_passed_clients = async {
        admit_connections(passed_clients, MAX_UNADMITTED_CONNECTIONS, admit_passed).await;
        std::future::pending().await
    };
    tokio::select! {
        () = accept_connections(listener, SocketKind::RefusedApi, MAX_UNADMITTED_CONNECTIONS, admit) => {}
        () = admit_passed_clients => {}
        () = stop_signal => {}
    }
    let drain_requests = async {
        connections.shutdown().await;
        running.wait_until_idle().await;
    };
    timeout(REQUEST_DRAIN_TIMEOUT, drain_requests).await.ok();
}

/// Returns why `stream` is not served beside `connection_count` others.
fn describe_refusal(stream: &dyn RawSocket, connection_count: usize) -> Option<String> {
    if connection_count >= MAX_CONNECTIONS {
        return Some(format!("the node has {MAX_CONNECTIONS} open connections, which is the maximum"));
    }
    let describe_limit = |_| format!("the node has reached its limit of {} open files", get_file_limit());
    check_descriptor(stream, SocketKind::Api).err().map(describe_limit)
}

/// Sets the options of a client's connection.
pub fn configure_api_stream(stream: &TcpStream) -> io::Result<()> {
    // Only keepalives end an idle connection whose client has vanished.
    configure_stream(stream)?;
    sinbrook_platform::sockets::set_user_timeout(stream, UNREAD_RESPONSE_TIMEOUT)
}

/// Serves `stream` until it closes or is admitted. An admitted connection continues in a task of its own.
async fn admit_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    responder: Arc<Responder>,
    shutdown: Watcher,
) -> io::Result<()> {
    let service_responder = responder.clone();
    let service = service_fn(move |request| service_responder.clone().answer_request(request));
    let mut connection = Box::pin(
        shutdown.watch(
            http1::Builder::new()
                .half_close(true)
                .max_buf_size(MAX_BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), service),
        ),
    );
    tokio::select! {
        result = timeout(ADMISSION_TIMEOUT, &mut connection) => result?.map_err(io::Error::other)?,
        () = responder.admission.notified() => drop(tokio::spawn(connection)),
    }
    Ok(())
}

impl Responder {
    async fn answer_request(self: Arc<Self>, mut request: Request<Incoming>) -> Result<Response, Infallible> {
        request.extensions_mut().insert(ConnectInfo(self.client_address));
        let mut response = if find_token(request.headers()).and_then(|token| self.service.find_caller(token)).is_none()
        {
            self.application.call(request).await?
        } else if let Some(message) = &self.refusal {
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_connections", message).into_response()
        } else {
            self.admission.notify_one();
            return self.application.call(request).await;
        };
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        // A browser's first request has no token.
        if self.is_https {
            response
                .headers_mut()
                .insert(header::STRICT_TRANSPORT_SECURITY, HeaderValue::from_static("max-age=31536000"));
        }
        Ok(response)
    }
}
