//! The routes of the webhook and of email.

use axum::extract::State;
use axum::http::StatusCode;
use sinbrook_client::api::ErrorBody;
use sinbrook_reports::Page;
use sinbrook_service::notifications::ChannelStatus;
use sinbrook_store::local_settings::NotificationChannel;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, JsonResult, Path, ServiceState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_channels, put_channel)).routes(routes!(delete_channel))
}

/// List the channels of notifications
#[utoipa::path(get, path = "/v1/notifications", tag = "node", responses((status = 200, body = Page<ChannelStatus>)))]
async fn list_channels(State(service): ServiceState) -> JsonResult<Page<ChannelStatus>> {
    Ok(Json(Page { items: service.list_channels().await?, next_cursor: None }))
}

/// Set the webhook or the email for notifications
///
/// A webhook gets `kind`, `subject`, `text` and `items`. With the kind `attention`, those are new items of
/// `/v1/attention`. With `daily_summary`, each is a supplier's invoice with `number`, `set_off` and `remainder`.
#[utoipa::path(put, path = "/v1/notifications", tag = "node", request_body = NotificationChannel, responses(
    (status = 200, description = "A notification of the kind `test` was delivered", body = ChannelStatus),
    (status = 422, description = "That failed, so nothing is changed", body = ErrorBody)))]
async fn put_channel(
    State(service): ServiceState,
    Json(channel): Json<NotificationChannel>,
) -> JsonResult<ChannelStatus> {
    Ok(Json(service.set_channel(channel).await?))
}

/// Delete the webhook or the email for notifications
#[utoipa::path(delete, path = "/v1/notifications/{kind}", tag = "node", params(("kind" = String, Path)),
    responses((status = 204)))]
async fn delete_channel(State(service): ServiceState, Path(kind): Path<String>) -> Result<StatusCode, ApiError> {
    service.delete_channel(kind).await?;
    Ok(StatusCode::NO_CONTENT)
}
