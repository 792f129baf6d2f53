//! Finds the columns of a file of invoices whose values do not fit the meaning of their names.

use std::collections::HashMap;
use std::ops::Range;

use sinbrook_protocol::Amount;

use crate::import::cells::CellReader;
use crate::import::columns::read_flag;
use crate::import::columns::{ColumnMapping, split_header};
use crate::import::field::{Field, Layout};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY, fold_word};
use crate::table::{Column, Row, find_currency, has_two_decimals, is_blank};

const UNIT: i64 = 100;
/// A larger value is no code of a status.
const MAX_FLAG: i64 = 2 * UNIT;
/// A flag is taken for an amount if it is at least this share of its total.
const MIN_PAID_PERCENT: i64 = 5;
const MAX_DAY_COUNT: i64 = 366 * UNIT;
/// The numbers by which a spreadsheet stores the dates from 2020 to 2050.
const DATE_SERIALS: Range<i64> = 43_831 * UNIT..54_789 * UNIT;
/// The highest rate of tax, in hundredths of a percent.
const MAX_TAX_RATE: i64 = 30 * UNIT;
/// The common rates that are no multiple of a half percent, in the same unit.
const UNEVEN_TAX_RATES: [i64; 7] = [210, 260, 370, 380, 480, 770, 810];

/// Takes their fields from the columns that may be flags, day counts or row counters, so that they need confirmation.
pub(super) fn unassign_implausible_columns(cells: &mut CellReader, mapping: &ColumnMapping, layout: Layout) {
    for field in [Field::OpenAmount, Field::PaidAmount, Field::CreditedAmount] {
        let columns = cells.list_columns(field).filter(|column| !is_named_as_amount(column.name));
        let is_implausible = |column: &Column| !mapping.is_given(field) && may_be_count(cells, mapping, *column);
        for column in columns.filter(is_implausible).collect::<Vec<_>>() {
            cells.unassign_column(column);
        }
    }
    let payee_column = cells.list_columns(Field::PaidFlag).find(|column| has_payee_names(cells, *column));
    if let Some(column) = payee_column.filter(|_| !mapping.is_given(Field::PaidFlag) && !mapping.is_given(Field::Payee))
        && !cells.has_field(Field::Payee)
    {
        cells.columns.retain(|(_, used)| *used != column);
        cells.columns.push((Field::Payee, column));
    }
    let number_column = cells.list_columns(Field::Number).next();
    if let Some(column) = number_column.filter(|_| layout == Layout::Plain && !mapping.is_given(Field::Number))
        && let Some(other) = find_likelier_number_column(cells, mapping, column)
    {
        cells.unassign_column(column);
        cells.columns.retain(|(_, used)| *used != other);
        cells.columns.push((Field::Number, other));
    }
}

/// Returns whether `column` is the English `Payee`, and not the French flag `Payée` without its accent.
fn has_payee_names(cells: &CellReader, column: Column) -> bool {
    let is_name = |row: Row| read_flag(row.get_text(column), RowStatus::Paid, RowStatus::Open) == RowStatus::Unknown;
    let mut rows = cells.read_transaction_rows().filter(|row| !is_blank(row.get_text(column))).peekable();
    column.name.trim().eq_ignore_ascii_case("payee") && rows.peek().is_some() && rows.all(is_name)
}

fn is_named_as_amount(name: &str) -> bool {
    let word = fold_word(name);
    split_header(name).1.is_some() || VOCABULARY.words.amount_stems.has_part_of(&word)
}

fn read_total(cells: &CellReader, row: &Row) -> Option<i64> {
    let mut fields = [Field::Total, Field::Amount, Field::NetAmount].into_iter();
    fields.find_map(|field| cells.read_amount(row, field).ok()?).map(|total| total.0.abs())
}

