//! The state of a trustline, and the one function that validates and applies an entry at both ends.

mod claims;
mod documents;
mod format_2;
mod keys;

use serde::{Deserialize, Serialize};

use crate::document::validate_amount;
use crate::items::{Allocator, OpenItems};
use crate::{
    Amount, Entry, EntryRules, Head, History, HoldId, HoldReason, LiftId, MAX_HOP_COUNT, Operation, Origin, Outcome,
    Party, RULES_VERSION, Reserve, RowChanges, SetOffTerms, Settle, Side, Sides, Time, TrustlineId, Verdict,
};
use documents::{DocumentRules, find_hold, find_invoice};
pub use format_2::TrustlineRecordV2;
pub use keys::KeyReplacement;

/// The most reservations that one creditor may keep open on a trustline.
pub const MAX_OPEN_RESERVATIONS: usize = 512;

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
    /// The sum of all committed lifts.
    pub lifted_amount: Amount,
    /// Each side's profile and terms.
    pub parties: Sides<Party>,
    /// The open reservations, oldest first.
    pub reservations: Vec<Reservation>,
    pub(crate) items: OpenItems,
    /// Each debtor's sum of holds, while version 1 rules apply. Under them a hold is an amount that only a release ends.
    version_1_holds: Option<Sides<Amount>>,
    key_replacements: Vec<KeyReplacement>,
}

/// An open reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The booking time of its entry.
    pub booked_at: Time,
    /// The side whose debt is reserved.
    pub debtor: Side,
    /// The content of its entry.
    pub reserve: Reserve,
}

/// What [`TrustlineState::apply`] derived from an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The entry is an invoice that exceeded the debtor's daily approval limit, and is held until approved.
    pub is_held: bool,
    /// The entry is a dispute or an announcement of the debtor, and covers debt that is held as unreconciled.
    pub has_overlap: bool,
    /// The reservation that the entry opened or settled.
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
    /// The hold or the invoice that a release or an approval names has ended, because the invoices are paid.
    #[error("the invoices are paid, so nothing is held")]
    NoEffect,
}

impl TrustlineState {
    /// Returns the state of the empty log of `trustline`.
    pub fn new(trustline: TrustlineId) -> Self {
        Self {
            head: Head::from_trustline(trustline),
            booked_at: Time::default(),
            follower_nonce: 0,
            balance: Amount::ZERO,
            lifted_amount: Amount::ZERO,
            parties: Sides::default(),
            reservations: Vec::new(),
            items: OpenItems::default(),
            version_1_holds: Some(Sides::default()),
            key_replacements: Vec::new(),
        }
    }

    /// Returns what `debtor` owes the other side. It is negative if `debtor` is owed.
    pub fn get_debt(&self, debtor: Side) -> Amount {
        if debtor == Side::Follower { self.balance } else { -self.balance }
    }

    /// Returns the most that `debtor` may owe.
    pub fn get_limit(&self, debtor: Side) -> Amount {
        self.parties[debtor].terms.accepted_limit.min(self.parties[debtor.get_opposite()].terms.granted_limit)
    }

    /// Returns the sum of the open reservations of the debt of `debtor`.
    pub fn get_reserved_amount(&self, debtor: Side) -> Amount {
        self.get_reservations(debtor).map(|reservation| reservation.reserve.amount).sum()
    }

    /// Returns the part of the invoices to `debtor` that either side holds, or that awaits approval.
    pub fn get_held_amount(&self, debtor: Side) -> Amount {
        self.version_1_holds.map_or(self.items.held[debtor.get_opposite()].get_amount(), |amounts| amounts[debtor])
    }

    /// Returns the unheld part of the invoices to `debtor` that is too recent or not due under the set-off terms.
    pub fn get_immature_amount(&self, debtor: Side) -> Amount {
        self.items.immature[debtor.get_opposite()].get_amount()
    }

    /// Returns the debt of `debtor` that a new lift may reserve.
    pub fn get_liftable_amount(&self, debtor: Side) -> Amount {
        if !self.get_set_off_terms().is_enabled {
            return Amount::ZERO;
        }
        let excluded_amount = self.get_held_amount(debtor) + self.get_immature_amount(debtor);
        (self.get_debt(debtor) - excluded_amount - self.get_reserved_amount(debtor)).max(Amount::ZERO)
    }

