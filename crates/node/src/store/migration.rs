//! Converts a ledger of format 1, with its lift log.
//!
//! Entries, queued documents, refusals and splits keep their bytes. Each trustline's state is computed again from its
//! log, and must reach the stored head.

use std::collections::BTreeMap;
use std::fmt::Display;

use rusqlite::Connection;
use rusqlite::types::FromSql;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sinbrook_books::row_store::TABLE as ROW_TABLE;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::lift::LiftRecordV1;
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord, Write};
use sinbrook_protocol::trustline::{Head, Replay, Side, SignedHead};
use sinbrook_protocol::{Amount, Date, LinkId, PublicKey, Time, TrustlineId};

use super::StoreError;
use super::log::read_record;
use super::schema::{FORMAT_VERSION, decode_record, get_entry_key, read_salt};
use super::transaction::apply_writes;

/// A write in the lift log, which never has the variants without content.
#[derive(Deserialize)]
enum WriteV1 {
    Trustline(LinkId, Box<TrustlineRecordV1>),
    Entry(LinkId, Box<StoredEntry>),
    Truncate,
    Outbox,
    Lift(LiftId, Option<Box<LiftRecordV1>>),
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

/// Applies the lift log `log_bytes` and converts the records, within the caller's transaction.
pub(super) fn migrate_format_1(connection: &Connection, mut log_bytes: &[u8]) -> Result<(), StoreError> {
    let mut trustlines: BTreeMap<_, Box<TrustlineRecordV1>> = read_table(connection, "trustlines", LinkId)?;
    let mut lifts: BTreeMap<_, Box<LiftRecordV1>> = read_table(connection, "lifts", LiftId)?;
    let (salt, mut offset) = (read_salt(connection)?, 0);
    while let Some(writes) = read_record::<Vec<WriteV1>>(&mut log_bytes, salt, &mut offset)? {
        for write in writes {
            match write {
                WriteV1::Trustline(link, record) => drop(trustlines.insert(link, record)),
                WriteV1::Entry(link, stored) => apply_writes(connection, [Write::Entry(link, stored)])?,
                WriteV1::Lift(lift_id, Some(record)) => drop(lifts.insert(lift_id, record)),
                WriteV1::Lift(lift_id, None) => drop(lifts.remove(&lift_id)),
                WriteV1::Truncate | WriteV1::Outbox => {}
            }
        }
    }
    connection.execute_batch(&format!("{ROW_TABLE} DELETE FROM lifts; PRAGMA user_version = {FORMAT_VERSION};"))?;
    apply_writes(
        connection,
        lifts.into_iter().map(|(lift_id, record)| Write::Lift(lift_id, Some(Box::new((*record).into())))),
    )?;
    trustlines.into_iter().try_for_each(|(link, record)| migrate_trustline(connection, link, *record))
}

fn read_table<C: FromSql, K: Ord, V: DeserializeOwned>(
    connection: &Connection,
    table: &str,
    build_key: fn(C) -> K,
) -> Result<BTreeMap<K, V>, StoreError> {
    let mut statement = connection.prepare(&format!("SELECT * FROM {table}"))?;
    statement.query_and_then([], |row| Ok((build_key(row.get(0)?), decode_record(row, 1)?)))?.collect()
}

fn migrate_trustline(connection: &Connection, link: LinkId, record: TrustlineRecordV1) -> Result<(), StoreError> {
    let TrustlineRecordV1 { peer_key, dial_address, head, peer_head, .. } = record;
    let build_error = |cause: &dyn Display| StoreError::Corrupt(format!("the log with {peer_key} is invalid: {cause}"));
    // A ledger has no trustline ids. Only the hash of the first entry depends on the id, and that hash is stored.
    let mut replay = Replay::new(TrustlineId([0; 16]));
    let mut statement =
        connection.prepare_cached("SELECT record FROM entries WHERE key BETWEEN ? AND ? ORDER BY key")?;
    let keys = [1, head.entry_count].map(|sequence| get_entry_key(link, sequence));
    for stored in statement.query_and_then(keys, |row| decode_record::<StoredEntry>(row, 0))? {
        let stored = stored?;
        replay.apply(&stored.entry).map_err(|rejection| build_error(&rejection))?;
        if stored.sequence == 1 {
            replay.state.head = stored.get_head();
        }
    }
    let mut state = replay.into_state();
    if head.entry_count > 0 && state.head != head {
        return Err(build_error(&format!("its entries do not lead to the hash of entry {}", head.entry_count)));
    }
    state.head = head;
    let items = Write::Items(link, state.take_item_changes());
    let record = TrustlineRecord { peer_key, dial_address, state, peer_head };
    apply_writes(connection, [items, Write::Trustline(link, Box::new(record))])
}
