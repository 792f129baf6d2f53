//! Invitations: how two firms that have never met open a trustline.
//!
//! The invited firm shows the invitation's proof to the inviter, on a connection that either of them dials. The inviter
//! durably binds the invitation to that firm's key, and only then do both open their sides. Every step may be repeated.

mod text;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::node::SubmitError;
use sinbrook_protocol::trustline::{Profile, Rejection, Terms};
use sinbrook_protocol::{Digest, Node, PublicKey, Time, TrustlineId};
pub use text::Invitation;

use crate::calendar::{read_wall_clock, to_timestamp};
use crate::config::ConfigError;
use crate::contacts::{ContactBook, Contacts, validate_label};
use crate::engine::EngineHandle;
use crate::random::generate_random_bytes;

/// How long an invitation is valid unless its maker says otherwise.
const DEFAULT_VALIDITY: Duration = Duration::from_hours(14 * 24);
/// How long an invitation stays in the list after it expires.
const RETENTION: Duration = Duration::from_hours(30 * 24);

/// Why an invitation cannot be made or accepted.
#[derive(Debug, thiserror::Error)]
pub enum InvitationError {
    /// A field or the invitation string is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The invitation is unknown, used or expired.
    #[error("{0}")]
    Refused(String),
    /// Neither firm can dial the other.
    #[error("{0}")]
    Unreachable(String),
    /// `contacts.json` cannot be written.
    #[error(transparent)]
    Contacts(#[from] ConfigError),
}

/// What a firm chooses when it invites another.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The inviter's terms.
    pub terms: Terms,
    /// The code that the trustline gets.
    pub account_code: Option<String>,
    /// A note of whom it is for.
    pub label: Option<String>,
    /// See [`Invitation::peer_address`].
    pub peer_address: Option<String>,
    /// The default is 14 days from now.
    pub expires_at: Option<Time>,
}

/// An invitation as its maker keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedInvitation {
    /// What the invited firm sees.
    pub invitation: Invitation,
    /// When it was made.
    pub created_at: Time,
    /// See [`Draft::account_code`].
    pub account_code: Option<String>,
    /// See [`Draft::label`].
    pub label: Option<String>,
    /// The firm that used it.
    pub accepted_by: Option<PublicKey>,
}

impl IssuedInvitation {
    /// Returns whether it can be accepted at `now`.
    pub fn is_open(&self, now: Time) -> bool {
        self.accepted_by.is_none() && now < self.invitation.expires_at
    }

    /// Returns the account code in the form in which codes are compared.
    fn get_code_key(&self) -> Option<String> {
        self.account_code.as_deref().map(str::to_ascii_lowercase)
    }

    /// Returns whether it is open and makes the same offer as `other`, whose default expiry does not count.
    fn is_repeated_by(&self, other: &Self, has_default_expiry: bool) -> bool {
        let expires_at = if has_default_expiry { self.invitation.expires_at } else { other.invitation.expires_at };
        let repeat = Invitation { nonce: self.invitation.nonce, expires_at, ..other.invitation.clone() };
        self.is_open(other.created_at) && self.invitation == repeat
    }
}

/// A firm's answer to an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The invitation.
    pub invitation: Invitation,
    /// The invited firm's terms.
    pub terms: Terms,
    /// The code that the trustline gets at the invited firm.
    pub account_code: Option<String>,
}

/// One node's part in invitations, as the inviter and as the invited firm.
#[derive(Clone)]
pub struct Invitations {
    /// The node's identity.
    pub own_key: PublicKey,
    /// The node's name, currency and address.
    pub profile: Profile,
    /// Where invitations are kept.
    pub contacts: Arc<ContactBook>,
    /// Where trustlines are opened.
    pub engine: EngineHandle,
}

