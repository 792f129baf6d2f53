//! Holds what the node shows as open although it is not.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentBody, DocumentKind};

use super::comparison::{Comparison, IdentifiedRows, KnownInvoice};
use super::credits::{UnmatchedRows, has_unknown_reduction, spread_amount};
use super::explained_invoices::mark_unproven_differences;
use super::open_amounts::sum_shown_credit;
use super::report::{Difference, ImportedItem, Remedy};
use crate::calendar::to_protocol_date;
use crate::import::holds::HoldTarget;
use crate::import::item::{ImportItem, ItemStatus, SettlementKind};
use crate::import::outcome::{ImportState, RowError};
use crate::import::preview::Account;
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

impl Comparison<'_> {
    /// Holds the differences of the known invoices, also of those that are in no file.
    pub(super) fn resolve_differences(
        &mut self,
        rows: &mut IdentifiedRows,
        payments: &[ImportItem],
    ) -> Result<(), ReportError> {
        let mut listed = Vec::new();
        for row in &mut rows.known_invoices {
            let saved = self.account.find_exact(DocumentKind::Invoice, row.get_saved_number())?;
            listed.extend(saved.map(|saved| (&mut **row, saved, true)));
        }
        let is_partly_open = |item: &ImportItem, amount| (Amount(1)..amount).contains(&item.amount);
        let is_misapplied = |item: &ImportItem, saved: &Receivable| {
            let has_debt =
                saved.remainder > Amount::ZERO || self.account.notes.restoring_invoices.contains_key(&saved.number);
            item.is_paid() && has_debt
        };
        let may_involve_credit = !(rows.known_credit_notes.is_empty() && payments.is_empty())
            || self.options.complete
            || self.account.notes.explained_invoices.values().any(|(is_paid, _)| *is_paid)
            || rows.new_invoices.iter().any(|row| has_unknown_reduction(&row.item))
            || self.account.get_balance() < Amount::ZERO
            || listed.iter().any(|(row, saved, _)| is_partly_open(&row.item, saved.amount))
            || listed.iter().any(|(row, saved, _)| is_misapplied(&row.item, saved))
            || listed.iter().any(|(row, saved, _)| row.item.has_open_amount && row.item.amount > saved.remainder)
            || rows.new_invoices.iter().any(|row| row.item.amount < row.item.total.unwrap_or_default());
        // An invoice that nothing has paid matters only if it may get a hold.
        let may_hold = self.options.complete
            || !self.renumbered_invoices.is_empty()
            || !(rows.known_credit_notes.is_empty() && payments.is_empty() && rows.ambiguous_invoices.is_empty());
        let listed_numbers: HashSet<_> = listed.iter().map(|(_, saved, _)| &saved.number).collect();
        let explained_numbers =
            if may_involve_credit { self.list_explained_invoices(&listed_numbers)? } else { HashSet::new() };
        let includes_unreduced = may_hold || !explained_numbers.is_empty();
        let documents = if may_involve_credit || may_hold {
            self.account.list_open_documents(includes_unreduced)?
        } else {
            Vec::new()
        };
        let (mut unlisted, credits): (Vec<_>, Vec<_>) =
            documents.into_iter().partition(|saved| saved.kind == DocumentKind::Invoice);
        // The files know restored debt by the numbers of the original invoices.
        let restoring: Vec<_> =
            unlisted.extract_if(.., |saved| self.account.notes.restored_parts.contains_key(&saved.number)).collect();
        for (number, _) in restoring.iter().flat_map(|saved| &self.account.notes.restored_parts[&saved.number]) {
            if unlisted.iter().all(|saved| saved.number != *number) {
                unlisted.extend(self.account.find_exact(DocumentKind::Invoice, number)?);
            }
        }
        unlisted.retain(|saved| {
            let is_relevant = may_hold || saved.remainder < saved.amount || explained_numbers.contains(&saved.number);
            is_relevant && !listed_numbers.contains(&saved.number)
        });
        let closing_reason = self.options.complete.then_some("the complete export lacks it");
        let mut unlisted_rows: Vec<_> =
            unlisted.iter().map(|saved| self.build_row(saved.clone(), closing_reason)).collect();
        for ImportedItem { item, .. } in unlisted_rows.iter_mut().filter(|_| self.options.complete) {
            // A row whose counterparty has no trustline may be this invoice.
            let may_be_listed = self.listed_numbers.contains(&(None, get_number_key(&item.number)));
            item.settlement = Some(SettlementKind::Payment).filter(|_| !may_be_listed);
        }
        let unlisted = unlisted_rows.iter_mut().zip(unlisted).map(|(row, saved)| (row, saved, self.options.complete));
        let pairs: Vec<_> = unlisted.chain(listed).collect();

        let reduced = pairs.iter().filter(|(row, saved, _)| {
            saved.remainder < saved.amount
                && (may_involve_credit || row.item.amount > Amount::ZERO || row.item.is_cancelled)
        });
        let sequences: Vec<_> = reduced.filter_map(|(_, saved, _)| saved.sequence).collect();
        let mut reductions = self.account.list_reductions(&sequences)?;
        let mut invoices = Vec::new();
        for (row, saved, is_stated) in pairs {
            let (reductions, [difference, unbooked_amount, explained_amount, surplus, overtaken_amount]) =
                (reductions.remove(&saved.number).unwrap_or_default(), [Amount::ZERO; 5]);
            let (restored_parts, cause, may_be_reallocated) = Default::default();
            let mut invoice = KnownInvoice {
                row,
                saved,
                restored_parts,
                is_stated,
                reductions,
                difference,
                explained_amount,
                unbooked_amount,
                surplus,
                overtaken_amount,
                cause,
                may_be_reallocated,
            };
            self.add_restored_parts(&mut invoice)?;
            if !is_stated {
                invoice.row.item.amount = invoice.saved.remainder;
            }
            invoices.push(invoice);
        }
        self.restate_explained_invoices(&mut invoices, &explained_numbers)?;
        self.compute_differences(&mut invoices, rows.first_unapplied_set_off, payments)?;
        self.explain_combined_payments(&mut invoices)?;
        for invoice in &mut invoices {
            let open_amount = rows.ambiguous_invoices.get(&invoice.saved.number).filter(|_| !invoice.is_stated);
            if let Some(open_amount) = open_amount.filter(|amount| **amount < invoice.saved.remainder) {
                invoice.difference = invoice.saved.remainder - *open_amount;
                invoice.cause = Some(format!("a row that may stand for it has {open_amount} open"));
            }
            if let Some(number) = self.renumbered_invoices.get(&invoice.saved.number) {
                (invoice.difference, invoice.row.item.may_be_owed) = (invoice.saved.remainder, true);
                invoice.cause = Some(format!("a file has less open of its correction {number:?}"));
            }
        }
        let shown_credit = sum_shown_credit(&invoices, &rows.new_invoices, payments) + rows.new_credit_amount;
        let stated_amounts: Vec<_> = invoices.iter().map(|invoice| invoice.difference).collect();
        let mut receipt_notes = Vec::new();
        if may_involve_credit {
            let unmatched_rows = UnmatchedRows {
                new_invoices: &mut rows.new_invoices,
                credit_notes: &rows.known_credit_notes,
                unapplied_numbers: &rows.unapplied_credit_notes,
                receipts: &rows.receipts,
            };
            (receipt_notes, rows.evidence.receipt_parts) =
                self.reconcile_credits(&mut invoices, unmatched_rows, payments, &credits)?;
        }
        mark_unproven_differences(&mut invoices, &explained_numbers);
        if may_involve_credit || self.options.release {
            self.note_explained_invoices(&invoices)?;
        }
        self.refuse_covered_invoices(&mut rows.new_invoices, shown_credit)?;
        let mut receipt_amounts = HashMap::<_, Amount>::new();
        for part in &rows.evidence.receipt_parts {
            *receipt_amounts.entry(part.invoice_hash.clone()).or_default() += part.amount;
        }
        // Only the receipts of a list of transactions have notes.
        let has_unnoted_credit = payments.iter().all(|item| item.has_open_amount)
            || payments.iter().chain(invoices.iter().map(|invoice| &invoice.row.item)).any(|item| item.has_open_amount);
        for (mut invoice, mut stated_amount) in invoices.into_iter().zip(stated_amounts) {
            let needs_no_document =
                self.check_due_date(&mut invoice)? || check_reallocation(&mut invoice) || invoice.row.item.may_be_owed;
            let remedy = if needs_no_document { Remedy::Release } else { find_remedy(&invoice) };
            invoice.row.stated_amount = (stated_amount - invoice.explained_amount)
                .clamp(Amount::ZERO, invoice.difference.min(invoice.saved.remainder));
            if has_unnoted_credit || remedy == Remedy::Release {
                stated_amount = invoice.difference;
            }
            let number = invoice.saved.number.clone();
            let previous = self.account.read_held_difference(&number)?;
            self.hold_difference(invoice, remedy)?;
            let receipt_amount = receipt_amounts.get(&Some(hash_text(&number))).copied().unwrap_or_default();
            let submissions = &mut self.findings.submissions;
            self.account.note_hold_floor(&number, previous, (stated_amount, receipt_amount), submissions)?;
        }
        for note in receipt_notes {
            self.account.plan_note(&note, &mut self.findings.submissions)?;
        }
        self.findings.unlisted_rows.extend(unlisted_rows.into_iter().filter(|row| row.difference.is_some()));
        Ok(())
    }

    /// Makes all of `invoice` a difference while the file has a later due date than the one by which it would be set off.
    /// Returns whether it did.
    fn check_due_date(&self, invoice: &mut KnownInvoice) -> Result<bool, ReportError> {
        let is_relevant = |date: &Date| *date > self.firm.view.today && self.account.waits_for_due_dates();
        let Some(date) = invoice.row.item.due_date.filter(is_relevant) else { return Ok(false) };
        let document = self.account.find_document(DocumentKind::Invoice, &invoice.saved.number)?;
        if let Some(DocumentBody::Invoice { issue_date, due_date, .. }) = document.map(|document| document.body)
            && due_date.or(issue_date) < Some(to_protocol_date(date))
            && invoice.difference < invoice.saved.remainder
        {
            invoice.difference = invoice.saved.remainder;
            invoice.cause =
                Some(format!("the file moves its due date to {date} (from then on, --release ends the hold)"));
            return Ok(true);
        }
        Ok(false)
    }

    fn hold_difference(&mut self, invoice: KnownInvoice, remedy: Remedy) -> Result<(), ReportError> {
        self.defer_hold_until_return(&invoice)?;
        let KnownInvoice { row, saved, restored_parts, difference, explained_amount, cause, .. } = invoice;
        let amount = difference.min(saved.remainder);
        self.update_holds(row, &saved, &restored_parts, amount, explained_amount)?;
        let is_hold_in_time = amount > Amount::ZERO && self.account.can_defer_set_offs();
        if saved.sequence.is_none()
            && !is_hold_in_time
            && (amount > Amount::ZERO || row.item.status != ItemStatus::Open)
        {
            let message = format!(
                "invoice {:?} is queued, and can be set off before a hold is saved; `sinbrook withdraw` deletes it",
                saved.number
            );
            row.outcome.set_error(RowError::new("queued", &message));
            self.findings.warnings.push(message);
        }
        if amount == Amount::ZERO {
            return Ok(());
        }
        // QuickBooks voids an invoice by setting its total to zero.
        let is_void = row.item.has_open_amount && row.item.total == Some(Amount::ZERO);
        let kind = if is_void { Some(SettlementKind::CreditNote) } else { row.item.settlement };
        let kind = kind.filter(|_| cause.is_none() && !row.is_refused());
        let cause = cause.unwrap_or_else(|| match &row.item.status {
            ItemStatus::Open => format!("the file has {} open", row.item.amount),
            ItemStatus::Closed(reason) | ItemStatus::Unclear(reason) => reason.clone(),
        });
        // The document that settles it must name the invoice that has the debt.
        if let Some(part) = restored_parts.iter().find(|part| part.remainder == saved.remainder) {
            row.saved_number = Some(part.number.clone());
        }
        let end = if remedy == Remedy::Release { "" } else { " until a payment or a credit note names the invoice" };
        let message = format!("the node has {} open, but {cause}; {amount} is held{end}", saved.remainder);
        (row.difference, row.outcome.error) = (Some(Difference { amount, kind, remedy }), None);
        row.outcome.set_state(ImportState::Held, message);
        Ok(())
    }

    /// Holds `difference` of `invoice`, whose remainder includes that of `restored_parts`. Earlier imports' holds beyond
    /// it end only on request, because the file may be older than the one that caused them, or if they
    /// equal `explained_amount`.
    fn update_holds(
        &mut self,
        row: &mut ImportedItem,
        invoice: &Receivable,
        restored_parts: &[Receivable],
        difference: Amount,
        explained_amount: Amount,
    ) -> Result<(), ReportError> {
        let own_remainder = invoice.remainder - restored_parts.iter().map(|part| part.remainder).sum();
        let parts = restored_parts.iter().map(|part| (&part.number, part.remainder));
        let (targets, remainders): (Vec<_>, Vec<_>) = (std::iter::once((&invoice.number, own_remainder)).chain(parts))
            .map(|(number, remainder)| (HoldTarget::new(number, &invoice.number), remainder))
            .unzip();
        let sum_holds = |account: &Account| {
            targets.iter().map(|target| account.derive_held_amount(target)).sum::<Result<Amount, _>>()
        };
        let held_amount = sum_holds(&self.account)?.min(invoice.remainder);
        if self.may_release(row) {
            self.account.plan_deferred_hold(&invoice.number, Amount::ZERO, &mut self.findings.submissions)?;
        }
        let is_listed = self.listed_numbers.contains(&(Some(self.account.link), get_number_key(&row.item.number)));
        let is_explained = held_amount == difference + explained_amount;
        if held_amount == difference
            && difference > Amount::ZERO
            && restored_parts.is_empty()
            && row.item.has_open_amount
            && self.account.can_overlap_holds()
        {
            // The file has confirmed the hold beside the credits that followed it, so those must not lower it later.
            self.account.plan_import_hold(&targets[0], difference, &mut self.findings.submissions)?;
        }
        if held_amount == difference || (held_amount > difference && (row.is_refused() || !(is_listed || is_explained)))
        {
            return Ok(());
        }
        if held_amount > difference && !is_explained && !self.may_release(row) {
            let advice = match row.is_e_invoice && self.has_tables {
                true => "an e-invoice does not show that it is unpaid",
                false => "if this file is the latest export, import it again with --release",
            };
            row.outcome.set_state(ImportState::Held, format!("an earlier import holds {held_amount}; {advice}"));
            return Ok(());
        }
        for (target, amount) in targets.iter().zip(spread_amount(difference, &remainders, &[])) {
            let number = &target.invoice;
            let index = self.account.plan_import_hold(target, amount, &mut self.findings.submissions)?;
            row.outcome.submission_index = index.or(row.outcome.submission_index);
            let known_amount = self.account.derive_held_amount(target)?.max(self.account.find_deferred_amount(number)?);
            if known_amount < amount && !self.account.can_overlap_holds() {
                self.account.plan_deferred_hold(number, amount, &mut self.findings.submissions)?;
            }
        }
        if held_amount > difference {
            row.outcome.set_state(ImportState::New, format!("the hold of {held_amount} is released"));
        }
        let kept_amount = sum_holds(&self.account)?;
        if kept_amount > difference {
            self.findings.warnings.push(format!(
                "{kept_amount} of invoice {:?} stays held, because the node of {:?} has an earlier release, which cannot lower a \
                 hold without a gap",
                invoice.number,
                self.account.get_peer_name()
            ));
        }
        Ok(())
    }

    /// Makes `invoice` what it would be if its returned payments had never been booked.
    fn add_restored_parts(&self, invoice: &mut KnownInvoice) -> Result<(), ReportError> {
        for (part, later_reductions) in self.account.list_restored_reductions(&invoice.saved.number)? {
            // Without a deducted payment, the invoice would have been posted with that much more.
            let deductions = self.account.notes.restored_deductions.get(&invoice.saved.number);
            let deducted_amount = deductions.and_then(|amounts| amounts.get(&part.number)).copied().unwrap_or_default();
            let booked_amount = part.amount - deducted_amount;
            invoice.saved.amount += deducted_amount;
            invoice.saved.remainder += part.remainder;
            // The latest payment of exactly that amount is the returned one, or else the latest ones are.
            let mut payments: Vec<_> = (invoice.reductions.iter_mut().rev())
                .filter(|reduction| matches!(reduction.source, Some((DocumentKind::Payment, _))))
                .collect();
            let amounts: Vec<_> = payments.iter().map(|payment| payment.amount).collect();
            let shares = spread_amount(booked_amount, &amounts, &[booked_amount]);
            payments.iter_mut().zip(shares).for_each(|(payment, share)| payment.amount -= share);
            invoice.reductions.extend(later_reductions);
            invoice.restored_parts.push(part);
            invoice.reductions.retain(|reduction| reduction.amount > Amount::ZERO);
        }
        Ok(())
    }
}

/// Returns whether a document for the difference of `invoice` may count money twice, and then sets the cause.
fn check_reallocation(invoice: &mut KnownInvoice) -> bool {
    // A receipt may have added to the difference since.
    let is_reallocated = invoice.may_be_reallocated && invoice.cause.is_none();
    if is_reallocated {
        invoice.cause = Some(format!(
            "the file has deducted {} from it, and lacks that much on another invoice (if the accounting program has applied \
             that money here, correct it there and import with --release; otherwise record the new payment)",
            invoice.difference
        ));
    }
    is_reallocated
}

/// A difference beyond the gap between the two open amounts assumes that the file lacks a set-off of `invoice`.
fn find_remedy(KnownInvoice { row, saved, reductions, difference, .. }: &KnownInvoice) -> Remedy {
    let has_set_off = reductions.iter().any(|reduction| reduction.source.is_none());
    let open_amount = if row.item.status == ItemStatus::Open { row.item.amount } else { Amount::ZERO };
    if has_set_off && *difference > saved.remainder - open_amount {
        Remedy::DocumentUnlessSetOff
    } else {
        Remedy::Document
    }
}
