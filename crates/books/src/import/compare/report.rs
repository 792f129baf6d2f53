//! The options and the result of a comparison.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use utoipa::{IntoParams, ToSchema};

use crate::import::field::Layout;
use crate::import::item::{ImportItem, ItemStatus, ParsedFile, SettlementKind, SkippedItem};
use crate::import::layout::ColumnLayout;
use crate::import::outcome::{ImportState, RowOutcome};

/// What the user declares or confirms about the files.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct CompareOptions {
    /// The files list every open invoice of this firm, so one that they lack is held.
    pub complete: bool,
    /// The accounting program gets the set-offs in another way than by an export or a journal of this node.
    pub set_offs_booked: bool,
    /// Ends earlier imports' holds on what the files show as open.
    pub release: bool,
    /// Numbers restart each year, so a saved number with a date in another year is a new document.
    pub yearly_numbers: bool,
    /// Another name or an identifier that stands for this firm as the seller or payee.
    pub seller: Option<String>,
}

/// By how much the node's remainder of an invoice exceeds what is really open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    /// The amount.
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The document that would settle it. It is null if the file does not show the cause.
    pub kind: Option<SettlementKind>,
    /// What ends its hold.
    #[serde(default)]
    pub remedy: Remedy,
}

/// What ends the hold of a difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// A payment or a credit note of its amount.
    #[default]
    Document,
    /// The same, unless it is a set-off that the accounting program has booked. A document would count that twice.
    DocumentUnlessSetOff,
    /// An import with `release`: from the new due date on, once the accounting program has applied a payment to the
    /// invoice that it names, or if the payment that the message names records the receipt. The amount may still be owed,
    /// or be the money of another row.
    Release,
}

/// A document of a file, with its result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedItem {
    /// The document.
    #[serde(flatten)]
    pub item: ImportItem,
    /// The result.
    #[serde(flatten)]
    pub outcome: RowOutcome,
    /// Its number on the trustline, if that is spelled differently.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_number: Option<String>,
    /// What is held or booked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub difference: Option<Difference>,
    /// The number under which a credit note of `difference` ends its hold, if that is for all of one refused credit note.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit_note_number: Option<String>,
    /// It shows no payment that followed its issue.
    #[serde(skip)]
    pub(super) is_e_invoice: bool,
    /// The part of `difference` that the files show on this invoice.
    #[serde(skip)]
    pub(super) stated_amount: Amount,
    /// The unapplied payments of its customer that the files have and the node lacks, if it is a new invoice.
    #[serde(skip)]
    pub(super) missing_credit: Amount,
    /// The part of those for which it is refused.
    #[serde(skip)]
    pub(super) covered_amount: Amount,
}

/// The result of importing one file, or its preview.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportReport {
    /// The recognized format.
    pub layout: Layout,
    /// The documents in the order of the file. The last file's end with the held invoices that no file lists.
    pub items: Vec<ImportedItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
    /// How its columns were read.
    #[serde(flatten)]
    pub column_layout: ColumnLayout,
    /// What else the user should know. The last file has those of all.
    pub warnings: Vec<String>,
}

impl ParsedFile {
    /// Returns whether it has e-invoices, which show no payment that followed their issue.
    pub fn is_e_invoice(&self) -> bool {
        matches!(self.layout, Layout::Ubl | Layout::Cii)
    }
}

impl ImportReport {
    pub(super) fn new(file: ParsedFile, payments: &mut Vec<ImportItem>) -> Self {
        let is_e_invoice = file.is_e_invoice();
        let ParsedFile { layout, items, skipped, column_layout, .. } = file;
        payments.extend(file.payments.into_iter().chain(file.allocated_payments));
        let build_row = |item| ImportedItem { is_e_invoice, ..ImportedItem::new(item, RowOutcome::default()) };
        let items = items.into_iter().map(build_row).collect();
        Self { layout, items, skipped, column_layout, warnings: Vec::new() }
    }

    /// Moves the documents that neither the file nor the node shows as open to `skipped`.
    pub(super) fn skip_closed_items(&mut self) {
        self.items.retain(|row| {
            // With these errors the row may stand for an open invoice that could not be held.
            let is_ambiguous = row
                .outcome
                .error
                .as_ref()
                .is_some_and(|error| error.code.starts_with("ambiguous") || error.code == "queued");
            match &row.item.status {
                ItemStatus::Closed(reason) if row.difference.is_none() && !is_ambiguous => {
                    self.skipped.push(row.item.to_skipped(reason));
                    false
                }
                _ => true,
            }
        });
        self.skipped.sort_by_key(|item| item.row);
    }
}

impl ImportedItem {
    pub(super) fn new(item: ImportItem, outcome: RowOutcome) -> Self {
        let (saved_number, difference, is_e_invoice, missing_credit, covered_amount, stated_amount) =
            Default::default();
        Self {
            item,
            outcome,
            saved_number,
            difference,
            credit_note_number: None,
            is_e_invoice,
            missing_credit,
            covered_amount,
            stated_amount,
        }
    }

    pub(super) fn get_saved_number(&self) -> &str {
        self.saved_number.as_ref().unwrap_or(&self.item.number)
    }

    pub(super) fn is_refused(&self) -> bool {
        self.outcome.state == ImportState::Refused
    }
}
