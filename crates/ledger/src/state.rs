//! The state of a trustline, and the one function that validates and applies an entry at both ends.

mod accounts;
mod announcements;
mod dates;
mod documents;
mod entry_quota;
mod keys;
mod lifts;
mod limits;
mod provisional;
mod queries;
mod set_offs;
mod statements;

use serde::{Deserialize, Serialize};

use crate::entry_rules::MinRules;
use crate::items::{Allocator, OpenItems, Total};
use crate::{
    Amount, Entry, EntryRules, Head, History, Operation, Origin, Party, RULES_VERSION, RowChanges, SetOffTerms, Side,
    Sides, Time, TrustlineId,
};
pub use dates::DateConfirmations;
use documents::DocumentRules;
use entry_quota::EntryQuota;
pub use keys::KeyReplacement;
pub use lifts::{LiftCapacity, MAX_OPEN_RESERVATIONS, Reservation};
pub use provisional::Provisional;
pub use queries::{AccountSummary, DebtBreakdown};

/// A pure function of a trustline's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustlineState {
    /// The entries that the state covers.
    pub head: Head,
    /// The booking time of the last entry.
    pub booked_at: Time,
    /// The nonce of the follower's last entry.
    pub follower_nonce: u64,
    /// What the follower owes the sequencer. Read it through [`TrustlineState::get_debt`].
    balance: Amount,
    /// What the open items add to `balance` once the limits have room.
    over_limit: Total,
    /// By debtor: what lifts have cancelled, without the parts that open reservations would restore.
    provisional: Sides<Provisional>,
    /// What all committed lifts have cancelled, less what they have restored.
    pub lifted_amount: Amount,
    /// Each side's profile and terms.
    pub parties: Sides<Party>,
    /// The open reservations, oldest first.
    pub reservations: Vec<Reservation>,
    pub(crate) items: OpenItems,
    /// Each debtor's sum of holds, while version 1 rules apply. Under them a hold is an amount that only a release ends.
    version_1_holds: Option<Sides<Amount>>,
    min_rules: MinRules,
    key_replacements: Vec<KeyReplacement>,
    quota: EntryQuota,
}

/// What [`TrustlineState::apply`] derived from an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The entry is an invoice that exceeded the debtor's daily approval limit, and is held until approved.
    pub is_held: bool,
    /// The change of what the follower owes the sequencer.
    pub debt_change: Amount,
    /// The entry commits a lift and pays no invoice: it has changed a provisional amount.
    pub is_provisional: bool,
    /// The reservation that the entry opened, unlocked or settled.
    pub reservation: Option<Reservation>,
}

/// Why an entry is not valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// A field is out of range, or names something that does not exist.
    #[error("{0}")]
    Invalid(String),
    /// The log has this document already.
    #[error("the document is already saved")]
    Duplicate,
    /// The log has other content under the same identity.
    #[error("the number is already used with other content")]
    Conflict,
    /// One side has not opened the trustline, or has closed it.
    #[error("the trustline is not open on both sides")]
    NotOpen,
    /// The debt would exceed its limit.
    #[error("the debt would be {exposure}, which exceeds the limit of {limit} by {}", Amount(exposure.0.saturating_sub(limit.0)))]
    OverLimit {
        /// The side whose debt would exceed the limit.
        debtor: Side,
        /// The limit of that direction.
        limit: Amount,
        /// The debt after the entry.
        exposure: Amount,
    },
    /// The result depends on open reservations or on queue space, so the proposer tries again later.
    #[error("the entry waits for open reservations")]
    Blocked,
    /// The hold or the invoice that a release or an approval names has ended, because the invoices are paid. Or a
    /// set-off has nothing to do.
    #[error("the invoices are paid, so nothing is held")]
    NoEffect,
    /// The account's source has the document's day already, so the document is skipped.
    #[error("the source of the account has this day already")]
    Covered,
}

impl TrustlineState {
    /// Returns the state of the empty log of `trustline`.
    pub fn new(trustline: TrustlineId) -> Self {
        Self {
            head: Head::from_trustline(trustline),
            booked_at: Time::default(),
            follower_nonce: 0,
            balance: Amount::ZERO,
            over_limit: Total::default(),
            provisional: Sides::default(),
            lifted_amount: Amount::ZERO,
            parties: Sides::default(),
            reservations: Vec::new(),
            items: OpenItems::default(),
            version_1_holds: Some(Sides::default()),
            min_rules: MinRules::Any,
            key_replacements: Vec::new(),
            quota: EntryQuota::default(),
        }
    }

