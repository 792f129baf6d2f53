//! Pairs a debit with the credit that it may return, in whichever order their files arrive.

mod attribution;
mod statuses;

use std::collections::HashMap;
use std::ops::RangeInclusive;

pub(super) use attribution::attribute_returns;
use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::Account;
use sinbrook_books::import::bank::BankTransaction;
use sinbrook_books::report::ReportError;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;
pub(super) use statuses::{add_cancelled_credits, open_changed_status};

use super::comparison::{
    MAX_BANK_DELAY_DAYS, Payment, count_days, is_similar_amount, is_within_percent, share_invoice,
};
use super::index::{Candidate, CandidateIndex};
use super::record::{Counterpart, NO_TRUSTLINE, RETURN_NUMBER_PREFIX, Transfer, TransferState};
use super::register::Register;
use super::rows::get_day_distance;

/// A payer can have a SEPA direct debit refunded for eight weeks.
pub(super) const MAX_RETURN_DELAY_DAYS: i64 = 60;
/// The largest charge of a return that only its amount connects with a credit.
const MAX_UNNAMED_CHARGE_PERCENT: i64 = 2;
pub(super) const UNPAIRED_RETURN_MESSAGE: &str =
    "a payment was returned that no imported statement or recent payment shows";

/// Returns the amounts of the credits that `debit` may return, judged by its amount alone.
fn get_returned_amounts(debit: &BankTransaction) -> RangeInclusive<Amount> {
    let amount = debit.amount.abs();
    amount - Amount(amount.0 * MAX_UNNAMED_CHARGE_PERCENT / 100)..=amount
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

/// Notes in each of `payments` the date of a debit or a return invoice that may have undone it.
pub(super) fn note_returns(register: &mut Register, payments: &mut [Payment]) -> Result<(), ReportError> {
    let Some(first_date) = payments.iter().map(|payment| payment.date).min() else { return Ok(()) };
    let first_date = first_date.saturating_sub(MAX_RETURN_DELAY_DAYS.days());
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
    for debit in transfers.iter().filter(is_debit) {
        let date = debit.get_transaction().value_date;
        match &debit.reversal {
            Some(Counterpart::Payment(number)) => returns
                .extend(indexes.get(number).map(|index| (Candidate::Payment(*index), date, debit.document.is_some()))),
            Some(Counterpart::Transfer(_)) => {}
            None => {
                let mut neighbors = candidates.list_neighbors((&debit.invoices, debit.amount.abs(), date)).into_iter();
                let payment = neighbors.find(|payment| may_return(debit, *payment, transfers, payments));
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

/// Lists each of `debits`, which have no trustline, also on this one if it fits one of `candidates`. Returns their
/// indexes.
fn adopt_returns(
    register: &mut Register,
    candidates: &CandidateIndex,
    payments: &[Payment],
    debits: Vec<Transfer>,
) -> Result<Vec<usize>, ReportError> {
    let mut indexes = Vec::new();
    for debit in debits {
        let (transfers, transaction) = (register.get_transfers(), debit.get_transaction());
        let fits = |credit: Candidate| {
            let is_party = match credit {
                Candidate::Transfer(index) => has_same_party(transaction, transfers[index].get_transaction()),
                Candidate::Payment(_) => false,
            };
            (is_party || transaction.is_anonymous())
                && get_returned_amounts(transaction).contains(&credit.get_key(transfers, payments).1)
                && may_return(&debit, credit, transfers, payments)
        };
        if candidates.list_neighbors((&[], debit.amount.abs(), transaction.value_date)).into_iter().any(fits) {
            let copy = Transfer::new(register.account.id, debit.rows[0].clone());
            if register.has_transfer(&copy.id) || register.planner.store.has_known_id(&copy.id)? {
                continue;
            }
            let index = register.add_transfer(copy);
            register.change_transfer(index).set_state(TransferState::Open, UNPAIRED_RETURN_MESSAGE);
            indexes.push(index);
        }
    }
    Ok(indexes)
}

/// Returns the returns from `first_date` on that belong to no trustline yet.
pub(super) fn list_unassigned_returns(register: &Register, first_date: Date) -> Result<Vec<Transfer>, ReportError> {
    let mut debits = register.planner.store.list_period(NO_TRUSTLINE, first_date..=first_date, Date::MAX)?;
    debits.retain(|debit| debit.state == TransferState::Outgoing);
    Ok(debits)
}

/// Opens each debit that may return a credit or one of `payments`, and keeps such a credit from being booked. An open
/// debit changes to a credit whose amount is nearer to its own.
pub(super) fn pair_returns(
    register: &mut Register,
    payments: &[Payment],
    unassigned: Vec<Transfer>,
) -> Result<(), ReportError> {
    let is_available = |index: &usize| {
        let transfer = &register.get_transfers()[*index];
        !transfer.rows.is_empty()
            && match transfer.is_credit() {
                _ if transfer.trustline_id != register.account.id => false,
                true => transfer.reversal.is_none(),
                false => {
                    transfer.duplicate_of.is_none()
                        && transfer.state != TransferState::Dismissed
                        && (transfer.reversal.is_none() || transfer.state == TransferState::Open)
                }
            }
    };
    let indexes = (0..register.get_transfers().len()).filter(is_available);
    let (credits, mut debits): (Vec<_>, Vec<_>) =
        indexes.partition(|index| register.get_transfers()[*index].is_credit());
    let mut candidates = CandidateIndex::default();
    let unreturned = (0..payments.len()).filter(|index| !matches!(payments[*index].return_date, Some((_, true))));
    let credits = credits.into_iter().map(Candidate::Transfer).chain(unreturned.map(Candidate::Payment));
    for candidate in credits.filter(|_| !debits.is_empty() || !unassigned.is_empty()) {
        candidates.set_candidate(candidate, candidate.get_key(register.get_transfers(), payments), true);
    }
    debits.extend(adopt_returns(register, &candidates, payments, unassigned)?);
    for debit_index in debits {
        let (earlier_index, earlier_amount) = find_paired_credit(register, debit_index)?;
        let (transfers, debit) = (register.get_transfers(), &register.get_transfers()[debit_index]);
        let is_nearer = |credit: &Candidate| {
            let (_, amount, _) = credit.get_key(transfers, payments);
            earlier_amount.is_none_or(|earlier| (debit.amount + amount).abs() < (debit.amount + earlier).abs())
        };
        let neighbors =
            candidates.list_neighbors((&debit.invoices, debit.amount.abs(), debit.get_transaction().value_date));
        let Some(credit) =
            neighbors.into_iter().filter(is_nearer).find(|credit| may_return(debit, *credit, transfers, payments))
        else {
            continue;
        };
        candidates.set_candidate(credit, credit.get_key(transfers, payments), false);
        let (counterpart, label) = credit.describe_counterpart(transfers, payments);
        if let Candidate::Transfer(index) = credit {
            let (id, message) = (debit.id.clone(), format!("it may have been returned by {}", debit.format_label()));
            let credit = register.change_transfer(index);
            let message = if credit.may_be_recorded() { format!("{}, and {message}", credit.message) } else { message };
            (credit.reversal, credit.message) = (Some(Counterpart::Transfer(id)), message);
        }
        if let Some(credit) = earlier_index.map(|index| register.change_transfer(index)) {
            (credit.reversal, credit.message) =
                (None, "a return seemed to belong to it, but fits another credit".into());
        }
        let debit = register.change_transfer(debit_index);
        debit.reversal = Some(counterpart);
        if debit.document.is_none() {
            debit.set_state(TransferState::Open, format!("{label} may have been returned by it"));
        }
    }
    match_return_invoices(register)
}

/// Returns the index of the transfer with which the debit at `index` is paired, and the amount of that or of its payment.
fn find_paired_credit(register: &mut Register, index: usize) -> Result<(Option<usize>, Option<Amount>), ReportError> {
    Ok(match register.get_transfers()[index].reversal.clone() {
        None => (None, None),
        Some(Counterpart::Payment(number)) => {
            (None, register.account.find_exact(DocumentKind::Payment, &number)?.map(|payment| payment.amount))
        }
        Some(Counterpart::Transfer(id)) => {
            register.find_transfer(&id)?.map(|index| (index, register.get_transfers()[index].amount)).unzip()
        }
    })
}

/// A bank may add a charge to a return, or deduct one.
fn has_returned_amount(debited_amount: Amount, amount: Amount) -> bool {
    is_similar_amount(debited_amount, amount) || (amount..=amount + amount).contains(&debited_amount)
}

fn may_return(debit: &Transfer, credit: Candidate, transfers: &[Transfer], payments: &[Payment]) -> bool {
    let (transaction, (invoices, amount, date)) = (debit.get_transaction(), credit.get_key(transfers, payments));
    let (is_same_party, is_dated) = match credit {
        Candidate::Transfer(index) => (has_same_party(transfers[index].get_transaction(), transaction), true),
        Candidate::Payment(index) => (false, payments[index].has_value_date),
    };
    let delay_days = count_days(date, transaction.value_date.max(transaction.booking_date));
    let (debited_amount, is_named) = (debit.amount.abs(), share_invoice(&debit.invoices, invoices) == Some(true));
    let has_plausible_amount = match transaction.is_reversal || is_named {
        true => has_returned_amount(debited_amount, amount),
        false => debited_amount >= amount && is_within_percent(debited_amount, amount, MAX_UNNAMED_CHARGE_PERCENT),
    };
    (transaction.is_reversal || debit.is_from_peer || is_same_party || transaction.is_anonymous())
        && (delay_days >= 0 || !is_dated)
        && delay_days <= MAX_RETURN_DELAY_DAYS
        && has_plausible_amount
}
