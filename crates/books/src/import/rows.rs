//! Turns the rows of a CSV file into documents.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use unicode_normalization::UnicodeNormalization;

use super::dates::{DateOrder, parse_date};
use super::layouts::{ColumnMapping, Field, find_odoo_type, is_status_open, parse_kind};
use super::{ImportError, ImportItem, ImportOptions, ItemKind, Layout, MAX_DOCUMENT_COUNT, ParsedFile, SkippedItem};
use crate::table::{
    CURRENCY_SYMBOLS, Column, DecimalError, DecimalSeparator, Row, Table, TableError, normalize_keyword, parse_decimal,
};

/// What one row turns out to be.
enum RowContent {
    /// A document, or one line of it. Its amount is still signed.
    Item(ImportItem),
    /// Something that the user is told was left out, with the reason.
    Skipped(String),
    /// A heading, a footer or a continuation row.
    Filler,
}

/// How to read the cells of one file.
struct RowReader<'a> {
    layout: Layout,
    columns: BTreeMap<Field, Column<'a>>,
    /// The user has declared that no column has the type.
    is_kind_ignored: bool,
    date_order: Option<DateOrder>,
    decimal_separator: Option<DecimalSeparator>,
}

pub(super) fn parse_csv(text: Cow<str>, options: &ImportOptions) -> Result<ParsedFile, ImportError> {
    let mapping = ColumnMapping::parse(options.columns.as_deref().unwrap_or_default())?;
    let table = mapping.find_table(text).ok_or(ImportError::NoHeader)?;
    let (layout, columns) = mapping.find_columns(&table)?;
    let is_kind_ignored = mapping.is_ignored(Field::Kind);
    let mut reader = RowReader { layout, columns, is_kind_ignored, date_order: None, decimal_separator: None };
    reader.date_order = (options.date_order)
        .or((layout == Layout::Sage).then_some(DateOrder::DayFirst))
        .or_else(|| reader.find_evidence(&table, [Field::IssueDate, Field::DueDate], DateOrder::infer));
    reader.decimal_separator = (options.decimal_separator).or_else(|| {
        reader.find_evidence(&table, [Field::Amount, Field::Tax], |text| {
            DecimalSeparator::infer(split_currency_code(text).0)
        })
    });

    let mut file = ParsedFile::new(layout);
    let mut items: Vec<ImportItem> = Vec::new();
    let mut item_indexes = HashMap::new();
    for row in table.read_rows() {
        let row = row?;
        let skip_reason = match reader.read_row(&row)? {
            RowContent::Item(item) => {
                let counterparty: String = item.counterparty.nfkc().flat_map(char::to_lowercase).collect();
                match item_indexes.entry((item.kind, counterparty, item.number.clone())) {
                    Entry::Occupied(index) => merge_line(layout, &mut items[*index.get()], item, &row)?,
                    Entry::Vacant(index) => {
                        index.insert(items.len());
                        items.push(item);
                        None
                    }
                }
            }
            RowContent::Skipped(reason) => Some(reason),
            RowContent::Filler => None,
        };
        let number = reader.get_text(&row, Field::Number).into();
        file.skipped.extend(skip_reason.map(|reason| SkippedItem { row: Some(row.number), number, reason }));
        if items.len() + file.skipped.len() > MAX_DOCUMENT_COUNT {
            return Err(ImportError::TooLarge);
        }
    }
    for mut item in items {
        // Programs differ in the sign that they give to a credit note.
        item.amount = if item.kind == ItemKind::CreditNote { item.amount.abs() } else { item.amount };
        file.add_signed_item(item);
    }
    file.skipped.sort_by_key(|skipped| skipped.row);
    Ok(file)
}

/// Merges a further `line` of the document `first`. Returns a reason if the user should know that it was left out.
fn merge_line(
    layout: Layout,
    first: &mut ImportItem,
    line: ImportItem,
    row: &Row,
) -> Result<Option<String>, TableError> {
    let first_row = first.row.unwrap_or_default();
    let amount = if layout == Layout::Sage { first.amount } else { line.amount };
    if *first != (ImportItem { row: first.row, counterparty: first.counterparty.clone(), amount, ..line }) {
        let cause =
            format!("number {:?} is also in row {first_row}, with another amount, date or currency", first.number);
        return Err(row.create_error(cause));
    }
    match layout {
        Layout::Sage => {
            first.amount += line.amount;
            if first.amount.abs() > Amount::MAX {
                return Err(row.create_error(format_args!("the lines add up to more than {}", Amount::MAX)));
            }
            Ok(None)
        }
        Layout::Xero => Ok(None),
        _ => Ok(Some(format!("it repeats row {first_row}"))),
    }
}

