//! Finds the header of a CSV file, and the meaning of each column.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::de::value::StrDeserializer;
use serde::{Deserialize, de};

use super::cells::is_blank;
use super::dates::is_date;
use super::vocabulary::{WordList, fold_word};
use super::{ImportError, MAX_LINE_COUNT};
use crate::table::{Column, DecimalError, Row, Table, TableError, is_currency, normalize_keyword, parse_decimal};

/// Each of them is looked at for every row.
const MAX_KNOWN_COLUMN_COUNT: usize = 100;
/// Abbreviations that have the form of a currency code, as in `Total VAT`.
const NON_CURRENCY_CODES: [&str; 14] =
    ["VAT", "TAX", "GST", "TTC", "TVA", "IVA", "BTW", "UST", "NET", "DUE", "LCY", "FCY", "UTC", "YTD"];

/// What a column means. Fields choose their columns in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Field {
    Counterparty,
    AccountCode,
    Number,
    /// The invoice that a credit note corrects.
    Invoice,
    IssueDate,
    DueDate,
    PaidDate,
    ValueDate,
    OpenAmount,
    /// An open amount, unless it turns out to be a running balance.
    Balance,
    /// Includes tax.
    Total,
    /// May or may not include tax.
    Amount,
    NetAmount,
    Tax,
    PaidAmount,
    CreditedAmount,
    /// Money that a bank account received.
    Credit,
    /// Money that left a bank account.
    Debit,
    OpenFlag,
    PaidFlag,
    CancelledFlag,
    Kind,
    /// Debit or credit.
    Sign,
    Status,
    Currency,
    PaymentMethod,
    Seller,
    Payee,
    /// The text that came with a bank transfer.
    Reference,
    /// It has no bearing on the debt.
    Ignore,
}

/// What a cell or a column has. The first three say little, so a later cell overrides them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ValueType {
    Empty,
    Zero,
    /// A column of ones and zeros is a flag.
    One,
    Date,
    Amount,
    /// Two or three capitals, such as `CA` or `NSW`.
    Region,
    Text,
}

impl Field {
    pub fn is_date(self) -> bool {
        (Self::IssueDate..=Self::ValueDate).contains(&self)
    }

    pub fn is_amount(self) -> bool {
        (Self::OpenAmount..=Self::Debit).contains(&self)
    }

    fn accepts_type(self, value_type: ValueType) -> bool {
        match self {
            _ if self.is_date() => value_type == ValueType::Date,
            _ if self.is_amount() => matches!(value_type, ValueType::Amount | ValueType::Zero),
            // `State` is also a part of an address.
            Self::Status => value_type != ValueType::Region,
            _ => true,
        }
    }

    fn is_repeatable(self) -> bool {
        use Field::*;
        matches!(self, CreditedAmount | PaidFlag | CancelledFlag | Status | Reference | Ignore)
    }
}

/// The known column names, and those that a user gave by hand, which take precedence.
pub(super) struct ColumnMapping<'a> {
    known_names: &'static BTreeMap<Field, WordList>,
    given_names: Vec<(Field, &'a str)>,
}

