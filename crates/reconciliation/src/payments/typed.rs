//! The payments and credit notes that the owner or an ERP types. The source of the account decides what they become.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{deserialize_date, to_civil_date, to_protocol_date};
use sinbrook_formats::import::bank::list_clear_number_keys;
use sinbrook_formats::numbers::get_number_key;
use sinbrook_formats::run_references::list_run_references;
use sinbrook_protocol::ledger::{
    Cause, CreditOrigin, Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, Item, PendingCredit,
    ReleaseTarget, Source,
};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_reports::ReportError;
use utoipa::ToSchema;

use super::classification::SHARED_CAUSE;
use super::numbers::{CREDIT_LABEL, format_prefix, split_number};
use super::pieces::format_piece_number;
use super::statement::MAX_TRANSFER_DAYS;
use super::{Account, FirmView, Resolution, Transfer};

/// A credit note of this firm.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreditNoteRequest {
    /// The trustline with the customer.
    pub trustline_id: TrustlineId,
    /// The credit note's number.
    pub number: String,
    /// The amount credited, which is positive.
    pub amount: Amount,
    /// The number of the invoice that it corrects.
    pub invoice: Option<String>,
    /// The date on the credit note.
    #[serde(default, deserialize_with = "deserialize_date")]
    pub issue_date: Option<Date>,
    /// `record` answers `needs_confirmation`.
    pub decision: Option<PaymentDecision>,
}

/// A bank payment that this firm has received.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    /// The trustline with the payer.
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer. A payment that records a `transfer` gets the number of that.
    pub number: String,
    /// The amount received. The default is that of the transfer or of the announcement.
    pub amount: Option<Amount>,
    /// The numbers of this firm's invoices that it pays first, at most 100. The default is those of the announcement
    /// or the transfer.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// The number of the payer's announcement, whose hold ends.
    pub announcement: Option<String>,
    /// The date on which the bank credited it.
    #[serde(default, deserialize_with = "deserialize_date")]
    pub value_date: Option<Date>,
    /// The id of the open transfer that it records, in full or in part.
    pub transfer: Option<String>,
    /// The answer to `possible_duplicate` or `needs_confirmation`.
    pub decision: Option<PaymentDecision>,
}

/// The answer to a question about a typed payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentDecision {
    /// It is right. With the source `bank` it is booked at once, as for cash that no statement will show.
    Record,
    /// An earlier payment records this money. Only the announcement ends.
    Duplicate,
}

/// Why a payment, a statement or a decision is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum PaymentError {
    /// The request is wrong.
    #[error("{0}")]
    Invalid(String),
    /// The request may be a mistake. [`PaymentDecision::Record`] says that it is none.
    #[error("{0}")]
    NeedsConfirmation(String),
    /// The request would make this firm owe more than its `accepted_limit`, and the peer's limit has room.
    #[error("{message}")]
    OverOwnLimit {
        /// That `accepted_limit`.
        limit: Amount,
        /// What this firm would owe.
        debt: Amount,
        /// The text for people.
        message: String,
    },
    /// A payment with that amount and number has followed the announcement without naming it.
    #[error("payment {1:?} of {0} followed the announcement, and may record its money")]
    PossibleDuplicate(Amount, String),
    /// No trustline has had a transfer with that id.
    #[error("there is no transfer {0:?}")]
    UnknownTransfer(String),
    /// The transfer with that id has ended.
    #[error("transfer {0} is resolved already")]
    Resolved(String),
    /// The answer depends on entries that an old disk may lack.
    #[error("the trustline has not compared its log with the peer's since this node started")]
    CatchingUp,
    /// A log cannot be read.
    #[error(transparent)]
    Report(#[from] ReportError),
}

/// The documents of one request.
#[derive(Clone, Debug)]
pub struct TypedPlan {
    /// A document that must directly precede `document`. If the request records a transfer, it is the question about the
    /// rest, on the trustline of that transfer. Dismiss it if `document` is refused.
    pub leading: Option<Document>,
    /// The document whose result is that of the request.
    pub document: Document,
}

impl From<Document> for TypedPlan {
    fn from(document: Document) -> Self {
        Self { leading: None, document }
    }
}

