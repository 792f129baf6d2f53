//! Requests for disputes and payment announcements.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use sinbrook_books::import::Account;
use sinbrook_books::report::Direction;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKind, HoldReason, MAX_NAMED_INVOICES, Submission, SubmitOptions,
};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use utoipa::ToSchema;

use super::documents::DocumentRequest;
use super::{ApiError, AppState};
use crate::store::Reader;

/// The peer's invoices that restore debt after a return, with those amounts, by the number of the original invoice.
type RestoringParts = HashMap<String, Vec<(String, Amount)>>;

/// A part of some invoices that leaves clearing. A firm's disputes and announcements share one set of numbers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// The trustline.
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    /// A reference, such as that of the bank transfer.
    pub number: String,
    /// The amount to hold. The default is the part of `invoices` that is neither paid nor held by this firm when it
    /// is saved. A dispute holds at most that part, and a larger announcement is refused.
    #[schema(value_type = Option<String>)]
    pub amount: Option<Amount>,
    /// The numbers of the invoices that it covers, at most 100. The default is the oldest due.
    #[serde(default)]
    pub invoices: Vec<String>,
    /// For a dispute: `payable` holds the peer's invoices, and `receivable` this firm's own. The default is `payable`,
    /// unless only this firm's own invoices match.
    pub direction: Option<Direction>,
}

impl HoldRequest {
    /// Returns a dispute or an announcement, according to `reason`. The core fills in its defaults.
    pub(super) fn into_submission(self, reason: HoldReason) -> Result<Submission, ApiError> {
        let options = SubmitOptions {
            has_default_amount: self.amount.is_none(),
            has_default_direction: self.direction.is_none() && reason == HoldReason::Dispute,
            ..SubmitOptions::default()
        };
        let reason = match (reason, self.direction) {
            (HoldReason::Payment, Some(Direction::Receivable)) => {
                return Err(ApiError::invalid("the direction of an announcement is payable"));
            }
            (_, Some(Direction::Receivable)) => HoldReason::Receivable,
            _ => reason,
        };
        let body = DocumentBody::Hold { amount: self.amount.unwrap_or(Amount::MAX), reason, invoices: self.invoices };
        Ok(Submission { document: Document { number: self.number, body }, options })
    }

    /// Adds the invoices that restore debt of the named ones, and drops those of which nothing is left.
    fn apply_restoring_parts(&mut self, node: &Node, link: LinkId, reason: HoldReason, parts: &RestoringParts) {
        let list_parts = |number: &String| parts.get(number).into_iter().flatten();
        let get_holdable_amount = |numbers: &[String]| node.get_holdable_amount(link, reason, numbers);
        if let Some(earlier) = self.find_earlier_invoices(node, link, reason) {
            // A repeat gets the invoices that the original got, whatever has been paid since.
            let is_match = |named: &String, other: &String| {
                named == other || list_parts(named).any(|(restoring, _)| restoring == other)
            };
            if self.invoices.iter().all(|named| earlier.iter().any(|other| is_match(named, other)))
                && earlier.iter().all(|other| self.invoices.iter().any(|named| is_match(named, other)))
            {
                self.invoices = earlier;
            }
            return;
        }
        let (mut numbers, mut amounts, mut has_restored_debt) = (Vec::new(), Vec::new(), false);
        for named in &self.invoices {
            let restoring = list_parts(named).map(|(number, amount)| (number, *amount));
            let mut shares: Vec<_> = [(named, Amount::MAX)].into_iter().chain(restoring).collect();
            for (number, amount) in &mut shares {
                *amount = get_holdable_amount(std::slice::from_ref(number)).min(*amount);
            }
            shares.retain(|(_, amount)| *amount > Amount::ZERO);
            has_restored_debt |= shares.iter().any(|(number, _)| *number != named);
            // The ledger decides about an invoice of which nothing is left.
            shares.extend(shares.is_empty().then_some((named, Amount::ZERO)));
            for (number, amount) in shares {
                numbers.extend((!numbers.contains(number)).then(|| number.clone()));
                amounts.push(amount);
            }
        }
        if has_restored_debt && numbers.len() <= MAX_NAMED_INVOICES {
            // A restoring invoice may also have the debt of invoices that are not named.
            self.amount.get_or_insert(Amount::sum_capped(amounts).min(get_holdable_amount(&numbers)));
            self.invoices = numbers;
        }
    }

