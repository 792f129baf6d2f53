//! The ranges of the fields of documents.

use crate::{Amount, Date, Rejection};

const MAX_TEXT_BYTES: usize = 200;

pub(crate) fn validate_text(field: &str, text: &str) -> Result<(), Rejection> {
    if text.trim().is_empty() || text.len() > MAX_TEXT_BYTES || text.chars().any(char::is_control) {
        let message =
            format!("{field} must have 1 to {MAX_TEXT_BYTES} bytes, not be blank and have no control characters");
        return Err(Rejection::Invalid(message));
    }
    Ok(())
}

pub(crate) fn validate_date(field: &str, date: Option<Date>) -> Result<(), Rejection> {
    match date {
        Some(date) if !date.is_in_range() => {
            Err(Rejection::Invalid(format!("{field} is not in the years 1900 to 2999")))
        }
        _ => Ok(()),
    }
}

pub(crate) fn validate_amount(amount: Amount) -> Result<(), Rejection> {
    if amount.is_positive_in_range() {
        return Ok(());
    }
    Err(Rejection::Invalid(format!("amount {amount} is not in 0.01 to {}", Amount::MAX)))
}

/// Checks an amount that may be zero.
pub(crate) fn validate_sum(field: &str, amount: Amount) -> Result<(), Rejection> {
    if (Amount::ZERO..=Amount::MAX).contains(&amount) {
        return Ok(());
    }
    Err(Rejection::Invalid(format!("{field} {amount} is not in 0 to {}", Amount::MAX)))
}
