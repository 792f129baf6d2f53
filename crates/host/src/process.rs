//! The life of the host's process.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use sinbrook_engine::peer::{accept_hosted_calls, bind_listener};
use sinbrook_platform::descriptors::raise_open_file_limit;
use sinbrook_platform::signals::watch_stop_signals;
use sinbrook_server::hosted::HostMessage;
use sinbrook_store::config::load_identity;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::certificates::{Certificates, load_files};
use crate::control::{ProcessState, bind_socket};
use crate::directory::HostDirectory;
use crate::https::Gateway;
use crate::settings::CertificateSource;
use crate::supervisor::{Supervisor, serve_commands};

/// How long a new host waits for a killed one to release its lock.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The port for peers opens once all firms have started, or after this time. Until then the firms dial out, and a refused
/// connection costs far less than a handshake for a firm that does not run yet.
const PEER_PORT_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs the firms of `directory` until SIGTERM, SIGINT or SIGHUP. The calling thread must live as long as the process,
/// because the kernel kills the firms when it ends.
pub fn run_host(directory: HostDirectory) -> anyhow::Result<()> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    let _lock = loop {
        if let Some(lock) = directory.try_lock_host()? {
            break lock;
        }
        ensure!(Instant::now() < deadline, "another host runs in {}", directory.path.display());
        std::thread::sleep(RELEASE_POLL_INTERVAL);
    };
    raise_open_file_limit()?;
    if !sinbrook_platform::sandbox::has_sandbox() {
        tracing::warn!("the kernel lacks Landlock 2 (Linux 5.19), so the firms run without a sandbox");
    }
    // Each port has its own thread, so that a flood of one delays neither the other nor a restart.
    let build_runtime = |name| Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (https_runtime, peer_runtime) = (build_runtime("https")?, build_runtime("peers")?);
    let result = runtime.block_on(serve_host(Supervisor::new(directory), &https_runtime, &peer_runtime));
    [runtime, https_runtime, peer_runtime].into_iter().for_each(Runtime::shutdown_background);
    result
}

async fn serve_host(
    supervisor: Arc<Supervisor>,
    https_runtime: &Runtime,
    peer_runtime: &Runtime,
) -> anyhow::Result<()> {
    let (directory, stop_signal) = (&supervisor.directory, watch_stop_signals()?);
    let (settings, identity) = (&directory.settings, load_identity(&directory.path)?);
    if let CertificateSource::Files { certificate, key } = &settings.tls {
        load_files(&directory.path.join(certificate), &directory.path.join(key))?;
    }
    let https_listener = bind_port(https_runtime, "https_address", settings.https_address)?;
    drop(bind_port(peer_runtime, "listen_address", settings.listen_address)?);
    // The socket precedes the list, so that the host misses no firm that a command adds meanwhile.
    let control_listener = bind_socket(directory)?;
    let ids = directory.list_ids()?;

    let serve_firms = async {
        let mut starts = std::pin::pin!(join_all(ids.iter().map(|id| supervisor.reload_firm(id))));
        let statuses = timeout(PEER_PORT_TIMEOUT, &mut starts).await;
        let listener = bind_port(peer_runtime, "listen_address", settings.listen_address)?;
        let supervisor = supervisor.clone();
        peer_runtime.spawn(accept_hosted_calls(listener, identity, move |public_key, socket| {
            let firm = supervisor.find_firm(public_key).ok_or(ErrorKind::NotConnected)?;
            firm.pass_socket(&HostMessage::Peer(socket.peer_addr()?), socket.as_fd())
        }));
        let statuses = if let Ok(statuses) = statuses { statuses } else { starts.await };
        let count = statuses.iter().filter(|status| status.state == ProcessState::Running).count();
        tracing::info!(url = settings.format_url(None), "the host is running {count} of {} firms", ids.len());
        std::future::pending().await
    };
    let serve_clients = async {
        let certificates = Arc::new(Certificates::default());
        https_runtime.spawn(follow_certificates(supervisor.clone(), certificates.clone()));
        let gateway = Gateway {
            supervisor: supervisor.clone(),
            certificates,
            handshake_limiter: Default::default(),
            connection_counter: Arc::default(),
        };
        https_runtime.spawn(Arc::new(gateway).accept_clients(https_listener));
        serve_commands(control_listener, supervisor.clone()).await;
    };
    let result = tokio::select! {
        // The firms are listed before the first client arrives.
        biased;
        result = serve_firms => result,
        () = serve_clients => Ok(()),
        () = stop_signal => Ok(()),
    };
    supervisor.stop_firms().await;
    tracing::info!("the host has stopped");
    result
}

async fn follow_certificates(supervisor: Arc<Supervisor>, certificates: Arc<Certificates>) {
    let HostDirectory { path, settings } = &supervisor.directory;
    match &settings.tls {
        CertificateSource::Files { certificate, key } => {
            certificates.follow_files(path.join(certificate), path.join(key)).await;
        }
        CertificateSource::Acme { email, directory_url } => {
            crate::acme::follow_firms(&supervisor, &certificates, email, directory_url).await;
        }
    }
}

fn bind_port(runtime: &Runtime, setting: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let _context = runtime.enter();
    bind_listener(address).with_context(|| format!("cannot listen on {setting} {address}"))
}
