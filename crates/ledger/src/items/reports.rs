//! How a debtor's announcement or bank debit keeps bounding its invoices after an entry of the creditor has ended it.

use std::collections::BTreeMap;

use super::account::MAX_TRANSFER_DAYS;
use super::{Allocator, HoldId, Item, ItemLimits, OpenItems, Position, Queue, Row, RowReader};
use crate::{Amount, Date, EntryRules, Side};

/// By how much an ended report lowers the bounds of one invoice.
pub(super) struct EndedReport {
    /// The increase of [`ItemLimits::debited`].
    debited_amount: Amount,
    /// The decrease of [`ItemLimits::payable`].
    unlisted_amount: Amount,
}

impl EndedReport {
    pub fn lower_bounds(&self, limits: &mut ItemLimits) {
        limits.debited += self.debited_amount;
        limits.payable = limits.payable.map(|payable| (payable - self.unlisted_amount).max(Amount::ZERO));
    }
}

impl Allocator<'_> {
    /// Returns the first day whose list of payables has the money of the open announcement `hold`.
    pub(super) fn get_listing_day(&self, hold: HoldId) -> Date {
        self.read_hold(hold).map_or(self.booked_at.get_date(), |row| row.date).add_days(MAX_TRANSFER_DAYS)
    }

    /// Records that a report of `amount` on `invoice` has ended, which lists of payables before `listing_day` may lack.
    pub(super) fn end_report(&mut self, invoice: &Item, amount: Amount, listing_day: Date) -> EndedReport {
        let (creditor, mut report) =
            (invoice.creditor, EndedReport { debited_amount: amount, unlisted_amount: Amount::ZERO });
        if self.rules < EntryRules::Version9 || amount <= Amount::ZERO {
            return report;
        }
        if invoice.get_limits().debited == Amount::ZERO {
            report.debited_amount += self.get_credited_amount(creditor, invoice.id);
        }
        if Some(listing_day) > self.items.get_listed_day(creditor) && invoice.remainder > Amount::ZERO {
            report.unlisted_amount = amount;
            let key = (Queue::Reported(creditor), Position { rank: listing_day.0, sequence: invoice.id.sequence });
            let old_amount = if let Some(Row::Reported(amount)) = self.find_row(key) { amount } else { Amount::ZERO };
            self.items.changes.write_row(key, Some(Row::Reported((old_amount + amount).min(Amount::MAX))));
        }
        report
    }

    /// Ends the announcement `hold`, whose money an earlier payment has booked.
    pub fn acknowledge_announcement(&mut self, hold: HoldId) {
        let (creditor, listing_day) = (hold.get_creditor(), self.get_listing_day(hold));
        for (id, amount) in self.release_hold(hold) {
            let invoice = self.find_item(creditor, id).filter(|_| self.rules >= EntryRules::Version9);
            let Some(invoice) = invoice else { continue };
            let report = EndedReport { debited_amount: Amount::ZERO, ..self.end_report(&invoice, amount, listing_day) };
            if invoice.get_limits().payable.is_some() {
                self.change_invoice_limits(creditor, Some(id), |limits| report.lower_bounds(limits));
            }
        }
    }

    /// Returns the ended reports that the last list of payables may lack, by the sequence number of the invoice.
    pub fn sum_unlisted_reports(&mut self, creditor: Side) -> BTreeMap<u64, Amount> {
        if self.rules < EntryRules::Version9 {
            return BTreeMap::new();
        }
        let from = get_first_unlisted_position(self.items.get_listed_day(creditor));
        sum_by_invoice(self.read_rows(Queue::Reported(creditor), from, usize::MAX))
    }
}

impl OpenItems {
    /// Returns what ended reports have taken off [`ItemLimits::payable`], by the sequence number of the invoice.
    pub fn sum_unlisted_reports(&self, creditor: Side, read_stored: RowReader<'_>) -> BTreeMap<u64, Amount> {
        let from = get_first_unlisted_position(self.get_listed_day(creditor));
        sum_by_invoice(self.changes.read_rows(Queue::Reported(creditor), from, usize::MAX, read_stored))
    }

    /// Returns the day of the last complete list of payables on the account of `creditor`.
    fn get_listed_day(&self, creditor: Side) -> Option<Date> {
        self.find_account(creditor)?.get_statement_day(creditor.get_opposite())
    }
}

fn get_first_unlisted_position(listed_day: Option<Date>) -> Position {
    listed_day.map_or(Position::MIN, |day| Position { rank: day.add_days(1).0, sequence: 0 })
}

fn sum_by_invoice(rows: Vec<(Position, Row)>) -> BTreeMap<u64, Amount> {
    let mut sums = BTreeMap::new();
    for (position, row) in rows {
        if let Row::Reported(amount) = row {
            *sums.entry(position.sequence).or_default() += amount;
        }
    }
    sums
}
