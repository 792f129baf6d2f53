//! Bounds the rate of TLS handshakes for each firm and each client address, because all share one thread.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A source that has been idle gets the handshakes of this time at once. A page takes one for each of its files.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// A handshake that would wait longer is refused, so that one source holds few of the gateway's admissions.
const MAX_DELAY: Duration = Duration::from_secs(2);
const MIN_PRUNED_COUNT: usize = 1024;

/// What handshakes are counted for.
#[derive(PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// An IPv4 address or an IPv6 network.
    Address(IpAddr),
    /// The id of a firm, or `None` for the host's own name and unknown ones.
    Firm(Option<String>),
}

impl Source {
    /// One address gets less than a firm, so it cannot lock that firm's other clients out.
    fn get_interval(&self) -> Duration {
        Duration::from_secs(1) / if matches!(self, Self::Address(_)) { 150 } else { 250 }
    }
}

/// The time at which each source has its whole burst again.
#[derive(Default)]
pub(crate) struct HandshakeLimiter(Mutex<HashMap<Source, Instant>>);

impl HandshakeLimiter {
    /// Waits until `source` may have another handshake.
    pub async fn wait_for_turn(&self, source: Source) -> io::Result<()> {
        let delay = self.reserve_turn(source, Instant::now()).ok_or(io::ErrorKind::QuotaExceeded)?;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(())
    }

    fn reserve_turn(&self, source: Source, now: Instant) -> Option<Duration> {
        let (mut sources, interval) = (self.0.lock().expect("no holder of the lock panics"), source.get_interval());
        if sources.len() == sources.capacity() {
            sources.retain(|_, idle_at| *idle_at > now);
            sources.reserve(MIN_PRUNED_COUNT);
        }
        let idle_at = sources.entry(source).or_insert(now);
        let delay = idle_at.saturating_duration_since(now + BURST_DURATION);
        (delay <= MAX_DELAY).then(|| *idle_at = now.max(*idle_at) + interval).map(|()| delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_and_then_refuses_only_the_flooded_source() {
        let (limiter, now) = (HandshakeLimiter::default(), Instant::now());
        let reserve_turn = |id: &str, now| limiter.reserve_turn(Source::Firm(Some(id.into())), now);
        let delays = Vec::from_iter(std::iter::from_fn(|| reserve_turn("mill", now)));
        assert_eq!((delays.len(), delays[500], delays[1000]), (1001, Duration::ZERO, MAX_DELAY));
        assert!((0..5000).all(|index| reserve_turn(&index.to_string(), now) == Some(Duration::ZERO)));
        assert_eq!(reserve_turn("mill", now), None);
        assert_eq!(reserve_turn("mill", now + BURST_DURATION + MAX_DELAY), Some(Duration::ZERO));
    }
}
