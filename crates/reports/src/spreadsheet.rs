//! Keeps users' text in a CSV file from being evaluated.

use std::borrow::Cow;

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    if text.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{text}").into() } else { text.into() }
}
