//! The routes that return a file.

use std::fs::File;
use std::io::{self, Seek};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderName, Method, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sinbrook_client::api::ErrorBody;
use sinbrook_client::{EXPORT_NUMBER_HEADER, STALE_COUNT_HEADER};
use sinbrook_reports::Period;
use sinbrook_reports::exports::ExportOptions;
use sinbrook_reports::statement::{StatementFile, StatementKind};
use sinbrook_service::signed_total::SignedTotal;
use sinbrook_service::{
    CHUNK_BYTES, Download, DownloadFile, ExportQuery, ProvisionalQuery, StaleQuery, StatementQuery,
};
use sinbrook_store::local_settings::Role;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::io::ReaderStream;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::documents::AskQuery;
use super::{ApiError, AppState, Query};

/// A statement has only inline styles, so a browser may refuse everything else.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

const FILE_NAME_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.');

type StatementRequest = (State<AppState>, Query<StatementQuery>, Query<Period>, Query<StaleQuery>);

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_set_off_statement))
        .routes(routes!(get_counterparty_statement))
        .routes(routes!(get_notice_statement))
        .routes(routes!(export_notices))
        .routes(routes!(get_journal))
        .routes(routes!(get_signed_total))
}

/// Get the set-off notices of a period: one for each trustline and day, with the invoices that were paid
#[utoipa::path(get, path = "/v1/statements/notices", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_notice_statement(request: StatementRequest) -> Result<Response, ApiError> {
    send_statement(StatementKind::Notices, request).await
}

/// Get the set-offs of a period, with the invoices that they paid
#[utoipa::path(get, path = "/v1/statements/set-offs", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_set_off_statement(request: StatementRequest) -> Result<Response, ApiError> {
    send_statement(StatementKind::SetOffs, request).await
}

/// Get the movements of one trustline in a period, from its opening to its closing balance
#[utoipa::path(get, path = "/v1/statements/counterparty", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "The trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_counterparty_statement(request: StatementRequest) -> Result<Response, ApiError> {
    send_statement(StatementKind::Counterparty, request).await
}

/// Get a period as an hledger journal
///
/// Without `to`, it has the entries that the node has now, and no later journal continues it.
#[utoipa::path(get, path = "/v1/journal", tag = "books", params(Period, ProvisionalQuery, StaleQuery), responses(
    (status = 200, body = String, content_type = "text/plain"),
    (status = 409, description = "The period through `to` can get further entries", body = ErrorBody),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_journal(
    State(state): State<AppState>,
    Query(period): Query<Period>,
    Query(provisional): Query<ProvisionalQuery>,
    Query(stale): Query<StaleQuery>,
) -> Result<Response, ApiError> {
    send_download(state, Download::plan_journal(period, provisional, stale)).await
}

/// Get the debt that this firm cleared in a period, signed and without counterparties
#[utoipa::path(get, path = "/v1/cleared/signed-total", tag = "books", params(Period, StaleQuery), responses(
    (status = 200, body = SignedTotal),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_signed_total(
    State(state): State<AppState>,
    Query(period): Query<Period>,
    Query(stale): Query<StaleQuery>,
) -> Result<Response, ApiError> {
    let download = Download::plan_signed_total(&state.service, period, stale);
    send_download(state, download).await
}

/// Get the notices of a period as payments against a clearing account, for an accounting system
///
/// A `GET` by a clerk or an owner is recorded under the number in the header `Sinbrook-Export-Number`, which an import can
/// attest as booked. A set-off of an exported period that arrives later is in the next period's export.
#[utoipa::path(get, path = "/v1/notices/export", tag = "books",
    params(ExportOptions, ExportQuery, Period, ProvisionalQuery, StaleQuery, AskQuery), responses(
    (status = 200, body = String, content_type = "text/csv"),
    (status = 409, description = "The period can get further set-offs, or earlier ones are in no export", body = ErrorBody),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn export_notices(
    State(state): State<AppState>,
    method: Method,
    access: Access,
    Query(options): Query<ExportOptions>,
    (Query(query), Query(AskQuery { ask })): (Query<ExportQuery>, Query<AskQuery>),
    (Query(period), Query(provisional), Query(stale)): (Query<Period>, Query<ProvisionalQuery>, Query<StaleQuery>),
) -> Result<Response, ApiError> {
    // An auditor's copy, or a request without a body, does not reach the accounting system.
    let is_recorded = method == Method::GET && access.caller.role > Role::ReadOnly;
    if ask && is_recorded {
        state.service.check_export_overlap(&query, period).await?;
    }
    let download = Download::plan_accounting_export(options, query, (period, provisional, stale), is_recorded)?;
    send_download(state, download).await
}

async fn send_statement(
    kind: StatementKind,
    (State(state), Query(query), Query(period), Query(stale)): StatementRequest,
) -> Result<Response, ApiError> {
    send_download(state, Download::plan_statement(kind, query, period, stale)).await
}

async fn send_download(state: AppState, download: Download) -> Result<Response, ApiError> {
    let permit = state.limits.admit_download().await?;
    let (DownloadFile { file, name, stale_count, number }, permit) =
        state.service.write_download(download, permit).await?;
    let stale_header = [(STALE_COUNT_HEADER, stale_count.to_string())];
    let number_header = number.map(|number| [(EXPORT_NUMBER_HEADER, number.to_string())]);
    let body = send_file(file, permit).map_err(ApiError::internal)?;
    Ok((build_file_headers(&name), stale_header, number_header, body).into_response())
}

/// Returns the headers with which a browser saves a response as the file `name`.
pub(super) fn build_file_headers(name: &str) -> [(HeaderName, String); 3] {
    let content_type = match name.rsplit('.').next() {
        Some("json") => "application/json",
        Some("csv") => "text/csv; charset=utf-8",
        Some("xml") => "text/xml; charset=utf-8",
        Some("html") => "text/html; charset=utf-8",
        _ => "text/plain; charset=utf-8",
    };
    let (ascii_name, encoded_name) =
        (name.replace(|character: char| !character.is_ascii(), "_"), utf8_percent_encode(name, FILE_NAME_ESCAPES));
    let disposition = format!("attachment; filename=\"{ascii_name}\"; filename*=UTF-8''{encoded_name}");
    [
        (header::CONTENT_TYPE, content_type.into()),
        (header::CONTENT_DISPOSITION, disposition),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.into()),
    ]
}

/// Returns a response with all of `file`, which holds `permit` until it ends. `Content-Length` lets a client detect a
/// broken connection with any version of HTTP.
pub(super) fn send_file(mut file: File, permit: OwnedSemaphorePermit) -> io::Result<Response> {
    file.rewind()?;
    let headers = [(header::CONTENT_LENGTH, file.metadata()?.len().to_string())];
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), CHUNK_BYTES);
    let hold_permit = move |_: &_| {
        let _permit = &permit;
    };
    Ok((headers, Body::from_stream(chunks.inspect(hold_permit))).into_response())
}
