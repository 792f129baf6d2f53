//! The firm's own bank account, and those that it has approved for its suppliers.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::BankDetails;

/// The firm's own account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedBankDetails {
    /// The number of the document that states it on each customer's trustline.
    pub number: String,
    /// The account.
    pub details: BankDetails,
}

/// An owner's decision to pay a supplier to one account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BankApproval {
    /// The account.
    pub details: BankDetails,
    /// What the supplier had stated at that time, if that was something else. It does not count as a change.
    pub rejected: Option<BankDetails>,
    /// The name of the login.
    pub author: Option<String>,
    /// When it was made.
    pub approved_at: jiff::Timestamp,
}
