//! The owner's decisions about an open transfer, other than recording it as a payment.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, LinkId};
use utoipa::ToSchema;

use super::comparison::is_similar_amount;
use super::identification::identify_transfers;
use super::invoices::add_named_invoices;
use super::record::{Counterpart, Transfer, TransferState};
use super::register::{Planner, Register};
use super::returns::{link_return_invoice, resolve_refund, resolve_return};
use super::typed::PaymentError;
use super::verification::Progress;

/// What an open transfer is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Resolution {
    /// It is the same money as the transfer or payment that its message names. What exceeds that stays open.
    Duplicate,
    /// The credit was returned, up to the amount of the debit. If it is booked, an invoice restores the debt.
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
    let Some(rest) = result?.map(|index| register.get_transfers()[index].clone()) else {
        let transfer = &register.get_transfers()[index];
        return Ok(if transfer.state == TransferState::Open { transfer.get_open_amount() } else { Amount::ZERO });
    };
    identify_rest(planner, rest)
}

/// Finds what the `rest` of a debit may return on its trustline. Returns what stays open of it.
fn identify_rest(planner: &mut Planner, rest: Transfer) -> Result<Amount, PaymentError> {
    let link = planner.firm.find_link(rest.trustline_id).ok_or(PaymentError::CatchingUp)?;
    let mut register = Register::load(planner, link)?;
    let mut index = register.add_transfer(rest);
    identify_transfers(&mut register, vec![&mut index], &HashSet::new())?;
    register.save_changes()?;
    let rest = &register.get_transfers()[index];
    Ok(if rest.state == TransferState::Open { rest.amount.abs() } else { Amount::ZERO })
}

/// Returns the index of the rest of a debit that the resolution has not covered.
fn apply_resolution(
    register: &mut Register,
    index: usize,
    resolution: Resolution,
) -> Result<Option<usize>, PaymentError> {
    let transfer = register.get_transfers()[index].clone();
    match (resolution, transfer.duplicate_of.clone(), transfer.reversal.clone()) {
        _ if transfer.state != TransferState::Open => return Err(PaymentError::Resolved(transfer.id)),
        (Resolution::Dismiss, ..) => {
            check_saved(register, transfer.list_payments().map(|(number, _)| number))?;
            // A later return needs the invoices that were posted since the last review.
            add_named_invoices(register, transfer.is_credit().then_some(index).as_slice())?;
            register.change_transfer(index).set_state(TransferState::Dismissed, "it was dismissed");
            if let Some(Counterpart::Transfer(id)) = &transfer.reversal
                && let Some(credit_index) = register.find_transfer(id)?.filter(|_| !transfer.is_credit())
                && register.get_transfers()[credit_index].state != TransferState::Open
            {
                register.verify_reversal(credit_index)?;
            }
        }
        (Resolution::Duplicate, Some(Counterpart::Payment(number)), _) if !transfer.is_credit() => {
            return Ok(link_return_invoice(register, index, &number)?);
        }
        (Resolution::Duplicate, Some(Counterpart::Payment(number)), _) => link_duplicate(register, index, &number)?,
        (Resolution::Duplicate, Some(Counterpart::Transfer(id)), _) => {
            let target = register.read_transfer(&id)?.ok_or(PaymentError::UnknownTransfer(id))?;
            let target_index = register.add_transfer(target);
            merge_duplicate(register, index, target_index)?
        }
        (Resolution::Returned, _, Some(counterpart)) => return resolve_return(register, index, counterpart),
        (Resolution::Returned, ..) if transfer.is_unpaired_refund() => resolve_refund(register, index)?,
        _ => {
            let message = format!("transfer {} is paired with no such transfer or payment", transfer.id);
            return Err(PaymentError::Invalid(message));
        }
    }
    if register.get_transfers()[index].state == TransferState::Open {
        // A further payment or row may record the rest.
        identify_transfers(register, vec![&mut { index }], &HashSet::new())?;
    }
    Ok(None)
}

/// Fails unless the payments with `numbers` are saved. A final decision must not rest on one that may still be lost.
pub(super) fn check_saved<'a>(
    register: &Register,
    numbers: impl Iterator<Item = &'a String>,
) -> Result<(), PaymentError> {
    for number in numbers {
        if register.find_progress(DocumentKind::Payment, number)? != Progress::Saved {
            return Err(PaymentError::Invalid(format!("payment {number:?} is not saved yet")));
        }
    }
    Ok(())
}

/// Notes that the payment with `number` records the credit at `index`, as far as it records no other.
pub(super) fn link_duplicate(register: &mut Register, index: usize, number: &str) -> Result<(), PaymentError> {
    let amount = register.find_unclaimed_amount(number)?.ok_or(PaymentError::CatchingUp)?;
    register.change_transfer(index).add_payment(number, amount);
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
