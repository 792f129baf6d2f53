//! The routes that stream a file.

use std::io::{self, BufWriter, Write};

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use sinbrook_books::report::journal::write_journal;
use sinbrook_books::report::statement::{Evidence, Format, Statement, StatementFile, StatementKind};
use sinbrook_books::report::{Period, ReportError, Snapshot, Trustline};
use sinbrook_protocol::trustline::Profile;
use sinbrook_protocol::{LinkId, TrustlineId};
use tokio::sync::mpsc;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{find_stale_links, read_link_statuses};
use crate::api::{ApiError, AppState, ErrorBody, Query};
use crate::store::Reader;

const CHUNK_BYTES: usize = 64 << 10;

/// The number of chunks by which an export may be ahead of its client.
const QUEUED_CHUNK_COUNT: usize = 4;

/// A statement has only inline styles, so a browser may refuse everything else.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StaleQuery {
    /// Export even if a trustline has not compared its log with the peer's since this node started.
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct StatementQuery {
    /// Only this trustline. A counterparty statement needs it.
    #[param(value_type = Option<String>)]
    trustline_id: Option<TrustlineId>,
    /// The default is `json`.
    #[serde(default)]
    #[param(inline)]
    format: Format,
    /// `false` leaves the signed logs out of the JSON form, which then cannot be verified.
    evidence: Option<bool>,
}

/// Passes what is written to the response, and blocks while the client is behind.
struct ChunkWriter(mpsc::Sender<Result<Vec<u8>, ReportError>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.into())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_set_off_statement))
        .routes(routes!(get_counterparty_statement))
        .routes(routes!(get_journal))
}

/// Get the set-offs of a period, with the invoices that they paid
#[utoipa::path(get, path = "/v1/statements/set-offs", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_set_off_statement(
    State(state): State<AppState>,
    Query(query): Query<StatementQuery>,
    Query(period): Query<Period>,
    Query(stale): Query<StaleQuery>,
) -> Result<Response, ApiError> {
    stream_statement(state, StatementKind::SetOffs, query, period, stale).await
}

/// Get the movements of one trustline in a period, from its opening to its closing balance
#[utoipa::path(get, path = "/v1/statements/counterparty", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "The trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_counterparty_statement(
    State(state): State<AppState>,
    Query(query): Query<StatementQuery>,
    Query(period): Query<Period>,
    Query(stale): Query<StaleQuery>,
) -> Result<Response, ApiError> {
    stream_statement(state, StatementKind::Counterparty, query, period, stale).await
}

/// Get a period as an hledger journal
#[utoipa::path(get, path = "/v1/journal", tag = "books", params(Period, StaleQuery), responses(
    (status = 200, body = String, content_type = "text/plain"),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_journal(
    State(state): State<AppState>,
    Query(period): Query<Period>,
    Query(stale): Query<StaleQuery>,
) -> Result<Response, ApiError> {
    period.validate()?;
    let content_type = "text/plain; charset=utf-8";
    stream_export(state, None, stale, content_type, move |snapshot, _, _, output| {
        write_journal(snapshot, period, output)
    })
    .await
}

async fn stream_statement(
    state: AppState,
    kind: StatementKind,
    query: StatementQuery,
    period: Period,
    stale: StaleQuery,
) -> Result<Response, ApiError> {
    period.validate()?;
    let (content_type, has_evidence) = match query.format {
        Format::Json => ("application/json", query.evidence.unwrap_or(true)),
        Format::Csv => ("text/csv; charset=utf-8", false),
        Format::Html => ("text/html; charset=utf-8", false),
    };
    let profile = Profile { name: state.config.name.clone(), address: None, currency: state.config.currency.clone() };
    let identity = state.identity.clone();
    stream_export(state, query.trustline_id, stale, content_type, move |snapshot, ledger, link, output| {
        let statement = Statement::prepare(snapshot, &profile, kind, link, period)?;
        let evidence = has_evidence.then(|| Evidence::collect(&statement, ledger, &identity)).transpose()?;
        statement.write(query.format, evidence.as_ref(), output)
    })
    .await
}

/// Runs `export` on a blocking thread. An error before the first chunk is an error response. A later one aborts the
/// connection, so that the client cannot take a part for the whole.
async fn stream_export(
    state: AppState,
    trustline_id: Option<TrustlineId>,
    stale: StaleQuery,
    content_type: &'static str,
    export: impl FnOnce(&Snapshot, &Reader, Option<LinkId>, &mut dyn Write) -> Result<(), ReportError> + Send + 'static,
) -> Result<Response, ApiError> {
    let statuses = if stale.allow_stale { Vec::new() } else { read_link_statuses(&state).await };
    state.engine.flush().await;
    let (sender, mut chunks) = mpsc::channel(QUEUED_CHUNK_COUNT);
    tokio::task::spawn_blocking(move || {
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter(sender));
        let result = Reader::open(&state.data_directory).map_err(ReportError::from).and_then(|ledger| {
            state.books.run_query(&ledger, |snapshot| {
                let link = snapshot.find_link(trustline_id)?;
                check_caught_up(snapshot, &find_stale_links(&statuses, link))?;
                export(snapshot, &ledger, link, &mut output)?;
                Ok(output.flush()?)
            })
        });
        if let Err(error) = result {
            output.into_parts().0.0.blocking_send(Err(error)).ok();
        }
    });
    let mut first_chunk = chunks.recv().await.transpose()?;
    let body = futures_util::stream::poll_fn(move |context| match first_chunk.take() {
        Some(chunk) => Some(Ok(chunk)).into(),
        None => chunks.poll_recv(context),
    });
    let headers = [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
    Ok((headers, Body::from_stream(body)).into_response())
}

fn check_caught_up(snapshot: &Snapshot, stale_links: &[LinkId]) -> Result<(), ReportError> {
    let Some(link) = stale_links.first() else { return Ok(()) };
    let peer_name = snapshot.trustlines.get(link.get_index()).map(Trustline::get_peer_label).unwrap_or_default();
    Err(ReportError::Stale { count: stale_links.len(), peer_name })
}
