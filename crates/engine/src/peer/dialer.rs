//! Outbound connections: one task for each disconnected trustline that has an address, and one for each callback.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::{LinkId, PublicKey};
use sinbrook_store::address::parse_relayed_address;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::endpoint::Endpoint;
use super::messages::{CALLBACK_TIMEOUT, DialError};
use super::slow_hosts::CONNECT_TIMEOUT;
use super::socket::is_host_silent;
use crate::transport::{ConnectionState, DialRequest, DialTarget};

/// Bounds the memory of a hub that dials all of its peers at once.
const MAX_ACTIVE_ATTEMPTS: usize = 128;
/// An attempt stops counting as active after this time, so that silent peers do not delay the others.
const ACTIVE_ATTEMPT_TIME: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The retry delay is the length of the outage divided by this, so it stays at its minimum for five minutes.
const OUTAGE_DIVISOR: u32 = 300;
/// The same for a peer with relays. Each attempt costs every relay a handshake, and many peers go offline at once.
const RELAYED_OUTAGE_DIVISOR: u32 = 20;
/// The same for [`PeerState::Stopped`].
const STOPPED_OUTAGE_DIVISOR: u32 = 4;
/// A closed port may be a forwarder's, and the peer may lack this node's address. So with their jitter, this delay and
/// the next stay below the 30 s in which a reservation must resolve.
const MAX_STOPPED_DELAY: Duration = Duration::from_secs(6);
/// The delay for [`PeerState::SlowAfterStop`].
const SLOW_AFTER_STOP_DELAY: Duration = Duration::from_secs(16);
/// The least time between two announcements to all peers, which a peer that relays could otherwise trigger at will.
pub(super) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// The count of failed attempts at which the log reports a peer, once for each outage.
const REPORTED_FAILURE_COUNT: u32 = 10;

/// What the failed attempts of one outage show of a peer that can dial this node, and does so when it starts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerState {
    /// It may run, and be cut off.
    Unknown,
    /// Its process does not run.
    Stopped,
    /// Its computer is off, or it has started and is overloaded. Attempts of all its partners would prolong that.
    SlowAfterStop,
}

impl PeerState {
    fn add_failure(self, is_port_closed: bool, is_responsive: bool) -> Self {
        match (is_port_closed, self) {
            (true, _) => Self::Stopped,
            (false, Self::Stopped | Self::SlowAfterStop) if !is_responsive => Self::SlowAfterStop,
            (false, Self::Stopped | Self::SlowAfterStop) => Self::Stopped,
            (false, Self::Unknown) => Self::Unknown,
        }
    }
}

/// Serves the engine's requests until it stops.
pub async fn run_dialer(mut requests: UnboundedReceiver<DialRequest>, endpoint: Arc<Endpoint>) {
    tokio::spawn(announce_changes(endpoint.clone()));
    let attempt_permits = Arc::new([(); 2].map(|()| Semaphore::new(MAX_ACTIVE_ATTEMPTS)));
    while let Some(request) = requests.recv().await {
        let (endpoint, attempt_permits) = (endpoint.clone(), attempt_permits.clone());
        match request {
            DialRequest::Link { link, side, is_redial } => tokio::spawn(async move {
                if is_redial {
                    // The sequencer goes first, which usually saves a second handshake.
                    sleep(add_jitter(MIN_RETRY_DELAY / if side == Side::Sequencer { 10 } else { 1 })).await;
                }
                dial_until_connected(link, is_redial, &endpoint, &attempt_permits).await;
            }),
            DialRequest::Callback { relay_key, addresses, call, is_known, permits } => tokio::spawn(async move {
                let Ok(permit) = timeout(CALLBACK_TIMEOUT, permits.active.acquire()).await else { return };
                if let Err(error) = Box::pin(endpoint.answer_call(relay_key, &addresses, call, is_known)).await {
                    tracing::debug!(%relay_key, "relayed inbound connection failed: {error}");
                }
                drop(permit);
                drop(permits);
            }),
        };
    }
}

