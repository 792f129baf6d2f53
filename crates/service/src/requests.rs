//! The documents that a bookkeeper or an ERP enters.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_reports::Direction;
use utoipa::ToSchema;

pub use sinbrook_client::api::InvoiceRequest;
pub use sinbrook_reconciliation::payments::{CreditNoteRequest, PaymentDecision, PaymentRequest};

/// A document that this firm issues. Its kind and number identify it on a trustline, so a repeat is harmless.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum DocumentRequest {
    /// Raises the peer's debt.
    Invoice(InvoiceRequest),
    /// Lowers the peer's debt.
    CreditNote(CreditNoteRequest),
    /// This firm has sent a bank payment. The amount leaves clearing until the peer confirms it.
    Announcement(HoldRequest),
    /// This firm has received a bank payment, which lowers the peer's debt.
    Payment(PaymentRequest),
    /// This firm holds part of the peer's invoices or of its own, which stays in the balance and leaves clearing.
    Dispute(HoldRequest),
    /// Ends this firm's dispute or announcement with that number.
    Release(ReleaseRequest),
    /// Approves the peer's held or raised invoice with that number.
    Approval(ApprovalRequest),
}

/// Names an invoice to approve. The invoice and `amount` identify an approval.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// The trustline.
    pub trustline_id: TrustlineId,
    /// The number of the invoice.
    pub number: String,
    /// The most that may be set off of it from now on. Without it, the first approval of an invoice takes its open
    /// amount, and each later one is a repeat.
    pub amount: Option<Amount>,
}

/// Names a hold to end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// The trustline.
    pub trustline_id: TrustlineId,
    /// The number of the dispute or announcement.
    pub number: String,
}

/// A part of some invoices that leaves clearing. A firm's disputes and announcements share one set of numbers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// The trustline.
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer.
    pub number: String,
    /// The amount to hold. The default is the part of `invoices` that is neither paid nor held by this firm when it
    /// is saved. A dispute holds at most that part, and a larger announcement is refused.
    pub amount: Option<Amount>,
    /// The numbers of the invoices that it covers, at most 100. The default is the oldest due.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// For a dispute: `payable` holds the peer's invoices, and `receivable` this firm's own. The default is `payable`,
    /// unless only this firm's own invoices match.
    pub direction: Option<Direction>,
}
