//! Lists, previews and accepts invitations.

use std::sync::Arc;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_engine::invitation::{InvitationError, REVOKED_REFUSAL, check_expiry, has_own_opening, has_side_opened};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{Profile, SET_OFF_CLAUSE, Setting, Terms};
use sinbrook_protocol::{Amount, Node, PublicKey, Signer, TrustlineId};
use sinbrook_reports::settings::SetOffControl;
use sinbrook_reports::{Page, Search};
use sinbrook_store::local_settings::{Invitation, InvitationRecord, InvitationState, LocalSettings};
use utoipa::{IntoParams, ToSchema};

use crate::account_codes::check_promised_code;
use crate::issuing::remove_expired_records;
use crate::{ErrorCode, InvitationRequest, PageQuery, Service, ServiceError, SortKey};

#[derive(Serialize, ToSchema)]
#[schema(as = InvitationState)]
#[serde(rename_all = "snake_case")]
enum ListedState {
    Open,
    Accepted,
    Expired,
    /// This firm has accepted it, and its inviter has not answered.
    Waiting,
    /// The inviter has refused this firm's acceptance.
    Refused,
}

/// An invitation that this firm has made, or an acceptance that has opened no trustline.
#[derive(Serialize, ToSchema)]
pub struct InvitationItem {
    id: String,
    /// The string to send. It is a secret, so the list omits it without `include_text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    invitation: Option<String>,
    state: ListedState,
    /// Another firm has made it.
    received: bool,
    /// The inviter, or the firm that has accepted it.
    peer_name: Option<String>,
    /// The cause of a refusal, or that an existing trustline has kept its terms.
    message: Option<String>,
    label: Option<String>,
    account_code: Option<String>,
    granted_limit: Amount,
    accepted_limit: Amount,
    set_off: SetOffControl,
    /// What both firms accept with the invitation.
    set_off_clause: &'static str,
    peer_address: Option<String>,
    expires_at: Timestamp,
    /// The trustline that it opened.
    trustline_id: Option<TrustlineId>,
}

/// Selects invitations.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InvitationFilter {
    /// A part of the label or of the account code, in any letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
    /// Includes the string of each open invitation. Only an owner can ask for it.
    #[serde(default)]
    pub include_text: bool,
}

/// An invitation as the invited firm sees it.
#[derive(Serialize, ToSchema)]
pub struct InvitationPreview {
    /// The name that the inviter gave. Only the way by which the invitation came vouches for it.
    peer_name: String,
    /// The inviter's first key, which identifies it even if it has replaced that key.
    peer_key: PublicKey,
    currency: String,
    /// The most that the inviter could owe this firm.
    granted_limit: Amount,
    /// The most that this firm could owe the inviter.
    accepted_limit: Amount,
    /// Always null, which means `accepted_limit`.
    daily_approval_limit: Option<Amount>,
    expires_at: Timestamp,
    /// The terms of a new trustline: the stricter of the invitation and this firm's default.
    set_off: SetOffControl,
    /// What both firms accept with the invitation.
    set_off_clause: &'static str,
    /// This firm has a trustline with the inviter. Accepting only reconnects the two nodes, and changes no terms.
    has_trustline: bool,
    /// Always false.
    replaces_terms: bool,
}

/// The invited firm's side of a new trustline.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptRequest {
    /// The string from the inviter.
    pub invitation: String,
    /// The code that the trustline gets.
    pub account_code: Option<String>,
    /// The most that the inviter may owe this firm. The default is the offered limit.
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the inviter. The default is the offered limit.
    pub accepted_limit: Option<Amount>,
    /// The sum of the inviter's invoices that is approved automatically per day. The default is `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum AcceptanceState {
    /// Both firms have the trustline.
    Accepted,
    /// The nodes try to reach each other about once a minute. The trustline then opens, unless the inviter refuses.
    Waiting,
}

/// The result of an acceptance.
#[derive(Serialize, ToSchema)]
pub struct AcceptReceipt {
    trustline_id: TrustlineId,
    peer_name: String,
    state: AcceptanceState,
    /// This firm's side had opened before, and keeps its terms.
    had_trustline: bool,
}

impl Service {
    /// Makes a single-use invitation.
    pub async fn create_invitation(
        self: &Arc<Self>,
        request: InvitationRequest,
    ) -> Result<InvitationItem, ServiceError> {
        Ok(describe_invitation(&self.issue_invitations(vec![request]).await?.remove(0)?, true))
    }

