//! How two firms that have never met open a trustline.
//!
//! The invited firm stores its acceptance, and shows the invitation's proof to the inviter, on a connection that either
//! of them dials. The inviter durably binds the invitation to that firm's key, and only then do both open their sides.
//! Each end finishes an interrupted acceptance by itself. An invitation only introduces: a side that has opened before
//! gets the other firm's address from it, and nothing else.

use std::sync::Arc;

use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{ALREADY_OPENED_CAUSE, DocumentKey, DocumentKind, Profile, Rejection, Side};
use sinbrook_protocol::node::SubmitError;
use sinbrook_protocol::{Digest, Node, PublicKey, TrustlineId};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::{Invitation, InvitationRecord, InvitationState, LocalSettings, get_invitation_id};

use crate::event_loop::EngineHandle;
use crate::settings_store::SettingsStore;
use crate::transport::PeerTable;

/// The refusal of an invitation that its maker does not have. The invited firm recognizes it.
pub const REVOKED_REFUSAL: &str = "the invitation was revoked or replaced; ask for a new one";

/// Why an acceptance fails.
#[derive(Debug, thiserror::Error)]
pub enum InvitationError {
    /// The invitation is unknown, used or expired.
    #[error("{0}")]
    Refused(String),
    /// Neither firm can dial the other.
    #[error("{0}")]
    Unreachable(String),
    /// The trustline refuses this firm's opening.
    #[error(transparent)]
    Opening(#[from] SubmitError),
    /// The settings cannot be changed now.
    #[error(transparent)]
    LocalSettings(#[from] ConfigError),
}

/// One node's part in the acceptance of invitations, as the inviter and as the invited firm.
#[derive(Clone)]
pub struct Invitations {
    /// The node's identity.
    pub own_key: PublicKey,
    /// The node's name, currency and address.
    pub profile: Profile,
    /// Where invitations are kept.
    pub local_settings: Arc<SettingsStore>,
    /// The node's relays, and those of its peers.
    pub peers: Arc<PeerTable>,
    /// Where trustlines are opened.
    pub engine: EngineHandle,
}

impl Invitations {
    /// As the inviter, binds the invitation with `proof` to `peer_key`, and opens this side.
    pub(crate) async fn redeem_invitation(&self, peer_key: PublicKey, proof: Digest) -> Result<(), InvitationError> {
        // An unknown caller is refused before it costs a copy of the local settings.
        find_redeemable(&self.local_settings.get(), peer_key, proof)?;
        let trustline = TrustlineId::from_keys(self.own_key, peer_key);
        let bind_invitation = move |local_settings: &mut LocalSettings| {
            let record = find_redeemable(local_settings, peer_key, proof)?.clone();
            let is_new = record.state == InvitationState::Open;
            let takes_code = !local_settings.account_codes.contains_key(&trustline);
            mark_accepted(local_settings, &record.invitation, trustline, peer_key, takes_code);
            Ok::<_, InvitationError>((record, is_new))
        };
        let (record, is_new) = self.local_settings.update(bind_invitation).await?;
        if !is_new && self.engine.read_uncommitted(move |node| is_opening_withdrawn(node, trustline)).await {
            return Err(InvitationError::Refused(REVOKED_REFUSAL.into()));
        }
        let dial_address = record.invitation.peer_address.clone().filter(|_| is_new);
        self.open_side(record, peer_key, dial_address).await
    }

    /// As the invited firm, opens this side after the inviter has redeemed the invitation of `record`. `dial_address` is
    /// the address at which this node reached the inviter. The caller holds the lock of the acceptance.
    pub(crate) async fn complete_acceptance(
        &self,
        record: InvitationRecord,
        dial_address: Option<String>,
    ) -> Result<(), InvitationError> {
        let (invitation, peer_key) = (record.invitation.clone(), record.invitation.inviter_key);
        let (trustline, created_at) = (TrustlineId::from_keys(self.own_key, peer_key), record.created_at);
        self.peers.set_invitation_relays(peer_key, invitation.get_relays());
        self.open_side(record, peer_key, dial_address).await?;
        let finish = move |local_settings: &mut LocalSettings| {
            let has_later_code = local_settings.invitations.values().any(|other| {
                other.get_peer_key() == Some(peer_key) && other.created_at > created_at && other.account_code.is_some()
            });
            mark_accepted(local_settings, &invitation, trustline, peer_key, !has_later_code);
            Ok(())
        };
        self.local_settings.update(finish).await
    }

    /// Converts the acceptances of an earlier format, and opens the sides that a crash or a lost ledger left unopened,
    /// except where the owner may have withdrawn the opening.
    pub(crate) async fn resume_openings(&self) -> Result<(), InvitationError> {
        let convert_acceptances = |local_settings: &mut LocalSettings| {
            for record in std::mem::take(&mut local_settings.acceptances).into_values() {
                local_settings.invitations.entry(record.invitation.get_id()).or_insert(record);
            }
            Ok::<_, ConfigError>(())
        };
        if !self.local_settings.get().acceptances.is_empty() {
            self.local_settings.update(convert_acceptances).await?;
        }
        let (own_key, local_settings) = (self.own_key, self.local_settings.get());
        let list_unopened = move |node: &Node| -> Vec<_> {
            let withdrawing = node.list_withdrawing_trustlines();
            let is_unopened = |id| !withdrawing.contains(&id) && !has_side_opened(node, id);
            let accepted =
                local_settings.invitations.values().filter_map(|record| Some((record, record.get_peer_key()?)));
            let unopened = accepted.filter(|(_, peer_key)| is_unopened(TrustlineId::from_keys(own_key, *peer_key)));
            unopened.map(|(record, peer_key)| (record.clone(), peer_key)).collect()
        };
        for (record, peer_key) in self.engine.read_uncommitted(list_unopened).await {
            if let Err(error) = self.open_side(record, peer_key, None).await {
                tracing::warn!(%peer_key, "cannot open the trustline of an accepted invitation: {error}");
            }
        }
        Ok(())
    }

    /// Returns whether the log with `peer_key` has the document with which `issuer_key` took up `invitation`.
    pub async fn is_logged(&self, invitation: &Invitation, peer_key: PublicKey, issuer_key: PublicKey) -> bool {
        let (id, side) = (TrustlineId::from_keys(self.own_key, peer_key), Side::from_keys(self.own_key, peer_key));
        let issuer = if issuer_key == peer_key { side.get_opposite() } else { side };
        let key = DocumentKey { issuer, kind: DocumentKind::Open, number: invitation.get_document_number() };
        self.engine
            .read_uncommitted(move |node| node.find_link(id).and_then(|link| node.find_document(link, &key)).is_some())
            .await
    }

    /// Returns whether this firm has issued its opening for another firm's `invitation`.
    pub async fn has_opening(&self, invitation: &Invitation) -> bool {
        let (id, number) =
            (TrustlineId::from_keys(self.own_key, invitation.inviter_key), invitation.get_document_number());
        self.engine.read_uncommitted(move |node| has_own_opening(node, id, number)).await
    }

    /// Adds the trustline with `peer_key`, and opens this firm's side unless that has opened before.
    async fn open_side(
        &self,
        record: InvitationRecord,
        peer_key: PublicKey,
        dial_address: Option<String>,
    ) -> Result<(), InvitationError> {
        let (InvitationRecord { invitation, invited_terms, .. }, profile) = (record, self.profile.clone());
        let (document, stated_address) = match invited_terms {
            Some(terms) => {
                let default_set_off = self.local_settings.get().get_opening_set_off();
                (invitation.build_open_document(profile, terms, default_set_off), invitation.profile.address)
            }
            // The inviter has put its default terms into the invitation, or has chosen others.
            None => {
                (invitation.build_open_document(profile, invitation.terms, Default::default()), invitation.peer_address)
            }
        };
        let id = TrustlineId::from_keys(self.own_key, peer_key);
        let add_trustline = move |node: &mut Node| {
            // The address in the invitation is untested, so it replaces no stored one.
            let stored_address =
                node.find_link(id).and_then(|link| node.get_trustline(link).record.dial_address.clone());
            node.add_trustline(peer_key, dial_address.or(stored_address).or(stated_address))
        };
        let link = self.engine.update(add_trustline).await;
        let build_opening =
            move |node: &Node| Vec::from_iter((!has_side_opened(node, id)).then_some(Ok((link, document))));
        match self.engine.submit_with(build_opening).await.pop() {
            // A lost log has returned meanwhile.
            Some(Err(SubmitError::Rejected(Rejection::Invalid(cause)))) if cause == ALREADY_OPENED_CAUSE => Ok(()),
            result => Ok(result.transpose().map(drop)?),
        }
    }
}

/// Returns whether this firm's side of trustline `id` has opened, or has a pending opening.
pub fn has_side_opened(node: &Node, id: TrustlineId) -> bool {
    node.find_link(id).is_some_and(|link| {
        let view = node.get_trustline(link);
        view.record.state.parties[view.side].has_opened()
            || node.get_pending_documents(link).any(|document| document.get_kind() == DocumentKind::Open)
    })
}

/// Returns whether this firm's opening with `number` is in the log or the outbox of trustline `id`.
pub fn has_own_opening(node: &Node, id: TrustlineId, number: String) -> bool {
    node.find_link(id).is_some_and(|link| {
        let key = DocumentKey { issuer: node.get_trustline(link).side, kind: DocumentKind::Open, number };
        node.find_document(link, &key).is_some() || node.find_pending_document(link, key.kind, &key.number).is_some()
    })
}

/// Returns whether this firm's side of trustline `id` is unopened, and its owner has withdrawn a document of it.
fn is_opening_withdrawn(node: &Node, id: TrustlineId) -> bool {
    !has_side_opened(node, id) && node.list_withdrawing_trustlines().contains(&id)
}

/// Fails if `invitation` has expired.
pub fn check_expiry(invitation: &Invitation) -> Result<(), InvitationError> {
    if read_wall_clock() < invitation.expires_at {
        return Ok(());
    }
    let expires_at = to_timestamp(invitation.expires_at);
    Err(InvitationError::Refused(format!("the invitation expired at {expires_at:.0}; ask for a new one")))
}

/// Returns the invitation with `proof` if it is open, or if `peer_key` has already used it.
fn find_redeemable(
    local_settings: &LocalSettings,
    peer_key: PublicKey,
    proof: Digest,
) -> Result<&InvitationRecord, InvitationError> {
    let record = local_settings.invitations.get(&get_invitation_id(proof)).filter(|record| {
        record.invited_terms.is_none()
            && record.invitation.get_proof() == proof
            && record.invitation.inviter_key != peer_key
    });
    let cause = match record.map(|record| (record, &record.state)) {
        Some((record, InvitationState::Open)) => return check_expiry(&record.invitation).map(|()| record),
        Some((record, InvitationState::Accepted(key))) if *key == peer_key => return Ok(record),
        Some((_, InvitationState::Accepted(_))) => "another firm has already used the invitation; ask for a new one",
        _ => REVOKED_REFUSAL,
    };
    Err(InvitationError::Refused(cause.into()))
}

/// Records that `invitation` has introduced `peer_key`. With `takes_code`, `trustline` gets its account code, unless
/// another trustline has taken that since.
fn mark_accepted(
    local_settings: &mut LocalSettings,
    invitation: &Invitation,
    trustline: TrustlineId,
    peer_key: PublicKey,
    takes_code: bool,
) {
    let record = local_settings.invitations.get_mut(&invitation.get_id());
    let Some(record) = record.filter(|record| record.get_peer_key().is_none()) else { return };
    record.state = InvitationState::Accepted(peer_key);
    if let Some(code) = record.account_code.clone().filter(|_| takes_code)
        && let Err(cause) = local_settings.set_account_code(trustline, Some(code))
    {
        tracing::warn!(%trustline, "the new trustline gets no account code: {cause}");
    }
}
