//! The source of the firm's receivables, and the invoices that its owner keeps out of set-offs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::Receipt;
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::ledger::{CreditOrigin, Document, DocumentBody, Exclusion, MAX_NAMED_INVOICES, Source};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{LinkId, Node, TrustlineId};
use sinbrook_reconciliation::payments::Transfer;
use sinbrook_store::local_settings::LocalSettings;
use utoipa::ToSchema;

use super::transfers::{TransferFilter, TransferState};
use super::{Freshness, Service, ServiceError};
use crate::links::find_body_link;

/// The least time between two searches for trustlines that lack the firm's source.
const SOURCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A choice of the source.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SourceRequest {
    /// The only route by which customers' debts fall: `books` (complete exports), `bank` (bank statements) or `typed`.
    #[schema(value_type = String)]
    pub source: Source,
    /// For `bank`, the first day whose rows are booked. The balances must have all earlier payments. The default is the
    /// day after the last attested one.
    pub from: Option<Date>,
}

/// The source of this firm's receivables.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// `books`, `bank` or `typed`.
    #[schema(value_type = String)]
    pub source: Source,
    /// False while it is only the default. An attested complete export then chooses `books`.
    pub is_chosen: bool,
    /// With `bank`, the first day whose rows are booked.
    pub from: Option<Date>,
    /// The latest day up to which a trustline is attested.
    pub posted_through: Option<Date>,
    /// The trustlines whose peer runs an older release. They get the source when it upgrades.
    pub old_peer_count: usize,
}

/// Takes invoices of this firm out of set-offs, or returns them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExclusionRequest {
    /// Their trustline.
    pub trustline_id: TrustlineId,
    /// Up to 100 numbers.
    pub invoices: Vec<String>,
    /// False releases them, whatever has excluded them.
    pub excluded: bool,
}

impl Service {
    /// Returns the firm's source. It takes that from the logs if the owner's choice is lost with the disk.
    pub async fn get_source(self: &Arc<Self>) -> Result<SourceStatus, ServiceError> {
        let read_accounts = |node: &Node| -> Vec<_> {
            let read_account = |view: TrustlineView| {
                let account = view.record.state.get_account(view.side);
                (account.source, account.posted_through.map(to_civil_date), view.record.ledger_version)
            };
            node.iter_links().map(|link| read_account(node.get_trustline(link))).collect()
        };
        let accounts = self.engine.read_uncommitted(read_accounts).await;
        let latest = accounts.iter().filter(|(source, ..)| *source != Source::Typed).max_by_key(|(_, day, _)| *day);
        // On a restored node, that would replace the choice that a holder has yet to return.
        if let Some(&(source, day, _)) = latest.filter(|_| self.local_settings.get().source.is_none())
            && self.read_freshness().await != Freshness::Restored
        {
            let store_source = move |local_settings: &mut LocalSettings| {
                (local_settings.source, local_settings.bank_posted_through) =
                    (Some(source), day.filter(|_| source == Source::Bank));
                Ok::<_, ServiceError>(())
            };
            self.local_settings.update(store_source).await?;
            self.follow_source();
        }
        let firm = self.get_firm_view();
        Ok(SourceStatus {
            source: firm.source,
            is_chosen: self.local_settings.get().source.is_some(),
            from: firm.bank_from.filter(|_| firm.source == Source::Bank),
            posted_through: accounts.iter().filter_map(|(_, day, _)| *day).max(),
            old_peer_count: accounts.iter().filter(|(.., ledger_version)| *ledger_version < 7).count(),
        })
    }

    /// Changes the source of the firm and of each trustline. A repeat completes a change that was interrupted.
    pub async fn set_source(self: &Arc<Self>, request: SourceRequest) -> Result<SourceStatus, ServiceError> {
        let guard = self.start_plan().await;
        let (status, source) = (self.get_source().await?, request.source);
        let bank_from =
            choose_first_bank_day(&status, &request, self.get_firm_view().today).map_err(ServiceError::invalid)?;
        if status.source == Source::Books && source != Source::Books {
            self.check_pending_credit_notes().await?;
            self.check_erased_credits().await?;
        }
        if let Some(day) = bank_from.and_then(|day| day.yesterday().ok()).filter(|_| status.source == Source::Typed) {
            self.ask_about_unbooked_credits(self.read_accounts().await, day).await?;
        }
        let store_source = move |local_settings: &mut LocalSettings| {
            if (local_settings.source, local_settings.bank_from) != (Some(source), bank_from) {
                (local_settings.source, local_settings.bank_from, local_settings.bank_posted_through) =
                    (Some(source), bank_from, None);
            }
            Ok::<_, ServiceError>(())
        };
        self.local_settings.update(store_source).await?;
        let document = Document { number: format_unique_number("source"), ..self.get_firm_view().build_source() };
        let mut accounts = self.read_accounts().await;
        accounts.retain(|account| account.get_source().0 != source);
        let documents: Vec<_> = accounts.iter().map(|account| (account.link, document.clone())).collect();
        let results = self.submit_plan(guard, documents).await?;
        if status.source == Source::Typed {
            self.follow_source();
        }
        match accounts.iter().zip(results).find_map(|(account, result)| Some((account, result.err()?))) {
            Some((account, error)) => {
                Err(ServiceError::new(error.code, format!("{:?} keeps its source: {error}", account.peer_name)))
            }
            None => self.get_source().await,
        }
    }

