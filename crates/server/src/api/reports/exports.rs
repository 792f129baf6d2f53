//! The routes that return a file.

use std::io::Write;
use std::sync::mpsc;

use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, Method};
use axum::response::Response;
use serde::Deserialize;
use sinbrook_client::EXPORT_NUMBER_HEADER;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::{Signer, TrustlineId};
use sinbrook_reports::cleared::{Interval, list_cleared};
use sinbrook_reports::exports::{EarlierSetOffs, ExportOptions, ExportRequest, ExportSummary, SetOffExports};
use sinbrook_reports::journal::write_journal;
use sinbrook_reports::notices::get_first_provisional_date;
use sinbrook_reports::statement::{Evidence, Format, Statement, StatementFile, StatementKind, StatementScope};
use sinbrook_reports::{Period, ReportError};
use sinbrook_service::signed_total::{FirmTotal, SignedTotal};
use tokio::runtime::Handle;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::download::{Download, DownloadKind, ExportInput, FileType, ProvisionalQuery, StaleQuery};
use crate::api::auth::{Access, find_access};
use crate::api::{ApiError, AppState, ErrorBody, Json, Page, PageQuery, Query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExportQuery {
    /// Only this trustline.
    #[param(value_type = Option<String>)]
    trustline_id: Option<TrustlineId>,
    /// What to do with set-offs before `from` that no export has. Without it they refuse a recorded export.
    #[param(inline)]
    earlier: Option<EarlierSetOffs>,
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

type StatementRequest = (State<AppState>, Query<StatementQuery>, Query<Period>, Query<StaleQuery>);

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_set_off_statement))
        .routes(routes!(get_counterparty_statement))
        .routes(routes!(get_notice_statement))
        .routes(routes!(export_notices))
        .routes(routes!(list_set_off_exports))
        .routes(routes!(get_journal))
        .routes(routes!(get_signed_total))
}

/// Get the set-off notices of a period: one for each trustline and day, with the invoices that were paid
#[utoipa::path(get, path = "/v1/statements/notices", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_notice_statement(request: StatementRequest) -> Result<Response, ApiError> {
    stream_statement(StatementKind::Notices, request).await
}

/// Get the set-offs of a period, with the invoices that they paid
#[utoipa::path(get, path = "/v1/statements/set-offs", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_set_off_statement(request: StatementRequest) -> Result<Response, ApiError> {
    stream_statement(StatementKind::SetOffs, request).await
}

/// Get the movements of one trustline in a period, from its opening to its closing balance
#[utoipa::path(get, path = "/v1/statements/counterparty", tag = "books", params(StatementQuery, Period, StaleQuery),
    responses(
    (status = 200, content((StatementFile = "application/json"), (String = "text/csv"), (String = "text/html"))),
    (status = 503, description = "The trustline has not caught up since the restart", body = ErrorBody)))]
async fn get_counterparty_statement(request: StatementRequest) -> Result<Response, ApiError> {
    stream_statement(StatementKind::Counterparty, request).await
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
    let download = Download::new("Journal".into(), FileType::JOURNAL, period, stale);
    Download { provisional, kind: DownloadKind::Journal, ..download }
        .send_export(state, move |input, output| write_journal(input.snapshot, input.ledger, period, output))
        .await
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
    let (name, currency, identity) = (state.config.name.clone(), state.config.currency.clone(), state.identity.clone());
    let title = format!("{name:.45} cleared with");
    Download::new(title, FileType::JSON, period, stale)
        .send_export(state, move |input, output| {
            let cleared = list_cleared(input.snapshot, &currency, Interval::Month, period, None, 0)?.cleared;
            let (public_key, signed_at) = (identity.get_signing_key(), to_timestamp(read_wall_clock()));
            let first_key = Some(identity.get_public_key()).filter(|&key| key != public_key);
            let total = FirmTotal {
                name: name.clone(),
                public_key,
                first_key,
                currency: currency.clone(),
                period,
                cleared,
                signed_at,
            };
            Ok(writeln!(output, "{}", serde_json::to_string_pretty(&total.sign_total(&identity))?)?)
        })
        .await
}

