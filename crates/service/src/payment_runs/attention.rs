//! What payment runs leave unpaid, for the attention list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use jiff::civil::Date;
use jiff::{SignedDuration, ToSpan};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{Head, Source};
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reconciliation::payments::{BillPlan, OmissionCause};
use sinbrook_reports::attention::{AttentionFilter, AttentionKind, PaymentProblem};
use sinbrook_store::local_settings::LocalSettings;

use super::planning::RunSelection;
use super::{RunState, RunSummary};
use crate::{Service, ServiceError};

/// An announcement is ordinary for this long, because the supplier books its bank statement weekly.
const CONFIRMATION_DAYS: i32 = 12;
/// A younger run may be in progress.
const MIN_RUN_AGE: SignedDuration = SignedDuration::from_mins(1);

/// The head of a trustline and the state of its connection. With the day and the settings they determine its plan.
type PlanVersion = (Head, [bool; 4]);

/// The last result for each trustline. A plan reads every open bill, and pages and notifications ask for it often.
#[derive(Default)]
pub(crate) struct UnpaidBillCache {
    today: Date,
    has_runs: bool,
    settings: Weak<LocalSettings>,
    suppliers: BTreeMap<TrustlineId, (PlanVersion, Vec<PaymentProblem>)>,
}

impl Service {
    /// Returns the overdue amounts that a run would leave out, and the runs whose files nobody has fetched.
    pub(crate) async fn list_payment_problems(
        &self,
        filter: &AttentionFilter,
    ) -> Result<Vec<PaymentProblem>, ServiceError> {
        let mut problems = Vec::new();
        // A firm without an account cannot make runs.
        if self.local_settings.get().bank_details.is_none() {
            return Ok(problems);
        }
        let now = to_timestamp(read_wall_clock());
        let runs = self.read_runs().await?;
        for run in runs.iter().filter(|run| run.summary.created_at + MIN_RUN_AGE < now) {
            problems.extend(describe_run(&run.summary).map(|message| PaymentProblem {
                kind: AttentionKind::UnsentPaymentRun,
                trustline_id: None,
                order: -run.summary.created_at.as_microsecond(),
                number: run.summary.id.clone(),
                amount: run.summary.total,
                message,
            }));
        }
        if filter.kind.is_some_and(|kind| kind != AttentionKind::UnpaidBills) {
            return Ok(problems);
        }
        let (settings, today) = (self.local_settings.get(), self.get_firm_view().today);
        let cache = &mut *self.unpaid_bills.lock().await;
        let has_runs = !runs.is_empty();
        if (cache.today, cache.has_runs) != (today, has_runs) || cache.settings.as_ptr() != Arc::as_ptr(&settings) {
            *cache =
                UnpaidBillCache { today, has_runs, settings: Arc::downgrade(&settings), suppliers: BTreeMap::new() };
        }
        let versions = self.read_plan_versions(filter.trustline_id).await;
        let is_cached = |id: &_| cache.suppliers.get(id).is_some_and(|(version, _)| Some(*version) == versions[id]);
        let (cached_ids, ids): (BTreeSet<_>, BTreeSet<_>) = versions.keys().copied().partition(is_cached);
        problems.extend(cached_ids.iter().flat_map(|id| cache.suppliers[id].1.iter().cloned()));
        if ids.is_empty() {
            return Ok(problems);
        }
        let new_problems = self.list_unpaid_bills(ids.clone(), today, has_runs).await?;
        let later_versions = self.read_plan_versions(filter.trustline_id).await;
        for id in ids {
            match versions[&id].filter(|version| later_versions.get(&id) == Some(&Some(*version))) {
                Some(version) => cache.suppliers.insert(id, (version, Vec::new())),
                None => cache.suppliers.remove(&id),
            };
        }
        for problem in new_problems {
            if let Some((_, cached)) = problem.trustline_id.and_then(|id| cache.suppliers.get_mut(&id)) {
                cached.push(problem.clone());
            }
            problems.push(problem);
        }
        Ok(problems)
    }

    /// Returns the version of trustline `id`, or of each. One with queued documents has none.
    async fn read_plan_versions(&self, id: Option<TrustlineId>) -> BTreeMap<TrustlineId, Option<PlanVersion>> {
        let read_version = |node: &Node, link| {
            let view = node.get_trustline(link);
            let flags = [view.is_synced, view.is_blocked, view.has_caught_up, view.has_peer_hold];
            (view.id, node.get_pending_documents(link).next().is_none().then_some((view.record.state.head, flags)))
        };
        let read_versions = move |node: &Node| {
            let versions = node.iter_links().map(|link| read_version(node, link));
            versions.filter(|(other, _)| id.is_none_or(|id| id == *other)).collect()
        };
        self.engine.read_uncommitted(read_versions).await
    }

