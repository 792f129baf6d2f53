//! Reads and changes the open items for one entry, and keeps their totals.

use super::{Item, ItemEvent, ItemId, OpenItems, Position, Queue, Row};
use crate::{Amount, EntryRules, History, SetOffTerms, Side, Time};

/// The most invoices of one side that mature in one entry, which bounds its time and memory.
const MAX_MATURING_COUNT: usize = 1024;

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
    /// The number of rows in the last read of the store.
    pub read_count: usize,
}

impl Allocator<'_> {
    /// Adds the entry's invoice.
    pub fn add_invoice(&mut self, mut invoice: Item) {
        invoice.is_immature = invoice.id.get_maturity(self.terms) > self.booked_at;
        self.history.record_event(ItemEvent::Added(&invoice));
        self.insert_item(&invoice);
    }

    /// Returns the invoice `id` of `creditor`, if it is open.
    pub fn find_item(&self, creditor: Side, id: ItemId) -> Option<Item> {
        let keys = [
            (Queue::Held(creditor), id.get_due_position()),
            (Queue::Free(creditor), id.get_due_position()),
            (Queue::Immature(creditor), id.get_maturity_position(self.terms)),
        ];
        keys.into_iter().find_map(|key| self.find_row(key)).and_then(into_item)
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
            while let Some(item) = self.load_unheld_item(creditor) {
                self.remove_item(&item);
                items.push(Item { is_immature: item.id.get_maturity(terms) > self.booked_at, ..item });
            }
        }
        self.terms = terms;
        // In this order each row is appended to its queue.
        items.sort_unstable_by_key(|item| item.get_key(terms));
        items.iter().for_each(|item| self.insert_item(item));
    }

    /// Completes the entry. Without `can_set_off` the two firms' invoices do not pay each other.
    pub fn finish_entry(mut self, can_set_off: bool) {
        let is_deferred = self.rules == EntryRules::Version4 { is_set_off_deferred: true };
        if !is_deferred {
            self.cancel_free_claims(can_set_off);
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

    pub(super) fn load_row(&mut self, queue: Queue, index: usize) -> Option<(Position, Row)> {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        self.items.changes.load_row(queue, index, &mut self.read_count, &read_stored)
    }

    pub(super) fn load_item(&mut self, queue: Queue, index: usize) -> Option<Item> {
        self.load_row(queue, index).and_then(|(_, row)| into_item(row))
    }

    /// Returns the claim of `creditor` that a credit pays next: the first free one, or else the first to mature.
    pub(super) fn load_unheld_item(&mut self, creditor: Side) -> Option<Item> {
        self.load_item(Queue::Free(creditor), 0).or_else(|| self.load_item(Queue::Immature(creditor), 0))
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
        if item.remainder > Amount::ZERO {
            self.add_to_totals(item, |amount| amount);
            self.items.changes.write_row(item.get_key(self.terms), Some(Row::Item(item.clone())));
        }
    }

    fn remove_item(&mut self, item: &Item) {
        self.add_to_totals(item, |amount| -amount);
        self.items.changes.write_row(item.get_key(self.terms), None);
    }

    fn add_to_totals(&mut self, item: &Item, apply_sign: fn(Amount) -> Amount) {
        let free_amount = item.get_free_amount();
        self.items.held[item.creditor].add_amount(apply_sign(item.remainder - free_amount));
        if item.is_immature {
            self.items.immature[item.creditor].add_amount(apply_sign(free_amount));
        }
    }
}

fn into_item(row: Row) -> Option<Item> {
    if let Row::Item(item) = row { Some(item) } else { None }
}
