//! Compares money with what an import has deducted from an invoice. The account shows that as a payment of the day of
//! the import, which no log has.

use jiff::civil::Date;
use sinbrook_books::import::{Account, DEDUCTION_NUMBER_PREFIX};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;

use super::comparison::Similarity::{self, Different, Possible, Same};
use super::comparison::{MAX_BANK_DELAY_DAYS, Payment, count_days, is_similar_amount, share_invoice};
use super::record::Transfer;

impl Payment {
    /// Returns the number of the invoice, if this stands for its deduction.
    pub fn get_deducted_invoice(&self) -> Option<&str> {
        self.number.strip_prefix(DEDUCTION_NUMBER_PREFIX)
    }
}

/// Compares the credit `transfer` with the part of `deduction` that records no other transfer.
pub(super) fn compare_with_deduction(transfer: &Transfer, deduction: &Payment) -> Similarity {
    let (amount, is_equal) = (transfer.get_open_amount(), transfer.has_open_amount(deduction.amount));
    let age_days = count_days(transfer.get_transaction().value_date, deduction.date);
    let is_similar = is_equal || is_similar_amount(amount, deduction.amount);
    match share_invoice(&transfer.invoices, &deduction.invoices) {
        // A cheque is entered some days before the bank credits it.
        _ if age_days < -MAX_BANK_DELAY_DAYS => Different,
        // A later one may be the next instalment, which the export did not have yet.
        Some(true) if is_equal && age_days > MAX_BANK_DELAY_DAYS && transfer.invoices.len() == 1 => Same,
        Some(true) if is_similar || transfer.is_foreign || (amount < deduction.amount && age_days >= 0) => Possible,
        // It may have paid the other invoices and the deduction.
        Some(true) if transfer.invoices.len() > 1 && age_days >= 0 => Possible,
        None if is_equal => Possible,
        _ => Different,
    }
}

/// Returns whether `deduction` may include the money of `typed`. An announced payment was sent after the import.
pub(super) fn may_be_deducted(typed: &Payment, deduction: &Payment) -> bool {
    let age_days = count_days(typed.date, deduction.date);
    let is_near = !typed.has_value_date || age_days >= -MAX_BANK_DELAY_DAYS;
    let is_earlier_part = typed.has_value_date && age_days >= 0 && typed.amount < deduction.amount;
    match share_invoice(&typed.invoices, &deduction.invoices) {
        _ if typed.announcement.is_some() => false,
        Some(true) => is_earlier_part || (is_near && is_similar_amount(typed.amount, deduction.amount)),
        Some(false) => false,
        None => is_near && typed.amount == deduction.amount,
    }
}

/// Returns why `amount` of `date` may be deducted from one of `invoices`, whose file had open amounts but no totals.
pub(super) fn find_unknown_deduction(
    account: &Account,
    invoices: &[String],
    amount: Amount,
    date: Date,
) -> Result<Option<String>, ReportError> {
    let mut deductions = Vec::new();
    for number in invoices {
        deductions.extend(account.find_deduction(number)?.filter(|deduction| deduction.amount.is_none()));
    }
    let posted_amount = Amount::sum_capped(deductions.iter().map(|deduction| deduction.invoice.amount));
    let remainder = Amount::sum_capped(deductions.iter().map(|deduction| deduction.invoice.remainder));
    let min_age_days = match () {
        // An older one may be the first half.
        () if amount == posted_amount => MAX_BANK_DELAY_DAYS + 1,
        // The payer knew of a set-off or a credit that followed the import.
        () if amount == remainder => return Ok(None),
        () => 0,
    };
    let deduction = deductions.into_iter().find(|deduction| count_days(date, deduction.date) >= min_age_days);
    Ok(deduction.map(|deduction| format!("it may be part of {}", deduction.format_label())))
}
