//! Batches and errors.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most items in one batch.
pub const MAX_BATCH_ITEMS: usize = 1000;

/// The body of a batch request or response. Results are in the order of the requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<T> {
    /// Up to 1,000 items.
    pub items: Vec<T>,
}

/// The result of one item of a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BatchResult<T> {
    /// The item was accepted.
    Accepted(T),
    /// The item was refused.
    Refused {
        /// The cause.
        error: ErrorDetail,
    },
}

/// The cause of a failed request or batch item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable identifier, which `docs/api.md` lists. Later releases may add others.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// The values that the message names, for programs. `docs/api.md` lists them for each code.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, String>,
}

/// The body of an error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The cause.
    pub error: ErrorDetail,
}
