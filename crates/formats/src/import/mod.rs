//! Reads the files that accounting programs and banks export, and turns them into documents.
//!
//! [`parse_file`] and [`bank::parse_statement`] need no node.
//! `docs/import.md` is the manual.

pub mod bank;
mod cells;
mod column_review;
mod columns;
pub mod dates;
mod error;
mod field;
mod format;
mod invoices;
pub mod item;
mod layout;
pub mod limits;
pub mod matching;
mod notes;
mod outcome;
pub mod vocabulary;
mod xml;

pub use columns::check_shared_columns;
pub use dates::DateOrder;
pub use error::{ImportError, MAX_DOCUMENT_COUNT, MAX_FILE_BYTES, check_document_count};
pub use field::{Field, Layout};
pub use format::{ConfirmedLayouts, FormatOptions};
pub use invoices::parse_file;
pub use item::{FileListing, FileSide, ImportItem, ItemExclusion, ItemKind, ParsedFile, SkippedItem};
pub use layout::ColumnLayout;
pub use notes::{LegacyNotes, find_note_text, pay_restored_parts};
pub use outcome::{ImportState, RowError, RowOutcome};
