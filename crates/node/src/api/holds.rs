//! Requests for disputes and payment announcements.

use serde::{Deserialize, Serialize};
use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Submission, SubmitOptions};
use sinbrook_protocol::{Amount, TrustlineId};
use utoipa::ToSchema;

use super::ApiError;

/// A part of some invoices that leaves clearing. A firm's disputes and announcements share one set of numbers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// The trustline.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer.
    pub number: String,
    /// The amount to hold. The default is the part of `invoices` that is neither paid nor held by this firm when it
    /// is saved. A dispute holds at most that part, and a larger announcement is refused.
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    /// The numbers of the invoices that it covers, at most 100. The default is the oldest due.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// For a dispute: `payable` holds the peer's invoices, and `receivable` this firm's own. The default is `payable`,
    /// unless only this firm's own invoices match.
    pub direction: Option<Direction>,
}

impl HoldRequest {
    /// Returns a dispute or an announcement, according to `reason`. The core fills in its defaults.
    pub(super) fn into_submission(self, reason: HoldReason) -> Result<Submission, ApiError> {
        let options = SubmitOptions {
            has_default_amount: self.amount.is_none(),
            has_default_direction: self.direction.is_none() && reason == HoldReason::Dispute,
            ..SubmitOptions::default()
        };
        let reason = match (reason, self.direction) {
            (HoldReason::Payment, Some(Direction::Receivable)) => {
                return Err(ApiError::invalid("the direction of an announcement is payable"));
            }
            (_, Some(Direction::Receivable)) => HoldReason::Receivable,
            _ => reason,
        };
        let body = DocumentBody::Hold { amount: self.amount.unwrap_or(Amount::MAX), reason, invoices: self.invoices };
        Ok(Submission { document: Document { number: self.number, body }, options })
    }
}
