//! The node's status in the Prometheus text format.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use serde_json::json;
use sinbrook_client::api::Status;
use sinbrook_reports::attention::{AttentionFilter, AttentionItem, AttentionKind};
use utoipa::PartialSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, ServiceState};

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_metrics))
}

/// Show Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = 200, description = "The metrics", content_type = "text/plain", body = String)))]
async fn get_metrics(State(service): ServiceState) -> Result<impl IntoResponse, ApiError> {
    let attention = service.list_attention(AttentionFilter::default(), None, usize::MAX).await?;
    let status = service.get_status().await;
    Ok((
        [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
        format_metrics(&status) + &format_attention(&attention.items),
    ))
}

fn format_metrics(status: &Status) -> String {
    let statistics = &status.statistics;
    let oldest_reservation_seconds = status.oldest_reservation_ms.unwrap_or(0) as f64 / 1000.0;
    let metrics: &[(&str, &str, &dyn std::fmt::Display)] = &[
        ("clearing_enabled", "1 if the node takes part in clearing", &u8::from(status.clearing)),
        ("trustlines", "Trustlines that are not written off", &status.trustline_count),
        ("connected_trustlines", "Trustlines with a connection", &status.connected_count),
        ("synced_trustlines", "Trustlines whose connection has found both logs equal", &status.synced_count),
        ("pending_documents", "Documents that are not saved yet", &status.pending_count),
        ("reservations", "Reservations of unfinished lifts", &status.reservation_count),
        ("oldest_reservation_seconds", "Age of the oldest open reservation", &oldest_reservation_seconds),
        ("receivable", "What peers owe this firm, without what is written off", &status.totals.receivable),
        ("written_off", "What written-off peers owe this firm", &status.totals.written_off),
        ("payable", "What this firm owes its peers", &status.totals.payable),
        ("receivable_awaiting_peer", "Set off, but awaiting the debtor", &status.totals.receivable_awaiting_peer),
        ("payable_awaiting_peer", "Set off, but awaiting the creditor", &status.totals.payable_awaiting_peer),
        ("open_lifts", "Unfinished lifts", &statistics.open_lift_count),
        ("cleared_amount_total", "Receivables that lifts cancelled", &statistics.cleared_amount),
        ("started_lifts_total", "Lifts that this node initiated", &statistics.started_lift_count),
        ("committed_lifts_total", "Lifts that this node committed", &statistics.committed_lift_count),
        ("aborted_lifts_total", "Lifts that this node aborted", &statistics.aborted_lift_count),
        ("split_lifts_total", "Lifts that changed only one of this node's edges", &statistics.split_lift_count),
        ("commits_total", "Ledger transactions", &statistics.commit_count),
        ("peer_timeouts_total", "Connections closed after an unanswered ping", &statistics.timeout_count),
        ("sent_frames_total", "Frames sent", &statistics.sent_frame_count),
        ("received_messages_total", "Messages received", &statistics.received_message_count),
    ];
    let mut text = String::new();
    for (name, help, value) in metrics {
        text += &format!("{}sinbrook_{name} {value}\n", format_header(name, help));
    }
    text += &format_header("sent_messages_total", "Messages sent, by kind");
    for (kind, count) in &statistics.sent_messages {
        text += &format!("sinbrook_sent_messages_total{{kind=\"{kind}\"}} {count}\n");
    }
    text
}

/// Counts `items` by kind. A kind without items has the value 0, so that its series exists before an alert needs it.
fn format_attention(items: &[AttentionItem]) -> String {
    let mut text = format_header("attention_items", "Items that need attention, by kind");
    for label in json!(AttentionKind::schema())["enum"].as_array().into_iter().flatten() {
        let kind = serde_json::from_value(label.clone()).ok();
        let count = items.iter().filter(|item| Some(item.kind) == kind).count();
        text += &format!("sinbrook_attention_items{{kind={label}}} {count}\n");
    }
    text
}

fn format_header(name: &str, help: &str) -> String {
    let metric_type = if name.ends_with("_total") { "counter" } else { "gauge" };
    format!("# HELP sinbrook_{name} {help}\n# TYPE sinbrook_{name} {metric_type}\n")
}
