//! Imports files of invoices and complete exports.

use std::sync::Arc;

use sinbrook_books::import::plan::{DocumentResult, ImportContext, ImportOptions, ImportReport, plan_import};
use sinbrook_books::import::{ImportError, ParsedFile, RowError};
use sinbrook_books::report::exports::BookedExports;
use sinbrook_protocol::node::DocumentState;

use super::{Service, ServiceError};
use crate::calendar::read_wall_clock;
use crate::contacts::Contacts;
use crate::store::Reader;

/// An import of this many rows takes more memory than an idle node.
const LARGE_DOCUMENT_COUNT: usize = 10_000;

impl Service {
    /// Imports `files` as one, or with `is_preview` only says what that would do. Returns the report of each.
    ///
    /// The documents are submitted to the end even if the caller stops waiting.
    pub async fn import_files<E: From<ServiceError> + From<ImportError> + Send + 'static>(
        self: &Arc<Self>,
        files: Vec<ParsedFile>,
        options: ImportOptions,
        is_preview: bool,
    ) -> Result<Vec<ImportReport>, E> {
        let guard = self.start_plan().await;
        let context = self.read_import_context::<E>(&options).await?;
        let (old_source, has_answer) = (context.firm.source, options.collected_customers.is_some());
        let is_large = files.iter().map(ParsedFile::count_documents).sum::<usize>() >= LARGE_DOCUMENT_COUNT;
        let build_plan = move |ledger: &Reader| {
            let mut plan = plan_import(&context, ledger, files, &options)?;
            if !is_preview {
                plan.check_confirmed(&options)?;
            }
            let confirmations = plan.list_confirmations();
            plan.build_reports();
            drop(context);
            release_free_memory(is_large);
            Ok((plan, confirmations))
        };
        let (mut plan, confirmations) = self.read_ledger::<_, E>(build_plan).await?;
        if is_preview {
            return Ok(self.run_blocking(move || plan.into_reports(&[])).await?);
        }
        let (service, source) = (self.clone(), plan.summary.source);
        let post_plan = async move {
            let remember_answers = move |contacts: &mut Contacts| {
                contacts.confirmed_layouts.extend(confirmations);
                contacts.has_collection_answer |= has_answer;
                contacts.source = contacts.source.or((source != old_source).then_some(source));
                Ok::<_, ServiceError>(())
            };
            service.contacts.update(remember_answers).await?;
            let results = service.submit_plan(guard, std::mem::take(&mut plan.documents)).await?;
            if source != old_source {
                service.follow_source();
            }
            let build_reports = move || {
                let reports = plan.into_reports(&Vec::from_iter(results.into_iter().map(convert_result)));
                release_free_memory(is_large);
                reports
            };
            service.run_blocking(build_reports).await
        };
        Ok(tokio::spawn(post_plan).await.map_err(ServiceError::internal)??)
    }

    async fn read_import_context<E: From<ServiceError> + From<ImportError>>(
        self: &Arc<Self>,
        options: &ImportOptions,
    ) -> Result<ImportContext, E> {
        let has_chosen_source = self.get_source().await?.is_chosen;
        let accounts = self.read_accounts().await;
        let (mut booked_export, mut booked_sequences) = Default::default();
        let attested_exports = options.parse_booked_exports()?;
        if options.complete || attested_exports.is_some() {
            let exports = self.read_set_off_exports().await?;
            let proposal =
                exports.find_last().map_or(BookedExports::None, |export| BookedExports::Number(export.number));
            let booked = exports.resolve_booked(attested_exports.unwrap_or(proposal)).map_err(ServiceError::invalid)?;
            booked_sequences = accounts.iter().map(|account| (account.id, booked.get_sequence(account.id))).collect();
            booked_export = booked.last_export;
        }
        let contacts = self.contacts.get();
        Ok(ImportContext {
            firm: self.get_firm_view(),
            accounts,
            names: [&self.config.name].into_iter().chain(&self.config.registration_number).cloned().collect(),
            now: read_wall_clock(),
            has_chosen_source,
            has_collection_answer: contacts.has_collection_answer,
            booked_export,
            booked_sequences,
        })
    }
}

fn convert_result(result: Result<DocumentState, ServiceError>) -> DocumentResult {
    result.map_err(|error| RowError::new(error.code.get_name(), error.message))
}

/// Returns freed memory to the system if `is_needed`. The GNU allocator would keep it for the thread that has used it,
/// and the next step or import may run on another.
fn release_free_memory(is_needed: bool) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        #[expect(unsafe_code, reason = "the allocator has only a C interface")]
        unsafe extern "C" {
            safe fn malloc_trim(padding: usize) -> std::ffi::c_int;
        }
        is_needed.then(|| malloc_trim(0));
    }
    #[cfg(not(all(target_os = "linux", target_env = "gnu")))]
    let _ = is_needed;
}
