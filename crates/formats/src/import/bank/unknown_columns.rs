//! Accounts for the columns of a CSV statement that the vocabulary lacks, by the words of their names and by their values.

use super::statement::is_iban;
use crate::import::cells::CellReader;
use crate::import::columns::ColumnMapping;
use crate::import::dates::is_date;
use crate::import::field::Field::{self, *};
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, is_currency, parse_decimal};

/// A number with fewer digits may be an amount or a code.
const MIN_IDENTIFIER_DIGITS: usize = 7;
/// Each of them is looked at for every row.
pub(super) const MAX_DESCRIPTIVE_COLUMN_COUNT: usize = 100;
/// The number of rows that show what a column has.
const SAMPLE_ROW_COUNT: usize = 5;

/// Returns whether the name of `column` contains a known name of one of `fields`.
pub(super) fn mentions_field(column: &Column, fields: &[Field]) -> bool {
    fields.iter().any(|field| VOCABULARY.bank_columns[field].has_phrase_of(column.name))
}

/// Gives a file without a known column of dates or currencies the first one that has such values.
pub(super) fn assign_by_values(cells: &mut CellReader, mapping: &ColumnMapping) {
    let rows: Vec<_> = cells.table.read_rows().map_while(Result::ok).take(SAMPLE_ROW_COUNT).collect();
    for fields in [&[BookingDate, ValueDate][..], &[Currency]] {
        let is_match = |column: &Column| {
            let mut texts = rows.iter().map(|row| row.get_text(*column)).filter(|text| !text.is_empty()).peekable();
            match fields[0] {
                Currency => mentions_field(column, fields) && texts.peek().is_some() && texts.all(is_currency),
                _ => texts.any(is_date) && !VOCABULARY.words.return_columns.has_phrase_of(column.name),
            }
        };
        let is_missing = !fields.iter().any(|field| cells.has_field(*field) || mapping.is_given(*field));
        let column = cells.list_unassigned_columns().filter(|_| is_missing).find(is_match);
        if let Some(column) = column {
            cells.columns.push((fields[0], column));
            cells.infer_spelling(mapping.options);
        }
    }
}

/// Ignores each unknown column that can be no direction, status, amount or return: it describes a party, or has only
/// identifiers and repeats. Its text is still searched for invoices.
pub(super) fn ignore_descriptive_columns(cells: &mut CellReader, mapping: &ColumnMapping, is_signed: bool) {
    let words = &VOCABULARY.words;
    let candidates = cells.list_unassigned_columns().filter(|Column { name, .. }| {
        !mapping.list_fields(name).contains(&Counterparty) && !words.return_columns.has_phrase_of(name)
    });
    let is_detail = |column: &Column| {
        words.bank_details.has_phrase_of(column.name)
            || (mentions_field(column, &[Counterparty, Account, OtherAccount, Reference, Balance, Ignore])
                && !mentions_field(column, &[Sign, Status, Kind, Amount, Credit, Debit, Charge, Currency, Payee]))
    };
    let mut columns: Vec<_> =
        candidates.take(MAX_DESCRIPTIVE_COLUMN_COUNT).map(|column| (column, is_detail(&column))).collect();
    // Without signs, a second amount or a pair of accounts may give the direction.
    let repeated_fields = &[Currency, Reference, Amount][..2 + usize::from(is_signed)];
    for row in cells.read_transaction_rows().take(if columns.is_empty() { 0 } else { usize::MAX }) {
        let has_account_pair =
            !is_signed && columns.iter().filter(|(column, _)| is_iban(row.get_text(*column))).count() > 1;
        columns.retain(|&(column, is_detail)| match row.get_text(column) {
            text if is_iban(text) => !has_account_pair,
            text if words.pending.contains(text) || words.return_columns.contains(text) => false,
            text if is_detail || text.is_empty() || is_identifier(text) => true,
            text => cells.list_texts(&row, repeated_fields).any(|known| known == text),
        });
    }
    cells.columns.extend(columns.into_iter().map(|(column, _)| (Ignore, column)));
}

/// Returns whether `text` has many digits and is no amount, as a date, an IBAN or a serial number is.
fn is_identifier(text: &str) -> bool {
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    digit_count >= MIN_IDENTIFIER_DIGITS && (digit_count == text.len() || parse_decimal(text, None).is_err())
}
