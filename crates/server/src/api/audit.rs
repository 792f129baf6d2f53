//! Records the author of each change, and shows that to the owner.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::{FromRequest, MatchedPath, RawPathParams, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use sinbrook_engine::event_loop::authors::AUTHOR;
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::{Page, PeerReference};
use sinbrook_service::PageQuery;
use sinbrook_service::audit::{AuditRecord, DocumentAuthor};
use sinbrook_store::local_settings::Role;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::parameters::find_operation;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, RawBody, ServiceState};

/// The fields and parameters that a record keeps. Any other may be a secret.
const RECORDED_NAMES: &str = "accepted_limit account_code account_number address after_due_date amount \
    collected_customers corrections currency daily_approval_limit delay_hours due_by enabled file_name force from \
    granted_limit hours iban invoices kind label name note number payment_run posted_through raise_limit references \
    role set_off_enabled signing_key source to trustline_id";
/// The fields whose null removes a value. Any other null equals an omitted field.
const NULLABLE_NAMES: [&str; 3] = ["account_code", "daily_approval_limit", "hours"];
/// The ends of the paths whose body is a file or a batch, and is not recorded.
const BULK_PATH_ENDS: [&str; 4] = ["/bank-statements", "/batch", "/import", "/imports"];
/// A record has only the size of a longer value. The invoice numbers of one document fit.
const MAX_VALUE_BYTES: usize = 32 * 1024;
/// The starts of the paths whose effects are all in the ledger, where they are never durable before the record.
/// The request of any other path waits for its record, at the cost of one more sync.
const LEDGER_PATH_STARTS: [&str; 2] = ["/v1/documents", "/v1/invoices"];
/// These routes change nothing, or record only what succeeds, so that read-only access cannot fill the disk.
const UNRECORDED_PATHS: [&str; 3] = ["/v1/invitations/preview", "/v1/password", "/v1/session"];
/// A `GET` of it is a numbered export, unless the role is read-only.
const EXPORT_PATH: &str = "/v1/notices/export";

/// One request for a change.
#[derive(Serialize, ToSchema)]
struct AuditItem {
    requested_at: Timestamp,
    /// What the route does.
    summary: String,
    /// The other firm, if the request names one trustline.
    peer: Option<PeerReference>,
    #[serde(flatten)]
    record: AuditRecord,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AuthorQuery {
    /// The number of the document, in any spelling.
    number: String,
}

/// Writes the record of a changing request before its effects, and names the author of its documents.
pub(super) async fn record_change(
    State(service): ServiceState,
    (Access { caller, .. }, path, path_values): (Access, MatchedPath, RawPathParams),
    Query(mut values): Query<Map<String, Value>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (method, path) = (request.method().clone(), path.as_str());
    let is_export = method == Method::GET && path == EXPORT_PATH && caller.role > Role::ReadOnly;
    let is_dry_run = values.get("dry_run").is_some_and(|value| value == "true");
    if !is_export && (method.is_safe() || is_dry_run || UNRECORDED_PATHS.contains(&path)) {
        return Ok(next.run(request).await);
    }
    if !BULK_PATH_ENDS.iter().any(|end| path.ends_with(end)) {
        let RawBody(bytes) = RawBody::from_request(Request::new(std::mem::take(request.body_mut())), &()).await?;
        // Serde also reads a struct from an array, whose values have no names.
        if bytes.trim_ascii_start().starts_with(b"[") {
            return Err(ApiError::bad_request("the body must be a JSON object, and is an array"));
        }
        for (name, text) in serde_json::from_slice::<BTreeMap<String, &RawValue>>(&bytes).unwrap_or_default() {
            let value =
                Some(text.get()).filter(|text| text.len() <= MAX_VALUE_BYTES).and_then(|text| text.parse().ok());
            values.entry(name).or_insert(value.unwrap_or_else(|| format!("({} bytes)", text.get().len()).into()));
        }
        *request.body_mut() = Body::from(bytes);
    }
    for (name, value) in &path_values {
        let name = if name == "id" && path.starts_with("/v1/trustlines/") { "trustline_id" } else { name };
        values.insert(name.into(), value.into());
    }
    values.retain(|name, value| {
        (!value.is_null() || NULLABLE_NAMES.contains(&name.as_str()))
            && RECORDED_NAMES.split(' ').any(|other| other == name)
    });
    let record =
        AuditRecord { author: caller.name.to_string(), route: format!("{method} {path}"), values, failed: false };
    let is_failure = |response: &Response| !response.status().is_success();
    let change = async {
        if !LEDGER_PATH_STARTS.iter().any(|start| path.starts_with(start)) {
            service.wait_for_audit_records().await;
        }
        AUTHOR.scope(Some(caller.name), next.run(request)).await
    };
    Ok(service.run_audited(record, change, is_failure).await)
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_audit_items)).routes(routes!(list_authors))
}

/// List the requests for changes with their authors, newest first
#[utoipa::path(get, path = "/v1/audit", tag = "logins", params(PageQuery),
    responses((status = 200, body = Page<AuditItem>)))]
async fn list_audit_items(State(service): ServiceState, Query(page): Query<PageQuery>) -> JsonResult<Page<AuditItem>> {
    let Page { items, next_cursor } = service.list_audit_records(page.parse_cursor()?, page.get_limit()?).await?;
    let build_item = |(requested_at, peer, record): (_, _, AuditRecord)| {
        let summary = find_operation(&record.route).map_or(&record.route, |operation| &operation.summary).clone();
        AuditItem { requested_at, summary, peer, record }
    };
    Ok(Json(Page { items: items.into_iter().map(build_item).collect(), next_cursor }))
}

/// List the authors of this firm's documents with one number
///
/// A document has none if the node or an earlier release made it, or if it has returned from the peer after a loss.
#[utoipa::path(get, path = "/v1/trustlines/{id}/authors", tag = "logins",
    params(("id" = String, Path), AuthorQuery), responses((status = 200, body = Page<DocumentAuthor>)))]
async fn list_authors(
    State(service): ServiceState,
    Path(id): Path<TrustlineId>,
    Query(AuthorQuery { number }): Query<AuthorQuery>,
) -> JsonResult<Page<DocumentAuthor>> {
    Ok(Json(Page { items: service.list_authors(id, &number).await?, next_cursor: None }))
}
