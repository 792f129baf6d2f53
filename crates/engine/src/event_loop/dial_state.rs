//! Which addresses of a peer are dialed first, and when a relayed trustline tries the direct ones again.
//!
//! A handshake does not show that a path works: one that drops large packets passes it, and then stalls. So an address
//! is *demoted* by what happens to its connections, and the others are dialed before it.

use std::collections::BTreeMap;
use std::time::Duration;

use sinbrook_protocol::Time;

use crate::transport::CallQueue;

/// A connection that lasts this long has outlived every timeout, which clears the record of its address.
const PROVEN_AGE: Duration = Duration::from_secs(90);
/// The penalty of a timeout, and the sum that demotes an address. Any other early end has a penalty of 1.
const DEMOTION_PENALTY: u32 = 3;
/// How long a demoted address may not replace a working connection. It doubles with each demotion, up to 32 minutes.
const MIN_DEMOTION_DURATION: Duration = Duration::from_secs(30);
const MAX_DOUBLING_COUNT: u32 = 6;
/// The interval between the direct dials of a relayed connection is its age divided by this.
const DIRECT_RETRY_DIVISOR: u32 = 4;
const MAX_DIRECT_RETRY_INTERVAL: Duration = Duration::from_secs(120);
/// How many calls of one relay the node answers at once.
const MAX_CALLS_OF_PEERS: usize = 64;
const MAX_CALLS_OF_UNKNOWN_CALLERS: usize = 16;

#[derive(Default)]
struct Failures {
    penalty: u32,
    demoted_until: Time,
}

/// What the dialer does for a link.
#[derive(Default)]
pub struct DialState {
    /// A task dials the link.
    pub is_dialing: bool,
    /// The direct addresses that were last dialed to replace the current, relayed connection.
    tried_addresses: Vec<String>,
    direct_retry_at: Time,
    /// The end of the last connection, if that was a timeout.
    timed_out_at: Option<Time>,
    failures: BTreeMap<String, Failures>,
    /// The calls that the peer makes as a relay, for unknown callers and for peers.
    call_queues: Option<Box<[CallQueue; 2]>>,
}

impl DialState {
    /// Returns the queue of the peer's calls for callers that are known or not. No other relay shares it, and unknown
    /// callers cannot use up the share of peers.
    pub fn get_call_queue(&mut self, is_known: bool) -> &CallQueue {
        let create_queues = || Box::new([MAX_CALLS_OF_UNKNOWN_CALLERS, MAX_CALLS_OF_PEERS].map(CallQueue::new));
        &self.call_queues.get_or_insert_with(create_queues)[usize::from(is_known)]
    }

    /// Records the end of a connection that was `age` old. `dialed_address` is `None` for an inbound one.
    pub fn record_end(&mut self, now: Time, dialed_address: Option<String>, age: Duration, is_timeout: bool) {
        (self.tried_addresses, self.timed_out_at) = (Vec::new(), is_timeout.then_some(now));
        let Some(address) = dialed_address else { return };
        if age >= PROVEN_AGE {
            self.failures.remove(&address);
        }
        if is_timeout || age < PROVEN_AGE {
            self.record_failure(now, address, is_timeout);
        }
    }

    /// Records that a connection or handshake at `address` has timed out or ended early.
    pub fn record_failure(&mut self, now: Time, address: String, is_timeout: bool) {
        let failures = self.failures.entry(address).or_default();
        failures.penalty = failures.penalty.saturating_add(if is_timeout { DEMOTION_PENALTY } else { 1 });
        if let Some(doubling_count) = (failures.penalty / DEMOTION_PENALTY).checked_sub(1) {
            failures.demoted_until = now + MIN_DEMOTION_DURATION * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
        }
    }

    /// Returns whether the last connection timed out so recently that a running peer may not have noticed.
    pub fn has_recent_timeout(&self, now: Time) -> bool {
        self.timed_out_at.is_some_and(|time| now - time < PROVEN_AGE)
    }

