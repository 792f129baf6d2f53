//! The SQLite table of the trustlines' open items. The ledger and the books each have one.

use rusqlite::types::{FromSqlError, ValueRef};
use rusqlite::{Connection, Result, params};
use serde::de::DeserializeOwned;
use sinbrook_ledger::{LinkId, Position, Queue, Row, RowChanges, encoding};

/// Creates the table.
pub const TABLE: &str = "
    CREATE TABLE open_items (queue INTEGER, rank INTEGER, sequence INTEGER, record BLOB NOT NULL,
        PRIMARY KEY (queue, rank, sequence)) WITHOUT ROWID;";

fn get_queue_key(link: LinkId, queue: Queue) -> i64 {
    i64::from(link.0) << 8 | i64::from(queue.get_number())
}

/// Returns up to `limit` rows of `queue` on `link`, from position `from` on.
pub fn read_rows(
    connection: &Connection,
    link: LinkId,
    queue: Queue,
    from: Position,
    limit: usize,
) -> Result<Vec<(Position, Row)>> {
    let sql = "SELECT rank, sequence, record FROM open_items WHERE queue = ? AND (rank, sequence) >= (?, ?)
               ORDER BY rank, sequence";
    let decode_row = |row: &rusqlite::Row<'_>| {
        let position = Position { rank: row.get(0)?, sequence: row.get::<_, i64>(1)? as u64 };
        Ok((position, decode_column(row.get_ref(2)?)?))
    };
    let key = params![get_queue_key(link, queue), from.rank, from.sequence as i64];
    connection.prepare_cached(sql)?.query_map(key, decode_row)?.take(limit).collect()
}

/// Applies `changes` to the rows of `link`.
pub fn write_rows(connection: &Connection, link: LinkId, changes: &RowChanges) -> Result<()> {
    let mut delete_before =
        connection.prepare_cached("DELETE FROM open_items WHERE queue = ? AND (rank, sequence) < (?, ?)")?;
    let mut replace = connection.prepare_cached("REPLACE INTO open_items VALUES (?, ?, ?, ?)")?;
    for changes in &changes.queues {
        let queue = get_queue_key(link, changes.queue);
        if changes.stored_from != Position::MIN {
            delete_before.execute(params![queue, changes.stored_from.rank, changes.stored_from.sequence as i64])?;
        }
        for (Position { rank, sequence }, row) in &changes.rows {
            match row {
                Some(row) => replace.execute(params![queue, rank, *sequence as i64, encoding::encode(row)])?,
                None => connection
                    .prepare_cached("DELETE FROM open_items WHERE queue = ? AND rank = ? AND sequence = ?")?
                    .execute(params![queue, rank, *sequence as i64])?,
            };
        }
    }
    Ok(())
}

/// Decodes a column in binary form.
pub fn decode_column<T: DeserializeOwned>(value: ValueRef<'_>) -> Result<T> {
    Ok(encoding::decode(value.as_blob()?).map_err(|error| FromSqlError::Other(error.into()))?)
}

/// Deletes all rows of `link`.
pub fn delete_rows(connection: &Connection, link: LinkId) -> Result<()> {
    let first_key = i64::from(link.0) << 8;
    connection.execute("DELETE FROM open_items WHERE queue BETWEEN ?1 AND ?1 + 255", [first_key]).map(drop)
}
