//! Document numbers that are spelled in several ways, or that restart each year.

pub use sinbrook_protocol::ledger::numbers::get_number_key;
pub(crate) use sinbrook_protocol::ledger::numbers::remove_year;

/// Returns the form that the number key `key` has in the series of `series_key`, if one of the two lacks a prefix of
/// the other. So `417` is `inv 417` beside `inv 9`, and `inv 417` is `417` beside `9`.
pub(crate) fn convert_to_series(key: &str, series_key: &str) -> Option<String> {
    let [prefix, series_prefix] = [key, series_key].map(|key| key.trim_end_matches(|character| character != ' '));
    let is_abbreviated =
        prefix != series_prefix && (prefix.ends_with(series_prefix) || series_prefix.ends_with(prefix));
    is_abbreviated.then(|| format!("{series_prefix}{}", &key[prefix.len()..]))
}

/// Returns the number under which a document is saved if an earlier year has used its own.
pub(crate) fn append_year(number: &str, year: i16) -> String {
    format!("{number} ({year})")
}
