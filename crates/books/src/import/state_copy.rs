//! A copy of a trustline's state, to which the ledger's own rules apply documents that are not saved.

use std::collections::HashMap;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::{
    Authenticator, Document, DocumentKey, DocumentRecord, Entry, EntryRules, History, ItemEvent, Operation, Origin,
    Position, Queue, Rejection, Row, RowTable, Side, TrustlineState,
};

use crate::calendar::read_wall_clock;
use crate::report::receivables::Receivables;
use crate::report::{DeferredError, ReportError};
use crate::row_store::read_rows;

/// The number of buffered rows of open items at which they move to a table, where an insertion takes logarithmic time.
const MAX_BUFFERED_ROWS: usize = 2048;

pub(super) struct StateCopy<'a> {
    pub state: TrustlineState,
    rules: EntryRules,
    store: OverlayStore<'a>,
}

/// The books, with what the applied entries have changed.
struct OverlayStore<'a> {
    receivables: Receivables<'a>,
    link: LinkId,
    documents: HashMap<DocumentKey, DocumentRecord>,
    /// All open items, once the state's buffer has been full.
    rows: Option<RowTable>,
    error: DeferredError,
}

/// An [`OverlayStore`] with the observer of one entry.
struct ObservedStore<'s, 'a>(&'s OverlayStore<'a>, &'s mut dyn FnMut(ItemEvent));

impl<'a> StateCopy<'a> {
    /// Open reservations count as aborted, because they only delay a document.
    pub fn load(receivables: Receivables<'a>, link: LinkId) -> Result<Self, ReportError> {
        let store =
            OverlayStore { receivables, link, documents: HashMap::new(), rows: None, error: DeferredError::default() };
        let rules =
            EntryRules::from_ledger_version(receivables.snapshot.get_link_trustline(link).record.ledger_version);
        let mut copy = Self { state: receivables.read_state(link)?, rules, store };
        copy.state.reservations.clear();
        // An unsaved invoice then stays open, so that a hold can be planned that defers its set-off.
        if copy.can_defer_set_offs() {
            copy.state.parties.0.iter_mut().for_each(|party| party.set_off.is_enabled = false);
        }
        if copy.state.has_version_1_rules() {
            copy.apply_operation(Side::Sequencer, Operation::Upgrade { version: 2 }, &mut |_| ())??;
        }
        Ok(copy)
    }

    pub fn can_defer_set_offs(&self) -> bool {
        self.rules != EntryRules::Version3
    }

    /// Returns whether the ledger accepts `operation` as the next entry of `author`.
    pub fn apply_operation(
        &mut self,
        author: Side,
        operation: Operation,
        observe_event: &mut dyn FnMut(ItemEvent),
    ) -> Result<Result<(), Rejection>, ReportError> {
        let origin = match author {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => Origin::Follower {
                nonce: self.state.follower_nonce.saturating_add(1),
                authenticator: Authenticator([0; 16]),
            },
        };
        let entry =
            Entry { booked_at: self.state.booked_at.max(read_wall_clock()), origin, rules: self.rules, operation };
        let result = self.state.apply(&entry, &mut ObservedStore(&self.store, observe_event));
        if self.state.get_item_changes().get_row_count() >= MAX_BUFFERED_ROWS {
            self.spill_rows()?;
        }
        self.store.error.take_result()?;
        Ok(result.map(|applied| {
            self.store.documents.extend(entry.get_index_items(self.state.head.entry_count, applied.is_held))
        }))
    }

    /// Returns a saved or an applied document.
    pub fn find_document(&self, key: &DocumentKey) -> Result<Option<Document>, ReportError> {
        Ok(self.store.find_record(key)?.map(|record| record.document))
    }

    fn spill_rows(&mut self) -> Result<(), ReportError> {
        let (changes, is_loaded) = (self.state.take_item_changes(), self.store.rows.is_some());
        let table = self.store.rows.get_or_insert_default();
        for queue in changes.queues.iter().map(|changes| changes.queue).filter(|_| !is_loaded) {
            let rows = read_rows(
                &self.store.receivables.snapshot.connection,
                self.store.link,
                queue,
                Position::MIN,
                usize::MAX,
            )?;
            table.apply_changes(rows.into_iter().map(|(position, row)| ((queue, position), row)).collect());
        }
        table.apply_changes(changes);
        Ok(())
    }
}

impl OverlayStore<'_> {
    fn find_record(&self, key: &DocumentKey) -> Result<Option<DocumentRecord>, ReportError> {
        let applied = self.documents.get(key).cloned();
        let trustline = self.receivables.snapshot.get_link_trustline(self.link);
        if applied.is_some() { Ok(applied) } else { trustline.find_document(self.receivables.ledger, key) }
    }
}

impl History for ObservedStore<'_, '_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.0.error.keep_error(self.0.find_record(key))
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        match &self.0.rows {
            Some(rows) => rows.read_rows(queue, from, limit),
            None => self.0.error.keep_error(read_rows(
                &self.0.receivables.snapshot.connection,
                self.0.link,
                queue,
                from,
                limit,
            )),
        }
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        self.1(event);
    }
}
