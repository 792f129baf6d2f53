//! Forwarding to trading partners that accept no connections.
//!
//! 1. A caller dials the relay, and names the partner's key in [`AdmissionRequest::Forward`].
//! 2. The relay sends a [`Call`] on its trustline's connection to that partner. It never dials for a caller.
//! 3. The partner dials the relay, and names the call in [`AdmissionRequest::Callback`].
//! 4. All three discard their TLS state. The relay copies bytes between the two sockets, on which the caller and the
//!    partner run the usual handshake with each other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::connector::DialError;
use super::handshake::{Stream, split_stream, write_message};
use super::quota::Quotas;
use super::{AdmissionRequest, Endpoint};
use crate::transport::{Call, DisconnectionCause};

/// How long a caller waits for the partner's callback.
const CALLBACK_TIMEOUT: Duration = Duration::from_secs(5);
/// At this many waiting calls the oldest one ends, so that calls which a partner ignores cannot keep others out.
const MAX_WAITING_CALLS: usize = 1024;
const COPY_BUFFER_BYTES: usize = 16 << 10;

/// Why a relay does not forward.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum ForwardError {
    /// The node does not relay.
    Disabled,
    /// The target is not connected or no partner. One answer for both keeps the offline partners secret.
    NotConnected,
    /// The relay or the target has its maximum of sessions.
    QuotaExceeded,
}

/// The relay's answer to [`AdmissionRequest::Forward`].
pub(super) type ForwardResult = Result<(), ForwardError>;

impl From<ForwardError> for DisconnectionCause {
    fn from(error: ForwardError) -> Self {
        match error {
            ForwardError::Disabled => Self::RelayUnreachable,
            ForwardError::NotConnected => Self::PeerOffline,
            ForwardError::QuotaExceeded => Self::RelayFull,
        }
    }
}

#[derive(Default)]
struct RelayState {
    next_call_id: u64,
    /// Where each callback's socket goes, by the call's id and the only key that may answer it.
    waiting_calls: BTreeMap<(u64, PublicKey), oneshot::Sender<TcpStream>>,
    quotas: Quotas,
}

/// The calls and sessions of a node that relays.
#[derive(Default)]
pub struct Relay(Mutex<RelayState>);

impl Relay {
    /// Returns the number of connections that the relay carries.
    pub fn get_session_count(&self) -> usize {
        self.lock_state().quotas.get_session_count()
    }

    /// Passes the socket of `stream` to the call `call_id`, if that waits for `partner_key`.
    pub(super) fn accept_callback(&self, stream: Stream, partner_key: PublicKey, call_id: u64) {
        if let Some(sender) = self.lock_state().waiting_calls.remove(&(call_id, partner_key)) {
            sender.send(split_stream(stream).0).ok();
        }
    }

    /// Returns the id of a new call to `target_key`, and the receiver of its callback.
    fn add_call(&self, target_key: PublicKey) -> Result<(u64, oneshot::Receiver<TcpStream>), ForwardError> {
        let state = &mut *self.lock_state();
        if !state.quotas.has_capacity(target_key) {
            return Err(ForwardError::QuotaExceeded);
        }
        if state.waiting_calls.len() == MAX_WAITING_CALLS {
            state.waiting_calls.pop_first();
        }
        let (sender, receiver) = oneshot::channel();
        state.next_call_id += 1;
        state.waiting_calls.insert((state.next_call_id, target_key), sender);
        Ok((state.next_call_id, receiver))
    }

    fn lock_state(&self) -> MutexGuard<'_, RelayState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// One forwarded connection. It counts against the quotas until it is dropped.
struct Session<'a> {
    endpoint: &'a Endpoint,
    relay: &'a Relay,
    target_key: PublicKey,
}

impl Session<'_> {
    /// Copies until either socket ends. An idle session holds no buffer.
    async fn copy_bytes(&self, mut source: ReadHalf<'_>, mut sink: WriteHalf<'_>) -> io::Result<Infallible> {
        loop {
            source.readable().await?;
            let mut buffer = Vec::with_capacity(COPY_BUFFER_BYTES);
            if source.read_buf(&mut buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let delay = self.relay.lock_state().quotas.add_bytes(self.target_key, buffer.len(), Instant::now());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            self.endpoint.wait_until_reachable().await;
            sink.write_all(&buffer).await?;
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.relay.lock_state().quotas.end_session(self.target_key);
    }
}

impl Endpoint {
    /// As the relay, connects the caller on `stream` to `target_key`, and forwards until either end closes.
    pub(super) async fn forward_stream(
        self: Arc<Self>,
        mut stream: Box<Stream>,
        caller_key: PublicKey,
        target_key: PublicKey,
    ) -> io::Result<()> {
        let result = self.start_session(caller_key, target_key).await;
        write_message(&mut stream, &result.as_ref().map(drop)).await?;
        let Ok((session, mut target_socket)) = result else { return Ok(()) };
        let mut caller_socket = split_stream(*{ stream }).0;
        let ((caller_source, caller_sink), (target_source, target_sink)) =
            (caller_socket.split(), target_socket.split());
        tokio::try_join!(session.copy_bytes(caller_source, target_sink), session.copy_bytes(target_source, caller_sink))
            .map(drop)
    }

    async fn start_session(
        &self,
        caller_key: PublicKey,
        target_key: PublicKey,
    ) -> Result<(Session<'_>, TcpStream), ForwardError> {
        let relay = self.relay.as_ref().ok_or(ForwardError::Disabled)?;
        let (id, callback) = relay.add_call(target_key)?;
        let is_sent = self.engine.send_call(target_key, Call { id, caller_key }).await;
        let socket = if is_sent { timeout(CALLBACK_TIMEOUT, callback).await.ok().and_then(Result::ok) } else { None };
        let mut state = relay.lock_state();
        state.waiting_calls.remove(&(id, target_key));
        let socket = socket.ok_or(ForwardError::NotConnected)?;
        if !state.quotas.start_session(target_key, Instant::now()) {
            return Err(ForwardError::QuotaExceeded);
        }
        Ok((Session { endpoint: self, relay, target_key }, socket))
    }

    /// As the partner, dials the relay `relay_key` at one of its `addresses`, and admits or refuses the caller.
    pub(super) async fn answer_call(
        self: Arc<Self>,
        relay_key: PublicKey,
        addresses: &[String],
        call: Call,
    ) -> Result<(), DialError> {
        let (mut stream, relay_address) = self.connect_any(addresses, relay_key).await?;
        write_message(&mut stream, &AdmissionRequest::Callback { call_id: call.id }).await?;
        Ok(self.accept_peer(split_stream(stream).0, Some(relay_address.into())).await?)
    }
}
