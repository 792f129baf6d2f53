//! The OpenAPI document, which is derived from the routes.

mod schemas;

use axum::http::StatusCode;
use serde_json::{Value, json};
use sinbrook_client::api::ErrorBody;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::roles::find_required_role;
use super::{AppState, Json, PROTECTED_MODULES, PUBLIC_MODULES};

#[derive(OpenApi)]
#[openapi(
    info(title = "Sinbrook node", description = "The API of one firm's node. Amounts are decimal strings. `x-role` is the lowest role that may call a route."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Preamble;

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_description))
}

/// Describe this API
#[utoipa::path(get, path = "/v1/openapi.json", tag = "node", security(()),
    responses((status = 200, description = "The OpenAPI document", body = Object)))]
async fn get_description() -> Json<Value> {
    // It is built on demand, so that it takes no memory in between.
    Json(build_document())
}

/// Returns the OpenAPI document of the whole API.
pub fn build_document() -> Value {
    let mut description = Preamble::openapi();
    for build_router in PROTECTED_MODULES.iter().chain(PUBLIC_MODULES) {
        description.merge(build_router().into_openapi());
    }
    let mut document = json!(description);
    document["components"]["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    for (path, operations) in iter_members(&mut document["paths"]) {
        for (method, operation) in iter_members(operations) {
            complete_operation(operation);
            if let Some(role) = method.to_uppercase().parse().ok().and_then(|method| find_required_role(&method, path))
            {
                operation["x-role"] = json!(role);
            }
        }
    }
    schemas::normalize_schemas(&mut document);
    document
}

/// Adds what all routes share: the error response, the required descriptions, and the schema of a file.
fn complete_operation(operation: &mut Value) {
    for (status, response) in iter_members(&mut operation["responses"]) {
        if response["description"].is_null() {
            let reason = status.parse::<StatusCode>().ok().and_then(|status| status.canonical_reason());
            response["description"] = reason.unwrap_or("Success").into();
        }
        describe_binary_content(response);
    }
    let content = json!({"application/json": {"schema": schemas::build_reference("ErrorBody")}});
    operation["responses"]["default"] = json!({"description": "An error", "content": content});
    operation.get_mut("requestBody").into_iter().for_each(describe_binary_content);
}

fn describe_binary_content(body: &mut Value) {
    if let Some(content) = body.pointer_mut("/content/application~1octet-stream") {
        content["schema"] = json!({"type": "string", "format": "binary"});
    }
}

/// Returns the members of `value`, or none if it is not an object.
fn iter_members(value: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    value.as_object_mut().into_iter().flatten()
}
