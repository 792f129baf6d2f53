//! Document numbers that are spelled in several ways, or that restart each year.

pub use sinbrook_protocol::ledger::numbers::get_number_key;
pub(crate) use sinbrook_protocol::ledger::numbers::remove_year;

/// Returns the number under which a document is saved if an earlier year has used its own.
pub(crate) fn append_year(number: &str, year: i16) -> String {
    format!("{number} ({year})")
}