    /// Fails if the last complete export precedes a booked credit, which no other source would book again.
    async fn check_erased_credits(&self) -> Result<(), ServiceError> {
        let views = self.read_accounts().await;
        let find_last = move |ledger: &_| {
            let mut last = None;
            for view in views {
                let day =
                    view.read(ledger, |account| account.find_erased_credit_day()).map_err(ServiceError::internal)?;
                last = last.max(day.map(|day| (day, view.peer_name)));
            }
            Ok::<_, ServiceError>(last)
        };
        self.read_ledger(find_last).await?.map_or(Ok(()), |(day, peer_name)| {
            Err(ServiceError::invalid(format!(
                "the last complete export precedes a payment or credit note of {day} for {peer_name:?}, so the balance \
                 lacks it; import one that is posted through that day"
            )))
        })
    }

    /// Fails if a credit note waits for the next complete export, because no other source would book it.
    async fn check_pending_credit_notes(&self) -> Result<(), ServiceError> {
        let filter = TransferFilter { state: TransferState::Pending, ..TransferFilter::default() };
        let transfers = self.list_transfers(filter, None, usize::MAX).await?.items;
        match transfers.iter().find(|transfer| transfer.credit.origin == CreditOrigin::CreditNote) {
            None => Ok(()),
            Some(Transfer { id, number, peer_name, .. }) => Err(ServiceError::invalid(format!(
                "{number:?} for {peer_name:?} is in no complete export yet; import one that has it, or dismiss transfer \
                 {id} and issue the credit note again after this change"
            ))),
        }
    }

    /// Gives the firm's source to each trustline that is opened, until that source is `typed`. With an older peer it
    /// waits in the outbox, where it precedes the first set-off after that peer's upgrade.
    pub(crate) fn follow_source(self: &Arc<Self>) {
        let (service, mut commits) = (self.clone(), self.engine.watch_commits());
        tokio::spawn(async move {
            while service.get_firm_view().source != Source::Typed {
                service.wait_for_end_of_restore().await;
                let guard = service.start_plan().await;
                let firm = service.get_firm_view();
                let list_links =
                    |node: &Node| Vec::from_iter(node.iter_links().filter(|link| lacks_source(node, *link)));
                let links = service
                    .engine
                    .read_uncommitted(list_links)
                    .await
                    .into_iter()
                    .filter(|_| firm.source != Source::Typed);
                let document = Document { number: format_unique_number("source"), ..firm.build_source() };
                service.submit_plan(guard, Vec::from_iter(links.map(|link| (link, document.clone())))).await.ok();
                tokio::time::sleep(SOURCE_CHECK_INTERVAL).await;
                if commits.changed().await.is_err() {
                    return;
                }
            }
        });
    }

    /// Gives the source that a holder has returned to each trustline that has the `old_source`, once it has caught up.
    /// It returns after the first pass, so that a restart for other recovered settings does not precede that.
    pub(crate) async fn follow_recovered_source(self: &Arc<Self>, old_source: Source) {
        let (service, mut commits, source) = (self.clone(), self.engine.watch_commits(), self.get_firm_view().source);
        if source == old_source {
            return;
        } else if old_source == Source::Typed {
            return self.follow_source();
        }
        let list_ids = |node: &Node| BTreeSet::from_iter(node.iter_links().map(|link| node.get_trustline(link).id));
        let mut ids = self.engine.read_uncommitted(list_ids).await;
        self.replace_source(old_source, &mut ids).await;
        tokio::spawn(async move {
            while !ids.is_empty() && commits.changed().await.is_ok() {
                tokio::time::sleep(SOURCE_CHECK_INTERVAL).await;
                service.replace_source(old_source, &mut ids).await;
            }
        });
    }

