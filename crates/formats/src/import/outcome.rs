//! The result of one row of a file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::TrustlineId;
use utoipa::ToSchema;

/// What has happened to a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    /// Only in a preview: it would be posted.
    #[default]
    New,
    /// Both ends have written it durably.
    Saved,
    /// It was saved before this request.
    AlreadySaved,
    /// It is in this node's durable outbox.
    Queued,
    /// The node shows more of the invoice as open than a file does, and holds the difference. In a preview it would.
    Held,
    /// A bank transaction concerns a trustline, but does not prove what it pays. It is not posted.
    Unmatched,
    /// It is not posted.
    Refused,
}

/// Why a row is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowError {
    /// A stable identifier, such as `over_limit`.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// The values that the message names, as in an error response.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, String>,
}

/// The result of a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RowOutcome {
    /// The trustline that its counterparty matches.
    pub trustline_id: Option<TrustlineId>,
    /// The peer of that trustline.
    pub peer_name: Option<String>,
    /// What has happened.
    pub state: ImportState,
    /// What the user should know or do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// Why it is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<RowError>,
}

impl RowError {
    /// Returns the error with `code` and `message`.
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), parameters: BTreeMap::new() }
    }
}

impl RowOutcome {
    /// Marks the row as refused.
    pub fn set_error(&mut self, error: RowError) {
        (self.state, self.error) = (ImportState::Refused, Some(error));
    }

    /// Sets `state`, and the `message` that explains it.
    pub fn set_state(&mut self, state: ImportState, message: String) {
        (self.state, self.message) = (state, Some(message));
    }
}
