//! Invitations: how two firms that have never met open a trustline.
//!
//! The invited firm stores its acceptance, and shows the invitation's proof to the inviter, on a connection that either
//! of them dials. The inviter durably binds the invitation to that firm's key, and only then do both open their sides.
//! Each end finishes an interrupted acceptance by itself, and a finished one is refused.

mod acceptance;
mod precedence;
mod redemption;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentKind, Profile, Rejection, SetOffTerms, Setting, Side, Terms,
};
use sinbrook_protocol::node::SubmitError;
use sinbrook_protocol::{LinkId, Node, PublicKey, Time, TrustlineId};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::{
    Extension, Invitation, IssuedInvitation, LocalSettings, OmittedLimits, validate_label,
};

pub use self::precedence::Statement;
use crate::event_loop::EngineHandle;
use crate::profile::{find_own_set_off, list_pending_changes};
use crate::settings_store::SettingsStore;
use crate::transport::PeerTable;

/// How long an invitation is valid unless its maker says otherwise.
const DEFAULT_VALIDITY: Duration = Duration::from_hours(14 * 24);
/// How long an invitation stays in the list after it expires.
const RETENTION: Duration = Duration::from_hours(30 * 24);

/// The refusal of an invitation that its maker does not have. The invited firm recognizes it.
pub(crate) const REVOKED_REFUSAL: &str = "the invitation was revoked or replaced; ask for a new one";
const SUPERSEDED_REFUSAL: &str = "the trustline was closed or changed after the invitation was made; ask for a new one";

/// Why an invitation cannot be made or accepted.
#[derive(Debug, thiserror::Error)]
pub enum InvitationError {
    /// A field or the invitation string is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The invitation is unknown, used or expired.
    #[error("{0}")]
    Refused(String),
    /// This firm has opened a trustline with the invitation before.
    #[error(
        "this firm has already accepted the invitation, so nothing changed; to reopen the trustline, ask for a new one"
    )]
    Used,
    /// An open invitation with the account code may be for another firm.
    #[error(
        "account_code {account_code:?} belongs to an open invitation{}; revoke that first, or use another code",
        label.as_ref().map(|label| format!(" for {label:?}")).unwrap_or_default()
    )]
    CodeInUse {
        /// The code, as that invitation spells it.
        account_code: String,
        /// The label of that invitation.
        label: Option<String>,
    },
    /// Neither firm can dial the other.
    #[error("{0}")]
    Unreachable(String),
    /// The settings cannot be changed now.
    #[error(transparent)]
    LocalSettings(#[from] ConfigError),
}

/// What a firm chooses when it invites another.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The inviter's terms.
    pub terms: Terms,
    /// See [`IssuedInvitation::omitted_limits`].
    pub omitted_limits: OmittedLimits,
    /// See [`Extension::set_off`].
    pub set_off: SetOffTerms,
    /// The code that the trustline gets.
    pub account_code: Option<String>,
    /// A note of whom it is for.
    pub label: Option<String>,
    /// The client's identifier of its request, which a repeat has too.
    pub request_id: Option<String>,
    /// See [`Invitation::peer_address`].
    pub peer_address: Option<String>,
    /// The default is 14 days from now.
    pub expires_at: Option<Time>,
}

