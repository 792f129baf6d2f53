//! Tells the credits of a CSV statement from its debits.

use sinbrook_protocol::Amount;

use super::balances::BalanceEvidence;
use super::unknown_columns::MAX_DESCRIPTIVE_COLUMN_COUNT;
use super::written_amount::{LabelSource, parse_is_credit, parse_word, read_signed_amount, read_written_amount};
use crate::import::cells::CellReader;
use crate::import::field::Field;
use crate::import::vocabulary::VOCABULARY;
use crate::table::{Column, Row, TableError};

/// What a file proves about its positive amounts.
#[derive(Clone, Copy, PartialEq)]
enum DirectionEvidence {
    /// They are credits: it has signs, or its balance rises by each.
    Credits,
    /// It has signs, but its balance changes in the opposite direction.
    InvertedBalance,
    /// Its balance falls by one of them.
    FallingBalance,
    /// They have no sign, and several types.
    SeveralTypes,
    /// They have no sign, and nothing tells them apart.
    None,
}

/// The number of rows with each combination of a sign and a stated direction.
#[derive(Clone, Copy, Default)]
struct SignCounts {
    positive_credits: usize,
    negative_credits: usize,
    positive_debits: usize,
    negative_debits: usize,
}

impl SignCounts {
    fn add_row(&mut self, amount: Amount, is_credit: bool) {
        match (amount.0.signum(), is_credit) {
            (1, true) => self.positive_credits += 1,
            (-1, true) => self.negative_credits += 1,
            (1, false) => self.positive_debits += 1,
            (-1, false) => self.negative_debits += 1,
            _ => {}
        }
    }

    fn has_unsigned_debits(self) -> bool {
        self.positive_debits > self.negative_debits
    }
}

/// What one row has moved.
#[derive(Default)]
pub(super) struct Movement {
    /// The field that the amount comes from.
    pub field: Option<Field>,
    /// It is positive if the account received it, or may have.
    pub amount: Amount,
    pub is_reversal: bool,
    /// Why a positive amount may be a debit.
    pub ambiguity: Option<String>,
}

/// Reads the direction of each row from its sign, its labels and the rest of its file.
pub(super) struct DirectionReader<'a> {
    evidence: DirectionEvidence,
    counts: SignCounts,
    /// An unknown column that says `debit` or `credit` of most rows, as `Balance Impact` does.
    indicator_column: Option<Column<'a>>,
}

impl<'a> DirectionReader<'a> {
    pub fn new(cells: &CellReader<'a>, balances: &BalanceEvidence) -> Self {
        let indicator_column = find_indicator_column(cells);
        let (mut counts, mut debit_count, mut contradiction_count) = (SignCounts::default(), 0, 0);
        for row in cells.read_transaction_rows() {
            let Ok(written) = read_written_amount(cells, &row, indicator_column) else { continue };
            let is_debit = written.get_signed_amount() < Amount::ZERO;
            debit_count += usize::from(is_debit);
            if let Some((_, is_credit, _)) = written.label {
                counts.add_row(written.amount, is_credit);
                contradiction_count += usize::from(!is_credit && written.amount > Amount::ZERO && !is_debit);
            }
        }
        // A corrected fee may be the only negative row of a file whose debits have no sign.
        let has_signs =
            cells.has_field(Field::Sign) || cells.has_field(Field::Credit) || debit_count > contradiction_count;
        let mut kinds = cells.read_transaction_rows().map(|row| cells.find_text(&row, Field::Kind).map(String::from));
        let evidence = match () {
            () if has_signs && balances.is_inverted => DirectionEvidence::InvertedBalance,
            () if has_signs || balances.follows_amounts => DirectionEvidence::Credits,
            () if balances.has_fall => DirectionEvidence::FallingBalance,
            () if kinds.next().is_some_and(|first| kinds.any(|kind| kind != first)) => DirectionEvidence::SeveralTypes,
            () => DirectionEvidence::None,
        };
        Self { evidence, counts, indicator_column }
    }

    /// Returns whether the file shows the direction of its amounts.
    pub fn is_signed(&self) -> bool {
        matches!(self.evidence, DirectionEvidence::Credits | DirectionEvidence::InvertedBalance)
    }

