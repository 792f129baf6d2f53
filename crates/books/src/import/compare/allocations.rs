//! The receipts that an audit trail shows as allocated. The file of a period may lack the invoices that they have paid.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::comparison::Comparison;
use super::credits::sum_capped;
use super::receipts::get_whole_amount;
use super::trustline::TrustlineRows;
use crate::import::item::{ImportItem, ItemKind};
use crate::import::receipts::{DatedAmount, may_record};
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

fn get_allocated_amount(item: &ImportItem) -> Amount {
    get_whole_amount(item) - item.amount
}

impl Comparison<'_> {
    /// Makes unapplied what the payments of `rows` have allocated beyond what their invoices show as paid, if it may have
    /// paid an invoice that only the node has. Removes and returns the payments that stay allocated in full.
    pub(super) fn extract_allocated_receipts(&self, rows: &mut TrustlineRows) -> Result<Vec<DatedAmount>, ReportError> {
        let list_amounts = |kind| {
            let items = rows.items.iter().map(|row| &row.item).filter(move |item| item.kind == kind);
            items.filter(|item| !item.is_cancelled).map(get_allocated_amount)
        };
        let paid_amounts: HashSet<_> = list_amounts(ItemKind::Invoice).collect();
        let paid_amount = sum_capped(list_amounts(ItemKind::Invoice)) - sum_capped(list_amounts(ItemKind::CreditNote));
        let mut receipts: Vec<_> = rows.payments.iter_mut().filter(|receipt| !receipt.has_open_amount).collect();
        let allocated_amount = sum_capped(receipts.iter().map(|receipt| get_allocated_amount(receipt)));
        let mut excess = allocated_amount - paid_amount.max(Amount::ZERO);
        if excess > Amount::ZERO && !self.options.complete && self.has_unlisted_debt()? {
            receipts.sort_by_key(|receipt| (paid_amounts.contains(&get_allocated_amount(receipt)), receipt.issue_date));
            for receipt in receipts {
                let share = excess.min(get_allocated_amount(receipt));
                (receipt.amount, excess) = (receipt.amount + share, excess - share);
            }
        }
        let allocated = rows.payments.extract_if(.., |receipt| receipt.amount == Amount::ZERO);
        Ok(allocated.map(|receipt| (receipt.issue_date, get_whole_amount(&receipt))).collect())
    }

    /// Returns whether the trustline has an open invoice that the files lack.
    fn has_unlisted_debt(&self) -> Result<bool, ReportError> {
        let is_listed =
            |saved: &Receivable| self.listed_numbers.contains(&(Some(saved.link), get_number_key(&saved.number)));
        Ok(!self.account.list_open_invoices()?.iter().all(is_listed))
    }

    /// Returns those of the allocated `receipts` for which no note has claimed one of `payments`.
    pub(super) fn list_unclaimed_receipts(
        &self,
        receipts: &[DatedAmount],
        payments: &[(Receivable, Date)],
    ) -> Vec<DatedAmount> {
        let is_claimed =
            |payment: &Receivable| self.account.notes.claimed_payments.contains(&hash_text(&payment.number));
        let mut claimed: Vec<_> = payments.iter().filter(|(payment, _)| is_claimed(payment)).collect();
        let is_unclaimed = |(receipt_date, amount): &DatedAmount| {
            let index = claimed.iter().position(|(payment, date)| {
                payment.amount == *amount && may_record(*date, *receipt_date, self.firm.view.today)
            });
            index.map(|index| claimed.remove(index)).is_none()
        };
        receipts.iter().copied().filter(is_unclaimed).collect()
    }
}
