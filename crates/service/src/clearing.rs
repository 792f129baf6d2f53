//! The clearing switch and hours, the set-off terms of new trustlines, and write-offs.

use std::time::Duration;

use serde::Deserialize;
use sinbrook_client::api::{Clearing, SetOffChange};
use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_protocol::ledger::{SET_OFF_CLAUSE, Setting};
use sinbrook_protocol::{Node, TrustlineId};
use sinbrook_reports::settings::deserialize_present;
use sinbrook_store::clearing::{ClearingHours, ClearingSchedule, Override, get_time_zone_name};
use sinbrook_store::local_settings::{LocalSettings, WriteOff, validate_label};
use tokio::sync::watch;
use utoipa::ToSchema;

use crate::links::find_link;
use crate::{Freshness, Service, ServiceError};

/// The local time may step, as after a suspension or with daylight saving, so it is read this often.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// New settings. An omitted field stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClearingChange {
    /// The switch.
    pub enabled: Option<bool>,
    /// Null means all day.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<ClearingHours>)]
    pub hours: Option<Option<ClearingHours>>,
    /// Existing trustlines and invitations keep their terms.
    pub default_set_off: Option<SetOffChange>,
}

impl Service {
    /// Returns whether the node takes part in clearing.
    pub async fn get_clearing(&self) -> Clearing {
        let is_restored = self.engine.read_uncommitted(Node::is_restored).await;
        let schedule = *self.clearing.borrow();
        Clearing {
            enabled: schedule.is_enabled && !is_restored,
            hours: schedule.hours,
            time_zone: get_time_zone_name().ok(),
            default_set_off: Some(self.local_settings.get().default_set_off.into()),
            active: schedule.is_active() && !is_restored,
            set_off_clause: SET_OFF_CLAUSE.into(),
        }
    }

    /// Applies `change`. A value of `enabled` also confirms a restore, and the documents that wait for holders.
    pub async fn set_clearing(&self, change: ClearingChange) -> Result<Clearing, ServiceError> {
        if change.enabled.is_none() && change.hours.is_none() && change.default_set_off.is_none() {
            return Err(ServiceError::invalid("give enabled, hours or default_set_off"));
        }
        if let Some(hours) = change.hours.flatten() {
            hours.validate().and(get_time_zone_name()).map_err(ServiceError::invalid)?;
        }
        if change.default_set_off.is_some() && change.enabled.is_none() {
            // The terms are one setting, and the change takes its other fields from the stored one.
            self.require_freshness(Freshness::Unverified, "a change of default_set_off").await?;
        }
        let find_restore =
            |node: &Node| Some((node.get_restored_at().filter(|_| node.is_restored())?, node.has_heard_all_holders()));
        let restore = self.engine.read_uncommitted(find_restore).await.filter(|_| change.enabled.is_some());
        // Logins and invitations end only if a holder that has not answered may know of their revocation.
        let confirmed_restore = restore.and_then(|(restored_at, is_complete)| (!is_complete).then_some(restored_at));
        let config = self.config.clone();
        let change_settings = move |local_settings: &mut LocalSettings| {
            local_settings.default_set_off =
                change.default_set_off.unwrap_or_default().apply(local_settings.default_set_off);
            if let Some(value) = change.enabled {
                local_settings.clearing_switch = Some(Override { value, configured: config.clearing });
            }
            if let Some(value) = change.hours {
                local_settings.clearing_hours = Some(Override { value, configured: config.clearing_hours });
            }
            local_settings.confirmed_restore = local_settings.confirmed_restore.max(confirmed_restore);
            local_settings.remove_access_before_restore();
            local_settings
                .default_set_off
                .to_settings()
                .iter()
                .try_for_each(Setting::validate)
                .map_err(ServiceError::invalid)
        };
        self.local_settings.update(change_settings).await?;
        self.apply_schedule().await;
        let now = self.engine.read_time();
        if restore.is_some() {
            self.engine.update(move |node| node.confirm_restore(now)).await;
        } else if change.enabled.is_some() {
            self.engine.update(move |node| node.confirm_outbox(now)).await;
        }
        change.enabled.inspect(|_| self.gate.confirm_directory());
        self.engine.store_decisions().await;
        Ok(self.get_clearing().await)
    }

    /// Puts the stored clearing switch and hours into effect.
    pub(crate) async fn apply_schedule(&self) {
        let schedule = self.config.get_clearing_schedule(&self.local_settings.get());
        self.clearing.send_replace(schedule);
        self.engine.set_clearing(schedule.is_active()).await;
    }

    /// Notes that the peer of trustline `id` is gone for good. The log and the balance stay as they are.
    pub async fn write_off_trustline(&self, id: TrustlineId, note: Option<String>) -> Result<WriteOff, ServiceError> {
        note.iter().try_for_each(|note| validate_label("note", note)).map_err(ServiceError::invalid)?;
        let add_note = move |local_settings: &mut LocalSettings| {
            let written_off_at =
                local_settings.write_offs.get(&id).map_or_else(jiff::Timestamp::now, |old| old.written_off_at);
            local_settings.write_offs.entry(id).insert_entry(WriteOff { written_off_at, note }).get().clone()
        };
        self.change_write_off(id, add_note).await
    }

    /// Undoes the write-off of trustline `id`.
    pub async fn delete_write_off(&self, id: TrustlineId) -> Result<(), ServiceError> {
        let removed = self.change_write_off(id, move |local_settings| local_settings.write_offs.remove(&id)).await?;
        removed.map(drop).ok_or_else(|| ServiceError::not_found("the trustline is not written off"))
    }

    /// Saves `change`, and then tells the engine whether trustline `id` is written off.
    async fn change_write_off<T: Send + 'static>(
        &self,
        id: TrustlineId,
        change: impl FnOnce(&mut LocalSettings) -> T + Send + 'static,
    ) -> Result<T, ServiceError> {
        self.engine.read_uncommitted(move |node| find_link(node, id)).await?;
        let result = self.local_settings.update(move |settings| Ok::<_, ServiceError>(change(settings))).await?;
        let (now, settings) = (self.engine.read_time(), self.local_settings.clone());
        self.engine
            .update(move |node| node.set_trustline_clearing(now, id, !settings.get().write_offs.contains_key(&id)))
            .await;
        self.engine.store_decisions().await;
        Ok(result)
    }
}

/// Switches clearing at the start and the end of the clearing hours. It sleeps while there are none.
pub(crate) async fn follow_schedule(engine: EngineHandle, mut schedule: watch::Receiver<ClearingSchedule>) {
    while schedule.wait_for(|schedule| schedule.hours.is_some()).await.is_ok() {
        let is_active = schedule.borrow().is_active();
        engine.set_clearing(is_active).await;
        while matches!(schedule.has_changed(), Ok(false)) && schedule.borrow().is_active() == is_active {
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
        }
    }
}
