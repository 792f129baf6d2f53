//! The short connections on which an invitation is accepted. The trustline's own connection follows as usual.
//!
//! | The invited firm dials | The inviter dials |
//! |---|---|
//! | | inviter: [`AdmissionRequest::Offer`] |
//! | invited firm: [`AdmissionRequest::Acceptance`] with the proof | invited firm: the proof, or none |
//! | inviter: the result | inviter: the result |

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::descriptors::get_file_limit;
use sinbrook_protocol::node::KeyStatus;
use sinbrook_protocol::{Digest, Node, TrustlineId};
use sinbrook_store::local_settings::{Acceptance, Invitation, get_invitation_id};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::connector::DialError;
use super::dialer::add_jitter;
use super::handshake::{AdmissionResult, HANDSHAKE_TIMEOUT, KEY_REFUSAL, Stream, read_message, write_message};
use super::keys::Peer;
use super::{AdmissionRequest, Endpoint};
use crate::invitation::{InvitationError, REVOKED_REFUSAL};
use crate::transport::DisconnectionCause;

const MIN_OFFER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(45);
/// The interval between offers is the time since the first one divided by this.
const OFFER_AGE_DIVISOR: u32 = 5;
/// Each attempt holds a socket, so this is lowered to an eighth of the limit of open files.
const MAX_ACTIVE_ATTEMPTS: u64 = 256;

/// The only refusal after which a waiting acceptance continues to wait.
const DISK_REFUSAL: &str = "its node cannot write to its disk";

/// The tasks that repeat an offer or an acceptance.
pub(super) struct InvitationTasks {
    invitation_ids: Mutex<BTreeSet<String>>,
    attempt_permits: Semaphore,
}

impl Default for InvitationTasks {
    fn default() -> Self {
        let permit_count = (get_file_limit() / 8).min(MAX_ACTIVE_ATTEMPTS) as usize;
        Self { invitation_ids: Mutex::default(), attempt_permits: Semaphore::new(permit_count) }
    }
}

/// An acceptance that the inviter has not answered.
struct AcceptanceFailure {
    error: DialError,
    /// The inviter may have redeemed the invitation.
    is_proof_sent: bool,
}

impl Endpoint {
    /// Finishes interrupted invitations, and offers the open ones again.
    pub async fn resume_invitations(self: Arc<Self>) {
        let withdrawn_trustlines = self.engine.read_uncommitted(Node::list_withdrawing_trustlines).await;
        self.invitations.reopen_accepted(&withdrawn_trustlines).await;
        let local_settings = self.invitations.local_settings.get();
        local_settings.invitations.values().for_each(|issued| self.start_offers(&issued.invitation));
        local_settings
            .revoked_offers
            .iter()
            .for_each(|(id, (address, _))| self.repeat_offer(id.clone(), address.clone()));
        local_settings
            .acceptances
            .values()
            .for_each(|acceptance| self.repeat_acceptance(acceptance.invitation.clone()));
    }

    /// Dials the `peer_address` of `invitation`, if it has one, for as long as an acceptance may wait there.
    pub fn start_offers(self: &Arc<Self>, invitation: &Invitation) {
        if let Some(address) = invitation.peer_address.clone() {
            self.repeat_offer(invitation.get_id(), address);
        }
    }

    fn repeat_offer(self: &Arc<Self>, id: String, address: String) {
        self.repeat_attempt(id.clone(), move |endpoint| {
            let (id, address) = (id.clone(), address.clone());
            async move { Box::pin(endpoint.attempt_offer(&address, &id)).await }
        });
    }

    fn repeat_acceptance(self: &Arc<Self>, invitation: Invitation) {
        if !invitation.list_addresses().is_empty() {
            self.repeat_attempt(invitation.get_id(), move |endpoint| {
                let invitation = invitation.clone();
                async move { Box::pin(endpoint.attempt_acceptance(&invitation)).await }
            });
        }
    }

