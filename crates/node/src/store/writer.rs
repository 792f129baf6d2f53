//! Durable writes.

use std::path::{Path, PathBuf};

use rusqlite::{Connection, Params, params};
use sinbrook_protocol::storage::{Archive, Snapshot, StoredEntry, Write, WriteBatch};
use sinbrook_protocol::trustline::Operation;
use sinbrook_protocol::{LinkId, wire};

use super::schema::{self, LEDGER_FILE_NAME, MAX_SEQUENCE, get_entry_key, get_namespace};
use super::{Reader, StoreError};

/// The only writer of a ledger. The storage thread owns it.
pub struct Store {
    connection: Connection,
    data_directory: PathBuf,
    wal: Option<std::fs::File>,
    log: Option<(std::fs::File, u64, Vec<Write>)>,
}
fn knob(n: &str, d: u64) -> u64 {
    std::env::var(n).map_or(d, |v| v.parse().unwrap())
}

impl Store {
    /// Opens or creates `ledger.sqlite` in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let path = data_directory.join(LEDGER_FILE_NAME);
        let connection = Connection::open(&path)?;
        let page = knob("PAGE", 4096);
        let kb = knob("WALKB", 4000);
        connection.execute_batch(&format!("PRAGMA page_size={page}; PRAGMA journal_mode = WAL; PRAGMA synchronous = {}; PRAGMA cache_size = -{}; PRAGMA wal_autocheckpoint={}",2-knob("DS",0),knob("CACHE",256),kb*1024/(page+24)-8))?;
        if schema::is_empty(&connection)? {
            schema::create_tables(&connection)?;
        }
        schema::check_format(&connection, &path)?;
        use std::os::unix::fs::FileExt;
        let wal = std::fs::File::options().write(true).open(data_directory.join("ledger.sqlite-wal"))?;
        if knob("PRE", 0) == 1 {
            let l = wal.metadata()?.len();
            for o in (l..kb * 1024).step_by(16384) {
                wal.write_all_at(&[0; 16384], o)?;
            }
            wal.sync_all()?;
        }
        let log = if knob("LOG", 0) > 0 {
            let f = std::fs::File::create(data_directory.join("ledger.sqlite-log"))?;
            for o in 0..knob("LOG", 0) / 4 {
                f.write_all_at(&[0; 4096], o * 4096)?;
            }
            f.sync_all()?;
            Some((f, 0, vec![]))
        } else {
            None
        };
        Ok(Self { connection, data_directory: data_directory.into(), wal: (knob("DS", 0) == 1).then_some(wal), log })
    }

    /// Reads what the core needs at start.
    pub fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        Reader::open(&self.data_directory)?.read_snapshot()
    }

    /// Returns the core's read access to history.
    pub fn open_archive(&self) -> Result<Box<dyn Archive>, StoreError> {
        Ok(Box::new(Reader::open(&self.data_directory)?))
    }

    /// Writes `batch` as one transaction, and returns when it is durable. After an error the process must stop.
    pub fn commit(&mut self, batch: WriteBatch) -> Result<(), StoreError> {
        let mut batch = batch;
        if let Some((f, o, p)) = &mut self.log {
            use std::os::unix::fs::FileExt;
            let mut b = wire::encode(&batch);
            let h = sinbrook_protocol::Digest::compute(&[&b]);
            b.extend(h.0);
            p.append(&mut batch.writes);
            if *o + (b.len() as u64) < knob("LOG", 0) * 1024 {
                f.write_all_at(&b, *o)?;
                *o += b.len() as u64;
                f.sync_data()?;
                return Ok(());
            }
            *o = 0;
            batch.writes = std::mem::take(p);
        }
        self.execute("BEGIN IMMEDIATE", [])?;
        batch.writes.iter().try_for_each(|write| self.apply_write(write))?;
        self.execute("COMMIT", [])?;
        if let Some(w) = &self.wal {
            w.sync_data()?;
        }
        Ok(())
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> rusqlite::Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters).map(drop)
    }

    fn apply_write(&self, write: &Write) -> rusqlite::Result<()> {
        match write {
            Write::Trustline(link, record) => self.execute(
                "INSERT INTO trustlines VALUES (?, ?) ON CONFLICT DO UPDATE SET record = excluded.record",
                params![link.0, wire::encode(record)],
            ),
            Write::Entry(link, stored) => self.insert_entry(*link, stored),
            Write::Truncate { link, entry_count } => {
                let keys = [get_entry_key(*link, *entry_count), get_entry_key(*link, MAX_SEQUENCE)];
                self.execute("DELETE FROM entries WHERE key > ? AND key <= ?", keys)?;
                let parameters = params![link.0, *entry_count as i64];
                self.execute("DELETE FROM documents WHERE link = ? AND sequence > ?", parameters)
            }
            Write::Outbox { link, position, document: Some(document) } => {
                let parameters = params![link.0, *position as i64, wire::encode(document)];
                self.execute("REPLACE INTO outbox VALUES (?, ?, ?)", parameters)
            }
            Write::Outbox { link, position, document: None } => {
                self.execute("DELETE FROM outbox WHERE link = ? AND position = ?", params![link.0, *position as i64])
            }
            Write::Lift(lift_id, Some(record)) => {
                self.execute("REPLACE INTO lifts VALUES (?, ?)", params![lift_id.0, wire::encode(record)])
            }
            Write::Lift(lift_id, None) => self.execute("DELETE FROM lifts WHERE lift_id = ?", [lift_id.0]),
            Write::Refusal(refusal) => self.execute("INSERT INTO refusals VALUES (NULL, ?)", [wire::encode(refusal)]),
            Write::Split(split) => {
                self.execute("REPLACE INTO splits VALUES (?, ?)", params![split.lift_id.0, wire::encode(split)])
            }
        }
    }

    fn insert_entry(&self, link: LinkId, stored: &StoredEntry) -> rusqlite::Result<()> {
        let key = get_entry_key(link, stored.sequence);
        self.execute("INSERT INTO entries VALUES (?, ?)", params![key, wire::encode(stored)])?;
        let Operation::Document(document) = &stored.entry.operation else { return Ok(()) };
        document.get_index_keys(stored.entry.get_author()).try_for_each(|key| {
            let parameters = params![link.0, get_namespace(key.issuer, key.kind), key.number, stored.sequence as i64];
            self.execute("INSERT INTO documents VALUES (?, ?, ?, ?)", parameters)
        })
    }
}
