//! Starts, restarts and stops the process of each firm.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use sinbrook_platform::hosting::{Channel, terminate_process};
use sinbrook_protocol::PublicKey;
use sinbrook_server::hosted::{ConnectResult, FirmMessage, HOSTING_VARIABLE, HostMessage, Hosting};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixListener;
use tokio::process::{ChildStderr, Command};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::level_filters::LevelFilter;

use crate::control::{FirmStatus, ProcessState, Request};
use crate::directory::HostDirectory;
use crate::firms::add_invited_firm;

/// A start waits for the disk about as long as it computes.
const STARTS_PER_CORE: usize = 4;
/// A slower start, such as a conversion, no longer delays the other firms.
const START_PERMIT_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(200);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(250);
/// A process that has run for this long also resets the delay.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(60);
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A firm that is paused during a hash keeps its permit no longer than this. A hash takes about 0.1 s.
const HASH_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node drains its lifts for up to 10 s.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// The firms of a running host.
pub(crate) struct Supervisor {
    pub directory: HostDirectory,
    /// Each firm by its id. An exported one is removed.
    pub firms: watch::Sender<BTreeMap<String, Arc<Firm>>>,
    /// Each firm by its first key.
    firms_by_key: Mutex<BTreeMap<PublicKey, Arc<Firm>>>,
    start_permits: Semaphore,
    /// Keeps the sign-ins of strangers at all firms to half of the cores.
    hash_permits: Arc<Semaphore>,
    stop_signal: CancellationToken,
}

/// One firm of a running host.
#[derive(Default)]
pub(crate) struct Firm {
    pub id: String,
    status: watch::Sender<FirmStatus>,
    channel: Mutex<Weak<Channel>>,
    /// The task that keeps a process running, with the token that ends it. A reload holds this lock.
    task: tokio::sync::Mutex<Option<(CancellationToken, JoinHandle<()>)>>,
    /// Has one further reference for each HTTPS connection.
    pub connection_counter: Arc<()>,
}

impl Firm {
    pub fn get_status(&self) -> FirmStatus {
        self.status.borrow().clone()
    }

    /// Passes `socket` to the process. It never waits, so a paused firm delays no other.
    pub fn pass_socket(&self, message: &HostMessage, socket: BorrowedFd) -> io::Result<()> {
        let channel = lock_mutex(&self.channel).upgrade().ok_or(io::ErrorKind::NotConnected)?;
        channel.send_message(message, Some(socket))
    }

    /// Waits until the state is no longer [`ProcessState::Starting`].
    pub async fn wait_for_start(&self) -> FirmStatus {
        let mut status = self.status.subscribe();
        status.wait_for(|status| status.state != ProcessState::Starting).await.expect("self has the sender").clone()
    }

    async fn stop_task(task: &mut Option<(CancellationToken, JoinHandle<()>)>) {
        if let Some((stop_signal, handle)) = task.take() {
            stop_signal.cancel();
            handle.await.ok();
        }
    }
}

