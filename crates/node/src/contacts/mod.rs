//! What a firm keeps about its peers outside the shared logs: account codes, invitations and write-offs, in
//! `contacts.json`.
//!
//! No peer can give this data back, so it is apart from the ledger, which may be lost or replaced by an older copy.

mod book;
mod invitation;
mod keys;
mod merge;
mod offers;
mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use sinbrook_books::import::ConfirmedLayouts;
use sinbrook_books::report::attention::ForcedWithdrawal;
use sinbrook_books::report::exports::SetOffExport;
use sinbrook_books::table::is_equal_ignoring_case;
use sinbrook_protocol::ledger::SetOffTerms;
use sinbrook_protocol::{Node, PublicKey, Time, TrustlineId};

pub use self::book::ContactBook;
pub(crate) use self::book::ContactWriter;
pub(crate) use self::invitation::get_invitation_id;
pub use self::invitation::{Extension, Invitation};
pub use self::keys::{Block, PeerKeys};
pub(crate) use self::offers::OPEN_OFFERS_FILE_NAME;
pub use self::records::{Acceptance, IssuedInvitation, OmittedLimits};
use crate::calendar::read_wall_clock;
use crate::config::ConfigError;
use crate::files::{attach_path, write_private_file};

/// The name of the file in a data directory. It is absent until there is something to keep.
pub const CONTACTS_FILE_NAME: &str = "contacts.json";
/// The attention list looks up each of them in the ledger.
const MAX_FORCED_WITHDRAWALS: usize = 1000;

const MAX_LABEL_BYTES: usize = 200;

/// The content of `contacts.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contacts {
    /// Each peer's code in the firm's accounting system. Codes are unique, ignoring letter case.
    pub account_codes: BTreeMap<TrustlineId, String>,
    /// The trustlines whose code was removed, and that have none since. A restore does not give them one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed_account_codes: BTreeSet<TrustlineId>,
    /// The layouts of CSV files that the owner has confirmed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub confirmed_layouts: ConfirmedLayouts,
    /// The route by which customers' debts fall, once the owner has chosen one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<sinbrook_protocol::ledger::Source>,
    /// With the source `bank`, the first day whose rows count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bank_from: Option<jiff::civil::Date>,
    /// With the source `bank`, the latest day that an import has posted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bank_posted_through: Option<jiff::civil::Date>,
    /// The exports of set-offs for the accounting system, by number.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_off_exports: BTreeMap<u32, SetOffExport>,
    /// What releases up to 0.4.0 recorded about their exports. The next export converts it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub export_times: BTreeMap<String, serde_json::Value>,
    /// The rest of that record.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub export_closings: BTreeMap<String, serde_json::Value>,
    /// The invitations that this firm made, by id.
    pub invitations: BTreeMap<String, IssuedInvitation>,
    /// The invitations that this firm accepted, and whose inviter's answer has yet to arrive, by the inviter's key.
    pub acceptances: BTreeMap<PublicKey, Acceptance>,
    /// The expiry of each invitation with which this firm has opened a trustline as the invited firm, by id.
    #[serde(default)]
    pub used_invitations: BTreeMap<String, Time>,
    /// The expiry of each waiting acceptance whose inviter had revoked the invitation, by id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub refused_invitations: BTreeMap<String, Time>,
    /// The `peer_address` and the expiry of each revoked invitation whose acceptance may wait there, by id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub revoked_offers: BTreeMap<String, (String, Time)>,
    /// For a trustline that this firm closed or changed, the latest `created_at` of the invitations that are older than
    /// that change. The peer cannot undo the change with any of them.
    #[serde(default)]
    pub superseded_invitations: BTreeMap<TrustlineId, Time>,
    /// The set-off terms with which this firm opens a new trustline.
    #[serde(default)]
    pub default_set_off: SetOffTerms,
    /// Set from a restore until the owner confirms it: the outbox position that follows the backup's documents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_restore: Option<u64>,
    /// The trustlines whose peer is gone for good.
    #[serde(default)]
    pub write_offs: BTreeMap<TrustlineId, WriteOff>,
    /// The latest documents that were withdrawn by force, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forced_withdrawals: Vec<ForcedWithdrawal>,
    /// The keys of peers that this firm has approved or blocked.
    #[serde(default)]
    pub peer_keys: BTreeMap<TrustlineId, PeerKeys>,
}

/// A firm's own note that a peer is gone for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WriteOff {
    /// When it was made.
    #[schema(value_type = String, format = DateTime)]
    pub written_off_at: jiff::Timestamp,
    /// Why it was made.
    pub note: Option<String>,
}

impl Contacts {
    /// Adds `withdrawal` unless it is known, and forgets the oldest beyond [`MAX_FORCED_WITHDRAWALS`].
    pub(crate) fn add_forced_withdrawal(&mut self, withdrawal: ForcedWithdrawal) {
        if !self.forced_withdrawals.contains(&withdrawal) {
            self.forced_withdrawals.push(withdrawal);
            self.forced_withdrawals.drain(..self.forced_withdrawals.len().saturating_sub(MAX_FORCED_WITHDRAWALS));
        }
    }