    /// Returns a page of the invitations that pass `filter`, newest first.
    pub async fn list_invitations(
        &self,
        filter: InvitationFilter,
        page: PageQuery,
    ) -> Result<Page<InvitationItem>, ServiceError> {
        let local_settings = self.local_settings.get();
        let is_listed = move |record: &&InvitationRecord| {
            let inviter = record.invited_terms.map(|_| &record.invitation.profile.name);
            let texts = [record.label.as_ref().or(inviter), record.account_code.as_ref()];
            record.state != InvitationState::Revoked
                && inviter.and(record.get_peer_key()).is_none()
                && filter.search.is_match(texts.map(|text| text.map_or("", String::as_str)))
        };
        let read_page = move |node: &Node| {
            let records = local_settings.invitations.iter().filter(|(_, record)| is_listed(record));
            let get_key =
                |(id, record): &(&String, &InvitationRecord)| SortKey(!record.created_at.0, id.as_bytes().into());
            page.select_page(records, get_key, |(_, record)| {
                let mut item = describe_invitation(record, filter.include_text);
                if let Some(link) = item.trustline_id.and_then(|id| node.find_link(id)) {
                    let view = node.get_trustline(link);
                    item.peer_name = Some(view.get_peer_name().to_owned()).filter(|name| !name.is_empty());
                    item.message = has_other_opening(node, view.id, &record.invitation)
                        .then(|| "The trustline existed already, and has kept its terms.".into());
                }
                item
            })
        };
        self.engine.read(read_page).await
    }

    /// Returns the name and the terms of another firm's invitation `text`.
    pub async fn preview_invitation(&self, text: &str) -> Result<InvitationPreview, ServiceError> {
        let (invitation, id) = self.parse_invitation(text)?;
        Ok(InvitationPreview {
            set_off: invitation.get_set_off_terms().intersect_terms(self.local_settings.get().default_set_off).into(),
            set_off_clause: SET_OFF_CLAUSE,
            peer_name: invitation.profile.name,
            peer_key: invitation.inviter_key,
            currency: invitation.profile.currency,
            granted_limit: invitation.terms.accepted_limit,
            accepted_limit: invitation.terms.granted_limit,
            daily_approval_limit: None,
            expires_at: to_timestamp(invitation.expires_at),
            has_trustline: self.engine.read(move |node| has_side_opened(node, id)).await,
            replaces_terms: false,
        })
    }

    /// Accepts another firm's invitation. A repeat finishes an interrupted call, and may give other limits.
    pub async fn accept_invitation(&self, request: AcceptRequest) -> Result<AcceptReceipt, ServiceError> {
        let AcceptRequest { invitation, account_code, granted_limit, accepted_limit, daily_approval_limit } = request;
        let (invitation, trustline_id) = self.parse_invitation(&invitation)?;
        let (id, peer_name) = (invitation.get_id(), invitation.profile.name.clone());
        let guard = self.endpoint.lock_acceptance(id.clone()).await;
        let previous = self.local_settings.get().invitations.get(&id).cloned();
        let was_waiting = previous.as_ref().is_some_and(|record| record.state == InvitationState::Waiting);
        let has_opened = self.engine.read_uncommitted(move |node| has_side_opened(node, trustline_id)).await;
        let own_key = self.identity.get_public_key();
        if previous.as_ref().is_some_and(|record| record.get_peer_key().is_some())
            || !was_waiting && self.endpoint.invitations.is_logged(&invitation, invitation.inviter_key, own_key).await
        {
            return Err(build_used_error());
        }
        let terms = Terms {
            granted_limit: granted_limit.unwrap_or(invitation.terms.accepted_limit),
            accepted_limit: accepted_limit.unwrap_or(invitation.terms.granted_limit),
            daily_approval_limit,
        };
        terms.to_settings().iter().try_for_each(Setting::validate).map_err(ServiceError::invalid)?;
        // The repeat of an interrupted call finds the side that it has opened with these limits.
        let is_repeat = was_waiting && previous.as_ref().is_some_and(|record| record.invited_terms == Some(terms));
        if has_opened && !is_repeat && granted_limit.or(accepted_limit).or(daily_approval_limit).is_some() {
            let message = "the trustline exists, and an invitation changes none of its terms; accept it without \
                           limits, and change the limits of the trustline";
            return Err(ServiceError::new(ErrorCode::Conflict, message));
        }
        let record = InvitationRecord {
            invitation,
            state: InvitationState::Waiting,
            created_at: read_wall_clock(),
            invited_terms: Some(terms),
            account_code,
            label: None,
            request_id: None,
        };
        self.store_acceptance(record.clone(), trustline_id).await?;
        drop(guard);
        let result = self.endpoint.send_first_acceptance(record.clone(), was_waiting).await;
        if let Err(InvitationError::Refused(_) | InvitationError::Unreachable(_)) = result {
            // A concurrent repeat has stored another record, and its client is told that it waits.
            let (_guard, own_record) = (self.endpoint.lock_acceptance(id).await, record.clone());
            let remove_acceptance = move |local_settings: &mut LocalSettings| {
                local_settings.invitations.retain(|_, other| *other != own_record);
                Ok::<_, ServiceError>(())
            };
            self.local_settings.update(remove_acceptance).await?;
        }
        self.endpoint.start_attempts(&record);
        let state = if result? { AcceptanceState::Accepted } else { AcceptanceState::Waiting };
        let had_trustline =
            self.engine.read(move |node| has_other_opening(node, trustline_id, &record.invitation)).await;
        Ok(AcceptReceipt { trustline_id, peer_name, state, had_trustline })
    }

