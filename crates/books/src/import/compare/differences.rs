//! Finds what the node shows as open although it is not, and holds or books it.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::trustline::{Document, DocumentBody, DocumentKind, HoldReason, ReleaseTarget};

use super::history::{ReductionHistory, get_unexplained_amount};
use super::trustline::{Comparison, IdentifiedRows, add_capped};
use super::{Difference, ImportedItem};
use crate::import::item::ItemStatus;
use crate::import::{ImportItem, ImportState, SettlementKind};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::{Receivable, Reduction};

/// The start of the numbers of the holds and settlements that an import issues.
pub(in crate::import) const NUMBER_PREFIX: &str = "import ";
/// They quote at most this much of the invoice's number, so that they stay valid.
const MAX_QUOTED_NUMBER_BYTES: usize = 150;

/// An invoice that the node has, beside its row.
pub(super) struct KnownInvoice<'r> {
    pub row: &'r mut ImportedItem,
    pub saved: Receivable,
    /// The part of the remainder that is not really open.
    pub difference: Amount,
    /// What the node has applied to it and the file has not.
    pub surplus: Amount,
    /// Why `difference` is not booked, if the row alone does not say so.
    pub ambiguity: Option<String>,
}

impl Comparison<'_> {
    /// Holds or books the differences of the known invoices. Returns those invoices among them that are in no file.
    pub(super) fn resolve_differences(
        &mut self,
        rows: &mut IdentifiedRows,
        payments: &[ImportItem],
    ) -> Result<Vec<ImportedItem>, ReportError> {
        let mut payments = self.remove_recorded_payments(payments)?;
        let needs_unlisted = self.options.complete || !payments.is_empty();
        let mut unlisted_items =
            if needs_unlisted { self.list_unlisted_invoices(&rows.known_invoices)? } else { Vec::new() };
        let mut pairs = Vec::new();
        for row in unlisted_items.iter_mut().chain(rows.known_invoices.iter_mut().map(|row| &mut **row)) {
            let saved = self.account.find_exact(DocumentKind::Invoice, row.get_saved_number())?.cloned();
            pairs.extend(saved.map(|saved| (row, saved)));
        }
        let mut history = ReductionHistory::new(pairs.iter().map(|(_, saved)| saved));
        let unbooked_date = self.find_unbooked_date(&pairs, &mut history)?;
        let invoices =
            pairs.into_iter().map(|(row, saved)| self.compare_invoice(row, saved, unbooked_date, &mut history));
        let mut invoices = invoices.collect::<Result<Vec<_>, _>>()?;
        self.offset_reallocated_credits(&mut invoices, &mut rows.new_invoices, &rows.known_credit_notes, &mut history)?;
        payments.push(self.sum_displaced_credit(&mut invoices, &rows.known_credit_notes, &mut history)?);
        self.apply_payments(&payments, &mut invoices, &mut rows.new_invoices, &mut history)?;
        invoices.into_iter().try_for_each(|invoice| self.resolve_difference(invoice))?;
        unlisted_items.retain(|row| row.difference.is_some());
        Ok(unlisted_items)
    }

    /// Returns a row for each open invoice that no file lists. It is closed only if the files are complete.
    fn list_unlisted_invoices(&mut self, listed: &[&mut ImportedItem]) -> Result<Vec<ImportedItem>, ReportError> {
        let listed_numbers: HashSet<_> = listed.iter().map(|row| row.get_saved_number()).collect();
        let mut invoices = self.account.list_open_invoices()?;
        invoices.retain(|invoice| !listed_numbers.contains(invoice.number.as_str()));
        let build_row = |Receivable { number, remainder, issue_date, .. }| {
            // A row whose counterparty has no trustline may be this invoice.
            let may_be_listed = self.listed_numbers.contains(&(None, get_number_key(&number)));
            let counterparty = self.account.get_peer_name().into();
            let mut item = ImportItem { number, amount: remainder, counterparty, issue_date, ..ImportItem::default() };
            if self.options.complete {
                (item.amount, item.status) = (Amount::ZERO, ItemStatus::Closed("the complete export lacks it".into()));
                item.settlement = Some(SettlementKind::Payment).filter(|_| !may_be_listed);
            }
            ImportedItem::new(item, self.account.build_outcome())
        };
        Ok(invoices.into_iter().map(build_row).collect())
    }

    /// Returns the first day whose set-offs the accounting program lacks, as an invoice that it shows in full proves.
    /// It matters only if another invoice is partly paid both in the files and on the node.
    fn find_unbooked_date(
        &self,
        pairs: &[(&mut ImportedItem, Receivable)],
        history: &mut ReductionHistory,
    ) -> Result<Option<Date>, ReportError> {
        if !pairs.iter().any(|(row, saved)| is_partly_paid(&row.item, saved)) {
            return Ok(None);
        }
        let mut dates = Vec::new();
        for (_, saved) in
            pairs.iter().filter(|(row, saved)| row.item.total.is_some() && row.item.amount == saved.amount)
        {
            let reductions = history.list_reductions(&self.account, &saved.number)?;
            dates.extend(
                reductions.iter().find(|reduction| reduction.source.is_none()).map(|set_off| set_off.booking_date),
            );
        }
        Ok(dates.into_iter().min())
    }

    fn compare_invoice<'r>(
        &mut self,
        row: &'r mut ImportedItem,
        saved: Receivable,
        unbooked_date: Option<Date>,
        history: &mut ReductionHistory,
    ) -> Result<KnownInvoice<'r>, ReportError> {
        let open_amount =
            if row.item.status == ItemStatus::Open { row.item.amount.min(saved.amount) } else { Amount::ZERO };
        let mut difference = (saved.remainder - open_amount).max(Amount::ZERO);
        let lower_total =
            row.item.total.filter(|total| (Amount(1)..saved.amount).contains(total) && !row.item.is_cancelled);
        let mut ambiguity = lower_total.map(|total| format!("the file lowers its amount to {total} without a cause"));
        if is_partly_paid(&row.item, &saved) {
            let is_unbooked = |reduction: &Reduction| {
                reduction.source.is_none() && unbooked_date.is_some_and(|date| reduction.booking_date >= date)
            };
            let (unbooked, others): (Vec<_>, Vec<_>) =
                history.list_reductions(&self.account, &saved.number)?.iter().cloned().partition(is_unbooked);
            if saved.remainder < open_amount || !unbooked.is_empty() {
                difference = get_unexplained_amount(saved.amount - open_amount, &others).min(saved.remainder);
                ambiguity =
                    Some("the file has a reduction that equals no booked set-off, payment or credit note".into());
            }
        }
        if row.item.is_cancelled && saved.remainder + saved.credited_amount < saved.amount {
            let (credited_amount, _) = history.sum_credits(&self.account, &saved.number)?;
            let set_off_amount = saved.amount - saved.remainder - credited_amount;
            if set_off_amount > Amount::ZERO {
                self.warnings.push(format!(
                    "invoice {:?} is cancelled, but {set_off_amount} of it was set off; {:?} gets that back only by a credit note",
                    saved.number,
                    self.account.get_peer_name()
                ));
            }
        }
        let surplus = (open_amount + difference - saved.remainder).max(Amount::ZERO);
        Ok(KnownInvoice { row, saved, difference, surplus, ambiguity })
    }

    /// The node applies a credit that names no invoice to the oldest one, and an accounting program to any. Where the
    /// files show that much of the credit notes as applied, the differences cancel out, and a new invoice is posted
    /// without that reduction. Other such differences are held, but booking them could count the credit twice.
    fn offset_reallocated_credits(
        &self,
        invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
        credit_notes: &[(Receivable, Amount)],
        history: &mut ReductionHistory,
    ) -> Result<(), ReportError> {
        let may_be_credited = |invoice: &KnownInvoice| {
            invoice.difference > Amount::ZERO && invoice.row.item.settlement.is_some() && !invoice.row.item.is_cancelled
        };
        let sum_excess = |get_amount: fn(&Receivable) -> Amount| {
            credit_notes
                .iter()
                .map(|(saved, open_amount)| get_amount(saved) - *open_amount)
                .fold(Amount::ZERO, add_capped)
        };
        let applied_credit = sum_excess(|saved| saved.amount);
        if applied_credit == Amount::ZERO && !invoices.iter().any(may_be_credited) {
            return Ok(());
        }
        let mut reallocated_amount = sum_excess(|saved| saved.remainder);
        for invoice in invoices.iter().filter(|invoice| invoice.surplus > Amount::ZERO) {
            let (_, unnamed_amount) = history.sum_credits(&self.account, &invoice.saved.number)?;
            reallocated_amount = add_capped(reallocated_amount, unnamed_amount.min(invoice.surplus));
        }
        let mut explained_amount = reallocated_amount.min(applied_credit);
        for invoice in invoices.iter_mut().filter(|invoice| may_be_credited(invoice)) {
            let amount = explained_amount.min(invoice.difference);
            explained_amount -= amount;
            invoice.difference -= amount;
            if reallocated_amount > applied_credit {
                invoice.ambiguity =
                    Some("the node may have applied its payment or credit note to another invoice".into());
            }
        }
        new_invoices.iter_mut().for_each(|row| explained_amount -= undo_credit(row, explained_amount));
        Ok(())
    }

    fn resolve_difference(&mut self, invoice: KnownInvoice) -> Result<(), ReportError> {
        let KnownInvoice { row, saved, difference: amount, ambiguity, .. } = invoice;
        let remainder = saved.remainder;
        let held_amount = self.release_excess_holds(row, &saved.number, amount)?;
        if amount == Amount::ZERO {
            return Ok(());
        }
        if saved.sequence.is_none() {
            self.warnings.push(format!(
                "invoice {:?} is queued, and can be set off before its hold is saved; `sinbrook withdraw` deletes it",
                saved.number
            ));
        }
        let staleness = self.firm.check_caught_up(self.account.link).err().filter(|_| self.options.settle);
        let ambiguity = ambiguity.or(staleness.map(|error| error.message));
        let kind = row.item.settlement.filter(|_| ambiguity.is_none() && !row.is_refused());
        let cause = ambiguity.unwrap_or_else(|| match &row.item.status {
            ItemStatus::Open => format!("the file has {} open", row.item.amount),
            ItemStatus::Closed(reason) | ItemStatus::Unclear(reason) => reason.clone(),
        });
        let (state, action) = match kind {
            Some(kind) if self.options.settle => (ImportState::New, format!("booked as a {kind}")),
            Some(kind) => (ImportState::Held, format!("held; import again with --settle to book it as a {kind}")),
            None => (ImportState::Held, "held until a payment or a credit note names the invoice".into()),
        };
        row.difference = Some(Difference { amount, kind });
        row.outcome.error = None;
        row.outcome.set_state(state, format!("the node has {remainder} open, but {cause}; {amount} is {action}"));
        let document = match kind.filter(|_| self.options.settle) {
            Some(kind) => build_settlement(&saved.number, kind, amount, remainder - amount),
            None if held_amount >= amount => return Ok(()),
            None => build_hold(&saved.number, amount - held_amount, self.account.count_entries()),
        };
        self.plan_document(row, document)
    }

    /// Handles earlier imports' holds beyond `difference`, and returns what stays held. They end only on request,
    /// because the file may be older than the one that caused them.
    fn release_excess_holds(
        &mut self,
        row: &mut ImportedItem,
        invoice: &str,
        difference: Amount,
    ) -> Result<Amount, ReportError> {
        let held_amount = self.get_held_amount(invoice);
        let holds: Vec<_> = self
            .account
            .list_own_holds(invoice)
            .filter(|share| share.hold.starts_with(NUMBER_PREFIX))
            .cloned()
            .collect();
        let import_amount: Amount = holds.iter().map(|share| share.amount).sum();
        let is_listed = self.listed_numbers.contains(&(Some(self.account.link), get_number_key(invoice)));
        if import_amount <= difference || row.is_refused() || !is_listed {
            return Ok(held_amount);
        }
        if !self.options.release {
            let advice = "if this file is the latest export, import it again with --release";
            row.outcome.set_state(ImportState::Held, format!("an earlier import holds {import_amount}; {advice}"));
            return Ok(held_amount);
        }
        row.outcome.set_state(ImportState::New, format!("the hold of {import_amount} is released"));
        for share in holds {
            self.plan_document(row, Document { number: share.hold, body: DocumentBody::Release(ReleaseTarget::Hold) })?;
        }
        Ok(held_amount - import_amount)
    }

    fn get_held_amount(&self, invoice: &str) -> Amount {
        self.account.list_own_holds(invoice).map(|share| share.amount).sum()
    }
}

