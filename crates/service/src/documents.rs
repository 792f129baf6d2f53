//! From typed requests to the documents of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_client::api::Receipt;
use sinbrook_formats::calendar::{read_wall_clock, to_protocol_date};
use sinbrook_protocol::ledger::{
    Document, DocumentBody, HoldReason, MAX_NAMED_INVOICES, ReleaseTarget, Submission, SubmitOptions,
};
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reconciliation::payments::TypedPlan;
use sinbrook_reports::Direction;

use super::credits::list_misjudged_requests;
use super::requests::{DocumentRequest, HoldRequest};
use super::{ErrorCode, Service, ServiceError};
use crate::links::find_body_link;

/// A date that is further from today is probably mistyped.
const MAX_PLAUSIBLE_DAYS: i32 = 2 * 366;

impl DocumentRequest {
    /// Fails with [`ErrorCode::Implausible`] if one of its dates is probably mistyped.
    pub fn check_dates(&self) -> Result<(), ServiceError> {
        let [date, due_date] = match self {
            Self::Invoice(invoice) => [invoice.issue_date, invoice.due_date],
            Self::CreditNote(note) => [note.issue_date, None],
            Self::Payment(payment) => [payment.value_date, None],
            _ => [None; 2],
        };
        let today = read_wall_clock().get_date();
        let is_distant = |date: &_| (to_protocol_date(*date).0 - today.0).abs() > MAX_PLAUSIBLE_DAYS;
        let message = match (date.into_iter().chain(due_date).find(is_distant), date.zip(due_date)) {
            (Some(date), _) => format!("the date {date} is over two years from today"),
            (_, Some((date, due_date))) if due_date < date => {
                format!("the due date {due_date} is before the issue date {date}")
            }
            _ => return Ok(()),
        };
        Err(ServiceError::new(ErrorCode::Implausible, message))
    }

    pub(super) fn get_trustline_id(&self) -> TrustlineId {
        match self {
            Self::Invoice(invoice) => invoice.trustline_id,
            Self::CreditNote(note) => note.trustline_id,
            Self::Payment(payment) => payment.trustline_id,
            Self::Announcement(hold) | Self::Dispute(hold) => hold.trustline_id,
            Self::Release(release) => release.trustline_id,
            Self::Approval(approval) => approval.trustline_id,
        }
    }

    /// Gives each named invoice the spelling that it has on its trustline.
    pub(super) fn match_spellings(&mut self, node: &Node) {
        let Some(link) = node.find_link(self.get_trustline_id()) else { return };
        let (payable, receivable) = (Some(Direction::Payable), Some(Direction::Receivable));
        let (direction, numbers): (_, &mut [String]) = match self {
            Self::CreditNote(note) => (receivable, note.invoice.as_mut_slice()),
            Self::Payment(payment) => (receivable, &mut payment.invoices),
            Self::Announcement(hold) => (payable, &mut hold.invoices),
            Self::Dispute(hold) => (hold.direction, &mut hold.invoices),
            Self::Approval(approval) => (payable, std::slice::from_mut(&mut approval.number)),
            Self::Invoice(_) | Self::Release(_) => return,
        };
        let side = node.get_trustline(link).side;
        let creditor =
            direction.map(|direction| if Some(direction) == receivable { side } else { side.get_opposite() });
        numbers.iter_mut().take(MAX_NAMED_INVOICES).for_each(|number| node.match_spelling(link, creditor, number));
    }

    /// Returns the document of a request that needs no plan.
    fn into_submission(mut self, node: &Node) -> Result<Submission, ServiceError> {
        self.match_spellings(node);
        match self {
            Self::Invoice(invoice) => Ok(Document::from(invoice).into()),
            Self::Announcement(hold) => build_hold(hold, HoldReason::Payment),
            Self::Dispute(hold) => build_hold(hold, HoldReason::Dispute),
            Self::Release(release) => {
                Ok(Document { number: release.number, body: DocumentBody::Release(ReleaseTarget::Hold) }.into())
            }
            Self::CreditNote(_) | Self::Payment(_) | Self::Approval(_) => {
                Err(ServiceError::new(ErrorCode::CatchingUp, "the trustline has only just appeared; try again"))
            }
        }
    }
}

