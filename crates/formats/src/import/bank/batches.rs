//! Recognizes a credit of a CSV statement that is the sum of several transfers, whose payers may differ.

use sinbrook_protocol::Amount;

use super::statement::BankTransaction;
use crate::import::cells::CellReader;
use crate::import::field::Field;
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, Row, has_two_decimals, parse_decimal};

/// The amounts in the rows below one transaction that may be its parts.
#[derive(Default)]
pub(super) struct BatchParts {
    /// Each is a whole cell. A number without decimals may also be a postal code.
    cell_amounts: Vec<Amount>,
    has_decimal_cell: bool,
    /// The last amount inside the text of each row.
    text_amounts: Vec<Amount>,
}

impl BatchParts {
    /// Adds a `row` that continues the text of the transaction.
    pub fn add_row(&mut self, row: &Row) {
        let parse_part = |text: &str| parse_decimal(text, None).ok().filter(|amount| *amount != Amount::ZERO);
        if let Some((text, amount)) = row.get_cells().filter_map(|text| Some((text, parse_part(text)?))).last() {
            self.has_decimal_cell |= has_two_decimals(text.trim_end_matches(|character: char| !character.is_numeric()));
            self.cell_amounts.push(amount);
        }
        let words = row.get_cells().flat_map(str::split_whitespace).filter(|word| has_two_decimals(word));
        self.text_amounts.extend(words.filter_map(parse_part).last());
    }

    /// Returns why `transaction`, which is in `row`, may be a batch. One payer may list its invoices with their amounts.
    pub fn find_ambiguity(
        &self,
        cells: &CellReader,
        row: &Row,
        transaction: &BankTransaction,
        unread_columns: &[Column],
    ) -> Option<String> {
        let (total, words) = (transaction.amount.abs(), &VOCABULARY.words);
        let is_split = |amounts: &[Amount]| amounts.len() > 1 && Amount::sum_capped(amounts.iter().copied()) == total;
        let has_parts = is_split(&self.cell_amounts)
            || (self.has_decimal_cell && self.cell_amounts.iter().all(|amount| *amount < total))
            || (transaction.is_anonymous() && is_split(&self.text_amounts));
        let has_count = unread_columns.iter().any(|column| {
            row.get_text(*column).parse().is_ok_and(|count: u16| count > 1)
                && words.transactions.has_phrase_of(column.name)
        });
        let has_label = transaction.is_anonymous()
            && cells.list_texts(row, &[Field::Reference, Field::Kind]).any(|text| words.batches.has_phrase_of(text));
        if has_parts {
            Some(PARTS_AMBIGUITY.into())
        } else {
            (has_count || has_label).then(|| "it is a batch, which may have several payers".into())
        }
    }
}

const PARTS_AMBIGUITY: &str = "the rows below it have amounts of their own, so it may be a batch of several payers";

/// Marks each dated credit of `transactions` that is the sum of the undated ones directly below it.
pub(super) fn mark_itemized_credits(transactions: &mut [BankTransaction], are_dated: &[bool]) {
    let mut sums = (0, Amount::ZERO);
    for (transaction, is_dated) in transactions.iter_mut().zip(are_dated).rev() {
        let (count, sum) = std::mem::take(&mut sums);
        if !is_dated {
            sums = (count + 1, Amount::sum_capped([sum, transaction.amount]));
        } else if count > 1 && sum == transaction.amount {
            transaction.is_batch = true;
            transaction.ambiguity.get_or_insert_with(|| PARTS_AMBIGUITY.into());
        }
    }
}
