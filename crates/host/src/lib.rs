//! Runs many firms on one server, each as its own process and data directory.
//!
//! The host directory is the only state. A command changes it, and then asks the running host, if there is one, to
//! reload that firm. The host passes each peer's socket to the firm's process, so it carries no traffic of a trustline.
#![cfg(target_os = "linux")]

mod acme;
mod certificates;
pub mod control;
pub mod directory;
pub mod firms;
mod handshake_limiter;
mod https;
mod metrics;
mod process;
pub mod settings;
mod supervisor;

pub use certificates::SELF_SIGNED_FILE_NAMES;
pub use process::run_host;