    /// Replaces `old_source` on those of the trustlines `ids` that have caught up, and removes them from `ids`.
    async fn replace_source(self: &Arc<Self>, old_source: Source, ids: &mut BTreeSet<TrustlineId>) {
        if self.read_freshness().await == Freshness::Restored {
            return;
        }
        let (guard, firm) = (self.start_plan().await, self.get_firm_view());
        let mut accounts = self.read_selected_accounts(Some(ids.clone())).await;
        accounts.retain(|account| account.has_caught_up && ids.remove(&account.id));
        accounts.retain(|account| account.get_source().0 == old_source && firm.source != old_source);
        let document = Document { number: format_unique_number("source"), ..firm.build_source() };
        let documents = Vec::from_iter(accounts.iter().map(|account| (account.link, document.clone())));
        for error in self.submit_plan(guard, documents).await.into_iter().flatten().filter_map(Result::err) {
            tracing::warn!("a trustline keeps its source until `sinbrook source` is repeated: {error}");
        }
    }

    /// Excludes or releases the invoices of `request`, and returns the result of each.
    pub async fn set_exclusions(
        &self,
        request: ExclusionRequest,
    ) -> Result<Vec<Result<Receipt, ServiceError>>, ServiceError> {
        let ExclusionRequest { trustline_id, invoices, excluded } = request;
        if !(1..=MAX_NAMED_INVOICES).contains(&invoices.len()) {
            return Err(ServiceError::invalid(format!(
                "invoices has {} items, not 1 to {MAX_NAMED_INVOICES}",
                invoices.len()
            )));
        }
        let (link, prefix) = (
            self.engine.read_uncommitted(move |node| find_body_link(node, trustline_id)).await?,
            format_unique_number("exclude"),
        );
        let build_documents = move |node: &Node| {
            let build_document = |(index, mut invoice): (usize, String)| {
                let trustline = node.get_trustline(link);
                node.match_spelling(link, Some(trustline.side), &mut invoice);
                let body = DocumentBody::Exclude { invoice, exclusion: excluded.then_some(Exclusion::Other) };
                Ok((link, Document { number: format!("{prefix} #{index}"), body }))
            };
            invoices.into_iter().enumerate().map(build_document).collect()
        };
        Ok(self.submit_documents(build_documents).await)
    }
}

fn format_unique_number(prefix: &str) -> String {
    format!("{prefix} {}", read_wall_clock().0)
}

/// Returns whether this firm's account on `link` has the default source, and can take another.
fn lacks_source(node: &Node, link: LinkId) -> bool {
    let trustline = node.get_trustline(link);
    let state = &trustline.record.state;
    trustline.has_caught_up && state.is_open() && has_default_source(node, link)
}

/// Returns whether this firm's account on `link` has the source `typed`, and no change of that is queued.
pub(super) fn has_default_source(node: &Node, link: LinkId) -> bool {
    let trustline = node.get_trustline(link);
    trustline.record.state.get_account(trustline.side).source == Source::Typed
        && !node.get_pending_documents(link).any(|document| matches!(document.body, DocumentBody::Source { .. }))
}

/// Returns the first day whose bank rows count after `request`, or why that request is invalid.
fn choose_first_bank_day(status: &SourceStatus, request: &SourceRequest, today: Date) -> Result<Option<Date>, String> {
    let next_day = status.posted_through.and_then(|day| day.tomorrow().ok());
    match (request.source, request.from, status.source) {
        (Source::Bank, None, Source::Bank) => Ok(status.from),
        (Source::Bank, Some(day), Source::Bank) if status.from == Some(day) => Ok(status.from),
        (Source::Bank, Some(_), Source::Bank) => Err("the source is bank already, so from cannot change".into()),
        (Source::Bank, None, _) => next_day.map(Some).ok_or_else(|| {
            "the source bank needs its first day: check that the balances have all earlier payments, and set the option from".into()
        }),
        (Source::Bank, Some(day), _) if day.yesterday().is_ok_and(|previous_day| previous_day > today) => {
            Err(format!("from {day} is after tomorrow"))
        }
        (Source::Bank, Some(day), old_source)
            if let Some(next_day) = next_day.filter(|next_day| day < *next_day || (old_source == Source::Books && day > *next_day)) =>
        {
            Err(format!("from is {day}, but the balances have the payments before {next_day}; set the option from to {next_day}"))
        }
        (Source::Bank, day, _) => Ok(day),
        (_, Some(_), _) => Err("only the source bank takes from".into()),
        (_, None, _) => Ok(None),
    }
}
