//! The doubts about a typed payment that only the owner can settle.

use sinbrook_books::import::IMPORT_NUMBER_PREFIX;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentKind, HoldReason};

use super::comparison::{MAX_BANK_DELAY_DAYS, Payment, count_days, find_duplicate, is_similar_amount, share_invoice};
use super::defaults::{Draft, find_announcement, has_equal_content, list_parts};
use super::holds::is_derived_hold;
use super::record::Transfer;
use super::register::Register;
use super::rows::get_day_distance;
use super::typed::PaymentError;
use crate::calendar::to_civil_date;

/// A payment of more than this multiple of its announcement or its invoices is probably mistyped.
const MAX_OVERPAYMENT_FACTOR: i64 = 2;

/// Returns the one of `payments` that may record the money of `draft`.
pub(super) fn find_recorded_payment(
    register: &Register,
    Draft { payment, transfer_indexes, .. }: &Draft,
    payments: &[Payment],
) -> Result<Option<Payment>, PaymentError> {
    // The statement has shown that a transfer differs from the others, but not from later payments.
    let unclaimed: Option<Vec<_>> =
        (!transfer_indexes.is_empty()).then(|| payments.iter().filter_map(Payment::to_unclaimed).collect());
    let payments = unclaimed.as_deref().unwrap_or(payments);
    let is_missing =
        |other: &&Payment| other.is_missing && share_invoice(&other.invoices, &payment.invoices) == Some(true);
    let missing_amount = Amount::sum_capped(payments.iter().filter(is_missing).map(|other| other.amount));
    let open_amount = register.sum_invoices(&payment.invoices)?.open_amount - missing_amount;
    let mut duplicate = find_duplicate(payment, payments, open_amount);
    if let Some(number) = &payment.announcement {
        let record = find_announcement(register, number)?;
        let parts = list_parts(register, &record, payments)?;
        let total = Amount::sum_capped(parts.iter().map(|part| part.amount)) + payment.amount;
        duplicate = duplicate.or(parts.last().copied().filter(|_| Some(total) > record.document.get_amount()));
    }
    let deduction = register.find_including_deduction(payment, payments)?;
    let duplicate = duplicate.into_iter().chain(deduction).min_by_key(|other| (other.amount - payment.amount).abs());
    let duplicate = match duplicate {
        None => find_payment_run(register, payment, !transfer_indexes.is_empty(), payments)?,
        duplicate => duplicate,
    };
    if duplicate.is_none() && transfer_indexes.is_empty() && payment.announcement.is_none() {
        return match register.find_held_row(payment, payments)? {
            None => find_look_alike(register, payment),
            row => Ok(row.cloned()),
        };
    }
    Ok(duplicate.cloned())
}

/// What a transfer pays beyond the invoices that it names may be the payments of any others. Returns the largest of
/// `payments` that may be such a part of `typed`, if that `has_transfer`, and otherwise one that may so include `typed`.
fn find_payment_run<'a>(
    register: &Register,
    typed: &Payment,
    has_transfer: bool,
    payments: &'a [Payment],
) -> Result<Option<&'a Payment>, ReportError> {
    let mut candidates: Vec<_> = payments.iter().filter(|other| other.get_deducted_invoice().is_none()).collect();
    candidates.retain(|other| other.is_near(typed) && other.is_from_row() != has_transfer);
    candidates.sort_by_key(|other| -other.amount);
    for other in candidates {
        let (run, part) = if has_transfer { (typed, other) } else { (other, typed) };
        // A payment without a value date is typed after its money has arrived.
        let may_follow = part.has_value_date || count_days(run.date, part.date) >= -MAX_BANK_DELAY_DAYS;
        // The account may also lack the invoices of a missing payment.
        let has_unknown_total = run.is_missing && !run.invoices.is_empty();
        if run.announcement.is_some() || run.amount < part.amount || !may_follow || has_unknown_total {
            continue;
        }
        if run.invoice_total.get().is_none() {
            let total = register.sum_invoices(&run.invoices)?.total;
            run.invoice_total.get_or_init(|| total);
        }
        let excess = run.amount - run.invoice_total.get().copied().unwrap_or_default();
        if part.amount <= excess || (excess > Amount::ZERO && is_similar_amount(part.amount, excess)) {
            return Ok(Some(other));
        }
    }
    Ok(None)
}