/// Get the notices of a period as payments against a clearing account, for an accounting system
///
/// A `GET` with the full token is recorded under the number in the header `Sinbrook-Export-Number`, which an import can
/// attest as booked. A set-off of an exported period that arrives later is in the next period's export.
#[utoipa::path(get, path = "/v1/notices/export", tag = "books",
    params(ExportOptions, ExportQuery, Period, ProvisionalQuery, StaleQuery), responses(
    (status = 200, body = String, content_type = "text/csv"),
    (status = 409, description = "The period can get further set-offs, or earlier ones are in no export", body = ErrorBody),
    (status = 503, description = "A trustline has not caught up since the restart", body = ErrorBody)))]
async fn export_notices(
    State(state): State<AppState>,
    method: Method,
    headers: HeaderMap,
    Query(options): Query<ExportOptions>,
    Query(ExportQuery { trustline_id, earlier }): Query<ExportQuery>,
    (Query(period), Query(provisional), Query(stale)): (Query<Period>, Query<ProvisionalQuery>, Query<StaleQuery>),
) -> Result<Response, ApiError> {
    options.check_accounts()?;
    // An auditor's copy, or a request without a body, does not reach the accounting system.
    let is_recorded = method == Method::GET && matches!(find_access(&state.config, &headers), Some(Access::Full));
    let download = Download::new(format!("Set-offs for {:?}", options.layout), FileType::CSV, period, stale);
    let kind = if is_recorded { DownloadKind::RecordedExport } else { DownloadKind::ExportCopy };
    let (books, currency, runtime) = (state.books.clone(), state.config.currency.clone(), Handle::current());
    let (number_sender, numbers) = mpsc::channel();
    let write_export = move |input: &ExportInput, output: &mut dyn Write| {
        let &ExportInput { snapshot, ledger, scope, exports, is_recovering } = input;
        if trustline_id.is_none() {
            snapshot.check_set_off_currency(&currency, period)?;
        }
        let plan =
            exports.plan_export(snapshot, ledger, scope, ExportRequest { is_recorded, is_recovering, earlier })?;
        plan.write_file(snapshot, ledger, &options, output)?;
        output.flush()?;
        if let Some(record) = plan.new_record {
            let exports = SetOffExports(exports.0.iter().cloned().chain([record]).collect());
            runtime.block_on(books.save_exports(exports)).map_err(|error| ReportError::Ledger(error.into()))?;
        }
        plan.number.map(|number| number_sender.send(number));
        Ok(())
    };
    let mut response =
        Download { trustline_id, provisional, kind, ..download }.send_export(state, write_export).await?;
    response
        .headers_mut()
        .extend(numbers.try_iter().map(|number| (HeaderName::from_static(EXPORT_NUMBER_HEADER), number.into())));
    Ok(response)
}

/// List the recorded accounting exports, newest first
#[utoipa::path(get, path = "/v1/set-off-exports", tag = "books", params(PageQuery),
    responses((status = 200, body = Page<ExportSummary>)))]
async fn list_set_off_exports(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<ExportSummary>>, ApiError> {
    page.select_page(state.service.read_set_off_exports().await?.list_summaries(), |summary| summary).map(Json)
}

async fn stream_statement(
    kind: StatementKind,
    (State(state), Query(query), Query(period), Query(stale)): StatementRequest,
) -> Result<Response, ApiError> {
    let (file_type, has_evidence) = match query.format {
        Format::Json => (FileType::JSON, query.evidence.unwrap_or(true)),
        Format::Csv => (FileType::CSV, false),
        Format::Html => (FileType::HTML, false),
    };
    let (profile, identity, local_settings) =
        (state.config.get_profile(), state.identity.clone(), state.local_settings.get());
    let provisional_from = Some(get_first_provisional_date(read_wall_clock()));
    Download { trustline_id: query.trustline_id, ..Download::new(kind.get_title().into(), file_type, period, stale) }
        .send_export(state, move |&ExportInput { snapshot, ledger, scope, .. }, output| {
            if scope.link.is_none() {
                snapshot.check_set_off_currency(&profile.currency, period)?;
            }
            let scope = StatementScope { kind, link: scope.link, period, provisional_from };
            let statement =
                Statement::prepare(snapshot, &profile, scope, |link| snapshot.read_firm_history(ledger, link))?;
            let evidence = match has_evidence.then(|| Evidence::collect(&statement, ledger, &identity)).transpose() {
                // That firm will never sign a log that names the current key.
                Err(ReportError::NotSigned(id)) if local_settings.write_offs.contains_key(&id) => None,
                result => result?,
            };
            statement.write(query.format, evidence.as_ref(), output)
        })
        .await
}
