//! What survives a power loss.
//!
//! This test binary defines `fsync` and `fdatasync`, so SQLite and the standard library call them in place of the C
//! library's. They record what each sync makes durable: a file's content, or a directory's names. It also
//! defines `pwrite64`, which shows the pages that a sync must write again after a failed one.

#![expect(unsafe_code, reason = "replacing a function of the C library needs `no_mangle`")]

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsString, c_int};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;

use sinbrook_platform::files::write_private_file;
use tempfile::TempDir;

use super::*;
use crate::backup::{Encryption, PendingBackup};
use crate::phrase::RecoveryPhrase;
use crate::restore::restore_backup;

#[derive(Default)]
struct Disk {
    contents_by_inode: HashMap<u64, Vec<u8>>,
    /// The names and inodes in each directory, by its inode.
    directories: HashMap<u64, Vec<(OsString, u64)>>,
    /// An open file's inode is not reused.
    open_files: HashMap<u64, fs::File>,
    /// The inodes and indexes of the pages that a failed sync has marked as clean without writing them.
    unwritten_pages: BTreeSet<(u64, usize)>,
}

const PAGE_BYTES: usize = 4096;

thread_local! {
    /// What this thread has synced while recording.
    static DISK: RefCell<Option<Disk>> = const { RefCell::new(None) };
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: BorrowedFd<'_>) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: BorrowedFd<'_>) -> c_int {
    let path = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
    DISK.with_borrow_mut(|disk| disk.as_mut().map(|disk| disk.record_sync(path.as_ref())));
    rustix::fs::fdatasync(descriptor).map_or(-1, |()| 0)
}

#[unsafe(no_mangle)]
extern "C" fn pwrite64(descriptor: BorrowedFd<'_>, bytes: *const u8, byte_count: usize, offset: u64) -> isize {
    let (inode, start) = (rustix::fs::fstat(descriptor).map_or(0, |status| status.st_ino), offset as usize);
    let pages = (inode, start / PAGE_BYTES)..(inode, (start + byte_count).div_ceil(PAGE_BYTES));
    DISK.with_borrow_mut(|disk| disk.as_mut().map(|disk| disk.unwritten_pages.retain(|page| !pages.contains(page))));
    // SAFETY: the caller of `pwrite64` passes a buffer of `byte_count` bytes.
    let bytes = unsafe { std::slice::from_raw_parts(bytes, byte_count) };
    rustix::io::pwrite(descriptor, bytes, offset).map_or(-1, |count| count as isize)
}

impl Disk {
    fn record_sync(&mut self, path: &Path) {
        let inode = path.metadata().unwrap().ino();
        self.open_files.entry(inode).or_insert_with(|| fs::File::open(path).unwrap());
        if path.is_dir() {
            let files = fs::read_dir(path).unwrap().map(Result::unwrap);
            self.directories
                .insert(inode, files.map(|file| (file.file_name(), file.metadata().unwrap().ino())).collect());
        } else {
            let mut content = fs::read(path).unwrap();
            for (_, index) in self.unwritten_pages.range((inode, 0)..(inode + 1, 0)) {
                content.chunks_mut(PAGE_BYTES).nth(*index).into_iter().for_each(|page| page.fill(0));
            }
            self.contents_by_inode.insert(inode, content);
        }
    }
}

/// Starts to record syncs, and returns an empty directory.
fn start_recording() -> TempDir {
    DISK.set(Some(Disk::default()));
    tempdir().unwrap()
}

/// Runs `write` like a process that has not reached its syncs.
fn run_without_syncs(write: impl FnOnce()) {
    let disk = DISK.take();
    write();
    DISK.set(disk);
}

/// Returns a copy of `directory` with only what was synced.
fn simulate_power_loss(directory: &TempDir) -> TempDir {
    let image = tempdir().unwrap();
    DISK.with_borrow(|disk| {
        let disk = disk.as_ref().unwrap();
        for (name, inode) in disk.directories.get(&directory.path().metadata().unwrap().ino()).into_iter().flatten() {
            fs::write(image.path().join(name), disk.contents_by_inode.get(inode).map_or(&[][..], Vec::as_slice))
                .unwrap();
        }
    });
    image
}

/// Commits that go to the database and to the lift log.
const COMMITS: [fn(&mut Store, u64); 2] =
    [|store, sequence| commit_invoices(store, LINK, sequence..=sequence, sequence), commit_settle];

#[test]
fn commits_survive_across_checkpoints() {
    for commit in COMMITS {
        let directory = start_recording();
        let mut store = Store::open(directory.path()).unwrap();
        for sequence in 1..=400 {
            commit(&mut store, sequence);
            if sequence % 57 == 1 {
                check_restart(simulate_power_loss(&directory).path(), sequence);
            }
        }
    }
}

#[test]
fn commits_survive_if_the_ledger_is_a_symbolic_link() {
    for commit in COMMITS {
        let (directory, target_directory) = (start_recording(), tempdir().unwrap());
        let [link, target] = [&directory, &target_directory].map(|parent| parent.path().join(LEDGER_FILE_NAME));
        std::os::unix::fs::symlink(&target, link).unwrap();
        assert!(matches!(Store::open(directory.path()), Err(StoreError::DanglingLink(_))));
        fs::write(target, "").unwrap();
        let stray_wal_path = directory.path().join("ledger.sqlite-wal");
        fs::write(&stray_wal_path, "").unwrap();
        assert!(matches!(Store::open(directory.path()), Err(StoreError::SeparatedWal { .. })));
        fs::remove_file(stray_wal_path).unwrap();
        let mut store = Store::open(directory.path()).unwrap();
        (1..=3).for_each(|sequence| commit(&mut store, sequence));
        check_restart(simulate_power_loss(&target_directory).path(), 3);
    }
}

