//! The decision `returned`. It undoes as much of a credit or a payment as the debit has taken, and no more.

use jiff::civil::Date;
use sinbrook_books::import::{DEDUCTION_NUMBER_PREFIX, Deduction};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};

use super::amounts::{RETURNED_MESSAGE, ReturnedAmounts, is_charge};
use super::deductions::{DeductionFinder, format_credit_advice, format_deduction_number, link_deduction};
use super::rests::split_debit;
use crate::calendar::to_protocol_date;
use crate::transfers::payments::INVOICE_REMEDY;
use crate::transfers::record::{Counterpart, NO_TRUSTLINE, Transfer, TransferState};
use crate::transfers::register::Register;
use crate::transfers::resolution::check_saved;
use crate::transfers::typed::PaymentError;

/// What a debit returns of its counterpart.
#[derive(Default)]
struct Reversal {
    /// The part of the debit that the counterpart explains.
    amount: Amount,
    /// Nothing of the counterpart is left afterwards.
    is_whole: bool,
    /// What it takes of the credit's amount that nothing records.
    unrecorded_amount: Amount,
    /// The numbers of the payments and deductions whose debt it restores, with the amounts.
    payments: Vec<(String, Amount)>,
}

/// Confirms that the transfer at `index` and `counterpart` are a credit and its return. Returns the index of the rest of
/// the debit, which may be on another trustline.
pub fn resolve_return(
    register: &mut Register,
    index: usize,
    counterpart: Counterpart,
) -> Result<Option<usize>, PaymentError> {
    if register.is_restored {
        return Err(PaymentError::CatchingUp);
    }
    let (mut debit_index, mut credit_index) = (index, None);
    if let Counterpart::Transfer(id) = &counterpart {
        let other_index = register.find_transfer(id)?.ok_or_else(|| PaymentError::UnknownTransfer(id.clone()))?;
        let is_credit = register.get_transfers()[index].is_credit();
        (debit_index, credit_index) = if is_credit { (other_index, Some(index)) } else { (index, Some(other_index)) };
    }
    let get_transfer = |index: usize| register.get_transfers()[index].clone();
    let (debit, mut credit) = (get_transfer(debit_index), credit_index.map(get_transfer));
    let find_deduction = |credit| DeductionFinder::default().find_deduction(register, credit, &debit);
    let mut deduction = credit.as_ref().map(find_deduction).transpose()?.flatten();
    check_order(&debit, credit.as_ref(), deduction.as_ref(), debit_index == index)?;
    deduction.take_if(|_| credit.as_ref().is_some_and(|credit| credit.state != TransferState::Dismissed));
    if let Some((known, index)) = deduction.take_if(|deduction| deduction.amount.is_some()).zip(credit_index) {
        link_deduction(register.change_transfer(index), &known);
        credit = Some(register.get_transfers()[index].clone());
    }
    let first_date = debit.get_transaction().value_date.saturating_sub(super::get_max_delay());
    for other in register.planner.store.list_period(register.account.id, first_date..=first_date, Date::MAX)? {
        register.add_transfer(other);
    }
    let reversal = match (&credit, &counterpart) {
        (Some(credit), _) => compute_credit_reversal(register, &debit, credit, deduction.as_ref())?,
        (None, Counterpart::Payment(number) | Counterpart::Transfer(number)) => {
            compute_payment_reversal(register, &debit, number)?
        }
    };
    if reversal.amount == Amount::ZERO {
        return Err(PaymentError::Invalid("another debit has returned all of that money already".into()));
    }
    let other_shares = list_other_shares(register, credit.as_ref())?;
    check_shared_refund(register, &debit, &other_shares)?;
    plan_invoice(register, debit_index, credit.as_ref(), &reversal)?;
    if register.get_transfers()[debit_index].state == TransferState::Open {
        register.change_transfer(debit_index).set_state(TransferState::Dismissed, RETURNED_MESSAGE);
    }
    credit_index.into_iter().for_each(|index| reduce_credit(register.change_transfer(index), &debit, &reversal));
    dismiss_other_listings(register, &debit, &other_shares)?;
    let unreturned_share = other_shares.iter().find(|share| share.reversal.is_none());
    let trustline_id = unreturned_share.map_or(debit.trustline_id, |share| share.trustline_id);
    Ok(split_debit(register, debit_index, reversal.amount, trustline_id)?)
}

