//! Reads the amount of a row of a CSV statement, with the direction that the row itself states.

use sinbrook_protocol::Amount;

use crate::import::cells::CellReader;
use crate::import::field::Field;
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, Row, TableError};

/// Inside a type, a shorter word may be an abbreviation, as in `S/O`.
const MIN_DIRECTION_WORD_LENGTH: usize = 4;

/// Where a row states its direction.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LabelSource {
    /// In the column of signs, or beside the amount.
    Sign,
    /// In a whole cell of another column.
    Cell,
    /// In a word of its type.
    Word,
}

/// An amount as the file spells it, and the direction that its row states.
pub(super) struct WrittenAmount<'r> {
    pub field: Field,
    pub amount: Amount,
    /// The text, whether it means a credit, and its source.
    pub label: Option<(&'r str, bool, LabelSource)>,
}

impl WrittenAmount<'_> {
    pub(super) fn get_signed_amount(&self) -> Amount {
        if matches!(self.label, Some((_, false, LabelSource::Sign))) { -self.amount.abs() } else { self.amount }
    }
}

pub(super) fn parse_is_credit(text: &str) -> Option<bool> {
    let is_credit = text == "+" || VOCABULARY.words.credit.contains(text);
    (is_credit || text == "-" || VOCABULARY.words.debit.contains(text)).then_some(is_credit)
}

/// Outside the column of signs, a single character may be any code.
pub(super) fn parse_word(text: &str) -> Option<bool> {
    Some(text).filter(|text| text.len() > 1).and_then(parse_is_credit)
}

/// Returns whether a `kind` such as `Outgoing transfer` or `Money in` is a credit.
fn parse_type(kind: &str) -> Option<bool> {
    let words: Vec<_> = kind.split(|character: char| !character.is_alphanumeric()).collect();
    let is_direction_word =
        |word: &&&str| word.len() >= MIN_DIRECTION_WORD_LENGTH || (kind.contains(' ') && words.last() == Some(*word));
    let mut directions = words.iter().filter(is_direction_word).filter_map(|word| parse_word(word));
    let is_credit = directions.next().filter(|_| !VOCABULARY.words.neutral_types.has_phrase_of(kind))?;
    directions.all(|other| other == is_credit).then_some(is_credit)
}

/// Returns the amount by its sign or its sign column, which is positive if the account received it.
pub(super) fn read_signed_amount(cells: &CellReader, row: &Row) -> Result<Amount, TableError> {
    Ok(read_written_amount(cells, row, None)?.get_signed_amount())
}

pub(super) fn read_written_amount<'r>(
    cells: &CellReader,
    row: &'r Row,
    indicator_column: Option<Column>,
) -> Result<WrittenAmount<'r>, TableError> {
    let debit = cells.read_amount(row, Field::Debit)?.filter(|debit| *debit != Amount::ZERO);
    let (field, amount, sign) = match (cells.read_amount(row, Field::Credit)?, debit) {
        (credit, Some(debit)) => (Field::Debit, credit.unwrap_or_default() - debit.abs(), None),
        (Some(credit), None) => (Field::Credit, credit, None),
        (None, None) => match cells.find_text(row, Field::Amount) {
            None => (Field::Amount, Amount::ZERO, None),
            Some(text) => match text.split_at(text.trim_end_matches(char::is_alphabetic).len()) {
                (number, suffix) if parse_is_credit(suffix).is_some() => {
                    (Field::Amount, cells.parse_amount(row, Field::Amount, number)?, Some(suffix))
                }
                _ => {
                    let sign = cells.list_columns(Field::Sign).next().map(|column| row.get_text(column));
                    (Field::Amount, cells.read_amount(row, Field::Amount)?.unwrap_or_default(), sign)
                }
            },
        },
    };
    let label = if let Some(sign) = sign {
        let create_error = || cells.create_error(row, Field::Sign, format_args!("{sign:?} is not debit or credit"));
        Some((sign, parse_is_credit(sign).ok_or_else(create_error)?, LabelSource::Sign))
    } else {
        let kind = cells.find_text(row, Field::Kind);
        let mut texts = indicator_column.map(|column| row.get_text(column)).into_iter().chain(kind);
        (texts.find_map(|text| Some((text, parse_word(text)?, LabelSource::Cell))))
            .or_else(|| Some((kind?, parse_type(kind?)?, LabelSource::Word)))
    };
    Ok(WrittenAmount { field, amount, label })
}
