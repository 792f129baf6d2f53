//! Opens this firm's side of a trustline, changes its limits and set-off terms, and closes it.

use serde::Deserialize;
use sinbrook_client::api::{OpenReceipt, OpenRequest, Receipt, SetOffChange};
use sinbrook_engine::invitation::Statement;
use sinbrook_engine::profile::{build_change, build_own_party};
use sinbrook_protocol::ledger::{
    Document, DocumentBody, Profile, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Side, Terms,
};
use sinbrook_protocol::{Amount, LinkId, Node, PublicKey, Signer, TrustlineId};
use sinbrook_reports::settings::deserialize_present;
use sinbrook_store::address::validate_peer_address;
use tokio::sync::oneshot;
use utoipa::ToSchema;

use crate::links::find_link;
use crate::{Service, ServiceError};

/// New limits. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitChange {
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

/// New set-off terms of one trustline. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrustlineSetOffChange {
    /// Whether anything is set off.
    pub enabled: Option<bool>,
    /// No invoice is set off before its due date.
    pub after_due_date: Option<bool>,
    /// No invoice is set off until this many hours after it was saved.
    pub delay_hours: Option<u16>,
    /// Lifts stay provisional until the cut-off. If either firm switches this off, they are final at once.
    pub corrections: Option<bool>,
    /// This firm attests that it announces each transfer to the peer before it sends it. The peer's imported invoices can
    /// then be set off whatever their dates.
    pub payment_run: Option<bool>,
}

impl LimitChange {
    /// Returns `terms` with this change.
    pub(crate) fn apply(self, terms: Terms) -> Terms {
        Terms {
            granted_limit: self.granted_limit.unwrap_or(terms.granted_limit),
            accepted_limit: self.accepted_limit.unwrap_or(terms.accepted_limit),
            daily_approval_limit: self.daily_approval_limit.unwrap_or(terms.daily_approval_limit),
        }
    }

    /// Returns a warning if the peer's side keeps one of the limits of this change lower.
    pub(crate) fn describe_lower_limits(self, node: &Node, link: LinkId) -> Option<String> {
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

    pub(crate) fn list_settings(self) -> [Option<Setting>; 3] {
        [
            self.granted_limit.map(Setting::GrantedLimit),
            self.accepted_limit.map(Setting::AcceptedLimit),
            self.daily_approval_limit.map(Setting::DailyApprovalLimit),
        ]
    }
}

/// The side that a request names, and what it states about it.
type Change = Result<(LinkId, DocumentBody), ServiceError>;

/// A trustline, and the document that opens this side unless it is already open as requested.
struct Opening {
    trustline_id: TrustlineId,
    document: Option<(LinkId, Document)>,
    statement: Statement,
}

impl Service {
    /// Opens this firm's side with each peer of `requests`, or replaces its terms. An `Err` item is passed through.
    pub async fn open_trustlines(
        &self,
        requests: Vec<Result<OpenRequest, ServiceError>>,
    ) -> Result<Vec<Result<OpenReceipt, ServiceError>>, ServiceError> {
        let (own_key, profile) = (self.identity.get_public_key(), self.config.get_profile());
        let set_off = self.local_settings.get().default_set_off;
        let add_all = move |node: &mut Node| -> Vec<_> {
            requests.into_iter().map(|request| add_trustline(node, own_key, &profile, set_off, request?)).collect()
        };
        let openings = self.engine.update(add_all).await;
        let statements = openings.iter().flatten().map(|opening| (opening.trustline_id, opening.statement.clone()));
        self.endpoint.invitations.record_statements(statements.collect()).await?;
        let documents = openings.iter().flatten().filter_map(|opening| opening.document.clone()).collect();
        let mut results = self.engine.submit_all(documents).await.into_iter();
        let mut build_receipt = |opening: Opening| {
            let result = opening.document.and_then(|_| results.next()).transpose()?;
            let Receipt { state, effect, .. } =
                result.map_or_else(|| Receipt::without_effect("it is open"), Into::into);
            Ok(OpenReceipt { trustline_id: opening.trustline_id, state, effect })
        };
        Ok(openings.into_iter().map(|opening| build_receipt(opening?)).collect())
    }

