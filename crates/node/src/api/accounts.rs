//! Account codes, and invitations and limits in bulk from a CSV file that is keyed by them.

use std::collections::BTreeMap;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_books::table::{Column, Row, Table, TableError};
use sinbrook_protocol::trustline::Terms;
use sinbrook_protocol::{Node, TrustlineId};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::RawBody;
use super::invitations::issue_invitations;
use super::terms::{LimitChange, submit_changes};
use super::{ApiError, AppState, Batch, Json, Path, SaveState};
use crate::contacts::{Contacts, validate_label};
use crate::invitation::Draft;

const MAX_ROWS: usize = 10_000;

/// The peer's code in this firm's accounting system, which the peer does not see.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AccountCode {
    /// Unique among the trustlines, ignoring letter case. Null removes the code.
    account_code: Option<String>,
}

struct AccountRow {
    account_code: String,
    name: Option<String>,
    peer_address: Option<String>,
    limits: LimitChange,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum RowOutcome {
    /// No trustline has the code, so the row has an invitation.
    Invited,
    /// The trustline with the code has the limits.
    Saved,
    /// The limits wait in the outbox.
    Queued,
    /// See `message`.
    Refused,
}

/// The result of one row.
#[derive(Serialize, ToSchema)]
struct RowResult {
    account_code: String,
    name: Option<String>,
    result: RowOutcome,
    /// The string to send to that firm.
    invitation: Option<String>,
    /// The cause of a refusal.
    message: Option<String>,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(put_account_code)).routes(routes!(import_accounts))
}

/// Set a trustline's account code
#[utoipa::path(put, path = "/v1/trustlines/{id}/account-code", tag = "trustlines", params(("id" = String, Path)),
    request_body = AccountCode, responses((status = 200, body = AccountCode)))]
async fn put_account_code(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(request): Json<AccountCode>,
) -> Result<Json<AccountCode>, ApiError> {
    state.engine.look_up(move |node| state.links.find_link(node, id)).await?;
    let set_code = move |contacts: &mut Contacts| {
        contacts.set_account_code(id, request.account_code.clone()).map_err(ApiError::invalid)?;
        Ok(Json(request))
    };
    state.contacts.update(set_code).await
}

/// Invite firms and set limits from a CSV file
///
/// The columns are `account_code` and any of `granted_limit`, `accepted_limit`, `daily_approval_limit`, `name` and
/// `peer_address`. A code that a trustline has sets its limits, where an empty cell changes nothing. Any other code gets
/// an invitation. A repeat is harmless, and returns the same invitations.
#[utoipa::path(post, path = "/v1/accounts/import", tag = "invitations",
    request_body(content = String, content_type = "application/octet-stream"), responses((status = 200, body = Batch<RowResult>)))]
async fn import_accounts(
    State(state): State<AppState>,
    RawBody(body): RawBody,
) -> Result<Json<Batch<RowResult>>, ApiError> {
    let rows = parse_rows(&body).map_err(ApiError::invalid)?;
    let contacts = state.contacts.get();
    let ids: BTreeMap<_, _> =
        contacts.account_codes.iter().map(|(id, code)| (code.to_ascii_lowercase(), *id)).collect();
    let find_id = |row: &AccountRow| ids.get(&row.account_code.to_ascii_lowercase()).copied();

    let drafts = rows.iter().filter(|row| find_id(row).is_none()).map(AccountRow::build_draft).collect();
    let mut invitations = issue_invitations(&state, drafts).await?.into_iter();
    let changes: Vec<_> = rows.iter().filter_map(|row| Some((find_id(row)?, row.limits))).collect();
    let build_all = move |node: &Node| {
        changes.into_iter().map(|(id, change)| change.build_document(node, state.links, id)).collect()
    };
    let mut receipts = submit_changes(&state, build_all).await.into_iter();

    let build_result = |row: AccountRow| {
        let outcome = match find_id(&row) {
            Some(_) => receipts.next().expect("each change has a result").map(|receipt| match receipt.state {
                SaveState::Saved => (RowOutcome::Saved, None),
                SaveState::Queued => (RowOutcome::Queued, None),
            }),
            None => (invitations.next().expect("each draft has a result").map_err(ApiError::from))
                .map(|issued| (RowOutcome::Invited, Some(issued.invitation.to_string()))),
        };
        let message = outcome.as_ref().err().map(|error| error.detail.message.clone());
        let (result, invitation) = outcome.unwrap_or((RowOutcome::Refused, None));
        RowResult { account_code: row.account_code, name: row.name, result, invitation, message }
    };
    Ok(Json(Batch { items: rows.into_iter().map(build_result).collect() }))
}

impl AccountRow {
    fn build_draft(&self) -> Draft {
        Draft {
            terms: self.limits.apply(Terms::default()),
            set_off: Default::default(),
            account_code: Some(self.account_code.clone()),
            label: self.name.clone(),
            peer_address: self.peer_address.clone(),
            expires_at: None,
        }
    }
}

/// Reads the whole file before anything changes.
fn parse_rows(bytes: &[u8]) -> Result<Vec<AccountRow>, TableError> {
    let table = Table::open(bytes, &["account_code"])?;
    let (code, name, address) =
        (table.get_column("account_code")?, table.find_column("name")?, table.find_column("peer_address")?);
    let (granted, accepted) = (table.find_column("granted_limit")?, table.find_column("accepted_limit")?);
    let daily_approval = table.find_column("daily_approval_limit")?;
    if granted.or(accepted).or(daily_approval).is_none() {
        return Err(TableError::MissingColumns("granted_limit or accepted_limit".into()));
    }
    let mut row_numbers = BTreeMap::new();
    let parse_row = |row: Result<Row, TableError>| {
        let row = row?;
        let account_code = row.get_text(code);
        validate_label("account_code", account_code).map_err(|cause| row.create_error(cause))?;
        if let Some(earlier) = row_numbers.insert(account_code.to_ascii_lowercase(), row.number) {
            return Err(row.create_error(format_args!("account_code {account_code:?} is also in row {earlier}")));
        }
        if row_numbers.len() > MAX_ROWS {
            return Err(row.create_error(format_args!("a file may have at most {MAX_ROWS} rows")));
        }
        let is_filled = |column: &Column<'_>| !row.get_text(*column).is_empty();
        let get_text = |column: Option<_>| column.filter(is_filled).map(|column| row.get_text(column).to_owned());
        let parse_limit =
            |column: Option<_>| column.filter(is_filled).map(|column| row.parse_amount(column)).transpose();
        let limits = LimitChange {
            granted_limit: parse_limit(granted)?,
            accepted_limit: parse_limit(accepted)?,
            daily_approval_limit: parse_limit(daily_approval)?.map(Some),
        };
        Ok(AccountRow {
            account_code: account_code.into(),
            name: get_text(name),
            peer_address: get_text(address),
            limits,
        })
    };
    table.read_rows().map(parse_row).collect()
}
