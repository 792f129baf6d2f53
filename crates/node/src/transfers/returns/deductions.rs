//! Returned credits that an import may have deducted. No payment records such a credit, but its return restores debt.
//!
//! The owner says that it was deducted by `dismiss`. That also closes a credit whose invoice was never posted, and whose
//! return restores nothing. So a dismissal counts only as the answer to that question, or with further evidence.

use sinbrook_books::import::bank::names_other_invoice;
use sinbrook_books::import::{DEDUCTION_NUMBER_PREFIX, Deduction};
use sinbrook_books::report::ReportError;

use crate::transfers::comparison::{MAX_BANK_DELAY_DAYS, Payment, Similarity, count_days};
use crate::transfers::deductions::RowSums;
use crate::transfers::invoices::add_named_invoices;
use crate::transfers::record::{Counterpart, Part, Transfer, TransferState};
use crate::transfers::register::Register;

/// The start of the advice in the message of a credit, and in that of a debit.
const CREDIT_ADVICE_PREFIX: &str = ", and it may be part of ";
const DEBIT_ADVICE_PREFIX: &str = "; `";

/// Finds the deductions that may include returned credits.
#[derive(Default)]
pub(super) struct DeductionFinder {
    /// Those of the whole trustline, once a credit that names no invoice has needed them.
    all_deductions: Option<Vec<Deduction>>,
}

impl DeductionFinder {
    /// Returns the deduction that may include `credit`, which `debit` returns. One of exactly its amount comes first.
    pub fn find_deduction(
        &mut self,
        register: &Register,
        credit: &Transfer,
        debit: &Transfer,
    ) -> Result<Option<Deduction>, ReportError> {
        if credit.document.is_some() || credit.is_foreign || credit.is_closed_as_returned() {
            return Ok(None);
        }
        let mut named = Vec::new();
        for number in &credit.invoices {
            named.extend(register.account.find_deduction(number)?);
        }
        let deductions = match &mut self.all_deductions {
            _ if !credit.invoices.is_empty() => &named,
            Some(deductions) => deductions,
            none => none.insert(register.account.list_all_deductions()?),
        };
        let is_exact = |deduction: &&Deduction| deduction.amount == Some(credit.get_open_amount());
        for deduction in deductions.iter().filter(is_exact).chain(deductions) {
            if may_include_credit(register, deduction, credit, debit)? {
                return Ok(Some(deduction.clone()));
            }
        }
        Ok(None)
    }
}

/// Returns whether `deduction` may include what nothing records of `credit`.
fn may_include_credit(
    register: &Register,
    deduction: &Deduction,
    credit: &Transfer,
    debit: &Transfer,
) -> Result<bool, ReportError> {
    let (amount, is_named, is_open) =
        (credit.get_open_amount(), !credit.invoices.is_empty(), credit.state == TransferState::Open);
    if count_days(deduction.date, credit.get_transaction().value_date) > MAX_BANK_DELAY_DAYS
        || names_unposted_invoice(credit, deduction)
    {
        return Ok(false);
    }
    let Some(deducted_amount) = deduction.amount else {
        let payment = Payment::from_transfer(credit, amount, std::slice::from_ref(&deduction.invoice.number));
        return Ok((is_named || is_open || credit.has_deduction_advice)
            && register.find_unknown_deduction(&payment)?.is_some());
    };
    // An open credit is compared with a known deduction as with a payment, and its dismissal then denies the duplicate.
    let has_evidence = !is_open && (is_named || deducted_amount == amount) && !may_include_return(deduction, debit);
    let is_denied = matches!(&credit.duplicate_of, Some(Counterpart::Payment(number)) if number.starts_with(DEDUCTION_NUMBER_PREFIX));
    if is_denied || !(credit.has_deduction_advice || has_evidence) || deducted_amount < amount {
        return Ok(false);
    }
    let (number, invoices) = (format_deduction_number(deduction), vec![deduction.invoice.number.clone()]);
    let payment = Payment { number, invoices, amount: deducted_amount, date: deduction.date, ..Payment::default() };
    Ok(register.find_unclaimed_amount(&payment.number)? >= Some(amount)
        && register.compare_with_deduction(credit, &payment, &RowSums::new())? != Similarity::Different)
}

/// Returns whether `credit` names an invoice besides its posted ones and that of `deduction`. Its return reopens that
/// invoice, which the next export posts.
fn names_unposted_invoice(credit: &Transfer, deduction: &Deduction) -> bool {
    let numbers = credit.invoices.iter().chain([&deduction.invoice.number]).map(String::as_str);
    credit.rows.iter().any(|row| names_other_invoice(&row.transaction.reference, numbers.clone()))
}

