//! When the books catch up: before each read as far as it needs, and in the background once their file exists.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use serde_json::json;
use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_engine::settings_store::SettingsStore;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::storage::TrustlineRecord;
use sinbrook_protocol::{PublicKey, Time, TrustlineId};
use sinbrook_reports::exports::{LegacyExports, SetOffExports};
use sinbrook_reports::{LedgerReader, Projection, QueryScope, ReportError, Snapshot};
use sinbrook_store::config::ConfigError;
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;

/// How long commits accumulate before the background task applies them.
const CATCH_UP_DELAY: Duration = Duration::from_secs(1);

/// The further delay while those commits have only a few lifts. Catching up costs several times the CPU time of a lift,
/// and the engine ends the delay before a read would have much to apply.
const LIFT_CATCH_UP_DELAY: Duration = Duration::from_mins(5);

/// With more lifts than this within [`CATCH_UP_DELAY`] the node is in a clearing burst, and the background task waits.
const BURST_LIFT_COUNT: u64 = 10;

/// The books of a running node.
pub struct ReportDatabase {
    projection: Projection,
    own_key: PublicKey,
    data_directory: Box<Path>,
    engine: EngineHandle,
    local_settings: Arc<SettingsStore>,
    /// Held from the snapshot of an export until it is recorded, so that the next export sees that record.
    pub export_lock: Mutex<()>,
    /// Held while the background task or a page of all trustlines catches up. The next such page waits here, where it
    /// takes none of the threads for queries.
    pub catch_up_queue: Arc<tokio::sync::Mutex<()>>,
    background_start: Once,
}

impl ReportDatabase {
    /// Must be called on the runtime.
    pub fn new(
        data_directory: &Path,
        own_key: PublicKey,
        engine: EngineHandle,
        local_settings: Arc<SettingsStore>,
    ) -> Arc<Self> {
        let projection = Projection::new(data_directory, own_key);
        let books = Arc::new(Self {
            projection,
            own_key,
            data_directory: data_directory.into(),
            engine,
            local_settings,
            export_lock: Mutex::new(()),
            catch_up_queue: Arc::default(),
            background_start: Once::new(),
        });
        if books.projection.has_file() {
            books.start_following();
        }
        books
    }

    /// Runs `query` on books that have everything in `ledger`, and again on new books if it finds damage. It blocks.
    pub fn run_query<T>(
        self: &Arc<Self>,
        ledger: &Reader,
        query: impl Fn(&Snapshot) -> Result<T, ReportError>,
    ) -> Result<T, ReportError> {
        self.run_scoped_query(ledger, QueryScope::All, query)
    }

    /// Does the same on books that have only the entries of `scope` for certain.
    pub fn run_scoped_query<T>(
        self: &Arc<Self>,
        ledger: &Reader,
        scope: QueryScope,
        query: impl Fn(&Snapshot) -> Result<T, ReportError>,
    ) -> Result<T, ReportError> {
        self.start_following();
        let (departures, local_settings) = (self.read_departures(ledger)?, self.local_settings.get());
        let run_once =
            || self.projection.run_query(ledger, (&departures, &local_settings.account_codes), scope, &query);
        match run_once() {
            Err(error) if error.needs_rebuild() => run_once(),
            result => result,
        }
    }

    fn read_departures(&self, ledger: &Reader) -> Result<BTreeMap<TrustlineId, Time>, ReportError> {
        let local_settings = self.local_settings.get();
        let write_offs = local_settings.write_offs.iter().map(|(id, write_off)| (*id, write_off.written_off_at));
        let has_blocks = local_settings.peer_keys.values().any(|keys| keys.block.is_some())
            || !local_settings.unkeyed_blocks.is_empty();
        let records = if has_blocks { LedgerReader::read_trustlines(ledger)? } else { Vec::new() };
        let blocks = records.into_iter().filter_map(|TrustlineRecord { peer_key, state, .. }| {
            let id = TrustlineId::from_keys(self.own_key, peer_key);
            let key = local_settings.get_key_policy(id).get_signing_key(
                &state,
                Side::from_keys(peer_key, self.own_key),
                peer_key,
            );
            Some((id, local_settings.find_key_block(id, key)?.blocked_at))
        });
        let departures = blocks.chain(write_offs).map(|(id, time)| (id, Time(time.as_microsecond())));
        Ok(departures.collect())
    }

