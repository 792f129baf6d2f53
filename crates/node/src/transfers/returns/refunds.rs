//! A refund that no single recent credit explains: that of an old payment, of several, or of a credit note.

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::bank::{Attribution, BankTransaction};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentBody};

use super::decision::{check_shared_refund, dismiss_other_listings, plan_return_invoice};
use super::{get_max_delay, is_refund_of};
use crate::calendar::to_protocol_date;
use crate::transfers::payments::INVOICE_REMEDY;
use crate::transfers::record::{Transfer, TransferState};
use crate::transfers::register::Register;
use crate::transfers::typed::PaymentError;

pub const UNPAIRED_REFUND_MESSAGE: &str = "it may refund a payment or a credit note; decide `returned` if that has lowered \
                                           the debt, and otherwise `dismiss`";

impl Transfer {
    /// Returns whether it is an open refund that is paired with nothing, so that `returned` restores all of it.
    pub fn is_unpaired_refund(&self) -> bool {
        self.is_unpaired()
            && !self.is_credit()
            && self.get_transaction().is_refund()
            && !self.rows.iter().any(|row| row.transaction.is_reversal)
    }
}

/// Returns whether `debit` is a refund, and its party has had credit on the trustline of `attribution`.
pub fn may_refund_credit(
    register: &Register,
    debit: &BankTransaction,
    attribution: &Attribution,
) -> Result<bool, ReportError> {
    if !debit.is_refund() {
        return Ok(false);
    }
    let (store, id, date) = (register.planner.store, register.account.id, debit.booking_date.max(debit.value_date));
    let mut credits = register.get_transfers().iter().filter(|credit| credit.is_credit());
    if attribution.is_from_peer {
        // A recent payment of the invoices that it names would have lowered them.
        let sums = register.sum_invoices(&attribution.invoices)?;
        let is_unpaid = !attribution.invoices.is_empty() && sums.open_amount == sums.total;
        let end_date = if is_unpaid { date.saturating_sub(get_max_delay()) } else { date.saturating_add(1.day()) };
        return Ok(credits.any(|credit| credit.get_transaction().value_date < end_date)
            || store.has_receipt_before(id, end_date)?
            || register.account.has_credit_note()?);
    }
    let is_refunded = |credit: &Transfer| is_refund_of(debit, credit.get_transaction());
    Ok(credits.any(is_refunded)
        || store
            .list_period(id, Date::MIN..=date, date)?
            .iter()
            .filter(|credit| is_other_payers_credit(credit))
            .any(is_refunded))
}

/// Returns whether `transfer` is a credit that another party than the peer has paid, and that is not wholly dismissed.
pub(super) fn is_other_payers_credit(transfer: &Transfer) -> bool {
    transfer.is_credit()
        && !transfer.is_from_peer
        && (transfer.state != TransferState::Dismissed || transfer.list_payments().next().is_some())
}

/// Plans the invoice that restores the debt of the unpaired refund at `index`.
pub fn resolve_refund(register: &mut Register, index: usize) -> Result<(), PaymentError> {
    if register.is_restored {
        return Err(PaymentError::CatchingUp);
    }
    let debit = register.get_transfers()[index].clone();
    let (transaction, number, amount) = (debit.get_transaction(), debit.format_number(), debit.amount.abs());
    if let Err(error) = register.planner.firm.check_currency(transaction.currency.as_deref()) {
        return Err(PaymentError::Invalid(format!(
            "{}; post an invoice for the refund, and dismiss it",
            error.message
        )));
    }
    check_shared_refund(register, &debit, &[])?;
    register.check_peer_payments(&debit, INVOICE_REMEDY)?;
    register.account.plan_refund_restoration(&number, transaction, amount, &mut register.planner.submissions)?;
    let body =
        DocumentBody::Invoice { amount, issue_date: Some(to_protocol_date(transaction.value_date)), due_date: None };
    plan_return_invoice(register, index, Document { number, body })?;
    dismiss_other_listings(register, &debit, &[])
}
