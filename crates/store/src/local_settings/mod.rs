//! What a firm keeps outside the shared logs: account codes, invitations, write-offs, blocks and other settings.

mod bank;
mod invitation;
mod keys;
mod logins;
mod notifications;
mod records;
mod rows;

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::import::ConfirmedLayouts;
use sinbrook_formats::table::is_equal_ignoring_case;
use sinbrook_protocol::ledger::SetOffTerms;
use sinbrook_protocol::storage::{Record, Write, WriteBatch};
use sinbrook_protocol::{Node, PublicKey, Time, TrustlineId};
use sinbrook_reports::attention::ForcedWithdrawal;
use sinbrook_reports::exports::SetOffExport;

pub use self::bank::{BankApproval, StatedBankDetails};
pub use self::invitation::{Extension, Invitation, get_invitation_id};
pub use self::keys::{Block, PeerKeys};
pub use self::logins::{Credential, Login, LoginKind, Role, Verifier};
pub use self::notifications::NotificationChannel;
pub use self::records::{InvitationRecord, InvitationState};
use crate::clearing::{ClearingHours, Override};
use crate::database::{Reader, Store, StoreError};

/// The attention list looks up each of them in the ledger.
const MAX_FORCED_WITHDRAWALS: usize = 1000;

const MAX_LABEL_BYTES: usize = 200;

/// The settings of a firm. Its JSON is also that of `contacts.json` of the releases up to 0.4.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LocalSettings {
    /// Each peer's code in the firm's accounting system. Codes are unique, ignoring letter case.
    pub account_codes: BTreeMap<TrustlineId, String>,
    /// The layouts of CSV files that the owner has confirmed.
    pub confirmed_layouts: ConfirmedLayouts,
    /// The route by which customers' debts fall, once the owner has chosen one.
    pub source: Option<sinbrook_protocol::ledger::Source>,
    /// With the source `bank`, the first day whose rows count.
    pub bank_from: Option<jiff::civil::Date>,
    /// With the source `bank`, the latest day that an import has posted.
    pub bank_posted_through: Option<jiff::civil::Date>,
    /// The skipped bank credits that may name a later invoice, by the key of their row.
    pub unassigned_credits: BTreeMap<String, sinbrook_reconciliation::payments::UnassignedCredit>,
    /// An import has named the customers that are factored or collected by direct debit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_collection_answer: bool,
    /// The latest such answer is `all`, which covers later trustlines too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub collects_all_customers: bool,
    /// The firm's own bank account.
    pub bank_details: Option<StatedBankDetails>,
    /// The accounts to which payment runs pay.
    pub bank_approvals: BTreeMap<TrustlineId, BankApproval>,
    /// Where notifications go, by kind.
    pub notification_channels: BTreeMap<String, NotificationChannel>,
    /// The exports of set-offs for the accounting system, by id.
    pub set_off_exports: BTreeMap<u64, SetOffExport>,
    /// What releases up to 0.4.0 recorded about their exports. The next export converts it.
    pub export_times: BTreeMap<String, serde_json::Value>,
    /// The rest of that record.
    pub export_closings: BTreeMap<String, serde_json::Value>,
    /// The invitations that this firm has made or received, by id.
    pub invitations: BTreeMap<String, InvitationRecord>,
    /// The waiting acceptances of format 6 and earlier. The node moves them into `invitations` when it starts.
    pub acceptances: BTreeMap<PublicKey, InvitationRecord>,
    /// The set-off terms with which this firm opens a new trustline.
    pub default_set_off: SetOffTerms,
    /// What `PUT /v1/clearing` has put in place of `clearing` in `config.toml`.
    pub clearing_switch: Option<Override<bool>>,
    /// The same for `clearing_hours`.
    pub clearing_hours: Option<Override<Option<ClearingHours>>>,
    /// Nobody has seen the recovery phrase of the current key.
    pub needs_phrase: bool,
    /// The trustlines whose peer is gone for good.
    pub write_offs: BTreeMap<TrustlineId, WriteOff>,
    /// The latest documents that were withdrawn by force, oldest first.
    pub forced_withdrawals: Vec<ForcedWithdrawal>,
    /// The keys of peers that this firm has approved or blocked.
    pub peer_keys: BTreeMap<TrustlineId, PeerKeys>,
    /// The blocks of a node that may have lacked the peer's latest key. Each covers every key until an approval or an
    /// unblock. They are settings of their own, so that they replace no decision that a holder has yet to return.
    pub unkeyed_blocks: BTreeMap<TrustlineId, Block>,
    /// The start of the latest restore that the owner has confirmed without the holders.
    pub confirmed_restore: Option<Time>,
    /// The named logins, by their name in lower case.
    pub logins: BTreeMap<String, Login>,
    /// The credential of each, by the same key.
    pub credentials: BTreeMap<String, Credential>,
}

