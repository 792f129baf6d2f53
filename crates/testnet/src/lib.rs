//! Launches networks of real processes, and runs workloads on them.

pub mod network;
pub mod run;
pub mod scenario;
