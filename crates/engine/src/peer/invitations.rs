//! The short connections on which an invitation is accepted. The trustline's own connection follows as usual.
//!
//! | The invited firm dials | The inviter dials |
//! |---|---|
//! | | inviter: [`AdmissionRequest::Offer`] |
//! | invited firm: [`AdmissionRequest::Acceptance`] with the proof | invited firm: the proof, or none |
//! | inviter: the result | inviter: the result |

use std::io;
use std::sync::Arc;
use std::time::Duration;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::node::KeyStatus;
use sinbrook_protocol::{Digest, Node, PublicKey};
use sinbrook_store::local_settings::{Invitation, InvitationRecord, InvitationState, LocalSettings, get_invitation_id};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout};

use super::dialer::add_jitter;
use super::endpoint::Endpoint;
use super::messages::{
    AdmissionRequest, AdmissionResult, DialError, HANDSHAKE_TIMEOUT, KEY_REFUSAL, Peer, Stream, read_message,
    write_message,
};
use crate::invitation::{InvitationError, REVOKED_REFUSAL};
use crate::transport::DisconnectionCause;

const MIN_OFFER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(45);
/// The interval between offers is the time since the first one divided by this.
const OFFER_AGE_DIVISOR: u32 = 5;

/// The only refusal after which a waiting acceptance continues to wait.
const DISK_REFUSAL: &str = "its node cannot write to its disk";
const ENDED_ACCEPTANCE_CAUSE: &str = "the acceptance was given up or has expired";

/// An acceptance that the inviter has not answered.
struct AcceptanceFailure {
    error: DialError,
    /// The inviter may have redeemed the invitation.
    is_proof_sent: bool,
}

