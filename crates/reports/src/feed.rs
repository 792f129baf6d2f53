//! The change feed: every confirmed entry once, in log order within each trustline.
//!
//! The order across trustlines is that in which the books applied the entries, so a rebuild may change it. A cursor
//! therefore has a checksum of all entries before it, and is accepted only if exactly those still precede it.
//!
//! A row of `changes` stands for a run of consecutive entries of one trustline. It has the position, the id and the checksum
//! of the last one, and the run starts after the previous row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rusqlite::{Connection, params_from_iter};
use serde::Serialize;
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{Digest, LinkId};
use sinbrook_sqlite::sql::{execute_statement, find_row};
use utoipa::ToSchema;

use super::cursor::Cursor;
use super::database::EntryId;
use super::entries::LogEntry;
use super::movement::{Movement, MovementReader};
use super::snapshot::Snapshot;
use super::{FirmHistory, LedgerReader, PeerReference, ReportError};

/// A run ends at each multiple of this position, which bounds the entries that the check of a cursor reads.
const MAX_RUN_LENGTH: i64 = 128;

const INSERT_RUN: &str = "INSERT INTO changes VALUES (?, ?, ?)";

/// One entry and its effects.
#[derive(Serialize, ToSchema)]
pub(super) struct Change {
    #[serde(flatten)]
    peer: PeerReference,
    entry: LogEntry,
    /// What the entry booked and which invoices that paid, as in a statement.
    movements: Vec<Movement>,
}

/// One page of the feed.
#[derive(Serialize, ToSchema)]
pub struct ChangePage {
    items: Vec<Change>,
    /// Never null: keep it, and ask again later for what is new.
    pub next_cursor: String,
    /// Whether more changes are ready now.
    pub has_more: bool,
}

/// Returns the cursor after `stored`, which follows `cursor`.
fn advance_cursor(Cursor(position, checksum): Cursor, stored: &StoredEntry) -> Cursor {
    let digest = Digest::compute(&[&checksum.to_be_bytes(), &stored.hash.0]);
    Cursor(position + 1, i64::from_be_bytes(std::array::from_fn(|index| digest.0[index])))
}

/// Returns the cursor after the last run that ends at or before `position`.
fn find_run_end(connection: &Connection, position: i64) -> rusqlite::Result<Cursor> {
    let sql = "SELECT position, checksum FROM changes WHERE position <= ? ORDER BY position DESC LIMIT 1";
    Ok(find_row(connection, sql, [position], |row| Ok(Cursor(row.get(0)?, row.get(1)?)))?.unwrap_or_default())
}

/// Returns the cursor after the feed's last entry.
pub(super) fn read_feed_end(connection: &Connection) -> rusqlite::Result<Cursor> {
    find_run_end(connection, i64::MAX)
}

/// Adds `stored` of `link` after the feed's `end`, and advances that. Unless it `is_last`, the link's next entry must follow.
pub(super) fn extend_feed(
    connection: &Connection,
    end: &mut Cursor,
    link: LinkId,
    stored: &StoredEntry,
    is_last: bool,
) -> rusqlite::Result<()> {
    *end = advance_cursor(*end, stored);
    if is_last || end.0 % MAX_RUN_LENGTH == 0 {
        execute_statement(connection, INSERT_RUN, [end.0, EntryId::new(link, stored.sequence).0, end.1])?;
    }
    Ok(())
}

/// Gives empty books the feed of books of an earlier version, so that its cursors stay valid. Up to version 11, each entry
/// is a run.
pub(super) fn copy_feed(old_books: &Connection, new_books: &Connection) -> rusqlite::Result<()> {
    let select_runs = format!(
        "SELECT * FROM changes AS run WHERE position % {MAX_RUN_LENGTH} = 0
         OR entry_id + 1 IS NOT (SELECT entry_id FROM changes WHERE position = run.position + 1)"
    );
    let transaction = new_books.unchecked_transaction()?;
    for (select, insert) in
        [("SELECT * FROM heads", "INSERT INTO heads VALUES (?, ?, ?, ?)"), (&select_runs, INSERT_RUN)]
    {
        let mut statement = old_books.prepare(select)?;
        let (column_count, mut rows) = (statement.column_count(), statement.query([])?);
        while let Some(row) = rows.next()? {
            let values = (0..column_count).map(|index| row.get::<_, rusqlite::types::Value>(index));
            execute_statement(new_books, insert, params_from_iter(values.collect::<Result<Vec<_>, _>>()?))?;
        }
    }
    transaction.commit()
}