    /// Returns the set-off terms that satisfy both sides.
    pub fn get_set_off_terms(&self) -> SetOffTerms {
        self.parties[Side::Sequencer].set_off.intersect_terms(self.parties[Side::Follower].set_off)
    }

    /// Returns the booking time at which the next invoice matures, or that of an entry that deferred a set-off.
    pub fn get_next_maturity(&self) -> Option<Time> {
        self.items.next_maturity
    }

    /// Returns whether the log has yet to leave the rules of version 1.
    pub fn has_version_1_rules(&self) -> bool {
        self.version_1_holds.is_some()
    }

    /// Returns whether the log has an entry with [`EntryRules::Version7`] or later rules.
    pub fn has_version_7_rules(&self) -> bool {
        self.min_rules >= MinRules::Version7
    }

    /// Returns whether the log has an entry with [`EntryRules::Version11`] or later rules, or is applying its first one.
    fn has_version_11_rules(&self) -> bool {
        self.min_rules >= MinRules::Version11
    }

    /// Returns whether the next entry may have `rules`.
    pub fn accepts_rules(&self, rules: EntryRules) -> bool {
        MinRules::from(rules) >= self.min_rules
    }

    /// Returns the rows of open items that differ from those of the [`History`].
    pub fn get_item_changes(&self) -> &RowChanges {
        &self.items.changes
    }

    /// Hands the changed rows over to the [`History`], which must show them from now on.
    pub fn take_item_changes(&mut self) -> RowChanges {
        self.items.changes.take_changes()
    }

    /// Returns whether both sides are open.
    pub fn is_open(&self) -> bool {
        self.parties.0.iter().all(|party| party.is_open)
    }

    /// Validates `entry` as the next entry and applies it. An error leaves the state unchanged.
    pub fn apply(&mut self, entry: &Entry, history: &mut dyn History) -> Result<Applied, Rejection> {
        let min_time = self.get_min_booking_time(entry.get_author(), &entry.operation, history);
        if entry.booked_at < min_time || !entry.booked_at.get_date().is_in_range() {
            return Err(Rejection::Invalid("booked_at is out of range or before that of the previous entry".into()));
        }
        let follower_nonce = match entry.origin {
            // A thief may have used up the nonces. The old key's proposals cannot be repeated under the new one.
            Origin::Sequencer if matches!(entry.operation, Operation::ReplaceKey { side: Side::Follower, .. }) => 0,
            Origin::Sequencer => self.follower_nonce,
            Origin::Follower { nonce, .. } if nonce > self.follower_nonce => nonce,
            Origin::Follower { nonce, .. } => return Err(Rejection::Invalid(format!("nonce {nonce} is not new"))),
        };
        self.check_rules(entry)?;
        let quota = self.quota.charge_entry(entry, &self.parties[entry.get_author()])?;
        let (old_balance, old_credit_dates) = (self.balance, self.items.last_credit_dates);
        let old_rules = std::mem::replace(&mut self.min_rules, entry.rules.into());
        let applied = self.apply_operation(entry, history).inspect_err(|_| self.min_rules = old_rules)?;
        if old_rules < MinRules::Version10 && entry.rules >= EntryRules::Version10 {
            self.get_allocator(entry, history).convert_old_decreases();
        }
        if old_rules < MinRules::Version11 && entry.rules >= EntryRules::Version11 {
            self.get_allocator(entry, history).mark_earlier_payments(old_credit_dates);
        }
        let can_set_off = !self.has_version_7_rules()
            && self.get_set_off_terms().is_enabled
            && (entry.rules == EntryRules::Version3 || !self.needs_reserved_claims());
        self.get_allocator(entry, history).finish_entry(can_set_off);
        self.head = self.head.chain_entry(entry);
        self.booked_at = entry.booked_at;
        (self.follower_nonce, self.quota) = (follower_nonce, quota);
        Ok(Applied { debt_change: self.balance - old_balance, ..applied })
    }

    fn get_allocator<'a>(&'a mut self, entry: &Entry, history: &'a mut dyn History) -> Allocator<'a> {
        Allocator {
            terms: self.get_set_off_terms(),
            is_version_1: self.has_version_1_rules(),
            sequence: self.head.entry_count + 1,
            booked_at: entry.booked_at,
            rules: entry.rules,
            is_credit_note: false,
            credit_date: entry.booked_at.get_date(),
            read_count: 0,
            lifted_claims: self.get_claims_of_lifts_on_credits(),
            author: &mut self.parties[entry.get_author()],
            items: &mut self.items,
            history,
        }
    }

