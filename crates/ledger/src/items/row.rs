//! The rows that a store keeps of a trustline's open items, and their keys.

use serde::{Deserialize, Serialize};

use crate::{Amount, Date, HoldReason, SetOffTerms, Side, Time};

const MICROSECONDS_PER_MINUTE: i64 = 60_000_000;
const MINUTES_PER_DAY: i32 = 24 * 60;
/// Sorts an unapplied credit before every invoice.
const CREDIT_DATE: Date = Date(i32::MIN);

/// Reads up to the given number of stored rows of a queue, in order, from a position on.
pub type RowReader<'a> = &'a dyn Fn(Queue, Position, usize) -> Vec<(Position, Row)>;

/// A sorted list of rows. Each side is that of the creditor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Queue {
    /// The items with a part that a set-off may pay, by due date.
    Free(Side),
    /// The items with a part that a set-off may pay later, by that time.
    Immature(Side),
    /// The items that are held in full, by due date.
    Held(Side),
    /// The open payment announcements, oldest first.
    Announcements(Side),
    /// The other open holds, oldest first.
    Disputes(Side),
    /// The invoices that credit notes have named, open or not.
    Credited(Side),
}

impl Queue {
    /// Returns the number under which a database stores the queue.
    pub fn get_number(self) -> u8 {
        let (kind, creditor) = match self {
            Self::Free(creditor) => (0, creditor),
            Self::Immature(creditor) => (1, creditor),
            Self::Held(creditor) => (2, creditor),
            Self::Announcements(creditor) => (3, creditor),
            Self::Disputes(creditor) => (4, creditor),
            Self::Credited(creditor) => (5, creditor),
        };
        kind * 2 + creditor as u8
    }
}

/// The key of a row within its [`Queue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The date or minute by which the queue is sorted, or zero.
    pub rank: i32,
    /// The sequence number of the entry that the row is about.
    pub sequence: u64,
}

impl Position {
    /// Before every row.
    pub const MIN: Self = Self { rank: i32::MIN, sequence: 0 };
    /// After every row.
    pub const MAX: Self = Self { rank: i32::MAX, sequence: 0 };

    pub(super) fn from_sequence(sequence: u64) -> Self {
        Self { rank: 0, sequence }
    }
}

/// An element of a [`Queue`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row {
    /// An open item.
    Item(Item),
    /// The invoices of which a hold covers a part, in the order of the log.
    Hold(Vec<ItemId>),
    /// The sum of the credit notes that name an invoice.
    Credited(Amount),
}

/// The constant fields of an [`Item`], from which its position in each queue follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemId {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The due date, else the issue date, else the booking date.
    due_date: Date,
    /// The booking time in minutes, rounded up so that invoices mature in groups.
    booking_minute: i32,
}

impl ItemId {
    /// Identifies an invoice. `date` is its due date, or else its issue date.
    pub(crate) fn from_invoice(sequence: u64, booked_at: Time, date: Option<Date>) -> Self {
        let booking_minute = (booked_at.0 + MICROSECONDS_PER_MINUTE - 1).div_euclid(MICROSECONDS_PER_MINUTE) as i32;
        Self { sequence, due_date: date.unwrap_or(booked_at.get_date()), booking_minute }
    }

    pub(super) fn from_credit(sequence: u64) -> Self {
        Self { sequence, due_date: CREDIT_DATE, booking_minute: 0 }
    }

    pub(super) fn is_credit(self) -> bool {
        self.due_date == CREDIT_DATE
    }

    pub(super) fn get_due_position(self) -> Position {
        Position { rank: self.due_date.0, sequence: self.sequence }
    }

    pub(super) fn get_maturity_position(self, terms: SetOffTerms) -> Position {
        let due_minute = terms.after_due_date.then(|| self.due_date.0.saturating_mul(MINUTES_PER_DAY));
        let delay_minute = (terms.delay_hours > 0 && !self.is_credit())
            .then(|| self.booking_minute + 60 * i32::from(terms.delay_hours));
        Position { rank: due_minute.max(delay_minute).unwrap_or(i32::MIN), sequence: self.sequence }
    }

    /// Returns the time from which `terms` let a set-off pay the item.
    pub(super) fn get_maturity(self, terms: SetOffTerms) -> Time {
        Time(i64::from(self.get_maturity_position(terms).rank) * MICROSECONDS_PER_MINUTE)
    }
}

/// An invoice or a credit, with the part of it that is still open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Its identity.
    pub id: ItemId,
    /// The side to which the remainder is owed. A credit is owed to the debtor.
    pub creditor: Side,
    /// What nothing has paid yet.
    pub remainder: Amount,
    /// It exceeded the debtor's daily approval limit, and has not been approved since.
    pub is_unapproved: bool,
    /// The set-off terms exclude it until a later [`Operation::Mature`](crate::Operation::Mature).
    pub is_immature: bool,
    /// The parts that open holds cover, oldest first. Each is at most `remainder`, but they may overlap.
    pub shares: Vec<Share>,
}

/// Identifies a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldId {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The side that issued it.
    pub issuer: Side,
    /// Why it was issued.
    pub reason: HoldReason,
}

/// The part of an invoice that one hold covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The hold.
    pub hold: HoldId,
    /// The amount covered.
    pub amount: Amount,
}

impl HoldId {
    /// Returns the side whose invoices the hold covers.
    pub fn get_creditor(self) -> Side {
        self.reason.get_creditor(self.issuer)
    }

    pub(super) fn get_key(self) -> (Queue, Position) {
        let build_queue = if self.reason == HoldReason::Payment { Queue::Announcements } else { Queue::Disputes };
        (build_queue(self.get_creditor()), Position::from_sequence(self.sequence))
    }
}

impl Item {
    pub(crate) fn new(id: ItemId, creditor: Side, remainder: Amount) -> Self {
        Self { id, creditor, remainder, is_unapproved: false, is_immature: false, shares: Vec::new() }
    }

    /// Returns the sum of the shares of the holds that `is_counted` selects.
    pub fn sum_shares(&self, is_counted: impl Fn(HoldId) -> bool) -> Amount {
        self.shares.iter().filter(|share| is_counted(share.hold)).map(|share| share.amount).sum()
    }

    /// Returns the part of the remainder that no hold covers. The two sides' holds may be about different parts, so
    /// they add up.
    pub fn get_unheld_amount(&self) -> Amount {
        (self.remainder - self.sum_shares(|_| true)).max(Amount::ZERO)
    }

    /// Returns the part of the remainder that is neither disputed nor announced.
    pub(super) fn get_uncontested_amount(&self) -> Amount {
        (self.remainder - self.sum_shares(|hold| hold.reason != HoldReason::Unreconciled)).max(Amount::ZERO)
    }

    /// Returns the part of the remainder that is neither held nor awaits approval.
    pub fn get_free_amount(&self) -> Amount {
        if self.is_unapproved { Amount::ZERO } else { self.get_unheld_amount() }
    }

    pub(super) fn get_key(&self, terms: SetOffTerms) -> (Queue, Position) {
        if self.get_free_amount() == Amount::ZERO {
            (Queue::Held(self.creditor), self.id.get_due_position())
        } else if self.is_immature {
            (Queue::Immature(self.creditor), self.id.get_maturity_position(terms))
        } else {
            (Queue::Free(self.creditor), self.id.get_due_position())
        }
    }
}
