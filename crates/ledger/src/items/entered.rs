//! The typed payments of an account without a posted day, which decide whether the debtor's old debits may end.
//!
//! No payment identifies the debit that it records. Each old debit therefore takes its amount from the payments that can
//! have its money, oldest first, and stays while they fall short. So a transfer that the creditor has omitted keeps some
//! debit open, whichever it is.

use super::account::MAX_TRANSFER_DAYS;
use super::{Allocator, Position, Queue, Row, take_amount};
use crate::{Amount, Date, PendingCredit, Side, Sides};

/// The most days by which a payment's value date precedes the bank's date of its debit.
const MAX_LEAD_DAYS: i32 = 3;
/// The most days after a debit on which a payment without a value date may record it.
const MAX_ENTRY_DAYS: i32 = 45;

impl Allocator<'_> {
    /// Records the dates of the last credits from before version 11, whose payments have no rows.
    pub fn mark_earlier_payments(&mut self, last_dates: Sides<Option<Date>>) {
        for creditor in Side::ALL {
            if let Some(date) = last_dates[creditor] {
                self.items
                    .changes
                    .write_row((Queue::Entered(creditor), Position::MIN), Some(Row::EnteredThrough(date)));
            }
        }
    }

    /// Records a payment of `amount` to `creditor` with `date`, which is its booking date unless it `has_value_date`.
    pub fn add_entered_payment(&mut self, creditor: Side, amount: Amount, date: Date, has_value_date: bool) {
        if self.items.find_account(creditor).is_none_or(|account| account.never_posts_days()) {
            let key = (Queue::Entered(creditor), Position { rank: date.0, sequence: has_value_date.into() });
            let old_amount = if let Some(Row::Entered(amount)) = self.find_row(key) { amount } else { Amount::ZERO };
            self.items.changes.write_row(key, Some(Row::Entered((old_amount + amount).min(Amount::MAX))));
        }
    }

    /// Takes the amount of `debit` from the payments to `creditor` that can have it. Returns `false`, and takes nothing,
    /// if they fall short.
    pub(super) fn take_entered_payments(&mut self, creditor: Side, debit: &PendingCredit) -> bool {
        let (queue, bank_date) = (Queue::Entered(creditor), debit.day.add_days(-MAX_TRANSFER_DAYS));
        let first_date = bank_date.add_days(-MAX_LEAD_DAYS);
        if matches!(self.find_row((queue, Position::MIN)), Some(Row::EnteredThrough(date)) if first_date <= date) {
            return true;
        }
        let (mut rest, mut changes) = (debit.amount, Vec::new());
        let max_row_count = 2 * (MAX_LEAD_DAYS + MAX_ENTRY_DAYS + 1) as usize;
        for (position, row) in self.read_rows(queue, Position { rank: first_date.0, sequence: 0 }, max_row_count) {
            let last_date = if position.sequence == 0 { bank_date.add_days(MAX_ENTRY_DAYS) } else { debit.day };
            if let Row::Entered(amount) = row
                && position.rank <= last_date.0
                && rest > Amount::ZERO
            {
                changes.push((position, amount - take_amount(&mut rest, amount)));
            }
        }
        for (position, amount) in changes.into_iter().filter(|_| rest == Amount::ZERO) {
            self.items.changes.write_row((queue, position), (amount > Amount::ZERO).then_some(Row::Entered(amount)));
        }
        rest == Amount::ZERO
    }
}
