//! The local settings of a running node, and their only writer.

use std::sync::Arc;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::storage::Record;
use sinbrook_protocol::{Node, Time};
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::LocalSettings;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, watch};

use crate::event_loop::EngineHandle;

/// A longer queue would outlast its clients.
const MAX_WAITING_CHANGES: usize = 1024;

/// The local settings of a running node.
pub struct SettingsStore {
    /// A change waits for it without a thread, because each thread's allocator would keep a copy of the local settings.
    writer: Arc<Mutex<SettingsWriter>>,
    waiting_changes: Semaphore,
    current: watch::Receiver<Arc<LocalSettings>>,
}

/// Exclusive access to the local settings.
pub struct SettingsWriter {
    engine: EngineHandle,
    current: watch::Sender<Arc<LocalSettings>>,
    is_closed: bool,
}

impl SettingsWriter {
    /// Applies `change` durably, or not at all if it fails. It blocks.
    pub fn apply_change<T, E>(&mut self, change: impl FnOnce(&mut LocalSettings) -> Result<T, E>) -> Result<T, E> {
        let old_settings = self.current.borrow().clone();
        let mut local_settings = LocalSettings::clone(&old_settings);
        let result = change(&mut local_settings)?;
        let (changes, stamp) = (local_settings.list_changes(&old_settings), read_wall_clock());
        if !changes.is_empty() {
            let records = changes.into_iter().map(move |(key, value)| Record { key, stamp, value });
            let write_records = |node: &mut Node| records.for_each(|record| node.write_record(record));
            Handle::current().block_on(self.engine.write(write_records));
            self.replace_settings(local_settings);
        }
        Ok(result)
    }

    /// Applies `change`, which the node derives by itself and would derive again. Each decision of a lost run prevails over
    /// it, because its stamp only follows that of the value which it replaces. It is skipped while a record is merged.
    pub(crate) fn apply_derived_change(&mut self, change: impl FnOnce(&mut LocalSettings)) {
        let old_settings = self.current.borrow().clone();
        let mut local_settings = LocalSettings::clone(&old_settings);
        change(&mut local_settings);
        let records = local_settings.list_changes(&old_settings).into_iter();
        let records = records.map(|(key, value)| Record { key, stamp: Time::default(), value });
        let write_records = |node: &mut Node| {
            let is_merging = node.is_restored() && node.get_recovery_status().is_waiting;
            records.filter(|_| !is_merging).for_each(|record| node.write_record(record));
            !is_merging
        };
        if Handle::current().block_on(self.engine.write(write_records)) {
            self.replace_settings(local_settings);
        }
    }

    /// Takes `local_settings` that the ledger has already.
    pub fn replace_settings(&mut self, local_settings: LocalSettings) {
        self.current.send_replace(local_settings.into());
    }

    /// Refuses all later changes, because the node is about to stop.
    pub fn close(&mut self) {
        self.is_closed = true;
    }
}

impl SettingsStore {
    /// Takes the stored `local_settings`, whose changes `engine` writes.
    pub fn new(local_settings: LocalSettings, engine: EngineHandle) -> Arc<Self> {
        let (sender, current) = watch::channel(local_settings.into());
        let writer = Arc::new(Mutex::new(SettingsWriter { engine, current: sender, is_closed: false }));
        Arc::new(Self { writer, waiting_changes: Semaphore::new(MAX_WAITING_CHANGES), current })
    }

    /// Returns the durable local settings.
    pub fn get(&self) -> Arc<LocalSettings> {
        self.current.borrow().clone()
    }

    /// Returns once the durable local settings satisfy `condition`.
    pub(crate) async fn wait_until(&self, condition: impl Fn(&LocalSettings) -> bool) {
        self.current
            .clone()
            .wait_for(|local_settings| condition(local_settings))
            .await
            .expect("the book has the sender");
    }

    /// Applies `change` durably, or not at all if it fails. Changes run one at a time, and a started one cannot be
    /// cancelled.
    pub async fn update<T: Send + 'static, E: From<ConfigError> + Send + 'static>(
        &self,
        change: impl FnOnce(&mut LocalSettings) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        self.run_exclusively(|writer| writer.apply_change(change)).await
    }

    /// Runs `task` on another thread, while no other change runs.
    pub async fn run_exclusively<T: Send + 'static, E: From<ConfigError> + Send + 'static>(
        &self,
        task: impl FnOnce(&mut SettingsWriter) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let permit = self.waiting_changes.try_acquire();
        let _permit = permit.map_err(|_| ConfigError::Unavailable("too many changes of the settings are waiting"))?;
        let mut writer = self.writer.clone().lock_owned().await;
        if writer.is_closed {
            return Err(ConfigError::Unavailable("the node is restarting").into());
        }
        let (result, _writer) =
            tokio::task::spawn_blocking(move || (task(&mut writer), writer)).await.expect("no change panics");
        result
    }
}
