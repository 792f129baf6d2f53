//! The state of a trustline, and the one function that validates and applies an entry at both ends.

use serde::{Deserialize, Serialize};

use crate::document::validate_amount;
use crate::{
    Amount, Date, Document, DocumentBody, DocumentKey, DocumentKind, Entry, Head, HoldReason, LiftId, MAX_HOP_COUNT,
    Operation, Origin, Outcome, Profile, ReleaseTarget, Reserve, Settle, Side, Sides, Terms, Time, TrustlineId,
    Verdict,
};

/// The most reservations that one creditor may keep open on a trustline.
const MAX_OPEN_RESERVATIONS: usize = 64;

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
    /// Each side's profile, terms and holds.
    pub parties: Sides<Party>,
    /// The open reservations, oldest first.
    pub reservations: Vec<Reservation>,
}

/// One side's part of a [`TrustlineState`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Party {
    /// Empty until the side's first `Open`.
    pub profile: Profile,
    /// The side's current terms.
    pub terms: Terms,
    /// Whether the side has opened and not closed since.
    pub is_open: bool,
    /// The part of this side's debt that is out of clearing.
    pub held_amount: Amount,
    approval_date: Date,
    approved_amount: Amount,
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

/// A document in a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DocumentRecord {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The document.
    pub document: Document,
    /// See [`Applied::is_held`].
    pub is_held: bool,
}

