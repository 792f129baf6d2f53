//! The routes for the source of the firm's receivables, and for exclusions.

use axum::extract::State;
use sinbrook_client::api::{Batch, ErrorBody, Receipt};
use sinbrook_service::{ExclusionRequest, SourceRequest, SourceStatus};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::api::{ApiError, AppState, Json};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_source, put_source)).routes(routes!(post_exclusions))
}

/// Get the source of this firm's receivables
#[utoipa::path(get, path = "/v1/source", tag = "documents", responses((status = 200, body = SourceStatus)))]
async fn get_source(State(state): State<AppState>) -> Result<Json<SourceStatus>, ApiError> {
    Ok(Json(state.service.get_source().await?))
}

/// Change the source of this firm's receivables
///
/// With `books`, nothing is clearable until a complete export lists it. A repeat is harmless.
#[utoipa::path(put, path = "/v1/source", tag = "documents", request_body = SourceRequest, responses(
    (status = 200, body = SourceStatus),
    (status = 422, description = "`from` is missing, or would skip or repeat days", body = ErrorBody)))]
async fn put_source(
    State(state): State<AppState>,
    Json(request): Json<SourceRequest>,
) -> Result<Json<SourceStatus>, ApiError> {
    Ok(Json(state.service.set_source(request).await?))
}

/// Exclude invoices from set-offs, or release them
///
/// No export or payment ends an exclusion. The request fails with the first invoice that is refused; the others stand.
#[utoipa::path(post, path = "/v1/exclusions", tag = "documents", request_body = ExclusionRequest, responses(
    (status = 200, body = Batch<Receipt>),
    (status = 422, description = "An invoice is unknown", body = ErrorBody)))]
async fn post_exclusions(
    State(state): State<AppState>,
    Json(request): Json<ExclusionRequest>,
) -> Result<Json<Batch<Receipt>>, ApiError> {
    let items = state.service.set_exclusions(request).await?.into_iter().collect::<Result<_, _>>()?;
    Ok(Json(Batch { items }))
}