#[test]
fn commit_survives_although_a_sync_of_the_previous_process_has_failed() {
    let (directory, crash_image) = (start_recording(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    (1..=3).for_each(|sequence| commit_invoices(&mut store, LINK, sequence..=sequence, sequence));
    copy_files(directory.path(), crash_image.path());
    fs::File::open(crash_image.path().join(LEDGER_FILE_NAME)).unwrap().sync_all().unwrap();
    let wal_inode = crash_image.path().join("ledger.sqlite-wal").metadata().unwrap().ino();
    DISK.with_borrow_mut(|disk| disk.as_mut().unwrap().unwritten_pages.insert((wal_inode, 4)));
    let mut store = Store::open(crash_image.path()).unwrap();
    commit_invoices(&mut store, LINK, 4..=4, 4);
    check_restart(simulate_power_loss(&crash_image).path(), 4);
}

#[test]
fn commit_that_a_reader_or_a_backup_has_shown_survives() {
    let reads: [fn(&Path); 2] = [
        |directory| drop(Reader::open(directory).unwrap().read_trustlines().unwrap()),
        |directory| copy_ledger(directory, &tempdir().unwrap().path().join("copy")).unwrap(),
    ];
    for (commit, read) in COMMITS.into_iter().flat_map(|commit| reads.map(|read| (commit, read))) {
        let directory = start_recording();
        let mut store = Store::open(directory.path()).unwrap();
        run_without_syncs(|| commit(&mut store, 1));
        read(directory.path());
        check_restart(simulate_power_loss(&directory).path(), 1);
    }
}

#[test]
fn commit_of_a_killed_process_survives_once_the_next_one_has_loaded_it() {
    for commit in COMMITS {
        let (directory, crash_image) = (start_recording(), tempdir().unwrap());
        let mut store = Store::open(directory.path()).unwrap();
        commit(&mut store, 1);
        copy_files(directory.path(), crash_image.path());
        fs::File::open(crash_image.path().join(LEDGER_FILE_NAME)).unwrap().sync_all().unwrap();
        let _restarted_store = Store::open(crash_image.path()).unwrap();
        check_restart(simulate_power_loss(&crash_image).path(), 1);
    }
}

#[test]
fn private_files_backups_and_restored_ledgers_survive() {
    let (directory, backup_directory, restored_directory) = (start_recording(), tempdir().unwrap(), tempdir().unwrap());
    commit_settle(&mut Store::open(directory.path()).unwrap(), 1);
    let token = "0".repeat(40);
    let settings = format!(
        "name = 'Mill'\ncurrency = 'EUR'\nclearing = true\napi_address = '127.0.0.1:1'\napi_token = '{token}'\n\
         read_only_api_token = '1{token}'"
    );
    write_private_file(directory.path(), "identity.key", &"1".repeat(64)).unwrap();
    write_private_file(directory.path(), "config.toml", &settings).unwrap();

    let backup = PendingBackup::create(&backup_directory.path().join("backup")).unwrap();
    backup.finish(simulate_power_loss(&directory).path(), Encryption::Always).unwrap();
    restore_backup(
        &simulate_power_loss(&backup_directory).path().join("backup"),
        restored_directory.path(),
        RecoveryPhrase::load(directory.path()).ok(),
    )
    .unwrap();
    check_restart(simulate_power_loss(&restored_directory).path(), 1);
}

#[test]
fn files_of_earlier_releases_are_deleted_only_once_their_records_are_durable() {
    let (directory, id) = (start_recording(), TrustlineId([1; 16]));
    fs::write(directory.path().join("withdrawals.txt"), format!("\n{id} 7\n0101\n{id} 9")).unwrap();
    let _store = Store::open(directory.path()).unwrap();
    assert!(!directory.path().join("withdrawals.txt").exists());
    let image = simulate_power_loss(&directory);
    fs::remove_file(image.path().join("withdrawals.txt")).unwrap();
    let _restarted_store = Store::open(image.path()).unwrap();
    let settings = Reader::open(image.path()).unwrap().read_settings("ended_documents").unwrap();
    assert_eq!(Vec::from_iter(settings.into_iter().map(|(key, _)| key)), [format!("{id}/7"), format!("{id}/9")]);
}

/// The node may append a line between the backup's read of that file and its write.
#[test]
fn backup_leaves_the_copy_of_the_decisions_unchanged() {
    let (directory, output_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path()).unwrap();
    for stamp in [Time(1), Time(2)] {
        let key = "settings/contacts/clearing_switch".into();
        let record = sinbrook_protocol::storage::Record { key, stamp, value: None };
        store.commit(WriteBatch { writes: vec![Write::Record(record.into())] }).unwrap();
    }
    let count_lines = || fs::read_to_string(directory.path().join("decisions.jsonl")).unwrap().lines().count();
    copy_ledger(directory.path(), &output_directory.path().join("copy")).unwrap();
    assert_eq!(count_lines(), 2);
    drop(store);
    drop(Store::open(directory.path()).unwrap());
    assert_eq!(count_lines(), 1);
}
