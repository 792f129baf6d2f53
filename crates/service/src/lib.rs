//! What one firm can do, whatever the interface. Every document reaches the engine through [`Service`].
//!
//! | Input | Path |
//! |---|---|
//! | Typed documents, alone or in a batch | [`Service::issue_documents`] |
//! | A file | [`Service::start_plan`], [`Service::read_accounts`], a pure planner, [`Service::submit_plan`] |
//! | A change that is derived from the node's state | [`Service::submit_documents`] |
//!
//! Nothing here depends on HTTP, and the engine never calls back.

mod accounts;
mod bank;
pub mod books;
mod credits;
mod documents;
mod error;
mod imports;
mod links;
pub mod own_key;
mod receipt;
pub mod recover;
pub mod recovery;
pub mod requests;
mod set_off_exports;
pub mod signed_total;
mod sources;
mod submission;
mod transfers;

use std::path::Path;
use std::sync::Arc;

pub use bank::{BankOptions, PostedDay};
pub use error::{ClosedBy, ErrorCode, ServiceError, explain_refusal};
pub use links::LinkFinder;
pub use receipt::{QueueReason, Receipt, RequestEffect, SaveState};
use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_engine::peer::Endpoint;
use sinbrook_engine::settings_store::SettingsStore;
use sinbrook_platform::descriptors::get_file_task_count;
pub use sinbrook_reconciliation::payments::AccountView;
use sinbrook_store::config::Config;
use sinbrook_store::database::Reader;
pub use sources::{ExclusionRequest, SourceRequest, SourceStatus};
pub use submission::PlanGuard;
use tokio::sync::{Mutex, Semaphore};
pub use transfers::{ResolutionRequest, TransferFilter};

use crate::books::ReportDatabase;

/// Each query or parse of a file takes a thread, for which the allocator reserves 64 MiB of address space.
const MAX_BLOCKING_TASKS: usize = 4;

/// The operations of one firm.
pub struct Service {
    engine: EngineHandle,
    config: Arc<Config>,
    data_directory: Arc<Path>,
    local_settings: Arc<SettingsStore>,
    books: Arc<ReportDatabase>,
    endpoint: Arc<Endpoint>,
    links: LinkFinder,
    plan_lock: Arc<Mutex<()>>,
    blocking_tasks: Arc<Semaphore>,
}

impl Service {
    /// Starts the service of a running node.
    pub fn new(
        engine: EngineHandle,
        config: Arc<Config>,
        data_directory: Arc<Path>,
        books: Arc<ReportDatabase>,
        endpoint: Arc<Endpoint>,
        links: LinkFinder,
    ) -> Arc<Self> {
        let service = Arc::new(Self {
            engine,
            config,
            data_directory,
            local_settings: endpoint.invitations.local_settings.clone(),
            books,
            endpoint,
            links,
            plan_lock: Arc::default(),
            blocking_tasks: Arc::new(Semaphore::new(MAX_BLOCKING_TASKS.min(get_file_task_count() / 2))),
        });
        service.follow_source();
        service
    }

    /// Runs `task` on another thread, once fewer than [`MAX_BLOCKING_TASKS`] others are running.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ServiceError> {
        let permit = self.blocking_tasks.clone().acquire_owned().await;
        let run_task = move || {
            let _permit = permit;
            task()
        };
        tokio::task::spawn_blocking(run_task).await.map_err(ServiceError::internal)
    }

    /// Runs `query` on another thread, against a ledger that has everything that the node shows now.
    pub async fn read_ledger<T: Send + 'static, E: From<ServiceError> + Send + 'static>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        self.engine.flush().await;
        let data_directory = self.data_directory.clone();
        self.run_blocking(move || query(&Reader::open(&data_directory).map_err(ServiceError::from)?)).await?
    }
}
