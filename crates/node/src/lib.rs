//! A Sinbrook node: the process around the protocol core.

pub mod address;
pub mod api;
pub mod backup;
mod books;
pub mod clearing;
pub mod client;
pub mod config;
pub mod contacts;
mod descriptors;
pub mod engine;
pub mod files;
pub mod initialization;
pub mod invitation;
mod listener;
pub mod own_key;
mod peer;
pub mod phrase;
pub mod process;
pub mod profile;
pub mod random;
pub mod recover;
mod recovery;
pub mod restore;
pub mod service;
pub mod signed_total;
pub mod store;
pub mod transfer_archive;
pub mod transport;

pub use sinbrook_books::calendar;
