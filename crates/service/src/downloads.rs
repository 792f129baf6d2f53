//! Writes a statement, journal or export into a named file, once its period is complete.

use std::fs::File;
use std::io::{BufWriter, IntoInnerError, Write};
use std::sync::{Arc, PoisonError};

use serde::Deserialize;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::exports::SetOffExports;
use sinbrook_reports::{
    CompletenessOptions, ExportScope, FileKind, LinkStatus, Period, QueryScope, ReportError, Snapshot,
    check_completeness,
};
use sinbrook_store::database::Reader;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use utoipa::IntoParams;

use crate::links::may_lack_trustlines;
use crate::spool::SpoolWriter;
use crate::{CHUNK_BYTES, Service, ServiceError};

/// The most characters of a firm's name in a file name.
const MAX_FIRM_LENGTH: usize = 45;

/// Allows a file that may lack entries.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StaleQuery {
    /// Export even if a trustline has not compared its log with the peer's since this node started, or may be missing
    /// after a restore.
    #[serde(default)]
    allow_stale: bool,
}

/// Allows a file of a period that has not ended.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProvisionalQuery {
    /// Export a period that can get further entries, although the next period's file will not have them.
    #[serde(default)]
    allow_provisional: bool,
}

/// Writes the content of a file, and returns its number if it is a numbered export.
type WriteContent = dyn Fn(&ExportInput, &mut dyn Write) -> Result<Option<u32>, ReportError> + Send;

/// A file that [`Service::write_download`] can write.
pub struct Download {
    /// The start of the file name, which the firm and the period follow.
    pub(crate) title: String,
    pub(crate) extension: &'static str,
    /// The trustline, unless it covers all.
    pub(crate) trustline_id: Option<TrustlineId>,
    pub(crate) period: Period,
    pub(crate) stale: StaleQuery,
    pub(crate) provisional: ProvisionalQuery,
    pub(crate) kind: DownloadKind,
    pub(crate) write_content: Box<WriteContent>,
}

/// How a file is used. See [`FileKind`].
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DownloadKind {
    Statement,
    Journal,
    RecordedExport,
    ExportCopy,
}

/// What an export reads.
pub(crate) struct ExportInput<'a> {
    pub service: &'a Service,
    pub snapshot: &'a Snapshot,
    pub ledger: &'a Reader,
    pub scope: &'a ExportScope<'a>,
    /// The records, if the file is an accounting export.
    pub exports: &'a SetOffExports,
    /// The node may lack whole trustlines.
    pub is_recovering: bool,
}

/// A finished download.
pub struct DownloadFile {
    /// The content, in an unnamed file.
    pub file: File,
    /// The suggested name, which has only letters, digits and hyphens before its extension.
    pub name: String,
    /// The number of trustlines whose peer has not confirmed that it is complete.
    pub stale_count: usize,
    /// The number of a recorded accounting export.
    pub number: Option<u32>,
}

impl Download {
    /// Returns a file of all trustlines that no later one continues.
    pub(crate) fn new(
        title: String,
        extension: &'static str,
        period: Period,
        stale: StaleQuery,
        write_content: Box<WriteContent>,
    ) -> Self {
        let (provisional, kind) = (ProvisionalQuery::default(), DownloadKind::Statement);
        Self { title, extension, trustline_id: None, period, stale, provisional, kind, write_content }
    }

    fn write_file<T>(
        &self,
        service: &Service,
        statuses: &[LinkStatus],
        options: CompletenessOptions<'_>,
        result_sender: &oneshot::Sender<T>,
    ) -> Result<DownloadFile, ServiceError> {
        // No other export may change the records between the snapshot and the end of one that reads them.
        let is_export = matches!(self.kind, DownloadKind::RecordedExport | DownloadKind::ExportCopy);
        let _guard = is_export.then(|| service.books.export_lock.lock().unwrap_or_else(PoisonError::into_inner));
        // The snapshot follows this reading, so it has all that was saved by then.
        let (ledger, period, now) = (&Reader::open(&service.data_directory)?, self.period, read_wall_clock());
        // The records of exports cover all trustlines.
        let query_scope = self.trustline_id.filter(|_| !is_export).map_or(QueryScope::All, QueryScope::Trustline);
        Ok(service.books.run_scoped_query(ledger, query_scope, |snapshot| {
            let link = snapshot.find_link(self.trustline_id)?;
            let scope = &ExportScope { link, period, statuses, now };
            let exports = &if is_export { service.books.read_exports(snapshot)? } else { SetOffExports::default() };
            let kind = match self.kind {
                DownloadKind::Statement => FileKind::Statement,
                DownloadKind::Journal => FileKind::Journal,
                DownloadKind::RecordedExport => FileKind::RecordedExport,
                DownloadKind::ExportCopy => FileKind::ExportCopy(exports),
            };
            let stale_count = check_completeness(snapshot, ledger, scope, CompletenessOptions { kind, ..options })?;
            let spool = SpoolWriter::create(&service.data_directory, result_sender)?;
            let mut output = BufWriter::with_capacity(CHUNK_BYTES, spool);
            let number = (self.write_content)(
                &ExportInput { service, snapshot, ledger, scope, exports, is_recovering: options.is_recovering },
                &mut output,
            )?;
            let firm = match link.map(|link| snapshot.trustlines[link.get_index()].get_peer_reference()) {
                Some(peer) => format!("{} {}", peer.account_code.unwrap_or_default(), peer.peer_name),
                None => "all firms".into(),
            };
            let file = output.into_inner().map_err(IntoInnerError::into_error)?.file;
            Ok(DownloadFile { file, name: self.format_name(&firm), stale_count, number })
        })?)
    }

    fn format_name(&self, firm: &str) -> String {
        // The peer chose its name, so only letters and digits of it are kept.
        let text = format!("{} {firm:.MAX_FIRM_LENGTH$} {}", self.title, self.period);
        let words = text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        format!("{}.{}", Vec::from_iter(words).join("-"), self.extension)
    }
}

impl Service {
    /// Writes `download` to its end, so that a slow client holds no snapshot of the books. The writing thread holds
    /// `permit`, and stops if the caller is dropped.
    pub async fn write_download(
        self: Arc<Self>,
        download: Download,
        permit: OwnedSemaphorePermit,
    ) -> Result<(DownloadFile, OwnedSemaphorePermit), ServiceError> {
        download.period.validate()?;
        if download.kind == DownloadKind::RecordedExport && self.get_connector().program.is_some() {
            return Err(ServiceError::invalid("the connector books the set-offs, so this file would book them twice"));
        }
        let options = CompletenessOptions {
            kind: FileKind::Statement,
            allow_stale: download.stale.allow_stale,
            allow_provisional: download.provisional.allow_provisional,
            is_recovering: self.engine.read_uncommitted(may_lack_trustlines).await,
        };
        let statuses = self.read_link_statuses().await;
        self.engine.flush().await;
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let result = download.write_file(&self, &statuses, options, &sender);
            sender.send(result.map(|file| (file, permit))).ok();
        });
        receiver.await.map_err(ServiceError::internal)?
    }
}
