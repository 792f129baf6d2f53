//! The process of a node, with its HTTP API and web page.

pub mod api;
pub mod hosted;
pub mod process;
