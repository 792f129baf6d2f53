//! Splits a statement into the documents that log it.

use crate::statement::{MAX_PART_BYTES, MAX_PART_COUNT, MAX_PART_ROWS, compute_digest, count_bytes, get_part_index};
use crate::{
    Document, DocumentBody, MAX_STATEMENT_ROWS, Position, Rejection, Statement, StatementHeader, StatementRow,
};

impl Statement {
    /// Returns the parts of a statement, which must be submitted in order. `id` has at most 180 bytes, and is unique
    /// among the issuer's statements on the trustline.
    pub fn build_documents(
        id: &str,
        header: StatementHeader,
        rows: Vec<StatementRow>,
    ) -> Result<Vec<Document>, Rejection> {
        let mut rows: Vec<_> = rows.into_iter().map(|row| (Position::from_number(&row.invoice), row)).collect();
        rows.sort_unstable_by_key(|(position, _)| *position);
        if let Some([(_, first), (_, second)]) = rows.array_windows().find(|[first, second]| first.0 == second.0) {
            let (first, second) = (&first.invoice, &second.invoice);
            return Err(Rejection::Invalid(format!("the rows {first:?} and {second:?} name the same invoice")));
        }
        let too_long = || Rejection::Invalid(format!("a statement has at most {MAX_STATEMENT_ROWS} rows"));
        let row_count = Some(rows.len()).filter(|count| *count <= MAX_STATEMENT_ROWS).ok_or_else(too_long)? as u32;
        rows.iter().try_for_each(|(_, row)| row.validate())?;
        let has_small_parts = |&count: &u16| {
            rows.chunk_by(|first, second| get_part_index(first.0, count) == get_part_index(second.0, count)).all(
                |part| part.len() <= MAX_PART_ROWS && count_bytes(part.iter().map(|(_, row)| row)) <= MAX_PART_BYTES,
            )
        };
        let part_count =
            (0..=MAX_PART_COUNT.ilog2()).map(|bits| 1 << bits).find(has_small_parts).ok_or_else(too_long)?;
        let total = rows.iter().map(|(_, row)| row.open).sum();
        let mut rows = rows.into_iter().peekable();
        let build_part = |part_index| {
            let next_row = || rows.next_if(|(position, _)| get_part_index(*position, part_count) == part_index);
            let rows: Vec<_> = std::iter::from_fn(next_row).map(|(_, row)| row).collect();
            let digest = compute_digest(rows.iter());
            let part = Self { header, row_count, total, part_index, part_count, digest, rows, omitted: None };
            let number = format!("{id} {}/{part_count}", part_index + 1);
            let document = Document { number, body: DocumentBody::Statement(Box::new(part)) };
            document.validate().map(|()| document)
        };
        (0..part_count).map(build_part).collect()
    }
}
