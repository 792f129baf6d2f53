//! The rows that a store keeps of a trustline's open items, and their keys.

use serde::{Deserialize, Serialize};

use super::{Cause, ItemLimits, PendingRecord, SetOffPart, StatedRow, UnlistedAmounts};
use crate::{
    Amount, Date, Digest, Document, DocumentBody, DocumentKind, Exclusion, HoldReason, InvoiceFields, ItemList,
    SetOffTerms, Side, Time,
};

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
    /// The items that are held in full, and the closed ones that still lower the clearable amount, by due date.
    Held(Side),
    /// The open payment announcements, oldest first.
    Announcements(Side),
    /// The other open holds, oldest first.
    Disputes(Side),
    /// The invoices that credit notes have named, open or not.
    Credited(Side),
    /// The invoices with a part that a payment may pay, but none that a set-off may pay, by due date.
    Waiting(Side),
    /// The closed invoices that are excluded, by due date.
    Closed(Side),
    /// The credits that are owed to this side and never set off, oldest first.
    Credits(Side),
    /// The parts of all set-offs, in the order of the log.
    SetOffs(Side),
    /// The pending credits, by day.
    Pending(Side),
    /// The questions, by day.
    Questions(Side),
    /// The invoice numbers that pending credits and questions name, by hash.
    Named(Side),
    /// The rows of the creditor's or the debtor's last statement, by the hash of their numbers.
    Stated(Side, ItemList),
    /// The numbers that earlier releases have not imported, by year and hash.
    Verdicts(Side),
    /// The announcements that count against the rest of their invoices too, by the day that ends that.
    Announced(Side),
    /// In version 9: the debtor's ended reports of open invoices, by the first day whose list of payables has them, and
    /// by invoice.
    Reported(Side),
    /// The invoices with ended reports or decreases that the last list of payables may lack, in the order of the log.
    Unlisted(Side),
    /// The invoices whose dates or totals are corrected, in the order of the log.
    Corrected(Side),
    /// The invoices that a row of the debtor's incomplete list bounds, by the day of its import.
    PayableCaps(Side),
    /// Without a posted day: the payments that no ended debit of the debtor has taken, by date.
    Entered(Side),
}

impl Queue {
    /// Returns the queues that have the open invoices of `creditor`.
    pub fn list_invoice_queues(creditor: Side) -> [Self; 4] {
        [Self::Free, Self::Waiting, Self::Immature, Self::Held].map(|build_queue| build_queue(creditor))
    }

    pub(crate) fn from_pending(creditor: Side, is_question: bool) -> Self {
        if is_question { Self::Questions(creditor) } else { Self::Pending(creditor) }
    }

    /// Returns the number under which a database stores the queue.
    pub fn get_number(self) -> u8 {
        let (kind, creditor) = match self {
            Self::Free(creditor) => (0, creditor),
            Self::Immature(creditor) => (1, creditor),
            Self::Held(creditor) => (2, creditor),
            Self::Announcements(creditor) => (3, creditor),
            Self::Disputes(creditor) => (4, creditor),
            Self::Credited(creditor) => (5, creditor),
            Self::Waiting(creditor) => (6, creditor),
            Self::Closed(creditor) => (7, creditor),
            Self::Credits(creditor) => (8, creditor),
            Self::SetOffs(creditor) => (9, creditor),
            Self::Pending(creditor) => (10, creditor),
            Self::Questions(creditor) => (11, creditor),
            Self::Named(creditor) => (12, creditor),
            Self::Stated(creditor, ItemList::Receivables) => (13, creditor),
            Self::Stated(creditor, ItemList::Payables) => (14, creditor),
            Self::Verdicts(creditor) => (15, creditor),
            Self::Announced(creditor) => (16, creditor),
            Self::Reported(creditor) => (17, creditor),
            Self::Unlisted(creditor) => (18, creditor),
            Self::Corrected(creditor) => (19, creditor),
            Self::PayableCaps(creditor) => (20, creditor),
            Self::Entered(creditor) => (21, creditor),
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

    /// Returns a position in [`Queue::Named`] for an invoice whose number is not at hand. No number has it.
    pub(super) fn from_invoice(id: ItemId) -> Self {
        Self { rank: -1, sequence: id.sequence }
    }

    /// Returns 93 bits of a hash that the spellings of an invoice `number` share. The rank is not negative.
    pub fn from_number(number: &str) -> Self {
        let digest = Digest::compute(&[DocumentKind::Invoice.get_identity(number).as_bytes()]);
        let bits = u128::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
        Self { rank: ((bits >> 97) as i32).min(i32::MAX - 1), sequence: bits as u64 >> 2 }
    }

    /// Returns the first position after this one.
    pub fn get_next(self) -> Self {
        Self { sequence: self.sequence.saturating_add(1), ..self }
    }
}

/// An element of a [`Queue`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row {
    /// An open item.
    Item(Item),
    /// An open hold.
    Hold(HoldRow),
    /// The sum of the credit notes that name an invoice.
    Credited(Amount),
    /// Some parts of one set-off.
    SetOffs(Vec<SetOffPart>),
    /// A pending credit or a question.
    Pending(Box<PendingRecord>),
    /// The sum of the pending credits that name a number, and its invoice if the trustline has that.
    Named(Amount, Option<ItemId>),
    /// A row of a statement.
    Stated(StatedRow),
    /// Why an earlier release has not imported an invoice.
    Verdict(Exclusion),
    /// What an announcement has added to rows of [`Queue::Named`].
    Announced(Vec<(Position, Amount)>),
    /// What the ended reports of one day have paid of an invoice.
    Reported(Amount),
    /// What the last list of payables may lack of an invoice.
    Unlisted(UnlistedAmounts),
    /// An invoice after its last correction.
    Corrected(SavedInvoice),
    /// A row of [`Queue::PayableCaps`], whose position has all of its content.
    PayableCap,
    /// What is left of the payments of one day, with or without a value date.
    Entered(Amount),
    /// The date of the last credit from before version 11.
    EnteredThrough(Date),
}

impl Row {
    /// Returns the item of a row that has one.
    pub fn into_item(self) -> Option<Item> {
        if let Self::Item(item) = self { Some(item) } else { None }
    }

