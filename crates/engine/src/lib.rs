//! Drives the protocol core with real sockets, clocks and disks.

pub mod event_loop;
pub mod invitation;
pub mod listener;
pub mod peer;
pub mod settings_store;
pub mod transport;