    /// Moves the demoted ones among all of the peer's `addresses` to the end, and forgets any other address.
    pub fn sort_addresses(&mut self, addresses: &mut [String]) {
        self.failures.retain(|address, _| addresses.contains(address));
        addresses.sort_by_key(|address| self.get_demotion_end(address));
    }

    /// Returns those of the direct `addresses` that a relayed link dials now.
    pub fn select_direct_addresses(&self, now: Time, mut addresses: Vec<String>) -> Vec<String> {
        addresses.retain(|address| self.get_demotion_end(address) <= now);
        if addresses == self.tried_addresses { Vec::new() } else { addresses }
    }

    /// Records that `addresses` are dialed to replace a relayed connection that is `age` old.
    pub fn record_direct_dial(&mut self, now: Time, addresses: Vec<String>, age: Duration) {
        self.tried_addresses = addresses;
        self.direct_retry_at = now + (age / DIRECT_RETRY_DIVISOR).min(MAX_DIRECT_RETRY_INTERVAL);
    }

    /// Allows another dial of the same direct addresses, if that is due.
    pub fn expire_direct_dial(&mut self, now: Time) {
        if self.direct_retry_at <= now {
            self.tried_addresses.clear();
        }
    }

    fn get_demotion_end(&self, address: &str) -> Time {
        self.failures.get(address).map(|failures| failures.demoted_until).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::MAX_WAITING_CALLS;

    const SECOND: Duration = Duration::from_secs(1);

    /// Ends a connection to the first address after each of `ages`, and returns the addresses that were used.
    fn list_dialed_addresses(ages: &[u32], is_timeout: bool) -> String {
        let (mut state, mut now) = (DialState::default(), Time(1));
        let dial_first = |&age: &u32| {
            let mut addresses = ["a", "b", "c"].map(String::from);
            state.sort_addresses(&mut addresses);
            now = now + age * SECOND;
            state.record_end(now, Some(addresses[0].clone()), age * SECOND, is_timeout);
            addresses[0].clone()
        };
        ages.iter().map(dial_first).collect()
    }

    #[test]
    fn flood_of_calls_fills_only_the_queue_of_its_relay_and_kind_of_caller() {
        let [mut flooding, mut other] = [(); 2].map(|()| DialState::default());
        let mut permits = Vec::new();
        for is_known in [false, true] {
            let queue = flooding.get_call_queue(is_known);
            let calls = Vec::from_iter((0..2 * MAX_WAITING_CALLS).filter_map(|_| queue.enter()));
            assert_eq!(calls.len(), MAX_WAITING_CALLS);
            let active = Vec::from_iter(calls.iter().filter_map(|call| call.active.clone().try_acquire_owned().ok()));
            assert!((1..=MAX_CALLS_OF_PEERS).contains(&active.len()), "{} active calls", active.len());
            permits.push((calls, active));
            assert!(other.get_call_queue(is_known).enter().unwrap().active.try_acquire().is_ok());
        }
    }

    #[test]
    fn rotates_through_the_addresses_whose_connections_fail() {
        assert_eq!(list_dialed_addresses(&[7; 7], true), "abcabca");
        assert_eq!(list_dialed_addresses(&[1; 7], false), "aaabbbc");
        assert_eq!(list_dialed_addresses(&[1, 1, 100, 1, 1, 100, 1], false), "aaaaaaa");
    }

    #[test]
    fn direct_address_that_stalls_interrupts_a_relayed_link_ever_more_rarely() {
        let (mut state, now) = (DialState::default(), Time(1));
        for expected_seconds in [30, 60, 120, 240, 480, 960, 1920, 1920] {
            state.record_end(now, Some("a".into()), SECOND, true);
            let is_dialed =
                |&seconds: &u32| !state.select_direct_addresses(now + seconds * SECOND, vec!["a".into()]).is_empty();
            assert_eq!((0..2000).find(is_dialed), Some(expected_seconds));
        }
    }
}
