//! Whether rows of two files show the same money. A bank may print a transfer differently in each export, and a
//! spreadsheet may rewrite its numbers, so a difference proves two transfers only if nothing contradicts it.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_books::import::bank::{BankTransaction, is_iban};
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::Amount;

use super::comparison::Similarity::{self, Different, Possible, Same};
use super::comparison::{InvoiceSums, MAX_BANK_DELAY_DAYS, count_days, is_similar_amount, share_invoice};
use super::record::{StatementRow, Transfer, TransferState};

/// A spreadsheet keeps 15 digits of a number, of which the last is rounded.
const EXACT_DIGIT_COUNT: usize = 14;

/// Compares `transfer` with one of an earlier file. `sums` are those of the invoices that `transfer` names.
pub(super) fn compare_transfers(transfer: &Transfer, earlier: &Transfer, sums: InvoiceSums) -> Similarity {
    if transfer.is_credit() != earlier.is_credit() || transfer.is_listed_beside(earlier) {
        return Different;
    }
    let shares_invoice = share_invoice(&transfer.invoices, &earlier.invoices);
    let is_paid = shares_invoice == Some(true) && sums.open_amount == Amount::ZERO && transfer.is_credit();
    let row = &transfer.rows[0];
    let results = earlier.rows.iter().map(|earlier_row| compare_rows(row, earlier_row, is_paid));
    let similarity = results.reduce(|first, second| match (first, second) {
        (None, _) | (_, None) => None,
        _ => first.max(second),
    });
    let is_identified = || {
        let mut transactions = earlier.rows.iter().map(|earlier_row| &earlier_row.transaction);
        transactions.any(|other| {
            has_equal_reference(&row.transaction, other) == Some(true)
                || has_equal_balance(&row.transaction, other) == Some(true)
        })
    };
    // A dismissed row is not booked, so one that names other invoices is judged by itself.
    let names_other_invoices = shares_invoice == Some(false)
        || (earlier.state == TransferState::Dismissed
            && shares_invoice.is_some()
            && transfer.invoices != earlier.invoices);
    match similarity.flatten().unwrap_or(Different) {
        similarity if !names_other_invoices => similarity,
        similarity if is_identified() => similarity.min(Possible),
        _ => Different,
    }
}

/// Returns the days between `date` and the nearer date of `transaction`.
pub(super) fn get_day_distance(transaction: &BankTransaction, date: Date) -> i64 {
    count_days(transaction.value_date, date).abs().min(count_days(transaction.booking_date, date).abs())
}

pub(super) fn count_days_between(first: &BankTransaction, second: &BankTransaction) -> i64 {
    get_day_distance(first, second.value_date).min(get_day_distance(first, second.booking_date))
}

/// A camt file may give a transaction the reference of its entry, or its own.
fn has_equal_reference(first: &BankTransaction, second: &BankTransaction) -> Option<bool> {
    let (first_reference, second_reference) = (first.bank_reference.as_ref()?, second.bank_reference.as_ref()?);
    Some(
        first_reference == second_reference
            || first.other_references.contains(second_reference)
            || second.other_references.contains(first_reference),
    )
}

fn has_equal_balance(first: &BankTransaction, second: &BankTransaction) -> Option<bool> {
    Some(first.balance.as_ref()? == second.balance.as_ref()?)
}

/// A domestic account number is a part of its IBAN, and a spreadsheet may append `.0` or round the last digits.
fn may_be_same_account(first: &str, second: &str) -> bool {
    let is_rounded = |account: &str, other: &str| {
        let (start, end) = account.split_at_checked(EXACT_DIGIT_COUNT).unwrap_or((account, ""));
        end.len() > 1 && end.bytes().skip(1).all(|byte| byte == b'0') && other.starts_with(start)
    };
    first.contains(second) || second.contains(first) || is_rounded(first, second) || is_rounded(second, first)
}

/// Returns whether the rows have accounts of this firm that differ, and whether that proves two accounts.
pub(super) fn compare_accounts(row: &StatementRow, earlier_row: &StatementRow) -> (bool, bool) {
    let accounts = row.transaction.account.as_deref().zip(earlier_row.transaction.account.as_deref());
    let Some((first, second)) = accounts else { return (false, false) };
    let are_ibans = is_iban(first) && is_iban(second);
    let has_other_account = if are_ibans { first != second } else { !may_be_same_account(first, second) };
    // One source may give the domestic number in one file, and the IBAN in the next.
    let are_comparable = are_ibans || (row.source == earlier_row.source && is_iban(first) == is_iban(second));
    (has_other_account, has_other_account && are_comparable)
}

