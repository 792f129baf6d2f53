use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use sinbrook_protocol::identity::{Authenticator, LiftId};
use sinbrook_protocol::ledger::{
    Document, DocumentBody, Entry, EntryRules, Operation, Origin, Outcome, Rejection, Settle, Side, TrustlineState,
    Verdict,
};
use sinbrook_protocol::storage::{Refusal, StoredEntry, TrustlineRecord, Write, WriteBatch};
use sinbrook_protocol::{Amount, Digest, LinkId, PublicKey, Time, TrustlineId};
use tempfile::tempdir;

use super::*;

mod blocks;
mod damage;
mod durability;

const LINK: LinkId = LinkId(0);

fn create_invoice(sequence: u64) -> Document {
    let body = DocumentBody::Invoice { amount: Amount(100), issue_date: None, due_date: None };
    Document { number: format!("INV-{sequence}"), body }
}

fn create_record(link: LinkId, entry_count: u64) -> Write {
    let mut state = TrustlineState::new(TrustlineId([1; 16]));
    state.head.entry_count = entry_count;
    Write::Trustline(link, Box::new(TrustlineRecord::new(PublicKey([2; 32]), state)))
}

fn commit_invoices(store: &mut Store, link: LinkId, sequences: RangeInclusive<u64>, confirmed_count: u64) {
    let entries = sequences.map(|sequence| create_entry(link, sequence, Operation::Document(create_invoice(sequence))));
    store.commit(WriteBatch { writes: entries.chain([create_record(link, confirmed_count)]).collect() }).unwrap();
}

/// Commits one entry that goes to the lift log, and confirms it.
fn commit_settle(store: &mut Store, sequence: u64) {
    let (lift_id, consent) = (LiftId([4; 32]), Authenticator([5; 16]));
    let settle = Settle { lift_id, outcome: Outcome::Aborted, follower_verdict: Verdict::Abort, consent };
    let writes = vec![create_entry(LINK, sequence, Operation::Settle(settle)), create_record(LINK, sequence)];
    store.commit(WriteBatch { writes }).unwrap();
}

fn create_entry(link: LinkId, sequence: u64, operation: Operation) -> Write {
    let entry = Entry { booked_at: Time(1), origin: Origin::Sequencer, rules: EntryRules::VERSION_4, operation };
    let stored = StoredEntry { sequence, hash: Digest([3; 32]), entry, is_held: false, sequencer_signature: None };
    Write::Entry(link, Box::new(stored))
}

/// Checks that a node that starts in `directory` has exactly the confirmed entries up to `entry_count`.
#[track_caller]
fn check_restart(directory: &Path, entry_count: u64) {
    let store = Store::open(directory).unwrap();
    assert_eq!(store.load_stored_state().unwrap().trustlines[0].state.head.entry_count, entry_count);
    assert_eq!(
        get_sequences(store.open_archive().unwrap().read_entries(LINK, 1, 10_000)),
        Vec::from_iter(1..=entry_count)
    );
}

fn get_sequences(entries: Vec<StoredEntry>) -> Vec<u64> {
    entries.iter().map(|stored| stored.sequence).collect()
}

fn copy_files(source_directory: &Path, target_directory: &Path) {
    for file in fs::read_dir(source_directory).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), target_directory.join(file.file_name())).unwrap();
    }
}

#[test]
fn reader_hides_the_unacknowledged_tail_that_the_archive_returns() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let (reader, archive) = (Reader::open(directory.path()).unwrap(), store.open_archive().unwrap());
    commit_invoices(&mut store, LINK, 1..=5, 3);
    commit_invoices(&mut store, LinkId(1), 1..=2, 2);

    assert_eq!(get_sequences(reader.read_confirmed_entries(LINK, 2, 10).unwrap()), [2, 3]);
    assert_eq!(get_sequences(archive.read_entries(LINK, 2, 10)), [2, 3, 4, 5]);
    assert_eq!(get_sequences(archive.read_entries(LINK, 2, 1)), [2]);
    let key = create_invoice(4).get_key(Side::Sequencer);
    assert_eq!(archive.find_document(LINK, &key).unwrap().document, create_invoice(4));
    assert_eq!(archive.find_document(LINK, &create_invoice(4).get_key(Side::Follower)), None);
}

