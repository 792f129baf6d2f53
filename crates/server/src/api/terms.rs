//! Changing this firm's limits and set-off terms on a trustline, and closing and reopening it.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_engine::invitation::Statement;
use sinbrook_engine::profile::{build_change, build_own_party};
use sinbrook_protocol::ledger::{Document, DocumentBody, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Side, Terms};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use sinbrook_reports::settings::deserialize_present;
use tokio::sync::oneshot;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::documents::ReceiptResponse;
use super::{ApiError, AppState, Json, Path, Receipt};

/// New limits. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct LimitChange {
    /// The most that the peer may owe this firm.
    #[schema(value_type = Option<String>)]
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the peer.
    #[schema(value_type = Option<String>)]
    pub accepted_limit: Option<Amount>,
    /// The sum of the peer's invoices that is approved automatically per day. Null means `accepted_limit`.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<String>)]
    pub daily_approval_limit: Option<Option<Amount>>,
}

/// New set-off terms. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetOffChange {
    /// Whether anything is set off.
    pub enabled: Option<bool>,
    /// No invoice is set off before its due date.
    pub after_due_date: Option<bool>,
    /// No invoice is set off until this many hours after it was saved.
    pub delay_hours: Option<u16>,
}

/// New set-off terms of one trustline. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TrustlineSetOffChange {
    /// Whether anything is set off.
    enabled: Option<bool>,
    /// No invoice is set off before its due date.
    after_due_date: Option<bool>,
    /// No invoice is set off until this many hours after it was saved.
    delay_hours: Option<u16>,
    /// Lifts stay provisional until the cut-off. If either firm switches this off, they are final at once.
    corrections: Option<bool>,
    /// This firm attests that it announces each transfer to the peer before it sends it. The peer's imported invoices can
    /// then be set off whatever their dates.
    payment_run: Option<bool>,
}

impl SetOffChange {
    /// Returns `terms` with this change.
    pub(super) fn apply(self, terms: SetOffTerms) -> SetOffTerms {
        SetOffTerms {
            is_enabled: self.enabled.unwrap_or(terms.is_enabled),
            after_due_date: self.after_due_date.unwrap_or(terms.after_due_date),
            delay_hours: self.delay_hours.unwrap_or(terms.delay_hours),
        }
    }

    pub(super) fn list_settings(self) -> [Option<Setting>; 3] {
        [
            self.enabled.map(Setting::SetOffEnabled),
            self.after_due_date.map(Setting::AfterDueDate),
            self.delay_hours.map(Setting::DelayHours),
        ]
    }
}

impl LimitChange {
    /// Returns `terms` with this change.
    pub fn apply(self, terms: Terms) -> Terms {
        Terms {
            granted_limit: self.granted_limit.unwrap_or(terms.granted_limit),
            accepted_limit: self.accepted_limit.unwrap_or(terms.accepted_limit),
            daily_approval_limit: self.daily_approval_limit.unwrap_or(terms.daily_approval_limit),
        }
    }

    /// Returns a warning if the peer's side keeps one of the limits of this change lower.
    pub fn describe_lower_limits(self, node: &Node, link: LinkId) -> Option<String> {
        let view = node.get_trustline(link);
        let peer = Some(&view.record.state.parties[view.side.get_opposite()]).filter(|peer| peer.has_opened())?.terms;
        let limits = [
            ("its debt", self.granted_limit, peer.accepted_limit),
            ("this firm's debt", self.accepted_limit, peer.granted_limit),
        ];
        let lower_limits = limits.into_iter().filter(|&(_, own_limit, peer_limit)| Some(peer_limit) < own_limit);
        let clauses = Vec::from_iter(lower_limits.map(|(debt, _, limit)| format!("{debt} is limited to {limit}")));
        let clauses = Some(clauses.join(", and ")).filter(|text| !text.is_empty())?;
        Some(format!("The other firm must raise its side too. Until then, {clauses}."))
    }

    pub fn list_settings(self) -> [Option<Setting>; 3] {
        [
            self.granted_limit.map(Setting::GrantedLimit),
            self.accepted_limit.map(Setting::AcceptedLimit),
            self.daily_approval_limit.map(Setting::DailyApprovalLimit),
        ]
    }
}

