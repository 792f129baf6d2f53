//! Downloading a backup.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use sinbrook_store::backup::{Encryption, create_temporary_backup};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::reports::send_file;
use super::{ApiError, AppState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(download_backup))
}

/// Download a backup for `sinbrook restore`
///
/// It is encrypted with the recovery phrase, unless `needs_phrase` of `GET /v1/recovery` is true. It holds the private
/// key, so this is a `POST`, which the read-only token cannot send.
#[utoipa::path(post, path = "/v1/backup", tag = "node",
    responses((status = 200, content_type = "application/octet-stream")))]
async fn download_backup(State(state): State<AppState>) -> Result<impl IntoResponse, ApiError> {
    let permit = state.limits.admit_download().await?;
    state.engine.flush().await;
    let local_settings = state.local_settings.clone();
    let create_file = move || {
        let backup =
            create_temporary_backup(&state.data_directory, &state.data_directory, Encryption::OncePhraseIsKnown);
        // This unlinks the file, so nothing is left behind when the download ends.
        backup.map(|backup| backup.into_file()).map_err(ApiError::internal)
    };
    let file = tokio::task::spawn_blocking(create_file).await.map_err(ApiError::internal)??;
    // This waits for a key replacement in progress and then fails, because the file may have the new secrets.
    local_settings.run_exclusively(|_| Ok::<_, ApiError>(())).await?;
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, send_file(file, permit).map_err(ApiError::internal)?))
}
