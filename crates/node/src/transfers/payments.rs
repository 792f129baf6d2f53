//! The payments of a trustline, and how much of each records a known transfer.

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{MAX_BANK_DELAY_DAYS, MAX_TYPING_DELAY_DAYS, Payment, count_days};
use super::record::{RETURN_NUMBER_PREFIX, Transfer};
use super::register::Register;
use super::typed::PaymentError;

/// What the owner does instead of a decision that would restore debt.
pub(super) const INVOICE_REMEDY: &str = "dismiss it, and issue an invoice if that payment is other money";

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

    /// Fails if the peer may have recorded `debit` as a payment, which has raised its debt already. `remedy` ends the
    /// message. The invoices of that payment prove nothing, because the peer's node may have guessed them.
    pub fn check_peer_payments(&self, debit: &Transfer, remedy: &str) -> Result<(), PaymentError> {
        let (amount, date) = (debit.amount.abs(), debit.get_transaction().value_date);
        let payment = self.account.list_peer_amounts(amount)?.into_iter().find(|(kind, _, other_date)| {
            *kind == DocumentKind::Payment && count_days(date, *other_date).abs() <= MAX_BANK_DELAY_DAYS
        });
        let Some((_, number, date)) = payment else { return Ok(()) };
        Err(PaymentError::Invalid(format!(
            "the other firm's payment {number:?} of {amount} on {date} may record this debit already; {remedy}"
        )))
    }

    /// Returns why `payment` may be a refund for which the peer has restored this firm's debt already. One that names an
    /// invoice or an announcement is other money, unless its row `is_refund`.
    pub fn find_peer_return(&self, payment: &Payment, is_refund: bool) -> Result<Option<String>, ReportError> {
        if !is_refund && (!payment.invoices.is_empty() || payment.announcement.is_some()) {
            return Ok(None);
        }
        let day_count = if payment.has_value_date { MAX_BANK_DELAY_DAYS } else { MAX_TYPING_DELAY_DAYS };
        let mut documents = self.account.list_peer_amounts(payment.amount)?.into_iter();
        let invoice = documents.find(|(kind, number, date)| {
            *kind == DocumentKind::Invoice
                && number.starts_with(RETURN_NUMBER_PREFIX)
                && count_days(*date, payment.date).abs() <= day_count
        });
        Ok(invoice.map(|(_, number, _)| {
            format!(
                "the other firm's invoice {number:?} may record this money already, as a refund; dismiss the transfer if it does"
            )
        }))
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
