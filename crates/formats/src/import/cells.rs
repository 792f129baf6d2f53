//! Reads the cells of a CSV file by field, in the spelling of dates and amounts that the file proves.

use std::cell::OnceCell;
use std::fmt::Display;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::currency::get_decimal_count;

use super::columns::{ColumnMapping, split_header, split_sign_suffix};
use super::dates::{DateOrder, is_date, parse_date};
use super::error::ImportError;
use super::field::Field;
use super::format::FormatOptions;
use super::item::FileSide;
use super::vocabulary::VOCABULARY;
use crate::table::{
    Column, DecimalError, DecimalSeparator, Row, Table, TableError, denotes_currency, find_currency, has_two_decimals,
    is_blank, is_currency, parse_decimal,
};

/// How to read the cells of one file.
pub(super) struct CellReader<'a> {
    pub table: &'a Table<'a>,
    pub columns: Vec<(Field, Column<'a>)>,
    /// The columns whose values do not fit their names.
    pub implausible_columns: Vec<Column<'a>>,
    pub date_order: Option<DateOrder>,
    /// The side of a file of invoices, which gives the suffixes `Dr` and `Cr` their signs.
    pub side: Option<FileSide>,
    decimal_separator: Option<DecimalSeparator>,
    /// Whether the option or a cell proves that amounts have three decimal places. It is set on first use.
    has_three_decimals: OnceCell<bool>,
    /// The columns whose names have a currency, each with that.
    header_currencies: Vec<(&'a str, &'a str)>,
    /// The currency of a row that names none.
    default_currency: Option<&'a str>,
}

fn is_money(field: Field) -> bool {
    field.is_amount() && !matches!(field, Field::Quantity | Field::Price)
}

/// Returns whether `text`, which is read as `amount`, is a thousand times as much with the other decimal separator.
fn is_fraction_ambiguous(text: &str, amount: Amount) -> bool {
    let is_larger = |separator| parse_decimal(text, Some(separator)).is_ok_and(|other| other.abs() > amount.abs());
    text.contains(['.', ',']) && [DecimalSeparator::Point, DecimalSeparator::Comma].into_iter().any(is_larger)
}

impl<'a> CellReader<'a> {
    pub fn new(table: &'a Table, mapping: &ColumnMapping<'a>) -> Result<Self, TableError> {
        let (columns, options) = (mapping.assign_columns(table)?, mapping.options);
        let default_currency = options.default_currency.as_deref();
        let mut reader = Self {
            table,
            columns,
            implausible_columns: Vec::new(),
            date_order: None,
            side: mapping.is_for_invoices().then_some(FileSide::Receivables),
            decimal_separator: None,
            has_three_decimals: OnceCell::new(),
            header_currencies: table
                .get_header()
                .get_cells()
                .filter_map(|name| Some((name, split_header(name).1?)))
                .collect(),
            default_currency,
        };
        reader.infer_spelling(options);
        Ok(reader)
    }

    /// Sets the date order and the decimal separator, by `options` or else by the cells.
    pub fn infer_spelling(&mut self, options: &FormatOptions) {
        self.date_order = (options.date_order)
            .or_else(|| self.find_evidence(Field::is_date, DateOrder::infer))
            .or_else(|| self.has_german_bank_dates().then_some(DateOrder::DayFirst));
        self.has_three_decimals = options.decimal_separator.map_or_else(OnceCell::new, |_| true.into());
        let infer_separator = |text: &str| DecimalSeparator::infer(split_sign_suffix(text).0);
        self.decimal_separator =
            options.decimal_separator.or_else(|| self.find_evidence(Field::is_amount, infer_separator));
    }

    /// Returns whether a German bank's column has a date with dots, which is `28.12.26` or `28.12.2026` in any case.
    fn has_german_bank_dates(&self) -> bool {
        let is_german = |column: &Column| VOCABULARY.words.german_bank_dates.contains(column.name);
        let columns: Vec<_> = self.columns.iter().map(|(_, column)| *column).filter(is_german).collect();
        let has_dots = |row: Row| columns.iter().any(|column| row.get_text(*column).matches('.').count() == 2);
        !columns.is_empty() && self.read_transaction_rows().any(has_dots)
    }

    /// Returns what the first conclusive cell proves. A later cell that contradicts it fails to parse.
    fn find_evidence<T>(&self, is_relevant: fn(Field) -> bool, infer: fn(&str) -> Option<T>) -> Option<T> {
        let columns: Vec<_> = self.columns.iter().filter(|(field, _)| is_relevant(*field)).collect();
        self.read_transaction_rows().find_map(|row| columns.iter().find_map(|(_, column)| infer(row.get_text(*column))))
    }