/// Returns `None` if their accounts or identifiers prove that the rows are different money, whatever other rows of
/// their transfers suggest. With `is_paid`, both rows name an invoice that needs no second transfer.
fn compare_rows(row: &StatementRow, earlier_row: &StatementRow, is_paid: bool) -> Option<Similarity> {
    let (first, second) = (&row.transaction, &earlier_row.transaction);
    let has_equal_amount =
        first.amount == second.amount || first.amount + first.charge == second.amount + second.charge;
    let (day_count, is_same_source) = (count_days_between(first, second), row.source == earlier_row.source);
    let (has_equal_reference, has_equal_balance) =
        (has_equal_reference(first, second), has_equal_balance(first, second));
    // One file shows a batch as its sum and the other splits it, or the bank has corrected an amount.
    let is_related_entry = has_equal_reference == Some(true)
        && (first.bank_reference != second.bank_reference || row.file != earlier_row.file);
    let may_differ_by_charge = !is_same_source && is_similar_amount(first.amount, second.amount);
    if !(has_equal_amount || (day_count == 0 && (may_differ_by_charge || is_related_entry)))
        || day_count > MAX_BANK_DELAY_DAYS
    {
        return Some(Different);
    }
    let (has_other_account, has_proven_account) = compare_accounts(row, earlier_row);
    let has_other_identifier =
        is_same_source && has_equal_reference != Some(true) && has_other_identifier(row, earlier_row, day_count);
    if (has_proven_account || has_other_identifier) && has_equal_balance != Some(true) {
        return None;
    }
    let [first_parts, second_parts] = [first, second]
        .map(|transaction| transaction.reference.split(", ").map(normalize_keyword).collect::<HashSet<_>>());
    let has_equal_text = first_parts.is_subset(&second_parts)
        || second_parts.is_subset(&first_parts)
        || normalize_keyword(&first.reference) == normalize_keyword(&second.reference);
    // An account that may be the payer's proves nothing, but may be this firm's second one.
    let may_have_other_account = |first: &BankTransaction, second: &BankTransaction| {
        let accounts = first.account.as_ref().zip(second.other_account.as_ref());
        second.account.is_none() && accounts.is_some_and(|(account, other)| !account.contains(other))
    };
    let is_account_unclear = may_have_other_account(first, second) || may_have_other_account(second, first);
    // A second view of a debit finds no credit to return, so it can do no harm.
    let is_proven_by_date =
        has_equal_balance == Some(false) || (first.amount < Amount::ZERO && has_equal_balance.is_none());
    Some(match () {
        () if has_other_account || !has_equal_amount => Possible,
        () if has_equal_reference == Some(true) && day_count == 0 && (has_equal_text || !is_same_source) => Same,
        () if has_equal_reference == Some(true) => Possible,
        () if is_same_source && day_count > 0 && is_proven_by_date => Different,
        () if is_same_source || day_count > 0 => Possible,
        () if is_paid || (has_equal_text && has_equal_reference.is_none() && !is_account_unclear) => Same,
        () => Possible,
    })
}

/// Returns whether the identifiers of two rows of one source, which are `day_count` days apart, prove two transfers.
fn has_other_identifier(row: &StatementRow, earlier_row: &StatementRow, day_count: i64) -> bool {
    let (first, second) = (&row.transaction, &earlier_row.transaction);
    let accounts = first.other_account.as_deref().zip(second.other_account.as_deref());
    // The references of an entry and of a transaction in a batch come from different series. Those of a CSV file may be
    // rounded, or be numbered anew in each export.
    let are_references_reliable = match row.is_from_camt() {
        true => first.other_references.is_empty() == second.other_references.is_empty(),
        false => has_equal_balance(first, second) == Some(false),
    };
    accounts.is_some_and(|(first, second)| !may_be_same_account(first, second))
        || (has_equal_reference(first, second) == Some(false) && (are_references_reliable || day_count > 0))
}
