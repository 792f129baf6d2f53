//! Assigns the payments of a trustline to the receipts of an accounting program.
//!
//! All receipts that an import has listed take part, whichever file had them. So a payment records no second receipt,
//! even before a note has given it to the first one.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::deductions::DEDUCTION_NUMBER_PREFIX;
use super::preview::{Account, MAX_RECORDING_DELAY_DAYS, is_near_date};
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// Precedes the number of the transaction in the number of a receipt, if its file has both.
pub(super) const TRANSACTION_SEPARATOR: char = '\u{1f}';
/// The most days between the date that an accounting program gives a receipt and the value date of its payment.
const MAX_RECEIPT_DISTANCE_DAYS: i32 = 10;
/// The most days between two receipts that one payment may record.
pub(super) const MAX_RIVAL_DISTANCE_DAYS: i32 = 2 * MAX_RECORDING_DELAY_DAYS;
/// The most parts into which one side may have split an amount.
pub(super) const MAX_PART_COUNT: usize = 100;

/// The date and the amount of a receipt.
pub(super) type DatedAmount = (Option<Date>, Amount);
/// The payments that record receipts or parts of them, by the id of the receipt or the part.
pub(super) type ReceiptMatches = BTreeMap<String, Vec<Receivable>>;

/// The result of [`Account::assign_payments`].
#[derive(Default)]
pub(super) struct Assignment {
    /// It also has the receipts of earlier imports, unless a note has their payments.
    pub matches: ReceiptMatches,
    /// For each other requested receipt, a free payment of its amount whose date is too far away to prove anything.
    pub candidates: BTreeMap<String, (Receivable, Date)>,
}

/// Returns whether a payment with the value date `payment_date` may record a receipt of `receipt_date`.
pub(super) fn may_record(payment_date: Date, receipt_date: Option<Date>, today: Date) -> bool {
    match receipt_date {
        Some(date) => (date - payment_date).get_days().abs() <= MAX_RECEIPT_DISTANCE_DAYS,
        None => is_near_date(payment_date, today),
    }
}

/// The same for a `payment` that may lack a value date. It may then have been booked weeks after the money, on `date`.
pub(super) fn may_record_receipt(payment: &Receivable, date: Date, receipt_date: Option<Date>, today: Date) -> bool {
    let is_booked_later = |receipt_date| receipt_date <= date && is_near_date(date, receipt_date);
    match receipt_date {
        // An import that precedes a receipt has not deducted it.
        Some(receipt_date) if payment.number.starts_with(DEDUCTION_NUMBER_PREFIX) => is_booked_later(receipt_date),
        Some(receipt_date) if payment.issue_date.is_none() && is_booked_later(receipt_date) => true,
        _ => may_record(date, receipt_date, today),
    }
}

