//! The typed payments of an account without a posted day, which decide whether the debtor's old debits may end.
//!
//! No payment identifies the debit that it records. Each old debit therefore takes its amount from the payments that can
//! have its money, oldest first, and stays while they fall short. So a transfer that the creditor has omitted keeps some
//! debit open, whichever it is. After a small shortfall, such as a bank's charge, only that stays.

use super::account::MAX_TRANSFER_DAYS;
use super::{Allocator, Position, Queue, Row, take_amount};
use crate::{Amount, Date, PendingCredit, Side, Sides};

/// The most days by which a payment's value date precedes the bank's date of its debit.
const MAX_LEAD_DAYS: i32 = 3;
/// The most days after a debit on which a payment without a value date may record it.
const MAX_ENTRY_DAYS: i32 = 45;
/// A transfer is at least this multiple of what banks deduct from it.
const MIN_AMOUNT_PER_CHARGE: i64 = 10;

/// What a row of [`Queue::Entered`] sums. It is the sequence number of its position.
#[derive(Clone, Copy)]
pub(crate) enum EnteredKind {
    /// It has the booking date.
    UndatedPayment,
    DatedPayment,
    CreditNote,
}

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

    /// Records a credit of `amount` to `creditor` with `date`.
    pub fn add_entered_credit(&mut self, creditor: Side, amount: Amount, date: Date, kind: EnteredKind) {
        if self.items.find_account(creditor).is_none_or(|account| account.never_posts_days()) {
            let key = (Queue::Entered(creditor), Position { rank: date.0, sequence: kind as u64 });
            let old_amount = if let Some(Row::Entered(amount)) = self.find_row(key) { amount } else { Amount::ZERO };
            self.items.changes.write_row(key, Some(Row::Entered((old_amount + amount).min(Amount::MAX))));
        }
    }

    /// Takes the amount of `debit` from the payments to `creditor` that can have it, and returns what they lack, unless a
    /// credit note has exactly that amount. Returns `None`, and takes nothing, if they lack more than a bank may charge.
    pub(super) fn take_entered_payments(&mut self, creditor: Side, debit: &PendingCredit) -> Option<Amount> {
        let (queue, bank_date) = (Queue::Entered(creditor), debit.day.add_days(-MAX_TRANSFER_DAYS));
        let first_date = bank_date.add_days(-MAX_LEAD_DAYS);
        if matches!(self.find_row((queue, Position::MIN)), Some(Row::EnteredThrough(date)) if first_date <= date) {
            return Some(Amount::ZERO);
        }
        let (mut rest, mut changes, mut credit_notes) = (debit.amount, Vec::new(), Vec::new());
        let max_row_count = 3 * (MAX_LEAD_DAYS + MAX_ENTRY_DAYS + 1) as usize;
        for (position, row) in self.read_rows(queue, Position { rank: first_date.0, sequence: 0 }, max_row_count) {
            let is_dated = position.sequence == EnteredKind::DatedPayment as u64;
            let last_date = if is_dated { debit.day } else { bank_date.add_days(MAX_ENTRY_DAYS) };
            match row {
                _ if position.rank > last_date.0 => {}
                Row::Entered(amount) if position.sequence == EnteredKind::CreditNote as u64 => {
                    credit_notes.push((position, amount))
                }
                Row::Entered(amount) if rest > Amount::ZERO => {
                    changes.push((position, amount - take_amount(&mut rest, amount)))
                }
                _ => {}
            }
        }
        if rest.0 > debit.amount.0 / MIN_AMOUNT_PER_CHARGE {
            return None;
        }
        if let Some((position, _)) = credit_notes.into_iter().find(|(_, amount)| *amount == rest) {
            changes.push((position, Amount::ZERO));
            rest = Amount::ZERO;
        }
        for (position, amount) in changes {
            self.items.changes.write_row((queue, position), (amount > Amount::ZERO).then_some(Row::Entered(amount)));
        }
        Some(rest)
    }
}