#[test]
fn truncate_frees_sequences_and_numbers_of_one_trustline() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let archive = store.open_archive().unwrap();
    commit_invoices(&mut store, LINK, 1..=4, 2);
    commit_invoices(&mut store, LinkId(1), 1..=4, 4);
    store.commit(WriteBatch { writes: vec![Write::Truncate { link: LINK, entry_count: 2 }] }).unwrap();

    assert_eq!(get_sequences(archive.read_entries(LINK, 1, 10)), [1, 2]);
    assert_eq!(archive.read_entries(LinkId(1), 1, 10).len(), 4);
    commit_invoices(&mut store, LINK, 3..=3, 3);
    assert_eq!(archive.find_document(LINK, &create_invoice(3).get_key(Side::Sequencer)).unwrap().sequence, 3);
}

#[test]
fn failed_sync_does_not_apply_the_lift_log_over_a_later_commit() {
    let (directory, broken_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    store.commit(WriteBatch { writes: vec![create_record(LINK, 0)] }).unwrap();
    // `fdatasync` fails on a character device.
    std::os::unix::fs::symlink("/dev/null", broken_directory.path().join("ledger.sqlite-wal")).unwrap();
    store.wal = wal::Wal::open(broken_directory.path()).unwrap().unwrap();
    let writes = vec![create_entry(LINK, 1, Operation::Document(create_invoice(1))), create_record(LINK, 1)];
    assert!(matches!(store.commit(WriteBatch { writes }), Err(StoreError::Io(_))));
    drop(store);
    check_restart(directory.path(), 1);
}

#[test]
fn outbox_and_refusals_survive_a_restart() {
    let directory = tempdir().unwrap();
    let queue =
        |position| Write::Outbox { link: LINK, position, record: Some(Box::new(create_invoice(position).into())) };
    let refuse = |number| {
        let document = create_invoice(number);
        Write::Refusal(Box::new(Refusal { link: LINK, document, rejection: Rejection::NotOpen, refused_at: Time(1) }))
    };
    let dequeue = Write::Outbox { link: LINK, position: 7, record: None };
    let writes = vec![create_record(LINK, 0), queue(9), queue(7), queue(8), dequeue, refuse(1), refuse(2), refuse(3)];
    Store::open(directory.path()).unwrap().commit(WriteBatch { writes }).unwrap();

    let snapshot = Store::open(directory.path()).unwrap().load_stored_state().unwrap();
    assert_eq!(snapshot.outbox, [(LINK, 8, create_invoice(8).into()), (LINK, 9, create_invoice(9).into())]);
    let reader = Reader::open(directory.path()).unwrap();
    let (newest_id, newest) = reader.read_refusals(None, 1).unwrap().remove(0);
    assert_eq!(newest.document.number, "INV-3");
    assert_eq!(reader.read_refusals(Some(newest_id), 10).unwrap().len(), 2);
}

#[test]
fn files_of_a_running_store_hold_every_commit_while_the_wal_is_reused() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    for sequence in 1..=1_000 {
        commit_invoices(&mut store, LINK, sequence..=sequence, sequence);
        if sequence % 125 == 1 {
            let copy = tempdir().unwrap();
            copy_files(directory.path(), copy.path());
            check_restart(copy.path(), sequence);
        }
    }
    assert!(fs::metadata(directory.path().join("ledger.sqlite-wal")).unwrap().len() < 2 << 20);
}

#[test]
fn checkpoints_precede_commits_without_a_document() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let read_main_file = || fs::read(directory.path().join(LEDGER_FILE_NAME)).unwrap();
    let first_bytes = read_main_file();
    for sequence in (1..1000).step_by(2) {
        let bytes = read_main_file();
        commit_invoices(&mut store, LINK, sequence..=sequence, sequence);
        assert!(read_main_file() == bytes, "invoice {sequence} has waited for a checkpoint");
        commit_settle(&mut store, sequence + 1);
    }
    assert!(read_main_file() != first_bytes);
}

#[test]
fn older_files_of_a_stopped_store_replace_newer_ones() {
    let (directory, copy) = (tempdir().unwrap(), tempdir().unwrap());
    commit_invoices(&mut Store::open(directory.path()).unwrap(), LINK, 1..=2, 2);
    copy_files(directory.path(), copy.path());
    commit_invoices(&mut Store::open(directory.path()).unwrap(), LINK, 3..=500, 500);
    copy_files(copy.path(), directory.path());

    let archive = Store::open(directory.path()).unwrap().open_archive().unwrap();
    assert_eq!(get_sequences(archive.read_entries(LINK, 1, 1_000)), [1, 2]);
}

