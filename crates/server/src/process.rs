//! The life of a node process: start, serve, and stop.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use futures_util::FutureExt;
use futures_util::future::select;
use sinbrook_engine::event_loop::{Engine, EngineError};
use sinbrook_engine::invitation::Invitations;
use sinbrook_engine::peer::{self, Endpoint, PeerRuntime, Relay};
use sinbrook_engine::settings_store::SettingsStore;
use sinbrook_engine::transport::PeerTable;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::descriptors::{MIN_FILE_LIMIT, get_file_limit, raise_open_file_limit};
use sinbrook_platform::files::{read_text_file, remove_temporary_files};
use sinbrook_platform::memory::map_code_in_huge_pages;
use sinbrook_platform::scheduling::ThreadPriority;
use sinbrook_platform::signals::{handle_file_size_signal, watch_isolation_signals, watch_stop_signals};
use sinbrook_protocol::{Node, Signer};
use sinbrook_service::Service;
use sinbrook_service::recovery::build_recovery_options;
use sinbrook_sqlite::temporary_files::set_temporary_directory;
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{Config, ConfigError, IDENTITY_FILE_NAME, load_identity};
use sinbrook_store::config_merge::merge_config;
use sinbrook_store::database::{Store, StoreError, check_conversion, is_ledger_owner, lock_directory};
use sinbrook_store::duplicate_marker::{check_duplicate_marker, write_duplicate_marker};
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::peer_list::PeerList;
use sinbrook_store::transfer_archive::convert_archive;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::api::{AppState, serve_api};
use crate::hosted::{HostChannel, Hosting, create_client_queue};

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
    /// The directory is a copy that must stay stopped.
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    /// The engine failed.
    #[error(transparent)]
    Engine(#[from] EngineError),
    /// The operating system refused a resource.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The settings of one run that are not in `config.toml`.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The process dies with its parent, SIGUSR1 cuts it off from its peers, and SIGUSR2 reconnects it.
    ///
    /// Test networks use this to leave no process behind, and to isolate a node without privileges. It is off by
    /// default because a firm's node must outlive its shell. See `journal/runtime.md`, "Isolation".
    pub is_supervised: bool,
    /// Present if the parent process is a host. The node dies with it.
    pub hosting: Option<Hosting>,
}

/// Runs the node in `data_directory` until SIGTERM, SIGINT or SIGHUP, or until it cannot write its ledger.
pub fn run_node(data_directory: &Path, options: RunOptions) -> Result<(), RunError> {
    if options.is_supervised || options.hosting.is_some() {
        sinbrook_platform::process::bind_to_parent()?;
    }
    #[cfg(target_os = "linux")]
    if let Some(hosting) = &options.hosting {
        sinbrook_platform::hosting::limit_own_process(hosting.max_memory_bytes, hosting.max_file_bytes)?;
        let ledger_path = data_directory.join(sinbrook_store::database::LEDGER_FILE_NAME);
        sinbrook_platform::sandbox::enter_sandbox(data_directory, &ledger_path)?;
        ThreadPriority::disable_boosts();
    }
    // The lock precedes every read that counts, and lasts across restarts.
    let is_in_use = |error: &StoreError| matches!(error, StoreError::InUse(_));
    let directory_lock = match data_directory.exists() {
        true => retry_until_released(|| lock_directory(data_directory), is_in_use)?,
        false => return Err(ConfigError::NotInitialized(data_directory.into()).into()),
    };
    map_code_in_huge_pages();
    remove_temporary_files(data_directory);
    set_temporary_directory(data_directory)?;
    raise_open_file_limit()?;
    if get_file_limit() < MIN_FILE_LIMIT {
        return Err(RunError::FileLimit(get_file_limit()));
    }
    let nice = ThreadPriority::get_current().read_nice();
    let mut api_socket = None;
    loop {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
            // A blocking thread would inherit the boost of the HTTP thread.
            .on_thread_start(move || ThreadPriority::get_current().set_nice(nice))
            .build()?;
        let must_restart =
            runtime.block_on(serve_node(data_directory, directory_lock.try_clone()?, &options, &mut api_socket));
        runtime.shutdown_background();
        remove_temporary_files(data_directory);
        if !must_restart? {
            return Ok(());
        }
    }
}

