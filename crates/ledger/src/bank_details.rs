//! The bank account to which a firm wants to be paid.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Rejection;
use crate::validation::validate_text;

/// A bank account. It has either an `iban`, or an `account_number` with a `bank_code` or a `bic`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BankDetails {
    /// The name in which the bank keeps the account.
    pub holder: String,
    /// The IBAN.
    pub iban: Option<String>,
    /// The BIC (SWIFT code) of the bank.
    pub bic: Option<String>,
    /// The number of an account that has no IBAN.
    pub account_number: Option<String>,
    /// The national code of its bank, such as a routing number, a sort code or a BSB.
    pub bank_code: Option<String>,
    /// The holder's town, which banks require with `country` for transfers outside the EEA.
    pub town: Option<String>,
    /// The ISO 3166 code of the holder's country.
    pub country: Option<String>,
}

impl BankDetails {
    /// Bounds the texts. The formats of the fields are no rule of the log, because their registries change.
    pub(crate) fn validate(&self) -> Result<(), Rejection> {
        let Self { holder, iban, bic, account_number, bank_code, town, country } = self;
        let mut texts = [iban, bic, account_number, bank_code, town, country].into_iter().flatten().chain([holder]);
        texts.try_for_each(|text| validate_text("each field of bank details", text))
    }
}
