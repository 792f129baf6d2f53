//! Finds what, besides its amounts, says that a row is not plainly owed.

use sinbrook_protocol::Amount;

use super::amounts::AmountReader;
use crate::import::cells::{CellReader, is_blank};
use crate::import::columns::{ColumnMapping, Field};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY};
use crate::import::{ImportItem, ItemKind};
use crate::table::{Column, DecimalError, Row, parse_decimal};

/// A shorter value of an unknown column is more likely a code, such as a state's, than a type or a status.
pub(super) const MIN_KEYWORD_LETTERS: usize = 4;

/// What the name of an unknown column suggests.
#[derive(Clone, Copy, PartialEq)]
enum ColumnHint {
    /// An open amount, in a file that has none.
    Balance,
    /// Such as paid, disputed or assigned.
    Status,
    /// An amount to subtract or to add, in a file without an open amount.
    Adjustment,
    /// A flag that a valid invoice has, such as posted or approved.
    Confirmation,
}

/// Reads the statuses of one file's rows.
pub(super) struct StatusReader<'a> {
    /// The columns that no field reads.
    unknown_columns: Vec<(Column<'a>, Option<ColumnHint>)>,
    /// The columns of free text, and that of the number, to which a word such as `VOID` may be added.
    remark_columns: Vec<Column<'a>>,
    /// The file states how much of each invoice is open or paid.
    has_settled_amounts: bool,
}

impl<'a> StatusReader<'a> {
    pub fn new(cells: &CellReader<'a>, amounts: &AmountReader, mapping: &ColumnMapping) -> Self {
        let words = &VOCABULARY.words;
        let find_hint = |name: &str| {
            let may_be_amount = !amounts.has_open_amount() && !words.rate_stems.has_substring_of(name);
            let is_unknown = mapping.count_fields(name) == 0;
            let is_charge = is_unknown && amounts.adds_tax && words.charge_stems.has_substring_of(name);
            if words.confirmations.contains(name) {
                Some(ColumnHint::Confirmation)
            } else if may_be_amount && words.balance_stems.has_substring_of(name) {
                Some(ColumnHint::Balance)
            } else if is_unknown && words.status_stems.has_substring_of(name) {
                Some(ColumnHint::Status)
            } else {
                (may_be_amount && (is_charge || words.reduction_stems.has_substring_of(name)))
                    .then_some(ColumnHint::Adjustment)
            }
        };
        let columns = cells.list_unassigned_columns().filter(|column| !mapping.is_declined(column.name));
        let has_remarks =
            |column: &Column| words.remark_stems.has_substring_of(column.name) && !mapping.is_declined(column.name);
        let remark_columns = cells.table.get_header().list_columns().filter(has_remarks);
        Self {
            remark_columns: remark_columns.chain(cells.list_columns(Field::Number)).collect(),
            unknown_columns: columns.map(|column| (column, find_hint(column.name))).collect(),
            has_settled_amounts: amounts.has_open_amount() || cells.has_field(Field::PaidAmount),
        }
    }

