//! Reads the CSV exports of banks.

use std::borrow::Cow;

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::direction::{DirectionEvidence, find_sign_column, read_signed_amount};
use super::statement::{BankStatement, BankTransaction, normalize_identifier};
use super::unknown_columns::{assign_by_values, ignore_descriptive_columns, mentions_field};
use crate::import::cells::CellReader;
use crate::import::columns::{ColumnMapping, find_heading_currency};
use crate::import::dates::is_date;
use crate::import::error::{ImportError, check_document_count};
use crate::import::field::Field;
use crate::import::format::FormatOptions;
use crate::import::layout::ColumnLayout;
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, Row, Table, TableError, is_blank};

/// The most further columns in which the other party's name is looked for.
const MAX_OTHER_NAME_COUNT: usize = 8;
const TEXT_FIELDS: [Field; 4] = [Field::Counterparty, Field::Payee, Field::Reference, Field::Kind];

pub(super) fn parse_csv(text: Cow<str>, options: &FormatOptions) -> Result<BankStatement, ImportError> {
    let mut mapping = ColumnMapping::parse(options, &VOCABULARY.bank_columns)?;
    let table = mapping.find_table(text)?;
    let mut cells = CellReader::new(&table, &mapping)?;
    assign_by_values(&mut cells, &mapping);
    cells.require_fields(&[
        ("value_date", cells.has_field(Field::ValueDate) || cells.has_field(Field::BookingDate)),
        ("amount", cells.has_field(Field::Amount) || cells.has_field(Field::Credit)),
        ("reference", cells.has_field(Field::Reference)),
    ])?;
    if !cells.has_field(Field::Sign) && !mapping.is_given(Field::Sign) {
        let sign_column = find_sign_column(&cells);
        cells.columns.extend(sign_column.map(|column| (Field::Sign, column)));
    }
    let direction = DirectionEvidence::from_cells(&cells);
    ignore_descriptive_columns(&mut cells, &mapping, matches!(direction, DirectionEvidence::Credits));
    let mut statement = BankStatement { column_layout: ColumnLayout::new(&cells, &mapping), ..Default::default() };
    let unread_columns = cells.list_unassigned_columns().chain(cells.list_columns(Field::Ignore));
    let is_name =
        |column: &Column| !mapping.is_given(Field::Counterparty) && mentions_field(column, &[Field::Counterparty]);
    let name_columns: Vec<_> = unread_columns.filter(is_name).take(MAX_OTHER_NAME_COUNT).collect();
    let title_currency = table.read_title_rows().find_map(|row| find_heading_currency(&row.join_cells()));
    let mut pending_heading = table.read_title_rows().last().and_then(|row| update_pending_heading(None, &row));
    let (mut rows, words) = (table.read_rows().peekable(), &VOCABULARY.words);
    while let Some(row) = rows.next().transpose()? {
        let mut statuses = cells.list_texts(&row, &[Field::Status, Field::ValueDate, Field::BookingDate, Field::Kind]);
        let pending_status = statuses.find(|text| words.pending.contains(text));
        let previous_date = statement.items.last().map(|previous| previous.value_date);
        let mut transaction = read_transaction(&cells, &row, pending_status.is_some(), previous_date)?;
        if transaction.amount == Amount::ZERO {
            pending_heading = update_pending_heading(pending_heading, &row);
            if let Some(previous) = statement.items.last_mut() {
                previous.other_text += &format!(" {} {}", transaction.reference, transaction.other_text);
            }
            statement.skipped.push(transaction.to_skipped("it is a total or a footer, or has no amount"));
            check_document_count(statement.skipped.len())?;
            continue;
        }
        let section_ambiguity =
            pending_heading.as_ref().map(|heading| format!("below the heading {heading:?} it may not be booked"));
        while let Some(Ok(next)) = rows.next_if(|next| next.as_ref().is_ok_and(|next| has_only_text(&cells, next))) {
            if is_status_heading(&next.join_cells()) {
                pending_heading = update_pending_heading(pending_heading, &next);
            }
            transaction.reference += &format!(", {}", join_cells(&cells, &next, &TEXT_FIELDS));
        }
        let kind = cells.find_text(&row, Field::Kind).unwrap_or_default();
        transaction.is_reversal |= words.returns.has_phrase_of(&format!("{kind} {}", transaction.reference));
        transaction.ambiguity = direction.find_ambiguity(&cells, &row).or(transaction.ambiguity).or(section_ambiguity);
        transaction.currency = transaction.currency.or_else(|| title_currency.clone());
        transaction.other_names = name_columns.iter().map(|column| row.get_text(*column).into()).collect();
        statement.add_transaction(transaction, pending_status)?;
    }
    statement.set_default_account(&find_title_account(&table).unwrap_or_default());
    Ok(statement)
}

/// Returns the heading, such as `Pending transactions`, that applies below `row` if `heading` applies above it.
fn update_pending_heading(heading: Option<String>, row: &Row) -> Option<String> {
    let text = row.join_cells();
    let is_heading =
        !text.contains(char::is_numeric) && (row.get_cells().next() != Some("") || is_status_heading(&text));
    if is_heading { Some(text).filter(|text| VOCABULARY.words.pending.has_phrase_of(text)) } else { heading }
}

/// Returns whether `text` is a heading in any column, as `Pending` and `Posted transactions` are. `Processing fee` may
/// continue the text of a transaction.
fn is_status_heading(text: &str) -> bool {
    let words = &VOCABULARY.words;
    [&words.pending, &words.booked]
        .iter()
        .any(|list| list.contains(text) || (list.has_phrase_of(text) && words.transactions.has_phrase_of(text)))
}

