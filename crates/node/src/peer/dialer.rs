//! Outbound connections: one task for each disconnected trustline that has an address.

use std::sync::Arc;
use std::time::Duration;

use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::trustline::Side;
use sinbrook_protocol::{LinkId, PublicKey};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::{Admission, Endpoint};
use crate::random::generate_random_bytes;

/// Bounds the memory of a hub that dials all of its peers at once.
const MAX_ACTIVE_ATTEMPTS: usize = 128;
/// An attempt stops counting as active after this time, so that silent peers do not delay the others.
const ACTIVE_ATTEMPT_TIME: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The retry delay is the length of the outage divided by this, so it stays at its minimum for five minutes.
const OUTAGE_DIVISOR: u32 = 300;
/// The count of failed attempts at which the log reports a peer, once for each outage.
const REPORTED_FAILURE_COUNT: u32 = 10;

/// The engine's request to dial a link until it is connected.
pub struct DialRequest {
    /// The trustline.
    pub link: LinkId,
    /// This node's side.
    pub side: Side,
    /// A connection has just ended, so the peer may dial too.
    pub is_redial: bool,
}

/// What one attempt needs.
pub struct DialTarget {
    pub(super) address: String,
    pub(super) peer_key: PublicKey,
    pub(super) admission: Admission,
}

impl DialTarget {
    /// Returns `None` if `trustline` is connected or has no address.
    pub fn from_trustline(trustline: &TrustlineView<'_>) -> Option<Self> {
        let address = trustline.get_dial_address().filter(|_| !trustline.is_connected)?.into();
        let admission = Admission::Trustline { credential: trustline.record.peer_head };
        Some(Self { address, peer_key: trustline.record.peer_key, admission })
    }
}

/// Serves the engine's requests until it stops.
pub async fn run_dialer(mut requests: UnboundedReceiver<DialRequest>, endpoint: Arc<Endpoint>) {
    let attempt_permits = Arc::new(Semaphore::new(MAX_ACTIVE_ATTEMPTS));
    while let Some(request) = requests.recv().await {
        tokio::spawn(dial_until_connected(request, endpoint.clone(), attempt_permits.clone()));
    }
}

async fn dial_until_connected(request: DialRequest, endpoint: Arc<Endpoint>, attempt_permits: Arc<Semaphore>) {
    let started_at = Instant::now();
    if request.is_redial {
        // The sequencer goes first, which usually saves a second handshake.
        sleep(add_jitter(if request.side == Side::Sequencer { MIN_RETRY_DELAY / 10 } else { MIN_RETRY_DELAY })).await;
    }
    let mut failure_count = 0;
    loop {
        endpoint.wait_until_reachable().await;
        let permit = attempt_permits.acquire().await;
        let Some(target) = endpoint.engine.get_dial_target(request.link).await else { return };
        let address = target.address.clone();
        let mut attempt = Box::pin(endpoint.dial_link(request.link, target));
        let early_result = timeout(ACTIVE_ATTEMPT_TIME, &mut attempt).await;
        drop(permit);
        let result = match early_result {
            Ok(result) => result,
            Err(_) => (&mut attempt).await,
        };
        drop(attempt);
        if let Err(error) = result {
            failure_count += 1;
            match failure_count {
                REPORTED_FAILURE_COUNT => tracing::warn!(address, "cannot connect to a peer, retrying: {error}"),
                _ => tracing::debug!(address, "cannot connect to a peer, retrying: {error}"),
            }
        }
        sleep(add_jitter(get_retry_delay(started_at.elapsed()))).await;
    }
}

fn get_retry_delay(outage: Duration) -> Duration {
    (outage / OUTAGE_DIVISOR).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
}

/// Returns 0.5 to 1.5 times `delay`.
pub(super) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(0.5 + f64::from(u16::from_le_bytes(generate_random_bytes())) / f64::from(u16::MAX))
}
