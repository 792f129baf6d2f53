//! Ties the number of a corrected e-invoice to that of its original. The trustline may have the debt under either one.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::credits::get_reduction;
use super::report::ImportedItem;
use super::skipped::build_skipped_invoice;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{Correction, Note, SkipCause, SkippedInvoice};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// The longest chain of corrections of corrections that is followed.
const MAX_CORRECTION_COUNT: usize = 100;
/// The most corrections with one number or one original that a row is compared with. They are the latest.
const MAX_COMPARED_COUNT: usize = 200;

/// Returns the number at which a step along a correction starts, and the one at which it ends.
type Direction = fn(&Correction) -> (&str, &str);

const TO_ORIGINAL: Direction = |correction| (&correction.number, &correction.original);
const TO_CORRECTION: Direction = |correction| (&correction.original, &correction.number);

impl Comparison<'_> {
    /// Notes the corrections of `rows`. It removes the rows of those that are noted already, and whose difference is issued.
    pub(super) fn note_corrections(&mut self, rows: &mut Vec<&mut ImportedItem>) -> Result<(), ReportError> {
        let (mut corrected_keys, mut skipped_invoices) = (HashSet::new(), Vec::new());
        for row in std::mem::take(rows) {
            if let Some(correction) = &row.item.correction {
                let note = Note::Correction(correction.clone());
                if self.account.has_note(&note)? && self.is_difference_issued(&row.item, correction)? {
                    continue;
                }
                corrected_keys.insert(get_number_key(&correction.original));
                // The numbers are too long for that note, and this one has their hashes.
                if !self.account.plan_note(&note, &mut self.findings.submissions)? {
                    let own_item = ImportItem { number: correction.number.clone(), ..row.item.clone() };
                    let items = [&row.item, &own_item];
                    skipped_invoices.extend(items.map(|item| build_skipped_invoice(item, SkipCause::Closed)));
                }
            }
            rows.push(row);
        }
        for ImportedItem { item, .. } in rows.iter_mut().map(|row| &mut **row).filter(|row| row.is_e_invoice) {
            item.may_be_owed |=
                item.kind == ItemKind::Invoice && corrected_keys.contains(&get_number_key(&item.number));
        }
        self.note_skipped_invoices(skipped_invoices)
    }

    /// Returns whether credit notes have lowered the invoice that `item` stands for to the amount of its `correction`.
    fn is_difference_issued(&self, item: &ImportItem, correction: &Correction) -> Result<bool, ReportError> {
        let mut invoices = self.account.find_similar_documents(DocumentKind::Invoice, &item.number)?;
        if invoices.is_empty() {
            invoices = self.list_posted_originals(item, &HashSet::new())?;
        }
        let is_lowered = |saved: &Receivable| {
            saved.credited_amount > Amount::ZERO && saved.amount - saved.credited_amount == correction.amount
        };
        Ok(!invoices.is_empty() && invoices.iter().all(is_lowered))
    }

    /// Returns the posted invoices that one of `rows` shows as closed or reduced under the number of a correction, each with
    /// that number. Those of `exported_keys` have rows of their own.
    pub(super) fn find_renumbered_invoices(
        &self,
        rows: &[&mut ImportedItem],
        exported_keys: &HashSet<String>,
    ) -> Result<HashMap<String, String>, ReportError> {
        let mut invoices = HashMap::new();
        for item in rows.iter().map(|row| &row.item).filter(|_| !self.account.notes.corrections.is_empty()) {
            let is_reduced = item.status != ItemStatus::Open || get_reduction(item) > Amount::ZERO;
            for saved in self.list_posted_originals(item, exported_keys)? {
                if (is_reduced || item.amount < saved.amount - saved.credited_amount)
                    && !self.has_invoice(&item.number)?
                {
                    invoices.insert(saved.number, item.number.clone());
                }
            }
        }
        Ok(invoices)
    }

    /// Returns the corrections that lead from `number` in `direction`, nearest first. `may_start` selects the first steps.
    fn list_chain(
        &self,
        number: &str,
        direction: Direction,
        may_start: impl Fn(&Correction) -> bool,
    ) -> Vec<&Correction> {
        let (mut keys, mut chain, mut index) = (vec![get_number_key(number)], Vec::new(), 0);
        while let Some(key) = keys.get(index).cloned() {
            let noted = self.account.notes.corrections.get(&key).into_iter().flatten();
            for correction in noted.rev().take(MAX_COMPARED_COUNT) {
                let (start, end) = direction(correction);
                if get_number_key(start) == key && (index > 0 || may_start(correction)) {
                    let end_key = get_number_key(end);
                    if keys.len() < MAX_CORRECTION_COUNT && !keys.contains(&end_key) {
                        keys.push(end_key);
                    }
                    chain.push(correction);
                }
            }
            index += 1;
        }
        chain
    }

    /// Returns the numbers that the invoice with `number` has had before a correction, or has got by one.
    pub(super) fn list_other_numbers(&self, number: &str) -> Vec<String> {
        let list_numbers = |direction: Direction| {
            let chain = self.list_chain(number, direction, |_| true);
            chain.into_iter().map(move |correction| direction(correction).1.to_owned())
        };
        [TO_ORIGINAL, TO_CORRECTION].into_iter().flat_map(list_numbers).collect()
    }

    /// Returns which correction may have replaced the invoice of `row`. An export may have the corrected amount under the
    /// original number.
    pub(super) fn find_correction(
        &self,
        row: &ImportedItem,
        exported_keys: &HashSet<String>,
    ) -> Result<Option<String>, ReportError> {
        let (item, key) = (&row.item, get_number_key(&row.item.number));
        let is_later = |correction: &Correction| {
            item.kind == ItemKind::Invoice
                && correction.date.zip(item.issue_date).is_none_or(|(date, own)| own.year() <= date.year())
        };
        for Correction { number, amount, .. } in self.list_chain(&item.number, TO_CORRECTION, is_later) {
            let other_key = get_number_key(number);
            let has_other_row = other_key != key && (exported_keys.contains(&other_key) || self.has_invoice(number)?);
            if row.is_e_invoice || item.amount > *amount || has_other_row {
                return Ok(Some(format!("the corrected invoice {number:?} of {amount} may have replaced it")));
            }
        }
        Ok(None)
    }

    /// Returns the posted invoices that `item` may repeat: it corrects them, credit notes have not cancelled them, and
    /// `exported_keys` lack them.
    pub(super) fn list_posted_originals(
        &self,
        item: &ImportItem,
        exported_keys: &HashSet<String>,
    ) -> Result<Vec<Receivable>, ReportError> {
        let year = SkippedInvoice::get_year(item.issue_date);
        let is_same_invoice = |correction: &Correction| {
            item.kind == ItemKind::Invoice
                && SkippedInvoice::get_year(correction.date).zip(year).is_none_or(|(other, year)| other == year)
        };
        let (mut visited_keys, mut originals) = (HashSet::from([get_number_key(&item.number)]), Vec::new());
        for Correction { original, .. } in self.list_chain(&item.number, TO_ORIGINAL, is_same_invoice) {
            let key = get_number_key(original);
            if !exported_keys.contains(&key) && visited_keys.insert(key) {
                originals.extend(self.account.find_similar_documents(DocumentKind::Invoice, original)?);
            }
        }
        originals.retain(|saved| saved.credited_amount < saved.amount);
        Ok(originals)
    }
}
