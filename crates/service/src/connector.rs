//! Keeps the node and the accounting program in step: it imports the open items, and books the set-offs.
//!
//! The settings have a password or tokens, so they are a private file that no backup or recovery record has.

use std::sync::{Arc, PoisonError};
use std::time::Duration;

use jiff::Timestamp;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
pub use sinbrook_connectors::XeroAuthorization;
use sinbrook_connectors::{Books, Connector, ConnectorError, Matcher, OpenItems, Program, ReadRequest};
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date, to_timestamp};
use sinbrook_formats::import::{FormatOptions, ImportError, ParsedFile};
use sinbrook_platform::files::{read_text_file, write_private_file};
use sinbrook_protocol::Node;
use sinbrook_protocol::ledger::{DocumentBody, ItemList, Source};
use sinbrook_reconciliation::import::{ImportOptions, match_export_rows};
use sinbrook_reconciliation::payments::AccountView;
use sinbrook_reports::ReportError;
use sinbrook_reports::exports::{Booking, BookingLine, BookingPlan};
use sinbrook_store::database::Reader;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

use crate::{ErrorCode, Service, ServiceError, SourceRequest};

const FILE_NAME: &str = "connector.json";
/// Lets the peers connect before the first run.
const START_DELAY: Duration = Duration::from_mins(1);
const DEFAULT_POSTING_DELAY_DAYS: u8 = 3;
/// Nothing is clearable once the posted day is over 14 days old.
const MAX_POSTING_DELAY_DAYS: u8 = 13;
/// The age of a set-off at which a concern no longer delays its file.
const CONFIRMATION_DAYS: i32 = 3;
const MAX_WARNING_COUNT: usize = 20;

/// Connects the firm to its accounting program.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ConnectorRequest {
    /// The program.
    pub program: Program,
    /// Attests that each payment and credit note is booked within this many days, from 1 to 13. The default is 3.
    pub posting_delay_days: Option<u8>,
    /// Attests that all exports of set-offs so far are booked. It is required if there is one.
    #[serde(default)]
    pub exports_are_booked: bool,
    /// As in an import. It is required unless an import has had it.
    pub collected_customers: Option<String>,
    /// The day of the last set-up with `exports_are_booked`. The node sets it.
    #[schema(ignore)]
    manual_booking_day: Option<Date>,
}

/// The firm's connector, and its last run.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ConnectorStatus {
    /// The program and its location. Null if the firm has no connector.
    pub program: Option<String>,
    /// When the last run ended.
    pub last_run_at: Option<Timestamp>,
    /// When a run last imported the open items and booked what was due.
    pub last_success_at: Option<Timestamp>,
    /// The posted day of the last import.
    pub posted_through: Option<Date>,
    /// Why the last run failed.
    pub error: Option<String>,
    /// A run with `confirm` goes ahead in spite of that error.
    pub needs_confirmation: bool,
    /// What the last run waited for.
    pub waiting_for: Option<String>,
    /// The first refused rows and other warnings of the last import.
    pub warnings: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct ConnectorFile {
    request: ConnectorRequest,
    status: ConnectorStatus,
}

#[derive(Default)]
pub(crate) struct ConnectorState {
    /// It is held during a run and during a change of the settings.
    file: Mutex<Option<ConnectorFile>>,
    /// A copy that a run does not block.
    status: watch::Sender<ConnectorStatus>,
}

fn copy_status(file: &Option<ConnectorFile>) -> ConnectorStatus {
    file.as_ref().map(|file| file.status.clone()).unwrap_or_default()
}

/// Returns the posted day of the last saved or queued statement of receivables on `account`. Another source's day says
/// nothing about the books.
fn find_stated_day(account: &AccountView) -> Option<Date> {
    let queued_headers = account.queued_documents.iter().filter_map(|document| match &document.body {
        DocumentBody::Statement(part) if part.header.list == ItemList::Receivables => Some(part.header),
        _ => None,
    });
    let headers = queued_headers.chain(account.state.get_account(account.side).statements[account.side]);
    headers.map(|header| to_civil_date(header.posted_through)).max()
}