    /// Returns what the hold of `issuer` with `number` still covers.
    pub fn get_hold_amount(&self, issuer: Side, number: &str, history: &mut dyn History) -> Amount {
        let Some((hold, _)) = find_hold(history, issuer, number) else { return Amount::ZERO };
        self.clone().get_allocator(self.booked_at, EntryRules::LATEST, history).get_hold_amount(hold)
    }

    /// Returns the most that a new hold of `issuer` can cover of `invoices`, or of any if there are none.
    pub fn get_holdable_amount(
        &self,
        issuer: Side,
        reason: HoldReason,
        invoices: &[String],
        history: &mut dyn History,
    ) -> Amount {
        let hold = HoldId { sequence: self.head.entry_count + 1, issuer, reason };
        let find_id = |number: &String| Some(find_invoice(history, hold.get_creditor(), number).ok()?.id);
        let Some(ids) = invoices.iter().map(find_id).collect::<Option<Vec<_>>>() else { return Amount::ZERO };
        self.clone()
            .get_allocator(self.booked_at, EntryRules::LATEST, history)
            .plan_hold(hold, Amount::MAX, &ids)
            .amount
    }

    /// Returns the set-off terms that satisfy both sides.
    pub fn get_set_off_terms(&self) -> SetOffTerms {
        self.parties[Side::Sequencer].set_off.intersect_terms(self.parties[Side::Follower].set_off)
    }

    /// Returns the booking time from which an [`Operation::Mature`] is valid.
    pub fn get_next_maturity(&self) -> Option<Time> {
        self.items.next_maturity
    }

