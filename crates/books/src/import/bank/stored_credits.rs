//! What the imported statements say about a customer's money, beyond the entries of the log.

use sinbrook_protocol::{Amount, TrustlineId};

use crate::report::ReportError;

/// The credits that the node has stored from bank statements.
pub trait StoredCredits {
    /// Returns the amount of each credit of `trustline` that waits for the owner's decision.
    fn list_open_amounts(&self, trustline: TrustlineId) -> Result<Vec<Amount>, ReportError>;

    /// Returns the texts of the rows that the payment with `number` records.
    fn list_texts(&self, trustline: TrustlineId, number: &str) -> Result<Vec<String>, ReportError>;

    /// Returns whether `trustline` comes from a backup and has not caught up since, so that credits may be missing.
    fn is_restored(&self, trustline: TrustlineId) -> Result<bool, ReportError>;
}
