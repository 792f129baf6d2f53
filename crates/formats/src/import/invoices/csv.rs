//! Reads a CSV file of invoices: its layout, its groups, and the documents that take several rows.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;

use sinbrook_protocol::Amount;

use super::rows::{AmountScope, RowContent, RowReader, UNSIGNED_DEBIT_CAUSE};
use crate::import::cells::CellReader;
use crate::import::column_review::build_column_layout;
use crate::import::columns::ColumnMapping;
use crate::import::dates::DateOrder;
use crate::import::error::{ImportError, MAX_DOCUMENT_COUNT, check_document_count};
use crate::import::field::Layout;
use crate::import::item::{ImportItem, ItemKind, ItemStatus, ParsedFile};
use crate::import::vocabulary::{VOCABULARY, WordList, fold_word};
use crate::numbers::{format_missing_number, get_number_key};
use crate::table::{Column, Row, TableError, fold_case, to_nfc};

/// Separates the reference of a receipt in Sage's files from its transaction number.
const TRANSACTION_SEPARATOR: &str = " #";

/// The rows that share a kind, a counterparty and a number.
struct DocumentRows {
    /// That of the first row.
    scope: AmountScope,
    last_row_number: u64,
    /// The sum of all rows' totals.
    total_sum: i128,
    /// The first row that differs from the first.
    conflicting_row: Option<u64>,
    /// The amounts of the rows that the document's item lacks, and that may be further lines of it.
    possible_lines: Vec<Amount>,
}

/// Collects the rows of each document.
#[derive(Default)]
struct RowMerger<'a> {
    file: ParsedFile,
    /// That of Sage's transaction numbers, of which each line has its own.
    transaction_column: Option<Column<'a>>,
    /// Each split shows its paid amount. A flag alone hides a part payment of an open split.
    has_paid_splits: bool,
    /// The hash of each row's cells, or of its transaction number and total, together with its document's index.
    row_hashes: HashSet<u64>,
    /// The first row of each document, or the sum of all if they are lines.
    items: Vec<ImportItem>,
    /// One for each of `items`.
    documents: Vec<DocumentRows>,
    /// The sum of the open amounts of all rows so far.
    amount_sum: i128,
    /// By a 128-bit hash of kind, counterparty, number key and year.
    indexes: HashMap<[u64; 2], usize>,
    /// The count of the equal credit notes without a number, by counterparty and the start of their substitute number.
    unnumbered_counts: HashMap<(String, String), usize>,
}

