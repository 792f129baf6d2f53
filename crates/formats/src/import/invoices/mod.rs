//! Reads files of invoices and credit notes: CSV exports, e-invoices, and PDF files that embed one.

mod amounts;
mod bank_layout;
mod csv;
mod einvoice;
mod fatturapa;
mod headings;
mod ksef;
pub(super) mod pdf;
mod plausibility;
mod rows;
pub(super) mod side;
mod status;
mod syntax;
#[cfg(test)]
mod tests;
mod totals;

use super::columns::ColumnMapping;
use super::error::{ImportError, check_document_count};
use super::format::{FormatOptions, decode_file, is_xml};
use super::item::ParsedFile;
use super::vocabulary::VOCABULARY;

/// Reads a CSV file, an e-invoice, or a PDF file that embeds one.
///
/// A malformed row fails the whole file, so a misread file is never posted in part.
pub fn parse_file(bytes: &[u8], options: &FormatOptions) -> Result<ParsedFile, ImportError> {
    let mapping = ColumnMapping::parse(options, &VOCABULARY.invoice_columns)?;
    let bytes = if pdf::is_pdf(bytes) { pdf::extract_einvoice(bytes)? } else { bytes.into() };
    let text = decode_file(&bytes, options)?;
    if !is_xml(&text) {
        return csv::parse_csv(text, mapping);
    }
    let file = einvoice::parse_einvoices(&text, &mapping).map_err(ImportError::Xml)?;
    check_document_count(file.count_documents()).map(|()| file)
}
