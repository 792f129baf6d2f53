//! Account codes, and invitations and limits in bulk from a CSV file that is keyed by them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use sinbrook_client::api::{Receipt, RequestEffect, SaveState, SetOffChange};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::import::limits::{AccountLimits, parse_limits};
use sinbrook_formats::table::fold_case;
use sinbrook_protocol::{Node, PublicKey, Signer, TrustlineId};
use sinbrook_store::local_settings::{InvitationRecord, InvitationState, LocalSettings, validate_label};
use utoipa::ToSchema;

use crate::issuing::describe_promised_code;
use crate::links::find_link;
use crate::own_side::build_own_party;
use crate::terms::build_amendment;
use crate::{InvitationRequest, LimitChange, Service, ServiceError};

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum AccountOutcome {
    /// Only in a preview: the row would get a new invitation.
    WouldInvite,
    /// Only in a preview: the limits of the trustline with the code would change.
    WouldChange,
    /// Only in a preview: the trustline or the open invitation has these limits.
    Unchanged,
    /// No trustline has the code, so the row has an invitation.
    Invited,
    /// The trustline with the code has the limits.
    Saved,
    /// The limits wait in the outbox. With `is_repeat` they are unchanged, and only overwrite a change that this node's
    /// disk may have lost while the peer is away.
    Queued,
    /// See `message`.
    Refused,
}

/// The result of one row.
#[derive(Serialize, ToSchema)]
pub struct AccountResult {
    #[serde(flatten)]
    limits: AccountLimits,
    result: AccountOutcome,
    /// Nothing changed, because the trustline or the open invitation had these limits.
    is_repeat: bool,
    /// The string to send to that firm.
    invitation: Option<String>,
    /// The firm of the trustline that has the code.
    peer_name: Option<String>,
    /// The cause of a refusal, or a warning.
    message: Option<String>,
}

impl AccountResult {
    fn new(limits: AccountLimits) -> Self {
        Self {
            limits,
            result: AccountOutcome::Unchanged,
            is_repeat: false,
            invitation: None,
            peer_name: None,
            message: None,
        }
    }

    fn with_error(self, error: ServiceError) -> Self {
        Self { result: AccountOutcome::Refused, is_repeat: false, message: Some(error.message), ..self }
    }
}

impl Service {
    /// Gives `account_code` to trustline `id`, or removes its code.
    pub async fn set_account_code(&self, id: TrustlineId, account_code: Option<String>) -> Result<(), ServiceError> {
        self.engine.read_uncommitted(move |node| find_link(node, id)).await?;
        let own_key = self.identity.get_public_key();
        let set_code = move |local_settings: &mut LocalSettings| {
            account_code.iter().try_for_each(|code| check_promised_code(local_settings, code, own_key, id))?;
            // An acceptance that completes later must not replace this code.
            let waiting = local_settings.invitations.values_mut().filter(|record| is_waiting_for(record, own_key, id));
            waiting.for_each(|record| record.account_code = None);
            local_settings.set_account_code(id, account_code).map_err(ServiceError::invalid)
        };
        self.local_settings.update(set_code).await
    }

    /// Sets the terms of each code in the CSV file `bytes` that has a trustline, and invites the others.
    pub async fn import_accounts(
        self: &Arc<Self>,
        bytes: &[u8],
        is_preview: bool,
    ) -> Result<Vec<AccountResult>, ServiceError> {
        let local_settings = self.local_settings.get();
        // Codes of an earlier release may differ only in the case of an accented letter, so the exact spelling wins.
        let folded_codes = local_settings.account_codes.iter().map(|(id, code)| (fold_case(code), *id));
        let ids: BTreeMap<_, _> =
            folded_codes.chain(local_settings.account_codes.iter().map(|(id, code)| (code.clone(), *id))).collect();
        let find_id = |code: &str| ids.get(code).or(ids.get(&fold_case(code))).copied();
        let unused = local_settings.invitations.values().filter(|record| record.state == InvitationState::Open);
        let predecessors = BTreeMap::from_iter(unused.filter_map(|record| Some((record.get_code_key()?, record))));
        let find_predecessor = |code: &str| predecessors.get(&fold_case(code)).copied();
        let is_known_code = |code: &str| find_id(code).is_some() || find_predecessor(code).is_some();
        let rows = parse_limits(bytes, &self.config.currency, &is_known_code).map_err(ServiceError::invalid)?;
        rows.iter()
            .try_for_each(|row| validate_label("account_code", &row.account_code))
            .map_err(ServiceError::invalid)?;

        let new_rows = rows.iter().filter(|row| find_id(&row.account_code).is_none());
        let requests = Vec::from_iter(new_rows.map(|row| build_request(row, find_predecessor(&row.account_code))));
        let known_rows = rows.iter().filter_map(|row| Some((find_id(&row.account_code)?, row.clone())));
        let mut changes = self.change_terms(known_rows.collect(), is_preview).await.into_iter();
        let mut invitations = match is_preview {
            true => self.add_invitations(&mut LocalSettings::clone(&local_settings), requests).into_iter(),
            false => self.issue_invitations(requests).await?.into_iter(),
        };
        let build_result = |row: AccountLimits| {
            if find_id(&row.account_code).is_some() {
                return changes.next().expect("each known row has a result");
            }
            let invitation = match invitations.next().expect("each new row has a result") {
                Ok(record) => record.invitation,
                Err(error) => return AccountResult::new(row).with_error(error),
            };
            let is_repeat = local_settings.invitations.contains_key(&invitation.get_id());
            let is_replacement =
                !is_repeat && find_predecessor(&row.account_code).is_some_and(|old| old.is_pending(read_wall_clock()));
            AccountResult {
                result: match (is_preview, is_repeat) {
                    (true, true) => AccountOutcome::Unchanged,
                    (true, false) => AccountOutcome::WouldInvite,
                    (false, _) => AccountOutcome::Invited,
                },
                is_repeat,
                invitation: (!is_preview).then(|| invitation.to_string()),
                message: is_replacement
                    .then(|| "This replaces the open invitation with this code, which then no longer works.".into()),
                ..AccountResult::new(row)
            }
        };
        Ok(rows.into_iter().map(build_result).collect())
    }

