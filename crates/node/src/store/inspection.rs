//! What a recovery reads from a stopped node's ledger of any format, without changing it.

use std::path::Path;

use rusqlite::Row;
use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{LinkId, PublicKey, TrustlineId};

use super::StoreError;
use super::reader::open_read_only;
use super::schema::{decode_record, get_entry_key};

/// Returns whether the ledger in `data_directory` belongs to the firm with `first_key`, or `None` if it has no entry.
///
/// A ledger does not name its owner. But the hash of a log's first entry covers the trustline's id, and so both keys.
pub(crate) fn is_ledger_owner(data_directory: &Path, first_key: PublicKey) -> Result<Option<bool>, StoreError> {
    // `Store::open` reports a ledger that cannot be opened.
    let Ok((connection, _)) = open_read_only(data_directory) else { return Ok(None) };
    let mut trustlines = connection.prepare("SELECT * FROM trustlines")?;
    let mut entries = connection.prepare("SELECT record FROM entries WHERE key = ?")?;
    // In every format, a trustline's record starts with the peer's key.
    let read_peer = |row: &Row<'_>| -> rusqlite::Result<(LinkId, Vec<u8>)> { Ok((LinkId(row.get(0)?), row.get(1)?)) };
    for trustline in trustlines.query_map([], read_peer)? {
        let (link, record) = trustline?;
        let (peer_key, _) =
            postcard::take_from_bytes(&record).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        let decode_entry = |row: &Row<'_>| decode_record::<StoredEntry>(row, 0);
        if let Some(stored) = entries.query_and_then([get_entry_key(link, 1)], decode_entry)?.next().transpose()? {
            let empty_head = Head::from_trustline(TrustlineId::from_keys(first_key, peer_key));
            return Ok(Some(empty_head.chain_entry(&stored.entry) == stored.get_head()));
        }
    }
    Ok(None)
}

/// Returns the position that follows the outbox of the ledger in `data_directory`, or 0 if there is no ledger.
pub(crate) fn find_outbox_end(data_directory: &Path) -> Result<u64, StoreError> {
    match open_read_only(data_directory) {
        Ok((connection, _)) => {
            let read_end = |row: &Row<'_>| row.get::<_, i64>(0);
            Ok(connection.query_row("SELECT ifnull(max(position) + 1, 0) FROM outbox", [], read_end)? as u64)
        }
        Err(StoreError::Missing(_) | StoreError::NotLedger(_)) => Ok(0),
        Err(error) => Err(error),
    }
}
