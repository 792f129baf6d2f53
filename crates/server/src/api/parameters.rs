//! Refuses a changing request with an unknown query parameter. Ignoring a misspelled `dry_run` would post its file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Request};
use axum::middleware::Next;
use axum::response::Response;

use super::openapi::build_document;
use super::{ApiError, Query};

/// The parameter of earlier releases that the imports still answer, and no longer describe.
const REMOVED_NAME: &str = "settle";

/// What the OpenAPI document says about a route.
pub(super) struct Operation {
    pub summary: String,
    query_names: BTreeSet<String>,
}

/// The operations by method and path, as in `POST /v1/invoices`.
static OPERATIONS: LazyLock<BTreeMap<String, Operation>> = LazyLock::new(|| {
    let (document, mut result) = (build_document(), BTreeMap::new());
    for (path, operations) in document["paths"].as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let names = parameters.filter(|item| item["in"] == "query").filter_map(|item| item["name"].as_str());
            let summary = operation["summary"].as_str().unwrap_or_default().into();
            let route = format!("{} {path}", method.to_uppercase());
            result.insert(route, Operation { summary, query_names: names.map(String::from).collect() });
        }
    }
    result
});

pub(super) fn find_operation(route: &str) -> Option<&'static Operation> {
    OPERATIONS.get(route)
}

pub(super) async fn check_parameters(
    path: MatchedPath,
    Query(parameters): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !request.method().is_safe()
        && !parameters.is_empty()
        && let Some(Operation { query_names: names, .. }) =
            find_operation(&format!("{} {}", request.method(), path.as_str()))
        && let Some((name, _)) = parameters.iter().find(|(name, _)| name != REMOVED_NAME && !names.contains(name))
    {
        return Err(ApiError::bad_request(format!(
            "the query parameter {name:?} is unknown; this route has {names:?}"
        )));
    }
    Ok(next.run(request).await)
}