/// Tells every connected peer when this node's relays have changed.
async fn announce_changes(endpoint: Arc<Endpoint>) {
    let mut announcement = endpoint.peers.watch_own_announcement();
    while announcement.changed().await.is_ok() {
        endpoint.engine.send_announcements();
        sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}

/// A peer that has just been connected or has just answered takes the second of `attempt_permits`, so that it does not
/// wait behind peers that may be silent. A silent one takes none until its host answers again.
async fn dial_until_connected(link: LinkId, is_redial: bool, endpoint: &Endpoint, attempt_permits: &[Semaphore; 2]) {
    let (started_at, mut failure_count) = (Instant::now(), 0);
    let mut given_addresses = endpoint.peers.watch_given_addresses();
    let (mut is_responsive, mut slow_target) = (is_redial, None::<DialTarget>);
    let mut peer_state = PeerState::Unknown;
    loop {
        endpoint.wait_until_reachable().await;
        while let Some(target) = slow_target.take() {
            let probe_start = Instant::now();
            if !are_all_silent(&target.addresses).await {
                break;
            }
            let delay = get_retry_delay(&target.addresses, started_at.elapsed(), peer_state);
            timeout(delay.saturating_sub(probe_start.elapsed()), given_addresses.changed()).await.ok();
            failure_count += 1;
            report_failure(target.peer_key, failure_count, "no address answers");
            endpoint.wait_until_reachable().await;
            let Some(target) = endpoint.engine.get_dial_target(link).await else { return };
            (is_responsive, slow_target) = (true, Some(target));
        }
        let permit = attempt_permits[usize::from(is_responsive)].acquire().await;
        let Some(target) = endpoint.engine.get_dial_target(link).await else { return };
        let (peer_key, attempt_start) = (target.peer_key, Instant::now());
        let mut attempt = Box::pin(endpoint.dial_link(link, target.clone()));
        let early_result = timeout(ACTIVE_ATTEMPT_TIME, &mut attempt).await;
        drop(permit);
        let result = match early_result {
            Ok(result) => result,
            Err(_) => (&mut attempt).await,
        };
        drop(attempt);
        is_responsive = attempt_start.elapsed() < CONNECT_TIMEOUT;
        let Err(DialError { cause, detail, is_port_closed }) = result else {
            // A connection that ends at once must not make this loop spin.
            sleep(add_jitter(MIN_RETRY_DELAY)).await;
            continue;
        };
        endpoint.peers.set_dial_failure(peer_key, cause);
        failure_count += 1;
        report_failure(peer_key, failure_count, &detail);
        if endpoint.has_accepted_partner.load(Ordering::Relaxed) {
            peer_state = peer_state.add_failure(is_port_closed, is_responsive);
        }
        let retry_delay = get_retry_delay(&target.addresses, attempt_start - started_at, peer_state);
        timeout(retry_delay, given_addresses.changed()).await.ok();
        // A relayed link tries its direct addresses only once.
        let is_disconnected = endpoint.peers.get_connection(peer_key).state == ConnectionState::Disconnected;
        slow_target = (!is_responsive && is_disconnected).then_some(target);
    }
}

/// Returns whether no host of `addresses` accepts or refuses a connection in time.
async fn are_all_silent(addresses: &[String]) -> bool {
    let probe_address = async |address: &String| {
        let host_and_port = parse_relayed_address(address).map_or(address.as_str(), |(_, relay)| relay);
        is_host_silent(host_and_port).await
    };
    let mut probes = FuturesUnordered::from_iter(addresses.iter().map(probe_address));
    while let Some(is_silent) = probes.next().await {
        if !is_silent {
            return false;
        }
    }
    true
}

fn report_failure(peer_key: PublicKey, failure_count: u32, detail: &str) {
    match failure_count {
        REPORTED_FAILURE_COUNT => tracing::warn!(%peer_key, "cannot connect to a peer, retrying: {detail}"),
        _ => tracing::debug!(%peer_key, "cannot connect to a peer, retrying: {detail}"),
    }
}

/// Returns 0.5 to 1.5 times `delay`.
pub(super) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(0.5 + f64::from(u16::from_le_bytes(generate_random_bytes())) / f64::from(u16::MAX))
}

fn get_retry_delay(addresses: &[String], outage: Duration, peer_state: PeerState) -> Duration {
    let has_relay = addresses.iter().any(|address| parse_relayed_address(address).is_some());
    let divisor = if has_relay { RELAYED_OUTAGE_DIVISOR } else { OUTAGE_DIVISOR };
    let min_delay = match peer_state {
        PeerState::Unknown => MIN_RETRY_DELAY,
        PeerState::Stopped => (outage / STOPPED_OUTAGE_DIVISOR).clamp(MIN_RETRY_DELAY, MAX_STOPPED_DELAY),
        PeerState::SlowAfterStop => SLOW_AFTER_STOP_DELAY,
    };
    add_jitter((outage / divisor).clamp(min_delay, MAX_RETRY_DELAY))
}

#[cfg(test)]
mod tests {
    use std::io::{self, ErrorKind};

    use super::super::race::race_attempts;
    use super::*;

    #[test]
    fn only_a_peer_that_has_stopped_is_polled_rarely() {
        let (refusal, timeout, reset) = ((true, true), (false, false), (false, true));
        for (failures, expected_counts) in [
            ([timeout, refusal], 27..100),
            ([refusal, reset], 27..100),
            ([refusal, timeout], 10..31),
            ([reset, timeout], 160..481),
        ] {
            let add_failure =
                |state: PeerState, (is_port_closed, is_responsive)| state.add_failure(is_port_closed, is_responsive);
            let peer_state = failures.into_iter().fold(PeerState::Unknown, add_failure);
            let (mut outage, mut dial_count) = (Duration::ZERO, 0);
            while outage < Duration::from_secs(240) {
                let delay = get_retry_delay(&["peer.example:7420".into()], outage, peer_state);
                assert!(delay <= Duration::from_secs(if peer_state == PeerState::SlowAfterStop { 24 } else { 9 }));
                (outage, dial_count) = (outage + delay, dial_count + 1);
            }
            assert!(expected_counts.contains(&dial_count), "{dial_count} dials");
        }
    }

    #[tokio::test]
    async fn port_counts_as_closed_only_if_every_address_refuses() {
        for (other_kind, expected) in
            [(ErrorKind::ConnectionRefused, true), (ErrorKind::TimedOut, false), (ErrorKind::HostUnreachable, false)]
        {
            let fail_attempt = async |kind| Err::<(), DialError>(io::Error::from(kind).into());
            let result = race_attempts([other_kind, ErrorKind::ConnectionRefused].map(fail_attempt).into()).await;
            assert_eq!(result.unwrap_err().is_port_closed, expected);
        }
    }
}
