//! A network of real node processes, one for each firm, on one or more Linux hosts.

mod client;
pub(crate) mod exchange;
mod hosts;
mod mailbox;
mod node;
mod options;
pub(crate) mod process;
pub(crate) mod quorum;
mod share;
mod shutdown;
mod trustlines;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use client::ApiClient;
use exchange::Exchange;
use futures_util::{StreamExt, TryStreamExt, stream};
use process::{NodeProcess, disable_address_randomization, raise_priority};
use rayon::prelude::*;
use rustix::process::Signal;
use sinbrook_platform::descriptors::raise_open_file_limit;
use sinbrook_platform::files::build_private_options;
use sinbrook_protocol::{PublicKey, Signer, TrustlineId};
use sinbrook_reports::create_books;
use sinbrook_simulator::progress::Progress;
use sinbrook_simulator::workload::{Reachability, Workload};
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{Config, ConfigError, load_identity};
use sinbrook_store::initialization::initialize_data_directory;
use tokio::signal::unix::{SignalKind, signal};

pub(crate) use hosts::Hosts;
pub use node::Node;
pub use options::{DEFAULT_BASE_PORT, NetworkOptions};
pub(crate) use share::Share;
pub use shutdown::stop_network;

pub(crate) const NODES_DIRECTORY_NAME: &str = "nodes";
pub(crate) const LOGS_DIRECTORY_NAME: &str = "logs";
/// The journal of a run, which also marks the nodes beside it as disposable.
pub(crate) const JOURNAL_FILE_NAME: &str = "run.journal";
const CURRENCY: &str = "EUR";
/// The number of nodes that the harness sets up or reads at a time.
const NODE_CONCURRENCY: usize = 256;
const WAIT_CONCURRENCY: usize = 16;

/// This host's share of a network. Dropping it kills the nodes.
pub struct Network {
    /// The local nodes, ordered by firm.
    pub nodes: Vec<Node>,
    pub(crate) workload: Arc<Workload>,
    pub(crate) hosts: Arc<Hosts>,
    /// The identifier of each trustline that has a local end, by index.
    pub(crate) trustline_ids: HashMap<usize, TrustlineId>,
}

/// Starts this host's nodes, which outlive the call, and returns their number once every trustline is synced.
pub async fn start_network(
    workload_directory: &Path,
    options: &NetworkOptions,
    is_clearing_enabled: bool,
) -> anyhow::Result<usize> {
    let share = Share::read(workload_directory, options)?;
    let exchange = Exchange::open(&share, options, Progress::new()).await?;
    let progress = &exchange.progress;
    let work = async {
        progress.start_phase("start");
        let mut network = Network::start(&share, options, false).await?;
        // From now on the nodes hold what the user posts, which a later run must not replace.
        _ = fs::remove_file(options.directory.join(JOURNAL_FILE_NAME));
        progress.start_phase("connect");
        network.open_trustlines(&exchange).await?;
        let percent = network.wait_for_quorum(&exchange, "connect", 100.0).await?;
        ensure!(percent == 100.0, "only {percent:.3}% of the trustlines are synced");
        network.for_each_node(async |node| node.set_clearing(is_clearing_enabled).await).await?;
        exchange.wait_at_barrier("up").await?;
        ensure!(!share.hosts.has_lost_host(), "hosts are lost: {:?}", *share.hosts.lost_hosts.borrow());
        Ok(network)
    };
    let network = exchange.supervise_work(work).await?;
    network.nodes.iter().for_each(|node| node.process.borrow_mut().detach());
    Ok(network.nodes.len())
}

/// Waits for SIGINT, SIGTERM or SIGHUP.
pub async fn wait_for_signal() -> anyhow::Result<()> {
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {}, _ = hangup.recv() => {} }
    Ok(())
}

/// Runs `work` on another thread, so that signals and the other hosts are still served.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> anyhow::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}

