//! The routes of bank statements, posted days and open transfers.

use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use sinbrook_client::api::{Batch, ErrorBody, Receipt};
use sinbrook_formats::import::bank::parse_statement;
use sinbrook_formats::import::{FormatOptions, check_document_count};
use sinbrook_reconciliation::payments::{BankReport, Transfer};
use sinbrook_reports::Page;
use sinbrook_service::{BankOptions, PageQuery, PostedDay, ResolutionRequest, TransferFilter};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::batch::FileSizesQuery;
use super::documents::{IssueQuery, ReceiptResponse};
use super::imports::{PreviewQuery, parse_body};
use super::{ApiError, AppState, Json, Path, Query};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PostedThroughRequest {
    /// All payments, credit notes and cancellations up to this day are typed.
    day: jiff::civil::Date,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(post_bank_statement)).routes(routes!(post_bank_statements));
    router.routes(routes!(list_transfers)).routes(routes!(post_resolution)).routes(routes!(put_posted_through))
}

/// Import a bank statement in camt.052, camt.053, camt.054 or CSV format
///
/// With the source `bank` and `posted_through`, it books the customers' credits of whole days, once. Other credits are
/// pending, and doubtful rows are listed in `/v1/transfers`. This firm's own payments leave set-offs. A repeat is harmless.
#[utoipa::path(post, path = "/v1/bank-statements", tag = "documents", params(PreviewQuery, FormatOptions, BankOptions),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = BankReport),
    (status = 422, description = "The file is malformed or ambiguous, or has an `unconfirmed_layout`", body = ErrorBody)))]
async fn post_bank_statement(
    State(state): State<AppState>,
    Query(preview): Query<PreviewQuery>,
    Query(format): Query<FormatOptions>,
    Query(options): Query<BankOptions>,
    body: Body,
) -> Result<Response, ApiError> {
    let statement = parse_body(&state, body, format, |bytes, format| Ok(parse_statement(bytes, format)?)).await?;
    let mut reports = state.service.import_statements(vec![statement], options, preview.dry_run).await?;
    build_response(&state, reports.remove(0)).await
}

/// Import several bank statements as one
///
/// The body is the files, one after the other. `posted_through` applies to all of them together, so send the statements
/// of all bank accounts in one request. The limits of size apply to their sum.
#[utoipa::path(post, path = "/v1/bank-statements/batch", tag = "documents",
    params(FileSizesQuery, PreviewQuery, FormatOptions, BankOptions),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = Batch<BankReport>),
    (status = 422, description = "A file is malformed or ambiguous, or has an `unconfirmed_layout`", body = ErrorBody)))]
async fn post_bank_statements(
    State(state): State<AppState>,
    Query(files): Query<FileSizesQuery>,
    Query(preview): Query<PreviewQuery>,
    Query(format): Query<FormatOptions>,
    Query(options): Query<BankOptions>,
    body: Body,
) -> Result<Response, ApiError> {
    let parse_all = move |bytes: &[u8], format: &FormatOptions| {
        let mut row_count = 0;
        files.parse_files(bytes, |bytes| {
            let statement = parse_statement(bytes, format)?;
            row_count += (statement.items.len() + statement.skipped.len()).max(1);
            check_document_count(row_count).map(|()| statement)
        })
    };
    let statements = parse_body(&state, body, format, parse_all).await?;
    let items = state.service.import_statements(statements, options, preview.dry_run).await?;
    build_response(&state, Batch { items }).await
}

/// A long report would hold up the thread that serves all requests.
async fn build_response(state: &AppState, report: impl Serialize + Send + 'static) -> Result<Response, ApiError> {
    Ok(state.service.run_blocking(move || Json(report).into_response()).await?)
}

/// List the transfers that need a decision, newest first
#[utoipa::path(get, path = "/v1/transfers", tag = "documents", params(TransferFilter, PageQuery),
    responses((status = 200, body = Page<Transfer>)))]
async fn list_transfers(
    State(state): State<AppState>,
    Query(filter): Query<TransferFilter>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<Transfer>>, ApiError> {
    Ok(Json(state.service.list_transfers(filter, page.parse_cursor()?, page.get_limit()?).await?))
}

/// Record or dismiss an open transfer
#[utoipa::path(post, path = "/v1/transfers/{id}/resolution", tag = "documents", params(("id" = String, Path), IssueQuery),
    request_body = ResolutionRequest, responses(
    (status = "2XX", description = "As for an invoice", body = Receipt),
    (status = 409, description = "The transfer is resolved already, or `needs_confirmation`", body = ErrorBody)))]
async fn post_resolution(
    State(state): State<AppState>,
    Path(id): Path<String>,
    Query(query): Query<IssueQuery>,
    Json(request): Json<ResolutionRequest>,
) -> Result<ReceiptResponse, ApiError> {
    Ok(ReceiptResponse(state.service.resolve_transfer(id, request, query.raise_limit).await?))
}

/// State that all payments up to a day are typed
///
/// It is for the source `typed`. It confirms the imported invoices up to that day, and ends the pending credits.
#[utoipa::path(put, path = "/v1/posted-through", tag = "documents", request_body = PostedThroughRequest,
    responses((status = 200, body = PostedDay)))]
async fn put_posted_through(
    State(state): State<AppState>,
    Json(request): Json<PostedThroughRequest>,
) -> Result<Json<PostedDay>, ApiError> {
    Ok(Json(state.service.post_day(request.day).await?))
}
