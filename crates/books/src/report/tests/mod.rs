//! Tests of the books.

mod allocation;
mod exports;
mod fixture;
mod lists;
mod memory_ledger;
