//! The log of a trustline.

use axum::extract::State;
use sinbrook_protocol::{Node, Signer, TrustlineId};
use sinbrook_reports::FirmHistory;
pub use sinbrook_reports::entries::{EntryContent, LogEntry};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json, Page, PageQuery, Path, Query};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_entries))
}

/// List the entries that both ends have written durably, oldest first
#[utoipa::path(get, path = "/v1/trustlines/{id}/entries", tag = "trustlines",
    params(("id" = String, Path), PageQuery), responses(
    (status = 200, body = Page<LogEntry>),
    (status = 503, description = "The trustline has not caught up since the restart", body = super::ErrorBody)))]
async fn list_entries(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<LogEntry>>, ApiError> {
    let (first_sequence, limit) = (page.parse_cursor()?.unwrap_or(1), page.get_limit()?);
    let find_log = move |node: &Node| {
        let link = state.links.find_caught_up_link(node, id)?;
        Ok::<_, ApiError>((link, node.get_trustline(link).record.peer_key))
    };
    let (link, peer_key) = state.engine.read_uncommitted(find_log).await?;
    let keys = [state.identity.get_public_key(), peer_key];
    let read_page = move |reader: &sinbrook_store::database::Reader| {
        let mut entries = reader.read_confirmed_entries(link, first_sequence, limit + 1)?.into_iter();
        let history =
            FirmHistory::read(reader, link, keys, entries.as_slice().last().map_or(0, |stored| stored.sequence))?;
        let items = entries.by_ref().take(limit).map(|stored| LogEntry::new(stored, &history)).collect();
        Ok(Page { items, next_cursor: entries.next().map(|stored| stored.sequence.to_string()) })
    };
    state.read_ledger(read_page).await.map(Json)
}
