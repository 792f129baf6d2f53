//! The lift log: a small file in front of SQLite that takes the frequent, tiny commits of clearing.
//!
//! Appending a batch costs half the CPU time of an SQLite transaction (`journal/storage.md`). The ledger is the
//! database plus the log's valid records. A record is a length, a checksum and a [`WriteBatch`]. The checksum covers a
//! salt that every transaction of the database replaces. So records count only for the one state that they continue: the
//! transaction that applies them also voids them, and a database that has lost transactions ignores them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use serde::de::DeserializeOwned;
use sinbrook_platform::disk::{open_for_sync, sync_data, write_all_at};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::Operation;
use sinbrook_protocol::lift::LiftRecord;
use sinbrook_protocol::recovery::{ACCOUNT_PREFIX, PROGRESS_PREFIX, SEGMENT_PREFIX};
use sinbrook_protocol::storage::{Record, StoredEntry, TrustlineRecord, Write, WriteBatch};
use sinbrook_protocol::{Digest, LinkId, wire};

use super::StoreError;
use super::paths::get_log_path;
use super::schema::{Salt, decode_bytes};
use super::wal::{ignore_missing, preallocate_file};

/// About 70 commits of an ordinary node.
const CAPACITY_BYTES: usize = 64 << 10;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 16;
const HEADER_BYTES: usize = LENGTH_BYTES + CHECKSUM_BYTES;
/// It follows the last record, so that a reader does not compute the checksum of a void one at each read.
const END_MARK: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

/// Returns whether the log takes records with `key`. Each upload of recent entries writes them, and nothing reads their stamps.
pub(super) fn is_logged_key(key: &str) -> bool {
    [PROGRESS_PREFIX, SEGMENT_PREFIX, ACCOUNT_PREFIX].iter().any(|prefix| key.starts_with(prefix))
}

/// The writer's end of the log.
pub(super) struct Log {
    file: File,
    salt: Salt,
    length: usize,
}

impl Log {
    /// Starts an empty log in `data_directory`. The database must durably have `salt`, which voids earlier records.
    pub(super) fn create(data_directory: &Path, salt: Salt) -> io::Result<Self> {
        let path = get_log_path(data_directory);
        preallocate_file(&path, CAPACITY_BYTES as u64)?;
        let file = File::options().read(true).write(true).open(path)?;
        write_all_at(&file, &END_MARK, 0)?;
        Ok(Self { file, salt, length: 0 })
    }

    /// Returns the salt and the length, which together name the ledger's state.
    pub(super) fn get_state(&self) -> (Salt, usize) {
        (self.salt, self.length)
    }

    /// Appends `batch` durably and returns true, unless it must go to the database.
    pub(super) fn append_batch(&mut self, batch: &WriteBatch) -> io::Result<bool> {
        if !batch.writes.iter().all(Overlay::is_supported) {
            return Ok(false);
        }
        let content = wire::encode(batch);
        if self.length + HEADER_BYTES + content.len() + END_MARK.len() > CAPACITY_BYTES {
            return Ok(false);
        }
        let checksum = compute_checksum(self.salt, self.length, &content);
        let record = [&(content.len() as u32).to_le_bytes(), &checksum[..], &content, &END_MARK].concat();
        write_all_at(&self.file, &record, self.length as u64)?;
        sync_data(&self.file)?;
        self.length += HEADER_BYTES + content.len();
        Ok(true)
    }

    /// Reads back everything that was appended, which saves keeping it in memory.
    pub(super) fn read_overlay(&self) -> Result<Overlay, StoreError> {
        let mut overlay = Overlay::new(self.salt);
        if self.length > 0 {
            overlay.read_file(&self.file)?;
        }
        if overlay.length < self.length {
            return Err(StoreError::Corrupt(format!("the lift log is damaged at byte {}", overlay.length)));
        }
        Ok(overlay)
    }

    /// Starts over. The database must durably have the records and `salt`.
    pub(super) fn restart(&mut self, salt: Salt) -> io::Result<()> {
        self.salt = salt;
        if std::mem::take(&mut self.length) > 0 { write_all_at(&self.file, &END_MARK, 0) } else { Ok(()) }
    }
}

/// The net effect of the log's records, which takes precedence over the database.
pub(super) struct Overlay {
    pub salt: Salt,
    /// The bytes of the log that it covers.
    pub length: usize,
    pub trustlines: BTreeMap<LinkId, Box<TrustlineRecord>>,
    /// By link and sequence. They follow those of the database.
    pub entries: BTreeMap<(LinkId, u64), Box<StoredEntry>>,
    pub lifts: BTreeMap<LiftId, Option<Box<LiftRecord>>>,
    /// See [`is_logged_key`].
    pub records: BTreeMap<String, Box<Record>>,
}

