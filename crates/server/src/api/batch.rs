//! Batch requests and their results.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sinbrook_formats::import::ImportError;
use utoipa::{IntoParams, ToSchema};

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

/// Tells where each file of a body ends.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FileSizesQuery {
    /// The number of bytes of each file in the body, separated by commas.
    pub file_sizes: String,
}

impl FileSizesQuery {
    /// Returns the result of `parse` for each file of `bytes`. An error names the file.
    pub fn parse_files<T>(
        &self,
        mut bytes: &[u8],
        mut parse: impl FnMut(&[u8]) -> Result<T, ImportError>,
    ) -> Result<Vec<T>, ApiError> {
        let size_error =
            ApiError::bad_request(format!("file_sizes is not a list of numbers that add up to {}", bytes.len()));
        let mut files = Vec::new();
        for (size, file_number) in self.file_sizes.split(',').zip(1..) {
            let file_bytes = size.parse().ok().and_then(|size: usize| bytes.split_off(..size));
            files.push(parse(file_bytes.ok_or_else(|| size_error.clone())?).map_err(|error| {
                let mut error = ApiError::from(error);
                error.detail.message.insert_str(0, &format!("file {file_number}: "));
                error
            })?);
        }
        if bytes.is_empty() { Ok(files) } else { Err(size_error) }
    }
}
