//! Keeps a posted day from ending news of money that the source has not booked.
//!
//! A posted day ends the caps and the pending credits that it covers, because the owner attests that the source has their
//! money. That is evidently false as far as the log has less money than the news shows. Such news becomes a question. The
//! amounts only select the questions, and book nothing.

use std::collections::BTreeMap;

use jiff::civil::Date as CivilDate;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    CreditOrigin, Date, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, PendingCredit, Position,
    Source,
};

use super::entered::{EnteredCredit, EnteredCredits};
use super::numbers::{format_number, split_number};
use super::transfers::split_text;
use super::{Account, format_text};
use crate::import::AccountDraft;

/// Starts the number of a cap. Its day ends it.
pub(crate) const CAP_PREFIX: &str = "cap ";
/// Starts the numbers of the holds that releases up to 0.4.0 derived from a reduced row of an import.
const IMPORT_HOLD_PREFIX: &str = "import ";
/// The pending credits that a posted day may end without a question.
const CHECKED_ORIGINS: [CreditOrigin; 4] =
    [CreditOrigin::BankCredit, CreditOrigin::TypedPayment, CreditOrigin::Receipt, CreditOrigin::CreditNote];
const CREDIT_KINDS: [DocumentKind; 2] = [DocumentKind::Payment, DocumentKind::CreditNote];
pub(super) const UNENTERED_CAUSE: &str = "its day is attested, but the entered payments do not cover it";
const TYPED_CAUSE: &str = "it was typed under an earlier source, which has not booked it";
const REDUCED_CAUSE: &str = "a file showed this much as paid or credited, and it is not booked";

/// What the latest file with a reduced row of an invoice has shown.
struct ReducedRow {
    invoice: DocumentRecord,
    open: Amount,
    /// The day of the import.
    day: Date,
    /// The entry of the row, which follows every set-off that the file can have.
    sequence: u64,
}

/// What a row has shown as paid, and the log lacks.
#[derive(Clone)]
struct Reduction {
    /// What the row has shown as paid, without `set_off_amount`.
    shown_amount: Amount,
    /// The day of its import.
    row_day: Date,
    /// The set-offs that its file may have.
    set_off_amount: Amount,
    /// The part of `shown_amount` that is not booked.
    credit: PendingCredit,
}

