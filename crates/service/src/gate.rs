//! Decides whether a node that may be behind its recovery record may act on its settings and logs.
//!
//! Each route passes it unless the server lists that as exempt, and so does each task that writes a setting into the logs.
//! See `journal/stale-state.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use sinbrook_engine::transport::{ConnectionState, DisconnectionCause};
use sinbrook_protocol::{Node, PublicKey, Signer, TrustlineId};

use crate::{ErrorCode, Service, ServiceError};

/// How long after the start a request waits for the holders.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after the start a change waits for the first handshake, which would show that this node is a copy.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESTORE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Why no day is attested on one of [`Service::list_stale_trustlines`].
pub(crate) const STALE_LOG_CAUSE: &str =
    "this node was restored, and may lack credits of that trustline; repeat this once that firm has been online";

/// What the node knows about the age of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Freshness {
    /// It has lost data, and neither the holders nor the owner have ended the restore.
    Restored,
    /// No holder has answered since the start, so the directory may be an old copy.
    Unverified,
    /// The same, but the owner has confirmed the directory in this run.
    Confirmed,
    /// A holder has answered, or the node has none.
    Current,
}

/// The state of one run.
pub(crate) struct Gate {
    started_at: Instant,
    /// The holders at the start. A later one knows of no other run.
    holder_keys: Arc<[PublicKey]>,
    is_confirmed: AtomicBool,
    has_handshake: AtomicBool,
}

impl Gate {
    pub fn new(node: &Node) -> Self {
        let holder_keys = node.get_recovery_status().holders.iter().map(|holder| holder.peer_key).collect();
        Self { started_at: Instant::now(), holder_keys, is_confirmed: false.into(), has_handshake: false.into() }
    }

    /// Takes the owner's word that the directory has all decisions.
    pub fn confirm_directory(&self) {
        self.is_confirmed.store(true, Ordering::Relaxed);
    }
}

impl Service {
    /// Returns what the node knows now.
    pub(crate) async fn read_freshness(&self) -> Freshness {
        let (own_key, holder_keys) = (self.identity.get_public_key(), self.gate.holder_keys.clone());
        let is_confirmed = self.gate.is_confirmed.load(Ordering::Relaxed);
        let read_state = move |node: &Node| {
            let holders = node.get_recovery_status().holders.into_iter().map(|holder| holder.peer_key);
            let awaited_keys = Vec::from_iter(holders.filter(|key| holder_keys.contains(key)));
            // The node compares its log with a holder only after it has applied that holder's record.
            let has_answered = |&key: &PublicKey| {
                let link = node.find_link(TrustlineId::from_keys(own_key, key));
                link.is_some_and(|link| node.get_trustline(link).has_caught_up)
            };
            match awaited_keys.is_empty() || awaited_keys.iter().any(has_answered) {
                _ if node.is_restored() => Freshness::Restored,
                true => Freshness::Current,
                false if is_confirmed => Freshness::Confirmed,
                false => Freshness::Unverified,
            }
        };
        self.engine.read_uncommitted(read_state).await
    }

    /// Fails unless the node has the `required` freshness for `action`. Just after the start it waits for the holders.
    pub async fn require_freshness(&self, required: Freshness, action: &str) -> Result<(), ServiceError> {
        self.wait_for_holders().await;
        let message = loop {
            match self.read_freshness().await {
                freshness if freshness >= required => return Ok(()),
                _ if self.gate.started_at.elapsed() < HOLDER_TIMEOUT => tokio::time::sleep(START_POLL_INTERVAL).await,
                Freshness::Restored => {
                    break format!(
                        "this node was restored and may lack later decisions, so it refuses {action} until its holders \
                         have answered or an owner confirms the restore; see `sinbrook attention`"
                    );
                }
                _ => {
                    let remedy = match required {
                        Freshness::Current => "set your password with the recovery phrase",
                        _ => "confirm that it is no old copy with `sinbrook clearing on` or `off`",
                    };
                    break format!(
                        "no partner that holds the recovery record has answered since this node started, so it refuses \
                         {action}; wait for one, or {remedy}"
                    );
                }
            }
        };
        Err(ServiceError::new(ErrorCode::CatchingUp, message))
    }

    /// Returns once the node has heard its holders, or [`HOLDER_TIMEOUT`] after its start.
    pub(crate) async fn wait_for_holders(&self) {
        let is_waiting = |node: &Node| node.get_recovery_status().is_waiting;
        while self.gate.started_at.elapsed() < HOLDER_TIMEOUT && self.engine.read_uncommitted(is_waiting).await {
            tokio::time::sleep(START_POLL_INTERVAL).await;
        }
    }

    /// Returns once the node is not restored. A task calls it before it writes a setting into the logs.
    pub(crate) async fn wait_for_end_of_restore(&self) {
        while self.read_freshness().await == Freshness::Restored {
            tokio::time::sleep(RESTORE_POLL_INTERVAL).await;
        }
    }

    /// Returns the trustlines that have not caught up since a loss, except blocked and written-off ones, which may never.
    pub(crate) async fn list_stale_trustlines(&self) -> BTreeSet<TrustlineId> {
        let local_settings = self.local_settings.get();
        let list_ids = move |node: &Node| {
            let views = node.iter_links().filter(|&link| node.has_lost_disk(link)).map(|link| node.get_trustline(link));
            let ids = views.filter(|view| !view.is_blocked).map(|view| view.id);
            ids.filter(|id| !local_settings.write_offs.contains_key(id)).collect()
        };
        self.engine.read_uncommitted(list_ids).await
    }

    /// Returns whether the node is restored, and has holders that may yet return its record.
    pub(crate) async fn is_awaiting_record(&self) -> bool {
        let is_waiting = |node: &Node| {
            let status = node.is_restored().then(|| node.get_recovery_status());
            status.is_some_and(|status| status.is_waiting && !status.holders.is_empty())
        };
        self.engine.read_uncommitted(is_waiting).await
    }

    /// Returns once a peer has admitted this process, or the first dial of each has failed. A copy of a running node
    /// exits at that handshake, and what it had confirmed before would be lost.
    pub async fn wait_for_first_handshake(&self) {
        let Gate { started_at, has_handshake, .. } = &self.gate;
        while !has_handshake.load(Ordering::Relaxed) && started_at.elapsed() < HANDSHAKE_TIMEOUT {
            let peers = self.endpoint.peers.clone();
            let is_settled = move |node: &Node| {
                let mut statuses =
                    node.iter_links().map(|link| peers.get_connection(node.get_trustline(link).record.peer_key));
                let mut is_dialing = false;
                statuses.any(|status| {
                    is_dialing |= status.cause == Some(DisconnectionCause::Connecting);
                    status.state != ConnectionState::Disconnected
                }) || !is_dialing
            };
            match self.engine.read_uncommitted(is_settled).await {
                true => has_handshake.store(true, Ordering::Relaxed),
                false => tokio::time::sleep(START_POLL_INTERVAL).await,
            }
        }
    }
}
