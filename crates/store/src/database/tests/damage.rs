//! A damaged row or page causes an error, and never another value.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};
use sinbrook_protocol::storage::Record;

use super::*;

/// Commits `writes`, and returns how many single-bit changes of `column` in the only row of `table` pass `read_ledger`.
fn count_undetected_changes<T>(
    writes: Vec<Write>,
    (table, column): (&str, &str),
    read_ledger: impl Fn(&Reader) -> Result<T, StoreError>,
) -> usize {
    let directory = tempdir().unwrap();
    Store::open(directory.path()).unwrap().commit(WriteBatch { writes }).unwrap();
    // The restart moves the lift log into the database.
    let reader = Store::open(directory.path()).unwrap().open_reader().unwrap();
    assert!(read_ledger(&reader).is_ok());
    let connection = page_checksums::open_ledger(directory.path(), OpenFlags::default()).unwrap();
    connection.execute_batch("PRAGMA synchronous = OFF").unwrap();
    let sql = format!("SELECT {column} FROM {table} ORDER BY 1 DESC");
    let bytes: Vec<u8> = connection.query_row(&sql, [], |row| row.get(0)).unwrap();
    let is_undetected = |&index: &usize| {
        let damaged = [&bytes[..index], &[bytes[index] ^ 4], &bytes[index + 1..]].concat();
        connection.execute(&format!("UPDATE {table} SET {column} = ?"), [damaged]).unwrap();
        read_ledger(&reader).is_ok()
    };
    (0..bytes.len()).filter(is_undetected).count()
}

#[test]
fn each_changed_byte_of_a_trustline_or_a_queued_document_is_detected() {
    let queued = Write::Outbox { link: LINK, position: 1, record: Some(Box::new(create_invoice(1).into())) };
    let writes = vec![create_record(LINK, 0), queued];
    for table in ["trustlines", "outbox"] {
        assert_eq!(
            count_undetected_changes(writes.clone(), (table, "record"), Reader::read_stored_state),
            0,
            "{table}"
        );
    }
    assert_eq!(count_undetected_changes(writes, ("trustlines", "record"), |reader| reader.read_trustline(LINK)), 0);
}

/// Returns settings that fill some pages. The last one has overflow pages.
fn create_settings() -> WriteBatch {
    let create_setting = |index: usize| {
        let value = Some(vec![index as u8; if index == 40 { 3_000 } else { 60 }]);
        Write::Record(Box::new(Record { key: format!("settings/{index}"), stamp: Time(1), value }))
    };
    WriteBatch { writes: (1..=40).map(create_setting).collect() }
}

fn read_settings(directory: &Path) -> Result<Vec<Record>, StoreError> {
    Reader::open(directory)?.read_prefix("settings/")
}

/// Reads every page of every table and index.
fn check_pages(directory: &Path) -> Result<(), StoreError> {
    schema::check_ledger(&page_checksums::open_read_only(directory)?.0, directory)
}

#[test]
fn each_changed_byte_of_a_setting_or_of_any_other_page_is_detected() {
    for is_converted in [false, true] {
        let directory = tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(LEDGER_FILE_NAME));
        is_converted.then(|| create_format_8(directory));
        Store::open(directory).unwrap().commit(create_settings()).unwrap();
        // The WAL has the page of the salt.
        fs::write(get_wal_path(directory), []).unwrap();
        let (expected, bytes) = (read_settings(directory).unwrap(), fs::read(&path).unwrap());
        assert!(expected.len() == 40 && check_pages(directory).is_ok());
        let file = fs::File::options().write(true).open(&path).unwrap();
        for offset in (0..100).chain((100..bytes.len()).step_by(13)) {
            let write_byte = |byte| sinbrook_platform::disk::write_all_at(&file, &[byte], offset as u64).unwrap();
            write_byte(bytes[offset] ^ 4);
            assert!(check_pages(directory).is_err(), "offset {offset}");
            assert!(read_settings(directory).map_or(true, |records| records == expected), "offset {offset}");
            write_byte(bytes[offset]);
        }
    }
}

#[test]
fn changed_byte_in_the_wal_of_a_running_node_is_detected() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    store.commit(create_settings()).unwrap();
    let mut bytes = fs::read(get_wal_path(directory.path())).unwrap();
    let offset = bytes.windows(60).position(|window| window == [7; 60]).unwrap();
    bytes[offset] = 8;
    fs::write(get_wal_path(directory.path()), bytes).unwrap();
    assert!(matches!(read_settings(directory.path()), Err(StoreError::DamagedPage(_))));
}

/// That SQLite moves the WAL of a crashed node into the main file, and deletes it. A later query leaves an empty one.
#[test]
fn query_by_another_sqlite_is_no_damage_and_hides_none() {
    for (is_damaged, has_empty_wal) in [(false, false), (false, true), (true, false), (true, true)] {
        let [directory, copy] = [(); 2].map(|()| tempdir().unwrap());
        drop(Store::open(directory.path()).unwrap());
        let mut store = Store::open(directory.path()).unwrap();
        store.commit(create_settings()).unwrap();
        for name in [LEDGER_FILE_NAME, "ledger.sqlite-wal"] {
            fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
        }
        let path = copy.path().join(LEDGER_FILE_NAME);
        schema::check_ledger(&Connection::open(&path).unwrap(), &path).unwrap();
        assert!(!get_wal_path(copy.path()).exists());
        let mut bytes = fs::read(&path).unwrap();
        // The second page is the empty table of trustlines.
        bytes[1_500] ^= u8::from(is_damaged);
        fs::write(&path, bytes).unwrap();
        has_empty_wal.then(|| fs::write(get_wal_path(copy.path()), []).unwrap());
        assert_eq!(check_pages(copy.path()).is_err(), is_damaged);
        assert_eq!(read_settings(copy.path()).unwrap(), read_settings(directory.path()).unwrap());
    }
}

#[test]
fn reader_of_format_8_outlasts_its_conversion() {
    let directory = tempdir().unwrap();
    create_format_8(directory.path());
    let reader = Reader::open(directory.path()).unwrap();
    let (snapshot, _) = page_checksums::open_read_only(directory.path()).unwrap();
    snapshot.execute_batch("BEGIN; SELECT * FROM lift_log").unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    store.commit(create_settings()).unwrap();
    drop((snapshot, store));
    assert_eq!(reader.read_prefix("settings/").unwrap().len(), 40);
    drop(reader);
    check_pages(directory.path()).unwrap();
    assert_eq!(page_checksums::open_read_only(directory.path()).unwrap().1, FORMAT_VERSION);
}
