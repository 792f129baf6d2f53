//! A trustline's open items, and the allocation rule, which decides which invoices a credit or a set-off pays.
//!
//! Every invoice is a claim of its issuer, and every credit (credit note, payment or lift) is a claim of the debtor.
//! A credit pays the invoices that it names. Then, after every entry, the two firms' free claims cancel each other
//! until one firm has none. Both claims of a pair shrink by the same amount, so the remainders add up to the balance.
//!
//! The items are rows of sorted queues in the store. The state holds only their totals and the rows that changed
//! since the last flush, so its size does not depend on the number of open invoices.

mod allocator;
mod buffer;
mod credits;
mod holds;
mod row;

use serde::{Deserialize, Serialize};

pub(crate) use allocator::Allocator;
pub use buffer::{QueueChanges, RowChanges};
pub(crate) use credits::CreditTarget;
pub(crate) use holds::HoldPlan;
pub use row::{HoldId, Item, ItemId, Position, Queue, Row, RowReader, Share};

use crate::{Amount, Sides, Time};

/// The open items of one trustline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenItems {
    /// By creditor: what is held or awaits approval.
    pub held: Sides<Total>,
    /// By creditor: what is not held, but is too recent or not due under the set-off terms.
    pub immature: Sides<Total>,
    /// When the first immature item matures, or the booking time of an entry that deferred a set-off.
    pub next_maturity: Option<Time>,
    /// The rows that differ from the stored ones.
    pub changes: RowChanges,
}

/// A sum of amounts. Limits bound only the balance, so the claims of one side may exceed an [`Amount`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Total(i128);

impl Total {
    /// Returns the sum, capped far above every balance.
    pub fn get_amount(self) -> Amount {
        Amount(self.0.min(i128::from(i64::MAX / 4)) as i64)
    }

    fn add_amount(&mut self, amount: Amount) {
        self.0 += i128::from(amount.0);
    }
}

/// One step of the allocation rule, which the books record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemEvent<'a> {
    /// The entry added an invoice, or a credit of which the item's `remainder` paid nothing.
    Added(&'a Item),
    /// The remainder, the holds or the approval of an item changed.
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
}
