//! A Sinbrook node: the process around the protocol core.

pub mod store;
