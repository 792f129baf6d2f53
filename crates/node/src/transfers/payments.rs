//! The payments of a trustline, and how much of each records a known transfer.

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{MAX_TYPING_DELAY_DAYS, Payment};
use super::record::Transfer;
use super::register::Register;

impl Register<'_, '_> {
    /// Returns the transfers that the payment with `number` records, in full or in part. Each must have been written.
    pub fn list_claimants(&self, number: &str) -> Result<Vec<Transfer>, ReportError> {
        let mut claimants = Vec::new();
        for stored in self.planner.store.list_by_document(self.account.id, number)? {
            let transfer = if self.has_transfer(&stored.id) { self.read_transfer(&stored.id)? } else { Some(stored) };
            claimants.extend(transfer.filter(|transfer| transfer.list_payments().any(|(other, _)| other == number)));
        }
        Ok(claimants)
    }

    /// Returns the part of the payment with `number` that records no transfer, if the account has that payment.
    pub fn find_unclaimed_amount(&self, number: &str) -> Result<Option<Amount>, ReportError> {
        let Some(document) = self.account.find_document(DocumentKind::Payment, number)? else { return Ok(None) };
        let amount = document.get_amount().unwrap_or_default() - sum_claims(&self.list_claimants(number)?, number);
        Ok(Some(amount.max(Amount::ZERO)))
    }

    /// Returns the payments that may record money of `first_date` or later, each less the transfers that it records.
    pub fn list_unclaimed_payments(&mut self, first_date: Date) -> Result<Vec<Payment>, ReportError> {
        Ok(self.list_payments(first_date)?.iter().filter_map(Payment::to_unclaimed).collect())
    }

    /// Returns the payments that may record money of `first_date` or later. Each also has the invoices that its
    /// transfers name.
    pub fn list_payments(&mut self, first_date: Date) -> Result<Vec<Payment>, ReportError> {
        self.write_transfers(|transfer| transfer.document.is_some() || !transfer.parts.is_empty())?;
        let recorded = self.account.list_payments(first_date, self.planner.firm.view.today)?;
        let documents = self.account.read_documents(recorded.iter().map(|(saved, _)| saved))?;
        let known = recorded
            .iter()
            .filter_map(|(saved, date)| Some(Payment::from_document(documents.get(&saved.number)?, *date)));
        let mut payments: Vec<_> = known.chain(self.list_missing_payments(first_date)?).collect();
        for payment in &mut payments {
            let claimants = self.list_claimants(&payment.number)?;
            payment.claimed_amount = sum_claims(&claimants, &payment.number);
            for number in claimants.into_iter().flat_map(|transfer| transfer.invoices) {
                if !payment.invoices.contains(&number) {
                    payment.invoices.push(number);
                }
            }
        }
        Ok(payments)
    }

    /// Returns the payments that this node has issued and that the account lacks, but may get with the catch-up.
    fn list_missing_payments(&self, first_date: Date) -> Result<Vec<Payment>, ReportError> {
        if self.has_caught_up() {
            return Ok(Vec::new());
        }
        let (store, first_date) = (self.planner.store, first_date.saturating_sub(MAX_TYPING_DELAY_DAYS.days()));
        let mut issued = store.list_typed_payments(self.account.id, first_date)?;
        for transfer in store.list_period(self.account.id, first_date..=Date::MAX, Date::MAX)? {
            if transfer.is_credit() && transfer.document == Some(transfer.format_number()) {
                issued.push(Payment::from_transfer(&transfer, transfer.get_open_amount(), &transfer.invoices));
            }
        }
        let mut missing = Vec::new();
        for payment in issued {
            if self.account.find_document(DocumentKind::Payment, &payment.number)?.is_none() {
                missing.push(Payment { is_missing: true, ..payment });
            }
        }
        missing.sort_by(|first, second| first.number.cmp(&second.number));
        missing.dedup_by(|first, second| first.number == second.number);
        Ok(missing)
    }
}

fn sum_claims(claimants: &[Transfer], number: &str) -> Amount {
    let claims = claimants.iter().flat_map(Transfer::list_payments).filter(|(other, _)| *other == number);
    Amount::sum_capped(claims.map(|(_, amount)| amount))
}
