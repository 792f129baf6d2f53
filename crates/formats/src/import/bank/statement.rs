//! The content of a bank statement, whatever its format.

use std::collections::HashSet;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use utoipa::ToSchema;

use super::periods::{Gap, Period};
use crate::import::error::{ImportError, check_document_count};
use crate::import::item::SkippedItem;
use crate::import::layout::ColumnLayout;
use crate::import::vocabulary::VOCABULARY;
use crate::table::normalize_keyword;

/// The statuses of an unbooked transaction that may follow its booking. The others precede it.
const CANCELLED_STATUSES: [&str; 4] = ["cancelled", "declined", "failed", "rejected"];

/// The format of a bank statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BankLayout {
    /// ISO 20022 `BankToCustomerAccountReport`.
    Camt052,
    /// ISO 20022 `BankToCustomerStatement`.
    Camt053,
    /// ISO 20022 `BankToCustomerDebitCreditNotification`.
    Camt054,
    /// A bank's CSV export.
    #[default]
    Csv,
}

/// A booked movement on a bank account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BankTransaction {
    /// The line of a CSV file on which it starts.
    pub row: Option<u64>,
    /// The value date, or the booking date if the file has none.
    pub value_date: Date,
    /// The booking date, or the value date if the file has none.
    pub booking_date: Date,
    /// It is positive if the account received it.
    pub amount: Amount,
    /// What banks have deducted from a credit.
    pub charge: Amount,
    /// The ISO 4217 code, or else the symbol beside the amount, if the file has one.
    pub currency: Option<String>,
    /// The other party's name, which may be empty.
    pub counterparty: String,
    /// The references and texts that came with it, separated by commas.
    pub reference: String,
    /// This firm's account.
    pub account: Option<String>,
    /// An account that may be either party's.
    pub other_account: Option<String>,
    /// The bank's identifier of the transaction.
    pub bank_reference: Option<String>,
    /// The identifier of its batch, or its own if `bank_reference` is that of its entry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_references: Vec<String>,
    /// The digits of the running balance.
    pub balance: Option<String>,
    /// The file marks it as the reversal or return of an earlier transaction.
    pub is_reversal: bool,
    /// Why the file does not prove its amount or its direction.
    pub ambiguity: Option<String>,
    /// The charge that the file states for a debit, which `amount` may include.
    #[serde(skip)]
    pub debit_charge: Amount,
    /// It may be the sum of transfers with several parties, whose names and texts it then has.
    #[serde(skip)]
    pub is_batch: bool,
    /// Further names of the other party, such as the debtor behind an ultimate debtor.
    #[serde(skip)]
    pub other_names: Vec<String>,
    /// All of its other text, which is searched if `reference` names no invoice.
    #[serde(skip)]
    pub other_text: String,
}

/// The content of a bank statement.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BankStatement {
    /// The recognized format.
    pub layout: BankLayout,
    /// The booked transactions, in the order of the file.
    pub items: Vec<BankTransaction>,
    /// Pending transactions, balances and the like.
    pub skipped: Vec<SkippedItem>,
    /// Those of them whose status undoes a booking, with the cause as their `ambiguity`.
    #[serde(skip)]
    pub cancelled: Vec<BankTransaction>,
    /// The days and balances of each of its accounts.
    #[serde(skip)]
    pub(super) periods: Vec<Period>,
    /// Where its running balance shows missing rows.
    #[serde(skip)]
    pub(super) gaps: Vec<Gap>,
    /// How the columns of a CSV file are read.
    #[serde(flatten)]
    pub column_layout: ColumnLayout,
}

impl BankStatement {
    /// Returns the first day that the file is known to cover.
    pub fn get_first_day(&self) -> Option<Date> {
        self.items.iter().map(|item| item.booking_date).chain(self.periods.iter().map(|period| period.first_day)).min()
    }

    /// Returns the day of its last transaction.
    pub fn get_last_day(&self) -> Option<Date> {
        self.items.iter().map(|item| item.booking_date).max()
    }

