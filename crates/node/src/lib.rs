//! A Sinbrook node: the process around the protocol core.

pub mod client;
pub mod config;
pub mod import;
pub mod store;
pub mod table;
