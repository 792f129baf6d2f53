//! What an import has deducted from an invoice before it posted it. That money must not lower the debt again.

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, EntryRules};

use super::notes::{DoubtfulCredit, InvoiceNotes, Note};
use super::outcome::Submission;
use super::preview::{Account, is_near_date};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// The start of the number under which an [`Account`] shows a deduction as a payment. No log has that payment.
pub const DEDUCTION_NUMBER_PREFIX: &str = "import deduction ";

/// The payments and credits that the amount of an invoice on the trustline is net of.
#[derive(Clone, Debug)]
pub struct Deduction {
    /// The invoice.
    pub invoice: Receivable,
    /// Their sum, less the credit notes that are known to be among them. `None` if the file had no total.
    pub amount: Option<Amount>,
    /// They are prepayments, and no credit notes.
    pub is_prepaid: bool,
    /// The part of `amount` that is known to be payments.
    pub paid_amount: Amount,
    /// The date of the import. Later money is not among them.
    pub date: Date,
}

impl Deduction {
    /// Returns whether it may include a credit note of `amount` and `date`. Every route of a credit note asks this.
    pub(super) fn may_include_credit_note(&self, amount: Amount, date: Option<Date>) -> bool {
        !self.is_prepaid
            && self.amount.is_none_or(|deducted| amount <= deducted)
            && date.is_none_or(|date| date <= self.date)
    }

    /// Returns whether an accounting program may have applied a credit note of `date`, which names no invoice, to its own.
    pub(super) fn is_near_credit_note(&self, date: Date) -> bool {
        is_near_date(self.date, date) || (date <= self.date && !self.precedes_invoice(date))
    }

    /// Returns whether the payments that it is known to include leave room for a credit note of `amount`.
    pub(super) fn has_room_for(&self, amount: Amount) -> bool {
        self.amount.is_none_or(|deducted| amount <= deducted - self.paid_amount)
    }

    /// Returns whether a credit note that has its amount and names its invoice is proven to be the deducted one by its
    /// `date`. The file may be older than its import, so the amount is no proof if a credit note for the rest has it too.
    pub(super) fn is_proven_by(&self, date: Date) -> bool {
        date < self.date && (self.precedes_invoice(date) || self.amount != Some(self.invoice.amount))
    }

    /// Returns whether `date` precedes its invoice, and so every file that has that invoice.
    pub(super) fn precedes_invoice(&self, date: Date) -> bool {
        self.invoice.issue_date.is_some_and(|issue_date| date < issue_date)
    }

    /// Returns the payment that stands for it, if its amount is known.
    pub(super) fn to_payment(&self) -> Option<Receivable> {
        let number = format!("{DEDUCTION_NUMBER_PREFIX}{}", self.invoice.number);
        let payment = Receivable::new(self.invoice.link, DocumentKind::Payment, number, self.amount?, None);
        Some(Receivable { booking_date: Some(self.date), remainder: Amount::ZERO, ..payment })
    }

    pub(super) fn to_document(&self) -> Option<Document> {
        let (Receivable { number, amount, .. }, invoices) = (self.to_payment()?, vec![self.invoice.number.clone()]);
        Some(Document { number, body: DocumentBody::Payment { amount, invoices, announcement: None } })
    }

    /// Returns its description in a message.
    pub fn format_label(&self) -> String {
        let amount = self.amount.map_or("what".into(), |amount| format!("the {amount} that"));
        format!("{amount} was deducted from invoice {:?} before its import, up to {}", self.invoice.number, self.date)
    }
}

