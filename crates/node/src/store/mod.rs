//! The ledger database.

#![allow(unused_variables)]

use std::path::Path;

use sinbrook_protocol::storage::{Archive, Snapshot, WriteBatch};

/// Why the ledger cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// SQLite reported an error.
    #[error("ledger database: {0}")]
    Database(#[from] rusqlite::Error),
}

/// The only writer of a ledger. The storage thread owns it.
pub struct Store {}

impl Store {
    /// Opens or creates `ledger.sqlite` in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        unimplemented!()
    }

    /// Reads what the core needs at start.
    pub fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        unimplemented!()
    }

    /// Returns the core's read access to history.
    pub fn open_archive(&self) -> Result<Box<dyn Archive>, StoreError> {
        unimplemented!()
    }

    /// Writes `batch` as one transaction, and returns when it is durable.
    pub fn commit(&mut self, batch: WriteBatch) -> Result<(), StoreError> {
        unimplemented!()
    }
}
