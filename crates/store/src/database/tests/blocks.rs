//! Entries and records return from their blocks as they were written.

use std::collections::BTreeMap;

use proptest::prelude::*;
use rusqlite::Connection;
use sinbrook_protocol::ledger::{Head, MAX_BATCH_ENTRIES, Reserve, RouteToken, Secret, Signature};
use sinbrook_protocol::storage::{Record, StorageReader, get_prefix_end};
use sinbrook_protocol::wire;

use super::*;

fn derive_bytes<const LENGTH: usize>(sequence: u64, label: u8) -> [u8; LENGTH] {
    let derive_half = |half| Digest::compute(&[&sequence.to_le_bytes(), &[label, half]]).0;
    [derive_half(0), derive_half(1)].concat()[..LENGTH].try_into().unwrap()
}

/// Returns the reservation of a lift for an odd `sequence`, and for an even one its commit.
fn create_lift_operation(sequence: u64) -> Operation {
    let secret = Secret(derive_bytes(sequence.div_ceil(2), 0));
    let lift_id = secret.get_lift_id();
    if sequence % 2 == 1 {
        let token = RouteToken([u64::from_le_bytes(derive_bytes(sequence, 1)), 3]);
        let reserve = Reserve::new(lift_id, Amount(sequence as i64 * 7_919 % 1_000_000), 2, 5);
        return Operation::Reserve(Reserve { upstream_tag: Some(derive_bytes(sequence, 2)), token, ..reserve });
    }
    let (outcome, follower_verdict) = (Outcome::Committed(secret), Verdict::Commit(secret));
    Operation::Settle(Settle { lift_id, outcome, follower_verdict, consent: Authenticator(derive_bytes(sequence, 3)) })
}

/// Appends `operations` to `log` as one signed batch, and returns its writes.
fn extend_log(log: &mut Vec<StoredEntry>, operations: impl Iterator<Item = Operation>) -> Vec<Write> {
    let first_index = log.len();
    for operation in operations {
        let head = log.last().map_or(Head::from_trustline(TrustlineId([1; 16])), StoredEntry::get_head);
        let booked_at = Time(1_800_000_000_000_000 + head.entry_count as i64 * 1_234_567);
        let origin = match head.entry_count % 4 {
            0 => Origin::Follower {
                nonce: (1 << 50) + head.entry_count,
                authenticator: Authenticator(derive_bytes(head.entry_count, 6)),
            },
            _ => Origin::Sequencer,
        };
        let entry = Entry { booked_at, origin, rules: EntryRules::LATEST, operation };
        let Head { entry_count: sequence, hash } = head.chain_entry(&entry);
        log.push(StoredEntry { sequence, hash, entry, is_held: sequence % 50 == 0, sequencer_signature: None });
    }
    let last = log.last_mut().unwrap();
    last.sequencer_signature = Some(Signature(derive_bytes(last.sequence, 4)));
    Vec::from_iter(log[first_index..].iter().map(|stored| Write::Entry(LINK, Box::new(stored.clone()))))
}

/// Checks that `archive` has `log`, and enough of its signatures to send it in batches from any entry on.
fn check_log(archive: &dyn StorageReader, log: &[StoredEntry]) {
    let entries = archive.read_entries(LINK, 1, usize::MAX);
    assert_eq!(entries.len(), log.len());
    for (stored, expected) in entries.iter().zip(log) {
        let sequencer_signature = stored.sequencer_signature.and(expected.sequencer_signature);
        assert_eq!(*stored, StoredEntry { sequencer_signature, ..expected.clone() });
        stored.get_index_items().for_each(|(key, record)| assert_eq!(archive.find_document(LINK, &key), Some(record)));
    }
    assert_eq!(entries.last(), log.last());
    let has_signature = |batch: &[StoredEntry]| batch.iter().any(|stored| stored.sequencer_signature.is_some());
    assert!(entries.windows(MAX_BATCH_ENTRIES).all(has_signature));
    let middle = log.len() / 2;
    assert_eq!(archive.read_entries(LINK, middle as u64 + 1, 70), entries[middle..log.len().min(middle + 70)]);
}

fn open_database(directory: &Path) -> Connection {
    page_checksums::open_ledger(directory, rusqlite::OpenFlags::default()).unwrap()
}

