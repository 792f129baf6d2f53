//! The notes by which one import tells a later bank statement what the log's other documents do not show.

use std::collections::BTreeSet;

use sinbrook_formats::import::bank::BankTransaction;
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::TrustlineId;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};

use super::Account;
use super::numbers::{Similarity, compare_accounts, format_account_suffix};

/// Starts the note that a row of this firm's bank statement was the money of an announcement.
const DEBITED_PREFIX: &str = "debited ";
/// Starts the note that a paid invoice was skipped, although its payment may follow the first bank day.
const SKIPPED_PREFIX: &str = "skipped ";
/// The longest invoice number that a note has.
const MAX_SKIPPED_NUMBER_LENGTH: usize = 48;

pub(crate) fn build_note(number: String) -> Document {
    Document { number, body: DocumentBody::Amend(Vec::new()) }
}

pub(crate) fn build_skipped_note(number: &str) -> Option<Document> {
    (number.len() <= MAX_SKIPPED_NUMBER_LENGTH).then(|| build_note(format!("{SKIPPED_PREFIX}{number}")))
}

/// Returns the number of the note that `row`, of a file with `format_hash`, is the money of `announcement` on `trustline`.
pub(super) fn format_debit_note(
    trustline: TrustlineId,
    announcement: &str,
    row: &BankTransaction,
    format_hash: u32,
) -> String {
    let reference = hash_text(&format!("{trustline} {:?}", row.bank_reference));
    let (days, account) =
        ([row.booking_date, row.value_date], format_account_suffix(trustline, row.account.as_deref()));
    format!(
        "{DEBITED_PREFIX}{} {} {} {format_hash:06x} {reference:.8}{account}",
        hash_text(announcement),
        days[0],
        days[1]
    )
}

/// Returns whether two results of [`format_debit_note`] are about one transfer: they share a day, and neither their bank
/// accounts nor the bank references of one format differ.
pub(super) fn is_same_debit(numbers: [&str; 2]) -> bool {
    let [first, second] = numbers.map(|number| Vec::from_iter(number.split(' ').skip(2).take(4)));
    let (Ok::<[_; 4], _>(first), Ok::<[_; 4], _>(second)) = (first.try_into(), second.try_into()) else { return false };
    first[..2].iter().any(|day| second[..2].contains(day))
        && (first[2] != second[2] || first[3] == second[3])
        && compare_accounts(numbers) != Similarity::Distinct
}

impl Account<'_> {
    pub(super) fn find_debit_note(&self, announcement: &str) -> Option<String> {
        self.list_own_numbers(DocumentKind::Limit, &format!("{DEBITED_PREFIX}{} ", hash_text(announcement)), 1).pop()
    }

    /// Returns the numbers of the invoices that have a note of [`build_skipped_note`].
    pub(super) fn list_skipped_invoices(&self) -> BTreeSet<String> {
        let numbers = self.list_own_numbers(DocumentKind::Limit, SKIPPED_PREFIX, usize::MAX);
        numbers.iter().map(|number| number[SKIPPED_PREFIX.len()..].into()).collect()
    }
}
