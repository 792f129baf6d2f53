//! What the log shows of this firm's payments to a supplier.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sinbrook_formats::run_references::{is_run_reference, list_run_references};
use sinbrook_protocol::ledger::{
    BankDetails, CreditOrigin, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, HoldReason,
    PendingCredit, PendingRecord, Position, Side, TrustlineState,
};
use sinbrook_protocol::{Amount, Time};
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
    /// The part of `amount` that exceeds what is open of those invoices.
    pub unnamed_amount: Amount,
    /// The part that exceeds them unless an announcement or a statement has the same money.
    pub doubtful_amount: Amount,
}

/// Returns the reference of the run's payment that `credit` with `number` reports.
pub(super) fn find_quoted_reference(number: &str, credit: &PendingCredit) -> Option<String> {
    credit.text.as_deref().into_iter().chain([number]).flat_map(list_run_references).next()
}

/// The bank details that a firm has stated last.
#[derive(Clone)]
pub struct StatedAccount {
    /// The account.
    pub details: BankDetails,
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The booking time of that entry.
    pub booked_at: Time,
}

/// Returns the bank details that `issuer` has stated last in `log`.
pub fn find_stated_bank_details(log: &mut dyn AccountLog, issuer: Side) -> Option<StatedAccount> {
    let numbers = log.list_numbers(issuer, DocumentKind::Account, BANK_DETAILS_PREFIX, usize::MAX);
    let (number, _) = numbers.into_iter().max_by_key(|(_, sequence)| *sequence)?;
    let DocumentRecord { document, sequence, booked_at, .. } =
        log.find_document(&DocumentKey { issuer, kind: DocumentKind::Account, number })?;
    let DocumentBody::BankDetails(details) = document.body else { return None };
    Some(StatedAccount { details: *details, sequence, booked_at })
}

