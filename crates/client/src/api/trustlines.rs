//! A trustline, and the requests that open it or change its terms.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{SetOffTerms, Setting};
use sinbrook_protocol::{Amount, Digest, PublicKey, TrustlineId};
use sinbrook_reports::accounts::DebtAccount;
use sinbrook_reports::connection::ConnectionStatus;
use sinbrook_reports::settings::{SetOffControl, SettingChanges};
use sinbrook_store::local_settings::{Block, WriteOff};
use utoipa::ToSchema;

use super::clearing::TrustlineClearing;
use super::documents::{RequestEffect, SaveState};

/// A trustline after the entries that both ends have.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trustline {
    /// The identifier, which is equal at both ends.
    pub id: TrustlineId,
    /// The name that the peer gave. It is empty until the peer has opened its side.
    pub peer_name: String,
    /// The peer's code in this firm's accounting system.
    pub account_code: Option<String>,
    /// Set if this firm has written the peer off.
    pub write_off: Option<WriteOff>,
    /// The peer's identity.
    pub peer_key: PublicKey,
    /// The only key with which the peer may connect. It is `peer_key` until this firm approves another.
    pub peer_signing_key: PublicKey,
    /// Set while that key is blocked.
    pub block: Option<Block>,
    /// The `host:port` in the peer's profile, or else the address that the user gave.
    pub peer_address: Option<String>,
    /// Positive if the peer owes this firm.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub balance: Amount,
    /// What lifts have taken off `balance`, and a later lift may restore until it is final. Positive if that was the
    /// peer's debt.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub provisional: Amount,
    /// When the oldest part of it becomes final, at the first connection from then on.
    pub cut_off: Option<jiff::Timestamp>,
    /// This firm's invoices to the peer, and why they are more than their clearable amount.
    #[serde(default)]
    #[schema(required)]
    pub receivables: DebtAccount,
    /// The same for the peer's invoices.
    #[serde(default)]
    #[schema(required)]
    pub payables: DebtAccount,
    /// What each firm is owed.
    #[serde(flatten)]
    pub totals: Totals,
    /// The sum of the reservations of unfinished lifts.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub reserved: Amount,
    /// The sum of the reservations that lock no debt any longer, because their lifts await an absent firm.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub unlocked: Amount,
    /// The sum of all committed lifts, in both directions. `/v1/cleared` has the debt that the firm has cleared.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub cleared: Amount,
    /// The most that the peer may owe.
    pub receivable_limit: Amount,
    /// The most that this firm may owe.
    pub payable_limit: Amount,
    /// This firm's terms and holds.
    pub own: TrustlineSide,
    /// The peer's terms and holds.
    pub peer: TrustlineSide,
    /// The stricter of the two firms' set-off terms, which apply.
    pub set_off: SetOffControl,
    /// Lifts stay provisional until the cut-off, because both firms allow that.
    #[serde(default)]
    #[schema(required)]
    pub corrections: bool,
    /// Why the debt has not been set off in a loop, and when that can happen.
    // Only the answer of a node of an earlier release lacks it.
    #[schema(value_type = TrustlineClearing)]
    pub clearing: Option<TrustlineClearing>,
    /// This firm's changes of its terms that are not saved yet.
    pub pending_changes: SettingChanges,
    /// The length of the log.
    pub entry_count: u64,
    /// The chain hash of the last entry.
    pub head_hash: Digest,
    /// This node's documents that are not saved yet.
    pub pending_count: usize,
    /// Both sides are open, so invoices are accepted.
    pub open: bool,
    /// Who has closed the trustline, and must reopen it.
    pub closed_by: Option<ClosedBy>,
    /// There is a connection.
    pub connected: bool,
    /// The kind of connection, or the duration and cause of the outage.
    pub connection: ConnectionStatus,
    /// The connection has found both logs equal. Otherwise the other fields may be out of date.
    pub synced: bool,
    /// The peer's last protocol violation since the trustline was last synced. Null while its key is blocked.
    pub violation: Option<String>,
}