#[test]
fn reader_and_copies_have_every_commit_while_the_lift_log_is_reused() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let reader = Reader::open(directory.path()).unwrap();
    for sequence in 1..=900 {
        match sequence {
            20 | 21 | 700 => commit_invoices(&mut store, LINK, sequence..=sequence, sequence),
            _ => commit_settle(&mut store, sequence),
        }
        let first_sequence = sequence.saturating_sub(3).max(1);
        assert_eq!(
            get_sequences(reader.read_confirmed_entries(LINK, first_sequence, 9).unwrap()),
            Vec::from_iter(first_sequence..=sequence)
        );
        assert_eq!(get_sequences(reader.read_confirmed_entries(LINK, first_sequence, 1).unwrap()), [first_sequence]);
        if sequence % 100 == 10 {
            let (crash_image, backup) = (tempdir().unwrap(), tempdir().unwrap());
            copy_files(directory.path(), crash_image.path());
            copy_ledger(directory.path(), &backup.path().join(LEDGER_FILE_NAME)).unwrap();
            check_restart(crash_image.path(), sequence);
            check_restart(backup.path(), sequence);
        }
    }
}

#[test]
fn held_segments_in_the_lift_log_are_read_in_order_and_survive_a_crash() {
    use sinbrook_protocol::recovery::SEGMENT_PREFIX;
    use sinbrook_protocol::storage::{Record, get_prefix_end};

    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let (archive, end) = (store.open_archive().unwrap(), get_prefix_end(SEGMENT_PREFIX));
    let format_key = |index: u8| format!("{SEGMENT_PREFIX}{index}");
    let create_segment =
        |index, byte| Write::Record(Record { key: format_key(index), stamp: Time(0), value: Some(vec![byte]) }.into());
    let list_bytes =
        |records: Vec<Record>| Vec::from_iter(records.into_iter().flat_map(|record| record.value.unwrap()));
    let delete_first = Write::DeleteRecords(format_key(0)..format_key(1));
    store.commit(WriteBatch { writes: vec![create_segment(0, 0), create_segment(2, 0)] }).unwrap();
    store.commit(WriteBatch { writes: vec![delete_first, create_segment(4, 4)] }).unwrap();
    store
        .commit(WriteBatch { writes: vec![create_segment(1, 1), create_segment(2, 2), create_segment(5, 5)] })
        .unwrap();
    let connection = rusqlite::Connection::open(directory.path().join(LEDGER_FILE_NAME)).unwrap();
    assert_eq!(
        connection.query_row("SELECT count(*) FROM records WHERE key LIKE 'held/%'", [], |row| row.get(0)),
        Ok(2)
    );
    assert_eq!(list_bytes(archive.read_records(SEGMENT_PREFIX, &end, 9)), [1, 2, 4, 5]);
    assert_eq!(list_bytes(archive.read_records(&format_key(2), &end, 2)), [2, 4]);
    let crash_image = tempdir().unwrap();
    copy_files(directory.path(), crash_image.path());
    let archive = Store::open(crash_image.path()).unwrap().open_archive().unwrap();
    assert_eq!(list_bytes(archive.read_records(SEGMENT_PREFIX, &end, 9)), [1, 2, 4, 5]);
}

#[test]
fn concurrent_reader_never_misses_a_finished_commit() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let (reader, finished_count) = (Reader::open(directory.path()).unwrap(), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for sequence in 1..=1_500 {
                match sequence % 3 {
                    0 => commit_invoices(&mut store, LINK, sequence..=sequence, sequence),
                    _ => commit_settle(&mut store, sequence),
                }
                finished_count.store(sequence, Ordering::SeqCst);
            }
        });
        while !writer.is_finished() {
            let expected_count = finished_count.load(Ordering::SeqCst);
            let first_sequence = expected_count.saturating_sub(5).max(1);
            let sequences = get_sequences(reader.read_confirmed_entries(LINK, first_sequence, 10_000).unwrap());
            let last_sequence = sequences.last().copied().unwrap_or(0).max(expected_count);
            assert_eq!(sequences, Vec::from_iter(first_sequence..=last_sequence));
        }
    });
}

#[test]
fn torn_append_and_foreign_lift_log_are_ignored() {
    let (directory, crash_image) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    (1..=3).for_each(|sequence| commit_settle(&mut store, sequence));
    copy_files(directory.path(), crash_image.path());
    let log_path = crash_image.path().join("ledger.sqlite-log");
    let intact_log = fs::read(&log_path).unwrap();
    let mut torn_log = intact_log.clone();
    let last_index = torn_log.iter().rposition(|byte| *byte != 0).unwrap();
    torn_log[last_index] = 0;
    fs::write(&log_path, torn_log).unwrap();
    check_restart(crash_image.path(), 2);

    fs::write(&log_path, intact_log).unwrap();
    check_restart(crash_image.path(), 2);
}

