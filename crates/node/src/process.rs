//! The life of a node process: start, serve, and stop.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::select;
use rustix::process::{
    Resource, Rlimit, Signal, getpriority_process, getrlimit, set_parent_process_death_signal, setpriority_process,
    setrlimit,
};
use sinbrook_protocol::{LinkId, Node, Signer};
use sinbrook_sqlite::temporary_files::set_temporary_directory;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

use crate::api::{AppState, serve_api};
use crate::calendar::read_wall_clock;
use crate::config::{Config, ConfigError, load_identity};
use crate::contacts::ContactBook;
use crate::descriptors::{MIN_FILE_LIMIT, get_file_limit};
use crate::engine::{Engine, EngineError, LogLengths, ThreadPriority};
use crate::files::remove_temporary_files;
use crate::invitation::Invitations;
use crate::peer::{self, Endpoint, Relay};
use crate::profile::announce_profile;
use crate::recovery::{check_restore_finished, find_recovery_end, record_rollback};
use crate::store::{Store, StoreError, check_conversion, is_ledger_owner, lock_directory};
use crate::transport::PeerTable;
use crate::withdrawals::{REFUSED_FILE_NAME, load_positions, load_withdrawals};

/// How long a new process waits for a killed one to release the data directory and the ports.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_millis(200);

/// Why a node cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The settings or the key cannot be read.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A port cannot be opened.
    #[error("cannot listen on {setting} {address}: {cause}")]
    Bind {
        /// The key in `config.toml`.
        setting: &'static str,
        /// Its value.
        address: SocketAddr,
        /// The error.
        cause: io::Error,
    },
    /// The hard limit of open files has this value.
    #[error(
        "the limit of open files is {0}, but a node needs {MIN_FILE_LIMIT}, and one more for each trustline; raise \
         the hard limit (`ulimit -Hn`, `LimitNOFILE`)"
    )]
    FileLimit(u64),
    /// Under this key, the ledger would have other trustline ids and sides.
    #[error(
        "ledger.sqlite belongs to another key than identity.key; put the firm's identity.key back, or run `sinbrook \
         replace-key --lost-key FIRST_KEY`"
    )]
    OtherOwner,
    /// The node would book amounts of one currency on trustlines of this other one.
    #[error("the trustlines have the currency {0}, which cannot change; set currency in config.toml back to it")]
    OtherCurrency(String),
    /// The ledger cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The engine failed.
    #[error(transparent)]
    Engine(#[from] EngineError),
    /// The operating system refused a resource.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The settings of one run that are not in `config.toml`.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// The process dies with its parent, SIGUSR1 cuts it off from its peers, and SIGUSR2 reconnects it.
    ///
    /// Test networks use this to leave no process behind, and to isolate a node without privileges. It is off by
    /// default because a firm's node must outlive its shell. See `journal/runtime.md`, "Isolation".
    pub is_supervised: bool,
}

/// Runs the node in `data_directory` until SIGTERM, SIGINT or SIGHUP, or until it cannot write its ledger.
pub fn run_node(data_directory: &Path, options: RunOptions) -> Result<(), RunError> {
    if options.is_supervised {
        set_parent_process_death_signal(Some(Signal::KILL)).map_err(io::Error::from)?;
    }
    // The lock precedes every read that counts, and lasts across restarts.
    let is_in_use = |error: &StoreError| matches!(error, StoreError::InUse(_));
    let directory_lock = match data_directory.exists() {
        true => retry_until_released(|| lock_directory(data_directory), is_in_use)?,
        false => return Err(ConfigError::NotInitialized(data_directory.into()).into()),
    };
    check_restore_finished(data_directory)?;
    remove_temporary_files(data_directory);
    set_temporary_directory(data_directory)?;
    if Config::load(data_directory)?.clearing_hours.is_some() {
        crate::clearing::get_time_zone_name().map_err(io::Error::other)?;
    }
    raise_open_file_limit()?;
    if get_file_limit() < MIN_FILE_LIMIT {
        return Err(RunError::FileLimit(get_file_limit()));
    }
    let nice = getpriority_process(None).map_err(io::Error::from)?;
    loop {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
            // A blocking thread would inherit the boost of the HTTP thread.
            .on_thread_start(move || _ = setpriority_process(None, nice))
            .build()?;
        let must_restart = runtime.block_on(serve_node(data_directory, directory_lock.try_clone()?, options));
        runtime.shutdown_background();
        remove_temporary_files(data_directory);
        if !must_restart? {
            return Ok(());
        }
    }
}

