//! Books whose file is damaged, or of an earlier release.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use serde_json::{Value, json};
use sinbrook_protocol::Signer;

use super::exports::{NAMES, create_network};
use super::fixture::*;
use crate::feed::list_changes;
use crate::lists::list_invoices;
use crate::{Period, Projection, ReportError};

const PAGE_BYTES: usize = 4096;

/// Closes the books of the first firm, and returns their path.
fn close_books(network: &mut Network) -> PathBuf {
    let firm = &mut network.firms[0];
    firm.projection = Projection::new(firm.directory.path(), firm.identity.get_public_key());
    firm.directory.path().join("ledger.sqlite-books")
}

/// Returns a network whose first firm has a feed in an order that a rebuild would change.
fn create_interleaved_feed() -> Network {
    let mut network = Network::new(&NAMES);
    for (index, peer) in [2, 1, 2].into_iter().enumerate() {
        network.issue_document(0, peer, &format!("S{index}-INTACT"), build_invoice(1, 10));
        network.read_books(0);
    }
    network
}

/// Changes the first byte of each occurrence of `text` in the file at `path`.
fn overwrite_text(path: &Path, text: &[u8]) {
    let (bytes, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(text)));
    assert!(!offsets.is_empty());
    offsets.into_iter().for_each(|offset| file.write_all_at(b"X", offset as u64).unwrap());
}

/// Returns the invoices and the feed of the first firm. Like a node, it repeats a query once after damage.
fn read_lists(network: &Network) -> Value {
    let run_query = || {
        let (ledger, snapshot) = network.read_books(0);
        let invoices = list_invoices(&snapshot, &Default::default(), &Default::default(), None, 1_000);
        let result = invoices.and_then(|page| Ok(json!([page, list_changes(&snapshot, &ledger, None, 1_000)?])));
        result.inspect_err(|error| network.firms[0].projection.discard_if_damaged(snapshot, error))
    };
    run_query().or_else(|_| run_query()).unwrap()
}

#[test]
fn damage_of_any_page_changes_no_answer() {
    let mut network = create_network(NAMES, "S1");
    let expected = read_lists(&network);
    let path = close_books(&mut network);
    let intact_bytes = fs::read(&path).unwrap();
    let corruptions: [fn(&mut Vec<u8>, usize); 4] = [
        |bytes, end| bytes[end - 12] ^= 0x20,
        |bytes, end| bytes[end - 512..end].fill(0),
        |bytes, end| bytes.copy_within(PAGE_BYTES..2 * PAGE_BYTES, end - PAGE_BYTES),
        |bytes, end| bytes.truncate(end - 100),
    ];
    for page_end in (PAGE_BYTES..=intact_bytes.len()).step_by(PAGE_BYTES) {
        for (index, corrupt_bytes) in corruptions.iter().enumerate() {
            let mut bytes = intact_bytes.clone();
            corrupt_bytes(&mut bytes, page_end);
            fs::write(close_books(&mut network), bytes).unwrap();
            assert_eq!(read_lists(&network), expected, "corruption {index} before offset {page_end}");
        }
    }
}

#[test]
fn books_that_lose_a_file_while_they_are_open_are_rebuilt() {
    for suffixes in [&[""][..], &["-wal"], &["-shm"], &["", "-wal", "-shm"]] {
        let mut network = create_network(NAMES, "S1");
        read_lists(&network);
        let directory = network.firms[0].directory.path();
        suffixes
            .iter()
            .for_each(|suffix| fs::remove_file(directory.join(format!("ledger.sqlite-books{suffix}"))).unwrap());
        network.issue_document(0, 1, "LATER", build_invoice(5, 10));
        assert!(read_lists(&network)[0].to_string().contains("LATER"), "{suffixes:?}");
    }
}

#[test]
fn books_that_another_program_has_changed_are_rebuilt() {
    let mut network = create_network(NAMES, "S1");
    let expected = network.write_journal(Period::default());
    let sql = "UPDATE items SET amount = amount + 1; UPDATE heads SET entry_count = entry_count - 1";
    Connection::open(close_books(&mut network)).unwrap().execute_batch(sql).unwrap();
    assert_eq!(network.write_journal(Period::default()), expected);
}

