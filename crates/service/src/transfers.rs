//! Listing and deciding the open transfers, and converting those of earlier releases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::Deserialize;
use sinbrook_client::api::Receipt;
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_reconciliation::payments::{
    ArchivedTransfer, PaymentRequest, Resolution, Transfer, UnassignedCredit, WaitingCredits,
};
use sinbrook_reports::{Page, Search};
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::transfer_archive::{has_file, read_messages, read_unassigned_transfers, read_unfinished_transfers};
use utoipa::{IntoParams, ToSchema};

use super::requests::{DocumentRequest, PaymentDecision};
use super::{Service, ServiceError, SortKey};

/// How often the conversion looks for the trustlines that it waits for.
const CONVERSION_INTERVAL: Duration = Duration::from_secs(1);

/// Selects transfers.
#[derive(Clone, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TransferFilter {
    /// Only this trustline.
    pub trustline_id: Option<TrustlineId>,
    /// A part of the id, the number, the peer's name, the text or an invoice number.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    pub search: Search,
    /// Which transfers to list.
    #[serde(default)]
    #[param(inline)]
    pub state: TransferState,
}

/// A kind of open transfers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferState {
    /// Those that stay until the owner decides.
    #[default]
    Undecided,
    /// Those that the source will end, and this firm's own debits.
    Pending,
    /// Both.
    All,
}

/// The owner's decision about a transfer.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResolutionRequest {
    /// The decision.
    pub resolution: Resolution,
    /// What `record` or `returned` books. The default is the whole amount. What a payment leaves stays open.
    pub amount: Option<Amount>,
    /// `record` answers `needs_confirmation`.
    pub decision: Option<PaymentDecision>,
}

/// The credits that await their invoices.
#[derive(Default)]
pub(crate) struct WaitingCreditState {
    /// Those of the releases up to 0.4.0.
    archived_credits: BTreeMap<String, UnassignedCredit>,
    /// The settings whose credits `index` has beside those.
    settings: Weak<LocalSettings>,
    index: Arc<WaitingCredits>,
}

impl Service {
    /// Returns a page of up to `limit` open transfers from `cursor` on, newest first.
    pub async fn list_transfers(
        &self,
        filter: TransferFilter,
        cursor: Option<SortKey>,
        limit: usize,
    ) -> Result<Page<Transfer>, ServiceError> {
        let views = self.read_selected_accounts(filter.trustline_id.map(|id| [id].into())).await;
        let data_directory = self.data_directory.clone();
        self.read_ledger(move |ledger| {
            let mut newest = BTreeMap::new();
            let mut add_transfer = |transfer: Transfer| {
                let texts = [
                    &transfer.id,
                    &transfer.number,
                    &transfer.peer_name,
                    &transfer.reference,
                    &transfer.invoices.join(" "),
                ];
                if filter.state
                    != if transfer.needs_decision { TransferState::Pending } else { TransferState::Undecided }
                    && filter.search.is_match(texts.map(String::as_str))
                {
                    let rank = -transfer.value_date.duration_since(jiff::civil::Date::ZERO).as_hours() / 24;
                    let key = SortKey(rank, transfer.id.as_bytes().into());
                    newest.extend((Some(&key) >= cursor.as_ref()).then_some((key, transfer)));
                }
                if newest.len() > limit.saturating_add(1) {
                    newest.pop_last();
                }
            };
            for view in views.iter().filter(|view| view.may_have_transfers()) {
                view.read(ledger, |account| account.visit_transfers(&mut add_transfer))
                    .map_err(ServiceError::internal)?;
            }
            let next_cursor = newest.keys().nth(limit).map(ToString::to_string);
            let mut transfers = Vec::from_iter(newest.into_values().take(limit));
            // The message of an earlier release may name other firms, so the log does not have it.
            let messages = read_messages(&data_directory, transfers.iter().map(|transfer| &*transfer.id));
            for (transfer, message) in transfers.iter_mut().zip(messages.unwrap_or_default()) {
                transfer.message = message.unwrap_or(std::mem::take(&mut transfer.message));
            }
            Ok(Page { items: transfers, next_cursor })
        })
        .await
    }

