//! Completes a typed payment from its announcement and its open transfers.

use std::collections::HashSet;

use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentBody, DocumentKind, DocumentRecord, HoldReason, MAX_NAMED_INVOICES};

use super::comparison::{
    MAX_TYPING_DELAY_DAYS, Payment, count_days, is_similar_amount, names_only_other_invoices, share_invoice,
};
use super::holds::{is_transfer_hold, sum_transfer_holds};
use super::invoices::add_named_invoices;
use super::record::{NO_TRUSTLINE, Transfer, TransferState};
use super::register::Register;
use super::typed::{PaymentDecision, PaymentError, PaymentRequest};

/// A typed payment with its defaults.
pub(super) struct Draft {
    pub payment: Payment,
    /// The amount of its announcement.
    pub announced_amount: Option<Amount>,
    /// The open transfers that it records.
    pub transfer_indexes: Vec<usize>,
    /// If its row concerns several trustlines, what no payment records of that row.
    pub row_limit: Option<Amount>,
}

pub(super) fn find_announcement(register: &Register, number: &str) -> Result<DocumentRecord, PaymentError> {
    match register.account.find_peer_document(DocumentKind::Hold, number)? {
        Some(record) if matches!(record.document.body, DocumentBody::Hold { reason: HoldReason::Payment, .. }) => {
            Ok(record)
        }
        _ if !register.has_caught_up() => Err(PaymentError::CatchingUp),
        _ => Err(PaymentError::Invalid(format!("the peer has announced no payment {number:?} on this trustline"))),
    }
}

/// Returns the unannounced payments since `announcement` that may be parts of it.
pub(super) fn list_parts<'a>(
    register: &Register,
    announcement: &DocumentRecord,
    payments: &'a [Payment],
) -> Result<Vec<&'a Payment>, ReportError> {
    let Some(open) = register.announcements.by_number.get(&announcement.document.number) else { return Ok(Vec::new()) };
    let (invoices, mut parts) = ([announcement.document.get_named_invoices(), &open.invoices].concat(), Vec::new());
    for payment in
        payments.iter().filter(|payment| payment.announcement.is_none() && payment.get_deducted_invoice().is_none())
    {
        if share_invoice(&payment.invoices, &invoices) != Some(false)
            && let Some(saved) = register.account.find_exact(DocumentKind::Payment, &payment.number)?
            && saved.sequence.is_none_or(|sequence| sequence > announcement.sequence)
        {
            parts.push(payment);
        }
    }
    Ok(parts)
}