pub(super) fn parse_csv(text: Cow<str>, mut mapping: ColumnMapping) -> Result<ParsedFile, ImportError> {
    let row_count = text.bytes().filter(|byte| *byte == b'\n').count().min(MAX_DOCUMENT_COUNT) + 1;
    let table = mapping.find_table(text)?;
    let mut cells = CellReader::new(&table, &mapping)?;
    let layout = apply_known_layout(&mut cells, &mapping);
    let mut reader = RowReader::new(cells, layout, &mapping)?;
    let (side, column_layout) = (reader.side.clone(), build_column_layout(&reader.cells, &mapping));
    let file = ParsedFile { layout, side, column_layout, ..ParsedFile::default() };
    let is_transaction_column =
        |column: &Column| layout == Layout::Sage && VOCABULARY.words.transaction_numbers.contains(column.name);
    let transaction_column = table.get_header().list_columns().find(is_transaction_column);
    let has_paid_splits = layout == Layout::Sage && reader.amounts.shows_payments;
    let mut merger = RowMerger { file, transaction_column, has_paid_splits, ..RowMerger::default() };
    merger.reserve_rows(row_count);
    for row in table.read_rows() {
        let row = row?;
        let content = reader.read_row(&row)?;
        if let (RowContent::Skipped(_) | RowContent::UnnumberedLine | RowContent::Filler, Some(last)) =
            (&content, merger.items.last_mut())
        {
            let is_line = matches!(content, RowContent::UnnumberedLine) && last.status == ItemStatus::Open;
            let line_ambiguity = is_line.then(|| {
                format!("row {} below it has no number, and may be a further line; repeat the number there", row.number)
            });
            if let Some(ambiguity) = reader.find_continuation_ambiguity(&row, last).or(line_ambiguity) {
                last.status = ItemStatus::Unclear(ambiguity);
            }
        }
        match content {
            RowContent::Document(item) if item.number.is_empty() => merger.file.items.push(item.normalize_sign()),
            RowContent::Document(item) => merger.add_row(reader.get_amount_scope(&row, &item), item, &row)?,
            RowContent::UnnumberedCreditNote(item) => merger.add_unnumbered_credit_note(item),
            RowContent::Payment(mut item) => {
                let (reason, payments) = match item.amount {
                    Amount::ZERO => ("it is an allocated payment", &mut merger.file.allocated_payments),
                    _ => ("it is an unapplied payment", &mut merger.file.payments),
                };
                merger.file.skipped.push(item.to_skipped(reason));
                // Receipts may share a reference such as `BACS`.
                item.number.extend(
                    transaction_column.map(|column| format!("{TRANSACTION_SEPARATOR}{}", row.get_text(column))),
                );
                payments.push(item);
            }
            RowContent::Debit(item, reason) => {
                merger.file.skipped.push(reader.build_skipped_item(&row, reason));
                merger.file.debits.push(item);
            }
            RowContent::Skipped(reason) => merger.file.skipped.push(reader.build_skipped_item(&row, reason)),
            RowContent::UnnumberedLine => merger
                .file
                .skipped
                .push(reader.build_skipped_item(&row, "it has neither counterparty nor number".into())),
            RowContent::Filler => {}
        }
        check_document_count(merger.documents.len() + merger.file.count_documents())?;
    }
    // Sage's type codes give each row its direction.
    if layout != Layout::Sage {
        mark_unclear_directions(&mut merger.file, &reader);
    }
    let job_prefix = reader.groups.first().map(|customer| format!("{customer}:"));
    for item in &mut merger.items {
        item.currency = item.currency.take().or_else(|| reader.headings.currency.clone());
        if job_prefix.as_ref().is_some_and(|prefix| item.counterparty.starts_with(prefix)) {
            let reason = "its heading may be a job or another customer, because the one above it has no total row";
            item.status = ItemStatus::Unclear(reason.into());
        }
    }
    Ok(merger.into_file()?)
}

/// Marks the debits of a file without signs, which may be credits, and the positive payments of one with signs, which
/// may be returns.
fn mark_unclear_directions(file: &mut ParsedFile, reader: &RowReader) {
    let is_positive = |item: &&mut ImportItem| item.row.is_some_and(|row| reader.positive_payment_rows.contains(&row));
    let payments = file.payments.iter_mut().filter(is_positive).filter(|_| reader.has_negative_amount);
    for item in file.debits.iter_mut().filter(|_| !reader.has_negative_amount).chain(payments) {
        item.status = ItemStatus::Unclear(UNSIGNED_DEBIT_CAUSE.into());
    }
}

/// Recognizes the program that wrote the file, and gives the columns the meanings that they have there.
fn apply_known_layout(cells: &mut CellReader, mapping: &ColumnMapping) -> Layout {
    let header = cells.table.get_header();
    let has_any = |names: &WordList| header.get_cells().any(|name| names.contains(name));
    let known = VOCABULARY.layouts.iter().find(|known| known.signature.iter().all(has_any));
    let Some(known) = known.filter(|_| !header.has_column("counterparty")) else { return Layout::Plain };
    let given_columns = mapping.list_given_columns(cells.table);
    for column in header.list_columns().filter(|column| !given_columns.contains(column)) {
        let field = known.columns.iter().find(|(_, names)| names.contains(column.name)).map(|(field, _)| *field);
        if let Some(field) = field.filter(|field| field.is_repeatable() || !mapping.is_given(*field)) {
            cells.columns.retain(|&(other, used)| used != column && (other != field || field.is_repeatable()));
            cells.columns.push((field, column));
        }
    }
    if known.layout == Layout::Sage {
        cells.date_order.get_or_insert(DateOrder::DayFirst);
    }
    known.layout
}

/// Makes a paid `split` a line with nothing open if the `other` splits of its document are open. Sage marks each split
/// as paid by itself.
fn reopen_paid_split(split: &mut ImportItem, other: &ImportItem) {
    if split.is_paid() && other.status == ItemStatus::Open {
        (split.amount, split.status) = (Amount::ZERO, ItemStatus::Open);
    }
}

