//! Tests of the books.

mod allocation;
mod awaited;
mod backlog;
mod completeness;
mod damage;
mod exports;
pub(crate) mod fixture;
#[cfg(feature = "hledger-tests")]
mod hledger;
mod journal;
mod lists;
mod memory_ledger;
mod notices;
mod numbered_exports;
mod open_amounts;
mod provisional;
mod references;
