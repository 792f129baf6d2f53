//! The HTTP routes that read the books.

mod changes;
mod download;
mod exports;
mod lists;
mod spool;

use axum::http::StatusCode;
pub(super) use lists::read_attention;
use sinbrook_protocol::Node;
use sinbrook_protocol::node::PeerClearing;
use sinbrook_reports::{LinkStatus, PeerOutage, ReportError};
pub(super) use spool::send_file;
use utoipa_axum::router::OpenApiRouter;

use crate::api::{ApiError, AppState};

pub(crate) fn build_router() -> OpenApiRouter<AppState> {
    lists::build_router().merge(changes::build_router()).merge(exports::build_router())
}

/// Returns the status of every link, indexed by link.
async fn read_link_statuses(state: &AppState) -> Vec<LinkStatus> {
    let (local_settings, peers) = (state.local_settings.get(), state.peers.clone());
    let now = state.engine.read_time();
    let read_status = move |node: &Node, link| {
        let view = node.get_trustline(link);
        let connection = (!view.is_connected).then(|| peers.get_connection(view.record.peer_key));
        LinkStatus {
            absence: connection
                .map(|status| PeerOutage { since: status.since, cause: status.message.unwrap_or_default() }),
            lost_entry_count: node.find_lost_entry_count(link),
            only_relay: peers.find_only_relay(view.record.peer_key),
            block_note: local_settings.find_block(&view).and_then(|block| block.note.clone()),
            is_written_off: local_settings.write_offs.contains_key(&view.id),
            has_other_version: node.get_peer_clearing(link) == Some(PeerClearing::OtherVersion),
            clock_difference: node.get_clock_difference(now, link),
            peer_clock_lag: node.get_peer_clock_lag(now, link),
            is_set_off_paused: node.is_set_off_paused(link),
            ..LinkStatus::from_view(view, node.is_log_current(link))
        }
    };
    let read_statuses = move |node: &Node| {
        let mut statuses: Vec<_> = node.iter_links().map(|link| read_status(node, link)).collect();
        for reservation in node.list_reservations(now) {
            statuses[reservation.link.get_index()].reservations.push(reservation);
        }
        statuses
    };
    state.engine.read_uncommitted(read_statuses).await
}

impl From<ReportError> for ApiError {
    fn from(error: ReportError) -> Self {
        match error {
            ReportError::Invalid(_) | ReportError::Overflow => Self::bad_request(error),
            ReportError::NotFinal(_) | ReportError::LateEntries { .. } => {
                Self::new(StatusCode::CONFLICT, "not_final", error)
            }
            ReportError::UnexportedSetOffs { .. } => Self::new(StatusCode::CONFLICT, "unexported_set_offs", error),
            ReportError::UnknownTrustline(_) | ReportError::UnknownDocument(_) => Self::not_found(error),
            ReportError::CursorExpired => Self::new(StatusCode::GONE, "cursor_expired", error),
            ReportError::NotSigned(_) | ReportError::Stale { .. } | ReportError::Recovering => Self::catching_up(error),
            _ => Self::internal(error),
        }
    }
}
