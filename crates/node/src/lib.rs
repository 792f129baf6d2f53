//! A Sinbrook node: the process around the protocol core.

pub mod api;
pub mod backup;
pub mod calendar;
pub mod client;
pub mod config;
pub mod contacts;
pub mod engine;
pub mod files;
pub mod import;
pub mod invitation;
mod listener;
mod peer;
mod peer_list;
pub mod process;
pub mod profile;
pub mod random;
mod recovery;
pub mod report;
pub mod store;
pub mod table;
