//! Decides whether a row is a document that the node has, although its number may be spelled differently or reused.

use jiff::civil::Date;

use super::ListedNumbers;
use crate::import::numbers::{append_year, get_number_key, remove_year};
use crate::import::{Firm, ImportItem, RowError};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// Two dates that are closer may be one document's, corrected across the new year.
const MIN_REUSE_DAYS: i32 = 90;
/// A number that this many documents have is counted for each customer, and says nothing about a duplicate.
const SHARED_NUMBER_COUNT: u32 = 8;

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

/// Finds `item` on a trustline to which no row assigns it.
pub(super) fn find_unlisted_document(
    firm: &Firm,
    item: &ImportItem,
    listed_numbers: &ListedNumbers,
) -> Result<Option<Receivable>, ReportError> {
    let key = get_number_key(&item.number);
    let documents = firm.receivables.find_by_number(&key, None, SHARED_NUMBER_COUNT)?;
    let is_shared = documents.len() == SHARED_NUMBER_COUNT as usize;
    let is_same_document = |saved: &Receivable| {
        has_equal_content(item, saved)
            && saved.credited_amount < saved.amount
            && !listed_numbers.contains(&(Some(saved.link), key.clone()))
    };
    Ok(documents.into_iter().find(is_same_document).filter(|_| !is_shared))
}

/// Returns whether `item` has the kind, the date and the amount of `saved`.
pub(super) fn has_equal_content(item: &ImportItem, saved: &Receivable) -> bool {
    (saved.kind, saved.issue_date) == (item.get_document_kind(), item.issue_date)
        && [item.total, Some(item.amount)].contains(&Some(saved.amount))
}
