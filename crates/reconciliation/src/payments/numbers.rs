//! The document numbers of bank rows. They start with those of release 0.4.0, so a log recognizes the rows that it has
//! booked. A suffix identifies the bank account, if the file names it.

use std::collections::HashMap;

use jiff::civil::Date;
use sinbrook_formats::import::bank::{BankTransaction, is_iban};
use sinbrook_formats::numbers::hash_text;
use sinbrook_formats::table::normalize_keyword;
use sinbrook_protocol::{Amount, TrustlineId};

/// Starts the number of a credit: of its payment, its pending credit or its question.
pub(super) const CREDIT_LABEL: &str = "bank";
/// Starts the number of the question about a debit, and of the invoice that records it.
pub(super) const RETURN_LABEL: &str = "return";
/// Starts the number of the report that this firm has paid the peer.
pub(super) const OWN_DEBIT_LABEL: &str = "debit";
const ID_LENGTH: usize = 16;
const IBAN_LABEL: &str = " iban ";
const ACCOUNT_LABEL: &str = " account ";
const ACCOUNT_HASH_LENGTH: usize = 6;

/// Whether two rows of one day and amount, from different files, are one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Similarity {
    Distinct,
    /// They differ in something that two files could also print differently.
    Doubtful,
    /// Nothing tells them apart.
    Same,
}

/// Returns the end of the number of a row of the bank `account` on `trustline`.
pub(super) fn format_account_suffix(trustline: TrustlineId, account: Option<&str>) -> String {
    account.map_or_else(String::new, |account| {
        let label = if is_iban(account) { IBAN_LABEL } else { ACCOUNT_LABEL };
        format!("{label}{:.ACCOUNT_HASH_LENGTH$}", hash_text(&format!("{trustline} {account}")))
    })
}

/// Compares the bank accounts in the `numbers` of two rows. Only an IBAN is the only identifier of its account.
pub(super) fn compare_accounts(numbers: [&str; 2]) -> Similarity {
    let find_account = |number: &str| {
        let find_hash = |label| Some((label, number.split_once(label)?.1.get(..ACCOUNT_HASH_LENGTH)?.to_owned()));
        [IBAN_LABEL, ACCOUNT_LABEL].into_iter().find_map(find_hash)
    };
    match numbers.map(find_account) {
        [Some((IBAN_LABEL, first)), Some((IBAN_LABEL, second))] if first != second => Similarity::Distinct,
        [Some(first), Some(second)] if first != second => Similarity::Doubtful,
        _ => Similarity::Same,
    }
}

/// Returns the key of each of the `transactions` of one file: a hash of its content, and its ordinal among equal rows.
pub(super) fn list_row_keys<'a>(transactions: impl Iterator<Item = &'a BankTransaction>) -> Vec<String> {
    let mut counts = HashMap::<String, usize>::new();
    let compute_key = |transaction: &BankTransaction| {
        let BankTransaction { value_date, booking_date, amount, counterparty, reference, .. } = transaction;
        let BankTransaction { account, other_account, bank_reference, balance, .. } = transaction;
        let identifiers = [account, other_account, bank_reference, balance].map(|text| text.as_deref().unwrap_or(""));
        let texts = [counterparty, reference].map(|text| normalize_keyword(text));
        let hash =
            hash_text(&format!("{value_date} {booking_date} {amount} {} {}", identifiers.join(" "), texts.join(" ")));
        let ordinal = counts.entry(hash.clone()).and_modify(|count| *count += 1).or_insert(1);
        format!("{hash} {ordinal}")
    };
    transactions.map(compute_key).collect()
}

/// Returns the start that the numbers of all rows with `label`, `value_date` and `amount` share.
pub(super) fn format_prefix(label: &str, value_date: Date, amount: Amount) -> String {
    format!("{label} {value_date} {} ", amount.abs())
}

/// Returns the number with `prefix` of the row with `key` on `trustline`.
pub(super) fn format_number(prefix: &str, trustline: TrustlineId, key: &str) -> String {
    // One debit can be both a question and a report, which need different ids.
    let suffix = if prefix.starts_with(OWN_DEBIT_LABEL) { OWN_DEBIT_LABEL } else { "" };
    format!("{prefix}{}", hash_text(&format!("{trustline} {key}{suffix}")))
}

/// Returns the prefix, the value date and the id of `number`, if it is that of a row.
pub(super) fn split_number(number: &str) -> Option<(&str, Date, &str)> {
    let [label, date, amount, id] = *Vec::from_iter(number.split(' ').take(4)) else { return None };
    let is_id = id.len() == ID_LENGTH && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    let date = date.parse().ok().filter(|_| is_id && [CREDIT_LABEL, RETURN_LABEL, OWN_DEBIT_LABEL].contains(&label))?;
    Some((number.get(..label.len() + "YYYY-MM-DD".len() + amount.len() + 3)?, date, id))
}

/// Returns the id by which the owner names the pending credit with `number` on `trustline`.
pub(super) fn get_transfer_id(trustline: TrustlineId, number: &str) -> String {
    split_number(number).map_or_else(|| hash_text(&format!("{trustline} {number}")), |(.., id)| id.into())
}
