//! Streams an export as a named file.

use std::io::{self, BufWriter, Write};

use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use sinbrook_books::report::{Period, ReportError, Snapshot, check_completeness};
use sinbrook_protocol::{LinkId, TrustlineId};
use tokio::sync::{mpsc, oneshot};
use utoipa::IntoParams;

use super::read_link_statuses;
use crate::api::{ApiError, AppState};
use crate::calendar::read_wall_clock;
use crate::store::Reader;

/// The response header with the number of trustlines whose peer has not confirmed that an export is complete.
pub const STALE_COUNT_HEADER: &str = "sinbrook-stale-trustline-count";

const CHUNK_BYTES: usize = 64 << 10;

/// The number of chunks by which an export may be ahead of its client.
const QUEUED_CHUNK_COUNT: usize = 4;

/// A statement has only inline styles, so a browser may refuse everything else.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

/// The most characters of a firm's name in a file name.
const MAX_FIRM_LENGTH: usize = 45;

const FILE_NAME_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.');

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StaleQuery {
    /// Export even if a trustline has not compared its log with the peer's since this node started.
    #[serde(default)]
    allow_stale: bool,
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
}

/// A file name's extension and its media type.
pub(super) struct FileType(&'static str, &'static str);

impl FileType {
    pub const JSON: Self = Self("json", "application/json");
    pub const CSV: Self = Self("csv", "text/csv; charset=utf-8");
    pub const HTML: Self = Self("html", "text/html; charset=utf-8");
    pub const JOURNAL: Self = Self("journal", "text/plain; charset=utf-8");
}

/// Passes what is written to the response, and blocks while the client is behind.
struct ChunkWriter(mpsc::Sender<Result<Vec<u8>, ReportError>>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.into())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Download {
    /// Runs `export` on a blocking thread. An error before the first chunk is an error response. A later one aborts the
    /// connection, so that the client cannot take a part for the whole.
    pub async fn stream_export(
        self,
        state: AppState,
        export: impl FnOnce(&Snapshot, &Reader, Option<LinkId>, &mut dyn Write) -> Result<(), ReportError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.period.validate()?;
        let permit = state.limits.admit_download().await?;
        let statuses = if self.stale.allow_stale { Vec::new() } else { read_link_statuses(&state).await };
        state.engine.flush().await;
        let ((sender, mut chunks), (header_sender, headers)) = (mpsc::channel(QUEUED_CHUNK_COUNT), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter(sender));
            let result = Reader::open(&state.data_directory).map_err(ReportError::from).and_then(|ledger| {
                state.books.run_query(&ledger, |snapshot| {
                    let link = snapshot.find_link(self.trustline_id)?;
                    let stale_count = check_completeness(snapshot, &statuses, link, self.period, read_wall_clock())?;
                    let firm = match link.map(|link| snapshot.trustlines[link.get_index()].get_peer_reference()) {
                        Some(peer) => format!("{} {}", peer.account_code.unwrap_or_default(), peer.peer_name),
                        None => "all firms".into(),
                    };
                    header_sender.send(self.build_headers(&firm, stale_count)).ok();
                    export(snapshot, &ledger, link, &mut output)?;
                    Ok(output.flush()?)
                })
            });
            if let Err(error) = result {
                output.into_parts().0.0.blocking_send(Err(error)).ok();
            }
        });
        let mut first_chunk = chunks.recv().await.transpose()?;
        let body = futures_util::stream::poll_fn(move |context| match first_chunk.take() {
            Some(chunk) => Some(Ok(chunk)).into(),
            None => chunks.poll_recv(context),
        });
        Ok((headers.await.map_err(ApiError::internal)?, Body::from_stream(body)).into_response())
    }

    fn build_headers(&self, firm: &str, stale_count: usize) -> [(HeaderName, String); 4] {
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
