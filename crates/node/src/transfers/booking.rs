//! Books a credit whose payer, text and amount prove what it pays. An amount alone is never a match.

use sinbrook_books::import::bank::Attribution;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::MAX_NAMED_INVOICES;

use super::comparison::{InvoiceSums, Payment, is_within_percent, share_invoice};
use super::holds::build_deduction_hold;
use super::questions::find_erasure;
use super::record::Transfer;
use super::register::Register;

/// A remainder of up to this share of an invoice may be a bank's charge or a cash discount, which nobody owes.
const MAX_DEDUCTION_PERCENT: i64 = 5;

/// The index of the submission of a payment, and what the owner should know about it.
pub(super) type Booking = (usize, Option<String>);

/// Plans the payment of the transfer at `index`, or notes in the transfer why it has none.
pub(super) fn book_credit(
    register: &mut Register,
    index: usize,
    attribution: &Attribution,
) -> Result<Option<Booking>, ReportError> {
    let transfer = &register.get_transfers()[index];
    let payment = match build_payment(register, transfer, attribution)? {
        Ok(payment) => payment,
        Err(cause) => {
            register.change_transfer(index).message = cause;
            return Ok(None);
        }
    };
    let deduction_doubt = register.find_unknown_deduction(&payment)?;
    let deduction_doubt = deduction_doubt.map(|cause| format!("{cause}; dismiss it if it is, and otherwise record it"));
    let is_refund = transfer.get_transaction().is_refund_at_sender();
    let refund_doubt = if is_refund { register.find_peer_return(&payment, true)? } else { None };
    if let Some(cause) = refund_doubt.or(deduction_doubt).or(find_erasure(register, &payment)?) {
        register.change_transfer(index).message = cause;
        return Ok(None);
    }
    let charge = payment.amount - transfer.get_transaction().amount;
    let mut message =
        (charge > Amount::ZERO).then(|| format!("the payer sent {}, of which banks kept {charge}", payment.amount));
    let open_amount = register.sum_invoices(&payment.invoices)?.open_amount;
    let remainder = open_amount - payment.amount;
    let may_be_deduction = payment.announcement.is_none()
        && remainder > Amount::ZERO
        && is_within_percent(open_amount, payment.amount, MAX_DEDUCTION_PERCENT);
    let deduction = may_be_deduction.then(|| (payment.invoices[0].clone(), remainder));
    let submission_index = register.plan_document(register.build_document(payment), &[index])?;
    if let Err(rejection) = &register.planner.submissions[submission_index].document {
        register.change_transfer(index).message = format!("its payment was refused: {rejection}");
        return Ok(Some((submission_index, message)));
    }
    register.change_transfer(index).deduction = deduction;
    if let Some(hold) = build_deduction_hold(&register.account, &register.get_transfers()[index]) {
        message = Some(format!(
            "the remaining {remainder} may be a charge or a discount, and is held as {:?} until it is paid, credited or released",
            hold.number
        ));
        register.plan_document(hold, &[])?;
    }
    Ok(Some((submission_index, message)))
}

/// Returns the payment that records `transfer`, or why the statement does not prove one.
fn build_payment(
    register: &Register,
    transfer: &Transfer,
    attribution: &Attribution,
) -> Result<Result<Payment, String>, ReportError> {
    let transaction = transfer.get_transaction();
    let create_payment = |amount, invoices: &[String], announcement| Payment {
        announcement,
        ..Payment::from_transfer(transfer, amount, invoices)
    };
    if !transfer.parts.is_empty() {
        return Ok(Err(format!("{} of it is not recorded yet", transfer.get_open_amount())));
    }
    if let Some(cause) = register.find_lost_move(transfer) {
        return Ok(Err(cause.into()));
    }
    if let Some(cause) = &transaction.ambiguity {
        return Ok(Err(cause.clone()));
    }
    if register.account.has_notice_number(transaction) {
        return Ok(Err(
            "it has the number of a set-off notice, so it may be no bank transfer but this node's export".into()
        ));
    }
    if !transfer.is_from_peer {
        let (peer, payer) = (register.account.get_peer_name(), &transaction.counterparty);
        return Ok(Err(format!(
            "it may pay the debt of {peer:?}, but its payer is {payer:?}, or it also concerns another firm"
        )));
    }
    if let Some(announcement) = register.announcements.find_named(transfer) {
        let (number, amount) = (&announcement.number, announcement.find_equal_amount(transfer));
        // Unless the payer has chosen them, the announced invoices are only the oldest ones.
        let invoices = if announcement.names_invoices { &announcement.invoices } else { &transfer.invoices };
        if share_invoice(&transfer.invoices, invoices) == Some(false) {
            return Ok(Err(format!("it refers to announcement {number:?}, but names other invoices than that")));
        }
        return Ok((amount.map(|amount| create_payment(amount, invoices, Some(number.clone()))))
            .ok_or_else(|| format!("it refers to announcement {number:?}, which is for {}", announcement.amount)));
    }
    if transfer.invoices.is_empty() {
        return Ok(Err(
            "its text names no announcement and no invoice of this payer that the trustline has; import a \
                       missing invoice first, and dismiss this credit if the import skips that invoice as paid"
                .into(),
        ));
    }
    if transfer.invoices.len() > MAX_NAMED_INVOICES {
        return Ok(Err(format!("it names more than {MAX_NAMED_INVOICES} invoices")));
    }
    for (invoices, is_certain) in [(transfer.invoices.as_slice(), false), (&attribution.certain_invoices, true)] {
        let InvoiceSums { open_amount, total } = register.sum_invoices(invoices)?;
        let is_instalment = is_certain && invoices.len() == 1 && transaction.charge == Amount::ZERO;
        let is_proven = |amount: &Amount| {
            *amount == open_amount
                || (*amount == total && open_amount > Amount::ZERO && !attribution.may_pay_unknown_invoice)
                || (is_instalment && *amount < open_amount)
        };
        if let Some(amount) = [transaction.amount, transfer.amount].into_iter().find(is_proven) {
            return Ok(Ok(create_payment(amount, invoices, None)));
        }
    }
    let open_amount = register.sum_invoices(&transfer.invoices)?.open_amount;
    let charge = (transaction.charge > Amount::ZERO).then(|| format!(", and has a charge of {}", transaction.charge));
    Ok(Err(format!(
        "it names the invoices {:?}, of which {open_amount} is open{}",
        transfer.invoices,
        charge.unwrap_or_default()
    )))
}
