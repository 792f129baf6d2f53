//! The HTTP API. Each route module registers its handlers once, which also describes them in OpenAPI.

mod accounts;
pub mod addresses;
mod auth;
mod backup;
mod batch;
pub mod clearing;
pub mod clearing_state;
mod completion;
mod documents;
pub mod entries;
mod error;
mod extract;
mod imports;
mod invitations;
pub mod invoices;
pub mod keys;
mod limits;
mod metrics;
pub mod openapi;
pub mod opening;
mod outbox;
mod page;
mod parameters;
pub mod recovery;
mod reports;
mod reservations;
mod responses;
mod server;
mod splits;
pub mod status;
pub mod terms;
pub mod totals;
mod transfers;
pub mod trustlines;
pub mod web;
mod write_offs;

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{Method, StatusCode, Uri};
pub use batch::{Batch, BatchResult, MAX_BATCH_ITEMS, UnparsedBatch};
pub use error::{ApiError, ErrorBody, ErrorDetail};
pub use extract::{Json, Path, Query, RawBody};
pub use page::PageQuery;
pub use server::configure_api_stream;
pub(crate) use server::serve_api;
use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_engine::peer::Endpoint;
use sinbrook_engine::settings_store::SettingsStore;
use sinbrook_engine::transport::PeerTable;
use sinbrook_protocol::{Identity, Signer};
pub use sinbrook_reports::{Page, Search};
pub(crate) use sinbrook_service::LinkFinder;
use sinbrook_service::Service;
use sinbrook_service::books::ReportDatabase;
pub use sinbrook_service::{QueueReason, Receipt, RequestEffect, SaveState};
use sinbrook_store::clearing::ClearingSchedule;
use sinbrook_store::config::Config;
use sinbrook_store::database::Reader;
use tokio::sync::watch;
use utoipa_axum::router::OpenApiRouter;

const MAX_BODY_BYTES: usize = 2 << 20;

type BuildRouter = fn() -> OpenApiRouter<AppState>;

/// What every handler can use.
#[derive(Clone)]
pub struct AppState {
    /// The running node.
    pub engine: EngineHandle,
    /// The settings at start.
    pub config: Arc<Config>,
    /// The node's data directory.
    pub data_directory: Arc<std::path::Path>,
    /// The node's key pair.
    pub identity: Arc<Identity>,
    /// The derived database of invoices and allocations.
    pub(crate) books: Arc<ReportDatabase>,
    /// The firm's operations, which hold the business rules.
    pub service: Arc<Service>,
    /// The account codes and invitations.
    pub local_settings: Arc<SettingsStore>,
    /// The addresses and the connection state of every peer.
    pub peers: Arc<PeerTable>,
    /// The current clearing switch and hours.
    clearing: watch::Sender<ClearingSchedule>,
    /// Dials other firms for invitations.
    pub(crate) endpoint: Arc<Endpoint>,
    /// Finds the trustlines that requests name.
    pub(crate) links: LinkFinder,
    /// Makes the node stop, and start again with the files of its data directory.
    pub(crate) restart_signal: Arc<tokio::sync::Notify>,
    /// The state of the daily backups, if the node writes them.
    pub(crate) backup_status: watch::Sender<Option<crate::backup_schedule::BackupStatus>>,
    /// Present if the node runs under `sinbrook host`.
    pub host: Option<crate::hosted::HostChannel>,
    limits: limits::Limits,
}

impl AppState {
    pub(crate) fn new(
        engine: EngineHandle,
        config: Config,
        data_directory: &std::path::Path,
        identity: Identity,
        endpoint: Arc<Endpoint>,
    ) -> Self {
        let (clearing, schedule) =
            watch::channel(config.get_clearing_schedule(&endpoint.invitations.local_settings.get()));
        tokio::spawn(clearing::follow_schedule(engine.clone(), schedule));
        let local_settings = endpoint.invitations.local_settings.clone();
        let books = ReportDatabase::new(data_directory, identity.get_public_key(), engine.clone(), local_settings);
        let (config, data_directory) = (Arc::new(config), Arc::<std::path::Path>::from(data_directory));
        let links = LinkFinder;
        Self {
            clearing,
            service: Service::new(
                engine.clone(),
                config.clone(),
                data_directory.clone(),
                books.clone(),
                endpoint.clone(),
                links,
            ),
            books,
            local_settings: endpoint.invitations.local_settings.clone(),
            peers: endpoint.peers.clone(),
            endpoint,
            restart_signal: Arc::default(),
            backup_status: watch::Sender::new(None),
            host: None,
            limits: limits::Limits::new(),
            links,
            engine,
            config,
            data_directory,
            identity: identity.into(),
        }
    }

    /// Runs `query` on another thread, against a ledger that has everything that the node shows now.
    pub async fn read_ledger<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.service.read_ledger(query).await
    }
}

/// The modules whose routes need a token.
const PROTECTED_MODULES: &[BuildRouter] = &[
    accounts::build_router,
    addresses::build_router,
    auth::build_router,
    backup::build_router,
    clearing::build_router,
    documents::build_router,
    entries::build_router,
    imports::build_router,
    invitations::build_router,
    invoices::build_router,
    keys::build_router,
    metrics::build_router,
    opening::build_router,
    outbox::build_router,
    recovery::build_router,
    reports::build_router,
    reservations::build_router,
    splits::build_router,
    status::build_router,
    terms::build_router,
    transfers::build_router,
    trustlines::build_router,
    write_offs::build_router,
];

/// The modules whose routes show nothing about the firm.
const PUBLIC_MODULES: &[BuildRouter] = &[openapi::build_router, status::build_health_router, web::build_router];

/// Returns the routes of `modules`. It drops each module's description at once, because together they would leave the
/// heap a megabyte larger for good.
fn merge_routes(modules: &[BuildRouter]) -> Router<AppState> {
    modules.iter().fold(Router::new(), |router, build_router| router.merge(build_router()))
}

/// Returns the whole API.
fn build_application(state: AppState, running: completion::RunningRequests) -> Router {
    let token_layer = axum::middleware::from_fn_with_state(state.clone(), auth::check_token);
    merge_routes(PROTECTED_MODULES)
        .route_layer(axum::middleware::from_fn_with_state(state.limits.clone(), limits::limit_body))
        .route_layer(axum::middleware::from_fn_with_state(Default::default(), responses::limit_response))
        .route_layer(axum::middleware::from_fn_with_state(running, completion::complete_request))
        .route_layer(axum::middleware::from_fn(parameters::check_parameters))
        .route_layer(token_layer)
        .merge(merge_routes(PUBLIC_MODULES))
        .fallback(async |uri: Uri| ApiError::not_found(format!("there is no route {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{} does not support {method}", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}
