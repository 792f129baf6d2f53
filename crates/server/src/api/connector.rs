//! The routes of the connector to the firm's accounting program.

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use sinbrook_client::api::ErrorBody;
use sinbrook_service::ServiceError;
use sinbrook_service::connector::{ConnectorRequest, ConnectorStatus, XeroAuthorization};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, JsonResult, Query, ServiceState};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RunQuery {
    /// Imports the open items although the last run has `needs_confirmation`.
    #[serde(default)]
    confirm: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RemovalQuery {
    /// Removes it although its books cannot be read, and may have set-offs that the next export has too.
    #[serde(default)]
    confirm: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct XeroAuthorizationRequest {
    /// That of your Xero app.
    client_id: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(get_connector, put_connector, remove_connector));
    router.routes(routes!(run_connector)).routes(routes!(start_xero_authorization))
}

/// Get the connector and its last run
#[utoipa::path(get, path = "/v1/connector", tag = "books", responses((status = 200, body = ConnectorStatus)))]
async fn get_connector(State(service): ServiceState) -> Json<ConnectorStatus> {
    Json(service.get_connector())
}

/// Connect the accounting program
///
/// It makes `books` the source, and runs the connector now and every 15 minutes, or every hour with Xero.
#[utoipa::path(put, path = "/v1/connector", tag = "books", request_body = ConnectorRequest, responses(
    (status = 200, body = ConnectorStatus),
    (status = 422, description = "The program cannot be read, and nothing is changed", body = ErrorBody)))]
async fn put_connector(
    State(service): ServiceState,
    Json(request): Json<ConnectorRequest>,
) -> JsonResult<ConnectorStatus> {
    Ok(Json(service.set_connector(request).await?))
}

/// Start a sign-in to Xero
///
/// It changes nothing. Open `url` in a browser, and then connect Xero with the address at which that ends.
#[utoipa::path(post, path = "/v1/connector/xero-authorization", tag = "books", request_body = XeroAuthorizationRequest,
    responses((status = 200, body = XeroAuthorization)))]
async fn start_xero_authorization(Json(request): Json<XeroAuthorizationRequest>) -> JsonResult<XeroAuthorization> {
    Ok(Json(XeroAuthorization::new(&request.client_id).map_err(ServiceError::invalid)?))
}

/// Remove the connector and its credentials
#[utoipa::path(delete, path = "/v1/connector", tag = "books", params(RemovalQuery),
    responses((status = 204, description = "It is removed")))]
async fn remove_connector(
    State(service): ServiceState,
    Query(query): Query<RemovalQuery>,
) -> Result<StatusCode, ApiError> {
    service.remove_connector(query.confirm).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Run the connector now
///
/// A failed run has the status 200 too, and its `error` has the cause.
#[utoipa::path(post, path = "/v1/connector/run", tag = "books", params(RunQuery),
    responses((status = 200, body = ConnectorStatus)))]
async fn run_connector(State(service): ServiceState, Query(query): Query<RunQuery>) -> JsonResult<ConnectorStatus> {
    Ok(Json(service.run_connector(query.confirm).await?))
}
