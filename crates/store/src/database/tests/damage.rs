//! A damaged row causes an error, and never another value.

use rusqlite::Connection;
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
    let connection = Connection::open(directory.path().join(LEDGER_FILE_NAME)).unwrap();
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

#[test]
#[should_panic(expected = "bug 7552")]
fn each_changed_byte_of_a_setting_is_detected() {
    let record = Record { key: "settings/example".into(), stamp: Time(1), value: Some(b"1234".into()) };
    let read_settings = |reader: &Reader| reader.read_prefix("settings/");
    let writes = vec![Write::Record(Box::new(record))];
    assert_eq!(count_undetected_changes(writes, ("records", "value"), read_settings), 0, "bug 7552");
}
