//! Remembers why a document is not owed as it stands, because a later file of another kind may lack that evidence.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::comparison::Comparison;
use super::report::ImportedItem;
use super::skipped::{RELEASE_ADVICE, build_skipped_invoice};
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{Note, SkipCause, SkippedInvoice};
use crate::numbers::get_number_key;
use crate::report::ReportError;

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
    pub(super) fn exchange_verdicts(&mut self, rows: &mut Vec<&mut ImportedItem>) -> Result<(), ReportError> {
        let describe_row = |row: &&mut ImportedItem| Some(build_skipped_invoice(&row.item, find_skip_cause(row)?));
        self.note_skipped_invoices(rows.iter().filter_map(describe_row).collect())?;
        self.note_corrections(rows)?;
        let list_keys = |is_selected: fn(&ImportedItem) -> bool| {
            let invoices = rows.iter().filter(|row| row.item.kind == ItemKind::Invoice && is_selected(row));
            invoices.map(|row| get_number_key(&row.item.number)).collect()
        };
        let keys = ListedKeys {
            exported: list_keys(|row| !row.is_e_invoice),
            issued: list_keys(|row| row.is_e_invoice && row.item.status == ItemStatus::Open),
        };
        self.renumbered_invoices = self.find_renumbered_invoices(rows, &keys.exported)?;
        for row in rows.iter_mut().filter(|row| row.item.status == ItemStatus::Open) {
            let verdict =
                self.find_skip_verdict(row, &keys).map(String::from).or(self.find_correction(row, &keys.exported)?);
            let verdict = verdict.filter(|_| !self.may_release(row));
            let repetition = self.list_posted_originals(&row.item, &keys.exported)?.first().map(|original| {
                format!(
                    "it corrects the posted invoice {:?}; cancel that with a credit note and import this again, or \
                     issue it by hand if it adds to that",
                    original.number
                )
            });
            row.item.contradiction = repetition.or(verdict.map(|verdict| format!("{verdict}; {RELEASE_ADVICE}")));
        }
        self.contradict_unnamed_credit_notes(rows)
    }

    /// Gives a verdict to each credit note of `rows` that names no invoice, and may be for a part of one that a verdict refuses.
    fn contradict_unnamed_credit_notes(&self, rows: &mut [&mut ImportedItem]) -> Result<(), ReportError> {
        let mut invoices = Vec::new();
        for item in rows.iter().map(|row| &row.item).filter(|item| item.kind == ItemKind::Invoice) {
            if item.contradiction.is_some() && !self.has_invoice(&item.number)? {
                invoices.push((item.issue_date, item.total.unwrap_or(item.amount)));
            }
        }
        // Each is replaced by the highest total up to its date.
        invoices.sort();
        (1..invoices.len()).for_each(|index| invoices[index].1 = invoices[index].1.max(invoices[index - 1].1));
        let is_unnamed = |item: &&mut ImportItem| {
            item.kind == ItemKind::CreditNote && !item.has_open_amount && item.list_references().next().is_none()
        };
        for item in rows.iter_mut().map(|row| &mut row.item).filter(is_unnamed) {
            let count = invoices.partition_point(|(date, _)| item.issue_date.is_none() || *date <= item.issue_date);
            if invoices[..count].last().is_some_and(|(_, total)| item.amount < *total) {
                let message = "it may lower an invoice of the files that is not posted; issue it by hand if it lowers \
                               the customer's other debt";
                item.contradiction.get_or_insert(message.into());
            }
        }
        Ok(())
    }

    /// Returns whether `row` is an e-invoice or its credit note, and a complete export had a later invoice.
    pub(super) fn precedes_complete_export(&self, row: &ImportedItem) -> bool {
        row.is_e_invoice && row.item.issue_date.is_some_and(|date| Some(date) < self.account.notes.complete_export_date)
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
        let is_omitted = item.kind == ItemKind::Invoice && self.precedes_complete_export(row);
        let omission = "a complete export with later invoices has not posted it, and an e-invoice shows no payment";
        self.list_skipped_invoices(item).find_map(find_verdict).or(is_omitted.then_some(omission))
    }
}