/// Fails if another decision must come first. With `is_for_debit`, the owner has named the debit and not the credit.
fn check_order(
    debit: &Transfer,
    credit: Option<&Transfer>,
    deduction: Option<&Deduction>,
    is_for_debit: bool,
) -> Result<(), PaymentError> {
    if let Some(credit) = credit.filter(|credit| credit.may_be_recorded()) {
        return Err(PaymentError::Invalid(format!(
            "resolve {} first, by `duplicate` if its money is recorded and otherwise by `dismiss`: {}",
            credit.format_label(),
            credit.message
        )));
    }
    if let Some(credit) = credit.filter(|credit| is_for_debit && credit.state == TransferState::Open)
        && let Some(deduction) = deduction
    {
        let (label, advice) = (credit.format_label(), format_credit_advice(deduction, debit));
        return Err(PaymentError::Invalid(format!("resolve {label} first: it may be part of {advice}")));
    }
    if !is_for_debit && debit.state == TransferState::Open && debit.duplicate_of.is_some() {
        return Err(PaymentError::Invalid(format!("resolve {} first: {}", debit.format_label(), debit.message)));
    }
    match &debit.document {
        Some(number) => Err(PaymentError::Invalid(format!("invoice {number:?} has restored the debt already"))),
        None => Ok(()),
    }
}

/// Returns the most that `debit` can return. Its amount says nothing if it is in another currency.
fn get_debited_amount(register: &Register, debit: &Transfer) -> Amount {
    let currency = debit.get_transaction().currency.as_deref();
    register.planner.firm.check_currency(currency).map_or(Amount::MAX, |()| debit.amount.abs())
}

/// Returns what no confirmed return has taken of the payment with `number`.
fn find_returnable_amount(register: &Register, number: &str) -> Result<Amount, PaymentError> {
    check_saved(register, [&number.to_owned()].into_iter())?;
    let payment = register.account.find_exact(DocumentKind::Payment, number)?;
    let paid_amount = payment.map_or(Amount::ZERO, |payment| payment.amount);
    let returned_amounts = ReturnedAmounts::collect(register.get_transfers());
    Ok(returned_amounts.get_returnable_amount(&Counterpart::Payment(number.into()), paid_amount))
}

fn compute_payment_reversal(register: &Register, debit: &Transfer, number: &str) -> Result<Reversal, PaymentError> {
    let returnable_amount = find_returnable_amount(register, number)?;
    let amount = returnable_amount.min(get_debited_amount(register, debit));
    let payments = vec![(number.into(), amount)];
    Ok(Reversal { amount, is_whole: amount == returnable_amount, payments, ..Reversal::default() })
}

