//! The invited firm's part of an invitation.

use std::collections::BTreeMap;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::ledger::{Profile, SetOffTerms, Terms};
use sinbrook_protocol::{Amount, LinkId, Node, Time, TrustlineId};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::{Acceptance, Invitation, LocalSettings};

use super::{
    InvitationError, Invitations, Opening, REVOKED_REFUSAL, SUPERSEDED_REFUSAL, assign_account_code, check_expiry,
};
use crate::profile::{find_own_set_off, list_pending_changes};

impl Invitations {
    /// As the invited firm, checks what can be checked without the inviter.
    pub fn check_invitation(&self, invitation: &Invitation) -> Result<(), InvitationError> {
        let Profile { name, currency, .. } = &invitation.profile;
        if invitation.inviter_key == self.own_key {
            return Err(InvitationError::Invalid("this node made the invitation; send it to the other firm".into()));
        }
        if *currency != self.profile.currency {
            let message = format!("{name} uses {currency}, but this node uses {}", self.profile.currency);
            return Err(InvitationError::Invalid(message));
        }
        if self.local_settings.get().used_invitations.contains_key(&invitation.get_id()) {
            return Err(InvitationError::Used);
        }
        if self.local_settings.get().refused_invitations.contains_key(&invitation.get_id()) {
            return Err(InvitationError::Refused(format!("{name} refused: {REVOKED_REFUSAL}")));
        }
        check_expiry(invitation)
    }

    /// As the invited firm, returns the set-off terms that apply once `invitation` is accepted.
    pub async fn predict_set_off(&self, invitation: &Invitation) -> SetOffTerms {
        let (id, local_settings) =
            (TrustlineId::from_keys(self.own_key, invitation.inviter_key), self.local_settings.get());
        let read_terms = move |node: &Node| {
            let Some(link) = node.find_link(id) else { return local_settings.default_set_off };
            let view = node.get_trustline(link);
            let peer_terms = view.record.state.parties[view.side.get_opposite()].set_off;
            find_own_set_off(node, link).unwrap_or(local_settings.default_set_off).intersect_terms(peer_terms)
        };
        self.engine.read(read_terms).await.intersect_terms(invitation.get_set_off_terms())
    }

    /// As the invited firm, returns the limits that a preview of `invitation` shows: those that mirror its own, and the
    /// daily approval limit of an existing side.
    ///
    /// A limit that the inviter has omitted is that of the existing side, if the log is complete. A client may send
    /// these values back, so an old disk must not supply them.
    pub async fn predict_terms(&self, invitation: &Invitation) -> Terms {
        let id = TrustlineId::from_keys(self.own_key, invitation.inviter_key);
        let read_terms =
            move |node: &Node| node.find_link(id).map(|link| (read_own_terms(node, link), node.is_log_complete(link)));
        let (own, is_complete) = self.engine.read(read_terms).await.unwrap_or_default();
        let (offered, omitted) = (invitation.terms, invitation.get_omitted_limits());
        let choose_limit =
            |offered, is_omitted, own| if is_omitted && is_complete && offered == Amount::ZERO { own } else { offered };
        Terms {
            granted_limit: choose_limit(offered.accepted_limit, omitted.accepted_limit, own.granted_limit),
            accepted_limit: choose_limit(offered.granted_limit, omitted.granted_limit, own.accepted_limit),
            daily_approval_limit: own.daily_approval_limit,
        }
    }

    /// As the invited firm, checks the invitation and this firm's own choices.
    async fn check_acceptance(&self, acceptance: &Acceptance) -> Result<(), InvitationError> {
        let Acceptance { invitation, terms, .. } = acceptance;
        self.check_invitation(invitation)?;
        if !has_acceptance(&self.local_settings.get(), invitation)
            && self.is_logged(invitation, invitation.inviter_key, self.own_key).await
        {
            return Err(InvitationError::Used);
        }
        let document =
            invitation.build_open_document(self.profile.clone(), *terms, self.local_settings.get().default_set_off);
        document.validate().map_err(|rejection| InvitationError::Invalid(rejection.to_string()))
    }

    /// As the invited firm, checks `acceptance`, and keeps it until the inviter has answered. Returns the one that it
    /// replaces.
    pub(crate) async fn store_acceptance(&self, acceptance: Acceptance) -> Result<Option<Acceptance>, InvitationError> {
        self.check_acceptance(&acceptance).await?;
        let own_key = self.own_key;
        let store = move |local_settings: &mut LocalSettings| {
            let owner = TrustlineId::from_keys(own_key, acceptance.invitation.inviter_key);
            if let Some(code) = &acceptance.account_code {
                local_settings.check_account_code(code, Some(owner)).map_err(InvitationError::Invalid)?;
                local_settings.check_promised_code(code, own_key, owner).map_err(InvitationError::Invalid)?;
            }
            local_settings.acceptances.retain(|_, other| check_expiry(&other.invitation).is_ok());
            let last_created_at = local_settings.invitations.values().map(|issued| issued.created_at).max();
            let acceptance = Acceptance { last_created_at: last_created_at.unwrap_or_default(), ..acceptance };
            Ok(local_settings.acceptances.insert(acceptance.invitation.inviter_key, acceptance))
        };
        self.local_settings.update(store).await
    }

