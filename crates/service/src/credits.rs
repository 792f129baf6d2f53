//! The typed requests whose documents depend on the log: payments, credit notes and approvals.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_client::api::{Receipt, RequestEffect};
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};
use sinbrook_protocol::{LinkId, Node, TrustlineId};
use sinbrook_reconciliation::payments::{Account, AccountView, FirmView, PaymentError, Transfer, TypedPlan};
use sinbrook_store::database::Reader;

use super::requests::DocumentRequest;
use super::{PlanGuard, Service, ServiceError};

/// The plan of one request, and the transfer that it records.
pub(super) struct PlannedRequest {
    pub plan: TypedPlan,
    transfer: Option<Transfer>,
    /// The link of the plan's leading document.
    pub leading_link: LinkId,
    trustline_id: TrustlineId,
}

/// The plans of some requests, by their indexes.
pub(super) type Plans = BTreeMap<usize, Result<PlannedRequest, ServiceError>>;

impl DocumentRequest {
    fn needs_plan(&self) -> bool {
        matches!(self, Self::Payment(_) | Self::CreditNote(_) | Self::Approval(_))
    }

    fn get_transfer_id(&self) -> Option<&str> {
        if let Self::Payment(payment) = self { payment.transfer.as_deref() } else { None }
    }
}

/// Returns those of `failed_indexes` whose plans failed behind a request on the same trustline which was then refused. They were
/// judged against a document that does not exist. `requests` and `receipts` have one item for each index.
pub(super) fn list_misjudged_requests(
    failed_indexes: &BTreeSet<usize>,
    requests: &[Option<DocumentRequest>],
    receipts: &[Result<Receipt, ServiceError>],
) -> Vec<usize> {
    let (mut refused_ids, mut indexes) = (BTreeSet::new(), Vec::new());
    for (index, request) in requests.iter().enumerate().filter(|(index, _)| receipts[*index].is_err()) {
        let Some(request) = request else { continue };
        if !failed_indexes.contains(&index) {
            refused_ids.insert(request.get_trustline_id());
        } else if refused_ids.contains(&request.get_trustline_id())
            || (request.get_transfer_id().is_some() && !refused_ids.is_empty())
        {
            indexes.push(index);
        }
    }
    indexes
}

impl Service {
    /// Returns the plan of each of the indexed `requests` that needs one. The guard keeps concurrent requests from missing its documents.
    pub(super) async fn plan_requests(
        &self,
        requests: Vec<(usize, &DocumentRequest)>,
        raises_limit: bool,
    ) -> Result<(Plans, Option<PlanGuard>), ServiceError> {
        let planned = requests.iter().map(|(_, request)| *request).filter(|request| request.needs_plan());
        let ids = BTreeSet::from_iter(planned.map(DocumentRequest::get_trustline_id));
        if ids.is_empty() {
            return Ok((Plans::new(), None));
        }
        let related = requests.into_iter().filter(|(_, request)| ids.contains(&request.get_trustline_id()));
        let mut requests = Vec::from_iter(related.map(|(index, request)| (index, request.clone())));
        // A named transfer may be that of any trustline.
        let names_transfer = requests.iter().any(|(_, request)| request.get_transfer_id().is_some());
        let guard = self.start_plan().await;
        let match_spellings = move |node: &Node| {
            requests.iter_mut().for_each(|(_, request)| request.match_spellings(node));
            let links = requests.iter().filter_map(|(_, request)| node.find_link(request.get_trustline_id()));
            let lost_links = BTreeSet::from_iter(links.filter(|link| node.has_lost_disk(*link)));
            (requests, lost_links)
        };
        let (requests, lost_links) = self.engine.read_uncommitted(match_spellings).await;
        let (mut views, firm) =
            (self.read_selected_accounts((!names_transfer).then_some(ids)).await, self.get_firm_view());
        views.iter_mut().for_each(|view| drop(view.adopt_source(&firm)));
        let plans = self
            .read_ledger(move |ledger| plan_all(&firm, &views, ledger, requests, raises_limit, &lost_links))
            .await?;
        Ok((plans, Some(guard)))
    }

