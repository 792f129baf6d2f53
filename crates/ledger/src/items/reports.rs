//! How a debtor's announcement or bank debit keeps bounding its invoices after an entry of the creditor has ended it,
//! and how its list of payables keeps bounding them after later payments.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::account::MAX_TRANSFER_DAYS;
use super::{Allocator, HoldId, Item, ItemLimits, OpenItems, Position, Queue, Row};
use crate::{Amount, Date, EntryRules, Side};

/// What may have been paid of one invoice since the day of the last list of payables.
///
/// Each sum gives a bound of its own, so nothing decides whether a report and a decrease are the same money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlistedAmounts {
    /// The first day whose list has all of it.
    listing_day: Date,
    /// The sum of the debtor's ended reports.
    reported: Amount,
    /// The sum of the source's decreases.
    decreased: Amount,
}

impl UnlistedAmounts {
    fn get_deduction(self) -> Amount {
        self.reported.max(self.decreased)
    }
}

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
        limits.lower_payable(self.unlisted_amount);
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
        if invoice.remainder == Amount::ZERO || Some(listing_day) <= self.items.get_listed_day(creditor) {
            return report;
        }
        if self.rules >= EntryRules::Version10 {
            report.unlisted_amount = self.change_unlisted(invoice, listing_day, |sums| sums.reported += amount);
        } else {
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

    /// Records that the source has taken `amount` off `invoice` by `day`, and left it open. Returns by how much that
    /// lowers [`ItemLimits::payable`].
    pub(super) fn add_unlisted_decrease(&mut self, invoice: &Item, amount: Amount, day: Date) -> Amount {
        // A list may be made before its day ends.
        self.change_unlisted(invoice, day.add_days(1), |sums| sums.decreased += amount)
    }

    /// Records the decreases of earlier versions, at the latest date that they can have.
    pub fn convert_old_decreases(&mut self) {
        for creditor in Side::ALL {
            let last_date = self.items.last_credit_dates[creditor].max(self.items.get_posted_day(creditor));
            let Some(listing_day) = last_date.map(|date| date.add_days(1)) else { continue };
            let mut invoices = self.read_invoices(creditor);
            invoices.retain(|invoice| Amount::ZERO < invoice.remainder && invoice.remainder < invoice.ceiling);
            invoices.sort_unstable_by_key(|invoice| invoice.id.sequence);
            for invoice in invoices {
                let decreased = invoice.ceiling - invoice.remainder;
                let amount = self.change_unlisted(&invoice, listing_day, |sums| sums.decreased = decreased);
                if invoice.get_limits().payable.is_some() {
                    self.change_invoice_limits(creditor, Some(invoice.id), |limits| limits.lower_payable(amount));
                }
            }
        }
    }

    /// Applies `change` to the row of `invoice`, unless the last list of payables is from `listing_day` or later.
    /// Returns the increase of its deduction.
    fn change_unlisted(
        &mut self,
        invoice: &Item,
        listing_day: Date,
        change: impl FnOnce(&mut UnlistedAmounts),
    ) -> Amount {
        if self.rules < EntryRules::Version10 || Some(listing_day) <= self.items.get_listed_day(invoice.creditor) {
            return Amount::ZERO;
        }
        let empty = UnlistedAmounts { listing_day, reported: Amount::ZERO, decreased: Amount::ZERO };
        let old = self.find_unlisted(invoice).unwrap_or(empty);
        let mut new = UnlistedAmounts { listing_day: listing_day.max(old.listing_day), ..old };
        change(&mut new);
        [new.reported, new.decreased] = [new.reported, new.decreased].map(|sum| sum.min(Amount::MAX));
        self.items.changes.write_row(get_unlisted_key(invoice), Some(Row::Unlisted(new)));
        (new.get_deduction() - old.get_deduction()).max(Amount::ZERO)
    }

    /// Deletes the rows that the list of payables through `listed_day` has. Returns what it may lack, by the sequence
    /// number of the invoice.
    pub(super) fn review_unlisted_amounts(&mut self, creditor: Side, listed_day: Date) -> BTreeMap<u64, Amount> {
        let mut amounts = self.sum_version_9_reports(creditor);
        self.scan_rows(Queue::Unlisted(creditor), |allocator, position, row| match row {
            Row::Unlisted(sums) if sums.listing_day > listed_day => {
                *amounts.entry(position.sequence).or_default() += sums.get_deduction();
            }
            _ => allocator.items.changes.write_row((Queue::Unlisted(creditor), position), None),
        });
        amounts
    }

    /// Records that a row of the debtor's incomplete list of `day` bounds `invoice`.
    pub fn add_payable_cap(&mut self, invoice: &Item, day: Date) {
        if self.rules >= EntryRules::Version11 {
            let position = Position { rank: day.min(self.booked_at.get_date()).0, sequence: invoice.id.sequence };
            self.items.changes.write_row((Queue::PayableCaps(invoice.creditor), position), Some(Row::PayableCap));
        }
    }

    /// Deletes the rows of [`Self::add_payable_cap`] from before `listed_day`. Returns the sequence numbers of the invoices
    /// of the others, which may be newer than the list of payables through that day.
    pub(super) fn review_payable_caps(&mut self, creditor: Side, listed_day: Date) -> BTreeSet<u64> {
        let (queue, mut sequences) = (Queue::PayableCaps(creditor), BTreeSet::new());
        self.scan_rows(queue, |allocator, position, _| match position.rank < listed_day.0 {
            true => allocator.items.changes.write_row((queue, position), None),
            false => _ = sequences.insert(position.sequence),
        });
        sequences
    }

    /// Returns what the last complete list of payables may lack of `invoice`.
    pub fn get_unlisted_amount(&mut self, invoice: &Item) -> Amount {
        let old_amount = self.sum_version_9_reports(invoice.creditor).remove(&invoice.id.sequence).unwrap_or_default();
        old_amount + self.find_unlisted(invoice).map_or(Amount::ZERO, UnlistedAmounts::get_deduction)
    }

    fn find_unlisted(&self, invoice: &Item) -> Option<UnlistedAmounts> {
        if let Row::Unlisted(sums) = self.find_row(get_unlisted_key(invoice))? { Some(sums) } else { None }
    }

    /// Returns the rows of [`Queue::Reported`] that the last list of payables may lack, by the sequence number of the invoice.
    fn sum_version_9_reports(&mut self, creditor: Side) -> BTreeMap<u64, Amount> {
        let mut sums = BTreeMap::new();
        if self.rules < EntryRules::Version9 {
            return sums;
        }
        let rank = self.items.get_listed_day(creditor).map_or(i32::MIN, |day| day.add_days(1).0);
        for (position, row) in self.read_rows(Queue::Reported(creditor), Position { rank, sequence: 0 }, usize::MAX) {
            if let Row::Reported(amount) = row {
                *sums.entry(position.sequence).or_default() += amount;
            }
        }
        sums
    }
}

impl OpenItems {
    /// Returns the day of the last complete list of payables on the account of `creditor`.
    pub(super) fn get_listed_day(&self, creditor: Side) -> Option<Date> {
        self.find_account(creditor)?.get_statement_day(creditor.get_opposite())
    }
}

fn get_unlisted_key(invoice: &Item) -> (Queue, Position) {
    (Queue::Unlisted(invoice.creditor), Position::from_sequence(invoice.id.sequence))
}
