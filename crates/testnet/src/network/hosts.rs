//! The hosts of a test network, and the firms and ports of each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, ensure};
use sinbrook_node::config::validate_dial_address;

use crate::workload::Workload;

/// The hosts of a test network, as one of them sees them.
#[derive(Clone, Debug)]
pub struct Hosts {
    names: Vec<String>,
    /// The index of this host.
    pub index: usize,
    /// The index of the host of each firm.
    firm_hosts: Vec<usize>,
}

impl Hosts {
    /// Reads one host name from each line of `path`, and distributes the firms of `workload` over those hosts.
    ///
    /// Without a file, the only host is the loopback address.
    pub fn load(path: Option<&Path>, index: usize, workload: &Workload) -> anyhow::Result<Self> {
        let Some(path) = path else {
            let firm_hosts = vec![0; workload.firms.len()];
            return Ok(Self { names: vec![Ipv4Addr::LOCALHOST.to_string()], index: 0, firm_hosts });
        };
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut names = Vec::new();
        for (line_number, name) in (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim)) {
            if !name.is_empty() && !name.starts_with('#') {
                let is_valid = !name.contains(':') && validate_dial_address(&format!("{name}:1")).is_ok();
                ensure!(is_valid, "{}: row {line_number}: {name:?} is not a host name or IPv4 address", path.display());
                names.push(name.to_string());
            }
        }
        ensure!(index < names.len(), "--host-index is {index}, but {} lists {} hosts", path.display(), names.len());
        let trustline_counts: Vec<_> = workload.list_trustlines_by_firm().iter().map(Vec::len).collect();
        Ok(Self { firm_hosts: assign_hosts(&trustline_counts, names.len()), names, index })
    }

    /// Returns the number of hosts.
    pub fn get_count(&self) -> usize {
        self.names.len()
    }

    /// Returns the name of the host at `index`.
    pub fn get_name(&self, index: usize) -> &str {
        &self.names[index]
    }

    /// Returns the index of the host that runs `firm`.
    pub fn find_host(&self, firm: usize) -> usize {
        self.firm_hosts[firm]
    }

    /// Returns the firms that this host runs, in ascending order.
    pub fn list_local_firms(&self) -> impl Iterator<Item = usize> {
        (0..self.firm_hosts.len()).filter(|&firm| self.firm_hosts[firm] == self.index)
    }

    /// Returns the address on which this host listens.
    pub fn get_listen_ip(&self) -> IpAddr {
        parse_loopback(&self.names[self.index]).unwrap_or(Ipv4Addr::UNSPECIFIED).into()
    }

    /// Returns the unused addresses for this host's nodes, which need two each.
    ///
    /// With several hosts, `base_port` itself is the coordinator's. Hosts on one machine get separate ranges.
    pub fn list_free_addresses(&self, base_port: u16) -> impl Iterator<Item = SocketAddr> + use<> {
        let own_name = &self.names[self.index];
        let is_same_machine =
            |name: &String| name == own_name || parse_loopback(name).and(parse_loopback(own_name)).is_some();
        let earlier_firms =
            self.firm_hosts.iter().filter(|&&host| host < self.index && is_same_machine(&self.names[host]));
        let offset = usize::from(self.get_count() > 1) + 2 * earlier_firms.count();
        let ip = self.get_listen_ip();
        let addresses = (base_port..=u16::MAX).skip(offset).map(move |port| SocketAddr::new(ip, port));
        addresses.filter(|address| TcpListener::bind(address).is_ok())
    }
}

/// Returns the host of each firm. In descending order of `trustline_counts`, each firm takes the least loaded host.
///
/// A node's work is proportional to its trustlines, so a large hub gets a host to itself. Among equally loaded hosts,
/// host 0 comes last, because it also coordinates.
fn assign_hosts(trustline_counts: &[usize], host_count: usize) -> Vec<usize> {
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

fn parse_loopback(name: &str) -> Option<Ipv4Addr> {
    if name == "localhost" { Some(Ipv4Addr::LOCALHOST) } else { name.parse().ok().filter(Ipv4Addr::is_loopback) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_gets_its_own_host_and_equal_firms_alternate() {
        assert_eq!(assign_hosts(&[1, 1, 6, 1, 1, 1, 1], 3), [2, 0, 1, 2, 0, 2, 0]);
    }
}
