//! Bounds the memory of the responses that are being built, or that their clients have yet to read.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ApiError;
use super::limits::build_overload_error;

/// Once the unread responses take this much, no further large one is made.
const SHARED_RESPONSE_BYTES: usize = 96 << 20;
/// A request or response up to this size, such as a receipt, is never refused because of others.
const FREE_BYTES: u64 = 8 << 10;
/// The items of a page take memory before they are a response. Each route has its own turns, so that one whose
/// queries wait delays no other.
const MAX_QUERIES_PER_ROUTE: usize = 8;

/// What the responses of all requests share.
#[derive(Clone, Default)]
pub(super) struct ResponseBudget {
    unread_bytes: Arc<AtomicUsize>,
    query_permits: Arc<Mutex<BTreeMap<String, Arc<Semaphore>>>>,
}

/// The bytes of a response, which count until the server has written them.
struct CountedBytes {
    bytes: Box<[u8]>,
    unread_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for CountedBytes {
    fn drop(&mut self) {
        self.unread_bytes.fetch_sub(self.bytes.len(), Ordering::Relaxed);
    }
}

impl ResponseBudget {
    fn check_capacity(&self) -> Result<(), ApiError> {
        match self.unread_bytes.load(Ordering::Relaxed) < SHARED_RESPONSE_BYTES {
            true => Ok(()),
            false => Err(build_overload_error(&format!("the unread responses exceed {SHARED_RESPONSE_BYTES} bytes"))),
        }
    }

    async fn admit_query(&self, route: &MatchedPath) -> Option<OwnedSemaphorePermit> {
        let permits = {
            let mut routes = self.query_permits.lock().expect("no holder of the lock panics");
            routes.entry(route.as_str().into()).or_insert_with(|| Semaphore::new(MAX_QUERIES_PER_ROUTE).into()).clone()
        };
        permits.acquire_owned().await.ok()
    }
}

/// Refuses a query whose response is large, and a change whose request is large, while the budget is used up. The
/// response to a change is never refused, because the change has been made.
pub(super) async fn limit_response(
    State(budget): State<ResponseBudget>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let is_query = request.method().is_safe();
    if !is_query && request.body().size_hint().upper().is_none_or(|byte_count| byte_count > FREE_BYTES) {
        budget.check_capacity()?;
    }
    let _permit = if is_query && !is_download(route.as_str()) { budget.admit_query(&route).await } else { None };
    let response = next.run(request).await;
    // A download has no exact size. It holds only a few chunks.
    if response.body().size_hint().exact().is_none_or(|byte_count| byte_count <= FREE_BYTES) {
        return Ok(response);
    }
    if is_query {
        budget.check_capacity()?;
    }
    let (parts, body) = response.into_parts();
    let bytes: Box<[u8]> = Vec::from(to_bytes(body, usize::MAX).await.map_err(ApiError::internal)?).into();
    budget.unread_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
    let counted_bytes = CountedBytes { bytes, unread_bytes: budget.unread_bytes };
    Ok((parts, Body::from(Bytes::from_owner(counted_bytes))).into_response())
}

/// Returns whether `route` waits for [`Limits::admit_download`](super::limits::Limits::admit_download) instead.
fn is_download(route: &str) -> bool {
    route.starts_with("/v1/statements/") || route == "/v1/journal" || route.ends_with("/export")
}
