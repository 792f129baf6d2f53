//! The file formats of a statement.

use std::io::Write;

use serde::Deserialize;
use utoipa::ToSchema;

use super::{Evidence, Header, Statement, csv_writer, evidence, html_writer, json_writer};
use crate::ReportError;
use crate::movement::Movement;
use crate::notices::Notice;

/// The file format of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// For programs, and for verification.
    #[default]
    Json,
    /// For spreadsheets.
    Csv,
    /// For reading and printing.
    Html,
}

/// The JSON form of a statement, which is written piece by piece. This type only describes it in OpenAPI.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
pub struct StatementFile {
    header: Header,
    /// In every kind of statement but `notices`.
    movements: Option<Vec<Movement>>,
    notices: Option<Vec<Notice>>,
    /// `receivables`, `payables` and `bilateral`; or `opening`, `invoices`, `credit_notes`, `payments`, `set_offs`,
    /// `adjustments`, `closing`, and the `provisional` amount that `closing` has deducted.
    totals: std::collections::BTreeMap<String, String>,
    /// The two signatures and all entries of each trustline in `agreements`.
    evidence: Option<Vec<evidence::SignedLog>>,
}

impl Statement<'_> {
    /// Writes the statement, one record at a time. Only the JSON form includes `evidence`.
    pub fn write(
        &self,
        format: Format,
        evidence: Option<&Evidence>,
        output: &mut dyn Write,
    ) -> Result<(), ReportError> {
        match format {
            Format::Json => json_writer::write_json(self, evidence, output),
            Format::Csv => csv_writer::write_csv(self, output),
            Format::Html => html_writer::write_html(self, output),
        }
    }
}