/// A firm's own note that a peer is gone for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WriteOff {
    /// When it was made.
    pub written_off_at: jiff::Timestamp,
    /// Why it was made.
    pub note: Option<String>,
}

impl LocalSettings {
    /// Adds `withdrawal` unless it is known, and forgets the oldest beyond [`MAX_FORCED_WITHDRAWALS`].
    pub fn add_forced_withdrawal(&mut self, withdrawal: ForcedWithdrawal) {
        if !self.forced_withdrawals.contains(&withdrawal) {
            self.forced_withdrawals.push(withdrawal);
            self.forced_withdrawals.drain(..self.forced_withdrawals.len().saturating_sub(MAX_FORCED_WITHDRAWALS));
        }
    }

    /// Returns the set-off terms with which this firm opens a trustline.
    pub fn get_opening_set_off(&self) -> SetOffTerms {
        SetOffTerms {
            is_enabled: self.default_set_off.is_enabled && !self.collects_all_customers,
            ..self.default_set_off
        }
    }

    /// Reads the local settings of the ledger in `data_directory`.
    pub fn load(data_directory: &Path) -> Result<Self, StoreError> {
        Self::read(&Reader::open_settings(data_directory)?)
    }

    /// Stores the local settings in the ledger of `store`, whose node is stopped.
    pub fn save(&self, store: &mut Store) -> Result<(), StoreError> {
        let (changes, stamp) = (self.list_changes(&Self::read(&store.open_reader()?)?), read_wall_clock());
        let writes = changes.into_iter().map(|(key, value)| Write::Record(Record { key, stamp, value }.into()));
        store.commit(WriteBatch { writes: writes.collect() })
    }

    /// Passes the write-offs and the decisions about keys to `node`.
    pub fn apply_restrictions(&self, node: &mut Node, now: Time) {
        let known_ids = Vec::from_iter(node.iter_links().map(|link| node.get_trustline(link).id));
        for &id in known_ids.iter().chain(self.write_offs.keys()) {
            node.set_trustline_clearing(now, id, !self.write_offs.contains_key(&id));
        }
        for &id in self.peer_keys.keys().chain(self.unkeyed_blocks.keys()).chain(&known_ids) {
            node.set_key_policy(now, id, self.get_key_policy(id));
        }
    }

    /// Removes the credentials, unused invitations and waiting acceptances that precede `confirmed_restore`, because no
    /// holder has told whether they have ended since. Each read repeats it, so a late holder revives none of them.
    pub fn remove_access_before_restore(&mut self) {
        let Some(restored_at) = self.confirmed_restore else { return };
        self.credentials.retain(|_, credential| credential.issued_at > restored_at);
        // After a clock that was ahead, a new invitation precedes it too.
        if restored_at <= read_wall_clock() {
            let is_unused = |state: &_| matches!(state, InvitationState::Open | InvitationState::Waiting);
            self.invitations.retain(|_, record| !is_unused(&record.state) || record.created_at > restored_at);
        }
    }

    /// Returns the `issued_at` of a new credential, which follows `confirmed_restore` whatever the clock says.
    pub fn read_issue_time(&self) -> Time {
        read_wall_clock().max(self.confirmed_restore.unwrap_or_default().shift(1))
    }

    /// Removes the invitations that nobody has used, and the acceptances that wait for their inviter.
    pub fn remove_unused_invitations(&mut self) {
        self.invitations.retain(|_, record| record.get_peer_key().is_some());
        self.acceptances.clear();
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
                "the account code {account_code:?} already belongs to another firm; search the trustlines for that code"
            )),
            None => Ok(()),
        }
    }

    /// Gives `account_code` to `trustline`, or removes its code.
    pub fn set_account_code(&mut self, trustline: TrustlineId, account_code: Option<String>) -> Result<(), String> {
        account_code.iter().try_for_each(|code| self.check_account_code(code, Some(trustline)))?;
        match account_code {
            Some(code) => self.account_codes.insert(trustline, code),
            None => self.account_codes.remove(&trustline),
        };
        Ok(())
    }
}

/// Checks a short text that a user gave for `field`.
pub fn validate_label(field: &str, text: &str) -> Result<(), String> {
    if (1..=MAX_LABEL_BYTES).contains(&text.len()) && text.trim() == text && !text.chars().any(char::is_control) {
        return Ok(());
    }
    Err(format!("{field} must have 1 to {MAX_LABEL_BYTES} bytes, no surrounding spaces and no control characters"))
}