    /// Issues what follows from the `receipts` of all documents of `plans`, and returns one receipt for each request.
    pub(super) async fn finish_plans(
        &self,
        plans: Plans,
        mut receipts: Vec<Result<Receipt, ServiceError>>,
    ) -> Result<Vec<Result<Receipt, ServiceError>>, ServiceError> {
        let (mut dismissals, mut recorded_transfers) = (Vec::new(), Vec::new());
        for (index, planned) in plans {
            let Ok(PlannedRequest { plan, transfer, leading_link: link, trustline_id }) = planned else { continue };
            let rest = plan.leading.inspect(|_| drop(receipts.remove(index)));
            let rest = rest.filter(|document| document.get_kind() == DocumentKind::PendingCredit);
            let Ok(receipt) = &mut receipts[index] else {
                let build_dismissal = |rest| Ok((link, Document { body: DocumentBody::Dismissal, ..rest }));
                dismissals.extend(rest.map(build_dismissal));
                continue;
            };
            let note = match (rest.and_then(|rest| rest.get_amount()), &transfer) {
                (Some(amount), _) => Some(format!("The other {amount} stay in the list of open transfers.")),
                (_, Some(transfer)) => Some(format!("It records transfer {}.", transfer.id)),
                _ if plan.document.get_kind() != DocumentKind::PendingCredit => None,
                _ => Some("It is pending: it leaves set-offs now, and the balance once the source has it.".into()),
            };
            if let Some(note) = note.filter(|_| receipt.effect == RequestEffect::New) {
                *receipt.message.get_or_insert("Saved.".into()) += &format!(" {note}");
            }
            recorded_transfers.extend(transfer.map(|transfer| (transfer.trustline_id != trustline_id, transfer)));
        }
        if !dismissals.is_empty() {
            self.submit_documents(|_| dismissals).await;
        }
        self.finish_transfers(recorded_transfers).await?;
        Ok(receipts)
    }
}

fn plan_all(
    firm: &FirmView,
    views: &[AccountView],
    ledger: &Reader,
    requests: Vec<(usize, DocumentRequest)>,
    raises_limit: bool,
    lost_links: &BTreeSet<LinkId>,
) -> Result<Plans, ServiceError> {
    let (mut by_trustline, mut decided_ids, mut plans) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new(), Plans::new());
    for (index, request) in requests {
        let transfer = request.get_transfer_id().map(|id| match decided_ids.insert(id.to_owned()) {
            true => Transfer::find(views, ledger, id).map(|(view, transfer)| (view.link, transfer)),
            false => Err(PaymentError::Resolved(id.into())),
        });
        by_trustline.entry(request.get_trustline_id()).or_default().push((index, request, transfer));
    }
    let mut recording_payments = Vec::new();
    for view in views {
        let Some(requests) = by_trustline.remove(&view.id) else { continue };
        let plan_trustline = |account: &mut Account| {
            (account.is_debt_confirmed, account.has_lost_disk) = (raises_limit, lost_links.contains(&view.link));
            for (index, request, found) in requests {
                let (mut leading_link, mut transfer) = (view.link, None);
                let found = found.map(|found| {
                    let (link, mut found) = found?;
                    recording_payments.iter().for_each(|payment| found.count_payment(payment));
                    (leading_link, transfer) = (link, Some(found.clone()));
                    Ok(found)
                });
                let Some(result) = plan_request(firm, account, request, found) else { continue };
                recording_payments
                    .extend(result.iter().filter(|_| transfer.is_some()).map(|plan| plan.document.clone()));
                let result = result.map(|plan| PlannedRequest { plan, transfer, leading_link, trustline_id: view.id });
                plans.insert(index, result.map_err(Into::into));
            }
        };
        view.read(ledger, plan_trustline).map_err(ServiceError::internal)?;
    }
    Ok(plans)
}

fn plan_request(
    firm: &FirmView,
    account: &mut Account,
    request: DocumentRequest,
    transfer: Option<Result<Transfer, PaymentError>>,
) -> Option<Result<TypedPlan, PaymentError>> {
    let result = match request {
        DocumentRequest::Payment(payment) => account.plan_payment(firm, &payment, transfer),
        DocumentRequest::CreditNote(note) => account.plan_credit_note(firm, &note).map(Into::into),
        DocumentRequest::Approval(approval) => Ok(account.plan_approval(&approval.number, approval.amount)),
        DocumentRequest::Invoice(invoice) => {
            account.add_document(Document::from(invoice));
            return None;
        }
        _ => return None,
    };
    // A repeat keeps its position in the log.
    if let Ok(TypedPlan { document, .. }) = &result
        && account.find_own_document(document.get_kind(), &document.number).is_none()
    {
        account.add_document(document.clone());
    }
    Some(result)
}
