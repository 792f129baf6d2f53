//! Plans an import against the running node, and issues the plan's documents unless it is a preview.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use sinbrook_books::import::{Firm, ImportReport, ImportState, NodeView, Plan, RowError, RowOutcome, Submission};
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::Receivables;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::node::{DocumentState, SubmitError};
use sinbrook_protocol::{LinkId, Node};
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinHandle;

use super::PreviewQuery;
use crate::api::documents::explain_refusal;
use crate::api::{ApiError, AppState, Batch, Json};
use crate::calendar::{read_wall_clock, to_civil_date};
use crate::engine::SubmitResult;
use crate::store::Reader;

/// The documents that enter the engine in one turn, which other invoices wait for. See `journal/import.md`.
const CHUNK_DOCUMENT_COUNT: usize = 32;
/// Leaves the engine and the disk to other invoices between two chunks.
const CHUNK_PAUSE: Duration = Duration::from_millis(4);

/// A response whose rows may have submissions.
pub trait Report: serde::Serialize + Send + 'static {
    fn iter_outcomes(&mut self) -> impl Iterator<Item = &mut RowOutcome>;
}

impl Report for ImportReport {
    fn iter_outcomes(&mut self) -> impl Iterator<Item = &mut RowOutcome> {
        self.items.iter_mut().map(|item| &mut item.outcome)
    }
}

impl Report for Batch<ImportReport> {
    fn iter_outcomes(&mut self) -> impl Iterator<Item = &mut RowOutcome> {
        self.items.iter_mut().flat_map(Report::iter_outcomes)
    }
}

/// Returns the result of `plan`, and the lock that the caller must hold until the engine has its documents. With
/// `links`, the firm may lack all other trustlines.
pub async fn build_plan<T: Send + 'static>(
    state: &AppState,
    links: Option<BTreeSet<LinkId>>,
    plan: impl FnOnce(&Firm) -> Result<T, ReportError> + Send + 'static,
) -> Result<(T, OwnedMutexGuard<()>), ApiError> {
    let guard = state.import_lock.clone().lock_owned().await;
    let (view, books) = (read_node_view(state, links.clone()).await, state.books.clone());
    let query_books = move |ledger: &Reader| {
        Ok(books.run_link_query(ledger, links.as_ref(), |snapshot| {
            plan(&Firm::new(&view, Receivables { snapshot, ledger }))
        })?)
    };
    Ok((state.read_ledger(query_books).await?, guard))
}

/// Returns the report of `plan`, with the result of each submission.
pub async fn run_import<R: Report>(
    state: &AppState,
    PreviewQuery { dry_run }: PreviewQuery,
    plan: impl FnOnce(&Firm) -> Result<Plan<R>, ReportError> + Send + 'static,
) -> Result<Response, ApiError> {
    let (Plan { mut report, submissions }, guard) = build_plan(state, None, plan).await?;
    let mut documents = Vec::new();
    let take_document =
        |Submission { link, document }| (link, document.map(|document| documents.push((link, document))));
    let predictions: Vec<_> = submissions.into_iter().map(take_document).collect();
    let tasks = if dry_run { Vec::new() } else { submit_documents(state, &documents).await };
    drop(guard);

    let mut answers = Vec::new();
    for task in tasks {
        answers.extend(task.await.map_err(ApiError::internal)?);
    }
    let mut answers = answers.into_iter();
    let add_answer = |(link, prediction): (_, Result<(), _>)| {
        (link, prediction.map_err(SubmitError::Rejected).and_then(|()| answers.next().transpose()))
    };
    let results = explain_refusals(state, predictions.into_iter().map(add_answer).collect()).await;
    // A long report would hold up the thread that serves all requests.
    let build_response = move || {
        for outcome in report.iter_outcomes() {
            outcome.submission_index.into_iter().for_each(|index| apply_result(outcome, &results[index]));
        }
        Json(report).into_response()
    };
    state.limits.run_blocking(build_response).await
}

