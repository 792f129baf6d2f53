//! Accounts for each column of a CSV file. A file with any other column posts nothing until its owner confirms it.

use super::cells::CellReader;
use super::columns::{ColumnMapping, get_header_key};
use super::field::Field;
use super::layout::{ColumnLayout, ColumnMeaning};
use super::vocabulary::VOCABULARY;
use crate::table::Column;

const MAX_EXAMPLE_LENGTH: usize = 60;

/// A column is accounted for if it has a field or no value, if it is a row index or a second name or date, if it
/// repeats the column that its field has, or if the owner has given that field another column or none.
pub(super) fn build_column_layout(cells: &CellReader, mapping: &ColumnMapping) -> ColumnLayout {
    let header = cells.table.get_header();
    let find_original = |name| mapping.list_fields(name).into_iter().find_map(|field| cells.find_original(field));
    let originals: Vec<_> = header.get_cells().map(find_original).collect();
    let mut samples = vec![(String::new(), false); originals.len()];
    for row in cells.table.read_rows().map_while(Result::ok) {
        // A row without a label in its first cell continues a transaction, but only in the named columns.
        let (is_transaction, is_continuation) = (cells.is_transaction(&row), row.get_cells().next() == Some(""));
        let values = row.get_cells().zip(&originals).zip(&mut samples).zip(header.get_cells());
        let values = values.filter(|(_, name)| is_transaction || (is_continuation && !name.is_empty()));
        for (((text, original), (example, has_own_value)), _) in values {
            let original_text = original.map_or("", |column| row.get_text(column));
            *has_own_value |= text != original_text;
            if example.is_empty() {
                example.extend(text.chars().take(MAX_EXAMPLE_LENGTH));
            }
        }
    }
    let format_pair = |field: Field, column: Option<Column>| {
        format!("{field}={}", column.map(Column::format_position).unwrap_or_default())
    };
    let given_names = mapping.given_names.iter();
    let mut pairs: Vec<_> =
        given_names.map(|(field, name)| format_pair(*field, cells.table.get_column(name).ok())).collect();
    let (mut layout, is_confirmed) = (ColumnLayout::default(), mapping.options.confirm_layout);
    for (column, (example, has_own_value)) in header.list_columns().zip(samples) {
        let fields = mapping.list_fields(column.name);
        let is_second_description = !fields.is_empty()
            && fields.iter().all(|field| field.is_descriptive())
            && !VOCABULARY.words.other_parties.contains(column.name);
        let is_superseded = (is_second_description || fields.iter().any(|field| mapping.is_given(*field)))
            && !cells.implausible_columns.contains(&column);
        let is_row_index = layout.columns.is_empty() && column.name.is_empty() && ["0", "1"].contains(&&*example);
        let mut field =
            cells.find_field(column).or((is_superseded || is_row_index || !has_own_value).then_some(Field::Ignore));
        if field.is_none() && is_confirmed {
            pairs.push(format_pair(*field.insert(Field::Ignore), Some(column)));
        }
        let name = if column.name.is_empty() { column.format_position() } else { column.name.into() };
        if field == Some(Field::Ignore) && !column.name.is_empty() {
            layout.ignored_columns.push(name.clone());
        }
        layout.columns.push(ColumnMeaning { name, field, example });
    }
    let is_remembered = is_confirmed || mapping.extends_known_names(cells.table);
    ColumnLayout { confirmation: is_remembered.then(|| (get_header_key(header), pairs.join(","))), ..layout }
}
