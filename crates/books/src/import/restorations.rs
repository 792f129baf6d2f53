//! Links the invoice that restores the debt of a returned payment to the invoices that this payment had paid.
//!
//! Those stay paid on the trustline, but the accounting program and the customer go on using their numbers.

use std::collections::{BTreeMap, HashMap};

use jiff::ToSpan;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKind, MAX_NAMED_INVOICES, Side};

use super::bank::{BankTransaction, list_clear_number_keys};
use super::deductions::DEDUCTION_NUMBER_PREFIX;
use super::notes::{Note, NoteIndex};
use super::outcome::Submission;
use super::preview::Account;
use crate::numbers::{get_number_key, hash_text};
use crate::report::receivables::{Receivable, Reduction};
use crate::report::{LedgerReader, ReportError, Trustline};

/// A refund is compared with the credit that has lowered invoices in these days before it.
const MAX_CREDIT_AGE_DAYS: i64 = 366;

/// Divides `amount` among the `open_parts` of a restoring invoice, and lowers them. The parts of `named_invoices` are paid
/// first, in that order, and then the first parts. Returns the share of each part.
pub(crate) fn pay_restored_parts(
    open_parts: &mut [(String, Amount)],
    mut amount: Amount,
    named_invoices: &[String],
) -> Vec<Amount> {
    let (mut indexes, mut shares) = (Vec::from_iter(0..open_parts.len()), vec![Amount::ZERO; open_parts.len()]);
    let find_position = |index: &usize| named_invoices.iter().position(|named| *named == open_parts[*index].0);
    indexes.sort_by_cached_key(|index| find_position(index).unwrap_or(usize::MAX));
    for index in indexes {
        shares[index] = amount.min(open_parts[index].1).max(Amount::ZERO);
        open_parts[index].1 -= shares[index];
        amount -= shares[index];
    }
    shares
}

