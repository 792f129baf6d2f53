//! Makes and revokes this firm's invitations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::Deserialize;
use sinbrook_client::api::SetOffChange;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_formats::table::fold_case;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{Profile, Terms};
use sinbrook_protocol::{Amount, Signer, Time};
use sinbrook_store::local_settings::{
    Extension, Invitation, InvitationRecord, InvitationState, LocalSettings, validate_label,
};
use utoipa::ToSchema;

use crate::{ErrorCode, Service, ServiceError};

/// How long an invitation is valid unless its maker says otherwise.
const DEFAULT_VALIDITY: Duration = Duration::from_hours(14 * 24);
/// How long an invitation stays in the list after it expires.
const RETENTION: Duration = Duration::from_hours(30 * 24);

/// The inviter's side of a future trustline.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    /// The most that the invited firm may owe this firm. The default is zero.
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the invited firm. The default is zero.
    pub accepted_limit: Option<Amount>,
    /// The sum of its invoices that is approved automatically per day. The default is `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
    /// The set-off terms that both firms accept. An omitted field is that of `default_set_off`.
    pub set_off: Option<SetOffChange>,
    /// The code that the trustline gets. The invitation replaces an unused one with the same code. If that is open,
    /// and has another `label` or lacks this request's `request_id`, the request is refused.
    pub account_code: Option<String>,
    /// A note of whom it is for, which the invited firm does not see.
    pub label: Option<String>,
    /// A unique text of up to 200 bytes. A repeat with it returns the same invitation while that is unused, or replaces
    /// it if the terms differ.
    pub request_id: Option<String>,
    /// One of the invited firm's addresses, which this node dials. It is required if this node has no address.
    pub peer_address: Option<String>,
    /// The default is 14 days from now.
    pub expires_at: Option<Timestamp>,
}

impl Service {
    /// Makes one invitation for each of `requests` in a single write, and starts to offer them.
    pub(crate) async fn issue_invitations(
        self: &Arc<Self>,
        requests: Vec<InvitationRequest>,
    ) -> Result<Vec<Result<InvitationRecord, ServiceError>>, ServiceError> {
        let service = self.clone();
        let add_all =
            move |settings: &mut LocalSettings| Ok::<_, ServiceError>(service.add_invitations(settings, requests));
        let results = self.local_settings.update(add_all).await?;
        results.iter().flatten().for_each(|record| self.endpoint.start_attempts(record));
        // A lost disk must not bring back the invitations that these replace.
        self.engine.store_decisions().await;
        Ok(results)
    }

    /// Revokes this firm's unused invitation `id`, or forgets its waiting or refused acceptance of that invitation.
    pub async fn revoke_invitation(&self, id: String) -> Result<(), ServiceError> {
        let guard = self.endpoint.lock_acceptance(id.clone()).await;
        // A crash may have separated the opening from the end of its acceptance.
        let has_opening = match self.local_settings.get().invitations.get(&id) {
            Some(record) => self.endpoint.invitations.has_opening(&record.invitation).await,
            None => false,
        };
        let revoke = move |local_settings: &mut LocalSettings| {
            let record =
                local_settings.invitations.remove(&id).filter(|record| record.state != InvitationState::Revoked);
            let record = record.ok_or_else(|| ServiceError::not_found(format!("there is no invitation {id:?}")))?;
            if has_opening || record.get_peer_key().is_some() {
                let message = format!("invitation {id} has been accepted; close its trustline instead");
                return Err(ServiceError::new(ErrorCode::Conflict, message));
            }
            if record.state == InvitationState::Open && record.invitation.peer_address.is_some() {
                local_settings.invitations.insert(id, InvitationRecord { state: InvitationState::Revoked, ..record });
            }
            Ok(())
        };
        self.local_settings.update(revoke).await?;
        drop(guard);
        self.engine.store_decisions().await;
        Ok(())
    }

    /// Adds an invitation to `local_settings` for each of `requests`. One replaces an unused invitation with the same
    /// account code or request id, unless both make the same offer. It is refused if that one may be for another firm.
    pub(crate) fn add_invitations(
        &self,
        local_settings: &mut LocalSettings,
        requests: Vec<InvitationRequest>,
    ) -> Vec<Result<InvitationRecord, ServiceError>> {
        let (now, connected_relays) = (read_wall_clock(), self.endpoint.peers.list_connected_relays());
        remove_expired_records(local_settings, now);
        let unused = local_settings
            .invitations
            .iter()
            .filter(|(_, record)| record.state == InvitationState::Open || record.is_pending(now));
        let mut ids_by_code: BTreeMap<_, _> =
            unused.filter_map(|(id, record)| Some((record.get_code_key()?, id.clone()))).collect();
        let add_invitation = |request: InvitationRequest| {
            let has_default_expiry = request.expires_at.is_none();
            let mut record = self.build_invitation(local_settings, request, now)?;
            let code_owner =
                record.get_code_key().and_then(|code| local_settings.invitations.get(ids_by_code.get(&code)?));
            if let Some(owner) =
                code_owner.filter(|owner| owner.is_pending(now) && may_be_for_other_firm(owner, &record))
            {
                return Err(ServiceError::new(ErrorCode::Conflict, describe_promised_code(owner)));
            }
            let is_same_request = |other: &&InvitationRecord| {
                other.state == InvitationState::Open && other.request_id == record.request_id
            };
            let original =
                record.request_id.as_ref().and_then(|_| local_settings.invitations.values().find(is_same_request));
            let ids = Vec::from_iter(code_owner.into_iter().chain(original).map(|other| other.invitation.get_id()));
            let predecessors = Vec::from_iter(ids.iter().filter_map(|id| local_settings.invitations.remove(id)));
            let is_repeated = |predecessor: &InvitationRecord| {
                let relays = predecessor.invitation.get_relays();
                let has_lost_relays = !relays.is_empty()
                    && !connected_relays.is_empty()
                    && !relays.iter().any(|relay| connected_relays.contains(relay));
                predecessor.is_pending(now)
                    && !has_lost_relays
                    && is_same_offer(&predecessor.invitation, &record.invitation, has_default_expiry)
            };
            if let Some(predecessor) = predecessors.into_iter().find(is_repeated) {
                record = match record.request_id {
                    Some(_) => InvitationRecord {
                        invitation: predecessor.invitation,
                        created_at: predecessor.created_at,
                        ..record
                    },
                    None => predecessor,
                };
            }
            let id = record.invitation.get_id();
            ids_by_code.extend(record.get_code_key().map(|code| (code, id.clone())));
            local_settings.invitations.insert(id, record.clone());
            Ok(record)
        };
        requests.into_iter().map(add_invitation).collect()
    }

