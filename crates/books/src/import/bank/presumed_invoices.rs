//! The invoices that a payment pays only because its credit has held them. Its entry lists them after the named ones,
//! and a note marks them, because they are no evidence of which money it is.

use sinbrook_protocol::ledger::{Document, DocumentBody};

use crate::import::notes::{Note, find_note_text};
use crate::import::outcome::Submission;
use crate::import::preview::Account;
use crate::numbers::hash_text;
use crate::report::ReportError;

fn hash_payment(number: &str, invoices: &[String]) -> String {
    hash_text(&format!("{number}\n{}", invoices.join("\n")))
}

/// Returns whether `document` is such a note. It must precede its payment, so that no log has the payment alone.
pub fn is_presumed_invoices_note(document: &Document) -> bool {
    matches!(find_note_text(document).and_then(|text| serde_json::from_str(text).ok()), Some(Note::Presumed(..)))
}

impl Account<'_> {
    /// Notes that the invoices of `payment` after the first `named_count` are presumed, if it has any.
    pub fn plan_presumed_invoices(
        &mut self,
        payment: &Document,
        named_count: usize,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let invoices = payment.get_named_invoices();
        if named_count < invoices.len() {
            self.plan_note(&Note::Presumed(hash_payment(&payment.number, invoices), named_count), submissions)?;
        }
        Ok(())
    }

    pub(in crate::import) fn remove_presumed_invoices(&self, mut document: Document) -> Document {
        if let DocumentBody::Payment { invoices, .. }
        | DocumentBody::DatedPayment { invoices, .. }
        | DocumentBody::Transfer { invoices, .. } = &mut document.body
            && !self.notes.named_invoice_counts.is_empty()
            && let Some(&named_count) = self.notes.named_invoice_counts.get(&hash_payment(&document.number, invoices))
        {
            invoices.truncate(named_count);
        }
        document
    }
}