    /// Calls `attempt` in a task until it returns true, unless invitation `id` has such a task.
    fn repeat_attempt<F: Future<Output = bool> + Send>(
        self: &Arc<Self>,
        id: String,
        attempt: impl Fn(Arc<Self>) -> F + Send + 'static,
    ) {
        if !self.invitation_tasks.invitation_ids.lock().expect("no holder of the lock panics").insert(id.clone()) {
            return;
        }
        let (endpoint, started_at) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            loop {
                endpoint.wait_until_reachable().await;
                let permit = endpoint.invitation_tasks.attempt_permits.acquire().await;
                if attempt(endpoint.clone()).await {
                    break;
                }
                drop(permit);
                let interval = started_at.elapsed() / OFFER_AGE_DIVISOR;
                sleep(add_jitter(interval.clamp(MIN_OFFER_INTERVAL, MAX_OFFER_INTERVAL))).await;
            }
            endpoint.invitation_tasks.invitation_ids.lock().expect("no holder of the lock panics").remove(&id);
        });
    }

    /// Offers invitation `id` once. Returns true if no acceptance can wait at `address`.
    async fn attempt_offer(&self, address: &str, id: &str) -> bool {
        let (expires_at, acceptance) = {
            let local_settings = self.invitations.local_settings.get();
            let (issued, revoked) = (local_settings.invitations.get(id), local_settings.revoked_offers.get(id));
            let expires_at = issued.map(|issued| issued.invitation.expires_at).or(revoked.map(|(_, time)| *time));
            (expires_at, issued.and_then(|issued| Some((issued.invitation.clone(), issued.accepted_by?))))
        };
        if expires_at.is_none_or(|time| time <= read_wall_clock()) {
            return true;
        }
        // The result of the last offer may not have arrived.
        if let Some((invitation, peer_key)) = &acceptance
            && self.invitations.is_logged(invitation, *peer_key, *peer_key).await
        {
            return true;
        }
        match self.send_offer(address, id).await {
            Ok(has_acceptance) => acceptance.is_some() && !has_acceptance,
            Err(error) => {
                tracing::debug!(address, "cannot offer an invitation, retrying: {error}");
                false
            }
        }
    }

    /// Sends the stored acceptance of `invitation` once. Returns true if it needs no further attempt.
    async fn attempt_acceptance(&self, invitation: &Invitation) -> bool {
        let stored = self.invitations.local_settings.get().acceptances.get(&invitation.inviter_key).cloned();
        if stored.is_none_or(|stored| stored.invitation != *invitation) || invitation.expires_at <= read_wall_clock() {
            return true;
        }
        if let Ok((result, peer, address)) = self.send_acceptance(invitation).await
            && let Err(error) = self.take_result(invitation, peer, Some(address), result).await
        {
            tracing::warn!(peer_key = %peer.first_key, "cannot finish an acceptance, retrying: {error}");
        }
        false
    }

    /// Accepts an invitation. Returns `false` if the trustline opens only once the two nodes have reached each other.
    pub async fn accept_invitation(self: &Arc<Self>, acceptance: Acceptance) -> Result<bool, InvitationError> {
        let invitation = acceptance.invitation.clone();
        let previous = self.invitations.store_acceptance(acceptance).await?;
        let result = self.send_first_acceptance(&invitation, previous).await;
        // Whatever is still stored waits for the inviter.
        if let Some(stored) = self.invitations.local_settings.get().acceptances.get(&invitation.inviter_key) {
            self.repeat_acceptance(stored.invitation.clone());
        }
        result
    }

    async fn send_first_acceptance(
        &self,
        invitation: &Invitation,
        previous: Option<Acceptance>,
    ) -> Result<bool, InvitationError> {
        let own_address = self.peers.list_own_addresses().pop();
        let is_offered = own_address.is_some() && invitation.peer_address.is_some();
        let is_repeat = previous.as_ref().is_some_and(|previous| previous.invitation == *invitation);
        let error = match self.send_acceptance(invitation).await {
            Ok((Ok(()), peer, address)) => {
                return self.take_result(invitation, peer, Some(address), Ok(())).await.map(|()| true);
            }
            Ok((Err(cause), ..)) => {
                InvitationError::Refused(format!("{} refused: {}", invitation.profile.name, cause.escape_debug()))
            }
            Err(failure) if failure.is_proof_sent || is_offered || is_repeat => return Ok(false),
            Err(failure) => describe_unreachable(invitation, failure.error, own_address),
        };
        self.invitations.discard_acceptance(invitation.clone(), previous, false).await?;
        Err(error)
    }

    /// Completes or discards the stored acceptance of `invitation`, according to the `result` of `inviter`.
    async fn take_result(
        &self,
        invitation: &Invitation,
        inviter: Peer,
        dial_address: Option<String>,
        result: AdmissionResult,
    ) -> Result<(), InvitationError> {
        if let Err(cause) = result {
            tracing::warn!(peer_key = %inviter.first_key, "the inviter refused the acceptance: {}", cause.escape_debug());
            return match cause.as_str() {
                DISK_REFUSAL => Ok(()),
                cause => {
                    Ok(self.invitations.discard_acceptance(invitation.clone(), None, cause == REVOKED_REFUSAL).await?)
                }
            };
        }
        self.approve_new_peer(inviter).await?;
        self.invitations.complete_acceptance(invitation, dial_address).await
    }

    /// Returns the inviter's answer, and the address that reached it.
    async fn send_acceptance(
        &self,
        invitation: &Invitation,
    ) -> Result<(AdmissionResult, Peer, String), AcceptanceFailure> {
        let (addresses, mut is_proof_sent) = (invitation.list_addresses(), false);
        let exchange = async {
            let (mut stream, peer, address) = self.connect_any(&addresses, invitation.inviter_key).await?;
            if peer.status != KeyStatus::Accepted {
                return Err(DisconnectionCause::Blocked.into());
            }
            is_proof_sent = true;
            write_message(&mut stream, &AdmissionRequest::Acceptance { proof: invitation.get_proof() }).await?;
            let result = timeout(HANDSHAKE_TIMEOUT, read_message(&mut stream)).await.map_err(io::Error::from)?;
            Ok((result?, peer, address.into()))
        };
        exchange.await.map_err(|error| AcceptanceFailure { error, is_proof_sent })
    }

    /// Returns whether the firm at `address` had a waiting acceptance.
    async fn send_offer(&self, address: &str, id: &str) -> io::Result<bool> {
        let (mut stream, peer) = self.connect_address(address, None).await.map_err(io::Error::other)?;
        let exchange = async {
            write_message(&mut stream, &AdmissionRequest::Offer { id: id.into() }).await?;
            match read_message(&mut stream).await? {
                Some(proof) => self.answer_acceptance(&mut stream, peer, proof).await.map(|()| true),
                None => Ok(false),
            }
        };
        timeout(HANDSHAKE_TIMEOUT, exchange).await?
    }

    /// As the inviter, redeems `proof` and sends the result.
    pub(super) async fn answer_acceptance(&self, stream: &mut Stream, peer: Peer, proof: Digest) -> io::Result<()> {
        if peer.status != KeyStatus::Accepted {
            return write_message(stream, &AdmissionResult::Err(KEY_REFUSAL.into())).await;
        }
        // The disk may have lost the invitation, or its use. The invited firm tries again.
        let created_at = self
            .invitations
            .local_settings
            .get()
            .invitations
            .get(&get_invitation_id(proof))
            .map(|issued| issued.created_at);
        let is_doubtful = move |node: &Node| {
            (node.is_restored() && created_at < node.get_restored_at()).then(|| node.get_recovery_status().is_waiting)
        };
        match self.engine.read_uncommitted(is_doubtful).await {
            Some(true) => return Err(io::Error::other("this node has yet to hear the holders of its recovery record")),
            Some(false) => return write_message(stream, &AdmissionResult::Err(REVOKED_REFUSAL.into())).await,
            None => {}
        }
        // In a task of its own, a handshake timeout cannot stop it between its two writes.
        let invitations = self.invitations.clone();
        let redemption = tokio::spawn(async move { invitations.redeem_invitation(peer.first_key, proof).await });
        let result: AdmissionResult = redemption.await?.map_err(|error| match error {
            InvitationError::LocalSettings(cause) => {
                tracing::error!("cannot redeem an invitation: {cause}");
                DISK_REFUSAL.into()
            }
            error => error.to_string(),
        });
        if result.is_ok() {
            self.approve_new_peer(peer).await.map_err(io::Error::other)?;
        }
        write_message(stream, &result).await
    }

    /// As the invited firm, shows the proof of the acceptance that waits for `inviter`. That may be of another
    /// invitation than the offered one, which has replaced it.
    pub(super) async fn answer_offer(&self, stream: &mut Stream, inviter: Peer) -> io::Result<()> {
        let invitation = self.find_accepted_invitation(inviter);
        write_message(stream, &invitation.as_ref().map(Invitation::get_proof)).await?;
        let Some(invitation) = invitation else { return Ok(()) };
        let result = read_message(stream).await?;
        self.take_result(&invitation, inviter, None, result).await.map_err(io::Error::other)
    }

    /// Opens the first trustline with an inviter that dials it, although the result of its offer never arrived. An
    /// inviter of an earlier release makes no further offer. On an existing trustline, a dial shows nothing.
    pub(super) async fn complete_waiting_acceptance(&self, inviter: Peer) -> io::Result<()> {
        let Some(invitation) = self.find_accepted_invitation(inviter) else { return Ok(()) };
        let id = TrustlineId::from_keys(self.invitations.own_key, inviter.first_key);
        if self.engine.read_uncommitted(move |node| node.find_link(id).is_some()).await {
            return Ok(());
        }
        self.take_result(&invitation, inviter, None, Ok(())).await.map_err(io::Error::other)
    }

    fn find_accepted_invitation(&self, inviter: Peer) -> Option<Invitation> {
        let local_settings = self.invitations.local_settings.get();
        let acceptance =
            local_settings.acceptances.get(&inviter.first_key).filter(|_| inviter.status == KeyStatus::Accepted);
        acceptance.map(|acceptance| acceptance.invitation.clone())
    }
}

/// Returns why an acceptance fails that neither firm can deliver.
fn describe_unreachable(invitation: &Invitation, error: DialError, own_address: Option<String>) -> InvitationError {
    let (name, has_address) = (&invitation.profile.name, !invitation.list_addresses().is_empty());
    let dial_failure = if has_address {
        tracing::info!("cannot reach the inviter: {}", error.detail);
        format!("cannot reach {name}: {}", error.cause)
    } else {
        format!("{name} accepts no inbound connections and has no relay")
    };
    let advice = match own_address {
        Some(address) => format!("try again later, or ask for an invitation with the peer address {address}"),
        None if has_address => "try again later, or ask for a new invitation".into(),
        None => {
            "the same holds for this node, so one of the two must open a port or trade with a firm that relays".into()
        }
    };
    InvitationError::Unreachable(format!("{dial_failure}; {advice}"))
}
