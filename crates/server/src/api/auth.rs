//! Bearer tokens.

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;
use sinbrook_store::config::Config;
use subtle::ConstantTimeEq;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json};

/// What a token allows.
#[derive(Clone, Copy)]
pub(super) enum Access {
    Full,
    ReadOnly,
}

/// Returns what the token in `headers` allows, or `None` if it is missing or wrong.
pub(super) fn find_access(config: &Config, headers: &HeaderMap) -> Option<Access> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let is_token = |expected: &str| token.trim().as_bytes().ct_eq(expected.as_bytes()).into();
    [(&config.api_token, Access::Full), (&config.read_only_api_token, Access::ReadOnly)]
        .into_iter()
        .find_map(|(expected, access)| (scheme.eq_ignore_ascii_case("Bearer") && is_token(expected)).then_some(access))
}

/// Admits `api_token` for every request, and `read_only_api_token` for those that change nothing.
pub(super) async fn check_token(
    State(state): State<AppState>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    match find_access(state.service.get_config(), request.headers()) {
        None => {
            let message = "send the header `Authorization: Bearer TOKEN` with the api_token from config.toml";
            Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
        }
        Some(Access::ReadOnly) if !request.method().is_safe() => {
            let message = format!("the read-only token does not allow {}", request.method());
            Err(ApiError::new(StatusCode::FORBIDDEN, "read_only", message))
        }
        Some(_) => {
            state.limits.check_tokens()?;
            Ok(next.run(request).await)
        }
    }
}

/// What the request's token allows.
#[derive(Serialize, ToSchema)]
struct TokenAccess {
    /// The token allows only `GET`.
    read_only: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_access))
}

/// Show what the token allows
#[utoipa::path(get, path = "/v1/access", tag = "node", responses((status = 200, body = TokenAccess)))]
async fn get_access(State(state): State<AppState>, headers: HeaderMap) -> Json<TokenAccess> {
    Json(TokenAccess { read_only: !matches!(find_access(state.service.get_config(), &headers), Some(Access::Full)) })
}
