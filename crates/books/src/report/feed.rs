//! The change feed: every confirmed entry once, in log order within each trustline.
//!
//! The order across trustlines is that in which the books applied the entries, so a rebuild may change it. A cursor
//! therefore has a checksum of all entries before it, and is accepted only if exactly those still precede it.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::Serialize;
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{Digest, LinkId};
use utoipa::ToSchema;

use super::cursor::Cursor;
use super::database::EntryId;
use super::entries::LogEntry;
use super::projection::Snapshot;
use super::statement::{Movement, MovementReader};
use super::{FirmHistory, LedgerReader, PeerReference, ReportError};
use crate::sql::{execute_statement, find_row, query_rows};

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
    next_cursor: String,
    /// Whether more changes are ready now.
    has_more: bool,
}

/// Adds entries to the end of the feed.
pub(super) struct Appender<'a> {
    connection: &'a Connection,
    checksum: i64,
}

impl<'a> Appender<'a> {
    pub fn open(connection: &'a Connection) -> rusqlite::Result<Self> {
        let sql = "SELECT checksum FROM changes ORDER BY position DESC LIMIT 1";
        Ok(Self { connection, checksum: find_row(connection, sql, [], |row| row.get(0))?.unwrap_or(0) })
    }

    pub fn append_entry(&mut self, link: LinkId, stored: &StoredEntry) -> rusqlite::Result<()> {
        let digest = Digest::compute(&[&self.checksum.to_be_bytes(), &stored.hash.0]);
        self.checksum = i64::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
        let row = [EntryId::new(link, stored.sequence).0, self.checksum];
        execute_statement(self.connection, "INSERT INTO changes (entry_id, checksum) VALUES (?, ?)", row)
    }
}

/// Returns up to `limit` changes that follow `cursor`.
pub fn list_changes(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<ChangePage, ReportError> {
    let cursor @ Cursor(position, checksum) = cursor.unwrap_or_default();
    let sql = "SELECT checksum FROM changes WHERE position = ?";
    if cursor != Cursor::default()
        && find_row(&snapshot.connection, sql, [position], |row| row.get(0))? != Some(checksum)
    {
        return Err(ReportError::CursorExpired);
    }
    let sql = "SELECT position, checksum, entry_id FROM changes WHERE position > ? ORDER BY position LIMIT ?";
    let mut rows = query_rows(&snapshot.connection, sql, [position, limit as i64 + 1], |row| {
        Ok((Cursor(row.get(0)?, row.get(1)?), EntryId(row.get(2)?)))
    })?;
    let has_more = rows.len() > limit;
    rows.truncate(limit);
    let next_cursor = rows.last().map_or(cursor, |(cursor, _)| *cursor).to_string();
    let entries = ledger.read_entry_ranges(
        rows.iter().map(|(_, id)| (id.get_link(), id.get_sequence()..=id.get_sequence())).collect(),
    )?;
    if entries.len() != rows.len() {
        return Err(ReportError::Diverged);
    }
    let links: BTreeSet<_> = rows.iter().map(|(_, id)| id.get_link()).collect();
    let histories = links.into_iter().map(|link| Ok((link, snapshot.read_firm_history(ledger, link)?)));
    let histories = histories.collect::<Result<BTreeMap<_, _>, ReportError>>()?;
    let items = rows.iter().zip(entries).map(|(&(_, id), stored)| read_change(snapshot, &histories, id, stored));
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
