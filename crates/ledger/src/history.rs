//! What the state reads of a log's past, and an implementation in memory.

use std::collections::BTreeMap;

use crate::items::{ItemEvent, Position, Queue, Row, RowChanges};
use crate::{
    Amount, Applied, Document, DocumentBody, DocumentKey, DocumentKind, Entry, EntryRules, HoldReason, Operation,
    Origin, RULES_VERSION, Rejection, Time, TrustlineId, TrustlineState, UncoveredAnnouncement,
};

/// The part of a log's state that stays out of memory.
pub trait History {
    /// Looks up an earlier document of the log by one of [`Document::get_index_keys`].
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord>;
    /// Returns up to `limit` rows of `queue` from position `from` on, after every result of
    /// [`TrustlineState::take_item_changes`].
    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)>;
    /// Observes a step of the allocation rule. Only a valid entry causes any.
    fn record_event(&mut self, _event: ItemEvent<'_>) {}
}

/// A [`History`] whose events go to a function. A trial on a copy of the state drops them there.
pub(crate) struct Observed<'a>(pub &'a mut dyn History, pub &'a mut dyn FnMut(ItemEvent<'_>));

impl History for Observed<'_> {
    fn record_event(&mut self, event: ItemEvent<'_>) {
        self.1(event)
    }

    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.0.find_document(key)
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.0.read_rows(queue, from, limit)
    }
}

/// A document in a log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DocumentRecord {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The booking time of its entry.
    pub booked_at: Time,
    /// The document.
    pub document: Document,
    /// See [`Applied::is_held`].
    pub is_held: bool,
}

/// One trustline's stored rows, in memory.
#[derive(Clone, Debug, Default)]
pub struct RowTable(BTreeMap<(Queue, Position), Row>);

impl RowTable {
    /// See [`History::read_rows`].
    pub fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        let rows = self.0.range((queue, from)..(queue, Position::MAX)).take(limit);
        rows.map(|(&(_, position), row)| (position, row.clone())).collect()
    }

    /// Stores `changes`.
    pub fn apply_changes(&mut self, changes: RowChanges) {
        for changes in changes.queues {
            let queue = changes.queue;
            self.0.extract_if((queue, Position::MIN)..(queue, changes.stored_from), |_, _| true).for_each(drop);
            for (position, row) in changes.rows {
                match row {
                    Some(row) => self.0.insert((queue, position), row),
                    None => self.0.remove(&(queue, position)),
                };
            }
        }
    }
}

/// A log that is applied from its first entry, wholly in memory.
#[derive(Clone, Debug)]
pub struct Replay {
    /// The state after the entries so far.
    pub state: TrustlineState,
    history: MemoryHistory,
}

#[derive(Clone, Debug, Default)]
struct MemoryHistory {
    documents: BTreeMap<DocumentKey, DocumentRecord>,
    rows: RowTable,
}

impl History for MemoryHistory {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.documents.get(key).cloned()
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.rows.read_rows(queue, from, limit)
    }
}

impl Replay {
    /// The number of buffered rows at which they move to the table, where an insertion takes logarithmic time.
    const MAX_BUFFERED_ROWS: usize = 256;

    /// Starts with the empty log of `trustline`.
    pub fn new(trustline: TrustlineId) -> Self {
        Self { state: TrustlineState::new(trustline), history: MemoryHistory::default() }
    }

    /// See [`TrustlineState::apply`].
    pub fn apply(&mut self, entry: &Entry) -> Result<Applied, Rejection> {
        self.apply_observed(entry, &mut |_| {})
    }

    /// The same, and passes each step of the allocation rule to `observe`.
    pub fn apply_observed(
        &mut self,
        entry: &Entry,
        observe: &mut dyn FnMut(ItemEvent<'_>),
    ) -> Result<Applied, Rejection> {
        let applied = self.state.apply(entry, &mut Observed(&mut self.history, observe))?;
        for (key, record) in entry.get_index_items(self.state.head.entry_count, applied.is_held) {
            let earlier = self.history.documents.insert(key, record);
            debug_assert_eq!(earlier, None, "a store can index each valid entry");
        }
        if self.state.get_item_changes().get_row_count() >= Self::MAX_BUFFERED_ROWS {
            self.history.rows.apply_changes(self.state.take_item_changes());
        }
        Ok(applied)
    }

    /// Returns the state, and the history that its queries need.
    pub fn split(&mut self) -> (&TrustlineState, &mut dyn History) {
        (&self.state, &mut self.history)
    }

    /// Returns the open announcements of a log of version 1 that its upgrade would end or lower.
    pub(crate) fn list_uncovered_announcements(&mut self, found_at: Time) -> Box<[UncoveredAnnouncement]> {
        let (mut state, operation) = (self.state.clone(), Operation::Upgrade { version: RULES_VERSION });
        let upgrade =
            Entry { booked_at: state.booked_at, origin: Origin::Sequencer, rules: EntryRules::Version3, operation };
        if state.apply(&upgrade, &mut self.history).is_err() {
            return Box::default();
        }
        let documents = &self.history.documents;
        let find_open = |(key, record): (&DocumentKey, &DocumentRecord)| {
            let DocumentBody::Hold { amount, reason: HoldReason::Payment, .. } = record.document.body else {
                return None;
            };
            let is_released = documents.contains_key(&DocumentKey { kind: DocumentKind::Release, ..key.clone() });
            (!is_released).then(|| (key.clone(), amount))
        };
        let announcements: Vec<_> = documents.iter().filter_map(find_open).collect();
        let find_uncovered = |(key, announced_amount): (DocumentKey, Amount)| {
            let amount = announced_amount - state.get_hold_amount(key.issuer, &key.number, &mut self.history);
            (amount > Amount::ZERO).then_some(UncoveredAnnouncement { key, amount, found_at })
        };
        announcements.into_iter().filter_map(find_uncovered).collect()
    }

    /// Returns the state with every row in its buffer, which suits a store that has none of them.
    pub fn into_state(mut self) -> TrustlineState {
        self.history.rows.apply_changes(self.state.take_item_changes());
        self.state.items.changes = self.history.rows.0.into_iter().collect();
        self.state
    }
}
