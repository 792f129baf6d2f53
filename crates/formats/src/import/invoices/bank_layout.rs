//! Tells a bank statement from a file of invoices whose numbers are in a column such as `Reference`.

use crate::import::cells::CellReader;
use crate::import::columns::{ColumnMapping, split_header};
use crate::import::error::ImportError;
use crate::import::field::Field;
use crate::import::vocabulary::{RowType, VOCABULARY};

/// Fails if a bank could have written each column, and neither their names nor the numbers show that these are invoices.
pub(super) fn check_no_bank_statement(cells: &CellReader, mapping: &ColumnMapping) -> Result<(), ImportError> {
    let (name, words) = (cells.get_name(Field::Number), &VOCABULARY.words);
    let is_bank_column = |name: &str| VOCABULARY.bank_columns.values().any(|list| list.contains(split_header(name).0));
    let has_bank_header = mapping.list_fields(name).contains(&Field::Note)
        && cells.has_field(Field::IssueDate)
        && cells.columns.iter().all(|(_, column)| is_bank_column(column.name));
    if !has_bank_header || mapping.is_given(Field::Number) {
        return Ok(());
    }
    let is_remittance_text = |text: &str| {
        !text.contains(char::is_numeric)
            || (text.contains(' ')
                && text.split(' ').any(|word| word.len() > 3 && word.chars().all(char::is_alphabetic)))
    };
    let (mut has_text, mut has_document_type) = (false, false);
    for row in cells.read_transaction_rows() {
        has_text |= cells.find_text(&row, Field::Number).is_some_and(is_remittance_text);
        let row_type = cells.find_text(&row, Field::Kind).and_then(|name| VOCABULARY.find_type(name));
        has_document_type |= row_type == Some(RowType::Invoice);
    }
    if has_document_type || !(has_text || words.neutral_parties.contains(cells.get_name(Field::Counterparty))) {
        return Ok(());
    }
    Err(ImportError::Option(format!(
        "the file may be a bank statement, because its only numbers are in column {name:?}; \
         import it as a bank statement, or set the option columns to \"number={name}\" if its rows are invoices"
    )))
}
