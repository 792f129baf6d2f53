//! Batch requests and their results.

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use sinbrook_client::api::{Batch, BatchResult, MAX_BATCH_ITEMS};
use sinbrook_formats::import::ImportError;
use sinbrook_service::ServiceError;
use utoipa::IntoParams;

use super::extract::parse_json;
use super::{ApiError, Json};

/// A batch whose items are parsed one by one, so that a malformed item fails alone.
pub type UnparsedBatch = Batch<Box<RawValue>>;

/// Returns each item of `batch` or its error. A batch with too many items fails as a whole.
pub(super) fn parse_items<T: DeserializeOwned>(batch: UnparsedBatch) -> Result<Vec<Result<T, ServiceError>>, ApiError> {
    if batch.items.len() > MAX_BATCH_ITEMS {
        let message = format!("items has {} elements; the maximum is {MAX_BATCH_ITEMS}", batch.items.len());
        return Err(ServiceError::invalid(message).into());
    }
    Ok(batch.items.iter().map(|item| parse_json(item.get().as_bytes())).collect())
}

/// Returns the response to a batch.
pub(super) fn build_results<T>(results: Vec<Result<T, ServiceError>>) -> Json<Batch<BatchResult<T>>> {
    let convert = |result: Result<T, ServiceError>| {
        result.map_or_else(|error| BatchResult::Refused { error: error.into() }, BatchResult::Accepted)
    };
    Json(Batch { items: results.into_iter().map(convert).collect() })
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
    ) -> Result<Vec<T>, ServiceError> {
        let size_error =
            ServiceError::bad_request(format!("file_sizes is not a list of numbers that add up to {}", bytes.len()));
        let mut files = Vec::new();
        for (size, file_number) in self.file_sizes.split(',').zip(1..) {
            let file_bytes = size.parse().ok().and_then(|size: usize| bytes.split_off(..size));
            files.push(parse(file_bytes.ok_or_else(|| size_error.clone())?).map_err(|error| {
                let mut error = ServiceError::from(error);
                error.message.insert_str(0, &format!("file {file_number}: "));
                error
            })?);
        }
        if bytes.is_empty() { Ok(files) } else { Err(size_error) }
    }
}
