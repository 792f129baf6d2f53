//! Reads bank statements, and finds the trustlines and invoices that their transactions name.

mod attribution;
mod balances;
mod batches;
mod camt;
mod csv;
mod direction;
#[cfg(test)]
mod evidence_tests;
#[cfg(test)]
mod party_tests;
mod payers;
#[cfg(test)]
mod period_tests;
mod periods;
mod running_balance;
#[cfg(test)]
mod spelling_tests;
mod statement;
mod status;
#[cfg(test)]
mod tests;
mod text;
mod unknown_columns;
mod written_amount;

pub use attribution::{KnownNumber, NumberIndex, NumberKind, list_aliases};
pub use payers::{Payer, PayerIndex};
pub use periods::{Gap, find_first_day, list_gaps};
pub use statement::{BankLayout, BankStatement, BankTransaction, is_iban};
pub use text::list_clear_number_keys;

use super::error::ImportError;
use super::format::{FormatOptions, decode_file, is_xml};
use super::invoices::pdf;

/// Reads a camt or CSV file.
pub fn parse_statement(bytes: &[u8], options: &FormatOptions) -> Result<BankStatement, ImportError> {
    if pdf::is_pdf(bytes) {
        return Err(ImportError::Pdf("and no bank statement in camt or CSV format"));
    }
    let text = decode_file(bytes, options)?;
    let mut statement =
        if is_xml(&text) { camt::parse_camt(&text, &options.own_name) } else { csv::parse_csv(text, options) }?;
    statement.mark_repeated_credits();
    Ok(statement)
}
