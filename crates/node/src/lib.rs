//! A Sinbrook node: the process around the protocol core.

pub mod api;
pub mod backup;
mod books;
pub mod clearing;
pub mod client;
pub mod config;
pub mod contacts;
pub mod engine;
mod entry_counts;
pub mod files;
pub mod invitation;
mod listener;
pub mod peer;
mod peer_list;
pub mod process;
pub mod profile;
pub mod random;
mod recovery;
pub mod store;

pub use sinbrook_books::calendar;
