//! Tells a total without a label from a further line of the document above it. Neither has a number.

use sinbrook_protocol::Amount;

use crate::import::cells::CellReader;
use crate::import::dates::is_date;
use crate::import::field::Field;
use crate::import::vocabulary::{RowType, VOCABULARY};
use crate::table::{Row, is_blank};

/// The sum of some rows as they are written, with their credits subtracted, and without the closed ones.
#[derive(Default)]
struct RowSum {
    sums: [i128; 3],
    row_count: u128,
}

impl RowSum {
    /// Each row may be rounded.
    fn is_equal(&self, amount: Amount) -> bool {
        self.sums.iter().any(|sum| sum.abs_diff(amount.0.into()) < self.row_count)
    }
}

/// Follows the sums that a total may have.
#[derive(Default)]
pub(super) struct TotalTracker {
    file: RowSum,
    /// The rows since the last total.
    group: RowSum,
    /// The last transaction is a document, and no labelled total has followed it.
    is_below_document: bool,
}

impl TotalTracker {
    pub fn add_transaction(&mut self, amount: Amount, row_type: Option<RowType>, is_closed: bool) {
        let is_credit = matches!(row_type, Some(RowType::CreditNote | RowType::Payment));
        let signed_amount = if is_credit { -amount.abs() } else { amount };
        let amounts = [amount, signed_amount, if is_closed { Amount::ZERO } else { signed_amount }];
        for RowSum { sums, row_count } in [&mut self.file, &mut self.group] {
            sums.iter_mut().zip(amounts).for_each(|(sum, amount)| *sum += i128::from(amount.0));
            *row_count += 1;
        }
        self.is_below_document = matches!(row_type, Some(RowType::Invoice | RowType::CreditNote));
    }

    /// Returns whether `row`, which has `amount` and no number, may be a line. Otherwise it ends the group.
    pub fn read_unnumbered_row(&mut self, cells: &CellReader, row: &Row, amount: Amount) -> bool {
        let first_column = cells.table.get_header().list_columns().next();
        let names_sum = |cell| {
            [Field::OpenAmount, Field::Total].iter().any(|field| VOCABULARY.invoice_columns[field].contains(cell))
                && cell.contains(' ')
        };
        let has_label = row.get_cells().any(|cell| VOCABULARY.is_total_label(cell) || names_sum(cell))
            || first_column.is_some_and(|column| {
                let text = row.get_text(column);
                cells.find_field(column).is_none_or(Field::is_date) && !is_blank(text) && !is_date(text)
            });
        let has_field = |field| cells.find_text(row, field).is_some();
        let is_described = has_field(Field::Note) || (has_field(Field::Price) && has_field(Field::Quantity));
        let is_sum = |sum: &RowSum| sum.is_equal(amount) && !(is_described && sum.row_count == 1);
        self.is_below_document &= !has_label;
        let is_line = self.is_below_document && amount != Amount::ZERO && !is_sum(&self.file) && !is_sum(&self.group);
        if !is_line {
            self.group = RowSum::default();
        }
        is_line
    }
}