/// Runs the node until it stops, and returns whether it must start again. `api_socket` stays open until the next run, so
/// that clients wait for a restart and are not refused.
async fn serve_node(
    data_directory: &Path,
    directory_lock: File,
    options: &RunOptions,
    api_socket: &mut Option<std::net::TcpListener>,
) -> Result<bool, RunError> {
    let (stop_signal, exit_signal) = (watch_stop_signals()?, watch_stop_signals()?);
    handle_file_size_signal()?;
    let (config, identity) = (Config::load(data_directory)?, load_identity(data_directory)?);
    check_duplicate_marker(data_directory)?;
    if is_ledger_owner(data_directory, identity.get_public_key())? == Some(false) {
        return Err(RunError::OtherOwner);
    }
    check_conversion(data_directory, read_wall_clock())?;
    let mut store = Store::open_locked(data_directory, directory_lock)?;
    let config = merge_config(&mut store, data_directory, config, options.hosting.is_some())?;
    if let Err(error) = convert_archive(&mut store, data_directory) {
        tracing::warn!("the recovery record lacks the bank rows of the previous release: {error}");
    }
    let (local_settings, peer_list) = load_settings(&mut store, &config)?;
    let schedule = config.get_clearing_schedule(&local_settings);
    schedule.hours.map(|_| sinbrook_store::clearing::get_time_zone_name()).transpose().map_err(io::Error::other)?;
    let peer_runtime = PeerRuntime::start(peer_list.get_records().len())?;
    let bind_peer_port = |address| peer_runtime.run_in_context(|| bind_port("listen_address", address));
    let peer_listener = config.listen_address.map(bind_peer_port).transpose()?;
    let socket = match api_socket.take().filter(|socket| socket.local_addr().ok() == Some(config.api_address)) {
        Some(socket) => socket,
        None => bind_port("api_address", config.api_address)?.into_std()?,
    };
    let api_listener = TcpListener::from_std(api_socket.insert(socket).try_clone()?)?;

    let public_key = identity.get_public_key();
    let host_address = options.hosting.as_ref().map(|hosting| hosting.advertised_address.clone());
    let peers = Arc::new(PeerTable::new(peer_list, public_key, &config).with_host(host_address));
    let ((dial_sender, dial_requests), (event_sender, recovery_events)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let key_text = read_text_file(&data_directory.join(IDENTITY_FILE_NAME)).map_err(ConfigError::from)?;
    let recovery_options = build_recovery_options(data_directory, &config, key_text);
    let (engine, handle) = Engine::new(
        peers.clone(),
        store,
        identity.clone(),
        schedule.is_active(),
        recovery_options,
        dial_sender,
        event_sender,
    )?;
    let (result_sender, engine_result) = oneshot::channel();
    thread::Builder::new().name("engine".into()).spawn(move || result_sender.send(engine.run()))?;
    let _boost = ThreadPriority::get_current().start_boost();

    let currency = config.currency.clone();
    handle.update(|node| node.set_currency(currency)).await;
    if let Some(currency) = handle.read_uncommitted(Node::find_replaced_currency).await {
        return Err(RunError::OtherCurrency(currency));
    }

    let local_settings = SettingsStore::new(local_settings, handle.clone());
    handle.apply_restrictions(local_settings.clone()).await;

    let invitations = Invitations {
        own_key: public_key,
        profile: config.get_profile(),
        local_settings,
        peers,
        engine: handle.clone(),
    };
    let endpoint = Arc::new(Endpoint::new(&identity, handle.clone(), invitations, config.relay.then(Relay::default)));
    tracing::info!(name = config.name, %public_key, api_url = config.get_api_url(), "the node is running");
    let host_address = options.hosting.as_ref().map(|hosting| hosting.advertised_address.clone());
    let service =
        Service::start(config, data_directory, identity.clone(), endpoint.clone(), recovery_events, host_address).await;
    let mut state = AppState::new(service.clone());
    tokio::spawn(endpoint.clone().dial_own_addresses());
    peer_runtime.spawn(peer::run_dialer(dial_requests, endpoint.clone()));
    if options.is_supervised {
        let endpoint = endpoint.clone();
        tokio::spawn(watch_isolation_signals(move |is_isolated| endpoint.set_isolated(is_isolated))?);
    }
    if let Some(listener) = peer_listener {
        peer_runtime.spawn(endpoint.clone().accept_peers(listener));
    }
    let (client_sender, passed_clients) = create_client_queue();
    state.host = options.hosting.as_ref().map(|hosting| HostChannel::open(hosting, &endpoint)).transpose()?;
    if let Some(host) = state.host.clone() {
        service.set_hash_limiter(host.build_hash_limiter());
        tokio::spawn(host.accept_connections(endpoint.clone(), client_sender));
    }
    let stop_or_restart = select(Box::pin(stop_signal), Box::pin(service.wait_for_restart()));
    tokio::spawn(async move {
        // The lifts drain beside the requests, so that the two timeouts do not add up.
        let (stop_sender, stop_notice) = oneshot::channel();
        let engine = handle.clone();
        let drain = tokio::spawn(async move {
            stop_or_restart.await;
            stop_sender.send(()).ok();
            engine.drain_lifts().await;
        });
        serve_api(api_listener, passed_clients, state.clone(), stop_notice.map(drop)).await;
        tracing::debug!("the API has stopped");
        endpoint.drain_relay().await;
        drain.await.ok();
        handle.shut_down().await;
    });
    let result = engine_result.await.map_err(|_| io::Error::other("the engine thread panicked"))?;
    if matches!(result, Err(EngineError::Duplicate))
        && let Err(error) = write_duplicate_marker(data_directory, &identity)
    {
        tracing::warn!("this copy can start again, because its marker cannot be written: {error}");
    }
    result?;
    tracing::info!("the node has stopped");
    Ok(exit_signal.now_or_never().is_none())
}

/// Reads the settings of `store`, and ends each override of a value that the owner has since edited in `config`.
fn load_settings(store: &mut Store, config: &Config) -> Result<(LocalSettings, PeerList), StoreError> {
    let reader = store.open_reader()?;
    let mut local_settings = LocalSettings::read(&reader)?;
    // A deletion would prevail over a later override that the holders of a restored node have yet to return.
    if reader.is_restored()? {
        return Ok((local_settings, PeerList::read(&reader)?));
    }
    let has_new_switch = local_settings.clearing_switch.take_if(|old| old.configured != config.clearing).is_some();
    if local_settings.clearing_hours.take_if(|old| old.configured != config.clearing_hours).is_some() || has_new_switch
    {
        local_settings.save(store)?;
    }
    Ok((local_settings, PeerList::read(&reader)?))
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
