//! Signals, and their counterparts on Windows. Each function must be called on a Tokio runtime.

#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;
