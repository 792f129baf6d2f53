//! Remembers the credit notes that are imported before their invoices, and holds their amounts once those are posted.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::credits::{get_reduction, has_unknown_reduction, sum_capped};
use super::doubts::Doubt;
use super::prefixes::list_endings;
use super::references::list_reference_keys;
use super::report::ImportedItem;
use super::skipped::hash_number;
use crate::import::notes::{DoubtfulCredit, EarlyCreditNote, Note, OpenAmount, SkippedInvoice};
use crate::import::preview::is_near_date;
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// The most prefixes of a reference that the number of its invoice may lack.
const MAX_ENDING_COUNT: usize = 3;

/// A credit note that an earlier import has refused, and that its new invoice is not proven to be net of.
pub(super) struct EarlyCredit {
    credit_note: EarlyCreditNote,
    /// The saved number of that invoice.
    invoice: String,
    /// The row has an open amount without a total, which a later export may show.
    has_unknown_reduction: bool,
}

/// Returns the hash under which a credit note is noted whose reference has a prefix before the number key `ending`.
fn hash_ending(ending: &str) -> String {
    SkippedInvoice::hash_number(&format!("reference ending {ending}"))
}

impl Comparison<'_> {
    /// Notes the refused credit note of `row` for each invoice that it may name and that the trustline lacks.
    pub(super) fn note_early_credit_note(&mut self, row: &ImportedItem) -> Result<(), ReportError> {
        let (number, amount, issue_date) = (row.get_saved_number().to_owned(), row.item.amount, row.item.issue_date);
        let (mut keys, mut hashes) = (list_reference_keys(&row.item), BTreeSet::new());
        keys.extend(row.item.list_references().map(|text| get_number_key(text)));
        for key in keys.iter().filter(|_| !number.is_empty()) {
            if !self.has_invoice(key)? {
                hashes.insert(SkippedInvoice::hash_number(key));
                hashes.extend(list_endings(key).take(MAX_ENDING_COUNT).map(hash_ending));
            }
        }
        if hashes.is_empty() {
            return Ok(());
        }
        let (import_date, entry_count) = (self.firm.view.today, self.account.count_entries());
        let mut credit_note = EarlyCreditNote { number, amount, import_date, issue_date, entry_count };
        let (notes, identity) = (&self.account.notes.early_credit_notes, credit_note.get_identity());
        let others = notes.values().filter_map(|noted| noted.get(&identity));
        credit_note.distinguish_number(&Vec::from_iter(others.map(|other| other.issue_date)));
        for hash in hashes {
            let notes = &self.account.notes.early_credit_notes;
            let noted = notes.get(&hash).and_then(|noted| noted.get(&credit_note.get_identity()));
            if noted.is_none_or(|noted| amount > noted.amount) {
                let entry_count = noted.map_or(entry_count, |noted| noted.entry_count);
                let note = Note::EarlyCredit(hash, EarlyCreditNote { entry_count, ..credit_note.clone() });
                self.account.plan_note(&note, &mut self.findings.submissions)?;
            }
        }
        Ok(())
    }

    /// Returns the noted credit notes that name the new invoice of `row`, unless another year's invoice has its number. A recent
    /// one may name it with another prefix.
    fn list_early_credit_notes(&self, row: &ImportedItem) -> impl Iterator<Item = &EarlyCreditNote> + use<'_> {
        let (notes, mut credit_notes) = (&self.account.notes.early_credit_notes, BTreeMap::new());
        if !notes.is_empty() && row.saved_number.is_none() {
            let key = get_number_key(&row.item.number);
            let hashes = list_endings(&key).map(SkippedInvoice::hash_number).chain([hash_ending(&key)]);
            let similar = hashes.filter_map(|hash| notes.get(&hash)).flatten();
            credit_notes.extend(similar.filter(|(_, noted)| is_near_date(noted.import_date, self.firm.view.today)));
            credit_notes.extend(notes.get(&hash_number(&row.item)).into_iter().flatten());
        }
        credit_notes.into_values()
    }

    /// Returns whether the invoice of `row` is posted with a hold of the credit notes that cover it in `note`. Their own notes
    /// precede that, unless an earlier build has written it. An export with totals and open amounts is refused instead, because
    /// a later one has the right amount.
    pub(super) fn can_hold_early_credit(&self, row: &ImportedItem, note: &OpenAmount) -> bool {
        let earlier = self.list_early_credit_notes(row).filter(|noted| noted.entry_count < note.since.1);
        (!row.item.has_open_amount || has_unknown_reduction(&row.item))
            && sum_capped(earlier.map(|noted| noted.amount)) >= note.covered_amount
    }

    /// Returns the noted credit notes of the new `invoices` that need a hold. The files decide about their own `credit_notes`.
    pub(super) fn match_early_credit_notes(
        &self,
        invoices: &[&mut ImportedItem],
        credit_notes: &[&mut ImportedItem],
    ) -> Result<Vec<EarlyCredit>, ReportError> {
        let (kind, mut credits) = (DocumentKind::CreditNote, Vec::new());
        let (mut listed_dates, mut listed_amounts) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for row in credit_notes.iter().filter(|_| !self.account.notes.early_credit_notes.is_empty()) {
            listed_dates.entry(kind.get_identity(row.get_saved_number())).or_default().push(row.item.issue_date);
            // An open amount shows that no invoice has deducted it.
            for invoice in row.item.list_references().filter(|_| !row.item.has_open_amount) {
                listed_amounts.entry(get_number_key(invoice)).or_default().push(row.item.amount);
            }
        }
        // By the identity of a credit note: the sum of the reductions that no other credit note can explain.
        let mut reductions = HashMap::<_, Amount>::new();
        for row in invoices.iter().filter(|row| !row.is_refused() && !self.may_release(row)) {
            let mut unlisted = Vec::new();
            for mut noted in self.list_early_credit_notes(row).cloned() {
                let saved = self.account.find_similar_documents(kind, &noted.number)?;
                let listed = listed_dates.get(&noted.get_identity()).into_iter().flatten().copied();
                noted.distinguish_number(&Vec::from_iter(saved.iter().map(|saved| saved.issue_date).chain(listed)));
                unlisted.extend((!listed_dates.contains_key(&noted.get_identity())).then_some(noted));
            }
            if unlisted.is_empty() {
                continue;
            }
            // An open amount without a total proves nothing, because the program may not have applied them.
            let reduction = if row.item.is_prepaid { Amount::ZERO } else { get_reduction(&row.item) };
            let listed = listed_amounts.get(&get_number_key(&row.item.number)).into_iter().flatten().copied();
            if let ([noted], 0) = (&unlisted[..], listed.clone().count()) {
                let sum = reductions.entry(noted.get_identity()).or_default();
                *sum = sum_capped([*sum, reduction]);
            }
            if sum_capped(unlisted.iter().map(|noted| noted.amount).chain(listed)) == reduction {
                continue;
            }
            credits.extend(unlisted.into_iter().map(|credit_note| EarlyCredit {
                credit_note,
                invoice: row.get_saved_number().into(),
                has_unknown_reduction: has_unknown_reduction(&row.item),
            }));
        }
        // The accounting program has divided it among its invoices.
        credits.retain(|credit| reductions.get(&credit.credit_note.get_identity()) != Some(&credit.credit_note.amount));
        Ok(credits)
    }

    /// Notes `credits` as doubtful, and returns their ids. It must precede their invoices, so
    /// that no crash leaves one without its hold.
    pub(super) fn plan_undeducted_credits(&mut self, credits: &[EarlyCredit]) -> Result<HashSet<String>, ReportError> {
        let (mut ids, submissions) = (HashSet::new(), &mut self.findings.submissions);
        for credit in credits {
            let EarlyCreditNote { number, amount, import_date, .. } = credit.credit_note.clone();
            let doubt = DoubtfulCredit::new(&number, amount, Some(&credit.invoice));
            ids.insert(self.account.plan_doubtful_credit(doubt, false, submissions)?);
            if credit.has_unknown_reduction {
                let note = Note::MayInclude(credit.invoice.clone(), number, amount, import_date);
                self.account.plan_note(&note, submissions)?;
            }
        }
        Ok(ids)
    }

    /// Returns the doubts of those of `credits` whose invoices are planned.
    pub(super) fn list_undeducted_doubts(&self, credits: Vec<EarlyCredit>) -> Result<Vec<Doubt>, ReportError> {
        let mut doubts = Vec::new();
        for EarlyCredit { credit_note, invoice, .. } in credits {
            if self.account.find_exact(DocumentKind::Invoice, &invoice)?.is_some() {
                doubts.push(Doubt::from_early_credit_note(credit_note, invoice));
            }
        }
        Ok(doubts)
    }
}
