//! Returned credits. Each amount of a debit that may be a return is restored, open or dismissed, in full and once.

mod amounts;
mod attribution;
mod decision;
mod deductions;
mod pairing;
mod refunds;
mod rests;
mod shared_runs;
mod statuses;

use std::collections::HashMap;

use amounts::{ReturnedAmounts, has_returned_amount, is_partial_return};
pub(super) use attribution::attribute_returns;
pub(super) use decision::resolve_return;
pub(super) use deductions::update_deduction_advice;
use jiff::civil::Date;
use jiff::{Span, ToSpan};
use pairing::may_return;
pub(super) use pairing::pair_returns;
pub(super) use refunds::{UNPAIRED_REFUND_MESSAGE, may_refund_credit, resolve_refund};
pub(super) use rests::{find_open_rest, link_return_invoice};
pub(super) use shared_runs::share_returns;
use sinbrook_books::import::Account;
use sinbrook_books::import::bank::BankTransaction;
use sinbrook_books::report::ReportError;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;
pub(super) use statuses::{add_cancelled_credits, open_changed_status};

use super::comparison::{MAX_BANK_DELAY_DAYS, Payment};
use super::index::{Candidate, CandidateIndex};
use super::record::{Counterpart, NO_TRUSTLINE, RETURN_NUMBER_PREFIX, Transfer, TransferState};
use super::register::Register;
use super::rows::get_day_distance;

/// A payer can have a SEPA direct debit refunded for eight weeks.
pub(super) const MAX_RETURN_DELAY_DAYS: i64 = 60;
pub(super) const UNPAIRED_RETURN_MESSAGE: &str =
    "a payment was returned that no imported statement or recent payment shows";

fn get_max_delay() -> Span {
    MAX_RETURN_DELAY_DAYS.days()
}

/// Returns whether `debit`, which names no peer, may go to the payer of `credit`. A typed payment has no credit.
pub(super) fn may_have_payer(debit: &BankTransaction, credit: Option<&BankTransaction>) -> bool {
    match credit {
        Some(credit) if !credit.is_anonymous() && !debit.is_anonymous() => has_same_party(debit, credit),
        _ => debit.is_reversal,
    }
}

fn has_same_party(first: &BankTransaction, second: &BankTransaction) -> bool {
    normalize_keyword(&first.counterparty) == normalize_keyword(&second.counterparty)
}

