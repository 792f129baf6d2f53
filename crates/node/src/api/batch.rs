//! Batch requests and their results.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::extract::parse_json;
use super::{ApiError, ErrorDetail};

/// The most items in one batch.
pub const MAX_BATCH_ITEMS: usize = 1000;

/// The body of a batch request or response. Results are in the order of the requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<T> {
    /// Up to 1,000 items.
    pub items: Vec<T>,
}

/// A batch whose items are parsed one by one, so that a malformed item fails alone.
pub type UnparsedBatch = Batch<Box<RawValue>>;

impl UnparsedBatch {
    /// Returns each item or its error. A batch with too many items fails as a whole.
    pub fn parse_items<T: DeserializeOwned>(self) -> Result<Vec<Result<T, ApiError>>, ApiError> {
        if self.items.len() > MAX_BATCH_ITEMS {
            let message = format!("items has {} elements; the maximum is {MAX_BATCH_ITEMS}", self.items.len());
            return Err(ApiError::invalid(message));
        }
        Ok(self.items.iter().map(|item| parse_json(item.get().as_bytes())).collect())
    }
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

impl<T> FromIterator<Result<T, ApiError>> for Batch<BatchResult<T>> {
    fn from_iter<I: IntoIterator<Item = Result<T, ApiError>>>(results: I) -> Self {
        let convert = |result: Result<T, ApiError>| {
            result.map_or_else(|error| BatchResult::Refused { error: error.detail }, BatchResult::Accepted)
        };
        Self { items: results.into_iter().map(convert).collect() }
    }
}
