//! Decides whether a CSV file lists receivables or payables.
//!
//! A file is taken for receivables only if all of its titles, section headings and types are understood. Any other needs
//! its side confirmed once.

use std::collections::{BTreeSet, HashSet};

use crate::import::cells::CellReader;
use crate::import::columns::{ColumnMapping, get_header_key, split_sign_suffix};
use crate::import::error::ImportError;
use crate::import::field::Field;
use crate::import::item::{FileSide, SideDecision};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY, fold_word};
use crate::table::{Row, is_blank, is_common_currency_code};

/// The most texts that a message or a remembered answer has.
const MAX_UNKNOWN_TEXT_COUNT: usize = 8;
/// A shorter prefix of a number may be a series of invoices.
const MIN_PREFIX_BYTES: usize = 3;

/// What a file says about its side.
#[derive(Default)]
pub(super) struct SideEvidence {
    /// The clause that shows that it lists payables.
    payables_cause: Option<String>,
    /// The clause that shows that it lists receivables.
    receivables_cause: Option<String>,
    /// The titles, section headings and types that are not understood.
    unknown_texts: BTreeSet<String>,
    /// A row has a type such as `Bill`.
    pub has_bills: bool,
    /// A row has a type such as `Invoice`.
    pub has_invoices: bool,
}

impl SideEvidence {
    /// Reads the titles, the names of the columns, the section headings and the types of the file in `cells`.
    pub fn collect(cells: &CellReader, mapping: &ColumnMapping, is_grouped: bool) -> Self {
        let mut evidence = Self::default();
        let own_words: HashSet<_> = split_words(&mapping.options.own_name).collect();
        cells.table.read_title_rows().for_each(|row| evidence.read_title(&row.join_cells(), &own_words));
        // Beside a title such as `Aged Receivables`, the other rows name the firm or a filter.
        if evidence.receivables_cause.is_some() {
            evidence.unknown_texts.clear();
        }
        let [party_name, seller_name] = [Field::Counterparty, Field::Seller].map(|field| cells.get_name(field));
        if VOCABULARY.words.sales_words.has_phrase_of(party_name) {
            evidence.receivables_cause.get_or_insert_with(|| format!("it has the column {party_name:?}"));
        } else if party_name.is_empty() && VOCABULARY.words.purchase_words.has_phrase_of(seller_name) {
            evidence.payables_cause.get_or_insert_with(|| format!("it has the column {seller_name:?}"));
        }
        evidence.read_rows(cells, mapping, (!is_grouped).then_some(&own_words));
        evidence
    }

    fn read_title(&mut self, title: &str, own_words: &HashSet<String>) {
        let words: Vec<_> = split_words(title).filter(|word| !own_words.contains(word)).collect();
        let (text, lists) = (words.join(" "), &VOCABULARY.words);
        let describe_title = || format!("it has the heading {title:?}");
        let names_sales = lists.sales_words.has_phrase_of(&text);
        // `Bills Receivable` are sales.
        if lists.purchase_words.has_phrase_of(&if names_sales { text.replace("bills", "") } else { text }) {
            self.payables_cause.get_or_insert_with(describe_title);
        } else if names_sales {
            self.receivables_cause.get_or_insert_with(describe_title);
        } else if !is_neutral_text(title, &words) {
            self.add_unknown_text(title);
        }
    }

    /// Reads the types, and the section headings unless `own_words` is `None` because those name the counterparties.
    fn read_rows(&mut self, cells: &CellReader, mapping: &ColumnMapping, own_words: Option<&HashSet<String>>) {
        let (mut headings, mut previous_type) = (Vec::new(), String::new());
        let (mut has_credit_suffix, mut has_debit) = (false, false);
        // A lone value in such a column continues the document above it.
        let first_field = cells.table.get_header().list_columns().next().and_then(|column| cells.find_field(column));
        let has_headings = first_field.is_none_or(|field| field < Field::Quantity);
        for row in cells.table.read_rows().map_while(Result::ok) {
            if has_headings && is_heading_row(&row) {
                headings.truncate(MAX_UNKNOWN_TEXT_COUNT);
                headings.push(row.join_cells());
            }
            if is_heading_row(&row) || !cells.is_transaction(&row) {
                continue;
            }
            for heading in headings.drain(..) {
                let names = cells.list_texts(&row, &[Field::Counterparty, Field::AccountCode]);
                let names_counterparty = names.map(fold_word).any(|name| fold_word(&heading).contains(&name));
                if let Some(own_words) = own_words.filter(|_| !names_counterparty) {
                    self.read_title(&heading, own_words);
                }
            }
            let amount = cells.list_texts(&row, &[Field::OpenAmount, Field::Total, Field::Amount]).next();
            let is_credit = amount.is_some_and(|text| split_sign_suffix(text).1 == Some(FileSide::Payables));
            (has_credit_suffix, has_debit) = (has_credit_suffix || is_credit, has_debit || !is_credit);
            let type_name = cells.find_text(&row, Field::Kind);
            let text = type_name.or_else(|| find_type_prefix(cells, &row).filter(|_| !mapping.is_given(Field::Kind)));
            if let Some(text) = text.filter(|text| *text != previous_type) {
                self.read_type(text, type_name.is_some());
                text.clone_into(&mut previous_type);
            }
        }
        if has_credit_suffix && !has_debit {
            self.add_unknown_text("Cr");
        }
        if self.has_bills && !self.has_invoices {
            self.payables_cause.get_or_insert_with(|| "it has bills and no sales invoice".into());
        }
    }

