//! The routes that take files of invoices.

mod posting;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::Response;
pub(super) use posting::{Report, build_plan, run_import};
use serde::Deserialize;
use sinbrook_books::import::{
    ColumnLayout, CompareOptions, ConfirmedLayouts, Firm, FormatOptions, ImportError, ImportReport, MAX_FILE_BYTES,
    ParsedFile, Plan, check_document_count, check_shared_columns, compare_files, parse_file,
};
use sinbrook_books::report::ReportError;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::transfers::watch_import_holds;
use super::{ApiError, AppState, Batch, Json, Query};
use crate::contacts::Contacts;
use crate::transfers::CreditReader;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PreviewQuery {
    /// Changes nothing, and returns what the request would do.
    #[serde(default)]
    pub dry_run: bool,
}

/// The parameter of earlier releases that booked differences. Ignoring it would look like a success.
#[derive(Deserialize)]
struct RemovedQuery {
    #[serde(default)]
    settle: bool,
}

impl RemovedQuery {
    fn check_unused(self) -> Result<(), ApiError> {
        let message =
            "settle is removed: import without it, and then issue a payment or a credit note for each difference";
        if self.settle { Err(ApiError::bad_request(message)) } else { Ok(()) }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct BatchQuery {
    /// The number of bytes of each file in the body, separated by commas.
    file_sizes: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router =
        OpenApiRouter::new().routes(routes!(get_layouts)).routes(routes!(post_import)).routes(routes!(post_imports));
    router.layer(DefaultBodyLimit::max(MAX_FILE_BYTES))
}

/// Get the confirmed layouts of CSV files
///
/// Each key is a header, and its value the `columns` parameter that applies to files with that header.
#[utoipa::path(get, path = "/v1/imports/layouts", tag = "documents",
    responses((status = 200, body = std::collections::BTreeMap<String, String>)))]
async fn get_layouts(State(state): State<AppState>) -> Json<ConfirmedLayouts> {
    Json(state.contacts.get().confirmed_layouts.clone())
}

/// Import a CSV, UBL, CII, ZUGFeRD or Factur-X file
///
/// It posts the new documents, and holds what the node shows as open although the file does not. A malformed file
/// changes nothing. Otherwise each document has its own result, and a repeat is harmless.
#[utoipa::path(post, path = "/v1/imports", tag = "documents", params(PreviewQuery, FormatOptions, CompareOptions),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = ImportReport),
    (status = 422, description = "The file is malformed or ambiguous, or has an `unconfirmed_layout`", body = super::ErrorBody)))]
async fn post_import(
    State(state): State<AppState>,
    Query(preview): Query<PreviewQuery>,
    Query(format): Query<FormatOptions>,
    Query(options): Query<CompareOptions>,
    Query(removed): Query<RemovedQuery>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    removed.check_unused()?;
    let file = parse_body(&state, body, format, |bytes, format| Ok(parse_file(bytes, format)?)).await?;
    confirm_layouts(&state, &preview, vec![&file.column_layout]).await?;
    import_invoices(&state, preview, move |firm, credits| {
        Ok(compare_files(firm, credits, vec![file], &options)?.map_report(|mut reports| reports.remove(0)))
    })
    .await
}

/// Import several files as one
///
/// The body is the files, one after the other. They share the trustlines' limits, and `complete` applies to all of them
/// together. A name in `columns` applies to the files that have it. The limits of size apply to their sum.
#[utoipa::path(post, path = "/v1/imports/batch", tag = "documents",
    params(BatchQuery, PreviewQuery, FormatOptions, CompareOptions),
    request_body(content = String, content_type = "application/octet-stream"), responses(
    (status = 200, body = Batch<ImportReport>),
    (status = 422, description = "A file is malformed or ambiguous, or has an `unconfirmed_layout`", body = super::ErrorBody)))]