/// Returns the payment of `request` under `number`. `payments` are the trustline's recent ones.
pub(super) fn fill_defaults(
    register: &mut Register,
    request: &PaymentRequest,
    number: String,
    payments: &[Payment],
) -> Result<Draft, PaymentError> {
    let PaymentRequest { mut amount, mut invoices, announcement, value_date, .. } = request.clone();
    let (mut transfer_indexes, mut announced_amount, mut row_limit) = (Vec::new(), None, None);
    if let Some(id) = &request.transfer {
        let transfer = find_open_credit(register, id)?;
        row_limit = find_row_limit(register, &transfer)?;
        if transfer.is_foreign && amount.is_none() {
            let transaction = transfer.get_transaction();
            return Err(PaymentError::Invalid(format!(
                "transfer {id} is {} {}; give the amount that it pays in {}",
                transaction.amount,
                transaction.currency.as_deref().unwrap_or_default(),
                register.planner.firm.view.currency
            )));
        }
        let limit = row_limit.filter(|limit| *limit > Amount::ZERO).unwrap_or(Amount::MAX);
        amount.get_or_insert(transfer.get_open_amount().min(limit));
        transfer_indexes.push(register.add_transfer(transfer));
        // The review that follows a new invoice may not have run yet.
        if register.get_transfers()[transfer_indexes[0]].trustline_id == register.account.id {
            add_named_invoices(register, &transfer_indexes)?;
        }
    }
    if let Some(number) = &announcement {
        let record = find_announcement(register, number)?;
        let total = *announced_amount.insert(record.document.get_amount().unwrap_or_default());
        let held_amount = register.announcements.by_number.get(number).map_or(total, |open| open.held_amount);
        let paid_amount = Amount::sum_capped(list_parts(register, &record, payments)?.iter().map(|part| part.amount));
        amount.get_or_insert(held_amount.max(total - paid_amount));
        if invoices.is_empty() {
            invoices = record.document.get_named_invoices().to_vec();
        }
    }
    let amount = amount
        .ok_or_else(|| PaymentError::Invalid("a payment needs an amount, an announcement or a transfer".into()))?;
    let (date, has_value_date) = (value_date.unwrap_or(register.planner.firm.view.today), value_date.is_some());
    let mut payment = Payment { number, amount, invoices, announcement, date, has_value_date, ..Payment::default() };
    if transfer_indexes.is_empty() {
        transfer_indexes = find_open_transfers(register, &payment);
        if request.decision != Some(PaymentDecision::Record) {
            transfer_indexes
                .retain(|index| !has_closer_row(register, &register.get_transfers()[*index], &payment, payments));
        }
        if let [index] = transfer_indexes[..] {
            row_limit = find_row_limit(register, &register.get_transfers()[index].clone())?;
        }
    }
    if let Some(transfer) = transfer_indexes.last().map(|index| &register.get_transfers()[*index]) {
        (payment.date, payment.has_value_date) = (value_date.unwrap_or(transfer.get_transaction().value_date), true);
        // On another trustline the same numbers are other documents.
        if transfer.trustline_id == register.account.id {
            if payment.invoices.is_empty() {
                payment.invoices = select_invoices(register, list_known_invoices(register, transfer))?;
            }
            // After an instalment, the rest of the announced money is still on its way. So may all of it be after a
            // larger transfer that only shares an invoice with it.
            let is_complete = |number: &String| {
                register.announcements.by_number.get(number).is_some_and(|open| {
                    let is_own_transfer = open.is_named_by(transfer) || is_similar_amount(amount, open.amount);
                    (amount > open.held_amount && is_own_transfer) || is_similar_amount(amount, open.held_amount)
                })
            };
            payment.announcement = payment.announcement.or(transfer.announcement.clone().filter(is_complete));
        }
    }
    register.account.add_restoring_invoices(&mut payment.invoices)?;
    add_presumed_invoices(register, &mut payment, &transfer_indexes)?;
    Ok(Draft { payment, announced_amount, transfer_indexes, row_limit })
}

/// Returns as many of `numbers` as a payment can list. If that is not all, it omits the paid ones.
fn select_invoices(register: &Register, numbers: &[String]) -> Result<Vec<String>, ReportError> {
    if numbers.len() <= MAX_NAMED_INVOICES {
        return Ok(numbers.to_vec());
    }
    let mut selected = Vec::new();
    for number in numbers {
        let is_open = register.sum_invoices(std::slice::from_ref(number))?.open_amount > Amount::ZERO;
        selected.extend(is_open.then(|| number.clone()));
    }
    if selected.is_empty() {
        selected = numbers.to_vec();
    }
    selected.truncate(MAX_NAMED_INVOICES);
    Ok(selected)
}

/// Returns what the invoices of `draft` take of its amount, if its transfer holds more of them than a payment can list.
pub(super) fn find_first_part(register: &Register, draft: &Draft) -> Result<Option<Amount>, ReportError> {
    let (Draft { payment, row_limit, .. }, account) = (draft, &register.account);
    let [index] = draft.transfer_indexes[..] else { return Ok(None) };
    let (transfer, listed) =
        (&register.get_transfers()[index], [&payment.invoices[..], &payment.presumed_invoices].concat());
    let is_omitted = |number: &String| !listed.contains(number) && sum_transfer_holds(account, number) > Amount::ZERO;
    if listed.len() < MAX_NAMED_INVOICES
        || payment.announcement.is_some()
        || row_limit.is_some()
        || transfer.is_foreign
        || !transfer.list_invoices().any(is_omitted)
    {
        return Ok(None);
    }
    let presumed_amounts = payment.presumed_invoices.iter().map(|number| sum_transfer_holds(account, number));
    let amount = Amount::sum_capped(presumed_amounts.chain([register.sum_invoices(&payment.invoices)?.open_amount]));
    let max_amount = payment.amount.min(transfer.get_open_amount() - transfer.get_transaction().charge);
    Ok((Amount(1)..max_amount).contains(&amount).then_some(amount))
}