/// Returns the entries that follow the end of a run at `start`, up to `last_position`, each with the cursor after it.
fn read_entries(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    start: Cursor,
    last_position: i64,
) -> Result<Vec<(Cursor, EntryId, StoredEntry)>, ReportError> {
    let mut query = snapshot.connection.prepare_cached("SELECT * FROM changes WHERE position > ? ORDER BY position")?;
    let (mut runs, mut ranges, mut position) = (query.query([start.0])?, Vec::new(), start.0);
    while position < last_position
        && let Some(run) = runs.next()?
    {
        let (end, last_id): (i64, _) = (run.get(0)?, EntryId(run.get(1)?));
        let get_sequence = |position| EntryId(last_id.0 - (end - position)).get_sequence();
        ranges.push((last_id.get_link(), get_sequence(position + 1)..=get_sequence(end.min(last_position))));
        position = end;
    }
    let list_ids =
        |(link, sequences): (_, RangeInclusive<u64>)| sequences.map(move |sequence| EntryId::new(link, sequence));
    let (ids, mut cursor) = (Vec::from_iter(ranges.iter().cloned().flat_map(list_ids)), start);
    let entries = ledger.read_entry_ranges(ranges)?;
    if entries.len() != ids.len() {
        return Err(ReportError::Diverged);
    }
    let add_cursor = |(id, stored)| {
        cursor = advance_cursor(cursor, &stored);
        (cursor, id, stored)
    };
    Ok(ids.into_iter().zip(entries).map(add_cursor).collect())
}

/// Returns up to `limit` changes that follow `cursor`.
pub fn list_changes(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<ChangePage, ReportError> {
    let cursor @ Cursor(position, _) = cursor.unwrap_or_default();
    let start = find_run_end(&snapshot.connection, position)?;
    let mut rows = read_entries(snapshot, ledger, start, position.saturating_add(limit as i64 + 1))?;
    let skipped_count = rows.partition_point(|(other, ..)| other.0 <= position);
    let page_links = rows[skipped_count..].iter().map(|(_, id, _)| id.get_link());
    let further_links = snapshot.backlogs.keys().copied().filter(|_| rows.len() - skipped_count <= limit);
    snapshot.require_links(page_links.chain(further_links))?;
    if rows.drain(..skipped_count).next_back().map_or(start, |(other, ..)| other) != cursor {
        return Err(ReportError::CursorExpired);
    }
    let has_more = rows.len() > limit;
    rows.truncate(limit);
    let next_cursor = rows.last().map_or(cursor, |(cursor, ..)| *cursor).to_string();
    let links: BTreeSet<_> = rows.iter().map(|(_, id, _)| id.get_link()).collect();
    let histories = links.into_iter().map(|link| Ok((link, snapshot.read_firm_history(ledger, link)?)));
    let histories = histories.collect::<Result<BTreeMap<_, _>, ReportError>>()?;
    let items = rows.into_iter().map(|(_, id, stored)| read_change(snapshot, &histories, id, stored));
    let items = items.collect::<Result<_, _>>()?;
    Ok(ChangePage { items, next_cursor, has_more })
}

fn read_change(
    snapshot: &Snapshot,
    histories: &BTreeMap<LinkId, FirmHistory>,
    id: EntryId,
    stored: StoredEntry,
) -> Result<Change, ReportError> {
    Ok(Change {
        peer: snapshot.get_trustline(id).get_peer_reference(),
        entry: LogEntry::new(stored, &histories[&id.get_link()]),
        movements: MovementReader { snapshot, histories }.read_entry(id)?,
    })
}
