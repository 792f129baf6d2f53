//! What one firm can do, whatever the interface. Every query and every command is a method of [`Service`].
//!
//! | Input | Path to the engine |
//! |---|---|
//! | Typed documents, alone or in a batch | [`Service::issue_documents`] |
//! | A file | [`Service::start_plan`], [`Service::read_accounts`], a pure planner, [`Service::submit_plan`] |
//! | A change of terms | `submit_changes`, which derives its document from the node's state |
//! | A local setting | The settings store, and then the engine |
//!
//! A caller runs each command to its end. Nothing here depends on HTTP, and the engine never calls back.

mod account_codes;
mod accounts;
mod addresses;
pub mod audit;
mod backups;
mod bank;
pub mod bank_details;
mod books;
mod changes;
mod clearing;
mod clearing_state;
pub mod connector;
mod credits;
mod dates;
mod documents;
mod downloads;
mod error;
mod exports;
mod gate;
mod imports;
mod invitations;
mod issuing;
mod keys;
mod links;
pub mod logins;
pub mod notifications;
mod outbox;
pub mod own_key;
mod own_side;
mod page;
pub mod payment_runs;
pub mod profile;
mod receipt;
pub mod recover;
pub mod recovery;
mod reports;
pub mod requests;
mod reservations;
pub mod signed_total;
mod sources;
mod splits;
mod spool;
mod status;
mod submission;
mod terms;
mod transfers;
mod trustlines;

use std::path::Path;
use std::sync::Arc;

use sinbrook_client::api::BackupStatus;
use sinbrook_connectors::outbound::OutboundPolicy;
use sinbrook_engine::event_loop::{EngineHandle, RecoveryEvent};
use sinbrook_engine::peer::Endpoint;
use sinbrook_engine::settings_store::SettingsStore;
use sinbrook_platform::descriptors::get_file_task_count;
use sinbrook_protocol::{Identity, Node, Signer};
use sinbrook_store::clearing::ClearingSchedule;
use sinbrook_store::config::Config;
use sinbrook_store::database::Reader;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Mutex, Semaphore, watch};

use crate::books::ReportDatabase;

pub use account_codes::AccountResult;
pub use bank::{BankOptions, PostedDay};
pub use changes::FeedPage;
pub use clearing::ClearingChange;
pub use clearing_state::find_state;
pub use downloads::{Download, DownloadFile, ProvisionalQuery, StaleQuery};
pub use error::{ErrorCode, ServiceError};
pub use exports::{ExportQuery, StatementQuery};
pub use gate::Freshness;
pub use invitations::{AcceptReceipt, AcceptRequest, InvitationFilter, InvitationItem, InvitationPreview};
pub use issuing::InvitationRequest;
pub use keys::KeyApproval;
pub use outbox::{DocumentFilter, QueuedDocument, RefusedDocument};
pub use page::{PageQuery, SortKey};
pub use reports::CheckedPage;
pub use reservations::ReservationItem;
pub use sinbrook_reconciliation::payments::AccountView;
pub use sources::{ExclusionRequest, SourceRequest, SourceStatus};
pub use splits::SplitItem;
pub use spool::CHUNK_BYTES;
pub use submission::PlanGuard;
pub use terms::{LimitChange, TrustlineSetOffChange};
pub use transfers::{ResolutionRequest, TransferFilter};
pub use trustlines::TrustlineFilter;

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
    identity: Identity,
    /// The current clearing switch and hours.
    clearing: watch::Sender<ClearingSchedule>,
    /// The state of the daily backups, if the node writes them.
    backup_status: watch::Sender<Option<BackupStatus>>,
    must_restart: watch::Sender<bool>,
    gate: gate::Gate,
    authenticator: logins::Authenticator,
    outbound: OutboundPolicy,
    notification_tasks: std::sync::Mutex<tokio::task::JoinSet<()>>,
    connector: connector::ConnectorState,
    plan_lock: Arc<Mutex<()>>,
    unpaid_bills: Mutex<payment_runs::attention::UnpaidBillCache>,
    blocking_tasks: Arc<Semaphore>,
    /// Only a directory of an earlier release has them.
    waiting_credits: std::sync::Mutex<transfers::WaitingCreditState>,
}

impl Service {
    /// Starts the service of a running node, with its background tasks. A hosted firm has its `host_address`.
    pub async fn start(
        config: Config,
        data_directory: &Path,
        identity: Identity,
        endpoint: Arc<Endpoint>,
        recovery_events: UnboundedReceiver<RecoveryEvent>,
        host_address: Option<String>,
    ) -> Arc<Self> {
        let (engine, local_settings) =
            (endpoint.invitations.engine.clone(), endpoint.invitations.local_settings.clone());
        // An empty log may be a lost one, and a restored one may be old. Either can lack the latest profile.
        let may_lack_entries = |node: &Node| {
            node.is_restored()
                || node.iter_links().any(|link| node.get_trustline(link).record.state.head.entry_count == 0)
        };
        let public_key = identity.get_public_key();
        let must_catch_up = identity.get_signing_key() != public_key || engine.read_uncommitted(may_lack_entries).await;
        std::sync::LazyLock::force(&logins::PROCESS_STARTED_AT);
        let (clearing, schedule) = watch::channel(config.get_clearing_schedule(&local_settings.get()));
        tokio::spawn(clearing::follow_schedule(engine.clone(), schedule));
        let service = Arc::new(Self {
            gate: engine.read_uncommitted(gate::Gate::new).await,
            books: ReportDatabase::new(data_directory, public_key, engine.clone(), local_settings.clone()),
            engine,
            config: config.into(),
            data_directory: data_directory.into(),
            local_settings,
            endpoint,
            identity,
            clearing,
            backup_status: watch::Sender::new(None),
            must_restart: watch::Sender::new(false),
            authenticator: logins::Authenticator::default(),
            outbound: OutboundPolicy { host_address },
            notification_tasks: Default::default(),
            connector: Default::default(),
            plan_lock: Arc::default(),
            unpaid_bills: Mutex::default(),
            waiting_credits: Default::default(),
            blocking_tasks: Arc::new(Semaphore::new(MAX_BLOCKING_TASKS.min(get_file_task_count() / 2))),
        });
        service.follow_source();
        service.start_connector().await;
        service.follow_bank_details();
        service.follow_channels();
        service.convert_transfers().await;
        if let Some(directory) = &service.config.backup_directory {
            tokio::spawn(service.clone().follow_backup_schedule(data_directory.join(directory)));
        }
        tokio::spawn(service.clone().follow_recovery(recovery_events, must_catch_up));
        tokio::spawn(service.endpoint.clone().resume_invitations());
        service
    }

    /// Returns the settings of `config.toml` at the start.
    pub fn get_config(&self) -> &Arc<Config> {
        &self.config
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
    async fn read_ledger<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T, ServiceError> + Send + 'static,
    ) -> Result<T, ServiceError> {
        self.engine.flush().await;
        let data_directory = self.data_directory.clone();
        self.run_blocking(move || query(&Reader::open(&data_directory)?)).await?
    }
}
