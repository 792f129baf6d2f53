//! The rows of `trustlines`, `outbox` and `lifts`, whose `record` ends with a CRC-32 of the row's key and its content.

use std::fmt::Debug;

use rusqlite::Row;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_protocol::wire;

use super::StoreError;
use super::blocks::compute_checksum;
use super::schema::{decode_bytes, get_blob};

/// Returns the `record` column of the row with `key` and the encoded `content`.
pub(super) fn append_checksum(key: impl Serialize, mut content: Vec<u8>) -> Vec<u8> {
    content.extend(compute_checksum(&wire::encode(&key), &content));
    content
}

/// Returns `key`, and the content of `record`, which is the last column of its `row`.
pub(super) fn decode_checked_row<K: Serialize + Debug, T: DeserializeOwned>(
    key: K,
    row: &Row<'_>,
) -> Result<(K, T), StoreError> {
    let parts = get_blob(row, row.as_ref().column_count() - 1)?.split_last_chunk();
    match parts.filter(|(content, checksum)| **checksum == compute_checksum(&wire::encode(&key), content)) {
        Some((content, _)) => Ok((key, decode_bytes(content)?)),
        None => Err(StoreError::Corrupt(format!("the row with key {key:?} fails its checksum"))),
    }
}
