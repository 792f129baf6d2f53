//! The state that the steps of one trustline's comparison share.

use std::collections::BTreeMap;

use sinbrook_protocol::ledger::Document;
use sinbrook_protocol::{Amount, LinkId};

use super::credit_notes::CreditNoteEvidence;
use super::identity::{ListedNumbers, QueuedDocuments};
use super::report::{CompareOptions, ImportedItem};
use crate::import::firm::Firm;
use crate::import::item::{ImportItem, ItemStatus};
use crate::import::outcome::Submission;
use crate::import::preview::Account;
use crate::report::ReportError;
use crate::report::receivables::{Receivable, Reduction};

pub(super) struct Comparison<'a> {
    pub firm: &'a Firm<'a>,
    pub options: &'a CompareOptions,
    pub listed_numbers: &'a ListedNumbers,
    pub queued: &'a QueuedDocuments,
    pub account: Account<'a>,
    pub findings: &'a mut Findings,
}

/// The results that belong to no row of a file.
#[derive(Default)]
pub(super) struct Findings {
    pub submissions: Vec<Submission>,
    pub warnings: Vec<String>,
    /// The held invoices that no file lists.
    pub unlisted_rows: Vec<ImportedItem>,
    /// The invoices that a file gives to another customer, by the trustline that has them.
    pub readdressed_rows: BTreeMap<LinkId, Vec<ImportedItem>>,
}

/// The rows of a trustline, by what the node knows of them.
#[derive(Default)]
pub(super) struct IdentifiedRows<'r> {
    pub known_invoices: Vec<&'r mut ImportedItem>,
    /// Also the paid ones, which a saved credit note may have paid.
    pub new_invoices: Vec<&'r mut ImportedItem>,
    /// Also the unclear ones.
    pub new_credit_notes: Vec<&'r mut ImportedItem>,
    /// The saved credit notes that name no invoice, each with the amount that the files show as unapplied.
    pub known_credit_notes: Vec<(Receivable, Amount)>,
    pub evidence: CreditNoteEvidence,
}

/// An invoice that the node has, beside its row.
pub(super) struct KnownInvoice<'r> {
    pub row: &'r mut ImportedItem,
    /// Its remainder includes that of `restored_parts`.
    pub saved: Receivable,
    /// What other invoices restore of it after returned payments.
    pub restored_parts: Vec<Receivable>,
    /// The files say how much of it is open.
    pub is_stated: bool,
    pub reductions: Vec<Reduction>,
    /// What the file has deducted and the node has not. It may exceed the remainder.
    pub difference: Amount,
    /// What the node has applied to it and the file has not.
    pub surplus: Amount,
    /// The cause of `difference`, if the row alone does not show it.
    pub cause: Option<String>,
}

impl Comparison<'_> {
    pub fn plan_document(&mut self, row: &mut ImportedItem, document: Document) -> Result<(), ReportError> {
        row.outcome.submission_index = Some(self.account.plan_document(document, &mut self.findings.submissions)?);
        Ok(())
    }

    /// Returns whether `row` may end earlier imports' holds on its invoice.
    pub fn may_release(&self, row: &ImportedItem) -> bool {
        self.options.release && !row.is_refused()
    }

    /// Returns a row for an `invoice` that no file lists. It is open unless there is a `closing_reason`.
    pub fn build_row(&self, invoice: Receivable, closing_reason: Option<&str>) -> ImportedItem {
        let Receivable { link, number, remainder, issue_date, .. } = invoice;
        let (amount, status) = closing_reason
            .map_or((remainder, ItemStatus::Open), |reason| (Amount::ZERO, ItemStatus::Closed(reason.into())));
        let counterparty = self.firm.get_trustline(link).get_peer_name().into();
        let item = ImportItem { number, amount, counterparty, issue_date, status, ..ImportItem::default() };
        ImportedItem::new(item, self.account.build_outcome())
    }
}
