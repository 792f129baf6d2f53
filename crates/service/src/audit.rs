//! Who has changed what. The records are in the ledger and its backups, and no peer gets them.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use sinbrook_engine::event_loop::authors::{AuthorRecord, format_author_prefix};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind};
use sinbrook_protocol::storage::{Record, StorageReader, get_prefix_end};
use sinbrook_protocol::{Node, TrustlineId, wire};
use sinbrook_reports::{Page, PeerReference};
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::links::{build_peer_reference, find_link};
use crate::{Service, ServiceError};

/// The rest of a key falls with time, so that the newest record comes first.
const AUDIT_PREFIX: &str = "local/audit/";

/// One request for a change.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AuditRecord {
    /// The name of the login, or `api_token`.
    pub author: String,
    /// The method and the path, such as `PUT /v1/trustlines/{id}/limits`.
    pub route: String,
    /// Its numbers, amounts, limits and switches. Files, batches and secrets are left out.
    #[schema(value_type = Object)]
    pub values: Map<String, Value>,
    /// The request was answered with an error. One that a crash has interrupted is not marked.
    pub failed: bool,
}

impl AuditRecord {
    pub(crate) fn new<const COUNT: usize>(author: String, route: &str, values: [(&str, &str); COUNT]) -> Self {
        let values = values.into_iter().map(|(name, value)| (name.into(), value.into())).collect();
        Self { author, route: route.into(), values, failed: false }
    }
}

/// Who has issued one of this firm's saved or queued documents.
#[derive(Serialize, ToSchema)]
pub struct DocumentAuthor {
    /// The name of the login, or `api_token`.
    author: String,
    /// Such as `invoice`, `credit_note`, `payment`, `hold`, `release` or `approval`.
    #[schema(value_type = String)]
    kind: DocumentKind,
    number: String,
    requested_at: Timestamp,
}

impl Service {
    /// Runs `change`, whose effects on the ledger are never durable before `audit_record`.
    pub async fn run_audited<T>(
        &self,
        audit_record: AuditRecord,
        change: impl Future<Output = T>,
        is_failure: impl FnOnce(&T) -> bool,
    ) -> T {
        let stamp = read_wall_clock();
        let key = format!("{AUDIT_PREFIX}{:016x}{}", !stamp.0, hex::encode(generate_random_bytes::<2>()));
        let write_record = |audit_record: &AuditRecord| {
            let value = serde_json::to_vec(audit_record).expect("every map key is a string");
            self.engine.write_ahead(Record { key: key.clone(), stamp, value: Some(value) });
        };
        write_record(&audit_record);
        let result = change.await;
        if is_failure(&result) {
            write_record(&AuditRecord { failed: true, ..audit_record });
            self.engine.wake_engine();
        }
        result
    }

    /// Returns once the records of the changes that have started are durable.
    pub async fn wait_for_audit_records(&self) {
        self.engine.read(|_| ()).await;
    }

    /// Returns up to `limit` records from `cursor` on with their times and the peers that they name, newest first.
    pub async fn list_audit_records(
        &self,
        cursor: Option<String>,
        limit: usize,
    ) -> Result<Page<(Timestamp, Option<PeerReference>, AuditRecord)>, ServiceError> {
        let (start, end) = (format!("{AUDIT_PREFIX}{}", cursor.unwrap_or_default()), get_prefix_end(AUDIT_PREFIX));
        let read_records = move |ledger: &Reader| Ok::<_, ServiceError>(ledger.read_records(&start, &end, limit + 1));
        let (records, settings) = (self.read_ledger(read_records).await?, self.local_settings.get());
        let next_cursor = records.get(limit).map(|record| record.key[AUDIT_PREFIX.len()..].into());
        let describe_record = move |node: &Node, Record { stamp, value, .. }| {
            let record: AuditRecord =
                serde_json::from_slice(&value.unwrap_or_default()).map_err(ServiceError::internal)?;
            let link = record.values.get("trustline_id").and_then(|id| node.find_link(id.as_str()?.parse().ok()?));
            Ok((
                to_timestamp(stamp),
                link.map(|link| build_peer_reference(&node.get_trustline(link), &settings)),
                record,
            ))
        };
        let items: Result<_, ServiceError> = self
            .engine
            .read(move |node| records.into_iter().take(limit).map(|record| describe_record(node, record)).collect())
            .await;
        Ok(Page { items: items?, next_cursor })
    }

    /// Returns the author of each of this firm's documents on trustline `id` that has `number` in any spelling.
    pub async fn list_authors(&self, id: TrustlineId, number: &str) -> Result<Vec<DocumentAuthor>, ServiceError> {
        let link = self.engine.read_uncommitted(move |node| find_link(node, id)).await?;
        let prefix = format_author_prefix(link, number);
        let records = self.read_ledger(move |ledger| ledger.read_prefix(&prefix).map_err(ServiceError::from)).await?;
        let describe_record = move |node: &Node, record: Record| {
            let AuthorRecord { author, kind, number } = wire::decode(&record.value?).ok()?;
            let key = DocumentKey { issuer: node.get_trustline(link).side, kind, number: number.clone() };
            (node.find_document(link, &key).is_some() || node.find_pending_document(link, kind, &number).is_some())
                .then(|| DocumentAuthor { author, kind, number, requested_at: to_timestamp(record.stamp) })
        };
        Ok(self
            .engine
            .read(move |node| records.into_iter().filter_map(|record| describe_record(node, record)).collect())
            .await)
    }
}