impl Network {
    /// Starts this host's nodes, and waits until each answers. Existing data directories are used as they are.
    pub(crate) async fn start(share: &Share, options: &NetworkOptions, is_supervised: bool) -> anyhow::Result<Self> {
        let Share { workload, hosts, .. } = share;
        options.check_no_node_runs()?;
        if !options.are_addresses_random {
            disable_address_randomization();
        }
        raise_open_file_limit()?;
        for name in [NODES_DIRECTORY_NAME, LOGS_DIRECTORY_NAME] {
            let path = options.directory.join(name);
            fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        let (directory, program) = (options.directory.canonicalize()?, std::env::current_exe()?);
        let mut addresses = hosts.list_free_addresses();
        let mut new_configs = Vec::new();
        for &firm in hosts.get_firms(hosts.index) {
            let (Some(listen_address), Some(api_address)) = (addresses.next(), addresses.next()) else {
                bail!("--base-port {} leaves fewer than two free ports for each node", options.base_port);
            };
            let id = &workload.firms[firm].id;
            let mut config = build_config(id, hosts.get_name(hosts.index), listen_address, api_address);
            match workload.get_reachability(firm, 0) {
                Reachability::Direct => config.relay = workload.relay_plan.is_some(),
                _ => (config.listen_address, config.advertised_address) = (None, None),
            }
            new_configs.push((firm, directory.join(NODES_DIRECTORY_NAME).join(id), config));
        }
        let prepare_all = || new_configs.into_par_iter().map(prepare_data_directory).collect::<Result<Vec<_>, _>>();
        let mut trustlines_by_firm = workload.list_trustlines_by_firm();
        let mut network =
            Self { nodes: Vec::new(), workload: workload.clone(), hosts: hosts.clone(), trustline_ids: HashMap::new() };
        for (firm, data_directory, config, public_key) in run_blocking(prepare_all).await?? {
            let log_path = directory.join(LOGS_DIRECTORY_NAME).join(format!("{}.log", config.name));
            let mut process = NodeProcess::new(&program, &data_directory, log_path, is_supervised);
            if !options.are_priorities_equal {
                process.scale_priority(trustlines_by_firm[firm].len());
            }
            if options.has_books {
                create_books(&data_directory)
                    .with_context(|| format!("cannot create the books of firm {}", config.name))?;
            }
            process.start()?;
            // A restarted node is busy with its peers at once, which would delay the start of all later ones.
            process.send_signal(Signal::STOP);
            let (trustlines, api) = (std::mem::take(&mut trustlines_by_firm[firm]), ApiClient::new(&config));
            network.nodes.push(Node {
                firm,
                peers: trustlines.iter().map(|&index| workload.trustlines[index].get_peer(firm)).collect(),
                hosts: hosts.clone(),
                trustlines,
                data_directory,
                config,
                public_key,
                api,
                process: RefCell::new(process),
            });
            tokio::task::yield_now().await;
        }
        if is_supervised && !options.are_priorities_equal {
            raise_priority();
        }
        network.nodes.iter().for_each(|node| node.process.borrow_mut().send_signal(Signal::CONT));
        let path = directory.join("nodes.csv");
        network.write_node_list(&path).with_context(|| format!("cannot write {}", path.display()))?;
        network.wait_for_each_node(async |node| node.wait_until_started().await.map(drop)).await?;
        Ok(network)
    }

    /// Returns the node of `firm` if it is on this host.
    pub fn find_node(&self, firm: usize) -> Option<&Node> {
        self.nodes.binary_search_by_key(&firm, |node| node.firm).ok().map(|index| &self.nodes[index])
    }

    /// Calls `action` for each local node, many at a time. Returns the results in the order of the nodes.
    pub async fn for_each_node<T>(&self, action: impl AsyncFn(&Node) -> anyhow::Result<T>) -> anyhow::Result<Vec<T>> {
        let results = stream::iter(&self.nodes).map(async |node| anyhow::Ok((node.firm, action(node).await?)));
        let results: BTreeMap<_, _> = results.buffer_unordered(NODE_CONCURRENCY).try_collect().await?;
        Ok(results.into_values().collect())
    }

    /// Calls `wait`, which polls a node, for a few nodes at a time, so that most nodes need only one poll.
    pub(crate) async fn wait_for_each_node(
        &self,
        wait: impl AsyncFn(&Node) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        stream::iter(&self.nodes).map(|node| wait(node)).buffer_unordered(WAIT_CONCURRENCY).try_collect().await
    }

    /// Returns the index of each local trustline by its identifier.
    pub(crate) fn index_trustlines(&self) -> HashMap<TrustlineId, usize> {
        self.trustline_ids.iter().map(|(&index, &id)| (id, index)).collect()
    }

    /// Returns the URL of the API and web page of `node`.
    pub fn get_api_url(&self, node: &Node) -> String {
        format!("http://{}:{}", self.hosts.get_name(self.hosts.index), node.config.api_address.port())
    }

    fn write_node_list(&self, path: &Path) -> anyhow::Result<()> {
        let file = build_private_options().truncate(true).open(path)?;
        let mut writer = csv::Writer::from_writer(file);
        writer.write_record(["firm", "api_url", "api_token", "data_directory", "pid"])?;
        for node @ Node { config, data_directory, process, .. } in &self.nodes {
            let process_id = process.borrow().get_id();
            writer.serialize((&config.name, self.get_api_url(node), &config.api_token, data_directory, process_id))?;
        }
        Ok(writer.flush()?)
    }
}

impl Drop for Network {
    /// Signals every node before any is awaited, so that they exit in parallel.
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.process.borrow_mut().send_signal(Signal::KILL));
    }
}

fn build_config(name: &str, host_name: &str, listen_address: SocketAddr, api_address: SocketAddr) -> Config {
    Config {
        clearing: false,
        listen_address: Some(listen_address),
        advertised_address: Some(format!("{host_name}:{}", listen_address.port())),
        ..Config::new(name, CURRENCY, api_address)
    }
}

/// Loads the settings and key of a data directory, which it creates with `new_config` if there is none.
fn prepare_data_directory(
    (firm, path, new_config): (usize, PathBuf, Config),
) -> Result<(usize, PathBuf, Config, PublicKey), DirectoryError> {
    let config = match Config::load(&path) {
        Err(ConfigError::NotInitialized(_)) => {
            initialize_data_directory(&path, &new_config, false).map(|_| new_config)?
        }
        result => result?,
    };
    let public_key = load_identity(&path)?.get_public_key();
    Ok((firm, path, config, public_key))
}
