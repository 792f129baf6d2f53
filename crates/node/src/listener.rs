//! Accepts connections, and bounds the number of those whose client is not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

/// At the maximum, the oldest admission is closed at this age, so that silent connections cannot keep others out.
const EVICTION_AGE: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Runs `admit` for each connection, at most `max_admissions` at once. Others wait in the kernel's backlog.
///
/// `admit` must return once it has refused the connection or handed it on.
pub(crate) async fn accept_connections<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    max_admissions: usize,
    admit: impl Fn(TcpStream) -> F,
) {
    let mut admissions: VecDeque<(Instant, JoinHandle<()>)> = VecDeque::new();
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        admissions.retain(|(_, task)| !task.is_finished());
        if admissions.len() == max_admissions
            && let Some((started_at, mut task)) = admissions.pop_front()
            && timeout_at(started_at + EVICTION_AGE, &mut task).await.is_err()
        {
            task.abort();
        }
        // The box frees the admission's state when it ends, although its handle stays in the queue.
        let admission = Box::pin(admit(stream));
        let task = tokio::spawn(async move {
            if let Err(error) = admission.await {
                tracing::debug!(%address, "inbound connection failed: {error}");
            }
        });
        admissions.push_back((Instant::now(), task));
    }
}