impl Account<'_> {
    /// Returns the receipts for which debt is held, and whose payments no note has, by their ids.
    pub(super) fn list_unrecorded_receipts(&self) -> BTreeMap<String, DatedAmount> {
        let parts = self.notes.doubtful_credits.values().filter(|part| part.amount > Amount::ZERO);
        (parts.filter_map(|part| part.find_receipt_id().zip(part.receipt)))
            .filter(|(id, _)| !self.notes.recorded_receipts.contains(*id))
            .map(|(id, (date, amount))| (id.into(), (Some(date), amount)))
            .collect()
    }

    /// Returns the payments that record those receipts, and the dated ones that record another noted receipt. A payment
    /// without a date may be one that an import has asked for.
    pub(super) fn match_noted_receipts(&self) -> Result<ReceiptMatches, ReportError> {
        let held = self.list_unrecorded_receipts();
        let mut matches = self.assign_payments(held.clone().into_iter().collect(), true)?.matches;
        matches.retain(|id, payments| {
            held.contains_key(id) || payments.iter().all(|payment| payment.issue_date.is_some())
        });
        Ok(matches)
    }

    /// Gives each free payment to one of `requested` or of the noted receipts, the nearest dates first. Of equally near
    /// ones, the one that a file has listed first wins. With `includes_deductions`, what a later import has deducted from an
    /// invoice counts as a payment.
    pub(super) fn assign_payments(
        &self,
        requested: Vec<(String, DatedAmount)>,
        includes_deductions: bool,
    ) -> Result<Assignment, ReportError> {
        let get_date = |date: Option<Date>| date.unwrap_or(self.today);
        let Some(first_date) = requested.iter().map(|(_, (date, _))| get_date(*date)).min() else {
            return Ok(Assignment::default());
        };
        let requested_ids: HashSet<_> = requested.iter().map(|(id, _)| id.clone()).collect();
        let first_rival_date = first_date.saturating_sub(MAX_RIVAL_DISTANCE_DAYS.days());
        let rivals = self.notes.listed_receipts.iter().filter(|(id, date, _)| {
            *date >= first_rival_date && !requested_ids.contains(id) && !self.notes.recorded_receipts.contains(id)
        });
        let mut receipts: Vec<_> = rivals.map(|(id, date, amount)| (id.clone(), (Some(*date), *amount))).collect();
        receipts.extend(requested);
        // The order must not depend on which are requested, or the release of one would reopen another.
        let ranks: HashMap<_, usize> = self.notes.listed_receipts.iter().map(|(id, ..)| id).zip(0..).collect();
        receipts.sort_by_key(|(id, _)| ranks.get(id).copied().unwrap_or(usize::MAX));
        let dated_amounts: Vec<_> = receipts.iter().map(|(_, dated_amount)| *dated_amount).collect();
        let mut payments = self.list_receipt_payments(&dated_amounts, includes_deductions)?;
        payments.retain(|(payment, _)| !self.notes.claimed_payments.contains(&hash_text(&payment.number)));
        let return_dates = self.list_return_dates(&payments)?;
        // A receipt that follows the return of a payment replaces it.
        let is_live = |receipt: usize, payment: usize| {
            let date = get_date(dated_amounts[receipt].0);
            return_dates[payment].is_none_or(|return_date| date < return_date || date <= payments[payment].1)
        };
        let is_match = |receipt: usize, index: usize| {
            let (payment, date) = &payments[index];
            is_live(receipt, index) && may_record_receipt(payment, *date, dated_amounts[receipt].0, self.today)
        };
        let mut open_receipts = OpenItems::new(dated_amounts.iter().map(|(date, amount)| (get_date(*date), *amount)));
        let mut open_payments = OpenItems::new(payments.iter().map(|(payment, date)| (*date, payment.amount)));
        let mut assignment = Assignment::default();
        let mut add_match = |receipt: usize, payment: usize| {
            assignment.matches.entry(receipts[receipt].0.clone()).or_default().push(payments[payment].0.clone());
        };
        // The receipt of a partly refunded credit has the amount before that refund, or else that of its payment.
        let get_refund = |index: usize| self.notes.refunded_amounts.get(&hash_text(&payments[index].0.number)).copied();
        for sign in [1, -1] {
            let has_refund = open_payments.add_amounts(|index| get_refund(index).map(|refund| Amount(sign * refund.0)));
            if sign < 0 && !has_refund {
                break;
            }
            for distance in 0..=MAX_RECORDING_DELAY_DAYS {
                for max_count in [1, MAX_PART_COUNT] {
                    for (parts, payment) in open_receipts.take_sums(&mut open_payments, distance, max_count, &is_match)
                    {
                        parts.into_iter().for_each(|receipt| add_match(receipt, payment));
                    }
                }
                let is_part = |payment, receipt| is_match(receipt, payment);
                for (parts, receipt) in open_payments.take_sums(&mut open_receipts, distance, MAX_PART_COUNT, &is_part)
                {
                    parts.into_iter().for_each(|payment| add_match(receipt, payment));
                }
            }
        }
        let is_candidate =
            |receipt: usize, payment| requested_ids.contains(&receipts[receipt].0) && is_live(receipt, payment);
        for distance in (0..=MAX_RECORDING_DELAY_DAYS).filter(|_| !includes_deductions) {
            for (parts, payment) in open_receipts.take_sums(&mut open_payments, distance, 1, &is_candidate) {
                assignment.candidates.insert(receipts[parts[0]].0.clone(), payments[payment].clone());
            }
        }
        Ok(assignment)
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

    /// Returns for each of `payments` the date of the first return that may have undone it, apart from charges. The log shows only
    /// the amount of a return, and the invoices whose debt it restores.
    fn list_return_dates(&self, payments: &[(Receivable, Date)]) -> Result<Vec<Option<Date>>, ReportError> {
        let Some(first_date) = payments.iter().map(|(payment, _)| payment.booking_date.unwrap_or(self.today)).min()
        else {
            return Ok(Vec::new());
        };
        let mut returns = self.receivables.list_returns(self.link, first_date)?;
        for number in self.notes.restored_parts.keys() {
            returns.extend(self.find_exact(DocumentKind::Invoice, number)?.filter(|queued| queued.sequence.is_none()));
        }
        let mut dates = vec![None; payments.len()];
        for restoring in returns {
            let Some(return_date) = restoring.number.split(' ').nth(1).and_then(|text| text.parse::<Date>().ok())
            else {
                continue;
            };
            let originals = self.notes.restored_parts.get(&restoring.number).map_or(&[][..], Vec::as_slice);
            for ((payment, date), first_return_date) in payments.iter().zip(&mut dates) {
                let value_date = payment.issue_date.map(|_| *date);
                let is_earlier = match value_date {
                    Some(date) => date <= return_date && is_near_date(date, return_date),
                    None => restoring.sequence.is_none() || payment.sequence < restoring.sequence,
                };
                let is_original = |(number, _): &(String, _)| {
                    originals.iter().any(|(other, _)| other == number) || self.notes.restored_parts.contains_key(number)
                };
                if is_earlier
                    && first_return_date.is_none_or(|first_date| return_date < first_date)
                    && (payment.amount - restoring.amount).0 <= restoring.amount.0 / 10
                    && match originals {
                        [] => payment.amount == restoring.amount,
                        _ => self.list_paid_invoices(&payment.number)?.iter().any(is_original),
                    }
                {
                    *first_return_date = Some(return_date);
                }
            }
        }
        Ok(dates)
    }
}