impl Invitations {
    /// Adds an invitation to `contacts` for each of `drafts`. One replaces an unused invitation with the same account
    /// code, unless both make the same offer.
    pub fn issue_all(
        &self,
        contacts: &mut Contacts,
        drafts: Vec<Draft>,
    ) -> Vec<Result<IssuedInvitation, InvitationError>> {
        let now = read_wall_clock();
        contacts.invitations.retain(|_, issued| now < issued.invitation.expires_at + RETENTION);
        let unused = contacts.invitations.iter().filter(|(_, issued)| issued.accepted_by.is_none());
        let mut ids_by_code: BTreeMap<_, _> =
            unused.filter_map(|(id, issued)| Some((issued.get_code_key()?, id.clone()))).collect();
        let issue_invitation = |draft: Draft| {
            let has_default_expiry = draft.expires_at.is_none();
            let mut issued = self.build_invitation(draft, now)?;
            validate_issued(contacts, &issued).map_err(InvitationError::Invalid)?;
            let predecessor =
                issued.get_code_key().and_then(|code| contacts.invitations.remove(ids_by_code.get(&code)?));
            if let Some(predecessor) =
                predecessor.filter(|predecessor| predecessor.is_repeated_by(&issued, has_default_expiry))
            {
                issued = predecessor;
            }
            let id = issued.invitation.get_id();
            ids_by_code.extend(issued.get_code_key().map(|code| (code, id.clone())));
            contacts.invitations.insert(id, issued.clone());
            Ok(issued)
        };
        drafts.into_iter().map(issue_invitation).collect()
    }

    fn build_invitation(&self, draft: Draft, created_at: Time) -> Result<IssuedInvitation, InvitationError> {
        let Draft { terms, account_code, label, peer_address, expires_at } = draft;
        if self.profile.address.is_none() && peer_address.is_none() {
            return Err(InvitationError::Unreachable(
                "this node accepts no inbound connections, so give the invited firm's host:port as peer_address; \
                 if that firm accepts none either, one of the two must open a port"
                    .into(),
            ));
        }
        let invitation = Invitation {
            inviter_key: self.own_key,
            profile: self.profile.clone(),
            terms,
            expires_at: expires_at.unwrap_or(created_at + DEFAULT_VALIDITY),
            peer_address,
            nonce: generate_random_bytes(),
        };
        Ok(IssuedInvitation { invitation, created_at, account_code, label, accepted_by: None })
    }

    /// As the inviter, binds the invitation with `proof` to `peer_key`, and opens this side.
    pub(crate) async fn redeem_invitation(&self, peer_key: PublicKey, proof: Digest) -> Result<(), InvitationError> {
        // A stranger is refused before it costs a copy of the contacts.
        let id = find_redeemable(&self.contacts.get(), peer_key, proof)?.invitation.get_id();
        let trustline = TrustlineId::from_keys(self.own_key, peer_key);
        let bind_invitation = move |contacts: &mut Contacts| {
            let mut issued = find_redeemable(contacts, peer_key, proof)?.clone();
            if issued.accepted_by.replace(peer_key).is_none() {
                assign_account_code(contacts, trustline, issued.account_code.clone());
                contacts.invitations.insert(id, issued.clone());
            }
            Ok::<_, InvitationError>(issued.invitation)
        };
        let invitation = self.contacts.update(bind_invitation).await?;
        self.open_side(peer_key, invitation.peer_address.clone(), &invitation, invitation.terms).await
    }