    /// Returns whether the log has yet to leave the rules of version 1.
    pub fn has_version_1_rules(&self) -> bool {
        self.version_1_holds.is_some()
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

    /// Returns the open reservation of `lift_id`.
    pub fn find_reservation(&self, lift_id: LiftId) -> Option<&Reservation> {
        self.reservations.iter().find(|reservation| reservation.reserve.lift_id == lift_id)
    }

    /// Validates `entry` as the next entry and applies it. An error leaves the state unchanged.
    pub fn apply(&mut self, entry: &Entry, history: &mut dyn History) -> Result<Applied, Rejection> {
        if entry.booked_at < self.booked_at || !entry.booked_at.get_date().is_in_range() {
            return Err(Rejection::Invalid("booked_at is out of range or before that of the previous entry".into()));
        }
        let follower_nonce = match entry.origin {
            // A thief may have used up the nonces. The old key's proposals cannot be repeated under the new one.
            Origin::Sequencer if matches!(entry.operation, Operation::ReplaceKey { side: Side::Follower, .. }) => 0,
            Origin::Sequencer => self.follower_nonce,
            Origin::Follower { nonce, .. } if nonce > self.follower_nonce => nonce,
            Origin::Follower { nonce, .. } => return Err(Rejection::Invalid(format!("nonce {nonce} is not new"))),
        };
        let applied = self.apply_operation(entry, history)?;
        let can_set_off = self.get_set_off_terms().is_enabled
            && (entry.rules == EntryRules::Version3 || !self.needs_reserved_claims());
        self.get_allocator(entry.booked_at, entry.rules, history).finish_entry(can_set_off);
        self.head = self.head.chain_entry(entry);
        self.booked_at = entry.booked_at;
        self.follower_nonce = follower_nonce;
        Ok(applied)
    }

    pub(crate) fn get_reservations(&self, debtor: Side) -> impl Iterator<Item = &Reservation> {
        self.reservations.iter().filter(move |reservation| reservation.debtor == debtor)
    }

    fn get_allocator<'a>(
        &'a mut self,
        booked_at: Time,
        rules: EntryRules,
        history: &'a mut dyn History,
    ) -> Allocator<'a> {
        let (terms, is_version_1) = (self.get_set_off_terms(), self.has_version_1_rules());
        let sequence = self.head.entry_count + 1;
        Allocator { items: &mut self.items, history, terms, sequence, booked_at, is_version_1, rules, read_count: 0 }
    }

    fn apply_operation(&mut self, entry: &Entry, history: &mut dyn History) -> Result<Applied, Rejection> {
        let (author, booked_at, rules) = (entry.get_author(), entry.booked_at, entry.rules);
        let needs_upgrade = self.has_version_1_rules() && entry.operation.needs_version_2();
        let mut applied = Applied::default();
        match &entry.operation {
            _ if needs_upgrade && self.head.entry_count > 0 => {
                return Err(Rejection::Invalid("the entry needs an upgrade to version 2".into()));
            }
            operation if rules == EntryRules::Version3 && operation.get_ledger_version() > 3 => {
                return Err(Rejection::Invalid("the entry needs the rules of version 4".into()));
            }
            Operation::Document(document) => {
                let mut rules = DocumentRules { state: self, history, issuer: author, document, booked_at, rules };
                applied = rules.apply_document()?;
                self.version_1_holds.take_if(|_| needs_upgrade);
            }
            Operation::Reserve(reserve) => applied.reservation = Some(self.apply_reserve(author, reserve, booked_at)?),
            Operation::ReserveV1(reserve) => {
                applied.reservation = Some(self.apply_reserve(author, &Reserve::from(*reserve), booked_at)?);
            }
            Operation::Settle(settle) => {
                let reservation = applied.reservation.insert(self.apply_settle(settle)?);
                if settle.outcome != Outcome::Aborted {
                    let creditor = reservation.debtor.get_opposite();
                    self.get_allocator(booked_at, rules, history).apply_lift(creditor, reservation.reserve.amount);
                }
            }
            Operation::Upgrade { version: RULES_VERSION } if self.has_version_1_rules() => {
                self.version_1_holds = None;
                self.get_allocator(booked_at, rules, history).trim_holds();
            }
            Operation::Upgrade { version } => {
                return Err(Rejection::Invalid(format!("version {version} is not the next version of the rules")));
            }
            Operation::ReplaceKey { side, signing_key } => self.apply_key_replacement(*side, *signing_key)?,
            Operation::Mature if self.get_next_maturity().is_some_and(|time| time <= booked_at) => {
                self.get_allocator(booked_at, rules, history).mature_invoices();
            }
            Operation::Mature => return Err(Rejection::Invalid("no invoice has matured by booked_at".into())),
        }
        Ok(applied)
    }

    /// Raises the debt of `debtor` if it stays within the limit for every outcome of the open reservations.
    fn raise_debt(&mut self, debtor: Side, amount: Amount) -> Result<(), Rejection> {
        let (debt, limit) = (self.get_debt(debtor) + amount, self.get_limit(debtor));
        if debt - self.get_reserved_amount(debtor) > limit {
            return Err(Rejection::OverLimit { debtor, limit, exposure: debt });
        }
        if debt + self.get_reserved_amount(debtor.get_opposite()) > limit {
            return Err(Rejection::Blocked);
        }
        self.add_debt(debtor, amount);
        Ok(())
    }

    fn add_debt(&mut self, debtor: Side, amount: Amount) {
        self.balance += if debtor == Side::Follower { amount } else { -amount };
    }

    fn apply_reserve(&mut self, creditor: Side, reserve: &Reserve, booked_at: Time) -> Result<Reservation, Rejection> {
        validate_amount(reserve.amount)?;
        let debtor = creditor.get_opposite();
        let problem = if !(3..=MAX_HOP_COUNT).contains(&reserve.hop_count) || reserve.position >= reserve.hop_count {
            "position is not on a loop of 3 to 2,047 hops"
        } else if self.find_reservation(reserve.lift_id).is_some() {
            "lift_id already has an open reservation"
        } else if self.get_reservations(debtor).count() >= MAX_OPEN_RESERVATIONS {
            "the quota of open reservations is used up"
        } else if reserve.amount > self.get_liftable_amount(debtor) {
            "amount exceeds the debt that is neither held nor reserved"
        } else {
            let reservation = Reservation { sequence: self.head.entry_count + 1, booked_at, debtor, reserve: *reserve };
            self.reservations.push(reservation);
            return Ok(reservation);
        };
        Err(Rejection::Invalid(problem.into()))
    }

    fn apply_settle(&mut self, settle: &Settle) -> Result<Reservation, Rejection> {
        let Some(&reservation) = self.find_reservation(settle.lift_id) else {
            return Err(Rejection::Invalid("lift_id has no open reservation".into()));
        };
        if let Outcome::Committed(secret) = settle.outcome {
            if secret.get_lift_id() != settle.lift_id || settle.follower_verdict == Verdict::FinalAbort {
                return Err(Rejection::Invalid("a commit needs the secret and no final abort".into()));
            }
            self.add_debt(reservation.debtor, -reservation.reserve.amount);
            self.lifted_amount = Amount(self.lifted_amount.0.saturating_add(reservation.reserve.amount.0));
        }
        self.reservations.retain(|other| other.sequence != reservation.sequence);
        if self.reservations.is_empty() {
            self.reservations = Vec::new();
        }
        Ok(reservation)
    }
}

#[cfg(test)]
mod tests;
