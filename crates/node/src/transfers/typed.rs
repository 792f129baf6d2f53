//! A payment that the owner or an ERP types: with or without an announcement, or for an open transfer.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_books::import::{DEDUCTION_NUMBER_PREFIX, ImportState, Submission, find_note_text};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::numbers::remove_year;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, MAX_NAMED_INVOICES, validate_invoice_numbers};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};
use utoipa::ToSchema;

use super::comparison::{
    InvoiceSums, MAX_TYPING_DELAY_DAYS, Payment, Similarity, compare_with_payment, is_similar_amount, share_invoice,
};
use super::defaults::{Draft, fill_defaults, find_announcement, find_first_part};
use super::questions::{check_plausibility, find_recorded_payment};
use super::record::{Counterpart, RETURN_NUMBER_PREFIX, Transfer, TransferState, hash_text};
use super::register::{Planner, Register};
use super::resolution::link_duplicate;
use super::returns::{list_unassigned_returns, note_returns, pair_returns, share_returns};
use crate::calendar::to_civil_date;

/// A bank payment that this firm has received.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    /// The trustline with the payer.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer.
    pub number: String,
    /// The amount received. The default is what is open of the transfer, or what is not recorded yet of the announced one.
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    /// The numbers of this firm's invoices that it pays first, at most 100. The default is those of the announcement
    /// or the transfer.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// The number of the payer's announcement, whose hold ends.
    pub announcement: Option<String>,
    /// The date on which the bank credited it.
    #[schema(value_type = Option<String>, format = Date)]
    pub value_date: Option<Date>,
    /// The id of the open transfer that it records, in full or in part. The default is one with the same amount, and
    /// the same date or invoices.
    pub transfer: Option<String>,
    /// The answer to `possible_duplicate` or `needs_confirmation`.
    pub decision: Option<PaymentDecision>,
}

/// The answer to a question about a typed payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentDecision {
    /// It is further money, and its amount is right.
    Record,
    /// The payment that the question named records this money. Only the announcement ends.
    Duplicate,
}

