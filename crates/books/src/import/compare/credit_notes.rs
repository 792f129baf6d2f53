//! Decides whether a new credit note lowers the debt: its invoice may not be posted, or may be posted net of it.

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::doubts::Doubt;
use super::report::ImportedItem;
use crate::import::deductions::Deduction;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{DoubtfulCredit, Note};
use crate::import::outcome::{ImportState, RowError};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Reduction;

/// The most invoices with which a credit note that names none is compared.
const MAX_COMPARED_INVOICE_COUNT: usize = 100;

/// What the files say about the invoices of a trustline, and the credit notes that they leave in doubt.
#[derive(Default)]
pub(super) struct CreditNoteEvidence {
    /// By number key: what is open of each invoice whose row follows payments and credits.
    open_amounts: HashMap<String, Amount>,
    /// The issue dates of those rows.
    issue_dates: BTreeSet<Date>,
    /// The number keys of the invoices that are not shown as paid.
    unpaid_keys: HashSet<String>,
    /// The numbers of those, by total.
    unpaid_numbers: HashMap<Amount, Vec<String>>,
    /// The trustline's deductions, once a credit note that names no invoice has needed them.
    deductions: Option<Vec<Deduction>>,
    /// The refused credit notes that may lower the debt.
    pub doubts: Vec<Doubt>,
    /// The parts of the receipts that the node lacks.
    pub receipt_parts: Vec<DoubtfulCredit>,
}

impl CreditNoteEvidence {
    /// Returns what the files show as open of the invoice of `deduction`.
    fn find_open_amount(&self, deduction: &Deduction) -> Option<Amount> {
        self.open_amounts.get(&get_number_key(&deduction.invoice.number)).copied()
    }

    /// Returns the earliest day on which the export can have been made. An invoice may be dated after `today`.
    pub fn find_export_date(&self, today: Date) -> Option<Date> {
        self.issue_dates.range(..=today).next_back().copied()
    }

    pub fn add_row(&mut self, row: &ImportedItem) {
        let (item, key) = (&row.item, get_number_key(row.get_saved_number()));
        if item.kind != ItemKind::Invoice {
            return;
        }
        let is_reduced = !item.is_prepaid && item.total.is_some_and(|total| total != item.amount);
        if item.settlement.is_some() && (item.has_open_amount || is_reduced) {
            self.open_amounts.insert(key.clone(), item.amount);
            self.issue_dates.extend(item.issue_date.filter(|_| !row.is_e_invoice));
        }
        if !item.is_paid() {
            let total = item.total.unwrap_or(item.amount);
            self.unpaid_keys.insert(key);
            self.unpaid_numbers.entry(total).or_default().push(row.get_saved_number().into());
        }
    }
}

