//! The calls of the operating system. This crate imports no other crate of the workspace.

pub mod descriptors;
pub mod files;
#[cfg(unix)]
pub mod hosting;
pub mod random;
