//! Which firms share a host, on real machines and in the simulator.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Workload;

impl Workload {
    /// Returns the host of each firm, such that the hosts have about equally many trustline ends.
    pub fn assign_hosts(&self, host_count: usize) -> Vec<usize> {
        balance_hosts(&self.count_trustlines_by_firm(), host_count)
    }
}

/// Returns the host of each firm. In descending order of `trustline_counts`, each firm takes the least loaded host.
///
/// A node's work is proportional to its trustlines, so a large hub gets a host to itself. Among equally loaded hosts,
/// host 0 comes last, because it also coordinates.
fn balance_hosts(trustline_counts: &[usize], host_count: usize) -> Vec<usize> {
    let mut firms: Vec<_> = (0..trustline_counts.len()).collect();
    firms.sort_by_key(|&firm| Reverse(trustline_counts[firm]));
    let mut loads: BinaryHeap<_> = (1..=host_count).map(|rank| Reverse((0, rank))).collect();
    let mut firm_hosts = vec![0; firms.len()];
    for firm in firms {
        let mut least_loaded = loads.peek_mut().expect("host_count is at least 1");
        let Reverse((load, rank)) = &mut *least_loaded;
        *load += trustline_counts[firm] + 1;
        firm_hosts[firm] = *rank % host_count;
    }
    firm_hosts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_gets_its_own_host_and_equal_firms_alternate() {
        assert_eq!(balance_hosts(&[1, 1, 6, 1, 1, 1, 1], 3), [2, 0, 1, 2, 0, 2, 0]);
    }
}
