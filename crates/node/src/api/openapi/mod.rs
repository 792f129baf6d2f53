//! The OpenAPI description, which is derived from the routes.

use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, ContentBuilder, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AppState, ErrorBody, Json, PROTECTED_MODULES, PUBLIC_MODULES};

#[derive(OpenApi)]
#[openapi(
    info(title = "Sinbrook node", description = "The API of one firm's node. Amounts are decimal strings."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Preamble;

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_description))
}

/// Describe this API
#[utoipa::path(get, path = "/v1/openapi.json", tag = "node", security(()),
    responses((status = 200, description = "The OpenAPI document", content_type = "application/json")))]
async fn get_description() -> Json<openapi::OpenApi> {
    // It is built on demand, so that it takes no memory in between.
    let mut description = Preamble::openapi();
    for build_router in PROTECTED_MODULES.iter().chain(PUBLIC_MODULES) {
        description.merge(build_router().into_openapi());
    }
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);

    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
    let error = ResponseBuilder::new().description("An error").content("application/json", content).build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.put, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    Json(description)
}
