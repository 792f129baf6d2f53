//! Forwarding to trading partners that accept no connections.
//!
//! 1. A caller dials the relay, and names the partner's key in [`AdmissionRequest::Forward`].
//! 2. The relay sends a [`Call`] on its trustline's connection to that partner. It never dials for a caller.
//! 3. The partner dials the relay, and names the call in [`AdmissionRequest::Callback`].
//! 4. All three discard their TLS state. The relay copies bytes between the two sockets, on which the caller and the
//!    partner run the usual handshake with each other.
//!
//! A relay that stops would cut several links of one loop at once. So it first *drains*: each partner lets the lifts on
//! its sessions finish, and closes them.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use sinbrook_protocol::PublicKey;
use sinbrook_store::local_settings::LocalSettings;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep, timeout};

use super::endpoint::Endpoint;
use super::messages::{AdmissionRequest, CALLBACK_TIMEOUT, DialError, Stream, split_stream, write_message};
use super::relay_calls::{ACCEPTS_FLAG, Callback, Relay, UNKNOWN_CALLER_FLAG};
use crate::transport::{Call, ConnectionPath, DisconnectionCause, ForwardError};

const COPY_BUFFER_BYTES: usize = 16 << 10;
/// The longest drain. It exceeds the reveal timeout and the unlock delay of a lift of 12 hops.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);
/// The notice is repeated for the sessions that were in their handshake.
const DRAIN_NOTICE_INTERVAL: Duration = Duration::from_secs(2);

impl From<ForwardError> for DisconnectionCause {
    fn from(error: ForwardError) -> Self {
        match error {
            ForwardError::Disabled => Self::RelayUnreachable,
            ForwardError::NotConnected => Self::PeerOffline,
            ForwardError::QuotaExceeded => Self::RelayFull,
            ForwardError::NoCallback => Self::PeerUnresponsive,
        }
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
        let quotas = &mut self.relay.lock_state().quotas;
        quotas.end_session(self.target_key);
        if quotas.get_session_count() == 0 {
            self.relay.last_session_end.notify_one();
        }
    }
}

impl Endpoint {
    /// If this node relays, refuses new calls and waits until the partners have closed their sessions.
    pub async fn drain_relay(&self) {
        let Some(relay) = &self.relay else { return };
        relay.lock_state().is_draining = true;
        let notify_partners = async {
            while relay.get_session_count() > 0 {
                self.engine.send_relay_shutdown(relay.lock_state().quotas.list_active_partners());
                timeout(DRAIN_NOTICE_INTERVAL, relay.last_session_end.notified()).await.ok();
            }
        };
        if timeout(DRAIN_TIMEOUT, notify_partners).await.is_err() {
            tracing::warn!("closing {} relayed connections that have not drained", relay.get_session_count());
        }
    }

    /// As the relay, connects the caller on `stream` to `target_key`, and forwards until either end closes
    /// or has its key blocked.
    pub(super) async fn forward_stream(
        self: Arc<Self>,
        mut stream: Box<Stream>,
        caller_key: PublicKey,
        target_key: PublicKey,
    ) -> io::Result<()> {
        let result = self.start_session(&stream.get_ref().0.socket, caller_key, target_key).await;
        write_message(&mut stream, &result.as_ref().map(drop)).await?;
        let Ok((session, Callback { socket: mut target_socket, signing_key: target_signing_key, .. })) = result else {
            return Ok(());
        };
        let mut caller_socket = split_stream(*{ stream }).0.socket;
        let ((caller_source, caller_sink), (target_source, target_sink)) =
            (caller_socket.split(), target_socket.split());
        let is_refused = |local_settings: &LocalSettings| {
            [caller_key, target_signing_key]
                .iter()
                .any(|&key| local_settings.is_key_refused(self.invitations.own_key, key))
        };
        tokio::select! {
            biased;
            () = self.invitations.local_settings.wait_until(is_refused) => Ok(()),
            Err(error) = session.copy_bytes(caller_source, target_sink) => Err(error),
            Err(error) = session.copy_bytes(target_source, caller_sink) => Err(error),
        }
    }

    async fn start_session(
        &self,
        caller_socket: &TcpStream,
        caller_key: PublicKey,
        target_key: PublicKey,
    ) -> Result<(Session<'_>, Callback), ForwardError> {
        let relay = self.relay.as_ref().ok_or(ForwardError::Disabled)?;
        if self.invitations.local_settings.get().is_key_refused(self.invitations.own_key, caller_key) {
            return Err(ForwardError::Disabled);
        }
        let (id, callback) = relay.add_call(caller_socket, target_key)?;
        let wait_for_callback = async {
            self.engine.send_call(target_key, Call { id, caller_key }).await?;
            let result = timeout(CALLBACK_TIMEOUT, callback).await.map_err(|_| ForwardError::NoCallback)?;
            result.map_err(|_evicted| ForwardError::QuotaExceeded)
        };
        let callback = wait_for_callback.await;
        let mut state = relay.lock_state();
        state.waiting_calls.remove(&(id, target_key));
        let (callback, now) = (callback?, Instant::now());
        if (callback.is_caller_unknown && !state.quotas.admit_unknown_caller(now))
            || !state.quotas.start_session(target_key, now)
        {
            return Err(ForwardError::QuotaExceeded);
        }
        Ok((Session { endpoint: self, relay, target_key }, callback))
    }

    /// As the partner, dials the relay `relay_key` at one of its `addresses`, and admits or refuses the caller.
    pub(super) async fn answer_call(
        self: Arc<Self>,
        relay_key: PublicKey,
        addresses: &[String],
        call: Call,
        is_known: bool,
    ) -> Result<(), DialError> {
        let call_id = if is_known || call.id & ACCEPTS_FLAG == 0 { call.id } else { call.id | UNKNOWN_CALLER_FLAG };
        let (mut stream, _, relay_address) = self.connect_any(addresses, relay_key).await?;
        write_message(&mut stream, &AdmissionRequest::Callback { call_id }).await?;
        let path = ConnectionPath::Callback { relay_key, relay_address: relay_address.into() };
        Ok(self.accept_peer(split_stream(stream).0.socket, path, Some(call.caller_key)).await?)
    }
}
