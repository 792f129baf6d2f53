//! The table of entries. Each row is a block of consecutive entries of one trustline, under the key of the first.
//!
//! A block has only the hash of its first entry, and computes the others. An append rewrites the log's last block,
//! which has at most one page. Once several such blocks are full, they are merged into a large one.

use std::ops::RangeInclusive;

use rusqlite::{Connection, Row, params};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{MAX_BATCH_ENTRIES, Signature};
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{Digest, LinkId, wire};
use sinbrook_sqlite::sql::{execute_statement, query_rows};

use super::StoreError;
use super::blocks::{LARGE_BLOCK_BYTES, SMALL_BLOCK_BYTES, decode_block, encode_block, fill_block};
use super::packed_entry::{Base, PackedEntry, pack_entry, unpack_entry};
use super::schema::{MAX_SEQUENCE, decode_bytes, get_blob, get_entry_key};

/// It bounds the hashes that the read of one entry computes.
const MAX_BLOCK_ENTRIES: usize = 64;
/// This many small blocks fill a large one.
const MERGED_BLOCK_COUNT: usize = 4;
const STREAM_CHUNK_ENTRIES: usize = 512;

/// What a block stores. An index counts from the block's first entry.
#[derive(Clone, Serialize, Deserialize)]
struct Content {
    /// The chain hash up to and including the first entry.
    first_hash: Digest,
    /// The number of entries without a signature that directly precede the block, up to [`MAX_BATCH_ENTRIES`].
    unsigned_count: usize,
    /// The last [`StoredEntry::sequencer_signature`] by its index, and an earlier one if a batch needs it to end there.
    signatures: Vec<(usize, Signature)>,
    held_indexes: Vec<usize>,
    entries: Vec<PackedEntry>,
}

/// One decoded row.
#[derive(Clone)]
pub(super) struct Block {
    key: i64,
    content: Content,
    /// The chain hash and the base after each entry.
    ends: Vec<(Digest, Base)>,
}

/// An entry that is about to join a block.
struct EncodedEntry<'a> {
    stored: &'a StoredEntry,
    bytes: Vec<u8>,
}

impl Block {
    fn new(link: LinkId, first: &StoredEntry, previous: Option<&Self>) -> Self {
        let content = Content {
            first_hash: first.hash,
            unsigned_count: previous.map_or(0, |block| block.count_unsigned_entries(0).min(MAX_BATCH_ENTRIES)),
            signatures: Vec::new(),
            held_indexes: Vec::new(),
            entries: Vec::new(),
        };
        Self { key: get_entry_key(link, first.sequence), content, ends: Vec::new() }
    }

    /// Decodes a row whose first columns are `key` and `block`. A block that ends before `sequence` yields no entries.
    fn from_row(row: &Row<'_>, sequence: u64) -> Result<Self, StoreError> {
        let key = row.get(0)?;
        let mut block = Self { key, content: decode_block(key, get_blob(row, 1)?)?, ends: Vec::new() };
        if block.get_first_sequence() + block.content.entries.len() as u64 <= sequence {
            block.content.entries.clear();
        }
        let Content { first_hash, ref entries, .. } = block.content;
        let (mut ends, mut base) = (Vec::<(Digest, _)>::with_capacity(entries.len()), Base::default());
        for index in 0..entries.len() {
            let bytes = unpack_entry(entries, &mut base, index).ok_or_else(|| block.describe_missing_entry(index))?;
            ends.push((ends.last().map_or(first_hash, |(hash, _)| Digest::compute(&[&hash.0, &bytes])), base));
        }
        block.ends = ends;
        Ok(block)
    }

    fn describe_missing_entry(&self, index: usize) -> StoreError {
        StoreError::Corrupt(format!("the block with key {:#x} has no valid entry at index {index}", self.key))
    }

