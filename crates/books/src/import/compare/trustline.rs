//! Compares the rows of one trustline with its account, and plans the new documents.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};

use super::changed_rows::OTHER_CUSTOMER_REASON;
use super::comparison::{Comparison, IdentifiedRows};
use super::credits::sum_capped;
use super::doubts::Doubt;
use super::identity::{DocumentMatch, find_conflict, find_unlisted_document, identify_item, may_be_converted};
use super::report::ImportedItem;
use super::skipped::describe_skipped;
use crate::calendar::to_protocol_date;
use crate::import::deductions::Deduction;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::matching::is_same_firm;
use crate::import::notes::Note;
use crate::import::outcome::{ImportState, RowError};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// The rows of all files that belong to one trustline.
#[derive(Default)]
pub(super) struct TrustlineRows<'r> {
    pub items: Vec<&'r mut ImportedItem>,
    pub payments: Vec<ImportItem>,
}

impl Comparison<'_> {
    /// Sets the outcome of each row.
    pub fn compare_rows(mut self, mut rows: TrustlineRows) -> Result<(), ReportError> {
        let first_unlisted_index = self.findings.unlisted_rows.len();
        let first_unapplied_set_off = self.remove_notices(&mut rows)?;
        self.restore_unlisted_allocations(&mut rows)?;
        let receipts = self.match_receipts(&mut rows)?;
        self.note_stale_import(&rows)?;
        let has_receipts = !rows.payments.is_empty();
        let mut identified =
            IdentifiedRows { first_unapplied_set_off, has_receipts, receipts, ..IdentifiedRows::default() };
        self.identify_rows(rows.items, &mut identified)?;
        self.resolve_references(&mut identified)?;
        self.link_earlier_returns(&mut identified)?;
        // A credit note for a known invoice may explain that invoice's lower open amount.
        let (mut unchecked_rows, mut deferred_rows) = (Vec::new(), Vec::new());
        self.note_totals(identified.known_invoices.iter_mut().map(|row| &mut **row), false)?;
        self.confirm_credit_notes(&identified.evidence)?;
        identified.new_credit_amount = sum_capped(identified.new_credit_notes.iter().map(|row| row.item.amount));
        for row in std::mem::take(&mut identified.new_credit_notes) {
            if self.find_credited_invoice(&row.item)?.is_none() {
                unchecked_rows.push(row);
            } else if self.check_credit_note(row, &mut identified.evidence)? && !self.try_plan_row(row)? {
                deferred_rows.push(row);
            }
        }
        self.resolve_differences(&mut identified, &rows.payments)?;
        let IdentifiedRows {
            mut known_invoices,
            receipts,
            mut new_invoices,
            mut evidence,
            mut skipped_invoices,
            mut stated_invoices,
            ..
        } = identified;
        skipped_invoices.extend(new_invoices.iter().filter_map(|row| describe_skipped(row)));
        self.note_skipped_invoices(skipped_invoices)?;
        stated_invoices.extend(new_invoices.iter().filter_map(|row| self.describe_open_amount(row)));
        let open_rows = known_invoices.iter().chain(&new_invoices).filter(|row| self.may_release(row));
        let released_invoices: HashSet<_> = open_rows.map(|row| row.get_saved_number().to_owned()).collect();
        self.refuse_reduced_invoices(&mut new_invoices)?;
        let refused_invoices: Vec<_> = new_invoices.extract_if(.., |row| row.is_refused()).collect();
        new_invoices.retain(|row| row.item.status == ItemStatus::Open);
        self.note_totals(new_invoices.iter_mut().map(|row| &mut **row), true)?;
        self.note_export_date(&new_invoices, &evidence)?;
        let early_credits = self.match_early_credit_notes(&new_invoices, &unchecked_rows)?;
        let mut awaited_ids = self.plan_undeducted_credits(&early_credits)?;
        let may_be_set_off = !new_invoices.is_empty() && self.account.has_clearable_payables();
        // An invoice that is over the limit may fit after the credit notes.
        let mut deferred_invoices = Vec::new();
        for row in new_invoices {
            if !row.is_refused() && !self.try_plan_row(row)? {
                deferred_invoices.push(row);
            }
        }
        deferred_rows.into_iter().try_for_each(|row| self.plan_credit_note(row, &mut evidence.doubts))?;
        if may_be_set_off && self.account.can_defer_set_offs() {
            awaited_ids.extend(self.hold_for_credit_notes(&unchecked_rows)?);
        }
        let mut unheld_credit_notes = Vec::new();
        for row in unchecked_rows {
            let doubt_count = evidence.doubts.len();
            if self.check_credit_note(row, &mut evidence)? {
                self.plan_credit_note(row, &mut evidence.doubts)?;
            } else if row.is_refused() && evidence.doubts.len() == doubt_count {
                self.note_early_credit_note(row)?;
                unheld_credit_notes.push(&*row);
            }
        }
        deferred_invoices.into_iter().try_for_each(|row| self.plan_row(row))?;
        evidence.doubts.extend(self.list_undeducted_doubts(early_credits)?);
        evidence.doubts.extend(self.extract_reference_doubts(&mut unheld_credit_notes)?);
        self.note_open_amounts(stated_invoices, &unheld_credit_notes)?;
        self.hold_doubts(evidence.doubts, evidence.receipt_parts, &awaited_ids, &released_invoices)?;
        self.limit_settlements(&mut known_invoices, first_unlisted_index)?;
        self.ask_about_candidates(receipts, known_invoices.into_iter().chain(refused_invoices).collect())
    }

    /// Notes what the amounts of the invoices of `rows` are net of. If they `are_new`, the notes precede them, so that
    /// no crash leaves an invoice without its note.
    fn note_totals<'r>(
        &mut self,
        rows: impl Iterator<Item = &'r mut ImportedItem>,
        are_new: bool,
    ) -> Result<(), ReportError> {
        let (mut numbers_without_total, today) = (Vec::new(), self.firm.view.today);
        for row in rows {
            if row.is_refused() && !self.has_regained_deduction(row)? {
                continue;
            }
            let (item, number) = (&row.item, row.get_saved_number());
            let notes = self.account.notes.invoices.get(number);
            let noted_total = notes.map(|notes| notes.total);
            let Some(total) = item.total else {
                numbers_without_total.extend(
                    (are_new && item.has_open_amount && noted_total.flatten().is_none()).then(|| number.into()),
                );
                continue;
            };
            let import_date = match (are_new, notes) {
                // An earlier import may have noted an invoice that was then refused or withdrawn.
                (true, _) => {
                    (total > item.amount || noted_total.is_some_and(|noted| noted != Some(total))).then_some(today)
                }
                (false, None) => {
                    let saved = self.account.find_exact(DocumentKind::Invoice, number)?;
                    saved.filter(|saved| total > saved.amount).map(|saved| saved.booking_date.unwrap_or(today))
                }
                // QuickBooks voids an invoice by setting its total to zero.
                (false, Some(_)) if total == Amount::ZERO => None,
                (false, Some(notes)) => notes.total.is_none().then_some(notes.import_date),
            };
            let build_note = if item.is_prepaid { Note::PrepaidTotal } else { Note::Total };
            let note = import_date.map(|date| build_note(number.into(), total, date));
            if let Some(note) = note
                && !self.account.plan_note(&note, &mut self.findings.submissions)?
                && are_new
            {
                let message = "its number is too long to note what is deducted from it; issue it by hand";
                row.outcome.set_error(RowError::new("unclear", message));
            }
        }
        for note in Note::list_without_total(numbers_without_total, today) {
            self.account.plan_note(&note, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns whether `row` has more open of an invoice than a file without totals had, as after a deducted payment is
    /// returned.
    fn has_regained_deduction(&self, row: &ImportedItem) -> Result<bool, ReportError> {
        let deduction = self.account.find_deduction(row.get_saved_number())?;
        Ok(deduction.is_some_and(|Deduction { invoice, amount, .. }| {
            amount.is_none()
                && row.item.status == ItemStatus::Open
                && row.item.amount > invoice.amount
                && row.item.issue_date == invoice.issue_date
        }))
    }

    fn identify_rows<'r>(
        &mut self,
        rows: Vec<&'r mut ImportedItem>,
        identified: &mut IdentifiedRows<'r>,
    ) -> Result<(), ReportError> {
        for (row, identity) in self.list_distinct_rows(rows, identified)? {
            if row.item.kind == ItemKind::Invoice && row.item.status == ItemStatus::Open {
                let is_missing = row.is_e_invoice && self.has_tables && self.options.complete;
                let contradiction = match &identity {
                    DocumentMatch::Known(known)
                        if is_missing
                            && known.remainder == Amount::ZERO
                            && !self.account.notes.restoring_invoices.contains_key(&known.number) =>
                    {
                        None
                    }
                    _ if is_missing => Some("the complete export lacks it, and an e-invoice shows no payment".into()),
                    DocumentMatch::New(_) => (self.find_earlier_contradiction(row, identified.has_receipts))
                        .or_else(|| self.find_lower_open_amount(row)),
                    DocumentMatch::Known(_) => None,
                };
                row.item.status = contradiction.map_or(ItemStatus::Open, ItemStatus::Unclear);
            }
            if let (DocumentMatch::New(_), ItemStatus::Open) = (&identity, &row.item.status) {
                row.item.status = row.item.contradiction.take().map_or(ItemStatus::Open, ItemStatus::Unclear);
            }
            if let ItemStatus::Unclear(reason) = &row.item.status {
                row.outcome.set_error(RowError::new("unclear", reason));
            }
            identified.evidence.add_row(row);
            match identity {
                DocumentMatch::Known(known) => self.add_known_row(identified, row, known)?,
                DocumentMatch::New(_) => self.add_new_row(identified, row)?,
            }
        }
        self.refuse_converted_numbers(identified)
    }

    /// Refuses each new invoice that may be an unlisted open invoice whose number a spreadsheet has converted.
    fn refuse_converted_numbers(&mut self, identified: &mut IdentifiedRows) -> Result<(), ReportError> {
        let mut new_invoices = std::mem::take(&mut identified.new_invoices);
        let rows: Vec<_> = new_invoices.iter_mut().filter(|row| may_be_converted(&row.item.number)).collect();
        let mut invoices = if rows.is_empty() { Vec::new() } else { self.account.list_open_invoices()? };
        invoices.retain(|saved| {
            !may_be_converted(&saved.number)
                && !self.listed_numbers.contains(&(Some(saved.link), get_number_key(&saved.number)))
        });
        let numbers: HashMap<_, _> =
            invoices.into_iter().map(|saved| ((saved.amount, saved.issue_date), saved.number)).collect();
        for row in rows {
            let mut amounts = row.item.total.into_iter().chain([row.item.amount]);
            if let Some(number) = amounts.find_map(|amount| numbers.get(&(amount, row.item.issue_date))) {
                let message = format!(
                    "a spreadsheet may have made it of {number:?}, which has the same amount and date; \
                     export the numbers as text, or issue it by hand if it is another invoice"
                );
                row.outcome.set_error(RowError::new("ambiguous_number", message));
                identified.add_ambiguous_invoices(&row.item, [number.clone()]);
            }
        }
        identified.new_invoices = new_invoices;
        Ok(())
    }

    /// Returns the first row of each document. Several files, or several spellings, may list the same one. What the
    /// refused rows may be is added to `identified`.
    fn list_distinct_rows<'r>(
        &self,
        rows: Vec<&'r mut ImportedItem>,
        identified: &mut IdentifiedRows,
    ) -> Result<Vec<(&'r mut ImportedItem, DocumentMatch)>, ReportError> {
        let get_key = |item: &ImportItem| (item.kind, get_number_key(&item.number));
        let listed_dates: HashSet<_> = rows.iter().map(|row| (get_key(&row.item), row.item.issue_date)).collect();
        let mut new_documents = HashMap::<_, Vec<Receivable>>::new();
        let (mut distinct_rows, mut indexes) = (BTreeMap::<_, (&mut ImportedItem, _)>::new(), HashMap::new());
        let mut prefix_index = self.load_prefix_index(&rows)?;
        // A row without a date may be the document of any year, so it is compared after those with one.
        let mut rows: Vec<_> = rows.into_iter().enumerate().collect();
        rows.sort_by_key(|(_, row)| row.item.issue_date.is_none());
        for (row_index, mut row) in rows {
            row.outcome = self.account.build_outcome();
            let (key, kind) = (get_key(&row.item), row.item.get_document_kind());
            let is_distinct = |date| self.options.yearly_numbers || listed_dates.contains(&(key.clone(), Some(date)));
            let mut candidates = self.account.find_similar_documents(kind, &row.item.number)?;
            candidates.extend(new_documents.get(&key).into_iter().flatten().cloned());
            let is_used = !candidates.is_empty();
            let candidates =
                if is_used { Ok(candidates) } else { self.find_with_other_prefix(&row.item, &prefix_index) };
            let identify_row = |candidates: Vec<Receivable>| {
                let numbers = candidates.iter().map(|candidate| candidate.number.clone()).collect();
                identify_item(&row.item, candidates, is_distinct).map_err(|error| (error, numbers))
            };
            let identity = match candidates.and_then(identify_row) {
                Ok(identity) => identity,
                Err((error, numbers)) => {
                    row.outcome.set_error(error);
                    identified.add_ambiguous_invoices(&row.item, numbers);
                    identified.evidence.doubts.extend(Doubt::from_ambiguous_row(row, is_used));
                    continue;
                }
            };
            let (DocumentMatch::Known(Receivable { number, .. }) | DocumentMatch::New(number)) = &identity;
            row.saved_number = Some(number.clone()).filter(|number| *number != row.item.number);
            let index = *indexes.entry((kind, number.clone())).or_insert(row_index);
            if let Some((first, _)) = distinct_rows.get_mut(&index) {
                if first.is_e_invoice && !row.is_e_invoice && kind == DocumentKind::Invoice {
                    std::mem::swap(first, &mut row);
                }
                mark_repeat(first, row);
                let is_other_document = row.is_refused() || row.item.number.is_empty();
                let is_doubtful = is_other_document && kind == DocumentKind::CreditNote && row.item.invoice.is_none();
                let other_date = first.item.issue_date.filter(|_| !row.item.number.is_empty());
                identified.evidence.doubts.extend(is_doubtful.then(|| Doubt::from_conflict(row, other_date)));
                continue;
            }
            if let DocumentMatch::New(number) = &identity {
                let document =
                    Receivable::new(self.account.link, kind, number.clone(), row.item.amount, row.item.issue_date);
                prefix_index.add_document(document.clone());
                new_documents.entry(key).or_default().push(document);
            }
            distinct_rows.insert(row_index, (row, identity));
        }
        Ok(distinct_rows.into_values().collect())
    }

    fn add_known_row<'r>(
        &mut self,
        rows: &mut IdentifiedRows<'r>,
        row: &'r mut ImportedItem,
        known: Receivable,
    ) -> Result<(), ReportError> {
        let state = self.account.get_state(known.kind, &known.number);
        let is_changed_in_outbox = (state, &row.item.status) == (ImportState::Queued, &ItemStatus::Open)
            && row.item.total == Some(row.item.amount)
            && row.item.amount != known.amount;
        let outbox_conflict = is_changed_in_outbox
            .then(|| RowError::new("conflict", format!("it is queued with the amount {}", known.amount)));
        match outbox_conflict.or_else(|| find_conflict(&row.item, &self.account.add_restored_deductions(&known))) {
            _ if row.is_refused() => {}
            Some(conflict) => row.outcome.set_error(conflict),
            None => row.outcome.state = state,
        }
        match row.item.kind {
            ItemKind::Invoice if is_changed_in_outbox => {
                rows.ambiguous_invoices.insert(known.number, row.item.amount);
            }
            ItemKind::Invoice => rows.known_invoices.push(row),
            ItemKind::CreditNote if row.is_refused() => {
                rows.evidence.doubts.push(Doubt::from_conflict(row, known.issue_date))
            }
            ItemKind::CreditNote if row.item.is_cancelled => self.findings.warnings.push(format!(
                "credit note {:?} of {} is cancelled in the file but saved on the trustline; an invoice reverses it",
                known.number, known.amount
            )),
            ItemKind::CreditNote if !self.list_named_invoices(known.kind, &known.number)?.is_empty() => {
                let is_unapplied = row.item.has_open_amount && row.item.amount == known.amount;
                rows.unapplied_credit_notes.extend(is_unapplied.then_some(known.number));
            }
            ItemKind::CreditNote => rows.known_credit_notes.push((known, row.item.amount)),
        }
        Ok(())
    }

    fn add_new_row<'r>(&mut self, rows: &mut IdentifiedRows<'r>, row: &'r mut ImportedItem) -> Result<(), ReportError> {
        let is_open = row.item.status == ItemStatus::Open;
        // A complete export lacks the invoice on the other trustline, which holds it.
        let may_hold_other = row.item.kind == ItemKind::Invoice && !self.options.complete;
        let other = if is_open || may_hold_other { self.find_on_other_trustline(&row.item)? } else { None };
        if let Some(saved) = other.as_ref().filter(|_| may_hold_other) {
            self.findings.add_changed_invoice(self.firm, saved, OTHER_CUSTOMER_REASON, false);
        }
        if !is_open {
            match (row.item.kind, &row.item.status) {
                (ItemKind::Invoice, _) if row.item.is_paid() => rows.new_invoices.push(row),
                (ItemKind::CreditNote, ItemStatus::Unclear(_)) => rows.new_credit_notes.push(row),
                _ => {
                    rows.skipped_invoices.extend(describe_skipped(row));
                    rows.stated_invoices.extend(self.describe_open_amount(row));
                }
            }
            return Ok(());
        }
        match (other, row.item.kind) {
            (Some(saved), _) => {
                let message = format!(
                    "the same number, amount and date are saved on the trustline with {:?}; check the account code, \
                     or cancel it there with a credit note",
                    self.firm.get_trustline(saved.link).get_peer_name()
                );
                row.outcome.set_error(RowError::new("saved_elsewhere", message));
            }
            (None, ItemKind::Invoice) => rows.new_invoices.push(row),
            (None, ItemKind::CreditNote) => rows.new_credit_notes.push(row),
        }
        Ok(())
    }

    /// Finds `item` on a trustline to which no row assigns it, as after its account code has moved.
    fn find_on_other_trustline(&self, item: &ImportItem) -> Result<Option<Receivable>, ReportError> {
        // Without a code that can have moved, an equal number and amount prove too little.
        if item.counterparty_aliases.is_empty()
            && is_same_firm(&item.counterparty, self.account.get_peer_name())
            && item.issue_date.is_none()
        {
            return Ok(None);
        }
        find_unlisted_document(self.firm, self.queued, item, self.listed_numbers)
    }

    fn build_document(&self, row: &ImportedItem) -> Result<Document, ReportError> {
        let (amount, issue_date) = (row.item.amount, row.item.issue_date.map(to_protocol_date));
        let body = match row.item.kind {
            ItemKind::Invoice => {
                DocumentBody::Invoice { amount, issue_date, due_date: row.item.due_date.map(to_protocol_date) }
            }
            ItemKind::CreditNote => {
                DocumentBody::CreditNote { amount, invoice: self.find_credited_invoice(&row.item)?, issue_date }
            }
        };
        Ok(Document { number: row.get_saved_number().into(), body })
    }

    /// Returns the saved number of the invoice that `credit_note` names, if the trustline has that much of it open, or
    /// holds it and has that much uncredited. Otherwise the credit note lowers the customer's debt as a whole.
    fn find_credited_invoice(&self, credit_note: &ImportItem) -> Result<Option<String>, ReportError> {
        let Some(number) = &credit_note.invoice else { return Ok(None) };
        let mut invoices = self.account.find_similar_documents(DocumentKind::Invoice, number)?;
        for original in invoices.clone().iter().filter(|invoice| invoice.remainder < credit_note.amount) {
            invoices.extend(self.account.list_restored_parts(&original.number)?);
        }
        if invoices.iter().any(|invoice| invoice.remainder >= credit_note.amount) {
            invoices.retain(|invoice| invoice.remainder >= credit_note.amount);
        } else {
            // Credit that names no invoice skips a held one.
            invoices.retain(|invoice| {
                invoice.amount - invoice.credited_amount >= credit_note.amount
                    && self.account.list_own_holds(&invoice.number).next().is_some()
            });
        }
        Ok(<[_; 1]>::try_from(invoices).ok().map(|[invoice]| invoice.number))
    }

    fn plan_row(&mut self, row: &mut ImportedItem) -> Result<(), ReportError> {
        let document = self.build_document(row)?;
        if let Some(invoice) = row.item.invoice.as_ref().filter(|_| document.get_named_invoices().is_empty()) {
            row.outcome.message = Some(format!("it credits the account, because less is open of invoice {invoice:?}"));
        }
        self.plan_document(row, document)
    }

    /// Plans the credit note of `row`, and adds it to `doubts` if the ledger would refuse it.
    fn plan_credit_note(&mut self, row: &mut ImportedItem, doubts: &mut Vec<Doubt>) -> Result<(), ReportError> {
        self.plan_row(row)?;
        if self.findings.submissions.last().is_some_and(|submission| submission.document.is_err()) {
            let find_invoices = |number: &String| self.account.find_similar_documents(DocumentKind::Invoice, number);
            let invoices = row.item.invoice.as_ref().map(find_invoices).transpose()?.unwrap_or_default();
            doubts.push(Doubt::new(row, invoices.into_iter().next().map(|invoice| invoice.number)));
        }
        Ok(())
    }

    /// Plans `row` and returns `true`, unless the ledger would refuse it now.
    fn try_plan_row(&mut self, row: &mut ImportedItem) -> Result<bool, ReportError> {
        self.plan_row(row)?;
        Ok(self.findings.submissions.pop_if(|submission| submission.document.is_err()).is_none())
    }
}