async fn read_node_view(state: &AppState, links: Option<BTreeSet<LinkId>>) -> NodeView {
    let is_whole_node = links.is_none();
    let list_links = move |node: &Node| links.clone().unwrap_or_else(|| node.iter_links().collect()).into_iter();
    let list_queued = {
        let list_links = list_links.clone();
        move |node: &mut Node| {
            // The report of a file calls these documents queued, also those whose own request still waits.
            list_links(node).filter(|_| is_whole_node).for_each(|link| node.store_documents(link));
            list_links(node).map(|link| (link, node.get_pending_documents(link).cloned().collect())).collect()
        }
    };
    let read_catch_ups = move |node: &Node| {
        let stale_links = list_links(node).filter(|link| !node.get_trustline(*link).has_caught_up).collect();
        let counts = list_links(node).filter_map(|link| Some((link, node.get_trustline(link).caught_up_count?)));
        (stale_links, counts.collect())
    };
    let (stale_links, caught_up_counts) = state.engine.look_up(read_catch_ups).await;
    NodeView {
        stale_links,
        caught_up_counts,
        names: [Some(&state.config.name), state.config.registration_number.as_ref()]
            .into_iter()
            .flatten()
            .cloned()
            .collect(),
        currency: state.config.currency.clone(),
        queued_documents: state.engine.update(list_queued).await,
        export_times: state.contacts.get().export_times.clone(),
        today: to_civil_date(read_wall_clock().get_date()),
    }
}

/// Returns once the engine has all `documents`. No chunk waits for the peers' answers to an earlier one, so a silent
/// peer delays no other.
async fn submit_documents(state: &AppState, documents: &[(LinkId, Document)]) -> Vec<JoinHandle<Vec<SubmitResult>>> {
    let (mut tasks, mut later_holds) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for (index, (link, hold)) in
        documents.iter().enumerate().filter(|(_, (_, hold))| hold.get_kind() == DocumentKind::Hold)
    {
        hold.get_named_invoices().iter().for_each(|number| later_holds.entry((*link, number)).or_default().push(index));
    }
    for (chunk, first_index) in documents.chunks(CHUNK_DOCUMENT_COUNT).zip((0..).step_by(CHUNK_DOCUMENT_COUNT)) {
        let (engine, watch, document_count) = (state.engine.clone(), state.transfer_watch.clone(), chunk.len());
        // A new invoice could be set off before a later chunk brings its hold, which is then a repeat.
        let invoices = chunk.iter().filter(|(_, document)| document.get_kind() == DocumentKind::Invoice);
        let indexes = invoices.filter_map(|(link, invoice)| later_holds.get(&(*link, &invoice.number))).flatten();
        let holds = indexes.filter(|index| **index >= first_index + document_count).map(|index| &documents[*index]);
        let chunk: Vec<_> = chunk.iter().chain(holds).cloned().collect();
        let add_holds = move |node: &Node| {
            let holds = watch.list_following_holds(node, chunk.iter().map(|(link, document)| (*link, document)), true);
            chunk.into_iter().chain(holds).map(Ok).collect()
        };
        tasks.push(tokio::spawn(async move {
            engine.submit_with(add_holds).await.into_iter().take(document_count).collect()
        }));
        // The task sends its chunk meanwhile, which keeps the order, and a busy engine slows the import down.
        state.engine.look_up(|_| ()).await;
        tokio::time::sleep(CHUNK_PAUSE).await;
    }
    tasks
}

async fn explain_refusals(
    state: &AppState,
    results: Vec<(LinkId, Result<Option<DocumentState>, SubmitError>)>,
) -> Vec<Result<Option<DocumentState>, ApiError>> {
    let mut explained = Vec::with_capacity(results.len());
    // An explanation costs the engine far less than a document.
    for chunk in results.chunks(32 * CHUNK_DOCUMENT_COUNT).map(<[_]>::to_vec) {
        let explain_chunk = |node: &Node| -> Vec<_> {
            let explain_result = |(link, result): (_, Result<_, _>)| {
                result.map_err(|error| explain_refusal(&node.get_trustline(link), error, false))
            };
            chunk.into_iter().map(explain_result).collect()
        };
        explained.extend(state.engine.look_up(explain_chunk).await);
    }
    explained
}

/// Updates `outcome` with the `result` of its document, which is `Ok(None)` in a preview.
fn apply_result(outcome: &mut RowOutcome, result: &Result<Option<DocumentState>, ApiError>) {
    match (result, outcome.state) {
        (Err(ApiError { detail, .. }), _) => {
            outcome.message = None;
            outcome.set_error(RowError { code: detail.code.clone(), message: detail.message.clone() });
        }
        (Ok(Some(DocumentState::Queued)), ImportState::Held | ImportState::Unmatched) => {
            outcome.message.get_or_insert_default().push_str("; the hold is queued until the peer answers");
        }
        (Ok(None), _) | (_, ImportState::Held | ImportState::Unmatched) => {}
        (Ok(Some(DocumentState::Saved)), _) => outcome.state = ImportState::Saved,
        (Ok(Some(DocumentState::AlreadySaved)), _) => outcome.state = ImportState::AlreadySaved,
        (Ok(Some(DocumentState::Queued)), _) => outcome.state = ImportState::Queued,
    }
}
