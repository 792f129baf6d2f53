//! Imports files of invoices and complete exports.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use sinbrook_engine::event_loop::authors::keep_author;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::import::{ConfirmedLayouts, FormatOptions, ParsedFile, RowError};
use sinbrook_platform::memory::{map_large_blocks, release_free_pages};
use sinbrook_protocol::TrustlineId;
use sinbrook_protocol::ledger::DocumentState;
use sinbrook_reconciliation::import::{
    DocumentResult, ImportContext, ImportOptions, ImportReport, PlannedDocuments, is_named_as_collected, plan_import,
};
use sinbrook_reports::exports::BookedExports;
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;
use tokio::runtime::{Builder, Runtime};

use super::submission::PlanGuard;
use super::{Service, ServiceError};

/// A shorter task frees too little memory to search the whole heap for it.
const MIN_LARGE_TASK_DURATION: Duration = Duration::from_millis(100);

/// Has the one thread that parses and plans all files. An allocator keeps freed memory for the thread that has used it, so
/// on a pool each thread would end up with the memory of the largest import.
static FILE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    map_large_blocks();
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(1).thread_keep_alive(Duration::MAX).thread_name("files");
    builder.build().expect("a runtime without drivers needs no resource")
});

impl Service {
    /// Runs `task`, whose memory grows with the size of a file, after all earlier such tasks.
    pub async fn run_file_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ServiceError> {
        let run_task = || {
            let (started_at, result) = (Instant::now(), task());
            (started_at.elapsed() >= MIN_LARGE_TASK_DURATION).then(release_free_pages);
            result
        };
        // A thread that this one starts would inherit its priority.
        self.run_blocking(|| FILE_RUNTIME.spawn_blocking(run_task)).await?.await.map_err(ServiceError::internal)
    }

    /// Returns the layouts of CSV files that the owner has confirmed.
    pub fn get_confirmed_layouts(&self) -> ConfirmedLayouts {
        self.local_settings.get().confirmed_layouts.clone()
    }

    /// Returns `format` with what the node knows: the confirmed layouts, its currency and its name.
    pub fn complete_format(&self, format: FormatOptions) -> FormatOptions {
        let (default_currency, own_name) = (Some(self.config.currency.clone()), self.config.name.clone());
        FormatOptions { confirmed_layouts: self.get_confirmed_layouts(), default_currency, own_name, ..format }
    }

    /// Imports `files` as one, or with `is_preview` only says what that would do. Returns the report of each.
    ///
    /// The documents are submitted to the end even if the caller stops waiting.
    pub async fn import_files(
        self: &Arc<Self>,
        files: Vec<ParsedFile>,
        mut options: ImportOptions,
        is_preview: bool,
    ) -> Result<Vec<ImportReport>, ServiceError> {
        let guard = self.start_plan().await;
        options.has_collected_all = self.local_settings.get().collects_all_customers;
        let context = self.read_import_context(&mut options).await?;
        let (old_source, collects_all) = (context.firm.source, options.collects_all_customers());
        let data_directory = self.data_directory.clone();
        let build_plan = move || -> Result<_, ServiceError> {
            let ledger = Reader::open(&data_directory).map_err(ServiceError::from)?;
            let mut plan = plan_import(&context, &ledger, files, &options)?;
            if !is_preview {
                plan.check_confirmed(&options)?;
            }
            let confirmations = plan.list_confirmations();
            plan.build_reports();
            Ok((plan, confirmations))
        };
        self.engine.flush().await;
        let (mut plan, confirmations) = self.run_file_task(build_plan).await??;
        if is_preview {
            return self.run_file_task(move || plan.into_reports(&[])).await;
        }
        let (service, source) = (self.clone(), plan.summary.source);
        let post_plan = async move {
            let remember_answers = move |local_settings: &mut LocalSettings| {
                local_settings.confirmed_layouts.extend(confirmations);
                local_settings.has_collection_answer |= collects_all.is_some();
                local_settings.collects_all_customers = collects_all.unwrap_or(local_settings.collects_all_customers);
                local_settings.source = local_settings.source.or((source != old_source).then_some(source));
                Ok::<_, ServiceError>(())
            };
            service.local_settings.update(remember_answers).await?;
            let results = service.submit_import(guard, std::mem::take(&mut plan.documents)).await?;
            if source != old_source {
                service.follow_source();
            }
            service.run_file_task(move || plan.into_reports(&results)).await
        };
        tokio::spawn(keep_author(post_plan)).await.map_err(ServiceError::internal)?
    }