/// Raises the limit of open files to the highest value that needs no privilege. Each connection takes one.
pub fn raise_open_file_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Runs the node until it stops, and returns whether it must start again.
async fn serve_node(data_directory: &Path, directory_lock: File, options: RunOptions) -> Result<bool, RunError> {
    let (stop_signal, exit_signal) = (watch_stop_signals()?, watch_stop_signals()?);
    // With a handler, a write beyond the file size limit fails with an error instead of killing the process.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let (mut config, identity) = (Config::load(data_directory)?, load_identity(data_directory)?);
    if is_ledger_owner(data_directory, identity.get_public_key())? == Some(false) {
        return Err(RunError::OtherOwner);
    }
    let contacts = ContactBook::open(data_directory)?;
    if config.clearing && contacts.get().unconfirmed_restore.is_some() {
        config.clearing = false;
        Config::save_clearing(data_directory, false)?;
    }
    check_conversion(data_directory, read_wall_clock())?;
    let store = Store::open_locked(data_directory, directory_lock)?;
    let recovery_end = find_recovery_end(data_directory, contacts.get().unconfirmed_restore.is_some())?;
    let withdrawals = load_withdrawals(data_directory)?;
    let refusals = load_positions(data_directory, REFUSED_FILE_NAME)?;
    let withdrawn_trustlines = withdrawals.iter().map(|withdrawal| withdrawal.0).collect();
    let peer_listener = config.listen_address.map(|address| bind_port("listen_address", address)).transpose()?;
    let api_listener = bind_port("api_address", config.api_address)?;

    let public_key = identity.get_public_key();
    let peers = Arc::new(PeerTable::open(data_directory, public_key, &config));
    let (dial_sender, dial_requests) = mpsc::unbounded_channel();
    let is_clearing = config.get_clearing_schedule().is_active();
    let log_lengths = LogLengths::open(data_directory, contacts.get().unconfirmed_restore.is_some());
    let (engine, handle) = Engine::new(peers.clone(), store, log_lengths, identity.clone(), is_clearing, dial_sender)?;
    let (result_sender, engine_result) = oneshot::channel();
    thread::Builder::new().name("engine".into()).spawn(move || result_sender.send(engine.run()))?;
    let _boost = ThreadPriority::get_current().start_boost();

    let currency = config.currency.clone();
    handle.update(|node| node.set_currency(currency)).await;
    if let Some(currency) = handle.look_up(Node::find_replaced_currency).await {
        return Err(RunError::OtherCurrency(currency));
    }

    let (now, written_off) = (handle.read_time(), contacts.get());
    handle.update(move |node| written_off.exclude_write_offs(node, now)).await;

    let decisions = contacts.get();
    handle.update(move |node| decisions.apply_key_policies(node, now)).await;

    let outbox_end = contacts.get().unconfirmed_restore;
    let restrict_outbox = move |node: &mut Node| {
        withdrawals.into_iter().for_each(|(trustline, position)| node.repeat_withdrawal(trustline, position));
        refusals.into_iter().for_each(|(link, position)| node.skip_outbox_position(LinkId(link), position));
        outbox_end.into_iter().for_each(|_| node.enter_restored_mode(now));
    };
    handle.update(restrict_outbox).await;

    let invitations = Invitations {
        own_key: public_key,
        profile: config.get_profile(),
        contacts: contacts.clone(),
        peers,
        engine: handle.clone(),
    };
    let endpoint = Arc::new(Endpoint::new(&identity, handle.clone(), invitations, config.relay.then(Relay::default)));
    // An empty log may be a lost one, and a restored one may be old. Either can lack the latest profile.
    let has_empty_log =
        |node: &Node| node.iter_links().any(|link| node.get_trustline(link).record.state.head.entry_count == 0);
    let must_catch_up =
        identity.get_signing_key() != public_key || outbox_end.is_some() || handle.look_up(has_empty_log).await;
    tokio::spawn(announce_profile(handle.clone(), config.get_profile(), must_catch_up));
    tracing::info!(name = config.name, %public_key, api_url = config.get_api_url(), "the node is running");
    let state = AppState::new(handle.clone(), config, data_directory, identity, endpoint.clone(), recovery_end);
    state.service.convert_transfers().await;
    tokio::spawn(endpoint.clone().resume_invitations(withdrawn_trustlines));
    tokio::spawn(endpoint.clone().dial_own_addresses());
    tokio::spawn(peer::run_dialer(dial_requests, endpoint.clone()));
    if options.is_supervised {
        tokio::spawn(watch_isolation_signals(endpoint.clone())?);
    }
    if let Some(listener) = peer_listener {
        tokio::spawn(endpoint.clone().accept_peers(listener));
    }
    let stop_or_restart = select(Box::pin(stop_signal), Box::pin(state.restart_signal.clone().notified_owned()));
    tokio::spawn(async move {
        // The lifts drain beside the requests, so that the two timeouts do not add up.
        let (stop_sender, stop_notice) = oneshot::channel();
        let engine = handle.clone();
        let drain = tokio::spawn(async move {
            stop_or_restart.await;
            stop_sender.send(()).ok();
            engine.drain_lifts().await;
        });
        serve_api(api_listener, state.clone(), stop_notice.map(drop)).await;
        tracing::debug!("the API has stopped");
        endpoint.drain_relay().await;
        drain.await.ok();
        state.books.save_entry_counts().await;
        handle.shut_down().await;
    });
    match engine_result.await.map_err(|_| io::Error::other("the engine thread panicked"))? {
        Err(EngineError::RolledBack { outbox_end }) => record_rollback(data_directory, &contacts, outbox_end).await?,
        result => result?,
    }
    tracing::info!("the node has stopped");
    Ok(exit_signal.now_or_never().is_none())
}

