//! The receipts and credit notes that a file shows as allocated. The file of a period may lack the invoices that they
//! have paid, and its invoices may have been paid by those of another period.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::credits::sum_capped;
use super::receipts::get_whole_amount;
use super::trustline::TrustlineRows;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::receipts::{MAX_PART_COUNT, TRANSACTION_SEPARATOR, find_sums};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

fn get_allocated_amount(item: &ImportItem) -> Amount {
    get_whole_amount(item) - item.amount
}

fn sum_allocated_amounts(items: &[&ImportItem]) -> Amount {
    sum_capped(items.iter().map(|item| get_allocated_amount(item)))
}

/// Returns the indexes of those `credits` whose allocated amounts no paid amount of `invoices` explains: neither that of
/// the invoice that one quotes, nor an equal one, nor the sum of a credit note and a receipt or of consecutive rows.
/// Also returns the invoices whose paid amounts are left.
fn list_unexplained_rows<'i>(
    credits: &[&ImportItem],
    receipt_count: usize,
    invoices: &[&'i ImportItem],
) -> (Vec<usize>, Vec<&'i ImportItem>) {
    let index_amounts = |items: &[&ImportItem]| -> BTreeMap<usize, Amount> {
        let amounts = items.iter().map(|item| get_allocated_amount(item)).enumerate();
        amounts.filter(|(_, amount)| *amount > Amount::ZERO).collect()
    };
    let (mut allocated, mut paid) = (index_amounts(credits), index_amounts(invoices));
    let indexes: HashMap<_, usize> = invoices.iter().map(|invoice| get_number_key(&invoice.number)).zip(0..).collect();
    allocated.retain(|index, amount| {
        let ImportItem { number, invoice, .. } = credits[*index];
        let reference =
            if *index < receipt_count { number.split(TRANSACTION_SEPARATOR).next() } else { invoice.as_deref() };
        let quoted = reference.and_then(|number| paid.get_mut(indexes.get(&get_number_key(number))?));
        quoted.filter(|paid_amount| **paid_amount >= *amount).map(|paid_amount| *paid_amount -= *amount).is_none()
    });
    paid.retain(|_, amount| *amount > Amount::ZERO);
    let remove_sums = |parts: &mut BTreeMap<_, _>, totals: &mut BTreeMap<_, _>, max_count| {
        for (run, total) in find_sums(parts, totals, max_count, &|_, _| true) {
            run.iter().for_each(|index| _ = parts.remove(index));
            totals.remove(&total);
        }
    };
    remove_sums(&mut allocated, &mut paid, 1);
    let mut receipts: HashMap<_, _> =
        allocated.range(..receipt_count).map(|(index, amount)| (*amount, *index)).collect();
    for (index, amount) in Vec::from_iter(allocated.clone().split_off(&receipt_count).into_iter().take(MAX_PART_COUNT))
    {
        let pair =
            paid.iter().find_map(|(invoice, paid_amount)| Some((*invoice, receipts.remove(&(*paid_amount - amount))?)));
        if let Some((invoice, receipt)) = pair {
            paid.remove(&invoice);
            allocated.retain(|other, _| ![index, receipt].contains(other));
        }
    }
    remove_sums(&mut allocated, &mut paid, MAX_PART_COUNT);
    remove_sums(&mut paid, &mut allocated, MAX_PART_COUNT);
    (allocated.into_keys().collect(), paid.into_keys().map(|index| invoices[index]).collect())
}