    /// Returns whether `row` has a number or a date. A total or a footer may be spelled by other rules.
    pub fn is_transaction(&self, row: &Row) -> bool {
        let has_date = |(field, column): &(Field, Column)| field.is_date() && is_date(row.get_text(*column));
        if self.has_field(Field::Number) {
            self.find_text(row, Field::Number).is_some()
        } else {
            self.columns.iter().any(has_date)
        }
    }

    pub fn read_transaction_rows(&self) -> impl Iterator<Item = Row> {
        self.table.read_rows().map_while(Result::ok).filter(|row| self.is_transaction(row))
    }

    /// Fails if `row` ends the file without a line break, and lacks cells or decimals that all rows above it have.
    pub fn check_row_is_whole(&self, row: &Row) -> Result<(), TableError> {
        if !row.is_unterminated {
            return Ok(());
        }
        let (header, cell_count) = (self.table.get_header(), row.get_cells().count());
        let list_rows_above = || self.read_transaction_rows().filter(|other| other.number < row.number).peekable();
        let lacks_cells = header.get_cells().skip(cell_count).any(|name| !name.is_empty())
            && list_rows_above().all(|other| other.get_cells().count() > cell_count);
        let lacks_decimals = header.list_columns().nth(cell_count - 1).is_some_and(|column| {
            let mut rows = list_rows_above();
            self.find_field(column).is_some_and(Field::is_amount)
                && !has_two_decimals(row.get_text(column))
                && rows.peek().is_some()
                && rows.all(|other| has_two_decimals(other.get_text(column)))
        });
        if !(lacks_cells || lacks_decimals) {
            return Ok(());
        }
        Err(row.create_error(format_args!(
            "the file may be cut off, because it ends without a line break and this row lacks {}; \
             export it again, or add the line break if the row is complete",
            if lacks_cells { "cells" } else { "the decimals of the other rows" }
        )))
    }

    /// Takes its field from `column`, which then needs confirmation.
    pub fn unassign_column(&mut self, column: Column<'a>) {
        self.columns.retain(|(_, used)| *used != column);
        self.implausible_columns.push(column);
    }

    /// Fails unless each of `requirements`, a field's name and whether the file has it, is met.
    pub fn require_fields(&self, requirements: &[(&str, bool)]) -> Result<(), ImportError> {
        let missing: Vec<_> = requirements.iter().filter(|(_, is_met)| !is_met).map(|(name, _)| *name).collect();
        if missing.is_empty() {
            return Ok(());
        }
        let header = self.table.get_header().get_cells().take(50).map(Into::into).collect();
        Err(ImportError::MissingFields { fields: missing.into_iter().map(Into::into).collect(), header })
    }