/// One node's part in invitations, as the inviter and as the invited firm.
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
    /// Adds an invitation to `local_settings` for each of `drafts`. One replaces an unused invitation with the same account
    /// code or request id, unless both make the same offer. It is refused if that one may be for another firm.
    pub fn issue_all(
        &self,
        local_settings: &mut LocalSettings,
        drafts: Vec<Draft>,
    ) -> Vec<Result<IssuedInvitation, InvitationError>> {
        // A new invitation follows every invitation and change, even if the clock was set back.
        let (now, last_change) = (read_wall_clock(), local_settings.superseded_invitations.values().max().copied());
        let times = local_settings.invitations.values().map(|issued| issued.created_at).chain(last_change);
        let times = times.chain(local_settings.acceptances.values().map(|acceptance| acceptance.last_created_at));
        let created_at = times.fold(now, |created_at, time| created_at.max(time.shift(1)));
        let connected_relays = self.peers.list_connected_relays();
        local_settings.revoked_offers.retain(|_, (_, expires_at)| now < *expires_at);
        local_settings.invitations.retain(|_, issued| now < issued.invitation.expires_at + RETENTION);
        let unused = local_settings.invitations.iter().filter(|(_, issued)| issued.accepted_by.is_none());
        let mut ids_by_code: BTreeMap<_, _> =
            unused.filter_map(|(id, issued)| Some((issued.get_code_key()?, id.clone()))).collect();
        let issue_invitation = |draft: Draft| {
            let has_default_expiry = draft.expires_at.is_none();
            let mut issued = self.build_invitation(draft, now, created_at)?;
            validate_issued(local_settings, &issued, now).map_err(InvitationError::Invalid)?;
            let code_owner =
                issued.get_code_key().and_then(|code| local_settings.invitations.get(ids_by_code.get(&code)?));
            let predecessor_ids = list_predecessor_ids(local_settings, code_owner, &issued, now)?;
            let predecessors =
                Vec::from_iter(predecessor_ids.iter().filter_map(|id| local_settings.invitations.remove(id)));
            let is_repeated = |predecessor: &IssuedInvitation| {
                let relays = predecessor.invitation.get_relays();
                let has_lost_relays = !relays.is_empty()
                    && !connected_relays.is_empty()
                    && !relays.iter().any(|relay| connected_relays.contains(relay));
                predecessor.is_open(now) && predecessor.is_repeated_by(&issued, has_default_expiry) && !has_lost_relays
            };
            if let Some(predecessor) = predecessors.into_iter().find(is_repeated) {
                // A repeat makes the offer again, so it follows the changes since.
                let is_superseded = Some(predecessor.created_at) <= last_change;
                let created_at = if is_superseded { created_at } else { predecessor.created_at };
                issued = match issued.request_id {
                    Some(_) => IssuedInvitation { created_at, invitation: predecessor.invitation, ..issued },
                    None => IssuedInvitation { created_at, omitted_limits: issued.omitted_limits, ..predecessor },
                };
            }
            let id = issued.invitation.get_id();
            ids_by_code.extend(issued.get_code_key().map(|code| (code, id.clone())));
            local_settings.invitations.insert(id, issued.clone());
            Ok(issued)
        };
        drafts.into_iter().map(issue_invitation).collect()
    }

    fn build_invitation(&self, draft: Draft, now: Time, created_at: Time) -> Result<IssuedInvitation, InvitationError> {
        let Draft { terms, omitted_limits, set_off, account_code, label, request_id, peer_address, expires_at } = draft;
        let relays = self.peers.watch_own_announcement().borrow().relays.clone();
        if self.profile.address.is_none() && relays.is_empty() && peer_address.is_none() {
            return Err(InvitationError::Unreachable(
                "this node accepts no inbound connections and has no relay, so give one of the invited firm's addresses \
                 as peer_address; if it has none, one of the two must open a port or trade with a firm that relays"
                    .into(),
            ));
        }
        let mut invitation = Invitation {
            inviter_key: self.own_key,
            // The rest of the profile reaches the peer in the log.
            profile: Profile { registration_number: None, postal_address: None, ..self.profile.clone() },
            terms,
            expires_at: expires_at.unwrap_or(now + DEFAULT_VALIDITY),
            peer_address,
            nonce: generate_random_bytes(),
            extension: Some(Extension { relays, set_off }),
        };
        invitation.mark_omitted_limits(omitted_limits);
        Ok(IssuedInvitation {
            invitation,
            created_at,
            account_code,
            label,
            request_id,
            accepted_by: None,
            omitted_limits,
            is_change_pending: false,
        })
    }

    /// Returns whether the log with `peer_key` has the document with which `issuer_key` took up `invitation`.
    pub(crate) async fn is_logged(&self, invitation: &Invitation, peer_key: PublicKey, issuer_key: PublicKey) -> bool {
        let (id, side) = (TrustlineId::from_keys(self.own_key, peer_key), Side::from_keys(self.own_key, peer_key));
        let issuer = if issuer_key == peer_key { side.get_opposite() } else { side };
        let key = DocumentKey { issuer, kind: DocumentKind::Open, number: invitation.get_document_number() };
        self.engine
            .read_uncommitted(move |node| node.find_link(id).and_then(|link| node.find_document(link, &key)).is_some())
            .await
    }

    /// Opens this firm's side, if `is_current` holds at that moment. A repeat changes nothing.
    async fn open_side(
        &self,
        opening: Opening,
        is_current: impl FnOnce(&LocalSettings) -> bool + Send + 'static,
    ) -> Result<(), InvitationError> {
        let Opening { peer_key, dial_address, invitation, terms, omitted_limits } = opening;
        let link = self.engine.update(move |node| node.add_trustline(peer_key, dial_address)).await;
        let (local_settings, profile) = (self.local_settings.clone(), self.profile.clone());
        let build_document = move |node: &Node| {
            // The inviter has put its default terms into the invitation, or has chosen others.
            let default = (invitation.inviter_key == peer_key).then(|| local_settings.get().default_set_off);
            let set_off = match find_own_set_off(node, link) {
                // The side keeps its restrictions, so none is copied from a log that may be an old one.
                Some(_) => SetOffTerms { delay_hours: find_pending_delay(node, link), ..SetOffTerms::default() },
                None => default.unwrap_or_default(),
            };
            let mut document = invitation.build_open_document(profile, terms, set_off);
            if let DocumentBody::Amend(settings) = &mut document.body {
                settings.retain(|setting| !omitted_limits.has_setting(setting));
            }
            // A repeat may have another profile or other terms.
            let pending = node.find_pending_document(link, DocumentKind::Open, &document.number);
            let document = pending.map_or(document, |pending| pending.document.clone());
            Vec::from_iter(is_current(&local_settings.get()).then_some(Ok((link, document))))
        };
        match self.engine.submit_with(build_document).await.pop() {
            None => Err(InvitationError::Refused(SUPERSEDED_REFUSAL.into())),
            Some(Ok(_) | Err(SubmitError::Rejected(Rejection::Conflict))) => Ok(()),
            Some(Err(error)) => Err(InvitationError::Invalid(error.to_string())),
        }
    }
}

