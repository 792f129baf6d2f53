//! Where and how the nodes of a network run.

use std::path::{Path, PathBuf};

use anyhow::ensure;

use super::shutdown;

/// The first port unless the user names another.
pub const DEFAULT_BASE_PORT: u16 = 2000;
const DEFAULT_HOST_TIMEOUT_SECONDS: u32 = 900;

/// Where a network runs.
#[derive(Clone, Debug, clap::Args)]
pub struct NetworkOptions {
    /// The directory for this host's nodes, logs and nodes.csv
    #[arg(long, value_name = "DIR")]
    pub directory: PathBuf,
    /// The first port; each node takes the next two that are free
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// A file with one host name a line; run the same command on each of those hosts
    #[arg(long = "hosts", value_name = "FILE", requires = "host_index")]
    pub hosts_file: Option<PathBuf>,
    /// This host's index in the hosts file, from 0
    #[arg(long, value_name = "INDEX", requires = "hosts_file")]
    pub host_index: Option<usize>,
    /// Give a port only to this many firms, those with the most trustlines, which relay for their partners
    #[arg(long, value_name = "COUNT")]
    pub relay_count: Option<usize>,
    /// Continue without a host that has not reached host 0 for this long
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_HOST_TIMEOUT_SECONDS, value_parser = clap::value_parser!(u32).range(2..=900))]
    pub host_timeout_seconds: u32,
    // This and the next two options make a node what a user runs. They are off by default, because they cost CPU time
    // only on a crowded host. Turn one on to measure that cost: see journal/testnet.md, "The launcher's settings".
    /// Give each node the books database, as `sinbrook init` does
    #[arg(long = "books")]
    pub has_books: bool,
    /// Do not raise the CPU priority of hubs and of the harness
    #[arg(long = "equal-priorities")]
    pub are_priorities_equal: bool,
    /// Do not disable address space randomization for the nodes
    #[arg(long = "random-addresses")]
    pub are_addresses_random: bool,
}

impl NetworkOptions {
    /// Returns the default options for a network on this machine.
    pub fn new(directory: &Path, base_port: u16) -> Self {
        Self {
            directory: directory.into(),
            base_port,
            hosts_file: None,
            host_index: None,
            relay_count: None,
            host_timeout_seconds: DEFAULT_HOST_TIMEOUT_SECONDS,
            has_books: false,
            are_priorities_equal: false,
            are_addresses_random: false,
        }
    }

    pub(crate) fn check_no_node_runs(&self) -> anyhow::Result<()> {
        let (directory, count) = (self.directory.display(), shutdown::find_node_processes(&self.directory)?.len());
        ensure!(
            count == 0,
            "{count} nodes run in {directory}; stop them with `sinbrook testnet down --directory {directory}`"
        );
        Ok(())
    }
}
