//! The credits that may be the money of some news. Each of their cents explains news only once.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use jiff::civil::Date as CivilDate;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Date, Document, DocumentBody, DocumentKey, DocumentKind, ItemList, Source};

use super::Account;
use super::numbers::split_number;

/// Starts the number of each document that sets the source.
const SOURCE_PREFIX: &str = "source ";

/// A payment, a credit note or a pending credit.
#[derive(Clone)]
pub(super) struct EnteredCredit {
    /// The day of its entry, unless it is not saved yet.
    pub entry_day: Option<Date>,
    /// The date that its document has.
    pub date: Option<Date>,
    /// It records a row of a bank statement, and so is the money of no other row.
    pub is_bank_row: bool,
    pub invoices: Vec<String>,
    /// What has not explained other news yet.
    pub amount: Amount,
}

impl EnteredCredit {
    pub fn new(entry_day: Option<Date>, document: &Document) -> Self {
        Self {
            entry_day,
            date: document.get_date(),
            is_bank_row: split_number(&document.number).is_some(),
            invoices: document.get_named_invoices().into(),
            amount: document.get_amount().unwrap_or_default(),
        }
    }

    /// Returns whether it was entered from `first_day` on, and is not only for other invoices than `invoices`.
    pub fn may_pay(&self, first_day: Date, invoices: &[String]) -> bool {
        self.entry_day.is_none_or(|day| day >= first_day)
            && (self.invoices.is_empty()
                || invoices.is_empty()
                || self.invoices.iter().any(|number| invoices.contains(number)))
    }
}

#[derive(Default)]
pub(super) struct EnteredCredits(pub Vec<EnteredCredit>);

impl EnteredCredits {
    /// Returns the sum of the credits that `is_counted` selects.
    pub fn sum_amounts(&self, is_counted: impl Fn(&EnteredCredit) -> bool) -> Amount {
        Amount::sum_capped(self.0.iter().filter(|credit| is_counted(credit)).map(|credit| credit.amount))
    }

    /// Returns the credits that name each invoice, and those that name none.
    pub fn group_by_invoice(self) -> (BTreeMap<String, Self>, Self) {
        let (mut named, mut unnamed) = (BTreeMap::<_, Self>::new(), Self::default());
        for mut credit in self.0 {
            unnamed.0.extend(credit.invoices.is_empty().then(|| credit.clone()));
            for number in std::mem::take(&mut credit.invoices) {
                named.entry(number).or_default().0.push(credit.clone());
            }
        }
        (named, unnamed)
    }

    /// Uses up one candidate of exactly `amount`, and returns whether there is one.
    pub fn take_equal_credit(&mut self, amount: Amount, is_candidate: impl Fn(&EnteredCredit) -> bool) -> bool {
        let index = self.0.iter().rposition(|credit| credit.amount == amount && is_candidate(credit));
        index.map(|index| self.0.swap_remove(index)).is_some()
    }

    /// Uses up `amount` of the candidates if they have that much, and returns whether they have.
    pub fn take_amount(&mut self, mut amount: Amount, is_candidate: impl Fn(&EnteredCredit) -> bool) -> bool {
        if self.take_equal_credit(amount, &is_candidate) {
            return true;
        }
        let is_covered = self.sum_amounts(&is_candidate) >= amount;
        for credit in self.0.iter_mut().filter(|credit| is_covered && is_candidate(credit)) {
            let part = credit.amount.min(amount);
            (credit.amount, amount) = (credit.amount - part, amount - part);
        }
        is_covered
    }

    /// Does the same for a bank row of `day` that names `invoices`.
    pub fn take_row_amount(&mut self, amount: Amount, day: Date, invoices: &[String]) -> bool {
        self.take_amount(amount, |credit| !credit.is_bank_row && credit.may_pay(day, invoices))
    }
}