/// Returns whether `row` continues the text of the row above it.
fn has_only_text(cells: &CellReader, row: &Row) -> bool {
    let mut value_columns = cells.columns.iter().filter(|(field, _)| field.is_date() || field.is_amount());
    value_columns.all(|(_, column)| is_blank(row.get_text(*column)))
}

fn join_cells(cells: &CellReader, row: &Row, fields: &[Field]) -> String {
    cells.list_texts(row, fields).collect::<Vec<_>>().join(", ")
}

/// Returns the cells of `row` that are neither its reference nor a date, an amount or an account.
fn join_other_cells(cells: &CellReader, row: &Row) -> String {
    let is_other = |column: &Column| match cells.find_field(*column) {
        Some(Field::Reference | Field::Account | Field::OtherAccount) => false,
        Some(field) if field.is_date() => !is_date(row.get_text(*column)),
        field => !field.is_some_and(Field::is_amount),
    };
    let columns = cells.table.get_header().list_columns().take(row.get_cells().count()).filter(is_other);
    columns.map(|column| row.get_text(column)).collect::<Vec<_>>().join(" ")
}

/// Returns why `row`, which has no pending status, may not be booked.
fn find_status_ambiguity(cells: &CellReader, row: &Row) -> Option<String> {
    let words = &VOCABULARY.words;
    let find_label =
        |text| str::split(text, |character: char| !character.is_alphanumeric()).find(|word| !word.is_empty());
    let labels = cells.list_texts(row, &[Field::Reference]).filter_map(find_label);
    let mut statuses =
        cells.list_texts(row, &[Field::Status]).chain(labels.filter(|label| words.pending.contains(label)));
    let lacks_booking = cells.has_field(Field::BookingDate)
        && cells.list_texts(row, &[Field::BookingDate, Field::Status]).next().is_none();
    match statuses.find(|status| !words.booked.contains(status)) {
        Some(status) => Some(format!("its status {status:?} may not mean that it is booked")),
        None => lacks_booking.then(|| "it has no booking date, and may not be booked".into()),
    }
}

/// Returns the account of a title row such as `IBAN;DE02 1203` or `Account: 1203`.
fn find_title_account(table: &Table) -> Option<String> {
    table.read_title_rows().find_map(|row| {
        let mut parts = row.get_cells().flat_map(|cell| cell.split(':')).filter(|part| !is_blank(part));
        let (label, account) = (parts.next()?, parts.next()?);
        let is_label =
            [Field::Account, Field::OtherAccount].iter().any(|field| VOCABULARY.bank_columns[field].contains(label));
        (is_label && account.contains(char::is_numeric)).then(|| account.into())
    })
}

/// The amount of a total or a footer is zero. A row without a date gets `previous_date`, because some banks date only
/// the first row of a day. It is ambiguous, because others leave a pending row undated.
fn read_transaction(
    cells: &CellReader,
    row: &Row,
    is_pending: bool,
    previous_date: Option<Date>,
) -> Result<BankTransaction, TableError> {
    let find_text = |field| cells.find_text(row, field);
    let reference = join_cells(cells, row, &[Field::Reference]);
    let has_date = [Field::ValueDate, Field::BookingDate].into_iter().filter_map(find_text).any(is_date);
    let lacks_text = reference.is_empty() && find_text(Field::Counterparty).is_none();
    let is_footer = !has_date && (lacks_text || row.get_cells().any(|cell| VOCABULARY.is_total_label(cell)));
    let (field, amount) = if is_footer { (Field::Amount, Amount::ZERO) } else { read_signed_amount(cells, row)? };
    // A file with one column for the other party may call it the payee in both directions.
    let payee = find_text(Field::Payee).filter(|_| amount < Amount::ZERO || !cells.has_field(Field::Counterparty));
    let [account, other_account, bank_reference, balance] =
        [Field::Account, Field::OtherAccount, Field::BankReference, Field::Balance]
            .map(|field| find_text(field).and_then(normalize_identifier));
    let mut transaction = BankTransaction {
        row: Some(row.number),
        amount,
        currency: cells.read_currency(row, field),
        counterparty: payee.or(find_text(Field::Counterparty)).unwrap_or_default().into(),
        reference,
        account,
        other_account,
        bank_reference,
        balance: balance.map(|digits| digits.trim_end_matches('0').into()),
        is_reversal: field == Field::Credit && amount < Amount::ZERO,
        ambiguity: find_status_ambiguity(cells, row),
        other_text: join_other_cells(cells, row),
        ..BankTransaction::default()
    };
    if amount == Amount::ZERO || is_pending {
        let mut dates = [Field::ValueDate, Field::BookingDate].into_iter().filter(|_| is_pending);
        transaction.value_date = dates.find_map(|field| cells.read_date(row, field).ok()?).unwrap_or_default();
        return Ok(transaction);
    }
    let date_field = if find_text(Field::ValueDate).is_none() && cells.has_field(Field::BookingDate) {
        Field::BookingDate
    } else {
        Field::ValueDate
    };
    let own_date = cells.read_date(row, date_field)?;
    if own_date.is_none() {
        transaction.ambiguity = Some("it has no date of its own, and may not be booked".into());
    }
    let value_date = own_date.or(previous_date).ok_or_else(|| cells.create_error(row, date_field, "it is empty"))?;
    let booking_date = cells.read_date(row, Field::BookingDate).ok().flatten().unwrap_or(value_date);
    if amount > Amount::ZERO {
        transaction.charge = cells.read_amount(row, Field::Charge)?.unwrap_or_default().abs();
    }
    Ok(BankTransaction { value_date, booking_date, ..transaction })
}
