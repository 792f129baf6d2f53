//! Converts a ledger of an earlier format, with its lift log.
//!
//! Entries, refusals and splits keep their bytes. Before format 6, each trustline's state is computed again from its log,
//! and must reach the stored head.

use std::collections::BTreeMap;
use std::path::Path;

use rusqlite::types::FromSql;
use rusqlite::{Connection, Row};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{
    Document, DocumentKey, DocumentKind, Head, Side, SignedHead, TrustlineRecordV2, TrustlineRecordV3,
    TrustlineRecordV4, TrustlineRecordV5,
};
use sinbrook_protocol::lift::{LiftRecord, LiftRecordV1};
use sinbrook_protocol::storage::{Refusal, StoredEntry, TrustlineRecord, Write, get_prefix_end};
use sinbrook_protocol::{Amount, Date, LinkId, PublicKey, Time};
use sinbrook_sqlite::row_store::TABLE as ROW_TABLE;
use sinbrook_sqlite::sql::{execute_statement, query_rows};

use super::StoreError;
use super::checked_rows::append_checksum;
use super::entry_blocks::{append_entries, stream_entries};
use super::log::{read_log, read_record};
use super::page_checksums::open_read_only;
use super::record_blocks::{PREFIXES, write_records};
use super::schema::{
    BLOCK_FORMAT, BLOCK_TABLES, FORMAT_4_TABLES, RECORD_TABLE, SEQUENCE_BITS, decode_record, decode_record_row,
    encode_identity, get_namespace, read_salt,
};
use super::transaction::{apply_writes, dismiss_refusals, insert_spelling};

/// The most rows that a conversion has in memory.
const CHUNK_ROW_COUNT: usize = 512;

/// A write in the lift log, with trustline records `T` and lift records `L`. The variants without content never occur.
#[derive(Deserialize)]
enum LoggedWrite<T, L> {
    Trustline(LinkId, T),
    Entry(LinkId, Box<StoredEntry>),
    Truncate,
    Outbox,
    Lift(LiftId, Option<L>),
}

#[derive(Deserialize)]
struct TrustlineRecordV1 {
    peer_key: PublicKey,
    dial_address: Option<String>,
    head: Head,
    _state: (Time, u64, Amount, Amount, [PartyV1; 2], Vec<ReservationV1>),
    peer_head: Option<SignedHead>,
}

// The encoding is positional, so skipping the old state needs its layout.
type PartyV1 = ((String, Option<String>, String), (Amount, Amount, Option<Amount>), bool, Amount, Date, Amount);
type ReservationV1 = (u64, Time, Side, (LiftId, Amount, [u8; 3], [Time; 2], u64, u32));

/// Converts a database of an earlier `format_version` with its lift log `log_bytes`, within the caller's transaction.
pub(super) fn migrate_database(
    connection: &Connection,
    format_version: i32,
    log_bytes: &[u8],
) -> Result<(), StoreError> {
    connection.execute_batch(&format!("{RECORD_TABLE} {BLOCK_TABLES} PRAGMA user_version = {BLOCK_FORMAT}"))?;
    migrate_to_blocks(connection)?;
    if format_version < 4 {
        migrate_tables(connection)?;
    } else {
        add_outbox_checksums(connection)?;
    }
    migrate_records(connection, format_version, log_bytes)
}

/// Moves the entries, and the records that format 8 keeps in blocks, from their rows.
fn migrate_to_blocks(connection: &Connection) -> Result<(), StoreError> {
    let decode_entry = |row: &Row<'_>| Ok((LinkId(row.get(0)?), decode_record::<StoredEntry>(row, 1)?));
    let mut statement =
        connection.prepare(&format!("SELECT key >> {SEQUENCE_BITS}, record FROM entries ORDER BY key"))?;
    let mut rows = statement.query_and_then([], decode_entry)?.peekable();
    while let Some(row) = rows.next() {
        let (link, first): (_, StoredEntry) = row.map_err(|error: StoreError| error)?;
        let mut entries = vec![first];
        while entries.len() < CHUNK_ROW_COUNT
            && let Some(Ok((_, stored))) = rows.next_if(|row| row.as_ref().is_ok_and(|row| row.0 == link))
        {
            entries.push(stored);
        }
        append_entries(connection, link, &entries)?;
    }
    for keys in PREFIXES.map(|prefix| [prefix.into(), get_prefix_end(prefix)]) {
        let mut statement = connection.prepare("SELECT * FROM records WHERE key >= ? AND key < ? ORDER BY key")?;
        let mut rows = statement.query_and_then(keys.clone(), decode_record_row)?.peekable();
        while rows.peek().is_some() {
            write_records(connection, rows.by_ref().take(CHUNK_ROW_COUNT).collect::<Result<_, _>>()?)?;
        }
        connection.execute("DELETE FROM records WHERE key >= ? AND key < ?", keys)?;
    }
    Ok(connection.execute_batch("DROP TABLE entries")?)
}

