//! The hosts of a test network, and the firms and ports of each.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, ensure};
use sinbrook_node::config::validate_dial_address;

/// The hosts of a test network, as one of them sees them.
#[derive(Clone, Debug)]
pub struct Hosts {
    names: Vec<String>,
    /// The index of this host.
    pub index: usize,
}

impl Hosts {
    /// Reads one host name from each line of `path`. Without a file, the only host is the loopback address.
    pub fn load(path: Option<&Path>, index: usize) -> anyhow::Result<Self> {
        let Some(path) = path else {
            return Ok(Self { names: vec![Ipv4Addr::LOCALHOST.to_string()], index: 0 });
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
        Ok(Self { names, index })
    }

    /// Returns the number of hosts.
    pub fn get_count(&self) -> usize {
        self.names.len()
    }

    /// Returns the name of the host at `index`.
    pub fn get_name(&self, index: usize) -> &str {
        &self.names[index]
    }

    /// Returns the index of the host that runs `firm`. Firm 0, often the largest hub, avoids the coordinating host 0.
    pub fn find_host(&self, firm: usize) -> usize {
        (firm + 1) % self.get_count()
    }

    /// Returns the firms that the host at `index` runs.
    pub fn list_firms(&self, index: usize, firm_count: usize) -> impl Iterator<Item = usize> + use<> {
        let host_count = self.get_count();
        ((index + host_count - 1) % host_count..firm_count).step_by(host_count)
    }

    /// Returns the address on which this host listens.
    pub fn get_listen_ip(&self) -> IpAddr {
        parse_loopback(&self.names[self.index]).unwrap_or(Ipv4Addr::UNSPECIFIED).into()
    }

    /// Returns the unused addresses for this host's nodes, which need two each.
    ///
    /// With several hosts, `base_port` itself is the coordinator's. Hosts on one machine get separate ranges.
    pub fn list_free_addresses(&self, base_port: u16, firm_count: usize) -> impl Iterator<Item = SocketAddr> + use<> {
        let own_name = &self.names[self.index];
        let is_same_machine =
            |name: &&String| *name == own_name || parse_loopback(name).and(parse_loopback(own_name)).is_some();
        let earlier_host_count = self.names[..self.index].iter().filter(is_same_machine).count();
        let offset = usize::from(self.get_count() > 1) + earlier_host_count * 2 * firm_count.div_ceil(self.get_count());
        let ip = self.get_listen_ip();
        let addresses = (base_port..=u16::MAX).skip(offset).map(move |port| SocketAddr::new(ip, port));
        addresses.filter(|address| TcpListener::bind(address).is_ok())
    }
}

fn parse_loopback(name: &str) -> Option<Ipv4Addr> {
    if name == "localhost" { Some(Ipv4Addr::LOCALHOST) } else { name.parse().ok().filter(Ipv4Addr::is_loopback) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_firm_belongs_to_exactly_one_host() {
        let hosts = Hosts { names: vec!["a".into(), "b".into(), "c".into()], index: 0 };
        let shares: Vec<Vec<_>> = (0..3).map(|index| hosts.list_firms(index, 7).collect()).collect();
        assert_eq!(shares, [vec![2, 5], vec![0, 3, 6], vec![1, 4]]);
        assert!((0..7).all(|firm| shares[hosts.find_host(firm)].contains(&firm)));
    }
}
