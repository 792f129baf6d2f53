//! Completes an import that precedes the catch-up of its trustline.
//!
//! An old disk may lack invoices, which such an import takes for new ones. It notes what its files say about those, and
//! the first review after the catch-up holds the differences.

use sinbrook_protocol::Amount;

use super::notes::{Note, SkipCause, SkippedInvoice, StaleImport};
use super::outcome::Submission;
use super::preview::Account;
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// As many as fit into a note.
const MAX_HASHES_PER_NOTE: usize = 11;

impl Account<'_> {
    /// Notes an import that has seen `entry_count` saved entries, and whose `content` tells it from others. If it is
    /// complete, `listed_hashes` are those of the numbers of its new invoices.
    pub(super) fn plan_stale_import(
        &mut self,
        entry_count: u64,
        content: &str,
        listed_hashes: Option<&[String]>,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let id = hash_text(&format!("{entry_count} {} {content}", self.today));
        let texts = match listed_hashes {
            None => vec![None],
            Some([]) => vec![Some(String::new())],
            Some(hashes) => hashes.chunks(MAX_HASHES_PER_NOTE).map(|chunk| Some(chunk.join(" "))).collect(),
        };
        for text in texts {
            self.plan_note(&Note::Stale(id.clone(), entry_count, text), submissions)?;
        }
        Ok(())
    }

    /// Plans deferred holds on the invoices that such imports could not see. The trustline must have caught up.
    pub(super) fn compare_stale_imports(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        let imports = self.notes.stale_imports.clone();
        let invoices = if imports.is_empty() { Vec::new() } else { self.list_open_invoices()? };
        for (id, import) in imports {
            let unseen_sequences = import.entry_count + 1..import.sequence.unwrap_or(u64::MAX);
            for invoice in invoices
                .iter()
                .filter(|invoice| invoice.sequence.is_some_and(|sequence| unseen_sequences.contains(&sequence)))
            {
                let Some(open_amount) = self.find_shown_amount(&import, invoice) else { continue };
                let amount = (invoice.amount - open_amount - self.sum_named_credits(invoice)?).min(invoice.remainder);
                if amount > self.find_deferred_amount(&invoice.number)? {
                    self.plan_deferred_hold(&invoice.number, amount, submissions)?;
                }
            }
            self.plan_note(&Note::Compared(id), submissions)?;
        }
        Ok(())
    }

    /// Returns the least that the files have shown as open of `invoice`, if they may have reduced it.
    fn find_shown_amount(&self, import: &StaleImport, invoice: &Receivable) -> Option<Amount> {
        let (hash, year) = (SkippedInvoice::hash_number(&invoice.number), SkippedInvoice::get_year(invoice.issue_date));
        let is_same_year = |other: Option<u8>| other.zip(year).is_none_or(|(other, year)| other == year);
        let mut skipped = self.notes.skipped_invoices.get(&hash).into_iter().flatten();
        let is_closed = skipped.any(|other| other.cause != SkipCause::Receipt && is_same_year(other.year));
        // The files know restored debt by the numbers of the original invoices.
        let is_unlisted = import.listed_hashes.as_ref().is_some_and(|hashes| !hashes.contains(&hash))
            && !self.notes.restored_parts.contains_key(&invoice.number);
        if is_closed || is_unlisted {
            return Some(Amount::ZERO);
        }
        let notes = self.notes.open_amounts.get(&hash).into_iter().flatten().filter(|note| is_same_year(note.year));
        notes.map(|note| note.get_owed_amount(invoice.amount)).min()
    }
}
