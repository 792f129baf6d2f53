//! Accepts connections, and bounds the number of those whose client is not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use sinbrook_platform::descriptors::{SocketKind, check_descriptor, get_file_limit, is_limit_error, report_limit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// At the maximum, the oldest connection is closed at this age, so that stalled connections cannot keep others out.
const EVICTION_AGE: Duration = Duration::from_secs(2);
const MAX_SILENT_CONNECTIONS: usize = 8192;
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Tasks of which only a bounded number run at once.
struct TaskQueue {
    /// Oldest first. Some may have finished.
    tasks: VecDeque<(Instant, JoinHandle<()>)>,
    permits: Arc<Semaphore>,
    max_count: usize,
}

impl TaskQueue {
    /// Each task holds a socket, so `max_count` is lowered to an eighth of the limit of open files.
    fn new(max_count: usize) -> Self {
        let max_count = (get_file_limit() / 8).clamp(1, max_count as u64) as usize;
        Self { tasks: VecDeque::new(), permits: Semaphore::new(max_count).into(), max_count }
    }

    /// Starts `task` once there is room.
    async fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        while self.tasks.pop_front_if(|(_, task)| task.is_finished()).is_some() {}
        if self.tasks.len() >= 2 * self.max_count {
            self.tasks.retain(|(_, task)| !task.is_finished());
        }
        if self.permits.available_permits() == 0
            && let Some((started_at, oldest_task)) = self.tasks.front()
            && timeout_at(*started_at + EVICTION_AGE, self.permits.acquire()).await.is_err()
        {
            oldest_task.abort();
        }
        let permit = self.permits.clone().acquire_owned().await;
        // The box frees the task's state when it ends, although its handle stays in the queue.
        self.tasks.push_back((Instant::now(), tokio::spawn(Box::pin(task).map(|()| drop(permit)))));
    }
}

/// Like [`admit_connections`], for each connection of `listener` that has sent a byte.
pub async fn accept_connections<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    kind: SocketKind,
    max_admissions: usize,
    admit: impl Fn(TcpStream, SocketAddr) -> F,
) {
    let (sender, readable_streams) = mpsc::channel(1);
    tokio::join!(
        wait_for_first_bytes(listener, kind, sender),
        admit_connections(readable_streams, max_admissions, admit)
    );
}

/// Runs `admit` for each of `connections`, at most `max_admissions` at once.
///
/// `admit` must return once it has refused the connection or handed it on.
pub async fn admit_connections<S, F: Future<Output = io::Result<()>> + Send + 'static>(
    mut connections: mpsc::Receiver<(S, SocketAddr)>,
    max_admissions: usize,
    admit: impl Fn(S, SocketAddr) -> F,
) {
    let mut admissions = TaskQueue::new(max_admissions);
    while let Some((stream, address)) = connections.recv().await {
        let log_error = move |error| tracing::debug!(%address, "inbound connection failed: {error}");
        admissions.spawn_task(admit(stream, address).unwrap_or_else(log_error)).await;
    }
}

/// Passes each connection to `sender` once it is readable. A silent one costs little but a file descriptor, so many of
/// them can wait here without delaying the admissions.
async fn wait_for_first_bytes(listener: TcpListener, kind: SocketKind, sender: mpsc::Sender<(TcpStream, SocketAddr)>) {
    let mut silent_connections = TaskQueue::new(MAX_SILENT_CONNECTIONS);
    loop {
        let (stream, address) = match listener.accept().await {
            Ok((stream, _)) if check_descriptor(&stream, kind).is_err() => continue,
            Ok(accepted) => accepted,
            Err(error) => {
                match is_limit_error(&error) {
                    true => report_limit(),
                    false => tracing::warn!("cannot accept a connection: {error}"),
                }
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let sender = sender.clone();
        let wait_for_byte = async move {
            // Tokio assumes that an accepted stream is readable, so `readable` would return at once.
            if timeout(FIRST_BYTE_TIMEOUT, stream.peek(&mut [0])).await.is_ok() {
                sender.send((stream, address)).await.ok();
            }
        };
        silent_connections.spawn_task(wait_for_byte).await;
    }
}
