//! The change feed: every confirmed entry once, in log order within each trustline.
//!
//! The order across trustlines is that in which the books applied the entries, so a rebuild may change it. A cursor
//! therefore has a checksum of all entries before it, and is accepted only if exactly those still precede it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_sqlite::sql::{find_row, query_rows};
use utoipa::ToSchema;

use super::cursor::Cursor;
use super::database::EntryId;
use super::entries::LogEntry;
use super::movement::{Movement, MovementReader};
use super::snapshot::Snapshot;
use super::{FirmHistory, LedgerReader, PeerReference, ReportError};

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
