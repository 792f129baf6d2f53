//! The documents that an import issues, and its report.

use std::ops::Range;
use std::sync::Arc;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::import::{
    ColumnLayout, FileSide, ImportError, ImportItem, ImportState, Layout, ParsedFile, RowError, RowOutcome, SkippedItem,
};
use sinbrook_protocol::ledger::{DocumentState, Source};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};
use sinbrook_reports::exports::ExportSummary;
use utoipa::ToSchema;

use super::documents::PlannedDocuments;
use super::options::ImportOptions;

/// The report of a complete export lists at most this many routine rows of each file, and as many skipped ones.
const MAX_LISTED_ROW_COUNT: usize = 5_000;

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
}

/// What an import does to one trustline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AccountChange {
    /// The trustline.
    pub trustline_id: TrustlineId,
    /// Its peer.
    pub peer_name: String,
    /// What the peer owes before the import, with the queued documents. It is negative if this firm owes.
    pub old_balance: Amount,
    /// The same after the import.
    pub new_balance: Amount,
    /// The number of invoices that are posted.
    pub new_invoice_count: usize,
    /// The number of invoices and credits whose open amount a complete export changes.
    pub adjusted_count: usize,
    /// With complete payables, what they show as owed to the peer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payable_amount: Option<Amount>,
    /// The least advanced state of its documents.
    pub state: ImportState,
    /// Why one of them is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<RowError>,
}

/// The days up to which a complete export is attested.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Attestation {
    /// All payments, credit notes and cancellations up to this day are in the files.
    pub posted_through: Date,
    /// The last export of set-offs that is booked, if any.
    pub set_off_export: Option<ExportSummary>,
    /// The request lacks one of the two, so this is a proposal. Only a preview can have one.
    pub is_proposal: bool,
}

/// What concerns all files of an import.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ImportSummary {
    /// The source of this firm's receivables after the import: `typed`, `books` or `bank`.
    #[schema(value_type = String)]
    pub source: Source,
    /// That of a complete export.
    pub attestation: Option<Attestation>,
    /// The trustlines that the files name, or whose balance changes.
    pub accounts: Vec<AccountChange>,
    /// What may be wrong with the files or the attestation. With any, a post needs `confirm`.
    pub concerns: Vec<String>,
    /// The import can make invoices clearable, and no import has had `collected_customers` yet.
    pub needs_collection_answer: bool,
}

/// The result of importing one file, or its preview.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportReport {
    /// The recognized format.
    pub layout: Layout,
    /// The side that it lists.
    pub side: FileSide,
    /// Why the side needs confirmation. Until then the preview assumes `side`.
    pub side_question: Option<String>,
    /// The documents in the order of the file. The last file's end with the held invoices that no file lists.
    pub items: Vec<ImportedItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
    /// The rows that `items` and `skipped` lack: a complete export lists only its first 5,000 routine ones.
    pub unlisted_row_count: usize,
    /// How its columns were read.
    #[serde(flatten)]
    pub column_layout: ColumnLayout,
    /// What else the user should know. The last file has those of all.
    pub warnings: Vec<String>,
    /// Only the last file has it.
    pub summary: Option<ImportSummary>,
}

/// The proof that a row needs no document. A row without one is posted, held or refused.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum SkipReason {
    /// The file shows it as closed for this reason, and the trustline has nothing of it that is clearable.
    #[error("{0}")]
    Closed(Box<str>),
    #[error("no trustline has its account code or name")]
    Unmatched,
    #[error("it is dated within the last complete export, which states what is open of it")]
    Covered,
    #[error("the supplier has posted no invoice with this number")]
    UnpostedBill,
    #[error("only complete payables state credits")]
    PayablesCredit,
    #[error("it is the notice of a set-off")]
    SetOffNotice,
    #[error("an earlier release has posted its invoice without this amount")]
    Deducted,
    #[error("it reverses a void invoice that the trustline lacks")]
    Reversal,
    #[error("it is applied or refunded, and no row shows an unbooked reduction of exactly its amount")]
    Applied,
    #[error("its question is decided")]
    Decided,
    #[error("it counts as the account's credit")]
    StatedCredit,
    #[error("another file has it too")]
    Repeated,
}

