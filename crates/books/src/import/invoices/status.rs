//! Finds what, besides its amounts, says that a row is not plainly owed.

use sinbrook_protocol::Amount;

use super::amounts::AmountReader;
use super::remarks::Remark;
use super::remarks::StatementKind::{Assignment, Collection, Method, Payment};
use crate::import::cells::CellReader;
use crate::import::columns::parse_numeric_flag;
use crate::import::dates::is_informal_date;
use crate::import::field::Field;
use crate::import::item::{ImportItem, ItemKind};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY};
use crate::table::{Column, DecimalError, Row, is_blank, parse_decimal, to_nfc};

/// A shorter word in free text is more likely a code than a type.
pub(super) const MIN_KEYWORD_LETTERS: usize = 4;
/// The most words of a clause that has only an amount and a date, as `EUR 200 by bank transfer on 3 Jan 2027` does.
const MAX_DATED_AMOUNT_WORD_COUNT: usize = 10;

/// Returns the status that applies to `row`, and a clause that names its cause.
pub(super) fn read_status(cells: &CellReader, amounts: &AmountReader, row: &Row) -> (RowStatus, String) {
    let classify_cell = |&(field, column): &(Field, Column<'_>)| {
        let text = Some(row.get_text(column)).filter(|text| !is_blank(text))?;
        let status = match field {
            Field::Status => VOCABULARY.get_status(text),
            Field::OpenFlag => read_flag(text, RowStatus::Open, RowStatus::Paid),
            Field::PaidFlag => read_flag(text, RowStatus::Paid, RowStatus::Open),
            Field::CancelledFlag => read_flag(text, RowStatus::Cancelled, RowStatus::Open),
            Field::PaidDate if amounts.shows_payments => RowStatus::PartlyPaid,
            Field::PaidDate if amounts.has_open_amount() => RowStatus::Unknown,
            Field::PaidDate => RowStatus::Paid,
            _ => return None,
        };
        // The lines of a document must have equal causes.
        let text = &*to_nfc(text);
        let cause = match status {
            RowStatus::Open => return None,
            RowStatus::Unknown => describe_unknown_value(column, text),
            _ if field == Field::Status => format!("its status is {text:?}"),
            _ => format!("its column {:?} has {text:?}", column.name),
        };
        Some((status, cause))
    };
    cells.columns.iter().filter_map(classify_cell).max().unwrap_or((RowStatus::Open, String::new()))
}

/// Returns why a note or the means of payment could change the debt of `item`.
pub(super) fn find_text_ambiguity(
    cells: &CellReader,
    amounts: &AmountReader,
    row: &Row,
    item: &ImportItem,
) -> Option<String> {
    if item.kind == ItemKind::CreditNote || item.amount < Amount::ZERO {
        let method = cells.find_text(row, Field::PaymentMethod)?;
        return find_payment_method_ambiguity(method).filter(|_| !VOCABULARY.words.offset_methods.contains(method));
    }
    let may_omit_payment = !amounts.shows_payments || item.total == Some(item.amount);
    let is_relevant = |column: &Column| {
        let text = row.get_text(*column);
        let is_other_type = || {
            text.len() >= MIN_KEYWORD_LETTERS
                && VOCABULARY.find_type(text).is_some_and(|row_type| row_type != RowType::Invoice)
        };
        let is_closed = || !text.contains(char::is_numeric) && VOCABULARY.get_status(text) >= RowStatus::Paid;
        let has_terms = VOCABULARY.words.terms_columns.contains(column.name);
        is_relevant_remark(text, amounts.shows_payments)
            || (has_terms && !grants_credit(text))
            || (!has_terms && may_omit_payment && (mentions_receipt(text) || has_dated_amount(text, item.amount)))
            || (may_omit_payment
                && VOCABULARY.words.remark_columns.contains(column.name)
                && is_amount(text, item.amount))
            || VOCABULARY.words.purchase_titles.contains(text)
            || (!cells.has_field(Field::Kind) && is_other_type())
            || (!cells.has_field(Field::Status) && is_closed())
    };
    // A word such as `VOID` may be added to the number.
    match cells.list_columns(Field::Note).chain(cells.list_columns(Field::Number)).find(is_relevant) {
        Some(column) => Some(describe_unknown_value(column, row.get_text(column))),
        None => find_payment_method_ambiguity(cells.find_text(row, Field::PaymentMethod)?),
    }
}

