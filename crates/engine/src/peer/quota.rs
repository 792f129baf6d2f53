//! The limits on what a relay carries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sinbrook_protocol::PublicKey;
use tokio::time::Instant;

use super::messages::HANDSHAKE_TIMEOUT;

/// Each session shows the relay one trustline, so this bounds its view of the graph.
const MAX_SESSIONS: usize = 3000;
/// Beyond this count, a partner gets a session only while it has fewer than the relay has free. So it can move all of
/// its sessions here when its other relay fails, but cannot take over half of the relay.
const PARTNER_SESSION_SHARE: usize = 500;
/// How many sessions of callers without a trustline start within one [`HANDSHAKE_TIMEOUT`]. A partner ends such a
/// session by then unless it admits the caller, so strangers cannot fill the relay.
const MAX_UNKNOWN_CALLERS: usize = 1000;
/// The rate of all sessions of one partner together, in both directions.
const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// How far a partner may run ahead of that rate. A whole window of a log then passes without delay.
const BURST_DURATION: Duration = Duration::from_secs(8);

struct Usage {
    session_count: usize,
    /// When the bytes so far would have passed at the permitted rate.
    drained_at: Instant,
}

/// The sessions and traffic of each partner.
#[derive(Default)]
pub struct Quotas {
    session_count: usize,
    /// An entry outlives its sessions, so that a reconnection gains no new burst.
    partners: BTreeMap<PublicKey, Usage>,
    /// When each recent session of a caller without a trustline started.
    unknown_caller_times: VecDeque<Instant>,
}

impl Quotas {
    /// Returns the number of sessions of all partners.
    pub fn get_session_count(&self) -> usize {
        self.session_count
    }

    /// Returns the partners that have a session.
    pub fn list_active_partners(&self) -> Vec<PublicKey> {
        self.partners.iter().filter(|(_, usage)| usage.session_count > 0).map(|(key, _)| *key).collect()
    }

    /// Returns whether `partner_key` may have another session.
    pub fn has_capacity(&self, partner_key: PublicKey) -> bool {
        let free_count = MAX_SESSIONS - self.session_count;
        let own_count = self.partners.get(&partner_key).map_or(0, |usage| usage.session_count);
        free_count > 0 && own_count < free_count.max(PARTNER_SESSION_SHARE)
    }

    /// Counts a session of `partner_key` and returns true, unless it has no capacity.
    pub fn start_session(&mut self, partner_key: PublicKey, now: Instant) -> bool {
        let has_capacity = self.has_capacity(partner_key);
        if has_capacity {
            self.session_count += 1;
            self.partners.entry(partner_key).or_insert(Usage { session_count: 0, drained_at: now }).session_count += 1;
        }
        has_capacity
    }

    /// Counts a caller that has no trustline with its target and returns true, unless there have been too many.
    pub fn admit_unknown_caller(&mut self, now: Instant) -> bool {
        while self.unknown_caller_times.pop_front_if(|time| *time + HANDSHAKE_TIMEOUT <= now).is_some() {}
        let has_capacity = self.unknown_caller_times.len() < MAX_UNKNOWN_CALLERS;
        self.unknown_caller_times.extend(has_capacity.then_some(now));
        has_capacity
    }

    /// Ends a started session of `partner_key`.
    pub fn end_session(&mut self, partner_key: PublicKey) {
        self.session_count -= 1;
        self.get_usage(partner_key).session_count -= 1;
    }

    /// Counts `byte_count` bytes of a started session, and returns how long they must wait.
    pub fn add_bytes(&mut self, partner_key: PublicKey, byte_count: usize, now: Instant) -> Duration {
        let usage = self.get_usage(partner_key);
        usage.drained_at = usage.drained_at.max(now) + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
        usage.drained_at.saturating_duration_since(now + BURST_DURATION)
    }

    fn get_usage(&mut self, partner_key: PublicKey) -> &mut Usage {
        self.partners.get_mut(&partner_key).expect("start_session added the partner")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_sessions_of_each_partner_and_of_the_relay() {
        let (mut quotas, now) = (Quotas::default(), Instant::now());
        let keys = [0, 1, 2, 3, 4, 5, 6].map(|index| PublicKey([index; 32]));
        let counts = keys.map(|key| (0..2000).filter(|_| quotas.start_session(key, now)).count());
        assert_eq!(counts, [1500, 750, 500, 250, 0, 0, 0]);

        quotas.end_session(keys[0]);
        assert_eq!([keys[1], keys[6], keys[6]].map(|key| quotas.start_session(key, now)), [false, true, false]);
    }

    #[test]
    fn unknown_callers_take_at_most_a_third_of_the_sessions() {
        let (mut quotas, now) = (Quotas::default(), Instant::now());
        let mut count_admitted = |time| (0..MAX_SESSIONS).filter(|_| quotas.admit_unknown_caller(time)).count();
        let times = [now, now + HANDSHAKE_TIMEOUT / 2, now + HANDSHAKE_TIMEOUT];
        assert_eq!(times.map(&mut count_admitted), [1000, 0, 1000]);
    }

    #[test]
    fn delays_only_the_partner_that_exceeds_its_rate() {
        let (mut quotas, now) = (Quotas::default(), Instant::now());
        let [busy, quiet] = [[1; 32], [2; 32]].map(PublicKey);
        assert!(quotas.start_session(busy, now) && quotas.start_session(quiet, now));
        assert_eq!(quotas.add_bytes(busy, 32 << 20, now), Duration::ZERO);
        quotas.end_session(busy);
        assert!(quotas.start_session(busy, now));

        assert_eq!(quotas.add_bytes(busy, 4 << 20, now), Duration::from_secs(1));
        assert_eq!(quotas.add_bytes(quiet, 4 << 20, now), Duration::ZERO);
        assert_eq!(quotas.add_bytes(busy, 4 << 20, now + Duration::from_secs(2)), Duration::ZERO);
    }
}
