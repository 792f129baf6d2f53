//! How the amount of a debit relates to those of the credits and payments that it may return.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use jiff::civil::Date;
use sinbrook_books::import::bank::BankTransaction;
use sinbrook_protocol::Amount;

use crate::transfers::comparison::is_similar_amount;
use crate::transfers::record::{Counterpart, Transfer, TransferState};

/// The largest charge of a return that only its amount connects with a credit.
pub(super) const MAX_UNNAMED_CHARGE_PERCENT: i64 = 2;
/// The bounds of the largest charge that needs no decision. Between them it is a tenth of the amount.
const CHARGE_LIMITS: (Amount, Amount) = (Amount(500), Amount(5000));
/// The most payments that a run has, unless it has all of their day.
const MAX_RUN_LENGTH: usize = 10;
/// The message of a transfer that the decision `returned` has closed without a document.
pub(super) const RETURNED_MESSAGE: &str = "the payment was returned";

/// Returns whether `excess` over `amount` is small enough to be a bank's charge.
pub(super) fn is_charge(excess: Amount, amount: Amount) -> bool {
    excess <= Amount(amount.0 / 10).clamp(CHARGE_LIMITS.0, CHARGE_LIMITS.1)
}

/// Returns the amounts of the credits that `debit` may return, judged by its amount alone.
pub(super) fn get_returned_amounts(debit: &BankTransaction) -> RangeInclusive<Amount> {
    let amount = debit.amount.abs();
    amount - Amount(amount.0 * MAX_UNNAMED_CHARGE_PERCENT / 100)..=amount
}

/// Returns whether `debited_amount` may return about all of `amount`, alone or with other money.
pub(super) fn has_returned_amount(debited_amount: Amount, amount: Amount) -> bool {
    is_similar_amount(debited_amount, amount) || (amount..=amount + amount).contains(&debited_amount)
}

/// Returns whether `debited_amount` leaves enough of `amount` for another return.
pub(super) fn is_partial_return(debited_amount: Amount, amount: Amount) -> bool {
    debited_amount < amount && !is_similar_amount(debited_amount, amount)
}

/// Returns the runs of two or more consecutive `payments` of one day, as which one transfer may have been typed.
/// `payments` must be sorted by `get_date`.
pub(super) fn list_runs<T>(payments: &[T], get_date: impl Fn(&T) -> Option<Date>) -> Vec<&[T]> {
    let mut runs = Vec::new();
    for day in payments.chunk_by(|first, second| get_date(first) == get_date(second)) {
        runs.extend((2..=MAX_RUN_LENGTH).flat_map(|length| day.windows(length)));
        runs.extend((day.len() > MAX_RUN_LENGTH).then_some(day));
    }
    runs
}

impl Transfer {
    /// Returns whether it is a debit for which the owner has decided `returned`.
    pub(in crate::transfers) fn is_confirmed_return(&self) -> bool {
        !self.rows.is_empty() && !self.is_credit() && (self.document.is_some() || self.is_closed_as_returned())
    }

    pub(super) fn is_closed_as_returned(&self) -> bool {
        self.state == TransferState::Dismissed && self.message == RETURNED_MESSAGE
    }
}

/// What the confirmed returns have taken of each credit and payment.
pub(super) struct ReturnedAmounts(HashMap<Counterpart, Amount>);

impl ReturnedAmounts {
    pub fn collect(transfers: &[Transfer]) -> Self {
        let mut amounts = HashMap::<_, Amount>::new();
        for debit in transfers.iter().filter(|debit| debit.is_confirmed_return()) {
            if let Some(counterpart) = &debit.reversal {
                let sum = amounts.entry(counterpart.clone()).or_default();
                *sum = Amount::sum_capped([*sum, debit.amount.abs()]);
            }
        }
        Self(amounts)
    }

    /// Returns what they leave of the `amount` of `counterpart`.
    pub fn get_returnable_amount(&self, counterpart: &Counterpart, amount: Amount) -> Amount {
        (amount - self.0.get(counterpart).copied().unwrap_or_default()).max(Amount::ZERO)
    }
}