impl Comparison<'_> {
    /// Makes unapplied what the receipts of `rows` have allocated and their invoices do not show as paid, if it may have
    /// paid an invoice whose open amount the files lack. A new credit note with such an allocation becomes unclear.
    pub(super) fn restore_unlisted_allocations(&self, rows: &mut TrustlineRows) -> Result<(), ReportError> {
        let items = rows.items.iter().map(|row| &row.item).enumerate().filter(|(_, item)| !item.is_cancelled);
        let invoices: Vec<_> =
            items.clone().map(|(_, item)| item).filter(|item| item.kind == ItemKind::Invoice).collect();
        let mut receipts: Vec<_> = rows.payments.iter().enumerate().filter(|(_, item)| !item.has_open_amount).collect();
        // Of equal receipts, the latest ones have paid the listed invoices.
        receipts.sort_by_key(|(_, receipt)| Reverse(receipt.issue_date));
        let (receipt_indexes, mut credits): (Vec<_>, Vec<_>) = receipts.into_iter().unzip();
        let (row_indexes, credit_notes): (Vec<_>, Vec<_>) = items
            .filter(|(_, item)| {
                item.kind == ItemKind::CreditNote && (item.is_paid() || item.status == ItemStatus::Open)
            })
            .unzip();
        let (receipt_count, receipt_amount) = (credits.len(), sum_allocated_amounts(&credits));
        credits.extend(credit_notes);
        let mut excess = sum_allocated_amounts(&credits) - sum_allocated_amounts(&invoices);
        if excess == Amount::ZERO || (excess < Amount::ZERO && receipt_amount == Amount::ZERO) {
            return Ok(());
        }
        let unlisted = if self.options.complete { Vec::new() } else { self.list_unlisted_invoices()? };
        let unlisted_amounts: HashSet<_> = unlisted.iter().flat_map(|saved| [saved.amount, saved.remainder]).collect();
        let (unexplained_credits, unexplained_invoices) = list_unexplained_rows(&credits, receipt_count, &invoices);
        let (receipts, credit_notes) =
            unexplained_credits.split_at(unexplained_credits.partition_point(|index| *index < receipt_count));
        let (mut shares, mut unclear_indexes) = (vec![Amount::ZERO; receipt_count], Vec::new());
        // The totals prove too little, because a receipt of another period may have paid one of those invoices.
        let first_date = unexplained_invoices.iter().map(|invoice| invoice.issue_date).min().unwrap_or(Some(Date::MAX));
        let mut unexplained_amount = sum_allocated_amounts(&unexplained_invoices);
        for &index in receipts.iter().filter(|_| !unlisted.is_empty()) {
            let (amount, date) = (get_allocated_amount(credits[index]), credits[index].issue_date);
            if unlisted_amounts.contains(&amount) || date.is_some_and(|date| Some(date) < first_date) {
                (shares[index], excess) = (amount, excess - amount);
            }
        }
        for &index in credit_notes {
            let amount = get_allocated_amount(credits[index]);
            if amount <= unexplained_amount && amount != excess {
                unexplained_amount -= amount;
                continue;
            }
            excess -= amount;
            if !unlisted.is_empty() && !self.has_credit_note(credits[index])? {
                unclear_indexes.push(row_indexes[index - receipt_count]);
            }
        }
        let first_flagged_date =
            invoices.iter().filter(|item| item.may_hide_payment()).map(|item| item.issue_date).min();
        let may_have_paid = |index: &usize| {
            !unlisted.is_empty()
                || first_flagged_date
                    .is_some_and(|first| credits[*index].issue_date.is_none_or(|date| first <= Some(date)))
        };
        let mut indexes = Vec::from_iter((0..receipt_count).filter(may_have_paid));
        indexes.sort_by_key(|index| (receipts.binary_search(index).is_err(), credits[*index].issue_date));
        for index in indexes {
            let share = excess.clamp(Amount::ZERO, get_allocated_amount(credits[index]) - shares[index]);
            (shares[index], excess) = (shares[index] + share, excess - share);
        }
        receipt_indexes.into_iter().zip(shares).for_each(|(index, share)| rows.payments[index].amount += share);
        for index in unclear_indexes {
            let item = &mut rows.items[index].item;
            let reason = format!(
                "{} of it is allocated to an invoice that the files lack; import it with that invoice and --release, \
                 or issue it by hand if the node has that invoice without this credit",
                get_allocated_amount(item)
            );
            (item.amount, item.status) = (get_whole_amount(item), ItemStatus::Unclear(reason));
        }
        Ok(())
    }

    /// Returns the trustline's open invoices that the files lack.
    fn list_unlisted_invoices(&self) -> Result<Vec<Receivable>, ReportError> {
        let mut invoices = self.account.list_open_invoices()?;
        invoices.retain(|saved| !self.listed_numbers.contains(&(Some(saved.link), get_number_key(&saved.number))));
        Ok(invoices)
    }

    /// Returns whether the trustline has the credit note `item`, or an import has deducted exactly what is allocated of it.
    fn has_credit_note(&self, item: &ImportItem) -> Result<bool, ReportError> {
        let is_same =
            |saved: &Receivable| saved.issue_date.zip(item.issue_date).is_none_or(|(date, other)| date == other);
        if self.account.notes.including_invoices.contains_key(&get_number_key(&item.number))
            || self.account.find_similar_documents(DocumentKind::CreditNote, &item.number)?.iter().any(is_same)
        {
            return Ok(true);
        }
        let amount = get_allocated_amount(item);
        Ok(self.account.list_deductions()?.iter().any(|deduction| {
            deduction.amount == Some(amount)
                && !deduction.is_prepaid
                && deduction.has_room_for(amount)
                && item.issue_date.is_some_and(|date| date <= deduction.date)
        }))
    }
}