/// Returns whether two rows have the same dates, currency, credited invoice and payee, in any Unicode normalization.
fn has_equal_terms(first: &ImportItem, second: &ImportItem) -> bool {
    let has_equal_texts = |first: &[String], second: &[String]| {
        first.iter().map(|text| to_nfc(text)).eq(second.iter().map(|text| to_nfc(text)))
    };
    (first.issue_date, first.due_date) == (second.issue_date, second.due_date)
        && has_equal_texts(first.currency.as_slice(), second.currency.as_slice())
        && has_equal_texts(first.invoice.as_slice(), second.invoice.as_slice())
        && has_equal_texts(&first.payee, &second.payee)
}

/// Adds the amounts of `line`, which is in `row`, to `document`.
fn add_line_amounts(document: &mut ImportItem, line: &ImportItem, row: &Row) -> Result<(), TableError> {
    document.amount += line.amount;
    document.total = document.total.zip(line.total).map(|(first, second)| first + second);
    if document.amount.abs().max(document.total.unwrap_or_default().abs()) > Amount::MAX {
        return Err(row.create_error(format_args!("the lines add up to more than {}", Amount::MAX)));
    }
    Ok(())
}

fn is_credit(document: &ImportItem) -> bool {
    document.kind == ItemKind::CreditNote || document.amount < Amount::ZERO
}

/// Returns whether `document` is a credit note, and a line of `amount` would not lower it.
fn raises_credit(document: &ImportItem, amount: Amount) -> bool {
    is_credit(document) && document.amount.0.signum() * amount.0.signum() >= 0
}

/// Gives an unclear credit note the most that it and `possible_lines` may add up to, because that amount leaves clearing.
fn add_possible_lines(document: &mut ImportItem, possible_lines: Vec<Amount>) {
    for amount in possible_lines {
        if matches!(document.status, ItemStatus::Unclear(_)) && raises_credit(document, amount) {
            let add_line = |sum: Amount| (sum + amount).clamp(-Amount::MAX, Amount::MAX);
            (document.amount, document.total) = (add_line(document.amount), document.total.map(add_line));
        }
    }
}