impl Account<'_> {
    /// Returns the original invoices and their amounts, by the number of each invoice of `creditor` that restores them.
    pub(crate) fn read_restored_parts(
        ledger: &dyn LedgerReader,
        trustline: &Trustline,
        creditor: Side,
    ) -> Result<HashMap<String, Vec<(String, Amount)>>, ReportError> {
        let mut notes = NoteIndex::default();
        trustline
            .list_documents(ledger, creditor, DocumentKind::Limit)?
            .iter()
            .for_each(|record| notes.add_document(&record.document, Some(record.sequence)));
        Ok(notes.restored_parts)
    }

    /// Returns the restoring invoices and their amounts, by the number of each original invoice. `documents` are those of
    /// one creditor.
    pub fn collect_restoring_parts(
        documents: impl Iterator<Item = Document>,
    ) -> HashMap<String, Vec<(String, Amount)>> {
        let (mut notes, mut parts) = (NoteIndex::default(), HashMap::<_, Vec<_>>::new());
        documents.for_each(|document| notes.add_document(&document, None));
        for (restoring, originals) in BTreeMap::from_iter(notes.restored_parts) {
            for (original, amount) in originals {
                parts.entry(original).or_default().push((restoring.clone(), amount));
            }
        }
        parts
    }

    /// Notes what the invoice `restoring`, which must follow in `submissions`, restores. `payments` are the numbers of the
    /// returned payments, each with the amount that is returned of it. The return names `named_invoices`, and the
    /// invoices `earlier_returns` have restored other parts of those payments.
    pub fn plan_restoration(
        &mut self,
        restoring: &str,
        payments: &[(&str, Amount)],
        named_invoices: &[String],
        earlier_returns: &[String],
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        if self.notes.restored_parts.contains_key(restoring) {
            return Ok(());
        }
        let (mut parts, mut deducted_parts) = (BTreeMap::<String, Amount>::new(), BTreeMap::<String, Amount>::new());
        for &(payment, amount) in payments {
            for (original, share) in self.list_returned_parts(payment, amount, named_invoices, earlier_returns)? {
                if payment.starts_with(DEDUCTION_NUMBER_PREFIX) && share > Amount::ZERO {
                    *deducted_parts.entry(original.clone()).or_default() += share;
                }
                *parts.entry(original).or_default() += share;
            }
        }
        parts.retain(|_, share| *share > Amount::ZERO);
        for (original, share) in deducted_parts {
            self.plan_note(&Note::RestoresDeduction(restoring.into(), original, share), submissions)?;
        }
        for (original, share) in parts {
            self.plan_note(&Note::Restores(restoring.into(), original, share), submissions)?;
        }
        Ok(())
    }

    /// Returns whether this firm has saved a credit note.
    pub fn has_credit_note(&self) -> Result<bool, ReportError> {
        Ok(!self.receivables.list_own_documents(self.link, DocumentKind::CreditNote)?.is_empty())
    }

    /// Notes which invoices the invoice `restoring` of `amount` restores: those that the credit note in the text of
    /// `refund` has lowered, or else those that the latest credit has lowered by `amount` without naming them.
    pub fn plan_refund_restoration(
        &mut self,
        restoring: &str,
        refund: &BankTransaction,
        amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let first_date = refund.value_date.saturating_sub(MAX_CREDIT_AGE_DAYS.days());
        let (mut credits, mut indexes) = (Vec::new(), HashMap::new());
        for reduction in self.receivables.list_recent_reductions(self.link, first_date)? {
            let Some(source) = reduction.source else { continue };
            let index = *indexes.entry(source.clone()).or_insert(credits.len());
            credits.extend((index == credits.len()).then(|| (source, Vec::new())));
            credits[index].1.push((reduction.invoice, reduction.amount));
        }
        let keys = list_clear_number_keys(&refund.reference);
        let named = credits
            .iter()
            .rfind(|((kind, number), _)| *kind == DocumentKind::CreditNote && keys.contains(&get_number_key(number)));
        let mut parts = named.map(|(_, parts)| parts.clone());
        while let Some(((kind, number), mut paid)) = credits.pop().filter(|_| parts.is_none()) {
            let Some(credit) = self.find_document(kind, &number)? else { continue };
            paid.retain(|(invoice, _)| !credit.get_named_invoices().contains(invoice));
            parts = (Amount::sum_capped(paid.iter().map(|(_, share)| *share)) == amount).then_some(paid);
        }
        let (mut rest, mut shares) = (amount, BTreeMap::<_, Amount>::new());
        for (invoice, share) in parts.into_iter().flatten().rev() {
            // A restoring invoice is in no file, so a link to it would compare nothing.
            if rest > Amount::ZERO && !self.notes.restored_parts.contains_key(&invoice) {
                *shares.entry(invoice).or_default() += share.min(rest);
            }
            rest -= share.min(rest);
        }
        // A lost invoice has left its notes.
        if !self.notes.restored_parts.contains_key(restoring) {
            for (original, share) in shares {
                self.plan_note(&Note::Restores(restoring.into(), original, share), submissions)?;
            }
        }
        Ok(())
    }

    /// Notes that the credit which `payment` records was larger by `amount`, which was refunded and never booked.
    pub fn plan_refund_note(
        &mut self,
        payment: &str,
        amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        self.plan_note(&Note::Refunded(hash_text(payment), amount), submissions).map(drop)
    }

    /// Returns the original invoices that `payment` has paid, each with what is returned of that. A partial return first
    /// takes what the payment has paid beyond the invoices that it names, and then what the return names.
    fn list_returned_parts(
        &self,
        payment: &str,
        returned_amount: Amount,
        named_invoices: &[String],
        earlier_returns: &[String],
    ) -> Result<Vec<(String, Amount)>, ReportError> {
        let Some(document) = self.find_document(DocumentKind::Payment, payment)? else {
            // A deduction of a file without totals has no document.
            let invoice = payment.strip_prefix(DEDUCTION_NUMBER_PREFIX);
            return Ok(Vec::from_iter(invoice.map(|invoice| (invoice.into(), returned_amount))));
        };
        let (mut unapplied_amount, mut parts) = (document.get_amount().unwrap_or_default(), Vec::new());
        for (invoice, mut paid_amount) in self.list_paid_invoices(payment)? {
            unapplied_amount -= paid_amount;
            if earlier_returns.contains(&invoice) {
                continue;
            }
            // A payment of restored debt may be returned too.
            let originals = self.notes.restored_parts.get(&invoice).cloned();
            for (original, original_amount) in originals.unwrap_or_else(|| vec![(invoice, paid_amount)]) {
                parts.push((original, original_amount.min(paid_amount)));
                paid_amount -= original_amount.min(paid_amount);
            }
        }
        let earlier_parts = earlier_returns.iter().filter_map(|number| self.notes.restored_parts.get(number));
        for (original, restored_amount) in earlier_parts.flatten() {
            let part = parts.iter_mut().find(|(other, _)| other == original);
            part.into_iter().for_each(|(_, amount)| *amount -= (*amount).min(*restored_amount));
        }
        parts.reverse();
        parts.sort_by_key(|(invoice, _)| {
            (document.get_named_invoices().contains(invoice), !named_invoices.contains(invoice))
        });
        let mut rest = (returned_amount - unapplied_amount).max(Amount::ZERO);
        for (_, amount) in &mut parts {
            *amount = rest.min(*amount);
            rest -= *amount;
        }
        Ok(parts)
    }

    /// Returns the invoices that restore debt of `original`, each with only that part as its amount and its remainder.
    pub(super) fn list_restored_parts(&self, original: &str) -> Result<Vec<Receivable>, ReportError> {
        Ok(self.list_restored_reductions(original)?.into_iter().map(|(part, _)| part).collect())
    }

    /// Returns the results of [`Self::list_restored_parts`], each with what has paid it.
    pub(super) fn list_restored_reductions(
        &self,
        original: &str,
    ) -> Result<Vec<(Receivable, Vec<Reduction>)>, ReportError> {
        let mut invoices = Vec::new();
        for number in self.notes.restoring_invoices.get(original).into_iter().flatten() {
            let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { continue };
            let parts = &self.notes.restored_parts[number];
            let Some(index) = parts.iter().position(|(other, _)| other == original) else { continue };
            let (mut open_parts, mut reductions) = (parts.clone(), Vec::new());
            let mut paid_amount = invoice.amount - invoice.remainder;
            let sequence = invoice.sequence.filter(|_| paid_amount > Amount::ZERO);
            for reduction in self.list_reductions(sequence.as_slice())?.remove(number).unwrap_or_default() {
                let source = reduction.source.as_ref().filter(|_| parts.len() > 1);
                let credit =
                    source.map(|(kind, number)| self.find_issued_document(*kind, number)).transpose()?.flatten();
                let named_invoices = credit.as_ref().map_or(&[][..], Document::get_named_invoices);
                let amount = reduction.amount.min(paid_amount);
                paid_amount -= amount;
                let amount = pay_restored_parts(&mut open_parts, amount, named_invoices)[index];
                reductions.extend((amount > Amount::ZERO).then_some(Reduction { amount, ..reduction }));
            }
            pay_restored_parts(&mut open_parts, paid_amount, &[]);
            invoices
                .push((Receivable { amount: parts[index].1, remainder: open_parts[index].1, ..invoice }, reductions));
        }
        Ok(invoices)
    }

    /// Returns `document` with the amount that it would have been posted with if no returned payment had been deducted.
    pub(super) fn add_restored_deductions(&self, document: &Receivable) -> Receivable {
        let deductions =
            self.notes.restored_deductions.get(&document.number).filter(|_| document.kind == DocumentKind::Invoice);
        let amounts = deductions.into_iter().flat_map(|amounts| amounts.values().copied());
        Receivable { amount: Amount::sum_capped(amounts.chain([document.amount])), ..document.clone() }
    }

    /// Appends the open invoices that restore debt of `numbers`, so that a payment that names those pays that debt.
    pub fn add_restoring_invoices(&self, numbers: &mut Vec<String>) -> Result<(), ReportError> {
        for index in 0..numbers.len() {
            for Receivable { number, remainder, .. } in self.list_restored_parts(&numbers[index])? {
                if remainder > Amount::ZERO && numbers.len() < MAX_NAMED_INVOICES && !numbers.contains(&number) {
                    numbers.push(number);
                }
            }
        }
        Ok(())
    }
}
