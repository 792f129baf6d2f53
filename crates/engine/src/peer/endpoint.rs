//! This node's end of all handshakes. The other modules add its methods.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use sinbrook_platform::descriptors::get_file_limit;
use sinbrook_protocol::{Identity, PublicKey, Signer, Time};
use tokio::sync::{Semaphore, watch};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::host_port::HostConnector;
use super::introduction::Introduction;
use super::relay_calls::Relay;
use super::tls;
use crate::event_loop::EngineHandle;
use crate::invitation::Invitations;
use crate::transport::PeerTable;

/// Each attempt holds a socket, so this is lowered to an eighth of the limit of open files.
const MAX_ACTIVE_ATTEMPTS: u64 = 256;

/// This node's end of all handshakes.
pub struct Endpoint {
    pub(super) engine: EngineHandle,
    /// Admits firms that have no trustline yet.
    pub invitations: Invitations,
    /// The addresses and the connection state of every peer.
    pub peers: Arc<PeerTable>,
    /// `None` unless this node relays for its partners.
    pub relay: Option<Relay>,
    /// Set if this node is hosted.
    pub host_connector: OnceLock<HostConnector>,
    /// When a second process with this node's key last dialed it.
    pub duplicate_detected_at: watch::Sender<Option<Time>>,
    /// The last unapproved key with which a node has claimed to be each partner, by the first key of that partner.
    pub unapproved_keys: watch::Sender<BTreeMap<PublicKey, PublicKey>>,
    pub(super) own_key: PublicKey,
    pub(super) signing_key: PublicKey,
    pub(super) invitation_tasks: InvitationTasks,
    pub(super) introduction: Introduction,
    pub(super) connector: TlsConnector,
    /// Calls a relay, which needs no introduction and may be of an earlier release.
    pub(super) relay_connector: TlsConnector,
    pub(super) acceptor: TlsAcceptor,
    pub(super) is_isolated: watch::Sender<bool>,
    /// A partner has dialed this process without a relay, so others probably can too.
    pub(super) has_accepted_partner: AtomicBool,
}

impl Endpoint {
    /// Returns an endpoint that proves `identity`, and hands admitted connections to `engine`.
    pub fn new(identity: &Identity, engine: EngineHandle, invitations: Invitations, relay: Option<Relay>) -> Self {
        let (client_config, server_config) = tls::build_configs(identity);
        let mut relay_config = client_config.clone();
        relay_config.alpn_protocols = tls::list_protocols(false);
        relay_config.alpn_protocols.push(tls::HOST_PROTOCOL.into());
        Self {
            engine,
            peers: invitations.peers.clone(),
            invitations,
            relay,
            host_connector: OnceLock::new(),
            duplicate_detected_at: watch::Sender::new(None),
            unapproved_keys: watch::Sender::default(),
            own_key: identity.get_public_key(),
            signing_key: identity.get_signing_key(),
            invitation_tasks: InvitationTasks::default(),
            introduction: Introduction::new(identity),
            relay_connector: Arc::new(relay_config).into(),
            connector: Arc::new(client_config).into(),
            acceptor: Arc::new(server_config).into(),
            is_isolated: watch::Sender::new(false),
            has_accepted_partner: AtomicBool::new(false),
        }
    }

    /// Stops or resumes all traffic with peers, as if the network were cut.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.is_isolated.send_replace(is_isolated);
        self.engine.set_isolated(is_isolated);
        tracing::info!(is_isolated, "the supervisor switched the network");
    }

    pub(super) async fn wait_until_reachable(&self) {
        self.is_isolated.subscribe().wait_for(|is_isolated| !is_isolated).await.ok();
    }
}

/// The tasks that repeat an offer or an acceptance.
pub(super) struct InvitationTasks {
    invitation_ids: Mutex<BTreeSet<String>>,
    pub attempt_permits: Semaphore,
    /// By invitation id. See [`Endpoint::lock_acceptance`].
    pub acceptance_locks: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<()>>>>,
}

impl Default for InvitationTasks {
    fn default() -> Self {
        let permit_count = (get_file_limit() / 8).min(MAX_ACTIVE_ATTEMPTS) as usize;
        Self {
            invitation_ids: Mutex::default(),
            attempt_permits: Semaphore::new(permit_count),
            acceptance_locks: Mutex::default(),
        }
    }
}

impl InvitationTasks {
    pub fn lock_ids(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.invitation_ids.lock().expect("no holder of the lock panics")
    }
}