/// Skips `repeat`, which is the same document as `first`. If the two differ, neither proves what is owed.
fn mark_repeat(first: &mut ImportedItem, repeat: &mut ImportedItem) {
    let summarize_item = |item: &ImportItem| (item.amount, std::mem::discriminant(&item.status));
    let has_other_date = first.item.issue_date.zip(repeat.item.issue_date).is_some_and(|(date, other)| date != other);
    // An export shows what has happened to an invoice since its e-invoice was issued.
    let is_later_state = (first.is_e_invoice, repeat.is_e_invoice) == (false, true)
        && (repeat.item.kind, &repeat.item.status) == (ItemKind::Invoice, &ItemStatus::Open)
        && first.item.total == Some(repeat.item.total.unwrap_or(repeat.item.amount))
        && first.item.amount <= repeat.item.amount;
    if (is_later_state || summarize_item(&first.item) == summarize_item(&repeat.item)) && !has_other_date {
        first.item.issue_date = first.item.issue_date.or(repeat.item.issue_date);
        first.item.due_date = first.item.due_date.or(repeat.item.due_date);
        repeat.item.status = ItemStatus::Closed("another row has it too".into());
        return;
    }
    let reason = "another row has it with another open amount or date";
    (first.item.status, first.item.settlement) = (ItemStatus::Unclear(reason.into()), None);
    repeat.outcome.set_error(RowError::new("conflict", reason));
}