/// What a plan does with a row.
#[derive(Clone, Debug)]
pub(super) enum RowEffect {
    /// Nothing, for this reason.
    Skipped(SkipReason),
    /// The trustline has it, in this state.
    Known(ImportState),
    /// The document with this index posts it.
    Posted(usize),
    /// It lowers what is clearable, and leaves the balance.
    Held,
    Refused(Arc<RowError>),
}

/// The result of a row before its document is issued. It is compact, because a plan may have 200,000.
#[derive(Clone, Debug)]
pub(super) struct RowResult {
    pub link: Option<LinkId>,
    pub effect: RowEffect,
    pub saved_number: Option<Box<str>>,
    pub message: Option<Box<str>>,
    /// The indexes of the documents that the row has caused.
    pub documents: Range<u32>,
}

impl From<RowEffect> for RowResult {
    fn from(effect: RowEffect) -> Self {
        Self { link: None, effect, saved_number: None, message: None, documents: 0..0 }
    }
}

impl From<RowError> for RowResult {
    fn from(error: RowError) -> Self {
        RowEffect::Refused(error.into()).into()
    }
}

impl From<SkipReason> for RowResult {
    fn from(reason: SkipReason) -> Self {
        RowEffect::Skipped(reason).into()
    }
}

impl RowResult {
    pub fn from_closure(reason: &str) -> Self {
        SkipReason::Closed(reason.into()).into()
    }

    pub fn with_message(self, message: impl Into<Option<String>>) -> Self {
        Self { message: message.into().map(String::into_boxed_str).or(self.message), ..self }
    }
}

/// What an import would do. A preview reports it, and a post first issues its documents.
#[derive(Debug, Default)]
pub struct ImportPlan {
    /// The documents, trustline by trustline, in the order in which each must get them.
    pub documents: PlannedDocuments,
    /// What concerns all files.
    pub summary: ImportSummary,
    pub(super) files: Vec<ParsedFile>,
    /// One for each item of `files`, and then for each of `unlisted_items`.
    pub(super) results: Vec<RowResult>,
    pub(super) unlisted_items: Vec<ImportItem>,
    /// The id and the peer's name of each trustline, by link.
    pub(super) peers: Vec<(TrustlineId, String)>,
    /// The indexes of the documents of each account of `summary`.
    pub(super) account_documents: Vec<Range<usize>>,
    pub(super) warnings: Vec<String>,
    /// The number of customers whose set-offs wait for the answer on factoring and direct debits.
    pub(super) noted_count: usize,
    /// See [`ImportPlan::build_reports`].
    pub(super) reports: Vec<ImportReport>,
    /// For each item of `reports`, the index of the document that posts it, and those of all its documents.
    pub(super) item_documents: Vec<(Option<usize>, Range<u32>)>,
}

/// The result of issuing a document.
pub type DocumentResult = Result<DocumentState, RowError>;

impl ImportPlan {
    /// Fails unless the owner has answered all that a post needs.
    pub fn check_confirmed(&self, options: &ImportOptions) -> Result<(), ImportError> {
        self.files.iter().try_for_each(ParsedFile::check_confirmed)?;
        match (&self.summary.attestation, &self.summary.concerns[..]) {
            (Some(Attestation { is_proposal: true, posted_through, set_off_export }), _) => {
                let export = set_off_export.as_ref().map_or("none".into(), |export| export.number.to_string());
                Err(ImportError::MissingAttestation(*posted_through, export))
            }
            (_, [first, rest @ ..]) if !options.confirm => Err(ImportError::Concerns(first.clone(), rest.len())),
            _ => Ok(()),
        }
    }

    /// Returns the entries to add to the node's [`ConfirmedLayouts`](sinbrook_formats::import::ConfirmedLayouts).
    pub fn list_confirmations(&self) -> Vec<(String, String)> {
        self.files.iter().flat_map(ParsedFile::list_confirmations).collect()
    }