impl Endpoint {
    /// Excludes the completion of the acceptance `id` until the guard is dropped. Whoever replaces or removes a stored
    /// acceptance holds it, so that change either precedes the opening of this firm's side or sees it.
    pub async fn lock_acceptance(&self, id: String) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.invitation_tasks.acceptance_locks.lock().expect("no holder of the lock panics");
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(id).or_default().clone()
        };
        lock.lock_owned().await
    }

    /// Finishes interrupted invitations, and offers the open ones again.
    pub async fn resume_invitations(self: Arc<Self>) {
        if let Err(error) = self.invitations.resume_openings().await {
            tracing::warn!("cannot resume the invitations: {error}");
        }
        self.invitations.local_settings.get().invitations.values().for_each(|record| self.start_attempts(record));
    }

    /// Repeats the offer or the acceptance of `record` in a task, for as long as it has an address to dial and can
    /// have an effect. An invitation has at most one such task.
    pub fn start_attempts(self: &Arc<Self>, record: &InvitationRecord) {
        let (id, is_received) = (record.invitation.get_id(), record.invited_terms.is_some());
        let has_address = match is_received {
            true => record.state == InvitationState::Waiting && !record.invitation.list_addresses().is_empty(),
            false => record.invitation.peer_address.is_some(),
        };
        if !has_address || !self.invitation_tasks.lock_ids().insert(id.clone()) {
            return;
        }
        let (endpoint, started_at) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            loop {
                endpoint.wait_until_reachable().await;
                let permit = endpoint.invitation_tasks.attempt_permits.acquire().await;
                let record = endpoint.invitations.local_settings.get().invitations.get(&id).cloned();
                let is_done = match record.filter(|record| read_wall_clock() < record.invitation.expires_at) {
                    Some(record) if is_received => Box::pin(endpoint.attempt_acceptance(record)).await,
                    Some(record) => Box::pin(endpoint.attempt_offer(record)).await,
                    None => true,
                };
                if is_done {
                    break;
                }
                drop(permit);
                let interval = started_at.elapsed() / OFFER_AGE_DIVISOR;
                sleep(add_jitter(interval.clamp(MIN_OFFER_INTERVAL, MAX_OFFER_INTERVAL))).await;
            }
            endpoint.invitation_tasks.lock_ids().remove(&id);
        });
    }

    /// Offers the invitation of `record` once. Returns true if no acceptance can wait at its `peer_address`.
    async fn attempt_offer(&self, record: InvitationRecord) -> bool {
        let (peer_key, invitation) = (record.get_peer_key(), record.invitation);
        let Some(address) = &invitation.peer_address else { return true };
        // The result of the last offer may not have arrived.
        if let Some(peer_key) = peer_key
            && self.invitations.is_logged(&invitation, peer_key, peer_key).await
        {
            return true;
        }
        let result = self.send_offer(address, invitation.get_id()).await;
        let result =
            result.inspect_err(|error| tracing::debug!(address, "cannot offer an invitation, retrying: {error}"));
        result.is_ok_and(|has_acceptance| peer_key.is_some() && !has_acceptance)
    }

    /// Sends the acceptance of `record` once, unless a later one waits for its inviter. Returns true if it has ended.
    async fn attempt_acceptance(&self, record: InvitationRecord) -> bool {
        let has_ended = record.state != InvitationState::Waiting;
        if self.find_waiting_acceptance(record.invitation.inviter_key).as_ref() == Some(&record)
            && !self.may_have_ended(&record).await
            && let Ok((result, peer, address)) = self.send_acceptance(&record.invitation).await
            && let Err(error) = self.take_result(record, peer, Some(address), result).await
        {
            tracing::warn!(peer_key = %peer.first_key, "cannot finish an acceptance, retrying: {error}");
        }
        has_ended
    }

    /// Sends the stored acceptance of `record`. Returns `false` if it must wait until the two nodes reach each other,
    /// which one that `was_waiting` always does.
    pub async fn send_first_acceptance(
        &self,
        record: InvitationRecord,
        was_waiting: bool,
    ) -> Result<bool, InvitationError> {
        let (invitation, own_address) = (&record.invitation, self.peers.list_own_addresses().pop());
        let is_offered = own_address.is_some() && invitation.peer_address.is_some();
        match self.send_acceptance(invitation).await {
            Ok((Ok(()), peer, address)) => self.take_result(record, peer, Some(address), Ok(())).await.map(|()| true),
            Ok((Err(cause), ..)) => {
                Err(InvitationError::Refused(format!("{} refused: {}", invitation.profile.name, cause.escape_debug())))
            }
            Err(failure) if failure.is_proof_sent || is_offered || was_waiting => Ok(false),
            Err(failure) => Err(describe_unreachable(invitation, failure.error, own_address)),
        }
    }

    /// Completes the acceptance of `record`, or records its refusal, according to the `result` of `inviter`.
    async fn take_result(
        &self,
        record: InvitationRecord,
        inviter: Peer,
        dial_address: Option<String>,
        result: AdmissionResult,
    ) -> Result<(), InvitationError> {
        match result {
            Ok(()) => {
                // The owner may have replaced the acceptance or given it up since `record` was read.
                let _guard = self.lock_acceptance(record.invitation.get_id()).await;
                match self.get_stored_record(&record.invitation) {
                    Some(stored) if stored.get_peer_key().is_some() => Ok(()),
                    Some(stored) if is_waiting(&stored) => {
                        self.approve_new_peer(inviter).await?;
                        self.invitations.complete_acceptance(stored, dial_address).await
                    }
                    _ => Err(InvitationError::Refused(ENDED_ACCEPTANCE_CAUSE.into())),
                }
            }
            Err(cause) if cause == DISK_REFUSAL => Ok(()),
            Err(cause) => {
                let record_refusal = move |local_settings: &mut LocalSettings| {
                    let stored = local_settings.invitations.get_mut(&record.invitation.get_id());
                    if let Some(stored) = stored.filter(|stored| stored.state == InvitationState::Waiting) {
                        stored.state = InvitationState::Refused(cause);
                    }
                    Ok(())
                };
                self.invitations.local_settings.update(record_refusal).await
            }
        }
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
            if self.get_stored_record(invitation).is_none() {
                return Err(io::Error::other(ENDED_ACCEPTANCE_CAUSE).into());
            }
            is_proof_sent = true;
            write_message(&mut stream, &AdmissionRequest::Acceptance { proof: invitation.get_proof() }).await?;
            let result = timeout(HANDSHAKE_TIMEOUT, read_message(&mut stream)).await.map_err(io::Error::from)?;
            Ok((result?, peer, address.into()))
        };
        exchange.await.map_err(|error| AcceptanceFailure { error, is_proof_sent })
    }

    /// Returns whether the firm at `address` had a waiting acceptance.
    async fn send_offer(&self, address: &str, id: String) -> io::Result<bool> {
        let (mut stream, peer) = self.connect_address(address, None).await.map_err(io::Error::other)?;
        let exchange = async {
            write_message(&mut stream, &AdmissionRequest::Offer { id }).await?;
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
        let record = self.find_waiting_acceptance(inviter.first_key).filter(|_| inviter.status == KeyStatus::Accepted);
        if let Some(record) = &record
            && self.may_have_ended(record).await
        {
            return Err(io::Error::other("this node has yet to hear the holders of its recovery record"));
        }
        write_message(stream, &record.as_ref().map(|record| record.invitation.get_proof())).await?;
        let Some(record) = record else { return Ok(()) };
        let result = read_message(stream).await?;
        self.take_result(record, inviter, None, result).await.map_err(io::Error::other)
    }

    /// Returns whether the node is restored, and a lost run may have cancelled the acceptance of `record`.
    async fn may_have_ended(&self, record: &InvitationRecord) -> bool {
        let created_at = Some(record.created_at);
        self.engine.read_uncommitted(move |node| node.is_restored() && created_at < node.get_restored_at()).await
    }

    fn get_stored_record(&self, invitation: &Invitation) -> Option<InvitationRecord> {
        self.invitations.local_settings.get().invitations.get(&invitation.get_id()).cloned()
    }

    /// Returns the latest acceptance that waits for `inviter_key`, whose terms prevail.
    fn find_waiting_acceptance(&self, inviter_key: PublicKey) -> Option<InvitationRecord> {
        let local_settings = self.invitations.local_settings.get();
        let records = local_settings.invitations.values().filter(|record| is_waiting(record));
        records
            .filter(|record| record.invitation.inviter_key == inviter_key)
            .max_by_key(|record| record.created_at)
            .cloned()
    }
}

/// Returns whether `record` is an acceptance that may still open this firm's side.
fn is_waiting(record: &InvitationRecord) -> bool {
    record.state == InvitationState::Waiting && record.is_pending(read_wall_clock())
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