/// Unlike [`Service::run_blocking`] it takes no permit, because a slow program must not delay queries.
async fn run_blocking<T: Send + 'static, E: ToString + Send + 'static>(
    task: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, ServiceError> {
    tokio::task::spawn_blocking(task).await.map_err(ServiceError::internal)?.map_err(ServiceError::invalid)
}

/// A session whose end, which calls the program, does not block the runtime.
struct Session(Option<Box<dyn Connector>>);

impl Session {
    async fn call<T: Send + 'static>(
        &mut self,
        call: impl FnOnce(&mut dyn Connector) -> Result<T, ConnectorError> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let mut connector = self.0.take().expect("a failed call ends the run");
        let (result, connector) = run_blocking(move || call(&mut *connector).map(|result| (result, connector))).await?;
        self.0 = Some(connector);
        Ok(result)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let connector = self.0.take();
        tokio::task::spawn_blocking(move || drop(connector));
    }
}

impl Service {
    /// Loads the firm's connector, and runs it at intervals.
    pub(crate) async fn start_connector(self: &Arc<Self>) {
        let path = self.data_directory.join(FILE_NAME);
        if path.exists() {
            // The parser's message could quote the password.
            let file =
                read_text_file(&path).ok().and_then(|text| serde_json::from_str::<Option<ConnectorFile>>(&text).ok());
            let error = Some(format!("{FILE_NAME} is unreadable; set the connector up again"));
            let unreadable = ConnectorStatus { program: Some(FILE_NAME.into()), error, ..ConnectorStatus::default() };
            self.connector.status.send_replace(file.as_ref().map_or(unreadable, copy_status));
            *self.connector.file.lock().await = file.flatten();
        }
        let (service, mut status) = (self.clone(), self.connector.status.subscribe());
        tokio::spawn(async move {
            while status.wait_for(|status| status.program.is_some()).await.is_ok() {
                tokio::time::sleep(START_DELAY).await;
                service.run_connector(false).await.ok();
                let file = service.connector.file.lock().await.clone();
                let interval = file.map_or(START_DELAY * 2, |file| file.request.program.get_run_interval());
                tokio::time::sleep(interval - START_DELAY).await;
            }
        });
    }

    /// Returns the firm's connector, and its last run.
    pub fn get_connector(&self) -> ConnectorStatus {
        self.connector.status.borrow().clone()
    }

    /// Checks that the program of `request` can be read, makes it the firm's source, and runs the connector once.
    pub async fn set_connector(
        self: &Arc<Self>,
        mut request: ConnectorRequest,
    ) -> Result<ConnectorStatus, ServiceError> {
        let mut stored = self.connector.file.lock().await;
        if request.posting_delay_days.is_some_and(|days| !(1..=MAX_POSTING_DELAY_DAYS).contains(&days)) {
            return Err(ServiceError::invalid(format!("posting_delay_days must be 1 to {MAX_POSTING_DELAY_DAYS}")));
        }
        request.program.get_export_options().map(|options| options.check_accounts()).transpose()?;
        if request.collected_customers.is_none() && !self.local_settings.get().has_collection_answer {
            return Err(ServiceError::invalid(
                "set the option collected-customers to those whose invoices are factored or collected by direct debit, or to none",
            ));
        }
        let policy = self.outbound.clone();
        request.program = run_blocking(move || request.program.complete_authorization(&policy)).await?;
        let program = Some(request.program.format_label());
        // Other books need not have the entries that these had.
        let has_other_books = program != self.get_connector().program;
        let record_result = self.record_bookings(&mut stored, has_other_books).await;
        // The same books show their entries again, and an unreadable file may have named them.
        if has_other_books && stored.is_some() {
            record_result?;
        }
        let exports = self.read_set_off_exports().await?;
        if let Some(export) = exports.find_last().filter(|_| has_other_books && !request.exports_are_booked) {
            return Err(ServiceError::invalid(format!(
                "the connector continues after export {} of set-offs; book all exports, and set the option exports-are-booked",
                export.number
            )));
        }
        let old_day = stored.as_ref().and_then(|file| file.request.manual_booking_day);
        request.manual_booking_day = request.exports_are_booked.then(|| self.get_firm_view().today).or(old_day);
        let mut session = self.open_session(&request).await?;
        let pending_lines = session.call(|connector| connector.read_pending_lines()).await?;
        if request.exports_are_booked && pending_lines.iter().any(|line| exports.has_replaced_line(line)) {
            session.call(|connector| connector.withdraw_pending_lines()).await?;
        }
        let books = self.read_books(&mut session, &request).await?;
        drop(session);
        self.set_source(SourceRequest { source: Source::Books, from: None }).await?;
        if request.exports_are_booked {
            let mut exports = self.read_set_off_exports().await?;
            exports.stop_reading_back(&books.booked_lines);
            self.books.save_exports(exports).await?;
        }
        let status = ConnectorStatus { program, ..ConnectorStatus::default() };
        self.save_connector(&mut stored, Some(ConnectorFile { request, status })).await?;
        drop(stored);
        self.run_connector(false).await
    }