/// The side that a request names, and what it states about it.
type Change = Result<(LinkId, DocumentBody), ApiError>;

/// Returns the document body with the `settings` that are given.
pub(super) fn build_amendment(settings: impl IntoIterator<Item = Option<Setting>>) -> DocumentBody {
    DocumentBody::Amend(settings.into_iter().flatten().collect())
}

/// Returns what `body` states about this firm's side of `link`, and its document unless that would change nothing.
pub(super) fn plan_change(node: &Node, link: LinkId, body: DocumentBody) -> (Statement, Option<(LinkId, Document)>) {
    let DocumentBody::Amend(settings) = &body else { return (Statement::Change, build_change(node, link, body)) };
    let (settings, view) = (settings.clone(), node.get_trustline(link));
    let is_first_opening = settings.contains(&Setting::Open) && !view.record.state.parties[view.side].has_opened();
    let document = if settings.is_empty() { None } else { build_change(node, link, body) };
    // A restatement also gets a document while the log may be incomplete.
    let party = build_own_party(node, link);
    let is_restatement = document.is_none() || settings.iter().all(|setting| party.has_setting(setting));
    (if is_restatement || is_first_opening { Statement::Settings(settings) } else { Statement::Change }, document)
}

/// Derives changes from the current terms and issues them in one step, so that concurrent requests lose none.
pub(super) async fn submit_changes(
    state: &AppState,
    build_changes: impl FnOnce(&Node) -> Vec<Change> + Clone + Send + 'static,
) -> Vec<Result<Receipt, ApiError>> {
    let list_changes = build_changes.clone();
    let list_statements = move |node: &Node| -> Vec<_> {
        let build_statement = |(link, body)| (node.get_trustline(link).id, plan_change(node, link, body).0);
        list_changes(node).into_iter().map(|change| change.ok().map(build_statement)).collect()
    };
    let statements = state.engine.read_uncommitted(list_statements).await;
    let change_count = statements.len();
    if let Err(error) = state.endpoint.invitations.record_statements(statements.into_iter().flatten().collect()).await {
        return vec![Err(error.into()); change_count];
    }
    let (flag_sender, unchanged_flags) = oneshot::channel::<Vec<_>>();
    let submit = state.service.submit_documents(move |node| {
        let build_document = |change: Change| change.map(|(link, body)| plan_change(node, link, body).1);
        let changes = Vec::from_iter(build_changes(node).into_iter().map(build_document));
        flag_sender.send(changes.iter().map(|change| matches!(change, Ok(None))).collect()).ok();
        changes.into_iter().filter_map(Result::transpose).collect()
    });
    let mut results = submit.await.into_iter();
    let unchanged_flags = unchanged_flags.await.unwrap_or_default();
    // An unchanged state counts as saved only once it is durable at this end.
    state.engine.read(|_| ()).await;
    let take_result = |is_unchanged: bool| {
        let result = if is_unchanged { None } else { results.next() };
        result.unwrap_or_else(|| Ok(Receipt::without_effect("the trustline is as requested already")))
    };
    unchanged_flags.into_iter().map(take_result).collect()
}

/// Issues the change that `build_body` derives for trustline `id`.
async fn submit_change(
    state: &AppState,
    id: TrustlineId,
    build_body: impl FnOnce(&Node, LinkId) -> DocumentBody + Clone + Send + 'static,
) -> Result<Receipt, ApiError> {
    let links = state.links;
    let build_changes = move |node: &Node| {
        vec![links.find_link(node, id).map(|link| (link, build_body(node, link))).map_err(Into::into)]
    };
    submit_changes(state, build_changes).await.remove(0)
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(put_limits))
        .routes(routes!(put_set_off))
        .routes(routes!(finalize_set_offs))
        .routes(routes!(post_consent))
        .routes(routes!(close_trustline))
        .routes(routes!(reopen_trustline))
}

