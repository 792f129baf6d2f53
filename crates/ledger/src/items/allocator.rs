//! Reads and changes the open items for one entry, and keeps their totals.

use super::{Item, ItemEvent, ItemId, ItemLimits, OpenItems, Position, Queue, Row, RowReader};
use crate::{Amount, Date, EntryRules, History, Party, SetOffTerms, Side, Sides, Time};

/// The most invoices of one side that mature in one entry, which bounds its time and memory.
const MAX_MATURING_COUNT: usize = 1024;

/// The number of rows that a scan reads at a time.
const SCAN_BATCH_SIZE: usize = 1024;

impl OpenItems {
    /// See [`Allocator::find_item`].
    pub fn find_item(
        &self,
        creditor: Side,
        id: ItemId,
        terms: SetOffTerms,
        read_stored: RowReader<'_>,
    ) -> Option<Item> {
        let id = self.find_correction(creditor, id.sequence, read_stored).map_or(id, |invoice| invoice.id);
        let queues = [Queue::Held, Queue::Free, Queue::Waiting, Queue::Closed];
        let keys = queues.into_iter().map(|build_queue| (build_queue(creditor), id.get_due_position()));
        let mut keys = keys.chain([(Queue::Immature(creditor), id.get_maturity_position(terms))]);
        // An item is in one queue, so one that is buffered needs no read of the others.
        let buffered = keys.clone().find_map(|key| self.changes.find_row(key, &|_, _, _| Vec::new()));
        buffered.or_else(|| keys.find_map(|key| self.changes.find_row(key, read_stored)))?.into_item()
    }
}

/// The application of one entry to the open items.
pub(crate) struct Allocator<'a> {
    pub items: &'a mut OpenItems,
    pub history: &'a mut dyn History,
    /// The set-off terms that both sides' terms amount to.
    pub terms: SetOffTerms,
    /// The sequence number of the entry.
    pub sequence: u64,
    pub booked_at: Time,
    /// Under version 1 rules no credit changes a hold, which may therefore exceed its invoice's remainder.
    pub is_version_1: bool,
    pub rules: EntryRules,
    /// The entry is a credit note, which from version 9 on is never taken for the money of an announcement.
    pub is_credit_note: bool,
    /// The date of the entry's payment or credit note, else its booking date.
    pub credit_date: Date,
    /// By creditor: what lifts have taken or reserved of its claims, if those may include a credit.
    pub lifted_claims: Sides<Amount>,
    /// The number of rows in the last read of the store.
    pub read_count: usize,
    /// The entry's author, against whose quota the scans count.
    pub author: &'a mut Party,
}