    /// As the inviter, opens the sides of redeemed invitations that a crash or a lost ledger left unopened.
    pub(crate) async fn reopen_accepted(&self) -> Result<(), InvitationError> {
        for IssuedInvitation { invitation, accepted_by, .. } in self.contacts.get().invitations.values() {
            let Some(peer_key) = *accepted_by else { continue };
            let id = TrustlineId::from_keys(self.own_key, peer_key);
            let has_opened = move |node: &Node| {
                let trustline = node.find_link(id).map(|link| node.get_trustline(link));
                trustline.is_some_and(|view| view.record.state.parties[view.side].has_opened())
            };
            if !self.engine.look_up(has_opened).await {
                self.open_side(peer_key, invitation.peer_address.clone(), invitation, invitation.terms).await?;
            }
        }
        Ok(())
    }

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
        check_expiry(invitation)
    }

    /// As the invited firm, checks the invitation and this firm's own choices.
    pub fn check_acceptance(&self, acceptance: &Acceptance) -> Result<(), InvitationError> {
        let Acceptance { invitation, terms, account_code } = acceptance;
        self.check_invitation(invitation)?;
        let document = invitation.build_open_document(self.profile.clone(), *terms);
        document.validate().map_err(|rejection| InvitationError::Invalid(rejection.to_string()))?;
        let owner = Some(TrustlineId::from_keys(self.own_key, invitation.inviter_key));
        let check_code = |code: &String| self.contacts.get().check_account_code(code, owner);
        account_code.iter().try_for_each(check_code).map_err(InvitationError::Invalid)
    }

    /// As the invited firm, keeps `acceptance` until the inviter dials.
    pub async fn store_acceptance(&self, acceptance: Acceptance) -> Result<(), InvitationError> {
        let store = move |contacts: &mut Contacts| {
            contacts.acceptances.retain(|_, other| check_expiry(&other.invitation).is_ok());
            contacts.acceptances.insert(acceptance.invitation.inviter_key, acceptance);
            Ok(())
        };
        self.contacts.update(store).await
    }

    /// As the invited firm, opens this side after the inviter has redeemed the invitation.
    pub async fn complete_acceptance(&self, acceptance: Acceptance) -> Result<(), InvitationError> {
        let Acceptance { invitation, terms, account_code } = acceptance;
        self.open_side(invitation.inviter_key, invitation.profile.address.clone(), &invitation, terms).await?;
        let trustline = TrustlineId::from_keys(self.own_key, invitation.inviter_key);
        let finish = move |contacts: &mut Contacts| {
            assign_account_code(contacts, trustline, account_code);
            contacts.acceptances.remove(&invitation.inviter_key);
            Ok(())
        };
        self.contacts.update(finish).await
    }

    async fn open_side(
        &self,
        peer_key: PublicKey,
        dial_address: Option<String>,
        invitation: &Invitation,
        terms: Terms,
    ) -> Result<(), InvitationError> {
        let link = self.engine.update(move |node| node.add_trustline(peer_key, dial_address)).await;
        match self.engine.submit_document(link, invitation.build_open_document(self.profile.clone(), terms)).await {
            // A conflict means that this invitation has opened the side before, with another profile or other terms.
            Ok(_) | Err(SubmitError::Rejected(Rejection::Conflict)) => Ok(()),
            Err(error) => Err(InvitationError::Invalid(error.to_string())),
        }
    }
}

fn validate_issued(contacts: &Contacts, issued: &IssuedInvitation) -> Result<(), String> {
    if issued.invitation.expires_at <= issued.created_at {
        return Err(format!("expires_at {} is in the past", to_timestamp(issued.invitation.expires_at)));
    }
    issued.label.iter().try_for_each(|label| validate_label("label", label))?;
    issued.account_code.iter().try_for_each(|code| contacts.check_account_code(code, None))?;
    issued.invitation.validate()
}

fn check_expiry(invitation: &Invitation) -> Result<(), InvitationError> {
    if read_wall_clock() < invitation.expires_at {
        return Ok(());
    }
    let expires_at = to_timestamp(invitation.expires_at);
    Err(InvitationError::Refused(format!("the invitation expired at {expires_at:.0}; ask for a new one")))
}

/// Returns the invitation with `proof` if it is open, or if `peer_key` has already used it.
fn find_redeemable(
    contacts: &Contacts,
    peer_key: PublicKey,
    proof: Digest,
) -> Result<&IssuedInvitation, InvitationError> {
    let issued = contacts.invitations.get(&text::get_invitation_id(proof));
    let cause = match issued
        .filter(|issued| issued.invitation.get_proof() == proof && issued.invitation.inviter_key != peer_key)
    {
        Some(issued) if issued.accepted_by == Some(peer_key) => return Ok(issued),
        Some(issued) if issued.accepted_by.is_none() => return check_expiry(&issued.invitation).map(|()| issued),
        Some(_) => "another firm has already used the invitation",
        None => "the invitation was revoked or replaced",
    };
    Err(InvitationError::Refused(format!("{cause}; ask for a new one")))
}

/// A code that another trustline has taken since the invitation stays with that trustline.
fn assign_account_code(contacts: &mut Contacts, trustline: TrustlineId, account_code: Option<String>) {
    if let Some(Err(cause)) = account_code.map(|code| contacts.set_account_code(trustline, Some(code))) {
        tracing::warn!(%trustline, "the new trustline gets no account code: {cause}");
    }
}