/// Why a payment or a decision is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum PaymentError {
    #[error("{0}")]
    Invalid(String),
    #[error("this may be the same money as {0}")]
    PossibleDuplicate(String),
    #[error("{0}")]
    NeedsConfirmation(String),
    #[error("there is no transfer {0:?}")]
    UnknownTransfer(String),
    #[error("transfer {0} is resolved already")]
    Resolved(String),
    #[error("the number is already used with other content")]
    Conflict,
    #[error("the trustline has not compared its log with the peer's since this node started")]
    CatchingUp,
    #[error(transparent)]
    Report(#[from] ReportError),
    #[error(transparent)]
    Store(#[from] super::store::TransferStoreError),
}

/// The result of a typed payment.
#[derive(Clone, Debug)]
pub struct TypedPayment {
    /// The document to issue, which may be saved already.
    pub document: Document,
    /// The descriptions of the open transfers that it records.
    pub transfers: Vec<String>,
}

/// Returns the result of each of `requests`. The planner gets only the notes, further parts, holds and releases
/// that follow them, because the ledger may accept a payment after other documents of its batch.
pub fn plan_payments(
    planner: &mut Planner,
    requests: &[PaymentRequest],
) -> Result<Vec<Result<TypedPayment, PaymentError>>, ReportError> {
    let mut results: Vec<_> = requests.iter().map(|_| Err(PaymentError::CatchingUp)).collect();
    let (mut indexes_by_link, mut former_links) = (BTreeMap::<LinkId, Vec<usize>>::new(), BTreeSet::new());
    for (index, request) in requests.iter().enumerate() {
        let Some(link) = planner.firm.find_link(request.trustline_id) else { continue };
        indexes_by_link.entry(link).or_default().push(index);
        let transfer = request.transfer.as_ref().map(|id| planner.store.find_transfer(id)).transpose()?.flatten();
        former_links.extend(transfer.and_then(|transfer| planner.firm.find_link(transfer.trustline_id)));
    }
    for (link, indexes) in indexes_by_link {
        former_links.remove(&link);
        let today = planner.firm.view.today;
        let mut register = Register::load(planner, link)?;
        let dates = indexes.iter().map(|index| find_first_date(&register, &requests[*index]));
        let first_date = dates.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().min().unwrap_or(today);
        let mut payments = register.list_payments(first_date)?;
        let submission_count = register.planner.submissions.len();
        let mut part_numbers = HashSet::new();
        for index in indexes {
            results[index] = plan_payment(&mut register, &requests[index], &mut payments, &mut part_numbers);
        }
        let is_following =
            |document: &Document| find_note_text(document).is_some() || part_numbers.contains(&document.number);
        let is_kept = |planned: &Submission| planned.document.as_ref().is_ok_and(is_following);
        let planned = register.planner.submissions.split_off(submission_count);
        register.planner.submissions.extend(planned.into_iter().filter(is_kept));
        if register.has_planned_payment {
            pair_earlier_returns(&mut register, first_date, &payments)?;
        }
        register.save_changes()?;
    }
    // These trustlines have lost a transfer to the one that the owner chose.
    former_links.into_iter().try_for_each(|link| Register::load(planner, link)?.save_changes().map(drop))?;
    Ok(results)
}

/// Returns the earliest value date that the payment of `request` may get, unless that is today.
fn find_first_date(register: &Register, request: &PaymentRequest) -> Result<Option<Date>, ReportError> {
    let named = request.transfer.as_ref().map(|id| register.read_transfer(id)).transpose()?.flatten();
    let may_record = |transfer: &&Transfer| {
        request.amount.is_some_and(|amount| transfer.has_open_amount(amount))
            || (transfer.announcement.is_some() && transfer.announcement == request.announcement)
    };
    let open = register.list_open_indexes().into_iter().map(|index| &register.get_transfers()[index]);
    let dates = open.filter(may_record).chain(&named).map(|transfer| transfer.get_transaction().value_date);
    Ok(request.value_date.or_else(|| dates.min()))
}

/// Pairs the returns that were imported before the payment that they return was typed.
fn pair_earlier_returns(register: &mut Register, first_date: Date, payments: &[Payment]) -> Result<(), ReportError> {
    let unassigned = list_unassigned_returns(register, first_date.saturating_sub(MAX_TYPING_DELAY_DAYS.days()))?;
    if unassigned.is_empty()
        && register.list_open_indexes().iter().all(|index| register.get_transfers()[*index].is_credit())
    {
        return Ok(());
    }
    let mut unclaimed: Vec<_> = payments.iter().filter_map(Payment::to_unclaimed).collect();
    note_returns(register, &mut unclaimed)?;
    pair_returns(register, &unclaimed, unassigned.clone())?;
    share_returns(register, &unassigned)
}

/// `payments` are the trustline's recent ones, and gain this one. `part_numbers` gains the numbers of the further payments
/// that it needs to list all invoices of its transfer.
fn plan_payment(
    register: &mut Register,
    request: &PaymentRequest,
    payments: &mut Vec<Payment>,
    part_numbers: &mut HashSet<String>,
) -> Result<TypedPayment, PaymentError> {
    validate_invoice_numbers(&request.invoices).map_err(|error| PaymentError::Invalid(error.to_string()))?;
    if request.number.starts_with(DEDUCTION_NUMBER_PREFIX) {
        return Err(PaymentError::Invalid(format!("number must not start with {DEDUCTION_NUMBER_PREFIX:?}")));
    }
    let number = choose_number(register, request)?;
    if let Some(document) = find_original(register, request, &number)? {
        link_repeat(register, request, &document)?;
        let document =
            register.account.find_issued_document(DocumentKind::Payment, &document.number)?.unwrap_or(document);
        return Ok(TypedPayment { document, transfers: Vec::new() });
    }
    let mut draft = fill_defaults(register, request, number, payments)?;
    register
        .build_document(draft.payment.clone())
        .validate()
        .map_err(|error| PaymentError::Invalid(error.to_string()))?;
    // The ledger refuses a second payment of one announcement, and names the first.
    let is_refused = draft.payment.announcement.as_ref().is_some_and(|number| {
        !register.announcements.by_number.contains_key(number)
            && payments.iter().any(|other| other.announcement.as_ref() == Some(number))
    });
    if request.decision != Some(PaymentDecision::Record) && !is_refused {
        if let Some(duplicate) = find_recorded_payment(register, &draft, payments)? {
            return match request.decision {
                Some(_) => plan_acknowledgement(register, draft, duplicate, payments),
                None => Err(PaymentError::PossibleDuplicate(duplicate.format_label())),
            };
        }
        if request.decision.is_some() {
            return Err(PaymentError::Invalid("no recorded payment can be the same money".into()));
        }
        check_plausibility(register, &draft, request.transfer.is_some(), payments)?;
    }
    let (mut rest, mut first_document) = (draft.payment.amount, None);
    loop {
        let part = if request.invoices.is_empty() { find_first_part(register, &draft)? } else { None };
        draft.payment.amount = part.unwrap_or(rest);
        rest -= draft.payment.amount;
        let transfer_index = draft.transfer_indexes.first().copied();
        let TypedPayment { document, transfers } = plan_draft(register, draft, payments)?;
        let document = first_document.get_or_insert(document).clone();
        let Some(index) = transfer_index.filter(|_| part.is_some()) else {
            return Ok(TypedPayment { document, transfers });
        };
        let transfer = &register.get_transfers()[index];
        let (number, transfer) = (transfer.format_number(), Some(transfer.id.clone()));
        part_numbers.insert(number.clone());
        let request = PaymentRequest { amount: Some(rest), transfer, ..request.clone() };
        draft = fill_defaults(register, &request, number, payments)?;
    }
}

/// Plans the payment of `draft`, and links it to its transfers.
fn plan_draft(register: &mut Register, draft: Draft, payments: &mut Vec<Payment>) -> Result<TypedPayment, ReportError> {
    // The ledger may accept it although the account does not, after other documents of its batch. Otherwise the next
    // review undoes the links.
    let document = register.build_document(draft.payment.clone());
    register.plan_document(document.clone(), &[])?;
    let (named_count, submissions) = (draft.payment.invoices.len(), &mut register.planner.submissions);
    register.account.plan_presumed_invoices(&document, named_count, submissions)?;
    let transfers = link_transfers(register, &draft)?;
    let claimed_amount = if transfers.is_empty() { Amount::ZERO } else { draft.payment.amount };
    let payment = Payment { claimed_amount, is_unverified: !register.has_caught_up(), ..draft.payment };
    register.planner.store.write_typed_payment(register.account.id, &payment)?;
    payments.push(payment);
    Ok(TypedPayment { document, transfers })
}

/// Returns whether `request` repeats one that was divided into `document` and the next payments of its transfer.
fn is_divided_repeat(register: &Register, request: &PaymentRequest, document: &Document) -> Result<bool, ReportError> {
    let issued = register.account.find_issued_document(DocumentKind::Payment, &document.number)?;
    if issued.is_none_or(|issued| issued.get_named_invoices().len() < MAX_NAMED_INVOICES)
        || !is_repeat(&PaymentRequest { amount: document.get_amount(), ..request.clone() }, document)
    {
        return Ok(false);
    }
    Ok(register.list_claimants(&document.number)?.iter().any(|transfer| {
        let (mut parts, mut sum) =
            (transfer.list_payments().skip_while(|(number, _)| **number != document.number), Amount::ZERO);
        parts.any(|(_, amount)| {
            sum = Amount::sum_capped([sum, amount]);
            Some(sum) == request.amount
        })
    }))
}

/// Returns the payment that `request` repeats, under `number` or another spelling of it. Fails if `number` is that of
/// another payment.
fn find_original(
    register: &mut Register,
    request: &PaymentRequest,
    number: &str,
) -> Result<Option<Document>, PaymentError> {
    if let Some(document) = register.account.find_document(DocumentKind::Payment, number)? {
        let is_saved = register.account.get_state(DocumentKind::Payment, number) == ImportState::AlreadySaved;
        return match is_repeat(request, &document) || is_divided_repeat(register, request, &document)? {
            true => Ok(Some(document)),
            false if is_saved || register.has_caught_up() => Err(PaymentError::Conflict),
            false => Err(PaymentError::CatchingUp),
        };
    }
    // A kill may have hidden it until the catch-up, or the ledger may have yet to accept it.
    let mut transfers = register.get_transfers().iter().filter(|transfer| !transfer.rows.is_empty());
    let is_linked = transfers.any(|transfer| transfer.list_payments().any(|(other, _)| other == number));
    if is_linked || !register.has_caught_up() {
        let typed = register.planner.store.find_typed_payment(register.account.id, number)?;
        let is_repeated = |payment: &Payment| {
            is_repeat(request, &register.build_document(Payment { presumed_invoices: Vec::new(), ..payment.clone() }))
        };
        match typed.filter(is_repeated) {
            Some(payment) if is_linked || request.transfer.is_none() => {
                let (named_count, document) = (payment.invoices.len(), register.build_document(payment));
                register.account.plan_presumed_invoices(&document, named_count, &mut register.planner.submissions)?;
                return Ok(Some(document));
            }
            _ if is_linked && register.has_caught_up() => return Err(PaymentError::Conflict),
            _ if is_linked => return Err(PaymentError::CatchingUp),
            _ => {}
        }
    }
    if request.decision != Some(PaymentDecision::Record) {
        let similar = register.account.find_similar_documents(DocumentKind::Payment, number)?;
        // A year in brackets tells two numbers apart.
        let get_year = |number: &str| number[remove_year(number).len()..].to_owned();
        for similar in similar.into_iter().filter(|similar| get_year(&similar.number) == get_year(number)) {
            let document = register.account.find_document(DocumentKind::Payment, &similar.number)?;
            if let Some(document) = document.filter(|document| is_repeat(request, document)) {
                return Ok(Some(document));
            }
        }
    }
    Ok(None)
}

/// Fails unless the repeated `document` records the transfer of `request`. It links the two if an old store has lost
/// that link.
fn link_repeat(register: &mut Register, request: &PaymentRequest, document: &Document) -> Result<(), PaymentError> {
    let Some(transfer) = request.transfer.as_ref().map(|id| register.read_transfer(id)).transpose()?.flatten() else {
        return Ok(());
    };
    if transfer.trustline_id == register.account.id
        && transfer.list_payments().any(|(number, _)| *number == document.number)
    {
        return Ok(());
    }
    register.write_transfers(|_| true)?;
    let (amount, transaction) = (document.get_amount().unwrap_or_default(), transfer.get_transaction());
    let has_fitting_date = request.value_date.is_some()
        || document
            .get_date()
            .is_none_or(|date| [transaction.value_date, transaction.booking_date].contains(&to_civil_date(date)));
    if transfer.state != TransferState::Open
        || !transfer.is_credit()
        || !has_fitting_date
        || (request.amount.is_none() && !transfer.has_open_amount(amount))
        || register.find_unclaimed_amount(&document.number)? != Some(amount)
    {
        return Err(PaymentError::Conflict);
    }
    let index = register.add_transfer(transfer);
    move_transfer(register, index);
    register.change_transfer(index).add_payment(&document.number, amount);
    Ok(())
}

/// The payer chooses the number of an announcement, which this firm may have given to another payment.
fn choose_number(register: &Register, request: &PaymentRequest) -> Result<String, ReportError> {
    let is_taken = request.announcement.as_ref() == Some(&request.number)
        && (register.account.find_document(DocumentKind::Payment, &request.number)?)
            .is_some_and(|earlier| earlier.get_announcement() != Some(&request.number));
    Ok(if is_taken { format!("{} (announced)", request.number) } else { request.number.clone() })
}

/// A repeat gets the defaults that the original got, whatever has happened since.
fn is_repeat(request: &PaymentRequest, document: &Document) -> bool {
    let has_defaults = request.announcement.is_some() || request.transfer.is_some();
    let added_invoices = document.get_named_invoices().strip_prefix(&request.invoices[..]);
    let has_equal_invoices =
        added_invoices.is_some_and(|added| added.iter().all(|number| number.starts_with(RETURN_NUMBER_PREFIX)));
    request.amount.map_or(has_defaults, |amount| Some(amount) == document.get_amount())
        && (request.invoices.is_empty() || has_equal_invoices)
        && request.announcement.as_deref().is_none_or(|number| Some(number) == document.get_announcement())
        && request.value_date.is_none_or(|date| Some(date) == document.get_date().map(to_civil_date))
}

/// Notes that `duplicate` records the money of `draft`, and ends its announcement. Without one it repeats `duplicate`.
fn plan_acknowledgement(
    register: &mut Register,
    Draft { payment, transfer_indexes, .. }: Draft,
    duplicate: Payment,
    payments: &[Payment],
) -> Result<TypedPayment, PaymentError> {
    // A deduction is no document of its own, but a part of its invoice.
    let original = match duplicate.get_deducted_invoice() {
        Some(invoice) => register.account.find_document(DocumentKind::Invoice, invoice)?,
        None => register.account.find_issued_document(DocumentKind::Payment, &duplicate.number)?,
    };
    let original = original.ok_or(PaymentError::CatchingUp)?;
    let document = match payment.announcement {
        None => original,
        Some(number) if !register.has_transfer_entries() => {
            return Err(PaymentError::Invalid(format!(
                "the other firm's node has an older release, so that firm must release {number:?}"
            )));
        }
        Some(announcement) => {
            let record = find_announcement(register, &announcement)?;
            let is_related =
                |other: &&Payment| share_invoice(&other.invoices, record.document.get_named_invoices()) != Some(false);
            let recorded_amount = Amount::sum_capped(payments.iter().filter(is_related).map(|other| other.amount));
            let recorded_amount = recorded_amount.max(duplicate.amount);
            if recorded_amount < payment.amount && !is_similar_amount(recorded_amount, payment.amount) {
                return Err(PaymentError::Invalid(format!(
                    "only {recorded_amount} of the amount {} is recorded; confirm the announcement with the rest",
                    payment.amount
                )));
            }
            let number = format!("acknowledgement {}", hash_text(&announcement));
            Document { number, body: DocumentBody::Acknowledgement { announcement, payment: duplicate.number.clone() } }
        }
    };
    if transfer_indexes.is_empty() {
        let submissions = &mut register.planner.submissions;
        register.account.plan_deduction_claim(&duplicate.number, payment.amount, payment.date, submissions)?;
    }
    for index in transfer_indexes {
        register.write_transfers(|_| true)?;
        if register.find_unclaimed_amount(&duplicate.number)? > Some(Amount::ZERO) {
            move_transfer(register, index);
            link_duplicate(register, index, &duplicate.number)?;
        }
    }
    register.plan_document(document.clone(), &[])?;
    Ok(TypedPayment { document, transfers: Vec::new() })
}

/// Gives the transfer at `index` to the register's trustline, on which the owner records it.
fn move_transfer(register: &mut Register, index: usize) {
    let trustline_id = register.account.id;
    let transfer = register.change_transfer(index);
    if transfer.trustline_id != trustline_id {
        transfer.former_trustline_id = Some(std::mem::replace(&mut transfer.trustline_id, trustline_id));
    }
}

/// Notes what the payment of `draft` records of its transfers, and returns a description of each. A payment without any
/// may record the open transfers that resemble it.
fn link_transfers(register: &mut Register, draft: &Draft) -> Result<Vec<String>, ReportError> {
    let (Draft { payment, transfer_indexes, row_limit, .. }, mut labels) = (draft, Vec::new());
    let mut rest = payment.amount;
    for &index in transfer_indexes {
        register.note_link(index, payment)?;
        move_transfer(register, index);
        let Transfer { duplicate_of, message, .. } = register.get_transfers()[index].clone();
        let duplicate_amount = match &duplicate_of {
            Some(Counterpart::Payment(number)) => register.find_unclaimed_amount(number)?,
            _ => None,
        };
        let transfer = register.change_transfer(index);
        let open_amount = transfer.get_open_amount();
        // The shares of a row that concerns several trustlines are only a guess.
        if let Some(limit) = row_limit.filter(|_| !transfer.is_foreign) {
            let share = open_amount.max(rest).min(limit.max(rest));
            transfer.amount += share - open_amount;
        }
        transfer.add_payment(&payment.number, rest);
        // The other payment may still record what this one leaves.
        if transfer.state == TransferState::Open
            && duplicate_amount.is_some_and(|amount| amount <= transfer.get_open_amount())
        {
            (transfer.duplicate_of, transfer.message) = (duplicate_of, message);
        }
        rest = (rest - open_amount).max(Amount::ZERO);
        labels.push(match transfer.state {
            TransferState::Open => {
                format!("a part of {}, of which {} stays open", transfer.format_label(), transfer.get_open_amount())
            }
            _ => transfer.format_label(),
        });
    }
    for index in register.list_open_indexes().into_iter().filter(|_| transfer_indexes.is_empty()) {
        let transfer = &register.get_transfers()[index];
        let is_related = |sums| compare_with_payment(transfer, payment, sums, &|_| false) != Similarity::Different;
        // Paid invoices allow the most, and need no query.
        if (transfer.duplicate_of.is_none() || is_similar_amount(transfer.get_open_amount(), payment.amount))
            && is_related(InvoiceSums { open_amount: Amount::ZERO, total: Amount::MAX })
            && is_related(register.sum_invoices(&transfer.invoices)?)
        {
            let counterpart = Counterpart::Payment(payment.number.clone());
            register.change_transfer(index).set_duplicate(counterpart, &payment.format_label());
        }
    }
    Ok(labels)
}
