//! The keys and addresses of a firm, and its recovery record.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::PublicKey;
use sinbrook_reports::PeerReference;
use utoipa::ToSchema;

/// This firm's public keys.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct OwnKeys {
    /// Its first key, which identifies it.
    pub public_key: PublicKey,
    /// The key with which it signs. It is the first one until the firm replaces that.
    pub signing_key: PublicKey,
}

/// A firm's secrets after a replacement.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewKey {
    /// The firm's first key, which still identifies it.
    pub public_key: PublicKey,
    /// The key that each trading partner must approve.
    pub signing_key: PublicKey,
    /// The new recovery phrase. Only backups from before the replacement need the previous one.
    #[serde(default)]
    #[schema(required)]
    pub recovery_phrase: String,
    /// The new bearer token for every request.
    pub api_token: String,
    /// The new bearer token for `GET` requests.
    pub read_only_api_token: String,
}

/// How other firms reach this one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OwnAddresses {
    /// This node's `host:port` if it accepts connections, and `KEY@host:port` for each relay that forwards to it.
    pub addresses: Vec<String>,
    /// This node relays for its trading partners.
    pub relay: bool,
    /// The number of other firms' connections that it carries.
    pub relayed_count: usize,
}

/// How far the firm could recover from the loss of its disk.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    /// Whether the node has lost data.
    pub state: RecoveryState,
    /// When a holder last confirmed the record. It stores nothing while nothing changes.
    pub stored_at: Option<Timestamp>,
    /// The partners that store the record.
    pub holders: Vec<Holder>,
    /// The time of the record from which the node has last recovered. Later settings and queued documents were lost.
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

/// The state of the daily backups.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BackupStatus {
    /// When the newest one in `backup_directory` was written.
    pub written_at: Option<Timestamp>,
    /// Why the last attempt has failed. The node tries again every ten minutes.
    pub error: Option<String>,
}
