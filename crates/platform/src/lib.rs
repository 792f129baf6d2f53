//! The calls of the operating system that the standard library lacks, or that differ between Linux, macOS and Windows.

pub mod clock;
pub mod descriptors;
pub mod disk;
pub mod files;
#[cfg(unix)]
pub mod hosting;
pub mod memory;
pub mod process;
pub mod random;
#[cfg(target_os = "linux")]
pub mod sandbox;
pub mod scheduling;
#[cfg(windows)]
pub mod service;
pub mod signals;
pub mod sockets;
#[cfg(windows)]
mod windows;
