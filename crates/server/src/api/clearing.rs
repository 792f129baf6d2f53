//! The clearing switch, the clearing hours, and the set-off terms of new trustlines.

use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_engine::event_loop::EngineHandle;
use sinbrook_protocol::Node;
use sinbrook_protocol::ledger::{SET_OFF_CLAUSE, Setting};
use sinbrook_reports::settings::{SetOffControl, deserialize_present};
use sinbrook_store::clearing::{ClearingHours, ClearingSchedule, Override, get_time_zone_name};
use sinbrook_store::local_settings::LocalSettings;
use tokio::sync::watch;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::terms::SetOffChange;
use super::{ApiError, AppState, Json};

/// The local time may step, as after a suspension or with daylight saving, so it is read this often.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the node takes part in clearing.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Clearing {
    /// The switch.
    pub enabled: bool,
    /// Null means all day.
    pub hours: Option<ClearingHours>,
    /// The time zone of `hours`. Null if the node's `TZ` is invalid.
    pub time_zone: Option<String>,
    /// The set-off terms with which this firm opens a new trustline.
    // Only the answer of a node of an earlier release lacks it.
    #[schema(value_type = SetOffControl)]
    pub default_set_off: Option<SetOffControl>,
    /// The switch is on, and it is within the hours now.
    pub active: bool,
    /// What a firm accepts with an invitation or a consent.
    pub set_off_clause: String,
}

/// New settings. An omitted field stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ClearingChange {
    enabled: Option<bool>,
    /// Null means all day.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<ClearingHours>)]
    hours: Option<Option<ClearingHours>>,
    /// Existing trustlines and invitations keep their terms.
    default_set_off: Option<SetOffChange>,
}

impl Clearing {
    async fn read(state: &AppState) -> Self {
        let is_restored = state.engine.read_uncommitted(Node::is_restored).await;
        let schedule = *state.clearing.borrow();
        Self {
            enabled: schedule.is_enabled && !is_restored,
            hours: schedule.hours,
            time_zone: get_time_zone_name().ok(),
            default_set_off: Some(state.local_settings.get().default_set_off.into()),
            active: schedule.is_active() && !is_restored,
            set_off_clause: SET_OFF_CLAUSE.into(),
        }
    }
}

impl AppState {
    /// Puts the stored clearing switch and hours into effect.
    async fn apply_schedule(&self) {
        let schedule = self.config.get_clearing_schedule(&self.local_settings.get());
        self.clearing.send_replace(schedule);
        self.engine.set_clearing(schedule.is_active()).await;
    }

    /// Puts all stored settings into effect, after the recovery record has changed them.
    pub(crate) async fn apply_settings(&self) {
        self.engine.apply_restrictions(self.local_settings.clone()).await;
        self.apply_schedule().await;
    }
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_clearing, put_clearing))
}

/// Show whether clearing is on
#[utoipa::path(get, path = "/v1/clearing", tag = "node", responses((status = 200, body = Clearing)))]
async fn get_clearing(State(state): State<AppState>) -> Json<Clearing> {
    Json(Clearing::read(&state).await)
}

/// Switch clearing on or off, or set its hours or the terms of new trustlines
///
/// The switch and the hours override those of `config.toml` until that is edited. Lifts that have started still finish.
/// Giving `enabled` confirms a restore that no holder has completed, which sends the earlier queued documents.
#[utoipa::path(put, path = "/v1/clearing", tag = "node", request_body = ClearingChange,
    responses((status = 200, body = Clearing)))]
async fn put_clearing(
    State(state): State<AppState>,
    Json(change): Json<ClearingChange>,
) -> Result<Json<Clearing>, ApiError> {
    if change.enabled.is_none() && change.hours.is_none() && change.default_set_off.is_none() {
        return Err(ApiError::invalid("give enabled, hours or default_set_off"));
    }
    if let Some(hours) = change.hours.flatten() {
        hours.validate().and(get_time_zone_name()).map_err(ApiError::invalid)?;
    }
    // In a task, so that a client that disconnects cannot leave the engine and the ledger different.
    tokio::spawn(change_clearing(state.clone(), change)).await.map_err(ApiError::internal)??;
    Ok(Json(Clearing::read(&state).await))
}

async fn change_clearing(state: AppState, change: ClearingChange) -> Result<(), ApiError> {
    let find_restore = |node: &Node| node.get_restored_at().filter(|_| node.is_restored());
    let confirmed_restore = state.engine.read_uncommitted(find_restore).await.filter(|_| change.enabled.is_some());
    let config = state.config.clone();
    let change_settings = move |local_settings: &mut LocalSettings| {
        local_settings.default_set_off =
            change.default_set_off.unwrap_or_default().apply(local_settings.default_set_off);
        if let Some(value) = change.enabled {
            local_settings.clearing_switch = Some(Override { value, configured: config.clearing });
        }
        if let Some(value) = change.hours {
            local_settings.clearing_hours = Some(Override { value, configured: config.clearing_hours });
        }
        // No holder has told whether they were used or revoked since.
        local_settings
            .invitations
            .retain(|_, issued| issued.accepted_by.is_some() || Some(issued.created_at) > confirmed_restore);
        local_settings.default_set_off.to_settings().iter().try_for_each(Setting::validate).map_err(ApiError::invalid)
    };
    state.local_settings.update(change_settings).await?;
    state.apply_schedule().await;
    if confirmed_restore.is_some() {
        let now = state.engine.read_time();
        state.engine.update(move |node| node.confirm_restore(now)).await;
    }
    state.engine.store_decisions().await;
    Ok(())
}

/// Switches clearing at the start and the end of the clearing hours. It sleeps while there are none.
pub(super) async fn follow_schedule(engine: EngineHandle, mut schedule: watch::Receiver<ClearingSchedule>) {
    while schedule.wait_for(|schedule| schedule.hours.is_some()).await.is_ok() {
        let is_active = schedule.borrow().is_active();
        engine.set_clearing(is_active).await;
        while matches!(schedule.has_changed(), Ok(false)) && schedule.borrow().is_active() == is_active {
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
        }
    }
}
