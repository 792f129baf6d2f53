//! Remembers why a document is not owed as it stands, because a later file of another kind may lack that evidence.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::report::ImportedItem;
use super::skipped::{RELEASE_ADVICE, build_skipped_invoice};
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{Correction, Note, SkipCause, SkippedInvoice};
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// The longest chain of corrections of corrections that is followed.
const MAX_CORRECTION_COUNT: usize = 100;
/// The most corrections with one number or one original that a row is compared with. They are the latest.
const MAX_COMPARED_COUNT: usize = 200;

/// The number keys of the invoices of one request.
struct ListedKeys {
    /// Those of the rows of CSV files.
    exported: HashSet<String>,
    /// Those of the e-invoices that are open.
    issued: HashSet<String>,
}

/// Returns the cause that a note must keep of `row`.
fn find_skip_cause(row: &ImportedItem) -> Option<SkipCause> {
    let item = &row.item;
    match item.kind {
        ItemKind::CreditNote => item.is_cancelled.then_some(SkipCause::VoidCreditNote),
        ItemKind::Invoice if !row.is_e_invoice => item.skip_cause,
        ItemKind::Invoice if item.is_paid() => Some(SkipCause::Closed),
        ItemKind::Invoice => item.skip_cause.map(|_| SkipCause::Collected),
    }
}

impl Comparison<'_> {
    /// Notes the verdicts of `rows`, and gives each open one the verdict that contradicts it if it is new.
    pub(super) fn exchange_verdicts(&mut self, rows: &mut [&mut ImportedItem]) -> Result<(), ReportError> {
        let describe_row = |row: &&mut ImportedItem| Some(build_skipped_invoice(&row.item, find_skip_cause(row)?));
        self.note_skipped_invoices(rows.iter().filter_map(describe_row).collect())?;
        for correction in rows.iter().filter_map(|row| row.item.correction.clone()) {
            self.account.plan_note(&Note::Correction(correction), &mut self.findings.submissions)?;
        }
        let list_keys = |is_selected: fn(&ImportedItem) -> bool| {
            let invoices = rows.iter().filter(|row| row.item.kind == ItemKind::Invoice && is_selected(row));
            invoices.map(|row| get_number_key(&row.item.number)).collect()
        };
        let keys = ListedKeys {
            exported: list_keys(|row| !row.is_e_invoice),
            issued: list_keys(|row| row.is_e_invoice && row.item.status == ItemStatus::Open),
        };
        for row in rows.iter_mut().filter(|row| row.item.status == ItemStatus::Open) {
            let verdict = self.find_skip_verdict(row, &keys).map(String::from).or(self.find_correction(row, &keys)?);
            let verdict = verdict.filter(|_| !self.may_release(row));
            row.item.contradiction = (self.find_posted_original(&row.item, &keys)?)
                .or(verdict.map(|verdict| format!("{verdict}; {RELEASE_ADVICE}")));
        }
        Ok(())
    }

    /// Notes that a complete export had an invoice of `last_date`, if the peer can be a customer.
    pub(super) fn note_complete_export(&mut self, last_date: Option<Date>) -> Result<(), ReportError> {
        let trustline = self.firm.get_trustline(self.account.link);
        let is_customer = trustline.record.state.get_limit(trustline.side.get_opposite()) > Amount::ZERO;
        if let Some(date) = last_date.filter(|_| is_customer && last_date > self.account.notes.complete_export_date) {
            self.account.plan_note(&Note::Complete(date), &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns what a noted cause or a complete export says against `row`.
    fn find_skip_verdict(&self, row: &ImportedItem, keys: &ListedKeys) -> Option<&'static str> {
        let item = &row.item;
        let find_verdict = |other: &SkippedInvoice| match other.cause {
            SkipCause::VoidCreditNote if row.is_e_invoice => Some("an earlier file shows it as cancelled"),
            _ if row.is_e_invoice || keys.issued.contains(&get_number_key(&item.number)) => None,
            SkipCause::Collected => Some("by its e-invoice it may be assigned, collected by direct debit or paid"),
            SkipCause::PaymentMethod if !item.has_payment_method => {
                Some("an earlier file has a means of payment for it that is no bank transfer")
            }
            SkipCause::Payee if item.payee.is_empty() => Some("an earlier file has another payee for it"),
            _ => None,
        };
        let is_omitted = (row.is_e_invoice, item.kind) == (true, ItemKind::Invoice)
            && item.issue_date.is_some_and(|date| Some(date) < self.account.notes.complete_export_date);
        let omission = "a complete export with later invoices has not posted it, and an e-invoice shows no payment";
        self.list_skipped_invoices(item).find_map(find_verdict).or(is_omitted.then_some(omission))
    }

    fn list_corrections(&self, key: &str) -> impl Iterator<Item = &Correction> + use<'_> {
        self.account.notes.corrections.get(key).into_iter().flatten().rev().take(MAX_COMPARED_COUNT)
    }

    /// Returns which correction may have replaced the invoice of `row`. An export may have the corrected amount under the
    /// original number.
    fn find_correction(&self, row: &ImportedItem, keys: &ListedKeys) -> Result<Option<String>, ReportError> {
        let (item, key) = (&row.item, get_number_key(&row.item.number));
        let is_earlier =
            |date: Option<Date>| date.zip(item.issue_date).is_none_or(|(date, own)| own.year() <= date.year());
        for Correction { number, original, amount, date } in self.list_corrections(&key) {
            if item.kind != ItemKind::Invoice || get_number_key(original) != key || !is_earlier(*date) {
                continue;
            }
            let other_key = get_number_key(number);
            let has_other_row = other_key != key && (keys.exported.contains(&other_key) || self.has_invoice(number)?);
            if row.is_e_invoice || item.amount > *amount || has_other_row {
                return Ok(Some(format!("the corrected invoice {number:?} of {amount} may have replaced it")));
            }
        }
        Ok(None)
    }

    /// Returns why `item` may repeat a posted invoice: it corrects that, and no export shows what is left of that.
    fn find_posted_original(&self, item: &ImportItem, keys: &ListedKeys) -> Result<Option<String>, ReportError> {
        let year = SkippedInvoice::get_year(item.issue_date);
        let is_same_year = |date| SkippedInvoice::get_year(date).zip(year).is_none_or(|(other, year)| other == year);
        let mut chain = Vec::from_iter((item.kind == ItemKind::Invoice).then(|| get_number_key(&item.number)));
        let mut index = 0;
        while let Some(key) = chain.get(index).filter(|_| index < MAX_CORRECTION_COUNT).cloned() {
            for Correction { number, original, date, .. } in self.list_corrections(&key) {
                let original_key = get_number_key(original);
                if get_number_key(number) != key
                    || chain.contains(&original_key)
                    || (index == 0 && !is_same_year(*date))
                {
                    continue;
                }
                let mut saved = self.account.find_similar_documents(DocumentKind::Invoice, original)?.into_iter();
                if !keys.exported.contains(&original_key) && saved.any(|saved| saved.credited_amount < saved.amount) {
                    return Ok(Some(format!(
                        "it corrects the posted invoice {original:?}; cancel that with a credit note and import this \
                         again, or issue it by hand if it adds to that"
                    )));
                }
                chain.push(original_key);
            }
            index += 1;
        }
        Ok(None)
    }
}
