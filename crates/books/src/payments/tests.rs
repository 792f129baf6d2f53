//! Scenarios against the real ledger.
