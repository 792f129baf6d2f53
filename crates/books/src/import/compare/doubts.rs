//! Notes the refused credit notes that may lower the debt, and reports what is held for them.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::report::{Difference, ImportedItem, Remedy};
use crate::import::item::{ItemKind, ItemStatus, SettlementKind};
use crate::import::notes::{DoubtfulCredit, EarlyCreditNote};
use crate::import::outcome::ImportState;
use crate::numbers::{append_year, format_missing_number, hash_text};
use crate::report::ReportError;
use crate::report::receivables::HeldShare;

/// The most credit notes that the row of a held invoice names.
const MAX_QUOTED_NUMBER_COUNT: usize = 5;

/// A refused credit note.
pub(super) struct Doubt {
    /// The number under which it would be saved, which may be empty.
    number: String,
    amount: Amount,
    issue_date: Option<Date>,
    /// The saved number of the invoice that it may lower.
    invoice: Option<String>,
}

impl Doubt {
    pub fn new(row: &ImportedItem, invoice: Option<String>) -> Self {
        let (amount, issue_date) = (row.item.amount, row.item.issue_date);
        Self { number: row.get_saved_number().into(), amount, issue_date, invoice }
    }

    pub fn from_early_credit_note(EarlyCreditNote { number, amount, .. }: EarlyCreditNote, invoice: String) -> Self {
        Self { number, amount, issue_date: None, invoice: Some(invoice) }
    }

    /// Returns the doubt of a credit note whose number another one of `other_date` has. With a date of its own it may be
    /// further credit, which needs that date in its number.
    pub fn from_conflict(row: &ImportedItem, other_date: Option<Date>) -> Self {
        let mut doubt = Self::new(row, None);
        if let Some((date, _)) = doubt.issue_date.zip(other_date).filter(|(date, other)| date != other) {
            doubt.number = format!("{} {date}", doubt.number);
        }
        doubt
    }

    /// Returns the doubt of a credit note that may or may not be a saved one. If its number `is_used`, it would be saved
    /// with its year.
    pub fn from_ambiguous_row(row: &ImportedItem, is_used: bool) -> Option<Self> {
        let mut doubt = (row.item.kind == ItemKind::CreditNote).then(|| Self::new(row, None))?;
        if let Some(date) = doubt.issue_date.filter(|_| is_used) {
            doubt.number = append_year(&doubt.number, date.year());
        }
        Some(doubt)
    }
}