    /// Reads the contacts in `data_directory`.
    pub fn load(data_directory: &Path) -> Result<Self, ConfigError> {
        let path = data_directory.join(CONTACTS_FILE_NAME);
        match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes)
                .map_err(|error| ConfigError::Invalid { path, message: error.to_string() }),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            Err(cause) => Err(attach_path(&path)(cause).into()),
        }
    }

    /// Replaces the contacts in `data_directory` atomically and durably.
    pub(crate) fn save(&self, data_directory: &Path) -> Result<(), ConfigError> {
        Ok(write_private_file(data_directory, CONTACTS_FILE_NAME, &self.to_json())?)
    }

    /// Returns the text of `contacts.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every map key is a string")
    }

    /// Takes the trustlines that are written off out of the clearing of `node`, which has just started.
    pub(crate) fn exclude_write_offs(&self, node: &mut Node, now: Time) {
        self.write_offs.keys().for_each(|&id| node.set_trustline_clearing(now, id, false));
    }

    /// Removes the invitations that nobody has used, and the acceptances that wait for their inviter.
    pub(crate) fn remove_unused_invitations(&mut self) {
        self.invitations.retain(|_, issued| issued.accepted_by.is_some());
        self.acceptances.clear();
    }

    /// Keeps the invitations up to `created_at` from changing `trustline`.
    pub(crate) fn supersede_invitations(&mut self, trustline: TrustlineId, created_at: Time) {
        let time = self.superseded_invitations.entry(trustline).or_insert(created_at);
        *time = created_at.max(*time);
    }

    /// Does the same if there is such an invitation.
    pub(crate) fn supersede_existing_invitations(&mut self, trustline: TrustlineId, created_at: Time) {
        if self.invitations.values().any(|issued| issued.created_at <= created_at) {
            self.supersede_invitations(trustline, created_at);
        }
    }

    /// Returns whether this firm has changed its trustline with `peer_key` since it made `issued`.
    pub(crate) fn is_superseded(&self, issued: &IssuedInvitation, peer_key: PublicKey) -> bool {
        let trustline = TrustlineId::from_keys(issued.invitation.inviter_key, peer_key);
        self.superseded_invitations.get(&trustline).is_some_and(|&time| issued.created_at <= time)
    }

    /// Returns the trustline that has `account_code`.
    fn find_account(&self, account_code: &str) -> Option<TrustlineId> {
        self.account_codes.iter().find(|(_, code)| is_equal_ignoring_case(code, account_code)).map(|(id, _)| *id)
    }

    /// Fails if `account_code` is malformed, or belongs to a trustline other than `owner`.
    pub fn check_account_code(&self, account_code: &str, owner: Option<TrustlineId>) -> Result<(), String> {
        validate_label("account_code", account_code)?;
        match self.find_account(account_code).filter(|id| Some(*id) != owner) {
            Some(_) => Err(format!(
                "account_code {account_code:?} already belongs to another firm; search the trustlines for that code"
            )),
            None => Ok(()),
        }
    }

    /// Fails if an open invitation has `account_code`, or a waiting acceptance of a trustline other than `owner`.
    pub fn check_promised_code(
        &self,
        account_code: &str,
        own_key: PublicKey,
        owner: TrustlineId,
    ) -> Result<(), String> {
        let is_match = |issued: &&IssuedInvitation| {
            issued.is_open(read_wall_clock()) && is_same_code(&issued.account_code, account_code)
        };
        if let Some(IssuedInvitation { label, .. }) = self.invitations.values().find(is_match) {
            let recipient = label.as_ref().map(|label| format!(" for {label:?}")).unwrap_or_default();
            return Err(format!(
                "account_code {account_code:?} belongs to an open invitation{recipient}; revoke that first, or use \
                 another code"
            ));
        }
        self.check_waiting_code(account_code, |inviter_key| TrustlineId::from_keys(own_key, inviter_key) == owner)
    }

    /// Fails if a waiting acceptance has `account_code`, unless `is_owner` holds for the key of its inviter.
    pub(crate) fn check_waiting_code(
        &self,
        account_code: &str,
        is_owner: impl Fn(PublicKey) -> bool,
    ) -> Result<(), String> {
        let is_match = |Acceptance { invitation, account_code: code, .. }: &&Acceptance| {
            read_wall_clock() < invitation.expires_at
                && is_same_code(code, account_code)
                && !is_owner(invitation.inviter_key)
        };
        self.acceptances.values().find(is_match).map_or(Ok(()), |acceptance| {
            let name = &acceptance.invitation.profile.name;
            Err(format!(
                "account_code {account_code:?} belongs to the accepted invitation of {name:?}; use another code"
            ))
        })
    }

    /// Gives `account_code` to `trustline`, or removes its code.
    pub fn set_account_code(&mut self, trustline: TrustlineId, account_code: Option<String>) -> Result<(), String> {
        account_code.iter().try_for_each(|code| self.check_account_code(code, Some(trustline)))?;
        if let Some(code) = account_code {
            self.removed_account_codes.remove(&trustline);
            self.account_codes.insert(trustline, code);
        } else if self.account_codes.remove(&trustline).is_some() {
            self.removed_account_codes.insert(trustline);
        }
        Ok(())
    }
}

fn is_same_code(code: &Option<String>, other: &str) -> bool {
    code.as_deref().is_some_and(|code| is_equal_ignoring_case(code, other))
}

/// Checks a short text that a user gave for `field`.
pub fn validate_label(field: &str, text: &str) -> Result<(), String> {
    if (1..=MAX_LABEL_BYTES).contains(&text.len()) && text.trim() == text && !text.chars().any(char::is_control) {
        return Ok(());
    }
    Err(format!("{field} must have 1 to {MAX_LABEL_BYTES} bytes, no surrounding spaces and no control characters"))
}
