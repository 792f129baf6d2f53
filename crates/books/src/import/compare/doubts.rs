//! Notes the refused credit notes that may lower the debt, and reports what is held for them.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::report::{Difference, ImportedItem, Remedy};
use crate::import::item::{ItemKind, SettlementKind};
use crate::import::outcome::ImportState;
use crate::numbers::append_year;
use crate::report::ReportError;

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
    /// Holds debt for `doubts`, and for those of earlier imports unless these hold only `released_invoices`.
    pub(super) fn hold_doubts(
        &mut self,
        mut doubts: Vec<Doubt>,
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
                number = format!("unnumbered {amount} {}", issue_date.map(|date| date.to_string()).unwrap_or_default());
            }
            let count = counts.entry(DocumentKind::CreditNote.get_identity(&number)).or_default();
            *count += 1;
            number.extend(is_unnumbered.then(|| format!(" #{count}")));
            if is_unnumbered || *count == 1 {
                let credit = (&*number, amount, invoice.as_deref());
                listed_ids.insert(self.account.plan_doubtful_credit(credit, self.options.release, submissions)?);
            }
        }
        if !released_invoices.is_empty() {
            let is_released = |id: &str, invoices: &[&String]| {
                !listed_ids.contains(id) && invoices.iter().all(|invoice| released_invoices.contains(*invoice))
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
        let mut invoices = BTreeMap::<_, (Amount, Vec<_>, _)>::new();
        for (id, shares) in self.account.group_credit_shares() {
            for share in
                shares.into_iter().filter(|share| listed_ids.contains(&id) || indexes.contains_key(&share.hold))
            {
                let (amount, numbers, index) = invoices.entry(share.invoice).or_default();
                *amount = Amount::sum_capped([*amount, share.amount]);
                numbers.push(format!("{:?}", self.account.notes.doubtful_credits[&id].number));
                *index = indexes.get(&share.hold).copied().or(*index);
            }
        }
        for (number, (amount, mut numbers, index)) in invoices {
            let Some(invoice) = self.account.find_exact(DocumentKind::Invoice, &number)? else { continue };
            let (amount, kind) = (amount.min(invoice.remainder), Some(SettlementKind::CreditNote));
            let mut row = self.build_row(invoice, None);
            numbers.dedup();
            numbers.truncate(MAX_QUOTED_NUMBER_COUNT);
            let message = format!(
                "the refused credit note {} may lower it, so {amount} is held until that is saved under its own number, \
                 or until an import with --release lacks it",
                numbers.join(" or ")
            );
            (row.difference, row.outcome.submission_index) =
                (Some(Difference { amount, kind, remedy: Remedy::Document }), index);
            row.outcome.set_state(ImportState::Held, message);
            self.findings.unlisted_rows.push(row);
        }
        Ok(())
    }
}
