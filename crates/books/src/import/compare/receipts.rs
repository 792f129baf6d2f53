//! Holds debt for the payments of a file that are applied to no invoice, and that the node lacks.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::{spread_amount, sum_capped};
use super::report::ImportedItem;
use crate::import::holds::HoldTarget;
use crate::import::item::{ImportItem, describe_unapplied_amount};
use crate::import::notes::Note;
use crate::import::outcome::RowError;
use crate::import::preview::is_near_date;
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::notices::format_number_prefix;

/// The most days by which an accounting program dates a receipt after the payment that records it on the node.
const MAX_RECEIPT_DELAY_DAYS: i32 = 10;

impl Comparison<'_> {
    /// Returns those `payments` that are neither a booked set-off notice nor equal to a payment on the node of about
    /// that date. A file with open amounts must also show that this payment has not lowered its invoices.
    pub(super) fn remove_recorded_payments<'p>(
        &self,
        payments: &'p [ImportItem],
        invoices: &[KnownInvoice],
    ) -> Result<Vec<&'p ImportItem>, ReportError> {
        let today = self.firm.view.today;
        let dates = payments.iter().map(|payment| payment.issue_date.unwrap_or(today));
        let Some(first_date) = dates.min() else { return Ok(Vec::new()) };
        let unreduced = invoices.iter().filter(|invoice| invoice.is_stated && invoice.surplus > Amount::ZERO);
        let sources =
            unreduced.flat_map(|invoice| &invoice.reductions).filter_map(|reduction| reduction.source.as_ref());
        let unapplied_numbers: HashSet<_> =
            sources.filter(|(kind, _)| *kind == DocumentKind::Payment).map(|(_, number)| number).collect();
        let mut recorded = HashMap::<_, Vec<_>>::new();
        for (payment, date) in self.account.list_recorded_payments(first_date, today)? {
            let is_unapplied = payment.remainder > Amount::ZERO || unapplied_numbers.contains(&payment.number);
            recorded.entry(payment.amount).or_default().push((date, is_unapplied));
        }
        let notice_prefix = format_number_prefix(self.account.id);
        let is_unrecorded = |payment: &&ImportItem| {
            if payment.number.starts_with(&notice_prefix) {
                return false;
            }
            let candidates = recorded.entry(payment.amount).or_default();
            let index = candidates.iter().position(|&(recorded_date, is_unapplied)| {
                (is_unapplied || !payment.has_open_amount)
                    && is_near_date(recorded_date, payment.issue_date.unwrap_or(today))
                    && payment.issue_date.is_none_or(|date| (date - recorded_date).get_days() <= MAX_RECEIPT_DELAY_DAYS)
            });
            index.map(|index| candidates.swap_remove(index)).is_none()
        };
        Ok(payments.iter().filter(is_unrecorded).collect())
    }

    /// Holds the `amount` of credit that the files have and the node lacks, which includes `payments`. Returns the notes
    /// that must follow the holds.
    ///
    /// A list of transactions has only the receipts of its period, so a new one adds to what earlier imports hold.
    pub(super) fn hold_receipts(
        &mut self,
        mut amount: Amount,
        payments: &[&ImportItem],
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) -> Result<Vec<Note>, ReportError> {
        let (mut counts, mut notes, mut new_receipts) = (HashMap::new(), Vec::new(), Vec::new());
        for &payment in payments.iter().filter(|payment| !payment.has_open_amount) {
            // A note has too little room for every number.
            let number_hash = hash_text(&get_number_key(&payment.number));
            let count = counts.entry((payment.issue_date, payment.amount, number_hash.clone())).or_default();
            *count += 1;
            let note = Note::Receipt(payment.issue_date, payment.amount, number_hash, *count);
            if !self.account.has_note(&note)? {
                new_receipts.push(payment);
                notes.push(note);
            }
        }
        let cause = describe_unapplied_amount(self.account.get_peer_name(), amount);
        if !self.options.release {
            let mut excesses = Vec::new();
            for invoice in known_invoices.iter() {
                let target = HoldTarget::new(&invoice.saved.number, &invoice.saved.number);
                excesses.push(self.account.derive_held_amount(&target)? - invoice.difference);
            }
            let new_amount = sum_capped(new_receipts.iter().map(|receipt| receipt.amount));
            let covered_amount = self.find_covered_amount(&new_receipts, sum_capped(excesses.iter().copied()))?;
            let least_amount = amount.min(new_amount - covered_amount);
            for (invoice, excess) in known_invoices.iter_mut().zip(excesses) {
                // Missing credit stays where an earlier import holds it.
                let share = excess.min(if counts.is_empty() { amount } else { Amount::MAX });
                if share > Amount::ZERO {
                    amount = (amount - share).max(least_amount);
                    invoice.difference += share;
                    invoice.cause = Some("this or an earlier file has unapplied payments or credits".into());
                }
            }
        }
        let amounts: Vec<_> = payments.iter().map(|payment| payment.amount).collect();
        self.hold_missing_credit(amount, cause, &amounts, known_invoices, new_invoices);
        Ok(notes)
    }

    /// Returns how much of `receipts` release 0.3.0, which wrote no notes, has held. Of the `held_amount`, the part
    /// without notes must equal one receipt, or the sum of the oldest ones, and none of them may follow the hold.
    fn find_covered_amount(&self, receipts: &[&ImportItem], held_amount: Amount) -> Result<Amount, ReportError> {
        let unnoted_amount = held_amount - self.account.notes.receipt_amount;
        if unnoted_amount <= Amount::ZERO {
            return Ok(Amount::ZERO);
        }
        let Some(hold_date) = self.account.find_legacy_hold_date()? else { return Ok(Amount::ZERO) };
        let dated_amounts = receipts.iter().filter_map(|receipt| Some((receipt.issue_date?, receipt.amount)));
        let mut dated_amounts: Vec<_> = dated_amounts.filter(|(date, _)| *date <= hold_date).collect();
        dated_amounts.sort_by_key(|(date, _)| *date);
        let mut sum = Amount::ZERO;
        let is_covered = dated_amounts.into_iter().any(|(_, amount)| {
            sum = sum_capped([sum, amount]);
            [amount, sum].contains(&unnoted_amount)
        });
        Ok(if is_covered { unnoted_amount } else { Amount::ZERO })
    }

    /// Spreads `amount` over the customer's invoices: a known one is held, and a new one is not posted, because it
    /// could be set off before a hold follows it. An invoice of exactly a payment's amount goes first.
    fn hold_missing_credit(
        &mut self,
        amount: Amount,
        cause: String,
        payments: &[Amount],
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) {
        let known =
            known_invoices.iter().map(|invoice| (invoice.saved.remainder - invoice.difference).max(Amount::ZERO));
        let open_amounts: Vec<_> = known.chain(new_invoices.iter().map(|row| row.item.amount)).collect();
        let shares = spread_amount(amount, &open_amounts, payments);
        let (known_shares, new_shares) = shares.split_at(known_invoices.len());
        for (invoice, &share) in known_invoices.iter_mut().zip(known_shares).filter(|(_, share)| **share > Amount::ZERO)
        {
            (invoice.difference, invoice.cause) = (invoice.difference + share, Some(cause.clone()));
        }
        for (row, _) in new_invoices.iter_mut().zip(new_shares).filter(|(_, share)| **share > Amount::ZERO) {
            let message = format!("{cause}; apply them in the accounting program, and export the open amounts");
            row.outcome.set_error(RowError::new("unapplied_payment", message));
        }
        self.findings.warnings.push(cause);
    }
}
