//! Posting the documents of an uploaded file.

use std::collections::HashSet;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use sinbrook_books::import::{
    CounterpartyIndex, ImportError, ImportItem, ImportOptions, ItemKind, Layout, MAX_FILE_BYTES, MatchError,
    SkippedItem, parse_file,
};
use sinbrook_protocol::node::{DocumentState, SubmitError, TrustlineView};
use sinbrook_protocol::trustline::{Document, DocumentBody, DocumentKey, Operation, Rejection, Side};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::explain_refusal;
use super::trustlines::Trustline;
use super::{ApiError, AppState, ErrorDetail, Json, Query};
use crate::contacts::Contacts;
use crate::peer::PeerTable;
use crate::store::Reader;

/// The documents that enter the engine in one turn, which other invoices wait for. See `journal/import.md`.
const CHUNK_DOCUMENT_COUNT: usize = 32;
/// Leaves the engine and the disk to other invoices between two chunks.
const CHUNK_PAUSE: Duration = Duration::from_millis(4);

/// What has happened to a document of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    /// Only in a preview: it would be posted.
    New,
    /// Both ends have written it durably.
    Saved,
    /// It was saved before this request.
    AlreadySaved,
    /// It is in this node's durable outbox.
    Queued,
    /// It is not posted.
    Refused,
}

/// A document of a file, with its result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedItem {
    /// The document.
    #[serde(flatten)]
    pub item: ImportItem,
    /// The trustline that its counterparty matches.
    #[schema(value_type = Option<String>)]
    pub trustline_id: Option<TrustlineId>,
    /// The peer of that trustline.
    pub peer_name: Option<String>,
    /// The result.
    pub state: ImportState,
    /// Why it is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorDetail>,
}

/// The result of an import or its preview.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportReport {
    /// The recognized format.
    pub layout: Layout,
    /// The documents, in the order of the file.
    pub items: Vec<ImportedItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PreviewQuery {
    /// Posts nothing, and predicts each result from the current balances.
    #[serde(default)]
    dry_run: bool,
}

/// A trustline at the start of an import. A preview adds the accepted documents to its balance.
struct Account {
    side: Side,
    trustline: Trustline,
    queued_keys: HashSet<DocumentKey>,
}

/// An import in progress. The lists refer to the items of the report by index.
struct Import {
    report: ImportReport,
    submissions: Vec<(usize, LinkId, Document)>,
    refusals: Vec<(usize, LinkId, SubmitError)>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(post_import)).layer(DefaultBodyLimit::max(MAX_FILE_BYTES))
}

/// Import a CSV, UBL or CII file
///
/// A malformed file posts nothing. Otherwise each document has its own result, and a repeat is harmless.
#[utoipa::path(post, path = "/v1/imports", tag = "documents", params(PreviewQuery, ImportOptions),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = ImportReport),
    (status = 422, description = "The file is malformed or ambiguous", body = super::ErrorBody)))]
async fn post_import(
    State(state): State<AppState>,
    Query(PreviewQuery { dry_run }): Query<PreviewQuery>,
    Query(options): Query<ImportOptions>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    let body = body.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => ImportError::TooLarge.into(),
        _ => ApiError::bad_request(rejection.body_text()),
    })?;
    let contacts = state.contacts.get();
    let peers = state.peers.clone();
    let accounts = state.engine.read(move |node| list_accounts(node, &contacts, &peers, dry_run)).await;
    let currency = state.config.currency.clone();
    let prepare = move |reader: &Reader| prepare_import(&body, &options, &currency, accounts, dry_run, reader);
    let mut import = state.read_ledger(prepare).await?;
    import.submit_documents(&state).await?;
    import.explain_refusals(&state).await;
    // A long report would hold up the thread that serves all requests.
    tokio::task::spawn_blocking(move || Json(import.report).into_response()).await.map_err(ApiError::internal)
}

impl Import {
    /// No chunk waits for the peers' answers to an earlier one, so a silent peer delays no other.
    async fn submit_documents(&mut self, state: &AppState) -> Result<(), ApiError> {
        let mut tasks = Vec::new();
        for chunk in self.submissions.chunks(CHUNK_DOCUMENT_COUNT) {
            let documents = chunk.iter().map(|(_, link, document)| (*link, document.clone())).collect();
            let engine = state.engine.clone();
            tasks.push((chunk, tokio::spawn(async move { engine.submit_all(documents).await })));
            // The task sends its chunk meanwhile, which keeps the order, and a busy engine slows the import down.
            state.engine.look_up(|_| ()).await;
            tokio::time::sleep(CHUNK_PAUSE).await;
        }
        for (chunk, task) in tasks {
            for (&(index, link, _), result) in chunk.iter().zip(task.await.map_err(ApiError::internal)?) {
                match result {
                    Ok(document_state) => self.report.items[index].state = document_state.into(),
                    Err(error) => self.refusals.push((index, link, error)),
                }
            }
        }
        Ok(())
    }

    async fn explain_refusals(&mut self, state: &AppState) {
        for chunk in self.refusals.chunks(CHUNK_DOCUMENT_COUNT).map(<[_]>::to_vec) {
            let explain_chunk = |node: &Node| -> Vec<_> {
                let explain = |(index, link, error)| (index, explain_refusal(&node.get_trustline(link), error));
                chunk.into_iter().map(explain).collect()
            };
            for (index, error) in state.engine.look_up(explain_chunk).await {
                self.report.items[index].set_result(Err(error));
            }
        }
    }
}

