//! A complete list of one account's open invoices, and its split into entries of bounded size.
//!
//! Rows are sorted by a hash of their invoice numbers, and each part covers an equal range of hashes. So a part can be
//! compared with the previous statement by itself, and is logged as the rows that differ.

use serde::{Deserialize, Serialize};

use crate::encoding::{deserialize_bounded, encode};
use crate::validation::{validate_date, validate_sum, validate_text};
use crate::{Amount, Date, Digest, ItemList, Position, Rejection};

/// The most rows of a statement.
pub const MAX_STATEMENT_ROWS: usize = 250_000;
/// The most rows that one part covers.
pub(crate) const MAX_PART_ROWS: usize = 1000;
/// The most bytes of the rows of one part, which lets a batch of such entries fit a frame.
pub(crate) const MAX_PART_BYTES: usize = 20_000;
/// An upper bound of the encoded size of a row without its number.
const ROW_OVERHEAD_BYTES: usize = 10;
pub(crate) const MAX_PART_COUNT: u16 = 8192;

/// What the issuer of a statement attests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementHeader {
    /// Whether the issuer is the creditor or the debtor.
    pub list: ItemList,
    /// All payments, credit notes and cancellations up to this day are recorded.
    pub posted_through: Date,
    /// Exactly the set-offs of the entries up to this sequence number are recorded.
    pub set_offs_through: u64,
    /// The sum of the payments and credit notes that the list applies to no invoice.
    pub credit: Amount,
    /// The debtor pays nothing by transfer before this day. A creditor's statement has none.
    pub next_payment_run: Option<Date>,
}

/// The open amount of one invoice, as the issuer's file has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementRow {
    /// The invoice's number, as the trustline spells it.
    pub invoice: String,
    /// What is open of it. Zero closes it, whatever its date.
    pub open: Amount,
}

/// One part of a statement. It takes effect with the last part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The attestation, which all parts repeat.
    pub header: StatementHeader,
    /// The number of rows of all parts.
    pub row_count: u32,
    /// The sum of the rows of all parts.
    pub total: Amount,
    /// The index of this part.
    pub part_index: u16,
    /// The number of parts.
    pub part_count: u16,
    /// The hash of all rows that this part covers, whether or not `rows` has them.
    pub digest: Digest,
    /// The rows of this part, or with `omitted` only those that differ from the issuer's previous statement.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_PART_ROWS>")]
    pub rows: Vec<StatementRow>,
    /// If `rows` is a difference, the indexes of the previous rows of this range that the statement no longer has.
    pub omitted: Option<OmittedRows>,
}

/// See [`Statement::omitted`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedRows(#[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_PART_ROWS>")] pub Vec<u16>);

impl Statement {
    /// Returns whether this is the part with which the statement takes effect.
    pub fn is_last_part(&self) -> bool {
        self.part_index.saturating_add(1) == self.part_count
    }

    /// Returns the first position that this part covers.
    pub fn get_first_position(&self) -> Position {
        let rank = (u64::from(self.part_index) << 31).div_ceil(u64::from(self.part_count.max(1)));
        Position { rank: rank as i32, sequence: 0 }
    }

    /// Returns whether this part covers the row at `position`.
    pub fn covers(&self, position: Position) -> bool {
        get_part_index(position, self.part_count) == self.part_index
    }

    pub(crate) fn validate(&self) -> Result<(), Rejection> {
        let StatementHeader { list, posted_through, credit, next_payment_run, .. } = self.header;
        validate_date("posted_through", Some(posted_through))?;
        validate_date("next_payment_run", next_payment_run)?;
        validate_sum("credit", credit)?;
        validate_sum("total", self.total)?;
        let problem = if self.part_index >= self.part_count || self.part_count > MAX_PART_COUNT {
            format!("part_index is not below part_count, or part_count exceeds {MAX_PART_COUNT}")
        } else if self.row_count as usize > MAX_STATEMENT_ROWS {
            format!("row_count exceeds {MAX_STATEMENT_ROWS}")
        } else if self.rows.len() > MAX_PART_ROWS || count_bytes(self.rows.iter()) > MAX_PART_BYTES {
            format!("a part has at most {MAX_PART_ROWS} rows and {MAX_PART_BYTES} bytes")
        } else if list == ItemList::Receivables && next_payment_run.is_some() {
            "only a list of payables has a next_payment_run".into()
        } else {
            return self.rows.iter().try_for_each(StatementRow::validate);
        };
        Err(Rejection::Invalid(problem))
    }
}

impl StatementRow {
    pub(crate) fn validate(&self) -> Result<(), Rejection> {
        validate_text("invoice number", &self.invoice)?;
        validate_sum("open amount", self.open)
    }
}

/// Returns the value of [`Statement::digest`] for `rows`, which are sorted by position.
pub(crate) fn compute_digest<'a>(rows: impl Iterator<Item = &'a StatementRow>) -> Digest {
    Digest::compute(&[b"sinbrook statement 1", &encode(&Vec::from_iter(rows))])
}

pub(crate) fn get_part_index(position: Position, part_count: u16) -> u16 {
    ((position.rank as u64 * u64::from(part_count)) >> 31) as u16
}

pub(crate) fn count_bytes<'a>(rows: impl Iterator<Item = &'a StatementRow>) -> usize {
    rows.map(|row| row.invoice.len() + ROW_OVERHEAD_BYTES).sum()
}
