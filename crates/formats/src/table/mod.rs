//! Reads CSV files as people and spreadsheets save them.
//!
//! The separator is a comma, semicolon, tab or vertical bar. Rows above the header are skipped, and so are those without
//! a letter or digit. Column names are compared by their letters and digits, in any case, so
//! `*Due Date` matches `due_date`.
//!
//! ```
//! # use sinbrook_formats::table::Table;
//! let table = Table::open("Limits\n\nLender;Limit\nmill;1.240,50\n".as_bytes(), &["lender", "limit"])?;
//! let (lender, limit) = (table.get_column("lender")?, table.get_column("limit")?);
//! for row in table.read_rows() {
//!     let row = row?;
//!     assert_eq!((row.number, row.get_text(lender)), (4, "mill"));
//!     assert_eq!(row.parse_amount(limit)?.to_string(), "1240.50");
//! }
//! # Ok::<(), sinbrook_formats::table::TableError>(())
//! ```

mod currency;
mod decimal;

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Read;

pub use currency::{denotes_currency, find_currency, is_common_currency_code, is_currency};
pub(crate) use decimal::has_two_decimals;
pub use decimal::{DecimalError, DecimalSeparator, parse_decimal};
use encoding_rs::{Encoding, UTF_8};
use sinbrook_protocol::Amount;
pub use sinbrook_protocol::ledger::numbers::fold_case;
use unicode_normalization::UnicodeNormalization;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows at the start of the file.
const HEADER_SEARCH_ROW_COUNT: usize = 50;
/// A longer row is not scored as a header, because scoring reads it once for each column name.
const MAX_HEADER_BYTES: usize = 8192;
/// The parser takes up to 16 bytes of memory for each byte of a row.
const MAX_ROW_BYTES: u64 = 256 << 10;
/// A last line that the reader appends. If it ends up inside a cell, that cell's quote was never closed.
const END_MARKER: &str = "\n\0";

/// Why a table cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// The bytes are not text in the named encoding.
    #[error("the file is not {0} text; save it as CSV UTF-8")]
    Encoding(&'static str),
    /// No row near the start has these columns.
    #[error("no header row has the columns: {0}")]
    MissingColumns(String),
    /// Two columns have this name.
    #[error("the header has more than one column named {0:?}")]
    DuplicateColumn(String),
    /// A row is malformed.
    #[error("row {row_number}: {cause}")]
    Row {
        /// See [`Row::number`].
        row_number: u64,
        /// What is wrong with it.
        cause: String,
    },
}

/// Decodes `bytes` by their byte order mark, or else as `encoding`.
pub fn decode_text<'a>(bytes: &'a [u8], encoding: &'static Encoding) -> Result<Cow<'a, str>, TableError> {
    let (text, encoding, has_errors) = encoding.decode(bytes);
    if has_errors || text.contains('\0') { Err(TableError::Encoding(encoding.name())) } else { Ok(text) }
}

/// Returns the form in which column names and keywords are compared: lowercase letters and digits, in NFKC.
pub fn normalize_keyword(text: &str) -> String {
    if text.is_ascii() {
        return text
            .chars()
            .filter(char::is_ascii_alphanumeric)
            .map(|character| character.to_ascii_lowercase())
            .collect();
    }
    text.nfkc().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// Returns `text` in NFC, so that an accent compares equal whether or not it is a separate character.
pub(crate) fn to_nfc(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { text.nfc().collect() }
}

/// Returns whether two texts have the same [`fold_case`].
pub fn is_equal_ignoring_case(first: &str, second: &str) -> bool {
    if first.is_ascii() && second.is_ascii() {
        first.eq_ignore_ascii_case(second)
    } else {
        fold_case(first) == fold_case(second)
    }
}

/// Returns whether a cell has no value. Accounting formats show zero as a dash, also beside a currency symbol.
pub(crate) fn is_blank(text: &str) -> bool {
    matches!(text.trim_matches(['$', '€', '£', ' ']), "" | "-" | "\u{2013}" | "\u{2014}")
}

/// A column of a [`Table`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column<'a> {
    index: usize,
    /// The name as the file spells it.
    pub name: &'a str,
}

