//! Opens this firm's side of a trustline, changes its limits and set-off terms, and closes it.

use std::collections::BTreeMap;

use serde::Deserialize;
use sinbrook_client::api::{OpenReceipt, OpenRequest, Receipt, SetOffChange};
use sinbrook_engine::invitation::has_side_opened;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, Profile, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Side, Terms,
};
use sinbrook_protocol::{Amount, LinkId, Node, PublicKey, Signer, TrustlineId};
use sinbrook_reports::settings::deserialize_present;
use sinbrook_store::address::validate_peer_address;
use tokio::sync::oneshot;
use utoipa::ToSchema;

use crate::links::find_link;
use crate::own_side::{build_change, build_new_change, build_own_party};
use crate::{Service, ServiceError};

/// New limits. An omitted field stays as it is.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitChange {
    /// The most that the peer may owe this firm.
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the peer.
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

/// A trustline, and the change of this firm's side.
type Change = Result<(LinkId, DocumentBody), ServiceError>;

impl Service {
    /// Opens this firm's side with each peer of `requests`, or replaces its terms. An `Err` item is passed through.
    pub async fn open_trustlines(
        &self,
        requests: Vec<Result<OpenRequest, ServiceError>>,
    ) -> Vec<Result<OpenReceipt, ServiceError>> {
        let (own_key, profile) = (self.identity.get_public_key(), self.config.get_profile());
        let set_off = self.local_settings.get().get_opening_set_off();
        let add_all = move |node: &mut Node| -> Vec<_> {
            requests.into_iter().map(|request| add_trustline(node, own_key, &profile, set_off, request?)).collect()
        };
        let openings = self.engine.update(add_all).await;
        let ids = Vec::from_iter(openings.iter().map(|opening| opening.as_ref().ok().map(|(id, _)| *id)));
        let receipts = self.submit_changes(|_| openings.into_iter().map(|opening| Ok(opening?.1)).collect()).await;
        let build_receipt = |(receipt, id): (Result<Receipt, _>, Option<_>)| {
            receipt.map(|Receipt { state, effect, .. }| OpenReceipt {
                trustline_id: id.expect("a refused item has no receipt"),
                state,
                effect,
            })
        };
        receipts.into_iter().zip(ids).map(build_receipt).collect()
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
        if enabled == Some(true) {
            self.check_not_collected(id).await?;
        }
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
        let profile = self.config.get_profile();
        let build_reopening = move |node: &Node, link| {
            // A closed side gets no announcement of a new profile.
            let party = build_own_party(node, link);
            let is_outdated =
                party.has_opened() && party.profile.currency == profile.currency && party.profile != profile;
            let profile_settings = profile.into_settings().into_iter().filter(|_| is_outdated);
            DocumentBody::Amend([Setting::Open].into_iter().chain(profile_settings).collect())
        };
        match is_open {
            true => self.submit_change(id, build_reopening).await,
            false => self.submit_change(id, |_, _| DocumentBody::Close).await,
        }
    }

    /// Makes the provisional amount of trustline `id` a final set-off.
    pub async fn finalize_set_offs(&self, id: TrustlineId) -> Result<Receipt, ServiceError> {
        let build_document = move |node: &Node| {
            let link = find_link(node, id)?;
            let view = node.get_trustline(link);
            let is_final =
                Side::ALL.into_iter().all(|debtor| view.record.state.get_provisional_amount(debtor) == Amount::ZERO);
            if !node.is_log_complete(link) {
                // An old disk may lack a provisional amount, and the use of the number below.
                return Ok(build_new_change(DocumentBody::Finalize).map(|document| (link, document)));
            }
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
        build_changes: impl FnOnce(&Node) -> Vec<Change> + Send + 'static,
    ) -> Vec<Result<Receipt, ServiceError>> {
        let (flag_sender, unchanged_flags) = oneshot::channel::<Vec<_>>();
        let submit = self.submit_documents(move |node| {
            // The node does not have the earlier documents of this batch yet, so its state cannot judge a later change.
            let mut last_documents = BTreeMap::<LinkId, Document>::new();
            let mut build_document = |(link, body): (LinkId, DocumentBody)| {
                let document = match last_documents.get(&link) {
                    Some(last) if last.body == body => last.clone(),
                    Some(_) => build_new_change(body)?,
                    None => build_change(node, link, body)?.1,
                };
                last_documents.insert(link, document.clone());
                Some((link, document))
            };
            let changes = Vec::from_iter(build_changes(node).into_iter().map(|change| change.map(&mut build_document)));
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
        build_body: impl FnOnce(&Node, LinkId) -> DocumentBody + Send + 'static,
    ) -> Result<Receipt, ServiceError> {
        let build_changes = move |node: &Node| vec![find_link(node, id).map(|link| (link, build_body(node, link)))];
        self.submit_changes(build_changes).await.remove(0)
    }
}

/// Returns the document body with the `settings` that are given.
pub(crate) fn build_amendment(settings: impl IntoIterator<Item = Option<Setting>>) -> DocumentBody {
    DocumentBody::Amend(settings.into_iter().flatten().collect())
}

/// Adds the trustline of `request`, and returns its id with the change that opens this firm's side.
fn add_trustline(
    node: &mut Node,
    own_key: PublicKey,
    profile: &Profile,
    default_set_off: SetOffTerms,
    request: OpenRequest,
) -> Result<(TrustlineId, (LinkId, DocumentBody)), ServiceError> {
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
    // Only `reopen` ends a closure, so that the repeat of an old request does not.
    if has_opened || has_side_opened(node, trustline.id) && !build_own_party(node, link).is_open {
        settings.retain(|setting| *setting != Setting::Open);
    }
    Ok((trustline.id, (link, DocumentBody::Amend(settings))))
}
