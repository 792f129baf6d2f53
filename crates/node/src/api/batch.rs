//! Requests that issue documents, singly or in batches.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sinbrook_protocol::node::DocumentState;
use utoipa::ToSchema;

use super::extract::parse_json;
use super::{ApiError, ErrorDetail, Json};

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

/// How far an accepted document has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SaveState {
    /// Both ends have written it durably.
    Saved,
    /// It is in this node's durable outbox, and is sent when the peer answers.
    Queued,
}

impl From<DocumentState> for SaveState {
    fn from(state: DocumentState) -> Self {
        if state == DocumentState::Queued { Self::Queued } else { Self::Saved }
    }
}

/// The result of an accepted document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// How far the document has come.
    pub state: SaveState,
    /// An earlier request had saved the same document. Only the HTTP status code shows this.
    #[serde(skip)]
    pub repeat: bool,
}

impl From<DocumentState> for Receipt {
    fn from(state: DocumentState) -> Self {
        Self { state: state.into(), repeat: state == DocumentState::AlreadySaved }
    }
}

impl IntoResponse for Receipt {
    fn into_response(self) -> Response {
        let status = match self.state {
            SaveState::Saved if self.repeat => StatusCode::OK,
            SaveState::Saved => StatusCode::CREATED,
            SaveState::Queued => StatusCode::ACCEPTED,
        };
        (status, Json(self)).into_response()
    }
}
