//! What the log shows of this firm's payments to a supplier.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sinbrook_formats::run_references::find_run_reference;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    BankDetails, CreditOrigin, Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, PendingRecord, Position,
    Side, TrustlineState,
};
use sinbrook_reports::payment_file::PaidInvoice;
use utoipa::ToSchema;

use super::{Account, AccountLog, OmissionCause};

/// Starts the number of each document with bank details.
pub const BANK_DETAILS_PREFIX: &str = "bank details ";

/// How far an announced payment has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    /// It holds its invoices.
    Announced,
    /// The supplier has booked or reported the money.
    Received,
    /// This firm has released its announcement.
    Cancelled,
}

/// Money that may have paid invoices that the log shows as open.
pub(super) struct ReportedPayment {
    pub cause: OmissionCause,
    pub amount: Amount,
    pub invoices: Vec<String>,
    /// The part of `amount` that exceeds those invoices.
    pub unnamed_amount: Amount,
}

/// Returns the reference of the run's payment that `record` reports.
fn find_quoted_reference(record: &PendingRecord) -> Option<&str> {
    record.credit.text.iter().chain([&record.number]).find_map(|text| find_run_reference(text))
}

/// Returns the bank details that `issuer` has stated last in `log`.
pub fn find_stated_bank_details(log: &mut dyn AccountLog, issuer: Side) -> Option<BankDetails> {
    let numbers = log.list_numbers(issuer, DocumentKind::Account, BANK_DETAILS_PREFIX, usize::MAX);
    let (number, _) = numbers.into_iter().max_by_key(|(_, sequence)| *sequence)?;
    let body = log.find_document(&DocumentKey { issuer, kind: DocumentKind::Account, number })?.document.body;
    if let DocumentBody::BankDetails(details) = body { Some(*details) } else { None }
}

