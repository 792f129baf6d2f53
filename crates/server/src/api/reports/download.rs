//! Writes an export, and sends it as a named file.

use std::fs::File;
use std::io::{BufWriter, IntoInnerError, Write};
use std::sync::PoisonError;

use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use sinbrook_client::STALE_COUNT_HEADER;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::exports::SetOffExports;
use sinbrook_reports::{
    CompletenessOptions, ExportScope, FileKind, LinkStatus, Period, ReportError, Snapshot, check_completeness,
};
use sinbrook_store::database::Reader;
use tokio::sync::oneshot;
use utoipa::IntoParams;

use super::read_link_statuses;
use super::spool::{CHUNK_BYTES, SpoolWriter, send_file};
use crate::api::{ApiError, AppState};

/// A statement has only inline styles, so a browser may refuse everything else.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// The most characters of a firm's name in a file name.
const MAX_FIRM_LENGTH: usize = 45;

const FILE_NAME_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.');

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StaleQuery {
    /// Export even if a trustline has not compared its log with the peer's since this node started, or may be missing
    /// after a restore.
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProvisionalQuery {
    /// Export a period that can get further entries, although the next period's file will not have them.
    #[serde(default)]
    allow_provisional: bool,
}

/// What a file covers, and how it is named.
pub(super) struct Download {
    /// The start of the file name, which the firm and the period follow.
    pub title: String,
    pub file_type: FileType,
    /// The trustline, unless it covers all.
    pub trustline_id: Option<TrustlineId>,
    pub period: Period,
    pub stale: StaleQuery,
    pub provisional: ProvisionalQuery,
    pub kind: DownloadKind,
}

/// How a file is used. See [`FileKind`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DownloadKind {
    Statement,
    Journal,
    RecordedExport,
    ExportCopy,
}

/// What an export reads.
pub(super) struct ExportInput<'a> {
    pub snapshot: &'a Snapshot,
    pub ledger: &'a Reader,
    pub scope: &'a ExportScope<'a>,
    /// The records, if the file is an accounting export.
    pub exports: &'a SetOffExports,
    /// The node may lack whole trustlines.
    pub is_recovering: bool,
}

type Headers = [(HeaderName, String); 4];

/// A file name's extension and its media type.
pub(super) struct FileType(&'static str, &'static str);

impl FileType {
    pub const JSON: Self = Self("json", "application/json");
    pub const CSV: Self = Self("csv", "text/csv; charset=utf-8");
    pub const HTML: Self = Self("html", "text/html; charset=utf-8");
    pub const JOURNAL: Self = Self("journal", "text/plain; charset=utf-8");
}

impl Download {
    /// Returns a file of all trustlines that no later one continues.
    pub fn new(title: String, file_type: FileType, period: Period, stale: StaleQuery) -> Self {
        let (provisional, kind) = (ProvisionalQuery::default(), DownloadKind::Statement);
        Self { title, file_type, trustline_id: None, period, stale, provisional, kind }
    }

    /// Runs `export` to its end before it responds. So every error is an error response, and a slow client holds no
    /// snapshot of the books.
    pub async fn send_export(
        self,
        state: AppState,
        export: impl Fn(&ExportInput, &mut dyn Write) -> Result<(), ReportError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.period.validate()?;
        let permit = state.limits.admit_download().await?;
        let options = CompletenessOptions {
            kind: FileKind::Statement,
            allow_stale: self.stale.allow_stale,
            allow_provisional: self.provisional.allow_provisional,
            is_recovering: state.engine.read_uncommitted(sinbrook_service::recovery::may_lack_trustlines).await,
        };
        let statuses = read_link_statuses(&state).await;
        state.engine.flush().await;
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let result = self.write_export(&state, &statuses, options, &sender, export);
            sender.send(result.map(|(headers, file)| (headers, file, permit))).ok();
        });
        let (headers, file, permit) = receiver.await.map_err(ApiError::internal)??;
        Ok((headers, send_file(file, permit).map_err(ApiError::internal)?).into_response())
    }

    fn write_export<T>(
        &self,
        state: &AppState,
        statuses: &[LinkStatus],
        options: CompletenessOptions<'_>,
        result_sender: &oneshot::Sender<T>,
        export: impl Fn(&ExportInput, &mut dyn Write) -> Result<(), ReportError>,
    ) -> Result<(Headers, File), ApiError> {
        // No other export may change the records between the snapshot and the end of one that reads them.
        let is_export = matches!(self.kind, DownloadKind::RecordedExport | DownloadKind::ExportCopy);
        let _guard = is_export.then(|| state.books.export_lock.lock().unwrap_or_else(PoisonError::into_inner));
        // The snapshot follows this reading, so it has all that was saved by then.
        let (ledger, period, now) = (&Reader::open(&state.data_directory)?, self.period, read_wall_clock());
        Ok(state.books.run_query(ledger, |snapshot| {
            let link = snapshot.find_link(self.trustline_id)?;
            let scope = &ExportScope { link, period, statuses, now };
            let exports = &if is_export { state.books.read_exports(snapshot)? } else { SetOffExports::default() };
            let kind = match self.kind {
                DownloadKind::Statement => FileKind::Statement,
                DownloadKind::Journal => FileKind::Journal,
                DownloadKind::RecordedExport => FileKind::RecordedExport,
                DownloadKind::ExportCopy => FileKind::ExportCopy(exports),
            };
            let stale_count = check_completeness(snapshot, ledger, scope, CompletenessOptions { kind, ..options })?;
            let spool = SpoolWriter::create(&state.data_directory, result_sender)?;
            let mut output = BufWriter::with_capacity(CHUNK_BYTES, spool);
            export(
                &ExportInput { snapshot, ledger, scope, exports, is_recovering: options.is_recovering },
                &mut output,
            )?;
            let firm = match link.map(|link| snapshot.trustlines[link.get_index()].get_peer_reference()) {
                Some(peer) => format!("{} {}", peer.account_code.unwrap_or_default(), peer.peer_name),
                None => "all firms".into(),
            };
            let file = output.into_inner().map_err(IntoInnerError::into_error)?.file;
            Ok((self.build_headers(&firm, stale_count), file))
        })?)
    }

    fn build_headers(&self, firm: &str, stale_count: usize) -> Headers {
        let FileType(extension, content_type) = self.file_type;
        // The peer chose its name, so only letters and digits of it are kept.
        let text = format!("{} {firm:.MAX_FIRM_LENGTH$} {}", self.title, self.period);
        let words: Vec<_> =
            text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        let name = format!("{}.{extension}", words.join("-"));
        let (ascii_name, encoded_name) =
            (name.replace(|character: char| !character.is_ascii(), "_"), utf8_percent_encode(&name, FILE_NAME_ESCAPES));
        let disposition = format!("attachment; filename=\"{ascii_name}\"; filename*=UTF-8''{encoded_name}");
        [
            (header::CONTENT_TYPE, content_type.into()),
            (header::CONTENT_DISPOSITION, disposition),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY.into()),
            (HeaderName::from_static(STALE_COUNT_HEADER), stale_count.to_string()),
        ]
    }
}