impl RowMerger<'_> {
    /// Allocates each collection once. The copies that growth frees would take as much memory again.
    fn reserve_rows(&mut self, row_count: usize) {
        self.items.reserve_exact(row_count);
        self.documents.reserve_exact(row_count);
        self.indexes.reserve(row_count);
        self.row_hashes.reserve(row_count);
    }

    /// Adds `item` under a number that every file with its row gives it, so that its amount counts once.
    fn add_unnumbered_credit_note(&mut self, item: ImportItem) {
        let (amount, total) = (item.amount.abs(), item.total.map(Amount::abs));
        if amount == Amount::ZERO {
            return self.file.skipped.push(item.to_skipped("nothing is left to credit"));
        }
        let stem = format_missing_number(total.unwrap_or(amount), item.issue_date);
        let count = self.unnumbered_counts.entry((fold_case(&item.counterparty), stem.clone())).or_default();
        *count += 1;
        let number = format!("{stem} #{count}");
        self.file.items.push(ImportItem { kind: ItemKind::CreditNote, number, amount, total, ..item });
    }

    fn add_row(&mut self, scope: AmountScope, mut item: ImportItem, row: &Row) -> Result<(), TableError> {
        // A spreadsheet's total row may also sum up the numbers.
        if i128::from(item.amount.0) == self.amount_sum && VOCABULARY.words.total.contains(&item.counterparty) {
            self.file.skipped.push(item.to_skipped("it is a total"));
            return Ok(());
        }
        self.amount_sum += i128::from(item.amount.0);
        let counterparty = fold_case(item.counterparty_aliases.first().unwrap_or(&item.counterparty));
        let key = (item.kind, counterparty, get_number_key(&item.number), item.issue_date.map(|date| date.year()));
        let key = [0_u8, 1].map(|half| self.indexes.hasher().hash_one((half, &key)));
        let index = *self.indexes.entry(key).or_insert(self.documents.len());
        let total = i128::from(item.total.unwrap_or(item.amount).0);
        let transaction = self.transaction_column.map(|column| row.get_text(column)).filter(|text| !text.is_empty());
        let cells = transaction.map_or_else(|| row.get_cells().map(to_nfc).collect(), |number| vec![to_nfc(number)]);
        let is_known = !self.row_hashes.insert(self.indexes.hasher().hash_one((index, total, cells)));
        let Some(document) = self.documents.get_mut(index) else {
            self.items.push(item);
            self.documents.push(DocumentRows {
                scope,
                last_row_number: row.number,
                total_sum: total,
                conflicting_row: None,
                possible_lines: Vec::new(),
            });
            return Ok(());
        };
        document.total_sum += total;
        let first = &mut self.items[index];
        first.exclusion = first.exclusion.take().or_else(|| item.exclusion.clone());
        first.has_note |= item.has_note;
        let has_equal_terms = has_equal_terms(first, &item);
        // Without their transaction numbers, consecutive splits in Sage may be equal.
        let is_consecutive = std::mem::replace(&mut document.last_row_number, row.number) + 1 == row.number;
        let is_repeat = is_known && !(self.file.layout == Layout::Sage && transaction.is_none() && is_consecutive);
        let has_line_scope = [document.scope, scope] == [AmountScope::Line; 2];
        let is_line = has_line_scope && !is_repeat;
        let may_be_line = scope == AmountScope::Unknown
            || (scope == AmountScope::DocumentOrLine && document.scope != AmountScope::Document);
        let may_be_further_line = scope == AmountScope::Line || (may_be_line && !is_repeat);
        if self.has_paid_splits && has_equal_terms && is_line {
            reopen_paid_split(first, &item);
            reopen_paid_split(&mut item, first);
        }
        if self.file.layout == Layout::Quickbooks && first.amount != item.amount && !is_line {
            document.conflicting_row.get_or_insert(row.number);
            if row.get_cells().any(|cell| fold_word(cell).contains("accountsreceivable")) {
                *first = item;
            }
        } else if first.status != item.status {
            first.status = match (&first.status, &item.status) {
                (unclear @ ItemStatus::Unclear(_), _) | (_, unclear @ ItemStatus::Unclear(_)) => unclear.clone(),
                _ => ItemStatus::Unclear(format!("row {} has the same number and another status", row.number)),
            };
            // The amount of an unclear credit note leaves clearing, and only the sum of all lines shows a negative invoice.
            if has_equal_terms && is_line {
                add_line_amounts(first, &item, row)?;
            } else if may_be_further_line {
                document.possible_lines.push(item.amount);
            } else if raises_credit(first, item.amount) && item.amount.abs() > first.amount.abs() {
                (first.amount, first.total) = (item.amount, item.total);
            }
        } else if has_equal_terms && is_line {
            add_line_amounts(first, &item, row)?;
        } else if !has_equal_terms || (first.amount != item.amount && !has_line_scope) {
            document.conflicting_row.get_or_insert(row.number);
        } else if may_be_further_line {
            let reason =
                format!("row {} has the same number and amount, and may be a repeat or another line", row.number);
            if first.status == ItemStatus::Open {
                first.status = ItemStatus::Unclear(reason);
            }
            document.possible_lines.push(item.amount);
        } else if self.file.layout != Layout::Xero {
            self.file.skipped.push(item.to_skipped(&format!("it repeats row {}", first.row.unwrap_or_default())));
        }
        Ok(())
    }

    fn into_file(self) -> Result<ParsedFile, TableError> {
        let Self { mut file, mut items, documents, .. } = self;
        for (item, DocumentRows { total_sum, conflicting_row, possible_lines, .. }) in items.iter_mut().zip(documents) {
            // QuickBooks lists a transaction with its splits, which balance it.
            let is_split = file.layout == Layout::Quickbooks && total_sum == 0;
            if let Some(row_number) = conflicting_row.filter(|_| !is_split) {
                let (number, first_row) = (&item.number, item.row.unwrap_or_default());
                let cause =
                    format!("number {number:?} is also in row {first_row}, with another amount, date or currency");
                return Err(TableError::Row { row_number, cause });
            }
            add_possible_lines(item, possible_lines);
            if item.kind == ItemKind::CreditNote {
                // Programs differ in the sign that they give to a credit note.
                (item.amount, item.total) = (item.amount.abs(), item.total.map(Amount::abs));
            }
            *item = std::mem::take(item).normalize_sign();
        }
        items.append(&mut file.items);
        items.sort_unstable_by_key(|item| item.row);
        Ok(ParsedFile { items, ..file })
    }
}