    /// Returns the invoices of this firm's saved or queued hold that has the number of this one.
    fn find_earlier_invoices(&self, node: &Node, link: LinkId, reason: HoldReason) -> Option<Vec<String>> {
        let body = DocumentBody::Hold { amount: Amount::MAX, reason, invoices: Vec::new() };
        let document = Document { number: self.number.clone(), body };
        let saved = node.find_own_document(link, &document).map(|record| record.document.get_named_invoices().to_vec());
        saved.or_else(|| Some(node.find_pending_match(link, &document)?.document.get_named_invoices().to_vec()))
    }
}

/// Returns the hold that `request` asks for, if it may name invoices of the peer.
fn find_payable_hold(request: &mut Result<DocumentRequest, ApiError>) -> Option<(&mut HoldRequest, HoldReason)> {
    let (hold, reason) = match request {
        Ok(DocumentRequest::Announcement(hold)) => (hold, HoldReason::Payment),
        Ok(DocumentRequest::Dispute(hold)) => (hold, HoldReason::Dispute),
        _ => return None,
    };
    let has_invoices = (1..=MAX_NAMED_INVOICES).contains(&hold.invoices.len());
    (has_invoices && hold.direction != Some(Direction::Receivable)).then_some((hold, reason))
}

/// Makes the announcements and disputes among `requests` cover the debt that the peer has restored of their invoices
/// after a return. Those invoices stay paid on the trustline, but this firm goes on using their numbers.
pub(super) async fn name_restoring_invoices(
    state: &AppState,
    requests: &mut [Result<DocumentRequest, ApiError>],
) -> Result<(), ApiError> {
    let ids: Vec<_> = requests.iter_mut().filter_map(find_payable_hold).map(|(hold, _)| hold.trustline_id).collect();
    if ids.is_empty() {
        return Ok(());
    }
    let list_logs = |node: &Node| -> BTreeMap<_, _> {
        let describe_log = |link| {
            let view = node.get_trustline(link);
            (view.id, (link, view.side.get_opposite(), view.record.state.head.entry_count))
        };
        ids.into_iter().filter_map(|id| node.find_link(id)).map(describe_log).collect()
    };
    let logs = state.engine.look_up(list_logs).await;
    let read_parts = move |ledger: &Reader| {
        let mut parts = BTreeMap::new();
        for (id, (link, creditor, entry_count)) in logs {
            let entries = ledger.find_documents(link, DocumentKind::Limit, entry_count).map_err(ApiError::internal)?;
            let entries = entries.into_iter().filter(|stored| stored.entry.get_author() == creditor);
            let documents = entries.filter_map(|stored| Some(stored.into_document_record()?.document));
            parts.insert(id, (link, Account::collect_restoring_parts(documents)));
        }
        Ok(parts)
    };
    let mut parts = state.read_ledger(read_parts).await?;
    parts.retain(|_, (_, parts)| !parts.is_empty());
    if parts.is_empty() {
        return Ok(());
    }
    let mut holds: Vec<_> =
        requests.iter_mut().filter_map(find_payable_hold).map(|(hold, reason)| (hold.clone(), reason)).collect();
    let apply_all = move |node: &Node| {
        for (hold, reason) in &mut holds {
            if let Some((link, parts)) = parts.get(&hold.trustline_id) {
                hold.apply_restoring_parts(node, *link, *reason, parts);
            }
        }
        holds
    };
    let holds = state.engine.look_up(apply_all).await;
    requests.iter_mut().filter_map(find_payable_hold).zip(holds).for_each(|((request, _), (hold, _))| *request = hold);
    Ok(())
}
