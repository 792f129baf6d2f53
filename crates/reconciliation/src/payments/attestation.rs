//! Keeps a posted day from ending news of money that nothing has booked.
//!
//! A posted day ends the caps and the pending credits that it covers, because the owner attests that the source has their
//! money. That is evidently false if the log has no credit at all that may be this money. Such news becomes a question.
//! Only dates and invoice numbers decide that, and no amount.

use std::cmp::Reverse;

use jiff::civil::Date as CivilDate;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    CreditOrigin, Date, Document, DocumentBody, DocumentKey, DocumentKind, PendingCredit, Position, Source,
};

use super::numbers::{format_number, split_number};
use super::{Account, format_text};

/// Starts the numbers of the holds that releases up to 0.4.0 derived from a reduced row of an import.
const IMPORT_HOLD_PREFIX: &str = "import ";
pub(super) const UNENTERED_CAUSE: &str = "its day is attested, but no payment was entered that may be this one";
const REDUCED_CAUSE: &str = "a file showed this much as paid or credited, and nothing is booked for it";

/// Payments and credit notes, each with the day on which it was entered. One that is not saved yet has none.
pub(super) struct EnteredCredits(Vec<(Option<Date>, Document)>);

impl EnteredCredits {
    /// Returns whether a payment that records no bank row may be the money of a row of `day` that names `invoices`.
    pub fn may_record_row(&self, day: Date, invoices: &[String]) -> bool {
        self.list_candidates(day, invoices)
            .any(|document| document.get_kind() == DocumentKind::Payment && split_number(&document.number).is_none())
    }

    /// Returns those from `day` on that are not only for other invoices than `invoices`.
    fn list_candidates<'a>(&'a self, day: Date, invoices: &'a [String]) -> impl Iterator<Item = &'a Document> {
        let later = self.0.iter().filter(move |(other, _)| other.is_none_or(|other| other >= day));
        later.map(|(_, document)| document).filter(move |document| {
            let named = document.get_named_invoices();
            named.is_empty() || invoices.is_empty() || named.iter().any(|number| invoices.contains(number))
        })
    }
}