/// Returns whether both the row `item` and the node show a part of `saved` as open.
fn is_partly_paid(item: &ImportItem, saved: &Receivable) -> bool {
    let is_part = |amount| (Amount(1)..saved.amount).contains(&amount);
    item.status == ItemStatus::Open && item.settlement.is_some() && is_part(item.amount) && is_part(saved.remainder)
}

/// Raises the amount of the new invoice in `row` towards its total by up to `credit`, and returns the increase.
fn undo_credit(row: &mut ImportedItem, credit: Amount) -> Amount {
    let amount = (row.item.total.unwrap_or_default() - row.item.amount).clamp(Amount::ZERO, credit);
    if amount > Amount::ZERO {
        row.item.amount += amount;
        row.outcome.message = Some(format!("this includes {amount} that a saved credit note deducts"));
    }
    amount
}

fn build_hold(invoice: &str, amount: Amount, entry_count: u64) -> Document {
    let body = DocumentBody::Hold { amount, reason: HoldReason::Receivable, invoices: vec![invoice.into()] };
    Document { number: format!("{} #{entry_count}", build_number_stem(invoice)), body }
}

/// Its number names the `remainder` that it leaves, which never recurs.
fn build_settlement(invoice: &str, kind: SettlementKind, amount: Amount, remainder: Amount) -> Document {
    let body = match kind {
        SettlementKind::Payment => DocumentBody::Payment { amount, invoices: vec![invoice.into()], announcement: None },
        SettlementKind::CreditNote => {
            DocumentBody::CreditNote { amount, invoice: Some(invoice.into()), issue_date: None }
        }
    };
    Document { number: format!("{} to {remainder}", build_number_stem(invoice)), body }
}

fn build_number_stem(invoice: &str) -> String {
    format!("{NUMBER_PREFIX}{}", &invoice[..invoice.floor_char_boundary(MAX_QUOTED_NUMBER_BYTES)])
}
