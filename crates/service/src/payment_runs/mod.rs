//! Payment runs: from the due bills to a file for the bank. See `journal/payment-runs.md`.
//!
//! A run stores the references that it will use, announces its payments, releases those that are not saved, and then
//! stores the others as its file. So every transfer of a file has a saved announcement, which keeps its invoices out of
//! set-offs and of later runs. An old disk of a finished run equals that of an interrupted one, so an interrupted run is
//! finished, and only its owner releases a saved announcement.

mod announcing;
pub(crate) mod attention;
mod planning;
mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_formats::run_references::format_run_id;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::BankDetails;
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reconciliation::payments::PaymentState;
use sinbrook_reports::Page;
use sinbrook_reports::payment_file::{BankTransfer, PaymentFile, PaymentFormat};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::validate_label;
use utoipa::ToSchema;

use self::announcing::{MAX_IDLE_ROUNDS, RETRY_DELAY};
pub use self::planning::SupplierBills;
use self::planning::{RunSelection, SupplierPlan, group_references};
use self::records::RunRecord;
pub use self::records::{RunState, RunSummary};
use crate::bank_details::{ApprovalState, SupplierAccount};
use crate::{ErrorCode, PageQuery, Service, ServiceError, SortKey};

/// The ledger takes a posted day five days after an announcement to have its money. This leaves two days for the
/// transfer, and lets a run on Friday pay on Monday.
const MAX_EXECUTION_DAYS: i32 = 3;

/// Selects the bills of a run.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RunRequest {
    /// The last due date. An invoice without one is due on its issue date.
    pub due_by: Date,
    /// The day on which the bank is to pay, up to 3 days ahead. The default is today, in UTC.
    pub execution_date: Option<Date>,
    /// Pays only these suppliers. With the amounts of a preview, an invoice that arrives later cannot raise a payment.
    pub suppliers: Option<Vec<SelectedSupplier>>,
    /// A unique text of up to 200 bytes. A repeat with it returns the same run, or 409 while that is incomplete.
    pub request_id: Option<String>,
}

/// One supplier that a run may pay.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SelectedSupplier {
    /// The trustline with it.
    pub trustline_id: TrustlineId,
    /// The most that it gets.
    pub max_amount: Amount,
    /// The most that each bill gets, by number, as in a preview. Other bills get nothing. The default is any bill.
    pub bills: Option<BTreeMap<String, Amount>>,
    /// It gets nothing unless this is still its approved account.
    pub bank_details: Option<BankDetails>,
}

/// What a run would pay now.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RunPreview {
    /// The sum of the suppliers' amounts.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub total: Amount,
    /// Each supplier with a due bill, by name.
    pub suppliers: Vec<SupplierBills>,
}

/// What a run has done.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RunResult {
    /// Null if nothing could be paid.
    #[schema(required)]
    pub run: Option<RunSummary>,
    /// The bills, with what the file pays and what is left out. Empty for a repeated `request_id`.
    pub suppliers: Vec<SupplierBills>,
}

/// One transfer of a run.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RunPayment {
    /// What the file has.
    #[serde(flatten)]
    pub transfer: BankTransfer,
    /// What the log shows of it.
    pub state: PaymentState,
    /// It is announced, and exceeds what its bills still owe, or its supplier's account has changed. Do not send it.
    #[serde(default)]
    pub is_outdated: bool,
}

/// A run with its transfers.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PaymentRun {
    /// The run.
    #[serde(flatten)]
    pub summary: RunSummary,
    /// In the order of their references.
    pub payments: Vec<RunPayment>,
}

/// States that the bank has not executed payments of a run, and will not.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RunCancellation {
    /// The references of those payments. The default is all.
    pub references: Option<Vec<String>>,
}

impl Service {
    /// Returns what a run would pay of the bills that are due by `due_by`. With `may_write`, it first finishes the
    /// interrupted runs.
    pub async fn preview_payment_run(
        self: &Arc<Self>,
        due_by: Date,
        may_write: bool,
    ) -> Result<RunPreview, ServiceError> {
        let _guard = self.start_plan().await;
        if may_write {
            self.finish_interrupted_runs().await?;
        }
        let plans = self.plan_suppliers(RunSelection { due_by, ..RunSelection::default() }, None).await?;
        let suppliers = Vec::from_iter(plans.into_iter().map(SupplierPlan::into_bills));
        Ok(RunPreview { total: suppliers.iter().map(|supplier| supplier.amount).sum(), suppliers })
    }

