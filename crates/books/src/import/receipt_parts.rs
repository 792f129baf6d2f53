//! Finds the payments that record the parts of a receipt. An import asks for one payment for each invoice that it holds,
//! and those may have other amounts and dates than the receipt.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::notes::DoubtfulCredit;
use super::preview::Account;
use super::receipts::{ReceiptMatches, may_record};
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

impl Account<'_> {
    /// Returns the payments that record the parts of the receipts that `receipt_matches` lacks. They follow the part's note,
    /// name its invoice, and have exactly its amount, alone or with the other parts and credits of that invoice.
    pub(super) fn match_receipt_parts(&self, receipt_matches: &ReceiptMatches) -> Result<ReceiptMatches, ReportError> {
        let mut parts = HashMap::<_, Vec<_>>::new();
        for (id, part) in self.notes.doubtful_credits.iter().filter(|(_, part)| part.amount > Amount::ZERO) {
            let is_open = |id: &str| !self.notes.recorded_receipts.contains(id) && !receipt_matches.contains_key(id);
            if let Some(hash) = part.invoice_hash.as_ref().filter(|_| part.find_receipt_id().is_some_and(is_open)) {
                parts.entry(hash).or_default().extend(self.notes.credit_sequences.get(id).map(|first| (part, *first)));
            }
        }
        let dates: Vec<_> =
            parts.values().flatten().filter_map(|(part, _)| Some((Some(part.receipt?.0), part.amount))).collect();
        let first_sequence = parts.values().flatten().map(|(_, sequence)| *sequence).min();
        let used_numbers: HashSet<_> = receipt_matches.values().flatten().map(|payment| &payment.number).collect();
        let mut payments = self.list_receipt_payments(&dates, false)?;
        payments.retain(|(payment, _)| {
            payment.sequence > first_sequence
                && !used_numbers.contains(&payment.number)
                && !self.notes.claimed_payments.contains(&hash_text(&payment.number))
        });
        let documents = self.read_documents(payments.iter().map(|(payment, _)| payment))?;
        let mut by_invoice = BTreeMap::<_, Vec<_>>::new();
        for (payment, _) in payments {
            let invoices = documents.get(&payment.number).map(|document| document.get_named_invoices());
            if let Some(invoice) = invoices.into_iter().flatten().find(|number| parts.contains_key(&hash_text(number)))
            {
                by_invoice.entry(invoice).or_default().push(payment);
            }
        }
        let mut matches = ReceiptMatches::new();
        for (invoice, mut payments) in by_invoice {
            let may_pay = |payment: &Receivable, (part, sequence): &(&DoubtfulCredit, u64)| {
                let receipt_date = part.receipt.map(|(date, _)| date);
                payment.sequence > Some(*sequence)
                    && payment.issue_date.is_none_or(|date| may_record(date, receipt_date, self.today))
            };
            let mut rest = parts[&hash_text(invoice)].clone();
            rest.retain(|part| {
                let index = payments.iter().position(|other| other.amount == part.0.amount && may_pay(other, part));
                index.map(|index| matches.insert(part.0.get_id(), vec![payments.remove(index)])).is_none()
            });
            payments.retain(|payment| rest.iter().any(|part| may_pay(payment, part)));
            let Some(sequence) = rest.iter().map(|(_, sequence)| *sequence).min().filter(|_| !payments.is_empty())
            else {
                continue;
            };
            let unpaid_amount = Amount::sum_capped(rest.iter().map(|(part, _)| part.amount))
                - Amount::sum_capped(payments.iter().map(|payment| payment.amount));
            if unpaid_amount == Amount::ZERO || unpaid_amount == self.sum_later_credit_notes(invoice, sequence)? {
                matches.extend(rest.iter().map(|(part, _)| (part.get_id(), payments.clone())));
            }
        }
        Ok(matches)
    }

    /// Returns what `part_matches` record of each receipt, and by which payments, by the receipt's id.
    pub(super) fn group_part_matches(&self, part_matches: ReceiptMatches) -> BTreeMap<String, RecordedParts> {
        let mut groups = BTreeMap::<_, RecordedParts>::new();
        for (id, payments) in part_matches {
            let part = &self.notes.doubtful_credits[&id];
            let Some((receipt_id, (_, whole_amount))) = part.find_receipt_id().zip(part.receipt) else { continue };
            let group = groups.entry(receipt_id.into()).or_default();
            group.amount += part.amount;
            group.is_complete = group.amount >= whole_amount;
            group.payments.extend(payments);
        }
        groups
    }

    /// Returns what the credit notes that follow entry `sequence` and name `invoice` have cancelled of it.
    fn sum_later_credit_notes(&self, invoice: &str, sequence: u64) -> Result<Amount, ReportError> {
        let (kind, mut amount) = (DocumentKind::CreditNote, Amount::ZERO);
        let invoice_sequence = self.find_exact(DocumentKind::Invoice, invoice)?.and_then(|saved| saved.sequence);
        for reduction in self.list_reductions(invoice_sequence.as_slice())?.remove(invoice).unwrap_or_default() {
            if let Some((DocumentKind::CreditNote, number)) = &reduction.source
                && self.find_exact(kind, number)?.is_some_and(|saved| saved.sequence > Some(sequence))
                && self.find_document(kind, number)?.is_some_and(|note| note.get_named_invoices() == [invoice])
            {
                amount += reduction.amount;
            }
        }
        Ok(amount)
    }
}

/// The parts of one receipt that payments record.
#[derive(Default)]
pub(super) struct RecordedParts {
    pub amount: Amount,
    /// They add up to the whole receipt.
    pub is_complete: bool,
    pub payments: Vec<Receivable>,
}
