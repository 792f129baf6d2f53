//! Reads the notes that the imports of release 0.4.0 have left in the log.
//!
//! A note is an `Amend` without settings, whose number is `note ` and a JSON value. No new one is written.

use std::collections::{HashMap, HashSet};

use serde::Deserialize;
use serde::de::IgnoredAny;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody};

use crate::numbers::{get_number_key, hash_text};

const NOTE_PREFIX: &str = "note ";
/// The length of the hash of an invoice number in a [`Note::Skipped`].
const NUMBER_HASH_BYTES: usize = 10;
/// The causes in a [`Note::Skipped`] that stand for an assignment, a collection, a means of payment and a payee.
const EXCLUDING_CAUSES: [char; 3] = ['d', 'm', 'p'];

/// The variants that still have an effect.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    /// The invoice that restores the debt of a returned payment, an invoice that this had paid, and how much of it.
    Restores(String, String, Amount),
    /// An invoice that was posted without the amount of a credit note, and the number and the amount of that.
    Includes(IgnoredAny, String, IgnoredAny),
    /// The date of an import, and a word for each invoice that it has skipped: the cause, then the hash of the number.
    Skipped(IgnoredAny, String),
}

/// What the notes of one creditor say.
#[derive(Clone, Debug, Default)]
pub struct LegacyNotes {
    /// The original invoices and their amounts, by the number of the invoice that restores their debt.
    pub restored_parts: HashMap<String, Vec<(String, Amount)>>,
    excluded_number_hashes: HashSet<String>,
    /// The number keys of the credit notes that posted invoices are net of.
    deducted_credit_notes: HashSet<String>,
}

/// Returns the JSON text of `document`, if it is a note.
pub fn find_note_text(document: &Document) -> Option<&str> {
    document.number.strip_prefix(NOTE_PREFIX).filter(|_| document.body == DocumentBody::Amend(Vec::new()))
}

impl LegacyNotes {
    /// Reads the notes among `documents`.
    pub fn from_documents<'a>(documents: impl IntoIterator<Item = &'a Document>) -> Self {
        let notes = documents.into_iter().filter(|document| find_note_text(document).is_some());
        Self::from_numbers(notes.map(|document| &*document.number))
    }

    /// Reads the notes among the `numbers` of one firm's changes of terms.
    pub fn from_numbers<'a>(numbers: impl Iterator<Item = &'a str>) -> Self {
        let mut notes = Self::default();
        for text in numbers.filter_map(|number| number.strip_prefix(NOTE_PREFIX)) {
            match serde_json::from_str(text) {
                Ok(Note::Restores(restoring, original, amount)) => {
                    notes.restored_parts.entry(restoring).or_default().push((original, amount));
                }
                Ok(Note::Skipped(_, words)) => {
                    let hashes = words
                        .split(' ')
                        .filter_map(|word| word.strip_prefix(EXCLUDING_CAUSES)?.get(..NUMBER_HASH_BYTES));
                    notes.excluded_number_hashes.extend(hashes.map(String::from));
                }
                Ok(Note::Includes(_, number, _)) => drop(notes.deducted_credit_notes.insert(get_number_key(&number))),
                Err(_) => {}
            }
        }
        notes
    }

    /// Returns whether an import has posted an invoice net of the credit note with `number`.
    pub fn has_deducted(&self, number: &str) -> bool {
        self.deducted_credit_notes.contains(&get_number_key(number))
    }

    /// Returns whether an import has skipped the invoice with `number` as assigned or collected.
    pub fn is_excluded(&self, number: &str) -> bool {
        !self.excluded_number_hashes.is_empty()
            && self.excluded_number_hashes.contains(&hash_text(&get_number_key(number))[..NUMBER_HASH_BYTES])
    }
}

/// Divides `amount` among the `open_parts` of a restoring invoice, and lowers them. The parts of `named_invoices` are paid
/// first, in that order, and then the first parts. Returns the share of each part.
pub fn pay_restored_parts(
    open_parts: &mut [(String, Amount)],
    mut amount: Amount,
    named_invoices: &[String],
) -> Vec<Amount> {
    let (mut indexes, mut shares) = (Vec::from_iter(0..open_parts.len()), vec![Amount::ZERO; open_parts.len()]);
    let find_position = |index: &usize| named_invoices.iter().position(|named| *named == open_parts[*index].0);
    indexes.sort_by_cached_key(|index| find_position(index).unwrap_or(usize::MAX));
    for index in indexes {
        shares[index] = amount.min(open_parts[index].1).max(Amount::ZERO);
        open_parts[index].1 -= shares[index];
        amount -= shares[index];
    }
    shares
}
