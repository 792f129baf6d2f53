//! The routes that take files of invoices.

mod sources;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use serde::Deserialize;
use sinbrook_client::api::{Batch, ErrorBody};
use sinbrook_formats::import::{
    ConfirmedLayouts, FileSide, FormatOptions, ImportError, MAX_FILE_BYTES, ParsedFile, check_document_count,
    check_shared_columns, parse_file,
};
use sinbrook_reconciliation::import::{ImportOptions, ImportReport};
use sinbrook_service::ServiceError;
use sinbrook_store::local_settings::Role;
use utoipa::{IntoParams, IntoResponses};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::batch::FileSizesQuery;
use super::{ApiError, AppState, Json, Query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PreviewQuery {
    /// Changes nothing, and returns what the request would do.
    #[serde(default)]
    pub dry_run: bool,
}

/// The parameters of earlier releases. Ignoring them would look like a success.
#[derive(Deserialize, Default)]
#[serde(default)]
struct RemovedQuery {
    settle: bool,
    release: bool,
    set_offs_booked: bool,
}

/// The parameters of both routes of imports.
struct ImportParameters {
    dry_run: bool,
    format: FormatOptions,
    options: ImportOptions,
}

impl<S: Send + Sync> FromRequestParts<S> for ImportParameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let Query(PreviewQuery { dry_run }) = Query::from_request_parts(parts, state).await?;
        let Query(format) = Query::from_request_parts(parts, state).await?;
        let Query(mut options) = Query::<ImportOptions>::from_request_parts(parts, state).await?;
        let owner_check =
            Access::from_request_parts(parts, state).await?.caller.require_role(Role::Owner, "collected_customers");
        options.cannot_change_terms = owner_check.is_err();
        if options.collected_customers.is_some() {
            owner_check?;
        }
        let Query(removed) = Query::<RemovedQuery>::from_request_parts(parts, state).await?;
        if removed.settle || removed.release || removed.set_offs_booked {
            return Err(ApiError::bad_request(
                "settle, release and set_offs_booked are removed: import a complete export with posted_through and \
                 set_offs_through, which overwrites the open amounts",
            ));
        }
        Ok(Self { dry_run, format, options })
    }
}

/// Describes the refusals of both routes in the OpenAPI document.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only its description is used")]
enum ImportRefusal {
    /// `needs_confirmation`: the preview has `concerns`
    #[response(status = 409)]
    Unconfirmed(ErrorBody),
    /// `invalid`, `unconfirmed_layout`, `unconfirmed_side` or `needs_attestation`
    #[response(status = 422)]
    Invalid(ErrorBody),
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(post_import)).routes(routes!(post_imports));
    router.routes(routes!(get_layouts)).merge(sources::build_router())
}

/// Import a CSV, UBL, CII, ZUGFeRD, Factur-X, KSeF or FatturaPA file
///
/// It posts the new documents, and keeps out of set-offs what the file no longer shows as open. With `complete` and the
/// source `books`, it overwrites the open amounts on every trustline. A malformed or ambiguous file changes nothing.
/// Otherwise each document has its own result, and a repeat is harmless.
#[utoipa::path(post, path = "/v1/imports", tag = "documents", params(PreviewQuery, FormatOptions, ImportOptions),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, body = ImportReport), ImportRefusal))]
async fn post_import(
    State(state): State<AppState>,
    access: Access,
    ImportParameters { dry_run, format, options }: ImportParameters,
    body: Body,
) -> Result<Response, ApiError> {
    let file = parse_body(&state, body, format, |bytes, format| Ok(parse_file(bytes, format)?)).await?;
    check_source_choice(&state, &access, std::slice::from_ref(&file), &options).await?;
    let mut reports = state.service.import_files(vec![file], options, dry_run).await?;
    // A long report would hold up the thread that serves all requests.
    Ok(state.service.run_file_task(move || Json(reports.pop()).into_response()).await?)
}

