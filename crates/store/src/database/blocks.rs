//! The stored form of a block: compressed bytes with a checksum, which fill whole pages.
//!
//! A block is a CRC-32, the length of its content, and that content in LZ4. `journal/entry-blocks.md` has the measurements.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_protocol::wire;
use sinbrook_sqlite::checksums::CHECKSUM_BYTES;

use super::StoreError;
use super::schema::{PAGE_BYTES, decode_bytes};

const USABLE_PAGE_BYTES: usize = PAGE_BYTES as usize - CHECKSUM_BYTES;
/// The largest block within one page. SQLite needs 35 bytes of that, and the row's header 4.
pub(super) const SMALL_BLOCK_BYTES: usize = USABLE_PAGE_BYTES - 39;
/// The same with two overflow pages.
pub(super) const LARGE_BLOCK_BYTES: usize = SMALL_BLOCK_BYTES + 2 * (USABLE_PAGE_BYTES - 4);

/// One byte of LZ4 expands to at most this many.
const MAX_COMPRESSION_RATIO: usize = 255;

/// Returns the block of `content` for the row with `key`.
pub(super) fn encode_block(key: i64, content: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let content = wire::encode(content);
    let body = [wire::encode(&content.len()), lz4_flex::block::compress(&content)].concat();
    [&compute_checksum(&key.to_le_bytes(), &body)[..], &body].concat()
}

/// Returns the content of the `block` in the row with `key`.
pub(super) fn decode_block<T: DeserializeOwned>(key: i64, block: &[u8]) -> Result<T, StoreError> {
    let decompress = || {
        let (_, body) =
            block.split_first_chunk().filter(|(sum, body)| **sum == compute_checksum(&key.to_le_bytes(), body))?;
        let (byte_count, compressed) = postcard::take_from_bytes::<usize>(body).ok()?;
        lz4_flex::block::decompress(compressed, byte_count.min(compressed.len() * MAX_COMPRESSION_RATIO)).ok()
    };
    let build_error = || StoreError::Corrupt(format!("the block with key {key:#x} fails its checksum"));
    decode_bytes(&decompress().ok_or_else(build_error)?)
}

/// Returns about the highest of `counts` for which `encode_prefix` has at most `max_bytes`, with that block. The block of
/// the lowest may have any size.
pub(super) fn fill_block(
    counts: RangeInclusive<usize>,
    max_bytes: usize,
    mut encode_prefix: impl FnMut(usize) -> Vec<u8>,
) -> (usize, Vec<u8>) {
    let (min_count, mut count) = counts.into_inner();
    loop {
        let block = encode_prefix(count);
        if block.len() <= max_bytes || count == min_count {
            return (count, block);
        }
        count = (count * max_bytes).div_ceil(block.len()).clamp(min_count, count - 1);
    }
}

/// The checksum covers `key`, so a `body` in another row fails too.
pub(super) fn compute_checksum(key: &[u8], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}
