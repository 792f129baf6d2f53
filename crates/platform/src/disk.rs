//! Durable names, locks and free space.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io;
#[cfg(unix)]
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

#[cfg(windows)]
use crate::windows;

/// Identifies a file or a directory for as long as it exists or is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    /// The file system.
    pub device: u64,
    /// The file within it.
    pub inode: u64,
}

/// Opens the existing file at `path`, to sync what another descriptor has written.
pub fn open_for_sync(path: &Path) -> io::Result<File> {
    // Windows syncs only a handle with write access.
    File::options().read(true).write(cfg!(windows)).open(path)
}

thread_local! {
    static LAST_SYNC_DURATION: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Makes the content of `file` durable, and records the time for [`take_sync_duration`].
pub fn sync_data(file: &File) -> io::Result<()> {
    let start = Instant::now();
    file.sync_data().inspect(|()| LAST_SYNC_DURATION.set(Some(start.elapsed())))
}

/// Returns how long the last [`sync_data`] of this thread took, if it has had one since the previous call.
pub fn take_sync_duration() -> Option<Duration> {
    LAST_SYNC_DURATION.take()
}

/// Makes the names in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    cfg_select! {
        unix => { File::open(path)?.sync_all() }
        windows => { windows::sync_directory(path) }
    }
}

/// Renames `source` to `target` atomically and durably. After an error `target` may have either content.
pub fn replace_file(source: &Path, target: &Path) -> io::Result<()> {
    let directory = target.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    cfg_select! {
        unix => {
            // A process without a free descriptor must fail before the rename.
            let directory = File::open(directory)?;
            fs::rename(source, target)?;
            directory.sync_all()
        }
        windows => {
            windows::retry_while_in_use(|| fs::rename(source, target))?;
            sync_directory(directory)
        }
    }
}

/// Takes the exclusive lock on the directory at `path`, which lasts until the returned file and its clones are closed.
pub fn lock_directory(path: &Path) -> Result<File, TryLockError> {
    // Windows cannot lock a directory.
    let file = if cfg!(windows) {
        File::options().append(true).read(true).create(true).open(path.join("lock"))
    } else {
        File::open(path)
    };
    let file = file.map_err(TryLockError::Error)?;
    file.try_lock().map(|()| file)
}

/// Writes `bytes` at `offset`. The position of `file` is unspecified afterwards.
pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    cfg_select! {
        unix => { file.write_all_at(bytes, offset) }
        windows => {
            io::Seek::seek(&mut &*file, io::SeekFrom::Start(offset))?;
            io::Write::write_all(&mut &*file, bytes)
        }
    }
}

/// Returns the id of the file or directory at `path`. It releases no lock of this process.
pub fn read_file_id(path: &Path) -> io::Result<FileId> {
    cfg_select! {
        unix => { fs::metadata(path).map(|metadata| FileId { device: metadata.dev(), inode: metadata.ino() }) }
        windows => { windows::read_file_id(path).map(|[device, inode]| FileId { device, inode }) }
    }
}

/// Returns the bytes that this process can still write to the disk of `directory`, unless that reports no size.
pub fn read_free_bytes(directory: &Path) -> io::Result<Option<u64>> {
    cfg_select! {
        unix => {
            let disk = rustix::fs::statvfs(directory)?;
            Ok((disk.f_blocks > 0).then(|| disk.f_bavail.saturating_mul(disk.f_frsize)))
        }
        windows => { windows::read_free_bytes(directory).map(Some) }
    }
}

/// Returns whether this process may create files in `directory`.
pub fn is_writable(directory: &Path) -> bool {
    cfg_select! {
        unix => { rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok() }
        windows => { tempfile::tempfile_in(directory).is_ok() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_lock_lasts_until_its_last_clone_is_closed() {
        let directory = tempfile::tempdir().unwrap();
        let clone = lock_directory(directory.path()).unwrap().try_clone().unwrap();
        assert!(matches!(lock_directory(directory.path()), Err(TryLockError::WouldBlock)));
        drop(clone);
        lock_directory(directory.path()).unwrap();
    }

    #[test]
    fn replaced_file_has_the_content_and_the_id_of_its_source() {
        let directory = tempfile::Builder::new().prefix("Bäckerei").tempdir().unwrap();
        let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
        [&source, &target].iter().for_each(|path| fs::write(path, "old content").unwrap());
        write_all_at(&File::options().write(true).open(&source).unwrap(), b"CON", 4).unwrap();
        open_for_sync(&source).unwrap().sync_data().unwrap();
        let [source_id, target_id] = [&source, &target].map(|path| read_file_id(path).unwrap());
        replace_file(&source, &target).unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "old CONtent");
        assert!(read_file_id(&target).unwrap() == source_id && source_id != target_id);
        assert_eq!(read_file_id(directory.path()).unwrap().device, source_id.device);
        assert!(is_writable(directory.path()) && read_free_bytes(directory.path()).unwrap() > Some(0));
    }
}