    /// A row whose sign and label disagree is an ambiguous credit, unless the other rows explain that.
    pub fn read_movement(&self, cells: &CellReader, row: &Row) -> Result<Movement, TableError> {
        let written = read_written_amount(cells, row, self.indicator_column)?;
        let (amount, counts) = (written.get_signed_amount(), self.counts);
        let mut is_reversal = written.field == Field::Credit && amount < Amount::ZERO;
        let is_contradicted = match written.label {
            Some((_, false, source)) if written.amount > Amount::ZERO => {
                source != LabelSource::Sign || !counts.has_unsigned_debits()
            }
            Some((_, true, LabelSource::Word)) if amount < Amount::ZERO => {
                counts.positive_credits == 0 && counts.positive_debits > 0
            }
            Some((_, true, _)) if amount < Amount::ZERO && written.field == Field::Amount => {
                let mut texts = cells.list_texts(row, &[Field::Reference]);
                is_reversal =
                    counts.positive_credits > 0 || texts.any(|text| VOCABULARY.words.returns.has_phrase_of(text));
                !is_reversal
            }
            _ => false,
        };
        let contradiction = match written.label {
            _ if self.evidence == DirectionEvidence::InvertedBalance => {
                Some("the balance changes against the signs of the amounts, so its direction is unknown".into())
            }
            Some((text, ..)) if is_contradicted => {
                Some(format!("{text:?} contradicts the sign of {}, so its direction is unknown", written.amount))
            }
            _ if written.field == Field::Credit && amount > Amount::ZERO => {
                let other_amount =
                    cells.read_amount(row, Field::Amount).ok().flatten().filter(|other| *other == -amount);
                other_amount
                    .map(|other| format!("it is a credit, but has the amount {other}, so its direction is unknown"))
            }
            _ => None,
        };
        Ok(Movement {
            field: Some(written.field),
            amount: if contradiction.is_some() { amount.abs() } else { amount },
            is_reversal: is_reversal && contradiction.is_none(),
            ambiguity: self.find_ambiguity(cells, row).or(contradiction),
        })
    }

    /// Returns why a positive amount in `row` may be a debit, or no movement.
    fn find_ambiguity(&self, cells: &CellReader, row: &Row) -> Option<String> {
        if let Some(column) = self.indicator_column.filter(|column| parse_is_credit(row.get_text(*column)).is_none()) {
            return Some(format!("{:?} in column {:?} is not debit or credit", row.get_text(column), column.name));
        }
        let kind = cells.find_text(row, Field::Kind).unwrap_or_default();
        let has_only_payee = cells.has_field(Field::Counterparty)
            && cells.find_text(row, Field::Counterparty).is_none()
            && cells.find_text(row, Field::Payee).is_some_and(|payee| !payee.contains(char::is_numeric));
        let lacks_credit_type =
            self.evidence == DirectionEvidence::SeveralTypes && !VOCABULARY.words.credit.has_phrase_of(kind);
        let debit_words = [&VOCABULARY.words.debit, &VOCABULARY.bank_columns[&Field::Debit]];
        match self.evidence {
            DirectionEvidence::Credits | DirectionEvidence::InvertedBalance => None,
            DirectionEvidence::FallingBalance => {
                Some("the amounts have no sign, but the balance falls by one of them".into())
            }
            _ if has_only_payee
                || cells
                    .list_texts(row, &[Field::Reference])
                    .any(|text| VOCABULARY.words.refunds.has_phrase_of(text)) =>
            {
                Some("the amounts have no sign, and it may be a refund".into())
            }
            _ => (lacks_credit_type || debit_words.iter().any(|words| words.has_phrase_of(kind)))
                .then(|| format!("the amounts have no sign, and its type {kind:?} may be a debit")),
        }
    }
}

/// Returns the column that says `debit` or `credit` of every transaction, whatever its name, if the amounts agree with it
/// or mostly have no sign.
pub(super) fn find_sign_column<'a>(cells: &CellReader<'a>) -> Option<Column<'a>> {
    let columns = cells.list_unassigned_columns().chain(cells.list_columns(Field::Kind));
    let mut columns: Vec<_> = columns.map(|column| (column, SignCounts::default())).collect();
    for row in cells.read_transaction_rows() {
        let amount = read_signed_amount(cells, &row).unwrap_or_default();
        columns.retain_mut(|(column, counts)| {
            parse_is_credit(row.get_text(*column)).map(|is_credit| counts.add_row(amount, is_credit)).is_some()
        });
    }
    let has_any = |column: Column, is_match: fn(&str) -> bool| {
        cells.read_transaction_rows().any(|row| is_match(row.get_text(column)))
    };
    let is_sign_column = |&(column, counts): &(Column, SignCounts)| {
        let is_consistent =
            counts.negative_credits == 0 && (counts.negative_debits == 0 || counts.positive_debits == 0);
        let is_unsigned = counts.has_unsigned_debits() && counts.positive_credits + counts.negative_credits > 0;
        // By itself, `C` may also stand for `cargo`, which is a debit.
        (is_consistent || (is_unsigned && has_any(column, |text| text.len() > 1)))
            && (VOCABULARY.bank_columns[&Field::Sign].has_phrase_of(column.name) || has_any(column, |text| text != "C"))
    };
    columns.into_iter().find(is_sign_column).map(|(column, _)| column)
}

fn find_indicator_column<'a>(cells: &CellReader<'a>) -> Option<Column<'a>> {
    let columns = cells.list_unassigned_columns().take(MAX_DESCRIPTIVE_COLUMN_COUNT);
    let columns = columns.filter(|column| !VOCABULARY.words.bank_details.has_phrase_of(column.name));
    let (mut columns, mut row_count) = (Vec::from_iter(columns.map(|column| (column, 0))), 0);
    for row in cells.read_transaction_rows().take(if columns.is_empty() { 0 } else { usize::MAX }) {
        row_count += 1;
        for (column, count) in &mut columns {
            *count += usize::from(parse_word(row.get_text(*column)).is_some());
        }
    }
    columns.into_iter().find(|(_, count)| *count > 0 && 2 * count >= row_count).map(|(column, _)| column)
}
