//! Account codes, and invitations and limits in bulk from a CSV file that is keyed by them.

use std::collections::BTreeMap;

use serde::Serialize;
use sinbrook_client::api::{Receipt, RequestEffect, SaveState, SetOffChange};
use sinbrook_engine::invitation::Draft;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::import::limits::{AccountLimits, parse_limits};
use sinbrook_formats::table::fold_case;
use sinbrook_protocol::{Node, TrustlineId};
use sinbrook_store::local_settings::{IssuedInvitation, LocalSettings, OmittedLimits, validate_label};
use utoipa::ToSchema;

use crate::links::find_link;
use crate::terms::{build_amendment, plan_change};
use crate::{LimitChange, Service, ServiceError};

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
    /// The limits wait in the outbox.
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

/// What an accepted row does.
struct RowEffect {
    outcome: AccountOutcome,
    /// The trustline or the open invitation had the limits before.
    is_repeat: bool,
    invitation: Option<String>,
    warning: Option<String>,
}

impl Service {
    /// Gives `account_code` to trustline `id`, or removes its code.
    pub async fn set_account_code(&self, id: TrustlineId, account_code: Option<String>) -> Result<(), ServiceError> {
        self.engine.read_uncommitted(move |node| find_link(node, id)).await?;
        let own_key = self.endpoint.invitations.own_key;
        let set_code = move |local_settings: &mut LocalSettings| {
            let waiting =
                local_settings.acceptances.iter_mut().filter(|(key, _)| TrustlineId::from_keys(own_key, **key) == id);
            waiting.for_each(|(_, acceptance)| acceptance.account_code = None);
            let check_code = |code: &String| local_settings.check_promised_code(code, own_key, id);
            account_code.iter().try_for_each(check_code).map_err(ServiceError::invalid)?;
            local_settings.set_account_code(id, account_code).map_err(ServiceError::invalid)?;
            Ok(())
        };
        self.local_settings.update(set_code).await
    }

    /// Sets the terms of each code in the CSV file `bytes` that has a trustline, and invites the others.
    pub async fn import_accounts(&self, bytes: &[u8], is_preview: bool) -> Result<Vec<AccountResult>, ServiceError> {
        let local_settings = self.local_settings.get();
        // Codes of an earlier release may differ only in the case of an accented letter, so the exact spelling wins.
        let folded_codes = local_settings.account_codes.iter().map(|(id, code)| (fold_case(code), *id));
        let ids: BTreeMap<_, _> =
            folded_codes.chain(local_settings.account_codes.iter().map(|(id, code)| (code.clone(), *id))).collect();
        let find_code = |code: &str| ids.get(code).or(ids.get(&fold_case(code))).copied();
        let find_id = |row: &AccountLimits| find_code(&row.account_code);
        let predecessors = index_unused_invitations(&local_settings);
        let is_known_code = |code: &str| find_code(code).is_some() || predecessors.contains_key(&fold_case(code));
        let rows = parse_limits(bytes, &self.config.currency, &is_known_code).map_err(ServiceError::invalid)?;
        rows.iter()
            .try_for_each(|row| validate_label("account_code", &row.account_code))
            .map_err(ServiceError::invalid)?;

        let drafts = build_drafts(&local_settings, rows.iter().filter(|row| find_id(row).is_none()));
        let changes: Vec<_> = rows.iter().filter_map(|row| Some((find_id(row)?, row.clone()))).collect();
        let mut peers = self.describe_peers(&changes).await;
        let mut receipts = self.change_limits(changes, is_preview).await.into_iter();
        // The invitations follow the changes, which would supersede one for a firm that has a second code.
        let mut invitations = self.invite_firms(drafts, is_preview).await?.into_iter();

        let build_result = |row: AccountLimits| {
            let effect = if find_id(&row).is_some() { receipts.next() } else { invitations.next() };
            let (peer_name, limit_warning) = peers.remove(&row.account_code).unzip();
            let RowEffect { outcome, is_repeat, invitation, warning } =
                effect.expect("each row has a result").unwrap_or_else(|error| RowEffect {
                    outcome: AccountOutcome::Refused,
                    is_repeat: false,
                    invitation: None,
                    warning: Some(error.message),
                });
            let result = if is_preview && is_repeat { AccountOutcome::Unchanged } else { outcome };
            let message = warning.or(limit_warning.flatten());
            AccountResult { limits: row, result, is_repeat, invitation, peer_name, message }
        };
        Ok(rows.into_iter().map(build_result).collect())
    }

    /// Returns, by the account code of each of `changes`, the peer's name and the warning about its lower limits.
    async fn describe_peers(
        &self,
        changes: &[(TrustlineId, AccountLimits)],
    ) -> BTreeMap<String, (String, Option<String>)> {
        let changes = changes.to_vec();
        let describe_all = move |node: &Node| {
            let describe_peer = |(id, row): (_, AccountLimits)| {
                let link = node.find_link(id)?;
                let warning = LimitChange::from(&row).describe_lower_limits(node, link);
                Some((row.account_code, (node.get_trustline(link).get_peer_name().to_owned(), warning)))
            };
            changes.into_iter().filter_map(describe_peer).collect()
        };
        self.engine.read_uncommitted(describe_all).await
    }

