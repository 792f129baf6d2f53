mod audit_trails;
mod confirmation;
mod contradictions;
mod einvoices;
mod layouts;
mod national;
mod plausibility;
mod sides;
mod statuses;

use super::*;
use crate::import::{FileListing, Layout, MAX_DOCUMENT_COUNT, MAX_FILE_BYTES};
use crate::test_support::parse_query;

/// Returns the content of a file with the options of `query`, or the error's message.
fn list_file(bytes: impl AsRef<[u8]>, query: &str) -> Result<FileListing, String> {
    parse_file(bytes.as_ref(), &parse_query(query)).map(ParsedFile::into_listing).map_err(|error| error.to_string())
}

/// Returns one line for each item, then one for each skipped and refused row.
fn summarize_file(text: &str, query: &str) -> (Layout, Vec<String>) {
    let file = list_file(text, query).unwrap();
    let items = file.items.into_iter().map(|item| {
        let dates = [item.issue_date, item.due_date].map(|date| date.map(|date| date.to_string()));
        let details: Vec<String> = [item.currency].into_iter().chain(dates).chain([item.invoice]).flatten().collect();
        format!("{:?} {} to {}: {} {}", item.kind, item.number, item.counterparty, item.amount, details.join(" "))
    });
    let skipped = file.skipped.into_iter().chain(file.refused);
    let skipped = skipped.map(|row| format!("row {}: {}", row.row.unwrap_or_default(), row.reason));
    (file.layout, items.chain(skipped).map(|line| line.trim_end().to_owned()).collect())
}

#[track_caller]
fn assert_content(text: &str, expected_layout: Layout, expected_lines: &[&str]) {
    let (layout, lines) = summarize_file(text, "");
    assert_eq!(lines, expected_lines);
    assert_eq!(layout, expected_layout);
}

#[track_caller]
fn assert_error(text: &str, expected: &str) {
    let message = list_file(text, "").unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Asserts that the first document of the file is open, and is kept out of clearing for the `expected` reason.
#[track_caller]
fn assert_exclusion(text: &str, expected: &str) {
    let file = list_file(text, "").unwrap();
    let exclusion = file.items.first().and_then(|item| item.exclusion.as_ref());
    assert!(exclusion.is_some_and(|exclusion| exclusion.reason.contains(expected)), "{file:?}");
}

/// Asserts that the file has no open document, and that its first is refused for the `expected` reason.
#[track_caller]
fn assert_refusal(text: &str, expected: &str) {
    let file = list_file(text, "").unwrap();
    assert!(file.items.is_empty() && file.refused.first().is_some_and(|row| row.reason.contains(expected)), "{file:?}");
}