impl Account<'_> {
    /// Returns the documents of a payment. `transfer` is the result of looking for `request.transfer`.
    pub fn plan_payment(
        &mut self,
        firm: &FirmView,
        request: &PaymentRequest,
        transfer: Option<Result<Transfer, PaymentError>>,
    ) -> Result<TypedPlan, PaymentError> {
        let mut request = PaymentRequest { number: request.number.trim().into(), ..request.clone() };
        if request.decision == Some(PaymentDecision::Duplicate) {
            return Ok(self.build_acknowledgement(request)?.into());
        }
        let transfer = match transfer {
            Some(Err(PaymentError::Resolved(id))) => {
                // The ledger tells a repeat from a conflict.
                request.number = self.find_number(DocumentKind::Payment, &id).ok_or(PaymentError::Resolved(id))?;
                None
            }
            Some(Ok(transfer)) if transfer.recording_trustline.is_some_and(|id| id != self.view.id) => {
                return Err(PaymentError::Resolved(transfer.id));
            }
            transfer => transfer.transpose()?,
        };
        match &transfer {
            Some(transfer) if transfer.recording_trustline.is_some() => request.number = transfer.number.clone(),
            Some(transfer) => self.fill_from_transfer(&mut request, transfer)?,
            None => self.match_reference(&mut request)?,
        }
        let (source, is_confirmed) = (self.view.get_source().0, request.decision.is_some());
        let earlier = self.find_own_document(DocumentKind::Payment, &request.number);
        let pending = self.find_own_document(DocumentKind::PendingCredit, &request.number);
        let is_pending = earlier.is_none()
            && match source {
                Source::Books => true,
                _ if transfer.is_some() => false,
                Source::Bank if !is_confirmed => true,
                _ if pending.is_none() => false,
                // A source has taken the money of a pending payment that has ended without a decision.
                _ if self.find_own_document(DocumentKind::Dismissal, &request.number).is_some() => !is_confirmed,
                _ => !self.is_open_credit(&request.number),
            };
        let is_repeat = earlier.is_some();
        // A payment that has recorded a pending one is saved without the name of an ended announcement.
        if pending.is_some() && earlier.as_ref().is_some_and(|earlier| earlier.get_announcement().is_none()) {
            request.announcement.take_if(|number| !self.is_open_announcement(number));
        }
        if let Some(earlier) = earlier.or(pending.filter(|_| is_pending)) {
            request.amount = request.amount.or(earlier.get_amount());
        } else {
            if request.announcement.is_none() {
                let references = list_run_references(&request.number);
                request.announcement = references.into_iter().find(|number| self.is_open_announcement(number));
            }
            self.fill_from_announcement(&mut request)?;
            self.check_direction(is_confirmed, "payment")?;
            // The number of a row is fixed, and a pending credit changes no balance.
            if self.has_lost_disk && !(is_confirmed || is_pending || transfer.is_some()) {
                let message = "this node was restored, and has not heard from the other firm's node since, so it does \
                               not know whether a later payment has this money";
                return Err(PaymentError::NeedsConfirmation(message.into()));
            }
        }
        let PaymentRequest { number, amount, invoices, announcement, value_date, .. } = request;
        let amount =
            amount.ok_or(PaymentError::Invalid("a payment needs an amount, an announcement or a transfer".into()))?;
        if is_pending {
            let day = to_protocol_date(self.get_first_open_day(firm).max(value_date.unwrap_or(Date::MIN)));
            let credit = PendingCredit {
                amount,
                day,
                invoices,
                origin: CreditOrigin::TypedPayment,
                text: value_date.map(describe_date),
            };
            return Ok(Document { number, body: DocumentBody::PendingCredit(credit) }.into());
        }
        let body =
            DocumentBody::Transfer { amount, invoices, announcement, value_date: value_date.map(to_protocol_date) };
        let document = Document { number, body };
        if !(is_repeat || is_confirmed || transfer.is_some()) {
            self.check_limit(&document)?;
        }
        if !(is_repeat || is_confirmed) {
            self.check_second_entry(&document, firm)?;
        }
        let leading = transfer.filter(|_| !is_repeat);
        Ok(TypedPlan { leading: leading.and_then(|transfer| build_rest(transfer, amount)), document })
    }

    /// Returns the document of a credit note.
    pub fn plan_credit_note(&mut self, firm: &FirmView, request: &CreditNoteRequest) -> Result<Document, PaymentError> {
        let CreditNoteRequest { number, amount, invoice, issue_date, decision, .. } = request.clone();
        let (number, pending_number) = (number.trim().to_owned(), format!("credit note {}", get_number_key(&number)));
        let is_booked = self.find_own_document(DocumentKind::CreditNote, &number).is_some();
        // A statement has absorbed it, also if the source has changed since.
        let exported_day = self.get_exported_day().map(to_protocol_date);
        let is_absorbed = |credit: &PendingCredit| {
            let has_other_invoice = invoice
                .as_ref()
                .zip(credit.invoices.first())
                .is_some_and(|(new, old)| get_number_key(new) != get_number_key(old));
            Some(credit.day).max(issue_date.map(to_protocol_date)) <= exported_day && !has_other_invoice
        };
        let is_reported = (self.find_own_document(DocumentKind::PendingCredit, &pending_number))
            .is_some_and(|pending| matches!(&pending.body, DocumentBody::PendingCredit(credit) if is_absorbed(credit)));
        self.check_direction(decision.is_some() || is_booked || is_reported, "credit note")?;
        if is_booked || (self.view.get_source().0 != Source::Books && !is_reported) {
            let body = DocumentBody::CreditNote { amount, invoice, issue_date: issue_date.map(to_protocol_date) };
            let document = Document { number, body };
            return if is_booked || decision.is_some() {
                Ok(document)
            } else {
                self.check_limit(&document).map(|()| document)
            };
        }
        // An export that preceded the request may lack it, whatever its date.
        let open_date = issue_date.filter(|date| Some(*date) > self.view.get_source().1);
        let day = to_protocol_date(open_date.unwrap_or(self.get_first_open_day(firm)));
        let (invoices, origin) = (Vec::from_iter(invoice), CreditOrigin::CreditNote);
        let credit = PendingCredit { amount, day, invoices, origin, text: issue_date.map(describe_date) };
        Ok(Document { number: pending_number, body: DocumentBody::PendingCredit(credit) })
    }

    /// Returns the documents that approve the peer's invoice `number`, what a statement has added to it, and what this firm's
    /// own reports of payments keep out of set-offs. The invoice and `amount` identify an approval. One without an amount
    /// repeats any earlier one, so that it never approves what has happened since.
    pub fn plan_approval(&mut self, number: &str, amount: Option<Amount>) -> TypedPlan {
        let approval = Document { number: number.into(), body: DocumentBody::Release(ReleaseTarget::Invoice) };
        let Some(invoice) = self.state.find_saved_invoice(self.view.side.get_opposite(), number, self.log) else {
            return approval.into();
        };
        let prefix = format!("increase of entry {} ", invoice.id.sequence);
        let earlier_number = self.list_own_numbers(DocumentKind::Account, &prefix, 1).pop();
        let earlier = (earlier_number.and_then(|number| self.find_own_document(DocumentKind::Account, &number)))
            .or_else(|| self.find_own_document(DocumentKind::Approval, number));
        if let Some(earlier) = earlier.filter(|_| amount.is_none()) {
            return earlier.into();
        }
        let item = self.state.find_invoice(self.view.side.get_opposite(), number, self.log);
        let needs_approval = |item: &Item| {
            item.list_causes().any(|(cause, _)| cause == Cause::Increase)
                || item.ceiling - item.get_limits().debited < item.remainder
        };
        let Some(amount) = amount.or(item.as_ref().filter(|item| needs_approval(item)).map(|item| item.remainder))
        else {
            return approval.into();
        };
        let body = DocumentBody::ApproveIncrease { invoice: number.into(), amount };
        let leading = item.filter(|item| item.is_unapproved).map(|_| approval);
        TypedPlan { leading, document: Document { number: format!("{prefix}to {amount}"), body } }
    }

    /// Returns today, unless the source has that day already.
    fn get_first_open_day(&self, firm: &FirmView) -> Date {
        self.view.get_source().1.and_then(|day| day.tomorrow().ok()).map_or(firm.today, |day| day.max(firm.today))
    }

    /// Fails if a credit of this firm would raise its own debt to a firm that is only its supplier.
    fn check_direction(&self, is_confirmed: bool, kind: &str) -> Result<(), PaymentError> {
        if is_confirmed || self.is_debt_confirmed || self.is_customer() || !self.is_supplier() {
            return Ok(());
        }
        Err(PaymentError::NeedsConfirmation(format!(
            "this firm has never invoiced {0}, so a {kind} raises its own debt. Announce a payment that this firm \
             sends. Only {0} records its own credit notes and refunds",
            self.view.peer_name
        )))
    }

    /// Fails if a payment of the last days has the amount and the invoices of `payment`, and has left less than that open.
    fn check_second_entry(&mut self, payment: &Document, firm: &FirmView) -> Result<(), PaymentError> {
        let (invoices, amount, side) = (payment.get_named_invoices(), payment.get_amount(), self.view.side);
        let get_remainder = |number: &String| {
            self.log.find_document(&DocumentKey {
                issuer: side,
                kind: DocumentKind::Invoice,
                number: number.clone(),
            })?;
            Some(self.state.find_invoice(side, number, self.log).map(|item| item.remainder).unwrap_or_default())
        };
        let open_amount = invoices.iter().map(get_remainder).collect::<Option<Vec<_>>>().map(Amount::sum_capped);
        if invoices.is_empty() || open_amount.is_none() || open_amount >= amount {
            return Ok(());
        }
        let day = payment.get_date().unwrap_or(to_protocol_date(firm.today));
        let entered = self.read_entered_credits(&[DocumentKind::Payment], day.add_days(-MAX_TRANSFER_DAYS));
        // Two rows are two transfers.
        let is_row = split_number(&payment.number).is_some();
        match entered
            .0
            .iter()
            .find(|other| Some(other.amount) == amount && other.invoices == invoices && !(is_row && other.is_bank_row))
        {
            Some(other) => Err(PaymentError::NeedsConfirmation(format!(
                "a recent payment of {} has paid these invoices already, and may be the same money",
                other.amount
            ))),
            None => Ok(()),
        }
    }

    /// Gives `request` the spelling of an earlier payment with its reference, as `TX-77` for `tx 77`.
    fn match_reference(&mut self, request: &mut PaymentRequest) -> Result<(), PaymentError> {
        const KINDS: [DocumentKind; 2] = [DocumentKind::Payment, DocumentKind::PendingCredit];
        let list_digits = |number: &str| Vec::from_iter(number.bytes().filter(|byte| (b'1'..=b'9').contains(byte)));
        let (key, digits) = (get_number_key(&request.number), list_digits(&request.number));
        let saved = self.payment_numbers.get_or_insert_with(|| {
            let mut numbers = BTreeMap::<_, Vec<_>>::new();
            for (number, _) in
                KINDS.iter().flat_map(|kind| self.log.list_numbers(self.view.side, *kind, "", usize::MAX))
            {
                numbers.entry(list_digits(&number)).or_default().push(number);
            }
            numbers
        });
        let mut numbers = saved.get(&digits).cloned().unwrap_or_default();
        let unsaved = self.iter_unsaved().filter(|document| KINDS.contains(&document.get_kind()));
        numbers.extend(unsaved.filter(|other| list_digits(&other.number) == digits).map(|other| other.number.clone()));
        numbers.retain(|number| get_number_key(number) == key);
        let Some(number) = numbers.first().filter(|_| !numbers.contains(&request.number)) else { return Ok(()) };
        let amount = KINDS.into_iter().find_map(|kind| self.find_own_document(kind, number)?.get_amount());
        if request.amount.is_none() || request.amount == amount {
            request.number.clone_from(number);
        } else if request.decision.is_none() {
            return Err(PaymentError::NeedsConfirmation(format!(
                "payment {number:?} has this reference and another amount"
            )));
        }
        Ok(())
    }

    fn fill_from_transfer(&mut self, request: &mut PaymentRequest, transfer: &Transfer) -> Result<(), PaymentError> {
        transfer.check_resolution(Resolution::Record)?;
        let amount = transfer.choose_amount(request.amount)?;
        if request.decision.is_none() {
            transfer.check_amount(amount)?;
        }
        if request.amount.is_none() && request.decision.is_none() && transfer.message.starts_with(SHARED_CAUSE) {
            let message = format!("transfer {} is listed for several firms; give this firm's amount", transfer.id);
            return Err(PaymentError::NeedsConfirmation(message));
        }
        (request.number, request.amount) = (transfer.number.clone(), Some(amount));
        // A bank may value a row on a day whose export was made before it booked that row.
        let is_backdated = Some(transfer.value_date) <= self.get_exported_day();
        request.value_date.get_or_insert(if is_backdated {
            to_civil_date(transfer.credit.day)
        } else {
            transfer.value_date
        });
        // On another trustline the same numbers are other documents.
        if transfer.trustline_id == self.view.id {
            if request.invoices.is_empty() {
                request.invoices.clone_from(&transfer.invoices);
                request.invoices.retain(|number| self.find_own_document(DocumentKind::Invoice, number).is_some());
            }
            if request.announcement.is_none() && amount >= transfer.credit.amount {
                request.announcement = self.find_quoted_announcement(&transfer.reference);
            }
        }
        Ok(())
    }

    fn find_quoted_announcement(&mut self, text: &str) -> Option<String> {
        let (keys, peer) = (list_clear_number_keys(text), self.view.side.get_opposite());
        let numbers = self.log.list_numbers(peer, DocumentKind::Hold, "", usize::MAX).into_iter();
        let numbers = numbers.map(|(number, _)| number).filter(|number| keys.contains(&get_number_key(number)));
        list_run_references(text).into_iter().chain(numbers).find(|number| self.is_open_announcement(number))
    }

    fn is_open_announcement(&mut self, number: &str) -> bool {
        self.find_announcement(number).is_ok()
            && self.state.get_hold_amount(self.view.side.get_opposite(), number, self.log) > Amount::ZERO
    }

    fn is_open_credit(&mut self, number: &str) -> bool {
        let (mut is_open, exported_day) = (false, self.get_exported_day().map(to_protocol_date));
        // An export that is still queued ends it.
        self.visit_open_credits(|other, credit, _| is_open |= other == number && Some(credit.day) > exported_day);
        is_open
    }

    /// Returns the peer's announcement with `number`, and the sequence number of its entry.
    fn find_announcement(&mut self, number: &str) -> Result<(Document, u64), PaymentError> {
        let key =
            DocumentKey { issuer: self.view.side.get_opposite(), kind: DocumentKind::Hold, number: number.into() };
        match self.log.find_document(&key) {
            Some(record) if matches!(record.document.body, DocumentBody::Hold { reason: HoldReason::Payment, .. }) => {
                Ok((record.document, record.sequence))
            }
            _ if !self.view.has_caught_up => Err(PaymentError::CatchingUp),
            _ => Err(PaymentError::Invalid(format!(
                "the peer has announced no payment {number:?} on this trustline; record an unannounced one without \
                 `announcement`, or with `--unannounced`"
            ))),
        }
    }

    fn fill_from_announcement(&mut self, request: &mut PaymentRequest) -> Result<(), PaymentError> {
        let Some(number) = &request.announcement else { return Ok(()) };
        let (announcement, sequence) = self.find_announcement(number)?;
        let (total, peer) = (announcement.get_amount().unwrap_or_default(), self.view.side.get_opposite());
        if request.invoices.is_empty() {
            request.invoices = announcement.get_named_invoices().to_vec();
        }
        let held_amount = self.state.get_hold_amount(peer, number, self.log);
        let items = announcement
            .get_named_invoices()
            .iter()
            .map(|number| self.state.find_invoice(self.view.side, number, self.log));
        let open_amount =
            items.map(|item| item.map(|item| item.remainder).unwrap_or_default()).reduce(|sum, amount| sum + amount);
        let unpaid_amount = open_amount.map_or(held_amount, |amount| amount.min(held_amount));
        let question = match request.amount {
            // The ledger refuses the payment of an ended announcement, and says why.
            _ if request.decision.is_some() || held_amount == Amount::ZERO => None,
            Some(amount) if amount > total + total => {
                Some(format!("amount {amount} is over twice the announced {total}"))
            }
            // The owner has taken the earlier instalments into account.
            Some(amount) if amount <= unpaid_amount && unpaid_amount < total => None,
            _ => match self.find_later_payment(&announcement, sequence) {
                Some(payment) => {
                    return Err(PaymentError::PossibleDuplicate(
                        payment.get_amount().unwrap_or_default(),
                        payment.number,
                    ));
                }
                None => None,
            },
        };
        request.amount.get_or_insert(total);
        question.map_or(Ok(()), |message| Err(PaymentError::NeedsConfirmation(message)))
    }

    /// Returns the latest payment after `announcement`, which has `sequence`, that names no announcement and is not only
    /// for other invoices.
    fn find_later_payment(&mut self, announcement: &Document, sequence: u64) -> Option<Document> {
        let announced = announcement.get_named_invoices();
        let may_record = |payment: &Document| {
            let named = payment.get_named_invoices();
            let shares_invoice =
                named.is_empty() || announced.is_empty() || named.iter().any(|number| announced.contains(number));
            payment.get_kind() == DocumentKind::Payment && payment.get_announcement().is_none() && shares_invoice
        };
        let mut saved = self.log.list_numbers(self.view.side, DocumentKind::Payment, "", usize::MAX);
        saved.retain(|(_, other)| *other > sequence);
        saved.sort_by_key(|(_, other)| Reverse(*other));
        let unsaved = self.iter_unsaved().find(|payment| may_record(payment)).cloned();
        let mut payments = saved.iter().filter_map(|(number, _)| self.find_own_document(DocumentKind::Payment, number));
        unsaved.or_else(|| payments.find(may_record))
    }

    /// Returns the document that ends the announcement of `request`, because a later payment has its money.
    fn build_acknowledgement(&mut self, request: PaymentRequest) -> Result<Document, PaymentError> {
        let announcement =
            request.announcement.ok_or(PaymentError::Invalid("duplicate needs an announcement".into()))?;
        let (hold, sequence) = self.find_announcement(&announcement)?;
        // It has the kind of a release, so under the announcement's number it would end this firm's hold of that number.
        let number = format!("duplicate of entry {sequence}");
        let earlier = [&number, &request.number].map(|number| self.find_own_document(DocumentKind::Release, number));
        let is_repeated = |earlier: &Document| earlier.get_announcement() == Some(&announcement);
        if let Some(earlier) = earlier.into_iter().flatten().find(is_repeated) {
            return Ok(earlier);
        }
        let payment = self.find_later_payment(&hold, sequence).map(|payment| payment.number);
        let payment = payment.ok_or(PaymentError::Invalid("no payment since the announcement may record it".into()))?;
        Ok(Document { number, body: DocumentBody::Acknowledgement { announcement, payment } })
    }
}

/// Returns the text of a pending credit that was typed with `date`. It tells a repeat from other content.
fn describe_date(date: Date) -> String {
    format!("it is dated {date}, and the source does not have it yet")
}

/// Returns the question about what `amount` leaves of `transfer`.
fn build_rest(transfer: Transfer, amount: Amount) -> Option<Document> {
    let rest =
        Some(transfer.credit.amount - amount).filter(|rest| *rest > Amount::ZERO && transfer.currency.is_none())?;
    let own_prefix = format_prefix(CREDIT_LABEL, transfer.value_date, rest);
    let prefix = split_number(&transfer.number).map_or(&*own_prefix, |(prefix, ..)| prefix);
    let key = format!("{} at {}", transfer.number, transfer.document_count);
    let number = format_piece_number(prefix, transfer.trustline_id, &key);
    let cause = format!("it is what a payment has left of transfer {}", transfer.id);
    let text = Some(super::format_text(&cause, transfer.is_from_peer.then_some(&transfer.reference)));
    let credit = PendingCredit { amount: rest, origin: CreditOrigin::UnclearCredit, text, ..transfer.credit };
    Some(Document { number, body: DocumentBody::PendingCredit(credit) })
}
