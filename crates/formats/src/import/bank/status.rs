//! Finds what says that a row of a CSV statement may have moved no money: its cells, or a heading above it.

use crate::import::cells::CellReader;
use crate::import::field::Field;
use crate::import::vocabulary::{VOCABULARY, remove_markup};
use crate::table::{Column, Row, is_blank};

/// Returns the heading, such as `Pending transactions`, that applies below `row` if `heading` applies above it.
pub(super) fn update_pending_heading(heading: Option<String>, row: &Row) -> Option<String> {
    let (text, words) = (row.join_cells(), &VOCABULARY.words);
    let is_heading = if text.contains(char::is_numeric) {
        // A heading may have a date or a count, but a summary has a value in another cell or after a colon.
        row.get_cells().filter(|cell| !is_blank(cell)).count() == 1 && !text.contains(':') && is_status_heading(&text)
    } else {
        row.get_cells().next() != Some("") || is_status_heading(&text)
    };
    // What only the balance excludes may still be listed.
    let is_disclaimer =
        words.exclusions.has_phrase_of(&text) && !VOCABULARY.bank_columns[&Field::Balance].has_phrase_of(&text);
    let is_pending = words.pending.has_phrase_of(&text) || words.unbooked.has_phrase_of(&text);
    match (is_heading, is_pending) {
        (true, true) if !is_disclaimer => Some(text),
        (true, false) => None,
        _ => heading,
    }
}

/// Returns whether `text` is a heading in any column, as `Pending` and `Posted transactions` are. `Processing fee` may
/// continue the text of a transaction.
pub(super) fn is_status_heading(text: &str) -> bool {
    let words = &VOCABULARY.words;
    [&words.pending, &words.unbooked, &words.booked]
        .iter()
        .any(|list| list.contains(text) || (list.has_phrase_of(text) && words.transactions.has_phrase_of(text)))
}

/// Returns why `row`, which has no pending status, may not be booked. The owner has not declared `unread_columns` harmless.
pub(super) fn find_status_ambiguity(cells: &CellReader, row: &Row, unread_columns: &[Column]) -> Option<String> {
    let words = &VOCABULARY.words;
    let is_unbooked = |text: &str| words.pending.contains(text) || words.unbooked.contains(text);
    let has_unbooked_type =
        |kind: &&str| [&words.unbooked, &words.unbooked_types].iter().any(|list| list.has_phrase_of(kind));
    let mut unread_texts = unread_columns.iter().map(|column| row.get_text(*column));
    let status = (cells.list_texts(row, &[Field::Status]).find(|status| !words.booked.contains(status)))
        .or_else(|| cells.list_texts(row, &[Field::Kind]).find(has_unbooked_type))
        .or_else(|| unread_texts.find(|text| is_unbooked(text) || words.unbooked_types.contains(text)));
    // A label starts or ends a text, or stands apart in it. A name may start with a word such as `Processing`.
    let find_label = |text, is_name: bool| {
        let text = remove_markup(text);
        let split_words = || text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        let parts = text.split(['(', ')', '[', ']', '<', '>', '*', '|', ':']).flat_map(|part| part.split(" - "));
        let mut outer_words = split_words().next().into_iter().chain(split_words().next_back());
        let mut labels = split_words().next().filter(|_| !is_name).into_iter().chain(parts);
        let label =
            labels.find(|label| is_unbooked(label)).or_else(|| outer_words.find(|word| words.unbooked.contains(word)));
        label.map(|label| label.trim().to_owned())
    };
    let texts = cells.list_texts(row, &[Field::Reference, Field::Kind]).map(|text| (text, false));
    let mut texts = texts.chain(cells.find_text(row, Field::Counterparty).map(|name| (name, true)));
    let lacks_booking = cells.has_field(Field::BookingDate)
        && cells.list_texts(row, &[Field::BookingDate, Field::Status]).next().is_none();
    match status.map(String::from).or_else(|| texts.find_map(|(text, is_name)| find_label(text, is_name))) {
        Some(status) => Some(format!("its status {status:?} may not mean that it is booked")),
        None => lacks_booking.then(|| "it has no booking date, and may not be booked".into()),
    }
}