impl Column<'_> {
    /// Returns the position from 1 in the form that [`Table::get_column`] takes, such as `#3`.
    pub fn format_position(self) -> String {
        format!("#{}", self.index + 1)
    }
}

/// A row that has at least one value.
#[derive(Clone, Debug)]
pub struct Row {
    /// The line of the file on which it starts, from 1.
    pub number: u64,
    /// It is the last row, and no line break follows it.
    pub is_unterminated: bool,
    cells: csv::StringRecord,
}

impl Row {
    /// Returns every cell, without surrounding white space.
    pub fn get_cells(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(trim_cell)
    }

    /// Returns the values of a title or a heading as one text.
    pub(crate) fn join_cells(&self) -> String {
        self.get_cells().filter(|cell| !is_blank(cell)).collect::<Vec<_>>().join(" ")
    }

    /// Returns a cell without surrounding white space. A cell beyond the end of the row is empty.
    pub fn get_text(&self, column: Column) -> &str {
        self.cells.get(column.index).map_or("", trim_cell)
    }

    /// Returns a cell as an amount, in any spelling that is unambiguous by itself.
    pub fn parse_amount(&self, column: Column) -> Result<Amount, TableError> {
        parse_decimal(self.get_text(column), None)
            .map_err(|error| self.create_error(format_args!("column {:?}: {error}", column.name)))
    }

    /// Returns an error that names this row.
    pub fn create_error(&self, cause: impl Display) -> TableError {
        TableError::Row { row_number: self.number, cause: cause.to_string() }
    }

    /// Returns whether a cell equals `name` as a keyword, which makes this row a candidate for the header.
    pub fn has_column(&self, name: &str) -> bool {
        self.find_columns(name).next().is_some()
    }

    fn find_columns(&self, name: &str) -> impl Iterator<Item = Column<'_>> {
        let keyword = normalize_keyword(name);
        self.list_columns().filter(move |column| !column.name.is_empty() && normalize_keyword(column.name) == keyword)
    }

    /// Returns the columns that this row has as a header, also those without a name.
    pub fn list_columns(&self) -> impl Iterator<Item = Column<'_>> {
        self.get_cells().enumerate().map(|(index, name)| Column { index, name })
    }
}

/// A CSV file whose header has been found.
#[derive(Debug)]
pub struct Table<'a> {
    text: Cow<'a, str>,
    separator: u8,
    header: Row,
}

impl<'a> Table<'a> {
    /// Opens UTF-8 text, or UTF-16 with a byte order mark, whose header has all of `required_columns`.
    pub fn open(bytes: &'a [u8], required_columns: &[&str]) -> Result<Self, TableError> {
        let count_columns = |row: &Row| required_columns.iter().filter(|name| row.has_column(name)).count();
        let table = Self::find(decode_text(bytes, UTF_8)?, count_columns);
        let is_missing = |name: &&str| !table.as_ref().is_some_and(|table| table.header.has_column(name));
        let missing_columns: Vec<&str> = required_columns.iter().copied().filter(is_missing).collect();
        table
            .filter(|_| missing_columns.is_empty())
            .ok_or_else(|| TableError::MissingColumns(missing_columns.join(", ")))
    }

    /// Takes as the header the first row, under any separator, with the highest `score`, if there is any row.
    pub fn find<Score: Ord>(text: Cow<'a, str>, score: impl Fn(&Row) -> Score) -> Option<Self> {
        // Each of several concatenated files may start with a byte order mark.
        let text = if text.contains('\u{feff}') { text.replace('\u{feff}', "").into() } else { text };
        let separators =
            SEPARATORS.into_iter().filter(|separator| *separator == b',' || text.as_bytes().contains(separator));
        let candidates = separators.flat_map(|separator| {
            let rows = split_rows(&text, separator).take(HEADER_SEARCH_ROW_COUNT).map_while(Result::ok);
            let rows = rows.filter(|row| row.cells.len() + row.cells.as_slice().len() <= MAX_HEADER_BYTES);
            rows.map(move |row| (separator, row))
        });
        let (separator, header) = candidates.min_by_key(|(_, row)| std::cmp::Reverse(score(row)))?;
        Some(Self { text, separator, header })
    }

    /// Returns the header row.
    pub fn get_header(&self) -> &Row {
        &self.header
    }