impl RowReader<'_> {
    /// Returns what the first conclusive cell proves. A later cell that contradicts it fails to parse.
    fn find_evidence<T>(&self, table: &Table, fields: [Field; 2], infer: fn(&str) -> Option<T>) -> Option<T> {
        let mut rows =
            table.read_rows().map_while(Result::ok).filter(|row| !self.get_text(row, Field::Number).is_empty());
        rows.find_map(|row| fields.iter().find_map(|field| infer(self.get_text(&row, *field))))
    }

    fn get_text<'r>(&self, row: &'r Row, field: Field) -> &'r str {
        self.columns.get(&field).map_or("", |column| row.get_text(*column))
    }

    fn create_error(&self, row: &Row, field: Field, cause: impl Display) -> TableError {
        let name = self.columns.get(&field).map_or("", |column| column.name);
        row.create_error(format_args!("column {name:?}: {cause}"))
    }

    fn read_row(&self, row: &Row) -> Result<RowContent, TableError> {
        let [counterparty, number, amount, status] =
            [Field::Counterparty, Field::Number, Field::Amount, Field::Status].map(|field| self.get_text(row, field));
        if [counterparty, number].contains(&"") {
            if [amount, number, self.get_text(row, Field::Kind)] == [""; 3] {
                return Ok(RowContent::Filler);
            }
            if row.get_cells().any(is_total_label) || counterparty == number {
                return Ok(RowContent::Skipped("it is a total, or has neither counterparty nor number".into()));
            }
        }
        match is_status_open(status) {
            Some(true) => {}
            Some(false) => return Ok(RowContent::Skipped(format!("its status is {status:?}"))),
            // These two have free text in that column, such as "Due in 5 days".
            None if matches!(self.layout, Layout::Plain | Layout::Quickbooks) => {}
            None => {
                let cause = format!("status {status:?} is unknown; to post rows of any status, set --columns status=");
                return Err(self.create_error(row, Field::Status, cause));
            }
        }
        let type_name = self.read_type_name(row)?;
        match parse_kind(type_name).or(type_name.is_empty().then_some(ItemKind::Invoice)) {
            Some(kind) => self.read_item(row, kind).map(RowContent::Item),
            None if self.layout != Layout::Plain => Ok(RowContent::Skipped(format!("its type is {type_name:?}"))),
            None => Err(self.create_error(row, Field::Kind, format!("{type_name:?} is not invoice or credit_note"))),
        }
    }

    /// Odoo's `Amount Due` is positive for every type, so a row without one needs a number that implies it.
    fn read_type_name<'r>(&self, row: &'r Row) -> Result<&'r str, TableError> {
        let [type_name, number] = [Field::Kind, Field::Number].map(|field| self.get_text(row, field));
        if self.layout != Layout::Odoo || !type_name.is_empty() {
            return Ok(type_name);
        }
        find_odoo_type(number).or(self.is_kind_ignored.then_some("")).ok_or_else(|| {
            let cause = format!(
                "{number:?} may be an invoice, a credit note or a bill; export the column \"Type\", \
                 or set --columns kind= if all such rows are invoices"
            );
            self.create_error(row, Field::Number, cause)
        })
    }

    fn read_item(&self, row: &Row, kind: ItemKind) -> Result<ImportItem, TableError> {
        let get_optional = |field| Some(self.get_text(row, field)).filter(|text| !text.is_empty());
        let get_required = |field| get_optional(field).ok_or_else(|| self.create_error(row, field, "it is empty"));
        let number = get_required(Field::Number)?;
        if number.contains("E+") && number.replace(',', ".").parse::<f64>().is_ok() {
            let cause = format!("a spreadsheet has rounded {number:?}; format the column as text and export again");
            return Err(self.create_error(row, Field::Number, cause));
        }
        let (amount_text, code) = split_currency_code(get_required(Field::Amount)?);
        let symbol = code.or(amount_text.matches(CURRENCY_SYMBOLS).next());
        let tax = get_optional(Field::Tax).map(|_| self.read_amount(row, Field::Tax)).transpose()?;
        Ok(ImportItem {
            row: Some(row.number),
            kind,
            number: number.into(),
            amount: self.read_amount(row, Field::Amount)? + tax.unwrap_or_default(),
            currency: get_optional(Field::Currency).or(symbol).map(str::to_uppercase),
            counterparty: get_required(Field::Counterparty)?.into(),
            counterparty_aliases: Vec::new(),
            issue_date: self.read_date(row, Field::IssueDate)?,
            due_date: self.read_date(row, Field::DueDate)?,
            invoice: get_optional(Field::Invoice).map(Into::into),
        })
    }

    fn read_amount(&self, row: &Row, field: Field) -> Result<Amount, TableError> {
        let (text, _) = split_currency_code(self.get_text(row, field));
        parse_decimal(text, self.decimal_separator).map_err(|error| {
            let depends_on_separator = matches!(error, DecimalError::Ambiguous(_)) || parse_decimal(text, None).is_ok();
            let advice = match self.decimal_separator {
                _ if !depends_on_separator => "",
                None => ", or set --decimal-separator point or --decimal-separator comma",
                Some(_) => " with the decimal separator of the other rows or of --decimal-separator",
            };
            self.create_error(row, field, format_args!("{error}{advice}"))
        })
    }

    fn read_date(&self, row: &Row, field: Field) -> Result<Option<Date>, TableError> {
        match self.get_text(row, field) {
            "" => Ok(None),
            text => parse_date(text, self.date_order).map(Some).map_err(|error| self.create_error(row, field, error)),
        }
    }
}

/// Separates a currency code from an amount such as `EUR 12.50` or `12.50 EUR`.
fn split_currency_code(text: &str) -> (&str, Option<&str>) {
    let splits =
        [text.rsplit_once(char::is_whitespace), text.split_once(char::is_whitespace).map(|(code, rest)| (rest, code))];
    let is_code = |code: &str| code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
    splits
        .into_iter()
        .flatten()
        .find(|(_, code)| is_code(code))
        .map_or((text, None), |(amount, code)| (amount, Some(code)))
}

fn is_total_label(cell: &str) -> bool {
    matches!(normalize_keyword(cell).as_str(), "total" | "totals" | "subtotal" | "grandtotal" | "sum")
        || cell.to_lowercase().starts_with("total for ")
}