/// Returns whether `column` has only flags or day counts, and no row shows that they are parts of the totals.
fn may_be_count(cells: &CellReader, mapping: &ColumnMapping, column: Column) -> bool {
    let (mut are_flags, mut are_days, mut is_constant, mut has_other_total) = (true, true, true, false);
    let mut first = None;
    for row in cells.read_transaction_rows() {
        let text = row.get_text(column);
        let Ok(Amount(value)) = cells.parse_amount(&row, Field::Amount, text).map(Amount::abs) else { continue };
        let Some(total) = read_total(cells, &row) else { continue };
        let (first_value, first_total) = *first.get_or_insert((value, total));
        (is_constant, has_other_total) = (is_constant && value == first_value, has_other_total || total != first_total);
        if value == 0 {
            continue;
        }
        let paid = cells.list_columns(Field::PaidAmount).all(|other| other != column).then_some(Field::PaidAmount);
        let paid = paid.and_then(|field| cells.read_amount(&row, field).ok()?).unwrap_or_default();
        are_flags &= value <= MAX_FLAG && 100 * value < MIN_PAID_PERCENT * total;
        are_days &= (value <= MAX_DAY_COUNT || DATE_SERIALS.contains(&value)) && !has_two_decimals(text);
        if !(are_flags || are_days)
            || value % UNIT != 0
            || value == total - paid.0.abs()
            || find_currency(text).is_some()
        {
            return false;
        }
    }
    let has_value = first.is_some_and(|(value, _)| value != 0 || !is_constant);
    // Several invoices may have had equal payments, but `Payment` may also be their terms.
    let may_be_terms = cells.find_field(column) == Some(Field::OpenAmount)
        || VOCABULARY.find_type(column.name) == Some(RowType::Payment);
    let is_period =
        mapping.list_fields(column.name).contains(&Field::DueDate) || (may_be_terms && is_constant && has_other_total);
    has_value && (are_flags || (are_days && is_period))
}

/// Returns the column that more likely has the numbers than `column`, whose name may be that of any counter.
fn find_likelier_number_column<'a>(
    cells: &CellReader<'a>,
    mapping: &ColumnMapping,
    column: Column,
) -> Option<Column<'a>> {
    let (header, generic_names) = (cells.table.get_header(), &VOCABULARY.words.generic_numbers);
    if !generic_names.contains(column.name) {
        return None;
    }
    let list_rows = || cells.read_transaction_rows();
    let is_counter = header.list_columns().next() == Some(column)
        && list_rows().zip(1..).all(|(row, count): (_, u64)| row.get_text(column).parse() == Ok(count));
    let is_candidate = |other: &Column| {
        let fields = mapping.list_fields(other.name);
        let is_free = match cells.find_field(*other) {
            None => is_counter || !VOCABULARY.words.references.has_phrase_of(other.name),
            Some(Field::Note) => is_counter,
            Some(Field::Invoice) => is_counter && !cells.has_field(Field::Kind),
            Some(_) => false,
        };
        fields.contains(&Field::Number)
            && is_free
            && !generic_names.contains(other.name)
            && list_rows().all(|row| row.get_text(*other).contains(char::is_numeric))
    };
    header.list_columns().find(is_candidate)
}

/// Returns whether the tax column may have the rates of the amounts in `net_field`: each value could be one, and as
/// amounts they do not fit.
pub(super) fn may_have_tax_rates(cells: &CellReader, net_field: Field) -> bool {
    if is_named_as_amount(cells.get_name(Field::Tax)) {
        return false;
    }
    let (mut first, mut is_constant, mut has_other_net) = (None, true, false);
    let (mut are_round, mut has_misfit, mut has_other_format) = (true, false, false);
    let (mut taxes_by_rate, mut has_common_rate) = (HashMap::new(), false);
    for row in cells.read_transaction_rows() {
        let [net, tax] = [net_field, Field::Tax].map(|field| cells.read_amount(&row, field).ok().flatten());
        let [net, tax] = [net, tax].map(|amount| amount.unwrap_or_default().0.abs());
        let [net_text, tax_text] =
            [net_field, Field::Tax].map(|field| cells.find_text(&row, field).unwrap_or_default());
        if tax > MAX_TAX_RATE || find_currency(tax_text).is_some() {
            return false;
        } else if tax == 0 || net == 0 {
            continue;
        }
        let (first_net, first_tax) = *first.get_or_insert((net, tax));
        (is_constant, has_other_net) =
            (is_constant && tax == first_tax, has_other_net || net.abs_diff(first_net) > 100);
        // A spreadsheet stores 19% as 0.19.
        are_round &= tax % 10 == 0 || tax <= MAX_TAX_RATE / 100;
        let mut rates = (250..=MAX_TAX_RATE).step_by(50).chain(UNEVEN_TAX_RATES);
        let rate = rates.find(|rate| (i128::from(net) * i128::from(*rate) / 10_000).abs_diff(i128::from(tax)) <= 2);
        has_misfit |= rate.is_none();
        has_common_rate |= rate.is_some_and(|rate| *taxes_by_rate.entry(rate).or_insert(tax) != tax);
        has_other_format |=
            net != 100 * UNIT && net_text.ends_with("00") && has_two_decimals(net_text) && !has_two_decimals(tax_text);
    }
    // Different values that are the same share of their rows are amounts in any format.
    (is_constant && has_other_net) || (are_round && (has_misfit || (has_other_format && !has_common_rate)))
}
