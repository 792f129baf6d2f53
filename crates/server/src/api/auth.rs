//! Admits a request by its bearer token and the role of its route.

use std::sync::Arc;

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use serde::Serialize;
use sinbrook_service::Service;
use sinbrook_service::logins::{Caller, build_token_error};
use sinbrook_store::local_settings::Role;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::roles::{OWNER_PARAMETERS, find_required_role};
use super::{ApiError, AppState, Json, Query};

/// The sender of an admitted request.
#[derive(Clone)]
pub(super) struct Access {
    pub caller: Caller,
    token: Arc<str>,
    service: Arc<Service>,
}

impl Access {
    /// Fails if the caller has lost its token or role since the start of the request.
    pub fn check_caller(&self) -> Result<(), ApiError> {
        let caller = self.service.find_caller(&self.token).filter(|caller| caller.role >= self.caller.role);
        caller.map(drop).ok_or_else(|| build_token_error().into())
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Access {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parts.extensions.get().cloned().ok_or_else(|| build_token_error().into())
    }
}

/// Returns the bearer token in `headers`.
pub(super) fn find_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}

/// Admits a request whose caller has the role of its route and of its parameters.
pub(super) async fn check_access(
    State(state): State<AppState>,
    path: MatchedPath,
    Query(parameters): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let token: Arc<str> = find_token(request.headers()).ok_or_else(build_token_error)?.into();
    let (caller, method, path) =
        (state.service.authenticate_token(&token).await?, request.method().clone(), path.as_str());
    let refuse_route = || ApiError::new(StatusCode::FORBIDDEN, "forbidden", format!("no role allows {method} {path}"));
    caller
        .require_role(find_required_role(&method, path).ok_or_else(refuse_route)?, format_args!("{method} {path}"))?;
    for (name, _) in parameters.iter().filter(|(name, value)| OWNER_PARAMETERS.contains(&&**name) && value != "false") {
        caller.require_role(Role::Owner, name)?;
    }
    super::gate::check_route(&state.service, &caller, &method, path).await?;
    let access = Access { caller, token, service: state.service };
    request.extensions_mut().insert(access.clone());
    let response = next.run(request).await;
    // A request for changes can wait for a long time.
    if method.is_safe() { access.check_caller().map(|()| response) } else { Ok(response) }
}

/// What the request's token allows.
#[derive(Serialize, ToSchema)]
struct TokenAccess {
    /// The name of its login, or its key in `config.toml`.
    name: String,
    role: Role,
    /// The role is `read_only`.
    read_only: bool,
    /// The token comes from a sign-in with a password.
    is_session: bool,
    /// The URL of a hosted firm's page and API.
    public_url: Option<String>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_access))
}

/// Show what the token allows
#[utoipa::path(get, path = "/v1/access", tag = "node", responses((status = 200, body = TokenAccess)))]
async fn get_access(State(state): State<AppState>, access: Access) -> Json<TokenAccess> {
    let (Caller { name, role, session_id, .. }, public_url) =
        (access.caller, state.host.map(|host| host.public_url.to_string()));
    let (read_only, is_session) = (role == Role::ReadOnly, session_id.is_some());
    Json(TokenAccess { name: name.to_string(), role, read_only, is_session, public_url })
}