fn watch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // A handler would undo `nohup`.
    let mut hangup =
        if is_signal_ignored(Signal::HUP) { signal(SignalKind::terminate())? } else { signal(SignalKind::hangup())? };
    Ok(async move {
        tokio::select! {
            _ = hangup.recv() => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Returns whether this process ignores `signal`, as it does SIGHUP under `nohup`.
pub fn is_signal_ignored(signal: Signal) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_none_or(|mask| mask >> (signal.as_raw() - 1) & 1 == 1)
}

fn watch_isolation_signals(endpoint: Arc<Endpoint>) -> io::Result<impl Future<Output = ()>> {
    let (mut isolate, mut reconnect) = (signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?);
    Ok(async move {
        loop {
            // Two signals that arrive together leave the node connected.
            tokio::select! {
                biased;
                _ = isolate.recv() => endpoint.set_isolated(true),
                _ = reconnect.recv() => endpoint.set_isolated(false),
            }
        }
    })
}

fn bind_port(setting: &'static str, address: SocketAddr) -> Result<TcpListener, RunError> {
    retry_until_released(|| peer::bind_listener(address), |error| error.kind() == io::ErrorKind::AddrInUse)
        .map_err(|cause| RunError::Bind { setting, address, cause })
}

fn retry_until_released<T, E>(acquire: impl Fn() -> Result<T, E>, is_busy: impl Fn(&E) -> bool) -> Result<T, E> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match acquire() {
            Err(error) if is_busy(&error) && Instant::now() < deadline => thread::sleep(RELEASE_POLL_INTERVAL),
            result => return result,
        }
    }
}
