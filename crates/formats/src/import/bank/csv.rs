//! Reads the CSV exports of banks.

use std::borrow::Cow;

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::balances::BalanceEvidence;
use super::batches::{BatchParts, mark_itemized_credits};
use super::direction::{DirectionReader, Movement, find_sign_column};
use super::running_balance::{BalanceCells, check_running_balance};
use super::statement::{BankStatement, BankTransaction, normalize_identifier};
use super::status::{find_status_ambiguity, is_status_heading, update_pending_heading};
use super::unknown_columns::{
    MAX_DESCRIPTIVE_COLUMN_COUNT, assign_by_values, ignore_descriptive_columns, mentions_field,
};
use crate::import::cells::CellReader;
use crate::import::column_review::build_column_layout;
use crate::import::columns::{ColumnMapping, find_heading_currency};
use crate::import::dates::is_date;
use crate::import::error::{ImportError, check_document_count};
use crate::import::field::Field;
use crate::import::format::FormatOptions;
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, Row, Table, TableError, is_blank};

/// The most further columns in which the other party's name is looked for.
const MAX_OTHER_NAME_COUNT: usize = 8;
/// A longer row below the header is a notice, which may mention any currency.
const MAX_HEADING_WORD_COUNT: usize = 7;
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
    let balances = BalanceEvidence::from_cells(&cells);
    let direction = DirectionReader::new(&cells, &balances);
    ignore_descriptive_columns(&mut cells, &mapping, direction.is_signed());
    let mut statement = BankStatement { column_layout: build_column_layout(&cells, &mapping), ..Default::default() };
    let mut unread_columns: Vec<_> = cells.list_unassigned_columns().chain(cells.list_columns(Field::Ignore)).collect();
    let is_name =
        |column: &Column| !mapping.is_given(Field::Counterparty) && mentions_field(column, &[Field::Counterparty]);
    let name_columns: Vec<_> = unread_columns.iter().copied().filter(is_name).take(MAX_OTHER_NAME_COUNT).collect();
    unread_columns.truncate(MAX_DESCRIPTIVE_COLUMN_COUNT);
    let includes_charges = balances.deducts_charges || has_gross_amounts(&cells, &unread_columns);
    let given_columns = mapping.list_given_columns(&table);
    unread_columns.retain(|column| !given_columns.contains(column));
    let mut heading_currency =
        table.read_title_rows().find_map(|row| find_heading_currency(&row.join_cells(), &options.own_name));
    let mut pending_heading = table.read_title_rows().fold(None, |heading, row| update_pending_heading(heading, &row));
    let (mut rows, words, mut are_dated) = (table.read_rows().peekable(), &VOCABULARY.words, Vec::new());
    let (mut balance_cells, mut pending_rows, mut has_bare_charge) = (Vec::new(), Vec::new(), false);
    while let Some(row) = rows.next().transpose()? {
        let mut statuses = cells.list_texts(&row, &[Field::Status, Field::ValueDate, Field::BookingDate, Field::Kind]);
        let pending_status = statuses.find(|text| words.pending.contains(text));
        let previous_date = statement.items.last().map(|previous| previous.value_date);
        let mut transaction = read_transaction(&cells, &direction, &row, pending_status.is_some(), previous_date)?;
        if transaction.amount == Amount::ZERO {
            pending_heading = update_pending_heading(pending_heading, &row);
            let heading = row.join_cells();
            if !cells.is_transaction(&row) && heading.split_whitespace().count() <= MAX_HEADING_WORD_COUNT {
                heading_currency = find_heading_currency(&heading, &options.own_name).or(heading_currency);
            }
            if let Some(previous) = statement.items.last_mut() {
                previous.other_text += &format!(" {} {}", transaction.reference, transaction.other_text);
            }
            has_bare_charge |= cells.is_transaction(&row)
                && cells
                    .read_amount(&row, Field::Charge)
                    .is_ok_and(|charge| charge.unwrap_or_default() != Amount::ZERO);
            statement.skipped.push(transaction.to_skipped("it is a total or a footer, or has no amount"));
            check_document_count(statement.skipped.len())?;
            continue;
        }
        cells.check_row_is_whole(&row)?;
        let mut parts = BatchParts::default();
        let section_ambiguity =
            pending_heading.as_ref().map(|heading| format!("below the heading {heading:?} it may not be booked"));
        while let Some(Ok(next)) = rows.next_if(|next| next.as_ref().is_ok_and(|next| has_only_text(&cells, next))) {
            if is_status_heading(&next.join_cells()) {
                pending_heading = update_pending_heading(pending_heading, &next);
            }
            parts.add_row(&next);
            transaction.reference += &format!(", {}", join_cells(&cells, &next, &TEXT_FIELDS));
        }
        let kind = cells.find_text(&row, Field::Kind).unwrap_or_default();
        let text = format!("{kind} {}", transaction.reference);
        transaction.is_reversal |= words.returns.has_phrase_of(&text)
            || (transaction.amount < Amount::ZERO && words.debit_returns.has_phrase_of(&text));
        let is_unchanged = balances.unchanged_rows.contains(&row.number);
        let status_ambiguity = find_status_ambiguity(&cells, &row, &unread_columns);
        let batch_ambiguity = parts.find_ambiguity(&cells, &row, &transaction, &unread_columns);
        transaction.is_batch = batch_ambiguity.is_some();
        transaction.ambiguity =
            (transaction.ambiguity.take()).or(status_ambiguity).or(section_ambiguity).or(batch_ambiguity).or_else(
                || is_unchanged.then(|| "it leaves the balance unchanged, and may have moved no money".into()),
            );
        transaction.currency = transaction.currency.or_else(|| heading_currency.clone());
        if includes_charges {
            transaction.charge = Amount::ZERO;
        }
        transaction.other_names = name_columns.iter().map(|column| row.get_text(*column).into()).collect();
        let [balance, charge] =
            [Field::Balance, Field::Charge].map(|field| cells.read_amount(&row, field).ok().flatten());
        let row_cells = BalanceCells { balance, charge: charge.unwrap_or_default().abs() };
        match pending_status {
            Some(_) => pending_rows
                .push((BankTransaction { booking_date: transaction.value_date, ..transaction.clone() }, row_cells)),
            None => balance_cells.push(row_cells),
        }
        statement.add_transaction(transaction, pending_status)?;
        are_dated.resize(statement.items.len(), cells.is_transaction(&row));
    }
    mark_itemized_credits(&mut statement.items, &are_dated);
    // A footer gives its currency to the rows above it.
    let unlabelled_items = statement.items.iter_mut().filter(|item| item.currency.is_none());
    unlabelled_items.for_each(|item| item.currency.clone_from(&heading_currency));
    statement.set_default_account(&find_title_account(&table).unwrap_or_default());
    // A row with only a charge changes the balance, and is no item.
    if cells.has_field(Field::Balance) && !has_bare_charge {
        check_running_balance(&mut statement, &balance_cells, &pending_rows);
    }
    Ok(statement)
}