impl Account<'_> {
    /// Returns the bank details that the peer has stated last.
    pub fn find_peer_bank_details(&mut self) -> Option<BankDetails> {
        find_stated_bank_details(self.log, self.view.side.get_opposite())
    }

    /// Returns the invoices of this firm's announcement with `reference`, if both firms have saved it, nobody has released
    /// it, and all of its amount is still owed.
    pub fn find_announced_invoices(&mut self, reference: &str) -> Option<Vec<PaidInvoice>> {
        let record = self.find_own_record(DocumentKind::Hold, reference)?;
        let mut invoices = Vec::new();
        for number in record.document.get_named_invoices() {
            let item = self.state.find_invoice(self.view.side.get_opposite(), number, self.log)?;
            let amount = item.sum_shares(|hold| hold.sequence == record.sequence).min(item.remainder);
            invoices.extend((amount > Amount::ZERO).then(|| PaidInvoice { number: number.clone(), amount }));
        }
        let is_whole = record.document.get_amount() == Some(invoices.iter().map(|invoice| invoice.amount).sum());
        (is_whole && !self.is_released(reference)).then_some(invoices)
    }

    /// Returns the state of this firm's announcement with `reference`.
    pub fn get_payment_state(&mut self, reference: &str) -> PaymentState {
        if self.is_released(reference) {
            return PaymentState::Cancelled;
        }
        let is_reported =
            self.list_pending_records(self.state).iter().any(|record| find_quoted_reference(record) == Some(reference));
        // The log of an old disk may lack the announcement.
        let has_ended = self.find_own_record(DocumentKind::Hold, reference).is_some_and(|record| {
            record.sequence <= self.state.head.entry_count
                && self.state.get_hold_amount(self.view.side, reference, self.log) == Amount::ZERO
        });
        if is_reported || has_ended { PaymentState::Received } else { PaymentState::Announced }
    }

    /// Returns the reference and the state of each of this firm's announcements of the run with `run_id`.
    pub fn list_run_payments(&mut self, run_id: &str) -> Vec<(String, PaymentState)> {
        let references = self.list_own_numbers(DocumentKind::Hold, run_id, usize::MAX).into_iter();
        references.map(|reference| (reference.clone(), self.get_payment_state(&reference))).collect()
    }

    fn is_released(&mut self, reference: &str) -> bool {
        let ending = self.find_own_document(DocumentKind::Release, reference);
        matches!(ending, Some(Document { body: DocumentBody::Release(_), .. }))
    }

    /// Returns the amount of the peer's document, or zero if there is none.
    pub(super) fn find_peer_amount(&mut self, kind: DocumentKind, number: &str) -> Amount {
        let key = DocumentKey { issuer: self.view.side.get_opposite(), kind, number: number.into() };
        self.log.find_document(&key).and_then(|record| record.document.get_amount()).unwrap_or_default()
    }

    fn list_pending_records(&self, state: &TrustlineState) -> Vec<PendingRecord> {
        let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
        let list_records = |are_questions| {
            state.list_pending_credits(
                self.view.side.get_opposite(),
                are_questions,
                Position::MIN,
                usize::MAX,
                &read_rows,
            )
        };
        let mut records = [false, true].map(list_records).concat();
        records.retain(|record| record.credit.origin != CreditOrigin::UnclearDebit);
        records
    }

    /// Returns the pending credits of `state`, except those that report an announced payment, which counts already.
    pub(super) fn list_pending_payments(&mut self, state: &TrustlineState) -> Vec<ReportedPayment> {
        let (mut payments, mut quoted) = (Vec::new(), BTreeSet::new());
        for record in self.list_pending_records(state) {
            let announced_amount = find_quoted_reference(&record)
                .filter(|reference| !self.is_released(reference) && quoted.insert(reference.to_string()))
                .and_then(|reference| self.find_own_document(DocumentKind::Hold, reference)?.get_amount());
            let (amount, invoices) =
                (record.credit.amount - announced_amount.unwrap_or_default(), record.credit.invoices);
            let named_amount = invoices.iter().map(|number| self.find_peer_amount(DocumentKind::Invoice, number)).sum();
            let unnamed_amount = (amount - named_amount).max(Amount::ZERO);
            payments.push(ReportedPayment { cause: OmissionCause::PendingCredit, amount, invoices, unnamed_amount });
        }
        payments
    }

    /// Returns what this firm's announcements after the entry `first_sequence` exceed the payments by which the peer has
    /// ended them. A payment of one cent ends one too, and must not make its invoices payable again.
    pub(super) fn list_short_confirmations(
        &mut self,
        first_sequence: u64,
        bills: &BTreeSet<&str>,
    ) -> Vec<ReportedPayment> {
        let mut announcements = self.list_later_documents(DocumentKind::Hold, first_sequence);
        announcements.retain(|hold| {
            matches!(hold.body, DocumentBody::Hold { reason: HoldReason::Payment, .. })
                && hold.get_named_invoices().iter().any(|number| bills.contains(number.as_str()))
        });
        let (mut payments, mut shortfalls) = (None, Vec::new());
        for hold in announcements {
            let confirmed_amount = match self.find_own_document(DocumentKind::Release, &hold.number) {
                Some(Document { body: DocumentBody::Acknowledgement { payment, .. }, .. }) => {
                    Some(self.find_peer_amount(DocumentKind::Payment, &payment))
                }
                Some(ending) => ending.get_amount(),
                None if self.state.get_hold_amount(self.view.side, &hold.number, self.log) > Amount::ZERO => None,
                // The index of releases lacks bank rows. If none quotes it, a statement has ended it, and bounds its invoices.
                None => (payments
                    .get_or_insert_with(|| self.list_later_documents(DocumentKind::Payment, first_sequence)))
                .iter()
                .filter(|payment| payment.get_announcement() == Some(&hold.number))
                .filter_map(Document::get_amount)
                .reduce(|sum, amount| sum + amount),
            };
            shortfalls.extend(hold.get_amount().zip(confirmed_amount).map(|(announced, confirmed)| ReportedPayment {
                cause: OmissionCause::ShortConfirmation,
                amount: announced - confirmed,
                invoices: hold.get_named_invoices().into(),
                unnamed_amount: Amount::ZERO,
            }));
        }
        shortfalls
    }

    /// Returns this firm's holds, or the peer's payments, that follow the entry `sequence`.
    fn list_later_documents(&mut self, kind: DocumentKind, sequence: u64) -> Vec<Document> {
        let issuer = if kind == DocumentKind::Hold { self.view.side } else { self.view.side.get_opposite() };
        let numbers = self.log.list_numbers(issuer, kind, "", usize::MAX).into_iter();
        let keys =
            numbers.filter(|(_, other)| *other > sequence).map(|(number, _)| DocumentKey { issuer, kind, number });
        keys.filter_map(|key| Some(self.log.find_document(&key)?.document)).collect()
    }
}
