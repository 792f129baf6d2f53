//! Runs each changing request to its end. The server drops a handler whose client disconnects, which could leave a
//! change half done.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;

use super::ApiError;

/// One for each connection that the API admits. It bounds the memory of the requests whose clients have gone.
const MAX_RUNNING_REQUESTS: u32 = 4096;

/// The changing requests in progress, with or without a client.
#[derive(Clone)]
pub(super) struct RunningRequests(Arc<Semaphore>);

impl RunningRequests {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_RUNNING_REQUESTS as usize)))
    }

    /// Returns once none is in progress.
    pub async fn wait_until_idle(&self) {
        drop(self.0.acquire_many(MAX_RUNNING_REQUESTS).await);
    }
}

/// Runs the handler of a changing request in a task of its own.
pub(super) async fn complete_request(State(running): State<RunningRequests>, request: Request, next: Next) -> Response {
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let permit = running.0.acquire_owned().await;
    let run_handler = async move {
        let _permit = permit;
        next.run(request).await
    };
    tokio::spawn(run_handler).await.unwrap_or_else(|error| ApiError::internal(error).into_response())
}
