//! The SQLite code that the ledger's store and the books share.

pub mod checksums;
pub mod row_store;
pub mod sql;
pub mod temporary_files;
mod wal_checksums;
