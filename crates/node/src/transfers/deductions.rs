//! Compares money with what an import has deducted from an invoice. The account shows that as a payment of the last
//! day on which it can have been made, which no log has.

use jiff::civil::Date;
use sinbrook_books::import::bank::list_clear_number_keys;
use sinbrook_books::import::{Account, DEDUCTION_NUMBER_PREFIX};
use sinbrook_books::numbers::get_number_key;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Similarity::{self, Different, Possible, Same};
use super::comparison::{MAX_BANK_DELAY_DAYS, Payment, count_days, is_similar_amount, share_invoice};
use super::record::Transfer;
use super::register::Register;

impl Payment {
    /// Returns the number of the invoice, if this stands for its deduction.
    pub fn get_deducted_invoice(&self) -> Option<&str> {
        self.number.strip_prefix(DEDUCTION_NUMBER_PREFIX)
    }
}

impl Register<'_, '_> {
    /// Returns the highest similarity to `transfer` that the account allows `payment`, which may stand for a deduction.
    pub fn find_max_similarity(&self, transfer: &Transfer, payment: &Payment) -> Result<Similarity, ReportError> {
        let Some(invoice) = payment.get_deducted_invoice().filter(|_| transfer.is_credit()) else { return Ok(Same) };
        let date = transfer.get_transaction().value_date;
        // An announcement follows the import of its invoices. Only an earlier row may be announced although deducted.
        let is_announced = self.announcements.find_named(transfer).is_some_and(|announcement| {
            announcement.find_equal_amount(transfer).is_some()
                && (date >= announcement.date
                    || share_invoice(&announcement.invoices, &payment.invoices) == Some(false))
        });
        if is_announced {
            return Ok(Different);
        }
        // Nothing proves a row that names only other invoices or none, so its comparison needs no query.
        let is_named = share_invoice(&transfer.invoices, &payment.invoices) == Some(true);
        let deduction = if is_named { self.account.find_deduction(invoice)? } else { None };
        let is_proven = deduction.is_some_and(|deduction| deduction.is_proven_by(DocumentKind::Payment, date));
        Ok(if is_proven { Same } else { Possible })
    }
}

/// Returns whether `transfer` may name a further invoice, also one that was paid before its import and never posted.
fn may_name_other_invoice(transfer: &Transfer) -> bool {
    let [invoice] = &transfer.invoices[..] else { return true };
    let extract_digits = |key: &str| key.chars().filter(char::is_ascii_digit).collect::<String>();
    let own_digits = extract_digits(&get_number_key(invoice));
    let keys = list_clear_number_keys(&transfer.get_transaction().reference);
    keys.iter().any(|key| !own_digits.contains(&extract_digits(key)))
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
        // It may have paid other invoices and the deduction. The export would have an old one that paid the open amount.
        Some(true) if age_days > MAX_BANK_DELAY_DAYS || (age_days >= 0 && may_name_other_invoice(transfer)) => Possible,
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
