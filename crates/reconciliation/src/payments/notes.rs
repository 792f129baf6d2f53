//! The notes by which one import tells a later bank statement what the log's other documents do not show.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use sinbrook_formats::import::bank::BankTransaction;
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};
use sinbrook_protocol::{Amount, TrustlineId};

use super::Account;
use super::numbers::{Similarity, compare_accounts, format_account_suffix};

/// Starts the note that a row of this firm's bank statement was the money of an announcement.
const DEBITED_PREFIX: &str = "debited ";
/// Starts the note that an invoice was posted at its open amount, because its row had no total.
const NET_PREFIX: &str = "net ";
/// Starts the note that a paid invoice was skipped, although its payment may follow the first bank day.
const SKIPPED_PREFIX: &str = "skipped ";
/// The longest invoice number that a note has.
const MAX_SKIPPED_NUMBER_LENGTH: usize = 48;

pub(crate) fn build_note(number: String) -> Document {
    Document { number, body: DocumentBody::Amend(Vec::new()) }
}

/// Returns the note that the invoice `number` is posted at the `open` amount that a list has shown on `day`.
pub(crate) fn build_net_note(number: &str, open: Amount, day: Date) -> Document {
    build_note(format!("{NET_PREFIX}{day} {open} {}", hash_text(number)))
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

/// The invoices whose lists may have deducted the credits of a bank statement.
#[derive(Default)]
pub(super) struct NetInvoices {
    /// By the hash of each number: the day of its list.
    days: BTreeMap<String, Date>,
    /// The sum of the invoices of each such day.
    amounts: BTreeMap<Date, Amount>,
    /// The sum of all open invoices, less the credits that are planned so far.
    open_amount: Amount,
}

impl NetInvoices {
    /// Counts a credit of `amount` on `day` that names `invoices`. Returns `false` instead if a list may have deducted it:
    /// it names an invoice that was listed since, or it names none and exceeds the others.
    pub fn accept_credit(&mut self, amount: Amount, day: Date, invoices: &[String]) -> bool {
        let net_amount = Amount::sum_capped(self.amounts.range(day..).map(|(_, amount)| *amount));
        let is_accepted = net_amount == Amount::ZERO
            || match invoices {
                [] => amount <= self.open_amount - net_amount,
                _ => invoices.iter().all(|number| self.days.get(&hash_text(number)) < Some(&day)),
            };
        self.open_amount = (self.open_amount - if is_accepted { amount } else { Amount::ZERO }).max(Amount::ZERO);
        is_accepted
    }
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

    pub(super) fn read_net_invoices(&self) -> NetInvoices {
        let queued = self.iter_unsaved().filter(|document| document.get_kind() == DocumentKind::Invoice);
        let amounts = queued.filter_map(Document::get_amount).chain([self.state.get_claims(self.view.side)]);
        let mut invoices = NetInvoices { open_amount: Amount::sum_capped(amounts), ..NetInvoices::default() };
        for number in self.list_own_numbers(DocumentKind::Limit, NET_PREFIX, usize::MAX) {
            if let [_, day, amount, hash] = *Vec::from_iter(number.split(' '))
                && let (Ok(day), Ok(amount)) = (day.parse::<Date>(), amount.parse())
            {
                invoices.days.entry(hash.into()).and_modify(|other| *other = day.max(*other)).or_insert(day);
                let sum = invoices.amounts.entry(day).or_default();
                *sum = Amount::sum_capped([*sum, amount]);
            }
        }
        invoices
    }
}