    /// Records or dismisses the transfer with `id`.
    pub async fn resolve_transfer(
        &self,
        id: String,
        request: ResolutionRequest,
        raises_limit: bool,
    ) -> Result<Receipt, ServiceError> {
        let ResolutionRequest { resolution, amount, decision } = request;
        let (guard, views, transfer_id) = (self.start_plan().await, self.read_accounts().await, id.clone());
        let find_transfer = move |ledger: &_| {
            let (view, transfer) = Transfer::find(&views, ledger, &transfer_id)?;
            let dismissal = view.read(ledger, |account| account.dismiss_own_debit(&transfer));
            Ok::<_, ServiceError>((view.link, transfer, dismissal.map_err(ServiceError::internal)?))
        };
        let (link, transfer, debit_dismissal) = self.read_ledger(find_transfer).await?;
        let documents = match resolution {
            Resolution::Record => {
                drop(guard);
                let (trustline_id, number, transfer) = (transfer.trustline_id, transfer.number, Some(id));
                let (invoices, announcement, value_date) = Default::default();
                let payment = PaymentRequest {
                    trustline_id,
                    number,
                    amount,
                    invoices,
                    announcement,
                    value_date,
                    transfer,
                    decision,
                };
                return self
                    .issue_documents(vec![Ok(DocumentRequest::Payment(payment))], raises_limit)
                    .await?
                    .remove(0);
            }
            // A return is no payment of this firm.
            Resolution::Returned => transfer.build_return(amount)?.into_iter().chain(debit_dismissal).collect(),
            _ if amount.is_some() => return Err(ServiceError::invalid("only record and returned take an amount")),
            Resolution::Dismiss | Resolution::Duplicate => vec![transfer.build_dismissal()],
        };
        let build_submission = move |_: &_| {
            drop(guard);
            documents.into_iter().map(|document| Ok::<_, ServiceError>((link, document))).collect()
        };
        let receipt = self.submit_documents(build_submission).await.remove(0)?;
        self.finish_transfers(vec![(false, transfer)]).await?;
        Ok(receipt)
    }

    /// Releases the holds that an earlier release has derived from each of the decided `transfers`, and dismisses those
    /// with the flag, which a payment on another trustline records.
    pub(super) async fn finish_transfers(&self, transfers: Vec<(bool, Transfer)>) -> Result<(), ServiceError> {
        if transfers.is_empty() {
            return Ok(());
        }
        let views = self
            .read_selected_accounts(Some(transfers.iter().map(|(_, transfer)| transfer.trustline_id).collect()))
            .await;
        let list_documents = move |ledger: &_| {
            let mut documents = Vec::new();
            for view in &views {
                for (is_moved, transfer) in transfers.iter().filter(|(_, transfer)| transfer.trustline_id == view.id) {
                    let releases = view
                        .read(ledger, |account| account.list_releases(&transfer.id))
                        .map_err(ServiceError::internal)?;
                    let own_documents = is_moved.then(|| transfer.build_dismissal()).into_iter().chain(releases);
                    documents.extend(own_documents.map(|document| Ok::<_, ServiceError>((view.link, document))));
                }
            }
            Ok::<_, ServiceError>(documents)
        };
        let documents = self.read_ledger(list_documents).await?;
        self.submit_documents(|_| documents).await;
        Ok(())
    }