    /// Fails if the latest answer to `collected_customers` has named the peer of trustline `id`.
    pub(crate) async fn check_not_collected(&self, id: TrustlineId) -> Result<(), ServiceError> {
        let Some(account) = self.read_selected_accounts(Some([id].into())).await.pop() else { return Ok(()) };
        self.read_ledger(move |ledger| match is_named_as_collected(&account, ledger, read_wall_clock()) {
            Ok(true) => Err(ServiceError::invalid(format!(
                "the invoices of {:?} are factored or collected by direct debit, so set-offs stay off; if that has ended, \
                 first import a file with the option collected-customers that leaves it out",
                account.peer_name
            ))),
            result => result.map(drop).map_err(ServiceError::internal),
        })
        .await
    }

    /// Submits `documents`, and returns their results. A trustline gets its attestation only if no earlier one is refused.
    async fn submit_import(
        self: &Arc<Self>,
        guard: PlanGuard,
        mut documents: PlannedDocuments,
    ) -> Result<Vec<DocumentResult>, ServiceError> {
        let message = "an earlier document is refused, so the day is not attested; import the files again";
        let mut results = vec![Ok(DocumentState::Queued); documents.len()];
        let (mut guard, mut refused_links) = (Some(guard), BTreeSet::new());
        for is_attestation in [false, true] {
            let batch = documents.extract_documents(|link, is_attesting| {
                is_attesting == is_attestation && !refused_links.contains(&link)
            });
            let (indexes, guard) = (batch.list_indexes(), guard.take_if(|_| is_attestation || documents.len() == 0));
            for ((link, index), result) in indexes.into_iter().zip(self.submit_chunks(guard, batch).await?) {
                refused_links.extend(result.is_err().then_some(link));
                results[index] = result.map_err(Into::into);
            }
        }
        for (_, index) in documents.list_indexes() {
            results[index] = Err(RowError::new("invalid", message));
        }
        Ok(results)
    }

    pub(crate) async fn read_import_context(
        self: &Arc<Self>,
        options: &mut ImportOptions,
    ) -> Result<ImportContext, ServiceError> {
        let has_chosen_source = self.get_source().await?.is_chosen;
        let accounts = self.read_accounts().await;
        let (mut booked_export, mut booked_sequences) = Default::default();
        let attested_exports = options.parse_booked_exports()?;
        if let Some(sequences) = &options.booked_sequences {
            if !accounts.iter().all(|account| sequences.contains_key(&account.id)) {
                return Err(ServiceError::invalid("a trustline was opened while the books were read"));
            }
            booked_sequences = sequences.clone();
            options.assumed_payments = self.read_booked_set_offs(BookedExports::All).await?.assumed_payments;
        } else if options.complete || attested_exports.is_some() {
            let booked = self.read_booked_set_offs(attested_exports.unwrap_or(BookedExports::All)).await?;
            booked_sequences = accounts.iter().map(|account| (account.id, booked.get_sequence(account.id))).collect();
            (booked_export, options.assumed_payments) = (booked.last_export, booked.assumed_payments);
        }
        let local_settings = self.local_settings.get();
        Ok(ImportContext {
            firm: self.get_firm_view(),
            accounts,
            names: [&self.config.name].into_iter().chain(&self.config.registration_number).cloned().collect(),
            now: read_wall_clock(),
            has_chosen_source,
            has_collection_answer: local_settings.has_collection_answer,
            booked_export,
            booked_sequences,
        })
    }
}
