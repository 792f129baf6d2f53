//! The requests and responses of the API that programs in this workspace use.

mod batches;
mod clearing;
mod documents;
mod firm;
mod status;
mod trustlines;

pub use batches::{Batch, BatchResult, ErrorBody, ErrorDetail, MAX_BATCH_ITEMS};
pub use clearing::{Clearing, ClearingState, TrustlineClearing};
pub use documents::{InvoiceRequest, QueueReason, Receipt, RequestEffect, SaveState};
pub use firm::{BackupStatus, Holder, NewKey, OwnAddresses, OwnKeys, Phrase, Recovery, RecoveryState};
pub use sinbrook_reports::Page;
pub use status::{SetOffShare, Status};
pub use trustlines::{
    ClosedBy, OpenReceipt, OpenRequest, SetOffChange, SetOffConsent, Totals, Trustline, TrustlineSide,
};
