//! The contacts of a running node, and their only writer.

use std::path::Path;
use std::sync::Arc;

use tokio::sync::{Mutex, Semaphore, watch};

use super::Contacts;
use crate::config::ConfigError;

/// Each change rewrites the file, so a longer queue would outlast its clients.
const MAX_WAITING_CHANGES: usize = 1024;

/// The contacts of a running node.
pub struct ContactBook {
    /// A change waits for it without a thread, because each thread's allocator would keep a copy of the contacts.
    writer: Arc<Mutex<ContactWriter>>,
    waiting_changes: Semaphore,
    current: watch::Receiver<Arc<Contacts>>,
}

/// Exclusive access to `contacts.json`.
pub(crate) struct ContactWriter {
    data_directory: Box<Path>,
    current: watch::Sender<Arc<Contacts>>,
    /// A write has failed, so the file may differ from `current`.
    has_failed: bool,
    is_closed: bool,
}

impl ContactWriter {
    /// Applies `change` durably, or not at all if it fails. It blocks.
    pub fn apply_change<T, E: From<ConfigError>>(
        &mut self,
        change: impl FnOnce(&mut Contacts) -> Result<T, E>,
    ) -> Result<T, E> {
        let old_contacts = self.current.borrow().clone();
        let mut contacts = Contacts::clone(&old_contacts);
        let result = change(&mut contacts)?;
        if self.has_failed || contacts != *old_contacts {
            self.has_failed = true;
            contacts.save(&self.data_directory)?;
            self.has_failed = false;
            self.current.send_replace(contacts.into());
        }
        Ok(result)
    }

    /// Refuses all later changes, because the node is about to stop.
    pub fn close(&mut self) {
        self.is_closed = true;
    }
}

impl ContactBook {
    /// Reads the contacts in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Arc<Self>, ConfigError> {
        let (sender, current) = watch::channel(Contacts::load(data_directory)?.into());
        let writer = ContactWriter {
            data_directory: data_directory.into(),
            current: sender,
            has_failed: false,
            is_closed: false,
        };
        let waiting_changes = Semaphore::new(MAX_WAITING_CHANGES);
        Ok(Arc::new(Self { writer: Arc::new(Mutex::new(writer)), waiting_changes, current }))
    }

    /// Returns the durable contacts.
    pub fn get(&self) -> Arc<Contacts> {
        self.current.borrow().clone()
    }

    /// Returns once the durable contacts satisfy `condition`.
    pub(crate) async fn wait_until(&self, condition: impl Fn(&Contacts) -> bool) {
        self.current.clone().wait_for(|contacts| condition(contacts)).await.expect("the book has the sender");
    }

    /// Applies `change` durably, or not at all if it fails. Changes run one at a time, and a started one cannot be
    /// cancelled.
    pub async fn update<T: Send + 'static, E: From<ConfigError> + Send + 'static>(
        &self,
        change: impl FnOnce(&mut Contacts) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        self.run_exclusively(|writer| writer.apply_change(change)).await
    }

    /// Runs `task` on another thread, while no other change runs.
    pub(crate) async fn run_exclusively<T: Send + 'static, E: From<ConfigError> + Send + 'static>(
        &self,
        task: impl FnOnce(&mut ContactWriter) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let permit = self.waiting_changes.try_acquire();
        let _permit = permit.map_err(|_| ConfigError::Unavailable("too many changes of contacts.json are waiting"))?;
        let mut writer = self.writer.clone().lock_owned().await;
        if writer.is_closed {
            return Err(ConfigError::Unavailable("the node is restarting").into());
        }
        let (result, _writer) =
            tokio::task::spawn_blocking(move || (task(&mut writer), writer)).await.expect("no change panics");
        result
    }
}
