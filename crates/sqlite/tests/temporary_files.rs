//! The directory is global to a process, so this test has its own.

use std::fs;

use rusqlite::Connection;
use sinbrook_sqlite::temporary_files::set_temporary_directory;

#[test]
fn large_sort_writes_to_the_given_directory() {
    let directory = tempfile::tempdir().unwrap();
    set_temporary_directory(directory.path()).unwrap();
    let connection = Connection::open_in_memory().unwrap();
    let sql = "WITH RECURSIVE numbers (value) AS (VALUES (1) UNION ALL SELECT value + 1 FROM numbers LIMIT 20000)
               SELECT randomblob(500) FROM numbers ORDER BY 1";
    let mut query = connection.prepare(sql).unwrap();
    let mut rows = query.query([]).unwrap();
    rows.next().unwrap();
    let mut paths = fs::read_dir("/proc/self/fd").unwrap().filter_map(|file| fs::read_link(file.ok()?.path()).ok());
    assert!(paths.any(|path| path.starts_with(directory.path())));
}