impl Comparison<'_> {
    /// Holds debt for the open credit notes of `rows` until they are saved, because the new invoices that precede them would
    /// be set off at once. Returns the ids of these doubtful credits.
    pub(super) fn hold_for_credit_notes(&mut self, rows: &[&mut ImportedItem]) -> Result<HashSet<String>, ReportError> {
        let (mut ids, submissions) = (HashSet::new(), &mut self.findings.submissions);
        for row in rows.iter().filter(|row| row.item.status == ItemStatus::Open) {
            let find_invoices = |number: &String| self.account.find_similar_documents(DocumentKind::Invoice, number);
            let invoice = row.item.invoice.as_ref().map(find_invoices).transpose()?.unwrap_or_default().pop();
            if invoice.is_some() || row.item.invoice.is_none() {
                let invoice = invoice.as_ref().map(|invoice| &*invoice.number);
                let credit = DoubtfulCredit::new(row.get_saved_number(), row.item.amount, invoice);
                ids.insert(self.account.plan_doubtful_credit(credit, false, submissions)?);
            }
        }
        self.account.reconcile_doubtful_credits(submissions)?;
        Ok(ids)
    }

    /// Holds debt for `doubts` and `receipt_parts`, and for those of earlier imports unless these hold only `released_invoices`.
    /// The credits of `awaited_ids` end if they are neither posted nor among `doubts`.
    pub(super) fn hold_doubts(
        &mut self,
        mut doubts: Vec<Doubt>,
        receipt_parts: Vec<DoubtfulCredit>,
        awaited_ids: &HashSet<String>,
        released_invoices: &HashSet<String>,
    ) -> Result<(), ReportError> {
        doubts.retain(|doubt| doubt.amount > Amount::ZERO);
        // Of the rows of one credit note, the highest counts.
        doubts.sort_by_key(|doubt| -doubt.amount);
        let (mut counts, mut listed_ids) = (HashMap::<_, usize>::new(), HashSet::new());
        let submissions = &mut self.findings.submissions;
        for Doubt { mut number, amount, issue_date, invoice } in doubts {
            let is_unnumbered = number.is_empty();
            if is_unnumbered {
                number = format_missing_number(amount, issue_date);
            }
            let count = counts.entry(DocumentKind::CreditNote.get_identity(&number)).or_default();
            *count += 1;
            number.extend(is_unnumbered.then(|| format!(" #{count}")));
            if is_unnumbered || *count == 1 {
                let credit = DoubtfulCredit::new(&number, amount, invoice.as_deref());
                listed_ids.insert(self.account.plan_doubtful_credit(credit, self.options.release, submissions)?);
            }
        }
        if !awaited_ids.is_empty() {
            let is_unposted = |credit: &DoubtfulCredit, _: &_| {
                awaited_ids.contains(&credit.get_id()) && !listed_ids.contains(&credit.get_id())
            };
            self.account.end_doubtful_credits(is_unposted, submissions)?;
        }
        let mut part_ids = HashSet::new();
        for part in receipt_parts {
            part_ids.insert(self.account.plan_doubtful_credit(part, false, submissions)?);
        }
        let releases_all = self.options.release && self.options.complete;
        if releases_all || !released_invoices.is_empty() {
            let restoring =
                released_invoices.iter().filter_map(|number| self.account.notes.restoring_invoices.get(number));
            let released_invoices: HashSet<_> = restoring.flatten().chain(released_invoices).cloned().collect();
            let released_hashes: HashSet<_> = released_invoices.iter().map(|number| hash_text(number)).collect();
            let is_released = |credit: &DoubtfulCredit, shares: &[HeldShare]| {
                let (id, invoice_hash) = (credit.get_id(), credit.receipt.and(credit.invoice_hash.as_ref()));
                let is_shown = shares.iter().all(|share| released_invoices.contains(&share.invoice))
                    && (!shares.is_empty() || invoice_hash.is_none_or(|hash| released_hashes.contains(hash)));
                (releases_all || is_shown) && !listed_ids.contains(&id) && !part_ids.contains(&id)
            };
            self.account.end_doubtful_credits(is_released, submissions)?;
        }
        let first_index = submissions.len();
        self.account.reconcile_doubtful_credits(submissions)?;
        self.report_credit_holds(&listed_ids, first_index)
    }

    /// Adds a row for each invoice that a credit of `listed_ids` holds, or a submission from `first_index` on.
    fn report_credit_holds(&mut self, listed_ids: &HashSet<String>, first_index: usize) -> Result<(), ReportError> {
        let planned = self.findings.submissions.iter().enumerate().skip(first_index);
        let indexes: HashMap<_, _> = planned
            .filter_map(|(index, planned)| Some((planned.document.as_ref().ok()?.number.clone(), index)))
            .collect();
        let (mut invoices, mut credit_amounts) = (BTreeMap::<_, (Amount, Vec<_>, _)>::new(), HashMap::new());
        // The numbers of the credit notes that have one hold, by its invoice and its amount.
        let mut whole_credits = HashMap::new();
        // A credit note that has preceded its invoice may be deducted from that, or void since.
        let (early_ids, mut unproven_invoices) = (self.account.list_early_credit_ids(), HashSet::new());
        for (id, shares) in self.account.group_imported_credit_shares() {
            for share in
                shares.into_iter().filter(|share| listed_ids.contains(&id) || indexes.contains_key(&share.hold))
            {
                let invoice = share.invoice;
                let (amount, numbers, index) = invoices.entry(invoice.clone()).or_default();
                *amount = Amount::sum_capped([*amount, share.amount]);
                let credit = &self.account.notes.doubtful_credits[&id];
                credit_amounts.extend(credit.receipt.is_none().then(|| (id.clone(), credit.amount)));
                if early_ids.contains(&id) {
                    unproven_invoices.insert(invoice);
                } else if credit.receipt.is_none() && share.amount == credit.amount {
                    whole_credits.insert((invoice, share.amount), credit.number.clone());
                }
                numbers.push(match credit.receipt {
                    Some((date, amount)) => (SettlementKind::Payment, format!("receipt of {amount} on {date}")),
                    None => (SettlementKind::CreditNote, format!("refused credit note {:?}", credit.number)),
                });
                *index = indexes.get(&share.hold).copied().or(*index);
            }
        }
        let other_credit = &mut self.findings.unapplied_money.other_credit;
        *other_credit = Amount::sum_capped(credit_amounts.into_values().chain([*other_credit]));
        for (number, (amount, mut numbers, index)) in invoices {
            let Some(invoice) = self.account.find_exact(DocumentKind::Invoice, &number)? else { continue };
            let kind = Some(numbers[0].0).filter(|kind| numbers.iter().all(|(other, _)| other == kind));
            let held_amount = Amount::sum_capped(self.account.list_own_holds(&number).map(|share| share.amount));
            if kind == Some(SettlementKind::Payment) && held_amount - amount >= invoice.remainder {
                continue;
            }
            let is_unproven = unproven_invoices.contains(&number);
            let may_be_deducted = self.account.find_deduction(&number)?.is_some_and(|deduction| !deduction.is_prepaid);
            let credit_note_number =
                whole_credits.remove(&(number, amount)).filter(|_| amount <= invoice.remainder && !may_be_deducted);
            let (amount, mut row) = (amount.min(invoice.remainder), self.build_row(invoice, None));
            row.credit_note_number = credit_note_number;
            numbers.dedup();
            let labels: Vec<_> = numbers.into_iter().take(MAX_QUOTED_NUMBER_COUNT).map(|(_, label)| label).collect();
            let (end, remedy) = match kind {
                Some(SettlementKind::Payment) => ("recorded", Remedy::Document),
                _ if is_unproven => ("saved or shown as deducted by another import of its file", Remedy::Release),
                _ => ("saved under its own number", Remedy::Document),
            };
            let message = format!(
                "the {} may lower it, so {amount} is held until that is {end}, or until an import with --release lacks it",
                labels.join(" or ")
            );
            (row.difference, row.outcome.submission_index) = (Some(Difference { amount, kind, remedy }), index);
            row.outcome.set_state(ImportState::Held, message);
            self.findings.unlisted_rows.push(row);
        }
        Ok(())
    }
}
