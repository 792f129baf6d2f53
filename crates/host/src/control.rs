//! The Unix socket on which commands reach the running host: one JSON request and one response for each connection.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, ErrorKind};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use sinbrook_platform::hosting::{format_short_path, restrict_to_owner};
use tokio::net::UnixListener;

use crate::directory::HostDirectory;

const SOCKET_FILE_NAME: &str = "host.sock";
/// A reload can include the conversion of a large ledger.
const RESPONSE_TIMEOUT: Duration = Duration::from_mins(10);

/// What the process of a firm does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// It has none, and the host starts none.
    #[default]
    Stopped,
    /// It waits for its turn, or opens its ledger.
    Starting,
    /// It accepts peers and requests.
    Running,
    /// It has ended, and the host starts it again after a delay.
    Failed,
}

/// What the running host knows about a firm.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FirmStatus {
    /// What its process does.
    pub state: ProcessState,
    /// The id of that process.
    pub pid: Option<u32>,
    /// How often a process has ended by itself since the last reload.
    pub failure_count: u64,
    /// Why the last of them has ended.
    pub last_error: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    List,
    Reload(String),
}

/// Returns the status of each firm, or nothing if the host does not run.
pub fn list_statuses(directory: &HostDirectory) -> anyhow::Result<BTreeMap<String, FirmStatus>> {
    Ok(send_request(directory, &Request::List)?.unwrap_or_default())
}

/// Stops the process of the firm `id`, starts one if its files say so, and returns the outcome. It returns `None` if the
/// host does not run.
pub(crate) fn reload_firm(directory: &HostDirectory, id: &str) -> anyhow::Result<Option<FirmStatus>> {
    send_request(directory, &Request::Reload(id.into()))
}

fn send_request<T: for<'a> Deserialize<'a>>(directory: &HostDirectory, request: &Request) -> anyhow::Result<Option<T>> {
    let handle = File::open(&directory.path)?;
    let stream = match UnixStream::connect(format_short_path(&handle, SOCKET_FILE_NAME)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => return Ok(None),
        result => result.context("cannot reach the host")?,
    };
    stream.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
    serde_json::to_writer(&stream, request)?;
    stream.shutdown(Shutdown::Write)?;
    serde_json::from_reader(BufReader::new(stream))
        .map(Some)
        .context("the host has not answered; see `sinbrook host list`")
}

/// Creates the socket. The caller holds the lock of the running host.
pub(crate) fn bind_socket(directory: &HostDirectory) -> anyhow::Result<UnixListener> {
    let (handle, path) = (File::open(&directory.path)?, directory.path.join(SOCKET_FILE_NAME));
    std::fs::remove_file(&path).ok();
    let listener = UnixListener::bind(format_short_path(&handle, SOCKET_FILE_NAME));
    listener
        .and_then(|listener| restrict_to_owner(&path).map(|()| listener))
        .with_context(|| path.display().to_string())
}
