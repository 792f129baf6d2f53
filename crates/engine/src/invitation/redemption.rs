//! The inviter's part of an acceptance.

use std::collections::BTreeSet;

use sinbrook_protocol::{Digest, PublicKey, TrustlineId};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::{IssuedInvitation, LocalSettings, get_invitation_id};

use super::{
    InvitationError, Invitations, Opening, REVOKED_REFUSAL, SUPERSEDED_REFUSAL, assign_account_code, check_expiry,
};
use crate::profile::find_own_set_off;

impl Invitations {
    /// As the inviter, binds the invitation with `proof` to `peer_key`, and opens this side.
    pub(crate) async fn redeem_invitation(&self, peer_key: PublicKey, proof: Digest) -> Result<(), InvitationError> {
        let (trustline, has_opened) =
            (TrustlineId::from_keys(self.own_key, peer_key), self.has_side_opened(peer_key).await);
        // An unknown caller is refused before it costs a copy of the local settings.
        let id = find_redeemable(&self.local_settings.get(), peer_key, proof, has_opened)?.invitation.get_id();
        let bind_invitation = move |local_settings: &mut LocalSettings| {
            let mut issued = find_redeemable(local_settings, peer_key, proof, has_opened)?.clone();
            if issued.accepted_by.replace(peer_key).is_none() {
                let has_code = local_settings.account_codes.contains_key(&trustline);
                assign_account_code(local_settings, trustline, issued.account_code.clone().filter(|_| !has_code));
                local_settings.supersede_existing_invitations(trustline, issued.created_at.shift(-1));
                local_settings
                    .acceptances
                    .retain(|key, other| *key != peer_key || issued.created_at <= other.last_created_at);
                issued.is_change_pending = has_opened;
                local_settings.invitations.insert(id, issued.clone());
            }
            Ok::<_, InvitationError>(issued)
        };
        let issued = self.local_settings.update(bind_invitation).await?;
        if has_opened && !issued.is_change_pending {
            return Ok(());
        }
        self.apply_invitation(issued, peer_key).await
    }

    /// As the inviter, applies the redeemed invitations that a crash or a lost ledger left without effect, except on
    /// `withdrawn_trustlines`, where the owner may have withdrawn the opening.
    pub(crate) async fn reopen_accepted(&self, withdrawn_trustlines: &BTreeSet<TrustlineId>) {
        let local_settings = self.local_settings.get();
        for issued in local_settings.invitations.values() {
            let Some(peer_key) = issued.accepted_by.filter(|&key| !local_settings.is_superseded(issued, key)) else {
                continue;
            };
            let may_be_withdrawn = withdrawn_trustlines.contains(&TrustlineId::from_keys(self.own_key, peer_key));
            if (issued.is_change_pending || !(may_be_withdrawn || self.has_side_opened(peer_key).await))
                && let Err(error) = self.apply_invitation(issued.clone(), peer_key).await
            {
                tracing::warn!(%peer_key, "cannot open the trustline of an accepted invitation: {error}");
            }
        }
    }

    async fn apply_invitation(&self, issued: IssuedInvitation, peer_key: PublicKey) -> Result<(), InvitationError> {
        let IssuedInvitation { invitation, omitted_limits, is_change_pending, .. } = issued.clone();
        let (id, dial_address, terms) = (invitation.get_id(), invitation.peer_address.clone(), invitation.terms);
        let opening = Opening { peer_key, dial_address, invitation, terms, omitted_limits };
        self.open_side(opening, move |local_settings| !local_settings.is_superseded(&issued, peer_key)).await?;
        let finish = move |local_settings: &mut LocalSettings| {
            local_settings.invitations.entry(id).and_modify(|issued| issued.is_change_pending = false);
            Ok::<_, ConfigError>(())
        };
        // The side has changed, so the invited firm must not get a refusal. The next start only repeats the document.
        if is_change_pending && let Err(error) = self.local_settings.update(finish).await {
            tracing::warn!("cannot record that an invitation is applied: {error}");
        }
        Ok(())
    }

    /// Returns whether this firm's side with `peer_key` has opened, or has a pending opening.
    async fn has_side_opened(&self, peer_key: PublicKey) -> bool {
        let id = TrustlineId::from_keys(self.own_key, peer_key);
        self.engine
            .read_uncommitted(move |node| node.find_link(id).and_then(|link| find_own_set_off(node, link)).is_some())
            .await
    }
}

/// Returns the invitation with `proof` if it is open, or if `peer_key` has already used it. `has_opened` means that
/// this firm has a side of a trustline with `peer_key`.
fn find_redeemable(
    local_settings: &LocalSettings,
    peer_key: PublicKey,
    proof: Digest,
    has_opened: bool,
) -> Result<&IssuedInvitation, InvitationError> {
    let issued = local_settings.invitations.get(&get_invitation_id(proof));
    // Format 1 did not record whether a closure or a change came after the invitation.
    let is_superseded = |issued: &IssuedInvitation| {
        local_settings.is_superseded(issued, peer_key) || (has_opened && issued.invitation.extension.is_none())
    };
    let cause = match issued
        .filter(|issued| issued.invitation.get_proof() == proof && issued.invitation.inviter_key != peer_key)
    {
        Some(issued) if issued.accepted_by == Some(peer_key) => return Ok(issued),
        Some(issued) if issued.accepted_by.is_some() => {
            "another firm has already used the invitation; ask for a new one"
        }
        Some(issued) if is_superseded(issued) => SUPERSEDED_REFUSAL,
        Some(issued) => return check_expiry(&issued.invitation).map(|()| issued),
        None => REVOKED_REFUSAL,
    };
    Err(InvitationError::Refused(cause.into()))
}