    /// Makes the provisional amounts on the due bills final, announces the rest, and stores the file.
    pub async fn create_payment_run(self: &Arc<Self>, request: RunRequest) -> Result<RunResult, ServiceError> {
        self.wait_for_holders().await;
        let _guard = self.start_plan().await;
        self.finish_interrupted_runs().await?;
        let runs = self.read_runs().await?;
        for RunRecord { summary, .. } in
            runs.iter().filter(|run| run.request_id.is_some() && run.request_id == request.request_id)
        {
            if summary.state == RunState::Incomplete {
                let message = format!(
                    "payment run {} with this request_id was interrupted; repeat the request once its suppliers are \
                     online, or cancel that run if your bank has not got a file",
                    summary.id
                );
                return Err(ServiceError::new(ErrorCode::Conflict, message));
            }
            if summary.payment_count > 0 {
                return Ok(RunResult { run: Some(summary.clone()), suppliers: Vec::new() });
            }
        }
        let mut run = self.build_run(&request).await?;
        let suppliers =
            request.suppliers.map(|items| Arc::new(items.into_iter().map(|item| (item.trustline_id, item)).collect()));
        let selection = RunSelection { due_by: request.due_by, suppliers, ..RunSelection::default() };
        self.announce_payments(&mut run, &selection).await?;
        let transfers = self.read_transfers(&run).await?;
        let (kept, unsaved) = run.split_references(&transfers);
        self.release_announcements(unsaved.clone()).await?;
        let (references, released) = (group_references(kept), group_references(unsaved));
        let plans =
            self.plan_suppliers(RunSelection { references, released, is_finished: true, ..selection }, None).await?;
        self.archive_old_runs(runs).await;
        if !run.targets.is_empty() {
            self.save_file(&mut run, &transfers).await;
        }
        let suppliers = plans.into_iter().map(SupplierPlan::into_bills).collect();
        Ok(RunResult { run: (!transfers.is_empty()).then_some(run.summary), suppliers })
    }

    async fn build_run(&self, request: &RunRequest) -> Result<RunRecord, ServiceError> {
        request.request_id.iter().try_for_each(|id| validate_label("request_id", id)).map_err(ServiceError::invalid)?;
        let firm = self.get_firm_view();
        let execution_date = request.execution_date.unwrap_or(firm.today);
        // The user's own date may be the day before that of UTC.
        if !(firm.today - 1.day()..=firm.today + MAX_EXECUTION_DAYS.days()).contains(&execution_date) {
            let message = format!("execution_date {execution_date} is not in the next {MAX_EXECUTION_DAYS} days");
            return Err(ServiceError::invalid(message));
        }
        self.require_freshness(crate::Freshness::Confirmed, "a payment run").await?;
        let payer = self.get_bank_details().bank_details.ok_or_else(|| {
            ServiceError::invalid("this firm has no bank details yet; an owner must enter the account that pays")
        })?;
        let summary = RunSummary {
            id: format_run_id(u64::from_le_bytes(generate_random_bytes())),
            state: RunState::Incomplete,
            created_at: to_timestamp(read_wall_clock()),
            due_by: request.due_by,
            execution_date,
            currency: firm.currency,
            payer,
            payment_count: 0,
            total: Amount::ZERO,
            is_downloaded: false,
        };
        Ok(RunRecord { summary, request_id: request.request_id.clone(), targets: Vec::new() })
    }