/// Makes `payment` pay the further invoices that the transfers at `indexes` hold. The ledger would skip them, because
/// the holds are released only after it is saved.
fn add_presumed_invoices(register: &Register, payment: &mut Payment, indexes: &[usize]) -> Result<(), ReportError> {
    let (account, mut rest) = (&register.account, payment.amount);
    for number in &payment.invoices {
        let remainder = register.sum_invoices(std::slice::from_ref(number))?.open_amount;
        // The ledger pays held parts first, so a presumed invoice would take the money of this one.
        if sum_transfer_holds(account, number) < remainder {
            return Ok(());
        }
        rest -= remainder;
    }
    let transfers = indexes.iter().map(|index| &register.get_transfers()[*index]);
    let transfers = transfers.filter(|transfer| transfer.trustline_id == account.id && payment.announcement.is_none());
    let mut numbers: Vec<_> = transfers.flat_map(Transfer::list_invoices).collect();
    let mut listed_numbers: HashSet<_> = payment.invoices.iter().collect();
    numbers.retain(|number| listed_numbers.insert(number) && sum_transfer_holds(account, number) > Amount::ZERO);
    // Only the last invoice can be paid up to another hold and no further.
    numbers.sort_by_key(|number| account.list_own_holds(number).any(|share| !is_transfer_hold(&share.hold)));
    for number in numbers.into_iter().take(MAX_NAMED_INVOICES.saturating_sub(payment.invoices.len())) {
        if rest > Amount::ZERO {
            rest -= sum_transfer_holds(account, number);
            payment.presumed_invoices.push(number.clone());
        }
    }
    // A guess must not end a dispute, an announcement or the hold of an import.
    while !payment.presumed_invoices.is_empty() {
        let held = account.list_invoices_losing_holds(&register.build_document(payment.clone()), is_transfer_hold)?;
        if payment.presumed_invoices.extract_if(.., |number| held.contains(number)).count() == 0 {
            break;
        }
    }
    Ok(())
}

/// Returns the invoices that the payer has named, in the text of `transfer` or else in its announcement.
fn list_known_invoices<'a>(register: &'a Register, transfer: &'a Transfer) -> &'a [String] {
    let announcement = transfer.announcement.as_ref().and_then(|number| register.announcements.by_number.get(number));
    let announcement = announcement.filter(|open| open.names_invoices && transfer.invoices.is_empty());
    announcement.map_or(&transfer.invoices, |open| &open.invoices)
}

fn find_open_credit(register: &Register, id: &str) -> Result<Transfer, PaymentError> {
    let transfer = register.read_transfer(id)?.ok_or_else(|| PaymentError::UnknownTransfer(id.into()))?;
    match transfer.state {
        TransferState::Open if !transfer.is_credit() => Err(PaymentError::Invalid(format!("transfer {id} is a debit"))),
        TransferState::Open if transfer.trustline_id != register.account.id && !transfer.parts.is_empty() => {
            Err(PaymentError::Invalid(format!(
                "a part of transfer {id} is recorded on another trustline; record the rest without it, and dismiss it"
            )))
        }
        TransferState::Open => Ok(transfer),
        _ => Err(PaymentError::Resolved(id.into())),
    }
}

