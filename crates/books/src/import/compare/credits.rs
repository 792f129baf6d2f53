//! Compares the credit that belongs to no invoice: overpayments, and payments and credit notes that name none.
//!
//! The node applies such credit to the oldest invoice at once, and an accounting program to any, or not at all. So only
//! the two totals can be compared. What the files have in excess is held, and what the node has explains lower amounts.

use std::collections::HashSet;

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::report::ImportedItem;
use crate::calendar::to_civil_date;
use crate::import::item::{ImportItem, ItemStatus};
use crate::import::notes::Note;
use crate::import::outcome::RowError;
use crate::import::preview::is_near_date;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// An accounting program is taken to have a refund that is older than this, although no export has included it.
const MAX_REFUND_AGE_DAYS: i64 = 90;

/// Where the node has the credit that names no invoice.
struct NodeCredit {
    /// It is unapplied, applied to invoices that the files show without it, or refunded by an unexported set-off.
    unmatched: Amount,
    /// The part of the files' credit notes that is applied to invoices that the files lack.
    listed_elsewhere: Amount,
    /// Other credit is applied to open invoices that the files lack.
    has_unlisted_elsewhere: bool,
    /// The day on which the oldest part of it was saved.
    first_date: Date,
}

impl Comparison<'_> {
    /// `credit_notes` and `payments` are those of the files, and `unapplied_credits` those of the node. Returns the notes
    /// that must follow the holds.
    pub(super) fn reconcile_credits(
        &mut self,
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut Vec<&mut ImportedItem>,
        credit_notes: &[(Receivable, Amount)],
        payments: &[ImportItem],
        unapplied_credits: &[Receivable],
    ) -> Result<Vec<Note>, ReportError> {
        new_invoices.retain(|row| !row.is_refused());
        let mut credit = self.locate_credit(known_invoices, credit_notes, unapplied_credits)?;
        let open_amount = sum_capped(credit_notes.iter().map(|(_, open_amount)| *open_amount));
        let open_elsewhere = open_amount.min(credit.listed_elsewhere);
        credit.listed_elsewhere -= open_elsewhere;
        credit.unmatched -= open_amount - open_elsewhere;
        let new_payments = self.remove_recorded_payments(payments, known_invoices)?;
        let missing_amount = sum_capped(new_payments.iter().map(|payment| payment.amount)) - credit.unmatched;
        credit.unmatched =
            (credit.unmatched - sum_capped(payments.iter().map(|payment| payment.amount))).max(Amount::ZERO);
        let applied_amount = sum_capped(credit_notes.iter().map(|(saved, open_amount)| saved.amount - *open_amount));
        self.explain_reductions(&credit, applied_amount, known_invoices, new_invoices);
        if missing_amount <= Amount::ZERO {
            return Ok(Vec::new());
        }
        self.hold_receipts(missing_amount, &new_payments, known_invoices, new_invoices)
    }

    pub(super) fn list_named_invoices(&self, kind: DocumentKind, number: &str) -> Result<Vec<String>, ReportError> {
        Ok(self.account.find_document(kind, number)?.map_or_else(Vec::new, |credit| credit.get_named_invoices().into()))
    }

    fn locate_credit(
        &self,
        invoices: &[KnownInvoice],
        credit_notes: &[(Receivable, Amount)],
        unapplied_credits: &[Receivable],
    ) -> Result<NodeCredit, ReportError> {
        let listed_keys: HashSet<_> = credit_notes.iter().map(|(saved, _)| (saved.kind, &saved.number)).collect();
        let mut credit = NodeCredit {
            unmatched: sum_capped(unapplied_credits.iter().map(|saved| saved.remainder)),
            listed_elsewhere: sum_capped(credit_notes.iter().map(|(saved, _)| saved.amount - saved.remainder)),
            has_unlisted_elsewhere: false,
            first_date: (unapplied_credits.iter().chain(credit_notes.iter().map(|(saved, _)| saved)))
                .filter_map(|saved| saved.booking_date)
                .fold(self.firm.view.today, Date::min),
        };
        // An export has the remainder of a lift as a payment on account.
        for (booked_at, remainder) in self.account.receivables.list_unapplied_lifts(self.account.link)? {
            credit.unmatched =
                sum_capped([credit.unmatched].into_iter().chain(self.is_exported(booked_at).then_some(remainder)));
        }
        let first_refund_date = self.firm.view.today.saturating_sub(MAX_REFUND_AGE_DAYS.days());
        for refund in self.account.receivables.list_refunds(self.account.link, first_refund_date)? {
            let is_booked = refund.is_set_off && self.is_exported(refund.booked_at);
            if !is_booked && !listed_keys.contains(&(DocumentKind::CreditNote, &refund.credit)) {
                credit.unmatched = sum_capped([credit.unmatched, refund.amount]);
                credit.first_date = credit.first_date.min(to_civil_date(refund.booked_at.get_date()));
            }
        }
        for invoice in invoices {
            let mut unnamed_amount = Amount::ZERO;
            for reduction in &invoice.reductions {
                let Some((kind, number)) = &reduction.source else { continue };
                let is_listed = listed_keys.contains(&(*kind, number));
                if is_listed && invoice.is_stated {
                    credit.listed_elsewhere -= reduction.amount.min(credit.listed_elsewhere);
                }
                let is_relevant = invoice.surplus > Amount::ZERO || !invoice.is_stated;
                if is_relevant && !self.list_named_invoices(*kind, number)?.contains(&reduction.invoice) {
                    unnamed_amount += reduction.amount;
                    credit.first_date = credit.first_date.min(to_civil_date(reduction.booked_at.get_date()));
                    credit.has_unlisted_elsewhere |= !is_listed && !invoice.is_stated;
                }
            }
            credit.unmatched = sum_capped([credit.unmatched, unnamed_amount.min(invoice.surplus)]);
        }
        Ok(credit)
    }

    /// Takes `credit` as the cause of the files' reductions: a known invoice is not held, and a new one is posted without
    /// that reduction. Beyond the `applied_amount` of the files' credit notes, only an equal amount is evidence.
    fn explain_reductions(
        &mut self,
        credit: &NodeCredit,
        applied_amount: Amount,
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) {
        let known = known_invoices.iter().map(|invoice| (&invoice.row.item, invoice.difference, true));
        let new = new_invoices.iter().map(|row| (&row.item, get_reduction(&row.item), false));
        let (total, proven_amount) = (credit.unmatched + credit.listed_elsewhere, credit.unmatched.min(applied_amount));
        let (reductions, partial_reductions): (Vec<_>, Vec<_>) = (known.chain(new))
            .map(|(item, reduction, is_known)| match item.settlement.is_some() && !item.is_cancelled {
                true if item.status == ItemStatus::Open || reduction == applied_amount => (reduction, reduction),
                true if is_known => (reduction, Amount::ZERO),
                _ => (Amount::ZERO, Amount::ZERO),
            })
            .unzip();
        // The credit may also have paid the whole of an invoice that the node has never had.
        let may_be_paid_by_credit = |item: &ImportItem| {
            item.is_paid()
                && get_reduction(item) <= total
                && item.issue_date.is_none_or(|date| date >= credit.first_date || is_near_date(credit.first_date, date))
        };
        let mut all_reductions = partial_reductions.clone();
        for (row, reduction) in new_invoices.iter().zip(&mut all_reductions[known_invoices.len()..]) {
            *reduction = if may_be_paid_by_credit(&row.item) { get_reduction(&row.item) } else { *reduction };
        }
        let is_exact = |amounts: &Vec<Amount>| amounts.contains(&total) || sum_capped(amounts.iter().copied()) == total;
        let exact_reductions = [partial_reductions, all_reductions].into_iter().find(is_exact);
        let (amount, capacities) = exact_reductions.map_or((proven_amount, reductions), |amounts| (total, amounts));
        let shares = spread_amount(amount, &capacities, &[amount]);
        let rest = total - sum_capped(shares.iter().copied());
        let (known_shares, new_shares) = shares.split_at(known_invoices.len());
        known_invoices.iter_mut().zip(known_shares).for_each(|(invoice, share)| invoice.difference -= *share);
        for (row, &share) in new_invoices.iter_mut().zip(new_shares) {
            let reduction = get_reduction(&row.item);
            let is_doubtful = match row.item.status {
                ItemStatus::Open => rest > Amount::ZERO || credit.has_unlisted_elsewhere,
                _ => reduction <= rest && may_be_paid_by_credit(&row.item),
            };
            if is_doubtful && reduction > share {
                let message = format!(
                    "the {reduction} that it shows as paid may include credit that the node has deducted already; \
                     export all open invoices and credit notes of this customer, or issue it by hand without that credit"
                );
                row.item.status = ItemStatus::Unclear(message.clone());
                row.outcome.set_error(RowError::new("unclear", message));
            } else if share > Amount::ZERO {
                (row.item.amount, row.item.status) = (row.item.amount + share, ItemStatus::Open);
                row.outcome.message = Some(format!("this includes {share} that a saved credit or overpayment deducts"));
            }
        }
    }
}

/// Returns how much of a new invoice the file shows as paid.
fn get_reduction(item: &ImportItem) -> Amount {
    (item.total.unwrap_or_default() - item.amount).max(Amount::ZERO)
}

/// Returns the share of `amount` for each of `capacities`. They fill in order, those among `preferred` first.
pub(super) fn spread_amount(mut amount: Amount, capacities: &[Amount], preferred: &[Amount]) -> Vec<Amount> {
    let preferred: HashSet<_> = preferred.iter().collect();
    let (mut indexes, mut shares) = (Vec::from_iter(0..capacities.len()), vec![Amount::ZERO; capacities.len()]);
    indexes.sort_by_key(|index| !preferred.contains(&capacities[*index]));
    for index in indexes {
        shares[index] = amount.min(capacities[index]);
        amount -= shares[index];
    }
    shares
}

/// Adds the positive `amounts`, up to [`Amount::MAX`]. No limit bounds the sums of a file.
pub(super) fn sum_capped(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    Amount::sum_capped(amounts.into_iter().map(|amount| amount.max(Amount::ZERO)))
}