    /// Returns the result of each of `rows`, whose trustlines get their terms unless it `is_preview`.
    async fn change_terms(&self, rows: Vec<(TrustlineId, AccountLimits)>, is_preview: bool) -> Vec<AccountResult> {
        let preview_row = |node: &Node, (id, row): (_, AccountLimits)| {
            let link = match find_link(node, id) {
                Ok(link) => link,
                Err(error) => return (AccountResult::new(row).with_error(error.clone()), Err(error)),
            };
            let (limits, party) = (LimitChange::from(&row), build_own_party(node, link));
            let settings = [limits.list_settings(), get_set_off_change(&row).list_settings()].concat();
            let is_repeat = settings.iter().flatten().all(|setting| party.has_setting(setting));
            let preview = AccountResult {
                result: if is_repeat { AccountOutcome::Unchanged } else { AccountOutcome::WouldChange },
                is_repeat,
                peer_name: Some(node.get_trustline(link).get_peer_name().into()),
                message: limits.describe_lower_limits(node, link),
                ..AccountResult::new(row)
            };
            (preview, Ok((link, build_amendment(settings))))
        };
        let preview_all = move |node: &Node| rows.into_iter().map(|row| preview_row(node, row)).unzip();
        let (previews, changes): (Vec<_>, Vec<_>) = self.engine.read_uncommitted(preview_all).await;
        if is_preview {
            return previews;
        }
        let apply_receipt = |(preview, receipt): (AccountResult, Result<Receipt, _>)| match receipt {
            Ok(Receipt { state: SaveState::Saved, effect, .. }) => {
                AccountResult { result: AccountOutcome::Saved, is_repeat: effect != RequestEffect::New, ..preview }
            }
            // After a start, only the peer can tell whether this disk lacks a later change of the terms.
            Ok(_) if preview.is_repeat => {
                let message = "These are the terms at this end. They are sent again when the other firm is back.";
                AccountResult { result: AccountOutcome::Queued, message: Some(message.into()), ..preview }
            }
            Ok(_) => AccountResult { result: AccountOutcome::Queued, ..preview },
            Err(error) => preview.with_error(error),
        };
        previews.into_iter().zip(self.submit_changes(|_| changes).await).map(apply_receipt).collect()
    }
}

/// Fails if an open invitation has `account_code`, or a waiting acceptance of another trustline than `id`.
pub(crate) fn check_promised_code(
    local_settings: &LocalSettings,
    account_code: &str,
    own_key: PublicKey,
    id: TrustlineId,
) -> Result<(), ServiceError> {
    let (code_key, now) = (Some(fold_case(account_code)), read_wall_clock());
    let pending = local_settings.invitations.values().filter(|record| record.is_pending(now));
    let owner =
        pending.filter(|record| !is_waiting_for(record, own_key, id)).find(|record| record.get_code_key() == code_key);
    owner.map_or(Ok(()), |owner| Err(ServiceError::invalid(describe_promised_code(owner))))
}

fn is_waiting_for(record: &InvitationRecord, own_key: PublicKey, id: TrustlineId) -> bool {
    record.state == InvitationState::Waiting && TrustlineId::from_keys(own_key, record.invitation.inviter_key) == id
}

/// Returns the request for the invitation of `row`. An empty cell keeps the value of the code's unused `predecessor`.
fn build_request(row: &AccountLimits, predecessor: Option<&InvitationRecord>) -> InvitationRequest {
    let invitation = predecessor.map(|record| &record.invitation);
    let (terms, set_off) =
        (invitation.map(|old| old.terms), invitation.and_then(|old| Some(old.extension.as_ref()?.set_off)));
    InvitationRequest {
        granted_limit: row.granted_limit.or(terms.map(|terms| terms.granted_limit)),
        accepted_limit: row.accepted_limit.or(terms.map(|terms| terms.accepted_limit)),
        daily_approval_limit: row.daily_approval_limit.or_else(|| terms?.daily_approval_limit),
        set_off: Some(SetOffChange {
            enabled: row.set_off.or(set_off.map(|terms| terms.is_enabled)),
            after_due_date: row.after_due_date.or(set_off.map(|terms| terms.after_due_date)),
            delay_hours: row.delay_hours.or(set_off.map(|terms| terms.delay_hours)),
        }),
        account_code: Some(row.account_code.clone()),
        label: row.name.clone().or_else(|| predecessor?.label.clone()),
        peer_address: row.peer_address.clone().or_else(|| invitation?.peer_address.clone()),
        ..InvitationRequest::default()
    }
}

impl From<&AccountLimits> for LimitChange {
    fn from(&AccountLimits { granted_limit, accepted_limit, daily_approval_limit, .. }: &AccountLimits) -> Self {
        Self { granted_limit, accepted_limit, daily_approval_limit: daily_approval_limit.map(Some) }
    }
}

fn get_set_off_change(&AccountLimits { set_off, after_due_date, delay_hours, .. }: &AccountLimits) -> SetOffChange {
    SetOffChange { enabled: set_off, after_due_date, delay_hours }
}
