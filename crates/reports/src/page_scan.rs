//! Finds the rows of one page of invoices, credits or holds without scanning the whole history.
//!
//! A page is the merge of a few scans, each of which yields rows newest first and stops once they are too old for the
//! page. Without a search there is one scan for each status and direction. A search first goes through
//! `number_blocks`, which has the document numbers of 64 consecutive entries in one string, and then scans the blocks
//! that match.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use rusqlite::{Connection, Params, Result};
use sinbrook_protocol::LinkId;
use sinbrook_sqlite::sql::query_row;

use super::Search;
use super::cursor::Cursor;
use super::database::{BLOCK_SIZE, Direction, EntryId, ItemKind};
use super::snapshot::Snapshot;

/// What a row must satisfy.
pub(super) struct Criteria {
    pub link: Option<LinkId>,
    pub direction: Option<Direction>,
    /// An item's `status`, or a hold's `is_payment`.
    pub states: RangeInclusive<i64>,
    /// It matches a part of the number or of the peer's name or account code.
    pub search: Search,
}

/// The best rows so far.
pub(super) struct PageScan<'a> {
    connection: &'a Connection,
    criteria: Criteria,
    /// For each link, whether the search matches the peer's name or account code.
    is_name_match: Vec<bool>,
    cursor: Cursor,
    capacity: usize,
    /// The booking time and the id of each row, in descending order.
    keys: Vec<Cursor>,
}

impl<'a> PageScan<'a> {
    /// Prepares to find the `capacity` newest rows before `cursor`.
    pub fn new(snapshot: &'a Snapshot, criteria: Criteria, cursor: Cursor, capacity: usize) -> Self {
        let is_name_match =
            snapshot.trustlines.iter().map(|trustline| trustline.matches_peer(&criteria.search)).collect();
        Self { connection: &snapshot.connection, criteria, is_name_match, cursor, capacity, keys: Vec::new() }
    }

    pub fn find_holds(mut self) -> Result<Vec<Cursor>> {
        let sql = "SELECT booked_at, id, direction, is_payment, number FROM holds INDEXED BY holds_by_time
                   WHERE booked_at <= ? AND id BETWEEN ? AND ? ORDER BY booked_at DESC, id DESC";
        let (first_id, last_id) = EntryId::get_range(self.criteria.link);
        self.merge_rows(sql, [self.cursor.0, first_id, last_id])?;
        Ok(self.keys)
    }

    pub fn find_documents(mut self) -> Result<Vec<Cursor>> {
        let (first_id, last_id) = EntryId::get_range(self.criteria.link);
        let has_search = !self.criteria.search.as_str().is_empty();
        if !has_search && self.criteria.link.is_none() || self.is_status_rare()? {
            self.scan_statuses()?;
        } else if has_search {
            self.scan_blocks(first_id, last_id)?;
        } else {
            self.scan_ids(first_id, last_id.min(self.cursor.1))?;
        }
        if *self.criteria.states.end() >= ItemKind::Lift.get_credit_status() {
            // These are no documents, so the time 0 puts them after all of those.
            let sql = "SELECT 0, id, direction, status, number FROM items INDEXED BY unapplied_credits
                       WHERE kind >= 3 AND remainder > 0 ORDER BY id DESC";
            self.merge_rows(sql, [])?;
        }
        Ok(self.keys)
    }

    /// Returns whether fewer documents have the status than there are blocks, so that it is cheaper to read them all.
    fn is_status_rare(&self) -> Result<bool> {
        let sql = "SELECT NOT EXISTS (SELECT 1 FROM items WHERE kind < 3 AND status BETWEEN ? AND ?
                   LIMIT 1 OFFSET (SELECT ifnull(max(position), 0) / ? FROM changes))";
        let states = &self.criteria.states;
        query_row(self.connection, sql, [*states.start(), *states.end(), BLOCK_SIZE], |row| row.get(0))
    }

    fn scan_statuses(&mut self) -> Result<()> {
        let sql = "SELECT booked_at, id, direction, status, number FROM items
                   WHERE kind < 3 AND status = ? AND direction = ? AND booked_at <= ? ORDER BY booked_at DESC, id DESC";
        for status in self.criteria.states.clone() {
            for direction in [Direction::Receivable, Direction::Payable] {
                if self.criteria.direction.is_none_or(|expected| expected == direction) {
                    self.merge_rows(sql, [status, direction as i64, self.cursor.0])?;
                }
            }
        }
        Ok(())
    }

    fn scan_blocks(&mut self, first_id: i64, last_id: i64) -> Result<()> {
        let sql = "SELECT id, last_booked_at, numbers FROM number_blocks WHERE id BETWEEN ? AND ? AND booked_at <= ?";
        let mut query = self.connection.prepare(sql)?;
        let mut rows = query.query([first_id, last_id, self.cursor.0])?;
        let mut blocks = Vec::new();
        while let Some(row) = rows.next()? {
            let id = row.get(0)?;
            if self.matches_name(id) || row.get_ref(2)?.as_str()?.contains(self.criteria.search.as_str()) {
                blocks.push(Cursor(row.get(1)?, id + BLOCK_SIZE - 1));
            }
        }
        blocks.sort_by_key(|&last_key| Reverse(last_key));
        for last_key @ Cursor(_, last_id) in blocks {
            if self.is_too_old(last_key) {
                break;
            }
            self.scan_ids(last_id + 1 - BLOCK_SIZE, last_id)?;
        }
        Ok(())
    }

    /// The ids must be of one trustline, on which their order is that of the booking times.
    fn scan_ids(&mut self, first_id: i64, last_id: i64) -> Result<()> {
        let sql = "SELECT booked_at, id, direction, status, number FROM items NOT INDEXED
                   WHERE id BETWEEN ? AND ? AND kind < 3 AND status BETWEEN ? AND ? ORDER BY id DESC";
        self.merge_rows(sql, [first_id, last_id, *self.criteria.states.start(), *self.criteria.states.end()])
    }

    /// Adds the matching rows of `sql`, which must come newest first.
    fn merge_rows(&mut self, sql: &str, parameters: impl Params) -> Result<()> {
        let mut query = self.connection.prepare_cached(sql)?;
        let mut rows = query.query(parameters)?;
        while let Some(row) = rows.next()? {
            let key = Cursor(row.get(0)?, row.get(1)?);
            if self.is_too_old(key) {
                break;
            }
            let direction = row.get(2)?;
            if key < self.cursor
                && self.criteria.direction.is_none_or(|expected| expected == direction)
                && self.criteria.link.is_none_or(|link| link == EntryId(key.1).get_link())
                && self.criteria.states.contains(&row.get(3)?)
                && (self.matches_name(key.1) || self.criteria.search.is_match([row.get_ref(4)?.as_str()?]))
            {
                self.keys.insert(self.keys.partition_point(|other| *other > key), key);
                self.keys.truncate(self.capacity);
            }
        }
        Ok(())
    }

    fn is_too_old(&self, key: Cursor) -> bool {
        self.keys.len() == self.capacity && self.keys.last() > Some(&key)
    }

    fn matches_name(&self, id: i64) -> bool {
        self.is_name_match[EntryId(id).get_link().get_index()]
    }
}
