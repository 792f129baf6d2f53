//! Tests of the books on real ledger files.

mod allocation;
mod exports;
mod fixture;
mod lists;
