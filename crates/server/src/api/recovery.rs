//! The recovery record at the firm's partners, and the phrase that opens it.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::recovery::HolderStatus;
use sinbrook_protocol::{Node, Signer, TrustlineId};
use sinbrook_reports::PeerReference;
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::phrase::RecoveryPhrase;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::trustlines::build_peer_reference;
use super::{ApiError, AppState, Json};
use crate::backup_schedule::BackupStatus;

const STORE_TIMEOUT: Duration = Duration::from_secs(60);

/// How far the firm could recover from the loss of its disk.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// Whether the node has lost data.
    pub state: RecoveryState,
    /// When a holder last confirmed the record. It stores nothing while nothing changes.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub stored_at: Option<Timestamp>,
    /// The partners that store the record.
    pub holders: Vec<Holder>,
    /// The time of the record from which the node has last recovered. Later settings and queued documents were lost.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub recovered_until: Option<Timestamp>,
    /// The node was upgraded from a release without a recovery phrase, and nobody has asked for it yet.
    pub needs_phrase: bool,
    /// Null unless `config.toml` has a `backup_directory`.
    pub daily_backup: Option<BackupStatus>,
    /// The number of partners whose record this node holds.
    pub held_count: usize,
    /// The size of those records.
    pub held_bytes: u64,
}

/// Whether a node has lost data.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryState {
    /// Nothing shows a loss, or the node has recovered.
    Running,
    /// It was restored, and saves nothing until it has heard its holders or its owner confirms.
    WaitingForHolders,
    /// No holder had its record. It saves new documents, but sets nothing off until its owner confirms.
    WaitingForOwner,
}

/// A partner that stores the encrypted record.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Holder {
    /// The partner.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// When it last confirmed the record.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub stored_at: Option<Timestamp>,
    /// It is connected, and has the current settings and queued documents.
    pub current: bool,
    /// Its quota for the logs is used, so it gets only their signed heads.
    pub log_quota_used: bool,
}

/// The secret with which a new computer becomes the firm's node.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Phrase {
    /// 24 words.
    pub recovery_phrase: String,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_recovery)).routes(routes!(store_record)).routes(routes!(show_phrase))
}

/// Show which partners store the recovery record, and when they last did
#[utoipa::path(get, path = "/v1/recovery", tag = "node", responses((status = 200, body = Recovery)))]
async fn get_recovery(State(state): State<AppState>) -> Json<Recovery> {
    let (own_key, local_settings) = (state.identity.get_public_key(), state.local_settings.get());
    let daily_backup = state.backup_status.borrow().clone();
    let describe_recovery = move |node: &Node| {
        let (status, (held_count, held_bytes)) = (node.get_recovery_status(), node.count_held_records());
        let describe_holder = |holder: &HolderStatus| {
            let link = node.find_link(TrustlineId::from_keys(own_key, holder.peer_key))?;
            Some(Holder {
                peer: build_peer_reference(&node.get_trustline(link), &local_settings),
                stored_at: holder.stored_at.map(to_timestamp),
                current: holder.is_current,
                log_quota_used: holder.is_log_quota_used,
            })
        };
        Recovery {
            state: match (node.is_restored(), status.is_waiting) {
                (false, _) => RecoveryState::Running,
                (true, true) => RecoveryState::WaitingForHolders,
                (true, false) => RecoveryState::WaitingForOwner,
            },
            stored_at: status.holders.iter().filter_map(|holder| holder.stored_at).max().map(to_timestamp),
            holders: status.holders.iter().filter_map(describe_holder).collect(),
            recovered_until: status.recovered_until.map(to_timestamp),
            needs_phrase: local_settings.needs_phrase,
            daily_backup,
            held_count,
            held_bytes,
        }
    };
    Json(state.engine.read(describe_recovery).await)
}

/// Store the recovery record now
///
/// The node does so by itself: settings and queued documents within a second, and entries within five minutes. The
/// response follows once the connected holders have everything, or after a minute.
#[utoipa::path(post, path = "/v1/recovery/store", tag = "node", responses((status = 200, body = Recovery)))]
async fn store_record(State(state): State<AppState>) -> Json<Recovery> {
    state.engine.flush().await;
    state.engine.upload_record(true, STORE_TIMEOUT).await;
    get_recovery(State(state)).await
}

/// Show the recovery phrase
///
/// It is the private key, so this is a `POST`, which the read-only token cannot send. Later backups are encrypted with it.
#[utoipa::path(post, path = "/v1/recovery/phrase", tag = "node", responses((status = 200, body = Phrase)))]
async fn show_phrase(State(state): State<AppState>) -> Result<impl IntoResponse, ApiError> {
    // A key replacement refuses the change, so a replaced token never gets the new phrase.
    let read_phrase = move |local_settings: &mut LocalSettings| {
        local_settings.needs_phrase = false;
        Ok::<_, ApiError>(RecoveryPhrase::load(&state.data_directory)?.to_string())
    };
    let recovery_phrase = state.local_settings.update(read_phrase).await?;
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(Phrase { recovery_phrase })))
}