/// What [`TrustlineState::apply`] derived from an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The entry is an invoice that exceeded the debtor's daily approval limit, and is held until approved.
    pub is_held: bool,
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

    /// Returns the debt of `debtor` that is neither held nor reserved.
    pub fn get_liftable_amount(&self, debtor: Side) -> Amount {
        (self.get_debt(debtor) - self.parties[debtor].held_amount - self.get_reserved_amount(debtor)).max(Amount::ZERO)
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
    ///
    /// `find_document` looks up the earlier documents of the same log by [`Document::get_index_keys`].
    pub fn apply(
        &mut self,
        entry: &Entry,
        find_document: &mut dyn FnMut(&DocumentKey) -> Option<DocumentRecord>,
    ) -> Result<Applied, Rejection> {
        if entry.booked_at < self.booked_at || !entry.booked_at.get_date().is_in_range() {
            return Err(Rejection::Invalid("booked_at is out of range or before that of the previous entry".into()));
        }
        let follower_nonce = match entry.origin {
            Origin::Sequencer => self.follower_nonce,
            Origin::Follower { nonce, .. } if nonce > self.follower_nonce => nonce,
            Origin::Follower { nonce, .. } => return Err(Rejection::Invalid(format!("nonce {nonce} is not new"))),
        };
        let author = entry.get_author();
        let mut applied = Applied::default();
        match &entry.operation {
            Operation::Document(document) => {
                applied.is_held = self.apply_document(author, document, entry.booked_at.get_date(), find_document)?;
            }
            Operation::Reserve(reserve) => {
                applied.reservation = Some(self.apply_reserve(author, reserve, entry.booked_at)?)
            }
            Operation::ReserveV1(reserve) => {
                applied.reservation = Some(self.apply_reserve(author, &Reserve::from(*reserve), entry.booked_at)?)
            }
            Operation::Settle(settle) => applied.reservation = Some(self.apply_settle(settle)?),
        }
        self.head = self.head.chain_entry(entry);
        self.booked_at = entry.booked_at;
        self.follower_nonce = follower_nonce;
        Ok(applied)
    }

    fn get_reservations(&self, debtor: Side) -> impl Iterator<Item = &Reservation> {
        self.reservations.iter().filter(move |reservation| reservation.debtor == debtor)
    }

    /// Returns whether the document is an invoice that is held until approved.
    fn apply_document(
        &mut self,
        issuer: Side,
        document: &Document,
        date: Date,
        find_document: &mut dyn FnMut(&DocumentKey) -> Option<DocumentRecord>,
    ) -> Result<bool, Rejection> {
        document.validate()?;
        if let Some(earlier) = find_document(&document.get_key(issuer)) {
            return Err(if earlier.document == *document { Rejection::Duplicate } else { Rejection::Conflict });
        }
        let peer = issuer.get_opposite();
        match &document.body {
            DocumentBody::Open { profile, terms } => self.open_side(issuer, profile, *terms)?,
            DocumentBody::Limit(terms) => self.parties[issuer].terms = *terms,
            DocumentBody::Invoice { amount, .. } => {
                if !self.is_open() {
                    return Err(Rejection::NotOpen);
                }
                self.raise_debt(peer, *amount)?;
                return Ok(self.parties[peer].approve_or_hold(*amount, date));
            }
            DocumentBody::CreditNote { amount, invoice, .. } => {
                check_invoices_exist(issuer, invoice.as_slice(), find_document)?;
                self.raise_debt(issuer, *amount)?;
            }
            DocumentBody::Payment { amount, invoices, .. } => {
                check_invoices_exist(issuer, invoices, find_document)?;
                let released_amount = match document.get_implied_release_key(issuer) {
                    Some(release_key) => find_announced_amount(release_key, find_document)?,
                    None => Amount::ZERO,
                };
                self.raise_debt(issuer, *amount)?;
                self.parties[peer].held_amount -= released_amount;
            }
            DocumentBody::Hold { amount, invoices, .. } => {
                check_invoices_exist(peer, invoices, find_document)?;
                if self.parties[issuer].held_amount + *amount > Amount::MAX {
                    return Err(Rejection::Invalid(format!("the held amounts would exceed {}", Amount::MAX)));
                }
                self.parties[issuer].held_amount += *amount;
            }
            DocumentBody::Release(target) => {
                self.parties[issuer].held_amount -= find_held_amount(issuer, *target, &document.number, find_document)?;
            }
            DocumentBody::Close => self.parties[issuer].is_open = false,
        }
        Ok(false)
    }

    fn open_side(&mut self, side: Side, profile: &Profile, terms: Terms) -> Result<(), Rejection> {
        let mut currencies = self.parties.0.iter().map(|party| &party.profile.currency);
        if let Some(currency) = currencies.find(|currency| !currency.is_empty() && **currency != profile.currency) {
            let message = format!("currency {} differs from the trustline's currency {currency}", profile.currency);
            return Err(Rejection::Invalid(message));
        }
        let party = &mut self.parties[side];
        (party.profile, party.terms, party.is_open) = (profile.clone(), terms, true);
        Ok(())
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

impl Party {
    /// Returns whether the log has an `Open` of this side, which may have closed since.
    pub fn has_opened(&self) -> bool {
        !self.profile.name.is_empty()
    }

    /// Counts an invoice against this debtor's approval limit for `date`. Returns whether it is held.
    fn approve_or_hold(&mut self, amount: Amount, date: Date) -> bool {
        if self.approval_date != date {
            (self.approval_date, self.approved_amount) = (date, Amount::ZERO);
        }
        let approval_limit = self.terms.daily_approval_limit.unwrap_or(self.terms.accepted_limit);
        let is_held = self.approved_amount + amount > approval_limit;
        if is_held {
            self.held_amount = Amount(self.held_amount.0.saturating_add(amount.0).min(i64::MAX / 4));
        } else {
            self.approved_amount += amount;
        }
        is_held
    }
}

fn check_invoices_exist(
    issuer: Side,
    numbers: &[String],
    find_document: &mut dyn FnMut(&DocumentKey) -> Option<DocumentRecord>,
) -> Result<(), Rejection> {
    let mut keys =
        numbers.iter().map(|number| DocumentKey { issuer, kind: DocumentKind::Invoice, number: number.clone() });
    match keys.find(|key| find_document(key).is_none()) {
        Some(key) => Err(Rejection::Invalid(format!("invoice {:?} is not on this trustline", key.number))),
        None => Ok(()),
    }
}

/// Returns the amount of the payment announcement that `release_key` would release.
fn find_announced_amount(
    release_key: DocumentKey,
    find_document: &mut dyn FnMut(&DocumentKey) -> Option<DocumentRecord>,
) -> Result<Amount, Rejection> {
    let is_released = find_document(&release_key).is_some();
    let hold_key = DocumentKey { kind: DocumentKind::Hold, ..release_key };
    match find_document(&hold_key).map(|record| record.document.body) {
        Some(DocumentBody::Hold { amount, reason: HoldReason::Payment, .. }) if !is_released => Ok(amount),
        _ => Err(Rejection::Invalid(format!("announcement {:?} is not an open payment announcement", hold_key.number))),
    }
}

/// Returns the amount of the debt of `debtor` that a release of `number` frees.
fn find_held_amount(
    debtor: Side,
    target: ReleaseTarget,
    number: &str,
    find_document: &mut dyn FnMut(&DocumentKey) -> Option<DocumentRecord>,
) -> Result<Amount, Rejection> {
    let (issuer, kind) = match target {
        ReleaseTarget::Hold => (debtor, DocumentKind::Hold),
        ReleaseTarget::Invoice => (debtor.get_opposite(), DocumentKind::Invoice),
    };
    let record = find_document(&DocumentKey { issuer, kind, number: number.into() });
    match record.map(|record| (record.document.body, record.is_held)) {
        Some((DocumentBody::Hold { amount, .. }, _) | (DocumentBody::Invoice { amount, .. }, true)) => Ok(amount),
        _ => Err(Rejection::Invalid(format!("number {number:?} names no hold and no invoice that awaits approval"))),
    }
}

#[cfg(test)]
mod tests;
