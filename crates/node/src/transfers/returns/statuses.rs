//! A booked credit that a later file shows with another status may have been returned.

use std::collections::HashSet;

use sinbrook_books::import::bank::{BankStatement, BankTransaction};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;

use super::has_same_party;
use crate::transfers::record::{Counterpart, StatementRow, Transfer, TransferState, describe_content};
use crate::transfers::register::{Planner, Register};

/// Moves each cancelled credit that an earlier file showed as booked to the items of `statement`, as that file had it.
pub fn add_cancelled_credits(planner: &Planner, statement: &mut BankStatement) -> Result<(), ReportError> {
    if statement.cancelled.is_empty() {
        return Ok(());
    }
    // A file may list a failed attempt beside the successful one.
    let mut contents: HashSet<_> = statement.items.iter().map(describe_content).collect();
    let mut moved_rows = HashSet::new();
    for cancelled in std::mem::take(&mut statement.cancelled) {
        let (amount, date) = (cancelled.amount, cancelled.value_date);
        let stored = planner.store.list_by_amount(amount..=amount + Amount(amount.0 / 10), date..=date)?;
        let rows = stored.iter().filter(|credit| credit.document.is_some()).flat_map(|credit| &credit.rows);
        let is_same = |booked: &&BankTransaction| {
            (booked.amount, &booked.reference, &booked.bank_reference)
                == (amount, &cancelled.reference, &cancelled.bank_reference)
                && has_same_party(booked, &cancelled)
        };
        let booked = rows.map(|row| &row.transaction).find(is_same);
        if let Some(booked) = booked.filter(|booked| contents.insert(describe_content(booked))) {
            moved_rows.insert(cancelled.row);
            statement.items.push(BankTransaction {
                row: cancelled.row,
                ambiguity: cancelled.ambiguity,
                has_doubtful_status: true,
                ..booked.clone()
            });
        }
    }
    statement.skipped.retain(|item| !moved_rows.contains(&item.row));
    Ok(())
}

/// Returns the index of the transfer at `index`, or of an open debit if `transaction` doubts that this booked credit
/// has stood.
pub fn open_changed_status(
    register: &mut Register,
    index: usize,
    transaction: &BankTransaction,
) -> Result<usize, ReportError> {
    let credit = &register.get_transfers()[index];
    let is_new_doubt = transaction.has_doubtful_status
        && credit.document.is_some()
        && credit.is_credit()
        && credit.trustline_id == register.account.id
        && credit.get_transaction().ambiguity.is_none();
    let Some(cause) = transaction.ambiguity.as_ref().filter(|_| is_new_doubt) else { return Ok(index) };
    let (row, credit_id, label) = (credit.rows[0].clone(), credit.id.clone(), credit.format_label());
    let transaction =
        BankTransaction { amount: -row.transaction.amount, charge: Amount::ZERO, is_reversal: true, ..row.transaction };
    let row = StatementRow { key: format!("status {}", row.key), transaction, ..row };
    let mut debit = Transfer { invoices: credit.invoices.clone(), ..Transfer::new(credit.trustline_id, row) };
    if !credit.is_foreign {
        // Other trustlines may have a share of the row.
        debit.amount = debit.amount.max(-credit.amount);
    }
    let is_paired = credit.reversal.is_some();
    if let Some(debit_index) = register.find_transfer(&debit.id)? {
        return Ok(if register.get_transfers()[debit_index].state == TransferState::Open {
            debit_index
        } else {
            index
        });
    }
    if is_paired || register.planner.store.has_known_id(&debit.id)? {
        return Ok(index);
    }
    debit.reversal = Some(Counterpart::Transfer(credit_id));
    debit.message = format!("{label} is booked, but in a later file {cause}, so it may have been returned");
    register.change_transfer(index).reversal = Some(Counterpart::Transfer(debit.id.clone()));
    let debit_index = register.add_transfer(debit);
    register.change_transfer(debit_index);
    register.verify_documents(debit_index)?;
    Ok(debit_index)
}