/// Change this firm's limits
///
/// A limit below the current debt stops new debt, and leaves the balance as it is.
#[utoipa::path(put, path = "/v1/trustlines/{id}/limits", tag = "trustlines", params(("id" = String, Path)),
    request_body = LimitChange, responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn put_limits(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(change): Json<LimitChange>,
) -> Result<ReceiptResponse, ApiError> {
    let mut receipt = submit_change(&state, id, move |_, _| build_amendment(change.list_settings())).await?;
    if let Some(warning) = state.engine.read(move |node| change.describe_lower_limits(node, node.find_link(id)?)).await
    {
        *receipt.message.get_or_insert("Saved.".into()) += &format!(" {warning}");
    }
    Ok(ReceiptResponse(receipt))
}

/// Change when this firm allows set-offs
///
/// The stricter of the two firms' terms apply in both directions, also to the invoices that are open already. A lift
/// that has reserved its amount still finishes.
#[utoipa::path(put, path = "/v1/trustlines/{id}/set-off", tag = "trustlines", params(("id" = String, Path)),
    request_body = TrustlineSetOffChange, responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn put_set_off(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
    Json(change): Json<TrustlineSetOffChange>,
) -> Result<ReceiptResponse, ApiError> {
    let TrustlineSetOffChange { enabled, after_due_date, delay_hours, corrections, payment_run } = change;
    let own_settings = [corrections.map(Setting::Corrections), payment_run.map(Setting::PaymentRun)];
    let settings = SetOffChange { enabled, after_due_date, delay_hours }.list_settings();
    let build_body = move |_: &Node, _| build_amendment(settings.into_iter().chain(own_settings));
    submit_change(&state, id, build_body).await.map(ReceiptResponse)
}

/// Make the provisional amount a final set-off now
///
/// It then pays invoices, and has a notice. What unfinished lifts have reserved of it follows when they end.
#[utoipa::path(post, path = "/v1/trustlines/{id}/finalize", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn finalize_set_offs(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    let links = state.links;
    let build_document = move |node: &Node| {
        let link = links.find_link(node, id)?;
        let view = node.get_trustline(link);
        let is_final =
            Side::ALL.into_iter().all(|debtor| view.record.state.get_provisional_amount(debtor) == Amount::ZERO);
        // A repeat is the same document until the log grows.
        let number = format!("finalize {:.16}", view.record.state.head.hash.to_string());
        Ok((!is_final).then_some((link, Document { number, body: DocumentBody::Finalize })))
    };
    let mut results =
        state.service.submit_documents(move |node| Vec::from_iter(build_document(node).transpose())).await;
    results
        .pop()
        .unwrap_or_else(|| Ok(Receipt::without_effect("nothing is provisional on this trustline")))
        .map(ReceiptResponse)
}

/// Record that this firm accepts the set-off clause with the current terms
///
/// An invitation does this for both firms. It remains for trustlines that were opened by key or by an older release.
#[utoipa::path(post, path = "/v1/trustlines/{id}/consent", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn post_consent(State(state): State<AppState>, Path(id): Path<TrustlineId>) -> Result<ReceiptResponse, ApiError> {
    let build_consent = |node: &Node, link| {
        let terms = node.get_trustline(link).record.state.get_set_off_terms();
        let consent = Setting::Consent { clause_version: SET_OFF_CLAUSE_VERSION, terms };
        DocumentBody::Amend(vec![consent])
    };
    submit_change(&state, id, build_consent).await.map(ReceiptResponse)
}

/// Close this firm's side
///
/// Invoices stop in both directions. Payments, credit notes and set-offs can still settle the balance.
#[utoipa::path(post, path = "/v1/trustlines/{id}/close", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn close_trustline(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    submit_change(&state, id, |_, _| DocumentBody::Close).await.map(ReceiptResponse)
}

/// Reopen this firm's side
///
/// Its limits and set-off terms are those that it had. Invoices need both sides open.
#[utoipa::path(post, path = "/v1/trustlines/{id}/reopen", tag = "trustlines", params(("id" = String, Path)),
    responses((status = "2XX", description = "As for an invoice", body = Receipt)))]
async fn reopen_trustline(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
) -> Result<ReceiptResponse, ApiError> {
    submit_change(&state, id, |_, _| DocumentBody::Amend(vec![Setting::Open])).await.map(ReceiptResponse)
}