    /// Returns the status that applies to `row`, and a clause that names its cause.
    pub fn read_status(&self, cells: &CellReader, row: &Row) -> (RowStatus, String) {
        let classify_cell = |&(field, column): &(Field, Column<'_>)| {
            let text = Some(row.get_text(column)).filter(|text| !is_blank(text))?;
            let status = match field {
                Field::Status => VOCABULARY.get_status(text),
                Field::OpenFlag => read_flag(text, RowStatus::Open, RowStatus::Paid),
                Field::PaidFlag => read_flag(text, RowStatus::Paid, RowStatus::Open),
                Field::CancelledFlag => read_flag(text, RowStatus::Cancelled, RowStatus::Open),
                Field::PaidDate if !self.has_settled_amounts => RowStatus::Paid,
                _ => return None,
            };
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

    /// Returns why the means of payment or an unknown column could change the debt of `item`.
    pub fn find_ambiguity(&self, cells: &CellReader, row: &Row, item: &ImportItem) -> Option<String> {
        let is_credit = item.kind == ItemKind::CreditNote || item.amount < Amount::ZERO;
        let is_relevant = |&&(column, hint): &&(Column, Option<ColumnHint>)| match row.get_text(column) {
            text if text.contains(char::is_numeric) => {
                hint.is_some_and(|hint| self.is_relevant_number(text, hint, item.amount))
            }
            text if hint == Some(ColumnHint::Confirmation) && VOCABULARY.words.no.contains(text) => true,
            text if hint == Some(ColumnHint::Adjustment) && VOCABULARY.words.yes.contains(text) => !is_credit,
            text => self.is_relevant_word(cells, text, hint == Some(ColumnHint::Status), is_credit),
        };
        let has_relevant_remark =
            |column: &Column| !is_credit && is_relevant_remark(row.get_text(*column), self.has_settled_amounts);
        let unknown_column = self.unknown_columns.iter().find(is_relevant).map(|(column, _)| *column);
        let column = unknown_column.or_else(|| self.remark_columns.iter().copied().find(has_relevant_remark));
        let ambiguity = column.map(|column| describe_unknown_value(column, row.get_text(column)));
        ambiguity.or_else(|| {
            find_payment_method_ambiguity(cells.find_text(row, Field::PaymentMethod).filter(|_| !is_credit)?)
        })
    }

    fn is_relevant_word(&self, cells: &CellReader, text: &str, may_be_status: bool, is_credit: bool) -> bool {
        if is_blank(text)
            || (text.chars().count() < MIN_KEYWORD_LETTERS && !may_be_status)
            || VOCABULARY.words.no.contains(text)
        {
            return false;
        }
        let lacks_type = !cells.has_field(Field::Kind);
        let lacks_status = !(self.has_settled_amounts && cells.has_field(Field::Status));
        match (VOCABULARY.find_type(text), VOCABULARY.get_status(text)) {
            (_, RowStatus::Open) => false,
            (_, RowStatus::PartlyPaid) => !self.has_settled_amounts,
            _ if may_be_status => true,
            (Some(RowType::CreditNote), _) => lacks_type && !is_credit,
            (Some(row_type), _) => lacks_type && row_type != RowType::Invoice,
            (None, status) => status != RowStatus::Unknown && lacks_status && !is_credit,
        }
    }

    fn is_relevant_number(&self, text: &str, hint: ColumnHint, open_amount: Amount) -> bool {
        match (hint, parse_decimal(text, None)) {
            (_, Err(DecimalError::Invalid(_))) => {
                hint == ColumnHint::Status && VOCABULARY.get_status(text) != RowStatus::Open
            }
            (ColumnHint::Balance, amount) => amount.map(Amount::abs) != Ok(open_amount.abs()),
            (ColumnHint::Confirmation, amount) => amount == Ok(Amount::ZERO),
            (_, Ok(Amount::ZERO)) => false,
            (ColumnHint::Adjustment, _) => true,
            // A single digit is a flag or a code, and not a part of the paid amount.
            (ColumnHint::Status, _) => !self.has_settled_amounts || text.len() == 1,
        }
    }
}

/// Returns whether free text says that an invoice is collected in another way, or has ended where no amount shows that.
pub(super) fn is_relevant_remark(text: &str, has_settled_amounts: bool) -> bool {
    let words = &VOCABULARY.words;
    text.split(['.', ';', '\n']).any(|sentence| {
        let is_settled = !has_settled_amounts && words.settlement_phrases.has_phrase_of(sentence);
        (is_settled || words.collection_phrases.has_phrase_of(sentence)) && !words.qualifiers.has_phrase_of(sentence)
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

fn read_flag(text: &str, if_set: RowStatus, if_unset: RowStatus) -> RowStatus {
    if VOCABULARY.words.yes.contains(text) {
        if_set
    } else if VOCABULARY.words.no.contains(text) {
        if_unset
    } else {
        VOCABULARY.get_status(text)
    }
}

fn describe_unknown_value(Column { name, .. }: Column, text: &str) -> String {
    format!(
        "{text:?} in column {name:?} is not understood, and could change the debt; \
         if it does not, set --columns \"ignore={name}\""
    )
}