    /// Returns the rows above the header.
    pub fn read_title_rows(&self) -> impl Iterator<Item = Row> {
        split_rows(&self.text, self.separator).map_while(Result::ok).take_while(|row| row.number < self.header.number)
    }

    /// Returns an optional column.
    pub fn find_column(&self, name: &str) -> Result<Option<Column<'_>>, TableError> {
        let mut columns = self.header.find_columns(name);
        match (columns.next(), columns.next()) {
            (_, Some(_)) => Err(TableError::DuplicateColumn(name.into())),
            (column, None) => Ok(column),
        }
    }

    /// Returns a required column by its name, or by its position as in `#3`. The `#` is optional unless a name is `3`.
    pub fn get_column(&self, name: &str) -> Result<Column<'_>, TableError> {
        let find_by_position = |text: &str| self.header.list_columns().nth(text.parse::<usize>().ok()?.checked_sub(1)?);
        let column = name.strip_prefix('#').and_then(find_by_position);
        let column = if column.is_some() { column } else { self.find_column(name)?.filter(|_| !name.is_empty()) };
        column.or_else(|| find_by_position(name)).ok_or_else(|| TableError::MissingColumns(name.into()))
    }

    /// Fails if `row` is wider than the header, and the amount in `column` continues in the next cell as `8,500` does.
    pub fn check_amount_is_whole(&self, row: &Row, column: Column) -> Result<(), TableError> {
        if self.separator != b',' || row.cells.len() <= self.header.cells.len() {
            return Ok(());
        }
        let (text, next_text) = (row.get_text(column), row.cells.get(column.index + 1).unwrap_or_default());
        let continues_digits = text.ends_with(char::is_numeric) && next_text.starts_with(char::is_numeric);
        if continues_digits
            && !matches!(parse_decimal(&format!("{text},{next_text}"), None), Err(DecimalError::Invalid(_)))
        {
            return Err(row.create_error(format_args!(
                "it has more cells than the header, and {text:?} and {next_text:?} may be one amount; \
                 quote amounts that contain ','"
            )));
        }
        Ok(())
    }

    /// Returns the rows below the header, except repeats of it, as in concatenated files.
    ///
    /// A value beyond the header is an error. With commas, so is one beyond the last named column, because
    /// an unquoted `1,240.00` would be read as `1`.
    pub fn read_rows(&self) -> impl Iterator<Item = Result<Row, TableError>> {
        let named_columns =
            self.header.get_cells().enumerate().filter(|(_, name)| !name.is_empty() || self.separator != b',');
        let column_count = named_columns.last().map_or(0, |(index, _)| index + 1);
        let rows = split_rows(&self.text, self.separator);
        let is_header = |row: &Row| {
            self.header.list_columns().all(|column| is_equal_ignoring_case(row.get_text(column), column.name))
                && row.get_cells().skip(self.header.cells.len()).all(str::is_empty)
        };
        let is_data = move |row: &Row| row.number > self.header.number && !is_header(row);
        rows.filter(move |row| row.as_ref().map_or(true, is_data)).map(move |row| {
            let row = row?;
            let last_index = row.get_cells().enumerate().skip(column_count).filter(|(_, cell)| !cell.is_empty()).last();
            let cause = match last_index {
                None => return Ok(row),
                Some((index, cell)) if index < self.header.cells.len() => format!(
                    "column {} has the value {cell:?} but no name; name that column in the header, move it before the named ones, or",
                    index + 1
                ),
                Some(_) => format!("it has more values than the header's {column_count} columns;"),
            };
            Err(row.create_error(format_args!("{cause} quote values that contain {:?}", char::from(self.separator))))
        })
    }
}

/// Removes white space, and the quotes that the CSV parser keeps when a space precedes them.
fn trim_cell(cell: &str) -> &str {
    let trimmed = cell.trim();
    let unquoted = trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    unquoted.filter(|_| cell.starts_with(' ')).map_or(trimmed, str::trim)
}

