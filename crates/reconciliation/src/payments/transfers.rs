//! The pending credits and questions that this firm has issued, and the owner's decisions about them.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::ledger::{
    CreditOrigin, Document, DocumentBody, DocumentKind, Exclusion, PendingCredit, Position, ReleaseTarget, Source,
};
use sinbrook_protocol::{Amount, TrustlineId};
use utoipa::ToSchema;

use super::classification::{FOREIGN_CAUSE, SHARED_CAUSE};
use super::numbers::{get_transfer_id, split_number};
use super::pieces::is_piece;
use super::statement::MAX_TRANSFER_DAYS;
use super::unassigned::LATER_INVOICE_CAUSE;
use super::{Account, AccountView, LogReader, PaymentError};

const MAX_TEXT_BYTES: usize = 200;
/// Stands between the cause and the bank's text.
const TEXT_SEPARATOR: &str = " | ";
const ROWS_PER_READ: usize = 256;
/// Starts the numbers of the holds that releases 0.3.0 and 0.4.0 derived from an open transfer. Its id follows.
const DERIVED_HOLD_PREFIX: &str = "unmatched transfer ";

/// A decision about a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resolution {
    /// The credit is a payment, which lowers the debt.
    Record,
    /// The debit is a return or a refund. An invoice `return …` raises the debt.
    Returned,
    /// It changes no debt.
    Dismiss,
    /// The same as `dismiss`: another document has this money.
    Duplicate,
}

/// Money that this firm has reported on a trustline, and that the balance does not have.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = OpenTransfer)]
pub struct Transfer {
    /// Names it in a decision.
    pub id: String,
    /// Its trustline.
    pub trustline_id: TrustlineId,
    /// The peer of that trustline.
    pub peer_name: String,
    /// The bank's value date, or else the day up to which it is pending.
    pub value_date: Date,
    /// What the payer sent, before charges. It is negative for a debit.
    pub amount: Amount,
    /// The currency of `amount`, if that is not this firm's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
    /// The other party of its row is the peer.
    pub is_from_peer: bool,
    /// The bank's text. That of another party is not stored, because the peer could read it.
    pub reference: String,
    /// Its number on the trustline, which the document that records it gets too.
    pub number: String,
    /// The invoices that it names.
    pub invoices: Vec<String>,
    /// It stays until the owner decides. Otherwise the source ends it.
    pub needs_decision: bool,
    /// The decisions that apply to it.
    pub resolutions: Vec<Resolution>,
    /// Why it is not booked.
    pub message: String,
    /// Its content in the log.
    #[serde(skip)]
    pub credit: PendingCredit,
    /// The number of saved and queued documents of its trustline.
    #[serde(skip)]
    pub(super) document_count: u64,
    /// The trustline of the payment that records it, if its dismissal has not followed yet.
    #[serde(skip)]
    pub recording_trustline: Option<TrustlineId>,
    /// What the payments on all trustlines leave of its row, if that is listed several times.
    #[serde(skip)]
    unrecorded_amount: Option<Amount>,
}

/// Returns the text of a pending credit with `cause`, and with the `reference` of its row if the peer may read that.
pub(super) fn format_text(cause: &str, reference: Option<&String>) -> String {
    let cause = &cause[..cause.floor_char_boundary(MAX_TEXT_BYTES / 2)];
    let text = reference.map_or(cause.into(), |reference| format!("{cause}{TEXT_SEPARATOR}{reference}"));
    let text = text.replace(char::is_control, " ");
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
}

/// Does the same, and keeps the `announcement` that `reference` quotes although that is cut or has another spelling.
pub(super) fn format_row_text(cause: &str, reference: Option<&str>, announcement: Option<&str>) -> String {
    let text = format_text(cause, reference.map(String::from).as_ref());
    match reference.zip(announcement).filter(|(_, number)| !text.contains(number)) {
        Some((reference, number)) => format_text(cause, Some(&format!("{number}, {reference}"))),
        None => text,
    }
}

/// Returns the cause and the reference in a result of [`format_text`].
pub(super) fn split_text(text: &str) -> (&str, Option<&str>) {
    text.split_once(TEXT_SEPARATOR).map_or((text, None), |(cause, rest)| (cause, Some(rest)))
}

/// Returns the exclusion of the `invoice` that records a return, unless that has one itself.
pub(super) fn exclude_return(invoice: &Document) -> Option<Document> {
    let body = DocumentBody::Exclude { invoice: invoice.number.clone(), exclusion: Some(Exclusion::Other) };
    let number = format!("exclude {}", hash_text(&invoice.number));
    matches!(invoice.body, DocumentBody::Invoice { .. }).then_some(Document { number, body })
}