    /// Changes this firm's limits on trustline `id`.
    pub async fn set_limits(&self, id: TrustlineId, change: LimitChange) -> Result<Receipt, ServiceError> {
        let mut receipt = self.submit_change(id, move |_, _| build_amendment(change.list_settings())).await?;
        if let Some(warning) =
            self.engine.read(move |node| change.describe_lower_limits(node, node.find_link(id)?)).await
        {
            *receipt.message.get_or_insert("Saved.".into()) += &format!(" {warning}");
        }
        Ok(receipt)
    }

    /// Changes this firm's set-off terms on trustline `id`.
    pub async fn set_set_off_terms(
        &self,
        id: TrustlineId,
        change: TrustlineSetOffChange,
    ) -> Result<Receipt, ServiceError> {
        let TrustlineSetOffChange { enabled, after_due_date, delay_hours, corrections, payment_run } = change;
        let own_settings = [corrections.map(Setting::Corrections), payment_run.map(Setting::PaymentRun)];
        let settings = SetOffChange { enabled, after_due_date, delay_hours }.list_settings();
        self.submit_change(id, move |_, _| build_amendment(settings.into_iter().chain(own_settings))).await
    }

    /// Records that this firm accepts the set-off clause with the current terms of trustline `id`.
    pub async fn record_consent(&self, id: TrustlineId) -> Result<Receipt, ServiceError> {
        let build_consent = |node: &Node, link| {
            let terms = node.get_trustline(link).record.state.get_set_off_terms();
            DocumentBody::Amend(vec![Setting::Consent { clause_version: SET_OFF_CLAUSE_VERSION, terms }])
        };
        self.submit_change(id, build_consent).await
    }

    /// Reopens or closes this firm's side of trustline `id`.
    pub async fn set_side_open(&self, id: TrustlineId, is_open: bool) -> Result<Receipt, ServiceError> {
        let body = if is_open { DocumentBody::Amend(vec![Setting::Open]) } else { DocumentBody::Close };
        self.submit_change(id, |_, _| body).await
    }

    /// Makes the provisional amount of trustline `id` a final set-off.
    pub async fn finalize_set_offs(&self, id: TrustlineId) -> Result<Receipt, ServiceError> {
        let build_document = move |node: &Node| {
            let link = find_link(node, id)?;
            let view = node.get_trustline(link);
            let is_final =
                Side::ALL.into_iter().all(|debtor| view.record.state.get_provisional_amount(debtor) == Amount::ZERO);
            // A repeat is the same document until the log grows.
            let number = format!("finalize {:.16}", view.record.state.head.hash.to_string());
            Ok((!is_final).then_some((link, Document { number, body: DocumentBody::Finalize })))
        };
        let mut results = self.submit_documents(move |node| Vec::from_iter(build_document(node).transpose())).await;
        results.pop().unwrap_or_else(|| Ok(Receipt::without_effect("nothing is provisional on this trustline")))
    }

