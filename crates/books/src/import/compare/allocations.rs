//! The receipts and credit notes that a file shows as allocated. The file of a period may lack the invoices that they
//! have paid, and its invoices may have been paid by those of another period.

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
fn list_unexplained_credits(credits: &[&ImportItem], receipt_count: usize, invoices: &[&ImportItem]) -> Vec<usize> {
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
    allocated.into_keys().collect()
}

/// Returns the sum of those `invoices` that are open by a flag alone, up to each of their dates. A receipt may have paid a
/// part of them.
fn sum_flagged_debt(invoices: &[&ImportItem]) -> BTreeMap<Option<Date>, Amount> {
    let mut flagged: Vec<_> = invoices.iter().filter(|invoice| invoice.may_hide_payment()).collect();
    flagged.sort_by_key(|invoice| invoice.issue_date);
    let sums = flagged.into_iter().scan(Amount::ZERO, |sum, invoice| {
        *sum = sum_capped([*sum, invoice.amount]);
        Some((invoice.issue_date, *sum))
    });
    sums.collect()
}

impl Comparison<'_> {
    /// Makes unapplied what the receipts of `rows` have allocated and their invoices do not show as paid, if it may have
    /// paid an invoice whose open amount the files lack. A new credit note with such an allocation becomes unclear.
    pub(super) fn restore_unlisted_allocations(&self, rows: &mut TrustlineRows) -> Result<(), ReportError> {
        let items = rows.items.iter().map(|row| &row.item).enumerate().filter(|(_, item)| !item.is_cancelled);
        let invoices: Vec<_> =
            items.clone().map(|(_, item)| item).filter(|item| item.kind == ItemKind::Invoice).collect();
        let (receipt_indexes, mut credits): (Vec<_>, Vec<_>) =
            rows.payments.iter().enumerate().filter(|(_, receipt)| !receipt.has_open_amount).unzip();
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
        let unlisted_debt = if self.options.complete { Amount::ZERO } else { self.sum_unlisted_debt()? };
        let (flagged_debts, has_excess) = (sum_flagged_debt(&invoices), excess > Amount::ZERO);
        let (mut shares, mut unclear_indexes) = (vec![Amount::ZERO; receipt_count], Vec::new());
        for index in list_unexplained_credits(&credits, receipt_count, &invoices) {
            let (credit, amount) = (credits[index], get_allocated_amount(credits[index]));
            if index < receipt_count {
                let flagged = flagged_debts.range(..=credit.issue_date.or(Some(Date::MAX))).next_back();
                shares[index] = amount.min(sum_capped(flagged.map(|(_, sum)| *sum).into_iter().chain([unlisted_debt])));
                excess -= shares[index];
            } else if has_excess {
                if unlisted_debt > Amount::ZERO && !self.has_credit_note(credit)? {
                    unclear_indexes.push(row_indexes[index - receipt_count]);
                }
                excess -= amount;
            }
        }
        let paid_amounts: HashSet<_> = invoices.iter().map(|invoice| get_allocated_amount(invoice)).collect();
        let mut indexes = Vec::from_iter((0..receipt_count).filter(|_| unlisted_debt > Amount::ZERO));
        indexes.sort_by_key(|index| {
            (paid_amounts.contains(&get_allocated_amount(credits[*index])), credits[*index].issue_date)
        });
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

    /// Returns what is open of the trustline's invoices that the files lack.
    fn sum_unlisted_debt(&self) -> Result<Amount, ReportError> {
        let is_unlisted =
            |saved: &Receivable| !self.listed_numbers.contains(&(Some(saved.link), get_number_key(&saved.number)));
        Ok(sum_capped(self.account.list_open_invoices()?.into_iter().filter(is_unlisted).map(|saved| saved.remainder)))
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