    /// Returns the base of the entry at `index`.
    fn get_base(&self, index: usize) -> Base {
        self.ends.get(index.wrapping_sub(1)).map_or(Base::default(), |(_, base)| *base)
    }

    fn get_first_sequence(&self) -> u64 {
        self.key as u64 & MAX_SEQUENCE
    }

    /// Returns the sequence number that follows the last entry.
    fn get_end_sequence(&self) -> u64 {
        self.get_first_sequence() + self.ends.len() as u64
    }

    /// Returns the entry with `sequence`.
    fn decode_entry(&self, sequence: u64) -> Result<StoredEntry, StoreError> {
        let (index, content) = (sequence.wrapping_sub(self.get_first_sequence()) as usize, &self.content);
        let bytes = unpack_entry(&content.entries, &mut self.get_base(index), index);
        let entry = decode_bytes(&bytes.ok_or_else(|| self.describe_missing_entry(index))?)?;
        let (hash, _) = self.ends[index];
        let sequencer_signature = content.signatures.iter().find(|signed| signed.0 == index).map(|signed| signed.1);
        Ok(StoredEntry { sequence, hash, entry, is_held: content.held_indexes.contains(&index), sequencer_signature })
    }

    /// Returns the number of entries at the end that would lack a signature without the last `skipped_count` ones.
    fn count_unsigned_entries(&self, skipped_count: usize) -> usize {
        match self.content.signatures.iter().nth_back(skipped_count) {
            Some((index, _)) => self.ends.len().saturating_sub(index + 1),
            None => self.ends.len() + self.content.unsigned_count,
        }
    }