    /// Derives changes from the current terms and issues them in one step, so that concurrent requests lose none.
    pub(crate) async fn submit_changes(
        &self,
        build_changes: impl FnOnce(&Node) -> Vec<Change> + Clone + Send + 'static,
    ) -> Vec<Result<Receipt, ServiceError>> {
        let list_changes = build_changes.clone();
        let list_statements = move |node: &Node| -> Vec<_> {
            let build_statement = |(link, body)| (node.get_trustline(link).id, plan_change(node, link, body).0);
            list_changes(node).into_iter().map(|change| change.ok().map(build_statement)).collect()
        };
        let statements = self.engine.read_uncommitted(list_statements).await;
        let change_count = statements.len();
        if let Err(error) =
            self.endpoint.invitations.record_statements(statements.into_iter().flatten().collect()).await
        {
            return vec![Err(error.into()); change_count];
        }
        let (flag_sender, unchanged_flags) = oneshot::channel::<Vec<_>>();
        let submit = self.submit_documents(move |node| {
            let build_document = |change: Change| change.map(|(link, body)| plan_change(node, link, body).1);
            let changes = Vec::from_iter(build_changes(node).into_iter().map(build_document));
            flag_sender.send(changes.iter().map(|change| matches!(change, Ok(None))).collect()).ok();
            changes.into_iter().filter_map(Result::transpose).collect()
        });
        let mut results = submit.await.into_iter();
        let unchanged_flags = unchanged_flags.await.unwrap_or_default();
        // An unchanged state counts as saved only once it is durable at this end.
        self.engine.read(|_| ()).await;
        let take_result = |is_unchanged: bool| {
            let result = if is_unchanged { None } else { results.next() };
            result.unwrap_or_else(|| Ok(Receipt::without_effect("the trustline is as requested already")))
        };
        unchanged_flags.into_iter().map(take_result).collect()
    }

    /// Issues the change that `build_body` derives for trustline `id`.
    async fn submit_change(
        &self,
        id: TrustlineId,
        build_body: impl FnOnce(&Node, LinkId) -> DocumentBody + Clone + Send + 'static,
    ) -> Result<Receipt, ServiceError> {
        let build_changes = move |node: &Node| vec![find_link(node, id).map(|link| (link, build_body(node, link)))];
        self.submit_changes(build_changes).await.remove(0)
    }
}

/// Returns the document body with the `settings` that are given.
pub(crate) fn build_amendment(settings: impl IntoIterator<Item = Option<Setting>>) -> DocumentBody {
    DocumentBody::Amend(settings.into_iter().flatten().collect())
}

/// Returns what `body` states about this firm's side of `link`, and its document unless that would change nothing.
pub(crate) fn plan_change(node: &Node, link: LinkId, body: DocumentBody) -> (Statement, Option<(LinkId, Document)>) {
    let DocumentBody::Amend(settings) = &body else { return (Statement::Change, build_change(node, link, body)) };
    let (settings, view) = (settings.clone(), node.get_trustline(link));
    let is_first_opening = settings.contains(&Setting::Open) && !view.record.state.parties[view.side].has_opened();
    let document = if settings.is_empty() { None } else { build_change(node, link, body) };
    // A restatement also gets a document while the log may be incomplete.
    let party = build_own_party(node, link);
    let is_restatement = document.is_none() || settings.iter().all(|setting| party.has_setting(setting));
    (if is_restatement || is_first_opening { Statement::Settings(settings) } else { Statement::Change }, document)
}

fn add_trustline(
    node: &mut Node,
    own_key: PublicKey,
    profile: &Profile,
    default_set_off: SetOffTerms,
    request: OpenRequest,
) -> Result<Opening, ServiceError> {
    let OpenRequest { peer_key, address, granted_limit, accepted_limit, daily_approval_limit } = request;
    if peer_key == own_key {
        return Err(ServiceError::invalid("peer_key is this node's own key"));
    }
    address
        .iter()
        .try_for_each(|address| validate_peer_address(address, Some(peer_key)))
        .map_err(ServiceError::invalid)?;
    let terms = Terms { granted_limit, accepted_limit, daily_approval_limit };
    terms.to_settings().iter().try_for_each(Setting::validate).map_err(ServiceError::invalid)?;

    let link = node.add_trustline(peer_key, address);
    let mut settings = Setting::list_opening(profile.clone(), terms);
    let trustline = node.get_trustline(link);
    let has_opened = trustline.record.state.parties[trustline.side].has_opened();
    if !has_opened {
        settings.extend(default_set_off.list_restrictions());
    }
    let (statement, document) = plan_change(node, link, DocumentBody::Amend(settings));
    Ok(Opening { trustline_id: trustline.id, document, statement })
}