impl Supervisor {
    pub fn new(directory: HostDirectory) -> Arc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            directory,
            firms: watch::Sender::default(),
            firms_by_key: Mutex::default(),
            start_permits: Semaphore::new(STARTS_PER_CORE * core_count),
            hash_permits: Semaphore::new(core_count.div_ceil(2)).into(),
            stop_signal: CancellationToken::new(),
        })
    }

    pub fn list_firms(&self) -> Vec<Arc<Firm>> {
        self.firms.borrow().values().cloned().collect()
    }

    /// Returns the firm whose first key is `public_key`.
    pub fn find_firm(&self, public_key: PublicKey) -> Option<Arc<Firm>> {
        lock_mutex(&self.firms_by_key).get(&public_key).cloned()
    }

    /// Makes the firm `id` match its files. It must be called on the thread that outlives the processes.
    pub async fn reload_firm(self: &Arc<Self>, id: &str) -> FirmStatus {
        let mut firm = None;
        self.firms.send_modify(|firms| {
            let create_firm = || Arc::new(Firm { id: id.into(), ..Firm::default() });
            firm = Some(firms.entry(id.into()).or_insert_with(create_firm).clone());
        });
        let firm = firm.expect("the closure has run");
        let mut task = firm.task.lock().await;
        Firm::stop_task(&mut task).await;
        let settings = self.directory.read_firm(id).ok();
        lock_mutex(&self.firms_by_key).extend(settings.as_ref().map(|settings| (settings.public_key, firm.clone())));
        if !self.directory.get_firm_path(id).exists() {
            lock_mutex(&self.firms_by_key).retain(|_, other| other.id != id);
            self.firms.send_modify(|firms| drop(firms.remove(id)));
        } else if settings.is_none_or(|settings| !settings.stopped) {
            firm.status.send_replace(FirmStatus { state: ProcessState::Starting, ..FirmStatus::default() });
            let stop_signal = self.stop_signal.child_token();
            *task = Some((stop_signal.clone(), tokio::spawn(self.clone().supervise_firm(firm.clone(), stop_signal))));
        }
        drop(task);
        firm.wait_for_start().await
    }

    /// Stops all processes at once, and waits for them.
    pub async fn stop_firms(&self) {
        self.stop_signal.cancel();
        for firm in self.list_firms() {
            Firm::stop_task(&mut *firm.task.lock().await).await;
        }
    }

    async fn supervise_firm(self: Arc<Self>, firm: Arc<Firm>, stop_signal: CancellationToken) {
        let mut delay = MIN_RESTART_DELAY;
        loop {
            let started_at = Instant::now();
            let Err(error) = Box::pin(self.run_process(&firm, &stop_signal)).await else { break };
            if started_at.elapsed() > MAX_RESTART_DELAY {
                delay = MIN_RESTART_DELAY;
            }
            tracing::warn!(firm = firm.id, "restarting in {delay:?}: {error:#}");
            firm.status.send_modify(|status| {
                let (failure_count, last_error) = (status.failure_count + 1, Some(format!("{error:#}")));
                *status = FirmStatus { state: ProcessState::Failed, pid: None, failure_count, last_error };
            });
            if stop_signal.run_until_cancelled(sleep(delay)).await.is_none() {
                break;
            }
            delay = MAX_RESTART_DELAY.min(2 * delay);
        }
        firm.status.send_modify(|status| (status.state, status.pid) = (ProcessState::Stopped, None));
    }

    /// Runs one process of `firm`. It fails unless `stop_signal` or the firm's settings have ended that.
    async fn run_process(&self, firm: &Arc<Firm>, stop_signal: &CancellationToken) -> anyhow::Result<()> {
        let Some(permit) = stop_signal.run_until_cancelled(self.start_permits.acquire()).await else { return Ok(()) };
        let (settings, host_settings) = (self.directory.read_firm(&firm.id)?, &self.directory.settings);
        if settings.stopped {
            return Ok(());
        }
        let max_disk_mb = settings.max_disk_mb.unwrap_or(host_settings.max_disk_mb);
        self.check_quota(firm, max_disk_mb)?;
        let hosting = Hosting {
            data_directory: self.directory.get_firm_path(&firm.id),
            public_url: host_settings.format_url(Some(&firm.id)),
            advertised_address: host_settings.advertised_address.clone(),
            log_level: LevelFilter::current().to_string(),
            max_memory_bytes: settings.max_memory_mb.unwrap_or(host_settings.max_memory_mb).saturating_mul(1 << 20),
            max_file_bytes: max_disk_mb.saturating_mul(1 << 20),
        };
        let (channel, firm_end) = Channel::create_pair().map(|(channel, firm_end)| (Arc::new(channel), firm_end))?;
        let mut child = self.spawn_process(&settings.program, &hosting, firm_end)?;
        let log_task = tokio::spawn(forward_log(firm.id.clone(), child.stderr.take().context("no pipe")?));
        firm.status.send_modify(|status| (status.state, status.pid) = (ProcessState::Starting, child.id()));
        lock_mutex(&self.firms_by_key).insert(settings.public_key, firm.clone());
        *lock_mutex(&firm.channel) = Arc::downgrade(&channel);

        let release_permit = async {
            timeout(START_PERMIT_TIMEOUT, firm.wait_for_start()).await.ok();
            drop(permit);
        };
        let serve_firm = async {
            tokio::join!(release_permit, self.answer_messages(firm, &channel));
            std::future::pending().await
        };
        let watch_quota = async {
            loop {
                sleep(QUOTA_CHECK_INTERVAL).await;
                self.check_quota(firm, max_disk_mb)?;
            }
        };
        let end = tokio::select! {
            exit_status = child.wait() => ControlFlow::Continue(exit_status),
            () = stop_signal.cancelled() => ControlFlow::Break(Ok(())),
            error = watch_quota => ControlFlow::Break(error),
            never = serve_firm => never,
        };
        *lock_mutex(&firm.channel) = Weak::new();
        match end {
            ControlFlow::Continue(exit_status) => bail!("the process ended with {}{}", exit_status?, log_task.await?),
            ControlFlow::Break(result) => {
                child.id().into_iter().for_each(terminate_process);
                if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
                    child.kill().await.ok();
                }
                result
            }
        }
    }

    fn check_quota(&self, firm: &Firm, max_disk_mb: u64) -> anyhow::Result<()> {
        let disk_mb = self.directory.measure_disk_bytes(&firm.id).div_ceil(1 << 20);
        ensure!(disk_mb <= max_disk_mb, "its files take {disk_mb} MB, which exceeds its max_disk_mb of {max_disk_mb}");
        Ok(())
    }

    fn spawn_process(
        &self,
        program: &str,
        hosting: &Hosting,
        channel: OwnedFd,
    ) -> anyhow::Result<tokio::process::Child> {
        // The firm can write the file that names its program.
        ensure!(!program.contains('/'), "program {program:?} must be the name of a file in programs");
        let path = self.directory.get_program_path(program);
        let mut command = Command::new(&path);
        // The arguments only name the firm in the list of processes.
        command.arg("run").arg("--data-directory").arg(&hosting.data_directory);
        command.env(HOSTING_VARIABLE, serde_json::to_string(hosting)?);
        // The limit of memory counts what glibc keeps free in the arena of each thread, which no other thread can use.
        command.env("MALLOC_ARENA_MAX", "1");
        // In its own process group, a firm does not get the terminal's Ctrl-C.
        command.process_group(0).stdin(channel).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
        command.spawn().with_context(|| format!("cannot start {}", path.display()))
    }

    /// Serves the messages of `firm` until its `channel` ends.
    async fn answer_messages(&self, firm: &Firm, channel: &Channel) {
        let creation_permit = Arc::new(Semaphore::new(1));
        while let Some(message) = channel.receive_message().await {
            match message {
                (FirmMessage::Ready, _) => firm.status.send_modify(|status| status.state = ProcessState::Running),
                (FirmMessage::Connect(public_key), Some(socket)) => {
                    let result = self.connect_firm(public_key, socket.as_fd());
                    UnixStream::from(socket).write_all(&[result as u8]).ok();
                }
                (FirmMessage::CreateFirm { invitation_id, name }, Some(reply_socket)) => {
                    let Ok(permit) = creation_permit.clone().try_acquire_owned() else { continue };
                    let (directory, inviter) = (self.directory.clone(), firm.id.clone());
                    tokio::task::spawn_blocking(move || {
                        let result =
                            add_invited_firm(&directory, &inviter, &invitation_id, &name).unwrap_or_else(|error| {
                                tracing::error!(firm = inviter, "cannot create an invited firm: {error:#}");
                                Err("the host cannot create a firm now; ask its operator".into())
                            });
                        drop(permit);
                        Channel::new(reply_socket)?.send_message(&result, None)
                    });
                }
                (FirmMessage::AcquireHashPermit, Some(socket)) => {
                    tokio::spawn(lend_permit(self.hash_permits.clone(), socket));
                }
                (_, None) => {}
            }
        }
    }

    fn connect_firm(&self, public_key: PublicKey, socket: BorrowedFd) -> ConnectResult {
        let message = HostMessage::Peer((Ipv4Addr::LOCALHOST, 0).into());
        match self.find_firm(public_key) {
            Some(firm) if firm.pass_socket(&message, socket).is_ok() => ConnectResult::Passed,
            Some(firm) if firm.status.borrow().state == ProcessState::Starting => ConnectResult::Queued,
            _ => ConnectResult::Unavailable,
        }
    }
}

