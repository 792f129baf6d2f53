//! Document numbers that are spelled in several ways, or that restart each year.

use jiff::civil::Date;
pub use sinbrook_protocol::ledger::numbers::{get_number_key, remove_year};
use sinbrook_protocol::{Amount, Digest};

/// Returns the start of the substitute number of a credit note that has none. An ordinal follows it.
pub(crate) fn format_missing_number(amount: Amount, issue_date: Option<Date>) -> String {
    format!("unnumbered {amount} {}", issue_date.map(|date| date.to_string()).unwrap_or_default())
}

/// Returns the number under which a document is saved if an earlier year has used its own.
pub fn append_year(number: &str, year: i16) -> String {
    format!("{number} ({year})")
}

/// Returns a short hash of `text`, for use in a number. Released logs contain it, so it never changes.
pub fn hash_text(text: &str) -> String {
    hex::encode(&Digest::compute(&[text.as_bytes()]).0[..8])
}