    /// Deletes the connector and its credentials. It needs `confirm` if the books may have set-offs that no export has.
    pub async fn remove_connector(self: &Arc<Self>, confirm: bool) -> Result<(), ServiceError> {
        let mut stored = self.connector.file.lock().await;
        self.record_bookings(&mut stored, true).await.or_else(|error| confirm.then_some(()).ok_or(error))?;
        self.save_connector(&mut stored, None).await
    }

    /// Records what the books of `stored` have gained since the last run, so that no later export has it. With `is_last`,
    /// a file that waits to be booked becomes an export too. It fails if the books may have more than that.
    async fn record_bookings(
        self: &Arc<Self>,
        stored: &mut Option<ConnectorFile>,
        is_last: bool,
    ) -> Result<(), ServiceError> {
        let record = async {
            self.refresh_tokens(stored).await?;
            let Some(ConnectorFile { request, .. }) = stored else {
                return self.get_connector().error.map_or(Ok(()), |error| Err(ServiceError::invalid(error)));
            };
            let mut session = self.open_session(request).await?;
            let mut lines = self.read_books(&mut session, request).await?.booked_lines;
            if is_last {
                lines.extend(session.call(|connector| connector.read_pending_lines()).await?);
            }
            let has_gap = self.plan_bookings(&request.program, Some(lines)).await?.0.has_gap;
            if has_gap {
                Err(ServiceError::invalid("the last run has booked only some of its set-offs"))
            } else {
                Ok(())
            }
        };
        let Err(cause) = record.await else { return Ok(()) };
        let books = self.books.clone();
        let list_references = move |ledger: &_| {
            Ok(books.run_query(ledger, |snapshot| {
                let exports = books.read_exports(snapshot)?;
                let bookings = exports.plan_bookings(snapshot, ledger, &[], false, read_wall_clock())?.bookings;
                let lines =
                    bookings.iter().map(|booking| &booking.lines[0]).filter(|line| exports.find_line(line).is_none());
                Ok(Vec::from_iter(lines.map(|line| line.reference.clone())))
            })?)
        };
        let references = self.read_ledger(list_references).await?;
        let Some(reference) = references.first() else { return Ok(()) };
        let message = format!(
            "the next export has {} set-offs from {reference} on, which the connector may have booked already ({}); try \
             again later, or look for them in the books and confirm the connector's removal",
            references.len(),
            cause.message
        );
        Err(ServiceError::new(ErrorCode::NeedsConfirmation, message).with_parameter("option", "confirm"))
    }

    /// Runs the connector now. With `confirm` it imports in spite of concerns. The status has any error of the run.
    pub async fn run_connector(self: &Arc<Self>, confirm: bool) -> Result<ConnectorStatus, ServiceError> {
        let mut stored = self.connector.file.lock().await;
        let mut result = self.refresh_tokens(&mut stored).await;
        let mut file = stored.clone().ok_or_else(|| ServiceError::not_found("this firm has no connector"))?;
        let old_error = file.status.error.take();
        file.status.waiting_for = None;
        if result.is_ok() {
            result = self.synchronize_books(&mut file, confirm).await;
        }
        let error = result.err();
        file.status.last_run_at = Some(to_timestamp(read_wall_clock()));
        file.status.needs_confirmation = error.as_ref().is_some_and(|error| error.code == ErrorCode::NeedsConfirmation);
        file.status.error = error.map(|error| error.message);
        if let Some(error) = file.status.error.as_ref().filter(|error| old_error.as_ref() != Some(error)) {
            tracing::warn!("the connector has failed: {error:?}");
        }
        self.save_connector(&mut stored, Some(file)).await?;
        Ok(self.get_connector())
    }