/// Returns whether `text` names an invoice of the peer or an announcement of this firm, as this firm's payments do.
pub(super) fn names_payable(account: &Account, text: &str) -> Result<bool, ReportError> {
    for word in text.split([' ', ',', ';']).chain([text]).filter(|word| word.contains(char::is_numeric)) {
        if account.find_peer_document(DocumentKind::Invoice, word)?.is_some()
            || account.find_document(DocumentKind::Hold, word)?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether `debit` may refund `credit` of any age, by its text and its party.
fn is_refund_of(debit: &BankTransaction, credit: &BankTransaction) -> bool {
    debit.is_refund()
        && !debit.is_anonymous()
        && has_same_party(debit, credit)
        && credit.value_date <= debit.booking_date.max(debit.value_date)
}

/// Notes in each of `payments` the date of a debit or a return invoice that may have undone it.
pub(super) fn note_returns(register: &mut Register, payments: &mut [Payment]) -> Result<(), ReportError> {
    let Some(first_date) = payments.iter().map(|payment| payment.date).min() else { return Ok(()) };
    let first_date = first_date.saturating_sub(get_max_delay());
    for debit in register.planner.store.list_booked_returns(register.account.id, first_date)? {
        register.add_transfer(debit);
    }
    let (transfers, mut candidates, mut returns) = (register.get_transfers(), CandidateIndex::default(), Vec::new());
    let indexes: HashMap<_, _> = payments.iter().map(|payment| &payment.number).zip(0..).collect();
    for candidate in (0..payments.len()).map(Candidate::Payment) {
        candidates.set_candidate(candidate, candidate.get_key(transfers, payments), true);
    }
    for (_, amount, date) in list_unclaimed_invoices(register)? {
        returns.extend(candidates.list_equal_amounts((&[], amount, date)).map(|payment| (payment, date, false)));
    }
    let is_debit =
        |debit: &&Transfer| !debit.rows.is_empty() && !debit.is_credit() && debit.state != TransferState::Dismissed;
    let returned_amounts = ReturnedAmounts::collect(transfers);
    for debit in transfers.iter().filter(is_debit) {
        let date = debit.get_transaction().value_date;
        match &debit.reversal {
            Some(counterpart @ Counterpart::Payment(number)) => {
                let Some(&index) = indexes.get(number) else { continue };
                let (amount, is_confirmed) = (payments[index].amount, debit.document.is_some());
                let confirmed_amount = amount - returned_amounts.get_returnable_amount(counterpart, amount);
                let open_amount = if is_confirmed { Amount::ZERO } else { debit.amount.abs() };
                if !is_partial_return(confirmed_amount + open_amount, amount) {
                    returns.push((Candidate::Payment(index), date, is_confirmed));
                }
            }
            Some(Counterpart::Transfer(_)) => {}
            None => {
                let mut neighbors = candidates.list_neighbors((&debit.invoices, debit.amount.abs(), date)).into_iter();
                let payment = neighbors.find(|payment| {
                    may_return(debit, *payment, payment.get_key(transfers, payments).1, transfers, payments)
                });
                returns.extend(payment.map(|payment| (payment, date, false)));
            }
        }
    }
    for (candidate, date, is_confirmed) in returns {
        if let Candidate::Payment(index) = candidate
            && (is_confirmed || payments[index].return_date.is_none())
            && (date >= payments[index].date || !payments[index].has_value_date)
        {
            payments[index].return_date = Some((date, is_confirmed));
        }
    }
    Ok(())
}

/// Notes in the log what returns have taken of each recorded credit before a payment recorded that amount. An accounting
/// program has a receipt of the whole credit.
pub(super) fn note_refunds(register: &mut Register) -> Result<(), ReportError> {
    let mut refunds = Vec::new();
    for credit in register.get_transfers().iter().filter(|credit| credit.trustline_id == register.account.id) {
        let payment = credit.list_payments().last().filter(|_| credit.state != TransferState::Open);
        let Some((payment, _)) = payment else { continue };
        let mut amount = Amount::ZERO;
        for part in &credit.parts {
            if let Counterpart::Transfer(id) = &part.counterpart
                && register.read_transfer(id)?.is_some_and(|other| !other.is_credit())
            {
                amount += part.amount;
            }
        }
        refunds.extend((amount > Amount::ZERO).then(|| (payment.clone(), amount)));
    }
    for (payment, amount) in refunds {
        register.account.plan_refund_note(&payment, amount, &mut register.planner.submissions)?;
    }
    Ok(())
}

/// Returns the number, the amount and the date of each return invoice that no stored debit has.
fn list_unclaimed_invoices(register: &Register) -> Result<Vec<(String, Amount, Date)>, ReportError> {
    let mut invoices = Vec::new();
    for invoice in register.account.list_invoices_with_prefix(RETURN_NUMBER_PREFIX)? {
        if register.planner.store.list_by_document(register.account.id, &invoice.number)?.is_empty() {
            invoices.extend(invoice.issue_date.map(|date| (invoice.number, invoice.amount, date)));
        }
    }
    Ok(invoices)
}

/// Compares the open debits with the return invoices that an old or a lost store does not know of.
fn match_return_invoices(register: &mut Register) -> Result<(), ReportError> {
    let mut debits = register.list_open_indexes();
    debits.retain(|index| !register.get_transfers()[*index].is_credit());
    if debits.is_empty() {
        return Ok(());
    }
    register.write_transfers(|transfer| transfer.document.is_some())?;
    for (number, amount, date) in list_unclaimed_invoices(register)? {
        let is_similar = |index: &usize| {
            let debit = &register.get_transfers()[*index];
            debit.duplicate_of.is_none()
                && get_day_distance(debit.get_transaction(), date) <= MAX_BANK_DELAY_DAYS
                && has_returned_amount(debit.amount.abs(), amount)
        };
        for index in debits.iter().copied().filter(is_similar).collect::<Vec<_>>() {
            let label = format!("the return for which invoice {number:?} has restored the debt");
            register.change_transfer(index).set_duplicate(Counterpart::Payment(number.clone()), &label);
        }
    }
    Ok(())
}

/// Returns the returns from `first_date` on that belong to no trustline yet.
pub(super) fn list_unassigned_returns(register: &Register, first_date: Date) -> Result<Vec<Transfer>, ReportError> {
    let mut debits = register.planner.store.list_period(NO_TRUSTLINE, first_date..=first_date, Date::MAX)?;
    debits.retain(|debit| debit.state == TransferState::Outgoing && !debit.is_credit());
    Ok(debits)
}
