//! Finds what the titles and section headings of a CSV file say about the rows below them.

use sinbrook_protocol::Amount;

use super::status::MIN_KEYWORD_LETTERS;
use crate::import::cells::CellReader;
use crate::import::columns::find_heading_currency;
use crate::import::field::Field;
use crate::import::item::{ImportItem, ItemKind};
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY};
use crate::table::Row;

/// The headings that apply to the current row.
#[derive(Default)]
pub(super) struct HeadingReader {
    /// The currency that a title or a footer gives to all amounts.
    pub currency: Option<String>,
    /// A heading such as `Paid` or `Credit notes`, until one such as `Open` or `Invoices` follows.
    section_heading: Option<String>,
    has_kind_column: bool,
    own_name: String,
}

impl HeadingReader {
    /// Reads the rows above the header.
    pub fn new(cells: &CellReader, own_name: &str) -> Self {
        let mut reader =
            Self { has_kind_column: cells.has_field(Field::Kind), own_name: own_name.into(), ..Self::default() };
        for row in cells.table.read_title_rows() {
            reader.read_heading(&row);
            let title = row.join_cells();
            if VOCABULARY.words.other_titles.has_phrase_of(&title)
                && !(reader.has_kind_column
                    || title.contains('&')
                    || VOCABULARY.words.conjunctions.has_phrase_of(&title)
                    || VOCABULARY.words.exclusions.has_phrase_of(&title))
            {
                reader.section_heading = Some(title);
            }
        }
        reader
    }

    /// Starts a section if `row`, which is no transaction, is a status, a type or both, as in `Paid invoices`.
    pub fn read_heading(&mut self, row: &Row) {
        let heading = row.join_cells();
        self.currency = find_heading_currency(&heading, &self.own_name).or(self.currency.take());
        let (status, row_type) = match (heading.rsplit_once(' '), find_plural_type(&heading)) {
            (_, Some(row_type)) => (RowStatus::Open, row_type),
            (Some((status, name)), _) if find_plural_type(name) == Some(RowType::Invoice) => {
                (VOCABULARY.get_status(status), RowType::Invoice)
            }
            _ => (VOCABULARY.get_status(&heading), RowType::Invoice),
        };
        if status != RowStatus::Unknown {
            let is_other_type = row_type != RowType::Invoice && !self.has_kind_column;
            self.section_heading = (status >= RowStatus::Excluded || is_other_type).then_some(heading);
        }
    }

    /// Returns why a heading contradicts `item`, which its row shows as open.
    pub fn find_ambiguity(&self, item: &ImportItem) -> Option<String> {
        let is_invoice = item.kind == ItemKind::Invoice && item.amount > Amount::ZERO;
        let heading = self.section_heading.as_ref().filter(|_| is_invoice)?;
        Some(format!("below the heading {heading:?} it may be no open invoice; if it is one, remove the heading"))
    }
}

/// Returns the type that `text` names in the plural. A short code could be the start of a firm's name, as in `SAS`.
fn find_plural_type(text: &str) -> Option<RowType> {
    let text = text.to_lowercase();
    let singulars = ["s", "e", "en"].into_iter().filter_map(|suffix| text.strip_suffix(suffix));
    singulars
        .filter(|singular| singular.len() >= MIN_KEYWORD_LETTERS)
        .find_map(|singular| VOCABULARY.find_type(singular))
}
