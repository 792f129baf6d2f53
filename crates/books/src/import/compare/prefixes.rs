//! Finds the documents whose number differs from a row's only by a prefix, which some reports leave out.

use std::collections::HashMap;

use super::comparison::Comparison;
use super::report::ImportedItem;
use crate::import::item::ImportItem;
use crate::import::outcome::RowError;
use crate::import::preview::get_last_digits;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// The most documents of one key with which a row is compared. They are the latest.
const MAX_CANDIDATE_COUNT: usize = 100;

/// Documents by their number key, and by each shorter ending of it.
#[derive(Default)]
pub(super) struct PrefixIndex {
    documents: Vec<Receivable>,
    by_key: HashMap<String, Vec<usize>>,
    by_ending: HashMap<String, Vec<usize>>,
}

/// Returns `2027 5` and `5` for the number key `re 2027 5`.
pub(super) fn list_endings(key: &str) -> impl Iterator<Item = &str> {
    key.match_indices(' ').map(|(index, _)| &key[index + 1..])
}

impl PrefixIndex {
    pub fn add_document(&mut self, document: Receivable) {
        let (key, index) = (get_number_key(&document.number), self.documents.len());
        list_endings(&key).for_each(|ending| self.by_ending.entry(ending.into()).or_default().push(index));
        self.by_key.entry(key).or_default().push(index);
        self.documents.push(document);
    }

    pub fn list_candidates<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a Receivable> {
        let groups = list_endings(key).filter_map(|ending| self.by_key.get(ending)).chain(self.by_ending.get(key));
        groups.flat_map(|indexes| indexes.iter().rev().take(MAX_CANDIDATE_COUNT)).map(|index| &self.documents[*index])
    }
}

impl Comparison<'_> {
    /// Indexes the trustline's saved and queued documents that have the last digits of one of `rows`.
    pub(super) fn load_prefix_index(&self, rows: &[&mut ImportedItem]) -> Result<PrefixIndex, ReportError> {
        self.load_key_index(rows.iter().map(|row| get_number_key(&row.item.number)))
    }

    /// Indexes those that have the last digits of one of the number `keys`.
    pub(super) fn load_key_index(&self, keys: impl Iterator<Item = String>) -> Result<PrefixIndex, ReportError> {
        let digits = keys.map(|key| get_last_digits(&key).to_owned()).collect();
        let mut index = PrefixIndex::default();
        self.account.list_by_last_digits(&digits)?.into_iter().for_each(|document| index.add_document(document));
        Ok(index)
    }

    /// Returns the documents of `index` that equal `item` except for a prefix. It fails for one of the same date that
    /// has a row of its own too, or that a row without a total may show as partly paid, and returns its number with the error.
    pub(super) fn find_with_other_prefix(
        &self,
        item: &ImportItem,
        index: &PrefixIndex,
    ) -> Result<Vec<Receivable>, (RowError, Vec<String>)> {
        let (key, mut candidates) = (get_number_key(&item.number), Vec::new());
        for other in index.list_candidates(&key).filter(|other| other.kind == item.get_document_kind()) {
            let has_equal_date = other.issue_date.zip(item.issue_date).map(|(first, second)| first == second);
            let noted_total = self.account.notes.invoices.get(&other.number).and_then(|notes| notes.total);
            let mut amounts = item.total.into_iter().chain([item.amount]);
            let has_equal_amount = amounts.any(|amount| amount == other.amount || Some(amount) == noted_total);
            let has_own_row = self.listed_numbers.contains(&(Some(self.account.link), get_number_key(&other.number)));
            let may_be_part = item.has_open_amount && item.total.is_none() && item.amount < other.amount;
            if has_equal_amount && !has_own_row && has_equal_date != Some(false) {
                candidates.push(other.clone());
            } else if has_equal_date == Some(true) && (has_equal_amount || (may_be_part && !has_own_row)) {
                let message = format!(
                    "it may be {:?}, which has the same date; export its exact number, or issue it by hand if it is \
                     another document",
                    other.number
                );
                return Err((RowError::new("ambiguous_number", message), vec![other.number.clone()]));
            }
        }
        Ok(candidates)
    }
}
