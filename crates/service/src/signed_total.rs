//! A firm's signed total of cleared debt, which names no counterparty, and the sum of such totals.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Identity, PublicKey, Signature, Signer};
use sinbrook_reports::Period;
use utoipa::ToSchema;

/// The debt to one firm that set-offs paid in one period.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FirmTotal {
    /// The firm's name.
    pub name: String,
    /// The firm's signing key.
    pub public_key: PublicKey,
    /// The key that identifies the firm, if it has replaced it. Only the signer vouches for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_key: Option<PublicKey>,
    /// The ISO 4217 code of `cleared`.
    pub currency: String,
    /// The booking dates.
    pub period: Period,
    /// What lifts and bilateral set-offs paid. Each debt counts at its creditor, so the totals of firms add up.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub cleared: Amount,
    /// When it was computed. A period that had not ended then can still grow.
    pub signed_at: jiff::Timestamp,
}

/// A total with the signature of its firm.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedTotal {
    total: FirmTotal,
    signature: Signature,
}

/// The sum of verified totals of different firms.
#[derive(Debug, Default, Serialize)]
pub struct TotalSum {
    /// The sum.
    pub cleared: Amount,
    /// The totals, which have one currency and period.
    pub items: Vec<FirmTotal>,
    #[serde(skip)]
    keys: BTreeSet<PublicKey>,
}

/// Why a total cannot be added.
#[derive(Debug, thiserror::Error)]
pub enum TotalError {
    /// The signature is not that of `public_key` over the other fields.
    #[error("the signature does not match, so the total was altered")]
    Altered,
    /// The sum already has a total of this key.
    #[error("an earlier total has the same public_key or first_key {0}")]
    Duplicate(PublicKey),
    /// The currency or the period differs from that of the first total.
    #[error("it covers {0}, but the first total covers {1}")]
    Mismatch(String, String),
    /// The amount is negative, or the sum does not fit in an [`Amount`].
    #[error("cleared {0} is negative or makes the sum too large")]
    OutOfRange(Amount),
}

impl FirmTotal {
    /// Signs the total with `identity`, whose key is `public_key`.
    pub fn sign_total(self, identity: &Identity) -> SignedTotal {
        SignedTotal { signature: identity.sign(&self.get_signed_message()), total: self }
    }

    fn get_signed_message(&self) -> Vec<u8> {
        [b"sinbrook total 1".to_vec(), serde_json::to_vec(self).expect("the fields are strings")].concat()
    }

    fn describe_scope(&self) -> String {
        format!("{} in {:?}", self.period, self.currency)
    }
}

impl TotalSum {
    /// Verifies a total and adds it. An error leaves the sum unchanged.
    pub fn add_total(&mut self, SignedTotal { total, signature }: SignedTotal) -> Result<(), TotalError> {
        if !total.public_key.verify(&total.get_signed_message(), &signature) {
            return Err(TotalError::Altered);
        }
        let [scope, first_scope] = [&total, self.items.first().unwrap_or(&total)].map(FirmTotal::describe_scope);
        if scope != first_scope {
            return Err(TotalError::Mismatch(scope, first_scope));
        }
        let sum = self.cleared.0.checked_add(total.cleared.0).filter(|_| total.cleared >= Amount::ZERO);
        let sum = sum.ok_or(TotalError::OutOfRange(total.cleared))?;
        let keys = [total.first_key.unwrap_or(total.public_key), total.public_key];
        if let Some(key) = keys.into_iter().find(|key| self.keys.contains(key)) {
            return Err(TotalError::Duplicate(key));
        }
        self.keys.extend(keys);
        self.cleared = Amount(sum);
        self.items.push(total);
        Ok(())
    }
}