impl Account<'_> {
    /// Returns the questions that must precede the document which posts `day` with the source `typed` or `bank`.
    pub fn plan_unbooked_credits(&mut self, day: CivilDate) -> Vec<Document> {
        let (source, day) = (self.view.get_source().0, to_protocol_date(day));
        if source == Source::Books {
            return Vec::new();
        }
        // With the source `bank`, the statement's rows replace the bank credits, and the ledger asks about typed payments.
        let is_ending = |credit: &PendingCredit, is_question: bool| {
            credit.day <= day
                && !is_question
                && CHECKED_ORIGINS.contains(&credit.origin)
                && (source, credit.origin) != (Source::Bank, CreditOrigin::TypedPayment)
        };
        let ending_credits = self.select_pending_credits(|credit, is_question| {
            is_ending(credit, is_question) && (source, credit.origin) != (Source::Bank, CreditOrigin::BankCredit)
        });
        let mut questions = self.ask_about_credits(ending_credits);
        let reductions = [self.list_unbooked_rows(day), self.list_unbooked_import_holds(day)].concat();
        let mut lasting_credits = EnteredCredits::default();
        if !reductions.is_empty() {
            let is_debit = |origin| matches!(origin, CreditOrigin::OwnDebit | CreditOrigin::UnclearDebit);
            let credits = self.select_pending_credits(|credit, is_question| {
                !is_ending(credit, is_question) && !is_debit(credit.origin)
            });
            let documents = credits
                .into_iter()
                .map(|(number, credit)| Document { number, body: DocumentBody::PendingCredit(credit) });
            lasting_credits.0.extend(documents.chain(questions.clone()).map(|document| {
                let date =
                    if let DocumentBody::PendingCredit(credit) = &document.body { Some(credit.day) } else { None };
                EnteredCredit { date, ..EnteredCredit::new(None, &document) }
            }));
        }
        for Reduction { shown_amount, row_day, set_off_amount, credit } in reductions {
            // A pending credit keeps that money out of set-offs by itself. A later one without a number is other money.
            let is_reported = |other: &EnteredCredit| {
                other.may_pay(day, &credit.invoices) && (other.date <= Some(row_day) || !other.invoices.is_empty())
            };
            if !lasting_credits.take_amount(credit.amount, is_reported) {
                let number = format!("reduction {} {shown_amount}", hash_text(&credit.invoices.join(" ")));
                // Set-offs that explain only a part of the reduction may not be in the file at all.
                let cause = match set_off_amount {
                    Amount::ZERO => REDUCED_CAUSE.into(),
                    amount => {
                        format!("a file showed this much as paid; record {amount} less if that file has the set-offs")
                    }
                };
                let credit = PendingCredit { amount: credit.amount + set_off_amount, ..credit };
                questions.push(build_question(number, credit, &cause));
            }
        }
        questions.retain(|question| {
            let is_new = self.find_own_document(DocumentKind::PendingCredit, &question.number).is_none();
            self.add_document(question.clone());
            is_new
        });
        questions
    }

    /// Returns the open and the planned pending credits that `is_selected` accepts, by number. It also gets whether one is a question.
    fn select_pending_credits(
        &mut self,
        is_selected: impl Fn(&PendingCredit, bool) -> bool,
    ) -> BTreeMap<String, PendingCredit> {
        let is_decided = |number| {
            [DocumentKind::Dismissal, DocumentKind::Payment].iter().any(|kind| self.has_unsaved(*kind, number))
        };
        let mut credits = BTreeMap::new();
        for Document { number, body } in self.iter_unsaved() {
            if let DocumentBody::PendingCredit(credit) = body
                && is_selected(credit, credit.origin.is_question())
                && !is_decided(number)
            {
                credits.insert(number.clone(), credit.clone());
            }
        }
        self.visit_open_credits(|number, credit, is_question| {
            credits.extend(is_selected(credit, is_question).then(|| (number.into(), credit.clone())))
        });
        credits
    }

    /// Returns a question for each of `credits`, by number, that the entries do not cover.
    fn ask_about_credits(&mut self, credits: BTreeMap<String, PendingCredit>) -> Vec<Document> {
        let (id, mut questions) = (self.view.id, Vec::new());
        // The same money may be both a bank row and a receipt.
        for origin in CHECKED_ORIGINS {
            let credits = credits.iter().filter(|(_, credit)| credit.origin == origin);
            let Some(first_day) = credits.clone().map(|(_, credit)| credit.day).min() else { continue };
            let is_credit_note = origin == CreditOrigin::CreditNote;
            let kind = if is_credit_note { DocumentKind::CreditNote } else { DocumentKind::Payment };
            let mut entered = self.read_entered_credits(&[kind], first_day);
            for (number, credit) in credits {
                let PendingCredit { amount, day, ref invoices, .. } = *credit;
                let (number, cause) = match split_number(number) {
                    Some(_) if entered.take_row_amount(amount, day, invoices) => continue,
                    Some((prefix, ..)) => (format_number(prefix, id, number), UNENTERED_CAUSE),
                    // Its own number would have ended it.
                    None if origin == CreditOrigin::TypedPayment => {
                        (format!("unbooked {}", hash_text(number)), TYPED_CAUSE)
                    }
                    None if entered.take_amount(amount, |other| other.may_pay(day, invoices)) => continue,
                    None => (format!("unbooked {}", hash_text(number)), REDUCED_CAUSE),
                };
                questions.push(build_question(number, credit.clone(), cause));
            }
        }
        questions
    }

    /// Returns the rows whose caps `day` ends. Their invoices may be closed by now.
    fn list_ending_rows(&mut self, day: Date) -> Vec<ReducedRow> {
        let (side, old_day) = (self.view.side, self.state.get_account(self.view.side).posted_through);
        let mut items = self.state.list_items(side, &|queue, from, limit| self.log.read_rows(queue, from, limit));
        items.retain(|item| item.get_limits().is_imported && item.get_limits().cap.is_some_and(|cap| cap.1 < day));
        let mut numbers =
            self.log.list_numbers(side, DocumentKind::Invoice, "", if items.is_empty() { 0 } else { usize::MAX });
        numbers.retain(|(_, sequence)| items.binary_search_by_key(sequence, |item| item.id.sequence).is_ok());
        let mut keys = Vec::from_iter(numbers.into_iter().map(|(number, _)| (DocumentKind::Invoice, number)));
        let is_current = |number: &String| {
            let cap_day = number.rsplit(' ').next().and_then(|text| text.parse().ok());
            cap_day.is_some_and(|cap_day| Some(to_protocol_date(cap_day)) >= old_day)
        };
        let cap_numbers = self.list_own_numbers(DocumentKind::Account, CAP_PREFIX, usize::MAX).into_iter();
        keys.extend(cap_numbers.filter(is_current).map(|number| (DocumentKind::Account, number)));
        let mut rows = BTreeMap::<String, ReducedRow>::new();
        for (kind, number) in keys {
            let Some(record) = self.find_own_record(kind, &number) else { continue };
            let (number, open, day) = match record.document.body {
                DocumentBody::ImportedInvoice { open: Some(open), .. } => (number, open, record.booked_at.get_date()),
                DocumentBody::Cap { invoice, open, day, .. } => (invoice, open, day),
                _ => continue,
            };
            let is_latest = rows.get(&number).is_none_or(|other| (other.day, open) < (day, other.open));
            if let Some(invoice) = self.find_own_record(DocumentKind::Invoice, &number).filter(|_| is_latest) {
                rows.insert(number, ReducedRow { invoice, open, day, sequence: record.sequence });
            }
        }
        // A complete export from the time of `books` has the money of the rows of its days.
        let exported_day = self.state.get_account(side).statements[side].map(|header| header.posted_through);
        rows.into_values().filter(|row| row.day < day && Some(row.day) > exported_day).collect()
    }

    /// Returns what each row whose cap `day` ends has shown as paid, and the part that is not booked, if there is one.
    fn list_unbooked_rows(&mut self, day: Date) -> Vec<Reduction> {
        let (rows, side) = (self.list_ending_rows(day), self.view.side);
        let get_issue_date =
            |row: &ReducedRow| row.invoice.document.get_date().unwrap_or(row.invoice.booked_at.get_date());
        let Some(first_day) = rows.iter().map(get_issue_date).min() else { return Vec::new() };
        let (mut named_credits, mut unnamed) = self.read_entered_credits(&CREDIT_KINDS, first_day).group_by_invoice();
        let mut set_offs = self.state.list_set_offs(side, &|queue, from, limit| self.log.read_rows(queue, from, limit));
        let unsaved = Vec::from_iter(self.iter_unsaved().cloned());
        // The ledger's rules say which invoices the unsaved credits will pay.
        let mut draft = AccountDraft::new(self.view, self.state.clone(), self.log, day.get_start());
        draft.apply_queued_documents();
        unsaved.into_iter().for_each(|document| drop(draft.apply_document(document)));
        let find_unbooked_amount = |row: ReducedRow| {
            let (total, issue_date) = (row.invoice.document.get_amount()?, get_issue_date(&row));
            let (invoices, parts) = (vec![row.invoice.document.number], set_offs.remove(&row.invoice.sequence));
            let (mut shown_amount, mut booked_amount, mut may_be_in_file) = (total - row.open, total, true);
            for (sequence, amount) in parts.unwrap_or_default() {
                // A bookkeeper books the set-offs in their order.
                may_be_in_file &= sequence < row.sequence && amount <= shown_amount;
                shown_amount -= if may_be_in_file { amount } else { Amount::ZERO };
                booked_amount -= amount;
            }
            booked_amount -= draft.find_open_invoice(side, &invoices[0]).map(|item| item.remainder).unwrap_or_default();
            // The file cannot have money that is dated after its import.
            let sum_credits = |credits: &EnteredCredits, is_late: bool| {
                credits
                    .sum_amounts(|credit| (credit.date > Some(row.day)) == is_late && credit.may_pay(issue_date, &[]))
            };
            let named = named_credits.remove(&invoices[0]).unwrap_or_default();
            booked_amount -= sum_credits(&named, true);
            let early_amount = booked_amount.min(sum_credits(&named, false) + sum_credits(&unnamed, false));
            let amount = shown_amount - early_amount.max(booked_amount - sum_credits(&unnamed, true)).max(Amount::ZERO);
            // The ledger gives a payment without a number to the oldest invoice, and a bookkeeper to the one that fits.
            let is_early = |credit: &EnteredCredit| credit.date <= Some(row.day) && credit.may_pay(issue_date, &[]);
            (amount > Amount::ZERO && !unnamed.take_equal_credit(shown_amount - sum_credits(&named, false), is_early))
                .then(|| Reduction {
                    shown_amount,
                    row_day: row.day,
                    set_off_amount: total - row.open - shown_amount,
                    credit: build_credit(amount, day, invoices),
                })
        };
        rows.into_iter().filter_map(find_unbooked_amount).collect()
    }

    /// Does the same for the holds that earlier releases have derived from reduced rows.
    fn list_unbooked_import_holds(&mut self, day: Date) -> Vec<Reduction> {
        let side = self.view.side;
        if self.log.list_numbers(side, DocumentKind::Hold, IMPORT_HOLD_PREFIX, 1).is_empty() {
            return Vec::new();
        }
        let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
        let mut records = self.state.list_pending_credits(side, false, Position::MIN, usize::MAX, &read_rows);
        records.retain(|record| record.credit.origin == CreditOrigin::DerivedHold && record.credit.day <= day);
        records.retain(|record| record.number.starts_with(IMPORT_HOLD_PREFIX) && record.credit.amount > Amount::ZERO);
        let holds = Vec::from_iter(records.into_iter().filter_map(|record| {
            let hold = self.log.find_document(&DocumentKey {
                issuer: side,
                kind: DocumentKind::Hold,
                number: record.number,
            })?;
            Some((hold.booked_at.get_date(), record.credit.amount, hold.document.get_named_invoices().to_vec()))
        }));
        let Some(first_day) = holds.iter().map(|(day, ..)| *day).min() else { return Vec::new() };
        let mut entered = self.read_entered_credits(&CREDIT_KINDS, first_day);
        let unbooked = holds.into_iter().filter(|(hold_day, amount, invoices)| {
            !entered.take_amount(*amount, |credit| credit.may_pay(*hold_day, invoices))
        });
        let build_reduction = |(_, amount, invoices)| Reduction {
            shown_amount: amount,
            row_day: Date(i32::MAX),
            set_off_amount: Amount::ZERO,
            credit: build_credit(amount, day, invoices),
        };
        unbooked.map(build_reduction).collect()
    }
}

fn build_credit(amount: Amount, day: Date, invoices: Vec<String>) -> PendingCredit {
    PendingCredit { amount, day, invoices, origin: CreditOrigin::UnclearCredit, text: None }
}

/// Returns the question with `number` and `cause` that replaces `credit`. It keeps the bank's text.
pub(super) fn build_question(number: String, credit: PendingCredit, cause: &str) -> Document {
    let reference = credit.text.as_deref().and_then(|text| split_text(text).1).map(String::from);
    let (origin, text) = (CreditOrigin::UnclearCredit, Some(format_text(cause, reference.as_ref())));
    Document { number, body: DocumentBody::PendingCredit(PendingCredit { origin, text, ..credit }) }
}
