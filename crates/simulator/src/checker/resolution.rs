//! Checks P4 for each lift from the outages that can have delayed it, not from the last one of the run.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sinbrook_protocol::Time;

use crate::checker::{LiftKey, LogSummary, Promise, Violation, get_resolution_timeout};

/// The periods in which the firms of a run were not connected to all of their peers.
pub struct Outages {
    /// The outages of each firm and of its peers. A peer can be a relay, or the next node of an unclosed path.
    periods: HashMap<u32, BTreeSet<[Time; 2]>>,
}

impl Outages {
    /// Takes each outage with its firm, and the two firms of each of the `trustlines`.
    pub fn new(
        outages: impl Iterator<Item = (usize, [Time; 2])>,
        trustlines: impl Iterator<Item = [usize; 2]>,
    ) -> Self {
        let mut own_periods = HashMap::<_, BTreeSet<_>>::new();
        outages.for_each(|(firm, period)| _ = own_periods.entry(firm as u32).or_default().insert(period));
        let mut periods = own_periods.clone();
        for [firm, peer] in trustlines.flat_map(|[first, second]| [[first, second], [second, first]]) {
            if let Some(peer_periods) = own_periods.get(&(peer as u32)) {
                periods.entry(firm as u32).or_default().extend(peer_periods);
            }
        }
        Self { periods }
    }

    /// Returns a violation for each reservation in `lift_parts` that outlasted a whole timeout without an outage of
    /// its lift. It omits those that are open or late even from `healed_at`, which the history's check reports.
    pub fn check_resolution(&self, lift_parts: &[LogSummary], healed_at: Time) -> Vec<Violation> {
        let edges = lift_parts.iter().flat_map(|part| part.lift_edges.iter().map(move |edge| (part, edge)));
        let mut firms_by_lift = BTreeMap::<LiftKey, Vec<u32>>::new();
        edges
            .clone()
            .for_each(|(part, edge)| firms_by_lift.entry(edge.lift).or_default().extend([part.firm, part.peer]));
        let violations = edges.filter_map(|(LogSummary { firm, peer, .. }, edge)| {
            let (settled_at, timeout) = (edge.settlement?.settled_at, get_resolution_timeout(edge.hop_count));
            let first_deadline = edge.reserved_at + timeout;
            if settled_at <= first_deadline || settled_at > edge.reserved_at.max(healed_at) + timeout {
                return None;
            }
            let periods: BTreeSet<_> =
                firms_by_lift[&edge.lift].iter().filter_map(|firm| self.periods.get(firm)).flatten().collect();
            let deadline = periods.into_iter().fold(first_deadline, |deadline, &[start, end]| {
                if start <= deadline { deadline.max(end + timeout) } else { deadline }
            });
            let (lift, excess) = (edge.lift, settled_at - deadline);
            let message = format!(
                "the reservation of lift {lift} by firm {firm} at firm {peer} was open {excess:?} too long on a connected loop"
            );
            (settled_at > deadline).then(|| Violation::new(Promise::P4, message))
        });
        violations.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{build_late_reservation, get_time};

    #[test]
    fn only_outages_at_its_loop_and_before_its_deadline_excuse_a_late_reservation() {
        let parts = [build_late_reservation()];
        let cases = [(1, [20, 70], 0), (2, [20, 70], 0), (3, [20, 70], 1), (1, [20, 68], 1), (1, [32, 90], 1)];
        for (firm, period, expected_count) in cases {
            let period = period.map(get_time);
            let outages = Outages::new([(firm, period)].into_iter(), [[0, 1], [1, 2], [2, 3]].into_iter());
            assert_eq!(outages.check_resolution(&parts, get_time(90)).len(), expected_count, "{firm} {period:?}");
            assert_eq!(outages.check_resolution(&parts, get_time(60)), []);
        }
    }
}
