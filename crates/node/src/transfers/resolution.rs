//! The owner's decisions about an open transfer, other than recording it as a payment.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};
use sinbrook_protocol::{Amount, LinkId};
use utoipa::ToSchema;

use super::comparison::is_similar_amount;
use super::identification::identify_transfers;
use super::record::{Counterpart, NO_TRUSTLINE, Transfer, TransferState};
use super::register::{Planner, Register};
use super::typed::PaymentError;
use super::verification::Progress;
use crate::calendar::to_protocol_date;

/// What an open transfer is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resolution {
    /// It is the same money as the transfer or payment that its message names. What exceeds that stays open.
    Duplicate,
    /// The credit was returned. If it is booked, an invoice restores the debt.
    Returned,
    /// It changes no debt.
    Dismiss,
}

/// Compares the unfinished transfers of `link` with its log, and updates its holds.
pub fn review_trustline(planner: &mut Planner, link: LinkId) -> Result<(), ReportError> {
    Register::load(planner, link)?.save_changes().map(drop)
}

/// Applies `resolution` to the open transfer with `id`. Returns what stays open of it.
pub fn resolve_transfer(planner: &mut Planner, id: &str, resolution: Resolution) -> Result<Amount, PaymentError> {
    let transfer = planner.store.find_transfer(id)?.ok_or_else(|| PaymentError::UnknownTransfer(id.into()))?;
    let link = planner.firm.find_link(transfer.trustline_id).ok_or(PaymentError::CatchingUp)?;
    let mut register = Register::load(planner, link)?;
    let index = register.add_transfer(transfer);
    let result = apply_resolution(&mut register, index, resolution);
    register.save_changes()?;
    let transfer = &register.get_transfers()[index];
    result.map(|()| if transfer.state == TransferState::Open { transfer.get_open_amount() } else { Amount::ZERO })
}

fn apply_resolution(register: &mut Register, index: usize, resolution: Resolution) -> Result<(), PaymentError> {
    let transfer = register.get_transfers()[index].clone();
    match (resolution, transfer.duplicate_of.clone(), transfer.reversal.clone()) {
        _ if transfer.state != TransferState::Open => return Err(PaymentError::Resolved(transfer.id)),
        (Resolution::Dismiss, ..) => {
            check_saved(register, transfer.list_payments().map(|(number, _)| number))?;
            register.change_transfer(index).set_state(TransferState::Dismissed, "it was dismissed");
            if let Some(Counterpart::Transfer(id)) = &transfer.reversal
                && let Some(credit_index) = register.find_transfer(id)?.filter(|_| !transfer.is_credit())
                && register.get_transfers()[credit_index].state != TransferState::Open
            {
                register.verify_reversal(credit_index)?;
            }
        }
        (Resolution::Duplicate, Some(Counterpart::Payment(number)), _) => link_duplicate(register, index, &number)?,
        (Resolution::Duplicate, Some(Counterpart::Transfer(id)), _) => {
            let target = register.read_transfer(&id)?.ok_or(PaymentError::UnknownTransfer(id))?;
            let target_index = register.add_transfer(target);
            merge_duplicate(register, index, target_index)?
        }
        (Resolution::Returned, _, Some(counterpart)) => resolve_return(register, index, counterpart)?,
        _ => {
            let message = format!("transfer {} is paired with no such transfer or payment", transfer.id);
            return Err(PaymentError::Invalid(message));
        }
    }
    if register.get_transfers()[index].state == TransferState::Open {
        // A further payment or row may record the rest.
        identify_transfers(register, vec![&mut { index }], &HashSet::new())?;
    }
    Ok(())
}

/// Fails unless the payments with `numbers` are saved. A final decision must not rest on one that may still be lost.
fn check_saved<'a>(register: &Register, numbers: impl Iterator<Item = &'a String>) -> Result<(), PaymentError> {
    for number in numbers {
        if register.find_progress(DocumentKind::Payment, number)? != Progress::Saved {
            return Err(PaymentError::Invalid(format!("payment {number:?} is not saved yet")));
        }
    }
    Ok(())
}

/// Notes that the document with `number` records the transfer at `index`, as far as it records no other.
pub(super) fn link_duplicate(register: &mut Register, index: usize, number: &str) -> Result<(), PaymentError> {
    if register.get_transfers()[index].is_credit() {
        let amount = register.find_unclaimed_amount(number)?.ok_or(PaymentError::CatchingUp)?;
        register.change_transfer(index).add_payment(number, amount);
    } else {
        register.change_transfer(index).set_document(number);
    }
    Ok(())
}