/// The debit first takes what nothing records of `credit`, and then its latest payments. The former is a part of
/// `unknown_deduction`, if that is given.
fn compute_credit_reversal(
    register: &Register,
    debit: &Transfer,
    credit: &Transfer,
    unknown_deduction: Option<&Deduction>,
) -> Result<Reversal, PaymentError> {
    let (returned_amounts, counterpart) =
        (ReturnedAmounts::collect(register.get_transfers()), Counterpart::Transfer(credit.id.clone()));
    let (returnable_amount, debited_amount) = match credit.is_foreign {
        true => (debit.amount.abs(), Amount::MAX),
        false => {
            (returned_amounts.get_returnable_amount(&counterpart, credit.amount), get_debited_amount(register, debit))
        }
    };
    // The account has never received the charge that the credit states.
    let stated_charge = (credit.amount - credit.get_transaction().amount).max(Amount::ZERO);
    let is_whole = debited_amount + stated_charge >= returnable_amount;
    let undone_amount = if is_whole { returnable_amount } else { debited_amount };
    // A lost invoice has reopened a debit that the credit has as a part.
    let own_part = credit.parts.iter().find(|part| part.counterpart == Counterpart::Transfer(debit.id.clone()));
    let open_amount = if credit.document.is_none() { credit.get_open_amount() } else { Amount::ZERO };
    let unrecorded_amount = own_part.map_or(open_amount.min(undone_amount), |part| part.amount);
    let mut payments =
        Vec::from_iter(unknown_deduction.map(|deduction| (format_deduction_number(deduction), unrecorded_amount)));
    let mut recorded_amount = if credit.is_foreign { Amount::MAX } else { undone_amount - unrecorded_amount };
    for (number, claimed_amount) in list_claims(register, credit)?.into_iter().rev() {
        let (paid_amount, unclaimed_amount) =
            (find_returnable_amount(register, &number)?, register.find_unclaimed_amount(&number)?.unwrap_or_default());
        let amount = claimed_amount.min(recorded_amount);
        recorded_amount -= amount;
        // A typed payment may include a charge that its row does not state. The rest of a deduction is other credit.
        let has_charge = is_whole
            && !number.starts_with(DEDUCTION_NUMBER_PREFIX)
            && amount == claimed_amount
            && is_charge(unclaimed_amount, amount);
        payments.push((number, paid_amount.min(if has_charge { amount + unclaimed_amount } else { amount })));
    }
    Ok(Reversal { amount: undone_amount.min(debited_amount), is_whole, unrecorded_amount, payments })
}

/// Returns the payments that record `credit`, itself or as a part of another credit, each with that amount.
fn list_claims(register: &Register, credit: &Transfer) -> Result<Vec<(String, Amount)>, PaymentError> {
    let mut claims: Vec<_> = credit.list_payments().map(|(number, amount)| (number.clone(), amount)).collect();
    for part in &credit.parts {
        let Counterpart::Transfer(id) = &part.counterpart else { continue };
        let Some(other) = register.read_transfer(id)?.filter(Transfer::is_credit) else { continue };
        if other.state == TransferState::Open {
            return Err(PaymentError::Invalid(format!("resolve {} first: {}", other.format_label(), other.message)));
        }
        let mut rest = part.amount;
        for (number, amount) in other.list_payments().filter(|_| other.trustline_id == credit.trustline_id) {
            claims.push((number.clone(), amount.min(rest)));
            rest -= amount.min(rest);
        }
    }
    Ok(claims)
}

/// Plans the invoice that restores the debt of `reversal` for the debit at `index`, and its notes.
fn plan_invoice(
    register: &mut Register,
    index: usize,
    credit: Option<&Transfer>,
    reversal: &Reversal,
) -> Result<(), PaymentError> {
    let amount = Amount::sum_capped(reversal.payments.iter().map(|(_, amount)| *amount));
    let debit = register.get_transfers()[index].clone();
    let invoices = credit.filter(|_| debit.invoices.is_empty()).map_or(&debit.invoices, |credit| &credit.invoices);
    if amount == Amount::ZERO {
        let remedy = "dismiss it and record the credit, or dismiss both if that payment is other money";
        return register.check_peer_payments(&debit, remedy);
    }
    register.check_peer_payments(&debit, INVOICE_REMEDY)?;
    let is_earlier = |other: &&Transfer| other.is_confirmed_return() && other.reversal == debit.reversal;
    let earlier = register.get_transfers().iter().filter(is_earlier);
    let earlier_returns: Vec<_> = earlier.filter_map(|other| other.document.clone()).collect();
    let payments: Vec<_> = reversal.payments.iter().map(|(number, amount)| (&**number, *amount)).collect();
    let (number, issue_date) = (debit.format_number(), Some(to_protocol_date(debit.get_transaction().value_date)));
    register.account.plan_restoration(
        &number,
        &payments,
        invoices,
        &earlier_returns,
        &mut register.planner.submissions,
    )?;
    let body = DocumentBody::Invoice { amount, issue_date, due_date: None };
    plan_return_invoice(register, index, Document { number, body })
}

