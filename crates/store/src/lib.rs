//! A firm's data directory: the ledger database, the settings, the keys and their backups.

pub mod address;
pub mod backup;
pub mod clearing;
pub mod config;
pub mod config_merge;
pub mod database;
pub mod duplicate_marker;
mod error;
pub mod initialization;
pub mod local_settings;
pub mod peer_list;
pub mod phrase;
pub mod restore;
pub mod transfer_archive;

pub use error::DirectoryError;
