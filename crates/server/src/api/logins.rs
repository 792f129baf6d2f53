//! The owner's routes for named logins.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use sinbrook_reports::Page;
use sinbrook_service::PageQuery;
use sinbrook_service::SortKey;
use sinbrook_service::logins::{IssuedLogin, LoginItem, LoginRequest};
use sinbrook_store::local_settings::Role;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Access;
use super::{ApiError, AppState, Json, JsonResult, Path, Query, ServiceState};

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RoleChange {
    role: Role,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    let router = OpenApiRouter::new().routes(routes!(list_logins, add_login)).routes(routes!(revoke_login));
    router.routes(routes!(set_role)).routes(routes!(reset_login))
}

/// List the named logins and tokens
#[utoipa::path(get, path = "/v1/logins", tag = "logins", params(PageQuery),
    responses((status = 200, body = Page<LoginItem>)))]
async fn list_logins(State(service): ServiceState, Query(page): Query<PageQuery>) -> JsonResult<Page<LoginItem>> {
    let get_key = |login: &LoginItem| SortKey(0, login.name.to_lowercase().into());
    Ok(Json(page.select_page(service.list_logins(), get_key, |login| login)?))
}

/// Add a login or an API token
#[utoipa::path(post, path = "/v1/logins", tag = "logins", request_body = LoginRequest,
    responses((status = 201, body = IssuedLogin)))]
async fn add_login(
    State(service): ServiceState,
    access: Access,
    Json(request): Json<LoginRequest>,
) -> Result<(StatusCode, Json<IssuedLogin>), ApiError> {
    Ok((StatusCode::CREATED, Json(service.add_login(access.caller, request).await?)))
}

/// Revoke a login
///
/// Its token, link and sessions stop working before the response.
#[utoipa::path(delete, path = "/v1/logins/{name}", tag = "logins", params(("name" = String, Path)),
    responses((status = 204)))]
async fn revoke_login(
    State(service): ServiceState,
    access: Access,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    service.set_role(access.caller, name, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Change the role of a login
#[utoipa::path(put, path = "/v1/logins/{name}/role", tag = "logins", params(("name" = String, Path)),
    request_body = RoleChange, responses((status = 200, body = RoleChange)))]
async fn set_role(
    State(service): ServiceState,
    access: Access,
    Path(name): Path<String>,
    Json(change): Json<RoleChange>,
) -> JsonResult<RoleChange> {
    service.set_role(access.caller, name, Some(change.role)).await?;
    Ok(Json(change))
}

/// Reset a login
///
/// Its password, sessions, link or token stop working, and the response has a new link or token.
#[utoipa::path(post, path = "/v1/logins/{name}/reset", tag = "logins", params(("name" = String, Path)),
    responses((status = 200, body = IssuedLogin)))]
async fn reset_login(
    State(service): ServiceState,
    access: Access,
    Path(name): Path<String>,
) -> JsonResult<IssuedLogin> {
    Ok(Json(service.reset_login(access.caller, name).await?))
}