    /// See [`Projection::sync_commits`].
    pub fn sync_commits(&self) -> std::io::Result<()> {
        self.projection.sync_commits()
    }

    /// Returns the numbered exports of set-offs, unless those of an earlier release must be converted first.
    pub fn find_exports(&self) -> Option<SetOffExports> {
        let local_settings = self.local_settings.get();
        local_settings
            .export_times
            .is_empty()
            .then(|| SetOffExports(local_settings.set_off_exports.values().cloned().collect()))
    }

    /// Returns those exports, or the conversion of the earlier ones against the logs of `snapshot`.
    pub fn read_exports(&self, snapshot: &Snapshot) -> Result<SetOffExports, ReportError> {
        let local_settings = self.local_settings.get();
        if let Some(exports) = self.find_exports() {
            return Ok(exports);
        }
        let fields =
            json!({"export_times": local_settings.export_times, "export_closings": local_settings.export_closings});
        let converted = serde_json::from_value::<LegacyExports>(fields)?.convert_exports(snapshot)?.0;
        // A holder may have returned later exports to a node with a backup of that release.
        let mut exports = BTreeMap::from_iter(converted.into_iter().map(|export| (export.get_id(), export)));
        exports.extend(local_settings.set_off_exports.clone());
        Ok(SetOffExports(exports.into_values().collect()))
    }

    /// Stores `exports`, which continue those of [`Self::read_exports`]. It keeps any that a holder has returned since.
    pub async fn save_exports(&self, exports: SetOffExports) -> Result<(), ConfigError> {
        let add_exports = move |local_settings: &mut LocalSettings| {
            local_settings.set_off_exports.extend(exports.0.into_iter().map(|export| (export.get_id(), export)));
            (local_settings.export_times, local_settings.export_closings) = Default::default();
            Ok(())
        };
        self.local_settings.update::<_, ConfigError>(add_exports).await?;
        self.engine.store_decisions().await;
        Ok(())
    }

    fn start_following(self: &Arc<Self>) {
        self.background_start.call_once(|| drop(tokio::spawn(self.clone().run_projection_task())));
    }

    /// Keeps any books close to the ledger, so that a read has little to apply.
    /// It sleeps while nothing is committed.
    async fn run_projection_task(self: Arc<Self>) {
        let (mut commits, mut bookings) = (self.engine.watch_commits(), self.engine.watch_bookings());
        // The books may be behind from an earlier run.
        commits.mark_changed();
        bookings.mark_changed();
        let mut is_checked = false;
        while commits.changed().await.is_ok() {
            tokio::time::timeout(LIFT_CATCH_UP_DELAY, bookings.changed()).await.ok();
            self.wait_until_burst_ends().await;
            commits.mark_unchanged();
            bookings.mark_unchanged();
            let (books, guard) = (self.clone(), Cell::new(Some(self.catch_up_queue.clone().lock_owned().await)));
            let was_checked = std::mem::replace(&mut is_checked, true);
            let check_pages = move |snapshot: &Snapshot| {
                guard.take();
                if was_checked { Ok(()) } else { snapshot.check_pages() }
            };
            let catch_up = move || books.run_query(&Reader::open(&books.data_directory)?, check_pages);
            if self.projection.has_file()
                && let Ok(Err(error)) = tokio::task::spawn_blocking(catch_up).await
            {
                tracing::warn!("the books cannot catch up: {error}");
            }
        }
    }

    async fn wait_until_burst_ends(&self) {
        loop {
            let lift_count = self.count_finished_lifts().await;
            tokio::time::sleep(CATCH_UP_DELAY).await;
            if self.count_finished_lifts().await - lift_count <= BURST_LIFT_COUNT {
                return;
            }
        }
    }

    async fn count_finished_lifts(&self) -> u64 {
        self.engine
            .read_uncommitted(|node| {
                node.get_statistics().committed_lift_count + node.get_statistics().aborted_lift_count
            })
            .await
    }
}
