//! Finds the invoices that a credit note names. It may name several, or one in another form than the trustline has.

use std::collections::{BTreeSet, HashMap};

use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, IdentifiedRows};
use super::doubts::Doubt;
use super::prefixes::PrefixIndex;
use super::report::ImportedItem;
use crate::import::bank::list_clear_number_keys;
use crate::import::item::ImportItem;
use crate::import::vocabulary::VOCABULARY;
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// Returns the number keys that the references of `credit_note` may stand for.
pub(super) fn list_reference_keys(credit_note: &ImportItem) -> BTreeSet<String> {
    let list_keys = |text: &String| list_clear_number_keys(text).into_iter().chain([get_number_key(text)]);
    credit_note.list_references().flat_map(list_keys).filter(|key| key.contains(char::is_numeric)).collect()
}

/// Returns whether `reference` is a word such as `N/A` or `Various`, which names no invoice.
fn is_placeholder(reference: &str) -> bool {
    VOCABULARY.words.no.contains(reference) || VOCABULARY.words.general_references.contains(reference)
}

impl Comparison<'_> {
    /// Splits the lists in the references of the new credit notes of `rows`, and replaces each number by the one under
    /// which the row of that invoice is saved.
    pub(super) fn resolve_references(&self, rows: &mut IdentifiedRows) -> Result<(), ReportError> {
        if rows.new_credit_notes.is_empty() {
            return Ok(());
        }
        let get_numbers = |row: &&mut ImportedItem| (get_number_key(&row.item.number), row.get_saved_number().into());
        let saved_numbers: HashMap<_, String> =
            rows.known_invoices.iter().chain(&rows.new_invoices).map(get_numbers).collect();
        let find_saved_number = |number: &str| {
            let key = get_number_key(number);
            saved_numbers.get(&key).filter(|saved| get_number_key(saved) != key).cloned()
        };
        for ImportedItem { item, .. } in rows.new_credit_notes.iter_mut().map(|row| &mut **row) {
            let mut numbers = Vec::new();
            for text in item.list_references() {
                let is_list = text.contains([',', ';'])
                    && !saved_numbers.contains_key(&get_number_key(text))
                    && !self.has_invoice(text)?;
                let parts = text.split(|character| is_list && [',', ';'].contains(&character)).map(str::trim);
                let parts = parts.filter(|part| !part.is_empty());
                numbers.extend(parts.map(|part| find_saved_number(part).unwrap_or_else(|| part.into())));
            }
            item.set_references(numbers);
        }
        Ok(())
    }

    /// Returns whether the trustline has an invoice with `number`, in any spelling.
    pub(super) fn has_invoice(&self, number: &str) -> Result<bool, ReportError> {
        Ok(!self.account.find_similar_documents(DocumentKind::Invoice, number)?.is_empty())
    }

    /// Returns the doubts of those of the refused credit notes `rows` that may lower posted debt although the trustline
    /// lacks an invoice that they name, and removes their rows.
    pub(super) fn extract_reference_doubts(&self, rows: &mut Vec<&ImportedItem>) -> Result<Vec<Doubt>, ReportError> {
        let keys: Vec<_> = rows.iter().flat_map(|row| list_reference_keys(&row.item)).collect();
        let index = if keys.is_empty() { PrefixIndex::default() } else { self.load_key_index(keys.into_iter())? };
        let mut doubts = Vec::new();
        for row in std::mem::take(rows) {
            let invoice = self.find_possible_invoice(&row.item, &index)?;
            if invoice.is_some() || row.item.list_references().any(|text| is_placeholder(text)) {
                doubts.push(Doubt::new(row, invoice));
            } else {
                rows.push(row);
            }
        }
        Ok(doubts)
    }

    /// Returns the saved number of an invoice that `credit_note` may name: beside others, in a text, with another prefix,
    /// or by the number that it has before or after a correction.
    fn find_possible_invoice(
        &self,
        credit_note: &ImportItem,
        index: &PrefixIndex,
    ) -> Result<Option<String>, ReportError> {
        let keys = list_reference_keys(credit_note);
        let other_numbers: Vec<_> =
            credit_note.list_references().flat_map(|text| self.list_other_numbers(text)).collect();
        for number in credit_note.list_references().chain(&keys).chain(&other_numbers) {
            if let Some(invoice) = self.account.find_similar_documents(DocumentKind::Invoice, number)?.pop() {
                return Ok(Some(invoice.number));
            }
        }
        let mut candidates = keys.iter().flat_map(|key| index.list_candidates(key));
        Ok(candidates.find(|other| other.kind == DocumentKind::Invoice).map(|invoice| invoice.number.clone()))
    }
}
