//! Extractors whose failures are [`ApiError`]s.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_service::ServiceError;

use super::{ApiError, MAX_BODY_BYTES, MAX_PUBLIC_BODY_BYTES};

/// A JSON request or response body. A request's `Content-Type` is ignored.
pub struct Json<T>(pub T);

/// A request body as it was sent.
pub struct RawBody(pub Bytes);

/// The parameters of the query string.
pub struct Query<T>(pub T);

/// The parameters in the path.
pub struct Path<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        Ok(Self(parse_json(&RawBody::from_request(request, state).await?.0)?))
    }
}

impl<S: Send + Sync> FromRequest<S> for RawBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        Bytes::from_request(request, state).await.map(Self).map_err(|rejection| match rejection.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => {
                ApiError::new(status, "too_large", format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes, or of {MAX_PUBLIC_BODY_BYTES} without a token"))
            }
            _ => ApiError::bad_request(rejection.body_text()),
        })
    }
}

/// Parses `bytes`. The error names the field that is wrong.
pub(super) fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ServiceError> {
    axum::Json::from_bytes(bytes).map(|json| json.0).map_err(|rejection| {
        let cause = std::error::Error::source(&rejection).map_or_else(|| rejection.body_text(), ToString::to_string);
        match rejection.status() {
            // The position helps only with a syntax error.
            StatusCode::UNPROCESSABLE_ENTITY => {
                ServiceError::invalid(cause.rsplit_once(" at line ").map_or(&*cause, |parts| parts.0))
            }
            _ => ServiceError::bad_request(format!("the body is not JSON: {cause}")),
        }
    })
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|rejection| ApiError::bad_request(rejection.body_text()))
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|rejection| ApiError::not_found(rejection.body_text()))
    }
}
