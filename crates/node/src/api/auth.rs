//! Bearer tokens.

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use super::{ApiError, AppState};

/// Admits `api_token` for every request, and `read_only_api_token` for those that change nothing.
pub(super) async fn check_token(
    State(state): State<AppState>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token = (request.headers().get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .and_then(|(scheme, token)| scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim()));
    let is_token = |expected: &str| token.is_some_and(|token| token.as_bytes().ct_eq(expected.as_bytes()).into());
    if !is_token(&state.config.api_token) {
        if !is_token(&state.config.read_only_api_token) {
            let message = "send the header `Authorization: Bearer TOKEN` with the api_token from config.toml";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message));
        }
        if !request.method().is_safe() {
            let message = format!("the read-only token does not allow {}", request.method());
            return Err(ApiError::new(StatusCode::FORBIDDEN, "read_only", message));
        }
    }
    Ok(next.run(request).await)
}
