//! The documents with which the rows of a file are compared.

use jiff::civil::Date;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentBody, DocumentRecord, Exclusion};

/// An invoice or a credit note that is saved, queued or planned.
#[derive(Clone, Debug)]
pub(super) struct SavedDocument {
    pub number: String,
    pub sequence: u64,
    pub amount: Amount,
    pub issue_date: Option<Date>,
    pub due_date: Option<Date>,
    pub booking_date: Date,
    /// It was posted at its open amount, from a complete export.
    pub is_listed: bool,
    /// The exclusion with which it was posted.
    pub exclusion: Option<Exclusion>,
}

impl From<DocumentRecord> for SavedDocument {
    fn from(DocumentRecord { sequence, booked_at, document, .. }: DocumentRecord) -> Self {
        Self {
            sequence,
            amount: document.get_amount().unwrap_or_default(),
            issue_date: document.get_date().map(to_civil_date),
            due_date: document.get_invoice().and_then(|invoice| invoice.due_date).map(to_civil_date),
            booking_date: to_civil_date(booked_at.get_date()),
            is_listed: matches!(document.body, DocumentBody::ImportedInvoice { is_listed: true, .. }),
            exclusion: if let DocumentBody::ImportedInvoice { exclusion, .. } = document.body {
                exclusion
            } else {
                None
            },
            number: document.number,
        }
    }
}