impl Transfer {
    fn new(view: &AccountView, source: Source, number: &str, credit: &PendingCredit, is_question: bool) -> Self {
        let (text, origin) = (credit.text.as_deref().unwrap_or_default(), credit.origin);
        let (cause, reference) = split_text(text);
        let foreign =
            cause.strip_prefix(FOREIGN_CAUSE).and_then(|rest| rest.trim_matches([' ', '(', ')']).split_once(' '));
        let amount = foreign.and_then(|(amount, _)| amount.parse().ok()).unwrap_or(credit.amount);
        let is_debit = matches!(origin, CreditOrigin::UnclearDebit | CreditOrigin::OwnDebit);
        let recording = match origin {
            CreditOrigin::OwnDebit | CreditOrigin::CreditNote => None,
            _ if source == Source::Books => None,
            CreditOrigin::UnclearDebit => Some(Resolution::Returned),
            _ => Some(Resolution::Record),
        };
        let message = match origin {
            CreditOrigin::TypedPayment if is_question => "it was typed; dismiss it if the bank statement has booked it",
            _ if cause.is_empty() => "the source does not have its day yet",
            _ => cause,
        };
        Self {
            id: get_transfer_id(view.id, number),
            trustline_id: view.id,
            peer_name: view.peer_name.clone(),
            value_date: split_number(number).map_or(to_civil_date(credit.day), |(_, date, _)| date),
            amount: if is_debit { -amount } else { amount },
            currency: foreign.map(|(_, currency)| currency.into()),
            is_from_peer: reference.is_some(),
            reference: reference.unwrap_or_default().into(),
            number: number.into(),
            invoices: credit.invoices.clone(),
            needs_decision: is_question || (source == Source::Typed && origin != CreditOrigin::OwnDebit),
            resolutions: recording.into_iter().chain([Resolution::Dismiss]).collect(),
            message: message.into(),
            credit: credit.clone(),
            document_count: view.state.head.entry_count + view.queued_documents.len() as u64,
            recording_trustline: None,
            unrecorded_amount: None,
        }
    }

