//! The payments that were typed for invoices which an import had held.
//!
//! An import places a receipt that names no invoice by a guess, may split it, and prints a command for each held invoice. So
//! the invoices of such a payment do not prove that a row which names others is other money.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_books::import::IMPORT_NUMBER_PREFIX;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason};

use super::comparison::{MAX_BANK_DELAY_DAYS, MAX_TYPING_DELAY_DAYS, Payment, count_days};
use super::holds::is_derived_hold;
use super::record::Transfer;
use super::register::Register;

/// The most invoices over which a receipt is assumed to be split.
const MAX_PART_COUNT: usize = 100;
/// The most days between the date that an accounting program gives a receipt and its value date.
const MAX_RECEIPT_DISTANCE_DAYS: i64 = 10;

/// The dates of the held receipts, by their amounts.
type ReceiptDates = HashMap<Amount, Vec<Option<Date>>>;

/// Finds such a payment by the amount of a row.
#[derive(Default)]
pub(super) struct HoldPayments {
    /// Their indexes among the trustline's payments.
    indexes: Vec<usize>,
    /// The first one of each run of one day, by the sum of that run.
    runs: HashMap<Amount, Vec<usize>>,
    receipt_dates: ReceiptDates,
}

fn is_import_hold(hold: &Document) -> bool {
    let is_derived = matches!(hold.body, DocumentBody::Hold { reason: HoldReason::Unreconciled, .. });
    hold.number.starts_with(IMPORT_NUMBER_PREFIX) || (is_derived && !is_derived_hold(&hold.number))
}

/// Returns whether the typed `payment` may record money of `date`.
fn may_record(payment: &Payment, date: Date) -> bool {
    let max_delay_days = if payment.has_value_date { MAX_RECEIPT_DISTANCE_DAYS } else { MAX_TYPING_DELAY_DAYS };
    (-MAX_BANK_DELAY_DAYS..=max_delay_days).contains(&count_days(date, payment.date))
}

impl Payment {
    /// Returns whether it may come from a printed command, which has an invoice and no announcement.
    fn may_end_hold(&self) -> bool {
        !self.invoices.is_empty()
            && self.announcement.is_none()
            && !self.is_from_statement()
            && self.get_deducted_invoice().is_none()
    }
}

impl Register<'_, '_> {
    fn list_imported_hold_invoices(&self) -> Result<HashSet<String>, ReportError> {
        self.account.list_held_invoices(self.list_queued(), is_import_hold)
    }

    fn index_receipt_dates(&self) -> ReceiptDates {
        let mut dates = HashMap::<_, Vec<_>>::new();
        self.account.list_held_receipts().for_each(|(date, amount)| dates.entry(amount).or_default().push(date));
        dates
    }

    /// Returns the one of `payments` whose row may be the money of `typed`, although it has paid other invoices.
    pub fn find_held_row<'a>(
        &self,
        typed: &Payment,
        payments: &'a [Payment],
    ) -> Result<Option<&'a Payment>, ReportError> {
        if !typed.may_end_hold() {
            return Ok(None);
        }
        let receipt_dates = self.index_receipt_dates();
        let has_amount = |row: &&Payment| {
            row.amount == typed.amount
                || (row.amount > typed.amount && is_receipt(&receipt_dates, row.amount, row.date))
        };
        let rows = payments.iter().filter(|row| row.is_from_row() && row.get_deducted_invoice().is_none());
        let Some(row) = rows.filter(|row| may_record(typed, row.date)).find(has_amount) else { return Ok(None) };
        let held_invoices = self.list_imported_hold_invoices()?;
        Ok(typed.invoices.iter().any(|number| held_invoices.contains(number)).then_some(row))
    }
}

fn is_receipt(receipt_dates: &ReceiptDates, amount: Amount, date: Date) -> bool {
    let mut dates = receipt_dates.get(&amount).into_iter().flatten();
    dates.any(|other| other.is_none_or(|other| count_days(date, other).abs() <= MAX_RECEIPT_DISTANCE_DAYS))
}

impl HoldPayments {
    /// Selects them among the `payments` at `indexes`, which record no transfer.
    pub fn load(register: &Register, payments: &[Payment], mut indexes: Vec<usize>) -> Result<Self, ReportError> {
        indexes.retain(|index| payments[*index].may_end_hold());
        if indexes.is_empty() {
            return Ok(Self::default());
        }
        let held_invoices = register.list_imported_hold_invoices()?;
        indexes.retain(|index| payments[*index].invoices.iter().any(|number| held_invoices.contains(number)));
        indexes.sort_by_key(|index| (payments[*index].date, *index));
        let mut runs = HashMap::<_, Vec<_>>::new();
        for day in indexes.chunk_by(|first, second| payments[*first].date == payments[*second].date) {
            for (start, &first_index) in day.iter().enumerate() {
                let mut sum = Amount::ZERO;
                for index in day[start..].iter().take(MAX_PART_COUNT) {
                    sum = Amount::sum_capped([sum, payments[*index].amount]);
                    let run_indexes: &mut Vec<usize> = runs.entry(sum).or_default();
                    let has_day = run_indexes.last().is_some_and(|last| payments[*last].date == payments[*index].date);
                    run_indexes.extend((!has_day).then_some(first_index));
                }
            }
        }
        Ok(Self { indexes, runs, receipt_dates: register.index_receipt_dates() })
    }

    /// Returns the index of one that may record `transfer`, or a part of it.
    pub fn find_payment(&self, transfer: &Transfer, payments: &[Payment]) -> Option<usize> {
        let transaction = Some(transfer.get_transaction()).filter(|_| transfer.is_credit() && !transfer.is_foreign)?;
        let (open_amount, date) = (transfer.get_open_amount(), transaction.value_date);
        let runs = [open_amount, open_amount - transaction.charge].map(|amount| self.runs.get(&amount));
        // An import adds up the receipts that it holds on one invoice.
        let is_held = [transfer.amount, transaction.amount].map(|amount| is_receipt(&self.receipt_dates, amount, date));
        let others = is_held.contains(&true).then_some(&self.indexes);
        runs.into_iter().chain([others]).flatten().flatten().copied().find(|index| may_record(&payments[*index], date))
    }
}