fn split_rows(text: &str, separator: u8) -> impl Iterator<Item = Result<Row, TableError>> {
    let input = text.as_bytes().chain(END_MARKER.as_bytes()).take(0);
    let mut builder = csv::ReaderBuilder::new();
    let mut records = builder.delimiter(separator).has_headers(false).flexible(true).from_reader(input).into_records();
    let read_row = move || {
        records.reader_mut().get_mut().set_limit(MAX_ROW_BYTES);
        let start = records.reader().position().clone();
        let record = records.next();
        let is_over_limit = records.reader().get_ref().limit() == 0;
        // The reader's position precedes the empty lines that it skips, and it counts only line feeds.
        let line_breaks =
            text.as_bytes().get(start.byte() as usize..)?.iter().take_while(|byte| b"\r\n".contains(byte));
        let number = (start.line() + line_breaks.filter(|&&byte| byte == b'\n').count() as u64).max(start.record() + 1);
        let is_unterminated = records.reader().position().byte() > text.len() as u64 && !text.ends_with(['\r', '\n']);
        let cause = match record {
            _ if is_over_limit => format!("it has more than {MAX_ROW_BYTES} bytes, or a quote is not closed"),
            Some(Ok(cells)) if cells.as_slice().ends_with(END_MARKER) => "a quote is not closed".into(),
            // Valid UTF-8 in memory cannot make the reader fail.
            record => return Some(Ok(Row { number, is_unterminated, cells: record?.ok()? })),
        };
        Some(Err(TableError::Row { row_number: number, cause }))
    };
    let has_value = |row: &Row| row.cells.as_slice().contains(char::is_alphanumeric);
    std::iter::from_fn(read_row).filter(move |row| row.as_ref().map_or(true, has_value))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_limits(bytes: &[u8]) -> Result<Vec<(u64, String, i64)>, TableError> {
        let table = Table::open(bytes, &["firm_name", "limit"])?;
        let (name, limit) = (table.get_column("firm_name")?, table.get_column("limit")?);
        let convert_row = |row: Row| Ok((row.number, row.get_text(name).to_owned(), row.parse_amount(limit)?.0));
        table.read_rows().map(|row| convert_row(row?)).collect()
    }

    #[test]
    fn reads_common_spellings_with_their_row_numbers() {
        for (text, row_number) in [
            ("firm_name,limit\nMüller,1240.50", 2),
            ("firm_name,limit\rMüller,1240.50\r", 2),
            ("\u{feff}*Firm Name;LIMIT;\r\n\r\n;;\r\nMüller;1.240,50;\r\n", 4),
            ("sep=|\nLimits, May\n\nlimit|firm_name\n1 240,5| Müller \n", 5),
            ("firm_name\tnote\tlimit\nMüller\t\"a\nb\"\t\"$1,240.50\"\n", 2),
            ("firm_name,limit\nfirm_name,limit\nMüller,1240.50", 3),
            ("```csv\n|firm_name|limit|\n|---|--:|\n|Müller|1240.5|\n```\n", 4),
            ("limit, firm_name\n1240.5, \"Müller\"\n", 2),
        ] {
            assert_eq!(read_limits(text.as_bytes()), Ok(vec![(row_number, "Müller".into(), 124_050)]), "{text:?}");
        }
    }

    #[test]
    fn reads_utf16_with_a_byte_order_mark() {
        let bytes: Vec<u8> = "\u{feff}firm_name\tlimit\nÅ\t1".encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_limits(&bytes), Ok(vec![(2, "Å".into(), 100)]));
    }

    #[test]
    fn names_the_cause_of_a_malformed_file() {
        for (bytes, expected) in [
            (&b""[..], "no header row has the columns: firm_name, limit"),
            (b"Title\nfirm_name;amount\n", "no header row has the columns: limit"),
            (b"firm_name,limit,Limit\n", "more than one column named \"limit\""),
            (b"firm_name,limit\nM\xfcller,1\n", "not UTF-8 text"),
            (b"firm_name,limit\nmill,1,240.00\n", "row 2: it has more values"),
            (b"firm_name,limit,\nmill,1,CR\n", "row 2: column 3 has the value \"CR\" but no name; name that column"),
            (b"firm_name,limit,\nmill,1,240.00\n", "or quote values that contain ','"),
            (b"firm_name,limit,note\nmill,1,\"open\nfarm,2,\n", "row 2: a quote is not closed"),
            (b"firm_name;limit\nmill;1.240\n", "row 2: column \"limit\": amount \"1.240\" is ambiguous"),
        ] {
            let message = read_limits(bytes).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