    /// Replaces any tokens in `stored`. The new ones are on the disk before a session can use them.
    async fn refresh_tokens(&self, stored: &mut Option<ConnectorFile>) -> Result<(), ServiceError> {
        let Some(mut file) = stored.clone() else { return Ok(()) };
        let policy = self.outbound.clone();
        let Some(program) = run_blocking(move || file.request.program.refresh_tokens(&policy)).await? else {
            return Ok(());
        };
        file.request.program = program;
        self.save_connector(stored, Some(file)).await
    }

    async fn save_connector(
        &self,
        stored: &mut Option<ConnectorFile>,
        file: Option<ConnectorFile>,
    ) -> Result<(), ServiceError> {
        let (directory, text) =
            (self.data_directory.clone(), serde_json::to_string(&file).map_err(ServiceError::internal)?);
        self.run_blocking(move || write_private_file(&directory, FILE_NAME, &text))
            .await?
            .map_err(ServiceError::internal)?;
        self.connector.status.send_replace(copy_status(&file));
        *stored = file;
        Ok(())
    }

    async fn open_session(&self, request: &ConnectorRequest) -> Result<Session, ServiceError> {
        let (program, policy) = (request.program.clone(), self.outbound.clone());
        Ok(Session(Some(run_blocking(move || program.connect(&policy)).await?)))
    }

    async fn read_books(
        self: &Arc<Self>,
        session: &mut Session,
        request: &ConnectorRequest,
    ) -> Result<Books, ServiceError> {
        let read_request = ReadRequest {
            today: self.get_firm_view().today,
            posting_delay_days: request.posting_delay_days.unwrap_or(DEFAULT_POSTING_DELAY_DAYS).into(),
            manual_booking_day: request.manual_booking_day,
            posted_through: self.read_accounts().await.iter().filter_map(find_stated_day).max(),
            first_booking_date: self.plan_bookings(&request.program, None).await?.0.first_date,
            format: self.complete_format(FormatOptions::default()),
            matcher: self.build_matcher().await?,
        };
        session.call(move |connector| connector.read_books(&read_request)).await
    }

    async fn build_matcher(self: &Arc<Self>) -> Result<Matcher, ServiceError> {
        let (context, directory) =
            (self.read_import_context(&mut ImportOptions::default()).await?, self.data_directory.clone());
        self.engine.flush().await;
        Ok(Arc::new(move |files| {
            let ledger = Reader::open(&directory).map_err(|error| ImportError::Ledger(error.to_string()))?;
            match_export_rows(&context, &ledger, files)
        }))
    }

    /// Imports the books, books what they lack, and imports the result. A final set-off is booked even if the import fails,
    /// because its bill would otherwise stay payable.
    async fn synchronize_books(self: &Arc<Self>, file: &mut ConnectorFile, confirm: bool) -> Result<(), ServiceError> {
        if self.engine.read_uncommitted(Node::is_restored).await {
            let message = "this node was restored, and may lack exports of set-offs until that is confirmed";
            return Err(ServiceError::new(ErrorCode::CatchingUp, message));
        }
        if self.get_source().await?.source != Source::Books {
            return Err(ServiceError::invalid("the source is not books; choose it again, or remove the connector"));
        }
        let (mut session, mut import_result) = (self.open_session(&file.request).await?, Ok(false));
        for is_first_pass in [true, false] {
            let Books { open_items, booked_lines } = self.read_books(&mut session, &file.request).await?;
            let (plan, export_text) = self.plan_bookings(&file.request.program, Some(booked_lines)).await?;
            let BookingPlan { bookings, has_gap, sequences, .. } = plan;
            import_result = match open_items {
                OpenItems::Waiting(cause) => {
                    file.status.waiting_for = Some(cause);
                    break;
                }
                OpenItems::Unreadable(error) => Err(ServiceError::invalid(error)),
                OpenItems::Complete { .. } if has_gap => Ok(false),
                OpenItems::Complete { files, posted_through, warnings } => {
                    let options = ImportOptions {
                        complete: true,
                        posted_through: Some(posted_through),
                        collected_customers: file.request.collected_customers.clone(),
                        confirm,
                        booked_sequences: Some(sequences),
                        ..ImportOptions::default()
                    };
                    self.import_statement(files, options).await.map(|import_warnings| {
                        file.status.warnings =
                            warnings.into_iter().chain(import_warnings).take(MAX_WARNING_COUNT).collect();
                        (file.status.posted_through, file.request.collected_customers) = (Some(posted_through), None);
                        true
                    })
                }
            };
            if !is_first_pass && let Some(booking) = bookings.first() {
                let reference = &booking.lines[0].reference;
                return Err(ServiceError::invalid(format!(
                    "the set-off {reference} is not booked; the next run tries again, but delete any draft of it"
                )));
            }
            // A file of set-offs stops all imports until the next export, so the owner first gets time to confirm this one.
            let is_recent =
                |booking: &Booking| (self.get_firm_view().today - booking.date).get_days() < CONFIRMATION_DAYS;
            if import_result.as_ref().is_err_and(|error| error.code == ErrorCode::NeedsConfirmation)
                && file.request.program.get_export_options().is_some()
                && bookings.iter().all(is_recent)
            {
                break;
            }
            let matcher = self.build_matcher().await?;
            let book_set_offs =
                move |connector: &mut dyn Connector| connector.book_set_offs(&bookings, &export_text, &matcher);
            if !(is_first_pass && session.call(book_set_offs).await?) {
                break;
            }
        }
        if import_result? {
            file.status.last_success_at = Some(to_timestamp(read_wall_clock()));
        }
        Ok(())
    }

