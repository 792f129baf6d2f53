//! Making, previewing and accepting invitations.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::SetOffChange;
use sinbrook_engine::invitation::{Draft, InvitationError};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{SET_OFF_CLAUSE, Terms};
use sinbrook_protocol::{Amount, PublicKey, Time, TrustlineId};
use sinbrook_reports::settings::SetOffControl;
use sinbrook_reports::{Page, Search};
use sinbrook_store::local_settings::{Acceptance, Invitation, IssuedInvitation, LocalSettings, OmittedLimits};
use utoipa::{IntoParams, ToSchema};

use crate::{ErrorCode, PageQuery, Service, ServiceError};

/// The inviter's side of a future trustline.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    /// The most that the invited firm may owe this firm. The default is zero.
    #[schema(value_type = Option<String>)]
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the invited firm. The default is zero.
    #[schema(value_type = Option<String>)]
    pub accepted_limit: Option<Amount>,
    /// The sum of its invoices that is approved automatically per day. The default is that of an existing trustline,
    /// and else `accepted_limit`.
    #[schema(value_type = Option<String>)]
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
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum InvitationState {
    Open,
    Accepted,
    Expired,
}

/// An invitation that this firm made.
#[derive(Serialize, ToSchema)]
pub struct InvitationItem {
    id: String,
    /// The string to send. It is a secret, so the list omits it without `include_text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    invitation: Option<String>,
    state: InvitationState,
    label: Option<String>,
    account_code: Option<String>,
    #[schema(value_type = String)]
    granted_limit: Amount,
    #[schema(value_type = String)]
    accepted_limit: Amount,
    set_off: SetOffControl,
    /// What both firms accept with the invitation.
    set_off_clause: &'static str,
    peer_address: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    expires_at: Timestamp,
    /// The trustline that it opened.
    #[schema(value_type = Option<String>)]
    trustline_id: Option<TrustlineId>,
}

impl From<&IssuedInvitation> for InvitationItem {
    fn from(issued: &IssuedInvitation) -> Self {
        let invitation = &issued.invitation;
        let state = match issued.accepted_by {
            Some(_) => InvitationState::Accepted,
            None if issued.is_open(read_wall_clock()) => InvitationState::Open,
            None => InvitationState::Expired,
        };
        Self {
            id: invitation.get_id(),
            invitation: None,
            state,
            label: issued.label.clone(),
            account_code: issued.account_code.clone(),
            granted_limit: invitation.terms.granted_limit,
            accepted_limit: invitation.terms.accepted_limit,
            set_off: invitation.get_set_off_terms().into(),
            set_off_clause: SET_OFF_CLAUSE,
            peer_address: invitation.peer_address.clone(),
            expires_at: to_timestamp(invitation.expires_at),
            trustline_id: issued.accepted_by.map(|peer_key| TrustlineId::from_keys(invitation.inviter_key, peer_key)),
        }
    }
}

/// Selects invitations.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InvitationFilter {
    /// A part of the label or of the account code, in any letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
    /// Includes the string of each open invitation. The read-only token cannot ask for it.
    #[serde(default)]
    pub include_text: bool,
}

/// An invitation as the invited firm sees it.
#[derive(Serialize, ToSchema)]
pub struct InvitationPreview {
    /// The name that the inviter gave. Only the way by which the invitation came vouches for it.
    peer_name: String,
    /// The inviter's first key, which identifies it even if it has replaced that key.
    #[schema(value_type = String)]
    peer_key: PublicKey,
    currency: String,
    /// The most that the inviter could owe this firm.
    #[schema(value_type = String)]
    granted_limit: Amount,
    /// The most that this firm could owe the inviter.
    #[schema(value_type = String)]
    accepted_limit: Amount,
    /// This firm's setting on an existing trustline, which stays. Null means `accepted_limit`.
    #[schema(value_type = Option<String>)]
    daily_approval_limit: Option<Amount>,
    #[schema(value_type = String, format = DateTime)]
    expires_at: Timestamp,
    /// The terms that will apply: the strictest of the invitation, an existing trustline and this firm's default.
    set_off: SetOffControl,
    /// What both firms accept with the invitation.
    set_off_clause: &'static str,
    /// The two firms already have a trustline, whose limits the invitation would replace. Where it offers zero, this
    /// firm's side keeps its limit. The preview shows that limit if the inviter keeps its own too, as after an empty
    /// cell of an accounts file, and the log is complete. Otherwise it shows zero.
    replaces_terms: bool,
}

/// The invited firm's side. An omitted limit is the offered one; if that is zero, an existing side keeps its own.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptRequest {
    /// The string from the inviter.
    invitation: String,
    /// The code that the trustline gets.
    account_code: Option<String>,
    #[schema(value_type = Option<String>)]
    granted_limit: Option<Amount>,
    #[schema(value_type = Option<String>)]
    accepted_limit: Option<Amount>,
    #[schema(value_type = Option<String>)]
    daily_approval_limit: Option<Amount>,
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
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    peer_name: String,
    state: AcceptanceState,
}

impl Service {
    /// Makes one invitation for each of `drafts` in a single write, and starts to offer them.
    pub(crate) async fn issue_invitations(
        &self,
        drafts: Vec<Draft>,
    ) -> Result<Vec<Result<IssuedInvitation, InvitationError>>, ServiceError> {
        let endpoint = self.endpoint.clone();
        let issue_all = move |local_settings: &mut LocalSettings| {
            Ok::<_, ServiceError>(endpoint.invitations.issue_all(local_settings, drafts))
        };
        let results = self.local_settings.update(issue_all).await?;
        for issued in results.iter().flatten() {
            self.endpoint.start_offers(&issued.invitation);
        }
        Ok(results)
    }