impl Comparison<'_> {
    /// Returns whether the credit note of `row` is to be posted. Otherwise it sets the row's outcome.
    pub(super) fn check_credit_note(
        &mut self,
        row: &mut ImportedItem,
        evidence: &mut CreditNoteEvidence,
    ) -> Result<bool, ReportError> {
        let item = &row.item;
        if let Some(invoice) = self.account.notes.including_invoices.get(&get_number_key(&item.number))
            && !item.has_open_amount
        {
            let message = format!("invoice {invoice:?} was posted net of it");
            row.outcome.set_state(ImportState::AlreadySaved, message);
            return Ok(false);
        }
        let find_invoices = |number: &String| self.account.find_similar_documents(DocumentKind::Invoice, number);
        let invoices = item.invoice.as_ref().map(find_invoices).transpose()?.unwrap_or_default();
        if item.status != ItemStatus::Open {
            if item.invoice.is_none() || !invoices.is_empty() {
                evidence.doubts.push(Doubt::new(row, invoices.first().map(|invoice| invoice.number.clone())));
            }
            return Ok(false);
        }
        if invoices.is_empty()
            && let Some(cause) = self.find_unposted_invoice(item, evidence)?
        {
            let message = format!("{cause}; issue it by hand if it lowers the customer's other debt");
            row.outcome.set_error(RowError::new("unclear", message));
            return Ok(false);
        }
        // A file with open amounts shows a credit note as open only while it is applied to no invoice.
        if item.has_open_amount {
            return Ok(true);
        }
        if item.invoice.is_none() && self.may_have_closed_invoice(item.amount, item.issue_date) {
            let message = "it may be what has closed an invoice of the same amount that is not posted; \
                           issue it by hand if it lowers the customer's other debt";
            evidence.doubts.push(Doubt::new(row, None));
            row.outcome.set_error(RowError::new("unclear", message));
            return Ok(false);
        }
        let deductions = self.list_shared_deductions(item)?;
        if !deductions.is_empty() {
            return self.compare_with_shared_deductions(row, &deductions, evidence);
        }
        let mut numbers: Vec<_> = invoices.into_iter().map(|invoice| invoice.number).collect();
        if item.invoice.is_none() {
            if evidence.deductions.is_none() {
                evidence.deductions = Some(self.account.list_all_deductions()?);
            }
            let date = item.issue_date.unwrap_or(self.firm.view.today);
            let deductions = evidence.deductions.iter().flatten().filter(|deduction| {
                deduction.may_include_credit_note(item.amount, item.issue_date) && deduction.is_near_credit_note(date)
            });
            numbers
                .extend(deductions.take(MAX_COMPARED_INVOICE_COUNT).map(|deduction| deduction.invoice.number.clone()));
        }
        let mut deductions = Vec::new();
        for number in numbers {
            deductions.extend(self.account.find_deduction(&number)?);
        }
        deductions.retain(|deduction| deduction.may_include_credit_note(item.amount, item.issue_date));
        let rank_deduction = |deduction: &Deduction| {
            let is_lowered = evidence.find_open_amount(deduction) == Some(deduction.invoice.remainder - item.amount);
            (deduction.amount != Some(item.amount), !is_lowered, deduction.amount.is_none())
        };
        match deductions.into_iter().min_by_key(rank_deduction) {
            Some(deduction) => self.compare_with_deduction(row, &deduction, evidence),
            None if item.list_references().next().is_none()
                && !self.options.complete
                && self.precedes_complete_export(row) =>
            {
                let message = "it may reverse an invoice that a complete export with later invoices has not posted; \
                               issue it by hand if it lowers the customer's other debt";
                evidence.doubts.push(Doubt::new(row, None));
                row.outcome.set_error(RowError::new("unclear", message));
                Ok(false)
            }
            None => Ok(true),
        }
    }

    /// Returns the deductions that may include a part of `credit_note`, if it names several invoices and all amounts are known.
    fn list_shared_deductions(&self, credit_note: &ImportItem) -> Result<Vec<Deduction>, ReportError> {
        let mut deductions = Vec::new();
        for number in credit_note.list_references().filter(|_| credit_note.invoice.is_none()) {
            for invoice in self.account.find_similar_documents(DocumentKind::Invoice, number)? {
                deductions.extend(self.account.find_deduction(&invoice.number)?);
            }
        }
        deductions.retain(|deduction| deduction.may_include_credit_note(Amount(1), credit_note.issue_date));
        Ok(if deductions.iter().all(|deduction| deduction.amount.is_some()) { deductions } else { Vec::new() })
    }

    /// Returns whether the credit note of `row` is further credit than the `deductions` of its invoices, among which the
    /// accounting program may have divided it.
    fn compare_with_shared_deductions(
        &mut self,
        row: &mut ImportedItem,
        deductions: &[Deduction],
        evidence: &mut CreditNoteEvidence,
    ) -> Result<bool, ReportError> {
        let (amount, mut reductions) = (row.item.amount, Vec::new());
        for number in row.item.list_references() {
            for invoice in self.account.find_similar_documents(DocumentKind::Invoice, number)? {
                let open_amount = evidence.open_amounts.get(&get_number_key(&invoice.number));
                reductions.push(open_amount.map(|open_amount| (invoice.remainder - *open_amount).max(Amount::ZERO)));
            }
        }
        let further_reduction = reductions.into_iter().collect::<Option<Vec<_>>>().map(Amount::sum_capped);
        let get_room =
            |deduction: &Deduction| (deduction.amount.unwrap_or_default() - deduction.paid_amount).max(Amount::ZERO);
        let room = Amount::sum_capped(deductions.iter().map(get_room));
        if room >= amount && self.options.release && further_reduction == Some(Amount::ZERO) {
            let mut remaining_amount = amount;
            for deduction in deductions {
                let share = get_room(deduction).min(remaining_amount);
                remaining_amount -= share;
                if share > Amount::ZERO {
                    let note = Note::Includes(deduction.invoice.number.clone(), row.item.number.clone(), share);
                    self.account.plan_note(&note, &mut self.findings.submissions)?;
                }
            }
            row.outcome.set_state(ImportState::AlreadySaved, "its invoices were posted net of it".into());
        } else if further_reduction == Some(amount) {
            return Ok(true);
        } else {
            let message = format!(
                "a part of it may be in {}; import it together with the latest export of open amounts and --release, \
                 or issue by hand with --yes what is further credit",
                deductions[0].format_label()
            );
            row.outcome.set_error(RowError::new("unclear", message));
            evidence.doubts.push(Doubt::new(row, Some(deductions[0].invoice.number.clone())));
        }
        Ok(false)
    }

    /// Notes how old the export can be, if that may prove a credit note to be deducted from one of the new `invoices`.
    pub(super) fn note_export_date(
        &mut self,
        invoices: &[&mut ImportedItem],
        evidence: &CreditNoteEvidence,
    ) -> Result<(), ReportError> {
        let today = self.firm.view.today;
        let Some(date) = evidence.find_export_date(today) else { return Ok(()) };
        let is_reduced = |item: &ImportItem| !item.is_prepaid && item.total > Some(item.amount);
        if invoices.iter().any(|row| is_reduced(&row.item) && row.item.issue_date < Some(date)) {
            self.account.plan_note(&Note::ExportDate(today, date), &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns whether a credit note of `date` has not lowered the invoice of `deduction` any further: an export that
    /// was made after it shows no other reduction, or the customer has paid all that was posted.
    fn is_fully_owed(
        &self,
        deduction: &Deduction,
        date: Date,
        evidence: &CreditNoteEvidence,
    ) -> Result<bool, ReportError> {
        let invoice = &deduction.invoice;
        let is_later_export = self.options.release || evidence.find_export_date(self.firm.view.today) > Some(date);
        // An open amount of zero would hide a further reduction.
        let expected_amount = if invoice.remainder > Amount::ZERO { invoice.remainder } else { invoice.amount };
        let is_unchanged = evidence.find_open_amount(deduction).is_some_and(|amount| amount >= expected_amount);
        Ok(self.account.notes.export_dates.get(&deduction.date).is_some_and(|export_date| *export_date > date)
            || (is_later_export && is_unchanged)
            || self.account.sum_named_credits(invoice)? == invoice.amount
            || self.is_paid_after_set_offs(deduction)?)
    }

    /// Returns whether a payment of exactly the remainder has closed the invoice of `deduction` after its set-offs. That
    /// proves nothing if they equal the deduction, because the customer may have deducted a credit note and no set-off.
    fn is_paid_after_set_offs(&self, deduction: &Deduction) -> Result<bool, ReportError> {
        let invoice = &deduction.invoice;
        let reductions = self.account.list_reductions(invoice.sequence.as_slice())?.remove(&invoice.number);
        let reductions = reductions.unwrap_or_default();
        let Some(Reduction { amount, source: Some((DocumentKind::Payment, number)), .. }) = reductions.last() else {
            return Ok(false);
        };
        let set_offs = reductions.iter().filter(|reduction| reduction.source.is_none());
        let set_off_amounts: Vec<_> = set_offs.map(|reduction| reduction.amount).collect();
        let set_off_sum = Amount::sum_capped(set_off_amounts.iter().copied());
        let payment = self.account.find_exact(DocumentKind::Payment, number)?;
        Ok(payment.is_some_and(|payment| payment.amount == *amount)
            && deduction.amount.is_some_and(|deducted| deducted != set_off_sum && !set_off_amounts.contains(&deducted))
            && self.account.sum_named_credits(invoice)? + set_off_sum == invoice.amount)
    }

    /// Ends the holds of the credit notes that equal a deduction, as far as the files or the log now prove them to be that.
    pub(super) fn confirm_credit_notes(&mut self, evidence: &CreditNoteEvidence) -> Result<(), ReportError> {
        for (invoice, number, amount, date) in self.account.notes.unproven_credit_notes.clone() {
            if !self.account.notes.including_invoices.contains_key(&get_number_key(&number))
                && self.account.find_similar_documents(DocumentKind::CreditNote, &number)?.is_empty()
                && let Some(deduction) = self.account.find_deduction(&invoice)?
                && deduction.amount == Some(amount)
                && deduction.has_room_for(amount)
                && self.is_fully_owed(&deduction, date, evidence)?
            {
                self.account.plan_note(&Note::Includes(invoice, number, amount), &mut self.findings.submissions)?;
            }
        }
        Ok(())
    }

    /// Returns why `credit_note` may reverse an invoice that the trustline does not have.
    fn find_unposted_invoice(
        &self,
        credit_note: &ImportItem,
        evidence: &CreditNoteEvidence,
    ) -> Result<Option<String>, ReportError> {
        for number in credit_note.list_references() {
            let is_doubtful = !credit_note.has_open_amount || evidence.unpaid_keys.contains(&get_number_key(number));
            if is_doubtful && !self.has_invoice(number)? {
                return Ok(Some(format!("it corrects invoice {number:?}, and this trustline has none of that number")));
            }
        }
        if credit_note.list_references().next().is_some() {
            return Ok(None);
        }
        for number in
            evidence.unpaid_numbers.get(&credit_note.amount).into_iter().flatten().take(MAX_COMPARED_INVOICE_COUNT)
        {
            if !self.has_invoice(number)? {
                return Ok(Some("it may reverse an invoice of the same amount that is not posted".into()));
            }
        }
        Ok(None)
    }

    /// Returns whether the credit note of `row` is further credit than `deduction`, which may include it.
    fn compare_with_deduction(
        &mut self,
        row: &mut ImportedItem,
        deduction: &Deduction,
        evidence: &mut CreditNoteEvidence,
    ) -> Result<bool, ReportError> {
        let (amount, invoice) = (row.item.amount, &deduction.invoice);
        let open_amount = evidence.find_open_amount(deduction);
        let is_equal = deduction.amount == Some(amount) && row.item.invoice.is_some();
        // An old export may have deducted a payment of that amount, and lack the credit note.
        let earlier_date = row.item.issue_date.filter(|date| is_equal && deduction.is_proven_by(*date));
        let is_proven = match earlier_date {
            Some(date) => deduction.precedes_invoice(date) || self.is_fully_owed(deduction, date, evidence)?,
            None => false,
        };
        let is_included = is_proven
            || (is_equal && self.account.get_state(DocumentKind::Invoice, &invoice.number) == ImportState::New)
            || (self.options.release && open_amount.is_some_and(|open_amount| open_amount >= invoice.remainder));
        if is_included && deduction.has_room_for(amount) {
            let note = Note::Includes(invoice.number.clone(), row.item.number.clone(), amount);
            self.account.plan_note(&note, &mut self.findings.submissions)?;
            row.outcome
                .set_state(ImportState::AlreadySaved, format!("invoice {:?} was posted net of it", invoice.number));
        } else if open_amount == Some(invoice.remainder - amount) {
            return Ok(true);
        } else if let Some(date) = earlier_date.filter(|_| deduction.has_room_for(amount)) {
            let note = Note::MayInclude(invoice.number.clone(), row.item.number.clone(), amount, date);
            self.account.plan_note(&note, &mut self.findings.submissions)?;
            let message = format!(
                "it is probably {}; its amount is held until an export with a later invoice, or with --release, shows no \
                 further reduction",
                deduction.format_label()
            );
            row.outcome.set_state(ImportState::Held, message);
            evidence.doubts.push(Doubt::new(row, Some(invoice.number.clone())));
        } else {
            let message = format!(
                "it may be part of {}; import it together with the latest export of open amounts and --release, \
                 or issue it by hand with --yes if it is further credit",
                deduction.format_label()
            );
            row.outcome.set_error(RowError::new("unclear", message));
            evidence.doubts.push(Doubt::new(row, Some(invoice.number.clone())));
        }
        Ok(false)
    }
}