/// Returns whether the amounts include the charges, as their name or a column of net amounts shows.
fn has_gross_amounts(cells: &CellReader, unread_columns: &[Column]) -> bool {
    let has_net_amount = |row: Row| {
        let read_amount =
            |field| cells.read_amount(&row, field).ok().flatten().filter(|amount| *amount != Amount::ZERO);
        let amounts = read_amount(Field::Credit).or_else(|| read_amount(Field::Amount)).zip(read_amount(Field::Charge));
        amounts.is_some_and(|(amount, charge)| {
            let mut texts = unread_columns.iter().map(|column| row.get_text(*column));
            texts.any(|text| cells.parse_amount(&row, Field::Amount, text) == Ok(amount - charge.abs()))
        })
    };
    cells.has_field(Field::Charge)
        && (VOCABULARY.words.gross.has_phrase_of(cells.get_name(Field::Amount))
            || cells.read_transaction_rows().any(has_net_amount))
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
    direction: &DirectionReader,
    row: &Row,
    is_pending: bool,
    previous_date: Option<Date>,
) -> Result<BankTransaction, TableError> {
    let find_text = |field| cells.find_text(row, field);
    let reference = join_cells(cells, row, &[Field::Reference]);
    let has_date = [Field::ValueDate, Field::BookingDate].into_iter().filter_map(find_text).any(is_date);
    let lacks_text = reference.is_empty() && find_text(Field::Counterparty).is_none();
    let is_footer = !has_date && (lacks_text || row.get_cells().any(|cell| VOCABULARY.is_total_label(cell)));
    let movement = if is_footer { Movement::default() } else { direction.read_movement(cells, row)? };
    let (field, amount) = (movement.field.unwrap_or(Field::Amount), movement.amount);
    let currency_conflict = cells.find_currency_conflict(row, &[field]);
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
        is_reversal: movement.is_reversal,
        ambiguity: movement.ambiguity.or(currency_conflict),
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
        transaction.ambiguity.get_or_insert_with(|| "it has no date of its own, and may not be booked".into());
    }
    let value_date = own_date.or(previous_date).ok_or_else(|| cells.create_error(row, date_field, "it is empty"))?;
    let booking_date = cells.read_date(row, Field::BookingDate).ok().flatten().unwrap_or(value_date);
    if amount > Amount::ZERO {
        transaction.charge = cells.read_amount(row, Field::Charge)?.unwrap_or_default().abs();
    } else {
        transaction.debit_charge = cells.read_amount(row, Field::Charge).ok().flatten().unwrap_or_default().abs();
    }
    Ok(BankTransaction { value_date, booking_date, ..transaction })
}