/// Returns the number of the payment that stands for `deduction`.
pub(super) fn format_deduction_number(deduction: &Deduction) -> String {
    format!("{DEDUCTION_NUMBER_PREFIX}{}", deduction.invoice.number)
}

/// Notes that `deduction`, whose amount is known, records the dismissed `credit`, so that it records no other.
pub(super) fn link_deduction(credit: &mut Transfer, deduction: &Deduction) {
    let counterpart = Counterpart::Payment(format_deduction_number(deduction));
    credit.parts.push(Part { counterpart, amount: credit.get_open_amount() });
}

/// Returns whether the export of `deduction` may include `debit`. Only the date of its import is known.
fn may_include_return(deduction: &Deduction, debit: &Transfer) -> bool {
    debit.get_transaction().value_date < deduction.date
}

pub(super) fn format_credit_advice(deduction: &Deduction, debit: &Transfer) -> String {
    let condition = if may_include_return(deduction, debit) { " and that export lacks its return" } else { "" };
    format!("{}; `dismiss` it if it is{condition}, and otherwise decide `returned`", deduction.format_label())
}

fn format_debit_advice(deduction: &Deduction, credit: &Transfer, debit: &Transfer) -> Option<String> {
    let (label, condition) =
        (deduction.format_label(), "the imported open amount of its invoice includes this return already");
    let advice = format!("returned` restores it as a part of {label}; `dismiss` it if that credit is no such part");
    match (credit.state == TransferState::Dismissed, may_include_return(deduction, debit)) {
        (true, true) => Some(format!("{advice}, or if {condition}")),
        (true, false) => Some(advice),
        (false, true) => Some(format!("dismiss` it if {condition}")),
        (false, false) => None,
    }
}

/// Returns the advice for a debit whose credit `deduction` may include, although nothing shows that.
fn format_unproven_advice(deduction: &Deduction) -> String {
    let remedy = match deduction.amount {
        None => "first import an export with totals",
        Some(_) => "and not of this return, issue an invoice for it",
    };
    format!(
        "returned` does not restore what was dismissed of that credit, so if an invoice was posted net of that, {remedy}"
    )
}

/// Says in the messages of each open debit and of its credit what a deduction means for their decisions. An import may
/// have followed their rows.
pub fn update_deduction_advice(register: &mut Register) -> Result<(), ReportError> {
    let mut finder = DeductionFinder::default();
    for debit_index in register.list_open_indexes() {
        let debit = register.get_transfers()[debit_index].clone();
        let (Some(Counterpart::Transfer(id)), false, None) = (&debit.reversal, debit.is_credit(), &debit.duplicate_of)
        else {
            continue;
        };
        let Some(credit_index) = register.find_transfer(id)? else { continue };
        if register.get_transfers()[credit_index].state == TransferState::Open {
            add_named_invoices(register, &[credit_index])?;
        }
        let credit = register.get_transfers()[credit_index].clone();
        let deduction = finder.find_deduction(register, &credit, &debit)?;
        let advice = match &deduction {
            Some(deduction) => format_debit_advice(deduction, &credit, &debit),
            None if credit.state == TransferState::Dismissed => {
                let advised = Transfer { has_deduction_advice: true, ..credit.clone() };
                let deduction = finder.find_deduction(register, &advised, &debit)?;
                deduction.as_ref().map(format_unproven_advice)
            }
            None => None,
        };
        replace_advice(register, debit_index, DEBIT_ADVICE_PREFIX, advice);
        if credit.state == TransferState::Open && !credit.may_be_recorded() {
            if deduction.is_some() != credit.has_deduction_advice {
                register.change_transfer(credit_index).has_deduction_advice = deduction.is_some();
            }
            let advice = deduction.map(|deduction| format_credit_advice(&deduction, &debit));
            replace_advice(register, credit_index, CREDIT_ADVICE_PREFIX, advice);
        }
    }
    Ok(())
}

/// Replaces what follows `prefix` in the message of the transfer at `index`.
fn replace_advice(register: &mut Register, index: usize, prefix: &str, advice: Option<String>) {
    let old_message = &register.get_transfers()[index].message;
    let cause = old_message.split(prefix).next().unwrap_or_default();
    let message = advice.map_or_else(|| cause.to_owned(), |advice| format!("{cause}{prefix}{advice}"));
    if message != *old_message {
        register.change_transfer(index).message = message;
    }
}