impl Overlay {
    pub(super) fn new(salt: Salt) -> Self {
        Self {
            salt,
            length: 0,
            trustlines: BTreeMap::new(),
            entries: BTreeMap::new(),
            lifts: BTreeMap::new(),
            records: BTreeMap::new(),
        }
    }

    /// Documents stay out of the log, so that their index is always complete in the database.
    fn is_supported(write: &Write) -> bool {
        match write {
            Write::Entry(_, stored) => !matches!(stored.entry.operation, Operation::Document(_)),
            Write::Record(record) => is_logged_key(&record.key),
            _ => matches!(write, Write::Trustline(..) | Write::Lift(..)),
        }
    }

    /// Adds the records that the writer has appended to `file` since the last call.
    pub(super) fn read_file(&mut self, mut file: &File) -> Result<(), StoreError> {
        file.seek(SeekFrom::Start(self.length as u64))?;
        self.read_records(BufReader::new(file))
    }

    /// Adds the valid records of `input`, which starts at byte `length` of the log.
    pub(super) fn read_records(&mut self, mut input: impl Read) -> Result<(), StoreError> {
        while let Some(WriteBatch { writes }) = read_record(&mut input, self.salt, &mut self.length)? {
            writes.into_iter().try_for_each(|write| self.insert_write(write))?;
        }
        Ok(())
    }

    fn insert_write(&mut self, write: Write) -> Result<(), StoreError> {
        match write {
            Write::Trustline(link, record) => drop(self.trustlines.insert(link, record)),
            Write::Entry(link, stored) => drop(self.entries.insert((link, stored.sequence), stored)),
            Write::Lift(lift_id, record) => drop(self.lifts.insert(lift_id, record)),
            Write::Record(record) => drop(self.records.insert(record.key.clone(), record)),
            other => return Err(StoreError::Corrupt(format!("the lift log has the write {other:?}"))),
        }
        Ok(())
    }

    /// Returns the writes that have the same effect as the records.
    pub(super) fn into_writes(self) -> impl Iterator<Item = Write> {
        (self.entries.into_iter().map(|((link, _), stored)| Write::Entry(link, stored)))
            .chain(self.trustlines.into_iter().map(|(link, record)| Write::Trustline(link, record)))
            .chain(self.lifts.into_iter().map(|(lift_id, record)| Write::Lift(lift_id, record)))
            .chain(self.records.into_values().map(Write::Record))
    }
}

/// Decodes the record at `offset`, and advances `offset`. Returns `None` for zeros, an unfinished append, or a record
/// under another salt.
pub(super) fn read_record<T: DeserializeOwned>(
    input: &mut impl Read,
    salt: Salt,
    offset: &mut usize,
) -> Result<Option<T>, StoreError> {
    let content = match read_content(input, salt, *offset) {
        Ok(Some(content)) => content,
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error.into()),
        _ => return Ok(None),
    };
    let record = decode_bytes(&content)?;
    *offset += HEADER_BYTES + content.len();
    Ok(Some(record))
}

fn read_content(input: &mut impl Read, salt: Salt, offset: usize) -> io::Result<Option<Vec<u8>>> {
    let (mut length, mut checksum) = ([0; LENGTH_BYTES], [0; CHECKSUM_BYTES]);
    input.read_exact(&mut length)?;
    input.read_exact(&mut checksum)?;
    let length @ 1..=CAPACITY_BYTES = u32::from_le_bytes(length) as usize else { return Ok(None) };
    let mut content = vec![0; length];
    input.read_exact(&mut content)?;
    Ok((compute_checksum(salt, offset, &content) == checksum).then_some(content))
}

/// Opens the log in `data_directory` for reading. The writer never replaces that file.
pub(super) fn open_log(data_directory: &Path) -> io::Result<Option<File>> {
    ignore_missing(File::open(get_log_path(data_directory)))
}

/// Returns the bytes of the log in `data_directory`, which are none if it is absent.
pub(super) fn read_log(data_directory: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_log(data_directory)?.map(|mut file| file.read_to_end(&mut bytes)).transpose()?;
    Ok(bytes)
}

/// Makes the appends of the writer in `data_directory` durable.
pub(super) fn sync_log(data_directory: &Path) -> io::Result<()> {
    ignore_missing(open_for_sync(&get_log_path(data_directory)))?.iter().try_for_each(File::sync_data)
}

fn compute_checksum(salt: Salt, offset: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let digest = Digest::compute(&[&salt, &(offset as u64).to_le_bytes(), content]);
    std::array::from_fn(|index| digest.0[index])
}
