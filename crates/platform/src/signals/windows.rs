use std::io;
use std::sync::LazyLock;

use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close};
use tokio::sync::watch;

pub use self::watch_stop_signals as watch_unignored_stop_signals;

/// Becomes true when the service manager stops this process.
pub(crate) static SERVICE_STOP: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// Returns a future that ends with the next Ctrl-C or Ctrl-Break, when the console closes, or when the service stops.
pub fn watch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut termination, mut closure) = (ctrl_c()?, ctrl_break()?, ctrl_close()?);
    let mut service_stop = SERVICE_STOP.subscribe();
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = termination.recv() => {}
            _ = closure.recv() => {}
            _ = service_stop.wait_for(|is_stopped| *is_stopped) => {}
        }
    })
}

/// Windows has no limit of a file's size.
pub fn handle_file_size_signal() -> io::Result<()> {
    Ok(())
}

/// Windows has no such signals, so the task ends at once.
pub fn watch_isolation_signals(_set_isolated: impl Fn(bool)) -> io::Result<impl Future<Output = ()>> {
    Ok(async {})
}