/// Merges the transfer at `index` into that at `target_index`, which takes over its return unless it has one. If their
/// amounts differ by more than a charge, the smaller one is a part of the larger.
fn merge_duplicate(register: &mut Register, index: usize, target_index: usize) -> Result<(), ReportError> {
    let (transfer, target) = (&register.get_transfers()[index], &register.get_transfers()[target_index]);
    let is_comparable = transfer.is_credit() && !transfer.is_foreign && !target.is_foreign;
    // Only another format may show a charge that this one lacks.
    let has_equal_amount = transfer.get_transaction().amount == target.get_transaction().amount
        || transfer.amount == target.amount
        || (transfer.rows[0].source != target.rows[0].source && is_similar_amount(transfer.amount, target.amount));
    if is_comparable && !has_equal_amount {
        let (counterpart, label) = (Counterpart::Transfer(target.id.clone()), target.format_label());
        let amount = transfer.get_open_amount().min(target.amount);
        let transfer = register.change_transfer(index);
        transfer.add_part(counterpart, amount, &label);
        if transfer.get_open_amount() == Amount::ZERO {
            transfer.set_state(TransferState::Dismissed, format!("it is the same money as {label}"));
        }
        return Ok(());
    }
    if let (Some(Counterpart::Transfer(debit_id)), true) = (transfer.reversal.clone(), transfer.is_credit())
        && let Some(debit_index) = register.find_transfer(&debit_id)?
    {
        let target = register.change_transfer(target_index);
        let counterpart = target.reversal.is_none().then(|| Counterpart::Transfer(target.id.clone()));
        target.reversal.get_or_insert(Counterpart::Transfer(debit_id));
        let message = format!("{} may have been returned by it", target.format_label());
        let debit = register.change_transfer(debit_index);
        (debit.reversal, debit.message) = (counterpart, message);
    }
    register.merge_transfer(index, Some(target_index));
    Ok(())
}

fn resolve_return(register: &mut Register, index: usize, counterpart: Counterpart) -> Result<(), PaymentError> {
    if register.is_restored {
        return Err(PaymentError::CatchingUp);
    }
    let (mut debit_index, mut credit_index, mut claims) = (index, None, Vec::new());
    match counterpart {
        Counterpart::Payment(number) => claims.push((number, register.get_transfers()[index].amount.abs())),
        Counterpart::Transfer(id) => {
            let other_index = register.find_transfer(&id)?.ok_or(PaymentError::UnknownTransfer(id))?;
            let is_credit = register.get_transfers()[index].is_credit();
            (debit_index, credit_index) =
                if is_credit { (other_index, Some(index)) } else { (index, Some(other_index)) };
        }
    }
    let (debit, credit) =
        (&register.get_transfers()[debit_index], credit_index.map(|index| &register.get_transfers()[index]));
    if let Some(credit) = credit.filter(|credit| credit.may_be_recorded()) {
        return Err(PaymentError::Invalid(format!(
            "resolve {} first, by `duplicate` if its money is recorded and otherwise by `dismiss`: {}",
            credit.format_label(),
            credit.message
        )));
    }
    if debit_index != index && debit.state == TransferState::Open && debit.duplicate_of.is_some() {
        return Err(PaymentError::Invalid(format!("resolve {} first: {}", debit.format_label(), debit.message)));
    }
    if let Some(number) = &debit.document {
        return Err(PaymentError::Invalid(format!("invoice {number:?} has restored the debt already")));
    }
    claims
        .extend(credit.into_iter().flat_map(Transfer::list_payments).map(|(number, amount)| (number.clone(), amount)));
    check_saved(register, claims.iter().map(|(number, _)| number))?;
    let mut returned_amounts = Vec::new();
    for (number, claimed_amount) in &claims {
        let payment = register.account.find_exact(DocumentKind::Payment, number)?;
        let paid_amount = payment.map_or(Amount::ZERO, |payment| payment.amount);
        // The payment may record further transfers, which were not returned.
        let is_whole = is_similar_amount(paid_amount, *claimed_amount);
        returned_amounts.push((number.as_str(), if is_whole { paid_amount } else { paid_amount.min(*claimed_amount) }));
    }
    let amount = returned_amounts.iter().map(|(_, amount)| *amount).sum();
    if amount > Amount::ZERO {
        let issue_date = Some(to_protocol_date(debit.get_transaction().value_date));
        let body = DocumentBody::Invoice { amount, issue_date, due_date: None };
        let number = debit.format_number();
        register.account.plan_restoration(&number, &returned_amounts, &mut register.planner.submissions)?;
        let submission_index = register.plan_document(Document { number, body }, &[debit_index])?;
        if let Err(rejection) = &register.planner.submissions[submission_index].document {
            return Err(PaymentError::Invalid(format!("the invoice that restores the debt is refused: {rejection}")));
        }
    }
    for index in credit_index.into_iter().chain([debit_index]) {
        if register.get_transfers()[index].state == TransferState::Open {
            register.change_transfer(index).set_state(TransferState::Dismissed, "the payment was returned");
        }
    }
    dismiss_other_listings(register, debit_index)
}

/// Dismisses the return at `index` on the other trustlines on which it is listed in full, because it fitted there too.
fn dismiss_other_listings(register: &mut Register, index: usize) -> Result<(), PaymentError> {
    let debit = register.get_transfers()[index].clone();
    for mut other in register.planner.store.find_by_row(&debit.rows[0].key)? {
        let is_undecided = matches!(other.state, TransferState::Open | TransferState::Outgoing);
        if other.id != debit.id && is_undecided && other.amount + debit.amount < debit.get_transaction().amount {
            other.set_state(TransferState::Dismissed, "it has returned a payment of another firm");
            register.planner.store.write_transfer(&other)?;
            register.planner.affected_trustlines.extend(Some(other.trustline_id).filter(|id| *id != NO_TRUSTLINE));
        }
    }
    Ok(())
}
