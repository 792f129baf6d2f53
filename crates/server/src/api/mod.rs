//! The HTTP API. Each route module registers its handlers once, which also describes them in OpenAPI.

mod audit;
mod auth;
mod batch;
mod clearing;
mod completion;
mod connector;
mod documents;
mod downloads;
mod error;
mod extract;
mod gate;
mod imports;
mod invitations;
mod limits;
mod lists;
mod logins;
mod metrics;
mod node;
mod notifications;
pub mod openapi;
mod parameters;
mod payment_runs;
mod peers;
mod responses;
mod roles;
mod server;
mod sessions;
mod setup;
mod transfers;
mod trustlines;
mod web;

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRef, State};
use axum::http::{Method, StatusCode, Uri};
use sinbrook_service::Service;
use utoipa_axum::router::OpenApiRouter;

pub use error::ApiError;
pub use extract::{Json, Path, Query, RawBody};
pub use server::configure_api_stream;
pub(crate) use server::serve_api;

const MAX_BODY_BYTES: usize = 2 << 20;
const MAX_PUBLIC_BODY_BYTES: usize = 8 << 10;

type BuildRouter = fn() -> OpenApiRouter<AppState>;

/// The extractor of a handler that needs only the service.
type ServiceState = State<Arc<Service>>;

type JsonResult<T> = Result<Json<T>, ApiError>;

/// What every handler can use.
#[derive(Clone)]
pub struct AppState {
    /// The firm's operations, which hold the business rules.
    pub service: Arc<Service>,
    /// Present if the node runs under `sinbrook host`.
    pub host: Option<crate::hosted::HostChannel>,
    limits: limits::Limits,
}

impl AppState {
    pub(crate) fn new(service: Arc<Service>) -> Self {
        Self { limits: limits::Limits::new(), service, host: None }
    }
}

impl FromRef<AppState> for Arc<Service> {
    fn from_ref(state: &AppState) -> Self {
        state.service.clone()
    }
}

/// The modules whose routes need a token, and a line in [`roles`].
const PROTECTED_MODULES: &[BuildRouter] = &[
    audit::build_router,
    auth::build_router,
    clearing::build_router,
    connector::build_router,
    documents::build_router,
    downloads::build_router,
    imports::build_router,
    invitations::build_router,
    lists::build_router,
    logins::build_router,
    metrics::build_router,
    node::build_router,
    notifications::build_router,
    payment_runs::build_router,
    peers::build_router,
    sessions::build_router,
    setup::build_router,
    transfers::build_router,
    trustlines::build_router,
];

/// The modules whose routes show nothing about the firm.
const PUBLIC_MODULES: &[BuildRouter] = &[
    openapi::build_router,
    node::build_health_router,
    sessions::build_public_router,
    setup::build_public_router,
    web::build_router,
];

/// Returns the routes of `modules`. It drops each module's description at once, because together they would leave the
/// heap a megabyte larger for good.
fn merge_routes(modules: &[BuildRouter]) -> Router<AppState> {
    modules.iter().fold(Router::new(), |router, build_router| router.merge(build_router()))
}

/// Returns the whole API.
fn build_application(state: AppState, running: completion::RunningRequests) -> Router {
    let token_layer = axum::middleware::from_fn_with_state(state.clone(), auth::check_access);
    merge_routes(PROTECTED_MODULES)
        .route_layer(axum::middleware::from_fn_with_state(state.clone(), audit::record_change))
        .route_layer(axum::middleware::from_fn_with_state(state.limits.clone(), limits::limit_body))
        .route_layer(axum::middleware::from_fn_with_state(Default::default(), responses::limit_response))
        .route_layer(axum::middleware::from_fn_with_state(running, completion::complete_request))
        .route_layer(axum::middleware::from_fn(parameters::check_parameters))
        .route_layer(token_layer)
        .merge(merge_routes(PUBLIC_MODULES).layer(DefaultBodyLimit::max(MAX_PUBLIC_BODY_BYTES)))
        .fallback(async |uri: Uri| ApiError::not_found(format!("there is no route {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{} does not support {method}", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}
