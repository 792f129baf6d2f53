//! The routes that take files of invoices.

use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use axum::http::StatusCode;
use serde::Deserialize;
use sinbrook_books::import::{ColumnLayout, ConfirmedLayouts, FormatOptions, ImportError};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, AppState, Json};
use crate::contacts::Contacts;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PreviewQuery {
    /// Changes nothing, and returns what the request would do.
    #[serde(default)]
    pub dry_run: bool,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_layouts))
}

/// Get the confirmed layouts of CSV files
///
/// Each key is a header, and its value the `columns` parameter that applies to files with that header.
#[utoipa::path(get, path = "/v1/imports/layouts", tag = "documents",
    responses((status = 200, body = std::collections::BTreeMap<String, String>)))]
async fn get_layouts(State(state): State<AppState>) -> Json<ConfirmedLayouts> {
    Json(state.contacts.get().confirmed_layouts.clone())
}

/// Fails if one of `layouts` needs confirmation, and otherwise remembers the confirmed ones. A preview does neither.
pub(super) async fn confirm_layouts(
    state: &AppState,
    preview: &PreviewQuery,
    layouts: Vec<&ColumnLayout>,
) -> Result<(), ApiError> {
    let mut confirmations = Vec::new();
    for layout in layouts.into_iter().filter(|_| !preview.dry_run) {
        layout.check_confirmed()?;
        confirmations.extend(layout.confirmation.clone());
    }
    if confirmations.is_empty() {
        return Ok(());
    }
    let remember_layouts = move |contacts: &mut Contacts| {
        contacts.confirmed_layouts.extend(confirmations);
        Ok(())
    };
    state.contacts.update(remember_layouts).await
}

/// Runs `parse` on another thread, with the body, and `format` with the confirmed layouts and the node's currency.
pub(super) async fn parse_body<T: Send + 'static>(
    state: &AppState,
    body: Result<Bytes, BytesRejection>,
    mut format: FormatOptions,
    parse: impl FnOnce(&[u8], &FormatOptions) -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    let body = body.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => ImportError::TooLarge.into(),
        _ => ApiError::bad_request(rejection.body_text()),
    })?;
    format.confirmed_layouts = state.contacts.get().confirmed_layouts.clone();
    format.default_currency = Some(state.config.currency.clone());
    format.own_name.clone_from(&state.config.name);
    state.service.run_blocking(move || parse(&body, &format)).await?
}

impl From<ImportError> for ApiError {
    fn from(error: ImportError) -> Self {
        match error {
            ImportError::TooLarge => Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error),
            ImportError::UnconfirmedLayout(_) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "unconfirmed_layout", error)
            }
            _ => Self::invalid(error),
        }
    }
}
