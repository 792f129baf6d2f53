//! The clearing switch, the clearing hours, and the set-off terms of new trustlines.

use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_books::report::settings::{SetOffControl, deserialize_present};
use sinbrook_protocol::ledger::{SET_OFF_CLAUSE, Setting};
use tokio::sync::watch;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::terms::SetOffChange;
use super::{ApiError, AppState, Json};
use crate::clearing::{ClearingHours, ClearingSchedule, get_time_zone_name};
use crate::config::Config;
use crate::contacts::Contacts;
use crate::engine::EngineHandle;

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
    fn new(state: &AppState) -> Self {
        let schedule = *state.clearing.borrow();
        Self {
            enabled: schedule.is_enabled,
            hours: schedule.hours,
            time_zone: get_time_zone_name().ok(),
            default_set_off: Some(state.contacts.get().default_set_off.into()),
            active: schedule.is_active(),
            set_off_clause: SET_OFF_CLAUSE.into(),
        }
    }
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_clearing, put_clearing))
}

/// Show whether clearing is on
#[utoipa::path(get, path = "/v1/clearing", tag = "node", responses((status = 200, body = Clearing)))]
async fn get_clearing(State(state): State<AppState>) -> Json<Clearing> {
    Json(Clearing::new(&state))
}

/// Switch clearing on or off, or set its hours or the terms of new trustlines
///
/// The switch and the hours are kept in `config.toml`, so they survive a restart and the loss of the ledger. Lifts that have
/// started still finish. After a restore, giving `enabled` confirms it, which sends the backup's queued documents.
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
    if let Some(change) = change.default_set_off {
        let change_terms = move |contacts: &mut Contacts| {
            contacts.default_set_off = change.apply(contacts.default_set_off);
            contacts.default_set_off.to_settings().iter().try_for_each(Setting::validate).map_err(ApiError::invalid)
        };
        state.contacts.update(change_terms).await?;
    }
    if change.enabled.is_some() && state.contacts.get().unconfirmed_restore.is_some() {
        // The documents come first, so that no lift passes a hold among them.
        let now = state.engine.read_time();
        state.engine.update(move |node| node.leave_restored_mode(now)).await;
        state.contacts.update(|contacts| Ok::<_, ApiError>(contacts.unconfirmed_restore.take())).await?;
    }
    // The file is written on this thread, so no other request and no disconnect can come between the two steps.
    if let Some(hours) = change.hours {
        Config::save_clearing_hours(&state.data_directory, hours)?;
        state.clearing.send_modify(|schedule| schedule.hours = hours);
    }
    if let Some(is_enabled) = change.enabled {
        Config::save_clearing(&state.data_directory, is_enabled)?;
        state.clearing.send_modify(|schedule| schedule.is_enabled = is_enabled);
    }
    let clearing = Clearing::new(&state);
    state.engine.set_clearing(clearing.active).await;
    Ok(Json(clearing))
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