impl Allocator<'_> {
    /// Adds the entry's invoice, whose document has `number`.
    pub fn add_invoice(&mut self, mut invoice: Item, number: &str) {
        if invoice.limits.is_some() || self.items.find_account(invoice.creditor).is_some() {
            self.inherit_limits(&mut invoice, || Position::from_number(number));
            let account = self.items.get_account_mut(invoice.creditor);
            account.posted_volume.add_amount(invoice.remainder);
            account.evaluate_invoice(&mut invoice, self.booked_at.get_date());
        }
        invoice.is_immature = invoice.id.get_maturity(self.terms) > self.booked_at;
        self.history.record_event(ItemEvent::Added(&invoice));
        self.insert_item(&invoice);
        self.apply_earlier_credits(&invoice);
    }

    /// Gives an invoice that opens the limits that earlier entries have set for its date, or for its number.
    pub(super) fn inherit_limits(&mut self, invoice: &mut Item, hash_number: impl FnOnce() -> Position) {
        let creditor = invoice.creditor;
        let pending = (self.items.changes.may_have_rows(Queue::Named(creditor)))
            .then(|| self.link_named_invoice(creditor, hash_number(), invoice.id));
        let payables_day = self.items.get_account_mut(creditor).get_statement_day(creditor.get_opposite());
        let payable = (Some(invoice.issue_date) <= payables_day).then_some(Amount::ZERO);
        invoice.change_limits(|limits| (limits.pending, limits.payable) = (pending.unwrap_or_default(), payable));
    }

    /// Changes the limits of the invoice `id` of `creditor`, if that has a row.
    pub fn change_invoice_limits(&mut self, creditor: Side, id: Option<ItemId>, change: impl FnOnce(&mut ItemLimits)) {
        let Some(mut invoice) = id.and_then(|id| self.find_item(creditor, id)) else { return };
        self.items.get_account_mut(creditor);
        self.update_item(&mut invoice, |allocator, invoice| {
            invoice.change_limits(change);
            allocator.items.get_account_mut(creditor).evaluate_invoice(invoice, allocator.booked_at.get_date());
        });
    }

    /// Returns the invoice `id` of `creditor`, if it is open, or closed and still has a row.
    pub fn find_item(&self, creditor: Side, id: ItemId) -> Option<Item> {
        self.items.find_item(creditor, id, self.terms, &|queue, from, limit| self.history.read_rows(queue, from, limit))
    }

    /// Ends the automatic hold on `invoice`.
    pub fn approve_invoice(&mut self, mut invoice: Item) {
        self.update_item(&mut invoice, |_, invoice| invoice.is_unapproved = false);
    }

    /// Frees the immature invoices whose time has come.
    pub fn mature_invoices(&mut self) {
        for creditor in Side::ALL {
            for _ in 0..MAX_MATURING_COUNT {
                let first = self.load_item(Queue::Immature(creditor), 0);
                let Some(invoice) = first.filter(|item| item.id.get_maturity(self.terms) <= self.booked_at) else {
                    break;
                };
                self.remove_item(&invoice);
                self.insert_item(&Item { is_immature: false, ..invoice });
            }
        }
    }

    /// Sorts the open invoices into the queues that `terms` give them.
    pub fn change_terms(&mut self, terms: SetOffTerms) {
        let mut items = Vec::new();
        for creditor in Side::ALL {
            for queue in [Queue::Free(creditor), Queue::Waiting(creditor), Queue::Immature(creditor)] {
                while let Some(item) = self.load_item(queue, 0) {
                    self.remove_item(&item);
                    items.push(Item { is_immature: item.id.get_maturity(terms) > self.booked_at, ..item });
                }
            }
        }
        self.terms = terms;
        // In this order each row is appended to its queue.
        items.sort_unstable_by_key(|item| item.get_key(terms));
        items.iter().for_each(|item| self.insert_item(item));
    }

    /// Completes the entry. With `can_set_off` the two firms' invoices pay each other, as up to version 6.
    pub fn finish_entry(mut self, can_set_off: bool) {
        let is_deferred = self.rules == EntryRules::Version4 { is_set_off_deferred: true };
        if !is_deferred {
            self.apply_unapplied_credits();
            if can_set_off && self.has_opposite_items() {
                self.set_off_opposite_items(Amount(i64::MAX), u64::MAX);
            }
        }
        let first_items = Side::ALL.map(|creditor| self.load_item(Queue::Immature(creditor), 0));
        self.items.next_maturity = first_items.iter().flatten().map(|item| item.id.get_maturity(self.terms)).min();
        if is_deferred && self.has_cancellable_claims(can_set_off) {
            self.items.next_maturity = Some(self.booked_at);
        }
    }

    pub(super) fn find_row(&self, key: (Queue, Position)) -> Option<Row> {
        self.items.changes.find_row(key, &|queue, from, limit| self.history.read_rows(queue, from, limit))
    }

    /// Returns up to `limit` rows of `queue` from position `from` on, and buffers none of them.
    pub fn read_rows(&mut self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        let rows = self.items.changes.read_rows(queue, from, limit, &read_stored);
        self.count_scanned_rows(rows.len());
        rows
    }

    /// Counts `row_count` rows against the daily quota of the entry's author.
    pub fn count_scanned_rows(&mut self, row_count: usize) {
        self.author.count_scanned_rows(row_count, self.booked_at.get_date());
    }

    /// Returns whether the entry may scan rows on which only the choice of an invoice or a report depends.
    pub(super) fn allows_optional_scan(&self) -> bool {
        self.rules >= EntryRules::Version11 && self.author.allows_optional_scan(self.booked_at.get_date())
    }

    /// Calls `visit` for each row of `queue`, which may change or delete that row.
    pub(super) fn scan_rows(&mut self, queue: Queue, mut visit: impl FnMut(&mut Self, Position, Row)) {
        let mut from = Some(Position::MIN);
        while let Some(position) = from {
            let rows = self.read_rows(queue, position, SCAN_BATCH_SIZE);
            from = rows.get(SCAN_BATCH_SIZE - 1).map(|(last, _)| last.get_next());
            rows.into_iter().for_each(|(position, row)| visit(self, position, row));
        }
    }

    pub(super) fn load_row(&mut self, queue: Queue, index: usize) -> Option<(Position, Row)> {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        self.items.changes.load_row(queue, index, &mut self.read_count, &read_stored)
    }

    pub(super) fn load_item(&mut self, queue: Queue, index: usize) -> Option<Item> {
        self.load_row(queue, index).and_then(|(_, row)| row.into_item())
    }

    /// Returns the claim of `creditor` that a credit pays next: the oldest due, or else the first to mature.
    ///
    /// From version 7 on that is no credit of the other account: only a set-off may join the two accounts, because a
    /// statement subtracts nothing else. No invoice then precedes `paid_id`, which the same credit has paid last.
    pub(super) fn load_unheld_item(&mut self, creditor: Side, paid_id: Option<ItemId>) -> Option<Item> {
        let mut first_items = [Queue::Free(creditor), Queue::Waiting(creditor)].map(|queue| self.load_item(queue, 0));
        if self.rules >= EntryRules::Version7 && first_items[0].as_ref().is_some_and(|item| item.id.is_credit()) {
            let from = paid_id.map_or(Position { rank: i32::MIN + 1, sequence: 0 }, ItemId::get_due_position);
            first_items[0] = self.read_rows(Queue::Free(creditor), from, 1).pop().and_then(|(_, row)| row.into_item());
        }
        let oldest = first_items.into_iter().flatten().min_by_key(|item| item.id.get_due_position());
        oldest.or_else(|| self.load_item(Queue::Immature(creditor), 0))
    }

    /// Applies `change` to an open item, and moves it to the queue where it then belongs.
    pub(super) fn update_item(&mut self, item: &mut Item, change: impl FnOnce(&mut Self, &mut Item)) {
        self.remove_item(item);
        change(self, item);
        item.is_immature = item.id.get_maturity(self.terms) > self.booked_at;
        self.history.record_event(ItemEvent::Changed(item));
        self.insert_item(item);
    }

    pub(super) fn insert_item(&mut self, item: &Item) {
        if let Some(key) = item.get_key(self.terms) {
            self.items.count_item(item, 1);
            self.items.changes.write_row(key, Some(Row::Item(item.clone())));
        }
    }

    fn remove_item(&mut self, item: &Item) {
        if let Some(key) = item.get_key(self.terms) {
            self.items.count_item(item, -1);
            self.items.changes.write_row(key, None);
        }
    }
}
