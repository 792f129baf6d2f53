//! A Sinbrook node: the process around the protocol core.

pub mod api;
pub mod calendar;
pub mod client;
pub mod config;
pub mod engine;
pub mod import;
mod peer;
pub mod process;
pub mod profile;
pub mod report;
pub mod store;
pub mod table;