fn measure_table(directory: &Path, table: &str) -> i64 {
    let sql = "SELECT sum(pgsize) FROM dbstat WHERE name LIKE '%' || ? || '%'";
    open_database(directory).query_row(sql, [table], |row| row.get(0)).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn batches_of_any_size_keep_their_entries_and_enough_signatures(
        batches in prop::collection::vec((prop_oneof![1..4_u64, 120..=128_u64], 0..3_u8, any::<bool>()), 1..24),
    ) {
        let (directory, mut log) = (tempdir().unwrap(), Vec::new());
        let mut store = Store::open(directory.path()).unwrap();
        for (entry_count, kind, is_truncated) in batches {
            let old_count = log.len() as u64;
            let create_operation = |sequence: u64| match kind {
                0 => create_lift_operation(sequence),
                1 => Operation::Document(create_invoice(sequence)),
                _ => Operation::Document(Document { number: hex::encode(derive_bytes::<64>(sequence, 5)), ..create_invoice(0) }),
            };
            let operations = (old_count + 1..=old_count + entry_count).map(create_operation);
            let mut writes = extend_log(&mut log, operations);
            // Only a sequencer's log is truncated, and it has no signatures.
            if is_truncated {
                let operations = (1..40).map(|index| Operation::Document(create_invoice(1_000_000 + index)));
                let mut tail = extend_log(&mut log.clone(), operations);
                tail.pop();
                store.commit(WriteBatch { writes: [writes, tail].concat() }).unwrap();
                writes = vec![Write::Truncate { link: LINK, entry_count: old_count + entry_count }];
            }
            store.commit(WriteBatch { writes }).unwrap();
        }
        check_log(&*store.open_archive().unwrap(), &log);
        drop(store);
        check_log(&Reader::open(directory.path()).unwrap(), &log);
    }

    #[test]
    fn audit_records_and_authors_read_as_an_ordered_map(
        batches in prop::collection::vec(prop::collection::vec((0..2_usize, 0..600_u64, 0..40_usize), 1..90), 1..20),
    ) {
        let (directory, mut expected) = (tempdir().unwrap(), BTreeMap::<String, Record>::new());
        let mut store = Store::open(directory.path()).unwrap();
        for batch in batches {
            let build_write = |(prefix_index, number, word_count): (usize, u64, usize)| {
                let key = format!("{}{number:03}", record_blocks::PREFIXES[prefix_index]);
                let value = (0..word_count * word_count / 40).flat_map(|index| derive_bytes::<32>(number, index as u8));
                let record = Record { key: key.clone(), stamp: Time(7), value: Some(value.collect()) };
                let stamp = expected.get(&key).map_or(record.stamp, |old| old.stamp.shift(1));
                expected.insert(key, Record { stamp, ..record.clone() });
                Write::Record(Box::new(record))
            };
            store.commit(WriteBatch { writes: batch.into_iter().map(build_write).collect() }).unwrap();
        }
        let reader = store.open_reader().unwrap();
        for (prefix, limit) in [("local/audit/", usize::MAX), ("local/authors/", 77), ("local/authors/3", usize::MAX)] {
            let records = expected.values().filter(|record| record.key.starts_with(prefix)).take(limit);
            assert_eq!(reader.read_records(prefix, &get_prefix_end(prefix), limit), Vec::from_iter(records.cloned()));
        }
    }
}

#[test]
fn lift_hop_takes_under_120_bytes_at_a_follower() {
    let (directory, mut log) = (tempdir().unwrap(), Vec::new());
    let mut store = Store::open(directory.path()).unwrap();
    for sequence in 1..=2_000 {
        let writes = extend_log(&mut log, [create_lift_operation(sequence)].into_iter());
        store.commit(WriteBatch { writes }).unwrap();
    }
    drop(store);
    check_log(&Reader::open(directory.path()).unwrap(), &log);
    let byte_count = measure_table(directory.path(), "entry_blocks");
    assert!(byte_count < 120 * 1_000, "{byte_count}");
}

#[test]
fn each_changed_byte_of_a_block_is_detected() {
    let (directory, mut log) = (tempdir().unwrap(), Vec::new());
    let writes = extend_log(&mut log, (1..=4).map(create_lift_operation));
    Store::open(directory.path()).unwrap().commit(WriteBatch { writes }).unwrap();
    let (connection, reader) = (open_database(directory.path()), Reader::open(directory.path()).unwrap());
    let block: Vec<u8> = connection.query_row("SELECT block FROM entry_blocks", [], |row| row.get(0)).unwrap();
    connection.execute_batch("PRAGMA synchronous = OFF").unwrap();
    let flip_bit = |index: usize| [&block[..index], &[block[index] ^ 4], &block[index + 1..]].concat();
    for (key, damaged) in (0..block.len()).map(|index| (1, flip_bit(index))).chain([(2, block.clone()), (1, vec![])]) {
        connection.execute("UPDATE entry_blocks SET key = ?, block = ?", (key, damaged)).unwrap();
        assert!(matches!(reader.read_entry_ranges([(LINK, 1..=4)]), Err(StoreError::Corrupt(_))));
    }
}

/// Writes a ledger of format 7 with `log`.
fn write_format_7(directory: &Path, log: &[StoredEntry]) {
    create_format_8(directory);
    let connection = open_database(directory);
    let sql = "BEGIN; DROP TABLE entry_blocks; DROP TABLE record_blocks; PRAGMA user_version = 7;
               CREATE TABLE entries (key INTEGER PRIMARY KEY, record BLOB NOT NULL)";
    connection.execute_batch(sql).unwrap();
    for stored in log {
        connection
            .execute("INSERT INTO entries VALUES (?, ?)", (stored.sequence as i64, wire::encode(stored)))
            .unwrap();
    }
    connection.execute_batch("COMMIT").unwrap();
}

#[test]
fn conversion_is_atomic_keeps_a_broken_chain_visible_and_shrinks_the_file() {
    let (directory, mut log) = (tempdir().unwrap(), Vec::new());
    (1..=8_000).for_each(|sequence| drop(extend_log(&mut log, [create_lift_operation(sequence)].into_iter())));
    log[700].entry.booked_at = Time(5);
    write_format_7(directory.path(), &log);
    let connection = open_database(directory.path());
    connection.execute("INSERT INTO entries VALUES (8001, x'00')", []).unwrap();
    assert!(matches!(Store::open(directory.path()), Err(StoreError::Corrupt(_))));
    assert!(matches!(Reader::open(directory.path()), Err(StoreError::OlderFormat(7))));
    connection.execute("DELETE FROM entries WHERE key = 8001", []).unwrap();
    drop(connection);

    check_log(&*Store::open(directory.path()).unwrap().open_archive().unwrap(), &log);
    assert!(fs::metadata(directory.path().join(LEDGER_FILE_NAME)).unwrap().len() < 600_000);
}