/// Adds the indexes and the outbox records of format 4 to any earlier format.
fn migrate_tables(connection: &Connection) -> Result<(), StoreError> {
    connection.execute_batch(FORMAT_4_TABLES)?;
    for kind in [DocumentKind::Invoice, DocumentKind::CreditNote] {
        for issuer in Side::ALL {
            let mut statement = connection.prepare("SELECT link, number FROM documents WHERE namespace = ?")?;
            let mut rows = statement.query([get_namespace(issuer, kind)])?;
            while let Some(row) = rows.next()? {
                insert_spelling(connection, LinkId(row.get(0)?), &DocumentKey { issuer, kind, number: row.get(1)? })?;
            }
        }
    }
    // A later refusal or a queued document with the same number has replaced a refusal.
    for (id, Refusal { link, document, .. }) in read_table(connection, "refusals WHERE id > 0", |id: i64| id)? {
        dismiss_refusals(connection, link, &document)?;
        connection.execute("UPDATE refusals SET identity = ? WHERE id = ?", (encode_identity(link, &document), id))?;
    }
    let build_write = |row: &Row<'_>| {
        let record = Some(Box::new(decode_record::<Document>(row, 2)?.into()));
        Ok(Write::Outbox { link: LinkId(row.get(0)?), position: row.get::<_, i64>(1)? as u64, record })
    };
    let mut statement = connection.prepare("DELETE FROM outbox RETURNING *")?;
    let writes: Vec<_> = statement.query_and_then([], build_write)?.collect::<Result<_, StoreError>>()?;
    apply_writes(connection, writes)
}

/// Adds the checksums of format 8 to the outbox. [`migrate_records`] writes each trustline and lift again anyway.
fn add_outbox_checksums(connection: &Connection) -> rusqlite::Result<()> {
    let rows: Vec<(u32, i64, Vec<u8>)> = query_rows(connection, "SELECT * FROM outbox", [], |row| row.try_into())?;
    rows.into_iter().try_for_each(|(link, position, content)| {
        let parameters = (link, position, append_checksum((LinkId(link), position as u64), content));
        execute_statement(connection, "UPDATE outbox SET record = ?3 WHERE link = ?1 AND position = ?2", parameters)
    })
}

/// Applies the lift log `log_bytes` and converts the records of an earlier format.
fn migrate_records(connection: &Connection, format_version: i32, log_bytes: &[u8]) -> Result<(), StoreError> {
    match format_version {
        1 => {
            connection.execute_batch(ROW_TABLE)?;
            for (link, record) in migrate_lifts::<TrustlineRecordV1, LiftRecordV1>(connection, log_bytes)? {
                let TrustlineRecordV1 { peer_key, dial_address, head, peer_head, .. } = record;
                let record = TrustlineRecord::from_head(peer_key, dial_address, head, peer_head);
                rebuild_trustline(connection, link, record, Some(read_wall_clock()))?;
            }
        }
        2 => convert_records::<TrustlineRecordV2>(connection, log_bytes)?,
        3 => convert_records::<TrustlineRecordV3>(connection, log_bytes)?,
        4 => convert_records::<TrustlineRecordV4>(connection, log_bytes)?,
        5 => convert_records::<TrustlineRecordV5>(connection, log_bytes)?,
        _ => {
            let records = migrate_lifts::<TrustlineRecord, LiftRecord>(connection, log_bytes)?.into_iter();
            apply_writes(connection, records.map(|(link, record)| Write::Trustline(link, Box::new(record))))?;
        }
    }
    Ok(())
}

fn convert_records<T: DeserializeOwned + Into<TrustlineRecord>>(
    connection: &Connection,
    log_bytes: &[u8],
) -> Result<(), StoreError> {
    let mut records = migrate_lifts::<T, LiftRecord>(connection, log_bytes)?.into_iter();
    connection.execute_batch("DELETE FROM open_items")?;
    records.try_for_each(|(link, record)| rebuild_trustline(connection, link, record.into(), None))
}