    fn build_invitation(
        &self,
        local_settings: &LocalSettings,
        request: InvitationRequest,
        now: Time,
    ) -> Result<InvitationRecord, ServiceError> {
        let InvitationRequest { account_code, label, request_id, peer_address, daily_approval_limit, .. } = request;
        // The rest of the profile reaches the peer in the log.
        let profile = Profile { registration_number: None, postal_address: None, ..self.config.get_profile() };
        let relays = self.endpoint.peers.watch_own_announcement().borrow().relays.clone();
        if profile.address.is_none() && relays.is_empty() && peer_address.is_none() {
            let message = "this node accepts no inbound connections and has no relay, so give one of the invited firm's \
                           addresses as the peer address; if it has none, one of the two must open a port or trade with a firm \
                           that relays";
            return Err(ServiceError::new(ErrorCode::Unreachable, message));
        }
        let [granted_limit, accepted_limit] =
            [request.granted_limit, request.accepted_limit].map(Option::unwrap_or_default);
        let set_off = request.set_off.unwrap_or_default().apply(local_settings.default_set_off);
        let invitation = Invitation {
            inviter_key: self.identity.get_public_key(),
            profile,
            terms: Terms { granted_limit, accepted_limit, daily_approval_limit },
            expires_at: request.expires_at.map_or(now + DEFAULT_VALIDITY, |time| Time(time.as_microsecond())),
            peer_address,
            nonce: generate_random_bytes(),
            extension: Some(Extension { relays, set_off }),
        };
        let state = InvitationState::Open;
        let record = InvitationRecord {
            invitation,
            state,
            created_at: now,
            invited_terms: None,
            account_code,
            label,
            request_id,
        };
        validate_record(local_settings, &record).map(|()| record).map_err(ServiceError::invalid)
    }
}

/// Forgets the invitations that expired [`RETENTION`] before `now`.
pub(crate) fn remove_expired_records(local_settings: &mut LocalSettings, now: Time) {
    local_settings.invitations.retain(|_, record| now < record.invitation.expires_at + RETENTION);
}

/// Returns why no other firm can get the account code of the pending `record`.
pub(crate) fn describe_promised_code(record: &InvitationRecord) -> String {
    let code = record.account_code.as_deref().unwrap_or_default();
    let owner = match (&record.state, &record.label) {
        (InvitationState::Waiting, _) => format!("the accepted invitation of {:?}", record.invitation.profile.name),
        (_, Some(label)) => format!("an open invitation for {label:?}"),
        (_, None) => "an open invitation".into(),
    };
    format!("the account code {code:?} belongs to {owner}; revoke that first, or use another code")
}

fn validate_record(local_settings: &LocalSettings, record: &InvitationRecord) -> Result<(), String> {
    if record.invitation.expires_at <= record.created_at {
        return Err(format!("expires_at {} is in the past", to_timestamp(record.invitation.expires_at)));
    }
    record.label.iter().try_for_each(|label| validate_label("label", label))?;
    record.request_id.iter().try_for_each(|id| validate_label("request_id", id))?;
    record.account_code.iter().try_for_each(|code| local_settings.check_account_code(code, None))?;
    record.invitation.validate()
}

/// Returns whether `owner` may be for another firm than `successor`, which has the same account code.
fn may_be_for_other_firm(owner: &InvitationRecord, successor: &InvitationRecord) -> bool {
    match (&successor.request_id, owner.label.as_deref().zip(successor.label.as_deref())) {
        _ if owner.state == InvitationState::Waiting => true,
        (Some(_), _) => owner.request_id != successor.request_id,
        (None, labels) => labels.is_some_and(|(label, other)| fold_case(label) != fold_case(other)),
    }
}

/// Returns whether `successor` makes the offer of `original`. Its relays and a default expiry do not count.
fn is_same_offer(original: &Invitation, successor: &Invitation, has_default_expiry: bool) -> bool {
    // The opening has the current name, so an invitation with an earlier one still works.
    (&original.profile.address, &original.profile.currency, original.terms, &original.peer_address)
        == (&successor.profile.address, &successor.profile.currency, successor.terms, &successor.peer_address)
        && original.get_set_off_terms() == successor.get_set_off_terms()
        && (has_default_expiry || original.expires_at == successor.expires_at)
}