    /// Returns how many of `entries` continue the block's hash chain, so that the block can compute their hashes.
    fn count_successors(&self, entries: &[EncodedEntry<'_>]) -> usize {
        let mut last_hash = self.ends.last().map(|(hash, _)| *hash);
        let is_successor = |(EncodedEntry { stored, bytes }, sequence): &(&EncodedEntry<'_>, u64)| {
            let hash = last_hash.replace(stored.hash).map_or(stored.hash, |hash| Digest::compute(&[&hash.0, bytes]));
            (stored.sequence, stored.hash) == (*sequence, hash)
        };
        let free_count = MAX_BLOCK_ENTRIES.saturating_sub(self.ends.len());
        entries.iter().zip(self.get_end_sequence()..).take(free_count).take_while(is_successor).count()
    }

    fn push_entry(&mut self, EncodedEntry { stored, bytes }: &EncodedEntry<'_>) {
        let index = self.ends.len();
        if let Some(signature) = stored.sequencer_signature {
            if self.count_unsigned_entries(1) < MAX_BATCH_ENTRIES {
                self.content.signatures.pop();
            }
            self.content.signatures.push((index, signature));
        }
        self.content.held_indexes.extend(stored.is_held.then_some(index));
        let mut base = self.get_base(index);
        pack_entry(&mut self.content.entries, &mut base, &stored.entry, bytes);
        self.ends.push((stored.hash, base));
    }

    /// Adds as many of `entries` as fit into `max_bytes`, and returns that number with the stored form of the block.
    fn add_entries(&mut self, entries: &[EncodedEntry<'_>], max_bytes: usize) -> (usize, Vec<u8>) {
        let (original, old_count) = (self.clone(), self.ends.len());
        let counts = old_count.max(1)..=old_count + self.count_successors(entries);
        let (count, bytes) = fill_block(counts, max_bytes, |count| {
            if self.ends.len() > old_count {
                self.clone_from(&original);
            }
            entries[..count - old_count].iter().for_each(|entry| self.push_entry(entry));
            encode_block(self.key, &self.content)
        });
        (count - old_count, bytes)
    }
}

/// Returns the last block of `link` that starts at or before `sequence`.
fn find_block(connection: &Connection, link: LinkId, sequence: u64) -> Result<Option<Block>, StoreError> {
    let sql = "SELECT * FROM entry_blocks WHERE key BETWEEN ? AND ? ORDER BY key DESC LIMIT 1";
    let keys = [0, sequence].map(|sequence| get_entry_key(link, sequence));
    connection.prepare_cached(sql)?.query_and_then(keys, |row| Block::from_row(row, 0))?.next().transpose()
}

/// Adds `entries` to the end of the log of `link`.
pub(super) fn append_entries(connection: &Connection, link: LinkId, entries: &[StoredEntry]) -> Result<(), StoreError> {
    let (encoded, mut last_block) = (encode_entries(entries), find_block(connection, link, MAX_SEQUENCE)?);
    let Some(block) = last_block.as_mut().filter(|_| !entries.is_empty()) else {
        return insert_blocks(connection, link, None, &encoded);
    };
    if block.get_end_sequence() > entries[0].sequence {
        return Err(StoreError::Corrupt(format!("link {} has entry {} already", link.0, entries[0].sequence)));
    }
    let (count, bytes) = block.add_entries(&encoded, SMALL_BLOCK_BYTES);
    if count < entries.len()
        && let Some(first_sequence) = find_merge_start(connection, link, block.get_end_sequence())?
    {
        let old_entries = take_entries(connection, link, first_sequence..=MAX_SEQUENCE)?;
        let encoded = Vec::from_iter(encode_entries(&old_entries).into_iter().chain(encoded));
        return insert_blocks(connection, link, find_block(connection, link, MAX_SEQUENCE)?, &encoded);
    }
    if count > 0 {
        execute_statement(connection, "UPDATE entry_blocks SET block = ? WHERE key = ?", params![bytes, block.key])?;
    }
    insert_blocks(connection, link, last_block, &encoded[count..])
}

fn encode_entries(entries: &[StoredEntry]) -> Vec<EncodedEntry<'_>> {
    entries.iter().map(|stored| EncodedEntry { stored, bytes: wire::encode(&stored.entry) }).collect()
}

/// Returns the first sequence number of the last blocks of `link`, which end before `end_sequence`, if they can be merged.
fn find_merge_start(connection: &Connection, link: LinkId, end_sequence: u64) -> rusqlite::Result<Option<u64>> {
    let sql = "SELECT key, length(block) FROM entry_blocks WHERE key BETWEEN ? AND ? ORDER BY key DESC LIMIT ?";
    let parameters = [get_entry_key(link, 0), get_entry_key(link, MAX_SEQUENCE), MERGED_BLOCK_COUNT as i64];
    let blocks: Vec<(i64, u32)> = query_rows(connection, sql, parameters, |row| row.try_into())?;
    let first_sequence = blocks.get(MERGED_BLOCK_COUNT - 1).map(|(key, _)| *key as u64 & MAX_SEQUENCE);
    let sizes = blocks.iter().map(|(_, byte_count)| *byte_count as usize);
    let fill_large_block = sizes.clone().max() <= Some(SMALL_BLOCK_BYTES) && sizes.sum::<usize>() > LARGE_BLOCK_BYTES;
    // Short entries reach the limit of their number within about one page.
    Ok(first_sequence.filter(|first| fill_large_block && end_sequence - first < 2 * MAX_BLOCK_ENTRIES as u64))
}

/// Stores `entries` in new blocks after `last_block`. Those that would not fill a large block get small ones.
fn insert_blocks(
    connection: &Connection,
    link: LinkId,
    mut last_block: Option<Block>,
    mut entries: &[EncodedEntry<'_>],
) -> Result<(), StoreError> {
    let mut max_bytes = LARGE_BLOCK_BYTES;
    while let [EncodedEntry { stored, .. }, ..] = entries {
        let mut block = Block::new(link, stored, last_block.as_ref());
        let (count, bytes) = block.add_entries(entries, max_bytes);
        if count == entries.len() && count > 1 && bytes.len() > SMALL_BLOCK_BYTES {
            max_bytes = SMALL_BLOCK_BYTES;
            continue;
        }
        execute_statement(connection, "INSERT INTO entry_blocks VALUES (?, ?)", params![block.key, bytes])?;
        (last_block, entries) = (Some(block), &entries[count..]);
    }
    Ok(())
}

/// Returns the entries with `sequences`, the first of which starts a block, and deletes the log from there on.
fn take_entries(
    connection: &Connection,
    link: LinkId,
    sequences: RangeInclusive<u64>,
) -> Result<Vec<StoredEntry>, StoreError> {
    let keys = [*sequences.start(), MAX_SEQUENCE].map(|sequence| get_entry_key(link, sequence));
    let entries = read_entries(connection, link, sequences, usize::MAX)?;
    execute_statement(connection, "DELETE FROM entry_blocks WHERE key BETWEEN ? AND ?", keys)?;
    Ok(entries)
}

/// Deletes the entries of `link` after the first `entry_count`.
pub(super) fn truncate_log(connection: &Connection, link: LinkId, entry_count: u64) -> Result<(), StoreError> {
    let first_sequence = find_block(connection, link, entry_count)?.map_or(1, |block| block.get_first_sequence());
    append_entries(connection, link, &take_entries(connection, link, first_sequence..=entry_count)?)
}

/// Returns up to `limit` entries of `link` with `sequences`.
pub(super) fn read_entries(
    connection: &Connection,
    link: LinkId,
    sequences: RangeInclusive<u64>,
    limit: usize,
) -> Result<Vec<StoredEntry>, StoreError> {
    let sql = "SELECT * FROM entry_blocks WHERE key <= ?3
               AND key >= ifnull((SELECT max(key) FROM entry_blocks WHERE key BETWEEN ?1 AND ?2), ?2) ORDER BY key";
    let (first, last) = sequences.into_inner();
    let (mut statement, mut entries) = (connection.prepare_cached(sql)?, Vec::new());
    let mut blocks = statement
        .query_and_then([0, first, last].map(|sequence| get_entry_key(link, sequence)), |row| {
            Block::from_row(row, first)
        })?;
    while entries.len() < limit
        && let Some(block) = blocks.next().transpose()?
    {
        let sequences = first.max(block.get_first_sequence())..block.get_end_sequence().min(last.saturating_add(1));
        for sequence in sequences.take(limit - entries.len()) {
            entries.push(block.decode_entry(sequence)?);
        }
    }
    Ok(entries)
}

/// Returns the first `entry_count` entries of `link`, in bounded memory.
pub(super) fn stream_entries(
    connection: &Connection,
    link: LinkId,
    entry_count: u64,
) -> impl Iterator<Item = Result<StoredEntry, StoreError>> {
    (1..=entry_count).step_by(STREAM_CHUNK_ENTRIES).flat_map(move |first| {
        let sequences = first..=entry_count.min(first + STREAM_CHUNK_ENTRIES as u64 - 1);
        match read_entries(connection, link, sequences, usize::MAX) {
            Ok(entries) => Vec::from_iter(entries.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        }
    })
}

/// The last block that a reader has decoded, with its stored form. Lookups of documents often follow the log's order.
#[derive(Default)]
pub(super) struct BlockCache(Option<(Vec<u8>, Block)>);

impl BlockCache {
    /// Returns the entry of a row with the columns `key`, `block` and `sequence`.
    pub fn decode_entry(&mut self, row: &Row<'_>) -> Result<StoredEntry, StoreError> {
        let (key, bytes): (i64, _) = (row.get(0)?, get_blob(row, 1)?);
        let (_, block) = match &mut self.0 {
            Some(cached) if (cached.1.key, &cached.0[..]) == (key, bytes) => cached,
            cached => cached.insert((bytes.to_vec(), Block::from_row(row, 0)?)),
        };
        block.decode_entry(row.get::<_, i64>(2)? as u64)
    }
}