impl Account<'_> {
    /// Returns the bank details that the peer has stated last.
    pub fn find_peer_bank_details(&mut self) -> Option<StatedAccount> {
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

    /// Returns whether this firm's announcement with `reference` is open, and its invoices no longer owe all of it.
    pub fn is_announcement_outdated(&mut self, reference: &str) -> bool {
        self.state.get_hold_amount(self.view.side, reference, self.log) > Amount::ZERO
            && self.find_announced_invoices(reference).is_none()
    }

    /// Returns the state of this firm's announcement with `reference`.
    pub fn get_payment_state(&mut self, reference: &str) -> PaymentState {
        if self.is_released(reference) {
            return PaymentState::Cancelled;
        }
        // The log of an old disk may lack the announcement.
        let is_received = self.find_own_record(DocumentKind::Hold, reference).is_some_and(|record| {
            record.sequence <= self.state.head.entry_count
                && (self.state.get_hold_amount(self.view.side, reference, self.log) == Amount::ZERO
                    || self.list_reported_references(record.booked_at.get_date()).contains_key(reference))
        });
        if is_received { PaymentState::Received } else { PaymentState::Announced }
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

    pub(super) fn list_pending_records(&self, state: &TrustlineState) -> Vec<PendingRecord> {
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

    /// Returns this firm's announcements after the entry `sequence` that it has not released.
    pub(super) fn list_later_announcements(&mut self, sequence: u64) -> Vec<DocumentRecord> {
        let mut records = self.list_later_records(self.view.side, DocumentKind::Hold, sequence);
        records.retain(|DocumentRecord { document, .. }| {
            matches!(document.body, DocumentBody::Hold { reason: HoldReason::Payment, .. })
                && !self.is_released(&document.number)
        });
        records
    }

    /// Returns what the `announcements` of `bills` exceed the payments by which the peer has ended them. A payment of one
    /// cent or of other invoices ends one too, and must not make its invoices payable again.
    pub(super) fn list_short_confirmations(
        &mut self,
        announcements: &[DocumentRecord],
        bills: &BTreeSet<&str>,
    ) -> Vec<ReportedPayment> {
        let (peer, mut bank_payments, mut shortfalls) = (self.view.side.get_opposite(), None, Vec::new());
        let mut settlements = None;
        let first_sequence = announcements.iter().map(|record| record.sequence).min().unwrap_or_default();
        for DocumentRecord { document: hold, sequence, .. } in announcements {
            let invoices = hold.get_named_invoices();
            if !invoices.is_empty() && !invoices.iter().any(|number| bills.contains(number.as_str())) {
                continue;
            }
            let payments = match self.find_own_document(DocumentKind::Release, &hold.number) {
                Some(Document { body: DocumentBody::Acknowledgement { payment: number, .. }, .. }) => {
                    let record =
                        self.log.find_document(&DocumentKey { issuer: peer, kind: DocumentKind::Payment, number });
                    let payment = record.filter(|record| record.sequence > *sequence).map(|record| record.document);
                    Vec::from_iter(payment)
                }
                Some(payment) => vec![payment],
                None if self.state.get_hold_amount(self.view.side, &hold.number, self.log) > Amount::ZERO => continue,
                // The index of releases lacks bank rows.
                None => {
                    let records = bank_payments
                        .get_or_insert_with(|| self.list_later_records(peer, DocumentKind::Payment, first_sequence));
                    let payments = records.iter().map(|record| &record.document);
                    let payments = payments.filter(|payment| payment.get_announcement() == Some(&hold.number));
                    match Vec::from_iter(payments.cloned()) {
                        // A posted day has ended it, and bounds its invoices.
                        payments if payments.is_empty() => continue,
                        payments => payments,
                    }
                }
            };
            let confirmed_amount = payments.iter().map(|payment| self.get_confirmed_amount(payment, invoices)).sum();
            let mut amount = (hold.get_amount().unwrap_or_default() - confirmed_amount).max(Amount::ZERO);
            if amount > Amount::ZERO {
                // A credit note or an announcement by hand settles the difference. A larger one has another cause.
                let settlements = settlements.get_or_insert_with(|| {
                    let by_hand = announcements.iter().filter(|record| !is_run_reference(&record.document.number));
                    [
                        self.list_later_records(peer, DocumentKind::CreditNote, first_sequence),
                        by_hand.cloned().collect(),
                    ]
                    .concat()
                });
                settlements.retain(|DocumentRecord { document, sequence: other, .. }| {
                    let (named, part) = (document.get_named_invoices(), document.get_amount().unwrap_or_default());
                    let is_related =
                        named.iter().any(|number| invoices.contains(number)) || (named.is_empty() && part == amount);
                    let is_used = other > sequence && part <= amount && is_related;
                    amount -= if is_used { part } else { Amount::ZERO };
                    !is_used
                });
            }
            let unnamed_amount = if invoices.is_empty() { amount } else { Amount::ZERO };
            let (cause, invoices, doubtful_amount) = (OmissionCause::ShortConfirmation, invoices.into(), Amount::ZERO);
            shortfalls.push(ReportedPayment { cause, amount, invoices, unnamed_amount, doubtful_amount });
        }
        shortfalls
    }

    /// Returns the part of `payment` that cannot have paid other invoices than those of an announcement of `invoices`.
    fn get_confirmed_amount(&mut self, payment: &Document, invoices: &[String]) -> Amount {
        if payment.get_announcement().is_none() && payment.get_named_invoices().is_empty() {
            // It has skipped the announced invoices, unless no other was open.
            let sum_paid = |number: &String| {
                let item = self.state.find_invoice(self.view.side.get_opposite(), number, self.log);
                item.map_or_else(
                    || self.find_peer_amount(DocumentKind::Invoice, number),
                    |item| item.ceiling - item.remainder,
                )
            };
            return Amount::sum_capped(invoices.iter().map(sum_paid)).min(payment.get_amount().unwrap_or_default());
        }
        let others =
            payment.get_named_invoices().iter().filter(|item| !invoices.is_empty() && !invoices.contains(item));
        let other_amount = others.map(|number| self.find_peer_amount(DocumentKind::Invoice, number)).sum();
        (payment.get_amount().unwrap_or_default() - other_amount).max(Amount::ZERO)
    }

    /// Returns the documents of `issuer` and `kind` that follow the entry `sequence`.
    fn list_later_records(&mut self, issuer: Side, kind: DocumentKind, sequence: u64) -> Vec<DocumentRecord> {
        let numbers = self.log.list_numbers(issuer, kind, "", usize::MAX).into_iter();
        let keys =
            numbers.filter(|(_, other)| *other > sequence).map(|(number, _)| DocumentKey { issuer, kind, number });
        keys.filter_map(|key| self.log.find_document(&key)).collect()
    }
}
