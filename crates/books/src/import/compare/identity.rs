//! Decides whether a row is a document that the node has, although its number may be spelled differently or reused.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::DocumentKind;

use crate::calendar::to_civil_date;
use crate::import::dates::is_date;
use crate::import::firm::Firm;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::outcome::RowError;
use crate::import::vocabulary::VOCABULARY;
use crate::numbers::{append_year, get_number_key, remove_year};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// Two dates that are closer may be one document's, corrected across the new year.
const MIN_REUSE_DAYS: i32 = 90;
/// A number that this many documents have is counted for each customer, and says nothing about a duplicate.
const SHARED_NUMBER_COUNT: u32 = 8;

/// A spreadsheet replaces the further digits of a number by zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

/// The number keys of all rows, each with its trustline if it has one.
pub(super) type ListedNumbers = HashSet<(Option<LinkId>, String)>;

/// The queued invoices and credit notes of all trustlines, by number key.
pub(super) type QueuedDocuments = HashMap<String, Vec<Receivable>>;

/// What a row is to the node.
pub(super) enum DocumentMatch {
    /// This document.
    Known(Receivable),
    /// A new document, which gets this number.
    New(String),
}

/// Finds `item` among `candidates`. `is_distinct` tells whether a document of that date is known to be another one.
pub(super) fn identify_item(
    item: &ImportItem,
    mut candidates: Vec<Receivable>,
    is_distinct: impl Fn(Date) -> bool,
) -> Result<DocumentMatch, RowError> {
    // A document without a date was not issued long after it was saved.
    let find_date = |saved: &Receivable| {
        let is_earlier = |booking_date: &Date| {
            item.issue_date.is_some_and(|date| (date - *booking_date).get_days() >= MIN_REUSE_DAYS)
        };
        saved.issue_date.or(saved.booking_date.filter(is_earlier))
    };
    let is_other_year = |saved: &mut Receivable| {
        find_date(saved).zip(item.issue_date).is_some_and(|(saved_date, date)| saved_date.year() != date.year())
    };
    let other_years: Vec<_> = candidates.extract_if(.., is_other_year).collect();
    if candidates.iter().any(|saved| remove_year(&saved.number) == item.number) {
        candidates.retain(|saved| remove_year(&saved.number) == item.number);
    }
    if let [first, second, ..] = &candidates[..] {
        let message =
            format!("it may be {:?} or {:?}; export its exact number and its date", first.number, second.number);
        return Err(RowError::new("ambiguous_number", message));
    }
    if let Some(saved) = candidates.pop() {
        return Ok(DocumentMatch::Known(saved));
    }
    let Some(date) = item.issue_date.filter(|_| !other_years.is_empty()) else {
        return Ok(DocumentMatch::New(item.number.clone()));
    };
    for (saved, saved_date) in other_years.iter().filter_map(|saved| Some((saved, find_date(saved)?))) {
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
    Ok(DocumentMatch::New(append_year(&item.number, date.year())))
}

/// Returns why `item` cannot be a later state of `saved`.
pub(super) fn find_conflict(item: &ImportItem, saved: &Receivable) -> Option<RowError> {
    let total =
        item.total.or((!item.has_open_amount).then_some(item.amount)).filter(|_| item.status == ItemStatus::Open);
    // A hold covers the lower total of an invoice only if the node has that much open.
    let has_lower_total = total.is_some_and(|total| total < saved.amount - saved.credited_amount)
        && (item.kind == ItemKind::CreditNote || (item.total.is_some() && item.amount > saved.remainder));
    let content = match saved.issue_date.zip(item.issue_date) {
        _ if item.amount > saved.amount => format!("the lower amount {}", saved.amount),
        _ if has_lower_total => format!("the higher amount {}", saved.amount),
        Some((saved_date, date)) if saved_date != date => format!("the date {saved_date}"),
        _ => return None,
    };
    Some(RowError::new("conflict", format!("the node already has {:?} with {content}", saved.number)))
}

pub(super) fn index_queued_documents(firm: &Firm) -> QueuedDocuments {
    let mut index = QueuedDocuments::new();
    for (link, documents) in &firm.view.queued_documents {
        for document in documents {
            let Some(amount) = document.get_amount() else { continue };
            let (number, date) = (document.number.clone(), document.get_date().map(to_civil_date));
            let queued = Receivable::new(*link, document.get_kind(), number, amount, date);
            index.entry(get_number_key(&document.number)).or_default().push(queued);
        }
    }
    index
}

/// Finds `item` among the saved and the `queued` documents, on a trustline to which no row assigns it.
pub(super) fn find_unlisted_document(
    firm: &Firm,
    queued: &QueuedDocuments,
    item: &ImportItem,
    listed_numbers: &ListedNumbers,
) -> Result<Option<Receivable>, ReportError> {
    let key = get_number_key(&item.number);
    let mut documents = firm.receivables.find_by_number(&key, None, SHARED_NUMBER_COUNT)?;
    documents.extend(queued.get(&key).into_iter().flatten().take(SHARED_NUMBER_COUNT as usize).cloned());
    let is_shared = documents.len() >= SHARED_NUMBER_COUNT as usize;
    documents.retain(|saved| {
        !is_shared && saved.credited_amount < saved.amount && !listed_numbers.contains(&(Some(saved.link), key.clone()))
    });
    for saved in documents {
        let may_be_reduced = (saved.kind, saved.issue_date) == (item.get_document_kind(), item.issue_date)
            && saved.kind == DocumentKind::Invoice
            && item.total.unwrap_or(item.amount) > saved.amount;
        if has_equal_content(item, &saved)
            || (may_be_reduced && firm.find_noted_total(&saved)? == Some(item.total.unwrap_or(item.amount)))
        {
            return Ok(Some(saved));
        }
    }
    Ok(None)
}

/// Returns whether `item` has the kind, the date and the amount of `saved`.
pub(super) fn has_equal_content(item: &ImportItem, saved: &Receivable) -> bool {
    (saved.kind, saved.issue_date) == (item.get_document_kind(), item.issue_date)
        && [item.total, Some(item.amount)].contains(&Some(saved.amount))
}

/// Returns whether `number` may be what a spreadsheet has made of another: a date such as `Jan-27`, or a rounded integer.
pub(super) fn may_be_converted(number: &str) -> bool {
    if number.bytes().all(|byte| byte.is_ascii_digit()) {
        return number.len() > SPREADSHEET_DIGIT_COUNT && number.trim_end_matches('0').len() <= SPREADSHEET_DIGIT_COUNT;
    }
    is_date(number) || VOCABULARY.find_month(number.trim_matches(char::is_numeric)).is_some()
}
