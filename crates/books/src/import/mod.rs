//! Reads the files that accounting programs and banks export, and compares them with the node.
//!
//! [`parse_file`] and [`bank::parse_statement`] need no node. [`compare_files`] turns files of invoices into a
//! [`Plan`], and changes nothing. `docs/import.md` is the manual.

mod announcements;
pub mod bank;
mod cells;
mod closed_invoices;
mod columns;
mod compare;
mod dates;
mod deductions;
mod deferred_holds;
mod doubtful_credits;
mod error;
mod exported_times;
mod field;
mod firm;
#[cfg(test)]
mod fixture;
mod format;
mod holds;
mod invoices;
mod item;
mod layout;
pub mod limits;
mod matching;
mod notes;
mod outcome;
mod overlaps;
mod preview;
mod receipt_holds;
mod receipt_parts;
mod receipts;
mod refused_invoices;
mod restorations;
mod stale_imports;
mod state_copy;
mod vocabulary;
mod xml;

pub use announcements::is_unnamed_announcement;
pub use closed_invoices::ClosedInvoices;
pub use columns::check_shared_columns;
pub use compare::{CompareOptions, Difference, ImportReport, ImportedItem, compare_files};
pub use dates::DateOrder;
pub use deductions::{DEDUCTION_NUMBER_PREFIX, Deduction};
pub use doubtful_credits::{UncoveredCredits, is_doubtful_credit_note};
pub use error::{ImportError, MAX_DOCUMENT_COUNT, MAX_FILE_BYTES, check_document_count};
pub use exported_times::ExportedTimes;
pub use field::Layout;
pub use firm::{Firm, NodeView};
pub use format::{ConfirmedLayouts, FormatOptions};
pub use invoices::parse_file;
pub use item::{FileListing, ImportItem, ItemKind, ParsedFile, SettlementKind, SkippedItem};
pub use layout::ColumnLayout;
pub use notes::find_note_text;
pub use outcome::{ImportState, Plan, RowError, RowOutcome, Submission};
pub use preview::{Account, IMPORT_NUMBER_PREFIX};
pub(crate) use restorations::pay_restored_parts;