impl Account<'_> {
    /// Returns the questions that must precede the document which posts `day` with the source `typed` or `bank`.
    pub fn plan_unbooked_credits(&mut self, day: CivilDate) -> Vec<Document> {
        let (source, day) = (self.view.get_source().0, to_protocol_date(day));
        if source == Source::Books {
            return Vec::new();
        }
        let (mut rows, mut open_credits) = (Vec::new(), Vec::new());
        self.visit_open_credits(|number, credit, _| {
            if credit.origin == CreditOrigin::BankCredit && source == Source::Typed && credit.day <= day {
                rows.push((number.to_owned(), credit.clone()));
            }
            if !matches!(credit.origin, CreditOrigin::OwnDebit | CreditOrigin::UnclearDebit) {
                open_credits.push(credit.invoices.clone());
            }
        });
        let mut reductions = [self.list_ending_caps(day), self.list_ending_import_holds(day)].concat();
        // An open pending credit keeps that money out of set-offs by itself.
        reductions.retain(|credit| {
            !open_credits
                .iter()
                .any(|named| named.is_empty() || named.iter().any(|other| credit.invoices.contains(other)))
        });
        let first_day = rows.iter().map(|(_, credit)| credit).chain(&reductions).map(|credit| credit.day).min();
        let Some(entered) = first_day.map(|day| self.read_entered_credits(day)) else { return Vec::new() };
        rows.retain(|(_, credit)| !entered.may_record_row(credit.day, &credit.invoices));
        reductions.retain(|credit| entered.list_candidates(credit.day, &credit.invoices).next().is_none());
        let row_questions = rows.into_iter().filter_map(|(number, credit)| {
            let number = format_number(split_number(&number)?.0, self.view.id, &number);
            Some(build_question(number, credit, UNENTERED_CAUSE))
        });
        let reduction_questions = reductions.into_iter().map(|credit| {
            let number = format!("reduction {} {}", hash_text(&credit.invoices.join(" ")), credit.amount);
            build_question(number, PendingCredit { day, ..credit }, REDUCED_CAUSE)
        });
        let mut questions = Vec::from_iter(row_questions.chain(reduction_questions));
        questions.retain(|question| {
            let is_new = self.find_own_document(DocumentKind::PendingCredit, &question.number).is_none();
            self.add_document(question.clone());
            is_new
        });
        questions
    }

    /// Returns what each cap that `day` ends takes off an invoice on which only set-offs are booked, with its issue date.
    fn list_ending_caps(&mut self, day: Date) -> Vec<PendingCredit> {
        let side = self.view.side;
        let mut items = self.state.list_items(side, &|queue, from, limit| self.log.read_rows(queue, from, limit));
        items.retain(|item| item.remainder == item.ceiling && item.get_limits().cap.is_some_and(|cap| cap.1 < day));
        if items.is_empty() {
            return Vec::new();
        }
        let numbers = self.log.list_numbers(side, DocumentKind::Invoice, "", usize::MAX);
        let find_reduction = |(number, sequence): (String, u64)| {
            let item = &items[items.binary_search_by_key(&sequence, |item| item.id.sequence).ok()?];
            let total = self.find_own_document(DocumentKind::Invoice, &number)?.get_amount()?;
            // The cap has the set-offs deducted, which the file may have had already.
            let amount = item.remainder - item.get_limits().cap?.0 - (total - item.ceiling);
            (amount > Amount::ZERO).then(|| build_credit(amount, item.issue_date, vec![number]))
        };
        numbers.into_iter().filter_map(find_reduction).collect()
    }

    /// Returns the holds of earlier releases on reduced rows that `day` ends, each with the day of its entry.
    fn list_ending_import_holds(&mut self, day: Date) -> Vec<PendingCredit> {
        let side = self.view.side;
        if self.log.list_numbers(side, DocumentKind::Hold, IMPORT_HOLD_PREFIX, 1).is_empty() {
            return Vec::new();
        }
        let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
        let mut records = self.state.list_pending_credits(side, false, Position::MIN, usize::MAX, &read_rows);
        records.retain(|record| record.credit.origin == CreditOrigin::DerivedHold && record.credit.day <= day);
        let records = records.into_iter().filter(|record| record.number.starts_with(IMPORT_HOLD_PREFIX));
        records
            .filter_map(|record| {
                let key = DocumentKey { issuer: side, kind: DocumentKind::Hold, number: record.number };
                let hold = self.log.find_document(&key).filter(|_| record.credit.amount > Amount::ZERO)?;
                Some(build_credit(
                    record.credit.amount,
                    hold.booked_at.get_date(),
                    hold.document.get_named_invoices().into(),
                ))
            })
            .collect()
    }

    /// Returns this firm's payments and credit notes that were entered from `first_day` on.
    pub(super) fn read_entered_credits(&mut self, first_day: Date) -> EnteredCredits {
        let (issuer, kinds) = (self.view.side, [DocumentKind::Payment, DocumentKind::CreditNote]);
        let unsaved = self.iter_unsaved().filter(|document| kinds.contains(&document.get_kind()));
        let mut credits = Vec::from_iter(unsaved.map(|document| (None, document.clone())));
        for kind in kinds {
            let mut numbers = self.log.list_numbers(issuer, kind, "", usize::MAX);
            numbers.sort_unstable_by_key(|(_, sequence)| Reverse(*sequence));
            let records = numbers
                .into_iter()
                .filter_map(|(number, _)| self.log.find_document(&DocumentKey { issuer, kind, number }));
            let dated = records.map(|record| (Some(record.booked_at.get_date()), record.document));
            credits.extend(dated.take_while(|(day, _)| *day >= Some(first_day)));
        }
        EnteredCredits(credits)
    }
}

fn build_credit(amount: Amount, day: Date, invoices: Vec<String>) -> PendingCredit {
    PendingCredit { amount, day, invoices, origin: CreditOrigin::UnclearCredit, text: None }
}

/// Returns the question with `number` and `cause` that replaces `credit`.
pub(super) fn build_question(number: String, credit: PendingCredit, cause: &str) -> Document {
    let (origin, text) = (CreditOrigin::UnclearCredit, Some(format_text(cause, None)));
    Document { number, body: DocumentBody::PendingCredit(PendingCredit { origin, text, ..credit }) }
}