    /// Returns the open transfer with `id`, and the view of its trustline.
    pub fn find<'a>(
        views: &'a [AccountView],
        logs: &impl LogReader,
        id: &str,
    ) -> Result<(&'a AccountView, Self), PaymentError> {
        for view in views.iter().filter(|view| view.may_have_transfers()) {
            let mut found = None;
            view.read(logs, |account| {
                account.visit_transfers(|transfer| found = found.take().or((transfer.id == id).then_some(transfer)))
            })?;
            if let Some(mut transfer) = found {
                transfer.read_payments(views, logs)?;
                return Ok((view, transfer));
            }
        }
        for view in views {
            if view.read(logs, |account| account.find_number(DocumentKind::PendingCredit, id))?.is_some() {
                return Err(PaymentError::Resolved(id.into()));
            }
        }
        Err(PaymentError::UnknownTransfer(id.into()))
    }

    /// Reads what the payments on all `views` record of its row, whose documents share the prefix of their numbers.
    fn read_payments(&mut self, views: &[AccountView], logs: &impl LogReader) -> Result<(), PaymentError> {
        let prefix = split_number(&self.number).map_or(&*self.number, |(prefix, ..)| prefix).to_owned();
        let (mut payments, mut questions, mut row_count) = (BTreeMap::new(), BTreeMap::new(), 1);
        for view in views {
            view.read(logs, |account| {
                let mut list_documents = |kind| {
                    let numbers = account.list_own_numbers(kind, &prefix, usize::MAX);
                    Vec::from_iter(numbers.iter().filter_map(|number| account.find_own_document(kind, number)))
                };
                let [own_payments, credits] =
                    [DocumentKind::Payment, DocumentKind::PendingCredit].map(&mut list_documents);
                // An owner may type one reference for several firms.
                let has_number = |documents: &[Document]| documents.iter().any(|other| other.number == self.number);
                if has_number(&own_payments)
                    && !has_number(&credits)
                    && self.credit.origin != CreditOrigin::TypedPayment
                {
                    self.recording_trustline = Some(view.id);
                }
                payments.extend(own_payments.into_iter().map(|item| (item.number.clone(), item.get_amount())));
                let mut rows = BTreeSet::new();
                for Document { number, body } in credits {
                    let DocumentBody::PendingCredit(credit) = body else { continue };
                    let (cause, reference) = split_text(credit.text.as_deref().unwrap_or_default());
                    let is_shared = cause.starts_with(SHARED_CAUSE) || cause == LATER_INVOICE_CAUSE;
                    if is_shared || reference.is_none() || is_piece(&number) {
                        rows.extend((!is_piece(&number)).then(|| number.clone()));
                        questions.insert(number, (credit.amount, is_shared));
                    }
                }
                row_count = row_count.max(rows.len());
            })?;
        }
        let row_amount = prefix.split(' ').nth(2).and_then(|text| text.parse::<Amount>().ok());
        let is_shared = questions.contains_key(&self.number) && questions.values().any(|(_, is_shared)| *is_shared);
        if let Some(row_amount) = row_amount.filter(|_| is_shared && self.currency.is_none()) {
            // A question has the charges of banks too.
            let row_amount = questions.values().map(|(amount, _)| *amount).fold(row_amount, Amount::max);
            let recorded_amount = Amount::sum_capped(questions.keys().filter_map(|number| *payments.get(number)?));
            self.unrecorded_amount = Some(Amount::sum_capped(vec![row_amount; row_count]) - recorded_amount);
        }
        Ok(())
    }

    /// Counts `payment`, which an earlier request of the same batch has planned.
    pub fn count_payment(&mut self, payment: &Document) {
        let get_prefix = |number| split_number(number).map(|(prefix, ..)| prefix);
        if get_prefix(&payment.number) == get_prefix(&self.number) {
            self.unrecorded_amount = self.unrecorded_amount.map(|rest| rest - payment.get_amount().unwrap_or_default());
        }
    }

    /// Fails unless the owner can record `amount` of it without a confirmation.
    pub(super) fn check_amount(&self, amount: Amount) -> Result<(), PaymentError> {
        let limit = match self.unrecorded_amount {
            _ if self.currency.is_none() && amount > self.amount => format!("{} of", self.amount),
            Some(rest) if amount > rest => format!("{} that other payments leave of", rest.max(Amount::ZERO)),
            _ => return Ok(()),
        };
        Err(PaymentError::NeedsConfirmation(format!("amount {amount} exceeds the {limit} transfer {}", self.id)))
    }

    /// Returns the document that ends it and records nothing.
    pub fn build_dismissal(&self) -> Document {
        Document { number: self.number.clone(), body: DocumentBody::Dismissal }
    }

    /// Returns the invoice that restores the debt of this debit, or `amount` of it.
    ///
    /// It is excluded from set-offs until the owner releases it. No file has its number, so a later cancellation, dispute
    /// or exclusion of the original invoice would not apply to it.
    pub fn build_return(&self, amount: Option<Amount>) -> Result<Vec<Document>, PaymentError> {
        self.check_resolution(Resolution::Returned)?;
        let (amount, issue_date) = (self.choose_amount(amount)?, to_protocol_date(self.value_date));
        let (due_date, exclusion) = (None, Some(Exclusion::Other));
        let body =
            DocumentBody::ImportedInvoice { amount, issue_date, due_date, is_listed: false, open: None, exclusion };
        Ok(vec![Document { number: self.number.clone(), body }])
    }

    pub(super) fn check_resolution(&self, resolution: Resolution) -> Result<(), PaymentError> {
        let advice = match self.resolutions[0] {
            first if first == resolution => return Ok(()),
            Resolution::Record => "is a credit; if it was returned, record both it and its debit, or dismiss both",
            Resolution::Returned => "is a debit; resolve it as returned, or dismiss it",
            _ => "ends when the source has its day, and can only be dismissed",
        };
        Err(PaymentError::Invalid(format!("transfer {} {advice}", self.id)))
    }

    pub(super) fn choose_amount(&self, amount: Option<Amount>) -> Result<Amount, PaymentError> {
        match (amount, &self.currency) {
            (None, Some(currency)) => Err(PaymentError::Invalid(format!(
                "transfer {} is {} {currency}; give the amount in this firm's currency",
                self.id, self.amount
            ))),
            _ => Ok(amount.unwrap_or(self.credit.amount)),
        }
    }
}

impl AccountView {
    /// Returns whether the trustline may have an open transfer. It reads no log.
    pub fn may_have_transfers(&self) -> bool {
        [self.side, self.side.get_opposite()].into_iter().any(|side| self.state.get_account(side).pending_count > 0)
            || self.queued_documents.iter().any(|document| document.get_kind() == DocumentKind::PendingCredit)
    }
}

