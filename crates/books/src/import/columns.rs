//! Finds the header of a CSV file, and the meaning of each column.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::de::value::StrDeserializer;
use serde::{Deserialize, de};

use super::ImportError;
use super::dates::is_date;
use super::vocabulary::{WordList, fold_word};
use crate::table::{Column, DecimalError, Row, Table, TableError, is_currency, normalize_keyword, parse_decimal};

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

#[derive(PartialEq)]
enum ValueType {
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
            _ if self.is_amount() => value_type == ValueType::Amount,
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
            let field = Field::deserialize(StrDeserializer::<de::value::Error>::new(field.trim()));
            Ok((field.map_err(|error| create_error(error.to_string()))?, name.trim()))
        };
        let pairs = text.unwrap_or_default().split(',').filter(|pair| !pair.trim().is_empty());
        Ok(Self { known_names, given_names: pairs.map(parse_pair).collect::<Result<_, ImportError>>()? })
    }

    /// Returns whether the user named a column for `field`, or declared with an empty name that it has none.
    pub fn is_given(&self, field: Field) -> bool {
        self.given_names.iter().any(|(given_field, _)| *given_field == field)
    }

    /// Returns whether `name` is a known column name of a field that the user declared to have no column.
    pub fn is_declined(&self, name: &str) -> bool {
        let mut fields = self.given_names.iter().filter(|(_, given_name)| given_name.is_empty());
        fields.any(|(field, _)| self.known_names.get(field).is_some_and(|names| names.contains(name)))
    }

    /// Takes as the header the row with the most known column names, and then the widest.
    pub fn find_table<'t>(&self, text: Cow<'t, str>) -> Result<Table<'t>, ImportError> {
        let score_header = |row: &Row| {
            let known_count = row.get_cells().filter(|name| self.count_fields(name) > 0).count();
            let given_count = self.given_names.iter().filter(|(_, name)| row.has_column(name)).count();
            (known_count + given_count, row.get_cells().count())
        };
        Table::find(text, score_header).ok_or(ImportError::NoHeader)
    }

    /// Returns the number of fields that have the column name `name`.
    pub fn count_fields(&self, name: &str) -> usize {
        let word = fold_word(split_header(name).0);
        self.known_names.values().filter(|names| names.find_index(&word).is_some()).count()
    }

    /// Returns the columns of `table` that have a meaning.
    pub fn assign_columns<'t>(&self, table: &'t Table) -> Result<Vec<(Field, Column<'t>)>, TableError> {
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
            let mut candidates: Vec<_> = (table.get_header().list_columns())
                .filter(|column| assigned.iter().all(|(other, used)| used != column || is_shared(*other)))
                .filter_map(|column| Some((names.find_index(&fold_word(split_header(column.name).0))?, column)))
                .filter(|(_, column)| {
                    self.count_fields(column.name) == 1 || field.accepts_type(find_value_type(table, *column))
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

/// Returns the type of the first conclusive value. A column of ones and zeros is a flag, and so text.
fn find_value_type(table: &Table, column: Column) -> ValueType {
    let mut default_type = None;
    for row in table.read_rows().map_while(Result::ok) {
        match row.get_text(column) {
            "" | "-" => {}
            "0" => default_type = default_type.or(Some(ValueType::Amount)),
            "1" => default_type = Some(ValueType::Text),
            text if is_date(text) => return ValueType::Date,
            text if !matches!(parse_decimal(text, None), Err(DecimalError::Invalid(_))) => return ValueType::Amount,
            text if text.len() <= 3 && text.len() > 1 && text.bytes().all(|byte| byte.is_ascii_uppercase()) => {
                return ValueType::Region;
            }
            _ => return ValueType::Text,
        }
    }
    default_type.unwrap_or(ValueType::Text)
}
