//! What the inviter and the invited firm keep of an invitation.

use serde::{Deserialize, Serialize};
use sinbrook_formats::table::fold_case;
use sinbrook_protocol::ledger::{Setting, Terms};
use sinbrook_protocol::{PublicKey, Time};

use super::{Extension, Invitation};

/// An invitation as its maker keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedInvitation {
    /// What the invited firm sees.
    pub invitation: Invitation,
    /// Orders it among the invitations and changes. It is the time at which it was made, unless the clock went back.
    pub created_at: Time,
    /// See [`Draft::account_code`].
    pub account_code: Option<String>,
    /// See [`Draft::label`].
    pub label: Option<String>,
    /// See [`Draft::request_id`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub request_id: Option<String>,
    /// The firm that used it.
    pub accepted_by: Option<PublicKey>,
    /// The limits that an existing trustline keeps.
    #[serde(default, skip_serializing_if = "is_default")]
    pub omitted_limits: OmittedLimits,
    /// It is accepted, and may have yet to change this firm's side, which was opened before.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_change_pending: bool,
}

/// The limits that an invitation or an acceptance states as zero only because its maker gave none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedLimits {
    /// See [`Terms::granted_limit`].
    pub granted_limit: bool,
    /// See [`Terms::accepted_limit`].
    pub accepted_limit: bool,
}

impl OmittedLimits {
    /// Returns whether `setting` sets one of these limits.
    pub fn has_setting(self, setting: &Setting) -> bool {
        (self.granted_limit && matches!(setting, Setting::GrantedLimit(_)))
            || (self.accepted_limit && matches!(setting, Setting::AcceptedLimit(_)))
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl IssuedInvitation {
    /// Returns whether it can be accepted at `now`.
    pub fn is_open(&self, now: Time) -> bool {
        self.accepted_by.is_none() && now < self.invitation.expires_at
    }

    /// Returns the account code in the form in which codes are compared.
    pub fn get_code_key(&self) -> Option<String> {
        self.account_code.as_deref().map(fold_case)
    }

    /// Returns whether it may be for another firm than `successor`, which has the same account code.
    pub fn may_have_other_recipient(&self, successor: &Self) -> bool {
        match (&successor.request_id, self.label.as_deref().zip(successor.label.as_deref())) {
            (Some(_), _) => self.request_id != successor.request_id,
            (None, labels) => labels.is_some_and(|(label, other)| fold_case(label) != fold_case(other)),
        }
    }

    /// Returns whether it makes the same offer as `other`, whose relays and default expiry do not count.
    pub fn is_repeated_by(&self, other: &Self, has_default_expiry: bool) -> bool {
        let expires_at = if has_default_expiry { self.invitation.expires_at } else { other.invitation.expires_at };
        let mut repeat = Invitation { nonce: self.invitation.nonce, expires_at, ..other.invitation.clone() };
        repeat.extension.iter_mut().for_each(|extension| extension.relays = self.invitation.get_relays().into());
        repeat.extension.take_if(|extension| self.invitation.extension.is_none() && *extension == Extension::default());
        // The nonce must not mark a limit as omitted that is now stated.
        let (marked, omitted) = (self.invitation.get_omitted_limits(), other.omitted_limits);
        self.invitation == repeat
            && (omitted.granted_limit || !marked.granted_limit)
            && (omitted.accepted_limit || !marked.accepted_limit)
    }
}

/// A firm's answer to an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The invitation.
    pub invitation: Invitation,
    /// The invited firm's terms.
    pub terms: Terms,
    /// The limits that an existing side keeps. They are not copied from the log, which may not have caught up.
    #[serde(default, skip_serializing_if = "is_default")]
    pub omitted_limits: OmittedLimits,
    /// The code that the trustline gets at the invited firm.
    pub account_code: Option<String>,
    /// The latest `created_at` of this firm's own invitations when it accepted.
    #[serde(default)]
    pub last_created_at: Time,
}
