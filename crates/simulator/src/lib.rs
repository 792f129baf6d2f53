//! The deterministic simulator, and the workloads, checks and reports that it shares with networks of processes.

pub mod checker;
pub mod generate;
pub mod optimum;
pub mod progress;
pub mod report;
pub mod simulator;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
pub mod workload;