    pub fn list_columns(&self, field: Field) -> impl Iterator<Item = Column<'a>> {
        self.columns.iter().filter(move |(other, _)| *other == field).map(|(_, column)| *column)
    }

    /// Returns the columns that no field has.
    pub fn list_unassigned_columns(&self) -> impl Iterator<Item = Column<'a>> {
        self.table.get_header().list_columns().filter(|column| self.find_field(*column).is_none())
    }

    pub fn find_field(&self, column: Column) -> Option<Field> {
        self.columns.iter().rfind(|(_, used)| *used == column).map(|(field, _)| *field)
    }

    /// Returns the column that is read in place of another one with a name of `field`.
    pub fn find_original(&self, field: Field) -> Option<Column<'a>> {
        let related_field = match field {
            Field::Balance => Field::OpenAmount,
            Field::Amount => Field::Total,
            Field::NetAmount => Field::Amount,
            _ => field,
        };
        // Two equal taxes or payments may be two amounts.
        let may_repeat = !matches!(field, Field::Tax | Field::PaidAmount);
        self.list_columns(field).chain(self.list_columns(related_field)).next().filter(|_| may_repeat)
    }

    pub fn has_field(&self, field: Field) -> bool {
        self.list_columns(field).next().is_some()
    }

    /// Returns the name of the column of `field`, which is empty if it has none.
    pub fn get_name(&self, field: Field) -> &'a str {
        self.list_columns(field).next().map_or("", |column| column.name)
    }

    /// Returns the cells of `fields` that are not empty.
    pub fn list_texts<'r>(&self, row: &'r Row, fields: &[Field]) -> impl Iterator<Item = &'r str> {
        let texts = fields.iter().flat_map(|field| self.list_columns(*field)).map(|column| row.get_text(column));
        texts.filter(|text| !is_blank(text))
    }

    /// Returns the cell of `field` unless it is empty.
    pub fn find_text<'r>(&self, row: &'r Row, field: Field) -> Option<&'r str> {
        self.list_texts(row, &[field]).next()
    }

    pub fn create_error(&self, row: &Row, field: Field, cause: impl Display) -> TableError {
        row.create_error(format_args!("column {:?}: {cause}", self.get_name(field)))
    }

    /// Returns the currency of the amount in `field`: that beside it, in its header or in the currency column, or else
    /// that of another amount.
    pub fn read_currency(&self, row: &Row, field: Field) -> Option<String> {
        let other_fields = self.columns.iter().map(|(other, _)| *other).filter(|other| other.is_amount());
        std::iter::once(field).chain(other_fields).find_map(|field| {
            let mut sources = self.list_currencies(row, field);
            sources.clone().find(is_code).map(str::to_uppercase).or_else(|| sources.next().map(Into::into))
        })
    }

    /// Returns a clause that names two currencies that `row` gives to the amounts of `fields`, if they cannot be the same.
    pub fn find_currency_conflict(&self, row: &Row, fields: &[Field]) -> Option<String> {
        let mut sources = fields.iter().flat_map(|field| self.list_currencies(row, *field));
        let code = sources.clone().find(is_code)?.to_uppercase();
        let other = sources.find(|other| (is_code(other) || is_currency(other)) && !denotes_currency(other, &code))?;
        Some(format!("it has both {} and {}, so its amount may be converted", other.min(&code), other.max(&code)))
    }

    fn list_currencies<'r>(&'r self, row: &'r Row, field: Field) -> impl Iterator<Item = &'r str> + Clone {
        let beside_amount = self.find_text(row, field).and_then(find_currency);
        // The column may have a name beside the code, as in `Euro - EUR`.
        let in_column = self.find_text(row, Field::Currency).map(|text| split_header(text).1.unwrap_or(text));
        let in_header = self.header_currencies.iter().find(|(name, _)| *name == self.get_name(field));
        [beside_amount, in_header.map(|(_, currency)| *currency), in_column].into_iter().flatten()
    }

    /// Returns the sum of the cells of `field`, or `None` if all are empty.
    pub fn read_amount(&self, row: &Row, field: Field) -> Result<Option<Amount>, TableError> {
        let mut sum = None;
        for column in self.list_columns(field).filter(|column| !is_blank(row.get_text(*column))) {
            self.table.check_amount_is_whole(row, column)?;
            *sum.get_or_insert_default() += self.parse_amount(row, field, row.get_text(column))?;
        }
        Ok(sum)
    }

    pub fn parse_amount(&self, row: &Row, field: Field, text: &str) -> Result<Amount, TableError> {
        if let ((digits, Some(positive_side)), Some(side)) = (split_sign_suffix(text), self.side) {
            let amount = self.parse_amount(row, field, digits)?;
            return Ok(if positive_side == side { amount } else { -amount });
        }
        let has_no_decimals = || {
            let currency = self.read_currency(row, field);
            currency.as_deref().into_iter().chain(self.default_currency).any(|code| get_decimal_count(code) == 0)
        };
        let has_three_decimals = || {
            let prove_decimals = |text: &str| {
                let fraction = text.rsplit_once(['.', ','])?.1;
                let is_long = fraction.bytes().take_while(u8::is_ascii_digit).count() > 2;
                (is_long && DecimalSeparator::infer(text).is_some()).then_some(())
            };
            *self.has_three_decimals.get_or_init(|| self.find_evidence(is_money, prove_decimals).is_some())
        };
        let result = match parse_decimal(text, self.decimal_separator) {
            Err(DecimalError::Ambiguous(_)) if has_no_decimals() => parse_decimal(&text.replace(['.', ','], ""), None),
            // A file that someone has typed may mix `12.50` with `1.500` for 1,500.
            Ok(amount)
                if !has_two_decimals(text)
                    && is_money(field)
                    && is_fraction_ambiguous(text, amount)
                    && !has_three_decimals() =>
            {
                Err(DecimalError::Ambiguous(text.into()))
            }
            result => result,
        };
        result.map_err(|error| {
            let depends_on_separator = matches!(error, DecimalError::Ambiguous(_)) || parse_decimal(text, None).is_ok();
            let advice = match error {
                _ if !depends_on_separator => "",
                DecimalError::Ambiguous(_) => ", or set the option decimal-separator to point or comma",
                _ => " with the decimal separator of the other rows or of the option decimal-separator",
            };
            self.create_error(row, field, format_args!("{error}{advice}"))
        })
    }

    pub fn read_date(&self, row: &Row, field: Field) -> Result<Option<Date>, TableError> {
        let date = self.find_text(row, field).map(|text| parse_date(text, self.date_order));
        date.transpose().map_err(|error| self.create_error(row, field, error))
    }
}

fn is_code(text: &&str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_alphabetic())
}