impl<'a> ColumnMapping<'a> {
    /// Parses `FIELD=COLUMN` pairs that are separated by commas.
    pub fn parse(text: Option<&'a str>, known_names: &'static BTreeMap<Field, WordList>) -> Result<Self, ImportError> {
        let parse_pair = |pair: &'a str| {
            let create_error = |cause: String| ImportError::Option(format!("columns: {cause}"));
            let (field, name) =
                pair.split_once('=').ok_or_else(|| create_error(format!("{pair:?} is not FIELD=COLUMN")))?;
            let parsed_field = Field::deserialize(StrDeserializer::<de::value::Error>::new(field.trim()));
            let cause = format!("{field:?} is no field, such as counterparty, number, amount, status or ignore");
            Ok((parsed_field.map_err(|_| create_error(cause))?, name.trim()))
        };
        let pairs = text.unwrap_or_default().split(',').filter(|pair| !pair.trim().is_empty());
        Ok(Self { known_names, given_names: pairs.map(parse_pair).collect::<Result<_, ImportError>>()? })
    }

    /// Returns whether the user named a column for `field`, or declared with an empty name that it has none.
    pub fn is_given(&self, field: Field) -> bool {
        self.given_names.iter().any(|(given_field, _)| *given_field == field)
    }

    /// Returns whether the user ignores the column `name`, or declared that a field with that name has no column.
    pub fn is_declined(&self, name: &str) -> bool {
        self.given_names.iter().any(|(field, given_name)| match *given_name {
            "" => self.known_names.get(field).is_some_and(|names| names.contains(name)),
            _ => *field == Field::Ignore && normalize_keyword(given_name) == normalize_keyword(name),
        })
    }

    /// Takes as the header the row with the most known column names, and then the widest.
    pub fn find_table<'t>(&self, text: Cow<'t, str>) -> Result<Table<'t>, ImportError> {
        let score_header = |row: &Row| {
            let known_count = row.get_cells().filter(|name| self.count_fields(name) > 0).count();
            let given_count = self.given_names.iter().filter(|(_, name)| row.has_column(name)).count();
            (known_count + given_count, row.get_cells().count())
        };
        let count_bytes = |byte| memchr::memchr_iter(byte, text.as_bytes()).count();
        if count_bytes(b'\n').max(count_bytes(b'\r')) > MAX_LINE_COUNT {
            return Err(ImportError::TooLarge);
        }
        Table::find(text, score_header).ok_or(ImportError::NoHeader)
    }

    /// Returns the number of fields that have the column name `name`.
    pub fn count_fields(&self, name: &str) -> usize {
        let word = fold_word(split_header(name).0);
        self.known_names.values().filter(|names| names.find_index(&word).is_some()).count()
    }

    /// Returns the columns of `table` that have a meaning.
    pub fn assign_columns<'t>(&self, table: &'t Table) -> Result<Vec<(Field, Column<'t>)>, TableError> {
        let header = table.get_header();
        let known_columns: Vec<_> = header.list_columns().filter(|column| self.count_fields(column.name) > 0).collect();
        if known_columns.len() + self.given_names.len() > MAX_KNOWN_COLUMN_COUNT {
            return Err(header.create_error(format_args!("it has more than {MAX_KNOWN_COLUMN_COUNT} known columns")));
        }
        let ambiguous_columns = known_columns.iter().filter(|column| self.count_fields(column.name) > 1);
        let value_types = find_value_types(table, ambiguous_columns.copied());
        let mut assigned = Vec::new();
        for (field, name) in self.given_names.iter().filter(|(_, name)| !name.is_empty()) {
            assigned.push((*field, table.get_column(name)?));
        }
        for (&field, names) in self.known_names {
            if self.is_given(field) && field != Field::Ignore {
                continue;
            }
            // A column that is given as the amount keeps its narrower meaning, such as the open amount.
            let is_shared = |other| other == Field::Amount && field.is_amount() && self.is_given(other);
            let mut candidates: Vec<_> = (known_columns.iter().copied())
                .filter(|column| assigned.iter().all(|(other, used)| used != column || is_shared(*other)))
                .filter_map(|column| Some((names.find_index(&fold_word(split_header(column.name).0))?, column)))
                .filter(|(_, column)| {
                    value_types.iter().all(|(other, value_type)| other != column || field.accepts_type(*value_type))
                })
                .collect();
            if !field.is_repeatable() {
                candidates.sort_by_key(|(preference, _)| *preference);
                if let [(first, column), (second, other), ..] = candidates[..]
                    && first == second
                    && normalize_keyword(column.name) == normalize_keyword(other.name)
                {
                    return Err(TableError::DuplicateColumn(column.name.into()));
                }
                candidates.truncate(1);
            }
            assigned.extend(candidates.into_iter().map(|(_, column)| (field, column)));
        }
        Ok(assigned)
    }
}

/// Separates the currency from a column name such as `Amount (USD)` or `Betrag in €`.
pub(super) fn split_header(name: &str) -> (&str, Option<&str>) {
    let Some((rest, suffix)) = name.trim_end_matches([')', ']']).rsplit_once([' ', '(', '[']) else {
        return (name, None);
    };
    // In a header of capitals, any word of three letters has the form of a code.
    let is_distinct = name.ends_with([')', ']']) || rest.contains(char::is_lowercase) || !suffix.is_ascii();
    if is_distinct && is_currency(suffix) && !NON_CURRENCY_CODES.contains(&suffix) {
        return (rest.trim_end().trim_end_matches(" in"), Some(suffix));
    }
    (name, None)
}

/// Returns the type of the first conclusive value of each of `columns`, in one pass over `table`.
fn find_value_types<'t>(table: &Table, columns: impl Iterator<Item = Column<'t>>) -> Vec<(Column<'t>, ValueType)> {
    let mut types: Vec<_> = columns.map(|column| (column, ValueType::Empty)).collect();
    let is_open = |value_type: &ValueType| *value_type <= ValueType::One;
    let mut rows = table.read_rows().map_while(Result::ok);
    while types.iter().any(|(_, value_type)| is_open(value_type))
        && let Some(row) = rows.next()
    {
        for (column, value_type) in types.iter_mut().filter(|(_, value_type)| is_open(value_type)) {
            *value_type = classify_value(row.get_text(*column)).max(*value_type);
        }
    }
    types
}

fn classify_value(text: &str) -> ValueType {
    match text {
        _ if is_blank(text) => ValueType::Empty,
        "0" => ValueType::Zero,
        "1" => ValueType::One,
        _ if is_date(text) => ValueType::Date,
        _ if !matches!(parse_decimal(text, None), Err(DecimalError::Invalid(_))) => ValueType::Amount,
        _ if (2..=3).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_uppercase()) => ValueType::Region,
        _ => ValueType::Text,
    }
}