#[test]
fn feed_cursor_survives_a_restart_and_an_upgrade_from_books_without_checksums() {
    let mut network = create_interleaved_feed();
    let expected = read_lists(&network);
    let path = close_books(&mut network);
    assert_eq!(read_lists(&network), expected);

    let old_path = close_books(&mut network).with_extension("old");
    let old_books = Connection::open(&old_path).unwrap();
    old_books.execute("ATTACH ? AS books", [path.to_str().unwrap()]).unwrap();
    let sql = "CREATE TABLE heads AS SELECT * FROM books.heads; CREATE TABLE changes AS SELECT * FROM books.changes;
               CREATE TABLE items (id); DETACH books; PRAGMA user_version = 7; PRAGMA journal_mode = WAL";
    old_books.execute_batch(sql).unwrap();
    drop(old_books);
    fs::rename(old_path, &path).unwrap();
    // One upgrade fails while it creates the new books, and the next one finds half of such a file.
    let (firm, staging_path) = (&network.firms[0], path.with_extension("sqlite-books-new"));
    fs::create_dir(&staging_path).unwrap();
    assert!(firm.projection.catch_up(&network.build_ledger(0), &Default::default()).is_err());
    fs::remove_dir(&staging_path).unwrap();
    fs::write(&staging_path, "SQLite format 3").unwrap();
    assert_eq!(read_lists(&network), expected);
}

#[test]
fn second_reader_of_damaged_books_keeps_the_rebuilt_books() {
    let network = create_network(NAMES, "S1");
    let (projection, [first, second]) = (&network.firms[0].projection, [0; 2].map(|firm| network.read_books(firm).1));
    projection.discard_if_damaged(first, &ReportError::Diverged);
    assert!(!projection.has_file());
    // A reader of the feed may have finished its query before the damage was found.
    projection.sync_commits().unwrap();
    network.read_books(0);
    projection.discard_if_damaged(second, &ReportError::Diverged);
    assert!(projection.has_file());
}

#[test]
fn damage_of_the_wal_during_a_run_changes_no_answer() {
    let network = create_network(NAMES, "S1-INTACT");
    let expected = read_lists(&network);
    overwrite_text(&network.firms[0].directory.path().join("ledger.sqlite-books-wal"), b"INTACT");
    assert_eq!(read_lists(&network), expected);
}

#[test]
fn damage_of_any_frame_of_the_wal_changes_no_answer() {
    const FRAME_BYTES: u64 = 24 + PAGE_BYTES as u64;
    let mut network = create_network(NAMES, "S1");
    let expected = read_lists(&network);
    let corruptions: [fn(&fs::File, u64); 2] =
        [|file, end| file.write_all_at(&[0; 512], end - 512).unwrap(), |file, end| file.set_len(end - 100).unwrap()];
    for frame_count in 1.. {
        for corrupt_file in corruptions {
            let path = close_books(&mut network);
            fs::remove_file(&path).unwrap();
            network.read_books(0);
            let file = fs::File::options().write(true).open(path.with_extension("sqlite-books-wal")).unwrap();
            let frame_end = 32 + frame_count * FRAME_BYTES;
            if frame_end > file.metadata().unwrap().len() {
                return assert!(frame_count > 10);
            }
            corrupt_file(&file, frame_end);
            assert_eq!(read_lists(&network), expected, "frame {frame_count}");
        }
    }
}

/// SQLite skips the recovery of a WAL whose index another connection holds.
#[test]
fn reader_that_stays_open_across_a_restart_neither_causes_a_rebuild_nor_hides_damage() {
    let mut network = create_interleaved_feed();
    let (expected, path) = (read_lists(&network), network.firms[0].directory.path().join("ledger.sqlite-books"));
    let reader = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.query_row("SELECT count(*) FROM items", [], |_| Ok(())).unwrap();
    close_books(&mut network);
    assert_eq!(read_lists(&network), expected);

    close_books(&mut network);
    overwrite_text(&path.with_extension("sqlite-books-wal"), b"INTACT");
    assert_eq!(read_lists(&network)[0], expected[0]);
}

#[test]
fn intact_wal_of_a_killed_node_is_not_damage() {
    let mut network = create_interleaved_feed();
    let expected = read_lists(&network);
    let paths =
        ["", "-wal"].map(|suffix| network.firms[0].directory.path().join(format!("ledger.sqlite-books{suffix}")));
    let files = paths.map(|path| (fs::read(&path).unwrap(), path));
    close_books(&mut network);
    files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_eq!(read_lists(&network), expected);
}
