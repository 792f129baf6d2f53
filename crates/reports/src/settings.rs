//! Changes of a firm's terms, as the API shows them.

use serde::{Deserialize, Deserializer, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{SetOffTerms, Setting};
use utoipa::ToSchema;

/// When invoices may be set off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetOffControl {
    /// Whether anything is set off.
    pub enabled: bool,
    /// No invoice is set off before its due date.
    pub after_due_date: bool,
    /// No invoice is set off until this many hours after it was saved.
    pub delay_hours: u16,
}

/// The fields that a firm sets. The others are omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[expect(missing_docs, reason = "the fields mirror Setting")]
pub struct SettingChanges {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub granted_limit: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accepted_limit: Option<Amount>,
    /// Null means `accepted_limit`.
    #[serde(default, deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub daily_approval_limit: Option<Option<Amount>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set_off_enabled: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_due_date: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delay_hours: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub corrections: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment_run: Option<bool>,
    /// The terms with which the firm accepts the set-off clause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consent: Option<SetOffControl>,
}

/// Tells a null from an omitted field.
pub fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

impl From<SetOffTerms> for SetOffControl {
    fn from(SetOffTerms { is_enabled, after_due_date, delay_hours }: SetOffTerms) -> Self {
        Self { enabled: is_enabled, after_due_date, delay_hours }
    }
}

impl FromIterator<Setting> for SettingChanges {
    /// Keeps the last value of each field.
    fn from_iter<I: IntoIterator<Item = Setting>>(settings: I) -> Self {
        let mut changes = Self::default();
        for setting in settings {
            match setting {
                Setting::Name(name) => changes.name = Some(name),
                Setting::GrantedLimit(limit) => changes.granted_limit = Some(limit),
                Setting::AcceptedLimit(limit) => changes.accepted_limit = Some(limit),
                Setting::DailyApprovalLimit(limit) => changes.daily_approval_limit = Some(limit),
                Setting::SetOffEnabled(is_enabled) => changes.set_off_enabled = Some(is_enabled),
                Setting::AfterDueDate(is_set) => changes.after_due_date = Some(is_set),
                Setting::DelayHours(hours) => changes.delay_hours = Some(hours),
                Setting::Consent { terms, .. } => changes.consent = Some(terms.into()),
                Setting::Corrections(is_allowed) => changes.corrections = Some(is_allowed),
                Setting::PaymentRun(is_used) => changes.payment_run = Some(is_used),
                _ => {}
            }
        }
        changes
    }
}
