//! Finds what, besides its amounts, says that a row is not plainly owed. Only whole cells count, never free text.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;

use super::amounts::AmountReader;
use crate::import::cells::CellReader;
use crate::import::columns::read_flag;
use crate::import::field::{Field, Layout};
use crate::import::item::{Closure, FileSide, ImportItem, ItemExclusion, ItemKind, ItemStatus};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY, remove_markup};
use crate::table::{Column, Row, is_blank, to_nfc};

/// A shorter word in a note is more likely a code than a type.
pub(super) const MIN_KEYWORD_LETTERS: usize = 4;

/// Returns the status that applies to `row`, and a clause that names its cause.
pub(super) fn read_status(
    cells: &CellReader,
    amounts: &AmountReader,
    layout: Layout,
    row: &Row,
) -> (RowStatus, String) {
    let classify_cell = |&(field, column): &(Field, Column<'_>)| {
        let text = Some(row.get_text(column)).filter(|text| !is_blank(text))?;
        let status = match field {
            // It awaits approval in Xero, and is posted in ERPNext.
            Field::Status if layout == Layout::Xero && text.eq_ignore_ascii_case("submitted") => RowStatus::Draft,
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

/// Returns why `row` may be no open invoice: a note is a status or a type, and the file has no column for that.
pub(super) fn find_text_ambiguity(cells: &CellReader, layout: Layout, row: &Row) -> Option<String> {
    let is_relevant = |column: &Column| {
        let text = row.get_text(*column);
        // A word such as `VOID` may be added to the number.
        let text = remove_markup(text);
        // Sage writes `Deleted SI` or `Cancel - see tran 45` into the details of a transaction.
        let mut outer_words = text.split_whitespace().take(1).chain(text.split_whitespace().next_back());
        if layout == Layout::Sage && outer_words.any(|word| VOCABULARY.get_status(word) == RowStatus::Cancelled) {
            return true;
        }
        let last_word = text.rsplit_once(' ').map(|(_, word)| word);
        let text = if cells.find_field(*column) == Some(Field::Number) { last_word.unwrap_or_default() } else { &text };
        let is_other_type = || VOCABULARY.find_type(text).is_some_and(|row_type| row_type != RowType::Invoice);
        let is_closed = || !text.contains(char::is_numeric) && VOCABULARY.get_status(text) >= RowStatus::Paid;
        (!cells.has_field(Field::Kind) && text.len() >= MIN_KEYWORD_LETTERS && is_other_type())
            || (!cells.has_field(Field::Status) && !text.is_empty() && is_closed())
    };
    let column = cells.list_columns(Field::Note).chain(cells.list_columns(Field::Number)).find(is_relevant)?;
    Some(describe_unknown_value(column, row.get_text(column)))
}

/// Returns why the money of `row` may move without a transfer by the customer: its means or its terms of payment.
pub(super) fn find_exclusion(
    cells: &CellReader,
    row: &Row,
    side: FileSide,
    is_credit: bool,
) -> Option<Box<ItemExclusion>> {
    let words = &VOCABULARY.words;
    let method =
        cells.find_text(row, Field::PaymentMethod).filter(|text| !(is_credit && words.offset_methods.contains(text)));
    let is_own_order = |text: &str| {
        side == FileSide::Payables
            && words.payer_methods.has_phrase_of(text)
            && !words.collector_methods.has_phrase_of(text)
            && !words.collection_terms.has_phrase_of(text)
    };
    method.filter(|text| !is_own_order(text)).and_then(find_method_exclusion).or_else(|| {
        let mut columns =
            cells.list_columns(Field::Note).filter(|column| !is_credit && words.terms_columns.contains(column.name));
        let terms = columns
            .find_map(|column| Some(row.get_text(column)).filter(|text| words.collection_terms.has_phrase_of(text)))?;
        Some(ItemExclusion::new(Exclusion::Collected, format!("its terms of payment are {terms:?}")))
    })
}

/// Returns whether the note `text` has a word, and not only identifiers such as `PO-17`.
pub(super) fn has_word(text: &str) -> bool {
    let is_identifier = |part: &str| part.is_ascii() && part.contains(char::is_numeric);
    text.split_whitespace().any(|part| part.contains(char::is_alphabetic) && !is_identifier(part))
}

/// Returns why a document with the means of payment `method` could be paid a second time after a set-off.
pub(super) fn find_method_exclusion(method: &str) -> Option<Box<ItemExclusion>> {
    (!VOCABULARY.words.customer_initiated.contains(method)).then(|| {
        ItemExclusion::new(Exclusion::Collected, format!("its means of payment {method:?} is no bank transfer"))
    })
}

fn describe_unknown_value(Column { name, .. }: Column, text: &str) -> String {
    format!(
        "{text:?} in column {name:?} is not understood, and could change the debt; \
         if it does not, set the option columns to \"ignore={name}\""
    )
}

pub(super) fn refuse_negative_credit_note(item: &mut ImportItem) {
    if item.kind == ItemKind::CreditNote && item.amount < Amount::ZERO {
        let reason = "it is a credit note with a negative amount, which may lower or raise the debt; issue it by hand";
        (item.amount, item.total, item.status) = (-item.amount, None, ItemStatus::Unclear(reason.into()));
    }
}

/// Returns the status of a document whose `marker` says that a cash register has recorded its sale.
pub(super) fn describe_receipt(marker: &str) -> ItemStatus {
    let reason =
        format!("its {marker} repeats a cash register's receipt; if it is owed, set the option columns to kind=");
    ItemStatus::Closed(Closure::Void, reason)
}