    async fn invite_firms(
        &self,
        drafts: Vec<Draft>,
        is_preview: bool,
    ) -> Result<Vec<Result<RowEffect, ServiceError>>, ServiceError> {
        let local_settings = self.local_settings.get();
        let (outcome, results) = if is_preview {
            (
                AccountOutcome::WouldInvite,
                self.endpoint.invitations.issue_all(&mut LocalSettings::clone(&local_settings), drafts),
            )
        } else {
            (AccountOutcome::Invited, self.issue_invitations(drafts).await?)
        };
        let (predecessors, now) = (index_unused_invitations(&local_settings), read_wall_clock());
        let build_effect = |issued: IssuedInvitation| {
            let is_repeat = local_settings.invitations.contains_key(&issued.invitation.get_id());
            let predecessor = issued.get_code_key().and_then(|code| predecessors.get(&code));
            let warning = (!is_repeat && predecessor.is_some_and(|predecessor| predecessor.is_open(now)))
                .then(|| "This replaces the open invitation with this code, which then no longer works.".into());
            RowEffect { outcome, is_repeat, invitation: (!is_preview).then(|| issued.invitation.to_string()), warning }
        };
        Ok(results.into_iter().map(|result| Ok(build_effect(result?))).collect())
    }

    async fn change_limits(
        &self,
        changes: Vec<(TrustlineId, AccountLimits)>,
        is_preview: bool,
    ) -> Vec<Result<RowEffect, ServiceError>> {
        let build_changes = move |node: &Node| -> Vec<_> {
            let build_change = |(id, row): (_, AccountLimits)| {
                let settings = [LimitChange::from(&row).list_settings(), get_set_off_change(&row).list_settings()];
                Ok((find_link(node, id)?, build_amendment(settings.into_iter().flatten())))
            };
            changes.into_iter().map(build_change).collect()
        };
        let build_effect = |outcome, is_repeat| RowEffect { outcome, is_repeat, invitation: None, warning: None };
        if is_preview {
            let preview_changes = move |node: &Node| {
                let preview_change =
                    |(link, body)| build_effect(AccountOutcome::WouldChange, plan_change(node, link, body).1.is_none());
                build_changes(node).into_iter().map(|change| change.map(preview_change)).collect()
            };
            return self.engine.read_uncommitted(preview_changes).await;
        }
        let convert_receipt = |receipt: Receipt| match receipt.state {
            SaveState::Saved => build_effect(AccountOutcome::Saved, receipt.effect != RequestEffect::New),
            SaveState::Queued => build_effect(AccountOutcome::Queued, false),
        };
        let receipts = self.submit_changes(build_changes).await;
        receipts.into_iter().map(|receipt| receipt.map(convert_receipt)).collect()
    }
}

/// Returns the unused invitations by their folded account codes.
fn index_unused_invitations(local_settings: &LocalSettings) -> BTreeMap<String, &IssuedInvitation> {
    let unused = local_settings.invitations.values().filter(|issued| issued.accepted_by.is_none());
    unused.filter_map(|issued| Some((issued.get_code_key()?, issued))).collect()
}

/// Returns the invitation of each row. An empty cell keeps the value of the code's unused invitation.
fn build_drafts<'a>(local_settings: &LocalSettings, rows: impl Iterator<Item = &'a AccountLimits>) -> Vec<Draft> {
    let predecessors = index_unused_invitations(local_settings);
    let build_draft = |row: &AccountLimits| {
        let predecessor = predecessors.get(&fold_case(&row.account_code));
        let invitation = predecessor.map(|issued| &issued.invitation);
        let set_off = invitation.and_then(|invitation| Some(invitation.extension.as_ref()?.set_off));
        let omitted = predecessor.map(|issued| issued.omitted_limits);
        Draft {
            omitted_limits: OmittedLimits {
                granted_limit: row.granted_limit.is_none() && omitted.is_none_or(|omitted| omitted.granted_limit),
                accepted_limit: row.accepted_limit.is_none() && omitted.is_none_or(|omitted| omitted.accepted_limit),
            },
            terms: LimitChange::from(row).apply(invitation.map(|invitation| invitation.terms).unwrap_or_default()),
            set_off: get_set_off_change(row).apply(set_off.unwrap_or(local_settings.default_set_off)),
            account_code: Some(row.account_code.clone()),
            label: row.name.clone().or_else(|| predecessor?.label.clone()),
            request_id: None,
            peer_address: row.peer_address.clone().or_else(|| invitation?.peer_address.clone()),
            expires_at: None,
        }
    };
    rows.map(build_draft).collect()
}

impl From<&AccountLimits> for LimitChange {
    fn from(&AccountLimits { granted_limit, accepted_limit, daily_approval_limit, .. }: &AccountLimits) -> Self {
        Self { granted_limit, accepted_limit, daily_approval_limit: daily_approval_limit.map(Some) }
    }
}

fn get_set_off_change(&AccountLimits { set_off, after_due_date, delay_hours, .. }: &AccountLimits) -> SetOffChange {
    SetOffChange { enabled: set_off, after_due_date, delay_hours }
}
