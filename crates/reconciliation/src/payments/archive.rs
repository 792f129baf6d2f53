//! Converts what the releases up to 0.4.0 have left: open transfers, credits that await their invoices, and returns.

use std::collections::{BTreeSet, HashMap};

use serde::Deserialize;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::bank::{BankTransaction, list_clear_number_keys};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::ledger::{
    CreditOrigin, Date, Document, DocumentBody, DocumentKind, MAX_NAMED_INVOICES, PendingCredit,
};
use sinbrook_protocol::{Amount, TrustlineId};

use super::attestation::build_question;
use super::classification::describe_foreign_amount;
use super::numbers::{CREDIT_LABEL, RETURN_LABEL, format_number, format_prefix, split_number};
use super::transfers::exclude_return;
use super::{Account, format_text};

/// A credit awaits an invoice that is dated up to this long after it, because numbers may restart each year.
const MAX_WAITING_DAYS: i32 = 180;
/// A shorter last part of an invoice's number does not name it.
const MIN_SHORT_NUMBER_BYTES: usize = 3;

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

/// The bank credits whose texts have the number of an invoice that no trustline had. No log can have them before it.
#[derive(Debug, Default)]
pub struct WaitingCredits {
    transfers: Vec<ArchivedTransfer>,
    indexes_by_key: HashMap<String, Vec<usize>>,
}

impl WaitingCredits {
    /// Indexes `transfers`, which were listed on no trustline.
    pub fn new(transfers: Vec<ArchivedTransfer>) -> Self {
        let mut indexes_by_key = HashMap::<_, Vec<_>>::new();
        for (index, transfer) in transfers.iter().enumerate().filter(|(_, transfer)| transfer.amount > Amount::ZERO) {
            let keys = transfer.rows.iter().take(1).flat_map(|row| list_clear_number_keys(&row.transaction.reference));
            keys.filter(|key| key.contains(char::is_numeric))
                .for_each(|key| indexes_by_key.entry(key).or_default().push(index));
        }
        Self { transfers, indexes_by_key }
    }

    /// Returns the questions that must precede `document` on `trustline`, if it is an invoice that a credit names.
    pub fn list_questions(&self, trustline: TrustlineId, document: &Document, today: Date) -> Vec<Document> {
        let Some(invoice) = document.get_invoice() else { return Vec::new() };
        let key = get_number_key(&document.number);
        let last_part = key.rsplit_once(' ').map(|(_, part)| part).filter(|part| part.len() >= MIN_SHORT_NUMBER_BYTES);
        let indexes = [Some(&*key), last_part].into_iter().filter_map(|key| self.indexes_by_key.get(key?)).flatten();
        let ask_about = |index: &usize| {
            let ArchivedTransfer { id, payer_trustline_id, rows, .. } = &self.transfers[*index];
            let BankTransaction { value_date, amount, charge, .. } = rows[0].transaction;
            // The peer has no share in what it does not owe, and must not learn that amount.
            let (amount, day) = ((amount + charge).min(invoice.amount), to_protocol_date(value_date));
            let number =
                format_number(&format_prefix(CREDIT_LABEL, value_date, amount), trustline, &format!("{id} {key}"));
            let (invoices, origin) = (vec![document.number.clone()], CreditOrigin::UnclearCredit);
            let credit = PendingCredit { amount, day, invoices, origin, text: None };
            (*payer_trustline_id != Some(trustline)
                && invoice.issue_date.unwrap_or(today) <= day.add_days(MAX_WAITING_DAYS))
            .then(|| {
                build_question(
                    number,
                    credit,
                    "it names an invoice that followed its bank statement, and has another payer",
                )
            })
        };
        BTreeSet::from_iter(indexes).into_iter().filter_map(ask_about).collect()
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
