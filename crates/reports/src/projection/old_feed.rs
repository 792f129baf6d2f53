//! The part of books of an earlier version that an upgrade keeps: the order of the feed, on which its cursors depend.

use rusqlite::{Connection, Result};
use sinbrook_sqlite::sql::{execute_statement, query_rows};

/// The rows of `heads` and `changes`, which are equal in all versions.
pub(super) struct OldFeed {
    heads: Vec<(u32, bool, i64, Vec<u8>)>,
    changes: Vec<(i64, i64, i64)>,
}

impl OldFeed {
    pub fn read(connection: &Connection) -> Result<Self> {
        Ok(Self {
            heads: query_rows(connection, "SELECT * FROM heads", [], |row| row.try_into())?,
            changes: query_rows(connection, "SELECT * FROM changes", [], |row| row.try_into())?,
        })
    }

    /// Adds the rows to empty books.
    pub fn write_rows(self, connection: &Connection) -> Result<()> {
        let transaction = connection.unchecked_transaction()?;
        for row in self.heads {
            execute_statement(connection, "INSERT INTO heads VALUES (?, ?, ?, ?)", row)?;
        }
        for row in self.changes {
            execute_statement(connection, "INSERT INTO changes VALUES (?, ?, ?)", row)?;
        }
        transaction.commit()
    }
}
