use std::task::Poll;
use std::{io, mem, ptr};

use tokio::signal::unix::{SignalKind, signal};

/// Returns a future that ends with the next SIGTERM, SIGINT or SIGHUP. A process under `nohup` still ignores the last.
pub fn watch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let hangup = Some(SignalKind::hangup()).filter(|kind| !is_signal_ignored(*kind));
    watch_signals([SignalKind::terminate(), SignalKind::interrupt()].into_iter().chain(hangup))
}

/// Does the same, but each of the three stays ignored if the parent process has set it so.
pub fn watch_unignored_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let kinds = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()];
    watch_signals(kinds.into_iter().filter(|kind| !is_signal_ignored(*kind)))
}

fn watch_signals(kinds: impl Iterator<Item = SignalKind>) -> io::Result<impl Future<Output = ()>> {
    let mut listeners = kinds.map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(std::future::poll_fn(move |context| {
        let is_received = listeners.iter_mut().any(|listener| listener.poll_recv(context).is_ready());
        if is_received { Poll::Ready(()) } else { Poll::Pending }
    }))
}

/// Returns whether this process ignores the signal of `kind`, as it does SIGHUP under `nohup`.
#[expect(unsafe_code, reason = "only the C library reads the action of a signal")]
pub fn is_signal_ignored(kind: SignalKind) -> bool {
    // SAFETY: Zeros are a valid `sigaction`. Without a new action, the call only writes the current one.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(kind.as_raw_value(), ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Makes a write beyond the limit of a file's size fail with an error, instead of killing the process.
pub fn handle_file_size_signal() -> io::Result<()> {
    signal(SignalKind::from_raw(libc::SIGXFSZ)).map(drop)
}

/// Returns a task that calls `set_isolated` with true at each SIGUSR1, and with false at each SIGUSR2.
pub fn watch_isolation_signals(set_isolated: impl Fn(bool)) -> io::Result<impl Future<Output = ()>> {
    let (mut isolate, mut reconnect) = (signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?);
    Ok(async move {
        loop {
            // Two signals that arrive together leave the node connected.
            tokio::select! {
                biased;
                _ = isolate.recv() => set_isolated(true),
                _ = reconnect.recv() => set_isolated(false),
            }
        }
    })
}
