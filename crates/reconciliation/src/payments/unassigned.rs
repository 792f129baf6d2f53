//! The bank credits that fit no trustline at their import. One that names a later invoice becomes a question before it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use jiff::civil::Date as CivilDate;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::bank::{BankTransaction, list_aliases, list_clear_number_keys};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::ledger::{CreditOrigin, Date, Document, DocumentBody, DocumentKind, PendingCredit, Source};
use sinbrook_protocol::{Amount, TrustlineId};

use super::format_text;
use super::numbers::{CREDIT_LABEL, format_account_suffix, format_number, format_prefix};

/// A credit awaits an invoice that is dated up to this long after it, because numbers may restart each year.
const MAX_WAITING_DAYS: i32 = 180;
/// The most credits that a firm keeps. Each connection to a holder of the recovery record carries all of them.
const MAX_CREDIT_COUNT: usize = 5_000;
/// A credit counts once for each this many numbers in its text.
const NUMBERS_PER_CREDIT: usize = 64;
/// A shorter last part of an invoice's number does not name it.
const MIN_SHORT_NUMBER_BYTES: usize = 3;
pub(super) const LATER_INVOICE_CAUSE: &str =
    "it names an invoice that followed its bank statement, and has another payer";
pub(super) const SIMILAR_CAUSE: &str = "another file has a row of this day and amount, which may be this one";

/// A skipped credit whose text has a number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnassignedCredit {
    value_date: CivilDate,
    pub(super) booking_date: CivilDate,
    amount: Amount,
    charge: Amount,
    /// The cause of its question, if it is in another currency.
    foreign_cause: Option<String>,
    account: Option<String>,
    /// The keys of the numbers in its text.
    number_keys: BTreeSet<String>,
    /// The trustline on which a release up to 0.4.0 has booked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) payer_trustline_id: Option<TrustlineId>,
}

impl UnassignedCredit {
    /// Returns `None` unless `row` is a credit that may name an invoice.
    pub(super) fn from_row(row: &BankTransaction, foreign_cause: Option<String>) -> Option<Self> {
        let BankTransaction { value_date, booking_date, amount, charge, .. } = *row;
        let keys = (amount > Amount::ZERO).then(|| BTreeSet::from_iter(list_clear_number_keys(&row.reference)))?;
        let keys = keys.into_iter().filter(|key| key.contains(char::is_numeric));
        let (number_keys, account) = (BTreeSet::from_iter(keys), row.account.clone());
        number_keys.first()?;
        Some(Self {
            value_date,
            booking_date,
            amount,
            charge,
            foreign_cause,
            account,
            number_keys,
            payer_trustline_id: None,
        })
    }
}

/// Removes the oldest of `credits` beyond their limit, and those that are a year old on `today`. Returns the latest day of
/// one that could still have named a new invoice.
pub fn limit_unassigned_credits(credits: &mut BTreeMap<String, UnassignedCredit>, today: Date) -> Option<CivilDate> {
    let is_recent = |day: CivilDate, day_count| to_protocol_date(day).add_days(day_count) >= today;
    credits.retain(|_, credit| is_recent(credit.value_date, 2 * MAX_WAITING_DAYS));
    let oldest = BTreeSet::from_iter(credits.iter().map(|(key, credit)| (credit.value_date, key.clone())));
    let mut count = 0;
    let excess = Vec::from_iter(oldest.into_iter().rev().skip_while(|(_, key)| {
        count += credits[key].number_keys.len().div_ceil(NUMBERS_PER_CREDIT);
        count <= MAX_CREDIT_COUNT
    }));
    let days = excess.into_iter().filter_map(|(_, key)| Some(credits.remove(&key)?.value_date));
    days.max().filter(|day| is_recent(*day, MAX_WAITING_DAYS))
}

/// The unassigned credits by the numbers in their texts.
#[derive(Debug, Default)]
pub struct WaitingCredits {
    /// Each with the key of its row.
    credits: Vec<(String, UnassignedCredit)>,
    indexes_by_key: HashMap<String, Vec<usize>>,
}

impl WaitingCredits {
    /// Indexes `credits`, which are keyed by their rows.
    pub fn new(credits: BTreeMap<String, UnassignedCredit>) -> Self {
        let mut indexes_by_key = HashMap::<_, Vec<_>>::new();
        for (index, credit) in credits.values().enumerate() {
            credit.number_keys.iter().for_each(|key| indexes_by_key.entry(key.clone()).or_default().push(index));
        }
        Self { credits: credits.into_iter().collect(), indexes_by_key }
    }

    /// Returns the pending credits that must precede `document` on `trustline`, if it is an invoice that a credit names.
    /// They have the numbers that an import would give their rows. `has_document` looks up this firm's saved and queued ones.
    pub fn list_questions(
        &self,
        (trustline, source): (TrustlineId, Source),
        document: &Document,
        today: Date,
        has_document: impl Fn(DocumentKind, &str) -> bool,
    ) -> Vec<Document> {
        let Some(invoice) = document.get_invoice().filter(|_| !self.credits.is_empty()) else { return Vec::new() };
        let aliases = list_aliases(&document.number).into_iter().filter(|alias| alias.len() >= MIN_SHORT_NUMBER_BYTES);
        let keys = aliases.chain([get_number_key(&document.number)]);
        let indexes = keys.filter_map(|key| self.indexes_by_key.get(&key)).flatten();
        let mut prefixes = BTreeSet::new();
        let ask_about = |index: &usize| {
            let (row_key, credit) = &self.credits[*index];
            let prefix = format_prefix(CREDIT_LABEL, credit.value_date, credit.amount);
            let number = format_number(&prefix, trustline, row_key)
                + &format_account_suffix(trustline, credit.account.as_deref());
            let day = to_protocol_date(credit.booking_date);
            let is_known = credit.payer_trustline_id == Some(trustline)
                || [DocumentKind::PendingCredit, DocumentKind::Payment].iter().any(|&kind| has_document(kind, &number));
            let (amount, cause) = match &credit.foreign_cause {
                Some(cause) => (invoice.amount, cause.as_str()),
                None => (
                    credit.amount + credit.charge,
                    if prefixes.insert(prefix) { LATER_INVOICE_CAUSE } else { SIMILAR_CAUSE },
                ),
            };
            // The export that covers its day has the money, so nobody is asked.
            let origin = if source == Source::Books { CreditOrigin::BankCredit } else { CreditOrigin::UnclearCredit };
            let (invoices, text) = (vec![document.number.clone()], Some(format_text(cause, None)));
            let body = DocumentBody::PendingCredit(PendingCredit {
                amount: amount.min(Amount::MAX),
                day,
                invoices,
                origin,
                text,
            });
            (!is_known && invoice.issue_date.unwrap_or(today) <= day.add_days(MAX_WAITING_DAYS))
                .then_some(Document { number, body })
        };
        BTreeSet::from_iter(indexes).into_iter().filter_map(ask_about).collect()
    }
}
