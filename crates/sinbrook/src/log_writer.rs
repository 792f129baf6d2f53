//! Writes a node's log to standard error without waiting for a reader that has stalled.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sinbrook_platform::process::wait_for_writable_stderr;

/// A writable pipe takes this many bytes without blocking (`PIPE_BUF`).
const MAX_WRITE_BYTES: usize = 4096;
/// How long the first line that does not fit waits for the reader. The following ones do not wait.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);

static DROPPED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Standard error, which drops the lines that it cannot take.
pub struct LogWriter;

/// Returns whether a write to standard error would not block.
pub fn is_log_writable() -> bool {
    let is_stalled = DROPPED_COUNT.load(Ordering::Relaxed) > 0;
    wait_for_writable_stderr(if is_stalled { Duration::ZERO } else { STALL_TIMEOUT })
}

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut stderr = io::stderr().lock();
        while is_log_writable() {
            match DROPPED_COUNT.swap(0, Ordering::Relaxed) {
                0 => return stderr.write(&bytes[..bytes.len().min(MAX_WRITE_BYTES)]),
                count => {
                    stderr.write_all(format!("{count} lines were dropped because the log was not read\n").as_bytes())?
                }
            }
        }
        DROPPED_COUNT.fetch_add(1, Ordering::Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
