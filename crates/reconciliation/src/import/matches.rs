//! Tells a connector which trustline and document an import takes each row for, so that it books on the same records.

use std::collections::BTreeMap;

use sinbrook_formats::import::matching::RowMatch;
use sinbrook_formats::import::{FileSide, ImportError, ItemKind, ParsedFile};
use sinbrook_formats::numbers::remove_year;
use sinbrook_protocol::ledger::DocumentKind;

use super::identity::{DocumentMatch, NumberIndex};
use super::{ImportContext, ImportOptions, Planner, list_rows};
use crate::payments::LogReader;

/// Returns the match of each row of the complete export `files` that has a trustline. Unlike an import, it does not fail
/// for an ambiguous row.
pub fn match_export_rows(
    context: &ImportContext,
    logs: &impl LogReader,
    files: &[ParsedFile],
) -> Result<Vec<RowMatch>, ImportError> {
    let options = ImportOptions { complete: true, ..ImportOptions::default() };
    let (planner, rows) = (Planner::new(context, logs, files, &options)?, list_rows(files, true));
    let (mut account_rows, mut matches) = (BTreeMap::<(_, FileSide), Vec<_>>::new(), Vec::new());
    for (row, link) in rows.iter().zip(planner.match_rows(&rows)?) {
        link.into_iter().for_each(|link| account_rows.entry((link, row.side)).or_default().push(*row));
    }
    for ((link, side), rows) in account_rows {
        planner.read_draft(link, |draft| {
            let creditor = draft.get_creditor(side);
            let mut numbers = NumberIndex::new(&planner, creditor, &rows);
            let set_offs = draft.sum_set_offs(creditor, 0);
            for row in &rows {
                let item = row.item;
                let number = match row.result_index.map(|_| numbers.identify_item(draft, item)) {
                    Some(Ok(DocumentMatch::Known(saved))) => saved.number,
                    Some(Ok(DocumentMatch::New(number))) => number,
                    _ => item.number.clone(),
                };
                let mut has_set_off = |number: &str| {
                    let record = draft.find_document(creditor, DocumentKind::Invoice, number);
                    record.is_some_and(|record| set_offs.contains_key(&record.sequence))
                };
                let has_set_off_without_year = item.kind == ItemKind::Invoice
                    && remove_year(&number) != number
                    && has_set_off(&number)
                    && !has_set_off(remove_year(&number));
                let has_code = planner.counterparties.has_code(&item.counterparty, &item.counterparty_aliases);
                let (row, trustline_id) = (item.row.unwrap_or_default(), draft.account.id);
                matches.push(RowMatch { row, side, trustline_id, number, has_set_off_without_year, has_code });
            }
        })?;
    }
    Ok(matches)
}