    fn read_type(&mut self, text: &str, is_type_cell: bool) {
        match (VOCABULARY.find_purchase_type(text), VOCABULARY.find_type(text)) {
            (Some(RowType::Invoice), _) => self.has_bills = true,
            (_, Some(RowType::Invoice)) => self.has_invoices = true,
            (None, None) if is_type_cell => self.add_unknown_text(text),
            _ => {}
        }
    }

    fn add_unknown_text(&mut self, text: &str) {
        if self.unknown_texts.len() < MAX_UNKNOWN_TEXT_COUNT {
            self.unknown_texts.insert(text.into());
        }
    }

    /// Combines the evidence with the option `side`, or else with the remembered answer for the same header and texts.
    pub fn decide_side(&self, cells: &CellReader, mapping: &ColumnMapping) -> Result<SideDecision, ImportError> {
        let options = mapping.options;
        let contradiction = match (options.side, &self.payables_cause, &self.receivables_cause) {
            (Some(FileSide::Receivables), Some(cause), None) | (Some(FileSide::Payables), None, Some(cause)) => cause,
            _ => "",
        };
        if let Some(side) = options.side.filter(|_| !contradiction.is_empty()) {
            return Err(ImportError::Option(format!(
                "side is {side}, but {contradiction}; check the file and the option side"
            )));
        }
        let question = match &self.payables_cause {
            Some(cause) => format!("{cause}, so it may list what this firm owes"),
            None if !self.unknown_texts.is_empty() => {
                format!("{:?} is not understood", Vec::from_iter(&self.unknown_texts))
            }
            None => return Ok(SideDecision { side: options.side.unwrap_or_default(), ..SideDecision::default() }),
        };
        // The next export has other dates in its titles.
        let words = split_words(&question).filter(|word| VOCABULARY.find_month(word).is_none());
        let key = format!("side {} {}", get_header_key(cells.table.get_header()), Vec::from_iter(words).concat());
        let remembered_side = options.confirmed_layouts.get(&key).and_then(|text| FileSide::parse_name(text));
        let likely_side = if self.payables_cause.is_some() { FileSide::Payables } else { FileSide::Receivables };
        Ok(SideDecision {
            side: options.side.or(remembered_side).unwrap_or(likely_side),
            question: options.side.or(remembered_side).is_none().then_some(question),
            confirmation: options.side.map(|side| (key, side.to_string())),
        })
    }
}

/// Returns whether only the first cell of `row` has a value.
pub(super) fn is_heading_row(row: &Row) -> bool {
    row.get_cells().skip(1).all(is_blank)
}

/// Returns the letters with which the number of `row` starts, if they are enough to name a type, as in `BILL/7`.
pub(super) fn find_type_prefix<'r>(cells: &CellReader, row: &'r Row) -> Option<&'r str> {
    let prefix = cells.find_text(row, Field::Number)?.split(|character: char| !character.is_alphabetic()).next()?;
    (prefix.len() >= MIN_PREFIX_BYTES).then_some(prefix)
}

/// Returns the folded words of `text` that have no digit. `A/P` is one word.
fn split_words(text: &str) -> impl Iterator<Item = String> {
    let is_separator = |character: char| !character.is_alphabetic() && !"/\u{300}\u{301}\u{308}".contains(character);
    let parts = text.split(is_separator).flat_map(|part| part.split(move |mark| mark == '/' && part.len() > 3));
    parts.map(fold_word).filter(|word| !word.is_empty())
}

/// Returns whether `title`, which has `words` beside this firm's name, says nothing about the side.
fn is_neutral_text(title: &str, words: &[String]) -> bool {
    let lists = &VOCABULARY.words;
    let is_neutral = |word: &&String| {
        word.chars().count() == 1
            || [&lists.title_words, &lists.legal_forms, &lists.total].iter().any(|list| list.contains(word))
            || VOCABULARY.invoice_columns.values().any(|names| names.contains(word))
            || VOCABULARY.find_month(word).is_some()
            || VOCABULARY.get_status(word) != RowStatus::Unknown
            || is_common_currency_code(&word.to_uppercase())
    };
    let Some(first_unknown) = words.iter().position(|word| !is_neutral(&word)) else { return true };
    // A name follows a label such as `Printed by:`, or precedes a word such as `report`.
    let label_word_count = title.split_once(':').map_or(0, |(label, _)| split_words(label).count());
    (1..=first_unknown).contains(&label_word_count)
        || words.split_last().is_some_and(|(last, name)| name.len() <= 2 && lists.name_markers.contains(last))
}
