//! The one shape of every error response.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use sinbrook_client::api::{ErrorBody, ErrorDetail};
use sinbrook_service::{ErrorCode, ServiceError};

use super::Json;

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
        Self {
            status,
            detail: ErrorDetail { code: code.into(), message: message.to_string(), parameters: Default::default() },
        }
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

    /// 500: the node failed. The cause also goes to its log.
    pub fn internal(message: impl ToString) -> Self {
        ServiceError::internal(message).into()
    }
}

impl From<ServiceError> for ApiError {
    fn from(error: ServiceError) -> Self {
        use ErrorCode::*;
        let status = match error.code {
            BadRequest => StatusCode::BAD_REQUEST,
            Unauthorized => StatusCode::UNAUTHORIZED,
            Forbidden | ReadOnly => StatusCode::FORBIDDEN,
            TooManyAttempts => StatusCode::TOO_MANY_REQUESTS,
            NotFound => StatusCode::NOT_FOUND,
            AlreadySent | Conflict | HoldEnded | Implausible | NeedsConfirmation | NotFinal | PossibleDuplicate
            | UnexportedSetOffs => StatusCode::CONFLICT,
            CursorExpired | InvitationRefused => StatusCode::GONE,
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Invalid | NeedsAttestation | NotOpen | OverLimit | OverOwnLimit | UnconfirmedLayout | UnconfirmedSide
            | UnknownTrustline | Unreachable => StatusCode::UNPROCESSABLE_ENTITY,
            Internal => StatusCode::INTERNAL_SERVER_ERROR,
            CatchingUp | OutboxFull | Overloaded => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self { status, detail: error.into() }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.status, challenge, Json(ErrorBody { error: self.detail })).into_response()
    }
}
