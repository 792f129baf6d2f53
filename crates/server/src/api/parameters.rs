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

/// The names of the query parameters that the OpenAPI document has, by path and lowercase method.
static PARAMETER_NAMES: LazyLock<BTreeMap<(String, String), BTreeSet<String>>> = LazyLock::new(|| {
    let (document, mut names) = (build_document(), BTreeMap::new());
    for (path, operations) in document["paths"].as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let query_names = parameters.filter(|item| item["in"] == "query").filter_map(|item| item["name"].as_str());
            names.insert((path.clone(), method.clone()), query_names.map(String::from).collect());
        }
    }
    names
});

pub(super) async fn check_parameters(
    path: MatchedPath,
    Query(parameters): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if !request.method().is_safe()
        && !parameters.is_empty()
        && let Some(names) = PARAMETER_NAMES.get(&(path.as_str().into(), request.method().as_str().to_lowercase()))
        && let Some((name, _)) = parameters.iter().find(|(name, _)| name != REMOVED_NAME && !names.contains(name))
    {
        return Err(ApiError::bad_request(format!(
            "the query parameter {name:?} is unknown; this route has {names:?}"
        )));
    }
    Ok(next.run(request).await)
}