/// Import several files as one
///
/// The body is the files, one after the other. They share the trustlines' limits, and `complete` applies to all of them
/// together. A name in `columns` applies to the files that have it. The limits of size apply to their sum.
#[utoipa::path(post, path = "/v1/imports/batch", tag = "documents",
    params(FileSizesQuery, PreviewQuery, FormatOptions, ImportOptions),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = 200, body = Batch<ImportReport>), ImportRefusal))]
async fn post_imports(
    State(state): State<AppState>,
    access: Access,
    Query(file_sizes): Query<FileSizesQuery>,
    ImportParameters { dry_run, format, options }: ImportParameters,
    body: Body,
) -> Result<Response, ApiError> {
    let files = parse_body(&state, body, format, move |bytes, format| parse_files(bytes, &file_sizes, format)).await?;
    check_source_choice(&state, &access, &files, &options).await?;
    let items = state.service.import_files(files, options, dry_run).await?;
    Ok(state.service.run_file_task(move || Json(Batch { items }).into_response()).await?)
}

/// Fails if importing `files` would choose the firm's source, unless the caller is an owner.
async fn check_source_choice(
    state: &AppState,
    access: &Access,
    files: &[ParsedFile],
    options: &ImportOptions,
) -> Result<(), ServiceError> {
    let has_export = files.iter().any(|file| !file.is_e_invoice() && file.get_side() == FileSide::Receivables);
    if options.complete
        && options.posted_through.is_some()
        && has_export
        && !state.service.get_source().await?.is_chosen
    {
        access
            .caller
            .require_role(Role::Owner, "to choose the source books, as the first attested complete export does")?;
    }
    Ok(())
}

/// Get the confirmed layouts of CSV files
///
/// Each key is a header, and its value the `columns` parameter that applies to files with that header. The value of a
/// key that starts with `side` is the `side` parameter.
#[utoipa::path(get, path = "/v1/imports/layouts", tag = "documents",
    responses((status = 200, body = std::collections::BTreeMap<String, String>)))]
async fn get_layouts(State(state): State<AppState>) -> Json<ConfirmedLayouts> {
    Json(state.service.get_confirmed_layouts())
}

/// Runs `parse` on another thread, with the body, and `format` with the confirmed layouts and the node's currency.
pub(super) async fn parse_body<T: Send + 'static>(
    state: &AppState,
    body: Body,
    format: FormatOptions,
    parse: impl FnOnce(&[u8], &FormatOptions) -> Result<T, ServiceError> + Send + 'static,
) -> Result<T, ApiError> {
    let body = read_body(body).await?;
    let format = state.service.complete_format(format);
    Ok(state.service.run_file_task(move || parse(&body, &format)).await??)
}

/// Reads `body` into one buffer. The extractor for bytes would keep all frames, and then copy them.
async fn read_body(body: Body) -> Result<Vec<u8>, ApiError> {
    let (mut frames, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(frame) = frames.next().await {
        let data = frame.map_err(ApiError::bad_request)?;
        if bytes.len() + data.len() > MAX_FILE_BYTES {
            return Err(ServiceError::from(ImportError::TooLarge).into());
        }
        bytes.extend_from_slice(&data);
    }
    Ok(bytes)
}

fn parse_files(bytes: &[u8], sizes: &FileSizesQuery, format: &FormatOptions) -> Result<Vec<ParsedFile>, ServiceError> {
    let (format, mut document_count) =
        (&FormatOptions { has_shared_columns: sizes.file_sizes.contains(','), ..format.clone() }, 0);
    let files = sizes.parse_files(bytes, |bytes| {
        let file = parse_file(bytes, format)?;
        document_count += file.count_documents().max(1);
        check_document_count(document_count).map(|()| file)
    })?;
    if format.has_shared_columns {
        check_shared_columns(format, &Vec::from_iter(files.iter().map(|file| &file.column_layout)))?;
    }
    Ok(files)
}