impl Account<'_> {
    /// Returns the last day of the payments and credit notes that this firm's last complete export has taken out of the
    /// balance, because they follow its day. Only a later export can restore them, since their numbers are used.
    pub fn find_erased_credit_day(&mut self) -> Option<CivilDate> {
        let (issuer, exported_day) = (self.view.side, to_protocol_date(self.get_exported_day()?));
        let is_export = |document: &Document| matches!(&document.body, DocumentBody::Statement(part) if part.header.list == ItemList::Receivables);
        let queue = &self.view.queued_documents;
        let queued_count = queue.iter().rposition(is_export);
        let list_newest = |kind| {
            let mut numbers = self.log.list_numbers(issuer, kind, "", usize::MAX);
            numbers.sort_unstable_by_key(|(_, sequence)| Reverse(*sequence));
            numbers.into_iter().map(move |(number, _)| DocumentKey { issuer, kind, number })
        };
        let [statements, payments, credit_notes] =
            [DocumentKind::Statement, DocumentKind::Payment, DocumentKind::CreditNote].map(list_newest);
        let last_sequence = match queued_count {
            Some(_) => u64::MAX,
            None => {
                statements
                    .filter_map(|key| self.log.find_document(&key))
                    .find(|record| is_export(&record.document))?
                    .sequence
            }
        };
        let queued = queue[..queued_count.unwrap_or_default()].iter();
        let queued =
            queued.filter(|document| matches!(document.get_kind(), DocumentKind::Payment | DocumentKind::CreditNote));
        let mut last_day = queued.map(|document| document.get_date().unwrap_or(self.state.booked_at.get_date())).max();
        for keys in [payments, credit_notes] {
            let records = keys.filter_map(|key| self.log.find_document(&key));
            for record in records.take_while(|record| record.booked_at.get_date() > exported_day) {
                let entry_day = record.booked_at.get_date();
                let day = record.document.get_date().map_or(entry_day, |date| date.min(entry_day));
                last_day = last_day.max((record.sequence < last_sequence).then_some(day));
            }
        }
        last_day.filter(|day| *day > exported_day).map(to_civil_date)
    }

    /// Returns the payments that were typed before the source became `bank`, although its rows from `first_day` on may
    /// have them. The opening balance has only those that are dated before `bank_from`.
    pub(super) fn read_early_payments(&mut self, first_day: Date, bank_from: Option<Date>) -> EnteredCredits {
        let sources = self.log.list_numbers(self.view.side, DocumentKind::Account, SOURCE_PREFIX, usize::MAX);
        let number = sources.into_iter().max_by_key(|(_, sequence)| *sequence).map(|(number, _)| number);
        let is_saved = self.state.get_account(self.view.side).source == Source::Bank;
        let record =
            number.filter(|_| is_saved).and_then(|number| self.find_own_record(DocumentKind::Account, &number));
        let last_day = record.map(|record| record.booked_at.get_date());
        if last_day.is_some_and(|day| day < first_day) {
            return EnteredCredits::default();
        }
        let mut credits = self.read_typed_payments(first_day);
        credits.0.retain(|credit| {
            credit.date.is_none_or(|date| Some(date) >= bank_from)
                && last_day.is_none_or(|day| credit.entry_day.is_some_and(|entry_day| entry_day <= day))
        });
        credits
    }

    /// Returns this firm's documents of `kinds` that were entered from `first_day` on, or are not saved yet.
    pub(super) fn read_entered_credits(&mut self, kinds: &[DocumentKind], first_day: Date) -> EnteredCredits {
        self.select_entered_credits(kinds, first_day, |_| true)
    }

    /// Does the same for the payments that record no bank row.
    pub(super) fn read_typed_payments(&mut self, first_day: Date) -> EnteredCredits {
        self.select_entered_credits(&[DocumentKind::Payment], first_day, |number| split_number(number).is_none())
    }

    fn select_entered_credits(
        &mut self,
        kinds: &[DocumentKind],
        first_day: Date,
        is_selected: fn(&str) -> bool,
    ) -> EnteredCredits {
        let issuer = self.view.side;
        let unsaved = self
            .iter_unsaved()
            .filter(|document| kinds.contains(&document.get_kind()) && is_selected(&document.number));
        let mut credits = Vec::from_iter(unsaved.map(|document| EnteredCredit::new(None, document)));
        for &kind in kinds {
            let mut numbers = self.log.list_numbers(issuer, kind, "", usize::MAX);
            // The log may have a document that the outbox had when the view was read.
            numbers.retain(|(number, _)| is_selected(number) && !self.has_unsaved(kind, number));
            numbers.sort_unstable_by_key(|(_, sequence)| Reverse(*sequence));
            let records = numbers
                .into_iter()
                .filter_map(|(number, _)| self.log.find_document(&DocumentKey { issuer, kind, number }));
            let saved = records.map(|record| EnteredCredit::new(Some(record.booked_at.get_date()), &record.document));
            credits.extend(saved.take_while(|credit| credit.entry_day >= Some(first_day)));
        }
        EnteredCredits(credits)
    }
}
