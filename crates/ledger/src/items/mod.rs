//! A trustline's open items, and the allocation rule, which decides which invoices a credit or a set-off pays.
//!
//! Every invoice is a claim of its issuer, and every credit (credit note, payment or lift) is a claim of the debtor.
//! A credit pays the invoices that it names, and a set-off the clearable parts of the oldest due ones. Both claims of a
//! pair shrink by the same amount, so the remainders add up to the balance, apart from provisional amounts and from
//! what exceeds a limit.
//!
//! The items are rows of sorted queues in the store. The state holds only their totals and the rows that changed
//! since the last flush, so its size does not depend on the number of open invoices.

mod account;
mod allocator;
mod buffer;
mod corrections;
mod credits;
mod entered;
mod holds;
mod limits;
mod old_notes;
mod pending;
mod reports;
mod review;
mod row;
mod set_offs;
mod statements;

use serde::{Deserialize, Serialize};

pub(crate) use account::{Account, StatementProgress};
pub(crate) use allocator::Allocator;
pub use buffer::{QueueChanges, RowChanges};
pub(crate) use credits::CreditTarget;
pub(crate) use holds::HoldPlan;
pub use limits::{Cause, ItemLimits};
pub use pending::PendingRecord;
pub use reports::UnlistedAmounts;
pub use row::{HoldId, HoldRow, Item, ItemId, Position, Queue, Row, RowReader, SavedInvoice, Share};
pub use set_offs::SetOffPart;
pub(crate) use set_offs::take_amount;
pub use statements::StatedRow;

use crate::{Amount, Date, Side, Sides, Time};

/// The open items of one trustline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenItems {
    /// By creditor: what is held or awaits approval.
    pub held: Sides<Total>,
    /// By creditor: what is not held, but is too recent or not due under the set-off terms.
    pub immature: Sides<Total>,
    /// By creditor: the sum of [`Item::get_clearable_amount`].
    pub clearable: Sides<Total>,
    /// By the creditor of the account: the unapplied credit.
    pub credit: Sides<Total>,
    /// By creditor: the sum of [`Item::get_excess_hold`].
    pub excess_holds: Sides<Total>,
    /// By creditor: the latest date of a payment or a credit note.
    pub last_credit_dates: Sides<Option<Date>>,
    /// By creditor: the sum of the set-offs of its invoices, with what they have left as credit.
    pub set_off_amounts: Sides<Amount>,
    /// By creditor: the set-offs that found their debt paid by other money.
    pub paid_set_off_amounts: Sides<Amount>,
    /// By creditor.
    pub accounts: Sides<Option<Box<Account>>>,
    /// When the first immature item matures, or the booking time of an entry that deferred a set-off.
    pub next_maturity: Option<Time>,
    /// The rows that differ from the stored ones.
    pub changes: RowChanges,
}

/// A sum of amounts. Limits bound only the balance, so the claims of one side may exceed an [`Amount`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Total(pub i128);

impl Total {
    /// Returns the sum, capped far above every balance.
    pub fn get_amount(self) -> Amount {
        Amount(self.0.clamp(i128::from(i64::MIN / 4), i128::from(i64::MAX / 4)) as i64)
    }

    pub fn add_amount(&mut self, amount: Amount) {
        self.0 += i128::from(amount.0);
    }
}

/// One step of the allocation rule, which the books record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemEvent<'a> {
    /// The entry added an invoice, or a credit of which the item's `remainder` paid nothing.
    Added(&'a Item),
    /// The remainder, the holds, the approval or the limits of an item changed.
    Changed(&'a Item),
    /// An item was paid.
    Paid {
        /// The sequence number of the credit, or `None` for a bilateral set-off.
        source: Option<u64>,
        /// The item afterwards.
        item: &'a Item,
        /// By how much its remainder fell.
        amount: Amount,
    },
    /// The entry is a credit note that names an invoice, which need not be open. This precedes its other events.
    Credited {
        /// The invoice.
        invoice: ItemId,
        /// The amount of the credit note.
        amount: Amount,
    },
    /// The part of an invoice that a hold covers changed.
    Held {
        /// The hold.
        hold: HoldId,
        /// The invoice.
        invoice: ItemId,
        /// The new part less the old one.
        change: Amount,
    },
    /// Lifts became final, under the rules of version 7. The entry's `Paid` events and its credit follow.
    Finalized {
        /// The side whose claims they pay.
        creditor: Side,
        /// Their net amount.
        amount: Amount,
    },
    /// A statement changed the remainder of an invoice, which may have been closed, or of an earlier credit.
    Adjusted {
        /// The item afterwards.
        item: &'a Item,
        /// The new remainder less the old one.
        change: Amount,
    },
    /// More of the set-offs of an invoice turned out to have paid what other money paid too.
    PaidTwice {
        /// The invoice's issuer.
        creditor: Side,
        /// The sequence number of the invoice.
        invoice: u64,
        /// The further amount.
        amount: Amount,
    },
    /// A pending credit or a question was added, or a pending credit became a question.
    PendingAdded(&'a PendingRecord),
    /// A pending credit or a question ended.
    PendingEnded(&'a PendingRecord),
}