    /// Turns the rows into their reports, which frees the memory of those that the reports do not list.
    pub fn build_reports(&mut self) {
        let row_limit = if self.summary.attestation.is_some() { MAX_LISTED_ROW_COUNT } else { usize::MAX };
        self.files.last_mut().into_iter().for_each(|file| file.items.append(&mut self.unlisted_items));
        let mut results = std::mem::take(&mut self.results).into_iter();
        for ParsedFile { layout, side, items, skipped, column_layout, .. } in std::mem::take(&mut self.files) {
            let mut report = ImportReport {
                layout,
                side: side.side,
                side_question: side.question,
                items: Vec::new(),
                unlisted_row_count: items.len() + skipped.len(),
                skipped,
                column_layout,
                warnings: Vec::new(),
                summary: None,
            };
            for (item, result) in items.into_iter().zip(results.by_ref()) {
                self.add_row(&mut report, item, result, row_limit);
            }
            report.skipped.sort_by_key(|item| item.row);
            report.skipped.truncate(row_limit);
            report.unlisted_row_count -= report.items.len() + report.skipped.len();
            self.reports.push(report);
        }
    }

    fn add_row(&mut self, report: &mut ImportReport, item: ImportItem, result: RowResult, row_limit: usize) {
        let RowResult { link, effect, saved_number, message, documents } = result;
        let (state, error, document_index) = match effect {
            RowEffect::Skipped(_) if report.skipped.len() >= row_limit => return,
            RowEffect::Skipped(reason) => return report.skipped.push(item.to_skipped(&reason.to_string())),
            RowEffect::Known(state) => (state, None, None),
            RowEffect::Held => (ImportState::Held, None, None),
            RowEffect::Refused(error) => (ImportState::Refused, Some(RowError::clone(&error)), None),
            RowEffect::Posted(index) => (ImportState::New, None, Some(index)),
        };
        if report.items.len() < row_limit || error.is_some() || message.is_some() {
            let (trustline_id, peer_name) = link.map(|link| self.peers[link.get_index()].clone()).unzip();
            let outcome = RowOutcome { trustline_id, peer_name, state, message: message.map(Into::into), error };
            report.items.push(ImportedItem { item, outcome, saved_number: saved_number.map(Into::into) });
            self.item_documents.push((document_index, documents));
        }
    }

    /// Returns the report of each file. `document_results` has one for each document, or none in a preview.
    pub fn into_reports(mut self, document_results: &[DocumentResult]) -> Vec<ImportReport> {
        self.build_reports();
        let items = self.reports.iter_mut().flat_map(|report| &mut report.items);
        for (ImportedItem { outcome, .. }, (index, indexes)) in items.zip(self.item_documents) {
            let results = document_results.get(indexes.start as usize..indexes.end as usize).unwrap_or_default();
            if let Some(error) = results.iter().find_map(|result| result.clone().err()) {
                outcome.message = None;
                outcome.set_error(error);
            } else if let Some(Ok(state)) = index.and_then(|index| document_results.get(index)) {
                outcome.state = convert_state(state);
            }
        }
        let ranks = [ImportState::Saved, ImportState::Queued, ImportState::Refused];
        for (account, indexes) in self.summary.accounts.iter_mut().zip(self.account_documents) {
            let results = document_results.get(indexes).filter(|_| account.error.is_none()).unwrap_or_default();
            let states = results.iter().map(|result| result.as_ref().map_or(ImportState::Refused, convert_state));
            account.state =
                states.max_by_key(|state| ranks.iter().position(|other| other == state)).unwrap_or(account.state);
            account.error = account.error.take().or_else(|| results.iter().find_map(|result| result.clone().err()));
        }
        if let Some(report) = self.reports.last_mut() {
            (report.warnings, report.summary) = (self.warnings, Some(self.summary));
        }
        self.reports
    }
}

fn convert_state(state: &DocumentState) -> ImportState {
    match state {
        DocumentState::Saved => ImportState::Saved,
        DocumentState::Queued => ImportState::Queued,
        DocumentState::AlreadySaved => ImportState::AlreadySaved,
    }
}
