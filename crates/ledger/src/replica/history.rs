//! A replica's access to the stored part of its state.

use super::Replica;
use crate::numbers::remove_year;
use crate::{
    Amount, Document, DocumentKey, DocumentRecord, Effects, History, HoldReason, LinkId, Position, Queue, Row,
};

/// The number of buffered rows at which they leave the trustline's record for the store's table. Below it a commit
/// writes no page for them. `journal/open-items.md` has the measurements.
const MAX_BUFFERED_ROWS: usize = 8;

/// The stored rows of one link, with the caller's lookup of documents.
pub(super) struct StoredHistory<'a, F> {
    effects: &'a dyn Effects,
    link: LinkId,
    find_document: F,
}

impl<'a, F: FnMut(&DocumentKey) -> Option<DocumentRecord>> StoredHistory<'a, F> {
    pub fn new(effects: &'a dyn Effects, link: LinkId, find_document: F) -> Self {
        Self { effects, link, find_document }
    }
}

impl<F: FnMut(&DocumentKey) -> Option<DocumentRecord>> History for StoredHistory<'_, F> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        (self.find_document)(key)
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.effects.read_rows(self.link, queue, from, limit)
    }
}

impl Replica {
    /// Empties the confirmed state's buffer of rows if it is full. The record must join the same transaction.
    pub fn flush_rows(&mut self, effects: &mut dyn Effects) {
        // The tail is applied again afterwards, which this limit keeps to one entry for each row.
        if self.record.state.get_item_changes().get_row_count() >= MAX_BUFFERED_ROWS.max(self.tail.len()) {
            effects.write_rows(self.connection.link, self.record.state.take_item_changes());
            self.rebuild_tail_state(effects);
        }
    }

    /// Returns what this node's hold with `number` still covers.
    pub fn get_hold_amount(&self, number: &str, effects: &dyn Effects) -> Amount {
        self.get_latest_state().get_hold_amount(self.side, number, &mut self.get_history(effects))
    }

    /// Returns the most that a new hold of this node can cover of `invoices`.
    pub fn get_holdable_amount(&self, reason: HoldReason, invoices: &[String], effects: &dyn Effects) -> Amount {
        self.get_latest_state().get_holdable_amount(self.side, reason, invoices, &mut self.get_history(effects))
    }

    /// Returns the entry of this node with the identity of `document`, confirmed or not, in any spelling of its number.
    ///
    /// An earlier release may have saved several. Then the exact spelling comes first, and next one with equal content.
    /// A number that lacks the suffix for its year needs equal content.
    pub fn find_own_document(&self, document: &Document, effects: &dyn Effects) -> Option<DocumentRecord> {
        let (link, key) = (self.connection.link, document.get_key(self.side));
        let Some(spelling_key) = key.get_spelling_key() else { return effects.find_document(link, &key) };
        let spellings = effects.list_spellings(link, &spelling_key).into_iter();
        let records = spellings.filter_map(|number| effects.find_document(link, &DocumentKey { number, ..key }));
        let is_match = |saved: &Document| {
            key.kind.get_identity(&saved.number) == key.kind.get_identity(&key.number)
                || (remove_year(&key.number) == key.number && saved.body == document.body)
        };
        (records.filter(|record| is_match(&record.document)))
            .max_by_key(|record| (record.document.number == key.number, record.document.body == document.body))
    }

    pub(super) fn get_history(&self, effects: &dyn Effects) -> impl History {
        let link = self.connection.link;
        StoredHistory::new(effects, link, move |key| effects.find_document(link, key))
    }

    /// Returns the history without the documents of the sequencer's tail.
    pub(super) fn get_confirmed_history(&self, effects: &dyn Effects) -> impl History {
        let (link, entry_count) = (self.connection.link, self.record.state.head.entry_count);
        let find_document =
            move |key: &_| effects.find_document(link, key).filter(|found| found.sequence <= entry_count);
        StoredHistory::new(effects, link, find_document)
    }
}