/// Returns a payment of about the amount of `payment` whose number differs from its own only in spelling.
fn find_look_alike(register: &Register, payment: &Payment) -> Result<Option<Payment>, PaymentError> {
    let mut similar = register.account.find_similar_documents(DocumentKind::Payment, &payment.number)?.into_iter();
    let Some(other) = similar.find(|other| is_similar_amount(other.amount, payment.amount)) else { return Ok(None) };
    let document = register.account.find_document(DocumentKind::Payment, &other.number)?;
    Ok(document.map(|document| {
        let date = document.get_date().map(to_civil_date).or(other.booking_date);
        Payment::from_document(&document, date.unwrap_or(register.planner.firm.view.today))
    }))
}

/// Fails if the owner must confirm `draft` for another cause than a recorded payment.
pub(super) fn check_plausibility(
    register: &Register,
    draft: &Draft,
    names_transfer: bool,
    payments: &[Payment],
) -> Result<(), PaymentError> {
    let Draft { payment, announced_amount, transfer_indexes, .. } = draft;
    let transfers: Vec<_> = transfer_indexes.iter().map(|index| &register.get_transfers()[*index]).collect();
    if let Some(message) = find_transfer_doubt(register, draft, &transfers)? {
        return Err(PaymentError::NeedsConfirmation(message));
    }
    if register.is_restored {
        let message = "this node was restored, and has not heard from the other firm's node since, so it does not know \
                       whether this money is recorded already";
        return Err(PaymentError::NeedsConfirmation(message.into()));
    }
    let is_refund = transfers.iter().any(|transfer| transfer.get_transaction().is_refund_at_sender());
    if let Some(message) = register.find_peer_return(payment, is_refund)? {
        return Err(PaymentError::NeedsConfirmation(message));
    }
    if is_refund && payment.invoices.is_empty() && payment.amount > register.account.get_balance() {
        let message = "it is a refund of more than the other firm owes, so it may return money that was never recorded; \
                       dismiss the transfer unless the other firm has recorded that money and dismisses its debit";
        return Err(PaymentError::NeedsConfirmation(message.into()));
    }
    if transfers.is_empty()
        && let Some(message) = find_exchanged_announcement(register, payment, payments)?
    {
        return Err(PaymentError::NeedsConfirmation(message));
    }
    // To record a transfer by its id answers the question in its message.
    if let Some(message) = register.find_unknown_deduction(payment)?
        && !(names_transfer && transfers.iter().all(|transfer| transfer.message.starts_with(&message)))
    {
        return Err(PaymentError::NeedsConfirmation(message));
    }
    let expected_amount = announced_amount.unwrap_or(register.sum_invoices(&payment.invoices)?.total);
    let expected_amount = expected_amount.max(Amount::sum_capped(transfers.iter().map(|transfer| transfer.amount)));
    if expected_amount > Amount::ZERO && payment.amount.0 > expected_amount.0 * MAX_OVERPAYMENT_FACTOR {
        let message = format!("amount {} is far above the expected {expected_amount}", payment.amount);
        return Err(PaymentError::NeedsConfirmation(message));
    }
    if payment.announcement.is_none() && !register.has_transfer_entries() {
        let mut announcements = register.announcements.by_number.values();
        let is_covered = |invoices: &[String]| share_invoice(invoices, &payment.invoices) != Some(false);
        if let Some(open) = announcements.find(|open| {
            open.number == payment.number || (open.held_amount == payment.amount && is_covered(&open.invoices))
        }) {
            let message = format!(
                "the other firm's node has an older release, on which this payment also ends announcement {:?}",
                open.number
            );
            return Err(PaymentError::NeedsConfirmation(message));
        }
    }
    find_erasure(register, payment)?.map_or(Ok(()), |message| Err(PaymentError::NeedsConfirmation(message)))
}

/// Returns the question about `typed` if one of `payments` is a bank row that fits its announcement, but has confirmed
/// another one. It is no `possible_duplicate`, because `duplicate` would end the only hold of the other money.
fn find_exchanged_announcement(
    register: &Register,
    typed: &Payment,
    payments: &[Payment],
) -> Result<Option<String>, ReportError> {
    let Some(open) = typed.announcement.as_ref().and_then(|number| register.announcements.by_number.get(number)) else {
        return Ok(None);
    };
    let invoices = if typed.invoices.is_empty() { &open.invoices } else { &typed.invoices };
    for row in payments.iter().filter(|row| row.is_from_statement() && row.amount == typed.amount) {
        if let Some(other) = row.announcement.as_ref().filter(|other| **other != open.number)
            && row.is_near(typed)
            && count_days(row.date, open.date) <= MAX_BANK_DELAY_DAYS
            && share_invoice(&row.invoices, invoices) == Some(true)
            && let Some(saved) = register.account.find_exact(DocumentKind::Payment, &row.number)?
            && saved.sequence.is_none_or(|sequence| sequence > open.sequence)
        {
            return Ok(Some(format!(
                "{} has confirmed announcement {other:?}, but may be this money; if it is, confirm {:?} only when the \
                 money of {other:?} has arrived",
                row.format_label(),
                open.number
            )));
        }
    }
    Ok(None)
}