impl Account<'_> {
    /// Returns the deduction of the invoice with exactly this `number`, if it may have one.
    pub fn find_deduction(&self, number: &str) -> Result<Option<Deduction>, ReportError> {
        let Some(notes) = self.notes.invoices.get(number) else { return Ok(None) };
        let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { return Ok(None) };
        let amount = notes.total.map(|total| total - invoice.amount - notes.credited_amount);
        let date = notes.import_date;
        let deduction =
            Deduction { invoice, amount, is_prepaid: notes.is_prepaid, paid_amount: notes.paid_amount, date };
        Ok(amount.is_none_or(|amount| amount > Amount::ZERO).then_some(deduction))
    }

    /// Returns the unknown deduction of the invoice with exactly this `number`, if its entry follows `value_date` and may
    /// be one of release 0.3.0 or earlier. Those noted no deduction, and their entries lack the rules of ledger version 4.
    pub fn find_unnoted_deduction(&self, number: &str, value_date: Date) -> Result<Option<Deduction>, ReportError> {
        let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { return Ok(None) };
        let Some((sequence, date)) = invoice.sequence.zip(invoice.booking_date) else { return Ok(None) };
        if value_date >= date || self.notes.invoices.contains_key(number) {
            return Ok(None);
        }
        let entries = self.receivables.ledger.read_entry_ranges(vec![(self.link, sequence..=sequence)])?;
        let deduction = Deduction { invoice, amount: None, is_prepaid: false, paid_amount: Amount::ZERO, date };
        Ok(entries.iter().any(|stored| stored.entry.rules == EntryRules::Version3).then_some(deduction))
    }

    /// Notes that `payment` records `amount` of `value_date`, if it stands for a deduction. No credit note can then be
    /// taken for the same part of it.
    pub fn plan_deduction_claim(
        &mut self,
        payment: &str,
        amount: Amount,
        value_date: Date,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        if let Some(Deduction { invoice, amount: Some(deducted), .. }) =
            self.resolve_deduction(DocumentKind::Payment, payment)?
        {
            self.plan_note(&Note::Paid(invoice.number, amount.min(deducted), value_date), submissions)?;
        }
        Ok(())
    }

    /// Returns the description of a deduction that may include the typed credit note with these fields. A hold of an import
    /// proves nothing, because it may be for other money.
    pub fn find_including_deduction(
        &self,
        number: &str,
        amount: Amount,
        invoice: Option<&str>,
        issue_date: Option<Date>,
    ) -> Result<Option<String>, ReportError> {
        if !self.find_similar_documents(DocumentKind::CreditNote, number)?.is_empty() {
            return Ok(None);
        }
        if let Some(invoice) = self.notes.including_invoices.get(&get_number_key(number)) {
            return Ok(Some(format!("the credit note of that number that was deducted from invoice {invoice:?}")));
        }
        let deductions = match invoice {
            Some(invoice) => Vec::from_iter(self.find_deduction(invoice)?),
            None => self.list_all_deductions()?,
        };
        let is_early = self.list_early_credit_ids().contains(&DoubtfulCredit::hash_number(number));
        // Without a date it is issued today, unless it has exactly the deducted amount, or has preceded its invoice.
        let is_in_doubt = |deduction: &&Deduction| match issue_date {
            None if is_early && invoice.is_some() => true,
            Some(date) => invoice.is_some() || deduction.is_near_credit_note(date),
            None => deduction.amount == Some(amount) && is_near_date(deduction.date, self.today),
        };
        let candidates = deductions.iter().filter(|deduction| deduction.may_include_credit_note(amount, issue_date));
        let deduction = candidates.filter(is_in_doubt).min_by_key(|deduction| deduction.amount != Some(amount));
        Ok(deduction.map(Deduction::format_label))
    }

    /// Returns the deduction for which the document with `kind` and `number` stands.
    pub(super) fn resolve_deduction(&self, kind: DocumentKind, number: &str) -> Result<Option<Deduction>, ReportError> {
        let invoice = number.strip_prefix(DEDUCTION_NUMBER_PREFIX).filter(|_| kind == DocumentKind::Payment);
        Ok(invoice.map(|invoice| self.find_deduction(invoice)).transpose()?.flatten())
    }

    /// Returns the deductions whose amounts are known, oldest first.
    pub fn list_deductions(&self) -> Result<Vec<Deduction>, ReportError> {
        self.select_deductions(|notes| notes.total.is_some())
    }

    /// Returns those, and the deductions of the invoices whose files had no totals.
    pub fn list_all_deductions(&self) -> Result<Vec<Deduction>, ReportError> {
        self.select_deductions(|_| true)
    }

    fn select_deductions(&self, is_selected: fn(&InvoiceNotes) -> bool) -> Result<Vec<Deduction>, ReportError> {
        let mut deductions = Vec::new();
        for (number, _) in self.notes.invoices.iter().filter(|(_, notes)| is_selected(notes)) {
            deductions.extend(self.find_deduction(number)?);
        }
        deductions
            .sort_by(|first, second| (first.date, &first.invoice.number).cmp(&(second.date, &second.invoice.number)));
        Ok(deductions)
    }
}
