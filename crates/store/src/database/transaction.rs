//! Applies writes to the tables.

use std::collections::BTreeMap;

use rusqlite::{Connection, params};
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{Document, DocumentKey, Operation};
use sinbrook_protocol::storage::{StoredEntry, Write};
use sinbrook_protocol::{LinkId, wire};
use sinbrook_sqlite::row_store;
use sinbrook_sqlite::sql::execute_statement;

use super::StoreError;
use super::checked_rows::append_checksum;
use super::entry_blocks::{append_entries, truncate_log};
use super::record_blocks::{is_in_block, write_records};
use super::schema::{RESTORED_MODE_KEY, Salt, encode_identity, get_namespace};

/// Runs `change` in one transaction, which also replaces the salt. Returns the new salt.
pub(super) fn run_transaction(
    connection: &Connection,
    change: impl FnOnce() -> Result<(), StoreError>,
) -> Result<Salt, StoreError> {
    execute_statement(connection, "BEGIN IMMEDIATE", [])?;
    change()?;
    let salt = generate_random_bytes();
    execute_statement(connection, "UPDATE lift_log SET salt = ?", [salt])?;
    execute_statement(connection, "COMMIT", [])?;
    Ok(salt)
}

/// Applies `writes` in order, within the caller's transaction. It writes each changed block once.
pub(super) fn apply_writes(connection: &Connection, writes: impl IntoIterator<Item = Write>) -> Result<(), StoreError> {
    let (mut new_entries, mut block_records) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for write in writes {
        apply_to_rows(connection, &write)?;
        match write {
            Write::Entry(link, stored) => new_entries.entry(link).or_default().push(*stored),
            Write::Truncate { link, entry_count } => {
                new_entries.entry(link).or_default().retain(|stored| stored.sequence <= entry_count);
                truncate_log(connection, link, entry_count)?;
            }
            Write::Record(record) if is_in_block(&record.key) => block_records.push(*record),
            _ => {}
        }
    }
    new_entries.into_iter().try_for_each(|(link, entries)| append_entries(connection, link, &entries))?;
    write_records(connection, block_records)
}

/// Applies `write` to the tables that have no blocks.
fn apply_to_rows(connection: &Connection, write: &Write) -> rusqlite::Result<()> {
    match write {
        Write::Trustline(link, record) => {
            // Unlike REPLACE, an update rewrites a row of unchanged size in place, which dirties one page.
            let sql = "INSERT INTO trustlines VALUES (?, ?) ON CONFLICT DO UPDATE SET record = excluded.record";
            execute_statement(connection, sql, params![link.0, append_checksum(link, wire::encode(record))])
        }
        Write::Entry(link, stored) => index_document(connection, *link, stored),
        Write::Items(link, changes) => row_store::write_rows(connection, *link, changes),
        Write::Truncate { link, entry_count } => {
            let parameters = params![link.0, *entry_count as i64];
            execute_statement(connection, "DELETE FROM documents WHERE link = ? AND sequence > ?", parameters)
        }
        Write::Outbox { link, position, record: Some(record) } => {
            let parameters = params![link.0, *position as i64, append_checksum((link, position), wire::encode(record))];
            let sql = "UPDATE outbox SET record = ?3 WHERE link = ?1 AND position = ?2";
            if connection.prepare_cached(sql)?.execute(parameters)? > 0 {
                return Ok(());
            }
            dismiss_refusals(connection, *link, &record.submission.document)?;
            execute_statement(connection, "INSERT INTO outbox VALUES (?, ?, ?)", parameters)
        }
        Write::Outbox { link, position, record: None } => execute_statement(
            connection,
            "DELETE FROM outbox WHERE link = ? AND position = ?",
            params![link.0, *position as i64],
        ),
        Write::Lift(lift_id, Some(record)) => {
            let parameters = params![lift_id.0, append_checksum(lift_id, wire::encode(record))];
            execute_statement(connection, "REPLACE INTO lifts VALUES (?, ?)", parameters)
        }
        Write::Lift(lift_id, None) => execute_statement(connection, "DELETE FROM lifts WHERE lift_id = ?", [lift_id.0]),
        Write::Refusal(refusal) => {
            let sql = "INSERT INTO refusals VALUES
                       (1 + ifnull(max((SELECT max(id) FROM refusals), -(SELECT min(id) FROM refusals)), 0), ?, ?)";
            let identity = encode_identity(refusal.link, &refusal.document);
            execute_statement(connection, sql, params![wire::encode(refusal), identity])
        }
        // The row stays under its negated id, so that the change feed keeps it and no later refusal reuses the id.
        Write::DismissRefusal(id) => {
            execute_statement(connection, "UPDATE refusals SET id = -id, identity = NULL WHERE id = ?", [id])
        }
        Write::RestoredMode(mode) => execute_statement(
            connection,
            "REPLACE INTO records VALUES (?, ?, ?)",
            params![RESTORED_MODE_KEY, i64::MAX, wire::encode(mode)],
        ),
        Write::Record(record) if is_in_block(&record.key) => Ok(()),
        Write::Record(record) => {
            let sql = "INSERT INTO records VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET stamp = max(?2, stamp + 1), value = ?3";
            execute_statement(connection, sql, params![record.key, record.stamp.0, record.value])
        }
        Write::MergeRecord(record) => {
            let sql = "INSERT INTO records VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET stamp = ?2, value = ?3 WHERE stamp < ?2";
            execute_statement(connection, sql, params![record.key, record.stamp.0, record.value])
        }
        Write::DeleteRecords(keys) => {
            execute_statement(connection, "DELETE FROM records WHERE key >= ? AND key < ?", [&keys.start, &keys.end])
        }
        Write::Split(split) => execute_statement(
            connection,
            "REPLACE INTO splits VALUES (?, ?)",
            params![split.lift_id.0, wire::encode(split)],
        ),
    }
}

/// Dismisses the refusals of the number of `document`, which is queued again.
pub(super) fn dismiss_refusals(connection: &Connection, link: LinkId, document: &Document) -> rusqlite::Result<()> {
    let sql = "UPDATE refusals SET id = -id, identity = NULL WHERE identity = ?";
    execute_statement(connection, sql, [encode_identity(link, document)])
}

/// Indexes the number of `key` for [`StorageReader::list_spellings`](sinbrook_protocol::storage::Archive::list_spellings).
pub(super) fn insert_spelling(connection: &Connection, link: LinkId, key: &DocumentKey) -> rusqlite::Result<()> {
    let Some(spelling_key) = key.get_spelling_key().filter(|other| other != key) else { return Ok(()) };
    let parameters = params![link.0, get_namespace(key.issuer, key.kind), spelling_key.number, key.number];
    execute_statement(connection, "INSERT OR IGNORE INTO spellings VALUES (?, ?, ?, ?)", parameters)
}

fn index_document(connection: &Connection, link: LinkId, stored: &StoredEntry) -> rusqlite::Result<()> {
    let Operation::Document(document) = &stored.entry.operation else { return Ok(()) };
    document.get_index_keys(stored.entry.get_author()).try_for_each(|key| {
        insert_spelling(connection, link, &key)?;
        let parameters = params![link.0, get_namespace(key.issuer, key.kind), key.number, stored.sequence as i64];
        execute_statement(connection, "INSERT INTO documents VALUES (?, ?, ?, ?)", parameters)
    })
}
