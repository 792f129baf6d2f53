//! Finds the header of a CSV file, and the meaning of each column.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;

use serde::de::value::StrDeserializer;
use serde::{Deserialize, de};

use super::dates::is_date;
use super::error::{ImportError, MAX_LINE_COUNT};
use super::field::Field;
use super::format::FormatOptions;
use super::item::FileSide;
use super::layout::ColumnLayout;
use super::vocabulary::{RowStatus, VOCABULARY, WordList, fold_word};
use crate::table::{
    Column, DecimalError, Row, Table, TableError, is_blank, is_common_currency_code, is_currency, normalize_keyword,
    parse_decimal,
};

/// Each of them is looked at for every row.
const MAX_KNOWN_COLUMN_COUNT: usize = 300;
/// Each kind of file needs this many columns.
const MIN_HEADER_NAME_COUNT: usize = 3;
/// Abbreviations that have the form of a currency code, as in `Total VAT`.
const NON_CURRENCY_CODES: [&str; 14] =
    ["VAT", "TAX", "GST", "TTC", "TVA", "IVA", "BTW", "UST", "NET", "DUE", "LCY", "FCY", "UTC", "YTD"];
/// Also the full-width forms, which East Asian keyboards write.
const OPENING_BRACKETS: [char; 5] = ['(', '[', '（', '［', '【'];
const CLOSING_BRACKETS: [char; 5] = [')', ']', '）', '］', '】'];

/// What a cell or a column has. The first four say little, so a later cell overrides them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ValueType {
    Empty,
    Zero,
    /// A column of ones and zeros is a flag.
    One,
    /// Two or three capitals, such as `CA` or `NSW`.
    Region,
    Date,
    Amount,
    Text,
}

impl ValueType {
    fn is_valid_for(self, field: Field) -> bool {
        match field {
            _ if field.is_date() => self == Self::Date,
            _ if field.is_amount() => matches!(self, Self::Amount | Self::Zero),
            // `State` is also a part of an address.
            Field::Status => self != Self::Region,
            _ => true,
        }
    }
}

/// The known column names, and those that the owner gave, which take precedence.
pub(super) struct ColumnMapping<'a> {
    pub options: &'a FormatOptions,
    known_names: &'static BTreeMap<Field, WordList>,
    /// From the option, and from the header's confirmed layout. An empty name declares that a field has no column.
    pub given_names: Vec<(Field, &'a str)>,
}

impl<'a> ColumnMapping<'a> {
    pub fn parse(
        options: &'a FormatOptions,
        known_names: &'static BTreeMap<Field, WordList>,
    ) -> Result<Self, ImportError> {
        Ok(Self { options, known_names, given_names: parse_pairs(options.columns.as_ref())? })
    }

    /// Returns whether the known names are those of a file of invoices, and not of a bank statement.
    pub fn is_for_invoices(&self) -> bool {
        std::ptr::eq(self.known_names, &VOCABULARY.invoice_columns)
    }

    /// Returns whether the owner named a column for `field`, or declared that it has none.
    pub fn is_given(&self, field: Field) -> bool {
        self.given_names.iter().any(|(given_field, _)| *given_field == field)
    }