    /// Checks that the log, the entry's mark and its operation are of matching versions.
    fn check_rules(&self, entry: &Entry) -> Result<(), Rejection> {
        let (version, is_version_7) = (entry.operation.get_ledger_version(), entry.rules >= EntryRules::Version7);
        let problem = if self.needs_upgrade(entry) && self.head.entry_count > 0 {
            "the entry needs an upgrade to version 2"
        } else if entry.rules == EntryRules::Version3 && version > 3 {
            "the entry needs the rules of version 4"
        } else if !is_version_7 && (version >= 7 || self.has_version_7_rules()) {
            "the entry needs the rules of version 7"
        } else if entry.rules < EntryRules::Version8 && (version >= 8 || self.min_rules >= MinRules::Version8) {
            "the entry needs the rules of version 8"
        } else if entry.rules < EntryRules::Version9 && self.min_rules >= MinRules::Version9 {
            "the entry needs the rules of version 9"
        } else if entry.rules < EntryRules::Version10 && self.min_rules >= MinRules::Version10 {
            "the entry needs the rules of version 10"
        } else if entry.rules < EntryRules::Version11 && (version >= 11 || self.has_version_11_rules()) {
            "the entry needs the rules of version 11"
        } else if is_version_7 && matches!(entry.operation, Operation::Mature | Operation::ReserveV1(_)) {
            "version 7 has no such entry"
        } else {
            return Ok(());
        };
        Err(Rejection::Invalid(problem.into()))
    }

    /// Returns whether `entry` needs the log to have left the rules of version 1. As its first entry it does that.
    fn needs_upgrade(&self, entry: &Entry) -> bool {
        let is_upgrade = matches!(entry.operation, Operation::Upgrade { .. });
        self.has_version_1_rules()
            && (entry.operation.needs_version_2() || (entry.rules >= EntryRules::Version7 && !is_upgrade))
    }

    fn apply_operation(&mut self, entry: &Entry, history: &mut dyn History) -> Result<Applied, Rejection> {
        let (issuer, needs_upgrade, mut applied) = (entry.get_author(), self.needs_upgrade(entry), Applied::default());
        match &entry.operation {
            Operation::Document(document) => {
                applied = DocumentRules { state: self, history, issuer, document, entry }.apply_document()?;
            }
            Operation::Reserve(reserve) => applied = self.apply_reserve(entry, *reserve)?,
            Operation::ReserveV1(reserve) => applied = self.apply_reserve(entry, (*reserve).into())?,
            Operation::Unlock(lift_id) => applied = self.apply_unlock(issuer, *lift_id)?,
            Operation::Settle(settle) => applied = self.apply_settle(entry, settle, history)?,
            Operation::SetOff { through_sequence } => self.apply_set_off(entry, *through_sequence, history)?,
            Operation::Upgrade { version: RULES_VERSION } if self.has_version_1_rules() => {
                self.version_1_holds = None;
                self.get_allocator(entry, history).trim_holds();
            }
            Operation::Upgrade { version } => {
                return Err(Rejection::Invalid(format!("version {version} is not the next version of the rules")));
            }
            Operation::ReplaceKey { side, signing_key } => self.apply_key_replacement(*side, *signing_key)?,
            Operation::Mature if self.get_next_maturity().is_some_and(|time| time <= entry.booked_at) => {
                self.get_allocator(entry, history).mature_invoices();
            }
            Operation::Mature => return Err(Rejection::Invalid("no invoice has matured by booked_at".into())),
        }
        self.version_1_holds.take_if(|_| needs_upgrade);
        Ok(applied)
    }

    /// Up to version 6: returns whether a bilateral set-off of all free claims would leave a creditor less than its
    /// lifts have reserved.
    fn needs_reserved_claims(&self) -> bool {
        Side::ALL.into_iter().any(|creditor| {
            let net_claims = Total(self.items.clearable[creditor].0 - self.items.clearable[creditor.get_opposite()].0);
            self.get_reserved_amount(creditor.get_opposite()) > net_claims.get_amount().max(Amount::ZERO)
        })
    }
}

#[cfg(test)]
mod tests;
