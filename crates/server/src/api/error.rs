//! The one shape of every error response.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::node::SubmitError;
use sinbrook_service::{ErrorCode, ServiceError};
use sinbrook_store::config::ConfigError;
use sinbrook_store::database::StoreError;
use utoipa::ToSchema;

use super::Json;

/// The cause of a failed request or batch item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable identifier. Later releases may add to these: `already_sent`, `bad_request`, `catching_up`, `conflict`,
    /// `cursor_expired`, `hold_ended`, `internal`, `invalid`, `invitation_refused`, `method_not_allowed`,
    /// `needs_confirmation`, `not_final`, `not_found`, `not_open`, `outbox_full`, `over_limit`, `over_own_limit`,
    /// `overloaded`, `possible_duplicate`, `read_only`, `request_timeout`, `too_large`, `too_many_connections`,
    /// `unauthorized`, `unconfirmed_layout`, `unknown_trustline`, `unreachable`.
    pub code: String,
    /// The cause, for people.
    pub message: String,
}

/// The body of an error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The cause.
    pub error: ErrorDetail,
}

/// A failed request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiError {
    /// The HTTP status code.
    pub status: StatusCode,
    /// The cause.
    pub detail: ErrorDetail,
}

impl ApiError {
    /// Returns an error with any status.
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        Self { status, detail: ErrorDetail { code: code.into(), message: message.to_string() } }
    }

    /// 400: the URL or the body cannot be parsed.
    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    /// 404: the URL names nothing.
    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    /// 422: the body is JSON, but a field is missing, unknown or out of range.
    pub fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid", message)
    }

    /// 503: the node's disk may be old, and a peer has yet to confirm or complete it.
    pub fn catching_up(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "catching_up", message)
    }

    /// 500: the node failed. The cause also goes to its log.
    pub fn internal(message: impl ToString) -> Self {
        ServiceError::internal(message).into()
    }
}

impl From<ServiceError> for ApiError {
    fn from(error: ServiceError) -> Self {
        let status = match error.code {
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::Conflict
            | ErrorCode::HoldEnded
            | ErrorCode::NeedsConfirmation
            | ErrorCode::PossibleDuplicate => StatusCode::CONFLICT,
            ErrorCode::Invalid
            | ErrorCode::NotOpen
            | ErrorCode::OverLimit
            | ErrorCode::OverOwnLimit
            | ErrorCode::UnknownTrustline => StatusCode::UNPROCESSABLE_ENTITY,
            ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorCode::CatchingUp | ErrorCode::OutboxFull | ErrorCode::Overloaded => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error.code.get_name(), error)
    }
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        ServiceError::from(error).into()
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        Self::internal(error)
    }
}

impl From<ConfigError> for ApiError {
    fn from(error: ConfigError) -> Self {
        ServiceError::from(error).into()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.status, challenge, Json(ErrorBody { error: self.detail })).into_response()
    }
}