    /// Imports `files`, and returns the warnings. It fails if a trustline refuses its statement.
    async fn import_statement(
        self: &Arc<Self>,
        files: Vec<ParsedFile>,
        options: ImportOptions,
    ) -> Result<Vec<String>, ServiceError> {
        let mut warnings = Vec::new();
        for report in self.import_files(files, options, false).await? {
            let errors = report.items.iter().filter_map(|row| Some((&row.item.number, row.outcome.error.as_ref()?)));
            warnings.extend(errors.map(|(number, error)| format!("{number:?} is refused: {}", error.message)));
            let excluded_rows = report.items.iter().filter(|row| row.item.exclusion.is_some());
            let messages = excluded_rows.filter_map(|row| Some((&row.item.number, row.outcome.message.as_ref()?)));
            warnings.extend(messages.map(|(number, message)| format!("{number:?}: {message}")));
            warnings.extend(report.warnings);
            let mut accounts = report.summary.into_iter().flat_map(|summary| summary.accounts);
            if let Some((name, error)) = accounts.find_map(|account| Some((account.peer_name, account.error?))) {
                return Err(ServiceError::invalid(format!("the statement of {name:?} is refused: {}", error.message)));
            }
        }
        Ok(warnings)
    }

    /// Compares the logs with the `booked` lines, and records what they have as an export. Returns what they lack, also as
    /// the file of `program`. Without `booked` it changes nothing.
    async fn plan_bookings(
        &self,
        program: &Program,
        booked: Option<Vec<BookingLine>>,
    ) -> Result<(BookingPlan, String), ServiceError> {
        let (books, runtime, currency) = (self.books.clone(), Handle::current(), self.config.currency.clone());
        let (options, has_separate_lines) = (program.get_export_options(), program.has_separate_lines());
        self.read_ledger(move |ledger| {
            let (_guard, now) = (books.export_lock.lock().unwrap_or_else(PoisonError::into_inner), read_wall_clock());
            let result = books.run_query(ledger, |snapshot| {
                let (mut exports, mut bytes) = (books.read_exports(snapshot)?, Vec::new());
                let plan = exports.plan_bookings(
                    snapshot,
                    ledger,
                    booked.as_deref().unwrap_or_default(),
                    has_separate_lines,
                    now,
                )?;
                if booked.is_some() {
                    let from = plan.bookings.iter().map(|booking| booking.date).min();
                    from.map(|_| {
                        snapshot.check_set_off_currency(&currency, sinbrook_reports::Period { from, to: None })
                    })
                    .transpose()?;
                    options
                        .iter()
                        .try_for_each(|options| plan.export.write_file(snapshot, ledger, options, &mut bytes))?;
                    if exports.add_booked_export(&plan.sequences, options.is_none(), now) {
                        runtime
                            .block_on(books.save_exports(exports))
                            .map_err(|error| ReportError::Ledger(error.into()))?;
                    }
                }
                Ok((plan, String::from_utf8_lossy(&bytes).into_owned()))
            });
            Ok(result?)
        })
        .await
    }
}