/// Returns a dispute or an announcement, according to `reason`. The core fills in its defaults.
fn build_hold(hold: HoldRequest, reason: HoldReason) -> Result<Submission, ServiceError> {
    let options = SubmitOptions {
        has_default_amount: hold.amount.is_none(),
        has_default_direction: hold.direction.is_none() && reason == HoldReason::Dispute,
        ..SubmitOptions::default()
    };
    let reason = match (reason, hold.direction) {
        (HoldReason::Payment, Some(Direction::Receivable)) => {
            return Err(ServiceError::invalid("the direction of an announcement is payable"));
        }
        (_, Some(Direction::Receivable)) => HoldReason::Receivable,
        _ => reason,
    };
    let body = DocumentBody::Hold { amount: hold.amount.unwrap_or(Amount::MAX), reason, invoices: hold.invoices };
    Ok(Submission { document: Document { number: hold.number, body }, options })
}

impl Service {
    /// Issues one `request`, as [`Self::issue_documents`] does.
    pub async fn issue_document(&self, request: DocumentRequest, raises_limit: bool) -> Result<Receipt, ServiceError> {
        self.issue_documents(vec![Ok(request)], raises_limit).await?.remove(0)
    }

    /// Issues `requests` in order on each trustline, and returns one result for each. An `Err` item is passed through.
    ///
    /// With `raises_limit`, a document that would make this firm owe more than its `accepted_limit` raises that limit.
    pub async fn issue_documents(
        &self,
        requests: Vec<Result<DocumentRequest, ServiceError>>,
        raises_limit: bool,
    ) -> Result<Vec<Result<Receipt, ServiceError>>, ServiceError> {
        let valid =
            Vec::from_iter(requests.iter().enumerate().filter_map(|(index, item)| Some((index, item.as_ref().ok()?))));
        self.adopt_source(&valid).await;
        let (plans, guard) = self.plan_requests(valid, raises_limit).await?;
        let mut documents = BTreeMap::new();
        for (index, planned) in &plans {
            let planned = planned.as_ref().map(|planned| (planned.plan.clone(), planned.leading_link));
            documents.insert(*index, planned.map_err(Clone::clone));
        }
        let failed_indexes =
            BTreeSet::from_iter(plans.iter().filter_map(|(index, plan)| plan.is_err().then_some(*index)));
        let copies = requests.iter().filter(|_| !failed_indexes.is_empty()).map(|request| request.clone().ok());
        let mut copies = Vec::from_iter(copies);
        let build_all = move |node: &Node| {
            drop(guard);
            let mut items = Vec::new();
            for (index, request) in requests.into_iter().enumerate() {
                let item = request.and_then(|request| {
                    let link = find_body_link(node, request.get_trustline_id())?;
                    let Submission { document, options } = match documents.remove(&index).transpose()? {
                        Some((TypedPlan { leading, document }, leading_link)) => {
                            items.extend(leading.map(|document| Ok((leading_link, document.into()))));
                            document.into()
                        }
                        None => request.into_submission(node)?,
                    };
                    Ok((link, Submission { document, options: SubmitOptions { raises_limit, ..options } }))
                });
                items.push(item);
            }
            items
        };
        let receipts = self.submit_documents(build_all).await;
        if plans.is_empty() {
            return Ok(receipts);
        }
        let mut receipts = self.finish_plans(plans, receipts).await?;
        let indexes = list_misjudged_requests(&failed_indexes, &copies, &receipts);
        if !indexes.is_empty() {
            let requests = indexes.iter().filter_map(|index| copies[*index].take()).map(Ok).collect();
            let results = Box::pin(self.issue_documents(requests, raises_limit)).await?;
            indexes.into_iter().zip(results).for_each(|(index, result)| receipts[index] = result);
        }
        Ok(receipts)
    }
}
