//! What a recovery reads from a ledger of any format that no node has open.

use std::path::Path;

use rusqlite::{Connection, Row};
use sinbrook_protocol::ledger::{Head, Replay, Side, TrustlineState};
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::{LinkId, PublicKey, TrustlineId};

use super::StoreError;
use super::checked_rows::decode_checked_row;
use super::crash_recovery::recover_database;
use super::entry_blocks::stream_entries;
use super::legacy::has_legacy_data;
use super::page_checksums::open_read_only;
use super::schema::{decode_record, get_entry_key, read_format};

/// Returns whether the ledger in `data_directory` belongs to the firm with `first_key`, or `None` if it has no entry.
///
/// A ledger does not name its owner. But the hash of a log's first entry covers the trustline's id, and so both keys.
pub fn is_ledger_owner(data_directory: &Path, first_key: PublicKey) -> Result<Option<bool>, StoreError> {
    // `Store::open` reports a ledger that cannot be opened.
    let Ok((connection, format_version)) = open_read_only(data_directory) else { return Ok(None) };
    let mut trustlines = connection.prepare("SELECT * FROM trustlines")?;
    let read_first_entry = |link| match format_version {
        ..8 => {
            let mut statement = connection.prepare_cached("SELECT record FROM entries WHERE key = ?")?;
            statement
                .query_and_then([get_entry_key(link, 1)], |row| decode_record::<StoredEntry>(row, 0))?
                .next()
                .transpose()
        }
        _ => stream_entries(&connection, link, 1).next().transpose(),
    };
    // In every format, a trustline's record starts with the peer's key.
    let read_peer = |row: &Row<'_>| -> rusqlite::Result<(LinkId, Vec<u8>)> { Ok((LinkId(row.get(0)?), row.get(1)?)) };
    for trustline in trustlines.query_map([], read_peer)? {
        let (link, record) = trustline?;
        let (peer_key, _) =
            postcard::take_from_bytes(&record).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        if let Some(stored) = read_first_entry(link)? {
            let empty_head = Head::from_trustline(TrustlineId::from_keys(first_key, peer_key));
            return Ok(Some(empty_head.chain_entry(&stored.entry) == stored.get_head()));
        }
    }
    Ok(None)
}

/// Returns whether a node has run in `data_directory`, so that its ledger or its peers belong to one first key.
pub fn has_node_data(data_directory: &Path) -> bool {
    has_legacy_data(data_directory) || has_ledger(data_directory)
}

/// Returns whether `data_directory` has a ledger with tables, or a damaged one.
pub fn has_ledger(data_directory: &Path) -> bool {
    !matches!(open_read_only(data_directory), Err(StoreError::Missing(_)))
}

/// Checks the copy of a backup at `path`, of the firm with `first_key`: each log must lead to its stored hashes, balance
/// and terms. It converts an earlier format, except format 1, whose conversion at the node's start computes the state.
pub fn verify_logs(path: &Path, first_key: PublicKey) -> Result<(), StoreError> {
    let connection = Connection::open(path)?;
    let format_version = read_format(&connection, path)?;
    if format_version == 1 {
        return Ok(());
    }
    recover_database(&connection, format_version, &[], None)?;
    let mut trustlines = connection.prepare("SELECT * FROM trustlines")?;
    for trustline in trustlines.query_and_then([], |row| decode_checked_row(LinkId(row.get(0)?), row))? {
        let (link, TrustlineRecord { peer_key, state, .. }) = trustline?;
        let build_error = || StoreError::Corrupt(format!("the log with {peer_key} does not lead to its stored state"));
        let mut replay = Replay::new(TrustlineId::from_keys(first_key, peer_key));
        for stored in stream_entries(&connection, link, state.head.entry_count) {
            let stored = stored?;
            if replay.apply(&stored.entry).is_err() || replay.state.head != stored.get_head() {
                return Err(build_error());
            }
        }
        let summarize_state = |state: &TrustlineState| {
            let sides =
                Side::ALL.map(|side| (state.get_debt(side), state.parties[side].terms, state.parties[side].set_off));
            (state.head, sides)
        };
        if summarize_state(&replay.state) != summarize_state(&state) {
            return Err(build_error());
        }
    }
    Ok(())
}