    /// Turns the open transfers of `transfers.sqlite` into questions. Those whose trustline is lost, or may lack their
    /// document, follow in the background once it has caught up.
    pub(crate) async fn convert_transfers(self: &Arc<Self>) {
        if !has_file(&self.data_directory) {
            return;
        }
        self.convert_credits_and_returns().await.ok();
        let data_directory = self.data_directory.clone();
        let transfers =
            self.run_blocking(move || read_unfinished_transfers(&data_directory).map_err(ServiceError::internal));
        // An error is logged, and the holds of the earlier release stay.
        let Ok(mut transfers) = self.convert_archived(transfers.await.flatten().unwrap_or_default()).await else {
            return;
        };
        let service = self.clone();
        tokio::spawn(async move {
            while !transfers.is_empty() {
                tokio::time::sleep(CONVERSION_INTERVAL).await;
                let ids = BTreeSet::from_iter(transfers.iter().map(|transfer| transfer.trustline_id));
                let is_ready = |node: &sinbrook_protocol::Node| {
                    ids.into_iter()
                        .filter_map(|id| node.find_link(id))
                        .any(|link| node.get_trustline(link).has_caught_up)
                };
                if service.engine.read_uncommitted(is_ready).await {
                    transfers = service.convert_archived(transfers).await.unwrap_or_default();
                }
            }
        });
    }

    /// Returns the index of the credits that await their invoices, which follows the settings.
    pub(crate) fn get_waiting_credits(&self) -> Arc<WaitingCredits> {
        let (mut state, settings) = (self.waiting_credits.lock().expect("no holder panics"), self.local_settings.get());
        if state.settings.as_ptr() != Arc::as_ptr(&settings) {
            let credits = state.archived_credits.clone().into_iter().chain(settings.unassigned_credits.clone());
            (state.index, state.settings) = (WaitingCredits::new(credits.collect()).into(), Arc::downgrade(&settings));
        }
        state.index.clone()
    }

    /// Loads the credits that await their invoices, and excludes the invoices that record returns.
    async fn convert_credits_and_returns(self: &Arc<Self>) -> Result<(), ServiceError> {
        let data_directory = self.data_directory.clone();
        let transfers = self.run_blocking(move || read_unassigned_transfers(&data_directory)).await?;
        let transfers = transfers.map_err(ServiceError::internal)?;
        let archived_credits = transfers.iter().filter_map(ArchivedTransfer::to_unassigned_credit).collect();
        *self.waiting_credits.lock().expect("no holder panics") =
            WaitingCreditState { archived_credits, ..Default::default() };
        let (guard, views) = (self.start_plan().await, self.read_accounts().await);
        let list_exclusions = move |ledger: &_| {
            let mut exclusions = Vec::new();
            for view in &views {
                let documents = view.read(ledger, |account| account.exclude_old_returns());
                exclusions.extend(documents.map_err(ServiceError::internal)?.into_iter().map(|item| (view.link, item)));
            }
            Ok::<_, ServiceError>(exclusions)
        };
        self.submit_plan(guard, self.read_ledger(list_exclusions).await?).await.map(drop)
    }

    /// Converts what it can of `transfers`, and returns the others.
    async fn convert_archived(
        self: &Arc<Self>,
        transfers: Vec<ArchivedTransfer>,
    ) -> Result<Vec<ArchivedTransfer>, ServiceError> {
        if transfers.is_empty() {
            return Ok(transfers);
        }
        let mut by_trustline = BTreeMap::<_, Vec<_>>::new();
        transfers
            .into_iter()
            .for_each(|transfer| by_trustline.entry(transfer.trustline_id).or_default().push(transfer));
        let guard = self.start_plan().await;
        let views = self.read_selected_accounts(Some(by_trustline.keys().copied().collect())).await;
        let plan_questions = move |ledger: &_| {
            let mut questions = Vec::new();
            for view in views {
                let transfers = by_trustline.entry(view.id).or_default();
                view.read(ledger, |account| {
                    transfers.retain(|transfer| {
                        let documents = account.convert_transfer(transfer);
                        questions.extend(documents.iter().flatten().map(|document| (view.link, document.clone())));
                        documents.is_none()
                    });
                })
                .map_err(ServiceError::internal)?;
            }
            Ok::<_, ServiceError>((questions, by_trustline.into_values().flatten().collect()))
        };
        let (questions, waiting_transfers) = self.read_ledger(plan_questions).await?;
        for error in self.submit_plan(guard, questions).await?.into_iter().filter_map(Result::err) {
            tracing::warn!("an open transfer is not converted until the next start: {error}");
        }
        Ok(waiting_transfers)
    }
}