/// Returns what no payment records of the row of `transfer`, if other trustlines have a share of that row.
fn find_row_limit(register: &mut Register, transfer: &Transfer) -> Result<Option<Amount>, ReportError> {
    register.write_transfers(|_| true)?;
    let (shares, transaction) =
        (register.planner.store.find_by_row(&transfer.rows[0].key)?, transfer.get_transaction());
    let recorded_amount = Amount::sum_capped(shares.iter().flat_map(Transfer::list_payments).map(|(_, amount)| amount));
    let limit = (transaction.amount + transaction.charge - recorded_amount).max(Amount::ZERO);
    let share_count = shares.iter().filter(|share| share.trustline_id != NO_TRUSTLINE).count();
    Ok((share_count > 1 && !transfer.is_foreign).then_some(limit))
}

/// Returns whether `transfer` is a credit with the amount of `payment`, and has neither another date nor other invoices.
pub(super) fn has_equal_content(transfer: &Transfer, payment: &Payment) -> bool {
    let transaction = transfer.get_transaction();
    transfer.has_open_amount(payment.amount)
        && (!payment.has_value_date || [transaction.value_date, transaction.booking_date].contains(&payment.date))
        && share_invoice(&transfer.invoices, &payment.invoices) != Some(false)
}

/// Returns whether more than the amount connects `payment` with `transfer`, or `payment` has nothing but its amount.
fn has_evidence(register: &Register, transfer: &Transfer, payment: &Payment) -> bool {
    let is_recent = count_days(transfer.get_transaction().value_date, payment.date) <= MAX_TYPING_DELAY_DAYS;
    (payment.has_value_date && !names_only_other_invoices(transfer, payment))
        || share_invoice(list_known_invoices(register, transfer), &payment.invoices) == Some(true)
        || (transfer.announcement.is_some() && transfer.announcement == payment.announcement)
        || (payment.invoices.is_empty() && is_recent)
}

/// Returns whether one of `payments` records a row with the amount, the date and an invoice of `payment`, while the open
/// `transfer` names none.
fn has_closer_row(register: &Register, transfer: &Transfer, payment: &Payment, payments: &[Payment]) -> bool {
    let is_closer = |other: &Payment| {
        other.is_from_row()
            && other.amount == payment.amount
            && count_days(other.date, transfer.get_transaction().value_date) == 0
            && share_invoice(&other.invoices, &payment.invoices) == Some(true)
    };
    list_known_invoices(register, transfer).is_empty()
        && (transfer.announcement.is_none() || transfer.announcement != payment.announcement)
        && payments.iter().any(is_closer)
}

/// Returns the index of the open transfer with the content of `payment`, or of those that add up to its announcement.
fn find_open_transfers(register: &Register, payment: &Payment) -> Vec<usize> {
    let indexes = register.list_open_indexes();
    let transfers = indexes.iter().map(|index| (*index, &register.get_transfers()[*index]));
    // Without a date, the payment may be the one that replaces a returned credit.
    let equal = transfers.clone().filter(|(_, transfer)| {
        has_equal_content(transfer, payment)
            && has_evidence(register, transfer, payment)
            && (transfer.is_unpaired() || payment.has_value_date)
    });
    if let Some((index, _)) = equal.min_by_key(|(_, transfer)| {
        (!transfer.is_unpaired(), transfer.announcement != payment.announcement, transfer.invoices.is_empty())
    }) {
        return vec![index];
    }
    let parts = transfers.filter(|(_, transfer)| {
        transfer.is_unpaired()
            && !transfer.is_foreign
            && transfer.announcement.is_some()
            && transfer.announcement == payment.announcement
    });
    let sum = Amount::sum_capped(parts.clone().map(|(_, part)| part.get_open_amount()));
    let last_amount = parts.clone().next_back().map_or(Amount::ZERO, |(_, part)| part.get_open_amount());
    let is_complete = is_similar_amount(sum, payment.amount) && payment.amount > sum - last_amount;
    parts.filter(|_| is_complete).map(|(index, _)| index).collect()
}