/// What one firm has set on a trustline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrustlineSide {
    /// The firm has opened its side, and has not closed it.
    pub open: bool,
    /// The most that the firm lets the other owe.
    pub granted_limit: Amount,
    /// The most that the firm is willing to owe.
    pub accepted_limit: Amount,
    /// The sum of received invoices that the firm approves automatically per day. Null means `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
    /// The part of the firm's debt that either firm holds, or that awaits approval.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub held: Amount,
    /// The unheld part of the firm's debt that is too recent or not due under the set-off terms.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub immature: Amount,
    /// The part of the firm's debt that a new lift may cancel. It is zero while the trustline's clearing state is
    /// `written_off`, `key_blocked`, `other_currency`, `peer_paused` or `other_version`.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub clearable: Amount,
    /// When the firm allows set-offs.
    pub set_off: SetOffControl,
    /// The firm lets a later lift restore what a lift has cancelled, until the cut-off.
    #[serde(default)]
    #[schema(required)]
    pub corrections: bool,
    /// The firm attests that it announces each of its transfers before it sends it.
    #[serde(default)]
    #[schema(required)]
    pub payment_run: bool,
    /// The firm's latest acceptance of the set-off clause.
    pub consent: Option<SetOffConsent>,
    /// The number that the firm gave as its own in a company or tax register.
    pub registration_number: Option<String>,
    /// The postal address that the firm gave.
    pub postal_address: Option<String>,
}

/// The log's record that a firm has accepted the set-off clause.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetOffConsent {
    /// The booking time of the entry.
    pub accepted_at: jiff::Timestamp,
    /// The terms that it accepted.
    pub set_off: SetOffControl,
}

/// The firms that have closed their side of a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants name the firms")]
pub enum ClosedBy {
    ThisFirm,
    OtherFirm,
    BothFirms,
}

/// The open invoices of one trustline or of all, less the unapplied credits of the same direction. Opposite invoices
/// count in full until a set-off has paid them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// What this firm is owed, without what it has written off.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable: Amount,
    /// What this firm owes.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable: Amount,
    /// What this firm is owed by firms that it has written off.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub written_off: Amount,
    /// Receivables that a committed set-off pays once the debtor's node is connected. The totals above omit them.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable_awaiting_peer: Amount,
    /// The same for payables and their creditor.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable_awaiting_peer: Amount,
    /// Receivables that lifts have cancelled provisionally. The totals above omit them.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub receivable_provisional: Amount,
    /// The same for payables.
    #[schema(required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub payable_provisional: Amount,
}

impl Totals {
    /// Adds `other`. Limits bound only each balance, so the sums saturate.
    pub fn add_totals(&mut self, other: Self) {
        let add_amount = |total: &mut Amount, amount: Amount| total.0 = total.0.saturating_add(amount.0);
        add_amount(&mut self.receivable, other.receivable);
        add_amount(&mut self.payable, other.payable);
        add_amount(&mut self.written_off, other.written_off);
        add_amount(&mut self.receivable_awaiting_peer, other.receivable_awaiting_peer);
        add_amount(&mut self.payable_awaiting_peer, other.payable_awaiting_peer);
        add_amount(&mut self.receivable_provisional, other.receivable_provisional);
        add_amount(&mut self.payable_provisional, other.payable_provisional);
    }
}

/// This firm's side of a trustline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenRequest {
    /// The peer's identity.
    pub peer_key: PublicKey,
    /// The peer's `host:port`, or `KEY@host:port` if it is behind that relay. At least one side must give it.
    pub address: Option<String>,
    /// The most that the peer may owe this firm. The default is zero.
    #[serde(default)]
    pub granted_limit: Amount,
    /// The most that this firm is willing to owe the peer. The default is zero.
    #[serde(default)]
    pub accepted_limit: Amount,
    /// The sum of the peer's invoices that is approved automatically per day. The default is `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
}

/// The result of an accepted [`OpenRequest`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenReceipt {
    /// The trustline.
    pub trustline_id: TrustlineId,
    /// How far this firm's `open` entry has come.
    pub state: SaveState,
    /// What the request has changed.
    pub effect: RequestEffect,
}

/// New set-off terms. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetOffChange {
    /// Whether anything is set off.
    pub enabled: Option<bool>,
    /// No invoice is set off before its due date.
    pub after_due_date: Option<bool>,
    /// No invoice is set off until this many hours after it was saved.
    pub delay_hours: Option<u16>,
}

impl SetOffChange {
    /// Returns `terms` with this change.
    pub fn apply(self, terms: SetOffTerms) -> SetOffTerms {
        SetOffTerms {
            is_enabled: self.enabled.unwrap_or(terms.is_enabled),
            after_due_date: self.after_due_date.unwrap_or(terms.after_due_date),
            delay_hours: self.delay_hours.unwrap_or(terms.delay_hours),
        }
    }

    /// Returns the setting of each field that is given.
    pub fn list_settings(self) -> [Option<Setting>; 3] {
        [
            self.enabled.map(Setting::SetOffEnabled),
            self.after_due_date.map(Setting::AfterDueDate),
            self.delay_hours.map(Setting::DelayHours),
        ]
    }
}