#[test]
fn lift_log_is_ignored_by_a_database_that_lost_transactions() {
    let (directory, old_image) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    commit_invoices(&mut store, LINK, 1..=2, 2);
    copy_files(directory.path(), old_image.path());
    commit_invoices(&mut store, LINK, 3..=4, 4);
    commit_settle(&mut store, 5);
    fs::copy(directory.path().join("ledger.sqlite-log"), old_image.path().join("ledger.sqlite-log")).unwrap();
    check_restart(old_image.path(), 2);
}

#[test]
fn bit_flip_in_the_wal_leaves_a_prefix_of_the_commits() {
    let (directory, crash_image) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    (1..=30).for_each(|sequence| commit_invoices(&mut store, LINK, sequence..=sequence, sequence));
    commit_settle(&mut store, 31);
    copy_files(directory.path(), crash_image.path());
    drop(store);
    for (source, expected_counts) in [(crash_image, 1..=30), (directory, 31..=31)] {
        for byte_index in (30_000..130_000).step_by(9_000) {
            let copy = tempdir().unwrap();
            copy_files(source.path(), copy.path());
            let wal_path = copy.path().join("ledger.sqlite-wal");
            let mut wal = fs::read(&wal_path).unwrap();
            wal[byte_index] ^= 1;
            fs::write(&wal_path, wal).unwrap();
            let entry_count = Reader::open(copy.path()).unwrap().read_trustlines().unwrap()[0].state.head.entry_count;
            assert!(expected_counts.contains(&entry_count), "{entry_count} entries after byte {byte_index}");
            check_restart(copy.path(), entry_count);
        }
    }
}

#[test]
fn only_the_owner_can_read_the_files() {
    let directory = tempdir().unwrap();
    let _store = Store::open(directory.path()).unwrap();
    let files = fs::read_dir(directory.path()).unwrap();
    let modes: Vec<_> = files.map(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o777).collect();
    assert_eq!(modes, [0o600; 5]);
}

#[test]
fn deleting_the_database_alone_gives_an_empty_ledger() {
    let (directory, crash_image) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    commit_invoices(&mut store, LINK, 1..=2, 2);
    commit_settle(&mut store, 3);
    copy_files(directory.path(), crash_image.path());
    fs::remove_file(crash_image.path().join(LEDGER_FILE_NAME)).unwrap();
    assert_eq!(Store::open(crash_image.path()).unwrap().load_stored_state().unwrap().trustlines, []);
}

#[test]
fn second_writer_is_refused() {
    let directory = tempdir().unwrap();
    let _store = Store::open(directory.path()).unwrap();
    assert!(matches!(Store::open(directory.path()), Err(StoreError::InUse(_))));
}

/// Creates a ledger whose pages have no checksums.
fn create_format_8(directory: &std::path::Path) {
    let connection = rusqlite::Connection::open(directory.join(LEDGER_FILE_NAME)).unwrap();
    connection.execute_batch("PRAGMA page_size = 1024; PRAGMA journal_mode = WAL").unwrap();
    schema::create_tables(&connection, false).unwrap();
}

#[test]
fn newer_format_and_foreign_database_are_refused() {
    let directory = tempdir().unwrap();
    drop(Store::open(directory.path()).unwrap());
    let connection = page_checksums::open_ledger(directory.path(), rusqlite::OpenFlags::default()).unwrap();
    connection.pragma_update(None, "user_version", FORMAT_VERSION + 1).unwrap();
    assert!(matches!(Store::open(directory.path()), Err(StoreError::NewerFormat(_))));
    assert!(matches!(Reader::open(directory.path()), Err(StoreError::NewerFormat(_))));
    connection.pragma_update(None, "application_id", 0).unwrap();
    assert!(matches!(Store::open(directory.path()), Err(StoreError::NotLedger(_))));
}

#[test]
fn reader_keeps_the_lift_log_open() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let archive = store.open_archive().unwrap();
    fs::rename(directory.path().join("ledger.sqlite-log"), directory.path().join("moved")).unwrap();
    commit_settle(&mut store, 1);
    assert_eq!(get_sequences(archive.read_entries(LINK, 1, 10)), [1]);
}
