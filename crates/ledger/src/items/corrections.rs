//! Corrected dates and totals of invoices. Entries and rows keep the first ones, so each lookup checks for a correction.

use super::{Allocator, OpenItems, Position, Queue, Row, RowReader, SavedInvoice};
use crate::{Amount, Date, Side};

impl OpenItems {
    /// Returns the invoice of `creditor` with `sequence` after its last correction, if it has had one.
    pub fn find_correction(&self, creditor: Side, sequence: u64, read_stored: RowReader<'_>) -> Option<SavedInvoice> {
        let key = (Queue::Corrected(creditor), Position::from_sequence(sequence));
        if let Row::Corrected(invoice) = self.changes.find_row(key, read_stored)? { Some(invoice) } else { None }
    }
}

impl Allocator<'_> {
    /// Returns `invoice` of `creditor` with its current total and dates.
    pub fn get_corrected(&self, creditor: Side, invoice: SavedInvoice) -> SavedInvoice {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        self.items.find_correction(creditor, invoice.id.sequence, &read_stored).unwrap_or(invoice)
    }

    /// Gives `invoice` of `creditor` new dates, and at least `total`. What a higher total adds is clearable only once a
    /// statement has raised the open amount, which needs the debtor's approval.
    pub fn correct_invoice(
        &mut self,
        creditor: Side,
        invoice: SavedInvoice,
        total: Amount,
        issue_date: Date,
        due_date: Option<Date>,
    ) {
        let (old, item) = (self.get_corrected(creditor, invoice), self.find_item(creditor, invoice.id));
        let mut new = old;
        (new.amount, new.issue_date) = (total.max(old.amount), issue_date);
        (new.id.due_date, new.has_due_date) = (due_date.unwrap_or(issue_date), due_date.is_some());
        let key = (Queue::Corrected(creditor), Position::from_sequence(new.id.sequence));
        self.items.changes.write_row(key, Some(Row::Corrected(new)));
        let Some(mut item) = item else { return };
        // The debtor has relied on the old date for its time to dispute.
        let needs_approval = new.id.get_maturity(self.terms).max(self.booked_at) < old.id.get_maturity(self.terms);
        self.items.get_account_mut(creditor);
        self.update_item(&mut item, |allocator, item| {
            (item.id, item.issue_date, item.has_due_date) = (new.id, new.issue_date, new.has_due_date);
            item.ceiling += new.amount - old.amount;
            item.change_limits(|limits| limits.approved = needs_approval.then_some(Amount::ZERO).or(limits.approved));
            allocator.items.get_account_mut(creditor).evaluate_invoice(item, allocator.booked_at.get_date());
        });
    }
}
