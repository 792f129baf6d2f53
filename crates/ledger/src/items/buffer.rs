//! The write buffer in front of the stored rows.
//!
//! It is part of the state, so a copy of the state can run ahead or be discarded without touching the store.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Position, Queue, Row, RowReader};

/// The most rows in one read of the store.
const MAX_READ_COUNT: usize = 128;

/// The differences between a trustline's rows and the stored ones. Applying them twice is harmless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChanges {
    /// A queue that is not listed is empty, whatever the store has.
    pub queues: Vec<QueueChanges>,
}

/// The differences between one queue and its stored rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueChanges {
    /// The queue.
    pub queue: Queue,
    /// The stored rows before this position are deleted, so paying a queue from its front needs no tombstones.
    pub stored_from: Position,
    /// The rows to insert or replace afterwards, or to delete if they are `None`, in order.
    pub rows: VecDeque<(Position, Option<Row>)>,
}

impl QueueChanges {
    fn may_have_rows(&self) -> bool {
        !self.rows.is_empty() || self.stored_from != Position::MAX
    }

    fn find_index(&self, position: Position) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&position, |(position, _)| *position)
    }

    /// Moves the next `count` stored rows into the buffer, and drops the tombstones among them.
    fn load_rows(&mut self, count: usize, read_stored: RowReader<'_>) {
        let stored = read_stored(self.queue, self.stored_from, count);
        let start = self.find_index(self.stored_from).unwrap_or_else(|index| index);
        self.stored_from = match stored.get(count - 1) {
            Some(&(last, _)) => last.get_next(),
            None => Position::MAX,
        };
        let mut rows: BTreeMap<_, _> = stored.into_iter().map(|(position, row)| (position, Some(row))).collect();
        rows.extend(self.rows.drain(start..));
        self.append_rows(rows);
    }

    /// Appends `rows`, without the tombstones of rows that count as deleted.
    fn append_rows(&mut self, rows: BTreeMap<Position, Option<Row>>) {
        self.rows.extend(rows.into_iter().filter(|(position, row)| row.is_some() || *position >= self.stored_from));
    }
}

impl RowChanges {
    /// Returns the number of buffered rows and tombstones.
    pub fn get_row_count(&self) -> usize {
        self.queues.iter().map(|changes| changes.rows.len()).sum()
    }

    /// Returns up to `limit` rows of `queue` from position `from` on. `read_stored` may or may not show these changes.
    pub fn read_rows(
        &self,
        queue: Queue,
        from: Position,
        limit: usize,
        read_stored: RowReader<'_>,
    ) -> Vec<(Position, Row)> {
        let Some(changes) = self.find_queue(queue) else { return Vec::new() };
        let buffered = changes.rows.range(changes.find_index(from).unwrap_or_else(|index| index)..);
        let read_count = limit.saturating_add(buffered.clone().filter(|(_, row)| row.is_none()).count());
        let stored = read_stored(queue, from.max(changes.stored_from), read_count);
        let mut rows: BTreeMap<_, _> = stored.into_iter().map(|(position, row)| (position, Some(row))).collect();
        rows.extend(buffered.take(read_count).cloned());
        rows.into_iter().filter_map(|(position, row)| Some((position, row?))).take(limit).collect()
    }

    /// Empties the buffer. Every later read of the store must show the returned changes.
    pub(crate) fn take_changes(&mut self) -> Self {
        let taken = std::mem::take(self);
        let build_unchanged = |changes: &QueueChanges| QueueChanges {
            queue: changes.queue,
            stored_from: Position::MIN,
            rows: VecDeque::new(),
        };
        self.queues = taken.queues.iter().filter(|changes| changes.may_have_rows()).map(build_unchanged).collect();
        self.queues.shrink_to_fit();
        taken
    }

    fn find_queue(&self, queue: Queue) -> Option<&QueueChanges> {
        self.queues.iter().find(|changes| changes.queue == queue)
    }

    /// Returns `false` if `queue` is known to be empty. It reads nothing.
    pub(crate) fn may_have_rows(&self, queue: Queue) -> bool {
        self.find_queue(queue).is_some_and(QueueChanges::may_have_rows)
    }

    pub(super) fn find_row(&self, (queue, position): (Queue, Position), read_stored: RowReader<'_>) -> Option<Row> {
        let changes = self.find_queue(queue)?;
        match changes.find_index(position) {
            Ok(index) => changes.rows[index].1.clone(),
            Err(_) if position < changes.stored_from => None,
            Err(_) => read_stored(queue, position, 1).pop().filter(|(found, _)| *found == position).map(|(_, row)| row),
        }
    }

    /// Returns the row of `queue` at `index`. It doubles `read_count` with each read of the store, so that a short
    /// scan buffers few rows and a long one needs few reads.
    pub(super) fn load_row(
        &mut self,
        queue: Queue,
        index: usize,
        read_count: &mut usize,
        read_stored: RowReader<'_>,
    ) -> Option<(Position, Row)> {
        let changes = self.queues.iter_mut().find(|changes| changes.queue == queue)?;
        while changes.stored_from != Position::MAX
            && changes.rows.get(index).is_none_or(|(position, _)| *position >= changes.stored_from)
        {
            *read_count = (2 * *read_count).clamp(2, MAX_READ_COUNT);
            changes.load_rows(index.max(*read_count), read_stored);
        }
        let (position, row) = changes.rows.get(index)?;
        Some((*position, row.clone()?))
    }

    /// Inserts or replaces a row, or deletes it if `row` is `None`.
    pub(super) fn write_row(&mut self, (queue, position): (Queue, Position), row: Option<Row>) {
        let changes = self.get_queue_mut(queue);
        let is_buffered = row.is_some() || position >= changes.stored_from;
        match changes.find_index(position) {
            Ok(index) if is_buffered => changes.rows[index].1 = row,
            Err(index) if is_buffered => changes.rows.insert(index, (position, row)),
            Ok(_) if changes.rows.len() == 1 => changes.rows = VecDeque::new(),
            Ok(index) => drop(changes.rows.remove(index)),
            Err(_) => {}
        }
    }

    /// Does [`Self::write_row`] for each of `rows`. The buffered rows after the first of them move only once.
    pub(crate) fn write_rows(&mut self, rows: BTreeMap<(Queue, Position), Option<Row>>) {
        let mut rows = rows.into_iter().peekable();
        while let Some(&((queue, first), _)) = rows.peek() {
            let changes = self.get_queue_mut(queue);
            let start = changes.find_index(first).unwrap_or_else(|index| index);
            let mut merged: BTreeMap<_, _> = changes.rows.drain(start..).collect();
            let next_row = || rows.next_if(|((other, _), _)| *other == queue);
            merged.extend(std::iter::from_fn(next_row).map(|((_, position), row)| (position, row)));
            changes.append_rows(merged);
        }
    }

    fn get_queue_mut(&mut self, queue: Queue) -> &mut QueueChanges {
        let index = self.queues.iter().position(|changes| changes.queue == queue).unwrap_or_else(|| {
            self.queues.reserve_exact(1);
            self.queues.push(QueueChanges { queue, stored_from: Position::MAX, rows: VecDeque::new() });
            self.queues.len() - 1
        });
        &mut self.queues[index]
    }
}

impl FromIterator<((Queue, Position), Row)> for RowChanges {
    fn from_iter<I: IntoIterator<Item = ((Queue, Position), Row)>>(rows: I) -> Self {
        let mut changes = Self::default();
        rows.into_iter().for_each(|(key, row)| changes.write_row(key, Some(row)));
        changes
    }
}
