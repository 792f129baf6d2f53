//! Finds the payments on a trustline that record the receipts of an accounting program. Each records only its own.

use std::collections::{BTreeMap, HashMap};

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::preview::{Account, is_near_date};
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// Precedes the number of the transaction in the number of a receipt, if its file has both.
pub(super) const TRANSACTION_SEPARATOR: char = '\u{1f}';
/// The most days by which an accounting program dates a receipt after the payment that records it on the node.
const MAX_RECEIPT_DELAY_DAYS: i32 = 10;
/// The most parts into which one side may have split an amount.
const MAX_PART_COUNT: usize = 100;

/// The date and the amount of a receipt or a payment.
pub(super) type DatedAmount = (Option<Date>, Amount);

/// Returns whether a payment of `payment_date` may record a receipt of `receipt_date`.
pub(super) fn may_record(payment_date: Date, receipt_date: Option<Date>, today: Date) -> bool {
    is_near_date(payment_date, receipt_date.unwrap_or(today))
        && receipt_date.is_none_or(|date| (date - payment_date).get_days() <= MAX_RECEIPT_DELAY_DAYS)
}

impl Account<'_> {
    /// Returns the `payments` that record each of `receipts`. Those that a note gives to a receipt are left out.
    pub(super) fn match_receipts(
        &self,
        receipts: &[DatedAmount],
        mut payments: Vec<(Receivable, Date)>,
    ) -> Vec<Vec<Receivable>> {
        payments.retain(|(payment, _)| !self.notes.claimed_payments.contains(&hash_text(&payment.number)));
        payments.sort_by_key(|(_, date)| *date);
        let dated_amounts: Vec<_> = payments.iter().map(|(payment, date)| (Some(*date), payment.amount)).collect();
        let is_near = |receipt: usize, payment: usize| may_record(payments[payment].1, receipts[receipt].0, self.today);
        let is_same_day = |receipt: usize, payment: usize| receipts[receipt].0 == dated_amounts[payment].0;
        let (mut matches, mut is_used) = (vec![Vec::new(); receipts.len()], vec![false; payments.len()]);
        let mut open_receipts = Vec::from_iter(0..receipts.len());
        open_receipts.sort_by_key(|index| receipts[*index].0);
        let mut open_payments = Vec::from_iter(0..payments.len());
        for (part_count, is_match) in [
            (1, &is_same_day as &dyn Fn(usize, usize) -> bool),
            (MAX_PART_COUNT, &is_same_day),
            (1, &is_near),
            (MAX_PART_COUNT, &is_near),
        ] {
            let sums = find_sums((receipts, &open_receipts), (&dated_amounts, &open_payments), part_count, is_match);
            for (parts, payment) in sums {
                parts.into_iter().for_each(|receipt| matches[receipt].push(payment));
                is_used[payment] = true;
            }
            open_receipts.retain(|index| matches[*index].is_empty());
            open_payments.retain(|index| !is_used[*index]);
        }
        let is_part = |payment, receipt| is_near(receipt, payment);
        for (parts, receipt) in
            find_sums((&dated_amounts, &open_payments), (receipts, &open_receipts), MAX_PART_COUNT, &is_part)
        {
            matches[receipt] = parts;
        }
        matches
            .into_iter()
            .map(|indexes| indexes.into_iter().map(|index| payments[index].0.clone()).collect())
            .collect()
    }

    /// Returns the payments that may record one of `receipts`. With `includes_deductions`, so may what a later import
    /// has deducted from an invoice.
    pub(super) fn list_receipt_payments(
        &self,
        receipts: &[DatedAmount],
        includes_deductions: bool,
    ) -> Result<Vec<(Receivable, Date)>, ReportError> {
        let list_payments = if includes_deductions { Self::list_payments } else { Self::list_recorded_payments };
        let first_date = receipts.iter().map(|(date, _)| date.unwrap_or(self.today)).min();
        first_date.map_or(Ok(Vec::new()), |date| list_payments(self, date, self.today))
    }
}

/// Returns the runs of up to `max_count` consecutive `parts` of one date that add up to one of `totals`, each with that
/// total. Both arguments are a list and the indexes of its unused elements, in the order of their dates.
fn find_sums(
    (parts, part_indexes): (&[DatedAmount], &[usize]),
    (totals, total_indexes): (&[DatedAmount], &[usize]),
    max_count: usize,
    is_match: &dyn Fn(usize, usize) -> bool,
) -> Vec<(Vec<usize>, usize)> {
    let mut totals_by_amount = HashMap::<_, BTreeMap<_, Vec<_>>>::new();
    for &index in total_indexes.iter().rev() {
        let (date, amount) = totals[index];
        totals_by_amount.entry(amount).or_default().entry(date).or_default().push(index);
    }
    let mut sums = Vec::new();
    for mut rest in part_indexes.chunk_by(|first, second| parts[*first].0 == parts[*second].0) {
        while let Some(&first) = rest.first() {
            let mut sum = Amount::ZERO;
            let found = rest.iter().take(max_count).zip(1..).find_map(|(index, count)| {
                sum = Amount::sum_capped([sum, parts[*index].1]);
                let mut days = totals_by_amount.get_mut(&sum)?.values_mut();
                Some((count, days.find_map(|indexes| indexes.pop_if(|total| is_match(first, *total)))?))
            });
            sums.extend(found.map(|(count, total)| (rest[..count].to_vec(), total)));
            rest = &rest[found.map_or(1, |(count, _)| count)..];
        }
    }
    sums
}
