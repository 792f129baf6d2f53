//! What proves that a credit is the payment that an import has deducted from its invoice.

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use crate::import::deductions::Deduction;
use crate::import::notes::Note;
use crate::import::preview::Account;
use crate::report::ReportError;

impl Account<'_> {
    /// Returns whether a credit of `value_date` that has the amount of `deduction` and names only its invoice is proven
    /// to be the deducted one. `unbooked_amount` is the sum of it and the other new credits of that invoice.
    pub fn is_deducted_payment(
        &self,
        deduction: &Deduction,
        value_date: Date,
        unbooked_amount: Amount,
    ) -> Result<bool, ReportError> {
        let (invoice, Some(amount)) = (&deduction.invoice, deduction.amount) else { return Ok(false) };
        // The claim of a typed payment without a value date has the day of typing, which is never before the import.
        if value_date < deduction.date
            && (deduction.precedes_invoice(value_date)
                || self.has_note(&Note::Paid(invoice.number.clone(), amount, value_date))?)
        {
            return Ok(true);
        }
        // If the other credits that name the invoice leave no debt, this one has nothing left to pay but the deduction.
        Ok(Amount::sum_capped([self.sum_named_credits(invoice)?, unbooked_amount]) == invoice.amount + amount)
    }

    /// Returns the number of an invoice of the latest import that had open amounts but no totals.
    pub fn find_last_without_total(&self) -> Option<&String> {
        let invoices = self.notes.invoices.iter().filter(|(_, notes)| notes.total.is_none());
        invoices.max_by_key(|(number, notes)| (notes.import_date, *number)).map(|(number, _)| number)
    }
}
