//! Decides whether a row is a document that the node has, although its number may be spelled differently or reused.

use jiff::civil::Date;

use crate::import::numbers::{append_year, remove_year};
use crate::import::{ImportItem, RowError};
use crate::report::receivables::Receivable;

/// Two dates that are closer may be one document's, corrected across the new year.
const MIN_REUSE_DAYS: i32 = 90;

/// What a row is to the node.
pub(super) enum Identity {
    /// This document.
    Known(Receivable),
    /// A new document, which gets this number.
    New(String),
}

/// Finds `item` among `look_alikes`. `is_distinct` tells whether a document of that date is known to be another one.
pub(super) fn identify_item(
    item: &ImportItem,
    mut look_alikes: Vec<Receivable>,
    is_distinct: impl Fn(Date) -> bool,
) -> Result<Identity, RowError> {
    let is_other_year = |saved: &mut Receivable| {
        saved.issue_date.zip(item.issue_date).is_some_and(|(saved_date, date)| saved_date.year() != date.year())
    };
    let other_years: Vec<_> = look_alikes.extract_if(.., is_other_year).collect();
    if look_alikes.iter().any(|saved| remove_year(&saved.number) == item.number) {
        look_alikes.retain(|saved| remove_year(&saved.number) == item.number);
    }
    if let [first, second, ..] = &look_alikes[..] {
        let message =
            format!("it may be {:?} or {:?}; export its exact number and its date", first.number, second.number);
        return Err(RowError::new("ambiguous_number", message));
    }
    if let Some(saved) = look_alikes.pop() {
        return Ok(Identity::Known(saved));
    }
    let Some(date) = item.issue_date.filter(|_| !other_years.is_empty()) else {
        return Ok(Identity::New(item.number.clone()));
    };
    for (saved, saved_date) in other_years.iter().filter_map(|saved| Some((saved, saved.issue_date?))) {
        let has_equal_amount = [item.total, Some(item.amount)].contains(&Some(saved.amount));
        if !is_distinct(saved_date) && (has_equal_amount || (date - saved_date).get_days().abs() < MIN_REUSE_DAYS) {
            let message = format!(
                "its number is saved with the date {saved_date} and the amount {}; \
                 if numbers restart each year and this is another document, set --yearly-numbers",
                saved.amount
            );
            return Err(RowError::new("ambiguous_number", message));
        }
    }
    Ok(Identity::New(append_year(&item.number, date.year())))
}

/// Returns why `item` cannot be a later state of `saved`.
pub(super) fn find_conflict(item: &ImportItem, saved: &Receivable) -> Option<RowError> {
    let content = match saved.issue_date.zip(item.issue_date) {
        _ if item.amount > saved.amount => format!("the lower amount {}", saved.amount),
        Some((saved_date, date)) if saved_date != date => format!("the date {saved_date}"),
        _ => return None,
    };
    Some(RowError::new("conflict", format!("the node already has {:?} with {content}", saved.number)))
}