/// The receipts or the payments that are not assigned yet: the amount of each index, by date.
struct OpenItems(BTreeMap<Date, BTreeMap<usize, Amount>>);

impl OpenItems {
    fn new(items: impl Iterator<Item = (Date, Amount)>) -> Self {
        let mut days = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (index, (date, amount)) in items.enumerate() {
            days.entry(date).or_default().insert(index, amount);
        }
        Self(days)
    }

    /// Adds to each item what `get_addend` returns for its index. Returns whether that has changed any.
    fn add_amounts(&mut self, get_addend: impl Fn(usize) -> Option<Amount>) -> bool {
        let items = self.0.values_mut().flatten();
        items.filter_map(|(index, amount)| get_addend(*index).map(|addend| *amount += addend)).count() > 0
    }

    /// Removes and returns the runs of up to `max_count` consecutive items of one date that add up to one of `totals` that
    /// is `distance` days away, each with that total. `is_match` gets the indexes of a part and of a total.
    fn take_sums(
        &mut self,
        totals: &mut Self,
        distance: i32,
        max_count: usize,
        is_match: &dyn Fn(usize, usize) -> bool,
    ) -> Vec<(Vec<usize>, usize)> {
        let mut sums = Vec::new();
        for (date, parts) in self.0.iter_mut().filter(|(_, parts)| !parts.is_empty()) {
            for offset in [-distance, distance].into_iter().skip(usize::from(distance == 0)) {
                let Some(totals) = totals.0.get_mut(&date.saturating_add(offset.days())) else { continue };
                for (run, total) in find_sums(parts, totals, max_count, is_match) {
                    run.iter().for_each(|index| _ = parts.remove(index));
                    totals.remove(&total);
                    sums.push((run, total));
                }
            }
        }
        sums
    }
}

/// Returns disjoint runs of up to `max_count` consecutive `parts`, each with one of `totals` that equals its sum.
pub(super) fn find_sums(
    parts: &BTreeMap<usize, Amount>,
    totals: &BTreeMap<usize, Amount>,
    max_count: usize,
    is_match: &dyn Fn(usize, usize) -> bool,
) -> Vec<(Vec<usize>, usize)> {
    let Some(&max_total) = totals.values().max() else { return Vec::new() };
    let mut totals_by_amount = HashMap::<_, Vec<_>>::new();
    totals.iter().rev().for_each(|(index, amount)| totals_by_amount.entry(*amount).or_default().push(*index));
    let (indexes, amounts): (Vec<usize>, Vec<Amount>) = parts.iter().unzip();
    let (mut sums, mut start) = (Vec::new(), 0);
    while start < indexes.len() {
        let run_sums = amounts[start..].iter().take(max_count).scan(Amount::ZERO, |sum, amount| {
            *sum = Amount::sum_capped([*sum, *amount]);
            (*sum <= max_total).then_some(*sum)
        });
        let found = run_sums.zip(start + 1..).find_map(|(sum, end)| {
            let equal = totals_by_amount.get_mut(&sum)?;
            let is_total = |total: &usize| indexes[start..end].iter().all(|part| is_match(*part, *total));
            let position = equal.iter().rev().take(MAX_PART_COUNT).position(is_total)?;
            Some((end, equal.remove(equal.len() - 1 - position)))
        });
        sums.extend(found.map(|(end, total)| (indexes[start..end].to_vec(), total)));
        start = found.map_or(start + 1, |(end, _)| end);
    }
    sums
}
