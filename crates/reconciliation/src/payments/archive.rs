//! Converts what the releases up to 0.4.0 have left: open transfers, credits that await their invoices, and returns.

use serde::Deserialize;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::bank::BankTransaction;
use sinbrook_protocol::ledger::{
    CreditOrigin, Document, DocumentBody, DocumentKind, MAX_NAMED_INVOICES, PendingCredit,
};
use sinbrook_protocol::{Amount, TrustlineId};

use super::classification::describe_foreign_amount;
use super::numbers::{CREDIT_LABEL, RETURN_LABEL, format_prefix, split_number};
use super::transfers::exclude_return;
use super::unassigned::UnassignedCredit;
use super::{Account, format_text};

/// A record of `transfers.sqlite`.
#[derive(Clone, Debug, Deserialize)]
pub struct ArchivedTransfer {
    id: String,
    /// The trustline on which it was listed.
    pub trustline_id: TrustlineId,
    /// It is negative for a debit. In another currency it is the sum of the named invoices.
    amount: Amount,
    #[serde(default)]
    is_foreign: bool,
    #[serde(default)]
    parts: Vec<Part>,
    is_from_peer: bool,
    invoices: Vec<String>,
    /// The number of the document that was issued for what `parts` leave.
    document: Option<String>,
    /// The trustline of the payer of a credit that awaits another firm's invoice.
    payer_trustline_id: Option<TrustlineId>,
    rows: Vec<Row>,
}

/// An amount that something else records.
#[derive(Clone, Debug, Deserialize)]
struct Part {
    counterpart: Counterpart,
    amount: Amount,
}

#[derive(Clone, Debug, Deserialize)]
struct Counterpart {
    /// It is absent if the counterpart is another transfer.
    payment: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
struct Row {
    transaction: BankTransaction,
}

impl ArchivedTransfer {
    /// Returns the key and the credit of a transfer that was listed on no trustline, if it may name a later invoice.
    pub fn to_unassigned_credit(&self) -> Option<(String, UnassignedCredit)> {
        let transaction = &self.rows.first()?.transaction;
        let mut credit = UnassignedCredit::from_row(transaction, None)?;
        credit.payer_trustline_id = self.payer_trustline_id;
        Some((self.id.clone(), credit))
    }
}

impl Account<'_> {
    /// Returns an exclusion for each open invoice with which an earlier release has recorded a return, unless it has had one.
    pub fn exclude_old_returns(&mut self) -> Vec<Document> {
        let mut numbers = self.list_own_numbers(DocumentKind::Invoice, RETURN_LABEL, usize::MAX);
        numbers.retain(|number| {
            let item = self.state.find_invoice(self.view.side, number, self.log);
            split_number(number).is_some()
                && (item.is_some_and(|item| item.remainder > Amount::ZERO)
                    || self.has_unsaved(DocumentKind::Invoice, number))
        });
        let exclude = |number: String| {
            let exclusion = exclude_return(&self.find_own_document(DocumentKind::Invoice, &number)?)?;
            self.find_own_document(DocumentKind::Account, &exclusion.number).is_none().then_some(exclusion)
        };
        numbers.into_iter().filter_map(exclude).collect()
    }

    /// Returns the question that replaces `transfer`, or the releases of its holds once it is decided. The numbers are
    /// fixed, so a repeat after a kill or a restore adds nothing. It is `None` while the peer may have a missing document.
    pub fn convert_transfer(&mut self, transfer: &ArchivedTransfer) -> Option<Vec<Document>> {
        let Some(Row { transaction }) = transfer.rows.first() else { return Some(Vec::new()) };
        let (label, kind, origin) = match transaction.amount > Amount::ZERO {
            true => (CREDIT_LABEL, DocumentKind::Payment, CreditOrigin::UnclearCredit),
            false => (RETURN_LABEL, DocumentKind::Invoice, CreditOrigin::UnclearDebit),
        };
        let suffix =
            if transfer.parts.is_empty() { String::new() } else { format!(" part {}", transfer.parts.len() + 1) };
        let number =
            format!("{}{}{suffix}", format_prefix(label, transaction.value_date, transaction.amount), transfer.id);
        let mut has_document = |kind, number: &String| self.find_own_document(kind, number).is_some();
        if has_document(DocumentKind::PendingCredit, &number) {
            let is_decided = [kind, DocumentKind::Dismissal].into_iter().any(|kind| has_document(kind, &number));
            return Some(if is_decided { self.list_releases(&transfer.id) } else { Vec::new() });
        }
        let rest = transfer.amount.abs() - Amount::sum_capped(transfer.parts.iter().map(|part| part.amount.abs()));
        let is_rest_recorded = transfer.document.iter().chain([&number]).any(|number| has_document(kind, number));
        let is_lost =
            |part: &&Part| part.counterpart.payment.as_ref().is_some_and(|number| !has_document(kind, number));
        let lost_amount = Amount::sum_capped(transfer.parts.iter().filter(is_lost).map(|part| part.amount.abs()));
        let mut amount = lost_amount + if is_rest_recorded { Amount::ZERO } else { rest };
        if !self.view.has_caught_up
            && (lost_amount > Amount::ZERO || (transfer.document.is_some() && !is_rest_recorded))
        {
            return None;
        }
        let mut cause = "an earlier release has listed it".to_owned();
        if let Some(currency) = transaction.currency.as_ref().filter(|_| transfer.is_foreign && !is_rest_recorded) {
            cause = describe_foreign_amount(transaction.amount, currency);
            amount = if transfer.invoices.is_empty() { self.state.get_claims(self.view.side) } else { amount }
                .max(Amount(1));
        }
        if amount <= Amount::ZERO {
            return Some(self.list_releases(&transfer.id));
        }
        let text = Some(format_text(&cause, transfer.is_from_peer.then_some(&transaction.reference)));
        let invoices = transfer.invoices.iter().take(MAX_NAMED_INVOICES).cloned().collect();
        let (amount, day) = (amount.min(Amount::MAX), to_protocol_date(transaction.booking_date));
        let body = DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text });
        Some(vec![Document { number, body }])
    }
}
