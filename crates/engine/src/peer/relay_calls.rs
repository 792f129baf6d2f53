//! The calls that a relay has passed on, and the quotas of its sessions.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use sinbrook_platform::descriptors::{SocketKind, check_descriptor};
use sinbrook_protocol::PublicKey;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};

use super::messages::{Peer, Stream, split_stream};
use super::quota::Quotas;
use crate::transport::{ForwardError, MAX_WAITING_CALLS};

/// Set in the id of each call, which tells the partner that the relay knows [`UNKNOWN_CALLER_FLAG`].
pub(super) const ACCEPTS_FLAG: u64 = 1 << 63;

/// Set in the id of a callback if the caller has no trustline with the partner. An earlier release repeats the id.
pub(super) const UNKNOWN_CALLER_FLAG: u64 = 1 << 62;

/// A partner's answer to a call.
pub(super) struct Callback {
    pub socket: TcpStream,
    /// The key that the partner has proved.
    pub signing_key: PublicKey,
    pub is_caller_unknown: bool,
}

#[derive(Default)]
pub(super) struct RelayState {
    pub next_call_id: u64,
    /// Where each callback's socket goes, by the call's id and the only key that may answer it.
    pub waiting_calls: BTreeMap<(u64, PublicKey), oneshot::Sender<Callback>>,
    pub quotas: Quotas,
    pub is_draining: bool,
}

/// The calls and sessions of a node that relays.
#[derive(Default)]
pub struct Relay {
    state: Mutex<RelayState>,
    pub(super) last_session_end: Notify,
}

impl Relay {
    /// Returns the number of connections that the relay carries.
    pub fn get_session_count(&self) -> usize {
        self.lock_state().quotas.get_session_count()
    }

    /// Passes the socket of `stream` to the call `call_id`, if that waits for `partner`.
    pub(super) fn accept_callback(&self, stream: Stream, partner: Peer, call_id: u64) {
        if let Some(sender) =
            self.lock_state().waiting_calls.remove(&(call_id & !UNKNOWN_CALLER_FLAG, partner.first_key))
        {
            let (socket, is_caller_unknown) = (split_stream(stream).0.socket, call_id & UNKNOWN_CALLER_FLAG != 0);
            sender.send(Callback { socket, signing_key: partner.signing_key, is_caller_unknown }).ok();
        }
    }

    /// Returns the id of a new call to `target_key`, and the receiver of its callback.
    pub(super) fn add_call(
        &self,
        caller_socket: &TcpStream,
        target_key: PublicKey,
    ) -> Result<(u64, oneshot::Receiver<Callback>), ForwardError> {
        let state = &mut *self.lock_state();
        if state.is_draining {
            return Err(ForwardError::Disabled);
        }
        if !state.quotas.has_capacity(target_key) || check_descriptor(caller_socket, SocketKind::Relayed).is_err() {
            return Err(ForwardError::QuotaExceeded);
        }
        if state.waiting_calls.len() == MAX_WAITING_CALLS {
            state.waiting_calls.pop_first();
        }
        let (sender, receiver) = oneshot::channel();
        state.next_call_id += 1;
        let id = state.next_call_id | ACCEPTS_FLAG;
        state.waiting_calls.insert((id, target_key), sender);
        Ok((id, receiver))
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, RelayState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