    /// Makes `account` the account of the transactions that have none.
    pub fn set_default_account(&mut self, account: &str) {
        let account = normalize_identifier(account);
        self.items.iter_mut().filter(|item| item.account.is_none()).for_each(|item| item.account.clone_from(&account));
        let periods = self.periods.iter_mut().filter(|period| period.account.0.is_none());
        periods.for_each(|period| period.account.0.clone_from(&account));
    }

    /// Doubts each credit that has the bank reference, the amount and the text of an earlier one.
    pub(super) fn mark_repeated_credits(&mut self) {
        let mut identities = HashSet::new();
        for BankTransaction { bank_reference, account, amount, reference, ambiguity, .. } in &mut self.items {
            if bank_reference.is_some() && !identities.insert((&*bank_reference, &*account, *amount, &*reference)) {
                ambiguity.get_or_insert_with(|| "an earlier row has its bank reference, amount and text".into());
            }
        }
    }

    /// Adds `transaction`, unless it has a `pending_status`.
    pub(super) fn add_transaction(
        &mut self,
        mut transaction: BankTransaction,
        pending_status: Option<&str>,
    ) -> Result<(), ImportError> {
        if transaction.is_reversal && transaction.amount > Amount::ZERO {
            transaction.ambiguity = Some("it may be the return of a payment that this firm sent".into());
        }
        match pending_status.map(|status| format!("its status {status:?} is not that of a booked transaction")) {
            Some(reason) => {
                self.skipped.push(transaction.to_skipped(&reason));
                let status = normalize_keyword(pending_status.unwrap_or_default());
                if transaction.amount != Amount::ZERO && CANCELLED_STATUSES.contains(&status.as_str()) {
                    self.cancelled.push(BankTransaction {
                        booking_date: transaction.value_date,
                        ambiguity: Some(reason),
                        ..transaction
                    });
                }
            }
            None => self.items.push(transaction),
        }
        check_document_count(self.items.len() + self.skipped.len())
    }
}

impl BankTransaction {
    /// Returns whether the other party is unnamed or a bank.
    pub(super) fn is_anonymous(&self) -> bool {
        self.counterparty.is_empty() || VOCABULARY.words.banks.has_phrase_of(&self.counterparty)
    }

    /// Returns whether its text has a word for a refund.
    pub fn is_refund(&self) -> bool {
        VOCABULARY.words.refunds.has_phrase_of(&self.reference)
            || (self.amount < Amount::ZERO && self.has_undeducted_overpayment())
    }

    /// Returns whether its text has a word for an overpayment that follows no word such as `less`.
    fn has_undeducted_overpayment(&self) -> bool {
        let (lists, words) = (&VOCABULARY.words, Vec::from_iter(self.reference.split_whitespace()));
        let index = words.iter().position(|word| lists.overpayments.has_phrase_of(word));
        index.is_some_and(|index| !lists.subtractions.has_phrase_of(&words[..index].join(" ")))
    }

    /// Returns it as a row that is not posted because of `reason`.
    pub fn to_skipped(&self, reason: &str) -> SkippedItem {
        let (number, counterparty) = (self.reference.clone(), self.counterparty.clone());
        let amount = Some(self.amount).filter(|amount| *amount != Amount::ZERO);
        SkippedItem { row: self.row, number, counterparty, amount, reason: reason.into() }
    }
}

/// Returns the form in which accounts and references are compared, unless `text` is a placeholder, is too long for
/// one, or is a number that a spreadsheet has rounded.
pub(super) fn normalize_identifier(text: &str) -> Option<String> {
    let identifier = normalize_keyword(text).trim_start_matches('0').to_uppercase();
    let is_placeholder = ["", "NONREF", "NOTPROVIDED", "NA"].contains(&identifier.as_str());
    (!is_placeholder && identifier.len() <= 100 && !text.contains("E+")).then_some(identifier)
}

/// Returns whether `account` has the form of an IBAN.
pub fn is_iban(account: &str) -> bool {
    account.len() >= 15 && matches!(account.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..])
}