fn list_accounts(node: &Node, contacts: &Contacts, peers: &PeerTable, is_preview: bool) -> Vec<Account> {
    let create_account = |link: LinkId| {
        let view: TrustlineView = node.get_trustline(link);
        let queued = node.get_pending_documents(link).filter(|_| is_preview);
        let queued_keys = queued.map(|document| document.get_key(view.side)).collect();
        Account { side: view.side, trustline: Trustline::new(node, view, contacts, peers), queued_keys }
    };
    node.iter_links().map(create_account).collect()
}

/// Parses the file, and returns the results that are known without posting, and the documents to post.
fn prepare_import(
    bytes: &[u8],
    options: &ImportOptions,
    currency: &str,
    mut accounts: Vec<Account>,
    is_preview: bool,
    reader: &Reader,
) -> Result<Import, ApiError> {
    let file = parse_file(bytes, options)?;
    let names = accounts
        .iter()
        .map(|Account { trustline, .. }| (trustline.peer_name.as_str(), trustline.account_code.as_deref()));
    let counterparties = CounterpartyIndex::new(currency, names);
    let mut report = ImportReport { layout: file.layout, items: Vec::new(), skipped: file.skipped };
    let (mut submissions, mut refusals) = (Vec::new(), Vec::new());
    for item in file.items {
        let mut result =
            ImportedItem { item, trustline_id: None, peer_name: None, state: ImportState::New, error: None };
        match counterparties.find_trustline(&result.item) {
            Err(error) => result.set_result(Err(error.into())),
            Ok(index) => {
                let (link, account, document) = (LinkId(index as u32), &mut accounts[index], result.item.to_document());
                result.trustline_id = Some(account.trustline.id);
                result.peer_name = Some(account.trustline.peer_name.clone());
                let entry = reader.find_confirmed_entry(link, &document.get_key(account.side))?;
                match entry.map(|stored| stored.entry.operation) {
                    Some(Operation::Document(saved)) => result.set_result(compare_documents(&saved, &document)),
                    _ if is_preview => match account.predict_state(&result.item, &document) {
                        Ok(state) => result.state = state,
                        Err(rejection) => refusals.push((report.items.len(), link, rejection.into())),
                    },
                    _ => submissions.push((report.items.len(), link, document)),
                }
            }
        }
        report.items.push(result);
    }
    // A trustline's documents then share one signature and one commit at the peer. The sort is stable.
    submissions.sort_by_key(|(_, link, _)| *link);
    Ok(Import { report, submissions, refusals })
}

fn compare_documents(saved: &Document, document: &Document) -> Result<ImportState, ApiError> {
    let get_amount = |document: &Document| match document.body {
        DocumentBody::Invoice { amount, .. } | DocumentBody::CreditNote { amount, .. } => amount,
        _ => Amount::ZERO,
    };
    let message = match get_amount(saved) {
        _ if saved == document => return Ok(ImportState::AlreadySaved),
        amount if amount == get_amount(document) => "it is already saved with other dates or references".into(),
        amount => format!("it is already saved with the amount {amount}, which only a payment or credit note changes"),
    };
    Err(ApiError::new(StatusCode::CONFLICT, "conflict", message))
}

impl Account {
    fn predict_state(&mut self, item: &ImportItem, document: &Document) -> Result<ImportState, Rejection> {
        if self.queued_keys.contains(&document.get_key(self.side)) {
            return Ok(ImportState::Queued);
        }
        document.validate()?;
        let Trustline { balance, receivable_limit, payable_limit, open, .. } = self.trustline;
        let (debtor, limit, exposure, change) = match item.kind {
            ItemKind::Invoice if !open => return Err(Rejection::NotOpen),
            ItemKind::Invoice => (self.side.get_opposite(), receivable_limit, balance + item.amount, item.amount),
            ItemKind::CreditNote => (self.side, payable_limit, item.amount - balance, -item.amount),
        };
        if exposure > limit {
            return Err(Rejection::OverLimit { debtor, limit, exposure });
        }
        self.trustline.balance += change;
        Ok(ImportState::New)
    }
}

impl ImportedItem {
    fn set_result(&mut self, result: Result<ImportState, ApiError>) {
        (self.state, self.error) = match result {
            Ok(state) => (state, None),
            Err(error) => (ImportState::Refused, Some(error.detail)),
        };
    }
}

impl From<DocumentState> for ImportState {
    fn from(state: DocumentState) -> Self {
        match state {
            DocumentState::Saved => Self::Saved,
            DocumentState::AlreadySaved => Self::AlreadySaved,
            DocumentState::Queued => Self::Queued,
        }
    }
}

impl From<ImportError> for ApiError {
    fn from(error: ImportError) -> Self {
        match error {
            ImportError::TooLarge => Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error),
            _ => Self::invalid(error),
        }
    }
}

impl From<MatchError> for ApiError {
    fn from(error: MatchError) -> Self {
        let code = match error {
            MatchError::UnknownCounterparty(_) => "unknown_counterparty",
            MatchError::AmbiguousCounterparty(..) => "ambiguous_counterparty",
            MatchError::WrongCurrency(..) => "wrong_currency",
        };
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, code, error)
    }
}