    /// Makes a single-use invitation.
    pub async fn create_invitation(&self, request: InvitationRequest) -> Result<InvitationItem, ServiceError> {
        let InvitationRequest { account_code, label, request_id, peer_address, daily_approval_limit, .. } = request;
        let terms = Terms {
            granted_limit: request.granted_limit.unwrap_or_default(),
            accepted_limit: request.accepted_limit.unwrap_or_default(),
            daily_approval_limit,
        };
        let expires_at = request.expires_at.map(|timestamp| Time(timestamp.as_microsecond()));
        let set_off = request.set_off.unwrap_or_default().apply(self.local_settings.get().default_set_off);
        let draft = Draft {
            terms,
            omitted_limits: OmittedLimits::default(),
            set_off,
            account_code,
            label,
            request_id,
            peer_address,
            expires_at,
        };
        let issued = self.issue_invitations(vec![draft]).await?.remove(0)?;
        Ok(InvitationItem { invitation: Some(issued.invitation.to_string()), ..(&issued).into() })
    }

    /// Returns a page of the invitations that pass the filter, newest first.
    pub fn list_invitations(
        &self,
        InvitationFilter { search, include_text }: InvitationFilter,
        page: PageQuery,
    ) -> Result<Page<InvitationItem>, ServiceError> {
        let local_settings = self.local_settings.get();
        let is_match = |issued: &&IssuedInvitation| {
            let texts = [&issued.label, &issued.account_code].map(|text| text.as_deref().unwrap_or_default());
            search.is_match(texts)
        };
        let mut invitations: Vec<_> = local_settings.invitations.values().filter(is_match).collect();
        invitations.sort_by_key(|issued| std::cmp::Reverse(issued.created_at));
        let build_item = |issued: &IssuedInvitation| InvitationItem {
            invitation: (include_text && issued.is_open(read_wall_clock())).then(|| issued.invitation.to_string()),
            ..issued.into()
        };
        page.select_page(invitations.into_iter(), build_item)
    }

    /// Revokes the unused invitation `id`.
    pub async fn revoke_invitation(&self, id: String) -> Result<(), ServiceError> {
        let revoke = move |local_settings: &mut LocalSettings| match local_settings.invitations.remove(&id) {
            Some(IssuedInvitation { accepted_by: None, invitation, .. }) => {
                // The offers continue, so that an acceptance which waits for them gets its refusal.
                local_settings
                    .revoked_offers
                    .extend(invitation.peer_address.map(|address| (id, (address, invitation.expires_at))));
                Ok(())
            }
            Some(_) => {
                let message = format!("invitation {id} has been accepted; close its trustline instead");
                Err(ServiceError::new(ErrorCode::Conflict, message))
            }
            None => Err(ServiceError::not_found(format!("there is no invitation {id:?}"))),
        };
        self.local_settings.update(revoke).await?;
        self.engine.store_decisions().await;
        Ok(())
    }

    /// Returns the name and the terms of another firm's invitation `text`.
    pub async fn preview_invitation(&self, text: &str) -> Result<InvitationPreview, ServiceError> {
        let (invitation, invitations) =
            (text.parse::<Invitation>().map_err(ServiceError::invalid)?, &self.endpoint.invitations);
        invitations.check_invitation(&invitation)?;
        let set_off = invitations.predict_set_off(&invitation).await.into();
        let terms = invitations.predict_terms(&invitation).await;
        let Invitation { inviter_key, profile, expires_at, .. } = invitation;
        let id = TrustlineId::from_keys(invitations.own_key, inviter_key);
        Ok(InvitationPreview {
            peer_name: profile.name,
            peer_key: inviter_key,
            currency: profile.currency,
            granted_limit: terms.granted_limit,
            accepted_limit: terms.accepted_limit,
            daily_approval_limit: terms.daily_approval_limit,
            expires_at: to_timestamp(expires_at),
            set_off,
            set_off_clause: SET_OFF_CLAUSE,
            replaces_terms: self.engine.read(move |node| node.find_link(id).is_some()).await,
        })
    }

    /// Accepts another firm's invitation.
    pub async fn accept_invitation(&self, request: AcceptRequest) -> Result<AcceptReceipt, ServiceError> {
        let invitation: Invitation = request.invitation.parse().map_err(ServiceError::invalid)?;
        let trustline_id = TrustlineId::from_keys(self.endpoint.invitations.own_key, invitation.inviter_key);
        let peer_name = invitation.profile.name.clone();
        // A zero may only mean that the inviter gave no limit. If the inviter means zero, its side enforces that.
        let omitted_limits = OmittedLimits {
            granted_limit: request.granted_limit.is_none() && invitation.terms.accepted_limit == Amount::ZERO,
            accepted_limit: request.accepted_limit.is_none() && invitation.terms.granted_limit == Amount::ZERO,
        };
        let terms = Terms {
            granted_limit: request.granted_limit.unwrap_or(invitation.terms.accepted_limit),
            accepted_limit: request.accepted_limit.unwrap_or(invitation.terms.granted_limit),
            daily_approval_limit: request.daily_approval_limit,
        };
        let acceptance = Acceptance {
            invitation,
            terms,
            omitted_limits,
            account_code: request.account_code,
            last_created_at: Time::default(),
        };
        let is_complete = self.endpoint.accept_invitation(acceptance).await?;
        let state = if is_complete { AcceptanceState::Accepted } else { AcceptanceState::Waiting };
        Ok(AcceptReceipt { trustline_id, peer_name, state })
    }
}
