//! What the inviter and the invited firm keep of an invitation.

use serde::{Deserialize, Deserializer, Serialize};
use sinbrook_formats::table::fold_case;
use sinbrook_protocol::ledger::Terms;
use sinbrook_protocol::{PublicKey, Time};

use super::Invitation;

/// An invitation that this firm has made or received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationRecord {
    /// What the invited firm sees.
    pub invitation: Invitation,
    /// How far it has come.
    #[serde(default, alias = "accepted_by", deserialize_with = "deserialize_state")]
    pub state: InvitationState,
    /// When this firm made or accepted it.
    #[serde(default)]
    pub created_at: Time,
    /// The limits that this firm has chosen as the invited firm. `None` at the inviter.
    #[serde(rename = "terms")]
    pub invited_terms: Option<Terms>,
    /// The code that the trustline gets at this firm.
    pub account_code: Option<String>,
    /// The inviter's note of whom it is for.
    pub label: Option<String>,
    /// The inviter's identifier of its request, which a repeat has too.
    pub request_id: Option<String>,
}

/// The state of an [`InvitationRecord`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvitationState {
    /// This firm has made it, and nobody has used it.
    Open,
    /// This firm has withdrawn it. The record lets an acceptance that waits at `peer_address` get its refusal.
    Revoked,
    /// This firm has accepted it, and awaits the inviter's answer. An acceptance of format 6 has no state but this one.
    #[default]
    Waiting,
    /// The inviter has refused the waiting acceptance, for this cause.
    Refused(String),
    /// It has introduced the firm with this key.
    Accepted(PublicKey),
}

/// Also reads the field `accepted_by`, which an inviter stored up to format 6.
fn deserialize_state<'de, D: Deserializer<'de>>(deserializer: D) -> Result<InvitationState, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum StoredState {
        State(InvitationState),
        AcceptedBy(Option<PublicKey>),
    }
    Ok(match StoredState::deserialize(deserializer)? {
        StoredState::State(state) => state,
        StoredState::AcceptedBy(peer_key) => peer_key.map_or(InvitationState::Open, InvitationState::Accepted),
    })
}

impl InvitationRecord {
    /// Returns whether it may still open a trustline at `now`.
    pub fn is_pending(&self, now: Time) -> bool {
        matches!(self.state, InvitationState::Open | InvitationState::Waiting) && now < self.invitation.expires_at
    }

    /// Returns the key of the firm that it has introduced.
    pub fn get_peer_key(&self) -> Option<PublicKey> {
        if let InvitationState::Accepted(peer_key) = self.state { Some(peer_key) } else { None }
    }

    /// Returns the account code in the form in which codes are compared.
    pub fn get_code_key(&self) -> Option<String> {
        self.account_code.as_deref().map(fold_case)
    }
}
