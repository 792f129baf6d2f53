//! Compares money with what an import has deducted from an invoice. The account shows that as a payment of the day of
//! the import, which no log has.
//!
//! An export may be older than its import, and its program may lag behind the bank. So neither an equal amount nor an
//! early date proves anything. Money is skipped or booked only on the proofs below, and is otherwise asked about.

use std::collections::HashMap;

use jiff::civil::Date;
use sinbrook_books::import::{DEDUCTION_NUMBER_PREFIX, Deduction};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;

use super::announcements::Announcement;
use super::comparison::Similarity::{self, Different, Possible, Same};
use super::comparison::{
    MAX_BANK_DELAY_DAYS, MAX_TYPING_DELAY_DAYS, Payment, count_days, is_similar_amount, share_invoice,
};
use super::record::Transfer;
use super::register::Register;

/// What a row or a typed payment says about its money.
struct Money<'a> {
    /// `None` in another currency.
    amount: Option<Amount>,
    value_date: Option<Date>,
    invoices: &'a [String],
    /// The announcement that it confirms.
    announcement: Option<&'a Announcement>,
}

/// The sum of the undecided credits of a file that name only one invoice, by its number.
pub(super) type RowSums = HashMap<String, Amount>;

pub(super) fn sum_rows<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> RowSums {
    let mut sums = RowSums::new();
    for transfer in transfers.filter(|transfer| transfer.is_credit() && transfer.is_from_peer && !transfer.is_foreign) {
        if let ([invoice], None) = (&transfer.invoices[..], &transfer.get_transaction().ambiguity) {
            let sum = sums.entry(invoice.clone()).or_default();
            *sum = Amount::sum_capped([*sum, transfer.get_open_amount()]);
        }
    }
    sums
}

impl Payment {
    /// Returns the number of the invoice, if this stands for its deduction.
    pub fn get_deducted_invoice(&self) -> Option<&str> {
        self.number.strip_prefix(DEDUCTION_NUMBER_PREFIX)
    }
}

impl Money<'_> {
    /// Returns whether its announcement proves that it was sent after the invoice of `deduction` was saved. Money is sent
    /// after its announcement, unless that was late. Without a value date, that is possible in the days after the import if
    /// it `may_be_part` of the deduction.
    fn is_announced_after(&self, deduction: &Deduction, may_be_part: bool) -> bool {
        self.announcement.zip(deduction.invoice.sequence).is_some_and(|(announcement, sequence)| {
            announcement.sequence > sequence
                && match self.value_date {
                    Some(date) => date >= announcement.date,
                    None => !may_be_part || count_days(deduction.date, announcement.date) > MAX_BANK_DELAY_DAYS,
                }
        })
    }
}

impl Register<'_, '_> {
    fn describe_transfer<'a>(&'a self, transfer: &'a Transfer) -> Money<'a> {
        let announcement = self.announcements.find_named(transfer);
        let announcement = announcement.filter(|announcement| announcement.is_confirmed_by(transfer));
        let announced = announcement.filter(|announcement| announcement.names_invoices && transfer.invoices.is_empty());
        Money {
            amount: (!transfer.is_foreign).then(|| transfer.get_open_amount()),
            value_date: Some(transfer.get_transaction().value_date),
            invoices: announced.map_or(&transfer.invoices, |announcement| &announcement.invoices),
            announcement,
        }
    }

    fn describe_payment<'a>(&'a self, payment: &'a Payment) -> Money<'a> {
        Money {
            amount: Some(payment.amount),
            value_date: payment.has_value_date.then_some(payment.date),
            invoices: &payment.invoices,
            announcement: payment.announcement.as_ref().and_then(|number| self.announcements.by_number.get(number)),
        }
    }

    /// Returns whether nothing proves `money` to be other money than `deduction`.
    fn may_be_deducted(&self, money: &Money, deduction: &Payment) -> Result<bool, ReportError> {
        let shares_invoice = share_invoice(money.invoices, &deduction.invoices);
        let Some(invoice) = deduction.get_deducted_invoice().filter(|_| shares_invoice != Some(false)) else {
            return Ok(false);
        };
        let is_similar = money.amount.is_none_or(|amount| is_similar_amount(amount, deduction.amount));
        let may_be_part = is_similar || money.amount < Some(deduction.amount);
        let get_open_amount = || self.sum_invoices(money.invoices).map(|sums| sums.open_amount);
        let is_in_doubt = match money.value_date.map(|date| count_days(deduction.date, date)) {
            // Rows record all of the deduction, so a typed payment can only repeat one of them.
            Some(..=MAX_BANK_DELAY_DAYS) | None if deduction.claimed_amount >= deduction.amount => is_similar,
            // A larger amount may also have paid invoices that were never posted, whatever its text names.
            Some(..=0) => true,
            // A cheque is entered some days before the bank credits it, and a file may have only booking dates.
            Some(1..=MAX_BANK_DELAY_DAYS) => may_be_part || money.amount != Some(get_open_amount()?),
            Some(_) => false,
            None if money.announcement.is_some() => true,
            None if shares_invoice.is_none() => is_similar,
            None => may_be_part || money.amount > Some(get_open_amount()?),
        };
        if !is_in_doubt || money.announcement.is_none() {
            return Ok(is_in_doubt);
        }
        Ok(self.account.find_deduction(invoice)?.is_none_or(|found| !money.is_announced_after(&found, may_be_part)))
    }