/// How this firm opens its side with an invitation.
struct Opening {
    peer_key: PublicKey,
    dial_address: Option<String>,
    invitation: Invitation,
    terms: Terms,
    omitted_limits: OmittedLimits,
}

/// Returns the last `delay_hours` among the pending changes of `link`, or 0. The ledger keeps a longer saved delay.
fn find_pending_delay(node: &Node, link: LinkId) -> u16 {
    let settings = list_pending_changes(node, link).flat_map(Document::get_settings);
    settings.fold(0, |last_hours, setting| if let Setting::DelayHours(hours) = setting { hours } else { last_hours })
}

/// Returns the ids of the unused invitations that `issued` replaces or repeats. `code_owner` has its account code.
fn list_predecessor_ids(
    local_settings: &LocalSettings,
    code_owner: Option<&IssuedInvitation>,
    issued: &IssuedInvitation,
    now: Time,
) -> Result<Vec<String>, InvitationError> {
    if let Some(owner) = code_owner.filter(|owner| owner.is_open(now) && owner.may_have_other_recipient(issued)) {
        let account_code = owner.account_code.clone().unwrap_or_default();
        return Err(InvitationError::CodeInUse { account_code, label: owner.label.clone() });
    }
    let is_same_request =
        |other: &&IssuedInvitation| other.accepted_by.is_none() && other.request_id == issued.request_id;
    let original = issued.request_id.as_ref().and_then(|_| local_settings.invitations.values().find(is_same_request));
    Ok(code_owner.into_iter().chain(original).map(|other| other.invitation.get_id()).collect())
}

fn validate_issued(local_settings: &LocalSettings, issued: &IssuedInvitation, now: Time) -> Result<(), String> {
    if issued.invitation.expires_at <= now {
        return Err(format!("expires_at {} is in the past", to_timestamp(issued.invitation.expires_at)));
    }
    issued.label.iter().try_for_each(|label| validate_label("label", label))?;
    issued.request_id.iter().try_for_each(|id| validate_label("request_id", id))?;
    issued.account_code.iter().try_for_each(|code| local_settings.check_account_code(code, None))?;
    issued.account_code.iter().try_for_each(|code| local_settings.check_waiting_code(code, |_| false))?;
    issued.invitation.validate()
}

fn check_expiry(invitation: &Invitation) -> Result<(), InvitationError> {
    if read_wall_clock() < invitation.expires_at {
        return Ok(());
    }
    let expires_at = to_timestamp(invitation.expires_at);
    Err(InvitationError::Refused(format!("the invitation expired at {expires_at:.0}; ask for a new one")))
}

/// A code that another trustline has taken since the invitation stays with that trustline.
fn assign_account_code(local_settings: &mut LocalSettings, trustline: TrustlineId, account_code: Option<String>) {
    if let Some(Err(cause)) = account_code.map(|code| local_settings.set_account_code(trustline, Some(code))) {
        tracing::warn!(%trustline, "the new trustline gets no account code: {cause}");
    }
}
