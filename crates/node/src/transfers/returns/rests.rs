//! The rest of a debit that exceeds what it has returned. It is an open debit of its own, which is paired and decided
//! like any other.

use sinbrook_books::import::bank::BankTransaction;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, TrustlineId};

use super::amounts::is_charge;
use crate::transfers::record::{Counterpart, StatementRow, Transfer, TransferState};
use crate::transfers::register::Register;

const REST_KEY_PREFIX: &str = "rest ";

/// Returns the key of the row of the rest of `debit`. It follows from the first row, so a lost store gets the same one.
fn format_rest_key(debit: &Transfer) -> String {
    format!("{REST_KEY_PREFIX}{}", debit.id)
}

impl Transfer {
    pub(in crate::transfers) fn is_rest(&self) -> bool {
        self.rows[0].key.starts_with(REST_KEY_PREFIX)
    }
}

/// Lowers the debit at `index` to `returned_amount`, and opens its rest on `trustline_id` unless that is a charge.
/// Returns the index of the rest.
pub(super) fn split_debit(
    register: &mut Register,
    index: usize,
    returned_amount: Amount,
    trustline_id: TrustlineId,
) -> Result<Option<usize>, ReportError> {
    let debit = register.get_transfers()[index].clone();
    let (rest_amount, row) = (debit.amount.abs() - returned_amount, debit.rows[0].clone());
    if rest_amount <= Amount::ZERO || register.planner.firm.check_currency(row.transaction.currency.as_deref()).is_err()
    {
        return Ok(None);
    }
    if trustline_id == debit.trustline_id && is_charge(rest_amount, returned_amount) {
        let payments = register.list_unclaimed_payments(row.transaction.value_date)?;
        let counterparts = payments.into_iter().filter(|payment| payment.amount == rest_amount);
        if counterparts.map(|payment| Some(Counterpart::Payment(payment.number))).all(|other| other == debit.reversal) {
            return Ok(None);
        }
    }
    register.change_transfer(index).amount = -returned_amount;
    let key = format_rest_key(&debit);
    // A lost invoice reopens the debit, and leaves its rest as it is.
    if !register.planner.store.find_by_row(&key)?.is_empty() {
        return Ok(None);
    }
    let transaction = BankTransaction {
        amount: -rest_amount,
        charge: Amount::ZERO,
        is_reversal: true,
        bank_reference: None,
        other_references: Vec::new(),
        balance: None,
        ..row.transaction
    };
    let mut rest = Transfer::new(trustline_id, StatementRow { key, context: None, transaction, ..row });
    rest.message = format!(
        "it is the rest of {}, which has returned {returned_amount}; dismiss it if it is the bank's charge",
        debit.format_label()
    );
    if trustline_id == debit.trustline_id {
        (rest.invoices, rest.is_from_peer) = (debit.invoices, debit.is_from_peer);
    }
    let rest_index = register.add_transfer(rest);
    register.change_transfer(rest_index);
    Ok(Some(rest_index))
}

/// Notes that the invoice with `number` has restored the debt of the debit at `index`, which an old or a lost store does
/// not know. What exceeds that invoice stays open, and its index is returned.
pub fn link_return_invoice(register: &mut Register, index: usize, number: &str) -> Result<Option<usize>, ReportError> {
    register.change_transfer(index).set_document(number);
    let Some(invoice) = register.account.find_document(DocumentKind::Invoice, number)? else { return Ok(None) };
    let rest_index = split_debit(register, index, invoice.get_amount().unwrap_or_default(), register.account.id)?;
    rest_index.map(|index| register.verify_documents(index)).transpose()?;
    Ok(rest_index)
}

/// Returns the index of the open rest of the decided debit at `index`, or else `index`.
pub fn find_open_rest(register: &mut Register, index: usize) -> Result<usize, ReportError> {
    let mut last_index = index;
    while let debit = &register.get_transfers()[last_index]
        && debit.is_confirmed_return()
        && let id = Transfer::compute_id(debit.trustline_id, &format_rest_key(debit))
        && let Some(rest_index) = register.find_transfer(&id)?
    {
        last_index = rest_index;
    }
    Ok(if register.get_transfers()[last_index].state == TransferState::Open { last_index } else { index })
}