    pub(crate) fn into_pending_record(self) -> Option<PendingRecord> {
        if let Self::Pending(record) = self { Some(*record) } else { None }
    }
}

/// An open hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRow {
    /// The invoices of which it covers a part, in the order of the log.
    pub invoices: Vec<ItemId>,
    /// The booking date of its entry.
    pub date: Date,
    /// Its number and reason, if a release before ledger version 7 has derived it from a transfer or an import.
    pub derived: Option<(String, HoldReason)>,
}

/// An invoice as its entry or its last correction has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedInvoice {
    /// Its identity.
    pub id: ItemId,
    /// Its total.
    pub amount: Amount,
    /// Its issue date, else its booking date.
    pub issue_date: Date,
    pub(super) has_due_date: bool,
    is_imported: bool,
}

impl SavedInvoice {
    /// Returns the invoice of the entry with `sequence` and `booked_at`, if `document` is one.
    pub(crate) fn from_document(sequence: u64, booked_at: Time, document: &Document) -> Option<Self> {
        let InvoiceFields { amount, issue_date, due_date } = document.get_invoice()?;
        let issue_date = issue_date.unwrap_or(booked_at.get_date());
        let booking_minute = (booked_at.0 + MICROSECONDS_PER_MINUTE - 1).div_euclid(MICROSECONDS_PER_MINUTE) as i32;
        let id = ItemId { sequence, due_date: due_date.unwrap_or(issue_date), booking_minute };
        let is_imported = matches!(document.body, DocumentBody::ImportedInvoice { .. });
        Some(Self { id, amount, issue_date, has_due_date: due_date.is_some(), is_imported })
    }

    /// Returns its due date, if it has one.
    pub fn get_due_date(self) -> Option<Date> {
        self.has_due_date.then_some(self.id.due_date)
    }

    /// Returns the item of which nothing is paid.
    pub(crate) fn to_item(self, creditor: Side) -> Item {
        let Self { id, amount, issue_date, has_due_date, is_imported } = self;
        let mut item = Item { issue_date, has_due_date, ..Item::new(id, creditor, amount) };
        item.change_limits(|limits| limits.is_imported = is_imported);
        item
    }
}

/// The fields of an [`Item`] from which its position in each queue follows. Only a correction changes any, and the ids
/// from before and after it are equal.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct ItemId {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The due date, else the issue date, else the booking date.
    pub(super) due_date: Date,
    /// The booking time in minutes, rounded up so that invoices mature in groups.
    booking_minute: i32,
}

impl PartialEq for ItemId {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl ItemId {
    pub(super) fn from_credit(sequence: u64) -> Self {
        Self { sequence, due_date: CREDIT_DATE, booking_minute: 0 }
    }

    /// Returns whether the item is a credit, as opposed to an invoice.
    pub fn is_credit(self) -> bool {
        self.due_date == CREDIT_DATE
    }

    /// Returns an invoice's due date, else its issue date, else its booking date.
    pub fn get_due_date(self) -> Date {
        self.due_date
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
    /// The amount of its entry less its set-offs. No more than this is ever clearable.
    pub ceiling: Amount,
    /// An invoice's issue date, else its booking date.
    pub issue_date: Date,
    pub(super) has_due_date: bool,
    /// It exceeded the debtor's daily approval limit, and has not been approved since.
    pub is_unapproved: bool,
    /// The set-off terms exclude it until a later entry matures it.
    pub is_immature: bool,
    /// The parts that open holds cover, oldest first. They may overlap, and after a statement exceed `remainder`.
    pub shares: Vec<Share>,
    /// See [`Item::get_limits`].
    pub limits: Option<Box<ItemLimits>>,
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
    pub(super) fn new(id: ItemId, creditor: Side, remainder: Amount) -> Self {
        Self {
            id,
            creditor,
            remainder,
            ceiling: remainder,
            issue_date: Date::default(),
            has_due_date: false,
            is_unapproved: false,
            is_immature: false,
            shares: Vec::new(),
            limits: None,
        }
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

    /// Returns the part of the remainder that is neither held nor excluded, and awaits no approval.
    pub fn get_free_amount(&self) -> Amount {
        if self.is_unapproved || self.get_limits().exclusion.is_some() {
            Amount::ZERO
        } else {
            self.get_unheld_amount()
        }
    }

    /// Returns where the item is stored, or `None` if nothing is left to know of it.
    pub(super) fn get_key(&self, terms: SetOffTerms) -> Option<(Queue, Position)> {
        let limits = self.get_limits();
        let build_queue = if self.remainder == Amount::ZERO {
            let is_counted = !self.shares.is_empty() || self.get_unconfirmed_credit() > Amount::ZERO;
            if is_counted { Queue::Held } else { limits.exclusion.map(|_| Queue::Closed)? }
        } else if limits.is_retained {
            Queue::Credits
        } else if self.get_free_amount() == Amount::ZERO {
            Queue::Held
        } else if self.sum_parts_from(Cause::Immature) == Amount::ZERO {
            Queue::Waiting
        } else if self.is_immature {
            return Some((Queue::Immature(self.creditor), self.id.get_maturity_position(terms)));
        } else {
            Queue::Free
        };
        Some((build_queue(self.creditor), self.id.get_due_position()))
    }
}