/// Writes a byte to `socket` once one of `permits` is free, and holds that until the other end closes.
async fn lend_permit(permits: Arc<Semaphore>, socket: OwnedFd) -> anyhow::Result<()> {
    let stream = UnixStream::from(socket);
    stream.set_nonblocking(true)?;
    let mut stream = tokio::net::UnixStream::from_std(stream)?;
    let _permit = permits.acquire().await?;
    stream.write_u8(0).await?;
    timeout(HASH_PERMIT_TIMEOUT, stream.read_u8()).await.ok();
    Ok(())
}

/// Copies the log of the firm `id` to that of the host, and returns its last error.
async fn forward_log(id: String, log: ChildStderr) -> String {
    let (mut lines, mut last_error) = (BufReader::with_capacity(256, log).split(b'\n'), String::new());
    while let Ok(Some(line)) = lines.next_segment().await {
        let line = String::from_utf8_lossy(&line);
        let (_time, rest) = line.split_once(' ').unwrap_or_default();
        match rest.trim_start().split_once(' ').unwrap_or_default() {
            ("DEBUG" | "TRACE", message) => tracing::debug!(firm = id, "{message}"),
            ("INFO", message) => tracing::info!(firm = id, "{message}"),
            ("WARN", message) => tracing::warn!(firm = id, "{message}"),
            _ if line.starts_with("note: ") => {}
            (level, message) => {
                let message = if level == "ERROR" { message } else { line.trim_start_matches("error: ") };
                tracing::error!(firm = id, "{message}");
                last_error = format!(": {message}");
            }
        }
    }
    last_error
}

/// Answers the requests on the control socket until the runtime stops.
pub async fn serve_commands(listener: UnixListener, supervisor: Arc<Supervisor>) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(answer_request(stream, supervisor.clone()))),
            Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

async fn answer_request(mut stream: tokio::net::UnixStream, supervisor: Arc<Supervisor>) -> anyhow::Result<()> {
    let mut request = Vec::new();
    stream.read_to_end(&mut request).await?;
    let response = match serde_json::from_slice(&request)? {
        Request::List => {
            let statuses = supervisor.list_firms().into_iter().map(|firm| (firm.id.clone(), firm.get_status()));
            serde_json::to_vec(&BTreeMap::from_iter(statuses))?
        }
        Request::Reload(id) => serde_json::to_vec(&supervisor.reload_firm(&id).await)?,
    };
    Ok(stream.write_all(&response).await?)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
