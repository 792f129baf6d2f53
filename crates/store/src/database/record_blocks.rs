//! The records of which each request or document leaves one: the audit list and the authors.
//!
//! Neighbouring ones repeat most of their bytes, so they are stored in blocks. A row has the records from its `start` up
//! to that of the next row, in the order of their keys.

use rusqlite::{Connection, Row, params};
use sinbrook_protocol::storage::Record;
use sinbrook_sqlite::sql::execute_statement;

use super::StoreError;
use super::blocks::{SMALL_BLOCK_BYTES, decode_block, encode_block, fill_block};
use super::schema::get_blob;

/// The starts of the keys of these records. They are written only by [`Write::Record`](sinbrook_protocol::storage::Write).
pub(super) const PREFIXES: [&str; 2] = ["local/audit/", "local/authors/"];

/// It bounds the records that one write decodes.
const MAX_BLOCK_RECORDS: usize = 48;

/// Returns whether the record with `key` is stored in a block.
pub(super) fn is_in_block(key: &str) -> bool {
    PREFIXES.iter().any(|prefix| key.starts_with(prefix))
}

/// Decodes a row whose first column is `block`. Its records have their keys, so its checksum needs none.
fn decode_row(row: &Row<'_>) -> Result<Vec<Record>, StoreError> {
    decode_block(0, get_blob(row, 0)?)
}

/// Inserts or replaces `records`. A stamp is raised above that of the replaced record.
pub(super) fn write_records(connection: &Connection, mut records: Vec<Record>) -> Result<(), StoreError> {
    records.sort_by(|first, second| first.key.cmp(&second.key));
    let mut records = records.into_iter().peekable();
    while let Some(Record { key, .. }) = records.peek() {
        let sql = "SELECT block, start, (SELECT min(start) FROM record_blocks WHERE start > ?1)
                   FROM record_blocks WHERE start <= ?1 ORDER BY start DESC LIMIT 1";
        let read_row = |row: &Row<'_>| Ok::<_, StoreError>((decode_row(row)?, row.get(1)?, row.get(2)?));
        let row = connection.prepare_cached(sql)?.query_and_then([key], read_row)?.next().transpose()?;
        let (mut block, start, end): (_, String, Option<String>) = row.unwrap_or_default();
        let mut split_index = 0;
        while let Some(record) = records.next_if(|record| end.as_ref().is_none_or(|end| record.key < *end)) {
            let result = block.binary_search_by(|other| other.key.cmp(&record.key));
            match result {
                Ok(index) => block[index] = Record { stamp: record.stamp.max(block[index].stamp.shift(1)), ..record },
                Err(index) => block.insert(index, record),
            }
            split_index = result.unwrap_or_else(|index| index) + 1;
        }
        write_blocks(connection, &start, &block, split_index)?;
    }
    Ok(())
}

/// Stores `records` from `start` on. If they need several blocks, one starts at `split_index`, where the next
/// insertions are likely. So both rising and falling keys leave full blocks behind.
fn write_blocks(
    connection: &Connection,
    start: &str,
    records: &[Record],
    split_index: usize,
) -> Result<(), StoreError> {
    let mut index = 0;
    while index < records.len() {
        let encode_prefix = |count| encode_block(0, &records[index..index + count]);
        let (mut count, mut block) =
            fill_block(1..=MAX_BLOCK_RECORDS.min(records.len() - index), SMALL_BLOCK_BYTES, encode_prefix);
        if count < records.len() && (index + 1..index + count).contains(&split_index) {
            (count, block) = (split_index - index, encode_prefix(split_index - index));
        }
        let sql = "INSERT INTO record_blocks VALUES (?, ?) ON CONFLICT DO UPDATE SET block = excluded.block";
        execute_statement(connection, sql, params![if index == 0 { start } else { &records[index].key }, block])?;
        index += count;
    }
    Ok(())
}

/// Returns up to `limit` records whose keys are from `start` to before `end`, in the order of their keys.
pub(super) fn read_records(
    connection: &Connection,
    start: &str,
    end: &str,
    limit: usize,
) -> Result<Vec<Record>, StoreError> {
    let sql = "SELECT block FROM record_blocks
               WHERE start >= (SELECT max(start) FROM record_blocks WHERE start <= ?) AND start < ? ORDER BY start";
    let mut records = Vec::new();
    for block in connection.prepare_cached(sql)?.query_and_then([start, end], decode_row)? {
        let matches = block?.into_iter().filter(|record| (start..end).contains(&record.key.as_str()));
        records.extend(matches.take(limit - records.len()));
        if records.len() == limit {
            break;
        }
    }
    Ok(records)
}