impl Account<'_> {
    /// Calls `visit` for each open transfer, in no particular order.
    pub fn visit_transfers(&mut self, mut visit: impl FnMut(Transfer)) {
        let (view, (source, _)) = (self.view, self.view.get_source());
        self.visit_open_credits(|number, credit, is_question| {
            visit(Transfer::new(view, source, number, credit, is_question))
        });
    }

    /// Calls `visit` with the number and the content of each of this firm's open pending credits, and with whether it is
    /// a question. Its memory does not depend on the number of saved ones.
    pub(super) fn visit_open_credits(&mut self, mut visit: impl FnMut(&str, &PendingCredit, bool)) {
        let side = self.view.side;
        for (creditor, are_questions) in [(side, true), (side, false), (side.get_opposite(), false)] {
            let mut from = Some(Position::MIN);
            while let Some(position) = from {
                let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
                let mut records =
                    self.state.list_pending_credits(creditor, are_questions, position, ROWS_PER_READ + 1, &read_rows);
                from = records.get(ROWS_PER_READ).map(|record| record.get_position());
                records.truncate(ROWS_PER_READ);
                for record in records {
                    let is_decided =
                        get_deciding_kinds(&record.credit).iter().any(|kind| self.has_unsaved(*kind, &record.number));
                    if record.get_issuer() == side && record.credit.origin != CreditOrigin::DerivedHold && !is_decided {
                        visit(&record.number, &record.credit, record.is_question);
                    }
                }
            }
        }
        for document in &self.view.queued_documents {
            if let DocumentBody::PendingCredit(credit) = &document.body
                && !self.is_saved(document)
                && !self.is_decided(&document.number, credit)
            {
                visit(&document.number, credit, credit.origin.is_question());
            }
        }
    }

    /// Returns the dismissal of the own debit that the row of the question `transfer` has also been reported as.
    pub fn dismiss_own_debit(&mut self, transfer: &Transfer) -> Option<Document> {
        let (mut found, day) = (None, transfer.credit.day.add_days(MAX_TRANSFER_DAYS));
        self.visit_transfers(|other| {
            // Each text is cut behind its own cause.
            let has_text =
                other.reference.starts_with(&transfer.reference) || transfer.reference.starts_with(&other.reference);
            let is_same =
                (other.credit.origin, other.credit.day, other.amount) == (CreditOrigin::OwnDebit, day, transfer.amount);
            found = found.take().or((is_same && has_text).then(|| other.build_dismissal()));
        });
        found
    }

    /// Returns the transfer with `number`, if it awaits the owner's decision and comes from a bank statement.
    pub(super) fn find_undecided_row(
        &mut self,
        number: &str,
        source: Source,
        posted_day: Option<Date>,
    ) -> Option<Transfer> {
        let DocumentBody::PendingCredit(credit) = self.find_own_document(DocumentKind::PendingCredit, number)?.body
        else {
            return None;
        };
        let is_question = credit.origin.is_question() && source != Source::Books;
        let is_open =
            (is_question || Some(to_civil_date(credit.day)) > posted_day) && !self.is_decided(number, &credit);
        Some(Transfer::new(self.view, source, number, &credit, is_question))
            .filter(|found| is_open && found.needs_decision)
    }

    fn is_decided(&mut self, number: &str, credit: &PendingCredit) -> bool {
        get_deciding_kinds(credit).iter().any(|kind| self.find_own_document(*kind, number).is_some())
    }

    /// Returns the number of this firm's document of `kind` that has the transfer id `id`.
    pub(super) fn find_number(&self, kind: DocumentKind, id: &str) -> Option<String> {
        self.list_own_numbers(kind, "", usize::MAX)
            .into_iter()
            .find(|number| get_transfer_id(self.view.id, number) == id)
    }

    /// Returns the releases of the open holds that an earlier release has derived from the transfer with `id`.
    pub fn list_releases(&mut self, id: &str) -> Vec<Document> {
        let mut numbers = self.list_own_numbers(DocumentKind::Hold, &format!("{DERIVED_HOLD_PREFIX}{id}"), usize::MAX);
        numbers.retain(|number| self.state.get_hold_amount(self.view.side, number, self.log) > Amount::ZERO);
        let mut documents = Vec::from_iter(
            numbers.into_iter().map(|number| Document { number, body: DocumentBody::Release(ReleaseTarget::Hold) }),
        );
        documents.retain(|release| !self.has_unsaved(DocumentKind::Release, &release.number));
        documents
    }
}

/// Returns the kinds of the documents that end `credit` by having its number.
fn get_deciding_kinds(credit: &PendingCredit) -> [DocumentKind; 2] {
    let is_debit = credit.origin == CreditOrigin::UnclearDebit;
    [if is_debit { DocumentKind::Invoice } else { DocumentKind::Payment }, DocumentKind::Dismissal]
}
