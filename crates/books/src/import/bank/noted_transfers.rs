//! Ties a transfer to the payments that no comparison with its row would find, for an old or a lost store of transfers.

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use crate::import::notes::Note;
use crate::import::outcome::Submission;
use crate::import::preview::Account;
use crate::numbers::hash_text;
use crate::report::ReportError;

impl Account<'_> {
    /// Notes that the payment with `number`, `amount` and `value_date` records some of the transfer with `id`.
    pub fn plan_transfer_note(
        &mut self,
        id: &str,
        (number, amount, value_date): (&str, Amount, Date),
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        self.plan_note(&Note::Transfer(id.into(), (hash_text(number), amount, value_date)), submissions).map(drop)
    }

    /// Returns the numbers of the payments that are so noted for the transfer with `id`, oldest first.
    pub fn list_noted_payments(&self, id: &str) -> Result<Vec<String>, ReportError> {
        let Some(notes) = self.notes.transfer_payments.get(id) else { return Ok(Vec::new()) };
        let first_date = notes.iter().map(|(.., date)| *date).min().unwrap_or(self.today);
        let mut payments = self.list_recorded_payments(first_date, self.today)?;
        payments.retain(|(payment, date)| notes.contains(&(hash_text(&payment.number), payment.amount, *date)));
        payments.sort_by_key(|(payment, _)| payment.sequence.unwrap_or(u64::MAX));
        Ok(payments.into_iter().map(|(payment, _)| payment.number).collect())
    }

    /// Notes that a payment on another trustline records the transfer with `id`, unless the ledger would refuse that.
    pub fn plan_move_note(&mut self, id: &str, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        let mut planned = Vec::new();
        self.plan_note(&Note::Moved(id.into()), &mut planned)?;
        submissions.extend(planned.into_iter().filter(|submission| submission.document.is_ok()));
        Ok(())
    }

    /// Returns whether that is noted of the transfer with `id`.
    pub fn has_move_note(&self, id: &str) -> bool {
        self.notes.moved_transfers.contains(id)
    }
}