    /// Plans a run of the overdue bills of the trustlines `ids`, and returns what it leaves out.
    async fn list_unpaid_bills(
        &self,
        ids: BTreeSet<TrustlineId>,
        today: Date,
        has_runs: bool,
    ) -> Result<Vec<PaymentProblem>, ServiceError> {
        let (ids, mut problems) = (Some(ids), Vec::new());
        for view in self.read_selected_accounts(ids.clone()).await {
            // With another source, or after a set-off, it is listed as an overpayment.
            let account = view.state.get_account(view.side);
            let amount = account.credit.min(view.state.get_debt(view.side));
            if amount > Amount::ZERO && account.source == Source::Typed && account.paid_set_off_amount == Amount::ZERO {
                let message = format!(
                    "You owe {} a credit of {amount}, which no payment run pays. Your next invoice or a set-off takes it. Or \
                     refund it, import that debit, and run `sinbrook resolve-transfer ID returned`.",
                    view.peer_name
                );
                let (kind, trustline_id) = (AttentionKind::UnpaidBills, Some(view.id));
                let order = i64::from(view.link.0) << 8;
                problems.push(PaymentProblem { kind, trustline_id, order, number: "credit".into(), amount, message });
            }
        }
        let selection = RunSelection { due_by: today - 1.day(), ..RunSelection::default() };
        for supplier in self.plan_suppliers(selection, ids).await? {
            // Before the first run, only an approval of the supplier's account shows that runs are to pay its bills.
            if !has_runs && supplier.account.approved.is_none() {
                continue;
            }
            let (peer, BillPlan { bills, oldest_announcement, .. }) = (supplier.account.peer, supplier.plan);
            let old_reference = oldest_announcement.filter(|(_, day)| *day + CONFIRMATION_DAYS.days() < today);
            let mut parts = BTreeMap::new();
            for (bill, part) in bills.iter().flat_map(|bill| bill.left_out.iter().map(move |part| (bill, part))) {
                parts.entry(part.cause).or_insert((&bill.number, Amount::ZERO)).1 += part.amount;
            }
            // Such a firm pays these bills in another way, or not at all.
            let held_causes = [OmissionCause::Excluded, OmissionCause::Disputed, OmissionCause::ExcessDispute];
            parts.retain(|cause, _| has_runs || !held_causes.contains(cause));
            for (cause, (number, amount)) in parts {
                let reference = old_reference.as_ref().map(|(reference, _)| reference.as_str());
                let Some(remedy) = describe_remedy(cause, &format!("{:?}", peer.peer_name), number, reference) else {
                    continue;
                };
                let message = format!(
                    "Payment runs leave out {amount} of the overdue bills of {}, such as {number}: {cause}. {remedy}",
                    peer.peer_name
                );
                let (kind, trustline_id) = (AttentionKind::UnpaidBills, Some(peer.trustline_id));
                let order = (i64::from(supplier.link.0) << 8) + 1 + cause as i64;
                problems.push(PaymentProblem { kind, trustline_id, order, number: number.clone(), amount, message });
            }
        }
        Ok(problems)
    }
}

/// Returns what the owner must do about `run`, if its bills are announced and no bank can have its file.
fn describe_run(RunSummary { id, state, is_downloaded, .. }: &RunSummary) -> Option<String> {
    let cancellation =
        format!("If your bank has not got a file of it, `sinbrook cancel-payment {id}` frees its bills.");
    Some(match state {
        RunState::Incomplete => format!(
            "Payment run {id} was interrupted. The next run finishes it within 3 days, if its suppliers are online, its bills \
             are unchanged and this node was not restored. {cancellation}"
        ),
        RunState::Ready if !is_downloaded => {
            format!(
                "This node knows of no download of payment run {id}. `sinbrook payment-file {id}` writes its file; send it only once. {cancellation}"
            )
        }
        RunState::PartlyCancelled if !is_downloaded => {
            format!("Payment run {id} has no valid file, and its other payments are still announced. {cancellation}")
        }
        _ => return None,
    })
}

/// Returns what ends `cause` for the bill `number` of `peer`, or `None` if it ends by itself or has an item of its own.
/// `old_reference` is that of an announcement that the supplier should have confirmed.
fn describe_remedy(cause: OmissionCause, peer: &str, number: &str, old_reference: Option<&str>) -> Option<String> {
    use OmissionCause::*;
    let manual_payment = format!("`sinbrook announce-payment {peer} REFERENCE --invoice {number:?} --amount AMOUNT`");
    let payables = "`sinbrook import --side payables --complete`";
    Some(match cause {
        Announced | ExcessAnnouncement => {
            let reference = old_reference?;
            format!(
                "Ask the supplier to confirm {reference}. If it was not sent, or the supplier has booked it already, run \
                 `sinbrook release {peer} {reference:?}`."
            )
        }
        Disputed | ExcessDispute => format!(
            "`sinbrook holds` lists the disputes. Once one is settled, also by a credit note, its author ends it: `sinbrook \
             release {peer} NUMBER`."
        ),
        AwaitingApproval => format!("If it is right, run `sinbrook approve {peer} {number:?}`."),
        Excluded | Unreleased => {
            format!(
                "If you are to pay it by transfer, the supplier must run `sinbrook exclude CUSTOMER {number:?} --release`."
            )
        }
        Reduced => "The supplier's next complete export or posted day ends that.".into(),
        Unconfirmed => format!("If it is unpaid, import your payables with {payables}."),
        NotPayable => format!(
            "If it is unpaid, correct your payables, and import them with {payables}. After a failed transfer, `sinbrook \
             approve {peer} {number:?}` does it too."
        ),
        PendingCredit => {
            "`sinbrook transfers --all` lists the reports. Once one is booked or has failed, its author ends \
            it: `sinbrook resolve-transfer ID dismiss`."
                .into()
        }
        ShortConfirmation => format!("Ask for a credit note, or pay the difference yourself after {manual_payment}."),
        Credit => {
            "Both firms should apply that credit to these bills in their books, and import their open items.".into()
        }
        StalledLift => format!("`sinbrook limit {peer} --granted-limit AMOUNT` grants that limit."),
        NoBankDetails => format!("Enter them with `sinbrook approve-account {peer} --iban IBAN`."),
        UnapprovedBankDetails => format!("Check them with the supplier, and run `sinbrook approve-account {peer}`."),
        OtherCurrency => format!("Pay it yourself after {manual_payment}."),
        OpenLift | NotSelected | OtherBankDetails | Offline | QueuedAtSupplier | NotAnnounced => return None,
    })
}
