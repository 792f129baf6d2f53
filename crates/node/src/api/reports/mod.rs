//! The HTTP routes that read the books.

mod exports;
mod lists;

use axum::http::StatusCode;
use sinbrook_books::report::ReportError;
use sinbrook_books::report::attention::LinkStatus;
use sinbrook_protocol::{LinkId, Node};
use utoipa_axum::router::OpenApiRouter;

use crate::api::{ApiError, AppState};

pub(crate) fn build_router() -> OpenApiRouter<AppState> {
    lists::build_router().merge(exports::build_router())
}

/// Returns the status of every link, indexed by link.
async fn read_link_statuses(state: &AppState) -> Vec<LinkStatus> {
    let read_statuses = |node: &Node| node.iter_links().map(|link| node.get_trustline(link).into()).collect();
    state.engine.look_up(read_statuses).await
}

/// Returns those links that may still show an old disk, among all or only `link`.
fn find_stale_links(statuses: &[LinkStatus], link: Option<LinkId>) -> Vec<LinkId> {
    let stale_links = (0..).map(LinkId).zip(statuses).filter(|(_, status)| status.is_stale).map(|(link, _)| link);
    stale_links.filter(|&stale_link| link.is_none_or(|link| link == stale_link)).collect()
}

impl From<ReportError> for ApiError {
    fn from(error: ReportError) -> Self {
        match error {
            ReportError::Invalid(_) | ReportError::Overflow => Self::bad_request(error),
            ReportError::UnknownTrustline(_) => Self::not_found(error),
            ReportError::CursorExpired => Self::new(StatusCode::GONE, "cursor_expired", error),
            ReportError::NotSigned(_) | ReportError::Stale { .. } => Self::catching_up(error),
            _ => Self::internal(error),
        }
    }
}
