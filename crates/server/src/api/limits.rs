//! Bounds the memory, threads and time that clients can hold.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use sinbrook_platform::descriptors::get_file_task_count;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::ApiError;
use super::auth::Access;

/// The most that the bodies of all requests in progress may take beyond [`FREE_BODY_BYTES`] each.
const SHARED_BODY_BYTES: usize = 96 << 20;
/// A body up to this size, such as one invoice, is never refused because of others.
const FREE_BODY_BYTES: usize = 8 << 10;
/// What a chunk takes in memory beyond its content.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// How far a body may fall behind [`MIN_BYTES_PER_SECOND`], and how long a download waits for its turn.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: f64 = 4096.0;
/// Each download takes a thread and a snapshot of the ledger until its client has read it.
const MAX_DOWNLOADS: usize = 4;

/// What all requests share.
#[derive(Clone)]
pub(super) struct Limits {
    body_bytes: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
}

impl Limits {
    pub fn new() -> Self {
        let counts = [SHARED_BODY_BYTES, MAX_DOWNLOADS.min(get_file_task_count() / 2)];
        let [body_bytes, downloads] = counts.map(|count| Arc::new(Semaphore::new(count)));
        Self { body_bytes, downloads }
    }

    /// Waits for the turn of a download, which lasts until the permit is dropped.
    pub async fn admit_download(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let permit = timeout(STALL_TIMEOUT, self.downloads.clone().acquire_owned()).await;
        permit
            .ok()
            .and_then(Result::ok)
            .ok_or_else(|| build_overload_error("the maximum of other downloads is running"))
    }
}

/// What one request holds until it is answered, and why its body was cut off.
#[derive(Default)]
struct BodyAccount {
    permits: Vec<OwnedSemaphorePermit>,
    error: Option<ApiError>,
}

struct BodyReader {
    chunks: BodyDataStream,
    limits: Limits,
    access: Access,
    account: Arc<Mutex<BodyAccount>>,
    byte_count: usize,
    deadline: Instant,
}

impl BodyReader {
    async fn read_chunk(&mut self) -> io::Result<Option<Bytes>> {
        let Ok(chunk) = timeout_at(self.deadline, self.chunks.next()).await else {
            let message = format!("the body stalled for {} s", STALL_TIMEOUT.as_secs());
            return Err(self.record_error(ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)));
        };
        self.access.check_caller().map_err(|error| self.record_error(error))?;
        let Some(chunk) = chunk.transpose().map_err(io::Error::other)? else { return Ok(None) };
        let extension = Duration::from_secs_f64(chunk.len() as f64 / MIN_BYTES_PER_SECOND);
        self.deadline = (self.deadline + extension).min(Instant::now() + STALL_TIMEOUT);
        let chunk_bytes = chunk.len() + CHUNK_OVERHEAD_BYTES;
        self.byte_count += chunk_bytes;
        if self.byte_count > FREE_BODY_BYTES {
            let permit = self.limits.body_bytes.clone().try_acquire_many_owned(chunk_bytes as u32).map_err(|_| {
                self.record_error(build_overload_error(&format!(
                    "the bodies in progress exceed {SHARED_BODY_BYTES} bytes"
                )))
            })?;
            self.account.lock().unwrap_or_else(PoisonError::into_inner).permits.push(permit);
        }
        // The original would keep the connection's whole read buffer allocated.
        Ok(Some(Bytes::copy_from_slice(&chunk)))
    }

    fn record_error(&self, error: ApiError) -> io::Error {
        self.account.lock().unwrap_or_else(PoisonError::into_inner).error = Some(error);
        io::ErrorKind::ConnectionAborted.into()
    }
}

/// Refuses a request whose body stalls, outlasts its token, or exceeds what the other requests in progress leave.
pub(super) async fn limit_body(State(limits): State<Limits>, access: Access, request: Request, next: Next) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    let account = Arc::new(Mutex::new(BodyAccount::default()));
    let request = request.map(|body| {
        let (chunks, deadline) = (body.into_data_stream(), Instant::now() + STALL_TIMEOUT);
        let reader = BodyReader { chunks, limits, access, account: account.clone(), byte_count: 0, deadline };
        Body::from_stream(stream::try_unfold(reader, async |mut reader| {
            io::Result::Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
        }))
    });
    let response = next.run(request).await;
    let error = account.lock().unwrap_or_else(PoisonError::into_inner).error.take();
    error.map_or(response, IntoResponse::into_response)
}

/// Returns the 503 of a request that may be repeated unchanged.
pub(super) fn build_overload_error(cause: &str) -> ApiError {
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", format!("{cause}; try again"))
}