    /// Returns the columns of `table` that the owner named.
    pub fn list_given_columns<'t>(&self, table: &'t Table) -> Vec<Column<'t>> {
        self.given_names.iter().filter_map(|(_, name)| table.get_column(name).ok()).collect()
    }

    /// Returns whether the owner named a column of `table` to which the known names give no meaning.
    pub fn extends_known_names(&self, table: &Table) -> bool {
        let default_mapping = Self { given_names: Vec::new(), ..*self };
        let known_columns = LazyCell::new(|| default_mapping.assign_columns(table).unwrap_or_default());
        self.list_given_columns(table).into_iter().any(|column| known_columns.iter().all(|(_, known)| *known != column))
    }

    /// Takes as the header a row with a confirmed layout, or the one with the most known names, and then the widest.
    /// It adds what the option leaves open of that layout.
    pub fn find_table<'t>(&mut self, text: Cow<'t, str>) -> Result<Table<'t>, ImportError> {
        let layouts = &self.options.confirmed_layouts;
        let count_names = |row: &Row| row.get_cells().filter(|name| !name.is_empty()).count();
        let score_header = |row: &Row| {
            let known_count = row.get_cells().filter(|name| !self.list_fields(name).is_empty()).count();
            let given_names = self.given_names.iter().filter(|(_, name)| name.contains(char::is_alphabetic));
            let given_count = given_names.filter(|(_, name)| row.has_column(name)).count();
            (layouts.contains_key(&get_header_key(row)), known_count + given_count, count_names(row))
        };
        let count_bytes = |byte| memchr::memchr_iter(byte, text.as_bytes()).count();
        if count_bytes(b'\n').max(count_bytes(b'\r')) > MAX_LINE_COUNT {
            return Err(ImportError::TooLarge);
        }
        let table = Table::find(text, score_header).ok_or(ImportError::NoHeader)?;
        // With columns that are given by position, the first transaction could pass for the header.
        let names = || table.get_header().get_cells();
        let is_value = |name| matches!(classify_value(name), ValueType::Date | ValueType::Amount);
        if names().any(is_value) && names().filter(|name| !self.list_fields(name).is_empty()).count() < 2 {
            return Err(ImportError::NoHeader);
        }
        self.check_titles(&table)?;
        if self.options.has_shared_columns {
            let is_missing = |name| matches!(table.get_column(name), Err(TableError::MissingColumns(_)));
            self.given_names.retain(|(_, name)| name.is_empty() || !is_missing(name));
        }
        let mut confirmed_names = parse_pairs(layouts.get(&get_header_key(table.get_header())))?;
        let given_columns = self.list_given_columns(&table);
        confirmed_names.retain(|&(field, name)| {
            let is_additional = field.is_repeatable() && !name.is_empty() && !self.given_names.contains(&(field, ""));
            (is_additional || !self.is_given(field))
                && !table.get_column(name).is_ok_and(|column| given_columns.contains(&column))
        });
        self.given_names.extend(confirmed_names);
        Ok(table)
    }

    /// Fails if the rows above the header are a table of the same kind, as in concatenated files whose columns differ.
    fn check_titles(&self, table: &Table) -> Result<(), TableError> {
        let header = table.get_header();
        let is_header = |row: &Row| {
            let shared_names: Vec<_> = row.get_cells().filter(|name| header.has_column(name)).collect();
            let mut fields = shared_names.iter().flat_map(|name| self.list_fields(name));
            shared_names.len() >= MIN_HEADER_NAME_COUNT
                && fields.any(|field| field.is_amount() && field != Field::Balance)
        };
        let mut rows = table.read_title_rows();
        match rows.find(is_header) {
            Some(row) if rows.any(|row| row.get_cells().any(|text| parse_decimal(text, None).is_ok())) => Err(header
                .create_error(format_args!(
                    "it is a second header, with other columns than row {}; import each table as a file of its own",
                    row.number
                ))),
            _ => Ok(()),
        }
    }

    /// Returns the fields that have the column name `name`.
    pub fn list_fields(&self, name: &str) -> Vec<Field> {
        let word = fold_word(split_header(name).0);
        self.known_names
            .iter()
            .filter(|(_, names)| names.find_index(&word).is_some())
            .map(|(field, _)| *field)
            .collect()
    }

    /// Returns the columns of `table` that have a meaning.
    pub fn assign_columns<'t>(&self, table: &'t Table) -> Result<Vec<(Field, Column<'t>)>, TableError> {
        let header = table.get_header();
        let known_columns: Vec<_> =
            header.list_columns().filter(|column| !self.list_fields(column.name).is_empty()).collect();
        if known_columns.len().max(self.given_names.len()) > MAX_KNOWN_COLUMN_COUNT {
            return Err(header.create_error(format_args!("it has more than {MAX_KNOWN_COLUMN_COUNT} known columns")));
        }
        let ambiguous_columns = known_columns.iter().filter(|column| {
            let fields = self.list_fields(column.name);
            fields.len() > 1 && !fields.into_iter().all(Field::is_amount)
        });
        let value_types = find_value_types(table, ambiguous_columns.copied());
        let mut assigned = Vec::new();
        for (field, name) in self.given_names.iter().filter(|(_, name)| !name.is_empty()) {
            assigned.push((*field, table.get_column(name)?));
        }
        for (&field, names) in self.known_names {
            let takes_more_columns = field.is_repeatable() && field != Field::Reference;
            if self.given_names.contains(&(field, "")) || (self.is_given(field) && !takes_more_columns) {
                continue;
            }
            // A column that is given as the amount keeps its narrower meaning, such as the open amount.
            let is_shared = |other| other == Field::Amount && field.is_amount() && self.is_given(other);
            let mut candidates: Vec<_> = (known_columns.iter().copied())
                .filter(|column| assigned.iter().all(|(other, used)| used != column || is_shared(*other)))
                .filter_map(|column| Some((names.find_index(&fold_word(split_header(column.name).0))?, column)))
                .filter(|(_, column)| {
                    value_types.iter().all(|(other, value_type)| other != column || value_type.is_valid_for(field))
                })
                .collect();
            if !field.is_repeatable() {
                candidates.sort_by_key(|(preference, _)| *preference);
                // Any other second column needs confirmation unless it repeats the first.
                if let [(first, column), (second, other), ..] = candidates[..]
                    && first == second
                    && field.is_descriptive()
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

/// Fails if none of `layouts` has one of the columns that `options` names.
pub fn check_shared_columns(options: &FormatOptions, layouts: &[&ColumnLayout]) -> Result<(), ImportError> {
    let mut names = parse_pairs(options.columns.as_ref())?.into_iter().map(|(_, name)| name);
    let has_column = |layout: &&ColumnLayout, name: &str| {
        let position = name.trim_start_matches('#').parse::<usize>();
        position.is_ok_and(|position| (1..=layout.columns.len()).contains(&position))
            || layout.columns.iter().any(|column| normalize_keyword(&column.name) == normalize_keyword(name))
    };
    let has_table = layouts.iter().any(|layout| !layout.columns.is_empty());
    match names.find(|name| has_table && !name.is_empty() && !layouts.iter().any(|layout| has_column(layout, name))) {
        Some(name) => Err(ImportError::Option(format!("columns: no file has a column {name:?}"))),
        None => Ok(()),
    }
}

/// Parses `FIELD=COLUMN` pairs that are separated by commas.
fn parse_pairs(text: Option<&String>) -> Result<Vec<(Field, &str)>, ImportError> {
    let create_error = |cause: String| ImportError::Option(format!("columns: {cause}"));
    let mut pairs = Vec::new();
    for pair in text.into_iter().flat_map(|text| text.split(',')).filter(|pair| !pair.trim().is_empty()) {
        let (field, name) =
            pair.split_once('=').ok_or_else(|| create_error(format!("{pair:?} is not FIELD=COLUMN")))?;
        let parsed_field = Field::deserialize(StrDeserializer::<de::value::Error>::new(field.trim()));
        let cause = format!("{field:?} is no field, such as counterparty, number, amount, status or ignore");
        pairs.push((parsed_field.map_err(|_| create_error(cause))?, name.trim()));
    }
    Ok(pairs)
}

/// Returns the key under which the layout of `header` is remembered.
pub(super) fn get_header_key(header: &Row) -> String {
    header.get_cells().map(fold_word).collect::<Vec<_>>().join(",").trim_end_matches(',').into()
}

/// Separates the currency from a column name such as `Amount (USD)` or `Betrag in €`.
pub(super) fn split_header(name: &str) -> (&str, Option<&str>) {
    let is_separator = |character: char| character.is_whitespace() || OPENING_BRACKETS.contains(&character);
    let Some((rest, suffix)) = name.trim_end_matches(CLOSING_BRACKETS).trim_end().rsplit_once(is_separator) else {
        return (name, None);
    };
    // In a header of capitals, any word of three letters has the form of a code.
    let is_distinct = name.ends_with(CLOSING_BRACKETS) || rest.contains(char::is_lowercase) || !suffix.is_ascii();
    if is_distinct && is_currency(suffix) && !NON_CURRENCY_CODES.contains(&suffix) {
        return (rest.trim_end().trim_end_matches(" in"), Some(suffix));
    }
    (name, None)
}

/// Returns the currency that a `heading` such as `All amounts in USD` or `Receivables (USD)` gives to all rows. A code
/// that stands beside the same word as in `own_name` is a part of that name, as in `Account: CAD Services Ltd`.
pub(super) fn find_heading_currency(heading: &str, own_name: &str) -> Option<String> {
    let labels = [&VOCABULARY.words.currency_titles, &VOCABULARY.words.account_titles];
    let has_label = labels.iter().any(|list| list.has_phrase_of(heading));
    let words: Vec<_> = heading.split_whitespace().collect();
    let own_words: Vec<_> = own_name.split_whitespace().map(fold_word).collect();
    let is_own_name = |index: usize| {
        let mut pairs = words[index.saturating_sub(1)..words.len().min(index + 2)].windows(2);
        pairs.any(|pair| own_words.windows(2).any(|own| own == [fold_word(pair[0]), fold_word(pair[1])]))
    };
    let find_code = |(index, word): (usize, &&str)| {
        let follows_preposition = index > 0 && ["in", "en"].contains(&&*words[index - 1].to_lowercase());
        let is_marked = has_label || follows_preposition || words.len() == 1 || word.ends_with(CLOSING_BRACKETS);
        let mut parts = word.split(|character: char| !character.is_alphanumeric());
        parts.find(|part| is_marked && is_common_currency_code(part) && !is_own_name(index)).map(String::from)
    };
    let suffix = split_header(heading).1.filter(|_| VOCABULARY.words.currency_titles.has_phrase_of(heading));
    suffix.map(Into::into).or_else(|| words.iter().enumerate().find_map(find_code))
}

/// Returns the type of the first conclusive value of each of `columns`, in one pass over `table`.
fn find_value_types<'t>(table: &Table, columns: impl Iterator<Item = Column<'t>>) -> Vec<(Column<'t>, ValueType)> {
    let mut types: Vec<_> = columns.map(|column| (column, ValueType::Empty)).collect();
    let is_open = |value_type: &ValueType| *value_type <= ValueType::Region;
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

/// Parses a Boolean as databases and spreadsheets store it. `1.00` is rather an amount.
pub(super) fn parse_numeric_flag(text: &str) -> Option<bool> {
    match text.strip_suffix(".0").or_else(|| text.strip_suffix(",0")).unwrap_or(text) {
        "0" => Some(false),
        "1" | "-1" => Some(true),
        _ => None,
    }
}

fn classify_value(text: &str) -> ValueType {
    match text {
        _ if is_blank(text) => ValueType::Empty,
        _ if let Some(is_set) = parse_numeric_flag(text) => {
            if is_set {
                ValueType::One
            } else {
                ValueType::Zero
            }
        }
        _ if is_date(text) => ValueType::Date,
        _ if !matches!(parse_decimal(split_sign_suffix(text).0, None), Err(DecimalError::Invalid(_))) => {
            ValueType::Amount
        }
        _ if VOCABULARY.get_status(text) != RowStatus::Unknown => ValueType::Text,
        _ if (2..=3).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_uppercase()) => ValueType::Region,
        _ => ValueType::Text,
    }
}

pub(super) fn read_flag(text: &str, if_set: RowStatus, if_unset: RowStatus) -> RowStatus {
    match parse_numeric_flag(text) {
        Some(true) => if_set,
        Some(false) => if_unset,
        None if VOCABULARY.words.yes.contains(text) => if_set,
        None if VOCABULARY.words.no.contains(text) => if_unset,
        None => VOCABULARY.get_status(text),
    }
}

/// Separates the suffix `Dr` or `Cr` from an amount, and returns the side on which that amount is positive.
pub(super) fn split_sign_suffix(text: &str) -> (&str, Option<FileSide>) {
    let text_without_point = text.strip_suffix('.').unwrap_or(text);
    let parts = text_without_point.split_at_checked(text_without_point.len().saturating_sub(2));
    match parts.filter(|(amount, _)| amount.trim_end().ends_with(|character: char| character.is_ascii_digit())) {
        Some((amount, suffix)) if suffix.eq_ignore_ascii_case("dr") => (amount.trim_end(), Some(FileSide::Receivables)),
        Some((amount, suffix)) if suffix.eq_ignore_ascii_case("cr") => (amount.trim_end(), Some(FileSide::Payables)),
        _ => (text, None),
    }
}