/// Refuses a ledger of format 1 in `data_directory` that has an open lift whose deadlines have not passed at `now`.
///
/// This release cannot connect to the other nodes of that loop, which would decide the lift without this one.
pub fn check_conversion(data_directory: &Path, now: Time) -> Result<(), StoreError> {
    // `Store::open` reports a ledger that cannot be opened.
    let Ok((connection, 1)) = open_read_only(data_directory) else { return Ok(()) };
    let records = OldRecords::<TrustlineRecordV1, LiftRecordV1>::read(&connection, &read_log(data_directory)?)?;
    let deadline = records.lifts.values().filter_map(|record| record.find_deadline(now)).max();
    deadline.map_or(Ok(()), |time| Err(StoreError::OpenLift(to_timestamp(time))))
}

/// The latest trustline records `T` and lift records `L`, with the entries that only the lift log has.
struct OldRecords<T, L> {
    trustlines: BTreeMap<LinkId, T>,
    lifts: BTreeMap<LiftId, L>,
    entries: Vec<Write>,
}

impl<T: DeserializeOwned, L: DeserializeOwned> OldRecords<T, L> {
    fn read(connection: &Connection, mut log_bytes: &[u8]) -> Result<Self, StoreError> {
        let mut trustlines = read_table(connection, "trustlines", LinkId)?;
        let mut lifts = read_table(connection, "lifts", LiftId)?;
        let (salt, mut offset, mut entries) = (read_salt(connection)?, 0, Vec::new());
        while let Some(writes) = read_record::<Vec<LoggedWrite<T, L>>>(&mut log_bytes, salt, &mut offset)? {
            for write in writes {
                match write {
                    LoggedWrite::Trustline(link, record) => drop(trustlines.insert(link, record)),
                    LoggedWrite::Entry(link, stored) => entries.push(Write::Entry(link, stored)),
                    LoggedWrite::Lift(lift_id, Some(record)) => drop(lifts.insert(lift_id, record)),
                    LoggedWrite::Lift(lift_id, None) => drop(lifts.remove(&lift_id)),
                    LoggedWrite::Truncate | LoggedWrite::Outbox => {}
                }
            }
        }
        Ok(Self { trustlines, lifts, entries })
    }
}

/// Applies the entries and lifts of `log_bytes`, and converts all lifts. Returns the latest record of each trustline.
fn migrate_lifts<T: DeserializeOwned, L: DeserializeOwned + Into<LiftRecord>>(
    connection: &Connection,
    log_bytes: &[u8],
) -> Result<BTreeMap<LinkId, T>, StoreError> {
    let OldRecords { trustlines, lifts, entries } = OldRecords::<T, L>::read(connection, log_bytes)?;
    connection.execute_batch("DELETE FROM lifts")?;
    let lifts = lifts.into_iter().map(|(lift_id, record)| Write::Lift(lift_id, Some(Box::new(record.into()))));
    apply_writes(connection, lifts.chain(entries))?;
    Ok(trustlines)
}

fn read_table<C: FromSql, K: Ord, V: DeserializeOwned>(
    connection: &Connection,
    table: &str,
    build_key: fn(C) -> K,
) -> Result<BTreeMap<K, V>, StoreError> {
    let mut statement = connection.prepare(&format!("SELECT * FROM {table}"))?;
    statement.query_and_then([], |row| Ok((build_key(row.get(0)?), decode_record(row, 1)?)))?.collect()
}

/// Computes the state and the rows of `record` from its log. See [`TrustlineRecord::rebuild_state`] for `now`.
fn rebuild_trustline(
    connection: &Connection,
    link: LinkId,
    mut record: TrustlineRecord,
    now: Option<Time>,
) -> Result<(), StoreError> {
    let (entry_count, mut read_error) = (record.state.head.entry_count, None);
    let entries = stream_entries(connection, link, entry_count);
    let result =
        record.rebuild_state(entries.map_while(|stored| stored.map_err(|error| read_error = Some(error)).ok()), now);
    read_error.map_or(Ok(()), Err)?;
    let rows =
        result.map_err(|cause| StoreError::Corrupt(format!("the log with {} is invalid: {cause}", record.peer_key)))?;
    apply_writes(connection, [Write::Items(link, rows), Write::Trustline(link, Box::new(record))])
}
