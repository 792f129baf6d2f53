//! The hosts of a test network, and the firms and ports of each.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, ensure};
use sinbrook_simulator::workload::Workload;
use sinbrook_store::address::validate_dial_address;
use tokio::sync::watch;

use super::NetworkOptions;

/// With more hosts than this, the coordinator is busy with their requests, and runs no node.
const MAX_HOST_COUNT_WITH_NODES_ON_COORDINATOR: usize = 200;

/// The hosts that the others continue without, each with its error unless it only stopped answering.
pub type LostHosts = BTreeMap<usize, Option<String>>;

/// The hosts of a test network, as one of them sees them.
#[derive(Debug)]
pub struct Hosts {
    names: Vec<String>,
    /// The index of this host.
    pub index: usize,
    /// The index of the host of each firm.
    firm_hosts: Vec<usize>,
    firms_by_host: Vec<Vec<usize>>,
    base_port: u16,
    /// What this host has learned from the coordinator. A host stays lost.
    pub lost_hosts: watch::Sender<LostHosts>,
}

impl Hosts {
    /// Distributes the firms of `workload` over the hosts of `options`. Without a file, there is only this machine.
    pub fn load(options: &NetworkOptions, workload: &Workload) -> anyhow::Result<Self> {
        let names =
            options.hosts_file.as_deref().map_or_else(|| Ok(vec![Ipv4Addr::LOCALHOST.to_string()]), read_names)?;
        let (index, count) = (options.host_index.unwrap_or(0), names.len());
        ensure!(index < count, "--host-index is {index}, but --hosts lists {count} hosts");
        let first_host = usize::from(count > MAX_HOST_COUNT_WITH_NODES_ON_COORDINATOR);
        let firm_hosts: Vec<_> =
            workload.assign_hosts(count - first_host).iter().map(|host| host + first_host).collect();
        let mut firms_by_host = vec![Vec::new(); count];
        firm_hosts.iter().enumerate().for_each(|(firm, &host)| firms_by_host[host].push(firm));
        Ok(Self {
            names,
            index,
            firm_hosts,
            firms_by_host,
            base_port: options.base_port,
            lost_hosts: watch::Sender::default(),
        })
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

    /// Returns the firms that `host` runs, in ascending order.
    pub fn get_firms(&self, host: usize) -> &[usize] {
        &self.firms_by_host[host]
    }

    /// Returns whether the others continue without `host`.
    pub fn is_lost(&self, host: usize) -> bool {
        self.lost_hosts.borrow().contains_key(&host)
    }

    /// Returns whether the host of `firm` is lost.
    pub fn is_firm_lost(&self, firm: usize) -> bool {
        self.is_lost(self.find_host(firm))
    }

    /// Returns whether any host is lost.
    pub fn has_lost_host(&self) -> bool {
        !self.lost_hosts.borrow().is_empty()
    }

    /// Returns the hosts that are not lost, in ascending order.
    pub fn list_remaining(&self) -> Vec<usize> {
        let lost_hosts = self.lost_hosts.borrow();
        (0..self.get_count()).filter(|host| !lost_hosts.contains_key(host)).collect()
    }

    /// Returns the port of the mailbox of `host`. The hosts of one machine take consecutive ports.
    pub fn get_mailbox_port(&self, host: usize) -> u16 {
        self.base_port.saturating_add(self.list_machine_hosts(host).take_while(|&other| other < host).count() as u16)
    }

    /// Returns the hosts that share a machine with `host`, including itself.
    fn list_machine_hosts(&self, host: usize) -> impl Iterator<Item = usize> {
        let is_loopback = parse_loopback(&self.names[host]).is_some();
        let is_same_machine =
            move |name: &String| *name == self.names[host] || (is_loopback && parse_loopback(name).is_some());
        (0..self.get_count()).filter(move |&other| is_same_machine(&self.names[other]))
    }

    /// Returns the address on which this host listens.
    pub fn get_listen_ip(&self) -> IpAddr {
        parse_loopback(&self.names[self.index]).unwrap_or(Ipv4Addr::UNSPECIFIED).into()
    }

    /// Returns the unused addresses for this host's nodes, which need two each.
    ///
    /// With several hosts, the first ports are those of the mailboxes. Hosts on one machine get separate ranges.
    pub fn list_free_addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        let count_ports = |host| {
            usize::from(self.get_count() > 1) + if host < self.index { 2 * self.get_firms(host).len() } else { 0 }
        };
        let offset = self.list_machine_hosts(self.index).map(count_ports).sum();
        let ip = self.get_listen_ip();
        let addresses = (self.base_port..=u16::MAX).skip(offset).map(move |port| SocketAddr::new(ip, port));
        addresses.filter(|address| TcpListener::bind(address).is_ok())
    }
}

/// Reads one host name from each line of `path`.
fn read_names(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut names = Vec::new();
    for (line_number, name) in (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim)) {
        if !name.is_empty() && !name.starts_with('#') {
            let is_valid = !name.contains(':') && validate_dial_address(&format!("{name}:1")).is_ok();
            ensure!(is_valid, "{}: row {line_number}: {name:?} is not a host name or IPv4 address", path.display());
            names.push(name.to_string());
        }
    }
    Ok(names)
}

fn parse_loopback(name: &str) -> Option<Ipv4Addr> {
    if name == "localhost" { Some(Ipv4Addr::LOCALHOST) } else { name.parse().ok().filter(Ipv4Addr::is_loopback) }
}
