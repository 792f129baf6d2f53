//! Limits the guessing of passwords.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use sinbrook_platform::sockets::get_client_network;
use sinbrook_protocol::Digest;

/// How long a failure counts.
const ATTEMPT_INTERVAL: Duration = Duration::from_mins(1);

/// What failed attempts are counted for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Counter {
    /// A client's IPv4 address or IPv6 network.
    Address(IpAddr),
    /// The hash of a login name, whether or not that exists.
    Name(Digest),
    /// The browsers that have signed in to this login with its current password. Strangers cannot raise it.
    KnownDevice(String),
}

impl Counter {
    pub fn from_address(address: IpAddr) -> Self {
        Self::Address(get_client_network(address))
    }

    fn get_limit(&self) -> u32 {
        if matches!(self, Self::Name(_)) { 30 } else { 10 }
    }
}

/// The time at which each counter is back at zero. Each failure has taken one hash, which bounds their number.
#[derive(Default)]
pub(super) struct Attempts(BTreeMap<Counter, Instant>);

impl Attempts {
    /// Returns how long an attempt with `counters` must wait.
    pub fn get_delay(&self, counters: &[Counter], now: Instant) -> Duration {
        let get_delay = |counter: &Counter| {
            let backlog = self.0.get(counter)?.saturating_duration_since(now);
            backlog.checked_sub(ATTEMPT_INTERVAL * (counter.get_limit() - 1))
        };
        counters.iter().filter_map(get_delay).max().unwrap_or_default()
    }

    pub fn add_failure(&mut self, counters: &[Counter], now: Instant) {
        self.0.retain(|_, zero_at| *zero_at > now);
        counters.iter().for_each(|counter| *self.0.entry(counter.clone()).or_insert(now) += ATTEMPT_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_one_attempt_a_minute_beyond_the_limit_of_an_ipv6_network_or_a_name() {
        let (mut attempts, now) = (Attempts::default(), Instant::now());
        let build_counters = |network: u16, host| {
            let address = IpAddr::from([0xfd00, 0, 0, network, 0, 0, 0, host]);
            [Counter::from_address(address), Counter::Name(Digest([0; 32]))]
        };
        for network in 0..3 {
            for host in 0..10 {
                assert_eq!(attempts.get_delay(&build_counters(network, host), now), Duration::ZERO);
                attempts.add_failure(&build_counters(network, host), now);
            }
            assert_eq!(attempts.get_delay(&build_counters(network, 10), now), ATTEMPT_INTERVAL);
        }
        assert_eq!(attempts.get_delay(&build_counters(3, 0), now), ATTEMPT_INTERVAL);
        assert_eq!(attempts.get_delay(&build_counters(0, 0), now + ATTEMPT_INTERVAL), Duration::ZERO);
        attempts.add_failure(&[], now + 30 * ATTEMPT_INTERVAL);
        assert!(attempts.0.is_empty());
    }
}