/// Returns the question about `payment` if the entry rules of the peer's older release would let it erase a hold.
pub(super) fn find_erasure(register: &Register, payment: &Payment) -> Result<Option<String>, ReportError> {
    let is_derived = |number: &str| is_derived_hold(number) || number.starts_with(IMPORT_NUMBER_PREFIX);
    let reason = register.account.find_erased_hold(&register.build_document(payment.clone()), is_derived)?;
    Ok(reason.map(|reason| {
        let hold = match reason {
            HoldReason::Payment => "an announcement that it does not confirm",
            HoldReason::Dispute => "that firm's dispute",
            HoldReason::Receivable | HoldReason::Unreconciled => "this firm's own dispute",
        };
        format!(
            "the other firm's node has an older release, on which this payment also lowers {hold}, so that amount must \
             be held again afterwards"
        )
    }))
}

/// Returns why `draft` may not record `transfers` as it is, or may record an open transfer that it does not name.
fn find_transfer_doubt(
    register: &Register,
    Draft { payment, row_limit, .. }: &Draft,
    transfers: &[&Transfer],
) -> Result<Option<String>, PaymentError> {
    let describe_unresolved =
        |transfer: &Transfer| format!("{} is unresolved: {}", transfer.format_label(), transfer.message);
    let Some(transfer) = transfers.last() else {
        let mut open = register.list_open_indexes().into_iter().map(|index| &register.get_transfers()[index]);
        if let Some(other) = open.clone().find(|other| may_repeat_parts(other, payment)) {
            let (label, open_amount) = (other.format_label(), other.get_open_amount());
            return Ok(Some(format!("{label} has the same amount, of which all but {open_amount} is recorded")));
        }
        return Ok(open.find(|other| has_equal_content(other, payment)).map(|other| match other.is_unpaired() {
            true => format!("{} has the same amount; if it is this money, record that transfer", other.format_label()),
            false => describe_unresolved(other),
        }));
    };
    let (transaction, label, amount) = (transfer.get_transaction(), transfer.format_label(), payment.amount);
    let open_amount = Amount::sum_capped(transfers.iter().map(|transfer| transfer.get_open_amount()));
    let total = register.sum_invoices(&transfer.invoices)?.total;
    Ok(match (transfers.iter().find(|transfer| !transfer.is_unpaired()), &transaction.ambiguity) {
        (Some(paired), _) => Some(describe_unresolved(paired)),
        _ if let Some(cause) = register.find_lost_move(transfer) => Some(format!("{label} is unresolved: {cause}")),
        // Neither is its value in this firm's currency, but a form may have offered them.
        _ if transfer.is_foreign => [transaction.amount, transfer.amount].contains(&amount).then(|| {
            let currency = transaction.currency.as_deref().unwrap_or_default();
            format!("{label} is in {currency}, so check that it pays {amount} {}", register.planner.firm.view.currency)
        }),
        _ if amount > row_limit.unwrap_or(open_amount) => Some(format!(
            "amount {amount} exceeds the {} that is not recorded of {label}",
            row_limit.unwrap_or(open_amount)
        )),
        _ if row_limit.is_some() && amount > open_amount => {
            Some(format!("{label} also concerns another firm, and this one's share seems to be {open_amount}"))
        }
        (_, Some(cause)) if total > Amount::ZERO && amount > total => {
            Some(format!("amount {amount} exceeds the {total} of the invoices that {label} names, and {cause}"))
        }
        _ => None,
    })
}

/// Returns whether `payment` may be all of `transfer`, of which a part is recorded.
fn may_repeat_parts(transfer: &Transfer, payment: &Payment) -> bool {
    !transfer.parts.is_empty()
        && [transfer.amount, transfer.get_transaction().amount].contains(&payment.amount)
        && (!payment.has_value_date
            || get_day_distance(transfer.get_transaction(), payment.date) <= MAX_BANK_DELAY_DAYS)
        && share_invoice(&transfer.invoices, &payment.invoices) != Some(false)
}