/// Returns whether the `terms` of payment leave it to the customer to pay later.
fn grants_credit(terms: &str) -> bool {
    let lists = [&VOCABULARY.words.credit_terms, &VOCABULARY.words.customer_initiated];
    (is_blank(terms) || terms.contains(char::is_numeric) || lists.iter().any(|list| list.has_phrase_of(terms)))
        && !VOCABULARY.words.collection_terms.has_phrase_of(terms)
}

/// Returns whether free text says that an invoice is collected in another way, or has ended where no amount shows that.
pub(super) fn is_relevant_remark(text: &str, has_settled_amounts: bool) -> bool {
    let remark = Remark::parse(text);
    remark.has_statement(|kind| matches!(kind, Method | Collection | Assignment))
        || (!has_settled_amounts && remark.states_phrase(Payment, &VOCABULARY.words.settlement_phrases))
}

/// Returns whether the `note` of an e-invoice says that it is assigned, collected, or paid beyond what `is_prepaid`.
pub(super) fn is_relevant_note(note: &str, is_prepaid: bool) -> bool {
    Remark::parse(note).has_statement(|kind| kind != Payment || !is_prepaid)
}

/// Returns whether `text` is an amount of up to `max_amount`, or may be one with another decimal separator.
fn is_amount(text: &str, max_amount: Amount) -> bool {
    let is_in_range = |amount: Amount| amount != Amount::ZERO && amount.abs() <= max_amount;
    parse_decimal(text, None).map_or_else(|error| matches!(error, DecimalError::Ambiguous(_)), is_in_range)
}

/// Returns whether a clause of `text` has an amount or a date, and says that money was received or credited.
fn mentions_receipt(text: &str) -> bool {
    let words = &VOCABULARY.words;
    text.split([';', '\n', '(']).flat_map(|part| part.split(", ")).flat_map(|part| part.split(". ")).any(|clause| {
        clause.contains(char::is_numeric)
            && words.receipt_phrases.has_phrase_of(clause)
            && !words.qualifiers.has_phrase_of(clause)
            && !words.deliveries.has_phrase_of(clause)
    })
}

/// Returns whether a clause of `text` has only a date and an amount of up to `max_amount`, as `200 on 3 Jan` does.
fn has_dated_amount(text: &str, max_amount: Amount) -> bool {
    text.split([';', '\n', '(', ')']).flat_map(|part| part.split(", ")).any(|clause| {
        let words: Vec<_> = clause.split_whitespace().take(MAX_DATED_AMOUNT_WORD_COUNT + 1).collect();
        words.len() <= MAX_DATED_AMOUNT_WORD_COUNT
            && clause.contains(char::is_numeric)
            && (1..words.len()).any(|index| is_dated_amount(&words[..index], &words[index..], max_amount))
    })
}

/// Returns whether one of `first` and `second` is such an amount, and the other a date. Unless a colon or a word such as
/// `on` joins them, the amount needs decimals or a symbol, because a reference may be a number and a date too.
fn is_dated_amount(first: &[&str], second: &[&str], max_amount: Amount) -> bool {
    let lists = [&VOCABULARY.words.payment_connectors, &VOCABULARY.words.customer_initiated];
    let is_connector = |word: &str| !word.contains(char::is_numeric) && lists.iter().any(|list| list.contains(word));
    let is_joined = first[first.len() - 1].ends_with(':') || is_connector(second[0]);
    let [first, second] = [first, second].map(|words| {
        let values = words.iter().filter(|word| !is_connector(word)).map(|word| word.trim_end_matches(':'));
        values.collect::<Vec<_>>().join(" ")
    });
    [[&first, &second], [&second, &first]].into_iter().any(|[amount, date]| {
        is_amount(amount, max_amount)
            && is_informal_date(date)
            && (is_joined || (amount.contains(['.', ',', '$', '€', '£']) && !is_informal_date(amount)))
    })
}

/// Returns why an invoice with this means of payment could be paid a second time after a set-off.
pub(super) fn find_payment_method_ambiguity(method: &str) -> Option<String> {
    (!VOCABULARY.words.customer_initiated.contains(method)).then(|| {
        format!(
            "its means of payment {method:?} is no bank transfer, so it may be paid already or collected by direct \
             debit or card; if it is not, set --columns payment_method="
        )
    })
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

fn describe_unknown_value(Column { name, .. }: Column, text: &str) -> String {
    format!(
        "{text:?} in column {name:?} is not understood, and could change the debt; \
         if it does not, set --columns \"ignore={name}\""
    )
}
