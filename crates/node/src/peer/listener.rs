//! Inbound connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

use super::Endpoint;

/// The most connections that are not admitted yet. Further ones wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 256;
/// At the maximum, the oldest handshake is closed at this age, so that silent connections cannot keep peers out.
const EVICTION_AGE: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Accepts peers until the runtime stops.
pub async fn run_listener(listener: TcpListener, endpoint: Arc<Endpoint>) {
    let mut handshakes: VecDeque<(Instant, JoinHandle<()>)> = VecDeque::new();
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a peer: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|(_, task)| !task.is_finished());
        if handshakes.len() == MAX_HANDSHAKES
            && let Some((started_at, mut task)) = handshakes.pop_front()
            && timeout_at(started_at + EVICTION_AGE, &mut task).await.is_err()
        {
            task.abort();
        }
        let endpoint = endpoint.clone();
        // The box frees the handshake's state when it ends, although its handle stays in the queue.
        let task = tokio::spawn(Box::pin(async move {
            if let Err(error) = endpoint.accept(stream).await {
                tracing::debug!(%address, "inbound connection failed: {error}");
            }
        }));
        handshakes.push_back((Instant::now(), task));
    }
}