async fn post_imports(
    State(state): State<AppState>,
    Query(BatchQuery { file_sizes }): Query<BatchQuery>,
    Query(preview): Query<PreviewQuery>,
    Query(format): Query<FormatOptions>,
    Query(options): Query<CompareOptions>,
    Query(removed): Query<RemovedQuery>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    removed.check_unused()?;
    let files = parse_body(&state, body, format, move |bytes, format| parse_files(bytes, &file_sizes, format)).await?;
    confirm_layouts(&state, &preview, files.iter().map(|file| &file.column_layout).collect()).await?;
    import_invoices(&state, preview, move |firm, credits| {
        Ok(compare_files(firm, credits, files, &options)?.map_report(|items| Batch { items }))
    })
    .await
}

async fn import_invoices<R: Report>(
    state: &AppState,
    preview: PreviewQuery,
    plan: impl FnOnce(&Firm, &CreditReader) -> Result<Plan<R>, ReportError> + Send + 'static,
) -> Result<Response, ApiError> {
    let is_posted = !preview.dry_run;
    let credits = CreditReader::new(state.data_directory.to_path_buf());
    let response = run_import(state, preview, move |firm| plan(firm, &credits)).await;
    if is_posted {
        watch_import_holds(state).await?;
    }
    response
}

/// Fails if one of `layouts` needs confirmation, and otherwise remembers the confirmed ones. A preview does neither.
pub(super) async fn confirm_layouts(
    state: &AppState,
    preview: &PreviewQuery,
    layouts: Vec<&ColumnLayout>,
) -> Result<(), ApiError> {
    let mut confirmations = Vec::new();
    for layout in layouts.into_iter().filter(|_| !preview.dry_run) {
        layout.check_confirmed()?;
        confirmations.extend(layout.confirmation.clone());
    }
    if confirmations.is_empty() {
        return Ok(());
    }
    let remember_layouts = move |contacts: &mut Contacts| {
        contacts.confirmed_layouts.extend(confirmations);
        Ok(())
    };
    state.contacts.update(remember_layouts).await
}

/// Runs `parse` on another thread, with the body, and `format` with the confirmed layouts and the node's currency.
pub(super) async fn parse_body<T: Send + 'static>(
    state: &AppState,
    body: Result<Bytes, BytesRejection>,
    mut format: FormatOptions,
    parse: impl FnOnce(&[u8], &FormatOptions) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let body = body.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => ImportError::TooLarge.into(),
        _ => ApiError::bad_request(rejection.body_text()),
    })?;
    format.confirmed_layouts = state.contacts.get().confirmed_layouts.clone();
    format.default_currency = Some(state.config.currency.clone());
    format.own_name.clone_from(&state.config.name);
    state.limits.run_blocking(move || parse(&body, &format)).await?
}

fn parse_files(mut bytes: &[u8], file_sizes: &str, format: &FormatOptions) -> Result<Vec<ParsedFile>, ApiError> {
    let size_error =
        ApiError::bad_request(format!("file_sizes is not a list of numbers that add up to {}", bytes.len()));
    let format = &FormatOptions { has_shared_columns: file_sizes.contains(','), ..format.clone() };
    let (mut files, mut document_count) = (Vec::new(), 0);
    for (size, file_number) in file_sizes.split(',').zip(1..) {
        let file_bytes =
            size.parse().ok().and_then(|size: usize| bytes.split_off(..size)).ok_or_else(|| size_error.clone())?;
        let file = parse_file(file_bytes, format).map_err(ApiError::from).map_err(|mut error| {
            error.detail.message.insert_str(0, &format!("file {file_number}: "));
            error
        })?;
        document_count += file.count_documents().max(1);
        check_document_count(document_count)?;
        files.push(file);
    }
    if format.has_shared_columns {
        check_shared_columns(format, &Vec::from_iter(files.iter().map(|file| &file.column_layout)))?;
    }
    if bytes.is_empty() { Ok(files) } else { Err(size_error) }
}

impl From<ImportError> for ApiError {
    fn from(error: ImportError) -> Self {
        match error {
            ImportError::TooLarge => Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error),
            ImportError::UnconfirmedLayout(_) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "unconfirmed_layout", error)
            }
            _ => Self::invalid(error),
        }
    }
}
