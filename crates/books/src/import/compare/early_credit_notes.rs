//! Remembers the credit notes that are imported before their invoices, and holds their amounts once those are posted.

use std::collections::HashSet;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::credits::{get_reduction, has_unknown_reduction, sum_capped};
use super::doubts::Doubt;
use super::report::ImportedItem;
use super::skipped::hash_number;
use crate::import::notes::{DoubtfulCredit, EarlyCreditNote, Note, SkippedInvoice};
use crate::report::ReportError;

/// A credit note that an earlier import has refused, and that the amount of a new invoice is not proven to be net of.
pub(super) struct UndeductedCreditNote {
    credit_note: EarlyCreditNote,
    /// The saved number of that invoice.
    invoice: String,
    /// Its row has an open amount without a total, which a later export may show.
    may_be_deducted: bool,
}

impl Comparison<'_> {
    /// Notes the refused credit note of `row`, if it names an invoice. The trustline must lack that.
    pub(super) fn note_early_credit_note(&mut self, row: &ImportedItem) -> Result<(), ReportError> {
        let (number, amount) = (row.get_saved_number().to_owned(), row.item.amount);
        let Some(invoice) = row.item.invoice.as_ref().filter(|_| !number.is_empty()) else { return Ok(()) };
        let (invoice_hash, import_date) = (SkippedInvoice::hash_number(invoice), self.firm.view.today);
        let credit_note = EarlyCreditNote { number, amount, import_date };
        let noted = self.account.notes.early_credit_notes.get(&invoice_hash);
        let noted_amount = noted.and_then(|noted| noted.get(&credit_note.get_identity())).map(|noted| noted.amount);
        if amount > noted_amount.unwrap_or_default() {
            self.account.plan_note(&Note::EarlyCredit(invoice_hash, credit_note), &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns the noted credit notes that name the new invoice of `row`, unless another year's invoice has its number.
    fn list_early_credit_notes(&self, row: &ImportedItem) -> impl Iterator<Item = &EarlyCreditNote> + use<'_> {
        let notes = &self.account.notes.early_credit_notes;
        let noted = (!notes.is_empty() && row.saved_number.is_none()).then(|| notes.get(&hash_number(&row.item)));
        noted.flatten().into_iter().flat_map(|noted| noted.values())
    }

    /// Returns whether the invoice of `row` is posted with a hold of the `credited_amount` of such credit notes. An export with
    /// totals and open amounts is refused instead, because a later one has the right amount.
    pub(super) fn can_hold_early_credit(&self, row: &ImportedItem, credited_amount: Amount) -> bool {
        (!row.item.has_open_amount || has_unknown_reduction(&row.item))
            && sum_capped(self.list_early_credit_notes(row).map(|noted| noted.amount)) >= credited_amount
    }

    /// Returns the noted credit notes of the new `invoices` that need a hold. The files decide about their own `credit_notes`.
    pub(super) fn list_undeducted_credit_notes(
        &self,
        invoices: &[&mut ImportedItem],
        credit_notes: &[&mut ImportedItem],
    ) -> Vec<UndeductedCreditNote> {
        let get_identity = |row: &&mut ImportedItem| DocumentKind::CreditNote.get_identity(row.get_saved_number());
        let listed_identities: HashSet<_> = credit_notes.iter().map(get_identity).collect();
        let mut undeducted = Vec::new();
        for row in invoices.iter().filter(|row| !row.is_refused() && !self.may_release(row)) {
            let may_be_deducted = has_unknown_reduction(&row.item);
            let reduction = if row.item.is_prepaid { Amount::ZERO } else { get_reduction(&row.item) };
            let mut noted: Vec<_> = self.list_early_credit_notes(row).collect();
            noted.retain(|noted| !listed_identities.contains(&noted.get_identity()));
            // An open amount without a total proves nothing, because the program may not have applied them.
            if sum_capped(noted.iter().map(|noted| noted.amount)) != reduction {
                undeducted.extend(noted.into_iter().map(|noted| UndeductedCreditNote {
                    credit_note: noted.clone(),
                    invoice: row.get_saved_number().into(),
                    may_be_deducted,
                }));
            }
        }
        undeducted
    }

    /// Notes `credit_notes` as doubtful credits, and returns their ids. It must precede their invoices, so that no crash
    /// leaves one without its hold.
    pub(super) fn plan_undeducted_credits(
        &mut self,
        credit_notes: &[UndeductedCreditNote],
    ) -> Result<HashSet<String>, ReportError> {
        let (mut ids, submissions) = (HashSet::new(), &mut self.findings.submissions);
        for UndeductedCreditNote { credit_note, invoice, may_be_deducted } in credit_notes {
            let EarlyCreditNote { number, amount, import_date } = credit_note.clone();
            let credit = DoubtfulCredit::new(&number, amount, Some(invoice));
            ids.insert(self.account.plan_doubtful_credit(credit, false, submissions)?);
            if *may_be_deducted {
                self.account.plan_note(&Note::MayInclude(invoice.clone(), number, amount, import_date), submissions)?;
            }
        }
        Ok(ids)
    }

    /// Returns the doubts of those of `credit_notes` whose invoices are planned.
    pub(super) fn list_undeducted_doubts(
        &self,
        credit_notes: Vec<UndeductedCreditNote>,
    ) -> Result<Vec<Doubt>, ReportError> {
        let mut doubts = Vec::new();
        for UndeductedCreditNote { credit_note, invoice, .. } in credit_notes {
            if self.account.find_exact(DocumentKind::Invoice, &invoice)?.is_some() {
                doubts.push(Doubt::from_early_credit_note(credit_note, invoice));
            }
        }
        Ok(doubts)
    }
}