/// Plans `invoice` for the debit at `index`, and fails if the ledger would refuse it.
pub(super) fn plan_return_invoice(
    register: &mut Register,
    index: usize,
    invoice: Document,
) -> Result<(), PaymentError> {
    let submission_index = register.plan_document(invoice, &[index])?;
    match &register.planner.submissions[submission_index].document {
        Ok(_) => Ok(()),
        Err(cause) => Err(PaymentError::Invalid(format!("the invoice that restores the debt is refused: {cause}"))),
    }
}

/// Takes from `credit` what `debit` has returned of it. What is left can be recorded, or be returned by another debit.
fn reduce_credit(credit: &mut Transfer, debit: &Transfer, reversal: &Reversal) {
    let counterpart = Counterpart::Transfer(debit.id.clone());
    let has_part = credit.parts.iter().any(|part| part.counterpart == counterpart);
    if !reversal.is_whole && reversal.unrecorded_amount > Amount::ZERO && !has_part {
        credit.add_part(counterpart.clone(), reversal.unrecorded_amount, &format!("its return {}", debit.id));
    }
    if credit.state == TransferState::Open && (reversal.is_whole || credit.get_open_amount() == Amount::ZERO) {
        credit.set_state(TransferState::Dismissed, RETURNED_MESSAGE);
    }
    credit.reversal = reversal.is_whole.then_some(counterpart);
}

/// Returns the shares that other trustlines have of the row of `credit`.
fn list_other_shares(register: &Register, credit: Option<&Transfer>) -> Result<Vec<Transfer>, ReportError> {
    let Some(credit) = credit else { return Ok(Vec::new()) };
    let mut shares = register.planner.store.find_by_row(&credit.rows[0].key)?;
    shares.retain(|share| ![credit.trustline_id, NO_TRUSTLINE].contains(&share.trustline_id));
    Ok(shares)
}

/// Returns the undecided listings of `debit` on the other trustlines that it has fitted too. One that returns one of
/// `other_shares` is not among them, nor one whose amount fits into the row together with that of `debit`.
fn list_other_listings(
    register: &Register,
    debit: &Transfer,
    other_shares: &[Transfer],
) -> Result<Vec<Transfer>, ReportError> {
    let mut listings = register.planner.store.find_by_row(&debit.rows[0].key)?;
    listings.retain(|other| {
        let is_undecided = matches!(other.state, TransferState::Open | TransferState::Outgoing);
        let is_share = other.amount + debit.amount >= debit.get_transaction().amount
            || other_shares.iter().any(|share| other.reversal == Some(Counterpart::Transfer(share.id.clone())));
        other.id != debit.id && is_undecided && !is_share
    });
    Ok(listings)
}

/// Fails if `debit` is a refund that is also open on another trustline, of which it names a further invoice.
pub(super) fn check_shared_refund(
    register: &Register,
    debit: &Transfer,
    other_shares: &[Transfer],
) -> Result<(), PaymentError> {
    if !debit.get_transaction().is_refund() || debit.invoices.is_empty() {
        return Ok(());
    }
    for other in list_other_listings(register, debit, other_shares)? {
        if other.state == TransferState::Open
            && let Some(number) = other.invoices.iter().find(|number| !debit.invoices.contains(number))
        {
            return Err(PaymentError::Invalid(format!(
                "this refund also names invoice {number:?} of another firm; issue an invoice for each firm's part and \
                 dismiss both transfers, or first dismiss transfer {} if no part is that firm's",
                other.id
            )));
        }
    }
    Ok(())
}

/// Dismisses the other listings of `debit`.
pub(super) fn dismiss_other_listings(
    register: &mut Register,
    debit: &Transfer,
    other_shares: &[Transfer],
) -> Result<(), PaymentError> {
    for mut other in list_other_listings(register, debit, other_shares)? {
        other.set_state(TransferState::Dismissed, "it has returned a payment of another firm");
        register.planner.store.write_transfer(&other)?;
        register.planner.affected_trustlines.extend(Some(other.trustline_id).filter(|id| *id != NO_TRUSTLINE));
    }
    Ok(())
}
