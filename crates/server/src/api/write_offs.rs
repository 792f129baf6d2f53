//! Writing off a firm that is gone for good. It is a local note: the log and the balance stay as they are.

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use sinbrook_protocol::TrustlineId;
use sinbrook_store::local_settings::{LocalSettings, WriteOff, validate_label};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, Path};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct WriteOffRequest {
    /// Why the firm is written off, in up to 200 bytes.
    note: Option<String>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(write_off_trustline, delete_write_off))
}

/// Write a trustline off
///
/// No new lift uses it, and its absent peer blocks no export. The peer is not told. A repeat replaces only the note.
#[utoipa::path(put, path = "/v1/trustlines/{id}/write-off", tag = "trustlines", params(("id" = String, Path)),
    request_body = WriteOffRequest, responses((status = 200, body = WriteOff)))]
async fn write_off_trustline(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(WriteOffRequest { note }): Json<WriteOffRequest>,
) -> Result<Json<WriteOff>, ApiError> {
    note.iter().try_for_each(|note| validate_label("note", note)).map_err(ApiError::invalid)?;
    let add_note = move |local_settings: &mut LocalSettings| {
        let written_off_at =
            local_settings.write_offs.get(&id).map_or_else(jiff::Timestamp::now, |old| old.written_off_at);
        local_settings.write_offs.entry(id).insert_entry(WriteOff { written_off_at, note }).get().clone()
    };
    change_write_off(state, id, add_note).await.map(Json)
}

/// Undo a write-off
#[utoipa::path(delete, path = "/v1/trustlines/{id}/write-off", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 204, description = "The trustline takes part in lifts again")))]
async fn delete_write_off(State(state): State<AppState>, Path(id): Path<TrustlineId>) -> Result<StatusCode, ApiError> {
    let removed = change_write_off(state, id, move |local_settings| local_settings.write_offs.remove(&id)).await?;
    removed.map(|_| StatusCode::NO_CONTENT).ok_or_else(|| ApiError::not_found("the trustline is not written off"))
}

/// Saves `change`, and then tells the engine whether trustline `id` is written off.
async fn change_write_off<T: Send + 'static>(
    state: AppState,
    id: TrustlineId,
    change: impl FnOnce(&mut LocalSettings) -> T + Send + 'static,
) -> Result<T, ApiError> {
    let AppState { engine, local_settings, links, .. } = state;
    engine.read_uncommitted(move |node| links.find_link(node, id)).await?;
    // In a task, so that a client that disconnects cannot leave the engine and the ledger different.
    let task = tokio::spawn(async move {
        let result = local_settings.update(move |local_settings| Ok::<_, ApiError>(change(local_settings))).await?;
        let now = engine.read_time();
        engine
            .update(move |node| {
                node.set_trustline_clearing(now, id, !local_settings.get().write_offs.contains_key(&id))
            })
            .await;
        engine.store_decisions().await;
        Ok(result)
    });
    task.await.map_err(ApiError::internal)?
}
