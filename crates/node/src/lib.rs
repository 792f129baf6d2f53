//! A Sinbrook node: the process around the protocol core.

pub mod api;
pub mod backup;
pub mod calendar;
pub mod client;
pub mod config;
pub mod contacts;
pub mod engine;
pub mod import;
pub mod invitation;
mod listener;
mod peer;
pub mod process;
pub mod profile;
mod recovery;
pub mod report;
pub mod store;
pub mod table;
