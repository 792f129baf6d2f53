//! The day up to which the books show all bank statements as booked.

use std::collections::BTreeMap;

use jiff::civil::Date;

use crate::{ReadRequest, subtract_days};

/// A bank account counts if it has a customer's receipt within this many days.
pub(crate) const EVIDENCE_DAYS: u16 = 100;
/// A statement needs a posted day. Without any evidence it is this old, so that it confirms and ends nothing recent.
const UNPROVEN_AGE_DAYS: u16 = 365;
/// A bank account that holds the posted day back by more days gets a warning.
const MAX_SILENT_LAG_DAYS: u16 = 7;
/// A receipt on an account without statements holds the posted day back this long. That account then counts as a cash box.
const MAX_UNRECONCILED_DAYS: u16 = 7;

/// The last entry of an account from a statement, or else its last receipt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LastEntry {
    pub has_statement: bool,
    pub day: Date,
}

/// What the books show of their bank statements.
pub(crate) struct BankEvidence {
    /// By the name of each account into which customers pay.
    pub last_entries: BTreeMap<String, LastEntry>,
    /// The end of the last closed period.
    pub closed_day: Option<Date>,
}

impl BankEvidence {
    /// Returns the posted day, and a warning if one bank account holds it back.
    pub fn select_posted_day(&self, request: &ReadRequest) -> (Date, Option<String>) {
        let has_statements = self.last_entries.values().any(|entry| entry.has_statement);
        let is_cash_box = |entry: &LastEntry| {
            has_statements && !entry.has_statement && entry.day < subtract_days(request.today, MAX_UNRECONCILED_DAYS)
        };
        let entries = self.last_entries.iter().filter(|(_, entry)| !is_cash_box(entry));
        let last_days = BTreeMap::from_iter(entries.map(|(name, entry)| (name, entry.day)));
        let earliest = last_days.iter().min_by_key(|(_, day)| **day);
        let proven_day = earliest.map(|(_, day)| subtract_days(*day, 1)).max(self.closed_day);
        let attested_day = subtract_days(request.today, request.posting_delay_days);
        let day = proven_day.min(Some(attested_day)).max(request.posted_through);
        let day = day.unwrap_or(subtract_days(request.today, UNPROVEN_AGE_DAYS));
        let latest_day = last_days.values().max().map(|latest_day| attested_day.min(*latest_day));
        let is_held_back = latest_day.is_some_and(|latest_day| day < subtract_days(latest_day, MAX_SILENT_LAG_DAYS));
        let warning = earliest.filter(|_| is_held_back).map(|(name, last_day)| {
            format!(
                "the bank account {name:?} has no entry from a statement after {last_day}, so later invoices are not set \
                 off; book its statements, or close the period"
            )
        });
        (day, warning)
    }
}