    /// Compares `transfer` with the part of `deduction` that records no other transfer.
    pub fn compare_with_deduction(
        &self,
        transfer: &Transfer,
        deduction: &Payment,
        row_sums: &RowSums,
    ) -> Result<Similarity, ReportError> {
        let unclaimed = Payment { claimed_amount: Amount::ZERO, ..deduction.clone() };
        if !transfer.is_credit() || !self.may_be_deducted(&self.describe_transfer(transfer), &unclaimed)? {
            return Ok(Different);
        }
        if transfer.invoices != deduction.invoices
            || !transfer.has_open_amount(deduction.amount)
            || deduction.claimed_amount > Amount::ZERO
        {
            return Ok(Possible);
        }
        let Some(deduction) = self.account.find_deduction(&deduction.invoices[0])? else { return Ok(Possible) };
        let row_sum = row_sums.get(&deduction.invoice.number).copied().unwrap_or_default();
        let is_proven = self.account.is_deducted_payment(&deduction, transfer.get_transaction().value_date, row_sum)?;
        Ok(if is_proven { Same } else { Possible })
    }

    /// Returns the deduction among `payments` that may include the money of `typed`.
    pub fn find_including_deduction<'a>(
        &self,
        typed: &Payment,
        payments: &'a [Payment],
    ) -> Result<Option<&'a Payment>, ReportError> {
        let (money, mut deductions) = (self.describe_payment(typed), Vec::new());
        // What exceeds its own invoices may have paid any other.
        let excess = typed.amount - self.sum_invoices(&typed.invoices)?.total;
        let unnamed = Money { amount: Some(excess), invoices: &[], ..money };
        for payment in payments.iter().filter(|payment| payment.get_deducted_invoice().is_some()) {
            let is_in_doubt = self.may_be_deducted(&money, payment)?
                || (excess > Amount::ZERO && self.may_be_deducted(&unnamed, payment)?);
            deductions.extend(is_in_doubt.then_some(payment));
        }
        Ok(deductions.into_iter().min_by_key(|deduction| (deduction.amount - typed.amount).abs()))
    }

    /// Returns why `payment` may be deducted from an invoice whose file had open amounts but no totals, or whose
    /// import noted nothing.
    pub fn find_unknown_deduction(&self, payment: &Payment) -> Result<Option<String>, ReportError> {
        let (money, mut deductions) = (self.describe_payment(payment), Vec::new());
        // A payment that names none may have paid any, so the latest import decides.
        let is_unnamed = payment.invoices.is_empty() && (payment.has_value_date || money.announcement.is_some());
        for number in
            payment.invoices.iter().chain(is_unnamed.then(|| self.account.find_last_without_total()).flatten())
        {
            deductions.extend(self.account.find_deduction(number)?.filter(|deduction| deduction.amount.is_none()));
        }
        for number in payment.invoices.iter().filter(|_| payment.has_value_date) {
            deductions.extend(self.account.find_unnoted_deduction(number, payment.date)?);
        }
        let posted_amount = Amount::sum_capped(deductions.iter().map(|deduction| deduction.invoice.amount));
        let remainder = Amount::sum_capped(deductions.iter().map(|deduction| deduction.invoice.remainder));
        // The payer knew of a set-off that followed the import, unless the money is older than that. A credit proves
        // nothing, because an instalment may equal what another one has left.
        if payment.amount == remainder && remainder != posted_amount {
            let credits = deductions.iter().map(|deduction| self.account.sum_named_credits(&deduction.invoice));
            if deductions.iter().all(|deduction| deduction.date <= payment.date)
                && Amount::sum_capped(credits.collect::<Result<Vec<_>, _>>()?) == Amount::ZERO
            {
                return Ok(None);
            }
        }
        // Any amount may be the deduction. A payment without a value date has arrived on the day of typing or earlier.
        let may_be_typed_late =
            !payment.has_value_date && (money.announcement.is_some() || payment.amount != remainder);
        let day_count = if may_be_typed_late { MAX_TYPING_DELAY_DAYS } else { MAX_BANK_DELAY_DAYS };
        let may_precede_import = |deduction: &Deduction| count_days(deduction.date, payment.date) <= day_count;
        deductions.retain(|deduction| !money.is_announced_after(deduction, true));
        let deduction = deductions.into_iter().find(may_precede_import);
        Ok(deduction.map(|deduction| format!("it may be part of {}", deduction.format_label())))
    }
}