    /// Gives each incomplete run the file of its saved announcements, once the logs show that it has no others. The
    /// owner decides if the node was restored, if a bill is no longer payable, or if the money would arrive too late for its
    /// announcements. The caller has started a plan.
    async fn finish_interrupted_runs(self: &Arc<Self>) -> Result<(), ServiceError> {
        for mut run in self.read_runs().await?.into_iter().filter(|run| run.summary.state == RunState::Incomplete) {
            for _ in 0..MAX_IDLE_ROUNDS {
                let transfers = self.read_transfers(&run).await?;
                let (created_at, unsaved) = (run.summary.created_at, run.split_references(&transfers).1);
                let references = unsaved.clone();
                let check_logs =
                    move |node: &Node| has_any_hold(node, &references).filter(|_| !is_restored_since(node, created_at));
                let Some(has_hold) = self.engine.read_uncommitted(check_logs).await else { break };
                if !has_hold {
                    let last_day = Offset::UTC.to_datetime(created_at).date() + MAX_EXECUTION_DAYS.days();
                    let is_timely = transfers.is_empty() || self.get_firm_view().today <= last_day;
                    if is_timely && self.are_payable(&run, &transfers).await? {
                        self.release_announcements(unsaved).await?;
                        self.save_file(&mut run, &transfers).await;
                    }
                    break;
                }
                // The outbox has sent an announcement that is not saved yet.
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    /// Returns whether a new run would pay all that `transfers` do, if `run` had announced nothing.
    async fn are_payable(&self, run: &RunRecord, transfers: &[BankTransfer]) -> Result<bool, ServiceError> {
        let released = group_references(run.split_references(transfers).0);
        let ids = Some(released.keys().copied().collect());
        let selection = RunSelection { due_by: run.summary.due_by, released, ..RunSelection::default() };
        let mut amounts = BTreeMap::<_, Amount>::new();
        for SupplierPlan { account, plan, .. } in self.plan_suppliers(selection, ids).await? {
            amounts.extend(plan.bills.into_iter().map(|bill| ((account.peer.trustline_id, bill.number), bill.amount)));
        }
        for BankTransfer { peer, invoices, .. } in transfers {
            for invoice in invoices {
                *amounts.entry((peer.trustline_id, invoice.number.clone())).or_default() -= invoice.amount;
            }
        }
        Ok(amounts.into_values().all(|amount| amount >= Amount::ZERO))
    }

    /// Returns a page of the runs, newest first.
    pub async fn list_payment_runs(&self, page: PageQuery) -> Result<Page<RunSummary>, ServiceError> {
        let get_key =
            |run: &RunRecord| SortKey(!run.summary.created_at.as_microsecond(), run.summary.id.as_bytes().into());
        let mut page = page.select_page(self.read_runs().await?, get_key, |run| run.summary)?;
        for summary in page.items.iter_mut().filter(|summary| summary.state == RunState::Ready) {
            // The recovery record may not have returned its payments yet.
            summary.state = self.get_payment_run(&summary.id).await.map_or(summary.state, |run| run.summary.state);
        }
        Ok(page)
    }

    /// Returns the run with `id`.
    pub async fn get_payment_run(&self, id: &str) -> Result<PaymentRun, ServiceError> {
        let (run, transfers) = self.read_run(id).await?;
        let mut views =
            self.read_selected_accounts(Some(transfers.iter().map(|item| item.peer.trustline_id).collect())).await;
        views.sort_by_key(|view| view.id);
        let local_settings = self.local_settings.get();
        let read_states = move |ledger: &Reader| {
            let read_payment = |transfer: BankTransfer| {
                let Ok(index) = views.binary_search_by_key(&transfer.peer.trustline_id, |view| view.id) else {
                    return Ok(RunPayment { transfer, state: PaymentState::Announced, is_outdated: false });
                };
                Ok(views[index].read(ledger, |log| {
                    let state = log.get_payment_state(&transfer.reference);
                    let is_outdated = state == PaymentState::Announced && {
                        let account =
                            SupplierAccount::new(transfer.peer.clone(), log.find_peer_bank_details(), &local_settings);
                        account.state == ApprovalState::Changed
                            || account.approved.is_some_and(|approved| approved != transfer.bank_details)
                            || log.is_announcement_outdated(&transfer.reference)
                    };
                    RunPayment { transfer, state, is_outdated }
                })?)
            };
            transfers.into_iter().map(read_payment).collect()
        };
        let (mut summary, payments): (_, Vec<RunPayment>) = (run.summary, self.read_ledger(read_states).await?);
        // The release of an announcement cancels its payment too.
        let cancelled_count = payments.iter().filter(|payment| payment.state == PaymentState::Cancelled).count();
        if summary.state == RunState::Ready && cancelled_count > 0 {
            summary.state =
                if cancelled_count < payments.len() { RunState::PartlyCancelled } else { RunState::Cancelled };
        }
        Ok(PaymentRun { summary, payments })
    }

    /// Returns the file of the run with `id`, which is the same each time. It is refused once a payment is cancelled,
    /// because a set-off or a later run may pay those invoices, and its first download while one is outdated.
    /// With `may_write`, it records the download.
    pub async fn write_payment_file(
        &self,
        id: &str,
        format: PaymentFormat,
        may_write: bool,
    ) -> Result<(String, Vec<u8>), ServiceError> {
        let PaymentRun { summary, payments } = self.get_payment_run(id).await?;
        let RunSummary { id, state, created_at, execution_date, currency, payer, is_downloaded, .. } = summary;
        let (code, problem) = match state {
            RunState::Incomplete => (ErrorCode::Conflict, "is incomplete, and has no file"),
            RunState::Archived => (ErrorCode::NotFound, "is over 90 days old, and its file is deleted"),
            RunState::PartlyCancelled | RunState::Cancelled => {
                (ErrorCode::HoldEnded, "has a cancelled payment, so its file must not be sent; start a new run")
            }
            _ if self.may_lack_releases(&payments, created_at).await => (
                ErrorCode::CatchingUp,
                "may have been cancelled: this node was restored, and has not reached each supplier",
            ),
            _ if !is_downloaded && payments.iter().any(|payment| payment.is_outdated) => (
                ErrorCode::Conflict,
                "pays a bill that is no longer owed in full, or an account that has changed, so its file must not be sent; \
                 if your bank has not got it, cancel the run and start a new one",
            ),
            _ => {
                if may_write && !is_downloaded {
                    let _guard = self.start_plan().await;
                    self.save_download(&id).await?;
                }
                let name = format!("{id}.{}", if format == PaymentFormat::Xml { "xml" } else { "csv" });
                let write_file = move || {
                    let payments = &Vec::from_iter(payments.into_iter().map(|payment| payment.transfer));
                    PaymentFile { id: &id, created_at, execution_date, currency: &currency, payer: &payer, payments }
                        .write_content(format)
                };
                return Ok((name, self.run_blocking(write_file).await??));
            }
        };
        Err(ServiceError::new(code, format!("payment run {id} {problem}")))
    }

    async fn may_lack_releases(&self, payments: &[RunPayment], created_at: Timestamp) -> bool {
        let ids = Vec::from_iter(payments.iter().map(|payment| payment.transfer.peer.trustline_id));
        self.engine
            .read_uncommitted(move |node| is_restored_since(node, created_at) && !have_caught_up(node, &ids))
            .await
    }

    /// Releases announcements of the run with `id`, which returns their invoices to set-offs and to later runs.
    pub async fn cancel_payment_run(
        self: &Arc<Self>,
        id: &str,
        RunCancellation { references }: RunCancellation,
    ) -> Result<PaymentRun, ServiceError> {
        let _guard = self.start_plan().await;
        let (mut run, transfers) = self.read_run(id).await?;
        if run.summary.state == RunState::Archived {
            let message = format!("payment run {id} is archived; release each announcement instead");
            return Err(ServiceError::invalid(message));
        }
        // The record of an old disk may lack announcements that the logs have, and the reverse.
        let recorded = transfers.into_iter().map(|transfer| (transfer.peer.trustline_id, transfer.reference));
        let recorded = recorded.chain(run.list_references()).map(|key| (key, PaymentState::Announced));
        let mut payments = BTreeMap::from_iter(recorded);
        payments.extend(self.read_logged_payments(run.summary.id.clone()).await?);
        let mut final_state = RunState::Cancelled;
        if let Some(references) = references {
            let mut unknown = BTreeSet::from_iter(references.iter().map(|reference| reference.to_ascii_uppercase()));
            let others = payments.extract_if(.., |(_, reference), _| !unknown.remove(reference));
            if others.filter(|(_, state)| *state != PaymentState::Cancelled).count() > 0 {
                final_state = RunState::PartlyCancelled;
            }
            if !unknown.is_empty() || references.is_empty() {
                let message = format!("references must name payments of run {id}, not {unknown:?}");
                return Err(ServiceError::invalid(message));
            }
        }
        if let Some(((_, reference), _)) = payments.iter().find(|(_, state)| **state == PaymentState::Received) {
            let message = format!(
                "its supplier has received payment {reference}, so nothing was cancelled; name only the payments that \
                 the bank has not made"
            );
            return Err(ServiceError::new(ErrorCode::Conflict, message));
        }
        if run.summary.state == RunState::Ready {
            run.summary.state = RunState::PartlyCancelled;
            self.save_run(&run, &[]).await;
        }
        self.release_announcements(payments.into_keys().collect()).await?;
        run.summary.state = final_state;
        self.save_run(&run, &[]).await;
        self.get_payment_run(id).await
    }

    /// Returns the state of each announcement of the run with `id` that a log or the outbox has.
    async fn read_logged_payments(
        &self,
        id: String,
    ) -> Result<Vec<((TrustlineId, String), PaymentState)>, ServiceError> {
        let views = self.read_accounts().await;
        let read_all = move |ledger: &Reader| {
            let mut payments = Vec::new();
            for view in &views {
                let states = view.read(ledger, |log| log.list_run_payments(&id))?.into_iter();
                payments.extend(states.map(|(reference, state)| ((view.id, reference), state)));
            }
            Ok(payments)
        };
        self.read_ledger(read_all).await
    }
}

fn is_restored_since(node: &Node, time: Timestamp) -> bool {
    node.get_restored_at().is_some_and(|restored_at| to_timestamp(restored_at) >= time)
}

/// Returns whether any of the announcements `references` is open, or `None` unless all of their trustlines are synced.
fn has_any_hold(node: &Node, references: &[(TrustlineId, String)]) -> Option<bool> {
    references.iter().try_fold(false, |has_hold, (id, reference)| {
        let link = node.find_link(*id).filter(|link| node.get_trustline(*link).is_synced)?;
        Some(has_hold || node.get_hold_amount(link, reference) > Amount::ZERO)
    })
}

fn have_caught_up(node: &Node, ids: &[TrustlineId]) -> bool {
    ids.iter().all(|id| node.find_link(*id).is_some_and(|link| node.get_trustline(link).has_caught_up))
}
