//! The error of the operations on a whole data directory.

use std::io;
use std::path::PathBuf;

use sinbrook_platform::files::FileError;
use sinbrook_protocol::PublicKey;

use crate::config::{CONFIG_FILE_NAME, ConfigError, IDENTITY_FILE_NAME};
use crate::database::StoreError;
use crate::transfer_archive::TransferStoreError;

/// Why a data directory is not created, backed up, restored, recovered or given a new key.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    /// The settings or the local settings cannot be read.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The ledger cannot be read, or is in use.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The transfers cannot be read or written.
    #[error(transparent)]
    Transfers(#[from] TransferStoreError),
    /// The directory has this [marker](crate::duplicate_marker).
    #[error(
        "another node has run with this firm's key, so this copy stays stopped; to continue with it, stop the other \
         one for good and delete {}, or replace the key if that one is not yours",
        .0.display()
    )]
    Duplicate(PathBuf),
    /// An export would claim that the ledger lacks nothing.
    #[error(
        "the node is restored and may lack what its partners hold, so it cannot move yet; run it until `sinbrook \
         recovery` shows a stored record, or write an ordinary backup, which `restore` and `host import` take too"
    )]
    Restored,
    /// The export has this marker beside it.
    #[error(
        "the export was restored before, and lacks the key that the firm got then; run `sinbrook recover` with the new \
         recovery phrase. If no partner has approved that key, delete {} and repeat",
        .0.display()
    )]
    UsedExport(PathBuf),
    /// The backup cannot be written.
    #[error("cannot write the backup: {0}")]
    Write(#[from] rusqlite::Error),
    /// The backup could take the space that the node needs.
    #[error(
        "the backup needs {required_bytes} free bytes on the node's disk, which has {free_bytes}; free some space, or \
         write it to another disk with `sinbrook backup`"
    )]
    NoSpace {
        /// The size of the databases, plain and encrypted, and a reserve.
        required_bytes: u64,
        /// What the disk has.
        free_bytes: u64,
    },
    /// The file to restore is incomplete, damaged or something else.
    #[error("the file is not an intact Sinbrook backup: {0}")]
    Damaged(String),
    /// No given phrase decrypts the file.
    #[error("the backup needs the recovery phrase of the key that the firm had when it was written")]
    NeedsPhrase,
    /// Restoring would replace a ledger, which may be newer.
    #[error("{} exists, and a restore never replaces a ledger; restore into a new directory", .0.display())]
    LedgerExists(PathBuf),
    /// Restoring would replace a key.
    #[error("{} is the key of another firm; restore into a new directory", .0.display())]
    OtherIdentity(PathBuf),
    /// The directory and the backup have different keys of one firm, and neither file has the other's key.
    #[error(
        "{} has the key {}, the backup has {}, and neither is known to replace the other. If the backup's key is the \
         later one, move that file elsewhere and repeat. Otherwise restore into a new directory, and copy \
         {IDENTITY_FILE_NAME} and {CONFIG_FILE_NAME} into it",
        path.display(), keys[0], keys[1]
    )]
    UnorderedKeys {
        /// The directory's key file.
        path: PathBuf,
        /// The current key of the directory, and that of the backup.
        keys: [PublicKey; 2],
    },
    /// The partner at this address has not answered.
    #[error("cannot ask the node at {0}, which must be running and newer than release 0.4.0: {1}")]
    Unreachable(String, io::Error),
    /// The partner at this address has nothing for the phrase.
    #[error(
        "the node at {0} has no recovery record for this phrase, or has blocked its key; check that the phrase is that \
         of the current key, or try another trading partner"
    )]
    NoRecord(String),
    /// The directory has data that a recovery would replace.
    #[error("the directory has {0}; recover into a new directory")]
    Occupied(&'static str),
    /// The firm has replaced its key this many times, which is the maximum.
    #[error("a firm can replace its key at most {0} times")]
    TooManyKeys(usize),
    /// Another first key would change the id of every trustline.
    #[error(
        "--lost-key is not the first key of the firm in this directory; check its digits. The first key of another \
         firm needs a data directory in which no node has run; create one with `sinbrook init`"
    )]
    OtherFirstKey,
}
