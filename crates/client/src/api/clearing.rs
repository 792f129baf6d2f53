//! Whether a node takes part in clearing, and why a trustline still has its debt.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_reports::settings::SetOffControl;
use sinbrook_store::clearing::ClearingHours;
use utoipa::ToSchema;

/// Whether the node takes part in clearing.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Clearing {
    /// The switch.
    pub enabled: bool,
    /// Null means all day.
    pub hours: Option<ClearingHours>,
    /// The time zone of `hours`. Null if the node's `TZ` is invalid.
    pub time_zone: Option<String>,
    /// The set-off terms with which this firm opens a new trustline.
    // Only the answer of a node of an earlier release lacks it.
    #[schema(value_type = SetOffControl)]
    pub default_set_off: Option<SetOffControl>,
    /// The switch is on, and it is within the hours now.
    pub active: bool,
    /// What a firm accepts with an invitation or a consent.
    pub set_off_clause: String,
}

/// Why a trustline has its debt. In the last four states that debt takes part in clearing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "get_message describes each variant")]
pub enum ClearingState {
    WrittenOff,
    KeyBlocked,
    SetOffDisabled,
    OtherCurrency,
    ClearingOff,
    OutsideHours,
    PeerOffline,
    OtherVersion,
    PeerPaused,
    HoldQueued,
    NoDebt,
    NotDue,
    NotClearable,
    Held,
    WaitingForLink,
    InProgress,
    NextBatch,
    NoCycle,
}

/// Why a trustline's debt has not been set off in a loop, and when that can happen.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrustlineClearing {
    /// The cause.
    pub state: ClearingState,
    /// The cause in full sentences.
    pub message: String,
    /// The start of the next batch, or when the next invoice matures.
    pub until: Option<Timestamp>,
    /// The debt that takes part in clearing now.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub amount: Amount,
}

impl ClearingState {
    /// Returns the state in full sentences.
    pub fn get_message(self) -> &'static str {
        match self {
            Self::WrittenOff => "The trustline is written off, so no loop uses it.",
            Self::KeyBlocked => "The other firm's key is blocked.",
            Self::SetOffDisabled => "The set-off terms allow no set-off.",
            Self::OtherCurrency => "The trustline has another currency than this node, so no loop uses it.",
            Self::ClearingOff => "Clearing is off at this node.",
            Self::OutsideHours => "This node is outside its clearing hours.",
            Self::PeerOffline => "The other firm's node is offline or catching up.",
            Self::OtherVersion => "The two nodes run different versions of loop detection. The older one must upgrade.",
            Self::PeerPaused => {
                "The other firm has switched clearing off, is outside its hours, or has paused it on this trustline."
            }
            Self::HoldQueued => "No new set-off starts until this firm's queued hold is saved.",
            Self::NoDebt => "The balance is zero.",
            Self::NotDue => "Under the set-off terms, the debt is too recent or not due.",
            Self::NotClearable => "The two firms' files do not show the debt as safe to set off. Its causes say why.",
            Self::Held => "The debt is disputed, awaits approval, or awaits the confirmation of a payment.",
            Self::WaitingForLink => "The trustline is briefly out of clearing, for example after a failed search.",
            Self::InProgress => "The nodes are searching for loops or setting them off.",
            Self::NextBatch => {
                "New debt waits for the next batch. While the network trades, small amounts wait longer."
            }
            Self::NoCycle => "No loop of debt was found through this trustline. Each batch searches again.",
        }
    }

    /// Returns whether no lift can use the trustline, whatever this node's switch and hours are.
    pub fn is_excluded(self) -> bool {
        matches!(
            self,
            Self::WrittenOff | Self::KeyBlocked | Self::OtherCurrency | Self::OtherVersion | Self::PeerPaused
        )
    }
}