    /// As the invited firm, replaces the acceptance of `invitation`, which has had no effect, by the `previous` one.
    /// `is_revoked` keeps that refusal for a repeated request, which could not reach the inviter.
    pub(crate) async fn discard_acceptance(
        &self,
        invitation: Invitation,
        previous: Option<Acceptance>,
        is_revoked: bool,
    ) -> Result<(), ConfigError> {
        let discard = move |local_settings: &mut LocalSettings| {
            if has_acceptance(local_settings, &invitation) {
                local_settings.acceptances.remove(&invitation.inviter_key);
                let previous = previous.filter(|previous| previous.invitation != invitation);
                local_settings.acceptances.extend(previous.map(|previous| (invitation.inviter_key, previous)));
            }
            if is_revoked {
                record_expiry(&mut local_settings.refused_invitations, &invitation);
            }
            Ok(())
        };
        self.local_settings.update(discard).await
    }

    /// As the invited firm, opens this side after the inviter has redeemed `invitation`. `dial_address` is the address
    /// at which this node reached the inviter. Concurrent calls have the effect of one.
    pub(crate) async fn complete_acceptance(
        &self,
        invitation: &Invitation,
        dial_address: Option<String>,
    ) -> Result<(), InvitationError> {
        let result = self.apply_acceptance(invitation.clone(), dial_address).await;
        if self.local_settings.get().used_invitations.contains_key(&invitation.get_id()) { Ok(()) } else { result }
    }

    async fn apply_acceptance(&self, invitation: Invitation, address: Option<String>) -> Result<(), InvitationError> {
        let peer_key = invitation.inviter_key;
        let (trustline, accepted) = (TrustlineId::from_keys(self.own_key, peer_key), invitation.clone());
        let supersede = move |local_settings: &mut LocalSettings| {
            let acceptance =
                local_settings.acceptances.get(&peer_key).filter(|other| other.invitation == accepted).cloned();
            let acceptance = acceptance.ok_or_else(|| InvitationError::Refused(SUPERSEDED_REFUSAL.into()))?;
            local_settings.supersede_existing_invitations(trustline, acceptance.last_created_at);
            Ok::<_, InvitationError>(acceptance)
        };
        let Acceptance { invitation: accepted, terms, omitted_limits, account_code, .. } =
            self.local_settings.update(supersede).await?;
        self.peers.set_invitation_relays(peer_key, invitation.get_relays());
        // The address in the invitation is untested, so it replaces no stored one.
        let has_address = move |node: &Node| {
            node.find_link(trustline).is_some_and(|link| node.get_trustline(link).record.dial_address.is_some())
        };
        let has_address = self.engine.read_uncommitted(has_address).await;
        let dial_address = address.or(invitation.profile.address.clone().filter(|_| !has_address));
        let opening = Opening { peer_key, dial_address, invitation: invitation.clone(), terms, omitted_limits };
        self.open_side(opening, move |local_settings| has_acceptance(local_settings, &accepted)).await?;
        let finish = move |local_settings: &mut LocalSettings| {
            // The owner may have set another code meanwhile.
            let account_code = match local_settings.acceptances.get(&peer_key) {
                Some(waiting) => waiting.account_code.clone(),
                None => account_code.filter(|_| !local_settings.account_codes.contains_key(&trustline)),
            };
            assign_account_code(local_settings, trustline, account_code);
            local_settings.acceptances.retain(|_, other| other.invitation != invitation);
            record_expiry(&mut local_settings.used_invitations, &invitation);
            Ok(())
        };
        self.local_settings.update(finish).await
    }
}

/// Returns this firm's limits on `link` after its pending changes.
fn read_own_terms(node: &Node, link: LinkId) -> Terms {
    let view = node.get_trustline(link);
    let mut party = view.record.state.parties[view.side].clone();
    let settings = list_pending_changes(node, link).flat_map(|document| document.get_settings());
    settings.for_each(|setting| party.apply_setting(setting, Time::default()));
    party.terms
}

fn has_acceptance(local_settings: &LocalSettings, invitation: &Invitation) -> bool {
    local_settings
        .acceptances
        .get(&invitation.inviter_key)
        .is_some_and(|acceptance| acceptance.invitation == *invitation)
}

/// Adds `invitation` to `expiries`, and removes the expired ones.
fn record_expiry(expiries: &mut BTreeMap<String, Time>, invitation: &Invitation) {
    let now = read_wall_clock();
    expiries.retain(|_, expires_at| now < *expires_at);
    expiries.insert(invitation.get_id(), invitation.expires_at);
}