    /// Keeps `record` until the inviter has answered, unless its account code belongs to another firm than that of `id`.
    async fn store_acceptance(&self, record: InvitationRecord, id: TrustlineId) -> Result<(), ServiceError> {
        let own_key = self.identity.get_public_key();
        let store = move |local_settings: &mut LocalSettings| {
            if let Some(code) = &record.account_code {
                local_settings.check_account_code(code, Some(id)).map_err(ServiceError::invalid)?;
                check_promised_code(local_settings, code, own_key, id)?;
            }
            remove_expired_records(local_settings, record.created_at);
            local_settings.invitations.insert(record.invitation.get_id(), record);
            Ok(())
        };
        self.local_settings.update(store).await
    }

    /// Returns the invitation in `text` and the id of its trustline, after the checks that need no answer of the inviter.
    fn parse_invitation(&self, text: &str) -> Result<(Invitation, TrustlineId), ServiceError> {
        let invitation: Invitation = text.parse().map_err(ServiceError::invalid)?;
        let (Profile { name, currency, .. }, own_key) = (&invitation.profile, self.identity.get_public_key());
        if invitation.inviter_key == own_key {
            return Err(ServiceError::invalid("this node made the invitation; send it to the other firm"));
        }
        if *currency != self.config.currency {
            return Err(ServiceError::invalid(format!(
                "{name} uses {currency}, but this node uses {}",
                self.config.currency
            )));
        }
        match self.local_settings.get().invitations.get(&invitation.get_id()).map(|record| &record.state) {
            Some(InvitationState::Accepted(_)) => return Err(build_used_error()),
            // A repeat may not be able to reach the inviter.
            Some(InvitationState::Refused(cause)) if cause == REVOKED_REFUSAL => {
                return Err(ServiceError::new(ErrorCode::InvitationRefused, format!("{name} refused: {cause}")));
            }
            _ => check_expiry(&invitation)?,
        }
        let id = TrustlineId::from_keys(own_key, invitation.inviter_key);
        Ok((invitation, id))
    }
}

/// Returns whether another document than that of `invitation` has opened this firm's side of trustline `id`.
fn has_other_opening(node: &Node, id: TrustlineId, invitation: &Invitation) -> bool {
    has_side_opened(node, id) && !has_own_opening(node, id, invitation.get_document_number())
}

fn build_used_error() -> ServiceError {
    ServiceError::new(ErrorCode::InvitationRefused, "this firm has already accepted the invitation, so nothing changed")
}

fn describe_invitation(record: &InvitationRecord, includes_text: bool) -> InvitationItem {
    let (invitation, terms) = (&record.invitation, record.invited_terms.unwrap_or(record.invitation.terms));
    let (state, message) = match &record.state {
        InvitationState::Accepted(_) => (ListedState::Accepted, None),
        InvitationState::Refused(cause) => (ListedState::Refused, Some(cause.escape_debug().to_string())),
        _ if !record.is_pending(read_wall_clock()) => (ListedState::Expired, None),
        InvitationState::Waiting => (ListedState::Waiting, None),
        InvitationState::Open | InvitationState::Revoked => (ListedState::Open, None),
    };
    InvitationItem {
        id: invitation.get_id(),
        invitation: (includes_text && matches!(state, ListedState::Open)).then(|| invitation.to_string()),
        state,
        received: record.invited_terms.is_some(),
        peer_name: record.invited_terms.map(|_| invitation.profile.name.clone()),
        message,
        label: record.label.clone(),
        account_code: record.account_code.clone(),
        granted_limit: terms.granted_limit,
        accepted_limit: terms.accepted_limit,
        set_off: invitation.get_set_off_terms().into(),
        set_off_clause: SET_OFF_CLAUSE,
        peer_address: invitation.peer_address.clone(),
        expires_at: to_timestamp(invitation.expires_at),
        trustline_id: record.get_peer_key().map(|peer_key| TrustlineId::from_keys(invitation.inviter_key, peer_key)),
    }
}
